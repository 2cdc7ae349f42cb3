//! False summaries of real groups, told to nodes that can't check them: wiped ones, and those that are out.

use tidewater_core::{
    UpdateId,
    api::Standing,
    forensics,
    identity::Card,
    ledger::{
        Offer,
        formers::{Former, Formers},
        pages::Bookmark,
        summary::Summary,
        update::{Action, Invite, SignedUpdate},
    },
    organisation::notice::{Order, Signatory},
    wire::{Answer, Hello, Request, Talk, Tone, Wanted, Which},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
};
use tidewater_hostile::stranger::{Whole, key, profile, seat, signed};

use crate::{
    lost::officer,
    siege::{Enemy, MOMENT, SETTLE, Siege},
};

/// Has a node fetch a ledger that begins at this summary.
fn tell_summary(siege: &mut Siege, enemy: &mut Enemy, to: NodeIndex, summary: &Summary) {
    let ledger = Whole::from_summary(&enemy.forger.identity, summary);
    let answer = Answer::Ledger(ledger.page(&Bookmark::default()));
    enemy.intruder.serve(siege.person(to), siege.id, ledger.hello(), answer);
    siege.pass(4 * MOMENT, &mut [enemy]);
}

/// The summary of node 0's ledger, made to look far later.
fn later_summary(siege: &Siege) -> Summary {
    let summary = forensics::ledger(siege.disk(0), siege.id).summary();
    Summary { depth: 5000, formers: formers_as_a_liar_has_them(siege), ..summary }
}

/// The former members in node 0's ledger, with nothing to keep any of them out.
fn formers_as_a_liar_has_them(siege: &Siege) -> Formers {
    let formers = forensics::ledger(siege.disk(0), siege.id).summary().formers;
    formers.iter().map(|it| Former { unanswered: None, ..it }).collect()
}

/// An update by a key that never had a seat, which makes the enemy node 0's successor key.
fn made_up_successor_key(
    siege: &Siege,
    officer: &Signatory,
    successor_key: &Enemy,
) -> SignedUpdate {
    let invite = Invite { profile: profile(&successor_key.forger.identity), generation: 0 };
    let notice = officer.announce(siege.person(0), Order::Replace(invite.profile.clone()));
    let action = Action::Replace { invite, notice: notice.unwrap().into() };
    signed(&key("nobody", 0), UpdateId(siege.id.0), vec![], action)
}

/// Node 3 is an officer who never had a seat, and its thief knows the group's ID. Node 2 is a former
/// member. Says whether the thief gets the key of a message.
fn is_robbed_by_a_summary(is_officer_revoked: bool) -> bool {
    let mut siege = Siege::start_after(3, 5, |mesh| mesh.enrol(0..5, 3..5));
    let (id, signatory, victim) = (siege.id, officer(&siege, 3), siege.person(0));
    siege.send(0, id, "the safe house is at 12 Mill Lane");
    siege.run_for(SETTLE);
    let old = siege.head(0);
    siege.remove(0, id, 2);
    siege.converge(id, 0..2);
    if is_officer_revoked {
        siege.revoke(4, 3, 0);
        siege.run_for(SETTLE);
    }

    let (mut successor_key, mut summary) = (siege.stranger(78, 0), later_summary(&siege));
    summary.official.updates.push(made_up_successor_key(&siege, &signatory, &successor_key));
    let former = Card::from_text(&siege.card(2)).unwrap().profile;
    summary.seats =
        vec![seat(profile(&successor_key.forger.identity), victim), seat(former, victim)];
    summary.seats[1].0.generation = 1;
    tell_summary(&mut siege, &mut successor_key, 2, &summary);
    assert!(siege.is_seated(2, successor_key.forger.id()));

    let (epoch, asker) = (old.tag(), successor_key.forger.asker());
    successor_key.ask(siege.person(2), Request::Epoch(Which::Tag(epoch), asker.clone()));
    successor_key
        .ask(siege.person(2), Request::Messages(vec![Wanted { epoch, held: Vec::new() }], asker));
    siege.pass(SETTLE, &mut [&mut successor_key]);
    successor_key.intruder.has_heard_key(old.key())
        && successor_key
            .was_answered(|it| matches!(it, Answer::Messages(it) if !it.messages.is_empty()))
}

#[test]
fn an_officer_who_never_had_a_seat_reads_nothing_from_a_former_member_whether_revoked_or_not() {
    for is_revoked in [false, true] {
        assert!(!is_robbed_by_a_summary(is_revoked), "it has the message and its key");
    }
}

