//! An organisation from the command line: its key, its kits, and a device that is lost and replaced.

use std::{
    fs,
    net::UdpSocket,
    process::Command,
    time::{Duration, Instant},
};

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater::{
    identity::{Passphrase, Secret},
    names::is_direct,
};
use tidewater_core::{
    GroupId,
    api::{Group, SeatState},
    identity::Card,
    organisation::notice::{Enrolment, Signatory},
};

use crate::harness::{Node, PRIVATE, eventually, fails_saying, refusal, succeeds, tidewater};

/// The technician's laptop.
pub struct Office(pub TempDir);

impl Office {
    pub fn open() -> Office {
        let office = Office(TempDir::new().unwrap());
        fs::write(office.0.path().join("words"), "dry socks").unwrap();
        succeeds(&mut office.run(&["charter", "relief", "create", "Tidewater Relief"]));
        office
    }

    pub fn run(&self, args: &[&str]) -> Command {
        let mut command = tidewater(self.0.path());
        command.current_dir(&self.0).args(args).args(["--passphrase-file", "words"]);
        command
    }

    /// Makes a kit of these rows of name, role, officer and groups, and starts its nodes.
    pub fn kit<const N: usize>(&self, name: &str, rows: [&str; N]) -> (Value, [Node; N]) {
        let sockets = rows.map(|_| UdpSocket::bind("127.0.0.1:0").unwrap());
        let addresses = sockets.each_ref().map(|it| it.local_addr().unwrap().to_string());
        let rows: String =
            addresses.iter().zip(rows).map(|(at, row)| format!("{at},{row}\n")).collect();
        let sheet = format!("Address,Name,Role,Officer,Groups\n{rows}");
        fs::write(self.0.path().join("people.csv"), sheet).unwrap();
        let args = ["provision", "people.csv", "--out", name, "--charter", "relief", "--json"];
        let made: Value =
            serde_json::from_str(&succeeds(self.run(&args).arg("--no-admins"))).unwrap();
        let mut sockets = sockets.into_iter();
        let nodes = std::array::from_fn(|place| {
            let mut flags = PRIVATE;
            flags[1] = &addresses[place];
            drop(sockets.next());
            let folder = made["people"][place]["folder"].as_str().unwrap();
            Node::start_in(&self.0.path().join(folder), &flags)
        });
        (made, nodes)
    }
}

fn says(node: &Node, args: &[&str], words: &str) {
    eventually(&format!("{args:?} says {words:?}"), || node.cli(args).contains(words));
}

