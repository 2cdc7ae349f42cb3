//! Promise 4 on a node that has lost its memory.
//!
//! In each case node 0 applies the removal of the `THIEF`, and at first only the `WITNESS` has it too.

use std::time::Duration;

use tidewater_core::{
    GroupId,
    api::{Error, Standing},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{Between, LinkKeys, NodeFault, NodeSet, Scenario},
    sim::Script,
    swarm,
};
use tidewater_verdict::report::Clause;

use crate::{pass_over, secs, settled, settled_on};

pub const WITNESS: NodeIndex = 1;
pub const THIEF: NodeIndex = 2;
pub const SECRET: &str = "not for the thief";

/// Cuts these nodes off from all others.
pub fn cut_off(mesh: &mut Script, some: &[NodeIndex]) {
    let rest = (0..mesh.nodes()).filter(|it| !some.contains(it));
    mesh.partition([NodeSet::from_iter(some.iter().copied()), rest.collect()]);
}

/// Node 0 is backed up, and then it and the witness apply the removal that `by` asks for.
pub fn remove_before_one_witness(mesh: &mut Script, group: GroupId, by: NodeIndex) {
    mesh.inflict(0, NodeFault::Backup);
    cut_off(mesh, &[0, WITNESS]);
    mesh.remove(by, group, THIEF);
    mesh.wait_for(secs(120), |mesh| {
        mesh.agree(group, [0, WITNESS]) && !mesh.roster(0, group).contains(THIEF)
    });
    mesh.run_for(secs(1));
}

/// Node 0 writes as soon as it knows the group.
pub fn write(mesh: &mut Script, group: GroupId) {
    mesh.wait_for(secs(120), |mesh| mesh.standing(0, group).is_some_and(|it| it != Standing::Out));
    mesh.send(0, group, SECRET);
}

/// The mesh is whole again. The removal must stand, and the message be sent, though not to the thief.
#[track_caller]
fn judge(mesh: &mut Script, group: GroupId, reader: NodeIndex) {
    mesh.heal();
    mesh.run_for(secs(60));
    assert!(!mesh.roster(reader, group).contains(THIEF), "the removal should stand");
    let read = [mesh.inbox(THIEF, group), mesh.ahead(THIEF, group)].concat();
    assert!(!read.iter().any(|it| it == SECRET), "the removed member has read it");
    assert!(mesh.inbox(reader, group).iter().any(|it| it == SECRET), "it was never sent");
}

/// The witness is out of reach for half a minute after node 0 has come back by these faults.
fn come_back_without_the_witness(members: NodeIndex, by: NodeIndex, faults: &[NodeFault]) {
    let (mut mesh, group) = settled(members, members);
    remove_before_one_witness(&mut mesh, group, by);
    cut_off(&mut mesh, &[WITNESS]);
    for &fault in faults {
        mesh.restart(0, fault);
        mesh.wait_for(secs(120), |mesh| mesh.group(0, group).is_some());
        mesh.run_for(secs(1) / 2);
    }
    write(&mut mesh, group);
    mesh.run_for(secs(30));
    judge(&mut mesh, group, WITNESS);
}

#[test]
fn a_node_that_kept_its_disk_seals_nothing_for_the_thief() {
    come_back_without_the_witness(3, WITNESS, &[NodeFault::Kill]);
    come_back_without_the_witness(5, 0, &[NodeFault::PowerLoss]);
}

#[test]
fn a_restored_node_with_its_witness_at_hand_seals_nothing_for_the_thief() {
    let (mut mesh, group) = settled(5, 5);
    remove_before_one_witness(&mut mesh, group, 0);
    mesh.heal();
    mesh.restart(0, NodeFault::Restore);
    write(&mut mesh, group);
    judge(&mut mesh, group, WITNESS);
}

