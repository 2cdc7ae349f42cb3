//! Getting one file's pieces, from one source after another.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::{
    ranks::{Role, Source},
    serving::say,
};
use crate::{
    context::Context,
    files::{Excuse, FileTalk, Label, Piece},
    ids::PersonId,
    seam::{Reach, View},
    time::Instant,
    tuning,
};

/// One pass through a file's sources. All else in it is about the first of those.
#[derive(Default)]
pub struct Search {
    sources: VecDeque<Source>,
    asked: BTreeSet<Piece>,
    /// Pieces that have overtaken the next.
    early: BTreeMap<Piece, Vec<u8>>,
    asked_at: Instant,
    /// When it last showed that it is at work, and when it last gave a piece.
    heard_at: Instant,
    gained_at: Instant,
    /// Until then, or its next piece, it is asked for no more.
    paused_until: Option<Instant>,
    /// Whether it has said that it is fetching the file itself.
    pub is_waiting: bool,
    /// How many of the others have been asked aside since its last piece.
    asides: u32,
}

impl Search {
    pub fn new(now: Instant, sources: VecDeque<Source>) -> Search {
        Search { sources, asked_at: now, heard_at: now, gained_at: now, ..Search::default() }
    }

    pub fn is_at(&self, peer: PersonId) -> bool {
        self.sources.front().is_some_and(|it| it.peer == peer)
    }

    /// Goes on to the next source.
    pub fn pass(&mut self, now: Instant) {
        self.sources.pop_front();
        *self = Search::new(now, std::mem::take(&mut self.sources));
    }

    /// Asks for what is due, and says when to do so again. None once no source is left.
    pub fn poll(&mut self, cx: &mut Context, label: &Label) -> Option<Instant> {
        let Source { peer, role, .. } = *self.sources.front()?;
        // On a thin link one piece may take longer than any patience.
        self.heard_at = self.heard_at.max(cx.view().fed_at(peer).unwrap_or_default());
        if cx.view().reach(peer) == Reach::Down
            || cx.now - self.heard_at >= tuning::FILE_PATIENCE
            || cx.now - self.gained_at >= tuning::EXCUSE_PATIENCE
        {
            self.pass(cx.now);
            return self.poll(cx, label);
        }
        let next = cx.vault.held(label.id());
        self.ask_aside(cx, label, next);
        self.asked.retain(|&it| it >= next);
        let is_repeat = !self.asked.is_empty() && self.repeat_at() <= cx.now;
        self.paused_until.take_if(|at| is_repeat || *at <= cx.now);
        if self.paused_until.is_none() {
            let ahead = next..label.pieces().min(next + tuning::PIECES_AHEAD);
            let lacking = ahead.filter(|it| !self.early.contains_key(it));
            let pieces = Vec::from_iter(lacking.filter(|&it| self.asked.insert(it) || is_repeat));
            if !pieces.is_empty() {
                let is_for_place = role != Role::Holder;
                say(
                    cx,
                    peer,
                    label.group,
                    label.id(),
                    FileTalk::Want { pieces, is_for_place, is_repeat },
                );
                self.asked_at = cx.now;
            }
        }
        // Nothing else says that the source has been found down.
        let look_at = cx.now + tuning::FILE_REPEAT / 4;
        Some(self.paused_until.unwrap_or(self.repeat_at()).min(look_at))
    }

    /// While the source only makes excuses, asks each of the others in turn for the next piece, if they have it.
    /// It does not behind a queue, nor across a link unless it is fetching across one anyway.
    fn ask_aside(&mut self, cx: &mut Context, label: &Label, next: Piece) -> Option<()> {
        let source = *self.sources.front()?;
        let since = self.gained_at.max(cx.view().fed_at(source.peer).unwrap_or_default());
        let is_due = cx.now - since >= tuning::ASIDE_WAIT + tuning::FILE_REPEAT * self.asides;
        (is_due && !cx.view().is_congested()).then_some(())?;
        let mut others = self.sources.iter().skip(1).filter(|it| it.is_near || !source.is_near);
        let peer = others.nth(self.asides as usize)?.peer;
        self.asides += 1;
        let want = FileTalk::Want { pieces: vec![next], is_for_place: false, is_repeat: false };
        say(cx, peer, label.group, label.id(), want);
        Some(())
    }

    /// Someone else has given the next piece. If they may have been asked aside, they take the source's turn.
    pub fn on_outrun(&mut self, now: Instant, peer: PersonId) {
        if let Some(at) = self.sources.iter().position(|it| it.peer == peer && self.asides > 0) {
            self.sources.swap(0, at);
            *self = Search::new(now, std::mem::take(&mut self.sources));
        }
    }

    /// Keeps a piece of the source's until those before it have come.
    pub fn on_early(&mut self, now: Instant, piece: Piece, bytes: Vec<u8>) {
        self.asked.remove(&piece);
        self.early.insert(piece, bytes);
        self.heard_at = now;
    }

    /// The source has given all before this piece. Returns that one, if it has come too.
    pub fn on_gain(&mut self, now: Instant, next: Piece) -> Option<Vec<u8>> {
        (self.heard_at, self.gained_at, self.paused_until, self.is_waiting) =
            (now, now, None, false);
        self.asides = 0;
        self.early.retain(|&it, _| it >= next);
        self.early.remove(&next)
    }

    /// The source says why a piece has not come. `next` is the first that this node lacks.
    pub fn on_excuse(&mut self, now: Instant, (piece, next): (Piece, Piece), excuse: Excuse) {
        let Some(&Source { role, .. }) = self.sources.front() else { return };
        let waited = now - self.gained_at;
        let is_final = match excuse {
            Excuse::Queued | Excuse::Coming => {
                (self.heard_at, self.is_waiting) = (now, excuse == Excuse::Coming);
                return;
            }
            Excuse::Busy => role == Role::FormerKey && next == 0,
            Excuse::Lacking | Excuse::Nowhere => true,
            // The message may be about to reach it.
            Excuse::Unknown => role == Role::Holder || waited >= tuning::FILE_PATIENCE,
        };
        if is_final && piece <= next {
            return self.pass(now);
        }
        self.asked.retain(|&it| it < piece);
        let pause = (waited / 4).clamp(tuning::LEAST_FILE_WAIT, tuning::FILE_REPEAT / 2);
        let pause = if self.asked.is_empty() { pause } else { tuning::FILE_REPEAT };
        (self.heard_at, self.paused_until, self.is_waiting) = (now, Some(now + pause), false);
    }

    fn repeat_at(&self) -> Instant {
        self.asked_at.max(self.heard_at) + tuning::FILE_REPEAT
    }
}
