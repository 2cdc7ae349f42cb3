//! What travels over a link. `docs/protocol.md` says what each frame obliges its receiver to do.

use std::{fmt, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    codec::Bytes,
    epochs::{
        header::{Epoch, EpochTag, Header, Proof},
        roster::{RosterCode, RosterHash},
    },
    identity::{Profile, Signed, Statement},
    ids::{GroupId, PersonId, Run, UpdateId},
    ledger::{LedgerDigest, Offer, update::SignedUpdate},
    messages::{
        brief::{Brief, Label},
        sealed::{Receipt, Sealed},
        tally::{Held, Spot, Tally},
    },
    mls::{
        ReadKey,
        shares::{self, PathSecret},
    },
    ranges::Ranges,
    tuning,
};

/// The first four bytes of a person's or a group's ID.
pub type Short = [u8; 4];

/// One frame.
#[derive(Clone, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "it lives only until it is encoded or handled")]
pub enum Frame {
    /// News, on its way to everyone.
    Push(Short, Push),
    /// A push that is handed back, because the receiver knows no such group.
    Bounce(Short, Push),
    /// Between two members.
    Talk(GroupId, Talk),
    /// The short form of a [plain](Push::plain) push of a message.
    Brief(Short, Brief),
    /// "I can't restore that. Push it in full."
    Puzzled(Short, Label),
}

impl Frame {
    /// A push in its shortest form.
    pub fn push(group: Short, push: Push) -> Frame {
        let brief = match &push {
            Push {
                duty: Duty::None,
                scope: Scope::Whole,
                wants_receipt: false,
                key: None,
                item,
            } => {
                if let Item::Message(sealed) = &**item {
                    Brief::of(sealed)
                } else {
                    None
                }
            }
            _ => None,
        };
        brief.map_or(Frame::Push(group, push), |brief| Frame::Brief(group, brief))
    }
}

/// An item, and what its receiver is to do for others.
#[derive(Clone, Serialize, Deserialize)]
pub struct Push {
    /// Whom to pass it on to.
    pub duty: Duty,
    /// How far it is to go.
    pub scope: Scope,
    /// Whether the message's sender would like a receipt from this receiver.
    pub wants_receipt: bool,
    /// The read key of the item's epoch, when the receiver may not have it yet.
    pub key: Option<ReadKey>,
    /// The news.
    pub item: Arc<Item>,
}

impl Push {
    /// One that asks nothing of its receiver.
    pub fn plain(item: Item) -> Push {
        let item = Arc::new(item);
        Push { duty: Duty::None, scope: Scope::Whole, wants_receipt: false, key: None, item }
    }
}

/// How far a push is to go. A *site* is members who are near each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// To everyone in the duty.
    Whole,
    /// Only to those in the receiver's site. The other sites have it from a crossing.
    Site,
    /// To everyone in the duty, and so to other sites.
    Crossing,
    /// The same, and it has just come from another site: the receiver spreads it in its own.
    Crossed,
}

/// The part of an item's audience that a receiver answers for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    /// Only itself.
    None,
    /// Its own row, where rows are told apart by this many leading bits of an ID.
    Row(u8),
    /// All rows.
    Everyone,
    /// These members.
    These {
        /// Those whom the sender knows a way to.
        reachable: Vec<Short>,
        /// The others. It would like to know if the receiver reaches them.
        lost: Vec<Short>,
        /// How many more members the item may pass through.
        hops: u8,
    },
}

/// News.
#[derive(Clone, Serialize, Deserialize)]
pub enum Item {
    /// A message.
    Message(Sealed),
    /// An update, with the key packages of those whom it invites.
    Update(SignedUpdate, Vec<Bytes>),
    /// A new epoch. It travels ahead of its bodies, so that a loser's never have to.
    Notice(Signed<Header>, RosterCode),
    /// An epoch's MLS commit, a share of that, or its Welcome.
    Body(EpochTag, BodyKind, Bytes),
    /// A member's request for a new leaf, for one committer or for whoever is first.
    Ticket(Bytes, Option<PersonId>),
    /// A sender's request for a receipt.
    Query(PersonId, Run),
    /// A receipt.
    Receipt(Signed<Receipt>),
    /// Part of a large item.
    Piece(Piece),
    /// A datagram of a link, from one member to another who is out of its direct reach.
    Tunnel(Short, Short, Bytes),
    /// A member of a large group is about to commit a refresh.
    Intent(Short),
    /// A member asks who reaches these others.
    Call(Short, Vec<Short>),
}

