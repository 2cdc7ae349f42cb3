//! One group on one node: its parts, and which of them each input goes to.
//!
//! Inputs only record what has happened. [`Group::settle`] then lets each part act on it, in the
//! order in which they depend on each other, so no input has to know all that follows from it.

mod courtesy;
mod gaps;
mod post;
mod presence;
mod reports;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use courtesy::Courtesy;
use gaps::Gaps;
use post::Post;
use presence::Presence;
use rand::{RngExt, seq::IteratorRandom};
use reports::{Carrier, Reports};

use crate::{
    api::{
        self, Content, Delivery, Error, MAX_MEMBERS, Refusal, SeatState, UpdateKind, UpdateState,
    },
    codec::Bytes,
    context::{Cargo, Context, Fallback},
    epochs::{
        Keys,
        header::{self, EpochTag, Header, Proof},
        keyring::Known,
        roster::{Roster, RosterCode},
    },
    identity::{Card, Signed},
    ids::{GroupId, MessageId, PersonId, UpdateId},
    ledger::{
        Offer,
        seats::Seat,
        update::{self, Action, Invite, SignedUpdate, Update},
    },
    link::{Class, Reach},
    messages::{
        Arrival, Mail,
        sealed::{Body, Receipt},
    },
    rebase::{chase::Chase, proposer::Proposer},
    records::{Key, Table},
    repair::{
        backlog::{self, BacklogFetch},
        proofs::{Parking, Prover},
        rounds::Rounds,
        updates::{self, Lead, UpdateFetch},
    },
    spread::Spread,
    time::{Instant, earliest},
    tuning, tunnels,
    wire::{Audience, BodyKind, Duty, Hello, Item, Push, Scope, Short, Talk, Tone, Topic},
};

/// The ledger, seat and head that [`Group::settle`] last acted on.
#[derive(Clone, Copy, Default, PartialEq)]
struct Seen {
    ledger: Option<[u8; 12]>,
    seat: Option<UpdateId>,
    generation: Option<u32>,
    head: Option<EpochTag>,
}

/// One group.
pub struct Group {
    id: GroupId,
    keys: Keys,
    mail: Mail,
    spread: Spread,
    rounds: Rounds,
    updates: UpdateFetch,
    backlog: BacklogFetch,
    parking: Parking,
    chase: Chase,
    proposer: Proposer,
    post: Post,
    gaps: Gaps,
    courtesy: Courtesy,
    presence: Presence,
    reports: Reports,
    seen: Seen,
    opened_at: Instant,
    /// When each member's last new message came.
    spoke_at: BTreeMap<PersonId, Instant>,
}

impl Group {
    /// Loads a group. One that is not on the disk is a *prospect* until its ledger has come.
    pub fn load(cx: &mut Context, id: GroupId) -> Group {
        let keys = Keys::load(id, &mut cx.records, cx.now);
        keys.book.profiles().for_each(|profile| cx.learn_address(profile));
        let (seat, generation) =
            keys.book.seats().standing_seat(cx.me).map(|seat| (seat.join, seat.generation)).unzip();
        let mut rounds = Rounds::new(cx);
        // Whether those who were removed have heard is not kept on disk, so a few are told again.
        let formers = keys
            .book
            .profiles()
            .map(|profile| profile.person)
            .filter(|&p| !keys.book.seats().stands(p));
        let formers = formers.sample(&mut cx.rng, tuning::MOST_SOUGHT);
        rounds.on_members(cx, &keys.book, formers.into_iter());
        Group {
            id,
            mail: Mail::load(id, (cx.me, cx.run), &cx.records, &keys),
            keys,
            spread: Spread::new(id),
            rounds,
            updates: UpdateFetch::new(id),
            backlog: BacklogFetch::new(id),
            parking: Parking::new(id),
            chase: Chase::new(id),
            proposer: Proposer::new(id),
            post: Post::default(),
            gaps: Gaps::default(),
            courtesy: Courtesy::new(),
            presence: Presence::load(id, cx, true),
            reports: Reports::load(id, &cx.records),
            seen: Seen { seat, generation, ..Seen::default() },
            opened_at: cx.now,
            spoke_at: BTreeMap::new(),
        }
    }

    /// Founds a group of one.
    pub fn found(cx: &mut Context, name: &str) -> Group {
        let founder = Invite { profile: cx.own.profile().clone(), generation: 0 };
        let action = Action::Found { name: name.to_owned(), nonce: cx.rng.random(), founder };
        let founding = Update { author: cx.me, under: None, after: Vec::new(), action };
        let mut group = Group::load(cx, GroupId(founding.id().0));
        group.presence = Presence::load(group.id, cx, false);
        let founding = Arc::new(Signed::new(&cx.identity, founding));
        group.keys.book.add(&mut cx.records, &founding);
        group.keys.book.keep_packages(
            &mut cx.records,
            &[founding],
            &[cx.own.package().package.clone()],
        );
        cx.records.put(&Key::own(Table::Group).and(group.id.0), &group.id);
        group.proposer.begin_root(cx, &mut group.keys, 0);
        group
    }

    pub fn id(&self) -> GroupId {
        self.id
    }

    pub fn is_prospect(&self) -> bool {
        self.keys.book.updates().next().is_none()
    }

    /// Whether this is a prospect that has come to nothing.
    pub fn is_abandoned(&self, now: Instant) -> bool {
        self.is_prospect()
            && (!self.updates.is_pending() || now - self.opened_at > tuning::PROSPECT_LIFE)
    }

    /// Whether this person has ever been named in the group.
    pub fn knows(&self, person: PersonId) -> bool {
        self.keys.book.profile(person).is_some()
    }

