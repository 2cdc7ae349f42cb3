//! Turns a fuzzer's bytes into frames that are well signed and need not make sense.
//!
//! A fuzzer can't guess a hash, so each name is mostly chosen among those that exist, and each
//! number among those at the edges.

use std::sync::Arc;

use arbitrary::{Result, Unstructured};
use tidewater_core::{
    Number, PersonId, Run, UpdateId,
    codec::{self, Bytes},
    epochs::{
        header::{EpochTag, HEIGHT_LIMIT, Header},
        leaf::{Leaf, LeafSecret, SignedLeaf},
        leaves::Summary,
        proof::{Asker, Commit, People, Proof, RosterCode},
    },
    identity::{Profile, Signed},
    ledger::{
        Offer,
        pages::Bookmark,
        update::{Action, Invite, SignedUpdate, Update},
    },
    messages::{
        sealed::{After, Envelope, Receipt, ReceiptKind, Sealed},
        tally::{Held, Spot, Tally},
    },
    ranges::Ranges,
    wire::{
        AskTwins, Backlog, Duty, Frame, Hello, Item, Piece, Push, Reached, Scope, Short, Talk,
        Tone, Topic, Want,
    },
};

use super::world::{self, MEMBER, PEOPLE, REMOVED, STRANGER, VICTIM};
use crate::{Forged, Forger};

type Input<'a, 'b> = &'a mut Unstructured<'b>;

/// A forger, and all that it has made or heard and so can name.
pub struct Nonsense {
    forger: Forger,
    people: Vec<PersonId>,
    epochs: Vec<Forged>,
    tags: Vec<EpochTag>,
    runs: Vec<Run>,
    leaves: Vec<SignedLeaf>,
    overheard: Vec<Arc<Item>>,
    /// Whether it answers requests for its ledger.
    is_obliging: bool,
}

impl Nonsense {
    pub fn new(forger: Forger) -> Nonsense {
        // Of a crowd, two more.
        let is_named = |(n, person): &(usize, PersonId)| {
            *n < PEOPLE || forger.head.epoch.roster.lists(*person)
        };
        let people = (0..PEOPLE + 2).map(|n| (n, world::identity(n).id())).filter(is_named);
        Nonsense {
            people: people.map(|(_, person)| person).collect(),
            epochs: vec![forger.head.clone()],
            tags: vec![forger.head.tag()],
            runs: vec![[7; 5], [0xff; 5]],
            leaves: forger.head.leaves.values().chain([&forger.leaf]).cloned().collect(),
            overheard: Vec::new(),
            is_obliging: true,
            forger,
        }
    }

    /// Its own leaves, with their secret.
    pub fn secrets(&self) -> impl Iterator<Item = (SignedLeaf, LeafSecret)> {
        let own = self.leaves.iter().filter(|leaf| leaf.person == self.forger.id());
        own.map(|leaf| (leaf.clone(), self.forger.secret.clone()))
    }

    /// Notes what can be reused of a frame, and gives the answer to it if there is one.
    pub fn hear(&mut self, frame: Frame) -> Option<Talk> {
        match frame {
            Frame::Push(_, Push { item, .. }) => {
                match &*item {
                    Item::Message(sealed) => self.runs.push(sealed.envelope.number.run),
                    Item::Commit(commit) => {
                        self.tags.push(commit.header.id().into());
                        self.leaves.extend(commit.leaves.iter().cloned());
                    }
                    Item::Leaf(leaf) => self.leaves.push(leaf.clone()),
                    Item::Update(update) => _ = self.forger.ledger.insert_all([update]),
                    _ => {}
                }
                self.overheard.push(item);
            }
            Frame::Talk(_, Talk::Hello(hello)) => self.tags.extend(hello.head),
            Frame::Talk(_, Talk::AskLedger(..)) if self.is_obliging => {
                return Some(Talk::Ledger(self.forger.offer()));
            }
            // It holds something else under the same numbers, so that twins are looked for.
            Frame::Talk(_, Talk::AskShelves(None, _)) if self.is_obliging => {
                let mut tally = Tally::default();
                tally.count = 3;
                return Some(Talk::Shelves(tally, vec![(self.forger.head.tag(), tally)]));
            }
            Frame::Talk(_, Talk::AskBacklog(..) | Talk::AskTwins(_)) if self.is_obliging => {
                return Some(Talk::Backlog(Backlog { finished: 1, ..Backlog::default() }));
            }
            _ => {}
        }
        None
    }

