//! The overlay: who in a group can be reached, and which few of them this node deals with.
//!
//! To find out that a member is gone, or is behind a thin link, costs air. If each member found out
//! about each other, every partition would fill the channel. So one member [surveys](survey), and
//! tells the rest who is in their [place](places) and who is *missing*. All else follows from that:
//!
//! | | joins | and carries |
//! |---|---|---|
//! | a [tree] | the members of a place | rumours |
//! | *contacts* | a gateway and each other place that it hears | everything, once |
//! | *links* | any member and those of the missing whom it hears | the same |
//! | [neighbours] | a member who misses nearly everyone, and the last few whom it has heard | rumours |
//! | a ring | everyone, whatever a gateway does | digests, at leisure |
//!
//! Every member [sweeps](sweep) the missing, which finds both the end of a partition and an outpost
//! that hears only one of them. This module sends nothing, and only says what to send.

mod finds;
mod neighbours;
pub mod places;
mod survey;
mod sweep;
mod tree;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use finds::Finds;
use neighbours::Neighbours;
use places::{Claim, Label, Places, UNCLAIMED};
use survey::{Finding, Step, Survey, Trips};
use sweep::Sweep;

use crate::{
    codec,
    epochs::roster::Roster,
    ids::PersonId,
    positions::Positions,
    time::{Instant, earliest},
    tuning,
};

/// What the overlay needs to know of the network.
pub trait Network {
    fn now(&self) -> Instant;
    fn round_trip(&self) -> Duration;
    /// Whether a peer has used up its tries.
    fn is_silent(&self, peer: PersonId) -> bool;
    /// Whether a sounding of this peer has yet to leave.
    fn is_sounding(&self, peer: PersonId) -> bool;
    /// When anything last came from a peer directly.
    fn met_at(&self, peer: PersonId) -> Option<Instant>;
    fn tries(&self) -> u8;
    fn is_congested(&self) -> bool;
    /// Whether some peers answer only late or now and then, and whether they do or lately have.
    fn is_jammed(&self) -> bool;
    fn has_jammed(&self) -> bool;
    /// Whether the brake allows a probe.
    fn may_probe(&self) -> bool;
    /// Whether a peer may lack new keys, in a crowd.
    fn is_pressing(&self, peer: PersonId) -> bool;
    /// Whether this node has tries left at a peer's subnet.
    fn may_try(&self, peer: PersonId) -> bool;
    /// How much longer than usual a peer's answer is worth waiting for.
    fn patience(&self, peer: PersonId) -> Duration;
}

/// What the overlay asks for.
pub enum Action {
    /// Sound these people.
    Sound(Vec<PersonId>),
    /// Ask this member to survey. It comes with its round trip if hardly anyone else answers.
    Defer(PersonId, Option<Duration>),
    /// Say hello to these, who will find that they are missing, and ask for a link.
    Greet(Vec<PersonId>),
    /// Push this to all.
    Claim(Claim),
}

/// One group's overlay.
pub struct Overlay {
    me: PersonId,
    pub places: Places,
    /// The other members, one place after another, from this node on.
    ring: Vec<PersonId>,
    /// The first few of this node's place, senior first.
    seniors: Vec<PersonId>,
    /// Those outside this node's place whom it has heard.
    heard: BTreeSet<PersonId>,
    /// Some more, who are left to the gateway for now.
    found: Option<Finds>,
    /// Those of this node's place who are missing, and whom it has found and greeted.
    greeted: BTreeSet<PersonId>,
    neighbours: Neighbours,
    /// Whether it was at the edge when the map last changed, and when that last ended.
    was_at_edge: bool,
    left_edge_at: Option<Instant>,
    /// Whoever has told this node that it is missing itself. That one at least can reach it.
    finder: Option<PersonId>,
    /// Whoever has last taken this node for someone of another place, though its map has them at home.
    estranged: Option<PersonId>,
    /// Whether this node's own survey is the last word on its place.
    is_gateway: bool,
    /// Whether any of the above has changed since this was last taken.
    pub has_changed: bool,
    /// Whether the map has, since the last poll.
    is_rearranged: bool,
    survey: Option<Survey>,
    /// The last who was sounded in its latest pass, and whether that was held up.
    pass: (PersonId, bool),
    /// When the next survey is to begin, and whether it is left to a senior.
    wanted: Option<(Instant, bool)>,
    /// Since when a senior has been asked in vain.
    deferred_at: Option<Instant>,
    /// When the rest after the last survey ends, and how long it is.
    rest: (Instant, Duration),
    /// When the soundings that surveys have wasted will have been paid for.
    paid_at: Instant,
    /// The members who have come or moved since then.
    newcomers: usize,
    /// The longest round trip of late. Those who are so far away must not be taken for missing.
    slowest: Duration,
    /// Those who have been seen behind a queue, and when. It drains once they are another place.
    queued: BTreeMap<PersonId, Instant>,
    /// When much of the group was last missing.
    split_at: Option<Instant>,
    /// What the last whole survey measured.
    trips: Trips,
    /// When this node, as a gateway, last found the first of the missing.
    linked_at: Instant,
    /// When to tell the place of a return, and whose.
    news: Option<(Instant, PersonId)>,
    /// Whether one of those whom it has found has said hello since.
    is_briefed: bool,
    /// Those who are back, and who are to be taken in again since they were of this place.
    rejoining: BTreeSet<PersonId>,
    /// Those who have answered since.
    returned: BTreeSet<PersonId>,
    sweep: Sweep,
    /// The sweep's soundings since the last of someone who is there.
    unechoed: usize,
    /// When to see whether a silence has lasted.
    silence_at: Option<Instant>,
}

