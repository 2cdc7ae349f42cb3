//! A message without what its reader can work out: most of its epoch's name, and the cipher's tag.
//!
//! Nearly all of a group's airtime is the last hop of its messages, to readers who have had the
//! epoch and its key for a long time. The reader restores the very bytes that were signed and
//! checks them as any others, so nothing is trusted that was not before.

use serde::{Deserialize, Serialize};

use super::sealed::{After, Envelope, Sealed};
use crate::{
    MAX_DATAGRAM_BYTES,
    codec::{self, Bytes},
    epochs::keyring::Known,
    identity::Signature,
    ids::Number,
};

/// The short form of a message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Brief {
    /// The start of its epoch's hash.
    pub epoch: [u8; 3],
    sender: u16,
    number: Number,
    after: After,
    untagged: Bytes,
    signature: Signature,
}

impl Brief {
    /// The short form, unless the envelope says something out of the ordinary, or the message is
    /// so long that little would be gained and much sent twice to a reader who can't restore it.
    pub fn of(sealed: &Sealed) -> Option<Brief> {
        let Envelope {
            epoch,
            sender,
            number,
            ref after,
            ref except,
            ref run_ends,
            urgent,
            is_leftover,
            generation,
        } = sealed.envelope;
        let is_ordinary = except.is_empty() && run_ends.is_empty() && !urgent && !is_leftover;
        if !is_ordinary || generation > 0 || sealed.bytes() > MAX_DATAGRAM_BYTES {
            return None;
        }
        let (untagged, signature) = sealed.untagged()?;
        let (epoch, untagged) = (codec::prefix(&epoch.hash), untagged.to_vec().into());
        Some(Brief { epoch, sender, number, after: after.clone(), untagged, signature })
    }

    /// What tells its message from all others: the start of its epoch's hash, its sender and its number.
    pub fn name(&self) -> ([u8; 3], u16, Number) {
        (self.epoch, self.sender, self.number)
    }

    /// The message, if this is its epoch and the key is here. It has yet to be verified.
    pub fn restore(&self, known: &Known) -> Option<Sealed> {
        let envelope = Envelope {
            epoch: known.epoch.tag(),
            sender: self.sender,
            number: self.number,
            after: self.after.clone(),
            except: Vec::new(),
            run_ends: Vec::new(),
            urgent: false,
            is_leftover: false,
            generation: 0,
        };
        Sealed::retagged(envelope, known.own_key()?, &self.untagged, self.signature.clone())
    }
}
