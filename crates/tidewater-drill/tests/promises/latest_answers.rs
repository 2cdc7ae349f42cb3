//! A person's latest answer to an order reaches its sender, whatever becomes of either's seat or disk.

use test_case::test_case;
use tidewater_core::{
    GroupId, MessageId,
    api::{Acknowledgement, Addressees, Content, Happening},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{
    expiry::{GONE_S, KEEP_S, keep},
    secs, settled,
};

/// Four members, of whom node 0 has sent an order to everyone.
struct Order {
    mesh: Script,
    group: GroupId,
    id: MessageId,
}

impl Order {
    fn new() -> Order {
        let (mut mesh, group) = settled(4, 4);
        let content = Content { acknowledge: Some(Addressees::Everyone), ..Content::default() };
        let id = mesh.command(0, |node, now| node.send(now, group, content, None));
        mesh.run_for(secs(10));
        Order { mesh, group, id }
    }

    fn answer(&mut self, by: NodeIndex, can: bool) {
        let Order { group, id, .. } = *self;
        self.mesh.command(by, |node, now| match can {
            true => node.acknowledge(now, group, id),
            false => node.decline_order(now, (group, id), "no fuel".into(), None).map(drop),
        });
        self.mesh.run_for(secs(3));
    }

    fn cut_off(&mut self, node: NodeIndex) {
        self.mesh.partition([NodeSet::from_iter((0..4).filter(|&it| it != node)), [node].into()]);
    }

    /// What the sender has of the other three after a calm minute, with no question from its user.
    fn outcome(&mut self) -> [Option<bool>; 3] {
        let Order { ref mut mesh, group, id } = *self;
        mesh.heal();
        mesh.run_for(secs(60));
        let roll = mesh.command(0, |node, now| node.roll_call(now, group, id));
        let lists =
            [(roll.acknowledged, Some(true)), (roll.unable, Some(false)), (roll.awaited, None)];
        let members = mesh.roster(0, group);
        [1, 2, 3].map(|node| {
            if !members.contains(node) {
                assert!(!lists[2].0.contains(&mesh.person(node)), "someone who is out is awaited");
                (!roll.gone.contains(&mesh.person(node))).then_some(())?;
            }
            lists.iter().find(|it| it.0.contains(&mesh.person(node))).expect("it is listed").1
        })
    }

    fn doubted(&mut self) -> Vec<tidewater_core::PersonId> {
        let Order { group, id, .. } = *self;
        self.mesh.command(0, |node, now| node.roll_call(now, group, id)).doubted
    }

    fn has_told_its_user(&self, node: NodeIndex) -> bool {
        let own = Acknowledgement { id: self.id, by: self.mesh.person(node) };
        self.mesh.events(node, self.group).contains(&Happening::Acknowledged(own))
    }
}

#[test]
fn an_acknowledgement_in_a_backup_does_not_undo_a_later_unable() {
    let mut it = Order::new();
    it.cut_off(1);
    it.answer(1, true);
    it.mesh.inflict(1, NodeFault::Backup);
    it.answer(1, false);
    assert_eq!(it.outcome()[0], Some(false));
    it.cut_off(1);
    it.mesh.restart(1, NodeFault::Restore);
    it.mesh.run_for(secs(120));
    assert_eq!(it.outcome()[0], Some(false));
}

#[test]
fn answers_that_are_given_while_the_sender_is_out_reach_it_in_its_next_seat() {
    let mut it = Order::new();
    it.answer(1, true);
    it.answer(2, false);
    it.mesh.remove(3, it.group, 0);
    it.mesh.converge(it.group, 1..4);
    it.answer(1, false);
    it.answer(2, true);
    it.mesh.run_for(secs(900));
    it.mesh.add(3, it.group, 0);
    assert_eq!(it.outcome(), [Some(false), Some(true), None]);
}

#[test]
fn an_unable_reaches_a_sender_who_was_off_for_longer_than_the_group_keeps_messages() {
    let mut it = Order::new();
    it.answer(1, true);
    keep(&mut it.mesh, 2, it.group, Some(KEEP_S));
    it.mesh.inflict(0, NodeFault::Kill);
    it.answer(1, false);
    it.mesh.run_for(secs(GONE_S));
    it.mesh.inflict(0, NodeFault::Start);
    assert_eq!(it.outcome()[0], Some(false));
}

#[test]
fn an_acknowledgement_arrives_though_its_message_was_found_in_a_copied_folder() {
    let mut it = Order::new();
    it.answer(1, false);
    it.cut_off(1);
    it.mesh.restart(1, NodeFault::Kill);
    it.answer(1, true);
    it.mesh.inflict(1, NodeFault::Backup);
    it.mesh.restart(1, NodeFault::Restore);
    assert_eq!(it.outcome()[0], Some(true));
}

#[test]
fn a_sender_that_has_lost_its_disk_gets_its_answers_back_unasked() {
    for fault in [NodeFault::Wipe, NodeFault::Restore] {
        let mut it = Order::new();
        it.mesh.inflict(0, NodeFault::Backup);
        it.answer(1, true);
        it.mesh.restart(0, fault);
        assert_eq!(it.outcome(), [Some(true), None, None], "{fault:?}");
    }
}

#[test]
fn a_bootstrap_peer_gets_its_own_answer_back_and_so_it_outlasts_the_loss_of_both_disks_in_turn() {
    for fault in [NodeFault::Wipe, NodeFault::Restore] {
        let mut it = Order::new();
        it.mesh.inflict(1, NodeFault::Backup);
        it.answer(1, true);
        it.mesh.restart(1, fault);
        it.outcome();
        assert!(it.has_told_its_user(1), "{fault:?}");
        it.mesh.restart(0, NodeFault::Wipe);
        assert_eq!(it.outcome()[0], Some(true), "{fault:?}");
    }
}

#[test]
fn a_restored_bootstrap_peer_who_was_out_gets_its_answer_back_from_a_sender_who_is_restored_meanwhile()
 {
    let mut it = Order::new();
    it.mesh.inflict(1, NodeFault::Backup);
    it.answer(1, true);
    it.mesh.remove(2, it.group, 1);
    it.mesh.run_for(secs(5));
    it.mesh.inflict(0, NodeFault::Backup);
    for node in [1, 0] {
        it.mesh.restart(node, NodeFault::Restore);
        it.mesh.run_for(secs(30));
    }
    it.mesh.add(2, it.group, 1);
    assert_eq!(it.outcome()[0], Some(true));
    assert!(it.has_told_its_user(1));
}

#[test]
fn a_restored_bootstrap_peer_is_told_of_its_own_acknowledgement_that_went_as_a_message() {
    let mut it = Order::new();
    it.mesh.inflict(1, NodeFault::Backup);
    it.cut_off(0);
    it.answer(1, true);
    it.mesh.run_for(secs(120));
    assert_eq!(crate::held(&it.mesh, 2, it.group), 2, "it has become a message");
    it.mesh.restart(1, NodeFault::Restore);
    it.mesh.run_for(secs(30));
    assert_eq!(crate::held(&it.mesh, 1, it.group), 2, "that has come back");
    assert!(it.has_told_its_user(1));
}

#[test]
fn an_acknowledgement_arrives_after_its_bootstrap_peers_removal_unless_that_was_for_cause() {
    for (remove, outcome) in
        [(Script::remove as fn(&mut _, _, _, _) -> _, Some(true)), (Script::remove_for_cause, None)]
    {
        let mut it = Order::new();
        it.mesh.inflict(0, NodeFault::Kill);
        it.answer(1, true);
        remove(&mut it.mesh, 2, it.group, 1);
        it.mesh.run_for(secs(5));
        it.cut_off(1);
        it.mesh.inflict(0, NodeFault::Start);
        it.mesh.converge(it.group, [0, 2, 3]);
        assert_eq!(it.outcome()[0], outcome);
    }
}

#[test]
fn an_answer_after_a_restore_beats_one_whose_holders_were_passed_over_whatever_the_clock() {
    for (can, clock_s) in [(true, 0.0), (true, -3600.0), (false, -3600.0)] {
        let mut it = Order::new();
        it.mesh.inflict(1, NodeFault::Backup);
        it.answer(1, !can);
        it.cut_off(1);
        it.mesh.inflict(1, NodeFault::Clock(clock_s));
        it.mesh.restart(1, NodeFault::Restore);
        it.mesh.run_for(secs(60));
        it.mesh.command(1, |node, now| node.pass_over_all(now, it.group));
        it.answer(1, can);
        it.mesh.restart(1, NodeFault::Kill);
        assert_eq!(it.outcome()[0], Some(can), "with a clock that is off by {clock_s}");
    }
}

#[test]
fn a_retry_of_an_old_unable_after_a_lost_disk_undoes_no_later_acknowledgement() {
    for is_image in [false, true] {
        let mut it = Order::new();
        let order = (it.group, it.id);
        let decline = |mesh: &mut Script| {
            mesh.command(1, |node, now| node.decline_order(now, order, "no fuel".into(), Some("1")))
        };
        it.mesh.inflict(1, NodeFault::Backup);
        let first = decline(&mut it.mesh);
        it.mesh.run_for(secs(3));
        it.answer(1, true);
        if is_image {
            it.mesh.restore_image(1);
            it.mesh.inflict(1, NodeFault::Start);
        } else {
            it.mesh.restart(1, NodeFault::Restore);
        }
        assert_eq!(decline(&mut it.mesh), first);
        assert_eq!(it.outcome()[0], Some(true));
        assert_eq!(it.mesh.node(1).unwrap().0.own_answer(it.group, it.id), Some(true));
    }
}

#[test]
fn an_unsent_unable_leaves_no_acknowledgement_standing_and_counts_for_nothing_once_discarded() {
    for (before, is_discarded) in
        [Some(true), None].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let mut it = Order::new();
        let group = it.group;
        before.inspect(|&can| it.answer(1, can));
        it.cut_off(1);
        it.mesh.restart(1, NodeFault::Kill);
        it.answer(1, false);
        it.mesh.remove(0, group, 1);
        assert_eq!(it.outcome()[0], before.map(|_| false));
        it.mesh.add(0, group, 1);
        it.mesh.converge(group, 0..4);
        it.mesh.command(1, |node, now| match node.unsent(group)?[0].id {
            id if is_discarded => node.discard(now, group, id),
            id => node.send_anew(now, group, id).map(drop),
        });
        let last = if is_discarded { before } else { Some(false) };
        assert_eq!(it.outcome()[0], last);
        assert_eq!(it.mesh.node(1).unwrap().0.own_answer(group, it.id), last);
    }
}