/// Who is where.
impl Overlay {
    pub fn new(me: PersonId) -> Overlay {
        Overlay {
            me,
            places: Places::default(),
            ring: Vec::new(),
            seniors: Vec::new(),
            heard: BTreeSet::new(),
            found: None,
            greeted: BTreeSet::new(),
            neighbours: Neighbours::default(),
            was_at_edge: false,
            left_edge_at: None,
            finder: None,
            estranged: None,
            is_gateway: false,
            has_changed: false,
            is_rearranged: false,
            survey: None,
            pass: (me, false),
            wanted: None,
            deferred_at: None,
            rest: Default::default(),
            paid_at: Instant::default(),
            newcomers: 0,
            slowest: Duration::ZERO,
            queued: BTreeMap::new(),
            split_at: None,
            trips: Trips::new(),
            linked_at: Instant::default(),
            news: None,
            is_briefed: false,
            rejoining: BTreeSet::new(),
            returned: BTreeSet::new(),
            sweep: Sweep::default(),
            unechoed: 0,
            silence_at: None,
        }
    }

    /// The other members, from the next one on.
    pub fn ring(&self) -> &[PersonId] {
        &self.ring
    }

    /// Those who come next in the ring, and may answer.
    pub fn successors(&self, net: &impl Network) -> impl Iterator<Item = PersonId> {
        self.in_turn(net).take(tuning::SUCCESSORS)
    }

    /// Those, and all who come after them.
    pub fn in_turn(&self, net: &impl Network) -> impl Iterator<Item = PersonId> {
        let is_there =
            |&it: &PersonId| (!self.is_missing(it) || self.has_greeted(it)) && !net.is_silent(it);
        self.ring.iter().copied().filter(is_there)
    }

    /// Whether someone of this place has answered this node, though its gateway has them missing.
    pub fn has_greeted(&self, person: PersonId) -> bool {
        self.greeted.contains(&person)
    }

    /// The only ones whom a survey of a large group has heard so far. To be sure of the rest takes seconds.
    pub fn lifelines(&self) -> Vec<PersonId> {
        self.survey.as_ref().map(Survey::lifelines).unwrap_or_default()
    }

    /// Whether the group is known to be in more than one place.
    pub fn is_divided(&self) -> bool {
        self.places.gateways().len() > 1
    }

    /// Notes whether much of the group is missing. Where hardly anyone has joined, that is no split.
    pub fn note_split(&mut self, now: Instant, has_joined: impl Fn(PersonId) -> bool) {
        let joined = || 1 + self.ring.iter().filter(|&&it| has_joined(it)).count();
        if 4 * self.places.missing.len() > self.ring.len() && 8 * joined() > self.ring.len() {
            self.split_at = Some(now);
        }
    }

    /// Whether much of the group has lately been missing, and may be going on by itself.
    pub fn was_split(&self, now: Instant) -> bool {
        self.split_at.is_some_and(|at| now - at < tuning::SPLIT_MEMORY)
    }

    pub fn is_gateway(&self) -> bool {
        self.is_gateway
    }

    /// A gateway is the first to hold what two places have, so it has the first turn to commit.
    /// Of two, that is the larger place's.
    pub fn rank(&self, now: Instant) -> Option<usize> {
        (self.is_gateway && now < self.linked_at + tuning::ABROAD_WAIT).then_some(())?;
        let size = |place| self.places.in_order(place).count();
        let own = (size(self.places.of(self.me)), self.me);
        let larger = self.places.gateways().iter().filter(|&(&place, &it)| (size(place), it) > own);
        Some(3 * larger.count())
    }

    /// Whether this node has just found another place, which has yet to say what it holds.
    pub fn awaits_word(&self, now: Instant) -> bool {
        self.rank(now).is_some() && !self.is_briefed
    }

    /// Whether this node has heard someone in another place.
    pub fn has_heard(&self, person: PersonId) -> bool {
        self.heard.contains(&person)
    }

    /// A few of those in each place that is not missing.
    pub fn carriers(&self) -> Vec<PersonId> {
        let mut heard: Vec<_> =
            self.heard.iter().copied().filter(|&it| !self.is_missing(it)).collect();
        heard.sort_by_key(|&it| self.places.of(it));
        let places = heard.chunk_by(|&a, &b| self.places.of(a) == self.places.of(b));
        places
            .flat_map(|place| {
                place.iter().copied().take(if self.ring.len() > tuning::MOST_LOOKED_AFTER {
                    tuning::SAMPLE
                } else {
                    1
                })
            })
            .collect()
    }

    pub fn is_missing(&self, person: PersonId) -> bool {
        self.places.missing.contains(&person)
    }

    /// Whether someone is believed to be in reach, with no thin link between.
    pub fn is_at_home(&self, person: PersonId) -> bool {
        self.places.of(person) == self.places.of(self.me) && !self.is_missing(person)
    }

    /// The same, or else is one of the few missing who are still sent copies in case they are not.
    pub fn is_served_at_home(&self, person: PersonId) -> bool {
        let place = self.places.of(person);
        place == self.places.of(self.me) && (place != UNCLAIMED || !self.is_missing(person))
    }

    /// Those through whom to send to other places, best first. It is empty if that is this node.
    pub fn gateways(&self, net: &impl Network) -> Vec<PersonId> {
        let seniors = self.seniors.iter().copied().take_while(|&it| it != self.me);
        seniors.filter(|&it| !net.is_silent(it) && !self.is_gateway).collect()
    }

