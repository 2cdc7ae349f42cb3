//! Two camps work apart for so long that few who knew both are left.

use rayon::prelude::*;
use tidewater_core::{
    GroupId, UpdateId,
    api::{Happening, Standing, UpdateKind, UpdateState},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{Between, LinkKeys, NodeFault, NodeSet},
    sim::Script,
};

use crate::{secs, settled, settled_on};

pub type Remove = fn(&mut Script, NodeIndex, GroupId, NodeIndex) -> UpdateId;

const EITHER_WAY: [Remove; 2] = [Script::remove, Script::remove_for_cause];

/// Whom a node asks its user about, because of a removal that its side lacks.
fn questions(mesh: &Script, node: NodeIndex, group: GroupId) -> NodeSet {
    let questions = mesh.group(node, group).unwrap().questions;
    mesh.roster(node, group).iter().filter(|&it| questions.contains(&mesh.person(it))).collect()
}

/// Whom a node says to be with the other side.
fn parted(mesh: &Script, node: NodeIndex, group: GroupId) -> NodeSet {
    let parted = mesh.group(node, group).unwrap().parted;
    mesh.roster(node, group).iter().filter(|&it| parted.contains(&mesh.person(it))).collect()
}

/// These newcomers have a seat on each side, and so are asked about the founder whom they are with.
fn choose_their_side(mesh: &mut Script, nodes: impl Into<NodeSet>, group: GroupId) {
    for node in nodes.into().iter() {
        assert_eq!(mesh.group(node, group).unwrap().doubted, [mesh.person(node % 2)]);
        crate::let_in_all(mesh, node, group);
    }
}

/// The users of these nodes remove them.
fn remove_the_parted(mesh: &mut Script, nodes: impl Into<NodeSet>, group: GroupId) {
    for node in nodes.into().iter() {
        parted(mesh, node, group).iter().for_each(|whom| _ = mesh.remove(node, group, whom));
    }
}

#[test]
fn a_message_crosses_a_schism_from_someone_who_joined_the_other_side_later() {
    let (mut mesh, group) = settled(4, 3);
    mesh.partition([NodeSet::from([0, 3]), NodeSet::from(1..3)]);
    mesh.remove(1, group, 0);
    mesh.add(0, group, 3);
    mesh.run_for(secs(10));
    mesh.send(3, group, "from a stranger");
    mesh.run_for(secs(1));
    mesh.inflict(0, NodeFault::Destroy);

    mesh.heal();
    mesh.run_for(secs(10));
    (1..3).for_each(|reader| assert_eq!(mesh.inbox(reader, group), ["from a stranger"]));
}

fn everyone_who_knew_both_is_out() -> (Script, GroupId) {
    let (mut mesh, group) = settled(6, 2);
    mesh.partition([NodeSet::from([0, 2, 4]), NodeSet::from([1, 3, 5])]);
    mesh.remove(0, group, 1);
    mesh.remove(1, group, 0);
    for successor_key in 2..6 {
        mesh.add(successor_key - 2, group, successor_key);
        mesh.run_for(secs(5));
        mesh.remove(successor_key, group, successor_key - 2);
        mesh.run_for(secs(5));
    }
    mesh.run_for(secs(120));

    mesh.heal();
    mesh.run_for(secs(10));
    (mesh, group)
}

#[test]
fn both_sides_report_a_schism_when_everyone_who_knew_both_is_out() {
    let (mut mesh, group) = everyone_who_knew_both_is_out();
    let standing = if mesh.agree(group, 4..6) { Standing::Member } else { Standing::Schism };
    (4..6)
        .for_each(|successor_key| assert_eq!(mesh.standing(successor_key, group), Some(standing)));

    // Whatever they are asked, a yes to it must leave one group.
    for successor_key in [4, 5, 4, 5] {
        let view = mesh.group(successor_key, group).unwrap();
        if view.other_side.is_some() {
            crate::unite(&mut mesh, successor_key, group);
        } else if view.waiting_list.len() + view.waiting_singly.len() > 0 {
            crate::let_in_all(&mut mesh, successor_key, group);
        }
        mesh.run_for(secs(10));
    }
    assert_eq!(
        [4, 5].map(|successor_key| mesh.standing(successor_key, group)),
        [Some(Standing::Member); 2]
    );
    assert!(mesh.agree(group, 4..6));
}

#[test]
#[should_panic(expected = "the group is still two")]
fn known_issue_a_long_split_heals_unasked_when_everyone_who_knew_both_sides_is_out() {
    let (mesh, group) = everyone_who_knew_both_is_out();
    assert!(mesh.agree(group, 4..6), "the group is still two");
}