    /// The frames of one turn.
    pub fn frames(&mut self, u: Input) -> Result<Vec<Frame>> {
        let items = match u.int_in_range(0..=9)? {
            0..=3 => return Ok(vec![Frame::Talk(self.forger.group, self.talk(u)?)]),
            4 | 5 => vec![self.new_epoch(u)?.item()],
            6 => pieces(&self.item(u)?, u)?,
            _ => vec![self.item(u)?],
        };
        let group = codec::prefix(&self.forger.group.0);
        let key = maybe(u, |u| Ok(self.epoch(u)?.seal(self.people[VICTIM])))?.flatten();
        let (duty, wants_receipt, is_bounce) = (self.duty(u)?, u.arbitrary()?, rarely(u)?);
        let scope = *u.choose(&[Scope::Whole, Scope::Site, Scope::Crossing, Scope::Crossed])?;
        let frame = |item| {
            let push = Push {
                duty: duty.clone(),
                scope,
                wants_receipt,
                key: key.clone(),
                item: Arc::new(item),
            };
            match (is_bounce, Frame::push(group, push.clone())) {
                (false, frame) => frame,
                (true, Frame::Brief(_, brief)) => Frame::Puzzled(group, brief.label),
                (true, _) => Frame::Bounce(group, push),
            }
        };
        Ok(items.into_iter().map(frame).collect())
    }

    fn talk(&mut self, u: Input) -> Result<Talk> {
        Ok(match u.int_in_range(0..=22)? {
            0..=2 => Talk::Hello(self.hello(u)?),
            3 => Talk::Reaches(few(u, |u| {
                Ok(Reached { person: self.short(u)?, hops: u.arbitrary()?, life_s: u.arbitrary()? })
            })?),
            4 => Talk::Busy(*u.choose(&[Topic::Ledger, Topic::Backlog])?),
            5 => {
                let landmarks = few(u, |u| self.update_id(u))?;
                Talk::AskLedger(Bookmark { resume: landmarks.get(2).copied(), landmarks })
            }
            6 => Talk::Ledger(self.offer(u)?),
            7 => Talk::AskProof(self.tag(u)?, self.asker(u)?),
            8 => Talk::Proof(self.tag(u)?, maybe(u, |u| self.proof(u))?),
            9 => Talk::AskLeaves(Summary { salt: [0; 8], prints: few(u, |u| u.arbitrary())? }),
            10 => Talk::Leaves(few(u, |u| self.leaf(u))?),
            11 => Talk::AskShelves(maybe(u, |u| self.tag(u))?, edge(u)? as u16),
            12 => Talk::Shelves(tally(u)?, few(u, |u| Ok((self.tag(u)?, tally(u)?)))?),
            14 => Talk::AskTwins(AskTwins {
                epoch: self.tag(u)?,
                from: self.spot(u)?,
                until: maybe(u, |u| self.spot(u))?,
                salt: [0; 8],
                prints: few(u, |u| u.arbitrary())?,
            }),
            13 => Talk::AskBacklog(few(u, |u| self.want(u))?, self.asker(u)?),
            19 => Talk::Untold(few(u, |u| self.update(u))?),
            20 => Talk::Entrust(few(u, |u| self.short(u))?),
            21 => Talk::Tie,
            22 => Talk::Listed(self.profile(u)?, self.proof(u)?),
            16 => Talk::AskFallen,
            17 => Talk::Fallen(self.offer(u)?),
            _ => Talk::Backlog(Backlog {
                proofs: few(u, |u| self.proof(u))?,
                messages: few(u, |u| self.message(u))?,
                finished: edge(u)? as u16,
            }),
        })
    }

    fn item(&mut self, u: Input) -> Result<Item> {
        Ok(match u.int_in_range(0..=12)? {
            0 | 1 => Item::Message(self.message(u)?),
            2 | 3 => Item::Update(self.update(u)?),
            4 | 5 => {
                let Proof { header, roster, .. } = self.proof(u)?;
                let (updates, leaves) = (few(u, |u| self.update(u))?, few(u, |u| self.leaf(u))?);
                Item::Commit(Commit { header, roster, updates, leaves })
            }
            6 | 11 => Item::Leaf(self.leaf(u)?),
            7 => Item::Query(self.person(u)?, latest(u, &self.runs)?),
            8 => {
                let (holder, sender, run) =
                    (self.author(u)?, self.person(u)?, latest(u, &self.runs)?);
                let receipt = Receipt {
                    group: self.forger.group,
                    holder,
                    sender,
                    run,
                    counts: ranges(u)?,
                    kind: *u.choose(&[
                        ReceiptKind::Shown,
                        ReceiptKind::Acknowledged,
                        ReceiptKind::Noted,
                    ])?,
                };
                Item::Receipt(Signed::new(&self.forger.identity, receipt))
            }
            9 => Item::Tunnel(self.short(u)?, self.short(u)?, junk(u)?),
            12 => Item::Call(self.short(u)?, few(u, |u| self.short(u))?),
            _ => (*latest(u, &self.overheard)?).clone(),
        })
    }

