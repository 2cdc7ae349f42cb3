//! Attacks that work, and cost only time or airtime. Each is measured beside a run without it.

use std::{collections::VecDeque, net::SocketAddr, time::Duration};

use tidewater_core::{Entropy, Identity, Instant, Transmit, net::Net};
use tidewater_hostile::plain;

use crate::{
    frames::{LARGE, cost_of_talk, scattered},
    siege::{Enemy, MOMENT, SETTLE, Siege},
    stalling::rumour,
};

#[test]
fn a_peer_that_acknowledges_late_lengthens_a_nodes_waits() {
    let round_trips = [10, 400].map(|lag_ms| {
        let identity = |end: usize| Identity::from_secret(&[end as u8; 32]);
        let address = |end: usize| SocketAddr::from(([127, 0, 0, 1], end as u16 + 1));
        // The node, an honest peer and the laggard.
        let mut ends =
            [0, 1, 2].map(|end| Net::<()>::new(identity(end), Entropy::new([end as u8; 32])));
        let (peers, mut on_the_air) =
            ([1, 2].map(|end| identity(end).id()), [(); 3].map(|()| VecDeque::new()));
        (1..3).for_each(|end| ends[0].locate(Instant(0), peers[end - 1], &[address(end)]));
        for ms in 0..10_000 {
            let now = Instant(1000 * ms);
            peers
                .iter()
                .filter(|_| ms % 500 == 0)
                .for_each(|&peer| ends[0].send(now, peer, plain(b"ping")));
            for (from, delay_ms) in [10, 10, lag_ms].into_iter().enumerate() {
                ends[from].tick(now);
                let sent = std::iter::from_fn(|| ends[from].poll_transmit(now));
                on_the_air[from].extend(sent.map(|datagram| (ms + delay_ms, datagram)));
                while let Some((_, Transmit { to, bytes })) =
                    on_the_air[from].pop_front_if(|it| it.0 <= ms)
                {
                    ends[usize::from(to.port()) - 1].receive(now, address(from), &bytes);
                }
            }
        }
        ends[0].round_trip()
    });
    assert!(round_trips[1] > 2 * round_trips[0], "{round_trips:?}");
}

/// A member serves node 0 5,000 false signatures, and then a true one.
fn serve_false_signatures() -> Siege {
    let mut siege = Siege::start(3, 3);
    let mut culprit = siege.turn(2);
    let (forger, head) = (&culprit.forger, culprit.forger.head.clone());
    let genuine = forger.message(&head, 1, "last");
    let mut forged = genuine.clone();
    forged.envelope.urgent = true;
    let backlog = head.backlog(siege.person(0), [vec![forged; 5000], vec![genuine]].concat());
    culprit.serve(siege.person(0), backlog);
    siege.pass(SETTLE, &mut [&mut culprit]);
    siege
}

#[test]
fn false_signatures_are_not_shown_and_hide_no_true_one() {
    let siege = serve_false_signatures();
    assert_eq!(siege.inbox(0, siege.id), ["last"]);
    assert!(siege.group(0, siege.id).unwrap().flooding.iter().all(|&it| it == siege.person(2)));
}

#[test]
#[should_panic(expected = "nobody is named")]
fn known_issue_a_member_who_serves_thousands_of_false_signatures_is_named() {
    let siege = serve_false_signatures();
    assert_eq!(siege.group(0, siege.id).unwrap().flooding, [siege.person(2)], "nobody is named");
}

#[test]
fn forged_labels_cost_every_member_some_airtime_and_a_flood_of_them_no_more_than_a_few() {
    let span = SETTLE / 2;
    // New maps a second.
    let costs = [0, 4, 100].map(|rate| {
        let mut siege = Siege::start(LARGE + 1, LARGE + 1);
        let (mut culprit, people) = (siege.turn(LARGE), siege.people(0..LARGE));
        let mut steps = 0;
        let mut relabel = |culprit: &mut Enemy| {
            steps += 1;
            if steps * rate % 100 < rate {
                culprit.serve(
                    people[steps % people.len()],
                    scattered(steps as u64, &culprit.forger.head.epoch.roster.clone()),
                );
            }
        };
        siege.suffer(span, &mut culprit, &mut relabel);
        let before = siege.bytes_sent(0..LARGE);
        siege.suffer(span, &mut culprit, &mut relabel);
        (siege.bytes_sent(0..LARGE) - before) / u64::from(LARGE) / span.as_secs()
    });
    println!("{costs:?} bytes a second from each member");
    assert!(costs[1] > 5 * costs[0] && costs[2] < 2 * costs[1], "{costs:?}");
}

#[test]
fn word_of_a_head_that_does_not_exist_delays_anothers_commit_and_names_nobody() {
    let waits = [0, 10].map(|claims| {
        let mut siege = Siege::start(5, 5);
        let (mut culprit, id) = (siege.turn(3), siege.id);
        let mut mischief = rumour(siege.people(0..3), claims);
        siege.suffer(MOMENT, &mut culprit, &mut mischief);
        let began = siege.now();
        siege.remove(0, id, 4);
        siege.endure(SETTLE, &mut culprit, mischief, |siege| siege.roster(0, id) == (0..4).into());
        assert!(siege.group(0, id).unwrap().flooding.is_empty());
        Duration::from_micros(siege.now() - began)
    });
    assert!(waits[1] > waits[0] + 2 * MOMENT, "{waits:?}");
}

#[test]
fn a_member_who_scatters_and_follows_a_large_group_raises_what_its_talk_costs() {
    let costs = [false, true].map(|meddles| cost_of_talk(|siege| siege.turn(LARGE), meddles));
    println!("{costs:?} bytes");
    assert!((costs[0] + 1..2 * costs[0]).contains(&costs[1]), "{costs:?}");
}
