//! What the app and the command line say of groups and people that are gone.

use std::{
    io::{BufRead, BufReader},
    process::Stdio,
};

use serde_json::{Value, json};
use tidewater_core::api::{DeliveryState, Standing};

use crate::harness::{Node, eventually, refusal, tidewater, undated};

/// The second node has deleted a group, and keeps it for a member who is off.
fn with_a_hidden_group() -> ([Node; 2], tidewater_core::GroupId) {
    let [base, boat, mut medic] = [(); 3].map(|()| Node::start());
    let group = base.found(&[&boat, &medic]);
    boat.accept(group);
    medic.kill();
    base.send(group, "old secret");
    boat.await_inbox(&["old secret"]);
    boat.cli(&["group", "leave", "ops"]);
    eventually("it is out", || boat.group(group).unwrap().standing == Standing::Out);
    boat.cli(&["group", "delete", "ops"]);
    ([base, boat], group)
}

#[test]
fn a_deleted_group_gives_no_entries_while_it_stays_on_the_disk_for_others() {
    let ([_base, boat], group) = with_a_hidden_group();
    let path = format!("/v1/app/conversations/{group}");
    let seen = json!({ "seen": [], "as_of": 0 });
    assert_eq!(refusal(boat.api.get::<Value>(&format!("{path}/entries"))), "404 unknown_group");
    assert_eq!(refusal(boat.api.post::<Value>(&format!("{path}/read"), seen)), "404 unknown_group");
}

#[test]
fn a_deleted_group_gives_no_events_while_it_stays_on_the_disk_for_others() {
    let ([_base, mut boat], _) = with_a_hidden_group();
    assert_eq!(boat.inbox(), [""; 0], "the log still gives its texts");
    boat.stop();
    boat.start_again();
    let own = boat.found(&[]);
    boat.send(own, "news");
    let mut stream = boat.api.follow(0).unwrap();
    let first = stream.find_map(|it| it.unwrap().what.message().cloned()).unwrap();
    assert_eq!(first.content.text, "news");
}

#[test]
fn a_message_that_was_never_sent_does_not_read_like_one_that_was() {
    let [mut base, mut boat] = [(); 2].map(|()| Node::start());
    let group = base.found(&[&boat]);
    boat.accept(group);
    let person = boat.me().id.to_string();
    boat.stop();
    base.cli(&["group", "remove", "ops", &person]);
    base.stop();
    boat.start_again();
    let id = boat.send(group, "help us");
    base.start_again();
    eventually("it is unsent", || boat.delivery(group, id).state == DeliveryState::Unsent);
    let read = boat.cli(&["read"]);
    assert!(read.ends_with("(NOT SENT, SINCE YOU ARE NO MEMBER ANY MORE) help us"), "{read}");
    let accepted = boat.events().into_iter().find(|it| it.what.message().is_some()).unwrap();
    let rest = boat.cli(&["read", "--after", &accepted.cursor.to_string()]);
    assert!(rest.ends_with("MEMBER ANY MORE) help us"), "{rest}");
    assert!(boat.cli(&["roll-call", "ops", &id.to_string()]).starts_with("Not sent to 1"));
}

#[test]
fn expiry_is_not_turned_off_by_a_body_that_names_no_time() {
    let base = Node::start();
    let path = format!("/v1/groups/{}/keep", base.found(&[]));
    assert!(refusal(base.api.put::<Value>(&path, json!({}))).starts_with("4"));
    assert!(refusal(base.api.put::<Value>(&path, json!([null]))).starts_with("4"));
    base.api.put::<Value>(&path, json!({ "keep_s": null })).unwrap();
}

#[test]
fn a_reader_who_follows_is_given_the_names_of_now() {
    let [base, boat] = [(); 2].map(|()| Node::start());
    boat.cli(&["name", "Boat 1"]);
    let group = base.found(&[&boat]);
    let mut reader =
        tidewater(&base.data).args(["read", "--follow"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(reader.stdout.take().unwrap()).lines().map(Result::unwrap);
    boat.send(group, "one");
    let first = lines.next();
    boat.cli(&["name", "Boat 2"]);
    let is_renamed = || base.group(group).unwrap().members.iter().any(|it| it.name == "Boat 2");
    eventually("the base has the new name", is_renamed);
    boat.send(group, "two");
    let second = lines.next();
    reader.kill().and_then(|()| reader.wait()).unwrap();
    assert_eq!(
        [first, second].map(|it| undated(&it.unwrap()).to_owned()),
        ["[ops] Boat 1: one", "[ops] Boat 2: two"]
    );
}

#[test]
fn what_was_deleted_with_a_group_stays_gone_when_that_comes_back_before_it_is_erased() {
    let ([base, boat], group) = with_a_hidden_group();
    // Until then, to add it would be to add a member.
    eventually("the base has heard", || base.group(group).unwrap().former.len() == 1);
    base.cli(&["group", "add", "ops", &boat.me().card]);
    boat.await_membership(group);
    boat.accept(group);
    base.send(group, "welcome back");
    boat.await_inbox(&["welcome back"]);
    assert_eq!(boat.in_app(group), ["welcome back"]);
    assert_eq!(boat.conversations()[0]["unread"], 1);
}

#[test]
fn no_group_is_given_the_name_of_private_conversations() {
    let base = Node::start();
    let (group, name) = (base.found(&[]), json!({ "name": "Direct message" }));
    let renamed = base.api.put::<Value>(&format!("/v1/groups/{group}/name"), &name);
    assert_eq!(refusal(renamed), "400 reserved_name");
    assert_eq!(refusal(base.api.post::<Value>("/v1/groups", &name)), "400 reserved_name");
}

#[test]
fn the_only_admin_is_warned_on_leaving() {
    let [base, boat] = [(); 2].map(|()| Node::start());
    base.found(&[&boat]);
    base.cli(&["group", "admins", "ops", &base.me().id.to_string()]);
    let left = tidewater(&base.data).args(["group", "leave", "ops"]).output().unwrap();
    assert!(String::from_utf8_lossy(&left.stderr).contains("you were its only admin"));
}

#[test]
fn the_index_follows_a_long_log_before_the_app_asks_and_is_built_at_a_start_if_it_is_gone() {
    let mut node = Node::start();
    let (group, index) = (node.found(&[]), node.data.join("conversations.db"));
    node.send(group, "the oldest");
    assert!(!index.exists());
    std::thread::scope(|scope| {
        for _ in 0..16 {
            scope.spawn(|| {
                (0..200).for_each(|_| _ = node.send_patiently(group, &json!({ "text": "more" })))
            });
        }
    });
    eventually("there is an index", || index.exists());
    node.stop();
    std::fs::remove_file(&index).unwrap();
    node.start_again();
    eventually("there is one again", || index.exists());
    assert_eq!(
        node.api.get::<Value>("/v1/app/search?text=oldest").unwrap()["entries"]
            .as_array()
            .unwrap()
            .len(),
        1
    );
}
