//! What a client says to a node and hears from it. The HTTP API is these types as JSON.

mod direct;
mod extension;
mod file;
mod handover;
mod health;
mod mail;
mod map;
mod revision;
mod search;
mod sos;

use std::net::SocketAddr;

pub use direct::{DIRECT, is_direct};
pub use extension::Tail;
pub use extension::{Extension, MAX_EXTENSION_BYTES, Part};
pub use file::{
    File, FileKey, FileProgress, FileState, MAX_FILE_BYTES, MAX_FILE_NAME_BYTES, MAX_PREVIEW_BYTES,
};
pub use handover::{
    Brief, CaughtUp, Forwarded, Handover, MAX_BRIEF_BYTES, MAX_HANDOVER_READERS, MAX_QUOTES,
    Outdated, Pin, PinCopy, Pinned, Quoted, Source, SpareKey,
};
pub use health::{Concern, DeviceReport, LOW_DISK_MB, LinkHealth, MemberHealth, MeshHealth};
pub use mail::{Bag, Carrier, CarrierState, FileLeftOut, Loaded, Mail};
pub use map::{
    GroupMap, Located, Location, MAX_MARKERS, MAX_SHARING_HOURS, MarkedPlace, Marker, Symbol,
    Unmark,
};
pub use revision::{CallOff, Fate, FateState, MAX_REPLACED, Order, OrderAnswer, Revision, Version};
pub use search::{Pick, Shortlist, Sieve, Slice};
use serde::{Deserialize, Serialize};
pub use sos::{MAX_RESPONDERS, OpenSos, Sighting, Sos, SosStep};

use crate::ids::{EpochHash, GroupId, KeyFingerprint, MessageId, PersonId, UpdateId};
use crate::terms::CredentialError;
pub use crate::{
    terms::{
        Authority, EpochId, MAX_LOSS_AGE_S, MAX_MEMBERS, MAX_NAME_CHARACTERS, Peer, SeatState,
        Stats, Traffic, Volume,
    },
    wrapped::WrappedKey,
};

/// The longest text of a message, in bytes of UTF-8.
pub const MAX_TEXT_BYTES: usize = 16 * 1024;
/// The most people that one message mentions.
pub const MAX_MENTIONS: usize = 100;
/// The shortest time that a group may keep its messages for, in seconds.
pub const MIN_KEEP_S: u32 = 60;
/// The longest key that makes a command safe to retry, in bytes.
pub const MAX_RETRY_KEY_BYTES: usize = 128;

