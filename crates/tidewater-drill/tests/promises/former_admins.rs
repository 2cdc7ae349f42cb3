//! What someone has chosen without knowing that they had lost the right, and lists of admins that cross.

use test_case::test_matrix;
use tidewater_core::{GroupId, api::Error, forensics};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{
    admins::choose,
    expiry::{GONE_S, KEEP_S, keep},
    handovers::{brief, pin},
    has,
    owners_choices::answer,
    refusal,
    replacements::{confirm, replace},
    save, secs,
};

/// Five members, who are senior in that order, with a summary after every other update. Node 5 is none.
fn team(admins: &[NodeIndex]) -> (Script, GroupId) {
    let mut mesh = Script::start_summarising(6, 2);
    let group = mesh.create_group(0..1);
    (1..5).for_each(|guest| _ = mesh.add(0, group, guest));
    if !admins.is_empty() {
        choose(&mut mesh, 0, group, admins);
    }
    mesh.converge(group, 0..5);
    (mesh, group)
}

fn admins(mesh: &Script, node: NodeIndex, group: GroupId) -> Vec<NodeIndex> {
    let admins = mesh.group(node, group).unwrap().authority.admins;
    (0..6).filter(|&it| admins.contains(&mesh.person(it))).collect()
}

fn keep_s(mesh: &Script, node: NodeIndex, group: GroupId) -> Option<u64> {
    mesh.group(node, group).unwrap().keep_s.map(u64::from)
}

#[track_caller]
fn assert_summaries_go_on(mesh: &Script, node: NodeIndex, group: GroupId) {
    let ledger = forensics::ledger(mesh.disk(node), group);
    assert!(ledger.len() - ledger.graph().last_checkpoint() < 8, "no summary is recent");
}

/// Enough updates that are open to any member for several summaries.
fn go_on(mesh: &mut Script, by: NodeIndex) {
    for count in 0..12 {
        mesh.command(by, |node, now| node.set_name(now, &format!("{by}: {count}")));
        mesh.run_for(secs(5));
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Loss {
    RemovedForCause,
    Removed,
    Unmade,
    /// The group was open.
    RemovedAsMember,
    /// The group was open, and has got its first admins.
    PassedOver,
}

/// Node 1 loses its right, and shortens the time on the other side, where node 3 takes that.
fn shorten_beside(loss: Loss, before_s: Option<u64>) -> (Script, GroupId) {
    let is_open = matches!(loss, Loss::RemovedAsMember | Loss::PassedOver);
    let (mut mesh, group) = team(if is_open { &[] } else { &[0, 1] });
    before_s.inspect(|_| keep(&mut mesh, 0, group, before_s));
    mesh.run_for(secs(5));
    mesh.partition([NodeSet::from([0, 2, 4, 5]), NodeSet::from([1, 3])]);
    match loss {
        Loss::RemovedForCause => _ = mesh.remove_for_cause(0, group, 1),
        Loss::Removed | Loss::RemovedAsMember => _ = mesh.remove(0, group, 1),
        Loss::Unmade | Loss::PassedOver => choose(&mut mesh, 0, group, &[0]),
    }
    keep(&mut mesh, 1, group, Some(KEEP_S));
    mesh.run_for(secs(10));
    (mesh, group)
}

#[test_matrix(
    [Loss::RemovedForCause, Loss::Removed, Loss::Unmade, Loss::RemovedAsMember, Loss::PassedOver],
    [None, Some(100 * KEEP_S)]
)]
fn an_expiry_that_was_set_beside_the_loss_of_the_right_erases_nothing_after_the_heal(
    loss: Loss,
    before_s: Option<u64>,
) {
    let (mut mesh, group) = shorten_beside(loss, before_s);
    mesh.heal();
    mesh.run_for(secs(30));
    save(&mut mesh, 2, group, "twelve people at the school");
    go_on(&mut mesh, 0);
    mesh.add(0, group, 5);
    mesh.run_for(secs(GONE_S));
    assert!([0, 2, 3].iter().all(|&it| has(&mesh, it, group, "twelve people at the school")));
    assert_summaries_go_on(&mesh, 3, group);
    [0, 2, 3, 5].iter().for_each(|&it| assert_eq!(keep_s(&mesh, it, group), before_s));
    keep(&mut mesh, 0, group, Some(KEEP_S));
    mesh.run_for(secs(5));
    assert_eq!(keep_s(&mesh, 3, group), Some(KEEP_S), "an admin may choose the same");
}

