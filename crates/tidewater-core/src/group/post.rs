//! This node's messages on their way out: through the gate, into the push, and on to *saved*.

use std::{sync::Arc, time::Duration};

use rand::seq::{IteratorRandom, SliceRandom};

use super::{common::Common, stopgap};
use crate::{
    api::{Content, Error, RollCall, WaitReason},
    context::{Cargo, Context},
    epochs::{Keys, header::EpochTag, keyring::Known},
    identity::Signed,
    ids::{GroupId, MessageId, PersonId, Run},
    messages::{
        Mail, gate,
        sealed::{Receipt, ReceiptKind},
    },
    spread::Spread,
    time::{Instant, earliest},
    tuning,
    wire::Item,
};

/// Puts a message in the outbox, if there is room for it.
pub fn accept(cx: &mut Context, common: &mut Common, content: Content) -> Result<MessageId, Error> {
    let Common { keys, mail, .. } = common;
    let seat = keys.book.seats().standing_seat(cx.me).ok_or(Error::NotAMember)?;
    if cx.records.spare_bytes() == 0 {
        return Err(Error::DiskFull);
    }
    if mail.outbox.is_full() || cx.links.queued_bytes() > tuning::link::MOST_QUEUED_BYTES / 4 {
        return Err(Error::Busy);
    }
    Ok(mail.accept(&mut cx.records, content, cx.unix_s, seat.generation))
}

/// The epoch to seal under: the best whose key this node has, which passes the gate, and which
/// lists the `guests`.
///
/// That may be a `target` that it has not entered yet, whose key came ahead of its commit. So a
/// sender never waits for a commit's many pieces, or for its own rejoin. Failing both, it is a
/// [`stopgap`].
fn sealing_epoch(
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
    if let Some(known) = open.min_by_key(omits_a_member) {
        return Ok(known.clone());
    }
    let reason = keys.branch.head().map_or(WaitReason::Joining, |_| WaitReason::Rekeying);
    stopgap::find(cx, keys, guests).ok_or(reason)
}

/// The epoch, if it is so new that readers may not have its key.
pub fn if_young(cx: &Context, known: &Known) -> Option<Known> {
    known
        .learned_at
        .is_some_and(|at| cx.now - at < cx.trips(tuning::YOUNG_EPOCH_TRIPS))
        .then(|| known.clone())
}

/// Promises a sender a receipt for what the reader has been given of one run, once that is synced.
pub fn promise_receipt(cx: &mut Context, group: GroupId, mail: &Mail, sender: PersonId, run: Run) {
    let counts = mail.inbox.given(&cx.records, sender, run);
    if counts.last().is_some() && sender != cx.me {
        promise(
            cx,
            Receipt { group, holder: cx.me, sender, run, counts, kind: ReceiptKind::Shown },
        );
    }
}

/// Has a receipt signed and sent once all that has been written is synced.
fn promise(cx: &mut Context, receipt: Receipt) {
    if cx.receipts.len() < tuning::MOST_PARKED {
        let mark = cx.records.sync_soon();
        let subject = |it: &Receipt| (it.group, it.sender, it.run, it.kind);
        cx.receipts.retain(|(due, old)| (*due, subject(old)) != (mark, subject(&receipt)));
        cx.receipts.push((mark, receipt));
    }
}

/// Takes in a receipt that is meant for this node.
pub fn on_receipt(cx: &mut Context, common: &mut Common, receipt: &Signed<Receipt>) {
    let is_answer = common.seats(receipt.holder) && common.mail.roll_calls.wants(receipt);
    let Mail { outbox, roll_calls, .. } = &mut common.mail;
    if !((is_answer || outbox.wants(receipt)) && receipt.is_genuine()) {
        return;
    }
    if outbox.wants(receipt) {
        outbox.on_receipt(&mut cx.records, cx.now, receipt);
    }
    if is_answer && let Some(noted) = roll_calls.on_receipt(&mut cx.records, receipt) {
        promise(cx, noted);
    }
}

/// What is known of whom one of this node's messages has reached.
pub fn roll_call(cx: &Context, common: &mut Common, id: MessageId) -> Result<RollCall, Error> {
    let Common { keys, mail, .. } = common;
    let (epoch, holders) = match mail.outbox.delivery(&cx.records, id) {
        Some(delivery) => (delivery.epoch, delivery.holders),
        None => (mail.roll_calls.epoch_of(&cx.records, id), Vec::new()),
    };
    let known = epoch.and_then(|epoch| keys.keyring.get(&cx.records, cx.now, epoch.into()));
    let readers = known.as_ref().map(|known| &known.epoch.roster);
    mail.roll_calls.report(&cx.records, id, keys.book.seats().standing(), readers, &holders)
}

/// The same, and asks the next few of those who have not answered.
pub fn call_roll(cx: &mut Context, common: &mut Common, id: MessageId) -> Result<RollCall, Error> {
    let known = roll_call(cx, common, id)?;
    let Common { keys, mail, spread, .. } = common;
    let (run, asked) = mail.roll_calls.call(&cx.records, cx.now, id, &known)?;
    for person in asked {
        let query = Cargo::new(Arc::new(Item::Query(cx.me, run)), keys.members(), None);
        spread.send(cx, &keys.book, query, &[person]);
    }
    Ok(known)
}