#[test]
fn a_wiped_sender_gets_back_the_acknowledgement_of_someone_who_has_left() {
    let mut it = Order::new();
    it.answer(1, true);
    it.mesh.remove(1, it.group, 1);
    it.mesh.run_for(secs(10));
    it.mesh.restart(0, NodeFault::Wipe);
    assert_eq!(it.outcome(), [Some(true), None, None]);
}

#[test]
fn an_unable_that_waits_for_an_absent_member_undoes_an_acknowledgement_unless_it_is_a_retry() {
    for key in [None, Some("new"), Some("old")] {
        let mut it = Order::new();
        let order = (it.group, it.id);
        let decline = |mesh: &mut Script, key| {
            mesh.command(1, |node, now| node.decline_order(now, order, "no fuel".into(), key));
            mesh.run_for(secs(3));
        };
        it.answer(1, true);
        it.mesh.inflict(1, NodeFault::Backup);
        decline(&mut it.mesh, Some("old"));
        it.answer(1, true);
        it.mesh.inflict(2, NodeFault::Kill);
        it.mesh.restart(1, NodeFault::Restore);
        decline(&mut it.mesh, key);
        assert_eq!(it.outcome()[0], Some(key == Some("old")), "with the key {key:?}");
    }
}

#[test]
fn a_roll_call_keeps_those_who_have_left() {
    let mut it = Order::new();
    it.answer(1, true);
    it.answer(2, false);
    (1..4).for_each(|node| _ = it.mesh.remove(node, it.group, node));
    assert_eq!(it.outcome(), [Some(true), Some(false), None]);
}

