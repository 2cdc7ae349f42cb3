//! How the members' devices are doing.

use serde::{Deserialize, Serialize};

use crate::ids::PersonId;

/// Less room for messages than this, in megabytes, needs attention.
pub const LOW_DISK_MB: u64 = 300;

/// Everyone with a seat in the groups that were asked about.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct MeshHealth {
    /// By ID, with this node's own person.
    pub members: Vec<MemberHealth>,
    /// How many of them have not lately been asked, or may be about to answer for the first time.
    pub to_ask: usize,
}

/// What this node knows of one of them. No third member's word is in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct MemberHealth {
    /// Their ID.
    pub id: PersonId,
    /// Their name.
    pub name: String,
    /// Why they need attention, worst first.
    pub concerns: Vec<Concern>,
    /// Whether they have lately been heard, and have missed nothing since.
    pub is_in_reach: bool,
    /// When a datagram or a new message last came from them. If none has since this node started, their last report.
    pub heard_s_ago: Option<u64>,
    /// The way to them, if they have answered since this node started.
    pub link: Option<LinkHealth>,
    /// What their device last said of itself.
    pub report: Option<DeviceReport>,
}

/// Why someone needs attention.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Concern {
    /// They speak another wire format, so no message crosses.
    OtherWire,
    /// Their identity runs on two devices.
    TwoDevices,
    /// They have missed this node's last tries: they are off, asleep or cut off.
    Silent,
    /// They do not answer, and this node has no sign that their device has had its invitation. It has
    /// probably never started, or never on this side of a split.
    NeverSeen,
    /// Their disk has little room for messages, or none.
    LowDisk,
    /// Their clock is far from most members'.
    WrongClock,
    /// They run another release than most members.
    OtherRelease,
    /// They do not answer, but their device is a phone, which does so only while its app is open.
    SilentPhone,
}

/// The way from this node to a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct LinkHealth {
    /// When anything last came by it.
    pub age_s: u64,
    /// Whether it leads through other nodes.
    pub is_relayed: bool,
    /// The last that was measured, queues and all.
    pub round_trip_ms: Option<u64>,
}

/// A device's own word, which nobody has checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct DeviceReport {
    /// How long ago it came.
    pub age_s: u64,
    /// The site that it has been told that it is at.
    pub site: Option<String>,
    /// How far its clock was ahead of the median of all members' clocks.
    pub clock_ahead_s: i64,
    /// The megabytes that messages may still take, if its system says.
    pub spare_mb: Option<u64>,
    /// Its release of the program.
    pub version: String,
}
