//! A *fix*: where a member is. It is sealed and signed as a message is, but is pushed once and owed to nobody.

use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce, aead::Aead};
use serde::{Deserialize, Serialize};

use crate::{
    api::Location,
    codec::{self, Bytes},
    epochs::{
        header::{Epoch, EpochTag},
        key::ReadKey,
    },
    identity::{Identity, Signature},
    ids::{Number, PersonId},
};

const PURPOSE: &str = "fix";

/// A location, and how many seconds ago it was found. None takes its sender off the map.
pub type Word = Option<(Location, u32)>;

/// See the module.
#[derive(Clone, Serialize, Deserialize)]
pub struct Fix {
    /// The epoch that it is sealed under.
    pub epoch: EpochTag,
    /// The sender's position in that epoch's roster.
    pub sender: u16,
    /// Fixes are counted apart from messages.
    pub number: Number,
    /// Its key follows from this. The number is not on the disk, so it could come twice.
    salt: [u8; 16],
    ciphertext: Bytes,
    signature: Signature,
}

impl Fix {
    /// Seals and signs one, if the epoch lists its sender.
    pub fn new(
        identity: &Identity,
        (epoch, key): (&Epoch, &ReadKey),
        (number, salt): (Number, [u8; 16]),
        word: Word,
    ) -> Option<Fix> {
        let sender = epoch.roster.position(identity.id())?;
        let ciphertext =
            cipher(key, sender, salt).encrypt(&Nonce::default(), &codec::encode(&word)[..]);
        let ciphertext = Bytes::from(ciphertext.ok()?);
        let signature = identity.sign(PURPOSE, &(epoch.id, number, salt, &ciphertext));
        Some(Fix { epoch: epoch.tag(), sender, number, salt, ciphertext, signature })
    }

    /// Its sender and what it says, if they signed it under this epoch and it is of a place on Earth.
    pub fn open(&self, epoch: &Epoch, key: &ReadKey) -> Option<(PersonId, Word)> {
        let sender = *epoch.roster.get(usize::from(self.sender))?;
        let signed = (epoch.id, self.number, self.salt, &self.ciphertext);
        self.signature.verifies(sender, PURPOSE, &signed).then_some(())?;
        let plain =
            cipher(key, self.sender, self.salt).decrypt(&Nonce::default(), &self.ciphertext[..]);
        let word: Word = codec::decode(&plain.ok()?)?;
        word.is_none_or(|(it, _)| it.position.is_on_earth()).then_some((sender, word))
    }
}

/// Its name is longer than any message's, so the two never share a key.
fn cipher(key: &ReadKey, sender: u16, salt: [u8; 16]) -> ChaCha20Poly1305 {
    ChaCha20Poly1305::new((&*key.derive(&codec::encode(&(PURPOSE, sender, salt)))).into())
}
