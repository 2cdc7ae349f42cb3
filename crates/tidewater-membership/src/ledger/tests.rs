mod admins;
mod cuts;
mod holder;
mod model;
mod summaries;
mod vouching;

use std::collections::BTreeMap;

use rand::{RngExt, seq::IndexedRandom};

use super::{
    pages::{Gathered, Gathering},
    summary::Summary,
    update::{Action, Cause, Invite, SignedUpdate, Update},
    *,
};
use crate::{
    codec,
    identity::{Identity, Profile, Signed, Whereabouts},
    ids::{GroupId, PersonId, UpdateId},
    records::Records,
    time::Instant,
    tuning,
};

/// Those that overturn. `tests/model/amended.rs` has the rules for the other.
const CAUSES: [Cause; 3] = [Cause::Unstated, Cause::Sweeping, Cause::Distrust];

/// People who sign whatever they are told to, in a group that person 0 has founded.
struct Cast {
    people: Vec<Identity>,
    founding: SignedUpdate,
}

fn invite(guest: &Identity, generation: u32) -> Invite {
    let (person, address) = (guest.id(), std::net::SocketAddr::from(([127, 0, 0, 1], 1)));
    let profile = Profile {
        person,
        name: "Me".into(),
        whereabouts: Whereabouts::from(address),
        version: 0,
        card: Default::default(),
        certificate: None,
    };
    Invite { profile: Signed::new(guest, profile), generation }
}

impl Cast {
    fn new(count: u8) -> Cast {
        let people: Vec<_> = (0..count).map(|it| Identity::from_secret(&[it; 32])).collect();
        let founder = invite(&people[0], 0);
        let action = Action::Found { name: "Ops".into(), nonce: [0; 16], founder };
        let founding = Update {
            author: people[0].id(),
            under: None,
            after: Vec::new(),
            action,
            is_in_doubt: false,
        };
        Cast { founding: Signed::new(&people[0], founding).into(), people }
    }

    fn id(&self, person: usize) -> PersonId {
        self.people[person].id()
    }

    fn ledger<'a>(&'a self, updates: impl IntoIterator<Item = &'a SignedUpdate>) -> Ledger {
        Ledger::of(GroupId(self.founding.id().0), [&self.founding].into_iter().chain(updates))
    }

    fn sign(
        &self,
        by: usize,
        under: &Update,
        after: &[&SignedUpdate],
        action: Action,
    ) -> SignedUpdate {
        let after = after.iter().map(|update| update.id()).collect();
        let update = Update {
            author: self.id(by),
            under: Some(under.id()),
            after,
            action,
            is_in_doubt: false,
        };
        Signed::new(&self.people[by], update).into()
    }

    fn join(&self, guests: &[usize]) -> Action {
        Action::Join(guests.iter().map(|&guest| invite(&self.people[guest], 0)).collect())
    }

    fn remove(&self, person: usize, generation: u32) -> Action {
        self.remove_for(person, generation, Cause::Ordinary)
    }

    fn remove_for(&self, person: usize, generation: u32, cause: Cause) -> Action {
        Action::Remove {
            person: self.id(person),
            generation,
            seen: vec![],
            requests: vec![],
            loss: None,
            terms: cause.into(),
        }
    }

    /// A line of updates, each after the one before.
    fn chain(
        &self,
        by: usize,
        under: &SignedUpdate,
        actions: impl Iterator<Item = Action>,
    ) -> Vec<SignedUpdate> {
        let mut last = under.clone();
        let next = |action| {
            last = self.sign(by, under, &[&last], action);
            last.clone()
        };
        actions.map(next).collect()
    }
}

fn names(count: usize) -> impl Iterator<Item = Action> {
    (0..count).map(|it| Action::Rename(format!("name {it}")))
}

fn whole(ledger: &Ledger, seat: Option<&SignedUpdate>) -> Offer {
    ledger.page(&Default::default(), seat.map(|join| join.id()), usize::MAX)
}

