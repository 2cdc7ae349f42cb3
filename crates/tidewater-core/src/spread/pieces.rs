//! Large items, cut up so that each piece can take its own way and be passed on as it comes.

use std::collections::{BTreeMap, VecDeque};

use crate::{
    codec::{self, Bytes},
    time::Instant,
    tuning,
    wire::{Item, Piece},
};

/// The pieces of an item, or none if it fits in one datagram.
pub fn cut(item: &Item) -> Vec<Item> {
    let mut bytes = codec::encode(item);
    let count = bytes.len().div_ceil(tuning::PIECE_BYTES);
    if count == 1 {
        return Vec::new();
    }
    let size = bytes.len().div_ceil(count);
    bytes.resize(size * count, 0);
    let parts: Vec<Vec<u8>> = bytes.chunks(size).map(<[u8]>::to_vec).collect();
    let (audience, whole) = (item.audience(), codec::hash("whole", &Bytes::from(bytes)));
    let piece = |(index, part): (u16, Vec<u8>)| {
        Item::Piece(Piece { audience, whole, index, count: count as u16, bytes: part.into() })
    };
    (0..).zip(parts).map(piece).collect()
}

struct Partial {
    whole: [u8; 12],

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
        let Piece { whole, index, count, ref bytes, .. } = *piece;
        if index >= count || self.finished.contains(&whole) || bytes.len() > tuning::PIECE_BYTES {
            return None;
        }
        let mut partial = match self.partial.iter().position(|partial| partial.whole == whole) {
            Some(at) => self.partial.remove(at),
            None => Partial { whole, parts: BTreeMap::new(), progress_at: now },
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
        let bytes = Some(Bytes::from(partial.parts.into_values().flatten().collect::<Vec<u8>>()))
            .filter(|bytes| codec::hash("whole", bytes) == whole)?;
        let item: Item = postcard::from_bytes(&bytes).ok()?;
        (!matches!(item, Item::Piece(_))).then_some(item)
    }
}
