//! What is left when those who hold a file hand over, leave and delete the group.

use tidewater_core::{
    api::{Extension, Happening, Revision},
    messages::quotes::Quotes,
};
use tidewater_drill::scenario::NodeFault;

use super::*;
use crate::{handovers::quotable, held};

pub fn join(mesh: &mut Script, by: NodeIndex, group: GroupId, whom: &[NodeIndex]) {
    whom.iter().for_each(|&it| _ = mesh.add(by, group, it));
    mesh.run_for(secs(15));
    whom.iter().for_each(|&it| _ = mesh.call(it, |node, now| node.accept(now, group).unwrap()));
}

/// Shares all that can be.
pub fn hand_over(
    mesh: &mut Script,
    by: NodeIndex,
    group: GroupId,
    to: &[NodeIndex],
) -> Result<MessageId, Error> {
    share(mesh, by, group, &quotable(mesh, by, group), to)
}

pub fn share(
    mesh: &mut Script,
    by: NodeIndex,
    group: GroupId,
    quotes: &Quotes,
    to: &[NodeIndex],
) -> Result<MessageId, Error> {
    let to = to.iter().map(|&it| mesh.person(it)).collect();
    let share = |node: &mut Node, now| {
        let sealed = node.sealer(group, None)?.seal_handover(quotes, to, 0)?;
        node.send_handover(now, sealed, None)
    };
    mesh.call(by, share).unwrap().inspect(|_| mesh.run_for(ms(10)))
}

fn leave_and_delete(mesh: &mut Script, nodes: std::ops::Range<NodeIndex>, group: GroupId) {
    for node in nodes {
        mesh.run_for(secs(10));
        mesh.remove(node, group, node);
        mesh.run_for(secs(2));
        mesh.command(node, |node, now| node.delete(now, group));
    }
    mesh.run_for(secs(700));
}

fn are_erased(mesh: &Script, mut nodes: std::ops::Range<NodeIndex>, group: GroupId) -> bool {
    nodes.all(|it| mesh.events(it, group) == [Happening::Deleted] && blobs(mesh, it) == 0)
}

#[test_case::test_matrix([PHOTO, PLAN])]
fn a_new_shift_keeps_the_files_that_it_was_handed_unasked_and_then_the_old_one_erases_them(
    size: usize,
) {
    let (mut mesh, group) = accepted(6, 3);
    let sent = save(&mut mesh, 1, group, size);
    join(&mut mesh, 0, group, &[3, 4, 5]);
    hand_over(&mut mesh, 0, group, &[3, 4, 5]).unwrap();
    mesh.wait_for(secs(60), |mesh| sent.is_at(mesh, 3..6));
    leave_and_delete(&mut mesh, 0..3, group);
    mesh.wait_for(secs(900), |mesh| are_erased(mesh, 0..3, group));
    sent.open(&mut mesh, 3);

    leave_and_delete(&mut mesh, 3..6, group);
    mesh.wait_for(secs(900), |mesh| are_erased(mesh, 3..6, group));
}

#[test]
fn a_lasting_file_is_not_left_to_reliefs_whose_handover_expires() {
    let (mut mesh, group) = accepted(6, 3);
    let sent = save(&mut mesh, 2, group, PHOTO);
    join(&mut mesh, 0, group, &[3, 4, 5]);
    crate::expiry::keep(&mut mesh, 0, group, Some(900));
    hand_over(&mut mesh, 0, group, &[3, 4, 5]).unwrap();
    mesh.wait_for(secs(60), |mesh| sent.is_at(mesh, 3..6));
    leave_and_delete(&mut mesh, 0..2, group);
    mesh.run_for(secs(900));
    assert_eq!([0, 1, 2, 3].map(|it| blobs(&mesh, it)), [1, 1, 1, 0]);
}

#[test]
fn an_old_shift_keeps_a_handed_over_file_for_a_relief_who_is_off() {
    let (mut mesh, group) = accepted(4, 3);
    let sent = save(&mut mesh, 1, group, PLAN);
    join(&mut mesh, 0, group, &[3]);
    mesh.inflict(3, NodeFault::Kill);
    let handover = hand_over(&mut mesh, 0, group, &[3]).unwrap();
    leave_and_delete(&mut mesh, 0..3, group);
    mesh.inflict(3, NodeFault::Start);
    mesh.wait_for(secs(600), |mesh| held(mesh, 3, group) == 1);
    mesh.command(3, |node, now| node.fetch_file(now, group, handover));
    sent.open(&mut mesh, 3);
}

