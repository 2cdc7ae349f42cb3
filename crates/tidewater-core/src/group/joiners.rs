//! What joiners are given of the past.
//!
//! A user shares [quotes](crate::messages::quotes). Nodes pass on [pins] and word of what is [outdated] by
//! themselves, as messages with no text. Any holder may, so they take turns, as for a commit.

use super::{Group, common::Common, files::handovers, post};
use crate::{
    api::{Content, Error, Extension, MAX_HANDOVER_READERS, Message, Quoted},
    context::Context,
    epochs::{committer, header::EpochTag, roster::Roster},
    files::catalogue::Entry,
    ids::{MessageId, PersonId},
    ledger::update::Cause,
    messages::{Origin, is_void, outdated, pins},
    room::Footing,
    seam::GroupView,
    time::Instant,
    tuning,
};

/// This node's turn to pass something on.
#[derive(Default)]
pub struct Turn {
    /// The head when it last looked.
    head: Option<EpochTag>,
    due_at: Option<Instant>,
}

impl Turn {
    pub fn deadline(&self, cx: &Context, common: &Common) -> Option<Instant> {
        common.mail.inbox.has_extended.then_some(cx.now).or(self.due_at)
    }

    /// Puts what is owed in the outbox, unless another holder has been quicker.
    pub fn poll(&mut self, cx: &mut Context, common: &mut Common, is_listening: bool) {
        let head = common.keys.head.tag();
        let has_news = std::mem::take(&mut common.mail.inbox.has_extended)
            | (std::mem::replace(&mut self.head, head) != head);
        let is_due = self.due_at.is_some_and(|at| at <= cx.now);
        if !(has_news || is_due) {
            return;
        }
        let is_removed = |it| !common.seats(it) && !post::has_left(cx, common, it);
        let unheeded = outdated::unheeded(&cx.records, common.id, is_removed);
        outdated::owe_again(&mut cx.records, common.id, &unheeded);
        let Some(owed) = owed(cx, common) else { return self.due_at = None };
        if !is_due {
            let others = common.keys.book.seats().standing().iter().copied();
            let steps = || 1 + (1 + committer::rank(head, cx.me, others)).ilog2();
            self.due_at.get_or_insert_with(|| cx.now + tuning::PASSING_TURN * steps());
            return;
        }
        self.due_at = Some(cx.now + tuning::PASSING_TURN);
        // A node that is catching up may lack what has replaced it. And to write would accept a request.
        let lists =
            |&it: &PersonId| common.keys.head.epoch().is_some_and(|head| head.roster.lists(it));
        let is_abreast = post::wait_reason(common, is_listening).is_none()
            && common.keys.book.seats().standing().iter().all(lists)
            && !common.mail.outbox.is_waiting()
            && (!matches!(owed, Extension::PinCopy(_))
                || pins::are_borne_out(&cx.records, &common.keys.book))
            && common.mesh.wants().next().is_none();
        if common.quota.footing() != Footing::Touched {
            self.due_at = None;
        } else if is_abreast
            && post::accept(cx, common, (Content::default(), vec![owed.part()]), None).is_ok()
            && let Extension::Outdated(word) = &owed
            && let Some(head) = common.keys.head.epoch()
        {
            outdated::on_sending(&mut cx.records, common.id, word, &head.roster);
        }
    }
}

fn owed(cx: &Context, common: &Common) -> Option<Extension> {
    let head = &common.keys.head.epoch().filter(|_| common.clears(cx.me))?.roster;
    let leave_out = |rosters: &[Roster]| {
        let has = |person| rosters.iter().any(|it| common.keys.keyring.is_reader(it, person));
        head.iter().any(|&it| !has(it) && common.clears(it))
    };
    let word = outdated::owed(&cx.records, common.id, |it| head.lists(it) && common.clears(it))
        .map(Extension::Outdated);
    word.or_else(|| pins::owed(&cx.records, common.id, leave_out).map(Extension::PinCopy))
}

impl Group {
    /// Whether the past may be shared with these people. If so, the next message waits until they can read it.
    pub fn prepare_handover(&mut self, cx: &mut Context, to: &[PersonId]) -> Result<(), Error> {
        self.seats(cx.me).then_some(()).ok_or(Error::NotAMember)?;
        let book = &self.common.keys.book;
        let is_fit = |&person: &PersonId| {
            let seats = 0..self.seat_of(person).map_or(0, |it| it.generation);
            let mut removals = seats.flat_map(|it| book.all_removals(&cx.records, person, it));
            person != cx.me
                && self.common.clears(person)
                && !cx.organisation.is_revoked(person)
                && removals.all(|it| it.cause() != Some(Cause::Distrust))
        };
        if !(1..=MAX_HANDOVER_READERS).contains(&to.len()) || !to.iter().all(is_fit) {
            return Err(Error::BadHandover);
        }
        // It may lack a withdrawal that members in reach have, or have one of its user's that is not sealed yet.
        if self.hellos.is_listening() || self.common.mail.outbox.is_waiting() {
            return Err(Error::NotCaughtUp);
        }
        self.common.keys.head.await_readers(&mut cx.records, to.iter().copied());
        Ok(())
    }

    /// What this node knows of a message in a handover. Its file can be fetched for as long as that is kept.
    pub fn take_quote(&mut self, cx: &Context, handover: MessageId, message: Message) -> Quoted {
        let (records, group) = (&cx.records, self.id());
        if let Some(entry) = Entry::of_message(records, group, handover)
            && let Some(&(_, Origin::Shelf(place))) = entry.messages.last()
        {
            handovers::take(cx, &mut self.common, place, &message);
        }
        let is_outdated =
            is_void(records, group, &message) || outdated::is_told(records, group, &message);
        Quoted { is_by_member: self.common.clears(message.sender), is_outdated, message }
    }
}
