//! Congestion control. Its unit is a place, and not a peer: most peers get too few datagrams to
//! show a queue, and a fan-out must be governed like a stream.
//!
//! | file | its one idea |
//! |---|---|
//! | `places`, `distance` | Who shares a way. |
//! | `path` | One way, which is made of those below. |
//! | `trips`, `spell` | Its round trip, and whether a delay is a queue or a longer route. |
//! | `rate`, `window` | How fast it takes bytes, and how many may be on it. |
//! | `queues`, `toll` | Its queue, and for how long it has been overloaded. |
//! | `luck`, `spill` | What is lost by chance, and what one way loses beyond that. |
//! | `hints` | What neighbours have met. |
//! | `brake`, `pace`, `silence` | How little is sent behind a queue, and into silence. |
//! | `budget`, `guesses` | How many tries may go unanswered, on all ways together; and while one is known to be jammed. |
//! | `slow_start` | How few sessions are opened at once after a start. |
//! | `slack` | How long acks and knocks wait behind a queue. |
//! | `bulk` | How little of a file is sent, so that no queue forms. |

mod brake;
mod budget;
mod bulk;
mod distance;
mod guesses;
mod hints;
mod luck;
mod pace;
mod path;
mod places;
mod queues;
mod rate;
mod silence;
mod slack;
mod slow_start;
mod spell;
mod spill;
mod toll;
mod trips;
mod window;

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use brake::Brake;
pub use distance::Distance;
use distance::STRAY;
pub use hints::{Credence, Hints};
use luck::Luck;
use pace::Pace;
pub use pace::Price;
use path::{Path, Sample};
use places::Places;
pub use places::{Label, Place};
use queues::{Exit, HALF_LIFE};
pub use silence::Errand;
use silence::Silence;
pub use slack::LONGEST as LONGEST_SLACK;
use spell::Spell;

use super::tuning;
use crate::time::Instant;

type Seconds = f32;

/// A shorter queue is not heeded.
const CALM: Seconds = 0.015;
/// From this pause on, a queue may explain a silence.
const CONGESTED: Seconds = 0.06;
/// One burst can make a queue this long before any ack tells of it.
const SUDDEN_QUEUE: Seconds = 0.7;
/// No run of losses by chance lasts longer than this, and so many round trips.
const OUTAGE: (Seconds, f32) = (2.0, 12.0);
/// The least timeouts, by how much leisure there is, whatever is estimated.
const FLOORS: [Seconds; 4] = [0.03, 0.065, 0.25, 0.35];

fn age(now: Instant, then: Instant) -> Seconds {
    now.0.saturating_sub(then.0) as f32 / 1e6
}

fn span(seconds: Seconds) -> Duration {
    Duration::from_micros((seconds * 1e6) as u64)
}

/// A datagram's place in a window.
#[derive(Clone, Copy, Default)]
pub struct Slot {
    pub place: Place,
    number: u64,
    /// Its bytes, and the node's own that were still ahead of it.
    bytes: f32,
    ahead: f32,
    /// Those that had not been acknowledged.
    flying: f32,
    /// When its train began, and all the bytes that had been sent there with it.
    train: Instant,
    end: u64,
    pub sent_at: Instant,
    /// Whether it has been counted as lost.
    pub is_counted: bool,
    /// The tries that its peer had missed before it. None in a stream, where the first speaks for all.
    pub misses: Option<u8>,
}

impl Slot {
    pub fn takes_room(self) -> bool {
        self.number > 0
    }

    /// Takes it to have left so much later, and in no train.
    pub fn put_off(&mut self, time: Duration) {
        (self.sent_at, self.end) = (self.sent_at + time, 0);
    }

    /// Whether it has followed another closely.
    fn is_in_train(self) -> bool {
        self.ahead > 0.0
    }
}

