//! Bundles as a file, which is written and read a piece at a time.
//!
//! Each has a check of its own, and the file's first line after it. So a bad sector costs only the
//! bundles that it touches, files can be joined, and damage is told apart from mail for someone else.

use super::bundle::{MAX_BUNDLE_BYTES, id_of};
use crate::{api::Error, codec};
use tidewater_base::terms::WIRE_VERSION;

const NAME: &[u8] = b"Tidewater mail ";
/// What a file begins with, and what follows each bundle. A release refuses a file with a later digit than its own,
/// since it would count messages as read that it can't understand.
pub const HEADER: &[u8] = b"Tidewater mail 2\n";
const _: () = assert!(WIRE_VERSION == 18, "each wire format has the next digit in HEADER");
/// An age and a check come before each bundle.
const LEAD_BYTES: usize = 4 + 16;
/// What it ends with.
pub const END: &[u8] = &[0xff; LEAD_BYTES];

/// A bundle that has been carried for so long, as it is in a file. One that has been made to spoil a
/// courier's file, with the header in it, is left out.
pub fn record(bundle: &[u8], age_s: u32) -> Vec<u8> {
    match header_in(bundle) {
        None => [&age_s.to_le_bytes(), &check(bundle, age_s)[..], bundle, HEADER].concat(),
        Some(_) => Vec::new(),
    }
}

fn check(bundle: &[u8], age_s: u32) -> [u8; 16] {
    codec::hash("stick", &(id_of(bundle), age_s))
}

fn header_in(bytes: &[u8]) -> Option<usize> {
    bytes.windows(HEADER.len()).position(|it| it[0] == HEADER[0] && is_header(it))
}

/// Whether it is that of this release, or of an earlier one.
fn is_header(line: &[u8]) -> bool {
    matches!(line.strip_prefix(NAME), Some([digit, b'\n']) if (b'1'..=HEADER[NAME.len()]).contains(digit))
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
    /// How many of them are done with, and before which no header has yet to be found.
    used: usize,
    searched: usize,
    has_begun: bool,
    /// What its first line is refused as, until a sound one shows that to be damage.
    refusal: Option<Error>,
    /// Whether the start of what comes next has been dropped for its length.
    is_too_large: bool,
}

impl Unpacker {
    /// Takes the next bytes of the file.
    pub fn push(&mut self, more: &[u8]) -> Result<(), Error> {
        if self.searched - self.used > LEAD_BYTES + MAX_BUNDLE_BYTES {
            self.refusal.clone().map_or(Ok(()), Err)?;
            (self.used, self.is_too_large) = (self.searched, true);
        }
        self.bytes.drain(..self.used);
        self.searched -= std::mem::take(&mut self.used);
        self.bytes.extend_from_slice(more);
        if !self.has_begun && self.bytes.len() >= HEADER.len() {
            self.refusal = match self.bytes.starts_with(NAME) {
                true => {
                    (!is_header(&self.bytes[..HEADER.len()])).then_some(Error::OtherMailVersion)
                }
                false => Some(Error::NotMail),
            };
            (self.has_begun, self.used, self.searched) = (true, HEADER.len(), HEADER.len());
        }
        Ok(())
    }

    /// The next thing that has come in full.
    pub fn pop(&mut self) -> Option<Found> {
        loop {
            let Some(offset) = header_in(&self.bytes[self.searched..]) else {
                self.searched = self.searched.max(self.bytes.len().saturating_sub(HEADER.len()));
                return None;
            };
            let record = &self.bytes[self.used..self.searched + offset];
            self.searched += offset + HEADER.len();
            (self.used, self.refusal) = (self.searched, None);
            if std::mem::take(&mut self.is_too_large)
                || record.len() > LEAD_BYTES + MAX_BUNDLE_BYTES
            {
                return Some(Found::TooLarge);
            } else if record != END {
                return Some(bundle_in(record).unwrap_or(Found::Damaged));
            }
        }
    }

    /// There are no more bytes. Says whether the file has come to its proper end.
    pub fn finish(self) -> Result<bool, Error> {
        self.refusal.map_or(Ok(()), Err)?;
        self.has_begun.then(|| self.bytes[self.used..] == *END).ok_or(Error::NotMail)
    }
}

fn bundle_in(record: &[u8]) -> Option<Found> {
    let (lead, bundle) = record.split_first_chunk::<LEAD_BYTES>()?;
    let age_s = u32::from_le_bytes(codec::prefix(lead));
    (check(bundle, age_s) == lead[4..]).then(|| Found::Bundle(bundle.to_vec(), age_s))
}
