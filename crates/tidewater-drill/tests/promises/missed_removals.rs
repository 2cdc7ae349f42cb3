//! A removal is of one seat, and its person may have been given the next where it was not heard of.

use tidewater_core::{
    GroupId,
    api::{Refusal, Standing, UpdateState},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{camps::Remove, secs, settled};

/// Node 0 removes node 4 a minute after the other side has removed it and let it in again.
fn missed() -> (Script, GroupId) {
    let (mut mesh, group) = settled(5, 5);
    mesh.partition([0..2, 2..5]);
    mesh.remove(2, group, 4);
    mesh.run_for(secs(5));
    mesh.add(2, group, 4);
    mesh.run_for(secs(60));
    let removal = mesh.remove(0, group, 4);
    mesh.run_for(secs(5));
    assert_eq!(mesh.update(0, group, removal), UpdateState::Applied);
    (mesh, group)
}

/// This node is asked about node 4, and what it writes waits until node 4 has been removed again.
fn check_asked(mesh: &mut Script, node: NodeIndex, group: GroupId) {
    mesh.send(node, group, "not for node 4");
    mesh.run_for(secs(10));
    assert!(mesh.inbox(4, group).is_empty(), "node 4 has read it");
    assert_eq!(mesh.group(node, group).unwrap().questions, [mesh.person(4)]);
    mesh.remove(node, group, 4);
    mesh.run_for(secs(10));
    assert_eq!(mesh.inbox(2, group), ["not for node 4"]);
    assert!(mesh.inbox(4, group).is_empty(), "node 4 has read it");
}

/// The removal keeps node 4 out, so this node is asked nothing and what it writes goes at once.
fn check_kept_out(mesh: &mut Script, node: NodeIndex, group: GroupId) {
    mesh.send(node, group, "not for node 4");
    mesh.run_for(secs(10));
    assert_eq!(mesh.group(node, group).unwrap().questions, []);
    assert_eq!(mesh.inbox(2, group), ["not for node 4"]);
    assert!(mesh.inbox(4, group).is_empty(), "node 4 has read it");
}

#[test]
fn a_remover_writes_nothing_to_someone_whom_an_earlier_invitation_has_brought_back() {
    let (mut mesh, group) = missed();
    mesh.heal();
    mesh.run_for(secs(10));
    mesh.restart(0, NodeFault::PowerLoss);
    mesh.run_for(secs(1));
    check_kept_out(&mut mesh, 0, group);
}

#[test]
fn a_remover_who_has_been_out_meanwhile_writes_nothing_to_someone_whom_an_earlier_invitation_brought_back()
 {
    let (mut mesh, group) = missed();
    mesh.remove(0, group, 0);
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.run_for(secs(10));
    mesh.add(2, group, 0);
    mesh.wait_for(secs(10), |mesh| mesh.standing(0, group) == Some(Standing::Member));
    check_kept_out(&mut mesh, 0, group);
}

#[test]
fn a_member_who_had_applied_a_removal_writes_nothing_to_its_person_when_its_starter_is_gone() {
    let (mut mesh, group) = missed();
    mesh.inflict(0, NodeFault::Destroy);
    mesh.heal();
    mesh.run_for(secs(10));
    check_kept_out(&mut mesh, 1, group);
}

/// Node 0 starts, and hears of node 3's removal from node 1 long before node 2 can say that node 3
/// is back.
#[test]
fn a_removal_is_not_called_already_done_before_every_member_has_been_heard() {
    let (mut mesh, group) = settled(4, 4);
    mesh.run_for(secs(1));
    mesh.inflict(0, NodeFault::Backup);
    mesh.inflict(0, NodeFault::Kill);
    mesh.remove(2, group, 3);
    mesh.run_for(secs(5));
    mesh.partition([0..2, 2..4]);
    mesh.add(2, group, 3);
    mesh.restart(0, NodeFault::Restore);
    let removal = mesh.remove(0, group, 3);
    mesh.run_for(secs(30));
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| mesh.update(0, group, removal) != UpdateState::Pending);
    assert_eq!(mesh.update(0, group, removal), UpdateState::Applied);
    mesh.converge(group, 0..3);
}

