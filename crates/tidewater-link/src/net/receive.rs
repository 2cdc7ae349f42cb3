//! Datagrams from anyone: whose they are, and what each kind draws in reply.
//!
//! No reply to a datagram that is not authenticated is longer than that datagram.

use std::{net::SocketAddr, time::Duration};

use super::{
    Event, Net,
    frames::packet::Packet,
    peer::{Kind, Parcel, Peer},
    route::{Forward, Hop, Way},
    search::Interest,
    session::{
        handshakes::{Proven, Refusal},
        noise::{self, Datagram, Index},
    },
    table::Timing,
    ways::Place,
};
use crate::{
    Arrival, MAX_DATAGRAM_BYTES, WIRE_VERSION, ids::PersonId, surroundings::SiteLabel,
    time::Instant,
};

impl<T: Clone> Net<T> {
    /// Takes in a datagram from anyone.
    pub fn receive(&mut self, now: Instant, from: SocketAddr, bytes: &[u8]) {
        self.receive_as(now, from.into(), bytes);
    }

    /// The same, with all that the system says of how it came.
    pub fn receive_as(&mut self, now: Instant, arrival: Arrival, bytes: &[u8]) {
        self.set_time(now);
        (self.routers, self.table.shared.waited) = (arrival.routers(), arrival.waited);
        if bytes.len() <= MAX_DATAGRAM_BYTES
            && self.on_datagram(now, &Way::Direct(arrival.from), bytes).is_some()
        {
            self.table.shared.ways.budget.on_datagram(now, arrival.from);
            self.stats.datagrams_received += 1;
            self.stats.bytes_received += bytes.len() as u64;
        } else {
            self.stats.datagrams_rejected += 1;
        }
    }

    fn on_datagram(&mut self, now: Instant, way: &Way, bytes: &[u8]) -> Option<()> {
        let (shared, (bytes, held)) = (&mut self.table.shared, noise::take_held(bytes));
        match Datagram::parse(bytes, shared.handshakes.greeting.person)? {
            Datagram::Opening { version: WIRE_VERSION, from, copy, noise, cookie } => {
                let is_taken = |index| shared.owners.contains_key(&index);
                let mut bytes =
                    match shared.handshakes.answer(now, way, (from, noise, cookie), is_taken) {
                        Ok(answer) => answer,
                        Err(Refusal::Silence) => return None,
                        Err(Refusal::Cookie(cookie)) => {
                            let bytes = noise::cookie(from, cookie);
                            shared.enqueue(Parcel {
                                way: way.clone(),
                                bytes,
                                kind: Kind::Handshake,
                            });
                            return None;
                        }
                    };
                bytes.push(copy);
                let answer = Parcel { way: way.clone(), bytes, kind: Kind::Handshake };
                shared.enqueue_timed(answer, Timing::Reply { came_at: shared.came_at() });
                Some(())
            }
            Datagram::Opening { version, noise, .. } => {
                self.stats.version_mismatches += 1;
                let person = shared.handshakes.author(now, way, noise)?;
                self.table.events.push_back(Event::OtherVersion(person, version));
                None
            }
            Datagram::Cookie { to, cookie } => self
                .table
                .change(self.owner(to)?, |peer, _| peer.sessions.take_cookie(to, cookie))?,
            Datagram::Answer { to, from, copy, noise } => {
                self.on_answer(now, way, (to, from), (copy, noise, held))
            }
            Datagram::Unknown { to } => {
                self.on_unknown(now, way, to, (bytes[4..].try_into().ok(), held))
            }
            Datagram::Knock { to } => self.on_knock(now, way, to, bytes.len()),
            Datagram::BareKnock { to } => {
                // An idle node of that release sends nothing else. It then dials, which shows whose version is old.
                self.refuse(now, way, to, 0);
                None
            }
            Datagram::Sealed { to, number, ciphertext } => {
                self.on_sealed(now, way, (to, number), ciphertext)
            }
        }
    }