/// Either founder could be a thief who has got to these people first, so they vouch for neither.
#[test]
fn people_with_a_seat_on_each_side_of_a_schism_keep_only_the_one_where_they_are() {
    for longer in [0, 1] {
        let (mut mesh, group) = settled(10, 2);
        mesh.partition([NodeSet::from([0, 2, 4, 6, 8]), NodeSet::from([1, 3, 5, 7, 9])]);
        for (founder, other) in [(0, 1), (1, 0)] {
            mesh.remove_for_cause(founder, group, other);
            (2..10).for_each(|guest| _ = mesh.add(founder, group, guest));
        }
        mesh.command(longer, |node, now| node.rename(now, group, "one update more"));
        mesh.run_for(secs(20));
        (0..2).for_each(|founder| mesh.inflict(founder, NodeFault::Destroy));

        mesh.heal();
        mesh.run_for(secs(8));
        remove_the_parted(&mut mesh, 2..10, group);
        mesh.run_for(secs(2));
        for (side, founder, other) in [([2, 4, 6, 8], 0, 1), ([3, 5, 7, 9], 1, 0)] {
            let roster = mesh.roster(side[0], group);
            assert!(mesh.agree(group, side));
            assert!(roster.contains(founder) && !roster.contains(other), "{roster}");
            assert!((2..10).all(|node| roster.contains(node) == side.contains(&node)), "{roster}");
        }
        (2..10).for_each(|node| assert_eq!(mesh.standing(node, group), Some(Standing::Schism)));
    }
}

/// Node 2 is with node 0 and node 3 with node 1, and each has a seat on both sides.
fn listed_on_both_sides(remove: Remove) -> (Script, GroupId) {
    let (mut mesh, group) = settled(4, 2);
    mesh.partition([NodeSet::from([0, 2]), NodeSet::from([1, 3])]);
    for (founder, other) in [(0, 1), (1, 0)] {
        remove(&mut mesh, founder, group, other);
        (2..4).for_each(|guest| _ = mesh.add(founder, group, guest));
    }
    mesh.run_for(secs(20));
    (mesh, group)
}

#[test]
fn a_schism_removes_nobody_whom_no_user_has_named() {
    let (mut mesh, group) = listed_on_both_sides(Script::remove_for_cause);
    assert!(mesh.roster(0, group).contains(3));

    mesh.heal();
    mesh.run_for(secs(20));
    assert!(mesh.roster(0, group).contains(3), "node 3 was removed unasked");
}

#[test]
fn everyone_whom_a_side_lists_is_in_its_epoch_ten_seconds_after_the_heal() {
    assert_eq!(check_the_listed_are_in_the_epoch(Script::remove), NodeSet::from(2..4));
}

#[test]
#[should_panic(expected = "it lists someone who is in another epoch")]
fn known_issue_everyone_whom_a_side_of_a_schism_lists_is_in_its_epoch() {
    check_the_listed_are_in_the_epoch(Script::remove_for_cause);
}

fn check_the_listed_are_in_the_epoch(remove: Remove) -> NodeSet {
    let (mut mesh, group) = listed_on_both_sides(remove);
    mesh.heal();
    mesh.run_for(secs(10));
    let listed = mesh.roster(2, group);
    assert!(mesh.agree(group, listed.clone()), "it lists someone who is in another epoch");
    listed
}

#[test]
fn a_removal_that_is_called_applied_holds_on_each_side_that_lists_its_starter() {
    check_a_removal_holds_on_each_side(Script::remove);
}

#[test]
#[should_panic(expected = "the other side lists both")]
fn known_issue_an_applied_removal_holds_on_each_side_of_a_schism() {
    check_a_removal_holds_on_each_side(Script::remove_for_cause);
}

fn check_a_removal_holds_on_each_side(remove: Remove) {
    let (mut mesh, group) = listed_on_both_sides(remove);
    let removal = mesh.remove(3, group, 2);
    mesh.heal();
    mesh.run_for(secs(60));
    assert_eq!(mesh.update(3, group, removal), UpdateState::Applied);
    assert!(!mesh.roster(3, group).contains(2));
    let other = mesh.roster(0, group);
    assert!(!(other.contains(3) && other.contains(2)), "the other side lists both");
}

