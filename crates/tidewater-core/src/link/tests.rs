//! Two nodes' links, in virtual time.

use super::*;

const TICK: Duration = Duration::from_millis(1);

struct Pair {
    now: Instant,
    links: [Links<()>; 2],
    ids: [PersonId; 2],
    delay: Duration,
    /// For each node, the largest datagram of its own that gets through.
    mtu: [usize; 2],
    loses_hints: bool,
    /// When each datagram arrives, and at whom.
    in_air: Vec<(Instant, usize, Vec<u8>)>,
    /// The frames that the second has had.
    frames: Vec<Vec<u8>>,
}

fn address(node: usize) -> SocketAddr {
    SocketAddr::from(([10, 0, 0, node as u8], 1))
}

impl Pair {
    /// Two who have a session, and have measured a round trip of 20 ms.
    fn new() -> Pair {
        let mut pair = Pair::unmet();
        pair.ping_for(1000);
        pair
    }

    /// Two who have just started. The first knows where the second is.
    fn unmet() -> Pair {
        let identities = [1, 2].map(|byte| Identity::from_secret(&[byte; 32]));
        let mut pair = Pair {
            now: Instant(0),
            ids: identities.each_ref().map(Identity::id),
            links: identities.map(|me| Links::new(me.clone(), 0, Entropy::new(me.id().0))),
            delay: 10 * TICK,
            mtu: [MAX_DATAGRAM_BYTES; 2],
            loses_hints: false,
            in_air: Vec::new(),
            frames: Vec::new(),
        };
        pair.links[0].locate(pair.now, pair.ids[1], address(1), 0);
        pair
    }

    fn send(&mut self, class: Class, frame: Vec<u8>) {
        self.links[0].send(self.now, self.ids[1], class, frame.into(), None);
    }

    fn send_latest(&mut self, frame: Vec<u8>) {
        self.links[0].send_latest(self.now, self.ids[1], Class::Fetched, frame.into(), [0; 8]);
    }

    fn ping_for(&mut self, ms: u32) {
        for _ in 0..ms / 100 {
            self.links[0].ping(self.now, self.ids[1]);
            self.run(100);
        }
    }

    fn run(&mut self, ms: u32) {
        for _ in 0..ms {
            let now = self.now;
            for (_, to, bytes) in self.in_air.extract_if(.., |(at, ..)| *at <= now) {
                self.links[to].receive(now, address(1 - to), &bytes);
            }
            for (node, links) in self.links.iter_mut().enumerate() {
                links.tick(now);
                while let Some(Transmit { bytes, .. }) = links.poll_transmit(now) {
                    let datagram = Datagram::parse(&bytes, self.ids[1 - node]);
                    let is_hint = matches!(datagram, Some(Datagram::Unknown { .. }));
                    let fits = bytes.len() <= self.mtu[node] && !(is_hint && self.loses_hints);
                    self.in_air.extend(fits.then_some((now + self.delay, 1 - node, bytes)));
                }
                while let Some(event) = links.poll_event() {
                    if let Event::Frame(_, frame) = event {
                        self.frames.push(frame);
                    }
                }
            }
            self.now = now + TICK;
        }
    }
}

#[test]
fn a_frame_whose_ack_is_lost_is_delivered_once() {
    let mut pair = Pair::new();
    pair.mtu[1] = 0;
    pair.send(Class::Live, vec![1]);
    pair.run(200);
    assert!(pair.links[0].stats.retransmissions > 1);
    assert_eq!(pair.frames, [[1]]);
}

#[test]
fn a_later_frame_on_a_subject_replaces_one_that_was_lost() {
    let mut pair = Pair::new();
    pair.mtu[0] = 0;
    pair.send_latest(vec![1]);
    pair.run(5);
    pair.mtu[0] = MAX_DATAGRAM_BYTES;
    pair.send_latest(vec![2]);
    pair.run(500);
    assert_eq!(pair.frames, [[2]]);
}

#[test]
fn a_long_answer_ends_however_often_it_is_given_anew() {
    let mut pair = Pair::new();
    for round in 0..20 {
        pair.send_latest(vec![round; 200_000]);
        pair.run(20);
    }
    assert_eq!(pair.frames.first().map(|frame| frame[0]), Some(0));
    assert!(pair.links[0].queued_bytes() <= 200_000);
}

