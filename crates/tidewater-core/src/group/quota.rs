//! How much of the node's disk and memory one group may take up.
//!
//! A short disk stops messages, and a full ledger stops joins and names. Neither stops keys or
//! removals, so a group can always be rid of whoever is filling it.
//!
//! Anyone with a node's card can put it in a group. So a group is *untouched* until the node's user
//! has accepted it, and the untouched ones share a [room](crate::room). To accept a colleague's
//! invitation, it is enough to look at the group.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    api::{Error, Shortage},
    context::Context,
    epochs::Keys,
    ids::{GroupId, PersonId, UpdateId},
    ledger::{
        Ledger, Offer,
        book::LedgerStore,
        update::{Action, SignedUpdate},
    },
    rations::{Rations, Source},
    records::{Key, Records, Table},
    room::{ConsentLevel, Load},
    time::Instant,
    tuning,
};

const MOST_WEIGHT: u64 = tuning::MOST_LEDGER_WEIGHT + tuning::ROOM_FOR_REMOVALS;

/// Marks a group as touched before this node has heard of it.
pub fn touch_in_advance(records: &mut Records, group: GroupId) {
    records.put(&touched_key(group), &0u32);
}

/// Whether it is marked so. The mark goes when the group is erased.
pub fn is_touched_in_advance(records: &Records, group: GroupId) -> bool {
    records.get::<u32>(&touched_key(group)).is_some()
}

fn touched_key(group: GroupId) -> Key {
    Key::of(Table::Told, group).and("touched")
}

fn vouched_key(group: GroupId) -> Key {
    Key::of(Table::Told, group).and("vouched")
}

fn written_key(group: GroupId) -> Key {
    Key::of(Table::Told, group).and("written")
}

/// One group's quota.
pub struct Quota {
    group: GroupId,
    consent_level: ConsentLevel,
    /// The generation of the last seat in which the user has done something.
    accepted_seat: Option<u32>,
    /// That of the last whose inviter has been a colleague while this node had it.
    vouched_seat: Option<u32>,
    /// What it has had written as a request, and whether it has taken a message as one.
    written: (u64, bool),
    /// By author.
    pub updates: Rations,
    /// Whether what the group signs just now is nobody's command.
    pub is_unasked: bool,
    /// How many updates it has lately signed so.
    chores: Rations,
}

impl Quota {
    pub fn load(group: GroupId, records: &Records) -> Quota {
        let accepted_seat = records.get(&touched_key(group));
        let consent_level =
            if accepted_seat.is_some() { ConsentLevel::Touched } else { ConsentLevel::Request };
        let written = records.get(&written_key(group)).unwrap_or_default();
        let [updates, chores] =
            [tuning::UPDATE_RATION, tuning::CHORE_RATION].map(|it| Rations::new(it.per_s));
        let (vouched_seat, is_unasked) = (records.get(&vouched_key(group)), false);
        Quota {
            group,
            consent_level,
            accepted_seat,
            vouched_seat,
            written,
            updates,
            is_unasked,
            chores,
        }
    }

    pub fn consent_level(&self) -> ConsentLevel {
        self.consent_level
    }

    pub fn accepted_seat(&self) -> Option<u32> {
        self.accepted_seat
    }

    /// The user has done something in the group, in a seat of this generation.
    pub fn touch(&mut self, records: &mut Records, generation: u32) {
        self.consent_level = ConsentLevel::Touched;
        if self.accepted_seat < Some(generation) {
            self.accepted_seat = Some(generation);
            records.put(&touched_key(self.group), &generation);
        }
    }

    pub fn vouched_seat(&self) -> Option<u32> {
        self.vouched_seat
    }

    /// A colleague has given it the seat of this generation.
    pub fn vouch(&mut self, records: &mut Records, generation: u32) {
        if self.vouched_seat.replace(generation) != Some(generation) {
            records.put(&vouched_key(self.group), &generation);
        }
    }

    /// Says whether a colleague is behind the group.
    pub fn set_invited(&mut self, is_invited: bool) {
        if self.consent_level != ConsentLevel::Touched {
            self.consent_level =
                if is_invited { ConsentLevel::Invited } else { ConsentLevel::Request };
        }
    }

    pub fn written_bytes(&self) -> u64 {
        self.written.0
    }

    pub fn on_written(&mut self, records: &mut Records, bytes: u64) {
        if self.consent_level == ConsentLevel::Request {
            let steps = self.written.0 / tuning::WRITTEN_STEP;
            self.written.0 += bytes;
            if self.written.0 / tuning::WRITTEN_STEP > steps {
                records.put(&written_key(self.group), &self.written);
            }
        }
    }

