//! Data folders that an earlier program wrote.

use std::fs;

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_store::Store;

use crate::harness::{Node, eventually, key_of, succeeds, tidewater};

/// Disk format 6 once had `seat` events that were one byte shorter.
#[test]
fn events_in_an_earlier_layout_do_not_end_the_log() {
    let (a, mut b, kit) = (Node::start(), Node::start(), TempDir::new().unwrap());
    let group = a.found(&[&b]);
    let people = String::from_iter((0..260).map(|n| format!("P{n},\n")));
    let (csv, out) = (kit.path().join("people.csv"), kit.path().join("out"));
    fs::write(&csv, format!("name,groups\n{people}")).unwrap();
    let made = succeeds(tidewater(&out).args(["--json", "provision", "--out"]).args([&out, &csv]));
    let made: Value = serde_json::from_str(&made).unwrap();
    let cards = Vec::from_iter(made["people"].as_array().unwrap().iter().map(|it| &it["card"]));
    a.api.post::<Value>(&format!("/v1/groups/{group}/members"), json!({ "cards": cards })).unwrap();
    eventually("they have seats", || b.group(group).unwrap().members.len() == 262);
    a.send(group, "after the joins");
    b.await_inbox(&["after the joins"]);

    let seats = b.events().into_iter().filter(|it| json!(it.what).get("seat").is_some());
    b.stop();
    let store = Store::open(&b.data, &key_of(&b.data, "database")).unwrap();
    for event in seats {
        let key = [&[3][..], &[0; 20], &event.cursor.to_be_bytes()].concat();
        let row = store.disk().get(&key).unwrap();
        store.disk().put(&key, &row[..row.len() - 1]);
    }
    store.commit().wait().unwrap();
    store.close().unwrap();
    b.start_again();
    assert_eq!(b.inbox(), ["after the joins"]);
}