/// The other side's ledger is long and changes all the while, and node 3 has restarted since.
/// Node `late` goes on renaming for the ten seconds after the heal.
fn removed_beside_a_busy_side(seed: u64, remove: Remove, late: NodeIndex) -> (Script, GroupId) {
    let (mut mesh, group) = settled_on(Script::start_with(seed, 4, crate::reference_link()), 2);
    mesh.partition([NodeSet::from([0, 2]), NodeSet::from([1, 3])]);
    for (founder, other) in [(0, 1), (1, 0)] {
        remove(&mut mesh, founder, group, other);
        (2..4).for_each(|guest| _ = mesh.add(founder, group, guest));
    }
    mesh.run_for(secs(20));
    mesh.remove(3, group, 2);
    let rename = |mesh: &mut Script, by, count| {
        mesh.command(by, |node, now| node.rename(now, group, &format!("name {count}")));
        mesh.run_for(secs(1) / 2);
    };
    (0..500).for_each(|count| rename(&mut mesh, count % 2, count));
    mesh.restart(3, NodeFault::PowerLoss);
    mesh.run_for(secs(30));
    mesh.heal();
    (0..20).for_each(|count| rename(&mut mesh, late, count));
    (mesh, group)
}

#[test]
#[should_panic(expected = "the other side lists both")]
fn known_issue_an_applied_removal_holds_on_the_busy_side_of_a_schism_within_ten_seconds() {
    let failed = Vec::from_iter((1..=4).filter(|&seed| {
        let (mesh, group) = removed_beside_a_busy_side(seed, Script::remove_for_cause, 0);
        assert!(mesh.agree(group, [1, 3]) && !mesh.roster(3, group).contains(2), "seed {seed}");
        let other = mesh.roster(0, group);
        other.contains(3) && other.contains(2)
    }));
    assert!(failed.is_empty(), "the other side lists both, with seeds {failed:?}");
}

#[test]
fn an_applied_removal_holds_on_its_side_within_ten_seconds_on_a_busy_side_and_lossy_links() {
    for seed in 1..=4 {
        let (mesh, group) = removed_beside_a_busy_side(seed, Script::remove, 3);
        for node in [0, 2] {
            let members = mesh.group(node, group).unwrap().members.into_iter().map(|it| it.id);
            assert_eq!(Vec::from_iter(members), [mesh.person(3)], "at {node}, with seed {seed}");
        }
    }
}

#[test]
fn a_join_that_is_called_applied_holds_on_each_side_that_lists_its_starter() {
    check_a_join_holds_on_each_side(Script::remove);
}

#[test]
#[should_panic(expected = "the other side lacks the guest")]
fn known_issue_an_applied_join_holds_on_each_side_of_a_schism() {
    check_a_join_holds_on_each_side(Script::remove_for_cause);
}

fn check_a_join_holds_on_each_side(remove: Remove) {
    let (mut mesh, group) = settled(4, 2);
    mesh.partition([NodeSet::from([0]), NodeSet::from(1..4)]);
    for (founder, other) in [(0, 1), (1, 0)] {
        remove(&mut mesh, founder, group, other);
        mesh.add(founder, group, 3);
    }
    mesh.run_for(secs(20));
    let join = mesh.add(3, group, 2);
    mesh.heal();
    mesh.run_for(secs(60));
    assert_eq!(mesh.update(3, group, join), UpdateState::Applied);
    let other = mesh.roster(0, group);
    assert!(!other.contains(3) || other.contains(2), "the other side lacks the guest");
}

/// Node 2 must hear node 3, whom its side lists, and who answers from the other.
#[test]
fn a_member_who_loses_its_disk_in_a_schism_hears_the_other_side_and_sends() {
    let (mut mesh, group) = listed_on_both_sides(Script::remove_for_cause);
    mesh.restart(2, NodeFault::Wipe);
    mesh.wait_for(secs(60), |mesh| mesh.agree(group, [0, 2]));
    mesh.send(2, group, "after the wipe");
    mesh.run_for(secs(10));
    assert!(mesh.inbox(0, group).is_empty());
    mesh.heal();
    mesh.run_for(secs(60));
    let (view, person) = (mesh.group(2, group).unwrap(), mesh.person(0));
    assert_eq!((view.unheard, view.questions), (vec![], vec![person]));
    mesh.command(2, |node, now| node.withdraw(now, group, person));
    choose_their_side(&mut mesh, [2], group);
    mesh.wait_for(secs(10), |mesh| mesh.inbox(0, group) == ["after the wipe"]);
}

/// Each of the other side is heard only once its long ledger has been fetched and judged.
#[test]
fn a_member_who_lost_its_disk_in_a_long_split_has_heard_everyone_ten_seconds_after_the_heal() {
    hears_everyone_after_a_long_split(Script::remove, 3);
}

