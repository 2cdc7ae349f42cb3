//! How the [asker](super::asker) treats each of the state's wants.

use std::time::Duration;

use super::asker::Topical;
use crate::{
    sync::{Topic, Want},
    tuning,
};

impl Topical for Want {
    type Topic = Topic;

    fn topic(&self) -> Topic {
        Want::topic(self)
    }

    fn patience(&self) -> Duration {
        let (keys, messages) = tuning::SOLE_ANSWER;
        if matches!(self, Want::Messages(_) | Want::Word { .. }) { messages } else { keys }
    }

    fn is_pressing(&self) -> bool {
        matches!(self, Want::Ledger(_) | Want::Updates(_) | Want::Leaves(_) | Want::Head(_))
    }

    /// A pull that is halfway goes on, and ends with a hello that finds whatever has come since.
    fn renew(&mut self, mut newer: Want) {
        if let (Want::Messages(older), Want::Messages(newer)) = (&*self, &mut newer) {
            newer.take_count_of(older);
        }
        if !matches!(self, Want::Messages(pull) if pull.has_gained && pull.to_go() > 0) {
            *self = newer;
        }
    }
}
