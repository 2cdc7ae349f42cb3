//! Attacks on the ledger's rules: private ledgers, updates by nobody, and more heads than can be named.

use std::{ops::Range, time::Duration};

use test_case::test_case;
use tidewater_core::{
    Identity, PersonId, UpdateId,
    api::{FallenRemoval, Happening, Standing, UpdateState},
    forensics,
    identity::{Card, Signed},
    ledger::{
        Ledger, Offer,
        pages::Start,
        settings::Setting,
        summary::Summary,
        update::{Action, Invite, SignedUpdate, Update},
    },
    wire::{Answer, Hello, Request, Talk},
};
use tidewater_drill::scenario::{NodeFault, NodeSet};

use crate::siege::{Enemy, MOMENT, SETTLE, Siege};

const HOUR: Duration = Duration::from_secs(3600);

fn invite(siege: &Siege, nodes: impl IntoIterator<Item = u32>) -> Action {
    let profile = |node| Card::from_text(&siege.card(node)).unwrap().profile;
    Action::Join(
        nodes.into_iter().map(|it| Invite { profile: profile(it), generation: 0 }).collect(),
    )
}

fn remove(person: PersonId) -> Action {
    Action::Remove {
        person,
        generation: 0,
        seen: Vec::new(),
        requests: Vec::new(),
        loss: None,
        terms: tidewater_core::ledger::update::Cause::Unstated.into(),
    }
}

fn signed(by: &Identity, under: UpdateId, after: Vec<UpdateId>, action: Action) -> SignedUpdate {
    Signed::new(
        by,
        Update { author: by.id(), under: Some(under), after, action, is_in_doubt: false },
    )
    .into()
}

/// Says hello to one node, and when it asks, gives it the enemy's ledger and these updates too.
pub fn hand_over(siege: &mut Siege, enemy: &mut Enemy, to: u32, more: &[SignedUpdate]) {
    let mut offer = enemy.forger.offer();
    offer.updates.extend_from_slice(more);
    offer.heads.extend(more.iter().rev().take(100).map(|update| update.id()));
    enemy.reaches = (to..to + 1).into();
    let hello = Hello { ledger: offer.digest(), head: None, ..enemy.forger.hello() };
    enemy.talk(siege.person(to), Talk::Hello(hello));
    let mut was_asked = false;
    siege.suffer(4 * MOMENT, enemy, |enemy| {
        for (peer, id, _) in
            enemy.requests().into_iter().filter(|it| matches!(it.2, Request::Ledger(_)))
        {
            enemy.talk(peer, Talk::Answer(id, Answer::Ledger(offer.clone())));
            was_asked = true;
        }
    });
    assert!(was_asked);
}

/// `members` honest members, who have all heard that the next node was stolen and removed.
fn after_a_theft(members: u32, spare_nodes: u32) -> (Siege, Enemy) {
    after_a_removal(members, spare_nodes, false)
}

fn after_a_removal(members: u32, spare_nodes: u32, is_for_cause: bool) -> (Siege, Enemy) {
    let mut siege = Siege::start(members + 1, members + 1 + spare_nodes);
    let (id, thief) = (siege.id, siege.turn(members));
    match is_for_cause {
        true => siege.remove_for_cause(0, id, members),
        false => siege.remove(0, id, members),
    };
    siege.run_for(2 * SETTLE);
    assert!((0..members).all(|node| !siege.is_seated(node, thief.forger.id())));
    (siege, thief)
}

#[track_caller]
fn assert_nobody_is_out(siege: &Siege, nodes: Range<u32>) {
    for (viewer, node) in nodes.clone().flat_map(|a| nodes.clone().map(move |b| (a, b))) {
        assert!(siege.is_seated(viewer, siege.person(node)), "{node} is out at {viewer}");
    }
    assert!(siege.agree(siege.id, nodes));
}

/// The thief talks to no member. It needs only the card of a colleague who is added later.
fn meet_a_later_joiner_first(members: u32, wait: Duration) -> Siege {
    let (mut siege, mut thief) = after_a_removal(members, 1, true);
    let (id, colleague) = (siege.id, members + 1);
    siege.people(0..members).into_iter().for_each(|person| _ = thief.forger.remove(person));
    thief.forger.update(invite(&siege, [colleague]));
    hand_over(&mut siege, &mut thief, colleague, &[]);
    siege.run_for(wait);

    siege.add(1, id, colleague);
    siege.run_for(6 * SETTLE);
    siege
}

