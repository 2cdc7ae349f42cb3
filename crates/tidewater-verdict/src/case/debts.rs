//! To whom a message is owed, and whether it got there.

use super::Case;
use crate::{
    facts::MessageFacts,
    history::{Micros, Node},
};

/// One owed (message, member) pair.
pub struct Debt {
    pub reader: Node,
    /// When any life of the reader was first shown it.
    pub first_shown: Option<Micros>,
    pub repaid: Repaid,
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
            // A member who lost its disk must get the message back. One who is out can't ask, and
            // nobody can know that it lost anything, so there an earlier life will do.
            let repaid = own.any(|showing| {
                self.run.node(reader).kept_disk(showing.life)
                    || !self.seats.prevailing.lists(reader)
            });
            let repaid = if repaid { Repaid::Yes } else { self.default_on(message, reader) };
            Debt { reader, first_shown, repaid }
        };
        let readers = roster.iter().filter(|&reader| reader != message.sender);
        readers.filter(|&reader| !self.run.node(reader).is_destroyed()).map(debt).collect()
    }

    fn default_on(&self, message: &MessageFacts, reader: Node) -> Repaid {
        let sender = message.held_in.or(message.call.map(|call| call.life));
        let readers = message.showings.iter().map(|showing| (showing.reader, showing.life));
        let mut holders = sender.map(|life| (message.sender, life)).into_iter().chain(readers);
        let reach = self.reach.at(self.end);
        holders
            .find(|&(node, life)| self.run.node(node).kept_disk(life) && reach.joins(node, reader))
            .map_or(Repaid::Excused, |(holder, _)| Repaid::No { holder })
    }

    /// Whether the sender has two other members of the message's epoch in reach.
    pub fn has_two_in_reach(&self, message: &MessageFacts, reach: &super::reach::Span) -> bool {
        let others = self.group.roster_of(message).into_iter().flat_map(|roster| roster.iter());
        let sender = message.sender;
        others.filter(|&node| node != sender && reach.joins(sender, node)).nth(1).is_some()
    }
}
