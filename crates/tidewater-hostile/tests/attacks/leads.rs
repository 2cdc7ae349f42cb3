//! Peers who offer what a node lacks, and then lie, drag it out, or never answer.

use tidewater_core::{
    PersonId, UpdateId, codec, forensics,
    identity::{Profile, Signed},
    ledger::{Offer, pages::Start, update::Action},
    messages::tally::Tally,
    wire::{Answer, Batch, Hello, Item, Request, Talk},
};

use crate::{
    greed::made_up,
    siege::{Enemy, MOMENT, SETTLE, Siege},
};

/// Node 2 misses a message, a renaming and a refresh, and has to fetch them while node 3, who may
/// have been removed, makes mischief with it.
#[track_caller]
fn catches_up<M: FnMut(&mut Enemy)>(is_member: bool, mischief: impl FnOnce(&Siege, PersonId) -> M) {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, id) = (if is_member { siege.turn(3) } else { siege.expel(3) }, siege.id);
    siege.partition([0..2, 2..3]);
    siege.send(0, id, "missed");
    siege.command(0, |node, now| node.rename(now, id, "renamed"));
    siege.refresh(1, id);
    siege.pass(SETTLE, &mut [&mut culprit]);
    let mut mischief = mischief(&siege, siege.person(2));
    siege.suffer(4 * MOMENT, &mut culprit, &mut mischief);
    assert!(culprit.was_asked(|_| true), "it was not heeded");

    siege.heal();
    siege.endure(SETTLE, &mut culprit, &mut mischief, |siege| {
        siege.inbox(2, id) == ["missed"]
            && siege.group(2, id).unwrap().name == "renamed"
            && siege.agree(id, 0..3)
            && forensics::leaves(siege.disk(2), id).contains(&siege.leaf(1).0)
    });
    siege.outlast(0..3, &mut culprit, mischief);
}

/// Says that it has more of everything.
fn boast(culprit: &mut Enemy, victim: PersonId, count: u32) {
    let mut hello = culprit.forger.hello();
    (hello.ledger, hello.head) = (codec::hash("boast", &count), Some(made_up(0)));
    hello.tally.count = u64::MAX;
    culprit.talk(victim, Talk::Hello(hello));
}

/// A frame in several datagrams looks like an answer that is on its way.
fn trickle(culprit: &mut Enemy, victim: PersonId) {
    culprit.intruder.say_bytes(victim, &[0xff; 2_000]);
}

#[test]
fn a_peer_who_boasts_and_never_answers_starves_no_honest_lead() {
    for (is_member, trickles) in [(false, false), (false, true), (true, false), (true, true)] {
        catches_up(is_member, |_, victim| {
            let mut count = 0;
            move |culprit| {
                count += 1;
                boast(culprit, victim, count);
                trickles.then(|| trickle(culprit, victim));
            }
        });
    }
}

#[test]
fn a_peer_who_floods_the_parking_and_the_leads_crowds_out_no_honest_lead() {
    for is_member in [false, true] {
        catches_up(is_member, |_, victim| {
            let mut count = 0;
            move |culprit| {
                count += 1;
                let mut astray = culprit.forger.message(&culprit.forger.head, 1, "");
                astray.envelope.epoch = made_up(count);
                culprit.push(victim, Item::Message(astray));
                trickle(culprit, victim);
            }
        });
    }
}

#[test]
fn a_member_who_answers_at_once_with_lies_starves_no_honest_lead() {
    // Each says that there is more to come, or that there is nothing.
    let lies: [fn(&mut Enemy, &Request, u32) -> Answer; 4] = [
        |_, _, _| Answer::Busy,
        |_, _, _| Answer::Nothing,
        |culprit, request, count| match request {
            Request::Ledger(_) => {
                let action = Action::Introduce(own_profile(culprit));
                let updates = vec![culprit.forger.update(action)];
                Answer::Ledger(Offer { updates, ..culprit.forger.offer() })
            }
            Request::Shelves { .. } => {
                let mut tally = Tally::default();
                tally.count = u64::from(count) + 1;
                Answer::Shelves(tally, vec![(culprit.forger.head.tag(), tally)])
            }
            Request::Epoch(..) => Answer::Epoch(culprit.forger.head.proof(culprit.forger.id())),
            _ => Answer::Messages(Batch::default()),
        },
        |culprit, _, _| Answer::Ledger(Offer { updates: Vec::new(), ..culprit.forger.offer() }),
    ];
    for lie in lies {
        catches_up(true, |_, victim| {
            let mut count = 0;
            move |culprit| {
                count += 1;
                boast(culprit, victim, count);
                for (peer, id, request) in culprit.requests() {
                    let answer = lie(culprit, &request, count);
                    culprit.talk(peer, Talk::Answer(id, answer));
                }
            }
        });
    }
}

