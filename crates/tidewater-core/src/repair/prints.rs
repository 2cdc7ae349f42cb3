//! Finding the [twins](crate::messages::twins) on a shelf.
//!
//! Messages are asked for by number, which finds nothing where two members hold different ones
//! under the same number. So if a shelf still differs after that, the asker goes through it a
//! stretch at a time, and gives a short *print* of each message that it has there. The prints are
//! salted afresh, so nobody can make twins that share one. Honest groups hardly ever get here.

use std::collections::BTreeSet;

use rand::RngExt;

use crate::{
    codec,
    context::Context,
    epochs::{Keys, header::EpochTag},
    ids::PersonId,
    link::Class,
    messages::{
        archive::Archive,
        sealed::Sealed,
        tally::{self, Spot},
    },
    tuning,
    wire::{AskTwins, Backlog, Talk, Topic},
};

/// The request for the stretch of a shelf that begins at `from`.
pub fn ask(cx: &mut Context, archive: &Archive, epoch: EpochTag, from: Spot) -> AskTwins {
    let mut ask = AskTwins { epoch, from, until: None, salt: cx.rng.random(), prints: Vec::new() };
    let (mut bytes, mut last) = (0, None);
    for sealed in archive.onward(&cx.records, epoch, from) {
        let spot = Some(Spot::of(&sealed.envelope));
        if bytes > tuning::BACKLOG_BATCH_BYTES && spot != last {
            return AskTwins { until: spot, ..ask };
        }
        (bytes, last) = (bytes + sealed.bytes(), spot);
        ask.prints.push(print(ask.salt, &sealed));
    }
    ask
}

/// The answer: the messages in that stretch that have none of its prints, if they are the peer's
/// to read.
pub fn serve(cx: &Context, keys: &Keys, archive: &Archive, peer: PersonId, ask: &AskTwins) -> Talk {
    if cx.is_too_busy_for(Class::Backlog, tuning::BACKLOG_BATCH_BYTES) {
        return Talk::Busy(Topic::Backlog);
    }
    let shelf = archive.shelf(&cx.records, ask.epoch);
    let shelf = shelf.filter(|shelf| shelf.lists(&cx.records, &keys.keyring, peer));
    let stretch = (shelf.iter())
        .flat_map(|shelf| archive.onward(&cx.records, shelf.epoch, ask.from))
        .take_while(|sealed| ask.until.is_none_or(|until| Spot::of(&sealed.envelope) < until));
    let prints: BTreeSet<_> = ask.prints.iter().collect();
    let (mut backlog, mut read, mut sent) = (Backlog::default(), 0, 0);
    for sealed in stretch {
        if sent > tuning::BACKLOG_BATCH_BYTES || read > tuning::MOST_PRINTED_BYTES {
            return Talk::Backlog(backlog);
        }
        read += sealed.bytes();
        if !prints.contains(&print(ask.salt, &sealed)) {
            sent += sealed.bytes();
            backlog.messages.push(sealed);
        }
    }
    Talk::Backlog(Backlog { finished: 1, ..backlog })
}

fn print(salt: [u8; 8], sealed: &Sealed) -> [u8; 4] {
    codec::hash("print", &(salt, tally::digest(sealed)))
}