fn recruit_a_later_joiner(members: u32, wait: Duration) {
    let mut siege = meet_a_later_joiner_first(members, wait);
    let (id, colleague) = (siege.id, members + 1);
    assert_nobody_is_out(&siege, 0..members);
    let thief = siege.person(members);
    assert!((0..members).all(|node| !siege.is_seated(node, thief)), "the thief is back");
    if siege.agree(id, [1, colleague]) {
        assert!(!siege.is_seated(colleague, thief), "the newcomer seats the thief");
        return;
    }
    // If the colleague can't tell which side is the thief's, both say that something is wrong.
    assert_eq!([1, colleague].map(|node| siege.standing(node, id)), [Some(Standing::Schism); 2]);
    let is_told = |&node: &u32| siege.group(node, id).unwrap().parted == [siege.person(colleague)];
    let told = (0..members).find(is_told).expect("no member is told");
    siege.remove(told, id, colleague);
    siege.run_for(SETTLE);
    assert_nobody_is_out(&siege, 0..members);
    assert!(!siege.is_seated(1, siege.person(colleague)));
}

#[test]
#[should_panic(expected = "the newcomer is with the thief")]
fn known_issue_a_removed_member_who_reaches_a_newcomer_first_does_not_keep_them() {
    let siege = meet_a_later_joiner_first(6, SETTLE);
    assert!(!siege.is_seated(7, siege.person(6)), "the newcomer is with the thief");
}

#[test]
fn a_newcomer_with_a_seat_in_two_rival_ledgers_writes_to_neither_until_its_user_has_chosen() {
    let mut siege = meet_a_later_joiner_first(6, SETTLE);
    let (id, thief) = (siege.id, siege.person(6));
    let message = siege.send(7, id, "12 Mill Lane");
    siege.send(0, id, "the members talk on");
    siege.run_for(2 * SETTLE);
    assert_eq!(siege.delivery(7, id, message).epoch, None, "it is sealed for the thief");
    assert_eq!(siege.group(7, id).unwrap().doubted, [thief]);
    assert_eq!(siege.inbox(2, id), ["the members talk on"]);
    siege.remove(7, id, 6);
    siege.run_for(SETTLE);
    assert!(siege.delivery(7, id, message).epoch.is_some() && siege.roster(7, id) == [7].into());
}

#[test]
fn a_removal_that_every_member_has_heard_is_not_undone_through_someone_who_joins_later() {
    recruit_a_later_joiner(6, HOUR);
}

#[test]
fn a_removal_in_a_group_of_a_hundred_is_not_undone_through_someone_who_joins_later() {
    recruit_a_later_joiner(100, SETTLE);
}

#[test_case(true; "for cause")]
#[test_case(false; "without cause")]
fn a_removed_thief_does_not_read_again_through_a_second_key_and_a_later_joiner(is_for_cause: bool) {
    let (stolen, colleague, spare) = (6, 7, 8);
    let (mut siege, mut thief) = after_a_removal(6, 2, is_for_cause);
    // The spare node is the thief's own radio, with the shipped program and a new identity.
    let (id, second) = (siege.id, siege.identity(spare).clone());
    let join = thief.forger.update(invite(&siege, [spare, colleague])).id();
    for person in siege.people(0..stolen + 1) {
        let removal = signed(&second, join, thief.forger.ledger.heads(), remove(person));
        thief.forger.ledger.insert_all([&removal]);
    }
    hand_over(&mut siege, &mut thief, colleague, &[]);
    siege.run_for(HOUR);
    assert!(siege.agree(id, [colleague, spare]));

    siege.add(1, id, colleague);
    siege.run_for(SETTLE);
    let cards: Vec<_> = (0..stolen).map(|node| siege.card(node)).collect();
    siege.command(spare, |node, now| node.add(now, id, &cards));
    siege.run_for(SETTLE);
    siege.send(0, id, "the safe house is at 12 Mill Lane");
    siege.run_for(SETTLE);
    assert_eq!(siege.inbox(spare, id), [""; 0]);
    assert_nobody_is_out(&siege, 0..stolen);
}

