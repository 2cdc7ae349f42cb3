//! Strangers, who have a node's card and put it in groups of their own making.

use tidewater_core::{
    Disk, EpochHash, GroupId, Number, PersonId, UpdateId,
    api::{Content, EpochId, Standing},
    codec,
    epochs::{
        header::{Draft, Epoch, EpochTag},
        key::ReadKey,
        proof::{People, Proof, RosterCode},
        roster::Roster,
    },
    forensics,
    ledger::{
        formers::Former,
        pages::Bookmark,
        settings::Setting,
        summary::Summary,
        update::{Action, Invite, Loss, Witness},
    },
    messages::sealed::{After, Body, Envelope, Sealed},
    organisation::notice::Order,
    wire::{Answer, Frame, Hello, Item, Request, Talk, Tone},
};
use tidewater_drill::scenario::NodeSet;
use tidewater_hostile::{
    Alone, Forged,
    bare::at,
    stranger::{Stranger, Whole, key, profile, seat, settings, signed},
};

use crate::{
    hoarding::press_groups,
    lost::removal,
    siege::{Enemy, MOMENT, SETTLE, Siege},
};

pub const MB: u64 = 1 << 20;

/// What the node holds, which shows when it is stopped. It is then started again.
pub fn memory(alone: &mut Alone) -> u64 {
    let node = alone.restart();
    allocation_counter::measure(|| drop(node)).bytes_current.unsigned_abs()
}

/// What a start on its disk takes, and goes on holding.
fn memory_after_a_start(alone: &mut Alone) -> u64 {
    alone.restart();
    memory(alone)
}

/// Claims a head whose proof is long, and names an update that does not exist.
fn dangle(stranger: &mut Stranger, group: GroupId) {
    let (ledger, roster) = (vec![UpdateId([8; 20])], Roster::new(vec![stranger.identity.id()]));
    let parent = Some(EpochId { height: 1000, hash: EpochHash([8; 32]) });
    let serials = [0].into_iter().collect();
    let draft = Draft { group, parent, ledger, roster, serials, keep_s: None };
    let epoch = Epoch::new(&stranger.identity, draft, &ReadKey::from([8; 32]));
    let serials = vec![(0, 0); 500_000];
    let roster = RosterCode { base: None, people: People::Standing, serials };
    stranger.proof = Some(Proof { roster, ..Proof::keyless(&epoch) });
    let hello = Hello { head: Some(epoch.tag()), ..stranger.ledgers[&group].hello() };
    stranger.intruder.talk(stranger.victim.person, group, Talk::Hello(hello));
}

/// The victim is an admin, and has to answer a claim that was made at this depth.
fn claim_at(stranger: &mut Stranger, depth: u32) -> GroupId {
    let admins = Setting::Admins(vec![(stranger.victim.person, 0)]);
    let claim = Setting::Claim(Some(stranger.identity.id()));
    let settings = settings(vec![(1, 2, admins), (2, depth, claim)]);
    stranger.offer_summary(&Summary { settings, ..stranger.summary(0) })
}

/// A group whose summary has a setting of this many bytes.
fn ballast(stranger: &mut Stranger, number: u8, bytes: u64) -> GroupId {
    let admins = Setting::Admins(vec![(PersonId([9; 32]), 0); bytes as usize / 33]);
    let settings = settings(vec![(1, 2, admins)]);
    stranger.offer_summary(&Summary { settings, ..stranger.summary(number) })
}

