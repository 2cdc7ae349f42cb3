//! The order of a sender's messages, when it has lost a disk.

use tidewater_core::{
    GroupId,
    api::{Content, DeliveryState, Standing},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{LinkKeys, NodeFault, NodeSet},
    sim::Script,
};

use crate::{
    has, held, is_frame, late, ms, pass_over, quick_link, save, secs, settled, settled_on, tap,
};

/// Node 3 is off. Nothing is split or lost, and nodes 1 and 2 hold "first" and answer all the time.
fn write_after(fault: NodeFault) {
    let is_wrong = |&seed: &u64| {
        let (mut mesh, group) = settled_on(Script::start_with(seed, 4, quick_link()), 4);
        mesh.inflict(3, NodeFault::Kill);
        mesh.inflict(0, NodeFault::Backup);
        // Enough that it takes a moment to fetch.
        for _ in 0..100 {
            (1..3).for_each(|node| _ = mesh.send(node, group, &"x".repeat(4000)));
            mesh.run_for(ms(100));
        }
        save(&mut mesh, 0, group, "first");
        mesh.run_for(secs(30));
        mesh.restart(0, fault);
        mesh.wait_for(secs(60), |mesh| mesh.standing(0, group) == Some(Standing::Member));
        mesh.inflict(3, NodeFault::Start);
        save(&mut mesh, 0, group, "second");
        mesh.run_for(secs(60));
        let mut inbox = mesh.inbox(3, group);
        inbox.retain(|text| text.len() < 100);
        assert_eq!(inbox.len(), 2);
        inbox != ["first", "second"]
    };
    assert_eq!(Vec::from_iter((0..10).filter(is_wrong)), [0; 0], "seeds shown out of order");
}

#[test]
fn a_restored_sender_in_reach_of_its_old_messages_is_shown_in_order() {
    write_after(NodeFault::Restore);
}

#[test]
fn a_wiped_sender_in_reach_of_its_old_messages_is_shown_in_order() {
    write_after(NodeFault::Wipe);
}

#[test]
fn a_restarted_sender_is_shown_in_order() {
    write_after(NodeFault::PowerLoss);
}

/// Node 2 has only the first message. Node 1 has only the `more` after it, and withholds them.
fn write_after_a_wipe_while_messages_are_withheld(more: usize) {
    let texts = Vec::from_iter((0..more + 2).map(|number| number.to_string()));
    let is_wrong = |&seed: &u64| {
        let (mut mesh, group) = settled_on(Script::start_with(seed, 3, quick_link()), 3);
        mesh.partition([vec![0, 2], vec![1]].map(NodeSet::from_iter));
        mesh.send(0, group, &texts[0]);
        mesh.wait_for(secs(5), |mesh| held(mesh, 2, group) == 1);
        mesh.partition([0..2, 2..3]);
        texts[1..=more].iter().for_each(|text| _ = mesh.send(0, group, text));
        mesh.wait_for(secs(5), |mesh| held(mesh, 1, group) >= more);
        mesh.restart(0, NodeFault::Wipe);
        mesh.heal();
        mesh.wait_for(secs(60), |mesh| mesh.standing(0, group) == Some(Standing::Member));
        mesh.send(0, group, &texts[more + 1]);
        mesh.run_for(secs(60));
        (1..3).any(|node| mesh.inbox(node, group) != texts)
    };
    assert_eq!(Vec::from_iter((0..10).filter(is_wrong)), [0; 0], "seeds shown out of order");
}

#[test]
fn a_wiped_sender_follows_a_message_that_its_only_holder_still_withholds() {
    write_after_a_wipe_while_messages_are_withheld(1);
}

#[test]
fn a_wiped_sender_follows_hundreds_that_are_withheld() {
    write_after_a_wipe_while_messages_are_withheld(300);
}

/// The one holder of "first" answers its restored sender, and is paused before it has given that back.
fn pause_the_holder_after_its_answer() -> (Script, GroupId) {
    let (mut mesh, group) = settled(3, 3);
    mesh.inflict(0, NodeFault::Backup);
    mesh.partition([0..2, 2..3]);
    mesh.send(0, group, "first");
    mesh.wait_for(secs(5), |mesh| mesh.inbox(1, group) == ["first"]);
    mesh.restart(0, NodeFault::Restore);
    let frames = tap(&mut mesh, 1);
    mesh.wait_for(secs(30), |_| frames.try_iter().any(|it| is_frame(&it, "ask shelves")));
    mesh.inflict(1, NodeFault::Pause);
    mesh.heal();
    mesh.send(0, group, "second");
    mesh.run_for(secs(120));
    assert_eq!(mesh.inbox(2, group), [""; 0]);
    (mesh, group)
}