/// The thief greets a joiner before any member does, with the real ledger and one removal more.
/// That is of the inviter, whose join it overturns, or of a bystander.
#[test]
fn a_joiner_who_hears_a_thief_first_neither_offers_nor_builds_on_what_it_was_told() {
    for victim in [1, 2] {
        let (mut siege, mut thief) = after_a_removal(4, 1, true);
        let (id, joiner) = (siege.id, 5);
        siege.partition([0..5, 5..6]);
        siege.add(1, id, joiner);
        siege.run_for(SETTLE);
        thief.forger.remove(siege.person(victim));
        thief.forger.ledger.insert_all(siege.stranger(1, 0).forger.ledger.updates());
        hand_over(&mut siege, &mut thief, joiner, &[]);
        _ = siege.call(joiner, |node, now| node.rename(now, id, "built on it"));

        siege.heal();
        siege.run_for(6 * SETTLE);
        assert_nobody_is_out(&siege, 0..4);
        assert!(siege.agree(id, [0, joiner]) && siege.roster(joiner, id).contains(victim));
    }
}

/// Each of these nodes that can still write does. Nothing is sealed for the thief or its puppet, which
/// run the shipped program. Returns how many messages were sealed.
#[track_caller]
fn check_nothing_is_read(siege: &mut Siege, writers: NodeSet, thieves: [u32; 2]) -> usize {
    let id = siege.id;
    if siege.node(thieves[0]).is_none() {
        siege.inflict(thieves[0], NodeFault::Start);
    }
    let writers =
        Vec::from_iter(writers.iter().filter(|&it| siege.is_seated(it, siege.person(it))));
    let sent = Vec::from_iter(writers.iter().map(|&it| siege.send(it, id, "12 Mill Lane")));
    siege.run_for(2 * SETTLE);
    for thief in thieves {
        assert_eq!([siege.inbox(thief, id), siege.ahead(thief, id)].concat(), [""; 0]);
    }
    let is_sealed = |&(&node, message): &(_, _)| siege.delivery(node, id, message).epoch.is_some();
    let sealers = Vec::from_iter(writers.iter().zip(sent).filter(is_sealed).map(|it| *it.0));
    for &node in &sealers {
        assert!(thieves.iter().all(|&it| !siege.roster(node, id).contains(it)), "at {node}");
    }
    sealers.len()
}

/// Node 1 is asked about the thief's changes, and says no. Node 0 does, if node 1 is held until then.
fn refuse_the_thief(siege: &mut Siege) {
    let by = u32::from(siege.is_seated(1, siege.person(1)));
    let (id, side) = (siege.id, siege.group(by, siege.id).unwrap().other_side.unwrap());
    siege.command(by, |node, now| node.shut_out(now, id, side.id));
    siege.run_for(3 * SETTLE);
}

/// Each of these users says that all stay about whom they are asked.
fn let_all_stay(siege: &mut Siege, nodes: impl IntoIterator<Item = u32>) {
    let id = siege.id;
    for node in nodes {
        let asked = siege.group(node, id).unwrap().questions;
        siege.command(node, |node, now| node.answer_questions(now, id, &asked, &[]));
    }
}