/// A true ledger with no summary, in which each of these many keys is revoked and replaced.
/// If they are `chained`, each is the replacement of the one before.
fn replacements(stranger: &mut Stranger, count: u32, is_chained: bool) -> GroupId {
    let (me, founding) = (&stranger.identity, stranger.founding(0));
    let (group, under) = (founding.founds().unwrap(), founding.id());
    let mut updates = vec![founding];
    let mut add = |action| {
        let after = vec![updates.last().unwrap().id()];
        updates.push(signed(me, under, after, action));
    };
    add(Action::Join(vec![Invite { profile: stranger.victim.clone(), generation: 0 }]));
    for number in 0..count {
        let old = key(if is_chained { "heir" } else { "lost" }, number).id();
        let successor_key = profile(&key("heir", number + 1));
        let order = Order::Revoke { at_unix_s: 0, age_s: 0, upheld: None };
        let revocation = stranger.organisation.announce(old, order).unwrap();
        let loss = Loss { revocation, witness: Witness::Sure };
        add(removal(old, Some(loss.into())));
        let notice =
            stranger.organisation.announce(old, Order::Replace(successor_key.clone())).unwrap();
        add(Action::Replace {
            invite: Invite { profile: successor_key, generation: 0 },
            notice: notice.into(),
        });
    }
    stranger.offer(group, Whole { summary: Vec::new(), updates, seat: Some(under) })
}

/// A group whose summary lists this many people who have left, or whose removal has fallen.
fn crowd(stranger: &mut Stranger, number: u8, (formers, recalled): (u32, u32)) -> GroupId {
    let person = |at: u32| PersonId(std::array::from_fn(|byte| at.to_be_bytes()[byte % 4]));
    let formers = (0..formers)
        .map(|at| Former { person: person(at), ended: 1, named: 1, unanswered: None })
        .collect();
    let recalled = (0..recalled).map(|at| (person(at), 1)).collect();
    stranger.offer_summary(&Summary { formers, recalled, ..stranger.summary(number) })
}

/// Pushes a message of 16 KB, which takes sixteen times that once decoded, under no known epoch.
fn park(stranger: &mut Stranger, group: GroupId, count: u32) {
    let (roster, key) = (Roster::new(vec![stranger.identity.id()]), ReadKey::from([8; 32]));
    let (parent, ledger, serials) = (None, vec![UpdateId([8; 20])], [0].into_iter().collect());
    let draft = Draft { group, parent, ledger, roster, serials, keep_s: None };
    let epoch = Epoch::new(&stranger.identity, draft, &key);
    let envelope = Envelope { except: vec![(0, After::Nothing); 7800], ..envelope(&epoch, count) };
    let message = Sealed::new(&stranger.identity, &epoch, &key, envelope, &empty_body());
    let frame = Frame::Push(codec::prefix(&group.0), Item::Message(message));
    stranger.intruder.say(stranger.victim.person, &frame);
}

fn envelope(epoch: &Epoch, count: u32) -> Envelope {
    Envelope {
        epoch: epoch.tag(),
        sender: 0,
        number: Number { run: [7; 5], count },
        after: After::Nothing,
        except: Vec::new(),
        run_ends: Vec::new(),
        urgent: false,
        is_leftover: false,
        generation: 0,
    }
}

fn empty_body() -> Body {
    Body {
        extensions: Vec::new(),
        content: Content::default(),
        clock: 1,
        sent_at_unix_s: 0,
        set_back_s: 0,
        retry_tag: None,
        is_in_shorthand: false,
    }
}

#[test]
fn a_strangers_summary_does_not_have_a_node_sign_updates_for_ever() {
    for (depth, answers) in [(3, 1), (u32::MAX, 0)] {
        let mut alone = Alone::start();
        alone.allow_rows(5000);
        let group = claim_at(&mut alone.stranger, depth);
        alone.pass(3 * SETTLE);
        let ledger = forensics::ledger(&alone.disk, group);
        assert_eq!(ledger.updates().filter(|it| it.author == alone.node.id()).count(), answers);
    }
}

/// The summary is swapped on the disk, as if some check had let it in.
#[test]
fn a_ledger_that_calls_for_updates_without_end_gets_a_ration_of_them_and_stops_nothing() {
    let mut alone = Alone::start();
    let group = alone.stranger.offer_summary(&alone.stranger.summary(0));
    alone.pass(MOMENT);
    let sound = alone.stranger.ledgers[&group].summary.clone();
    claim_at(&mut alone.stranger, u32::MAX);
    let unsound = alone.stranger.ledgers[&group].summary.clone();
    alone.stranger = Stranger::new(&alone.node.card());
    alone.disk.put(&row_with(&alone, &sound), &codec::encode(&codec::Bytes::from(unsound)));
    alone.restart();
    alone.allow_rows(50_000);
    alone.pass(3 * SETTLE);

    let signed = forensics::ledger(&alone.disk, group).updates().count();
    assert!((2000..2300).contains(&signed), "{signed}");
}

