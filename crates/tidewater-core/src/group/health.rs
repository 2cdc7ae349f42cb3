//! What a group knows of its members' [health](crate::health).

use super::Group;
use crate::{
    identity::{Profile, Signed},
    ids::PersonId,
    seam::GroupView,
    time::Instant,
};

impl Group {
    /// Whether this person has a seat, and is trusted.
    pub fn clears(&self, person: PersonId) -> bool {
        self.common.clears(person)
    }

    /// Whether they are thought to be out of reach, which may be hearsay.
    pub fn is_away(&self, person: PersonId) -> bool {
        self.common.mesh.is_away(person)
    }

    /// When a new message of theirs was last pushed here.
    pub fn spoke_at(&self, person: PersonId) -> Option<Instant> {
        self.pushes.spoke_at(person)
    }

    /// Only their own device can sign a leaf, and does so once it has its invitation.
    pub fn has_leaf_of(&self, person: PersonId) -> bool {
        self.common.keys.leaves.get(person).is_some()
    }

    pub fn profile_of(&self, person: PersonId) -> Option<&Signed<Profile>> {
        self.common.keys.book.profile(person)
    }
}