    /// Whether this person may push this item.
    pub fn heeds(&self, person: PersonId, item: &Item) -> bool {
        self.knows(person) || matches!(item, Item::Tunnel(..)) && self.presence.is_stranger(person)
    }

    // What the client asks for.

    pub fn add(&mut self, cx: &mut Context, cards: &[Card]) -> Result<Vec<UpdateId>, Error> {
        let mut carriers = self.invite(cx, cards)?;
        self.post.await_guests(cx, carriers.keys().copied());
        // The joiners tell their neighbours, so a few are enough to begin with.
        let first: Vec<_> = carriers.keys().copied().sample(&mut cx.rng, tuning::MOST_SOUGHT);
        let report = |card: &Card| {
            let carrier = carriers.remove(&card.profile.person).unwrap_or(Carrier::ALREADY_DONE);
            self.reports.start(cx, &self.keys, UpdateKind::Join(card.profile.person), carrier)
        };
        let ids = cards.iter().map(report).collect();
        self.settle(cx);
        self.greet(cx, first, Tone::Tell);
        Ok(ids)
    }

    pub fn remove(&mut self, cx: &mut Context, person: PersonId) -> Result<UpdateId, Error> {
        let carrier = self.unseat(cx, person)?;
        let id = self.reports.start(cx, &self.keys, UpdateKind::Remove(person), carrier);
        self.settle(cx);
        self.greet(cx, [person], Tone::Tell);
        Ok(id)
    }

    /// Starts one join for all of these people who have no seat.
    fn invite(
        &mut self,
        cx: &mut Context,
        cards: &[Card],
    ) -> Result<BTreeMap<PersonId, Carrier>, Error> {
        let seats = self.keys.book.seats();
        let seat = seats.standing_seat(cx.me).ok_or(Error::NotAMember)?.generation;
        let new = cards.iter().map(|card| (card.profile.person, card));
        let new: BTreeMap<_, _> = new.filter(|&(person, _)| !seats.stands(person)).collect();
        if seats.standing().len() + new.len() > MAX_MEMBERS {
            return Err(Error::GroupFull);
        }
        let invite = |(&person, card): (_, &&Card)| Invite {
            profile: card.profile.clone(),
            generation: seats.next_generation(person),
        };
        let invites: Vec<Invite> = new.iter().map(invite).collect();
        if invites.is_empty() {
            return Ok(BTreeMap::new());
        }
        let packages = new.values().filter_map(|card| card.package.clone()).collect();
        let id = self.start(cx, Action::Join(invites.clone()), packages)?;
        let carrier = |Invite { profile, generation }| {
            (profile.person, Carrier::Ledger { id, seat, generation })
        };
        Ok(invites.into_iter().map(carrier).collect())
    }

    /// Starts the removal of this person, if they have a seat.
    fn unseat(&mut self, cx: &mut Context, person: PersonId) -> Result<Carrier, Error> {
        let seats = self.keys.book.seats();
        let seat = seats.standing_seat(cx.me).ok_or(Error::NotAMember)?.generation;
        let Seat { generation, state, .. } = seats.get(person).ok_or(Error::UnknownPerson)?;
        if state != SeatState::Standing {
            return Ok(Carrier::ALREADY_DONE);
        }
        let seen = self.mail.inbox.last_shown(&cx.records, person);
        let id = self.start(cx, Action::Remove { person, generation, seen }, Vec::new())?;
        Ok(Carrier::Ledger { id, seat, generation })
    }

    /// Starts again the updates that fell through no fault of this node's seat.
    fn restart_fallen(&mut self, cx: &mut Context) {
        while let Some((at, kind)) = self.reports.next_fallen(cx, &self.keys) {
            let carrier = match kind {
                UpdateKind::Join(person) => {
                    let card = self.card_of(cx, person);
                    self.invite(cx, card.as_slice()).map(|mut carriers| carriers.remove(&person))
                }
                UpdateKind::Remove(person) => self.unseat(cx, person).map(Some),
                UpdateKind::Refresh => Ok(None),
            };
            let carrier = match carrier {
                Err(Error::GroupFull) => Carrier::Closed(UpdateState::Refused(Refusal::GroupFull)),
                other => other.ok().flatten().unwrap_or(Carrier::ALREADY_DONE),
            };
            self.reports.carry_again(&mut cx.records, at, carrier);
        }
    }

    pub fn refresh(&mut self, cx: &mut Context) -> Result<UpdateId, Error> {
        self.keys.book.seats().standing_seat(cx.me).ok_or(Error::NotAMember)?;
        self.proposer.on_own_update(cx);
        cx.links.renew_sessions();
        let carrier = self.reports.next_refresh(&self.keys);
        Ok(self.reports.start(cx, &self.keys, UpdateKind::Refresh, carrier))
    }

    pub fn rename(&mut self, cx: &mut Context, name: &str) -> Result<(), Error> {
        self.start(cx, Action::Rename(name.to_owned()), Vec::new()).map(|_| ())
    }

    pub fn withdraw(&mut self, cx: &mut Context, person: PersonId) -> Result<(), Error> {
        self.keys
            .book
            .questions()
            .find(|&asked_about| asked_about == person)
            .ok_or(Error::NoQuestion)?;
        self.keys.book.withdraw(&mut cx.records, person);
        Ok(())
    }

    pub fn send(&mut self, cx: &mut Context, content: Content) -> Result<MessageId, Error> {
        self.keys.book.seats().standing_seat(cx.me).ok_or(Error::NotAMember)?;
        if self.mail.outbox.is_full()
            || cx.links.queued_bytes() > tuning::link::MOST_QUEUED_BYTES / 4
        {
            return Err(Error::Busy);
        }
        let number = self.mail.outbox.next_number();
        let clock = self.mail.inbox.note_own(&mut cx.records, number);
        Ok(self.mail.outbox.accept(
            &mut cx.records,
            number,
            Body { content, clock, sent_at_unix_s: cx.unix_s },
        ))
    }