/// The key of the row that ends with these bytes.
fn row_with(alone: &Alone, bytes: &[u8]) -> Vec<u8> {
    let rows = alone.disk.scan(&[], &[u8::MAX], usize::MAX);
    rows.into_iter().find(|(_, row)| row.ends_with(bytes)).unwrap().0
}

#[test]
fn a_ledger_that_will_not_load_costs_no_other_group_and_is_fetched_again() {
    let mut alone = Alone::start();
    let own = alone.node.create_group(at(alone.now), "own").unwrap();
    let summary = alone.stranger.summary(0);
    let group = alone.stranger.offer_summary(&summary);
    alone.pass(SETTLE);
    let message = alone.node.send(at(alone.now), group, Content::default(), None).unwrap();
    alone.pass(SETTLE);
    alone.disk.put(&row_with(&alone, &summary.encode()), &codec::encode(&codec::Bytes::from([0])));
    alone.restart();
    assert_eq!(alone.node.groups(), [own]);

    alone.stranger.offer_summary(&summary);
    alone.pass(SETTLE);
    assert_eq!(alone.node.group(at(alone.now), group).unwrap().standing, Standing::Member);
    assert!(alone.node.delivery(group, message).is_ok());
    assert_eq!(alone.restart().groups(), alone.node.groups());
}

/// The node's own rows are kept under that ID, and would not decode as a group's.
#[test]
fn a_hello_about_the_group_whose_id_is_all_zeros_stops_no_node() {
    let mut alone = Alone::start();
    let own = alone.node.create_group(at(alone.now), "own").unwrap();
    let ledger = Whole::from_summary(&alone.stranger.identity, &alone.stranger.summary(0));
    alone.stranger.offer(GroupId::default(), ledger);
    alone.pass(SETTLE);
    assert_eq!(alone.node.groups(), [own]);
}

/// Anyone can repeat a member's opening or beacon with another version in it.
#[test]
fn a_member_who_answers_is_not_said_to_run_another_version() {
    let mut alone = Alone::start();
    let (summary, member) = (alone.stranger.summary(0), alone.stranger.identity.id());
    let group = alone.stranger.offer_summary(&summary);
    alone.pass(SETTLE);
    alone.node.accept(at(alone.now), group).unwrap();
    for _ in 0..20 {
        alone.pass(SETTLE / 10);
        alone.node.on_other_version(at(alone.now + SETTLE / 1000), member, 9);
        assert_eq!(alone.node.warnings(at(alone.now)).other_versions, []);
    }
}

#[test]
fn a_chain_of_replacements_takes_memory_in_proportion_to_its_length() {
    for is_chained in [false, true] {
        let mut alone = Alone::start();
        let group = replacements(&mut alone.stranger, 3000, is_chained);
        alone.pass(6 * SETTLE);
        assert!(forensics::ledger(&alone.disk, group).updates().count() > 6000, "it was not taken");
        let held = memory_after_a_start(&mut alone);
        assert!(held < 80 * MB, "a ledger of 4 MB takes {} MB at every start", held / MB);
    }
}

#[test]
fn the_summaries_of_strangers_groups_share_the_bound_of_their_ledgers() {
    for is_of_settings in [true, false] {
        let mut alone = Alone::start();
        for number in 0..24 {
            match is_of_settings {
                true => ballast(&mut alone.stranger, number, 3 * MB),
                false => crowd(&mut alone.stranger, number, (0, 40_000)),
            };
            alone.pass(SETTLE / 2);
        }
        let held = memory_after_a_start(&mut alone);
        assert!(held < 80 * MB, "{} groups take {} MB", alone.node.groups().len(), held / MB);
    }
}

