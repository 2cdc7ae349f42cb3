//! The pieces that this node has lately asked for.
//!
//! A piece can't be checked alone, and one that is scarce is passed on to everyone who needs it. So
//! that is done only with what was asked for, or any member could have others multiply its junk.

use std::collections::VecDeque;

use crate::{
    ids::PersonId,
    time::Instant,
    tuning,
    wire::{AskPieces, Audience},
};

struct Request {
    peer: PersonId,
    lane: u8,
    bodies: Vec<Audience>,
    at: Instant,
}

/// The latest requests. An answer does not close one, since a [proxy](super::proxy) answers again.
#[derive(Default)]
pub struct Requests(VecDeque<Request>);

impl Requests {
    /// Notes a request, if there was someone to send it to.
    pub fn note(&mut self, now: Instant, peer: Option<PersonId>, ask: &AskPieces) {
        let Some(peer) = peer else { return };
        let bodies = ask.wants.iter().map(|&(epoch, kind, _)| Audience::Entrants(epoch, kind));
        self.0.truncate(tuning::OPEN_REQUESTS - 1);
        self.0.push_front(Request { peer, lane: ask.lane, bodies: bodies.collect(), at: now });
    }

    /// The bodies that a member has lately been asked for in a lane.
    pub fn asked_of(&self, now: Instant, peer: PersonId, lane: u8) -> Vec<Audience> {
        let open = self.0.iter().take_while(|request| now - request.at < tuning::REQUEST_LIFE);
        let theirs = open.filter(|request| (request.peer, request.lane) == (peer, lane));
        theirs.flat_map(|request| &request.bodies).copied().collect()
    }
}
