//! Long messages, narrow paths, missing links and more traffic than fits.

use tidewater_core::{
    GroupId, MAX_DATAGRAM_BYTES,
    api::{Content, DeliveryState, Error, MAX_TEXT_BYTES},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{Between, LinkKeys, NodeFault},
    sim::Script,
};

use crate::{numbered, reference_link, secs, settled, settled_on};

#[test]
fn the_longest_message_arrives_whole_in_datagrams_of_at_most_1200_bytes() {
    let link = LinkKeys { loss: Some(0.2), corrupt: Some(0.02), mtu: None, ..reference_link() };
    // More members than a sender writes to itself, so the message is passed on.
    let (mut mesh, group) = settled_on(Script::start_with(1, 30, link), 30);
    let text: String = (0..MAX_TEXT_BYTES / 8).map(|word| numbered(word, 8)).collect();
    mesh.tap();
    let message = mesh.send(0, group, &text);
    mesh.send(0, group, "over");
    mesh.run_for(secs(30));

    (1..30).for_each(|node| assert!(mesh.inbox(node, group) == [&text, "over"], "node {node}"));
    assert_eq!(mesh.delivery(0, group, message).state, DeliveryState::Saved);
    assert!(mesh.take_tapped().iter().all(|sent| sent.bytes.len() <= MAX_DATAGRAM_BYTES));
}

#[test]
fn messages_and_keys_get_through_a_path_that_starts_dropping_large_datagrams() {
    for mtu in [1000, 576, 300, 200] {
        let (mut mesh, group) = settled_on(Script::start_with(1, 5, reference_link()), 4);
        mesh.set_link(LinkKeys { mtu: Some(mtu), ..LinkKeys::default() });
        let text = numbered(mtu, 5000);
        mesh.send(0, group, &text);
        mesh.add(1, group, 4);
        mesh.wait_for(secs(60), |mesh| {
            mesh.agree(group, 0..5) && (1..4).all(|node| mesh.inbox(node, group) == [&*text])
        });
    }
}

#[test]
fn a_group_forms_on_a_path_that_never_took_large_datagrams() {
    let link = LinkKeys { mtu: Some(400), ..reference_link() };
    let (mut mesh, group) = settled_on(Script::start_with(1, 4, link), 4);
    mesh.send(3, group, &numbered(1, 2000));
    mesh.wait_for(secs(10), |mesh| mesh.inbox(1, group) == [numbered(1, 2000)]);
}

/// Node 0 writes fifty a second. Returns whether all were taken. Those that were must be shown in order.
fn keeps_up_on_a_link_that_reorders_and_loses(seed: u64) -> bool {
    let link = LinkKeys { jitter_ms: Some(150.0), loss: Some(0.25), ..reference_link() };
    let (mut mesh, group) = settled_on(Script::start_with(seed, 5, link), 5);
    let mut texts = Vec::new();
    for number in 0..200 {
        texts.extend(send_unless_busy(&mut mesh, group, numbered(number, 40)));
        if number % 40 == 0 {
            mesh.refresh(1, group);
            mesh.refresh(2, group);
        }
        mesh.run_for(secs(1) / 50);
    }
    mesh.run_for(secs(60));
    (1..5).for_each(|node| assert_eq!(mesh.inbox(node, group), texts));
    texts.len() == 200
}

#[test]
fn a_senders_messages_are_shown_in_order_on_a_link_that_reorders_and_loses() {
    assert!(keeps_up_on_a_link_that_reorders_and_loses(1));
}

#[test]
#[should_panic(expected = "it is turned away")]
fn known_issue_jitter_turns_away_no_sender_of_fifty_messages_a_second() {
    let busy =
        Vec::from_iter((1..=60).filter(|&it| !keeps_up_on_a_link_that_reorders_and_loses(it)));
    assert!(busy.is_empty(), "it is turned away, on seeds {busy:?}");
}

/// Each node reaches only the one before it and the one after.
fn chain(nodes: NodeIndex) -> Vec<Between> {
    let cut = |node| {
        let entry = format!("a = '{node}'\nb = '{}..{nodes}'\ncut = true", node + 2);
        toml::from_str(&entry).unwrap()
    };
    (0..nodes - 2).map(cut).collect()
}

