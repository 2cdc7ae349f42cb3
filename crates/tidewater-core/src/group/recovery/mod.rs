//! Coming back: what a node has to find out after a start, before it may seal.
//!
//! | file | its one idea |
//! |---|---|
//! | [`listening`] | Any disk may be old, so the members in reach are heard first. |
//! | [`doubt`] | A disk that is known to be old has to hear them all. |
//! | [`hearing`] | What their answers show to those two. |
//! | [`reminders`] | What members hand back, so that a node can find out what it has lost. |
//! | [`leavers`] | Former members may be the only holders of its last messages. |
//! | [`giver`] | An empty disk has its ledger on one peer's word. |
//! | [`past`] | It then fetches what came before that. |
//! | [`advance`] | The head does not wait for a long ledger. |
//! | [`newest`] | Urgent messages, the last screen and its own last do not wait for a long backlog. |

pub(crate) mod advance;
pub(crate) mod doubt;
pub(super) mod giver;
pub(super) mod hearing;
mod leavers;
pub(super) mod listening;
pub(super) mod newest;
pub(super) mod past;
pub(super) mod reminders;
