//! Acks that wait behind a queue.

use super::*;
use crate::net::ways::LONGEST_SLACK;

const NODES: usize = 24;
const RELAYS: usize = 4;

fn crowd() -> Mesh {
    let mut mesh = Mesh::new(NODES);
    mesh.acquaint();
    mesh
}

/// A few relays send each of their readers eight small messages a second. Returns how many that makes.
fn talk(mesh: &mut Mesh, seconds: usize) -> usize {
    for _ in 0..8 * seconds {
        for reader in RELAYS..NODES {
            let mut frame = mesh.now.0.to_le_bytes().to_vec();
            frame.resize(100, 0);
            mesh.send(reader % RELAYS, reader, Class::Live, frame);
            mesh.run(ms(125) / (NODES - RELAYS) as u32);
        }
    }
    8 * seconds * (NODES - RELAYS)
}

/// Air that would carry that talk, but not an ack for each message.
fn narrow(mesh: &mut Mesh) {
    mesh.shared = Some((Channel::new(220, ms(300)), Box::new(|_, _, _| true)));
}

fn acks(mesh: &Mesh) -> u64 {
    mesh.nets.iter().map(|net| net.stats.sent.acks.datagrams).sum()
}

fn most_slack(mesh: &Mesh) -> Duration {
    mesh.nets.iter().map(|net| net.ways().slack(mesh.now, Place::Home)).max().unwrap()
}

#[test]
fn behind_a_queue_one_ack_stands_for_many_messages_and_all_arrive() {
    let mut mesh = crowd();
    narrow(&mut mesh);
    let (before, sent) = (acks(&mesh), talk(&mut mesh, 30));
    mesh.run(s(10));
    let arrived = BTreeSet::from_iter((RELAYS..NODES).flat_map(|it| mesh.frames(it)));
    assert_eq!(arrived.len(), sent);
    let acks = (acks(&mesh) - before) as usize;
    assert!(2 * acks < sent, "{acks} acks for {sent} messages");
}

#[test]
fn with_no_queue_no_ack_waits() {
    let mut mesh = crowd();
    let (before, sent) = (acks(&mesh), talk(&mut mesh, 5));
    assert_eq!(most_slack(&mesh), Duration::ZERO);
    mesh.run(ms(100));
    assert_eq!(acks(&mesh) - before, sent as u64);
}

#[test]
fn slack_ends_with_its_queue_although_neighbours_keep_telling_each_other_of_it() {
    let mut mesh = crowd();
    narrow(&mut mesh);
    talk(&mut mesh, 20);
    assert!(most_slack(&mesh) > Duration::ZERO);
    mesh.shared = None;
    talk(&mut mesh, 40);
    assert_eq!(most_slack(&mesh), Duration::ZERO);
}

#[test]
fn a_lost_message_whose_ack_may_wait_is_repaired() {
    let mut mesh = crowd();
    mesh.nets[0].table.shared.ways.on_slack_told(mesh.now, Place::Home, LONGEST_SLACK);
    mesh.cut(|_, _| true);
    mesh.send(0, 1, Class::Live, vec![7]);
    mesh.run(ms(100));
    mesh.heal();
    mesh.run(LONGEST_SLACK);
    assert_eq!(mesh.frames(1), [[7]]);
}

#[test]
fn no_word_makes_more_than_the_longest_slack_and_a_strangers_makes_none_at_home() {
    let mut mesh = crowd();
    let ways = &mut mesh.nets[0].table.shared.ways;
    ways.on_slack_told(mesh.now, Place::Strangers, s(1000));
    assert_eq!(ways.slack(mesh.now, Place::Strangers), LONGEST_SLACK);
    assert_eq!(ways.slack(mesh.now, Place::Home), Duration::ZERO);
}

#[test]
fn a_watcher_with_slack_still_finds_a_peer_who_has_lost_its_disk() {
    let mut mesh = crowd();
    mesh.wipe(1);
    mesh.nets[0].watch(vec![mesh.ids[1]]);
    for _ in 0..120 {
        mesh.nets[0].table.shared.ways.on_slack_told(mesh.now, Place::Home, 2 * LONGEST_SLACK);
        mesh.wake(0, mesh.now);
        mesh.run(ms(100));
    }
    assert_eq!(mesh.count(|it| matches!(it, Event::Restarted(_))), 1);
}
