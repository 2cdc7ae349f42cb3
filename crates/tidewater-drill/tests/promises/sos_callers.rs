//! A caller's node goes on until each of its groups shows what its user last said, and nobody else speaks for them.

use test_case::test_case;
use tidewater_core::{
    GroupId, MessageId,
    api::{Extension, Location, Message, Sighting, Sos, SosStep},
};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::{
    expiry::{GONE_S, KEEP_S, keep},
    handovers::{accepted, join, messages},
    secs,
    sos::{assert_closed, close, ids, lapsed, locate, location_at, open, place, raise, respond},
};

/// Nodes 0 and 1 are in the first group. The second has these.
fn two_groups<const N: usize>(second: [NodeIndex; N]) -> (Script, GroupId, GroupId) {
    let (mut mesh, river) = accepted(4, 2);
    let boats = mesh.create_group(second);
    second.into_iter().for_each(|it| mesh.command(it, |node, now| node.accept(now, boats)));
    mesh.run_for(secs(120));
    (mesh, river, boats)
}

fn type_in(mesh: &mut Script, by: NodeIndex, id: MessageId, step: i32) -> Location {
    let location = Location { accuracy_m: None, ..place(step, 0) };
    mesh.command(by, |node, now| node.locate_sos(now, id, location));
    mesh.run_for(secs(2));
    location
}

fn lines(mesh: &Script, at: NodeIndex, group: GroupId) -> Vec<Message> {
    messages(mesh, at, group).into_iter().filter(|it| !it.is_silent()).collect()
}

/// A changed program sends this.
fn forge(mesh: &mut Script, by: NodeIndex, group: GroupId, sos: Sos) {
    let (content, with) = (sos.next(SosStep::Locate).content(), [Extension::Sos(sos)]);
    mesh.command(by, |node, now| node.send_with(now, group, content, &with, None));
    mesh.run_for(secs(20));
}

#[test]
fn a_closing_in_one_group_ends_it_for_a_reader_of_two_though_the_caller_is_off() {
    let (mut mesh, river, boats) = two_groups([0, 1, 2]);
    let id = raise(&mut mesh, 0, &[river, boats]);
    mesh.inflict(0, NodeFault::Kill);
    join(&mut mesh, 1, river, 3);
    close(&mut mesh, 3, id);
    let (node, now) = mesh.node(1).unwrap();
    assert_eq!((node.open_sos(now), open(&mesh, 1, boats)), (vec![], vec![]));
}

#[test_case(SosStep::Copy)]
#[test_case(SosStep::Locate)]
#[test_case(SosStep::Respond)]
fn a_member_can_neither_move_a_caller_nor_respond_for_others_by_a(step: SosStep) {
    let (mut mesh, group) = accepted(5, 4);
    let id = raise(&mut mesh, 0, &[group]);
    let true_place = type_in(&mut mesh, 0, id, 1);
    let sighting =
        Some(Sighting { serial: u32::MAX, found_at_unix_s: u64::MAX, location: place(99, 1) });
    let call = open(&mesh, 1, group).remove(0).sos;
    let responders = vec![mesh.person(2)];
    forge(&mut mesh, 1, group, Sos { step, sighting, responders, ..call });
    join(&mut mesh, 3, group, 4);
    let shown = |mesh: &Script, at| {
        (location_at(mesh, at, group), open(mesh, at, group).remove(0).sos.responders)
    };
    [0, 2, 3, 4]
        .into_iter()
        .for_each(|at| assert_eq!(shown(&mesh, at), (Some(true_place), vec![])));
    let next = type_in(&mut mesh, 0, id, 2);
    (0..5).for_each(|at| assert_eq!(location_at(&mesh, at, group), Some(next)));
}

#[test]
fn whoever_closes_anothers_call_is_shown_to_have() {
    let (mut mesh, group) = accepted(3, 3);
    raise(&mut mesh, 0, &[group]);
    let call = open(&mesh, 1, group).remove(0).sos;
    forge(&mut mesh, 1, group, call.next(SosStep::CopyClosed));
    assert_closed(&mesh, group, 0..3);
    assert_eq!(lines(&mesh, 2, group).pop().unwrap().sender, mesh.person(1));
}

#[test]
fn a_decoy_with_the_same_id_is_no_call() {
    let (mut mesh, group) = accepted(3, 3);
    raise(&mut mesh, 0, &[group]);
    let call = open(&mesh, 1, group).remove(0).sos;
    let caller = mesh.person(1);
    forge(&mut mesh, 1, group, Sos { caller, ..call.next(SosStep::Raise) });
    let callers = Vec::from_iter(open(&mesh, 2, group).iter().map(|it| it.sos.caller));
    assert_eq!(callers, [mesh.person(0)]);
}

