//! Items that are pushed to a group: each is checked, taken in, and carried on.

use std::sync::Arc;

use super::{Group, post};
use crate::{
    codec::Bytes,
    context::{Cargo, Context, Fallback},
    epochs::{
        header::{self, EpochTag, Header, Proof},
        roster::{Roster, RosterCode},
    },
    identity::Signed,
    ids::PersonId,
    ledger::{
        Offer,
        update::{self, SignedUpdate},
    },
    link::Class,
    messages::{
        Arrival,
        brief::{Brief, Label},
        sealed::{Receipt, Sealed},
    },
    rations::Source,
    repair::updates::Lead,
    wire::{Audience, Duty, Frame, Item, Push, Scope, Short, Tone},
};

impl Group {
    pub fn on_late(&mut self, cx: &mut Context, fallback: Fallback) {
        if !self.is_for_a_loser(fallback.cargo.item.audience()) {
            self.spread.on_late(cx, &self.keys.book, fallback);
        }
    }

    /// A member does not know the group yet. It is told, and its duty falls back to this node.
    pub fn on_bounce(&mut self, cx: &mut Context, peer: PersonId, push: Push) {
        if push.scope != Scope::Site && self.keys.book.seats().stands(peer) {
            self.spread.stateless.insert(peer);
        }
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

    /// Takes in a message in its short form, and says whether that could be restored.
    pub fn on_brief(&mut self, cx: &mut Context, from: PersonId, brief: &Brief) -> bool {
        let Some(sealed) = brief.restore(&self.keys.keyring) else { return false };
        self.on_push(cx, from, Push::plain(Item::Message(sealed)));
        true
    }

    /// A reader lacks a message's epoch or key. The full form tells it what to ask for.
    pub fn on_puzzled(&mut self, cx: &mut Context, peer: PersonId, label: Label) {
        let mut theirs =
            label.epochs(&self.keys.keyring).filter(|known| known.epoch.roster.lists(peer));
        let sealed = theirs.find_map(|known| {
            self.mail.archive.get(&cx.records, known.epoch.tag(), label.sender, label.number)
        });
        let is_brief = |sealed: &Sealed| Brief::of(sealed).is_some();
        if let Some(sealed) = sealed.filter(is_brief).filter(|_| self.has_room_for(cx, peer)) {
            let push = Push::plain(Item::Message(sealed));
            cx.send(peer, Class::Live, &Frame::Push(self.id.short(), push), None);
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
            // Others count on this node to pass it on, even if it can't keep it.
            (Item::Message(sealed), Some(known)) if !self.quota.takes_messages(cx) => {
                sealed.verify(&known.epoch).is_some()
            }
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
                let arrival = self.mail.receive(
                    &mut cx.records,
                    cx.now,
                    &mut self.keys,
                    (known, sealed),
                    Source::Unvouched,
                );
                if arrival == Arrival::New {
                    self.rounds.on_message(cx.now);
                    self.knows(sender).then(|| self.spoke_at.insert(sender, cx.now));
                }
                // The row's relay may have been quicker than the sender's direct copy.
                let is_held = arrival == Arrival::New || is_member && arrival != Arrival::Refused;
                if push.wants_receipt && is_held {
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
                    && !self.chase.claims.is_beaten(&self.keys, *epoch)
                    && self.chase.bodies.add(cx.now, &known.epoch, *kind, body)
            }
            (Item::Ticket(package, committer), _) => {
                self.proposer.on_ticket(cx, &self.keys, package, *committer, push.scope)
            }
            (Item::Query(sender, run), _) => {
                self.spread.routes.on_relayed(cx, &self.keys.book, sender.short(), from);
                if is_member || cx.has_room_to_spare(0) {
                    post::promise_receipt(cx, self.id, &self.mail, *sender, *run);
                }
                true
            }
            (Item::Receipt(receipt), _) => self.on_receipt(cx, receipt),
            (Item::Piece(piece), _) => {
                let is_beaten = self.is_for_a_loser(piece.audience);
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
                if let Some(sender) = self.keys.book.complete(*sender)
                    && *to == cx.me.short()
                {
                    cx.tunnels.receive(cx.now, (self.id, sender), datagram);
                }
                true
            }
            (Item::Message(_) | Item::Body(..), None) => false,
        };
        if is_worth_carrying
            && (push.duty != Duty::None || push.scope != Scope::Whole)
            && let Some(crowd) = self.audience(push.item.audience())
            && (is_member || self.courtesy.carries(cx.now, &push, crowd.len()))
        {
            // A busy spell can make one member see sites where there are none. It takes two to leave
            // anyone to a crossing.
            let is_whole =
                push.scope == Scope::Whole || !self.rounds.seems_split(cx, &self.keys.book);
            if !is_whole && is_member {
                cx.links.on_word_of_sites(cx.now);
            }
            let scope = if is_whole { Scope::Whole } else { push.scope };
            if is_whole && push.duty == Duty::None {
                return;
            }
            self.spread.carry(
                cx,
                &self.keys.book,
                Cargo { scope, ..Cargo::new(push.item, crowd, keyed) },
                from,
                &push.duty,
            );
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
            let offer = self.quota.trim(cx, &self.keys.book, Source::Unvouched, &offer);
            if offer.updates.is_empty() {
                return false;
            }
            let new = self.keys.book.take(&mut cx.records, cx.me, from, &offer);
            self.on_updates(cx, &new, packages);
        }
        if !self.keys.book.holds(id) {
            self.updates.note(cx, &self.keys, Lead::unspoken(from));
        }
        is_by_member || self.keys.book.holds(id)
    }

    pub(super) fn on_updates(
        &mut self,
        cx: &mut Context,
        new: &[SignedUpdate],
        packages: &[Bytes],
    ) {
        self.quota.charge(cx.now, &self.keys, new);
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
        if let Some(known) = keys.keyring.recent(tag) {
            self.spread.stateless.retain(|&person| !known.epoch.welcomes(person));
        }
        if !keys.book.holds_all(&header.ledger) {
            self.updates.note_later(cx, Lead::unspoken(from), &header.ledger);
        }
        !self.chase.claims.is_beaten(keys, tag)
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

    /// Whether these are the entrants of an epoch that another branch has beaten.
    fn is_for_a_loser(&self, audience: Audience) -> bool {
        let Audience::Entrants(epoch, _) = audience else { return false };
        self.chase.claims.is_beaten(&self.keys, epoch)
    }

    fn audience(&self, audience: Audience) -> Option<Roster> {
        let epoch = |tag| self.keys.keyring.recent(tag).map(|known| &known.epoch);
        match audience {
            Audience::Members => Some(self.keys.members()),
            Audience::Readers(tag) => Some(epoch(tag)?.roster.clone()),
            Audience::Entrants(tag, kind) => {
                Some(Roster::new(kind.entrants(epoch(tag)?).collect()))
            }
        }
    }
}
