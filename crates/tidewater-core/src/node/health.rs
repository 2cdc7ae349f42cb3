//! The mesh's [health](crate::health): who may ask, and what all that is known amounts to.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
};

use super::Node;
use crate::{
    api::{Concern, DeviceReport, Error, LinkHealth, MemberHealth, MeshHealth},
    context::Context,
    group::Group,
    health::{Inquiry, Report, Row},
    ids::{GroupId, PersonId},
    seam::{Class, Demand, Output, Reach, View},
    time::{Instant, Now},
    tuning,
    wire::Frame,
};

impl Node {
    /// How the members of one group are doing, or those of all that the user has accepted.
    ///
    /// It has them asked for the next few seconds, so a client calls it again and again while someone is looking.
    pub fn health(&mut self, now: Now, group: Option<GroupId>) -> Result<MeshHealth, Error> {
        self.cx.set_time(now);
        if let Some(id) = group {
            self.shares_health(self.listed(id)?).then_some(()).ok_or(Error::NotAMember)?;
        }
        let mut reports = self.reports(now);
        let usual = most_common(reports.values().map(|it| &it.version)).cloned();
        let mut seats = BTreeMap::<_, Vec<_>>::new();
        let is_meant = |it: &&Group| group.is_none_or(|id| id == it.id()) && self.shares_health(it);
        for group in self.groups.iter().filter(is_meant) {
            group.members().iter().for_each(|&it| seats.entry(it).or_default().push(group));
        }
        seats.retain(|&it, _| !self.cx.organisation.is_revoked(it));
        let members = Vec::from_iter(seats.iter().map(|(&id, groups)| {
            describe((&self.cx, &self.inquiry), (id, groups), reports.remove(&id), usual.as_deref())
        }));
        let mut people = Vec::from_iter(members.iter().filter(|it| it.id != self.cx.me));
        people.sort_by_cached_key(|it| {
            let is_missed = it.concerns.first().is_some_and(|&it| it <= Concern::NeverSeen)
                || seats[&it.id].iter().any(|group| group.is_away(it.id));
            (!it.is_in_reach, is_missed, it.heard_s_ago.is_none())
        });
        let people = Vec::from_iter(people.iter().map(|it| it.id));
        let to_ask = self.inquiry.look(self.cx.now, &people, |it| is_silent(&self.cx, it));
        Ok(MeshHealth { members, to_ask })
    }

    pub(super) fn tick_health(&mut self) {
        if std::mem::replace(&mut self.inquiry.steady_since, self.cx.steady_since)
            != self.cx.steady_since
        {
            redate_this_run(&mut self.cx);
        }
        let (cx, net) = (&self.cx, &self.cx.view());
        let is_calm = LazyCell::new(|| !net.is_congested() && net.has_room(Demand::Deferrable));
        let has_room = move |it| *is_calm && net.has_room(Demand::Small(it));
        if let Some((person, number)) = self.inquiry.next(cx.now, |it| net.heard_at(it), has_room) {
            self.cx.emit(Output::SayNow(person, Class::Bulk, &Frame::Health(number, None)));
        }
    }

    pub(super) fn on_health(&mut self, peer: PersonId, number: u8, report: Option<Report>) {
        let Some(report) = report else {
            if !self.cx.organisation.is_revoked(peer)
                && self.groups.iter().any(|it| it.clears(peer) && self.shares_health(it))
            {
                self.inquiry.on_question(self.cx.now, peer);
                let answer = Frame::Health(number, Some(own_report(&self.cx)));
                self.cx.emit(Output::SayNow(peer, Class::Bulk, &answer));
            }
            return;
        };
        let cx = &mut self.cx;
        let (now, trip) = (Now { instant: cx.now, unix_s: cx.unix_s }, cx.view().round_trip(peer));
        if let Some(report) =
            self.inquiry.on_answer(now, (peer, number), report, trip.unwrap_or_default())
        {
            let row = Row { person: peer, report, taken: (cx.run, cx.now.0, cx.unix_s) };
            redate_earlier_runs(cx, &row);
            cx.records.put(&Row::key(peer), &row);
        }
    }

