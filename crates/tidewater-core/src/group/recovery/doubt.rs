//! What a node owes a group once it knows that it has lost part of its memory of it.
//!
//! It may have applied a removal that is now on one other disk alone. A member who is slow, paused or
//! cut off looks just like one who is dead, so nothing but a member's own answer, or the user's word,
//! accounts for it: no failure detector, survey, pool or limit of time. Nor does its removal, which
//! may be the work of the very person whose removal it witnessed.
//!
//! The answers do not come all at once. Between two of them a removal may pass to someone who has been
//! heard, from someone who then loses it. One who drops it says so in its answer. One who loses its
//! disk is in doubt itself, and one who dies is passed over. So whoever was asked before that
//! is heard once more.
//!
//! A summary has only the IDs of those who have left. Each of them is *hidden*, and waited for, until the
//! [past](crate::ledger::backfill) has come and shows who they are, and whether they can be a witness.
//!
//! The doubt is on the disk until it is settled, so a further restart does not end it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::reminders;
use crate::{
    api::MAX_MEMBERS,
    context::Context,
    epochs::Keys,
    group::reports::Reports,
    ids::{GroupId, PersonId},
    ledger::{Ledger, LedgerDigest, book::LedgerStore, update::Update},
    records::{Key, Records, Table},
    time::Instant,
    tuning,
};

/// Seats, by person and generation.
type Seats = BTreeSet<(PersonId, u32)>;

/// What the disk has of a doubt.
#[derive(Default, Serialize, Deserialize)]
pub struct Row {
    /// Whether the group was fetched, and not found on the disk.
    is_fetched: bool,
    /// Whether this disk has refreshed its leaf, so that a later leaf is no sign of an earlier life.
    has_refreshed: bool,
    /// While this node may be a newcomer after all: how many of its seats are known to be this disk's.
    seats_of_this_disk: Option<u32>,
    /// The seats that an earlier life is known to have seen end.
    long_ended: Seats,
    /// The depth before which the past has yet to be searched for witnesses, or 0.
    unsearched: u32,
    /// The members of a ledger that this node has given up for another, who have no seat in that.
    left_behind: BTreeSet<PersonId>,
    /// Those whom the user will not wait for.
    passed_over: BTreeSet<PersonId>,
}

/// One group's doubt.
pub struct Doubt {
    group: GroupId,
    row: Row,
    /// When each was first asked the present question. No answer to it is older than that.
    asked: BTreeMap<PersonId, Instant>,
    /// Those who have answered, and whose ledgers are here, each with when it had been asked.
    heard: BTreeMap<PersonId, Instant>,
    /// The rest, and the ledger by which that was worked out.
    owed: Vec<PersonId>,
    ledger: Option<LedgerDigest>,
    /// Those among them who are hidden. They stand for any more that there may be.
    hidden: BTreeSet<PersonId>,
    /// Where the history on the disk began when it was last searched.
    searched_from: Option<u32>,
    /// Those who have answered that they are in doubt too.
    fellows: BTreeSet<PersonId>,
    /// An answer from before then may be older than a removal that its bootstrap peer alone now holds.
    outdated_until: Option<Instant>,
}

impl Doubt {
    pub fn load(group: GroupId, records: &Records) -> Option<Doubt> {
        records.get(&key(group)).map(|row| Doubt::new(group, row))
    }

    /// The disk is a copy, and may be older than one that this node has run on.
    pub fn of_copy(records: &mut Records, book: &LedgerStore) -> Doubt {
        Doubt::begin(
            records,
            book.group(),
            Row { long_ended: ended(book).collect(), ..Row::default() },
        )
    }

    /// The disk has been found to be an image. What its ledger has taken since the start is no memory.
    pub fn of_image(cx: &mut Context, book: &LedgerStore) -> Doubt {
        let row = Row { long_ended: seen_to_end(book, cx.me), ..Row::default() };
        Doubt::begin(&mut cx.records, book.group(), row)
    }

