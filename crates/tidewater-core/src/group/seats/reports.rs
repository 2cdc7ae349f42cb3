//! This node's own updates, and the last word on each.
//!
//! The word is never stored as a fact: it is worked out from the ledger and the head whenever
//! either changes, so a late arrival that overturns an update is reported like anything else.

use std::collections::{BTreeSet, VecDeque};

use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::{
    api::{Error, Happening, Refusal, UpdateKind, UpdateReport, UpdateState},
    context::Context,
    epochs::{Keys, header::EpochTag, leaf::Serial},
    ids::{GroupId, PersonId, UpdateId},
    ledger::{book::LedgerStore, seats::Outcome, update::Cause},
    records::{Key, Records, Table},
    time::Instant,
    tuning,
};

const LOST_SEAT: UpdateState = UpdateState::Refused(Refusal::StarterLostSeat);

/// Another member, who has just been seen to have this node's ledger.
#[derive(Clone, Copy)]
pub struct Witness {
    pub head: Option<EpochTag>,
}

/// What carries an update.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Carrier {
    /// An entry of the ledger.
    Ledger {
        id: UpdateId,
        /// The generation of the seat that the update is about.
        generation: u32,
    },
    /// Nothing yet: a removal, or a join of someone who is listed, that waits for the members' ledgers.
    Unsigned {
        /// That of the seat which this node knew of when it was asked.
        generation: u32,
        /// Whether the disk has been put back since, so that it may have had its answer already.
        is_from_backup: bool,
    },
    /// The leaf with this serial, or a later one.
    Leaf(Serial),
    /// Nothing any more: the word on it is final.
    Closed(UpdateState),
    /// Nothing until the user taps: a join whose guest turns out to have left, or to have been removed.
    Untapped,
}

impl Carrier {
    pub const ALREADY_DONE: Carrier = Carrier::Closed(UpdateState::Refused(Refusal::AlreadyDone));
    pub const SUPERSEDED: Carrier = Carrier::Closed(UpdateState::Refused(Refusal::Superseded));

    /// The last word on an update that has waited, and can't be started now.
    pub fn refused_for(error: Error) -> Carrier {
        Carrier::Closed(UpdateState::Refused(match error {
            Error::NotAMember => Refusal::StarterLostSeat,
            Error::NotAnAdmin => Refusal::NotAnAdmin,
            Error::GroupFull => Refusal::GroupFull,
            _ => Refusal::AlreadyDone,
        }))
    }
}

/// An update that has been asked for and not signed.
pub struct Request {
    /// Its place among the reports.
    pub at: usize,
    pub id: UpdateId,
    pub person: PersonId,
    /// If it is from a backup: the latest seat that it can be known to mean.
    pub latest: Option<u32>,
    /// If not, the disk may be a backup that has yet to be found out.
    pub is_of_this_run: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Row {
    order: u64,
    carrier: Carrier,
    /// The entries that carried it before, and fell. The group may yet take one from elsewhere.
    fallen: Vec<UpdateId>,
    renewal: Renewal,
    report: UpdateReport,
    /// Of a removal.
    cause: Cause,
}

/// Whether an update may be asked for again if its entry falls.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Renewal {
    /// While this node has a seat of the same generation.
    Allowed,
    /// Never, whatever becomes of its entries.
    Forfeit,
    /// While this node stands under the same join, and so is on the same side of a schism.
    OnThisSide,
}

impl Row {
    fn is_forfeit(&self) -> bool {
        self.renewal == Renewal::Forfeit
    }

    fn is_done(&self) -> bool {
        self.report.settled && self.report.state != UpdateState::Pending
    }
}

/// One group's reports.
pub struct Reports {
    group: GroupId,
    /// The order of the oldest row on the disk, and of the first in memory. The word on those between
    /// can't change while the ledger stays folded past them.
    oldest: u64,
    first: u64,
    /// The order of the first that was started in this run.
    fresh: u64,
    rows: VecDeque<Row>,
    /// How many wait for a witness, if there can be one.
    unsettled: usize,
    /// Whether this node is out, and has yet to hear that a member will carry its updates out.
    is_in_doubt: bool,
    /// Until when it calls those pending.
    hopes_until: Option<Instant>,
}