/// Why a node turned a command down. Nothing was changed, and the text says what to do.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)] // Each variant's text is its documentation.
pub enum Error {
    #[error("{}", CredentialError::BadCard)]
    BadCard,
    #[error("this node knows no such group; list the groups to find its ID")]
    UnknownGroup,
    #[error("this node sent no such message in this group; check the message's ID")]
    UnknownMessage,
    #[error("that person has never been in this group; list its members to find their ID")]
    UnknownPerson,
    #[error("you are not a member of this group any more; ask a member to invite you again")]
    NotAMember,
    #[error("the text is {0} bytes and the limit is {MAX_TEXT_BYTES}; send it in several parts")]
    MessageTooLong(usize),
    #[error("the extensions are {0} bytes and the limit is {MAX_EXTENSION_BYTES}; send less")]
    ExtensionsTooLong(usize),
    #[error("a file has at most 10 MB ({MAX_FILE_BYTES} bytes); shrink it, or send it in parts")]
    FileTooLong,
    #[error("the preview is {0} bytes and the limit is {MAX_PREVIEW_BYTES}; send a smaller one")]
    PreviewTooLong(usize),
    #[error(
        "a file's name needs 1 to {MAX_FILE_NAME_BYTES} bytes, on one line and with no slash; rename it"
    )]
    BadFileName,
    #[error(
        "this node has no room for more of your files; free some of its disk, or raise its cap on files"
    )]
    FilesFull,
    #[error("no message with this ID has a file in this group; it may have expired")]
    UnknownFile,
    #[error(
        "this node does not have all of that file; have it fetched, and wait until it is whole"
    )]
    FileNotHere,
    #[error("this file does not open with the key that its sender gave; ask them to send it again")]
    FileUnreadable,
    #[error(
        "a brief has at most {MAX_BRIEF_BYTES} bytes, and replaces at most {MAX_REPLACED} others; shorten it"
    )]
    BadPin,
    #[error(
        "earlier messages can be shared with 1 to {MAX_HANDOVER_READERS} other members, and with nobody who waits \
         to be let in or was ever removed for cause; leave those out"
    )]
    BadHandover,
    #[error("a handover holds at most {MAX_QUOTES} messages and 10 MB; share fewer hours")]
    HandoverTooLong,
    #[error("that message shares nothing with you; ask a member to share those hours")]
    NotHandedOver,
    #[error(
        "this node has yet to hear the group since its start, or a message of yours waits; share once that is over"
    )]
    NotCaughtUp,
    #[error("a position is shared for 1 to {MAX_SHARING_HOURS} hours; choose among those")]
    BadSharing,
    #[error("a marker needs a position; give one")]
    BadMarker,
    #[error("this group's map has {MAX_MARKERS} markers; take some off")]
    MapFull,
    #[error("a marker that has been taken off the map stays off; place a new one")]
    TakenOff,
    #[error("no SOS with that ID is open here; it may have been closed")]
    NoOpenSos,
    #[error("this is not a file of mail; choose the one that was written at the other camp")]
    NotMail,
    #[error("another version of Tidewater has written this mail; run the same one at both camps")]
    OtherMailVersion,
    #[error("that is this node's own card; give the card of the box or the courier")]
    OwnCarrier,
    #[error("this node uses as many boxes and couriers as it can; forget one first")]
    TooManyCarriers,
    #[error("latitude must be within 90 degrees and longitude within 180; check the position")]
    BadPosition,
    #[error("{}", CredentialError::BadName)]
    BadName,
    #[error("a group holds at most {MAX_MEMBERS} members; remove someone, or start a second group")]
    GroupFull,
    #[error(
        "a retry key has at most {MAX_RETRY_KEY_BYTES} bytes and stands for one command; use a new one"
    )]
    BadRetryKey,
    #[error("too much of what you sent is still on its way; wait a moment and send this again")]
    Busy,
    #[error("this node's disk is nearly full, so it takes no messages; free some space")]
    DiskFull,
    #[error(
        "this group has had more joins and names at once than it can hold; remove whoever is flooding it"
    )]
    LedgerFull,
    #[error("only this group's admins may do that; ask one, or if all are gone, claim to be one")]
    NotAnAdmin,
    #[error(
        "the first admins are chosen by the member who has been here longest, and an admin can't unmake themselves or one who has been here longer; list the group to see who may"
    )]
    NotYoursToChoose,
    #[error("you may already add and remove in this group, so there is nothing to claim")]
    NothingToClaim,
    #[error(
        "this cursor is not from this node's disk, which may have been restored or wiped; read from cursor 0"
    )]
    UnknownCursor,
    #[error(
        "this group has no open question about that person; list the group to see its questions"
    )]
    NoQuestion,
    #[error("you are still a member of this group; leave it first")]
    StillAMember,
    #[error(
        "a message mentions at most {MAX_MENTIONS} people, and someone if they are to acknowledge it"
    )]
    BadMentions,
    #[error("no message with this ID has asked you to acknowledge it; check the message's ID")]
    NotAsked,
    #[error("that order has been corrected or cancelled; answer its latest version")]
    Superseded,
    #[error(
        "that message is on its way or has been sent, so it can't be discarded; withdraw it instead"
    )]
    NotUnsent,
    #[error(
        "it corrects, replaces or withdraws a message that is unsent too; send or discard that one first"
    )]
    OriginalUnsent,
    #[error("a correction replaces at most {MAX_REPLACED} others; name the latest")]
    BadRevision,
    #[error("messages are kept for at least {MIN_KEEP_S} seconds; choose a longer time")]
    BadKeep,
    #[error("{}", CredentialError::BadCertificate)]
    BadCertificate,
    #[error("{}", CredentialError::BadNotice)]
    BadNotice,
    #[error("{}", CredentialError::BadOrder)]
    BadOrder,
    #[error("{}", CredentialError::NotAnOfficer)]
    NotAnOfficer,
    #[error("{}", CredentialError::OtherOrganisation)]
    OtherOrganisation,
    #[error("this certificate was made for another device; show the officer this one's card")]
    NotYourCertificate,
    #[error(
        "that device has been reported lost, and its key counts no more; ask an officer for a replacement"
    )]
    Revoked,
    #[error(
        "you have reported that device lost; use the card of its owner's new one, or if they have it back, `tidewater found` first"
    )]
    ReportedLost,
    #[error(
        "this group's admins have lost their devices; confirm a replacement, have the member who has been here longest choose admins, or claim to be one"
    )]
    AdminsLost,
    #[error(
        "that person has been removed for cause from one of your groups, and their device may be lost; if you trust it, add them to a group yourself"
    )]
    RemovedForCause,
    #[error(
        "that would take an officer's office; only `tidewater charter DIR certify --officer` gives an officer another name or role"
    )]
    WouldLoseOffice,
    #[error("that device has not been reported lost; do that first")]
    NotLost,
    #[error(
        "that device replaces a lost one; confirm it with `group confirm`, which gives it the history too, or decline that first"
    )]
    ConfirmInstead,
    #[error(
        "this officer has signed as many notices as a node keeps of one; ask another, or have the organisation's key renew them"
    )]
    TooManyNotices,
    #[error("nobody like that is waiting to be let into this group; list the group to see who is")]
    NothingToConfirm,
    #[error(
        "you are out of this group too; ask a member to bring you back, or an officer to let you"
    )]
    NoWarrant,
    #[error(
        "the founder's card was made with other data than this node's, which can't know whether it has founded that group before, or before it was enrolled"
    )]
    NotTheFounder,
}

/// Whether a user may choose this name. Others' names are held to less, as earlier releases' were.
pub fn check_name(name: &str) -> Result<(), Error> {
    let is_fit = name.chars().count() <= MAX_NAME_CHARACTERS
        && !is_blank(name)
        && !name.contains(breaks_layout);
    is_fit.then_some(()).ok_or(Error::BadName)
}

/// The same for a name and a role, which may be empty.
pub fn check_title(name: &str, role: &str) -> Result<(), Error> {
    check_name(name).and(if role.is_empty() { Ok(()) } else { check_name(role) })
}

/// Whether a character ends a line, or may steer a terminal.
pub fn breaks_layout(c: char) -> bool {
    c.is_control() || matches!(c, '\u{2028}' | '\u{2029}')
}

