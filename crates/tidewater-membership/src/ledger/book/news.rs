//! What the client is told of a change.

use std::collections::BTreeSet;

use super::{Before, LedgerStore};
use crate::{
    api::{Authority, FallenRemoval, Happening, Report, SeatChange, SeatState, Succession},
    ids::PersonId,
    ledger::{
        Ledger,
        seats::{Outcome, Seat},
        settings::Setting,
        update::{Action, SignedUpdate, Update},
    },
    records::Records,
};

impl LedgerStore {
    /// What a new update has to tell on the word of the group's organisation. Several members may
    /// record one loss, which is news only if this is the first record since the key last stood.
    fn official_news(&self, me: PersonId, update: &SignedUpdate) -> Option<Happening> {
        let is_official = |it: &Update| self.is_by_organisation(it) && it.puppet().is_none();
        let notice = update.notices().last().filter(|_| is_official(update))?;
        let (old, by, officer) = (notice.lost, update.author, notice.signer_name().to_owned());
        match &update.action {
            &Action::Remove { generation, .. } => {
                let mut records = self.removals(old, generation).filter(|it| is_official(it));
                (records.next() == Some(update))
                    .then_some(Happening::Lost(Report { person: old, officer }))
            }
            Action::Replace { invite, .. } => {
                let new = invite.profile.person;
                // The replacement itself is told by its group, of all its former keys.
                let holds = new != me && self.seats().outcome(new, update.id()) != Outcome::Void;
                holds.then_some(Happening::Replaced(Succession { old, new, officer, by }))
            }
            _ => Some(Happening::Reinstated(Report { person: by, officer })),
        }
    }

    /// Tells the client what a change has done, but for seats. `grown` begins with all the entries
    /// that there were before.
    pub(super) fn report_news(
        &self,
        records: &mut Records,
        me: PersonId,
        (grown, before): (&Ledger, &Before),
        new: &[SignedUpdate],
    ) {
        if self.name() != before.name {
            records.emit(self.group, Happening::Named(self.name().to_owned()));
            let mut renames = new.iter().filter(|it| matches!(it.action, Action::Rename(_)));
            if let Some(rename) = renames.find(|it| before.len > 0 && self.prevails(it)) {
                records.emit(self.group, Happening::NamedBy(rename.author));
            }
        }
        if self.settings().brief() != before.brief.as_deref() {
            records.emit_latest(self.group, "brief", Happening::Briefed);
        }
        self.report_authority(records, before.authority.as_ref(), new);
        for update in new.iter().filter(|_| before.len > 0) {
            self.official_news(me, update).into_iter().for_each(|it| records.emit(self.group, it));
            if let Action::Recall { person, generation, by } = update.action
                && self.seats().stands(person)
                && self.graph().entries[self.recalled()[&(person, generation)]].update == *update
                && grown.recalled().get(&(person, generation)).is_none_or(|&at| at >= before.len)
            {
                records.emit(self.group, Happening::RemovalFell(FallenRemoval { person, by }));
            }
        }
    }

    /// The same for the admins. A claim is told even if its answer came with it.
    fn report_authority(
        &self,
        records: &mut Records,
        before: Option<&Authority>,
        new: &[SignedUpdate],
    ) {
        let Some(now) = self.settings().admins().map(|_| self.authority()) else { return };
        // A node unmakes admins who are lost by way of a claim, which is no word of its user's.
        let had_admins = before.is_some_and(|it| !it.admins.is_empty());
        if self.is_usurped() && had_admins && !now.admins.is_empty() {
            return;
        }
        let claimant = new.iter().rev().find_map(|update| match update.action {
            Action::Set(Setting::Claim(claimant)) => claimant,
            _ => None,
        });
        let answered = before
            .filter(|_| claimant.is_some() && had_admins && !now.admins.is_empty())
            .filter(|_| now.claimant.is_none())
            .map(|it| Authority { claimant, ..it.clone() });
        let is_news = answered.as_ref().or(before).map_or(!now.admins.is_empty(), |it| {
            (&it.admins, it.claimant) != (&now.admins, now.claimant)
        });
        for authority in answered.into_iter().chain(is_news.then_some(now)) {
            records.emit_latest(self.group, "authority", Happening::Authority(authority));
        }
    }

    /// What has become of the seat that the client last heard of, if only a summary shows that it is gone.
    /// That does not say who removed it.
    fn gone_by_summary(&self, person: PersonId) -> Option<(PersonId, u32, SeatState, PersonId)> {
        let (seats, Seat { generation, inviter, .. }) = (self.seats(), self.people.told[&person]);
        if seats.had_ended(person, generation, |_| false) {
            return Some((person, generation, SeatState::Removed, PersonId::default()));
        }
        let is_set_aside = !seats.names(person) && seats.get(person)?.generation >= generation;
        is_set_aside.then_some((person, generation, SeatState::Overturned, inviter))
    }

