//! A ledger's past outlives those who were there. Every node runs with its default tuning.

use tidewater_core::{
    GroupId,
    api::{DeliveryState, Standing, UpdateState},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{Between, LinkKeys, NodeFault, NodeSet},
    sim::Script,
};

use crate::{secs, settled, settled_on};

/// `by` makes this many updates that leave the members as they were.
fn age(mesh: &mut Script, by: NodeIndex, group: GroupId, updates: usize) {
    for count in 0..updates {
        mesh.command(by, |node, now| node.rename(now, group, &format!("name {count}")));
        mesh.run_for(secs(1) / 10);
    }
}

/// Node 0 is away for this many updates. Then nodes 8, 9 and 10 join, and the earlier ones go off.
fn shift_change(updates: usize) -> (Script, GroupId) {
    let (mut mesh, group) = settled(12, 8);
    mesh.inflict(0, NodeFault::Kill);
    age(&mut mesh, 1, group, updates);
    (8..11).for_each(|joiner| _ = mesh.add(1, group, joiner));
    mesh.run_for(secs(60));
    (1..8).for_each(|node| mesh.inflict(node, NodeFault::Destroy));
    (mesh, group)
}

fn returns_after(updates: usize) {
    let (mut mesh, group) = shift_change(updates);
    let message = mesh.send(8, group, "the bridge is out");
    mesh.run_for(secs(10));
    assert_eq!(mesh.delivery(8, group, message).state, DeliveryState::Saved);
    assert!(mesh.roster(8, group).contains(0));

    mesh.inflict(0, NodeFault::Start);
    mesh.run_for(secs(300));
    assert_eq!(
        (mesh.standing(0, group), mesh.agree(group, [0, 8, 9, 10]), mesh.inbox(0, group)),
        (Some(Standing::Member), true, vec!["the bridge is out".into()])
    );
}

#[test]
fn a_member_who_missed_twenty_updates_gets_back_through_later_joiners() {
    returns_after(20);
}

#[test]
fn a_member_who_missed_thirty_updates_gets_back_through_later_joiners() {
    returns_after(30);
}

/// A longer period between summaries would only put it off.
#[test]
fn a_member_who_missed_two_thousand_updates_gets_back_through_later_joiners() {
    returns_after(2000);
}

#[test]
fn a_join_that_a_returning_member_calls_applied_reaches_the_group() {
    let (mut mesh, group) = shift_change(30);
    mesh.partition([NodeSet::from([0, 11]), NodeSet::from(8..11)]);
    mesh.inflict(0, NodeFault::Start);
    let join = mesh.add(0, group, 11);
    mesh.run_for(secs(60));
    mesh.heal();
    mesh.run_for(secs(300));
    assert_eq!(mesh.update(0, group, join), UpdateState::Applied);
    assert!(mesh.roster(8, group).contains(11), "the group is {}", mesh.roster(8, group));
}

/// Node 0 is removed on its own side of a split, and is still listed on the other.
#[test]
fn someone_who_is_out_is_shown_a_saved_message_that_only_later_joiners_hold() {
    let (mut mesh, group) = settled(7, 4);
    mesh.partition([0..2, 2..7]);
    mesh.remove(1, group, 0);
    mesh.remove(2, group, 1);
    age(&mut mesh, 2, group, 250);
    (4..7).for_each(|joiner| _ = mesh.add(2, group, joiner));
    mesh.run_for(secs(60));
    (1..4).for_each(|node| mesh.inflict(node, NodeFault::Destroy));
    let message = mesh.send(4, group, "the bridge is out");
    mesh.run_for(secs(10));
    assert_eq!(mesh.delivery(4, group, message).state, DeliveryState::Saved);
    assert!(mesh.roster(4, group).contains(0));

    mesh.heal();
    mesh.run_for(secs(300));
    assert_eq!(mesh.inbox(0, group), ["the bridge is out"]);
}

