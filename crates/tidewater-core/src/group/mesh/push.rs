//! The push: a new item goes down a tree to everyone in a roster. It promises nothing.
//!
//! Each copy names the readers whom its receiver is to serve, as its *duty*. What is for other places
//! goes from head to head along the [trunks](super::trunks), so a thin link carries one copy and has one
//! sender. A place is cut into *ranges*, and each has a [relay](super::relays).
//!
//! This file only says who is sent what duty.

use std::collections::BTreeMap;

use super::{Mesh, link, places::Place, relays};
use crate::{context::Context, ids::PersonId, seam::Parcel, tuning, wire::Item};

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
    pub fn among(to: PersonId, readers: impl IntoIterator<Item = PersonId>) -> Copy {
        Copy { to, readers: readers.into_iter().filter(|&it| it != to).collect() }
    }

    /// One that stands for all of these, and goes where the first does.
    fn merged(copies: Vec<Copy>) -> Option<Copy> {
        let to = copies.first()?.to;
        Some(Copy::among(
            to,
            copies.into_iter().flat_map(|it| it.readers.into_iter().chain([it.to])),
        ))
    }
}

/// The copies that serve some readers, in the order in which they are best sent, and the readers
/// who are absent, whether some copy names them or not.
pub fn plan(
    cx: &Context,
    mesh: &Mesh,
    parcel: &Parcel,
    mut readers: Vec<PersonId>,
    from: PersonId,
) -> (Vec<Copy>, Vec<PersonId>) {
    let Mesh { places, ring, .. } = mesh;
    let to_sleepers = super::sleepers::serve(cx, mesh, &mut readers);
    let is_first_here = from == cx.me || !places.are_together(cx.me, from);
    let hands_over = is_first_here && readers.len() > tuning::FEW;
    let (home, abroad): (Vec<_>, Vec<_>) = (readers.into_iter())
        .partition(|&it| places.are_together(cx.me, it) || places.of(it).is_none());
    let head = (from == cx.me && hands_over && abroad.len() > 1).then(|| head(cx, mesh));
    let head = head.flatten().filter(|it| home.contains(it));
    let (mut copies, mut left) = match head {
        Some(to) => (vec![Copy::among(to, abroad)], Vec::new()),
        None => crossings(cx, mesh, abroad),
    };
    let mut at_home = at_home(cx, mesh, (home, &mut left), hands_over, parcel.author);
    if let Some(head) = head {
        let own = at_home.extract_if(.., |it| it.to == head).next();
        copies[0].readers.extend(own.into_iter().flat_map(|it| it.readers));
        at_home.iter_mut().for_each(|it| it.readers.retain(|&it| it != head));
    }
    let each = link::pace_at_home(cx, parcel.bytes + tuning::COPY_OVERHEAD_BYTES).0;
    let turn = match parcel.item {
        // It passes all that waits, and each further hop may first have to fetch what it builds on.
        Item::Commit(..) => tuning::LONGEST_TURN + cx.transport.trips(3),
        _ => tuning::LONGEST_TURN.saturating_sub(link::backlog(cx)),
    };
    // Whoever follows this node may hear nobody else.
    let followers = Vec::from_iter(at_home.extract_if(.., |it| mesh.gossip.is_follower(it.to)));
    copies.extend(fold(at_home, turn.div_duration_f32(each) as usize));
    copies.extend(followers);
    // One who hears nobody else, as behind NAT, is reached through a relay of the network's.
    let is_tunnelled = |it: &mut PersonId| {
        link::is_relayed(cx, *it)
            && !link::is_silent(cx, *it)
            && (ring.is_lonely || mesh.gossip.followers().any(|one| one == *it))
    };
    copies.extend(left.extract_if(.., is_tunnelled).map(Copy::direct));
    copies.extend(to_sleepers);
    (copies, left)
}

