//! Whom a node keeps in step with.
//!
//! | | joins | and carries |
//! |---|---|---|
//! | a *ring* | the members of a place, by seniority | digests, at leisure. This is the guarantee |
//! | a *heap* | the same | news that had to be fetched, so that each is told about once |
//! | *bridges* | each place's *head*, its senior who answers, and other heads | both |
//!
//! A node walks along the ring until someone answers. Those whom it passes are *missing*, and it
//! alone knocks for them. That finds the end of a partition.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    grace::Grace,
    link,
    places::{Place, Places},
    sleepers::first_host,
    trunks::Trunks,
};
use crate::{
    context::Context,
    ids::PersonId,
    seam::{Reach, View},
    time::Instant,
    tuning,
};

/// One node's view of one group's ring.
#[derive(Default)]
pub struct Ring {
    /// The other members from this node on: those at home, and then place by place.
    others: Vec<PersonId>,
    /// Those of them who are sleepers. They come last.
    sleepers: BTreeSet<PersonId>,
    /// Those who have used up their tries, and have given no sign since.
    absent: BTreeSet<PersonId>,
    /// Those whom a muster has not heard, and who have given none either.
    unheard: BTreeSet<PersonId>,
    pub grace: Grace,
    /// When each has last echoed a knock.
    echoed_at: BTreeMap<PersonId, Instant>,
    /// The next few who answer. The first is greeted in each round.
    pub partners: Vec<PersonId>,
    /// For a head: the head of the next place, and then its neighbours in the tree of places.
    pub bridges: Vec<PersonId>,
    pub missing: Vec<PersonId>,
    behind_partners: Vec<PersonId>,
    /// The head of this node's place, unless that is this node.
    pub head: Option<PersonId>,
    /// Whether some are missing, and hardly anyone answers.
    pub is_lonely: bool,
    /// Whether this node is a [sleeper](super::sleepers).
    pub is_sleeper: bool,
    /// The sleepers whose first choice of a host it is.
    pub wards: Vec<PersonId>,
    /// Whether it is a sleeper, and no member answers who is not.
    pub lacks_hosts: bool,
    /// For a head: whether a whole place is.
    pub has_lost_place: bool,
    /// How many go before this node when a commit is due.
    pub rank: usize,
    /// The first of them.
    pub senior: Option<PersonId>,
    /// The version of the map that it was walked for, unless someone has come or gone since.
    walked_for: Option<u32>,
}

/// Who is there.
impl Ring {
    pub fn others(&self) -> &[PersonId] {
        &self.others
    }

    pub fn is_absent(&self, cx: &Context, person: PersonId) -> bool {
        self.is_away(person) || link::is_silent(cx, person) && !self.grace.covers(person)
    }

    pub fn is_away(&self, person: PersonId) -> bool {
        self.absent.contains(&person) || self.unheard.contains(&person)
    }

    /// Whether someone is absent who comes after a partner, so that it is for that one to knock.
    pub fn is_left_to_others(&self, cx: &Context, person: PersonId) -> bool {
        self.behind_partners.contains(&person) && self.is_absent(cx, person)
    }

    /// Sleepers aside.
    pub fn absent(&self) -> impl Iterator<Item = PersonId> {
        self.absent.difference(&self.sleepers).copied()
    }

    /// When there was last any sign of someone, with no relay between.
    pub fn sign_at(&self, cx: &Context, person: PersonId) -> Option<Instant> {
        link::met_at(cx, person).max(self.echoed_at.get(&person).copied())
    }

    /// A member has missed its tries, or its duty.
    pub fn on_missed(&mut self, cx: &Context, places: &Places, person: PersonId) {
        if !(!places.are_together(cx.me, person)
            && !self.absent.contains(&person)
            && self.grace.give(cx.now, person))
        {
            self.on_silent(person);
        }
    }

    /// Whether the way to a member leads over a link that is probably full, so that its silence says little.
    pub fn is_crowded(&self, cx: &Context, places: &Places, person: PersonId) -> bool {
        !places.are_together(cx.me, person)
            && (self.grace.is_long(cx.now) || !link::is_calm(cx, person))
    }

    pub fn on_silent(&mut self, person: PersonId) {
        let is_new = self.absent.insert(person);
        self.walked_for.take_if(|_| is_new);
    }

    /// These are beyond a split, and no others are said to be.
    pub fn take_word(&mut self, people: impl IntoIterator<Item = PersonId>) {
        let before = std::mem::replace(&mut self.unheard, people.into_iter().collect());
        self.walked_for.take_if(|_| before != self.unheard);
    }

    /// There is a sign of a member. Says whether it had been absent.
    pub fn on_sign(&mut self, person: PersonId) -> bool {
        let is_back = self.absent.remove(&person) | self.unheard.remove(&person);
        self.walked_for.take_if(|_| is_back || self.missing.contains(&person));
        is_back
    }

    pub fn on_echo(&mut self, now: Instant, person: PersonId) {
        self.echoed_at.insert(person, now);
    }

