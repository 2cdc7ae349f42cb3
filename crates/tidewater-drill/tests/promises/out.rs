//! Nodes that are out: whose ledger they go by, and what they say of their updates.

use tidewater_core::{
    GroupId, PersonId, UpdateId,
    api::{FallenRemoval, Happening, Refusal, SeatState, Standing, UpdateState},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{camps::Remove, secs, settled, settled_on, unite};

const LOST_SEAT: UpdateState = UpdateState::Refused(Refusal::StarterLostSeat);

#[test]
fn members_joined_only_by_someone_who_is_out_agree_on_whether_they_are() {
    let (mut mesh, group) = settled(4, 4);
    mesh.partition([0..1, 1..4]);
    mesh.remove(0, group, 3);
    mesh.remove(3, group, 2);
    mesh.run_for(secs(2));
    // Node 0 takes no removal by node 3 from node 2, and only node 2 reaches both sides.
    mesh.inflict(3, NodeFault::Destroy);
    mesh.partition([0..1, 1..2]);
    mesh.wait_for(secs(30), |mesh| mesh.roster(0, group) == NodeSet::from(0..2));
    mesh.run_for(secs(10));
    assert_eq!(mesh.standing(2, group), Some(Standing::Out));
}

#[test]
fn someone_who_is_out_of_one_side_of_a_schism_accepts_the_others_invitation() {
    let (mut mesh, group) = settled(4, 4);
    // Node 3 stands on both sides, and will never say which is right.
    mesh.inflict(3, NodeFault::Destroy);
    mesh.partition([NodeSet::from([0, 2]), NodeSet::from([1])]);
    for (by, whom) in [(0, 1), (0, 2), (1, 0), (1, 2)] {
        mesh.remove_for_cause(by, group, whom);
    }
    mesh.add(1, group, 2);
    mesh.run_for(secs(2));
    assert_eq!(mesh.standing(2, group), Some(Standing::Out));
    mesh.heal();
    mesh.wait_for(secs(10), |mesh| mesh.agree(group, 1..3));
}

fn out_of_a_side_that_has_died(is_for_cause: bool) -> (Script, GroupId, UpdateId) {
    let (mut mesh, group) = settled(3, 3);
    mesh.partition([0..2, 2..3]);
    let removal = mesh.remove(0, group, 2);
    mesh.run_for(secs(2));
    let remove = if is_for_cause { Script::remove_for_cause } else { Script::remove };
    for (by, whom) in [(1, 0), (2, 0), (2, 1)] {
        remove(&mut mesh, by, group, whom);
    }
    mesh.run_for(secs(2));
    mesh.inflict(1, NodeFault::Destroy);
    assert_eq!(mesh.update(0, group, removal), UpdateState::Applied);
    mesh.heal();
    (mesh, group, removal)
}

#[test]
fn someone_who_is_out_of_a_side_that_has_died_hears_from_the_other_what_was_refused() {
    let (mut mesh, group, removal) = out_of_a_side_that_has_died(true);
    mesh.wait_for(secs(10), |mesh| mesh.update(0, group, removal) == LOST_SEAT);
}

#[test]
fn the_removals_of_a_side_that_has_died_are_put_to_the_other_by_someone_who_is_out() {
    let (mut mesh, group, removal) = out_of_a_side_that_has_died(false);
    assert!(unite(&mut mesh, 2, group).removes.contains(&mesh.person(2)));
    mesh.run_for(secs(10));
    assert_eq!(mesh.standing(2, group), Some(Standing::Out));
    assert_eq!(mesh.update(0, group, removal), UpdateState::Applied);
}

#[test]
fn an_overturned_seat_that_is_given_again_revives_no_update() {
    let (mut mesh, group) = settled(5, 4);
    mesh.partition([0..3, 3..5]);
    mesh.remove_for_cause(0, group, 3);
    mesh.add(3, group, 4);
    mesh.wait_for(secs(10), |mesh| mesh.agree(group, 3..5));
    // Node 3 never takes this removal, so nothing but node 4 can bring it up again.
    mesh.inflict(3, NodeFault::Destroy);
    let removal = mesh.remove(4, group, 1);
    mesh.heal();
    mesh.wait_for(secs(30), |mesh| mesh.update(4, group, removal) == LOST_SEAT);

    mesh.add(0, group, 4);
    mesh.converge(group, [0, 1, 2, 4]);
    mesh.run_for(secs(10));
    assert_eq!(mesh.update(4, group, removal), LOST_SEAT);
    assert_eq!(mesh.standing(1, group), Some(Standing::Member));
}

#[test]
fn an_update_ends_if_its_starter_is_out_and_nobody_is_left_to_carry_it_out() {
    let (mut mesh, group) = settled(4, 3);
    mesh.inflict(3, NodeFault::Destroy);
    mesh.inflict(2, NodeFault::Destroy);
    // With their keys gone, neither of the two can commit what follows.
    mesh.restart(0, NodeFault::Wipe);
    mesh.wait_for(secs(30), |mesh| mesh.standing(0, group) == Some(Standing::Joining));
    mesh.restart(1, NodeFault::Wipe);
    mesh.wait_for(secs(30), |mesh| mesh.standing(1, group) == Some(Standing::Joining));
    let join = mesh.add(0, group, 3);
    mesh.run_for(secs(1) / 2);
    mesh.remove(1, group, 0);
    // The removal is signed once node 1 has found the rest to be down.
    mesh.wait_for(secs(2), |mesh| mesh.standing(0, group) == Some(Standing::Out));
    mesh.inflict(1, NodeFault::Destroy);
    mesh.wait_for(secs(10), |mesh| mesh.update(0, group, join) == UpdateState::Applied);
}

#[test]
fn two_rivals_who_invite_each_other_at_once_end_in_one_group() {
    let (mut mesh, group) = settled(2, 2);
    mesh.partition([0..1, 1..2]);
    for (by, whom) in [(0, 1), (1, 0)] {
        mesh.remove(by, group, whom);
    }
    mesh.heal();
    mesh.wait_for(secs(10), |mesh| mesh.standing(0, group) == Some(Standing::Schism));
    mesh.add(0, group, 1);
    mesh.add(1, group, 0);
    mesh.wait_for(secs(10), |mesh| mesh.agree(group, 0..2));
}

/// Node 3 would take neither removal from node 2, which is gone. It lists node 4, who has both.
#[test]
fn a_ring_of_removals_holds_on_the_word_of_someone_whom_it_has_put_out() {
    let (mut mesh, group) = ring_of_removals(Script::remove);
    mesh.wait_for(secs(10), |mesh| {
        (3..5).all(|it| mesh.standing(it, group) == Some(Standing::Out))
    });
}

fn ring_of_removals(remove: Remove) -> (Script, GroupId) {
    let (mut mesh, group) = settled(5, 5);
    mesh.inflict(0, NodeFault::Destroy);
    mesh.partition([NodeSet::from([1, 3]), NodeSet::from([2, 4])]);
    for (by, whom) in [(1, 2), (2, 3), (2, 4)] {
        remove(&mut mesh, by, group, whom);
    }
    mesh.run_for(secs(5));
    assert_eq!(mesh.standing(4, group), Some(Standing::Out));
    mesh.partition([1..3, 3..4, 4..5]);
    mesh.wait_for(secs(10), |mesh| mesh.standing(2, group) == Some(Standing::Out));
    mesh.inflict(1, NodeFault::Destroy);

    mesh.heal();
    (mesh, group)
}

/// Nodes 0 and 1 never hold the removal, and those who do are put out before they can pass it on.
#[test]
fn every_member_is_told_once_when_a_settled_removal_falls() {
    let (mut mesh, group) = settled(5, 5);
    mesh.partition([0..2, 2..4, 4..5]);
    let removal = mesh.remove(2, group, 4);
    (2..4).for_each(|whom| _ = mesh.remove_for_cause(0, group, whom));
    mesh.run_for(secs(5));
    assert!(!mesh.roster(3, group).contains(4));
    mesh.partition([0..4, 4..5]);
    mesh.run_for(secs(10));
    mesh.heal();
    mesh.run_for(secs(10));

    assert_eq!(mesh.update(2, group, removal), LOST_SEAT);
    (0..2).for_each(|member| assert_is_asked_about_4(&mesh, member, group));
    let told = Happening::RemovalFell(FallenRemoval { person: mesh.person(4), by: mesh.person(2) });
    for member in [0, 1, 4] {
        assert_eq!(mesh.events(member, group).iter().filter(|it| **it == told).count(), 1);
    }
    let is_back = |what: &Happening| matches!(what, Happening::Seat(it) if it.is_undone && it.person == mesh.person(4));
    assert!(mesh.events(3, group).iter().any(is_back), "nobody has added node 4 anew");
}

#[track_caller]
fn assert_is_asked_about_4(mesh: &Script, member: NodeIndex, group: GroupId) {
    assert!(
        mesh.group(member, group).unwrap().questions.contains(&mesh.person(4)),
        "it is not asked"
    );
}

/// By whom a node has been told that this person's fallen removals were.
fn fell(mesh: &Script, node: NodeIndex, group: GroupId, whom: NodeIndex) -> Vec<PersonId> {
    let by = |what| match what {
        Happening::RemovalFell(it) if it.person == mesh.person(whom) => Some(it.by),
        _ => None,
    };
    mesh.events(node, group).into_iter().filter_map(by).collect()
}

/// A member removes someone and invites them again, so many times.
fn reseat(mesh: &mut Script, by: NodeIndex, group: GroupId, whom: NodeIndex, times: usize) {
    for _ in 0..times {
        mesh.remove(by, group, whom);
        mesh.add(by, group, whom);
        mesh.run_for(secs(1));
    }
}

/// Node 2 removes node 4, who is away, and whom each side has given so many new seats. Nodes 2 and 3
/// then learn that they are out, or that they have been invited again, and all of their side falls.
fn a_side_falls(seats: [usize; 2], later: usize, is_back: bool) -> (Script, GroupId) {
    let (mesh, group) = a_side_is_removed(Script::remove_for_cause, seats, later, is_back);
    (0..2).for_each(|member| assert_is_asked_about_4(&mesh, member, group));
    (mesh, group)
}

fn a_side_is_removed(
    remove: Remove,
    seats: [usize; 2],
    later: usize,
    is_back: bool,
) -> (Script, GroupId) {
    let (mut mesh, group) = settled(6, 6);
    mesh.partition([0..2, 2..4, 4..6]);
    reseat(&mut mesh, 0, group, 4, seats[0]);
    reseat(&mut mesh, 3, group, 4, seats[1]);
    mesh.remove(2, group, 4);
    mesh.run_for(secs(5));
    assert!(mesh.node(2).unwrap().0.updates(group).unwrap()[0].settled);
    reseat(&mut mesh, 3, group, 5, later);
    (2..4).for_each(|whom| _ = remove(&mut mesh, 0, group, whom));
    (2..4).filter(|_| is_back).for_each(|guest| _ = mesh.add(0, group, guest));
    mesh.run_for(secs(5));
    mesh.partition([0..4, 4..6]);
    mesh.run_for(secs(20));
    (mesh, group)
}

#[test]
fn a_settled_removal_holds_although_its_starter_is_removed_without_cause() {
    for (seats, later) in [([0, 0], 0), ([0, 0], 70), ([3, 1], 0), ([1, 3], 0), ([1, 3], 70)] {
        for is_back in [false, true] {
            let (mut mesh, group) = a_side_is_removed(Script::remove, seats, later, is_back);
            mesh.send(0, group, "secret");
            mesh.heal();
            mesh.run_for(secs(30));
            assert!(mesh.inbox(4, group).is_empty(), "it was read: {seats:?}, {later}, {is_back}");
            // Where the other side has invited node 4 more often, the message waits for an answer about it.
            for member in [0, 1] {
                if !mesh.group(member, group).unwrap().questions.is_empty() {
                    assert_is_asked_about_4(&mesh, member, group);
                    mesh.remove(member, group, 4);
                    mesh.run_for(secs(10));
                }
            }
            assert_eq!(mesh.inbox(1, group), ["secret"], "{seats:?}, {later}, {is_back}");
            assert!(mesh.inbox(4, group).is_empty(), "it was read: {seats:?}, {later}, {is_back}");
        }
    }
}

#[test]
fn a_settled_removal_holds_although_its_starter_is_removed_for_cause() {
    let (mut mesh, group) = a_side_falls([0, 0], 0, false);
    mesh.send(0, group, "secret");
    mesh.heal();
    mesh.run_for(secs(30));
    assert!(mesh.inbox(4, group).is_empty(), "the removed member has read it");
}

#[test]
fn a_fallen_removal_is_told_once_if_the_two_sides_have_counted_that_persons_seats_differently() {
    for (seats, is_back) in [([3, 1], true), ([1, 3], false), ([1, 3], true)] {
        let (mesh, group) = a_side_falls(seats, 0, is_back);
        for member in 0..2 {
            let told = fell(&mesh, member, group, 4);
            assert_eq!(told, [mesh.person(2)], "with {seats:?} and {is_back}");
        }
    }
}

#[test]
fn a_fallen_removal_is_told_once_if_very_many_later_removals_fall_with_it() {
    for (seats, is_back) in [([0, 0], false), ([0, 0], true), ([1, 3], false), ([1, 3], true)] {
        let (mesh, group) = a_side_falls(seats, 70, is_back);
        for member in 0..2 {
            let told = fell(&mesh, member, group, 4);
            assert_eq!(told, [mesh.person(2)], "with {seats:?} and {is_back}");
        }
    }
}

#[test]
fn it_is_not_told_again_of_each_seat_that_they_are_given_afterwards() {
    for is_back in [false, true] {
        let (mut mesh, group) = a_side_falls([1, 3], 70, is_back);
        (2..4).for_each(|holder| mesh.restart(holder, NodeFault::PowerLoss));
        for _ in 0..3 {
            reseat(&mut mesh, 0, group, 4, 1);
            mesh.run_for(secs(20));
        }
        assert_eq!(fell(&mesh, 1, group, 4), [mesh.person(2)]);
    }
}

/// Node 2 has its seat from the side that falls, and so on back. The rest know none of those joins.
#[test]
fn it_is_told_if_its_starter_is_gone_and_had_a_seat_that_no_member_has_heard_of() {
    let (mut mesh, group) = settled(5, 5);
    mesh.partition([0..2, 2..4, 4..5]);
    for (by, whom) in [(3, 2), (2, 3), (3, 2)] {
        reseat(&mut mesh, by, group, whom, 1);
        mesh.run_for(secs(5));
    }
    mesh.remove(2, group, 4);
    (2..4).for_each(|whom| _ = mesh.remove_for_cause(0, group, whom));
    mesh.run_for(secs(5));
    mesh.inflict(2, NodeFault::Destroy);
    mesh.partition([0..4, 4..5]);
    mesh.run_for(secs(30));
    assert_is_asked_about_4(&mesh, 1, group);
    assert_eq!(fell(&mesh, 1, group, 4), [mesh.person(2)], "nobody was told");
}

/// Node 3 took a removal from node 2 before it heard that node 2 was out. Node 5 joined after that,
/// so it can't vouch for the removal, and is the only one to hear of it before node 3 is gone.
#[test]
fn a_later_joiner_can_pass_on_what_an_earlier_member_took_from_someone_since_removed() {
    let (mut mesh, group) = settled(6, 5);
    mesh.partition([NodeSet::from([0, 1, 5]), NodeSet::from(2..5)]);
    mesh.remove_for_cause(0, group, 2);
    mesh.add(0, group, 5);
    mesh.remove(2, group, 4);
    mesh.run_for(secs(5));
    [2, 4].into_iter().for_each(|node| mesh.inflict(node, NodeFault::Destroy));
    mesh.partition([NodeSet::from(0..2), NodeSet::from([3, 5])]);
    mesh.run_for(secs(30));
    assert!(mesh.agree(group, [3, 5]) && !mesh.roster(5, group).contains(4));
    mesh.inflict(3, NodeFault::Destroy);

    mesh.heal();
    mesh.wait_for(secs(10), |mesh| mesh.agree(group, [0, 1, 5]));
    assert!(!mesh.roster(0, group).contains(4));
}

/// The same, but node 3 has been removed on the other side, so its signature is worth nothing there.
#[test]
fn a_later_joiner_gives_up_what_nobody_will_take_from_it_and_is_asked_about_the_removal() {
    let (mut mesh, group) = settled(6, 5);
    mesh.partition([NodeSet::from([0, 1, 5]), NodeSet::from(2..5)]);
    mesh.remove_for_cause(0, group, 2);
    mesh.add(0, group, 5);
    mesh.remove(2, group, 4);
    mesh.run_for(secs(5));
    [2, 4].into_iter().for_each(|node| mesh.inflict(node, NodeFault::Destroy));
    mesh.partition([NodeSet::from(0..2), NodeSet::from([3, 5])]);
    mesh.run_for(secs(30));
    assert!(!mesh.roster(5, group).contains(4));
    mesh.inflict(3, NodeFault::Destroy);
    mesh.remove_for_cause(0, group, 3);
    let removal = mesh.remove(5, group, 1);

    mesh.heal();
    mesh.wait_for(secs(10), |mesh| {
        mesh.agree(group, [0, 5]) && mesh.standing(1, group) == Some(Standing::Out)
    });
    assert_eq!(mesh.group(5, group).unwrap().questions, [mesh.person(4)]);
    assert_eq!(mesh.update(5, group, removal), UpdateState::Applied);
}

/// Six people meet in pairs. Node 4 is left holding updates that a later joiner can't pass on, with
/// its signature or without.
#[test]
fn a_member_does_not_sign_merges_without_end() {
    enum Step {
        Add,
        Remove,
        Meet,
    }
    use Step::*;
    let (mut mesh, group) = settled(6, 5);
    #[rustfmt::skip]
    let steps = [
        (4, Remove, 1), (2, Remove, 4), (3, Meet, 4), (3, Remove, 4), (0, Meet, 2), (2, Add, 5),
        (0, Remove, 3), (0, Add, 4), (4, Meet, 3), (5, Meet, 2), (0, Meet, 3), (5, Meet, 4),
        (3, Meet, 5), (4, Meet, 3),
    ];
    let apart = |mesh: &mut Script, pair: [NodeIndex; 2]| {
        let others = (0..6).filter(|it| !pair.contains(it)).map(|it| NodeSet::from([it]));
        mesh.partition(others.chain([NodeSet::from_iter(pair)]));
    };
    for (node, step, other) in steps {
        apart(&mut mesh, [node, if matches!(step, Meet) { other } else { node }]);
        match step {
            Add => _ = mesh.add(node, group, other),
            Remove => _ = mesh.remove_for_cause(node, group, other),
            Meet => mesh.run_for(secs(10)),
        }
        mesh.run_for(secs(1) / 10);
    }
    let rows = |mesh: &Script| (0..6).map(|node| mesh.disk(node).rows().len()).sum::<usize>();
    let before = rows(&mesh);
    mesh.run_for(secs(30));
    assert_eq!(rows(&mesh), before, "rows on all disks, after 30 s in which nobody did anything");
}

#[test]
fn a_leave_that_no_member_takes_is_not_called_refused_and_is_settled_once_one_does() {
    let (mut mesh, group) = settled(3, 3);
    mesh.partition([0..1, 1..3]);
    let leave = mesh.remove(0, group, 0);
    mesh.run_for(secs(10));
    let word = |mesh: &Script| (mesh.update(0, group, leave), is_settled(mesh, 0, group));
    assert_eq!(word(&mesh), (UpdateState::Applied, false));
    assert_eq!(mesh.standing(0, group), Some(Standing::Out));
    mesh.heal();
    mesh.converge(group, 1..3);
    assert_eq!(word(&mesh), (UpdateState::Applied, true));
}

#[test]
fn a_leavers_last_update_that_is_called_refused_is_not_applied_later() {
    let (mut mesh, group) = settled(4, 4);
    mesh.partition([0..1, 1..4]);
    let [removal, _] = [3, 0].map(|whom| mesh.remove(0, group, whom));
    mesh.run_for(secs(10));
    let first = mesh.update(0, group, removal);
    mesh.heal();
    mesh.converge(group, 1..3);
    let words = [first, mesh.update(0, group, removal)];
    assert_ne!(words, [LOST_SEAT, UpdateState::Applied], "it was called refused");
}

/// Nodes 3 and 4 are out of a side that has died, whose ledger knows node 0 by an older join.
#[test]
fn everyone_who_is_out_by_one_ledger_hears_what_was_refused_and_not_only_the_first() {
    let (mut mesh, group) = settled(5, 5);
    mesh.partition([0..2, 2..5]);
    [2, 3, 4, 0].into_iter().for_each(|whom| _ = mesh.remove_for_cause(1, group, whom));
    mesh.add(1, group, 0);
    let removals = [3, 4].map(|by| (by, mesh.remove(by, group, 1)));
    mesh.run_for(secs(10));
    mesh.remove(0, group, 1);
    (3..5).for_each(|whom| _ = mesh.remove(2, group, whom));
    mesh.run_for(secs(60));
    (1..3).for_each(|node| mesh.inflict(node, NodeFault::Destroy));

    mesh.partition([NodeSet::from([0, 3]), NodeSet::from([4])]);
    mesh.run_for(secs(60));
    mesh.heal();
    mesh.run_for(secs(60));
    assert_eq!(removals.map(|(by, id)| mesh.update(by, group, id)), [LOST_SEAT; 2]);
}

/// Nodes 0 and 1 never hold the removal, and those who do are put out before they can pass it on.
fn all_who_hold_a_removal_are_removed() -> (Script, GroupId) {
    let (mut mesh, group) = settled(5, 5);
    mesh.partition([0..2, 2..4, 4..5]);
    mesh.remove(2, group, 4);
    (2..4).for_each(|whom| _ = mesh.remove(0, group, whom));
    mesh.run_for(secs(5));
    assert!(mesh.node(2).unwrap().0.updates(group).unwrap()[0].settled);
    mesh.partition([0..4, 4..5]);
    mesh.run_for(secs(30));
    (mesh, group)
}

#[test]
fn a_settled_removal_outlasts_the_removal_of_all_who_hold_it() {
    let (mut mesh, group) = all_who_hold_a_removal_are_removed();
    for member in 0..2 {
        assert_eq!(
            mesh.group(member, group).unwrap().other_side.unwrap().removes,
            [mesh.person(4)]
        );
    }
    unite(&mut mesh, 1, group);
    mesh.converge(group, 0..2);
    assert!(!mesh.roster(0, group).contains(4), "the settled removal has fallen");
    assert_eq!(mesh.group(0, group).unwrap().other_side, None);
}

#[test]
fn a_member_who_is_asked_about_the_other_side_writes_nothing_to_those_whom_it_removed() {
    let (mut mesh, group) = all_who_hold_a_removal_are_removed();
    mesh.send(0, group, "secret");
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.run_for(secs(30));
    assert!(mesh.inbox(4, group).is_empty(), "the removed member has read it");
}

/// Node 3 has left, and has then taken a removal that overturns its join. Nobody else ever holds both.
#[test]
fn a_message_comes_from_someone_whose_join_is_overturned_in_the_only_ledger_that_names_them() {
    let (mut mesh, group) = settled(4, 3);
    mesh.partition([NodeSet::from([0, 3]), NodeSet::from(1..3)]);
    mesh.add(0, group, 3);
    mesh.run_for(secs(10));
    mesh.send(3, group, "from a guest");
    mesh.run_for(secs(5));
    mesh.inflict(0, NodeFault::Destroy);
    mesh.remove(3, group, 3);
    [0, 2, 1].into_iter().for_each(|whom| _ = mesh.remove(1, group, whom));
    mesh.run_for(secs(10));
    mesh.partition([NodeSet::from([1, 3]), NodeSet::from([2])]);
    mesh.run_for(secs(60));
    mesh.inflict(1, NodeFault::Destroy);

    mesh.heal();
    mesh.run_for(secs(120));
    assert_eq!(mesh.inbox(2, group), ["from a guest"]);
}

/// Node 5 holds what nobody will take from it, invites node 6 on top of that, and is gone.
#[test]
fn a_guest_is_told_that_its_join_was_refused_if_it_follows_what_nobody_will_take() {
    let (mut mesh, group) = settled(7, 5);
    mesh.partition([NodeSet::from([0, 1, 5]), NodeSet::from(2..5)]);
    mesh.remove_for_cause(0, group, 2);
    mesh.add(0, group, 5);
    mesh.remove(2, group, 4);
    mesh.run_for(secs(5));
    [2, 4].into_iter().for_each(|node| mesh.inflict(node, NodeFault::Destroy));
    mesh.partition([NodeSet::from(0..2), NodeSet::from([3, 5, 6])]);
    mesh.run_for(secs(30));
    mesh.inflict(3, NodeFault::Destroy);
    mesh.remove_for_cause(0, group, 3);
    mesh.add(5, group, 6);
    mesh.run_for(secs(10));
    mesh.inflict(5, NodeFault::Destroy);

    mesh.heal();
    mesh.run_for(secs(60));
    assert!(!mesh.roster(0, group).contains(6));
    assert_eq!(mesh.standing(6, group), Some(Standing::Refused));
}

fn is_settled(mesh: &Script, node: NodeIndex, group: GroupId) -> bool {
    mesh.node(node).unwrap().0.updates(group).unwrap().last().unwrap().settled
}

#[test]
fn a_removal_is_not_settled_until_its_witness_has_synced_it() {
    let (mut mesh, group) = settled_on(Script::start_on_slow_disks(4, secs(3)), 4);
    mesh.partition([0..2, 2..4]);
    mesh.run_for(secs(20));
    mesh.remove(0, group, 3);
    mesh.wait_for(secs(60), |mesh| is_settled(mesh, 0, group));
    mesh.inflict(0, NodeFault::Destroy);
    mesh.restart(1, NodeFault::PowerLoss);
    mesh.heal();
    mesh.run_for(secs(30));
    assert_eq!(mesh.standing(3, group), Some(Standing::Out));
}

#[test]
fn the_removal_of_the_last_other_member_is_settled_only_once_a_later_one_holds_it() {
    let (mut mesh, group) = settled(3, 2);
    mesh.inflict(1, NodeFault::Kill);
    let removal = mesh.remove(0, group, 1);
    mesh.run_for(secs(30));
    assert_eq!(mesh.update(0, group, removal), UpdateState::Applied);
    assert!(!is_settled(&mesh, 0, group));

    mesh.add(0, group, 2);
    mesh.run_for(secs(10));
    assert!(mesh.node(0).unwrap().0.updates(group).unwrap().iter().all(|it| it.settled));
}

#[test]
fn removals_by_someone_who_was_being_removed_are_not_told_again_at_a_later_invitation() {
    check_told_only_once(Script::remove);
}

#[test]
fn several_fallen_removals_of_one_person_are_told_only_once() {
    check_told_only_once(Script::remove_for_cause);
}

fn check_told_only_once(remove: Remove) {
    let (mut mesh, group) = settled(4, 4);
    mesh.partition([0..2, 2..4]);
    remove(&mut mesh, 0, group, 3);
    for _ in 0..3 {
        mesh.remove(3, group, 2);
        mesh.run_for(secs(5));
        mesh.add(3, group, 2);
        mesh.run_for(secs(5));
    }
    mesh.remove(3, group, 2);
    mesh.heal();
    mesh.run_for(secs(60));
    let told = |mesh: &Script| {
        mesh.events(1, group).iter().filter(|it| matches!(it, Happening::RemovalFell(_))).count()
    };
    let before = told(&mesh);
    mesh.remove(0, group, 2);
    mesh.run_for(secs(10));
    mesh.add(0, group, 2);
    mesh.run_for(secs(60));
    assert_eq!(told(&mesh), before, "it is told again");
}

#[test]
fn someone_who_is_out_is_told_of_a_removal_that_only_a_summary_shows() {
    let (mut mesh, group) = settled(4, 4);
    mesh.remove(0, group, 3);
    mesh.run_for(secs(5));
    mesh.inflict(3, NodeFault::Kill);
    mesh.remove(0, group, 2);
    mesh.inflict(2, NodeFault::Destroy);
    for count in 0..1200 {
        mesh.command(0, |node, now| node.rename(now, group, &format!("name {count}")));
        mesh.run_for(secs(1) / 20);
    }
    mesh.inflict(3, NodeFault::Start);
    mesh.wait_for(secs(600), |mesh| mesh.group(3, group).unwrap().members.len() == 2);
    let told = mesh.events(3, group).into_iter().filter_map(|it| match it {
        Happening::Seat(it) if it.person == mesh.person(2) => Some((it.state, it.by)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(told), [(SeatState::Removed, PersonId::default())]);
}

/// Node 3 has heard of the first removal, and node 2 of the second. Node 0 could say which is right.
#[test]
fn a_guest_whose_join_was_overturned_is_back_although_the_only_witness_is_gone() {
    let (mut mesh, group) = settled(4, 3);
    mesh.partition([0..1, 1..2, 2..4]);
    mesh.add(2, group, 3);
    mesh.remove_for_cause(1, group, 2);
    mesh.remove_for_cause(0, group, 1);
    mesh.wait_for(secs(10), |mesh| mesh.agree(group, 2..4));
    mesh.partition([[0, 2], [1, 3]]);
    mesh.wait_for(secs(60), |mesh| {
        mesh.standing(3, group) == Some(Standing::Out) && !mesh.roster(2, group).contains(1)
    });
    (0..2).for_each(|node| mesh.inflict(node, NodeFault::Destroy));
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| mesh.agree(group, 2..4));
    assert_eq!(mesh.group(3, group).unwrap().questions, [mesh.person(2)]);
}

#[test]
fn whoever_is_told_of_a_members_fallen_removal_is_asked_before_writing_to_that_person() {
    let (mesh, group) = a_side_falls([1, 3], 0, true);
    assert_eq!(fell(&mesh, 1, group, 4), [mesh.person(2)]);
    assert!(mesh.group(1, group).unwrap().questions.contains(&mesh.person(4)), "it is not asked");
}

/// Node 3 would take neither removal by node 2, and node 2 has given them up. Nodes 0 and 1, who
/// could say which side is right, are gone.
#[test]
fn someone_whose_removal_the_only_members_in_reach_refuse_takes_their_seat_again() {
    let (mut mesh, group) = ring_of_removals(Script::remove_for_cause);
    mesh.wait_for(secs(10), |mesh| mesh.agree(group, 3..5));
    assert_eq!(mesh.group(4, group).unwrap().questions, [mesh.person(3)]);
}

/// Node 2's side falls. It first meets node 5, who has only just joined and has no past to give, and so
/// starts over from a summary. There node 4's first seat has ended too, but by node 0's removal.
fn a_starter_comes_back_at_a_summary() -> (Script, GroupId, UpdateId) {
    let (mut mesh, group) = settled(6, 5);
    mesh.partition([NodeSet::from([0, 1, 5]), NodeSet::from(2..4), NodeSet::from([4])]);
    let removal = mesh.remove(2, group, 4);
    mesh.run_for(secs(5));
    mesh.remove(3, group, 2);
    (2..4).for_each(|whom| _ = mesh.remove_for_cause(0, group, whom));
    reseat(&mut mesh, 0, group, 4, 1);
    for count in 0..450 {
        mesh.command(0, |node, now| node.rename(now, group, &format!("name {count}")));
        mesh.run_for(secs(1) / 5);
    }
    [2, 5].into_iter().for_each(|guest| _ = mesh.add(0, group, guest));
    let has_joined = (0..10_000).any(|_| {
        mesh.run_for(secs(1) / 1000);
        mesh.standing(5, group) == Some(Standing::Member)
    });
    assert!(has_joined);
    mesh.partition([vec![0, 1], vec![2, 5], vec![3], vec![4]].map(NodeSet::from_iter));
    mesh.wait_for(secs(120), |mesh| mesh.agree(group, [2, 5]));
    (mesh, group, removal)
}

#[test]
fn a_fallen_removal_is_not_called_applied_by_a_starter_who_came_back_at_a_summary() {
    let (mut mesh, group, removal) = a_starter_comes_back_at_a_summary();
    mesh.heal();
    mesh.run_for(secs(120));
    assert!(mesh.agree(group, [0, 1, 2, 4, 5]) && mesh.roster(2, group).contains(4));
    assert!(mesh.group(2, group).unwrap().questions.contains(&mesh.person(4)));
    let word = mesh.update(2, group, removal);
    assert_eq!(word, UpdateState::Refused(Refusal::StarterLostSeat));
    assert_eq!(fell(&mesh, 1, group, 4), [mesh.person(2)]);
}

#[test]
fn a_fallen_removal_is_not_called_applied_before_the_past_has_come() {
    let (mesh, group, removal) = a_starter_comes_back_at_a_summary();
    assert!(mesh.roster(2, group).contains(4));
    assert_ne!(mesh.update(2, group, removal), UpdateState::Applied, "it is called applied");
}

#[test]
fn a_removed_starters_update_that_is_called_refused_is_not_applied_later() {
    let (mut mesh, group) = settled(4, 3);
    (2..4).for_each(|node| mesh.inflict(node, NodeFault::Kill));
    for node in 0..2 {
        mesh.restart(node, NodeFault::Wipe);
        mesh.wait_for(secs(30), |mesh| mesh.standing(node, group) == Some(Standing::Joining));
    }
    let join = mesh.add(0, group, 3);
    mesh.run_for(secs(1) / 2);
    mesh.remove(1, group, 0);
    mesh.wait_for(secs(10), |mesh| mesh.standing(0, group) == Some(Standing::Out));
    mesh.inflict(1, NodeFault::Kill);
    mesh.run_for(secs(10));
    let first = mesh.update(0, group, join);
    (1..4).for_each(|node| mesh.inflict(node, NodeFault::Start));
    mesh.run_for(secs(120));
    let is_in = mesh.roster(2, group).contains(3);
    assert!(first != LOST_SEAT || !is_in, "it was called refused");
}

#[test]
#[should_panic(expected = "it was called refused")]
fn known_issue_an_update_that_its_starters_remover_had_not_seen_is_not_refused_and_then_applied() {
    let (mut mesh, group) = settled(5, 5);
    mesh.partition([0..1, 1..2, 2..5]);
    let removal = mesh.remove(0, group, 4);
    mesh.remove(1, group, 0);
    mesh.run_for(secs(5));
    mesh.partition([0..2, 2..5]);
    mesh.wait_for(secs(30), |mesh| mesh.standing(0, group) == Some(Standing::Out));
    mesh.inflict(1, NodeFault::Kill);
    mesh.run_for(secs(10));
    let first = mesh.update(0, group, removal);
    mesh.heal();
    mesh.run_for(secs(60));
    let words = [first, mesh.update(0, group, removal)];
    assert_ne!(words, [LOST_SEAT, UpdateState::Applied], "it was called refused");
}
