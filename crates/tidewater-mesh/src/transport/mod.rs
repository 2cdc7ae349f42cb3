//! What the groups see of the network: frames to people, wherever those are.

mod facing;
mod keys_first;
mod patience;
mod ways;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use keys_first::KeysFirst;
use patience::Patience;

pub use crate::seam::{Token, Unsent};
use crate::{
    MAX_DATAGRAM_BYTES,
    addresses::{AddressBook, Entry, Outreach, Relay, Source, Standing},
    codec,
    identity::{Profile, Whereabouts},
    ids::{GroupId, PersonId},
    net::{Class, Hop, Net, Outgoing, Reach},
    records::{Key, Records, Table},
    surroundings::Surroundings,
    time::Instant,
    tuning,
    wire::{Frame, Talk},
};

/// The node's network, and its address book.
pub struct Transport {
    /// The time of the input that is being handled.
    pub now: Instant,
    /// This node.
    pub me: PersonId,
    /// The one sender of datagrams.
    pub net: Net<Token>,
    /// What the device reads of its place.
    pub surroundings: Surroundings,
    /// What the group that is at work has said. It may have to wait for that group's writes.
    pub unsent: Vec<Unsent>,
    /// The revoked keys. No group says anything to them, or hears anything from them.
    shut_out: BTreeSet<PersonId>,
    book: AddressBook,
    outreach: Outreach,
    keys_first: KeysFirst,
    patience: Patience,
}

impl Transport {
    /// The network of a node that has just started.
    pub fn new(
        now: Instant,
        me: PersonId,
        net: Net<Token>,
        own: &Whereabouts,
        records: &Records,
    ) -> Transport {
        let book = AddressBook::new(records.scan::<(PersonId, Entry)>(&entries_key(), usize::MAX));
        let outreach = Outreach::new(now, records.get(&contacts_key()).unwrap_or_default(), own);
        let (surroundings, unsent, shut_out, keys_first, patience) = Default::default();
        let mut transport = Transport {
            now,
            me,
            net,
            surroundings,
            unsent,
            shut_out,
            book,
            outreach,
            keys_first,
            patience,
        };
        transport.net.set_home(now, &own.addresses);
        transport.name_gateways();
        transport
    }

    /// Some group's keys are unsettled. If air is short, what can wait in any group does so for a while.
    pub fn put_keys_first(&mut self) {
        if self.net.is_strained(self.now) {
            self.keys_first.prolong(self.now);
        }
    }

    /// Until when all else yields to keys, if it does.
    pub fn yields_until(&self) -> Option<Instant> {
        self.keys_first.until(self.now)
    }

    /// This many of the usual round trips.
    pub fn trips(&self, count: u32) -> Duration {
        self.net.round_trip() * count
    }

    /// How long something that has been pushed may still be on its way.
    pub fn flight_time(&self) -> Duration {
        let (usual, congested) = tuning::IN_FLIGHT_TRIPS;
        match self.net.is_congested(self.now) {
            true => self.trips(congested),
            false => self.trips(usual).min(tuning::LONGEST_FLIGHT),
        }
    }

    /// Whether someone without a seat can be answered, and leave room for members. Their answers are
    /// all backlog. What waits for the silent must not count, or one who left would shut out the rest.
    pub fn has_room_to_spare(&self) -> bool {
        self.net.backlog_bytes() < tuning::UNSEATED_QUEUE_BYTES && !self.is_half_full()
    }

    /// Anyone can make a group in which they have seats, and ask for much without collecting it. So
    /// the frames of a request must not be what stops the user from sending.
    pub fn give_way(&self, frames: &mut Vec<Unsent>) {
        let mut queued = self.net.queued_bytes();
        frames.retain(|(_, frame)| {
            let fits = queued + frame.bytes.len() <= tuning::MOST_SEND_QUEUE_BYTES / 2;
            queued += usize::from(fits) * frame.bytes.len();
            fits
        });
        // The wait below is only an estimate. It is short while askers ack briskly or are silent, and
        // they can make it long once their answers are in line. So those are bounded in bytes too.
        // An honest asker on a thin link may still lack an earlier answer when it asks again.
        if self.net.queued_bytes() > tuning::UNSEATED_QUEUE_BYTES {
            for (to, frame) in frames.iter_mut() {
                if self.net.bytes_for(*to) >= 3 * frame.bytes.len()
                    && frame.bytes.len() > MAX_DATAGRAM_BYTES
                    && matches!(codec::decode(&frame.bytes), Some(Frame::Talk(_, Talk::Answer(..))))
                {
                    frame.class = frame.class.max(Class::Backlog);
                }
            }
        }
        if !frames.is_empty() && self.net.wait_in(Class::Live) > tuning::LONGEST_SEND_WAIT / 2 {
            // But a joiner's group may be a request too, and agreement waits for its requests and hellos.
            // Few requests are open at a time, and a hello replaces the last.
            let is_own_word = |bytes: &[u8]| {
                matches!(codec::decode(bytes), Some(Frame::Talk(_, Talk::Ask(..) | Talk::Hello(_))))
            };
            for (_, frame) in frames {
                if frame.class > Class::Keys || !is_own_word(&frame.bytes) {
                    frame.class = Class::Backlog;
                }
            }
        }
    }

