//! What one peer's loss or return says about the others, where there are several sites.
//!
//! Sites come and go as a whole, while a node speaks to most of their members only now and then.
//! Finding out about each in turn would take minutes.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::{peer::Peer, peers::Peers};
use crate::{ids::PersonId, time::Instant, tuning::link as tuning};

/// How far away the peers are, in a form that outlasts a start.
///
/// Finding out that there are sites takes an idle pipe. A site that comes back after a power cut
/// would fill its pipe before it knew, and keep it full.
#[derive(Default, Serialize, Deserialize)]
pub struct Distances {
    /// The least round trip to anyone,
    pub(super) nearest: Duration,
    /// and to each.
    pub(super) floors: BTreeMap<PersonId, Duration>,
}

impl Distances {
    /// Those that are known now, if there are several sites.
    pub(super) fn of<T>(peers: &Peers<T>) -> Option<Distances> {
        let floor = |(person, peer): (_, &Peer<T>)| Some((person, peer.round_trip?.floor()));
        let floors = || peers.iter().filter_map(floor).collect();
        peers
            .path
            .has_sites()
            .then(|| Distances { nearest: peers.path.nearest(), floors: floors() })
    }
}

/// Between sites much depends on who is near, and most of them are seldom spoken to. So when one is
/// lost, those who may have gone with it are tried.
#[derive(Default)]
pub struct RollCall {
    next_at: Instant,
}

impl RollCall {
    /// Whom to ping, now that this peer is lost.
    pub fn on_lost<T>(&mut self, now: Instant, lost: PersonId, peers: &Peers<T>) -> Vec<PersonId> {
        if !peers.path.has_sites() || !peers.is_near(lost) || now < self.next_at {
            return Vec::new();
        }
        self.next_at = now + tuning::ROLL_CALL_INTERVAL;
        let is_silent = |peer: &Peer<T>| {
            !peer.is_lost() && peer.heard_at.is_none_or(|at| now - at > tuning::SWEEP_INTERVAL)
        };
        let silent = peers.iter().filter(|(_, peer)| is_silent(peer)).map(|(person, _)| person);
        silent.filter(|&person| peers.is_near(person)).take(tuning::MOST_SWEPT).collect()
    }
}

/// A whole site's sweeps would fill its pipe. So when a far peer is back the other far ones are not
/// tried, but trusted until they fail again.
pub fn pardon<T>(now: Instant, returned: PersonId, peers: &mut Peers<T>) {
    if peers.seems_far(returned) && peers.search.take_sweep(now) {
        let lost = peers.iter().filter(|(_, peer)| peer.is_lost());
        let far = lost.map(|(person, _)| person).filter(|&person| peers.seems_far(person));
        for person in far.collect::<Vec<_>>() {
            peers.change(person, |peer, _| peer.pardon());
        }
    }
}
