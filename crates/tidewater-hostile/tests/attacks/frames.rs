//! Calls and ties. Neither is signed, and each sets others to work.

use tidewater_core::{
    PersonId, codec,
    wire::{Duty, Frame, Item, Short, Talk},
};
use tidewater_drill::NodeIndex;

use crate::{
    greed::{MB, growth},
    siege::{Enemy, MOMENT, SETTLE, Siege},
};

/// Enough for the rules of large groups.
pub const LARGE: NodeIndex = 31;

pub fn short(person: &PersonId) -> Short {
    codec::prefix(&person.0)
}

pub fn broadcast(enemy: &mut Enemy, by: PersonId, item: Item) {
    enemy.intruder.say(by, &enemy.forger.push(item, Duty::Everyone, None));
}

/// Mischief: has each of these people in turn tie itself to all, and call for some in another's name.
fn entangle(people: Vec<PersonId>) -> impl FnMut(&mut Enemy) {
    let (names, mut steps): (Vec<_>, _) = (people.iter().map(short).collect(), 0);
    move |culprit| {
        steps += 1;
        let at = |stride: usize| steps * stride % people.len();
        culprit.talk(people[at(1)], Talk::Tie);
        culprit.talk(people[at(1)], Talk::Entrust(names.clone()));
        let call = Item::Call(names[at(2)], vec![names[at(5)], names[at(7)]]);
        broadcast(culprit, people[at(1)], call);
    }
}

#[test]
fn floods_of_calls_and_ties_stop_neither_a_removal_nor_talk() {
    for honest in [3, LARGE] {
        let mut siege = Siege::start(honest + 1, honest + 1);
        let (mut culprit, mut flood) = (siege.turn(honest), entangle(siege.people(0..honest)));
        siege.suffer(SETTLE, &mut culprit, &mut flood);
        assert!(culprit.was_told(|talk| matches!(talk, Talk::Reaches(_))), "it was not heeded");

        siege.outlast(0..honest, &mut culprit, flood);
    }
}

#[test]
fn made_up_names_in_calls_and_ties_take_no_room() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, victim) = (siege.turn(3), siege.person(0));
    let seeker = short(&culprit.forger.id());
    let grown = growth(&mut siege, &mut culprit, 1000, |culprit, count| {
        let names: Vec<Short> = (0..40u32).map(|n| codec::hash("name", &(count, n))).collect();
        culprit.push(victim, Item::Call(seeker, names.clone()));
        culprit.talk(victim, Talk::Entrust(names));
    });
    assert!(grown < MB / 4, "{grown}");
    siege.outlast(0..3, &mut culprit, |_| ());
}

#[test]
fn a_member_who_entrusts_a_node_with_another_is_answered_and_tied() {
    let mut siege = Siege::start(4, 4);
    let (mut member, other) = (siege.turn(3), short(&siege.person(1)));
    member.talk(siege.person(0), Talk::Entrust(vec![other]));
    siege.pass(SETTLE, &mut [&mut member]);

    assert!(member.was_told(|talk| matches!(talk, Talk::Tie)));
    assert!(member.was_told(|talk| matches!(talk, Talk::Reaches(them) if them[0].person == other)));
}

#[test]
fn only_a_member_can_entrust_a_node_with_others() {
    let mut siege = Siege::start(4, 4);
    let (mut former, mut stranger) = (siege.expel(3), siege.stranger(1, 3));
    let (id, victim, other) = (siege.id, siege.person(0), short(&siege.person(1)));
    for enemy in [&mut former, &mut stranger] {
        enemy.talk(victim, Talk::Entrust(vec![other]));
    }
    stranger.talk(victim, Talk::Tie);
    former.talk(victim, Talk::Tie);
    siege.pass(MOMENT, &mut [&mut former, &mut stranger]);
    siege.refresh(0, id);
    siege.pass(SETTLE, &mut [&mut former, &mut stranger]);

    assert!(!former.was_told(|talk| matches!(talk, Talk::Tie | Talk::Reaches(_))));
    assert!(!former.intruder.has_heard_key(&siege.key(0)));
    assert_eq!(stranger.intruder.heard().count(), 0);
}

#[test]
fn a_removed_members_calls_are_not_passed_on() {
    let mut siege = Siege::start(5, 5);
    let (mut thief, victim) = (siege.expel(4), siege.person(0));
    let (mut member, mut witness) = (siege.turn(3), siege.turn(2));
    let names: Vec<_> = siege.people(0..4).iter().map(short).collect();
    for (enemy, passed_on) in [(&mut thief, 0), (&mut member, 1)] {
        broadcast(enemy, victim, Item::Call(names[1], vec![names[3]]));
        siege.pass(4 * MOMENT, &mut [enemy, &mut witness]);
        let is_one = |frame: &Frame| matches!(frame, Frame::Push(_, push) if matches!(*push.item,  Item::Call(..)));
        let news = witness.intruder.take_news();
        assert_eq!(news.iter().filter(|(_, frame)| is_one(frame)).count(), passed_on);
    }
}

/// The bytes that twenty messages cost a large group, once an enemy may have tied it together.
pub fn cost_of_talk(enemy: impl Fn(&mut Siege) -> Enemy, is_tying: bool) -> u64 {
    let mut siege = Siege::start(LARGE + 1, LARGE + 1);
    let (mut enemy, id, people) = (enemy(&mut siege), siege.id, siege.people(0..LARGE));
    let names: Vec<_> = people.iter().map(short).collect();
    for &peer in people.iter().filter(|_| is_tying) {
        enemy.talk(peer, Talk::Entrust(names.clone()));
        enemy.talk(peer, Talk::Tie);
    }
    siege.pass(SETTLE, &mut [&mut enemy]);
    let before = siege.bytes_sent(0..LARGE);
    for writer in 0..20 {
        siege.send(writer, id, "ordinary talk");
        siege.pass(2 * MOMENT, &mut [&mut enemy]);
    }
    let cost = siege.bytes_sent(0..LARGE) - before;
    siege.outlast(0..LARGE, &mut enemy, |_| ());
    cost
}

#[test]
fn a_removed_member_cannot_tie_a_large_group_together() {
    let costs = [false, true].map(|is_tying| cost_of_talk(|siege| siege.expel(LARGE), is_tying));
    assert!(costs[1] < costs[0] * 11 / 10, "{costs:?}");
}
