//! False lists of the unheard.

use std::time::Duration;

use test_case::test_case;
use tidewater_core::wire::{Hello, MeshTalk, Positions, Talk, Tone, Unheard};
use tidewater_drill::{
    NodeIndex,
    scenario::{LinkKeys, NodeFault},
};

use crate::{
    frames::LARGE,
    siege::{Enemy, SETTLE, Siege},
};

const HONEST: NodeIndex = 30;

/// Tells each of the first [`HONEST`] members to try the next `count` in each lap.
fn denounce(siege: &Siege, culprit: &mut Enemy, count: NodeIndex, lap_ms: u32) {
    let head = culprit.forger.head.clone();
    let people = siege.people(HONEST..HONEST + count).into_iter();
    let people = Vec::from_iter(people.filter_map(|it| head.epoch.roster.position(it)));
    let list = Unheard { id: 7, epoch: head.tag(), people: Positions::new(&people), lap_ms };
    for to in siege.people(0..HONEST) {
        culprit.talk(to, Talk::Mesh(MeshTalk::Unheard(list.clone())));
    }
}

/// A large group in which so many are off, and its culprit.
fn with_some_off(count: NodeIndex) -> (Siege, Enemy) {
    let mut siege = Siege::start(LARGE + 1, LARGE + 1);
    let mut culprit = siege.turn(LARGE);
    (HONEST..HONEST + count).for_each(|node| siege.inflict(node, NodeFault::Kill));
    siege.pass(6 * SETTLE, &mut [&mut culprit]);
    (siege, culprit)
}

/// The bytes a second that the honest send in the next minute.
fn traffic(siege: &mut Siege, culprit: &mut Enemy) -> u64 {
    siege.pass(SETTLE, &mut [&mut *culprit]);
    let before = siege.bytes_sent(0..HONEST);
    siege.pass(6 * SETTLE, &mut [culprit]);
    (siege.bytes_sent(0..HONEST) - before) / 60
}

#[test_case(0, 1; "one who answers")]
#[test_case(5, 5; "five who are off")]
fn a_list_is_swept_no_faster_than_an_honest_caller_could_ask(off: NodeIndex, named: NodeIndex) {
    let [honest, hasty] = [3000, 0].map(|lap_ms| {
        let (mut siege, mut culprit) = with_some_off(off);
        denounce(&siege, &mut culprit, named, lap_ms);
        traffic(&mut siege, &mut culprit)
    });
    println!("{honest} {hasty}");
    assert!(4 * hasty < 5 * honest, "{hasty} bytes a second, against {honest}");
}

#[test]
fn a_list_that_nobody_renews_runs_out() {
    let [quiet, told] = [false, true].map(|lies| {
        let (mut siege, mut culprit) = with_some_off(5);
        lies.then(|| denounce(&siege, &mut culprit, 5, 0));
        siege.pass(Duration::from_secs(21 * 60), &mut [&mut culprit]);
        traffic(&mut siege, &mut culprit)
    });
    println!("{quiet} {told}");
    assert!(2 * told < 3 * quiet, "{told} bytes a second, against {quiet}");
}

/// Rule 8 of the seam. Node 4 may be the one witness of the culprit's removal, for all that a start knows.
#[test]
fn a_list_of_the_unheard_makes_no_start_give_up_a_member_sooner() {
    let [alone, told] = [false, true].map(|lies| {
        let wait = |seed| {
            let mut siege = Siege::start_seeded(seed, 6, 6, |_| ());
            let (mut culprit, id, victim) = (siege.turn(5), siege.id, siege.person(0));
            siege.inflict(4, NodeFault::Kill);
            siege.set_link(LinkKeys { delay_ms: Some(400.0), ..LinkKeys::default() });
            siege.pass(3 * SETTLE, &mut [&mut culprit]);
            siege.restart(0, NodeFault::Kill);
            siege.send(0, id, "secret");
            let (head, began) = (culprit.forger.head.clone(), siege.now());
            let people = Positions::new(&[head.epoch.roster.position(siege.person(4)).unwrap()]);
            let list = Unheard { id: 7, epoch: head.tag(), people, lap_ms: 0 };
            let mischief = |culprit: &mut Enemy| {
                for (_, talk) in culprit.talks().into_iter().filter(|it| it.0 == victim) {
                    let Talk::Hello(Hello { listening: echo, .. }) = talk else { continue };
                    let answer = Hello { tone: Tone::Answer, echo, ..culprit.forger.hello() };
                    culprit.talk(victim, Talk::Hello(answer));
                    lies.then(|| culprit.talk(victim, Talk::Mesh(MeshTalk::Unheard(list.clone()))));
                }
            };
            siege.endure(6 * SETTLE, &mut culprit, mischief, |it| !it.inbox(1, id).is_empty());
            Duration::from_micros(siege.now() - began)
        };
        (1..=6).map(wait).sum::<Duration>() / 6
    });
    println!("{alone:?} {told:?}");
    assert!(told > alone.mul_f32(0.9), "it sealed after {told:?}, and not {alone:?}");
}