    /// Signs an update, takes it and pushes it.
    fn start(
        &mut self,
        cx: &mut Context,
        action: Action,
        packages: Vec<Bytes>,
    ) -> Result<UpdateId, Error> {
        let update = self.keys.book.draft(cx.me, action).ok_or(Error::NotAMember)?;
        let (id, update) = (update.id(), Arc::new(Signed::new(&cx.identity, update)));
        self.keys.book.add(&mut cx.records, &update);
        self.on_updates(cx, std::slice::from_ref(&update), &packages);
        self.proposer.on_own_update(cx);
        let cargo = Cargo::new(Arc::new(Item::Update(update, packages)), self.keys.members(), None);
        self.spread.broadcast(cx, &self.keys.book, [cargo]);
        Ok(id)
    }

    /// Pings a few of the members who have been silent, and one who is lost and may be back.
    pub fn watch(&self, cx: &mut Context) {
        let seats = self.keys.book.seats();
        let members = || seats.all().map(|(id, _)| id).filter(|&id| seats.stands(id));
        let patience = tuning::WATCHED_SILENCE_PER_MEMBER * members().count() as u32;
        let (lost, silent): (Vec<_>, Vec<_>) = members()
            .filter(|&id| {
                id != cx.me && cx.links.heard_at(id).is_none_or(|at| cx.now - at > patience)
            })
            .partition(|&id| cx.links.reach(id) == Reach::Lost);
        let mut chosen = silent.into_iter().sample(&mut cx.rng, tuning::WATCH_PINGS);
        chosen.extend(lost.into_iter().choose(&mut cx.rng));
        for id in chosen {
            cx.locate(id);
            cx.links.ping(cx.now, id);
        }
    }

    // What the client reads.

    pub fn view(&self, cx: &Context, now: Instant) -> api::Group {
        // In a large group most members are never tried, and the neighbours are a sample of them.
        let neighbours = self.rounds.neighbours();
        let answering = neighbours.iter().filter(|&&person| cx.links.reach(person) <= Reach::Far);
        let is_crowd_there = 2 * answering.count() > neighbours.len();
        let member = |(id, seat): (PersonId, Seat)| api::Member {
            id,
            name: self
                .keys
                .book
                .profile(id)
                .map(|profile| profile.name.clone())
                .unwrap_or_default(),
            seat: seat.state,
            added_by: seat.inviter,
            last_heard_ms_ago: cx
                .links
                .heard_at(id)
                .max(self.spoke_at.get(&id).copied())
                .map(|at| (now - at).as_millis() as u64),
            in_reach: match cx.links.reach(id) {
                Reach::Untried => id == cx.me || self.spoke_at.contains_key(&id) || is_crowd_there,
                _ => self.spread.routes.reaches(cx, id),
            },
        };
        let (members, former) =
            self.keys.book.seats().all().map(member).partition(|m| m.seat == SeatState::Standing);
        let epoch = self.keys.branch.head().map(|head| api::Epoch {
            id: head.epoch.id,
            key_fingerprint: head.state.read_key.fingerprint(),
            roster: head.epoch.roster.to_vec(),
        });
        api::Group {
            id: self.id,
            name: self.keys.book.name().to_owned(),
            standing: self.presence.standing(cx, &self.keys),
            epoch,
            members,
            former,
            waiting: self.sealing_epoch(cx).err().filter(|_| self.keys.book.seats().stands(cx.me)),
            to_go: self.backlog.to_go().saturating_add(self.mail.inbox.early()),
            questions: self.keys.book.questions().collect(),
            old_states: self.keys.branch.old_states(),
        }
    }

    pub fn epoch_tree(&self) -> Vec<api::TreeEpoch> {
        let mine =
            self.keys.branch.tag().into_iter().flat_map(|head| self.keys.keyring.ancestry(head));
        let mine: Vec<_> = mine.map(|known| known.epoch.id).collect();
        let vertex = |Known { epoch, .. }: &Known| api::TreeEpoch {
            id: epoch.id,
            parent: epoch.header.parent,
            author: epoch.header.author,
            on_my_branch: mine.contains(&epoch.id),
        };
        self.keys.keyring.all_recent().map(vertex).collect()
    }

    pub fn delivery(&self, cx: &Context, id: MessageId) -> Option<Delivery> {
        self.mail.outbox.delivery(&cx.records, id)
    }

    pub fn reports(&self) -> Vec<api::UpdateReport> {
        self.reports.all()
    }

    pub fn card_of(&self, cx: &Context, person: PersonId) -> Option<Card> {
        let profile = self.keys.book.profile(person)?.clone();
        Some(Card { profile, package: self.keys.book.package(&cx.records, person) })
    }

    // What the links tell.

    pub fn on_found(&mut self, cx: &mut Context, peer: PersonId) {
        self.post.hurry(cx);
        if self.rounds.may_welcome(cx, &self.keys.book, peer) {
            self.greet(cx, [peer], self.tone());
        }
    }

    pub fn on_lost(&mut self, cx: &mut Context, peer: PersonId) {
        self.rounds.on_lost(cx, &self.keys.book, peer);
    }

    pub fn on_late(&mut self, cx: &mut Context, fallback: Fallback) {
        let audience = fallback.cargo.item.audience();
        if !matches!(audience, Audience::Entrants(epoch, _) if self.chase.is_beaten(&self.keys, epoch))
        {
            self.spread.on_late(cx, &self.keys.book, fallback);
        }
    }

