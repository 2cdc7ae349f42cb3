//! The send gate.

use super::{
    header::Epoch,
    leaf::{Serial, is_current},
};
use crate::{ids::PersonId, ledger::Ledger};

/// Whether a node may seal under the epoch that it is in. As far as it knows:
///
/// - everyone whom the epoch lists must be cleared, or a rebase onto a branch that lacks a removal
///   would let the removed member read on;
/// - the serial that it lists for each must be current for their `latest` leaf, so none of them has
///   refreshed since;
/// - its messages must be kept for `keep_s`: the time that the group has chosen, or the longer one
///   that the message was written for;
/// - and none of the `awaited`, whom an earlier epoch of this node's listed, may stand and be
///   left out. A committer chooses the ledger heads, and may choose stale ones.
///
/// A commit puts each of these right.
pub fn is_open(
    ledger: &Ledger,
    epoch: &Epoch,
    keep_s: Option<u32>,
    latest: impl Fn(PersonId) -> Serial,
    mut awaited: impl Iterator<Item = PersonId>,
) -> bool {
    let seats = ledger.seats();
    ledger.holds_all(&epoch.header.ledger)
        && epoch.header.keep_s == keep_s
        && epoch
            .members()
            .all(|(it, listed)| ledger.may_write_to(it) && is_current(listed, latest(it)))
        && awaited.all(|person| epoch.roster.lists(person) || !seats.stands(person))
}

/// The same for an epoch whose ledger is still on its way, and which members have vouched for.
///
/// Their word stands in for those whom this ledger has never named, and for no one else. Nor does it
/// stand in for a refresh that is known here, or for the time to keep messages.
pub fn is_open_in_advance(
    ledger: &Ledger,
    epoch: &Epoch,
    keep_s: Option<u32>,
    latest: impl Fn(PersonId) -> Serial,
) -> bool {
    epoch.header.keep_s == keep_s
        && epoch.members().all(|(it, listed)| {
            ledger.may_write_to_in_advance(it) && is_current(listed, latest(it))
        })
}
