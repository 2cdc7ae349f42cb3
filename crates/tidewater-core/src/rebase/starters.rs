//! When a member commits an update that it has started itself.
//!
//! Leaving all commits to one member would be simpler, but a commit fills in only its author's
//! path of the MLS tree, and until many have done that each is as long as the group is large.
//!
//! In a small group a starter commits at once. In a large one every rival commit costs hundreds of
//! members work, so a starter first listens for a *burst* of others. In a burst the lowest ID
//! commits for all. That only avoids waste: any who don't hear each other fork, as ever.
//! See `journal/bursts.md`.

use std::{collections::BTreeMap, time::Duration};

use crate::{context::Context, epochs::Keys, ids::PersonId, time::Instant, tuning};

/// An update of this node's own that it has not yet committed.
struct Own {
    since: Instant,
    /// When it may commit at the earliest. That is drawn anew whenever it has had to wait.
    free_at: Option<Instant>,
    /// How long its word of the update took to be acknowledged.
    echo: Option<Duration>,
}

impl Own {
    /// The round trip as it is now. A burst slows disks, processors and radios at once, and the
    /// usual figure would end the listening before anything had left this node.
    fn echo(&mut self, cx: &Context, keys: &Keys) -> Option<Duration> {
        let waited = cx.now - self.since;
        self.echo = self.echo.or_else(|| {
            let members = keys.book.seats().standing().iter();
            let answers = members.filter_map(|&member| cx.links.answered_at(member));
            let mut answers: Vec<_> = answers.filter(|&at| at > self.since).collect();
            answers.sort_unstable();
            let last = answers.get(tuning::LISTEN_PEERS - 1).map(|&at| at - self.since);
            let last = last.or((waited >= tuning::LONGEST_ECHO).then_some(Duration::ZERO))?;
            Some(last.min(tuning::LONGEST_ECHO).max(cx.trips(1)))
        });
        self.echo
    }
}

/// The members of one group who have lately started an update.
#[derive(Default)]
pub struct Starters {
    own: Option<Own>,
    /// The others, and when each was heard.
    others: BTreeMap<PersonId, Instant>,
}

impl Starters {
    /// A member has started an update, and means to commit it.
    pub fn on_start(&mut self, cx: &Context, starter: PersonId) {
        if starter == cx.me {
            let recent = cx.trips(tuning::TICKETS_IN_TRIPS);
            self.others.retain(|_, at| cx.now - *at <= recent);
            self.own = Some(Own { since: cx.now, free_at: None, echo: None });
        } else {
            self.others.insert(starter, cx.now);
        }
    }

    /// This node has to leave committing to others for now.
    pub fn pause(&mut self) {
        self.own.iter_mut().for_each(|own| own.free_at = None);
    }

    /// This node's update is committed, or needs no commit.
    pub fn on_done(&mut self) {
        self.own = None;
    }

    /// When this node is to commit its own update, unless it leaves that to others. `gathered_at`
    /// is when the difference will have stopped growing.
    pub fn due_at(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        gathered_at: Option<Instant>,
    ) -> Option<Instant> {
        let now = cx.now;
        let life = |own: &Own| own.echo.unwrap_or_default().max(cx.trips(1)) * tuning::EAGER_TRIPS;
        self.own.take_if(|own| now - own.since > life(own));
        let own = self.own.as_mut()?;
        // Several who had to wait for the same epoch would all commit on entering it.
        let spread = if own.since == now { 0 } else { tuning::GATHER_TRIPS };
        let free_at = *own.free_at.get_or_insert_with(|| now + cx.up_to(cx.trips(spread)));
        if !keys.is_large() {
            return Some(free_at);
        }
        let Some(trip) = own.echo(cx, keys) else { return Some(now + cx.trips(1) / 2) };
        let alone_at = free_at.max(own.since + trip * tuning::STARTER_TRIPS);
        let end = own.since + trip * tuning::TICKETS_IN_TRIPS;
        self.others.retain(|&starter, _| keys.book.seats().stands(starter));
        // Once it is a burst, a lower ID counts however late it is heard.
        if self.others.values().filter(|&&at| at <= end).count() < tuning::BURST_STARTERS {
            return Some(alone_at);
        }
        self.own.take_if(|_| self.others.keys().next() < Some(&cx.me));
        self.own.as_ref()?;
        // Those who stand down from a refresh have a ticket to send.
        let all_in_at = gathered_at.map_or(end, |at| at.max(end));
        Some(all_in_at.min(end + cx.trips(tuning::MOST_GATHER_TRIPS.1)).max(alone_at))
    }
}