/// Has the node hold a message that the stranger never admits to having.
fn pin(alone: &mut Alone, group: GroupId) {
    let Stranger { identity, victim, intruder, ledgers, .. } = &mut alone.stranger;
    let (roster, key) = (Roster::new(vec![identity.id(), victim.person]), ReadKey::from([8; 32]));
    let (sender, ledger) = (roster.position(identity.id()).unwrap(), ledgers[&group].heads());
    let parent = Some(EpochId { height: 1000, hash: EpochHash([8; 32]) });
    let serials = [0, 0].into_iter().collect();
    let draft = Draft { group, parent, ledger, roster, serials, keep_s: None };
    let epoch = Epoch::new(identity, draft, &key);
    // It makes a leaf to ask for that key.
    let hello = Hello { head: Some(epoch.tag()), ..ledgers[&group].hello() };
    intruder.talk(victim.person, group, Talk::Hello(hello));
    alone.pass(MOMENT);
    let Stranger { identity, victim, intruder, .. } = &mut alone.stranger;
    let leaves = [(victim.person, forensics::own_leaf(&alone.disk, group).unwrap().0)].into();
    let forged = Forged { epoch: epoch.into(), key, leaves };
    let envelope = Envelope { sender, ..envelope(&forged.epoch, 1) };
    let message = Sealed::new(identity, &forged.epoch, &forged.key, envelope, &empty_body());
    for item in [forged.item_for(victim.person), Item::Message(message)] {
        intruder.say(victim.person, &Frame::Push(codec::prefix(&group.0), item));
    }
}

/// Ten fill the room. The stranger is gone for good, and the user has declined them all.
#[test]
fn requests_that_are_put_away_do_not_take_their_room_back_unasked() {
    let mut alone = Alone::start();
    for number in 0..10 {
        let group = crowd(&mut alone.stranger, number, (0, 40_000));
        alone.pass(SETTLE / 2);
        pin(&mut alone, group);
        alone.pass(MOMENT);
    }
    alone.stranger.ledgers.clear();
    alone.node.set_spare_bytes(MB);
    for group in alone.node.groups() {
        alone.node.delete(at(alone.now), group).unwrap();
    }
    let put_away = |_| {
        alone.now = alone.now + 4 * MOMENT;
        alone.pass(MOMENT / 250);
        forensics::put_away(&alone.disk)
    };
    let counts = Vec::from_iter((0..900).map(put_away));
    assert_eq!(counts.iter().max(), Some(&10));
    let loaded = 10 - counts[310..].iter().min().unwrap();
    assert!((1..=5).contains(&loaded), "{loaded} are in memory at once");
}

/// A proof whose ledger never comes would take eight times its length.
#[test]
fn long_proofs_do_not_wait_for_ledgers_that_never_come() {
    let mut alone = Alone::start();
    let held = allocation_counter::measure(|| {
        for number in 0..20 {
            let summary = alone.stranger.summary(number);
            let group = alone.stranger.offer_summary(&summary);
            alone.pass(2 * MOMENT);
            dangle(&mut alone.stranger, group);
            alone.pass(SETTLE / 2);
        }
        alone.stranger = Stranger::new(&alone.node.card());
        alone.pass(6 * SETTLE);
    });
    assert!(held.bytes_current < 80 * MB as i64, "{} MB", held.bytes_current / MB as i64);
}

/// It fills the room for ledgers, and then that for pages, and then parks pushes in every group.
#[test]
fn all_strangers_groups_together_take_less_than_200_mb() {
    let mut alone = Alone::start();
    let guests = Vec::from_iter((0..480).map(|number| profile(&key("guest", number))));
    for number in 0..176 {
        let mut summary = alone.stranger.summary(number);
        let seats = guests.iter().map(|it| seat(it.clone(), it.person));
        summary.seats.extend(seats.filter(|_| number < 20));
        alone.stranger.offer_summary(&summary);
        alone.pass(MOMENT / 5);
    }
    let groups = alone.node.groups();
    assert_eq!(groups.len(), 176);
    for number in 176..194 {
        crowd(&mut alone.stranger, number, (0, 20_000));
        alone.pass(MOMENT);
    }
    for &group in &groups[..24] {
        // The rest of this summary never comes.
        let ledger = Whole {
            summary: vec![0; 5 << 20],
            updates: vec![alone.stranger.founding(0)],
            seat: None,
        };
        alone.stranger.offer(group, ledger);
        alone.pass(MOMENT / 2);
    }
    for &group in &groups {
        (0..8).for_each(|count| park(&mut alone.stranger, group, count));
        alone.pass(MOMENT / 16);
    }
    alone.pass(MOMENT);

    let held = memory(&mut alone);
    assert!((90 * MB..200_000_000).contains(&held), "{} MB", held / MB);
}

