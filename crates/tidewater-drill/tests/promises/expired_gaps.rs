//! The order of messages that follow one which has expired.

use tidewater_core::GroupId;
use tidewater_drill::{scenario::NodeFault, sim::Script};

use crate::{
    expiry::{GONE_S, KEEP_S, LIFE_S, expiring, keep},
    has, held, late, ms, numbered, pass_over, save, secs, settled,
};

#[test]
fn a_reader_who_missed_an_expired_message_is_shown_those_that_are_kept_for_good() {
    let (mut mesh, group) = expiring(4);
    mesh.inflict(3, NodeFault::Kill);
    save(&mut mesh, 0, group, "expires");
    keep(&mut mesh, 0, group, None);
    mesh.run_for(secs(LIFE_S + 100));
    mesh.inflict(3, NodeFault::Start);
    mesh.run_for(secs(60));
    save(&mut mesh, 0, group, "for good");
    mesh.run_for(secs(24 * 3600));
    save(&mut mesh, 0, group, "a day later");
    mesh.run_for(secs(60));
    let ahead = mesh.ahead(3, group);
    assert_eq!(mesh.inbox(3, group), ["for good", "a day later"], "ahead: {ahead:?}");
}

#[test]
fn a_reader_who_is_wiped_long_after_an_expiry_and_starts_again_is_shown_what_is_kept_for_good() {
    let (mut mesh, group) = settled(3, 3);
    save(&mut mesh, 0, group, "before");
    keep(&mut mesh, 0, group, Some(KEEP_S));
    save(&mut mesh, 0, group, "expires");
    keep(&mut mesh, 0, group, None);
    save(&mut mesh, 0, group, "afterwards");
    mesh.run_for(secs(GONE_S));
    mesh.restart(2, NodeFault::Wipe);
    mesh.run_for(secs(KEEP_S));
    assert_eq!(mesh.ahead(2, group), ["afterwards"]);
    assert_eq!(mesh.inbox(2, group), ["before"], "a copy may still have its time to run");
    mesh.restart(2, NodeFault::PowerLoss);
    mesh.run_for(secs(GONE_S - KEEP_S + 60));
    assert_eq!(mesh.inbox(2, group), ["before", "afterwards"]);
}

/// The later of two gaps falls due first.
fn be_wiped_after_two_times_of_expiry(between: usize, restarts: bool) {
    let (mut mesh, group) = expiring(3);
    let texts = Vec::from_iter((0..=between).map(|number| numbered(number, 4000)));
    save(&mut mesh, 0, group, "expires");
    keep(&mut mesh, 0, group, None);
    for text in &texts[..between] {
        mesh.send(0, group, text);
        mesh.run_for(ms(100));
    }
    restarts.then(|| mesh.restart(0, NodeFault::Kill));
    keep(&mut mesh, 1, group, Some(60));
    save(&mut mesh, 0, group, "expires sooner");
    keep(&mut mesh, 0, group, None);
    save(&mut mesh, 0, group, &texts[between]);
    mesh.run_for(secs(GONE_S));
    mesh.restart(2, NodeFault::Wipe);
    mesh.run_for(secs(2 * GONE_S));
    let (inbox, late) = (mesh.inbox(2, group), late(&mesh, 2, group).len());
    assert!(inbox == texts && late == 0, "{} are shown, and {late} late", inbox.len());
}

#[test]
fn messages_between_two_gaps_are_shown_although_the_second_is_given_up_first() {
    be_wiped_after_two_times_of_expiry(2, false);
}

#[test]
fn thousands_of_messages_between_two_gaps_are_shown_and_those_of_an_earlier_run() {
    be_wiped_after_two_times_of_expiry(3000, true);
}

/// Node 0 writes twice, in two runs, and only node 1 has those, which is then off. Node 2 gets the third.
fn miss_two_runs(keep_s: Option<u64>) -> (Script, GroupId) {
    let (mut mesh, group) = settled(4, 3);
    keep(&mut mesh, 0, group, Some(KEEP_S));
    keep(&mut mesh, 0, group, keep_s);
    mesh.inflict(2, NodeFault::Kill);
    for text in ["first", "second"] {
        mesh.restart(0, NodeFault::Kill);
        mesh.send(0, group, text);
        mesh.wait_for(secs(60), |mesh| has(mesh, 1, group, text));
    }
    keep(&mut mesh, 0, group, None);
    mesh.add(0, group, 3);
    mesh.run_for(secs(10));
    save(&mut mesh, 0, group, "third");
    (0..2).for_each(|node| mesh.inflict(node, NodeFault::Kill));
    mesh.inflict(2, NodeFault::Start);
    mesh.run_for(secs(2 * GONE_S));
    assert_eq!(mesh.ahead(2, group), ["third"]);
    (mesh, group)
}

#[test]
fn messages_that_were_given_up_for_expired_and_come_after_all_are_late() {
    let (mut mesh, group) = miss_two_runs(Some(KEEP_S));
    mesh.inflict(1, NodeFault::Start);
    mesh.wait_for(secs(120), |mesh| held(mesh, 2, group) == 3);
    mesh.run_for(secs(1));
    assert_eq!(mesh.inbox(2, group), ["third"]);
    assert_eq!(late(&mesh, 2, group).len(), 2);
}

#[test]
fn a_message_that_is_kept_for_good_is_never_given_up() {
    let (mut mesh, group) = miss_two_runs(None);
    assert_eq!(mesh.inbox(2, group), [""; 0]);
    mesh.inflict(1, NodeFault::Start);
    mesh.wait_for(secs(120), |mesh| mesh.inbox(2, group) == ["first", "second", "third"]);
}

#[test]
fn a_wiped_sender_follows_its_old_messages_although_the_one_before_them_has_expired() {
    let (mut mesh, group) = settled(5, 4);
    keep(&mut mesh, 0, group, Some(KEEP_S));
    save(&mut mesh, 0, group, "expires");
    mesh.run_for(secs(KEEP_S));
    mesh.inflict(3, NodeFault::Kill);
    save(&mut mesh, 0, group, "first");
    mesh.run_for(secs(GONE_S - KEEP_S));
    mesh.restart(0, NodeFault::Wipe);
    pass_over(&mut mesh, 0, group, &[3]);
    // A joiner can bring node 3 the second message alone.
    mesh.add(0, group, 4);
    mesh.run_for(secs(10));
    save(&mut mesh, 0, group, "second");
    mesh.run_for(secs(5));
    mesh.partition([0..3, 3..5]);
    mesh.inflict(3, NodeFault::Start);
    mesh.wait_for(secs(120), |mesh| has(mesh, 3, group, "second"));
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| has(mesh, 3, group, "first"));
    assert_eq!(mesh.inbox(3, group), ["expires", "first", "second"]);
}
