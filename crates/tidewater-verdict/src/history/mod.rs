//! The format of `history.jsonl`: one [`Record`] a line, in order of time.
//!
//! A history says what the drill did and what the nodes told their clients, and nothing of how
//! they came to say it. It is kept small, since a run at full scale has fifteen million lines:
//! nodes and groups are numbers, IDs are cut to 64 bits, and a text is a length and a digest.

mod client;
mod event;
mod file;
mod id;
mod world;

use serde::{Deserialize, Serialize};

pub use client::{Attack, Call, Command, Outcome, Question, Reply, Snapshot, Traffic, Volume};
pub use event::{
    DeliveryState, Epoch, EpochId, Event, Happening, Message, Refusal, SeatState, Standing,
    UpdateKind, UpdateState, Via,
};
pub use file::{Reader, Writer, merge};
pub use id::{Id, Text};
pub use world::{Between, Cell, CellIndex, Cells, Channel, Fault, Links, Offered, Recovery, Vain};

/// The version of this format.
pub const FORMAT: u32 = 1;

/// A node's number in the scenario. It also stands for the node's person.
pub type Node = u32;

/// Stands for a remover whom the reporter does not know. Such a report bears out nobody's update.
pub const UNKNOWN_REMOVER: Node = Node::MAX;
/// A group's number, which the drill gives out from 0.
pub type Group = u32;
/// The drill's own time, in microseconds since set-up began.
pub type Micros = u64;

/// One line of a history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record(pub Micros, pub Entry);

/// What a [`Record`] says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// The first record.
    Header(Header),
    /// The drill is about to form this group. It comes before any other record that names it.
    Group {
        /// Its number.
        group: Group,
        /// Its name in the scenario.
        name: String,
        /// Its first members, the founder first.
        members: Vec<Node>,
    },
    /// The mesh has these cells. It comes before the load.
    Cells(Cells),
    /// A phase begins. Set-up begins with the header, with every node running on clean links.
    Phase(Phase),
    /// The links are these from now on: written when load begins, and for each `set_link`.
    Links(Links),
    /// The drill did this to the mesh or to some nodes. What the quiet phase undoes is written
    /// too, after its [`Phase::Quiet`].
    Fault(Fault),
    /// The drill is about to take one of the scenario's events that the groups must recover from.
    Recovery(Recovery),
    /// A client is about to ask its node for something.
    Call(Call),
    /// The answer to a call.
    Reply(Reply),
    /// A client read this from its node's event log.
    Event(Event),
    /// A client found that its node's question had changed.
    Question(Question),
    /// A client asked its node how a group stands.
    Snapshot(Snapshot),
    /// A client read its node's whole inbox again, as far as it had read it before.
    Inbox {
        /// The node.
        node: Node,
        /// The IDs of the shown messages, in order, folded from the default by [`Id::then`].
        digest: Id,
    },
    /// The drill tried a node's keys on captured messages.
    Attack(Attack),
    /// A node's own counts, written before it is stopped and at the end.
    Stats {
        /// The node.
        node: Node,
        /// The most superseded key states that it has held for one group at once.
        old_states_max: u64,
        /// What this process of the node has sent.
        #[serde(default)]
        sent: Traffic,
    },
    /// A node's own count of what it had sent when the load began.
    SentInSetUp {
        /// The node.
        node: Node,
        /// The counts, which its next [`Entry::Stats`] includes.
        sent: Traffic,
    },
    /// What the OS says that a node used. The last record for each node counts.
    Usage {
        /// The node.
        node: Node,
        /// Its peak resident memory.
        rss_mb: f64,
        /// Its CPU time for each second that it ran after set-up.
        cpu_ms_per_s: f64,
        /// The size of its data folder.
        disk_mb: f64,
    },
    /// What nodes have sent since the last such record from this machine, set-up left out.
    /// Written about once a second, and just before each change of phase.
    Air {
        /// With 28 bytes of header a datagram.
        bytes: u64,
        /// Lost or not.
        datagrams: u64,
    },
    /// For each cell, what this machine's part of the mesh offered it after set-up.
    Offered(Vec<Offered>),
    /// What this machine has seen tried in vain in a second that is over.
    Vain(Vain),
    /// An action found no eligible node. The text says which action.
    Skipped(String),
    /// Something that the report must say, such as that a power loss was only a kill.
    Note(String),
    /// The drill itself fell so far short, for this reason, that the run says nothing of the nodes.
    Unusable(String),
}

/// What was run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Always [`FORMAT`].
    pub format: u32,
    /// The scenario's name.
    pub name: String,
    /// The seed that was used.
    pub seed: u64,
    /// How the nodes ran.
    pub mode: Mode,
    /// How many nodes there are.
    pub nodes: u32,
    /// Each node's person ID, for a reader who compares the history with the nodes' logs.
    pub people: Vec<String>,
    /// How far apart the clocks of the machines that wrote this history may be. 0 on one machine.
    pub clock_error_us: Micros,
}

/// How the nodes ran.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// One OS process a node.
    Processes,
    /// One process, in virtual time.
    Simulated,
}

/// The phases after set-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Load and events begin.
    Load,
    /// Load stops and faults end.
    Quiet,
    /// Ten seconds of quiet have passed.
    Drain,
    /// The drain is over. Final snapshots, inboxes, attacks and counts may follow.
    End,
}