#[test]
#[should_panic(expected = "is still listening")]
fn known_issue_a_member_who_lost_its_disk_in_a_long_schism_has_heard_everyone_ten_seconds_after_the_heal()
 {
    hears_everyone_after_a_long_split(Script::remove_for_cause, 120);
}

fn hears_everyone_after_a_long_split(remove: Remove, seeds: u64) {
    let is_late = |&seed: &u64| {
        let link = LinkKeys { loss: Some(0.05), ..crate::reference_link() };
        let (mut mesh, group) = settled_on(Script::start_with(seed, 14, link), 2);
        mesh.partition([0, 1].map(|side| NodeSet::from_iter((side..14).step_by(2))));
        for (founder, other) in [(0, 1), (1, 0)] {
            remove(&mut mesh, founder, group, other);
            (2..14).for_each(|guest| _ = mesh.add(founder, group, guest));
        }
        mesh.run_for(secs(30));
        for count in 0..1200 {
            mesh.command(count % 2, |node, now| node.rename(now, group, &format!("name {count}")));
            mesh.run_for(secs(1) / 10);
        }
        mesh.restart(2, NodeFault::Wipe);
        mesh.wait_for(secs(60), |mesh| mesh.agree(group, [0, 2]));
        mesh.run_for(secs(10));

        mesh.heal();
        mesh.run_for(secs(10));
        let is_heard = |mesh: &Script| !mesh.group(2, group).unwrap().is_in_doubt;
        let is_in_time = is_heard(&mesh);
        mesh.wait_for(secs(60), is_heard);
        !is_in_time
    };
    let late: Vec<u64> = (1..=seeds).into_par_iter().filter(is_late).collect();
    assert!(late.is_empty(), "node 2 is still listening, on seeds {late:?}");
}

/// Nobody ends the schism. Each side goes on in an epoch of its own, and writes to all whom it lists.
#[test]
fn two_sides_that_list_each_others_people_come_to_rest_say_so_and_deliver_what_is_owed() {
    let (mut mesh, group) = settled(10, 2);
    let sides = [NodeSet::from([0, 2, 4, 6, 8]), NodeSet::from([1, 3, 5, 7, 9])];
    mesh.partition(sides.clone());
    for (founder, other) in [(0, 1), (1, 0)] {
        mesh.remove_for_cause(founder, group, other);
        (2..10).for_each(|guest| _ = mesh.add(founder, group, guest));
    }
    mesh.run_for(secs(20));
    mesh.commit(1, group, 5);

    mesh.heal();
    mesh.run_for(secs(10));
    let heads = |mesh: &Script| Vec::from_iter((0..10).map(|it| crate::head(mesh, it, group)));
    let at_rest = heads(&mesh);
    (0..10).for_each(|node| assert_eq!(mesh.standing(node, group), Some(Standing::Schism)));
    mesh.run_for(secs(60));
    assert_eq!(heads(&mesh), at_rest);

    choose_their_side(&mut mesh, 2..10, group);
    for by in [2, 3] {
        mesh.command(by, |node, now| node.refresh(now, group));
        mesh.send(by, group, &format!("from {by}"));
    }
    mesh.run_for(secs(10));
    assert!(sides.into_iter().all(|side| mesh.agree(group, side)));
    for reader in 4..10 {
        let mut inbox = mesh.inbox(reader, group);
        inbox.sort();
        assert_eq!(inbox, ["from 2", "from 3"], "at node {reader}");
    }
}

/// Node 2 is out on both sides, and each side lists a member of the other, whose word it takes.
fn out_on_both_sides() -> (Script, GroupId) {
    out_on_sides_that_invite([3..5, 3..5])
}

fn out_on_sides_that_invite(guests: [std::ops::Range<NodeIndex>; 2]) -> (Script, GroupId) {
    let (mut mesh, group) = settled(5, 3);
    mesh.partition([NodeSet::from([0, 2, 3]), NodeSet::from([1, 4])]);
    for (founder, other) in [(0, 1), (1, 0)] {
        [other, 2].into_iter().for_each(|whom| _ = mesh.remove_for_cause(founder, group, whom));
        guests[founder as usize].clone().for_each(|guest| _ = mesh.add(founder, group, guest));
    }
    mesh.run_for(secs(20));
    mesh.heal();
    mesh.run_for(secs(60));
    (mesh, group)
}