#[test_case(0.0)]
#[test_case(-1e9; "with a clock that is decades slow")]
fn a_position_that_is_typed_after_a_restore_is_the_latest(clock_s: f64) {
    let (mut mesh, group) = accepted(3, 3);
    let id = raise(&mut mesh, 0, &[group]);
    type_in(&mut mesh, 0, id, 1);
    mesh.inflict(0, NodeFault::Backup);
    (2..5).for_each(|it| _ = type_in(&mut mesh, 0, id, it));
    mesh.partition([0..1, 1..3]);
    mesh.inflict(0, NodeFault::Clock(clock_s));
    mesh.restart(0, NodeFault::Restore);
    let last = type_in(&mut mesh, 0, id, 50);
    mesh.heal();
    mesh.run_for(secs(120));
    (0..3).for_each(|at| assert_eq!(location_at(&mesh, at, group), Some(last)));
}

#[test]
fn a_position_in_a_backup_does_not_take_the_place_of_a_later_one() {
    let (mut mesh, group) = accepted(3, 3);
    let id = raise(&mut mesh, 0, &[group]);
    (1..3).for_each(|it| locate(&mut mesh, 0, place(it, 10)));
    mesh.inflict(0, NodeFault::Backup);
    let last = type_in(&mut mesh, 0, id, 3);
    mesh.run_for(secs(90));
    mesh.restart(0, NodeFault::Restore);
    mesh.run_for(secs(120));
    (0..3).for_each(|at| assert_eq!(location_at(&mesh, at, group), Some(last)));
}

#[test_case(true; "she has deleted the group")]
#[test_case(false; "she has left it")]
fn a_closed_call_is_closed_where_its_caller_returns(has_deleted: bool) {
    let (mut mesh, river, boats) = two_groups([0, 2, 3]);
    let id = raise(&mut mesh, 0, &[river, boats]);
    mesh.remove(if has_deleted { 2 } else { 0 }, boats, 0);
    mesh.run_for(secs(30));
    has_deleted.then(|| mesh.command(0, |node, now| node.delete(now, boats)));
    close(&mut mesh, 1, id);
    mesh.run_for(secs(120));
    join(&mut mesh, 2, boats, 0);
    mesh.run_for(secs(30));
    assert_closed(&mesh, boats, 0..4);
}

#[test_case(NodeFault::Wipe)]
#[test_case(NodeFault::Restore)]
fn an_open_call_goes_to_a_new_group_after_a(fault: NodeFault) {
    let (mut mesh, river, boats) = two_groups([2, 3]);
    let id = raise(&mut mesh, 0, &[river]);
    let here = type_in(&mut mesh, 0, id, 1);
    mesh.inflict(0, NodeFault::Backup);
    mesh.restart(0, fault);
    mesh.run_for(secs(120));
    join(&mut mesh, 2, boats, 0);
    mesh.run_for(secs(30));
    assert_eq!(ids(&mesh, 3, boats), [id]);
    assert_eq!(location_at(&mesh, 3, boats), Some(here));
}

#[test]
fn a_call_after_a_restore_takes_the_place_of_one_that_the_backup_lacks() {
    let (mut mesh, group) = accepted(3, 3);
    mesh.inflict(0, NodeFault::Backup);
    raise(&mut mesh, 0, &[group]);
    mesh.partition([0..1, 1..3]);
    mesh.restart(0, NodeFault::Restore);
    let second = raise(&mut mesh, 0, &[group]);
    mesh.heal();
    mesh.run_for(secs(120));
    (0..3).for_each(|at| assert_eq!(ids(&mesh, at, group), [second]));
}

#[test_case(NodeFault::Wipe, true)]
#[test_case(NodeFault::Restore, false)]
fn a_retry_after_a_lost_disk_is_the_same_call_and_ends_no_later_one(fault: NodeFault, waits: bool) {
    let (mut mesh, group) = accepted(3, 3);
    mesh.run_for(secs(120));
    mesh.inflict(0, NodeFault::Backup);
    let hold = |mesh: &mut Script, key| {
        let id = mesh.command(0, |node, now| {
            node.once(Some(key), &"sos", |node| node.raise_sos(now, &[group], None))
        });
        mesh.run_for(secs(10));
        id
    };
    let (first, second) = (hold(&mut mesh, "one"), hold(&mut mesh, "two"));
    mesh.restart(0, fault);
    waits.then(|| mesh.run_for(secs(120)));
    assert_eq!(hold(&mut mesh, "one"), first);
    mesh.run_for(secs(120));
    (0..3).for_each(|at| assert_eq!(ids(&mesh, at, group), [second]));
}