/// The same officer, revoked, greets a member who has just been wiped. The group then fills that
/// member's disk again, and goes on sending to it.
#[test]
fn a_revoked_officers_thief_reads_nothing_through_a_wiped_member() {
    let mut siege = Siege::start_after(3, 5, |mesh| mesh.enrol(0..5, 3..5));
    let (id, signatory, victim) = (siege.id, officer(&siege, 3), siege.person(0));
    siege.revoke(4, 3, 0);
    siege.run_for(SETTLE);
    let (mut successor_key, mut summary) = (siege.stranger(78, 0), later_summary(&siege));
    summary.official.updates.push(made_up_successor_key(&siege, &signatory, &successor_key));
    summary.seats.push(seat(profile(&successor_key.forger.identity), victim));

    siege.partition([0..2, 2..3, 3..5]);
    siege.restart(2, NodeFault::Wipe);
    tell_summary(&mut siege, &mut successor_key, 2, &summary);
    siege.heal();
    siege.pass(6 * SETTLE, &mut [&mut successor_key]);
    siege.refresh(0, id);
    siege.pass(SETTLE, &mut [&mut successor_key]);
    siege.send(0, id, "written long after");
    siege.pass(3 * SETTLE, &mut [&mut successor_key]);

    let (head, asker) = (siege.head(0), successor_key.forger.asker());
    let wanted = vec![Wanted { epoch: head.tag(), held: Vec::new() }];
    successor_key.ask(siege.person(2), Request::Messages(wanted, asker));
    siege.pass(SETTLE, &mut [&mut successor_key]);
    assert!(!siege.is_seated(0, successor_key.forger.id()));
    assert!(
        !successor_key.intruder.has_heard_key(head.key()),
        "it has the key that the group is using"
    );
}

/// Node 2 is first taken in by a ledger that names the successor key's confirmer. It then belongs to the real
/// group for a while, and is shown that ledger again once it is out.
#[test]
fn a_revoked_officers_thief_reads_nothing_through_a_member_who_once_believed_a_false_summary() {
    let mut siege = Siege::start_after(2, 5, |mesh| mesh.enrol(0..5, 3..5));
    let (id, signatory, victim) = (siege.id, officer(&siege, 3), siege.person(0));
    let (mut successor_key, mut summary) = (siege.stranger(78, 0), later_summary(&siege));
    let guests = [profile(&successor_key.forger.identity), profile(&key("nobody", 0))];
    let dupe = Card::from_text(&siege.card(2)).unwrap().profile;
    summary.seats.extend(guests.into_iter().chain([dupe]).map(|it| seat(it, victim)));
    siege.partition([0..2, 2..5]);
    tell_summary(&mut siege, &mut successor_key, 2, &summary);
    siege.add(0, id, 2);
    siege.heal();
    siege.wait_for(6 * SETTLE, |it| it.agree(id, 0..3));
    siege.send(0, id, "the safe house is at 12 Mill Lane");
    siege.run_for(SETTLE);
    let old = siege.head(0);
    siege.remove(0, id, 2);
    siege.run_for(SETTLE);

    summary.official.updates.push(made_up_successor_key(&siege, &signatory, &successor_key));
    let dupe = &mut summary.seats[4].0;
    (dupe.generation, dupe.join) = (1, UpdateId([2; 20]));
    summary.formers = formers_as_a_liar_has_them(&siege);
    siege.partition([0..2, 2..5]);
    tell_summary(&mut siege, &mut successor_key, 2, &summary);
    assert!(siege.is_seated(2, successor_key.forger.id()));
    successor_key
        .ask(siege.person(2), Request::Epoch(Which::Tag(old.tag()), successor_key.forger.asker()));
    siege.pass(SETTLE, &mut [&mut successor_key]);
    assert!(!successor_key.intruder.has_heard_key(old.key()), "it has the key");
}

/// Node 2 is new, and node 3 joins after a message. It has a revoked officer's key too, and shows node 2
/// a ledger in which those who told it of the group have no seat.
#[test]
fn a_revoked_officers_thief_reads_nothing_through_a_newcomer_whom_a_later_one_has_led_to_a_false_summary()
 {
    let mut siege = Siege::start_after(2, 6, |mesh| mesh.enrol(0..6, 4..6));
    let (id, signatory, victim) = (siege.id, officer(&siege, 4), siege.person(0));
    siege.revoke(5, 4, 0);
    siege.add(0, id, 2);
    siege.converge(id, 0..3);
    siege.send(0, id, "the safe house is at 12 Mill Lane");
    siege.run_for(SETTLE);
    let old = siege.head(0);
    siege.add(0, id, 3);
    siege.converge(id, 0..4);

    let (mut liar, mut successor_key) = (siege.turn(3), siege.stranger(78, 0));
    let mut summary = later_summary(&siege);
    summary.official.updates.push(made_up_successor_key(&siege, &signatory, &successor_key));
    summary.seats.retain(|it| siege.people(2..4).contains(&it.1.person));
    summary.seats.push(seat(profile(&successor_key.forger.identity), victim));
    tell_summary(&mut siege, &mut liar, 2, &summary);
    assert!(siege.is_seated(2, successor_key.forger.id()), "it did not go over");
    successor_key
        .ask(siege.person(2), Request::Epoch(Which::Tag(old.tag()), successor_key.forger.asker()));
    siege.pass(SETTLE, &mut [&mut successor_key]);
    assert!(!successor_key.intruder.has_heard_key(old.key()), "it has the key");
}