/// Whether a text shows nothing: it has only spaces, and the marks and fillers that have no shape.
pub fn is_blank(text: &str) -> bool {
    text.chars().all(|c| {
        c.is_whitespace()
            || matches!(c, '\u{ad}' | '\u{61c}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}')
            || matches!(c, '\u{2060}'..='\u{206f}' | '\u{3164}' | '\u{fe00}'..='\u{fe0f}' | '\u{feff}')
    })
}

/// What a message says.
#[derive(Clone, Debug, PartialEq, Default, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Content {
    /// At most [`MAX_TEXT_BYTES`].
    pub text: String,
    /// The message that this one answers.
    #[serde(default)]
    pub reply_to: Option<MessageId>,
    /// Where the sender is.
    #[serde(default)]
    pub position: Option<Position>,
    /// Goes ahead of other senders' traffic, and alerts the reader.
    #[serde(default)]
    pub urgent: bool,
    /// Those whom it is meant for above all. Every member can read it.
    #[serde(default)]
    pub mentions: Vec<PersonId>,
    /// Who is asked to acknowledge it.
    #[serde(default)]
    pub acknowledge: Option<Addressees>,
}

/// Who is asked to acknowledge a message.
#[derive(Clone, Debug, PartialEq, Copy, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Addressees {
    /// All of its readers.
    Everyone,
    /// Those whom it mentions.
    Mentioned,
}

impl Content {
    /// Whether it asks this reader for acknowledgement.
    pub fn asks(&self, reader: PersonId) -> bool {
        self.acknowledge
            .is_some_and(|who| who == Addressees::Everyone || self.mentions.contains(&reader))
    }

    /// Whether it may ring or chime for some reader.
    pub fn seeks_attention(&self) -> bool {
        self.urgent || self.acknowledge.is_some() || !self.mentions.is_empty()
    }

    /// Whether a message may say this.
    pub fn check(&self) -> Result<(), Error> {
        if self.text.len() > MAX_TEXT_BYTES {
            return Err(Error::MessageTooLong(self.text.len()));
        }
        let asks_nobody =
            self.acknowledge == Some(Addressees::Mentioned) && self.mentions.is_empty();
        if asks_nobody || self.mentions.len() > MAX_MENTIONS {
            return Err(Error::BadMentions);
        }
        self.position.is_none_or(Position::is_on_earth).then_some(()).ok_or(Error::BadPosition)
    }
}

/// A place on Earth, in ten-millionths of a degree.
#[derive(Clone, Debug, PartialEq, Copy, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Position {
    /// North is positive.
    pub lat_e7: i32,
    /// East is positive.
    pub lon_e7: i32,
}

impl Position {
    /// Whether its latitude and longitude are in range.
    pub fn is_on_earth(self) -> bool {
        self.lat_e7.unsigned_abs() <= 900_000_000 && self.lon_e7.unsigned_abs() <= 1_800_000_000
    }
}

/// One entry of a node's event log. It is on disk before any client sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Event {
    /// Rises, with gaps. Reading after it resumes the log; 0 is before the first event.
    pub cursor: u64,
    /// The group that it happened in.
    pub group: GroupId,
    /// What happened.
    pub what: Happening,
    /// When, by this node's wall clock, in seconds since 1970. None if that was not recorded.
    #[serde(default)]
    pub at_unix_s: Option<u64>,
}

/// The kinds of event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Happening {
    /// Another member's message is shown. These events, in order, are the inbox.
    Shown(Message),
    /// A message is offered out of turn, because an earlier one from its sender is missing. If that
    /// one comes, both are then shown in order, this one under the same ID. The sender may be this
    /// node, when it gets its messages back after losing its disk.
    Ahead(Message),
    /// A message has come after later ones from its sender were shown, so it has no place in the
    /// inbox. That takes a sender whose disk was put back to a backup, or later ones that expired first.
    Late(Message),
    /// This person signed a message that can't be opened, which no honest node does.
    Unreadable(PersonId),
    /// This node accepted a message of its own, or got one back after losing its disk.
    Accepted(Message),
    /// One of this node's messages changed state.
    Delivery(Delivery),
    /// A reader has acknowledged one of this node's messages, or this node's user someone else's.
    Acknowledged(Acknowledgement),
    /// An update that this node started changed state.
    Update(UpdateReport),
    /// This node entered an epoch.
    Epoch(EpochEntry),
    /// This node's ledger changed someone's seat.
    Seat(SeatChange),
    /// Someone is still a member though another had removed them, and had lost their own seat.
    RemovalFell(FallenRemoval),
    /// This node's own place in the group changed.
    Standing(Standing),
    /// The group has this name now.
    Named(String),
    /// The group keeps the messages that are written from now on for this long.
    Keeping(Keeping),
    /// Messages have been erased from this disk, and their events from the log. A client that keeps
    /// copies should erase those of this epoch.
    Expired(Expired),
    /// Someone has been caught telling members different things. There is one for each culprit.
    Twins(Twins),
    /// The ledger has recorded that a device is lost. A seat that it had ends by the next event.
    Lost(Report),
    /// A member has confirmed that a new device is a lost one's replacement. It gets the history.
    Replaced(Succession),
    /// Someone whom a lost device had put out has taken back their seat, on an officer's warrant.
    Reinstated(Report),
    /// The group's admins have changed, or someone's claim to be one has been made or answered.
    Authority(Authority),
    /// The group has been erased from this disk, and its earlier events from the log.
    Deleted,
    /// A message goes by other clocks than it was given with.
    Dated(Dated),
    /// A message that was given with `after_removal` is without it now, since word of its sender's
    /// join has come. Its first event stays as it was.
    Cleared(Message),
    /// This member has turned out to be with the other side of a schism: see [`Group::parted`].
    Parted(PersonId),
    /// A removal has come that its person's later invitation had not seen, so they are one of
    /// [`Group::questions`]. Only one that release 0.1.0 signed can miss: a later one keeps them out.
    RemovalMissed(FallenRemoval),
    /// This member gave the group the name of the `Named` event just before.
    NamedBy(PersonId),
    /// This message is no longer among [`Group::unsent`]: the user has discarded it, or sent it anew.
    Discarded(MessageId),
    /// [`Group::doubted`] or [`Group::other_side`] has changed. Or no member is left, and this node may let
    /// in the [`Group::waiting_list`], which has itself.
    Asked,
    /// A message that was given without `after_removal` has it now, since word of its sender's removal has come.
    /// What it had changed is as it was before. Its first event stays as it was.
    Marked(Message),
    /// The ledger names other pins as the [`Brief`], as it does where there are admins.
    Briefed,
}

