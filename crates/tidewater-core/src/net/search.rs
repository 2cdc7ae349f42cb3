//! Discovery: which silent peer to probe next, and which quiet one to knock at.
//!
//! Each pace has an allowance of its own that needs no acks, so a heal is always found, and a
//! partition costs the same however many peers lie behind it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use super::{bucket::Bucket, paths::Way, tuning};
use crate::{ids::PersonId, time::Instant};

/// Why a peer is sought, weakest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Interest {
    /// A neighbour has asked for a relay to it. Such a search asks no relays, or it would never end.
    Borrowed,
    /// It has just fallen silent, and the fault may be in the direct way alone.
    Suspected,
    Idle,
    /// It is one of many, of whom any that answers directly will do.
    Scanned,
    Eager,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Pace {
    First,
    Eager,
    Scan,
    Patient,
    Idle,
}

const PACES: [Pace; 5] = [Pace::First, Pace::Eager, Pace::Scan, Pace::Patient, Pace::Idle];

struct Sought {
    /// When each interest ends.
    until: [Instant; 5],
    probes: u32,
    pace: Pace,
    due_at: Instant,
}

/// A probe to send. Its cost is to be reported with [`Search::charge`].
pub struct Probe {
    pub person: PersonId,
    /// Whether to try through a relay too, and whether one that has worked lately comes first.
    pub is_relayed: bool,
    pub prefers_proven: bool,
    /// Whether this node seeks the peer for its own sake, and how often it has probed.
    pub is_own: bool,
    pub count: u32,
    /// Whether it is scanned for, and has had time to answer an earlier probe.
    pub is_overdue: bool,
    pace: Pace,
}

pub struct Search {
    sought: BTreeMap<PersonId, Sought>,
    /// For each pace, longest untried first.
    lines: [BTreeSet<(Instant, PersonId)>; 5],
    allowances: [Bucket; 5],
    /// For trying neighbours who are not known to be of use as relays.
    guesses: Bucket,
    /// For all probes together, while nothing is heard.
    in_silence: Bucket,
    /// When the first probe went that nothing has been heard since, from anyone.
    unheard_since: Option<Instant>,
    /// When the next sweep may be, and how long the last was before that.
    sweep_at: (Instant, Duration),
}

impl Search {
    pub fn new() -> Search {
        let rates = [
            tuning::FIRST_PROBES,
            tuning::EAGER_PROBES,
            tuning::SCAN_PROBES,
            tuning::PATIENT_PROBES,
            tuning::IDLE_PROBES,
        ];
        Search {
            sought: BTreeMap::new(),
            lines: Default::default(),
            allowances: rates.map(Bucket::new),
            in_silence: Bucket::new(tuning::DEAF_PROBES),
            unheard_since: None,
            guesses: Bucket::new(tuning::RELAY_GUESSES),
            sweep_at: Default::default(),
        }
    }

    /// Seeks a peer, or goes on doing so. One who `is_untried` gets a quick first look.
    pub fn add(&mut self, now: Instant, person: PersonId, interest: Interest, is_untried: bool) {
        let later = if interest == Interest::Scanned { Pace::Scan } else { Pace::Eager };
        let pace = if is_untried { Pace::First } else { later };
        let sought = self.sought.entry(person).or_insert_with(|| {
            self.lines[pace as usize].insert((now, person));
            Sought { until: Default::default(), probes: 0, pace, due_at: now }
        });
        let life =
            if interest < Interest::Idle { tuning::BRIEF_SEARCH_LIFE } else { tuning::SEARCH_LIFE };
        sought.until[interest as usize] = now + life;
        if interest > Interest::Idle && sought.pace > later && sought.pace != Pace::Patient {
            let due_at = sought.due_at;
            self.requeue(person, later, due_at);
        }
    }

    /// Whether a neighbour has lately asked for a relay to this peer.
    pub fn is_borrowed(&self, now: Instant, person: PersonId) -> bool {
        self.sought.get(&person).is_some_and(|it| now < it.until[Interest::Borrowed as usize])
    }

    /// Whether a scan has only just given this peer up, so that its answer is no sign of a heal.
    pub fn was_hasty(&self, now: Instant, person: PersonId) -> bool {
        self.sought.get(&person).is_some_and(|it| {
            now < it.until[Interest::Scanned as usize] && it.probes <= tuning::EARLY_PROBES
        })
    }

