//! Lies in what a hello says for the sake of a node that has lost its memory.

use tidewater_core::{
    Number, codec, forensics,
    ledger::settings::Setting,
    lives::RunMark,
    wire::{Answer, Hello, Reminder, Talk, Tone},
};
use tidewater_drill::scenario::NodeFault;
use tidewater_hostile::Alone;

use crate::{
    siege::{Enemy, MOMENT, SETTLE, Siege},
    strangers::{MB, memory},
};

/// A member's hello is kept for a while if its keys differ.
#[test]
fn the_lists_in_strangers_hellos_are_not_kept() {
    let mut alone = Alone::start();
    for number in 0..20 {
        alone.stranger.offer_summary(&alone.stranger.summary(number));
        alone.pass(MOMENT / 5);
    }
    for group in alone.node.groups() {
        let yours = vec![Number { run: [7; 5], count: 1 }; 80_000];
        let reminder = Reminder { yours: vec![RunMark::default(); 30_000], ..Reminder::default() };
        let hello = alone.stranger.ledgers[&group].hello();
        let hello = Hello { yours, reminder: Some(reminder.into()), ..hello };
        alone.stranger.intruder.talk(alone.node.id(), group, Talk::Hello(hello));
        alone.pass(MOMENT / 2);
    }
    assert!(alone.stranger.intruder.is_idle() && alone.stranger.intruder.bytes_sent() > 16 * MB);
    let held = memory(&mut alone);
    assert!(held < 5 * MB, "{} MB", held / MB);
}

/// It hands back every mark that it has seen, as it was and with each byte changed, and the node's
/// own messages once they have expired.
#[test]
fn a_member_cannot_make_a_node_believe_that_it_has_lost_its_memory() {
    let mut siege = Siege::start(4, 4);
    let (id, victim) = (siege.id, siege.person(0));
    siege.command(0, |node, now| node.set(now, id, Setting::Keep(Some(60))));
    siege.run_for(MOMENT);
    siege.send(0, id, "fleeting");
    siege.run_for(MOMENT);
    let (mut liar, hoard) = (siege.turn(3), forensics::sealed_messages(siege.disk(3), id));
    let mut marks = Vec::new();
    for _ in 0..3 {
        siege.restart(0, NodeFault::Kill);
        siege.suffer(10 * SETTLE, &mut liar, |liar| {
            for (_, talk) in liar.talks().into_iter().filter(|it| it.0 == victim) {
                if let Talk::Hello(Hello { reminder: Some(it), .. }) = talk {
                    marks.extend((!marks.contains(&it.run)).then_some(it.run));
                }
            }
        });
    }
    assert!(marks.len() >= 3 && forensics::sealed_messages(siege.disk(0), id).is_empty());

    for bytes in marks.iter().map(codec::encode) {
        for changed in 0..=bytes.len() {
            let mut bytes = bytes.clone();
            bytes.iter_mut().skip(changed).take(1).for_each(|byte| *byte ^= 1);
            let yours = vec![codec::decode(&bytes).unwrap()];
            let reminder = Some(Reminder { yours, ..Reminder::default() }.into());
            liar.talk(victim, Talk::Hello(Hello { reminder, ..liar.forger.hello() }));
            siege.pass(MOMENT / 10, &mut [&mut liar]);
        }
    }
    liar.serve(victim, liar.forger.head.backlog(victim, hoard));
    siege.pass(SETTLE, &mut [&mut liar]);
    assert!(!siege.group(0, id).unwrap().is_in_doubt);
}

/// It says that it has a message of the node's own, and is always too busy to give it.
#[test]
fn a_member_who_is_too_busy_to_back_its_claim_does_not_keep_a_restarted_node_listening() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, id) = (siege.turn(3), siege.id);
    let mut mischief = |culprit: &mut Enemy| {
        for (peer, talk) in culprit.talks() {
            if let Talk::Hello(Hello { listening: echo @ Some(_), .. }) = talk {
                let yours = vec![Number { run: [7; 5], count: 1 }];
                let hello = Hello { echo, yours, tone: Tone::Answer, ..culprit.forger.hello() };
                culprit.talk(peer, Talk::Hello(hello));
            } else if let Talk::Ask(id, _) = talk {
                culprit.talk(peer, Talk::Answer(id, Answer::Busy));
            }
        }
    };
    siege.restart(0, NodeFault::Kill);
    siege.send(0, id, "at last");
    siege.suffer(3 * SETTLE, &mut culprit, &mut mischief);
    assert_eq!(siege.inbox(1, id), ["at last"]);
    assert_eq!(siege.group(0, id).unwrap().unheard, []);

    siege.outlast(0..3, &mut culprit, mischief);
    assert_eq!(siege.inbox(1, id)[0], "at last");
}
