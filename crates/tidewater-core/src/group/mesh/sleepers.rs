//! Members who say that they are mostly asleep, as phones do. Nobody depends on one, nor looks for one.
//!
//! The ring, the heap and the push are made of the others. Each sleeper follows one of those, its *host*, which is
//! its first partner in the ring. So when it falls asleep only that member notices, and when it wakes only that one
//! has to be told. Where no such member answers, sleepers make do with each other. See `journal/sleepers.md`.

use super::{Mesh, push::Copy};
use crate::{context::Context, ids::PersonId};

/// A sleeper's first choice among these, which are in order of ID. So a join or a removal moves few.
pub fn first_host(sleeper: PersonId, hosts: &[PersonId]) -> Option<PersonId> {
    hosts.get(hosts.partition_point(|&it| it < sleeper)).or(hosts.first()).copied()
}

/// Whom this node follows because it is a sleeper.
pub fn host(Mesh { ring, .. }: &Mesh) -> Option<PersonId> {
    ring.partners.first().copied().filter(|_| ring.is_sleeper)
}

/// The sleepers whose first choice this node is, and who don't follow it. They may not know the group.
pub fn strays(Mesh { ring, gossip, .. }: &Mesh) -> impl Iterator<Item = PersonId> {
    ring.wards.iter().copied().filter(|&it| !gossip.is_follower(it))
}

/// Whether it is for this node to serve a sleeper.
pub fn serves(Mesh { places, ring, gossip, .. }: &Mesh, person: PersonId) -> bool {
    places.sleeps(person) && (gossip.is_follower(person) || ring.wards.contains(&person))
}

/// Takes the sleepers out of some readers, and gives the copies for those whom this node is to serve.
pub fn serve(cx: &Context, mesh: &Mesh, readers: &mut Vec<PersonId>) -> Vec<Copy> {
    let is_served = |&it: &PersonId| {
        (serves(mesh, it) || mesh.ring.lacks_hosts) && !mesh.ring.is_absent(cx, it)
    };
    readers
        .extract_if(.., |it| mesh.places.sleeps(*it))
        .filter(is_served)
        .map(Copy::direct)
        .collect()
}