impl Reports {
    pub fn load(group: GroupId, records: &Records) -> Reports {
        let (oldest, first) = records.get(&bounds_key(group)).unwrap_or_default();
        let all = Key::of(Table::Report, group);
        let rows: VecDeque<Row> = records.scan_from(&all, &key(group, first), usize::MAX).into();
        let unsettled = rows.iter().filter(|row| !row.report.settled).count();
        let fresh = first + rows.len() as u64;
        Reports {
            group,
            oldest,
            first,
            fresh,
            rows,
            unsettled,
            is_in_doubt: false,
            hopes_until: None,
        }
    }

    /// The ledger has been folded. The rows up to the last whose entry went with that leave memory.
    pub fn on_folded(&mut self, records: &mut Records, book: &LedgerStore) {
        let entry =
            |row: &Row| if let Carrier::Ledger { id, .. } = row.carrier { Some(id) } else { None };
        let is_still = |row: &&Row| {
            !self.is_in_doubt && row.is_done() && entry(row).is_none_or(|id| !book.holds(id))
        };
        let still = self.rows.iter().take_while(is_still);
        let last = still.filter(|row| entry(row).is_some_and(|id| book.has_counted(id))).last();
        if let Some(next) = last.map(|row| row.order + 1) {
            self.rows.drain(..(next - self.first) as usize);
            self.rows.shrink_to_fit();
            self.first = next;
            self.write_bounds(records);
        }
    }

    /// Brings those back, since the ledger has been unfolded or has dropped something.
    pub fn reopen(&mut self, records: &mut Records) {
        if self.first > self.oldest {
            self.rows = records.scan(&Key::of(Table::Report, self.group), usize::MAX).into();
            self.first = self.oldest;
            self.write_bounds(records);
        }
    }

    fn write_bounds(&self, records: &mut Records) {
        records.put(&bounds_key(self.group), &(self.oldest, self.first));
    }

    /// Whether the word on some update waits for a member's hello.
    pub fn needs_witness(&self) -> bool {
        self.unsettled > 0 || self.is_in_doubt
    }

    /// When a review is due though nothing has changed.
    pub fn deadline(&self) -> Option<Instant> {
        self.hopes_until
    }

    pub fn all(&self, records: &Records) -> Vec<UpdateReport> {
        let rows = records.scan::<Row>(&Key::of(Table::Report, self.group), usize::MAX);
        rows.into_iter().map(|row| row.report).collect()
    }

    /// Whether the last such update, if there is one, is known to be held by another member.
    pub fn is_settled(&self, kind: &UpdateKind) -> bool {
        self.rows.iter().rfind(|row| row.report.kind == *kind).is_none_or(|row| row.report.settled)
    }

    /// Whether this disk has asked for the removal of this person.
    pub fn has_removed(&self, person: PersonId) -> bool {
        self.rows.iter().any(|row| row.report.kind == UpdateKind::Remove(person))
    }

    /// Begins to follow an update.
    pub fn start(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        kind: UpdateKind,
        carrier: Carrier,
    ) -> UpdateId {
        let id = UpdateId(cx.rng.random());
        self.start_as(cx, keys, (id, kind), carrier)
    }

    /// Begins to follow an update whose request has this ID.
    pub fn start_as(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        (id, kind): (UpdateId, UpdateKind),
        carrier: Carrier,
    ) -> UpdateId {
        let (state, settled) = match carrier {
            Carrier::Closed(state) => (state, true),
            _ => (UpdateState::Pending, false),
        };
        let epoch = keys.head.epoch().map(|head| head.id);
        let report = UpdateReport { id, kind, state, epoch, settled };
        let order = self.first + self.rows.len() as u64;
        let (fallen, renewal, cause) = (Vec::new(), Renewal::Allowed, Cause::Ordinary);
        let row = Row { order, carrier, fallen, renewal, report, cause };
        write(&mut cx.records, self.group, &row);
        self.unsettled += usize::from(!settled);
        self.rows.push_back(row);
        while order - self.oldest >= tuning::MOST_REPORTS as u64
            && (self.oldest < self.first || self.rows.pop_front_if(|row| row.is_done()).is_some())
        {
            cx.records.delete(&key(self.group, self.oldest));
            self.oldest += 1;
            self.first = self.first.max(self.oldest);
            self.write_bounds(&mut cx.records);
        }
        id
    }

    /// The removal that was started last is for cause, also if it has to be signed later or again.
    pub fn mark_latest_for_cause(&mut self, records: &mut Records) {
        if let Some(row) = self.rows.back_mut() {
            row.cause = Cause::Distrust;
            records.put(&key(self.group, row.order), row);
        }
    }

