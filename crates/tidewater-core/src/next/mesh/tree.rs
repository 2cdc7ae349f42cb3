//! The shapes that news travels in: a tree of places, and ranges within one.

use std::time::Duration;

use super::places::{Place, Places};

/// A tree that joins these places. It gives the index of each one's parent, and the first is the root.
///
/// Places that are near each other are probably behind the same thin link, so it is nearly a minimum
/// spanning tree. But each child is one more copy on its parent's uplink, and each level takes time.
pub fn span(map: &Places, places: &[Place]) -> Vec<usize> {
    let least = map.least_trip().unwrap_or_default();
    let known = places.iter().filter_map(|&it| map.trip(places[0], it));
    // Two places that have not measured the way between them may have none.
    let unknown = known.max().map_or(least, |it| it + 3 * it.saturating_sub(least));
    let distance = |one: usize, other: usize| {
        let trip = map.trip(places[one], places[other]).unwrap_or(unknown);
        (trip.saturating_sub(least) + Duration::from_millis(2)).as_secs_f32()
    };
    let count = places.len();
    let distances = Vec::from_iter((0..count * count).map(|it| distance(it / count, it % count)));
    let hop = crate::tuning::HOP_PRICE * least.as_secs_f32() + 0.001;
    let (mut parents, mut depths, mut children) =
        (vec![0; count], vec![0.0; count], vec![0.0; count]);
    let (mut joined, mut left) = (vec![0], Vec::from_iter(1..count));
    while !left.is_empty() {
        let cost = |parent: usize, child: usize| {
            distances[parent * count + child]
                * (1.0 + crate::tuning::BRANCH_PRICE * children[parent])
                + hop * depths[parent]
        };
        // Among very many places, only the next few are looked at.
        let next = left.iter().enumerate().take(crate::tuning::MOST_PLACES_MEASURED);
        let edges = next.flat_map(|(at, &child)| joined.iter().map(move |&it| (it, child, at)));
        let best = edges.min_by(|a, b| cost(a.0, a.1).total_cmp(&cost(b.0, b.1)));
        let Some((parent, child, at)) = best else { break };
        (parents[child], depths[child]) = (parent, depths[parent] + 1.0);
        children[parent] += 1.0;
        joined.push(left.remove(at));
    }
    parents
}

/// For each child of the root of that tree, itself and all below it.
pub fn branches(map: &Places, places: &[Place]) -> Vec<Vec<Place>> {
    let parents = span(map, places);
    let top =
        |at| std::iter::successors(Some(at), |&it| Some(parents[it])).find(|&it| parents[it] == 0);
    let branch = |child: usize| {
        let below = (1..places.len()).filter(|&it| it != child && top(it) == Some(child));
        [child].into_iter().chain(below).map(|it| places[it]).collect()
    };
    (1..places.len()).filter(|&it| parents[it] == 0).map(branch).collect()
}

/// Cuts some readers into ranges, each of which gets one copy: ranges of one if there are at most
/// `width`, and otherwise about √n.
///
/// The first is three times as long as the last. A radio sends one copy after another, so the last
/// relay starts late, and all should finish together.
pub fn ranges<T: Clone>(readers: &[T], width: usize) -> Vec<Vec<T>> {
    if readers.len() <= width {
        return readers.chunks(1).map(<[T]>::to_vec).collect();
    }
    let count = readers.len().isqrt().max(2).min(width);
    let start = |range: usize| readers.len() * range * (3 * count - range) / (2 * count * count);
    let ranges = (0..count).map(|range| readers[start(range)..start(range + 1)].to_vec());
    ranges.filter(|range| !range.is_empty()).collect()
}
