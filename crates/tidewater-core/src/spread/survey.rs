//! The real terrain that a push is planned over: the links, the ledger and the routes.

use super::{routes::Routes, tree::Terrain};
use crate::{context::Context, ids::PersonId, ledger::book::Book, link::Reach, time::Instant};

/// What this node knows of a group's members at one moment.
pub struct Survey<'a> {
    pub cx: &'a Context,
    pub book: &'a Book,
    pub routes: &'a Routes,
}

impl Terrain for Survey<'_> {
    fn reach(&self, person: PersonId) -> Reach {
        self.cx.links.reach(person)
    }

    fn is_far(&self, person: PersonId) -> bool {
        self.cx.links.is_far(person)
    }

    fn seems_far(&self, person: PersonId) -> bool {
        self.cx.links.seems_far(person)
    }

    fn is_near(&self, person: PersonId) -> bool {
        self.cx.links.is_near(person)
    }

    fn answered_at(&self, person: PersonId) -> Option<Instant> {
        self.cx.links.answered_at(person)
    }

    fn can_relay(&self, person: PersonId) -> bool {
        self.book.seats().stands(person)
    }

    fn route(&self, person: PersonId) -> Option<(PersonId, bool)> {
        Some((self.routes.via(self.cx, person)?, self.routes.is_fresh(self.cx, person)))
    }
}
