//! The push: news goes down a tree to everyone in a roster, in two hops within one place.
//!
//! Whoever has an item [cuts](plan::cut) its audience into ranges, and gives one copy to a *relay*
//! in each, with the rest of that range as its *duty*. A relay does the same with its duty. If a
//! relay does not acknowledge its copy, the range is given to another. This makes delivery quick,
//! and no promise rests on it: whatever it misses, [anti-entropy](crate::sync) brings.
//!
//! What is for other [places] goes by way of this place's *gateway*, its first member who answers.
//! So a thin link carries one copy, and has one sender, whose congestion control can keep it clear.
//!
//! This module only says who is sent what duty.

pub mod parking;
pub mod places;
mod plan;
pub mod survey;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use places::{Label, Places};
use survey::Survey;

use crate::{
    MAX_DATAGRAM_BYTES,
    epochs::roster::Roster,
    ids::PersonId,
    net::{Class, Reach},
    positions::Positions,
    time::Instant,
    transport::Transport,
    tuning,
    wire::Item,
};

/// An item on its way.
pub struct Parcel {
    pub item: Item,
    /// Tells it from every other.
    pub id: [u8; 16],
    /// About how long it is.
    pub bytes: usize,
    pub class: Class,
    /// Those whom it is for. Duties are positions in this.
    pub roster: Roster,
}

/// One copy to send.
pub struct Copy {
    pub to: PersonId,
    /// Its duty.
    pub readers: Positions,
    /// Names the duty, if it is to be given to another should this copy be late.
    pub job: Option<u64>,
}

impl Copy {
    /// One with no duty.
    pub fn direct(to: PersonId) -> Copy {
        Copy { to, readers: Positions::default(), job: None }
    }
}

/// Some readers who get one copy between them.
struct Range {
    readers: Vec<u16>,
    /// Who may take it, best first, if it crosses between places. Otherwise any of the readers may.
    carriers: Option<Vec<PersonId>>,
}

/// A duty that has been given out.
struct Job {
    id: u64,
    parcel: Arc<Parcel>,
    relay: PersonId,
    range: Range,
    /// Whether it has been given out before.
    is_repeat: bool,
    begun_at: Instant,
}

/// One group's push.
#[derive(Default)]
pub struct Push {
    pub places: Places,
    pub survey: Survey,
    jobs: VecDeque<Job>,
    next_job: u64,
    /// The latest items, and whom this node has seen to for each. However often it is asked, it
    /// sends nobody an item twice.
    served: VecDeque<([u8; 16], Vec<bool>)>,
}

impl Push {
    /// Sets off an item of this node's own, to all of its roster but those in `except`, which are
    /// in order.
    pub fn originate(
        &mut self,
        transport: &Transport,
        parcel: &Arc<Parcel>,
        except: &[PersonId],
    ) -> Vec<Copy> {
        let (me, roster) = (transport.me, &parcel.roster);
        let (mut ranges, abroad) = self.cut(me, parcel, 0..roster.len() as u16);
        let mut gateways =
            if abroad.is_empty() { Vec::new() } else { self.gateways(transport, roster) };
        gateways.retain(|&gateway| gateway < me);
        let is_left = |&position: &u16| {
            let person = &roster[usize::from(position)];
            *person != me
                && Some(person) != gateways.first()
                && except.binary_search(person).is_err()
        };
        ranges.iter_mut().for_each(|range| range.readers.retain(is_left));
        let mut crossings = if gateways.is_empty() {
            crossings(transport, roster, abroad)
        } else {
            vec![Range {
                readers: abroad.into_values().flatten().collect(),
                carriers: Some(gateways.clone()),
            }]
        };
        crossings.iter_mut().for_each(|range| range.readers.retain(is_left));
        let assign = |range| self.assign(transport, parcel, range, None);
        crossings.into_iter().chain(ranges).filter_map(assign).collect()
    }

    /// Does a duty that came with an item. One that is not new to this node is passed on only if it
    /// came by the push a moment ago, so that nobody can have old ones sent round again.
    pub fn relay(
        &mut self,
        transport: &Transport,
        parcel: &Arc<Parcel>,
        duty: &Positions,
        is_new: bool,
    ) -> Vec<Copy> {
        if is_new && self.served.iter().all(|(id, _)| *id != parcel.id) {
            self.served.truncate(tuning::RECENT_PUSHES - 1);
            self.served.push_front((parcel.id, Vec::new()));
        }
        let served = self.served.iter_mut().find(|(id, _)| *id == parcel.id && !duty.is_empty());
        let Some((_, served)) = served else { return Vec::new() };
        served.resize(parcel.roster.len(), false);
        let is_due = |&position: &u16| {
            let at = usize::from(position);
            parcel.roster[at] != transport.me && !std::mem::replace(&mut served[at], true)
        };
        let duty: Vec<_> = duty.within(parcel.roster.len()).filter(is_due).collect();
        let (ranges, abroad) = self.cut(transport.me, parcel, duty.into_iter());
        let assign = |range| self.assign(transport, parcel, range, None);
        crossings(transport, &parcel.roster, abroad)
            .into_iter()
            .chain(ranges)
            .filter_map(assign)
            .collect()
    }