    /// A member does not know the group yet. It is told, and its duty falls back to this node.
    pub fn on_bounce(&mut self, cx: &mut Context, peer: PersonId, push: Push) {
        if !matches!(*push.item, Item::Piece(_)) && push.scope != Scope::Site {
            self.greet(cx, [peer], Tone::Tell);
        }
        if let Some(crowd) =
            self.audience(push.item.audience()).filter(|_| self.keys.book.seats().stands(peer))
        {
            let cargo = Cargo { scope: push.scope, ..Cargo::new(push.item, crowd, None) };
            self.spread.on_bounce(cx, &self.keys.book, cargo, peer, push.duty);
        }
    }

    /// Checks an item, takes it in, and passes it on as its duty says.
    pub fn on_push(&mut self, cx: &mut Context, from: PersonId, push: Push) {
        let mut known = None;
        if let Audience::Readers(epoch) | Audience::Entrants(epoch, _) = push.item.audience() {
            let needs_key = matches!(push.item.audience(), Audience::Readers(_));
            push.key.as_ref().inspect(|key| self.keys.keyring.learn_key(epoch, key));
            known = self
                .keys
                .keyring
                .get(&cx.records, cx.now, epoch)
                .filter(|k| !needs_key || k.own_key().is_some());
            if known.is_none() {
                // A key that came with it will do once the proof is here, and if not, it is false.
                let may_have_key = push.key.is_some() && self.keys.keyring.recent(epoch).is_none();
                return self.parking.want(cx, epoch, needs_key && !may_have_key, from, Some(push));
            }
        }
        let mut keyed = known
            .as_ref()
            .filter(|_| push.key.is_some())
            .and_then(|known| post::if_young(cx, known));
        let is_member = self.keys.book.seats().stands(from);
        let is_worth_carrying = match (&*push.item, known) {
            (Item::Message(sealed), Some(known)) => {
                let sender = known
                    .epoch
                    .roster
                    .get(usize::from(sealed.envelope.sender))
                    .copied()
                    .unwrap_or_default();
                if !self.keys.book.holds_all(&known.epoch.header.ledger) {
                    self.updates.note_later(cx, Lead::unspoken(from), &known.epoch.header.ledger);
                }
                let arrival =
                    self.mail.receive(&mut cx.records, cx.now, &mut self.keys, known, sealed);
                if arrival == Arrival::New {
                    self.rounds.on_message(cx.now);
                    self.knows(sender).then(|| self.spoke_at.insert(sender, cx.now));
                }
                if push.wants_receipt && arrival == Arrival::New {
                    post::promise_receipt(
                        cx,
                        self.id,
                        &self.mail,
                        sender,
                        sealed.envelope.number.run,
                    );
                }
                arrival != Arrival::Refused
            }
            (Item::Update(update, packages), _) => {
                self.on_pushed_update(cx, from, update, packages)
            }
            (Item::Notice(header, roster), _) => {
                let is_news = self.on_notice(cx, from, header, roster, &push);
                keyed = self
                    .keys
                    .keyring
                    .recent(header.id().into())
                    .filter(|_| push.key.is_some())
                    .cloned();
                is_news
            }
            (Item::Body(epoch, kind, body), Some(known)) => {
                (is_member || self.keys.book.seats().stands(known.epoch.header.author))
                    && !self.chase.is_beaten(&self.keys, *epoch)
                    && self.chase.bodies.add(cx.now, &known.epoch, *kind, body)
            }
            (Item::Ticket(package, committer), _) => {
                self.proposer.on_ticket(cx, &self.keys, package, *committer)
            }
            (Item::Query(sender, run), _) => {
                self.spread.routes.on_relayed(cx, &self.keys.book, sender.short(), from);
                post::promise_receipt(cx, self.id, &self.mail, *sender, *run);
                true
            }
            (Item::Receipt(receipt), _) => self.on_receipt(cx, receipt),
            (Item::Piece(piece), _) => {
                let is_beaten = matches!(piece.audience, Audience::Entrants(epoch, _) if self.chase.is_beaten(&self.keys, epoch));
                if let Some(item) = self.spread.assembly.add(cx.now, piece) {
                    self.on_push(
                        cx,
                        from,
                        Push {
                            duty: Duty::None,
                            scope: Scope::Whole,
                            item: Arc::new(item),
                            ..push.clone()
                        },
                    );
                }
                // A piece can't be checked by itself, so only a member's word is taken for it.
                is_member && !is_beaten
            }
            (Item::Tunnel(sender, to, datagram), _) => {
                self.spread.routes.on_relayed(cx, &self.keys.book, *sender, from);
                if *to == cx.me.short() {
                    cx.tunnels.links.receive(
                        cx.now,
                        tunnels::address(self.id.short(), *sender),
                        datagram,
                    );
                }
                true
            }
            (Item::Message(_) | Item::Body(..), None) => false,
        };
        if is_worth_carrying
            && (push.duty != Duty::None || push.scope != Scope::Whole)
            && let Some(crowd) = self.audience(push.item.audience())
            && (is_member || self.courtesy.carries(cx.now, &push.item))
        {
            self.spread.carry(
                cx,
                &self.keys.book,
                Cargo { scope: push.scope, ..Cargo::new(push.item, crowd, keyed) },
                from,
                &push.duty,
            );
        }
    }