#[test]
fn that_expiry_holds_no_more_after_many_updates_while_the_admin_is_off() {
    let (mut mesh, group) = shorten_beside(Loss::Unmade, None);
    mesh.inflict(0, NodeFault::Kill);
    mesh.heal();
    mesh.run_for(secs(30));
    go_on(&mut mesh, 2);
    mesh.restart(3, NodeFault::Kill);
    mesh.run_for(secs(30));
    (1..5).for_each(|it| assert_eq!(keep_s(&mesh, it, group), None));
}

#[test]
fn an_expiry_stands_if_its_author_lost_the_right_afterwards_or_someone_else_did_beside_it() {
    let (mut mesh, group) = team(&[0, 1, 2]);
    mesh.partition([NodeSet::from([0, 2, 4, 5]), NodeSet::from([1, 3])]);
    choose(&mut mesh, 0, group, &[0, 1]);
    mesh.remove(0, group, 2);
    keep(&mut mesh, 1, group, Some(KEEP_S));
    mesh.heal();
    mesh.run_for(secs(30));
    mesh.remove_for_cause(0, group, 1);
    mesh.converge(group, [0, 3, 4]);
    assert_eq!(keep_s(&mesh, 4, group), Some(KEEP_S));
}

/// How node 1 gives node 3 the right to choose.
#[derive(Clone, Copy)]
enum Gift {
    Office,
    /// It makes node 4 an admin, who makes node 3 one.
    OfficeAtSecondHand,
    Opening,
    /// It removes the other admin, and leaves.
    Vacancy,
}

/// Node 1 loses its right while it is with nodes 3 and 4.
fn oust_in_a_split(loss: Loss, admins: &[NodeIndex]) -> (Script, GroupId) {
    let (mut mesh, group) = team(admins);
    mesh.run_for(secs(5));
    mesh.partition([NodeSet::from([0, 2, 5]), NodeSet::from([1, 3, 4])]);
    let others = Vec::from_iter(admins.iter().copied().filter(|&it| it != 1));
    match loss {
        Loss::RemovedForCause => _ = mesh.remove_for_cause(0, group, 1),
        Loss::Removed | Loss::RemovedAsMember => _ = mesh.remove(0, group, 1),
        Loss::Unmade | Loss::PassedOver => choose(&mut mesh, 0, group, &others),
    }
    (mesh, group)
}

#[test_matrix(
    [Loss::RemovedForCause, Loss::Removed, Loss::Unmade],
    [Gift::Office, Gift::OfficeAtSecondHand, Gift::Opening]
)]
#[test_matrix([Loss::Unmade], [Gift::Vacancy])]
fn an_expiry_by_a_right_that_an_ousted_admin_gave_erases_nothing_after_the_heal(
    loss: Loss,
    gift: Gift,
) {
    let (mut mesh, group) = oust_in_a_split(loss, &[0, 1]);
    match gift {
        Gift::Office => choose(&mut mesh, 1, group, &[0, 1, 3]),
        Gift::OfficeAtSecondHand => {
            choose(&mut mesh, 1, group, &[0, 1, 4]);
            mesh.run_for(secs(10));
            choose(&mut mesh, 4, group, &[0, 1, 3, 4]);
        }
        Gift::Opening => choose(&mut mesh, 1, group, &[]),
        Gift::Vacancy => [0, 1].into_iter().for_each(|it| _ = mesh.remove(1, group, it)),
    }
    mesh.run_for(secs(10));
    keep(&mut mesh, 3, group, Some(KEEP_S));
    mesh.run_for(secs(10));
    assert_eq!(keep_s(&mesh, 4, group), Some(KEEP_S));
    mesh.heal();
    mesh.run_for(secs(30));
    save(&mut mesh, 2, group, "twelve people at the school");
    go_on(&mut mesh, 2);
    go_on(&mut mesh, if matches!(gift, Gift::Vacancy) { 3 } else { 0 });
    mesh.restart(4, NodeFault::Kill);
    mesh.run_for(secs(GONE_S));
    assert!((2..5).all(|it| has(&mesh, it, group, "twelve people at the school")));
    (2..5).for_each(|it| assert_eq!(keep_s(&mesh, it, group), None));
    assert_summaries_go_on(&mesh, 3, group);
}

