//! Nodes that are slow to take their datagrams, on a mesh with room to spare.

use super::*;

const NODES: usize = 12;

/// Each node sends ten frames a second, while the first few take theirs only once a `period`. Returns
/// the share of the time for which one of the others saw a jam, and the longest that a frame took between those.
fn talk_among_sleepers(sleepers: usize, nap: (Duration, bool)) -> (f32, Duration) {
    let mut mesh = Mesh::acquainted(NODES);
    mesh.naps[..sleepers].fill(nap);
    let (mut jams, mut slowest) = (0, Duration::ZERO);
    for _ in 0..300 {
        for from in 0..NODES {
            let to = (from + mesh.rng.random_range(1..NODES)) % NODES;
            mesh.send(from, to, Class::Live, crate::codec::encode(&(from, mesh.now.0, [0u8; 32])));
        }
        mesh.run(ms(100));
        jams += mesh.nets[sleepers % NODES..].iter().filter(|it| it.is_congested(mesh.now)).count();
    }
    for (at, to, event) in &mesh.events {
        let Event::Frame(_, frame) = event else { continue };
        let (from, sent_at, _): (usize, u64, [u8; 32]) = crate::codec::decode(frame).unwrap();
        slowest = slowest.max((*at - Instant(sent_at)) * (from.min(*to) >= sleepers).into());
    }
    (jams as f32 / 300.0 / (NODES - sleepers % NODES) as f32, slowest)
}

#[test]
fn nodes_that_all_wait_for_a_core_are_no_jam() {
    for period in [100, 400, 1500].map(ms) {
        let (jammed, _) = talk_among_sleepers(NODES, (period, true));
        assert!(jammed < 0.02, "{period:?}: {jammed}");
    }
}

#[test]
fn a_few_who_wait_for_a_core_hold_up_nobody_else() {
    for period in [100, 400, 1500].map(ms) {
        let (jammed, slowest) = talk_among_sleepers(3, (period, true));
        assert!(jammed < 0.02 && slowest < ms(100), "{period:?}: {jammed}, {slowest:?}");
    }
}

#[test]
fn a_few_whose_radios_save_power_hold_up_nobody_else() {
    for period in [100, 400, 1500].map(ms) {
        let (jammed, slowest) = talk_among_sleepers(3, (period, false));
        assert!(jammed < 0.02 && slowest < ms(100), "{period:?}: {jammed}, {slowest:?}");
    }
}

#[test]
fn whoever_waits_for_a_core_seems_no_further_away() {
    let mut mesh = Mesh::acquainted(NODES);
    (1..NODES).for_each(|node| mesh.naps[node] = (ms(70 * node as u64), true));
    (1..NODES).for_each(|to| mesh.nets[0].knock(mesh.now, mesh.ids[to], false, 0));
    // The one who knocks loses its core too, before they have left.
    mesh.wake(0, mesh.now + ms(30));
    mesh.run(s(2));
    let is_near = |it: &Event<_>| matches!(it, Event::Echo(.., it) if it.trip.as_millis() == 20);
    assert_eq!(mesh.count(is_near), NODES - 1);
}

#[test]
fn handshakes_with_nodes_that_wait_for_a_core_show_no_queue() {
    let mut mesh = Mesh::new(NODES);
    mesh.send(0, 1, Class::Live, vec![0]);
    mesh.run(s(20));
    mesh.naps[2..].fill((ms(400), true));
    (2..NODES).for_each(|to| mesh.send(0, to, Class::Live, vec![0]));
    for _ in 0..300 {
        mesh.run(ms(10));
        assert!(!mesh.nets[0].is_congested(mesh.now));
    }
    assert!((2..NODES).all(|node| mesh.frames(node).len() == 1));
}