/// Fetches a ledger in pages of this many bytes, and says how many there were.
fn fetch(mine: &Ledger, theirs: &Ledger, bytes: usize) -> (Offer, usize) {
    let (mut gathering, peer) = (Gathering::default(), PersonId([9; 32]));
    for pages in 1.. {
        let page = theirs.page(&gathering.bookmark(mine, peer), None, bytes);
        match gathering.add(mine, Instant::default(), (peer, &page), u64::MAX) {
            Gathered::More => assert!(pages < theirs.len()),
            Gathered::Offer(offer) => return (offer, pages),
            Gathered::Astray => break,
        }
    }
    panic!("an honest page was refused");
}

/// The rules of docs/spec/ledger.md, word for word and with no thought for speed.
mod reference {
    use std::collections::BTreeSet;

    use super::*;

    pub fn past(all: &[SignedUpdate], of: &Update) -> Vec<SignedUpdate> {
        let mut needed: BTreeSet<_> = of.predecessors().collect();
        for update in all.iter().rev() {
            if needed.contains(&update.id()) {
                needed.extend(update.predecessors());
            }
        }
        all.iter().filter(|update| needed.contains(&update.id())).cloned().collect()
    }

    fn removals(
        all: &[SignedUpdate],
        seat: (PersonId, u32),
    ) -> impl Iterator<Item = &SignedUpdate> {
        all.iter().filter(move |update| {
            matches!(update.action, Action::Remove { person, generation, .. } if (person, generation) == seat)
        })
    }

    fn follows_premature_messages(
        past: &[SignedUpdate],
        (person, generation): (PersonId, u32),
    ) -> bool {
        (0..generation).all(|earlier| removals(past, (person, earlier)).next().is_some())
    }

    /// The generation that this person's invite in a join gives, if it holds.
    fn holds(all: &[SignedUpdate], person: PersonId, join: UpdateId) -> Option<u32> {
        let join = all.iter().find(|update| update.id() == join)?;
        let generation = join.invites().iter().find(|it| it.profile.person == person)?.generation;
        if let Some(under) = join.under {
            let seat = (join.author, holds(all, join.author, under)?);
            removals(all, seat).all(|it| past(all, it).contains(join)).then_some(())?;
            let mut earlier = to_be_seen(all, seat.0).filter(|it| it.ends() < Some(seat));
            earlier
                .all(|it| past(all, it).contains(join) || past(all, join).contains(it))
                .then_some(())?;
        }
        follows_premature_messages(&past(all, join), (person, generation)).then_some(generation)
    }

    fn to_be_seen(all: &[SignedUpdate], person: PersonId) -> impl Iterator<Item = &SignedUpdate> {
        all.iter().filter(move |it| it.removes(person) && it.cause() != Some(Cause::Unstated))
    }

    fn answers(
        all: &[SignedUpdate],
        join: &Update,
        person: PersonId,
        removal: &SignedUpdate,
    ) -> bool {
        let past = past(all, join);
        let is_open = |generation| removals(&past, (person, generation)).next().is_none();
        past.contains(removal) && holds(all, person, join.id()).is_some_and(is_open)
    }

    fn is_live(all: &[SignedUpdate], person: PersonId, join: UpdateId) -> bool {
        holds(all, person, join).is_some_and(|it| removals(all, (person, it)).next().is_none())
            && to_be_seen(all, person).all(|it| all.iter().any(|by| answers(all, by, person, it)))
    }

    pub fn counts(all: &[SignedUpdate], update: &Update) -> bool {
        let past = past(all, update);
        let is_in_turn = match update.action {
            Action::Remove { person, generation, .. } => {
                follows_premature_messages(&past, (person, generation))
            }
            _ => true,
        };
        is_in_turn && update.under.is_some_and(|join| is_live(&past, update.author, join))
    }

    pub fn standing(all: &[SignedUpdate]) -> Vec<PersonId> {
        let guests = all
            .iter()
            .flat_map(|join| join.invites().iter().map(|it| (it.profile.person, join.id())));
        let live = guests.filter(|&(person, join)| is_live(all, person, join));
        live.map(|(person, _)| person).collect::<BTreeSet<_>>().into_iter().collect()
    }
}