    /// Whether a new request's frames might have to give way.
    pub fn is_crowded(&self) -> bool {
        self.net.queued_bytes() > tuning::MOST_SEND_QUEUE_BYTES / 4
    }

    fn is_half_full(&self) -> bool {
        self.net.queued_bytes() > tuning::MOST_SEND_QUEUE_BYTES / 2
    }

    /// Whether a new message of this class would have to wait so long that its sender should.
    pub fn is_overloaded(&self, class: Class) -> bool {
        self.net.wait_in(class) > tuning::LONGEST_SEND_WAIT
            || self.net.queued_bytes() > tuning::MOST_SEND_QUEUE_BYTES
    }

    /// Sends a frame. Of the frames to one peer on one `subject`, only the latest need go.
    pub fn send(&mut self, to: PersonId, class: Class, frame: &Frame, token: Option<Token>) {
        if self.shut_out.contains(&to) && !matches!(frame, Frame::Bulletin(_)) {
            return;
        }
        let bytes: Arc<[u8]> = codec::encode(frame).into();
        tracing::trace!(from = ?self.me, ?to, bytes = bytes.len(), "{frame:?}");
        let subject = frame
            .subject(self.net.reach(to))
            .map(|it| u64::from_le_bytes(codec::hash("subject", &it)));
        let is_vital = token.is_some_and(|token| token.job.is_some());
        let is_digest = matches!(frame, Frame::Talk(_, Talk::Hello(_) | Talk::Ask(..)));
        self.unsent.push((to, Outgoing { class, bytes, subject, is_vital, is_digest, token }));
    }

    /// Sends a frame that is no group's, and so waits for no group's writes.
    pub fn send_now(&mut self, to: PersonId, class: Class, frame: &Frame) {
        // A request must not silence a carrier by naming it.
        if matches!(frame, Frame::Mail(_)) && self.patience.renew(to) {
            self.locate(to);
        }
        let others = self.unsent.len();
        self.send(to, class, frame, None);
        let own = self.unsent.split_off(others);
        self.release(own);
    }

    /// Says something that nobody need be told of if it is lost.
    pub fn talk(&mut self, to: PersonId, class: Class, group: GroupId, talk: Talk) {
        self.send(to, class, &Frame::Talk(group, talk), None);
    }

    /// Finds out whether someone answers, and how quickly.
    pub fn ping(&mut self, to: PersonId) {
        self.send(to, Class::Request, &Frame::Ping, None);
    }

    /// Opens a session with someone, if that has not been tried.
    pub fn meet(&mut self, person: PersonId) {
        if self.net.reach(person) == Reach::Unknown && self.net.heard_at(person).is_none() {
            self.ping(person);
        }
    }

    /// Has someone looked for, for a while. `is_eager` says that they lack news.
    pub fn seek(&mut self, person: PersonId, is_eager: bool) {
        self.introduce(person);
        self.net.seek(self.now, person, is_eager);
    }

    /// The same for someone whom these `guides` may hear.
    pub fn seek_through(&mut self, person: PersonId, guides: Vec<PersonId>) {
        self.seek(person, true);
        self.net.set_guides(self.now, person, guides);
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
        self.net.set_crowd(self.book.crowd());
    }
}

/// Between the address book and the network.
impl Transport {
    /// Where each person may be.
    pub fn book(&self) -> &AddressBook {
        &self.book
    }

    /// Whom this node calls, so that it can be found.
    pub fn outreach(&self) -> &Outreach {
        &self.outreach
    }

    /// Notes the addresses in a ledger's profile, if it is the newest.
    pub fn learn_address(&mut self, profile: &Profile) {
        if self.book.learn(profile, Source::Ledger) {
            self.patience.renew(profile.person);
            self.net.knows(profile.person).then(|| self.locate(profile.person));
        }
    }

    /// Takes those whom only requests name, each with whether a message is held for them.
    pub fn on_strangers_word(&mut self, people: BTreeMap<PersonId, bool>) {
        let people = people.into_iter().filter(|it| !self.outreach.contacts().contains(&it.0));
        let people = people.map(|(person, is_owed)| (person, is_owed, self.net.heard_at(person)));
        self.patience.review(self.now, people).into_iter().for_each(|person| {
            self.net.knows(person).then(|| self.locate(person));
        });
    }

    /// This person was at this address before the start.
    pub fn recall_address(&mut self, person: PersonId, address: SocketAddr) {
        self.book.on_hearsay(person, address);
    }

    /// Notes those on a card that has just been handed in.
    pub fn on_card(&mut self, records: &mut Records, profile: &Profile, router: Option<Relay>) {
        if profile.person != self.me
            && self.book.on_card(profile, router) | self.patience.renew(profile.person)
        {
            self.save(records, profile.person);
            self.locate(profile.person);
        }
    }

