//! The send gate.

use crate::{epochs::header::Epoch, ids::PersonId, ledger::Ledger};

/// Whether `me` may seal under an epoch: only if everyone whom it lists has a seat that stands, as
/// far as this node knows, and this node knows all that the epoch's author did.
///
/// Without this, a rebase onto a branch that lacks a removal would let the removed member read on.
pub fn is_open(ledger: &Ledger, epoch: &Epoch, me: PersonId) -> bool {
    epoch.roster.lists(me)
        && ledger.holds_all(&epoch.header.ledger)
        && epoch.roster.iter().all(|&reader| ledger.seats().stands(reader))
}
