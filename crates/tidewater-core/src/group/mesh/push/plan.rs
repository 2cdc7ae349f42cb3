//! The planner: how an audience is cut into ranges, each of which gets one copy.
//!
//! It knows nothing of who answers, so all senders cut a group alike, and a relay serves the same
//! people each time.

use std::collections::BTreeMap;

/// Cuts an audience of roster positions, in ascending order and each with its subnet, into ranges.
///
/// Each other subnet is one range, so that one copy crosses the link to it. Those at `home` are
/// ranges of one if there are at most `width` of them, and otherwise about √n ranges. The ranges
/// come in the order in which they are best sent.
pub fn cut(home: u32, audience: impl Iterator<Item = (u32, u16)>, width: usize) -> Vec<Vec<u16>> {
    let mut places = BTreeMap::<u32, Vec<u16>>::new();
    audience.for_each(|(subnet, position)| places.entry(subnet).or_default().push(position));
    let at_home = places.remove(&home).unwrap_or_default();
    let abroad: Vec<_> = places.into_values().collect();
    let per_range =
        if abroad.len() <= width { 1 } else { abroad.len().isqrt().max(abroad.len() / width + 1) };
    let mut ranges: Vec<_> = abroad.chunks(per_range).map(<[_]>::concat).collect();
    if at_home.len() <= width {
        ranges.extend(at_home.into_iter().map(|position| vec![position]));
    } else {
        ranges.extend(taper(&at_home, at_home.len().isqrt().min(width)));
    }
    ranges
}

/// Cuts `count` ranges, of which the first is three times as long as the last. A radio sends one
/// copy after another, so the last relay starts late, and all should finish together.
fn taper(positions: &[u16], count: usize) -> impl Iterator<Item = Vec<u16>> {
    let start =
        move |range: usize| positions.len() * range * (3 * count - range) / (2 * count * count);
    (0..count).map(move |range| positions[start(range)..start(range + 1)].to_vec())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{api::MAX_MEMBERS, tuning::DIRECT_COPIES};

    fn in_places(members: u16, places: u16) -> impl Iterator<Item = (u32, u16)> {
        (0..members).map(move |position| (u32::from(position % places), position))
    }

    #[test]
    fn everyone_is_in_exactly_one_range_and_no_range_is_empty() {
        for (members, places, width) in [(1, 1, 36), (37, 1, 36), (500, 3, 4), (500, 500, 36)] {
            let ranges = cut(0, in_places(members, places), width);
            let mut all = ranges.concat();
            all.sort_unstable();
            assert!(all.into_iter().eq(0..members));
            assert!(ranges.len() <= 2 * width && ranges.iter().all(|range| !range.is_empty()));
        }
    }

    #[test]
    fn in_one_place_nobody_is_more_than_two_hops_away() {
        for members in 1..=MAX_MEMBERS as u16 {
            let ranges = cut(0, in_places(members, 1), DIRECT_COPIES);
            assert!(ranges.iter().all(|range| range.len() <= DIRECT_COPIES + 1));
        }
    }

    #[test]
    fn each_other_subnet_gets_one_copy() {
        let ranges = cut(1, in_places(300, 3), DIRECT_COPIES);
        let abroad = ranges.iter().filter(|range| range.iter().any(|position| position % 3 != 1));
        assert!(abroad.map(Vec::len).eq([100, 100]));
    }
}