    /// So many of the updates that were started last are never asked for again.
    pub fn forfeit_latest(&mut self, records: &mut Records, count: usize) {
        for row in self.rows.iter_mut().rev().take(count) {
            row.renewal = Renewal::Forfeit;
            records.put(&key(self.group, row.order), row);
        }
    }

    /// Whether the update at this place was last called pending.
    pub fn is_pending(&self, at: usize) -> bool {
        self.rows[at].report.state == UpdateState::Pending
    }

    /// The cause of the removal at this place.
    pub fn cause(&self, at: usize) -> Cause {
        if self.rows[at].cause.is_grave() { Cause::Distrust } else { Cause::Ordinary }
    }

    /// The update that was started last makes sense only on this side of a schism.
    pub fn bind_latest_to_side(&mut self, records: &mut Records) {
        if let Some(row) = self.rows.back_mut() {
            row.renewal = Renewal::OnThisSide;
            records.put(&key(self.group, row.order), row);
        }
    }

    /// This node has lost the join that it acted under, and may be on the other side now.
    pub fn on_join_lost(&mut self, records: &mut Records) {
        self.reopen(records);
        for row in self.rows.iter_mut().filter(|row| row.renewal == Renewal::OnThisSide) {
            row.renewal = Renewal::Forfeit;
            records.put(&key(self.group, row.order), row);
        }
    }

    /// The first update that fell with the join that this node acted under, though it has the same
    /// seat by another. It was never removed, so it is entitled to ask again.
    ///
    /// That is decided once. A fallen update that waited for its moment could undo, long after,
    /// what others have decided since. Nor is someone invited again on top of a removal that the user
    /// may not have known of, since the new join would seem to have been made in knowledge of it.
    pub fn next_fallen(&mut self, cx: &mut Context, keys: &Keys) -> Option<(usize, UpdateKind)> {
        for (at, row) in self.rows.iter_mut().enumerate() {
            let is_blind = || {
                matches!(row.report.kind, UpdateKind::Join(person)
                    if keys.book.may_have_missed_removal(cx.me, person))
            };
            match fate(&keys.book, row) {
                Some(Fate::Undone) if !is_blind() => return Some((at, row.report.kind.clone())),
                Some(Fate::Undone | Fate::Fallen) if !row.is_forfeit() => {
                    row.renewal = Renewal::Forfeit;
                    cx.records.put(&key(self.group, row.order), row);
                }
                _ => {}
            }
        }
        None
    }

    /// The joins that are [held](Fate::Held): each one's place, guest and entry.
    pub fn held(&self, book: &LedgerStore) -> Vec<(usize, PersonId, UpdateId)> {
        let held = |(at, row): (usize, &Row)| match (&row.report.kind, row.carrier) {
            (&UpdateKind::Join(guest), Carrier::Ledger { id, .. }) => {
                matches!(fate(book, row), Some(Fate::Held)).then_some((at, guest, id))
            }
            _ => None,
        };
        self.rows.iter().enumerate().filter_map(held).collect()
    }

    /// The removals that have yet to be signed.
    pub fn unsigned(&self) -> Vec<Request> {
        self.requests(|kind| matches!(kind, UpdateKind::Remove(_)))
    }

    /// Drops the waiting removals of people whom the user has since asked to be in.
    pub fn close_waiting_removals(
        &mut self,
        records: &mut Records,
        is_meant: impl Fn(&PersonId) -> bool,
    ) {
        for request in self.unsigned().iter().filter(|it| is_meant(&it.person)) {
            self.carry_again(records, request.at, Carrier::SUPERSEDED);
        }
    }

    /// The joins that have yet to be signed.
    pub fn unsigned_joins(&self) -> Vec<Request> {
        self.requests(|kind| matches!(kind, UpdateKind::Join(_)))
    }

    /// The joins that wait for a tap: each one's place and guest.
    pub fn untapped(&self, book: &LedgerStore) -> Vec<(usize, PersonId)> {
        let guest = |(at, row): (usize, &Row)| match (&row.report.kind, row.carrier) {
            (&UpdateKind::Join(guest), Carrier::Untapped) => Some((at, guest)),
            _ => None,
        };
        let held = self.held(book).into_iter().map(|(at, guest, _)| (at, guest));
        self.rows.iter().enumerate().filter_map(guest).chain(held).collect()
    }

