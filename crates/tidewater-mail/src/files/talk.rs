//! What two members say about a file.

use serde::{Deserialize, Serialize};

use super::{Label, Piece};
use crate::{codec::Bytes, messages::twins::Place};

/// One frame about one file. None has a key, or a byte that opens without one.
#[derive(Clone, Serialize, Deserialize)]
pub enum FileTalk {
    /// "Send me these pieces."
    Want {
        /// In ascending order.
        pieces: Vec<Piece>,
        /// "You are before me in our place, so fetch what you lack."
        is_for_place: bool,
        /// "I have asked before. Say so if they are in your queue."
        is_repeat: bool,
    },
    /// One of them.
    Piece(Piece, Bytes),
    /// Why this one has not come, nor those after it.
    Excuse(Piece, Excuse),
    /// "Keep this file", under a random number.
    Keep(u64, Box<Term>),
    /// The answer, under that number. `Filed` may follow another.
    Holding(u64, Holding),
    /// "Have you all of this file of mine?" Nobody fetches it for that.
    IsItThere,
    /// The answer, if so.
    ItIsHere,
}

/// For how long a file is to be kept: for as long as some message is.
///
/// That message's epoch states the time, and each holder counts it for itself. A number of seconds would be
/// lengthened without end by holders who are off by turns.
#[derive(Clone, Serialize, Deserialize)]
pub struct Term {
    /// Where that message is: the file's own, or a handover.
    pub place: Place,
    /// With a handover, the file's label, since only those whom that is for can read it there.
    pub label: Option<Label>,
}

/// Why a piece has not come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Excuse {
    /// "It is in my queue."
    Queued,
    /// "I have it. Ask again soon."
    Busy,
    /// "I am fetching it, and will send it on."
    Coming,
    /// "I lack it."
    Lacking,
    /// "I have looked for it in vain."
    Nowhere,
    /// "I know of no such file for you."
    Unknown,
}

/// What a member says when it is asked to keep a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holding {
    /// "All of it is synced, and I have checked it since I started. I keep it for that term."
    Filed,
    /// "I will. I have so many pieces."
    Fetching(Piece),
    /// "I have no room, or keep nothing for this group."
    Refused,
    /// "I know of no such file for you, or not under that term."
    Unknown,
    /// "I am out, and have deleted the group. I know of no handover of it that you can't read."
    Done,
    /// "I am out, and have filed it. I may still want to read it."
    Held,
    /// "I have refused, and have it now. Ask again."
    Come,
}

impl FileTalk {
    /// What it is, in a word.
    pub fn name(&self) -> &'static str {
        match self {
            FileTalk::Want { .. } => "want",
            FileTalk::Piece(..) => "piece",
            FileTalk::Excuse(..) => "excuse",
            FileTalk::Keep(..) => "keep",
            FileTalk::Holding(..) => "holding",
            FileTalk::IsItThere => "is it there",
            FileTalk::ItIsHere => "it is here",
        }
    }
}
