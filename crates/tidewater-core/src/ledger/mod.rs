//! The ledger: who should be in the group.
//!
//! What people asked for is kept apart from the commits that carry it out, so a lost commit loses
//! nothing. A ledger is a set of [updates](update), closed under their predecessors, and the
//! [seats] follow from that set alone. The one thing that depends on the order of arrival is which
//! updates are *taken*: see [`Ledger::take`].
//!
//! This file and [`seats`] are pure rules. [`book`] keeps a ledger on disk.

pub(crate) mod book;
pub mod seats;
pub mod update;

use std::collections::{BTreeMap, BTreeSet};

use seats::{Outcome, Seats};
use serde::{Deserialize, Serialize};
use update::{Action, SignedUpdate, Update};

use crate::{
    codec,
    ids::{GroupId, PersonId, UpdateId},
    tuning,
};

/// Names a ledger. Two that shared one would never be compared, so it is as long as an update's ID.
pub type LedgerDigest = [u8; 20];

/// Updates that a peer passes on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    /// Well formed, and each after its predecessors.
    pub updates: Vec<SignedUpdate>,
    /// The latest updates of the ledger that they come from.
    pub heads: Vec<UpdateId>,
    /// The join that the peer speaks under, if it believes that it has a seat.
    pub seat: Option<UpdateId>,
}

impl Offer {
    /// The digest of the ledger that it comes from.
    pub fn digest(&self) -> LedgerDigest {
        digest(&self.heads)
    }
}

fn digest(heads: &[UpdateId]) -> LedgerDigest {
    codec::hash("ledger", heads)
}

#[derive(Clone, Debug)]
struct Entry {
    id: UpdateId,
    update: SignedUpdate,
    /// The length of the longest chain of predecessors.
    depth: u32,
    /// Whether every earlier entry leads up to it, as is usual. A walk into the past can end here.
    follows_all: bool,
    /// In a removal: the joins by the removed person that it had seen.
    saw: BTreeSet<UpdateId>,
    /// In a join: those for whom it skips a generation that it had not seen end.
    skips: Vec<PersonId>,
}

/// One node's ledger of one group.
#[derive(Clone, Debug)]
pub struct Ledger {
    group: GroupId,
    /// In the order taken, so each is after its predecessors.
    entries: Vec<Entry>,
    positions: BTreeMap<UpdateId, usize>,
    /// Where the joins are that each person made, so that a new entry need not read all others.
    joins_by: BTreeMap<PersonId, Vec<usize>>,
    /// Likewise each person's removals, with the generation that they end.
    removals_of: BTreeMap<PersonId, Vec<(u32, usize)>>,
    heads: BTreeSet<UpdateId>,
    digest: LedgerDigest,
    seats: Seats,
}

