//! What a new seat is given of the past.
//!
//! A user shares [quotes](crate::messages::quotes). Nodes pass on [pins], each [sos], and word of what is [outdated] by
//! themselves, as messages with no text. Any holder may, so they take turns, as for a commit. Admins put back
//! a [brief] that a thief has replaced in the same turns.

use std::collections::BTreeSet;

use super::{
    Group,
    common::Common,
    files::{bequests, handovers},
    left_pins::LeftPins,
    orders, post,
    seats::{brief, commands},
};
use crate::{
    api::{
        Brief, Content, Error, Extension, Fate, FateState, MAX_HANDOVER_READERS, Message, Outdated,
        Part, PinCopy, Quoted, SpareKey, Version,
    },
    context::Context,
    epochs::{
        committer,
        header::{Epoch, EpochTag},
        roster::Roster,
    },
    files::catalogue::Entry,
    ids::{MessageId, PersonId},
    ledger::{
        LedgerDigest,
        settings::{PinHash, Setting},
        update::Cause,
    },
    messages::{Origin, markers, marks, outdated, pins, quotes::Quote, sos, sources},
    records::{Key, Table},
    room::ConsentLevel,
    seam::GroupView,
    sync::Want,
    time::Instant,
    tuning,
};

/// This node's turn to pass something on.
#[derive(Default)]
pub struct Turn {
    /// The head, the ledger, how far back that went, and the user's consent, when it last looked.
    seen: Option<(Option<EpochTag>, LedgerDigest, u32, ConsentLevel)>,
    pub left_pins: LeftPins,
    due_at: Option<Instant>,
    /// Pins that are ahead of the ledger, each with someone whom the user has invited since it came.
    guests: BTreeSet<(MessageId, PersonId)>,
    /// Whether what is owed waits for no turn: the user has invited someone back, or to a group with a brief or an SOS, or
    /// a handover's key may be on this disk alone.
    is_pressing: bool,
}

enum Owed {
    /// Marks, and those who will then have had them all.
    Word(Vec<MessageId>, Vec<PersonId>),
    /// A pin, an SOS or a replacement's key.
    Copy(Extension),
    Brief(Vec<PinHash>),
    SharersKey(SpareKey),
}

impl Turn {
    pub fn deadline(&self, cx: &Context, common: &Common) -> Option<Instant> {
        common.mail.inbox.has_extended.then_some(cx.now).or(self.due_at)
    }

    /// The user has invited someone, and so means them to have the brief.
    pub fn on_invited(&mut self, cx: &Context, common: &Common, guest: PersonId) {
        let pins = pins::ahead_of_the_ledger(common.present(cx));
        self.is_pressing |= common.present(cx).is_back(guest)
            || cx.records.has_any(&Key::of(Table::Pin, common.id))
            || sos::is_any_open(&cx.records, common.id);
        self.guests.retain(|it| pins.contains(&it.0));
        self.guests.extend(pins.into_iter().map(|pin| (pin, guest)));
    }

    /// Someone who is out says what it owes straight to a member. That may be lost, so it is said at each hello.
    pub fn on_hello(&mut self, cx: &mut Context, common: &Common, peer: PersonId) {
        bequests::on_hello(cx, common, peer);
        self.left_pins.is_due = true;
    }

    pub fn on_left_pin(&mut self, cx: &Context, common: &Common, peer: PersonId, part: Part) {
        self.left_pins.take(cx, common, peer, part);
        self.seen = None;
    }

    /// Puts what is owed in the outbox, unless another holder has been quicker.
    pub fn poll(&mut self, cx: &mut Context, common: &mut Common, is_listening: bool) {
        self.take_turn(cx, common, is_listening);
        self.left_pins.give(cx, common, is_listening);
        // A returner is in doubt until it has word, and a new shift may remove all who have the brief.
        if self.is_pressing && is_caught_up(common, is_listening) {
            self.is_pressing = common.mail.afterwords.datings.is_any_open();
            let owed = self.owed(cx, common);
            pass_on(cx, common, owed);
        }
    }

