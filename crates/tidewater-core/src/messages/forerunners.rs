//! Members' messages that have come ahead of their epochs' ledgers.
//!
//! Whomever such an epoch leaves out, its sender may have removed, and the user may be about to answer. So
//! nothing is sealed for them until that ledger has come. Any member can name updates that never will, and so
//! all these waits come out of one ration of time.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use crate::{
    epochs::{Keys, header::Epoch},
    ids::PersonId,
    records::Records,
    time::Instant,
    tuning,
};

/// Those of one group. In steady chat there are none.
#[derive(Default)]
pub struct Forerunners {
    /// The first under each of the latest such ledgers.
    all: VecDeque<Forerunner>,
    /// How much of the ration was in use at the last poll, and when that was.
    spent: (Duration, Instant),
    is_waiting: bool,
}

struct Forerunner {
    sender: PersonId,
    epoch: Arc<Epoch>,
    /// Whether it has been waited for in vain.
    has_lapsed: bool,
}

impl Forerunners {
    /// A message has come.
    pub fn note(&mut self, records: &Records, keys: &Keys, sender: PersonId, epoch: &Arc<Epoch>) {
        let heads = &epoch.header.ledger;
        if keys.head.tag() != Some(epoch.tag())
            && keys.book.seats().stands(sender)
            && !self.all.iter().any(|it| it.epoch.header.ledger == *heads)
            && !keys.book.has_all(records, heads)
        {
            self.all.truncate(tuning::MOST_FORERUNNERS - 1);
            self.all.push_front(Forerunner { sender, epoch: epoch.clone(), has_lapsed: false });
        }
    }

    /// Works out whether messages wait. The ledger of a sender who is known to be with the other side of a
    /// schism is not one that `may_come`.
    pub fn poll(
        &mut self,
        records: &Records,
        now: Instant,
        keys: &Keys,
        may_come: impl Fn(PersonId) -> bool,
    ) {
        let (spent, passed) = (self.spent.0, now - self.spent.1);
        let spent = match self.is_waiting {
            true => (spent + passed).min(tuning::FORERUNNER_WAIT),
            false => spent.saturating_sub(passed / tuning::FORERUNNER_REST),
        };
        self.spent = (spent, now);
        self.all.retain(|it| !keys.book.has_all(records, &it.epoch.header.ledger));
        self.all.iter_mut().for_each(|it| it.has_lapsed |= spent == tuning::FORERUNNER_WAIT);
        let readers = keys.head.epoch().map_or(&[][..], |head| &head.roster);
        self.is_waiting = self.all.iter().any(|Forerunner { sender, epoch, has_lapsed }| {
            let is_left_out =
                |&it: &PersonId| !epoch.roster.lists(it) && keys.book.seats().stands(it);
            !has_lapsed && may_come(*sender) && readers.iter().any(is_left_out)
        });
    }

    pub fn is_waiting(&self) -> bool {
        self.is_waiting
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.is_waiting.then(|| self.spent.1 + (tuning::FORERUNNER_WAIT - self.spent.0))
    }
}