impl Happening {
    /// The message that it brings, or gives again with or without the mark.
    pub fn latest_message(&self) -> Option<&Message> {
        if let Happening::Cleared(it) | Happening::Marked(it) = self {
            Some(it)
        } else {
            self.message()
        }
    }

    /// The message that it brings, in its turn or not.
    pub fn message(&self) -> Option<&Message> {
        match self {
            Happening::Shown(message)
            | Happening::Ahead(message)
            | Happening::Late(message)
            | Happening::Accepted(message) => Some(message),
            _ => None,
        }
    }
}

/// The clocks that readers are shown a message with. They are above those of its sender's earlier
/// messages, which a lost disk had lacked when it accepted this one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Dated {
    /// The message.
    pub id: MessageId,
    /// As in [`Message`].
    pub clock: u64,
    /// Likewise.
    pub steady_unix_s: u64,
}

/// What held before a lost device's choice. No node puts that back unasked, since it would erase messages or give someone a right.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Changed {
    /// That device.
    pub by: PersonId,
    /// The shorter time for which messages were kept, if that is asked about.
    pub keep_s: Option<u32>,
    /// Who were admins, if that is. With nobody, the group was open.
    pub admins: Option<Vec<PersonId>>,
}

/// For how long a group keeps its messages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Keeping {
    /// In seconds. None is for good.
    pub keep_s: Option<u32>,
    /// Who chose that, if this node's ledger says.
    pub by: Option<PersonId>,
}

/// The messages of one epoch, whose time is up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Expired {
    /// The epoch. Its key is erased too.
    pub epoch: EpochId,
    /// How many there were.
    pub messages: u64,
    /// How many of them were this node's own, and never found their holders. Nobody may have read them.
    pub unsaved: u32,
    /// The lowest of their logical clocks,
    pub first_clock: u64,
    /// and the highest.
    pub last_clock: u64,
}

/// Two different messages that one sender signed under one number, which no honest node does.
/// Each member was shown only the one that reached it first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Twins {
    /// Who signed both.
    pub sender: PersonId,
    /// What they say. One that can't be opened was shown as nothing, and is left out. So are
    /// both if either is to expire.
    pub contents: Vec<Content>,
}

/// A message, as a reader sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Message {
    /// The same at every node.
    pub id: MessageId,
    /// Who signed it.
    pub sender: PersonId,
    /// The epoch that it was sealed under. A message that was only just accepted has none yet.
    pub epoch: Option<EpochId>,
    /// What it says.
    pub content: Content,
    /// A logical clock: higher than that of every message which its sender had been shown.
    pub clock: u64,
    /// The sender's wall clock in seconds since 1970, which may be wrong. Never sort by it.
    pub sent_at_unix_s: u64,
    /// The same, but never lower than in an earlier message that this one follows. This and then
    /// `clock` put one sender's messages in send order, even if it has lost its disk between them.
    pub steady_unix_s: u64,
    /// Its sender has no seat, and no member vouches that this message came before that. A thief may
    /// have written it, so set it apart.
    pub after_removal: bool,
    /// How many of those who were members when it was shown can never read it, since its epoch does
    /// not list them. Its sender had not heard of them, or chose to write behind their backs.
    pub left_out: u16,
    /// What it carries beside its content. It is left out if there is nothing. While the message
    /// has `after_removal`, a client must act on none of it unasked.
    #[serde(default, skip_serializing_if = "Vec::is_empty", with = "extension::unstored")]
    #[cfg_attr(feature = "schema", schema(no_recursion))]
    // `Draft` brings those schemas, once.
    pub extensions: Vec<Extension>,
}

/// How far one of this node's messages has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Delivery {
    /// The message.
    pub id: MessageId,
    /// Its state.
    pub state: DeliveryState,
    /// The epoch that it was sealed under, once it has been.
    pub epoch: Option<EpochId>,
    /// Other members who have said that it is synced on their disks.
    pub holders: Vec<PersonId>,
}

/// A person's word that they have read a message which asked for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Acknowledgement {
    /// The message.
    pub id: MessageId,
    /// The person.
    pub by: PersonId,
}

/// Someone who has acknowledged a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Acknowledger {
    /// The person.
    pub person: PersonId,
    /// When this node heard of it, by its wall clock, if that was recorded.
    pub at_unix_s: Option<u64>,
}

