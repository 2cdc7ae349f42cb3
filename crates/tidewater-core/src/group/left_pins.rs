//! The brief and open calls for help, said straight to a member who may never be sent them.
//!
//! A new shift may remove every holder before a message has come from one, and someone who is out can seal nothing. So
//! they come with the join, and from anyone who is out and owed them. If the giver is out, and the member still lacks
//! one in its turn, it seals that as *hearsay*: it is shown as unconfirmed, and only while no member says better.

use std::{collections::BTreeMap, slice::from_ref};

use super::{common::Common, orders, post};
use crate::{
    api::{Extension, MAX_REPLACED, Part, SosStep, Source},
    context::Context,
    ids::{MessageId, PersonId},
    ledger::{Offer, seats::Seat},
    messages::{pins, sos},
    seam::{Class, GroupView, Output, Reach, View},
    time::Instant,
    wire::Talk,
};

/// One group's.
#[derive(Default)]
pub struct LeftPins {
    /// Whether the ledger has changed, or someone has said hello, since this node last looked at what it owes.
    pub is_due: bool,
    /// Those that have been given to this node. Someone who is out gives them again after a restart.
    taken: BTreeMap<MessageId, Taken>,
    /// Those that have come before its seat, each with who gave it, and when.
    early: Vec<((PersonId, Instant), Part)>,
}

struct Taken {
    copy: Extension,
    giver: Source,
    came_at: Instant,
}

impl LeftPins {
    /// About how many bytes it takes.
    pub fn weight(&self) -> u64 {
        let taken = self.taken.values().map(|it| size_of_val(it) + it.copy.part().bytes.len());
        taken.chain(self.early.iter().map(|it| it.1.bytes.len())).sum::<usize>() as u64
    }

    /// If this node is out, says what it owes. As a member would, it first fetches what may have replaced that, or
    /// shown it to be a thief's.
    pub fn give(&mut self, cx: &mut Context, common: &Common, is_listening: bool) {
        if !self.is_due || common.seats(cx.me) {
            return;
        }
        self.is_due =
            is_listening || common.mesh.wants().any(|it| common.seats(it.0)) || is_unsure(common);
        if self.is_due {
            return;
        }
        let all = left(cx, common, |it| cx.view().heard_at(it).is_some());
        let heir = all.iter().flat_map(|it| &it.1).max_by_key(|&&it| cx.view().heard_at(it));
        let Some(&heir) = heir else { return };
        for (copy, _) in all.into_iter().filter(|it| it.1.contains(&heir)) {
            cx.emit(Output::Say(heir, Class::Request, common.id, Talk::LeftPin(copy.part())));
        }
    }

    /// Takes one from a peer. It comes ahead of the ledger that has this node's join, and is looked at once that is here.
    pub fn take(&mut self, cx: &Context, common: &Common, peer: PersonId, part: Part) {
        if common.seats(cx.me) {
            self.check(cx, common, (peer, cx.now), part);
        } else if self.early.len() < MAX_REPLACED && Part::check_all(from_ref(&part)).is_ok() {
            self.early.push(((peer, cx.now), part));
        }
    }

    /// It must be from someone who has had a seat, and say something new.
    fn check(
        &mut self,
        cx: &Context,
        common: &Common,
        (peer, came_at): (PersonId, Instant),
        part: Part,
    ) -> Option<()> {
        let seat = (peer, common.keys.book.seats().get(peer)?.generation);
        let copy = Extension::read_all(&[part]).pop()?;
        let id = match &copy {
            Extension::PinCopy(it) => it.of,
            Extension::Sos(it) if it.step == SosStep::Copy && is_heir(common, cx.me, seat) => it.id,
            _ => return None,
        };
        let giver = Source { seat, number: None, had_at_unix_s: cx.unix_s };
        let new = Taken { copy, giver, came_at };
        // It may have been given by a member, who has yet to send it, and then by someone who never will.
        let is_new = self.taken.get(&id).map_or(self.taken.len() < MAX_REPLACED, |it| {
            common.seats(it.giver.seat.0) && !common.seats(peer)
        });
        (is_new && new.is_of_use(cx, common)).then(|| _ = self.taken.insert(id, new))
    }

    /// Those that the group still lacks. A member who has given one sends it in their own name.
    pub fn owed(&mut self, cx: &Context, common: &Common) -> Vec<Extension> {
        if common.seats(cx.me) {
            for (from, part) in std::mem::take(&mut self.early) {
                self.check(cx, common, from, part);
            }
        }
        self.taken.retain(|_, it| it.is_of_use(cx, common));
        let left = self.taken.values().filter(|it| !common.seats(it.giver.seat.0));
        left.map(|it| it.as_hearsay(cx, common)).collect()
    }
}

