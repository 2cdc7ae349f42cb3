//! Whether a group is the user's, however it became so, and what a lost disk makes of that.

use test_case::test_matrix;
use tidewater_core::{
    GroupId,
    api::{Content, Happening, Standing},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{has, save, secs};

/// The user.
const SAM: NodeIndex = 0;

/// A group that all of its members have accepted. The first founds it.
pub fn team(mesh: &mut Script, members: &[NodeIndex]) -> GroupId {
    let group = mesh.command(members[0], |node, now| node.create_group(now, "Team"));
    members[1..].iter().for_each(|&it| _ = mesh.add(members[0], group, it));
    mesh.converge(group, NodeSet::from_iter(members.iter().copied()));
    members.iter().for_each(|&it| mesh.command(it, |node, now| node.accept(now, group)));
    mesh.run_for(secs(15));
    group
}

/// The texts of a group that a client is given.
pub fn given(mesh: &Script, node: NodeIndex, group: GroupId) -> Vec<String> {
    let (node, _) = mesh.node(node).unwrap();
    let events = node.events_after(0, usize::MAX).unwrap().into_iter();
    let shown = |it| if let Happening::Shown(it) = it { Some(it.content.text) } else { None };
    events
        .filter(|it| it.group == group && !node.hides(it))
        .filter_map(|it| shown(it.what))
        .collect()
}

/// Sam is in a team with nodes 1 to 3, who keep his settings backup.
fn with_a_team(nodes: NodeIndex) -> (Script, GroupId) {
    let mut mesh = Script::start(nodes);
    let base = team(&mut mesh, &[1, 2, 3, SAM]);
    (mesh, base)
}

fn is_own(mesh: &Script, group: GroupId) -> bool {
    mesh.group(SAM, group).is_some_and(|it| !it.is_request && it.standing == Standing::Member)
}

fn set_blocked(mesh: &mut Script, whom: NodeIndex, is_blocked: bool) {
    let person = mesh.person(whom);
    mesh.call(SAM, |node, now| node.set_blocked(now, person, is_blocked));
}

fn delete(mesh: &mut Script, group: GroupId) {
    mesh.command(SAM, |node, now| node.delete(now, group));
}

/// The node `back` is switched on just then.
fn lose_disk(mesh: &mut Script, fault: NodeFault, back: Option<NodeIndex>) {
    mesh.run_for(secs(15));
    mesh.keep_papers(SAM);
    mesh.restart(SAM, fault);
    back.inspect(|&it| mesh.inflict(it, NodeFault::Start));
    mesh.run_for(secs(120));
}

fn assert_reads_nothing(mesh: &mut Script, reader: NodeIndex, group: GroupId) {
    let content = Content { text: "secret".into(), ..Content::default() };
    _ = mesh.call(SAM, |node, now| node.send(now, group, content, None));
    mesh.run_for(secs(30));
    assert!(!has(mesh, reader, group, "secret"), "the removed person reads on");
}

#[test_matrix([NodeFault::Wipe, NodeFault::Restore], [0, 15], [false, true])]
fn a_removal_outlasts_the_leave_and_the_deletion_that_follow_it(
    fault: NodeFault,
    pause_s: u64,
    deletes: bool,
) {
    let (mut mesh, _) = with_a_team(5);
    let pair = team(&mut mesh, &[SAM, 4]);
    mesh.inflict(SAM, NodeFault::Backup);
    mesh.inflict(4, NodeFault::Kill);
    mesh.remove_for_cause(SAM, pair, 4);
    mesh.run_for(secs(pause_s));
    mesh.remove(SAM, pair, SAM);
    deletes.then(|| delete(&mut mesh, pair));
    lose_disk(&mut mesh, fault, Some(4));
    assert_reads_nothing(&mut mesh, 4, pair);
    assert_eq!(mesh.standing(SAM, pair), (!deletes).then_some(Standing::Out));
}

#[test_matrix([NodeFault::Wipe, NodeFault::Restore], [false, true])]
fn a_leave_that_no_member_has_heard_outlasts_the_disk(fault: NodeFault, deletes: bool) {
    let (mut mesh, _) = with_a_team(5);
    let pair = team(&mut mesh, &[SAM, 4]);
    mesh.inflict(SAM, NodeFault::Backup);
    mesh.inflict(4, NodeFault::Kill);
    mesh.remove(SAM, pair, SAM);
    deletes.then(|| delete(&mut mesh, pair));
    lose_disk(&mut mesh, fault, Some(4));
    assert_eq!(mesh.standing(SAM, pair), (!deletes).then_some(Standing::Out));
    assert_eq!(mesh.roster(4, pair), [4].into());
}

#[test]
fn a_leave_that_comes_back_after_the_user_has_gone_on_only_asks() {
    let (mut mesh, _) = with_a_team(5);
    let pair = team(&mut mesh, &[SAM, 4]);
    mesh.inflict(4, NodeFault::Kill);
    mesh.remove(SAM, pair, SAM);
    delete(&mut mesh, pair);
    mesh.run_for(secs(15));
    mesh.partition([NodeSet::from([SAM, 4]), (1..4).into()]);
    lose_disk(&mut mesh, NodeFault::Wipe, Some(4));
    mesh.command(SAM, |node, now| node.pass_over_all(now, pair));
    mesh.run_for(secs(30));
    mesh.heal();
    mesh.wait_for(secs(600), |mesh| mesh.group(SAM, pair).unwrap().is_request);
    mesh.command(SAM, |node, now| node.accept(now, pair));
    lose_disk(&mut mesh, NodeFault::Wipe, None);
    assert!(is_own(&mesh, pair), "the answer is forgotten");
}

#[test_matrix([false, true])]
fn the_settings_backup_goes_to_the_new_shift(is_handed_over: bool) {
    let (mut mesh, base) = with_a_team(8);
    let pair = team(&mut mesh, &[SAM, 7]);
    mesh.inflict(7, NodeFault::Kill);
    mesh.remove_for_cause(SAM, pair, 7);
    mesh.run_for(secs(1800));
    let leave = |mesh: &mut Script| (1..4).for_each(|it| _ = mesh.remove(it, base, it));
    if !is_handed_over {
        leave(&mut mesh);
        mesh.run_for(secs(1800));
    }
    (4..7).for_each(|it| _ = mesh.add(SAM, base, it));
    mesh.run_for(secs(5));
    (4..7).for_each(|it| mesh.command(it, |node, now| node.accept(now, base)));
    is_handed_over.then(|| leave(&mut mesh));
    mesh.run_for(secs(90));
    (1..4).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    lose_disk(&mut mesh, NodeFault::Wipe, Some(7));
    assert_reads_nothing(&mut mesh, 7, pair);
}

#[test]
fn a_backup_holder_who_stays_off_is_replaced() {
    let (mut mesh, base) = with_a_team(8);
    set_blocked(&mut mesh, 7, true);
    mesh.run_for(secs(1800));
    (4..7).for_each(|it| _ = mesh.add(SAM, base, it));
    mesh.run_for(secs(5));
    (4..7).for_each(|it| mesh.command(it, |node, now| node.accept(now, base)));
    (1..4).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.run_for(secs(1800));
    lose_disk(&mut mesh, NodeFault::Wipe, None);
    assert_eq!(mesh.node(SAM).unwrap().0.blocked(), [mesh.person(7)]);
}

#[test]
fn members_who_only_read_have_settings_backups_and_keep_them() {
    let mut mesh = Script::start(5);
    mesh.enrol(0..4, [1]);
    let base = mesh.command(1, |node, now| node.create_group(now, "Base"));
    [SAM, 2, 3].into_iter().for_each(|it| _ = mesh.add(1, base, it));
    mesh.converge(base, 0..4);
    mesh.remove(1, base, 1);
    let pair = team(&mut mesh, &[SAM, 4]);
    mesh.inflict(4, NodeFault::Kill);
    mesh.remove_for_cause(SAM, pair, 4);
    lose_disk(&mut mesh, NodeFault::Wipe, Some(4));
    assert_reads_nothing(&mut mesh, 4, pair);
}

/// Node 1, a colleague, has put Sam in a group with these others, where he only reads.
fn given_by_a_colleague(others: &[NodeIndex]) -> (Script, GroupId, GroupId) {
    let (mut mesh, base) = with_a_team(6);
    let group = team(&mut mesh, &[&[1], others].concat());
    mesh.add(1, group, SAM);
    mesh.send(1, group, "insulin");
    mesh.wait_for(secs(10), |mesh| has(mesh, SAM, group, "insulin"));
    (mesh, base, group)
}

#[test_matrix([&[], &[4, 5]])]
fn a_block_that_comes_back_leaves_no_group_that_was_shared(others: &[NodeIndex]) {
    let (mut mesh, _, group) = given_by_a_colleague(others);
    set_blocked(&mut mesh, 1, true);
    lose_disk(&mut mesh, NodeFault::Wipe, None);
    assert!(is_own(&mesh, group) && has(&mesh, SAM, group, "insulin"));
}

#[test]
fn a_block_that_comes_back_without_the_seat_hides_that_and_its_end_asks() {
    let (mut mesh, _) = with_a_team(6);
    let group = team(&mut mesh, &[4, 5]);
    set_blocked(&mut mesh, 4, true);
    mesh.run_for(secs(15));
    mesh.partition([NodeSet::from([SAM, 4, 5]), (1..4).into()]);
    set_blocked(&mut mesh, 4, false);
    mesh.add(4, group, SAM);
    mesh.run_for(secs(10));
    mesh.inflict(SAM, NodeFault::Wipe);
    mesh.heal();
    mesh.inflict(SAM, NodeFault::Start);
    mesh.run_for(secs(900));
    assert!(mesh.roster(5, group).contains(SAM), "it is left unasked");
    assert_eq!(mesh.group(SAM, group), None);
    set_blocked(&mut mesh, 4, false);
    assert_eq!(
        mesh.group(SAM, group).map(|it| (it.is_request, it.standing)),
        Some((true, Standing::Member))
    );
    set_blocked(&mut mesh, 4, true);
    mesh.wait_for(secs(30), |mesh| !mesh.roster(5, group).contains(SAM));
}

#[test]
fn a_colleagues_group_outlasts_the_disk_though_they_have_left_at_once() {
    let (mut mesh, base, group) = given_by_a_colleague(&[4, 5]);
    [base, group].into_iter().for_each(|it| _ = mesh.remove(1, it, 1));
    lose_disk(&mut mesh, NodeFault::Wipe, None);
    assert!(is_own(&mesh, group));
}

#[test_matrix([false, true])]
fn a_group_that_was_accepted_by_a_reply_outlasts_the_disk(is_kept: bool) {
    let mut mesh = Script::start(4);
    let group = team(&mut mesh, &[1, 2, 3]);
    mesh.add(1, group, SAM);
    mesh.converge(group, 0..4);
    save(&mut mesh, SAM, group, "on my way");
    is_kept.then(|| mesh.run_for(secs(15)));
    mesh.restart(SAM, NodeFault::Wipe);
    mesh.run_for(secs(60));
    assert!(is_own(&mesh, group));
}

#[test]
fn a_declined_seat_that_fell_says_nothing_of_the_next() {
    let mut mesh = Script::start(5);
    let group = team(&mut mesh, &[1, 2, 3, 4]);
    mesh.partition([NodeSet::from([SAM, 4]), (1..4).into()]);
    mesh.add(4, group, SAM);
    mesh.run_for(secs(5));
    delete(&mut mesh, group);
    mesh.remove_for_cause(1, group, 4);
    mesh.run_for(secs(15));
    mesh.heal();
    mesh.run_for(secs(30));
    mesh.add(1, group, SAM);
    mesh.converge(group, 0..4);
    mesh.command(SAM, |node, now| node.accept(now, group));
    save(&mut mesh, 1, group, "orders");
    lose_disk(&mut mesh, NodeFault::Wipe, None);
    let was_own = is_own(&mesh, group);
    mesh.remove(1, group, SAM);
    mesh.run_for(secs(60));
    assert_eq!(given(&mesh, SAM, group), ["orders"], "it is erased unasked");
    assert!(was_own);
}

#[test]
fn a_colleagues_group_gets_messages_for_as_long_as_an_accepted_one() {
    let (mut mesh, _, group) = given_by_a_colleague(&[4, 5]);
    mesh.call(SAM, |node, _| node.set_spare_bytes(200 << 20));
    mesh.send(4, group, "leave the valley");
    mesh.wait_for(secs(30), |mesh| has(mesh, SAM, group, "leave the valley"));
}

#[test]
fn members_who_only_read_pass_an_sos_on_to_a_joiner() {
    let (mut mesh, _, group) = given_by_a_colleague(&[4]);
    mesh.partition([NodeSet::from([1, 5]), [SAM, 2, 3, 4].into()]);
    mesh.add(1, group, 5);
    mesh.command(4, |node, now| node.raise_sos(now, &[group], None));
    mesh.run_for(secs(10));
    mesh.command(5, |node, now| node.accept(now, group));
    [1, 4].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.heal();
    mesh.wait_for(secs(120), |mesh| crate::sos::open(mesh, 5, group).len() == 1);
}

#[test]
fn a_seat_that_a_block_declines_leaves_a_kept_conversation_as_it_was() {
    let (mut mesh, _) = with_a_team(5);
    let pair = team(&mut mesh, &[4, SAM]);
    mesh.send(4, pair, "a threat");
    mesh.run_for(secs(5));
    mesh.remove(SAM, pair, SAM);
    mesh.run_for(secs(5));
    set_blocked(&mut mesh, 4, true);
    for text in ["during the block", "and again"] {
        mesh.partition([0..4, 4..5]);
        mesh.add(4, pair, SAM);
        mesh.send(4, pair, text);
        mesh.run_for(secs(5));
        mesh.heal();
        mesh.wait_for(secs(120), |mesh| mesh.roster(4, pair) == [4].into());
        mesh.run_for(secs(20));
    }
    for step in 0..3 {
        assert!(!mesh.group(SAM, pair).unwrap().is_request, "step {step}");
        assert_eq!(given(&mesh, SAM, pair), ["a threat"], "step {step}");
        mesh.command(SAM, |node, now| node.watch(now, pair));
        match step {
            0 => set_blocked(&mut mesh, 4, false),
            _ => mesh.restart(SAM, NodeFault::Kill),
        }
        mesh.run_for(secs(10));
    }
}

#[test]
fn an_event_says_when_a_group_is_a_request_no_more() {
    let (mut mesh, base) = with_a_team(4);
    mesh.restart(SAM, NodeFault::Wipe);
    mesh.wait_for(secs(60), |mesh| is_own(mesh, base));
    mesh.run_for(secs(1));
    let events = mesh.events(SAM, base).into_iter().map(|it| format!("{it:?}"));
    assert_eq!(Vec::from_iter(events.filter(|it| it.starts_with("Request"))), ["Request(false)"]);
}

#[test]
fn a_returner_who_removes_someone_of_their_first_join_keeps_the_group() {
    let mut mesh = Script::start(3);
    let group = mesh.command(1, |node, now| node.create_group(now, "Team"));
    let cards = [SAM, 2].map(|it| mesh.card(it));
    mesh.command(1, |node, now| node.add(now, group, &cards));
    mesh.converge(group, 0..3);
    mesh.remove(SAM, group, SAM);
    mesh.run_for(secs(5));
    mesh.add(1, group, SAM);
    mesh.converge(group, 0..3);
    mesh.command(SAM, |node, now| node.accept(now, group));
    mesh.remove(SAM, group, 2);
    mesh.run_for(secs(5));
    assert!(is_own(&mesh, group));
}

#[test]
#[should_panic(expected = "it waits for a member of another group")]
fn known_issue_a_wiped_node_writes_once_it_has_heard_all_members_of_that_group() {
    let (mut mesh, base) = with_a_team(5);
    team(&mut mesh, &[SAM, 4]);
    mesh.inflict(4, NodeFault::Kill);
    lose_disk(&mut mesh, NodeFault::Wipe, None);
    mesh.send(SAM, base, "back");
    mesh.run_for(secs(60));
    assert!(has(&mesh, 1, base, "back"), "it waits for a member of another group");
}
