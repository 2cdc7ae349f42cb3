//! What a ledger's node believes beside the updates: whom it trusts, and what it has heard of thieves.
//!
//! Beliefs decide whose word [`Ledger::take`] accepts, and whom the node writes to. They never change
//! who has a seat, which follows from the updates alone. This file is the only way to set them.

use std::collections::BTreeSet;

use super::{Ledger, seats::cleared::Roots};
use crate::{
    ids::{PersonId, UpdateId},
    notice::Rulings,
};

impl Ledger {
    /// Where this node's trust begins.
    pub fn roots(&self) -> &Roots {
        &self.roots
    }

    /// Says where this node's trust begins, and works out again whom it clears.
    pub fn set_roots(&mut self, roots: Roots) {
        if self.roots != roots {
            self.roots = roots;
            self.seats.clear(&self.roots, &self.graph);
        }
    }

    /// Has the ledger clear those whom this person's node does, which believes its own taps.
    pub fn view_as(&mut self, viewer: PersonId) {
        if self.roots.viewer != Some(viewer) {
            self.set_roots(Roots { viewer: Some(viewer), ..self.roots.clone() });
        }
    }

    /// Says which claim to be an admin this node has seen go unanswered for long enough.
    pub fn set_lasted_claim(&mut self, claim: Option<UpdateId>) {
        self.lasted_claim = claim;
    }

    /// Whether this node takes the admins for a thief's: see [`super::theft_analysis::TheftAnalysis::usurper`].
    pub fn is_usurped(&self) -> bool {
        self.is_usurped
    }

    /// Says whether this node takes the admins for a thief's.
    pub fn set_usurped(&mut self, is_usurped: bool) {
        self.is_usurped = is_usurped;
    }

    /// Whether any member may remove this person on its own word: see [`super::theft_analysis::TheftAnalysis::removable`].
    pub fn is_intruder(&self, person: PersonId) -> bool {
        self.intruders.contains(&person)
    }

    /// Says whom this node takes for a thief's guests.
    pub fn set_intruders(&mut self, intruders: BTreeSet<PersonId>) {
        self.intruders = intruders;
    }

    /// Says which of the organisation's notices have been taken back.
    pub fn set_rulings(&mut self, rulings: Rulings) {
        self.rulings = rulings;
    }

    /// Takes over the meter and the intruders from a ledger whose place this one takes.
    pub fn succeed(&mut self, earlier: &Ledger) {
        self.share_meter(earlier);
        self.intruders.clone_from(&earlier.intruders);
    }
}