    /// The first of these who may be there. After a few who are not, it takes one who has been heard.
    pub fn first_of(
        &self,
        cx: &Context,
        people: impl IntoIterator<Item = PersonId>,
    ) -> Option<PersonId> {
        let is_fit = |it: &PersonId| !self.unheard.contains(it) && !self.sleepers.contains(it);
        let mut people = people.into_iter().filter(is_fit).enumerate();
        people.find(|&(passed, it)| self.is_there(cx, it, passed)).map(|(_, person)| person)
    }

    fn is_there(&self, cx: &Context, person: PersonId, passed: usize) -> bool {
        let is_heard = || {
            cx.view().reach(person) == Reach::Up
                && (self.partners.contains(&person) || self.bridges.contains(&person))
                || self.sign_at(cx, person).is_some_and(|at| cx.now - at < tuning::SIGN_LIFE)
        };
        !self.is_absent(cx, person) && (passed < tuning::TRIED_UNHEARD || is_heard())
    }

    /// This node's parent and children in the heap of those at home who are `among` some. Those who
    /// are absent are stood in for.
    pub fn heap(
        &self,
        cx: &Context,
        places: &Places,
        among: impl Fn(PersonId) -> bool,
    ) -> Vec<PersonId> {
        let among = |it| among(it) && !places.sleeps(it);
        let home = Vec::from_iter(places.around(cx.me).iter().copied().filter(|&it| among(it)));
        let Some(own) = home.iter().position(|&it| it == cx.me) else { return Vec::new() };
        let width = tuning::HEAP_WIDTH;
        let children = |at: usize| at * width + 1..home.len().min((at + 1) * width + 1);
        let above = std::iter::successors(Some(own), |at| Some(at.checked_sub(1)? / width));
        let parent = above.skip(1).map(|at| home[at]).find(|&it| !self.is_absent(cx, it));
        let parent = parent.or(self.head.filter(|&it| among(it)));
        let (mut people, mut left) = (Vec::from_iter(parent), Vec::from_iter(children(own)));
        left.extend((parent.is_none() && own > 0).then_some(0));
        while let Some(at) = left.pop().filter(|_| people.len() < tuning::FEW + width) {
            match self.is_absent(cx, home[at]) {
                _ if at == own => {}
                true => left.splice(..0, children(at)).for_each(drop),
                false => people.push(home[at]),
            }
        }
        people
    }
}

/// The walk.
impl Ring {
    /// Follows a new map.
    pub fn arrange(&mut self, me: PersonId, places: &Places) {
        let (home, count) = (places.of(me), places.count());
        let mut others = places.around(me).to_vec();
        self.is_sleeper = places.sleeps(me);
        let (hosts, sleepers) = others.split_at(others.partition_point(|&it| !places.sleeps(it)));
        let mut hosts = if sleepers.is_empty() { Vec::new() } else { hosts.to_vec() };
        hosts.sort_unstable();
        self.wards =
            sleepers.iter().copied().filter(|&it| first_host(it, &hosts) == Some(me)).collect();
        let first = first_host(me, &hosts).unwrap_or(me);
        let own = others.iter().position(|&it| it == first).unwrap_or(0);
        others.rotate_left(own);
        let abroad = (0..count).map(|it| (it + home.unwrap_or(0)) % count);
        others.extend(abroad.filter(|&it| Some(it) != home).flat_map(|it| places.members(it)));
        others.retain(|&it| it != me);
        self.sleepers = others.extract_if(.., |it| places.sleeps(*it)).collect();
        others.extend(self.sleepers.range(me..).chain(self.sleepers.range(..me)));
        self.absent.retain(|&it| places.of(it).is_some());
        self.echoed_at.retain(|&it, _| places.of(it).is_some());
        self.grace.on_members(|it| places.of(it).is_some());
        self.others = others;
    }

    /// Whether it has to be walked again.
    pub fn is_stale(&self, places: &Places) -> bool {
        self.walked_for != Some(places.version)
    }

