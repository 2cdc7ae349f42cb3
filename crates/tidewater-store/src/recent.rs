//! The blocks that have been read lately.
//!
//! Reads come in runs of neighbours, and most of those for a new message find nothing. A block that is
//! at hand answers both kinds without a query. See `journal/node-cost.md`.

use std::collections::BTreeMap;
use std::ops::Bound;

use zeroize::Zeroizing;

use crate::block::{Reader, Value};

/// A quarter of a megabyte. A history is read from one block for each of those who wrote at the time.
const MOST_BLOCKS: usize = 64;

/// A block, which has all rows from its name up to the next block's.
pub(crate) struct Span {
    pub name: Vec<u8>,
    pub next: Option<Vec<u8>>,
    pub bytes: Zeroizing<Vec<u8>>,
}

impl Span {
    pub fn get(&self, key: &[u8]) -> Option<Value<'_>> {
        let mut reader = Reader::new(&self.name, &self.bytes);
        loop {
            let (found, value) = reader.next()?;
            if found >= key {
                return (found == key).then_some(value);
            }
        }
    }
}

/// By name. After a fold they are wrong about the keys that it has changed, and hold what it has erased.
#[derive(Default)]
pub(crate) struct Recent(BTreeMap<Vec<u8>, Span>);

impl Recent {
    /// The one that has this key, if there is such a row.
    pub fn around(&self, key: &[u8]) -> Option<&Span> {
        let (_, span) =
            self.0.range::<[u8], _>((Bound::Unbounded, Bound::Included(key))).next_back()?;
        span.next.as_deref().is_none_or(|next| key < next).then_some(span)
    }

    pub fn keep(&mut self, span: Span) {
        if self.0.len() >= MOST_BLOCKS {
            self.0.clear();
        }
        self.0.insert(span.name.clone(), span);
    }
}
