//! What each of many sleepers has to fetch from their box.

use std::collections::BTreeSet;

use test_case::test_matrix;
use tidewater_core::{GroupId, api::Happening};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use super::{appoint, start, team};
use crate::secs;

/// A group whose members are all asleep. The node after them is their box.
fn camp(members: NodeIndex) -> (Script, GroupId) {
    let (mut mesh, group) = team(start(members + 1), members);
    appoint(&mut mesh, members, 0..members);
    mesh.run_for(secs(10));
    (0..members).for_each(|it| mesh.inflict(it, NodeFault::Pause));
    mesh.run_for(secs(20));
    (mesh, group)
}

/// A member wakes beside the box alone, and does something. Gives the bytes that the box has sent meanwhile.
fn visit(mesh: &mut Script, member: NodeIndex, act: impl FnOnce(&mut Script)) -> u64 {
    let the_box = mesh.nodes() - 1;
    let sent = |mesh: &Script| mesh.node(the_box).unwrap().0.stats().bytes_sent;
    let others: NodeSet = (0..the_box).filter(|&it| it != member).collect();
    mesh.partition([NodeSet::from([member, the_box]), others]);
    let before = sent(mesh);
    mesh.inflict(member, NodeFault::Resume);
    act(mesh);
    mesh.run_for(secs(20));
    mesh.call(member, |node, now| node.visit_carriers(now));
    mesh.run_for(secs(5));
    mesh.inflict(member, NodeFault::Pause);
    sent(mesh) - before
}

/// Each wakes in turn and says a word, and every tenth refreshes its keys. Gives the most that any has fetched, for each word.
fn round(mesh: &mut Script, group: GroupId) -> u64 {
    let members = mesh.nodes() - 1;
    let fetch = |it| {
        visit(mesh, it, |mesh| {
            mesh.send(it, group, "hello");
            (it % 10 == 0).then(|| mesh.command(it, |node, now| node.refresh(now, group)));
        })
    };
    let each = (0..members).map(fetch).max().unwrap() / u64::from(members);
    println!("{each} bytes for each of {members} messages");
    each
}

#[test]
fn a_sleeper_fetches_neither_a_ledger_nor_others_slots_from_each_writer() {
    let (mut mesh, group) = camp(40);
    let each = [(); 2].map(|()| round(&mut mesh, group));
    // The ledger with its leaves has 13 KB, and the slots of one writer's two letters over 6 KB.
    assert!(each.iter().all(|&it| it < 7000), "{each:?}");
    visit(&mut mesh, 0, |_| ());
    assert_eq!(mesh.inbox(0, group).len(), 2 * 39);
}

#[test]
fn a_sleeper_fetches_no_ledger_that_it_has_though_all_have_left_one_at_once() {
    const MEMBERS: NodeIndex = 24;
    let (mut mesh, _) = camp(MEMBERS);
    mesh.partition([NodeSet::from([0]), (1..=MEMBERS).collect()]);
    (1..MEMBERS).for_each(|it| mesh.inflict(it, NodeFault::Resume));
    mesh.run_for(secs(5));
    (1..MEMBERS).for_each(|it| _ = mesh.call(it, |node, now| node.visit_carriers(now)));
    mesh.run_for(secs(10));
    (1..MEMBERS).for_each(|it| mesh.inflict(it, NodeFault::Pause));
    let each = visit(&mut mesh, 0, |_| ()) / u64::from(MEMBERS);
    println!("{each} bytes for each writer");
    // The ledger with its leaves has 8 KB.
    assert!(each < 5000, "{each}");
}

#[test]
#[should_panic(expected = "each message costs more in a larger group")]
fn known_issue_a_message_at_a_box_costs_a_sleeper_the_same_in_a_group_of_any_size() {
    let [small, large] = [16, 48].map(|members| {
        let (mut mesh, group) = camp(members);
        round(&mut mesh, group)
    });
    assert!(large < small * 5 / 4, "each message costs more in a larger group");
}

#[test]
fn a_sleeper_whose_news_the_box_has_lost_is_written_it_again_though_another_had_left_it() {
    let (mut mesh, group) = camp(4);
    visit(&mut mesh, 0, |mesh| _ = mesh.remove(0, group, 3));
    visit(&mut mesh, 1, |_| ());
    mesh.restart(4, NodeFault::Wipe);
    mesh.command(4, |node, now| node.set_carrying(now, true));
    [2, 1, 2].into_iter().for_each(|it| _ = visit(&mut mesh, it, |_| ()));
    mesh.inflict(2, NodeFault::Resume);
    assert_eq!(mesh.group(2, group).unwrap().members.len(), 3);
}

