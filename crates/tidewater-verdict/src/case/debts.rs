//! To whom a message is owed, and whether it got there.

use super::{Case, Span};
use crate::{
    facts::{MessageFacts, Showing},
    history::{Micros, Node},
};

/// One owed (message, member) pair.
pub struct Debt {
    pub reader: Node,
    /// When any life of the reader was first shown it.
    pub first_shown: Option<Micros>,
    pub repaid: Repaid,
    /// Whether it was only offered ahead, and `first_shown` is the time of that.
    pub is_ahead: bool,
}

impl Debt {
    /// Whether it counts in the figures: it was shown at some time, or is still owed.
    pub fn stands(&self) -> bool {
        self.repaid != Repaid::Excused || self.first_shown.is_some()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Repaid {
    Yes,
    /// This holder kept its disk and is in reach.
    No {
        holder: Node,
    },
    /// The scenario took every disk that held it, or left no way to reach one.
    Excused,
}

impl Case<'_> {
    /// Whether it was reported saved, or its sender accepted it and kept its disk.
    pub fn is_owed(&self, message: &MessageFacts) -> bool {
        message.saved.is_some() || self.sender_kept(message)
    }

    /// Whether its sender accepted it and kept its disk.
    pub fn sender_kept(&self, message: &MessageFacts) -> bool {
        message.call.is_some_and(|call| self.run.node(call.node).kept_disk(call.life))
    }

    /// One for each other member of its epoch that is not destroyed, if it is owed at all.
    pub fn debts(&self, message: &MessageFacts) -> Vec<Debt> {
        let Some(roster) = self.group.roster_of(message).filter(|_| self.is_owed(message)) else {
            return Vec::new();
        };
        let mut showings = message.showings.clone();
        showings.sort_unstable_by_key(|showing| (showing.reader, showing.at, showing.life));
        let debt = |reader| {
            let rest = &showings[showings.partition_point(|showing| showing.reader < reader)..];
            let mut own = rest.iter().take_while(|showing| showing.reader == reader).peekable();
            let first_shown = own.peek().map(|showing| showing.at);
            if own.any(|showing| self.still_counts(showing)) {
                return Debt { reader, first_shown, repaid: Repaid::Yes, is_ahead: false };
            }
            match self.settled_ahead(message, reader) {
                Some(at) => {
                    let is_ahead = first_shown.is_none();
                    Debt {
                        reader,
                        first_shown: first_shown.or(Some(at)),
                        repaid: Repaid::Yes,
                        is_ahead,
                    }
                }
                None => {
                    let repaid = self.default_on(message, reader);
                    Debt { reader, first_shown, repaid, is_ahead: false }
                }
            }
        };
        let readers = roster.iter().filter(|&reader| reader != message.sender);
        readers.filter(|&reader| !self.run.node(reader).is_destroyed()).map(debt).collect()
    }

    /// A member who lost its disk must get a message back. One who is out can't ask, and nobody can
    /// know that it lost anything, so there an earlier life will do.
    fn still_counts(&self, showing: &Showing) -> bool {
        self.run.node(showing.reader).kept_disk(showing.life)
            || !self.seats.prevailing.lists(showing.reader)
    }

    /// When a message was offered ahead, if some earlier ones are missing and all those are excused.
    fn settled_ahead(&self, message: &MessageFacts, reader: Node) -> Option<Micros> {
        let call = message.call?;
        let mut offers = message.ahead.iter().filter(|offer| offer.reader == reader);
        let offer = offers.rfind(|offer| self.still_counts(offer))?;
        let is_missing = |earlier: &&MessageFacts| {
            let mut held = earlier.showings.iter().chain(&earlier.ahead);
            earlier.call.is_some_and(|own| own.node == call.node && own.made < call.made)
                && match self.group.roster_of(earlier) {
                    Some(roster) => roster.lists(reader),
                    // Its sender may have sealed it, and lost its disk before it could say so.
                    None => !self.sender_kept(earlier),
                }
                && !held.any(|showing| (showing.reader, showing.life) == (reader, offer.life))
        };
        let mut missing = self.group.messages.iter().filter(is_missing).peekable();
        let mut lost_calls = self.group.unanswered.iter().filter(|lost| lost.is_send());
        let has_gap = missing.peek().is_some()
            || lost_calls.any(|lost| {
                (lost.node, lost.life) == (call.node, call.life) && lost.made < call.made
            });
        let is_excused = |earlier| self.default_on(earlier, reader) == Repaid::Excused;
        (has_gap && missing.all(is_excused)).then_some(offer.at)
    }

    /// A copy counts only if it is sealed for this reader. A restored sender may have no more than
    /// the text, or have sealed that again for others.
    fn default_on(&self, message: &MessageFacts, reader: Node) -> Repaid {
        let own = message.seals.iter().enumerate().filter_map(|(index, seal)| {
            let life = seal.held_in.or(message.call.map(|call| call.life))?;
            Some((message.sender, life, index))
        });
        let read = message.readings().map(|s| (s.reader, s.life, usize::from(s.seal)));
        let reach = self.reach.at(self.end);
        let is_copy = |&(node, life, seal): &(Node, _, usize)| {
            let epoch = || self.group.epochs.get(message.seals.get(seal)?.epoch);
            self.run.node(node).kept_disk(life)
                && reach.joins(node, reader)
                && epoch().is_none_or(|epoch| epoch.roster.lists(reader))
        };
        own.chain(read).find(is_copy).map_or(Repaid::Excused, |(holder, ..)| Repaid::No { holder })
    }

    /// Whether the sender has two other members of the message's epoch in reach.
    pub fn has_two_in_reach(&self, message: &MessageFacts, reach: &Span) -> bool {
        let others = self.group.roster_of(message).into_iter().flat_map(|roster| roster.iter());
        let sender = message.sender;
        others.filter(|&node| node != sender && reach.joins(sender, node)).nth(1).is_some()
    }
}
