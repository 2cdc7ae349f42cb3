//! A tree of places, whose edges are *trunks*. What follows it crosses each thin link about once.
//!
//! Places that are near each other are probably behind the same thin link, so it is nearly a minimum
//! spanning tree. But two trunks from one place may share its uplink, and each level takes time.

use std::{collections::BTreeMap, time::Duration};

use super::places::Place;
use crate::tuning;

/// The way between two places.
#[derive(Clone, Copy)]
pub struct Distance {
    /// The round trip.
    pub time: Duration,
    pub routers: u8,
    /// By how much its two ends differ, if both have measured it.
    pub error: Option<Duration>,
}

/// Those that have been tried, with the lower place first. A pair that has none is *cut*.
pub type Distances = BTreeMap<(Place, Place), Option<Distance>>;

/// The parent of each place. The root is its own.
pub struct Trunks(Vec<Place>);

/// For each pair of places, in seconds: what the way adds to any round trip, and what its routers count for.
struct Terrain {
    count: usize,
    ways: Vec<(f32, f32)>,
    /// The round trip of an uplink that could hide in the errors.
    blur: f32,
}

impl Trunks {
    /// A tree that knows nothing of the ways.
    pub fn heap(count: usize) -> Trunks {
        Trunks((0..count).map(|it| it.saturating_sub(1) / tuning::HEAP_WIDTH).collect())
    }

    /// Grows one from the most central place, unless nothing is known. Each step adds the trunk that is
    /// the shortest, shares the least of its way with those beside it, and hangs the least deep.
    pub fn draw(count: usize, distances: &Distances) -> Option<Trunks> {
        let terrain = Terrain::new(count, distances)?;
        let remoteness = |from: Place| (0..count).map(|to| terrain.length(from, to)).sum::<f32>();
        let remoteness = Vec::from_iter((0..count).map(remoteness));
        let root = (0..count).min_by(|&a, &b| remoteness[a].total_cmp(&remoteness[b]))?;
        let (mut parents, mut depths) = (vec![root; count], vec![0.0; count]);
        let mut degrees = vec![0.0; count];
        let mut costs =
            Vec::from_iter((0..count * count).map(|it| terrain.length(it / count, it % count)));
        for (&(one, other), _) in distances.iter().filter(|it| it.1.is_none()) {
            costs[one * count + other] += tuning::CUT_PRICE.as_secs_f32();
            costs[other * count + one] += tuning::CUT_PRICE.as_secs_f32();
        }
        let mut left = Vec::from_iter((0..count).filter(|&it| it != root));
        // The cheapest trunk from each place that is joined. Only those that a step touches are sought anew.
        let mut best = vec![(0.0, root, None)];
        while !left.is_empty() {
            for (cost, from, to) in best.iter_mut().filter(|it| it.2.is_none()) {
                let edges =
                    left.iter().map(|&to| (costs[*from * count + to] + depths[*from], Some(to)));
                (*cost, *to) = edges.min_by(|a, b| f32::total_cmp(&a.0, &b.0))?;
            }
            let &(_, from, to) = best.iter().min_by(|a, b| f32::total_cmp(&a.0, &b.0))?;
            best.iter_mut().filter(|it| it.2 == to).for_each(|it| it.2 = None);
            let to = to?;
            let way = terrain.way(from, to).0 + tuning::RELAY_PRICE.as_secs_f32();
            (parents[to], depths[to]) = (from, depths[from] + way * tuning::DEPTH_PRICE);
            left.retain(|&it| it != to);
            best.push((0.0, to, None));
            for (end, other) in [(from, to), (to, from)] {
                degrees[end] += 1.0;
                for &next in &left {
                    costs[end * count + next] +=
                        terrain.shared(end, other, next) * tuning::CROWDING_PRICE * degrees[end];
                }
            }
        }
        Some(Trunks(parents))
    }