#[test_matrix([3, 4])]
fn an_expiry_stands_if_its_authors_right_owes_nothing_to_the_ousted_admin(author: NodeIndex) {
    let (mut mesh, group) = oust_in_a_split(Loss::Unmade, &[0, 1, 3]);
    choose(&mut mesh, 3, group, &[0, 1, 3, 4]);
    mesh.run_for(secs(10));
    choose(&mut mesh, 1, group, &[0, 1, 2, 3, 4]);
    mesh.run_for(secs(10));
    keep(&mut mesh, author, group, Some(KEEP_S));
    mesh.run_for(secs(10));
    mesh.heal();
    mesh.run_for(secs(30));
    (0..5).for_each(|it| assert_eq!(keep_s(&mesh, it, group), Some(KEEP_S)));
}

/// What node 1 does on its side of the split, after it has been removed for cause on the other.
fn heal_after(act: impl Fn(&mut Script, GroupId)) -> (Script, GroupId) {
    let (mut mesh, group) = oust_in_a_split(Loss::RemovedForCause, &[0, 1]);
    act(&mut mesh, group);
    mesh.run_for(secs(10));
    mesh.heal();
    mesh.run_for(secs(120));
    (mesh, group)
}

#[test]
#[should_panic(expected = "the ousted admin's name stands")]
fn known_issue_an_ousted_admins_rename_falls_at_the_heal() {
    let (mesh, group) =
        heal_after(|mesh, group| mesh.command(1, |node, now| node.rename(now, group, "Mine")));
    assert_ne!(mesh.group(2, group).unwrap().name, "Mine", "the ousted admin's name stands");
}

#[test]
#[should_panic(expected = "the ousted admin's pin stands")]
fn known_issue_an_unmade_admins_pin_falls_at_the_heal() {
    let (mut mesh, group) = oust_in_a_split(Loss::Unmade, &[0, 1]);
    pin(&mut mesh, 1, group, "go north");
    mesh.run_for(secs(10));
    mesh.heal();
    mesh.run_for(secs(120));
    assert!(brief(&mesh, 2, group).is_empty(), "the ousted admin's pin stands");
}

#[test]
#[should_panic(expected = "the ousted admin has opened the group")]
fn known_issue_a_group_that_an_ousted_admin_has_opened_has_its_admins_after_the_heal() {
    let (mesh, group) = heal_after(|mesh, group| choose(mesh, 1, group, &[]));
    assert_eq!(admins(&mesh, 2, group), [0], "the ousted admin has opened the group");
}

/// Node 0 puts node 3 in node 1's place, and leaves. Node 1 has not heard, and makes node 2 an admin.
#[test_matrix([false, true])]
fn an_unmaking_holds_although_no_senior_admin_is_left(is_junior_off: bool) {
    let (mut mesh, group) = team(&[0, 1]);
    mesh.partition([NodeSet::from([0, 3, 5]), NodeSet::from([1, 2, 4])]);
    choose(&mut mesh, 0, group, &[0, 3]);
    mesh.remove(0, group, 0);
    (0..4).for_each(|it| mesh.command(1, |node, now| node.rename(now, group, &format!("{it}"))));
    choose(&mut mesh, 1, group, &[0, 1, 2]);
    mesh.run_for(secs(10));
    is_junior_off.then(|| mesh.inflict(2, NodeFault::Kill));
    mesh.heal();
    mesh.run_for(secs(30));
    go_on(&mut mesh, 4);
    is_junior_off.then(|| mesh.inflict(2, NodeFault::Start));
    mesh.run_for(secs(30));
    (1..5).for_each(|it| assert_eq!(admins(&mesh, it, group), [2, 3], "at node {it}"));
    go_on(&mut mesh, 4);
    let other = mesh.person(3);
    assert_eq!(
        refusal(&mut mesh, 1, |node, now| node.remove(now, group, other)),
        Error::NotAnAdmin
    );
    mesh.add(3, group, 5);
    mesh.converge(group, 1..6);
    assert_summaries_go_on(&mesh, 3, group);
}

/// Node 0 is put back from a copy, and changes the list on that copy while the others are off.
fn choose_on_a_copy(before: &[NodeIndex], lost: &[NodeIndex], new: &[NodeIndex]) -> Vec<NodeIndex> {
    let (mut mesh, group) = team(before);
    mesh.inflict(0, NodeFault::Backup);
    (0..3).for_each(|it| mesh.command(0, |node, now| node.rename(now, group, &format!("{it}"))));
    choose(&mut mesh, 0, group, &[0, 4]);
    choose(&mut mesh, 0, group, lost);
    mesh.run_for(secs(10));
    (1..5).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.restart(0, NodeFault::Restore);
    choose(&mut mesh, 0, group, new);
    (1..5).for_each(|it| mesh.inflict(it, NodeFault::Start));
    mesh.run_for(secs(60));
    (1..5).for_each(|it| assert_eq!(admins(&mesh, it, group), admins(&mesh, 0, group)));
    admins(&mesh, 0, group)
}