#[test]
fn a_restored_sender_waits_for_a_holder_who_answers_and_then_falls_silent() {
    let (mut mesh, group) = pause_the_holder_after_its_answer();
    mesh.inflict(1, NodeFault::Resume);
    mesh.wait_for(secs(60), |mesh| mesh.inbox(2, group) == ["first", "second"]);
}

#[test]
fn a_holder_who_keeps_a_restored_sender_waiting_is_named_and_can_be_passed_over() {
    let (mut mesh, group) = pause_the_holder_after_its_answer();
    pass_over(&mut mesh, 0, group, &[1]);
    mesh.wait_for(secs(10), |mesh| mesh.inbox(2, group) == ["second"]);
}

/// The sender can't tell this from a run in which the holder is dead, and it has never written.
#[test]
#[should_panic(expected = "the order of sending")]
fn known_issue_a_restored_sender_who_passes_over_every_holder_is_shown_out_of_order() {
    let (mut mesh, group) = settled(3, 3);
    mesh.inflict(0, NodeFault::Backup);
    mesh.partition([0..2, 2..3]);
    mesh.send(0, group, "first");
    mesh.wait_for(secs(5), |mesh| mesh.inbox(1, group) == ["first"]);
    mesh.inflict(1, NodeFault::Kill);
    mesh.heal();
    mesh.restart(0, NodeFault::Restore);
    mesh.send(0, group, "second");
    pass_over(&mut mesh, 0, group, &[1]);
    mesh.wait_for(secs(30), |mesh| mesh.inbox(2, group) == ["second"]);
    mesh.inflict(1, NodeFault::Start);
    mesh.wait_for(secs(60), |mesh| has(mesh, 2, group, "first"));
    assert_eq!(mesh.inbox(2, group), ["first", "second"], "the order of sending");
}

/// Nodes 1 and 2 have "first", and are passed over. Node 3, a joiner, has only "second".
#[test]
fn a_restored_sender_follows_a_message_that_it_has_back_although_it_lacks_the_one_before() {
    let (mut mesh, group) = settled(5, 3);
    mesh.inflict(0, NodeFault::Backup);
    save(&mut mesh, 0, group, "first");
    (1..3).for_each(|node| mesh.inflict(node, NodeFault::Kill));
    mesh.add(0, group, 3);
    mesh.send(0, group, "second");
    mesh.wait_for(secs(60), |mesh| has(mesh, 3, group, "second"));
    mesh.restart(0, NodeFault::Restore);
    pass_over(&mut mesh, 0, group, &[1, 2]);
    // Another joiner brings node 1 the third alone.
    mesh.add(0, group, 4);
    mesh.run_for(secs(10));
    save(&mut mesh, 0, group, "third");
    mesh.partition([vec![0, 3], vec![1, 4]].map(NodeSet::from_iter));
    mesh.inflict(1, NodeFault::Start);
    mesh.wait_for(secs(120), |mesh| has(mesh, 1, group, "third"));
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| has(mesh, 1, group, "second"));
    assert_eq!(mesh.inbox(1, group), ["first", "second", "third"]);
}

/// Node 0 is restored `lives` times, and each time only one member hears what it writes. Its last life
/// writes "first", then gets all those back, and then writes "second".
fn write_after_many_restores(lives: NodeIndex) {
    let (mut mesh, group) = settled(8, 8);
    let apart = |mesh: &mut Script, together: Vec<NodeIndex>| {
        let alone = (0..8).filter(|node| !together.contains(node)).map(|node| [node].into());
        mesh.partition(alone.chain([NodeSet::from_iter(together.clone())]));
    };
    mesh.inflict(0, NodeFault::Backup);
    for holder in (1..=lives).chain([6]) {
        apart(&mut mesh, vec![0, holder]);
        mesh.restart(0, NodeFault::Restore);
        mesh.send(0, group, if holder == 6 { "first" } else { "old" });
        pass_over(&mut mesh, 0, group, &Vec::from_iter((1..8).filter(|&it| it != holder)));
        mesh.wait_for(secs(60), |mesh| held(mesh, holder, group) == 1);
    }
    apart(&mut mesh, (1..=lives).chain([7]).collect());
    mesh.wait_for(secs(300), |mesh| mesh.inbox(7, group).len() == lives as usize);
    apart(&mut mesh, (0..=lives).collect());
    mesh.wait_for(secs(300), |mesh| held(mesh, 0, group) == lives as usize + 1);
    // Node 7 is pushed the second before it has fetched the first.
    mesh.heal();
    mesh.wait_for(secs(300), |mesh| {
        let peers = mesh.node(0).map(|(node, now)| node.peers(now)).unwrap();
        peers.iter().any(|it| it.id == mesh.person(7) && it.last_heard_ms_ago.is_some())
    });
    mesh.send(0, group, "second");
    mesh.run_for(secs(60));
    assert_eq!(mesh.inbox(7, group)[lives as usize..], ["first", "second"]);
}