    fn on_answer(
        &mut self,
        now: Instant,
        way: &Way,
        indexes: (Index, Index),
        answer: (u8, &[u8], Duration),
    ) -> Option<()> {
        let person = self.owner(indexes.0).filter(|&person| way.may_end_at(person))?;
        let finish = |peer: &mut Peer<T>, it: &mut _| peer.finish_dial(it, way, indexes, answer);
        let proven = self.table.change(person, finish)??;
        self.establish(proven, false);
        self.on_heard(now, person, way);
        // The other side may not use the session until something has come through it.
        self.table.change(person, |peer, shared| {
            let way =
                peer.route.way().filter(|_| peer.outbox.waiting().iter().all(Option::is_none));
            way.map(|way| peer.try_way(shared, way));
        })
    }

    /// A node that was dialled has been shown where its peer is. One that dialled knew.
    fn establish(&mut self, proven: Proven, was_dialled: bool) {
        let noise::Greeting { person, seen_at, .. } = proven.greeting;
        let seen_at = seen_at.filter(|_| !was_dialled && proven.way.hops().is_none());
        self.table.events.extend(seen_at.map(|at| Event::SeenAt(person, at)));
        self.table.admit(person);
        let news = self.table.change(person, |peer, shared| {
            (peer.route.on_handshake(&proven.way, was_dialled), peer.establish(shared, proven))
        });
        let (moved_to, has_restarted) = news.unwrap_or_default();
        self.table.events.extend(moved_to.map(|to| Event::Moved(person, to)));
        self.knocks.restart_at =
            has_restarted.then_some(self.table.shared.now).or(self.knocks.restart_at);
        self.table.events.extend(has_restarted.then_some(Event::Restarted(person)));
    }

    fn on_unknown(
        &mut self,
        now: Instant,
        way: &Way,
        index: Index,
        (site, held): (Option<[u8; 4]>, Duration),
    ) -> Option<()> {
        if let Some(person) = way.address().and_then(|from| self.knocks.get(index, from)) {
            self.on_way(person, way);
            let site = site.map(|it| SiteLabel(noise::mask(it, person, index)));
            return self.on_echo(now, index, site, held).map(drop);
        }
        self.hints.take(now).then_some(())?;
        let is_meant = |it: &&Peer<T>| {
            [it.sessions.remote_index(), it.sessions.scout].contains(&index)
                && it.route.may_have_been_tried(it.id, way)
        };
        let peer = self.table.iter().find(is_meant)?;
        let person = peer.id;
        if peer.record.is_silent && !peer.record.is_down() {
            // If the hints are forged, they would keep it from ever being sought elsewhere.
            self.search.add(now, person, Interest::Suspected, false);
        }
        // This node may be the only one whom it hears, and a relayed path is slow to come about.
        let is_found = self.search.is_borrowed(now, person);
        self.table.events.extend(is_found.then_some(Event::Restarted(person)));
        self.table.change(person, |peer, shared| peer.on_refusal(shared, way))
    }

    /// Tells whoever knocks if their session is unknown, or their address new. A knock proves
    /// nothing, so one from a peer who is down only has that peer probed.
    fn on_knock(&mut self, now: Instant, way: &Way, index: Index, length: usize) -> Option<()> {
        let owner = self.owner(index).and_then(|it| self.table.get(it));
        let owner = owner.filter(|peer| peer.route.may_have_come(peer.id, way));
        match owner.map(|peer| (peer.id, peer.is_up())) {
            Some((person, is_up)) => {
                if length == noise::KNOCK_BYTES {
                    self.table.change(person, |peer, _| peer.watch.on_knock(now));
                }
                way.address().inspect(|_| self.table.shared.ways.budget.on_neighbour(person));
                (!is_up).then(|| self.search.hurry(now, person));
            }
            None => {
                self.refuse(now, way, index, length - noise::KNOCK_TAG_BYTES);
                way.address().inspect(|&from| self.on_sounded(now, from));
            }
        }
        Some(())
    }

