//! Erasing messages, in a group that keeps them only for a time.
//!
//! The time is in each epoch's header, so a message keeps the terms that it was written on. A shelf
//! goes as a whole, with its key, once its last message can be that old: see [`wear`].
//!
//! Each node counts for itself, from when the shelf's first message came, and nothing that a peer
//! says erases anything. It goes by [running time](crate::age), which no wrong clock changes.
//!
//! A [`Gap`] has a term too. Once the missing message would have been erased here, had it come with
//! its follower, that waits for it no longer. So has a message that is [`Unsent`], and so on no shelf.

use std::{collections::BTreeSet, time::Duration};

use serde::{Deserialize, Serialize};

use super::{
    Messages, held_pins,
    inbox::{Desk, Gap, Letter},
    log, markers, outdated,
    sealed::RetryTag,
    tally::Spot,
    versions,
};
use crate::{
    age::Age,
    api::{Expired, Happening, Keeping, MAX_MEMBERS},
    codec,
    epochs::{Keys, header::EpochTag, wear},
    ids::{GroupId, MessageId, Number, PersonId},
    ledger::{
        LedgerDigest,
        book::LedgerStore,
        settings::Setting,
        update::{Action, SignedUpdate},
    },
    records::{Key, Records, Table},
    time::{Instant, earliest},
    tuning,
};

/// A shelf's time on this disk.
#[derive(Serialize, Deserialize)]
pub struct Term {
    epoch: EpochTag,
    keep_s: u32,
    /// The running time at its first message, unless a late one has moved it on.
    ran_s: u64,
    /// The senders of those, by position. Each may do so once, or they could keep a shelf for ever.
    late_senders: Vec<u16>,
    /// When the first from someone else came, by the later of their wall clock and this node's.
    unix_s: Option<u64>,
}

impl Term {
    /// Whether a message that was written then, by a clock that is not slow, has its whole time within the shelf's.
    /// The shelf has been here for `held_s`, at `unix_s`.
    fn covers(&self, written_unix_s: u64, (unix_s, held_s): (u64, u64)) -> bool {
        let first_unix_s = self.unix_s.unwrap_or(u64::MAX).min(unix_s.saturating_sub(held_s));
        written_unix_s <= first_unix_s.saturating_add(wear::span_s(self.keep_s))
    }
}

/// A message of this node's own that was never sealed. Its text is in the event that accepted it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Unsent {
    /// The message's ID.
    pub id: MessageId,
    /// The number that it was given.
    pub number: Number,
    /// What a retry of it is recognised by.
    pub retry_tag: Option<RetryTag>,
    /// Where the event that accepted it is in the log.
    pub cursor: u64,
    /// For how long it is kept.
    pub keep_s: u32,
}

/// A group's expiry, as it is on the disk.
#[derive(Default, Serialize, Deserialize)]
pub struct Row {
    /// The running time that the group had counted by itself, up to format 13.
    earlier_s: u64,
    /// The setting that the client was last told of.
    told: Option<u32>,
    /// The shortest time that the group is known to have chosen. Any member can write a shorter one
    /// into a header, and must not make its own messages vanish so.
    shortest_s: Option<u32>,
    /// The shelf that is being erased, and what has gone so far.
    erasing: Option<Expired>,
    /// From this cursor on, the log may point at what is erased.
    unswept: Option<u64>,
}

/// A message's epoch, the time in that, its sender with their position, and the clock of a sender other than this node.
type Arrived = (EpochTag, u32, (PersonId, u16), Option<u64>);

/// One group's expiry.
pub struct Expiry {
    group: GroupId,
    row: Row,
    /// When to look at the terms, if there are any.
    look_at: Option<Instant>,
    /// The shortest time among the shelves that are here.
    held_s: Option<u32>,
    ledger: Option<LedgerDigest>,
    /// What has come since the last poll.
    arrivals: Vec<Arrived>,
    /// The senders whose clocks have been seen in this run not to be slow, by a message that was new when it came.
    punctual: BTreeSet<PersonId>,
    /// Whether some message has gone since this was last taken.
    pub has_erased: bool,
}

