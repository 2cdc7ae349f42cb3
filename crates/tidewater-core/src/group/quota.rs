//! How much of the node's disk and memory one group may take up.
//!
//! A short disk stops messages, and a full ledger stops joins and names. Neither stops keys or
//! removals, so a group can always be rid of whoever is filling it.
//!
//! Anyone with a node's card can put it in a group. So a group is *untouched* until the node's user
//! has accepted it, and the untouched ones together get only a part. To accept a colleague's
//! invitation, it is enough to look at the group.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    api::{Error, Shortage},
    context::Context,
    epochs::Keys,
    ids::{GroupId, PersonId},
    ledger::{
        Ledger, Offer,
        book::Book,
        update::{Action, SignedUpdate},
    },
    rations::{Rations, Source},
    records::{Key, Records, Table},
    time::Instant,
    tuning,
};

/// Marks a group as touched before this node has heard of it.
pub fn touch_in_advance(records: &mut Records, group: GroupId) {
    records.put(&touched_key(group), &true);
}

fn touched_key(group: GroupId) -> Key {
    Key::of(Table::Told, group).and("touched")
}

/// One group's quota.
pub struct Quota {
    key: Key,
    is_touched: bool,
    /// By author.
    pub updates: Rations,
}

impl Quota {
    pub fn load(group: GroupId, records: &Records) -> Quota {
        let key = touched_key(group);
        let is_touched = records.get(&key).unwrap_or(false);
        Quota { key, is_touched, updates: Rations::new(tuning::UPDATE_RATION.per_s) }
    }

    pub fn is_touched(&self) -> bool {
        self.is_touched
    }

    /// The user has done something in the group.
    pub fn touch(&mut self, records: &mut Records) {
        if !std::mem::replace(&mut self.is_touched, true) {
            records.put(&self.key, &true);
        }
    }

    /// What the group is short of.
    pub fn shortage(&self, cx: &Context, book: &Book) -> Option<Shortage> {
        let is_full = book.weight() >= tuning::FULL_LEDGER || self.is_crowded_out(cx, 0, 0);
        self.is_short_of_disk(cx).then_some(Shortage::Disk).or(is_full.then_some(Shortage::Ledger))
    }

    /// Whether others' messages are taken now. While a sync hangs they would pile up in memory.
    pub fn takes_messages(&self, cx: &Context) -> bool {
        !self.is_short_of_disk(cx) && !cx.records.is_backed_up()
    }

    /// Whether this node may add a join or a name. It stops well before others would refuse them,
    /// so that they always have room for what honest members have written, and for a removal.
    pub fn check_own_update(&self, cx: &Context, book: &Book) -> Result<(), Error> {
        if book.weight() >= tuning::FULL_LEDGER {
            Err(Error::LedgerFull)
        } else if self.updates.owed(cx.now, cx.me) > tuning::UPDATE_RATION.at_once / 2 {
            Err(Error::Busy)
        } else {
            Ok(())
        }
    }

    /// What the pages of others' ledgers may weigh while they wait for the last.
    pub fn room_to_gather(&self, cx: &Context, book: &Book) -> u64 {
        let others = if self.is_touched {
            0
        } else {
            cx.gathered_weight.saturating_sub(book.gathering().weight())
        };
        (tuning::MOST_LEDGER_WEIGHT + tuning::ROOM_FOR_REMOVALS).saturating_sub(others)
    }

    /// Whether there is room for a whole other ledger in place of this one.
    pub fn has_room_for(&self, cx: &Context, ledger: &Ledger) -> bool {
        ledger.weight() < tuning::MOST_LEDGER_WEIGHT && !self.is_crowded_out(cx, ledger.weight(), 0)
    }

    /// The offer without the updates that there is no room or ration for.
    pub fn trim(&mut self, cx: &Context, book: &Book, source: Source, offer: &Offer) -> Offer {
        let seats = book.seats();
        let removes = |update: &SignedUpdate| match update.action {
            Action::Remove { person, generation, .. } => {
                seats.stands_under(update.author, update.under).then_some((person, generation))
            }
            _ => None,
        };
        let last_removal = offer.updates.iter().rposition(|update| removes(update).is_some());
        let (mut added, mut by_author, mut ended) = (0, BTreeMap::new(), BTreeSet::new());
        let mut is_admitted = |at: usize, update: &SignedUpdate| {
            let ends_a_seat = removes(update).is_some_and(|(person, generation)| {
                seats.standing_seat(person).is_some_and(|seat| seat.generation == generation)
                    && ended.insert(person)
            });
            // A removal can be taken only with its past, so what comes before one gets more room.
            let spare = if Some(at) <= last_removal { tuning::ROOM_FOR_REMOVALS } else { 0 };
            let has_room = book.weight() + added < tuning::MOST_LEDGER_WEIGHT + spare;
            let used: &mut u64 = by_author.entry(update.author).or_default();
            let ration = tuning::UPDATE_RATION.at_once.saturating_sub(*used);
            let is_rationed = source.is_rationed(update.author) && update.author != cx.me;
            let is_admitted = !self.is_crowded_out(cx, added, spare)
                && (ends_a_seat
                    || has_room
                        && (!is_rationed || self.updates.allows(cx.now, update.author, ration)));
            if is_admitted {
                (added, *used) = (added + update.weight(), *used + update.weight());
            }
            is_admitted
        };
        let kept = (offer.updates.iter().enumerate())
            .filter(|&(at, update)| book.holds(update.id()) || is_admitted(at, update));
        let updates = kept.map(|(_, update)| update.clone()).collect();
        Offer { updates, heads: offer.heads.clone(), seat: offer.seat, start: None }
    }

    /// Charges updates to their authors. The history that a joiner fetches is nobody's flood.
    pub fn charge(&mut self, now: Instant, keys: &Keys, new: &[SignedUpdate]) {
        for update in new.iter().filter(|_| keys.head.epoch().is_some()) {
            self.updates.charge(now, update.author, keys.book.weight_of(update.id()));
        }
    }

    /// Those whose updates have lately been turned away.
    pub fn flooding(&self, now: Instant) -> impl Iterator<Item = PersonId> + '_ {
        self.updates.flooding(now)
    }

    fn is_short_of_disk(&self, cx: &Context) -> bool {
        cx.records.spare_bytes() <= if self.is_touched { 0 } else { tuning::KEPT_FROM_UNTOUCHED }
    }

    fn is_crowded_out(&self, cx: &Context, added: u64, spare: u64) -> bool {
        !self.is_touched && cx.untouched_weight + added >= tuning::MOST_UNTOUCHED_WEIGHT + spare
    }
}