#[test]
fn holders_who_left_before_a_handover_keep_its_file_though_the_sharer_never_had_it() {
    let (mut mesh, group) = accepted(7, 4);
    mesh.call(3, |node, _| node.set_file_cap(8));
    let sent = save(&mut mesh, 0, group, PLAN);
    leave_and_delete(&mut mesh, 0..3, group);
    join(&mut mesh, 3, group, &[4, 5, 6]);
    // There is room for the handover, and not for what it quotes.
    (3..7).for_each(|it| _ = mesh.call(it, |node, _| node.set_file_cap(8 * PHOTO as u64)));
    hand_over(&mut mesh, 3, group, &[4, 5, 6]).unwrap();
    leave_and_delete(&mut mesh, 3..4, group);
    mesh.inflict(0, NodeFault::Destroy);
    mesh.run_for(secs(1500));
    mesh.call(4, |node, _| node.set_file_cap(80 * PLAN as u64));
    sent.open(&mut mesh, 4);
}

#[test]
fn leavers_keep_a_file_for_a_removed_reader_until_that_has_deleted_the_group_too() {
    let (mut mesh, group) = accepted(5, 4);
    mesh.inflict(3, NodeFault::Kill);
    let sent = save(&mut mesh, 0, group, PLAN);
    join(&mut mesh, 0, group, &[4]);
    mesh.remove(0, group, 3);
    leave_and_delete(&mut mesh, 0..3, group);
    mesh.inflict(3, NodeFault::Start);
    mesh.run_for(secs(1500));
    sent.open(&mut mesh, 3);
    mesh.run_for(secs(1500));
    assert!((0..3).all(|it| blobs(&mesh, it) == 1), "a copy has been erased");
    mesh.command(3, |node, now| node.delete(now, group));
    mesh.wait_for(secs(1500), |mesh| are_erased(mesh, 0..4, group));
}

#[test]
fn a_deleted_groups_files_stay_out_of_their_senders_share_after_a_new_invitation_and_a_restart() {
    let (mut mesh, group) = accepted(3, 3);
    save(&mut mesh, 0, group, PHOTO);
    leave_and_delete(&mut mesh, 0..1, group);
    join(&mut mesh, 1, group, &[0]);
    mesh.restart(0, NodeFault::Kill);
    mesh.call(0, |node, _| node.set_file_cap(12 * PHOTO as u64));
    let sent = [1, 2].map(|salt| {
        mesh.call(0, |node, now| offer(node, now, group, &noise(salt, PHOTO), None).err()).unwrap()
    });
    assert_eq!(sent, [None, Some(Error::FilesFull)]);
}

#[test]
fn two_deletions_and_one_lost_disk_lose_neither_a_saved_message_nor_its_file() {
    let (mut mesh, group) = accepted(5, 3);
    let sent = save(&mut mesh, 2, group, PHOTO);
    join(&mut mesh, 0, group, &[3, 4]);
    leave_and_delete(&mut mesh, 0..2, group);
    assert!((0..3).all(|it| (held(&mesh, it, group), blobs(&mesh, it)) == (1, 1)));
    mesh.restart(2, NodeFault::Wipe);
    mesh.run_for(secs(120));
    sent.open(&mut mesh, 2);
}

#[test]
fn a_leaver_does_not_count_a_keeper_who_has_been_lost_since_the_leave() {
    let (mut mesh, group) = accepted(4, 4);
    crate::save(&mut mesh, 1, group, "list of the missing");
    mesh.remove(0, group, 0);
    mesh.run_for(secs(600));
    mesh.inflict(3, NodeFault::Destroy);
    mesh.command(0, |node, now| node.delete(now, group));
    mesh.run_for(secs(1500));
    assert_eq!(held(&mesh, 0, group), 1);
}

/// The file goes by its correction's ID.
fn corrected_caption() -> (Script, GroupId, Sent) {
    let (mut mesh, group) = accepted(7, 6);
    let sent = save(&mut mesh, 1, group, PLAN);
    let revision =
        Revision { of: sent.id, replaces: Vec::new(), is_withdrawn: false, file_of: None };
    let content = Content { text: "the south ramp".into(), ..Content::default() };
    let id = mesh.command(1, |node, now| {
        node.send_with(now, group, content, &[Extension::Revise(revision)], None)
    });
    (mesh, group, Sent { id, ..sent })
}