    /// Finds the partners, the bridges and the missing anew.
    pub fn walk(&mut self, cx: &Context, places: &Places) {
        self.walked_for = Some(places.version);
        let seniors = places.around(cx.me).iter().copied().take_while(|&it| it != cx.me);
        self.head = seniors.clone().find(|&it| self.is_there(cx, it, 0));
        // Whoever has lost nearly all of its place takes nobody in another on trust either.
        let gone = places.around(cx.me).iter().filter(|it| self.absent.contains(it)).count();
        let is_outpost =
            gone >= tuning::FEW && places.around(cx.me).len() <= gone + tuning::COMPANY;
        let mut passed = tuning::TRIED_UNHEARD * usize::from(is_outpost);
        let (mut partners, mut missing) = (Vec::new(), Vec::new());
        let has_steady =
            |partners: &[PersonId]| partners.first().is_some_and(|&it| !places.sleeps(it));
        let mut nearest = 0;
        for &person in &self.others {
            if partners.len() == tuning::COMPANY || places.sleeps(person) && has_steady(&partners) {
                break;
            } else if self.is_there(cx, person, passed) {
                partners.push(person);
                passed = if passed < tuning::TRIED_UNHEARD { 0 } else { passed };
            } else {
                missing.push(person);
                nearest += usize::from(partners.is_empty());
                passed += usize::from(!self.unheard.contains(&person));
            }
        }
        self.is_lonely = partners.len() < tuning::COMPANY && !missing.is_empty();
        // A small place is no outpost, as long as it is whole and another answers.
        let is_joined = |it: &PersonId| places.are_joined(cx.me, *it);
        let is_open = |it: Place| {
            self.first_of(cx, places.members(it).iter().copied().filter(is_joined)).is_some()
        };
        self.is_lonely =
            self.is_lonely && !(missing.iter().all(is_joined) && (0..places.count()).any(is_open));
        let later = missing[nearest..].iter().copied().filter(|_| !self.is_lonely);
        self.behind_partners = later.filter(|&it| places.are_together(cx.me, it)).collect();
        self.head = seniors.clone().find(|it| self.is_there(cx, *it, 0) && !missing.contains(it));
        self.lacks_hosts = self.is_sleeper && !has_steady(&partners);
        if self.is_sleeper && !self.lacks_hosts {
            self.head = self.head.filter(|&it| !places.sleeps(it)).or(Some(partners[0]));
        }
        // A relay is the last resort.
        let is_relayed = |it: &&PersonId| link::is_relayed(cx, **it) && !link::is_silent(cx, **it);
        partners.extend(missing.iter().filter(is_relayed).take(tuning::COMPANY - partners.len()));
        // Whoever has company at home leaves other places to the head.
        if !self.is_lonely && places.of(cx.me).is_some() && !self.is_sleeper {
            partners.retain(|&it| places.are_together(cx.me, it));
            missing.retain(|&it| places.are_together(cx.me, it));
        }
        // Whoever comes before an absent member may be cut off unnoticed. Among few, all can afford to knock.
        if self.others.len() <= tuning::FEW {
            let rest = Vec::from_iter(self.absent().filter(|it| !missing.contains(it)));
            missing.extend(rest);
        }
        let home = places.of(cx.me).filter(|_| self.head.is_none());
        self.bridges = home.map_or_else(Vec::new, |it| self.bridge(cx, places, it, &mut missing));
        let is_last = |it: &PersonId| {
            is_joined(it) && places.around(*it).iter().rfind(|&&it| !places.sleeps(it)) == Some(it)
        };
        self.has_lost_place = home.is_some() && missing.iter().any(is_last);
        let head_of = |it: Place| self.first_of(cx, places.members(it).iter().copied());
        let heads = Vec::from_iter((0..places.of(cx.me).unwrap_or(0)).filter_map(head_of));
        self.senior = heads.first().copied().or(self.head);
        self.rank = match home {
            Some(_) => heads.len(),
            None => places.count() * seniors.filter(|&it| !self.is_absent(cx, it)).count(),
        };
        (self.partners, self.missing) = (partners, missing);
    }

    /// A head's bridges. The members of the places that don't answer are `missing`.
    fn bridge(
        &self,
        cx: &Context,
        places: &Places,
        home: Place,
        missing: &mut Vec<PersonId>,
    ) -> Vec<PersonId> {
        let head_of = |it: Place| match it == home {
            true => Some((it, cx.me)),
            false => Some((it, self.first_of(cx, places.members(it).iter().copied())?)),
        };
        let heads = BTreeMap::from_iter((0..places.count()).filter_map(head_of));
        let heap = Trunks::heap(places.count());
        let trunks = places.trunks().unwrap_or(&heap);
        let round = trunks.round_from(home);
        for &place in &round {
            let (members, head) = (places.members(place).iter(), heads.get(&place));
            // Those behind another place are for its head to miss.
            let is_behind = || {
                places.are_joined(cx.me, places.members(place)[0])
                    && places
                        .towards(home, place, |it| heads.contains_key(&it))
                        .is_some_and(|it| it != place)
            };
            missing.extend(
                members.take_while(|&it| Some(it) != head && !places.sleeps(*it) && !is_behind()),
            );
        }
        let others = round.into_iter().filter(|it| heads.contains_key(it));
        let is_next =
            |&it: &Place| trunks.towards(home, it, |it| heads.contains_key(&it)) == Some(it);
        let is_direct = |&it: &Place| trunks.towards(home, it, |_| true) == Some(it);
        let (direct, passing): (Vec<_>, Vec<_>) =
            others.clone().skip(1).filter(is_next).partition(is_direct);
        // All who miss a hub would otherwise dial each other.
        let passing =
            BTreeSet::from_iter(passing.last().into_iter().chain(passing.iter().min()).copied());
        let bridges = others.take(1).chain(direct).chain(passing);
        bridges.map(|it| heads[&it]).collect()
    }
}
