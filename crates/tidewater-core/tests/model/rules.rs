//! The shipped rules, with each ledger and epoch stored once so that a state is a few numbers.

use std::{collections::HashMap, sync::Arc};

use tidewater_core::{
    GroupId, Identity, Instant, PersonId, UpdateId,
    epochs::{
        header::{Draft, Epoch},
        roster::Roster,
    },
    identity::{Profile, Signed, Whereabouts},
    ledger::{
        Ledger, Offer,
        pages::{Gathered, Gathering},
        update::{Action, Cause, Invite, Update},
    },
    organisation::notice::Signatory,
};

/// Counts the people from 0.
pub type Person = usize;

/// Names a ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct LedgerRef(u32);

/// Names an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct EpochRef(u32);

/// Someone who hears a ledger and someone who offers it, each with their own.
type Pair = [(Person, LedgerRef); 2];

/// How an offer is heard.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Hearing {
    /// By someone who last lost the join `lost`, from a peer who speaks under the join `seat`.
    Usual { lost: Option<UpdateId>, seat: Option<UpdateId> },
    /// By someone who hears nobody of their own side.
    Stranded,
    /// By a member whose ledger the peer has long refused.
    Refused,
}

/// A change of seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Change {
    Invite(Person),
    Remove(Person),
    /// Of all whom its author is due to hold. No user asks for it.
    Hold,
}

/// Every ledger and epoch that has come up, and the answers that have been worked out.
pub struct Rules {
    pub identities: Vec<Identity>,
    pub ids: Vec<PersonId>,
    /// That of every removal which is drafted.
    pub cause: Cause,
    group: GroupId,
    ledgers: Vec<Ledger>,
    by_digest: HashMap<tidewater_core::ledger::LedgerDigest, LedgerRef>,
    epochs: Vec<Epoch>,
    commits: HashMap<(Person, Option<EpochRef>, LedgerRef), EpochRef>,
    drafts: HashMap<(Person, LedgerRef, Change), (LedgerRef, UpdateId)>,
    takes: HashMap<(Pair, Hearing), LedgerRef>,
}

impl Rules {
    /// The rules for this many people, and the ledger in which person 0 has seated the founders.
    pub fn new(people: usize, founders: usize) -> (Rules, LedgerRef) {
        let identities: Vec<_> =
            (0..people).map(|person| Identity::from_secret(&[person as u8; 32])).collect();
        let (name, mut founder) = ("model".to_owned(), invite(&identities[0], 0));
        let certificate = organisation().certify(identities[0].id(), ("founder", ""), false).ok();
        let profile =
            Profile { certificate: certificate.map(Box::new), ..(*founder.profile).clone() };
        founder.profile = Signed::new(&identities[0], profile);
        let action = Action::Found { name, nonce: [0; 16], founder };
        let founding = Update {
            author: identities[0].id(),
            under: None,
            after: vec![],
            action,
            is_in_doubt: false,
        };
        let group = founding.founds().unwrap();
        let founded = Ledger::of(group, [&Arc::new(Signed::new(&identities[0], founding))]);
        let invites = identities[1..founders].iter().map(|guest| invite(guest, 0)).collect();
        let mut rules = Rules {
            ids: identities.iter().map(Identity::id).collect(),
            identities,
            cause: Cause::Distrust,
            group,
            ledgers: Vec::new(),
            by_digest: HashMap::new(),
            epochs: Vec::new(),
            commits: HashMap::new(),
            drafts: HashMap::new(),
            takes: HashMap::new(),
        };
        assert_eq!(rules.store(Ledger::of(group, [])), LedgerRef::default());
        let (seated, _) = rules.append(0, founded, Action::Join(invites));
        (rules, seated)
    }

    pub fn ledger(&self, ledger: LedgerRef) -> &Ledger {
        &self.ledgers[ledger.0 as usize]
    }

    pub fn epoch(&self, epoch: EpochRef) -> &Epoch {
        &self.epochs[epoch.0 as usize]
    }

    /// The join by which a person stands in a ledger, if they do.
    pub fn seat(&self, ledger: LedgerRef, person: Person) -> Option<UpdateId> {
        Some(self.ledger(ledger).seats().standing_seat(self.ids[person])?.join)
    }

    /// The author's ledger once they have asked for a change, and that update.
    pub fn draft(&mut self, by: Person, from: LedgerRef, change: Change) -> (LedgerRef, UpdateId) {
        if let Some(&known) = self.drafts.get(&(by, from, change)) {
            return known;
        }
        let generation = |whom| self.ledger(from).seats().next_generation(self.ids[whom]);
        let action = match change {
            Change::Invite(whom) => {
                Action::Join(vec![invite(&self.identities[whom], generation(whom))])
            }
            Change::Remove(whom) => Action::Remove {
                person: self.ids[whom],
                generation: generation(whom),
                seen: vec![],
                requests: vec![],
                loss: None,
                terms: self.cause.into(),
            },
            Change::Hold => Action::Hold(self.ledger(from).seats().to_hold(self.ids[by]).to_vec()),
        };
        let drafted = self.append(by, self.ledger(from).clone(), action);
        *self.drafts.entry((by, from, change)).or_insert(drafted)
    }

