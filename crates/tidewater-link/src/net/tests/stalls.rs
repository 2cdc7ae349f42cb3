//! Nodes that are slow to take their datagrams, on a mesh with room to spare.

use std::ops::Range;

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

/// How long a file of 2 MB takes across a quick cell. Each of the `ends` runs for up to `run` ms, and then
/// stalls for up to `stall`. Both are also stopped before a send, with the chance `preemption`.
fn file_among_stalls(
    seed: u8,
    ends: Range<usize>,
    (run, stall): (u64, u64),
    preemption: f64,
) -> Duration {
    let mut mesh = Mesh::acquainted_at(2, ms(2));
    (mesh.rng, mesh.preemption) = (Entropy::new([seed; 32]), preemption);
    let (start, mut left, mut next_at) = (mesh.now, 64, [mesh.now; 2]);
    while mesh.count(|it| matches!(it, Event::Frame(..))) < 64 && mesh.now - start < s(60) {
        while left > 0 && mesh.nets[0].queued_bytes() < 128 << 10 && mesh.stalls[0] <= mesh.now {
            mesh.send(0, 1, Class::Bulk, vec![0; 32 << 10]);
            left -= 1;
        }
        mesh.run(Duration::from_micros(370));
        for end in ends.clone() {
            if next_at[end] <= mesh.now {
                mesh.stalls[end] = mesh.now + ms(mesh.rng.random_range(1..=stall));
                next_at[end] = mesh.stalls[end] + ms(mesh.rng.random_range(1..=run));
            }
        }
    }
    mesh.now - start
}

/// At its slowest pace it would take 50 s.
#[test_case::test_matrix([0..1, 1..2, 0..2], [(1, 8), (2, 20), (20, 30)])]
fn a_file_does_not_crawl_when_either_end_waits_for_a_core(ends: Range<usize>, pulses: (u64, u64)) {
    for seed in 1..=4 {
        let took = file_among_stalls(seed, ends.clone(), pulses, 0.0);
        assert!(took < s(5), "it crawls on seed {seed}: {took:?}");
    }
}

#[test_case::test_matrix([0.02, 0.05, 0.15])]
fn a_file_does_not_crawl_when_stalls_show_in_no_stamp(preemption: f64) {
    for seed in 1..=6 {
        let took = file_among_stalls(seed, 0..0, (0, 0), preemption);
        println!("{took:?}");
        assert!(took < s(10), "it crawls on seed {seed}: {took:?}");
    }
}
