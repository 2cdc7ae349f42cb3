//! An epoch's key. One member draws it, and it owes nothing to its parent's.

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{codec, ids::KeyFingerprint};

/// The secret that an epoch's messages are sealed under.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadKey(pub(super) Zeroizing<[u8; 32]>);

impl From<[u8; 32]> for ReadKey {
    fn from(bytes: [u8; 32]) -> ReadKey {
        ReadKey(Zeroizing::new(bytes))
    }
}

impl ReadKey {
    /// What clients compare. It reveals nothing about the key.
    pub fn fingerprint(&self) -> KeyFingerprint {
        KeyFingerprint(codec::prefix(&blake3::derive_key("tidewater key fingerprint", &self.0[..])))
    }

    /// A key for one message, which `name` must tell apart from all others in the epoch.
    pub fn derive(&self, name: &[u8]) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(blake3::keyed_hash(&self.0, name).into())
    }

    /// A commitment to this key and to `context` together.
    pub(super) fn commit_to(&self, context: &[u8]) -> [u8; 32] {
        *mix("tidewater key commitment", &[&self.0[..], context])
    }
}

/// Derives 32 bytes from some parts in a row. Only the last may vary in length.
pub(super) fn mix(purpose: &str, parts: &[&[u8]]) -> Zeroizing<[u8; 32]> {
    Zeroizing::new(blake3::derive_key(purpose, &Zeroizing::new(parts.concat())))
}