    fn hello(&mut self, u: Input) -> Result<Hello> {
        let honest = self.forger.hello();
        self.is_obliging = !rarely(u)?;
        Ok(Hello {
            tone: *u.choose(&[Tone::Ask, Tone::Tell, Tone::Answer])?,
            seat: if rarely(u)? { maybe(u, |u| self.update_id(u))? } else { honest.seat },
            you_stand: !rarely(u)?,
            listening: rarely(u)?.then(Default::default),
            echo: self.runs.last().copied(),
            ledger: if rarely(u)? { [u.arbitrary()?; _] } else { honest.ledger },
            head: maybe(u, |u| self.tag(u))?,
            leaves: [u.arbitrary()?; 16],
            tally: tally(u)?,
            seeks: few(u, |u| self.short(u))?,
        })
    }

    /// A sound commit or a made-up epoch, with a few lies in its header.
    fn new_epoch(&mut self, u: Input) -> Result<Forged> {
        self.forger.head = self.epoch(u)?;
        self.forger.head.leaves.extend(self.leaves.iter().map(|leaf| (leaf.person, leaf.clone())));
        match u.int_in_range(0..=4)? {
            0 => self.forger.head = self.forger.invent(edge(u)?, few(u, |u| self.person(u))?),
            1 => _ = self.forger.commit_with_serial(self.person(u)?, edge(u)?),
            _ => _ = self.forger.commit(),
        }
        let mut header = (*self.forger.head.epoch.header).clone();
        for _ in 0..u.int_in_range(0..=2)? {
            self.lie(u, &mut header)?;
        }
        let forged = self.forger.falsify(|true_header| *true_header = header);
        self.tags.push(forged.tag());
        self.epochs.push(forged.clone());
        Ok(forged)
    }

    fn lie(&self, u: Input, header: &mut Header) -> Result<()> {
        match u.int_in_range(0..=6)? {
            0 => header.height = edge(u)?,
            1 => header.height = header.height.wrapping_add(edge(u)?),
            2 => header.parent = maybe(u, |u| Ok(self.epoch(u)?.epoch.id.hash))?,
            3 => header.author = self.person(u)?,
            4 => header.ledger = few(u, |u| self.update_id(u))?,
            5 => header.serials = self.epoch(u)?.epoch.header.serials,
            _ => header.commitment = self.epoch(u)?.epoch.header.commitment,
        }
        Ok(())
    }

    fn update(&mut self, u: Input) -> Result<SignedUpdate> {
        let generation = |u: Input| Ok(edge(u)? as u32);
        let action = match u.int_in_range(0..=4)? {
            0 => Action::Join(few(u, |u| {
                Ok(Invite { profile: self.profile(u)?, generation: generation(u)? })
            })?),
            1 => Action::Remove {
                person: self.person(u)?,
                generation: generation(u)?,
                seen: few(u, |u| self.number(u))?,
                requests: Vec::new(),
            },
            2 => Action::Rename(name(u)?),
            3 => Action::Introduce(self.profile(u)?),
            _ => {
                let founder = Invite { profile: self.profile(u)?, generation: generation(u)? };
                Action::Found { name: name(u)?, nonce: [0; 16], founder }
            }
        };
        if !rarely(u)? {
            return Ok(self.forger.update(action));
        }
        let (under, after) = (maybe(u, |u| self.update_id(u))?, few(u, |u| self.update_id(u))?);
        let update = Update { author: self.author(u)?, under, after, action };
        let update = Arc::new(Signed::new(&self.forger.identity, update));
        self.forger.ledger.insert_all([&update]);
        Ok(update)
    }

