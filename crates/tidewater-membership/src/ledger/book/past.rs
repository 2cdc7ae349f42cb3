//! Fetching and serving [what came before](crate::ledger::backfill) the summary that a node began at.

use super::LedgerStore;
use crate::{
    ids::{PersonId, UpdateId},
    ledger::{
        Ledger, Offer,
        pages::{Bookmark, Gathered},
        update::SignedUpdate,
    },
    records::{Key, Records, Table},
    time::Instant,
    tuning,
};

impl LedgerStore {
    /// Whether this node lacks some of [the past](crate::ledger::backfill), and the peer may have it.
    pub fn may_get_past_of(&self, peer: PersonId) -> bool {
        self.history.origin() > 0 && self.knows(peer) && !self.backfill.is_lacking(peer)
    }

    /// Whether it lacks some, and has yet to ask many in vain.
    pub fn seeks_past(&self) -> bool {
        self.history.origin() > 0 && !self.backfill.is_fruitless()
    }

    /// Whether agreement waits for it.
    pub fn is_past_pressing(&self) -> bool {
        self.backfill.is_pressing
    }

    /// This peer has no more of it.
    pub fn on_no_past(&mut self, now: Instant, peer: PersonId) {
        self.backfill.on_lacking(now, peer);
    }

    /// What to ask this peer for, to have the next page of it.
    pub fn past_bookmark(&self, peer: PersonId) -> Bookmark {
        let landmarks = vec![self.history.origin_id()];
        let depths = self.is_past_pressing().then(|| (self.origin(), self.depth()));
        Bookmark { landmarks, depths, ..self.backfill.gathering.bookmark(&self.ledger, peer) }
    }

    /// The answer to such a request, if this node has anything earlier.
    pub fn serve_past(&self, records: &Records, bookmark: &Bookmark) -> Option<Offer> {
        self.history.past_page((records, &self.ledger), bookmark, tuning::PAGE_BYTES)
    }

    /// The answer to one whose origin this node has dropped, unless there is no time to look for it.
    pub fn serve_dropped(
        &mut self,
        records: &Records,
        now: Instant,
        (me, peer): (PersonId, PersonId),
        bookmark: &Bookmark,
    ) -> Option<Option<Offer>> {
        let account = self.account(me, peer);
        if !bookmark.landmarks.first().is_some_and(|&id| records.has(&self.dropped_key(id))) {
            return Some(None);
        }
        (self.work.owed(now, account) < tuning::WORK_RATION.at_once / 2).then_some(())?;
        self.metered(now, account, |book| {
            // An earlier release kept only the key.
            let dropped = |id| records.get(&book.dropped_key(id));
            book.history.dropped_page((records, book), bookmark, dropped, tuning::LEDGER_PAGE_BYTES)
        })
    }

    /// Takes in such a page. After the last of a stretch it keeps that on disk, or else gives up on
    /// the peer.
    pub fn gather_past(
        &mut self,
        records: &mut Records,
        now: Instant,
        (me, peer): (PersonId, PersonId),
        page: &Offer,
        room: u64,
    ) -> Gathered {
        // A page that answers an earlier request is of a stretch that is here by now.
        let is_stale = page.start.as_ref().is_none_or(|it| self.has_all(records, &[it.root]));
        // Half of the ration is left for the peer's new updates, on which agreement waits.
        let account = self.account(me, peer);
        if is_stale || self.work.owed(now, account) >= tuning::WORK_RATION.at_once / 2 {
            return Gathered::Astray;
        }
        self.count_signatures(page);
        let gathered = self.backfill.gathering.add(&|_| false, now, (peer, page), room);
        if let Gathered::Offer(offer) = &gathered {
            let taken = self.metered(now, account, |book| book.take_past(records, me, offer));
            if taken.flatten().is_none() {
                self.backfill.on_lacking(now, peer);
            }
        }
        gathered
    }

    /// The depth of the first update on the disk.
    pub fn origin(&self) -> u32 {
        self.history.origin()
    }

    /// See [`History::stretch`].
    pub fn stretch(&self, records: &Records, depth: u32) -> Option<Ledger> {
        self.history.stretch(records, &self.ledger, depth)
    }

    /// Keeps a stretch of the past. All of it leads up to the origin, and so has been taken by whoever
    /// signed that. It is therefore spared the costliest checks.
    fn take_past(&mut self, records: &mut Records, me: PersonId, offer: &Offer) -> Option<()> {
        (offer.heads == [self.history.origin_id()]).then_some(())?;
        let mut theirs = self.beginning_of(offer.start.as_ref()?, offer)?;
        let offered: Vec<_> = offer.updates.iter().map(|update| (update.id(), update)).collect();
        let (meter, limit) = (self.graph().meter.clone(), theirs.limit_for(&offered));
        theirs.restore(offered.into_iter().take_while(|_| meter.read() < limit));
        self.extend_back(records, me, &theirs)
    }

    /// See [`History::extend_back`]. Stretches are as short as their bootstrap peer likes, and each leaves a
    /// mark, so those are thinned at once.
    pub(super) fn extend_back(
        &mut self,
        records: &mut Records,
        me: PersonId,
        theirs: &Ledger,
    ) -> Option<()> {
        if self.history.extend_back(records, theirs)? {
            tracing::debug!("the past shows that some members are unfounded");
            self.replace(self.history.read_ledger(records)?);
        }
        if theirs.seats().get(me).is_some() {
            self.people.keep_names(records, &self.ledger, theirs);
        }
        self.history.follow(records, &self.ledger);
        self.backfill.on_stretch();
        self.recut.is_anyones = true;
        self.end_linked_questions(records);
        self.note_past_holds(records, theirs);
        self.check_own(records);
        Some(())
    }

    /// A node that starts over can't tell which of its updates led up to the summary. This strikes out those
    /// that the past has since shown not to have, and has the group told of the removals among them.
    pub(super) fn check_own(&mut self, records: &mut Records) {
        let is_lacking =
            |it: &(&UpdateId, &u32)| *it.1 >= self.origin() && !self.has_all(records, &[*it.0]);
        let fallen = Vec::from_iter(self.aside.own.iter().filter(is_lacking).map(|it| *it.0));
        if fallen.is_empty() {
            return;
        }
        self.aside.own.retain(|id, _| fallen.binary_search(id).is_err());
        records.put(&Key::of(Table::Aside, self.group), &self.aside);
        self.has_shrunk = true;
        let dropped = fallen.iter().filter_map(|&id| records.get(&self.dropped_key(id)));
        let is_open = |it: &SignedUpdate| it.ends().is_some_and(|it| self.is_in_question(it.0));
        let removals = Vec::from_iter(dropped.filter(is_open));
        self.unrecalled.on_dropped(records, &self.ledger, removals.iter());
    }
}
