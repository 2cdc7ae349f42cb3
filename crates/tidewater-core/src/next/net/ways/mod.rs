//! Congestion control. Its unit is a place, and not a peer: most peers get too few datagrams to
//! show a queue, and a fan-out must be governed like a stream.
//!
//! | file | its one idea |
//! |---|---|
//! | `places`, `distance` | Who shares a way. |
//! | `trips`, `path`, `queues` | One way's round trip, window and queue. |
//! | `luck` | What is lost by chance. |
//! | `hints` | What neighbours have met. |
//! | `brake`, `pace` | How little is sent behind a queue, and into silence. |

mod brake;
mod distance;
mod hints;
mod luck;
mod pace;
mod path;
mod places;
mod queues;
mod trips;

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use brake::Brake;
use distance::COMPARABLE;
pub use distance::Distance;
pub use hints::Hints;
use luck::Luck;
use pace::Pace;
pub use pace::Price;
use path::{Path, Sample};
use places::Places;
pub use places::{Label, Place};
use queues::{Exit, Spell};

use super::tuning;
use crate::time::Instant;

type Seconds = f32;

/// A shorter queue is not heeded.
const CALM: Seconds = 0.015;
/// From this pause on, a queue may explain a silence.
const CONGESTED: Seconds = 0.06;
/// The least timeouts, by how much leisure there is, whatever is estimated.
const FLOORS: [Seconds; 4] = [0.03, 0.065, 0.25, 0.35];
/// So many datagrams on one way may make a queue by themselves.
const STREAM: u64 = 3;
/// The most misses that one answer tells of. After an outage it is half as many.
const MOST_MISSES: f32 = 6.0;

fn age(now: Instant, then: Instant) -> Seconds {
    now.0.saturating_sub(then.0) as f32 / 1e6
}

fn span(seconds: Seconds) -> Duration {
    Duration::from_micros((seconds * 1e6) as u64)
}

/// A datagram's place in a window.
#[derive(Clone, Copy)]
pub struct Slot {
    pub place: Place,
    number: u64,
    /// The node's own bytes that were still ahead of its end, and all that had been sent there by then.
    ahead: f32,
    end: u64,
    /// Whether so many of the node's own were on the way that they may have made a queue by themselves.
    is_in_stream: bool,
    pub sent_at: Instant,
    /// Whether it has been counted as lost.
    pub is_counted: bool,
}

impl Slot {
    pub fn takes_room(self) -> bool {
        self.number > 0
    }
}