#[test]
fn acknowledgers_are_given_in_the_order_of_their_arrival_though_the_clock_goes_back() {
    let mut it = Order::new();
    for (turn, node) in (1..).zip([2, 3, 1]) {
        it.answer(node, true);
        it.mesh.inflict(0, NodeFault::Clock(-60.0 * f64::from(turn)));
    }
    let all = it.mesh.node(0).unwrap().0.acknowledgers(it.group, it.id);
    assert!(all.iter().map(|it| it.person).eq([2, 3, 1].map(|node| it.mesh.person(node))));
}

#[test]
fn both_ends_have_the_last_answer_after_any_mix_of_splits_absences_and_lost_disks() {
    for seed in 0..24 {
        let (mut it, mut rng) = (Order::new(), fastrand::Rng::with_seed(seed));
        let mut last = [None; 3];
        (0..4).for_each(|node| it.mesh.inflict(node, NodeFault::Backup));
        for round in 0..8 {
            let (node, is_out) = (rng.u32(0..3), rng.u8(..4) == 0);
            if is_out {
                it.mesh.remove(3, it.group, 0);
                it.mesh.converge(it.group, 1..4);
            }
            rng.bool().then(|| it.cut_off(node));
            let faults = [NodeFault::Kill, NodeFault::PowerLoss, NodeFault::Restore];
            it.mesh.inflict(node, NodeFault::Clock(rng.i32(-900..900).into()));
            it.mesh.restart(node, faults[rng.usize(0..3)]);
            for _ in 0..rng.u32(0..4) {
                let (by, can) = (rng.u32(1..3), rng.bool());
                it.answer(by, can);
                last[by as usize - 1] = Some(can);
                (rng.u8(..3) == 0).then(|| it.mesh.inflict(by, NodeFault::Backup));
                it.mesh.run_for(secs(rng.u64(0..40)));
            }
            is_out.then(|| it.mesh.add(3, it.group, 0));
            assert_eq!(it.outcome(), last, "seed {seed}, round {round}");
            let own = [1, 2, 3].map(|by| it.mesh.node(by).unwrap().0.own_answer(it.group, it.id));
            assert_eq!(own, last, "seed {seed}, round {round}");
            if rng.u8(..4) == 0 {
                it.mesh.restart(node, NodeFault::Wipe);
                assert_eq!(it.outcome(), last, "seed {seed}, after round {round}");
            }
        }
    }
}