    /// Those of this node's place, and in `among`, to whom it passes a rumour.
    pub fn branches(&self, net: &impl Network, among: &[PersonId]) -> Vec<PersonId> {
        let root = self.gateways(net).first().copied().unwrap_or(self.me);
        let key = |person: PersonId| {
            let id = if person == root { 0 } else { u32::from_be_bytes(codec::prefix(&person.0)) };
            let subnet = self.places.subnet(person) ^ self.places.subnet(root);
            (u64::from(subnet) << 32 | u64::from(id), person)
        };
        let members = among.iter().copied().filter(|&it| self.is_at_home(it) && !net.is_silent(it));
        tree::neighbours(self.me, members.map(key).collect())
    }

    /// The missing whom this node hears: one of each place, and all who are in none.
    pub fn links(&self, net: &impl Network) -> Vec<PersonId> {
        self.one_for_each_place(net, usize::MAX, |person| self.is_missing(person))
    }

    /// Those, and for a gateway someone in each other place.
    pub fn contacts(&self, net: &impl Network) -> Vec<PersonId> {
        let is_far = |it| self.is_gateway && !self.is_missing(it) && !self.is_at_home(it);
        let mut contacts = self.one_for_each_place(net, tuning::SUCCESSORS, is_far);
        contacts.extend(self.links(net));
        contacts.extend(self.finder.filter(|&it| self.places.is_lost && !net.is_silent(it)));
        if self.is_at_edge() && !net.is_congested() {
            contacts.extend(self.neighbours(net));
        }
        contacts
    }

    /// Whether this node misses most members and has hardly any in its place, or is one of a few
    /// who are missing themselves.
    fn is_at_edge(&self) -> bool {
        let missing = self.places.missing.len();
        2 * missing > self.ring.len() && self.seniors.len() < tuning::SAMPLE
            || self.places.is_lost && missing <= tuning::FEW_MISSING
    }

    /// How many are not missing, with this node.
    fn company(&self) -> usize {
        (self.ring.len() + 1).saturating_sub(self.places.missing.len())
    }

    /// Those whom it has last heard, if it is at the edge or has lately been. The map that says
    /// otherwise may be another's, who hears more.
    pub fn neighbours(&self, net: &impl Network) -> impl Iterator<Item = PersonId> {
        let is_lately = self.left_edge_at.is_some_and(|at| net.now() - at < tuning::EDGE_MEMORY);
        let counts = self.is_at_edge() || is_lately;
        self.neighbours.iter().filter(move |&it| counts && !net.is_silent(it))
    }

    /// Whether the missing of this place may have no way to each other.
    pub fn is_loose(&self, place: Label) -> bool {
        place == UNCLAIMED || place == self.places.of(self.me)
    }

    fn one_for_each_place(
        &self,
        net: &impl Network,
        most_unclaimed: usize,
        is_meant: impl Fn(PersonId) -> bool,
    ) -> Vec<PersonId> {
        let heard = self.heard.iter().copied();
        let mut heard: Vec<_> = heard.filter(|&it| is_meant(it) && !net.is_silent(it)).collect();
        let is_gateway = |it| self.places.gateways().get(&self.places.of(it)) == Some(&it);
        heard.sort_by_key(|&it| (self.places.of(it), !is_gateway(it)));
        let places = heard.chunk_by(|&a, &b| self.places.of(a) == self.places.of(b));
        let count = |it| if self.is_loose(self.places.of(it)) { most_unclaimed } else { 1 };
        places.flat_map(|place| place.iter().copied().take(count(place[0]))).collect()
    }

    /// A few of the missing to look for through relays, if that is for this node to do.
    pub fn sought(&self, net: &impl Network) -> Vec<PersonId> {
        let linked: Vec<Label> = self.links(net).iter().map(|&it| self.places.of(it)).collect();
        let is_unfound = |&it: &PersonId| match self.places.of(it) {
            place if self.is_loose(place) => !self.heard.contains(&it),
            place => !linked.contains(&place),
        };
        let missing = self.places.missing.iter().copied();
        missing.filter(|_| self.is_gateway).filter(is_unfound).collect()
    }
}

/// What it is told.
impl Overlay {
    /// These are the members now, at these addresses.
    pub fn on_members(
        &mut self,
        now: Instant,
        members: impl Iterator<Item = (PersonId, Option<SocketAddr>)>,
    ) {
        self.newcomers += self.places.on_members(self.me, members);
        self.rearrange(now);
    }

    /// Takes in claims about a roster, and says whether they had anything new.
    pub fn on_claims(
        &mut self,
        now: Instant,
        from: PersonId,
        roster: &Roster,
        claims: &[Claim],
    ) -> bool {
        let home = self.places.of(self.me);
        let map = self.places.map();
        if !self.places.merge(self.me, roster, claims) {
            return false;
        }
        let place = self.places.of(self.me);
        if place != home {
            (self.finder, self.deferred_at) = (Some(from), None);
            self.is_gateway = self.places.gateways().get(&place) == Some(&self.me);
            // Someone else has measured what this node was about to.
            if !self.is_gateway && (place != UNCLAIMED || self.places.gateways().is_empty()) {
                (self.survey, self.wanted) = (None, None);
            }
        }
        self.rearrange(now);
        let is_own = claims.iter().all(|claim| {
            claim.members.within(roster.len()).any(|at| roster[usize::from(at)] == self.me)
        });
        // If each gateway surveyed for another's word on who is missing, one silence would set off all.
        if self.is_gateway && !is_own && map != self.places.map() {
            self.doubt(now);
        }
        true
    }

    /// There is reason to think that this node's place is not as it has been told.
    pub fn doubt(&mut self, now: Instant) {
        if self.survey.is_none() {
            let at = self.wanted.map_or(Instant(u64::MAX), |(at, _)| at).min(now.max(self.rest.0));
            self.wanted =
                Some((at, self.wanted.is_none_or(|(due_at, defers)| defers || at < due_at)));
        }
    }