    /// No group has any use for this person's addresses any more, though they may be a contact.
    pub fn forget(&mut self, records: &mut Records, person: PersonId) {
        if !self.outreach.contacts().contains(&person) && self.net.reach(person) != Reach::Up {
            self.book.forget(person);
            self.net.forget(person);
            records.delete(&entries_key().and(person.0));
        }
    }

    /// Notes where a handshake has shown someone to be.
    pub fn on_moved(&mut self, records: &mut Records, person: PersonId, to: SocketAddr) {
        if self.book.on_proof(person, to) {
            self.save(records, person);
            self.locate(person);
        }
    }

    /// Strangers are located too, so that this node can be a relay to them.
    pub fn on_nearby(&mut self, records: &mut Records, profile: &Profile, from: SocketAddr) {
        let is_news = self.book.is_news(profile, Source::Nearby);
        self.book.on_nearby(self.now, profile, from);
        self.patience.renew(profile.person);
        is_news.then(|| self.save(records, profile.person));
        self.locate(profile.person);
        self.net.on_sign(self.now, profile.person);
        self.name_gateways();
    }

    /// A stranger's word would put it on this node's card, so it is not taken.
    pub fn on_sighting(&mut self, by: PersonId, at: SocketAddr, own: &Whereabouts) {
        if self.book.acquaintance(by).is_some() {
            self.outreach.on_sighting(self.now, by, at, own);
        }
    }

    /// This node's own addresses have changed.
    pub fn on_own_move(&mut self, own: &Whereabouts) {
        self.net.set_home(self.now, &own.addresses);
        self.book.forget_gateways();
        self.outreach.on_moved(self.now, own);
        self.name_gateways();
        self.net.look_again(self.now);
    }

    /// Takes a person's card, and calls them from now on.
    pub fn add_contact(&mut self, records: &mut Records, profile: &Profile) {
        self.on_card(records, profile, None);
        self.save(records, profile.person);
        self.outreach.add_contact(profile.person);
        records.put(&contacts_key(), self.outreach.contacts());
        self.name_gateways();
    }

    /// Makes the calls that are due. Returns this node's whereabouts, if they should change.
    pub fn reach_out(&mut self, own: &Whereabouts) -> Option<Whereabouts> {
        self.outreach.deadline().filter(|&at| at <= self.now)?;
        let (net, mut new) = (&self.net, own.clone());
        let standing = |peer| match (net.reach(peer), net.address(peer)) {
            (Reach::Up, Some(address)) if !net.is_relayed(peer) => Standing::At(address),
            (Reach::Up | Reach::Down, _) => Standing::Down,
            _ => Standing::Unsure,
        };
        for peer in self.outreach.poll(self.now, &mut new, standing) {
            self.ping(peer);
            self.seek(peer, false);
        }
        let pings = std::mem::take(&mut self.unsent);
        self.release(pings);
        (new != *own).then_some(new)
    }

    fn name_gateways(&mut self) {
        let contacts = self.outreach.contacts().iter().copied();
        let gateways: Vec<_> = contacts.chain(self.book.gateways()).collect();
        gateways.iter().for_each(|&gateway| self.introduce(gateway));
        self.net.set_gateways(gateways);
    }

    fn save(&self, records: &mut Records, person: PersonId) {
        if let Some(entry) = self.book.acquaintance(person) {
            records.put(&entries_key().and(person.0), &(person, entry));
        }
    }

    /// A neighbour seeks a relay to someone with whom this node has had no dealings. If a ledger or a
    /// card has named them, its next probe has them looked for.
    pub fn on_sought(&mut self, hop: Hop) {
        let known = self.book.acquaintance_from(hop.least()).filter(|&it| Hop::of(it) == hop);
        known.into_iter().for_each(|person| self.introduce(person));
    }

    /// Tells the network where someone is, if it has forgotten or never knew.
    fn introduce(&mut self, person: PersonId) {
        if !self.net.knows(person) {
            self.locate(person);
        } else if self.book.acquaintance(person).is_some() {
            self.net.recognise(person);
        }
    }

    fn locate(&mut self, person: PersonId) {
        if self.patience.is_resting(person) {
            return self.net.unlocate(self.now, person);
        }
        let mut relays = self.book.relays(person);
        relays.retain(|&(relay, _)| relay != self.me);
        relays.iter().for_each(|&(relay, address)| self.book.on_hearsay(relay, address));
        let relays: Vec<_> = relays.into_iter().map(|(relay, _)| relay).collect();
        for &person in relays.iter().chain([&person]) {
            let addresses =
                self.book.addresses(person).filter(|_| !self.patience.is_resting(person));
            addresses.inspect(|it| self.net.locate(self.now, person, it));
        }
        self.net.set_relays(person, relays);
    }
}

fn entries_key() -> Key {
    Key::own(Table::Address).and("entry")
}

fn contacts_key() -> Key {
    Key::own(Table::Address).and("contacts")
}
