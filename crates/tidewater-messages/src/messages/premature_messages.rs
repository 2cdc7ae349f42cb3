//! Members' messages that have come ahead of their epochs' ledgers.
//!
//! Whomever such an epoch leaves out, its sender may have removed, and the user may be about to answer. So
//! nothing is sealed for them until that ledger has come. But it also leaves out the joiners of whom its
//! sender has not heard, so that wait is short, and comes out of one ration of time.
//!
//! It is otherwise if that ledger is known to have had their seat. They have then been *put out*, and the wait
//! ends only with the ledger or with the user's word, across restarts too.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};

use super::inbox::Inbox;
use crate::{
    epochs::{Keys, header::Epoch, keyring},
    ids::{GroupId, Number, PersonId, UpdateId},
    ledger::book::LedgerStore,
    records::{Key, Records, Table},
    time::{Instant, earliest},
    tuning,
};

/// Those of one group. In steady chat there are none.
#[derive(Default)]
pub struct PrematureMessages {
    /// The first under each of the latest such ledgers.
    all: VecDeque<PrematureMessage>,
    /// Nobody is in two of them.
    omissions: Vec<Omission>,
    /// How much of the ration was in use at the last poll, and when that was.
    spent: (Duration, Instant),
    is_spending: bool,
    /// Since when the head has listed someone who is put out, and about whom the user has not been asked.
    exposed_at: Option<Instant>,
}

struct PrematureMessage {
    sender: PersonId,
    epoch: Arc<Epoch>,
    /// The members whose messages under that ledger have been looked into.
    examined: BTreeSet<PersonId>,
    /// Whether it has been waited for in vain.
    has_lapsed: bool,
}

/// The people who are put out in one member's ledger, which has yet to come.
#[derive(Serialize, Deserialize)]
pub struct Omission {
    member: PersonId,
    /// The author and height of the epoch that has shown it, and the number of the message.
    shown_by: (PersonId, u64, Number),
    heads: Vec<UpdateId>,
    /// Each with the generation of their seat here.
    seats: Vec<(PersonId, u32)>,
    is_asked: bool,
}

impl PrematureMessages {
    /// Reads what is noted for the group from the disk.
    pub fn load(group: GroupId, records: &Records) -> PrematureMessages {
        let omissions = records.get(&Key::of(Table::Omissions, group)).unwrap_or_default();
        PrematureMessages { omissions, ..PrematureMessages::default() }
    }

    /// A message has come.
    pub fn note(
        &mut self,
        records: &mut Records,
        (keys, inbox): (&mut Keys, &Inbox),
        (sender, number): (PersonId, Number),
        epoch: &Arc<Epoch>,
    ) {
        // A member who writes to them again has given that ledger up. If its removals matter, they are recalled.
        self.forget(records, &mut keys.book, |records, book, it, person| {
            let (_, height, then) = it.shown_by;
            it.member == sender
                && (epoch.id.height > height || then.run == number.run && then.count < number.count)
                && epoch.roster.lists(person.0)
                && book.has_all(records, &epoch.header.ledger)
        });
        let (book, heads) = (&keys.book, &epoch.header.ledger);
        if keys.head.tag() == Some(epoch.tag()) || book.has_all(records, heads) {
            return;
        }
        // The epoch's author has signed its roster too, and the sender may have joined beyond the split.
        let member = [sender, epoch.header.author].into_iter().find(|&it| book.hears(it));
        let Some(sender) = member.or(book.seats().stands(sender).then_some(sender)) else { return };
        let at = self.all.iter().position(|it| it.epoch.header.ledger == *heads);
        if at.is_none() {
            self.all.truncate(tuning::MOST_PREMATURE_MESSAGES - 1);
            let (epoch, examined) = (epoch.clone(), BTreeSet::new());
            self.all.push_front(PrematureMessage { sender, epoch, examined, has_lapsed: false });
        }
        if member.is_none() || !self.all[at.unwrap_or(0)].examined.insert(sender) {
            return;
        }
        let noted = BTreeSet::from_iter(self.omissions.iter().flat_map(Omission::people));
        let mut people = book.seats().standing().to_vec();
        people.retain(|it| !keys.keyring.is_reader(&epoch.roster, *it) && !noted.contains(it));
        if !people.is_empty() {
            let had_seat = had_seat(records, (keys, inbox), sender, epoch);
            let seat = |it| Some((it, book.seats().standing_seat(it)?.generation));
            let seats = people.into_iter().filter(|&it| had_seat(it)).filter_map(seat).collect();
            let shown_by = (epoch.header.author, epoch.id.height, number);
            let new =
                Omission { member: sender, shown_by, heads: heads.clone(), seats, is_asked: false };
            if !new.seats.is_empty() {
                tracing::debug!(seats = ?new.seats, ?sender, "a message shows people to be out");
                self.omissions.push(new);
                self.write(records, book);
            }
        }
    }

