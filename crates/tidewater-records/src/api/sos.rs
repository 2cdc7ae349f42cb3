//! Calls for help. Each is a few urgent messages, in every group that it has been sent to.

use serde::{Deserialize, Serialize};

use super::{Content, Extension, Located, Location, Message, Source};
use crate::{
    codec,
    ids::{MessageId, PersonId},
};

/// The most responders that are kept of one SOS.
pub const MAX_RESPONDERS: usize = 64;

/// In the middle of each ID that is bound to its caller. Those of release 0.4.0 are not.
const BOUND: [u8; 4] = *b"SOS1";

/// What a message says of an SOS.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Sos {
    /// What its sender does.
    pub step: SosStep,
    /// Who calls for help.
    pub caller: PersonId,
    /// Drawn by the caller, and bound to them. It is the same in all groups, and is no message's.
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
    /// A node passes on all that it knows, for a member who was not sent that. Show nothing for it unless the message has a position or mentions the caller.
    Copy,
    /// A node passes on that it is closed, or the caller's that a new call has taken its place. Show it unless it is the caller's.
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
    /// Whether the user has said that they are responding. Another's word for that is not enough.
    pub has_responded: bool,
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

impl Sighting {
    /// One that has yet to get its serial.
    pub fn new(location: Location, found_at_unix_s: u64) -> Sighting {
        Sighting { serial: 0, found_at_unix_s, location }
    }

    /// The latest has the highest.
    pub fn rank(&self) -> impl Ord + use<> {
        let Location { position, accuracy_m } = self.location;
        (self.serial, self.found_at_unix_s, position.lat_e7, position.lon_e7, accuracy_m)
    }
}

impl Sos {
    /// The ID of a call. Clients close and silence by that alone, so no other caller's can have it.
    pub fn id_for(caller: PersonId, drawn: [u8; 5]) -> MessageId {
        let bond: [u8; 7] = codec::hash("sos id", &(caller, drawn));
        MessageId(codec::prefix(&[&drawn[..], &BOUND, &bond].concat()))
    }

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
        self.raised_at_unix_s = self.raised_at_unix_s.min(other.raised_at_unix_s);
        self.sighting = self.sighting.into_iter().chain(other.sighting).max_by_key(Sighting::rank);
        self.responders.extend(&other.responders);
        self.responders.sort();
        self.responders.dedup();
        self.responders.truncate(MAX_RESPONDERS);
    }

    /// Whether its position is still the one that it has taken over from an earlier call.
    pub fn has_earlier_sighting(&self) -> bool {
        self.sighting.is_some_and(|it| it.serial == 0 && it.found_at_unix_s < self.raised_at_unix_s)
    }

    /// What goes beside it in its message, for people to read and for the log. A copy is all that a joiner has of the call.
    pub fn content(&self) -> Content {
        let shown = self.sighting.filter(|_| !self.has_earlier_sighting());
        let is_to_caller = matches!(self.step, SosStep::Respond | SosStep::Close | SosStep::Copy);
        Content {
            urgent: true,
            position: shown.map(|it| it.location.position),
            mentions: Vec::from_iter(is_to_caller.then_some(self.caller)),
            ..Content::default()
        }
    }

    pub(super) fn is_well_formed(&self) -> bool {
        self.responders.len() <= MAX_RESPONDERS
            && (self.id.0[5..9] != BOUND
                || self.id == Sos::id_for(self.caller, codec::prefix(&self.id.0)))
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

    /// Whether it only keeps an SOS up to date, and has nothing for people to read. Whoever closes another's is seen to.
    pub(super) fn is_sos_upkeep(&self) -> bool {
        let [Extension::Sos(sos)] = &self.extensions[..] else { return false };
        sos.step.is_upkeep()
            && (!sos.step.closes() || self.sender == sos.caller)
            && self.content == Content { urgent: true, ..Content::default() }
    }
}