    /// A sounding has been answered.
    pub fn on_echo(&mut self, net: &impl Network, person: PersonId, trip: Duration) {
        self.slowest = self.slowest.max(trip);
        if let Some(survey) = &mut self.survey {
            survey.on_echo(person, trip);
            // Its own soundings may stand in a queue, so it waits while echoes keep coming.
            let queue = trip.saturating_sub(2 * net.round_trip()).min(tuning::LONGEST_PASS);
            let patient_at = survey.due_at.max(net.now() + queue / 2);
            survey.due_at = if survey.is_answered() { net.now() } else { patient_at };
        }
        if let Some(found) = self.found.as_mut().filter(|_| !net.is_congested()) {
            found.on_echo(net.now(), person, trip, net.round_trip());
        }
        self.on_sign(net, person);
    }

    /// Something has come from a member with no relay between.
    pub fn on_sign(&mut self, net: &impl Network, person: PersonId) {
        if self.neighbours.on_heard(net.now(), person) && self.is_at_edge() {
            self.has_changed = true;
            if self.is_missing(person) {
                (self.linked_at, self.is_briefed) = (net.now(), false);
            }
        }
        if !self.is_missing(person) {
            return;
        }
        // Unless they are told at once, all of this place will link to it, across a thin link.
        if self.is_named() && self.is_large() && !self.places.was_at_home(person) {
            self.news.get_or_insert((net.now() + net.round_trip(), person));
        }
        if self.is_found(person) {
            return;
        }
        // At the end of a partition every member finds someone, and the gateway's find will do.
        if !self.is_gateway {
            return self.leave_to_gateway(net, person);
        }
        // One who was left alone still has everyone's old label, and must not link to them all.
        if self.is_served_at_home(person) && self.is_named() {
            self.returned.insert(person);
            // In a jam they come back one by one, and each claim goes to everyone.
            let is_dear = self.is_large() && net.is_jammed();
            let wait = if is_dear { tuning::JAM_RETURNS } else { net.round_trip() };
            self.news.get_or_insert((net.now() + wait, person));
            return self.on_heard(net.now(), person);
        }
        if self.links(net).is_empty() {
            self.on_heard(net.now(), person);
        } else if self.returned.insert(person)
            && self.returned.iter().filter(|&&it| !self.is_served_at_home(it)).count()
                == tuning::SAMPLE / 2
        {
            self.news = Some((net.now(), person));
        }
        self.doubt(net.now());
        self.postpone(net.now(), 3 * net.round_trip());
    }

    /// Whether to sound at once someone whose own sounding has come. Many sweep a node at the edge,
    /// and each has few to sound, so they find it long before its own lap comes round to them.
    pub fn sounds_back(&self, person: PersonId) -> bool {
        self.is_at_edge() && !self.is_edge_neighbour(person)
    }

    /// Whether this node is at the edge, and that is one of its neighbours, silent or not.
    pub fn is_edge_neighbour(&self, person: PersonId) -> bool {
        self.is_at_edge() && self.neighbours.iter().any(|it| it == person)
    }

    fn leave_to_gateway(&mut self, net: &impl Network, person: PersonId) {
        let company = self.company();
        let wait = tuning::LINK_WAIT.at(net.round_trip()).mul_f32(1.0 + self.lot() / 2.0);
        let wait = wait + net.patience(person) * tuning::LINK_PATIENCES;
        let is_first = self.links(net).is_empty();
        let is_crowd = self.places.missing.len() > tuning::FEW_MISSING;
        let found = self.found.get_or_insert_with(|| Finds::new(net.now(), person, wait, company));
        found.add(person);
        // One who was in another place is behind a thin link, which may be prompt for a moment.
        if net.is_congested() || is_crowd && !self.places.was_at_home(person) {
            found.be_patient();
        }
        if is_first && found.is_patient() {
            self.sweep.pause_until(found.until);
        }
    }

    /// A member has been heard, and is a link if it is missing.
    pub fn on_heard(&mut self, now: Instant, person: PersonId) {
        if self.is_gateway
            && self.is_missing(person)
            && !self.heard.iter().any(|&it| self.is_missing(it))
        {
            (self.linked_at, self.is_briefed) = (now, false);
            if self.rest.0 < now + tuning::SURVEY_RESTS.1 {
                self.rest.0 = now;
            }
            self.sweep.hurry(now);
        }
        self.has_changed |= self.is_missing(person) && self.heard.insert(person);
    }

    /// A member says hello. If it `is_following`, it takes this node for someone in another place,
    /// which this node may not have noticed.
    pub fn on_hello(&mut self, now: Instant, person: PersonId, is_following: bool) {
        self.is_briefed |= !self.is_at_home(person);
        if !is_following {
            return;
        }
        if self.is_at_home(person) && self.places.gateways().is_empty() {
            self.doubt(now);
            self.estranged = Some(person);
        }
        self.on_heard(now, person);
        self.is_briefed = true;
    }

    /// A member has used up its tries, or `is_down`.
    pub fn on_silence(&mut self, net: &impl Network, person: PersonId, is_down: bool) {
        self.has_changed = true;
        let was_contact = self.heard.contains(&person) && self.is_gateway;
        self.heard.retain(|&it| it != person || !is_down);
        self.drop_understudies(net, person);
        // On a lossy link someone uses up its tries every few seconds, but seldom two at once.
        let is_sign = || is_down || self.silent_at_home(net) > 1;
        if was_contact || self.is_at_home(person) && is_sign() {
            let (each, most) = tuning::LASTING_SILENCE;
            let free = if net.has_jammed() { 0 } else { tuning::UNWAITED_MEMBERS };
            let wait = each * self.ring.len().saturating_sub(free) as u32;
            self.silence_at.get_or_insert(net.now() + wait.min(most));
        }
    }

