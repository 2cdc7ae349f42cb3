//! Whom a tool may give a seat, with nobody looking at the name.

use std::collections::{BTreeMap, BTreeSet};

use super::Node;
use crate::{
    api::Error,
    group::seats::bar,
    identity::Card,
    ids::{GroupId, PersonId},
    organisation::notice::Order,
    records::{Key, Table},
    seam::Output,
    time::Now,
};

/// A group, and which of a person's seats there has ended.
type Removal = (GroupId, Option<u32>);

impl Node {
    /// Refuses a device that is lost or revoked, as every route to a seat does. It also refuses one that
    /// any of the user's groups has removed for cause, which is all that shows of another member's report.
    /// That ends once the user has given it a seat by hand, or said that it is found.
    pub fn may_seat(&self, person: PersonId) -> Result<(), Error> {
        bar::check(&self.cx, person)?;
        let overruled: Vec<Removal> =
            self.cx.records.get(&overruled_key(person)).unwrap_or_default();
        let is_trusted = self.removals_for_cause(person).iter().all(|it| overruled.contains(it));
        is_trusted.then_some(()).ok_or(Error::RemovedForCause)
    }

    /// The user trusts this device in spite of its removals so far. A later one counts again.
    pub(super) fn trust_again(&mut self, person: PersonId) {
        let removals = self.removals_for_cause(person);
        if !removals.is_empty() {
            self.cx.records.put(&overruled_key(person), &removals);
        }
    }

    fn removals_for_cause(&self, person: PersonId) -> Vec<Removal> {
        let Node { cx, groups, consent, .. } = self;
        // A stranger can make a request, and remove anyone from that.
        let wary = groups.iter().filter(|it| {
            it.distrusts(cx, person) && !consent.hides(it) && !consent.is_request(cx, groups, it)
        });
        wary.map(|it| (it.id(), it.seat_of(person).map(|seat| seat.generation))).collect()
    }

    /// Invites those of these people who have never had a seat in the group, on any device, and whom it
    /// [may seat](Node::may_seat), and returns them. It is for lists, which nobody reads again before they are used.
    pub fn admit(
        &mut self,
        now: Now,
        group: GroupId,
        cards: &[String],
    ) -> Result<Vec<PersonId>, Error> {
        self.admit_after_losses(now, group, cards, &BTreeMap::new())
    }

    /// The same for a list that knows whose `lost` devices were listed for the group before, as no notice may say.
    pub fn admit_after_losses(
        &mut self,
        now: Now,
        group: GroupId,
        cards: &[String],
        lost: &BTreeMap<PersonId, Vec<PersonId>>,
    ) -> Result<Vec<PersonId>, Error> {
        self.cx.set_time(now);
        let mut cards =
            cards.iter().map(|it| Card::from_text(it)).collect::<Result<Vec<_>, _>>()?;
        cards.retain(|it| {
            let (device, lost) = (it.profile.person, lost.get(&it.profile.person));
            self.may_seat(device).is_ok()
                && !self.has_sat_before(group, device)
                && lost.into_iter().flatten().all(|&it| self.has_missed_seat(group, it, device))
        });
        self.command(now, group, |group, cx| {
            let new = group.admit(cx, &cards)?;
            new.iter().filter(|it| it.router.is_some()).for_each(|it| cx.emit(Output::Card(it)));
            Ok(new.iter().map(|it| it.profile.person).collect())
        })
    }

    /// Those of a list's `marked` members who have yet to be made admins: whoever it has just `invited`, or all if the
    /// group has never had any. To go through the list again so undoes none of the group's later choices.
    pub fn owed_offices(
        &self,
        group: GroupId,
        marked: &[PersonId],
        invited: &[PersonId],
    ) -> Result<Vec<PersonId>, Error> {
        Ok(self.groups.get(group)?.owed_offices(marked, invited))
    }

    /// Makes these members admins too.
    pub fn add_admins(&mut self, now: Now, group: GroupId, new: &[PersonId]) -> Result<(), Error> {
        self.command(now, group, |group, cx| group.add_admins(cx, new))
    }

    /// Whether a device that this one replaces, in turn, has had a seat there. A member then confirms it, or adds it by hand.
    fn has_sat_before(&self, group: GroupId, device: PersonId) -> bool {
        let (mut line, mut next) = (BTreeSet::new(), vec![device]);
        while let Some(key) = next.pop() {
            next.extend(
                self.cx.organisation.former_keys(key).into_iter().filter(|&it| line.insert(it)),
            );
        }
        self.groups.get(group).is_ok_and(|group| line.iter().any(|&it| group.knows(it)))
    }

    /// Whether only its loss has kept a revoked device, and any other that replaces it, from a seat there.
    fn has_missed_seat(&self, group: GroupId, lost: PersonId, new: PersonId) -> bool {
        let (cx, Ok(group)) = (&self.cx, self.groups.get(group)) else { return false };
        let successor_keys = cx.organisation.notices().filter_map(|it| match &it.order {
            Order::Replace(successor_key) if it.lost == lost && successor_key.person != new => {
                Some(successor_key.person)
            }
            _ => None,
        });
        // A member who has not been heard since may have seated it, and removed it again.
        cx.organisation
            .revocation(lost)
            .is_some_and(|it| group.has_heard_all_since(cx, it.heard_at))
            && successor_keys.chain([lost]).all(|key| {
                !group.knows(key) && !self.groups.iter().any(|it| it.has_expelled(cx, key))
            })
    }

    /// Takes back the user's [report](Node::note_lost) of a loss. It gives no seat, and ends no revocation.
    pub fn note_found(&mut self, person: PersonId) {
        self.note_report(person, false);
        crate::group::seats::foreign::forget(&mut self.cx.records, person);
        self.groups.on_report(&mut self.cx, person);
        self.trust_again(person);
        self.cx.records.sync_soon();
    }

    /// Whether any group, kit, backup or notice has shown this node that there is such a key.
    pub fn has_heard_of(&self, person: PersonId) -> bool {
        person == self.cx.me
            || self.groups.iter().any(|it| it.knows(person))
            || self.cx.organisation.notices().any(|it| [it.lost, it.signer].contains(&person))
            || crate::papers::acquaintances(&self.cx.records).iter().any(|it| it.0.person == person)
            || self.colleagues().iter().any(|it| it.id == person)
    }
}

fn overruled_key(person: PersonId) -> Key {
    Key::own(Table::Own).and("trusted again").and(person.0)
}
