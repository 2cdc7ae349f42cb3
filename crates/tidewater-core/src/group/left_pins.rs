//! The brief and open calls for help, from someone who is out to a member who was never sent them.
//!
//! A new shift may remove every holder before one's turn has come, and someone who is out can seal nothing. So it says
//! what it owed straight to a member. If that one still lacks it in its turn, it seals the copy as *hearsay*: that is
//! shown as unconfirmed, and only while no member says better.

use std::collections::BTreeMap;

use super::{common::Common, orders};
use crate::{
    api::{Extension, MAX_REPLACED, Part, SosStep, Source},
    context::Context,
    ids::{MessageId, PersonId},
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
    /// Those that have been given to this node, each with who did so, and when. They are given again after a restart.
    taken: BTreeMap<MessageId, (Extension, PersonId, Instant)>,
}

impl LeftPins {
    /// About how many bytes it takes.
    pub fn weight(&self) -> u64 {
        self.taken.values().map(|it| (size_of_val(it) + it.0.part().bytes.len()) as u64).sum()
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

    /// Takes one from someone who has had a seat. Nothing vouches for its words, unless the ledger names the brief.
    pub fn take(
        &mut self,
        cx: &Context,
        common: &Common,
        peer: PersonId,
        part: Part,
    ) -> Option<()> {
        let book = &common.keys.book;
        let seat = book.seats().get(peer).filter(|_| orders::is_believed(cx, common, peer))?;
        let (seat, mut copy) = ((peer, seat.generation), Extension::read_all(&[part]).pop()?);
        let hearsay = Some(Source { seat, number: None, had_at_unix_s: cx.unix_s });
        let id = match &mut copy {
            Extension::PinCopy(it) => {
                it.source = book.settings().brief().map_or(hearsay, |_| it.source);
                it.of
            }
            Extension::Sos(it) if it.step == SosStep::Copy && is_heir(common, cx.me, seat) => {
                it.source = hearsay;
                it.id
            }
            _ => return None,
        };
        (self.taken.len() < MAX_REPLACED && is_lacked(cx, common, &copy)).then_some(())?;
        self.taken.entry(id).or_insert((copy, peer, cx.now));
        Some(())
    }

    /// Those that the group still lacks, a pin with the time that it has left.
    pub fn owed(&mut self, cx: &Context, common: &Common) -> Vec<Extension> {
        let aged = |(copy, _, since): &(Extension, PersonId, Instant)| {
            let (mut copy, age_s) = (copy.clone(), (cx.now - *since).as_secs());
            if let Extension::PinCopy(it) = &mut copy {
                it.keep_s = it.keep_s.map(|it| u64::from(it).saturating_sub(age_s) as u32);
            }
            copy
        };
        self.taken.retain(|_, it| {
            aged(it).keep_s() != Some(0)
                && orders::is_believed(cx, common, it.1)
                && is_lacked(cx, common, &it.0)
        });
        self.taken.values().map(aged).collect()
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
        book.may_write_to(it)
            && !cx.organisation.is_revoked(it)
            && is_meant(it)
            && is_heir(common, it, (cx.me, seat.generation))
    }));
    let up = Vec::from_iter(members().filter(|&it| cx.view().reach(it) != Reach::Down));
    let calls = sos::left(present, &heirs, &up).into_iter();
    let pins = pins::ahead_of_the_ledger(present).is_empty().then(|| pins::owed(present, &heirs));
    let pins = pins.into_iter().flatten().map(|(it, to)| (Extension::PinCopy(it), to));
    calls.map(|(it, to)| (Extension::Sos(it), to)).chain(pins).collect()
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

fn is_lacked(cx: &Context, common: &Common, copy: &Extension) -> bool {
    match copy {
        Extension::PinCopy(it) => pins::lacks(common.present(cx), it),
        Extension::Sos(it) => sos::lacks(common.present(cx), it),
        _ => false,
    }
}
