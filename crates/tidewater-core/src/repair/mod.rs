//! Repair: two members compare where they are, and each fetches what it lacks.
//!
//! This alone is enough for every promise. A [hello](crate::wire::Hello) carries a digest of the
//! ledger, the head, and a tally of messages; [`rounds`] decides when one is sent and to whom. A
//! difference in the first has [`updates`] fetched, in the last [`backlog`], and a better head is
//! a matter for [`chase`]. Everything is pulled, from one peer at a time, so however
//! many members have what a node lacks, it is sent once. Where not all hear each other,
//! [`missing`] and [`ties`] see to it that the hellos still join them all.

pub mod backlog;
pub mod chase;
pub mod formers;
pub mod missing;
pub mod prints;
pub mod proofs;
pub mod rounds;
pub mod ties;
pub mod updates;

use std::time::Duration;

use backlog::BacklogFetch;
use formers::Formers;
use proofs::Parking;
use rand::seq::IteratorRandom;
use rounds::Rounds;
use updates::UpdateFetch;

use crate::{
    context::Context,
    epochs::Keys,
    ids::{GroupId, PersonId},
    ledger::book::Book,
    spread::Spread,
    time::{Instant, earliest},
    tuning,
};
use missing::Missing;
use ties::Ties;

/// One group's repair: whom it compares with, and what it is fetching.
pub struct Repair {
    pub rounds: Rounds,
    pub missing: Missing,
    pub ties: Ties,
    pub formers: Formers,
    pub updates: UpdateFetch,
    pub backlog: BacklogFetch,
    pub parking: Parking,
    pub heads: chase::HeadFetch,
    pub leaves: chase::LeafFetch,
}

impl Repair {
    pub fn load(cx: &mut Context, group: GroupId, book: &Book) -> Repair {
        let mut rounds = Rounds::new(cx);
        // Whether those who were removed have heard is not kept on disk, so a few are told again.
        let everyone = book.profiles().map(|profile| profile.person);
        let formers = everyone.filter(|&person| !book.seats().stands(person));
        let formers = formers.sample(&mut cx.rng, tuning::MOST_SOUGHT);
        rounds.on_members(cx, book, formers.into_iter());
        Repair {
            rounds,
            missing: Missing::new(cx, group),
            ties: Ties::new(group),
            formers: Formers::load(group, &cx.records),
            updates: UpdateFetch::new(group),
            backlog: BacklogFetch::new(group),
            parking: Parking::new(group),
            heads: Default::default(),
            leaves: Default::default(),
        }
    }

    /// When one of the fetches has next to act. A round is due at [`Rounds::due_at`].
    pub fn deadline(&self, cx: &Context) -> Option<Instant> {
        earliest([
            self.updates.deadline(cx),
            self.backlog.deadline(cx),
            self.parking.deadline(),
            self.heads.deadline(cx),
            self.leaves.deadline(cx),
            self.missing.deadline(),
            self.ties.deadline(),
        ])
    }

    /// Finds ways to the members whom the ring leaves out, and returns those to say hello to.
    pub fn span_gaps(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        spread: &mut Spread,
    ) -> Vec<PersonId> {
        let mut untold = self.ties.poll(cx, &self.rounds);
        untold.extend(self.missing.poll(cx, keys, (&self.rounds, &mut self.ties), spread));
        untold
    }

    /// The ledger has changed. Those who have lost their seats by it have to be told.
    pub fn on_members(&mut self, cx: &mut Context, keys: &Keys) {
        let neighbours = self.rounds.neighbours().to_vec();
        let listed = keys.head.epoch().into_iter().flat_map(|head| head.roster.iter());
        let unseated = listed.copied().chain(neighbours).filter(|&p| !keys.book.seats().stands(p));
        self.rounds.on_members(cx, &keys.book, unseated);
        self.rounds.on_change(cx);
    }
}

/// How long to put off fetching from `peer`. If it is far, then most of those on this side wait
/// long enough to get it from the few who didn't, and the pipe between is spared.
pub fn reluctance(cx: &mut Context, peer: PersonId, members: usize) -> Duration {
    if cx.links.is_far(peer) && !cx.links.has_sites() && members > tuning::DIRECT_MEMBERS {
        cx.up_to(tuning::FAR_WAIT_PER_MEMBER * members as u32)
    } else {
        Duration::ZERO
    }
}
