//! This node's messages on their way out: through the gate, into the push, and on to *saved*.

use std::{sync::Arc, time::Duration};

use rand::seq::SliceRandom;

use crate::{
    api::WaitReason,
    context::{Cargo, Context},
    epochs::{Keys, header::EpochTag, keyring::Known},
    ids::{GroupId, PersonId, Run},
    messages::{Mail, gate, sealed::Receipt},
    spread::Spread,
    time::{Instant, earliest},
    tuning,
    wire::Item,
};

/// The epoch to seal under: the best whose key this node has, which passes the gate, and which
/// lists the `guests`.
///
/// That may be a `target` that it has not entered yet, whose key came ahead of its commit. So a
/// sender never waits for a commit's many pieces, or for its own rejoin.
pub fn sealing_epoch(
    cx: &Context,
    keys: &Keys,
    target: Option<EpochTag>,
    is_listening: bool,
    guests: &[PersonId],
) -> Result<Known, WaitReason> {
    if is_listening {
        return Err(WaitReason::Listening);
    }
    if keys.book.questions().next().is_some() {
        return Err(WaitReason::Question);
    }
    let candidates =
        target.into_iter().chain(keys.branch.tag()).filter_map(|tag| keys.keyring.recent(tag));
    let open = candidates.filter(|known| {
        let is_left_out =
            |&guest: &PersonId| keys.book.seats().stands(guest) && !known.epoch.roster.lists(guest);
        known.own_key().is_some()
            && gate::is_open(&keys.book, &known.epoch, cx.me)
            && !guests.iter().any(is_left_out)
    });
    // A target is only its author's word. One that nobody can enter must not cut members off.
    let omits_a_member = |known: &&Known| {
        keys.branch.head().is_some_and(|head| {
            head.epoch.roster.without(&known.epoch.roster).any(|p| keys.book.seats().stands(p))
        })
    };
    open.min_by_key(omits_a_member).cloned().ok_or(if keys.branch.head().is_some() {
        WaitReason::Rekeying
    } else {
        WaitReason::Joining
    })
}

/// The epoch, if it is so new that readers may not have its key.
pub fn if_young(cx: &Context, known: &Known) -> Option<Known> {
    known
        .learned_at
        .is_some_and(|at| cx.now - at < cx.trips(tuning::YOUNG_EPOCH_TRIPS))
        .then(|| known.clone())
}

/// Promises a sender a receipt for what has been shown of one run, once that is synced.
pub fn promise_receipt(cx: &mut Context, group: GroupId, mail: &Mail, sender: PersonId, run: Run) {
    let counts = mail.inbox.shown(&cx.records, sender, run);
    if counts.last().is_some() && sender != cx.me && cx.receipts.len() < tuning::MOST_PARKED {
        let mark = cx.records.sync_soon();
        cx.receipts.retain(|(due, old)| {
            (*due, old.group, old.sender, old.run) != (mark, group, sender, run)
        });
        cx.receipts.push((mark, Receipt { group, holder: cx.me, sender, run, counts }));
    }
}

/// One group's sending.
#[derive(Default)]
pub struct Post {
    query_at: Option<Instant>,
    wait: Duration,
    /// Those whom this node has just added, and until when its messages wait for them.
    guests: Vec<PersonId>,
    guests_until: Option<Instant>,
}

impl Post {
    pub fn deadline(&self) -> Option<Instant> {
        earliest([self.query_at, self.guests_until])
    }

    /// Whoever adds someone and then writes means them to read it. The join may have to wait for
    /// a commit, so messages do too, but not for long: it may be one that nobody can carry out.
    pub fn await_guests(&mut self, cx: &Context, guests: impl Iterator<Item = PersonId>) {
        self.guests.extend(guests);
        self.guests_until = Some(cx.now + cx.trips(tuning::GUEST_TRIPS));
    }

    /// Those whom a message sealed now has to be readable by.
    pub fn guests(&self, now: Instant) -> &[PersonId] {
        if self.guests_until.is_some_and(|until| now < until) { &self.guests } else { &[] }
    }

    /// Someone has come into reach, or has been sent something new: ask for receipts soon.
    pub fn hurry(&mut self, cx: &Context) {
        self.wait = cx.trips(tuning::RECEIPT_TRIPS);
        self.query_at =
            Some(self.query_at.map_or(cx.now + self.wait, |at| at.min(cx.now + self.wait)));
    }

    /// Seals and pushes every message that waits.
    pub fn release(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        mail: &mut Mail,
        spread: &mut Spread,
        known: &Known,
    ) {
        while let Some(sealed) =
            mail.outbox.seal_next(&mut cx.records, &cx.identity, &keys.keyring, known)
        {
            mail.archive.add(&mut cx.records, &keys.keyring, cx.now, known, &sealed);
            let cargo = Cargo::new(
                Arc::new(Item::Message(sealed)),
                known.epoch.roster.clone(),
                if_young(cx, known),
            );
            spread.broadcast(cx, &keys.book, [cargo]);
            self.hurry(cx);
        }
    }

    /// Asks for the receipts that have not come. Returns those who were asked directly: a hello
    /// will have them fetch the messages if they lack them.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        mail: &mut Mail,
        spread: &mut Spread,
    ) -> Vec<PersonId> {
        if self.guests_until.take_if(|until| *until <= cx.now).is_some() {
            self.guests = Vec::new();
        }
        if !mail.outbox.has_unsaved() {
            self.query_at = None;
        } else if self.query_at.is_none() {
            self.hurry(cx);
        }
        if self.query_at.is_none_or(|at| cx.now < at) {
            return Vec::new();
        }
        let mut asked = Vec::new();
        for (run, holders) in mail.outbox.wanted_receipts(cx.now) {
            let mut holders: Vec<_> = holders.into_iter().collect();
            holders.shuffle(&mut cx.rng);
            holders.sort_by_key(|&holder| {
                (cx.links.reach(holder), !spread.routes.reaches(cx, holder))
            });
            holders.truncate(tuning::RECEIPTS_ASKED);
            spread.send(
                cx,
                &keys.book,
                Cargo::new(Arc::new(Item::Query(cx.me, run)), keys.members(), None),
                &holders,
            );
            asked.extend(holders.into_iter().filter(|&holder| spread.routes.reaches(cx, holder)));
        }
        let longest =
            if asked.is_empty() { tuning::RECEIPT_WAITS.1 } else { tuning::RECEIPT_WAITS.0 };
        self.wait = (self.wait * 2).min(longest).max(cx.trips(tuning::RECEIPT_TRIPS));
        self.query_at = Some(cx.now + self.wait);
        asked.sort();
        asked.dedup();
        asked
    }
}
