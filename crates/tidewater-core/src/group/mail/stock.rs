//! What this node has of one group, as an [`Inventory`].

use std::cmp::Reverse;

use rand::{RngExt, seq::IteratorRandom};

use crate::{
    codec,
    context::Context,
    files::{catalogue::Entry, vault},
    group::{common::Common, files::ranks},
    ids::PersonId,
    mail::inventory::{Inventory, Print, Stock},
    messages::archive::Shelf,
    records::{Key, Table},
    tuning,
};

/// Changes with anything that mail could carry, but for files.
pub fn state(cx: &Context, Common { keys, mail, .. }: &Common) -> Print {
    let digests = (keys.book.digest(), keys.leaves.digest(&keys.book), cx.organisation.digest());
    codec::hash("mail state", &(digests, keys.head.tag(), mail.archive.total_for(cx.me)))
}

/// Stands for the ledger, the leaves and the notices.
pub fn news(cx: &Context, Common { keys, .. }: &Common) -> Print {
    let digests = (keys.book.digest(), keys.leaves.digest(&keys.book), cx.organisation.digest());
    codec::hash("mail news", &digests)
}

/// The newest shelves, highest first.
pub fn shelves(cx: &Context, common: &Common) -> Vec<Stock> {
    let newest = cx.records.scan(&Key::of(Table::Shelf, common.id), tuning::SHELVES_LISTED);
    newest.into_iter().map(|it: Shelf| Stock::new(it.epoch, it.tally)).collect()
}

/// The files that are small enough for the mail, whole or not.
pub fn small_files(cx: &Context, common: &Common) -> impl Iterator<Item = Entry> {
    Entry::all(&cx.records, common.id).filter(|it| vault::is_small(&it.label))
}

/// Whether this node would fetch a file, if it had a link.
pub fn wants(cx: &Context, common: &Common, file: &Entry) -> bool {
    !cx.vault.is_whole(file.label.id()) && (file.is_wanted || ranks::is_welcome(cx, common, file))
}

/// This node's inventory. It is most exact where it differs from `theirs`.
pub fn inventory(
    cx: &mut Context,
    common: &Common,
    shelves: &[Stock],
    theirs: &[&Inventory],
) -> Inventory {
    let (keys, salt) = (&common.keys, cx.rng.random());
    let wanted = small_files(cx, common).filter(|it| wants(cx, common, it));
    // Always to ask for the first would let files that nobody in reach has keep out the rest.
    let wanted = Vec::from_iter(wanted.map(|it| it.label.id()));
    let files = wanted.into_iter().sample(&mut cx.rng, tuning::FILES_LISTED);
    let mut inventory = Inventory {
        state: state(cx, common),
        notices: cx.organisation.summary(),
        bookmark: keys.book.bookmark(cx.me, PersonId::default()),
        leaves: keys.leaves.summary(&keys.book, salt),
        head: keys.head.tag(),
        floor: shelves.get(tuning::SHELVES_LISTED - 1).map(|it| it.epoch),
        files,
        ..Inventory::default()
    };
    // Pages that wait for their last will have been forgotten by the time that anyone answers.
    inventory.bookmark.landmarks.retain(|&id| keys.book.has_all(&cx.records, &[id]));
    shelves.iter().for_each(|shelf| inventory.list(shelf));

    let differs = |shelf: &Stock| theirs.iter().any(|it| it.matches(shelf) == Some(false));
    let (newest, older) = shelves.split_at(shelves.len().min(tuning::SHELVES_SPELT_OUT));
    let mut older =
        Vec::from_iter(older.iter().filter(|it| it.count >= tuning::LARGE_SHELF || differs(it)));
    older.sort_by_cached_key(|it| Reverse((differs(it), it.count)));
    let mut ranges = 0;
    for shelf in newest.iter().chain(older) {
        let held = common.mail.archive.held(&cx.records, shelf.epoch);
        // The name of an epoch is as long as two ranges.
        ranges += 2 + held.iter().map(|it| it.counts.pieces()).sum::<usize>();
        inventory.spell_out(shelf.epoch, held);
        if ranges >= tuning::RANGES_SPELT_OUT {
            break;
        }
    }
    inventory
}

/// What someone is taken to have who has not said: all but about so many of the newest messages.
pub fn all_but_newest(
    cx: &Context,
    common: &Common,
    shelves: &[Stock],
    mut count: u64,
) -> Inventory {
    let mut guess = Inventory::default();
    for shelf in shelves {
        if shelf.count > count {
            let mut held = common.mail.archive.held(&cx.records, shelf.epoch);
            held.sort_by_key(|it| it.counts.count());
            // Those who have written little leave their part to the rest.
            for (to_come, run) in (1..=held.len() as u64).rev().zip(&mut held) {
                let newest = (count / to_come).min(run.counts.count() as u64);
                let last = std::mem::take(&mut run.counts).last();
                run.counts.insert_up_to(last.unwrap_or(0).saturating_sub(newest as u32));
                count -= newest;
            }
            guess.floor = Some(shelf.epoch);
            guess.spell_out(shelf.epoch, held);
            break;
        }
        count -= shelf.count;
    }
    guess
}
