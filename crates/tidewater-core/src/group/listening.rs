//! Hearing from the group after a start, before anything is sealed or committed.
//!
//! The disk may be an old backup, and lack a removal that this node once applied. Only an answer
//! that echoes this start counts: a hello may have been queued for the node while it was down, by
//! a member who has learned more since.

use std::collections::BTreeMap;

use crate::{
    context::Context,
    epochs::Keys,
    ids::PersonId,
    link::Reach,
    repair::updates::{Lead, UpdateFetch},
    time::Instant,
    tuning,
};

/// One group's listening.
pub struct Listening {
    /// When it began, moved on by the time for which this node has not run.
    since: Instant,
    polled_at: Instant,
    ends_at: Instant,
    /// Whether the group was not on the disk, so that this node knew none of its members.
    is_blank: bool,
    /// The ledgers that members have answered with, and whether they were done listening.
    answers: BTreeMap<PersonId, (Lead, bool)>,
    /// Those whose ledgers this node has all of, likewise.
    heard: BTreeMap<PersonId, bool>,
    is_abreast: bool,
}

impl Listening {
    pub fn new(now: Instant, is_blank: bool) -> Listening {
        let (answers, heard, is_abreast) = Default::default();
        Listening {
            since: now,
            polled_at: now,
            ends_at: now + tuning::LISTEN_LIMITS.0,
            is_blank,
            answers,
            heard,
            is_abreast,
        }
    }

    pub fn deadline(&self) -> Instant {
        self.ends_at.min(self.polled_at + tuning::LISTEN_STEP)
    }

    /// Whether it has the ledgers of the members in reach, though theirs may be old too.
    pub fn is_abreast(&self) -> bool {
        self.is_abreast
    }

    /// Someone who is named in the group has answered a hello of this start.
    pub fn on_answer(&mut self, lead: Lead, is_sure: bool) {
        if lead.seat.is_some() {
            self.answers.insert(lead.peer, (lead, is_sure));
        }
    }

    /// Whether it is over. `is_fetching` says whether a member has something that is needed first.
    pub fn poll(
        &mut self,
        cx: &Context,
        keys: &Keys,
        updates: &UpdateFetch,
        is_fetching: bool,
    ) -> bool {
        // A node that was suspended has heard nothing, and nobody has had a chance to answer it.
        self.since = self.since + (cx.now - self.polled_at).saturating_sub(tuning::LISTEN_STEP);
        self.polled_at = cx.now;
        let seats = keys.book.seats();
        let spent = self.answers.extract_if(.., |&peer, &mut (lead, _)| {
            seats.stands(peer) && updates.is_exhausted(cx, keys, lead)
        });
        self.heard.extend(spent.map(|(peer, (_, is_sure))| (peer, is_sure)));
        // Members who were restored together must not take each other's word, even if their
        // ledgers name nobody else: those who know better may have joined since.
        let sure = self.heard.values().filter(|&&is_sure| is_sure).count();
        let mut unheard =
            seats.standing().iter().filter(|&&p| p != cx.me && !self.heard.contains_key(&p));
        let (has_heard, sure_needed) = match seats.standing().len() {
            0..=1 => (true, 0),
            2..=tuning::DIRECT_MEMBERS => (unheard.all(|&p| cx.links.reach(p) == Reach::Lost), 1),
            _ => (self.heard.len() >= tuning::LISTEN_PEERS, tuning::LISTEN_PEERS),
        };
        let is_enough = has_heard && sure >= sure_needed;
        self.is_abreast |= has_heard && !is_fetching;
        // Where as many have lost their disks, the few who answer may be the ones who were cut off,
        // even removed. Those who know better need a moment to find this node.
        let is_outnumbered = self.is_blank && self.heard.len() >= 2 * sure && sure > 0;
        self.ends_at = match (is_fetching, is_enough) {
            (true, _) => self.since + tuning::LISTEN_LIMITS.1,
            (false, true) if is_outnumbered => self.since + tuning::LEAST_DOUBTFUL_LISTEN,
            (false, true) => cx.now,
            (false, false) => {
                self.since + tuning::LISTEN_LIMITS.0.max(cx.trips(tuning::LISTEN_TRIPS))
            }
        };
        let is_over = self.ends_at <= cx.now;
        if is_over {
            tracing::debug!(heard = ?self.heard, "done listening");
        }
        is_over
    }
}
