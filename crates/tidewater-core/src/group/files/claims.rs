//! What a file is kept for, and whether this node's copy may go.
//!
//! Each message for whose sake it is here is a *claim*, and is judged alone. Only [a promise](super::promises)
//! for that message, or for one that outlasts it, makes another holder count.

use std::collections::BTreeSet;

use super::{handovers, ranks};
use crate::{
    context::Context,
    copies::{self, Permit, Stake},
    epochs::{keyring, roster::Roster},
    files::catalogue::Entry,
    group::{accounts, common::Common},
    ids::{FileId, GroupId, PersonId},
    messages::{Origin, twins::Place},
    records::Records,
};

/// A file's own message, or a handover.
pub struct Claim {
    pub place: Place,
    /// Whom it is for, if it is a handover.
    pub to: Vec<PersonId>,
    /// Who was sent it.
    pub roster: Roster,
    /// For how long it is kept, unless that is for good.
    pub keep_s: Option<u32>,
}

impl Claim {
    pub fn of(records: &Records, group: GroupId, origin: Origin) -> Option<Claim> {
        let (place, to) = match origin {
            Origin::Draft(_) => return None,
            Origin::Shelf(place) => (place, Vec::new()),
            Origin::Quoted(place) => (place, handovers::recipients(records, group, place)?),
        };
        let (epoch, _) = keyring::load(records, group, place.0)?;
        Some(Claim { place, to, roster: epoch.roster.clone(), keep_s: epoch.header.keep_s })
    }

    /// Whether it is sure to be kept until the other has expired.
    pub fn outlasts(&self, other: &Claim) -> bool {
        let (this, that) = (self.place.0, other.place.0);
        let is_no_earlier = this == that || this.height > that.height;
        self.keep_s.is_none_or(|own| is_no_earlier && other.keep_s.is_some_and(|it| it <= own))
    }
}

/// Someone to ask, and the message for whose time they are to keep the file.
pub type Candidate = (PersonId, Place);

/// What someone has to do with a file, in the order in which they are asked.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Interest {
    /// They were sent its own message.
    Reader,
    /// The claim is a handover for them.
    Recipient,
    /// They were only told of that.
    Onlooker,
    /// They lack the claim, and are given a later handover.
    LaterRecipient,
    /// They lack the claim, and were told of a later handover.
    LaterOnlooker,
}

/// All on one file.
pub struct Claims {
    id: FileId,
    /// Those for which this node keeps it.
    pub bound: Vec<Claim>,
    /// The handovers that quote it, or may.
    handed: Vec<Claim>,
}

impl Claims {
    pub fn on(cx: &Context, entry: &Entry) -> Claims {
        let bound = entry.origins().filter_map(|it| Claim::of(&cx.records, entry.label.group, it));
        Claims { id: entry.label.id(), bound: bound.collect(), handed: handovers::of(cx, entry) }
    }

    /// Those that no other outlasts. Of several that are kept for good, the latest.
    pub fn longest(&self) -> impl Iterator<Item = &Claim> {
        self.bound.iter().filter(|claim| {
            let is_longer =
                |it: &Claim| it.outlasts(claim) && (!claim.outlasts(it) || it.place > claim.place);
            !self.bound.iter().rev().any(is_longer)
        })
    }

    /// The handovers that outlast a claim. One that only may quote the file must not lengthen its life.
    fn successors<'a>(&'a self, claim: &'a Claim) -> impl Iterator<Item = &'a Claim> {
        let bound = BTreeSet::from_iter(self.bound.iter().map(|it| it.place));
        self.handed.iter().filter(move |it| {
            it.place != claim.place
                && it.outlasts(claim)
                && (claim.keep_s.is_none() || bound.contains(&it.place))
        })
    }

    /// The members who could keep the file for a claim, by their interest and then by rank.
    pub fn candidates(
        &self,
        cx: &Context,
        common: &Common,
        claim: &Claim,
    ) -> Vec<(Interest, Candidate)> {
        let is_reader = |person| {
            let mut own = self.bound.iter().filter(|it| it.to.is_empty());
            own.any(|it| common.keys.keyring.is_reader(&it.roster, person))
        };
        let (mut all, mut seen) = (Vec::new(), BTreeSet::new());
        let mut terms = Vec::from_iter([claim].into_iter().chain(self.successors(claim)));
        terms.dedup_by(|later, earlier| later.roster == earlier.roster);
        for term in terms {
            let members =
                ranks::readers_of(cx, common, self.id, std::slice::from_ref(&term.roster));
            for person in members.into_iter().filter(|&it| seen.insert(it)) {
                let interest = match (term.place == claim.place, term.to.contains(&person)) {
                    _ if is_reader(person) => Interest::Reader,
                    (true, true) => Interest::Recipient,
                    (true, false) => Interest::Onlooker,
                    (false, true) => Interest::LaterRecipient,
                    (false, false) => Interest::LaterOnlooker,
                };
                all.push((interest, (person, term.place)));
            }
        }
        all.sort_by_key(|it| it.0);
        all
    }

