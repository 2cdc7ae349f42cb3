//! Items that are pushed to a group: each is checked, taken in, and carried on.

use std::{collections::BTreeMap, sync::Arc};

use super::{common::Common, courtesy::Courtesy, offers, post};
use crate::{
    context::{Cargo, Context, Fallback},
    epochs::{
        Keys, News,
        keyring::Known,
        proof::{Commit, Missing},
        roster::Roster,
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
        let mut known = None;
        if let Audience::Readers(epoch) = push.item.audience() {
            known = common
                .keys
                .keyring
                .get(&cx.records, cx.now, epoch)
                .filter(|it| it.own_key().is_some());
            if known.is_none() {
                return common.repair.parking.want(cx, epoch, from, Some(push));
            }
        }
        let is_member = common.seats(from);
        if self.take(cx, common, from, &push, known) {
            self.carry(cx, common, (from, is_member), push);
        }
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
            (Item::Update(update), _) => offers::on_pushed(cx, common, from, update),
            (Item::Commit(commit), _) => on_commit(cx, common, from, commit, push),
            (Item::Leaf(leaf), _) => {
                let keys = &mut common.keys;
                keys.take_leaves(&mut cx.local(), [leaf], Source::Unvouched);
                keys.leaves.get(leaf.person) == Some(leaf)
                    || is_member && !common.knows(leaf.person)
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
                if let Some(item) = common.spread.assembly.add(cx.now, piece).map(Arc::new) {
                    let whole =
                        Push { duty: Duty::None, scope: Scope::Whole, item, ..push.clone() };
                    self.on_push(cx, common, from, whole);
                }
                // A piece can't be checked by itself, so only a member's word is taken for it.
                is_member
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
            (Item::Message(_), None) => false,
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
    ) {
        if push.duty == Duty::None && push.scope == Scope::Whole {
            return;
        }
        let Some(crowd) = crowd(&common.keys, &push.item) else { return };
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
        let cargo = Cargo { scope, ..Cargo::new(push.item, crowd) };
        common.spread.carry(cx, book, cargo, from, &push.duty);
    }
}

/// A push has gone unacknowledged.
pub fn on_late(cx: &mut Context, common: &mut Common, fallback: Fallback) {
    common.spread.on_late(cx, &common.keys.book, fallback);
}

/// A member does not know the group yet, so its duty falls back to this node.
pub fn on_bounce(cx: &mut Context, common: &mut Common, peer: PersonId, push: Push) {
    if !common.seats(peer) {
        return;
    }
    if let Some(crowd) = crowd(&common.keys, &push.item) {
        let cargo = Cargo { scope: push.scope, ..Cargo::new(push.item, crowd) };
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
    let cargo = Cargo::new(Arc::new(item), common.keys.members());
    common.spread.send(cx, &common.keys.book, cargo, &[sender]);
}

/// Carries a tunnel's datagram.
pub fn send_through(cx: &mut Context, common: &mut Common, peer: Short, datagram: Vec<u8>) {
    let item = Item::Tunnel(cx.me.short(), peer, datagram.into());
    let (book, cargo) = (&common.keys.book, Cargo::new(Arc::new(item), common.keys.members()));
    common.spread.send(cx, book, cargo, book.complete(peer).as_slice());
}

fn on_commit(
    cx: &mut Context,
    common: &mut Common,
    from: PersonId,
    commit: &Commit,
    push: &Push,
) -> bool {
    commit.updates.iter().for_each(|update| _ = offers::on_pushed(cx, common, from, update));
    let missing = common.keys.learn_commit(&mut cx.local(), from, commit, push.key.clone()).err();
    if missing == Some(Missing::Ledger) {
        common.repair.updates.note_later(cx, Lead::unspoken(from), &commit.header.ledger);
    }
    missing != Some(Missing::Truth) && (common.seats(from) || common.seats(commit.header.author))
}

/// Pushes this node's own news.
pub fn tell(cx: &mut Context, common: &mut Common, News { commit, updates, leaf }: News) {
    let items = updates.into_iter().map(Item::Update).chain(leaf.map(Item::Leaf));
    for item in items.chain(commit.map(Item::Commit)) {
        let cargo = crowd(&common.keys, &item).map(|crowd| Cargo::new(Arc::new(item), crowd));
        common.spread.broadcast(cx, &common.keys.book, cargo);
    }
}

fn on_receipt(cx: &mut Context, common: &mut Common, receipt: &Signed<Receipt>) -> bool {
    if (receipt.group, receipt.sender) == (common.id, cx.me) {
        post::on_receipt(cx, common, receipt);
    }
    receipt.sender != cx.me
}

/// The people who make up an item's audience.
fn crowd(keys: &Keys, item: &Item) -> Option<Roster> {
    match (item, item.audience()) {
        (Item::Commit(_), _) => Some(Roster::new(keys.book.seats().standing().to_vec())),
        (_, Audience::Members) => Some(keys.members()),
        (_, Audience::Readers(tag)) => Some(keys.keyring.recent(tag)?.epoch.roster.clone()),
    }
}