#[test]
fn a_correction_has_reached_only_those_who_have_its_file() {
    let (mut mesh, group, corrected) = corrected_caption();
    for _ in 0..6 {
        mesh.run_for(secs(2));
        mesh.command(1, |node, now| node.call_roll(now, group, corrected.id));
    }
    let call = mesh.command(1, |node, now| node.roll_call(now, group, corrected.id));
    let others = corrected.holders(&mesh).len() - 1;
    assert!(others < 5);
    assert_eq!((call.reached.len(), call.without_file.len()), (others, 5 - others));
}

#[test]
fn a_file_whose_caption_was_corrected_is_fetched_by_the_correction() {
    let (mut mesh, _, corrected) = corrected_caption();
    (0..6).for_each(|node| _ = corrected.open(&mut mesh, node));
}

#[test]
fn a_file_whose_caption_was_corrected_is_handed_over() {
    let (mut mesh, group, sent) = corrected_caption();
    join(&mut mesh, 0, group, &[6]);
    hand_over(&mut mesh, 0, group, &[6]).unwrap();
    mesh.run_for(secs(60));
    assert_ne!(blobs(&mesh, 6), 0);
    assert_eq!(blobs(&mesh, 6), 2, "it has only the handover");
    sent.open(&mut mesh, 6);
}

#[test_case::test_matrix([PHOTO, PLAN])]
fn a_quoted_file_is_kept_for_as_long_as_its_handover_and_no_longer(size: usize) {
    use crate::expiry::{GONE_S, KEEP_S};
    let (mut mesh, group) = accepted(4, 3);
    crate::expiry::keep(&mut mesh, 0, group, Some(KEEP_S));
    let sent = save(&mut mesh, 0, group, size);
    mesh.run_for(secs(KEEP_S * 3 / 4));
    join(&mut mesh, 0, group, &[3]);
    // Its acceptance has to be on its disk.
    mesh.run_for(secs(15));
    mesh.inflict(3, NodeFault::Kill);
    hand_over(&mut mesh, 0, group, &[3]).unwrap();
    mesh.run_for(secs(30));
    mesh.inflict(0, NodeFault::Destroy);
    mesh.run_for(secs(GONE_S - KEEP_S * 3 / 4));
    assert!(sent.progress(&mesh, 1).is_none(), "its message has expired");
    (1..3).for_each(|it| mesh.restart(it, NodeFault::Kill));
    mesh.inflict(3, NodeFault::Start);
    mesh.wait_for(secs(120), |mesh| sent.is_at(mesh, 3..4));
    sent.open(&mut mesh, 3);
    mesh.run_for(secs(GONE_S));
    assert_eq!([1, 2, 3].map(|it| blobs(&mesh, it)), [0; 3]);
}

/// A founder has sent so many files to nobody, added three, and handed those to the last, who is off.
fn handed_to_one_who_is_off(size: usize, count: usize) -> (Script, Vec<Sent>, MessageId) {
    let (mut mesh, group) = accepted(4, 1);
    let sent = Vec::from_iter((0..count).map(|it| send(&mut mesh, 0, group, size + it)));
    mesh.run_for(secs(5));
    join(&mut mesh, 0, group, &[1, 2, 3]);
    mesh.run_for(secs(15));
    mesh.inflict(3, NodeFault::Kill);
    let handover = hand_over(&mut mesh, 0, group, &[3]).unwrap();
    (mesh, sent, handover)
}

fn is_saved(mesh: &Script, group: GroupId, handover: MessageId) -> bool {
    mesh.delivery(0, group, handover).state == DeliveryState::Saved
}

#[test_case::test_case(PHOTO, 1)]
#[test_case::test_case(PLAN, 1)]
#[test_case::test_case(1000, 40)]
fn a_saved_handover_has_the_files_of_messages_that_were_never_saved(size: usize, count: usize) {
    let (mut mesh, sent, handover) = handed_to_one_who_is_off(size, count);
    mesh.wait_for(secs(120), |mesh| is_saved(mesh, sent[0].group, handover));
    mesh.inflict(0, NodeFault::Destroy);
    mesh.inflict(1, NodeFault::Destroy);
    mesh.restart(2, NodeFault::PowerLoss);
    assert!(sent[0].progress(&mesh, 2).is_none(), "an onlooker is shown a quoted file");
    mesh.inflict(3, NodeFault::Start);
    mesh.run_for(secs(300));
    assert!(sent.iter().all(|it| it.is_at(&mesh, 3..4)), "no disk has the quoted file");
    sent[0].open(&mut mesh, 3);
}