#[test]
fn someone_who_is_out_is_not_drawn_to_and_fro_between_two_sides_that_list_each_others_people() {
    let (mut mesh, group) = out_on_both_sides();
    let told = mesh.events(2, group).len();
    mesh.run_for(secs(120));
    assert_eq!(mesh.events(2, group).len(), told);
}

#[test]
fn either_side_of_a_schism_can_invite_back_someone_who_is_out_on_both() {
    for (founder, fellow) in [(0, 3), (1, 4)] {
        let (mut mesh, group) = out_on_both_sides();
        mesh.add(founder, group, 2);
        mesh.wait_for(secs(10), |mesh| mesh.agree(group, [founder, fellow, 2]));
    }
}

/// Each of nodes 1 and 2 has been removed on both sides, and has heard of that on its own. What one
/// has last heard of its side, and the beginning of the other's, would seat both.
#[test]
fn two_who_are_out_do_not_make_a_third_side_of_their_stale_ledgers() {
    let (mut mesh, group) = settled(4, 4);
    mesh.partition([NodeSet::from([0, 2]), NodeSet::from([1, 3])]);
    mesh.remove(2, group, 1);
    mesh.add(2, group, 1);
    [0, 1].into_iter().for_each(|whom| _ = mesh.remove(3, group, whom));
    mesh.run_for(secs(10));
    (1..4).rev().for_each(|whom| _ = mesh.remove(0, group, whom));
    mesh.run_for(secs(10));
    mesh.partition([0..1, 1..3, 3..4]);
    mesh.remove(3, group, 2);
    mesh.run_for(secs(120));
    assert_eq!([1, 2].map(|node| mesh.standing(node, group)), [Some(Standing::Out); 2]);
}

/// So much loss makes messages yield to keys, and each side takes a while to give up on the other's.
#[test]
fn what_is_owed_after_crossed_removals_comes_in_fifteen_seconds_on_lossy_links() {
    crosses_in_fifteen_seconds(Script::remove);
}

#[test]
#[should_panic(expected = "is still owed messages")]
fn known_issue_what_is_owed_crosses_a_schism_in_fifteen_seconds_on_lossy_links() {
    crosses_in_fifteen_seconds(Script::remove_for_cause);
}

fn crosses_in_fifteen_seconds(remove: Remove) {
    let late = Vec::from_iter((1..=8).filter(|&seed| crosses_late(seed, remove)));
    assert!(late.is_empty(), "a reader is still owed messages, on seeds {late:?}");
}

fn crosses_late(seed: u64, remove: Remove) -> bool {
    let link = LinkKeys { loss: Some(0.2), ..crate::reference_link() };
    let (mut mesh, group) = settled_on(Script::start_with(seed, 10, link), 2);
    mesh.partition([NodeSet::from([0, 2, 4, 6, 8]), NodeSet::from([1, 3, 5, 7, 9])]);
    for (founder, other) in [(0, 1), (1, 0)] {
        remove(&mut mesh, founder, group, other);
        (2..10).for_each(|guest| _ = mesh.add(founder, group, guest));
    }
    mesh.run_for(secs(30));
    for count in 0..20 {
        mesh.commit(count % 2, group, 1);
        mesh.send(count % 2, group, &format!("message {count}"));
        mesh.run_for(secs(1));
    }

    mesh.heal();
    mesh.run_for(secs(15));
    let owed = |mesh: &Script| (2..10).find(|&it| mesh.inbox(it, group).len() < 20);
    let late = owed(&mesh);
    mesh.wait_for(secs(45), |mesh| owed(mesh).is_none());
    late.is_some()
}

/// Node 2 has kept its seat on both sides, so its word would count on both.
#[test]
fn a_schism_waits_a_little_for_a_member_of_both_sides_and_then_parts_without_it() {
    let (mut mesh, group) = settled(4, 3);
    mesh.partition([NodeSet::from([0]), NodeSet::from([1, 3]), NodeSet::from([2])]);
    for (founder, other) in [(0, 1), (1, 0)] {
        mesh.remove_for_cause(founder, group, other);
        mesh.add(founder, group, 3);
    }
    mesh.run_for(secs(20));

    mesh.partition([NodeSet::from([0, 1, 3]), NodeSet::from([2])]);
    mesh.run_for(secs(5));
    assert!(mesh.roster(0, group).contains(3) && parted(&mesh, 0, group).is_empty());
    mesh.run_for(secs(4));
    remove_the_parted(&mut mesh, [0], group);
    mesh.run_for(secs(1));
    assert_eq!(mesh.roster(0, group), NodeSet::from([0, 2]));
    assert_eq!(mesh.roster(3, group), NodeSet::from(1..4));
    assert_eq!([0, 3].map(|node| mesh.standing(node, group)), [Some(Standing::Schism); 2]);
}