impl Expiry {
    /// Reads the group's expiry from the disk.
    pub fn load(group: GroupId, records: &Records, now: Instant) -> Expiry {
        let row: Row = records.get(&Key::of(Table::Expiry, group)).unwrap_or_default();
        let has_more =
            first_gap(group, records).is_some() || first_unsent(group, records).is_some();
        let look_at = (row.unswept.is_some() || has_more).then_some(now);
        Expiry {
            group,
            row,
            look_at,
            held_s: terms(group, records).map(|it| it.keep_s).min(),
            ledger: None,
            arrivals: Vec::new(),
            punctual: BTreeSet::new(),
            has_erased: false,
        }
    }

    /// When to look for expired messages next.
    pub fn deadline(&self) -> Option<Instant> {
        self.look_at
    }

    /// The shortest time for which a message that is here is kept.
    pub fn shortest_held_s(&self) -> Option<u32> {
        Some(self.held_s?.max(self.row.shortest_s?))
    }

    /// The archive has a new message. `their_unix_s` is its clock, unless it is this node's own.
    pub fn on_message(&mut self, letter: &Letter, their_unix_s: Option<u64>) {
        let (epoch, sender) = (&letter.known.epoch, letter.sealed.envelope.sender);
        let arrival = |keep_s| (epoch.tag(), keep_s, (letter.sender(), sender), their_unix_s);
        self.arrivals.extend(epoch.header.keep_s.map(arrival));
    }

    /// The outbox has given up on a message. Its time runs from now.
    pub fn on_unsent(&mut self, records: &mut Records, now: Instant, unsent: Unsent) {
        let due_s = self.start_s(records) + life_s(unsent.keep_s);
        records.put(&unsent_key(self.group, due_s, unsent), &(due_s, unsent));
        self.look_within(now, unsent.keep_s);
        self.save(records);
    }

    /// Whether an epoch's first message came so long ago that nothing more may be sealed under it.
    pub fn is_old(&self, records: &Records, epoch: EpochTag, unix_s: u64) -> bool {
        let ran_s = self.ran_s(records);
        records.get::<Term>(&term_key(self.group, epoch)).is_some_and(|term| {
            let by_clock = term.unix_s.map_or(0, |then| unix_s.saturating_sub(then));
            by_clock.max(ran_s.saturating_sub(term.ran_s)) >= wear::span_s(term.keep_s)
        })
    }

    /// Tells the client of a new setting.
    fn follow(&mut self, records: &mut Records, book: &LedgerStore) {
        if self.ledger.replace(book.digest()) == Some(book.digest()) {
            return;
        }
        let chosen = |update: &SignedUpdate| match update.action {
            Action::Set(Setting::Keep(keep_s)) => Some((keep_s, update.author)),
            _ => None,
        };
        let keep_s = book.keep_s();
        let times = [book.settings().shortest_keep_s(), keep_s, self.row.shortest_s];
        let (was, shortest_s) = (self.row.told, times.into_iter().flatten().min());
        if (keep_s, shortest_s) != (was, self.row.shortest_s) {
            (self.row.told, self.row.shortest_s) = (keep_s, shortest_s);
            self.save(records);
        }
        if keep_s != was {
            let by = book.updates().filter_map(chosen).filter(|it| it.0 == keep_s).last();
            let by = by.map(|it| it.1);
            records.emit(self.group, Happening::Keeping(Keeping { keep_s, by }));
        }
    }

