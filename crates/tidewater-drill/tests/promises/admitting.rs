//! A list of people, given to a group again and again, adds only those who never had a seat.

use tidewater_core::{GroupId, PersonId};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::{secs, settled, settled_on};

fn admit(mesh: &mut Script, by: NodeIndex, group: GroupId, whom: &[NodeIndex]) -> Vec<PersonId> {
    let cards = Vec::from_iter(whom.iter().map(|&it| mesh.card(it)));
    mesh.command(by, |node, now| node.admit(now, group, &cards))
}

#[test]
fn a_member_who_came_after_a_summary_admits_nobody_who_had_gone_before_it() {
    let (mut mesh, group) = settled_on(Script::start_summarising(5, 4), 3);
    let thief = mesh.person(2);
    mesh.command(0, |node, now| node.remove_for_cause(now, group, thief));
    for count in 0..40 {
        mesh.command(0, |node, now| node.rename(now, group, &format!("name {count}")));
        mesh.run_for(secs(1));
    }
    mesh.add(0, group, 3);
    mesh.converge(group, [0, 1, 3]);
    assert!(mesh.group(3, group).unwrap().former.is_empty());
    assert_eq!(admit(&mut mesh, 3, group, &[1, 2, 4]), [mesh.person(4)]);
    mesh.converge(group, [0, 1, 3, 4]);
}

#[test]
fn someone_who_is_reported_lost_is_not_admitted_where_they_never_were() {
    let (mut mesh, group) = settled(3, 2);
    let lost = mesh.person(2);
    mesh.command(0, |node, _| {
        node.note_lost(lost);
        Ok(())
    });
    assert_eq!(admit(&mut mesh, 0, group, &[2]), []);
}

#[test]
fn a_backup_from_before_someones_seat_does_not_admit_them_over_their_removal() {
    let (mut mesh, group) = settled(4, 3);
    mesh.inflict(0, NodeFault::Backup);
    admit(&mut mesh, 0, group, &[3]);
    mesh.converge(group, 0..4);
    let thief = mesh.person(3);
    mesh.command(0, |node, now| node.remove_for_cause(now, group, thief));
    mesh.converge(group, 0..3);
    mesh.partition([0..1, 1..4]);
    mesh.restart(0, NodeFault::Restore);
    admit(&mut mesh, 0, group, &[3]);
    mesh.run_for(secs(1));
    mesh.heal();
    mesh.run_for(secs(30));
    mesh.converge(group, 0..3);
}

#[test]
fn adding_someone_who_is_in_already_does_not_overrule_their_removal_for_cause_elsewhere() {
    let (mut mesh, group) = settled(3, 3);
    let [camp, boats] = [[0, 2], [0, 1]].map(|it| mesh.create_group(it));
    mesh.remove_for_cause(1, group, 2);
    mesh.converge(group, 0..2);
    mesh.add(0, camp, 2);
    assert_eq!(admit(&mut mesh, 0, boats, &[2]), []);
}