    pub fn on_talk(&mut self, cx: &mut Context, peer: PersonId, talk: Talk) {
        let is_heeded =
            self.keys.book.seats().stands(peer) || self.is_prospect() || cx.has_room_to_spare(0);
        let (keys, mail) = (&mut self.keys, &mut self.mail);
        let answer = match talk {
            Talk::Ledger(offer, packages) => return self.on_offer(cx, peer, &offer, &packages),
            Talk::Busy(Topic::Ledger) => return self.updates.on_busy(cx, peer),
            _ if !is_heeded => return,
            Talk::Hello(hello) => return self.on_hello(cx, peer, &hello),
            _ if keys.book.updates().next().is_none() => return,
            Talk::Busy(Topic::Way) => return self.chase.on_busy(cx, peer),
            Talk::Busy(Topic::Backlog) => return self.backlog.on_busy(cx, peer),
            Talk::AskLedger(landmarks, head) => {
                updates::serve(cx, keys, self.presence.seat_for(cx, keys, peer), &landmarks, head)
            }
            Talk::AskProof(epoch, basis) => {
                let known = keys.keyring.get(&cx.records, cx.now, epoch);
                let may_know = |known: &Known| {
                    known.epoch.roster.lists(peer) || keys.book.seats().stands(peer)
                };
                let Some(known) = known.filter(may_know) else { return };
                Talk::Proof(Prover::new(cx, keys, peer, basis).prove(&known))
            }
            // The asker has mistaken this node for a near one, and so may many in its site.
            Talk::AskPieces(.., false)
                if cx.spans_sites(keys.book.seats().standing().len()) && cx.links.is_far(peer) =>
            {
                return;
            }
            Talk::AskPieces(epoch, kind, held, is_for_site) if keys.book.seats().stands(peer) => {
                let body = self
                    .chase
                    .bodies
                    .get(epoch, kind)
                    .map(|body| Item::Body(epoch, kind, (**body).clone()));
                return self.spread.resend(
                    cx,
                    (peer, if is_for_site { Scope::Crossed } else { Scope::Whole }),
                    Audience::Entrants(epoch, kind),
                    body,
                    &held,
                );
            }
            Talk::AskWay(ask) => self.chase.serve(cx, keys, peer, &ask),
            Talk::AskShelves(above, count) => {
                backlog::serve_shelves(cx, keys, mail, peer, above, count)
            }
            Talk::AskBacklog(wants, basis) => {
                backlog::serve_backlog(cx, keys, mail, peer, &wants, basis)
            }
            Talk::Shelves(total, page) => {
                return self.backlog.on_shelves(cx, keys, mail, peer, (total, &page));
            }
            // An epoch is only its author's word, so a stranger could bring one to write under.
            Talk::Backlog(_) if keys.book.profile(peer).is_none() => return,
            Talk::Backlog(batch) => {
                if self.backlog.on_backlog(cx, keys, mail, peer, &batch) {
                    self.rounds.on_change(cx);
                }
                return;
            }
            Talk::Proof(proof) => {
                let epoch = proof.header.id().into();
                if self.parking.expects(epoch)
                    && keys.keyring.learn(&cx.records, cx.now, &keys.book, &proof).is_none()
                {
                    self.parking.on_undecodable(epoch);
                }
                return;
            }
            Talk::Way(way) if keys.book.seats().stands(peer) => {
                return self.chase.on_way(
                    cx,
                    keys,
                    &mut self.spread,
                    (peer, &way),
                    self.reports.refreshes(),
                );
            }
            Talk::Reaches(reached)
                if keys.book.profile(peer).is_some() || self.presence.is_stranger(peer) =>
            {
                if self.spread.routes.learn(cx, &keys.book, peer, &reached)
                    && keys.book.seats().standing().len() <= tuning::DIRECT_MEMBERS
                {
                    self.post.hurry(cx);
                    self.rounds.quicken(cx);
                }
                return;
            }
            Talk::Way(_) | Talk::Reaches(_) | Talk::AskPieces(..) => return,
        };
        if self.keys.book.seats().stands(peer) {
            cx.talk(self.id, peer, answer);
        } else {
            cx.talk_in(Class::Backlog, self.id, peer, answer);
        }
    }

    /// A sync has made a receipt true.
    pub fn send_receipt(&mut self, cx: &mut Context, receipt: Receipt) {
        let (sender, item) = (receipt.sender, Item::Receipt(Signed::new(&cx.identity, receipt)));
        self.spread.send(
            cx,
            &self.keys.book,
            Cargo::new(Arc::new(item), self.keys.members(), None),
            &[sender],
        );
    }

    /// Carries a tunnel's datagram.
    pub fn send_through(&mut self, cx: &mut Context, peer: Short, datagram: Vec<u8>) {
        let item = Item::Tunnel(cx.me.short(), peer, datagram.into());
        let cargo = Cargo::new(Arc::new(item), self.keys.members(), None);
        self.spread.send(cx, &self.keys.book, cargo, self.keys.book.complete(peer).as_slice());
    }

    /// Says hello through a tunnel to those who are reached only through others, if those others
    /// may be unable to pass on all that they are owed.
    fn greet_beyond(&self, cx: &mut Context, peers: impl IntoIterator<Item = PersonId>) {
        let (keys, archive) = (&self.keys, &self.mail.archive);
        for peer in peers {
            let Some(via) = self.spread.routes.lasting_via(cx, peer) else { continue };
            let is_small = keys.book.seats().standing().len() <= tuning::DIRECT_MEMBERS;
            // Across a schism not even updates are passed on, and the peer may know who is right.
            let is_needed = self.presence.rivals().any(|rival| rival == via)
                || archive
                    .shelves_for((&cx.records, &keys.keyring), peer, None)
                    .take(if is_small { tuning::SHELF_PAGES.1 } else { tuning::OPEN_SHELVES })
                    .any(|shelf| !shelf.lists(&cx.records, &keys.keyring, via));
            let is_level = cx.tunnels.is_level(cx.now, (self.id, peer), archive.total_for(peer));
            if is_needed
                && !is_level
                && cx.tunnels.has_room(cx.now, peer)
                && cx.links.reach(peer) == Reach::Lost
            {
                cx.tunnels.open(cx.now, self.id, peer);
                self.greet(cx, [peer], Tone::Ask);
            }
        }
    }