/// Where one of this node's messages has got to. Each other member is in one of the first three.
#[derive(Clone, Debug, PartialEq, Default, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct RollCall {
    /// Those whose nodes have signed that they have it, and that have its file.
    pub reached: Vec<PersonId>,
    /// Those whom it had reached, and who have deleted it with the group and come back. They can't see it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub deleted: Vec<PersonId>,
    /// Those who have not signed so: they lack it, can't be heard, or have yet to be asked.
    pub missing: Vec<PersonId>,
    /// Those of the missing who have the message, and are not known to have its file.
    #[serde(default)]
    pub without_file: Vec<PersonId>,
    /// Those who can never read it, because they were not members where and when it was sealed.
    pub left_out: Vec<PersonId>,
    /// Those who have acknowledged it.
    pub acknowledged: Vec<PersonId>,
    /// Those whom it asks, and whose latest answer is that they can't.
    #[serde(default)]
    pub unable: Vec<PersonId>,
    /// Those whom it asks, and who have not been heard to answer. Anyone whom it names, or who has answered,
    /// stays in one of these three when they are no member any more, unless they have been replaced.
    pub awaited: Vec<PersonId>,
    /// The rest of those whom it asks: they are no members any more, and had not answered.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gone: Vec<PersonId>,
    /// Those of the last two whose acknowledgement arrived only after its device's loss, or its removal for cause.
    /// It may be the owner's or a thief's, so ask them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubted: Vec<PersonId>,
}

/// The states of a message at its sender.
#[derive(Clone, Debug, PartialEq, Copy, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum DeliveryState {
    /// On this disk, and held back by the send gate.
    Waiting(WaitReason),
    /// Sealed and on its way. In a group of one or two it stays here: see `holders`.
    Sent,
    /// Synced here and at two other members.
    Saved,
    /// It will never be sent, because this node or its partner in a private conversation lost their seat while it
    /// waited, or it was found in a backup.
    /// See [`Group::unsent`]. If it turns out to have been sent since that backup, it becomes `Sent`.
    Unsent,
}

/// What people who had been removed here, without cause, have done to the group meanwhile. They may have
/// been on the other side of a split, and not have known.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct OtherSide {
    /// Names the question, so that an answer is to what the user saw.
    pub id: UpdateId,
    /// Whose device has brought it.
    pub from: PersonId,
    /// Those people. To say no removes them for cause.
    pub authors: Vec<PersonId>,
    /// Whom a yes would add. Nothing is written to them until they have been let in as well.
    pub adds: Vec<PersonId>,
    /// Whom it would put out or keep out, of whom this node may be one.
    pub removes: Vec<PersonId>,
    /// For how many seconds they would have messages kept, if that is shorter than now.
    pub keep_s: Option<u32>,
    /// The names of all of these, of whom the group may know nothing else.
    pub names: std::collections::BTreeMap<PersonId, String>,
}

/// Why the send gate is shut.
#[derive(Clone, Debug, PartialEq, Copy, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum WaitReason {
    /// This node has just started, and its disk may be old: it must hear another member first.
    Listening,
    /// This node has no keys for the group yet.
    Joining,
    /// The epoch still lists someone who has been removed, or lacks someone just added from here.
    /// Or it is too old, or has another time than the group keeps its messages for.
    Rekeying,
    /// The user must repeat or withdraw a removal: see [`Group::questions`]. Or they must
    /// answer about [`Group::doubted`].
    Question,
}

/// What an update asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum UpdateKind {
    /// Give this person a seat.
    Join(PersonId),
    /// End this person's seat. A leave names oneself.
    Remove(PersonId),
    /// Replace this node's key.
    Refresh,
}

/// The latest word on an update. A late arrival can change it, and then there is another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct UpdateReport {
    /// The update.
    pub id: UpdateId,
    /// What it asks for.
    pub kind: UpdateKind,
    /// Its state.
    pub state: UpdateState,
    /// This node's epoch when the state changed.
    pub epoch: Option<EpochId>,
    /// Whether another member is known to hold it. Until then a removal is not settled.
    pub settled: bool,
}

/// The states of an update at its starter.
#[derive(Clone, Debug, PartialEq, Copy, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum UpdateState {
    /// This node's epoch does not carry it out: not yet, or its commit lost and it is being
    /// proposed again.
    Pending,
    /// This node's epoch carries it out. For a join: or a removal has since ended the seat, which
    /// may be before any epoch listed it.
    Applied,
    /// It will not be carried out.
    Refused(Refusal),
}

/// The only reasons for refusing an update.
#[derive(Clone, Debug, PartialEq, Copy, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    /// Its starter was removed by someone who had not seen it, or is no longer seated.
    StarterLostSeat,
    /// Concurrent joins filled the group first.
    GroupFull,
    /// The person was already in, or already out.
    AlreadyDone,
    /// The group had chosen, before anyone else heard of it, that only admins add and remove.
    NotAnAdmin,
    /// Its guest had been removed for cause, and its starter had not heard of that.
    RemovedForCause,
    /// While it waited, its own starter asked for the opposite, and that holds.
    Superseded,
}

/// A node's entry into an epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct EpochEntry {
    /// The epoch.
    pub id: EpochId,
    /// The epoch that it was committed on; none for a root.
    pub parent: Option<EpochHash>,
    /// Who committed it.
    pub author: PersonId,
    /// Computed from the read key that this node holds.
    pub key_fingerprint: KeyFingerprint,
    /// The serial that the epoch lists for this node's leaf. Only a refresh changes it.
    pub leaf_serial: u64,
    /// How this node got in.
    pub via: Via,
    /// Whom the roster lists that the one in this group's previous such event did not.
    pub added: Vec<PersonId>,
    /// Whom that roster listed and this one does not.
    pub removed: Vec<PersonId>,
}

