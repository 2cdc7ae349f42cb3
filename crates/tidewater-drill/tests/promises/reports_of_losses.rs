//! How long a user's own report of a lost device lasts.

use test_case::test_matrix;
use tidewater_core::api::Error;
use tidewater_drill::scenario::NodeFault;

use crate::{secs, settled};

#[test_matrix([NodeFault::Wipe, NodeFault::Restore], [false, true])]
fn the_last_word_on_a_device_outlasts_the_disk(fault: NodeFault, is_found: bool) {
    let (mut mesh, group) = settled(4, 3);
    (0..3).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    let lost = mesh.person(3);
    is_found.then(|| mesh.call(0, |node, _| node.note_lost(lost)));
    mesh.run_for(secs(10));
    mesh.inflict(0, NodeFault::Backup);
    mesh.call(0, |node, _| if is_found { node.note_found(lost) } else { node.note_lost(lost) });
    mesh.run_for(secs(5));
    mesh.restart(0, fault);
    mesh.send(1, group, "anyone there?");
    mesh.run_for(secs(120));
    let refusal = mesh.node(0).unwrap().0.may_seat(lost).err();
    assert_eq!(refusal, (!is_found).then_some(Error::ReportedLost));
}

#[test]
fn a_device_that_is_found_is_asked_about_no_more() {
    let (mut mesh, group) = settled(3, 2);
    let lost = mesh.person(2);
    mesh.call(0, |node, _| node.note_lost(lost));
    mesh.add(1, group, 2);
    mesh.run_for(secs(10));
    mesh.send(0, group, "evacuate");
    assert_eq!(mesh.group(0, group).unwrap().questions, [lost]);
    mesh.call(0, |node, _| node.note_found(lost));
    mesh.run_for(secs(5));
    assert_eq!(mesh.inbox(1, group), ["evacuate"]);
}