/// What it takes to enter an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BodyKind {
    /// For those who keep their leaves.
    Commit,
    /// For those who get new ones.
    Welcome,
    /// What this section of the first needs besides, if the commit is split: a signed [`Share`].
    Share(u8),
}

impl BodyKind {
    /// The bodies that a member of an epoch needs to enter it.
    pub fn needed(epoch: &Epoch, person: PersonId) -> impl Iterator<Item = BodyKind> + use<> {
        let (first, section) = match epoch.welcomes(person) {
            true => (BodyKind::Welcome, None),
            false => (BodyKind::Commit, shares::section(person, epoch.roster.len())),
        };
        [first].into_iter().chain(section.map(BodyKind::Share))
    }

    /// Those who need this body, in order of ID.
    pub fn entrants(self, epoch: &Epoch) -> impl Iterator<Item = PersonId> {
        epoch.members(self == BodyKind::Welcome).filter(move |&person| match self {
            BodyKind::Share(section) => {
                shares::section(person, epoch.roster.len()) == Some(section)
            }
            _ => true,
        })
    }
}

/// The path secrets of a split commit that one section of the roster can open.
#[derive(Clone, Serialize, Deserialize)]
pub struct Share {
    /// The commit's author.
    pub author: PersonId,
    /// The epoch that it begins.
    pub epoch: EpochTag,
    /// The section.
    pub section: u8,
    /// The secrets.
    pub secrets: Vec<PathSecret>,
}

impl Statement for Share {
    const PURPOSE: &'static str = "share";

    fn signer(&self) -> PersonId {
        self.author
    }
}

/// Whom an item is for. Each member works out the list for itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Audience {
    /// The group's members.
    Members,
    /// An epoch's roster.
    Readers(EpochTag),
    /// Those in an epoch's roster who come in by this body.
    Entrants(EpochTag, BodyKind),
}

impl Item {
    /// Whom it is for.
    pub fn audience(&self) -> Audience {
        match self {
            Item::Message(sealed) => Audience::Readers(sealed.envelope.epoch),
            Item::Body(epoch, kind, _) => Audience::Entrants(*epoch, *kind),
            Item::Piece(piece) => piece.audience,
            _ => Audience::Members,
        }
    }
}

/// Part of an encoded [`Item`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Piece {
    /// Whom the whole is for.
    pub audience: Audience,
    /// The hash of the whole.
    pub whole: [u8; 12],
    /// Which part this is,
    pub index: u16,
    /// and how many it takes. Those past that are Reed-Solomon spares.
    pub count: u16,
    /// The part.
    pub bytes: Bytes,
}

/// Requests and answers between two members.
#[derive(Clone, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "it lives only until it is encoded or handled")]
pub enum Talk {
    /// "This is where I am."
    Hello(Hello),
    /// "I reach these members."
    Reaches(Vec<Reached>),
    /// "Ask someone else, or later."
    Busy(Topic),
    /// "Send the updates beyond these landmarks. This is my head."
    AskLedger(Vec<UpdateId>, Option<EpochTag>),
    /// Updates, and the key packages that the asker may need.
    Ledger(Offer, Vec<Bytes>),
    /// "Prove this epoch."
    AskProof(EpochTag, Basis),
    /// An epoch's proof.
    Proof(Proof),
    /// "Send me some pieces of these bodies."
    AskPieces(AskPieces),
    /// "How do I get to your head?"
    AskWay(AskWay),
    /// The answer.
    Way(Way),
    /// "List this many of the shelves that we share, below this epoch."
    AskShelves(Option<EpochTag>, u16),
    /// The tally of all shared shelves, and a page of them.
    Shelves(Tally, Vec<(EpochTag, Tally)>),
    /// "Send what I lack on these shelves."
    AskBacklog(Vec<Want>, Basis),
    /// The answer.
    Backlog(Backlog),
    /// "My ledger does not name you, or a reader of a message. What did you drop?"
    AskFallen,
    /// Joins that the group never took, with their past.
    Fallen(Offer),
    /// The answer to a request for pieces in this lane: pieces, and whole bodies that are too small to cut.
    Pieces(u8, Vec<Item>),
    /// "I made that body and no longer have it", or of a share, "I have given it up."
    Gone(EpochTag, BodyKind),
    /// "Our numbers agree and our tallies don't. Send what else you have here." It gets a backlog.
    AskTwins(AskTwins),
    /// Members whom the sender can't reach, and whom the receiver is to stand between if it can.
    Entrust(Vec<Short>),
    /// The sender will tell the receiver of all news, and wants the same.
    Tie,
    /// "I dropped nothing, and never saw my own invitation. But this epoch lists us both."
    Listed(Signed<Profile>, Proof),
}

