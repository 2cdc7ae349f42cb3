//! From the sender's disk to *saved*, and on to each reader.

use tidewater_core::{
    Disk,
    api::{MAX_FILE_BYTES, MAX_PREVIEW_BYTES},
    files::{FileTalk, Holding},
    wire::{Frame, Talk},
};
use tidewater_drill::scenario::{LinkKeys, NodeFault};

use super::*;
use crate::{is_frame, reference_link, refusal, tap};

fn slow(mesh: &mut Script) {
    mesh.set_link(LinkKeys { node_kbit_s: Some(1000.0), ..LinkKeys::default() });
}

#[test]
fn a_small_file_reaches_every_reader_unasked_on_lossy_links() {
    let (mut mesh, group) = accepted_on(Script::start_with(seed(), 30, reference_link()), 30);
    for size in [0, 1, 32 * 1024, PHOTO] {
        let sent = send(&mut mesh, 7, group, size);
        let took = mesh.wait_for(secs(30), |mesh| sent.is_at(mesh, 0..30) && sent.is_saved(mesh));
        println!("{size} bytes reached 29 in {took:?}");
        (0..30).for_each(|node| assert!(sent.read(&mut mesh, node).unwrap() == sent.bytes));
    }
}

#[test]
fn a_small_file_comes_unasked_once_its_message_is_cleared() {
    let (mut mesh, group) = accepted(7, 7);
    mesh.partition([0..5, 5..7]);
    let all = [(); 4].map(|()| send(&mut mesh, 6, group, 3000));
    mesh.run_for(secs(5));
    mesh.remove_for_cause(0, group, 6);
    mesh.run_for(secs(2));
    mesh.partition([NodeSet::from_iter((0..5).chain([6])), [5].into()]);
    mesh.run_for(secs(60));
    (0..5).for_each(|at| assert_eq!(crate::marks::marked(&mesh, at, group).len(), 4));
    mesh.heal();
    mesh.wait_for(secs(120), |mesh| {
        (0..5).all(|at| crate::marks::marked(mesh, at, group).is_empty())
    });
    mesh.wait_for(secs(30), |mesh| all.iter().all(|it| it.is_at(mesh, 0..5)));
}

#[test]
fn the_largest_file_goes_only_to_its_keepers_and_is_read_after_its_sender_is_gone() {
    let (mut mesh, group) = accepted(9, 9);
    let sent = save(&mut mesh, 0, group, MAX_FILE_BYTES);
    let holders = sent.holders(&mesh);
    assert!((3..=4).contains(&holders.len()), "{holders:?}");
    let reader = (0..9).find(|it| !holders.contains(it)).unwrap();
    assert_eq!(sent.state(&mesh, reader), Some(FileState::Absent));
    assert_eq!(sent.read(&mut mesh, reader), Err(Error::FileNotHere));
    mesh.inflict(0, NodeFault::Destroy);
    sent.open(&mut mesh, reader);
}

#[test]
fn input_past_a_limit_is_refused_and_leaves_nothing() {
    let (mut mesh, group) = accepted(3, 3);
    let mut seal = |name: &str, preview, size| {
        refusal(&mut mesh, 0, |it, _| {
            it.sealer(group, None)?.seal(name, &vec![0; preview], &vec![0; size])
        })
    };
    assert_eq!(seal("a", 0, MAX_FILE_BYTES + 1), Error::FileTooLong);
    assert_eq!(seal("a", MAX_PREVIEW_BYTES + 1, 1), Error::PreviewTooLong(MAX_PREVIEW_BYTES + 1));
    for name in ["", " ", "..", "../identity", "c:\\a", "a\nb", &"a".repeat(256)] {
        assert_eq!(seal(name, 0, 1), Error::BadFileName);
    }
    mesh.call(0, |node, _| node.set_file_cap(8 * PHOTO as u64));
    assert_eq!(
        refusal(&mut mesh, 0, |it, now| offer(it, now, group, &noise(0, PLAN), None)),
        Error::FilesFull
    );
    mesh.remove(1, group, 0);
    mesh.run_for(secs(5));
    assert_eq!(
        refusal(&mut mesh, 0, |it, now| offer(it, now, group, b"a", None)),
        Error::NotAMember
    );
    mesh.run_for(secs(1));
    assert_eq!(blobs(&mesh, 0), 0);
}