/// Node 2 removes node 3 for cause, while node 3 reaches only the order's sender.
fn expel_across_a_split(it: &mut Order) {
    it.mesh.partition([[0, 3], [1, 2]]);
    it.mesh.remove_for_cause(2, it.group, 3);
    it.mesh.run_for(secs(5));
}

#[test_case(&[], &[true] => None; "a tap")]
#[test_case(&[], &[false] => None; "an unable")]
#[test_case(&[], &[false, true] => None; "two messages")]
#[test_case(&[false], &[true] => Some(false); "after the owners unable")]
#[test_case(&[true], &[false] => Some(true); "after the owners tap")]
#[test_case(&[true], &[true] => Some(true); "the same as the owners")]
#[test_case(&[true, false], &[true, false] => Some(false); "after both of the owners")]
fn an_answer_from_after_its_bootstrap_peers_removal_for_cause_is_undone(
    owners: &[bool],
    thiefs: &[bool],
) -> Option<bool> {
    let mut it = Order::new();
    owners.iter().for_each(|&can| it.answer(3, can));
    expel_across_a_split(&mut it);
    thiefs.iter().for_each(|&can| it.answer(3, can));
    let outcome = it.outcome()[2];
    it.mesh.restart(0, NodeFault::Kill);
    assert_eq!(it.outcome()[2], outcome);
    outcome
}

