//! What members have said of better heads than this node's, and so which head wins.
//!
//! Every claim runs out unless it is repeated, and one that is passed on keeps only part of the
//! life that it has left. So a winner that nobody alive holds is forgotten. A liar repeats its claim
//! for ever, so a member's word also goes *stale* when it has long led nowhere.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{
    context::Context,
    epochs::{Keys, header::EpochTag, winner},
    ids::PersonId,
    link::Reach,
    time::Instant,
    tuning,
    wire::Target,
};

/// How a member's word came, from the most useful to the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    /// It told this node that it is in that head.
    Hello,
    /// It told this node that it is on its way there.
    Hearsay,
    /// It told everyone that it had made that head.
    Notice,
}

/// One member's word.
#[derive(Clone, Copy)]
pub struct Claim {
    pub person: PersonId,
    pub head: EpochTag,
    pub source: Source,
    /// How often the member has been asked the way since this node last moved.
    pub asks: u32,
    made_at: Instant,
    until: Instant,
}

/// How long one member has been speaking of better heads, with no pause long enough to commit in.
/// It ends when this node gets as far as the first of them, so changing the story is no help.
struct Spell {
    first: EpochTag,
    since: Instant,
    paused_at: Option<Instant>,
}

/// One group's claims: only those of standing members, and that beat this node's head.
#[derive(Default)]
pub struct Claims {
    /// By member, and whether it is hearsay.
    all: BTreeMap<(PersonId, bool), Claim>,
    spells: BTreeMap<PersonId, Spell>,
    /// Claims above this head are stale, and set aside for now.
    ceiling: Option<EpochTag>,
}

impl Claims {
    /// The head to move to, if this node is not in the winner.
    pub fn target(&self, keys: &Keys) -> Option<EpochTag> {
        winner::winner(keys.branch.tag(), self.followed(keys).map(|claim| claim.head))
    }

    /// The same, for a hello.
    pub fn to_pass_on(&self, cx: &Context, keys: &Keys) -> Option<Target> {
        let head = self.target(keys)?;
        let claims = self.all.values().filter(|it| it.head == head && !self.is_stale(cx, keys, it));
        let until = claims.map(|claim| claim.until).max()?;
        Some(Target { head, life_ms: (until - cx.now).as_millis().try_into().ok()? })
    }

    /// The claims that are acted on. In a small group everyone soon hears from the winners
    /// themselves, so there hearsay only keeps a node from committing.
    pub fn followed(&self, keys: &Keys) -> impl Iterator<Item = &Claim> {
        let is_large = keys.is_large();
        self.all.values().filter(move |claim| {
            (is_large || claim.source != Source::Hearsay)
                && self.ceiling.is_none_or(|ceiling| !winner::beats(claim.head, Some(ceiling)))
        })
    }

    /// Whether anyone's word of a better head began less than `patience` ago.
    pub fn has_word_within(&self, now: Instant, patience: Duration) -> bool {
        self.spells.values().any(|spell| spell.paused_at.is_none() && now - spell.since < patience)
    }

    /// Whether a member has told this node that it is itself in a better head.
    pub fn has_holder(&self) -> bool {
        self.all.values().any(|claim| claim.source == Source::Hello)
    }

    /// Until when there is word of a better head.
    pub fn last_until(&self) -> Option<Instant> {
        self.all.values().map(|claim| claim.until).max()
    }

    /// A member who has the target's header.
    pub fn witness(&self, cx: &Context, target: EpochTag) -> Option<PersonId> {
        let witnesses = self.all.values().filter(|claim| claim.head == target);
        let best = witnesses.min_by_key(|claim| (cx.reach(claim.person), claim.source));
        best.map(|claim| claim.person)
    }

    /// Whether an epoch is beaten by one that does not descend from it, so that spreading its
    /// bodies would be a waste.
    pub fn is_beaten(&self, keys: &Keys, epoch: EpochTag) -> bool {
        let Some(best) = self.target(keys).or(keys.branch.tag()) else { return false };
        winner::beats(best, Some(epoch))
            && keys.keyring.ancestry(best).all(|known| known.epoch.tag() != epoch)
    }

    /// A member says that it is in this head, or in none.
    pub fn on_head(&mut self, cx: &Context, keys: &Keys, person: PersonId, head: Option<EpochTag>) {
        self.note(cx, keys, (person, Source::Hello), head.map(|head| (head, life(cx, keys))));
    }

    /// A member has made this epoch. Notices overtake each other, so it undoes no later claim.
    pub fn on_notice(&mut self, cx: &Context, keys: &Keys, author: PersonId, head: EpochTag) {
        if self.all.get(&(author, false)).is_none_or(|claim| claim.head < head) {
            self.note(cx, keys, (author, Source::Notice), Some((head, life(cx, keys))));
        }
    }