    /// Gives a duty to someone else. Within a place it is halved from the second time on, so that
    /// even where most are out of reach, those who are not are found in a few steps.
    pub fn reassign(
        &mut self,
        transport: &Transport,
        job: u64,
    ) -> Option<(Arc<Parcel>, Vec<Copy>)> {
        let at = self.jobs.iter().position(|open| open.id == job)?;
        let Job { parcel, range, is_repeat, begun_at, .. } = self.jobs.remove(at)?;
        (transport.now - begun_at < tuning::PUSH_LIFE).then_some(())?;
        let ranges = if is_repeat && range.carriers.is_none() {
            let halves = range.readers.chunks(range.readers.len().div_ceil(2));
            halves.map(|half| Range { readers: half.to_vec(), carriers: None }).collect()
        } else {
            vec![range]
        };
        let assign = |range| self.assign(transport, &parcel, range, Some(begun_at));
        let copies = ranges.into_iter().filter_map(assign).collect();
        Some((parcel, copies))
    }

    /// The duties that this member has lately been given.
    pub fn jobs_of(&self, relay: PersonId) -> Vec<u64> {
        self.jobs.iter().filter(|job| job.relay == relay).map(|job| job.id).collect()
    }

    /// A few readers who answer, and are as near as any, in order.
    pub fn nearest(&self, transport: &Transport, roster: &Roster, count: usize) -> Vec<PersonId> {
        let (me, home) = (transport.me, self.places.of(transport.me));
        let rank = |&person: &PersonId| {
            let (place, (reach, is_relayed)) = (self.places.of(person), way(transport, person));
            (
                reach >= Reach::Suspect,
                place.label != home.label,
                reach,
                is_relayed,
                place != home,
                me.affinity(person),
                person,
            )
        };
        let mut others: Vec<_> = roster.iter().filter(|&&it| it != me).map(rank).collect();
        if others.len() > count {
            others.select_nth_unstable(count);
        }
        let mut nearest: Vec<_> =
            others.into_iter().take(count).map(|(.., person)| person).collect();
        nearest.sort_unstable();
        nearest
    }

    /// Those to whom this node would send a short item for this roster, as its origin, a relay or
    /// a gateway. It keeps sessions with them, so that no message waits for a handshake.
    pub fn neighbours(&self, transport: &Transport, roster: &Roster) -> Vec<PersonId> {
        let (me, person) = (transport.me, |&position: &u16| roster[usize::from(position)]);
        let (home, abroad) = self.split(me, roster, 0..roster.len() as u16);
        let mut neighbours = Vec::new();
        for range in plan::cut(self.places.of(me).subnet, home.into_iter(), tuning::DIRECT_COPIES) {
            let people = range.iter().map(person);
            if people.clone().any(|person| person == me) {
                neighbours.extend(people);
            } else {
                let rank =
                    |&it: &PersonId| (transport.net.reach(it) == Reach::Down, me.affinity(it));
                neighbours.extend(people.min_by_key(rank));
            }
        }
        let gateways =
            if abroad.is_empty() { Vec::new() } else { self.gateways(transport, roster) };
        if gateways.contains(&me) {
            let carriers =
                abroad.values().map(|readers| carriers(transport, readers.iter().map(person)));
            neighbours.extend(carriers.filter_map(|carriers| carriers.first().copied()));
        }
        neighbours.extend(gateways.first());
        neighbours.retain(|&person| person != me);
        neighbours
    }

    /// All members of the ranges in this place in which nobody is known to answer.
    pub fn without_a_relay(&self, transport: &Transport, roster: &Roster) -> Vec<PersonId> {
        let (me, person) = (transport.me, |&position: &u16| roster[usize::from(position)]);
        let (home, _) = self.split(me, roster, 0..roster.len() as u16);
        let mut ranges =
            plan::cut(self.places.of(me).subnet, home.into_iter(), tuning::DIRECT_COPIES);
        ranges.retain(|range| range.iter().all(|it| transport.net.reach(person(it)) != Reach::Up));
        ranges.iter().flatten().map(person).filter(|&it| it != me).collect()
    }

