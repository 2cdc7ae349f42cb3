//! When a copy of a message or a file may go.

use crate::tuning;

/// What one other person who was ever entitled to a thing has to do with it now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stake {
    /// Their device has confirmed that it has the thing on its disk, for as long as it is needed, while it had a seat. So it
    /// can't have left that to this node: one who deletes a group has no seat, and one who evicts a
    /// file begins again after each such word of its own.
    Keeps,
    /// They have a seat, or are out and still owed it, or it was handed over to them. Or their device is lost, and has no successor key yet.
    MayRead,
    /// They are out, and have it. They may read it again after a lost disk, and may be about to delete it.
    Holds,
    /// Their device is replaced, or they are out and have deleted the group, or they were only told of its handover.
    Settled,
}

/// Shows that [`may_go`] has said yes. Whatever erases a group or a whole file takes one.
#[derive(Clone, Copy)]
pub struct Permit(());

/// Whether this node may erase its copy of something:
///
/// - it has expired;
/// - or nobody may read it any more;
/// - or three other devices keep it.
///
/// What was only ever between two was never saved, and is left to the other once they have it.
pub fn may_go(is_expired: bool, others: impl IntoIterator<Item = Stake>) -> Option<Permit> {
    let others = Vec::from_iter(others);
    let count = |stake| others.iter().filter(|&&it| it == stake).count();
    (is_expired
        || count(Stake::Settled) == others.len()
        || count(Stake::Keeps) >= tuning::KEEPERS
        || matches!(others[..], [Stake::Keeps | Stake::Holds]))
    .then_some(Permit(()))
}

/// The same for several things that have not expired, and go together or not at all.
pub fn may_all_go(things: impl IntoIterator<Item = Vec<Stake>>) -> Option<Permit> {
    things.into_iter().try_fold(Permit(()), |_, others| may_go(false, others))
}

#[cfg(test)]
mod tests {
    use super::{Stake::*, *};

    #[test]
    fn a_copy_stays_while_anyone_may_read_it_and_fewer_than_three_keep_it() {
        let goes = |others: &[Stake]| may_go(false, others.iter().copied()).is_some();
        assert!(goes(&[]) && goes(&[Settled, Settled]) && goes(&[Keeps]));
        assert!(goes(&[Keeps, MayRead, Keeps, Keeps]) && may_go(true, [MayRead]).is_some());
        assert!(!goes(&[MayRead]) && !goes(&[Settled, MayRead]));
        assert!(!goes(&[Keeps, Settled]) && !goes(&[Keeps, Keeps]));
        assert!(goes(&[Holds]) && !goes(&[Holds, Settled]) && !goes(&[Holds, Keeps, Keeps]));
    }
}
