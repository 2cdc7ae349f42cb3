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
    group::{accounts, common::Common},
    ids::PersonId,
};

/// Those other than this node.
pub struct Claims {
    /// Those of its epoch, and their heirs.
    own: BTreeSet<PersonId>,
    handed: Vec<Handed>,
    /// The longest time for which one of its messages or handovers is kept.
    life_s: u32,
    /// Who would keep it for so long, unless all would.
    lasting: Option<BTreeSet<PersonId>>,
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
        let (life_s, lasting) =
            (ranks::longest_life_s(cx, entry, &handed), ranks::lasting(cx, common, entry));
        Claims { own, handed, life_s, lasting, all }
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
        let stake_if_out = |it| match common.is_revoked(cx, it) {
            true => Some(accounts::stake_of_revoked(cx, common, it)),
            false => (!common.seats(it)).then(|| of_former(it)),
        };
        let is_owed = |&it: &PersonId| stake_if_out(it).is_some_and(|it| it != Stake::Settled);
        let owed = Vec::from_iter(self.all.iter().copied().filter(is_owed));
        // Whoever has it by a handover knows nothing of those who had left before that, and erases it with that.
        let serves_all = |it: &&Handed| {
            it.life_s >= self.life_s && owed.iter().all(|&person| it.roster.lists(person))
        };
        let reliefs =
            BTreeSet::from_iter(self.handed.iter().filter(serves_all).flat_map(|it| &it.to));
        let stake = |&it: &PersonId| match stake_if_out(it) {
            Some(stake) => stake,
            _ if self.lasting.as_ref().is_some_and(|all| !all.contains(&it)) => Stake::MayRead,
            _ if is_filed(it) && (self.own.contains(&it) || reliefs.contains(&it)) => Stake::Keeps,
            _ => Stake::MayRead,
        };
        // What a handover among more than two has called saved was not only ever between two.
        let onlooker = self.handed.iter().any(|it| it.roster.len() > 2).then_some(Stake::Settled);
        copies::may_go(false, self.all.iter().map(stake).chain(onlooker))
    }

    pub fn is_by_handover(&self, person: PersonId) -> bool {
        !self.own.contains(&person)
    }
}
