//! A disk whose reads fail though no byte on it has changed, and what is on it when the power goes.

use std::{
    fs,
    io::{BufRead, BufReader},
    ops::Range,
    process::Stdio,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use rustix::io::Errno;
use serde_json::{Value, json};
use tidewater_core::GroupId;

use crate::{
    harness::{Node, PRIVATE, Process, eventually, tidewater},
    shim::Shimmed,
};

fn pinned(node: &Node) -> u64 {
    node.conversations().iter().map(|it| it["pinned_count"].as_u64().unwrap()).sum()
}

/// A node that has 300 saved messages, of which one is urgent, and has just started alone.
fn reader_with_history() -> (Shimmed, GroupId) {
    let (a, b, mut reader) = (Node::start(), Node::start(), Shimmed::start());
    let group = a.found(&[&b, &reader.node]);
    reader.node.accept(group);
    for n in 0..300 {
        let draft = json!({ "text": format!("{n} {}", "x".repeat(300)), "urgent": n == 150 });
        a.send_patiently(group, &draft);
    }
    eventually("all are shown", || reader.node.inbox().len() == 300);
    assert_eq!((reader.node.in_app(group).len(), pinned(&reader.node)), (300, 1));
    drop((a, b));
    reader.restart();
    (reader, group)
}

/// A write has the driver notice a failure, and open the store again.
fn await_recovery(node: &Node) {
    eventually("it works again", || {
        node.api.put::<Value>("/v1/me", json!({ "name": "B" })).is_ok()
    });
}

#[test]
fn one_failed_read_does_not_cost_a_sound_store() {
    let (reader, group) = reader_with_history();
    let waiting = reader.node.send(group, "answered with 200, and on no other disk");
    reader
        .with_one_failed_read(("rows.db", Errno::IO), 5, || _ = reader.node.api.text("/v1/events"));
    await_recovery(&reader.node);
    let kept = reader.node.api.get::<Value>(&format!("/v1/groups/{group}/messages/{waiting}"));
    assert_eq!((reader.node.inbox().len(), kept.is_ok()), (300, true), "the inbox and the outbox");
}

#[test]
fn a_failed_read_is_never_given_as_the_whole_inbox() {
    let (reader, _) = reader_with_history();
    let read = || tidewater(&reader.node.data).arg("read").output().unwrap();
    let output = reader.with_one_failed_read(("rows.db", Errno::IO), 5, read);
    let lines = output.stdout.iter().filter(|&&byte| byte == b'\n').count();
    assert!(lines == 300 || !output.status.success(), "`read` succeeded with {lines} of 300");
}

#[test]
fn a_failed_read_takes_nothing_out_of_the_app() {
    let (mut reader, group) = reader_with_history();
    reader.with_one_failed_read(("rows.db", Errno::TIMEDOUT), 0, || {
        _ = reader.node.api.text("/v1/app/conversations");
    });
    await_recovery(&reader.node);
    reader.restart();
    assert_eq!(reader.node.inbox().len(), 300);
    let shown = (reader.node.in_app(group).len(), pinned(&reader.node));
    assert_eq!(shown, (300, 1), "the messages in the app, and its pins");
}

#[test]
fn a_disk_whose_reads_keep_failing_now_and_then_costs_no_sound_store() {
    let (mut reader, _) = reader_with_history();
    reader.node.stop();
    reader.copy("data", "backup");
    for errno in
        [Errno::IO, Errno::TIMEDOUT, Errno::NOTCONN, Errno::PERM, Errno::AGAIN, Errno::NOENT]
    {
        for skip in [0, 1, 2, 3, 5, 8, 13, 21, 34, 55, 89, 144] {
            // A copy is read in full, so that the failures fall on every step of a start.
            reader.copy("backup", "data");
            reader.control("flaky-rows.db", format!("{} {skip}", errno.raw_os_error()));
            let mut start = reader.program();
            start.arg("node").args(PRIVATE).stdout(Stdio::piped()).stderr(Stdio::null());
            let mut process = Process(start.spawn().unwrap());
            // It prints its link, or gives up.
            BufReader::new(process.0.stdout.take().unwrap()).lines().next();
            drop(process);
            assert!(!reader.node.data.join("damaged-1").exists(), "{errno} after {skip} reads");
        }
    }
    reader.control("flaky-rows.db", "");
    reader.start_again();
    assert_eq!(reader.node.inbox().len(), 300);
}

#[test]
fn a_failed_read_of_the_apps_index_does_not_cost_a_draft() {
    let mut it = Shimmed::start();
    let group = it.node.found(&[]);
    let draft = format!("/v1/app/conversations/{group}/draft");
    it.node.api.put::<Value>(&draft, json!({ "text": "A long report" })).unwrap();
    let errors = [Errno::IO, Errno::PERM, Errno::AGAIN];
    for (errno, skip) in errors.into_iter().flat_map(|it| (0..8).map(move |skip| (it, skip))) {
        it.restart();
        it.with_one_failed_read(("conversations.db", errno), skip, || {
            _ = it.node.api.text("/v1/app/conversations");
        });
        let kept = &it.node.conversations()[0]["draft"]["content"]["text"];
        assert_eq!(kept, "A long report", "{errno} after {skip} reads");
    }
}

#[test]
fn all_that_the_user_does_beside_the_store_is_synced_before_it_is_answered() {
    let (it, other) = (Shimmed::start(), Node::start());
    let group = it.node.found(&[&other]);
    let id = other.send_patiently(group, &json!({ "text": "Help", "urgent": true }));
    eventually("it is pinned", || pinned(&it.node) == 1);
    let (api, app) = (&it.node.api, format!("/v1/app/conversations/{group}"));
    let seen = json!({ "seen": [it.node.conversations()[0]["first_unread"]], "as_of": 0 });
    let syncs = |file: &str, act: &dyn Fn() -> anyhow::Result<Value>| {
        it.syncs_during(|| _ = act().unwrap()).contains(file)
    };
    let index = "conversations.db\n";
    let synced = [
        syncs("journal", &|| api.put("/v1/me", json!({ "name": "Base" }))),
        syncs(index, &|| api.put(&format!("{app}/draft"), json!({ "text": "A report" }))),
        syncs(index, &|| api.post(&format!("{app}/read"), &seen)),
        syncs(index, &|| api.delete(&format!("{app}/pins/{id}"))),
        syncs("data\n", &|| api.put("/v1/discovery", json!({ "enabled": false }))),
    ];
    assert_eq!(synced, [true; 5], "a name, a draft, a read mark, a dismissal, and discovery");
}

#[test]
fn a_flipped_bit_in_the_journals_last_record_costs_no_confirmed_message() {
    let mut node = Node::start();
    let group = node.found(&[]);
    let id = node.send(group, "answered with 200");
    node.kill();
    let journal = node.data.join("store/journal-1");
    let mut bytes = fs::read(&journal).unwrap();
    let end = bytes.iter().rposition(|&byte| byte != 0).unwrap();
    bytes[end - 100] ^= 1;
    fs::write(journal, bytes).unwrap();
    node.start_again();
    node.delivery(group, id);
    assert!(!node.cli(&["status"]).contains("damaged"));
}

#[test]
fn a_wiped_page_of_the_journal_costs_no_confirmed_message_and_a_wiped_journal_is_told_of() {
    let mut node = Node::start();
    let group = node.found(&[]);
    let wipe = |node: &mut Node, pages: Range<usize>| {
        node.kill();
        let files = node.data.join("store").read_dir().unwrap().map(|it| it.unwrap().path());
        for journal in files.filter(|it| it.to_string_lossy().contains("/journal-")) {
            let mut bytes = fs::read(&journal).unwrap();
            bytes.chunks_mut(4096).take(pages.end).skip(pages.start).for_each(|it| it.fill(0));
            fs::write(journal, bytes).unwrap();
        }
        node.start_again();
        node.cli(&["status"]).contains("damaged")
    };
    for page in 0..8 {
        let sent = [(); 10].map(|()| node.send(group, "answered with 200"));
        assert!(!wipe(&mut node, page..page + 1));
        sent.into_iter().for_each(|id| _ = node.delivery(group, id));
    }
    node.send(group, "answered with 200");
    assert!(wipe(&mut node, 0..usize::MAX), "nothing tells of the loss");
}

#[test]
fn a_bad_sector_in_the_tally_or_the_journal_neither_stops_a_start_nor_costs_a_message() {
    for (file, offset) in [("tally", 0), ("journal-1", 0), ("journal-1", 16 << 10)] {
        let mut it = Shimmed::start();
        let group = it.node.found(&[]);
        let id = it.node.send(group, "answered with 200");
        it.node.kill();
        it.control(&format!("bad-{file}"), offset);
        it.start_again();
        it.node.delivery(group, id);
        assert!(!it.node.cli(&["status"]).contains("damaged"), "{file} at {offset}");
    }
}

#[test]
fn a_node_whose_disk_lied_about_its_last_syncs_keeps_the_rest_and_doubts_itself() {
    let (mut node, other) = (Node::start(), Node::start());
    let group = node.found(&[&other]);
    drop(other);
    let kept = node.send(group, "on no other disk");
    let journal = node.data.join("store/journal-1");
    let on_disk = fs::read(&journal).unwrap();
    node.send(group, "only in the disk's cache");
    node.kill();
    fs::write(journal, on_disk).unwrap();
    node.start_again();
    node.delivery(group, kept);
    assert!(node.group(group).unwrap().is_in_doubt);
    assert!(node.cli(&["status"]).contains("lost its latest writes"));
}

#[test]
fn no_message_is_shown_that_a_hanging_disk_lacks() {
    // Only three readers are asked for a receipt, so the syncs of the others are light.
    let (base, readers) = (Node::start(), [(); 5].map(|()| Shimmed::start()));
    let group = base.found(&readers.each_ref().map(|it| &it.node));
    readers.iter().for_each(|it| it.node.accept(group));
    base.await_saved(group, base.send(group, "first"));
    readers.iter().for_each(|it| it.node.await_inbox(&["first"]));
    readers.iter().for_each(|it| it.control("hang", 1));
    base.send(group, "second");
    std::thread::sleep(Duration::from_secs(1));
    readers.iter().for_each(|it| assert_eq!(it.node.inbox(), ["first"]));
    readers.iter().for_each(|it| it.control("hang", 0));
    readers.iter().for_each(|it| it.node.await_inbox(&["first", "second"]));
}

#[test]
fn no_view_has_a_removal_that_a_hanging_disk_lacks() {
    let (base, medic, boat) = (Node::start(), Node::start(), Shimmed::start());
    boat.node.accept(base.found(&[&boat.node]));
    // This one is a colleague's, and its user has yet to look at it.
    let group = base.found(&[&medic, &boat.node]);
    boat.control("hang", 1);
    base.cli(&["group", "remove", &group.to_string(), &medic.me().id.to_string()]);
    let is_synced = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| {
            eventually("it is removed", || boat.node.group(group).unwrap().members.len() == 2);
            is_synced.load(Ordering::SeqCst)
        });
        std::thread::sleep(Duration::from_secs(2));
        is_synced.store(true, Ordering::SeqCst);
        boat.control("hang", 0);
        assert!(reader.join().unwrap(), "it was shown while the disk hung");
    });
}

#[test]
fn a_restored_folder_with_no_spare_file_starts_on_a_full_disk_and_keeps_its_new_token() {
    let mut it = Shimmed::start();
    let (group, old) = (it.node.found(&[]), it.node.api.endpoint().token.clone());
    let id = it.node.send(group, "the bridge is out");
    it.node.stop();
    fs::remove_file(it.node.data.join("api.spare")).unwrap();
    it.copy("data", "backup");
    it.copy("backup", "data");
    it.control("full", 1);
    it.start_again();
    it.node.delivery(group, id);
    assert!(it.node.try_send(group, json!({ "text": "no room" })).is_err());
    let token = it.node.api.endpoint().token.clone();
    it.control("full", 0);
    await_recovery(&it.node);
    it.restart();
    assert!(token != old && it.node.api.endpoint().token == token);
}