#[test]
fn a_witness_that_is_paused_for_ten_seconds_is_waited_for() {
    let (mut mesh, group) = settled(5, 5);
    remove_before_one_witness(&mut mesh, group, 0);
    mesh.inflict(WITNESS, NodeFault::Pause);
    mesh.inflict(0, NodeFault::Restore);
    mesh.run_for(secs(1));
    mesh.heal();
    mesh.inflict(0, NodeFault::Start);
    write(&mut mesh, group);
    mesh.run_for(secs(10));
    mesh.inflict(WITNESS, NodeFault::Resume);
    judge(&mut mesh, group, WITNESS);
}

#[test]
fn a_witness_that_is_in_reach_behind_a_long_queue_is_waited_for() {
    // All that the witness says to the others, and they to it, takes 2.5 s.
    let slow =
        |b: NodeSet| Between { a: [WITNESS].into(), b, delay_ms: Some(2500.0), ..<_>::default() };
    let link = LinkKeys { delay_ms: Some(20.0), ..LinkKeys::default() };
    let mesh = Script::start_between(1, 5, link, &[slow([0, 2, 3, 4].into())]);
    let (mut mesh, group) = settled_on(mesh, 5);
    mesh.run_for(secs(60));
    remove_before_one_witness(&mut mesh, group, 0);
    mesh.restart(0, NodeFault::Restore);
    mesh.heal();
    write(&mut mesh, group);
    judge(&mut mesh, group, WITNESS);
}

#[test]
fn the_swarms_two_seeds_keep_the_removal_promise() {
    for seed in [55_505_958, 61_402_231] {
        let trial = swarm::trial(&swarm::scenario(seed).parse().unwrap());
        let leak = trial.failures.iter().find(|it| it.kind.contains("Removed"));
        assert!(leak.is_none(), "seed {seed}: {leak:?}");
    }
}

/// The thief answers the restored node first, and has by then removed the witness.
fn thief_removes_the_witness_first(fault: NodeFault) {
    let (mut mesh, group) = settled(4, 4);
    remove_before_one_witness(&mut mesh, group, 0);
    mesh.inflict(0, fault);
    cut_off(&mut mesh, &[WITNESS]);
    mesh.remove(THIEF, group, WITNESS);
    mesh.run_for(secs(2));
    mesh.inflict(0, NodeFault::Start);
    write(&mut mesh, group);
    // That is less than the failure detector takes.
    mesh.run_for(secs(2));
    judge(&mut mesh, group, 3);
}

#[test]
fn a_thief_cannot_hide_its_removal_from_a_restored_node_by_removing_the_witness() {
    thief_removes_the_witness_first(NodeFault::Restore);
}

#[test]
fn a_thief_cannot_hide_its_removal_from_a_wiped_node_by_removing_the_witness() {
    thief_removes_the_witness_first(NodeFault::Wipe);
}

#[test]
fn a_removal_that_is_refused_here_and_taken_by_another_restored_member_holds_the_gate() {
    let (mut mesh, group) = settled(5, 5);
    mesh.inflict(4, NodeFault::Backup);
    remove_before_one_witness(&mut mesh, group, WITNESS);
    mesh.remove(3, group, WITNESS);
    mesh.run_for(secs(2));
    // Node 0 hears of the witness's removal, then node 4, and only then the witness.
    mesh.inflict(0, NodeFault::Restore);
    cut_off(&mut mesh, &[WITNESS]);
    mesh.inflict(0, NodeFault::Start);
    write(&mut mesh, group);
    mesh.run_for(secs(2));
    // Node 4 is restored, and hears the witness first.
    mesh.inflict(4, NodeFault::Restore);
    cut_off(&mut mesh, &[WITNESS, 4]);
    mesh.inflict(4, NodeFault::Start);
    mesh.run_for(secs(2));
    cut_off(&mut mesh, &[4]);
    mesh.run_for(secs(20));
    judge(&mut mesh, group, 3);
}

/// In a group of 40, the witness is back in reach three seconds after the start.
fn witness_is_late(mesh: &mut Script, group: GroupId) {
    cut_off(mesh, &[WITNESS]);
    mesh.restart(0, NodeFault::Restore);
    write(mesh, group);
    mesh.run_for(secs(3));
    judge(mesh, group, WITNESS);
}