    fn requests(&self, is_wanted: impl Fn(&UpdateKind) -> bool) -> Vec<Request> {
        let request = |(at, row): (usize, &Row)| match (&row.report.kind, row.carrier) {
            (
                kind @ &(UpdateKind::Remove(person) | UpdateKind::Join(person)),
                Carrier::Unsigned { generation, is_from_backup },
            ) if is_wanted(kind) => Some(Request {
                at,
                id: row.report.id,
                person,
                latest: is_from_backup.then_some(generation),
                is_of_this_run: row.order >= self.fresh,
            }),
            _ => None,
        };
        self.rows.iter().enumerate().filter_map(request).collect()
    }

    /// The joins that were signed in this run, and are the user's last word on their guests: each one's
    /// place, guest and entry.
    pub fn fresh_joins(&self) -> Vec<(usize, PersonId, UpdateId)> {
        let (mut named, mut joins) = (BTreeSet::new(), Vec::new());
        let rows = self.rows.iter().enumerate().rev().take_while(|it| it.1.order >= self.fresh);
        for (at, row) in rows {
            match (&row.report.kind, row.carrier) {
                (&UpdateKind::Join(guest), Carrier::Ledger { id, .. }) if !row.is_forfeit() => {
                    joins.extend(named.insert(guest).then_some((at, guest, id)));
                }
                (&UpdateKind::Remove(person), _) => _ = named.insert(person),
                _ => {}
            }
        }
        joins
    }

    /// Gives one of those a new carrier. The old has come to nothing.
    pub fn carry_instead(&mut self, records: &mut Records, at: usize, carrier: Carrier) {
        let row = &mut self.rows[at];
        (row.carrier, row.fallen) = (carrier, Vec::new());
        (row.report.state, row.report.settled) = (UpdateState::Pending, false);
        write(records, self.group, row);
    }

    /// The disk that this run began on has turned out to be an old one.
    pub fn on_old_disk(&mut self, records: &mut Records) {
        for row in self.rows.iter_mut().filter(|row| row.order < self.fresh) {
            if let Carrier::Unsigned { is_from_backup, .. } = &mut row.carrier {
                *is_from_backup = true;
                records.put(&key(self.group, row.order), row);
            }
        }
    }

    /// Gives an update that had fallen, or was not signed, a new carrier.
    pub fn carry_again(&mut self, records: &mut Records, at: usize, carrier: Carrier) {
        let row = &mut self.rows[at];
        if let Carrier::Ledger { id, .. } = std::mem::replace(&mut row.carrier, carrier) {
            row.fallen.push(id);
        }
        records.put(&key(self.group, row.order), row);
    }

    /// This node has lost its seat, and its keys with it. Being invited again revives nothing. But if it
    /// `has_another` already, its disk was behind, and a removal that has waited to learn that goes on.
    pub fn on_unseated(&mut self, cx: &mut Context, has_another: bool) {
        self.reopen(&mut cx.records);
        let me = cx.me;
        let goes_on = |row: &Row| {
            matches!((&row.report.kind, row.carrier), (&UpdateKind::Remove(it), Carrier::Unsigned { is_from_backup: false, .. }) if it != me)
                && has_another
        };
        for row in self.rows.iter_mut().filter(|row| !row.is_forfeit() && !goes_on(row)) {
            row.renewal = Renewal::Forfeit;
            if let Carrier::Leaf(_) | Carrier::Unsigned { .. } | Carrier::Untapped = row.carrier {
                let is_pending = row.report.state == UpdateState::Pending;
                row.carrier =
                    Carrier::Closed(if is_pending { LOST_SEAT } else { row.report.state });
            }
            cx.records.put(&key(self.group, row.order), row);
        }
    }

