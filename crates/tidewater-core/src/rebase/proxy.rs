//! Fetching a body for a member who can't reach anyone who has it.
//!
//! A member has only its own share of a commit, and only those who are welcomed have a Welcome. So
//! whoever stands between two camps may lack what one of them needs of the other. It is asked to get
//! it, and asks the author. If that one is out of its reach too, it passes the request to whoever told it
//! of the epoch: the way that a header came leads back to its author.

use std::collections::{BTreeMap, VecDeque};

use rand::seq::{IndexedRandom, IteratorRandom};

use super::{
    bodies::Bodies,
    fetch::{self, Lack, Sources},
    lane::{self, Lane},
};
use crate::{
    context::Context,
    epochs::header::EpochTag,
    ids::{GroupId, PersonId},
    link::Reach,
    time::Instant,
    tuning,
    wire::{AskPieces, BodyKind},
};

/// The number of the first of a proxy's lanes, after those of the fetch and its errands.
pub const FIRST_LANE: usize = 2 * tuning::LANES;

/// Who first told this node of each recent epoch.
#[derive(Default)]
pub struct Informants(VecDeque<(EpochTag, PersonId)>);

impl Informants {
    pub fn note(&mut self, epoch: EpochTag, peer: PersonId) {
        if self.of(epoch).is_none() {
            self.0.truncate(tuning::RECENT_EPOCHS);
            self.0.push_front((epoch, peer));
        }
    }

    pub fn of(&self, epoch: EpochTag) -> Option<PersonId> {
        self.0.iter().find(|(known, _)| *known == epoch).map(|&(_, peer)| peer)
    }
}

/// One member's request that could not be met.
struct Order {
    ask: AskPieces,
    until: Instant,
}

/// One group's fetching for others.
#[derive(Default)]
pub struct Proxy {
    group: GroupId,
    orders: BTreeMap<PersonId, Order>,
    lanes: [Lane; tuning::LANES],
    due_at: Option<Instant>,
}

impl Proxy {
    pub fn new(group: GroupId) -> Proxy {
        Proxy { group, ..Proxy::default() }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.due_at
    }

    /// Takes on those of the bodies that a member asks for which are not here.
    pub fn on_ask(&mut self, cx: &Context, bodies: &Bodies, asker: PersonId, ask: &AskPieces) {
        let earlier = self.orders.remove(&asker).map(|order| order.ask.wants).unwrap_or_default();
        let mut wants: Vec<_> = ask.wants.iter().take(tuning::BODIES_ASKED).cloned().collect();
        wants.retain(|&(epoch, kind, _)| bodies.get(epoch, kind).is_none());
        let is_other =
            |old: &(_, _, _)| ask.wants.iter().all(|new| (new.0, new.1) != (old.0, old.1));
        wants.extend(earlier.into_iter().filter(is_other));
        wants.truncate(tuning::BODIES_ASKED);
        if self.orders.is_empty() {
            self.lanes.iter_mut().for_each(|lane| lane.restart(cx.now));
        }
        if !wants.is_empty() {
            let hops = ask.hops.min(tuning::MOST_HOPS);
            let ask = AskPieces { wants, lanes: 1, hops, ..*ask };
            let until = cx.now + cx.trips(tuning::ORDER_TRIPS);
            self.orders.insert(asker, Order { ask, until });
        }
    }

    /// A member has answered in one of these lanes with this many pieces that were lacking.
    pub fn on_answer(&mut self, cx: &mut Context, peer: PersonId, lane: usize, gained: usize) {
        if let Some(lane) = self.lanes.get_mut(lane) {
            lane.on_answer(cx, peer, gained);
        }
    }

    /// Asks for what is still lacking, and returns the requests that can now be met.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        sources: Sources,
        bodies: &Bodies,
    ) -> Vec<(PersonId, AskPieces)> {
        let mut met = Vec::new();
        self.orders.retain(|&asker, Order { ask, until }| {
            let is_here = |want: &mut (_, _, _)| bodies.get(want.0, want.1).is_some();
            let wants: Vec<_> = ask.wants.extract_if(.., is_here).collect();
            met.extend((!wants.is_empty()).then_some((asker, AskPieces { wants, ..*ask })));
            !ask.wants.is_empty() && cx.now < *until
        });
        self.due_at = None;
        if !self.orders.is_empty() {
            for at in 0..tuning::LANES {
                if self.lanes[at].is_free(cx) {
                    self.ask(cx, sources, at);
                }
            }
            self.due_at = self.lanes.iter().map(|lane| lane.due_at(cx)).min();
        }
        met
    }

    /// Each lane is for other epochs, so that no piece comes twice.
    fn ask(&mut self, cx: &mut Context, sources: Sources, at: usize) {
        let mut ordered: BTreeMap<(EpochTag, BodyKind), (u8, PersonId)> = BTreeMap::new();
        for (&asker, Order { ask, .. }) in &self.orders {
            for &(epoch, kind, _) in &ask.wants {
                if epoch.height % tuning::LANES as u64 == at as u64 {
                    let first = ordered.entry((epoch, kind)).or_insert((ask.hops, asker));
                    *first = (*first).max((ask.hops, asker));
                }
            }
        }
        let lack = |((epoch, kind), order)| {
            Some((
                Lack {
                    known: sources.keys.keyring.recent(epoch)?,
                    kind,
                    due_at: cx.now,
                    is_announced: false,
                },
                order,
            ))
        };
        let lacks: Vec<_> = ordered.into_iter().filter_map(lack).collect();
        let lacks = lacks.into_iter().sample(&mut cx.rng, tuning::BODIES_ASKED);
        let lane = &mut self.lanes[at];
        let Some(&(ref lack, (hops, asker))) = lacks.choose(&mut cx.rng) else {
            return lane.rest(cx);
        };
        let source = lane.source.filter(|&source| cx.reach(source) <= Reach::Far);
        let peer = source.or_else(|| lack.holders(sources, false).for_another(cx, asker, lane.dry));
        let is_far = peer.is_some_and(|peer| cx.links.is_far(peer));
        let ask = AskPieces {
            wants: fetch::wants(sources, &lacks.iter().map(|(lack, _)| lack).collect::<Vec<_>>()),
            lane: (FIRST_LANE + at) as u8,
            lanes: 1,
            most: if is_far { tuning::FAR_PIECES } else { lane::batch(cx) as u8 },
            hops: hops - 1,
        };
        lane.ask(cx, self.group, peer, ask);
    }
}