    /// The first few in this place who may answer. All members pick the same.
    pub fn gateways(&self, transport: &Transport, roster: &[PersonId]) -> Vec<PersonId> {
        let label = self.places.of(transport.me).label;
        let is_fit = |&it: &PersonId| {
            self.places.of(it).label == label && transport.net.reach(it) < Reach::Suspect
        };
        roster.iter().copied().filter(is_fit).take(tuning::CARRIERS).collect()
    }

    /// Forgets the duties that it is too late to give to another.
    pub fn expire(&mut self, now: Instant) {
        self.jobs.retain(|job| now - job.begun_at < tuning::PUSH_LIFE);
    }

    /// Those of an audience who have this node's label, with their subnets; and the rest by label.
    fn split(
        &self,
        me: PersonId,
        roster: &Roster,
        audience: impl Iterator<Item = u16>,
    ) -> (Vec<(u64, u16)>, Abroad) {
        let (label, mut home, mut abroad) = (self.places.of(me).label, Vec::new(), Abroad::new());
        for position in audience {
            match self.places.of(roster[usize::from(position)]) {
                place if place.label == label => home.push((place.subnet, position)),
                place => abroad.entry(place.label).or_default().push(position),
            }
        }
        (home, abroad)
    }

    fn cut(
        &self,
        me: PersonId,
        parcel: &Parcel,
        audience: impl Iterator<Item = u16>,
    ) -> (Vec<Range>, Abroad) {
        // A long item takes longer to copy than to pass on, so its tree is narrower and deeper.
        let width = tuning::DIRECT_COPIES / parcel.bytes.div_ceil(MAX_DATAGRAM_BYTES).max(1);
        let (home, abroad) = self.split(me, &parcel.roster, audience);
        let ranges = plan::cut(
            self.places.of(me).subnet,
            home.into_iter(),
            width.max(tuning::FEWEST_COPIES),
        );
        (ranges.into_iter().map(|readers| Range { readers, carriers: None }).collect(), abroad)
    }

    /// Picks a range's relay. Within a place that is the one who answers best, and of those, one
    /// that differs by sender.
    fn assign(
        &mut self,
        transport: &Transport,
        parcel: &Arc<Parcel>,
        mut range: Range,
        begun_at: Option<Instant>,
    ) -> Option<Copy> {
        let person = |&position: &u16| parcel.roster[usize::from(position)];
        let relay = match &mut range.carriers {
            Some(carriers) => (!carriers.is_empty()).then(|| carriers.remove(0))?,
            None => {
                let rank = |&it: &PersonId| (way(transport, it), transport.me.affinity(it));
                range.readers.iter().map(person).min_by_key(rank)?
            }
        };
        range.readers.retain(|position| person(position) != relay);
        let readers = Positions::new(&range.readers);
        // If all of the range is down, the one copy only serves to notice a heal.
        let job = (!readers.is_empty() && transport.net.reach(relay) != Reach::Down).then(|| {
            self.next_job += 1;
            self.jobs.truncate(tuning::MOST_OPEN_DUTIES - 1);
            self.jobs.push_front(Job {
                id: self.next_job,
                parcel: parcel.clone(),
                relay,
                range,
                is_repeat: begun_at.is_some(),
                begun_at: begun_at.unwrap_or(transport.now),
            });
            self.next_job
        });
        Some(Copy { to: relay, readers, job })
    }
}

/// The readers in other places.
type Abroad = BTreeMap<Label, Vec<u16>>;

/// How well someone answers, best first.
fn way(transport: &Transport, person: PersonId) -> (Reach, bool) {
    (transport.net.reach(person), transport.net.is_relayed(person))
}

/// The few of some people who answer best.
fn carriers(transport: &Transport, people: impl Iterator<Item = PersonId>) -> Vec<PersonId> {
    let mut carriers: Vec<_> = people.collect();
    carriers.sort_by_cached_key(|&person| way(transport, person));
    carriers.truncate(tuning::CARRIERS);
    carriers
}

/// One range for each other place. A place to which there is no direct way is left to the first to
/// which there is, since camps often lie in a row.
fn crossings(transport: &Transport, roster: &Roster, abroad: Abroad) -> Vec<Range> {
    let (mut direct, mut beyond) = (Vec::new(), Vec::new());
    for readers in abroad.into_values() {
        let carriers = carriers(transport, readers.iter().map(|&at| roster[usize::from(at)]));
        let is_direct = matches!(way(transport, carriers[0]), (Reach::Up | Reach::Unknown, false));
        if is_direct { &mut direct } else { &mut beyond }
            .push(Range { readers, carriers: Some(carriers) });
    }
    match direct.first_mut() {
        Some(first) => first.readers.extend(beyond.into_iter().flat_map(|range| range.readers)),
        None => direct = beyond,
    }
    direct
}
