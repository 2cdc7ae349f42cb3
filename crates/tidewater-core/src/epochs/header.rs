//! An epoch's public face: its header, and the hash of that header, which names it.

use serde::{Deserialize, Serialize};

use super::roster::{Roster, RosterCode, RosterHash};
use crate::{
    api::EpochId,
    codec::{self, Bytes},
    identity::{Signed, Statement},
    ids::{EpochHash, GroupId, KeyFingerprint, PersonId, UpdateId},
    mls::ReadKey,
    tuning,
};

/// Heights stay below this, so that JSON can carry them.
pub const HEIGHT_LIMIT: u64 = 1 << 53;

/// An epoch's height and the start of its hash: its name on the wire. It sorts as [`EpochId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EpochTag {
    /// The height.
    pub height: u64,
    /// The start of the hash.
    pub hash: [u8; 12],
}

impl From<EpochId> for EpochTag {
    fn from(id: EpochId) -> EpochTag {
        EpochTag { height: id.height, hash: codec::prefix(&id.hash.0) }
    }
}

impl EpochTag {
    /// Its name on disk, which sorts the highest first.
    pub(crate) fn key(self) -> Vec<u8> {
        self.height.to_be_bytes().iter().chain(&self.hash).map(|byte| !byte).collect()
    }
}

/// Names a commit or a Welcome.
pub type BodyHash = [u8; 16];

/// The hash that a header has for a body.
pub fn body_hash(body: &Bytes) -> BodyHash {
    codec::hash("body", body)
}

/// What the author of a commit says of the epoch that it begins.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    /// The group.
    pub group: GroupId,
    /// One more than its parent's, and 0 for a root.
    pub height: u64,
    /// The epoch that the commit was made on.
    pub parent: Option<EpochHash>,
    /// Who made it.
    pub author: PersonId,
    /// The heads of the author's ledger. Nobody enters the epoch without them, so nobody undoes a
    /// removal for not having heard of it.
    pub ledger: Vec<UpdateId>,
    /// The hash of the MLS group context.
    pub context: [u8; 16],
    /// Who belongs.
    pub roster: RosterHash,
    /// A commitment to the read key.
    pub key: KeyFingerprint,
    /// The MLS commit. A root has none, and nor has a stopgap.
    pub commit: Option<BodyHash>,
    /// The Welcome, if anyone got a new leaf.
    pub welcome: Option<BodyHash>,
    /// A bit for each position in the roster: who did.
    pub welcomed: Bytes,
}

impl Statement for Header {
    const PURPOSE: &'static str = "header";

    fn signer(&self) -> PersonId {
        self.author
    }
}

impl Header {
    /// The ID of its epoch.
    pub fn id(&self) -> EpochId {
        EpochId { height: self.height, hash: EpochHash(codec::hash("epoch", self)) }
    }

    /// The epoch that it was made on.
    pub fn parent_tag(&self) -> Option<EpochTag> {
        Some(EpochId { height: self.height.checked_sub(1)?, hash: self.parent? }.into())
    }

    /// Whether it only lends a read key until a commit comes. Nobody can enter such an epoch.
    pub fn is_stopgap(&self) -> bool {
        self.parent.is_some() && self.commit.is_none() && self.welcome.is_none()
    }

    /// The bits for those of a roster who pass a test.
    pub fn bits(roster: &Roster, test: impl Fn(PersonId) -> bool) -> Bytes {
        let mut bits = Vec::new();
        for (at, _) in roster.iter().enumerate().filter(|(_, person)| test(**person)) {
            bits.resize(at / 8 + 1, 0);
            bits[at / 8] |= 1 << (at % 8);
        }
        bits.into()
    }
}

/// Whether a header is of this group, within bounds, and signed by its author.
pub fn is_well_formed(header: &Signed<Header>, group: GroupId) -> bool {
    header.group == group
        && header.height < HEIGHT_LIMIT
        && header.ledger.len() <= tuning::MOST_HEADS
        && header.welcomed.len() <= 64
        && header.is_genuine()
}

/// An epoch whose header and roster have been checked.
#[derive(Debug)]
pub struct Epoch {
    /// Its ID.
    pub id: EpochId,
    /// Its header.
    pub header: Signed<Header>,
    /// Its roster.
    pub roster: Roster,
}

impl Epoch {
    /// Its name on the wire.
    pub fn tag(&self) -> EpochTag {
        self.id.into()
    }

    /// Whether this person comes in by the Welcome rather than by the commit.
    pub fn welcomes(&self, person: PersonId) -> bool {
        self.roster.position(person).is_some_and(|at| self.welcomes_position(at.into()))
    }

    /// Those who come in by the Welcome, or else those who don't.
    pub fn members(&self, welcomed: bool) -> impl Iterator<Item = PersonId> {
        let chosen = self
            .roster
            .iter()
            .enumerate()
            .filter(move |(at, _)| self.welcomes_position(*at) == welcomed);
        chosen.map(|(_, &person)| person)
    }

    fn welcomes_position(&self, at: usize) -> bool {
        self.header.welcomed.get(at / 8).is_some_and(|bits| bits >> (at % 8) & 1 == 1)
    }
}

/// Proof of who belonged to an epoch, for a peer who may never have been in it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Proof {
    /// The header.
    pub header: Signed<Header>,
    /// The roster.
    pub roster: RosterCode,
    /// The read key, if the door let it through.
    pub key: Option<ReadKey>,
}
