//! A quote that has ended stays so for as long as its handover is kept, though what ended it may expire sooner.

use test_case::test_case;
use tidewater_core::{
    GroupId, MessageId,
    api::{Content, Extension, Unmark},
};
use tidewater_drill::{
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{
    expiry::{GONE_S, KEEP_S, keep},
    handovers::{accepted, join, messages, pin, read, revise, say, share},
    ms,
    present::{HAZARD, markers, somewhere},
    secs,
};

fn outdated(mesh: &mut Script, group: GroupId, handover: MessageId) -> Vec<bool> {
    read(mesh, 3, group, handover).iter().map(|it| it.is_outdated).collect()
}

fn withdrawal(marker: MessageId) -> [Extension; 1] {
    revise(marker, true)
}

fn unmark(of: MessageId) -> [Extension; 1] {
    [Extension::Unmark(Unmark { of })]
}

/// Node 0 is cut off while node 1 ends a marker, and later hands that to node 3. Then the end expires.
fn outlive_the_end(end: fn(MessageId) -> [Extension; 1]) -> (Script, GroupId, MessageId) {
    let (mut mesh, group) = accepted(4, 3);
    keep(&mut mesh, 0, group, Some(KEEP_S));
    let crossing = somewhere("crossing");
    let marker = mesh.command(1, |node, now| node.send_with(now, group, crossing, &[HAZARD], None));
    join(&mut mesh, 0, group, 3);
    mesh.partition([0..1, 1..4]);
    let end = say(&mut mesh, 1, group, "", &end(marker));
    mesh.run_for(secs(KEEP_S / 2));
    let handover = share(&mut mesh, 0, group, 3);
    mesh.heal();
    mesh.run_for(secs(60));
    assert_eq!(outdated(&mut mesh, group, handover), [true]);
    mesh.run_for(secs(GONE_S - KEEP_S / 2));
    assert!(messages(&mesh, 3, group).iter().all(|it| it.id != end));
    (mesh, group, handover)
}

#[test_case(withdrawal)]
#[test_case(unmark)]
fn a_handed_marker_stays_off_the_map_once_its_end_has_expired(
    end: fn(MessageId) -> [Extension; 1],
) {
    let (mut mesh, group, handover) = outlive_the_end(end);
    mesh.restart(3, NodeFault::Kill);
    mesh.run_for(secs(30));
    assert_eq!(markers(&mesh, 3, group), [""; 0]);
    assert_eq!(outdated(&mut mesh, group, handover), [true]);
}

#[test_case(withdrawal)]
#[test_case(unmark)]
fn a_handed_marker_stays_off_the_map_after_a_wipe_too(end: fn(MessageId) -> [Extension; 1]) {
    let (mut mesh, group, handover) = outlive_the_end(end);
    // The withdrawal came late to node 0, which alone has it still.
    mesh.partition([0..1, 1..4]);
    mesh.restart(3, NodeFault::Wipe);
    mesh.run_for(secs(60));
    mesh.command(3, |node, now| node.accept(now, group));
    mesh.run_for(secs(30));
    assert_eq!(markers(&mesh, 3, group), [""; 0], "the withdrawn marker is back");
    assert_eq!(outdated(&mut mesh, group, handover), [true]);
    mesh.run_for(secs(3 * GONE_S));
    assert_eq!(messages(&mesh, 3, group), [], "word of it is kept for good");
}

#[test]
fn a_thiefs_marker_that_was_handed_over_leaves_the_joiners_map_and_its_owners_stays() {
    let (mut mesh, group) = accepted(4, 3);
    let place = |mesh: &mut Script, text| {
        mesh.command(2, |node, now| node.send_with(now, group, somewhere(text), &[HAZARD], None));
        mesh.run_for(secs(5));
    };
    mesh.partition([0..1, 1..4]);
    place(&mut mesh, "wire");
    mesh.remove_for_cause(0, group, 2);
    mesh.run_for(secs(5));
    place(&mut mesh, "a trap");
    join(&mut mesh, 1, group, 3);
    share(&mut mesh, 1, group, 3);
    assert_eq!(markers(&mesh, 3, group), ["wire", "a trap"]);
    mesh.heal();
    mesh.run_for(secs(60));
    [0, 1, 3].into_iter().for_each(|at| assert_eq!(markers(&mesh, at, group), ["wire"], "at {at}"));
}

#[test]
fn a_handed_brief_stays_replaced_once_a_copy_that_ends_it_for_a_returner_has_expired() {
    let (mut mesh, group) = accepted(4, 3);
    pin(&mut mesh, 0, group, "school");
    join(&mut mesh, 0, group, 3);
    let handover = share(&mut mesh, 0, group, 3);
    mesh.remove(2, group, 2);
    mesh.run_for(secs(10));
    keep(&mut mesh, 0, group, Some(KEEP_S));
    pin(&mut mesh, 0, group, "mill");
    mesh.run_for(secs(GONE_S));
    assert_eq!(outdated(&mut mesh, group, handover), [true]);
    join(&mut mesh, 0, group, 2);
    mesh.run_for(secs(GONE_S + 60));
    assert_eq!(outdated(&mut mesh, group, handover), [true]);
}

#[test]
fn the_reader_of_a_sixty_fifth_handover_is_told_of_a_withdrawal_that_comes_late() {
    let (mut mesh, group) = accepted(4, 3);
    let slip = say(&mut mesh, 1, group, "a slip", &[]);
    mesh.partition([vec![0, 2, 3], vec![1]].map(NodeSet::from_iter));
    let end = say(&mut mesh, 1, group, "", &revise(slip, true));
    join(&mut mesh, 0, group, 3);
    (0..64).for_each(|_| _ = share(&mut mesh, 0, group, 2));
    let handover = share(&mut mesh, 0, group, 3);
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| messages(mesh, 0, group).iter().any(|it| it.id == end));
    mesh.inflict(1, NodeFault::Kill);
    mesh.run_for(secs(60));
    assert_eq!(outdated(&mut mesh, group, handover), [true]);
}

#[test]
fn the_reader_of_a_late_handover_is_told_of_a_withdrawal_that_follows_a_thousand_corrections() {
    let (mut mesh, group) = accepted(4, 2);
    let slip = say(&mut mesh, 1, group, "a slip", &[]);
    mesh.partition([[0, 3], [1, 2]]);
    let mut send = |with: &[Extension]| {
        let content = Content { text: "count".into(), ..Content::default() };
        mesh.run_for(ms(20));
        mesh.command(1, |node, now| node.send_with(now, group, content, with, None))
    };
    for _ in 0..1000 {
        let original = send(&[]);
        send(&revise(original, false));
    }
    mesh.run_for(secs(2));
    say(&mut mesh, 1, group, "", &revise(slip, true));
    join(&mut mesh, 0, group, 3);
    let handover = share(&mut mesh, 0, group, 3);
    assert_eq!(outdated(&mut mesh, group, handover), [false]);
    mesh.inflict(0, NodeFault::Kill);
    mesh.heal();
    mesh.run_for(secs(120));
    assert_eq!(outdated(&mut mesh, group, handover), [true]);
}
