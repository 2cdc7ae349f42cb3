//! The seam between what a node says and believes, and the network that decides to whom and when.
//!
//! The state reads the network only through the views here, and asks of it only by the outputs. An
//! output is acted on at once, but no frame leaves before the writes that it waits for are synced.
//!
//! "Rule" refers to the table in this crate's README. A layer that answers such a method wrongly can break
//! a promise. Where none is named, only time and air are at stake.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

pub use crate::net::{Class, Reach};
use crate::{
    epochs::{header::EpochTag, roster::Roster},
    identity::{Card, Profile},
    ids::{GroupId, PersonId, Run, UpdateId},
    net::Outgoing,
    sync::{Topic, Want},
    time::Instant,
    wire::{Frame, Hello, Item, Short, Talk, Which},
};

/// All that the state may know of the node's network.
pub trait View {
    /// How well a peer answers. `Down` may be hearsay.
    ///
    /// Rules 8 and 9: the listening gives up only one who is down, so that must count tries, and never
    /// time. Rule 11: nothing waits for what such a one has. Rule 16: a dead side's ledger is let go.
    fn reach(&self, peer: PersonId) -> Reach;

    /// Whether a peer has missed so many tries that it is probably away. That shows sooner than `Down`,
    /// and errs more often, so nothing may be sealed on the strength of it.
    fn is_missed(&self, _peer: PersonId) -> bool {
        false
    }

    /// Whether a peer is down only on another's word. Rule 8: in a small group that does not count.
    fn is_said_down(&self, peer: PersonId) -> bool;

    /// Whether someone else answers at a peer's address. Rule 8: that counts as found down.
    fn is_usurped(&self, peer: PersonId) -> bool;

    /// When a peer itself was last heard. Rule 8: one who has lately been is not given up.
    fn heard_at(&self, peer: PersonId) -> Option<Instant>;

    /// The latest round trip to a peer, queues and all.
    fn round_trip(&self, _peer: PersonId) -> Option<Duration> {
        None
    }

    /// Whether the way to a peer leads through other nodes. It is only shown to the user.
    fn is_relayed(&self, _peer: PersonId) -> bool {
        false
    }

    /// When a part of some long frame last came from a peer.
    fn fed_at(&self, peer: PersonId) -> Option<Instant>;

    /// Whether queues may explain a silence. Rule 9: the listening then gives up nobody.
    fn is_congested(&self) -> bool;

    /// Whether air is short. Rule 10: a holder of this node's lost messages then gets longer.
    fn is_strained(&self) -> bool;

    /// Whether a crowd shares a queue at home, so that each needless frame holds up the rest.
    fn is_short_of_air(&self) -> bool;
    /// Whether a thin link may lie on the way to a peer. It is a guess, and good only for timing.
    fn is_abroad(&self, _: PersonId) -> bool {
        false
    }

    /// This many of the usual round trips.
    ///
    /// Rule 8: the listening's patience grows with it. Rule 20: commits take turns, and claims run out.
    fn trips(&self, count: u32) -> Duration;

    /// Whether the queues can take this now. Rule 19: strangers can't fill them.
    fn has_room(&self, demand: Demand) -> bool;

    /// Everyone who answers. A new notice goes to a few of them first.
    fn in_reach(&self) -> impl Iterator<Item = PersonId>;

    /// Where someone is listed, to be handed back after a restart as [`Output::WasAt`].
    fn listed_at(&self, person: PersonId) -> Option<SocketAddr>;
}

/// What the state might add to the queues.
#[derive(Clone, Copy)]
pub enum Demand {
    /// A new message of the user's.
    Message(Class),
    /// A long answer.
    Answer(Class),
    /// A few pieces of a file, for this peer.
    Pieces(PersonId),
    /// The same of something small, for which large files leave room.
    Small(PersonId),
    /// Anything that can wait until keys are settled.
    Deferrable,
    /// An answer to someone without a seat.
    Unseated,
    /// All that one more stranger's group would say.
    Request,
}