/// No device is lost. Each of the two is wiped in turn, and has a minute to catch up.
#[test]
fn a_member_who_was_away_gets_back_after_the_others_have_been_wiped_one_by_one() {
    let (mut mesh, group) = settled(3, 3);
    mesh.inflict(0, NodeFault::Kill);
    age(&mut mesh, 1, group, 1500);
    for node in [1, 2] {
        mesh.restart(node, NodeFault::Wipe);
        mesh.run_for(secs(60));
        assert!(mesh.agree(group, 1..3));
    }
    mesh.inflict(0, NodeFault::Start);
    mesh.run_for(secs(300));
    assert!(mesh.agree(group, 0..3), "node 0 is {:?}", mesh.standing(0, group));
}

/// The only other holder is lost a second after the join.
#[test]
fn a_joiner_fetches_the_past_at_once() {
    let (mut mesh, group) = settled(3, 2);
    mesh.inflict(0, NodeFault::Kill);
    age(&mut mesh, 1, group, 100);
    mesh.add(1, group, 2);
    mesh.wait_for(secs(10), |mesh| mesh.agree(group, 1..3));
    mesh.run_for(secs(1));
    mesh.inflict(1, NodeFault::Destroy);
    mesh.inflict(0, NodeFault::Start);
    mesh.wait_for(secs(10), |mesh| mesh.agree(group, [0, 2]));
}

/// Node 3 asks node 2 for the past before that one has it, and hears nobody else.
#[test]
fn someone_who_had_none_of_the_past_is_asked_again() {
    let (mut mesh, group) = settled(4, 2);
    mesh.inflict(0, NodeFault::Kill);
    age(&mut mesh, 1, group, 100);
    mesh.partition([0..3, 3..4]);
    (2..4).for_each(|joiner| _ = mesh.add(1, group, joiner));
    mesh.wait_for(secs(10), |mesh| mesh.group(2, group).is_some());
    mesh.partition([0..2, 2..4]);
    mesh.run_for(secs(30));
    assert!(mesh.agree(group, 2..4));
    mesh.partition([0..3, 3..4]);
    mesh.run_for(secs(60));
    mesh.inflict(1, NodeFault::Destroy);
    mesh.heal();
    mesh.run_for(secs(120));
    mesh.inflict(2, NodeFault::Destroy);
    mesh.inflict(0, NodeFault::Start);
    mesh.wait_for(secs(10), |mesh| mesh.agree(group, [0, 3]));
}

/// The joiner and its only bootstrap peer lose power by turns, ever later in the fetch.
#[test]
fn power_cuts_while_the_past_is_fetched_leave_no_hole_in_it() {
    let (mut mesh, group) = settled(3, 2);
    mesh.inflict(0, NodeFault::Kill);
    age(&mut mesh, 1, group, 1000);
    mesh.add(1, group, 2);
    mesh.wait_for(secs(10), |mesh| mesh.agree(group, 1..3));
    for cut in 0..12 {
        mesh.run_for(secs(1) / 25 * cut);
        mesh.restart(2 - cut % 2, NodeFault::PowerLoss);
    }
    mesh.run_for(secs(30));
    mesh.inflict(1, NodeFault::Destroy);
    mesh.restart(2, NodeFault::PowerLoss);
    mesh.inflict(0, NodeFault::Start);
    mesh.wait_for(secs(10), |mesh| mesh.agree(group, [0, 2]));
}

/// Nodes 0 and 1 remove each other, and node 2 goes by node 1. Node 3, whom node 0 invites, has only
/// its last summary when node 0 hears of that, and drops all that it has done since.
fn guest_of_a_fallen_side(mesh: Script, updates: usize) -> (Script, GroupId) {
    let (mut mesh, group) = settled_on(mesh, 3);
    age(&mut mesh, 1, group, 60);
    mesh.partition([NodeSet::from([0, 3]), NodeSet::from(1..3)]);
    mesh.remove_for_cause(1, group, 0);
    mesh.remove(0, group, 1);
    age(&mut mesh, 0, group, updates);
    mesh.add(0, group, 3);
    mesh.wait_for(secs(10), |mesh| mesh.group(3, group).is_some());
    mesh.partition([0..3, 3..4]);
    mesh.wait_for(secs(60), |mesh| mesh.standing(0, group) == Some(Standing::Out));
    mesh.run_for(secs(10));
    (mesh, group)
}