#[test]
fn a_third_persons_stale_ledger_does_not_keep_two_rivals_from_hearing_each_other() {
    for tenths in 0..30 {
        let slow = Between {
            a: NodeSet::from([0]),
            b: NodeSet::from([1]),
            delay_ms: Some(200.0),
            ..Between::default()
        };
        let (mut mesh, group) =
            settled_on(Script::start_between(1, 3, LinkKeys::default(), &[slow]), 3);
        mesh.partition([0..1, 1..2, 2..3]);
        for (by, whom) in [(0, 1), (0, 2), (1, 0), (1, 2)] {
            mesh.remove(by, group, whom);
        }
        // Node 1 listens only if node 0 speaks under this join, and node 2's ledger has the old one.
        mesh.add(1, group, 0);
        mesh.command(2, |node, now| node.rename(now, group, "refused by both"));
        mesh.run_for(secs(5));

        mesh.partition([0..2, 2..3]);
        mesh.run_for(secs(tenths) / 10);
        mesh.partition([1..2, 2..3]);
        mesh.wait_for(secs(10), |mesh| mesh.standing(1, group) == Some(Standing::Out));
    }
}

/// Node 1 has a seat on each side. Node 3 takes an update on its word, which node 4 will not take
/// from node 3, and its user removes it as a member of the other side. It then has to give all of that up.
#[test]
fn a_member_of_the_other_side_stays_removed_when_its_remover_gives_way() {
    let (mut mesh, group) = settled(5, 3);
    mesh.partition([NodeSet::from([0, 3, 4]), NodeSet::from(1..3)]);
    (1..3).for_each(|whom| _ = mesh.remove_for_cause(0, group, whom));
    [1, 3, 4].into_iter().for_each(|guest| _ = mesh.add(0, group, guest));
    mesh.command(1, |node, now| node.rename(now, group, "under its old seat"));
    mesh.run_for(secs(10));
    mesh.remove_for_cause(2, group, 0);
    mesh.run_for(secs(10));
    mesh.inflict(0, NodeFault::Destroy);

    mesh.partition([NodeSet::from([1, 3]), NodeSet::from([2]), NodeSet::from([4])]);
    mesh.wait_for(secs(60), |mesh| parted(mesh, 3, group).contains(1));
    mesh.remove(3, group, 1);
    mesh.wait_for(secs(1), |mesh| !mesh.roster(3, group).contains(1));
    mesh.partition([1..3, 3..5]);
    mesh.run_for(secs(10));
    assert!(mesh.agree(group, 3..5) && !mesh.roster(4, group).contains(1));
    let words = mesh.node(3).unwrap().0.updates(group).unwrap();
    let words = Vec::from_iter(words.into_iter().map(|it| (it.kind, it.state)));
    assert_eq!(words, [(UpdateKind::Remove(mesh.person(1)), UpdateState::Applied)]);
}

#[test]
fn two_sides_that_have_removed_each_other_are_two_groups_no_more_once_each_has_said_yes() {
    let (mut mesh, group) = settled(4, 4);
    mesh.partition([0..2, 2..4]);
    for (by, whom) in [(0, 2), (0, 3), (2, 0), (2, 1)] {
        mesh.remove(by, group, whom);
    }
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.run_for(secs(30));
    [0, 2].into_iter().for_each(|node| _ = crate::unite(&mut mesh, node, group));
    mesh.wait_for(secs(10), |mesh| {
        (0..4).all(|it| mesh.standing(it, group) == Some(Standing::Out))
    });
}

/// Node 3 has a seat on each side, and stays with node 1. The only admin on node 2's side is gone.
#[test]
fn a_side_whose_admins_are_gone_names_the_members_of_the_other_and_a_claimant_removes_them() {
    let (mut mesh, group) = settled(4, 2);
    mesh.partition([NodeSet::from([0, 2]), NodeSet::from([1, 3])]);
    for (founder, other) in [(0, 1), (1, 0)] {
        mesh.remove_for_cause(founder, group, other);
        mesh.add(founder, group, 3);
    }
    mesh.add(0, group, 2);
    let admin = mesh.person(0);
    mesh.command(0, |node, now| node.choose_admins(now, group, &[admin]));
    mesh.run_for(secs(20));
    mesh.inflict(0, NodeFault::Destroy);

    mesh.heal();
    mesh.run_for(secs(30));
    assert_eq!(mesh.standing(2, group), Some(Standing::Schism));
    assert_eq!(parted(&mesh, 2, group), NodeSet::from([3]));
    mesh.command(2, |node, now| node.refresh(now, group));
    mesh.send(2, group, "still here");
    mesh.wait_for(secs(10), |mesh| mesh.inbox(3, group) == ["still here"]);

    mesh.command(2, |node, now| node.claim_admin(now, group));
    mesh.run_for(secs(3630));
    remove_the_parted(&mut mesh, [2], group);
    mesh.run_for(secs(10));
    assert!(!mesh.roster(2, group).contains(3), "node 2 still lists node 3");
}

