//! A *pass*: what shows a member who has never heard of an asker that the asker holds this group's ledger.
//!
//! A group's ID is the hash of its founding, which has a random number, and goes only to those who are served the
//! ledger. A pass is another hash of that, with the asker's ID, so it is of no use to whoever is shown it.
//! It travels as a landmark, in place of the founding's if there is one, and then costs no byte.

use super::{Ledger, pages::Bookmark};
use crate::{
    codec,
    ids::{PersonId, UpdateId},
    ledger::update::Update,
};

/// One person's, in one group.
pub struct Pass {
    founding: UpdateId,
    /// As it stands in for the founding's landmark, and as it is added where there is none.
    instead: UpdateId,
    besides: UpdateId,
}

impl Pass {
    /// This person's, unless the ledger is empty.
    pub fn of(ledger: &Ledger, person: PersonId) -> Option<Pass> {
        let founding: &Update = ledger.founding()?;
        let [instead, besides] =
            [true, false].map(|it| UpdateId(codec::hash("pass", &(founding, person, it))));
        Some(Pass { founding: founding.id(), instead, besides })
    }

    /// Puts it in a request.
    pub fn put_in(&self, bookmark: &mut Bookmark) {
        match bookmark.landmarks.iter_mut().find(|it| **it == self.founding) {
            Some(landmark) => *landmark = self.instead,
            None => bookmark.landmarks.push(self.besides),
        }
    }

    /// The request as it was before that, if it has this pass.
    pub fn take_from(&self, bookmark: &Bookmark) -> Option<Bookmark> {
        let is_pass = |it: &UpdateId| [self.instead, self.besides].contains(it);
        let (at, mut bookmark) = (bookmark.landmarks.iter().position(is_pass)?, bookmark.clone());
        if bookmark.landmarks.remove(at) == self.instead {
            bookmark.landmarks.insert(at, self.founding);
        }
        Some(bookmark)
    }
}
