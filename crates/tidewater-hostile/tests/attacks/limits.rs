//! Attacks that work. They are here so that what the threat model admits stays true.

use tidewater_core::{
    api::Standing,
    wire::{Basis, Item, Talk, Want},
};
use tidewater_drill::scenario::{NodeFault, NodeSet};

use crate::siege::{Enemy, MOMENT, SETTLE, Siege};

fn standing(siege: &Siege, node: u32) -> Option<Standing> {
    siege.group(node, siege.id).map(|group| group.standing)
}

#[test]
fn any_member_can_remove_all_the_others() {
    let mut siege = Siege::start(4, 4);
    let mut culprit = siege.turn(3);
    for person in siege.people(0..3) {
        culprit.forger.remove(person);
    }
    for peer in siege.people(0..3) {
        culprit.talk(peer, Talk::Hello(culprit.forger.hello()));
    }
    let are_out = |siege: &Siege| (0..3).all(|node| standing(siege, node) == Some(Standing::Out));
    siege.endure(SETTLE, &mut culprit, |culprit| _ = culprit.listen(), are_out);
}

#[test]
fn a_removed_member_can_remove_people_through_a_member_who_has_not_heard() {
    let mut siege = Siege::start(4, 4);
    siege.partition([0..2, 2..4]);
    let mut thief = siege.expel(3);
    let (removal, target) = (thief.forger.remove(siege.person(1)), siege.person(1));
    thief.push(siege.person(2), Item::Update(removal, Vec::new()));
    siege.pass(MOMENT, &mut [&mut thief]);
    siege.heal();
    siege.endure(SETTLE, &mut thief, |_| (), |siege| !siege.is_seated(0, target));

    siege.outlast([0, 2].into_iter().collect::<NodeSet>(), &mut thief, |_| ());
}

#[test]
fn a_wiped_node_believes_a_removed_member_until_it_hears_from_anyone_else() {
    let mut siege = Siege::start(4, 4);
    let (mut thief, victim) = (siege.expel(3), siege.person(2));
    siege.partition([0..2, 2..4]);
    siege.inflict(2, NodeFault::Wipe);
    siege.inflict(2, NodeFault::Start);
    let (person, mut steps) = (thief.forger.id(), 0);
    let pose = |thief: &mut Enemy| {
        steps += 1;
        if steps % 20 == 0 {
            thief.talk(victim, Talk::Hello(thief.forger.hello()));
        }
        thief.listen();
    };
    siege.endure(SETTLE, &mut thief, pose, |siege| siege.is_seated(2, person));

    siege.heal();
    siege.endure(3 * SETTLE, &mut thief, |_| (), |siege| !siege.is_seated(2, person));
}

#[test]
fn a_removed_member_can_raise_a_false_schism_though_talk_goes_on() {
    let mut siege = Siege::start(4, 4);
    let (mut thief, victim, id) = (siege.expel(3), siege.person(0), siege.id);
    let mut hello = thief.forger.hello();
    hello.you_stand = false;
    for _ in 0..2 {
        thief.talk(victim, Talk::Hello(hello.clone()));
        siege.pass(4 * MOMENT, &mut [&mut thief]);
    }
    assert_eq!(standing(&siege, 0), Some(Standing::Schism));

    siege.send(0, id, "regardless");
    siege.endure(MOMENT, &mut thief, |_| (), |siege| siege.inbox(1, id) == ["regardless"]);
}

#[test]
fn a_thief_who_speaks_with_a_members_key_is_that_member_even_after_a_refresh() {
    let mut siege = Siege::start(3, 3);
    let id = siege.id;
    siege.refresh(2, id);
    siege.run_for(MOMENT);
    siege.send(0, id, "after the refresh");
    siege.run_for(MOMENT);
    let (mut thief, epoch) = (siege.turn(2), siege.head(0).tag());
    let wants = vec![Want { epoch, held: Vec::new() }];
    thief.talk(siege.person(0), Talk::AskBacklog(wants, Basis::Nothing));
    siege.pass(MOMENT, &mut [&mut thief]);

    assert!(thief.intruder.has_heard_key(&siege.key(0)));
    siege.outlast(0..2, &mut thief, |_| ());
}
