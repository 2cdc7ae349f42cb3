//! The model's epochs and leaves, and the shipped rules that judge them.

use std::{cell::RefCell, collections::HashMap, rc::Rc, sync::Arc};

use tidewater_core::{
    GroupId, Identity, PersonId,
    epochs::{
        door, gate,
        header::{self, Draft, EpochTag},
        leaf::{self, Serial},
        roster::Roster,
        winner,
    },
    identity::{Profile, Signed, Whereabouts},
    ledger::{
        Ledger,
        update::{Action, Invite, Update},
    },
};

/// Counts the people from 0. The honest ones come first.
pub type Person = usize;
pub const MOST_HONEST: usize = 3;
/// The attacker's own seat.
pub const MALLORY: Person = MOST_HONEST;

/// A set of people.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct People(pub u8);

impl People {
    pub fn has(self, person: Person) -> bool {
        self.0 >> person & 1 == 1
    }

    pub fn with(self, person: Person) -> People {
        People(self.0 | 1 << person)
    }

    pub fn iter(self) -> impl Iterator<Item = Person> {
        (0..=MALLORY).filter(move |&person| self.has(person))
    }
}

impl FromIterator<Person> for People {
    fn from_iter<I: IntoIterator<Item = Person>>(people: I) -> People {
        people.into_iter().fold(People(0), People::with)
    }
}

/// The ledgers that there are. Each has all of the one before. Their forks have a model of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Stage {
    /// Person 0 and Mallory. Only a forger names these heads.
    Founded,
    /// Everyone.
    Joined,
    /// Person 0 has removed Mallory.
    Removed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Epoch {
    pub height: u8,
    /// Only its order among those of one height matters.
    pub hash: u8,
    pub is_forged: bool,
    pub heads: Stage,
    pub roster: People,
    /// Mallory's is 0.
    pub serials: [Serial; MOST_HONEST],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Leaf {
    pub owner: Person,
    pub serial: Serial,
    pub revision: u64,
    pub answers: Option<Serial>,
    /// Tells apart the secrets of leaves that say the same, and stands for the order of their hashes.
    pub secret: u8,
    /// Whether it is, or follows, a refresh that is promised to lock the thief out.
    pub is_cure: bool,
}

/// A rule that can be taken out, to show that a property rests on it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    GateWantsSeats,
    GateWantsLatestLeaves,
    GateWantsEveryone,
    DoorWantsAListing,
    DoorWantsTheListedSerial,
    AuthorIsListed,
    RosterIsTheLedgers,
    KeyMatchesCommitment,
    KeyOwesNothingToItsParent,
    HashBreaksTies,
    OwnerSignsAboveItsLostLeaf,
    OwnerAnswersAListing,
    OwnerKeepsCaughtUpOfItsHead,
    AnswerKeepsItsSerial,
    OwnerRepeatsAnOvertakenRefresh,
}

/// The shipped rules, but for at most one.
pub struct Rules {
    /// How many of the honest may refresh, be robbed, lose a disk, or be lied about.
    pub victims: usize,
    without: Option<Rule>,
    group: GroupId,
    author: Identity,
    ids: [PersonId; MALLORY + 1],
    ledgers: [Ledger; 3],
}

thread_local! {
    /// The real epoch for each of the model's. A thread checks one model.
    static EPOCHS: RefCell<HashMap<Epoch, Rc<header::Epoch>>> = RefCell::default();
}

impl Rules {
    pub fn new(honest: usize, victims: usize, without: Option<Rule>) -> Rules {
        let keys = [0, 1, 2, 3].map(|person| Identity::from_secret(&[person; 32]));
        let (author, ids) = (keys[0].clone(), keys.each_ref().map(Identity::id));
        let action =
            Action::Found { name: "model".into(), nonce: [0; 16], founder: invite(&author) };
        let founding =
            Update { author: ids[0], under: None, after: Vec::new(), action, is_in_doubt: false };
        let group = founding.founds().unwrap();
        let mut ledger = Ledger::of(group, [&Arc::new(Signed::new(&author, founding))]);
        let ledgers = [
            Action::Join(vec![invite(&keys[MALLORY])]),
            Action::Join(keys[1..honest].iter().map(invite).collect()),
            Action::Remove {
                person: ids[MALLORY],
                generation: 0,
                seen: vec![],
                requests: vec![],
                loss: None,
                terms: tidewater_core::ledger::update::Cause::Ordinary.into(),
            },
        ]
        .map(|action| {
            let update = ledger.draft(ids[0], action).unwrap();
            ledger.insert_all([&Arc::new(Signed::new(&author, update))]);
            ledger.clone()
        });
        Rules { victims, without, group, author, ids, ledgers }
    }

