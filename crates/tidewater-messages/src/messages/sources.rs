//! What a node passes on to joiners names its [`Source`], and counts only as that would.
//!
//! The node may not have heard that the source's author is a thief. So each reader holds the source against its own
//! ledger, at each look. Nothing has to be taken back, and all who have the same ledger agree.

use super::{archive, twins::Place};
use crate::{
    api::Source,
    ids::{GroupId, PersonId},
    ledger::{
        book::LedgerStore,
        update::{Cause, SignedUpdate},
    },
    records::Records,
};

/// The source that names a message in the archive, which came at this time.
pub(super) fn of(
    records: &Records,
    group: GroupId,
    (sender, place): (PersonId, Place),
    had_at_unix_s: u64,
) -> Option<Source> {
    let generation = archive::first_to_come(records, group, place, None)?.envelope.generation;
    Some(Source { seat: (sender, generation), number: Some(place.2), had_at_unix_s })
}

/// Whether a thief may have written it. As with an [extent](crate::ledger::cuts::Extent), a member's word that it had the
/// message is outweighed by a removal for cause with an earlier date.
///
/// The cut alone can't decide, since a new shift that removes the old one has seen none of its messages.
pub fn has_fallen(records: &Records, book: &LedgerStore, source: &Source) -> bool {
    let Source { seat: (author, generation), number, had_at_unix_s } = *source;
    let Some(number) = number else {
        return book.is_distrusted(author) && !is_before_theft(records, book, source);
    };
    // A remover who is distrusted later clears no thief. Only a thief's victim who is back is spared.
    let outweighs = |it: SignedUpdate| {
        it.is_for_cause()
            && it.trusts_until().is_some_and(|until| until <= had_at_unix_s)
            && !(book.is_distrusted(it.author) && book.seats().clears(author))
    };
    let cut = book.cut_of(records, author, generation);
    cut.is_void
        || !cut.covers(number) && book.all_removals(records, author, generation).any(outweighs)
}

/// Whether some hearsay is from a seat that nobody has reported, and a member had it before any later one was lost.
fn is_before_theft(records: &Records, book: &LedgerStore, source: &Source) -> bool {
    let (author, ended) = source.seat;
    let latest = book.seats().get(author).map_or(0, |it| it.generation);
    let verdicts = (ended..=latest).flat_map(|generation| {
        let thefts = book.all_removals(records, author, generation).filter(|it| it.is_for_cause());
        thefts.map(move |it| generation > ended && it.trusts_until() > Some(source.had_at_unix_s))
    });
    verdicts.min() == Some(true)
}

/// Whether a marked message is worth as much as hearsay. Nobody can vouch for what a leaver brings along with the leave.
/// Of someone who was removed only copies are heard, which pass on what had counted, and nothing of anyone who is distrusted.
pub(super) fn is_heard(
    records: &Records,
    book: &LedgerStore,
    (sender, generation): (PersonId, u32),
    is_copy: bool,
) -> bool {
    let allows = |it: SignedUpdate| {
        is_copy && !it.cause().is_some_and(Cause::is_grave) || it.author == sender
    };
    let mut removals = book.all_removals(records, sender, generation).peekable();
    removals.peek().is_some() && removals.all(allows) && !book.is_distrusted(sender)
}

/// Whether the ledger says that it counts.
pub fn is_covered(records: &Records, book: &LedgerStore, source: &Source) -> bool {
    let (author, generation) = source.seat;
    source.number.is_some_and(|it| book.cut_of(records, author, generation).covers(it))
}
