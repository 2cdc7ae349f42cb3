//! Messages that are marked `after_removal` only for lack of a member's word.
//!
//! They came from a leaver, or from someone else who could not say that they were in time. So they are
//! asked for again, of a few members in each run, as if this node lacked them. One that comes with that
//! word is judged as it would have been had that member brought it first. A node that is back asks
//! likewise about the last that it wrote in its earlier seat.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    afterwords, archive,
    inbox::{Desk, Letter},
    marked,
    sealed::{Body, Envelope, Sealed},
    search,
    twins::Place,
};
use crate::{
    api::{Happening, Pick, SeatState},
    epochs::{header::EpochTag, keyring},
    ids::{GroupId, PersonId, UpdateId},
    ledger::book::{Book, Word},
    records::{Key, Records, Table},
    tuning,
};

/// The cursor of a message's event, and the generation of the seat that it was written in.
type Row = (u64, u32);
/// The rows of this node's own, which have no marked event: one that still counts here, and one that does not.
const OWN: Row = (0, 0);
const LOST: Row = (0, 1);

/// A seat, and an update that has ended it.
pub type Removal = (PersonId, u32, UpdateId);

/// Those of one group.
pub struct Appeals {
    group: GroupId,
    may_have_any: bool,
    /// The members who have been asked about the first since the last was noted, and about them all.
    begun: BTreeSet<PersonId>,
    heard: BTreeSet<PersonId>,
    /// Those of them who could read any.
    answered: BTreeSet<PersonId>,
    /// The last member to give one with a word that was not enough. Nobody else in reach may have it.
    pub giver: Option<PersonId>,
    /// Whether one has been noted since this was last taken.
    pub has_new: bool,
    /// What others have asked by mail in this run, the latest first. Each letter of theirs asks again.
    pub mailed: Vec<(Vec<Place>, Vec<Removal>)>,
}

impl Appeals {
    pub fn load(group: GroupId, records: &Records) -> Appeals {
        let may_have_any = !records.scan::<Row>(&all_key(group), 1).is_empty();
        Appeals {
            group,
            may_have_any,
            begun: BTreeSet::new(),
            heard: BTreeSet::new(),
            answered: BTreeSet::new(),
            giver: None,
            has_new: false,
            mailed: Vec::new(),
        }
    }

    /// The last event has brought one.
    pub fn note(&mut self, records: &mut Records, Letter { sealed, .. }: &Letter) {
        self.add(
            records,
            sealed.envelope.place(),
            (records.last_cursor(), sealed.envelope.generation),
        );
    }

    /// Takes in one of this node's own, if it changes the present, and the end of an earlier seat had not seen it.
    pub fn note_own(&mut self, records: &mut Records, book: &Book, letter: &Letter) {
        let (me, envelope) = (letter.sender(), &letter.sealed.envelope);
        let changes_present = |body: &Body| {
            let it = body.clone().into_message(self.group, me, envelope.number);
            it.changes_map() || it.revision().is_some() || it.pin().is_some()
        };
        if book.seats().get(me).is_some_and(|it| envelope.generation < it.generation)
            && letter.body.as_ref().is_some_and(changes_present)
            && book.is_after_removal(
                records,
                (me, envelope.generation, envelope.number),
                (Word::None, &[]),
            )
            && !records.has(&key(self.group, envelope.place()))
        {
            self.add(records, envelope.place(), OWN);
        }
    }

    fn add(&mut self, records: &mut Records, place: Place, row: Row) {
        records.put(&key(self.group, place), &row);
        (self.may_have_any, self.has_new) = (true, true);
        (self.begun, self.heard, self.answered) = Default::default();
    }

    /// How many readers have said all that they know.
    pub fn answers(&self) -> usize {
        self.answered.intersection(&self.heard).count()
    }

    /// Whether to ask this member.
    pub fn awaits(&self, member: PersonId) -> bool {
        self.may_have_any
            && self.answers() < tuning::MOST_APPEALED_TO
            && !self.heard.contains(&member)
    }

