//! What a node does by itself from time to time: it knocks on its peers, notes how far away they
//! are, refreshes its keys, and gets out of unwanted groups.

use std::time::Duration;

use rand::RngExt;

use super::{consent::Consent, groups::Groups};
use crate::{
    api::Error,
    context::Context,
    group::Group,
    ids::{GroupId, PersonId, UpdateId},
    records::{Key, Table},
    time::Instant,
    tuning,
};

/// When each chore is next due.
pub struct Chores {
    knock_at: Instant,
    /// When the distances were last written, while they are on the disk.
    noted_at: Option<Instant>,
    refresh_at: Instant,
    refresh_every: Option<Duration>,
}

impl Chores {
    pub fn new(now: Instant, refresh_every: Option<Duration>) -> Chores {
        let wait = refresh_every.map_or(Duration::MAX, |wait| wait.min(tuning::LEAST_REFRESH_WAIT));
        Chores { knock_at: now, noted_at: None, refresh_at: now + wait, refresh_every }
    }

    pub fn deadline(&self) -> Instant {
        self.knock_at.min(self.refresh_at)
    }

    pub fn tick(&mut self, cx: &mut Context, groups: &mut Groups, consent: &mut Consent) {
        if self.knock_at <= cx.now {
            self.knock_at = cx.now + tuning::KNOCK_INTERVAL;
            self.note_distances(cx);
            consent.poll(cx, groups);
            if let Some(peer) = groups.next_knock() {
                knock(cx, peer);
            }
        }
        if let Some(every) = self.refresh_every.filter(|_| self.refresh_at <= cx.now) {
            let check = every.min(tuning::LEAST_REFRESH_WAIT);
            self.refresh_at = cx.now + check / 2 + cx.up_to(check / 2);
            refresh_due_keys(cx, groups, every);
        }
    }

    fn note_distances(&mut self, cx: &mut Context) {
        let key = Key::own(Table::Distances);
        if !cx.links.has_sites() {
            self.noted_at.take().inspect(|_| cx.records.delete(&key));
        } else if self.noted_at.is_none_or(|at| cx.now - at > tuning::DISTANCES_INTERVAL) {
            self.noted_at = Some(cx.now);
            cx.links.distances().inspect(|distances| cx.records.put(&key, distances));
        }
    }
}

/// Refreshes this node's key in a group, and notes when.
pub fn refresh(group: &mut Group, cx: &mut Context) -> Result<UpdateId, Error> {
    let id = group.refresh(cx)?;
    cx.records.put(&refreshed_key(group.id()), &cx.unix_s);
    Ok(id)
}

fn knock(cx: &mut Context, peer: PersonId) {
    if cx.links.heard_at(peer).is_some_and(|at| cx.now - at <= tuning::KNOCK_SILENCE) {
        return;
    }
    cx.locate(peer);
    // Nothing else is sent to a far peer, so nothing else would show that it is not.
    let is_doubted = !cx.links.is_surely_far(peer) || cx.rng.random_ratio(1, tuning::FAR_KNOCKS);
    if cx.links.seems_far(peer) && is_doubted && !cx.links.is_strained(cx.now) {
        cx.links.ping(cx.now, peer);
    } else {
        cx.links.knock(cx.now, peer);
    }
}

/// A wrong clock only makes a refresh early or late.
fn refresh_due_keys(cx: &mut Context, groups: &mut Groups, every: Duration) {
    for id in groups.ids() {
        match cx.records.get::<u64>(&refreshed_key(id)) {
            Some(last) if last.abs_diff(cx.unix_s) >= every.as_secs() => {
                groups.with(cx, id, refresh);
            }
            Some(_) => {}
            // Members who joined together should not all refresh together.
            None => {
                let head_start = cx.up_to(every / 2).as_secs();
                cx.records.put(&refreshed_key(id), &cx.unix_s.saturating_sub(head_start));
            }
        }
    }
}

fn refreshed_key(group: GroupId) -> Key {
    Key::of(Table::Told, group).and("refreshed")
}
