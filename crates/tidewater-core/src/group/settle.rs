//! What follows from all that a group has been told.

use std::time::Duration;

use rand::seq::IteratorRandom;

use super::{Group, listening::Listening, post};
use crate::{
    api::{self},
    context::Context,
    epochs::{Keys, header::EpochTag, keyring::Known},
    ledger::update::Action,
    link::Reach,
    time::{Instant, earliest},
    tuning,
    wire::Tone,
};

impl Group {
    /// Lets every part act on what has happened, and says when that is next needed.
    pub fn settle(&mut self, cx: &mut Context) -> Instant {
        self.updates.poll(cx, &self.keys);
        if self.is_prospect() {
            return self.updates.deadline(cx).unwrap_or(cx.now + tuning::PROSPECT_LIFE);
        }
        self.follow_ledger(cx);
        self.keys.branch.tick(&mut cx.records, cx.now);
        for (from, push) in self.parking.poll(cx, &self.keys) {
            self.on_push(cx, from, push);
        }
        self.chase.poll(
            cx,
            &mut self.keys,
            (&mut self.spread, &self.rounds),
            self.reports.refreshes(),
        );
        self.listen(cx);
        self.presence.poll(cx, &self.keys);
        let is_pressed = self.mail.outbox.is_waiting() || self.reports.has_pending();
        // A root lists nobody else, so the wait for one can run while this node listens.
        let must_wait = self.listening.is_some() && self.keys.branch.head().is_some()
            || self.chase.must_wait(cx, &self.keys, is_pressed);
        self.proposer.poll(
            cx,
            &mut self.keys,
            &mut self.chase,
            &mut self.spread,
            self.reports.refreshes(),
            must_wait,
        );
        self.follow_head(cx);
        if self.reports.deadline().is_some_and(|at| at <= cx.now) {
            self.reports.review(cx, &self.keys, None);
        }
        self.introduce(cx);
        self.release(cx);
        self.unblock_inbox(cx);

        if self.spread.routes.poll(cx) && !self.keys.is_large() {
            self.rounds.on_change(cx);
        }
        let asked = self.post.poll(cx, &self.keys, &mut self.mail, &mut self.spread);
        self.greet(cx, asked.iter().copied(), Tone::Tell);
        self.greet_beyond(cx, asked);
        let behind = self.backlog.poll(cx, &self.keys, &self.mail);
        self.greet(cx, behind, Tone::Answer);
        let far = self.rounds.errand(cx, &self.keys.book);
        self.greet(cx, far, Tone::Ask);
        let is_restless =
            self.tone() == Tone::Ask || self.chase.claims.target(&self.keys).is_some();
        let is_bridge = self.spread.routes.is_bridge(cx.now);
        if let Some(partners) = self.rounds.poll(cx, &self.keys.book, is_restless, is_bridge) {
            self.keys.keyring.expire(cx.now);
            self.mail.expire(cx.now);
            self.quota.updates.expire(cx.now);
            if self.spread.scout(cx, &self.keys.book) {
                self.rounds.hurry(cx);
            }
            let rival = self.presence.rivals().choose(&mut cx.rng);
            self.greet(cx, partners.into_iter().chain(rival), self.tone());
            let formers = self.formers.due(cx, (&self.keys.book, &self.mail.archive));
            self.greet(cx, formers, Tone::Ask);
            let beyond = self.spread.routes.routed().sample(&mut cx.rng, 3);
            self.greet_beyond(cx, beyond);
        }

        let parts = [
            self.updates.deadline(cx),
            self.backlog.deadline(cx),
            self.chase.deadline(cx),
            self.parking.deadline(),
            self.spread.routes.deadline(),
        ];
        let more = [
            self.proposer.deadline(),
            self.post.deadline(),
            self.gaps.deadline(),
            self.mail.inbox.deadline(),
            self.listening.as_ref().map(Listening::deadline),
            self.reports.deadline(),
            self.keys.branch.deadline(),
        ];
        let deadline = earliest(parts.into_iter().chain(more))
            .map_or(self.rounds.due_at(), |at| at.min(self.rounds.due_at()));
        deadline.max(cx.now + Duration::from_micros(100))
    }

    /// Listening goes on while something is being fetched that this node should have before it
    /// seals: updates, or messages that may show that those which wait on its disk were sent.
    fn listen(&mut self, cx: &mut Context) {
        let was_listening = self.listening.is_some();
        let ended = self.listening.take_if(|listening| {
            let is_fetching = self.updates.is_under_way(cx)
                || self.backlog.is_pending() && self.mail.outbox.has_leftovers(&cx.records);
            listening.poll(cx, &self.keys, &self.updates, is_fetching)
        });
        if was_listening {
            self.sign_waiting_removals(cx);
        }
        if ended.is_some() {
            self.await_members(cx, self.mail.outbox.has_leftovers(&cx.records));
        }
    }

    /// Has messages wait for an epoch that lists every member. A new root lists nobody else, and a
    /// leftover may be the last trace of a message that was saved for a joiner.
    fn await_members(&mut self, cx: &Context, has_leftovers: bool) {
        if has_leftovers || self.keys.branch.tag().is_some_and(|head| head.height == 0) {
            self.post.await_guests(cx, self.keys.book.seats().standing().iter().copied());
        }
    }

