//! Who had a seat when, put together from what all the nodes said of their ledgers.

use std::{collections::BTreeMap, ops::Range};

use crate::{
    facts::{GroupFacts, Roster, SeatReport, UpdateFacts},
    history::{EpochId, Micros, Node, SeatState, UpdateKind, UpdateState},
};

pub struct Seats<'a> {
    group: &'a GroupFacts,
    /// For each person and generation: from the first word that the seat stands to the first that
    /// it does not, unless a tap gave it back or the group kept it in the end.
    terms: BTreeMap<Node, BTreeMap<u32, Range<Micros>>>,
    /// The roster of the epoch that most nodes ended in.
    pub prevailing: Roster,
}

impl<'a> Seats<'a> {
    pub fn new(group: &'a GroupFacts, end: Micros) -> Seats<'a> {
        let claims = group.logs.values().filter_map(|log| log.view_at(end).claim());
        let last_epoch = most_common(claims).and_then(|epoch| group.epochs.get(epoch));
        let prevailing = last_epoch.map(|epoch| epoch.roster.clone()).unwrap_or_default();

        let founded = |member| (member, BTreeMap::from([(0, 0..Micros::MAX)]));
        let mut terms: BTreeMap<_, _> = group.first_members.iter().map(founded).collect();
        for (&person, reports) in &group.seat_reports {
            let seats = terms.entry(person).or_default();
            for report in reports {
                let term = seats.entry(report.generation).or_insert(report.said.at..Micros::MAX);
                if report.state != SeatState::Standing {
                    term.end = term.end.min(report.said.at);
                } else if is_tapped_back(group, person, report, term.end) {
                    term.end = Micros::MAX;
                }
            }
            let Some(last) = seats.values_mut().next_back() else { continue };
            if prevailing.lists(person) {
                last.end = Micros::MAX;
            } else if last.end == Micros::MAX && group.view(person, end).claim().is_none() {
                // A join that died with its starter, or never left its island.
                last.end = last.start;
            }
        }
        Seats { group, terms, prevailing }
    }

    pub fn is_member(&self, person: Node, at: Micros) -> bool {
        self.until(person, at).is_some()
    }

    /// Whether a person had been given any seat by this time.
    pub fn has_joined(&self, person: Node, at: Micros) -> bool {
        self.terms.get(&person).is_some_and(|seats| seats.values().any(|term| term.start <= at))
    }

    /// The end of the seat that a person had at this time, if they had one.
    pub fn until(&self, person: Node, at: Micros) -> Option<Micros> {
        Some(self.terms.get(&person)?.values().find(|term| term.contains(&at))?.end)
    }

    pub fn members(&self, at: Micros) -> impl Iterator<Item = Node> {
        let seated = move |seats: &BTreeMap<_, Range<_>>| seats.values().any(|t| t.contains(&at));
        self.terms.iter().filter(move |(_, seats)| seated(seats)).map(|(&person, _)| person)
    }

    /// Each time at which someone's seat began or ended, in order.
    pub fn changes(&self) -> Vec<Micros> {
        let terms = self.terms.values().flat_map(BTreeMap::values);
        let mut times: Vec<Micros> = terms.flat_map(|term| [term.start, term.end]).collect();
        times.sort_unstable();
        times.dedup();
        times
    }

    /// The generation of a person's newest seat that anyone had heard of by this time.
    pub fn generation(&self, person: Node, at: Micros) -> u32 {
        let mut seats = self.terms.get(&person).into_iter().flatten();
        seats.rfind(|(_, term)| term.start <= at).map_or(0, |(&generation, _)| generation)
    }

    /// The reports, by this time, that a person's newest seat is gone. An overturned seat can be
    /// given again under the same generation, so only what was said since the last join counts.
    pub fn endings(&self, person: Node, at: Micros) -> impl Iterator<Item = &'a SeatReport> {
        let generation = self.generation(person, at);
        let joins = self.group.updates.iter().filter(move |u| u.kind == UpdateKind::Join(person));
        let last_join = joins.map(|join| join.started).filter(|started| started.at <= at).max();
        let reports = self.group.reports_on(person).iter().take_while(move |r| r.said.at <= at);
        reports.filter(move |report| {
            report.generation == generation
                && match report.state {
                    SeatState::Standing => false,
                    SeatState::Removed => true,
                    SeatState::Overturned => Some(report.said) > last_join,
                }
        })
    }

