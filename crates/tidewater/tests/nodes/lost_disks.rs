//! A data folder that is put back from a copy, and the user who decides whom it need not wait for.

use std::{fs, process::Command};

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{Node, PRIVATE, eventually, succeeds, tidewater};

/// Stops a node, puts a copy of its store in the store's place, and starts it again.
fn restore(node: &mut Node) {
    node.kill();
    let (store, copy) = (node.data.join("store"), node.data.join("copy"));
    succeeds(Command::new("cp").arg("-a").arg(&store).arg(&copy));
    fs::remove_dir_all(&store).unwrap();
    fs::rename(copy, store).unwrap();
    node.start_again();
}

#[test]
fn a_restored_node_says_whom_it_waits_for_and_one_command_goes_on_without_them() {
    let [mut base, medic, mut boat] = [(); 3].map(|()| Node::start());
    boat.cli(&["name", "Boat 1"]);
    let group = base.found(&[&medic, &boat]);
    let (id, gone) = (group.to_string(), boat.me().id);
    boat.kill();

    let mut sent = Vec::new();
    for whom in [&[&*id, "Boat 1"][..], &[&id], &["--all"]] {
        restore(&mut base);
        sent.push(["for one", "for a group", "for all"][sent.len()]);
        let message = base.send(group, sent[sent.len() - 1]).to_string();
        eventually("it names the boat", || {
            base.group(group).is_some_and(|it| it.unheard == [gone])
        });
        let shown = base.cli(&["group", "show", &id]);
        assert!(shown.contains("wait for an answer from Boat 1") && shown.contains("read along"));
        assert!(base.cli(&["delivery", &id, &message]).contains("an answer from Boat 1"));
        let advice = tidewater(&base.data).arg("doctor").output().unwrap().stdout;
        assert!(String::from_utf8_lossy(&advice).contains("tidewater group pass-over"));
        assert_eq!(medic.inbox(), sent[..sent.len() - 1]);
        assert_eq!(base.cli(&[&["group", "pass-over"], whom].concat()), "People passed over: 1.");
        medic.await_inbox(&sent);
    }

    base.kill();
    base.start_again();
    sent.push("a plain restart asks nothing");
    base.send(group, sent[3]);
    medic.await_inbox(&sent);
}

#[test]
fn a_node_whose_identity_is_older_than_its_store_waits_for_everyone_and_a_new_one_does_not() {
    let [base, mut boat, mut wiped, new] = [(); 4].map(|()| Node::start());
    let group = base.found(&[&boat]);
    let gone = boat.me().id;
    boat.kill();
    wiped.kill();
    fs::remove_dir_all(wiped.data.join("store")).unwrap();
    wiped.start_again();
    for guest in [&wiped, &new] {
        base.cli(&["group", "add", &group.to_string(), guest.cli(&["card"]).trim()]);
        guest.await_membership(group);
    }
    new.send(group, "from a new device");
    base.await_inbox(&["from a new device"]);
    eventually("it names the boat", || {
        wiped.group(group).is_some_and(|it| it.is_in_doubt && it.unheard == [gone])
    });
}

