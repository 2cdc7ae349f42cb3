//! Fetching commits and Welcomes that the push has not brought, from several members at once.
//!
//! Anyone serves whatever pieces they have, also of a body that they are still fetching. So a
//! side that lost a fork shares the winner's commits among itself, however few the winners are.
//! Each piece belongs to one *lane*, and each lane asks one member at a time, so no piece comes
//! twice.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};

use super::{
    bodies::{self, Bodies},
    claims::Claims,
    holders::Holders,
    lane::{Lane, batch},
    proxy::Informants,
    requests::Requests,
    way,
};
use crate::{
    context::Context,
    epochs::{Keys, header::EpochTag, keyring::Known},
    ids::{GroupId, PersonId},
    link::{Class, Reach},
    ranges::Ranges,
    repair::Repair,
    spread::pieces::{self, Assembly},
    time::{Instant, earliest},
    tuning,
    wire::{AskPieces, Audience, BodyKind, Item, Talk},
};

/// A body that is lacking.
pub struct Lack<'a> {
    pub known: &'a Known,
    pub kind: BodyKind,
    /// When to stop waiting for the push, if none of it comes.
    pub due_at: Instant,
    /// Whether its epoch's notice came by the push, and so is new.
    pub is_announced: bool,
}

impl Lack<'_> {
    pub fn holders<'a>(
        &'a self,
        Sources { keys, claims, informants, repair, .. }: Sources<'a>,
        has_sites: bool,
    ) -> Holders<'a> {
        let (epoch, kind) = (&self.known.epoch, self.kind);
        let informant = informants.of(epoch.tag());
        Holders { keys, claims, ties: &repair.ties, informant, has_sites, epoch, kind }
    }

    /// When any push of it is long over. Pieces that still come may be a liar's.
    fn pushed_by(&self, cx: &Context, keys: &Keys) -> Instant {
        let longest = 3 * bodies::spreading_time(cx, &self.known.epoch) + patience(cx, keys);
        self.known.learned_at.unwrap_or_default() + longest + cx.patience(tuning::FETCH_TRIPS)
    }

    fn audience(&self) -> Audience {
        Audience::Entrants(self.known.epoch.tag(), self.kind)
    }
}

/// What the fetch looks at to choose whom to ask, and for what.
#[derive(Clone, Copy)]
pub struct Sources<'a> {
    pub keys: &'a Keys,
    pub claims: &'a Claims,
    pub informants: &'a Informants,
    pub repair: &'a Repair,
    pub assembly: &'a Assembly,
}

/// One group's fetch.
#[derive(Default)]
pub struct Fetch {
    group: GroupId,
    lanes: [Lane; tuning::LANES],
    /// Whether all of those are in use. One does for a body or two, until there is plenty to be had.
    is_wide: bool,
    /// The lanes that it asks in as an [envoy](super::holders), each for other epochs.
    errands: [Lane; tuning::LANES],
    pub requests: Requests,
    /// The last few who were asked on a guess, newest first.
    guessed: VecDeque<PersonId>,
    /// How many pieces it last asked of another site.
    far_pieces: u8,
    /// The first body that is lacking, and since when it has been overdue.
    first: Option<(Audience, Instant)>,
    /// When any piece that was lacking last came.
    progress_at: Instant,
    due_at: Option<Instant>,
    is_stuck: bool,
    /// Whether the group seems to have several sites, and until when that is not looked at again.
    has_sites: (bool, Instant),
    /// The last few bodies that this node or another has given up, newest first.
    gone: VecDeque<Audience>,
    /// How often each piece has been served. The rarest go first, so that a sole holder gives out
    /// every piece once before it gives any twice.
    served: BTreeMap<(EpochTag, BodyKind, u16), u32>,
}

impl Fetch {
    pub fn new(group: GroupId) -> Fetch {
        Fetch { group, ..Fetch::default() }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.due_at
    }

    /// Whether nobody who can be found seems to have what is lacking.
    pub fn is_stuck(&self) -> bool {
        self.is_stuck
    }

    /// Word that a body is not to be had. This node still looks for it a little.
    pub fn on_gone(&mut self, body: Audience) {
        if !self.gone.contains(&body) {
            self.gone.truncate(tuning::BODIES_ASKED);
            self.gone.push_front(body);
        }
    }

    /// Whether to tell those who ask for a share that it is gone. A row that gives up together
    /// rejoins by one commit, where it would take one for every few.
    pub fn has_given_up(&self, epoch: EpochTag, kind: BodyKind) -> bool {
        matches!(kind, BodyKind::Share(_)) && self.gone.contains(&Audience::Entrants(epoch, kind))
    }

