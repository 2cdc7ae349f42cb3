//! Enrolment at the command line. A node stands in for each phone, and makes the calls that the app would.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
};

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_core::api::Group;

use crate::{
    gate::{ANY_PORT, address, start_with_program},
    harness::{Node, Process, eventually, fails_saying, succeeds, tidewater},
    organisation::Office,
};

fn open(desk: &Node) {
    desk.cli(&[&["desk", "open", "--plain"], &ANY_PORT[..]].concat());
}

fn apply(desk: &Node, body: Value) -> Value {
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build();
    let request = ureq::Agent::from(config).post(format!("http://{}/enrol", address(desk)));
    request.send_json(body).unwrap().body_mut().read_json().unwrap()
}

/// Runs `tidewater desk enrol`, and brings it a phone.
fn enrol(desk: &Node, args: &[&str]) -> Node {
    let mut command = tidewater(&desk.data);
    command.args(["desk", "enrol", "--json"]).args(args).stdout(Stdio::piped());
    let (mut process, phone) = (Process(command.spawn().unwrap()), Node::start());
    let mut lines = BufReader::new(process.0.stdout.take().unwrap()).lines();
    let mut next = || serde_json::from_str::<Value>(&lines.next().unwrap().unwrap()).unwrap();
    let code = next()["link"].as_str().unwrap().split_once("#enrol=").unwrap().1.to_owned();
    // Each step twice, as after an answer that was lost.
    for is_admitted in [false, false, true, true] {
        let welcome = apply(
            desk,
            json!({ "code": code, "card": phone.me().card, "is_admitted": is_admitted }),
        );
        phone.api.post::<Value>("/v1/me/admission", &welcome["admission"]).unwrap();
    }
    assert_eq!(next()["id"], json!(phone.me().id));
    let other = apply(desk, json!({ "code": code, "card": desk.me().card, "is_admitted": true }));
    assert_eq!(other["error"], "desk_code_taken");
    phone
}

#[track_caller]
fn has_just(phone: &Node, names: &[&str]) {
    eventually("it has its groups, and no request", || {
        let mut groups: Vec<Group> = phone.api.get("/v1/groups").unwrap();
        groups.sort_by_key(|it| it.name.clone());
        groups.iter().map(|it| (&*it.name, it.is_request)).eq(names.iter().map(|&it| (it, false)))
    });
}

#[test]
fn one_roster_makes_the_kit_and_enrols_the_phones_each_with_its_own_groups() {
    let office = Office::open();
    let [roster, joins] =
        ["people.csv", "joins.csv"].map(|it| office.0.path().join(it).display().to_string());
    let rows = "Name,Role,Officer,Phone only,Groups\nChief,,yes,,Boats;Command\nDoc,,,,Medical\n\
                Ana,medic,,yes,Boats;Medical;Scouts\nBen,,,x,scouts";
    fs::write(&roster, rows).unwrap();
    let made = office
        .run(&["provision", &roster, "--out", "kit", "--charter", "relief"])
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&made.stdout).contains("Made 2 data folders"));
    assert!(String::from_utf8_lossy(&made.stderr).contains("desk enrol`: Ana, Ben"));
    let [desk, doc] = ["kit/0001-chief", "kit/0002-doc"]
        .map(|it| start_with_program(&office.0.path().join(it), &office.0));
    let refuses = |node: &Node, name: &str, words: &str| {
        fails_saying(
            tidewater(&node.data).args(["desk", "enrol", name, "--roster", &roster]),
            words,
        );
    };
    refuses(&desk, "Ana", "the desk is closed");
    [&desk, &doc].into_iter().for_each(open);
    refuses(&doc, "Ana", "this takes an officer");
    refuses(&desk, "Doc", "who have only a phone: Ana, Ben");

    let [ana, ben] = ["ana", "Ben"].map(|name| enrol(&desk, &[name, "--roster", &roster]));
    has_just(&ana, &["Boats", "Scouts"]);
    has_just(&ben, &["Scouts"]);
    assert!(ben.cli(&["group", "show", "Scouts"]).contains("[verified, medic]  Ana"));
    assert!(
        desk.cli(&["desk", "list"])
            .contains("Ana: Boats; Medical (a member has to add them); Scouts")
    );
    desk.cli(&["desk", "joins", &joins]);
    doc.cli(&["group", "admit", &joins]);
    has_just(&ana, &["Boats", "Medical", "Scouts"]);

    refuses(&desk, "Ana", "is called Ana already");
    desk.cli(&["lost", "Ana", "--since", "1s"]);
    let heir = enrol(&desk, &["Ana", "--replaces", "Ana"]);
    eventually("her group is asked to confirm the new phone", || {
        ben.api.text("/v1/groups").unwrap().contains(&heir.me().id.to_string())
    });
}

#[test]
fn without_an_organisation_a_phone_gets_its_name_and_groups_and_only_its_latest_code_counts() {
    let home = TempDir::new().unwrap();
    let desk = start_with_program(&home.path().join("desk"), &home);
    let group = desk.found(&[]);
    open(&desk);
    let seen: Value = desk.api.post("/v1/desk/enrolments", json!({ "name": "Ana" })).unwrap();
    fails_saying(tidewater(&desk.data).args(["desk", "enrol", "Ana", "--group", "opz"]), "opz");
    let ana = enrol(&desk, &["Ana", "--group", "ops"]);
    has_just(&ana, &["ops"]);
    ana.await_membership(group);
    ana.send(group, "here");
    desk.await_inbox(&["here"]);
    assert!(desk.read().contains("Ana"));
    let next: Value = desk.api.post("/v1/desk/enrolments", json!({ "name": "Luis" })).unwrap();
    let code = next["link"].as_str().unwrap().split_once('=').unwrap().1;
    assert_eq!(
        apply(&desk, json!({ "code": code, "card": ana.me().card }))["error"],
        "phone_has_owner"
    );
    for code in [seen["link"].as_str().unwrap().split_once('=').unwrap().1, ""] {
        assert_eq!(apply(&desk, json!({ "code": code }))["error"], "bad_desk_code");
    }
}

#[test]
fn a_desk_takes_no_namesake_for_a_rosters_group_and_leaves_no_seat_for_a_lost_phone() {
    let home = TempDir::new().unwrap();
    let [roster, kit] = ["people.csv", "kit"].map(|it| home.path().join(it).display().to_string());
    fs::write(&roster, "Name,Phone only,Groups\nChief,,Boats\nDoc,,Medical\nAna,yes,Boats;Medical")
        .unwrap();
    succeeds(tidewater(home.path()).args(["provision", &roster, "--out", &kit]));
    let desk = start_with_program(&home.path().join("kit/0001-chief"), &home);
    open(&desk);
    desk.cli(&["group", "create", "medical"]);
    desk.cli(&["group", "rename", "Boats", "River"]);
    let lost = enrol(&desk, &["Ana", "--roster", &roster]);
    assert!(desk.cli(&["desk", "list"]).contains("Ana: Boats; Medical (a member has to add them)"));
    has_just(&lost, &["River"]);
    desk.cli(&["lost", &lost.me().id.to_string()]);
    let new = enrol(&desk, &["Ana", "--roster", &roster, "--again"]);
    let joins = desk.api.text("/v1/desk/joins").unwrap();
    let listed = joins.split(',').filter_map(|it| Some(tidewater_core::read_card(it).ok()?.id));
    assert_eq!(Vec::from_iter(listed), [new.me().id]);
}
