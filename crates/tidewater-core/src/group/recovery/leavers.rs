//! The former members who may be the only holders of what a lost life has written.
//!
//! A [doubt](super::doubt) waits for those who may know of a removal, which one who has left does not.
//! But all the readers of a message may have been away, or have left since. So a node in doubt also asks
//! those others whose seats ended after the last message of its own that is back, which names all before it.
//!
//! A saved message has two holders. So one who is silent is given up like a member after a plain
//! restart, and only two or more need the user's word.

use std::{collections::BTreeMap, time::Duration};

use super::listening::Listening;
use crate::{
    context::Context,
    epochs::Keys,
    group::common::Common,
    ids::{PersonId, UpdateId},
    ledger::{Ledger, LedgerDigest, book::LedgerStore, seats::Seat},
    seam::GroupView,
    sync::Topic,
    tuning,
};

/// Who they are in one group.
#[derive(Default)]
pub struct Leavers {
    all: Vec<PersonId>,
    lacks_past: bool,
    /// By what that was worked out: the ledger, where its past began, and the *bounds*. Those are the
    /// updates that this node's last messages were sealed after, and its first join.
    basis: Option<(LedgerDigest, u32, Vec<Vec<UpdateId>>)>,
}

impl Leavers {
    pub fn has(&self, person: PersonId) -> bool {
        self.all.contains(&person)
    }

    /// Those who have yet to answer, and for whom the doubt does not wait anyway.
    pub fn unheard(&mut self, cx: &mut Context, common: &mut Common) -> Vec<PersonId> {
        self.follow(cx, common);
        let Some(doubt) = &common.doubt else { return Vec::new() };
        let is_unheard = |it: &PersonId| {
            !(common.sync.returns.has_answered(*it)
                || doubt.awaits(*it)
                || doubt.passed_over().contains(it)
                || cx.organisation.is_revoked(*it))
        };
        self.all.iter().copied().filter(is_unheard).collect()
    }

    /// Whether the listening has to go on for them, or for the past, since a summary may hide some.
    pub fn are_awaited(
        &self,
        cx: &Context,
        mesh: &impl GroupView,
        listening: &Listening,
        patience: Duration,
        is_gone: impl Fn(PersonId) -> bool,
    ) -> bool {
        let is_searching = self.lacks_past && mesh.is_fetching(cx.view(), &[Topic::Past]);
        match listening.leavers[..] {
            [] if !is_searching => false,
            [one] if !is_searching && is_gone(one) => listening.waited() < patience,
            [] | [_] => listening.waited() < tuning::LISTEN_LIMITS.1,
            _ => true,
        }
    }

    fn follow(&mut self, cx: &mut Context, Common { keys, mail, doubt, .. }: &mut Common) {
        let Keys { book, keyring, .. } = keys;
        let Some(doubt) = doubt.as_ref().filter(|it| it.is_real() && book.seats().stands(cx.me))
        else {
            return *self = Leavers::default();
        };
        let heads_of = |end| {
            let (epoch, ..) = mail.inbox.place_of_end(&cx.records, cx.me, end)?;
            Some(keyring.get(&cx.records, cx.now, epoch)?.epoch.header.ledger.clone())
        };
        let ends = mail.inbox.latest_ends(&cx.records, cx.me);
        let mut bounds = Vec::from_iter(ends.into_iter().filter_map(heads_of));
        let first_seat = book.seats().get(cx.me).filter(|seat| seat.generation == 0);
        bounds.extend(first_seat.map(|seat| vec![seat.join]));
        let basis = (book.digest(), if self.lacks_past { book.origin() } else { 0 }, bounds);
        if self.basis.as_ref() == Some(&basis) {
            return;
        }

        let mut seats = Vec::from_iter(doubt.lately_ended(book));
        keep_later(&mut seats, book, &basis.2);
        self.lacks_past = doubt.is_fetched() && search(cx, book, &basis.2, &mut seats).is_none();
        let all = seats.into_iter().map(|(person, _)| person);
        self.all = all.filter(|&it| !book.is_revoked(it)).collect();
        self.basis = Some(basis);
    }
}

/// Drops the seats that a ledger shows to have ended before one of the bounds.
fn keep_later(seats: &mut Vec<(PersonId, u32)>, ledger: &Ledger, bounds: &[Vec<UpdateId>]) {
    for heads in bounds {
        let has_ended = ledger.ended_by(heads);
        seats.retain(|&seat| !has_ended(seat));
    }
}

/// Adds those of the last few stretches before the summary. Gives nothing if one has yet to come.
fn search(
    cx: &mut Context,
    book: &mut LedgerStore,
    bounds: &[Vec<UpdateId>],
    seats: &mut Vec<(PersonId, u32)>,
) -> Option<()> {
    let depth_before = |ledger: &Ledger| {
        let is_bounded = bounds.iter().any(|heads| ledger.holds_all(heads));
        if is_bounded || ledger.seats().summarised() == 0 { 0 } else { ledger.first_depth() }
    };
    let mut depth = depth_before(book);
    for _ in 0..tuning::LEAVERS_STRETCHES {
        if depth == 0 || seats.len() >= tuning::FORMERS_REMEMBERED {
            break;
        }
        let stretch = book.stretch(&cx.records, depth)?;
        // Anyone else who came into memory would pass for a witness.
        let is_leaver = |&(person, seat): &(PersonId, Seat)| {
            let mut removals = stretch.removals(person, seat.generation);
            !book.people().contains_key(&person)
                && book.seats().get(person).is_some_and(|it| it.generation == seat.generation)
                && removals.any(|it| it.author == person || it.shows_all_of(cx.me))
        };
        let mut found = BTreeMap::from_iter(stretch.seats().all().filter(is_leaver));
        let mut new = Vec::from_iter(found.iter().map(|(&person, it)| (person, it.generation)));
        keep_later(&mut new, &stretch, bounds);
        new.truncate(tuning::FORMERS_REMEMBERED - seats.len());
        found.retain(|&person, seat| new.contains(&(person, seat.generation)));
        if !found.is_empty() {
            book.unearth(&mut cx.records, &stretch, &found);
        }
        keep_later(seats, &stretch, bounds);
        seats.extend(new);
        depth = depth_before(&stretch);
    }
    Some(())
}