    /// A member says where it is on its way to, if anywhere.
    pub fn on_hearsay(&mut self, cx: &Context, keys: &Keys, person: PersonId, to: Option<Target>) {
        let longest =
            if keys.is_large() { life(cx, keys) } else { cx.patience(tuning::HEARSAY_TRIPS) };
        // Hellos take time, so those who tell each other would keep it alive unless it shrank fast.
        let left = |to: Target| {
            (Duration::from_millis(to.life_ms.into()) * 3 / 4).checked_sub(cx.trips(2))
        };
        let claim = to.and_then(|to| Some((to.head, left(to)?.min(longest))));
        self.note(cx, keys, (person, Source::Hearsay), claim);
    }

    /// Counts a question to the member who made this claim.
    pub fn on_asked(&mut self, claim: &Claim) {
        let key = (claim.person, claim.source == Source::Hearsay);
        self.all.entry(key).and_modify(|claim| claim.asks += 1);
    }

    /// This node has entered another epoch.
    pub fn on_moved(&mut self) {
        self.all.values_mut().for_each(|claim| claim.asks = 0);
    }

    /// Forgets the claims that no longer count.
    pub fn prune(&mut self, cx: &Context, keys: &Keys) {
        let seats = keys.book.seats();
        // A head whose only holder has died keeps all who know of it from committing. In a small
        // group its holders are asked at once, so there a short silence is evidence enough.
        let is_silent = |claim: &Claim| {
            let heard_at =
                cx.links.heard_at(claim.person).max(cx.tunnels.links.heard_at(claim.person));
            let since = heard_at.map_or(claim.made_at, |at| at.max(claim.made_at));
            cx.now - since >= cx.patience(tuning::HEARSAY_TRIPS)
        };
        let (is_large, has_seat) = (keys.is_large(), seats.stands(cx.me));
        self.all.retain(|_, claim| {
            cx.now < claim.until
                && (is_large || !is_silent(claim))
                && (claim.asks == 0 || cx.reach(claim.person) != Reach::Lost)
                && has_seat
                && seats.stands(claim.person)
                && winner::beats(claim.head, keys.branch.tag())
        });
        self.follow_spells(cx, keys);
        self.set_stale_aside(cx, keys);
    }

    fn follow_spells(&mut self, cx: &Context, keys: &Keys) {
        let pause = cx.patience(tuning::TICKET_TRIPS);
        self.spells.retain(|&person, spell| {
            let goes_on = spell.paused_at.is_none_or(|at| cx.now - at < pause);
            let speaks = self.all.range((person, false)..=(person, true)).next().is_some();
            spell.paused_at = (!speaks).then(|| spell.paused_at.unwrap_or(cx.now));
            goes_on && winner::beats(spell.first, keys.branch.tag())
        });
        for claim in self.all.values() {
            let spell = Spell { first: claim.head, since: cx.now, paused_at: None };
            self.spells.entry(claim.person).or_insert(spell);
        }
    }

    /// Fresh word goes before stale, even of a lesser head. Stale word may still be true, on a slow
    /// link, so with nothing fresh its heads take turns.
    fn set_stale_aside(&mut self, cx: &Context, keys: &Keys) {
        self.ceiling = None;
        let patience = patience(cx, keys);
        if self.spells.values().all(|spell| cx.now - spell.since <= patience) {
            return;
        }
        let (stale, fresh): (Vec<&Claim>, Vec<_>) =
            self.followed(keys).partition(|claim| self.is_stale(cx, keys, claim));
        let Some(oldest) = stale.iter().map(|claim| self.spells[&claim.person].since).min() else {
            return;
        };
        let heads: BTreeSet<_> = stale.iter().map(|claim| claim.head).collect();
        let turn = (cx.now - oldest).div_duration_f32(patience) as usize;
        let in_turn = heads.iter().rev().nth(turn.saturating_sub(1) % heads.len()).copied();
        self.ceiling = winner::winner(None, fresh.iter().map(|claim| claim.head)).or(in_turn);
    }

    fn is_stale(&self, cx: &Context, keys: &Keys, claim: &Claim) -> bool {
        self.spells.get(&claim.person).is_some_and(|it| cx.now - it.since > patience(cx, keys))
    }

    fn note(
        &mut self,
        cx: &Context,
        keys: &Keys,
        (person, source): (PersonId, Source),
        word: Option<(EpochTag, Duration)>,
    ) {
        let key = (person, source == Source::Hearsay);
        let asks = self.all.remove(&key).map_or(0, |claim| claim.asks);
        if let Some((head, life)) = word.filter(|_| person != cx.me) {
            let (made_at, until) = (cx.now, cx.now + life);
            self.all.insert(key, Claim { person, head, source, asks, made_at, until });
            self.prune(cx, keys);
        }
    }
}

/// How long it may take to get into a better head.
pub fn patience(cx: &Context, keys: &Keys) -> Duration {
    cx.trips(tuning::GIVE_UP_TRIPS * if keys.is_large() { tuning::FAR_PATIENCE } else { 1 })
}

/// How long a member's own word counts.
fn life(cx: &Context, keys: &Keys) -> Duration {
    let factor = cx.across_sites(keys.book.seats().standing().len(), tuning::SITES_PATIENCE);
    let life = tuning::CLAIM_LIFE.max(cx.trips(2 * tuning::TICKET_TRIPS)) * factor;
    life.min(Duration::from_millis(u16::MAX.into()))
}
