//! Gathering a peer's pages, and bringing into memory what it takes to judge them.

use std::collections::BTreeSet;

use super::{Aside, LedgerStore, Linked};
use crate::{
    ids::{PersonId, UpdateId},
    ledger::{
        Ledger, Offer,
        pages::{Bookmark, Gathered, Gathering, Start},
        seats::{Outcome, cleared::Roots},
        summary::Summary,
        update::{Action, SignedUpdate, Terms, Update},
    },
    records::{Key, Records, Table},
    time::Instant,
    tuning,
};

impl LedgerStore {
    /// What to ask this peer for, to have the next page of its ledger.
    pub fn bookmark(&self, me: PersonId, peer: PersonId) -> Bookmark {
        let mut bookmark = self.gathering.bookmark(&self.ledger, peer);
        self.history.describe(&self.ledger, &mut bookmark);
        let is_out = !self.seats().stands(me);
        let is_sample = !is_out
            && !self.has_heard_all
            && !self.seats().stands(peer)
            && bookmark.resume.is_none();
        Bookmark { is_out, is_sample: is_sample && bookmark.start.is_none(), ..bookmark }
    }

    /// An update in a page that has been gathered, which goes on from this ledger and is a member's.
    pub fn members_news_in(&self, records: &Records, page: &Offer) -> Option<UpdateId> {
        page.start.as_ref().is_none_or(|it| self.has_all(records, &[it.root])).then_some(())?;
        let by_members =
            page.updates.iter().filter(|it| self.seats().stands_under(it.author, it.under));
        by_members.map(|it| it.id()).rfind(|&id| !self.has_all(records, &[id]))
    }

    /// The answer to such a request, under the join `seat`.
    pub fn serve(
        &self,
        records: &Records,
        request: (PersonId, &Bookmark),
        seat: Option<UpdateId>,
        bytes: usize,
    ) -> Offer {
        self.history.page((records, &self.ledger), request, seat, bytes)
    }

    /// Takes in a page that was asked for, and keeps it if it weighs no more than `room` with the
    /// rest. An offer that comes of it is for [`LedgerStore::link`].
    pub fn gather(
        &mut self,
        records: &Records,
        now: Instant,
        me: PersonId,
        (peer, page): (PersonId, &Offer),
        room: u64,
    ) -> Gathered {
        let account = self.account(me, peer);
        if self.is_overworked(now, account) {
            return Gathered::Astray;
        }
        self.count_signatures(page);
        let held = self.history.holdings(records, &self.ledger);
        let gathered = self.gathering.add(&held, now, (peer, page), room);
        // A short page can name much that others have sent, all of which is then read again.
        if let Gathered::Offer(offer) = &gathered {
            self.work.charge(now, account, offer.updates.iter().map(|it| it.weight()).sum());
        }
        gathered
    }

    /// Brings into memory all that it takes to judge an offer, if the ledger then weighs at `most` so much.
    pub fn link(
        &mut self,
        records: &mut Records,
        now: Instant,
        (me, peer): (PersonId, PersonId),
        offer: Offer,
        most: u64,
    ) -> Linked {
        if offer.start.is_none() && self.base().is_none() {
            return Linked::Offer(offer);
        }
        self.unfolded_for = None;
        let (account, had) = (self.account(me, peer), self.len());
        let link = |book: &mut LedgerStore| book.link_now(records, (me, peer), offer, most);
        let linked = self.metered(now, account, link).flatten().unwrap_or(Linked::PutOff);
        self.unfolded_for = (self.len() > had).then_some((now, account));
        linked
    }

    /// Forgets what came before a summary that at least `period` updates have followed, and says whether
    /// there was anything.
    ///
    /// It waits for the chores, and for a while if this member may have to [give way](Self::give_way).
    pub fn fold(&mut self, records: &mut Records, me: PersonId, period: usize) -> bool {
        self.unfolded_for = None;
        let is_sure = self.checked == Some(self.digest())
            && (!self.doubts_own_word || self.len() > tuning::HISTORY_HANDED_ON as usize);
        let tail = if self.weight() < tuning::FULL_LEDGER / 2 { period } else { 0 };
        let may_fold = is_sure || !self.seats().stands(me);
        let folded = may_fold.then(|| self.history.fold(records, &self.ledger, tail)).flatten();
        let Some(old) = folded.map(|folded| self.replace(folded)) else { return false };
        self.people.on_folded(records, me, &old, &self.ledger);
        self.outlast(records, me, &old);
        true
    }