/// Node 0 can't hear node 2, so its removal still waits when its user has thought better of it.
#[test]
fn a_removal_that_waits_does_not_undo_its_own_users_later_invitation() {
    let (mut mesh, group) = settled(4, 4);
    mesh.run_for(secs(1));
    mesh.inflict(0, NodeFault::Backup);
    mesh.inflict(0, NodeFault::Kill);
    mesh.remove(1, group, 3);
    mesh.run_for(secs(5));
    mesh.inflict(2, NodeFault::Kill);
    mesh.restart(0, NodeFault::Restore);
    let removal = mesh.remove(0, group, 3);
    mesh.run_for(secs(60));
    assert_eq!(mesh.update(0, group, removal), UpdateState::Pending);
    mesh.add(0, group, 3);
    mesh.run_for(secs(10));
    mesh.inflict(2, NodeFault::Start);
    mesh.converge(group, 0..4);
    assert_eq!(mesh.update(0, group, removal), UpdateState::Refused(Refusal::Superseded));
}

/// Node 0 leaves, and node 1 is lost. So the removal reaches nobody, and node 0 drops it when it is
/// invited again, this many updates later. It hears of node 4's later seat only then.
fn returns_after(own_updates: usize, their_updates: usize) {
    let (mut mesh, group) = missed();
    let age = |mesh: &mut Script, by, updates| {
        for count in 0..updates {
            mesh.command(by, |node, now| node.rename(now, group, &format!("name {count}")));
            mesh.run_for(secs(1) / 10);
        }
    };
    age(&mut mesh, 0, own_updates);
    mesh.remove(0, group, 0);
    mesh.run_for(secs(5));
    mesh.inflict(1, NodeFault::Destroy);
    (0..2).for_each(|whom| _ = mesh.remove_for_cause(2, group, whom));
    age(&mut mesh, 2, their_updates);
    mesh.add(2, group, 0);
    mesh.heal();
    mesh.wait_for(secs(30), |mesh| mesh.agree(group, [0, 2]));
    check_asked(&mut mesh, 0, group);
}

#[test]
fn a_remover_who_drops_a_removal_as_it_takes_the_later_seat_writes_nothing_to_that_person() {
    returns_after(0, 0);
}

#[test]
fn a_remover_who_begins_again_at_a_summary_writes_nothing_to_whom_it_had_removed() {
    returns_after(300, 1000);
}

/// Nodes 2 and 3 knew of the later seat first.
#[test]
fn nobody_writes_to_someone_whose_removal_missed_a_later_seat() {
    let (mut mesh, group) = missed();
    mesh.heal();
    mesh.converge(group, 0..4);
    check_kept_out(&mut mesh, 3, group);
}

#[test]
fn a_wiped_member_who_is_no_admin_writes_nothing_to_someone_whose_removal_missed_a_later_seat() {
    let (mut mesh, group) = missed();
    mesh.heal();
    mesh.converge(group, 0..4);
    let admin = mesh.person(0);
    mesh.command(0, |node, now| node.choose_admins(now, group, &[admin]));
    mesh.run_for(secs(5));
    mesh.restart(3, NodeFault::Wipe);
    mesh.converge(group, 0..4);
    check_kept_out(&mut mesh, 3, group);
}

/// Node 0's removal of node 4 falls, and node 0 is asked about it when it is back. Only then does it
/// hear that node 2 had removed node 4 and let it in again, a minute before.
#[test]
fn the_question_about_a_fallen_removal_outlasts_word_of_an_earlier_invitation() {
    let (mut mesh, group) = settled(5, 5);
    mesh.partition([0..1, 1..2, 2..5]);
    mesh.remove(2, group, 4);
    mesh.run_for(secs(5));
    mesh.add(2, group, 4);
    mesh.run_for(secs(60));
    mesh.remove(0, group, 4);
    mesh.remove_for_cause(1, group, 0);
    mesh.run_for(secs(5));
    mesh.partition([0..2, 2..5]);
    mesh.wait_for(secs(60), |mesh| mesh.standing(0, group) == Some(Standing::Out));
    mesh.add(1, group, 0);
    mesh.wait_for(secs(60), |mesh| mesh.agree(group, 0..2));
    assert_eq!(mesh.group(0, group).unwrap().questions, [mesh.person(4)]);

    mesh.heal();
    mesh.wait_for(secs(60), |mesh| mesh.agree(group, 0..5));
    mesh.send(0, group, "not for node 4");
    mesh.run_for(secs(10));
    assert!(mesh.inbox(4, group).is_empty(), "node 4 has read it");
}

/// Node 0's removal of node 3 falls, since node 1 has removed node 0 for cause. Node 2 is apart from both.
fn fallen(before: impl FnOnce(&mut Script, GroupId)) -> (Script, GroupId) {
    remover_is_removed_and_back(Script::remove_for_cause, before)
}

