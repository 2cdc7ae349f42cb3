//! A set of writes, and its form in a journal record.

use std::collections::BTreeMap;
use std::ops::Bound;

use itertools::{EitherOrBoth, Itertools};
use tidewater_core::Row;
use zeroize::Zeroizing;

/// What has become of a key. Values are wiped when dropped, since some are secrets.
pub(crate) enum Change {
    Put(Zeroizing<Vec<u8>>),
    Delete,
}

impl Change {
    pub fn put(value: &[u8]) -> Change {
        Change::Put(Zeroizing::new(value.to_vec()))
    }

    pub fn value(&self) -> Option<&[u8]> {
        match self {
            Change::Put(value) => Some(value),
            Change::Delete => None,
        }
    }
}

/// The latest change to each of some keys.
#[derive(Default)]
pub(crate) struct Changes {
    by_key: BTreeMap<Vec<u8>, Change>,
    /// Whether a secret was erased, even if its key has been written again since.
    pub has_erased: bool,
}

const PUT: u8 = 1;
const DELETE: u8 = 2;

impl Changes {
    pub fn insert(&mut self, key: &[u8], change: Change) {
        self.by_key.insert(key.to_vec(), change);
    }

    /// Lays `newer` over these.
    pub fn absorb(&mut self, newer: Changes) {
        // Not `append`, which rebuilds the whole map however little is added.
        self.by_key.extend(newer.by_key);
        self.has_erased |= newer.has_erased;
    }

    pub fn is_empty(&self) -> bool {
        self.by_key.is_empty()
    }

    pub fn get(&self, key: &[u8]) -> Option<&Change> {
        self.by_key.get(key)
    }

    /// In ascending order of keys.
    pub fn iter(&self) -> impl Iterator<Item = (&Vec<u8>, &Change)> {
        self.by_key.iter()
    }

    /// Those with `from <= key < to`, in ascending order.
    pub fn range(&self, from: &[u8], to: &[u8]) -> impl Iterator<Item = (&Vec<u8>, &Change)> {
        self.by_key.range::<[u8], _>((Bound::Included(from), Bound::Excluded(to.max(from))))
    }

    /// The `rows` between `from` and `to`, as these have changed them.
    pub fn over<'a>(
        &'a self,
        rows: impl Iterator<Item = Row> + 'a,
        from: &'a [u8],
        to: &'a [u8],
    ) -> impl Iterator<Item = Row> + 'a {
        let merged = rows.merge_join_by(self.range(from, to), |row, new| row.0.cmp(new.0));
        merged.filter_map(|pair| match pair {
            EitherOrBoth::Left(row) => Some(row),
            EitherOrBoth::Right((key, change)) | EitherOrBoth::Both(_, (key, change)) => {
                change.value().map(|value| (key.clone(), value.to_vec()))
            }
        })
    }

    /// For each key: a tag, the key and the value, the last two after their lengths.
    pub fn encode(&self) -> Zeroizing<Vec<u8>> {
        let entries = self.iter().map(|(key, change)| match change {
            Change::Put(value) => (PUT, &key[..], &value[..]),
            Change::Delete => (DELETE, &key[..], &[][..]),
        });
        let entries: Vec<_> = entries.collect();
        // Sized first, because growing would leave copies of secrets behind.
        let size = entries.iter().map(|(_, key, value)| 9 + key.len() + value.len()).sum();
        let mut bytes = Zeroizing::new(Vec::with_capacity(size));
        for (tag, key, value) in entries {
            bytes.push(tag);
            for field in [key, value] {
                let length = u32::try_from(field.len()).expect("keys and values are under 4 GB");
                bytes.extend_from_slice(&length.to_le_bytes());
                bytes.extend_from_slice(field);
            }
        }
        bytes
    }

    pub fn decode(mut bytes: &[u8]) -> Option<Changes> {
        let mut changes = Changes::default();
        while let Some(&tag) = bytes.split_off_first() {
            let (key, value) = (take_field(&mut bytes)?, take_field(&mut bytes)?);
            let change = match tag {
                PUT => Change::put(value),
                DELETE => Change::Delete,
                _ => return None,
            };
            changes.insert(key, change);
        }
        Some(changes)
    }
}

fn take_field<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = u32::from_le_bytes(bytes.split_off(..4)?.try_into().ok()?);
    bytes.split_off(..length as usize)
}