    pub fn next_knock(&mut self) -> Option<PersonId> {
        self.rounds.next_knock(&self.keys.book)
    }

    fn on_hello(&mut self, cx: &mut Context, peer: PersonId, hello: &Hello) {
        let lead = Lead {
            peer,
            digest: Some(hello.ledger),
            seat: hello.seat,
            is_sure: !hello.is_listening,
        };
        if !self.updates.note(cx, &self.keys, lead) && hello.seat.is_some() {
            self.presence.on_heard(&self.keys, peer, lead.is_sure);
        }
        if self.is_prospect() {
            return;
        }
        let keys = &self.keys;
        let (is_member, has_my_ledger) =
            (keys.book.seats().stands(peer), hello.ledger == keys.book.digest());
        self.presence.on_hello(cx, keys, peer, hello);
        if self.knows(peer) {
            let lacking = hello.tally.count.saturating_sub(self.mail.archive.total_for(peer).count);
            // Hellos between sites are rare when all is quiet, and the lot may fall on nobody.
            let is_starved = lacking > 0 && self.gaps.has_overdue();
            if is_starved || self.rounds.may_fetch_from(cx, &keys.book, peer, lacking) {
                self.backlog.note(
                    cx,
                    keys,
                    &self.mail,
                    peer,
                    hello.tally,
                    hello.tone == Tone::Tell,
                );
            }
            if hello.tally == self.mail.archive.total_for(peer) {
                self.gaps.on_level(peer);
                cx.tunnels.on_level(cx.now, (self.id, peer), hello.tally);
            }
        }
        // Someone who was invited again and has yet to hear of it is still in an epoch of old.
        let is_current = hello.seat.is_none_or(|seat| {
            !keys.book.holds(seat) || keys.book.seats().stands_under(peer, Some(seat))
        });
        self.chase.on_claim(cx, keys, peer, hello.head.filter(|_| is_current));
        if self.knows(peer) {
            self.spread.routes.inquire(cx, &keys.book, peer, &hello.seeks);
        }
        if is_member {
            hello.target.inspect(|&target| self.chase.on_hearsay(cx, target));
            let is_large = keys.book.seats().standing().len() > tuning::DIRECT_MEMBERS;
            if is_large && hello.head.is_some_and(|head| self.chase.is_beaten(keys, head)) {
                self.proposer.on_loser(cx);
            }
            if has_my_ledger && self.reports.has_unsettled() {
                self.reports.review(cx, keys, (true, hello.head == keys.branch.tag()));
            }
        } else if hello.seat.is_none() {
            self.rounds.on_aware(peer);
        }
        let is_further = is_member
            && keys.branch.tag().is_some_and(|head| crate::epochs::winner::beats(head, hello.head));
        if hello.tone == Tone::Ask || hello.tone == Tone::Tell && (is_further || !has_my_ledger) {
            self.greet(cx, [peer], Tone::Answer);
        }
    }

    fn on_offer(&mut self, cx: &mut Context, peer: PersonId, offer: &Offer, packages: &[Bytes]) {
        let is_sound = |update: &SignedUpdate| {
            self.keys.book.holds(update.id()) || update::is_well_formed(update)
        };
        if !self.updates.expects(peer) || !offer.updates.iter().all(is_sound) {
            return;
        }
        let was_prospect = self.is_prospect();
        let new = self.keys.book.take(&mut cx.records, cx.me, peer, offer);
        self.on_updates(cx, &new, packages);
        let is_whole = self.keys.book.holds_all(&offer.heads);
        self.updates.on_offer(cx, &self.keys, (peer, offer), !is_whole && !new.is_empty());
        if !is_whole && self.presence.on_refused_offer(cx, &self.keys, peer, offer) {
            self.greet(cx, [peer], Tone::Tell);
        }
        if was_prospect && !self.is_prospect() {
            cx.records.put(&Key::own(Table::Group).and(self.id.0), &self.id);
            self.presence = Presence::load(self.id, cx, true);
            self.settle(cx);
            self.greet(cx, self.rounds.neighbours().to_vec(), Tone::Ask);
        }
        if !new.is_empty() || self.presence.is_listening() && is_whole {
            self.greet(cx, [peer], Tone::Ask);
        }
    }

    fn on_pushed_update(
        &mut self,
        cx: &mut Context,
        from: PersonId,
        update: &SignedUpdate,
        packages: &[Bytes],
    ) -> bool {
        let id = update.id();
        if !update::is_well_formed(update) {
            return false;
        }
        let is_by_member = self.keys.book.seats().stands_under(update.author, update.under);
        if is_by_member {
            self.updates.pushed_at = Some(cx.now);
            let offer = Offer { updates: vec![update.clone()], heads: vec![id], seat: None };
            let new = self.keys.book.take(&mut cx.records, cx.me, from, &offer);
            self.on_updates(cx, &new, packages);
        }
        if !self.keys.book.holds(id) {
            self.updates.note(cx, &self.keys, Lead::unspoken(from));
        }
        is_by_member || self.keys.book.holds(id)
    }

    fn on_updates(&mut self, cx: &mut Context, new: &[SignedUpdate], packages: &[Bytes]) {
        self.keys.book.keep_packages(&mut cx.records, new, packages);
        new.iter()
            .flat_map(|update| update.profiles())
            .for_each(|profile| cx.learn_address(profile));
    }