#[test]
fn any_updates_in_any_order_give_the_seats_that_the_written_rules_do() {
    check_written_rules(&[Cause::Unstated]);
}

#[test]
fn removals_that_have_to_be_seen_give_the_seats_that_the_written_rules_do() {
    let kept_out = check_written_rules(&[CAUSES[0], CAUSES[1], CAUSES[1], CAUSES[2]]);
    assert!(kept_out > 10, "{kept_out} were kept out");
}

/// Removals have these causes in turn. Returns how many people were kept out in the end.
fn check_written_rules(causes: &[Cause]) -> usize {
    let (cast, mut causes) = (Cast::new(6), causes.iter().cycle());
    let (mut refused, mut overturned, mut kept_out) = (0, 0, 0);
    for seed in 0..250 {
        let rng = &mut crate::entropy::Entropy::new([seed; 32]);
        let (mut held, mut ledger) = (vec![cast.founding.clone()], cast.ledger([]));
        for _ in 0..40 {
            let joins: Vec<_> = held.iter().filter(|it| !it.invites().is_empty()).collect();
            let under = *joins.choose(rng).unwrap();
            let guest = under.invites().choose(rng).unwrap().profile.person;
            let by = (0..6).position(|it| cast.id(it) == guest).filter(|_| rng.random_bool(0.9));
            let (by, whom) = (by.unwrap_or(rng.random_range(0..6)), rng.random_range(0..6));
            let generation = [0, 0, 0, 1, 1, 2][rng.random_range(0..6)];
            let action = if rng.random_bool(0.35) {
                cast.remove_for(whom, generation, *causes.next().unwrap())
            } else {
                let guests = [(whom, generation), ((whom + 1) % 6, 0)];
                Action::Join(guests.map(|(guest, it)| invite(&cast.people[guest], it)).into())
            };
            let count = rng.random_range(1..4);
            let update = cast.sign(by, under, &held.sample(rng, count).collect::<Vec<_>>(), action);
            if held.contains(&update) {
                continue;
            }
            let counts = reference::counts(&held, &update);
            assert_eq!(ledger.insert_all([&update]), counts, "seed {seed}");
            refused += usize::from(!counts);
            held.extend(counts.then_some(update));
        }
        overturned += ledger.seats().overturned.len();
        kept_out += (0..6).filter(|&it| ledger.seats().is_kept_out(cast.id(it))).count();
        assert_eq!(ledger.seats().standing(), reference::standing(&held), "seed {seed}");
        for update in &held {
            let heads: Vec<_> = update.predecessors().collect();
            let expected = reference::standing(&reference::past(&held, update));
            assert_eq!(ledger.standing_at(&heads), Some(expected), "seed {seed}");
        }
        let mut other = cast.ledger([]);
        while other.len() < held.len() {
            other.insert_all(held.choose(rng));
        }
        assert!(other.seats().all().eq(ledger.seats().all()), "seed {seed}");
        assert_eq!(other.digest(), ledger.digest());
    }
    assert!(refused > 500 && overturned > 500, "{refused} refused, {overturned} overturned");
    kept_out
}

#[test]
fn an_update_has_seen_only_its_own_side_of_a_fork_until_the_sides_meet() {
    let cast = Cast::new(1);
    let rename = |name: &str, after: &[&SignedUpdate]| {
        cast.sign(0, &cast.founding, after, Action::Rename(name.into()))
    };
    let (left, right) = (rename("left", &[]), rename("right", &[]));
    let further = rename("further right", &[&right]);
    let both = rename("both", &[&left, &further]);
    let ledger = cast.ledger([&left, &right, &further, &both]);

    let unseen = |by: &SignedUpdate| ledger.beyond(&[by.id()]).cloned().collect::<Vec<_>>();
    assert_eq!(unseen(&left), [right, further.clone(), both.clone()]);
    assert_eq!(unseen(&further), [left, both.clone()]);
    assert_eq!(unseen(&both), []);
}