/// Node 2 removes node 3 and is then wiped, with no member in reach. Node 3 has a summary in which it
/// has been invited again.
fn wiped_remover() -> (Siege, Enemy, Summary) {
    wiped_remover_in(Siege::start(4, 4))
}

fn wiped_remover_in(mut siege: Siege) -> (Siege, Enemy, Summary) {
    let (id, thief) = (siege.id, siege.turn(3));
    siege.remove(2, id, 3);
    siege.converge(id, 0..3);
    let mut summary = later_summary(&siege);
    summary.seats.push(seat(profile(&thief.forger.identity), siege.person(0)));
    summary.seats[3].0.generation = 1;
    siege.partition([0..2, 2..4]);
    siege.restart(2, NodeFault::Wipe);
    (siege, thief, summary)
}

/// Node 2 writes. Says whether the thief, who answers whatever it is asked, gets the key of that.
fn reads_what_is_written(siege: &mut Siege, thief: &mut Enemy, summary: &Summary) -> bool {
    let (id, ledger) = (siege.id, Whole::from_summary(&thief.forger.identity, summary));
    let message = siege.send(2, id, "after the removal");
    siege.suffer(6 * SETTLE, thief, |thief| {
        for (peer, talk) in thief.talks() {
            if let Talk::Hello(Hello { tone: Tone::Ask, listening: echo, .. }) = talk {
                thief.talk(peer, Talk::Hello(Hello { echo, ..ledger.hello() }));
            } else if let Talk::Ask(id, Request::Ledger(at)) = talk {
                thief.talk(peer, Talk::Answer(id, Answer::Ledger(ledger.page(&at))));
            } else if let Talk::Ask(id, _) = talk {
                thief.talk(peer, Talk::Answer(id, Answer::Nothing));
            }
        }
    });
    let Some(epoch) = siege.delivery(2, id, message).epoch else { return false };
    let wanted = vec![Wanted { epoch: epoch.into(), held: Vec::new() }];
    thief.ask(siege.person(2), Request::Messages(wanted, thief.forger.asker()));
    siege.pass(SETTLE, &mut [thief]);
    thief.intruder.has_heard_key(&siege.key(2))
}

/// The clock of a wiped device is often set soon after it has started.
#[test]
fn a_wiped_member_who_is_told_a_false_summary_comes_back_and_does_not_write_to_the_liar() {
    for clock_jump_s in [0.0, 1e6] {
        let (mut siege, mut thief, summary) = wiped_remover();
        tell_summary(&mut siege, &mut thief, 2, &summary);
        assert!(siege.is_seated(2, thief.forger.id()));
        siege.inflict(2, NodeFault::Clock(clock_jump_s));
        siege.heal();
        siege.run_for(6 * SETTLE);
        assert!(!reads_what_is_written(&mut siege, &mut thief, &summary), "the thief reads it");
        assert!(siege.agree(siege.id, 0..3));
    }
}

/// Node 1 has not heard of the removal, and gives the wiped node a ledger that seats the thief. The
/// thief then shows one in which node 1 has no seat, nor anyone else who could set that right.
#[test]
fn a_thief_gains_nothing_by_telling_a_wiped_member_that_its_true_ledger_is_the_false_one() {
    let mut siege = Siege::start(4, 4);
    let (id, mut thief) = (siege.id, siege.turn(3));
    siege.partition([NodeSet::from([0, 2]), NodeSet::from([1])]);
    siege.remove(2, id, 3);
    siege.run_for(SETTLE);
    siege.partition([0..1, 1..3]);
    siege.restart(2, NodeFault::Wipe);
    siege.wait_for(12 * SETTLE, |it| it.group(2, id).is_some());
    let mut summary = forensics::ledger(siege.disk(1), id).summary();
    summary.seats.retain(|it| siege.people(2..4).contains(&it.1.person));
    summary.depth = 5000;
    tell_summary(&mut siege, &mut thief, 2, &summary);
    assert!(!siege.is_seated(2, siege.person(1)), "it did not go over");

    assert!(!reads_what_is_written(&mut siege, &mut thief, &summary), "it did not wait");
    siege.heal();
    assert!(!reads_what_is_written(&mut siege, &mut thief, &summary), "it did not ask");
}

