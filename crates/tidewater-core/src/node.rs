//! One responder: the core's one way in and one way out.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::{
    api::{self, Content, Delivery, Error, Event, MAX_RETRY_KEY_BYTES, Stats},
    codec,
    context::Context,
    disk::{Disk, SyncMark, SyncNeed},
    group::Group,
    identity::{Card, Identity, is_name},
    ids::{GroupId, MessageId, PersonId, UpdateId},
    link::{self, Class, Transmit},
    mls::Mls,
    records::{DISK_VERSION, Key, Records, Table},
    time::{Instant, Now, earliest},
    tuning,
    wire::{Duty, Frame, Item, Short, Talk},
};

/// How a node is set up.
#[derive(Clone, Debug)]
pub struct Config {
    /// Where others should send to.
    pub advertise: SocketAddr,
    /// How often keys refresh by themselves.
    pub refresh_every: Option<Duration>,
}

impl Config {
    /// The defaults: a daily refresh.
    pub fn new(advertise: SocketAddr) -> Config {
        Config { advertise, refresh_every: Some(Duration::from_secs(24 * 3600)) }
    }
}

/// Why a disk can't be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)] // Each variant's text is its documentation.
pub enum OpenError {
    #[error(
        "this data has format {found} and this program reads format {expected}; run the version that wrote it"
    )]
    Version { found: u32, expected: u32 },
    #[error(
        "this data belongs to another identity; use that identity's file, or another data folder"
    )]
    WrongIdentity,
    #[error("this data is damaged")]
    Damaged,
}

/// One responder.
///
/// After any input, or a batch of them, the driver calls [`Node::poll_transmit`] until it gives
/// none, and then looks at [`Node::sync_need`] and [`Node::deadline`]. It answers a command only
/// once a sync that was begun after the command has finished.
pub struct Node {
    cx: Context,
    groups: BTreeMap<GroupId, (Group, Instant)>,
    /// When each group is next to settle.
    timers: BTreeSet<(Instant, GroupId)>,
    /// When to knock next, and in which group that was last done.
    knock: (Instant, GroupId),
    refresh_every: Option<Duration>,
    refresh_at: Instant,
}

impl Node {
    /// Starts a node on a disk, which may be empty, old or fresh from a crash. `seed` must be new
    /// randomness at every start.
    pub fn open(
        identity: Identity,
        disk: Box<dyn Disk>,
        config: Config,
        seed: [u8; 32],
        now: Now,
    ) -> Result<Node, OpenError> {
        let mut rng = ChaCha20Rng::from_seed(seed);
        let mut records = Records::new(disk, rng.random_range(0..1 << 28));
        match records.get::<(u32, PersonId)>(&Key::own(Table::Stamp)) {
            Some((DISK_VERSION, owner)) if owner == identity.id() => {}
            Some((DISK_VERSION, _)) => return Err(OpenError::WrongIdentity),
            Some((found, _)) => return Err(OpenError::Version { found, expected: DISK_VERSION }),
            None if records.durable_cursor() > 0 => return Err(OpenError::Damaged),
            None => records.put(&Key::own(Table::Stamp), &(DISK_VERSION, identity.id())),
        }
        // A receipt may speak of what an earlier run wrote and did not live to sync.
        records.sync_before_sending();
        let mut node = Node {
            cx: Context::new(identity, records, config.advertise, rng, now),
            groups: BTreeMap::new(),
            timers: BTreeSet::new(),
            knock: (now.instant, GroupId::default()),
            refresh_every: config.refresh_every,
            refresh_at: now.instant
                + config
                    .refresh_every
                    .map_or(Duration::MAX, |every| every.min(tuning::LEAST_REFRESH_WAIT)),
        };
        for id in node.cx.records.scan::<GroupId>(&Key::own(Table::Group), usize::MAX) {
            let group = Group::load(&mut node.cx, id);
            if group.is_prospect() {
                return Err(OpenError::Damaged);
            }
            node.insert(group);
            node.with_group(id, |_, _| ());
        }
        Ok(node)
    }

    /// Takes in a datagram from anyone.
    pub fn receive(&mut self, now: Now, from: SocketAddr, datagram: &[u8]) {
        self.set_time(now);
        self.cx.links.receive(now.instant, from, datagram);
        self.drain_links();
    }

