//! Knocks: whether someone is there, and how far away, with no session.
//!
//! A knock names a session, and whoever is meant says if that is unknown. With an index that no
//! session has, that is an echo. Anyone on the way could forge one, so it is only ever a hint.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use super::{
    Class, Echo, Event, Net,
    bucket::Bucket,
    peer::{Kind, Parcel, Peer},
    route::Way,
    session::noise::{self, Index},
    table::Timing,
    tuning,
    ways::Slot,
};
use crate::{entropy::Entropy, ids::PersonId, surroundings::SiteLabel, time::Instant};

struct Knock<T> {
    person: PersonId,
    address: SocketAddr,
    /// None for a *sounding*: a knock at someone who may well be gone, whose loss says nothing of the way.
    token: Option<T>,
    slot: Slot,
    is_padded: bool,
    /// When it is overdue, and after that when it is forgotten.
    timer: Instant,
    is_overdue: bool,
}

/// The knocks that have had no echo.
pub struct Knocks<T> {
    open: BTreeMap<Index, Knock<T>>,
    timers: BTreeSet<(Instant, Index)>,
    /// The last that each address has missed, until anything comes from there.
    latest: BTreeMap<SocketAddr, Index>,
    /// For the soundings of all groups. One that is echoed costs nothing.
    allowance: Bucket,
    /// For the sweeps of all groups, as if each of this node's neighbours sounded as much.
    sweeps: Bucket,
    /// When the watch next has a turn to spare, and who had the last.
    spare: (Instant, PersonId),
    /// When a peer was last found to have started anew.
    pub restart_at: Option<Instant>,
    rng: Entropy,
}

impl<T> Knocks<T> {
    pub fn new(rng: Entropy) -> Knocks<T> {
        let (open, timers, latest, spare, restart_at) = Default::default();
        Knocks {
            open,
            timers,
            latest,
            spare,
            restart_at,
            allowance: Bucket::new(tuning::SOUNDINGS),
            sweeps: Bucket::new(tuning::SUBNET_SOUNDINGS),
            rng,
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.timers.first().map(|&(at, _)| at)
    }

    /// Whose knock this is, if it is still open and went to this address.
    pub fn get(&self, index: Index, address: SocketAddr) -> Option<PersonId> {
        self.open.get(&index).filter(|it| it.address == address).map(|knock| knock.person)
    }

    /// A knock leaves the node.
    pub fn on_sent(&mut self, now: Instant, index: Index) {
        self.open.entry(index).and_modify(|knock| knock.slot.sent_at = now);
    }

    fn insert(&mut self, index: Index, knock: Knock<T>) {
        self.remove(index);
        if self.open.len() >= tuning::MOST_PEERS {
            self.timers.first().copied().map(|(_, first)| self.remove(first));
        }
        self.timers.insert((knock.timer, index));
        self.latest.extend(knock.is_overdue.then_some((knock.address, index)));
        self.open.insert(index, knock);
    }

    fn remove(&mut self, index: Index) -> Option<Knock<T>> {
        let knock = self.open.remove(&index)?;
        self.timers.remove(&(knock.timer, index));
        self.latest.remove(&knock.address);
        Some(knock)
    }
}

impl<T: Clone> Net<T> {
    /// Whether the brake allows a knock.
    pub fn may_knock(&self, now: Instant, person: PersonId) -> bool {
        let (ways, place) = (self.ways(), self.lane(person));
        ways.is_calm(now, place) || ways.rested_at(now, place, Class::Request) <= now
    }

    /// Pays for one that nothing else paces, while some way is jammed.
    pub fn spend_guess(&mut self, now: Instant) -> bool {
        self.table.shared.ways.spend_guess(now)
    }

    /// Pays for one at a peer's place. Hundreds may miss the same few people at once.
    pub fn admits_knock(&mut self, now: Instant, person: PersonId) -> bool {
        let place = self.lane(person);
        self.table.shared.ways.admits_knock(now, place)
    }

    /// Knocks at each address that a peer may have: at once, or not at all. It counts as missed until it is echoed.
    pub fn knock(&mut self, now: Instant, person: PersonId, is_padded: bool, token: T) {
        self.knock_at_each(now, person, is_padded, Some(token));
    }

    /// Whether a peer has been sounded within this time, and has not echoed.
    pub fn has_missed_sounding(&self, now: Instant, person: PersonId, time: Duration) -> bool {
        self.table.get(person).and_then(|it| it.record.sounded_at).is_some_and(|at| now - at < time)
    }