    fn offer(&mut self, u: Input) -> Result<Offer> {
        few(u, |u| self.update(u))?;
        let mut offer = self.forger.offer();
        match u.int_in_range(0..=4)? {
            0 => offer.heads = few(u, |u| self.update_id(u))?,
            1 => offer.seat = maybe(u, |u| self.update_id(u))?,
            2 => _ = offer.updates.remove(u.choose_index(offer.updates.len())?),
            3 => offer.updates.reverse(),
            _ => {}
        }
        Ok(offer)
    }

    /// A profile from the ledger, or a new one of someone whose key it has.
    fn profile(&self, u: Input) -> Result<Signed<Profile>> {
        if u.arbitrary()? {
            let known: Vec<_> =
                self.forger.ledger.updates().flat_map(|update| update.profiles()).collect();
            return latest(u, &known).cloned();
        }
        let owner = world::identity(*u.choose(&[MEMBER, REMOVED, STRANGER])?);
        let address = world::address(u.choose_index(PEOPLE + 1)?);
        Ok(Signed::new(
            &owner,
            Profile {
                person: owner.id(),
                name: name(u)?,
                address,
                version: edge(u)?,
                card: [0; 2],
            },
        ))
    }

    fn message(&self, u: Input) -> Result<Sealed> {
        let after = |u: Input| match u.int_in_range(0..=3)? {
            0 => Ok(After::Nothing),
            1 => Ok(After::Previous),
            _ => few(u, |u| self.number(u)).map(After::Messages),
        };
        let under = self.epoch(u)?;
        let honest = self.forger.envelope(&under, 0);
        let envelope = Envelope {
            epoch: if rarely(u)? { self.tag(u)? } else { honest.epoch },
            sender: if rarely(u)? { edge(u)? as u16 } else { honest.sender },
            number: self.number(u)?,
            after: after(u)?,
            except: few(u, |u| Ok((edge(u)? as u16, after(u)?)))?,
            run_ends: few(u, |u| self.number(u))?,
            urgent: u.arbitrary()?,
            is_leftover: rarely(u)?,
        };
        Ok(self.forger.seal(&under, envelope, &"x".repeat(*u.choose(&[1, 0, 2_000, 17_000])?)))
    }

    fn proof(&self, u: Input) -> Result<Proof> {
        let (forged, other, victim) = (self.epoch(u)?, self.epoch(u)?, self.people[VICTIM]);
        let mut proof = forged.proof(victim);
        match u.int_in_range(0..=7)? {
            0 => {}
            1 => proof.key = Forged { key: other.key, ..forged }.seal(victim),
            2 => proof.key = None,
            3 => proof.roster = RosterCode::implicit(&forged.epoch, Some(&other.epoch)),
            4 => proof.roster = RosterCode::explicit(&forged.epoch, Some(&other.epoch)),
            5 => proof.roster.serials = few(u, |u| Ok((edge(u)? as u16, edge(u)?)))?,
            6 => proof.newer_leaf = Some(latest(u, &self.leaves)?),
            _ => {
                let (removed, added) =
                    (few(u, |u| Ok(edge(u)? as u16))?, few(u, |u| self.person(u))?);
                proof.roster.people = People::Explicit { removed, added };
            }
        }
        Ok(proof)
    }

    /// A leaf that it has heard or made. A new one may be in another's name, or of low order.
    fn leaf(&mut self, u: Input) -> Result<SignedLeaf> {
        if u.arbitrary()? {
            let key = if rarely(u)? { [0; 32] } else { self.forger.leaf.key };
            let (group, person) = (self.forger.group, self.author(u)?);
            let (serial, revision) = (edge(u)?, edge(u)?);
            let answers = u.arbitrary::<bool>()?.then_some(edge(u)?);
            let leaf = Leaf { group, person, serial, revision, answers, key };
            self.leaves.push(Arc::new(Signed::new(&self.forger.identity, leaf)));
        }
        latest(u, &self.leaves)
    }

    fn want(&self, u: Input) -> Result<Want> {
        let held = |u: Input| {
            Ok(Held { sender: edge(u)? as u16, run: latest(u, &self.runs)?, counts: ranges(u)? })
        };
        Ok(Want { epoch: self.tag(u)?, held: few(u, held)? })
    }

    fn spot(&self, u: Input) -> Result<Spot> {
        Ok(Spot { sender: edge(u)? as u16, number: self.number(u)? })
    }

