//! The brief, from someone who is out to a member who was never sent it.
//!
//! A new shift may remove every holder before one's turn has come, and someone who is out can seal nothing. So it says
//! what it owed straight to a member. If that one has no brief, it seals the copy in its turn, as *hearsay*: that is
//! shown as unconfirmed, and only while there is no other.

use std::collections::BTreeMap;

use super::{common::Common, orders};
use crate::{
    api::{Extension, MAX_REPLACED, Part, PinCopy, Source},
    context::Context,
    ids::{MessageId, PersonId},
    messages::pins,
    seam::{Class, GroupView, Output, View},
    time::Instant,
    wire::Talk,
};

/// One group's.
#[derive(Default)]
pub struct LeftPins {
    /// Whether the ledger has changed, or someone has said hello, since this node last looked at what it owes.
    pub is_due: bool,
    /// Those that have been given to this node, each with who did so, and when. They are given again after a restart.
    taken: BTreeMap<MessageId, (PinCopy, PersonId, Instant)>,
}

impl LeftPins {
    /// About how many bytes it takes.
    pub fn weight(&self) -> u64 {
        self.taken.values().map(|it| (size_of_val(it) + it.0.text.len()) as u64).sum()
    }

    /// If this node is out, gives what it owes to the member whom it has heard last. As a member would, it first fetches
    /// what may have replaced that, or shown it to be a thief's.
    pub fn give(&mut self, cx: &mut Context, common: &Common, is_listening: bool) -> Option<()> {
        let book = &common.keys.book;
        let seat = book.seats().get(cx.me).filter(|_| self.is_due && !common.seats(cx.me))?;
        let is_behind = is_listening
            || common.mail.afterwords.datings.is_any_open()
            || common.losses.is_exposed(book)
            || common.mesh.wants().any(|it| common.seats(it.0));
        self.is_due = is_behind;
        let present = common.present(cx);
        (!is_behind && present.is_in_use() && orders::is_believed(cx, common, cx.me))
            .then_some(())?;
        // Whoever was invited after this seat had ended may have come after the brief was replaced.
        let is_heir = |&it: &PersonId| {
            let join = book.seats().get(it).map(|it| it.join).filter(|&it| book.holds(it));
            book.may_write_to(it)
                && !cx.organisation.is_revoked(it)
                && cx.view().heard_at(it).is_some()
                && join.is_some_and(|it| !book.ended_by(&[it])((cx.me, seat.generation)))
        };
        let heirs = Vec::from_iter(book.seats().standing().iter().copied().filter(is_heir));
        let owed =
            pins::ahead_of_the_ledger(present).is_empty().then(|| pins::owed(present, &heirs))?;
        let heir = *owed.iter().flat_map(|it| &it.1).max_by_key(|&&it| cx.view().heard_at(it))?;
        for (copy, _) in owed.into_iter().filter(|it| it.1.contains(&heir)) {
            let talk = Talk::LeftPin(Extension::PinCopy(copy).part());
            cx.emit(Output::Say(heir, Class::Request, common.id, talk));
        }
        Some(())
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
        let Extension::PinCopy(mut copy) = Extension::read_all(&[part]).pop()? else { return None };
        if book.settings().brief().is_none() {
            copy.source = Some(Source {
                seat: (peer, seat.generation),
                number: None,
                had_at_unix_s: cx.unix_s,
            });
        }
        (self.taken.len() < MAX_REPLACED && pins::lacks(common.present(cx), &copy)).then_some(())?;
        self.taken.entry(copy.of).or_insert((copy, peer, cx.now));
        Some(())
    }

    /// Those that the group still lacks, with the time that each has left.
    pub fn owed(&mut self, cx: &Context, common: &Common) -> Vec<PinCopy> {
        let aged = |(copy, _, since): &(PinCopy, PersonId, Instant)| {
            let age_s = u32::try_from((cx.now - *since).as_secs()).unwrap_or(u32::MAX);
            PinCopy { keep_s: copy.keep_s.map(|it| it.saturating_sub(age_s)), ..copy.clone() }
        };
        self.taken.retain(|_, it| {
            aged(it).keep_s != Some(0)
                && orders::is_believed(cx, common, it.1)
                && pins::lacks(common.present(cx), &it.0)
        });
        self.taken.values().map(aged).collect()
    }
}
