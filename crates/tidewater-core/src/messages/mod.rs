//! Messages: sealed once, signed, and never rewritten.
//!
//! A message passes the [gate] and is [sealed] under one epoch, and from then on it is owed to
//! that epoch's roster, whatever becomes of the branch. The [outbox] follows this node's own until
//! they are saved. The [archive] holds everyone's for those who missed them, and the [inbox] shows
//! each sender's in the order sent.

pub(crate) mod archive;
pub mod gate;
pub(crate) mod inbox;
pub(crate) mod outbox;
pub mod sealed;
pub mod tally;

use archive::Archive;
use inbox::Inbox;
use outbox::Outbox;
use sealed::Sealed;

use crate::{
    epochs::{Keys, keyring::Known},
    ids::{GroupId, PersonId, Run},
    records::Records,
    time::{Allowance, Instant},
    tuning,
};

/// One group's messages.
pub(crate) struct Mail {
    me: PersonId,
    pub archive: Archive,
    pub inbox: Inbox,
    pub outbox: Outbox,
    /// A thief can go on writing under an old epoch, but not quickly.
    unseated: Allowance,
}

/// What became of a message that arrived.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Arrival {
    New,
    AlreadyHeld,
    Refused,
}

impl Mail {
    pub fn load(
        group: GroupId,
        (me, run): (PersonId, Run),
        records: &Records,
        keys: &Keys,
    ) -> Mail {
        Mail {
            me,
            archive: Archive::load(group, records, &keys.keyring),
            inbox: Inbox::load(group, me, records),
            outbox: Outbox::load(group, (me, run), records, &keys.keyring),
            unseated: Allowance::per_second(tuning::UNSEATED_MESSAGES_PER_S),
        }
    }

    /// Checks a message, keeps it, and shows it when its turn comes.
    pub fn receive(
        &mut self,
        records: &mut Records,
        now: Instant,
        keys: &mut Keys,
        known: Known,
        sealed: &Sealed,
    ) -> Arrival {
        let is_mine_to_read = known.own_key().is_some() && known.epoch.roster.lists(self.me);
        let Some(sender) = sealed.verify(&known.epoch).filter(|_| is_mine_to_read) else {
            return Arrival::Refused;
        };
        if self.archive.holds(records, &sealed.envelope) {
            return Arrival::AlreadyHeld;
        }
        if self.inbox.is_after_removal(records, &keys.book, sender, sealed.envelope.number)
            && !self.unseated.take(now)
        {
            return Arrival::Refused;
        }
        if self.archive.readers() > keys.book.profiles().len() + tuning::MOST_UNNAMED_READERS
            && known.epoch.roster.iter().any(|&reader| keys.book.profile(reader).is_none())
        {
            return Arrival::Refused;
        }
        self.archive.add(records, &keys.keyring, now, &known, sealed);
        if sender == self.me {
            self.outbox.on_returned(records, &keys.keyring, &known.epoch, &sealed.envelope);
        }
        let is_unseated = sender != self.me && !keys.book.seats().stands(sender);
        // The updates that would seat a stranger have come already, and were refused.
        let is_stranger =
            keys.book.seats().get(sender).is_none() && keys.book.profile(sender).is_some();
        if is_unseated && !is_stranger && !keys.book.holds_all(&known.epoch.header.ledger) {
            self.inbox.defer(records, &sealed.envelope);
        } else {
            let sources = (&keys.book, &mut keys.keyring, &self.archive);
            self.inbox.deliver(records, now, sources, (known, sealed.clone()));
        }
        Arrival::New
    }
}
