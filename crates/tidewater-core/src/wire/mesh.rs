//! What only the network reads of a frame.

use serde::{Deserialize, Serialize};

use crate::positions::Positions;

/// What the receiver of an item is to do for others.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Duty {
    /// Whom to pass it on to, in the roster of its epoch.
    pub readers: Positions,
    /// Whether the message's sender would like a receipt.
    pub wants_receipt: bool,
}

/// All that two members say of the network: "Our place is not as we have been told. Find out, for all of us."
#[derive(Clone, Serialize, Deserialize)]
pub struct MeshTalk;

impl MeshTalk {
    /// A later one of the same kind makes this one needless.
    pub(super) fn kind(&self) -> &'static str {
        "survey"
    }
}

/// Names a place: a serial, and then the start of its gateway's ID.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Label(pub u64);

/// One label, and whom it is for, as positions in some roster.
#[derive(Clone, Serialize, Deserialize)]
pub struct Claim {
    /// The label.
    pub label: Label,
    /// Those who have it.
    pub members: Positions,
    /// Those whom its gateway does not hear, nor anyone in their place.
    pub missing: Positions,
}

/// Stands for all of a group's labels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacesDigest {
    /// The sum of their serials. Of two members who differ, the one with the lesser asks first.
    pub serials: u64,
    /// Tells most of those apart that have one sum.
    pub hash: [u8; 1],
}