#[test]
fn the_digest_tells_of_every_head() {
    let cast = Cast::new(1);
    let (mut ledger, mut digests) = (cast.ledger([]), std::collections::BTreeSet::new());
    for name in names(tuning::MOST_HEADS + 100) {
        ledger.insert_all([&cast.sign(0, &cast.founding, &[], name)]);
        assert!(digests.insert(ledger.digest()));
    }
}

/// Person 1 is removed, and then removes person 0, and has its guest 2 do so too. Person 3 is
/// invited before that removal, and person 4 after it.
#[test]
fn only_someone_whose_join_had_not_seen_a_removal_vouches_for_what_that_key_did_besides() {
    let cast = Cast::new(5);
    let early = cast.sign(0, &cast.founding, &[], cast.join(&[1, 3]));
    let removal = cast.sign(0, &cast.founding, &[&early], cast.remove_for(1, 0, Cause::Distrust));
    let late = cast.sign(0, &cast.founding, &[&removal], cast.join(&[4]));
    let revenge = cast.sign(1, &early, &[], cast.remove(0, 0));
    let puppet = cast.sign(1, &early, &[], cast.join(&[2]));
    let by_puppet = cast.sign(2, &puppet, &[], cast.remove(0, 0));

    for private in [vec![&revenge], vec![&puppet, &by_puppet]] {
        for (voucher, join, is_believed) in [(3, &early, true), (4, &late, false)] {
            let real = cast.ledger([&early, &removal, &late]);
            let mut theirs = real.clone();
            theirs.insert_all(private.iter().copied());
            let offered = (cast.id(voucher), whole(&theirs, Some(join)));
            theirs.insert_all([&cast.sign(voucher, join, &private, Action::Merge)]);
            let built_on = (cast.id(1), whole(&theirs, Some(&early)));
            for (peer, offer) in [offered, built_on] {
                let mut mine = real.clone();
                mine.take((cast.id(0), None), peer, &offer);
                assert_eq!(!mine.seats().stands(cast.id(0)), is_believed);
                assert_eq!(mine.holds(private[0].id()), is_believed);
            }
        }
    }
}

#[test]
fn pages_add_up_to_the_whole_offer_also_with_more_heads_than_can_be_named() {
    let cast = Cast::new(1);
    let forks = names(3 * tuning::MOST_HEADS).map(|it| cast.sign(0, &cast.founding, &[], it));
    let forks: Vec<_> = forks.collect();
    let (mut mine, theirs) = (cast.ledger(&forks[500..]), cast.ledger(&forks));

    let (offer, pages) = fetch(&mine, &theirs, 16_000);
    assert!((10..30).contains(&pages), "{pages} pages");
    mine.take((cast.id(0), None), cast.id(0), &offer);
    assert_eq!(mine.digest(), theirs.digest());
}

/// No page by itself has an update by anyone who stands in the reader's ledger.
#[test]
fn an_update_that_is_vouched_for_only_on_a_later_page_is_taken() {
    let cast = Cast::new(3);
    let join = cast.sign(0, &cast.founding, &[], cast.join(&[1, 2]));
    let removal = cast.sign(0, &cast.founding, &[&join], cast.remove(1, 0));
    let mut late = cast.chain(1, &join, names(20));
    late.push(cast.sign(2, &join, &[&late[19]], Action::Merge));
    let mut mine = cast.ledger([&join, &removal]);

    let (offer, pages) = fetch(&mine, &cast.ledger([&join].into_iter().chain(&late)), 1);
    mine.take((cast.id(0), None), cast.id(1), &offer);
    assert!(pages == 21 && mine.holds(late[20].id()));
}