    /// The others who may read the file while a claim lasts: those of its epoch, their successor keys, and all who may have been handed it.
    fn people(&self, cx: &Context, common: &Common, claim: &Claim) -> BTreeSet<PersonId> {
        let handed = self.handed.iter().flat_map(|it| &it.to).copied();
        let all = common.keys.keyring.successor_keys.with(&claim.roster).chain(handed);
        all.filter(|&it| it != cx.me).collect()
    }

    /// Those of any claim who are out, and can be asked, by rank.
    pub fn formers(&self, cx: &Context, common: &Common) -> Vec<PersonId> {
        let all = BTreeSet::from_iter(self.bound.iter().flat_map(|it| self.people(cx, common, it)));
        let mut all = Vec::from_iter(all);
        all.retain(|&it| !common.seats(it) && !common.is_revoked(cx, it));
        all.sort_by_cached_key(|&it| ranks::lot(self.id, it));
        all
    }

    /// Asks the rule about each claim, given who has filed it for what, and the stakes of those who are out.
    ///
    /// This node's own user may want it again, unless they `have_deleted` the group.
    pub fn permit(
        &self,
        cx: &Context,
        common: &Common,
        (filed, have_deleted): (&[Candidate], bool),
        of_former: impl Fn(PersonId) -> Stake,
    ) -> Option<Permit> {
        let stake_if_out = |it| match common.is_revoked(cx, it) {
            true => Some(accounts::stake_of_revoked(cx, common, it)),
            false => (!common.seats(it)).then(|| of_former(it)),
        };
        // What a handover among more than two has called saved was not only ever between two.
        let onlooker = self.handed.iter().any(|it| it.roster.len() > 2).then_some(Stake::Settled);
        let own = (!have_deleted).then_some(Stake::MayRead);
        let stakes = |claim: &Claim| {
            let people = self.people(cx, common, claim);
            let is_owed = |&it: &PersonId| match stake_if_out(it) {
                Some(stake) => stake != Stake::Settled,
                None => claim.roster.lists(it),
            };
            let owed = Vec::from_iter(people.iter().copied().filter(is_owed));
            // Whoever keeps it for a later handover knows nothing of those whom that does not list.
            let serves_all = |it: &&Claim| owed.iter().all(|&person| it.roster.lists(person));
            let terms = self.successors(claim).filter(serves_all).chain([claim]);
            let terms = BTreeSet::from_iter(terms.map(|it| it.place));
            let keepers = filed.iter().filter(|it| terms.contains(&it.1)).map(|it| it.0);
            let keepers = BTreeSet::from_iter(keepers.filter(|&it| stake_if_out(it).is_none()));
            let of_member = |it| if keepers.contains(&it) { Stake::Keeps } else { Stake::MayRead };
            let of = |it: &PersonId| stake_if_out(*it).unwrap_or(of_member(*it));
            let mut stakes = Vec::from_iter(people.iter().map(of).chain(onlooker).chain(own));
            if stakes.iter().any(|&it| it != Stake::Settled) {
                stakes.extend(keepers.difference(&people).map(|_| Stake::Keeps));
            }
            stakes
        };
        let permit = copies::may_all_go(self.bound.iter().map(stakes));
        permit.filter(|_| have_deleted || !self.bound.is_empty()).inspect(|_| {
            let lasts = |claim: &Claim, place| {
                let mut all = self.bound.iter().chain(&self.handed);
                all.any(|it| it.place == place && it.outlasts(claim))
            };
            let has_keepers = |claim| {
                let keepers = filed.iter().filter(|it| lasts(claim, it.1)).map(|it| it.0);
                BTreeSet::from_iter(keepers).len() >= crate::tuning::KEEPERS
            };
            let is_wanted = |claim| {
                let people = self.people(cx, common, claim);
                !have_deleted
                    || people.len() > 1 && people.iter().any(|&it| stake_if_out(it).is_none())
            };
            debug_assert!(
                self.bound.iter().all(|it| has_keepers(it) || !is_wanted(it)),
                "a copy that a member may read goes only on three promises that outlast each claim"
            );
        })
    }
}
