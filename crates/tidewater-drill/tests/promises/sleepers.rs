//! Members who are mostly asleep, as phones are. Here they are the seniors, who would otherwise do all the work.

use test_case::test_matrix;
use tidewater_drill::scenario::NodeFault::{Kill, Pause, Resume, Wipe};

use super::*;

fn camp(seed: u64, nodes: NodeIndex, sleepers: NodeIndex, link: LinkKeys) -> (Script, GroupId) {
    settled_on(Script::start_with_sleepers(seed, nodes, link, (0..sleepers).into()), nodes)
}

/// A group of `count` on one Wi-Fi, and one more node that holds their mail.
fn with_box(seed: u64, count: NodeIndex, sleepers: NodeIndex) -> (Script, GroupId) {
    let mesh = Script::start_with_sleepers(
        seed,
        count + 1,
        LinkKeys { delay_ms: Some(2.0), ..quick_link() },
        (0..sleepers).into(),
    );
    let (mut mesh, group) = settled_on(mesh, count);
    let card = mesh.card(count);
    mesh.command(count, |node, now| node.set_carrying(now, true));
    (0..count).for_each(|it| mesh.command(it, |node, now| node.meet_carrier(now, &card)));
    mesh.run_for(secs(30));
    (mesh, group)
}

fn all_have(mesh: &Script, group: GroupId, nodes: impl Into<NodeSet>, count: usize) -> bool {
    nodes.into().iter().all(|node| mesh.inbox(node, group).len() == count)
}

#[test_matrix([1, 2, 3])]
fn a_sleeper_is_given_no_duty_and_is_pushed_everything_while_it_is_awake(seed: u64) {
    let (mut mesh, group) = camp(seed, 50, 25, quick_link());
    let taps = Vec::from_iter((0..50).map(|node| tap(&mut mesh, node)));
    for (count, author) in (1..).zip([49, 0, 30, 7]) {
        mesh.refresh(author, group);
        mesh.wait_for(ms(500), |mesh| mesh.agree(group, 0..50));
        mesh.send(author, group, "hello");
        let readers = NodeSet::from_iter((1..49).filter(|it| ![7, 30].contains(it)));
        mesh.wait_for(ms(500), |mesh| all_have(mesh, group, readers.clone(), count));
    }
    let is_duty = |bytes: Vec<u8>| matches!(codec::decode(&bytes), Some(Frame::Relay(_, _, duty)) if !duty.readers.is_empty());
    let relays = Vec::from_iter((0..50).filter(|&it| taps[it].try_iter().any(is_duty)));
    assert!(relays[0] >= 25, "{relays:?}");
}

#[test_matrix([1, 2, 3])]
fn the_others_do_not_wait_for_sleepers_who_catch_up_as_they_wake(seed: u64) {
    let (mut mesh, group) = camp(seed, 50, 25, quick_link());
    (0..25).for_each(|node| mesh.inflict(node, Pause));
    for count in 1..=5 {
        mesh.send(49, group, "hello");
        mesh.wait_for(ms(150), |mesh| all_have(mesh, group, 25..49, count));
        mesh.refresh(40, group);
        mesh.run_for(secs(10));
    }
    for node in 0..5 {
        mesh.inflict(node, Resume);
        mesh.wait_for(secs(2), |mesh| all_have(mesh, group, [node], 5));
        mesh.inflict(node, Pause);
    }
}

#[test_matrix([1, 2, 3])]
fn sleepers_talk_and_agree_when_everyone_else_is_gone(seed: u64) {
    let (mut mesh, group) = camp(seed, 24, 12, reference_link());
    (12..24).for_each(|node| mesh.inflict(node, Kill));
    (1..12).step_by(2).for_each(|node| mesh.inflict(node, Pause));
    mesh.send(0, group, "anyone?");
    mesh.refresh(2, group);
    mesh.refresh(8, group);
    mesh.run_for(secs(10));
    assert!(mesh.agree(group, [0, 2, 4, 6, 8, 10]));
    mesh.wait_for(secs(20), |mesh| all_have(mesh, group, [2, 4, 6, 8, 10], 1));
}

#[test_matrix([1, 2, 3])]
fn a_sleeper_who_is_invited_in_its_sleep_or_loses_its_disk_is_found(seed: u64) {
    let mesh = Script::start_with_sleepers(seed, 21, reference_link(), (10..21).into());
    let (mut mesh, group) = settled_on(mesh, 20);
    mesh.inflict(20, Pause);
    mesh.add(3, group, 20);
    mesh.run_for(secs(120));
    mesh.inflict(20, Resume);
    mesh.restart(15, Wipe);
    mesh.wait_for(secs(10), |mesh| mesh.agree(group, 0..21));
}

/// The partition is there since a gate keeps no datagram for one who sleeps.
#[test_matrix([1, 2, 3], [2, 5, 14])]
fn sleepers_who_wake_by_turns_for_three_seconds_talk_through_a_box(seed: u64, count: NodeIndex) {
    let (mut mesh, group) = with_box(seed, count, count);
    (0..count).for_each(|node| mesh.inflict(node, Pause));
    mesh.partition((0..count).map(|node| [node]));
    for (turn, node) in (0..count).cycle().take(2 * count as usize).enumerate() {
        mesh.run_for(secs(40));
        mesh.inflict(node, Resume);
        mesh.run_for(secs(1));
        mesh.send(node, group, &turn.to_string());
        mesh.run_for(secs(2));
        let has_last = turn == 0 || mesh.inbox(node, group).contains(&(turn - 1).to_string());
        assert!(has_last, "turn {turn}: {:?}", mesh.inbox(node, group));
        mesh.inflict(node, Pause);
    }
}

#[test_matrix([1, 2, 3], [1, 2, 4, 12])]
fn a_sleeper_who_is_awake_and_alone_hears_both_sides_joins_them(seed: u64, side: NodeIndex) {
    let (mut mesh, group) = camp(seed, 1 + 2 * side, 1, reference_link());
    mesh.partition([1..1 + side, 1 + side..1 + 2 * side]);
    mesh.refresh(1, group);
    mesh.refresh(2 * side, group);
    mesh.send(1, group, "hello");
    mesh.run_for(secs(10));
    assert!(mesh.agree(group, 0..1 + 2 * side));
    mesh.wait_for(secs(30), |mesh| all_have(mesh, group, 2..1 + 2 * side, 1));
}

#[test]
fn a_sleeper_leaves_mail_although_it_wakes_to_old_datagrams_of_a_host_who_is_gone() {
    let (mut mesh, group) = with_box(1, 3, 2);
    [0, 1].into_iter().for_each(|node| mesh.inflict(node, Pause));
    mesh.partition([[0], [1]]);
    mesh.send(2, group, "good night");
    mesh.run_for(secs(20));
    mesh.inflict(2, Kill);
    for node in [0, 1] {
        mesh.run_for(secs(40));
        mesh.inflict(node, Resume);
        mesh.send(node, group, "good morning");
        mesh.run_for(secs(3));
        mesh.inflict(node, Pause);
    }
    assert_eq!(mesh.inbox(1, group), ["good night", "good morning"]);
}