    /// When a piece that was lacking last came.
    pub fn progress_at(&self) -> Instant {
        self.progress_at
    }

    /// Goes on from a member who has just shown the way. The wait starts afresh only if this node
    /// said that it was stuck, since only then does that member vouch for having the bodies.
    pub fn begin_with(&mut self, cx: &Context, keys: &Keys, peer: PersonId) {
        self.first.take_if(|_| std::mem::take(&mut self.is_stuck));
        let source = Some(peer).filter(|&peer| cx.links.is_near(peer) || !keys.is_large());
        self.lanes[0].begin_with(source);
    }

    /// A member has answered with this many pieces that were lacking. Says whether it was asked
    /// by this node as an envoy.
    pub fn on_answer(&mut self, cx: &mut Context, peer: PersonId, lane: u8, gained: usize) -> bool {
        if gained > 0 {
            self.progress_at = cx.now;
        }
        let lane = usize::from(lane);
        if gained > 0 && lane < tuning::LANES && cx.links.is_near(peer) {
            let others = self.lanes.iter_mut().enumerate().filter(|(at, _)| *at != lane);
            others.for_each(|(_, other)| other.on_tip(cx.now, peer));
        }
        self.is_wide |= gained >= batch(cx);
        let asked = self.lanes.iter_mut().chain(&mut self.errands).nth(lane);
        asked.into_iter().for_each(|asked| asked.on_answer(cx, peer, gained));
        lane >= tuning::LANES
    }

    /// Asks for what is overdue, in every lane that is free.
    pub fn poll(&mut self, cx: &mut Context, sources: Sources, lacks: &[Lack]) {
        let Sources { keys, assembly, .. } = sources;
        let now = cx.now;
        let pushed_at = |lack: &Lack| assembly.pushed_at(lack.audience());
        let due_at = |lack: &Lack| {
            let paused_at = pushed_at(lack).map(|at| at + cx.trips(tuning::PIECE_TRIPS));
            paused_at.map_or(lack.due_at, |at| at.min(lack.pushed_by(cx, keys)))
        };
        let overdue: Vec<_> = lacks.iter().filter(|lack| due_at(lack) <= now).collect();
        self.due_at = lacks.iter().map(due_at).filter(|&at| at > now).min();
        let Some(first) = overdue.first().map(|lack| lack.audience()) else {
            // The wait for the first body goes on, or each new head whose way is not yet known
            // would put off the rejoin.
            (self.is_stuck, self.is_wide) = (false, false);
            self.errands
                .iter_mut()
                .for_each(|lane| (lane.stalled_for, lane.tried) = Default::default());
            return;
        };
        if self.first.is_none_or(|(known, _)| known != first) {
            (self.first, self.progress_at) = (Some((first, now)), now);
            let all = self.lanes.iter_mut().chain(&mut self.errands);
            all.for_each(|lane| lane.restart(now));
            self.is_wide |= keys.is_large() && overdue.len() > 2;
        }
        // Later epochs go on being pushed, whatever has become of this one.
        let is_first = |lack: &&Lack| lack.known.epoch.id == overdue[0].known.epoch.id;
        let pushes = lacks.iter().filter(is_first).filter_map(pushed_at);
        // On a bad link one long answer takes as long as a whole search may.
        let answers = self.lanes.iter().chain(&self.errands).filter_map(|lane| lane.heard_at(cx));
        self.progress_at = pushes.chain(answers).fold(self.progress_at, Instant::max);

        self.is_wide &= self.lanes.iter().any(|lane| lane.dry < tuning::DRY_ASKS);
        let lanes = if self.is_wide { tuning::LANES } else { 1 };
        // This is done for every datagram, and distances change only with answers.
        if self.has_sites.1 <= now {
            let seems_split = sources.repair.rounds.seems_split(cx, &keys.book);
            self.has_sites = (seems_split, now + cx.trips(1));
        }
        let has_sites = self.has_sites.0;
        for at in 0..lanes {
            if self.lanes[at].is_free(cx) {
                self.ask_around(cx, (sources, has_sites), &overdue, (at, lanes));
            }
        }
        // Those around may only have been slow, but another site is slower still to ask.
        let dry = self.lanes[..lanes].iter().map(|lane| lane.dry).sum::<u32>();
        let errands = match dry {
            _ if !keys.is_large() => 0,
            1.. if has_sites => 1,
            tuning::DRY_ASKS.. => tuning::LANES,
            _ => 0,
        };
        for at in 0..errands {
            if self.errands[at].is_free(cx) {
                self.ask_as_envoy(cx, (sources, has_sites), &overdue, (at, errands));
            }
        }

        let in_use = self.lanes[..lanes].iter().chain(&self.errands[..errands]);
        self.due_at = earliest([self.due_at, in_use.map(|lane| lane.due_at(cx)).min()]);
        self.note_if_stuck(cx, sources, &overdue, lanes);
    }

