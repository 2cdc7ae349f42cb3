//! The commands on [calls for help](crate::messages::sos). One SOS has the same ID in all of its groups.

use std::collections::BTreeSet;

use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::Node;
use crate::{
    api::{self, Error, Extension, Location, OpenSos, Sighting, Sos, SosStep},
    group::Group,
    ids::{GroupId, MessageId, Run, UpdateId},
    messages::sos,
    ranges::Ranges,
    records::{Key, Records, Table},
    time::Now,
    tuning,
};

/// The user's last call, until it is known to be closed. Its messages can be handed back, marked or erased, and this stays.
#[derive(Serialize, Deserialize)]
pub(super) struct LastCall {
    /// Only its name and its time.
    sos: Sos,
    /// One of the groups that it was raised in.
    group: GroupId,
    /// The joins of the user's seats that it need not go to, or not again.
    seats: BTreeSet<UpdateId>,
    /// The run that raised it, and the last loss that was known then.
    life: (Run, Option<u64>),
}

impl LastCall {
    pub(super) fn load(records: &Records) -> Option<LastCall> {
        records.get(&last_call_key())
    }
}

impl Node {
    /// Those that are open in the groups where the user has a seat, but for requests.
    pub fn open_sos(&self, now: Now) -> Vec<(GroupId, OpenSos)> {
        let open = |group: &Group| {
            let all = group.open_sos(&self.cx, now);
            let is_heeded = !all.is_empty()
                && !self.consent.hides(group)
                && !self.consent.is_request(&self.cx, &self.groups, group);
            Vec::from_iter(all.into_iter().filter(|_| is_heeded).map(|it| (group.id(), it)))
        };
        self.groups.iter().flat_map(open).collect()
    }

    /// The user's last call and a group that it was raised in, if nobody is known to have closed it and no group has it.
    pub fn lapsed_sos(&self, now: Now) -> Option<(GroupId, Sos)> {
        let last = self.last_call.as_ref().filter(|it| !self.is_closed_anywhere(&it.sos))?;
        let is_open = self.open_sos(now).iter().any(|it| it.1.sos.name() == last.sos.name());
        (!is_open).then(|| (last.group, last.sos.clone()))
    }

    /// The groups that a call is for: the user's own, and their private conversations only if they have no other.
    ///
    /// A group in which the user is alone for now counts, since whoever joins is told. It is just not enough.
    pub fn sos_audience(&self, now: Now) -> Vec<GroupId> {
        let mut all = Vec::from_iter(self.groups().into_iter().flat_map(|it| self.group(now, it)));
        all.retain(|it| !it.is_request && it.members.iter().any(|it| it.id == self.cx.me));
        let organisation = self.organisation().map(|it| it.id);
        let is_team = |it: &api::Group| !api::is_direct(it, organisation);
        if all.iter().any(|it| is_team(it) && it.members.len() > 1) {
            all.retain(is_team);
        }
        all.iter().map(|it| it.id).collect()
    }

    /// Calls for help in these groups, and gives the ID of the SOS. It fails only if no group takes it.
    ///
    /// Each call is a new one, since the last may have been closed or silenced by someone whom this node can't hear.
    /// It takes the place of those that are open, and begins with their last position.
    pub fn raise_sos(
        &mut self,
        now: Now,
        groups: &[GroupId],
        location: Option<Location>,
    ) -> Result<MessageId, Error> {
        location.map_or(Ok(()), check)?;
        let earlier = self.own_sos(now);
        let last_seen =
            earlier.iter().filter_map(|it| it.1.sighting).max_by_key(|it| it.found_at_unix_s);
        let here =
            location.map(|location| Sighting { serial: 0, found_at_unix_s: now.unix_s, location });
        let sos = Sos {
            step: SosStep::Raise,
            caller: self.cx.me,
            id: MessageId(self.cx.rng.random()),
            raised_at_unix_s: now.unix_s,
            sighting: here.or(last_seen.map(|it| Sighting { serial: 0, ..it })),
            responders: Vec::new(),
            source: None,
        };
        let mut outcome = Err(Error::NotAMember);
        let all = BTreeSet::from_iter(earlier.iter().map(|it| &it.0).chain(groups));
        for &group in all {
            outcome = outcome.or(self.send_sos(now, group, sos.clone()).map(|()| group));
        }
        let group = outcome?;
        // They come second, so no reader is without a call in between. With no room for them, both stay open.
        for (group, it) in earlier {
            _ = self.send_sos(now, group, it.next(SosStep::CopyClosed));
        }
        let seats = self.sos_audience(now).into_iter().filter_map(|it| self.own_join(it)).collect();
        let life = (self.cx.run, self.loss_found_at());
        self.keep_last_call(Some(LastCall { sos: sos.next(sos.step), group, seats, life }));
        self.post.hurry(now.instant);
        Ok(sos.id)
    }