fn remover_is_removed_and_back(
    remove: Remove,
    before: impl FnOnce(&mut Script, GroupId),
) -> (Script, GroupId) {
    let (mut mesh, group) = settled(4, 4);
    mesh.partition([0..1, 1..2, 2..4]);
    before(&mut mesh, group);
    mesh.run_for(secs(60));
    mesh.remove(0, group, 3);
    remove(&mut mesh, 1, group, 0);
    mesh.run_for(secs(5));
    mesh.partition([0..2, 2..4]);
    mesh.wait_for(secs(60), |mesh| mesh.standing(0, group) == Some(Standing::Out));
    mesh.add(1, group, 0);
    mesh.wait_for(secs(60), |mesh| mesh.agree(group, 0..2));
    (mesh, group)
}

#[test]
fn a_removal_holds_though_its_starter_is_removed_without_cause_comes_back_and_is_wiped() {
    let befores: [fn(&mut Script, GroupId); 2] = [|_, _| (), seat_again];
    for (before, is_wiped) in befores.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut mesh, group) = remover_is_removed_and_back(Script::remove, before);
        mesh.run_for(secs(5));
        is_wiped.then(|| mesh.restart(0, NodeFault::Wipe));
        mesh.heal();
        mesh.wait_for(secs(120), |mesh| mesh.agree(group, 0..3));
        mesh.run_for(secs(60));
        mesh.send(0, group, "not for node 3");
        mesh.run_for(secs(10));
        assert_eq!([1, 2, 3].map(|it| mesh.inbox(it, group).len()), [1, 1, 0]);
    }
}

/// Node 1 had removed node 3 too, and node 2's invitation had seen neither removal.
#[test]
fn a_fallen_removal_is_asked_about_once_an_invitation_has_answered_only_the_one_that_stands() {
    let (mut mesh, group) = fallen(|mesh, group| {
        (1..3).for_each(|by| _ = mesh.remove(by, group, 3));
        mesh.run_for(secs(5));
        mesh.add(2, group, 3);
    });
    for count in 0..60 {
        mesh.command(1, |node, now| node.rename(now, group, &format!("name {count}")));
        mesh.run_for(secs(1) / 10);
    }
    mesh.heal();
    mesh.converge(group, 0..3);
    assert_eq!(mesh.group(0, group).unwrap().questions, []);
    mesh.add(2, group, 3);
    mesh.converge(group, 0..4);
    assert_eq!(mesh.group(0, group).unwrap().questions, [mesh.person(3)]);
}

#[test]
fn a_fallen_removal_that_any_member_has_repeated_is_not_asked_about_at_the_next_invitation() {
    for by in 0..2 {
        let (mut mesh, group) = fallen(|_, _| ());
        mesh.heal();
        mesh.converge(group, 0..4);
        assert_eq!(mesh.group(0, group).unwrap().questions, [mesh.person(3)]);
        mesh.remove(by, group, 3);
        mesh.converge(group, 0..3);
        mesh.add(2, group, 3);
        mesh.converge(group, 0..4);
        assert_eq!(mesh.group(0, group).unwrap().questions, []);
    }
}

/// Node 3 has its seat from each side. The one under which it invites node 4 back falls, with node 2.
#[test]
fn an_invitation_that_had_not_seen_a_removal_is_not_started_again_on_top_of_it() {
    let mut mesh = Script::start(5);
    let group = mesh.create_group([0, 1, 2, 4]);
    mesh.run_for(secs(5));
    mesh.partition([0..1, 1..5]);
    mesh.remove(1, group, 4);
    mesh.add(2, group, 3);
    mesh.run_for(secs(5));
    mesh.add(3, group, 4);
    mesh.run_for(secs(60));
    mesh.remove(0, group, 2);
    mesh.add(0, group, 3);
    mesh.remove(0, group, 4);
    mesh.run_for(secs(5));

    mesh.heal();
    mesh.run_for(secs(10));
    mesh.send(0, group, "not for node 4");
    mesh.run_for(secs(10));
    assert!(mesh.inbox(4, group).is_empty(), "node 4 has read it");
}

/// The same, but the removal that the invitation had seen falls with it, so the ledger holds only one.
#[test]
fn an_invitation_is_not_started_again_when_the_removal_that_it_had_seen_has_fallen_too() {
    check_not_started_again(
        Script::remove_for_cause,
        UpdateState::Refused(Refusal::StarterLostSeat),
    );
}

#[test]
fn after_a_removal_without_cause_such_an_invitation_waits() {
    check_not_started_again(Script::remove, UpdateState::Pending);
}

