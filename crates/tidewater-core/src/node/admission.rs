//! Whom a tool may give a seat, with nobody looking at the name.

use super::Node;
use crate::{
    api::Error,
    group::seats::{bar, reported},
    identity::Card,
    ids::{GroupId, PersonId},
    seam::Output,
    time::Now,
};

impl Node {
    /// Refuses a device that is lost or revoked, as every route to a seat does. It also refuses one that
    /// any of the user's groups has removed for cause, which is all that shows of another member's report.
    pub fn may_seat(&self, person: PersonId) -> Result<(), Error> {
        let Node { cx, groups, consent, .. } = self;
        bar::check(cx, person)?;
        // A stranger can make a request, and remove anyone from that.
        match groups.iter().any(|it| {
            it.distrusts(person) && !consent.hides(it) && !consent.is_request(cx, groups, it)
        }) {
            true => Err(Error::RemovedForCause),
            false => Ok(()),
        }
    }

    /// Invites those of these people who have never had a seat in the group and whom it
    /// [may seat](Node::may_seat), and returns them. It is for lists, which nobody reads again before they are used.
    pub fn admit(
        &mut self,
        now: Now,
        group: GroupId,
        cards: &[String],
    ) -> Result<Vec<PersonId>, Error> {
        let mut cards =
            cards.iter().map(|it| Card::from_text(it)).collect::<Result<Vec<_>, _>>()?;
        cards.retain(|it| self.may_seat(it.profile.person).is_ok());
        self.command(now, group, |group, cx| {
            let new = group.admit(cx, &cards)?;
            new.iter().filter(|it| it.router.is_some()).for_each(|it| cx.emit(Output::Card(it)));
            Ok(new.iter().map(|it| it.profile.person).collect())
        })
    }

    /// Takes back the user's [report](Node::note_lost) of a loss. It gives no seat, and ends no revocation.
    pub fn note_found(&mut self, person: PersonId) {
        reported::forget(&mut self.cx.records, person);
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