    /// Works out whether messages wait, and asks the user if one `is_held_up` for long. The ledger of a
    /// sender who is known to be with the other side of a schism has been judged, and is not one that `may_come`.
    pub fn poll(
        &mut self,
        records: &mut Records,
        (now, is_held_up): (Instant, bool),
        keys: &mut Keys,
        may_come: impl Fn(&Keys, PersonId) -> bool,
    ) {
        self.all.retain(|it| !keys.book.has_all(records, &it.epoch.header.ledger));
        if self.omissions.extract_if(.., |it| keys.book.has_all(records, &it.heads)).count() > 0 {
            self.write(records, &keys.book);
        }
        // A thief's word holds up nobody.
        self.forget(records, &mut keys.book, |_, book, it, (person, generation)| {
            book.seats().standing_seat(person).is_none_or(|seat| seat.generation != generation)
                || [it.member, it.shown_by.0].into_iter().any(|it| book.is_distrusted(it))
        });
        let has_waited = self.exposed_at.is_some_and(|at| now >= at + tuning::LEDGER_PATIENCE.1);
        for at in 0..self.omissions.len() {
            let it = &mut self.omissions[at];
            // A user who is being asked anyway is not to be asked twice.
            let is_due =
                is_held_up && has_waited || it.people().any(|it| keys.book.is_in_question(it));
            if !it.is_asked && is_due && may_come(keys, it.member) {
                it.is_asked = true;
                keys.book.ask_until_linked(records, it.people().collect(), it.heads.clone());
                self.write(records, &keys.book);
            }
        }
        let readers = keys.head.epoch().map_or(&[][..], |head| &head.roster);
        let is_exposed = self.omissions.iter().any(|it| {
            !it.is_asked
                && may_come(keys, it.member)
                && it.people().any(|it| readers.binary_search(&it).is_ok())
        });
        self.exposed_at = is_exposed.then(|| self.exposed_at.unwrap_or(now));

        let (spent, passed) = (self.spent.0, now - self.spent.1);
        let spent = match self.is_spending {
            true => (spent + passed).min(tuning::PREMATURE_MESSAGE_WAIT),
            false => spent.saturating_sub(passed / tuning::PREMATURE_MESSAGE_REST),
        };
        self.spent = (spent, now);
        self.all.iter_mut().for_each(|it| it.has_lapsed |= spent == tuning::PREMATURE_MESSAGE_WAIT);
        self.is_spending =
            self.all.iter().any(|PrematureMessage { sender, epoch, has_lapsed, .. }| {
                let is_left_out =
                    |&it: &PersonId| !epoch.roster.lists(it) && keys.book.seats().stands(it);
                !has_lapsed && may_come(keys, *sender) && readers.iter().any(is_left_out)
            });
    }

    /// Whether sealing is to wait for the ledger that such a message needs.
    pub fn is_waiting(&self) -> bool {
        self.is_spending || self.exposed_at.is_some()
    }

    /// When there is next something to do.
    pub fn deadline(&self) -> Option<Instant> {
        let (spent, polled_at) = self.spent;
        let ask_at = self.exposed_at.map(|at| at + tuning::LEDGER_PATIENCE.1);
        let lapse_at =
            self.is_spending.then(|| polled_at + (tuning::PREMATURE_MESSAGE_WAIT - spent));
        earliest([ask_at.filter(|&at| at > polled_at), lapse_at])
    }

    /// Forgets each seat that `is_settled`, and ends the question that has come of it.
    fn forget(
        &mut self,
        records: &mut Records,
        book: &mut LedgerStore,
        is_settled: impl Fn(&Records, &LedgerStore, &Omission, (PersonId, u32)) -> bool,
    ) {
        let mut has_changed = false;
        for omission in &mut self.omissions {
            let seats = omission.seats.iter().copied();
            let (settled, open): (Vec<_>, _) =
                seats.partition(|&it| is_settled(records, book, omission, it));
            settled.iter().for_each(|it| book.ask_no_more(records, it.0, &omission.heads));
            (omission.seats, has_changed) = (open, has_changed || !settled.is_empty());
        }
        if has_changed {
            self.omissions.retain(|it| !it.seats.is_empty());
            self.write(records, book);
        }
    }

    fn write(&self, records: &mut Records, book: &LedgerStore) {
        let key = Key::of(Table::Omissions, book.group());
        match self.omissions.is_empty() {
            true => records.delete(&key),
            false => records.put(&key, &self.omissions),
        }
    }
}

impl Omission {
    fn people(&self) -> impl Iterator<Item = PersonId> {
        self.seats.iter().map(|it| it.0)
    }
}

/// Tells who is known to have had their seat in the ledger of an epoch that a `member` has signed under.
///
/// Whoever gave its proof may have said so, but need not be honest. So it also counts if their join is in the
/// past of anything that its signers are known to have held.
fn had_seat<'a>(
    records: &Records,
    (keys, inbox): (&'a Keys, &Inbox),
    member: PersonId,
    epoch: &Epoch,
) -> impl Fn(PersonId) -> bool + use<'a> {
    let (book, signers) = (&keys.book, BTreeSet::from([member, epoch.header.author]));
    let last_words = signers.iter().flat_map(|&signer| {
        let numbers = inbox.last_shown(records, signer).into_iter();
        numbers.filter_map(move |it| inbox.twins.shown_at(records, signer, it))
    });
    let used = last_words.filter_map(|it| Some(keyring::load(records, book.group(), it.0)?.0));
    let ancestors = keys.keyring.ancestry(epoch.tag()).map(|it| it.epoch.clone());
    let updates = book.updates().filter(|it| signers.contains(&it.author)).map(|it| it.id());
    let held = used.chain(ancestors).flat_map(|it| it.header.ledger.clone()).chain(updates);
    let seated = book.seated_by(records, held.collect(), &epoch.roster);
    move |person| seated.contains(&person) || keys.ousted.has(book, person)
}