    /// It has taken a message, and so may be needed after it is declined.
    pub fn on_message(&mut self, records: &mut Records) {
        if self.consent_level == ConsentLevel::Request
            && !std::mem::replace(&mut self.written.1, true)
        {
            records.put(&written_key(self.group), &self.written);
        }
    }

    /// Whether this node may start an update now.
    ///
    /// A ledger that others have made can call for updates, and so could call for them without end.
    /// Whatever is signed unasked is therefore rationed, and no chore can loop.
    pub fn may_start(&self, cx: &Context) -> bool {
        !self.is_unasked || self.chores.owed(cx.now, cx.me) < tuning::CHORE_RATION.at_once
    }

    /// It is about to.
    pub fn on_start(&mut self, cx: &Context) {
        if self.is_unasked {
            self.chores.charge(cx.now, cx.me, 1);
        }
    }

    /// Whether its room has space for the updates that only the ledger calls for.
    pub fn has_room_for_chores(&self, cx: &Context) -> bool {
        !self.is_crowded_out(cx, 0, tuning::ROOM_FOR_REMOVALS)
    }

    /// Whether its ledger may keep more than it needs just now: not once its room is half full.
    pub fn has_room_to_spare(&self, cx: &Context) -> bool {
        self.load_of_room(cx).is_none_or(|load| load.ledgers < tuning::MOST_UNTOUCHED_WEIGHT / 2)
    }

    /// What the group is short of.
    pub fn shortage(&self, cx: &Context, book: &LedgerStore) -> Option<Shortage> {
        let is_full = book.weight() >= tuning::FULL_LEDGER
            || cx.rooms.of(self.consent_level).is_some_and(|room| room.is_full());
        (self.is_short_of_disk(cx).then_some(Shortage::Disk))
            .or(self.has_spent_share(cx, 0).then_some(Shortage::Requests))
            .or(is_full.then_some(Shortage::Ledger))
    }

    /// Whether others' messages are taken now. While a sync hangs they would pile up in memory.
    pub fn takes_messages(&self, cx: &Context) -> bool {
        !self.is_short_of_disk(cx) && !self.has_spent_share(cx, 0) && !cx.records.is_backed_up()
    }

    /// Whether this node may add a join or a name. It stops well before others would refuse them,
    /// so that they always have room for what honest members have written, and for a removal.
    pub fn check_own_update(&self, cx: &Context, book: &LedgerStore) -> Result<(), Error> {
        if book.weight() >= tuning::FULL_LEDGER {
            Err(Error::LedgerFull)
        } else if self.updates.owed(cx.now, cx.me) > tuning::UPDATE_RATION.at_once / 2 {
            Err(Error::Busy)
        } else {
            Ok(())
        }
    }

    /// What the pages of others' ledgers may weigh while they wait for the last.
    pub fn room_to_gather(&self, cx: &Context, book: &LedgerStore) -> u64 {
        let own = book.gathering().weight();
        self.load_of_room(cx).map_or(MOST_WEIGHT, |load| {
            (tuning::MOST_UNTOUCHED_GATHERED + own).saturating_sub(load.gathered)
        })
    }

    /// What the ledger may weigh once it has been unfolded.
    pub fn room_to_unfold(&self, cx: &Context, book: &LedgerStore) -> u64 {
        let most = tuning::MOST_UNTOUCHED_WEIGHT + tuning::ROOM_FOR_REMOVALS + book.weight();
        let left = self.load_of_room(cx).map(|load| most.saturating_sub(load.ledgers));
        left.unwrap_or(MOST_WEIGHT).min(MOST_WEIGHT)
    }

    /// Whether a page is of a ledger whose summary is too long to look at.
    pub fn refuses(&self, page: &Offer) -> bool {
        let bytes =
            page.start.as_ref().map_or(0, |it| it.summary.len().saturating_add(it.offset as usize));
        self.consent_level != ConsentLevel::Touched && bytes > tuning::MOST_UNTOUCHED_SUMMARY_BYTES
    }

    /// Whether there is room for a whole other ledger in place of this one.
    pub fn has_room_for(&self, cx: &Context, ledger: &Ledger) -> bool {
        ledger.weight() < tuning::MOST_LEDGER_WEIGHT && !self.is_crowded_out(cx, ledger.weight(), 0)
    }

