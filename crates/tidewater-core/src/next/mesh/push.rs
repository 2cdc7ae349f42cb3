//! The push: a new item goes down a tree to everyone in a roster. It promises nothing.
//!
//! Whoever has an item cuts its readers into *ranges*, and gives one copy to a *relay* in each, with the
//! rest of that range as its *duty*. What is for other places goes from head to head, so a thin link
//! carries one copy and has one sender. This file only says who is sent what duty.

use std::collections::BTreeMap;

use super::{Mesh, link, places::Place, tree};
use crate::{
    context::Context,
    ids::PersonId,
    seam::{Parcel, Reach, View},
    tuning,
};

/// One copy to send.
#[derive(Clone)]
pub struct Copy {
    pub to: PersonId,
    /// Its duty.
    pub readers: Vec<PersonId>,
}

impl Copy {
    /// One with no duty.
    pub fn direct(to: PersonId) -> Copy {
        Copy::among(to, [])
    }

    /// One for all of these.
    fn among(to: PersonId, readers: impl IntoIterator<Item = PersonId>) -> Copy {
        Copy { to, readers: readers.into_iter().filter(|&it| it != to).collect() }
    }
}

/// The copies that serve some readers, in the order in which they are best sent, and the readers
/// who are absent, whether some copy names them or not.
pub fn plan(
    cx: &Context,
    mesh: &Mesh,
    parcel: &Parcel,
    readers: Vec<PersonId>,
    is_origin: bool,
) -> (Vec<Copy>, Vec<PersonId>) {
    let Mesh { places, ring, .. } = mesh;
    let (mut home, abroad): (Vec<_>, Vec<_>) = (readers.into_iter())
        .partition(|&it| places.are_together(cx.me, it) || places.of(it).is_none());
    // The head sends often, so it knows who answers and how fast. A sender does not.
    let is_many = home.len() + abroad.len() > tuning::FEW;
    let head = ring.head.filter(|it| is_origin && is_many && home.contains(it));
    let (mut copies, mut left) = match head {
        Some(to) if abroad.len() > 1 => {
            home.retain(|&it| it != to);
            (vec![Copy::among(to, abroad)], Vec::new())
        }
        _ => crossings(cx, mesh, abroad),
    };
    let (each, trip) = link::pace_at_home(cx, parcel.bytes + tuning::COPY_OVERHEAD_BYTES);
    // A radio that is behind spreads the work over many.
    let (width, salt) = if link::backlog(cx) > trip.max(tuning::LONGEST_TURN) {
        (2, u64::from_le_bytes(crate::codec::prefix(&parcel.id)))
    } else {
        let in_two_trips = (2 * trip).div_duration_f32(each) as usize;
        (in_two_trips.clamp(tuning::FEWEST_COPIES, tuning::DIRECT_COPIES), 0)
    };
    for readers in tree::ranges(&home, width) {
        match relay_among(cx, mesh, &readers, salt) {
            Some(to) => copies.push(Copy::among(to, readers)),
            None => left.extend(readers),
        }
    }
    // One who hears nobody else, as behind NAT, is reached through a relay of the network's.
    let is_tunnelled = |it: &mut PersonId| {
        link::is_relayed(cx, *it)
            && !link::is_silent(cx, *it)
            && (ring.is_lonely || mesh.gossip.followers().any(|one| one == *it))
    };
    copies.extend(left.extract_if(.., is_tunnelled).map(Copy::direct));
    (copies, left)
}

/// The one of a range at home who answers best, and of those, one that differs by sender.
fn relay_among(cx: &Context, mesh: &Mesh, readers: &[PersonId], salt: u64) -> Option<PersonId> {
    let rank = |&it: &PersonId| {
        let reach = cx.view().reach(it);
        (reach >= Reach::Suspect, link::is_relayed(cx, it), reach, cx.me.affinity(it) ^ salt)
    };
    readers.iter().copied().filter(|&it| !mesh.ring.is_absent(cx, it)).min_by_key(rank)
}

/// The same for readers in other places. A place that does not answer is left to those that do, since
/// camps often lie in a row.
fn crossings(cx: &Context, mesh: &Mesh, abroad: Vec<PersonId>) -> (Vec<Copy>, Vec<PersonId>) {
    let Mesh { places, ring, .. } = mesh;
    let mut readers = BTreeMap::<Place, Vec<PersonId>>::new();
    abroad.iter().for_each(|&it| readers.entry(places.of(it).unwrap_or(0)).or_default().push(it));
    let (mut heads, mut left) = (BTreeMap::new(), Vec::new());
    for (&place, readers) in &mut readers {
        readers.sort_unstable();
        let members = places.members(place).iter().copied();
        match ring.first_of(cx, members.filter(|it| readers.binary_search(it).is_ok())) {
            Some(head) => _ = heads.insert(place, head),
            None => left.append(readers),
        }
    }
    let home = places.of(cx.me).unwrap_or(Place::MAX);
    let live = Vec::from_iter([home].into_iter().chain(heads.keys().copied()));
    let copy = |branch: Vec<Place>| {
        let (to, all) = (heads[&branch[0]], branch.iter().flat_map(|it| &readers[it]));
        Copy::among(to, all.copied())
    };
    let mut copies = Vec::from_iter(tree::branches(places, &live).into_iter().map(copy));
    copies.sort_by_key(|copy| std::cmp::Reverse(copy.readers.len()));
    // Routers lead everywhere or nowhere.
    let ways = if places.is_divisible(cx.me) { tuning::DETOURS } else { 1 };
    copies.iter_mut().take(ways).for_each(|copy| copy.readers.extend(&left));
    (copies, left)
}

/// Those to whom this node would send a short item for this roster, as its origin or as a relay.
pub fn neighbours(cx: &Context, mesh: &Mesh, roster: &[PersonId]) -> Vec<PersonId> {
    let Mesh { places, ring, .. } = mesh;
    let (home, abroad): (Vec<_>, Vec<_>) =
        roster.iter().partition(|&&it| places.are_together(cx.me, it));
    let mut people = Vec::from_iter(ring.partners.iter().copied().chain(ring.head));
    if ring.head.is_none() || roster.len() <= tuning::FEW {
        people.extend(crossings(cx, mesh, abroad).0.into_iter().map(|copy| copy.to));
    }
    for range in tree::ranges(&home, tuning::DIRECT_COPIES) {
        match range.contains(&cx.me) {
            true => people.extend(range.into_iter().filter(|&it| it != cx.me)),
            false => people.extend(relay_among(cx, mesh, &range, 0)),
        }
    }
    people
}
