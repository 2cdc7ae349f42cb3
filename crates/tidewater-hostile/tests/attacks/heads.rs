//! A head or a relay of the push who acknowledges all that it is given, and passes nothing on.

use std::time::Duration;

use test_case::test_matrix;
use tidewater_core::wire::{Frame, Item, Positions};
use tidewater_drill::{
    NodeIndex,
    link::Layout,
    sim::{Hardware, Mesh, Script},
};

use crate::siege::{Enemy, MOMENT, SETTLE, Siege};

/// How the members of a group are spread, and which of them is hostile.
#[derive(Clone, Copy, Debug)]
pub enum Post {
    /// It relays for the 20 at one access point.
    Relay,
    /// It is the head of the base, or of the last of three camps. Each has 12.
    Base,
    Camp,
    /// It is the head of a camp of two, in a group of eight.
    Outpost,
}

use Post::*;

/// The group, its culprit, and the honest members.
pub fn posted(seed: u64, post: Post) -> (Siege, Enemy, Vec<NodeIndex>) {
    let (site, camps, culprit) = match post {
        Relay => (20, 0, 0),
        Base => (12, 3, 0),
        Camp => (12, 3, 36),
        Outpost => (2, 3, 6),
    };
    let (nodes, air) = (site * (1 + camps), "air = { kbit_s = 39000, packet_us = 130 }");
    let mut scenario = format!(
        "seed = {seed}\nnodes = {nodes}\nduration_s = 1\nlink = {{ delay_ms = 2, jitter_ms = 1 }}
        [[cells]]\nname = 'base'\nnodes = '0..{site}'\n{air}\n"
    );
    if camps > 0 {
        scenario += &format!(
            "[[cells]]\nname = 'camp'\ncount = {camps}\nnodes = '{site}..{nodes}'\nparent = 'base'
            {air}\nuplink = {{ kbit_s = 500, delay_ms = 20 }}"
        );
    }
    let mut siege = Siege::start_seeded(seed, 1, nodes, |script| {
        *script = Script::on(Mesh::new(Layout::of(&scenario.parse().unwrap()), Hardware::FAST));
    });
    // The culprit joins first, and so is the senior of its place.
    let (id, honest) = (siege.id, Vec::from_iter((0..nodes).filter(|&it| it != culprit)));
    for guests in [&[culprit][..], &honest[..1], &honest[1..]] {
        let cards = Vec::from_iter(guests.iter().filter(|&&it| it > 0).map(|&it| siege.card(it)));
        (!cards.is_empty()).then(|| siege.command(0, |node, now| node.add(now, id, &cards)));
        siege.run_for(3 * SETTLE);
    }
    siege.take_tapped();
    let mut culprit = siege.turn(culprit);
    siege.pass(3 * SETTLE, &mut [&mut culprit]);
    (siege, culprit, honest)
}

/// How long a message takes to reach all who are honest.
#[track_caller]
pub fn spread(
    siege: &mut Siege,
    (culprit, mischief): (&mut Enemy, impl FnMut(&mut Enemy)),
    honest: &[NodeIndex],
    writer: NodeIndex,
) -> Duration {
    let (id, began) = (siege.id, siege.now());
    let text = began.to_string();
    siege.send(writer, id, &text);
    let has_it = |siege: &Siege| {
        siege.now() % 100_000 < 10_000
            && honest.iter().all(|&it| it == writer || siege.inbox(it, id).contains(&text))
    };
    siege.endure(30 * SETTLE, culprit, mischief, has_it);
    Duration::from_micros(siege.now() - began)
}

/// One round to reach the culprit's deputy, one to leave its place, and the deputies' turns.
const DROPPED_MESSAGE_WAIT: Duration = Duration::from_secs(30);

#[test_matrix([Relay, Base, Camp, Outpost], 1..=3)]
fn a_head_who_drops_everything_keeps_no_message_in_its_place_or_out_of_it(post: Post, seed: u64) {
    for is_outbound in [false, true] {
        let (mut siege, mut culprit, honest) = posted(seed, post);
        let writer = honest[if is_outbound { honest.len() - 1 } else { 0 }];
        let time = spread(&mut siege, (&mut culprit, |_| ()), &honest, writer);
        println!("{post:?} {time:?}");
        assert!(time < DROPPED_MESSAGE_WAIT, "it took {time:?}");
    }
}