    /// The offer without the updates that there is no room or ration for.
    pub fn trim(
        &mut self,
        cx: &Context,
        book: &LedgerStore,
        source: Source,
        offer: &Offer,
    ) -> Offer {
        let seats = book.seats();
        let removes = |update: &SignedUpdate| match update.action {
            Action::Remove { person, generation, .. } => {
                seats.clears_under(update.author, update.under).then_some((person, generation))
            }
            _ => None,
        };
        let last_removal = offer.updates.iter().rposition(|update| removes(update).is_some());
        let is_history = built_on_by_others(book, &offer.updates);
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
            let is_rationed =
                source.is_rationed(update.author) && update.author != cx.me && !is_history[at];
            let is_admitted = !self.is_crowded_out(cx, added, spare)
                && (ends_a_seat
                    || has_room
                        && (!is_rationed || self.updates.allows(cx.now, update.author, ration)));
            if is_admitted {
                added += update.weight();
                *used += if is_history[at] { 0 } else { update.weight() };
            }
            is_admitted
        };
        let kept = (offer.updates.iter().enumerate())
            .filter(|&(at, update)| book.holds(update.id()) || is_admitted(at, update));
        let updates = kept.map(|(_, update)| update.clone()).collect();
        Offer { updates, heads: offer.heads.clone(), seat: offer.seat, start: None }
    }

    /// Charges updates to their authors. The history that a joiner fetches is nobody's flood, nor is
    /// what a member has missed of the others' common work.
    ///
    /// An author can't know how much work its update makes for others, so an honest one would overdraw
    /// its ration unawares, for hours. That work is therefore charged only once the ledger is heavy.
    pub fn charge(&mut self, now: Instant, keys: &Keys, new: &[SignedUpdate]) {
        let is_history = built_on_by_others(&keys.book, new);
        let is_heavy = keys.book.weight() >= tuning::HEAVY_LEDGER;
        for (update, is_history) in new.iter().zip(is_history) {
            if !is_history && keys.head.epoch().is_some() {
                let weight = keys.book.weight_of(update.id());
                let weight = if is_heavy { weight } else { weight.min(update.weight()) };
                self.updates.charge(now, update.author, weight);
            }
        }
    }

    /// Those whose updates have lately been turned away.
    pub fn flooding(&self, now: Instant) -> impl Iterator<Item = PersonId> + '_ {
        self.updates.flooding(now)
    }

    pub fn is_short_of_disk(&self, cx: &Context) -> bool {
        let is_touched = self.consent_level == ConsentLevel::Touched;
        cx.records.spare_bytes() <= if is_touched { 0 } else { tuning::KEPT_FROM_UNTOUCHED }
    }

    /// Whether this is a request, and all of those have written their share of the disk and `more`.
    /// One that holds a message may be kept for good, so that share is all that strangers can pin.
    fn has_spent_share(&self, cx: &Context, more: u64) -> bool {
        let share =
            tuning::MOST_REQUEST_BYTES.min(cx.records.spare_bytes() / tuning::REQUEST_SHARE);
        self.consent_level == ConsentLevel::Request
            && self.load_of_room(cx).is_some_and(|load| load.written >= share + more)
    }

    fn is_crowded_out(&self, cx: &Context, added: u64, spare: u64) -> bool {
        let load = self.load_of_room(cx);
        load.is_some_and(|load| load.ledgers + added >= tuning::MOST_UNTOUCHED_WEIGHT + spare)
            || self.written.1 && self.has_spent_share(cx, tuning::MOST_UNTOUCHED_WEIGHT + spare)
    }

    fn load_of_room(&self, cx: &Context) -> Option<Load> {
        cx.rooms.of(self.consent_level).map(|room| room.load)
    }
}

/// For each of these updates, whether another member's among them comes after it. That member has then
/// taken it, within a ration of its own.
fn built_on_by_others(book: &LedgerStore, updates: &[SignedUpdate]) -> Vec<bool> {
    // Two of the members who have built on each, of whom one at least is not its author.
    let mut builders = BTreeMap::<UpdateId, Vec<PersonId>>::new();
    let is_built_on = |update: &SignedUpdate| {
        let mut later = builders.remove(&update.id()).unwrap_or_default();
        let is_built_on = later.iter().any(|&it| it != update.author);
        later.extend(
            book.seats().clears_under(update.author, update.under).then_some(update.author),
        );
        for id in update.predecessors() {
            let known = builders.entry(id).or_default();
            for member in &later {
                known.extend((known.len() < 2 && !known.contains(member)).then_some(member));
            }
        }
        is_built_on
    };
    let mut found = Vec::from_iter(updates.iter().rev().map(is_built_on));
    found.reverse();
    found
}
