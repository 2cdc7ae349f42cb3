//! Admins: a group may choose that only some of its members add, remove, and change its name and settings.
//!
//! An update counts only if its author had the right to it in its own past. But an author chooses
//! that past, so there is a second rule, as there is for someone who is removed: a member's
//! [own word](Ledger::oversteps) does not count for what it has no right to now.
//!
//! Admins can't trap a group. If none has a seat, anyone adds and removes. If they have seats and are
//! gone all the same, a member *claims* to be one. An admin's node answers that by itself, and a
//! claim that has had no answer for long enough is made good.

use super::{
    Ledger,
    graph::Past,
    offices::is_takeover,
    settings::{SeatId, Setting, Settings},
    update::{Action, Update},
};
use crate::{
    ids::{PersonId, UpdateId},
    terms::Authority,
};

/// Who may do what, in a ledger or in some past of it.
struct Rule {
    /// Whoever has had their seat longest.
    senior: Option<PersonId>,
    /// By seniority.
    admins: Vec<SeatId>,
    takes_claims: bool,
    claimant: Option<PersonId>,
}

impl Rule {
    /// `seats` are by seniority. With no admin among them, there can be a claim only if the office `is_vacant`.
    fn new(settings: &Settings, seats: &[SeatId], is_vacant: bool) -> Rule {
        let chosen = settings.offices();
        let admins: Vec<_> = seats.iter().copied().filter(|seat| chosen.contains(seat)).collect();
        let takes_claims = !admins.is_empty() || is_vacant && !chosen.is_empty();
        let is_open = |&it: &PersonId| takes_claims && seats.iter().any(|seat| seat.0 == it);
        let claimant = settings.claimant().filter(is_open);
        Rule { senior: seats.first().map(|seat| seat.0), admins, takes_claims, claimant }
    }

    /// The same without those admins, other than the `author`, who have been unmade beside the list that holds.
    /// Nobody who is senior to them need be left to say so again.
    fn without_unmade(mut self, ledger: &Ledger, author: PersonId) -> Rule {
        if self.admins.iter().any(|it| it.0 == author) {
            self.admins.retain(|it| it.0 == author || !ledger.has_unmaking_in_sight(it.0));
        }
        self
    }

    /// Two members who took away each other's right would refuse each other for good. So only one
    /// can choose the first admins, and no admin can unmake itself or one who is senior to it.
    fn permits(&self, author: PersonId, action: &Action) -> bool {
        let keeps = |kept: &[SeatId], chosen: &[SeatId]| kept.iter().all(|it| chosen.contains(it));
        match (action, self.admins.iter().position(|seat| seat.0 == author)) {
            (Action::Set(Setting::Admins(chosen)), Some(rank)) => {
                chosen.is_empty() || keeps(&self.admins[..=rank], chosen)
            }
            (Action::Set(Setting::Admins(_)), None)
                if self.admins.is_empty() && self.senior == Some(author) =>
            {
                true
            }
            (Action::Set(Setting::Admins(chosen)), None) => {
                let is_known = |seat: &SeatId| seat.0 == author || self.admins.contains(seat);
                self.claimant == Some(author)
                    && keeps(&self.admins, chosen)
                    && chosen.iter().all(is_known)
            }
            (&Action::Set(Setting::Claim(Some(claimant))), rank) => {
                claimant == author && rank.is_none() && self.takes_claims
            }
            (Action::Set(Setting::Succession(links)), rank) => {
                rank.is_some_and(|rank| links.iter().all(|it| it.1 == self.admins[rank]))
            }
            (_, rank) => rank.is_some() || self.admins.is_empty(),
        }
    }
}

fn is_choice(update: &Update) -> bool {
    matches!(update.action, Action::Set(Setting::Admins(_)))
}

impl Ledger {
    /// The admins, and who claims to be one.
    pub fn authority(&self) -> Authority {
        let Rule { senior, admins, claimant, .. } = self.rule();
        let admins: Vec<_> = admins.into_iter().map(|seat| seat.0).collect();
        Authority { chooser: senior.filter(|_| admins.is_empty()), admins, claimant }
    }