#[test]
fn a_message_whose_sender_dies_once_only_the_preview_has_spread_was_never_saved() {
    let (mut mesh, group) = accepted(5, 5);
    slow(&mut mesh);
    let sent = send(&mut mesh, 0, group, 2_000_000);
    crate::save(&mut mesh, 0, group, "a later text");
    mesh.run_for(secs(5));
    assert!((1..5).all(|node| mesh.inbox(node, group) == ["the ramp", "a later text"]));
    assert!(!sent.is_saved(&mesh));

    mesh.inflict(0, NodeFault::PowerLoss);
    sent.ask(&mut mesh, 1);
    mesh.wait_for(secs(60), |mesh| sent.state(mesh, 1) == Some(FileState::Sought));
    assert_eq!(sent.read(&mut mesh, 1), Err(Error::FileNotHere));
    mesh.run_for(secs(600));
    mesh.inflict(0, NodeFault::Start);
    mesh.wait_for(secs(120), |mesh| sent.is_saved(mesh) && sent.is_at(mesh, [1]));
}

#[test]
fn both_holders_have_synced_all_of_a_file_when_its_message_is_saved() {
    let (mut mesh, group) = accepted_on(Script::start_on_slow_disks(4, ms(300)), 4);
    let sent = send(&mut mesh, 0, group, PLAN);
    mesh.wait_for(secs(30), |mesh| sent.is_saved(mesh));
    let holders = mesh.delivery(0, group, sent.id).holders;
    let durable = |node| forensics::blobs(&mesh.disk(node).durable_copy());
    let nodes = Vec::from_iter((0..4).filter(|&it| it == 0 || holders.contains(&mesh.person(it))));
    assert_eq!(nodes.len(), 3);
    assert!(nodes.iter().all(|&it| durable(it) == forensics::blobs(mesh.disk(0))));
}

#[test]
fn a_holder_that_is_wiped_after_it_has_filed_does_not_count_by_its_receipt_alone() {
    let (mut mesh, group) = accepted(3, 3);
    mesh.inflict(2, NodeFault::Pause);
    let sent = send(&mut mesh, 0, group, PHOTO);
    mesh.wait_for(secs(10), |mesh| mesh.delivery(0, group, sent.id).holders.len() == 1);
    mesh.restart(1, NodeFault::Wipe);
    mesh.call(1, |node, _| node.set_file_cap(0));
    mesh.wait_for(secs(15), |mesh| sent.state(mesh, 1).is_some());
    mesh.inflict(2, NodeFault::Resume);
    mesh.run_for(secs(30));
    assert_eq!((sent.holders(&mesh), sent.is_saved(&mesh)), (vec![0, 2], false));
}

/// A receipt waits for the sync too, but an eviction goes by this word alone.
#[test]
fn nobody_says_that_a_file_is_filed_before_it_is_synced() {
    let (mut mesh, group) = accepted(3, 3);
    let frames = tap(&mut mesh, 0);
    let is_filed = |bytes: &Vec<u8>| {
        let Some(Frame::Talk(_, Talk::File(_, talk))) = codec::decode(bytes) else { return false };
        matches!(talk, FileTalk::Holding(_, Holding::Filed))
    };
    let sent = send(&mut mesh, 0, group, PLAN);
    mesh.wait_for(secs(10), |mesh| sent.progress(mesh, 1).is_some_and(|it| it.held > 0));
    (1..3).for_each(|node| mesh.set_sync_time(node, 60_000_000));
    mesh.wait_for(secs(40), |mesh| sent.is_at(mesh, 0..3));
    mesh.run_for(secs(5));
    assert_eq!(frames.try_iter().filter(is_filed).count(), 0);
    mesh.run_for(secs(130));
    assert!(frames.try_iter().any(|it| is_filed(&it)));
}

