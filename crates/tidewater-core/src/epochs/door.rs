//! The door: the one way by which a read key leaves a node.
//!
//! It is sealed with HPKE (RFC 9180, base mode, X25519, HKDF-SHA256 and ChaCha20-Poly1305). Any
//! holder may do that, and the receiver need not trust them, since the header commits to the key.

use hpke::{
    Deserializable, Kem as _, OpModeR, OpModeS, Serializable, aead::ChaCha20Poly1305,
    kdf::HkdfSha256,
};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;
use zeroize::Zeroizing;

use super::{
    handovers,
    header::Epoch,
    key::ReadKey,
    leaf::{Kem, Leaf, LeafSecret, is_later},
};
use crate::{
    codec,
    ids::{EpochHash, PersonId},
    work,
};

/// Whether an epoch's key may be sealed to a leaf: only if the epoch lists its owner, and it is
/// not from before the refresh that the epoch lists.
///
/// That includes members who have since been removed or who were on another branch, and excludes
/// later joiners. The owner of a replacement device is listed by the keys that they had before, its
/// `forebears`.
pub fn admits(epoch: &Epoch, leaf: &Leaf, forebears: &[PersonId]) -> bool {
    let is_fresh = |listed| !is_later(listed, leaf.serial) || leaf.answers == Some(listed);
    let inherits = || forebears.iter().any(|&old| epoch.roster.lists(old));
    leaf.group == epoch.header.group && epoch.serial_of(leaf.person).map_or_else(inherits, is_fresh)
}

/// A read key that only the holder of one leaf's secret can open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SealedKey {
    encapsulated: [u8; 32],
    ciphertext: ByteArray<48>,
}

impl SealedKey {
    /// Seals a key, unless the door is shut or the leaf is a point of low order.
    pub fn new(
        epoch: &Epoch,
        key: &ReadKey,
        leaf: &Leaf,
        forebears: &[PersonId],
        mut rng: impl CryptoRng,
    ) -> Option<SealedKey> {
        admits(epoch, leaf, forebears).then_some(())?;
        work::count(|work| work.key_agreements += 2);
        let (encapsulated, ciphertext) =
            hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, Kem>(
                &OpModeS::Base,
                &Deserializable::from_bytes(&leaf.key).ok()?,
                &info(epoch.id.hash, leaf),
                &*key.0,
                &[],
                &mut rng,
            )
            .ok()?;
        let ciphertext = ByteArray::new(ciphertext.try_into().ok()?);
        handovers::note(leaf.person, key);
        Some(SealedKey { encapsulated: encapsulated.to_bytes().into(), ciphertext })
    }

    /// What was sealed, if it was for this epoch and leaf. The header has yet to confirm it.
    pub fn open(&self, epoch: EpochHash, leaf: &Leaf, secret: &LeafSecret) -> Option<ReadKey> {
        work::count(|work| work.key_agreements += 2);
        let plaintext = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, Kem>(
            &OpModeR::Base,
            &Kem::derive_keypair(&*secret.0).0,
            &Deserializable::from_bytes(&self.encapsulated).ok()?,
            &info(epoch, leaf),
            &*self.ciphertext,
            &[],
        );
        Some(ReadKey::from(*Zeroizing::new(plaintext.ok()?).first_chunk()?))
    }
}

/// Binds a sealed key to its group, header and leaf.
fn info(epoch: EpochHash, leaf: &Leaf) -> [u8; 32] {
    codec::hash("door", &(leaf.group, epoch, leaf.hash()))
}
