//! This node's messages on their way out: through the gate, into the push, and on to *saved*.

use std::{sync::Arc, time::Duration};

use rand::seq::{IteratorRandom, SliceRandom};

use super::common::Common;
use crate::{
    api::{Content, Error, RollCall, WaitReason},
    context::{Cargo, Context},
    epochs::{Keys, keyring::Known},
    identity::Signed,
    ids::{GroupId, MessageId, PersonId, Run},
    messages::{
        Mail,
        sealed::{Receipt, ReceiptKind},
    },
    spread::Spread,
    time::Instant,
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

/// The epoch that a message would be sealed under now, or why it would have to wait.
pub fn sealing_epoch(keys: &Keys, is_listening: bool) -> Result<Known, WaitReason> {
    if is_listening {
        return Err(WaitReason::Listening);
    }
    if keys.book.questions().next().is_some() {
        return Err(WaitReason::Question);
    }
    let reason = keys.head.epoch().map_or(WaitReason::Joining, |_| WaitReason::Rekeying);
    keys.sealing_epoch().cloned().ok_or(reason)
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
        let query = Cargo::new(Arc::new(Item::Query(cx.me, run)), keys.members());
        spread.send(cx, &keys.book, query, &[person]);
    }
    Ok(known)
}

/// One group's sending.
#[derive(Default)]
pub struct Post {
    query_at: Option<Instant>,
    wait: Duration,
}

impl Post {
    pub fn deadline(&self) -> Option<Instant> {
        self.query_at
    }

    /// Someone has come into reach, or has been sent something new: ask for receipts soon.
    pub fn hurry(&mut self, cx: &Context) {
        self.wait = cx.trips(tuning::RECEIPT_TRIPS);
        self.query_at =
            Some(self.query_at.map_or(cx.now + self.wait, |at| at.min(cx.now + self.wait)));
    }

    /// Lets the waiting messages go, or else says why they wait .
    pub fn release_or_hold(&mut self, cx: &mut Context, common: &mut Common, is_listening: bool) {
        // While this node listens, a leftover may yet come back from those who have read it.
        if !is_listening {
            let seat = common.keys.book.seats().standing_seat(cx.me);
            common.mail.outbox.abandon(&mut cx.records, seat.map(|seat| seat.generation));
        }
        if !common.mail.outbox.is_waiting() {
            return;
        }
        let Common { keys, mail, spread, repair, .. } = common;
        match sealing_epoch(keys, is_listening) {
            Ok(known) => {
                self.release(cx, keys, mail, spread, &known);
                repair.rounds.on_message(cx.now);
            }
            Err(reason) => {
                if reason == WaitReason::Listening {
                    cx.pressed_at.get_or_insert(cx.now);
                }
                mail.outbox.hold(&mut cx.records, reason);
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
        while let Some(sealed) = mail.seal_next(&mut cx.records, cx.now, keys, &cx.identity, known)
        {
            let cargo = Cargo::new(Arc::new(Item::Message(sealed)), known.epoch.roster.clone());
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
                Cargo::new(Arc::new(Item::Query(cx.me, run)), keys.members()),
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
