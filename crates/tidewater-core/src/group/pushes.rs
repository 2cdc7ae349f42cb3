//! Items that are pushed to a group: each is checked, taken in, and carried on.

use std::{collections::BTreeMap, sync::Arc};

use super::{common::Common, courtesy::Courtesy, offers, post};
use crate::{
    context::{Cargo, Context, Fallback},
    epochs::{
        Keys,
        header::{self, EpochTag, Header, Proof},
        keyring::Known,
        roster::{Roster, RosterCode},
    },
    identity::Signed,
    ids::PersonId,
    link::Class,
    messages::{
        Arrival,
        brief::{Brief, Label},
        sealed::{Receipt, Sealed},
    },
    rations::Source,
    repair::updates::Lead,
    time::Instant,
    wire::{Audience, Duty, Frame, Item, Push, Scope, Short},
};

/// One group's pushes.
pub struct Pushes {
    courtesy: Courtesy,
    /// When each member's last new message came.
    spoke_at: BTreeMap<PersonId, Instant>,
}

impl Pushes {
    pub fn new() -> Pushes {
        Pushes { courtesy: Courtesy::new(), spoke_at: BTreeMap::new() }
    }

    pub fn spoke_at(&self, person: PersonId) -> Option<Instant> {
        self.spoke_at.get(&person).copied()
    }

    /// Checks an item, takes it in, and passes it on as its duty says. One that is about an epoch
    /// is parked until that is known.
    pub fn on_push(&mut self, cx: &mut Context, common: &mut Common, from: PersonId, push: Push) {
        let (keyring, mut known) = (&mut common.keys.keyring, None);
        if let Audience::Readers(epoch) | Audience::Entrants(epoch, _) = push.item.audience() {
            let needs_key = matches!(push.item.audience(), Audience::Readers(_));
            push.key.as_ref().inspect(|key| keyring.learn_key(epoch, key));
            known = keyring
                .get(&cx.records, cx.now, epoch)
                .filter(|known| !needs_key || known.own_key().is_some());
            if known.is_none() {
                // A key that came with it will do once the proof is here, and if not, it is false.
                let may_have_key = push.key.is_some() && keyring.recent(epoch).is_none();
                let parking = &mut common.repair.parking;
                return parking.want(cx, epoch, needs_key && !may_have_key, from, Some(push));
            }
        }
        let is_member = common.seats(from);
        let young = (known.as_ref().filter(|_| push.key.is_some()))
            .and_then(|known| post::if_young(cx, known));
        if !self.take(cx, common, from, &push, known) {
            return;
        }
        let keyed = match &*push.item {
            Item::Notice(header, _) if push.key.is_some() => {
                common.keys.keyring.recent(header.id().into()).cloned()
            }
            _ => young,
        };
        self.carry(cx, common, (from, is_member), push, keyed);
    }

    /// Gives an item to the part that it is for, and says whether it is worth passing on.
    fn take(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        from: PersonId,
        push: &Push,
        known: Option<Known>,
    ) -> bool {
        let is_member = common.seats(from);
        match (&*push.item, known) {
            (Item::Message(sealed), Some(known)) => {
                self.on_message(cx, common, from, (known, sealed), push.wants_receipt)
            }
            (Item::Update(update, packages), _) => {
                offers::on_pushed(cx, common, from, update, packages)
            }
            (Item::Notice(header, roster), _) => on_notice(cx, common, from, header, roster, push),
            (Item::Body(epoch, kind, body), Some(known)) => {
                (is_member || common.seats(known.epoch.header.author))
                    && !common.chase.claims.is_beaten(&common.keys, *epoch)
                    && common.chase.bodies.add(cx.now, &known.epoch, *kind, body)
            }
            (Item::Ticket(package, committer), _) => {
                common.proposer.on_ticket(cx, &common.keys, package, *committer, push.scope)
            }
            (Item::Intent(starter), _) => {
                let starter = common.keys.book.complete(*starter);
                let starter = starter.filter(|&starter| starter != cx.me && common.seats(from));
                starter.inspect(|&starter| common.proposer.starters.on_start(cx, starter)).is_some()
            }
            (Item::Query(sender, run), _) => {
                common.spread.routes.on_relayed(cx, &common.keys.book, sender.short(), from);
                if common.has_room_for(cx, from) {
                    post::promise_receipt(cx, common.id, &common.mail, *sender, *run);
                    common.mail.roll_calls.hurry(cx.now, *sender);
                }
                true
            }
            (Item::Receipt(receipt), _) => on_receipt(cx, common, receipt),
            (Item::Piece(piece), _) => {
                let is_beaten = is_for_a_loser(common, piece.audience);
                if let Some(item) = common.spread.assembly.add(cx.now, piece).map(Arc::new) {
                    let whole =
                        Push { duty: Duty::None, scope: Scope::Whole, item, ..push.clone() };
                    self.on_push(cx, common, from, whole);
                }
                // A piece can't be checked by itself, so only a member's word is taken for it.
                is_member && !is_beaten
            }
            (Item::Tunnel(sender, to, datagram), _) => {
                common.spread.routes.on_relayed(cx, &common.keys.book, *sender, from);
                if let Some(sender) = common.keys.book.complete(*sender)
                    && *to == cx.me.short()
                {
                    cx.tunnels.receive(cx.now, (common.id, sender), datagram);
                }
                true
            }
            (Item::Call(seeker, names), _) => {
                let Common { keys, repair, .. } = common;
                is_member
                    && repair.missing.on_call(cx, (&keys.book, &mut repair.ties), *seeker, names)
            }
            (Item::Message(_) | Item::Body(..), None) => false,
        }
    }