#[derive(Default)]
pub struct Ways {
    pub places: Places,
    pub bulk: bulk::Bulk,
    pub luck: Luck,
    pub budget: budget::Budget,
    guesses: guesses::Guesses,
    paths: BTreeMap<Place, Path>,
    unknown: Path,
    exit: Exit,
    /// Of all ways together, since most have too few acks to show that their route has grown.
    spell: Spell,
    pace: Pace,
    /// When it began to learn its ways: at its start, or its last move.
    pub started_at: Option<Instant>,
    woke_at: Instant,
    /// None until it has been told how many it knows.
    has_started_in_crowd: Option<bool>,
    /// When any silent way was last tried.
    tried_at: Instant,
    /// Of all ways abroad together.
    silence: Silence,
    /// When anyone at home last answered promptly.
    prompt_at: Instant,
    /// When the latest that was so answered had left, and where in its burst.
    passed: (Instant, u64),
    /// The least round trip that a neighbour has last told of.
    heard_least: Seconds,
}

/// What is learned.
impl Ways {
    /// After a start or a sleep.
    pub fn wake(&mut self, now: Instant) {
        self.started_at.get_or_insert(now);
        (self.woke_at, self.exit.brake) = (now, Brake::waking(now));
        self.path_mut(Place::Home).brake = Brake::waking(now);
    }

    /// After a move every way is another.
    pub fn set_home(&mut self, now: Instant, addresses: &[SocketAddr]) {
        if self.places.set_home(addresses) {
            self.paths.values_mut().for_each(Path::forget);
            if self.luck.is_crowd() {
                self.started_at = self.started_at.map(|_| now);
            }
            self.exit.brake = Brake::waking(now);
        }
    }

    /// Someone of the `old` place is now taken to be in the `new`.
    pub fn on_relabelled(&mut self, old: Place, new: Place) {
        if !self.paths.contains_key(&new) {
            let mut path = self.path(old).inherited();
            if new != Place::Astray && path.gauge.peak.0 < CALM {
                // They may be much further.
                path.trips = Default::default();
            }
            *self.path_mut(new) = path;
        }
    }

    /// A datagram leaves. A probe has been paid for otherwise, and `takes_room` in no window.
    pub fn launch(&mut self, now: Instant, place: Place, bytes: usize, takes_room: bool) -> Slot {
        if place == Place::Astray {
            self.on_relabelled(Place::Home, place);
        }
        let (bytes, misses) = (bytes as f32, Some(u8::MAX));
        let mut slot = Slot { place, bytes, sent_at: now, misses, ..Slot::default() };
        if takes_room && self.shares_pace_with_home(place) {
            self.pace(&mut Slot { place: Place::Home, ..slot });
        }
        takes_room.then(|| self.path_mut(place).launch(&mut slot, true));
        slot
    }

    /// A probe has not waited for the pace, but what follows waits for it.
    pub fn pace(&mut self, slot: &mut Slot) {
        self.path_mut(slot.place).launch(slot, false);
    }

    /// It is waited for no longer.
    pub fn land(&mut self, slot: Slot) {
        self.path_mut(slot.place).window.land(slot);
    }

    /// It has been acknowledged.
    pub fn on_acked(&mut self, slot: Slot) {
        self.land(slot);
        self.path_mut(slot.place).rate.landed += slot.bytes;
    }

    /// A later one has been acknowledged, and it has not.
    pub fn on_lost(&mut self, slot: Slot) {
        let path = self.path_mut(slot.place);
        path.rate.on_lost(slot, &path.trips);
        // Outside a stream, the next answer tells of it.
        if slot.misses.is_none() && slot.place.is_abroad() {
            path.spill.on_lost();
        }
    }

    /// Its ack is overdue. That counts as a loss only once its peer answers again, since the dead say
    /// nothing of a queue. Until then it may add to a hush, if the peer `is_present`.
    pub fn on_timeout(
        &mut self,
        now: Instant,
        slot: &mut Slot,
        distance: &mut Distance,
        is_present: bool,
    ) {
        let path = self.paths.entry(slot.place).or_default();
        path.window.land(*slot);
        if slot.sent_at >= path.acked_at() {
            path.silence.on_miss(slot.sent_at, distance.lost == 0);
        }
        if slot.place.is_elsewhere() && slot.sent_at >= self.exit.acked_at {
            self.silence.on_miss(slot.sent_at, distance.lost == 0);
        }
        if is_present {
            path.on_miss(now, (distance.lost == 0).then_some(slot.sent_at), &self.luck);
        }
        distance.lost_since = if distance.lost == 0 { now } else { distance.lost_since };
        (slot.is_counted, distance.lost) = (true, distance.lost.saturating_add(1));
    }