/// Each page is the first of another summary, so they never fill their room. No commit goes with a
/// renaming, so the ledger's own lead is the only way to it.
#[test]
fn a_member_who_sends_summaries_without_end_hides_no_update() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, id, victim) = (siege.turn(3), siege.id, siege.person(2));
    siege.partition([0..2, 2..3]);
    siege.command(0, |node, now| node.rename(now, id, "renamed"));
    siege.pass(SETTLE, &mut [&mut culprit]);
    let mut count = 0;
    let mut mischief = move |culprit: &mut Enemy| {
        count += 1;
        boast(culprit, victim, count);
        for (peer, id, _) in culprit.requests() {
            let root = UpdateId(codec::hash("root", &count));
            let start = Some(Start { root, summary: vec![0; 33_000], ..Start::default() });
            let page = Offer { start, ..Offer::default() };
            culprit.talk(peer, Talk::Answer(id, Answer::Ledger(page)));
        }
    };
    siege.suffer(SETTLE, &mut culprit, &mut mischief);
    assert!(culprit.was_asked(|it| matches!(it, Request::Ledger(_))), "it was not heeded");

    siege.heal();
    let is_renamed = |siege: &Siege| siege.group(2, id).unwrap().name == "renamed";
    siege.endure(SETTLE, &mut culprit, &mut mischief, is_renamed);
}

fn own_profile(enemy: &Enemy) -> Signed<Profile> {
    let mut profiles = enemy.forger.ledger.updates().flat_map(|update| update.profiles());
    profiles.find(|profile| profile.person == enemy.forger.id()).unwrap().clone()
}

#[test]
fn a_member_who_passes_off_old_leaves_under_an_honest_digest_hides_no_refresh() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, id, victim) = (siege.turn(3), siege.id, siege.person(2));
    siege.partition([0..2, 2..3]);
    siege.refresh(1, id);
    siege.pass(SETTLE, &mut [&mut culprit]);
    culprit.talks();
    culprit.talk(siege.person(0), Talk::Hello(culprit.forger.hello()));
    siege.pass(MOMENT, &mut [&mut culprit]);
    let leaves = culprit.talks().into_iter().find_map(|(_, talk)| match talk {
        Talk::Hello(hello) => Some(hello.leaves),
        _ => None,
    });
    let mut mischief = |culprit: &mut Enemy| {
        let hello = Hello { leaves: leaves.unwrap(), ..culprit.forger.hello() };
        culprit.talk(victim, Talk::Hello(hello));
        for (peer, id, _) in culprit.requests() {
            culprit.talk(peer, Talk::Answer(id, Answer::Leaves(vec![culprit.forger.leaf.clone()])));
        }
    };
    siege.suffer(MOMENT, &mut culprit, &mut mischief);
    siege.heal();
    siege.endure(SETTLE, &mut culprit, &mut mischief, |siege| {
        forensics::leaves(siege.disk(2), id).contains(&siege.leaf(1).0)
    });
}

#[test]
fn an_answer_counts_only_from_the_peer_who_was_asked_and_only_once() {
    let mut siege = Siege::start(4, 4);
    let (mut asked, mut other, victim) = (siege.turn(3), siege.turn(2), siege.person(0));
    let mut hello = asked.forger.hello();
    hello.tally.count = 1000;
    other.ask(victim, Request::Ledger(Default::default()));
    asked.talk(victim, Talk::Hello(hello));
    siege.pass(MOMENT, &mut [&mut asked, &mut other]);
    let mut requests = asked.requests().into_iter();
    let (_, id, _) = requests.find(|it| matches!(it.2, Request::Shelves { .. })).unwrap();
    for (is_asked, id, count) in
        [(false, id, 1), (true, id + 1000, 2), (true, id, 3), (true, id, 4)]
    {
        let enemy = if is_asked { &mut asked } else { &mut other };
        let message = enemy.forger.message(&enemy.forger.head, count, &count.to_string());
        enemy.talk(victim, Talk::Answer(id, enemy.forger.head.backlog(victim, vec![message])));
        siege.pass(MOMENT / 5, &mut [&mut asked, &mut other]);
    }
    assert_eq!(siege.inbox(0, siege.id), ["3"]);
}
