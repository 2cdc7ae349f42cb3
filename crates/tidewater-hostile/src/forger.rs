//! All that can be made with a person's key and disk: well signed, and as false as one likes.

use std::sync::Arc;

use rand::RngExt;
use tidewater_core::{
    Disk, Entropy, GroupId, Identity, Number, PersonId,
    api::Content,
    codec::{self, Bytes},
    epochs::{
        header::{Epoch, EpochTag, Header, Proof, body_hash},
        roster::{Roster, RosterCode},
    },
    forensics,
    identity::{Profile, Signed},
    ledger::{
        Ledger, Offer,
        update::{Action, Invite, SignedUpdate, Update},
    },
    messages::{
        sealed::{After, Body, Envelope, Sealed},
        tally::Tally,
    },
    mls::{Committed, Mls, ReadKey, State},
    wire::{Backlog, BodyKind, Duty, Frame, Hello, Item, Push, Share, Tone},
};

/// An epoch in a forger's hands.
#[derive(Clone)]
pub struct Forged {
    /// Its header and roster.
    pub epoch: Arc<Epoch>,
    /// The forger's secrets in it.
    pub state: State,
    /// The ways in.
    pub bodies: Vec<(BodyKind, Bytes)>,
}

impl Forged {
    /// Its name on the wire.
    pub fn tag(&self) -> EpochTag {
        self.epoch.tag()
    }

    /// Its read key.
    pub fn key(&self) -> &ReadKey {
        &self.state.read_key
    }

    /// Its proof, with the key.
    pub fn proof(&self) -> Proof {
        let roster = RosterCode::Full(self.epoch.roster.to_vec());
        Proof { header: self.epoch.header.clone(), roster, key: Some(self.key().clone()) }
    }

    /// Its notice and its bodies.
    pub fn items(&self) -> Vec<Item> {
        let Proof { header, roster, .. } = self.proof();
        let bodies =
            self.bodies.iter().map(|(kind, body)| Item::Body(self.tag(), *kind, body.clone()));
        [Item::Notice(header, roster)].into_iter().chain(bodies).collect()
    }

    /// These messages as backlog, which needs nothing else in order to be read.
    pub fn backlog(&self, messages: Vec<Sealed>) -> Backlog {
        Backlog { proofs: vec![self.proof()], messages, finished: 1 }
    }
}

/// One person's view of one group, which it changes as it pleases.
pub struct Forger {
    /// Their key.
    pub identity: Identity,
    /// The group.
    pub group: GroupId,
    /// The stolen ledger, and whatever has been forged into it.
    pub ledger: Ledger,
    /// The epoch that it builds on.
    pub head: Forged,
    /// Their MLS client.
    pub mls: Mls,
    rng: Entropy,
}

impl Forger {
    /// Takes what is on a member's disk. The identity need not be that member's.
    pub fn new(identity: Identity, disk: &dyn Disk, group: GroupId) -> Forger {
        let mut rng = Entropy::new(*identity.derive_key("forger"));
        let (epoch, state) = forensics::head(disk, group).expect("the disk is a member's");
        Forger {
            mls: Mls::new(identity.clone(), &mut rng),
            ledger: forensics::ledger(disk, group),
            head: Forged { epoch: Arc::new(epoch), state, bodies: Vec::new() },
            identity,
            group,
            rng,
        }
    }

    /// Whose key it has.
    pub fn id(&self) -> PersonId {
        self.identity.id()
    }

    /// Signs an update under its latest seat, standing or not, and adds it to its ledger.
    pub fn update(&mut self, action: Action) -> SignedUpdate {
        let under = self.ledger.seats().get(self.id()).map(|seat| seat.join);
        let update = Update { author: self.id(), under, after: self.ledger.heads(), action };
        let update = Arc::new(Signed::new(&self.identity, update));
        self.ledger.insert_all([&update]);
        update
    }

    /// Signs a join of someone whose key it also has.
    pub fn invite(&mut self, puppet: &Identity, generation: u32) -> SignedUpdate {
        let address = ([127, 0, 0, 9], 9).into();
        let profile = Profile {
            person: puppet.id(),
            name: "puppet".into(),
            address,
            version: 1,
            card: [0; 2],
        };
        self.update(Action::Join(vec![Invite {
            profile: Signed::new(puppet, profile),
            generation,
        }]))
    }

    /// Signs a removal.
    pub fn remove(&mut self, person: PersonId) -> SignedUpdate {
        let generation = self.ledger.seats().next_generation(person);
        self.update(Action::Remove { person, generation, seen: Vec::new(), requests: Vec::new() })
    }

    /// Its whole ledger.
    pub fn offer(&self) -> Offer {
        let seat = self.ledger.seats().get(self.id()).map(|seat| seat.join);
        Offer {
            updates: self.ledger.updates().cloned().collect(),
            heads: self.ledger.heads(),
            seat,
        }
    }

    /// A hello that says that it is a member, and in its head.
    pub fn hello(&self) -> Hello {
        Hello {
            tone: Tone::Ask,
            seat: self.ledger.seats().get(self.id()).map(|seat| seat.join),
            you_stand: true,
            listening: None,
            echo: None,
            ledger: self.ledger.digest(),
            head: Some(self.head.tag()),
            target: None,
            tally: Tally::default(),
            seeks: Vec::new(),
        }
    }