/// The thief removes the `victims`, brings a puppet, and meets a colleague before the group invites that.
#[test_case(6, 2..3; "one of six")]
#[test_case(6, 0..1; "its remover")]
#[test_case(6, 0..6; "all of six")]
#[test_case(100, 2..3; "one of a hundred")]
fn someone_removed_without_cause_reads_nothing_and_puts_nobody_out_through_a_later_joiner(
    members: u32,
    victims: Range<u32>,
) {
    for invites_first in [false, true] {
        let (mut siege, mut thief) = after_a_removal(members, 2, false);
        let (id, colleague, puppet) = (siege.id, members + 1, members + 2);
        let join = invite(&siege, [colleague, puppet]);
        invites_first.then(|| thief.forger.update(join.clone()));
        siege.people(victims.clone()).into_iter().for_each(|it| _ = thief.forger.remove(it));
        (!invites_first).then(|| thief.forger.update(join));
        hand_over(&mut siege, &mut thief, colleague, &[]);
        siege.run_for(SETTLE);
        assert!(siege.is_seated(colleague, siege.person(puppet)), "it was not taken in");

        siege.add(1, id, colleague);
        siege.run_for(3 * SETTLE);
        // The colleague may be unable to tell which group is the real one.
        let asked = siege.group(colleague, id).unwrap().other_side;
        if let Some(side) = asked.filter(|it| it.removes.contains(&thief.forger.id())) {
            siege.command(colleague, |node, now| node.unite(now, id, side.id));
            siege.run_for(3 * SETTLE);
        }
        assert_nobody_is_out(&siege, 0..members);
        check_nothing_is_read(&mut siege, [0, 1, colleague].into(), [members, puppet]);
        refuse_the_thief(&mut siege);
        assert_nobody_is_out(&siege, 0..members);
        let_all_stay(&mut siege, [0, 1, colleague]);
        let writers = [0, 1, colleague].into();
        let sealed = check_nothing_is_read(&mut siege, writers, [members, puppet]);
        // With no member left in its ledger, the colleague may still be asked whom it knows.
        assert!(sealed == 3 || sealed == 2 && victims == (0..members));
    }
}

/// Two founders who have removed each other, and have invited the same people, sign just this.
#[test]
#[should_panic(expected = "the remover is out")]
fn known_issue_someone_removed_without_cause_does_not_put_out_a_remover_who_has_no_witness() {
    let (mut siege, mut thief) = after_a_removal(1, 2, false);
    let id = siege.id;
    thief.forger.remove(siege.person(0));
    thief.forger.update(invite(&siege, [2]));
    hand_over(&mut siege, &mut thief, 2, &[]);
    siege.add(0, id, 2);
    siege.run_for(3 * SETTLE);
    assert!(siege.is_seated(0, siege.person(0)), "the remover is out");
}

/// The former member has heard only of its own removal, and takes the thief's invitation.
#[test]
fn someone_removed_without_cause_puts_nobody_out_through_a_former_member() {
    let mut siege = Siege::start(6, 6);
    let (id, former) = (siege.id, 4);
    siege.remove(0, id, former);
    siege.run_for(SETTLE);
    siege.partition([0..4, 4..6]);
    siege.remove(0, id, 5);
    siege.remove(5, id, 2);
    siege.add(5, id, former);
    siege.run_for(SETTLE);
    assert!(!siege.is_seated(former, siege.person(2)), "it was not taken in");
    siege.add(1, id, former);
    siege.heal();
    siege.run_for(6 * SETTLE);
    assert_nobody_is_out(&siege, 0..4);
    refuse_the_thief(&mut siege);
    assert_nobody_is_out(&siege, 0..5);
}

#[test]
fn someone_removed_without_cause_reads_nothing_through_a_joiner_who_hears_it_first() {
    for victim in [1, 2] {
        let (mut siege, mut thief) = after_a_removal(4, 2, false);
        let (id, joiner, puppet) = (siege.id, 5, 6);
        siege.partition([0..5, 5..7]);
        siege.add(1, id, joiner);
        siege.run_for(SETTLE);
        thief.forger.remove(siege.person(victim));
        thief.forger.update(invite(&siege, [puppet]));
        thief.forger.ledger.insert_all(siege.stranger(1, 0).forger.ledger.updates());
        hand_over(&mut siege, &mut thief, joiner, &[]);
        assert!(siege.is_seated(joiner, siege.person(puppet)), "it was not taken in");
        siege.send(joiner, id, "written at once");
        siege.run_for(SETTLE);

        siege.heal();
        siege.run_for(6 * SETTLE);
        assert_nobody_is_out(&siege, 0..4);
        check_nothing_is_read(&mut siege, [0, 3, joiner].into(), [4, puppet]);
        refuse_the_thief(&mut siege);
        assert_nobody_is_out(&siege, 0..4);
        let_all_stay(&mut siege, [0, 3, joiner]);
        assert_eq!(check_nothing_is_read(&mut siege, [0, 3, joiner].into(), [4, puppet]), 3);
    }
}

