//! On busy shared air, the last copies of several messages share their datagrams.
//!
//! There a datagram and its ack take most of their time whatever their length. So while a queue stands at
//! home, and the next message is likely to come soon, a relay holds back the copies that nobody else
//! waits for. The longer the queue, the more are gathered, and the shorter it gets. See `journal/city.md`.

use std::{sync::Arc, time::Duration};

use super::{link, pulse::Pulse};
use crate::{
    MAX_DATAGRAM_BYTES,
    context::Context,
    ids::PersonId,
    seam::{Class, Parcel},
    time::Instant,
    tuning,
};

/// Messages, each with those who are yet to be sent it.
pub type Gathered = Vec<(Arc<Parcel>, Vec<PersonId>)>;

/// What one node holds back in one group. It is no more than a datagram for each reader.
#[derive(Default)]
pub struct Gathering {
    held: Gathered,
    due_at: Option<Instant>,
}

impl Gathering {
    pub fn deadline(&self) -> Option<Instant> {
        self.due_at
    }

    /// Holds these copies for no longer than `wait`, and no longer than until a datagram is full.
    pub fn hold(&mut self, now: Instant, wait: Duration, parcel: &Arc<Parcel>, to: Vec<PersonId>) {
        self.held.push((parcel.clone(), to));
        let bytes: usize = self.held.iter().map(|it| it.0.bytes).sum();
        let is_full = bytes + bytes / self.held.len() > MAX_DATAGRAM_BYTES;
        self.due_at = Some(if is_full { now } else { self.due_at.unwrap_or(now + wait) });
    }

    /// Takes out all that it holds, if that is due by then.
    pub fn take_due(&mut self, by: Instant) -> Gathered {
        self.due_at
            .take_if(|at| *at <= by)
            .map(|_| std::mem::take(&mut self.held))
            .unwrap_or_default()
    }
}

/// How long an item's last copies at home had better wait for company, if at all.
pub fn wait(cx: &Context, pulse: &Pulse, parcel: &Parcel) -> Option<Duration> {
    let wait = (link::queue_at_home(cx) * tuning::GATHERED_QUEUES).min(tuning::LONGEST_GATHERING);
    let company = pulse.items_per_s(cx.now) * wait.as_secs_f32();
    (parcel.class == Class::Live && company >= tuning::LEAST_COMPANY && !link::has_own_air(cx))
        .then_some(wait)
}