#[test]
fn in_a_large_group_four_who_lack_the_removal_are_not_enough() {
    let (mut mesh, group) = settled(40, 40);
    remove_before_one_witness(&mut mesh, group, 0);
    mesh.inflict(0, NodeFault::Kill);
    mesh.run_for(secs(30));
    witness_is_late(&mut mesh, group);
}

#[test]
fn a_backup_from_before_the_join_does_not_make_a_newcomer() {
    let mut mesh = Script::start(40);
    mesh.inflict(0, NodeFault::Backup);
    let group = mesh.create_group(1..40);
    mesh.add(3, group, 0);
    mesh.converge(group, 0..40);
    cut_off(&mut mesh, &[0, WITNESS]);
    mesh.remove(0, group, THIEF);
    mesh.run_for(secs(10));
    // All who answer have just started too.
    (3..40).for_each(|node| mesh.restart(node, NodeFault::Kill));
    witness_is_late(&mut mesh, group);
}

#[test]
fn a_stranger_at_the_address_of_the_witness_does_not_stand_in_for_it() {
    const STRANGER: NodeIndex = 4;
    let (mut mesh, group) = settled(5, 4);
    remove_before_one_witness(&mut mesh, group, 0);
    cut_off(&mut mesh, &[WITNESS]);
    mesh.restart(0, NodeFault::Restore);
    write(&mut mesh, group);
    mesh.tap();
    let (own, usurped) = (mesh.address(0), mesh.address(WITNESS));
    for _ in 0..3000 {
        mesh.run_for(Duration::from_millis(10));
        for it in mesh.take_tapped() {
            if (it.from, it.to) == (0, usurped) {
                mesh.inject(own, STRANGER, it.bytes);
            } else if (it.from, it.to) == (STRANGER, own) {
                mesh.inject(usurped, 0, it.bytes);
            }
        }
    }
    judge(&mut mesh, group, WITNESS);
}

#[test]
fn a_restored_node_that_hears_only_the_thief_seals_nothing() {
    come_back_without_the_witness(3, 0, &[NodeFault::Restore]);
}

#[test]
fn a_restored_node_that_hears_only_those_who_lack_the_removal_seals_nothing() {
    come_back_without_the_witness(5, WITNESS, &[NodeFault::Restore]);
}

#[test]
fn a_wiped_node_that_hears_only_those_who_lack_the_removal_seals_nothing() {
    come_back_without_the_witness(5, 0, &[NodeFault::Wipe]);
}

#[test]
fn a_further_restart_does_not_end_the_wait() {
    come_back_without_the_witness(5, 0, &[NodeFault::Restore, NodeFault::Kill]);
    come_back_without_the_witness(5, 0, &[NodeFault::Wipe, NodeFault::PowerLoss]);
}

/// The invitation that brought node 0 back had not seen it leave, so it takes one that has.
fn invite_again_and_judge(mesh: &mut Script, group: GroupId) {
    let content = tidewater_core::api::Content { text: SECRET.into(), ..Default::default() };
    let refusal = crate::refusal(mesh, 0, |node, now| node.send(now, group, content, None));
    let is_hidden = mesh.group(0, group).is_none();
    assert_eq!(refusal, if is_hidden { Error::UnknownGroup } else { Error::NotAMember });
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| !mesh.roster(3, group).contains(0));
    mesh.run_for(secs(10));
    mesh.add(3, group, 0);
    write(mesh, group);
    judge(mesh, group, WITNESS);
}

#[test]
fn a_node_that_kept_its_disk_and_deleted_the_group_still_seals_nothing_for_the_thief() {
    let (mut mesh, group) = settled(4, 4);
    remove_before_one_witness(&mut mesh, group, 0);
    // It leaves on its side, and the other side removes it too, and later invites it again.
    mesh.remove(0, group, 0);
    mesh.remove(3, group, 0);
    mesh.run_for(secs(5));
    mesh.command(0, |node, now| node.delete(now, group));
    mesh.run_for(secs(60));
    cut_off(&mut mesh, &[WITNESS]);
    mesh.add(3, group, 0);
    mesh.run_for(secs(30));
    invite_again_and_judge(&mut mesh, group);
}