#[test]
fn a_handover_is_not_saved_until_there_is_room_for_what_it_quotes_though_its_sharer_restarts() {
    let (mut mesh, sent, handover) = handed_to_one_who_is_off(PLAN, 1);
    let group = sent[0].group;
    mesh.call(1, |node, _| node.set_file_cap(8 * PHOTO as u64));
    mesh.run_for(secs(120));
    mesh.restart(0, NodeFault::Kill);
    mesh.run_for(secs(120));
    assert!(!is_saved(&mesh, group, handover));
    mesh.inflict(3, NodeFault::Start);
    mesh.wait_for(secs(300), |mesh| is_saved(mesh, group, handover));
    assert!(sent[0].is_at(&mesh, 3..4));
}

#[test]
fn those_who_only_hold_a_quoted_file_erase_it_once_all_have_deleted_the_group() {
    let (mut mesh, sent, handover) = handed_to_one_who_is_off(PHOTO, 1);
    let group = sent[0].group;
    mesh.wait_for(secs(120), |mesh| is_saved(mesh, group, handover));
    leave_and_delete(&mut mesh, 0..3, group);
    assert_eq!([0, 1, 2].map(|it| blobs(&mesh, it)), [2; 3]);
    mesh.inflict(3, NodeFault::Start);
    mesh.wait_for(secs(900), |mesh| sent[0].is_at(mesh, 3..4));
    leave_and_delete(&mut mesh, 3..4, group);
    mesh.wait_for(secs(1800), |mesh| are_erased(mesh, 0..4, group));
}

#[test_case::test_case(true; "by an eviction")]
#[test_case::test_case(false; "by a deletion")]
fn reliefs_leave_no_lasting_file_to_those_whose_handover_expires(is_eviction: bool) {
    let (mut mesh, group) = accepted(13, 3);
    let sent = Vec::from_iter((0..6).map(|it| save(&mut mesh, 0, group, PHOTO + it)));
    join(&mut mesh, 0, group, &Vec::from_iter(3..13));
    let quotes = quotable(&mesh, 0, group);
    hand_over(&mut mesh, 0, group, &[3, 4, 5]).unwrap();
    mesh.wait_for(secs(60), |mesh| sent.iter().all(|it| it.is_at(mesh, 3..6)));
    leave_and_delete(&mut mesh, 0..3, group);
    crate::expiry::keep(&mut mesh, 3, group, Some(900));
    let to = Vec::from_iter((6..13).map(|it| mesh.person(it)));
    mesh.command(3, |node, now| {
        let sealed = node.sealer(group, None)?.seal_handover(&quotes, to, 0)?;
        node.send_handover(now, sealed, None)
    });
    mesh.wait_for(secs(120), |mesh| sent.iter().all(|it| it.is_at(mesh, 6..13)));
    match is_eviction {
        true => (3..6).for_each(|it| _ = mesh.call(it, |node, _| node.set_file_cap(8))),
        false => leave_and_delete(&mut mesh, 3..5, group),
    }
    mesh.run_for(secs(2400));
    let holders = |it: &Sent| (0..13).filter(|&node| has_blob(&mesh, node, it)).count();
    assert_eq!(Vec::from_iter(sent.iter().map(holders)), [3; 6]);
}

/// Seven others are handed the same hours for good without the files, and then with them for a while.
#[test_case::test_case(true; "by an eviction")]
#[test_case::test_case(false; "by a deletion")]
fn a_lasting_file_outlasts_the_short_handover_of_those_to_whom_it_was_left(is_eviction: bool) {
    let (mut mesh, group) = accepted(14, 3);
    crate::save(&mut mesh, 0, group, "photos follow");
    let text = quotable(&mesh, 0, group);
    let sent = Vec::from_iter((0..6).map(|it| save(&mut mesh, 0, group, PHOTO + it)));
    join(&mut mesh, 0, group, &Vec::from_iter(3..14));
    let (all, late) = (quotable(&mesh, 0, group), Vec::from_iter(7..14));
    mesh.run_for(secs(15));
    mesh.inflict(6, NodeFault::Kill);
    hand_over(&mut mesh, 0, group, &[3, 4, 5, 6]).unwrap();
    mesh.wait_for(secs(60), |mesh| sent.iter().all(|it| it.is_at(mesh, 3..6)));
    leave_and_delete(&mut mesh, 0..3, group);
    share(&mut mesh, 3, group, &text, &late).unwrap();
    crate::expiry::keep(&mut mesh, 3, group, Some(900));
    share(&mut mesh, 3, group, &all, &late).unwrap();
    mesh.wait_for(secs(120), |mesh| sent.iter().all(|it| it.is_at(mesh, 7..14)));
    match is_eviction {
        true => (3..6).for_each(|it| _ = mesh.call(it, |node, _| node.set_file_cap(8))),
        false => leave_and_delete(&mut mesh, 3..6, group),
    }
    mesh.run_for(secs(2400));
    let holders = |it: &Sent| (0..14).filter(|&node| has_blob(&mesh, node, it)).count();
    assert!(sent.iter().all(|it| holders(it) >= 3), "a file is on fewer than three disks");
    mesh.inflict(6, NodeFault::Start);
    sent.iter().for_each(|it| _ = it.open(&mut mesh, 6));
}