    /// Anyone can make a request, and give themselves a seat in it.
    fn shares_health(&self, group: &Group) -> bool {
        group.seats(self.cx.me)
            && !self.consent.hides(group)
            && !self.consent.is_request(&self.cx, &self.groups, group)
    }

    /// The last report of each member, and this node's own. Those of people who have gone are erased.
    fn reports(&mut self, now: Now) -> BTreeMap<PersonId, DeviceReport> {
        let groups = self.groups.iter().filter(|it| self.shares_health(it));
        let members = BTreeSet::from_iter(groups.flat_map(Group::members).copied());
        self.inquiry.retain(|it| members.contains(it));
        let cx = &mut self.cx;
        let mut rows: Vec<Row> = cx.records.scan(&Row::all(), usize::MAX);
        for gone in rows.extract_if(.., |it| !members.contains(&it.person)) {
            cx.records.delete(&Row::key(gone.person));
        }
        let has_heard = rows.iter().any(|it| it.taken.0 == cx.run);
        rows.push(Row {
            person: cx.me,
            report: own_report(cx),
            taken: (cx.run, cx.now.0, cx.unix_s),
        });
        let mut reports =
            BTreeMap::from_iter(rows.into_iter().map(|Row { person, report, taken }| {
                let Report { site, unix_s, spare_mb, version } = report;
                let age_s = now.since(taken, (cx.run, self.started_at)).as_secs();
                // Within a run it shows if this node's own clock has been set since.
                let own =
                    if taken.0 == cx.run { now.unix_s.saturating_sub(age_s) } else { taken.2 };
                let clock_ahead_s = unix_s.checked_signed_diff(own).unwrap_or(i64::MAX);
                (person, DeviceReport { age_s, site, clock_ahead_s, spare_mb, version })
            }));
        let median = median(reports.values().map(|it| it.clock_ahead_s));
        reports
            .values_mut()
            .for_each(|it| it.clock_ahead_s = it.clock_ahead_s.saturating_sub(median));
        // An earlier run's reports say nothing of this node's clock, which may have been set while it was off.
        if let Some(own) = reports.get_mut(&cx.me).filter(|_| !has_heard) {
            own.clock_ahead_s = 0;
        }
        reports
    }
}

/// Of two in the middle, it is the nearer to this node's own clock.
fn median(leads: impl Iterator<Item = i64>) -> i64 {
    let mut leads = Vec::from_iter(leads);
    leads.sort_unstable();
    0.clamp(leads[(leads.len() - 1) / 2], leads[leads.len() / 2])
}

/// This node's clock has been set. Leads can be compared only if all rows are dated by one setting.
fn redate_this_run(cx: &mut Context) {
    let rows: Vec<Row> = cx.records.scan(&Row::all(), usize::MAX);
    for mut row in rows.into_iter().filter(|it| it.taken.0 == cx.run) {
        row.taken.2 = cx.unix_s.saturating_sub((cx.now - Instant(row.taken.1)).as_secs());
        cx.records.put(&Row::key(row.person), &row);
    }
}

/// It has been set since an earlier run if it now agrees with someone who then had the time of most, and it had not.
fn redate_earlier_runs(cx: &mut Context, new: &Row) {
    let agree = |a: i64, b: i64| a.abs_diff(b) <= tuning::WRONG_CLOCK_S;
    let Some(old) = cx.records.get::<Row>(&Row::key(new.person)) else { return };
    if old.taken.0 == cx.run || agree(old.lead_s(), 0) || !agree(new.lead_s(), 0) {
        return;
    }
    let rows: Vec<Row> = cx.records.scan(&Row::all(), usize::MAX);
    if agree(old.lead_s(), median(rows.iter().map(Row::lead_s).chain([0]))) {
        for mut row in rows.into_iter().filter(|it| it.taken.0 == old.taken.0) {
            row.taken.2 =
                row.taken.2.saturating_add_signed(old.lead_s().saturating_sub(new.lead_s()));
            cx.records.put(&Row::key(row.person), &row);
        }
    }
}

