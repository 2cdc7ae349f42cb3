//! What is inside a bundle. It proves who wrote it and never when, so none of it is a frame that a
//! live rule would take for an answer.

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::inventory::Inventory;
use crate::{
    codec::{self, Bytes},
    epochs::{header::EpochTag, key::ReadKey, leaf::SignedLeaf, proof::Proof},
    identity::CardTag,
    ids::{FileId, GroupId, PersonId, UpdateId},
    ledger::{LedgerDigest, Offer},
    lives::RunMark,
    messages::{sealed::Sealed, twins::Place},
    organisation::notice::Notice,
};

/// Who has written a letter.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Letterhead {
    /// The group.
    pub group: GroupId,
    /// Who signs it.
    pub writer: PersonId,
    /// The join that they speak under, if they believe that they have a seat.
    pub seat: Option<UpdateId>,
    /// Their disk's card tag,
    pub card: CardTag,
    /// and their run, by which an old image of that disk knows itself for one.
    pub mark: RunMark,
    /// It rises each time that this disk writes, and is the same in all bundles of one writing.
    pub serial: u64,
}

/// One thing in a letter.
#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "one is in memory at a time")]
pub enum Enclosure {
    /// Notices of the writer's organisation.
    Notices(Vec<Notice>),
    /// A page of the ledger.
    Ledger(Offer),
    /// Members' leaves.
    Leaves(Vec<SignedLeaf>),
    /// What the writer has.
    Inventory(Inventory),
    /// An epoch and its key. From here on they are *goods*, which are sealed only to mail keys.
    Epoch(Proof, ReadKey),
    /// The writer is in that epoch.
    Head(EpochTag),
    /// Messages of that epoch.
    Messages(Vec<Sealed>),
    /// All the pieces of a file that a message of that epoch names.
    File(FileId, Vec<Bytes>),
    /// The ledgers that the writer has read whole and would not take, and the heads of its own. It is none of the goods.
    Refused(Vec<LedgerDigest>, Vec<UpdateId>),
    /// Only in the letters of 0.3.0, and passed over.
    Appeal(Vec<Place>, Vec<(PersonId, u32, UpdateId)>),
    /// Only in the letters of 0.3.0, and passed over.
    InTime(Vec<(Place, [u8; 16])>, Vec<(PersonId, u32, UpdateId)>),
}

/// A letterhead, and some enclosures.
pub struct Letter {
    /// The letterhead.
    pub head: Letterhead,
    /// Encoded one after another, so that a reader need have only one in memory.
    pub enclosures: Zeroizing<Vec<u8>>,
}

impl Letter {
    /// One with nothing in it. That tells a newcomer which group to look for.
    pub fn new(head: Letterhead) -> Letter {
        Letter { head, enclosures: Zeroizing::default() }
    }

    /// Adds to it.
    pub fn enclose(&mut self, enclosure: &Enclosure) {
        let bytes = Zeroizing::new(codec::encode(enclosure));
        let needed = self.enclosures.len() + bytes.len();
        // A list that grew by itself would leave its read keys behind in memory.
        if needed > self.enclosures.capacity() {
            let roomier = Zeroizing::new(Vec::with_capacity(2 * needed));
            let old = std::mem::replace(&mut self.enclosures, roomier);
            self.enclosures.extend_from_slice(&old);
        }
        self.enclosures.extend_from_slice(&bytes);
    }

    /// Whether it has a read key, a message or a file.
    pub fn has_goods(&self) -> bool {
        let mut all = std::iter::successors(self.enclosure_at(0), |it| self.enclosure_at(it.1));
        all.any(|it| {
            matches!(it.0, Enclosure::Epoch(..) | Enclosure::Messages(_) | Enclosure::File(..))
        })
    }

    /// The enclosure at an offset, and where the next begins.
    pub fn enclosure_at(&self, offset: usize) -> Option<(Enclosure, usize)> {
        let (enclosure, rest) = codec::decode_start(self.enclosures.get(offset..)?)?;
        Some((enclosure, self.enclosures.len() - rest.len()))
    }
}