fn check_not_started_again(remove: Remove, word: UpdateState) {
    for first_remover in 2..5 {
        let mut mesh = Script::start(5);
        let group = mesh.create_group([0, 1, 2, 4]);
        mesh.run_for(secs(5));
        mesh.partition([0..2, 2..5]);
        mesh.add(2, group, 3);
        mesh.run_for(secs(5));
        mesh.remove(first_remover, group, 4);
        mesh.run_for(secs(5));
        let join = mesh.add(3, group, 4);
        mesh.run_for(secs(60));
        remove(&mut mesh, 0, group, 2);
        mesh.add(0, group, 3);
        mesh.remove(0, group, 4);
        mesh.run_for(secs(5));

        mesh.heal();
        mesh.run_for(secs(10));
        mesh.send(0, group, "not for node 4");
        mesh.run_for(secs(10));
        assert!(mesh.inbox(4, group).is_empty(), "node 4 has read it");
        assert_eq!(mesh.inbox(3, group), ["not for node 4"]);
        assert_eq!(mesh.update(3, group, join), word);
    }
}

/// Node 0 drops node 2's removal of node 4 with its own. Only node 2's comes back, with an
/// invitation that had not seen the other.
#[test]
fn one_fallen_removal_that_comes_back_does_not_answer_for_another() {
    let (mut mesh, group) = settled(6, 6);
    mesh.partition([0..1, 1..2, 2..6]);
    mesh.remove(2, group, 4);
    mesh.run_for(secs(5));
    mesh.partition([0..1, 1..2, 2..5, 5..6]);
    mesh.add(3, group, 4);
    mesh.run_for(secs(60));
    mesh.remove(0, group, 4);
    [0, 2, 5].into_iter().for_each(|whom| _ = mesh.remove_for_cause(1, group, whom));
    mesh.partition([NodeSet::from([0, 5]), NodeSet::from([1]), NodeSet::from(2..5)]);
    mesh.run_for(secs(60));
    mesh.inflict(5, NodeFault::Destroy);
    check_asked_when_back(mesh, group);
}

/// Node 3 repeats node 2's fallen removal of node 4, and lets it in again. Neither has heard of node 0's.
#[test]
fn the_repeat_of_one_fallen_removal_does_not_answer_for_another() {
    let (mut mesh, group) = settled(5, 5);
    mesh.partition([0..1, 1..2, 2..3, 3..5]);
    mesh.remove(2, group, 4);
    mesh.remove_for_cause(3, group, 2);
    mesh.run_for(secs(5));
    mesh.partition([0..1, 1..2, 2..5]);
    mesh.run_for(secs(60));
    mesh.remove(3, group, 4);
    mesh.run_for(secs(5));
    mesh.add(3, group, 4);
    mesh.run_for(secs(60));
    mesh.remove(0, group, 4);
    mesh.remove_for_cause(1, group, 0);
    mesh.run_for(secs(5));
    check_asked_when_back(mesh, group);
}

/// Node 0 hears that node 1 has removed it, is invited back, and only then meets the rest.
fn check_asked_when_back(mut mesh: Script, group: GroupId) {
    mesh.partition([0..2, 2..5]);
    mesh.wait_for(secs(60), |mesh| mesh.standing(0, group) == Some(Standing::Out));
    mesh.add(1, group, 0);
    mesh.wait_for(secs(60), |mesh| mesh.agree(group, 0..2));
    assert_eq!(mesh.group(0, group).unwrap().questions, [mesh.person(4)]);
    mesh.heal();
    mesh.converge(group, [0, 1, 3, 4]);
    mesh.send(0, group, "not for node 4");
    mesh.run_for(secs(10));
    assert!(mesh.inbox(4, group).is_empty(), "node 4 has read it");
}

/// Node 0 is wiped while it is asked about node 3. Then everyone is heard.
fn wiped_while_asked(before: impl FnOnce(&mut Script, GroupId), renames: u32) -> (Script, GroupId) {
    let (mut mesh, group) = fallen(before);
    mesh.run_for(secs(5));
    mesh.inflict(0, NodeFault::Wipe);
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| mesh.agree(group, 1..4));
    for count in 0..renames {
        mesh.command(1, |node, now| node.rename(now, group, &format!("name {count}")));
        mesh.run_for(secs(1) / 20);
    }
    mesh.inflict(0, NodeFault::Start);
    mesh.wait_for(secs(120), |mesh| mesh.agree(group, 0..4));
    mesh.run_for(secs(60));
    mesh.send(0, group, "not for node 3");
    mesh.run_for(secs(10));
    assert!(mesh.inbox(3, group).is_empty(), "node 3 has read it");
    assert_eq!(mesh.group(0, group).unwrap().questions, [mesh.person(3)]);
    (mesh, group)
}

fn seat_again(mesh: &mut Script, group: GroupId) {
    mesh.remove(2, group, 3);
    mesh.run_for(secs(5));
    mesh.add(2, group, 3);
}

