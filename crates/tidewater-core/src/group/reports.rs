//! This node's own updates, and the last word on each.
//!
//! The word is never stored as a fact: it is worked out from the ledger and the head whenever
//! either changes, so a late arrival that overturns an update is reported like anything else.

use std::collections::VecDeque;

use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::{
    api::{Happening, Refusal, UpdateKind, UpdateReport, UpdateState},
    context::Context,
    epochs::Keys,
    ids::{GroupId, PersonId, UpdateId},
    ledger::{Ledger, seats::Outcome},
    records::{Key, Records, Table},
    tuning,
};

/// What carries an update.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Carrier {
    /// An entry of the ledger.
    Ledger {
        id: UpdateId,
        /// The generation of this node's own seat when it started the update.
        seat: u32,
        /// The generation of the seat that the update is about.
        generation: u32,
    },
    /// A leaf key made after this many refreshes had been asked for.
    Leaf(u64),
    /// Nothing any more: the word on it is final.
    Closed(UpdateState),
}

impl Carrier {
    pub const ALREADY_DONE: Carrier = Carrier::Closed(UpdateState::Refused(Refusal::AlreadyDone));
}

#[derive(Serialize, Deserialize)]
struct Row {
    order: u64,
    carrier: Carrier,
    /// The entries that carried it before, and fell. The group may yet take one from elsewhere.
    fallen: Vec<UpdateId>,
    report: UpdateReport,
}

/// One group's reports.
pub struct Reports {
    group: GroupId,
    rows: VecDeque<Row>,
    /// How many refreshes have been asked for under the present seat.
    refreshes: u64,
    unsettled: usize,
}

impl Reports {
    pub fn load(group: GroupId, records: &Records) -> Reports {
        let rows: VecDeque<Row> = records.scan(&Key::of(Table::Report, group), usize::MAX).into();
        let counts = rows
            .iter()
            .filter_map(|row| if let Carrier::Leaf(n) = row.carrier { Some(n) } else { None });
        let unsettled = rows.iter().filter(|row| !row.report.settled).count();
        Reports { group, refreshes: counts.max().unwrap_or(0), rows, unsettled }
    }

    pub fn refreshes(&self) -> u64 {
        self.refreshes
    }

    /// Whether some update is not known to be held by anyone else.
    pub fn has_unsettled(&self) -> bool {
        self.unsettled > 0
    }

    /// Whether one of the latest updates has yet to be carried out.
    pub fn has_pending(&self) -> bool {
        self.rows.iter().rev().take(16).any(|row| row.report.state == UpdateState::Pending)
    }

    pub fn all(&self) -> Vec<UpdateReport> {
        self.rows.iter().map(|row| row.report.clone()).collect()
    }

    /// The carrier for a new refresh.
    pub fn next_refresh(&self, keys: &Keys) -> Carrier {
        Carrier::Leaf(self.refreshes.max(keys.branch.head().map_or(0, |head| head.refreshes)) + 1)
    }

    /// Begins to follow an update.
    pub fn start(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        kind: UpdateKind,
        carrier: Carrier,
    ) -> UpdateId {
        let (state, settled) = match carrier {
            Carrier::Closed(state) => (state, true),
            _ => (UpdateState::Pending, false),
        };
        if let Carrier::Leaf(count) = carrier {
            self.refreshes = count;
        }
        let epoch = keys.branch.head().map(|head| head.epoch.id);
        let report = UpdateReport { id: UpdateId(cx.rng.random()), kind, state, epoch, settled };
        let order = self.rows.back().map_or(0, |last| last.order + 1);
        let row = Row { order, carrier, fallen: Vec::new(), report };
        write(&mut cx.records, self.group, &row);
        self.unsettled += usize::from(!settled);
        let id = row.report.id;
        self.rows.push_back(row);
        let is_done =
            |row: &mut Row| row.report.settled && row.report.state != UpdateState::Pending;
        while self.rows.len() > tuning::MOST_REPORTS
            && let Some(old) = self.rows.pop_front_if(is_done)
        {
            cx.records.delete(&key(self.group, &old));
        }
        id
    }

    /// An update that fell with the join that this node acted under, though it has the same seat
    /// by another join. It was never removed, so it is entitled to ask again.
    pub fn next_fallen(&self, cx: &Context, keys: &Keys) -> Option<(usize, UpdateKind)> {
        let is_undone = |row: &Row| fate(cx, &keys.book, row) == Some(Fate::Undone);
        let at = self.rows.iter().position(is_undone)?;
        Some((at, self.rows[at].report.kind.clone()))
    }

    /// Gives an update that had fallen a new carrier.
    pub fn carry_again(&mut self, records: &mut Records, at: usize, carrier: Carrier) {
        let row = &mut self.rows[at];
        if let Carrier::Ledger { id, .. } = std::mem::replace(&mut row.carrier, carrier) {
            row.fallen.push(id);
        }
        records.put(&key(self.group, row), row);
    }