#[test]
fn an_officer_in_no_group_revokes_a_device_and_its_replacement_gets_the_history() {
    let rows = ["Base,radio,,boats", "Ana,medic,no,boats", "Luis,,,boats", "Chief,lead,yes,"];
    let office = Office::open();
    let (made, [base, mut ana, luis, chief]) = office.kit("kit", rows);
    let boats = made["groups"][0]["id"].as_str().unwrap().parse().unwrap();
    [&ana, &luis].iter().for_each(|node| node.await_membership(boats));
    assert!(luis.cli(&["group", "show", "boats"]).contains("[verified, medic]  Ana"));
    base.await_saved(boats, base.send(boats, "from before"));

    ana.kill();
    let lost = ["lost", "Base", "--since", "20m", "--json"];
    fails_saying(tidewater(&luis.data).args(lost), r#""error":"not_an_officer""#);
    assert_eq!(luis.group(boats).unwrap().members.len(), 3);
    assert!(chief.cli(&["lost", "Ana", "--since", "20m"]).starts_with("Revoked."));
    says(&luis, &["group", "show", "boats"], "[LOST DEVICE]  Ana, added by Base");
    assert!(luis.cli(&["org", "show"]).contains("Ana, says Chief"));

    let spare = Node::start();
    let card = spare.cli(&["card"]);
    let certify = ["org", "certify", &card, "--name", "Ana", "--replaces", "Ana"];
    fails_saying(tidewater(&luis.data).args(certify), "this takes an officer");
    spare.cli(&["org", "enrol", &chief.cli(&certify)]);
    says(&luis, &["group", "show", "boats"], "says Chief. `group confirm`?");
    assert!(spare.group(boats).is_none());
    luis.cli(&["group", "confirm", "boats", "Ana"]);
    spare.await_inbox(&["from before"]);
    assert!(spare.cli(&["read"]).contains("LACKS WHAT WAS SENT SINCE"));
}

#[test]
fn a_name_does_not_revoke_the_old_device_again_when_its_replacement_is_lost() {
    let office = Office::open();
    let (_, [_ana, chief, deputy]) = office.kit("kit", ["Ana,medic,,", "Chief,,yes,", "Dep,,yes,"]);
    chief.cli(&["lost", "Ana"]);
    fails_saying(tidewater(&chief.data).args(["lost", "Ana"]), "reported lost already");
    let (spare, guest) = (Node::start(), Node::start());
    chief.cli(&["org", "certify", &spare.me().card, "--name", "Ana", "--replaces", "Ana"]);
    chief.cli(&["org", "certify", &guest.me().card, "--name", "Eva", "--role", "pilot"]);
    let id = spare.me().id.to_string();
    fails_saying(tidewater(&chief.data).args(["lost", "Ana"]), &format!("{id}  in use"));
    assert!(chief.cli(&["org", "people"]).contains("Eva  pilot"));

    says(&deputy, &["org", "people"], &format!("{}  Ana  medic", &id[..8]));
    fails_saying(tidewater(&deputy.data).args(["lost", "Ana"]), &format!("{id}  in use"));
    let ruling = succeeds(&mut office.run(&["charter", "relief", "revoke", "Ana"]));
    assert!(deputy.cli(&["org", "take", &ruling]).contains(&format!("{id}, which is in use")));
    assert!(deputy.cli(&["lost", &id[..8]]).starts_with("Revoked."));
    let replace = ["org", "certify", &guest.me().card, "--name", "Ana", "--replaces", "Ana"];
    fails_saying(tidewater(&deputy.data).args(replace), &format!("{id}  reported lost already"));
}

#[test]
fn an_officer_revokes_no_device_by_a_name_that_it_has_chosen_itself() {
    let office = Office::open();
    let (made, [ana, chief]) = office.kit("kit", ["Ana,,,all", "Chief,,yes,all"]);
    let group = made["groups"][0]["id"].as_str().unwrap().parse().unwrap();
    [&ana, &chief].iter().for_each(|node| node.await_membership(group));
    let guest = Node::start();
    guest.cli(&["name", "Eva"]);
    ana.cli(&["group", "add", "all", &guest.me().card]);
    says(&chief, &["group", "show", "all"], "Eva");
    let id = guest.me().id.to_string();
    fails_saying(tidewater(&chief.data).args(["lost", "Eva"]), &format!("{id}  not verified"));
    assert!(chief.cli(&["lost", &id]).contains(&id[..8]));
}

#[test]
fn the_key_refuses_a_name_whose_device_it_has_revoked_before_and_takes_its_id() {
    let (office, ana) = (Office::open(), Node::start());
    let (card, id) = (ana.cli(&["card"]), ana.me().id.to_string());
    succeeds(&mut office.run(&["charter", "relief", "certify", &card, "--name", "Ana"]));
    let revoke = |person| office.run(&["charter", "relief", "revoke", person]);
    succeeds(&mut revoke("Ana"));
    fails_saying(&mut revoke("Ana"), &format!("has revoked the device {id} already"));
    succeeds(&mut revoke(&id));
    fails_saying(&mut revoke("Ana"), "already");
}

#[test]
fn a_later_kit_joins_the_earlier_and_the_key_rules_on_a_thief_who_was_an_officer() {
    let office = Office::open();
    let (made, [base, boat]) = office.kit("first", ["Base,,,all", "Boat,,yes,all"]);
    let all = made["groups"][0]["id"].as_str().unwrap().parse().unwrap();
    let (made, [late]) = office.kit("second", ["Late,,,All"]);
    assert_eq!((&made["to_add"]["All"][0], &made["groups"][0]), (&"Late".into(), &Value::Null));
    base.cli(&["group", "add", "all", &late.cli(&["card"])]);
    [&boat, &late].iter().for_each(|node| node.await_membership(all));
    assert!(!late.group(all).unwrap().is_request);

    boat.cli(&["lost", "Late", "--since", "0s"]);
    says(&base, &["read"], "Late: (THIS DEVICE HAS BEEN REPORTED LOST)");
    let ruling = succeeds(&mut office.run(&["charter", "relief", "revoke", "Boat", "--rule"]));
    base.cli(&["org", "take", &ruling]);
    says(&base, &["group", "show", "all"], "A lost device put out Late");
    base.cli(&["group", "bring-back", "all"]);
    base.send(all, "welcome back");
    late.await_inbox(&["welcome back"]);
}

#[test]
fn another_organisations_kit_a_wrong_passphrase_and_a_second_key_are_refused() {
    let (ours, theirs, node) = (Office::open(), Office::open(), Node::start());
    let certify = ["charter", "relief", "certify", &node.cli(&["card"]), "--name", "Ana"];
    let [own, foreign] = [&ours, &theirs].map(|office| succeeds(&mut office.run(&certify)));
    let before = node.cli(&["org", "enrol", &own]);
    let enrol = ["org", "enrol", &foreign, "--json"];
    fails_saying(tidewater(&node.data).args(enrol), r#""error":"other_organisation""#);
    assert_eq!(node.cli(&["org", "show"]), before);

    let register = || fs::read(theirs.0.path().join("relief/register.csv")).unwrap();
    let (listed, card) = (register(), node.cli(&["card"]));
    let poach = ["charter", "relief", "certify", &card, "--name", "Anna"];
    fails_saying(&mut theirs.run(&poach), "not from the organisation");
    assert_eq!(register(), listed);

    fails_saying(&mut ours.run(&["charter", "relief", "create", "Again"]), "is left as it is");
    fs::write(ours.0.path().join("words"), "wet socks").unwrap();
    fails_saying(&mut ours.run(&certify), "wrong passphrase");
}

#[test]
fn no_name_or_role_that_an_officer_signs_can_begin_a_line() {
    let (office, [officer, boat, spare]) = (Office::open(), [(); 3].map(|()| Node::start()));
    let (_, [medic]) = office.kit("kit", ["Medic,,,"]);
    // The program refuses to sign these. Release 0.1.0 did not, and a tampered one would not.
    let (words, key) = (office.0.path().join("words"), office.0.path().join("relief/key"));
    let key = Secret::load(&key, Passphrase(Some(&words))).unwrap().identity();
    let signatory = Signatory::organisation(key, "Tidewater Relief");
    for (node, is_officer) in [(&officer, true), (&boat, false), (&spare, false)] {
        let certificate =
            signatory.certify(node.me().id, ("Base\nFORGED", "Chief\nFORGED"), is_officer);
        let colleagues = vec![Card::from_text(&medic.me().card).unwrap()];
        let enrolment = Enrolment { certificate: certificate.unwrap(), colleagues };
        node.cli(&["org", "enrol", &enrolment.to_text()]);
    }
    for forged in [["Base\nFORGED", "Chief"], ["Base", "Chief\nFORGED"]] {
        let certify = ["certify", &spare.me().card, "--name", forged[0], "--role", forged[1]];
        fails_saying(tidewater(&officer.data).arg("org").args(certify), "on one line");
        fails_saying(office.run(&["charter", "relief"]).args(certify), "on one line");
    }
    medic.found(&[&officer, &boat]);
    let lost = boat.me().id.to_string();
    officer.cli(&["lost", &lost]);
    officer.cli(&["org", "certify", &spare.me().card, "--name", "Base", "--replaces", &lost]);
    says(&medic, &["group", "show", "ops"], "has the new device");
    for node in [&medic, &officer] {
        for printed in [node.cli(&["org", "show"]), node.cli(&["group", "show", "ops"])] {
            assert!(printed.contains(" FORGED") && !printed.contains("\nFORGED"), "{printed}");
        }
    }
}

#[test]
fn a_refused_direct_conversation_leaves_no_group_behind() {
    let (office, lost) = (Office::open(), Node::start());
    let (_, [officer]) = office.kit("kit", ["Base,,yes,"]);
    officer.found(&[&lost]);
    let id = lost.me().id.to_string();
    officer.cli(&["lost", &id, "--since", "1h"]);
    let direct = officer.api.post::<Value>(&format!("/v1/people/{id}/direct"), ());
    assert_eq!(refusal(direct), "409 revoked");
    assert_eq!(officer.api.get::<Vec<Value>>("/v1/groups").unwrap().len(), 1, "groups after a 4xx");
}

/// Of two admins, one is lost. It has put out an officer and two others, and none of them is an admin.
fn theft_in_a_group_with_admins(office: &Office) -> (GroupId, [Node; 6]) {
    let rows =
        ["Base,,,all", "Boat,,,all", "Chief,,yes,all", "Ana,,,all", "Luis,,,all", "Eva,,,all"];
    let (made, nodes) = office.kit("kit", rows);
    let all = made["groups"][0]["id"].as_str().unwrap().parse().unwrap();
    nodes.iter().for_each(|node| node.await_membership(all));
    let [base, boat, chief, .., eva] = &nodes;
    base.cli(&["group", "admins", "all", "Base", "Boat"]);
    eventually("it is an admin", || boat.group(all).unwrap().authority.admins.len() == 2);
    ["Chief", "Ana", "Luis"].iter().for_each(|it| _ = boat.cli(&["group", "remove", "all", it]));
    let seated = |it: &Node| {
        it.group(all).unwrap().members.iter().filter(|it| it.seat == SeatState::Standing).count()
    };
    eventually("they are out", || [base, chief, eva].map(seated) == [3; 3]);
    chief.cli(&["lost", "Boat", "--since", "20m"]);
    eventually("all know", || {
        [base, chief, eva].map(|it| it.group(all).unwrap().wronged.len()) == [3; 3]
    });
    (all, nodes)
}

#[test]
fn a_return_that_is_refused_changes_nothing_and_one_that_is_done_in_part_says_so() {
    let office = Office::open();
    let (all, [base, _boat, chief, ana, luis, eva]) = theft_in_a_group_with_admins(&office);
    let bring_back = |by: &Node, people: &[&Node]| {
        let people = Vec::from_iter(people.iter().map(|it| it.me().id));
        by.api.post::<Value>(&format!("/v1/groups/{all}/returns"), json!({ "people": people }))
    };
    let wronged = |node: &Node| node.group(all).unwrap().wronged.len();

    assert_eq!(refusal(bring_back(&eva, &[&ana])), "403 not_an_admin");
    assert_eq!(wronged(&eva), 3, "those who are still offered after a 403");

    let answer = bring_back(&chief, &[&chief, &ana, &luis]);
    assert_eq!(wronged(&chief), 2, "the officer has its own seat back");
    let answer = answer.expect("something has changed");
    assert_eq!(
        (&answer["updates"], &answer["refused"]["error"]),
        (&json!([]), &json!("not_an_admin"))
    );
    assert_eq!(refusal(bring_back(&chief, &[&ana, &luis])), "403 not_an_admin");

    assert_eq!(bring_back(&base, &[&ana, &luis]).unwrap()["refused"], Value::Null);
    [&chief, &ana, &luis].iter().for_each(|node| node.await_membership(all));
}

#[test]
fn a_revoked_device_says_so_in_its_status_and_to_the_doctor() {
    let office = Office::open();
    let (_, [ana, chief]) = office.kit("kit", ["Ana,,,all", "Chief,,yes,all"]);
    assert!(!ana.cli(&["status"]).contains("reported lost"));
    chief.cli(&["lost", "Ana", "--since", "0s"]);
    says(&ana, &["status"], "WARNING  this device has been reported lost");
    let sent = tidewater(&ana.data).args(["send", "all", "help"]).output().unwrap();
    let said = String::from_utf8_lossy(&sent.stderr);
    assert!(sent.status.success() && said.contains("has been reported lost"), "{said}");
    let found = tidewater(&ana.data).arg("doctor").output().unwrap().stdout;
    assert!(
        String::from_utf8_lossy(&found).contains("PROBLEM  this device has been reported lost")
    );
}

#[test]
fn a_sheet_in_which_an_open_quotation_mark_hides_rows_is_refused() {
    let office = Office::open();
    let provision = |notes: [&str; 2]| {
        let sheet = format!("name,groups,notes\nA,G,{}\nB,G,\nC,G,{}\n", notes[0], notes[1]);
        fs::write(office.0.path().join("people.csv"), sheet).unwrap();
        office.run(&["provision", "people.csv", "--out", "kit", "--charter", "relief"])
    };
    for notes in [["\"call first", ""], ["\"call first", "\"a, b\""]] {
        fails_saying(&mut provision(notes), "row 2: a quotation mark is not closed");
    }
    assert!(succeeds(&mut provision(["\"two\n\"\"lines\"\"\"", "6\" pipe"])).contains("Made 3"));
}

#[test]
fn a_ruling_upholds_revocations_and_not_names_and_its_taker_is_told_which_fall() {
    let office = Office::open();
    let (_, [ana, chief, base]) = office.kit("kit", ["Ana,,,", "Chief,,yes,", "Base,,yes,"]);
    let (spare, old) = (Node::start(), ana.me().id.to_string());
    let new = spare.me().id.to_string();
    chief.cli(&["lost", "Ana"]);
    chief.cli(&["org", "certify", &spare.me().card, "--name", "Ana", "--replaces", "Ana"]);
    chief.cli(&["lost", &new]);
    [&old, &new].iter().for_each(|id| says(&base, &["org", "revocations"], &id[..8]));
    let listed = base.cli(&["org", "revocations"]);
    let notice =
        |id: &str| listed.lines().skip_while(|it| !it.starts_with(&id[..8])).nth(1).unwrap();
    let rule = |officer: &Node, upheld: &str| {
        let officer = officer.me().id.to_string();
        office.run(&["charter", "relief", "revoke", &officer, "--rule", "--uphold", upheld.trim()])
    };
    for person in ["Ana", &old] {
        fails_saying(&mut rule(&chief, person), "not a person");
    }
    fails_saying(&mut rule(&base, notice(&old)), "no revocation by that officer");

    let told = base.cli(&["org", "take", &succeeds(&mut rule(&chief, notice(&old)))]);
    assert!(told.contains(&format!("TAKEN BACK  {}", &new[..8])), "{told}");
    assert!(told.contains(&format!("lost     {}", &old[..8])), "{told}");
    let told = base.cli(&["org", "take", &succeeds(&mut rule(&chief, notice(&new)))]);
    assert!(told.contains(&format!("lost     {}", &new[..8])) && !told.contains("TAKEN BACK"));
}

#[test]
fn a_direct_conversation_stays_one_when_a_device_in_it_is_replaced() {
    let office = Office::open();
    let (made, [base, mut ana, chief]) =
        office.kit("kit", ["Base,,,all", "Ana,,,all", "Chief,,yes,"]);
    ana.await_membership(made["groups"][0]["id"].as_str().unwrap().parse().unwrap());
    let direct = |from: &Node, to: &Node| -> GroupId {
        let made: Value = from.api.post(&format!("/v1/people/{}/direct", to.me().id), ()).unwrap();
        made["id"].as_str().unwrap().parse().unwrap()
    };
    let (group, spare) = (direct(&base, &ana), Node::start());
    ana.await_membership(group);
    ana.kill();
    chief.cli(&["lost", "Ana", "--since", "0s"]);
    let certify = ["org", "certify", &spare.me().card, "--name", "Ana", "--replaces", "Ana"];
    spare.cli(&["org", "enrol", &chief.cli(&certify)]);
    eventually("it is offered", || !base.group(group).unwrap().replacements.is_empty());
    base.cli(&["group", "confirm", &group.to_string(), &spare.me().id.to_string()]);
    spare.await_membership(group);
    assert_eq!([direct(&base, &spare), direct(&spare, &base)], [group; 2]);

    // A stranger's own organisation can have a group look like that one.
    let view = base.group(group).unwrap();
    let ours = view.organisation;
    assert!(!is_direct(&view, None) && !is_direct(&view, Some(spare.me().id)));
    let members = [&view.members[..], &view.former].concat();
    assert!(
        !is_direct(&Group { members, former: Vec::new(), ..view }, ours),
        "a third person reads"
    );
}

#[test]
fn a_quotation_mark_in_the_headings_or_one_that_a_later_row_seems_to_close_hides_no_rows() {
    let office = Office::open();
    for (sheet, row) in [
        ("name,groups,\"notes\nAna,G,x\nBen,G,\"y\"\nCy,G,", 1),
        ("name,groups,notes\nAna,G,x\nBen,G,\"\nCy,G,\"\nDee,G,", 3),
        ("name,groups,notes\nAna,G,\"boat\nBen,G,\nCy,G,pipe 6\"\nDee,G,", 2),
        ("name,notes,groups\nAna,\",G\nBen,\",G\nCy,,G", 2),
        ("name,notes,groups,role\nAna,boat,G,medic\nBen,\",G\nCy,\",G\nDi,,G", 3),
        ("name,notes,groups,role\nAna,\",G\nBen,\",G,x\nCy,,G", 2),
    ] {
        fs::write(office.0.path().join("people.csv"), sheet).unwrap();
        let mut provision =
            office.run(&["provision", "people.csv", "--out", "kit", "--charter", "relief"]);
        fails_saying(&mut provision, &format!("row {row}: a quotation mark"));
    }
}

#[test]
fn a_guest_whom_a_late_notice_has_put_out_is_named_and_is_let_in_only_by_name() {
    let office = Office::open();
    let (made, [base, ana, luis]) = office.kit("kit", ["Base,,,boats", "Ana,,,boats", "Luis,,,"]);
    let boats = made["groups"][0]["id"].as_str().unwrap().parse().unwrap();
    ana.await_membership(boats);
    let before = Instant::now();
    base.cli(&["group", "add", "boats", luis.cli(&["card"]).trim()]);
    says(&ana, &["group", "show", "boats"], "Luis");
    let age_s = before.elapsed().as_secs() + 5;
    let revoke = ["charter", "relief", "revoke", "Base", "--since", &format!("{age_s}s")];
    let notice = succeeds(&mut office.run(&revoke));
    // Counted back from when the notice comes, the loss is then after the invitation.
    std::thread::sleep(Duration::from_secs(age_s + 4));
    ana.cli(&["org", "take", notice.trim()]);

    says(&ana, &["group", "show", "boats"], "whether its owner or its thief let them in: Luis");
    fails_saying(tidewater(&ana.data).args(["group", "let-in", "boats"]), "Luis");
    ana.cli(&["group", "let-in", "boats", "Luis"]);
    ana.send(boats, "welcome back");
    says(&luis, &["read"], "welcome back");
}