    pub fn remove(&mut self, person: PersonId) {
        if let Some(sought) = self.sought.remove(&person) {
            self.lines[sought.pace as usize].remove(&(sought.due_at, person));
        }
    }

    /// Someone has been heard, so this node is not jammed.
    pub fn on_heard(&mut self) {
        self.unheard_since = None;
    }

    pub fn contains(&self, person: PersonId) -> bool {
        self.sought.contains_key(&person)
    }

    /// There is a sign of this peer, so it is probed at once.
    pub fn hurry(&mut self, now: Instant, person: PersonId) {
        self.add(now, person, Interest::Suspected, true);
        self.requeue(person, Pace::First, now);
    }

    /// One peer is back, so the others may be too. Says whether it was time for another look at all.
    pub fn sweep(&mut self, now: Instant) -> bool {
        let ((sweep_at, wait), (least, most)) = (self.sweep_at, tuning::SWEEP_INTERVALS);
        if now < sweep_at {
            return false;
        }
        let wait = if now - sweep_at < least { (2 * wait).clamp(least, most) } else { least };
        self.sweep_at = (now + wait, wait);
        let swept: Vec<_> = self.sought.iter().map(|(&it, sought)| (it, sought.due_at)).collect();
        swept.into_iter().for_each(|(it, due_at)| self.requeue(it, Pace::First, due_at.min(now)));
        true
    }

    pub fn deadline(&self) -> Option<Instant> {
        PACES.into_iter().filter_map(|pace| Some(self.head(pace)?.0)).min()
    }

    /// The next probe that is due and allowed. Only a node that `has_company` can be patient, since
    /// the others in its camp are searching too.
    pub fn next(
        &mut self,
        now: Instant,
        round_trip: Duration,
        has_company: impl Fn() -> bool,
    ) -> Option<Probe> {
        loop {
            let due = |pace| Some((pace, self.head(pace).filter(|&(at, _)| at <= now)?.1));
            let (pace, person) = PACES.into_iter().find_map(due)?;
            // One answer has all probed again, so the more are sought, the less often each need be.
            let (least, most) = tuning::PROBE_INTERVALS;
            let crowd = self.lines[Pace::Eager as usize].len().max(1) as u32;
            let longest = (tuning::KNOCK_INTERVAL * crowd).min(most);
            let is_few = self.sought.len() <= tuning::FEW_SOUGHT;
            let sought = self.sought.get_mut(&person)?;
            let [is_borrowed, is_suspected, is_idle, is_scanned, is_eager] =
                sought.until.map(|it| now < it);
            let is_own = is_suspected || is_idle || is_eager;
            if !(is_borrowed || is_scanned || is_own) {
                self.remove(person);
                continue;
            }
            sought.probes += 1;
            let is_first_look = pace == Pace::First && sought.probes == 1;
            // Where many are silent they are another camp. If all who miss them found relays, the
            // link to it would fill with paths that the one eager search makes needless.
            let is_relayed = (is_eager || is_own && is_few)
                && !is_first_look
                && (pace != Pace::Patient || sought.probes % 4 == 1);
            let interval = (least * (1 << (sought.probes / 2).min(8))).min(longest);
            // Peers who fell silent together must not be probed together, with long gaps between.
            let lot = person.0[sought.probes as usize % person.0.len()];
            let interval = interval.mul_f32(1.0 - f32::from(lot) / 512.0).max(least);
            let interval = match (is_scanned, sought.probes) {
                (true, 1) => interval.max(2 * round_trip),
                (true, _) if !is_eager => interval.max(tuning::SCAN_INTERVAL),
                _ => interval,
            };
            let is_overdue = is_scanned && sought.probes > 1;
            let prefers_proven = pace == Pace::First || sought.probes % 2 == 1;
            let next = match sought.probes {
                _ if is_first_look => Pace::First,
                tuning::EAGER_TRIES.. if (is_eager || is_scanned) && has_company() => Pace::Patient,
                _ if is_eager => Pace::Eager,
                _ if is_scanned && !is_own => Pace::Scan,
                probes if probes < tuning::EARLY_PROBES => Pace::Eager,
                _ if is_scanned => Pace::Scan,
                _ => Pace::Idle,
            };
            let (is_own, count) = (is_own || is_scanned, sought.probes);
            self.requeue(person, next, now + interval);
            return Some(Probe {
                person,
                is_relayed,
                prefers_proven,
                is_own,
                count,
                is_overdue,
                pace,
            });
        }
    }