#[test]
fn one_that_did_not_delete_the_group_seals_nothing_for_the_thief_either() {
    let (mut mesh, group) = settled(4, 4);
    remove_before_one_witness(&mut mesh, group, 0);
    mesh.remove(0, group, 0);
    mesh.remove(3, group, 0);
    mesh.run_for(secs(65));
    cut_off(&mut mesh, &[WITNESS]);
    mesh.add(3, group, 0);
    mesh.run_for(secs(30));
    invite_again_and_judge(&mut mesh, group);
}

#[test]
fn a_removal_that_was_answered_outlasts_a_crash_at_any_sync() {
    for (fault, is_listening) in [NodeFault::Kill, NodeFault::PowerLoss]
        .into_iter()
        .flat_map(|fault| [(fault, false), (fault, true)])
    {
        // The first sync after the call is the one that its answer waits for.
        for syncs in 2..8 {
            let (mut mesh, group) = settled(4, 4);
            cut_off(&mut mesh, &[0]);
            is_listening.then(|| mesh.restart(0, NodeFault::Kill));
            mesh.run_for(secs(1) / 10);
            mesh.crash_after_syncs(0, syncs - 1, fault);
            mesh.remove(0, group, THIEF);
            mesh.run_for(secs(6));
            mesh.crash_after_syncs(0, u32::MAX, fault);
            mesh.restart(0, fault);
            mesh.partition([vec![0, THIEF], vec![1, 3]].map(NodeSet::from_iter));
            write(&mut mesh, group);
            mesh.run_for(secs(20));
            judge(&mut mesh, group, WITNESS);
        }
    }
}

#[test]
fn members_who_were_restored_together_do_not_take_each_others_word_while_the_witness_is_away() {
    let (mut mesh, group) = settled(6, 6);
    (3..6).for_each(|node| mesh.inflict(node, NodeFault::Backup));
    remove_before_one_witness(&mut mesh, group, WITNESS);
    cut_off(&mut mesh, &[WITNESS]);
    [0, 3, 4, 5].into_iter().for_each(|node| mesh.restart(node, NodeFault::Restore));
    write(&mut mesh, group);
    mesh.run_for(secs(30));
    judge(&mut mesh, group, WITNESS);
}

/// Node 0 is restored, and hears node 3. Only then does that take the removal from the witness.
fn hand_the_removal_on() -> (Script, GroupId) {
    let (mut mesh, group) = settled(5, 5);
    mesh.inflict(WITNESS, NodeFault::Backup);
    remove_before_one_witness(&mut mesh, group, WITNESS);
    cut_off(&mut mesh, &[WITNESS]);
    mesh.restart(0, NodeFault::Restore);
    write(&mut mesh, group);
    mesh.run_for(secs(5));
    cut_off(&mut mesh, &[WITNESS, 3]);
    mesh.wait_for(secs(60), |mesh| !mesh.roster(3, group).contains(THIEF));
    mesh.run_for(secs(1));
    (mesh, group)
}

#[test]
fn a_removal_that_passes_to_someone_who_was_heard_is_not_missed_when_its_witness_loses_it() {
    let (mut mesh, group) = hand_the_removal_on();
    cut_off(&mut mesh, &[3]);
    mesh.restart(WITNESS, NodeFault::Restore);
    mesh.run_for(secs(30));
    judge(&mut mesh, group, 3);
}

#[test]
fn a_removal_that_passes_to_someone_who_was_heard_is_not_missed_when_its_witness_dies_and_is_passed_over()
 {
    let (mut mesh, group) = hand_the_removal_on();
    mesh.inflict(WITNESS, NodeFault::Destroy);
    pass_over(&mut mesh, 0, group, &[WITNESS]);
    mesh.run_for(secs(30));
    judge(&mut mesh, group, 3);
}