    /// Gives the user's SOS a position at once, however soon after the last.
    pub fn locate_sos(&mut self, now: Now, id: MessageId, location: Location) -> Result<(), Error> {
        check(location)?;
        let mut outcome = Err(Error::NoOpenSos);
        for (group, sos) in self.own_sos(now).into_iter().filter(|it| it.1.id == id) {
            outcome = self.send_sos(now, group, located(&sos, location, now)).or(outcome);
        }
        self.post.hurry(now.instant);
        outcome
    }

    /// Says that the user is responding, in each group where this SOS is open and that has not been said.
    pub fn respond_to_sos(&mut self, now: Now, id: MessageId) -> Result<(), Error> {
        let me = self.cx.me;
        self.answer_sos(now, id, |it| {
            (it.caller != me && !it.responders.contains(&me))
                .then(|| Sos { responders: vec![me], ..it.next(SosStep::Respond) })
        })
    }

    /// Closes it in each group where it is open. The caller's node does so in the rest.
    pub fn close_sos(&mut self, now: Now, id: MessageId) -> Result<(), Error> {
        let is_lapsed = self.lapsed_sos(now).is_some_and(|it| it.1.id == id);
        if !is_lapsed {
            self.answer_sos(now, id, |it| Some(it.next(SosStep::Close)))?;
        }
        if self.last_call.as_ref().is_some_and(|it| it.sos.id == id) {
            self.keep_last_call(None);
        }
        Ok(())
    }

    fn answer_sos(
        &mut self,
        now: Now,
        id: MessageId,
        answer: impl Fn(&Sos) -> Option<Sos>,
    ) -> Result<(), Error> {
        let mut outcome = Err(Error::NoOpenSos);
        for (group, open) in self.open_sos(now).into_iter().filter(|it| it.1.sos.id == id) {
            let sent = answer(&open.sos).map_or(Ok(()), |it| self.send_sos(now, group, it));
            outcome = outcome.or(sent);
        }
        self.post.hurry(now.instant);
        outcome
    }

    /// Has a location follow the user's SOS, if it is worth a message.
    pub(super) fn follow_own_sos(&mut self, now: Now, location: Location) {
        for (group, sos) in self.own_sos(now) {
            let last = sos.sighting.filter(|_| !sos.has_earlier_sighting());
            if last.is_none_or(|last| is_news(last, location, now)) {
                // A busy group gets the next.
                _ = self.send_sos(now, group, located(&sos, location, now));
            }
        }
    }

    /// Only the caller is in all the groups of an SOS. So its node tells the others of a closing in one, and calls new ones.
    pub(super) fn tend_own_sos(&mut self, now: Now) {
        let open = self.own_sos(now);
        let mut closed = std::collections::BTreeMap::new();
        for (group, sos) in &open {
            if *closed.entry(sos.id).or_insert_with(|| self.is_closed_anywhere(sos)) {
                _ = self.send_sos(now, *group, sos.next(SosStep::CloseElsewhere));
            }
        }
        match self.last_call.take() {
            Some(last) if self.is_closed_anywhere(&last.sos) => self.keep_last_call(None),
            Some(last) => self.call_new_seats(now, last, &open),
            None => {}
        }
    }