#[derive(Default)]
pub struct Ways {
    pub places: Places,
    pub luck: Luck,
    paths: BTreeMap<Place, Path>,
    unknown: Path,
    exit: Exit,
    /// Of all ways together, since most have too few acks to show that their route has grown.
    spell: Spell,
    pace: Pace,
    pub started_at: Option<Instant>,
    woke_at: Instant,
    /// When anyone at home last answered promptly.
    prompt_at: Instant,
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
            self.exit.brake = Brake::waking(now);
        }
    }

    /// Someone of the `old` place is now taken to be in the `new`.
    pub fn on_relabelled(&mut self, now: Instant, old: Place, new: Place) {
        if !self.paths.contains_key(&new) {
            *self.path_mut(new) = self.path(old).inherited(now);
        }
    }

    /// A datagram leaves. A probe has been paid for otherwise, and `takes_room` in no window.
    pub fn launch(&mut self, now: Instant, place: Place, bytes: usize, takes_room: bool) -> Slot {
        if matches!(place, Place::Astray(_)) {
            self.on_relabelled(now, Place::Home, place);
        }
        let path = self.path_mut(place);
        let is_in_stream = path.flying() >= STREAM;
        let (number, ahead) = if takes_room { path.launch(now, bytes) } else { (0, bytes as f32) };
        Slot {
            place,
            number,
            ahead,
            end: path.bytes_sent,
            is_in_stream,
            sent_at: now,
            is_counted: false,
        }
    }

    /// It is waited for no longer.
    pub fn land(&mut self, slot: Slot) {
        self.path_mut(slot.place).land(slot.number);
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
        path.land(slot.number);
        match distance.lost {
            _ if !is_present => {}
            0 => path.on_first_miss(now, slot.sent_at, &self.luck),
            _ => path.on_miss(now, &self.luck),
        }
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
        if slot.sent_at < self.woke_at {
            return;
        }
        let (trip, is_labelled) = (trip.as_secs_f32(), !self.places.is_routed);
        let (is_prompt, mut place) = (self.path(home).is_prompt(trip, slot.ahead), home);
        if home == Place::Home && is_labelled {
            let is_alone = age(now, self.prompt_at) < COMPARABLE + trip;
            let surplus = is_alone.then(|| self.path(home).trips.surplus(trip, slot.ahead));
            place = distance.sort(trip, is_prompt, surplus);
            self.prompt_at = if is_prompt { now } else { self.prompt_at };
            self.on_relabelled(now, home, place);
        }
        let misses = misses.min(match was_away {
            true if is_prompt => self.luck.calm_losses,
            true => MOST_MISSES / 2.0,
            false => MOST_MISSES,
        });
        // Each hop adds its own losses. A relay that is short of air drops what it is given by itself.
        let is_direct = !matches!(place, Place::Relayed(_));
        let misses = if is_direct { misses } else { 0.0 };
        let path = self.paths.entry(place).or_default();
        // A way that is new may be in a jam, and the peer's own least round trip is older.
        if path.trips.least.is_infinite() && distance.least > 0.0 {
            path.trips.least = distance.least;
        }
        let whole = trip;
        let trip = distance.level(now, path, (trip, slot.ahead), is_labelled);
        let delay = path.trips.delay(trip, slot.ahead);
        let queue = path.on_ack(now, Sample { slot, trip, misses, is_prompt }, &self.luck);
        let (ahead, luck) = (slot.ahead, self.luck.calm_losses);
        tracing::trace!(
            "{place:?} trip {whole:.3} ahead {ahead:.0} queue {queue:.3} pause {:.3} luck {luck:.2}",
            path.brake.pause(now)
        );
        // Only at home is it sure that the least round trip has met no queue.
        let is_homeless = now - self.path(Place::Home).acked_at() > 2 * tuning::MEMORY;
        let is_witness = home == Place::Home || is_homeless && queue == 0.0;
        if is_direct {
            self.luck.on_ack(now, misses, is_prompt && is_witness);
        }
        // Whoever saves power is late for its own reasons, and now and then not at all.
        let is_napping = matches!(place, Place::Astray(_))
            && age(now, self.path(place).clear_at.min(self.prompt_at)) < COMPARABLE / 2.0;
        if place.is_abroad() && !is_napping {
            self.exit.on_ack(now, place, queue);
        }
        let since = self.spell.since;
        if (place == Place::Home || place.is_abroad())
            && !slot.is_in_stream
            && let Some(rise) = self.spell.add(now, delay, misses, &self.luck)
        {
            self.lengthen_all(now, rise, since);
        }
    }

    /// An answer has come that says nothing of the way, since one end has been slow to take its datagrams.
    pub fn on_untimed(&mut self, place: Place, distance: &mut Distance) {
        distance.lost = 0;
        self.path_mut(place).on_untimed();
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
        if place == Place::Home && !self.places.is_routed { distance.lane() } else { place }
    }

    /// The least round trip at home, or else to some other place.
    pub fn nearest(&self) -> Option<Duration> {
        self.paths.values().find_map(Path::least)
    }

    /// When the ack of a datagram is overdue. `leisure` is from 0 to 3.
    pub fn due_at(&self, now: Instant, slot: Slot, distance: Distance, leisure: usize) -> Instant {
        slot.sent_at + self.wait(now, (slot.place, distance), slot.ahead, leisure)
    }

    /// How long an answer from there may take, with the brake at the other end.
    pub fn timeout(&self, now: Instant, place: Place, distance: Distance) -> Duration {
        self.wait(now, (place, distance), tuning::SAFE_BYTES as f32, 0) + self.pause(now, place)
    }

    pub fn pause(&self, now: Instant, place: Place) -> Duration {
        span(self.braking(now, place, Brake::pause))
    }

    /// Whether there is room for a guess. On a long way a short queue matters less than a round trip.
    pub fn is_calm(&self, now: Instant, place: Place) -> bool {
        let slack = (self.path(place).trips.least / 3.0).clamp(CALM, 0.1);
        self.braking(now, place, Brake::pause) < slack
    }

    /// Whether a queue may explain a silence there.
    pub fn is_congested(&self, now: Instant, place: Place) -> bool {
        self.braking(now, place, Brake::proven_pause) > CONGESTED
    }

    /// The same, or one has just stood, or may have been taken for a longer route. A wrong guess must cost only time.
    pub fn may_be_congested(&self, now: Instant, place: Place) -> bool {
        self.is_congested(now, place)
            || [place, Place::Home].into_iter().any(|it| now < self.path(it).doubted_until)
            || age(now, self.prompt_at) > COMPARABLE && !self.is_calm_astray(now)
    }

    /// Whether none stands on the way to any who are astray.
    pub fn is_calm_astray(&self, now: Instant) -> bool {
        let mut paths = self.paths.range(Place::Astray(0)..=Place::Astray(u8::MAX));
        paths.all(|(_, path)| path.brake.proven_pause(now) <= CONGESTED)
    }

    /// A queue at home is on the way to everywhere.
    fn wait(
        &self,
        now: Instant,
        (place, distance): (Place, Distance),
        ahead: f32,
        leisure: usize,
    ) -> Duration {
        let (path, exit) = (self.path(place), place.is_abroad().then(|| self.exit.peak.at(now)));
        let peak = path.peak.at(now).max(self.path(Place::Home).peak.at(now));
        let calm = path.trips.timeout(ahead).max(FLOORS[leisure]) + distance.offset;
        span(calm + 1.5 * peak.max(exit.unwrap_or(0.0)))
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