/// The limit lets it write its identity, and not its store.
#[test]
fn a_device_whose_first_start_failed_is_still_a_new_one() {
    let home = TempDir::new().unwrap();
    let data = home.path().join("data");
    let mut start = Command::new("sh");
    start.args(["-c", r#"ulimit -f 1 && exec "$@""#, "sh", env!("CARGO_BIN_EXE_tidewater")]);
    let failed = start.arg("--data").arg(&data).arg("node").args(PRIVATE).output().unwrap();
    assert!(String::from_utf8_lossy(&failed.stderr).contains("created a new identity"));
    assert!(!failed.status.success());

    let (base, mut boat, new) = (Node::start(), Node::start(), Node::start_in(&data, &PRIVATE));
    let group = base.found(&[&boat]);
    boat.kill();
    base.cli(&["group", "add", &group.to_string(), new.cli(&["card"]).trim()]);
    new.await_membership(group);
    assert!(!new.group(group).unwrap().is_in_doubt);
    new.send(group, "from a new device");
    base.await_inbox(&["from a new device"]);
}

/// Sends at the command line, and gives what that says beside the ID.
fn note_of_send(node: &Node, text: &str) -> String {
    let output = tidewater(&node.data).args(["send", "ops", text, "--urgent"]).output().unwrap();
    assert!(output.status.success() && output.stdout.len() == 33, "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn send_says_that_a_message_waits_after_a_restore_and_its_advice_releases_it() {
    let [mut base, medic, mut boat] = [(); 3].map(|()| Node::start());
    medic.cli(&["name", "Medic"]);
    let group = base.found(&[&medic, &boat]);
    assert_eq!(note_of_send(&base, "all is well"), "");
    boat.kill();
    restore(&mut base);
    assert!(note_of_send(&base, "MAYDAY").contains("tidewater group pass-over"));

    eventually("it names the boat", || base.group(group).is_some_and(|it| it.unheard.len() == 1));
    let note = note_of_send(&base, "MAYDAY again");
    let (advice, members) = note.split_once("Look over the members first").unwrap();
    assert!(members.contains("Medic"), "{note}");
    let command = advice.split('`').nth(1).unwrap();
    base.cli(&Vec::from_iter(command.split(' ').skip(1)));
    medic.await_inbox(&["all is well", "MAYDAY", "MAYDAY again"]);
}

#[test]
fn the_drafts_of_a_backup_are_listed_and_each_is_sent_or_discarded_by_one_command() {
    let [mut base, mut medic] = [(); 2].map(|()| Node::start());
    let group = base.found(&[&medic]);
    _ = [&mut base, &mut medic].map(Node::kill);
    base.start_again();
    let [first, second] = ["cross", "fuel"].map(|text| base.send(group, text).to_string());
    restore(&mut base);
    medic.start_again();
    eventually("both are back", || base.group(group).is_some_and(|it| it.unsent.len() == 2));
    assert!(base.cli(&["unsent", "ops"]).starts_with(&format!("{first} cross\n{second} fuel\n")));
    assert!(base.cli(&["group", "show", "ops"]).contains("were not sent: 2"));
    assert!(base.cli(&["read"]).ends_with("(NOT SENT, SEE `unsent`) fuel"));
    base.cli(&["unsent", "ops", "--discard", &first]);
    let ids = [(); 2].map(|()| base.cli(&["unsent", "ops", "--send", &second]));
    assert_eq!(ids[0], ids[1]);
    medic.await_inbox(&["fuel"]);
    assert_eq!(base.cli(&["unsent", "ops"]), "Nothing is unsent.");
}

#[test]
fn a_backup_of_an_identity_finds_its_group_from_a_new_address_with_its_blocks_and_read_marks() {
    let [base, mut boat, pest] = [(); 3].map(|()| Node::start());
    let group = base.found(&[&boat]);
    boat.accept(group);
    base.send(group, "read");
    boat.await_inbox(&["read"]);
    let path = format!("/v1/app/conversations/{group}");
    let page: Value = boat.api.get(&format!("{path}/entries")).unwrap();
    let seen = Vec::from_iter(page["entries"].as_array().unwrap().iter().map(|it| &it["place"]));
    let seen = json!({ "seen": seen, "as_of": page["as_of"] });
    boat.api.post::<Value>(&format!("{path}/read"), seen).unwrap();
    base.send(group, "unread");
    boat.cli(&["block", &pest.me().id.to_string()]);
    // Papers are renewed more slowly than a block sends a copy.
    for name in ["Boat", "Boat 1"] {
        let papers = || tidewater::identity::papers(&boat.data.join("identity"));
        let before = papers();
        boat.cli(&["name", name]);
        eventually("it has new papers", || papers() != before);
    }
    boat.kill();

    let home = TempDir::new().unwrap();
    let [words, stick, data] = ["words", "stick", "data"].map(|it| home.path().join(it));
    fs::write(&words, "dry socks").unwrap();
    for (data, verb) in [(&boat.data, "backup"), (&data, "restore")] {
        succeeds(
            tidewater(data)
                .args(["identity", "--passphrase-file"])
                .arg(&words)
                .arg(verb)
                .arg(&stick),
        );
    }
    let boat = Node::start_in(&data, &PRIVATE);
    assert_eq!(boat.me().name.as_deref(), Some("Boat 1"));
    boat.await_inbox(&["read", "unread"]);
    eventually("it is no request", || !boat.group(group).unwrap().is_request);
    assert_eq!(boat.api.get::<Value>("/v1/blocked").unwrap(), json!([pest.me().id]));
    assert_eq!(boat.conversations()[0]["unread"], 1);
}