    fn on_notice(
        &mut self,
        cx: &mut Context,
        from: PersonId,
        header: &Signed<Header>,
        roster: &RosterCode,
        push: &Push,
    ) -> bool {
        let (keys, tag) = (&mut self.keys, EpochTag::from(header.id()));
        if !keys.book.seats().stands(header.author) {
            return false;
        }
        let proof = Proof { header: header.clone(), roster: roster.clone(), key: push.key.clone() };
        // On another branch the roster can't be decoded, and the notice is news all the same.
        let is_learned = keys.keyring.learn(&cx.records, cx.now, &keys.book, &proof).is_some();
        if !(is_learned && push.duty == Duty::None || header::is_well_formed(header, self.id)) {
            return false;
        }
        self.chase.on_notice(cx, keys, header.author, tag);
        if !keys.book.holds_all(&header.ledger) {
            self.updates.note_later(cx, Lead::unspoken(from), &header.ledger);
        }
        !self.chase.is_beaten(keys, tag)
    }

    fn on_receipt(&mut self, cx: &mut Context, receipt: &Signed<Receipt>) -> bool {
        if (receipt.group, receipt.sender) == (self.id, cx.me)
            && self.mail.outbox.wants(receipt)
            && receipt.is_genuine()
        {
            self.mail.outbox.on_receipt(&mut cx.records, cx.now, receipt);
        }
        receipt.sender != cx.me
    }

    // What follows from all of that.

    /// Lets every part act on what has happened, and says when that is next needed.
    pub fn settle(&mut self, cx: &mut Context) -> Instant {
        for lead in self.updates.poll(cx, &self.keys).into_iter().filter(|lead| lead.seat.is_some())
        {
            self.presence.on_heard(&self.keys, lead.peer, lead.is_sure);
        }
        if self.is_prospect() {
            return self.updates.deadline(cx).unwrap_or(cx.now + tuning::PROSPECT_LIFE);
        }
        self.follow_ledger(cx);
        self.keys.branch.tick(&mut cx.records, cx.now);
        for (from, push) in self.parking.poll(cx, &self.keys) {
            self.on_push(cx, from, push);
        }
        self.chase.poll(cx, &mut self.keys, &self.spread, &self.rounds);
        self.presence.poll(cx, &self.keys, self.is_catching_up(cx));
        let is_pressed = self.mail.outbox.is_waiting() || self.reports.has_pending();
        // A root lists nobody else, so the wait for one can run while this node listens.
        let must_wait = self.presence.is_listening() && self.keys.branch.head().is_some()
            || self.chase.must_wait(cx, &self.keys, is_pressed);
        self.proposer.poll(
            cx,
            &mut self.keys,
            &mut self.chase,
            &mut self.spread,
            self.reports.refreshes(),
            must_wait,
        );
        self.follow_head(cx);
        self.introduce(cx);
        self.release(cx);
        self.unblock_inbox(cx);

        let is_small = self.keys.book.seats().standing().len() <= tuning::DIRECT_MEMBERS;
        if self.spread.routes.poll(cx) && is_small {
            self.rounds.on_change(cx);
        }
        let asked = self.post.poll(cx, &self.keys, &mut self.mail, &mut self.spread);
        self.greet(cx, asked.iter().copied(), Tone::Tell);
        self.greet_beyond(cx, asked);
        let behind = self.backlog.poll(cx, &self.keys, &self.mail);
        self.greet(cx, behind, Tone::Answer);
        let is_restless = self.tone() == Tone::Ask || self.chase.target(&self.keys).is_some();
        let is_bridge = self.spread.routes.is_bridge(cx.now);
        if let Some(partners) = self.rounds.poll(cx, &self.keys.book, is_restless, is_bridge) {
            self.keys.keyring.expire(cx.now);
            if self.spread.scout(cx, &self.keys.book) {
                self.rounds.hurry(cx);
            }
            let rival = self.presence.rivals().choose(&mut cx.rng);
            self.greet(cx, partners.into_iter().chain(rival), self.tone());
            let beyond = self.spread.routes.routed().sample(&mut cx.rng, 3);
            self.greet_beyond(cx, beyond);
        }

        let parts = [
            self.updates.deadline(cx),
            self.backlog.deadline(cx),
            self.chase.deadline(cx),
            self.parking.deadline(),
            self.spread.routes.deadline(),
        ];
        let more = [
            self.proposer.deadline(),
            self.post.deadline(),
            self.gaps.deadline(),
            self.mail.inbox.deadline(),
            self.presence.deadline(),
            self.keys.branch.deadline(),
        ];
        let deadline = earliest(parts.into_iter().chain(more))
            .map_or(self.rounds.due_at(), |at| at.min(self.rounds.due_at()));
        deadline.max(cx.now + Duration::from_micros(100))
    }

    /// Whether something is being fetched that this node should have before it seals: updates, or
    /// messages that may show that those which it found waiting on its disk were sent long ago.
    fn is_catching_up(&self, cx: &Context) -> bool {
        self.updates.is_pending()
            || self.presence.is_listening()
                && self.backlog.is_pending()
                && self.mail.outbox.has_leftovers(&cx.records)
    }

    fn follow_ledger(&mut self, cx: &mut Context) {
        let (digest, seats) = (self.keys.book.digest(), self.keys.book.seats());
        if self.seen.ledger.replace(digest) == Some(digest) {
            return;
        }
        let has_lost_seat = self.seen.seat.is_some() && !seats.stands_under(cx.me, self.seen.seat);
        self.updates.on_change(digest, self.seen.seat.is_some() && !has_lost_seat);
        let seat = seats.standing_seat(cx.me);
        let generation =
            std::mem::replace(&mut self.seen.generation, seat.map(|seat| seat.generation));
        self.seen.seat = seat.map(|seat| seat.join);
        let before = self.rounds.neighbours().to_vec();
        let listed =
            self.keys.branch.head().into_iter().flat_map(|head| head.epoch.roster.iter().copied());
        self.rounds.on_members(
            cx,
            &self.keys.book,
            listed.chain(before).filter(|&person| !seats.stands(person)),
        );
        self.rounds.on_change(cx);
        if has_lost_seat {
            self.keys.branch.clear(&mut cx.records, &mut self.keys.keyring, cx.now);
        }
        // With the same seat by another join, a refresh is done again in the next epoch.
        if generation != self.seen.generation {
            self.reports.close_refreshes(cx);
        }
        self.restart_fallen(cx);
        self.reports.review(cx, &self.keys, (false, false));
        self.follow_ledger(cx);
    }

