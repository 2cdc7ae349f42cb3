//! Which differences of leaves are worth air.
//!
//! When a crowd is invited, each member would fetch the first leaf of every other. That is more than
//! minutes of chat, and only saves a reader one request for a key. So once a large group is in use,
//! first leaves are left out of what members compare, and are fetched seldom.

use std::cell::Cell;

use rand::RngExt;

use super::link;
use crate::{
    context::Context,
    epochs::{Keys, leaves::LeavesDigest},
    group::common::Common,
    ids::PersonId,
    time::Instant,
    tuning,
};

/// What a revision adds to [`Count::refreshes`] at most: one, and one for a leaf that was a first.
pub const FIRST_REVISION: u32 = 2;

/// One group's count of its leaves.
#[derive(Default)]
pub struct Leaves {
    /// With the digest that it is for.
    count: Cell<Option<((LeavesDigest, usize), Count)>>,
    /// When first leaves may next be fetched.
    turn_at: Option<Instant>,
    /// Until when most of them may be on their way, to a node that has lost its disk.
    awaited_until: Instant,
}

/// What is known of the leaves of those who stand.
#[derive(Clone, Copy, Default)]
pub struct Count {
    /// It grows as a rule with each that replaces another, so it tells which of two members is behind.
    pub refreshes: u32,
    pub missing: usize,
}

impl Leaves {
    pub fn count(&self, Keys { book, leaves, .. }: &Keys) -> Count {
        let standing = book.seats().standing();
        let state = (leaves.digest(book), standing.len());
        if let Some((_, count)) = self.count.get().filter(|it| it.0 == state) {
            return count;
        }
        let held = standing.iter().filter(|&&it| leaves.get(it).is_some());
        let first = held.clone().filter_map(|&it| leaves.get(it)).filter(|it| it.is_first());
        let refreshes = leaves.refreshes(book).wrapping_sub(first.count() as u32);
        let count = Count { refreshes, missing: standing.len() - held.count() };
        self.count.set(Some((state, count)));
        count
    }
}

/// Whether first leaves are compared like all others. From many places they would trickle in for a long
/// time, and each trickle costs every trunk a request.
pub fn is_eager(common: &Common) -> bool {
    !common.mesh.is_large() || !common.mesh.is_in_use && common.mesh.places.count() <= tuning::FEW
}

/// Until when a request for leaves is put off, unless it is to be made now. A node that has lost its disk
/// lacks them all, and its last request may only be late behind its burst of greetings.
pub fn put_off_refetch(cx: &Context, Common { keys, mesh, .. }: &mut Common) -> Option<Instant> {
    let lacks_most = || 2 * mesh.leaves.count(keys).missing > mesh.ring.others().len();
    (cx.lives.has_lost_one() && mesh.is_large() && lacks_most()).then_some(())?;
    if cx.now < mesh.leaves.awaited_until {
        return Some(mesh.leaves.awaited_until);
    }
    mesh.leaves.awaited_until = cx.now + tuning::REPEAT_WAIT;
    None
}

/// Whether to fetch first leaves from this peer now, though nobody waits for them.
pub fn is_turn(cx: &mut Context, common: &mut Common, peer: PersonId) -> bool {
    let Common { keys, mesh, .. } = common;
    let missing = mesh.leaves.count(keys).missing;
    let bytes = missing * tuning::LEAF_BYTES + 3 * mesh.ring.others().len();
    let span = (bytes * mesh.places.around(cx.me).len()) as f32 / tuning::SPARE_BYTES_PER_S as f32;
    let next_at = cx.now
        + tuning::IDLE_ROUND
        + std::time::Duration::from_secs_f32(2.0 * span * cx.rng.random::<f32>());
    let is_due = *mesh.leaves.turn_at.get_or_insert(next_at) <= cx.now;
    let is_turn = is_due && missing > 0 && link::is_calm(cx, peer);
    mesh.leaves.turn_at = mesh.leaves.turn_at.filter(|_| !is_turn);
    is_turn
}