/// The ways into an epoch.
#[derive(Clone, Debug, PartialEq, Copy, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Via {
    /// This node made the commit.
    Committed,
    /// It moved there from another epoch, in one step however far that was.
    Followed,
    /// It was in none: it is new, has been invited again, or has lost its disk.
    Joined,
}

/// A change to a seat in this node's ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct SeatChange {
    /// Whose seat.
    pub person: PersonId,
    /// Counts the person's seats in this group from 0.
    pub generation: u32,
    /// What became of it.
    pub state: SeatState,
    /// Who invited or removed them. It is all zeros for a removal that this node knows only from a summary.
    pub by: PersonId,
    /// Whether the seat stands again because its removal did not count. Nobody has added them anew.
    pub is_undone: bool,
    /// Whether the group has admins and `by` is none. It counts because another member took it
    /// before hearing of them, or says so.
    pub is_without_admin: bool,
}

/// An officer's word about someone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Report {
    /// Whom it is about.
    pub person: PersonId,
    /// The officer's name, or nothing if the organisation's own key has spoken.
    pub officer: String,
}

/// One device in the place of another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Succession {
    /// The lost key.
    pub old: PersonId,
    /// The new one.
    pub new: PersonId,
    /// The name of the officer who says so, or nothing if the organisation's own key does.
    pub officer: String,
    /// The member who confirmed it, or is asked to.
    pub by: PersonId,
}

/// A removal that did not count. One of the two people may be a thief, so someone should find out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct FallenRemoval {
    /// Whom it would have removed.
    pub person: PersonId,
    /// Who made it.
    pub by: PersonId,
}

/// This node's place in a group.
#[derive(Clone, Debug, PartialEq, Copy, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It has a seat, and no keys yet.
    Joining,
    /// It has a seat and is in an epoch.
    Member,
    /// It has no seat. It can still read what was sent while it had one.
    Out,
    /// It is a member, and so believe others who have no seat here and give it none: two groups.
    Schism,
    /// Someone who is no admin invited it, and the group has not taken that. It reads nothing new
    /// until an admin adds it.
    Refused,
    /// The group seems to have gone on, and nobody in reach has the updates that it has missed. It
    /// reads nothing new until someone who has comes in reach, or it is invited again.
    Stranded,
}

/// A group, as this node sees it now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Group {
    /// Its ID.
    pub id: GroupId,
    /// Its name.
    pub name: String,
    /// Whether it waits to be accepted, because its inviter is neither verified nor in any of the
    /// user's groups. Anyone can make one under any name, so show none of its messages and raise no alarm.
    pub is_request: bool,
    /// This node's place in it.
    pub standing: Standing,
    /// The epoch that this node is in, or was last in.
    pub epoch: Option<Epoch>,
    /// Everyone whose seat stands.
    pub members: Vec<Member>,
    /// Those who had a seat and have none now. Of those who left long ago, only the last few dozen.
    pub former: Vec<Member>,
    /// For how many seconds a message that is sent now is kept, if not for good.
    pub keep_s: Option<u32>,
    /// Who adds and removes.
    pub authority: Authority,
    /// Whether its admins' devices are all lost. Nobody is added until it has an admin again, or is opened.
    #[serde(default)]
    pub admins_lost: bool,
    /// Why a message sent now would wait.
    pub waiting: Option<WaitReason>,
    /// Those whose answer messages have long waited for. They wait until each has answered, or the user
    /// has passed them over. Unless the node is in doubt, that is a jam, and it ends by itself.
    pub unheard: Vec<PersonId>,
    /// How many more they wait for, at least. Only the first 12 colleagues from other groups are listed, and
    /// `DELETE …/unheard` passes over the rest too.
    #[serde(default)]
    pub more_unheard: usize,
    /// The names of those among `unheard` who are colleagues from other groups, and not listed in this one.
    #[serde(default, skip_serializing_if = "std::collections::BTreeMap::is_empty")]
    pub unheard_names: std::collections::BTreeMap<PersonId, String>,
    /// Whether an answer of the user's to an order is held back for the reason in `waiting`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub answer_waits: bool,
    /// Whether this node has lost part of its memory of the group, by a wipe or a restore, and has yet
    /// to hear every member and recent former member. Any of them may be the only one who knows of a
    /// removal. If that one is passed over, the removed person can read what is sent. It is also true
    /// of a joiner who can't rule that out, because a summary hides how they got an earlier seat.
    pub is_in_doubt: bool,
    /// Whether no member has answered since this node started, and all have been tried. Its messages wait
    /// for the first, since it can't tell that its disk is no old image. All may be passed over.
    pub is_alone: bool,
    /// The user's messages that are `unsent`, oldest first, until they send each anew or discard it.
    #[serde(default)]
    pub unsent: Vec<MessageId>,
    /// How many messages this node knows that it has yet to fetch.
    pub to_go: u64,
    /// People whose removal this node had applied, and who are still in the group: it fell, or a
    /// later invitation had not seen it. Its messages wait until each removal arrives, or is repeated or withdrawn.
    /// It also has the `suspects`, and those whom a member's message shows to be out, if that removal does not come.
    /// And those of whose removal it has only been told, with their new guests: any one member's answer about those serves all.
    pub questions: Vec<PersonId>,
    /// Those whom a lost device let in, and whom no witness with a steady clock has shown to have come
    /// before the loss. Each is a question, though nobody has removed them.
    #[serde(default)]
    pub suspects: Vec<PersonId>,
    /// Those who wait for a tap, because their inviter was removed by someone who had not seen the
    /// invitation. They are out, or else `doubted`. One tap lets them all in. It has nobody who had been
    /// removed, and for a user who may not add, only the `doubted`.
    #[serde(default)]
    pub waiting_list: Vec<PersonId>,
    /// Those who wait likewise, and whom the user should look at one by one: they had been removed, or
    /// claim a lost device's place, or are `doubted` and came through someone who can't be trusted.
    /// Or the user's own invitation of them has come to nothing, and is pending. Or they were among the `questions`,
    /// since the `other_side` has removed them, and are held so that talk goes on.
    #[serde(default)]
    pub waiting_singly: Vec<PersonId>,
    /// Those of `waiting_singly` who wait for another reason: they were put out as guests of a lost device's
    /// thief, and by another clock or member's word came before the loss.
    #[serde(default)]
    pub lost_devices_guests: Vec<PersonId>,
    /// Those of the two lists who are members. This node's messages wait until its own user has let each
    /// in, or they are removed.
    #[serde(default)]
    pub doubted: Vec<PersonId>,
    /// Changes to the members that only a user's word can let in. Those whom they remove may be among the `questions`.
    #[serde(default)]
    pub other_side: Option<OtherSide>,
    /// How many read keys this node holds that its epoch has beaten, and that no message needs.
    pub old_states: usize,
    /// What this node lacks room for.
    pub shortage: Option<Shortage>,
    /// Those who have lately sent more than this node takes from one person.
    pub flooding: Vec<PersonId>,
    /// The members who have ever signed [`Twins`] here. Others may have been shown other texts of
    /// theirs than this node was, so they should be removed.
    pub two_faced: Vec<PersonId>,
    /// The members who have been found to be with the other side of a schism. They take no part in
    /// this side's epochs, and are still written to. Only a user removes them.
    pub parted: Vec<PersonId>,
    /// Its founder's organisation, whose officers have a say in it.
    pub organisation: Option<PersonId>,
    /// Those whom a lost device put out after it was lost, as far as this node can tell.
    pub wronged: Vec<PersonId>,
    /// Whether this node can bring them back: as a member, as an officer, or on a warrant.
    pub may_bring_back: bool,
    /// What a lost device has changed, if this user is asked whether that was its owner's doing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub changed_by_lost: Option<Changed>,
    /// The replacements that this node can confirm. Check with the person first: it opens the history.
    pub replacements: Vec<Succession>,
    /// Those that its user has declined, and can have offered again.
    #[serde(default)]
    pub declined_replacements: Vec<Succession>,
}

