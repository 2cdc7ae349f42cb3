//! The push: news goes down a tree to everyone in a roster, in two hops within one place.
//!
//! Whoever has an item [cuts](plan::cut) its audience into ranges, and gives one copy to a *relay*
//! in each, with the rest of that range as its *duty*. A relay does the same with its duty. If a
//! relay does not acknowledge its copy, the range is given to another. This makes delivery quick,
//! and no promise rests on it: whatever it misses, [anti-entropy](crate::sync) brings.
//!
//! This module only says who is sent what duty. It alone knows of [places].

pub mod parking;
pub mod places;
mod plan;
pub mod survey;

use std::{collections::VecDeque, sync::Arc};

use places::Places;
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

/// A duty that has been given out.
struct Job {
    id: u64,
    parcel: Arc<Parcel>,
    relay: PersonId,
    duty: Vec<u16>,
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
    /// Sets off an item of this node's own, to all of its roster but those in `except`, which
    /// are in order.
    pub fn originate(
        &mut self,
        transport: &Transport,
        parcel: &Arc<Parcel>,
        except: &[PersonId],
    ) -> Vec<Copy> {
        let mut ranges = self.cut(transport.me, parcel, 0..parcel.roster.len() as u16);
        let is_left =
            |person: PersonId| person != transport.me && except.binary_search(&person).is_err();
        for range in &mut ranges {
            range.retain(|&position| is_left(parcel.roster[usize::from(position)]));
        }
        let assign = |range| self.assign(transport, parcel, range, None);
        ranges.into_iter().filter_map(assign).collect()
    }

    /// Does a duty that came with an item. One that is not `new` to this node is passed on only if
    /// it came by the push a moment ago, so that nobody can have old ones sent round again.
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
        let Some((_, served)) = self.served.iter_mut().find(|(id, _)| *id == parcel.id) else {
            return Vec::new();
        };
        if duty.is_empty() {
            return Vec::new();
        }
        served.resize(parcel.roster.len(), false);
        let is_due = |&position: &u16| {
            let at = usize::from(position);
            parcel.roster[at] != transport.me && !std::mem::replace(&mut served[at], true)
        };
        let duty: Vec<_> = duty.within(parcel.roster.len()).filter(is_due).collect();
        let ranges = self.cut(transport.me, parcel, duty.into_iter());
        let assign = |range| self.assign(transport, parcel, range, None);
        ranges.into_iter().filter_map(assign).collect()
    }

    /// A few readers who answer, and are as near as any, in order.
    pub fn nearest(&self, transport: &Transport, roster: &Roster, count: usize) -> Vec<PersonId> {
        let (me, home) = (transport.me, self.places.of(transport.me));
        let rank = |&person: &PersonId| {
            let place = self.places.of(person);
            let way = (transport.net.reach(person), transport.net.is_relayed(person));
            (way, place.label != home.label, place != home, me.affinity(person))
        };
        let mut others: Vec<_> =
            roster.iter().filter(|&&it| it != me).map(|it| (rank(it), *it)).collect();
        if others.len() > count {
            others.select_nth_unstable(count);
        }
        let mut nearest: Vec<_> =
            others.into_iter().take(count).map(|(_, person)| person).collect();
        nearest.sort_unstable();
        nearest
    }

    /// Gives a duty to someone else. From the second time on it is halved each time, so that even
    /// where most are out of reach, those who are not are found in a few steps.
    pub fn reassign(
        &mut self,
        transport: &Transport,
        job: u64,
    ) -> Option<(Arc<Parcel>, Vec<Copy>)> {
        let job = self.jobs.remove(self.jobs.iter().position(|open| open.id == job)?)?;
        (transport.now - job.begun_at < tuning::PUSH_LIFE).then_some(())?;
        let length = if job.is_repeat { job.duty.len().div_ceil(2) } else { job.duty.len() };
        let assign =
            |range: &[u16]| self.assign(transport, &job.parcel, range.to_vec(), Some(job.begun_at));
        let copies = job.duty.chunks(length).filter_map(assign).collect();
        Some((job.parcel, copies))
    }

    /// The duties that this member has lately been given.
    pub fn jobs_of(&self, relay: PersonId) -> Vec<u64> {
        self.jobs.iter().filter(|job| job.relay == relay).map(|job| job.id).collect()
    }

    /// Those to whom this node would send a short item for this roster, as its origin or as a
    /// relay. It keeps sessions with them, so that no message waits for a handshake.
    pub fn neighbours(&self, transport: &Transport, roster: &Roster) -> Vec<PersonId> {
        let place = |position: u16| (self.places.of(roster[usize::from(position)]), position);
        let audience = (0..roster.len() as u16).map(place);
        let mut neighbours = Vec::new();
        for range in plan::cut(self.places.of(transport.me), audience, tuning::DIRECT_COPIES) {
            let people = range.iter().map(|&position| roster[usize::from(position)]);
            if people.clone().any(|person| person == transport.me) {
                neighbours.extend(people.filter(|&person| person != transport.me));
            } else {
                let is_silent = |person| transport.net.reach(person) == Reach::Down;
                let rank = |&person: &PersonId| (is_silent(person), transport.me.affinity(person));
                neighbours.extend(people.min_by_key(rank));
            }
        }
        neighbours
    }

    /// Forgets the duties that it is too late to give to another.
    pub fn expire(&mut self, now: Instant) {
        self.jobs.retain(|job| now - job.begun_at < tuning::PUSH_LIFE);
    }

    fn cut(
        &self,
        me: PersonId,
        parcel: &Parcel,
        audience: impl Iterator<Item = u16>,
    ) -> Vec<Vec<u16>> {
        // A long item takes longer to copy than to pass on, so its tree is narrower and deeper.
        let width = tuning::DIRECT_COPIES / parcel.bytes.div_ceil(MAX_DATAGRAM_BYTES).max(1);
        let place =
            |position: u16| (self.places.of(parcel.roster[usize::from(position)]), position);
        plan::cut(self.places.of(me), audience.map(place), width.max(tuning::FEWEST_COPIES))
    }

    /// Picks a range's relay: the one who answers best, and of those, one that differs by sender.
    fn assign(
        &mut self,
        transport: &Transport,
        parcel: &Arc<Parcel>,
        mut range: Vec<u16>,
        begun_at: Option<Instant>,
    ) -> Option<Copy> {
        let rank = |&at: &usize| {
            let person = parcel.roster[usize::from(range[at])];
            (
                transport.net.reach(person),
                transport.net.is_relayed(person),
                transport.me.affinity(person),
            )
        };
        let relay = parcel.roster[usize::from(range.remove((0..range.len()).min_by_key(rank)?))];
        let readers = Positions::new(&range);
        // If all of the range is down, the one copy only serves to notice a heal.
        let job = (!range.is_empty() && transport.net.reach(relay) != Reach::Down).then(|| {
            self.next_job += 1;
            self.jobs.truncate(tuning::MOST_OPEN_DUTIES - 1);
            self.jobs.push_front(Job {
                id: self.next_job,
                parcel: parcel.clone(),
                relay,
                duty: range,
                is_repeat: begun_at.is_some(),
                begun_at: begun_at.unwrap_or(transport.now),
            });
            self.next_job
        });
        Some(Copy { to: relay, readers, job })
    }
}
