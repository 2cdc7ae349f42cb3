//! Anti-entropy: two members compare their state, and each fetches what it lacks.
//!
//! This alone is enough for every promise. A [hello](crate::wire::Hello) carries digests of the
//! ledger, the leaves and the messages, and names the sender's epoch. Everything is then pulled,
//! from one peer at a time, so the receiver sets the pace and nothing is sent twice.
//!
//! | file | its one idea |
//! |---|---|
//! | [`outsiders`] | Those who have no seat, and are still owed something. |
//! | [`ledgers`] | Which ledgers have nothing more to give. |
//! | [`pull`] | Which messages to ask for. |
//! | [`pages`] | How many to serve at a time. |
//! | [`named`] | The same where a peer has named them. |
//! | [`latest`] | Which ones go first in a long backlog. |
//! | [`returns`] | Who has messages of this node's own that it has lost. |
//! | [`retries`] | Whether a draft repeats one of those. |
//!
//! Each is a small machine that is told facts. None sends anything. When to say hello, and whom to ask
//! next for which [`Want`], is decided beyond the [seam](crate::seam).

pub mod latest;
pub mod ledgers;
pub mod named;
pub mod outsiders;
pub mod pages;
pub mod pull;
pub mod retries;
pub mod returns;

use latest::Latest;
use ledgers::{Ledgers, Sighting};
use named::Names;
use outsiders::Outsiders;
use pages::Pages;
use pull::Pull;
use returns::Returns;

use crate::{
    epochs::{header::EpochTag, leaves::LeavesDigest},
    ids::{GroupId, PersonId, UpdateId},
    messages::twins::Place,
    records::Records,
    wire::{Choice, PlacesDigest, Which},
};

/// What a peer seems to have, and this node lacks.
pub enum Want {
    /// A ledger that differs.
    Ledger(Sighting),
    /// The updates that an epoch names.
    Updates(Vec<UpdateId>),
    /// Leaves with this digest.
    Leaves(LeavesDigest),
    /// All that it takes to enter a better head.
    Head(EpochTag),
    /// The epoch of something that was pushed, and its key.
    Epoch(Which),
    /// Places with this digest, which can be told by the positions in this epoch's roster.
    Places(EpochTag, PlacesDigest),
    /// Messages.
    Messages(Box<Pull>),
    /// These messages.
    Named(Names),
    /// Word of someone whom the ledger does not name. The first time, none need be known to lack.
    Names {
        /// Whether it is the first time.
        is_first: bool,
    },
    /// The updates before the summary that this node began at.
    Past,
    /// The messages that must not wait for the backlog.
    Latest(Latest),
    /// This head or a better one, ahead of a long ledger.
    Advance(EpochTag),
    /// Word that the peer has nobody out whom this head lists.
    Assent(EpochTag),
    /// Word on whether some drafts have been sent before.
    Sent(retries::Question),
}

impl Want {
    /// The topic that it belongs to.
    pub fn topic(&self) -> Topic {
        match *self {
            Want::Ledger(_) => Topic::Ledger,
            Want::Updates(_) => Topic::Updates,
            Want::Leaves(_) => Topic::Leaves,
            Want::Head(_) => Topic::Head,
            Want::Epoch(which) => Topic::Epoch(which),
            Want::Places(..) => Topic::Places,
            Want::Messages(_) | Want::Named(_) => Topic::Messages,
            Want::Names { .. } => Topic::Names,
            Want::Past => Topic::Past,
            Want::Advance(_) => Topic::Advance,
            Want::Assent(_) => Topic::Assent,
            Want::Sent(_) => Topic::Sent,
            Want::Latest(Latest { choice, .. }) => Topic::Latest(choice),
        }
    }

    /// About how many bytes its lists take.
    pub fn weight(&self) -> u64 {
        match self {
            Want::Updates(ids) => size_of_val(&ids[..]) as u64,
            Want::Messages(pull) => pull.weight(),
            Want::Named(names) => (2 * names.0.len() * size_of::<Place>()) as u64,
            Want::Latest(latest) => size_of_val(latest.named()) as u64,
            _ => 0,
        }
    }
}

/// Wants of one topic stand in for each other.
#[derive(Clone, Copy, PartialEq)]
pub enum Topic {
    /// A whole ledger.
    Ledger,
    /// Some updates, by name.
    Updates,
    /// Members' leaves.
    Leaves,
    /// A better head.
    Head,
    /// The proof of one epoch.
    Epoch(Which),
    /// The map of places.
    Places,
    /// The backlog of messages.
    Messages,
    /// Word of someone whom the ledger does not name.
    Names,
    /// The updates before this node's first summary.
    Past,
    /// The messages that must not wait for the backlog.
    Latest(Choice),
    /// A head, ahead of a long ledger.
    Advance,
    /// A peer's word that it has nobody in that head out.
    Assent,
    /// A peer's word on whether some drafts have been sent before.
    Sent,
}

/// One group's anti-entropy.
pub struct Sync {
    /// Settles up with those who are not members.
    pub outsiders: Outsiders,
    /// The peers' ledgers that have nothing more to give.
    pub ledgers: Ledgers,
    /// Digests of leaves that have lately been fetched or held, and so have nothing to give.
    pub spent_leaves: Vec<LeavesDigest>,
    /// How fast askers have lately taken their pages of messages.
    pub pages: Pages,
    /// Gets back this node's own forgotten messages.
    pub returns: Returns,
    /// Asks whether a retried request has been carried out before.
    pub retries: retries::Retries,
    /// Those who have been asked for the pressing part of the long backlog that is coming, if one is.
    pub asked_for_latest: Vec<PersonId>,
    /// Whether this node has only just started, so that a member's ledger has its link to itself.
    pub is_starting: bool,
}

impl Sync {
    /// Reads what is noted for the group from the disk.
    pub fn load(group: GroupId, records: &Records) -> Sync {
        Sync {
            outsiders: Outsiders::load(group, records),
            ledgers: Ledgers::default(),
            spent_leaves: Vec::new(),
            pages: Pages::default(),
            returns: Returns::default(),
            retries: retries::Retries::load(group, records),
            asked_for_latest: Vec::new(),
            is_starting: false,
        }
    }
}