#[test]
fn a_file_crosses_a_split_after_the_heal() {
    let (mut mesh, group) = accepted(8, 8);
    mesh.partition([0..3, 3..8]);
    let sent = [PHOTO, PLAN].map(|size| save(&mut mesh, 0, group, size));
    mesh.inflict(0, NodeFault::Destroy);
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| sent[0].is_at(mesh, 1..8));
    (3..8).for_each(|node| _ = sent[1].open(&mut mesh, node));
}

#[test]
fn a_fetch_goes_on_after_a_crash_from_what_that_has_left() {
    for (fault, most_pieces) in [(NodeFault::Kill, 26), (NodeFault::PowerLoss, 34)] {
        let (mut mesh, group) = accepted(8, 8);
        let sent = save(&mut mesh, 0, group, 2_000_000);
        let reader = (0..8).find(|&it| !sent.is_at(&mesh, [it])).unwrap();
        slow(&mut mesh);
        sent.ask(&mut mesh, reader);
        mesh.wait_for(secs(60), |mesh| sent.progress(mesh, reader).unwrap().held > 1_300_000);
        mesh.restart(reader, fault);
        let frames = tap(&mut mesh, reader);
        mesh.wait_for(secs(60), |mesh| sent.is_at(mesh, [reader]));
        assert!(sent.read(&mut mesh, reader).unwrap() == sent.bytes);
        let pieces = frames.try_iter().filter(|it| is_frame(it, "file piece")).count();
        assert!(pieces <= most_pieces, "{pieces} of 63");
    }
}

#[test]
fn copies_that_have_each_rotted_in_another_place_mend_each_other() {
    let (mut mesh, group) = accepted(3, 3);
    let sent = save(&mut mesh, 0, group, PLAN);
    for (node, at) in [(0, 100_000), (1, 300_000), (2, 40)] {
        let mut blobs = mesh.disk(node).blobs().unwrap();
        blobs.write(blobs.list()[0].0, at, b"rot");
        assert_eq!(sent.read(&mut mesh, node), Err(Error::FileNotHere));
    }
    mesh.run_for(secs(30));
    (0..3).for_each(|node| assert!(sent.read(&mut mesh, node).unwrap() == sent.bytes));
}

#[test]
fn a_retry_has_the_same_id_and_ciphertext_also_after_a_wipe() {
    let (mut mesh, group) = accepted(4, 4);
    let bytes = noise(0, PLAN);
    let retry = |node: &mut Node, now| offer(node, now, group, &bytes, Some("key"));
    let id = mesh.command(0, retry);
    let before = forensics::blobs(mesh.disk(0));
    assert_eq!(mesh.command(0, retry), id);
    let other = |node: &mut Node, now| offer(node, now, group, b"other", Some("key"));
    assert_eq!(refusal(&mut mesh, 0, other), Error::BadRetryKey);
    mesh.run_for(secs(10));

    mesh.restart(0, NodeFault::Wipe);
    mesh.wait_for(secs(20), |mesh| mesh.group(0, group).is_some());
    assert_eq!(mesh.command(0, retry), id);
    assert!(forensics::blobs(mesh.disk(0)) == before);
    let sent = Sent { by: 0, group, id, bytes: bytes.clone() };
    mesh.run_for(secs(30));
    assert!(sent.is_saved(&mesh) && sent.is_at(&mesh, [0]));
    assert_eq!(mesh.inbox(1, group), ["the ramp"]);
}

#[test]
fn a_file_that_waits_at_the_gate_outlasts_a_power_loss() {
    let (mut mesh, group) = accepted(4, 4);
    mesh.partition([0..1, 1..4]);
    mesh.restart(0, NodeFault::Kill);
    let sent = send(&mut mesh, 0, group, PHOTO);
    mesh.restart(0, NodeFault::PowerLoss);
    assert!(sent.read(&mut mesh, 0).unwrap() == sent.bytes);
    mesh.heal();
    mesh.wait_for(secs(30), |mesh| sent.is_at(mesh, 0..4) && sent.is_saved(mesh));
}

