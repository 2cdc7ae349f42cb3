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

pub fn open(desk: &Node) {
    desk.cli(&[&["desk", "open", "--plain"], &ANY_PORT[..]].concat());
    eventually("it listens", || std::net::TcpStream::connect(address(desk)).is_ok());
}

pub fn apply(desk: &Node, body: Value) -> Value {
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build();
    let (agent, url) = (ureq::Agent::from(config), format!("http://{}/enrol", address(desk)));
    // A desk gives up on a step that takes ten seconds, and a phone then repeats it.
    let mut answers =
        std::iter::repeat_with(|| agent.post(&url).send_json(&body).unwrap()).take(30);
    answers.find(|it| it.status() != 408).unwrap().body_mut().read_json().unwrap()
}

/// Runs `tidewater desk enrol`, and brings it a phone.
pub fn enrol(desk: &Node, args: &[&str]) -> Node {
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
pub fn has_just(phone: &Node, names: &[&str]) {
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
    let list = office.0.path().join("kit/phones.csv").display().to_string();
    let by_list = ["desk", "enrol", "Ana", "--roster", &list];
    fails_saying(tidewater(&doc.data).args(by_list), "this takes an officer");
    refuses(&desk, "Doc", "who have only a phone: Ana, Ben");

    fs::write(&roster, rows.replace("x,scouts", "x,Command")).unwrap();
    refuses(&desk, "Ben", "not made from that roster");
    fs::write(&roster, rows.replace('\n', "\r\n")).unwrap();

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
    refuses(&desk, "Ana", "give --replaces \"Ana\"");
    let successor_key = enrol(&desk, &["Ana", "--roster", &list, "--replaces", "Ana"]);
    eventually("her group is asked to confirm the new phone", || {
        ben.api.text("/v1/groups").unwrap().contains(&successor_key.me().id.to_string())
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
    let new = enrol(&desk, &["Ana", "--roster", &roster]);
    let joins = desk.api.text("/v1/desk/joins").unwrap();
    let listed = joins.split(',').filter_map(|it| Some(tidewater_core::read_card(it).ok()?.id));
    assert_eq!(Vec::from_iter(listed), [new.me().id]);
}

/// An officer's open desk, in Boats. Its kit is made from `rows`.
pub fn desk_of(office: &Office, rows: &str) -> Node {
    fs::write(office.0.path().join("people.csv"), rows).unwrap();
    succeeds(&mut office.run(&["provision", "people.csv", "--out", "kit", "--charter", "relief"]));
    let desk = start_with_program(&office.0.path().join("kit/0001-chief"), &office.0);
    open(&desk);
    desk
}

#[test]
fn any_roster_enrols_those_who_need_no_groups_id_and_seats_nobody_by_a_name() {
    let office = Office::open();
    let desk = desk_of(&office, "Name,Officer,Groups\nChief,yes,Boats");
    let _lost = enrol(&desk, &["Ana"]);
    desk.cli(&["lost", "Ana", "--since", "1s"]);
    let roster = office.0.path().join("other.csv").display().to_string();
    let refuses = |args: &[&str], words| {
        let mut command = tidewater(&desk.data);
        fails_saying(command.args(["desk", "enrol", "--roster", &roster]).args(args), words);
    };
    fs::write(&roster, "Name,Phone only,Groups\nAna,yes,Boats\nBen,yes,Boats").unwrap();
    refuses(&["Ana"], "give --replaces");
    refuses(&["Ana", "--again"], "no ID for Boats");
    refuses(&["Ben"], "no ID for Boats");
    let _successor_key = enrol(&desk, &["Ana", "--roster", &roster, "--replaces", "Ana"]);
    assert!(desk.cli(&["desk", "list"]).contains("Ana: Boats (a member has to add them)"));

    fs::write(&roster, "Name,Role,Phone only,Groups\nBen,,yes,Boats\nCy,cook,yes,").unwrap();
    let cy = enrol(&desk, &["Cy", "--roster", &roster]);
    assert!(cy.cli(&["org", "show"]).contains("cook"));
    let groups: Vec<Group> = desk.api.get("/v1/groups").unwrap();
    assert_eq!(groups[0].members.len(), 1);

    // One row that lacks an ID does not spoil a kit's list for the others.
    let list = format!("name,role,group,group_id\nBen,,Vans,\nDi,,Boats,{}", groups[0].id);
    fs::write(&roster, list).unwrap();
    refuses(&["Ben"], "no ID for Vans");
    has_just(&enrol(&desk, &["Di", "--roster", &roster]), &["Boats"]);
}

#[test]
fn a_desks_own_roster_may_have_the_headings_of_a_list_and_its_faults_are_named() {
    let office = Office::open();
    let rows = "name,role,group,officer,phone only\nChief,,Boats,yes,\nAna,,Boats,,yes";
    let desk = desk_of(&office, rows);
    let roster = office.0.path().join("people.csv").display().to_string();
    has_just(&enrol(&desk, &["Ana", "--roster", &roster]), &["Boats"]);

    fs::write(&roster, b"Name,Phone only\nJos\xe9,yes").unwrap();
    let enrol = ["desk", "enrol", "José", "--roster", &roster];
    fails_saying(tidewater(&desk.data).args(enrol), "--encoding");
    fs::write(&roster, "name,role,group,group_id\nJosé,,Boats,af3c").unwrap();
    fails_saying(tidewater(&desk.data).args(enrol), "not as its kit has it");
}

#[test]
fn a_phone_that_the_roster_marks_is_an_admin_whether_the_desk_adds_it_or_a_member_does() {
    let office = Office::open();
    let [roster, joins, list] = ["people.csv", "joins.csv", "kit/phones.csv"]
        .map(|it| office.0.path().join(it).display().to_string());
    let rows = "Name,Officer,Admin,Phone only,Groups\nChief,yes,,,Boats;Vans\nDoc,,yes,,Medical\n\
                Ana,,Boats;Medical,yes,Boats;Medical;Vans";
    fs::write(&roster, rows).unwrap();
    let made = office.run(&["provision", &roster, "--out", "kit", "--charter", "relief"]).output();
    assert!(made.unwrap().status.success());
    let [desk, doc] = ["kit/0001-chief", "kit/0002-doc"]
        .map(|it| start_with_program(&office.0.path().join(it), &office.0));
    open(&desk);
    let ana = enrol(&desk, &["Ana", "--roster", &list]);
    desk.cli(&["desk", "joins", &joins]);
    doc.cli(&["group", "admit", &joins]);
    has_just(&ana, &["Boats", "Medical", "Vans"]);
    crate::harness::eventually("she is an admin where she is marked", || {
        let groups: Vec<Group> = ana.api.get("/v1/groups").unwrap();
        groups.iter().all(|it| it.authority.admins.len() == if it.name == "Vans" { 1 } else { 2 })
    });
}