    fn duty(&self, u: Input) -> Result<Duty> {
        Ok(match u.int_in_range(0..=3)? {
            0 => Duty::None,
            1 => Duty::Everyone,
            2 => Duty::Row(u.arbitrary()?),
            _ => Duty::These {
                reachable: few(u, |u| self.short(u))?,
                lost: few(u, |u| self.short(u))?,
                hops: u.arbitrary()?,
            },
        })
    }

    fn asker(&mut self, u: Input) -> Result<Asker> {
        Ok(Asker {
            leaf: self.leaf(u)?,
            base: maybe(u, |u| self.tag(u))?,
            is_explicit: u.arbitrary()?,
        })
    }

    fn tag(&self, u: Input) -> Result<EpochTag> {
        let tag = latest(u, &self.tags)?;
        Ok(if rarely(u)? { EpochTag { height: edge(u)?, ..tag } } else { tag })
    }

    fn update_id(&self, u: Input) -> Result<UpdateId> {
        let held = self.forger.ledger.updates().map(|update| update.id());
        latest(u, &[UpdateId::default()].into_iter().chain(held).collect::<Vec<_>>())
    }

    fn number(&self, u: Input) -> Result<Number> {
        Ok(Number { run: latest(u, &self.runs)?, count: edge(u)? as u32 })
    }

    fn epoch(&self, u: Input) -> Result<Forged> {
        latest(u, &self.epochs)
    }

    fn author(&self, u: Input) -> Result<PersonId> {
        if rarely(u)? { self.person(u) } else { Ok(self.forger.id()) }
    }

    fn person(&self, u: Input) -> Result<PersonId> {
        if rarely(u)? {
            Ok(PersonId([u.arbitrary()?; 32]))
        } else {
            u.choose(&self.people).copied()
        }
    }

    fn short(&self, u: Input) -> Result<Short> {
        Ok(codec::prefix(&self.person(u)?.0))
    }
}

/// An item in two pieces, which may disagree on what they are.
fn pieces(item: &Item, u: Input) -> Result<Vec<Item>> {
    let bytes = Bytes::from(codec::encode(item));
    let (audience, whole) = (item.audience(), codec::hash("whole", &bytes));
    let piece = |(index, part): (u16, &[u8])| {
        let (index, count) =
            if rarely(u)? { (edge(u)? as u16, edge(u)? as u16) } else { (index, 2) };
        Ok(Item::Piece(Piece { audience, whole, index, count, bytes: part.to_vec().into() }))
    };
    (0..).zip(bytes.chunks(bytes.len().div_ceil(2))).map(piece).collect()
}

/// Small, or near a limit of some width.
fn edge(u: Input) -> Result<u64> {
    let limit = *u.choose(&[0, 0, 0, 0, 1 << 16, 1 << 32, 1 << 33, HEIGHT_LIMIT])?;
    Ok(limit.wrapping_add_signed(*u.choose(&[0, 1, 2, 3, 4, 5, -1, -2])?))
}

fn ranges(u: Input) -> Result<Ranges> {
    let pairs = few(u, |u| Ok((edge(u)? as u32, edge(u)? as u32)))?;
    Ok(codec::decode(&codec::encode(&pairs)).expect("ranges are pairs on the wire"))
}

fn tally(u: Input) -> Result<Tally> {
    let mut tally = Tally::default();
    (tally.count, tally.hint) = (edge(u)?, [u.arbitrary()?; 8]);
    Ok(tally)
}

fn name(u: Input) -> Result<String> {
    Ok("n".repeat(*u.choose(&[1, 2, 0, 80, 81])?))
}

fn junk(u: Input) -> Result<Bytes> {
    few(u, |u| u.arbitrary()).map(Bytes::from)
}

/// One of some things, counting back from the newest.
fn latest<T: Clone>(u: Input, things: &[T]) -> Result<T> {
    let back = u.choose_index(things.len())?;
    Ok(things[things.len() - 1 - back].clone())
}

fn few<T>(u: Input, mut one: impl FnMut(Input) -> Result<T>) -> Result<Vec<T>> {
    (0..u.int_in_range(0..=3)?).map(|_| one(u)).collect()
}

fn maybe<T>(u: Input, one: impl FnOnce(Input) -> Result<T>) -> Result<Option<T>> {
    if u.int_in_range(0..=2)? == 2 { Ok(None) } else { one(u).map(Some) }
}

fn rarely(u: Input) -> Result<bool> {
    Ok(u.int_in_range(0..=7)? == 7)
}