    /// Sounds a peer, and says whether the allowance and the budget had room for that.
    pub fn sound(&mut self, now: Instant, person: PersonId) -> bool {
        let is_allowed = self.knocks.allowance.holds_at(0) <= now && self.spend_on_search(now);
        if is_allowed {
            self.knocks.allowance.spend(now, 1);
            self.table.change(person, |peer, _| peer.record.sounded_at = Some(now));
            self.knock_at_each(now, person, false, None);
        }
        is_allowed
    }

    /// Whether a sounding waits for the budget, which the next answer may restore.
    pub fn lacks_budget(&mut self, now: Instant) -> bool {
        !(self.table.shared.ways.has_budget(now) && self.ways().has_guess(now))
    }

    /// Pays for a try at someone who may well be gone, and says whether the budget had room.
    pub(super) fn spend_on_search(&mut self, now: Instant) -> bool {
        let ways = &mut self.table.shared.ways;
        let is_paid = ways.has_guess(now) && ways.spend_try(now) && ways.spend_guess(now);
        self.sound_control(now);
        is_paid
    }

    /// Makes sure that an answer would get through, if the budget is running low.
    pub(super) fn sound_control(&mut self, now: Instant) {
        if let Some(person) = self.table.shared.ways.budget.take_control() {
            self.knock_at_each(now, person, false, None);
        }
    }

    /// Pays for a sweep's sounding, where this `share` of a group sweeps too, and says how long to rest.
    /// The same share of all whom this node knows is taken to. Beyond a router it costs no ARP here.
    pub fn pay_for_sweep(&mut self, now: Instant, person: PersonId, share: f32) -> Duration {
        if matches!(self.place(person), super::Place::Subnet(_)) {
            return Duration::ZERO;
        }
        self.knocks.sweeps.spend(now, (share * self.ways().luck.crowd as f32) as usize);
        self.knocks.sweeps.holds_at(0) - now
    }

    /// A peer has missed all the soundings of a muster.
    pub fn step_aside(&mut self, now: Instant, person: PersonId) {
        self.set_time(now);
        self.table.change(person, Peer::step_aside);
    }

    fn knock_at_each(&mut self, now: Instant, person: PersonId, is_padded: bool, token: Option<T>) {
        let Some(route) = self.table.get(person).map(|peer| &peer.route) else { return };
        let ways = route.direct().into_iter().chain(route.other_addresses().filter(|_| !is_padded));
        for address in Vec::from_iter(ways.filter_map(|way| way.address())) {
            self.knock_at(now, (person, address), is_padded, token.clone());
        }
    }

    fn knock_at(
        &mut self,
        now: Instant,
        (person, address): (PersonId, SocketAddr),
        is_padded: bool,
        token: Option<T>,
    ) -> Option<Index> {
        self.set_time(now);
        let mut indexes = std::iter::repeat_with(|| Index::unused(&mut self.knocks.rng));
        let index = indexes.find(|it| !self.knocks.open.contains_key(it))?;
        let length = if is_padded { tuning::PADDED_BYTES } else { noise::SITE_KNOCK_BYTES };
        let bytes = noise::knock(person, index, if token.is_some() { length } else { 0 });
        let parcel = Parcel { way: Way::Direct(address), bytes, kind: Kind::Probe };
        let (slot, timer, is_main) = self.table.change(person, |peer, shared| {
            let (place, is_main) = (peer.lane(&shared.ways), peer.route.address == Some(address));
            let slot =
                shared.ways.launch(now, place, parcel.air_bytes() << u8::from(is_padded), false);
            shared.ways.rest(now, place, Class::Request, 0, 0);
            shared.enqueue_timed(parcel, Timing::Knock(index));
            peer.record.knocks = peer.record.knocks.saturating_add(is_main.into());
            (slot, shared.ways.due_at(now, slot, peer.distance, 2), is_main)
        })?;
        let is_awaited = is_main && token.is_some();
        let timer = if is_awaited { timer } else { now + tuning::MEMORY };
        self.knocks.insert(
            index,
            Knock { person, address, token, slot, is_padded, timer, is_overdue: !is_awaited },
        );
        Some(index)
    }

    pub(super) fn expire_knocks(&mut self, now: Instant) {
        while let Some(&(_, index)) = self.knocks.timers.first().filter(|&&(at, _)| at <= now) {
            let Some(mut knock) = self.knocks.remove(index).filter(|it| !it.is_overdue) else {
                continue;
            };
            self.table.change(knock.person, |peer, shared| {
                let is_telling = peer.is_present(now);
                shared.ways.on_timeout(now, &mut knock.slot, &mut peer.distance, is_telling);
            });
            let timer = now + 2 * tuning::MEMORY;
            self.knocks.insert(index, Knock { timer, is_overdue: true, ..knock });
        }
    }

