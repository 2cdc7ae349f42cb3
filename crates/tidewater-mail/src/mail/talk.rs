//! What a carrier and its visitors say. A carrier's word can delay mail, and do nothing else.

use serde::{Deserialize, Serialize};

use super::bundle::{Cover, Label};
use crate::{
    codec::Bytes,
    identity::{CardTag, Profile, Signed},
};

/// A bundle's number in one bag. Later ones have higher numbers.
pub type Order = u64;

/// What a visitor's disk has of a carrier.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Acquaintance {
    /// Who and where it is.
    pub profile: Signed<Profile>,
    /// Whether the user has named it.
    pub is_named: bool,
}

/// One frame.
#[derive(Clone, Serialize, Deserialize)]
pub enum MailTalk {
    /// "I carry mail."
    Offer(Box<Signed<Profile>>),
    /// A request, under an ID of the visitor's choosing.
    Ask(u32, Errand),
    /// The answer to the request with this ID.
    Answer(u32, Reply),
}

impl MailTalk {
    /// A visitor's IDs are odd and even by turns, since a frame may be due before the last has been acknowledged.
    pub fn turn(&self) -> u32 {
        match self {
            MailTalk::Offer(_) => 0,
            MailTalk::Ask(id, _) | MailTalk::Answer(id, _) => id % 2,
        }
    }

    /// What it is, in a word. Only the latest of each kind and turn need reach a peer.
    pub fn kind(&self) -> &'static str {
        match self {
            MailTalk::Offer(_) => "mail offer",
            MailTalk::Ask(..) => "mail errand",
            MailTalk::Answer(_, Reply::Pieces(_)) => "mail pieces",
            MailTalk::Answer(..) => "mail reply",
        }
    }
}

/// What can be asked of a carrier.
#[derive(Clone, Serialize, Deserialize)]
pub enum Errand {
    /// For each label, the bundles that come after this one.
    List(Vec<(Label, Order)>),
    /// Some bytes of some of them.
    Get(Vec<Span>),
    /// "Carry this."
    Put(Piece),
}

/// A part of a bundle in a bag.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Span {
    /// The bundle.
    pub of: (Label, Order),
    /// Where it begins.
    pub offset: u32,
    /// How long it is.
    pub bytes: u32,
}

/// A piece of a bundle on its way into a bag.
#[derive(Clone, Serialize, Deserialize)]
pub struct Piece {
    /// How much came before.
    pub offset: u32,
    /// The next bytes.
    pub bytes: Bytes,
    /// Whether they end it.
    pub is_last: bool,
    /// Whether the bundle takes the place of the visitor's last such bundle under that label.
    pub is_standing: bool,
    /// Whether it has only files, which go before messages if there is no room.
    pub has_files: bool,
    /// The visitor's, if it has a certificate, which may earn it a share of its own.
    pub profile: Option<Box<Signed<Profile>>>,
}

/// The answer to an [`Errand`].
#[derive(Clone, Serialize, Deserialize)]
pub enum Reply {
    /// "I carry no mail."
    Closed,
    /// "I have no room."
    Refused,
    /// "Ask again soon."
    Busy,
    /// One for each of the first labels, as many as fit in a page.
    Listings(Vec<Listing>),
    /// One for each of the first spans. An empty one says that its bundle is gone.
    Pieces(Vec<Bytes>),
    /// "Go on", or the number that the whole bundle has been given.
    Taken(Option<Order>),
    /// "I lack what came before that piece. Begin anew."
    Lost,
}

/// Some of the bundles under one label.
#[derive(Clone, Serialize, Deserialize)]
pub struct Listing {
    /// The carrier's card tag. Another disk's numbers mean nothing.
    pub card: CardTag,
    /// The last number that it has given, under any label.
    pub last: Order,
    /// The visitor's standing bundle.
    pub yours: Option<Order>,
    /// The oldest of the visitor's others without files. Those go oldest first, so all later ones are here too.
    pub your_first: Option<Order>,
    /// Oldest first, each with its length.
    pub bundles: Vec<(Order, u32, Cover)>,
    /// Whether none comes after those.
    pub is_whole: bool,
}