    /// Has a member who has named some messages asked again, however many have been, if any of those is one. Says whether.
    pub fn reopen(&mut self, records: &Records, member: PersonId, named: &BTreeSet<Place>) -> bool {
        let has_any =
            self.may_have_any && named.iter().any(|&it| records.has(&key(self.group, it)));
        if has_any {
            self.begun.remove(&member);
            self.heard.remove(&member);
            while !self.awaits(member) && self.answered.pop_first().is_some() {}
        }
        has_any
    }

    /// Clears what the end of its sender's seat had seen, if no member is left who could say that it was in time.
    ///
    /// A tampered leaver can name numbers that it has yet to use. So while other readers are members, all must have been
    /// asked, another must have gone, and it must have come here along with word of that end.
    pub fn clear_unwitnessed(&self, desk: &mut Desk, me: PersonId) -> Vec<Place> {
        let (mut after, mut cleared, mut ended) = (None, Vec::new(), BTreeMap::new());
        while self.may_have_any
            && let page = self.page(desk.records, after)
            && let Some(&last) = page.last()
        {
            after = Some(last);
            let Some((epoch, _)) = keyring::load(desk.records, self.group, last.0) else {
                continue;
            };
            let others = epoch.roster.iter().copied().filter(|&it| it != me);
            let (members, gone): (Vec<_>, Vec<_>) =
                others.partition(|&it| desk.keys.book.seats().stands(it));
            for place in page {
                let sender = epoch.roster[usize::from(place.1)];
                let witnesses = || members.iter().filter(|&&it| it != sender);
                let mut came_with_end = || {
                    let (cursor, _): Row = desk.records.get(&key(self.group, place))?;
                    let came_at = desk.records.logged_at(cursor)?.0?;
                    let end = ended
                        .entry(sender)
                        .or_insert_with(|| unseated_at(desk.records, self.group, sender));
                    Some(came_at <= (*end)? + tuning::GATHERING_LIMIT.as_secs())
                };
                let is_due = witnesses().next().is_none()
                    || witnesses().all(|it| self.heard.contains(it))
                        && gone.iter().any(|&it| it != sender)
                        && came_with_end() == Some(true);
                if is_due && sender != me && !desk.keys.book.is_distrusted(sender) {
                    cleared.extend(uphold(desk, place, Word::Impossible).map(|()| place));
                }
            }
        }
        cleared
    }

    /// This member is asked from the first on.
    pub fn on_begun(&mut self, member: PersonId) {
        self.begun.insert(member);
    }

    /// There is no more to ask this member.
    pub fn on_heard(&mut self, records: &Records, member: PersonId) {
        self.heard.extend(self.begun.take(&member));
        self.may_have_any = !records.scan::<Row>(&all_key(self.group), 1).is_empty();
    }

    /// The next few after a place, all of one shelf.
    pub fn page(&self, records: &Records, after: Option<Place>) -> Vec<Place> {
        let all = all_key(self.group);
        let first = after.map_or(all.clone(), |it| key(self.group, it).past());
        let rows = records.scan_named::<Row>(&all, &first, tuning::RECENT_MESSAGES);
        let mut page = Vec::from_iter(rows.filter_map(|(name, _)| archive::place_of(&name)));
        let shelf = page.first().map(|it| it.0);
        page.retain(|it| Some(it.0) == shelf);
        page
    }

    /// Takes in a member's copies. One with the word of another than its sender is unmarked. One of this node's own that
    /// comes without, and that its remover had missed, stops counting here until it comes with that.
    /// Returns those that have lost the mark.
    pub fn on_copies(
        &mut self,
        desk: &mut Desk,
        me: PersonId,
        giver: PersonId,
        copies: &[Sealed],
    ) -> Vec<Place> {
        self.answered.insert(giver);
        let (mut cleared, mut lost) = (Vec::new(), Vec::new());
        for copy in copies {
            let place = copy.envelope.place();
            let letter = desk.records.has(&key(self.group, place)).then(|| desk.fetch(place));
            let Some(letter) = letter.flatten() else { continue };
            if letter.sealed.ciphertext() != copy.ciphertext() || letter.sender() == giver {
                continue;
            }
            if letter.sender() != me {
                let is_cleared = copy.is_in_time && uphold(desk, place, Word::Aware).is_some();
                cleared.extend(is_cleared.then_some(place));
            } else if let Some((_, message)) = archive::message_at(desk.records, self.group, place)
            {
                if copy.is_in_time {
                    forget(desk.records, self.group, place);
                    super::heed(desk.records, self.group, &message, place);
                } else if !is_lost(desk.records, self.group, place)
                    && was_missed_by_remover(desk.records, &desk.keys.book, &letter)
                {
                    desk.records.put::<Row>(&key(self.group, place), &LOST);
                    lost.push((place, message));
                }
            }
        }
        afterwords::undo(desk.records, &desk.keys.book, me, &lost);
        cleared
    }
}