#[test]
fn an_answer_that_was_undone_is_said_again_once_its_bootstrap_peer_is_back() {
    let mut it = Order::new();
    expel_across_a_split(&mut it);
    it.answer(3, true);
    assert_eq!(it.outcome()[2], None);
    let doubted = |it: &Order| it.mesh.node(0).unwrap().0.doubted_acknowledgers(it.group, it.id);
    assert_eq!(Vec::from_iter(doubted(&it).iter().map(|it| it.person)), [it.mesh.person(3)]);
    it.mesh.add(2, it.group, 3);
    assert_eq!(it.outcome()[2], Some(true));
    assert!(doubted(&it).is_empty());
}

#[test]
fn an_answer_that_its_bootstrap_peers_remover_had_seen_counts_however_late_it_reaches_the_sender() {
    let mut it = Order::new();
    it.cut_off(0);
    it.answer(3, false);
    it.mesh.remove_for_cause(2, it.group, 3);
    it.mesh.run_for(secs(5));
    it.mesh.partition([[0, 3], [1, 2]]);
    it.mesh.run_for(secs(30));
    assert_eq!(it.outcome()[2], Some(false));
}

#[test]
fn an_answer_from_after_an_ordinary_removal_stays() {
    let mut it = Order::new();
    it.mesh.partition([[0, 3], [1, 2]]);
    it.mesh.remove(2, it.group, 3);
    it.mesh.run_for(secs(5));
    it.answer(3, true);
    assert_eq!(it.outcome()[2], Some(true));
}

/// Node 3 taps, and is removed for cause by node 2 ten seconds later. One node's clock is off by so much.
fn outcome_of_a_true_tap(node: NodeIndex, skew_s: f64) -> Option<bool> {
    let mut it = Order::new();
    it.mesh.inflict(node, NodeFault::Clock(skew_s));
    it.answer(3, true);
    it.mesh.run_for(secs(10));
    it.mesh.remove_for_cause(2, it.group, 3);
    it.outcome()[2]
}

#[test_case(0; "the senders")]
#[test_case(3; "the givers")]
fn a_true_tap_outlasts_a_removal_for_cause_although_one_clock_is_fast(node: NodeIndex) {
    assert_eq!(outcome_of_a_true_tap(node, 120.0), Some(true));
}

#[test]
fn a_true_tap_outlasts_a_removal_for_cause_by_a_slow_clock() {
    assert_eq!(outcome_of_a_true_tap(2, -120.0), Some(true), "the true tap is gone");
}

#[test]
fn a_tap_that_a_thief_has_backdated_is_undone() {
    let mut it = Order::new();
    it.mesh.inflict(3, NodeFault::Clock(-120.0));
    expel_across_a_split(&mut it);
    it.answer(3, true);
    assert_eq!(it.outcome()[2], None, "the thief's tap counts");
    assert_eq!(it.doubted(), [it.mesh.person(3)]);
}

/// The sender gets the same bytes at the same time as from that thief.
#[test]
fn a_true_tap_that_arrives_after_a_removal_for_cause_is_shown_as_doubted() {
    let mut it = Order::new();
    it.cut_off(3);
    it.answer(3, true);
    it.mesh.partition([0..1, 1..3, 3..4]);
    it.mesh.remove_for_cause(2, it.group, 3);
    it.mesh.run_for(secs(5));
    it.mesh.partition([[0, 3], [1, 2]]);
    it.mesh.wait_for(secs(120), |mesh| {
        !mesh.node(0).unwrap().0.acknowledgers(it.group, it.id).is_empty()
    });
    assert_eq!((it.outcome()[2], it.doubted()), (None, vec![it.mesh.person(3)]));
}