    /// If a link has gone, so have probably the others of its place who were heard along with it. They
    /// are swept again, where to try each in turn would take seconds apiece.
    fn drop_understudies(&mut self, net: &impl Network, link: PersonId) {
        let Overlay { heard, places, .. } = self;
        let place = places.of(link);
        let is_stale = |it| net.met_at(it).is_none_or(|at| net.now() - at > tuning::LINK_PATIENCE);
        if heard.contains(&link) && places.missing.contains(&link) && place != UNCLAIMED {
            heard.retain(|&it| it == link || places.of(it) != place || !is_stale(it));
        }
    }

    /// Whether this node leaves the link to its seniors, since all who did as it would fill it.
    fn stands_back(&self, net: &impl Network) -> bool {
        let mut seniors = self.seniors.iter().take(tuning::JAM_SURVEYS.0);
        net.is_jammed() && !self.is_gateway && !seniors.any(|&it| it == self.me)
    }

    /// Whether it is the gateway by a claim, which one who has found itself alone has not made.
    fn is_named(&self) -> bool {
        self.is_gateway && self.places.gateways().get(&self.places.of(self.me)) == Some(&self.me)
    }

    fn is_large(&self) -> bool {
        self.ring.len() > tuning::MOST_LOOKED_AFTER
    }

    /// From 0 to 1, so that members don't all act at once.
    fn lot(&self) -> f32 {
        f32::from(self.me.0[31]) / 255.0
    }

    fn is_found(&self, person: PersonId) -> bool {
        self.heard.contains(&person) || self.greeted.contains(&person)
    }

    fn silent_at_home(&self, net: &impl Network) -> usize {
        self.ring.iter().filter(|&&it| net.is_silent(it) && self.is_at_home(it)).count()
    }

    fn rearrange(&mut self, now: Instant) {
        let Overlay { me, places, .. } = self;
        let order = |person| (places.of(person), places.subnet(person), person);
        self.ring = places.members().map(|(it, _)| it).filter(|it| it != me).collect();
        self.ring.sort_by_cached_key(|&it| (order(it) < order(*me), order(it)));
        let home = places.in_order(places.of(*me)).filter(|it| !places.missing.contains(it));
        self.seniors = home.take(tuning::SAMPLE).collect();
        let is_abroad =
            |it| places.missing.contains(&it) || self.is_gateway && places.of(it) != places.of(*me);
        let members: BTreeSet<_> = self.ring.iter().filter(|_| !self.heard.is_empty()).collect();
        self.heard.retain(|person| members.contains(person) && is_abroad(*person));
        self.greeted.retain(|person| places.missing.contains(person));
        self.neighbours.retain(|person| places.has_member(person));
        self.sweep.replace(now, *me, &places.missing);
        if self.found.take_if(|found| !found.keep(&places.missing)).is_some() {
            self.sweep.resume(now);
        }
        (self.has_changed, self.is_rearranged) = (true, true);

        // Where all are in one place, it takes many newcomers to make a second.
        let is_due =
            self.newcomers > if places.gateways().is_empty() { self.ring.len() / 4 } else { 0 };
        let is_divided = !places.gateways().is_empty() || !places.missing.is_empty();
        let is_orphaned = places.of(*me) == UNCLAIMED && is_divided && !self.is_gateway;
        let is_at_edge = self.is_at_edge();
        if std::mem::replace(&mut self.was_at_edge, is_at_edge) && !is_at_edge {
            self.left_edge_at = Some(now);
        }
        if self.seniors.first() != Some(&self.me) {
            return;
        }
        if is_orphaned && 8 * self.places.in_order(UNCLAIMED).count() < self.ring.len() {
            // A few are probably newcomers, whom a gateway is about to claim.
            self.wanted.get_or_insert((now + 2 * tuning::SECOND_OPINION, true));
        } else if is_due || is_orphaned {
            self.doubt(now);
        }
    }
}

/// What it does.
impl Overlay {
    pub fn deadline(&self) -> Option<Instant> {
        let survey_at = self.survey.as_ref().map(|it| it.due_at).or(self.wanted.map(|(at, _)| at));
        earliest([
            self.news.map(|(at, _)| at),
            self.found.as_ref().and_then(Finds::deadline),
            survey_at,
            self.silence_at,
            self.sweep.deadline(),
        ])
    }

