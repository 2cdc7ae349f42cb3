//! What the history says of one update.

use super::{Life, Moment};
use crate::history::{EpochId, Id, Micros, Node, UpdateKind, UpdateState};

pub struct UpdateFacts {
    pub id: Id,
    pub starter: Node,
    pub life: Life,
    pub kind: UpdateKind,
    /// When it was called for or, if the history has no call, first heard of.
    pub started: Moment,
    /// None for set-up's updates, and for those that a node starts by itself.
    pub due: Option<Micros>,
    /// When the starter's client was given its ID.
    pub replied: Option<Moment>,
    /// All that the life which started it has said of it.
    pub words: Vec<Word>,
    /// What later lives have said, which found it in their backups.
    pub later_words: Vec<Word>,
}

#[derive(Clone, Copy)]
pub struct Word {
    pub said: Moment,
    pub state: UpdateState,
    pub epoch: Option<EpochId>,
}

impl UpdateFacts {
    /// Whether the drill called for it, and not the node itself.
    pub fn is_load(&self) -> bool {
        self.due.is_some()
    }

    pub fn state(&self) -> UpdateState {
        self.state_at(Micros::MAX)
    }

    pub fn state_at(&self, at: Micros) -> UpdateState {
        let last = self.words.iter().rfind(|word| word.said.at <= at);
        last.map_or(UpdateState::Pending, |word| word.state)
    }
}
