//! Faults that only a person can mend, and so has to be told of.

use tempfile::TempDir;
use tidewater_core::api::Warnings;

use crate::{
    formats::copy_of,
    harness::{Node, PRIVATE, eventually, tidewater},
    shim::Shimmed,
};

pub fn warnings(node: &Node) -> Warnings {
    node.api.get("/v1/warnings").unwrap()
}

pub fn doctor(node: &Node) -> String {
    String::from_utf8(tidewater(&node.data).arg("doctor").output().unwrap().stdout).unwrap()
}

#[test]
fn a_device_whose_clock_is_wrong_is_told_so_and_named_to_the_others_until_it_is_set() {
    let (base, boat, pocket) = (Node::start(), Node::start(), Shimmed::with_clock(-3 * 24 * 3600));
    pocket.node.cli(&["name", "Boat 2"]);
    let group = base.found(&[&boat, &pocket.node]);
    [&boat, &pocket.node].iter().for_each(|node| node.accept(group));
    let is_told = |node, words| doctor(node).contains(words);
    eventually("it is told", || {
        is_told(&pocket.node, "clock is about 3 days behind other members'")
    });
    eventually("it is named", || is_told(&base, "the clock of Boat 2"));
    assert_eq!(warnings(&base).clock_ahead_s, None);

    pocket.control("clock", 0);
    assert_eq!(warnings(&pocket.node), Warnings::default());
    eventually("the others know", || warnings(&base) == Warnings::default());
}

#[test]
fn strangers_have_no_say_on_whether_a_clock_is_wrong() {
    let (stranger, node) = (Shimmed::with_clock(24 * 3600), Node::start());
    let group = stranger.node.found(&[&node]);
    eventually("they have compared", || warnings(&stranger.node).clock_ahead_s.is_some());
    assert_eq!(warnings(&node), Warnings::default());
    node.accept(group);
    eventually("it counts now", || warnings(&node).clock_ahead_s.is_some_and(|it| it < 0));
}

/// Starts a node of a group of three on a second device too.
fn run_twice(second_folder: fn(&Node) -> TempDir) {
    let [base, boat, mut chief] = [(); 3].map(|()| Node::start());
    chief.cli(&["name", "Operations"]);
    let group = base.found(&[&boat, &chief]);
    chief.accept(group);
    chief.stop();
    let folder = second_folder(&chief);
    chief.start_again();
    let second = Node::start_in(folder.path(), &PRIVATE);
    second.cli(&["meet", &base.me().card]);
    for node in [&chief, &second] {
        eventually("it is told", || doctor(node).contains("running on another device too"));
    }
    eventually("they are named", || doctor(&base).contains(") is running on two devices"));
    assert_eq!(warnings(&base).on_two_devices[0].name, "Operations");
}

#[test]
fn a_folder_that_runs_on_two_devices_says_so_on_both_and_is_named_to_the_others() {
    run_twice(|node| copy_of(&node.data));
}

#[test]
fn an_identity_that_is_restored_beside_its_running_device_says_so_on_both() {
    run_twice(|node| {
        let folder = copy_of(&node.data);
        std::fs::remove_dir_all(folder.path().join("store")).unwrap();
        folder
    });
}

#[test]
fn a_device_that_is_restarted_and_restored_again_and_again_is_not_taken_for_two() {
    let (base, boat, mut it) = (Node::start(), Node::start(), Shimmed::start());
    let group = base.found(&[&boat, &it.node]);
    it.node.accept(group);
    it.node.stop();
    it.copy("data", "backup");
    for round in 0..8 {
        (round % 2 == 1).then(|| it.copy("backup", "data"));
        it.start_again();
        it.node.await_saved(group, it.node.send(group, "here again"));
        assert_eq!(
            [warnings(&base), warnings(&it.node)],
            [Warnings::default(), Warnings::default()]
        );
        it.node.stop();
    }
}