impl Taken {
    fn is_of_use(&self, cx: &Context, common: &Common) -> bool {
        let present = common.present(cx);
        orders::is_believed(cx, common, self.giver.seat.0)
            && self.keep_s(cx) != Some(0)
            && match &self.copy {
                Extension::PinCopy(it) => {
                    pins::lacks(present, it) && !pins::would_fall(present, it)
                }
                Extension::Sos(it) => sos::lacks(present, it),
                _ => false,
            }
    }

    /// Nothing vouches for its words, unless the ledger names the brief.
    fn as_hearsay(&self, cx: &Context, common: &Common) -> Extension {
        let (mut copy, hearsay) = (self.copy.clone(), Some(self.giver));
        match &mut copy {
            Extension::PinCopy(it) => {
                it.keep_s = self.keep_s(cx);
                it.source = common.keys.book.settings().brief().map_or(hearsay, |_| it.source);
            }
            Extension::Sos(it) => it.source = hearsay,
            _ => {}
        }
        copy
    }

    /// The time that it has left.
    fn keep_s(&self, cx: &Context) -> Option<u32> {
        let age_s = u32::try_from((cx.now - self.came_at).as_secs()).unwrap_or(u32::MAX);
        self.copy.keep_s().map(|it| it.saturating_sub(age_s))
    }
}

/// Says the present to a joiner, ahead of the page of the ledger that has their join. So nobody is shown a group, and can
/// remove all others, before they have it. That takes all that a message to them would.
pub fn give_with_join(
    cx: &mut Context,
    common: &Common,
    (peer, page): (PersonId, &Offer),
    (class, is_listening): (Class, bool),
) {
    let (book, present) = (&common.keys.book, common.present(cx));
    let has_join = |seat: Seat| page.updates.iter().any(|it| it.id() == seat.join);
    let is_due = present.is_in_use() && book.seats().standing_seat(peer).is_some_and(has_join);
    let may_write = || {
        common.clears(cx.me)
            && common.clears(peer)
            && may_give(cx, common, peer)
            && post::wait_reason(common, is_listening).is_none()
            && !is_unsure(common)
    };
    if !(is_due && may_write()) {
        return;
    }
    let pins = pins::ahead_of_the_ledger(present).is_empty().then(|| pins::copies(present));
    let calls = sos::copies(present).into_iter().map(Extension::Sos);
    for copy in calls.chain(pins.into_iter().flatten().map(Extension::PinCopy)).take(MAX_REPLACED) {
        cx.emit(Output::Say(peer, class, common.id, Talk::LeftPin(copy.part())));
    }
}

/// What this node, which is out, owes to some members, each with those who lack it.
fn left(
    cx: &Context,
    common: &Common,
    is_meant: impl Fn(PersonId) -> bool,
) -> Vec<(Extension, Vec<PersonId>)> {
    let (book, present) = (&common.keys.book, common.present(cx));
    let is_heard = present.is_in_use() && orders::is_believed(cx, common, cx.me);
    let Some(seat) = book.seats().get(cx.me).filter(|_| is_heard) else { return Vec::new() };
    let members = || book.seats().standing().iter().copied();
    let heirs = Vec::from_iter(members().filter(|&it| {
        may_give(cx, common, it) && is_meant(it) && is_heir(common, it, (cx.me, seat.generation))
    }));
    let up = Vec::from_iter(members().filter(|&it| cx.view().reach(it) != Reach::Down));
    let calls = sos::left(present, &heirs, &up).into_iter();
    let pins = pins::ahead_of_the_ledger(present).is_empty().then(|| pins::owed(present, &heirs));
    let pins = pins.into_iter().flatten().map(|(it, to)| (Extension::PinCopy(it), to));
    calls.map(|(it, to)| (Extension::Sos(it), to)).chain(pins).collect()
}

fn may_give(cx: &Context, common: &Common, to: PersonId) -> bool {
    common.keys.book.may_write_to(to) && !cx.organisation.is_revoked(to)
}

/// Whether something counts here, or someone is trusted, that may not be in a moment.
fn is_unsure(common: &Common) -> bool {
    common.mail.afterwords.datings.is_any_open() || common.losses.is_exposed(&common.keys.book)
}

/// Whoever was invited after a seat had ended may have come after all that it knew was replaced.
fn is_heir(common: &Common, person: PersonId, seat: (PersonId, u32)) -> bool {
    let book = &common.keys.book;
    book.seats()
        .get(person)
        .is_some_and(|it| book.holds(it.join) && !book.ended_by(&[it.join])(seat))
}