/// Each ledger grows to 13 MB and is folded as it does. Then an update comes that was made at its start.
#[test]
fn folded_ledgers_are_not_unfolded_beyond_the_room_of_strangers_groups() {
    let (mut alone, author, join) = (Alone::start(), key("puppet", 0), UpdateId([1; 20]));
    let offer = |alone: &mut Alone, group, updates| {
        alone.stranger.offer(group, Whole { summary: Vec::new(), updates, seat: Some(join) });
        alone.pass(4 * MOMENT);
    };
    let mut starts = Vec::new();
    for number in 0..9 {
        let mut summary = alone.stranger.summary(number);
        summary.seats.push(seat(profile(&author), author.id()));
        let group = alone.stranger.offer_summary(&summary);
        alone.pass(SETTLE);
        let mut ledger = forensics::ledger(&alone.disk, group);
        starts.push((group, ledger.heads()));
        for _ in 0..2 {
            let next = |count| {
                let summary = (count % 60 == 0).then(|| Action::Summary(ledger.summary().hash()));
                let after = ledger.heads().repeat(1024);
                let update = signed(&author, join, after, summary.unwrap_or(Action::Merge));
                ledger.insert_all([&update]);
                update
            };
            offer(&mut alone, group, (0..300).map(next).collect());
        }
        assert_eq!(forensics::ledger(&alone.disk, group).digest(), ledger.digest());
    }
    for (group, start) in starts {
        offer(&mut alone, group, vec![signed(&author, join, start, Action::Merge)]);
    }
    let held = memory_after_a_start(&mut alone);
    assert!((50 * MB..90 * MB).contains(&held), "{} MB at every start", held / MB);
}

/// Each group has a ration of its own, and none of these uses that up.
#[test]
fn strangers_groups_share_one_ration_of_work() {
    let mut alone = Alone::start();
    for number in 0..100 {
        crowd(&mut alone.stranger, number, (15_000, 0));
        alone.pass(MOMENT / 5);
    }
    let taken = alone.node.groups().len();
    assert!((30..70).contains(&taken), "{taken} summaries of 600 KB were checked in 10 s");
}

/// These updates mean nothing, and all their cost is in their signatures.
#[test]
fn that_ration_counts_the_signatures_in_their_pages() {
    let mut alone = Alone::start();
    for number in 0..60 {
        let Stranger { identity, .. } = &alone.stranger;
        let mut ledger = Whole::from_summary(identity, &alone.stranger.summary(number));
        for _ in 0..1000 {
            let merge = signed(identity, ledger.seat.unwrap(), ledger.heads(), Action::Merge);
            ledger.updates.push(merge);
        }
        alone.stranger.offer(alone.stranger.founding(number).founds().unwrap(), ledger);
        alone.pass(MOMENT / 10);
    }
    alone.pass(MOMENT);
    let taken = alone.node.groups().len();
    assert!((25..50).contains(&taken), "{taken} thousand signatures were checked in 3.5 s");
}

#[test]
fn strangers_ledgers_do_not_fill_the_last_of_the_disk() {
    let mut alone = Alone::start();
    alone.node.set_spare_bytes(200 * MB);
    for number in 0..40 {
        crowd(&mut alone.stranger, number, (25_000, 0));
        alone.pass(2 * MOMENT);
    }
    let taken = alone.node.groups().len();
    assert!((10..20).contains(&taken), "{taken} summaries of 1 MB");
}

