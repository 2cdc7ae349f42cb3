//! All who have a stake in a file of a group that the user has deleted.

use std::collections::BTreeSet;

use super::{
    handovers::{self, Handed},
    ranks,
};
use crate::{
    context::Context,
    copies::{self, Permit, Stake},
    files::catalogue::Entry,
    group::common::Common,
    ids::PersonId,
};

/// Those other than this node.
pub struct Claims {
    /// Those of its epoch, and their heirs.
    own: BTreeSet<PersonId>,
    handed: Vec<Handed>,
    /// Both kinds, by rank.
    all: Vec<PersonId>,
}

impl Claims {
    pub fn on(cx: &Context, common: &Common, entry: &Entry) -> Claims {
        let mut own = BTreeSet::new();
        for roster in ranks::rosters(cx, common, entry) {
            own.extend(common.keys.keyring.heirs.with(&roster));
        }
        let handed = handovers::of(cx, entry);
        let all = BTreeSet::from_iter(own.iter().chain(handed.iter().flat_map(|it| &it.to)));
        let mut all = Vec::from_iter(all.into_iter().copied().filter(|&it| it != cx.me));
        all.sort_by_cached_key(|&it| ranks::lot(entry.label.id(), it));
        Claims { own, handed, all }
    }

    /// Those to ask: who have a seat, and who are out.
    pub fn people(&self, cx: &Context, common: &Common) -> (Vec<PersonId>, Vec<PersonId>) {
        let all = self.all.iter().copied().filter(|&it| !common.is_revoked(cx, it));
        all.partition(|&it| common.seats(it))
    }

    /// Asks the rule, given who has filed it, and the stakes of those who are out.
    pub fn permit(
        &self,
        cx: &Context,
        common: &Common,
        is_filed: impl Fn(PersonId) -> bool,
        of_former: impl Fn(PersonId) -> Stake,
    ) -> Option<Permit> {
        let mut owed = self.people(cx, common).1;
        owed.retain(|&it| of_former(it) != Stake::Settled);
        // Whoever has it by a handover knows nothing of those who had left before that.
        let serves_all = |it: &&Handed| owed.iter().all(|&person| it.roster.lists(person));
        let reliefs =
            BTreeSet::from_iter(self.handed.iter().filter(serves_all).flat_map(|it| &it.to));
        let stake = |&it: &PersonId| match it {
            _ if common.is_revoked(cx, it) => Stake::Settled,
            _ if !common.seats(it) => of_former(it),
            _ if is_filed(it) && (self.own.contains(&it) || reliefs.contains(&it)) => Stake::Keeps,
            _ => Stake::MayRead,
        };
        copies::may_go(false, self.all.iter().map(stake))
    }

    pub fn is_by_handover(&self, person: PersonId) -> bool {
        !self.own.contains(&person)
    }
}
