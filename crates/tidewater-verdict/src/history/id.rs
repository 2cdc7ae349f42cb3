//! Short stand-ins for IDs and texts.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The first 64 bits of a message's or update's ID, an epoch's hash or a key's fingerprint.
///
/// It is written in hex, so it is a prefix of what the node's own API prints.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(pub u64);

impl Id {
    /// Cuts a longer ID short.
    pub fn of<const N: usize>(bytes: &[u8; N]) -> Id {
        Id(bytes.iter().take(8).fold(0, |id, &byte| id << 8 | u64::from(byte)))
    }

    /// Extends the digest of a sequence of IDs by one more.
    #[must_use]
    pub fn then(self, next: Id) -> Id {
        Id(xxh3_64_with_seed(&next.0.to_be_bytes(), self.0))
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Id {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Id, D::Error> {
        deserializer.deserialize_str(HexVisitor)
    }
}

/// Parses without the allocation that going through `String` would cost on every line.
struct HexVisitor;

impl de::Visitor<'_> for HexVisitor {
    type Value = Id;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("up to 16 hexadecimal digits")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Id, E> {
        u64::from_str_radix(text, 16).map(Id).map_err(E::custom)
    }
}

/// A message's text: its length in bytes, and a digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Text(pub u32, pub Id);

impl Text {
    /// Digests a text.
    pub fn of(text: &str) -> Text {
        Text(text.len() as u32, Id(xxh3_64(text.as_bytes())))
    }

    /// Stands for a handover, which has no text. No client of a drill asks for one.
    pub const HANDOVER: Text = Text(0, Id(0));
}