    /// Runs the timers that are due, and gives the next datagram to send.
    pub fn poll_transmit(&mut self, now: Now) -> Option<Transmit> {
        self.set_time(now);
        if self.deadline().is_some_and(|at| at <= self.cx.now) {
            self.tick();
        }
        if !self.cx.records.may_send() {
            return None;
        }
        while let Some(Transmit { to, bytes }) = self.cx.tunnels.links.poll_transmit(self.cx.now) {
            if let Some((id, peer)) = self.cx.tunnels.destination(to) {
                self.with_group(id, |group, cx| group.send_through(cx, peer, bytes));
            }
        }
        self.cx.links.poll_transmit(self.cx.now)
    }

    /// When to call [`Node::poll_transmit`] if nothing else happens.
    pub fn deadline(&self) -> Option<Instant> {
        let chores = (!self.groups.is_empty()).then_some(self.knock.0.min(self.refresh_at));
        // While the node has to keep silent, nothing that it has queued can be overdue.
        let links = earliest([self.cx.links.deadline(), self.cx.tunnels.links.deadline()]);
        let links = links.filter(|_| self.cx.records.may_send());
        earliest([links, self.timers.first().map(|&(at, _)| at), chores])
    }

    /// How soon the writes since the last [`Node::begin_sync`] are wanted on disk.
    pub fn sync_need(&self) -> Option<SyncNeed> {
        self.cx.records.need()
    }

    /// Closes the writes so far. Commit the disk's transaction right after this, before any other
    /// call. The node may be used while that commit is made durable; one sync at a time.
    pub fn begin_sync(&mut self) -> SyncMark {
        self.cx.records.begin_sync()
    }

    /// The writes under `mark` are durable. Events, receipts and sends that waited are let go.
    pub fn synced(&mut self, now: Now, mark: SyncMark) {
        self.set_time(now);
        let was_backed_up = self.cx.records.is_backed_up();
        self.cx.records.on_synced(mark);
        if was_backed_up {
            self.groups().into_iter().for_each(|id| _ = self.with_group(id, |_, _| ()));
        }
        let due: Vec<_> =
            self.cx.receipts.extract_if(.., |(waits_for, _)| *waits_for <= mark).collect();
        for (_, receipt) in due {
            self.with_group(receipt.group, |group, cx| group.send_receipt(cx, receipt));
        }
    }

    /// Tells the node how much more of the disk messages may take. The driver keeps a reserve
    /// beyond that, so that keys and removals go on. Until it is told, the node sees no limit.
    pub fn set_spare_bytes(&mut self, bytes: u64) {
        self.cx.records.spare_bytes = bytes;
    }