    /// A disk that has been put back may lack the closing, and must not ring those who never had the call.
    fn call_new_seats(&mut self, now: Now, mut last: LastCall, open: &[(GroupId, Sos)]) {
        let open = Vec::from_iter(open.iter().filter(|it| it.1.id == last.sos.id));
        let is_of_this_life = last.life.0 == self.cx.run || last.life.1 == self.loss_found_at();
        let known = last.seats.len();
        if is_of_this_life && !open.is_empty() {
            let mut sos = last.sos.clone();
            open.iter().for_each(|it| sos.merge(&it.1));
            // Another group is not told who is in these.
            sos.responders.clear();
            for group in self.sos_audience(now) {
                if let Some(join) = self.own_join(group).filter(|it| !last.seats.contains(it))
                    && (open.iter().any(|it| it.0 == group)
                        || self.send_sos(now, group, sos.clone()).is_ok())
                {
                    last.seats.insert(join);
                }
            }
        }
        if last.seats.len() > known {
            self.cx.records.put(&last_call_key(), &last);
            self.post.hurry(now.instant);
        }
        self.last_call = Some(last);
    }

    fn keep_last_call(&mut self, last: Option<LastCall>) {
        match &last {
            Some(it) => self.cx.records.put(&last_call_key(), it),
            None => self.cx.records.delete(&last_call_key()),
        }
        self.last_call = last;
    }

    fn own_join(&self, group: GroupId) -> Option<UpdateId> {
        Some(self.groups.get(group).ok()?.seat_of(self.cx.me)?.join)
    }

    fn is_closed_anywhere(&self, sos: &Sos) -> bool {
        self.groups.iter().any(|it| sos::is_closed(&self.cx.records, it.id(), sos))
    }

    /// A receipt tells a caller that their call has reached someone. In a request it is neither shown nor heard, and so has none.
    pub(super) fn withhold_sos_receipts(&self, group: &Group, run: Run, counts: &mut Ranges) {
        if sos::has_any(&self.cx.records, group.id())
            && self.consent.is_request(&self.cx, &self.groups, group)
        {
            let numbers = sos::places(&self.cx.records, group.id()).map(|it| it.2);
            numbers.filter(|it| it.run == run).for_each(|it| counts.remove(it.count));
        }
    }

    /// Another's word that the user has called is not enough, or any member could have them followed.
    /// Nor is a call from an earlier seat, which may be closed or have counted for nobody, and must not stand for a new one.
    fn own_sos(&self, now: Now) -> Vec<(GroupId, Sos)> {
        let open = self.open_sos(now).into_iter();
        let own = open.filter(|(_, it)| {
            it.sos.caller == self.cx.me && it.message.is_some() && !it.is_unconfirmed
        });
        own.map(|(group, it)| (group, it.sos)).collect()
    }

    fn send_sos(&mut self, now: Now, group: GroupId, sos: Sos) -> Result<(), Error> {
        self.send_with(now, group, sos.content(), &[Extension::Sos(sos)], None).map(drop)
    }
}

fn last_call_key() -> Key {
    Key::own(Table::Own).and("sos")
}

fn check(location: Location) -> Result<(), Error> {
    location.position.is_on_earth().then_some(()).ok_or(Error::BadPosition)
}

/// The step that gives a call its next position. Its own first one beats that of an earlier call by its time.
fn located(sos: &Sos, location: Location, now: Now) -> Sos {
    let is_beaten = |it: &Sighting| sos.has_earlier_sighting() && it.found_at_unix_s < now.unix_s;
    let last = sos.sighting.filter(|it| !is_beaten(it));
    let serial = last.map_or(0, |it| it.serial.saturating_add(1));
    let sighting = Some(Sighting { serial, found_at_unix_s: now.unix_s, location });
    Sos { sighting, ..sos.next(SosStep::Locate) }
}

/// Whether a location is much more exact than the last, is elsewhere after a while, or shows that the last still holds.
fn is_news(last: Sighting, location: Location, now: Now) -> bool {
    let (was, is) = (last.location.position, location.position);
    let has_moved =
        was.lat_e7.abs_diff(is.lat_e7).max(was.lon_e7.abs_diff(is.lon_e7)) > tuning::SOS_STILL_E7;
    let accuracies = location.accuracy_m.zip(last.location.accuracy_m);
    let gap_s = if has_moved { tuning::SOS_GAPS_S.0 } else { tuning::SOS_GAPS_S.1 };
    accuracies.is_some_and(|(is, was)| is < was / 2)
        || now.unix_s.abs_diff(last.found_at_unix_s) >= gap_s
}