    /// It has drawn an answer after this `trip`, from a peer at `home` who may have been away.
    pub fn on_trip(
        &mut self,
        now: Instant,
        (home, distance): (Place, &mut Distance),
        (slot, trip): (Slot, Duration),
        was_away: bool,
    ) {
        let misses = f32::from(std::mem::take(&mut distance.lost)) - f32::from(slot.is_counted);
        self.on_heard(now, home);
        if slot.sent_at < self.woke_at {
            return;
        }
        let trip = trip.as_secs_f32();
        let bare = self.path(home).bare(slot, trip);
        let is_prompt = self.path(home).trips.is_prompt(bare);
        let is_outage = misses > 0.0 && age(now, distance.lost_since) > OUTAGE.0 + OUTAGE.1 * trip;
        // Each hop adds its own losses. A relay that is short of air drops what it is given by itself.
        let is_telling = !(matches!(home, Place::Relayed(_))
            || (was_away || is_outage) && self.path(home).lateness(bare) < 1.0);
        // Behind a full queue every peer seems to have been away.
        let all_misses = slot.misses.map_or(0, |it| it.min(misses as u8));
        let misses = slot.misses.filter(|_| is_telling).map(|it| misses.clamp(0.0, it.into()));
        let is_alone = now - self.path(Place::Home).acked_at() > 2 * tuning::MEMORY;
        let is_home =
            slot.place == Place::Home || is_alone && matches!(slot.place, Place::Label(_));
        let sample = Sample { slot, trip, misses, is_prompt, is_home };
        let is_mixed = home == Place::Home && !self.places.is_routed;
        let place = if is_mixed { self.sort(now, distance, sample) } else { home };
        if is_prompt && home == Place::Home {
            (self.prompt_at, self.passed) = (now, self.passed.max((slot.sent_at, slot.end)));
        }

        let nearest = self.path(Place::Home).trips.shortest();
        let path = self.paths.entry(place).or_default();
        if nearest.is_finite() {
            // No way is shorter than that at home, which is used more and so is known sooner.
            path.trips.least = path.trips.least.max(nearest.min(trip));
        }
        distance.on_trip(now, path.bare(slot, trip).max(trip / 2.0), path.gauge.clear_at);
        let best = *distance.best.insert(distance.best.map_or(trip, |it| it.min(trip)));
        if place.is_abroad() {
            path.trips.note(best);
            path.spill.on_answer(all_misses);
            if path.spill.excess(&self.luck).is_some() {
                path.trips.on_spill();
            }
        }
        let delay = path.delay(sample);
        path.on_ack(now, sample, &self.luck);
        let (queue, pause, least) = (path.met, path.brake.pause(now), path.trips.least);
        let toll = path.toll.at(now);
        let (luck, rate) = (self.luck.calm_losses, 8e-3 / path.rate.byte_time);
        tracing::trace!(
            "{place:?} trip {trip:.3} pause {pause:.3} toll {toll:.3} luck {luck:.2} least {least:.3} kbit/s {rate:.0}"
        );
        self.earn_tries(now, place, queue);
        if place.is_abroad() {
            self.guesses.on_toll(now, toll);
        }

        // Only at home is it sure that the least round trip has met no queue. A slow pace may hide one.
        let is_homeless = now - self.path(Place::Home).acked_at() > 2 * tuning::MEMORY;
        let is_witness = home == Place::Home || is_homeless && queue == 0.0;
        let is_chance =
            !self.luck.is_collapse() && is_prompt && is_witness && trip - bare < CONGESTED + CALM;
        misses.inspect(|&it| self.luck.on_ack(it, is_chance));
        if self.luck.is_collapse() && self.path_mut(place).trips.take_back() {
            self.luck.forget_chance();
        }
        // Whoever is astray may only be saving power.
        if place.is_abroad() && place != Place::Astray {
            self.exit.on_ack(now, place, queue);
        }
        let since = self.spell.since;
        if (place == Place::Home || place.is_abroad())
            && let Some(rise) = self.spell.add(now, delay, &self.luck)
        {
            self.lengthen_all(now, rise, since);
        }
    }