    fn begin_terms(&mut self, records: &mut Records, now: Instant, unix_s: u64) {
        for (epoch, keep_s, (person, sender), theirs) in std::mem::take(&mut self.arrivals) {
            if theirs.is_some_and(|it| unix_s.saturating_sub(it) < wear::span_s(keep_s)) {
                self.punctual.insert(person);
                (self.punctual.len() > MAX_MEMBERS).then(|| self.punctual.pop_first());
            }
            let written_unix_s = theirs.filter(|_| self.punctual.contains(&person));
            let held_s = |term: &Term| self.ran_s(records).saturating_sub(term.ran_s);
            let is_covered = |term: &Term| {
                written_unix_s.is_some_and(|it| term.covers(it, (unix_s, held_s(term))))
            };
            let (key, unix_s) = (term_key(self.group, epoch), theirs.map(|it| it.max(unix_s)));
            match records.get::<Term>(&key) {
                // Its sender may have been pushed the epoch long after this node first had a message
                // of it, and will write under it for a span at most. One that has only been long on its way needs no more time.
                Some(mut term)
                    if held_s(&term) > 2 * wear::span_s(keep_s)
                        && !is_covered(&term)
                        && !term.late_senders.contains(&sender) =>
                {
                    term.ran_s = self.start_s(records) - wear::span_s(keep_s);
                    term.late_senders.push(sender);
                    records.put(&key, &term);
                    self.save(records);
                }
                Some(term) if term.unix_s.is_some() || unix_s.is_none() => {}
                Some(term) => records.put(&key, &Term { unix_s, ..term }),
                None => {
                    let (ran_s, late_senders) = (self.start_s(records), Vec::new());
                    records.put(&key, &Term { epoch, keep_s, ran_s, late_senders, unix_s });
                    self.held_s = Some(self.held_s.unwrap_or(keep_s).min(keep_s));
                    // This node's own message was accepted a little before it was sealed.
                    let cursor =
                        records.durable_cursor().saturating_sub(tuning::ERASED_AT_ONCE as u64);
                    self.row.unswept.get_or_insert(cursor);
                    self.look_at = Some(self.look_at.unwrap_or(now).min(now + look_every(keep_s)));
                    self.save(records);
                }
            }
        }
    }

    fn begin_gap(&mut self, records: &mut Records, now: Instant, gap: Gap) {
        let due_s =
            self.start_s(records) + life_s(gap.keep_s.max(self.row.shortest_s.unwrap_or(0)));
        records.put(&gap_key(self.group, due_s, gap), &(due_s, gap));
        self.look_within(now, gap.keep_s);
        self.save(records);
    }

    /// The first gap and its row, if its time is up.
    fn next_due_gap(&mut self, records: &Records, now: Instant) -> Option<(Gap, Key)> {
        let (due_s, gap) = first_gap(self.group, records)?;
        self.look_within(now, gap.keep_s);
        (due_s <= self.ran_s(records)).then(|| (gap, gap_key(self.group, due_s, gap)))
    }

    /// Erases the text of the first unsent message, if its time is up.
    fn erase_next_unsent(&mut self, records: &mut Records, now: Instant) -> Option<Unsent> {
        let (due_s, unsent) = first_unsent(self.group, records)?;
        self.look_within(now, unsent.keep_s);
        (due_s <= self.ran_s(records)).then_some(())?;
        super::unsent::withdraw(records, self.group, unsent.id);
        records.unlog(unsent.cursor);
        self.has_erased = true;
        records.delete(&unsent_key(self.group, due_s, unsent));
        Some(unsent)
    }

    fn look_within(&mut self, now: Instant, keep_s: u32) {
        self.look_at = earliest([self.look_at, Some(now + look_every(keep_s))]);
    }

    /// The lowest shelf whose time is up. It also sets when to look again.
    fn next_due(&mut self, records: &Records, now: Instant) -> Option<EpochTag> {
        self.look_at = None;
        let mut held_s = None;
        for term in terms(self.group, records) {
            held_s = Some(term.keep_s.min(held_s.unwrap_or(u32::MAX)));
            self.look_within(now, term.keep_s);
            let Some(shortest_s) = self.row.shortest_s else { continue };
            if self.ran_s(records).saturating_sub(term.ran_s) >= life_s(term.keep_s.max(shortest_s))
            {
                return Some(term.epoch);
            }
        }
        self.held_s = held_s;
        None
    }