    /// Gives the first of the `overdue` bodies up, once these lanes have looked long enough.
    fn note_if_stuck(&mut self, cx: &Context, sources: Sources, overdue: &[&Lack], lanes: usize) {
        let (keys, now) = (sources.keys, cx.now);
        // Only its author is sure to have a share. A new Welcome is no larger than an old one. And
        // the push of a new epoch is more likely slow than lost.
        let Lack { known, kind, is_announced, .. } = *overdue[0];
        // A rejoin takes a large group several pushes, so on slow links it is not worth hurrying to.
        let slow = 3 * bodies::spreading_time(cx, &known.epoch);
        let patience = match patience(cx, keys).max(slow * u32::from(keys.is_large())) {
            usual
                if cx.reach(known.epoch.header.author) == Reach::Lost
                    && sources.repair.ties.is_empty() =>
            {
                usual / 2
            }
            usual if is_announced => usual.max(slow),
            usual if kind == BodyKind::Welcome => usual / 2,
            usual => usual,
        };
        let is_dry = self.lanes[..lanes].iter().all(|lane| lane.dry >= tuning::DRY_ASKS);
        // Or a liar could keep this node waiting with one false piece after another.
        let longest = patience + cx.patience(tuning::FETCH_TRIPS);
        let longest = longest + 2 * cx.links.airtime(way::most_bytes(keys));
        let is_gone = overdue.iter().any(|lack| self.gone.contains(&lack.audience()));
        self.is_stuck = is_dry && (is_gone || now - self.progress_at >= patience)
            || self.first.is_some_and(|(_, since)| now - since > longest);
        if self.is_stuck && !is_gone {
            self.on_gone(overdue[0].audience());
        }
    }

    /// The answer to a member's request.
    pub fn serve(
        &mut self,
        cx: &Context,
        (bodies, assembly): (&Bodies, &Assembly),
        ask: &AskPieces,
    ) -> Talk {
        let most = usize::from(ask.most).min(tuning::PIECES_ASKED.1);
        let mut offered = Vec::new();
        for (epoch, kind, held) in ask.wants.iter().take(tuning::BODIES_ASKED) {
            let mut parts = match bodies.get(*epoch, *kind) {
                Some(body) => pieces::without_spares(Item::Body(*epoch, *kind, body.clone())),
                None => assembly.pieces(Audience::Entrants(*epoch, *kind)),
            };
            let needed = parts.first().map_or(0, pieces::count).saturating_sub(held.count());
            let lane_of = |index| {
                (usize::from(index) + usize::from(epoch.hash[0])) % usize::from(ask.lanes.max(1))
            };
            parts.retain(|part| {
                let index = pieces::index(part);
                lane_of(index) == usize::from(ask.lane % ask.lanes.max(1))
                    && !held.contains(index.into())
            });
            let rarity = |part: Item| {
                let name = (*epoch, *kind, pieces::index(&part));
                (self.served.get(&name).copied().unwrap_or(0), name, part)
            };
            let mut parts: Vec<_> = parts.into_iter().map(rarity).collect();
            parts.sort_by_key(|(served, ..)| *served);
            offered.extend(parts.into_iter().take(needed));
        }
        offered.sort_by_key(|(served, ..)| *served);
        // Most shares are far smaller than a piece.
        let mut bytes = 0;
        let fitting = offered.iter().take(tuning::PIECES_ASKED.1).take_while(|(.., part)| {
            bytes += pieces::bytes(part);
            bytes <= most * tuning::PIECE_BYTES
        });
        offered.truncate(fitting.count());
        // What has been given out once can be had from others, and the rest perhaps only here.
        if cx.links.wait_in(Class::Fetched) > cx.trips(tuning::THRIFTY_TRIPS) {
            offered.retain(|(served, ..)| *served == 0);
        }
        if cx.is_too_busy_for(Class::Fetched, offered.len() * tuning::PIECE_BYTES) {
            offered.clear();
        }
        if self.served.len() > tuning::KEPT_BODY_BYTES / tuning::PIECE_BYTES {
            self.served.clear();
        }
        self.served.extend(offered.iter().map(|&(served, name, _)| (name, served + 1)));
        Talk::Pieces(ask.lane, offered.into_iter().map(|(.., part)| part).collect())
    }

