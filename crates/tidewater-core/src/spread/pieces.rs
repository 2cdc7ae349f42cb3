//! Large items, cut up so that each piece can take its own way and be passed on as it comes.

use std::collections::{BTreeMap, VecDeque};

use reed_solomon_erasure::galois_8::ReedSolomon;

use crate::{
    codec::{self, Bytes},
    ranges::Ranges,
    time::Instant,
    tuning,
    wire::{Audience, Item, Piece},
};

/// The code for an item of this many pieces: any `count` of all its pieces make it whole. So
/// nobody waits for the piece that met a dead relay or three losses in a row. A very large item
/// has no spares, since they cost the square of its size to work out.
fn code(count: usize) -> Option<ReedSolomon> {
    let spares = 1 + count / tuning::PIECES_PER_SPARE;
    (count <= tuning::MOST_CODED_PIECES).then(|| ReedSolomon::new(count, spares).ok())?
}

/// The pieces of an item and their spares, or none if it fits in one datagram.
pub fn cut(item: &Item) -> Vec<Item> {
    cut_with(item, code)
}

/// As few parts as make up an item: its pieces, or itself.
pub fn without_spares(item: Item) -> Vec<Item> {
    Some(cut_with(&item, |_| None)).filter(|pieces| !pieces.is_empty()).unwrap_or(vec![item])
}

/// Which part of its item this is.
pub fn index(part: &Item) -> u16 {
    if let Item::Piece(piece) = part { piece.index } else { 0 }
}

/// How many parts its item takes.
pub fn count(part: &Item) -> usize {
    if let Item::Piece(piece) = part { piece.count.into() } else { 1 }
}

/// How much of its body a part holds.
pub fn bytes(part: &Item) -> usize {
    match part {
        Item::Piece(Piece { bytes, .. }) | Item::Body(.., bytes) => bytes.len(),
        _ => tuning::PIECE_BYTES,
    }
}

fn cut_with(item: &Item, code: fn(usize) -> Option<ReedSolomon>) -> Vec<Item> {
    let mut bytes = codec::encode(item);
    let count = bytes.len().div_ceil(tuning::PIECE_BYTES);
    if count == 1 {
        return Vec::new();
    }
    let size = bytes.len().div_ceil(count);
    bytes.resize(size * count, 0);
    let mut parts: Vec<Vec<u8>> = bytes.chunks(size).map(<[u8]>::to_vec).collect();
    if let Some(code) = code(count) {
        parts.resize(code.total_shard_count(), vec![0; size]);
        code.encode(&mut parts).expect("the parts are of one size, and as many as the code has");
    }
    let (audience, whole) = (item.audience(), codec::hash("whole", &Bytes::from(bytes)));
    let piece = |(index, part): (u16, Vec<u8>)| {
        Item::Piece(Piece { audience, whole, index, count: count as u16, bytes: part.into() })
    };
    (0..).zip(parts).map(piece).collect()
}

/// The padded bytes of an item, from as many pieces as it takes.
fn join(count: usize, parts: BTreeMap<u16, Bytes>) -> Option<Bytes> {
    if parts.keys().all(|&index| usize::from(index) < count) {
        return Some(parts.into_values().flatten().collect::<Vec<u8>>().into());
    }
    let code = code(count)?;
    let part = |index| parts.get(&(index as u16)).map(|part| part.to_vec());
    let mut parts: Vec<_> = (0..code.total_shard_count()).map(part).collect();
    code.reconstruct_data(&mut parts).ok()?;
    Some(parts.into_iter().take(count).flatten().flatten().collect::<Vec<u8>>().into())
}

struct Partial {
    whole: [u8; 12],
    audience: Audience,
    count: u16,
    parts: BTreeMap<u16, Bytes>,
    progress_at: Instant,
    pushed_at: Option<Instant>,
}

/// Items of which some pieces have come.
#[derive(Default)]
pub struct Assembly {
    /// Least recently added to first.
    partial: Vec<Partial>,
    finished: VecDeque<[u8; 12]>,
}

impl Assembly {
    /// Adds a piece that was pushed, and returns its item if that is now whole. A false piece
    /// spoils only this attempt: the item is then fetched by repair.
    pub fn add(&mut self, now: Instant, piece: &Piece) -> Option<Item> {
        let is_spare = self.finished.contains(&piece.whole);
        (!is_spare).then(|| self.insert(now, piece, Some(now)))?
    }

    /// The same for one that was asked for, and so is wanted even if its item has come before.
    pub fn add_fetched(&mut self, now: Instant, piece: &Piece) -> Option<Item> {
        self.insert(now, piece, None)
    }

    /// Whether this is a piece that has come already.
    pub fn holds(&self, part: &Item) -> bool {
        let Item::Piece(piece) = part else { return false };
        let partial = self.partial.iter().find(|partial| partial.whole == piece.whole);
        partial.is_some_and(|partial| partial.parts.contains_key(&piece.index))
    }

    fn insert(&mut self, now: Instant, piece: &Piece, pushed_at: Option<Instant>) -> Option<Item> {
        let Piece { audience, whole, index, count, ref bytes } = *piece;
        if index / 2 >= count || bytes.len() > tuning::PIECE_BYTES {
            return None;
        }
        let mut partial = match self.partial.iter().position(|partial| partial.whole == whole) {
            Some(at) => self.partial.remove(at),
            None => Partial {
                whole,
                audience,
                count,
                parts: BTreeMap::new(),
                progress_at: now,
                pushed_at,
            },
        };
        (partial.progress_at, partial.pushed_at) = (now, pushed_at.or(partial.pushed_at));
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
        let bytes = join(count.into(), partial.parts)
            .filter(|bytes| codec::hash("whole", bytes) == whole)?;
        let item: Item = postcard::from_bytes(&bytes).ok()?;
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

    /// When a piece for this audience was last pushed.
    pub fn pushed_at(&self, audience: Audience) -> Option<Instant> {
        self.latest(audience)?.pushed_at
    }
}
