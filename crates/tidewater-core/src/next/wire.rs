//! What only the network reads of a frame.

use serde::{Deserialize, Serialize};

use crate::{ids::PersonId, positions::Positions};

/// What the receiver of an item is to do for others.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Duty {
    /// Whom to pass it on to, in the roster of its epoch.
    pub readers: Positions,
    /// Whether the message's sender would like a receipt.
    pub wants_receipt: bool,
    /// Whether another has had this duty, and may be doing it after all.
    pub is_repeat: bool,
}

/// What two members say of the network.
#[derive(Clone, Serialize, Deserialize)]
pub enum MeshTalk {
    /// "I don't hear these members. If you do, name them as your neighbours."
    WhoHears(Vec<PersonId>),
}

impl MeshTalk {
    /// A later one of the same kind makes this one needless.
    pub(crate) fn kind(&self) -> &'static str {
        match self {
            MeshTalk::WhoHears(_) => "who hears",
        }
    }
}

/// Names a claim: a serial, and then the start of its surveyor's ID.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Label(pub u64);

/// What a survey has found, by positions in some roster.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Claim {
    /// Its label.
    pub label: Label,
    /// Those who are in the surveyor's place.
    pub members: Positions,
    /// The claim whose place they join, unless they make a new one.
    pub joins: Option<Label>,
    /// Those who were, and are equally far from it or silent.
    pub bands: Vec<Positions>,
    /// Its round trip to one member of each place, in tenths of a millisecond.
    pub trips: Vec<(u16, u16)>,
    /// Whether over a quarter of the group was silent.
    pub is_split: bool,
}

/// Stands for all of a group's labels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacesDigest {
    /// The sum of their serials. Of two members who differ, the one with the lesser asks first.
    pub serials: u64,
    /// Tells most of those apart that have one sum.
    pub hash: [u8; 1],
}