    /// Tells of the seats that new updates end. One that has come and gone in them is told of twice.
    fn report_endings(
        &self,
        me: PersonId,
        (grown, before): (&Ledger, &Before),
        new: &[SignedUpdate],
        mut tell: impl FnMut(PersonId, u32, SeatState, PersonId),
    ) {
        let had_ended =
            |person, generation| grown.seats().had_ended(person, generation, |at| at < before.len);
        let mut untold = BTreeSet::from_iter(new.iter().filter_map(|it| match it.action {
            Action::Remove { person, generation, .. } => Some((person, generation)),
            _ => None,
        }));
        untold.retain(|&(person, generation)| {
            let is_new = self.people.told.get(&person).is_none_or(|it| it.generation < generation);
            person != me && is_new && !had_ended(person, generation)
        });
        let mut ended = BTreeSet::new();
        for update in new {
            for (person, generation) in
                update.invites().iter().map(|it| (it.profile.person, it.generation))
            {
                if untold.contains(&(person, generation))
                    && self.seats().outcome(person, update.id()) != Outcome::Void
                {
                    untold.remove(&(person, generation));
                    tell(person, generation, SeatState::Standing, update.author);
                }
            }
            // Several may remove one person, and each of them did. But once that person is back, one
            // more removal of the old seat would read as the end of the new.
            if let Action::Remove { person, generation, .. } = update.action
                && (!had_ended(person, generation) && ended.insert((person, generation))
                    || !self.seats().stands(person))
            {
                let is_kept_out = self.seats().is_kept_out(person);
                tracing::debug!(?person, generation, cause = ?update.cause(), is_kept_out, "removed");
                untold.remove(&(person, generation));
                tell(person, generation, SeatState::Removed, update.author);
            }
        }
    }

    /// Tells the client what a change has done to these people's seats.
    pub(super) fn report_seats(
        &self,
        records: &mut Records,
        me: PersonId,
        (grown, before): (&Ledger, &Before),
        new: &[SignedUpdate],
        people: &BTreeSet<PersonId>,
    ) {
        let admins = before.authority.as_ref().map_or(&[][..], |it| &it.admins);
        let without_admin: Vec<_> = new.iter().filter(|it| self.bypasses(admins, it)).collect();
        let mut tell = |person, generation, state, by| {
            let had_ended = |was: &Seat| {
                (generation, SeatState::Removed) == (was.generation, was.state)
                    || generation < was.generation
            };
            let is_undone = state == SeatState::Standing
                && self.people.told.get(&person).is_some_and(had_ended);
            let is_without_admin = state != SeatState::Overturned
                && without_admin
                    .iter()
                    .any(|it| it.author == by && it.concerns().any(|it| it == person));
            let change = SeatChange { person, generation, state, by, is_undone, is_without_admin };
            records.emit(self.group, Happening::Seat(change));
        };
        if before.len == 0 {
            return;
        }
        // A seat can also vanish, with the updates that a node drops when it is out.
        for &person in &before.standing {
            let old = self.people.told[&person];
            if self.seats().get(person).is_none_or(|seat| seat.generation < old.generation) {
                tell(person, old.generation, SeatState::Overturned, old.inviter);
            }
        }
        // This node's keys and updates go with the join that it acted under, even if it has the
        // same seat by another.
        if let Some((old, new)) = before.my_seat.zip(self.seats().standing_seat(me))
            && old.generation == new.generation
            && !self.seats().stands_under(me, Some(old.join))
        {
            tell(me, old.generation, SeatState::Overturned, old.inviter);
            tell(me, new.generation, SeatState::Standing, new.inviter);
        }
        self.report_endings(me, (grown, before), new, &mut tell);
        let replaced = before.standing.iter().filter(|_| grown.digest() != self.digest());
        for (person, generation, state, by) in replaced.filter_map(|&it| self.gone_by_summary(it)) {
            tell(person, generation, state, by);
        }
        let gist = |seat: &Seat| (seat.generation, seat.state);
        for &person in people {
            if let Some(seat) = self.seats().get(person).filter(|it| it.state != SeatState::Removed)
                && self.seats().names(person)
                && self.people.told.get(&person).map(gist) != Some(gist(&seat))
            {
                // Whoever was kept out stands under their earlier join, and has a later one to thank.
                let has_let_in = |it: &&SignedUpdate| {
                    it.concerns().any(|it| it == person)
                        && self.seats().stands_under(person, Some(it.id()))
                };
                let is_same_join =
                    self.people.told.get(&person).map(|it| it.join) == Some(seat.join);
                let answer = new.iter().filter(|_| is_same_join).find(has_let_in);
                tell(
                    person,
                    seat.generation,
                    seat.state,
                    answer.map_or(seat.inviter, |it| it.author),
                );
            }
        }
    }
}
