//! The two sides of an honest split become one group again.

use tidewater_core::{
    GroupId, PersonId,
    api::{DeliveryState, Error, Happening, Refusal, Standing, UpdateState, WaitReason},
    ledger::settings::Setting,
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{let_in_all, ms, refusal, secs, settled, unite};

fn people(mesh: &Script, nodes: impl Into<NodeSet>) -> Vec<PersonId> {
    let mut people = Vec::from_iter(nodes.into().iter().map(|node| mesh.person(node)));
    people.sort();
    people
}

/// Nodes 0 and 1 remove each other. Both invite nodes 2 and 3, and node 1 invites node 4. So after the heal
/// those three are the members, and none is cleared.
fn nobody_is_cleared(before: impl FnOnce(&mut Script, GroupId)) -> (Script, GroupId) {
    let (mut mesh, group) = settled(6, 2);
    mesh.partition([NodeSet::from([0, 2]), NodeSet::from([1, 3, 4])]);
    mesh.inflict(5, NodeFault::Kill);
    for (founder, other) in [(0, 1), (1, 0)] {
        mesh.remove(founder, group, other);
        (2..4 + founder).for_each(|guest| _ = mesh.add(founder, group, guest));
    }
    before(&mut mesh, group);
    mesh.run_for(secs(20));
    mesh.heal();
    mesh.inflict(5, NodeFault::Start);
    mesh.run_for(secs(10));
    mesh.converge(group, 2..5);
    (mesh, group)
}

fn rename_often(mesh: &mut Script, by: NodeIndex, group: GroupId) {
    for count in 0..700 {
        mesh.command(by, |node, now| node.rename(now, group, &format!("name {count}")));
        mesh.run_for(ms(50));
    }
}

#[test]
fn where_nobody_is_cleared_each_sender_is_asked_once_and_no_other_members_tap_answers_for_it() {
    let (mut mesh, group) = nobody_is_cleared(|_, _| ());
    let message = mesh.send(2, group, "who is here?");
    let_in_all(&mut mesh, 3, group);
    mesh.run_for(secs(10));
    let (view, others) = (mesh.group(2, group).unwrap(), people(&mesh, 3..5));
    assert_eq!([view.doubted, view.waiting_list, view.questions], [others.clone(), others, vec![]]);
    assert!(mesh.events(2, group).contains(&Happening::Asked));
    assert_eq!(
        mesh.delivery(2, group, message).state,
        DeliveryState::Waiting(WaitReason::Question)
    );

    let_in_all(&mut mesh, 2, group);
    mesh.wait_for(secs(5), |mesh| (3..5).all(|it| mesh.inbox(it, group) == ["who is here?"]));
    mesh.restart(2, NodeFault::PowerLoss);
    mesh.run_for(secs(10));
    assert_eq!(mesh.group(2, group).unwrap().waiting, None);
}

#[test]
fn whoever_is_left_out_of_a_tap_reads_nothing_that_has_waited() {
    let (mut mesh, group) = nobody_is_cleared(|_, _| ());
    mesh.send(2, group, "not for node 4");
    let known = [mesh.person(3)];
    mesh.command(2, |node, now| node.let_in(now, group, &known));
    mesh.run_for(secs(10));
    mesh.remove(2, group, 4);
    mesh.run_for(secs(10));
    assert_eq!([3, 4].map(|it| mesh.inbox(it, group).len()), [1, 0]);
}

#[test]
fn another_members_summaries_clear_nobody_also_after_a_restart() {
    let (mut mesh, group) = nobody_is_cleared(|_, _| ());
    let_in_all(&mut mesh, 3, group);
    rename_often(&mut mesh, 3, group);
    (2..4).for_each(|node| mesh.restart(node, NodeFault::Kill));
    mesh.run_for(secs(10));
    let doubted = [2, 3].map(|it| mesh.group(it, group).unwrap().doubted);
    assert_eq!(doubted, [people(&mesh, 3..5), vec![]]);
}

/// Puppets who have tapped each other would have signed the same.
#[test]
fn a_guest_of_members_whom_only_their_own_taps_clear_is_asked_once() {
    for is_summarised in [false, true] {
        let (mut mesh, group) = nobody_is_cleared(|_, _| ());
        (2..5).for_each(|node| let_in_all(&mut mesh, node, group));
        mesh.run_for(secs(10));
        is_summarised.then(|| rename_often(&mut mesh, 2, group));
        mesh.add(2, group, 5);
        mesh.converge(group, 2..6);
        mesh.send(5, group, "hello");
        mesh.run_for(secs(30));
        assert_eq!(mesh.inbox(4, group), [""; 0]);
        assert_eq!(mesh.group(5, group).unwrap().waiting_list, people(&mesh, 2..5));
        let_in_all(&mut mesh, 5, group);
        mesh.wait_for(secs(5), |mesh| mesh.inbox(4, group) == ["hello"]);

        rename_often(&mut mesh, 2, group);
        (2..6).for_each(|node| mesh.restart(node, NodeFault::Kill));
        mesh.run_for(secs(10));
        (2..6).for_each(|node| assert_eq!(mesh.group(node, group).unwrap().waiting, None));
    }
}

#[test]
fn a_member_who_is_no_admin_taps_for_its_own_device_alone() {
    let (mut mesh, group) = nobody_is_cleared(|mesh, group| {
        let admins = [1, 3].map(|it| mesh.person(it));
        mesh.command(1, |node, now| node.choose_admins(now, group, &admins));
    });
    let one = [mesh.person(3)];
    assert_eq!(refusal(&mut mesh, 4, |node, now| node.let_in(now, group, &one)), Error::NotAnAdmin);
    let_in_all(&mut mesh, 4, group);
    mesh.run_for(secs(1));
    mesh.restart(4, NodeFault::Kill);
    mesh.send(4, group, "hello");
    mesh.wait_for(secs(10), |mesh| mesh.inbox(2, group) == ["hello"]);
    assert_eq!(mesh.group(2, group).unwrap().doubted.len(), 2);
}

#[test]
fn a_device_out_of_a_drawer_asks_its_user_and_holds_nobody() {
    let (mut mesh, group) = settled(5, 3);
    mesh.inflict(2, NodeFault::Kill);
    mesh.partition([[0, 3], [1, 4]]);
    for (founder, other) in [(0, 1), (1, 0)] {
        mesh.remove(founder, group, other);
        (3..5).for_each(|guest| _ = mesh.add(founder, group, guest));
    }
    mesh.run_for(secs(20));
    mesh.heal();
    mesh.run_for(secs(10));
    (3..5).for_each(|node| let_in_all(&mut mesh, node, group));
    mesh.run_for(secs(10));
    (0..2).for_each(|node| mesh.inflict(node, NodeFault::Destroy));
    mesh.inflict(2, NodeFault::Start);
    mesh.run_for(secs(30));
    unite(&mut mesh, 2, group);
    mesh.run_for(secs(30));
    mesh.converge(group, 2..5);
    assert_eq!(mesh.group(2, group).unwrap().doubted, people(&mesh, 3..5));
}

#[test]
fn those_who_are_held_let_each_other_in_once_no_member_is_left() {
    let (mut mesh, group) = settled(5, 3);
    mesh.partition([0..1, 1..5]);
    mesh.remove(0, group, 2);
    (3..5).for_each(|guest| _ = mesh.add(2, group, guest));
    mesh.run_for(secs(10));
    mesh.heal();
    mesh.run_for(secs(10));
    mesh.converge(group, 0..2);
    assert_eq!(mesh.group(3, group).unwrap().waiting_list, []);
    (0..2).for_each(|node| _ = mesh.remove(node, group, node));
    mesh.run_for(secs(30));
    assert_eq!(mesh.group(2, group).unwrap().waiting_list, []);
    assert_eq!(mesh.group(3, group).unwrap().waiting_list, people(&mesh, 3..5));
    let_in_all(&mut mesh, 3, group);
    mesh.run_for(secs(10));
    mesh.converge(group, 3..5);
    assert_eq!(mesh.group(4, group).unwrap().doubted, [mesh.person(3)]);
}

/// Node 2 is removed, and its later guest, node 3, hears of that, taps itself and goes on alone. Node 3 then
/// invites someone, who writes. Returns what node 3 has read.
fn invited_by_a_puppet(guest: NodeIndex) -> Vec<String> {
    let (mut mesh, group) = settled(5, 3);
    mesh.partition([0..2, 2..5]);
    (1..3).rev().for_each(|whom| _ = mesh.remove(0, group, whom));
    mesh.add(2, group, 3);
    mesh.run_for(secs(10));
    mesh.heal();
    mesh.run_for(secs(10));
    mesh.partition([0..3, 3..5]);
    mesh.remove(3, group, 0);
    (0..3).for_each(|_| rename_often(&mut mesh, 3, group));
    mesh.add(3, group, guest);
    mesh.partition([NodeSet::from([0, 2]), NodeSet::from([1, 3, 4])]);
    mesh.converge(group, [3, guest]);
    mesh.send(guest, group, "secret");
    mesh.run_for(secs(30));
    mesh.inbox(3, group)
}

#[test]
fn a_former_member_whom_a_puppet_invites_with_a_summary_writes_nothing_unasked() {
    assert_eq!(invited_by_a_puppet(1), [""; 0]);
}

#[test]
fn a_newcomer_who_begins_at_a_puppets_summary_writes_nothing_unasked() {
    assert_eq!(invited_by_a_puppet(4), [""; 0], "the puppet reads");
}

/// Node 3 removes node 2, invites node 4 and has messages kept for a minute, while node 0 removes it.
fn unvouched() -> (Script, GroupId) {
    let (mut mesh, group) = settled(5, 4);
    mesh.partition([0..3, 3..5]);
    mesh.remove(0, group, 3);
    mesh.remove(3, group, 2);
    mesh.add(3, group, 4);
    mesh.command(3, |node, now| node.set(now, group, Setting::Keep(Some(60))));
    mesh.run_for(secs(10));
    mesh.heal();
    mesh.run_for(secs(10));
    (mesh, group)
}

#[test]
fn one_yes_takes_what_the_question_named_and_answers_for_all_members() {
    let (mut mesh, group) = unvouched();
    mesh.send(0, group, "talk goes on meanwhile");
    mesh.wait_for(secs(5), |mesh| mesh.inbox(1, group).len() == 1);
    mesh.restart(1, NodeFault::Kill);
    let side = unite(&mut mesh, 1, group);
    assert_eq!([side.authors, side.adds, side.removes], [3, 4, 2].map(|it| [mesh.person(it)]));
    assert_eq!((side.keep_s, side.names.len()), (Some(60), 3));
    mesh.run_for(secs(10));
    mesh.converge(group, 0..2);
    let view = mesh.group(0, group).unwrap();
    assert_eq!((view.other_side, view.waiting_list), (None, vec![mesh.person(4)]));
    let error = refusal(&mut mesh, 0, |node, now| node.unite(now, group, side.id));
    assert_eq!(error, Error::NothingToConfirm);
}

#[test]
fn one_no_ends_the_question_for_all_members_and_the_other_side_is_told() {
    let (mut mesh, group) = unvouched();
    let side = mesh.group(0, group).unwrap().other_side.unwrap();
    mesh.command(0, |node, now| node.shut_out(now, group, side.id));
    mesh.run_for(secs(30));
    mesh.converge(group, 0..3);
    (0..3).for_each(|node| assert_eq!(mesh.group(node, group).unwrap().other_side, None));
    assert_eq!(mesh.standing(4, group), Some(Standing::Out));
    let words = mesh.node(3).unwrap().0.updates(group).unwrap();
    assert!(words.iter().all(|it| it.state == UpdateState::Refused(Refusal::StarterLostSeat)));
}

/// The founders of two sides of ten `remove` each other, and people come and go. Returns what all send in the third minute after the heal.
fn bytes_at_rest(
    remove: fn(&mut Script, NodeIndex, GroupId, NodeIndex) -> tidewater_core::UpdateId,
    lists_all: bool,
) -> u64 {
    let (mut mesh, group) = settled(20, 2);
    mesh.partition([0, 1].map(|side| NodeSet::from_iter((side..20).step_by(2))));
    for (founder, other) in [(0, 1), (1, 0)] {
        remove(&mut mesh, founder, group, other);
        let guests = (2..20).filter(|it| lists_all && *it < 14 || it % 2 == founder);
        guests.for_each(|guest| _ = mesh.add(founder, group, guest));
    }
    for round in 0..3 {
        mesh.run_for(secs(10));
        for guest in 14..20 {
            mesh.remove(guest - 12, group, guest);
            (round < 2).then(|| mesh.add(guest - 12, group, guest));
        }
    }
    mesh.run_for(secs(10));
    mesh.heal();
    mesh.run_for(secs(120));
    let state = |mesh: &Script| {
        let sent = (0..20).map(|it| mesh.node(it).unwrap().0.stats().sent);
        let sent =
            sent.map(|it| it.digests.bytes + it.first_sends.bytes + it.retries.bytes).sum::<u64>();
        (sent, Vec::from_iter((0..20).map(|it| mesh.events(it, group).len())))
    };
    let (sent, events) = state(&mesh);
    mesh.run_for(secs(60));
    for (node, had) in (0..).zip(events) {
        assert_eq!(mesh.events(node, group)[had..], [], "at node {node}");
    }
    state(&mesh).0 - sent
}

#[test]
fn a_heal_comes_to_rest_whether_the_sides_unite_or_wait_for_a_user_or_stay_apart() {
    let united = bytes_at_rest(Script::remove, true);
    let unanswered = bytes_at_rest(Script::remove, false);
    let apart = bytes_at_rest(Script::remove_for_cause, true);
    let each_per_s = [united, unanswered, apart].map(|it| it / 20 / 60);
    assert!(each_per_s.iter().all(|&it| it < 100), "{each_per_s:?}");
}

/// Node 2 is removed by node 0, and puts that out through node 1, who has not heard. Its guest invites node 4, and leaves.
#[test]
fn a_repeated_removal_holds_a_puppet_whose_line_to_the_thief_a_summary_hides() {
    let (mut mesh, group) = crate::settled_on(Script::start_summarising(5, 2), 3);
    mesh.partition([0..1, 1..5]);
    mesh.remove_for_cause(0, group, 2);
    mesh.remove_for_cause(2, group, 0);
    for host in [2, 3] {
        mesh.add(host, group, host + 1);
        mesh.run_for(secs(10));
    }
    mesh.remove(3, group, 3);
    for step in 0..700 {
        mesh.command(2, |node, now| node.rename(now, group, &step.to_string()));
        mesh.run_for(secs(1) / 10);
    }
    mesh.add(2, group, 0);
    mesh.heal();
    mesh.run_for(secs(30));
    mesh.send(0, group, "secret");
    assert_eq!(mesh.group(0, group).unwrap().questions, [mesh.person(2)]);
    mesh.remove(0, group, 2);
    mesh.run_for(secs(30));
    mesh.send(1, group, "secret");
    mesh.run_for(secs(30));
    assert_eq!(mesh.inbox(4, group), [""; 0], "the puppet reads");
    assert_eq!([0, 1].map(|it| mesh.inbox(it, group).len()), [1, 1]);
}
