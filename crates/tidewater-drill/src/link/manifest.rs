//! What a simulated datagram carries, as only its sender could say.

use std::{hash::BuildHasher, ops::Range, sync::Arc};

use rustc_hash::FxBuildHasher;
use serde::Serialize;
use tidewater_core::{
    Cargo, PersonId, codec,
    epochs::proof::Proof,
    files::FileTalk,
    messages::sealed::Sealed,
    net::Mark,
    wire::{Answer, Frame, Item, Talk},
};

use super::ChannelId;
use crate::time::Micros;

/// Names a message, an epoch, an update, a leaf or a piece of a file, in whatever frame it travels.
pub(crate) type NewsId = u64;

/// What one datagram holds, from its first sender to its last receiver.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Manifest {
    /// That of the datagram, without any relay's wrapping.
    pub mark: Mark,
    /// Whom its frames are for, if it has any.
    pub to: Option<PersonId>,
    /// At least one.
    pub parts: Vec<Part>,
}

/// A stretch of one frame, or the whole of a datagram that has no frame.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Part {
    pub cargo: Cargo,
    pub range: Range<usize>,
    /// None unless its frame has news.
    pub news: Option<Arc<News>>,
}

/// The news in one frame.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct News {
    /// Tells the frame from any with other bytes, or between other nodes.
    pub frame: u64,
    pub frame_bytes: usize,
    /// Each with its bytes.
    pub items: Vec<(NewsId, usize)>,
}

/// What goes along with a datagram on one hop.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Waybill {
    pub manifest: Arc<Manifest>,
    pub is_wrapped: bool,
    /// The channels that have carried it.
    pub turns: Vec<Turn>,
}

/// The time that a channel has given to something, in one step of the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Turn {
    pub channel: ChannelId,
    pub step: u32,
    pub time: Micros,
}

/// A frame with news that has arrived whole.
pub(crate) struct Delivery {
    pub news: Arc<News>,
    /// How much of it its receiver had not been sent before.
    pub new_share: f64,
    /// What its pieces have taken.
    pub turns: Vec<(Cargo, Turn)>,
}

impl Manifest {
    /// Each part, with its share of the datagram's headers and bytes.
    pub fn shares(&self) -> impl Iterator<Item = (&Part, f64)> {
        let all: usize = self.parts.iter().map(|it| it.range.len().max(1)).sum();
        self.parts.iter().map(move |it| (it, it.range.len().max(1) as f64 / all as f64))
    }
}

impl Turn {
    /// This share of it.
    pub fn part(self, share: f64) -> Turn {
        Turn { time: (self.time as f64 * share).round() as Micros, ..self }
    }
}

impl News {
    /// That of a frame which has these bytes, and goes between these `ends`.
    pub fn of(frame: &Frame, bytes: &[u8], ends: (PersonId, PersonId)) -> Option<News> {
        let items = match frame {
            Frame::Push(_, item) | Frame::Relay(_, item, _) => pushed(item),
            Frame::Talk(_, Talk::Answer(_, answer)) => fetched(answer),
            Frame::Talk(_, Talk::File(id, FileTalk::Piece(piece, _))) => vec![whole(&(id, piece))],
            _ => return None,
        };
        let frame = FxBuildHasher.hash_one((bytes, ends.0.0, ends.1.0));
        (!items.is_empty()).then_some(News { frame, frame_bytes: bytes.len(), items })
    }

    /// The share of its bytes that is in such items.
    pub fn share(&self, mut is_such: impl FnMut(NewsId) -> bool) -> f64 {
        let such: usize = self.items.iter().filter(|it| is_such(it.0)).map(|it| it.1).sum();
        such as f64 / self.items.iter().map(|it| it.1).sum::<usize>().max(1) as f64
    }
}

fn pushed(item: &Item) -> Vec<(NewsId, usize)> {
    match item {
        Item::Brief(brief) => vec![whole(&brief.name())],
        Item::Message(sealed) => vec![message(sealed)],
        Item::Commit(commit, _) => {
            let carried = commit.updates.iter().map(whole).chain(commit.leaves.iter().map(whole));
            carried.chain([whole(&commit.header)]).collect()
        }
        Item::Leaf(_, leaf) => vec![whole(leaf)],
        Item::Move(_, update) => vec![whole(update)],
        Item::Fix(fix) => vec![whole(fix)],
        _ => Vec::new(),
    }
}

fn fetched(answer: &Answer) -> Vec<(NewsId, usize)> {
    match answer {
        Answer::Ledger(page) => page.updates.iter().map(whole).collect(),
        Answer::Leaves(leaves) => leaves.iter().map(whole).collect(),
        Answer::Epoch(proof) | Answer::Advance(proof, ..) => vec![epoch(proof)],
        Answer::Messages(batch) => {
            batch.messages.iter().map(message).chain(batch.proofs.iter().map(epoch)).collect()
        }
        _ => Vec::new(),
    }
}

fn message(sealed: &Sealed) -> (NewsId, usize) {
    let envelope = &sealed.envelope;
    let epoch: [u8; 3] = codec::prefix(&envelope.epoch.hash);
    (whole(&(epoch, envelope.sender, envelope.number)).0, sealed.bytes())
}

fn epoch(proof: &Proof) -> (NewsId, usize) {
    (whole(&proof.header).0, codec::encode(proof).len())
}

fn whole(item: &impl Serialize) -> (NewsId, usize) {
    let bytes = codec::encode(item);
    (FxBuildHasher.hash_one(&bytes), bytes.len())
}