    /// The group has just been fetched, by a newcomer or by a node that has forgotten it.
    pub fn of_fetched(cx: &mut Context, keys: &Keys) -> Doubt {
        let long_ended = seen_to_end(&keys.book, cx.me);
        let seats_of_this_disk = (!was_deleted(&cx.records, keys.book.group())).then_some(0);
        let unsearched = unseen_before(&keys.book, cx.me);
        let row =
            Row { is_fetched: true, seats_of_this_disk, long_ended, unsearched, ..Row::default() };
        let mut doubt = Doubt::begin(&mut cx.records, keys.book.group(), row);
        doubt.review(cx, keys);
        doubt
    }

    fn begin(records: &mut Records, group: GroupId, mut row: Row) -> Doubt {
        // A disk that was in doubt already has not seen the later seats end by its own right.
        if let Some(Row { long_ended, unsearched, left_behind, .. }) = records.get(&key(group)) {
            let unsearched = unsearched.max(row.unsearched);
            row = Row { long_ended, unsearched, left_behind, ..row };
        }
        records.put(&key(group), &row);
        Doubt::new(group, row)
    }

    fn new(group: GroupId, row: Row) -> Doubt {
        let (asked, heard, owed, ledger, hidden, searched_from, fellows) = Default::default();
        let outdated_until = None;
        Doubt {
            group,
            row,
            asked,
            heard,
            owed,
            ledger,
            hidden,
            searched_from,
            fellows,
            outdated_until,
        }
    }

    /// It is settled.
    pub fn end(self, cx: &mut Context, book: &mut LedgerStore) {
        cx.records.delete(&key(self.group));
        book.keep_awaited(&mut cx.records, cx.me, BTreeSet::new());
        if self.is_real() {
            book.ask_about_recalled(&mut cx.records, cx.me);
        }
        if self.is_real() && self.row.passed_over.is_empty() {
            reminders::note_all_back(cx, book);
        } else if self.is_real() {
            let unheard = self.row.passed_over.iter().copied();
            crate::messages::repeats::note_unheard(&mut cx.records, self.group, unheard);
        }
    }

    /// Whether this node has lost anything, as a newcomer has not.
    pub fn is_real(&self) -> bool {
        self.row.seats_of_this_disk.is_none()
    }

    /// Looks for signs of an earlier life, while this node may be a newcomer: an invitation by another
    /// card, a leaf that it did not make, or a seat whose invitation a summary hides. A disk that knows
    /// of a lost life needs no sign: that life may have been invited on the other side of a split.
    pub fn review(&mut self, cx: &mut Context, Keys { book, leaves, .. }: &Keys) {
        let Some(known) = self.row.seats_of_this_disk else { return };
        let seats = book.seats().get(cx.me).map_or(0, |seat| seat.generation.saturating_add(1));
        let mut own = book.named().filter(|profile| profile.person == cx.me);
        let has_lived = own.any(|profile| profile.card != cx.own.profile().card)
            || !self.row.has_refreshed
                && leaves.get(cx.me).is_some_and(|leaf| (leaf.serial, leaf.revision) != (0, 0));
        let may_have_lived =
            cx.lives.has_lost_one() || seats > known + 1 && !book.begins_at_founding();
        if has_lived && !cx.lives.has_lost_one() {
            cx.lives.note_loss(&mut cx.records, cx.unix_s);
        }
        self.row.seats_of_this_disk = (!has_lived && !may_have_lived).then_some(known.max(seats));
        if self.row.seats_of_this_disk != Some(known) {
            cx.records.put(&key(self.group), &self.row);
        }
    }

    /// Whether the group was fetched, and not found on the disk.
    pub fn is_fetched(&self) -> bool {
        self.row.is_fetched
    }

    pub fn on_refreshed(&mut self, records: &mut Records) {
        self.row.has_refreshed = true;
        records.put(&key(self.group), &self.row);
    }

    /// These people are owed a hearing, though the ledger may no longer name them.
    pub fn await_too(&mut self, records: &mut Records, people: &[PersonId]) {
        let room = MAX_MEMBERS.saturating_sub(self.row.left_behind.len());
        self.row.left_behind.extend(people.iter().take(room));
        records.put(&key(self.group), &self.row);
        self.heard.retain(|it, _| !people.contains(it));
    }

    /// Whether this person stood only in a ledger that this node has given up.
    pub fn has_left_behind(&self, person: PersonId) -> bool {
        self.row.left_behind.contains(&person)
    }