    pub fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    pub fn standing(&self, stage: Stage) -> People {
        let seats = self.ledgers[stage as usize].seats();
        (0..=MALLORY).filter(|&person| seats.stands(self.ids[person])).collect()
    }

    /// Whether a node keeps an epoch that it is shown, and may then enter it.
    pub fn is_sound(&self, epoch: &Epoch) -> bool {
        (!epoch.is_forged || epoch.roster.has(MALLORY) || !self.has(Rule::AuthorIsListed))
            && (epoch.roster == self.standing(epoch.heads) || !self.has(Rule::RosterIsTheLedgers))
    }

    pub fn beats(&self, theirs: &Epoch, mine: Option<&Epoch>) -> bool {
        let tag = |epoch: &Epoch| EpochTag {
            height: epoch.height.into(),
            hash: [if self.has(Rule::HashBreaksTies) { epoch.hash } else { 0 }; _],
        };
        winner::beats(tag(theirs), mine.map(tag))
    }

    pub fn supersedes(&self, leaf: &Leaf, other: &Leaf) -> bool {
        match (leaf.serial, leaf.revision) == (other.serial, other.revision) {
            true => leaf.secret > other.secret,
            false => self.leaf(leaf).supersedes(&self.leaf(other)),
        }
    }

    pub fn door_admits(&self, epoch: &Epoch, leaf: &Leaf) -> bool {
        match self.without {
            Some(Rule::DoorWantsAListing) if !epoch.roster.has(leaf.owner) => true,
            Some(Rule::DoorWantsTheListedSerial) => epoch.roster.has(leaf.owner),
            _ => door::admits(&self.epoch(epoch), &self.leaf(leaf), &[]),
        }
    }

    /// For a node with this ledger, and these serials in the latest leaves that it holds.
    pub fn gate_is_open(
        &self,
        epoch: &Epoch,
        stage: Stage,
        latest: [Serial; MOST_HONEST],
        awaited: People,
    ) -> bool {
        let stage = if self.has(Rule::GateWantsSeats) { stage } else { epoch.heads };
        let latest = if self.has(Rule::GateWantsLatestLeaves) { latest } else { epoch.serials };
        let awaited = awaited.iter().filter(|_| self.has(Rule::GateWantsEveryone));
        gate::is_open(
            &self.ledgers[stage as usize],
            &self.epoch(epoch),
            None,
            |id| self.serial_in(latest, id),
            awaited.map(|person| self.ids[person]),
        )
    }

    pub fn leaf(
        &self,
        &Leaf { owner, serial, revision, answers, secret, .. }: &Leaf,
    ) -> leaf::Leaf {
        let (group, person) = (self.group, self.ids[owner]);
        leaf::Leaf {
            group,
            person,
            serial,
            revision,
            answers,
            key: [secret; 32],
            mail_key: None,
            short_keys: None,
        }
    }

    fn epoch(&self, epoch: &Epoch) -> Rc<header::Epoch> {
        let sign = || {
            let roster = Roster::new(epoch.roster.iter().map(|person| self.ids[person]).collect());
            let serials = roster.iter().map(|&id| self.serial_in(epoch.serials, id)).collect();
            let ledger = self.ledgers[epoch.heads as usize].heads();
            let draft =
                Draft { group: self.group, parent: None, ledger, roster, serials, keep_s: None };
            Rc::new(header::Epoch::new(&self.author, draft, &[0; 32].into()))
        };
        let alike = Epoch { height: 0, hash: 0, is_forged: false, ..*epoch };
        EPOCHS.with_borrow_mut(|epochs| epochs.entry(alike).or_insert_with(sign).clone())
    }

    fn serial_in(&self, serials: [Serial; MOST_HONEST], id: PersonId) -> Serial {
        self.ids.iter().zip(serials).find(|(it, _)| **it == id).map_or(0, |(_, serial)| serial)
    }
}

fn invite(guest: &Identity) -> Invite {
    let (person, name, address) =
        (guest.id(), "guest".into(), std::net::SocketAddr::from(([127, 0, 0, 1], 1)));
    let profile = Profile {
        person,
        name,
        whereabouts: Whereabouts::from(address),
        version: 0,
        card: [0; 8],
        certificate: None,
    };
    Invite { profile: Signed::new(guest, profile), generation: 0 }
}
