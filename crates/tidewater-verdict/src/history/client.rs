//! What the drill asks of a node, and what it finds out by asking.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{EpochId, Group, Id, Micros, Node, Standing, Text};

/// A command, written before the node can have seen it. Set-up's commands may be left out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// Unique in the history, also across machines. A send that was turned away is repeated
    /// under the same number, with the same `due`.
    pub call: u64,
    /// Whose client calls.
    pub node: Node,
    /// The group that it is about.
    pub group: Group,
    /// When the load wanted it made. Waits count from here.
    pub due: Micros,
    /// How long before this record it was made, where the drill wrote it down late.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lag: Option<Micros>,
    /// The people whom a tap names.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub named: Vec<Node>,
    /// What it asks for.
    pub command: Command,
}

/// The commands that bear on the promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Command {
    /// Send a message.
    Send(Text),
    /// Send the message that a started node is given at once, to time its rejoin.
    Probe(Text),
    /// Give this person a seat.
    Join(Node),
    /// End this person's seat. A leave names the caller.
    Remove(Node),
    /// Replace the caller's key.
    Refresh,
    /// Withdraw an earlier removal of this person, which the group lacks.
    Withdraw(Node),
    /// Stop waiting to hear this person, after a lost disk.
    PassOver(Node),
    /// Let in all whom the node has offered to. Its log tells of a join for each.
    Tap,
    /// Take the ledger that the node has [asked](Question) about.
    Take,
}

/// What a node asks its user from now on about a ledger that it has refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// The node.
    pub node: Node,
    /// The group.
    pub group: Group,
    /// The node's name for the question, or none if it asks no more.
    pub id: Option<Id>,
}

/// The end of a [`Call`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    /// The call's number.
    pub call: u64,
    /// What came of it.
    pub outcome: Outcome,
}

/// What came of a call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The node took the message or update, and gave it this ID. It claims to have it on disk.
    Accepted(Id),
    /// The node did it, and there is no ID.
    Done,
    /// The node turned it down with this error code, and changed nothing.
    Rejected(String),
    /// The node died before it answered, and may or may not have done it.
    Lost,
}

/// A group, as one node sees it. Written for each running node and each of its groups when the
/// drain begins and when it ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The node.
    pub node: Node,
    /// The group.
    pub group: Group,
    /// The node's place in it.
    pub standing: Standing,
    /// The epoch that it is in or was last in, and that epoch's key fingerprint.
    pub epoch: Option<(EpochId, Id)>,
    /// That epoch's roster.
    pub roster: Vec<Node>,
    /// How many superseded key states it holds.
    pub old_states: u64,
}

/// The result of trying every key that a node holds, or can derive, on a group's sealed messages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attack {
    /// Whose keys.
    pub node: Node,
    /// Whose messages.
    pub group: Group,
    /// How many keys it had.
    pub keys: u64,
    /// How many messages they were tried on.
    pub tried: u64,
    /// Every message that opened, rightly or not, and the epoch under which that copy was sealed.
    pub opened: Vec<(Id, EpochId)>,
}

/// What a node says that it has sent, by its own names for the kinds of datagram.
pub type Traffic = BTreeMap<String, Volume>;

/// Some datagrams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Volume {
    /// How many.
    pub datagrams: u64,
    /// Their bytes. A node counts only payloads.
    pub bytes: u64,
}
