//! A *block*: neighbouring rows, packed into one page.
//!
//! A key is mostly the same as the one before it, so only the rest of it is written. The first is
//! written against the block's own name, which is that key.

use serde::{Deserialize, Serialize};

use crate::tuning::BLOCK_BYTES;

/// A row's value, as a block has it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Value<'a> {
    Short(#[serde(with = "serde_bytes")] &'a [u8]),
    /// The ID of a value that has pages of its own.
    Long(i64),
}

/// A row, with the key that it is found by.
pub(crate) type Entry<'a> = (Vec<u8>, Value<'a>);

#[derive(Serialize, Deserialize)]
struct Coded<'a> {
    shared: usize,
    #[serde(with = "serde_bytes")]
    rest: &'a [u8],
    value: Value<'a>,
}

/// Goes through a block's rows.
pub(crate) struct Reader<'a> {
    key: Vec<u8>,
    bytes: &'a [u8],
}

impl<'a> Reader<'a> {
    pub fn new(name: &[u8], bytes: &'a [u8]) -> Reader<'a> {
        Reader { key: name.to_vec(), bytes }
    }

    /// The next row. A block has been checked, so it is as [`encode`] made it.
    pub fn next(&mut self) -> Option<(&[u8], Value<'a>)> {
        let (Coded { shared, rest, value }, bytes) = postcard::take_from_bytes(self.bytes).ok()?;
        self.bytes = bytes;
        self.key.truncate(shared);
        self.key.extend(rest);
        Some((&self.key, value))
    }
}

/// Writes rows that [`cut`] has put together, and says how many bytes they take.
pub(crate) fn encode(rows: &[Entry], block: &mut [u8]) -> usize {
    (0..rows.len()).fold(0, |used, at| {
        let written = postcard::to_slice(&coded(rows, at), &mut block[used..]);
        used + written.expect("they were cut to fit").len()
    })
}

/// Cuts rows into as few blocks as hold them. All are full but the last, or else the first.
pub(crate) fn cut<'a, 'b>(rows: &'a [Entry<'b>], is_room_first: bool) -> Vec<&'a [Entry<'b>]> {
    let size =
        |row: Coded| postcard::experimental::serialized_size(&row).expect("it is plain data");
    let alone = |at: usize| size(coded(&rows[at..], 0));
    let (mut blocks, mut left) = (Vec::new(), 0..rows.len());
    while !left.is_empty() {
        let start = if is_room_first { left.end - 1 } else { left.start };
        let (mut block, mut followers) = (start..start + 1, 0);
        while block != left {
            let (grown, follower) = match is_room_first {
                true => (block.start - 1..block.end, block.start),
                false => (block.start..block.end + 1, block.end),
            };
            followers += size(coded(rows, follower));
            if alone(grown.start) + followers > BLOCK_BYTES {
                break;
            }
            block = grown;
        }
        left = if is_room_first { left.start..block.start } else { block.end..left.end };
        blocks.push(&rows[block]);
    }
    blocks
}

fn coded<'a>(rows: &'a [Entry], at: usize) -> Coded<'a> {
    let (before, (key, value)) = (&rows[at.saturating_sub(1)].0, &rows[at]);
    let shared = before.iter().zip(key).take_while(|(a, b)| a == b).count();
    Coded { shared, rest: &key[shared..], value: *value }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_row_is_in_one_block_and_only_the_chosen_end_has_room() {
        let key = |n: u32| [&[7; 200][..], &n.to_be_bytes()].concat();
        let rows: Vec<_> = (0..1000).map(|n| (key(n), Value::Short(&[1; 100]))).collect();
        for is_room_first in [false, true] {
            let blocks = cut(&rows, is_room_first);
            assert_eq!(blocks[0].contains(&rows[0]), !is_room_first);
            let mut read = Vec::new();
            for (at, block) in blocks.iter().enumerate() {
                let mut bytes = [0; BLOCK_BYTES];
                let used = encode(block, &mut bytes);
                assert!(used > BLOCK_BYTES - 120 || at == blocks.len() - 1);
                let mut reader = Reader::new(&block[0].0, &bytes[..used]);
                while let Some((key, value)) = reader.next() {
                    assert_eq!(value, rows[0].1);
                    read.push(key.to_vec());
                }
            }
            read.sort();
            assert!(read.into_iter().eq((0..1000).map(key)));
        }
    }
}