/// Whether one of a message's readers has ended its sender's seat without having seen it. A later joiner sees none
/// of the past, so its removal is no sign that anything was late.
fn was_missed_by_remover(records: &Records, book: &Book, letter: &Letter) -> bool {
    let Envelope { generation, number, .. } = letter.sealed.envelope;
    book.all_removals(records, letter.sender(), generation)
        .any(|it| letter.known.epoch.roster.contains(&it.author) && !it.has_seen(number))
}

/// When this node last heard that someone's seat had ended.
fn unseated_at(records: &mut Records, group: GroupId, person: PersonId) -> Option<u64> {
    let (mut at, since) = (None, records.unix_s?.saturating_sub(tuning::UNWITNESSED_SPAN_S));
    search::visit(records, group, Pick::Period(since..u64::MAX), |_, event| {
        let Happening::Seat(it) = &event.what else { return None };
        (it.person == person && it.state != SeatState::Standing).then(|| at = event.at_unix_s)
    });
    at
}

/// Takes the mark off one, if this word is enough.
pub(super) fn uphold(desk: &mut Desk, place: Place, word: Word) -> Option<()> {
    let group = desk.keys.book.group();
    let (cursor, generation): Row = desk.records.get(&key(group, place))?;
    let mut letter = desk.fetch(place)?;
    let (sender, word) = (letter.sender(), (word, &letter.known.epoch.roster[..]));
    marked::judge(desk.records, &desk.keys.book, (sender, generation), word, cursor)?;
    marked::forget(desk.records, group, (sender, place.0), cursor);
    // One that was offered ahead has yet to be shown, and others may fetch it from here.
    letter.sealed.is_in_time = true;
    desk.archive.rewrite(desk.records, &letter);
    Some(())
}

/// The dated removals of a page's senders, of which a member has to know before it answers.
pub fn removals(records: &Records, book: &Book, page: &[Place]) -> Vec<Removal> {
    let Some((epoch, key)) = page.first().and_then(|it| keyring::load(records, book.group(), it.0))
    else {
        return Vec::new();
    };
    let mut all = BTreeSet::new();
    for sealed in
        page.iter().filter_map(|&it| archive::first_to_come(records, book.group(), it, Some(&key)))
    {
        let Envelope { sender, generation, number, .. } = sealed.envelope;
        let person = epoch.roster[usize::from(sender)];
        let generation = book.seats().get(person).map_or(0, |it| it.generation.min(generation));
        let removals = book.all_removals(records, person, generation);
        let dated = removals.filter(|it| it.trusts_until().is_some() && it.suspects(number));
        all.extend(dated.map(|it| (person, generation, it.id())).take(tuning::RECENT_MESSAGES));
    }
    all.into_iter().take(tuning::RECENT_MESSAGES).collect()
}

/// Whether one of this node's own has stopped counting.
pub(super) fn is_lost(records: &Records, group: GroupId, place: Place) -> bool {
    records.get(&key(group, place)) == Some(LOST)
}

/// A message has lost its mark.
pub(super) fn forget(records: &mut Records, group: GroupId, place: Place) {
    records.delete(&key(group, place));
}

/// A shelf has expired.
pub(super) fn forget_shelf(records: &mut Records, group: GroupId, epoch: EpochTag) {
    let shelf = all_key(group).and(epoch.key());
    if !records.scan::<Row>(&shelf, 1).is_empty() {
        records.erase_all(&shelf);
    }
}

fn all_key(group: GroupId) -> Key {
    Key::of(Table::Marked, group).and("appeal")
}

pub(super) fn key(group: GroupId, place: Place) -> Key {
    archive::name_under(all_key(group), place)
}
