//! Messages that carry more than their content.

use serde_json::{Value, json};
use tidewater_core::{
    MessageId,
    api::{DeliveryState, Event, Extension, Happening, Message, Part},
};

use crate::{
    harness::{Node, PRIVATE, eventually, refusal},
    upgrades::as_written,
};

fn message(node: &Node, id: MessageId) -> Option<Message> {
    node.events().iter().filter_map(|it| it.what.message()).find(|it| it.id == id).cloned()
}

fn reading(bytes: &str) -> Value {
    let parts = [(40_000, bytes), (40_000, ""), (900, "AQ==")];
    let parts = parts.map(|(kind, bytes)| json!({ "unknown": { "kind": kind, "bytes": bytes } }));
    json!({ "text": "Gauge 4", "extensions": parts, "retry_key": "gauge" })
}

#[test]
fn an_unknown_kind_waits_through_a_restart_is_served_by_a_reader_and_is_shown_as_unknown() {
    let [mut base, mut boat, mut away] = [(); 3].map(|()| Node::start());
    let group = base.found(&[&boat, &away]);
    [&mut base, &mut boat, &mut away].into_iter().for_each(|node| _ = node.stop());
    base.start_again();
    let id = base.try_send(group, reading("ZGVwdGg=")).unwrap();
    base.kill();
    base.start_again();
    assert!(matches!(base.delivery(group, id).state, DeliveryState::Waiting(_)));
    let parts = [(40_000, &b"depth"[..]), (40_000, b""), (900, &[1])];
    let sent = parts.map(|(kind, bytes)| Extension::Unknown(Part { kind, bytes: bytes.into() }));
    assert_eq!(message(&base, id).unwrap().extensions, sent, "while it is a draft");

    boat.start_again();
    boat.await_inbox(&["Gauge 4"]);
    assert_eq!(message(&base, id).unwrap().extensions, sent, "once it is sealed");
    assert_eq!(base.try_send(group, reading("ZGVwdGg=")).unwrap(), id);
    assert_eq!(refusal(base.try_send(group, reading("AA=="))), "400 bad_retry_key");

    base.stop();
    away.start_again();
    away.await_inbox(&["Gauge 4"]);
    assert_eq!(message(&away, id).unwrap().extensions, sent);
    assert!(away.cli(&["read"]).ends_with("(WITH SOMETHING THAT THIS VERSION CAN'T SHOW) Gauge 4"));
    let export = away.api.text(&format!("/v1/app/conversations/{group}/export")).unwrap();
    assert!(export.contains("something that this version can't show"), "{export}");
}

#[test]
fn a_message_with_extensions_that_is_retried_after_a_wipe_has_its_id_and_is_shown_once() {
    let (mut base, boat) = (Node::start(), Node::start());
    let group = base.found(&[&boat]);
    let id = base.try_send(group, reading("ZGVwdGg=")).unwrap();
    boat.await_inbox(&["Gauge 4"]);
    base.stop();
    std::fs::remove_dir_all(base.data.join("store")).unwrap();
    base.start_again();
    eventually("it has come back", || message(&base, id).is_some());
    assert_eq!(base.try_send(group, reading("ZGVwdGg=")).unwrap(), id);
    assert_eq!(refusal(base.try_send(group, reading("AA=="))), "400 bad_retry_key");
    base.send(group, "Over");
    boat.await_inbox(&["Gauge 4", "Over"]);
}

#[test]
fn the_longest_message_opens_and_longer_or_misshapen_extensions_are_refused() {
    let (base, boat) = (Node::start(), Node::start());
    let group = base.found(&[&boat]);
    let text = "x".repeat(16_384);
    let with = |bytes: usize| {
        let extension = Extension::Unknown(Part { kind: 1000, bytes: vec![7; bytes] });
        let mentions = vec![boat.me().id; 100];
        json!({ "text": text, "mentions": mentions, "extensions": [extension] })
    };
    assert_eq!(refusal(base.try_send(group, with(12_284))), "413 message_too_long");
    for bad in [json!({ "kind": 65_536, "bytes": "" }), json!({ "kind": 1, "bytes": "no base64" })]
    {
        let draft = json!({ "text": "x", "extensions": [{ "unknown": bad }] });
        assert_eq!(refusal(base.try_send(group, draft)), "422 bad_body");
    }
    base.try_send(group, with(12_283)).unwrap();
    boat.await_inbox(&[&text]);
}

/// An ID is worked out from the stored bytes each time that a message is read or sealed.
#[test]
fn the_messages_draft_and_retry_key_of_the_first_release_keep_their_ids_and_have_no_times() {
    let copy = as_written("present");
    let then = std::fs::read(copy.path().join("events.json")).unwrap();
    let then: Vec<Event> = serde_json::from_slice(&then).unwrap();
    let node = Node::start_in(copy.path(), &PRIVATE);
    assert_eq!(node.events()[..then.len()], then);
    let own = |text: &str| {
        let found = then.iter().find_map(|it| match &it.what {
            Happening::Accepted(own) if own.content.text == text => Some((it.group, own.id)),
            _ => None,
        });
        found.unwrap()
    };

    let (river, order) = own("Report");
    let mut retry =
        json!({ "text": "Report", "acknowledge": "everyone", "urgent": true, "retry_key": "1" });
    assert_eq!(node.try_send(river, retry.clone()).unwrap(), order);
    retry["extensions"] = reading("")["extensions"].clone();
    assert_eq!(refusal(node.try_send(river, retry)), "400 bad_retry_key");

    let (_, draft) = own("Waiting");
    eventually("the draft is sealed", || {
        node.api.delete::<Value>("/v1/unheard").unwrap();
        node.delivery(river, draft).state == DeliveryState::Sent
    });
    assert_eq!(node.events()[..then.len()], then, "its event now reads what was sealed");
}