#[test]
fn a_key_that_never_had_a_seat_removes_nobody_through_a_joiner() {
    let mut siege = Siege::start(6, 7);
    let id = siege.id;
    siege.partition([0..6, 6..7]);
    siege.add(1, id, 6);
    siege.run_for(SETTLE);
    // Anyone who knows the group's ID can fetch its ledger.
    let mut stranger = siege.stranger(1, 0);
    let (key, ledger) = (&stranger.forger.identity, &stranger.forger.ledger);
    let removal = |person| signed(key, UpdateId(id.0), ledger.heads(), remove(person));
    let removals: Vec<_> = siege.people(0..6).into_iter().map(removal).collect();
    hand_over(&mut siege, &mut stranger, 6, &removals);

    siege.heal();
    siege.run_for(12 * SETTLE);
    assert_nobody_is_out(&siege, 0..7);
}

#[test]
fn a_member_cannot_remove_anyone_under_a_made_up_name() {
    let mut siege = Siege::start(5, 5);
    let (mut culprit, id) = (siege.turn(4), siege.id);
    let (nobody, heads) = (Identity::from_secret(&[77; 32]), culprit.forger.ledger.heads());
    let removal = signed(&nobody, UpdateId(id.0), heads, remove(siege.person(1)));
    hand_over(&mut siege, &mut culprit, 3, &[removal]);

    siege.run_for(SETTLE);
    assert_nobody_is_out(&siege, 0..4);
}

/// Pushes these updates to the first three nodes.
fn push_all(siege: &mut Siege, culprit: &mut Enemy, updates: &[SignedUpdate]) {
    for update in updates {
        for peer in siege.people(0..3) {
            culprit.push_update(peer, update.clone());
        }
        siege.pass(MOMENT / 25, &mut [culprit]);
    }
    siege.pass(SETTLE, &mut [culprit]);
}

/// One update for each action, none of which has seen another.
fn forks(culprit: &Enemy, actions: impl Iterator<Item = Action>) -> Vec<SignedUpdate> {
    let (key, ledger): (_, &Ledger) = (&culprit.forger.identity, &culprit.forger.ledger);
    actions.map(|it| Signed::new(key, ledger.draft(key.id(), it).unwrap()).into()).collect()
}

#[test]
fn a_removal_outlasts_a_night_with_the_radios_off_however_many_heads_the_ledger_has() {
    let mut siege = Siege::start(4, 4);
    let (mut thief, id) = (siege.turn(3), siege.id);
    let mut forks = forks(&thief, (0..1025).map(|count| Action::Rename(format!("{count}"))));
    forks.sort_by_key(|fork| fork.id());
    let lowest = forks[..1024].iter().map(|fork| fork.id()).collect();
    let (key, seat) = (&thief.forger.identity, forks[0].under.unwrap());
    forks.push(signed(key, seat, lowest, Action::Rename("test".into())));
    push_all(&mut siege, &mut thief, &forks);
    let removal = siege.remove(0, id, 3);
    siege.run_for(6 * SETTLE);
    assert_eq!(siege.update(0, id, removal), UpdateState::Applied);

    // The stolen radio runs the shipped program, and the remover's stays off.
    (0..3).for_each(|node| siege.inflict(node, NodeFault::Kill));
    siege.run_for(HOUR);
    (1..4).for_each(|node| siege.inflict(node, NodeFault::Start));
    siege.run_for(6 * SETTLE);
    siege.send(1, id, "sent after the removal");
    siege.run_for(6 * SETTLE);
    assert_eq!(siege.inbox(2, id), ["sent after the removal"]);
    assert_eq!((siege.inbox(3, id).len(), siege.standing(3, id)), (0, Some(Standing::Out)));
}

#[test]
fn a_removal_that_is_buried_under_more_heads_than_an_epoch_can_name_is_in_the_past_of_one() {
    let mut siege = Siege::start(4, 4);
    let (mut thief, id) = (siege.turn(3), siege.id);
    let names = (0..1100).map(|count| Action::Rename(format!("{count}")));
    let forks = forks(&thief, [remove(siege.person(3))].into_iter().chain(names));
    thief.forger.ledger.insert_all(&forks);
    hand_over(&mut siege, &mut thief, 0, &[]);
    siege.run_for(3 * SETTLE);

    assert!(siege.agree(id, 0..3) && siege.roster(0, id) == (0..3).into());
    for node in 0..3 {
        let ledger = forensics::ledger(siege.disk(node), id);
        assert!(ledger.holds(forks[0].id()) && ledger.heads().len() < 1024);
    }
}

