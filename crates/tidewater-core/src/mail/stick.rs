//! Bundles as a file, which is written and read a piece at a time.
//!
//! Each has a check of its own, so a bad sector costs only the bundle that it is in, and damage is
//! told apart from mail for someone else.

use super::bundle::{MAX_BUNDLE_BYTES, id_of};
use crate::{api::Error, codec};

const NAME: &[u8] = b"Tidewater mail ";
/// What a file begins with.
pub const HEADER: &[u8] = b"Tidewater mail 1\n";
/// A length, an age and a check come before each bundle.
const LEAD_BYTES: usize = 4 + 4 + 16;
/// What it ends with.
pub const END: &[u8] = &[0xff; LEAD_BYTES];

/// A bundle that has been carried for so long, as it is in a file.
pub fn record(bundle: &[u8], age_s: u32) -> Vec<u8> {
    let length = (bundle.len() as u32).to_le_bytes();
    [&length, &age_s.to_le_bytes(), &check(bundle, age_s)[..], bundle].concat()
}

fn check(bundle: &[u8], age_s: u32) -> [u8; 16] {
    codec::hash("stick", &(id_of(bundle), age_s))
}

/// What a file has next.
pub enum Found {
    /// A bundle, and for how many seconds it has been carried.
    Bundle(Vec<u8>, u32),
    /// Something that fails its check.
    Damaged,
    /// Something longer than a bundle may be. It is passed over.
    TooLarge,
}

/// Takes a file apart. It holds one bundle at most, beside what it was last given.
#[derive(Default)]
pub struct Unpacker {
    bytes: Vec<u8>,
    /// How many of them are done with. That is more than there are while something is passed over.
    used: u64,
    has_begun: bool,
    has_ended: bool,
}

impl Unpacker {
    /// Takes the next bytes of the file.
    pub fn push(&mut self, more: &[u8]) -> Result<(), Error> {
        let done = self.used.min(self.bytes.len() as u64);
        self.bytes.drain(..done as usize);
        self.used -= done;
        self.bytes.extend_from_slice(if self.has_ended { &[] } else { more });
        if !self.has_begun && self.bytes.len() >= HEADER.len() {
            self.bytes.starts_with(NAME).then_some(()).ok_or(Error::NotMail)?;
            self.bytes.starts_with(HEADER).then_some(()).ok_or(Error::OtherMailVersion)?;
            (self.has_begun, self.used) = (true, HEADER.len() as u64);
        }
        Ok(())
    }

    /// The next thing that has come in full.
    pub fn pop(&mut self) -> Option<Found> {
        (self.has_begun && !self.has_ended).then_some(())?;
        let rest = self.bytes.get(self.used.try_into().ok()?..)?;
        let (lead, rest) = rest.split_first_chunk::<LEAD_BYTES>()?;
        self.has_ended = lead == END;
        (!self.has_ended).then_some(())?;
        let [length, age_s] = [0, 4].map(|at| u32::from_le_bytes(codec::prefix(&lead[at..])));
        let found = match length as usize {
            length if length > MAX_BUNDLE_BYTES => Found::TooLarge,
            length if check(rest.get(..length)?, age_s) != lead[8..] => Found::Damaged,
            length => Found::Bundle(rest[..length].to_vec(), age_s),
        };
        self.used += LEAD_BYTES as u64 + u64::from(length);
        Some(found)
    }

    /// There are no more bytes. Says whether the file has come to its proper end.
    pub fn finish(self) -> Result<bool, Error> {
        self.has_begun.then_some(self.has_ended).ok_or(Error::NotMail)
    }
}