#[test]
fn backlog_is_no_reason_to_turn_a_ledger_away() {
    let mut pair = Pair::new();
    pair.send(Class::Backlog, vec![0; 500_000]);
    assert!(pair.links[0].backlog() > 100 * TICK);
    assert_eq!(pair.links[0].wait_in(Class::Fetched), Duration::ZERO);
}

#[test]
fn a_smaller_mtu_costs_few_retries_once_it_is_found() {
    let mut pair = Pair::new();
    pair.mtu[0] = 700;
    pair.send(Class::Keys, vec![1; 5000]);
    pair.run(1000);
    let retries = pair.links[0].stats.retransmissions;
    pair.send(Class::Keys, vec![2; 100_000]);
    pair.run(1000);
    assert_eq!(pair.frames.len(), 2);
    assert!(pair.links[0].stats.retransmissions - retries <= 2);
}

#[test]
fn when_the_whole_network_slows_nobody_is_far() {
    let mut pair = Pair::new();
    pair.delay = 80 * TICK;
    pair.ping_for(3000);
    assert!(pair.links[0].round_trip() > 120 * TICK);
    assert!(pair.links[0].peers.path.timeout(None) > 160 * TICK);
    assert!(pair.links[0].airtime(tuning::MOST_WINDOW_BYTES) > 160 * TICK);
    assert!(pair.links[0].is_near(pair.ids[1]));
}

#[test]
fn a_lost_peer_who_lacks_news_is_probed_at_a_steady_pace() {
    let mut pair = Pair::new();
    pair.delay = 200 * TICK;
    pair.ping_for(10_000);
    pair.mtu[0] = 0;
    pair.ping_for(20_000);
    assert_eq!(pair.links[0].reach(pair.ids[1]), Reach::Lost);
    pair.links[0].miss(pair.now, pair.ids[1]);
    let before = pair.links[0].stats.datagrams_sent;
    pair.run(10 * tuning::PROBE_INTERVAL.as_millis() as u32);
    assert!(pair.links[0].stats.datagrams_sent - before >= 9);
}

#[test]
fn a_lost_peer_who_has_said_that_it_lacks_our_session_is_probed_with_openings() {
    let mut pair = Pair::new();
    pair.mtu[0] = 0;
    pair.ping_for(5000);
    assert_eq!(pair.links[0].reach(pair.ids[1]), Reach::Lost);
    let restarted = Identity::from_secret(&[2; 32]);
    pair.links[1] = Links::new(restarted, 0, Entropy::new([9; 32]));
    // A ping gets through and so does the hint, but not the opening that follows.
    pair.mtu[0] = tuning::LEAST_DATAGRAM_BYTES / 2;
    pair.ping_for(500);
    // From now on no hint would come back.
    (pair.mtu[0], pair.loses_hints) = (MAX_DATAGRAM_BYTES, true);
    pair.run(2 * tuning::PROBE_INTERVAL.as_millis() as u32);
    assert_eq!(pair.links[0].reach(pair.ids[1]), Reach::Near);
}

#[test]
fn acks_that_were_held_up_do_not_stretch_the_usual_round_trip() {
    let mut pair = Pair::new();
    let usual = pair.links[0].round_trip();
    pair.delay = 1500 * TICK;
    pair.ping_for(1000);
    pair.mtu[0] = 0;
    pair.run(3100);
    assert!(pair.links[0].answered_at(pair.ids[1]) > Some(Instant(4_000_000)));
    assert!(pair.links[0].round_trip() <= 2 * usual);
}

#[test]
fn the_first_answer_after_a_start_has_an_earlier_opening_repeated() {
    let (mut pair, absent) = (Pair::unmet(), Identity::from_secret(&[3; 32]).id());
    pair.links[0].locate(pair.now, absent, address(1), 0);
    pair.links[0].ping(pair.now, absent);
    pair.links[0].ping(pair.now, pair.ids[1]);
    pair.run(50);
    assert_eq!(pair.links[1].stats.datagrams_rejected, 2);
}

#[test]
fn a_long_transfer_on_a_fast_link_does_not_put_off_the_next_retry() {
    let mut pair = Pair::unmet();
    pair.delay = TICK;
    for round in 0..10 {
        pair.send(Class::Backlog, vec![round; 500_000]);
        pair.run(60);
    }
    assert_eq!(pair.frames.len(), 10);
    pair.mtu[0] = 0;
    pair.send(Class::Backlog, vec![1]);
    pair.run(1);
    pair.mtu[0] = MAX_DATAGRAM_BYTES;
    pair.run(2 * tuning::LEAST_TIMEOUT.as_millis() as u32);
    assert_eq!(pair.frames.len(), 11);
}

