//! Repair: two members compare where they are, and each fetches what it lacks.
//!
//! This alone is enough for every promise. A [hello](crate::wire::Hello) carries a digest of the
//! ledger, the head, and a tally of messages; [`rounds`] decides when one is sent and to whom. A
//! difference in the first has [`updates`] fetched, in the last [`backlog`], and a better head is
//! a matter for [rebase](crate::rebase). Everything is pulled, from one peer at a time, so however
//! many members have what a node lacks, it is sent once.

pub mod backlog;
pub mod formers;
pub mod proofs;
pub mod rounds;
pub mod updates;

use std::time::Duration;

use crate::{context::Context, ids::PersonId, tuning};

/// How long to put off fetching from `peer`. If it is far, then most of those on this side wait
/// long enough to get it from the few who didn't, and the pipe between is spared.
pub fn reluctance(cx: &mut Context, peer: PersonId, members: usize) -> Duration {
    if cx.links.is_far(peer) && !cx.links.has_sites() && members > tuning::DIRECT_MEMBERS {
        cx.up_to(tuning::FAR_WAIT_PER_MEMBER * members as u32)
    } else {
        Duration::ZERO
    }
}