#[test]
fn a_message_follows_the_last_of_its_own_run_however_many_old_ones_have_come_back() {
    write_after_many_restores(4);
}

#[test]
fn a_message_follows_the_last_of_its_own_run_after_three_restores() {
    write_after_many_restores(3);
}

/// Two messages wait in a backup. The second gets out, and the first does not.
fn seal_two_leftovers(fault: NodeFault) {
    let slow = LinkKeys { node_kbit_s: Some(128.0), ..quick_link() };
    let (mut mesh, group) = settled_on(Script::start_with(1, 3, slow), 3);
    mesh.restart(0, NodeFault::Kill);
    let long = "x".repeat(tidewater_core::api::MAX_TEXT_BYTES);
    mesh.send(0, group, &long);
    let urgent = Content { text: "second".to_owned(), urgent: true, ..Content::default() };
    mesh.command(0, |node, now| node.send(now, group, urgent, None));
    mesh.run_for(ms(10));
    mesh.inflict(0, NodeFault::Backup);
    mesh.wait_for(secs(10), |mesh| (1..3).all(|node| held(mesh, node, group) == 1));
    mesh.inflict(0, fault);
    mesh.run_for(secs(5));
    assert!((1..3).all(|node| held(&mesh, node, group) == 1), "the first should not have got out");
    mesh.inflict(0, NodeFault::Start);
    mesh.run_for(secs(60));
    save(&mut mesh, 0, group, "third");
    mesh.run_for(secs(3600));

    assert_eq!(held(&mesh, 1, group), 3, "the reader has every message");
    let short = |texts: Vec<String>| texts.iter().map(|it| it[..5].to_owned()).collect::<Vec<_>>();
    let ahead = short(mesh.ahead(1, group));
    assert_eq!(short(mesh.inbox(1, group)), ["xxxxx", "secon", "third"], "ahead: {ahead:?}");
}

#[test]
fn a_leftover_is_not_sealed_to_follow_its_own_successor() {
    seal_two_leftovers(NodeFault::Restore);
}

#[test]
fn two_leftovers_are_shown_after_a_power_cut() {
    seal_two_leftovers(NodeFault::PowerLoss);
}

/// Only node 1 has the message, and the sender's backup has it as a draft of a seat that has ended.
#[test]
fn a_draft_that_is_called_unsent_and_then_comes_from_an_earlier_life_is_late() {
    let (mut mesh, group) = settled(4, 4);
    mesh.partition([0..2, 2..4]);
    mesh.restart(0, NodeFault::Kill);
    let draft = mesh.send(0, group, "first");
    mesh.run_for(ms(10));
    mesh.inflict(0, NodeFault::Backup);
    mesh.wait_for(secs(30), |mesh| has(mesh, 1, group, "first"));
    (0..2).for_each(|node| mesh.inflict(node, NodeFault::Kill));
    mesh.heal();
    mesh.remove(2, group, 0);
    mesh.run_for(secs(5));
    mesh.add(2, group, 0);
    mesh.restart(0, NodeFault::Restore);
    pass_over(&mut mesh, 0, group, &[1]);
    mesh.wait_for(secs(30), |mesh| mesh.delivery(0, group, draft).state == DeliveryState::Unsent);
    save(&mut mesh, 0, group, "second");

    mesh.inflict(1, NodeFault::Start);
    mesh.wait_for(secs(60), |mesh| has(mesh, 2, group, "first"));
    assert_eq!(mesh.inbox(2, group), ["second"]);
    assert_eq!(late(&mesh, 2, group), ["first"]);
}

