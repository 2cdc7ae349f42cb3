//! What the groups see of the network: frames to people, wherever those are.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use crate::{
    codec,
    identity::Profile,
    ids::{GroupId, PersonId},
    net::{Class, Net, Outgoing, Reach},
    records::{Key, Records, Table},
    sync::asker::Peers,
    time::Instant,
    tuning,
    wire::{Frame, Talk},
};

/// Comes back from the network if a frame is late or lost.
#[derive(Clone, Copy)]
pub struct Token {
    pub group: GroupId,
    /// The duty that went with a push, if it can be given to another.
    pub job: Option<u64>,
    pub is_hello: bool,
}

/// A frame that the network has yet to be given.
pub type Unsent = (PersonId, Outgoing<Token>);

/// The node's network, and its address book.
pub struct Transport {
    /// The time of the input that is being handled.
    pub now: Instant,
    pub me: PersonId,
    pub net: Net<Token>,
    /// What the group that is at work has said. It may have to wait for that group's writes.
    pub unsent: Vec<Unsent>,
    /// Where everyone in any of the groups is, and the version of their profile that says so.
    addresses: BTreeMap<PersonId, (SocketAddr, u64)>,
}

impl Transport {
    pub fn new(now: Instant, me: PersonId, net: Net<Token>, records: &Records) -> Transport {
        let moved: Vec<_> = records.scan(&Key::own(Table::Address), usize::MAX);
        Transport { now, me, net, unsent: Vec::new(), addresses: moved.into_iter().collect() }
    }

    /// This many of the usual round trips.
    pub fn trips(&self, count: u32) -> Duration {
        self.net.round_trip() * count
    }

    /// How long something that has been pushed may still be on its way.
    pub fn flight_time(&self) -> Duration {
        let (usual, congested) = tuning::IN_FLIGHT_TRIPS;
        self.trips(if self.net.is_congested(self.now) { congested } else { usual })
    }

    /// Whether someone without a seat can be answered, and leave room for members. Their answers are
    /// all backlog. What waits for the silent must not count, or one who left would shut out the rest.
    pub fn has_room_to_spare(&self) -> bool {
        self.net.backlog_bytes() < tuning::UNSEATED_QUEUE_BYTES
    }

    /// Whether a new message of this class would have to wait so long that its sender should.
    pub fn is_overloaded(&self, class: Class) -> bool {
        self.net.wait_in(class) > tuning::LONGEST_SEND_WAIT
            || self.net.queued_bytes() > tuning::MOST_SEND_QUEUE_BYTES
    }

    /// Sends a frame. Of the frames to one peer on one `subject`, only the latest need go.
    pub fn send(&mut self, to: PersonId, class: Class, frame: &Frame, token: Option<Token>) {
        let bytes: Arc<[u8]> = codec::encode(frame).into();
        tracing::trace!(from = ?self.me, ?to, bytes = bytes.len(), "{frame:?}");
        let subject = frame.subject().map(|it| u64::from_le_bytes(codec::hash("subject", &it)));
        let is_vital = token.is_some_and(|token| token.job.is_some());
        let is_digest = matches!(frame, Frame::Talk(_, Talk::Hello(_) | Talk::Ask(..)));
        self.unsent.push((to, Outgoing { class, bytes, subject, is_vital, is_digest, token }));
    }

    /// Says something that nobody need be told of if it is lost.
    pub fn talk(&mut self, to: PersonId, class: Class, group: GroupId, talk: Talk) {
        self.send(to, class, &Frame::Talk(group, talk), None);
    }

    /// Finds out whether someone answers, and how quickly.
    pub fn ping(&mut self, to: PersonId) {
        self.send(to, Class::Request, &Frame::Ping, None);
    }

    /// Has someone looked for, for a while. `is_eager` says that they lack news.
    pub fn seek(&mut self, person: PersonId, is_eager: bool) {
        self.introduce(person);
        self.net.seek(self.now, person, is_eager);
    }

    /// Has one of many looked for, for a while.
    pub fn scan(&mut self, person: PersonId) {
        self.introduce(person);
        self.net.scan(self.now, person);
    }

    /// Gives the network some frames.
    pub fn release(&mut self, frames: impl IntoIterator<Item = Unsent>) {
        for (to, frame) in frames {
            self.introduce(to);
            self.net.send(self.now, to, frame);
        }
    }

    /// Has these people knocked at in turn. One who has lost their disk knows nobody to call.
    pub fn watch(&mut self, people: Vec<PersonId>) {
        people.iter().for_each(|&person| self.introduce(person));
        self.net.watch(people);
    }

    /// Has these people hailed in turn, in case this node is the only one whom they hear.
    pub fn hail(&mut self, people: Vec<PersonId>) {
        people.iter().for_each(|&person| self.introduce(person));
        self.net.hail(people);
    }

    /// Notes the address in a profile, if it is the newest.
    pub fn learn_address(&mut self, &Profile { person, address, version, .. }: &Profile) {
        if self.addresses.get(&person).is_none_or(|&(_, known)| known < version) {
            self.addresses.insert(person, (address, version));
            if self.net.knows(person) {
                self.net.locate(self.now, person, address, version);
            }
        }
    }

    /// Notes where someone is, whatever higher version has said otherwise.
    pub fn overrule_address(&mut self, records: &mut Records, profile: &Profile) {
        self.on_moved(records, profile.person, profile.address, profile.version);
        self.net.relocate(self.now, profile.person, profile.address);
    }

    /// Notes where a handshake has shown someone to be.
    pub fn on_moved(&mut self, records: &mut Records, who: PersonId, to: SocketAddr, version: u64) {
        if let Some(known) = self.addresses.get_mut(&who).filter(|known| known.0 != to) {
            *known = (to, version.max(known.1));
            records.put(&Key::own(Table::Address).and(who.0), &(who, *known));
        }
    }

    /// Tells the network where someone is, if it has forgotten or never knew.
    fn introduce(&mut self, person: PersonId) {
        if !self.net.knows(person)
            && let Some(&(address, version)) = self.addresses.get(&person)
        {
            self.net.locate(self.now, person, address, version);
        }
    }
}

impl Peers for Transport {
    fn now(&self) -> Instant {
        self.now
    }

    fn round_trip(&self) -> Duration {
        self.net.round_trip()
    }

    fn is_down(&self, peer: PersonId) -> bool {
        self.net.reach(peer) == Reach::Down
    }

    fn distance(&self, peer: PersonId) -> Duration {
        self.net.round_trip_to(peer).unwrap_or(self.net.round_trip())
    }

    fn answer_due(&self, peer: PersonId, asked_at: Instant) -> Instant {
        self.net.answer_due(peer, asked_at)
    }
}