/// Node 2 has been removed while it was off, and node 3 has joined since. Neither lists the other.
#[test]
fn a_ledger_that_is_only_slow_to_cross_a_bad_link_is_no_schism() {
    for seed in 1..=10 {
        let (mut mesh, group) = settled_on(Script::start_with(seed, 4, crate::quick_link()), 3);
        mesh.partition([NodeSet::from([0, 1, 3]), NodeSet::from([2])]);
        mesh.remove(0, group, 2);
        mesh.add(0, group, 3);
        for count in 0..100 {
            mesh.command(0, |node, now| node.rename(now, group, &format!("name {count}")));
            mesh.run_for(secs(1) / 10);
        }
        mesh.set_link(LinkKeys {
            loss: Some(0.35),
            delay_ms: Some(150.0),
            node_kbit_s: Some(64.0),
            ..crate::reference_link()
        });
        mesh.partition([0..2, 2..4]);
        mesh.wait_for(secs(600), |mesh| mesh.standing(2, group) == Some(Standing::Out));
        for node in 2..4 {
            let events = mesh.events(node, group);
            assert!(
                !events.contains(&Happening::Standing(Standing::Schism)),
                "{node}, seed {seed}"
            );
        }
    }
}

/// Nodes 3 and 5 are with node 1, and node 0's side lists them.
fn removed_before_and_in_a_schism() -> (Script, GroupId) {
    let (mut mesh, group) = settled(6, 2);
    mesh.partition([NodeSet::from([0, 2, 4]), NodeSet::from([1, 3, 5])]);
    for (founder, other) in [(0, 1), (1, 0)] {
        mesh.remove_for_cause(founder, group, other);
        (2..6).for_each(|guest| _ = mesh.add(founder, group, guest));
    }
    mesh.run_for(secs(20));
    mesh.remove(3, group, 2);
    mesh.heal();
    mesh.run_for(secs(60));
    mesh.remove(3, group, 5);
    mesh.run_for(secs(10));
    (mesh, group)
}

#[test]
#[should_panic(expected = "the other side lists them")]
fn known_issue_a_removal_that_is_asked_for_during_a_schism_holds_on_each_side() {
    let (mesh, group) = removed_before_and_in_a_schism();
    assert_eq!(mesh.roster(0, group), NodeSet::from([0, 3, 4]), "the other side lists them");
}

#[test]
fn the_other_side_writes_nothing_unasked_to_those_whom_a_member_of_both_removes_in_a_schism() {
    let (mut mesh, group) = removed_before_and_in_a_schism();
    assert_eq!([0, 4].map(|it| questions(&mesh, it, group)), [[2, 5]; 2].map(NodeSet::from));
    mesh.send(0, group, "not for node 5");
    mesh.run_for(secs(10));

    let stays = mesh.person(2);
    mesh.command(0, |node, now| node.withdraw(now, group, stays));
    mesh.remove(0, group, 5);
    // Both are synced by then, as they are when the API answers, and no datagram has arrived.
    mesh.run_for(crate::ms(10));
    mesh.restart(0, NodeFault::Kill);
    mesh.run_for(secs(60));
    assert_eq!([2, 5].map(|it| mesh.inbox(it, group).len()), [1, 0]);
    assert!(questions(&mesh, 0, group).is_empty());
}

/// It would put people out of the side that they are with.
#[test]
fn a_removal_of_someone_who_is_with_the_other_side_does_not_put_them_out_there() {
    for restarts in [false, true] {
        let (mut mesh, group) = listed_on_both_sides(Script::remove_for_cause);
        mesh.heal();
        mesh.wait_for(secs(10), |mesh| parted(mesh, 3, group).contains(2));
        restarts.then(|| mesh.restart(3, NodeFault::Kill));
        mesh.remove(3, group, 2);
        mesh.run_for(secs(60));
        assert_eq!(mesh.roster(0, group), NodeSet::from([0, 2, 3]));
    }
}