impl Ledger {
    /// A ledger of these updates, taken on trust.
    pub fn of<'a>(group: GroupId, updates: impl IntoIterator<Item = &'a SignedUpdate>) -> Ledger {
        let (entries, positions, joins_by, removals_of, heads, digest, seats) = Default::default();
        let mut ledger =
            Ledger { group, entries, positions, joins_by, removals_of, heads, digest, seats };
        ledger.insert_all(updates);
        ledger
    }

    /// Takes what it may of an offer that `peer` made to `me`.
    ///
    /// A member takes everything from a peer who stands. From anyone else it takes only updates
    /// whose authors stand, with their predecessors, so a removed member alone can do nothing.
    ///
    /// A node that is out has no say in what counts. It goes by the peer's ledger instead, keeping
    /// of its own only what that peer would take from it. That is how it learns which of its
    /// updates were refused, and why being invited again revives none of them. It does so for a
    /// peer who stands, or who invites it. `lost` is the last join that it stood under and lost.
    pub fn take(
        &mut self,
        (me, lost): (PersonId, Option<UpdateId>),
        peer: PersonId,
        offer: &Offer,
    ) {
        let my_join = self.seats.standing_seat(me).map(|seat| seat.join);
        let had = self.length();
        let is_trusted = self.absorb(&offer.updates, |seats| seats.stands_under(peer, offer.seat));
        if self.seats.stands_under(me, my_join) {
            return;
        }
        let Some(mut theirs) = self.theirs(offer) else { return };
        // A peer who has yet to hear that this node is out would take anything from it.
        let has_heard = !theirs.seats.stands_under(me, my_join);
        let is_shorter = theirs.length() < had;
        theirs.absorb(&self.updates().cloned().collect::<Vec<_>>(), |_| false);
        // This node has a seat in each of two ledgers, and none in both together. Those who are
        // like it would draw each other to and fro for ever, so only the longer ledger draws.
        let is_torn =
            my_join.is_some() && has_heard && theirs.seats.stands(me) && !self.seats.stands(me);
        if is_torn && is_shorter {
            let mut mine = Ledger::of(self.group, self.updates().take(had.0));
            mine.absorb(&offer.updates, |_| false);
            if mine.seats.stands_under(me, my_join) {
                *self = mine;
                return;
            }
        }
        let is_invited = !self.seats.stands(me) && self.is_invitation((me, lost), peer, &theirs);
        let is_witness = is_trusted || my_join.is_some();
        if has_heard && (is_witness || is_invited) {
            *self = theirs;
        }
    }

    /// Goes by the ledger of a peer who has a seat only there, if `me` has one in neither.
    ///
    /// This is for a node that is out and hears no member of its own ledger. Those people may all
    /// be gone, and then what became of its updates is for the other side to say. One that has
    /// left of its own accord has nothing to learn.
    pub fn cross_over(&mut self, me: PersonId, peer: PersonId, offer: &Offer) {
        let Some(mut theirs) = self.theirs(offer) else { return };
        theirs.absorb(&self.updates().cloned().collect::<Vec<_>>(), |_| false);
        let was_put_out = self.seats.get(me).is_none_or(|seat| {
            !self.seats.stands(me) && self.removals(me, seat.generation).all(|by| by.author != me)
        });
        if was_put_out && theirs.seats.stands(peer) && !theirs.seats.stands(me) {
            *self = theirs;
        }
    }

    /// The ledger that an offer comes from, if this one and the offer together have all of it.
    pub fn theirs(&self, offer: &Offer) -> Option<Ledger> {
        // Building a ledger is costly, and most offers that come here are one page of many.
        let offered: BTreeSet<_> = offer.updates.iter().map(|update| update.id()).collect();
        offer.heads.iter().all(|id| self.holds(*id) || offered.contains(id)).then_some(())?;
        let both = Ledger::of(self.group, self.updates().chain(&offer.updates));
        if offer.heads.is_empty() || !both.holds_all(&offer.heads) {
            return None;
        }
        let is_theirs = both.ancestry(offer.heads.iter().copied());
        let updates = both.updates().zip(is_theirs).filter_map(|(update, is)| is.then_some(update));
        Some(Ledger::of(self.group, updates))
    }

    /// The update by which `author` would ask for `action` now, if they have a seat.
    pub fn draft(&self, author: PersonId, action: Action) -> Option<Update> {
        let under = Some(self.seats.standing_seat(author)?.join);
        Some(Update { author, under, after: self.heads(), action })
    }

    /// Adds updates without asking whose they are: this node's own, or from a peer who stands.
    pub fn insert_all<'a>(&mut self, updates: impl IntoIterator<Item = &'a SignedUpdate>) -> bool {
        let before = self.entries.len();
        updates.into_iter().for_each(|update| self.insert(update));
        if self.entries.len() > before {
            self.seats = Seats::of(&self.entries);
            self.digest = digest(&self.heads());
        }
        self.entries.len() > before
    }

    /// Who has a seat.
    pub fn seats(&self) -> &Seats {
        &self.seats
    }

    /// Everyone who stands in the past of these heads, in order of ID, if it holds them all.
    pub fn standing_at(&self, heads: &[UpdateId]) -> Option<Vec<PersonId>> {
        self.holds_all(heads).then_some(())?;
        if self.heads.iter().all(|head| heads.contains(head)) {
            return Some(self.seats.standing().to_vec());
        }
        let past = self.updates().zip(self.ancestry(heads.iter().copied()));
        let past = Ledger::of(self.group, past.filter_map(|(update, is)| is.then_some(update)));
        Some(past.seats.standing().to_vec())
    }

    /// Equal for two ledgers exactly when they hold the same updates.
    pub fn digest(&self) -> LedgerDigest {
        self.digest
    }

    /// The updates that no other comes after.
    pub fn heads(&self) -> Vec<UpdateId> {
        self.heads.iter().copied().take(tuning::MOST_HEADS).collect()
    }

    /// Whether it holds this update.
    pub fn holds(&self, id: UpdateId) -> bool {
        self.positions.contains_key(&id)
    }

    /// Whether it holds all of these.
    pub fn holds_all(&self, ids: &[UpdateId]) -> bool {
        ids.iter().all(|&id| self.holds(id))
    }

    /// Whether someone other than its `author` has made an update after taking this one.
    pub fn is_seen_by_another(&self, id: UpdateId, author: PersonId) -> bool {
        let Some(&at) = self.positions.get(&id) else { return false };
        let later = self.entries[at..].iter().filter(|entry| entry.update.author != author);
        let later: Vec<_> = later.map(|entry| entry.id).collect();
        !later.is_empty() && self.ancestry(later.into_iter())[at]
    }

    /// Every update, each after its predecessors.
    pub fn updates(&self) -> impl Iterator<Item = &SignedUpdate> {
        self.entries.iter().map(|entry| &entry.update)
    }

    /// The removals that ended a seat.
    pub fn removals(
        &self,
        person: PersonId,
        generation: u32,
    ) -> impl Iterator<Item = &SignedUpdate> {
        self.seats.removals_of(person, generation).iter().map(|&at| &self.entries[at].update)
    }

    /// The group's name: of concurrent ones, the same at every node.
    pub fn name(&self) -> &str {
        let named = self.entries.iter().filter_map(|entry| match &entry.update.action {
            Action::Found { name, .. } | Action::Rename(name) => {
                Some((entry.depth, entry.id, name))
            }
            _ => None,
        });
        named.max().map_or("", |(_, _, name)| name)
    }

    /// The heads, and earlier updates at doubling distances. A peer who sends all that does not
    /// lead up to these sends at most about twice what is lacking.
    pub fn landmarks(&self) -> Vec<UpdateId> {
        let earlier = (1..).map_while(|power| self.entries.len().checked_sub(1 << power));
        let earlier = earlier.chain(0..self.entries.len().min(2));
        let heads = self.heads.iter().copied().take(tuning::MOST_LANDMARKS);
        heads.chain(earlier.map(|at| self.entries[at].id)).collect()
    }

    /// The updates that a peer with these landmarks may lack.
    pub fn beyond(&self, landmarks: &[UpdateId]) -> impl Iterator<Item = &SignedUpdate> {
        let is_known = self.ancestry(landmarks.iter().copied());
        self.updates().zip(is_known).filter_map(|(update, is)| (!is).then_some(update))
    }

    /// Whether it holds this entry and, if that is a join, its author had the right to it.
    fn counts(&self, entry: &Entry) -> bool {
        let is_void = |guest| self.seats.outcome(guest, entry.id) == Outcome::Void;
        let first_guest = entry.update.invites().first().map(|invite| invite.profile.person);
        self.holds(entry.id) && !first_guest.is_some_and(is_void)
    }

    /// Its length, and something that breaks a tie alike for everyone.
    fn length(&self) -> (usize, LedgerDigest) {
        (self.entries.len(), self.digest)
    }

    /// Whether a stranger's ledger gives `me` a seat that is worth taking.
    ///
    /// It has to come from one of its members, or those who are out would revive each other from
    /// stale ledgers. A join that is news is then enough. One that this node knows to have fallen
    /// is not, while someone stands in both and can say which is right.
    fn is_invitation(
        &self,
        (me, lost): (PersonId, Option<UpdateId>),
        peer: PersonId,
        theirs: &Ledger,
    ) -> bool {
        let Some(seat) = theirs.seats.standing_seat(me) else { return false };
        let has_witness = self.seats.standing().iter().any(|&person| theirs.seats.stands(person));
        let together = || Ledger::of(self.group, self.updates().chain(theirs.updates()));
        let is_news = !self.holds(seat.join) && lost != Some(seat.join);
        theirs.seats.stands(peer) && (is_news || !has_witness || together().seats.stands(me))
    }

    /// Takes the updates whose authors stand, until there are no more or the source turns out to
    /// be trusted. Says whether it did.
    fn absorb(&mut self, updates: &[SignedUpdate], is_trusted: impl Fn(&Seats) -> bool) -> bool {
        let ids: Vec<UpdateId> = updates.iter().map(|update| update.id()).collect();
        loop {
            if self.entries.is_empty() || is_trusted(&self.seats) {
                self.insert_all(updates);
                return true;
            }
            let mut needed = BTreeSet::new();
            for (id, update) in ids.iter().zip(updates).rev().filter(|(id, _)| !self.holds(**id)) {
                if needed.contains(id) || self.seats.stands_under(update.author, update.under) {
                    needed.extend(update.predecessors().chain([*id]));
                }
            }
            let taken = ids.iter().zip(updates).filter(|(id, _)| needed.contains(id));
            if !self.insert_all(taken.map(|(_, update)| update)) {
                return false;
            }
        }
    }

    fn insert(&mut self, update: &SignedUpdate) {
        let id = update.id();
        let depths =
            update.predecessors().map(|id| Some(self.entries[*self.positions.get(&id)?].depth));
        let Some(depths) = depths.collect::<Option<Vec<u32>>>() else { return };
        if self.holds(id) || update.under.is_none() && id.0 != self.group.0 {
            return;
        }
        let depth = depths.into_iter().max().map_or(0, |depth| depth + 1);
        let (saw, skips) = self.look_back(update);
        update.predecessors().for_each(|id| _ = self.heads.remove(&id));
        self.heads.insert(id);
        let (at, follows_all) = (self.entries.len(), self.heads.len() == 1);
        self.positions.insert(id, at);
        match update.action {
            Action::Join(_) => self.joins_by.entry(update.author).or_default().push(at),
            Action::Remove { person, generation, .. } => {
                self.removals_of.entry(person).or_default().push((generation, at));
            }
            _ => {}
        }
        self.entries.push(Entry { id, update: update.clone(), depth, follows_all, saw, skips });
    }

    /// What the rules need to know of an update's past: see [`Entry`].
    fn look_back(&self, update: &Update) -> (BTreeSet<UpdateId>, Vec<PersonId>) {
        let removed =
            if let Action::Remove { person, .. } = update.action { Some(person) } else { None };
        if removed.is_none() && update.invites().iter().all(|invite| invite.generation == 0) {
            return Default::default();
        }
        let is_past = self.ancestry(update.predecessors());
        let joins = removed.and_then(|person| self.joins_by.get(&person)).into_iter().flatten();
        let saw = joins.filter(|&&at| is_past[at]).map(|&at| self.entries[at].id);
        let skips = update.invites().iter().filter(|invite| {
            let removals = self.removals_of.get(&invite.profile.person).into_iter().flatten();
            let ended: BTreeSet<u32> =
                removals.filter(|(_, at)| is_past[*at]).map(|(ended, _)| *ended).collect();
            (0..invite.generation).any(|earlier| !ended.contains(&earlier))
        });
        (saw.collect(), skips.map(|invite| invite.profile.person).collect())
    }

    /// For each entry, whether it is one of these or leads up to one.
    fn ancestry(&self, ids: impl Iterator<Item = UpdateId>) -> Vec<bool> {
        let mut is_ancestor = vec![false; self.entries.len()];
        ids.filter_map(|id| self.positions.get(&id)).for_each(|&at| is_ancestor[at] = true);
        for (at, entry) in self.entries.iter().enumerate().rev() {
            if is_ancestor[at] && entry.follows_all {
                is_ancestor[..at].fill(true);
                break;
            } else if is_ancestor[at] {
                entry.update.predecessors().for_each(|id| is_ancestor[self.positions[&id]] = true);
            }
        }
        is_ancestor
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::{update::Invite, *};
    use crate::identity::{Identity, Profile, Signed};

    /// A ledger's updates: `left` is concurrent with `right` and `further`, until `both`.
    pub struct Forked {
        pub group: GroupId,
        pub root: SignedUpdate,
        pub left: SignedUpdate,
        pub right: SignedUpdate,
        further: SignedUpdate,
        both: SignedUpdate,
    }

    impl Forked {
        pub fn new() -> Forked {
            let me = Identity::from_secret(&[1; 32]);
            let (author, address) = (me.id(), ([127, 0, 0, 1], 1).into());
            let profile =
                Profile { person: author, name: "Me".into(), address, version: 0, card: [0; 2] };
            let founder = Invite { profile: Signed::new(&me, profile), generation: 0 };
            let action = Action::Found { name: "Ops".into(), nonce: [0; 16], founder };
            let root = SignedUpdate::new(Signed::new(
                &me,
                Update { author, under: None, after: Vec::new(), action },
            ));
            let rename = |name: &str, after: &[&SignedUpdate]| {
                let (under, action) = (Some(root.id()), Action::Rename(name.into()));
                let after = after.iter().map(|update| update.id()).collect();
                SignedUpdate::new(Signed::new(&me, Update { author, under, after, action }))
            };
            let (left, right) = (rename("left", &[&root]), rename("right", &[&root]));
            let further = rename("further right", &[&right]);
            let both = rename("both", &[&left, &further]);
            Forked { group: GroupId(root.id().0), root, left, right, further, both }
        }
    }

    #[test]
    fn an_update_has_seen_only_its_own_side_of_a_fork_until_the_sides_meet() {
        let Forked { group, root, left, right, further, both } = Forked::new();
        let ledger = Ledger::of(group, [&root, &left, &right, &further, &both]);

        let unseen = |by: &SignedUpdate| ledger.beyond(&[by.id()]).cloned().collect::<Vec<_>>();
        assert_eq!(unseen(&left), [right, further.clone(), both.clone()]);
        assert_eq!(unseen(&further), [left, both.clone()]);
        assert_eq!(unseen(&both), []);
    }
}