    /// A knock has come from an address. If that has missed one, it is worth another.
    pub(super) fn on_sounded(&mut self, now: Instant, from: SocketAddr) {
        let missed =
            self.knocks.latest.remove(&from).and_then(|index| self.knocks.get(index, from));
        let missed = missed.filter(|&it| !self.has_missed_sounding(now, it, 2 * self.round_trip()));
        missed.map(|person| self.sound(now, person));
    }

    /// Returns whose echo it is, if it is one.
    pub(super) fn on_echo(
        &mut self,
        now: Instant,
        index: Index,
        site: Option<SiteLabel>,
        held: Duration,
    ) -> Option<PersonId> {
        let Knock { person, token, slot, is_padded, .. } = self.knocks.remove(index)?;
        let trip = self.table.shared.trip_since(slot.sent_at);
        let on_the_way = self.table.shared.on_the_way(trip, held);
        let trip = trip.checked_sub(held).unwrap_or(trip);
        self.table.change(person, |peer, shared| {
            let (home, was_away) = (peer.home(&shared.ways), peer.was_away(&shared.ways));
            // A stranger at its address may be nearer than any member. Their trips would then pass for a
            // route that has grown, and while that is doubted a listener gives up nobody.
            let (path, is_vain) = (shared.ways.path(home), peer.record.has_hinted_in_vain());
            let undercut = on_the_way.and_then(|it| path.undercut_by(it));
            if let Some(before) = peer.record.undercut.filter(|_| is_vain) {
                shared.ways.on_false_shortcut(now, home, before);
            } else if !is_vain {
                peer.record.undercut = peer.record.undercut.or(undercut);
            }
            match on_the_way.filter(|_| !is_vain || undercut.is_none()) {
                Some(it) => {
                    shared.ways.on_trip(now, (home, &mut peer.distance), (slot, it), was_away)
                }
                None => shared.ways.on_untimed(slot.place, &mut peer.distance),
            }
            (peer.echoed_at, peer.record.knocks, peer.record.sounded_at) = (Some(now), 0, None);
            peer.trip = peer.trip.filter(|_| is_padded).or(Some(trip));
            if peer.record.strikes >= tuning::SUSPECT_STRIKES && !peer.route.is_usurped() {
                peer.route.direct().inspect(|way| peer.route.on_hint(way, peer.record.is_silent));
                peer.route.go_direct();
                peer.start_over(shared);
            }
        });
        let echo = Echo { trip, is_padded, site, routers: self.routers };
        self.table.shared.ways.refund_guess();
        self.knocks.allowance.earn(now, token.is_none().into());
        self.table
            .events
            .push_back(token.map_or(Event::Heard(person), |it| Event::Echo(person, it, echo)));
        Some(person)
    }

    /// Says at whom to knock once a lap, so that either end is found if it loses its disk.
    pub fn watch(&mut self, people: Vec<PersonId>) {
        let (now, new) = (self.table.shared.now, BTreeSet::from_iter(people));
        for &person in std::mem::replace(&mut self.watched, new.clone()).difference(&new) {
            self.table.change(person, |peer, _| peer.watch.set(None));
        }
        // Devices lose their disks together, and on a quiet mesh nobody knows how much is lost.
        let is_alert = self.knocks.restart_at.is_some_and(|at| now - at < tuning::SEARCH_LIFE);
        let turns =
            if is_alert { tuning::FEW_WATCHED } else { usize::from(self.knocks.spare.0 <= now) };
        if (1..tuning::FEW_WATCHED).contains(&new.len()) {
            (0..turns).for_each(|_| self.take_spare_turn(now, is_alert));
        }
        for person in new {
            // Many start together.
            let first_at = now + tuning::KNOCK_LAP * u32::from(person.0[0]) / 512;
            self.table.change(person, |peer, _| peer.watch.set(Some(first_at)));
        }
    }

    /// Or else one lossy link, or a dead watcher, might be a wiped node's only chance.
    fn take_spare_turn(&mut self, now: Instant, is_alert: bool) {
        let is_fit = |it: &&Peer<T>| {
            it.route.is_known
                && it.is_neighbour()
                && (is_alert || !self.watched.contains(&it.id))
                && self.ways().is_calm(now, it.lane(self.ways()))
                && self.slack(now, it.id).is_zero()
        };
        let next = self.table.iter_after(self.knocks.spare.1).find(is_fit).map(|it| it.id);
        if let Some(person) = next {
            self.knocks.spare = (now + tuning::KNOCK_LAP, person);
            self.table.change(person, |peer, shared| peer.knock_at_session(shared, false));
        }
    }
}