    fn ask_around(
        &mut self,
        cx: &mut Context,
        (sources, has_sites): (Sources, bool),
        overdue: &[&Lack],
        (at, lanes): (usize, usize),
    ) {
        let lane = &mut self.lanes[at];
        let lacks = overdue.iter().copied().sample(&mut cx.rng, tuning::BODIES_ASKED);
        let mut likely = lane.source.into_iter().chain(lane.tip.take());
        let peer = likely.find(|&person| cx.reach(person) <= Reach::Far).or_else(|| {
            // Whoever has a share has the rest of its commit too.
            let shares = lacks.iter().filter(|lack| matches!(lack.kind, BodyKind::Share(_)));
            let share = shares.choose(&mut cx.rng).filter(|_| cx.rng.random_ratio(2, 3));
            let holders = share.or(lacks.choose(&mut cx.rng))?.holders(sources, has_sites);
            let guess = holders.local(cx, lane.dry, &self.guessed)?;
            self.guessed.truncate(tuning::REMEMBERED_GUESSES - 1);
            self.guessed.push_front(guess);
            Some(guess)
        });
        let is_bridge =
            |peer| lacks.iter().any(|lack| lack.holders(sources, has_sites).is_bridge(cx, peer));
        let hops = if peer.is_some_and(is_bridge) { tuning::MOST_HOPS } else { 0 };
        let ask = AskPieces {
            wants: wants(sources, &lacks),
            lane: at as u8,
            lanes: lanes as u8,
            most: batch(cx) as u8,
            hops,
        };
        self.requests.note(cx.now, peer, &ask);
        lane.ask(cx, self.group, peer, ask);
    }

    fn ask_as_envoy(
        &mut self,
        cx: &mut Context,
        (sources, has_sites): (Sources, bool),
        overdue: &[&Lack],
        (at, lanes): (usize, usize),
    ) {
        let lane = &mut self.errands[at];
        let source = lane.source.filter(|&source| has_sites && cx.reach(source) <= Reach::Far);
        // Whoever has stepped in after a stall stays on for as long as that bears fruit.
        let earlier = source.map_or(Duration::ZERO, |_| lane.stalled_for);
        let stalled_for = earlier.max(cx.now - self.progress_at);
        lane.stalled_for = stalled_for;
        let mut lacks = overdue.iter().copied().sample(&mut cx.rng, tuning::BODIES_ASKED);
        lacks.retain(|lack| {
            lack.known.epoch.id.height % lanes as u64 == at as u64
                && lack.holders(sources, has_sites).is_envoy(cx, stalled_for)
        });
        // The whole site waits for a commit, and only this row for its share.
        if has_sites && lacks.iter().any(|lack| lack.kind == BodyKind::Commit) {
            lacks.retain(|lack| lack.kind == BodyKind::Commit);
        }
        let peer = lacks.choose(&mut cx.rng).and_then(|lack| {
            source.or_else(|| lack.holders(sources, has_sites).remote(cx, stalled_for, &lane.tried))
        });
        // Every row has an envoy, and all their answers have to fit the pipe's queue.
        let is_roomy = source.is_some() && !cx.links.is_strained(cx.now);
        self.far_pieces = if is_roomy { (self.far_pieces + 1).min(tuning::FAR_PIECES) } else { 1 };
        let most = if has_sites { self.far_pieces } else { batch(cx) as u8 };
        let ask = AskPieces {
            wants: wants(sources, &lacks),
            lane: (tuning::LANES + at) as u8,
            lanes: 1,
            most,
            hops: if has_sites { 1 } else { tuning::MOST_HOPS },
        };
        self.requests.note(cx.now, peer, &ask);
        lane.ask(cx, self.group, peer, ask);
    }
}

/// What a request says of these bodies.
pub fn wants(sources: Sources, lacks: &[&Lack]) -> Vec<(EpochTag, BodyKind, Ranges)> {
    let want =
        |lack: &&Lack| (lack.known.epoch.tag(), lack.kind, sources.assembly.held(lack.audience()));
    lacks.iter().map(want).collect()
}

/// How long a search may bring nothing. In a small group all who may have a body are soon asked.
fn patience(cx: &Context, keys: &Keys) -> Duration {
    let members = keys.book.seats().standing().len();
    let wait = cx.trips(tuning::FETCH_TRIPS).min(tuning::LONGEST_FETCH);
    wait * cx.across_sites(members, tuning::SITES_PATIENCE) * u32::from(keys.is_large())
}