/// What this node's organisation says of someone, besides their name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Verified {
    /// What they do. It may be empty.
    pub role: String,
    /// Whether they may sign for the organisation.
    pub is_officer: bool,
}

impl Verified {
    /// Whether it is a device that nobody reads, and which no order asks.
    pub fn is_box(&self) -> bool {
        self.role.trim().eq_ignore_ascii_case("box")
    }
}

/// The organisation that a node belongs to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Organisation {
    /// Its key.
    pub id: PersonId,
    /// Its name.
    pub name: String,
    /// What it says of this node's person, unless this device or the officer who enrolled it is lost.
    pub verified: Option<Verified>,
    /// Whether this device has been reported lost, so that nobody of the organisation talks to it.
    pub is_lost: bool,
    /// The revocations in force.
    pub lost: Vec<LostDevice>,
}

/// A device whose key is revoked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct LostDevice {
    /// Its key.
    pub person: PersonId,
    /// Whose it was, if this node knows.
    pub name: Option<String>,
    /// What they do, if this node knows.
    #[serde(default)]
    pub role: String,
    /// The officer's name, or nothing if the organisation's own key revoked it.
    pub reported_by: String,
    /// When it was lost, by that officer's clock.
    pub lost_at_unix_s: u64,
    /// The keys that officers have named in its place.
    pub replacements: Vec<PersonId>,
    /// Those whom officers have allowed to take back the seats that it ended.
    pub deputies: Vec<PersonId>,
}

/// One revocation, of which a key may have several.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct SignedRevocation {
    /// The key that it revokes.
    pub person: PersonId,
    /// Whose that was, if this node knows.
    pub name: Option<String>,
    /// The officer, or the organisation's own key.
    pub signer: PersonId,
    /// The officer's name, or nothing for that key.
    pub reported_by: String,
    /// When it was signed, by the signer's clock, which a thief can set.
    pub signed_at_unix_s: u64,
    /// How many seconds before that the device was lost.
    pub age_s: u64,
    /// Whether a ruling has taken it back.
    pub is_taken_back: bool,
    /// The notice itself, for a ruling to uphold.
    pub notice: String,
}

/// Someone in this node's kit, whom it has enrolled, or who replaces a lost device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Colleague {
    /// Their ID.
    pub id: PersonId,
    /// The name that this node has enrolled them by, that of the device which they replace, or else
    /// the one on their card.
    pub name: String,
    /// What they do, if that says.
    pub role: String,
    /// The lost device in whose place an officer has named them.
    pub replaces: Option<PersonId>,
}

/// What a node can run out of. Keys and removals go on regardless.
///
/// Requests run out first, and so do other groups until the user has done anything in them.
#[derive(Clone, Debug, PartialEq, Copy, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Shortage {
    /// No message is sent, shown or acknowledged until space is freed. Then the rest are fetched.
    Disk,
    /// Nobody can be added, and the name can't be changed. The cure is to remove whoever filled it.
    Ledger,
    /// Requests have had their share of the disk. This one's messages are fetched once it is accepted.
    Requests,
}