    fn take_turn(&mut self, cx: &mut Context, common: &mut Common, is_listening: bool) {
        let (head, book) = (common.keys.head.tag(), &common.keys.book);
        let seen = Some((head, book.digest(), book.origin(), common.quota.consent_level()));
        let has_news = std::mem::take(&mut common.mail.inbox.has_extended)
            | (std::mem::replace(&mut self.seen, seen) != seen);
        let is_due = self.due_at.is_some_and(|at| at <= cx.now);
        if !(has_news || is_due) {
            return;
        }
        self.left_pins.is_due |= has_news;
        cx.sos_news.extend(has_news.then_some(common.id));
        let owed = self.owed(cx, common);
        self.is_pressing |= owed.iter().any(|it| matches!(it, Owed::SharersKey(_)));
        if owed.is_empty() {
            self.due_at = None;
        } else if is_due {
            // To write would accept a request.
            let is_touched = common.quota.consent_level() == ConsentLevel::Touched;
            self.due_at = is_touched.then_some(cx.now + tuning::PASSING_TURN);
            if is_caught_up(common, is_listening)
                && !common.mesh.wants().any(|it| common.seats(it.0))
            {
                pass_on(cx, common, owed);
            }
        } else {
            let others = common.keys.book.seats().standing().iter().copied();
            let steps = || 1 + (1 + committer::rank(head, cx.me, others)).ilog2();
            self.due_at.get_or_insert_with(|| cx.now + tuning::PASSING_TURN * steps());
        }
    }

    /// The user is about to leave, and there may be no other holder. So this node does not wait for its turn.
    pub fn take_last(&mut self, cx: &mut Context, common: &mut Common, is_listening: bool) {
        let owed = self.owed(cx, common);
        if !owed.is_empty() && is_caught_up(common, is_listening) {
            pass_on(cx, common, owed);
            post::release_or_hold(cx, common, is_listening);
        }
    }

    fn owed(&mut self, cx: &mut Context, common: &Common) -> Vec<Owed> {
        let left = self.left_pins.owed(cx, common);
        let head = common.keys.head.epoch().filter(|_| common.clears(cx.me));
        let is_in_use = || !left.is_empty() || common.present(cx).is_in_use();
        let Some(head) = head.filter(|_| is_in_use()) else { return Vec::new() };
        let is_member =
            |&it: &PersonId| common.clears(it) && common.present(cx).is_of_seat(it, head);
        let members = Vec::from_iter(head.roster.iter().copied().filter(is_member));
        let is_distrusted = |it| !orders::is_believed(cx, common, it);
        let unheeded = outdated::unheeded(&cx.records, common.id, is_distrusted);
        outdated::owe_again(&mut cx.records, common.id, &unheeded);
        outdated::owe_to_absentees(&mut cx.records, &common.keys, cx.me, &members);

        let (present, records) = (common.present(cx), &cx.records);
        let marks = outdated::owed(present, |it| members.binary_search(&it).is_ok());
        let is_last = marks.len() < tuning::MARKS_AT_ONCE
            && outdated::has_orders_or_markers(records, common.id);
        let returners = members.iter().copied().filter(|&it| is_last && present.may_vouch_for(it));
        let returners = Vec::from_iter(returners.take(tuning::RETURNERS_AT_ONCE));
        let has_word = !marks.is_empty() || !returners.is_empty();

        let (ahead, mut copies) =
            (pins::ahead_of_the_ledger(present), pins::owed(present, &members));
        let is_meant = |&to: &PersonId| ahead.iter().all(|&pin| self.guests.contains(&(pin, to)));
        copies.retain(|(_, to)| to.iter().all(is_meant));
        let copies = copies.into_iter().map(|it| it.0);
        let pins = pins::owed_end(present, &members).into_iter().chain(copies);
        let is_fit = |it| members.binary_search(&it).is_ok() && !is_barred(cx, common, it);
        let calls = sos::owed(present, &members).into_iter().take(tuning::SOS_AT_ONCE);
        let key = handovers::spare_key_owed(cx, common, is_fit).map(Extension::SpareKey);
        calls
            .map(|it| Owed::Copy(Extension::Sos(it)))
            .chain(has_word.then_some(Owed::Word(marks, returners)))
            .chain(pins.map(Extension::PinCopy).chain(left).map(Owed::Copy))
            .chain(brief::to_put_back(cx, common).map(Owed::Brief))
            .chain(key.map(Owed::Copy))
            .chain(handovers::sharers_key_owed(cx, common.id, is_fit).map(Owed::SharersKey))
            .collect()
    }
}