    /// The seat that a join or a removal is about. Its starter's ledger names it on taking it.
    pub fn named_by(&self, update: &UpdateFacts) -> Option<(Node, u32)> {
        let (person, state) = match update.kind {
            UpdateKind::Join(person) => (person, SeatState::Standing),
            UpdateKind::Remove(person) => (person, SeatState::Removed),
            UpdateKind::Refresh => return None,
        };
        let reports = self.group.reports_on(person);
        let effects = reports.iter().filter(|r| r.state == state && r.by == update.starter);
        let is_own = |r: &&SeatReport| (r.reporter, r.life) == (update.starter, update.life);
        let mut later = effects.clone().filter(|report| report.said > update.started);
        // Calls can overlap, and set-up's are not recorded, but a log has the seat just before the
        // first word on the update that changed it.
        let first_word = update.words.first().map(|word| word.said);
        let logged = effects.clone().filter(is_own).rfind(|report| {
            Some(report.said) < first_word && (update.due.is_none() || report.said > update.started)
        });
        // A tap for someone who is listed gives no new seat.
        if logged.is_none() && self.group.taps.iter().any(|tap| tap.made == update.started) {
            let known = reports.iter().filter(is_own).rfind(|report| report.said < update.started);
            let newest = || self.generation(person, update.started.at);
            return Some((person, known.map_or_else(newest, |report| report.generation)));
        }
        // Others may be late to report a removal that this starter made before the call.
        let is_news = |report: &&SeatReport| {
            let mut earlier = effects.clone().take_while(|other| other.said < update.started);
            state != SeatState::Removed || earlier.all(|old| old.generation != report.generation)
        };
        let called =
            || later.clone().find(is_own).or(later.find(is_news)).filter(|_| update.due.is_some());
        // A removal may wait until its starter has heard from the group. A restored starter is then
        // first reminded of its own earlier ones, so this one is the newest before its outcome,
        // or before the starter asks for another.
        let outcome = update.words.iter().find(|word| word.state != UpdateState::Pending);
        let repeats = self.group.updates.iter().filter(|other| {
            (other.starter, other.kind) == (update.starter, update.kind)
                && other.started > update.started
        });
        let until = repeats.map(|other| other.started).chain(outcome.map(|word| word.said)).min();
        let waited = until.filter(|_| state == SeatState::Removed).and_then(|until| {
            let own = effects.clone().filter(is_own);
            own.filter(|report| update.started < report.said && report.said < until)
                .max_by_key(|report| report.generation)
        });
        let effect = logged.or(waited).or_else(called);
        let newest = self.generation(person, update.started.at);
        let ended = reports.iter().any(|report| {
            (report.generation, report.state) == (newest, SeatState::Removed)
                && report.said < update.started
        });
        let likely = newest + u32::from(ended && state == SeatState::Standing);
        Some((person, effect.map_or(likely, |report| report.generation)))
    }

    /// Whether someone ended a person's seat, other than one from before they last came back.
    pub fn was_lost(&self, person: Node, as_of: Micros) -> bool {
        let views = self.group.logs.get(&person).map_or(&[][..], |log| log.views_until(as_of));
        let came_back = views.windows(2).rfind(|pair| pair[0].is_out() && !pair[1].is_out());
        let since = came_back.map_or(0, |pair| pair[1].since);
        let endings = |person| {
            let reports = self.group.reports_on(person).iter();
            reports.filter(|report| report.state != SeatState::Standing)
        };
        // A node may be late to report the end of an older seat.
        let newest = self.generation(person, since);
        let is_since = |report: &SeatReport| {
            report.said.at >= since
                && (report.generation >= newest || self.was_held(person, report))
        };
        let told = self.group.views_from(person, since).iter().any(|view| view.is_out());
        // A join that the group never took, since its inviter was out, ends in nobody's ledger.
        let mut joins = self.group.updates.iter().filter(|u| u.kind == UpdateKind::Join(person));
        endings(person).any(|report| is_since(report) || told)
            || (told && joins.any(|join| endings(join.starter).next().is_some()))
    }

    /// Whether this is a person's own news of the seat that their disk last knew them to have.
    /// A restored disk can be on a seat that the group has long since replaced, and a seat can
    /// come back when the removal that ended it is refused.
    fn was_held(&self, person: Node, report: &SeatReport) -> bool {
        let is_own = |other: &SeatReport| (other.reporter, other.life) == (person, report.life);
        let reports = self.group.reports_on(person).iter();
        let earlier = reports.take_while(|other| other.said < report.said);
        let held =
            earlier.filter(|other| is_own(other) && other.state == SeatState::Standing).last();
        is_own(report)
            && !report.replayed
            && held.is_none_or(|held| held.generation <= report.generation)
    }
}

/// Whether a report is of a tap for a seat that was held at this time, and that nobody has ended.
fn is_tapped_back(group: &GroupFacts, person: Node, report: &SeatReport, held: Micros) -> bool {
    let mut taps = group.taps.iter().filter(|tap| (held..=report.said.at).contains(&tap.made.at));
    let mut earlier = group.reports_on(person).iter().take_while(|it| it.said < report.said);
    taps.any(|tap| tap.node == report.by && group.named[&tap.number].lists(person))
        && !earlier.any(|it| (it.generation, it.state) == (report.generation, SeatState::Removed))
}

/// The epoch that most of these are, the higher of two that tie.
pub fn most_common(epochs: impl Iterator<Item = EpochId>) -> Option<EpochId> {
    let mut counts = BTreeMap::<EpochId, usize>::new();
    epochs.for_each(|epoch| *counts.entry(epoch).or_default() += 1);
    counts.into_iter().max_by_key(|&(_, count)| count).map(|(epoch, _)| epoch)
}