#[test]
fn a_guest_learns_that_its_side_has_fallen_although_all_have_dropped_its_past() {
    for updates in [250, 1500] {
        let (mut mesh, group) = guest_of_a_fallen_side(Script::start(4), updates);
        mesh.restart(0, NodeFault::PowerLoss);
        mesh.heal();
        mesh.wait_for(secs(10), |mesh| mesh.standing(3, group) == Some(Standing::Out));
        mesh.add(1, group, 3);
        mesh.converge(group, 1..4);
    }
}

/// Node 0 talks over a lossy link in another group, so all that can wait yields to keys there.
#[test]
fn a_past_that_agreement_waits_for_does_not_wait_for_agreement() {
    for seed in 1..=3 {
        let (a, b) = (NodeSet::from([0]), NodeSet::from([4]));
        let lossy = Between { a, b, loss: Some(0.4), ..Between::default() };
        let link = LinkKeys { delay_ms: Some(20.0), ..LinkKeys::default() };
        let mut mesh = Script::start_between(seed, 5, link, &[lossy]);
        let other = mesh.command(0, |node, now| node.create_group(now, "other"));
        mesh.add(0, other, 4);
        let (mut mesh, group) = guest_of_a_fallen_side(mesh, 250);
        mesh.run_for(secs(30));
        let talk = |mesh: &mut Script, tenths| {
            for _ in 0..tenths {
                mesh.send(0, other, "on a lossy link");
                mesh.run_for(secs(1) / 10);
            }
        };
        talk(&mut mesh, 100);
        mesh.heal();
        talk(&mut mesh, 35);
        assert_eq!(mesh.standing(3, group), Some(Standing::Out), "with seed {seed}");
    }
}

#[test]
#[should_panic(expected = "node 0 is Some(Stranded)")]
fn known_issue_a_member_gets_back_although_every_disk_with_what_it_missed_is_lost() {
    gets_back_through_a_joiner(700);
}

/// While much of a group is away, its ledger is folded far later.
#[test]
fn a_joiner_is_given_the_hundred_updates_that_one_of_two_members_has_missed() {
    gets_back_through_a_joiner(100);
}

/// The only disk that has the updates that node 0 missed is lost while the joiner is still joining.
#[test]
fn a_stranded_member_gets_back_with_its_messages_once_its_user_adds_a_members_card() {
    let (mut mesh, group) = return_to_a_joiner(700);
    mesh.send(2, group, "while you were away");
    mesh.add(0, group, 2);
    mesh.wait_for(secs(60), |mesh| mesh.agree(group, [0, 2]));
    mesh.wait_for(secs(60), |mesh| mesh.inbox(0, group) == ["while you were away"]);
    mesh.send(0, group, "back");
    mesh.wait_for(secs(60), |mesh| crate::has(mesh, 2, group, "back"));
}

fn gets_back_through_a_joiner(updates: usize) {
    let (mesh, group) = return_to_a_joiner(updates);
    assert!(mesh.agree(group, [0, 2]), "node 0 is {:?}", mesh.standing(0, group));
}

fn return_to_a_joiner(updates: usize) -> (Script, GroupId) {
    let (mut mesh, group) = settled(3, 2);
    mesh.inflict(0, NodeFault::Kill);
    age(&mut mesh, 1, group, updates);
    mesh.add(1, group, 2);
    mesh.wait_for(secs(10), |mesh| mesh.group(2, group).is_some());
    mesh.inflict(1, NodeFault::Destroy);
    mesh.inflict(0, NodeFault::Start);
    mesh.run_for(secs(60));
    (mesh, group)
}

/// Nodes 0 and 1 take turns, slowly enough for their rations, and then begin a new epoch.
fn rename_often(mesh: &mut Script, group: GroupId, count: u32) {
    for step in 0..count {
        mesh.command(step % 2, |node, now| node.rename(now, group, &format!("{step:x<80}")));
        mesh.run_for(secs(3));
    }
    mesh.commit(0, group, 1);
}