#[test_case::test_matrix([PHOTO, PLAN])]
fn a_handed_file_gets_new_keepers_who_cannot_read_it(size: usize) {
    let (mut mesh, group) = accepted(8, 1);
    let sent = send(&mut mesh, 0, group, size);
    mesh.run_for(secs(5));
    join(&mut mesh, 0, group, &Vec::from_iter(1..8));
    let handover = hand_over(&mut mesh, 0, group, &[7]).unwrap();
    mesh.wait_for(secs(120), |mesh| is_saved(mesh, group, handover));
    let mut live = Vec::from_iter(0..7);
    for _ in 0..3 {
        let at = live.iter().position(|&it| has_blob(&mesh, it, &sent)).unwrap();
        let lost = live.remove(at);
        mesh.remove(7, group, lost);
        mesh.inflict(lost, NodeFault::Destroy);
        mesh.run_for(secs(120));
        let onlookers = live.iter().filter(|&&it| has_blob(&mesh, it, &sent));
        assert!(onlookers.count() >= 2, "a lost copy is not made again");
    }
    mesh.restart(7, NodeFault::Wipe);
    mesh.wait_for(secs(60), |mesh| mesh.group(7, group).is_some());
    mesh.command(7, |node, now| node.accept(now, group));
    sent.open(&mut mesh, 7);
}

/// Each of those files has a length of its own.
fn has_blob(mesh: &Script, node: NodeIndex, sent: &Sent) -> bool {
    let pieces = 1 + sent.bytes.len().div_ceil(tidewater_core::files::BLOCK_BYTES);
    let blobs = tidewater_core::Disk::blobs(mesh.disk(node)).unwrap().list();
    blobs.iter().any(|it| it.1 == sent.bytes.len() + 48 * pieces - 16)
}

#[test_case::test_case(true)]
#[test_case::test_case(false)]
fn onlookers_take_more_files_from_a_removed_sharer_only_if_that_was_without_cause(has_cause: bool) {
    let (mut mesh, group) = accepted(4, 1);
    (0..40).for_each(|it| _ = send(&mut mesh, 0, group, 1000 + it));
    join(&mut mesh, 0, group, &[1, 2, 3]);
    mesh.inflict(3, NodeFault::Kill);
    let set_caps = |mesh: &mut Script, bytes| {
        (1..3).for_each(|it| _ = mesh.call(it, |node, _| node.set_file_cap(bytes)));
    };
    set_caps(&mut mesh, 0);
    let handover = hand_over(&mut mesh, 0, group, &[3]).unwrap();
    mesh.run_for(secs(15));
    _ = if has_cause { mesh.remove_for_cause(1, group, 0) } else { mesh.remove(1, group, 0) };
    mesh.run_for(secs(15));
    set_caps(&mut mesh, 1 << 30);
    mesh.run_for(secs(900));
    assert_eq!(is_saved(&mesh, group, handover), !has_cause);
    assert_eq!([1, 2].map(|it| blobs(&mesh, it) > 20), [!has_cause; 2]);
}

#[test]
fn each_of_seventy_handovers_of_one_photo_is_saved() {
    let (mut mesh, group) = accepted(4, 3);
    let sent = save(&mut mesh, 0, group, 3000);
    join(&mut mesh, 0, group, &[3]);
    let quotes = quotable(&mesh, 0, group);
    for _ in 0..70 {
        let id = share(&mut mesh, 0, group, &quotes, &[3]).unwrap();
        mesh.wait_for(secs(60), |mesh| mesh.delivery(0, group, id).state == DeliveryState::Saved);
    }
    sent.open(&mut mesh, 3);
}
