//! A ledger is summarised while members are away, apart or new.

use tidewater_core::{
    GroupId,
    api::{Happening, Standing, UpdateState},
};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::secs;

/// `by` adds and removes `guest` this many times, and so makes about as many summaries.
fn churn(mesh: &mut Script, by: NodeIndex, group: GroupId, guest: NodeIndex, count: usize) {
    for _ in 0..count {
        mesh.add(by, group, guest);
        mesh.run_for(secs(1));
        mesh.remove(by, group, guest);
        mesh.run_for(secs(1));
    }
}

#[test]
fn a_member_who_was_away_across_many_summaries_rejoins_and_is_shown_all_that_it_missed() {
    let mut mesh = Script::start_summarising(5, 2);
    let group = mesh.create_group(0..4);
    mesh.inflict(2, NodeFault::Kill);
    mesh.send(3, group, "from one who goes");
    mesh.run_for(secs(5));
    mesh.remove(0, group, 3);
    churn(&mut mesh, 0, group, 4, 20);
    mesh.send(1, group, "much later");
    mesh.restart(0, NodeFault::PowerLoss);
    mesh.inflict(2, NodeFault::Start);
    mesh.converge(group, 0..3);
    assert_eq!(mesh.inbox(2, group).len(), 2);
    let is_marked = |what: &Happening| what.message().is_some_and(|it| it.after_removal);
    assert!(!mesh.events(2, group).iter().any(is_marked));
}

#[test]
fn someone_who_was_removed_while_away_is_still_owed_their_messages_many_summaries_later() {
    let mut mesh = Script::start_summarising(5, 2);
    let group = mesh.create_group(0..4);
    mesh.inflict(3, NodeFault::Kill);
    mesh.send(1, group, "owed");
    mesh.run_for(secs(5));
    let removal = mesh.remove(0, group, 3);
    churn(&mut mesh, 0, group, 4, 20);
    mesh.send(1, group, "not owed");
    mesh.inflict(3, NodeFault::Start);
    mesh.run_for(secs(10));
    assert_eq!(
        (mesh.inbox(3, group), mesh.standing(3, group)),
        (vec!["owed".into()], Some(Standing::Out))
    );
    assert_eq!(mesh.update(0, group, removal), UpdateState::Applied);
}

#[test]
fn someone_removed_who_has_refreshed_and_been_wiped_is_owed_their_messages_though_the_summary_only_counts_them()
 {
    let mut mesh = Script::start_summarising(5, 2);
    let group = mesh.create_group(0..4);
    mesh.commit(3, group, 1);
    mesh.inflict(3, NodeFault::Wipe);
    mesh.send(1, group, "owed");
    mesh.run_for(secs(5));
    mesh.remove(0, group, 3);
    churn(&mut mesh, 0, group, 4, 4);
    mesh.inflict(3, NodeFault::Start);
    mesh.wait_for(secs(30), |mesh| mesh.inbox(3, group) == ["owed"]);
}

#[test]
fn removals_on_both_sides_of_a_split_stand_although_both_sides_summarised_and_took_in_joiners() {
    let mut mesh = Script::start_summarising(10, 2);
    let group = mesh.create_group(0..6);
    mesh.partition(
        [vec![0, 1, 2, 6, 8], vec![3, 4, 5, 7, 9]]
            .map(tidewater_drill::scenario::NodeSet::from_iter),
    );
    let removals = [mesh.remove(0, group, 5), mesh.remove(3, group, 2)];
    for (by, guest, joiner) in [(0, 8, 6), (3, 9, 7)] {
        churn(&mut mesh, by, group, guest, 6);
        mesh.add(by, group, joiner);
    }
    mesh.run_for(secs(10));
    mesh.heal();
    mesh.converge(group, [0, 1, 3, 4, 6, 7]);
    assert_eq!(mesh.update(0, group, removals[0]), UpdateState::Applied);
    assert_eq!(mesh.update(3, group, removals[1]), UpdateState::Applied);
}