#[test]
fn a_member_who_missed_two_thousand_updates_agrees_in_ten_seconds_on_a_thin_radio() {
    let link = LinkKeys { node_kbit_s: Some(256.0), ..LinkKeys::default() };
    let (mut mesh, group) = settled_on(Script::start_with(1, 3, link), 3);
    mesh.inflict(2, NodeFault::Kill);
    rename_often(&mut mesh, group, 2000);
    mesh.inflict(2, NodeFault::Start);
    mesh.run_for(secs(10));
    let is_in_time = mesh.agree(group, 0..3);
    mesh.wait_for(secs(120), |mesh| mesh.agree(group, 0..3));
    assert!(is_in_time, "it is still fetching");
}

/// Node 2's one update lies beside all the others, so it can fold none of them away.
#[test]
#[should_panic(expected = "its ledger is full")]
fn known_issue_a_split_of_seventy_thousand_updates_heals() {
    let (mut mesh, group) = settled(3, 3);
    mesh.partition([0..2, 2..3]);
    mesh.command(2, |node, now| node.rename(now, group, "apart"));
    rename_often(&mut mesh, group, 70_000);
    mesh.heal();
    mesh.run_for(secs(120));
    let shortage = mesh.group(2, group).unwrap().shortage;
    assert!(shortage.is_none(), "its ledger is full");
    mesh.converge(group, 0..3);
    assert_eq!(mesh.group(2, group).unwrap().name, mesh.group(0, group).unwrap().name);
}

/// Nodes 0, 3 and 4 were away. Node 2 has joined, and node 1, which alone had the past, is destroyed.
fn several_return_to_a_joiner(has_admins: bool) -> (Script, GroupId) {
    let mut mesh = Script::start_with(1, 5, crate::reference_link());
    let group = mesh.create_group(NodeSet::from_iter([0, 1, 3, 4]));
    mesh.converge(group, [0, 1, 3, 4]);
    if has_admins {
        let admins = [mesh.person(1)];
        mesh.command(0, |node, now| node.choose_admins(now, group, &admins));
        mesh.run_for(secs(5));
    }
    [0, 3, 4].into_iter().for_each(|node| mesh.inflict(node, NodeFault::Kill));
    age(&mut mesh, 1, group, 700);
    mesh.add(1, group, 2);
    mesh.wait_for(secs(10), |mesh| mesh.group(2, group).is_some());
    mesh.inflict(1, NodeFault::Destroy);
    mesh.inflict(0, NodeFault::Start);
    mesh.run_for(secs(60));
    assert_eq!(mesh.group(0, group).unwrap().standing, Standing::Stranded);
    mesh.send(2, group, "while you were away");
    (mesh, group)
}

fn assert_back_by_the_card(mesh: &mut Script, group: GroupId, node: NodeIndex) {
    mesh.add(node, group, 2);
    mesh.run_for(secs(60));
    let standing = mesh.group(node, group).unwrap().standing;
    assert!(mesh.agree(group, [node, 2]), "node {node} is {standing:?}");
    assert!(crate::has(mesh, node, group, "while you were away"));
}

#[test]
fn a_card_brings_back_a_stranded_member_who_has_removed_someone_and_that_one_reads_no_more() {
    let (mut mesh, group) = several_return_to_a_joiner(false);
    mesh.remove_for_cause(0, group, 3);
    mesh.run_for(secs(5));
    assert_back_by_the_card(&mut mesh, group, 0);
    mesh.inflict(3, NodeFault::Start);
    mesh.run_for(secs(60));
    mesh.send(0, group, "secret");
    mesh.run_for(secs(60));
    assert!(!crate::has(&mesh, 3, group, "secret"), "the removed member reads it");
    mesh.remove(0, group, 3);
    mesh.wait_for(secs(60), |mesh| crate::has(mesh, 2, group, "secret"));
    assert!(!crate::has(&mesh, 3, group, "secret"));
}

#[test]
fn a_card_brings_back_each_of_two_stranded_members() {
    let (mut mesh, group) = several_return_to_a_joiner(false);
    mesh.inflict(4, NodeFault::Start);
    mesh.run_for(secs(60));
    assert_back_by_the_card(&mut mesh, group, 0);
    assert_back_by_the_card(&mut mesh, group, 4);
}

#[test]
fn a_card_brings_back_a_stranded_member_who_is_no_admin() {
    let (mut mesh, group) = several_return_to_a_joiner(true);
    assert_back_by_the_card(&mut mesh, group, 0);
}