    /// The first place on the way from `home` to `end` that `is_there`. That may be the end.
    pub fn towards(
        &self,
        home: Place,
        end: Place,
        is_there: impl Fn(Place) -> bool,
    ) -> Option<Place> {
        let (mut up, mut down) = (self.lineage(home), self.lineage(end));
        let common = up.iter().rev().zip(down.iter().rev()).take_while(|(a, b)| a == b).count();
        up.truncate(up.len() + 1 - common);
        down.truncate(down.len() - common);
        up.into_iter().skip(1).chain(down.into_iter().rev()).find(|&it| is_there(it))
    }

    /// All other places, as a walk round the tree from this one meets them. It takes each trunk twice.
    pub fn round_from(&self, home: Place) -> Vec<Place> {
        let mut places = Vec::from_iter(0..self.0.len());
        places.sort_by_cached_key(|&it| Vec::from_iter(self.lineage(it).into_iter().rev()));
        let own = places.iter().position(|&it| it == home).unwrap_or(0);
        places.rotate_left(own);
        places.split_off(1)
    }

    /// A place, and all above it.
    fn lineage(&self, place: Place) -> Vec<Place> {
        std::iter::successors(Some(place), |&at| Some(self.0[at]).filter(|&it| it != at)).collect()
    }
}

impl Terrain {
    fn new(count: usize, distances: &Distances) -> Option<Terrain> {
        distances.keys().find(|(one, other)| one != other)?;
        let at_home =
            distances.iter().filter(|it| it.0.0 == it.0.1).filter_map(|it| Some((*it.1)?.time));
        let floor = median(at_home).or(distances.values().flatten().map(|it| it.time).min())?;
        let error = median(distances.values().flatten().filter_map(|it| it.error));
        let blur = error.map_or(tuning::UPLINK_TRIPS.1, |it| 3 * it).as_secs_f32();
        let (mut ways, mut furthest) = (vec![None; count * count], (0.0_f32, 0.0_f32));
        for (&(one, other), it) in distances {
            let Some(it) = it else { continue };
            // No queue can make routers seem more, so where there are any they go before time.
            let most = if it.routers == 0 {
                Duration::MAX
            } else {
                tuning::ROUTER_PRICE * it.routers.into()
            };
            let routers = tuning::ROUTER_PRICE.as_secs_f32() * f32::from(it.routers);
            let way = (it.time.saturating_sub(floor).min(most).as_secs_f32(), routers);
            (ways[one * count + other], ways[other * count + one]) = (Some(way), Some(way));
            furthest = (furthest.0.max(way.0), furthest.1.max(way.1));
        }
        // Two places that have not measured the way between them may have none.
        let unknown = (
            furthest.0 + tuning::RELAY_PRICE.as_secs_f32(),
            furthest.1 + tuning::UNKNOWN_WAY_PRICE.as_secs_f32(),
        );
        let way = |(at, way): (usize, Option<_>)| match at / count == at % count {
            true => (0.0, 0.0),
            false => way.unwrap_or(unknown),
        };
        Some(Terrain { count, blur, ways: ways.into_iter().enumerate().map(way).collect() })
    }

    fn way(&self, from: Place, to: Place) -> (f32, f32) {
        self.ways[from * self.count + to]
    }

    fn length(&self, from: Place, to: Place) -> f32 {
        self.way(from, to).0 + self.way(from, to).1
    }

    /// Two ways from one place share half of what they are longer than the way between their ends.
    fn shared(&self, from: Place, a: Place, b: Place) -> f32 {
        let [one, other, between] = [self.way(from, a), self.way(from, b), self.way(a, b)];
        let parts_here =
            one.1 > 0.0 && one.1 + other.1 - between.1 < tuning::ROUTER_PRICE.as_secs_f32();
        // Unless routers show that they part at once, a short and thin uplink may hide in the jitter.
        let time = ((one.0 + other.0 - between.0) / 2.0).max(self.blur);
        let (shortest, plain) = tuning::UPLINK_TRIPS;
        let is_shared = !parts_here && time >= shortest.as_secs_f32();
        tuning::COPY_PRICE.as_secs_f32() + time.min(plain.as_secs_f32()) * f32::from(is_shared)
    }
}