impl Talk {
    /// What it is about, if it makes needless all that its sender has said on that before.
    pub fn subject(&self) -> Option<(&'static str, Option<Tone>)> {
        match self {
            Talk::Hello(Hello { echo: Some(_), .. }) => Some(("echo", None)),
            Talk::Hello(hello) => Some(("hello", Some(hello.tone))),
            Talk::AskLedger(..) => Some(("ask ledger", None)),
            Talk::Ledger(..) => Some(("ledger", None)),
            Talk::AskWay(_) => Some(("ask way", None)),
            Talk::Way(_) => Some(("way", None)),
            _ => None,
        }
    }
}

/// A member whom the sender reaches.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reached {
    /// Who.
    pub person: Short,
    /// Through how many others.
    pub hops: u8,
    /// For how many seconds that may be believed. It is passed on with what is left, so that
    /// members can't keep a dead route alive between them.
    pub life_s: u8,
}

impl Reached {
    /// A member who has just answered.
    pub fn directly(person: PersonId) -> Reached {
        Reached { person: person.short(), hops: 0, life_s: tuning::ROUTE_LIFE.as_secs() as u8 }
    }
}

/// What a busy node was asked for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Topic {
    /// A ledger.
    Ledger,
    /// A way to its head.
    Way,
    /// Backlog.
    Backlog,
}

/// What an asker has that a roster can be coded against.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Basis {
    /// This roster, and a ledger that names everyone.
    Roster(RosterHash),
    /// Only such a ledger.
    Ledger,
    /// Nothing: a shorter code has failed.
    Nothing,
}

/// All that two members compare.
#[derive(Clone, Serialize, Deserialize)]
pub struct Hello {
    /// Whether it wants an answer.
    pub tone: Tone,
    /// The join that the sender speaks under, if it believes that it has a seat.
    pub seat: Option<UpdateId>,
    /// The sender's run, if it has just started, so that its ledger may be an old one.
    pub listening: Option<Run>,
    /// The `listening` of the hello that this one answers, to show that it was written since.
    pub echo: Option<Run>,
    /// Whether the receiver has a seat in the sender's ledger.
    pub you_stand: bool,
    /// That ledger's digest.
    pub ledger: LedgerDigest,
    /// The epoch that the sender is in.
    pub head: Option<EpochTag>,
    /// A better one that it is on its way to.
    pub target: Option<Target>,
    /// The messages that it holds and the receiver is owed.
    pub tally: Tally,
    /// Members whom it can't reach.
    pub seeks: Vec<Short>,
}

/// A head that a member is on its way to.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Target {
    /// The head.
    pub head: EpochTag,
    /// For how much longer the member believes in it.
    pub life_ms: u16,
}

/// A request for pieces.
#[derive(Clone, Serialize, Deserialize)]
pub struct AskPieces {
    /// Bodies, and the pieces that the asker has of each.
    pub wants: Vec<(EpochTag, BodyKind, Ranges)>,
    /// Only the pieces of this lane,
    pub lane: u8,
    /// out of so many,
    pub lanes: u8,
    /// and no more than this.
    pub most: u8,
    /// What the server lacks it is to get, by way of at most this many members, itself included.
    pub hops: u8,
}

/// Whether a hello is answered with another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tone {
    /// Always.
    Ask,
    /// If the receiver has something that the sender lacks.
    Tell,
    /// Never.
    Answer,
}

/// A request for the way to a member's head.
#[derive(Clone, Serialize, Deserialize)]
pub struct AskWay {
    /// The epochs in which the asker has a state.
    pub footholds: Vec<EpochTag>,
    /// Those whose bodies it has tried and could not open.
    pub spoiled: Vec<EpochTag>,
    /// No Welcome below this height can be for a key package that it still has.
    pub lowest_welcome: u64,
    /// Whether it knows the steps, and has looked for their bodies in vain.
    pub is_stuck: bool,
    /// For the rosters.
    pub basis: Basis,
}