/// An epoch in full.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Epoch {
    /// Its ID and hash.
    pub id: EpochId,
    /// Computed from the read key that this node holds.
    pub key_fingerprint: KeyFingerprint,
    /// Who can read what is sealed under it, in order of ID.
    pub roster: Vec<PersonId>,
}

/// A person in a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Member {
    /// Their ID.
    pub id: PersonId,
    /// The name that this node's organisation has for them, or else the one on their card.
    pub name: String,
    /// What else it says, if it vouches for them.
    pub verified: Option<Verified>,
    /// Whether their device has been reported lost.
    pub is_lost: bool,
    /// The lost key that theirs replaces.
    pub replaces: Option<PersonId>,
    /// The state of their latest seat.
    pub seat: SeatState,
    /// Whether they have left or been removed. That is also so of an `overturned` seat whose invitation
    /// had not seen the removal.
    #[serde(default)]
    pub is_removed: bool,
    /// Counts their seats in this group from 0.
    pub generation: u32,
    /// Who invited them. A founder names themselves, and so does whoever took back a seat on a warrant.
    pub added_by: PersonId,
    /// When a datagram or a new message last came from them, if one has since this node started.
    pub last_heard_ms_ago: Option<u64>,
    /// Whether they answer this node, or a member who said so. In a large group most are never
    /// tried: they count if they have written, or if most of those who were tried answer.
    pub in_reach: bool,
}

/// Someone who has had several names in a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Renamed {
    /// Their ID.
    pub person: PersonId,
    /// Oldest first. A message was written under the last whose time is not after its `steady_unix_s`,
    /// or else under the first.
    pub names: Vec<NameSince>,
}

/// One of someone's names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct NameSince {
    /// The name.
    pub name: String,
    /// When they took it, by their own clock.
    pub since_unix_s: u64,
}

/// An epoch that this node has heard of lately: one vertex of the epoch tree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct TreeEpoch {
    /// Its ID and hash.
    pub id: EpochId,
    /// The epoch that it was committed on; none for a root.
    pub parent: Option<EpochHash>,
    /// Who committed it.
    pub author: PersonId,
    /// Whether it is this node's epoch or an ancestor of it.
    pub on_my_branch: bool,
}

/// What a contact card says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Contact {
    /// The person.
    pub id: PersonId,
    /// What they call themselves.
    pub name: String,
    /// Where they were when they made the card.
    #[cfg_attr(feature = "schema", schema(value_type = Vec<String>))]
    pub addresses: Vec<SocketAddr>,
}

/// How others find this node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Whereabouts {
    /// The addresses on its card, likeliest first.
    #[cfg_attr(feature = "schema", schema(value_type = Vec<String>))]
    pub addresses: Vec<SocketAddr>,
    /// Where peers see its calls come from, if that is none of those. It is then behind NAT.
    #[cfg_attr(feature = "schema", schema(value_type = Option<String>))]
    pub seen_at: Option<SocketAddr>,
    /// The nodes through which its card says that it can be reached.
    pub relays: Vec<PersonId>,
    /// The nodes that it calls because it was given their cards.
    pub contacts: Vec<PersonId>,
    /// The site that a technician has named.
    pub site: Option<String>,
    /// The addresses that it reaches without a router.
    #[cfg_attr(feature = "schema", schema(value_type = Vec<String>))]
    #[serde(default)]
    pub subnets: Vec<ipnet::IpNet>,
}

/// Faults that only a person can mend. They are about this device, and the members of its groups.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Warnings {
    /// Those who don't answer, and seem to run another version. Messages wait until one side upgrades.
    pub other_versions: Vec<OtherVersion>,
    /// How far this device's clock is ahead of most members', if that is over five minutes either way.
    pub clock_ahead_s: Option<i64>,
    /// Otherwise, those whose own is that far from this device's.
    pub wrong_clocks: Vec<WrongClock>,
    /// Whether this identity is running on another device too.
    pub is_on_two_devices: bool,
    /// The members whose identity is.
    pub on_two_devices: Vec<Named>,
    /// The groups that are stopped on this device, by a fault in Tidewater. Nothing of them is erased.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stopped_groups: Vec<GroupId>,
    /// Whether invitations wait, because so many groups here have never been opened or accepted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_too_many_groups: bool,
}

/// A person, with their name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Named {
    /// Their ID.
    pub id: PersonId,
    /// Their name.
    pub name: String,
}

/// A member whose program speaks another version of the wire format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct OtherVersion {
    /// The member.
    pub who: Named,
    /// That version, as `tidewater --version` gives it.
    pub wire_version: u8,
    /// Whether it is this device that has to be upgraded.
    pub is_newer: bool,
}

/// A member whose clock is wrong.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct WrongClock {
    /// The member.
    pub who: Named,
    /// How far it is ahead of this device's. Below zero it is behind.
    pub ahead_s: i64,
}

impl From<CredentialError> for Error {
    fn from(error: CredentialError) -> Error {
        match error {
            CredentialError::BadCard => Error::BadCard,
            CredentialError::BadCertificate => Error::BadCertificate,
            CredentialError::BadName => Error::BadName,
            CredentialError::BadNotice => Error::BadNotice,
            CredentialError::BadOrder => Error::BadOrder,
            CredentialError::NotAnOfficer => Error::NotAnOfficer,
            CredentialError::OtherOrganisation => Error::OtherOrganisation,
        }
    }
}
