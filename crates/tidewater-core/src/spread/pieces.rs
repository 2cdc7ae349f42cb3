//! Large items, cut up so that each piece can take its own way and be passed on as it comes.

use std::collections::{BTreeMap, VecDeque};

use crate::{
    codec::{self, Bytes},
    ranges::Ranges,
    time::Instant,
    tuning,
    wire::{Audience, Item, Piece},
};

/// The pieces of an item, or none if it fits in one datagram.
pub fn cut(item: &Item) -> Vec<Item> {
    let bytes = Bytes::from(codec::encode(item));
    let count = bytes.len().div_ceil(tuning::PIECE_BYTES);
    if count == 1 {
        return Vec::new();
    }
    let (audience, whole) = (item.audience(), codec::hash("whole", &bytes));
    let piece = |(index, part): (u16, &[u8])| {
        Item::Piece(Piece {
            audience,
            whole,
            index,
            count: count as u16,
            bytes: part.to_vec().into(),
        })
    };
    (0..).zip(bytes.chunks(bytes.len().div_ceil(count))).map(piece).collect()
}

struct Partial {
    whole: [u8; 12],
    audience: Audience,
    count: u16,
    parts: BTreeMap<u16, Bytes>,
    progress_at: Instant,
}

/// Items of which some pieces have come.
#[derive(Default)]
pub struct Assembly {
    /// Least recently added to first.
    partial: Vec<Partial>,
    finished: VecDeque<[u8; 12]>,
}

impl Assembly {
    /// Adds a piece, and returns its item if that is now whole. A false piece spoils only this
    /// attempt: the item is then fetched by repair.
    pub fn add(&mut self, now: Instant, piece: &Piece) -> Option<Item> {
        let Piece { audience, whole, index, count, ref bytes } = *piece;
        if self.finished.contains(&whole) || index >= count || bytes.len() > tuning::PIECE_BYTES {
            return None;
        }
        let mut partial = match self.partial.iter().position(|partial| partial.whole == whole) {
            Some(at) => self.partial.remove(at),
            None => Partial { whole, audience, count, parts: BTreeMap::new(), progress_at: now },
        };
        partial.progress_at = now;
        partial.parts.entry(index).or_insert_with(|| bytes.clone());
        if partial.parts.len() < count.into() {
            self.partial.retain(|other| now - other.progress_at < tuning::link::REASSEMBLY_TIME);
            self.partial.push(partial);
            let pieces =
                |all: &[Partial]| all.iter().map(|partial| partial.parts.len()).sum::<usize>();
            while pieces(&self.partial) * tuning::PIECE_BYTES > tuning::MOST_PIECE_BYTES {
                self.partial.remove(0);
            }
            return None;
        }
        self.finished.truncate(tuning::link::FINISHED_FRAMES);
        self.finished.push_front(whole);
        let bytes = Bytes::from(partial.parts.into_values().flatten().collect::<Vec<u8>>());
        let item =
            codec::decode::<Item>(&bytes).filter(|_| codec::hash("whole", &bytes) == whole)?;
        (!matches!(item, Item::Piece(_))).then_some(item)
    }

    /// Which pieces have come of the latest item for this audience.
    pub fn held(&self, audience: Audience) -> Ranges {
        let mut held = Ranges::default();
        let indexes = self.latest(audience).into_iter().flat_map(|partial| partial.parts.keys());
        indexes.for_each(|&index| _ = held.insert(index.into()));
        held
    }

    /// Those pieces.
    pub fn pieces(&self, audience: Audience) -> Vec<Item> {
        let Some(&Partial { whole, count, ref parts, .. }) = self.latest(audience) else {
            return Vec::new();
        };
        let piece = |(&index, bytes): (&u16, &Bytes)| {
            Item::Piece(Piece { audience, whole, index, count, bytes: bytes.clone() })
        };
        parts.iter().map(piece).collect()
    }

    fn latest(&self, audience: Audience) -> Option<&Partial> {
        self.partial.iter().rfind(|partial| partial.audience == audience)
    }

    /// When a piece for this audience last came.
    pub fn progress_at(&self, audience: Audience) -> Option<Instant> {
        self.latest(audience).map(|partial| partial.progress_at)
    }
}
