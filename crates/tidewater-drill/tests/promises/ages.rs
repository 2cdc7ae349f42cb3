//! No clock erases anything, no restart resets an age, and a message lasts as long as what it names.

use tidewater_core::{
    GroupId, MessageId,
    api::{Addressees, Content, Extension, Revision},
};
use tidewater_drill::{scenario::NodeFault, sim::Script};

use crate::{
    expiry::{GONE_S, KEEP_S, keep},
    has, secs, settled,
};

/// Node 0 starts on a copy of its disk, out of everyone's reach.
fn restore_alone(mesh: &mut Script) {
    mesh.inflict(0, NodeFault::Backup);
    mesh.partition([0..1, 1..3]);
    mesh.restart(0, NodeFault::Restore);
}

fn order(mesh: &mut Script, group: GroupId) -> MessageId {
    let acknowledge = Some(Addressees::Everyone);
    let content = Content { text: "go".into(), acknowledge, ..Content::default() };
    mesh.command(0, |node, now| node.send(now, group, content, None))
}

fn withdraw(mesh: &mut Script, group: GroupId, of: MessageId) {
    let revision = [Extension::Revise(Revision {
        of,
        replaces: Vec::new(),
        is_withdrawn: true,
        file_of: None,
    })];
    let content = Content { text: "stay".into(), ..Content::default() };
    mesh.command(0, |node, now| node.send_with(now, group, content, &revision, None));
}

#[test]
fn a_restart_with_a_slow_clock_does_not_make_a_waiting_message_expire() {
    let (mut mesh, group) = settled(3, 3);
    restore_alone(&mut mesh);
    mesh.send(0, group, "for good");
    mesh.run_for(secs(5));
    keep(&mut mesh, 1, group, Some(KEEP_S));
    mesh.inflict(0, NodeFault::Clock(-600.0));
    mesh.restart(0, NodeFault::Kill);
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| has(mesh, 1, group, "for good"));
    mesh.run_for(secs(GONE_S));
    assert!((0..3).all(|node| has(&mesh, node, group, "for good")));
}

#[test]
fn nor_does_a_member_whose_clock_leaps_ahead() {
    let (mut mesh, group) = settled(3, 3);
    restore_alone(&mut mesh);
    mesh.send(0, group, "for good");
    mesh.run_for(secs(5));
    keep(&mut mesh, 1, group, Some(KEEP_S));
    mesh.inflict(2, NodeFault::Clock(600.0));
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| has(mesh, 1, group, "for good"));
    mesh.run_for(secs(GONE_S));
    assert!((0..3).all(|node| has(&mesh, node, group, "for good")));
}

#[test]
fn short_idle_runs_that_end_in_power_cuts_count_towards_expiry() {
    let (mut mesh, group) = settled(3, 3);
    keep(&mut mesh, 0, group, Some(4000));
    mesh.send(0, group, "expires");
    mesh.run_for(secs(5));
    (0..2).for_each(|node| mesh.inflict(node, NodeFault::Kill));
    for run in 0..70 {
        assert!(run > 40 || has(&mesh, 2, group, "expires"));
        mesh.restart(2, NodeFault::PowerLoss);
        mesh.run_for(secs(100));
    }
    assert!(!has(&mesh, 2, group, "expires"));
}

#[test]
fn the_withdrawal_of_a_waiting_order_lasts_as_long_as_that_whoever_has_chosen_expiry_between() {
    for chooser in [0, 1] {
        let (mut mesh, group) = settled(3, 3);
        restore_alone(&mut mesh);
        let id = order(&mut mesh, group);
        mesh.run_for(secs(5));
        keep(&mut mesh, chooser, group, Some(KEEP_S));
        withdraw(&mut mesh, group, id);
        mesh.heal();
        mesh.wait_for(secs(60), |mesh| has(mesh, 2, group, "stay"));
        mesh.run_for(secs(GONE_S));
        assert!(has(&mesh, 2, group, "go") && has(&mesh, 2, group, "stay"), "{chooser} chose");
    }
}

#[test]
fn an_unable_lasts_as_long_as_its_order() {
    let (mut mesh, group) = settled(4, 4);
    let id = order(&mut mesh, group);
    mesh.run_for(secs(2));
    mesh.command(1, |node, now| node.acknowledge(now, group, id));
    keep(&mut mesh, 0, group, Some(KEEP_S));
    mesh.inflict(0, NodeFault::Kill);
    mesh.command(1, |node, now| node.decline_order(now, (group, id), "no fuel".into(), None));
    mesh.run_for(secs(GONE_S + 30));
    mesh.inflict(0, NodeFault::Start);
    mesh.run_for(secs(30));
    let roll = mesh.command(0, |node, now| node.call_roll(now, group, id));
    assert_eq!(roll.unable, [mesh.person(1)]);
}

#[test]
fn time_off_that_a_phone_counts_late_ages_only_what_was_there_before() {
    let (mut mesh, group) = settled(3, 3);
    keep(&mut mesh, 0, group, Some(KEEP_S));
    mesh.send(0, group, "before");
    mesh.run_for(secs(KEEP_S / 2));
    mesh.call(0, |node, _| node.set_unconfirmed_time(secs(5000)));
    mesh.send(0, group, "since");
    mesh.run_for(secs(5));
    // To the node, a suspend is the same leap of its clock.
    mesh.inflict(0, NodeFault::Pause);
    mesh.run_for(secs(5000));
    mesh.inflict(0, NodeFault::Resume);
    mesh.call(0, |node, _| node.set_unconfirmed_time(secs(0)));
    mesh.run_for(secs(KEEP_S));
    assert!(!has(&mesh, 0, group, "before") && has(&mesh, 0, group, "since"));
    mesh.run_for(secs(GONE_S - KEEP_S));
    assert!(!has(&mesh, 0, group, "since"));
}

#[test]
fn a_withdrawal_lasts_as_long_as_a_correction_whose_original_has_expired() {
    let (mut mesh, group) = settled(3, 3);
    keep(&mut mesh, 0, group, Some(3600));
    let of = order(&mut mesh, group);
    let revise = |mesh: &mut Script, text: &str, replaces: Vec<MessageId>| {
        let revision = Revision { of, is_withdrawn: !replaces.is_empty(), replaces, file_of: None };
        let (content, revision) =
            (Content { text: text.into(), ..Content::default() }, [Extension::Revise(revision)]);
        mesh.command(0, |node, now| node.send_with(now, group, content, &revision, None))
    };
    mesh.run_for(secs(3300));
    let correction = revise(&mut mesh, "go north", Vec::new());
    keep(&mut mesh, 0, group, Some(KEEP_S));
    mesh.run_for(secs(1500));
    assert!(!has(&mesh, 0, group, "go"));
    revise(&mut mesh, "stay", vec![correction]);
    mesh.run_for(secs(GONE_S));
    assert!(has(&mesh, 1, group, "go north") && has(&mesh, 1, group, "stay"));
}