/// The way to a member's head.
#[derive(Clone, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "it lives only until it is encoded or handled")]
pub enum Way {
    /// "I am no further than you."
    None(Option<EpochTag>),
    /// Open these bodies in turn, and fetch those that are left empty. The last is the head's.
    Steps(Vec<(Proof, BodyKind, Bytes)>),
    /// "These are your steps to where I am going myself."
    Onward(Vec<Proof>),
    /// "I am where you are, and was told to rejoin. Do as I did."
    Likewise {
        /// The serial of the asker's leaf in the epoch that both are in.
        serial: u64,
        /// The member to send a ticket by,
        via: PersonId,
        /// and the one that it is for.
        committer: PersonId,
    },
    /// Send a ticket.
    Rejoin {
        /// The head.
        head: Proof,
        /// The serial of the asker's leaf there.
        serial: u64,
        /// Who is first in line to commit, if they are in reach.
        committer: Option<PersonId>,
    },
}

/// What an asker has of one shelf.
#[derive(Clone, Serialize, Deserialize)]
pub struct Want {
    /// The epoch.
    pub epoch: EpochTag,
    /// Its messages. With none, the epoch's proof is wanted too.
    pub held: Vec<Held>,
}

/// What an asker has on a stretch of one shelf, by content.
#[derive(Clone, Serialize, Deserialize)]
pub struct AskTwins {
    /// The epoch.
    pub epoch: EpochTag,
    /// Where the stretch begins,
    pub from: Spot,
    /// and where the next does.
    pub until: Option<Spot>,
    /// What the prints are salted with.
    pub salt: [u8; 8],
    /// One for each message.
    pub prints: Vec<[u8; 4]>,
}

/// Messages that a member lacked.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Backlog {
    /// The proofs and keys that they need.
    pub proofs: Vec<Proof>,
    /// The messages.
    pub messages: Vec<Sealed>,
    /// How many of the wants have been met in full.
    pub finished: u16,
}

/// Says what kind of frame it is, and nothing that must stay out of a log.
impl fmt::Debug for Frame {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = match self {
            Frame::Push(_, push) => match *push.item {
                Item::Message(_) => "message",
                Item::Update(..) => "update",
                Item::Notice(..) => "notice",
                Item::Body(epoch, kind, _) => return write!(f, "body {}/{kind:?}", epoch.height),
                Item::Piece(Piece { audience: Audience::Entrants(epoch, kind), index, .. }) => {
                    return write!(f, "piece {}/{kind:?} {index}", epoch.height);
                }
                Item::Ticket(..) => "ticket",
                Item::Query(..) => "query",
                Item::Intent(_) => "intent",
                Item::Receipt(_) => "receipt",
                Item::Piece(_) => "piece",
                Item::Tunnel(..) => "tunnel",
                Item::Call(..) => "call",
            },
            Frame::Bounce(..) => "bounce",
            Frame::Brief(..) => "brief",
            Frame::Puzzled(..) => "puzzled",
            Frame::Talk(_, talk) => match talk {
                Talk::Hello(Hello { tone, seat, head, tally, .. }) => {
                    let (seated, height) = (seat.is_some(), head.map(|head| head.height));
                    return write!(f, "hello {tone:?} seated={seated} {height:?} {}", tally.count);
                }
                Talk::Reaches(_) => "reaches",
                Talk::Busy(_) => "busy",
                Talk::AskLedger(..) => "ask-ledger",
                Talk::Ledger(..) => "ledger",
                Talk::AskProof(..) => "ask-proof",
                Talk::Proof(_) => "proof",
                Talk::AskPieces(AskPieces { wants, lane, .. }) => {
                    write!(f, "ask-pieces lane={lane}")?;
                    let mut names = wants.iter().map(|(epoch, kind, _)| (epoch.height, kind));
                    return names.try_for_each(|(height, kind)| write!(f, " {height}/{kind:?}"));
                }
                Talk::Pieces(_, parts) => return write!(f, "pieces {}", parts.len()),
                Talk::Gone(..) => "gone",
                Talk::AskWay(_) => "ask-way",
                Talk::Way(Way::None(_)) => "no-way",
                Talk::Way(Way::Steps(_)) => "steps",
                Talk::Way(Way::Onward(_)) => "onward",
                Talk::Way(Way::Rejoin { .. }) => "rejoin",
                Talk::Way(Way::Likewise { .. }) => "likewise",
                Talk::AskShelves(..) => "ask-shelves",
                Talk::Shelves(..) => "shelves",
                Talk::AskBacklog(..) => "ask-backlog",
                Talk::AskTwins(_) => "ask-twins",
                Talk::Backlog(_) => "backlog",
                Talk::AskFallen => "ask-fallen",
                Talk::Fallen(_) => "fallen",
                Talk::Entrust(_) => "entrust",
                Talk::Tie => "tie",
                Talk::Listed(..) => "listed",
            },
        };
        f.write_str(kind)
    }
}
