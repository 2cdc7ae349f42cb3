//! What a new seat is given of the past.
//!
//! A user shares [quotes](crate::messages::quotes). Nodes pass on [pins] and word of what is [outdated] by
//! themselves, as messages with no text. Any holder may, so they take turns, as for a commit.

use std::collections::BTreeSet;

use super::{Group, common::Common, files::handovers, orders, post};
use crate::{
    api::{
        Brief, Content, Error, Extension, Fate, MAX_HANDOVER_READERS, Message, Outdated, PinCopy,
        Quoted, SpareKey, Version,
    },
    context::Context,
    epochs::{
        committer,
        header::{Epoch, EpochTag},
        roster::Roster,
    },
    files::catalogue::Entry,
    ids::{MessageId, PersonId},
    ledger::{LedgerDigest, update::Cause},
    messages::{Origin, afterwords, markers, outdated, pins, quotes::Quote},
    records::{Key, Table},
    room::Footing,
    seam::GroupView,
    sync::Want,
    time::Instant,
    tuning,
};

/// This node's turn to pass something on.
#[derive(Default)]
pub struct Turn {
    /// The head, the ledger and how far back that went, when it last looked.
    seen: Option<(Option<EpochTag>, LedgerDigest, u32)>,
    due_at: Option<Instant>,
    /// Pins that are ahead of the ledger, each with someone whom the user has invited since it came.
    guests: BTreeSet<(MessageId, PersonId)>,
    /// Whether the user has invited someone back, or to a group with a brief, who has yet to be looked into.
    has_invited: bool,
}

enum Owed {
    /// Marks, and those who will then have had them all.
    Word(Vec<MessageId>, Vec<PersonId>),
    Pin(PinCopy),
    Key(SpareKey),
}

impl Turn {
    pub fn deadline(&self, cx: &Context, common: &Common) -> Option<Instant> {
        common.mail.inbox.has_extended.then_some(cx.now).or(self.due_at)
    }

    /// The user has invited someone, and so means them to have the brief.
    pub fn on_invited(&mut self, cx: &Context, common: &Common, guest: PersonId) {
        let pins = pins::ahead_of_the_ledger(common.present(cx));
        self.has_invited |= common.present(cx).is_back(guest)
            || cx.records.has_any(&Key::of(Table::Pin, common.id));
        self.guests.retain(|it| pins.contains(&it.0));
        self.guests.extend(pins.into_iter().map(|pin| (pin, guest)));
    }

    /// Puts what is owed in the outbox, unless another holder has been quicker.
    pub fn poll(&mut self, cx: &mut Context, common: &mut Common, is_listening: bool) {
        // A returner is in doubt until it has word, and a new shift may remove all who have the brief. So an
        // inviter does not wait for a turn.
        if self.has_invited && is_abreast(common, is_listening) {
            self.has_invited = false;
            let owed = self.owed(cx, common);
            pass_on(cx, common, owed);
        }
        let (head, book) = (common.keys.head.tag(), &common.keys.book);
        let seen = Some((head, book.digest(), book.origin()));
        let has_news = std::mem::take(&mut common.mail.inbox.has_extended)
            | (std::mem::replace(&mut self.seen, seen) != seen);
        let is_due = self.due_at.is_some_and(|at| at <= cx.now);
        if !(has_news || is_due) {
            return;
        }
        let owed = self.owed(cx, common);
        if owed.is_empty() {
            self.due_at = None;
        } else if is_due {
            // To write would accept a request.
            let is_touched = common.quota.footing() == Footing::Touched;
            self.due_at = is_touched.then_some(cx.now + tuning::PASSING_TURN);
            if is_abreast(common, is_listening) && !common.mesh.wants().any(|it| common.seats(it.0))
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
        if !owed.is_empty() && is_abreast(common, is_listening) {
            pass_on(cx, common, owed);
            post::release_or_hold(cx, common, is_listening);
        }
    }

    fn owed(&self, cx: &mut Context, common: &Common) -> Vec<Owed> {
        let head = common.keys.head.epoch().filter(|_| common.clears(cx.me));
        let Some(head) = head.filter(|_| common.present(cx).is_in_use()) else { return Vec::new() };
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
        let pins = pins::owed_end(records, common.id, &members).into_iter().chain(copies);
        let is_fit = |it| members.binary_search(&it).is_ok() && !is_barred(cx, common, it);
        has_word
            .then_some(Owed::Word(marks, returners))
            .into_iter()
            .chain(pins.map(Owed::Pin))
            .chain(handovers::spare_key_owed(cx, common, is_fit).map(Owed::Key))
            .collect()
    }
}

/// Whether a message would go to all members at once. A node that is catching up may lack what has replaced it.
/// But someone who is out may never answer. While a removal is being dated, what its thief wrote still counts.
fn is_abreast(common: &Common, is_listening: bool) -> bool {
    let lists = |&it: &PersonId| common.keys.head.epoch().is_some_and(|head| head.roster.lists(it));
    post::wait_reason(common, is_listening).is_none()
        && common.keys.book.seats().standing().iter().all(lists)
        && !common.mail.outbox.is_waiting()
        && !common.mail.afterwords.datings.is_any_open()
        && !common.mesh.wants().any(|it| common.seats(it.0) && matches!(it.1, Want::Messages(_)))
        && common.quota.footing() == Footing::Touched
}

fn pass_on(cx: &mut Context, common: &mut Common, owed: Vec<Owed>) {
    let Some(head) = common.keys.head.epoch().cloned() else { return };
    for owed in owed {
        let extension = match owed {
            Owed::Word(marks, returners) => Extension::Outdated(word(cx, common, marks, returners)),
            Owed::Key(spare) => Extension::SpareKey(spare),
            Owed::Pin(copy) => Extension::PinCopy(copy),
        };
        if post::accept(cx, common, (Content::default(), vec![extension.part()]), None).is_ok()
            && let Extension::Outdated(word) = &extension
        {
            outdated::on_sending(&mut cx.records, common.id, word, &head.roster);
        }
    }
}

/// It vouches for no more than this node has followed.
fn word(cx: &Context, common: &Common, marks: Vec<MessageId>, to: Vec<PersonId>) -> Outdated {
    let present = common.present(cx);
    let followed = present.followed_depth();
    let caught_up = to.into_iter().filter_map(|it| present.vouch_for(it, followed));
    Outdated { marks, caught_up: caught_up.collect() }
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
        pins::brief(self.common.present(cx))
    }

    pub fn fate(&self, cx: &Context, version: Version) -> Option<Fate> {
        self.common.present(cx).fate(version)
    }

    /// Whether a message of this epoch is unmarked now.
    pub fn counts(&self, cx: &Context, epoch: &Epoch, quote: &Quote) -> bool {
        afterwords::counts(&cx.records, &self.common.keys.book, cx.me, (&epoch.roster, quote))
    }

    pub fn is_void(&self, cx: &Context, message: &Message) -> bool {
        self.common.present(cx).is_void(message)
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
        let (group, version) = (self.id(), message.version(self.id()));
        if let Some(entry) = Entry::of_message(&cx.records, group, handover)
            && let Some(&(_, Origin::Shelf(place))) = entry.messages.last()
        {
            handovers::take(cx, &mut self.common, place, (&message, life_s));
        }
        let is_outdated = self.is_void(cx, &message)
            || outdated::told_fate(&cx.records, version).is_some()
            || message.marker().is_some()
                && markers::is_taken_off(&cx.records, group, version.original);
        Quoted { is_by_member: self.common.clears(message.sender), is_outdated, message }
    }
}
