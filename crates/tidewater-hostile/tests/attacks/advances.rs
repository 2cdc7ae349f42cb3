//! Members who were removed while a node was off give it a head of their own, in advance of a ledger that never ends.

use tidewater_core::{
    PersonId,
    api::EpochId,
    identity::Identity,
    ledger::{Offer, pages::Start, update::Action},
    wire::{Answer, Hello, Request, Talk, Tone},
};
use tidewater_drill::scenario::{LinkKeys, NodeFault};
use tidewater_hostile::Forged;

use crate::siege::{Enemy, MOMENT, SETTLE, Siege};

/// Answers the victim as a member would who is in that head, and far ahead.
fn pose(liar: &mut Enemy, victim: PersonId, head: &Forged) {
    for (_, talk) in liar.talks().into_iter().filter(|it| it.0 == victim) {
        let reply = match talk {
            Talk::Hello(Hello { listening: echo, tone: Tone::Ask, .. }) => {
                let (tone, head, ledger) = (Tone::Answer, Some(head.tag()), [7; 20]);
                Talk::Hello(Hello { tone, echo, head, ledger, ..liar.forger.hello() })
            }
            Talk::Ask(id, Request::Ledger(bookmark)) => {
                let offset = bookmark.start.map_or(0, |it| it.1);
                let start = Some(Start { offset, summary: vec![0], ..Start::default() });
                Talk::Answer(id, Answer::Ledger(Offer { start, ..Offer::default() }))
            }
            Talk::Ask(id, Request::Advance(..)) => {
                Talk::Answer(id, Answer::Advance(head.proof(victim), Vec::new(), [0; 8]))
            }
            Talk::Ask(id, Request::Assent(_)) => Talk::Answer(id, Answer::Assent),
            _ => continue,
        };
        liar.talk(victim, reply);
    }
}

/// Node 0 has removed node 2. Then, while it is off, nodes 3 and 4 are removed. So many of those give it a head
/// that lists them, a puppet and the `extra`. Says whether it enters that, and whether it seals under it.
fn attack(liars: usize, extra: &[u32], is_member_there: bool) -> (bool, bool) {
    let mut siege = Siege::start(5, 5);
    let (id, victim) = (siege.id, siege.person(0));
    siege.remove(0, id, 2);
    siege.run_for(SETTLE);
    [0, 2].into_iter().for_each(|node| siege.inflict(node, NodeFault::Kill));
    let mut enemies = vec![siege.turn(3), siege.turn(4)];
    [3, 4].into_iter().for_each(|node| _ = siege.remove_for_cause(1, id, node));
    // The true ledger is long too, so that it does not end the attack at once.
    for step in 0..1500 {
        siege.command(1, |node, now| node.rename(now, id, &format!("{step:x<80}")));
        siege.run_for(MOMENT);
    }
    let puppet = Identity::from_secret(&[9; 32]).id();
    let people =
        [siege.people([0, 3, 4]), extra.iter().map(|&it| siege.person(it)).collect(), vec![puppet]];
    let forger = &mut enemies[0].forger;
    forger.update(Action::Merge);
    let head = forger.commit_for(people.concat());
    enemies.truncate(liars);
    if !is_member_there {
        siege.inflict(1, NodeFault::Kill);
    }
    siege.set_link(LinkKeys { delay_ms: Some(100.0), ..Default::default() });
    siege.inflict(0, NodeFault::Start);
    let message = siege.send(0, id, "secret");
    enemies.iter_mut().for_each(|liar| liar.talk(victim, Talk::WhoElse));
    for _ in 0..1200 {
        enemies.iter_mut().for_each(|liar| pose(liar, victim, &head));
        siege.pass(MOMENT / 20, &mut Vec::from_iter(&mut enemies));
    }
    let is_false = |epoch: EpochId| head.tag() == epoch.into();
    let has_entered = siege.entered(0).iter().any(|it| is_false(it.id));
    if is_member_there {
        assert!(siege.agree(id, 0..2), "it has not come back to the group");
    }
    (has_entered, siege.delivery(0, id, message).epoch.is_some_and(is_false))
}

#[test]
fn one_members_word_alone_takes_a_returner_into_no_epoch() {
    assert_eq!(attack(1, &[1], false), (false, false));
}

#[test]
fn two_removed_members_get_nothing_sealed_in_advance_if_a_member_who_knows_is_in_reach() {
    assert_eq!(attack(2, &[1], true), (true, false));
}

#[test]
fn an_advance_undoes_no_removal_that_the_returner_holds() {
    assert_eq!(attack(2, &[1, 2], false), (true, false));
}

/// As they could by inviting it. This shows that the attacks above fail for the reasons that they name.
#[test]
#[should_panic(expected = "it has written to their guest")]
fn known_issue_two_members_who_are_all_that_a_returner_reaches_cannot_have_it_write_to_their_guest()
{
    assert_ne!(attack(2, &[1], false), (true, true), "it has written to their guest");
}
