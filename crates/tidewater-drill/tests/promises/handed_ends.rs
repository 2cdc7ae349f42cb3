//! A quote that has ended stays so for as long as its handover is kept, though what ended it may expire sooner.

use test_case::test_case;
use tidewater_core::{
    GroupId, MessageId,
    api::{Extension, Unmark},
};
use tidewater_drill::{scenario::NodeFault, sim::Script};

use crate::{
    expiry::{GONE_S, KEEP_S, keep},
    handovers::{accepted, join, messages, pin, read, revise, say, share},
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

#[test]
#[should_panic(expected = "the withdrawn marker is back")]
fn known_issue_a_handed_marker_stays_off_the_map_after_a_wipe_too() {
    let (mut mesh, group, _) = outlive_the_end(withdrawal);
    // The withdrawal came late to node 0, which alone has it still.
    mesh.partition([0..1, 1..4]);
    mesh.restart(3, NodeFault::Wipe);
    mesh.run_for(secs(60));
    mesh.command(3, |node, now| node.accept(now, group));
    mesh.run_for(secs(30));
    assert_eq!(markers(&mesh, 3, group), [""; 0], "the withdrawn marker is back");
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