#[test]
fn a_page_that_leaves_out_a_dropped_head_is_no_answer_unless_more_is_to_follow() {
    let cast = Cast::new(1);
    let [left, right] =
        [0, 1].map(|it| cast.sign(0, &cast.founding, &[], Action::Rename(format!("{it}"))));
    let add = |mine: &Ledger, heads| {
        let page = Offer { updates: vec![right.clone()], heads, seat: None, start: None };
        Gathering::default().add(mine, Instant::default(), (cast.id(0), &page), u64::MAX)
    };
    assert!(matches!(add(&cast.ledger([&left]), vec![left.id(), right.id()]), Gathered::Offer(_)));
    assert!(matches!(add(&cast.ledger([]), vec![left.id(), right.id()]), Gathered::Astray));
    assert!(matches!(add(&cast.ledger([]), Vec::new()), Gathered::More));
}

#[test]
fn a_peer_does_not_vouch_for_an_earlier_page_that_it_has_dropped_since() {
    let cast = Cast::new(1);
    let [dropped, kept] =
        [0, 1].map(|it| cast.sign(0, &cast.founding, &[], Action::Rename(format!("{it}"))));
    let (mine, mut gathering) = (cast.ledger([]), Gathering::default());
    let mut add = |update: &SignedUpdate, heads| {
        let page = Offer { updates: vec![update.clone()], heads, seat: None, start: None };
        gathering.add(&mine, Instant::default(), (cast.id(0), &page), u64::MAX)
    };
    add(&dropped, Vec::new());
    assert!(matches!(add(&kept, vec![kept.id()]), Gathered::Offer(it) if it.updates == [kept]));
}

#[test]
fn pages_without_end_from_many_peers_stay_within_their_room() {
    let (cast, room) = (Cast::new(1), 50_000);
    let (mine, mut gathering) = (cast.ledger([]), Gathering::default());
    for update in cast.chain(0, &cast.founding, names(200)) {
        let page = Offer { updates: vec![update], heads: Vec::new(), seat: None, start: None };
        for peer in 0..3 {
            gathering.add(&mine, Instant::default(), (PersonId([peer; 32]), &page), room);
            assert!(gathering.weight() <= room);
        }
    }
}

#[test]
fn the_work_on_an_update_does_not_grow_with_the_history_before_it() {
    let cast = Cast::new(2);
    let turn = |it: u32| match it % 2 {
        0 => Action::Join(vec![invite(&cast.people[1], it / 2)]),
        _ => cast.remove(1, it / 2),
    };
    let mut ledger = cast.ledger([]);
    for update in cast.chain(0, &cast.founding, (0..2000).map(turn)) {
        let (began, heads) = (ledger.graph().meter.read(), vec![update.id()]);
        let offer = Offer { updates: vec![update], heads, seat: None, start: None };
        assert!(ledger.take((cast.id(0), None), cast.id(0), &offer).is_none());
        assert!(ledger.graph().meter.read() - began < 1000);
    }
    assert_eq!(ledger.seats().next_generation(cast.id(1)), 1000);
}

/// Each of the removals has to be held against all of the joins, whose forks make every walk long.
#[test]
fn an_offer_that_is_made_to_be_costly_is_cut_short_and_weighs_what_it_cost() {
    let cast = Cast::new(3);
    let join = cast.sign(0, &cast.founding, &[], cast.join(&[1, 2]));
    let mut updates = vec![cast.sign(0, &cast.founding, &[&join], Action::Merge)];
    let first = cast.chain(1, &join, (0..500).map(|_| cast.join(&[0])));
    let tangle = names(500).map(|it| cast.sign(1, &join, &first.iter().collect::<Vec<_>>(), it));
    let tangle: Vec<_> = tangle.collect();
    let knot = cast.sign(1, &join, &tangle.iter().collect::<Vec<_>>(), Action::Merge);
    updates.extend(first.into_iter().chain(tangle).chain([knot]));
    let mut ledger = cast.ledger([&join].into_iter().chain(&updates));
    let mut removals = vec![cast.sign(2, &join, &[&updates[updates.len() - 1]], cast.remove(1, 0))];
    for at in 0..999 {
        removals.push(cast.sign(2, &join, &[&removals[at]], cast.remove(1, 0)));
    }

    let (began, weight) = (ledger.graph().meter.read(), ledger.weight());
    let offer =
        Offer { heads: vec![removals[999].id()], updates: removals, seat: None, start: None };
    ledger.take((cast.id(2), None), cast.id(2), &offer);
    let steps = ledger.graph().meter.read() - began;
    assert!(steps < 3 * tuning::STEPS_PER_OFFER);
    assert!(ledger.holds(offer.updates[0].id()) && !ledger.holds_all(&offer.heads));
    assert!((ledger.weight() - weight) * tuning::STEPS_PER_WEIGHT > steps * 9 / 10);
}