#[test]
fn a_leftover_that_is_newer_than_a_message_of_many_runs_is_shown_although_its_clock_is_lower() {
    let (mut mesh, group) = settled(4, 3);
    mesh.inflict(0, NodeFault::Backup);
    for _ in 0..17 {
        mesh.restart(0, NodeFault::Kill);
        save(&mut mesh, 0, group, "before the join");
    }
    mesh.add(0, group, 3);
    mesh.converge(group, 0..4);
    save(&mut mesh, 0, group, "first");
    mesh.run_for(secs(5));
    mesh.restart(0, NodeFault::Restore);
    mesh.send(0, group, "second");
    mesh.run_for(ms(10));
    mesh.restart(0, NodeFault::Kill);
    mesh.run_for(secs(60));
    assert_eq!(mesh.inbox(3, group), ["first", "second"]);
}

/// An image's leftover is sealed a second time, for a joiner who has been shown a message of a later run.
fn seal_again_after(runs_between: u32) {
    let (mut mesh, group) = settled(4, 3);
    mesh.restart(0, NodeFault::Kill);
    mesh.send(0, group, "in the backup");
    mesh.run_for(ms(10));
    (0..3).for_each(|node| mesh.inflict(node, NodeFault::Backup));
    for _ in 0..runs_between {
        mesh.run_for(secs(5));
        mesh.restart(0, NodeFault::Kill);
        mesh.send(0, group, "lost with every disk");
    }
    mesh.run_for(secs(5));
    mesh.add(0, group, 3);
    mesh.converge(group, 0..4);
    save(&mut mesh, 0, group, "later");
    mesh.run_for(secs(5));
    mesh.partition([0..3, 3..4]);
    (0..3).for_each(|node| mesh.restore_image(node));
    (0..3).for_each(|node| mesh.inflict(node, NodeFault::Start));
    mesh.add(0, group, 3);
    mesh.wait_for(secs(60), |mesh| has(mesh, 1, group, "in the backup"));
    mesh.heal();
    mesh.run_for(secs(60));
    assert_eq!(mesh.inbox(3, group), ["later"]);
    assert_eq!(late(&mesh, 3, group), ["in the backup"]);
}

#[test]
fn a_leftover_is_not_shown_after_its_successor_however_many_runs_lie_between() {
    seal_again_after(17);
}

#[test]
fn a_leftover_is_not_shown_after_its_successor_with_ten_runs_between() {
    seal_again_after(10);
}

fn split(mesh: &mut Script, sides: &[&[NodeIndex]]) {
    mesh.partition(sides.iter().map(|side| NodeSet::from_iter(side.iter().copied())));
}

fn wipe_and_set_clock(mesh: &mut Script, group: GroupId, wrong_by_s: f64) {
    mesh.inflict(0, NodeFault::Clock(wrong_by_s));
    mesh.restart(0, NodeFault::Wipe);
    mesh.wait_for(secs(120), |mesh| mesh.standing(0, group) == Some(Standing::Member));
}

/// Nodes 1 and 2 have "first", and are passed over. Node 3 has only "second". The wiped sender writes
/// "third", which the `fault` makes a leftover, and node 4 brings node 1 that alone.
fn leave_over_behind_a_gap(fault: NodeFault, wrong_by_s: f64, is_back_before: bool) -> Vec<String> {
    leave_over_after(|_| {}, fault, wrong_by_s, is_back_before)
}

/// The same, with something more before the wipe.
fn leave_over_after(
    act: fn(&mut Script),
    fault: NodeFault,
    wrong_by_s: f64,
    is_back_before: bool,
) -> Vec<String> {
    let (mut mesh, group) = settled(5, 3);
    save(&mut mesh, 0, group, "first");
    (1..3).for_each(|node| mesh.inflict(node, NodeFault::Kill));
    mesh.add(0, group, 3);
    mesh.send(0, group, "second");
    mesh.wait_for(secs(60), |mesh| has(mesh, 3, group, "second"));
    mesh.add(0, group, 4);
    mesh.wait_for(secs(60), |mesh| mesh.agree(group, [0, 3, 4]));
    act(&mut mesh);
    if !is_back_before {
        split(&mut mesh, &[&[0, 4], &[1, 2, 3]]);
    }
    wipe_and_set_clock(&mut mesh, group, wrong_by_s);
    mesh.run_for(secs(30));
    mesh.send(0, group, "third");
    mesh.run_for(ms(100));
    assert_eq!(held(&mesh, 0, group), usize::from(is_back_before));
    mesh.inflict(0, NodeFault::Backup);
    mesh.restart(0, fault);
    mesh.heal();
    pass_over(&mut mesh, 0, group, &[1, 2]);
    (fault == NodeFault::Restore).then(|| crate::unsent::send_anew(&mut mesh, group));
    mesh.wait_for(secs(60), |mesh| has(mesh, 4, group, "third"));
    split(&mut mesh, &[&[0, 3], &[1, 4]]);
    mesh.inflict(1, NodeFault::Start);
    mesh.wait_for(secs(120), |mesh| has(mesh, 1, group, "third"));
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| has(mesh, 1, group, "second"));
    mesh.inbox(1, group)
}

