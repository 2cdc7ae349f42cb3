//! The commands on [calls for help](crate::messages::sos).
//!
//! An SOS is one object for each caller and ID, whatever groups it is in: a closing in any of the user's own ends it here.
//! What the user says of their own call is only [noted](said). Their node then [tends] it, until each group shows that.

mod tends;

use std::{cell::LazyCell, collections::BTreeSet};

use rand::RngExt;

pub(super) use self::tends::Caller;
use super::Node;
use crate::{
    api::{self, Content, Error, Extension, Location, OpenSos, Sighting, Sos, SosStep},
    codec,
    group::Group,
    ids::{GroupId, MessageId, Run, UpdateId},
    messages::sos::{self, Stub},
    ranges::Ranges,
    said::{self, LastCall, Origin},
    time::Now,
};

impl Node {
    /// Those that are open in the groups where the user has a seat, but for requests.
    pub fn open_sos(&self, now: Now) -> Vec<(GroupId, OpenSos)> {
        let mut all = self.open_sos_in(now, self.groups.iter());
        all.retain(|it| self.groups.get(it.0).is_ok_and(|it| self.heeds(it)));
        all
    }

    pub(super) fn open_sos_in<'a>(
        &self,
        now: Now,
        groups: impl Iterator<Item = &'a Group>,
    ) -> Vec<(GroupId, OpenSos)> {
        let (closed, mut all) = (LazyCell::new(|| self.closed_sos()), Vec::new());
        for group in groups {
            for mut it in group.open_sos(&self.cx, now) {
                it.is_unconfirmed |= group.may_lack_closing(&self.cx, &it.sos)
                    && self.caller.said.raised().is_none_or(|own| own.name() != it.sos.name());
                all.extend(self.end_of(&it.sos, &closed).is_none().then(|| (group.id(), it)));
            }
        }
        all
    }

    /// The user's last call and a group that it was raised in, if nobody is known to have closed it and no group has it.
    pub fn lapsed_sos(&self, now: Now) -> Option<(GroupId, Sos)> {
        let LastCall { sos, group, .. } = self.caller.said.call.as_ref()?;
        let has_it = |group: &Group| {
            group.own_sos(&self.cx, now).iter().any(|it| it.sos.id == sos.id) && self.heeds(group)
        };
        (!self.groups.iter().any(has_it) && self.end_of(sos, &self.closed_sos()).is_none())
            .then(|| (*group, sos.clone()))
    }

    /// The groups that a call is for: the user's own, and their private conversations only if they have no other.
    ///
    /// A group in which the user is alone for now counts, since whoever joins is told. It is just not enough.
    pub fn sos_audience(&self, now: Now) -> Vec<GroupId> {
        self.sos_audience_among(now, |_| true)
    }

    fn sos_audience_among(&self, now: Now, is_meant: impl Fn(GroupId) -> bool) -> Vec<GroupId> {
        let own = || self.groups.iter().filter(|it| it.seats(self.cx.me) && self.heeds(it));
        let organisation = self.organisation().map(|it| it.id);
        let is_team = |it: &Group| !api::is_direct(&it.view(&self.cx, now.instant), organisation);
        let has_team = LazyCell::new(|| own().any(|it| it.size() > 1 && is_team(it)));
        own().filter(|it| is_meant(it.id()) && (is_team(it) || !*has_team)).map(Group::id).collect()
    }

    /// Calls for help in these groups, and gives the ID of the SOS. It fails only if no group takes it.
    ///
    /// Each call is a new one, since the last may have been closed or silenced by someone whom this node can't hear.
    /// It takes the place of those that are open, and begins with the last position that is known. Within
    /// [`Node::once`] its ID follows from the retry key, so that a lost disk makes no second call of it. After a loss
    /// only the members can say whether that ID has been used, so the others stay open until they have had their say.
    pub fn raise_sos(
        &mut self,
        now: Now,
        groups: &[GroupId],
        location: Option<Location>,
    ) -> Result<MessageId, Error> {
        let given = location.map(|it| sighting(it, now)).transpose()?;
        let secret = self.cx.identity.derive_key("tidewater retry tags");
        let keyed = self.cx.retry_tag.map(|it| codec::hash("sos retry", &(*secret, it)));
        let id = Sos::id_for(self.cx.me, keyed.unwrap_or_else(|| self.cx.rng.random()));
        let earlier = Vec::from_iter(self.own_sos(now).into_values().flatten().map(|it| it.1));
        let said = self.caller.said.review(&self.cx);
        let own = earlier.iter().filter(|it| it.is_own).map(|it| &it.sos);
        let own = Vec::from_iter(own.chain(said.call.as_ref().map(|it| &it.sos)).cloned());
        let known = own.iter().filter_map(|it| it.sighting).chain(said.here.map(|it| it.given));
        let shared = self.groups.iter().filter_map(|it| it.own_location(&self.cx, now));
        let shared =
            shared.map(|it| Sighting::new(it.location, now.unix_s.saturating_sub(it.age_s)));
        let last_seen = known.chain(shared).max_by_key(|it| it.found_at_unix_s);
        let sos = Sos {
            step: SosStep::Raise,
            caller: self.cx.me,
            id,
            raised_at_unix_s: now.unix_s,
            sighting: given.or(last_seen.map(|it| Sighting { serial: 0, ..it })),
            responders: Vec::new(),
            source: None,
        };
        if own.iter().any(|it| it.id == id) || self.end_of(&sos, &self.closed_sos()).is_some() {
            return Ok(id);
        }
        let mut outcome = Err(Error::NotAMember);
        for &group in groups {
            outcome = outcome.or(self.send_sos(now, group, sos.content(), &sos).map(|()| group));
        }
        let called = BTreeSet::from_iter(groups);
        let spared = self.sos_audience_among(now, |it| !called.contains(&it));
        let spared = spared.into_iter().filter_map(|it| self.own_join(it)).collect();
        let may_be_repeat = keyed.is_some() && self.cx.lives.has_lost_one();
        let origin = Origin::Raised(self.cx.run);
        let call = LastCall { sos, group: outcome?, origin, spared, may_be_repeat };
        let others = own.iter().chain(earlier.iter().map(|it| &it.sos));
        for it in others.filter(|it| it.id != id && !may_be_repeat) {
            said::end(&mut self.cx.records, &it.next(SosStep::CopyClosed));
        }
        (self.caller.said.call, self.caller.said.here) = (Some(call), None);
        self.tell_clock();
        self.tend_own_sos(now);
        self.post.hurry(now.instant);
        Ok(id)
    }

    /// Gives the user's SOS a position at once, however soon after the last.
    pub fn locate_sos(&mut self, now: Now, id: MessageId, location: Location) -> Result<(), Error> {
        let given = sighting(location, now)?;
        let call = self.caller.said.review(&self.cx).trusted().map(|it| it.id);
        let shown = self.own_sos(now).remove(&id).unwrap_or_default();
        if !shown.iter().any(|(_, it)| it.is_standing() || it.is_told && call == Some(id))
            || self.end_of(&shown[0].1.sos, &self.closed_sos()).is_some()
        {
            return Err(Error::NoOpenSos);
        }
        self.caller.said.give(self.cx.run, given, true);
        self.tend_own_sos(now);
        self.post.hurry(now.instant);
        Ok(())
    }

    /// Has a location follow the user's SOS, once it is worth a message.
    pub(super) fn follow_own_sos(&mut self, now: Now, location: Location) {
        let given = Sighting::new(location, now.unix_s);
        self.caller.said.review(&self.cx).give(self.cx.run, given, false);
        self.tend_own_sos(now);
    }

    /// Says that the user is responding, in each group where this SOS is open and that has not been said.
    pub fn respond_to_sos(&mut self, now: Now, id: MessageId) -> Result<(), Error> {
        let me = self.cx.me;
        self.answer_sos(now, id, |it| {
            (it.sos.caller != me && !it.has_responded)
                .then(|| Sos { responders: vec![me], ..it.sos.next(SosStep::Respond) })
        })
        .map(drop)
    }

    /// Closes it in each group where it is open. The caller's node does so in the rest.
    pub fn close_sos(&mut self, now: Now, id: MessageId) -> Result<(), Error> {
        let sos = match self.lapsed_sos(now).filter(|it| it.1.id == id) {
            Some((_, lapsed)) => lapsed,
            None => self.answer_sos(now, id, |it| Some(it.sos.next(SosStep::Close)))?,
        };
        if sos.caller == self.cx.me {
            said::end(&mut self.cx.records, &sos.next(SosStep::Close));
            self.tend_own_sos(now);
        }
        Ok(())
    }

    fn answer_sos(
        &mut self,
        now: Now,
        id: MessageId,
        answer: impl Fn(&OpenSos) -> Option<Sos>,
    ) -> Result<Sos, Error> {
        let mut outcome = Err(Error::NoOpenSos);
        for (group, open) in self.open_sos(now).into_iter().filter(|it| it.1.sos.id == id) {
            let sent =
                answer(&open).map_or(Ok(()), |it| self.send_sos(now, group, it.content(), &it));
            outcome = outcome.or(sent.map(|()| open.sos));
        }
        self.post.hurry(now.instant);
        outcome
    }

    /// A receipt tells a caller that their call has reached someone. In a request it is neither shown nor heard, and so has none.
    pub(super) fn withhold_sos_receipts(&self, group: &Group, run: Run, counts: &mut Ranges) {
        if sos::has_any(&self.cx.records, group.id()) && !self.heeds(group) {
            let numbers = sos::places(&self.cx.records, group.id()).map(|it| it.2);
            numbers.filter(|it| it.run == run).for_each(|it| counts.remove(it.count));
        }
    }

    /// A stranger neither rings the user nor closes what does.
    fn heeds(&self, group: &Group) -> bool {
        !self.consent.hides(group) && !self.consent.is_request(&self.cx, &self.groups, group)
    }

    fn own_join(&self, group: GroupId) -> Option<UpdateId> {
        Some(self.groups.get(group).ok()?.seat_of(self.cx.me)?.join)
    }

    /// So that no other group passes those calls on, or has them open again once this one is deleted.
    fn spread_closings(&mut self, group: GroupId) {
        let closed = sos::closed(&self.cx.records, group);
        if !closed.is_empty() && self.groups.get(group).is_ok_and(|it| self.heeds(it)) {
            sos::end_everywhere(&mut self.cx.records, &closed);
        }
    }

    /// The calls that any of the user's groups has closed. It reads them all, so ask once for many calls.
    fn closed_sos(&self) -> BTreeSet<Stub> {
        let closed = self.groups.iter().map(|it| (it, sos::closed(&self.cx.records, it.id())));
        closed.filter(|it| !it.1.is_empty() && self.heeds(it.0)).flat_map(|it| it.1).collect()
    }

    /// If a call has ended: the step by which its caller says so.
    fn end_of(&self, sos: &Sos, closed: &BTreeSet<Stub>) -> Option<SosStep> {
        let is_closed = closed.contains(&sos::stub(sos)) || sos::has_ended(&self.cx.records, sos);
        let elsewhere = is_closed.then_some(SosStep::CloseElsewhere);
        (sos.caller == self.cx.me)
            .then(|| said::end_of(&self.cx.records, sos))
            .flatten()
            .or(elsewhere)
    }

    fn send_sos(
        &mut self,
        now: Now,
        group: GroupId,
        content: Content,
        sos: &Sos,
    ) -> Result<(), Error> {
        self.send_with(now, group, content, &[Extension::Sos(sos.clone())], None).map(drop)
    }
}

fn sighting(location: Location, now: Now) -> Result<Sighting, Error> {
    location
        .position
        .is_on_earth()
        .then(|| Sighting::new(location, now.unix_s))
        .ok_or(Error::BadPosition)
}