#[test]
fn the_question_about_a_fallen_removal_outlasts_a_wipe_and_can_be_withdrawn() {
    let (mut mesh, group) = wiped_while_asked(|_, _| (), 0);
    let person = mesh.person(3);
    mesh.command(0, |node, now| node.withdraw(now, group, person));
    mesh.wait_for(secs(10), |mesh| mesh.inbox(3, group).len() == 1);
}

#[test]
fn it_outlasts_a_wipe_though_the_person_has_a_later_seat() {
    wiped_while_asked(seat_again, 0);
}

#[test]
fn it_outlasts_a_wipe_though_a_summary_stands_for_the_recall() {
    wiped_while_asked(|_, _| (), 2000);
}

#[test]
fn it_outlasts_a_wipe_with_both_a_later_seat_and_a_summary() {
    wiped_while_asked(seat_again, 2000);
}

#[test]
fn a_fallen_removal_that_has_been_repeated_is_not_asked_about_after_a_wipe() {
    for by in 0..2 {
        let (mut mesh, group) = fallen(|_, _| ());
        mesh.heal();
        mesh.converge(group, 0..4);
        mesh.remove(by, group, 3);
        mesh.converge(group, 0..3);
        mesh.add(2, group, 3);
        mesh.converge(group, 0..4);
        mesh.restart(0, NodeFault::Wipe);
        mesh.wait_for(secs(120), |mesh| mesh.agree(group, 0..4));
        mesh.send(0, group, "for all");
        mesh.wait_for(secs(60), |mesh| mesh.inbox(3, group).len() == 1);
    }
}

/// Node 4 holds a removal of node 3 `by` itself or its inviter, which falls with its join. It is invited
/// again, asked, and wiped.
fn wiped_after_an_overturned_join(by: NodeIndex, before: fn(&mut Script, GroupId), renames: u32) {
    let (mut mesh, group) = settled(5, 4);
    mesh.partition([NodeSet::from([0, 4]), NodeSet::from([1]), NodeSet::from(2..4)]);
    mesh.add(0, group, 4);
    mesh.wait_for(secs(60), |mesh| mesh.agree(group, [0, 4]));
    if by == 0 {
        mesh.remove(0, group, 3);
        mesh.run_for(secs(5));
    }
    // Node 0 would drop the removal too, and say so.
    mesh.partition([0..1, 1..2, 2..4, 4..5]);
    if by == 4 {
        mesh.remove(4, group, 3);
    }
    before(&mut mesh, group);
    mesh.remove_for_cause(1, group, 0);
    mesh.run_for(secs(5));
    mesh.partition([NodeSet::from([0]), NodeSet::from([1, 4]), NodeSet::from(2..4)]);
    mesh.wait_for(secs(60), |mesh| mesh.standing(4, group) == Some(Standing::Out));
    mesh.add(1, group, 4);
    mesh.wait_for(secs(60), |mesh| mesh.agree(group, [1, 4]));
    assert_eq!(mesh.group(4, group).unwrap().questions, [mesh.person(3)]);
    mesh.run_for(secs(5));
    mesh.inflict(4, NodeFault::Wipe);
    if by == 0 {
        mesh.inflict(0, NodeFault::Destroy);
    }
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| mesh.agree(group, 1..4));
    for count in 0..renames {
        mesh.command(1, |node, now| node.rename(now, group, &format!("name {count}")));
        mesh.run_for(secs(1) / 20);
    }
    mesh.inflict(4, NodeFault::Start);
    mesh.wait_for(secs(120), |mesh| mesh.agree(group, 1..5));
    mesh.run_for(secs(60));
    mesh.send(4, group, "not for node 3");
    mesh.run_for(secs(10));
    assert!(mesh.inbox(3, group).is_empty(), "node 3 has read it");
    assert_eq!(mesh.group(4, group).unwrap().questions, [mesh.person(3)]);
}

#[test]
fn the_question_outlasts_the_wipe_of_a_member_whose_first_join_was_overturned() {
    wiped_after_an_overturned_join(4, |_, _| (), 0);
}

#[test]
fn the_question_outlasts_a_wipe_if_a_summary_stands_for_the_recall() {
    wiped_after_an_overturned_join(4, |_, _| (), 2000);
}

#[test]
fn the_question_outlasts_a_wipe_if_the_person_has_a_later_seat_as_well() {
    wiped_after_an_overturned_join(4, seat_again, 2000);
}

#[test]
fn the_question_outlasts_a_wipe_if_the_recall_names_another_member() {
    wiped_after_an_overturned_join(0, |_, _| (), 0);
}
