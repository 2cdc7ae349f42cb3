//! Someone who has a node's card and nothing else, and the ledgers that they can make up.

use std::collections::BTreeMap;

use tidewater_core::{
    GroupId, Identity, PersonId, UpdateId, codec,
    epochs::proof::Proof,
    identity::{Card, Profile, Signed, Whereabouts},
    ledger::{
        Offer,
        official::Carried,
        pages::{Bookmark, Start},
        seats::Held,
        settings::{Setting, Settings},
        summary::Summary,
        update::{Action, Invite, SignedUpdate, Update},
    },
    organisation::notice::Signatory,
    wire::{Answer, Frame, Hello, Request, Talk, Tone},
};

use crate::Intruder;

/// Of a summary, and of updates. Both fit in a frame.
const PAGE_BYTES: usize = 500_000;

/// One of any number of keys.
pub fn key(name: &str, number: u32) -> Identity {
    Identity::from_secret(&codec::hash(name, &number))
}

/// Its profile, with no address.
pub fn profile(of: &Identity) -> Signed<Profile> {
    let whereabouts = Whereabouts::default();
    let (person, name) = (of.id(), "someone".into());
    Signed::new(
        of,
        Profile { person, name, whereabouts, version: 1, card: [0; 8], certificate: None },
    )
}

/// An update, whatever right its author has to it.
pub fn signed(
    by: &Identity,
    under: UpdateId,
    after: Vec<UpdateId>,
    action: Action,
) -> SignedUpdate {
    Signed::new(
        by,
        Update { author: by.id(), under: Some(under), after, action, is_in_doubt: false },
    )
    .into()
}

/// A first seat, as a summary has it.
pub fn seat(profile: Signed<Profile>, inviter: PersonId) -> (Held, Signed<Profile>) {
    (Held { generation: 0, depth: 1, join: UpdateId([1; 20]), inviter }, profile)
}

/// Settings of these kinds, each as if an update at this depth had made it.
pub fn settings(made: Vec<(u8, u32, Setting)>) -> Settings {
    let entry = |(kind, depth, setting)| (kind, ((depth, UpdateId([1; 20])), setting));
    codec::decode(&codec::encode(&BTreeMap::from_iter(made.into_iter().map(entry))))
        .expect("settings are such a map on the wire")
}

/// A ledger as it is sent whole: a summary or none, and the updates from there on.
pub struct Whole {
    /// The summary, encoded.
    pub summary: Vec<u8>,
    /// The updates, each after its predecessors.
    pub updates: Vec<SignedUpdate>,
    /// The join that it is offered under.
    pub seat: Option<UpdateId>,
}

impl Whole {
    /// The one that begins at this summary.
    pub fn from_summary(by: &Identity, summary: &Summary) -> Whole {
        let seat = summary.seats.iter().find(|it| it.1.person == by.id()).map(|it| it.0.join);
        let action = Action::Summary(summary.hash());
        let root = signed(by, seat.unwrap_or_default(), vec![UpdateId([7; 20])], action);
        Whole { summary: summary.encode(), updates: vec![root], seat }
    }

    /// Its last update.
    pub fn heads(&self) -> Vec<UpdateId> {
        Vec::from_iter(self.updates.last().map(|update| update.id()))
    }

    /// A hello that has a node fetch it.
    pub fn hello(&self) -> Hello {
        Hello {
            yours: Vec::new(),
            reminder: None,
            tone: Tone::Answer,
            seat: self.seat,
            listening: None,
            echo: None,
            pool: None,
            you_stand: true,
            is_wanted: true,
            is_following: false,
            ledger: Offer { heads: self.heads(), ..Offer::default() }.digest(),
            leaves: [0; 16],
            refreshes: 0,
            clock: 0,
            places: Default::default(),
            head: None,
            tally: Default::default(),
        }
    }

    /// The page that follows a bookmark.
    pub fn page(&self, bookmark: &Bookmark) -> Offer {
        let had = bookmark.start.map_or(0, |(_, had)| had as usize).min(self.summary.len());
        let piece = self.summary[had..].iter().copied().take(PAGE_BYTES).collect::<Vec<_>>();
        let is_all = had + piece.len() == self.summary.len();
        let start = Start {
            root: self.updates[0].id(),
            offset: had as u32,
            summary: piece,
            ..Start::default()
        };
        let sent = self.updates.iter().position(|it| Some(it.id()) == bookmark.resume);
        let rest = &self.updates[sent.map_or(0, |at| at + 1)..];
        let mut bytes = 0;
        let fits = |update: &&SignedUpdate| {
            bytes += codec::encode(update).len();
            is_all && bytes <= PAGE_BYTES
        };
        let updates: Vec<_> = rest.iter().take_while(fits).cloned().collect();
        let heads = if is_all && updates.len() == rest.len() { self.heads() } else { Vec::new() };
        Offer { start: Some(start), updates, heads, seat: self.seat }
    }
}