    /// This node has lost its seat, and its keys with it.
    pub fn close_refreshes(&mut self, cx: &mut Context) {
        self.refreshes = 0;
        for row in self.rows.iter_mut().filter(|row| matches!(row.carrier, Carrier::Leaf(_))) {
            let lost = UpdateState::Refused(Refusal::StarterLostSeat);
            row.carrier = Carrier::Closed(if row.report.state == UpdateState::Pending {
                lost
            } else {
                row.report.state
            });
            cx.records.put(&key(self.group, row), row);
        }
    }

    /// Works out the word on every update, and tells the client of those that have changed.
    /// `is_shared` says that another member has just been seen to have this ledger and this head.
    pub fn review(&mut self, cx: &mut Context, keys: &Keys, is_shared: (bool, bool)) {
        let is_alone = keys.book.seats().standing().iter().all(|&person| person == cx.me);
        for row in &mut self.rows {
            let is_held = match row.carrier {
                _ if row.report.settled => true,
                Carrier::Ledger { id, .. } => {
                    is_shared.0 || !keys.book.holds(id) || keys.book.is_seen_by_another(id, cx.me)
                }
                Carrier::Leaf(count) => {
                    is_shared.1 && keys.branch.head().is_some_and(|head| head.refreshes >= count)
                }
                Carrier::Closed(_) => true,
            };
            let settled = is_held || is_alone;
            let state = judge(cx, keys, row, settled);
            if (state, settled) != (row.report.state, row.report.settled) {
                let epoch = keys.branch.head().map(|head| head.epoch.id);
                row.report = UpdateReport { state, settled, epoch, ..row.report.clone() };
                write(&mut cx.records, self.group, row);
            }
        }
        self.unsettled = self.rows.iter().filter(|row| !row.report.settled).count();
    }
}

fn judge(cx: &Context, keys: &Keys, row: &Row, is_settled: bool) -> UpdateState {
    let (seats, head) = (keys.book.seats(), keys.branch.head());
    // A node that is out has no epoch to look at. What a member holds, the group will carry out.
    let applied_if = |is_in_epoch: Option<bool>| {
        let is_applied = if seats.stands(cx.me) {
            is_in_epoch.unwrap_or(row.report.state == UpdateState::Applied)
        } else {
            is_settled
        };
        if is_applied { UpdateState::Applied } else { UpdateState::Pending }
    };
    let lists = |person| head.map(|head| head.epoch.roster.lists(person));
    match (row.carrier, fate(cx, &keys.book, row)) {
        (Carrier::Closed(state), _) => state,
        (Carrier::Leaf(count), _) => applied_if(head.map(|head| head.refreshes >= count)),
        (_, Some(Fate::Seated(person))) => applied_if(lists(person)),
        (_, Some(Fate::Unseated(person))) => {
            applied_if(lists(person).map(|is_listed| !is_listed || seats.stands(person)))
        }
        (_, Some(Fate::Outlived)) => UpdateState::Applied,
        (_, Some(Fate::Refused(reason))) => UpdateState::Refused(reason),
        (_, Some(Fate::Undone) | None) => UpdateState::Pending,
    }
}

/// What a ledger makes of a join or a removal.
#[derive(PartialEq)]
enum Fate {
    /// It gives this person their seat.
    Seated(PersonId),
    /// It ends this person's seat.
    Unseated(PersonId),
    /// The seat that it asked for has been given, and has ended since.
    Outlived,
    Refused(Refusal),
    /// It has fallen, and this node may ask for it again.
    Undone,
}

fn fate(cx: &Context, ledger: &Ledger, row: &Row) -> Option<Fate> {
    let Carrier::Ledger { id, seat, generation } = row.carrier else { return None };
    let (seats, mut ids) = (ledger.seats(), row.fallen.iter().copied().chain([id]));
    let has_kept_seat = seats.standing_seat(cx.me).is_some_and(|mine| mine.generation == seat);
    let lost_seat = Fate::Refused(Refusal::StarterLostSeat);
    Some(match row.report.kind {
        UpdateKind::Join(person) => {
            match ids.map(|id| seats.outcome(person, id)).find(|&found| found != Outcome::Void) {
                Some(Outcome::Stands) => Fate::Seated(person),
                Some(Outcome::Ended) => Fate::Outlived,
                Some(_) => Fate::Refused(Refusal::GroupFull),
                None if !has_kept_seat => lost_seat,
                None if seats.has_ended(person, generation) => Fate::Outlived,
                None if seats.stands(person) => Fate::Refused(Refusal::AlreadyDone),
                None => Fate::Undone,
            }
        }
        UpdateKind::Remove(person) if ids.any(|id| ledger.holds(id)) => Fate::Unseated(person),
        UpdateKind::Remove(_) if !has_kept_seat => lost_seat,
        UpdateKind::Remove(person)
            if seats.has_ended(person, generation) || !seats.stands(person) =>
        {
            Fate::Refused(Refusal::AlreadyDone)
        }
        UpdateKind::Remove(_) => Fate::Undone,
        UpdateKind::Refresh => return None,
    })
}

fn key(group: GroupId, row: &Row) -> Key {
    Key::of(Table::Report, group).and(row.order.to_be_bytes())
}

fn write(records: &mut Records, group: GroupId, row: &Row) {
    records.put(&key(group, row), row);
    records.emit(group, Happening::Update(row.report.clone()));
}