#[test]
fn a_leftover_follows_an_older_message_behind_a_gap_however_the_clock_is_set() {
    let mut wrong = Vec::new();
    for wrong_by_s in [-3600.0, 0.0, 3600.0] {
        for case in [(NodeFault::Kill, false), (NodeFault::Kill, true), (NodeFault::Restore, true)]
        {
            let inbox = leave_over_behind_a_gap(case.0, wrong_by_s, case.1);
            wrong.extend((inbox != ["first", "second", "third"]).then_some((wrong_by_s, case)));
        }
    }
    assert!(wrong.is_empty(), "shown out of order: {wrong:?}");
}

#[test]
fn a_leftover_in_a_backup_follows_an_older_message_that_comes_back_later() {
    let inbox = leave_over_behind_a_gap(NodeFault::Restore, 0.0, false);
    assert_eq!(inbox, ["first", "second", "third"]);
}

/// Node 4 has told the wiped life of the run before it.
#[test]
fn a_leftover_in_a_backup_does_so_too_if_the_clock_was_set_back() {
    let inbox = leave_over_behind_a_gap(NodeFault::Restore, -3600.0, false);
    assert_eq!(inbox, ["first", "second", "third"], "the order of sending");
}

/// Members keep only the last run of a disk, and that is no longer the one of "second".
#[test]
fn a_draft_from_a_backup_follows_an_older_message_of_a_run_that_its_life_never_heard_of() {
    let restart = |mesh: &mut Script| {
        mesh.restart(0, NodeFault::Kill);
        mesh.run_for(secs(30));
    };
    let inbox = leave_over_after(restart, NodeFault::Restore, -3600.0, false);
    assert_eq!(inbox, ["first", "second", "third"], "the order of sending");
}

/// "first" waits in a backup, and its first sealing dies with node 1. A wiped life has written "second"
/// under a clock that was set back, and sealed it to follow that. Node 3 has only this.
#[test]
fn a_leftover_does_not_follow_a_later_message_that_bears_an_earlier_time() {
    let (mut mesh, group) = settled(4, 3);
    split(&mut mesh, &[&[0, 1, 3], &[2]]);
    mesh.restart(0, NodeFault::Kill);
    mesh.send(0, group, "first");
    mesh.run_for(ms(10));
    mesh.inflict(0, NodeFault::Backup);
    mesh.wait_for(secs(60), |mesh| has(mesh, 1, group, "first"));
    mesh.add(0, group, 3);
    mesh.wait_for(secs(60), |mesh| mesh.agree(group, [0, 1, 3]));
    split(&mut mesh, &[&[0, 3], &[1], &[2]]);
    wipe_and_set_clock(&mut mesh, group, -3600.0);
    mesh.send(0, group, "second");
    split(&mut mesh, &[&[0, 1, 3], &[2]]);
    pass_over(&mut mesh, 0, group, &[2]);
    mesh.wait_for(secs(60), |mesh| has(mesh, 3, group, "second"));

    mesh.inflict(1, NodeFault::Destroy);
    mesh.restart(0, NodeFault::Restore);
    mesh.heal();
    mesh.wait_for(secs(120), |mesh| held(mesh, 0, group) == 1);
    pass_over(&mut mesh, 0, group, &[1]);
    mesh.run_for(secs(60));
    assert_eq!(mesh.inbox(2, group), ["first", "second"]);
}

