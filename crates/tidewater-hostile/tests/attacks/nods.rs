//! The short form of a hello, which only a member who is level can restore.

use tidewater_core::{
    codec,
    wire::{Frame, Talk},
};

use crate::siege::{MOMENT, SETTLE, Siege};

#[test]
fn a_nod_that_stands_for_another_hello_is_asked_for_in_full() {
    let mut siege = Siege::start(3, 3);
    let (mut culprit, id, peer) = (siege.turn(2), siege.id, siege.person(0));
    culprit.intruder.say(peer, &Frame::Nod(codec::prefix(&id.0), [0; 8]));
    siege.pass(MOMENT, &mut [&mut culprit]);
    assert!(culprit.intruder.heard().any(|(_, frame)| matches!(frame, Frame::AskHello(_))));
}

#[test]
fn a_node_at_rest_nods_and_says_hello_to_whoever_cannot_restore_that() {
    let mut siege = Siege::start(3, 3);
    let (mut culprit, id, peer) = (siege.turn(2), siege.id, siege.person(0));
    culprit.intruder.say(peer, &Frame::AskHello(codec::prefix(&id.0)));
    siege.pass(SETTLE * 10, &mut [&mut culprit]);
    let frames = culprit.intruder.heard().filter(|(from, _)| *from == peer);
    let mut since_nod = frames.skip_while(|(_, frame)| !matches!(frame, Frame::Nod(..)));
    assert!(matches!(since_nod.nth(1), Some((_, Frame::Talk(_, Talk::Hello(_))))));
}
