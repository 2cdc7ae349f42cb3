//! Which alarms the user may have dealt with already, on a device or a disk that is lost.
//!
//! Nothing says which of them were seen, so they are neither pinned as new nor dropped: the app lists
//! them apart. `journal/bugs/the-apps-wrong-answers.md` has the other ways that were weighed.

use tidewater_core::{Node, api::Event};

/// For how long after a loss a sender's clock is believed when it says that a message is older than
/// that. One that is slow would else have its new alarms pass for old.
const COMING_BACK_S: u64 = 3600;

pub(super) fn is_earlier(node: &Node, cursor: u64) -> bool {
    let Some(Some(Event { group, what, at_unix_s, .. })) = node.events_at(&[cursor]).pop() else {
        return false;
    };
    what.message().is_some_and(|message| {
        // Its date may be from before it left, if it waited in a client.
        let is_older = |loss| is_from_before(loss, message.steady_unix_s, at_unix_s);
        message.epoch.is_some_and(|epoch| node.has_inherited(group, epoch))
            || node.loss_found_at().is_some_and(is_older)
    })
}

fn is_from_before(loss: u64, sent_at: u64, arrived_at: Option<u64>) -> bool {
    sent_at < loss && arrived_at.is_none_or(|at| at < loss + COMING_BACK_S)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_clock_makes_an_alarm_pass_for_old_only_while_the_history_comes_back() {
        let loss = 1_000_000;
        assert!(is_from_before(loss, 0, Some(loss + 5)));
        assert!(!is_from_before(loss, loss, Some(loss + 5)));
        assert!(!is_from_before(loss, 0, Some(loss + COMING_BACK_S)));
    }
}