    /// Takes the next step. A claim is about this `roster`. The missing are swept seldom unless
    /// the group `has_news` for them.
    pub fn poll(&mut self, net: &impl Network, roster: &Roster, has_news: bool) -> Option<Action> {
        let now = net.now();
        self.note_calm(net);
        self.bide(net);
        if let Some(found) = self.found.take_if(|it| it.until <= now) {
            // Hundreds may hear someone whom only the gateway does not, and can't all be its links.
            let (few, others): (Vec<_>, Vec<_>) = found
                .into_people()
                .into_iter()
                .filter(|&it| self.places.missing.contains(&it))
                .partition(|&it| self.is_served_at_home(it));
            others.into_iter().for_each(|person| self.on_heard(now, person));
            self.greeted.extend(&few);
            return Some(Action::Greet(few));
        }
        if let Some(person) = self.found.as_mut().and_then(|it| it.check(now, net.round_trip())) {
            return Some(Action::Sound(vec![person]));
        }
        if let Some((_, person)) = self.news.take_if(|(at, _)| *at <= now) {
            return self.on_return(now, roster, person).map(Action::Claim);
        }
        if let Some((_, defers)) = self.wanted.take_if(|(at, _)| *at <= now) {
            if !self.rejoining.is_empty() {
                return self.on_reunion(now, roster).map(Action::Claim);
            }
            self.begin_survey(net, defers);
        }
        let Some(survey) = &mut self.survey else {
            return self.poll_sweep(net, has_news);
        };
        self.sweep.pause_until(survey.due_at);
        (survey.due_at <= now).then_some(())?;
        let pause = (net.round_trip().max(self.slowest) * 3 / 2).min(tuning::LONGEST_PASS);
        let pause = if net.is_congested() { tuning::LONGEST_PASS } else { pause };
        let is_held_up = net.is_sounding(self.pass.0);
        if std::mem::replace(&mut self.pass.1, is_held_up) || is_held_up {
            survey.due_at = now + pause;
            return None;
        }
        // Whoever is silent in a jam is slow, and not missing. Fetching costs more than a push.
        let is_slow = |it| net.is_jammed() && !self.places.missing.contains(&it);
        let met_at = |it| if is_slow(it) { Some(now + pause) } else { net.met_at(it) };
        survey.take_in(&self.places, &self.heard, met_at);
        match survey.poll(now, &self.places, net.tries(), net.is_congested()) {
            Step::Sound(people) => {
                let patience = people.iter().map(|&it| net.patience(it)).max().unwrap_or_default();
                let pause = pause + 2 * patience;
                survey.due_at = now + pause + tuning::SOUNDING_TIME * people.len() as u32;
                Some(Action::Sound(people))
            }
            Step::Wait(until) => {
                survey.due_at = until;
                None
            }
            Step::Defer(senior) => {
                // This node is probably at the edge, and its map has yet to say so.
                let trip = survey.lone_trip(senior).filter(|_| !net.is_congested());
                self.left_edge_at = trip.map_or(self.left_edge_at, |_| Some(now));
                self.end_survey(now);
                // If the senior hears those whom this node does not, it will find nothing wrong.
                self.wanted = Some((now + tuning::SECOND_OPINION.mul_f32(1.0 + self.lot()), false));
                self.deferred_at.get_or_insert(now);
                Some(Action::Defer(senior, trip))
            }
            Step::Found(finding) => {
                self.trips = survey.floors(&self.places);
                self.queued.extend(survey.queued().into_iter().map(|person| (person, now)));
                let is_unsure = survey.is_unsure(&self.places);
                self.end_survey(now);
                is_unsure.then(|| self.doubt(now + tuning::LINK_PATIENCE / 2));
                self.on_finding(now, roster, finding).map(Action::Claim)
            }
        }
    }

    /// Remembers a new map, unless a partition or a jam may have had a part in it.
    fn note_calm(&mut self, net: &impl Network) {
        let is_calm = || !net.has_jammed() && self.places.missing.len() <= tuning::FEW_MISSING;
        if std::mem::take(&mut self.is_rearranged) && is_calm() {
            self.places.note_calm(self.me);
        }
    }

    /// Acts on a silence that has lasted, and puts off what would only add to a jam.
    fn bide(&mut self, net: &impl Network) {
        let (now, is_jammed) = (net.now(), net.is_jammed());
        let later = now + tuning::SECOND_OPINION;
        let has_lasted = self.silence_at.take_if(|at| *at <= now).is_some();
        let is_news =
            |&it: &PersonId| net.is_silent(it) && (self.is_gateway || !self.is_missing(it));
        if has_lasted && self.ring.iter().any(is_news) {
            self.doubt(now);
        }
        if self.survey.is_some() && self.stands_back(net) {
            self.end_survey(now);
            self.wanted = Some((later, true));
        }
        // Each link is one more copy of everything.
        if is_jammed && self.is_large() {
            self.found.iter_mut().filter(|it| it.until <= now).for_each(|it| it.until = later);
        }
    }

    /// Sounds those of the missing whose turn has come.
    fn poll_sweep(&mut self, net: &impl Network, has_news: bool) -> Option<Action> {
        let now = net.now();
        let is_due = self.sweep.deadline().is_some_and(|at| at <= now);
        let leads = self.is_gateway || is_due && !self.links(net).is_empty();
        let company = if leads || self.is_at_edge() {
            1
        } else {
            self.ring.len() - self.places.missing.len()
        };
        // When a thin link comes back, a large group's quick laps would fill it before any echo came.
        let was_near = || self.places.missing.iter().all(|&it| self.places.was_at_home(it));
        let is_few = self.is_at_edge() || self.places.missing.len() <= tuning::FEW_MISSING;
        let is_safe = || !self.is_large() || !net.has_jammed() && (is_few || was_near());
        let has_room = is_due && !net.is_congested() && is_safe();
        let mut people = self.sweep.due(
            now,
            (company, leads),
            (has_news, has_room),
            |it| self.heard.contains(&it) || self.greeted.contains(&it),
            |it| net.met_at(it),
        );
        // No thin link was found between those of one place, whatever their subnets.
        let is_clear = |it| has_room && self.is_large() && self.places.was_at_home(it);
        people.retain(|&it| is_clear(it) || net.may_try(it));
        // Soundings slow down while nobody is heard, and in an idle group nobody is.
        self.unechoed += people.len();
        if self.unechoed >= tuning::SOUNDINGS_PER_ECHO {
            self.unechoed = 0;
            people.extend(self.successors(net).next());
        }
        let is_free = people.first().is_some_and(|&it| !net.is_sounding(it));
        let is_jammed = net.is_jammed();
        people.truncate(if is_jammed { tuning::SUCCESSORS } else { usize::MAX });
        let is_left_to_gateway = is_jammed && self.is_large() && !self.is_gateway;
        // The brake has a probe for one of all the node's groups in many seconds, and keys can't wait for that.
        let is_pressing = self.is_gateway && people.first().is_some_and(|&it| net.is_pressing(it));
        let is_allowed = (net.may_probe() || is_pressing) && !is_left_to_gateway;
        (is_free && is_allowed).then_some(Action::Sound(people))
    }

