//! Calls for help. Each is a few urgent messages, in every group that it has been sent to.

use serde::{Deserialize, Serialize};

use super::{Content, Extension, Located, Location, Message, Source};
use crate::ids::{MessageId, PersonId};

/// The most responders that are kept of one SOS.
pub const MAX_RESPONDERS: usize = 64;

/// What a message says of an SOS.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Sos {
    /// What its sender does.
    pub step: SosStep,
    /// Who calls for help.
    pub caller: PersonId,
    /// Drawn by the caller. It is the same in all groups, and is no message's.
    pub id: MessageId,
    /// When they called, by their clock.
    pub raised_at_unix_s: u64,
    /// Where they were.
    pub sighting: Option<Sighting>,
    /// Who is responding, in ascending order.
    pub responders: Vec<PersonId>,
    /// If it is *hearsay*: the former member on whose word it is passed on. It is sealed with the rest, and left out of JSON.
    #[serde(skip)]
    pub source: Option<Source>,
}

/// What the sender of a message does about an SOS.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum SosStep {
    /// The caller calls for help.
    Raise,
    /// The caller says where they are. Show nothing for it unless the message has a position.
    Locate,
    /// A member is responding.
    Respond,
    /// A member closes it, for good.
    Close,
    /// The caller's node says that someone has closed it in another group.
    CloseElsewhere,
    /// A node passes on all that it knows, for a member who was not sent that. Show nothing for it.
    Copy,
    /// A node passes on that it is closed, or the caller's that a new call has taken its place. Show nothing for it.
    CopyClosed,
}

/// One position of a caller's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Sighting {
    /// The highest is the latest, whatever the caller's clock has done.
    pub serial: u32,
    /// When it was found, by that clock.
    pub found_at_unix_s: u64,
    /// Where, and how exactly.
    pub location: Location,
}

/// An SOS that nobody is known to have closed, as one group has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct OpenSos {
    /// All that its messages say together.
    pub sos: Sos,
    /// Its sighting. The age is by the caller's clock, and no less than since it came here.
    pub located: Option<Located>,
    /// The caller's own message: the one that raised it, unless that has expired. None if only others have spoken of it.
    pub message: Option<MessageId>,
    /// If there is none: one of those others.
    pub passed_on_by: Option<PersonId>,
    /// Whether no member has confirmed it: it is from before this node was out, or from someone who has gone.
    pub is_unconfirmed: bool,
}

impl SosStep {
    /// Whether it only keeps members up to date.
    pub fn is_upkeep(self) -> bool {
        matches!(self, SosStep::Locate | SosStep::Copy | SosStep::CopyClosed)
    }

    /// Whether it ends the SOS.
    pub fn closes(self) -> bool {
        matches!(self, SosStep::Close | SosStep::CloseElsewhere | SosStep::CopyClosed)
    }
}

impl Sos {
    /// Who has called, and which call it is.
    pub fn name(&self) -> (PersonId, MessageId) {
        (self.caller, self.id)
    }

    /// Another step of the same SOS, which repeats nothing of it.
    pub fn next(&self, step: SosStep) -> Sos {
        Sos { step, sighting: None, responders: Vec::new(), source: None, ..*self }
    }

    /// Adds what another message says. Neither the order nor a repeat makes a difference.
    pub fn merge(&mut self, other: &Sos) {
        let rank = |it: &Sighting| {
            let Location { position, accuracy_m } = it.location;
            (it.serial, it.found_at_unix_s, position.lat_e7, position.lon_e7, accuracy_m)
        };
        self.raised_at_unix_s = self.raised_at_unix_s.min(other.raised_at_unix_s);
        self.sighting = self.sighting.into_iter().chain(other.sighting).max_by_key(rank);
        self.responders.extend(&other.responders);
        self.responders.sort();
        self.responders.dedup();
        self.responders.truncate(MAX_RESPONDERS);
    }

    /// Whether its position is still the one that it has taken over from an earlier call.
    pub fn has_earlier_sighting(&self) -> bool {
        self.sighting.is_some_and(|it| it.serial == 0 && it.found_at_unix_s < self.raised_at_unix_s)
    }

    /// What goes beside it in its message. The first position is there for people to read, and for the log.
    pub fn content(&self) -> Content {
        let is_callers = matches!(self.step, SosStep::Raise | SosStep::Locate);
        let shown =
            self.sighting.filter(|it| is_callers && it.serial == 0 && !self.has_earlier_sighting());
        let is_to_caller = matches!(self.step, SosStep::Respond | SosStep::Close);
        Content {
            urgent: true,
            position: shown.map(|it| it.location.position),
            mentions: Vec::from_iter(is_to_caller.then_some(self.caller)),
            ..Content::default()
        }
    }

    pub(super) fn is_well_formed(&self) -> bool {
        self.responders.len() <= MAX_RESPONDERS
            && self.sighting.is_none_or(|it| it.location.position.is_on_earth())
    }
}

impl Message {
    /// What it says of an SOS.
    pub fn sos(&self) -> Option<&Sos> {
        self.extensions
            .iter()
            .find_map(|it| if let Extension::Sos(it) = it { Some(it) } else { None })
    }

    /// Whether it only keeps an SOS up to date, and has nothing for people to read.
    pub(super) fn is_sos_upkeep(&self) -> bool {
        let [Extension::Sos(sos)] = &self.extensions[..] else { return false };
        sos.step.is_upkeep() && self.content == Content { urgent: true, ..Content::default() }
    }
}