    /// My ledger once I have been offered all of a peer's.
    pub fn take(&mut self, pair: Pair, hearing: Hearing) -> LedgerRef {
        if let Some(&known) = self.takes.get(&(pair, hearing)) {
            return known;
        }
        let [(me, mine), (peer, theirs)] = pair;
        let (mut mine, theirs) = (self.ledger(mine).clone(), self.ledger(theirs));
        let (me, peer) = (self.ids[me], self.ids[peer]);
        let offer = fetch(&mine, peer, theirs);
        _ = match hearing {
            Hearing::Usual { lost, seat } => mine.take((me, lost), peer, &Offer { seat, ..offer }),
            Hearing::Stranded => mine.take_seat_back(me, (peer, false), &offer),
            Hearing::Refused => {
                let seat = theirs.seats().standing_seat(peer).map(|seat| seat.join);
                mine.give_way(me, peer, &Offer { seat, ..offer })
            }
        };
        let taken = self.store(mine);
        *self.takes.entry((pair, hearing)).or_insert(taken)
    }

    /// The epoch that lists everyone who stands in its author's ledger. Its hash is a real one.
    pub fn commit(&mut self, by: Person, parent: Option<EpochRef>, ledger: LedgerRef) -> EpochRef {
        if let Some(&known) = self.commits.get(&(by, parent, ledger)) {
            return known;
        }
        let roster = Roster::new(self.ledger(ledger).seats().standing().to_vec());
        let draft = Draft {
            keep_s: None,
            group: self.group,
            parent: parent.map(|parent| self.epoch(parent).id),
            ledger: self.ledger(ledger).heads(),
            serials: roster.iter().map(|_| 0).collect(),
            roster,
        };
        let epoch = EpochRef(self.epochs.len() as u32);
        self.epochs.push(Epoch::new(&self.identities[by], draft, &[0; 32].into()));
        *self.commits.entry((by, parent, ledger)).or_insert(epoch)
    }

    pub fn append(
        &mut self,
        by: Person,
        mut ledger: Ledger,
        action: Action,
    ) -> (LedgerRef, UpdateId) {
        let update = ledger.draft(self.ids[by], action).expect("only members ask");
        let id = update.id();
        ledger.insert_all([&Arc::new(Signed::new(&self.identities[by], update))]);
        (self.store(ledger), id)
    }

    /// Treating two ledgers with one digest as one is sound only if the order in which their
    /// updates came has left no trace in their seats, so that is checked every time.
    pub fn store(&mut self, ledger: Ledger) -> LedgerRef {
        let next = LedgerRef(self.ledgers.len() as u32);
        let stored = *self.by_digest.entry(ledger.digest()).or_insert(next);
        if stored == next {
            // The same goes for the seats in each update's past, and its author must have one.
            for update in ledger.updates().filter(|update| update.under.is_some()) {
                let heads: Vec<_> = update.predecessors().collect();
                let later: Vec<_> = ledger.beyond(&heads).collect();
                let past =
                    Ledger::of(self.group, ledger.updates().filter(|it| !later.contains(it)));
                let is_out = past.seats().get(update.author).is_some()
                    && !past.seats().stands(update.author);
                assert!(match update.action {
                    Action::Reinstate(_) => is_out,
                    _ => past.seats().stands_under(update.author, update.under),
                });
                assert_eq!(ledger.standing_at(&heads).unwrap(), past.seats().standing());
            }
            self.ledgers.push(ledger);
        } else {
            assert!(self.ledger(stored).seats().all().eq(ledger.seats().all()), "{ledger:#?}");
        }
        stored
    }
}

/// The founder's organisation.
pub fn organisation() -> Signatory {
    Signatory::organisation(Identity::from_secret(&[0xff; 32]), "model")
}

/// Fetches a ledger in pages of one update, which must come to the same as one page of all.
fn fetch(mine: &Ledger, peer: PersonId, theirs: &Ledger) -> Offer {
    let mut gathering = Gathering::default();
    let whole = theirs.page(&gathering.bookmark(mine, peer), None, usize::MAX);
    let new = whole.updates.iter().filter(|update| !mine.holds(update.id()));
    // One page is the whole offer as it is, and checking signatures is slow.
    while whole.updates.len() > 1 {
        let page = theirs.page(&gathering.bookmark(mine, peer), None, 0);
        match gathering.add(mine, Instant::default(), (peer, &page), u64::MAX) {
            Gathered::More => {}
            Gathered::Offer(offer) => {
                assert!(offer.updates.iter().eq(new) && offer.heads == whole.heads);
                return offer;
            }
            Gathered::Astray => panic!("an honest page was refused"),
        }
    }
    whole
}

pub fn invite(guest: &Identity, generation: u32) -> Invite {
    let address = std::net::SocketAddr::from(([192, 0, 2, 1], 7400));
    let profile = Profile {
        person: guest.id(),
        name: "someone".to_owned(),
        whereabouts: Whereabouts::from(address),
        version: 1,
        card: [0; 8],
        certificate: None,
    };
    Invite { profile: Signed::new(guest, profile), generation }
}