    /// Whether this member is an admin, or there are none.
    pub fn may_invite(&self, member: PersonId) -> bool {
        let admins = self.settings.admins().map(|_| self.authority().admins).unwrap_or_default();
        admins.is_empty() || admins.contains(&member)
    }

    /// Whether its author may make this update now.
    pub fn permits(&self, update: &Update) -> bool {
        !self.is_restricted(update)
            || !self.is_unmade(update.author) && self.permits_by(self.rule(), update)
    }

    /// Whether this member may make this choice now.
    pub fn may_choose(&self, member: PersonId, action: &Action) -> bool {
        self.draft(member, action.clone()).is_some_and(|it| self.permits(&it))
    }

    fn permits_by(&self, rule: Rule, update: &Update) -> bool {
        let rule = if is_choice(update) { rule.without_unmade(self, update.author) } else { rule };
        rule.permits(update.author, &update.action)
    }

    /// Whether they might in this past.
    pub fn permitted(&self, update: &Update, past: impl FnOnce() -> Past) -> bool {
        // Any member could rename under earlier releases, and those updates stand. So only the second rule holds them.
        if !self.is_restricted(update) || matches!(update.action, Action::Rename(_)) {
            return true;
        }
        let past = past();
        let rule = self.rule_in(&past);
        rule.permits(update.author, &update.action)
            || is_choice(update)
                && rule.admins.iter().any(|it| it.0 == update.author)
                && self.part(|at| past.has(at)).permits_by(rule, update)
    }

    /// The admins of this past.
    pub(super) fn admins_in(&self, past: &Past) -> Vec<PersonId> {
        self.rule_in(past).admins.into_iter().map(|seat| seat.0).collect()
    }

    fn rule_in(&self, past: &Past) -> Rule {
        let mut settings = self.base.as_ref().map(|base| base.settings.clone()).unwrap_or_default();
        for (_, entry) in self.graph.entries.iter().enumerate().filter(|&(at, _)| past.has(at)) {
            if let Action::Set(setting) = &entry.update.action {
                settings.on_set((entry.depth, entry.id), setting);
            }
        }
        self.graph.meter.add(4 * self.len());
        let seats = self.seats.seniority_in(past, &self.graph.meter);
        // Revocations are not worked out for each past.
        Rule::new(&settings, &seats, true)
    }

    /// Whether a new update takes a right that its author lacks now. Someone else has to vouch for
    /// such a one, and an honest member will only if it came before the right was gone.
    pub(super) fn oversteps(&self, update: &Update) -> bool {
        if self.settings.admins().is_none()
            || self.is_usurped
            || !(self.is_restricted(update)
                || self.disowns_guests(update)
                || self.is_taken_back(update)
                || self.is_unfounded(update))
        {
            return false;
        }
        let Rule { senior, admins, claimant, .. } = self.rule();
        self.graph.meter.add(64 * self.seats.standing().len());
        let author = Some(update.author);
        let has_right = match update.action {
            Action::Set(Setting::Claim(Some(_))) => true,
            Action::Set(Setting::Admins(_)) if admins.is_empty() && senior == author => true,
            Action::Set(Setting::Admins(_)) => {
                claimant == author && self.lasted_claim == self.open_claim()
            }
            _ => admins.is_empty(),
        };
        !has_right
            && (admins.iter().all(|seat| seat.0 != update.author) || self.is_unmade(update.author))
    }

    /// Whether admins had been chosen in this past.
    pub(super) fn had_admins(&self, past: &Past) -> bool {
        self.graph.meter.add(self.len());
        past.has(0) && self.base.as_ref().is_some_and(|base| base.settings.admins().is_some())
            || self.updates().enumerate().any(|(at, it)| past.has(at) && is_choice(it))
    }

    /// Whether an update that has just been taken is for admins to make, and its author is none,
    /// nor was one of the `earlier` ones.
    pub fn bypasses(&self, earlier: &[PersonId], update: &Update) -> bool {
        !earlier.is_empty()
            && !earlier.contains(&update.author)
            && (self.is_restricted(update) || self.is_unfounded(update))
            && !self.authority().admins.contains(&update.author)
    }