#[test]
fn members_who_reach_each_other_only_through_a_chain_of_others_chat_and_resolve_a_fork() {
    let mesh = Script::start_between(1, 6, reference_link(), &chain(6));
    let (mut mesh, group) = settled_on(mesh, 6);
    let messages = [(0, mesh.send(0, group, "west")), (5, mesh.send(5, group, "east"))];
    mesh.refresh(0, group);
    mesh.refresh(5, group);
    mesh.converge(group, 0..6);

    mesh.wait_for(secs(20), |mesh| {
        let is_saved = |&(by, id)| mesh.delivery(by, group, id).state == DeliveryState::Saved;
        mesh.inbox(5, group) == ["west"]
            && mesh.inbox(0, group) == ["east"]
            && messages.iter().all(is_saved)
    });
}

#[test]
fn the_far_end_of_a_chain_rejoins_after_losing_a_long_fork() {
    let mesh = Script::start_between(1, 6, reference_link(), &chain(6));
    let (mut mesh, group) = settled_on(mesh, 6);
    mesh.partition([0..2, 2..6]);
    mesh.commit(0, group, 30);
    mesh.commit(5, group, 10);
    mesh.heal();
    mesh.converge(group, 0..6);
}

/// Gives the text back if node 0 took it.
fn send_unless_busy(mesh: &mut Script, group: GroupId, text: String) -> Option<String> {
    let content = Content { text: text.clone(), ..Content::default() };
    match mesh.call(0, |node, now| node.send(now, group, content, None)).unwrap() {
        Ok(_) => Some(text),
        Err(Error::Busy) => None,
        Err(other) => panic!("{other}"),
    }
}

/// Sends texts of this size until node 0 says that it is busy, and returns those that it took.
fn send_until_busy(mesh: &mut Script, group: GroupId, bytes: usize) -> Vec<String> {
    let mut accepted = Vec::new();
    loop {
        match send_unless_busy(mesh, group, numbered(accepted.len(), bytes)) {
            Some(text) => accepted.push(text),
            None => return accepted,
        }
        assert!(accepted.len() < 20_000, "the sender is never told to wait");
        mesh.run_for(secs(1) / 200);
    }
}

#[test]
fn a_sender_who_outruns_its_link_is_told_to_wait_and_loses_nothing() {
    let (mut mesh, group) = settled_on(Script::start_with(1, 4, reference_link()), 4);
    let mut accepted = send_until_busy(&mut mesh, group, 8000);
    mesh.run_for(secs(60));
    accepted.push("there is room again".to_owned());
    mesh.send(0, group, "there is room again");
    mesh.run_for(secs(5));
    (1..4).for_each(|node| assert!(mesh.inbox(node, group) == accepted, "node {node}"));
}

#[test]
fn a_sender_who_is_cut_off_is_told_to_wait_in_the_end_and_loses_nothing() {
    let (mut mesh, group) = settled(3, 3);
    mesh.partition([0..1, 1..3]);
    let accepted = send_until_busy(&mut mesh, group, 20);
    assert!(accepted.len() >= 1000);
    mesh.heal();
    mesh.run_for(secs(60));
    (1..3).for_each(|node| assert!(mesh.inbox(node, group) == accepted, "node {node}"));
    mesh.send(0, group, "there is room again");
}

#[test]
fn one_tunnel_serves_all_the_groups_of_two_readers_who_meet_only_through_later_joiners() {
    let link = LinkKeys { loss: Some(0.15), ..reference_link() };
    let mut mesh = Script::start_with(1, 3, link);
    let groups: Vec<_> = (0..6).map(|_| mesh.create_group(0..2)).collect();
    mesh.partition([0..1, 1..2]);
    for &group in &groups {
        (0..2).for_each(|node| _ = mesh.send(node, group, &numbered(node as usize, 16_000)));
    }
    mesh.run_for(secs(5));
    groups.iter().for_each(|&group| _ = mesh.add(0, group, 2));
    let is_shown = |mesh: &Script, group| (0..2).all(|node| mesh.inbox(node, group).len() == 1);
    mesh.wait_for(secs(20), |mesh| groups.iter().all(|&group| is_shown(mesh, group)));
}

