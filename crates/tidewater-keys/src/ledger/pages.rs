//! Fetching a ledger a page at a time.
//!
//! Half a ledger is a false one: people stand in it who have since been removed, and it lacks those
//! who vouch for the rest. So pages are only *gathered*, and nothing is taken until the last has
//! come. How a ledger is cut into pages thus makes no difference to what a node believes.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{
    Ledger, Offer,
    update::{self, SignedUpdate},
};
use crate::{
    codec,
    ids::{PersonId, UpdateId},
    time::Instant,
    tuning,
};

/// A request for a page: where the asker's ledger ends.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bookmark {
    /// Updates that the asker holds, and so all that lead up to them.
    pub landmarks: Vec<UpdateId>,
    /// The last update of the page before, if there was one.
    pub resume: Option<UpdateId>,
    /// The depths of the first update that the asker has, and of its deepest. A request for the past
    /// has them only if agreement waits for it.
    pub depths: Option<(u32, u32)>,
    /// Whether it has no seat, and so may be sent a summary in place of a long history.
    pub is_out: bool,
    /// If the pages before had a [`Start`]: its root, and how much of its summary has come.
    pub start: Option<(UpdateId, u32)>,
    /// Whether the page is to be short, so that it soon shows whether the rest is worth waiting for.
    pub is_sample: bool,
}

/// Marks a page of a ledger that is sent whole from one update on: a checkpoint, or one that its receiver has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Start {
    /// That update, which is the first to be sent.
    pub root: UpdateId,
    /// How much of the encoding of its summary was in earlier pages.
    pub offset: u32,
    /// The next piece of that.
    #[serde(with = "serde_bytes")]
    pub summary: Vec<u8>,
    /// With the first piece: [`Summary::unfounded`](super::summary::Summary::unfounded).
    pub unfounded: BTreeSet<u32>,
}

/// The updates that a node has.
pub trait Holdings {
    /// Whether this is one of them.
    fn has(&self, id: UpdateId) -> bool;
}

impl Holdings for Ledger {
    fn has(&self, id: UpdateId) -> bool {
        self.holds(id)
    }
}

impl<F: Fn(UpdateId) -> bool> Holdings for F {
    fn has(&self, id: UpdateId) -> bool {
        self(id)
    }
}

impl Ledger {
    /// The latest heads, and earlier updates at doubling distances. A peer who sends all that does
    /// not lead up to these sends at most about twice what is lacking.
    pub fn landmarks(&self) -> Vec<UpdateId> {
        let earlier = doubling_back(self.len(), 1);
        let earlier = earlier.chain(0..self.len().min(2)).map(|at| self.graph.entries[at].id);
        self.heads().into_iter().chain(earlier).collect()
    }

    /// The page that follows a bookmark, offered under the join `seat`: the updates that fit in
    /// `bytes`, and at least one. Only the last page names the heads.
    pub fn page(&self, bookmark: &Bookmark, seat: Option<UpdateId>, bytes: usize) -> Offer {
        let sent = bookmark.resume.and_then(|id| self.graph.position(id));
        let (mut updates, mut used) = (Vec::new(), 0);
        for at in self.graph.past_of(&bookmark.landmarks).rest().filter(|&at| Some(at) > sent) {
            let update = &self.graph.entries[at].update;
            used += codec::encode(update).len();
            if used > bytes && !updates.is_empty() {
                return Offer { updates, seat, ..Offer::default() };
            }
            updates.push(update.clone());
        }
        Offer { updates, heads: self.heads(), seat, start: None }
    }
}

/// What came of a page.
#[derive(Debug)]
pub enum Gathered {
    /// It is kept. Ask the same peer again, with a new bookmark.
    More,
    /// It was the last, and this is all of the peer's ledger that was lacking. If there was no
    /// room to wait for the last, the offer has no heads, and is the part that has come.
    Offer(Offer),
    /// It is forged, or does not go on from what this node has: it may answer a request from before
    /// one of the two ledgers was replaced. The next request starts afresh.
    Astray,
}

