//! What a group has chosen for itself. Of each kind of setting, the latest in the ledger holds.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    ids::{PersonId, UpdateId},
    terms::{MAX_MEMBERS, MAX_PINS},
};

/// A person and a generation.
pub type SeatId = (PersonId, u32);

/// A hash of a pin's words.
pub type PinHash = [u8; 16];

/// One choice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    // Expiry is off in a new group, since whoever is away for longer than the time never gets those
    // messages. It bounds what a stolen device gives away, and stops most of a disk's growth: a
    // busy group adds most of a gigabyte a day, and with expiry about 10 MB in a group of 500. That
    // last figure is arithmetic, and was not measured. Turn it on where disks are small or old
    // messages are a danger. See `journal/expiry.md`.
    /// For how many seconds messages are kept, if not for good.
    Keep(Option<u32>),
    // A new group has no admins, since with them nobody is added or removed while they are out of
    // reach, and replacing them takes an hour. With admins, no other member alone can add or
    // remove; that gain was not measured. Choose some for a group whose members don't all know each
    // other. See `journal/summaries.md`.
    /// The seats of the [admins](super::admins), each a person and a generation.
    Admins(Vec<(PersonId, u32)>),
    /// A member who says that the admins are gone, and means to become one. None is their answer.
    Claim(Option<PersonId>),
    /// The pins that are the [brief](super::briefs).
    Brief(Vec<PinHash>),
    /// Ended seats in ascending order, each with one that [continues](super::offices) it. These add up, and none is replaced.
    Succession(Vec<(SeatId, SeatId)>),
}

const KEEP: u8 = 0;
const ADMINS: u8 = 1;
const CLAIM: u8 = 2;
/// The kind under which the shortest time ever is kept, though it may have been replaced.
const SHORTEST_KEEP: u8 = 3;
const BRIEF: u8 = 4;
const SUCCESSION: u8 = 5;

impl Setting {
    /// Whether it has messages erased sooner than after this time.
    pub fn shortens(&self, keep_s: Option<u32>) -> bool {
        matches!(*self, Setting::Keep(Some(new)) if keep_s.is_none_or(|old| new < old))
    }

    /// Settings of one kind replace each other.
    pub fn kind(&self) -> u8 {
        match self {
            Setting::Keep(_) => KEEP,
            Setting::Admins(_) => ADMINS,
            Setting::Claim(_) => CLAIM,
            Setting::Brief(_) => BRIEF,
            Setting::Succession(_) => SUCCESSION,
        }
    }

    /// Whether its list is within its bound.
    pub(super) fn is_well_formed(&self) -> bool {
        match self {
            Setting::Admins(seats) => seats.len() <= MAX_MEMBERS,
            Setting::Brief(pins) => pins.len() <= MAX_PINS,
            Setting::Succession(links) => links.len() <= MAX_MEMBERS && links.is_sorted(),
            Setting::Keep(_) | Setting::Claim(_) => true,
        }
    }
}

/// The settings of a ledger, each with the depth and ID of the update that made it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Settings(BTreeMap<u8, ((u32, UpdateId), Setting)>);

impl Settings {
    /// The latest time to keep messages, which may have been [overruled](super::Ledger::keep_s).
    pub(super) fn keep_s(&self) -> Option<u32> {
        let Some((_, Setting::Keep(seconds))) = self.0.get(&KEEP) else { return None };
        *seconds
    }

    /// Whether this is the latest of its kind.
    pub fn has(&self, setting: &Setting) -> bool {
        self.0.get(&setting.kind()).is_some_and(|(_, latest)| latest == setting)
    }

    /// The update that made the latest of this kind.
    pub(super) fn maker(&self, setting: &Setting) -> Option<UpdateId> {
        self.0.get(&setting.kind()).map(|&((_, id), _)| id)
    }

    /// The shortest time that has ever been chosen.
    pub fn shortest_keep_s(&self) -> Option<u32> {
        let Some((_, Setting::Keep(seconds))) = self.0.get(&SHORTEST_KEEP) else { return None };
        *seconds
    }

    /// The seats that were last made admins', if the group has ever had any.
    pub fn admins(&self) -> Option<&[(PersonId, u32)]> {
        let Some((_, Setting::Admins(seats))) = self.0.get(&ADMINS) else { return None };
        Some(seats)
    }

    /// Those, and the seats that continue them.
    pub fn offices(&self) -> BTreeSet<SeatId> {
        self.with_successors(self.admins().unwrap_or_default())
    }

    /// The same for any list.
    pub(super) fn with_successors(&self, list: &[SeatId]) -> BTreeSet<SeatId> {
        let (mut all, mut next) = (BTreeSet::new(), list.to_vec());
        while let Some(seat) = next.pop() {
            if all.insert(seat) {
                next.extend(self.successors(seat));
            }
        }
        all
    }

    /// The seats that continue this one.
    pub(super) fn successors(&self, seat: SeatId) -> impl Iterator<Item = SeatId> {
        let links = self.links();
        let from = links[links.partition_point(|it| it.0 < seat)..].iter();
        from.take_while(move |it| it.0 == seat).map(|it| it.1)
    }

    fn links(&self) -> &[(SeatId, SeatId)] {
        if let Some((_, Setting::Succession(links))) = self.0.get(&SUCCESSION) {
            links
        } else {
            &[]
        }
    }

    /// The pins that are the brief, if the ledger names them.
    pub fn brief(&self) -> Option<&[PinHash]> {
        let Some((_, Setting::Brief(pins))) = self.0.get(&BRIEF) else { return None };
        Some(pins)
    }

    /// Who has claimed to be one since, and has had no answer.
    pub(super) fn claimant(&self) -> Option<PersonId> {
        let (Some((made, Setting::Claim(claimant))), Some((chosen, _))) =
            (self.0.get(&CLAIM), self.0.get(&ADMINS))
        else {
            return None;
        };
        claimant.filter(|_| made > chosen)
    }

    /// Whether updates that are less deep than this could have made them. One that is deeper could
    /// never be replaced, and a node that has to replace it would try for ever.
    pub(super) fn is_well_formed(&self, depth: u32) -> bool {
        self.0.iter().all(|(&kind, ((made_at, _), setting))| {
            let is_time = matches!(setting, Setting::Keep(Some(_)));
            (kind == setting.kind() || kind == SHORTEST_KEEP && is_time)
                && *made_at < depth
                && setting.is_well_formed()
        })
    }

    /// Of concurrent settings, every node keeps the same.
    pub(super) fn on_set(&mut self, rank: (u32, UpdateId), setting: &Setting) {
        if let Setting::Keep(Some(seconds)) = *setting {
            let shortest = self.shortest_keep_s().map(|it| (it, self.0[&SHORTEST_KEEP].0));
            if shortest.is_none_or(|shortest| (seconds, rank) < shortest) {
                self.0.insert(SHORTEST_KEEP, (rank, setting.clone()));
            }
        }
        if let Setting::Succession(links) = setting {
            let all = BTreeSet::from_iter(self.links().iter().chain(links).copied());
            let latest = self.0.get(&SUCCESSION).map_or(rank, |it| rank.max(it.0));
            self.0.insert(
                SUCCESSION,
                (latest, Setting::Succession(all.into_iter().take(MAX_MEMBERS).collect())),
            );
        } else if self.0.get(&setting.kind()).is_none_or(|(latest, _)| *latest <= rank) {
            self.0.insert(setting.kind(), (rank, setting.clone()));
        }
    }
}