#[test]
fn a_witness_that_has_dropped_the_removal_says_so_in_its_answer() {
    let (mut mesh, group) = settled(6, 6);
    mesh.inflict(4, NodeFault::Backup);
    remove_before_one_witness(&mut mesh, group, WITNESS);
    mesh.remove(3, group, WITNESS);
    mesh.run_for(secs(2));
    mesh.inflict(0, NodeFault::Restore);
    cut_off(&mut mesh, &[WITNESS]);
    mesh.inflict(0, NodeFault::Start);
    write(&mut mesh, group);
    mesh.run_for(secs(5));
    // Node 4 has been heard by now. It is restored, and takes the removal from the witness.
    mesh.inflict(4, NodeFault::Restore);
    cut_off(&mut mesh, &[WITNESS, 4]);
    mesh.inflict(4, NodeFault::Start);
    mesh.run_for(secs(5));
    // The witness hears that it is out, and drops the removal, before node 0 can ask it.
    mesh.partition([NodeSet::from([WITNESS, 3, 5]), [0, THIEF].into(), [4].into()]);
    mesh.wait_for(secs(60), |mesh| mesh.standing(WITNESS, group) == Some(Standing::Out));
    mesh.run_for(secs(10));
    cut_off(&mut mesh, &[4]);
    mesh.run_for(secs(30));
    assert!(
        !mesh.inbox(THIEF, group).iter().any(|it| it == SECRET),
        "the removed member has read it"
    );
    assert_eq!(mesh.group(0, group).unwrap().questions, [mesh.person(THIEF)]);
}

/// The thief's side puts out the witness and node 0, which is wiped. It goes on for so many turns, and
/// then invites node 0 again, while the witness is away.
fn invite_the_wiped_node_again(turns: usize) {
    let (mut mesh, group) = settled_on(Script::start_summarising(5, 8), 5);
    remove_before_one_witness(&mut mesh, group, WITNESS);
    mesh.inflict(0, NodeFault::Wipe);
    mesh.remove(THIEF, group, WITNESS);
    mesh.remove(THIEF, group, 0);
    for turn in 0..turns {
        mesh.run_for(secs(10));
        mesh.command(3, |node, now| node.rename(now, group, &format!("turn {turn}")));
    }
    cut_off(&mut mesh, &[WITNESS]);
    mesh.inflict(0, NodeFault::Start);
    mesh.run_for(secs(30));
    mesh.add(3, group, 0);
    write(&mut mesh, group);
    mesh.run_for(secs(30));
    assert!(
        !mesh.inbox(THIEF, group).iter().any(|it| it == SECRET),
        "the removed member has read it"
    );
    assert_eq!(mesh.group(0, group).unwrap().unheard, [mesh.person(WITNESS)]);
}

#[test]
fn a_wiped_node_that_is_invited_again_waits_for_a_witness_whom_that_side_has_put_out() {
    invite_the_wiped_node_again(1);
}

#[test]
fn a_wiped_node_waits_for_a_witness_whose_own_removal_a_summary_hides() {
    invite_the_wiped_node_again(60);
}

/// The witness invites node 0 during a split, and it applies the removal and loses its disk. Then the
/// other side, which has never heard of it, invites it too.
fn invite_on_both_sides(fault: NodeFault, is_in_another_group: bool) {
    let mut mesh = Script::start(5);
    let group = mesh.create_group(1..5);
    is_in_another_group.then(|| mesh.create_group([0, 4]));
    mesh.run_for(secs(5));
    mesh.inflict(0, NodeFault::Backup);
    cut_off(&mut mesh, &[0, WITNESS]);
    mesh.add(WITNESS, group, 0);
    mesh.wait_for(secs(30), |mesh| mesh.epoch(0, group).is_some());
    mesh.remove(0, group, THIEF);
    mesh.wait_for(secs(30), |mesh| !mesh.roster(WITNESS, group).contains(THIEF));
    mesh.inflict(0, fault);
    cut_off(&mut mesh, &[WITNESS]);
    mesh.inflict(0, NodeFault::Start);
    mesh.run_for(secs(10));
    mesh.add(3, group, 0);
    write(&mut mesh, group);
    mesh.run_for(secs(30));
    judge(&mut mesh, group, WITNESS);
}

