//! What all of a node's groups share: who it is, its disk, its links and the time.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use rand::RngExt;

use crate::{
    api::Stats,
    codec,
    disk::SyncMark,
    entropy::Entropy,
    epochs::{Local, roster::Roster},
    identity::{Identity, Profile},
    ids::{GroupId, PersonId, Run},
    link::{Class, Insurance, Links, Reach},
    messages::sealed::Receipt,
    own::Own,
    records::{Key, Records, Table},
    time::{Instant, Now},
    tuning,
    tunnels::Tunnels,
    wire::{Audience, Duty, Frame, Item, Scope, Talk},
};

/// An item that this node is passing on.
#[derive(Clone)]
pub struct Cargo {
    /// The item.
    pub item: Arc<Item>,
    /// Its audience, and so those who may help to carry it.
    pub crowd: Roster,
    /// How far it is to go.
    pub scope: Scope,
    /// Its priority.
    pub class: Class,
}

impl Cargo {
    /// An item for this audience.
    pub fn new(item: Arc<Item>, crowd: Roster) -> Cargo {
        let class = match &*item {
            Item::Message(sealed) if sealed.envelope.urgent => Class::Urgent,
            Item::Piece(piece) if matches!(piece.audience, Audience::Readers(_)) => Class::Long,
            Item::Piece(_) => Class::Keys,
            Item::Tunnel(..) => Class::Backlog,
            _ => Class::Live,
        };
        Cargo { item, crowd, scope: Scope::Whole, class }
    }
}

/// What else to try if a push goes unacknowledged.
pub enum Detour {
    /// Give this duty to another of these members.
    Delegate(Duty, Vec<PersonId>),
    /// Have someone else pass it to these members, through at most this many.
    Around(Vec<PersonId>, u8),
}

/// A detour, and what it is for.
pub struct Fallback {
    /// The group.
    pub group: GroupId,
    /// The item.
    pub cargo: Arc<Cargo>,
    /// What to try.
    pub detour: Detour,
}

/// A node without its groups.
pub struct Context {
    /// The time of the input that is being handled.
    pub now: Instant,
    /// The wall clock at that time.
    pub unix_s: u64,
    /// This node's person.
    pub me: PersonId,
    /// Their key.
    pub identity: Identity,
    /// Their profile and card.
    pub own: Own,
    /// Names this start of the node.
    pub run: Run,
    /// The run that messages are numbered in, for a group that is loaded now.
    pub fresh_run: Run,
    /// The disk.
    pub records: Records,
    /// The links.
    pub links: Links<Fallback>,
    /// The links that run through other members.
    pub tunnels: Tunnels<Fallback>,
    /// All randomness.
    pub rng: Entropy,
    /// The counts that concern epochs.
    pub stats: Stats,
    /// How many groups share the node's idle traffic.
    pub group_count: u32,
    /// The weight of the ledgers of the groups that the user has never touched.
    pub untouched_weight: u64,
    /// The weight of the pages that wait for the rest of their ledgers, in those groups.
    pub gathered_weight: u64,
    /// Receipts that may be signed once a sync has made them true.
    pub receipts: Vec<(SyncMark, Receipt)>,
    /// When a message first had to wait for this start's listening.
    pub pressed_at: Option<Instant>,
    /// Where everyone in any of the groups is, and the version of their profile that says so.
    addresses: BTreeMap<PersonId, (SocketAddr, u64)>,
}

impl Context {
    /// Loads what is the node's own.
    pub fn new(
        identity: Identity,
        mut records: Records,
        advertise: SocketAddr,
        mut rng: Entropy,
        now: Now,
    ) -> Context {
        let own = Own::load(&identity, &mut records, rng.random(), advertise, now.unix_s);
        let moved: Vec<(PersonId, (SocketAddr, u64))> =
            records.scan(&Key::own(Table::Address), usize::MAX);
        let run = rng.random();
        let mut cx = Context {
            now: now.instant,
            unix_s: now.unix_s,
            me: identity.id(),
            run,
            fresh_run: run,
            links: Links::new(identity.clone(), own.profile().version, rng.clone()),
            tunnels: Tunnels::new(Links::new(identity.clone(), 0, rng.clone())),
            identity,
            own,
            records,
            rng,
            stats: Stats::default(),
            group_count: 0,
            untouched_weight: 0,
            gathered_weight: 0,
            receipts: Vec::new(),
            pressed_at: None,
            addresses: moved.into_iter().collect(),
        };
        if let Some(distances) = cx.records.get(&Key::own(Table::Distances)) {
            cx.links.recall(cx.now, distances);
        }
        cx
    }

