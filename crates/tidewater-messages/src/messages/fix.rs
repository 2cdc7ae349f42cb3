//! A *fix*: where a member is. It is sealed and pushed as a message is, but only each member's last is kept.

use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce, aead::Aead};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    api::Location,
    codec::{self, Bytes},
    epochs::{
        header::{Epoch, EpochTag},
        key::ReadKey,
    },
    identity::{Identity, Signature},
    ids::{GroupId, Number, PersonId},
    positions::Positions,
};

const PURPOSE: &str = "fix";

/// A location, and how many seconds ago it was found. None takes its sender off the map.
pub type Word = Option<(Location, u32)>;

/// A fix as its author has signed it. It can be checked without its epoch, which may be long gone.
#[derive(Clone, Serialize, Deserialize)]
pub struct SignedFix {
    /// The member whom it locates.
    pub author: PersonId,
    /// The epoch that it was sealed under.
    epoch: EpochTag,
    /// That epoch's time to keep.
    pub keep_s: Option<u32>,
    /// Fixes are counted apart from messages, and the count goes on from run to run.
    pub number: Number,
    /// What it says.
    pub word: Word,
    signature: Signature,
}

impl SignedFix {
    /// Whether its author signed it for this group, and it is of a place on Earth.
    pub fn is_sound(&self, group: GroupId) -> bool {
        let signed = (group, self.epoch, self.keep_s, self.number, self.word);
        self.signature.verifies(self.author, PURPOSE, &signed)
            && self.word.is_none_or(|(it, _)| it.position.is_on_earth())
    }
}

/// A fix as it is pushed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Fix {
    /// The epoch that it is sealed under.
    pub epoch: EpochTag,
    /// The sender's position in that epoch's roster.
    pub sender: u16,
    /// See [`SignedFix::number`].
    pub number: Number,
    /// The signature is inside, since guesses at the place could be tried against it.
    contents: Ciphertext,
}

impl Fix {
    /// Seals and signs one, if the epoch lists its sender.
    pub fn new(
        identity: &Identity,
        (epoch, key): (&Epoch, &ReadKey),
        (number, salt): (Number, [u8; 16]),
        word: Word,
    ) -> Option<Fix> {
        let (sender, header) = (epoch.roster.position(identity.id())?, &epoch.header);
        let signature =
            identity.sign(PURPOSE, &(header.group, epoch.tag(), header.keep_s, number, word));
        let contents = Ciphertext::seal(key, sender, salt, &(word, signature))?;
        Some(Fix { epoch: epoch.tag(), sender, number, contents })
    }

    /// What it says, if its sender signed it under this epoch and it is of a place on Earth.
    pub fn open(&self, epoch: &Epoch, key: &ReadKey) -> Option<SignedFix> {
        let (author, header) = (*epoch.roster.get(usize::from(self.sender))?, &epoch.header);
        let (word, signature) = self.contents.open(key, self.sender)?;
        let (epoch, keep_s, number) = (epoch.tag(), header.keep_s, self.number);
        Some(SignedFix { author, epoch, keep_s, number, word, signature })
            .filter(|it| it.is_sound(header.group))
    }
}

/// A fix that a member hands to another who has missed its push.
#[derive(Clone, Serialize, Deserialize)]
pub struct HandedFix {
    /// That fix.
    pub fix: SignedFix,
    /// How many seconds ago it was pushed, by the bootstrap peer's word.
    pub pushed_s_ago: u32,
    /// Those who could read the push, by the roster of the [`FixBatch`]'s epoch.
    pub readers: Positions,
}

/// Handed fixes, sealed under their bootstrap peer's epoch.
#[derive(Clone, Serialize, Deserialize)]
pub struct FixBatch {
    /// That epoch.
    pub epoch: EpochTag,
    contents: Ciphertext,
}

impl FixBatch {
    /// Seals them, if the epoch lists their bootstrap peer.
    pub fn new(
        (epoch, key): (&Epoch, &ReadKey),
        bootstrap_peer: PersonId,
        salt: [u8; 16],
        fixes: &[HandedFix],
    ) -> Option<FixBatch> {
        let contents = Ciphertext::seal(key, epoch.roster.position(bootstrap_peer)?, salt, &fixes)?;
        Some(FixBatch { epoch: epoch.tag(), contents })
    }

    /// The fixes, which have yet to be checked.
    pub fn open(
        &self,
        epoch: &Epoch,
        key: &ReadKey,
        bootstrap_peer: PersonId,
    ) -> Option<Vec<HandedFix>> {
        self.contents.open(key, epoch.roster.position(bootstrap_peer)?)
    }
}

/// What two members say to find and hand over the fixes that one of them has missed.
#[derive(Clone, Serialize, Deserialize)]
pub enum FixTalk {
    /// "This is the digest of the fixes that I hold and you may read."
    Offer([u8; 8]),
    /// The answer: "Mine have that digest too."
    Same([u8; 8]),
    /// The other answer: "Of the authors whose IDs begin so, I hold the fixes with these counts."
    Held(Vec<([u8; 8], u32)>),
    /// The answer to that: later ones.
    Batch(FixBatch),
}

#[derive(Clone, Serialize, Deserialize)]
struct Ciphertext {
    /// Its key follows from this. A fix's number could come twice, after a lost disk.
    salt: [u8; 16],
    bytes: Bytes,
}

impl Ciphertext {
    fn seal(key: &ReadKey, sealer: u16, salt: [u8; 16], plain: &impl Serialize) -> Option<Self> {
        let bytes = cipher(key, sealer, salt).encrypt(&Nonce::default(), &codec::encode(plain)[..]);
        Some(Ciphertext { salt, bytes: bytes.ok()?.into() })
    }

    fn open<T: DeserializeOwned>(&self, key: &ReadKey, sealer: u16) -> Option<T> {
        let plain = cipher(key, sealer, self.salt).decrypt(&Nonce::default(), &self.bytes[..]);
        codec::decode(&plain.ok()?)
    }
}

/// Its name is longer than any message's, so the two never share a key.
fn cipher(key: &ReadKey, sealer: u16, salt: [u8; 16]) -> ChaCha20Poly1305 {
    ChaCha20Poly1305::new((&*key.derive(&codec::encode(&(PURPOSE, sealer, salt)))).into())
}