/// Whether a message would go to all members at once. A node that is catching up may lack what has replaced it.
/// But someone who is out may never answer.
fn is_caught_up(common: &Common, is_listening: bool) -> bool {
    let lists = |&it: &PersonId| common.keys.head.epoch().is_some_and(|head| head.roster.lists(it));
    post::wait_reason(common, is_listening).is_none()
        && common.keys.book.seats().standing().iter().all(lists)
        && !common.mail.outbox.is_waiting()
        && !common.mesh.wants().any(|it| common.seats(it.0) && matches!(it.1, Want::Messages(_)))
        && common.quota.consent_level() == ConsentLevel::Touched
}

/// While a removal is being dated, what its thief wrote still counts. So only what the ledger vouches for goes then.
fn pass_on(cx: &mut Context, common: &mut Common, mut owed: Vec<Owed>) {
    owed.retain(|it| {
        !common.mail.afterwords.datings.is_any_open()
            || matches!(it, Owed::Copy(Extension::PinCopy(PinCopy { source: Some(it), .. }))
                if sources::is_covered(&cx.records, &common.keys.book, it))
    });
    for owed in owed {
        match owed {
            Owed::Copy(copy) => _ = send(cx, common, &copy),
            Owed::Word(marks, returners) => _ = send_word(cx, common, &marks, returners),
            Owed::SharersKey(spare) => _ = send(cx, common, &Extension::SpareKey(spare)),
            Owed::Brief(pins) => _ = commands::set(cx, common, Setting::Brief(pins)),
        }
    }
}

fn send(cx: &mut Context, common: &mut Common, extension: &Extension) -> Option<MessageId> {
    let content =
        if let Extension::Sos(it) = extension { it.content() } else { Content::default() };
    post::accept(cx, common, (content, vec![extension.part()]), None).ok()
}

/// Only the last message says that those are all.
fn send_word(
    cx: &mut Context,
    common: &mut Common,
    mut marks: &[MessageId],
    mut returners: Vec<PersonId>,
) -> Option<()> {
    let head = common.keys.head.epoch()?.clone();
    while !(marks.is_empty() && returners.is_empty()) {
        let some = marks.split_off(..marks.len().min(tuning::MARKS_IN_A_MESSAGE))?;
        let to = if marks.is_empty() { std::mem::take(&mut returners) } else { Vec::new() };
        let word = word(cx, common, some.to_vec(), to);
        send(cx, common, &Extension::Outdated(word.clone()))?;
        outdated::on_sending(&mut cx.records, common.id, &word, &head.roster);
    }
    Some(())
}

/// It vouches for no more than this node has followed.
fn word(cx: &Context, common: &Common, marks: Vec<MessageId>, to: Vec<PersonId>) -> Outdated {
    let present = common.present(cx);
    let followed = present.followed_depth();
    let caught_up = to.into_iter().filter_map(|it| present.vouch_for(it, followed));
    let sources = marks.iter().map(|&it| outdated::source_of(present, it)).collect();
    Outdated { marks, caught_up: caught_up.collect(), sources }
}

/// Whether someone's device is lost, or they were ever removed as untrusted.
fn is_barred(cx: &Context, common: &Common, person: PersonId) -> bool {
    let book = &common.keys.book;
    let ended =
        book.seats().get(person).map_or(0, |it| it.generation + u32::from(!common.seats(person)));
    let mut removals = (0..ended).flat_map(|it| book.all_removals(&cx.records, person, it));
    cx.organisation.is_revoked(person) || removals.any(|it| it.cause() == Some(Cause::Distrust))
}

impl Group {
    pub fn brief(&self, cx: &Context) -> Brief {
        let mut brief = pins::brief(self.common.present(cx));
        brief.pins.iter_mut().for_each(|it| it.is_unconfirmed |= !self.is_current(cx));
        brief
    }