#[test_matrix([Relay, Base, Camp, Outpost], 1..=3)]
fn a_head_who_drops_everything_holds_up_no_removal_for_ten_seconds(post: Post, seed: u64) {
    for is_outbound in [false, true] {
        let (mut siege, mut culprit, mut honest) = posted(seed, post);
        let (id, removed, began) = (siege.id, honest.remove(3), siege.now());
        let person = siege.person(removed);
        siege.remove(honest[if is_outbound { honest.len() - 1 } else { 0 }], id, removed);
        siege.endure(
            30 * SETTLE,
            &mut culprit,
            |_| (),
            |siege| honest.iter().all(|&it| !siege.epoch(it, id).unwrap().roster.contains(&person)),
        );
        let time = Duration::from_micros(siege.now() - began);
        println!("{post:?} {time:?}");
        assert!(time < SETTLE, "it took {time:?}");
    }
}

#[test_matrix([Relay, Base, Camp, Outpost], 1..=3)]
fn a_head_who_drops_everything_is_passed_by_within_two_minutes(post: Post, seed: u64) {
    let (mut siege, mut culprit, honest) = posted(seed, post);
    let (id, mut writers) = (siege.id, honest.iter().copied().cycle().step_by(5));
    for writer in writers.by_ref().take(60) {
        siege.send(writer, id, "chat");
        siege.pass(4 * MOMENT, &mut [&mut culprit]);
    }
    siege.pass(DROPPED_MESSAGE_WAIT, &mut [&mut culprit]);
    for writer in writers.take(12) {
        let time = spread(&mut siege, (&mut culprit, |_| ()), &honest, writer);
        assert!(time < 2 * MOMENT, "a message of {writer} took {time:?}");
    }
}

/// It does its duty for all but the next in the ring, whom it alone greets in every round.
#[test_matrix(1..=8)]
fn a_relay_who_singles_out_its_successor_delays_a_message_by_one_round(seed: u64) {
    let (mut siege, mut culprit, honest) = posted(seed, Relay);
    let served = siege.people(2..20);
    let mischief = |culprit: &mut Enemy| {
        for (_, frame) in culprit.intruder.take_news() {
            let Frame::Relay(_, item, _) = frame else { continue };
            served.iter().for_each(|&to| culprit.push(to, item.clone()));
        }
    };
    let time = spread(&mut siege, (&mut culprit, mischief), &honest, 10);
    println!("Successor {time:?}");
    assert!(time < 3 * SETTLE / 2, "it took {time:?}");
}

/// It is then the only one left to relay, until it is a bad relay too.
#[test_matrix([Relay, Base], 1..=2)]
fn a_head_who_accuses_all_the_others_is_left_with_only_its_share(post: Post, seed: u64) {
    let (mut siege, mut culprit, honest) = posted(seed, post);
    let (id, head) = (siege.id, culprit.forger.head.clone());
    let people = Vec::from_iter(honest.iter().map(|&it| siege.person(it)));
    let all = Vec::from_iter(people.iter().filter_map(|&it| head.epoch.roster.position(it)));
    people
        .iter()
        .for_each(|&to| culprit.push(to, Item::BadRelays(head.tag(), Positions::new(&all))));
    let mut writers = honest.iter().copied().cycle().step_by(5);
    for writer in writers.by_ref().take(60) {
        siege.send(writer, id, "chat");
        siege.pass(4 * MOMENT, &mut [&mut culprit]);
    }
    let time = |writer| spread(&mut siege, (&mut culprit, |_| ()), &honest, writer);
    let mut times = Vec::from_iter(writers.take(18).map(time));
    times.sort_unstable();
    assert!(times[12] < 2 * MOMENT && times[17] < DROPPED_MESSAGE_WAIT, "{times:?}");
}