/// All that the state may ask of the node's network.
#[allow(clippy::large_enum_variant, reason = "it is acted on at once")]
pub enum Output<'a> {
    /// Says something about a group to one person. It may be lost.
    ///
    /// Rules 1 to 4: the receiver must know from end to end who said it. Rule 6: it waits for the sync.
    Say(PersonId, Class, GroupId, Talk),
    /// The same for a frame that is no group's. If it states a fact, it waits for any sync that has been asked for.
    SayNow(PersonId, Class, &'a Frame),
    /// Tells a pusher that this node has no such group.
    Unknown(PersonId, Short),
    /// Drops or demotes those of a stranger's group's frames that would crowd out the user's. Rule 19.
    GiveWay(&'a mut Vec<Unsent>),
    /// Lets frames go. Rule 6: this is the only way out for what a group has said.
    Release(Vec<Unsent>),
    /// Has these people knocked at in turn. Rule 14: one who has lost a disk knows nobody to call.
    Watch(Vec<PersonId>),
    /// Has a way to someone looked for. Rule 12: that may be anyone, and not only a neighbour.
    Seek {
        /// Whom to look for.
        person: PersonId,
        /// Whether it is pressing.
        is_eager: bool,
    },
    /// This node may have been carried to someone in its sleep, so their silence so far says nothing.
    MayBeBack(PersonId),
    /// Some group's keys are unsettled, so what can wait should.
    KeysFirst,
    /// Rule 18: a refresh renews the sessions.
    RenewSessions,
    /// These keys are revoked. Rule 17: they are sent only bulletins.
    ShutOut(BTreeSet<PersonId>),
    /// A ledger or a kit has this profile, with its addresses.
    Profile(&'a Profile),
    /// The same for one of another disk, which is believed whatever its version.
    NewDisk(&'a Profile),
    /// The user has handed in this card.
    Card(&'a Card),
    /// This person was at this address before the start.
    WasAt(PersonId, SocketAddr),
    /// Only requests name these people, so their addresses may be anybody's. With each, whether a message is held for them.
    OnStrangersWord(BTreeMap<PersonId, bool>),
    /// No group has any use for this person's addresses any more.
    Forget(PersonId),
}

/// What the state may know of one group's part of the network.
pub trait GroupView {
    /// The other members as of the last [`GroupOutput::Members`], in the order in which to ask them.
    ///
    /// Rule 8: the listening waits for these alone, so none may be left out. Those who have lost their seats
    /// are found by it too, so it must not change before that output.
    fn others(&self) -> &[PersonId];

    /// Whether some member's survey has not heard this one. Rule 8: only a large group goes by that.
    fn is_missing(&self, member: PersonId) -> bool;

    /// Whether this node, or the member who has called the roll, finds this one out of reach. It is written to by mail.
    fn is_away(&self, member: PersonId) -> bool {
        self.is_missing(member)
    }

    /// Whether two members are in one place, so that no thin link lies between them.
    fn are_together(&self, one: PersonId, other: PersonId) -> bool;

    /// For how long after a start some member was left to answer an inquiry, and not asked in person.
    ///
    /// Rule 8: a forwarder who drops the inquiry must not use up the time that a member has to answer.
    fn listening_delay(&self) -> Duration;

    /// Whether this node has made such a survey itself. Rule 8.
    fn has_surveyed(&self) -> bool;

    /// Whether much of the group has lately been missing. Rule 15: the ledger is then folded less often.
    fn was_split(&self, now: Instant) -> bool;

    /// This node's turn to commit, if it joins two places and so has an early one. Rule 20.
    fn commit_rank(&self, now: Instant) -> Option<usize>;

    /// Whether a place that has just been found has yet to say what it holds. Rule 20.
    fn awaits_word(&self, now: Instant) -> bool;

    /// Whether a commit has just been pushed here, and waits for what it builds on. Rule 20.
    fn has_parked_commit(&self, now: Instant) -> bool;

    /// Whether it knows enough of where the members are for a joiner's leaf to set off.
    fn is_placed(&self, net: impl View) -> bool;

    /// Whether a peer may have had no hello since then. Rule 14: the next carries the reminder.
    fn is_ungreeted(&self, peer: PersonId, since: Instant) -> bool;

    /// About how many bytes peers have made it hold. Rule 19: they count against a stranger's room.
    fn weight(&self) -> u64;

    /// All that is yet to be fetched, and from whom.
    ///
    /// Rule 11: sealing, erasing and marking wait for it, so a want must stay until it is spent.
    fn wants(&self) -> impl Iterator<Item = (PersonId, &Want)>;

    /// Who may still answer, and seems to have something on one of these topics.
    fn sources(&self, net: impl View, topics: &[Topic]) -> impl Iterator<Item = PersonId> {
        let wants = self.wants().filter(|(_, want)| topics.contains(&want.topic()));
        wants.map(|(peer, _)| peer).filter(move |&peer| net.reach(peer) != Reach::Down)
    }

    /// Whether anyone does.
    fn is_fetching(&self, net: impl View, topics: &[Topic]) -> bool {
        self.sources(net, topics).next().is_some()
    }
}

/// What the state may ask of one group's part of the network, or tell it. None names a time.
#[allow(clippy::large_enum_variant, reason = "it is acted on at once")]
pub enum GroupOutput {
    /// The seats may have changed.
    Members,
    /// This person left long ago.
    LongGone(PersonId),
    /// This peer is to get a hello, unless it knows all that that would say. Rule 12: it may be anyone.
    Tell(PersonId),
    /// The same, whatever it has been told.
    TellAgain(PersonId),
    /// This very hello is to go to this peer.
    Greet(PersonId, Hello),
    /// There is news of keys that no push carries.
    Rumour,
    /// More answers are awaited than before, or more accounts are open. Rule 12.
    Awaiting,
    /// More people have become known, who may have accounts open. Rule 13.
    Met,
    /// A schism has shown itself.
    Schism,
    /// This peer seems to have something. Rule 11: if there is room, it is a [want](GroupView::wants) at once.
    Fetch(PersonId, Want),
    /// This peer has given new updates, and may lack some itself.
    GaveUpdates(PersonId),
    /// This peer has given its leaves, and lacks some.
    LacksLeaves(PersonId),
    /// These messages have been fetched from this peer, and are probably lacking all round. Rule 13.
    Backlog(PersonId, Vec<crate::messages::twins::Place>),
    /// This former member has erased the group, and will answer no request.
    Erased(PersonId),
    /// One peer has given this many new messages, which the others who are to be asked probably have too.
    Gained(usize),
    /// The archive has a new message. Rule 13: every reader must get it, however the push fares.
    NewMessage,
    /// Sets off an item of this node's own, to all its readers but these. Rule 6: it waits for the sync.
    Publish(Parcel, Vec<PersonId>),
    /// This node is in another epoch, so copies of the commits that have lost need not go.
    NewHead,
    /// A roll call asks this person for a receipt. Rule 12: they must be reached in person.
    Query(PersonId, Run),
}

/// An item on its way.
pub struct Parcel {
    /// A message, commit, leaf or the like.
    pub item: Item,
    /// Tells it from every other.
    pub id: [u8; 16],
    /// Who signed it.
    pub author: PersonId,
    /// About how long it is.
    pub bytes: usize,
    /// How urgent it is.
    pub class: Class,
    /// Those whom it is for.
    pub roster: Roster,
}

/// What a push waits for.
#[derive(PartialEq)]
pub enum Need {
    /// An epoch and its key.
    Epoch(Which),
    /// These updates.
    Updates(Vec<UpdateId>),
}

/// Comes back from the network if a frame is late or lost. The state never looks into it.
#[derive(Clone, Copy)]
pub struct Token {
    /// The frame's group.
    pub group: GroupId,
    /// The duty that went with a push, if it can be given to another.
    pub job: Option<u64>,
    /// Whether the frame is a hello.
    pub is_hello: bool,
    /// The epoch, if it is a commit.
    pub commit: Option<EpochTag>,
}

/// A frame that the network has yet to be given. The state only holds it until its sync.
pub type Unsent = (PersonId, Outgoing<Token>);