    /// One that `defers` is left to a senior. Any other needs a silence that the map does not explain.
    fn begin_survey(&mut self, net: &impl Network, defers: bool) {
        let now = net.now();
        let is_unexplained = 3 * self.silent_at_home(net) > self.ring.len().min(tuning::SAMPLE * 2);
        let is_overdue =
            self.deferred_at.take_if(|at| now - *at >= tuning::SECOND_OPINION).is_some();
        let is_resting = net.is_jammed() && now - self.rest.0 < tuning::JAM_SURVEYS.1;
        if is_resting || self.stands_back(net) {
            self.wanted = Some((now + tuning::SECOND_OPINION, defers));
        } else if defers || is_unexplained {
            let defers = defers && !(is_overdue && is_unexplained) && !self.is_gateway;
            let mut survey = Survey::new(now, self.me, defers, self.trips.clone());
            (survey.estranged, survey.has_jammed) = (self.estranged.take(), net.has_jammed());
            self.queued.retain(|_, at| now - *at < tuning::PIPE_MEMORY);
            survey.once_queued.extend(self.queued.keys());
            survey.distant.extend(self.ring.iter().filter(|&&it| !net.patience(it).is_zero()));
            (self.survey, self.pass) = (Some(survey), (self.me, false));
        }
    }

    /// Keeps a gateway's next step for later. If two places became one before their gateways had the
    /// same keys, every member would fetch each step of that.
    pub fn postpone(&mut self, now: Instant, by: Duration) {
        if let Some((at, _)) =
            self.wanted.as_mut().filter(|_| now < self.linked_at + tuning::ABROAD_WAIT)
        {
            *at = (now + by).max(*at);
        }
    }

    pub fn wants_survey(&self) -> bool {
        self.wanted.is_some()
    }

    /// Begins no survey before then.
    pub fn put_off(&mut self, until: Instant) {
        if let Some((at, _)) = &mut self.wanted {
            *at = until.max(*at);
        }
    }

    /// This node has no seat, and so no place.
    pub fn rest(&mut self) {
        (self.survey, self.wanted, self.found, self.news, self.sweep) = Default::default();
        (self.is_gateway, self.heard, self.places.missing, self.silence_at) = Default::default();
    }

    /// The soundings of a pass go in this order, and this one last.
    pub fn on_sounded(&mut self, last: PersonId) {
        self.pass.0 = last;
    }

    /// Surveys that keep coming are spaced ever further apart.
    fn end_survey(&mut self, now: Instant) {
        let ((least, most), (ended_at, rest)) = (tuning::SURVEY_RESTS, self.rest);
        let rest = if now - ended_at < most { (2 * rest).clamp(least, most) } else { least };
        let waste = self.survey.take().map_or(0, |survey| survey.waste());
        // Soundings bypass the window, so those that bring nothing are paid for in time.
        let price = |count: usize| tuning::SWEEP_GAPS.0 * count as u32;
        let (free, longest) = (price(tuning::FREE_SOUNDINGS * self.ring.len()), tuning::IDLE_ROUND);
        self.paid_at = (self.paid_at.max(now) + price(waste)).min(now + free + longest);
        let owed = (self.paid_at - now).saturating_sub(free);
        (self.rest, self.newcomers) = ((now + rest.max(owed), rest), 0);
        self.slowest = self.slowest * 3 / 4;
    }

    /// Says at once that a place is no longer missing, or else every member would link to it. A
    /// survey follows.
    fn on_return(&mut self, now: Instant, roster: &Roster, person: PersonId) -> Option<Claim> {
        let (places, place) = (&self.places, self.places.of(person));
        let home = places.in_order(places.of(self.me)).filter(|&it| self.is_served_at_home(it));
        let is_back = |&it: &PersonId| match self.is_served_at_home(it) {
            true => self.returned.contains(&it),
            false => places.of(it) == place,
        };
        let missing = places.missing.iter().copied().filter(|it| !is_back(it)).collect();
        let near: BTreeSet<_> = home.collect();
        let back = places.missing.iter().copied().filter(is_back);
        let back: Vec<_> =
            back.filter(|it| places.was_at_home(*it) && !near.contains(it)).collect();
        if (back.len(), back.iter().max()) < (near.len(), near.last()) {
            self.rejoining.extend(back);
        }
        let finding = Finding { far: &(&self.heard | &self.returned) - &near, near, missing };
        self.is_named().then(|| self.on_finding(now, roster, finding))?
    }

    /// Takes in those who were of this place before a partition, since a survey takes seconds on a
    /// lossy link, and meanwhile all traffic passes two gateways. The survey comes afterwards.
    fn on_reunion(&mut self, now: Instant, roster: &Roster) -> Option<Claim> {
        let mut near = &std::mem::take(&mut self.rejoining) - &self.places.missing;
        near.extend(self.places.in_order(self.places.of(self.me)));
        self.wanted = Some((now + tuning::SECOND_OPINION, true));
        let finding =
            Finding { far: &self.heard - &near, near, missing: self.places.missing.clone() };
        self.is_gateway.then(|| self.on_finding(now, roster, finding))?
    }