    fn ran_s(&self, records: &Records) -> u64 {
        self.row.earlier_s + Age::default().secs(records.ran())
    }

    /// The running time from which a term that begins now is counted.
    fn start_s(&self, records: &Records) -> u64 {
        self.ran_s(records) + records.ran().unconfirmed.as_secs()
    }

    fn save(&self, records: &mut Records) {
        records.put(&Key::of(Table::Expiry, self.group), &self.row);
    }
}

/// Erases a little of what is due. There may be a month's worth, and the node has other work.
pub fn poll(
    mail: &mut Messages,
    records: &mut Records,
    keys: &mut Keys,
    now: Instant,
    unix_s: u64,
) {
    let expiry = &mut mail.expiry;
    expiry.follow(records, &keys.book);
    expiry.begin_terms(records, now, unix_s);
    mail.inbox.gaps.drain(..).for_each(|gap| expiry.begin_gap(records, now, gap));
    if expiry.look_at.is_none_or(|at| now < at) {
        return;
    }
    let mut erasing = expiry.row.erasing.take();
    if erasing.is_none()
        && let Some(epoch) = expiry.next_due(records, now)
    {
        erasing = begin(mail, records, keys, now, epoch);
    }
    let mut has_more = erasing.is_some();
    mail.expiry.row.erasing = erasing.and_then(|so_far| go_on(mail, records, keys, now, so_far));
    if let Some((gap, row)) = mail.expiry.next_due_gap(records, now) {
        if mail.inbox.close(&mut Desk { records, now, keys, archive: &mail.archive }, gap) {
            records.delete(&row);
        }
        has_more = true;
    }
    if let Some(unsent) = mail.expiry.erase_next_unsent(records, now) {
        mail.roll_calls.forget_unsent(records, unsent);
        has_more = true;
    }
    let Expiry { group, row, look_at, .. } = &mut mail.expiry;
    if let Some(cursor) = row.unswept.as_mut().filter(|_| row.erasing.is_none()) {
        has_more |= log::sweep(records, *group, cursor);
    }
    if has_more {
        *look_at = Some(now + tuning::ERASING_PAUSE);
    } else if look_at.is_none() {
        row.unswept = None;
    }
    mail.expiry.save(records);
    records.sync_soon();
}

/// Takes a shelf out of what this node offers and accepts.
fn begin(
    mail: &mut Messages,
    records: &mut Records,
    keys: &mut Keys,
    now: Instant,
    epoch: EpochTag,
) -> Option<Expired> {
    mail.archive.retire(records, epoch);
    mail.expiry.has_erased = true;
    records.delete(&term_key(mail.expiry.group, epoch));
    let epoch = keys.keyring.get(records, now, epoch)?.epoch.id;
    let unsaved = mail.outbox.give_up(records, epoch);
    Some(Expired { epoch, messages: 0, unsaved, first_clock: u64::MAX, last_clock: 0 })
}

