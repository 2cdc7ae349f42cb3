//! Messages that are asked for by name.
//!
//! To find what two tallies differ by takes two round trips, and a list as long as the roster. But a
//! member who has just fetched some messages knows just which its neighbours may lack. It names them
//! in a *tip*, and one short request fetches those that are not here. Nothing rests on that: what a
//! tip leaves out is found by the tallies.

use std::collections::BTreeSet;

use super::pull::Shared;
use crate::{
    ids::Number,
    messages::{sealed::Sealed, tally::Held, twins::Place},
    ranges::Ranges,
    tuning,
    wire::Wanted,
};

/// The names of some messages, oldest epoch first.
#[derive(Clone, Default, PartialEq)]
pub struct Names(pub BTreeSet<Place>);

impl Names {
    /// The first of those that a peer has listed.
    pub fn decode(shelves: &[Wanted]) -> Names {
        Names::first(tuning::RECENT_MESSAGES, shelves)
    }

    /// The same with another bound.
    pub fn first(most: usize, shelves: &[Wanted]) -> Names {
        let none = Ranges::default();
        let runs = shelves.iter().flat_map(|it| it.held.iter().map(|held| (it.epoch, held)));
        let places = runs.flat_map(|(epoch, &Held { sender, run, ref counts })| {
            counts.without(&none).map(move |count| (epoch, sender, Number { run, count }))
        });
        Names(places.take(most).collect())
    }

    /// Their form on the wire.
    pub fn encode(&self) -> Vec<Wanted> {
        let held = |run: &[Place]| {
            let mut counts = Ranges::default();
            run.iter().for_each(|(.., number)| _ = counts.insert(number.count));
            Held { sender: run[0].1, run: run[0].2.run, counts }
        };
        let wanted = |shelf: &[Place]| {
            let runs = shelf.chunk_by(|a, b| (a.1, a.2.run) == (b.1, b.2.run));
            Wanted { epoch: shelf[0].0, held: runs.map(held).collect() }
        };
        Vec::from_iter(self.0.iter().copied()).chunk_by(|a, b| a.0 == b.0).map(wanted).collect()
    }

    /// Takes in some more, as far as one request has room.
    pub fn add(&mut self, more: Names) {
        let room = tuning::RECENT_MESSAGES.saturating_sub(self.0.len());
        self.0.extend(more.0.into_iter().take(room));
    }

    /// Drops those that this node holds or has erased, and says whether any are left.
    pub fn keep_lacking(&mut self, Shared { records, archive, .. }: Shared) -> bool {
        self.0.retain(|&(epoch, sender, Number { run, count })| {
            !archive.counts(records, epoch, sender, run).contains(count)
                && !archive.is_expired(records, epoch)
        });
        !self.0.is_empty()
    }

    /// Drops those that the peer may not read.
    pub fn keep_shared(&mut self, shared: Shared) {
        self.0.retain(|&(epoch, ..)| shared.lists_peer(epoch));
    }

    /// A batch of them for the peer, and 1 if that is all.
    pub fn serve(mut self, shared: Shared) -> (Vec<Sealed>, u16) {
        self.keep_shared(shared);
        let (mut messages, mut bytes) = (Vec::new(), 0);
        for sealed in self.0.into_iter().filter_map(|it| shared.archive.at(shared.records, it)) {
            if bytes > tuning::PAGE_BYTES {
                return (messages, 0);
            }
            bytes += sealed.bytes();
            messages.push(sealed);
        }
        (messages, 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::epochs::header::EpochTag;

    fn name(height: u64, sender: u16, count: u32) -> Place {
        (
            EpochTag { height, hash: Default::default() },
            sender,
            Number { count, ..Number::default() },
        )
    }

    #[test]
    fn names_cross_the_wire_whole_and_a_vast_range_is_cut_short() {
        let names = Names([name(1, 0, 4), name(1, 0, 5), name(1, 7, 1), name(2, 0, 6)].into());
        let mut shelves = names.encode();
        assert_eq!(Names::decode(&shelves).0, names.0);
        shelves[0].held[0].counts.insert_up_to(u32::MAX);
        assert_eq!(Names::decode(&shelves).0.len(), tuning::RECENT_MESSAGES);
    }
}
