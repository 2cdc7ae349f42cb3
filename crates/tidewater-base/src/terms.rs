//! The few limits and types that clients see, and that the lowest layers need too.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::ids::{EpochHash, PersonId};

/// The version of the wire format.
pub const WIRE_VERSION: u8 = 18;
/// The largest datagram.
pub const MAX_DATAGRAM_BYTES: usize = 1200;

/// Who adds and removes in a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Authority {
    /// The members who alone may, longest-standing first. With none, anyone may.
    pub admins: Vec<PersonId>,
    /// While there are none: the longest-standing member, who may choose some.
    pub chooser: Option<PersonId>,
    /// A member who says that the admins are gone, and becomes one if none answers for an hour.
    pub claimant: Option<PersonId>,
}

/// An epoch's ID and hash. The derived order is the winner rule's.
#[derive(
    Clone, Debug, PartialEq, Copy, Default, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct EpochId {
    /// How many commits lie between the group's founding and this epoch.
    pub height: u64,
    /// Tells apart the epochs of one height.
    pub hash: EpochHash,
}

/// How long ago a device can be said to have been lost: a fortnight, in seconds.
pub const MAX_LOSS_AGE_S: u32 = 14 * 24 * 3600;

/// The most members that a group takes.
pub const MAX_MEMBERS: usize = 500;
/// The most pins that are a group's brief at one time.
pub const MAX_PINS: usize = 16;

/// The longest name of a person or a group, in Unicode's code points.
pub const MAX_NAME_CHARACTERS: usize = 80;

/// Someone whom this node has tried to talk to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Peer {
    /// The person.
    pub id: PersonId,
    /// Where this node sends to, if it knows of any address.
    #[cfg_attr(feature = "schema", schema(value_type = Option<String>))]
    pub address: Option<SocketAddr>,
    /// Whether the way to them leads through another node instead.
    pub is_relayed: bool,
    /// When a datagram last came from them.
    pub last_heard_ms_ago: Option<u64>,
    /// The smoothed round trip.
    pub round_trip_ms: Option<u64>,
    /// Whether they answer.
    pub in_reach: bool,
}

/// The states of a seat.
#[derive(Clone, Debug, PartialEq, Copy, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum SeatState {
    /// The person is a member. Not reported for the seats that a node finds when it joins.
    Standing,
    /// Ended for good. From this event on, the node seals nothing that this seat can read.
    Removed,
    /// Its join fell, because the inviter was removed by someone who had not seen it, or the
    /// group was full. Or it had not seen a removal of the person. Any member can invite them again.
    Overturned,
}

/// Counts since the node started.
#[derive(Clone, Debug, PartialEq, Copy, Default, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Stats {
    /// Datagrams handed to the driver.
    pub datagrams_sent: u64,
    /// Their payloads.
    pub bytes_sent: u64,
    /// Datagrams that authenticated.
    pub datagrams_received: u64,
    /// Their payloads.
    pub bytes_received: u64,
    /// Datagrams that did not authenticate, or were replays.
    pub datagrams_rejected: u64,
    /// Handshakes from a node that speaks another version of the wire format.
    pub version_mismatches: u64,
    /// Datagrams whose frames were sent again for want of an ack.
    pub retransmissions: u64,
    /// What was sent, by kind.
    pub sent: Traffic,
    /// Commits that this node made.
    pub commits_made: u64,
    /// Other members' epochs that it entered. Each is one step, however far ahead it was.
    pub commits_processed: u64,
    /// The most superseded read keys that it has held for one group at once.
    pub old_states_max: u64,
}

/// The datagrams that a node has sent, by kind. An ack that rides with frames counts as they do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Traffic {
    /// Frames, for the first time.
    pub first_sends: Volume,
    /// Frames again, for want of an ack or as a second copy on a lossy link.
    pub retries: Volume,
    /// Acks that went alone.
    pub acks: Volume,
    /// Pings, knocks, and the replies to knocks.
    pub probes: Volume,
    /// Openings and their answers.
    pub handshakes: Volume,
    /// Anti-entropy: digests and requests, for the first time and with no other frame.
    pub digests: Volume,
    /// Other nodes' datagrams, passed on.
    pub forwarded: Volume,
}

/// Some datagrams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Volume {
    /// How many.
    pub datagrams: u64,
    /// Their payloads.
    pub bytes: u64,
}

/// Why a card, a certificate or a notice is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)] // Each variant's text is its documentation.
pub enum CredentialError {
    #[error("this is not a valid contact card; ask its owner to show it again, and copy all of it")]
    BadCard,
    #[error(
        "this certificate is damaged or forged; ask an officer for a new one, and copy all of it"
    )]
    BadCertificate,
    #[error("a name needs 1 to {MAX_NAME_CHARACTERS} characters, on one line; choose another")]
    BadName,
    #[error("this notice is damaged, or its signer had no right to it; ask an officer for another")]
    BadNotice,
    #[error(
        "a loss is at most 14 days old, and a replacement is neither the lost device nor its signer's own; check the order"
    )]
    BadOrder,
    #[error("this takes an officer of your organisation, or its own key; ask one")]
    NotAnOfficer,
    #[error(
        "this is not from the organisation that this device belongs to; check where it came from"
    )]
    OtherOrganisation,
}
