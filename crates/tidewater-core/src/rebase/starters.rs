//! When a member commits an update that it has started itself.
//!
//! Leaving all commits to one member would be simpler, but a commit fills in only its author's
//! path of the MLS tree, and until many have done that each is as long as the group is large.
//!
//! In a small group a starter commits at once. In a large one every rival commit costs hundreds of
//! members work, so a starter first listens for a *burst* of others. In a burst the lowest ID
//! commits for all. That only avoids waste: any who don't hear each other fork, as ever.

use std::collections::BTreeMap;

use crate::{context::Context, epochs::Keys, ids::PersonId, time::Instant, tuning};

/// An update of this node's own that it has not yet committed.
struct Own {
    since: Instant,
    /// When it may commit at the earliest. That is drawn anew whenever it has had to wait.
    free_at: Option<Instant>,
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
            let recent = cx.trips(tuning::STARTER_TRIPS);
            self.others.retain(|_, at| cx.now - *at <= recent);
            self.own = Some(Own { since: cx.now, free_at: None });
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
        self.own.take_if(|own| now - own.since > cx.trips(tuning::EAGER_TRIPS));
        let Own { since, free_at } = self.own.as_mut()?;
        // Several who had to wait for the same epoch would all commit on entering it.
        let spread = if *since == now { 0 } else { tuning::GATHER_TRIPS };
        let free_at = *free_at.get_or_insert_with(|| now + cx.up_to(cx.trips(spread)));
        if !keys.is_large() {
            return Some(free_at);
        }
        let alone_at = free_at.max(*since + cx.trips(tuning::STARTER_TRIPS));
        let end = *since + cx.trips(tuning::TICKETS_IN_TRIPS);
        self.others.retain(|&starter, at| *at <= end && keys.book.seats().stands(starter));
        if self.others.len() < tuning::BURST_STARTERS {
            return Some(alone_at);
        }
        self.own.take_if(|_| self.others.keys().next() < Some(&cx.me));
        self.own.as_ref()?;
        // Those who stand down from a refresh have a ticket to send.
        let all_in_at = gathered_at.map_or(end, |at| at.max(end));
        Some(all_in_at.clamp(alone_at, alone_at + cx.trips(tuning::MOST_GATHER_TRIPS.1)))
    }
}
