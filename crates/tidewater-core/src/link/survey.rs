//! Measuring the peers of whom it is not yet plain whether they are far.

use std::collections::BTreeSet;

use rand::RngExt;

use super::{path::RoundTrip, peers::Peers};
use crate::{entropy::Entropy, ids::PersonId, time::Instant, tuning::link as tuning};

/// Whom to measure, and when.
#[derive(Default)]
pub struct Survey {
    due: BTreeSet<(Instant, PersonId)>,
    next_at: Instant,
}

impl Survey {
    /// Begins to measure a peer, unless that has been done.
    pub fn add<T>(&mut self, now: Instant, person: PersonId, peers: &mut Peers<T>) {
        let was_surveyed =
            peers.change(person, |peer, _| std::mem::replace(&mut peer.is_surveyed, true));
        if was_surveyed == Some(false) {
            self.due.insert((now + peers.path.typical() * tuning::SURVEY_TRIPS.0, person));
        }
    }

    /// Distance does not shrink. So if one far peer turns out to be near, it was a busy spell that
    /// was measured, and the others are measured again. And if a near one has become much faster,
    /// those who were as near must not pass for another site because they have been silent since.
    pub fn review<T>(&mut self, now: Instant, peers: &mut Peers<T>) {
        if let Some(limit) = peers.path.quickened_from.take() {
            let is_stale = |rtt: RoundTrip| rtt.floor() <= limit && peers.path.seems_far(rtt);
            let stale = peers.iter().filter(|(_, peer)| peer.round_trip.is_some_and(is_stale));
            for person in stale.map(|(person, _)| person).collect::<Vec<_>>() {
                peers.change(person, |peer, _| peer.round_trip = None);
            }
        }
        if !std::mem::take(&mut peers.path.is_refuted) {
            return;
        }
        let far = peers
            .iter()
            .filter(|(_, peer)| peer.round_trip.is_some_and(|rtt| peers.path.is_far(rtt)));
        for person in far.map(|(person, _)| person).collect::<Vec<_>>() {
            peers.change(person, |peer, _| peer.round_trip.as_mut().map(RoundTrip::doubt));
            self.due.insert((now, person));
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.due.first().map(|&(at, _)| at)
    }

    /// The next peer to ping, at a pace that a pipe can bear from a whole site at once.
    pub fn next<T>(
        &mut self,
        now: Instant,
        peers: &mut Peers<T>,
        rng: &mut Entropy,
    ) -> Option<PersonId> {
        while self.deadline()? <= now {
            let (_, person) = self.due.pop_first()?;
            let (Some(peer), path) = (peers.get(person), &peers.path) else { continue };
            let Some(wait) = path.next_survey(peer.round_trip).filter(|_| !peer.is_lost()) else {
                peers.change(person, |peer, _| peer.is_surveyed = !peer.is_lost());
                continue;
            };
            if path.is_idle(now) && now >= self.next_at {
                let strain = peer.round_trip.map_or(1, RoundTrip::strain)
                    * (1 + tuning::SURVEY_CAUTION * u32::from(peer.is_suspect()));
                let strain =
                    if path.is_steady() { strain } else { strain.max(tuning::SURVEY_CAUTION) };
                self.next_at = now + tuning::SURVEY_INTERVAL * strain;
                self.due.insert((now + wait.max(path.typical() * tuning::SURVEY_TRIPS.1), person));
                return Some(person);
            }
            let at = self.next_at.max(now) + tuning::SURVEY_WAIT.mul_f32(rng.random());
            self.due.insert((at, person));
        }
        None
    }
}