/// Only node 3 holds "one" when it is revoked. Node 2 is not enrolled, and node 4 is the officer.
#[test]
fn a_revoked_device_hands_no_message_that_was_written_off_to_a_member_who_is_not_enrolled() {
    for seed in 1..=3 {
        let mut mesh = Script::start_with(seed, 5, quick_link());
        mesh.enrol([0, 1, 3, 4], [4]);
        let (mut mesh, group) = settled_on(mesh, 4);
        save(&mut mesh, 1, group, "zero");
        mesh.partition([NodeSet::from([1, 3]), NodeSet::from([0, 2, 4])]);
        mesh.send(1, group, "one");
        mesh.run_for(secs(2));
        mesh.revoke(4, 3, 1);
        mesh.run_for(secs(3));
        mesh.inflict(1, NodeFault::Kill);
        mesh.partition([NodeSet::from([3]), NodeSet::from([0, 1, 2, 4])]);
        mesh.restart(1, NodeFault::Wipe);
        mesh.wait_for(secs(60), |mesh| mesh.standing(1, group) == Some(Standing::Member));
        mesh.send(1, group, "two");
        mesh.wait_for(secs(60), |mesh| has(mesh, 2, group, "two"));
        mesh.heal();
        mesh.run_for(secs(120));
        for reader in [0, 2] {
            assert_eq!(mesh.inbox(reader, group), ["zero", "two"], "seed {seed}");
        }
    }
}

#[test]
fn what_a_restored_sender_has_gone_on_without_is_late_and_what_follows_is_not() {
    let (mut mesh, group) = settled(3, 3);
    mesh.inflict(0, NodeFault::Backup);
    mesh.partition([0..2, 2..3]);
    mesh.send(0, group, "first");
    mesh.run_for(secs(5));
    mesh.inflict(1, NodeFault::Kill);
    mesh.heal();
    mesh.restart(0, NodeFault::Restore);
    mesh.send(0, group, "second");
    pass_over(&mut mesh, 0, group, &[1]);
    mesh.run_for(secs(30));
    mesh.restart(0, NodeFault::Kill);
    mesh.send(0, group, "third");
    mesh.run_for(secs(60));
    mesh.inflict(1, NodeFault::Start);
    mesh.run_for(secs(60));
    mesh.inflict(0, NodeFault::Clock(-3600.0));
    mesh.restart(0, NodeFault::Restore);
    mesh.send(0, group, "fourth");
    mesh.run_for(secs(60));
    assert_eq!(mesh.inbox(2, group), ["second", "third", "fourth"]);
    assert_eq!(crate::late(&mesh, 2, group), ["first"]);
}

#[test]
fn a_joiner_gives_a_restored_senders_message_the_clocks_that_the_others_do() {
    let (mut mesh, group) = settled(4, 3);
    mesh.inflict(0, NodeFault::Backup);
    (0..20).for_each(|_| _ = save(&mut mesh, 0, group, "old"));
    mesh.add(1, group, 3);
    mesh.converge(group, 0..4);
    mesh.inflict(0, NodeFault::Clock(-3600.0));
    mesh.restart(0, NodeFault::Restore);
    let id = mesh.send(0, group, "new");
    mesh.run_for(secs(60));
    let [old_hand, joiner] = [1, 3].map(|at| {
        let new = crate::handovers::messages(&mesh, at, group).into_iter().find(|it| it.id == id);
        new.map(|it| (it.steady_unix_s, it.clock)).unwrap()
    });
    assert!(old_hand == joiner && joiner.1 > 20, "{old_hand:?} and {joiner:?}");
}

#[test]
fn the_rest_of_a_run_that_a_restored_sender_has_ended_is_late_whatever_its_clock_and_epoch() {
    for commits in [0, 5] {
        let (mut mesh, group) = settled(3, 3);
        save(&mut mesh, 0, group, "zero");
        mesh.inflict(0, NodeFault::Backup);
        mesh.partition([0..2, 2..3]);
        mesh.commit(0, group, commits);
        mesh.run_for(secs(5));
        mesh.send(0, group, "first");
        mesh.run_for(secs(5));
        mesh.inflict(1, NodeFault::Kill);
        mesh.inflict(0, NodeFault::Clock(-3600.0));
        mesh.restart(0, NodeFault::Restore);
        mesh.heal();
        mesh.send(0, group, "second");
        pass_over(&mut mesh, 0, group, &[1]);
        mesh.run_for(secs(30));
        mesh.inflict(1, NodeFault::Start);
        mesh.run_for(secs(60));
        save(&mut mesh, 0, group, "third");
        assert_eq!(mesh.inbox(2, group), ["zero", "second", "third"]);
        assert_eq!(crate::late(&mesh, 2, group), ["first"]);
    }
}