    /// This node has taken a ledger that is apart from its last, and so has missed what led up to it.
    pub fn on_started_over(&mut self, records: &mut Records, book: &LedgerStore) {
        (self.row.unsearched, self.searched_from) = (book.first_depth(), None);
        records.put(&key(self.group), &self.row);
    }

    /// This person is being asked.
    pub fn on_asked(&mut self, now: Instant, person: PersonId) {
        self.asked.entry(person).or_insert(now);
    }

    /// Whether they have been asked the present question.
    pub fn has_asked(&self, person: PersonId) -> bool {
        self.asked.contains_key(&person)
    }

    /// This person has answered, and all that may be taken of their ledger is here.
    pub fn on_heard(&mut self, person: PersonId) {
        self.heard.insert(person, self.asked.get(&person).copied().unwrap_or_default());
        self.ledger.take_if(|_| self.hidden.remove(&person));
        self.owed.retain(|&it| it != person);
    }

    /// This person's answer says that it has lost its memory too. Whatever it had passed on had arrived by then.
    pub fn on_fellow(&mut self, person: PersonId, silent_since: Instant) {
        if self.awaits(person) && self.fellows.insert(person) {
            self.outdated_until = self.outdated_until.max(Some(silent_since));
        }
    }

    /// Once everyone has been heard, strikes out the answers that are outdated, and gives those who
    /// must now be asked a new question.
    pub fn begin_another_round(&mut self) -> Vec<PersonId> {
        let is_only_a_fellow = self.heard.len() == 1 && self.row.passed_over.is_empty();
        let is_due = |_: &mut Instant| self.owed.is_empty() && !is_only_a_fellow;
        let Some(until) = self.outdated_until.take_if(is_due) else { return Vec::new() };
        let outdated =
            Vec::from_iter(self.heard.extract_if(.., |_, at| *at <= until).map(|it| it.0));
        if !outdated.is_empty() {
            (self.asked, self.ledger) = Default::default();
        }
        outdated
    }

    /// The answers so far count no more.
    pub fn forget_answers(&mut self) {
        (self.heard, self.ledger, self.outdated_until) = Default::default();
    }

    /// The user will not wait for this person.
    pub fn pass_over(&mut self, records: &mut Records, now: Instant, person: PersonId) {
        if self.awaits(person) && !self.heard.is_empty() {
            self.outdated_until = Some(now);
        }
        self.row.passed_over.insert(person);
        if self.hidden.remove(&person) && self.hidden.is_empty() {
            self.row.unsearched = 0;
        }
        self.owed.retain(|&it| it != person);
        records.put(&key(self.group), &self.row);
        records.sync_soon();
    }

    pub fn passed_over(&self) -> &BTreeSet<PersonId> {
        &self.row.passed_over
    }

    /// Whether this person is still owed a hearing.
    pub fn awaits(&self, person: PersonId) -> bool {
        self.owed.contains(&person)
    }

    /// The seats that have ended, but for those which this very disk had seen end before it was put back.
    pub fn lately_ended(&self, book: &LedgerStore) -> impl Iterator<Item = (PersonId, u32)> {
        ended(book).filter(|seat| self.row.is_fetched || !self.row.long_ended.contains(seat))
    }

    /// All who are owed a hearing, unless this node is a newcomer.
    pub fn owed(&self) -> Option<&[PersonId]> {
        self.is_real().then_some(&self.owed)
    }