    fn follow_head(&mut self, cx: &mut Context) {
        if std::mem::replace(&mut self.seen.head, self.keys.branch.tag()) != self.keys.branch.tag()
        {
            cx.stats.old_states_max =
                cx.stats.old_states_max.max(self.keys.branch.old_states() as u64);
            self.rounds.on_change(cx);
            self.reports.review(cx, &self.keys, (false, false));
            self.presence.poll(cx, &self.keys, self.is_catching_up(cx));
        }
    }

    /// Tells the group this node's name and address, if it has old ones.
    fn introduce(&mut self, cx: &mut Context) {
        let known = self
            .keys
            .book
            .profile(cx.me)
            .filter(|_| !self.presence.is_listening() && self.seen.seat.is_some());
        if known.is_some_and(|known| {
            known != cx.own.profile() && cx.own.supersedes(&cx.identity, &mut cx.records, known)
        }) {
            _ = self.start(cx, Action::Introduce(cx.own.profile().clone()), Vec::new());
            self.follow_ledger(cx);
        }
    }

    /// Shows the messages that have waited for updates, or for messages that nobody has.
    fn unblock_inbox(&mut self, cx: &mut Context) {
        let sources = (&self.keys.book, &mut self.keys.keyring, &self.mail.archive);
        self.mail.inbox.resume(&mut cx.records, cx.now, sources);
        let in_reach = |cx: &Context, keys: &Keys| {
            let circle = self.rounds.circle(&keys.book);
            circle.filter(|&person| self.spread.routes.reaches(cx, person)).collect()
        };
        let asked = self.gaps.poll(cx, &mut self.keys, &mut self.mail, in_reach);
        self.greet_beyond(cx, asked.iter().copied());
        self.greet(cx, asked, Tone::Ask);
    }

    fn release(&mut self, cx: &mut Context) {
        if !self.mail.outbox.is_waiting() {
            return;
        }
        if self.seen.seat.is_none() {
            return self.mail.outbox.abandon(&mut cx.records);
        }
        match self.sealing_epoch(cx) {
            Ok(known) => {
                self.post.release(cx, &self.keys, &mut self.mail, &mut self.spread, &known);
                self.rounds.on_message(cx.now);
            }
            Err(reason) => {
                self.mail.outbox.hold(&mut cx.records, reason);
                let is_keyless = |&target: &EpochTag| {
                    self.keys.keyring.recent(target).is_none_or(|known| known.own_key().is_none())
                };
                if let Some(target) = self.chase.target(&self.keys).filter(is_keyless)
                    && let Some(witness) = self.chase.witness(cx, target)
                {
                    self.parking.want(cx, target, true, witness, None);
                }
            }
        }
    }

    fn sealing_epoch(&self, cx: &Context) -> Result<Known, api::WaitReason> {
        post::sealing_epoch(
            cx,
            &self.keys,
            self.chase.target(&self.keys),
            self.presence.is_listening(),
            self.post.guests(cx.now),
        )
    }

    fn audience(&self, audience: Audience) -> Option<Roster> {
        let epoch = |tag| self.keys.keyring.recent(tag).map(|known| &known.epoch);
        match audience {
            Audience::Members => Some(self.keys.members()),
            Audience::Readers(tag) => Some(epoch(tag)?.roster.clone()),
            Audience::Entrants(tag, kind) => {
                Some(Roster::new(epoch(tag)?.members(kind == BodyKind::Welcome)))
            }
        }
    }

    /// Whether this node needs answers to its hellos even when nothing differs.
    fn tone(&self) -> Tone {
        let is_joining = self.seen.seat.is_some() && self.keys.branch.head().is_none();
        let needs_answers = self.presence.is_listening()
            || self.reports.has_unsettled()
            || self.presence.rivals().len() > 0;
        if is_joining || needs_answers { Tone::Ask } else { Tone::Tell }
    }

    fn greet(&self, cx: &mut Context, peers: impl IntoIterator<Item = PersonId>, tone: Tone) {
        let (book, me) = (&self.keys.book, cx.me);
        for peer in peers.into_iter().filter(|&peer| peer != me && !self.is_prospect()) {
            // In a large group the pushes find their own routes.
            let is_small = book.seats().standing().len() <= tuning::DIRECT_MEMBERS;
            let is_sought = |&person: &PersonId| {
                (is_small || !book.seats().stands(person) || self.mail.outbox.has_unsaved())
                    && cx.links.reach(person) == Reach::Lost
                    && !self.spread.routes.is_fresh(cx.now, person)
            };
            let sought: Vec<_> =
                self.rounds.circle(book).filter(is_sought).map(PersonId::short).collect();
            let hello = Hello {
                tone,
                seat: self.presence.seat_for(cx, &self.keys, peer),
                is_listening: self.presence.is_listening(),
                you_stand: book.seats().stands(peer),
                ledger: book.digest(),
                head: self.keys.branch.tag(),
                target: self.chase.target(&self.keys),
                tally: self.mail.archive.total_for(peer),
                seeks: sought.into_iter().sample(&mut cx.rng, tuning::MOST_SOUGHT),
            };
            cx.talk(self.id, peer, Talk::Hello(hello));
        }
    }
}