#[test]
fn one_peer_goes_on_where_another_left_off_and_offers_nothing_that_only_the_other_holds() {
    let cast = Cast::new(1);
    let shared = cast.chain(0, &cast.founding, names(10));
    let private = cast.sign(0, &cast.founding, &[], Action::Merge);
    let (first, second) =
        (cast.ledger([&private].into_iter().chain(&shared)), cast.ledger(&shared));
    let (mine, mut gathering) = (cast.ledger([]), Gathering::default());
    let mut ask = |peer: u8, theirs: &Ledger| {
        let peer = PersonId([peer; 32]);
        let page = theirs.page(&gathering.bookmark(&mine, peer), None, 0);
        gathering.add(&mine, Instant::default(), (peer, &page), u64::MAX)
    };
    (0..10).for_each(|_| assert!(matches!(ask(1, &first), Gathered::More)));
    assert!(matches!(ask(2, &second), Gathered::Offer(it) if it.updates == shared));
}

#[test]
fn offers_that_each_take_a_rebuilding_of_the_ledger_are_soon_put_off() {
    let (cast, start) = (Cast::new(3), Instant::default());
    let join = cast.sign(0, &cast.founding, &[], cast.join(&[1]));
    let history = cast.chain(1, &join, names(3000));
    let ledger = cast.ledger([&join].into_iter().chain(&history));
    let records = &mut Records::new(Box::new(crate::disk::tests::Rows::default()), 0);
    let (me, stranger) = (cast.id(0), cast.id(2));
    let mut book = book::LedgerStore::load(ledger.group(), cast.id(0), records);
    book.take(records, start, me, stranger, &whole(&ledger, None));

    let offer =
        Offer { updates: Vec::new(), heads: vec![history[2990].id()], seat: None, start: None };
    let rebuilt = (0..200).filter(|_| book.theirs(start, me, &offer).is_some()).count();
    assert!((10..100).contains(&rebuilt), "{rebuilt}");
    // That holds up no member's update, and passes.
    let removal = cast.sign(1, &join, &[&history[2999]], cast.remove(1, 0));
    let pushed =
        Offer { heads: vec![removal.id()], updates: vec![removal], seat: None, start: None };
    assert_eq!(book.take(records, start, me, cast.id(1), &pushed).len(), 1);
    assert!(book.theirs(start + std::time::Duration::from_secs(1), me, &offer).is_some());
}

#[test]
fn chores_and_the_offers_of_those_without_a_seat_do_not_use_up_each_others_work() {
    let (cast, now) = (Cast::new(3), Instant::default());
    let join = cast.sign(0, &cast.founding, &[], cast.join(&[1]));
    let history = cast.chain(1, &join, names(1000));
    let ledger = cast.ledger([&join].into_iter().chain(&history));
    let records = &mut Records::new(Box::new(crate::disk::tests::Rows::default()), 0);
    let (me, stranger) = (cast.id(0), cast.id(2));
    let mut book = book::LedgerStore::load(ledger.group(), cast.id(0), records);
    book.take(records, now, me, stranger, &whole(&ledger, None));

    let offer = Offer { heads: vec![history[990].id()], ..Offer::default() };
    while book.theirs(now, me, &offer).is_some() {}
    let steps = book.steps();
    book.next_chore(now, me);
    assert!(book.puts_off(now, me, stranger) && book.steps() > steps, "the chores have to wait");
}