    /// Takes in an answer from someone who is said to be at home, and returns the way that it tells of.
    fn sort(&mut self, now: Instant, distance: &mut Distance, sample: Sample) -> Place {
        let (home, was_astray) = (self.path(Place::Home), distance.is_astray());
        let surplus = home.trips.surplus(home.bare(sample.slot, sample.trip));
        let is_alone = self.prompt_at > distance.acked_at
            && age(now, self.prompt_at) < HALF_LIFE + sample.trip;
        // The route of those who are astray explains it better than a queue at home that is just as long.
        // Where trips jitter, a match is only chance.
        let far = self.path(Place::Astray);
        let is_as_far = far.least().is_some()
            && far.trips.spread() < CALM
            && (far.bare(sample.slot, sample.trip) - far.trips.least).abs() < CALM;
        if surplus > STRAY && is_as_far {
            distance.stray(true);
        } else if surplus < STRAY / 2.0 + home.gauge.queue.at(now) {
            distance.strays /= 2;
        } else if surplus > STRAY && is_alone {
            distance.stray(
                self.passed
                    > (
                        sample.slot.sent_at,
                        if sample.slot.end == 0 { u64::MAX } else { sample.slot.end },
                    ),
            );
        }
        let place = if was_astray || distance.is_astray() { Place::Astray } else { Place::Home };
        self.on_relabelled(Place::Home, place);
        place
    }

    /// An answer has come that says nothing of the way, since one end has been slow to take its datagrams.
    pub fn on_untimed(&mut self, place: Place, distance: &mut Distance) {
        distance.lost = 0;
        self.budget.restore();
        self.path_mut(place).on_untimed();
    }

    /// An echo that undercut this `least` was probably a stranger's. A route that is back at that has not
    /// grown. What was `doubted_until` then still is, and so is a queue that has just stood.
    pub fn on_false_shortcut(
        &mut self,
        now: Instant,
        place: Place,
        (least, doubted_until): (Duration, Instant),
    ) {
        let path = self.path_mut(place);
        if path.trips.least < least.as_secs_f32() + CALM / 3.0 {
            path.doubted_until = path.doubted_until.min(doubted_until.max(now + span(HALF_LIFE)));
        }
    }

    /// Every route has become longer, unless an ack has come on time by it `since`.
    fn lengthen_all(&mut self, now: Instant, rise: Seconds, since: Instant) {
        let stale = self.paths.values_mut().filter(|it| !it.is_current(since));
        stale.for_each(|it| it.lengthen(now, rise));
        (self.exit, self.spell) = Default::default();
    }

    fn path_mut(&mut self, place: Place) -> &mut Path {
        if self.paths.len() > tuning::MOST_PEERS {
            self.paths.retain(|&it, _| it == Place::Home);
        }
        self.paths.entry(place).or_default()
    }
}

/// What is known.
impl Ways {
    pub fn path(&self, place: Place) -> &Path {
        self.paths.get(&place).unwrap_or(&self.unknown)
    }

    /// Whose window and brake a peer takes, given its place.
    pub fn lane(&self, place: Place, distance: Distance) -> Place {
        let is_astray = place == Place::Home && !self.places.is_routed && distance.is_astray();
        if is_astray { Place::Astray } else { place }
    }

    /// The least round trip at home, or else to some other place.
    pub fn nearest(&self) -> Option<Duration> {
        self.paths.values().find_map(Path::least)
    }

    /// When the ack of a datagram is overdue. `leisure` is from 0 to 3.
    pub fn due_at(&self, now: Instant, slot: Slot, distance: Distance, leisure: usize) -> Instant {
        let path = self.path(slot.place);
        let overrun = span(path.rate.overrun(slot).min(path.trips.longest()));
        slot.sent_at
            + overrun
            + self.wait(now, (slot.place, distance), (slot.ahead, slot.bytes), leisure)
    }

    /// How long an answer from there may take, with the brake at the other end.
    pub fn timeout(&self, now: Instant, place: Place, distance: Distance) -> Duration {
        self.wait(now, (place, distance), (0.0, tuning::SAFE_BYTES as f32 / 2.0), 0)
            + self.pause(now, place)
    }

    /// Whether each node seems to have a radio of its own. A cell is shared air, and so most likely is a very short way.
    pub fn has_own_air(&self) -> bool {
        let is_in_cell = self.places.is_routed || self.places.surroundings.site.is_some();
        !is_in_cell && self.path(Place::Home).is_long()
    }

