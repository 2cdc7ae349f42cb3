//! Many nodes that share a channel, a pipe or a bad link.

use super::{chat::Chat, *};

const NODES: usize = 64;
/// It carries about seven of the group's messages a second.
const CHANNEL_KBIT_S: u64 = 2000;

fn assert_a_rush_drains(queue: Duration) {
    let mut chat = Chat::new(NODES);
    chat.mesh.shared = Some((Channel::new(CHANNEL_KBIT_S, queue), Box::new(|_, _, _| true)));
    let start = chat.mesh.now;
    chat.talk(s(15), 1.5);
    let (early, late) = (chat.talk(s(5), 15.0), chat.talk(s(3), 15.0));
    let offered = late.max((5 * early + 3 * late) / 8);
    chat.talk(s(25), 1.5);
    let calm_from = chat.mesh.now;
    chat.talk(s(15), 1.5);
    chat.talk(s(3), 0.0);
    let (all, after) = (chat.outcome(start..chat.mesh.now), chat.outcome(calm_from..chat.mesh.now));
    assert!(offered < 2 * 125 * CHANNEL_KBIT_S as usize, "{queue:?}: {offered}");
    // The last of the rush would ideally wait about ten seconds.
    assert!(all.share_delivered > 0.995 && all.p99 < s(20), "{queue:?}: {all:?}");
    assert!(after.median < ms(200) && after.p99 < s(1), "{queue:?}: {after:?}");
    let is_down = |(from, to)| chat.mesh.reach(from, to) == Reach::Down;
    assert!(
        !(0..NODES).flat_map(|from| (0..NODES).map(move |to| (from, to))).any(is_down),
        "{queue:?}"
    );
}

#[test]
fn a_rush_drains_at_a_queue_of_50_ms_or_more_and_then_all_is_as_calm_as_before() {
    [50, 150, 500, 10_000].map(ms).into_iter().for_each(assert_a_rush_drains);
}

#[test]
fn a_rush_drains_at_a_queue_of_20_ms() {
    assert_a_rush_drains(ms(20));
}

#[test]
fn delay_that_appears_after_the_set_up_does_not_slow_anyone() {
    let mut chat = Chat::new(NODES);
    let start = chat.mesh.now;
    chat.talk(s(10), 5.0);
    chat.talk(s(2), 0.0);
    let outcome = chat.outcome(start..chat.mesh.now);
    assert!(outcome.share_delivered == 1.0 && outcome.p99 < ms(250), "{outcome:?}");
}

#[test]
fn a_lossy_link_is_not_taken_for_a_full_one() {
    let mut chat = Chat::new(NODES);
    (chat.mesh.delay, chat.mesh.jitter, chat.mesh.loss) = (ms(80), ms(80), 0.2);
    chat.mesh.radios.fill(Channel::new(256, ms(500)));
    let start = chat.mesh.now;
    chat.talk(s(40), 3.0);
    let congested = chat.mesh.nets.iter().filter(|net| net.is_congested(chat.mesh.now)).count();
    chat.talk(s(10), 0.0);
    let outcome = chat.outcome(start..chat.mesh.now);
    assert!(outcome.share_delivered == 1.0 && outcome.p99 < s(2), "{outcome:?}");
    assert!(congested < NODES / 10);
}

#[test]
fn a_jammed_node_sends_less_than_a_calm_one_and_recovers_at_once() {
    let mut chat = Chat::new(NODES);
    let calm = chat.talk(s(20), 3.0);
    chat.mesh.loss = 0.999;
    let jammed = chat.talk(s(25), 3.0);
    chat.mesh.loss = 0.05;
    chat.talk(s(2), 3.0);
    let start = chat.mesh.now;
    chat.talk(s(10), 3.0);
    chat.talk(s(2), 0.0);
    let outcome = chat.outcome(start..chat.mesh.now);
    assert!(jammed < calm, "{jammed} against {calm}");
    assert!(outcome.share_delivered == 1.0 && outcome.p99 < ms(300), "{outcome:?}");
}

#[test]
fn a_full_pipe_is_kept_short_and_does_not_hold_up_near_peers() {
    let mut mesh = Mesh::acquainted(8);
    let is_far = |from: usize, to: usize, _: &[u8]| (from < 4) != (to < 4);
    mesh.shared = Some((Channel::new(256, s(10)), Box::new(is_far)));
    (4..8).for_each(|far| mesh.send(0, far, Class::Backlog, vec![0; 150_000]));
    let mut slowest = Duration::ZERO;
    for round in 0..300 {
        let (near, sent_at) = (1 + round % 3, mesh.now);
        mesh.send(0, near, Class::Live, vec![1; 300]);
        mesh.run(ms(100));
        let arrived = mesh.events.iter().rev().find(|&&(at, node, _)| node == near && at > sent_at);
        let took = arrived.map_or(s(1), |&(at, ..)| at - sent_at);
        slowest = slowest.max(if round > 50 { took } else { Duration::ZERO });
        let queue = mesh.shared.as_ref().unwrap().0.free_at - mesh.now;
        assert!(round < 50 || queue < ms(600), "{queue:?} in round {round}");
    }
    assert!(slowest < ms(50), "{slowest:?}");
    assert!((4..8).all(|far| mesh.frames(far).len() == 1));
}

#[test]
fn one_sender_fills_a_fast_path() {
    let mut mesh = Mesh::acquainted(2);
    mesh.radios.fill(Channel::new(10_000, ms(500)));
    mesh.send(0, 1, Class::Backlog, vec![0; 1_000_000]);
    mesh.run(ms(1100));
    assert_eq!(mesh.frames(1).len(), 1);
}

/// Each keeps asking the others for keys. Left to the window and the budget, they offer five times what it carries.
#[test]
fn two_dozen_who_overfill_a_short_queue_are_slowed_though_they_need_no_window() {
    let mut mesh = Mesh::acquainted(24);
    mesh.shared = Some((Channel::new(256, ms(50)), Box::new(|_, _, _| true)));
    for round in 0..300 {
        for from in 0..24 {
            let fetch = Outgoing { class: Class::Fetch, ..outgoing(vec![0; 300]) };
            let to = (from + 1 + round % 23) % 24;
            mesh.send_with(from, to, Outgoing { subject: Some(0), ..fetch });
        }
        mesh.air_bytes *= usize::from(round != 200);
        mesh.run(ms(100));
    }
    let offered = mesh.air_bytes / 10;
    assert!(offered < 3 * 125 * 256, "{offered}");
}