#[test]
fn a_relay_that_one_group_has_brought_joins_another_and_learns_nothing_of_it() {
    let mut mesh = Script::start(3);
    let (bridged, split) = (mesh.create_group(0..2), mesh.create_group(0..2));
    mesh.partition([0..1, 1..2]);
    mesh.send(0, bridged, "for the far side");
    mesh.refresh(0, split);
    mesh.run_for(secs(5));
    mesh.add(0, bridged, 2);
    mesh.wait_for(secs(20), |mesh| mesh.inbox(1, bridged).len() == 1);
    mesh.refresh(0, split);
    mesh.run_for(secs(30));
    assert!(mesh.agree(split, 0..2) && mesh.group(2, split).is_none());
}

#[test]
fn when_a_relay_is_lost_one_that_another_group_brings_takes_its_place() {
    let mut mesh = Script::start(4);
    let groups = [mesh.create_group(0..2), mesh.create_group(0..2)];
    mesh.partition([0..1, 1..2]);
    groups.iter().for_each(|&group| _ = mesh.send(0, group, "for the far side"));
    mesh.run_for(secs(5));
    mesh.add(0, groups[0], 2);
    mesh.wait_for(secs(20), |mesh| mesh.inbox(1, groups[0]).len() == 1);
    mesh.inflict(2, NodeFault::Destroy);
    mesh.add(0, groups[1], 3);
    mesh.wait_for(secs(7), |mesh| mesh.inbox(1, groups[1]).len() == 1);
}

#[test]
fn on_a_slow_link_one_survivor_lets_the_wiped_back_in_within_ten_seconds() {
    for seed in 0..4 {
        let link = LinkKeys { delay_ms: Some(150.0), ..reference_link() };
        let (mut mesh, group) = settled_on(Script::start_with(seed, 16, link), 16);
        // The head's author is gone, and all but one of the rest are wiped.
        mesh.inflict(0, NodeFault::Destroy);
        (2..16).for_each(|node| mesh.restart(node, NodeFault::Wipe));
        mesh.wait_for(secs(10), |mesh| mesh.agree(group, 1..16));
    }
}

#[test]
fn a_joiner_who_is_cut_off_while_it_asks_for_the_ledger_asks_again() {
    let reordering = LinkKeys { delay_ms: Some(5.0), jitter_ms: Some(50.0), ..LinkKeys::default() };
    for hundredths in 0..30 {
        let (mut mesh, group) = settled_on(Script::start_with(hundredths, 3, reordering), 2);
        mesh.add(0, group, 2);
        mesh.run_for(secs(hundredths) / 100);
        // The first round trip that the joiner measures may be this long.
        mesh.hold([2]);
        mesh.run_for(secs(4));
        mesh.release([2]);
        mesh.wait_for(secs(10), |mesh| mesh.agree(group, 0..3));
    }
}

#[test]
fn a_members_first_message_after_half_the_group_has_died_meets_no_dead_relay() {
    let link = LinkKeys { delay_ms: Some(20.0), ..LinkKeys::default() };
    let (mut mesh, group) = settled_on(Script::start_with(1, 64, link), 64);
    (32..64).for_each(|node| mesh.inflict(node, NodeFault::Destroy));
    for sender in (0..16).cycle().take(100) {
        mesh.send(sender, group, "others talk");
        mesh.run_for(secs(1) / 5);
    }
    for sender in 16..32 {
        let text = format!("first from {sender}.");
        mesh.send(sender, group, &text);
        // Two hops, and a handshake before the second. A dead relay would add two timeouts.
        mesh.run_for(secs(1) / 10);
        let mut readers = (0..32).filter(|&node| node != sender);
        assert!(readers.all(|node| mesh.inbox(node, group).contains(&text)), "{text}");
    }
}