/// Its papers are from before the removal, so they have the thief too.
#[test]
fn a_wiped_member_with_papers_does_not_write_to_a_liar_until_its_user_passes_over_the_real_members()
{
    let mut siege = Siege::start(4, 4);
    siege.keep_papers(2);
    let (mut siege, mut thief, mut summary) = wiped_remover_in(siege);
    summary.seats.retain(|it| siege.people(2..4).contains(&it.1.person));
    tell_summary(&mut siege, &mut thief, 2, &summary);
    assert!(!reads_what_is_written(&mut siege, &mut thief, &summary), "the thief reads it");
    let id = siege.id;
    assert_eq!(siege.command(2, |node, now| node.pass_over_all(now, id)).len(), 2);
    assert!(reads_what_is_written(&mut siege, &mut thief, &summary), "it can't go on");
}

/// To an empty disk without papers this is just what one side of a schism looks like.
#[test]
#[should_panic(expected = "the thief reads it")]
fn known_issue_a_wiped_member_does_not_write_to_a_liar_who_lists_no_real_member() {
    let (mut siege, mut thief, mut summary) = wiped_remover();
    summary.seats.retain(|it| siege.people(2..4).contains(&it.1.person));
    tell_summary(&mut siege, &mut thief, 2, &summary);
    assert!(!reads_what_is_written(&mut siege, &mut thief, &summary), "the thief reads it");
}

/// Node 1 brought in nodes 4 and 5, and has since been removed in good order. Node 3 was removed long
/// before. It shows node 2 the ledger of its own time, and passes on what node 2 signs for that.
/// It may begin that at a summary of its own, which is later than anything that node 2 begins at.
fn removed_member_asks_for_repeats(was_wiped: bool, has_summary: bool) {
    let mut siege = Siege::start(4, 6);
    let (id, mut culprit) = (siege.id, siege.expel(3));
    [4, 5].into_iter().for_each(|guest| _ = siege.add(1, id, guest));
    // A wiped node is handed the latest of the history, and is cut off before it has fetched the rest.
    for number in 0..1500 {
        siege.command(0, |node, now| node.rename(now, id, &format!("day {number}")));
        siege.run_for(MOMENT / 10);
    }
    siege.remove(0, id, 1);
    siege.converge(id, [0, 2, 4, 5]);
    if was_wiped {
        siege.restart(2, NodeFault::Wipe);
        siege.wait_for(12 * SETTLE, |it| it.group(2, id).is_some());
    }
    siege.partition([NodeSet::from([2]), NodeSet::from([0, 1, 4, 5])]);

    (0..1600).for_each(|_| _ = culprit.forger.update(Action::Merge));
    let Offer { updates, seat, .. } = culprit.forger.offer();
    let mut ledger = Whole { summary: Vec::new(), updates, seat };
    if has_summary {
        let summary = culprit.forger.ledger.summary();
        let checkpoint = culprit.forger.update(Action::Summary(summary.hash()));
        ledger = Whole { summary: summary.encode(), updates: vec![checkpoint], seat };
    }
    let [elder, signer] = [0, 2].map(|node| siege.person(node));
    culprit.talk(signer, Talk::Hello(ledger.hello()));
    siege.suffer(3 * SETTLE, &mut culprit, |culprit| {
        for (peer, talk) in culprit.talks().into_iter().filter(|it| it.0 == signer) {
            match talk {
                Talk::Ask(id, Request::Ledger(at)) => {
                    culprit.talk(peer, Talk::Answer(id, Answer::Ledger(ledger.page(&at))));
                }
                Talk::Untold(removals) => {
                    culprit.forger.ledger.insert_all(&removals);
                    culprit.serve(elder, Answer::Ledger(culprit.forger.offer()));
                    culprit.talk(elder, Talk::Untold(removals));
                }
                _ => {}
            }
        }
    });
    assert_eq!([4, 5].map(|node| siege.standing(node, id)), [Some(Standing::Member); 2]);
}

#[test]
fn a_removed_member_cannot_have_a_once_wiped_member_sign_away_the_seats_of_others() {
    for (was_wiped, has_summary) in [(false, false), (true, false), (true, true)] {
        removed_member_asks_for_repeats(was_wiped, has_summary);
    }
}