#[test]
fn it_begins_with_the_location_that_its_caller_shares() {
    let (mut mesh, group) = accepted(3, 3);
    mesh.command(0, |node, now| node.share_location(now, group, 1));
    locate(&mut mesh, 0, place(1, 10));
    mesh.run_for(secs(60));
    raise(&mut mesh, 0, &[group]);
    assert_eq!(location_at(&mesh, 1, group), Some(place(1, 10)));
    assert!((60..70).contains(&open(&mesh, 1, group)[0].located.unwrap().age_s));
}

#[test]
fn a_position_that_comes_too_soon_is_sent_after_its_minute_and_a_restart() {
    let (mut mesh, group) = accepted(3, 3);
    raise(&mut mesh, 0, &[group]);
    (1..4).for_each(|it| locate(&mut mesh, 0, place(it, 10)));
    mesh.restart(0, NodeFault::Kill);
    mesh.run_for(secs(45));
    assert_eq!(location_at(&mesh, 1, group), Some(place(1, 10)));
    mesh.run_for(secs(25));
    assert_eq!(location_at(&mesh, 1, group), Some(place(3, 10)));
}

#[test]
fn positions_leave_a_full_disk() {
    let (mut mesh, group) = accepted(3, 3);
    let fill = |node: &mut tidewater_core::Node| node.set_spare_bytes(0);
    let id = mesh.command(0, |node, now| (fill(node), node.raise_sos(now, &[group], None)).1);
    mesh.command(0, |node, now| (fill(node), node.locate(now, place(1, 10))).1);
    mesh.run_for(secs(2));
    assert_eq!(location_at(&mesh, 1, group), Some(place(1, 10)));
    mesh.command(0, |node, now| (fill(node), node.locate_sos(now, id, place(2, 10))).1);
    mesh.run_for(secs(2));
    assert_eq!(location_at(&mesh, 1, group), Some(place(2, 10)));
}

#[test]
fn it_outlasts_the_time_for_which_messages_are_kept_with_its_position_and_responders() {
    let (mut mesh, group) = accepted(3, 3);
    keep(&mut mesh, 0, group, Some(KEEP_S));
    let id = raise(&mut mesh, 0, &[group]);
    let here = type_in(&mut mesh, 0, id, 1);
    respond(&mut mesh, 1, id);
    let all = open(&mesh, 2, group).remove(0).sos;
    for _ in 0..3 * GONE_S / 20 {
        mesh.run_for(secs(20));
        (0..3).for_each(|at| assert_eq!(ids(&mesh, at, group), [id]));
    }
    assert_eq!((&open(&mesh, 2, group)[0].sos, lapsed(&mesh, 0)), (&all, None));
    assert_eq!((all.sighting.unwrap().location, lines(&mesh, 2, group)), (here, vec![]));
}

#[test]
fn a_caller_who_missed_a_closing_that_has_expired_rings_nobody_again() {
    let (mut mesh, group) = accepted(3, 3);
    keep(&mut mesh, 0, group, Some(KEEP_S));
    let id = raise(&mut mesh, 0, &[group]);
    mesh.partition([0..1, 1..3]);
    close(&mut mesh, 1, id);
    mesh.run_for(secs(2 * GONE_S));
    locate(&mut mesh, 0, place(1, 10));
    mesh.heal();
    for _ in 0..120 {
        mesh.run_for(secs(1));
        assert_closed(&mesh, group, 1..3);
    }
    assert_eq!((open(&mesh, 0, group), lapsed(&mesh, 0)), (vec![], None));
}

#[test_case(false)]
#[test_case(true; "unless that was for cause")]
fn a_call_that_crosses_its_callers_removal_is_shown_as_unconfirmed(is_for_cause: bool) {
    let (mut mesh, group) = accepted(3, 3);
    mesh.partition([0..2, 2..3]);
    _ = if is_for_cause { mesh.remove_for_cause(0, group, 2) } else { mesh.remove(0, group, 2) };
    mesh.run_for(secs(10));
    mesh.command(2, |node, now| node.raise_sos(now, &[group], Some(place(1, 10))));
    mesh.heal();
    mesh.run_for(secs(120));
    let shown = open(&mesh, 1, group).pop().map(|it| (it.is_unconfirmed, it.located.is_some()));
    assert_eq!(shown, (!is_for_cause).then_some((true, true)));
}