#[test]
fn strangers_whose_ledgers_fill_their_room_keep_out_no_colleagues_invitation() {
    let mut siege = Siege::start(2, 3);
    let mut stranger = siege.stranger(1, 1);
    press_groups(&mut siege, &mut stranger, 25, 7);
    let group = siege.create_group(1..3);
    siege.add(1, group, 0);
    siege.converge(group, 0..3);
    siege.remove(1, group, 2);
    siege.converge(group, 0..2);
}

/// Node 0 is away for so long after the invitation that a summary has come to stand for it.
#[test]
fn strangers_keep_out_no_colleagues_invitation_that_is_very_old() {
    let mut siege = Siege::start(2, 3);
    let mut stranger = siege.stranger(1, 1);
    press_groups(&mut siege, &mut stranger, 200, 0);
    siege.partition([0..1, 1..3]);
    let group = siege.create_group(1..3);
    siege.add(1, group, 0);
    for number in 0..1500 {
        siege.command(1, |node, now| node.rename(now, group, &format!("day {number}")));
        siege.run_for(MOMENT / 5);
    }
    siege.heal();
    siege.run_for(12 * SETTLE);
    assert!(siege.group(0, group).is_some_and(|it| !it.is_request), "the invitation is not heard");
}

/// Node 1 is a colleague, and its node speaks to node 0 of any group that lists both.
#[test]
fn a_stranger_gets_no_more_room_by_putting_a_colleague_in_its_groups() {
    let mut siege = Siege::start(2, 3);
    let mut stranger = siege.stranger(1, 1);
    press_groups(&mut siege, &mut stranger, 200, 0);
    for _ in 0..5 {
        let (group, cards) = (siege.create_group(2..3), [siege.card(0), siege.card(1)]);
        siege.command(2, |node, now| node.add(now, group, &cards));
        siege.wait_for(SETTLE, |it| it.standing(1, group).is_some());
    }
    siege.run_for(6 * SETTLE);
    assert_eq!(siege.node(0).unwrap().0.groups().len(), 1 + 200);
}

#[test]
fn a_strangers_group_is_a_request_whomever_its_summary_names_as_the_inviter() {
    for is_victim in [false, true] {
        let mut alone = Alone::start();
        let mut summary = alone.stranger.summary(0);
        summary.seats[1].0.inviter = summary.seats[usize::from(is_victim)].1.person;
        let group = alone.stranger.offer_summary(&summary);
        alone.pass(SETTLE);
        assert!(alone.node.group(at(alone.now), group).is_ok_and(|it| it.is_request));
    }
}

/// Node 1 is a colleague, and has founded a group whose ID the stranger knows.
#[test]
fn a_strangers_group_is_a_request_although_a_colleagues_founding_is_given_as_the_invitation() {
    let mut siege = Siege::start(2, 2);
    let (group, mut enemy) = (siege.create_group(1..2), siege.stranger(1, 1));
    let mut summary = forensics::ledger(siege.disk(1), group).summary();
    let own = profile(&enemy.forger.identity);
    let victim = Stranger::new(&siege.card(0)).victim;
    summary.seats = [own, victim].map(|it| seat(it, siege.person(1))).into();
    summary.seats[1].0.join = UpdateId(group.0);
    let ledger = Whole::from_summary(&enemy.forger.identity, &summary);
    let page = Answer::Ledger(ledger.page(&Bookmark::default()));
    enemy.intruder.serve(siege.person(0), group, ledger.hello(), page);
    siege.pass(SETTLE, &mut [&mut enemy]);
    assert!(siege.group(0, group).unwrap().is_request);
}

#[test]
fn a_colleagues_invitation_does_not_become_a_request_when_it_is_folded_away() {
    let mut siege = Siege::start(2, 2);
    let group = siege.create_group([1]);
    siege.add(1, group, 0);
    for number in 0..80 {
        siege.command(1, |node, now| node.rename(now, group, &format!("day {number}")));
        siege.run_for(MOMENT);
    }
    assert!(!siege.group(0, group).unwrap().is_request);
}