    fn on_message(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        from: PersonId,
        (known, sealed): (Known, &Sealed),
        wants_receipt: bool,
    ) -> bool {
        // Others count on this node to pass it on, even if it can't keep it.
        if !common.quota.takes_messages(cx) {
            return sealed.verify(&known.epoch).is_some();
        }
        let Common { keys, mail, repair, .. } = common;
        let sender = known.epoch.roster.get(usize::from(sealed.envelope.sender));
        let sender = sender.copied().unwrap_or_default();
        if !keys.book.holds_all(&known.epoch.header.ledger) {
            repair.updates.note_later(cx, Lead::unspoken(from), &known.epoch.header.ledger);
        }
        let arrival = mail.receive(&mut cx.records, cx.now, keys, known, sealed, Source::Unvouched);
        if arrival == Arrival::New {
            repair.rounds.on_message(cx.now);
            common.knows(sender).then(|| self.spoke_at.insert(sender, cx.now));
        }
        // The row's relay may have been quicker than the sender's direct copy.
        let is_held = arrival == Arrival::New || common.seats(from) && arrival != Arrival::Refused;
        if wants_receipt && is_held {
            post::promise_receipt(cx, common.id, &common.mail, sender, sealed.envelope.number.run);
        }
        arrival != Arrival::Refused
    }

    /// Does the duty that came with an item. `is_member` is what its giver was when it came.
    fn carry(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        (from, is_member): (PersonId, bool),
        push: Push,
        keyed: Option<Known>,
    ) {
        if push.duty == Duty::None && push.scope == Scope::Whole {
            return;
        }
        let Some(crowd) = crowd(&common.keys, push.item.audience()) else { return };
        if !is_member && !self.courtesy.carries(cx.now, &push, crowd.len()) {
            return;
        }
        // A busy spell can make one member see sites where there are none. It takes two to leave
        // anyone to a crossing.
        let book = &common.keys.book;
        let is_whole = push.scope == Scope::Whole || !common.repair.rounds.seems_split(cx, book);
        if !is_whole && is_member {
            cx.links.on_word_of_sites(cx.now);
        }
        if is_whole && push.duty == Duty::None {
            return;
        }
        let scope = if is_whole { Scope::Whole } else { push.scope };
        let cargo = Cargo { scope, ..Cargo::new(push.item, crowd, keyed) };
        common.spread.carry(cx, book, cargo, from, &push.duty);
    }
}

/// A push has gone unacknowledged.
pub fn on_late(cx: &mut Context, common: &mut Common, fallback: Fallback) {
    if !is_for_a_loser(common, fallback.cargo.item.audience()) {
        common.spread.on_late(cx, &common.keys.book, fallback);
    }
}

