//! The winner rule.

use super::header::EpochTag;

/// No honest group makes this many commits while one of its members is away.
pub(super) const ABSURD_LEAD: u64 = 1 << 32;

/// Whether a member in `mine` moves to `theirs`: the higher wins, and of two at one height, the
/// greater hash.
///
/// It is a maximum, so the order of arrival can't matter, two heads compare without their
/// branches, and a late commit overturns only a branch that is no longer than its own.
///
/// A height can't be checked from afar, so one that is absurdly far ahead loses instead. Otherwise
/// a single lie could take the group to the last height there is.
pub fn beats(theirs: EpochTag, mine: Option<EpochTag>) -> bool {
    match mine {
        None => true,
        Some(mine) if mine.height.abs_diff(theirs.height) >= ABSURD_LEAD => theirs < mine,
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
        EpochTag { height, hash: [hash; 20] }
    }

    #[test]
    fn height_counts_before_hash() {
        let heads = [tag(4, 9), tag(5, 1), tag(5, 2), tag(3, 200)];
        assert_eq!(winner(Some(tag(4, 0)), heads.into_iter()), Some(tag(5, 2)));
        assert_eq!(winner(Some(tag(5, 2)), heads.into_iter().rev()), None);
    }

    #[test]
    fn an_absurd_height_loses_both_ways() {
        assert!(!beats(tag(HEIGHT_LIMIT - 1, 0), Some(tag(7, 0))));
        assert!(beats(tag(7, 0), Some(tag(HEIGHT_LIMIT - 1, 0))));
    }
}
