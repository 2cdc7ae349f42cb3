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
    time::Instant,
    tuning,
    wire::Item,
};

/// The epoch to seal under: the best whose key this node has and which passes the gate.
///
/// That may be a `target` that it has not entered yet, whose key came ahead of its commit. So a
/// sender never waits for a commit's many pieces, or for its own rejoin.
pub fn sealing_epoch(
    cx: &Context,
    keys: &Keys,
    target: Option<EpochTag>,
    is_listening: bool,
) -> Result<Known, WaitReason> {
    if is_listening {
        return Err(WaitReason::Listening);
    }
    if keys.book.questions().next().is_some() {
        return Err(WaitReason::Question);
    }
    let candidates =
        target.into_iter().chain(keys.branch.tag()).filter_map(|tag| keys.keyring.recent(tag));
    let mut open = candidates.filter(|known| {
        known.own_key().is_some() && gate::is_open(&keys.book, &known.epoch, cx.me)
    });
    open.next().cloned().ok_or(if keys.branch.head().is_some() {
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
                (cx.links.reach(holder), !spread.reaches(cx, &keys.book, holder))
            });
            holders.truncate(tuning::RECEIPTS_ASKED);
            spread.send(
                cx,
                &keys.book,
                Cargo::new(Arc::new(Item::Query(cx.me, run)), keys.members(), None),
                &holders,
            );
            asked.extend(
                holders.into_iter().filter(|&holder| spread.reaches(cx, &keys.book, holder)),
            );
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