fn second_seat_removed_on_one_side() -> (Script, GroupId) {
    let (mut mesh, group) = listed_on_both_sides(Script::remove_for_cause);
    mesh.heal();
    mesh.wait_for(secs(10), |mesh| parted(mesh, 3, group).contains(2));
    mesh.partition([NodeSet::from([0, 2]), NodeSet::from([1, 3])]);
    mesh.restart(3, NodeFault::Kill);
    for founder in 0..2 {
        mesh.remove(founder, group, 2);
        mesh.run_for(secs(5));
        mesh.add(founder, group, 2);
    }
    mesh.run_for(secs(20));
    mesh.restart(3, NodeFault::Kill);
    mesh.remove(3, group, 2);
    mesh.run_for(secs(20));
    mesh.heal();
    mesh.run_for(secs(60));
    (mesh, group)
}

#[test]
#[should_panic(expected = "the other side lists them")]
fn known_issue_the_removal_of_a_second_seat_holds_on_each_side_of_a_schism() {
    let (mesh, group) = second_seat_removed_on_one_side();
    assert_eq!(mesh.roster(0, group), NodeSet::from([0, 3]), "the other side lists them");
}

#[test]
fn the_other_side_is_asked_about_the_removal_of_a_second_seat_too() {
    let (mesh, group) = second_seat_removed_on_one_side();
    assert_eq!(questions(&mesh, 0, group), NodeSet::from([2]));
}

#[test]
fn a_removal_of_someone_who_has_been_invited_again_counts_on_neither_side() {
    for remove in EITHER_WAY {
        let (mut mesh, group) = listed_on_both_sides(remove);
        mesh.remove(3, group, 2);
        mesh.run_for(secs(5));
        mesh.add(1, group, 2);
        mesh.heal();
        mesh.run_for(secs(60));
        for view in (0..4).map(|node| mesh.group(node, group).unwrap()) {
            assert!(
                view.members.iter().any(|it| it.id == mesh.person(2)) && view.questions.is_empty()
            );
        }
    }
}

/// Node 3's own side is then gone, and it goes over to the other.
fn word_on_a_repeated_removal() -> UpdateState {
    let (mut mesh, group) = listed_on_both_sides(Script::remove_for_cause);
    let removal = mesh.remove(3, group, 2);
    mesh.heal();
    mesh.wait_for(secs(10), |mesh| questions(mesh, 0, group).contains(2));
    (2..4).for_each(|whom| _ = mesh.remove(0, group, whom));
    mesh.remove(1, group, 3);
    mesh.run_for(secs(1));
    mesh.inflict(1, NodeFault::Destroy);
    mesh.add(0, group, 3);
    mesh.wait_for(secs(60), |mesh| mesh.agree(group, [0, 3]));
    assert_eq!(mesh.roster(3, group), NodeSet::from([0, 3]));
    mesh.update(3, group, removal)
}

#[test]
fn a_removal_that_the_other_side_has_repeated_still_holds_when_its_own_side_falls() {
    assert_ne!(word_on_a_repeated_removal(), UpdateState::Pending);
}

#[test]
#[should_panic(expected = "the word was taken back")]
fn known_issue_a_removal_that_the_other_side_has_repeated_stays_applied() {
    assert_eq!(word_on_a_repeated_removal(), UpdateState::Applied, "the word was taken back");
}

#[test]
fn someone_who_is_out_does_not_keep_to_the_ledger_of_a_side_that_is_gone() {
    check_gives_up_the_side_that_is_gone(out_on_both_sides);
}

#[test]
#[should_panic(expected = "it lists the side that is gone")]
fn known_issue_someone_who_is_out_gives_up_a_dead_side_that_lists_nobody_of_the_other() {
    check_gives_up_the_side_that_is_gone(|| out_on_sides_that_invite([3..4, 4..5]));
}

fn check_gives_up_the_side_that_is_gone(story: fn() -> (Script, GroupId)) {
    for (gone, founder) in [([0, 3], 1), ([1, 4], 0)] {
        let (mut mesh, group) = story();
        gone.into_iter().for_each(|node| mesh.inflict(node, NodeFault::Destroy));
        let founder = mesh.person(founder);
        mesh.run_for(secs(600));
        let members = mesh.group(2, group).unwrap().members;
        assert!(members.iter().any(|it| it.id == founder), "it lists the side that is gone");
    }
}
