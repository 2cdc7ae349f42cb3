//! The main job, through the API.

use serde_json::{Value, json};
use tidewater::api::people::{Person, Removals};
use tidewater_core::api::{DeliveryState, Event, Happening, Standing};

use crate::harness::{Node, PRIVATE, eventually, refusal, shown_text};

#[test]
fn three_nodes_chat_and_a_message_is_saved() {
    let [a, b, c] = [(); 3].map(|()| Node::start());
    let group = a.found(&[&b, &c]);
    let long = "é".repeat(8 * 1024);
    a.send(group, "the bridge is out");
    let id = a.send(group, &long);

    b.await_inbox(&["the bridge is out", &long]);
    c.await_inbox(&["the bridge is out", &long]);
    a.await_saved(group, id);
    assert_eq!(a.delivery(group, id).holders.len(), 2);

    c.send(group, "going round");
    a.await_inbox(&["going round"]);
    let epoch = |node: &Node| node.group(group).unwrap().epoch.unwrap();
    eventually("all are in one epoch", || epoch(&a) == epoch(&b) && epoch(&b) == epoch(&c));
}

#[test]
fn in_a_pair_a_message_names_its_holder_and_is_not_called_saved() {
    let (a, b) = (Node::start(), Node::start());
    let group = a.found(&[&b]);
    let id = a.send(group, "just us");
    eventually("the other holds it", || a.delivery(group, id).holders == [b.me().id]);
    assert_eq!(a.delivery(group, id).state, DeliveryState::Sent);
}

#[test]
fn nodes_chat_over_ipv6() {
    let flags = ["--listen", "[::1]:0", "--api", "[::1]:0", "--no-discovery"];
    let (a, b) = (Node::start_with(&flags), Node::start_with(&flags));
    a.send(a.found(&[&b]), "six");
    b.await_inbox(&["six"]);
}

#[test]
fn a_node_on_an_ipv6_socket_chats_with_one_on_ipv4() {
    let mut flags = PRIVATE;
    flags[1] = "[::ffff:127.0.0.1]:0";
    let (a, b) = (Node::start_with(&flags), Node::start());
    let group = a.found(&[&b]);
    b.send(group, "four");
    a.await_inbox(&["four"]);
}

#[test]
fn a_send_that_is_retried_after_a_kill_goes_out_once() {
    let (mut a, b) = (Node::start(), Node::start());
    let group = a.found(&[&b]);
    let draft = json!({ "text": "once", "retry_key": "k1" });
    let id = a.try_send(group, draft.clone()).unwrap();
    a.kill();
    a.start_again();

    assert_eq!(a.try_send(group, draft).unwrap(), id);
    a.send(group, "and on");
    b.await_inbox(&["once", "and on"]);
}

#[test]
fn a_stream_resumes_from_its_cursor_across_a_kill() {
    let (a, mut b) = (Node::start(), Node::start());
    let group = a.found(&[&b]);
    let token = b.api.endpoint().token.clone();
    let mut stream = b.api.follow(0).unwrap().map(Result::unwrap);
    a.send(group, "before");
    let seen = stream.find(|event| matches!(event.what, Happening::Shown(_))).unwrap();

    b.kill();
    a.send(group, "meanwhile");
    b.start_again();
    assert_eq!(b.api.endpoint().token, token);
    let stream = b.api.follow(seen.cursor).unwrap().map(Result::unwrap);
    a.send(group, "after");

    b.await_inbox(&["before", "meanwhile", "after"]);
    assert_eq!(Vec::from_iter(stream.filter_map(shown_text).take(2)), ["meanwhile", "after"]);
}

#[test]
fn a_client_that_stops_reading_still_gets_every_event_once() {
    let node = Node::start();
    let group = node.found(&[]);
    let stalled = node.api.follow(0).unwrap();
    // Quotes double in JSON. That makes 16 MB: more than the sockets and the live feed hold.
    for _ in 0..500 {
        node.send(group, &"\"".repeat(16 * 1024));
    }
    let logged = node.events();
    let streamed: Vec<Event> = stalled.take(logged.len()).map(Result::unwrap).collect();
    assert!(streamed == logged);
}

#[test]
fn a_cursor_from_another_disk_is_refused() {
    let node = Node::start();
    let unknown = node.me().cursor + 1_000_000;
    assert_eq!(refusal(node.api.follow(unknown).map(drop)), "409 unknown_cursor");
    let page = node.api.get::<Value>(&format!("/v1/events?after={unknown}"));
    assert_eq!(refusal(page), "409 unknown_cursor");
}

#[test]
fn a_lost_device_is_removed_from_every_shared_group() {
    let [a, b, lost] = [(); 3].map(|()| Node::start());
    let shared = [a.found(&[&b, &lost]), a.found(&[&lost])];
    a.found(&[&b]);
    let about = |of: &Node| format!("/v1/people/{}", of.me().id);
    let number = |at: &Node, of| at.api.get::<Person>(&about(of)).unwrap().safety_number;
    assert_eq!(number(&a, &lost), number(&lost, &a));

    let removals: Removals = a.api.post(&format!("{}/lost", about(&lost)), ()).unwrap();
    assert_eq!(removals.updates.len(), shared.len());
    a.send(shared[0], "not for the thief");
    b.await_inbox(&["not for the thief"]);
    for group in shared {
        eventually("it is out", || lost.group(group).unwrap().standing == Standing::Out);
    }
    assert_eq!(lost.inbox(), [""; 0]);
}

#[test]
fn a_removal_that_is_retried_does_not_undo_a_later_invitation() {
    let (mut a, b) = (Node::start(), Node::start());
    let (group, person) = (a.found(&[&b]).to_string(), b.me().id.to_string());
    let remove = ["group", "remove", &group, &person, "--retry-key", "a&b c"];
    let first = a.cli(&remove);
    a.cli(&["group", "add", &group, &b.me().card]);
    a.kill();
    a.start_again();

    assert_eq!(a.cli(&remove), first);
    assert_eq!(a.group(group.parse().unwrap()).unwrap().members.len(), 2);
    let other = a.api.post::<Value>(&format!("/v1/groups/{group}/leave?retry_key=a%26b+c"), ());
    assert_eq!(refusal(other), "400 bad_retry_key");
}
