//! Which of this node's own messages one bag has taken for one group, and by which bundle it can tell that they are still there.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    epochs::header::EpochTag, ids::Run, mail::talk::Order, messages::twins::Place, ranges::Ranges,
    tuning,
};

/// It only grows, until the bag has lost some of it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Custody {
    /// The first bundle of news or messages that what has been left counts on. A bag drops the oldest first.
    pub first: Option<Order>,
    messages: BTreeMap<(EpochTag, Run), Ranges>,
}

impl Custody {
    /// A message of this node's has been sealed to someone's mail key.
    pub fn add(&mut self, (epoch, _, number): Place) {
        self.messages.entry((epoch, number.run)).or_default().insert(number.count);
        if self.messages.len() > tuning::SHELVES_LISTED {
            self.messages.pop_first();
        }
    }

    pub fn has(&self, (epoch, _, number): Place) -> bool {
        self.messages.get(&(epoch, number.run)).is_some_and(|it| it.contains(number.count))
    }
}
