//! Coming back: what a node has to find out after a start, before it may seal.
//!
//! | file | its one idea |
//! |---|---|
//! | [`listening`] | Any disk may be old, so the members in reach are heard first. |
//! | [`doubt`] | A disk that is known to be old has to hear them all. |
//! | [`hearing`] | What their answers show to those two. |
//! | [`currency`] | What an old disk shows is unconfirmed until it is level with one member. |
//! | [`attestations`] | A member who has nothing to tell can say so without a session. |
//! | [`reminders`] | What members hand back, so that a node can find out what it has lost. |
//! | [`replay`] | A removal that left no other member comes back from the settings backup. |
//! | [`backup_holders`] | Each group waits for that. |
//! | [`leavers`] | Former members may be the only holders of its last messages. |
//! | [`giver`] | An empty disk has its ledger on one peer's word. |
//! | [`past`] | It then fetches what came before that. |
//! | [`advance`] | The head does not wait for a long ledger. |
//! | [`newest`] | Urgent messages, the last screen and its own last do not wait for a long backlog. |
//! | [`retries`] | What may repeat a lost message does. |
//! | [`old_requests`] | If it can't be proved new, it reaches no later joiner. |

pub(crate) mod advance;
pub(super) mod attestations;
pub(super) mod backup_holders;
pub(super) mod bootstrap_peer;
pub(super) mod currency;
pub(crate) mod doubt;
pub(super) mod hearing;
mod leavers;
pub(super) mod listening;
pub(super) mod newest;
pub(crate) mod old_requests;
pub(super) mod past;
pub(super) mod reminders;
pub(crate) mod replay;
pub(super) mod retries;