    /// Works that out anew if the ledger or its past has changed, and says whether anyone has been added.
    pub fn follow(&mut self, cx: &mut Context, book: &mut LedgerStore, reports: &Reports) -> bool {
        if !self.is_real() {
            return false;
        }
        if self.row.unsearched > 0
            && self.searched_from.replace(book.origin()) != Some(book.origin())
        {
            while self.search(cx, book, reports).is_some() {}
            cx.records.put(&key(self.group), &self.row);
            self.ledger = None;
        }
        if self.ledger.replace(book.digest()) == Some(book.digest()) {
            return false;
        }
        let lately = ended(book).filter(|&seat| self.may_be_witness(cx, book, reports, seat));
        let mut lately = Vec::from_iter(lately.map(|(person, _)| person));
        let Row { unsearched, left_behind, passed_over, .. } = &self.row;
        let is_owed = |it: &PersonId| {
            *it != cx.me && !self.heard.contains_key(it) && !passed_over.contains(it)
        };
        let most = if *unsearched > 0 { tuning::MOST_HIDDEN_NAMED } else { 0 };
        let hidden = book.summarised().filter(|it| !book.people().contains_key(it));
        self.hidden = hidden.filter(is_owed).take(most).collect();
        let all = book.seats().standing().iter().chain(&lately).chain(&self.hidden);
        let all: BTreeSet<_> = all.chain(left_behind).copied().collect();
        let owed = all.into_iter().filter(is_owed).collect();
        lately.sort_by_key(|it| !is_owed(it));
        lately.truncate(tuning::MOST_FORMERS_AWAITED);
        book.keep_awaited(&mut cx.records, cx.me, lately.into_iter().collect());
        let before = BTreeSet::from_iter(std::mem::replace(&mut self.owed, owed));
        self.owed.iter().any(|it| !before.contains(it))
    }

    /// Finds the witnesses in one more stretch of the past, if that has come and there is room for them.
    fn search(
        &mut self,
        cx: &mut Context,
        book: &mut LedgerStore,
        reports: &Reports,
    ) -> Option<()> {
        let stretch = book.stretch(&cx.records, self.row.unsearched)?;
        let is_found = |person: PersonId| {
            let seat = book.seats().get(person).map(|seat| (person, seat.generation));
            !book.people().contains_key(&person)
                && seat.is_some_and(|seat| {
                    !was_seen_to_end(&stretch, cx.me, seat)
                        && self.may_be_witness(cx, book, reports, seat)
                })
        };
        let found = BTreeMap::from_iter(stretch.seats().all().filter(|it| is_found(it.0)));
        (ended(book).count() + found.len() <= tuning::MOST_FORMERS_AWAITED).then_some(())?;
        book.unearth(&mut cx.records, &stretch, &found);
        self.row.unsearched = unseen_before(&stretch, cx.me);
        Some(())
    }

    /// Whether someone who has lost this seat may hold a removal that this node has forgotten.
    ///
    /// Whoever has left said all that they knew in doing so, and whomever an earlier life removed was
    /// told nothing by it afterwards, unless that life was itself still waiting for them.
    fn may_be_witness(
        &self,
        cx: &Context,
        book: &LedgerStore,
        reports: &Reports,
        seat @ (person, generation): (PersonId, u32),
    ) -> bool {
        let is_of_earlier_life =
            |it: &Update| it.shows_all_of(cx.me) && !reports.has_removed(person);
        !self.row.long_ended.contains(&seat)
            && !book.is_revoked(person)
            && !(book.all_removals(&cx.records, person, generation))
                .any(|it| it.author == person || is_of_earlier_life(&it))
    }
}

/// Whether the user has ever deleted this group, and with it all memory of it.
pub fn was_deleted(records: &Records, group: GroupId) -> bool {
    records.has(&Key::own(Table::Dismissed).and(group.0))
}

fn ended(book: &LedgerStore) -> impl Iterator<Item = (PersonId, u32)> {
    let out = book.people().iter().filter(|&(&person, _)| !book.seats().stands(person));
    out.map(|(&person, seat)| (person, seat.generation))
}

/// The seats whose removal an update of this node's own has followed.
fn seen_to_end(book: &LedgerStore, me: PersonId) -> Seats {
    ended(book).filter(|&seat| was_seen_to_end(book, me, seat)).collect()
}

fn was_seen_to_end(ledger: &Ledger, me: PersonId, (person, generation): (PersonId, u32)) -> bool {
    ledger.removals(person, generation).any(|it| ledger.is_followed_by(it.id(), me))
}

/// The depth of the summary that a ledger begins with, unless an update of this node's own follows that.
fn unseen_before(ledger: &Ledger, me: PersonId) -> u32 {
    if ledger.updates().any(|it| it.shows_all_of(me)) { 0 } else { ledger.first_depth() }
}

fn key(group: GroupId) -> Key {
    Key::of(Table::Doubt, group)
}