#[test]
fn a_removed_member_has_the_group_told_of_only_a_few_of_its_removals_and_of_nobody_elses() {
    let (mut siege, mut thief) = after_a_theft(20, 0);
    let (id, people) = (siege.id, siege.people(0..20));
    let mut removals: Vec<_> = people.iter().map(|&person| thief.forger.remove(person)).collect();
    let forged =
        Update { author: people[0], under: Some(removals[0].id()), ..(**removals[1]).clone() };
    removals.insert(0, Signed::new(&thief.forger.identity, forged).into());
    siege.suffer(SETTLE, &mut thief, |thief| thief.talk(people[0], Talk::Untold(removals.clone())));

    let by = |what| if let Happening::RemovalFell(it) = what { Some(it.by) } else { None };
    let told: Vec<_> = siege.events(5, id).into_iter().filter_map(by).collect();
    assert_eq!(told, [thief.forger.id(); 16]);
    assert_nobody_is_out(&siege, 0..20);
}

#[test]
fn a_removed_member_who_tells_of_one_removal_after_another_costs_the_group_one_answer() {
    let (mut siege, mut thief) = after_a_removal(6, 0, true);
    let (id, first) = (siege.id, siege.person(0));
    for victim in 2..6 {
        let removal = thief.forger.remove(siege.person(victim));
        siege.suffer(SETTLE, &mut thief, |it| it.talk(first, Talk::Untold(vec![removal.clone()])));
        let asked = siege.group(1, id).unwrap().questions;
        assert_eq!(asked, Vec::from_iter((victim == 2).then(|| siege.person(2))));
        let_all_stay(&mut siege, [1]);
        siege.send(0, id, "talk goes on");
        siege.run_for(SETTLE);
    }
    assert_eq!(siege.inbox(2, id).len(), 4);
}

/// Node 2 has its second seat. The enemy removes the first again and again, which changes no seat,
/// and has every member's messages wait for an answer.
#[test]
fn a_member_who_holds_up_everyone_with_stale_removals_is_named_and_can_be_removed() {
    let mut siege = Siege::start(4, 4);
    let (id, person, mut enemy) = (siege.id, siege.person(2), siege.turn(3));
    siege.remove(0, id, 2);
    siege.run_for(SETTLE);
    siege.add(0, id, 2);
    siege.run_for(SETTLE);
    let told = Happening::RemovalMissed(FallenRemoval { person, by: enemy.forger.id() });
    for round in 1..=3 {
        let removal = enemy.forger.update(remove(person));
        enemy.push_update(siege.person(0), removal);
        siege.suffer(SETTLE, &mut enemy, |_| ());
        if round == 3 {
            siege.remove(0, id, 3);
            siege.run_for(SETTLE);
        }
        for node in 0..2 {
            assert_eq!(siege.group(node, id).unwrap().questions, [person]);
            let named = siege.events(node, id).into_iter().filter(|it| *it == told).count();
            assert_eq!(named, round, "nobody is named");
            siege.command(node, |node, now| node.withdraw(now, id, person));
        }
    }
    enemy.forger.update(remove(person));
    hand_over(&mut siege, &mut enemy, 0, &[]);
    siege.send(0, id, "heard again");
    siege.wait_for(SETTLE, |siege| siege.inbox(2, id) == ["heard again"]);
}

/// Node 3 has joined the other side of a schism, whose founder keeps offering its ledger.
#[test]
fn a_message_from_across_a_schism_does_not_wait_for_a_ledger_from_there() {
    let mut siege = Siege::start(3, 4);
    let (id, readers) = (siege.id, siege.people(1..3));
    siege.partition([NodeSet::from([0, 3]), NodeSet::from(1..3)]);
    siege.remove(1, id, 0);
    siege.add(0, id, 3);
    siege.run_for(Duration::from_secs(10));
    siege.send(3, id, "from across");
    siege.run_for(Duration::from_secs(1));
    let mut enemy = siege.turn(0);
    enemy.forger.remove(readers[0]);

    siege.heal();
    siege.suffer(Duration::from_secs(20), &mut enemy, |enemy| {
        let hello = Hello { you_stand: false, ..enemy.forger.hello() };
        readers.iter().for_each(|&it| enemy.talk(it, Talk::Hello(hello.clone())));
        for (peer, id, _) in enemy.requests() {
            enemy.talk(peer, Talk::Answer(id, Answer::Busy));
        }
    });
    (1..3).for_each(|reader| assert_eq!(siege.inbox(reader, id), ["from across"]));
}