fn median(times: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    times.get(times.len().checked_sub(1)? / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The trunks between cells that hang in a tree, each with its parent and its uplink's round trip.
    fn draw(cells: &[(usize, u64)], skipped: usize) -> Trunks {
        let links = Trunks(cells.iter().map(|it| it.0).collect());
        let distance = |a: usize, b: usize| {
            let [a, b] = [a, b].map(|it| links.lineage(it + skipped));
            let only = a.iter().chain(&b).filter(|it| !(a.contains(it) && b.contains(it)));
            Distance {
                error: None,
                time: Duration::from_millis(4 + only.map(|&it| cells[it].1).sum::<u64>()),
                routers: 0,
            }
        };
        let count = cells.len() - skipped;
        let pairs = (0..count).flat_map(|a| (a..count).map(move |b| (a, b)));
        Trunks::draw(count, &pairs.map(|(a, b)| ((a, b), Some(distance(a, b)))).collect()).unwrap()
    }

    #[test]
    fn places_in_series_become_a_chain() {
        let trunks = draw(&[(0, 0), (0, 20), (1, 30), (2, 20), (3, 40)], 0);
        assert_eq!(
            [1, 2, 3, 4].map(|from| trunks.towards(from, 0, |_| true)),
            [0, 1, 2, 3].map(Some)
        );
    }

    #[test]
    fn spokes_that_are_cut_from_each_other_all_hang_on_their_hub() {
        let spoke = Distance { error: None, time: Duration::from_millis(80), routers: 0 };
        let pairs =
            (0..12).flat_map(|a| (a + 1..12).map(move |b| ((a, b), (a == 0).then_some(spoke))));
        let home = ((0, 0), Some(Distance { error: None, time: Duration::ZERO, routers: 0 }));
        assert_eq!(Trunks::draw(12, &pairs.chain([home]).collect()).unwrap().0, [0; 12]);
    }

    #[test]
    fn a_round_goes_through_each_branch_before_the_next() {
        assert_eq!(Trunks(vec![0, 0, 0, 1, 2, 3]).round_from(3), [5, 2, 4, 0, 1]);
    }

    #[test]
    fn a_place_that_is_not_there_is_passed_by() {
        let trunks = Trunks(vec![0, 0, 1, 2, 0]);
        assert_eq!(trunks.towards(4, 3, |it| it > 1), Some(2));
        assert_eq!(trunks.towards(3, 4, |it| it == 3), None);
    }

    #[test]
    fn no_thin_uplink_of_a_star_carries_the_copies_for_all() {
        let trunks = draw(&Vec::from_iter((0..13).map(|it| (0, 20 + it))), 1);
        let degree = |place| trunks.0.iter().filter(|&&it| it == place).count();
        assert!((0..12).all(|it| degree(it) <= 3), "{:?}", trunks.0);
    }

    #[test]
    fn a_hub_that_routers_show_serves_each_spoke_itself() {
        let distance = |a: usize, b: usize| {
            let routers = if a == b { 0 } else { 1 + u8::from(a > 0) };
            Distance {
                error: None,
                time: Duration::from_millis(4 + 20 * u64::from(routers)),
                routers,
            }
        };
        let pairs = (0..9).flat_map(|a| (a..9).map(move |b| ((a, b), Some(distance(a, b)))));
        assert_eq!(Trunks::draw(9, &pairs.collect()).unwrap().0, [0; 9]);
    }

    #[test]
    fn ways_that_nobody_has_measured_do_not_all_hang_on_the_nearest_place() {
        let uplink = |it: usize| if it == 0 { 4 } else { 10 + it as u64 };
        let time = |a, b| Duration::from_millis(if a == b { 4 } else { 4 + uplink(a) + uplink(b) });
        let pairs = (0..24).flat_map(|a| {
            (a..40).map(move |b| {
                ((a, b), Some(Distance { error: None, time: time(a, b), routers: 0 }))
            })
        });
        let trunks = Trunks::draw(40, &pairs.collect()).unwrap();
        let children = |place| (0..40).filter(|&it| it != place && trunks.0[it] == place).count();
        assert!((0..40).all(|place| children(place) <= 4), "{:?}", trunks.0);
    }
}