#[test]
fn nobody_fetches_for_a_group_that_they_have_not_touched() {
    let (mut mesh, group) = settled_on(Script::start_with(seed(), 4, quick_link()), 4);
    let sent = send(&mut mesh, 0, group, PHOTO);
    mesh.run_for(secs(900));
    assert!((1..4).all(|node| blobs(&mesh, node) == 0) && !sent.is_saved(&mesh));
    (1..3).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    mesh.wait_for(secs(10), |mesh| sent.is_saved(mesh));
    assert_eq!(sent.holders(&mesh), [0, 1, 2]);
}

#[test]
fn a_group_without_files_says_nothing_of_any() {
    let (mut mesh, group) = accepted(4, 4);
    let frames = tap(&mut mesh, 1);
    crate::save(&mut mesh, 0, group, "only text");
    mesh.run_for(secs(4000));
    assert!(!frames.try_iter().any(|it| is_frame(&it, "file")));
}

#[test]
fn a_colleagues_new_group_gets_its_files_before_anyone_has_opened_it() {
    let (mut mesh, _) = accepted(4, 4);
    let group = mesh.create_group(0..4);
    assert!(save(&mut mesh, 0, group, PHOTO).is_at(&mesh, 0..4));
}

#[test]
fn a_message_has_reached_only_those_who_have_its_file() {
    let (mut mesh, group) = accepted(9, 9);
    let sent = save(&mut mesh, 0, group, PLAN);
    for _ in 0..2 {
        mesh.command(0, |node, now| node.call_roll(now, group, sent.id));
        mesh.run_for(secs(30));
        let call = mesh.command(0, |node, now| node.call_roll(now, group, sent.id));
        let people = |has| {
            let nodes = (1..9).filter(|&it| sent.is_at(&mesh, [it]) == has);
            Vec::from_iter(std::collections::BTreeSet::from_iter(nodes.map(|it| mesh.person(it))))
        };
        assert_eq!(
            (call.reached, call.missing, call.without_file),
            (people(true), people(false), people(false))
        );
        let reader = (1..9).find(|&it| !sent.is_at(&mesh, [it])).unwrap();
        sent.open(&mut mesh, reader);
        mesh.run_for(secs(30));
    }
}

#[test]
fn a_returner_fetches_more_small_files_of_one_sender_than_may_wait_at_once() {
    let (mut mesh, group) = accepted(3, 3);
    mesh.run_for(secs(2));
    mesh.inflict(2, NodeFault::Kill);
    let files = [0; 300].map(|_| send(&mut mesh, 0, group, 1000));
    mesh.run_for(secs(60));
    mesh.inflict(2, NodeFault::Start);
    mesh.run_for(secs(90));
    assert!(files.iter().all(|it| it.is_at(&mesh, [2])));
}

#[test]
fn small_files_come_once_a_low_disk_is_freed() {
    let (mut mesh, group) = accepted(8, 8);
    mesh.call(7, |node, _| node.set_spare_bytes(20 << 20));
    let files = [0; 6].map(|_| save(&mut mesh, 0, group, 1000));
    assert_eq!(blobs(&mesh, 7), 0);
    mesh.call(7, |node, _| node.set_spare_bytes(u64::MAX));
    mesh.wait_for(secs(70), |mesh| files.iter().all(|it| it.is_at(mesh, [7])));
}

#[test]
fn hundreds_of_photos_are_saved_as_soon_as_a_member_who_was_off_has_them() {
    let (mut mesh, group) = accepted(3, 3);
    mesh.run_for(secs(15));
    mesh.inflict(2, NodeFault::Kill);
    let sent = Vec::from_iter((0..400).map(|_| send(&mut mesh, 0, group, 2000)));
    mesh.run_for(secs(1000));
    mesh.inflict(2, NodeFault::Start);
    mesh.wait_for(secs(120), |mesh| sent.iter().all(|it| it.is_at(mesh, 0..3)));
    mesh.wait_for(secs(70), |mesh| sent.iter().all(|it| it.is_saved(mesh)));
}