/// Who sends this node's items abroad, unless it does so itself.
fn head(
    cx: &Context,
    Mesh { places, ring, shunned, bad_relays, gossip, .. }: &Mesh,
) -> Option<PersonId> {
    // The head may have no way there but back through this node.
    if gossip.followers().any(|it| gossip.is_thread(it) && !places.are_together(cx.me, it)) {
        return None;
    }
    let seniors = places.around(cx.me).iter().copied().take_while(|&it| it != cx.me);
    let mut seniors = seniors.skip_while(|&it| Some(it) != ring.head);
    seniors.find(|&it| !shunned.has(it) && !bad_relays.has(cx, it) && !ring.is_absent(cx, it))
}

/// One copy for each other range, and then one for each reader in this node's own. The first to
/// have an item here `hands_over`, and leaves even that to its relay.
fn at_home(
    cx: &Context,
    mesh @ Mesh { places, ring, .. }: &Mesh,
    (mut readers, left): (Vec<PersonId>, &mut Vec<PersonId>),
    hands_over: bool,
    author: PersonId,
) -> Vec<Copy> {
    let range_of = |it: PersonId| places.seat(it).or(places.seat(cx.me)).map(|it| it.0);
    let is_few = readers.len() <= tuning::FEW;
    readers.push(cx.me);
    readers.sort_by_cached_key(|&it| (range_of(it), places.of(it).is_none(), places.seat(it)));
    let (mut copies, mut direct) = (Vec::new(), Vec::new());
    // Its own range would wait for all the others' copies.
    let is_busy = readers.len() > tuning::FEW * tuning::RANGE;
    let lot = (author, relays::count(cx, mesh, author));
    for range in readers.chunk_by(|&a, &b| range_of(a) == range_of(b)) {
        let is_there =
            |it: &PersonId| if *it == cx.me { !is_busy } else { !ring.is_absent(cx, *it) };
        let relay = relays::choose(cx, mesh, lot, range.iter().copied().filter(is_there));
        let is_own = relay == Some(cx.me)
            || range.contains(&cx.me) && (!hands_over || range.len() <= tuning::FEW);
        let others = range.iter().copied().filter(|&it| it != cx.me);
        match relay.filter(|_| !is_own && !is_few) {
            Some(to) => copies.push(Copy::among(to, others)),
            None => {
                others.for_each(|it| if is_there(&it) { direct.push(it) } else { left.push(it) })
            }
        }
    }
    // Whoever may be gone is no relay for others, should these be folded.
    direct.sort_by_cached_key(|&it| relays::is_doubted(cx, mesh, it));
    copies.extend(direct.into_iter().map(Copy::direct));
    copies
}

/// Merges copies, by halves, until there are about as many as there is `room` for. A radio that is
/// behind sends only two.
fn fold(mut copies: Vec<Copy>, room: usize) -> Vec<Copy> {
    let mut folded = Vec::new();
    while copies.len() > 2 && copies.len() + folded.len() > room {
        folded.extend(Copy::merged(copies.split_off(copies.len() / 2)));
        if room <= 2 {
            folded.extend(Copy::merged(std::mem::take(&mut copies)));
        }
    }
    folded.extend(copies);
    folded
}