/// Erases some of its messages, or else its key. Says what has gone so far, unless that is all.
fn go_on(
    mail: &mut Messages,
    records: &mut Records,
    keys: &mut Keys,
    now: Instant,
    mut gone: Expired,
) -> Option<Expired> {
    let Messages { archive, inbox, roll_calls, expiry, .. } = mail;
    let (group, epoch) = (expiry.group, gone.epoch.into());
    let known = keys.keyring.get(records, now, epoch)?;
    let some: Vec<_> =
        archive.onward(records, epoch, Spot::default()).take(tuning::ERASED_AT_ONCE).collect();
    let is_all = some.len() < tuning::ERASED_AT_ONCE;
    for sealed in some {
        let letter = Letter::new(known.clone(), sealed);
        if !inbox.forget(&mut Desk { records, now, keys, archive }, &letter) {
            return Some(gone);
        }
        if let Some(body) = &letter.body {
            let (group, number) = (known.epoch.header.group, letter.sealed.envelope.number);
            roll_calls.forget(records, letter.sender(), number, body);
            let message = body.clone().into_message(group, letter.sender(), number);
            versions::forget(records, group, &message);
            markers::forget(records, group, &message, letter.sealed.envelope.place());
            held_pins::forget(records, &keys.book, &message, letter.sealed.envelope.place());
            super::sos::forget(records, group, &message, letter.sealed.envelope.place());
            super::oversight::forget(records, group, &message, letter.sealed.envelope.place());
            outdated::forget(records, group, &message, letter.sealed.envelope.place());
            super::answers::forget(records, group, &message);
            inbox.has_extended |=
                !message.extensions.is_empty() && super::outlived::has_any(records, group);
            (gone.first_clock, gone.last_clock) =
                (gone.first_clock.min(body.clock), gone.last_clock.max(body.clock));
        }
        archive.erase(records, letter.sealed.envelope.place());
        gone.messages += 1;
    }
    if !is_all {
        return Some(gone);
    }
    log::forget_shelf(records, group, epoch);
    keys.keyring.erase(records, epoch);
    gone.first_clock = gone.first_clock.min(gone.last_clock);
    records.emit(group, Happening::Expired(gone));
    None
}

/// For how long a shelf is kept. Its last message is written within a span of when its sender entered
/// the epoch, which is within a span of when that was made.
pub(super) fn life_s(keep_s: u32) -> u64 {
    u64::from(keep_s) + 2 * wear::span_s(keep_s)
}

/// All of a group's, lowest first, with few in memory at a time.
fn terms(group: GroupId, records: &Records) -> impl Iterator<Item = Term> {
    let page = move |from: &Key| {
        let all = Key::of(Table::Term, group);
        Some(records.scan_from::<Term>(&all, from, tuning::ROWS_PER_VISIT))
            .filter(|it| !it.is_empty())
    };
    let next = move |last: &Vec<Term>| page(&term_key(group, last.last()?.epoch).past());
    std::iter::successors(page(&Key::of(Table::Term, group)), next).flatten()
}

/// The gap that falls due first, with the running time at which it does.
fn first_gap(group: GroupId, records: &Records) -> Option<(u64, Gap)> {
    records.scan(&Key::of(Table::Gap, group), 1).pop()
}

/// Of those that fall due together the earliest goes first, or its follower would make it late.
fn gap_key(group: GroupId, due_s: u64, Gap { place, missing, .. }: Gap) -> Key {
    let due = Key::of(Table::Gap, group).and(due_s.to_be_bytes());
    due.and(place.0.height.to_be_bytes()).and(codec::encode(&(place, missing)))
}

/// The same for unsent messages.
fn first_unsent(group: GroupId, records: &Records) -> Option<(u64, Unsent)> {
    records.scan(&Key::of(Table::Expiry, group).and("unsent"), 1).pop()
}

fn unsent_key(group: GroupId, due_s: u64, unsent: Unsent) -> Key {
    let due = Key::of(Table::Expiry, group).and("unsent").and(due_s.to_be_bytes());
    due.and(unsent.cursor.to_be_bytes())
}

fn look_every(keep_s: u32) -> Duration {
    Duration::from_secs(wear::span_s(keep_s) / 4).min(tuning::LONGEST_EXPIRY_WAIT)
}

/// Lowest first, since those are mostly the first to fall due.
pub(super) fn term_key(group: GroupId, epoch: EpochTag) -> Key {
    Key::of(Table::Term, group).and(epoch.height.to_be_bytes()).and(epoch.hash)
}