/// A member does not know the group yet, so its duty falls back to this node.
pub fn on_bounce(cx: &mut Context, common: &mut Common, peer: PersonId, push: Push) {
    if !common.seats(peer) {
        return;
    }
    if push.scope != Scope::Site {
        common.spread.stateless.insert(peer);
    }
    if let Some(crowd) = crowd(&common.keys, push.item.audience()) {
        let cargo = Cargo { scope: push.scope, ..Cargo::new(push.item, crowd, None) };
        common.spread.on_bounce(cx, &common.keys.book, cargo, peer, push.duty);
    }
}

/// A reader lacks a message's epoch or key. The full form tells it what to ask for.
pub fn on_puzzled(cx: &mut Context, common: &Common, peer: PersonId, label: Label) {
    let mut theirs =
        label.epochs(&common.keys.keyring).filter(|known| known.epoch.roster.lists(peer));
    let sealed = theirs.find_map(|known| {
        common.mail.archive.get(&cx.records, known.epoch.tag(), label.sender, label.number)
    });
    let is_brief = |sealed: &Sealed| Brief::of(sealed).is_some();
    if let Some(sealed) = sealed.filter(is_brief).filter(|_| common.has_room_for(cx, peer)) {
        let push = Push::plain(Item::Message(sealed));
        cx.send(peer, Class::Live, &Frame::Push(common.id.short(), push), None);
    }
}

/// Signs a receipt that a sync has made true, and sends it.
pub fn send_receipt(cx: &mut Context, common: &mut Common, receipt: Receipt) {
    let (sender, item) = (receipt.sender, Item::Receipt(Signed::new(&cx.identity, receipt)));
    let cargo = Cargo::new(Arc::new(item), common.keys.members(), None);
    common.spread.send(cx, &common.keys.book, cargo, &[sender]);
}

/// Carries a tunnel's datagram.
pub fn send_through(cx: &mut Context, common: &mut Common, peer: Short, datagram: Vec<u8>) {
    let item = Item::Tunnel(cx.me.short(), peer, datagram.into());
    let (book, cargo) =
        (&common.keys.book, Cargo::new(Arc::new(item), common.keys.members(), None));
    common.spread.send(cx, book, cargo, book.complete(peer).as_slice());
}

fn on_notice(
    cx: &mut Context,
    common: &mut Common,
    from: PersonId,
    header: &Signed<Header>,
    roster: &RosterCode,
    push: &Push,
) -> bool {
    let Common { id, keys, spread, repair, chase, .. } = common;
    let tag = EpochTag::from(header.id());
    if !keys.book.seats().stands(header.author) {
        return false;
    }
    let proof = Proof { header: header.clone(), roster: roster.clone(), key: push.key.clone() };
    // On another branch the roster can't be decoded, and the notice is news all the same.
    let is_learned = keys.keyring.learn(&cx.records, cx.now, &keys.book, &proof).is_some();
    if !(is_learned && push.duty == Duty::None || header::is_well_formed(header, *id)) {
        return false;
    }
    if header.is_stopgap() {
        return true;
    }
    chase.on_notice(cx, keys, (from, header.author), tag);
    if let Some(known) = keys.keyring.recent(tag) {
        spread.stateless.retain(|&person| !known.epoch.welcomes(person));
    }
    if !keys.book.holds_all(&header.ledger) {
        repair.updates.note_later(cx, Lead::unspoken(from), &header.ledger);
    }
    !chase.claims.is_beaten(keys, tag)
}

fn on_receipt(cx: &mut Context, common: &mut Common, receipt: &Signed<Receipt>) -> bool {
    if (receipt.group, receipt.sender) == (common.id, cx.me) {
        post::on_receipt(cx, common, receipt);
    }
    receipt.sender != cx.me
}

/// Whether these are the entrants of an epoch that another branch has beaten.
fn is_for_a_loser(common: &Common, audience: Audience) -> bool {
    let Audience::Entrants(epoch, _) = audience else { return false };
    common.chase.claims.is_beaten(&common.keys, epoch)
}

/// The people who make up an audience.
fn crowd(keys: &Keys, audience: Audience) -> Option<Roster> {
    let epoch = |tag| keys.keyring.recent(tag).map(|known| &known.epoch);
    match audience {
        Audience::Members => Some(keys.members()),
        Audience::Readers(tag) => Some(epoch(tag)?.roster.clone()),
        Audience::Entrants(tag, kind) => Some(Roster::new(kind.entrants(epoch(tag)?).collect())),
    }
}
