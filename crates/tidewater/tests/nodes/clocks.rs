//! Devices whose wall clocks are behind, or are set, and devices that are suspended.

use std::{
    io::{BufRead, BufReader},
    process::Command,
    thread::sleep,
    time::Duration,
};

use serde_json::{Value, json};

use tidewater::driver::monotonic;
use tidewater_core::api::DeliveryState;

use crate::{
    cost::follow_events,
    harness::{Node, eventually, succeeds},
    shim::Shimmed,
};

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

#[test]
fn the_stream_dates_an_event_by_the_monotonic_clock_whatever_the_wall_clock_says() {
    let (shimmed, before) = (Shimmed::with_clock(-3600), monotonic());
    let lines = BufReader::new(follow_events(&shimmed.node)).lines().map(Result::unwrap);
    shimmed.node.found(&[]);
    let mut stamps =
        lines.filter_map(|it| it.strip_prefix(": durable_by_monotonic ")?.parse().ok());
    let stamp = Duration::from_micros(stamps.next().unwrap());
    assert!(before < stamp && stamp < monotonic());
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
fn the_app_keeps_the_order_of_a_restored_senders_messages_that_wait_through_another_start() {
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

#[test]
fn a_receipt_from_before_a_suspend_does_not_count_towards_saved() {
    let (a, mut b, mut c) = (Shimmed::start(), Node::start(), Node::start());
    let (group, ids) = (a.node.found(&[&b, &c]), [b.me().id, c.me().id]);
    c.kill();
    let id = a.node.send(group, "hello");
    eventually("one has it", || a.node.delivery(group, id).holders == ids[..1]);

    // That one may lose its disk while the sender sleeps.
    b.kill();
    a.control("slept", 3600);
    c.start_again();
    eventually("the other has it", || a.node.delivery(group, id).holders.contains(&ids[1]));
    assert_eq!(a.node.delivery(group, id).state, DeliveryState::Sent);
    b.start_again();
    a.node.await_saved(group, id);
}

#[test]
fn a_pairing_code_ages_during_a_suspend() {
    const REDEEM: &str = "
import http.client, json, ssl, sys
at, code = sys.argv[1].removeprefix('https://').split('/#pair=')
link = http.client.HTTPSConnection(at, context=ssl.create_default_context(cadata=bytes.fromhex(sys.argv[2])))
link.request('POST', '/pair', json.dumps({'code': code}), {'Content-Type': 'application/json'})
print(link.getresponse().status)";
    let it = Shimmed::start();
    let listener: Value =
        it.node.api.put("/v1/phone-listener", json!({ "address": "127.0.0.1:0" })).unwrap();
    let authority =
        data_encoding::BASE64.decode(listener["certificate"].as_str().unwrap().as_bytes());
    let authority = hex::encode(authority.unwrap());
    for (slept_s, status) in [(60, "200"), (3600, "403")] {
        let offer: Value = it.node.api.post("/v1/phones", json!({ "name": "Ana" })).unwrap();
        it.control("slept", slept_s);
        let args = ["-c", REDEEM, offer["link"].as_str().unwrap(), &authority];
        assert_eq!(succeeds(Command::new("python3").args(args)), status);
    }
}

/// A hardware clock that is set forward during a suspend looks just like a long one.
#[test]
fn nothing_expires_by_a_suspend_and_nothing_is_sealed_under_the_old_epoch_afterwards() {
    let nodes = [(); 3].map(|()| Shimmed::start());
    let [a, b, c] = nodes.each_ref().map(|it| &it.node);
    let group = a.found(&[b, c]);
    a.cli(&["group", "keep", "ops", "1h"]);
    let first = a.send(group, "for an hour");
    a.await_saved(group, first);

    nodes.iter().for_each(|node| node.control("slept", 4 * 3600));
    let second = a.send(group, "awake again");
    a.await_saved(group, second);
    b.await_inbox(&["for an hour", "awake again"]);
    assert_ne!(a.delivery(group, first).epoch, a.delivery(group, second).epoch);
}
