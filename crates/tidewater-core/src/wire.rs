//! What travels over a link. `docs/protocol.md` says what each frame obliges its receiver to do.

use std::{fmt, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    codec::Bytes,
    epochs::{
        door::SealedKey,
        header::EpochTag,
        leaf::SignedLeaf,
        leaves::{LeavesDigest, Summary},
        proof::{Asker, Commit, Proof},
    },
    identity::{Profile, Signed},
    ids::{GroupId, PersonId, Run, UpdateId},
    ledger::{LedgerDigest, Offer, pages::Bookmark, update::SignedUpdate},
    messages::{
        brief::{Brief, Label},
        sealed::{Receipt, Sealed},
        tally::{Held, Spot, Tally},
    },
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
    /// With a commit: its read key, sealed to the receiver's leaf.
    pub key: Option<SealedKey>,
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
#[allow(clippy::large_enum_variant, reason = "it is held behind an `Arc`")]
pub enum Item {
    /// A message.
    Message(Sealed),
    /// An update.
    Update(SignedUpdate),
    /// A new epoch.
    Commit(Commit),
    /// A member's new leaf.
    Leaf(SignedLeaf),
    /// A sender's request for a receipt.
    Query(PersonId, Run),
    /// A receipt.
    Receipt(Signed<Receipt>),
    /// Part of a large item.
    Piece(Piece),
    /// A datagram of a link, from one member to another who is out of its direct reach.
    Tunnel(Short, Short, Bytes),
    /// A member asks who reaches these others.
    Call(Short, Vec<Short>),
}

/// Whom an item is for. Each member works out the list for itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Audience {
    /// The group's members.
    Members,
    /// An epoch's roster.
    Readers(EpochTag),
}

impl Item {
    /// Whom it is for.
    pub fn audience(&self) -> Audience {
        match self {
            Item::Message(sealed) => Audience::Readers(sealed.envelope.epoch),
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
    /// and how many it takes.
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
    /// "Send the updates beyond this bookmark."
    AskLedger(Bookmark),
    /// The answer.
    Ledger(Offer),
    /// "Prove this epoch."
    AskProof(EpochTag, Asker),
    /// The answer, which is empty if the sender has no such epoch to show.
    Proof(EpochTag, Option<Proof>),
    /// "Send the leaves that are not among these."
    AskLeaves(Summary),
    /// The answer.
    Leaves(Vec<SignedLeaf>),
    /// "List this many of the shelves that we share, below this epoch."
    AskShelves(Option<EpochTag>, u16),
    /// The tally of all shared shelves, and a page of them.
    Shelves(Tally, Vec<(EpochTag, Tally)>),
    /// "Send what I lack on these shelves."
    AskBacklog(Vec<Want>, Asker),
    /// The answer.
    Backlog(Backlog),
    /// "My ledger does not name you, or a reader of a message. What did you drop?"
    AskFallen,
    /// Joins that the group never took, with their past.
    Fallen(Offer),
    /// "Our numbers agree and our tallies don't. Send what else you have here." It gets a backlog.
    AskTwins(AskTwins),
    /// Members whom the sender can't reach, and whom the receiver is to stand between if it can.
    Entrust(Vec<Short>),
    /// The sender will tell the receiver of all news, and wants the same.
    Tie,
    /// "I dropped nothing, and never saw my own invitation. But this epoch lists us both."
    Listed(Signed<Profile>, Proof),
    /// "I am out, and have dropped these removals. Tell the group."
    Untold(Vec<SignedUpdate>),
}

impl Talk {
    /// What it is about, if it makes needless all that its sender has said on that before.
    pub fn subject(&self) -> Option<(&'static str, Option<Tone>)> {
        match self {
            Talk::Hello(Hello { echo: Some(_), .. }) => Some(("echo", None)),
            Talk::Hello(hello) => Some(("hello", Some(hello.tone))),
            Talk::AskLedger(..) => Some(("ask ledger", None)),
            Talk::Ledger(..) => Some(("ledger", None)),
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
    /// Backlog.
    Backlog,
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
    /// The digest of the leaves that it holds.
    pub leaves: LeavesDigest,
    /// The messages that it holds and the receiver is owed.
    pub tally: Tally,
    /// Members whom it can't reach.
    pub seeks: Vec<Short>,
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
                Item::Commit(_) => "commit",
                Item::Leaf(_) => "leaf",
                Item::Query(..) => "query",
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
                Talk::Proof(..) => "proof",
                Talk::AskLeaves(_) => "ask-leaves",
                Talk::Leaves(_) => "leaves",
                Talk::AskShelves(..) => "ask-shelves",
                Talk::Shelves(..) => "shelves",
                Talk::AskBacklog(..) => "ask-backlog",
                Talk::AskTwins(_) => "ask-twins",
                Talk::Backlog(_) => "backlog",
                Talk::AskFallen => "ask-fallen",
                Talk::Fallen(_) => "fallen",
                Talk::Untold(_) => "untold",
                Talk::Entrust(_) => "entrust",
                Talk::Tie => "tie",
                Talk::Listed(..) => "listed",
            },
        };
        f.write_str(kind)
    }
}
