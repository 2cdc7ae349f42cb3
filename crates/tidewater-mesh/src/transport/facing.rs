//! The node's side of the [seam](crate::seam).

use std::{net::SocketAddr, time::Duration};

use super::Transport;
use crate::{
    ids::PersonId,
    records::Records,
    seam::{Class, Demand, Output, Reach, Unsent, View},
    time::Instant,
    tuning,
    wire::Frame,
};

impl Transport {
    /// What the state may know of it.
    pub fn view(&self) -> impl View + Copy {
        Window(self)
    }

    /// Takes out what has been said since the last call. It leaves only by [`Output::Release`].
    pub fn take_unsent(&mut self) -> Vec<Unsent> {
        std::mem::take(&mut self.unsent)
    }

    /// Does what the state asks.
    pub fn act(&mut self, records: &mut Records, output: Output) {
        match output {
            Output::Say(to, class, group, talk) => self.talk(to, class, group, talk),
            Output::SayNow(to, class, frame) => self.send_now(to, class, frame),
            Output::Seek { person, is_eager } => self.seek(person, is_eager),
            Output::MayBeBack(person) => self.net.pardon(self.now, person),
            Output::Unknown(to, short) => self.send(to, Class::Live, &Frame::Unknown(short), None),
            Output::GiveWay(frames) => self.give_way(frames),
            Output::Release(frames) => self.release(frames),
            Output::Watch(people) => self.watch(people),
            Output::KeysFirst => self.put_keys_first(),
            Output::RenewSessions => self.net.renew_sessions(),
            Output::ShutOut(revoked) => self.shut_out = revoked,
            Output::Profile(profile) => self.learn_address(profile),
            Output::NewDisk(profile) => self.on_card(records, profile, None),
            Output::Card(card) => self.on_card(records, &card.profile, card.router),
            Output::WasAt(person, address) => self.recall_address(person, address),
            Output::OnStrangersWord(people) => self.on_strangers_word(people),
            Output::Forget(person) => self.forget(records, person),
        }
    }
}

#[derive(Clone, Copy)]
struct Window<'a>(&'a Transport);

impl View for Window<'_> {
    fn reach(&self, peer: PersonId) -> Reach {
        self.0.net.reach(peer)
    }

    fn is_missed(&self, peer: PersonId) -> bool {
        self.0.net.is_missed(peer)
    }

    /// Only this node's own tries make anyone down.
    fn is_said_down(&self, _: PersonId) -> bool {
        false
    }

    fn is_usurped(&self, peer: PersonId) -> bool {
        self.0.net.is_usurped(peer)
    }

    fn heard_at(&self, peer: PersonId) -> Option<Instant> {
        self.0.net.heard_at(peer)
    }

    fn round_trip(&self, peer: PersonId) -> Option<Duration> {
        self.0.net.round_trip_to(peer)
    }

    fn is_relayed(&self, peer: PersonId) -> bool {
        self.0.net.is_relayed(peer)
    }

    fn fed_at(&self, peer: PersonId) -> Option<Instant> {
        self.0.net.fed_at(peer)
    }

    fn is_congested(&self) -> bool {
        self.0.net.may_be_congested(self.0.now)
    }

    fn is_abroad(&self, peer: PersonId) -> bool {
        matches!(self.0.net.lane(peer), crate::net::Place::Label(_) | crate::net::Place::Subnet(_))
    }

    fn is_short_of_air(&self) -> bool {
        self.0.is_short_of_air(self.0.me)
    }

    fn is_strained(&self) -> bool {
        self.0.net.is_strained(self.0.now)
    }

    fn trips(&self, count: u32) -> Duration {
        self.0.trips(count)
    }

    fn has_room(&self, demand: Demand) -> bool {
        match demand {
            Demand::Message(class) => !self.0.is_overloaded(class),
            Demand::Answer(class) => self.0.net.wait_in(class) <= tuning::LONGEST_QUEUE,
            Demand::Pieces(peer) => self.0.net.has_room_for_bulk(peer, false),
            Demand::Small(peer) => self.0.net.has_room_for_bulk(peer, true),
            Demand::Deferrable => self.0.yields_until().is_none(),
            Demand::Unseated => self.0.has_room_to_spare(),
            Demand::Request => !self.0.is_crowded(),
        }
    }

    fn in_reach(&self) -> impl Iterator<Item = PersonId> {
        self.0.net.peers(self.0.now).into_iter().filter(|peer| peer.in_reach).map(|peer| peer.id)
    }

    fn listed_at(&self, person: PersonId) -> Option<SocketAddr> {
        self.0.book.addresses(person)?.first().copied()
    }
}