#[test]
fn the_word_on_a_join_changes_if_it_is_overturned_many_summaries_later() {
    let mut mesh = Script::start_summarising(6, 2);
    let group = mesh.create_group(0..4);
    mesh.partition(
        [vec![0, 1, 4, 5], vec![2, 3]].map(tidewater_drill::scenario::NodeSet::from_iter),
    );
    mesh.remove(2, group, 1);
    let join = mesh.add(1, group, 4);
    mesh.run_for(secs(5));
    churn(&mut mesh, 0, group, 5, 8);
    mesh.restart(1, NodeFault::Kill);
    mesh.run_for(secs(5));
    assert_eq!(mesh.update(1, group, join), UpdateState::Applied);
    mesh.heal();
    mesh.converge(group, [0, 2, 3]);
    assert!(matches!(mesh.update(1, group, join), UpdateState::Refused(_)));
}

#[test]
fn a_removal_reaches_a_group_in_which_nobody_is_left_who_has_the_history() {
    let mut mesh = Script::start_summarising(5, 2);
    let group = mesh.create_group(0..3);
    mesh.inflict(2, NodeFault::Kill);
    mesh.partition([vec![0, 3, 4], vec![1, 2]].map(tidewater_drill::scenario::NodeSet::from_iter));
    mesh.remove(1, group, 2);
    churn(&mut mesh, 0, group, 4, 4);
    mesh.inflict(4, NodeFault::Destroy);
    mesh.add(0, group, 3);
    // It is lost before the joiner has fetched the past.
    mesh.wait_for(secs(10), |mesh| mesh.group(3, group).is_some());
    mesh.inflict(0, NodeFault::Destroy);
    mesh.run_for(secs(10));
    mesh.heal();
    mesh.wait_for(secs(30), |mesh| mesh.roster(3, group) == [0, 1, 3].into());

    // It can't check what has become of the group, so the way back is a new invitation.
    assert!(!mesh.agree(group, [1, 3]));
    mesh.remove(3, group, 1);
    mesh.remove(1, group, 1);
    mesh.add(3, group, 1);
    mesh.wait_for(secs(30), |mesh| mesh.agree(group, [1, 3]));
}

#[test]
fn a_member_is_told_that_nobody_in_reach_has_what_it_missed_until_someone_comes_who_has() {
    let mut mesh = Script::start_summarising(5, 2);
    let group = mesh.create_group(0..2);
    mesh.inflict(1, NodeFault::Kill);
    churn(&mut mesh, 0, group, 4, 4);
    mesh.inflict(4, NodeFault::Destroy);
    mesh.add(0, group, 3);
    // It is off before the joiner has fetched the past.
    mesh.wait_for(secs(10), |mesh| mesh.group(3, group).is_some());
    mesh.inflict(0, NodeFault::Kill);
    mesh.run_for(secs(10));
    mesh.inflict(1, NodeFault::Start);
    mesh.wait_for(secs(60), |mesh| mesh.standing(1, group) == Some(Standing::Stranded));
    mesh.run_for(secs(600));
    assert_eq!(mesh.events(1, group).last(), Some(&Happening::Standing(Standing::Stranded)));
    assert_eq!(mesh.standing(3, group), Some(Standing::Member));

    mesh.inflict(0, NodeFault::Start);
    mesh.converge(group, [0, 1, 3]);
    assert_eq!(mesh.standing(1, group), Some(Standing::Member));
}

/// No member whom it knew is left, and each who came since began at a summary that it has not seen.
#[test]
fn a_member_who_was_away_while_everyone_was_replaced_twice_gets_back_through_those_who_left() {
    let mut mesh = Script::start_summarising(8, 2);
    let group = mesh.create_group(0..3);
    mesh.inflict(0, NodeFault::Kill);
    for (old, new) in [([1, 2], [3, 4]), ([3, 4], [5, 6])] {
        mesh.send(old[1], group, &format!("from {}", old[1]));
        churn(&mut mesh, old[0], group, 7, 6);
        for (old, new) in old.into_iter().zip(new) {
            mesh.add(old, group, new);
            mesh.run_for(secs(10));
            mesh.remove(new, group, old);
            mesh.run_for(secs(10));
        }
    }
    churn(&mut mesh, 5, group, 7, 6);
    mesh.inflict(7, NodeFault::Destroy);
    mesh.send(6, group, "from 6");
    mesh.run_for(secs(600));
    mesh.inflict(0, NodeFault::Start);
    mesh.converge(group, [0, 5, 6]);
    mesh.wait_for(secs(30), |mesh| mesh.inbox(0, group).len() == 3);
}