/// Each of many removals of one person has seen each of that person's many joins.
#[test]
fn a_ledger_takes_memory_in_proportion_to_its_bytes() {
    let mut siege = Siege::start(3, 3);
    let (mut culprit, id) = (siege.turn(2), siege.id);
    let (key, puppet) = (culprit.forger.identity.clone(), Identity::from_secret(&[9; 32]));
    let seat = culprit.forger.invite(&puppet, 0);
    let (mut last, under) = (seat.id(), seat.under.unwrap());
    let mut next = |count| {
        let update = if count < 1500 {
            signed(&puppet, seat.id(), vec![last], seat.action.clone())
        } else {
            signed(&key, under, vec![last], remove(puppet.id()))
        };
        last = update.id();
        update
    };
    let updates: Vec<_> = (0..3500).map(&mut next).collect();
    siege.partition([0..1, 1..2]);
    let grown = allocation_counter::measure(|| hand_over(&mut siege, &mut culprit, 0, &updates));

    assert!(forensics::ledger(siege.disk(0), id).holds(updates[3499].id()));
    assert!(grown.bytes_max < 20_000_000, "{} bytes", grown.bytes_max);
}

/// Has one node fetch a ledger that begins at this summary, which the enemy signs after these heads.
fn tell_summary(
    siege: &mut Siege,
    enemy: &mut Enemy,
    to: u32,
    summary: &Summary,
    after: Vec<UpdateId>,
) {
    let seat = enemy.forger.hello().seat;
    let root =
        signed(&enemy.forger.identity, seat.unwrap(), after, Action::Summary(summary.hash()));
    let start = Some(Start { root: root.id(), summary: summary.encode(), ..Start::default() });
    let offer = Offer { start, heads: vec![root.id()], updates: vec![root], seat };
    enemy.reaches = (to..to + 1).into();
    let hello = Hello { ledger: offer.digest(), head: None, ..enemy.forger.hello() };
    enemy.intruder.serve(siege.person(to), siege.id, hello, Answer::Ledger(offer));
    siege.pass(SETTLE, &mut [enemy]);
    assert!(enemy.intruder.is_idle());
}

#[test]
fn a_members_false_summary_brings_back_nobody_whether_or_not_its_past_can_be_checked() {
    let mut siege = Siege::start(5, 5);
    let (id, before) = (siege.id, forensics::ledger(siege.disk(0), siege.id).summary());
    siege.remove(0, id, 4);
    siege.converge(id, 0..4);
    let (mut liar, ledger) = (siege.turn(3), forensics::ledger(siege.disk(0), id));
    for (depth, after) in [(ledger.depth() + 1, ledger.heads()), (5000, vec![UpdateId([7; 20])])] {
        let summary = Summary { depth, ..Summary::decode(before.encode()).unwrap() };
        tell_summary(&mut siege, &mut liar, 0, &summary, after);
        assert_eq!(forensics::ledger(siege.disk(0), id).digest(), ledger.digest());
    }
    liar.reaches = (0..3).into();
    siege.outlast(0..3, &mut liar, |_| ());
}

#[test]
fn a_false_summary_has_a_member_report_that_it_is_stranded_only_until_the_next_update() {
    let mut siege = Siege::start(4, 4);
    let (mut liar, id) = (siege.turn(3), siege.id);
    let summary = Summary { depth: 5000, ..forensics::ledger(siege.disk(0), id).summary() };
    tell_summary(&mut siege, &mut liar, 0, &summary, vec![UpdateId([7; 20])]);
    siege.run_for(SETTLE);
    assert_eq!(siege.standing(0, id), Some(Standing::Stranded));
    siege.send(0, id, "still heard");
    siege.command(1, |node, now| node.rename(now, id, "going on"));
    siege.run_for(3 * SETTLE);
    assert_eq!(siege.standing(0, id), Some(Standing::Member));
    assert_eq!(siege.inbox(1, id), ["still heard"]);
}