    /// Works out the word on every update, and tells the client of those that have changed.
    pub fn review(&mut self, cx: &mut Context, keys: &Keys, witness: Option<Witness>) {
        let (seats, head) = (keys.book.seats(), keys.head.epoch());
        let is_alone = seats.standing().iter().all(|&person| person == cx.me);
        let hopes_until = self.hopes_until.take().filter(|_| witness.is_none());
        let hopes_until = hopes_until.unwrap_or(cx.now + tuning::WITNESS_WAIT);
        self.is_in_doubt = false;
        for row in &mut self.rows {
            let is_held = match row.carrier {
                _ if row.report.settled => true,
                Carrier::Ledger { id, .. } if keys.book.has_counted(id) => {
                    witness.is_some() || keys.book.updates().any(|it| it.author != cx.me)
                }
                Carrier::Ledger { id, .. } => {
                    witness.is_some()
                        || !keys.book.holds(id)
                        || keys.book.is_seen_by_another(id, cx.me)
                }
                Carrier::Leaf(serial) => {
                    witness.is_some_and(|witness| witness.head == keys.head.tag())
                        && keys.is_refreshed(serial) == Some(true)
                }
                Carrier::Unsigned { .. } | Carrier::Untapped => false,
                Carrier::Closed(_) => true,
            };
            // To remove the last other member puts that removal on no other disk.
            let is_of_another = matches!(row.report.kind, UpdateKind::Remove(it) if it != cx.me);
            let (settled, said) = (is_held || is_alone && !is_of_another, row.report.state);
            let state = match judge(&cx.records, keys, row) {
                Some(state) => state,
                None if seats.stands(cx.me) && said == UpdateState::Applied => said,
                None if seats.stands(cx.me) => UpdateState::Pending,
                // A node that is out has no epoch to look at. What a member who has one holds, the
                // group will carry out, and if there is no such member it has come to nothing.
                None if is_alone
                    || settled && said == UpdateState::Applied
                    || witness.is_some_and(|witness| witness.head.is_some()) =>
                {
                    UpdateState::Applied
                }
                // A member who holds it may be in no epoch, so it goes on asking even once it is settled.
                None => {
                    self.is_in_doubt = true;
                    // A leave has done its work here. So has whatever the end of this seat follows: no member can
                    // take that end without it.
                    let is_done = row.report.kind == UpdateKind::Remove(cx.me)
                        || precedes_end(&keys.book, cx.me, row.carrier);
                    let unheard = if is_done { UpdateState::Applied } else { LOST_SEAT };
                    let has_hope = witness.is_some() || said != unheard && cx.now < hopes_until;
                    self.hopes_until = self.hopes_until.or(has_hope.then_some(hopes_until));
                    if has_hope { UpdateState::Pending } else { unheard }
                }
            };
            if (state, settled) != (said, row.report.settled) {
                let earlier = row.report.epoch.filter(|_| state == said);
                let epoch = head.map(|head| head.id).or(earlier);
                row.report = UpdateReport { state, settled, epoch, ..row.report.clone() };
                write(&mut cx.records, self.group, row);
            }
        }
        self.unsettled = self.rows.iter().filter(|row| !row.report.settled && !is_alone).count();
    }
}

/// The word on an update, unless that takes an epoch and this node is in none.
fn judge(records: &Records, keys: &Keys, row: &Row) -> Option<UpdateState> {
    let (seats, head) = (keys.book.seats(), keys.head.epoch());
    let is_applied = match (row.carrier, fate(&keys.book, row)) {
        (Carrier::Closed(state), _) => return Some(state),
        (Carrier::Leaf(serial), _) => keys.is_refreshed(serial)?,
        (_, Some(Fate::Seated(person))) => head?.roster.lists(person),
        // A summary does not say whose removal ended the seat, and so whether the later one has seen this.
        (Carrier::Ledger { id, .. }, Some(Fate::Unseated(person)))
            if seats.stands(person) && keys.book.may_have_fallen(records, id) =>
        {
            false
        }
        // The listing of someone who has been back and is out again is the later removal's business.
        (Carrier::Ledger { generation, .. }, Some(Fate::Unseated(person)))
            if row.report.state == UpdateState::Applied
                && seats.has_ended(person, generation.saturating_add(1)) =>
        {
            true
        }
        (_, Some(Fate::Unseated(person))) => !head?.roster.lists(person) || seats.stands(person),
        (_, Some(Fate::Outlived)) => true,
        (_, Some(Fate::NoRoom)) => return Some(UpdateState::Refused(Refusal::GroupFull)),
        (_, Some(Fate::Barred)) => return Some(UpdateState::Refused(Refusal::RemovedForCause)),
        (_, Some(Fate::Fallen)) => return Some(LOST_SEAT),
        (_, Some(Fate::Undone | Fate::Held) | None) => false,
    };
    Some(if is_applied { UpdateState::Applied } else { UpdateState::Pending })
}

/// Whether every removal of this node has seen an update, so that whoever takes one takes that too.
fn precedes_end(book: &LedgerStore, me: PersonId, carrier: Carrier) -> bool {
    let (Carrier::Ledger { id, .. }, Some(seat)) = (carrier, book.seats().get(me)) else {
        return false;
    };
    let mut ends = book.removals(me, seat.generation).peekable();
    ends.peek().is_some() && ends.all(|it| book.follows(it.id(), id))
}