    /// What a group's epochs borrow.
    pub fn local(&mut self) -> Local<'_> {
        let Context { now, identity, records, rng, links, .. } = self;
        Local { now: *now, trip: links.round_trip(), identity, records, rng }
    }

    /// This many of the usual round trips.
    pub fn trips(&self, count: u32) -> Duration {
        self.links.round_trip() * count
    }

    /// A wait before something is tried again. On a slow link it is fewer round trips, since the
    /// ten seconds in which members have to agree do not grow with them.
    pub fn patience(&self, trips: u32) -> Duration {
        self.trips(trips).min(tuning::LONGEST_PATIENCE.max(self.trips(tuning::ANSWER_TRIPS)))
    }

    /// When missed messages may be asked for. Every group's come at once after a start, and the
    /// answers and receipts that the user's own message waits for would queue behind them.
    pub fn backlog_opens_at(&self) -> Instant {
        let head_start = self.trips(tuning::HEAD_START.0).min(tuning::HEAD_START.1);
        self.pressed_at.map_or(Instant::default(), |at| at + head_start)
    }

    /// A random part of a wait, so that members don't all act at once.
    pub fn up_to(&mut self, wait: Duration) -> Duration {
        wait.mul_f32(self.rng.random())
    }

    /// Whether this node is one of the `few` in a site of this size who fetch something large from
    /// another site now. While the way there is full, far fewer are.
    pub fn is_far_turn(&mut self, site: usize, few: usize) -> bool {
        let crowd = if self.links.is_strained(self.now) { 8 * site } else { site };
        self.rng.random_range(0..crowd.max(1)) < few
    }

    /// Whether a group of this size is served site by site.
    pub fn spans_sites(&self, members: usize) -> bool {
        members > tuning::DIRECT_MEMBERS && self.links.has_sites()
    }

    /// When to stop waiting for the answer to a request. A long answer may take as long as it
    /// keeps coming, and may have queued behind others.
    pub fn answer_due(&self, peer: PersonId, asked_at: Instant) -> Instant {
        let links = if self.is_tunnelled(peer) { &self.tunnels.links } else { &self.links };
        let usual = links.round_trip() * tuning::ANSWER_TRIPS;
        let patience = match links.is_far(peer) {
            false => usual,
            true if links.has_sites() => usual * tuning::FAR_PATIENCE,
            // With no pipe known, slow links would make that most of the ten seconds.
            true => (usual * tuning::FAR_PATIENCE).min(tuning::LONGEST_PATIENCE.max(usual)),
        };
        let pause = (3 * patience).min(tuning::LONGEST_PATIENCE.max(patience));
        match links.progress_at(peer).filter(|&at| at > asked_at) {
            _ if links.reach(peer) == Reach::Lost => asked_at,
            Some(at) => at + pause,
            None if links.answered_at(peer) > Some(asked_at) => asked_at + pause,
            None => asked_at + patience,
        }
    }

    /// Whether talk with this peer goes through a tunnel.
    pub fn is_tunnelled(&self, peer: PersonId) -> bool {
        self.tunnels.is_in_use(self.now, peer, self.links.heard_at(peer))
    }

    /// How well a member can be talked to, if need be through a tunnel.
    pub fn reach(&self, peer: PersonId) -> Reach {
        if self.is_tunnelled(peer) { Reach::Far } else { self.links.reach(peer) }
    }

    /// Whether an answer of this class and size should be left to someone else.
    pub fn is_too_busy_for(&self, class: Class, bytes: usize) -> bool {
        // On a thin link this node's own queue lengthens the round trip, and must not excuse itself.
        let limit = self.trips(tuning::BUSY_TRIPS).min(tuning::LONGEST_BACKLOG);
        bytes > 4 * tuning::PIECE_BYTES && self.links.wait_in(class) > limit
    }

    /// Whether this much can be queued for someone without a seat, and leave room for members.
    pub fn has_room_to_spare(&self, bytes: usize) -> bool {
        self.links.queued_bytes() + self.tunnels.links.queued_bytes() + bytes
            < tuning::UNSEATED_QUEUE_BYTES
    }

    /// Notes the address in a profile, if it is the newest.
    pub fn learn_address(&mut self, &Profile { person, address, version, .. }: &Profile) {
        if self.addresses.get(&person).is_none_or(|&(_, known)| known < version) {
            self.addresses.insert(person, (address, version));
            if self.links.knows(person) {
                self.locate(person);
            }
        }
    }

    /// Notes where someone is, whatever higher version has said otherwise.
    pub fn overrule_address(&mut self, &Profile { person, address, version, .. }: &Profile) {
        self.on_moved(person, address, version);
        self.links.relocate(self.now, person, address);
    }

    /// Notes where a handshake has shown someone to be.
    pub fn on_moved(&mut self, person: PersonId, address: SocketAddr, version: u64) {
        if let Some(known) = self.addresses.get_mut(&person).filter(|known| known.0 != address) {
            *known = (address, version.max(known.1));
            self.records.put(&Key::own(Table::Address).and(person.0), &(person, *known));
        }
    }

    /// Readies the links for this person.
    pub fn locate(&mut self, person: PersonId) {
        if let Some(&(address, version)) = self.addresses.get(&person).filter(|_| person != self.me)
        {
            self.links.locate(self.now, person, address, version);
        }
    }

    /// Sends a frame.
    pub fn send(&mut self, to: PersonId, class: Class, frame: &Frame, fallback: Option<Fallback>) {
        let bytes = self.encode_for(to, frame);
        let insure = |fallback: Fallback| Insurance {
            is_vital: matches!(fallback.detour, Detour::Delegate(..))
                || fallback.cargo.scope == Scope::Crossing && self.links.is_near(to),
            fallback,
        };
        let insurance = fallback.map(insure);
        self.links.send(self.now, to, class, bytes, insurance);
    }

    /// Says something to one member.
    pub fn talk(&mut self, group: GroupId, to: PersonId, talk: Talk) {
        let is_longer_than = |pieces| codec::encode(&talk).len() > pieces * tuning::PIECE_BYTES;
        let class = match talk {
            // Whoever lacks a ledger can use nothing that is pushed, so a short one goes first.
            Talk::Ledger(_) | Talk::Leaves(_) if is_longer_than(tuning::SHORT_LEDGER_PIECES) => {
                Class::Fetched
            }
            Talk::AskBacklog(..) | Talk::AskTwins(_) | Talk::Backlog(_) | Talk::Shelves(..) => {
                Class::Backlog
            }
            _ => Class::Live,
        };
        self.talk_in(class, group, to, talk);
    }

    /// The same, in this class.
    pub fn talk_in(&mut self, class: Class, group: GroupId, to: PersonId, talk: Talk) {
        let subject = talk.subject().map(|subject| codec::hash("subject", &(group, subject)));
        let bytes = self.encode_for(to, &Frame::Talk(group, talk));
        let links = if self.is_tunnelled(to) { &mut self.tunnels.links } else { &mut self.links };
        match subject {
            Some(subject) => links.send_latest(self.now, to, class, bytes, subject),
            None => links.send(self.now, to, class, bytes, None),
        }
    }

    /// Encodes a frame, and readies the links for its receiver.
    fn encode_for(&mut self, to: PersonId, frame: &Frame) -> Arc<[u8]> {
        if !self.links.knows(to) {
            self.locate(to);
        }
        let bytes = codec::encode(frame);
        tracing::trace!(from = ?self.me, ?to, bytes = bytes.len(), "{frame:?}");
        bytes.into()
    }
}