/// One group's sending.
#[derive(Default)]
pub struct Post {
    query_at: Option<Instant>,
    wait: Duration,
    /// Those whom this node has just added, and until when its messages wait for them.
    guests: Vec<PersonId>,
    guests_until: Option<Instant>,
    /// When to stop waiting for a commit.
    stopgap_at: Option<Instant>,
    /// The last stopgap that the client was told of.
    announced: Option<EpochTag>,
}

impl Post {
    pub fn deadline(&self) -> Option<Instant> {
        earliest([self.query_at, self.guests_until, self.stopgap_at])
    }

    /// Whoever adds someone and then writes means them to read it. The join may have to wait for
    /// a commit, so messages do too, but not for long: it may be one that nobody can carry out.
    pub fn await_guests(&mut self, cx: &Context, guests: impl Iterator<Item = PersonId>) {
        self.guests.extend(guests);
        self.guests_until = Some(cx.now + cx.trips(tuning::GUEST_TRIPS));
    }

    /// Has messages wait for an epoch that lists every member. A new root lists nobody else, and a
    /// leftover may be the last trace of a message that was saved for a joiner.
    pub fn await_members(&mut self, cx: &Context, keys: &Keys, has_leftovers: bool) {
        if has_leftovers || keys.branch.tag().is_some_and(|head| head.height == 0) {
            self.await_guests(cx, keys.book.seats().standing().iter().copied());
        }
    }

    /// Those whom a message sealed now has to be readable by.
    fn guests(&self, now: Instant) -> &[PersonId] {
        if self.guests_until.is_some_and(|until| now < until) { &self.guests } else { &[] }
    }

    /// Someone has come into reach, or has been sent something new: ask for receipts soon.
    pub fn hurry(&mut self, cx: &Context) {
        self.wait = cx.trips(tuning::RECEIPT_TRIPS);
        self.query_at =
            Some(self.query_at.map_or(cx.now + self.wait, |at| at.min(cx.now + self.wait)));
    }

    /// The epoch that a message would be sealed under now, or why it would have to wait.
    pub fn sealing_epoch(
        &self,
        cx: &Context,
        common: &Common,
        is_listening: bool,
    ) -> Result<Known, WaitReason> {
        let target = common.chase.claims.target(&common.keys);
        sealing_epoch(cx, &common.keys, target, is_listening, self.guests(cx.now))
    }

    /// Lets the waiting messages go, or else says why they wait and asks for the key they need.
    pub fn release_or_hold(&mut self, cx: &mut Context, common: &mut Common, is_listening: bool) {
        let stopgap_at = self.stopgap_at.take();
        // While this node listens, a leftover may yet come back from those who have read it.
        if !is_listening {
            let seat = common.keys.book.seats().standing_seat(cx.me);
            common.mail.outbox.abandon(&mut cx.records, seat.map(|seat| seat.generation));
        }
        if !common.mail.outbox.is_waiting() {
            return;
        }
        let mut epoch = self.sealing_epoch(cx, common, is_listening);
        if matches!(epoch, Err(WaitReason::Rekeying | WaitReason::Joining)) {
            let due_at = stopgap_at.unwrap_or(cx.now + cx.trips(tuning::STOPGAP_TRIPS));
            if cx.now < due_at {
                self.stopgap_at = Some(due_at);
            } else if stopgap::make(cx, common).is_some() {
                epoch = self.sealing_epoch(cx, common, is_listening);
            }
        }
        let Common { keys, mail, spread, repair, chase, .. } = common;
        match epoch {
            Ok(known) => {
                self.release(cx, keys, mail, spread, &known);
                repair.rounds.on_message(cx.now);
            }
            Err(reason) => {
                if reason == WaitReason::Listening {
                    cx.pressed_at.get_or_insert(cx.now);
                }
                mail.outbox.hold(&mut cx.records, reason);
                let is_keyless = |&target: &EpochTag| {
                    keys.keyring.recent(target).is_none_or(|known| known.own_key().is_none())
                };
                if let Some(target) = chase.claims.target(keys).filter(is_keyless)
                    && let Some(witness) = chase.claims.witness(cx, target)
                {
                    repair.parking.want(cx, target, true, witness, None);
                }
            }
        }
    }

    /// Seals and pushes every message that waits.
    fn release(
        &mut self,
        cx: &mut Context,
        keys: &mut Keys,
        mail: &mut Mail,
        spread: &mut Spread,
        known: &Known,
    ) {
        let tag = known.epoch.tag();
        if known.epoch.header.is_stopgap() && self.announced.replace(tag) != Some(tag) {
            stopgap::announce(cx, known);
        }
        while let Some(sealed) = mail.seal_next(&mut cx.records, cx.now, keys, &cx.identity, known)
        {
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
        for acknowledgement in mail.roll_calls.poll(cx.now, |it| keys.book.seats().stands(it)) {
            promise(cx, acknowledgement);
        }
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
        let wanted = mail.outbox.wanted_receipts(cx.now).into_iter();
        for (run, holders) in wanted.sample(&mut cx.rng, tuning::MOST_RUNS_SEEN) {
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
