//! What a client sees of mail.

use serde::{Deserialize, Serialize};

use crate::ids::{GroupId, MessageId, PersonId};

/// This node's part in the mail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Mail {
    /// What it carries for others, if it is a box or a courier.
    pub bag: Option<Bag>,
    /// Those with whom it leaves its own.
    pub carriers: Vec<Carrier>,
    /// The groups that hold something back until the user has answered them: messages that are not
    /// sealed yet, or after a lost disk, everything.
    pub held_back: Vec<GroupId>,
    /// The messages whose files were too large for the mail that each group last wrote in this run.
    #[serde(default)]
    pub files_left_out: Vec<FileLeftOut>,
}

/// A message that has gone by mail without its file, which needs a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct FileLeftOut {
    /// Its group.
    pub group: GroupId,
    /// Its ID.
    pub message: MessageId,
}

/// What a node carries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Bag {
    /// How many bundles.
    pub bundles: u64,
    /// Their size.
    pub bytes: u64,
    /// What they may take.
    pub cap_bytes: u64,
    /// When someone last left or fetched one, in this run.
    pub used_s_ago: Option<u64>,
    /// Whether a stick lacks the messages that were here before a restore, since the node may have forgotten a
    /// revocation. That ends once it has heard two colleagues and the officers, or all that it knows.
    #[serde(default)]
    pub is_withholding: bool,
}

/// A box or a courier that this node uses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Carrier {
    /// Who it is.
    pub id: PersonId,
    /// What they are called.
    pub name: String,
    /// Whether the user has named them. If not, they are a colleague who has offered, or a gate's box.
    pub is_named: bool,
    /// How the last visit went.
    pub state: CarrierState,
    /// When one last came to its end, in this run.
    pub visited_s_ago: Option<u64>,
}

/// How a visit to a carrier went.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum CarrierState {
    /// It is still going on.
    Visiting,
    /// All was fetched and left.
    Visited,
    /// The carrier did not answer.
    OutOfReach,
    /// It answered that it carries no mail.
    Closed,
    /// It has no room on its disk.
    Full,
}

/// What became of the bundles in a file. Each is in one of the first six counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Loaded {
    /// They had something new, if only word of what their writer has.
    pub taken: u64,
    /// All of it was here already.
    pub nothing_new: u64,
    /// They are for other people or other groups, or for a key that this node has erased.
    pub not_for_you: u64,
    /// Some of it could not be taken: room was short, or it follows mail that has not come.
    /// A box or a courier also counts those that it has no room to carry on.
    pub incomplete: u64,
    /// They have been changed since they were written.
    pub damaged: u64,
    /// They are longer than a bundle may be, and were passed over.
    pub too_large: u64,
    /// How many of all these this node now carries on, as a box or a courier.
    pub carried: u64,
    /// The new messages.
    pub messages: u64,
    /// How many of their files have not come with them.
    #[serde(default)]
    pub files_left_out: u64,
    /// The new joins, removals and other updates.
    pub updates: u64,
    /// Whether the file's end is missing.
    pub is_cut_short: bool,
}
