//! What a node tells its client: the API's events, in the history's short terms.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Group, Id, Micros, Node, Text};

/// One entry of a node's event log. Each is written once in a life of the node, set-up's too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Whose log.
    #[serde(rename = "n")]
    pub node: Node,
    /// The group that it happened in.
    #[serde(rename = "g")]
    pub group: Group,
    /// Its place in the log.
    #[serde(rename = "c")]
    pub cursor: u64,
    /// How long before this record it had become durable, where the drill read it late.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lag: Option<Micros>,
    /// What happened.
    #[serde(rename = "is")]
    pub what: Happening,
}

/// The kinds of event that bear on the promises.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Happening {
    /// Another member's message was placed in the inbox.
    Shown(Message),
    /// A message was offered out of turn, marked so, since an earlier one of its sender is missing.
    Ahead(Message),
    /// A message was handed over outside the inbox, since later ones of its sender had been shown.
    Late(Message),
    /// The node accepted a message of its own, or got one back after losing its disk.
    Accepted(Message),
    /// One of the node's messages changed state.
    Delivery {
        /// The message.
        id: Id,
        /// Its state.
        state: DeliveryState,
        /// The epoch that it was sealed under, once it has been.
        epoch: Option<EpochId>,
        /// The members who are said to hold it.
        holders: Vec<Node>,
    },
    /// An update that the node started changed state.
    Update {
        /// The update.
        id: Id,
        /// What it asks for.
        kind: UpdateKind,
        /// Its state.
        state: UpdateState,
        /// The node's epoch when the state changed.
        epoch: Option<EpochId>,
    },
    /// The node entered an epoch.
    Epoch(Epoch),
    /// The node's ledger changed someone's seat.
    Seat {
        /// Whose seat.
        person: Node,
        /// Counts the person's seats in the group from 0.
        generation: u32,
        /// What became of it.
        state: SeatState,
        /// Who invited or removed them, or [`UNKNOWN_REMOVER`](super::UNKNOWN_REMOVER).
        by: Node,
    },
    /// The node's own place in the group changed.
    Standing(Standing),
}

/// A message, as a reader sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// The same at every node.
    pub id: Id,
    /// Who signed it.
    #[serde(rename = "by")]
    pub sender: Node,
    /// The epoch that it was sealed under.
    #[serde(rename = "in")]
    pub epoch: Option<EpochId>,
    /// What it says.
    pub text: Text,
}

/// An epoch's height and hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EpochId(pub u64, pub Id);

impl fmt::Display for EpochId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.0, self.1)
    }
}

/// A node's entry into an epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// The epoch.
    pub id: EpochId,
    /// The hash of the epoch that it was committed on; none for a root.
    pub parent: Option<Id>,
    /// Who committed it.
    pub author: Node,
    /// The fingerprint of the read key that the node holds.
    pub key: Id,
    /// The serial that the epoch lists for the node's leaf, which each refresh raises.
    pub leaf_serial: u64,
    /// How the node got in.
    pub via: Via,
    /// Whom the roster lists that the one in the log's previous such event did not.
    pub added: Vec<Node>,
    /// Whom that roster listed and this one does not.
    pub removed: Vec<Node>,
}

/// The ways into an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Via {
    /// The node made the commit.
    Committed,
    /// It moved there from another epoch.
    Followed,
    /// It was in none.
    Joined,
}

/// The states of a message at its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeliveryState {
    /// Held back by the send gate.
    Waiting,
    /// Sealed and on its way.
    Sent,
    /// Held by two other members.
    Saved,
    /// Never to be sent, because the sender lost its seat.
    Unsent,
}

/// What an update asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UpdateKind {
    /// Give this person a seat.
    Join(Node),
    /// End this person's seat.
    Remove(Node),
    /// Replace the starter's key.
    Refresh,
}

/// The states of an update at its starter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UpdateState {
    /// Not carried out yet, or not any more.
    Pending,
    /// Carried out.
    Applied,
    /// It will not be carried out.
    Refused(Refusal),
}

/// The only reasons for refusing an update. A history with any other can't be written or read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    /// Its starter lost its seat.
    StarterLostSeat,
    /// The group is full.
    GroupFull,
    /// The person was already in, or already out.
    AlreadyDone,
    /// The joiner had been removed for cause.
    RemovedForCause,
    /// Its starter then asked for the opposite.
    Superseded,
}

/// The states of a seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SeatState {
    /// The person is a member.
    Standing,
    /// Ended for good.
    Removed,
    /// Its join fell.
    Overturned,
}

/// A node's place in a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It has a seat, and no keys yet.
    Joining,
    /// It has a seat and is in an epoch.
    Member,
    /// It has no seat.
    Out,
    /// It is a member, and knows of a rival group that gives it no seat.
    Schism,
}