    fn refuse(&mut self, now: Instant, way: &Way, index: Index, length: usize) {
        if self.hints.take(now) {
            let mut bytes = noise::unknown(index, length);
            if length + noise::KNOCK_TAG_BYTES == noise::SITE_KNOCK_BYTES {
                let me = self.table.shared.handshakes.greeting.person;
                bytes = noise::unknown(index, 0);
                let site = self.ways().places.surroundings.site;
                bytes.extend(site.into_iter().flat_map(|it| noise::mask(it.0, me, index)));
            }
            let (shared, parcel) =
                (&mut self.table.shared, Parcel { way: way.clone(), bytes, kind: Kind::Probe });
            // Only an echo is timed. Release 0.1.0 can't read a refusal that says how long it was held.
            match length {
                0 => shared.enqueue(parcel),
                _ => shared.enqueue_timed(parcel, Timing::Reply { came_at: shared.came_at() }),
            }
        }
    }

    fn on_sealed(
        &mut self,
        now: Instant,
        way: &Way,
        (index, number): (Index, u32),
        sealed: &[u8],
    ) -> Option<()> {
        let (person, plaintext) = if let Some(person) = self.owner(index) {
            way.may_end_at(person).then_some(())?;
            let open =
                |peer: &mut Peer<T>, _: &mut _| peer.sessions.get_mut(index)?.open(number, sealed);
            (person, self.table.change(person, open)??)
        } else if self.table.shared.handshakes.has_answered(index) {
            let (proven, plaintext) = self.table.shared.handshakes.prove(index, number, sealed)?;
            let person = proven.greeting.person;
            self.establish(proven, true);
            way.may_end_at(person).then_some((person, plaintext))?
        } else {
            self.refuse(now, way, index, 0);
            return None;
        };
        if !self.table.get(person)?.route.may_have_come(person, way) {
            // Only a handshake proves an address, so ask for one.
            self.refuse(now, way, index, 0);
        }
        let packet = Packet::decode(&plaintext)?;
        self.table.bound_reassembly();
        let (owed_ack, frames, owes_ack) = self.table.change(person, |peer, shared| {
            (peer.owes_ack(), peer.take_in(shared, way, (index, number), &packet), peer.owes_ack())
        })?;
        self.acks.extend((!owed_ack && owes_ack).then_some(person));
        self.table.events.extend(frames.into_iter().map(|frame| Event::Frame(person, frame)));
        self.on_heard(now, person, way);
        if let Some(forward) = packet.forward.filter(|_| way.hops().is_none()) {
            self.on_forward(now, person, forward);
        }
        Some(())
    }

    fn on_heard(&mut self, now: Instant, person: PersonId, way: &Way) {
        self.on_way(person, way);
        let Some(peer) = self.table.get(person).filter(|it| it.is_up()) else { return };
        if let Some(relay) = peer.route.first_hop().filter(|_| way.hops().is_some()) {
            self.relay.on_worked(now, relay);
            self.search.on_relayed(now, person);
        }
        self.search.on_found(now, person);
        way.address().inspect(|_| self.table.shared.ways.budget.on_neighbour(person));
    }

    /// Learns what lies between this node and a peer who has been heard.
    fn on_way(&mut self, person: PersonId, way: &Way) {
        if let Some((from, routers)) = way.address().zip(self.routers)
            && self.place(person) != Place::Strangers
            && self.table.shared.ways.places.on_heard(from, routers)
        {
            self.table.change_all(|_, _| {});
        }
    }

    fn on_forward(&mut self, now: Instant, from: PersonId, mut forward: Forward) -> Option<()> {
        forward.behind.insert(0, Hop::of(from));
        if forward.ahead.is_empty() {
            (forward.behind.len() > 1 && self.relay.is_sound(&forward)).then_some(())?;
            return self.on_datagram(now, &Way::Relayed(forward.behind), forward.datagram);
        }
        for route in self.relay.route(now, from, &forward, &mut self.table, &mut self.search) {
            let (&next, ahead) = route.split_first()?;
            let onward = Forward { ahead: ahead.to_vec(), ..forward.clone() };
            if let Some((to, bytes)) = self.carry(next, onward) {
                let parcel = Parcel { way: Way::Direct(to), bytes, kind: Kind::Forwarded };
                self.table.shared.enqueue(parcel);
            }
        }
        Some(())
    }

    fn owner(&self, index: Index) -> Option<PersonId> {
        self.table.shared.owners.get(&index).copied()
    }
}