/// Offers a node groups of its own making.
pub struct Stranger {
    /// Its key.
    pub identity: Identity,
    /// What the card says.
    pub victim: Signed<Profile>,
    /// Its links.
    pub intruder: Intruder,
    /// What it gives to whoever asks for a group's ledger,
    pub ledgers: BTreeMap<GroupId, Whole>,
    /// to whoever asks what led up to one of these updates,
    pub past: BTreeMap<UpdateId, Whole>,
    /// and to the next who asks for an epoch.
    pub proof: Option<Proof>,
    /// An organisation costs nothing but a key.
    pub organisation: Signatory,
}

impl Stranger {
    /// One who has this card.
    pub fn new(card: &str) -> Stranger {
        let (identity, victim) =
            (key("stranger", 0), Card::from_text(card).expect("a card").profile);
        let mut intruder = Intruder::new(identity.clone());
        intruder.locate(victim.person, victim.whereabouts.addresses[0]);
        let organisation = Signatory::organisation(key("organisation", 0), "Made up");
        let (ledgers, past) = Default::default();
        Stranger { identity, victim, intruder, ledgers, past, proof: None, organisation }
    }

    /// The founding of one of its groups.
    pub fn founding(&self, number: u8) -> SignedUpdate {
        let (me, title) = (self.identity.id(), ("someone", ""));
        let certificate =
            Some(self.organisation.certify(me, title, false).expect("a good name").into());
        let own = Profile { certificate, ..(*profile(&self.identity)).clone() };
        let founder = Invite { profile: Signed::new(&self.identity, own), generation: 0 };
        let action = Action::Found { name: "Camp".into(), nonce: [number; 16], founder };
        Signed::new(
            &self.identity,
            Update { author: me, under: None, after: vec![], action, is_in_doubt: false },
        )
        .into()
    }

    /// The summary of a group of the two.
    pub fn summary(&self, number: u8) -> Summary {
        let me = self.identity.id();
        Summary {
            unfounded: Default::default(),
            depth: 10,
            name: "Camp".into(),
            settings: Settings::default(),
            official: Carried { updates: vec![self.founding(number)], revoked: BTreeMap::new() },
            seats: vec![seat(profile(&self.identity), me), seat(self.victim.clone(), me)],
            recalled: Vec::new(),
            formers: Default::default(),
        }
    }

    /// Offers the ledger that begins at a summary.
    pub fn offer_summary(&mut self, summary: &Summary) -> GroupId {
        let group = summary.official.updates[0].founds().expect("a founding");
        self.offer(group, Whole::from_summary(&self.identity, summary))
    }

    /// Offers any ledger.
    pub fn offer(&mut self, group: GroupId, ledger: Whole) -> GroupId {
        self.intruder.talk(self.victim.person, group, Talk::Hello(ledger.hello()));
        self.ledgers.insert(group, ledger);
        group
    }

    /// Answers requests for its ledgers, and hellos.
    pub fn answer(&mut self) {
        for (peer, frame) in self.intruder.take_news() {
            let Frame::Talk(group, talk) = frame else { continue };
            let Some(ledger) = self.ledgers.get(&group) else { continue };
            let answer = match talk {
                Talk::Ask(id, Request::Ledger(at)) => {
                    Talk::Answer(id, Answer::Ledger(ledger.page(&at)))
                }
                Talk::Ask(id, Request::Past(at)) => {
                    let page = self.past.get(&at.landmarks[0]).map(|it| it.page(&at));
                    Talk::Answer(id, page.map_or(Answer::Nothing, Answer::Ledger))
                }
                Talk::Ask(id, request) => {
                    let proof = self.proof.take_if(|_| matches!(request, Request::Epoch(..)));
                    Talk::Answer(id, proof.map_or(Answer::Nothing, Answer::Epoch))
                }
                Talk::Hello(it) if it.tone == Tone::Ask => {
                    Talk::Hello(Hello { echo: it.listening, ..ledger.hello() })
                }
                _ => continue,
            };
            self.intruder.talk(peer, group, answer);
        }
    }
}