#[test]
fn acks_that_were_held_up_do_not_put_off_later_retries() {
    let mut pair = Pair::new();
    let released_at = pair.now + 4000 * TICK;
    for _ in 0..40 {
        pair.delay = released_at - pair.now;
        pair.ping_for(100);
    }
    // One at a time, so that each gets an ack of its own.
    pair.in_air.iter_mut().zip(0..).for_each(|((at, ..), turn)| *at = released_at + turn * TICK);
    pair.delay = 10 * TICK;
    pair.run(100);
    pair.ping_for(300);
    pair.mtu[0] = 0;
    pair.send(Class::Live, vec![1]);
    pair.run(1);
    pair.mtu[0] = MAX_DATAGRAM_BYTES;
    pair.run(200);
    assert_eq!(pair.frames, [[1]]);
}

#[test]
fn a_datagram_that_a_later_one_has_overtaken_does_not_sit_out_its_timeout() {
    let mut pair = Pair::new();
    pair.links[0].peers.path.least_timeout = 1000 * TICK;
    for (frame, mtu) in [(1, 0), (2, MAX_DATAGRAM_BYTES)] {
        pair.mtu[0] = mtu;
        pair.send(Class::Live, vec![frame]);
        pair.run(1);
    }
    pair.run(100);
    assert_eq!(pair.frames, [[2], [1]]);
}

#[test]
fn a_silent_peer_does_not_seem_far_because_the_network_has_become_faster() {
    let mut pair = Pair::unmet();
    pair.delay = 45 * TICK;
    pair.ping_for(1000);
    let [neighbour, remote] = [(3, 92), (4, 400)].map(|(byte, floor_ms)| {
        let (person, floor) =
            (PersonId([byte; 32]), RoundTrip::recalled(pair.now, floor_ms * TICK));
        pair.links[0].locate(pair.now, person, address(byte.into()), 0);
        pair.links[0].peers.change(person, |peer, _| peer.round_trip = Some(floor));
        person
    });
    pair.delay = TICK;
    pair.ping_for(1000);
    assert!(!pair.links[0].seems_far(neighbour) && pair.links[0].seems_far(remote));
}

#[test]
fn a_peer_who_has_restarted_is_not_sent_what_waited_for_its_last_run() {
    let mut pair = Pair::new();
    pair.mtu[0] = 0;
    pair.send(Class::Keys, vec![1; 50_000]);
    pair.run(50);
    let identity = Identity::from_secret(&[2; 32]);
    pair.links[1] = Links::new(identity, 0, Entropy::new([9; 32]));
    pair.mtu[0] = MAX_DATAGRAM_BYTES;
    pair.run(500);
    pair.send(Class::Fetched, vec![2]);
    pair.run(100);
    assert!(pair.frames == [[2]]);
}

#[test]
fn a_knock_is_no_proof_of_life_but_has_a_lost_peer_tried() {
    let mut pair = Pair::new();
    pair.mtu[0] = 0;
    pair.ping_for(5000);
    pair.run(5000);
    let heard_at = pair.links[0].heard_at(pair.ids[1]);
    pair.links[1].knock(pair.now, pair.ids[0]);
    pair.run(5000);
    assert_eq!(pair.links[0].heard_at(pair.ids[1]), heard_at);
    assert_eq!(pair.links[0].reach(pair.ids[1]), Reach::Lost);
    pair.mtu[0] = MAX_DATAGRAM_BYTES;
    pair.links[1].knock(pair.now, pair.ids[0]);
    pair.run(100);
    assert_eq!(pair.links[0].reach(pair.ids[1]), Reach::Near);
}

#[test]
fn the_window_outgrows_its_resting_size_only_while_answers_are_prompt() {
    let has_outgrown = |round_trip_ms: u32| {
        let (mut path, mut peer, mut now) = (Path::new(), None, Instant(0));
        path.on_take_off(path::Load { bytes: tuning::RESTING_WINDOW_BYTES * 3 / 2, is_bulk: true });
        for _ in 0..200 {
            let departure = path.on_send(now, MAX_DATAGRAM_BYTES, peer);
            now = now + round_trip_ms * TICK;
            path.on_round_trip(now, &mut peer, round_trip_ms * TICK, departure);
        }
        path.has_room(false)
    };
    assert!(has_outgrown(120) && !has_outgrown(600));
}
