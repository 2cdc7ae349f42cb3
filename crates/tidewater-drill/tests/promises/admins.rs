//! A group in which only admins add and remove.

use std::collections::BTreeSet;

use tidewater_core::{
    GroupId,
    api::{Error, Happening, Refusal, Standing, UpdateState},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{secs, settled};

pub fn choose(mesh: &mut Script, by: NodeIndex, group: GroupId, admins: &[NodeIndex]) {
    let admins: Vec<_> = admins.iter().map(|&node| mesh.person(node)).collect();
    mesh.command(by, |node, now| node.choose_admins(now, group, &admins));
}

fn admins(mesh: &Script, node: NodeIndex, group: GroupId) -> usize {
    mesh.group(node, group).unwrap().authority.admins.len()
}

/// Four members, of whom the first is the admin, and someone else.
fn ruled() -> (Script, GroupId) {
    let mut mesh = Script::start_summarising(5, 2);
    let group = mesh.create_group(0..4);
    choose(&mut mesh, 0, group, &[0]);
    mesh.converge(group, 0..4);
    (mesh, group)
}

#[test]
fn a_member_is_refused_and_an_admin_is_not_and_a_joiner_learns_who_they_are() {
    let (mut mesh, group) = ruled();
    let (card, [me, other]) = (mesh.card(4), [1, 2].map(|node| mesh.person(node)));
    let errors = mesh.call(1, |node, now| {
        let (added, removed) = (node.add(now, group, &[card]), node.remove(now, group, other));
        [added.err(), removed.err(), node.choose_admins(now, group, &[me]).err()]
    });
    assert!(errors.unwrap().iter().all(|error| *error == Some(Error::NotAnAdmin)));
    mesh.remove(3, group, 3);
    mesh.remove(0, group, 2);
    mesh.run_for(secs(2));
    mesh.add(0, group, 4);
    mesh.converge(group, [0, 1, 4]);
    assert_eq!(mesh.group(4, group).unwrap().authority.admins, [mesh.person(0)]);
}

#[test]
fn a_removal_beside_the_choice_stands_if_another_member_took_it_and_is_refused_if_none_did() {
    for (cut_off, word) in
        [(2..4, UpdateState::Applied), (3..4, UpdateState::Refused(Refusal::NotAnAdmin))]
    {
        let mut mesh = Script::start(4);
        let group = mesh.create_group(0..4);
        mesh.partition([0..cut_off.start, cut_off]);
        choose(&mut mesh, 0, group, &[0]);
        let removal = mesh.remove(3, group, 1);
        mesh.run_for(secs(10));
        mesh.heal();
        let stays = |&node: &NodeIndex| node != 1 || word != UpdateState::Applied;
        mesh.converge(group, (0..4).filter(stays).collect::<tidewater_drill::scenario::NodeSet>());
        assert_eq!(mesh.update(3, group, removal), word);
    }
}

#[test]
fn a_group_whose_only_admin_is_destroyed_has_another_an_hour_after_a_claim() {
    let (mut mesh, group) = ruled();
    mesh.inflict(0, NodeFault::Destroy);
    mesh.inflict(3, NodeFault::Kill);
    mesh.command(1, |node, now| node.claim_admin(now, group));
    mesh.run_for(secs(3590));
    assert_eq!(admins(&mesh, 1, group), 1);
    mesh.wait_for(secs(40), |mesh| admins(mesh, 2, group) == 2);
    mesh.remove(1, group, 0);
    mesh.inflict(3, NodeFault::Start);
    mesh.converge(group, 1..4);
}

/// The others have only just started, and so have not seen the claim last.
#[test]
fn a_group_whose_other_members_were_off_for_the_hour_of_a_claim_gets_an_admin() {
    let (mut mesh, group) = ruled();
    mesh.inflict(0, NodeFault::Destroy);
    (2..4).for_each(|node| mesh.inflict(node, NodeFault::Kill));
    mesh.command(1, |node, now| node.claim_admin(now, group));
    mesh.run_for(secs(3700));
    (2..4).for_each(|node| mesh.inflict(node, NodeFault::Start));
    mesh.run_for(secs(10));
    assert!(mesh.agree(group, 1..4));
    mesh.run_for(secs(3700));
    assert!((1..4).all(|node| admins(&mesh, node, group) == 2));
}

#[test]
fn a_claim_comes_to_nothing_while_an_admin_is_in_reach_or_if_its_maker_was_alone() {
    for is_alone in [false, true] {
        let (mut mesh, group) = ruled();
        is_alone.then(|| mesh.partition([0..3, 3..4]));
        mesh.command(3, |node, now| node.claim_admin(now, group));
        mesh.run_for(secs(3700));
        mesh.heal();
        mesh.converge(group, 0..4);
        for node in 0..4 {
            let authority = mesh.group(node, group).unwrap().authority;
            assert_eq!((authority.admins.len(), authority.claimant), (1, None));
        }
    }
}

#[test]
fn a_claim_is_shown_also_to_those_who_get_it_together_with_its_answer() {
    let (mut mesh, group) = ruled();
    mesh.partition([[0, 3], [1, 2]]);
    mesh.command(3, |node, now| node.claim_admin(now, group));
    mesh.run_for(secs(10));
    mesh.heal();
    mesh.run_for(secs(10));
    for node in 0..4 {
        let is_claimed = |what| match what {
            Happening::Authority(authority) => Some(authority.claimant.is_some()),
            _ => None,
        };
        let shown: Vec<_> = mesh.events(node, group).into_iter().filter_map(is_claimed).collect();
        assert_eq!(shown, [false, true, false], "node {node}");
    }
}

#[test]
fn a_guest_whose_join_came_too_late_is_told_so_and_is_a_member_once_an_admin_adds_it() {
    let mut mesh = Script::start(4);
    let group = mesh.create_group(0..3);
    mesh.partition([0..2, 2..4]);
    choose(&mut mesh, 0, group, &[0]);
    let join = mesh.add(2, group, 3);
    mesh.run_for(secs(10));
    mesh.heal();
    mesh.converge(group, 0..3);
    assert_eq!(mesh.update(2, group, join), UpdateState::Refused(Refusal::NotAnAdmin));
    mesh.run_for(secs(60));
    assert_eq!(mesh.standing(3, group), Some(Standing::Refused));
    assert!(mesh.events(3, group).contains(&Happening::Standing(Standing::Refused)));
    mesh.send(0, group, "not for the guest");
    mesh.send(3, group, "hello?");
    mesh.run_for(secs(30));
    let is_marked = |what: &Happening| what.message().is_some_and(|it| it.after_removal);
    assert!(mesh.inbox(3, group).is_empty() && mesh.events(0, group).iter().any(is_marked));

    mesh.add(0, group, 3);
    mesh.converge(group, 0..4);
    assert_eq!(mesh.standing(3, group), Some(Standing::Member));
}

/// To the admin, two who were cut off from its choice are just like two who say that they were.
#[test]
fn what_two_members_do_without_an_admin_is_shown_as_that_and_the_admin_can_put_an_end_to_it() {
    let mut mesh = Script::start(5);
    let group = mesh.create_group(0..4);
    mesh.partition([0..2, 2..5]);
    choose(&mut mesh, 0, group, &[0]);
    mesh.add(2, group, 4);
    mesh.remove(3, group, 1);
    mesh.run_for(secs(10));
    mesh.heal();
    mesh.converge(group, [0, 2, 3, 4]);
    mesh.run_for(secs(60));
    assert!(!mesh.events(4, group).contains(&Happening::Standing(Standing::Refused)));

    mesh.remove(0, group, 4);
    mesh.remove(0, group, 3);
    mesh.add(0, group, 1);
    mesh.converge(group, 0..3);
    let events = mesh.events(0, group);
    let marked = events.iter().filter_map(|what| match what {
        Happening::Seat(it) if it.is_without_admin => Some((it.by, it.person)),
        _ => None,
    });
    let deeds = [(2, 4), (3, 1)].map(|(by, whom)| (mesh.person(by), mesh.person(whom)));
    assert_eq!(BTreeSet::from_iter(marked), deeds.into());
}

/// Node 1 invites node 3 before it hears of the admins. If `guest_acts`, node 3 renames the group.
fn invites_beside_admins(guest_acts: bool) {
    let (mut mesh, group) = settled(4, 3);
    mesh.partition([NodeSet::from([0, 2]), NodeSet::from([1, 3])]);
    let admin = mesh.person(0);
    mesh.command(0, |node, now| node.choose_admins(now, group, &[admin]));
    mesh.add(1, group, 3);
    mesh.run_for(secs(10));
    if guest_acts {
        mesh.command(3, |node, now| node.rename(now, group, "north camp"));
    }
    mesh.run_for(secs(5));

    mesh.heal();
    mesh.run_for(secs(300));
    let heads = [0, 1, 2].map(|node| mesh.epoch(node, group).map(|epoch| epoch.id));
    assert!(mesh.agree(group, 0..3), "{heads:?}, and node 1 is {:?}", mesh.standing(1, group));
}

#[test]
fn members_agree_after_a_join_beside_the_choice_of_admins() {
    invites_beside_admins(false);
}

#[test]
fn members_agree_after_a_join_beside_the_choice_of_admins_whose_guest_has_made_an_update() {
    invites_beside_admins(true);
}

/// Node 1 invites node 3 and removes node 0, who has meanwhile become the only admin. So by node 3's
/// own ledger there are no admins, and nothing is wrong with its join.
#[test]
fn a_guest_is_told_that_its_join_was_refused_although_what_was_refused_unmakes_the_admins() {
    let (mut mesh, group) = settled(4, 3);
    mesh.partition([NodeSet::from([0, 2]), NodeSet::from([1, 3])]);
    choose(&mut mesh, 0, group, &[0]);
    mesh.add(1, group, 3);
    mesh.remove(1, group, 0);
    mesh.run_for(secs(10));
    mesh.heal();
    mesh.run_for(secs(30));
    assert!(mesh.agree(group, 0..3));
    assert_eq!(mesh.standing(3, group), Some(Standing::Refused));
}

/// The same, but node 3 hears of its refusal from node 2, who is lost before the admin adds it.
#[test]
fn a_guest_is_refused_no_more_once_an_admin_has_added_it_although_whoever_refused_it_is_gone() {
    let (mut mesh, group) = settled(4, 3);
    mesh.partition([NodeSet::from([0, 2]), NodeSet::from([1, 3])]);
    choose(&mut mesh, 0, group, &[0]);
    mesh.add(1, group, 3);
    mesh.remove(1, group, 0);
    mesh.run_for(secs(10));
    mesh.partition([0..1, 1..4]);
    mesh.wait_for(secs(30), |mesh| mesh.standing(3, group) == Some(Standing::Refused));
    mesh.run_for(secs(30));
    mesh.inflict(2, NodeFault::Destroy);
    mesh.run_for(secs(30));
    assert_eq!(mesh.standing(3, group), Some(Standing::Refused));
    mesh.heal();
    mesh.add(0, group, 3);
    mesh.wait_for(secs(30), |mesh| mesh.agree(group, [0, 1, 3]));
    mesh.wait_for(secs(10), |mesh| mesh.standing(3, group) == Some(Standing::Member));
    mesh.run_for(secs(30));
    assert!(mesh.agree(group, [0, 1, 3]));
    assert_eq!(mesh.standing(0, group), Some(Standing::Member));
}

/// Node 3 still holds node 1's removal of the admin, which nobody else would take.
#[test]
fn an_admin_who_invites_a_refused_guest_is_not_put_out_by_what_it_had_refused() {
    for is_removal_first in [false, true] {
        let (mut mesh, group) = settled(4, 3);
        mesh.partition([NodeSet::from([0, 2]), NodeSet::from([1, 3])]);
        choose(&mut mesh, 0, group, &[0]);
        is_removal_first.then(|| mesh.remove(1, group, 0));
        mesh.add(1, group, 3);
        (!is_removal_first).then(|| mesh.remove(1, group, 0));
        mesh.run_for(secs(10));
        mesh.partition([0..1, 1..4]);
        mesh.wait_for(secs(30), |mesh| mesh.standing(3, group) == Some(Standing::Refused));
        mesh.heal();
        mesh.run_for(secs(30));
        mesh.add(0, group, 3);
        mesh.converge(group, 0..4);
        mesh.run_for(secs(30));
        mesh.converge(group, 0..4);
        assert_eq!(mesh.standing(3, group), Some(Standing::Member));
    }
}

/// Node 1 is cut off, and has not heard that node 0 has made itself the admin.
fn chosen_behind_its_back(members: u32) -> (Script, GroupId) {
    let (mut mesh, group) = settled(5, members);
    mesh.partition([NodeSet::from([0, 2, 3]), NodeSet::from([1, 4])]);
    choose(&mut mesh, 0, group, &[0]);
    mesh.run_for(secs(5));
    (mesh, group)
}

#[test]
fn a_leave_holds_and_a_name_falls_though_both_follow_an_update_that_only_an_admin_may_make() {
    for (invites, leaves) in [(true, true), (false, true), (true, false), (false, false)] {
        let (mut mesh, group) = chosen_behind_its_back(4);
        _ = if invites { mesh.add(1, group, 4) } else { mesh.remove(1, group, 2) };
        mesh.run_for(secs(5));
        mesh.command(1, |node, now| node.rename(now, group, "boats"));
        let leave = leaves.then(|| mesh.remove(1, group, 1));
        mesh.run_for(secs(10));

        mesh.heal();
        mesh.converge(group, NodeSet::from_iter((0..4).filter(|&it| it != 1 || !leaves)));
        for node in (0..4).filter(|&it| it != 1 || !leaves) {
            assert_eq!(mesh.group(node, group).unwrap().name, "test");
        }
        if let Some(leave) = leave {
            assert_eq!(mesh.standing(1, group), Some(Standing::Out));
            assert_eq!(mesh.update(1, group, leave), UpdateState::Applied);
            mesh.add(0, group, 1);
            mesh.converge(group, 0..4);
        }
    }
}

#[test]
fn someone_who_removed_everyone_while_they_chose_admins_is_one_group_with_them_once_an_admin_says_so()
 {
    let (mut mesh, group) = chosen_behind_its_back(3);
    [0, 2].into_iter().for_each(|whom| _ = mesh.remove(1, group, whom));
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.run_for(secs(30));
    assert_eq!(crate::unite(&mut mesh, 0, group).authors, [mesh.person(1)]);
    mesh.run_for(secs(10));
    let seated = (0..3).filter(|&node| mesh.standing(node, group) != Some(Standing::Out));
    assert!(mesh.agree(group, NodeSet::from_iter(seated)), "they are two groups");
}

#[test]
fn a_claim_gains_nothing_by_an_old_one_whose_maker_has_left() {
    let (mut mesh, group) = ruled();
    mesh.inflict(0, NodeFault::Kill);
    mesh.command(2, |node, now| node.claim_admin(now, group));
    mesh.run_for(secs(5));
    mesh.remove(2, group, 2);
    mesh.run_for(secs(5));
    mesh.inflict(0, NodeFault::Start);
    mesh.run_for(secs(3700));
    mesh.command(3, |node, now| node.claim_admin(now, group));
    mesh.run_for(secs(30));
    assert_eq!([0, 1, 3].map(|node| admins(&mesh, node, group)), [1; 3]);
}

#[test]
fn a_second_claimant_waits_a_whole_hour_and_no_longer_for_asking_twice() {
    let (mut mesh, group) = ruled();
    mesh.inflict(0, NodeFault::Destroy);
    for claimant in [1, 2, 2] {
        mesh.command(claimant, |node, now| node.claim_admin(now, group));
        mesh.run_for(secs(1790));
        assert_eq!(admins(&mesh, 3, group), 1);
    }
    mesh.wait_for(secs(40), |mesh| admins(mesh, 3, group) == 2);
}

/// Node 0 unmakes node 1, while node 2, who is junior to both, makes node 3 an admin.
fn chosen_on_both_sides(longer: NodeIndex) -> (Script, GroupId) {
    let (mut mesh, group) = settled(5, 2);
    (2..5).for_each(|guest| _ = mesh.add(0, group, guest));
    choose(&mut mesh, 0, group, &[0, 1, 2]);
    mesh.run_for(secs(10));
    mesh.partition([NodeSet::from([0, 1, 4]), NodeSet::from(2..4)]);
    mesh.command(longer, |node, now| node.rename(now, group, "one update more"));
    choose(&mut mesh, 0, group, &[0, 2]);
    choose(&mut mesh, 2, group, &[0, 1, 2, 3]);
    mesh.run_for(secs(10));
    (mesh, group)
}

#[test]
fn choices_of_admins_on_two_sides_of_a_split_both_hold() {
    for longer in [0, 2] {
        let (mut mesh, group) = chosen_on_both_sides(longer);
        let check = |mesh: &mut Script, chosen: &[NodeIndex]| {
            mesh.run_for(secs(10));
            let chosen = Vec::from_iter(chosen.iter().map(|&it| mesh.person(it)));
            (0..5)
                .for_each(|it| assert_eq!(mesh.group(it, group).unwrap().authority.admins, chosen));
        };
        mesh.heal();
        check(&mut mesh, &[0, 2, 3]);
        choose(&mut mesh, 0, group, &[0, 1]);
        check(&mut mesh, &[0, 1]);
    }
}

#[test]
fn an_admin_who_was_unmade_removes_nobody_while_no_senior_one_is_there_to_say_it_again() {
    let (mut mesh, group) = chosen_on_both_sides(2);
    mesh.inflict(0, NodeFault::Kill);
    mesh.heal();
    mesh.run_for(secs(20));
    let senior = mesh.person(0);
    let error = crate::refusal(&mut mesh, 1, |node, now| node.remove(now, group, senior));
    assert_eq!(error, Error::NotAnAdmin);
}

#[test]
fn an_admin_from_before_the_group_was_opened_is_none_when_it_is_closed_again() {
    let (mut mesh, group) = settled(3, 3);
    for chosen in [&[0, 1][..], &[], &[0]] {
        choose(&mut mesh, 0, group, chosen);
        mesh.run_for(secs(5));
        assert_eq!(admins(&mesh, 2, group), chosen.len());
    }
}

#[test]
fn an_unmade_admin_who_is_the_only_one_left_can_still_remove() {
    let (mut mesh, group) = settled(4, 2);
    (2..4).for_each(|guest| _ = mesh.add(0, group, guest));
    choose(&mut mesh, 0, group, &[0, 1, 2]);
    mesh.run_for(secs(10));
    mesh.partition([[0, 3], [1, 2]]);
    choose(&mut mesh, 0, group, &[0, 2]);
    mesh.remove(0, group, 0);
    mesh.command(1, |node, now| node.rename(now, group, "one update more"));
    choose(&mut mesh, 1, group, &[0, 1]);
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.run_for(secs(10));
    mesh.remove(1, group, 3);
    mesh.converge(group, 1..3);
}

#[test]
fn an_admin_whom_a_new_admin_made_in_a_split_is_one_after_the_heal() {
    let (mut mesh, group) = settled(5, 1);
    (1..5).for_each(|guest| _ = mesh.add(0, group, guest));
    choose(&mut mesh, 0, group, &[0, 1]);
    mesh.run_for(secs(10));
    mesh.partition([NodeSet::from([0, 3, 4]), NodeSet::from([1, 2])]);
    choose(&mut mesh, 0, group, &[0, 1, 3]);
    mesh.run_for(secs(20));
    choose(&mut mesh, 3, group, &[0, 1, 3, 4]);
    for name in ["a", "b", "c"] {
        mesh.command(1, |node, now| node.rename(now, group, name));
    }
    choose(&mut mesh, 1, group, &[0, 1, 2]);
    mesh.run_for(secs(20));
    mesh.heal();
    mesh.run_for(secs(30));
    (0..5).for_each(|node| assert_eq!(admins(&mesh, node, group), 5));
}
