//! Tidewater's protocol, without I/O.
#![allow(unused_variables, dead_code)]

pub mod api;
mod disk;
mod ids;
mod time;

use std::net::SocketAddr;

use api::*;
pub use disk::{Disk, Row, SyncMark, SyncNeed};
pub use ids::{EpochHash, GroupId, KeyFingerprint, MessageId, ParseIdError, PersonId, UpdateId};
pub use time::{Instant, Now};

/// The version of the wire format.
pub const WIRE_VERSION: u8 = 1;
/// The largest datagram.
pub const MAX_DATAGRAM_BYTES: usize = 1200;

/// A person's secret key.
#[derive(Clone)]
pub struct Identity;
impl Identity {
    /// From 32 random bytes, which are all that an identity file has to keep.
    pub fn from_secret(secret: &[u8; 32]) -> Identity {
        todo!()
    }
    /// The public half.
    pub fn id(&self) -> PersonId {
        todo!()
    }
    /// A key for another purpose, such as the database's, that only this identity can derive.
    pub fn derive_key(&self, purpose: &str) -> zeroize::Zeroizing<[u8; 32]> {
        todo!()
    }
}

/// Checks a contact card (`tidewater:` and base64url, about 600 characters) and reads it.
pub fn read_card(card: &str) -> Result<Contact, Error> {
    todo!()
}
/// Sixty digits in groups of five, the same for both people.
pub fn safety_number(a: PersonId, b: PersonId) -> String {
    todo!()
}

/// How a node is set up.
#[derive(Clone, Debug)]
pub struct Config {
    /// Where others should send to.
    pub advertise: SocketAddr,
    /// How often keys refresh by themselves.
    pub refresh_every: Option<std::time::Duration>,
}
impl Config {
    /// The defaults: a daily refresh.
    pub fn new(advertise: SocketAddr) -> Config {
        todo!()
    }
}

/// Why a disk can't be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum OpenError {
    #[error("format")]
    Version { found: u32, expected: u32 },
    #[error("another identity's disk")]
    WrongIdentity,
    #[error("damaged")]
    Damaged,
}

/// A datagram to send.
#[derive(Debug)]
pub struct Transmit {
    /// Where to.
    pub to: SocketAddr,
    /// The UDP payload.
    pub bytes: Vec<u8>,
}

/// One responder. It is `Send`.
///
/// After any input (or a batch of them) the driver calls `poll_transmit` until it gives none, then
/// looks at `sync_need` and `deadline`. It answers a command only once a sync begun after the
/// command has finished. After `synced` it calls `poll_event` and `poll_transmit` again.
pub struct Node;
#[allow(missing_docs)]
impl Node {
    /// `seed` must be fresh randomness at every start.
    pub fn open(
        identity: Identity,
        disk: Box<dyn Disk>,
        config: Config,
        seed: [u8; 32],
        now: Now,
    ) -> Result<Node, OpenError> {
        todo!()
    }
    pub fn receive(&mut self, now: Now, from: SocketAddr, datagram: &[u8]) {
        todo!()
    }
    /// Also runs the timers that are due: at the deadline, just call this.
    pub fn poll_transmit(&mut self, now: Now) -> Option<Transmit> {
        todo!()
    }
    pub fn deadline(&self) -> Option<Instant> {
        todo!()
    }
    /// About the writes made since the last `begin_sync`.
    pub fn sync_need(&self) -> Option<SyncNeed> {
        todo!()
    }
    /// May write to the disk. Commit the disk's transaction right after it, before any other call.
    /// The node may be used while that commit is being made durable; one sync at a time.
    pub fn begin_sync(&mut self) -> SyncMark {
        todo!()
    }
    pub fn synced(&mut self, now: Now, mark: SyncMark) {
        todo!()
    }
    /// The next event that has become durable since the node was opened. Must be drained.
    pub fn poll_event(&mut self) -> Option<Event> {
        todo!()
    }
    /// Durable events from the disk.
    pub fn events_after(&self, cursor: u64, limit: usize) -> Result<Vec<Event>, Error> {
        todo!()
    }
    /// The cursor of the last durable event, or 0.
    pub fn cursor(&self) -> u64 {
        todo!()
    }

    pub fn id(&self) -> PersonId {
        todo!()
    }
    /// None until the user has chosen one. The card then carries the start of the ID instead.
    pub fn name(&self) -> Option<&str> {
        todo!()
    }
    pub fn set_name(&mut self, now: Now, name: &str) -> Result<(), Error> {
        todo!()
    }
    /// Valid once the first sync after `open` has finished.
    pub fn card(&self) -> String {
        todo!()
    }
    /// The card of someone who has been in one of this node's groups, to invite them again.
    pub fn card_of(&self, person: PersonId) -> Option<String> {
        todo!()
    }
    pub fn create_group(&mut self, now: Now, name: &str) -> Result<GroupId, Error> {
        todo!()
    }
    pub fn rename(&mut self, now: Now, group: GroupId, name: &str) -> Result<(), Error> {
        todo!()
    }
    /// One update for each card, in order, carried out by one commit.
    pub fn add(
        &mut self,
        now: Now,
        group: GroupId,
        cards: &[String],
    ) -> Result<Vec<UpdateId>, Error> {
        todo!()
    }
    /// To leave, remove oneself.
    pub fn remove(
        &mut self,
        now: Now,
        group: GroupId,
        person: PersonId,
    ) -> Result<UpdateId, Error> {
        todo!()
    }
    pub fn refresh(&mut self, now: Now, group: GroupId) -> Result<UpdateId, Error> {
        todo!()
    }
    /// Answers one of `Group::questions` by withdrawing. To repeat the removal, call `remove`.
    pub fn withdraw(&mut self, now: Now, group: GroupId, person: PersonId) -> Result<(), Error> {
        todo!()
    }
    /// A second call with the same `retry_key` returns the first one's ID and sends nothing.
    pub fn send(
        &mut self,
        now: Now,
        group: GroupId,
        content: Content,
        retry_key: Option<&str>,
    ) -> Result<MessageId, Error> {
        todo!()
    }

    pub fn groups(&self) -> Vec<GroupId> {
        todo!()
    }
    pub fn group(&self, now: Now, group: GroupId) -> Result<Group, Error> {
        todo!()
    }
    pub fn delivery(&self, group: GroupId, id: MessageId) -> Result<Delivery, Error> {
        todo!()
    }
    /// This node's latest updates, oldest first.
    pub fn updates(&self, group: GroupId) -> Result<Vec<UpdateReport>, Error> {
        todo!()
    }
    pub fn epoch_tree(&self, group: GroupId) -> Result<Vec<TreeEpoch>, Error> {
        todo!()
    }
    pub fn peers(&self, now: Now) -> Vec<Peer> {
        todo!()
    }
    pub fn stats(&self) -> Stats {
        todo!()
    }
}