#[test]
#[should_panic(expected = "it rings nobody")]
fn known_issue_a_call_that_crosses_its_callers_removal_rings() {
    let (mut mesh, group) = accepted(3, 3);
    mesh.partition([0..2, 2..3]);
    mesh.remove(0, group, 2);
    mesh.run_for(secs(10));
    raise(&mut mesh, 2, &[group]);
    mesh.heal();
    mesh.run_for(secs(120));
    assert!(!open(&mesh, 1, group)[0].is_unconfirmed, "it rings nobody");
}

#[test]
fn a_call_and_its_closing_that_both_cross_a_removal_leave_nothing() {
    let (mut mesh, group) = accepted(3, 3);
    mesh.partition([0..2, 2..3]);
    mesh.remove(0, group, 2);
    mesh.run_for(secs(10));
    let id = raise(&mut mesh, 2, &[group]);
    close(&mut mesh, 2, id);
    mesh.heal();
    mesh.run_for(secs(120));
    assert_closed(&mesh, group, 0..3);
}

#[test_case(false)]
#[test_case(true; "though its caller is off")]
fn a_joiner_has_a_line_with_the_call_and_its_place(is_off: bool) {
    let (mut mesh, group) = accepted(4, 3);
    let id = raise(&mut mesh, 0, &[group]);
    let here = type_in(&mut mesh, 0, id, 1);
    is_off.then(|| mesh.inflict(0, NodeFault::Kill));
    join(&mut mesh, 1, group, 3);
    assert_eq!(
        lines(&mesh, 3, group).pop().and_then(|it| it.content.position),
        Some(here.position)
    );
}

#[test]
fn each_typed_position_has_a_line_and_of_the_devices_only_the_first() {
    let (mut mesh, group) = accepted(3, 3);
    let id = raise(&mut mesh, 0, &[group]);
    for step in 1..3 {
        locate(&mut mesh, 0, place(step, 10));
        mesh.run_for(secs(70));
    }
    type_in(&mut mesh, 0, id, 3);
    let logged = lines(&mesh, 1, group).into_iter().filter_map(|it| it.content.position);
    assert_eq!(Vec::from_iter(logged), [1, 3].map(|it| place(it, 10).position));
}

#[test_case(-10_800.0, false)]
#[test_case(10_800.0, true; "also if it is fast and the position is long on its way")]
fn a_position_has_its_true_age_though_its_callers_clock_is_wrong(clock_s: f64, is_late: bool) {
    let (mut mesh, group) = accepted(3, 3);
    mesh.inflict(0, NodeFault::Clock(clock_s));
    raise(&mut mesh, 0, &[group]);
    is_late.then(|| mesh.partition([0..1, 1..3]));
    locate(&mut mesh, 0, place(1, 10));
    mesh.run_for(secs(300));
    mesh.heal();
    mesh.run_for(secs(60));
    let age_s = open(&mesh, 1, group)[0].located.unwrap().age_s;
    assert!((355..370).contains(&age_s), "it is given as {age_s} s old");
}

#[test]
#[should_panic(expected = "it is given as")]
fn known_issue_a_position_has_its_true_age_for_someone_who_has_never_had_its_callers_clock() {
    let (mut mesh, group) = accepted(4, 3);
    mesh.inflict(0, NodeFault::Clock(-10_800.0));
    raise(&mut mesh, 0, &[group]);
    locate(&mut mesh, 0, place(1, 10));
    mesh.inflict(0, NodeFault::Kill);
    join(&mut mesh, 1, group, 3);
    let age_s = open(&mesh, 3, group)[0].located.unwrap().age_s;
    assert!(age_s < 60, "it is given as {age_s} s old");
}

#[test]
#[should_panic(expected = "is said to be responding")]
fn known_issue_a_joiner_believes_no_responder_on_another_members_word() {
    let (mut mesh, group) = accepted(4, 3);
    raise(&mut mesh, 0, &[group]);
    join(&mut mesh, 2, group, 3);
    let (call, responders) = (open(&mesh, 1, group).remove(0).sos, vec![mesh.person(2)]);
    forge(&mut mesh, 1, group, Sos { responders, ..call });
    assert_eq!(open(&mesh, 3, group)[0].sos.responders, [], "node 2 is said to be responding");
}

#[test]
#[should_panic(expected = "is not told that it has lapsed")]
fn known_issue_a_lapsed_call_outlasts_a_wiped_disk() {
    let (mut mesh, group) = accepted(3, 3);
    let id = raise(&mut mesh, 0, &[group]);
    mesh.remove(1, group, 0);
    mesh.run_for(secs(120));
    assert_eq!(lapsed(&mesh, 0), Some(id));
    mesh.restart(0, NodeFault::Wipe);
    mesh.run_for(secs(120));
    assert_eq!(lapsed(&mesh, 0), Some(id), "its caller is not told that it has lapsed");
}