#[test]
fn invitations_to_a_hundred_groups_all_cross_a_box() {
    let mut mesh = start(3);
    appoint(&mut mesh, 2, 0..2);
    mesh.partition([vec![0, 2], vec![1]].map(NodeSet::from_iter));
    for _ in 0..100 {
        let group = mesh.command(0, |node, now| node.create_group(now, "incident"));
        mesh.add(0, group, 1);
    }
    mesh.run_for(secs(150));
    mesh.partition([0..1, 1..3]);
    mesh.run_for(secs(200));
    assert_eq!(mesh.node(1).unwrap().0.groups().len(), 100);
}

#[test]
fn a_roll_call_has_all_of_seventy_sleepers_whose_mail_shows_the_message() {
    let (mut mesh, group) = camp(70);
    let mut sent = None;
    visit(&mut mesh, 0, |mesh| sent = Some(mesh.send(0, group, "report")));
    (1..70).for_each(|it| _ = visit(&mut mesh, it, |_| ()));
    visit(&mut mesh, 0, |_| ());
    mesh.inflict(0, NodeFault::Resume);
    let call = mesh.command(0, |node, now| node.roll_call(now, group, sent.unwrap()));
    assert_eq!((call.reached.len(), call.missing.len()), (69, 0));
}

#[test_matrix([1, 2, 4], [false, true])]
fn every_word_crosses_a_box_among_refreshes_restarts_and_a_removal(stride: NodeIndex, wipes: bool) {
    const STAYERS: NodeIndex = 5;
    let (mut mesh, group) = camp(STAYERS + 1);
    let turns = 3 * STAYERS;
    for turn in 0..turns {
        let member = (turn * stride + turn / STAYERS) % STAYERS;
        visit(&mut mesh, member, |mesh| {
            if turn % 4 == 3 {
                mesh.restart(member, NodeFault::Kill);
                mesh.run_for(secs(15));
                mesh.command(member, |node, now| node.pass_over_all(now, group));
            }
            (turn == 6).then(|| mesh.remove(member, group, STAYERS));
            (turn % 3 == 0).then(|| mesh.command(member, |node, now| node.refresh(now, group)));
            mesh.send(member, group, &format!("word {turn}"));
        });
        if wipes && turn == 8 {
            mesh.restart(STAYERS + 1, NodeFault::Wipe);
            mesh.command(STAYERS + 1, |node, now| node.set_carrying(now, true));
        }
    }
    (0..4 * STAYERS).for_each(|it| _ = visit(&mut mesh, it % STAYERS, |_| ()));
    for member in 0..STAYERS {
        let inbox = mesh.inbox(member, group);
        assert_eq!(inbox.len(), (turns - 3) as usize, "at {member}: {inbox:?}");
    }
}

#[test]
fn a_visit_does_not_pause_for_each_of_many_short_letters() {
    const GROUPS: u64 = 100;
    let mut mesh = start(3);
    let groups = Vec::from_iter((0..GROUPS).map(|_| {
        let group = mesh.command(0, |node, now| node.create_group(now, "incident"));
        mesh.add(0, group, 1);
        mesh.run_for(secs(1));
        mesh.command(1, |node, now| node.accept(now, group));
        group
    }));
    appoint(&mut mesh, 2, 0..1);
    mesh.partition([vec![0, 2], vec![1]].map(NodeSet::from_iter));
    groups.iter().for_each(|&it| _ = mesh.send(0, it, "news"));
    mesh.run_for(secs(150));
    mesh.partition([0..1, 1..3]);
    let card = mesh.card(2);
    mesh.command(1, |node, now| node.use_carrier(now, &card));
    let mut counts = BTreeSet::new();
    for _ in 0..5000 {
        mesh.run_for(crate::ms(1));
        let events = mesh.node(1).unwrap().0.events_after(0, usize::MAX).unwrap();
        let shown = events.iter().filter(|it| matches!(it.what, Happening::Shown(_)));
        counts.insert(BTreeSet::from_iter(shown.map(|it| it.group)).len() as u64);
    }
    assert_eq!(counts.last(), Some(&GROUPS));
    assert!(counts.len() < 40, "they came in {} turns", counts.len());
}