    /// Whether a way begins with the link that sets the pace at home: the node's own radio.
    fn shares_pace_with_home(&self, place: Place) -> bool {
        place.is_abroad() && self.luck.is_crowd() && self.has_own_air()
    }

    /// The queue that may stand with no sign of it yet. A few can't make a long one.
    pub fn sudden_queue(&self) -> Duration {
        span(SUDDEN_QUEUE.min(self.luck.longest_guess()))
    }

    pub fn pause(&self, now: Instant, place: Place) -> Duration {
        span(self.braking(now, place, Brake::pause))
    }

    /// Whether there is room for a guess. On a long way a short queue matters less than a round trip.
    pub fn is_calm(&self, now: Instant, place: Place) -> bool {
        let path = self.path(place);
        let rise = path.trips.spell.rise() * (1.0 - path.suspicion());
        let slack = (path.trips.least / 3.0).clamp(CALM, 0.1) + 1.5 * rise;
        self.braking(now, place, Brake::pause) < slack
            && path.rate.busy_for(now) < 10.0 * CALM + path.trips.length()
    }

    /// Whether what is overdue had better be repeated than asked after. The way abroad may be thin, and
    /// have been filled just now, so there that takes a long way or much loss.
    pub fn is_worth_a_guess(&self, now: Instant, place: Place) -> bool {
        let is_dear_to_ask = self.path(place).trips.least > FLOORS[0] / 2.0 || self.luck.is_bad();
        self.is_calm(now, place) && (!place.is_abroad() || is_dear_to_ask && !self.is_silent(place))
    }

    /// Whether a queue may explain a silence there.
    pub fn is_congested(&self, now: Instant, place: Place) -> bool {
        self.braking(now, place, Brake::proven_pause) > CONGESTED
    }

    /// The same, and enough people are known to keep it standing by their own talk.
    pub fn is_short_of_air(&self, now: Instant, place: Place) -> bool {
        self.luck.is_crowd()
            && self.is_congested(now, place)
            && (!self.has_own_air() || self.is_jammed(now, place))
    }

    /// The same, and neither chance, a cut nor a longer route can explain that.
    pub fn is_jammed(&self, now: Instant, place: Place) -> bool {
        [place, Place::Home]
            .into_iter()
            .any(|it| self.path(it).sure.pause(now) + self.path(it).toll.at(now) > CONGESTED)
    }

    /// The same, or one has just stood, or may have been taken for a longer route. A wrong guess must cost only time.
    pub fn may_be_congested(&self, now: Instant, place: Place) -> bool {
        self.is_congested(now, place)
            || [place, Place::Home].into_iter().any(|it| now < self.path(it).doubted_until)
            || age(now, self.prompt_at) > HALF_LIFE && !self.is_calm_astray(now)
    }

    /// Whether none stands on the way to any who are astray.
    pub fn is_calm_astray(&self, now: Instant) -> bool {
        self.path(Place::Astray).brake.proven_pause(now) <= CONGESTED
    }

    /// A queue at home is on the way to everywhere.
    fn wait(
        &self,
        now: Instant,
        (place, distance): (Place, Distance),
        (ahead, bytes): (f32, f32),
        leisure: usize,
    ) -> Duration {
        let (path, exit) = (self.path(place), place.is_abroad().then(|| self.exit.peak.at(now)));
        let peak = path.gauge.peak.at(now).max(self.path(Place::Home).gauge.peak.at(now));
        let lag = if path.trips.surplus(distance.lag) > CALM { 1.15 * distance.lag } else { 0.0 };
        let queue = peak.max(exit.unwrap_or(0.0));
        let wait = path.trips.timeout(queue).max(lag) + path.own_time(ahead, bytes);
        span(wait.max(FLOORS[leisure]))
    }

    /// A way that has not been heard of lately is taken to be like the others.
    fn braking(
        &self,
        now: Instant,
        place: Place,
        pause: fn(&Brake, Instant) -> Seconds,
    ) -> Seconds {
        let path = self.path(place);
        let own = pause(&path.brake, now).max(pause(&self.path(Place::Home).brake, now));
        let is_like_them = place != Place::Home && age(now, path.acked_at()) > 1.0;
        if is_like_them { own.max(pause(&self.exit.brake, now)) } else { own }
    }
}
