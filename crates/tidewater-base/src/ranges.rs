//! A set of numbers that mostly come in runs.

use serde::{Deserialize, Serialize};

/// Disjoint inclusive ranges, in ascending order.
///
/// One that a peer sent may be in any order. That makes its answers wrong, which only hurts that
/// peer, and never makes it panic.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ranges(Vec<(u32, u32)>);

impl Ranges {
    /// `n` and all below it.
    pub fn up_to(n: u32) -> Ranges {
        Ranges(vec![(0, n)])
    }

    /// Whether `n` is in the set.
    pub fn contains(&self, n: u32) -> bool {
        self.range_of(n).is_some()
    }

    /// How many numbers it has.
    pub fn count(&self) -> usize {
        let size =
            |&(first, last): &(u32, u32)| (last.saturating_sub(first) as usize).saturating_add(1);
        self.0.iter().map(size).fold(0, usize::saturating_add)
    }

    /// The highest number in the set.
    pub fn last(&self) -> Option<u32> {
        self.0.last().map(|&(_, last)| last)
    }

    /// How many unbroken ranges it has.
    pub fn pieces(&self) -> usize {
        self.0.len()
    }

    /// Drops all but the lowest `pieces` ranges.
    pub fn truncate(&mut self, pieces: usize) {
        self.0.truncate(pieces);
    }

    /// Adds `n`, and says whether it was new.
    pub fn insert(&mut self, n: u32) -> bool {
        if self.contains(n) {
            return false;
        }
        let at = self.0.partition_point(|&(_, last)| last < n);
        let joins_left = at > 0 && self.0[at - 1].1 + 1 == n;
        let joins_right = self.0.get(at).is_some_and(|&(first, _)| first - 1 == n);
        match (joins_left, joins_right) {
            (true, true) => self.0[at - 1].1 = self.0.remove(at).1,
            (true, false) => self.0[at - 1].1 = n,
            (false, true) => self.0[at].0 = n,
            (false, false) => self.0.insert(at, (n, n)),
        }
        true
    }

    /// Adds `n` and all below it.
    pub fn insert_up_to(&mut self, n: u32) {
        let joined = self.0.partition_point(|&(first, _)| first <= n.saturating_add(1));
        let last = self.0.drain(..joined).fold(n, |last, range| last.max(range.1));
        self.0.insert(0, (0, last));
    }

    /// Takes `n` out.
    pub fn remove(&mut self, n: u32) {
        *self = self.minus(&Ranges(vec![(n, n)]));
    }

    /// The numbers that are in either set. It is in order even if they are not.
    pub fn union(&self, other: &Ranges) -> Ranges {
        let mut all =
            Vec::from_iter(self.0.iter().chain(&other.0).copied().filter(|it| it.0 <= it.1));
        all.sort_unstable();
        all.dedup_by(|next, kept| {
            let touches = next.0 <= kept.1.saturating_add(1);
            kept.1 = if touches { kept.1.max(next.1) } else { kept.1 };
            touches
        });
        Ranges(all)
    }

    /// The numbers that are in this set and not in `other`.
    pub fn minus(&self, other: &Ranges) -> Ranges {
        let mut rest = Vec::new();
        for &(first, last) in &self.0 {
            let holes = &other.0[other.0.partition_point(|it| it.1 < first)..];
            let mut from = Some(first);
            for &(start, end) in holes.iter().take_while(|it| it.0 <= last) {
                rest.extend(from.filter(|&it| it < start).map(|it| (it, start - 1)));
                from = end.checked_add(1);
            }
            rest.extend(from.filter(|&it| it <= last).map(|it| (it, last)));
        }
        Ranges(rest)
    }

    /// The numbers that are in this set and not in `other`, in ascending order.
    pub fn without<'a>(&'a self, other: &'a Ranges) -> impl Iterator<Item = u32> + 'a {
        self.0.iter().flat_map(move |&(first, last)| {
            let skip = move |mut n: u32| {
                while let Some((_, end)) = other.range_of(n) {
                    n = end.checked_add(1)?;
                }
                (n <= last).then_some(n)
            };
            std::iter::successors(skip(first), move |n| skip(n.checked_add(1)?))
        })
    }

    fn range_of(&self, n: u32) -> Option<(u32, u32)> {
        let at = self.0.partition_point(|&(_, last)| last < n);
        self.0.get(at).copied().filter(|&(first, last)| (first..=last).contains(&n))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(numbers: &[u32]) -> Ranges {
        let mut ranges = Ranges::default();
        numbers.iter().for_each(|&n| assert!(ranges.insert(n)));
        ranges
    }

    #[test]
    fn the_count_of_all_numbers_does_not_wrap_in_32_bits() {
        assert!(Ranges(vec![(0, u32::MAX)]).count() >= u32::MAX as usize);
    }

    #[test]
    fn neighbours_merge_in_any_order() {
        assert_eq!(set(&[5, 1, 3, 2, 4, 0, 9, u32::MAX]).0, [(0, 5), (9, 9), (u32::MAX, u32::MAX)]);
    }

    #[test]
    fn all_below_a_number_merge_with_their_neighbour() {
        let mut ranges = set(&[2, 5, 6, 9]);
        ranges.insert_up_to(4);
        assert_eq!(ranges.0, [(0, 6), (9, 9)]);
    }

    #[test]
    fn unions_and_differences_are_those_of_the_sets() {
        let numbers = [0, 1, 2, 3, 5, u32::MAX - 1, u32::MAX];
        let of = |bits: u32| {
            set(&Vec::from_iter((0..7).filter(|at| bits >> at & 1 == 1).map(|at| numbers[at])))
        };
        for (a, b) in (0..128).flat_map(|a| (0..128).map(move |b| (a, b))) {
            assert_eq!((of(a).union(&of(b)), of(a).minus(&of(b))), (of(a | b), of(a & !b)));
        }
        assert_eq!(Ranges(vec![(7, 9), (4, 2), (0, 8)]).union(&Ranges::default()).0, [(0, 9)]);
    }

    #[test]
    fn a_difference_skips_what_the_other_has() {
        let (mine, theirs) = (set(&[1, 2, 3, 4, 8, u32::MAX]), set(&[2, 3, 7, u32::MAX]));
        assert_eq!(mine.without(&theirs).collect::<Vec<_>>(), [1, 4, 8]);
    }
}