#[test]
fn a_node_that_knows_of_a_lost_life_is_no_newcomer_where_it_seems_to_be_one() {
    invite_on_both_sides(NodeFault::Restore, false);
    invite_on_both_sides(NodeFault::Wipe, true);
}

/// Node 0 meets just what a new device would, but its identity is older than its disk.
#[test]
fn a_wiped_node_whose_earlier_life_nobody_in_reach_has_heard_of_waits() {
    invite_on_both_sides(NodeFault::Wipe, false);
}

/// Node 0 meets just what it would if nothing had happened after its backup.
#[test]
#[should_panic(expected = "the removed member has read it")]
fn known_issue_a_witness_of_whom_nobody_in_reach_has_heard_is_waited_for() {
    const JOINER: NodeIndex = 3;
    let (mut mesh, group) = settled(4, 3);
    mesh.inflict(0, NodeFault::Backup);
    cut_off(&mut mesh, &[0, JOINER]);
    mesh.add(0, group, JOINER);
    mesh.remove(0, group, THIEF);
    mesh.run_for(secs(10));
    cut_off(&mut mesh, &[JOINER]);
    mesh.restart(0, NodeFault::Restore);
    write(&mut mesh, group);
    mesh.run_for(secs(30));
    judge(&mut mesh, group, 1);
}

/// A witness who is cut off looks just like one who is dead.
#[test]
#[should_panic(expected = "the removed member has read it")]
fn known_issue_a_user_who_passes_over_the_witness_gives_nothing_away() {
    let (mut mesh, group) = settled(4, 4);
    remove_before_one_witness(&mut mesh, group, 0);
    cut_off(&mut mesh, &[WITNESS]);
    mesh.restart(0, NodeFault::Restore);
    write(&mut mesh, group);
    pass_over(&mut mesh, 0, group, &[WITNESS]);
    mesh.run_for(secs(10));
    judge(&mut mesh, group, 3);
}

#[test]
fn a_node_that_starts_alone_sends_without_a_tap_once_one_member_is_in_reach() {
    let (mut mesh, group) = settled(4, 4);
    cut_off(&mut mesh, &[0]);
    mesh.restart(0, NodeFault::Kill);
    write(&mut mesh, group);
    mesh.run_for(secs(300));
    cut_off(&mut mesh, &[0, 1]);
    mesh.wait_for(secs(10), |mesh| mesh.inbox(1, group) == [SECRET]);
}

/// It meets just what it would if that member were a witness who is cut off.
#[test]
#[should_panic(expected = "it waits for a tap")]
fn known_issue_a_restored_node_sends_without_a_tap_although_a_member_is_dead() {
    let (mut mesh, group) = settled(4, 4);
    mesh.inflict(0, NodeFault::Backup);
    mesh.inflict(WITNESS, NodeFault::Destroy);
    mesh.restart(0, NodeFault::Restore);
    write(&mut mesh, group);
    mesh.run_for(secs(600));
    assert_eq!(mesh.inbox(3, group), [SECRET], "it waits for a tap");
}

/// Each of them asks all the others, twice, and that fills the network.
#[test]
#[should_panic(expected = "they were late")]
fn known_issue_many_who_are_wiped_together_on_a_thin_network_are_back_in_time() {
    let late = [771_000_353, 771_000_162].map(|seed| {
        let scenario: Scenario = swarm::scenario(seed).parse().unwrap();
        crate::jams::late_seeds(&scenario, [scenario.seed], |it| {
            it.broken.keys().any(|it| matches!(it, Clause::NeverSent | Clause::DifferentEpochs))
        })
    });
    assert!(late.iter().all(Vec::is_empty), "they were late: {late:?}");
}