/// One copy for each trunk. A place that does not answer is passed by, and left to those that do.
fn crossings(cx: &Context, mesh: &Mesh, abroad: Vec<PersonId>) -> (Vec<Copy>, Vec<PersonId>) {
    let Mesh { places, ring, .. } = mesh;
    let mut readers = BTreeMap::<Place, Vec<PersonId>>::new();
    abroad.iter().for_each(|&it| readers.entry(places.of(it).unwrap_or(0)).or_default().push(it));
    let (mut heads, mut left) = (BTreeMap::new(), Vec::new());
    for (&place, readers) in &mut readers {
        readers.sort_by_cached_key(|&it| {
            (mesh.bad_relays.rank(cx, it), places.seat(it).map(|it| it.1))
        });
        let is_held = |&it: &PersonId| mesh.gossip.is_thread(it) && !ring.is_absent(cx, it);
        let thread = readers.iter().copied().find(is_held);
        heads.extend(
            thread.or_else(|| ring.first_of(cx, readers.iter().copied())).map(|it| (place, it)),
        );
    }
    let (live, mut branches) =
        (Vec::from_iter(heads.keys().copied()), BTreeMap::<_, Vec<_>>::new());
    let is_fit = |place| heads.get(&place).is_some_and(|&it| !mesh.bad_relays.has(cx, it));
    let width = live.len().div_ceil(tuning::FEW);
    for (at, &place) in live.iter().enumerate() {
        let first = match places
            .of(cx.me)
            .filter(|_| live.len() > 1)
            .and_then(|it| Some((it, places.trunks()?)))
        {
            Some((home, trunks)) => {
                // A few who have just joined are busy catching up, and have no sessions yet.
                let is_slight = |it| {
                    it != place
                        && link::has_own_air(cx)
                        && tuning::FEW * places.members(it).len() < places.members(place).len()
                        && !places.are_cut(home, place)
                };
                trunks.towards(home, place, |it| is_fit(it) && !is_slight(it))
            }
            None => Some(live[at - at % width]).filter(|&it| is_fit(it)),
        };
        branches
            .entry(first.unwrap_or(place))
            .or_default()
            .append(readers.entry(place).or_default());
    }
    for (&place, readers) in readers.iter_mut().filter(|it| !it.1.is_empty()) {
        let home = places.of(cx.me).filter(|_| places.are_joined(cx.me, readers[0]));
        let first = home.and_then(|home| places.towards(home, place, |it| heads.contains_key(&it)));
        first.map_or(&mut left, |it| branches.entry(it).or_default()).append(readers);
    }
    let passes_one = |first| {
        places
            .of(cx.me)
            .and_then(|it| places.towards(it, first, |_| true))
            .is_some_and(|it| it != first)
    };
    let (mut copies, mut passing) = (Vec::new(), Vec::new());
    for (first, all) in branches {
        if passes_one(first) { &mut passing } else { &mut copies }
            .push(Copy::among(heads[&first], all));
    }
    // They all take one trunk.
    copies.extend(fold(passing, 0));
    copies.sort_by_key(|copy| std::cmp::Reverse(copy.readers.len()));
    // Each who is handed them hands them on, which many places can't afford. Routers lead everywhere or nowhere.
    let ways = match places.is_divisible(cx.me) {
        _ if places.count() > tuning::FEW => 0,
        true => tuning::DETOURS,
        false => usize::from(!ring.grace.is_long(cx.now)),
    };
    copies.iter_mut().take(ways).for_each(|copy| copy.readers.extend(&left));
    (copies, left)
}

/// Those to whom this node would send a short item for this roster, as its origin or as a relay.
pub fn neighbours(cx: &Context, mesh: &Mesh, roster: &[PersonId]) -> Vec<PersonId> {
    let Mesh { places, ring, .. } = mesh;
    let others = roster.iter().filter(|&&it| it != cx.me);
    let (home, abroad): (Vec<_>, Vec<_>) = others.partition(|&&it| places.are_together(cx.me, it));
    let hands_over = roster.len() > tuning::FEW + 1;
    let mut copies = at_home(cx, mesh, (home.clone(), &mut Vec::new()), hands_over, cx.me);
    if link::has_own_air(cx) {
        copies.extend(at_home(cx, mesh, (home, &mut Vec::new()), false, cx.me));
    }
    if ring.head.is_none() || roster.len() <= tuning::FEW + 1 {
        copies.extend(crossings(cx, mesh, abroad).0);
    }
    copies
        .into_iter()
        .map(|it| it.to)
        .chain(ring.partners.iter().copied())
        .chain(head(cx, mesh))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn folding_serves_every_reader_once_with_about_as_many_copies_as_there_is_room_for() {
        let people = Vec::from_iter((0..24).map(|it| PersonId([it; 32])));
        for (room, count) in [(0, 2), (5, 5), (13, 13), (24, 24)] {
            let copies = fold(people.iter().copied().map(Copy::direct).collect(), room);
            let mut served = Vec::from_iter(
                copies.iter().flat_map(|it| it.readers.iter().chain([&it.to])).copied(),
            );
            served.sort_unstable();
            assert_eq!((copies.len(), &served), (count, &people));
        }
    }
}
