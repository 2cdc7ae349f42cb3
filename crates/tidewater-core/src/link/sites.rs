//! What one peer's loss or return says about the others, where there are several sites.
//!
//! Sites come and go as a whole, while a node speaks to most of their members only now and then.
//! Finding out about each in turn would take minutes.

use std::time::Duration;

use super::{Links, path::RoundTrip, peer::Peer};
use crate::{ids::PersonId, time::Instant, tuning::link as tuning};

impl<T> Links<T> {
    /// Another member pushes site by site, in a group that seems split from here too. Being sure
    /// takes an idle pipe, and the pipe stays full until nearly everyone spares it.
    pub fn on_word_of_sites(&mut self, now: Instant) {
        let until = &mut self.peers.path.sites_until;
        *until = (*until).max(now + tuning::SITES_HEARSAY);
    }

    /// How much too long the queue on the way to a far peer is.
    pub fn excess(&self, person: PersonId) -> Duration {
        let far = self.round_trip_to(person).filter(|_| self.has_sites() && self.seems_far(person));
        far.map_or(Duration::ZERO, RoundTrip::excess)
    }

    /// Between sites much depends on who is near, and most of them are seldom spoken to. So when one
    /// is lost, those who may have gone with it are tried.
    pub(super) fn call_roll(&mut self, now: Instant, lost: PersonId) {
        if self.has_sites() && self.is_near(lost) && now >= self.roll_call_at {
            self.roll_call_at = now + tuning::ROLL_CALL_INTERVAL;
            let is_silent = |peer: &Peer<T>| {
                !peer.is_lost() && peer.heard_at.is_none_or(|at| now - at > tuning::SWEEP_INTERVAL)
            };
            let silent = self.peers.iter().filter(|(_, peer)| is_silent(peer));
            let near = silent.map(|(person, _)| person).filter(|&person| self.is_near(person));
            for person in near.take(tuning::MOST_SWEPT).collect::<Vec<_>>() {
                self.ping(now, person);
            }
        }
    }

    /// A whole site's sweeps would fill its pipe. So when a far peer is back the other far ones are
    /// not tried, but trusted until they fail again.
    pub(super) fn pardon(&mut self, now: Instant, returned: PersonId) {
        if self.seems_far(returned) && self.peers.search.take_sweep(now) {
            let lost = self.peers.iter().filter(|(_, peer)| peer.is_lost());
            let far = lost.map(|(person, _)| person).filter(|&person| self.seems_far(person));
            for person in far.collect::<Vec<_>>() {
                self.peers.change(person, |peer, _| peer.pardon());
            }
        }
    }
}