    pub fn charge(&mut self, now: Instant, probe: &Probe, bytes: usize) {
        if now - *self.unheard_since.get_or_insert(now) > tuning::DEAFNESS {
            self.in_silence.spend(now, bytes);
        }
        self.allowances[probe.pace as usize].spend(now, bytes);
    }

    /// Pays for a probe through a neighbour who may have no path either, if there is allowance left.
    pub fn guess(&mut self, now: Instant) -> bool {
        self.guesses.take(now, tuning::PROBE_BYTES + tuning::FORWARDING_HEADER_BYTES)
    }

    /// Pays for passing on someone else's probe, if there is allowance left.
    pub fn sponsor(&mut self, now: Instant, bytes: usize) -> bool {
        self.allowances[Pace::First as usize].take(now, bytes)
    }

    fn head(&self, pace: Pace) -> Option<(Instant, PersonId)> {
        let &(due_at, person) = self.lines[pace as usize].first()?;
        Some((
            due_at.max(self.in_silence.holds_at(0)).max(self.allowances[pace as usize].holds_at(0)),
            person,
        ))
    }

    fn requeue(&mut self, person: PersonId, pace: Pace, due_at: Instant) {
        let Some(sought) = self.sought.get_mut(&person) else { return };
        self.lines[sought.pace as usize].remove(&(sought.due_at, person));
        self.lines[pace as usize].insert((due_at, person));
        (sought.pace, sought.due_at) = (pace, due_at);
    }
}

/// The peers who are knocked at in turn. A knock gets no answer unless its session is unknown,
/// which is how a node with an empty disk, who knows nobody, is found.
pub struct Watch {
    people: VecDeque<PersonId>,
    knock_at: Instant,
    /// The least time between two knocks, however many take turns.
    gap: Duration,
}

impl Watch {
    pub fn new(gap: Duration) -> Watch {
        Watch { people: VecDeque::new(), knock_at: Instant::default(), gap }
    }

    /// Those who stay keep their turns.
    pub fn replace(&mut self, people: Vec<PersonId>) {
        let mut new: BTreeSet<_> = people.into_iter().collect();
        self.people.retain(|person| new.remove(person));
        self.people.extend(new);
    }

    pub fn contains(&self, person: PersonId) -> bool {
        self.people.contains(&person)
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.people.is_empty()).then_some(self.knock_at)
    }

    /// The next who is silent, if it is time.
    pub fn next(&mut self, now: Instant, is_silent: impl Fn(PersonId) -> bool) -> Option<PersonId> {
        self.deadline().filter(|&at| at <= now)?;
        self.knock_at = now + (tuning::KNOCK_INTERVAL / self.people.len() as u32).max(self.gap);
        let at = self.people.iter().position(|&person| is_silent(person))?;
        self.people.rotate_left(at + 1);
        self.people.back().copied()
    }
}

/// Noticing that this node is cut off. Knocks get no answer, so its own show it nothing; but it is
/// knocked at about once a second too. When that stops, it pings whoever came last.
#[derive(Default)]
pub struct Visits {
    /// Who last reached this node directly, and when, unless the silence since has been reported.
    last: Option<(PersonId, Instant)>,
}

impl Visits {
    pub fn on_visit(&mut self, now: Instant, person: PersonId, way: &Way) {
        if way.route().is_none() {
            self.last = Some((person, now));
        }
    }

    /// Whom to ping, if it has been quiet for longer than usual.
    pub fn overdue(&self, now: Instant) -> Option<PersonId> {
        self.last.filter(|&(_, at)| now - at > tuning::UNVISITED.0).map(|(person, _)| person)
    }

    /// Whether that has not helped.
    pub fn take_alarm(&mut self, now: Instant) -> bool {
        self.last.take_if(|&mut (_, at)| now - at > tuning::UNVISITED.1).is_some()
    }
}