fn own_report(cx: &Context) -> Report {
    Report::own(cx.site.as_deref(), cx.unix_s, cx.records.spare_bytes())
}

/// By this node's own tries.
fn is_silent(cx: &Context, person: PersonId) -> bool {
    cx.view().reach(person) >= Reach::Suspect
}

fn most_common<T: Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut counts = BTreeMap::<T, usize>::new();
    values.for_each(|it| *counts.entry(it).or_default() += 1);
    counts.into_iter().max_by_key(|it| it.1).map(|it| it.0)
}

/// Someone with a seat in these groups, where most run the `usual` release.
fn describe(
    (cx, inquiry): (&Context, &Inquiry),
    (id, groups): (PersonId, &[&Group]),
    report: Option<DeviceReport>,
    usual: Option<&str>,
) -> MemberHealth {
    let (net, spoke_at) = (cx.view(), groups.iter().filter_map(|it| it.spoke_at(id)).max());
    let heard_at = net.heard_at(id).max(spoke_at).max((id == cx.me).then_some(cx.now));
    let silence = heard_at.map(|at| cx.now - at);
    let heard_s_ago = silence.map(|it| it.as_secs()).or(report.as_ref().map(|it| it.age_s));
    let is_silent = (is_silent(cx, id) || inquiry.has_waited_for(cx.now, id, net.heard_at(id)))
        && spoke_at.is_none_or(|at| cx.now - at >= tuning::WATCHED_SILENCE);
    let has_other_wire = is_silent && cx.symptoms.other_version(id, net.heard_at(id)).is_some();
    let is_seen =
        has_other_wire || heard_s_ago.is_some() || groups.iter().any(|it| it.has_leaf_of(id));
    let says = |is_so: &dyn Fn(&DeviceReport) -> bool| report.as_ref().is_some_and(is_so);
    let profile = groups.iter().filter_map(|it| it.profile_of(id)).max_by_key(|it| it.version);
    let (is_missed, sleeps) =
        (is_silent && is_seen && !has_other_wire, profile.is_some_and(|it| it.whereabouts.sleeps));
    let concerns = [
        (Concern::OtherWire, has_other_wire),
        (Concern::TwoDevices, cx.symptoms.is_on_two_devices(cx.now, id)),
        (Concern::Silent, is_missed && !sleeps),
        // In a large group first leaves spread slowly, so the lack of one says little until someone has tried them.
        (Concern::NeverSeen, !is_seen && (is_silent || groups.iter().any(|it| it.is_away(id)))),
        (Concern::LowDisk, says(&|it| it.spare_mb.is_some_and(|it| it < crate::api::LOW_DISK_MB))),
        (Concern::WrongClock, says(&|it| it.clock_ahead_s.unsigned_abs() > tuning::WRONG_CLOCK_S)),
        (Concern::OtherRelease, says(&|it| Some(&*it.version) != usual)),
        (Concern::SilentPhone, is_missed && sleeps),
    ];
    MemberHealth {
        id,
        name: profile.map(|it| cx.name_of(it).to_owned()).unwrap_or_default(),
        concerns: concerns.into_iter().filter_map(|(it, is_so)| is_so.then_some(it)).collect(),
        is_in_reach: !is_silent && silence.is_some_and(|it| it < tuning::HEALTH_LATELY),
        heard_s_ago,
        link: net.heard_at(id).map(|at| LinkHealth {
            age_s: (cx.now - at).as_secs(),
            is_relayed: net.is_relayed(id),
            round_trip_ms: net.round_trip(id).map(|it| it.as_millis() as u64),
        }),
        report,
    }
}