/// How far the fetch from one peer has got.
struct Fetch {
    /// The updates that it has sent, in order.
    sent: Vec<UpdateId>,
    seat: Option<UpdateId>,
    /// The update that its pages begin at, if they name one.
    root: Option<UpdateId>,
    /// If that is new or has a summary: the summary so far, and the updates. They follow nothing
    /// that this node need have, so they are not shared.
    whole: Option<(Start, Box<Gathering>)>,
    /// Of all those, also the ones that were held already, so that no fetch goes on for ever.
    weight: u64,
    heard_at: Instant,
}

/// The fetches of one group's ledger that are under way.
///
/// They share what has come, so one peer can go on where another left off. That lends nobody's word
/// to anything: a peer is taken to offer only what leads up to the updates that it names itself.
#[derive(Default)]
pub struct Gathering {
    /// Each is after those of its predecessors that the ledger lacks.
    updates: Vec<(UpdateId, SignedUpdate)>,
    positions: BTreeMap<UpdateId, usize>,
    weight: u64,
    fetches: BTreeMap<PersonId, Fetch>,
}

impl Gathering {
    /// What to ask this peer for.
    pub fn bookmark(&self, ledger: &Ledger, peer: PersonId) -> Bookmark {
        let gathered = doubling_back(self.updates.len(), 0).map(|at| self.updates[at].0);
        let fetch = self.fetches.get(&peer);
        let had = |it: &Fetch| it.whole.as_ref().map_or(0, |it| it.0.summary.len() as u32);
        Bookmark {
            landmarks: ledger.landmarks().into_iter().chain(gathered).collect(),
            resume: fetch.and_then(|fetch| fetch.sent.last().copied()),
            start: fetch.and_then(|fetch| Some((fetch.root?, had(fetch)))),
            ..Bookmark::default()
        }
    }

    /// Takes in a page that was asked for. All that waits may weigh `room`.
    pub fn add(
        &mut self,
        held: &impl Holdings,
        now: Instant,
        (peer, page): (PersonId, &Offer),
        room: u64,
    ) -> Gathered {
        // A peer vouches under one join for all that it offers, and begins at one root.
        let root = page.start.as_ref().map(|start| start.root);
        let is_same = |it: &Fetch| it.seat == page.seat && it.root == root;
        let is_bare = page.start.as_ref().is_some_and(|it| it.offset == 0 && it.summary.is_empty());
        let whole = root.filter(|&root| !(is_bare && self.has(held, root)));
        let whole = whole.map(|root| (Start { root, ..Start::default() }, Box::default()));
        let (sent, seat) = (Vec::new(), page.seat);
        let fresh = Fetch { sent, seat, root, whole, weight: 0, heard_at: now };
        let fetch = self.fetches.remove(&peer).filter(is_same).unwrap_or(fresh);
        let mut fetch = Fetch { heard_at: now, ..fetch };
        let mut whole = fetch.whole.take();
        let is_sound = match whole.as_mut().zip(page.start.as_ref()) {
            Some(((start, own), piece)) => own.keep_whole(start, &mut fetch, page, piece),
            None => self.keep(held, &mut fetch, page),
        };
        fetch.whole = whole;
        let own = if fetch.whole.is_some() { self.weight() } else { 0 } + fetch.weight;
        let is_full = self.weight().max(own) > room;
        let gathered = if is_sound.is_none() {
            Gathered::Astray
        } else if !page.heads.is_empty() || is_full {
            Gathered::Offer(match fetch.whole.take() {
                Some((start, own)) => {
                    Offer { start: Some(start), ..own.offer(&|_| false, fetch, &page.heads) }
                }
                None => self.offer(held, fetch, &page.heads),
            })
        } else {
            // Nobody else can go on with a ledger that is sent whole, so only `room` bounds those.
            let shared = || self.fetches.iter().filter(|(_, fetch)| fetch.whole.is_none());
            let stalest = shared().min_by_key(|(_, fetch)| fetch.heard_at);
            let is_crowded = shared().count() >= tuning::MOST_LEDGER_FETCHES;
            if let Some((&stalest, _)) = stalest.filter(|_| is_crowded) {
                self.fetches.remove(&stalest);
            }
            self.fetches.insert(peer, fetch);
            Gathered::More
        };
        if is_full || self.fetches.is_empty() {
            *self = Gathering::default();
        }
        gathered
    }

