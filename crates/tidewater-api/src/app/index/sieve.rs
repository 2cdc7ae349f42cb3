//! Spares a search the reading of most messages, which takes some 30 µs each.
//!
//! Each entry has a *trace* of its message, which shows most words to be absent from it. A short text could be
//! guessed from that, and SQLite leaves old rows behind. So it is masked with a secret that goes with the message's shelf.
//!
//! Traces are kept, so a change to [`fold`] or to their bits needs a step that clears them.

use std::{
    cell::RefCell,
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use rusqlite::{Result, Row, params};
use tidewater_core::{
    PersonId,
    api::{Event, Message},
};
use zeroize::Zeroizing;

use super::{
    EVENTS_PER_CALL, Index,
    folding::fold,
    node_error,
    place::{ShortId, Turn, short},
};
use crate::handle::CallError;

/// The secrets of so many shelves are kept in mind, in about 5 MB.
const MOST_SECRETS: usize = 100_000;
/// In the first byte of a trace. No trigram has that bit.
const HAS_POSITION: u8 = 1;

/// One bit for each run of three bytes in a folded text. Long texts share bits, so it errs only towards yes.
#[derive(Clone, Copy)]
pub(super) struct Trigrams([u8; 32]);

impl Trigrams {
    pub fn of(folded: &str) -> Trigrams {
        let mut bits = [0; 32];
        for &[a, b, c] in folded.as_bytes().array_windows() {
            let bit = u32::from_le_bytes([a, b, c, 0]).wrapping_mul(0x9e37_79b1) >> 24;
            bits[bit as usize / 8] |= 1 << (bit % 8);
        }
        bits[0] &= !HAS_POSITION;
        Trigrams(bits)
    }

    pub fn may_contain(self, word: Trigrams) -> bool {
        self.0.into_iter().zip(word.0).all(|(has, needs)| needs & !has == 0)
    }
}

/// The words that a message is found by, folded: its text, and its file's name.
pub(super) fn searched(message @ Message { content, .. }: &Message) -> String {
    match message.attachment() {
        Some(file) => fold(&format!("{}\n{}", content.text, file.name)),
        None => fold(&content.text),
    }
}

/// What is known of a message without reading it.
pub(super) struct Trace {
    pub text: Trigrams,
    pub sender: ShortSender,
    pub has_position: bool,
}

pub(super) type ShortSender = [u8; 4];

pub(super) fn short_sender(person: PersonId) -> ShortSender {
    *person.0.first_chunk().expect("an ID is longer")
}

/// A trace as the file has it, with its shelf's number. It ends in a few bytes of the secret, since a crash
/// may give that number to another shelf.
pub(super) type Masked = (u32, [u8; 36]);

pub type Secret = Zeroizing<[u8; 32]>;

/// What the node knows of shelves.
pub trait Shelves: Send + Sync {
    /// Where the messages of these events are, if they have been sealed.
    fn at(&self, cursors: Vec<u64>) -> Result<Vec<Option<u32>>, CallError>;
    /// The secrets of those that are not erased.
    fn secrets(&self, shelves: Vec<u32>) -> Result<Vec<Option<Secret>>, CallError>;
}

/// An entry, as far as the sieve goes.
pub(super) struct Grain {
    pub arrival: i64,
    pub what: i64,
    turn: Turn,
    trace: Option<Masked>,
}

impl Grain {
    pub const COLUMNS: &str = "arrival, what, turn, shelf, trace";

    pub fn read(row: &Row<'_>) -> Result<Grain> {
        let (arrival, what, turn, shelf, trace): (_, _, _, Option<_>, _) = row.try_into()?;
        Ok(Grain { arrival, what, turn, trace: shelf.zip(trace) })
    }
}

/// Masks traces, and unmasks them. Without the node's shelves it has none, and lets all through.
#[derive(Default)]
pub struct Sieve {
    shelves: Option<Arc<dyn Shelves>>,
    secrets: RefCell<HashMap<u32, Secret>>,
}

impl Sieve {
    pub fn new(shelves: Option<Arc<dyn Shelves>>) -> Sieve {
        Sieve { shelves, ..Sieve::default() }
    }

    /// The traces of these messages, by their cursors. One that is not sealed has none.
    pub(super) fn traces<'a>(
        &self,
        events: impl Iterator<Item = &'a Event>,
    ) -> Result<HashMap<u64, Masked>> {
        let (cursors, messages): (Vec<_>, Vec<_>) =
            events.filter_map(|it| Some((it.cursor, it.what.message()?))).unzip();
        let shelves = match &self.shelves {
            Some(all) if !cursors.is_empty() => all.at(cursors.clone()).map_err(node_error)?,
            _ => Vec::new(),
        };
        self.learn(shelves.iter().flatten().copied())?;
        let trace = |message: &Message, shelf: u32| {
            let Trigrams(mut bits) = Trigrams::of(&searched(message));
            bits[0] |= message.content.position.map_or(0, |_| HAS_POSITION);
            let (masked, check) = self.mask(shelf, short(&message.id.0), &bits)?;
            Some((shelf, [&masked[..], &check].concat().try_into().ok()?))
        };
        let all = cursors.into_iter().zip(messages).zip(shelves);
        Ok(all.filter_map(|((cursor, it), shelf)| Some((cursor, trace(it, shelf?)?))).collect())
    }

    /// Keeps those whose traces pass a test, and those that have none.
    pub(super) fn sift(
        &self,
        grains: &mut Vec<Grain>,
        passes: impl Fn(&Trace) -> bool,
    ) -> Result<()> {
        self.learn(grains.iter().filter_map(|it| Some(it.trace?.0)))?;
        let trace = |Grain { turn, trace, .. }: &Grain| {
            let (shelf, masked) = trace.as_ref()?;
            let (bits, check) = self.mask(*shelf, short(turn), masked)?;
            masked.ends_with(&check).then_some(())?;
            let sender = *turn.first_chunk().expect("it begins with its sender");
            Some(Trace { text: Trigrams(bits), sender, has_position: bits[0] & HAS_POSITION != 0 })
        };
        grains.retain(|it| trace(it).is_none_or(|it| passes(&it)));
        Ok(())
    }

    /// Some messages are gone, and no secret of theirs may stay in memory.
    pub(super) fn forget(&self) {
        self.secrets.take();
    }

    fn learn(&self, shelves: impl Iterator<Item = u32>) -> Result<()> {
        let (Some(node), mut secrets) = (&self.shelves, self.secrets.borrow_mut()) else {
            return Ok(());
        };
        if secrets.len() >= MOST_SECRETS {
            secrets.clear();
        }
        let unknown = BTreeSet::from_iter(shelves.filter(|it| !secrets.contains_key(it)));
        for some in Vec::from_iter(unknown).chunks(EVENTS_PER_CALL) {
            let found = node.secrets(some.to_vec()).map_err(node_error)?;
            secrets.extend(some.iter().zip(found).filter_map(|(&shelf, it)| Some((shelf, it?))));
        }
        Ok(())
    }

    /// Puts the mask on, or takes it off. It also gives those bytes of the secret.
    fn mask(&self, shelf: u32, id: ShortId, bits: &[u8]) -> Option<([u8; 32], [u8; 4])> {
        let secrets = self.secrets.borrow();
        let secret = secrets.get(&shelf)?;
        let mask = blake3::keyed_hash(secret, &id);
        Some((std::array::from_fn(|at| bits[at] ^ mask.as_bytes()[at]), *secret.first_chunk()?))
    }
}

/// Gives traces to entries that have just been read for want of one: an earlier release made them, or their messages were waiting.
pub(super) fn add_missing(db: &Index, grains: &[Grain], events: &[Option<Event>]) -> Result<()> {
    let lacking = grains.iter().zip(events).filter(|it| it.0.trace.is_none());
    let traces = db.sieve.traces(lacking.flat_map(|it| it.1))?;
    if traces.is_empty() {
        return Ok(());
    }
    let transaction = db.transaction()?;
    for Grain { arrival, what, .. } in grains {
        if let Some((shelf, trace)) = traces.get(&what.cast_unsigned()) {
            db.sql("UPDATE entry SET shelf = ?, trace = ? WHERE arrival = ?")?
                .execute(params![shelf, trace, arrival])?;
        }
    }
    transaction.commit()?;
    if db.is_log_full() { db.settle() } else { Ok(()) }
}