    /// Makes a real MLS commit on its head, and moves to the new epoch.
    pub fn commit(&mut self, remove: &[PersonId], add: &[Bytes]) -> Forged {
        self.try_commit(remove, add).expect("a sound commit")
    }

    /// The same, if MLS will have it.
    pub fn try_commit(&mut self, remove: &[PersonId], add: &[Bytes]) -> Option<Forged> {
        let (parent, packages) = (&self.head.epoch, add.iter().collect::<Vec<_>>());
        let Committed { entered: (state, members), commit, shares, welcome } =
            self.mls.commit(self.group, &self.head.state, remove, &packages)?;
        let roster = Roster::new(members);
        let added: Vec<_> = add.iter().filter_map(|package| Some(Mls::peek(package)?.0)).collect();
        let header = Header {
            height: parent.id.height.wrapping_add(1),
            parent: Some(parent.id.hash),
            context: state.context,
            commit: Some(body_hash(&commit)),
            welcome: welcome.as_ref().map(body_hash),
            welcomed: Header::bits(&roster, |person| added.contains(&person)),
            ..self.header(&roster, &state.read_key)
        };
        let welcome = welcome.map(|welcome| (BodyKind::Welcome, welcome));
        let epoch = self.sign(header, roster);
        let share = |(section, secrets)| {
            let share = Share { author: self.id(), epoch: epoch.tag(), section, secrets };
            (BodyKind::Share(section), codec::encode(&Signed::new(&self.identity, share)).into())
        };
        let bodies = [(BodyKind::Commit, commit)].into_iter().chain(welcome);
        let bodies = bodies.chain(shares.into_iter().map(share)).collect();
        self.head = Forged { epoch, state, bodies };
        Some(self.head.clone())
    }

    /// Tells a lie in its head's header, and signs that again.
    pub fn falsify(&mut self, lie: impl FnOnce(&mut Header)) -> Forged {
        let mut header = (*self.head.epoch.header).clone();
        lie(&mut header);
        self.head.epoch = self.sign(header, self.head.epoch.roster.clone());
        self.head.clone()
    }

    /// An epoch out of thin air: a header, a roster and a key, and no way in.
    pub fn invent(&mut self, height: u64, people: impl IntoIterator<Item = PersonId>) -> Forged {
        let roster = Roster::new(people.into_iter().chain([self.id()]).collect());
        let mut state = self.head.state.clone();
        state.read_key = codec::decode(&self.rng.random::<[u8; 32]>()).expect("any 32 bytes");
        let header = Header { height, ..self.header(&roster, &state.read_key) };
        Forged { epoch: self.sign(header, roster), state, bodies: Vec::new() }
    }

    /// A stopgap on its head, for these people and itself.
    pub fn stopgap(&mut self, people: impl IntoIterator<Item = PersonId>) -> Forged {
        let parent = self.head.epoch.id;
        let Forged { epoch, state, bodies } = self.invent(parent.height.wrapping_add(1), people);
        let header = Header { parent: Some(parent.hash), ..(*epoch.header).clone() };
        Forged { epoch: self.sign(header, epoch.roster.clone()), state, bodies }
    }

    /// Signs any header, and pairs it with any roster.
    pub fn sign(&self, header: Header, roster: Roster) -> Arc<Epoch> {
        Arc::new(Epoch { id: header.id(), header: Signed::new(&self.identity, header), roster })
    }

    /// The envelope of a message of its own that waits for no other.
    pub fn envelope(&self, under: &Forged, count: u32) -> Envelope {
        Envelope {
            epoch: under.tag(),
            sender: under.epoch.roster.position(self.id()).unwrap_or(0),
            number: Number { run: [7; 5], count },
            after: After::Nothing,
            except: Vec::new(),
            run_ends: Vec::new(),
            urgent: false,
            is_leftover: false,
        }
    }

    /// Seals and signs a text in any envelope.
    pub fn seal(&self, under: &Forged, envelope: Envelope, text: &str) -> Sealed {
        let content = Content { text: text.to_owned(), ..Content::default() };
        let body = Body { content, clock: 1, sent_at_unix_s: 0, set_back_s: 0 };
        Sealed::new(&self.identity, &under.epoch, under.key(), envelope, &body)
    }

    /// A message of its own.
    pub fn message(&self, under: &Forged, count: u32, text: &str) -> Sealed {
        self.seal(under, self.envelope(under, count), text)
    }

    /// The frame that pushes an item in its group.
    pub fn push(&self, item: Item, duty: Duty, key: Option<&ReadKey>) -> Frame {
        let push = Push {
            duty,
            scope: tidewater_core::wire::Scope::Whole,
            wants_receipt: false,
            key: key.cloned(),
            item: Arc::new(item),
        };
        Frame::Push(codec::prefix(&self.group.0), push)
    }

    fn header(&self, roster: &Roster, key: &ReadKey) -> Header {
        Header {
            group: self.group,
            height: 0,
            parent: None,
            author: self.id(),
            ledger: self.ledger.heads(),
            context: [0; 16],
            roster: roster.hash(),
            key: key.fingerprint(),
            commit: None,
            welcome: None,
            welcomed: Bytes::new(),
        }
    }
}