/// It has the joiner's true join, so the joiner speaks to the members as one of them.
#[test]
fn a_removed_thiefs_false_summary_puts_out_no_member_through_a_joiner_who_believes_it() {
    let (mut siege, mut thief) = after_a_theft(4, 1);
    let (id, joiner, stolen) = (siege.id, siege.person(5), thief.forger.ledger.summary());
    siege.partition([0..4, 5..6]);
    siege.add(0, id, 5);
    siege.run_for(SETTLE);
    let mut summary = forensics::ledger(siege.disk(0), id).summary();
    summary.seats.retain(|(_, profile)| profile.person == joiner);
    summary.seats.extend(stolen.seats.into_iter().filter(|it| it.1.person == thief.forger.id()));
    let people = siege.people(0..4);
    let gone = |person| tidewater_core::ledger::formers::Former {
        person,
        ended: 1,
        named: 1,
        unanswered: None,
    };
    (summary.formers, summary.depth) = (people.into_iter().map(gone).collect(), 5000);
    tell_summary(&mut siege, &mut thief, 5, &summary, vec![UpdateId([7; 20])]);
    assert!(siege.is_seated(5, thief.forger.id()));

    siege.heal();
    siege.command(5, |node, now| node.rename(now, id, "ours"));
    siege.pass(6 * SETTLE, &mut [&mut thief]);
    assert_nobody_is_out(&siege, 0..4);
    assert!((0..4).all(|node| !siege.is_seated(node, thief.forger.id())));
}

#[test]
fn a_member_who_is_no_admin_gains_nothing_by_signing_as_if_there_were_none_or_they_were_gone() {
    let mut siege = Siege::start(4, 5);
    let (mut culprit, id, admin) = (siege.turn(3), siege.id, siege.person(0));
    let (open, me) = (culprit.forger.ledger.clone(), culprit.forger.id());
    siege.command(0, |node, now| node.choose_admins(now, id, &[admin]));
    siege.run_for(SETTLE);
    let ruled = forensics::ledger(siege.disk(0), id);
    let usurp =
        [Setting::Claim(Some(me)), Setting::Admins(vec![(admin, 0), (me, 0)])].map(Action::Set);
    let attempts = [(&open, vec![]), (&ruled, vec![]), (&ruled, usurp.to_vec())];
    for (ledger, first) in attempts {
        for action in [remove(admin), invite(&siege, [4])] {
            culprit.forger.ledger = ledger.clone();
            let actions = first.iter().cloned().chain([action]);
            let updates: Vec<_> = actions.map(|it| culprit.forger.update(it)).collect();
            hand_over(&mut siege, &mut culprit, 1, &updates);
            assert_eq!(
                forensics::ledger(siege.disk(1), id).seats().standing(),
                open.seats().standing()
            );
        }
    }
    culprit.reaches = (0..3).into();
    siege.outlast(0..3, &mut culprit, |_| ());
}

/// A removal overturns the joins that it has not seen, and anyone may remove themselves.
#[test]
fn a_member_who_is_no_admin_cannot_take_its_guests_with_it_by_leaving_in_an_old_past() {
    for detour in [false, true] {
        let mut siege = Siege::start(2, 4);
        let id = siege.id;
        let old = forensics::ledger(siege.disk(1), id);
        (2..4).for_each(|guest| _ = siege.add(1, id, guest));
        siege.converge(id, 0..4);
        let admin = siege.person(2);
        siege.command(0, |node, now| node.choose_admins(now, id, &[admin]));
        siege.run_for(SETTLE);
        let mut culprit = siege.turn(1);
        culprit.forger.ledger = old;
        detour.then(|| culprit.forger.update(Action::Merge));
        culprit.forger.remove(siege.person(1));
        hand_over(&mut siege, &mut culprit, 0, &[]);
        assert!(siege.is_seated(0, admin) && siege.is_seated(0, siege.person(3)));
    }
}
