//! An admin's office passes to the seat that continues theirs, after a theft or a loss.
//!
//! A list of admins names seats, and an invitation gives a new seat with no office. So a join that is a thief's
//! victim's return, or a replacement's, comes with a *succession*, which says which seat it continues. Whatever list
//! names that one, earlier or later, then names the new one too. So every ledger gives the same admins, whoever is off.
//!
//! An admin who leaves takes over the seats of lost ones in the same way, so that their offices end with that leave.

use super::{
    Ledger,
    graph::Past,
    settings::{SeatId, Setting},
    update::{Action, SignedUpdate, Update},
};
use crate::{
    ids::{PersonId, UpdateId},
    terms::MAX_MEMBERS,
};

impl Ledger {
    /// The succession by which the seats of a join continue those of the `ended` ones that a list has named.
    pub fn draft_succession(&self, join: UpdateId, ended: &[SeatId]) -> Option<Update> {
        let given = &self.graph.entries[self.graph.position(join)?].update;
        let seats = given.invites().iter().map(|it| (it.profile.person, it.generation));
        let ended = Vec::from_iter(ended.iter().copied().filter(|&it| self.was_listed(it)));
        let mut links =
            Vec::from_iter(seats.flat_map(|new| ended.iter().map(move |&old| (old, new))));
        links.retain(|&link| continues(given, link));
        links.sort_unstable();
        links.first()?;
        let update = self.draft(given.author, Action::Set(Setting::Succession(links)))?;
        Some(Update { after: vec![join], ..update })
    }

    /// The succession by which an admin takes over the seats of those lost admins who are not `awaited`.
    pub fn takeover(&self, me: PersonId, is_awaited: impl Fn(PersonId) -> bool) -> Option<Setting> {
        self.authority().admins.contains(&me).then_some(())?;
        let own = (me, self.seats.standing_seat(me)?.generation);
        let lost = self.lost_offices().filter(|it| !is_awaited(it.0));
        let links = Vec::from_iter(lost.map(|it| (it, own)));
        (!links.is_empty()).then_some(Setting::Succession(links))
    }

    /// If no admin has a seat: those who were revoked in the seats that made them so, and whom nobody has succeeded.
    pub fn revoked_admins(&self) -> Vec<PersonId> {
        let is_held = |&(person, generation): &SeatId| {
            self.seats.standing_seat(person).is_some_and(|it| it.generation == generation)
        };
        let is_vacant = !self.settings.offices().iter().any(is_held);
        self.lost_offices().map(|it| it.0).filter(|_| is_vacant).collect()
    }

    /// A user's list of these admins. It keeps the offices of lost devices for their replacements.
    pub fn chosen_list(&self, admins: Vec<SeatId>) -> Setting {
        self.list_with(admins, self.lost_offices())
    }

    /// A list that a node makes of the present one, and that nobody has looked over. It also keeps the offices of those
    /// who may be a thief's victims.
    pub fn edited_list(&self, admins: Vec<SeatId>) -> Setting {
        let may_be_victim = |&(person, generation): &SeatId| {
            self.seats.has_ended(person, generation)
                && self.seats.get(person).is_some_and(|it| it.generation == generation)
                && !self.is_revoked(person)
                && (self.is_distrusted(person)
                    || self.removals(person, generation).any(|it| it.author != person))
        };
        let victims = self.settings.offices().into_iter().filter(may_be_victim);
        self.list_with(admins, self.lost_offices().chain(victims))
    }

    /// A list that opens or closes the group owes nothing to the one before.
    fn list_with(&self, mut admins: Vec<SeatId>, ended: impl Iterator<Item = SeatId>) -> Setting {
        if !admins.is_empty() && !self.authority().admins.is_empty() {
            admins.extend(ended.take(MAX_MEMBERS.saturating_sub(admins.len())));
        }
        Setting::Admins(admins)
    }

    /// A successor who has been removed for cause may have been a thief's doing, and does not count.
    fn lost_offices(&self) -> impl Iterator<Item = SeatId> {
        self.settings.offices().into_iter().filter(|&seat @ (person, generation)| {
            self.is_revoked(person)
                && self.seats.get(person).is_some_and(|it| it.generation == generation)
                && self.settings.successors(seat).all(|it| self.is_distrusted(it.0))
        })
    }

    /// A thief's list may yet give way to an earlier one, so any in memory counts.
    fn was_listed(&self, seat: SeatId) -> bool {
        let lists = self.updates().filter_map(|it| match &it.action {
            Action::Set(Setting::Admins(list)) => Some(&list[..]),
            _ => None,
        });
        let mut lists = lists.chain(self.base.as_ref().and_then(|it| it.settings.admins()));
        lists.any(|it| self.settings.with_successors(it).contains(&seat))
    }

    /// Whether someone is an admin, or was one by an update in memory or among these `folded` ones.
    pub fn has_been_admin(
        &self,
        person: PersonId,
        folded: impl Iterator<Item = SignedUpdate>,
    ) -> bool {
        let last = self.seats.get(person).map(|it| it.generation);
        let names = |update: SignedUpdate| match &update.action {
            Action::Set(Setting::Admins(list)) => {
                self.settings.with_successors(list).iter().any(|it| it.0 == person)
            }
            _ => false,
        };
        let Some(last) = last else { return false };
        self.authority().admins.contains(&person)
            || (0..=last).any(|generation| self.was_listed((person, generation)))
            || folded.into_iter().any(names)
    }

    /// Whether a succession with this past continues only the last seats that have ended there. Unless it is a
    /// [takeover](is_takeover), it must follow nothing but its author's join that gives the new seats.
    pub(super) fn is_true_succession(
        &self,
        update: &Update,
        links: &[(SeatId, SeatId)],
        past: &Past,
    ) -> bool {
        let has_ended =
            |person, generation| self.seats.had_ended(person, generation, |at| past.has(at));
        let join = match update.after[..] {
            [join] => self.graph.position(join).map(|at| &self.graph.entries[at].update),
            _ => None,
        };
        let join = join.filter(|it| it.author == update.author);
        self.graph.meter.add(links.len() * (8 + join.map_or(0, |it| it.invites().len())));
        links.iter().all(|&link @ ((person, generation), _)| {
            has_ended(person, generation)
                && !has_ended(person, generation.saturating_add(1))
                && (is_takeover(update.author, link) || join.is_some_and(|it| continues(it, link)))
        })
    }
}

/// Whether someone names their own seat as the successor of another person's. Only an admin may.
pub(super) fn is_takeover(author: PersonId, (old, new): (SeatId, SeatId)) -> bool {
    new.0 == author && old.0 != author
}

/// Whether a join gives the new seat, as the same person's next or to the key that replaces the old one's.
fn continues(join: &Update, (old, new): (SeatId, SeatId)) -> bool {
    join.invites().iter().any(|it| (it.profile.person, it.generation) == new)
        && match &join.action {
            Action::Replace { notice, .. } => old.0 == notice.lost,
            _ => old.0 == new.0 && old.1.checked_add(1) == Some(new.1),
        }
}
