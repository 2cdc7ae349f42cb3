//! Devices whose wall clocks are behind, or are set.

use std::{thread::sleep, time::Duration};

use serde_json::{Value, json};

use crate::{harness::Node, shim::Shimmed};

/// Devices with no clock battery start behind, and are set later.
#[test]
fn setting_the_clocks_erases_no_saved_message_before_its_time() {
    let nodes = [(); 3].map(|()| Shimmed::with_clock(-3 * 24 * 3600));
    let [a, b, c] = nodes.each_ref().map(|it| &it.node);
    let group = a.found(&[b, c]);
    a.api.put::<Value>(&format!("/v1/groups/{group}/keep"), json!({ "keep_s": 600 })).unwrap();
    let say = |node: &Node, text| node.await_saved(group, node.send(group, text));
    say(a, "the fuel is at the school");
    say(b, "copy");
    nodes.iter().for_each(|node| node.control("clock", 0));
    say(a, "my clock is set");
    say(b, "mine too");
    sleep(Duration::from_secs(40));
    let left = [a, b, c].map(|node| node.in_app(group).len());
    assert_eq!(left, [4; 3], "messages on each node, 40 s into the 600 that they are kept for");
}

/// With `starts_again`, the correction is found waiting at a start, and so is a leftover.
fn assert_the_app_keeps_a_restored_senders_order(starts_again: bool) {
    let (mut a, mut b, mut c) = (Shimmed::with_clock(-3600), Node::start(), Node::start());
    let group = a.node.found(&[&b, &c]);
    a.node.stop();
    a.copy("data", "backup");
    a.control("clock", 0);
    a.start_again();
    a.node.await_saved(group, a.node.send(group, "Cross the bridge"));

    // An image of its card is put back, with the time that was saved on it.
    [&mut a.node, &mut b, &mut c].into_iter().for_each(|node| _ = node.stop());
    a.copy("backup", "data");
    a.control("clock", -3600);
    a.start_again();
    a.node.send(group, "Do NOT cross the bridge");
    let last = a.node.send(group, "Take the ferry");
    assert_eq!(a.node.in_app(group).len(), 2);
    if starts_again {
        a.restart();
    }
    b.start_again();
    c.start_again();
    a.node.await_saved(group, last);
    let order = ["Cross the bridge", "Do NOT cross the bridge", "Take the ferry"];
    b.await_inbox(&order);
    assert_eq!(b.in_app(group), order, "a reader's screen");
    assert_eq!(a.node.in_app(group), order, "the sender's own");
}

#[test]
fn the_app_keeps_the_order_of_the_inbox_for_a_restored_sender_whose_clock_is_behind() {
    assert_the_app_keeps_a_restored_senders_order(false);
}

#[test]
fn and_so_it_does_if_the_messages_wait_through_another_start() {
    assert_the_app_keeps_a_restored_senders_order(true);
}

/// The second backup has messages that were lifted, and the clock is further behind each time.
#[test]
fn a_sender_who_is_restored_again_has_the_order_that_its_readers_have() {
    let mut a = Shimmed::start();
    let [mut b, mut c, mut away] = [(); 3].map(|()| Node::start());
    let group = a.node.found(&[&b, &c, &away]);
    let absent = away.me().id.to_string();
    away.stop();
    let mut order = Vec::new();
    let mut say = |node: &Node| {
        order.push(format!("message {}", order.len()));
        node.send(group, order.last().unwrap())
    };
    for (round, backup) in (1..).zip(["first", "second", "first"]) {
        if round < 3 {
            a.node.stop();
            a.copy("data", backup);
            a.start_again();
        }
        (0..5).for_each(|_| a.node.await_saved(group, say(&a.node)));
        [&mut a.node, &mut b, &mut c].into_iter().for_each(|node| _ = node.stop());
        a.copy(backup, "data");
        a.control("clock", -3600 * round);
        a.start_again();
        say(&a.node);
        a.node.in_app(group);
        a.restart();
        say(&a.node);
        [&mut b, &mut c].into_iter().for_each(Node::start_again);
        a.node.cli(&["group", "pass-over", "ops", &absent]);
        say(&a.node);
        a.node.await_saved(group, say(&a.node));
    }
    away.start_again();
    let order = Vec::from_iter(order.iter().map(String::as_str));
    for (name, node) in [("a reader", &b), ("the one who was away", &away)] {
        node.await_inbox(&order);
        assert_eq!(node.in_app(group), order, "{name}");
    }
    assert_eq!(a.node.in_app(group), order, "the restored sender's own screen");
}