/// What a ledger makes of a join or a removal.
enum Fate {
    /// This person has the seat that it asked for.
    Seated(PersonId),
    /// This person's seat has ended, as it asked.
    Unseated(PersonId),
    /// The seat that it asked for has been given, and has ended since, or has been held long after.
    Outlived,
    /// A hold has set it aside, and not the join that this node acted under. Or an ordinary removal that it had
    /// not seen keeps its guest out. It waits for a tap.
    Held,
    /// A removal for cause that it had not seen keeps its guest out.
    Barred,
    /// The group is full.
    NoRoom,
    /// It has fallen, the seat is as it found it, and this node may ask again.
    Undone,
    /// It has fallen with the join that this node acted under.
    Fallen,
}

/// An update is about one seat. While this node keeps its own, it is all one whose entry gives or
/// ends that seat. Afterwards only its own entries count.
fn fate(ledger: &LedgerStore, row: &Row) -> Option<Fate> {
    let Carrier::Ledger { id, generation } = row.carrier else { return None };
    let (seats, mut ids) = (ledger.seats(), row.fallen.iter().copied().chain([id]));
    let stands = |person| seats.standing_seat(person).is_some_and(|s| s.generation == generation);
    // Of an entry that is folded away, a summary keeps only that the seat has ended.
    let has_counted = ids.clone().any(|id| ledger.has_counted(id));
    let is_past = |person| has_counted && seats.has_ended(person, generation);
    let is_outweighed = |person, cause| {
        seats.is_kept_out(person)
            && !seats.has_ended(person, generation)
            && seats.unanswered_cause(person) == Some(cause)
    };
    Some(match row.report.kind {
        _ if ledger.is_refused(id) => Fate::Fallen,
        UpdateKind::Remove(person) if is_past(person) => Fate::Unseated(person),
        UpdateKind::Join(person) => {
            match ids.map(|id| seats.outcome(person, id)).find(|&found| found != Outcome::Void) {
                Some(Outcome::Stands) => Fate::Seated(person),
                Some(Outcome::Ended)
                    if is_outweighed(person, Cause::Ordinary) && !row.is_forfeit() =>
                {
                    Fate::Held
                }
                // A tap that lets this node back in does nothing for its guest.
                Some(Outcome::Ended)
                    if is_outweighed(person, Cause::Ordinary)
                        && ledger.holds(id)
                        && (!ledger.is_by_member(id) || row.report.state == LOST_SEAT) =>
                {
                    Fate::Fallen
                }
                Some(Outcome::Ended) if is_outweighed(person, Cause::Distrust) => Fate::Barred,
                Some(Outcome::Ended) => Fate::Outlived,
                Some(_) => Fate::NoRoom,
                None if is_past(person) => Fate::Outlived,
                None if row.is_forfeit() => Fate::Fallen,
                None if seats.has_ended(person, generation) => Fate::Outlived,
                None if stands(person) => Fate::Seated(person),
                None if seats.is_set_aside(person, id) && ledger.holds(id) => {
                    if ledger.is_by_member(id) { Fate::Held } else { Fate::Fallen }
                }
                None if has_counted && row.report.state == UpdateState::Pending => Fate::Held,
                None if has_counted || seats.is_set_aside(person, id) => Fate::Outlived,
                None if seats.next_generation(person) == generation => Fate::Undone,
                None => Fate::Fallen,
            }
        }
        UpdateKind::Remove(person) if ids.any(|id| ledger.holds(id)) => Fate::Unseated(person),
        UpdateKind::Remove(person) if ledger.is_undone_leave(person, id) => Fate::Undone,
        UpdateKind::Remove(_) if row.is_forfeit() => Fate::Fallen,
        UpdateKind::Remove(person) if seats.has_ended(person, generation) => Fate::Unseated(person),
        UpdateKind::Remove(person) if stands(person) => Fate::Undone,
        UpdateKind::Remove(_) => Fate::Fallen,
        UpdateKind::Refresh => return None,
    })
}

fn key(group: GroupId, order: u64) -> Key {
    Key::of(Table::Report, group).and(order.to_be_bytes())
}

fn bounds_key(group: GroupId) -> Key {
    Key::of(Table::Told, group).and("reports")
}

fn write(records: &mut Records, group: GroupId, row: &Row) {
    records.put(&key(group, row.order), row);
    records.emit_latest(group, row.report.id.0, Happening::Update(row.report.clone()));
}
