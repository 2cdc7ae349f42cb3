//! Whether a request with a retry key may be for a message that has yet to come back.
//!
//! Behind a long backlog, a node that has lost its disk [goes on](super::returns) with only the last of its
//! own messages. A retry of an earlier one would be sealed again, for whoever has joined since. So a draft with
//! a key waits until it is known to be new:
//!
//! - its client has said that it is a *first try*;
//! - or a member who holds all that is missing has no message with its ID;
//! - or nobody has one, of all who may still have something to give.
//!
//! To ask takes a round trip, and not the backlog. No time ends the wait. The gap ends once all is back. Some may be
//! on no disk, so it also ends once each member has nothing more to give, or has been passed over.

use std::collections::{BTreeMap, BTreeSet};

use super::named::Names;
use crate::{
    ids::{GroupId, MessageId, Number, PersonId},
    records::{Key, Records, Table},
    wire::Request,
};

/// The asking of one holder.
pub struct Question {
    /// The drafts that it is about.
    pub ids: Vec<MessageId>,
    /// The messages that the holder has under those IDs, once it has named any.
    pub sent: Option<Names>,
}

/// One group's.
pub struct Retries {
    group: GroupId,
    /// The last of this node's own, which have yet to have their turn. All earlier ones have it first.
    ends: BTreeSet<Number>,
    /// Those who have been seen in this run to share nothing that this node lacks, or have been passed over.
    accounted: BTreeSet<PersonId>,
    /// The drafts that are known to be new. A restart forgets that.
    pub new: BTreeSet<MessageId>,
    /// The drafts that holders are being asked about.
    asked: Vec<MessageId>,
    /// By each who has answered: those of them that it has no message for.
    denials: BTreeMap<PersonId, BTreeSet<MessageId>>,
}

impl Retries {
    /// Reads a group's gap, if it has one.
    pub fn load(group: GroupId, records: &Records) -> Retries {
        let (accounted, new, asked, denials) = Default::default();
        let ends = records.get(&key(group)).unwrap_or_default();
        Retries { group, ends, accounted, new, asked, denials }
    }

    /// The node goes on before these have had their turn.
    pub fn on_gap(&mut self, records: &mut Records, ends: &[Number]) {
        self.ends.extend(ends);
        self.ask_about(Vec::new());
        records.put(&key(self.group), &self.ends);
    }

    /// Whether some of this node's own messages are known to be missing.
    pub fn has_gap(&self) -> bool {
        !self.ends.is_empty()
    }

    /// Ends the gap as far as its messages are back.
    pub fn close(&mut self, records: &mut Records, is_back: impl Fn(&Records, Number) -> bool) {
        if self.has_gap() && self.ends.iter().all(|&it| is_back(records, it)) {
            self.ends.clear();
            records.delete(&key(self.group));
        }
    }

    /// This person has nothing more to give, or the user will not wait for it.
    pub fn account_for(&mut self, person: PersonId) {
        self.accounted.insert(person);
    }

    /// Whether this person may still have something to give.
    pub fn awaits(&self, person: PersonId) -> bool {
        !self.accounted.contains(&person)
    }

    /// The drafts that holders are being asked about.
    pub fn asked(&self) -> &[MessageId] {
        &self.asked
    }

    /// Turns to other drafts.
    pub fn ask_about(&mut self, ids: Vec<MessageId>) {
        self.asked = ids;
        self.denials.clear();
    }

    /// What a holder is asked.
    pub fn request(&self, question: &Question) -> Request {
        Request::Sent(question.ids.clone(), self.ends.iter().copied().collect())
    }

    /// A holder has no message for these of the drafts that it was `asked` about. It may hold all that is missing.
    pub fn on_answer(
        &mut self,
        (holder, holds_all): (PersonId, bool),
        asked: &[MessageId],
        denied: &[MessageId],
    ) {
        if asked == self.asked {
            let denied =
                BTreeSet::from_iter(asked.iter().copied().filter(|it| denied.contains(it)));
            self.new.extend(denied.iter().filter(|_| holds_all));
            self.denials.insert(holder, denied);
        }
    }

    /// Whether this person has answered about the drafts that are being asked about.
    pub fn has_answered(&self, person: PersonId) -> bool {
        self.denials.contains_key(&person)
    }

    /// Whether they have no message with this ID.
    pub fn denies(&self, person: PersonId, id: MessageId) -> bool {
        self.denials.get(&person).is_some_and(|it| it.contains(&id))
    }
}

fn key(group: GroupId) -> Key {
    Key::of(Table::Told, group).and("own gap")
}