    /// Whether some peer has lately sent a page, and has more.
    pub fn is_under_way(&self, now: Instant) -> bool {
        self.fetches.values().any(|fetch| now - fetch.heard_at < tuning::LEDGER_PAGE_WAIT)
    }

    /// Forgets it all if every fetch has stalled.
    pub fn expire(&mut self, now: Instant) {
        if !self.is_under_way(now) {
            *self = Gathering::default();
        }
    }

    /// About how many bytes it takes up.
    pub fn weight(&self) -> u64 {
        let wholes = self.fetches.values().filter(|fetch| fetch.whole.is_some());
        self.weight + wholes.map(|fetch| fetch.weight).sum::<u64>()
    }

    /// Keeps a page of a ledger that is sent whole: first its summary, and then the root and the rest.
    fn keep_whole(
        &mut self,
        start: &mut Start,
        fetch: &mut Fetch,
        page: &Offer,
        piece: &Start,
    ) -> Option<()> {
        (piece.offset as usize == start.summary.len()).then_some(())?;
        start.summary.extend(&piece.summary);
        start.unfounded.extend(&piece.unfounded);
        fetch.weight += (piece.summary.len() + 3 * size_of::<u32>() * piece.unfounded.len()) as u64;
        if page.updates.is_empty() && page.heads.is_empty() {
            return (!piece.summary.is_empty()).then_some(());
        }
        let root = self.updates.first().map(|it| &it.1).or(page.updates.first())?.clone();
        (root.id() == start.root).then_some(())?;
        self.keep(&|id| root.anchors().any(|it| it == id), fetch, page)
    }

    /// Keeps what is new in a page, as far as it is sound and leaves nothing out.
    fn keep(&mut self, held: &impl Holdings, fetch: &mut Fetch, page: &Offer) -> Option<()> {
        let is_empty = page.updates.is_empty() && page.heads.is_empty();
        (!is_empty && page.heads.len() <= tuning::MOST_HEADS).then_some(())?;
        for update in &page.updates {
            let (id, weight) = (update.id(), update.weight());
            if !self.has(held, id) {
                let follows = update.anchors().all(|earlier| self.has(held, earlier));
                (follows && update::is_well_formed(update)).then_some(())?;
                self.positions.insert(id, self.updates.len());
                self.updates.push((id, update.clone()));
                self.weight += weight;
            }
            fetch.sent.push(id);
            fetch.weight += weight;
        }
        page.heads.iter().all(|&head| self.has(held, head)).then_some(())
    }

    fn has(&self, held: &impl Holdings, id: UpdateId) -> bool {
        self.positions.contains_key(&id) || held.has(id)
    }

    /// The peer may have dropped updates since it sent them, so only what leads up to its heads is
    /// on offer. If it has yet to name those, or has too many to name, all that it sent is.
    fn offer(&self, held: &impl Holdings, fetch: Fetch, heads: &[UpdateId]) -> Offer {
        let is_named = (1..tuning::MOST_HEADS).contains(&heads.len());
        let (mut needed, mut found) =
            (if is_named { Vec::new() } else { fetch.sent }, BTreeSet::new());
        needed.extend(heads);
        while let Some(id) = needed.pop() {
            if let Some(&at) = self.positions.get(&id).filter(|_| !held.has(id))
                && found.insert(at)
            {
                needed.extend(self.updates[at].1.predecessors());
            }
        }
        let updates = found.into_iter().map(|at| self.updates[at].1.clone()).collect();
        Offer { updates, heads: heads.to_vec(), seat: fetch.seat, start: None }
    }
}

/// Positions in a list of this length, at doubling distances from its end.
fn doubling_back(len: usize, first_power: u32) -> impl Iterator<Item = usize> {
    (first_power..).map_while(move |power| len.checked_sub(1 << power))
}
