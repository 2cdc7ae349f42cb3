//! The winner rule.

use super::header::EpochTag;
use crate::tuning;

/// No honest group makes this many commits while one of its members is away.
const ABSURD_LEAD: u64 = 1 << 32;

/// What a commit is weighed by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scale {
    /// Whether its author is not its parent's, so that a member who is alone gains only once.
    Authors,
    /// The share of its neighbours that its author could reach, which stands for its side's size.
    Reach,
}

/// What a commit adds to its parent's weight. `reached` of its author's `neighbours` answer.
pub fn gain(scale: Scale, is_new_author: bool, reached: usize, neighbours: usize) -> u8 {
    match scale {
        Scale::Authors => is_new_author.into(),
        Scale::Reach => (usize::from(tuning::FULL_GAIN) * reached / neighbours.max(1)) as u8,
    }
}

/// Whether a member in `mine` moves to `theirs`: the heavier wins, then the higher, then the
/// greater hash.
///
/// It is a maximum, so the order of arrival can't matter, two heads compare without their
/// branches, and a late commit overturns only a branch that is no heavier than its own.
///
/// A weight or height can't be checked from afar, so one that is absurdly far ahead loses instead. Otherwise
/// a single lie could take the group to the last height there is.
pub fn beats(theirs: EpochTag, mine: Option<EpochTag>) -> bool {
    match mine {
        None => true,
        Some(mine) if mine.height.abs_diff(theirs.height) >= ABSURD_LEAD => {
            theirs.height < mine.height
        }
        Some(mine) if mine.weight.abs_diff(theirs.weight) >= ABSURD_LEAD => theirs < mine,
        Some(mine) => theirs > mine,
    }
}

/// The head to move to, among those that standing members are in.
pub fn winner(mine: Option<EpochTag>, heads: impl Iterator<Item = EpochTag>) -> Option<EpochTag> {
    let better = heads.filter(|&head| beats(head, mine));
    better.reduce(|best, head| if beats(head, Some(best)) { head } else { best })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::epochs::header::HEIGHT_LIMIT;

    fn tag(height: u64, hash: u8) -> EpochTag {
        EpochTag { weight: 0, height, hash: [hash; 12] }
    }

    #[test]
    fn height_counts_before_hash() {
        let heads = [tag(4, 9), tag(5, 1), tag(5, 2), tag(3, 200)];
        assert_eq!(winner(Some(tag(4, 0)), heads.into_iter()), Some(tag(5, 2)));
        assert_eq!(winner(Some(tag(5, 2)), heads.into_iter().rev()), None);
    }

    #[test]
    fn weight_counts_before_height() {
        assert!(beats(EpochTag { weight: 1, ..tag(1, 0) }, Some(tag(40, 9))));
    }

    #[test]
    fn a_member_who_is_alone_gains_nothing_by_committing_again() {
        assert_eq!([Scale::Authors, Scale::Reach].map(|scale| gain(scale, false, 0, 30)), [0, 0]);
    }

    #[test]
    fn an_absurd_height_loses_both_ways() {
        assert!(!beats(tag(HEIGHT_LIMIT - 1, 0), Some(tag(7, 0))));
        assert!(beats(tag(7, 0), Some(tag(HEIGHT_LIMIT - 1, 0))));
    }
}