/// A stranger puts node 0 in a group with four keys of its own. Returns those, and a hello of theirs.
fn four_keys(siege: &mut Siege) -> (GroupId, [Enemy; 4], Hello) {
    let (victim, maker) = (siege.person(0), Stranger::new(&siege.card(0)));
    let mut keys = [1, 2, 3, 4].map(|number| siege.stranger(number, 1));
    let (mut summary, inviter) = (maker.summary(0), maker.identity.id());
    summary.seats.extend(keys.iter().map(|it| seat(profile(&it.forger.identity), inviter)));
    summary.recalled = (0..220).map(|generation| (inviter, generation)).collect();
    let group = summary.official.updates[0].founds().unwrap();
    let ledger = Whole::from_summary(&maker.identity, &summary);
    let page = Answer::Ledger(ledger.page(&Bookmark::default()));
    keys[0].intruder.serve(victim, group, ledger.hello(), page);
    keys.iter_mut().for_each(|key| key.intruder.say(victim, &Frame::Ping));
    siege.pass(SETTLE, &mut keys.each_mut());
    assert!(siege.group(0, group).unwrap().is_request);
    (group, keys, ledger.hello())
}

/// Each key asks for that group's short ledger again and again, and listens only for a moment in
/// each second.
fn sends_beside_slow_askers(requests: u32) {
    let mut siege = Siege::start(3, 3);
    let (id, victim, (group, mut keys, _)) = (siege.id, siege.person(0), four_keys(&mut siege));
    let (mut refused, mut request) = (0, 0);
    for second in 0..60 {
        for key in &mut keys {
            key.reaches = (0..1).into();
            for _ in 0..requests {
                request += 1;
                let ask = Talk::Ask(request, Request::Ledger(Bookmark::default()));
                key.intruder.talk(victim, group, ask);
            }
        }
        siege.pass(MOMENT / 10, &mut keys.each_mut());
        keys.iter_mut().for_each(|key| key.reaches = NodeSet::default());
        siege.run_for(2 * MOMENT - MOMENT / 10);
        let content = Content { text: format!("{second}"), urgent: true, ..Content::default() };
        let sent = siege.call(0, |node, now| node.send(now, id, content, None)).unwrap();
        refused += u32::from(sent.is_err());
    }
    let per_s = keys.iter().map(|key| key.intruder.bytes_sent()).sum::<u64>() / 60;
    assert_eq!(refused, 0, "of 60 urgent messages, while the stranger sent {per_s} bytes a second");
}

#[test]
fn a_stranger_who_asks_and_listens_slowly_does_not_stop_a_node_from_sending() {
    [0, 10].into_iter().for_each(sends_beside_slow_askers);
}

/// The keys speak of a head that does not exist, and are so slow to ack that air seems short.
#[test]
fn a_stranger_whose_keys_never_settle_holds_up_no_other_groups_backlog() {
    let mut siege = Siege::start(3, 3);
    let (id, victim, (group, mut keys, hello)) = (siege.id, siege.person(0), four_keys(&mut siege));
    let head = Some(EpochTag { height: 1000, hash: [1; 20] });
    let hello = Hello { head, tone: Tone::Ask, ..hello };
    siege.partition([0..1, 1..3]);
    for tenth in 0..280 {
        match tenth {
            100 => _ = siege.send(1, id, "missed"),
            230 => siege.heal(),
            _ => {}
        }
        for key in &mut keys {
            key.intruder.talk(victim, group, Talk::Hello(hello.clone()));
            for request in 3 * tenth..3 * (tenth + 1) {
                let ask = Talk::Ask(request, Request::Ledger(Bookmark::default()));
                key.intruder.talk(victim, group, ask);
            }
        }
        match tenth % 8 {
            7 => siege.pass(MOMENT / 5, &mut keys.each_mut()),
            _ => siege.run_for(MOMENT / 5),
        }
    }
    assert_eq!(siege.inbox(0, id), ["missed"], "five seconds after the heal");
}
