//! Requests that are repeated, or that change what is still waiting; and what a deleted group shows.

use serde_json::{Value, json};
use tidewater_core::GroupId;

use crate::harness::{Node, eventually, fails_saying, refusal, shown_text, tidewater};

fn leave_and_delete(node: &Node, group: GroupId) {
    node.cli(&["group", "leave", &group.to_string()]);
    eventually("it is deleted", || {
        node.api.delete::<Value>(&format!("/v1/groups/{group}")).is_ok()
    });
}

#[test]
fn each_keyed_request_has_its_first_answer_after_a_restart_a_withdrawal_a_leave_and_a_deletion() {
    let [mut base, mut boat, mut relief] = [(); 3].map(|()| Node::start());
    let [group, other] = [(); 2].map(|()| base.found(&[&boat]));
    let order = json!({ "text": "gate 4", "acknowledge": "everyone" });
    let order = boat.try_send(group, order).unwrap();
    base.await_inbox(&["gate 4"]);
    let private = base.cli(&["direct", &boat.me().id.to_string()]);
    boat.await_membership(private.parse().unwrap());
    // It is owed what follows, so the deleted group stays on the disk.
    let guest = relief.me();
    relief.stop();
    let (at, to) = (format!("/v1/groups/{group}"), [guest.id]);
    let file = json!({ "name": "a", "bytes": "AAAA", "message": { "text": "", "retry_key": "2" } });
    let sharing = json!({ "to": to, "since_unix_s": 0, "messages": [order], "retry_key": "5" });
    let requests = [
        (format!("{at}/members?retry_key=0"), json!({ "cards": [guest.card] })),
        (format!("{at}/handovers"), sharing),
        (format!("{at}/refresh?retry_key=1"), json!({})),
        (format!("{at}/messages"), json!({ "text": "hello", "retry_key": "1" })),
        (format!("{at}/files"), file),
        (format!("{at}/messages/{order}/unable"), json!({ "retry_key": "3" })),
        (format!("{at}/messages/{order}/forward"), json!({ "to": other, "retry_key": "4" })),
        (format!("/v1/groups/{private}/messages"), json!({ "text": "bye", "retry_key": "6" })),
    ];
    let first = requests.each_ref().map(|(path, body)| {
        eventually(path, || base.api.post::<Value>(path, body).is_ok());
        base.api.post::<Value>(path, body).unwrap()
    });
    let repeat = |base: &Node, when: &str| {
        for ((path, body), first) in requests.iter().zip(&first) {
            let again = base.api.post::<Value>(path, body).map_err(|it| it.to_string());
            assert_eq!(again.as_ref(), Ok(first), "{path} after {when}");
        }
    };

    boat.stop();
    base.stop();
    base.start_again();
    repeat(&base, "a restart");
    boat.start_again();
    boat.cli(&["withdraw", &group.to_string(), &order.to_string(), "off"]);
    base.await_inbox(&["gate 4", "off"]);
    repeat(&base, "a withdrawal");
    boat.cli(&["group", "leave", &private]);
    eventually("it has left", || base.group(private.parse().unwrap()).unwrap().members.len() == 1);
    repeat(&base, "a leave");
    leave_and_delete(&base, group);
    repeat(&base, "a deletion");
    let another = json!({ "text": "other words", "retry_key": "4" });
    assert_eq!(refusal(base.try_send(other, another)), "400 bad_retry_key");
}

#[test]
fn a_withdrawal_a_brief_and_a_forward_go_by_the_users_messages_that_still_wait() {
    let [mut base, mut boat] = [(); 2].map(|()| Node::start());
    let id = base.found(&[&boat]);
    let group = &id.to_string();
    let marker = base.cli(&["map", "mark", group, "29.75,-95.36", "crossing"]);
    boat.await_inbox(&["crossing"]);
    boat.accept(id);
    boat.stop();
    base.stop();
    base.start_again();
    base.cli(&["correct", group, &marker, "safe"]);
    base.cli(&["withdraw", group, &marker, "washed out"]);
    base.cli(&["brief", group, "school"]);
    base.cli(&["brief", group, "mill"]);
    fails_saying(tidewater(&base.data).args(["forward", group, &marker, group]), "withdrawn");

    boat.start_again();
    boat.await_inbox(&["crossing", "safe", "washed out", "school", "mill"]);
    let get = |what| boat.api.get::<Value>(&format!("/v1/groups/{group}/{what}")).unwrap();
    assert_eq!(get("map")["markers"], json!([]));
    let brief = get("brief");
    assert_eq!((&brief["pins"][0]["text"], &brief["pins"][1]), (&json!("mill"), &Value::Null));
}

#[test]
fn a_new_invitation_does_not_bring_back_the_markers_and_files_of_a_deleted_group() {
    let [base, boat, mut away] = [(); 3].map(|()| Node::start());
    let id = base.found(&[&boat, &away]);
    let (group, at) = (&id.to_string(), format!("/v1/groups/{id}"));
    boat.accept(id);
    away.stop();
    base.cli(&["map", "mark", group, "29.75,-95.36", "casualty"]);
    let file = json!({ "name": "a", "bytes": "AAAA", "message": { "text": "list" } });
    let file: Value = base.api.post(&format!("{at}/files"), file).unwrap();
    boat.await_inbox(&["casualty", "list"]);
    leave_and_delete(&boat, id);
    eventually("it has left", || base.group(id).unwrap().members.len() == 2);
    base.cli(&["group", "add", group, &boat.me().card]);
    boat.await_membership(id);

    assert_eq!(boat.api.get::<Value>(&format!("{at}/map")).unwrap()["markers"], json!([]));
    for route in ["file", "file/bytes"] {
        let path = format!("{at}/messages/{}/{route}", file["id"].as_str().unwrap());
        assert_eq!(refusal(boat.api.get::<Value>(&path)), "404 unknown_file");
    }
}

#[test]
fn the_last_message_is_printed_though_the_brief_has_been_passed_on_since() {
    let [base, boat, relief] = [(); 3].map(|()| Node::start());
    let id = base.found(&[&boat]);
    let group = &id.to_string();
    boat.accept(id);
    base.cli(&["brief", group, "school"]);
    base.send(id, "the bridge is out");
    boat.await_inbox(&["school", "the bridge is out"]);
    base.cli(&["group", "add", group, &relief.me().card]);
    eventually("the brief is passed on", || {
        boat.events().iter().filter_map(|it| it.what.message()).any(|it| it.is_silent())
    });
    assert!(boat.cli(&["read", group, "--last", "1"]).ends_with("the bridge is out"));
}

#[test]
fn an_open_stream_gives_what_came_for_a_declined_group_only_once_that_is_back() {
    let [mut base, mut boat, mut away] = [(); 3].map(|()| Node::start());
    let id = base.found(&[&boat, &away]);
    boat.stop();
    away.stop();
    base.send(id, "while hidden");
    base.stop();
    boat.start_again();
    let stream = boat.api.follow(0).unwrap().map(Result::unwrap);
    boat.api.delete::<Value>(&format!("/v1/groups/{id}")).unwrap();
    base.start_again();
    eventually("it has left", || base.group(id).unwrap().members.len() == 2);
    // Nothing tells when a hidden message has been fetched. If it is later, it is given once too.
    std::thread::sleep(std::time::Duration::from_secs(1));
    base.cli(&["group", "add", &id.to_string(), &boat.me().card]);
    base.send(id, "after");
    assert_eq!(Vec::from_iter(stream.filter_map(shown_text).take(2)), ["while hidden", "after"]);
}
