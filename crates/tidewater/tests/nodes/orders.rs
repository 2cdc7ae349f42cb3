//! Orders, roll calls and direct messages, from the command line.

use crate::harness::{Node, eventually, fails_saying, tidewater};

fn named<const N: usize>(names: [&str; N]) -> [Node; N] {
    names.map(|name| {
        let node = Node::start();
        node.cli(&["name", name]);
        node
    })
}

#[test]
fn a_roll_call_names_whoever_lacks_an_order_and_whoever_has_acknowledged_it() {
    let [base, boat, mut medic] = named(["Base", "Boat 1", "Medic 2"]);
    base.found(&[&boat, &medic]);
    medic.kill();
    let mentions = ["--mention", "Boat 1", "--mention", "medic 2", "--acknowledge", "mentioned"];
    let id = base.cli(&[&["send", "ops", "evacuate"], &mentions[..]].concat());
    boat.await_inbox(&["evacuate"]);
    let line = format!("Base @Boat 1 @Medic 2: (TO BE ACKNOWLEDGED: {id}) evacuate");
    assert!(boat.cli(&["read"]).ends_with(&line));

    boat.cli(&["acknowledge", "ops", &id]);
    let roll = || base.cli(&["roll-call", "ops", &id, "--wait", "1"]);
    eventually("the boat has acknowledged", || roll().contains("Acknowledged by 1: Boat 1"));
    assert!(roll().starts_with("No answer from 1: Medic 2"));

    medic.start_again();
    eventually("it has reached both", || roll().starts_with("Reached 2"));
    assert!(roll().contains("Not yet acknowledged by 1: Medic 2"));
}

#[test]
fn an_order_is_corrected_declined_and_cancelled_and_the_log_keeps_every_version() {
    let [base, boat] = named(["Base", "Boat 1"]);
    base.found(&[&boat]);
    let first = base.cli(&["send", "ops", "gate 4", "--urgent", "--acknowledge", "everyone"]);
    boat.await_inbox(&["gate 4"]);
    boat.cli(&["group", "accept", "ops"]);
    fails_saying(tidewater(&boat.data).args(["correct", "ops", &first, "gate 1"]), "message");
    fails_saying(tidewater(&base.data).args(["correct", "ops", &first, " "]), "is empty");
    let second = base.cli(&["correct", "ops", &first, "gate 9"]);
    boat.await_inbox(&["gate 4", "gate 9"]);
    let line = format!("(CORRECTS {}) (URGENT) (TO BE ACKNOWLEDGED: {second}) gate 9", &first[..8]);
    assert!(boat.read().ends_with(&line), "{}", boat.read());
    fails_saying(tidewater(&boat.data).args(["acknowledge", "ops", &first]), "has been corrected");

    boat.cli(&["unable", "ops", &second, "no fuel"]);
    base.await_inbox(&["no fuel"]);
    assert!(base.read().contains("Boat 1 @Base: (UNABLE)"));
    assert!(base.cli(&["roll-call", "ops", &second]).contains("Unable 1: Boat 1"));

    // Any version names the whole message.
    let off = base.cli(&["cancel", "ops", &first, "stand down"]);
    boat.await_inbox(&["gate 4", "gate 9", "stand down"]);
    let log: serde_json::Value = base.cli(&["log", "--json"]).parse().unwrap();
    let lines = log["lines"].as_array().unwrap();
    let notes =
        |text: &str| lines.iter().find(|it| it["text"] == text).unwrap()["notes"].to_string();
    for text in ["gate 4", "gate 9"] {
        assert!(notes(text).contains(&format!("WITHDRAWN SINCE (see {})", &off[..8])), "{log}");
    }
    assert!(notes("gate 9").contains("unable: Boat 1") && notes("no fuel").contains("UNABLE"));
    assert!(notes("stand down").contains(&format!("withdraws {}", &first[..8])));
}

#[test]
fn two_colleagues_share_one_direct_conversation_until_a_third_is_added() {
    let [base, boat, medic] = named(["Base", "Boat 1", "Medic 2"]);
    base.found(&[&boat, &medic]);
    medic.cli(&["group", "accept", "ops"]);
    boat.cli(&["group", "accept", "ops"]);
    let direct = boat.cli(&["direct", "Medic 2"]);
    boat.cli(&["send", &direct, "just us"]);
    medic.await_inbox(&["just us"]);
    assert_eq!(medic.read(), "[Direct message] Boat 1: just us");
    assert_eq!(medic.cli(&["direct", "Boat 1"]), direct);

    boat.cli(&["group", "add", &direct, &base.me().card]);
    assert_ne!(boat.cli(&["direct", "Medic 2"]), direct);
}

#[test]
fn a_private_conversation_that_the_other_has_left_takes_no_message_until_they_are_invited_again() {
    let [base, boat] = named(["Base", "Boat 1"]);
    base.found(&[&boat]);
    let direct = base.cli(&["direct", "Boat 1"]);
    let group = direct.parse().unwrap();
    boat.await_membership(group);
    boat.cli(&["group", "leave", &direct]);
    eventually("the base has heard", || base.group(group).unwrap().members.len() == 1);
    fails_saying(
        tidewater(&base.data).args(["send", &direct, "hello"]),
        "no longer in this private",
    );
    assert_eq!(base.cli(&["direct", "Boat 1"]), direct);
    boat.await_membership(group);
    base.cli(&["send", &direct, "hello"]);
    boat.await_inbox(&["hello"]);
}

#[test]
fn a_name_that_runs_from_right_to_left_is_fenced_in_a_line_and_can_be_typed_either_way() {
    let [base, team] = named(["Base", "فريق"]);
    let group = base.found(&[&team]);
    team.send(group, "2 boats");
    base.await_inbox(&["2 boats"]);
    assert!(base.cli(&["read"]).ends_with("\u{2068}فريق\u{2069}: 2 boats"));
    assert_eq!(base.cli(&["direct", "فريق"]), base.cli(&["direct", "\u{2068}فريق\u{2069}"]));
}