    /// Whether `me` has its seat by a join that its inviter could not make now, and `peer` is one
    /// whose word tells whether the group has taken it: that inviter, or an admin.
    pub fn is_judge_of_join(&self, me: PersonId, peer: PersonId) -> bool {
        let seat = self.settings.admins().and_then(|_| self.seats.standing_seat(me));
        let join = seat.and_then(|seat| self.graph.position(seat.join));
        join.map(|at| &self.graph.entries[at].update).is_some_and(|join| {
            !self.permits(join) && (join.author == peer || self.authority().admins.contains(&peer))
        })
    }

    /// Whether it carries out a notice that a ruling has taken back.
    fn is_taken_back(&self, update: &Update) -> bool {
        update.notices().last().is_some_and(|notice| self.rulings.take_back(notice))
    }

    /// Whether it removes someone as a puppet whom this node does not take for one, or holds someone whom
    /// this node clears.
    fn is_unfounded(&self, update: &Update) -> bool {
        update.puppet().is_some_and(|it| !self.is_intruder(it))
            || update.sets_aside().iter().any(|it| self.seats.clears(it.0))
    }

    /// Whether someone leaves in a past that may lack a join which they made. That would have the
    /// guests held, and so remove others.
    pub(super) fn disowns_guests(&self, update: &Update) -> bool {
        let Action::Remove { person, generation, .. } = update.action else { return false };
        let has_seen_all = |parents: Vec<usize>| {
            let past = self.graph.past(&parents);
            self.seats.joins_since(person, generation).all(|at| past.has(at))
        };
        person == update.author
            && self.seats.joins_since(person, generation).next().is_some()
            && !self.graph.parents(update).is_some_and(has_seen_all)
    }

    /// The claim of a member that no admin has answered.
    pub fn open_claim(&self) -> Option<UpdateId> {
        self.settings.claimant()?;
        self.settings.maker(&Setting::Claim(Some(self.rule().claimant?)))
    }

    /// What `me` has to sign about a claim: an admin's answer, or the choice that makes its own good.
    pub fn claim_chore(&self, me: PersonId, has_waited: bool) -> Option<Setting> {
        self.settings.claimant()?;
        let Rule { mut admins, claimant, .. } = self.rule();
        let claimant = claimant?;
        if admins.iter().any(|seat| seat.0 == me) {
            return Some(Setting::Claim(None));
        }
        admins.push((me, self.seats.standing_seat(me)?.generation));
        (claimant == me && has_waited).then_some(Setting::Admins(admins))
    }

    /// The choice by which `me` makes [good](super::appointments) those that have lost, if it has the right.
    pub fn amendment(&self, me: PersonId) -> Option<Action> {
        self.settings.offices().iter().find(|it| it.0 == me)?;
        let action = Action::Set(self.edited_list(self.amended(&self.rule().admins)?));
        self.may_choose(me, &action).then_some(action)
    }

    /// Whether some admin has yet to make such a choice.
    pub fn awaits_amendment(&self) -> bool {
        let admins = self.settings.admins().map(|_| self.authority().admins).unwrap_or_default();
        admins
            .into_iter()
            .find(|&it| !self.is_unmade(it))
            .is_some_and(|it| self.amendment(it).is_some())
    }

    fn rule(&self) -> Rule {
        Rule::new(&self.settings, &self.seats.seniority(), !self.revoked_admins().is_empty())
    }

    /// Whether not every member may always make it. Anyone may leave, and may carry out what the
    /// organisation has ordered. A replacement's notice is no secret, so it is good for one seat only.
    pub(super) fn is_restricted(&self, update: &Update) -> bool {
        let has_admins = self.settings.admins().is_some();
        match update.action {
            Action::Set(Setting::Admins(_) | Setting::Claim(Some(_))) => true,
            Action::Set(Setting::Succession(ref links)) => {
                links.iter().any(|&it| is_takeover(update.author, it))
            }
            Action::Join(_) | Action::Tap(_) | Action::Set(_) | Action::Rename(_) => has_admins,
            Action::Replace { ref invite, .. } => has_admins && invite.generation > 0,
            Action::Remove { person, .. } => {
                has_admins && person != update.author && !self.is_by_organisation(update)
            }
            _ => false,
        }
    }
}
