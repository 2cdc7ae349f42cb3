//! The door: the one way by which a read key leaves a node.
//!
//! Any holder may seal it, and the receiver need not trust them, since the header commits to the key.

use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use super::{
    header::Epoch,
    key::ReadKey,
    leaf::{Leaf, LeafSecret, is_later},
};
use crate::{
    codec,
    ids::{EpochHash, PersonId},
    wrapped::WrappedKey,
};

/// Whether an epoch's key may be sealed to a leaf: only if the epoch lists its owner, and it is
/// not from before the refresh that the epoch lists.
///
/// That includes members who have since been removed or who were on another branch, and excludes
/// later joiners. The owner of a replacement device is listed by the keys that they had before, its
/// `former_keys`.
pub fn admits(epoch: &Epoch, leaf: &Leaf, former_keys: &[PersonId]) -> bool {
    let is_fresh = |listed| !is_later(listed, leaf.serial) || leaf.answers == Some(listed);
    let inherits = || former_keys.iter().any(|&old| epoch.roster.lists(old));
    leaf.group == epoch.header.group && epoch.serial_of(leaf.person).map_or_else(inherits, is_fresh)
}

/// A read key that only the holder of one leaf's secret can open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SealedKey(WrappedKey);

impl SealedKey {
    /// Seals a key, unless the door is shut or the leaf is a point of low order.
    pub fn new(
        epoch: &Epoch,
        key: &ReadKey,
        leaf: &Leaf,
        former_keys: &[PersonId],
        rng: impl CryptoRng,
    ) -> Option<SealedKey> {
        admits(epoch, leaf, former_keys).then_some(())?;
        let wrapped = WrappedKey::new(&leaf.key, &info(epoch.id.hash, leaf), &key.0, rng)?;
        #[cfg(feature = "forensics")]
        crate::epochs::handovers::note(leaf.person, key);
        Some(SealedKey(wrapped))
    }

    /// What was sealed, if it was for this epoch and leaf. The header has yet to confirm it.
    pub fn open(&self, epoch: EpochHash, leaf: &Leaf, secret: &LeafSecret) -> Option<ReadKey> {
        self.0.open(&secret.private(), &info(epoch, leaf)).map(ReadKey)
    }
}

/// Binds a sealed key to its group, header and leaf.
fn info(epoch: EpochHash, leaf: &Leaf) -> [u8; 32] {
    codec::hash("door", &(leaf.group, epoch, leaf.hash()))
}