    /// The next event that has become durable since the node was opened. It must be drained.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.cx.records.poll_event()
    }

    /// Durable events from the disk.
    pub fn events_after(&self, cursor: u64, limit: usize) -> Result<Vec<Event>, Error> {
        self.cx.records.events_after(cursor, limit)
    }

    /// The cursor of the last durable event, or 0.
    pub fn cursor(&self) -> u64 {
        self.cx.records.durable_cursor()
    }

    /// This node's person.
    pub fn id(&self) -> PersonId {
        self.cx.me
    }

    /// Their name. Until they have chosen one, the card has the start of their ID instead.
    pub fn name(&self) -> Option<&str> {
        self.cx.own.name()
    }

    /// Gives them a name, and tells their groups.
    pub fn set_name(&mut self, now: Now, name: &str) -> Result<(), Error> {
        self.set_time(now);
        self.cx.own.rename(&self.cx.identity, &mut self.cx.records, checked(name)?, now.unix_s);
        self.groups().into_iter().for_each(|id| _ = self.with_group(id, |_, _| ()));
        Ok(())
    }

    /// Their contact card. It is valid once the first sync after [`Node::open`] has finished.
    pub fn card(&self) -> String {
        self.cx.own.card().to_text()
    }

    /// The card of someone who has been in one of this node's groups, to invite them again.
    pub fn card_of(&self, person: PersonId) -> Option<String> {
        let cards = self.groups.values().filter_map(|(group, _)| group.card_of(&self.cx, person));
        cards
            .max_by_key(|card| (card.package.is_some(), card.profile.version))
            .map(|card| card.to_text())
    }

    /// Founds a group of one.
    pub fn create_group(&mut self, now: Now, name: &str) -> Result<GroupId, Error> {
        self.set_time(now);
        let group = Group::found(&mut self.cx, checked(name)?);
        let id = group.id();
        self.insert(group);
        self.command(now, id, |_, _| Ok(id))
    }

    /// Gives a group a new name.
    pub fn rename(&mut self, now: Now, group: GroupId, name: &str) -> Result<(), Error> {
        self.command(now, group, |group, cx| group.rename(cx, checked(name)?))
    }

    /// Invites people: one update for each card, in order, all carried out by one commit.
    pub fn add(
        &mut self,
        now: Now,
        group: GroupId,
        cards: &[String],
    ) -> Result<Vec<UpdateId>, Error> {
        self.command(now, group, |group, cx| {
            let cards = cards.iter().map(|text| sound_card(&cx.mls, text).ok_or(Error::BadCard));
            let cards: Vec<Card> = cards.collect::<Result<_, _>>()?;
            group.add(cx, &cards)
        })
    }

    /// Removes someone. To leave, remove oneself.
    pub fn remove(
        &mut self,
        now: Now,
        group: GroupId,
        person: PersonId,
    ) -> Result<UpdateId, Error> {
        self.command(now, group, |group, cx| group.remove(cx, person))
    }

    /// Replaces this node's key in a group.
    pub fn refresh(&mut self, now: Now, group: GroupId) -> Result<UpdateId, Error> {
        self.command(now, group, refresh)
    }

    /// Checks on a few members who have been silent. A node that only listens does not notice a
    /// split for a long time, so a client calls this every few seconds while someone is looking.
    pub fn watch(&mut self, now: Now, group: GroupId) -> Result<(), Error> {
        self.command(now, group, |group, cx| {
            group.watch(cx);
            Ok(())
        })
    }

    /// Withdraws a removal that the group lacks. To repeat it instead, call [`Node::remove`].
    pub fn withdraw(&mut self, now: Now, group: GroupId, person: PersonId) -> Result<(), Error> {
        self.command(now, group, |group, cx| group.withdraw(cx, person))
    }

    /// Accepts a message. A second call with the same `retry_key` returns the first one's ID and
    /// sends nothing.
    pub fn send(
        &mut self,
        now: Now,
        group: GroupId,
        content: Content,
        retry_key: Option<&str>,
    ) -> Result<MessageId, Error> {
        self.command(now, group, |group, cx| {
            content.check()?;
            let Some(retry_key) = retry_key else { return group.send(cx, content) };
            if retry_key.len() > MAX_RETRY_KEY_BYTES {
                return Err(Error::BadRetryKey);
            }
            let key = Key::of(Table::Retry, group.id()).and(retry_key);
            let digest: [u8; 16] = codec::hash("content", &content);
            match cx.records.get::<(MessageId, [u8; 16])>(&key) {
                Some((id, first)) => (first == digest).then_some(id).ok_or(Error::BadRetryKey),
                None => group.send(cx, content).inspect(|id| cx.records.put(&key, &(id, digest))),
            }
        })
    }

    /// Every group that this node is or was in.
    pub fn groups(&self) -> Vec<GroupId> {
        self.groups
            .iter()
            .filter(|(_, (group, _))| !group.is_prospect())
            .map(|(&id, _)| id)
            .collect()
    }

    /// A group as this node sees it.
    pub fn group(&self, now: Now, group: GroupId) -> Result<api::Group, Error> {
        Ok(self.known(group)?.view(&self.cx, now.instant))
    }

    /// How far one of this node's messages has come.
    pub fn delivery(&self, group: GroupId, id: MessageId) -> Result<Delivery, Error> {
        self.known(group)?.delivery(&self.cx, id).ok_or(Error::UnknownMessage)
    }

    /// This node's latest updates in a group, oldest first.
    pub fn updates(&self, group: GroupId) -> Result<Vec<api::UpdateReport>, Error> {
        Ok(self.known(group)?.reports())
    }

    /// The epochs of a group that this node has heard of lately.
    pub fn epoch_tree(&self, group: GroupId) -> Result<Vec<api::TreeEpoch>, Error> {
        Ok(self.known(group)?.epoch_tree())
    }

    /// Everyone whom this node has tried to talk to.
    pub fn peers(&self, now: Now) -> Vec<api::Peer> {
        self.cx.links.peers(now.instant)
    }

    /// Counts since the start.
    pub fn stats(&self) -> Stats {
        let Stats { commits_made, commits_processed, old_states_max, .. } = self.cx.stats;
        Stats { commits_made, commits_processed, old_states_max, ..self.cx.links.stats }
    }

    fn set_time(&mut self, now: Now) {
        (self.cx.now, self.cx.unix_s) = (now.instant.max(self.cx.now), now.unix_s);
    }

    fn known(&self, id: GroupId) -> Result<&Group, Error> {
        self.groups
            .get(&id)
            .map(|(group, _)| group)
            .filter(|group| !group.is_prospect())
            .ok_or(Error::UnknownGroup)
    }

    fn command<T>(
        &mut self,
        now: Now,
        id: GroupId,
        act: impl FnOnce(&mut Group, &mut Context) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.set_time(now);
        self.known(id)?;
        let act = |group: &mut Group, cx: &mut Context| {
            group.touch(cx);
            act(group, cx)
        };
        self.with_group(id, act).ok_or(Error::UnknownGroup)?
    }

    fn insert(&mut self, group: Group) {
        self.cx.untouched_weight += group.untouched_weight();
        self.groups.insert(group.id(), (group, self.cx.now));
        self.cx.group_count = self.groups.len() as u32;
    }

    /// Gives a group an input, and lets it settle.
    fn with_group<T>(
        &mut self,
        id: GroupId,
        act: impl FnOnce(&mut Group, &mut Context) -> T,
    ) -> Option<T> {
        let (group, due_at) = self.groups.get_mut(&id)?;
        let _span = tracing::debug_span!("group", ?id).entered();
        let weight = group.untouched_weight();
        let result = act(group, &mut self.cx);
        self.timers.remove(&(*due_at, id));
        *due_at = group.settle(&mut self.cx);
        self.cx.untouched_weight = self.cx.untouched_weight - weight + group.untouched_weight();
        if group.is_abandoned(self.cx.now) {
            self.groups.remove(&id);
        } else {
            self.timers.insert((*due_at, id));
        }
        Some(result)
    }

    fn tick(&mut self) {
        let now = self.cx.now;
        if self.cx.records.may_send() {
            self.cx.links.tick(now);
            self.cx.tunnels.links.tick(now);
            self.drain_links();
        }
        while let Some(&(_, id)) = self.timers.first().filter(|(at, _)| *at <= now) {
            self.with_group(id, |_, _| ());
        }
        if self.knock.0 <= now {
            self.knock();
        }
        if self.refresh_at <= now {
            self.refresh_due_keys();
        }
    }

    /// The groups take turns, so that an idle node costs the same however many it is in.
    fn knock(&mut self) {
        let cx = &mut self.cx;
        self.knock.0 = cx.now + tuning::KNOCK_INTERVAL;
        let next = self.groups.keys().find(|&&id| id > self.knock.1).or(self.groups.keys().next());
        self.knock.1 = next.copied().unwrap_or_default();
        let peer = self.groups.get_mut(&self.knock.1).and_then(|(group, _)| group.next_knock());
        let is_silent = |&peer: &PersonId| {
            cx.links.heard_at(peer).is_none_or(|at| cx.now - at > 3 * tuning::KNOCK_INTERVAL)
        };
        if let Some(peer) = peer.filter(is_silent) {
            cx.locate(peer);
            // Nothing else is sent to a far peer, so nothing else would show that it is not.
            let is_doubted =
                !cx.links.is_surely_far(peer) || cx.rng.random_ratio(1, tuning::FAR_KNOCKS);
            if cx.links.seems_far(peer) && is_doubted && !cx.links.is_strained(cx.now) {
                cx.links.ping(cx.now, peer);
            } else {
                cx.links.knock(cx.now, peer);
            }
        }
    }

    /// A wrong clock only makes a refresh early or late.
    fn refresh_due_keys(&mut self) {
        let Some(every) = self.refresh_every else { return };
        let now = Now { instant: self.cx.now, unix_s: self.cx.unix_s };
        let check = every.min(tuning::LEAST_REFRESH_WAIT);
        self.refresh_at = now.instant + check / 2 + self.cx.up_to(check / 2);
        for id in self.groups() {
            match self.cx.records.get::<u64>(&refreshed_key(id)) {
                Some(last) if last.abs_diff(now.unix_s) >= every.as_secs() => {
                    _ = self.with_group(id, refresh)
                }
                Some(_) => {}
                // Members who joined together should not all refresh together.
                None => {
                    let head_start = self.cx.up_to(every / 2).as_secs();
                    self.cx.records.put(&refreshed_key(id), &now.unix_s.saturating_sub(head_start));
                }
            }
        }
    }

    fn drain_links(&mut self) {
        // What else a tunnel has to tell says nothing of where a peer is or how it can be reached.
        let is_talk = |event: &link::Event<_>| matches!(event, link::Event::Frame(..));
        while let Some(event) = (self.cx.links.poll_event())
            .or_else(|| std::iter::from_fn(|| self.cx.tunnels.links.poll_event()).find(is_talk))
        {
            match event {
                link::Event::Frame(peer, bytes) => {
                    _ = codec::decode(&bytes).map(|frame| self.on_frame(peer, frame))
                }
                link::Event::Late(fallback) => {
                    _ = self.with_group(fallback.group, |group, cx| group.on_late(cx, fallback))
                }
                link::Event::Found(peer) => {
                    tracing::debug!(?peer, "found");
                    self.with_groups_of(peer, Group::on_found);
                }
                link::Event::Lost(peer) => {
                    tracing::debug!(?peer, "lost");
                    self.with_groups_of(peer, Group::on_lost);
                }
                link::Event::Moved(peer, address, version) => {
                    self.cx.on_moved(peer, address, version)
                }
            }
        }
    }

    fn with_groups_of(&mut self, peer: PersonId, act: fn(&mut Group, &mut Context, PersonId)) {
        let shared: Vec<_> = self
            .groups
            .iter()
            .filter(|(_, (group, _))| group.knows(peer))
            .map(|(&id, _)| id)
            .collect();
        shared.into_iter().for_each(|id| _ = self.with_group(id, |group, cx| act(group, cx, peer)));
    }

    fn on_frame(&mut self, peer: PersonId, frame: Frame) {
        match frame {
            Frame::Push(short, push) => match self.find(short, peer) {
                Some(id) => _ = self.with_group(id, |group, cx| group.on_push(cx, peer, push)),
                // With no duty to hand back, a bounce only asks to be told of the group.
                None if push.duty == Duty::None
                    && (matches!(*push.item, Item::Piece(_)) || self.is_fetching(short)) => {}
                None if !self.cx.has_room_to_spare(codec::encode(&push).len()) => {}
                None => self.cx.send(peer, Class::Live, &Frame::Bounce(short, push), None),
            },
            Frame::Bounce(short, push) => {
                self.find(short, peer)
                    .map(|id| self.with_group(id, |group, cx| group.on_bounce(cx, peer, push)));
            }
            Frame::Brief(short, brief) => {
                let is_read = match self.find(short, peer) {
                    Some(id) => self.with_group(id, |group, cx| group.on_brief(cx, peer, &brief)),
                    None => self.is_fetching(short).then_some(true),
                };
                if is_read != Some(true) && self.cx.has_room_to_spare(0) {
                    self.cx.send(peer, Class::Live, &Frame::Puzzled(short, brief.label), None);
                }
            }
            Frame::Puzzled(short, label) => {
                self.find(short, peer)
                    .map(|id| self.with_group(id, |group, cx| group.on_puzzled(cx, peer, label)));
            }
            Frame::Talk(id, talk) => {
                if matches!(talk, Talk::Hello(_))
                    && !self.groups.contains_key(&id)
                    && self.has_room_for_prospect(peer)
                {
                    let prospect = Group::load(&mut self.cx, id);
                    self.insert(prospect);
                }
                self.with_group(id, |group, cx| group.on_talk(cx, peer, talk));
            }
        }
    }

    /// The group that a push is for. Someone who has no part in it can't push to it.
    fn find(&self, short: Short, peer: PersonId) -> Option<GroupId> {
        let first = GroupId(std::array::from_fn(|at| short.get(at).copied().unwrap_or(0)));
        let mut candidates = self.groups.range(first..).take_while(|(id, _)| id.short() == short);
        candidates.find(|(_, (group, _))| group.knows(peer)).map(|(&id, _)| id)
    }

    fn is_fetching(&self, short: Short) -> bool {
        self.groups.iter().any(|(id, (group, _))| id.short() == short && group.is_prospect())
    }

    /// Strangers can use up only part of the room, and so can't keep out a colleague's invitation.
    fn has_room_for_prospect(&self, peer: PersonId) -> bool {
        let groups = || self.groups.values().map(|(group, _)| group);
        let untouched = groups().filter(|group| !group.is_touched()).count();
        let is_colleague = || groups().any(|group| group.is_touched() && group.seats(peer));
        self.groups.len() < tuning::MOST_GROUPS
            && (untouched < tuning::MOST_UNTOUCHED_GROUPS || is_colleague())
    }
}

fn checked(name: &str) -> Result<&str, Error> {
    is_name(name).then_some(name).ok_or(Error::BadName)
}

/// A card whose key package, if it has one, is its owner's and is no ticket.
fn sound_card(mls: &Mls, text: &str) -> Option<Card> {
    let card = Card::from_text(text).ok()?;
    let is_sound = |package: &codec::Bytes| {
        matches!(Mls::peek(package), Some((owner, None)) if owner == card.profile.person)
            && mls.is_genuine(package)
    };
    card.package.as_ref().is_none_or(is_sound).then_some(card)
}

fn refresh(group: &mut Group, cx: &mut Context) -> Result<UpdateId, Error> {
    let id = group.refresh(cx)?;
    cx.records.put(&refreshed_key(group.id()), &cx.unix_s);
    Ok(id)
}

fn refreshed_key(group: GroupId) -> Key {
    Key::of(Table::Told, group).and("refreshed")
}
