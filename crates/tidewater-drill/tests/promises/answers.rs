//! A removal keeps its person out until an invitation has seen it.

use test_case::test_case;
use tidewater_core::{
    GroupId,
    api::{Happening, Refusal, SeatState, Standing, UpdateState},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{ms, secs, settled, settled_on};

/// Node 0 removes node 4 a minute after the other side has removed it and let it in again.
fn missed(nodes: NodeIndex) -> (Script, GroupId) {
    missed_by(nodes, Script::remove)
}

fn missed_by(nodes: NodeIndex, remove: crate::camps::Remove) -> (Script, GroupId) {
    let (mut mesh, group) = settled(nodes, 5);
    mesh.partition([0..2, 2..nodes]);
    mesh.remove(2, group, 4);
    mesh.run_for(secs(5));
    mesh.add(2, group, 4);
    mesh.run_for(secs(60));
    let removal = remove(&mut mesh, 0, group, 4);
    mesh.run_for(secs(5));
    assert_eq!(mesh.update(0, group, removal), UpdateState::Applied);
    (mesh, group)
}

/// Each of these writes without being asked anything, and all of them read it. Node 4 does not.
#[track_caller]
fn check_talk_without_4(mesh: &mut Script, group: GroupId, members: &[NodeIndex]) {
    for &node in members {
        assert_eq!(mesh.group(node, group).unwrap().questions, []);
        mesh.send(node, group, "not for node 4");
    }
    mesh.run_for(secs(10));
    members.iter().for_each(|&node| assert_eq!(mesh.inbox(node, group).len(), members.len() - 1));
    assert!(mesh.inbox(4, group).is_empty(), "node 4 has read it");
}

#[test]
fn an_invitation_that_had_not_seen_a_removal_does_not_undo_it_and_nobody_is_asked() {
    let (mut mesh, group) = missed(5);
    mesh.heal();
    mesh.converge(group, 0..4);
    assert_eq!(mesh.standing(4, group), Some(Standing::Out));
    check_talk_without_4(&mut mesh, group, &[0, 1, 2, 3]);
}

#[test]
fn an_invitation_that_a_removal_outweighs_is_pending_until_its_author_answers() {
    for is_wanted in [true, false] {
        let (mut mesh, group) = missed(5);
        let join = mesh.node(2).unwrap().0.updates(group).unwrap().last().unwrap().id;
        mesh.heal();
        mesh.converge(group, 0..4);
        for count in 0..700 {
            mesh.command(1, |node, now| node.rename(now, group, &format!("name {count}")));
            mesh.run_for(ms(50));
        }
        mesh.restart(2, NodeFault::Kill);
        mesh.run_for(secs(10));
        assert_eq!(mesh.update(2, group, join), UpdateState::Pending);
        assert_eq!(mesh.group(2, group).unwrap().waiting_singly, [mesh.person(4)]);
        if is_wanted {
            crate::let_in_all(&mut mesh, 2, group);
        } else {
            mesh.remove(2, group, 4);
        }
        mesh.run_for(secs(10));
        assert_eq!(mesh.roster(0, group).contains(4), is_wanted);
        assert_eq!(mesh.update(2, group, join), UpdateState::Applied);
        assert_eq!(mesh.group(2, group).unwrap().waiting_singly, []);
    }
}

#[test]
fn an_invitation_that_a_removal_for_cause_outweighs_is_not_called_applied() {
    let (mut mesh, group) = missed_by(5, Script::remove_for_cause);
    let join = mesh.node(2).unwrap().0.updates(group).unwrap().last().unwrap().id;
    mesh.heal();
    mesh.converge(group, 0..4);
    mesh.run_for(secs(10));
    assert_ne!(mesh.update(2, group, join), UpdateState::Applied, "it is called applied");
}

#[test]
fn one_more_invitation_answers_the_removal_and_is_told_as_its_authors() {
    let (mut mesh, group) = missed(5);
    mesh.heal();
    mesh.converge(group, 0..4);
    let join = mesh.add(3, group, 4);
    mesh.converge(group, 0..5);
    assert_eq!(mesh.update(3, group, join), UpdateState::Applied);
    let seat = |what| if let Happening::Seat(it) = what { Some(it) } else { None };
    let last = mesh.events(0, group).into_iter().filter_map(seat).next_back().unwrap();
    assert_eq!((last.state, last.by, last.is_undone), (SeatState::Standing, mesh.person(3), false));

    mesh.send(0, group, "welcome back");
    mesh.send(4, group, "thank you");
    mesh.run_for(secs(5));
    assert_eq!(mesh.inbox(4, group), ["welcome back"]);
    let is_unmarked = |it: Happening| it.message().is_some_and(|it| !it.after_removal);
    assert_eq!(mesh.events(1, group).into_iter().filter(|it| is_unmarked(it.clone())).count(), 2);
}

#[test]
fn someone_whom_both_sides_have_removed_and_invited_again_is_in_and_nobody_is_asked() {
    let (mut mesh, group) = missed(5);
    mesh.add(0, group, 4);
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.converge(group, 0..5);
    (0..5).for_each(|node| assert_eq!(mesh.group(node, group).unwrap().questions, []));
    mesh.send(0, group, "for all");
    mesh.wait_for(secs(10), |mesh| mesh.inbox(4, group) == ["for all"]);
}

#[test]
fn the_guest_of_someone_who_is_kept_out_is_out_too() {
    let (mut mesh, group) = missed(6);
    mesh.add(4, group, 5);
    mesh.wait_for(secs(10), |mesh| mesh.agree(group, 2..6));
    mesh.heal();
    mesh.converge(group, 0..4);
}

#[test]
fn a_removal_keeps_its_person_out_at_a_joiner_and_a_wiped_member_who_begin_at_a_summary() {
    let (mut mesh, group) = missed(6);
    mesh.heal();
    mesh.converge(group, 0..4);
    for count in 0..700 {
        mesh.command(1, |node, now| node.rename(now, group, &format!("name {count}")));
        mesh.run_for(ms(50));
    }
    mesh.restart(0, NodeFault::Wipe);
    mesh.restart(2, NodeFault::PowerLoss);
    mesh.add(1, group, 5);
    mesh.run_for(secs(60));
    mesh.converge(group, [0, 1, 2, 3, 5]);
    check_talk_without_4(&mut mesh, group, &[0, 1, 2, 3, 5]);

    mesh.add(5, group, 4);
    mesh.converge(group, 0..6);
}

/// Node 1 removes node 3, and is then put out by its own side. Node 0 removes them all, invites node 3 again,
/// and makes so many more updates.
#[test_case(40, false)]
#[test_case(1500, false)]
#[test_case(40, true)]
#[test_case(1500, true)]
fn a_removal_is_called_applied_only_if_it_holds_though_another_has_ended_that_seat(
    updates: u32,
    is_for_cause: bool,
) {
    let (mut mesh, group) = settled_on(Script::start_summarising(4, 4), 4);
    mesh.partition([[0, 3], [1, 2]]);
    let removal = mesh.remove(1, group, 3);
    mesh.run_for(secs(2));
    mesh.remove(2, group, 1);
    let remove = if is_for_cause { Script::remove_for_cause } else { Script::remove };
    (1..4).for_each(|whom| _ = remove(&mut mesh, 0, group, whom));
    mesh.run_for(secs(5));
    mesh.add(0, group, 3);
    for count in 0..updates {
        mesh.command(0, |node, now| node.rename(now, group, &format!("name {count}")));
        mesh.run_for(secs(1));
    }
    mesh.heal();
    mesh.run_for(secs(60));
    (!is_for_cause).then(|| crate::unite(&mut mesh, 0, group));
    mesh.converge(group, if is_for_cause { NodeSet::from([0, 3]) } else { NodeSet::from([0]) });
    mesh.run_for(secs(10));
    let word = if is_for_cause {
        UpdateState::Refused(Refusal::StarterLostSeat)
    } else {
        UpdateState::Applied
    };
    assert_eq!(mesh.update(1, group, removal), word);
}

#[test_case(0)]
#[test_case(700)]
fn someone_who_was_kept_out_and_deleted_the_group_is_back_at_the_next_invitation(updates: u32) {
    let (mut mesh, group) = missed(5);
    mesh.heal();
    mesh.converge(group, 0..4);
    mesh.command(4, |node, now| node.delete(now, group));
    mesh.run_for(secs(60));
    mesh.inflict(4, NodeFault::Kill);
    mesh.add(0, group, 4);
    for count in 0..updates {
        mesh.command(1, |node, now| node.rename(now, group, &format!("name {count}")));
        mesh.run_for(ms(50));
    }
    mesh.inflict(4, NodeFault::Start);
    mesh.run_for(secs(120));
    mesh.converge(group, 0..5);
}

#[test]
fn an_outweighed_invitation_is_refused_if_its_author_has_lost_their_seat_too() {
    let (mut mesh, group) = missed(5);
    let join = mesh.node(2).unwrap().0.updates(group).unwrap().last().unwrap().id;
    mesh.remove(0, group, 2);
    mesh.heal();
    mesh.converge(group, [0, 1, 3]);
    assert_eq!(mesh.update(2, group, join), UpdateState::Refused(Refusal::StarterLostSeat));
}