    pub fn fate(&self, cx: &Context, version: Version) -> Option<Fate> {
        self.common.present(cx).fate(version)
    }

    /// Whether a message that has been given is unmarked now.
    pub fn counts(&self, cx: &Context, quote: &Quote) -> bool {
        !marks::has(&cx.records, self.id(), quote.author, quote.sealed.envelope.number)
    }

    pub fn is_void(&self, cx: &Context, message: &Message) -> bool {
        self.common.present(cx).is_void(message)
    }

    pub fn is_taken_off(&self, cx: &Context, original: MessageId) -> bool {
        markers::is_taken_off(self.common.present(cx), original)
    }

    /// Whether a member has said that a message has ended, which is enough for a quote.
    pub fn is_told_ended(&self, cx: &Context, message: &Message) -> bool {
        let version = message.version(self.id());
        outdated::told_fate(self.common.present(cx), version)
            .is_some_and(|it| it != FateState::Unknown)
            || message.marker().is_some() && self.is_taken_off(cx, version.original)
    }

    /// Whether an epoch lists someone in the seat that they have now.
    pub fn is_of_present_seat(&self, cx: &Context, person: PersonId, epoch: &Epoch) -> bool {
        self.seats(person) && self.common.present(cx).is_of_seat(person, epoch)
    }

    /// The members who are cleared, and not revoked.
    pub fn trusted(&self, cx: &Context) -> Roster {
        let is_trusted = |&it: &PersonId| self.common.clears(it) && !cx.organisation.is_revoked(it);
        Roster::new(self.members().iter().copied().filter(is_trusted).collect())
    }

    /// Whether nothing is shared with someone, even as a member.
    pub fn bars_from_handovers(&self, cx: &Context, person: PersonId) -> bool {
        is_barred(cx, &self.common, person)
    }

    /// Whether the past may be shared with these people, in these files. If so, the next message waits until they can read it.
    pub fn prepare_handover(
        &mut self,
        cx: &mut Context,
        to: &[PersonId],
        parts: &[crate::files::Label],
    ) -> Result<(), Error> {
        self.seats(cx.me).then_some(()).ok_or(Error::NotAMember)?;
        let is_fit = |&person: &PersonId| {
            person != cx.me && self.common.clears(person) && !self.bars_from_handovers(cx, person)
        };
        if !(1..=MAX_HANDOVER_READERS).contains(&to.len()) || !to.iter().all(is_fit) {
            return Err(Error::BadHandover);
        }
        // It may lack a withdrawal that members in reach have, or have one of its user's that is not sealed yet.
        // Or it has yet to mark what a thief wrote.
        let mail = &self.common.mail;
        if self.hellos.is_listening()
            || mail.outbox.is_waiting()
            || mail.afterwords.datings.is_any_open()
        {
            return Err(Error::NotCaughtUp);
        }
        // A refusal says that nothing was sent, so no part may meet one that the first does not.
        if parts.len() > 1 {
            if !cx.vault.insist_on_room_for_all(&cx.records, cx.now, parts) {
                return Err(Error::FilesFull);
            } else if !self.common.mail.outbox.has_room_for(parts.len(), self.members()) {
                return Err(Error::Busy);
            }
        }
        self.common.keys.head.await_readers(&mut cx.records, to.iter().copied());
        Ok(())
    }

    /// [Takes](handovers::take) a message of a handover, and says what this node knows of it.
    pub fn take_quote(
        &mut self,
        cx: &mut Context,
        handover: MessageId,
        (message, life_s): (Message, u32),
    ) -> Quoted {
        if let Some(entry) = Entry::of_message(&cx.records, self.id(), handover)
            && let Some(&(_, Origin::Shelf(place))) = entry.messages.last()
        {
            handovers::take(cx, &mut self.common, place, (&message, life_s));
        }
        let is_outdated = self.is_void(cx, &message) || self.is_told_ended(cx, &message);
        Quoted { is_by_member: self.common.clears(message.sender), is_outdated, message }
    }
}
