//! Whom to ask for a body.
//!
//! Anyone who needed it may have it, and those are asked at random. Its author has it for certain,
//! and another site may, but neither can serve a crowd. So only an *envoy* asks there, and pushes
//! what it gets to the others. The lowest ID in a site is one at once, and each of the rest after
//! twice as long a stall, in case that one is dead. It only avoids waste: any number may be envoys.

use std::{collections::VecDeque, time::Duration};

use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};

use super::claims::{Claims, Source};
use crate::{
    context::Context,
    epochs::{Keys, header::Epoch},
    ids::PersonId,
    link::Reach,
    repair::ties::Ties,
    tuning,
    wire::BodyKind,
};

/// Those who may have one body.
pub struct Holders<'a> {
    pub keys: &'a Keys,
    pub claims: &'a Claims,
    pub ties: &'a Ties,
    /// Who first told of the epoch.
    pub informant: Option<PersonId>,
    pub has_sites: bool,
    pub epoch: &'a Epoch,
    pub kind: BodyKind,
}

impl Holders<'_> {
    /// Whether this node is an envoy, when nothing has come for this long.
    pub fn is_envoy(&self, cx: &Context, stalled_for: Duration) -> bool {
        let turn =
            cx.trips(if self.has_sites { tuning::ENVOY_TRIPS.1 } else { tuning::ENVOY_TRIPS.0 });
        // Between sites the count begins at another row for each epoch, or one would fetch them all.
        let is_shared = self.has_sites && self.kind == BodyKind::Commit;
        let first = if is_shared { self.epoch.tag().hash[0] & 0xf0 } else { 0 };
        let place = |person: PersonId| (person.short()[0].wrapping_sub(first), person);
        // Whoever is welcomed further on has stopped fetching this.
        let way = self
            .claims
            .target(self.keys)
            .into_iter()
            .flat_map(|target| self.keys.keyring.ancestry(target));
        let later: Vec<_> =
            way.take_while(|known| known.epoch.id.height > self.epoch.id.height).collect();
        let lower = self.entrants().filter(|&person| {
            place(person) < place(cx.me) && !later.iter().any(|known| known.epoch.welcomes(person))
        });
        // Those who want the same share ask each other, so a silent one is probably behind a split.
        let is_heard = |person| {
            cx.links.heard_at(person).is_some_and(|at| cx.now - at < tuning::FRESH_NEWS / 2)
        };
        let is_sure = self.has_sites || !matches!(self.kind, BodyKind::Share(_));
        let mut lower = lower.filter(|&person| {
            self.is_local(cx, person, Reach::Far) && (is_sure || is_heard(person))
        });
        lower.nth((1.0 + stalled_for.div_duration_f32(turn)).log2() as usize).is_none()
    }

    /// One for an envoy to ask, when nothing has come for this long. Little is sent to other sites,
    /// so what is believed of their members is old: only one who was heard lately is asked, and a
    /// few others are pinged meanwhile. Those `tried` in vain may be a site that lacks it too.
    pub fn remote(
        &self,
        cx: &mut Context,
        stalled_for: Duration,
        tried: &[PersonId],
    ) -> Option<PersonId> {
        let author = self.author(cx);
        if !self.has_sites {
            let author = author.filter(|&author| cx.reach(author) < Reach::Suspect);
            return author.or_else(|| self.go_between(cx, cx.me));
        } else if author.is_some_and(|author| cx.links.is_near(author)) {
            return author;
        }
        let is_heard = |&person: &PersonId| {
            cx.links.reach(person) <= Reach::Far
                && cx.links.heard_at(person).is_some_and(|at| cx.now - at < tuning::FRESH_NEWS)
        };
        let beyond: Vec<_> = self.entrants().filter(|&person| cx.links.seems_far(person)).collect();
        let is_at_a_loss = beyond.iter().all(|person| tried.contains(person))
            || stalled_for > cx.trips(tuning::ENVOY_TRIPS.1);
        // A handshake costs the pipe as much as a small share, so a stranger is a last resort.
        let author = author.filter(|&author| is_at_a_loss || cx.links.seems_far(author));
        let (heard, silent): (Vec<_>, Vec<_>) =
            beyond.into_iter().chain(author).partition(is_heard);
        let (spent, heard): (Vec<_>, Vec<_>) =
            heard.into_iter().partition(|person| tried.contains(person));
        for &person in silent.sample(&mut cx.rng, tuning::FAR_PINGS.saturating_sub(heard.len())) {
            cx.locate(person);
            cx.links.ping(cx.now, person);
        }
        let further = self.further().chain(author).filter(|person| heard.contains(person));
        let further = further.choose(&mut cx.rng).filter(|_| cx.rng.random());
        // The next site may have nobody who needs this body. Then one of it is asked all the same,
        // and always the same one, who [fetches](Self::for_another) it from the site after.
        let mut members = self.keys.book.seats().standing().iter().copied();
        let go_between =
            members.find(|&person| is_at_a_loss && cx.links.reach(person) == Reach::Far);
        further.or(heard.choose(&mut cx.rng).or(spent.choose(&mut cx.rng)).copied()).or(go_between)
    }

    /// One to ask on behalf of another member, after `dry` have had nothing.
    pub fn for_another(&self, cx: &mut Context, asker: PersonId, dry: u32) -> Option<PersonId> {
        let is_fit = |&person: &PersonId| {
            person != asker && person != cx.me && cx.reach(person) < Reach::Suspect
        };
        let author = self.author(cx).filter(is_fit);
        let entrants: Vec<_> = self.entrants().filter(is_fit).collect();
        let sure = author.or_else(|| self.go_between(cx, asker));
        let entrant = entrants.choose(&mut cx.rng).copied();
        entrant.filter(|_| dry % tuning::DRY_ASKS == tuning::DRY_ASKS - 1).or(sure).or(entrant)
    }

    /// One who is nearer to the author than this node is, and is not `except`. If the informant has
    /// gone, or restarted, anyone who is further on may know another way.
    fn go_between(&self, cx: &mut Context, except: PersonId) -> Option<PersonId> {
        let is_fit = |&person: &PersonId| person != except && cx.reach(person) <= Reach::Far;
        let claimants = self.claims.followed(self.keys).map(|claim| claim.person);
        let others: Vec<_> = claimants.filter(is_fit).collect();
        self.informant.filter(is_fit).or_else(|| others.choose(&mut cx.rng).copied())
    }

    /// One for anyone to ask, after `dry` have had nothing. Those who were `guessed` lately,
    /// newest first, are asked again only when all the rest have been.
    pub fn local(
        &self,
        cx: &mut Context,
        dry: u32,
        guessed: &VecDeque<PersonId>,
    ) -> Option<PersonId> {
        // Whoever hears of an epoch across a cut may hear few others, or none who have it.
        let claimants = self.claims.followed(self.keys).map(|claim| claim.person);
        let mut tellers = self.informant.into_iter().chain(claimants);
        let bridge = tellers.find(|&person| self.is_bridge(cx, person));
        if bridge.is_some() && dry % tuning::DRY_ASKS != tuning::DRY_ASKS - 1 {
            return bridge;
        }
        let within = |worst| -> Vec<_> {
            self.entrants()
                .filter(|&person| person != cx.me && self.is_local(cx, person, worst))
                .collect()
        };
        let known = Some(within(Reach::Far)).filter(|known| known.len() > tuning::LANES);
        let mut others = known.unwrap_or_else(|| within(Reach::Untried));
        // Just after a split most of them are cut off, and each of those takes a timeout.
        let since = self.keys.keyring.recent(self.epoch.tag()).and_then(|known| known.learned_at);
        let is_heard = |&person: &PersonId| cx.links.heard_at(person) > since;
        let is_wary = dry >= tuning::DRY_ASKS && !self.has_sites && self.kind == BodyKind::Commit;
        if is_wary && others.iter().any(is_heard) {
            others.retain(is_heard);
        }
        let age =
            |person: &PersonId| guessed.iter().position(|it| it == person).unwrap_or(usize::MAX);
        let oldest = others.iter().map(age).max();
        others.retain(|person| Some(age(person)) == oldest);
        // Those who are further on are the likeliest, but may be few and busy.
        let further = self.further().filter(|&person| self.is_local(cx, person, Reach::Untried));
        let is_share = matches!(self.kind, BodyKind::Share(_));
        let further: Vec<_> =
            further.filter(|person| !is_share || !guessed.contains(person)).collect();
        let odds = match self.keys.is_large() {
            // No more than a row will ask.
            _ if is_share => 1.0,
            true => (further.len() as f64 / 8.0).min(0.5),
            false => 0.5,
        };
        let further = further.choose(&mut cx.rng).filter(|_| cx.rng.random_bool(odds));
        let other = further.or(others.choose(&mut cx.rng)).copied();
        let is_for_few = !is_share && self.entrants().nth(2 * tuning::DIRECT_MEMBERS).is_none();
        let author =
            self.author(cx).filter(|&a| is_for_few && (!self.has_sites || cx.links.is_near(a)));
        author.filter(|_| dry.is_multiple_of(2)).or(other).or(author)
    }

    /// Whether this member may stand between this node and the author, and so is asked to
    /// [fetch](super::proxy) what it lacks. In a large group only one who is tied, or all would.
    pub fn is_bridge(&self, cx: &Context, person: PersonId) -> bool {
        if self.keys.is_large() {
            return self.ties.holds(person) && cx.reach(person) <= Reach::Far;
        }
        cx.links.reach(self.epoch.header.author) == Reach::Lost
            && cx.links.reach(person) <= Reach::Far
            && self.keys.book.seats().stands(person)
    }

    fn is_local(&self, cx: &Context, person: PersonId, worst: Reach) -> bool {
        cx.reach(person) <= worst
            && (!self.has_sites || cx.links.is_near(person))
            && self.keys.book.seats().stands(person)
    }

    /// Even one who has since been removed: it may be the only holder of a share, which it signed.
    fn author(&self, cx: &Context) -> Option<PersonId> {
        Some(self.epoch.header.author).filter(|&author| cx.reach(author) != Reach::Lost)
    }

    fn entrants(&self) -> impl Iterator<Item = PersonId> {
        self.kind.entrants(self.epoch)
    }

    /// Those who have said that they are further on.
    fn further(&self) -> impl Iterator<Item = PersonId> {
        let claims = self.claims.followed(self.keys).filter(|claim| claim.source == Source::Hello);
        claims.map(|claim| claim.person).filter(|&person| {
            person == self.epoch.header.author && !self.keys.is_large()
                || self.epoch.roster.lists(person)
                    && BodyKind::needed(self.epoch, person).any(|kind| kind == self.kind)
        })
    }
}