    pub(super) fn follow_ledger(&mut self, cx: &mut Context) {
        // The author of an update is owed the last word on it, even long after going out.
        self.formers.add_errands(std::mem::take(&mut self.keys.book.overruled));
        let (digest, seats) = (self.keys.book.digest(), self.keys.book.seats());
        if self.seen.ledger.replace(digest) == Some(digest) {
            return;
        }
        let has_lost_seat = self.seen.seat.is_some() && !seats.stands_under(cx.me, self.seen.seat);
        self.updates.on_change(digest, self.seen.seat.is_some() && !has_lost_seat);
        let seat = seats.standing_seat(cx.me);
        let generation =
            std::mem::replace(&mut self.seen.generation, seat.map(|seat| seat.generation));
        self.seen.seat = seat.map(|seat| seat.join);
        let before = self.rounds.neighbours().to_vec();
        let listed =
            self.keys.branch.head().into_iter().flat_map(|head| head.epoch.roster.iter().copied());
        self.rounds.on_members(
            cx,
            &self.keys.book,
            listed.chain(before).filter(|&person| !seats.stands(person)),
        );
        self.rounds.on_change(cx);
        if has_lost_seat {
            self.keys.branch.clear(&mut cx.records, &mut self.keys.keyring, cx.now);
        }
        // With the same seat by another join, a refresh is done again in the next epoch.
        if generation != self.seen.generation {
            self.reports.on_unseated(cx);
            // Even if there is a new seat already: a restored disk's earlier life said so too.
            self.mail.outbox.abandon(&mut cx.records);
        }
        self.restart_fallen(cx);
        self.reports.review(cx, &self.keys, None);
        self.follow_ledger(cx);
    }

    fn follow_head(&mut self, cx: &mut Context) {
        if std::mem::replace(&mut self.seen.head, self.keys.branch.tag()) != self.keys.branch.tag()
        {
            cx.stats.old_states_max =
                cx.stats.old_states_max.max(self.keys.branch.old_states() as u64);
            self.rounds.on_change(cx);
            self.reports.review(cx, &self.keys, None);
            self.presence.poll(cx, &self.keys);
            self.await_members(cx, false);
        }
    }

    /// Tells the group this node's name and address, if it has old ones.
    fn introduce(&mut self, cx: &mut Context) {
        let known = self
            .keys
            .book
            .profile(cx.me)
            .filter(|_| self.listening.is_none() && self.seen.seat.is_some());
        if known.is_some_and(|known| {
            known != cx.own.profile() && cx.own.supersedes(&cx.identity, &mut cx.records, known)
        }) {
            _ = self.start(cx, Action::Introduce(cx.own.profile().clone()), Vec::new());
            self.follow_ledger(cx);
        }
    }

    /// Shows the messages that have waited for updates, or for messages that nobody has.
    fn unblock_inbox(&mut self, cx: &mut Context) {
        let sources = (&self.keys.book, &mut self.keys.keyring, &self.mail.archive);
        self.mail.inbox.resume(&mut cx.records, cx.now, sources);
        let in_reach = |cx: &Context, keys: &Keys| {
            let circle = self.rounds.circle(&keys.book);
            circle.filter(|&person| self.spread.routes.reaches(cx, person)).collect()
        };
        let asked = self.gaps.poll(cx, &mut self.keys, &mut self.mail, in_reach);
        // A go-between can't say for someone else that they lack a message.
        for &peer in &asked {
            if self.spread.routes.via(cx, peer).is_some() && cx.links.reach(peer) == Reach::Lost {
                cx.tunnels.open(cx.now, self.id, peer);
            }
        }
        self.greet(cx, asked, Tone::Ask);
    }

    fn release(&mut self, cx: &mut Context) {
        if !self.mail.outbox.is_waiting() {
            return;
        }
        match self.sealing_epoch(cx) {
            Ok(known) => {
                self.post.release(cx, &self.keys, &mut self.mail, &mut self.spread, &known);
                self.rounds.on_message(cx.now);
            }
            Err(reason) => {
                if reason == api::WaitReason::Listening {
                    cx.pressed_at.get_or_insert(cx.now);
                }
                self.mail.outbox.hold(&mut cx.records, reason);
                let is_keyless = |&target: &EpochTag| {
                    self.keys.keyring.recent(target).is_none_or(|known| known.own_key().is_none())
                };
                if let Some(target) = self.chase.claims.target(&self.keys).filter(is_keyless)
                    && let Some(witness) = self.chase.claims.witness(cx, target)
                {
                    self.parking.want(cx, target, true, witness, None);
                }
            }
        }
    }

    pub(super) fn sealing_epoch(&self, cx: &Context) -> Result<Known, api::WaitReason> {
        post::sealing_epoch(
            cx,
            &self.keys,
            self.chase.claims.target(&self.keys),
            self.listening.is_some(),
            self.post.guests(cx.now),
        )
    }
}
