//! Finding a peer who has lost its disk. It knows nobody, so someone who hears it must call.
//!
//! A node knocks at each peer whom it *watches*, once a lap. That draws no answer unless the session
//! is unknown there. It also makes the knocker a *ward*, who is missed if its knocks stop. So one small
//! datagram a lap looks after both ends, and only a loss costs more.
//!
//! Slack stretches the lap, any sealed datagram then stands in for a knock, and none that is missing is asked after.
//! So the watch costs less in a jam than in the calm.

use super::{Kind, Parcel, Peer};
use crate::{
    net::{Class, session::noise, table::Shared, tuning},
    time::{Instant, earliest},
};

/// A lap is longer by so many times the slack.
const STRETCH: u32 = 3;

#[derive(Default)]
pub struct Watch {
    /// If it is watched, when it is next knocked at.
    knock_at: Option<Instant>,
    /// When it last knocked here.
    pub knocked_at: Option<Instant>,
    /// If it is a ward, when it is next missed.
    missed_at: Option<Instant>,
    /// From when it may be probed again for being quiet.
    probe_at: Instant,
    /// When it was last sent anything sealed.
    pub sealed_at: Instant,
}

impl Watch {
    pub fn deadline(&self) -> Option<Instant> {
        earliest([self.knock_at, self.missed_at])
    }

    /// Has it knocked at from then on, unless it is watched already. With `None`, it is so no longer.
    pub fn set(&mut self, first_at: Option<Instant>) {
        self.knock_at = first_at.map(|at| self.knock_at.unwrap_or(at));
    }

    /// It has knocked, and so is a ward.
    pub fn on_knock(&mut self, now: Instant) {
        (self.knocked_at, self.missed_at) = (Some(now), Some(now + tuning::KNOCK_LAP * 17 / 16));
    }
}

impl<T: Clone> Peer<T> {
    pub(super) fn keep_watch(&mut self, shared: &mut Shared) {
        let (now, place) = (shared.now, self.place(&shared.ways));
        let is_quiet_for = |time| self.heard_at.is_none_or(|at| now - at > time);
        let (mut is_due, mut is_doubted, slack) = (false, false, shared.ways.slack(now, place));
        if self.watch.knock_at.is_some_and(|at| at <= now) {
            self.watch.knock_at = Some(now + tuning::KNOCK_LAP + slack * STRETCH);
            // Its death would leave this node unwatched, and the next in line too.
            is_due = slack.is_zero() || now - self.watch.sealed_at >= tuning::KNOCK_LAP;
            if is_quiet_for(tuning::SEARCH_LIFE) && self.watch.probe_at <= now {
                (is_doubted, self.watch.probe_at) = (true, now + tuning::WARD_LIFE);
            }
        }
        if self.watch.missed_at.take_if(|at| *at <= now).is_some()
            && is_quiet_for(tuning::KNOCK_LAP)
        {
            let absence = now - self.watch.knocked_at.unwrap_or_default();
            let wait = (absence / 8).clamp(tuning::KNOCK_LAP / 3, tuning::KNOCK_LAP);
            self.watch.missed_at = (absence < tuning::WARD_LIFE).then(|| now + wait);
            (is_due, is_doubted) = (is_due || self.record.is_silent, true);
        }
        if !self.is_idle() || shared.ways.rested_at(now, place, Class::Request) > now {
            return;
        }
        // Behind a queue knocks are thinned out, so their lack says nothing.
        if is_doubted
            && !self.record.is_silent
            && slack.is_zero()
            && !shared.ways.is_congested(now, place)
        {
            self.begin_doubt(now);
        } else if is_due {
            self.knock_at_session(shared, self.watch.knock_at.is_some());
        }
    }

    /// It has missed knock after knock, so what waits for it is to hold up nobody else. That makes nobody down.
    pub fn step_aside(&mut self, shared: &mut Shared) {
        if !self.outbox.is_empty() && !self.route.is_relayed() {
            self.record.is_silent = true;
            self.begin_doubt(shared.now);
        }
    }

    /// Draws no answer, unless the session is unknown there. Unless it `is_regular`, a byte of padding says so.
    pub fn knock_at_session(&self, shared: &mut Shared, is_regular: bool) {
        let (now, place) = (shared.now, self.place(&shared.ways));
        if let Some(way) = self.route.way() {
            let length = noise::KNOCK_BYTES + usize::from(!is_regular);
            let bytes = noise::knock(self.id, self.sessions.remote_index(), length);
            shared.ways.rest(now, place, Class::Request, 0, 0);
            shared.enqueue(Parcel { way, bytes, kind: Kind::Probe });
        }
    }
}
