//! Messages about earlier messages: corrections, withdrawals, and answers to orders.

use serde::{Deserialize, Serialize};

use super::{Content, Extension, Message};
use crate::ids::{GroupId, MessageId, PersonId};

/// The most versions that one correction names.
pub const MAX_REPLACED: usize = 16;

/// Makes a message a new version of an earlier one of its sender's. It has the whole new content.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Revision {
    /// The original, which it replaces.
    pub of: MessageId,
    /// The earlier corrections of that which it replaces too.
    #[serde(default)]
    #[cfg_attr(feature = "schema", schema(max_items = 16))]
    pub replaces: Vec<MessageId>,
    /// Nothing takes their place, and its text only says why. For an order this cancels it.
    #[serde(default)]
    pub is_withdrawn: bool,
    /// The version whose file it keeps. Without this, a reader who lacks one that it replaces is given no file.
    #[serde(default, with = "super::extension::unstored", skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "schema", schema(value_type = Option<MessageId>))]
    pub file_of: Option<MessageId>,
}

/// Makes a message an answer to an order, which the whole group reads. A person's latest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct OrderAnswer {
    /// The order.
    pub of: MessageId,
    /// False is "unable". True acknowledges it after all.
    pub can: bool,
}

/// Makes a message the end of an order, which may be another's. It counts from the order's sender, from an admin,
/// and from a relief to whom the sender has handed over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct CallOff {
    /// The order. A correction of it is another.
    pub of: MessageId,
    /// Who gave it.
    pub sender: PersonId,
}

/// A message that asks for acknowledgement, and cancels no other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Order {
    /// Its ID.
    pub id: MessageId,
    /// That of its first version.
    pub original: MessageId,
    /// Who gave it.
    pub sender: PersonId,
    /// When, by their clock.
    pub sent_at_unix_s: u64,
    /// What it says, and whom it asks.
    pub content: Content,
}

impl Order {
    /// Its name among the versions of a message in this group.
    pub fn version(&self, group: GroupId) -> Version {
        Version { group, sender: self.sender, original: self.original, id: self.id }
    }
}

/// Names one version of a message. Versions belong together only if they have one sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version {
    /// Its group.
    pub group: GroupId,
    /// Who wrote it.
    pub sender: PersonId,
    /// The first version.
    pub original: MessageId,
    /// This one.
    pub id: MessageId,
}

/// What its sender has made of a message since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Fate {
    /// In a word.
    pub state: FateState,
    /// Up to 16 other versions, which nothing replaces. They may have expired.
    pub current: Vec<MessageId>,
}

/// See [`Fate`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum FateState {
    /// Another version has taken its place.
    Corrected,
    /// So, and every current version is a withdrawal.
    Withdrawn,
    /// It stands, but a message with `after_removal` says that it replaces it.
    Doubted,
    /// It stands, and so does another version. Its sender wrote one without knowing of the other.
    Rivalled,
    /// It may have been ended while this node was out of the group.
    Unknown,
}

impl Fate {
    /// Whether the message no longer holds.
    pub fn is_void(&self) -> bool {
        matches!(self.state, FateState::Corrected | FateState::Withdrawn)
    }
}

impl Revision {
    /// The one among a message's extensions.
    pub fn among(extensions: &[Extension]) -> Option<&Revision> {
        extensions
            .iter()
            .find_map(|it| if let Extension::Revise(it) = it { Some(it) } else { None })
    }

    /// The earlier versions that may have brought the file which it keeps.
    pub fn possible_bearers(&self) -> &[MessageId] {
        if self.file_of.is_some() { self.file_of.as_slice() } else { &self.replaces }
    }

    /// All that it replaces.
    pub fn replaced(&self) -> impl Iterator<Item = MessageId> {
        self.replaces.iter().copied().chain([self.of])
    }
}

impl OrderAnswer {
    /// The one among a message's extensions.
    pub fn among(extensions: &[Extension]) -> Option<OrderAnswer> {
        let answer = |it: &_| if let &Extension::Answer(it) = it { Some(it) } else { None };
        extensions.iter().find_map(answer)
    }
}

impl Message {
    /// What it corrects or withdraws.
    pub fn revision(&self) -> Option<&Revision> {
        Revision::among(&self.extensions)
    }

    /// The order that it calls off.
    pub fn call_off(&self) -> Option<CallOff> {
        let call_off = |it: &_| if let &Extension::CallOff(it) = it { Some(it) } else { None };
        self.extensions.iter().find_map(call_off)
    }

    /// Whether it withdraws a message or calls one off.
    pub fn is_cancellation(&self) -> bool {
        self.call_off().is_some() || self.revision().is_some_and(|it| it.is_withdrawn)
    }

    /// The order that it gives, unless a thief may have written it.
    pub fn order(&self) -> Option<Order> {
        self.asking().filter(|_| !self.is_cancellation())
    }

    /// The same, also if it is a cancellation that asks to be acknowledged.
    pub fn asking(&self) -> Option<Order> {
        let &Message { id, sender, sent_at_unix_s, .. } = self;
        let original = self.revision().map_or(id, |it| it.of);
        (self.content.acknowledge.is_some() && !self.after_removal).then(|| Order {
            id,
            original,
            sender,
            sent_at_unix_s,
            content: self.content.clone(),
        })
    }

    /// What it says to an order.
    pub fn answer(&self) -> Option<OrderAnswer> {
        OrderAnswer::among(&self.extensions)
    }

    /// Whether it only stands for an acknowledgement, whose receipt had no way. Nobody is shown such a one.
    pub fn is_bare_acknowledgement(&self) -> bool {
        matches!(self.extensions[..], [Extension::Answer(OrderAnswer { can: true, .. })])
            && self.content == Content::default()
    }

    /// Its name among the versions of a message in this group.
    pub fn version(&self, group: GroupId) -> Version {
        let original = self.revision().map_or(self.id, |it| it.of);
        Version { group, sender: self.sender, original, id: self.id }
    }
}
