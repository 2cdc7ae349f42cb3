//! Orders, roll calls and direct messages, from the command line.

use crate::harness::{Node, eventually};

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
fn two_colleagues_share_one_direct_conversation_until_a_third_is_added() {
    let [base, boat, medic] = named(["Base", "Boat 1", "Medic 2"]);
    base.found(&[&boat, &medic]);
    medic.cli(&["group", "accept", "ops"]);
    let direct = boat.cli(&["direct", "Medic 2"]);
    boat.cli(&["send", &direct, "just us"]);
    medic.await_inbox(&["just us"]);
    assert_eq!(medic.cli(&["read"]), "[Direct message] Boat 1: just us");
    assert_eq!(medic.cli(&["direct", "Boat 1"]), direct);

    boat.cli(&["group", "add", &direct, &base.me().card]);
    assert_ne!(boat.cli(&["direct", "Medic 2"]), direct);
}