    /// The removals that a ledger which is apart from this one lacks, drafted anew to follow it; or
    /// None while it is too soon, since someone who has what lies between may yet unite the two.
    ///
    /// No summary's word will do here either: it takes a removal that one of their members signed.
    pub fn repeats(
        &mut self,
        records: &Records,
        now: Instant,
        me: PersonId,
        theirs: &Ledger,
    ) -> Option<Vec<Update>> {
        let repeat = |(person, generation, join): (PersonId, u32, UpdateId)| {
            self.seats().has_ended(person, generation).then_some(())?;
            let mut removals = self.all_removals(records, person, generation);
            let removal = removals.find(|it| theirs.seats().stands_under(it.author, it.under))?;
            (!theirs.holds(removal.id())).then_some(())?;
            let Action::Remove { seen, loss, terms, .. } = removal.action.clone() else {
                return None;
            };
            let (requests, terms) = (Vec::new(), Terms { is_repeat: true, ..terms });
            let action = Action::Remove { person, generation, seen, requests, loss, terms };
            // Like the removal itself, it has seen none of the joins that they have made there.
            let after = vec![if theirs.holds(join) { join } else { theirs.graph().entries[0].id }];
            let update = Update { after, ..theirs.draft(me, action)? };
            let past = || theirs.graph().past_of(&Vec::from_iter(update.predecessors()));
            let is_new = !theirs.holds(update.id());
            (is_new && theirs.permits(&update) && theirs.permitted(&update, past)).then_some(update)
        };
        // A seat that has ended there too may have left guests whom this removal had not seen.
        let is_unseen = |id, guest| {
            theirs.seats().stands_under(guest, Some(id))
                && self.seats().outcome(guest, id) == Outcome::Void
                && !self.has_all(records, &[id])
        };
        let joins =
            theirs.listed().filter(|(id, it)| it.concerns().any(|guest| is_unseen(*id, guest)));
        let inviters = joins.filter_map(|(_, it)| Some((it.author, it.under?)));
        let standing = theirs.seats().held().map(|(person, held)| (person, held.join));
        let seat =
            |(person, join)| Some((person, theirs.seats().generation_by(person, join)?, join));
        let seats: BTreeSet<_> = standing.chain(inviters).filter_map(seat).collect();
        // A repeat overturns the joins that it has not seen. If it followed an update from before this
        // node's origin, those could be joins that the removal itself had seen.
        let is_older = theirs.graph().entries[0].depth < self.history.origin();
        let seats = seats.into_iter().filter(|_| !is_older);
        let mut repeats: Vec<_> = seats.filter_map(repeat).take(tuning::MOST_UNTOLD).collect();
        repeats.sort_by_key(|update| update.removes(me));
        if repeats.is_empty() {
            return Some(repeats);
        }
        let span = self.apart_span.filter(|&(_, last)| now - last < tuning::LEDGER_PAGE_WAIT);
        let (since, _) = *self.apart_span.insert((span.map_or(now, |(since, _)| since), now));
        (now - since >= tuning::REFUSAL_WAIT).then_some(repeats)
    }

    /// Whether a ledger that is apart from this one may be nothing but its past.
    pub fn may_follow(&self, theirs: &Ledger) -> bool {
        theirs.depth() < self.history.origin()
    }

    /// The fetches that are under way.
    pub fn gathering(&self) -> &Gathering {
        &self.gathering
    }

    /// About how many bytes their pages take up, and those of the past.
    pub fn gathered_weight(&self) -> u64 {
        self.gathering.weight() + self.backfill.gathering.weight()
    }

    fn link_now(
        &mut self,
        records: &mut Records,
        (me, peer): (PersonId, PersonId),
        mut offer: Offer,
        most: u64,
    ) -> Option<Linked> {
        if let Some(start) = offer.start.take() {
            let root = offer.updates.first()?;
            let is_linked = self.has_all(records, &[start.root])
                || self.has_all(records, &root.after) && self.is_empty() == root.after.is_empty();
            if !is_linked {
                let theirs = self.ledger_from(&start, &offer)?;
                if self.extend_back(records, me, &theirs).is_none() {
                    tracing::debug!(?peer, root = ?start.root, "a ledger is apart");
                    self.backfill.is_pressing |= offer.seat.is_some() || self.seats().stands(peer);
                    return Some(Linked::Apart(offer, Box::new(theirs)));
                }
            }
        }
        let is_new = |it: &&SignedUpdate| !self.has_all(records, &[it.id()]);
        let new: Vec<_> = offer.updates.iter().filter(is_new).cloned().collect();
        // What no member is behind will be refused, and is read only to learn who else there is.
        let is_by_member = |it: &SignedUpdate| self.hears(it.author);
        let invites_me = |it: &SignedUpdate| it.concerns().any(|it| it == me) && !it.removes(me);
        let is_backed = peer != me && self.hears(peer)
            || new.iter().any(is_by_member)
            || !self.seats().stands(me) && new.iter().any(invites_me);
        let room = if is_backed { most } else { most.min(tuning::UNFOLDED_FOR_OUTSIDERS) };
        // A ledger that has nothing new matters only to a node that may have to drop something.
        let may_drop = !self.seats().stands(me) || self.doubts_own_word;
        let heads = offer.heads.iter().copied().filter(|_| may_drop);
        let needed = new.iter().flat_map(|update| update.anchors()).chain(heads);
        self.unfold(records, needed, room);
        let offer = Offer { updates: new, ..offer };
        let theirs = (!is_backed).then(|| self.branch_of(records, &offer)).flatten();
        Some(match theirs {
            Some(theirs) => Linked::Refused(offer, Box::new(theirs)),
            None => Linked::Offer(offer),
        })
    }