    fn on_finding(&mut self, now: Instant, roster: &Roster, finding: Finding) -> Option<Claim> {
        let Finding { near, far, missing } = finding;
        tracing::debug!(near = near.len(), far = far.len(), missing = missing.len(), "surveyed");
        let listed = |it: &PersonId| roster.position(*it);
        let home = self.places.of(self.me);
        let is_same = self.places.in_order(home).filter_map(|it| listed(&it)).count()
            == near.iter().filter_map(listed).count()
            && near.iter().all(|it| listed(it).is_none() || self.places.of(*it) == home)
            && missing == self.places.missing;
        let is_whole = far.is_empty() && missing.is_empty();
        let is_named = self.places.gateways().get(&home) == (!is_whole).then_some(&self.me);
        // One who is alone has nobody to tell.
        let claim = (near.len() > 1 && !(is_same && is_named)).then(|| {
            let positions =
                |set: &BTreeSet<_>| Positions::new(&Vec::from_iter(set.iter().filter_map(listed)));
            let label = self.places.fresh((!is_whole).then_some(self.me));
            Claim { label, members: positions(&near), missing: positions(&missing) }
        });
        self.returned.clear();
        self.heard.retain(|person| missing.contains(person));
        self.heard.extend(far);
        (self.places.missing, self.is_gateway) = (missing, !is_whole);
        self.newcomers =
            near.iter().filter(|it| listed(it).is_none() && !roster.is_empty()).count();
        self.places.merge(self.me, roster, claim.as_slice());
        self.rearrange(now);
        claim
    }
}

#[cfg(test)]
mod tests {
    use super::{
        places::tests::{claim, person, roster},
        *,
    };

    #[test]
    fn a_place_whose_gateway_has_left_is_surveyed_if_anyone_is_missing() {
        let (mut overlay, now) = (Overlay::new(person(0)), Instant(0));
        let members = |numbers: &[u8]| Vec::from_iter(numbers.iter().map(|&it| (person(it), None)));
        overlay.on_members(now, members(&[0, 1, 2]).into_iter());
        let claim = Claim { missing: Positions::new(&[2]), ..claim(1, 1, 0..2) };
        overlay.on_claims(now, person(1), &roster(3), &[claim]);
        overlay.end_survey(now);
        assert!(overlay.wanted.is_none());
        overlay.on_members(now, members(&[0, 2]).into_iter());
        assert!(overlay.wanted.is_some());
    }

    /// A quiet network at some time, in which everyone answers.
    struct Quiet(Instant);

    impl Network for Quiet {
        fn now(&self) -> Instant {
            self.0
        }
        fn round_trip(&self) -> Duration {
            Duration::from_millis(40)
        }
        fn is_silent(&self, _: PersonId) -> bool {
            false
        }
        fn is_sounding(&self, _: PersonId) -> bool {
            false
        }
        fn met_at(&self, _: PersonId) -> Option<Instant> {
            None
        }
        fn tries(&self) -> u8 {
            3
        }
        fn is_congested(&self) -> bool {
            false
        }
        fn is_jammed(&self) -> bool {
            false
        }
        fn has_jammed(&self) -> bool {
            false
        }
        fn may_probe(&self) -> bool {
            true
        }
        fn is_pressing(&self, _: PersonId) -> bool {
            false
        }
        fn may_try(&self, _: PersonId) -> bool {
            true
        }
        fn patience(&self, _: PersonId) -> Duration {
            Duration::ZERO
        }
    }

    /// The first of 80 members, who has been told these claims, and then heard only those who are `near`.
    fn gateway(claims: &[Claim], near: std::ops::Range<u8>) -> Overlay {
        let (mut overlay, now) = (Overlay::new(person(0)), Instant(0));
        overlay.on_members(now, (0..80).map(|it| (person(it), None)));
        overlay.on_claims(now, person(1), &roster(80), claims);
        let missing = (near.end..80).map(person).collect();
        let finding = Finding { near: near.map(person).collect(), far: BTreeSet::new(), missing };
        overlay.on_finding(now, &roster(80), finding);
        overlay
    }

    #[test]
    fn one_who_was_left_alone_does_not_link_to_everyone_who_is_back() {
        let (mut overlay, net) = (gateway(&[claim(1, 7, 0..80)], 0..1), Quiet(Instant(0)));
        (1..80).for_each(|it| overlay.on_echo(&net, person(it), net.round_trip()));
        assert_eq!(overlay.links(&net).len(), 1);
    }

    #[test]
    fn a_gateway_says_at_its_first_sign_that_another_place_is_back() {
        let camps = [claim(1, 0, 0..50), claim(1, 50, 50..80)];
        let (mut overlay, net) = (gateway(&camps, 0..50), Quiet(Instant(0)));
        overlay.on_hello(net.now(), person(50), true);
        overlay.on_sign(&net, person(50));
        let later = Quiet(net.now() + net.round_trip());
        let said = overlay.poll(&later, &roster(80), true);
        assert!(matches!(said, Some(Action::Claim(claim)) if claim.missing.is_empty()));
    }

    #[test]
    fn a_gateway_does_not_survey_for_a_claim_that_only_says_who_is_missing() {
        let mut overlay = gateway(&[claim(1, 0, 0..50), claim(1, 50, 50..80)], 0..50);
        overlay.wanted = None;
        overlay.on_claims(Instant(0), person(50), &roster(80), &[claim(9, 50, 50..80)]);
        assert!(overlay.wanted.is_none());
        overlay.on_claims(Instant(0), person(50), &roster(80), &[claim(10, 50, 50..60)]);
        assert!(overlay.wanted.is_some());
    }
}
