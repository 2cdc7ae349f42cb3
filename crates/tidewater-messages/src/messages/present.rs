//! What a seat knows of a group's present: its brief, its markers, and which orders stand.
//!
//! Each node works that out from the messages that it can read, and nobody reads what was sent while they were out. So:
//!
//! - Whoever [has missed](Present::has_missed) a message that ends another is owed [word of that](super::outdated), which has no text.
//! - An order or a marker of an earlier seat is *unknown*, until a member who was there meanwhile says that all such word is given.
//! - Each seat is owed [the brief](super::pins) anew.
//!
//! Time is the depth of the ledger, which orders seats and epochs alike, and is the same after a lost disk.

use super::{archive, markers, outdated, pins, roll_call, twins::Place, versions};
use crate::{
    api::{CaughtUp, Fate, FateState, Message, Version},
    epochs::{
        Keys,
        header::{Epoch, EpochTag},
        keyring,
    },
    ids::{GroupId, PersonId},
    records::{Key, Records, Table},
};

/// One node's view of it.
#[derive(Clone, Copy)]
pub struct Present<'a> {
    /// The disk.
    pub records: &'a Records,
    /// The group's ledger and epochs.
    pub keys: &'a Keys,
    /// This node.
    pub me: PersonId,
}

impl Present<'_> {
    /// The group.
    pub fn group(self) -> GroupId {
        self.keys.book.group()
    }

    /// Whether the group has had anything that a new seat could be owed.
    pub fn is_in_use(self) -> bool {
        [Table::Pin, Table::Outdated]
            .into_iter()
            .any(|it| self.records.has_any(&Key::of(it, self.group())))
            || super::sos::has_any(self.records, self.group())
    }

    /// What has become of a message, as far as this seat can tell. None if it holds.
    ///
    /// Only its sender can end a message, or [one who oversees](super::oversight) an order. So another's word that it has ended is believed only where this node
    /// may have been out at the time.
    pub fn fate(self, version: Version) -> Option<Fate> {
        let read = versions::fate(self.records, version);
        if read.as_ref().is_some_and(Fate::is_void) {
            return read;
        }
        if let Some(called_off) = super::oversight::fate(self, version) {
            return Some(called_off);
        }
        let marker = markers::place(self.records, version).map(|it| it.0);
        let (told, epoch) = match version.sender == self.me {
            true => (outdated::told_call_off(self, version), marker),
            false => {
                let order = || roll_call::subject(self.records, version.group, version.id)?.epoch;
                (outdated::told_fate(self, version), marker.or_else(|| Some(order()?.into())))
            }
        };
        let is_from_before = || {
            self.is_back(self.me)
                || self.keys.book.invitations(self.records, self.me).len() > 1
                || markers::is_quoted(self.records, version)
        };
        let may_have_missed_it = || epoch.map_or_else(is_from_before, |it| self.was_out_since(it));
        // A member who had a marked correction first may send word of it, which is then worth no more. But
        // it may as well be word of a true one that this node has missed, which its second mark shows.
        let is_doubted = read.as_ref().is_some_and(|it| it.state == FateState::Doubted);
        let is_suspect = is_doubted || told == Some(FateState::Unknown);
        let state = match told.filter(|_| !is_suspect || may_have_missed_it()) {
            Some(_) if is_doubted && !outdated::is_truly_replaced(self, version) => {
                FateState::Unknown
            }
            Some(state) if may_have_missed_it() => state,
            None if epoch.is_none_or(|it| self.knows_all_since(it)) => return read,
            _ => FateState::Unknown,
        };
        Some(Fate { state, current: read.map(|it| it.current).unwrap_or_default() })
    }

    /// Whether a message no longer holds.
    pub fn is_void(self, message: &Message) -> bool {
        self.fate(message.version(self.group())).is_some_and(|it| it.is_void())
            || pins::is_replaced(self, message)
    }

    /// Whether this node has read, or been told of, whatever has ended a message of this epoch.
    pub fn knows_all_since(self, epoch: EpochTag) -> bool {
        self.holds_of(epoch, |epoch| {
            self.is_of_seat(self.me, epoch)
                || self.vouched_depth(self.me).is_some_and(|since| Some(since) <= self.depth(epoch))
        })
    }

    /// A seat that was overturned can be given again, so a later invitation shows that too.
    pub(super) fn was_out_since(self, epoch: EpochTag) -> bool {
        let (book, known) = (&self.keys.book, keyring::load(self.records, self.group(), epoch));
        let depth = known.and_then(|it| self.depth(&it.0));
        !self.is_of_own_seat(epoch)
            || book.invitations(self.records, self.me).into_iter().any(|it| Some(it) > depth)
    }

    /// [`Present::is_of_seat`], for this node.
    pub fn is_of_own_seat(self, epoch: EpochTag) -> bool {
        self.holds_of(epoch, |epoch| self.is_of_seat(self.me, epoch))
    }

    /// Whether an epoch lists someone in their latest seat, and not in an earlier one, or by an earlier key.
    pub fn is_of_seat(self, person: PersonId, epoch: &Epoch) -> bool {
        let is_earlier = || {
            let seat = self.keys.book.seats().get(person).filter(|it| it.generation > 0)?;
            // A removal and a join that cancel out need no commit.
            let head = self.keys.head.epoch().filter(|it| it.roster.lists(person));
            let listed = head.and_then(|it| self.depth(it)).unwrap_or(u32::MAX);
            Some(
                self.depth(epoch)?
                    < listed.min(self.keys.book.depth_at(self.records, &[seat.join])?),
            )
        };
        epoch.roster.lists(person) && is_earlier() != Some(true)
    }

    /// Whether someone who was first seated at this depth was out when an epoch began.
    pub fn has_missed(self, (person, first_seated): (PersonId, u32), epoch: &Epoch) -> bool {
        !self.keys.keyring.is_reader(&epoch.roster, person)
            && self.depth(epoch).is_none_or(|it| first_seated <= it)
    }

    /// Whether a message is this node's own, and the cut of its seat does not cover it. It may be about to be marked.
    pub fn is_own_afterword(self, place @ (tag, sender, number): Place) -> bool {
        let is_uncovered = || {
            let (epoch, _) = keyring::load(self.records, self.group(), tag)?;
            (epoch.roster.position(self.me)? == sender).then_some(())?;
            let sealed = archive::first_to_come(self.records, self.group(), place, None)?;
            let cut = self.keys.book.cut_of(self.records, self.me, sealed.envelope.generation);
            Some(!cut.covers(number))
        };
        self.is_back(self.me) && is_uncovered() == Some(true)
    }

    /// The depth of someone's first join, by any key, or less if that is not on the disk.
    pub fn first_seated(self, person: PersonId) -> u32 {
        let first = self.keys.keyring.successor_keys.former_keys(person).last().unwrap_or(&person);
        let invitations = self.keys.book.invitations(self.records, *first);
        invitations.into_iter().fold(self.seated((*first, 0)).unwrap_or(0), u32::min)
    }

    /// Whether this node was there, or has been told all, since the end of the seat before this person's, and nobody has said so.
    /// Or only someone who could not speak for an absence before that, and this node can go further back.
    pub fn may_vouch_for(self, person: PersonId) -> bool {
        let falls_short = |since| {
            // Word for a first return covers all of the first seat.
            let first =
                outdated::caught_up_since(self.records, self.group(), self.first_return(person));
            first.is_none_or(|it| it < since)
                && self
                    .seat(self.me)
                    .and_then(|it| self.known_depth(it))
                    .is_some_and(|it| it < since)
                && self.followed_depth() < since
        };
        let was_there = || {
            (self.is_back(person) && self.vouched_depth(person).is_none_or(falls_short))
                .then_some(())?;
            Some(self.known_depth(self.seat(self.me)?)? < self.unseated(person)?)
        };
        person != self.me && was_there() == Some(true)
    }

    /// From where on this node follows the ends that it holds.
    pub fn followed_depth(self) -> u32 {
        let depth = |it| self.depth(&keyring::load(self.records, self.group(), it)?.0);
        outdated::horizon(self.records, self.group()).and_then(depth).map_or(0, |it| it + 1)
    }

    /// What it then says, given that depth.
    pub fn vouch_for(self, person: PersonId, followed: u32) -> Option<CaughtUp> {
        let own = self.known_depth(self.seat(self.me)?)?.max(followed);
        let theirs = self.known_depth(self.earlier_seat(person)?);
        let theirs = theirs.filter(|_| Some(own) <= self.unseated(person)).unwrap_or(own);
        Some(CaughtUp { person, generation: self.seat(person)?.1, since_depth: own.min(theirs) })
    }

    /// The depth at which the seat before this person's ended.
    fn unseated(self, person: PersonId) -> Option<u32> {
        let (book, (key, generation)) = (&self.keys.book, self.earlier_seat(person)?);
        let removals = book.all_removals(self.records, key, generation);
        // A seat that was overturned has no removal.
        let overturned = || self.seated(self.seat(person)?).filter(|_| book.origin() == 0);
        removals.filter_map(|it| book.depth_at(self.records, &[it.id()])).min().or_else(overturned)
    }

    /// The depth of the ledger that an epoch carries out, if this node has that ledger.
    pub fn depth(self, epoch: &Epoch) -> Option<u32> {
        self.keys.book.depth_at(self.records, &epoch.header.ledger)
    }

    /// A node that has had one seat is spared the look at the epoch.
    fn holds_of(self, epoch: EpochTag, holds: impl FnOnce(&Epoch) -> bool) -> bool {
        !self.is_back(self.me)
            || keyring::load(self.records, self.group(), epoch).is_some_and(|it| holds(&it.0))
    }

    /// Whether someone has had an earlier seat, or an earlier key.
    pub fn is_back(self, person: PersonId) -> bool {
        self.earlier_seat(person).is_some()
    }

    fn seat(self, person: PersonId) -> Option<(PersonId, u32)> {
        Some((person, self.keys.book.seats().get(person)?.generation))
    }

    fn earlier_seat(self, person: PersonId) -> Option<(PersonId, u32)> {
        match self.seat(person)?.1.checked_sub(1) {
            Some(generation) => Some((person, generation)),
            None => self.seat(*self.keys.keyring.successor_keys.former_keys(person).first()?),
        }
    }

    /// Someone's second seat, by any key.
    fn first_return(self, person: PersonId) -> (PersonId, u32) {
        match *self.keys.keyring.successor_keys.former_keys(person) {
            [] => (person, 1),
            [.., first] if self.seat(first).is_some_and(|it| it.1 > 0) => (first, 1),
            [.., second, _] => (second, 0),
            [_] => (person, 0),
        }
    }

    /// From where on a seat has missed nothing.
    fn known_depth(self, seat: (PersonId, u32)) -> Option<u32> {
        outdated::caught_up_since(self.records, self.group(), seat).or_else(|| self.seated(seat))
    }

    fn vouched_depth(self, person: PersonId) -> Option<u32> {
        outdated::caught_up_since(self.records, self.group(), self.seat(person)?)
    }

    /// The depth of a seat's join. For any but the latest, that reads the whole ledger.
    fn seated(self, (person, generation): (PersonId, u32)) -> Option<u32> {
        let book = &self.keys.book;
        let latest = book.seats().get(person).filter(|it| it.generation == generation);
        let join = latest.map(|it| it.join).or_else(|| {
            let mut joins = book.earlier_joins(self.records, person).into_iter();
            Some(joins.find(|it| it.0 == generation)?.1)
        });
        book.depth_at(self.records, &[join?])
    }
}
