//! The planner: how an audience is cut into ranges, each of which gets one copy.
//!
//! It knows nothing of who answers, so all senders cut a group alike, and a relay serves the same
//! people each time.

use std::collections::BTreeMap;

use super::places::Place;

/// Cuts an audience of roster positions, in ascending order, into ranges.
///
/// Each other place is one range, so that one copy crosses the link to it. Those at `home` are
/// ranges of one if there are at most `width` of them, and otherwise about √n ranges. The ranges
/// come in the order in which they are best sent.
pub fn cut(
    home: Place,
    audience: impl Iterator<Item = (Place, u16)>,
    width: usize,
) -> Vec<Vec<u16>> {
    let mut places = BTreeMap::<Place, Vec<u16>>::new();
    for (place, position) in audience {
        places.entry(place.seen_from(home)).or_default().push(position);
    }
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
    use crate::{api::MAX_MEMBERS, push::places::Label, tuning::DIRECT_COPIES};

    fn place(label: u16, subnet: u16) -> Place {
        Place { label: Label(label.into()), subnet: subnet.into() }
    }

    fn in_places(members: u16, places: u16) -> impl Iterator<Item = (Place, u16)> {
        (0..members).map(move |position| (place(position % places, 0), position))
    }

    #[test]
    fn everyone_is_in_exactly_one_range_and_no_range_is_empty() {
        for (members, places, width) in [(1, 1, 36), (37, 1, 36), (500, 3, 4), (500, 500, 36)] {
            let ranges = cut(place(0, 0), in_places(members, places), width);
            let mut all = ranges.concat();
            all.sort_unstable();
            assert!(all.into_iter().eq(0..members));
            assert!(ranges.len() <= 2 * width && ranges.iter().all(|range| !range.is_empty()));
        }
    }

    #[test]
    fn in_one_place_nobody_is_more_than_two_hops_away() {
        for members in 1..=MAX_MEMBERS as u16 {
            let ranges = cut(place(0, 0), in_places(members, 1), DIRECT_COPIES);
            assert!(ranges.iter().all(|range| range.len() <= DIRECT_COPIES + 1));
        }
    }

    #[test]
    fn each_other_camp_gets_one_copy_and_so_does_each_other_subnet_of_this_one() {
        let audience = (0..120).map(|position| (place(position / 40, position / 10), position));
        let ranges = cut(place(1, 4), audience, DIRECT_COPIES);
        assert!(ranges.iter().map(Vec::len).take(6).eq([40, 10, 10, 10, 40, 1]));
    }
}