    /// Brings into memory the past from before these updates, if the ledger then weighs at `most` so much.
    pub fn unfold(
        &mut self,
        records: &mut Records,
        ids: impl Iterator<Item = UpdateId>,
        most: u64,
    ) {
        if let Some(unfolded) = self.history.unfold(records, &self.ledger, ids, most) {
            tracing::debug!(updates = unfolded.len(), "unfolded the ledger");
            self.replace(unfolded);
            self.has_unfolded = true;
            self.people.take_in(&self.ledger);
        }
    }

    /// The ledger of an offer that branches off before the one in memory. It takes only the history
    /// round that point, however much this node's side has added since.
    fn branch_of(&self, records: &Records, offer: &Offer) -> Option<Ledger> {
        let anchors = || offer.updates.iter().flat_map(|update| update.anchors());
        anchors().any(|id| !self.holds(id) && self.has_all(records, &[id])).then_some(())?;
        // Its heads may be updates of this side, which it has taken and never built on.
        let needed = anchors().chain(offer.heads.iter().copied());
        self.history.read_around(records, &self.ledger, needed)?.theirs(offer)
    }

    /// The ledger of an offer that begins at its founding or at a summary.
    fn ledger_from(&self, start: &Start, offer: &Offer) -> Option<Ledger> {
        let mut theirs = self.beginning_of(start, offer)?;
        let offered: Vec<_> = offer.updates.iter().map(|update| (update.id(), update)).collect();
        theirs.extend(offered.iter().copied(), theirs.limit_for(&offered));
        (!theirs.is_empty()).then_some(theirs)
    }

    /// The same as far as that summary, and so empty if there is none.
    pub(super) fn beginning_of(&self, start: &Start, offer: &Offer) -> Option<Ledger> {
        let mut theirs = Ledger::of(self.group, []);
        if start.root.0 != self.group.0 {
            self.graph().meter.add(start.summary.len() * tuning::STEPS_PER_SUMMARY_BYTE);
            let summary = Summary::decode(start.summary.clone())?;
            summary.is_well_formed(self.group).then_some(())?;
            let unfounded = start.unfounded.range(..summary.seats.len() as u32).copied().collect();
            let summary = Summary { unfounded, ..summary };
            theirs = Ledger::resume(self.group, offer.updates.first()?, summary)?;
        }
        theirs.share_meter(self);
        Some(theirs)
    }

    /// Puts in the ledger's place one that says the same, and begins elsewhere.
    pub(super) fn replace(&mut self, mut ledger: Ledger) -> Ledger {
        ledger.succeed(self);
        ledger.set_rulings(self.rulings.clone());
        ledger.set_roots(Roots { summaries: self.history.trusted_marks(), ..self.roots().clone() });
        std::mem::replace(&mut self.ledger, ledger)
    }

    /// The updates of `old` have left memory without being refused. This keeps what must outlast them.
    pub(super) fn outlast(&mut self, records: &mut Records, me: PersonId, old: &Ledger) {
        let LedgerStore { ledger, aside: Aside { own, questions, unrepeated, .. }, .. } = self;
        for entry in old.graph().entries.iter().filter(|it| it.update.author == me) {
            let is_held = |guest| {
                old.seats().is_set_aside(guest, entry.id)
                    && old.seats().stands_under(me, entry.update.under)
            };
            let is_reported =
                entry.update.concerns().next().is_some_and(|it| old.counts(entry) || is_held(it));
            own.remove(&entry.id);
            own.extend((is_reported && !ledger.holds(entry.id)).then_some((entry.id, entry.depth)));
        }
        let mut oldest: Vec<_> = own.iter().map(|(&id, &depth)| (depth, id)).collect();
        oldest.sort_unstable();
        oldest.iter().rev().skip(tuning::MOST_REPORTS).for_each(|(_, id)| _ = own.remove(id));
        questions.retain(|person, generation| {
            !ledger.seats().has_ended(*person, *generation) || unrepeated.contains_key(person)
        });
        records.put(&Key::of(Table::Aside, self.group), &self.aside);
    }
}
