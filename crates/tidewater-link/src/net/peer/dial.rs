//! Handshakes. An opening takes the turn of the frame that needs it, and is repaired like that frame.

use std::time::Duration;

use super::{Fate, Kind, Parcel, Peer};
use crate::net::{
    Class,
    route::Way,
    session::{handshakes::Proven, noise::Index},
    table::Shared,
};

impl<T: Clone> Peer<T> {
    pub(super) fn needs_opening(&self) -> bool {
        (self.sessions.is_wanted || !self.has_session() && !self.outbox.is_empty())
            && !self.flights.iter().any(|it| it.is_opening && matches!(it.fate, Fate::Flying(_)))
    }

    /// A copy of the opening: in the turn of some `class`, or else as a probe.
    pub(super) fn open(&mut self, shared: &mut Shared, class: Option<Class>) -> Option<Parcel> {
        if !self.sessions.is_dialling() {
            let is_taken = |index| shared.owners.contains_key(&index);
            self.sessions.begin_dial(shared.now, shared.handshakes.open(self.id, is_taken)?);
            self.drop_openings(shared);
        }
        let (way, (copy, bytes)) = (self.route.way()?, self.sessions.send_opening(self.id)?);
        tracing::trace!(target: "hops", "dials {:?}", self.id);
        let parcel = Parcel { way, bytes, kind: Kind::Handshake };
        let leisure = class.map_or(2, |it| it.leisure() + usize::from(self.record.strikes > 0));
        self.launch(shared, copy.into(), &parcel, (class.is_some(), Some(leisure)));
        // Where air is short, the likeliest address has the first try to itself.
        if self.record.strikes > 0
            || !shared.ways.is_congested(shared.now, self.place(&shared.ways))
        {
            for way in self.route.other_dials() {
                shared.enqueue(Parcel { way, ..parcel.clone() });
            }
        }
        Some(parcel)
    }

    /// Reads the answer to this `copy` of the opening.
    pub fn finish_dial(
        &mut self,
        shared: &mut Shared,
        way: &Way,
        indexes: (Index, Index),
        (copy, noise, held): (u8, &[u8], Duration),
    ) -> Option<Proven> {
        let (mut greeting, session) = self.sessions.finish_dial(indexes, noise)?;
        greeting.person = self.id;
        let at = self.flights.iter().position(|it| it.is_opening && it.number == u32::from(copy));
        if let Some(flight) = at.map(|at| self.flights.remove(at)) {
            shared.ways.on_acked(flight.slot);
            self.on_answer(shared, way, &flight, Some(held));
        }
        Some(Proven { session, greeting, way: way.clone() })
    }

    /// Puts a session to use, and says whether the peer has restarted.
    pub fn establish(&mut self, shared: &mut Shared, proven: Proven) -> bool {
        let now = shared.now;
        match proven.way {
            Way::Direct(_) => self.go_direct(),
            _ if self.is_route_sure(now) => {}
            _ => self.detour(now, &proven.way),
        }
        let has_restarted = self.sessions.add(now, proven.session, proven.greeting.boot);
        self.drop_openings(shared);
        let is_all_lost = std::mem::take(&mut self.is_refusing) || has_restarted;
        self.write_off(shared, |_| is_all_lost);
        if has_restarted {
            self.outbox.on_restart();
            (self.reassembly, self.flights, self.twin, self.owed_ack) = Default::default();
        }
        self.heard_at = Some(now);
        self.record.on_answer(now);
        self.end_doubt();
        has_restarted
    }

    /// It says, by this way, that it lacks our session. So it is there, if this is no forgery.
    pub fn on_refusal(&mut self, shared: &mut Shared, way: &Way) {
        self.route.on_hint(way, self.record.is_silent);
        let (is_usurped, old) = (self.route.is_usurped(), self.route.way());
        match way {
            _ if self.is_up() => {}
            Way::Direct(_) if is_usurped => {}
            Way::Direct(_) => self.go_direct(),
            _ if self.record.strikes == 0 && self.sessions.is_dialling() && !is_usurped => {}
            _ => self.detour(shared.now, way),
        }
        let is_on_route = way.hops().is_some() == self.route.is_relayed();
        let is_news = is_on_route && self.has_session() || old != self.route.way();
        if self.record.is_silent || is_news && self.doubt.is_some() {
            self.start_over(shared);
        }
        self.is_refusing |= is_on_route;
        self.sessions.is_wanted = true;
    }

    fn drop_openings(&mut self, shared: &mut Shared) {
        self.write_off(shared, |it| it.is_opening);
        self.flights.retain(|it| !it.is_opening);
    }
}
