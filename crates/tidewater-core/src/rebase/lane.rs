//! Asking for pieces, of one member at a time, and ever more slowly while none come.

use std::time::Duration;

use crate::{
    context::Context,
    ids::{GroupId, PersonId},
    time::Instant,
    tuning,
    wire::{AskPieces, Talk},
};

/// One series of requests.
#[derive(Default)]
pub struct Lane {
    asking: Option<(PersonId, Instant)>,
    /// Who gave plenty last time.
    pub source: Option<PersonId>,
    /// Who to ask before guessing: they have shown the way, or given another lane something.
    pub tip: Option<PersonId>,
    /// How many in a row have given nothing.
    pub dry: u32,
    /// How long nothing had come when it turned to its source, if it is an envoy's.
    pub stalled_for: Duration,
    /// The last few in other sites who had nothing.
    pub tried: Vec<PersonId>,
    not_before: Instant,
}

impl Lane {
    /// When it next asks, or gives up on an answer. There are others to ask, so that is soon.
    pub fn due_at(&self, cx: &Context) -> Instant {
        let Some((peer, asked_at)) = self.asking else { return self.not_before };
        let since = cx.links.progress_at(peer).map_or(asked_at, |at| at.max(asked_at));
        let factor = if cx.links.is_far(peer) { tuning::FAR_PATIENCE } else { 1 };
        cx.answer_due(peer, asked_at).min(since + cx.patience(tuning::LANE_TRIPS * factor))
    }

    /// When a part of the answer that it awaits last came.
    pub fn heard_at(&self, cx: &Context) -> Option<Instant> {
        let (peer, asked_at) = self.asking?;
        cx.links.progress_at(peer).filter(|&at| at > asked_at)
    }

    pub fn is_free(&mut self, cx: &mut Context) -> bool {
        if self.asking.is_some() && self.due_at(cx) <= cx.now {
            self.finish(cx, 0);
        }
        self.due_at(cx) <= cx.now
    }

    pub fn ask(
        &mut self,
        cx: &mut Context,
        group: GroupId,
        peer: Option<PersonId>,
        ask: AskPieces,
    ) {
        let Some(peer) = peer else { return self.finish(cx, 0) };
        self.asking = Some((peer, cx.now));
        cx.talk(group, peer, Talk::AskPieces(ask));
    }

    /// Takes in an answer with this many pieces that were lacking. A late one shows a source too.
    pub fn on_answer(&mut self, cx: &mut Context, peer: PersonId, gained: usize) {
        if self.asking.map_or(gained > 0, |(asked, _)| asked == peer) {
            self.asking = Some((peer, cx.now));
            self.finish(cx, gained);
        }
    }

    /// Goes on with this member, if any, once the answer that it awaits has come.
    pub fn begin_with(&mut self, source: Option<PersonId>) {
        *self = Lane { asking: self.asking, source, tip: source, ..Lane::default() };
    }

    /// A member has given another lane something, and so probably has this one's pieces too.
    pub fn on_tip(&mut self, now: Instant, peer: PersonId) {
        (self.tip, self.not_before) = (Some(peer), self.not_before.min(now));
    }

    /// Something else is wanted now, so earlier failures say nothing.
    pub fn restart(&mut self, now: Instant) {
        (self.dry, self.not_before) = (0, now);
    }

    /// There is nothing to ask for just now.
    pub fn rest(&mut self, cx: &Context) {
        self.not_before = cx.now + cx.trips(1);
    }

    fn finish(&mut self, cx: &mut Context, gained: usize) {
        let asked = self.asking.take().map(|(peer, _)| peer);
        self.source = asked.filter(|&peer| gained > usize::from(!cx.links.is_far(peer)));
        if let Some(peer) = asked.filter(|&peer| cx.links.is_far(peer)) {
            self.tried.retain(|&other| other != peer);
            self.tried.truncate(tuning::DIRECT_MEMBERS);
            self.tried.splice(..0, (gained == 0).then_some(peer));
        }
        self.dry = if gained > 0 { 0 } else { self.dry + 1 };
        let trips = self.dry.saturating_sub(tuning::DRY_ASKS - 1).min(tuning::ANSWER_TRIPS);
        // Even one piece for each row is too much for a pipe that is thin enough.
        let asked = asked.filter(|_| cx.links.is_strained(cx.now));
        let excess = asked.map_or(Duration::ZERO, |peer| cx.links.excess(peer));
        let spread = cx.trips(trips) / 2 + excess * tuning::FAR_PAUSES;
        self.not_before = cx.now + cx.trips(trips) / 2 + cx.up_to(spread);
    }
}

/// How many pieces to ask for at a time: all lanes together fill the radio for a few round trips.
pub fn batch(cx: &Context) -> usize {
    let each = cx.links.airtime(tuning::PIECE_BYTES * tuning::LANES).max(Duration::from_micros(1));
    let fitting = cx.trips(tuning::BATCH_TRIPS).min(tuning::LONGEST_BACKLOG).div_duration_f32(each);
    (fitting as usize).clamp(tuning::PIECES_ASKED.0, tuning::PIECES_ASKED.1)
}