#[test]
fn a_list_that_is_made_on_an_old_disk_changes_only_what_its_user_has_changed() {
    assert_eq!(choose_on_a_copy(&[0, 1], &[0, 2], &[0, 1, 3]), [0, 2, 3]);
    assert_eq!(choose_on_a_copy(&[0, 1], &[0, 1, 2], &[0]), [0, 2]);
    assert_eq!(choose_on_a_copy(&[], &[0, 2], &[0, 3]), [0, 2, 3]);
    assert_eq!(choose_on_a_copy(&[0, 1], &[], &[0, 1, 3]), [0; 0]);
}

#[test]
fn a_group_that_is_opened_or_closed_on_an_old_disk_stays_so() {
    assert_eq!(choose_on_a_copy(&[0, 1], &[0, 2], &[]), [0; 0]);
    assert_eq!(choose_on_a_copy(&[], &[], &[0, 3]), [0, 3]);
}

/// Nodes 0 to 3 are a group, senior in that order, and node 4 is an officer. Node 5 is a new device.
fn organised(admins: &[NodeIndex]) -> (Script, GroupId) {
    let mut mesh = Script::start(6);
    mesh.enrol(0..5, [4]);
    let group = mesh.create_group(0..1);
    (1..5).for_each(|guest| _ = mesh.add(0, group, guest));
    choose(&mut mesh, 0, group, admins);
    mesh.run_for(secs(120));
    (mesh, group)
}

#[test_matrix([false, true])]
fn a_lost_admins_replacement_is_one_although_another_was_made_meanwhile(is_amended: bool) {
    let (mut mesh, group) = organised(&[0, 1, 2]);
    if is_amended {
        mesh.partition([NodeSet::from([0, 1, 3, 4, 5]), NodeSet::from([2])]);
        choose(&mut mesh, 2, group, &[0, 1, 2, 3]);
        mesh.command(0, |node, now| node.rename(now, group, "one update more"));
        choose(&mut mesh, 0, group, &[0, 1, 2]);
        mesh.run_for(secs(60));
    }
    replace(&mut mesh, 1, 5);
    if is_amended {
        mesh.heal()
    } else {
        choose(&mut mesh, 0, group, &[0, 2, 3])
    }
    mesh.run_for(secs(30));
    assert_eq!(admins(&mesh, 3, group), [0, 2, 3]);
    confirm(&mut mesh, 0, group, 5);
    mesh.run_for(secs(30));
    assert_eq!(admins(&mesh, 3, group), [0, 2, 3, 5]);
    choose(&mut mesh, 0, group, &[0, 2]);
    mesh.run_for(secs(10));
    assert_eq!(admins(&mesh, 3, group), [0, 2]);
}

#[test]
fn an_admin_whom_a_thief_has_removed_comes_back_as_one_although_a_desk_has_made_another() {
    let (mut mesh, group) = organised(&[0, 1, 2]);
    mesh.remove(1, group, 2);
    mesh.run_for(secs(5));
    let new = mesh.person(3);
    mesh.command(0, |node, now| node.add_admins(now, group, &[new]));
    mesh.revoke(4, 1, 30);
    mesh.run_for(secs(30));
    let victim = mesh.person(2);
    mesh.command(0, |node, now| node.bring_back(now, group, &[victim]));
    mesh.run_for(secs(30));
    assert_eq!(admins(&mesh, 3, group), [0, 2, 3]);
}

/// Node 1's thief puts node 3 in node 2's place. Node 0 has not heard of the theft, and makes node 4 an admin.
#[test_matrix([false, true])]
fn to_make_one_more_admin_does_not_make_a_thiefs_list_stand(puts_back: bool) {
    let (mut mesh, group) = organised(&[0, 1, 2]);
    choose(&mut mesh, 1, group, &[0, 1, 3]);
    mesh.run_for(secs(5));
    choose(&mut mesh, 0, group, &[0, 1, 3, 4]);
    mesh.run_for(secs(5));
    mesh.revoke(4, 1, 30);
    mesh.run_for(secs(30));
    assert_eq!(admins(&mesh, 3, group), [0, 4]);
    answer(&mut mesh, group, puts_back);
    assert_eq!(admins(&mesh, 3, group), if puts_back { &[0, 2, 4][..] } else { &[0, 4] });
}
