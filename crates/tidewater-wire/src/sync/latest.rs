//! The few messages that must not wait for a long backlog.
//!
//! A [pull](super::pull) goes oldest first, since that is the order of the inbox. Beside a long one, a
//! holder is asked to name what is pressing, and those that are not here are fetched [by
//! name](super::named), newest first. The inbox offers them ahead.
//!
//! A holder goes through nothing but the shelves that list the asker. So its answer is the same
//! whatever else it holds, and tells nobody of an urgent message that they could not fetch and read.

use std::collections::BinaryHeap;

use super::{named::Names, pull::Shared};
use crate::{
    api::MAX_MEMBERS,
    epochs::{header::EpochTag, keyring},
    ids::{GroupId, Number, PersonId},
    messages::{archive, tally::Held, twins::Place},
    tuning,
    wire::{Choice, Wanted},
};

/// The fetching of them from one peer.
pub struct Latest {
    /// Which messages are fetched.
    pub choice: Choice,
    /// What the peer has named, oldest first.
    named: Option<Vec<Place>>,
    /// How many of those have yet to have their turn.
    left: usize,
}

impl Latest {
    /// A fetch of that choice that has yet to begin.
    pub fn new(choice: Choice) -> Latest {
        Latest { choice, named: None, left: 0 }
    }

    /// Takes in the peer's names, once.
    pub fn on_names(&mut self, shelves: &[Wanted]) {
        if self.named.is_none() {
            let most = tuning::LATEST_URGENT + tuning::LAST_SCREEN;
            self.left = self.named.insert(Vec::from_iter(Names::first(most, shelves).0)).len();
        }
    }

    /// All of those.
    pub fn named(&self) -> &[Place] {
        self.named.as_deref().unwrap_or_default()
    }

    /// The newest of them that are not here, as far as one request has room.
    pub fn next(&mut self, shared: Shared) -> Option<Names> {
        while self.left > 0 {
            let first = self.left.saturating_sub(tuning::RECENT_MESSAGES);
            let mut names = Names(self.named()[first..self.left].iter().copied().collect());
            if names.keep_lacking(shared) {
                return Some(names);
            }
            self.left = first;
        }
        None
    }
}

/// The latest urgent messages that the peer may read, and the last screen of any kind.
pub fn pressing(shared: Shared, group: GroupId) -> Names {
    let urgent = shared.archive.urgent(shared.records, |epoch| shared.lists_peer(epoch));
    let shelves = shared.shelves(None).map(|(epoch, _)| newest_first(shared, group, epoch));
    let screen = shelves.flatten().take(tuning::LAST_SCREEN);
    Names(urgent.take(tuning::LATEST_URGENT).chain(screen).collect())
}

/// A shelf's messages by their logical clocks. Each run is in that order already.
fn newest_first(shared: Shared, group: GroupId, epoch: EpochTag) -> impl Iterator<Item = Place> {
    let key = keyring::load_key(shared.records, group, epoch);
    let dated = move |sender, run, count: Option<u32>| {
        let place = (epoch, sender, Number { run, count: count? });
        let sealed = archive::first_to_come(shared.records, group, place, key.as_ref())?;
        Some((sealed.open(key.as_ref()?)?.clock, place))
    };
    let runs = shared.archive.held(shared.records, epoch).into_iter().take(2 * MAX_MEMBERS);
    let mut ends: BinaryHeap<_> =
        runs.filter_map(|it| dated(it.sender, it.run, it.counts.last())).collect();
    std::iter::from_fn(move || {
        let (_, place @ (_, sender, Number { run, count })) = ends.pop()?;
        ends.extend(dated(sender, run, count.checked_sub(1)));
        Some(place)
    })
}

/// For each of these readers, the last messages of the peer's own that list them. Its next has to name
/// those. There is no answer if that takes more shelves than a pull would go through.
pub fn last_own(shared: Shared, readers: impl Iterator<Item = PersonId>) -> Option<Names> {
    let Shared { records, keyring, archive, peer } = shared;
    let mut unserved = Vec::from_iter(readers.map(|it| (it, archive.total_for(it).count)));
    let mut names = Names::default();
    for (at, shelf) in archive.shelves_for((records, keyring), peer, None).enumerate() {
        unserved.retain(|&(_, older)| older > 0);
        if unserved.is_empty() {
            break;
        }
        (at < tuning::MOST_SHELVES_PULLED).then_some(())?;
        let roster = shelf.roster(records, keyring)?;
        let mut listed = unserved.iter_mut().filter(|(it, _)| keyring.is_reader(&roster, *it));
        let Some(first) = listed.next() else { continue };
        let own = roster.position(peer).map(|at| archive.runs_of(records, shelf.epoch, at));
        let end = |Held { sender, run, counts }: &Held| {
            Some((shelf.epoch, *sender, Number { run: *run, count: counts.last()? }))
        };
        let ends = Vec::from_iter(own.iter().flatten().filter_map(end));
        for (_, older) in [first].into_iter().chain(listed) {
            *older = if ends.is_empty() { older.saturating_sub(shelf.tally.count) } else { 0 };
        }
        names.0.extend(ends);
    }
    Some(names).filter(|it| it.0.len() <= tuning::LATEST_URGENT)
}
