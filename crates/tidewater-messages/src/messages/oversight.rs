//! Who, beside its sender, may see the answers to an order and call it off: an admin, or a [relief](reliefs) whose handover names it.
//!
//! A node lets its user do that only while they are one. A reader can't tell when a message was written, and an order
//! must not come back when its caller's shift ends. So there a call-off counts from anyone who is or has been one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{
    answers,
    archive::name_under,
    present::Present,
    quotes::Quotable,
    reliefs,
    roll_call::{self, Subject},
    twins::Place,
    versions,
};
use crate::{
    api::{CallOff, Error, Fate, FateState, MAX_REPLACED, Message, Order, Version},
    ids::{GroupId, MessageId, Number, PersonId, UpdateId},
    records::{Key, Records, Table},
};

/// The row of a call-off.
#[derive(Serialize, Deserialize)]
pub struct Called {
    id: MessageId,
    by: PersonId,
    of: CallOff,
    /// Whether a handover that has since expired made them a relief.
    was_relief: bool,
}

/// The row of an order that a handover has brought. It goes with that handover.
#[derive(Serialize, Deserialize)]
pub struct Handed {
    /// Where that handover lies.
    pub handover: Place,
    /// The order.
    pub order: Order,
    /// The heads of the ledger that its epoch carries out.
    pub ledger: Vec<UpdateId>,
    /// For how long its first readers keep it. The highest number means for good.
    pub life_s: u32,
    number: Number,
}

/// Takes in a message that has been sealed. It may be given again, with or without a mark.
pub fn note(records: &mut Records, group: GroupId, message: &Message) {
    let Some(of) = message.call_off() else { return };
    let row = called(group).and(of.of.0).and(message.sender.0).and(message.id.0);
    if message.after_removal {
        records.erase_all(&row);
    } else if !records.has(&row) {
        records.put(&row, &Called { id: message.id, by: message.sender, of, was_relief: false });
    }
}

/// Takes in a checked message of the handover that lies at this place, with whether that [names](super::quotes::Quotes::names) it.
pub fn note_quoted(
    records: &mut Records,
    group: GroupId,
    handover: Place,
    (quote, is_named): (&Quotable, Option<bool>),
) {
    let (Some(order), (_, header)) = (quote.message.order(), &quote.epoch) else { return };
    let (ledger, life_s) = (header.ledger.to_vec(), header.keep_s.unwrap_or(u32::MAX));
    let (row, number) = (handed_key(group, order.id, handover), quote.quote.sealed.envelope.number);
    if !records.has(&row) {
        is_named.inspect(|it| records.put(&named_key(group, order.id, handover), it));
        records.replace_secret(&row, Some(&Handed { handover, order, ledger, life_s, number }));
    }
}

/// Erases what a message that is expiring has left here. A handover is still listed.
pub fn forget(records: &mut Records, group: GroupId, message: &Message, place: Place) {
    if let Some(CallOff { of, .. }) = message.call_off() {
        records.erase_all(&called(group).and(of.0).and(message.sender.0).and(message.id.0));
    }
    let Some(handover) = message.handover() else { return };
    for row in records.scan::<Called>(&called(group), usize::MAX) {
        if !row.was_relief && reliefs::reaches(records, group, vec![row.of.sender], row.by) {
            let key = called(group).and(row.of.of.0).and(row.by.0).and(row.id.0);
            records.put(&key, &Called { was_relief: true, ..row });
        }
    }
    reliefs::forget(records, group, place, &handover.to);
    forget_handed(records, group, |it| it == place);
}

/// Erases the orders of some handovers, and what was learnt of their answers.
pub fn forget_handed(records: &mut Records, group: GroupId, is_meant: impl Fn(Place) -> bool) {
    for Handed { handover, order, .. } in all_handed(records, group) {
        if is_meant(handover) {
            records.erase_all(&handed_key(group, order.id, handover));
            records.erase_all(&named_key(group, order.id, handover));
            if handed(records, group, order.id).is_none()
                && roll_call::subject(records, group, order.id).is_none()
            {
                answers::erase(records, group, order.id);
            }
        }
    }
}

/// The orders that handovers have brought, each once for every handover.
pub fn all_handed(records: &Records, group: GroupId) -> Vec<Handed> {
    records.scan(&Key::of(Table::Version, group).and("handed"), usize::MAX)
}

/// One of those.
pub fn handed(records: &Records, group: GroupId, id: MessageId) -> Option<Handed> {
    records.scan(&handings(group, id), 1).pop()
}

/// An order that this node was sent or handed, or has written.
pub fn order(records: &Records, group: GroupId, id: MessageId) -> Option<Subject> {
    let quoted = || handed(records, group, id).map(|it| Subject::of(&it.order, it.number));
    roll_call::subject(records, group, id).filter(|it| it.addressees.is_some()).or_else(quoted)
}

/// The same, if the user may see its answers and call it off.
pub fn overseen(present: Present, id: MessageId) -> Result<Subject, Error> {
    let (records, group) = (present.records, present.group());
    let subject = order(records, group, id).ok_or(Error::UnknownMessage)?;
    let may = subject
        .sender
        .is_none_or(|sender| is_admin(present, present.me) || was_given(present, (id, sender)));
    may.then_some(subject).ok_or(Error::NotAnAdmin)
}

/// Whether the user's handover of a message gives its oversight: it is their own order, or one that they were given so.
pub fn may_give(present: Present, message: &Message) -> bool {
    message.order().is_some()
        && (message.sender == present.me || was_given(present, (message.id, message.sender)))
}

/// Whether a member is told how the user has answered this sender's order.
pub fn may_ask(present: Present, person: PersonId, sender: PersonId) -> bool {
    is_admin(present, person)
        || present.keys.book.seats().stands(person)
            && reliefs::reaches(present.records, present.group(), vec![sender], person)
}

/// What has become of an order, if any version of it has been called off by someone whose word counts.
pub fn fate(present: Present, version @ Version { group, sender, .. }: Version) -> Option<Fate> {
    let records = present.records;
    records.has_any(&called(group)).then_some(())?;
    let calls = |id: MessageId| records.scan::<Called>(&called(group).and(id.0), usize::MAX);
    let family = versions::family(records, version);
    let mut callers = BTreeSet::new();
    let counts = |&Called { by, of, was_relief, .. }: &Called| {
        of.sender == sender
            && callers.insert(by)
            && (by == sender
                || was_relief
                || by == present.me
                || reliefs::reaches(records, group, first_overseers(present, (of.of, sender)), by)
                || present.keys.book.was_ever_admin(records, by))
    };
    let counting = family.iter().copied().flat_map(calls).filter(counts);
    let current = Vec::from_iter(counting.map(|it| it.id).take(MAX_REPLACED));
    (!current.is_empty() && family.iter().any(|&it| order(records, group, it).is_some()))
        .then_some(Fate { state: FateState::Withdrawn, current })
}

fn is_admin(present: Present, person: PersonId) -> bool {
    present.keys.book.authority().admins.contains(&person)
}

/// Whether a handover has made the user an overseer of this sender's order. One that names none passes on all that are in it.
fn was_given(present: Present, order @ (id, _): (MessageId, PersonId)) -> bool {
    let (Present { records, me, .. }, group) = (present, present.group());
    let gives = |&(handover, is_named): &(Place, Option<bool>)| {
        is_named != Some(false) && !reliefs::givers(records, group, handover).is_empty()
    };
    present.keys.book.seats().stands(me)
        && handovers_of(records, group, id).iter().any(gives)
        && reliefs::reaches(records, group, first_overseers(present, order), me)
}

/// An order's sender, from whom its line of reliefs runs. A node that has not been here ever since can't read the start
/// of that line, so it also takes the word of whoever has named the order to it.
fn first_overseers(present: Present, (id, sender): (MessageId, PersonId)) -> Vec<PersonId> {
    let (records, group) = (present.records, present.group());
    let epoch = roll_call::subject(records, group, id).and_then(|it| it.epoch);
    let mut naming = handovers_of(records, group, id);
    naming
        .retain(|it| it.1 == Some(true) && epoch.is_none_or(|it| present.was_out_since(it.into())));
    naming
        .into_iter()
        .flat_map(|it| reliefs::givers(records, group, it.0))
        .chain([sender])
        .collect()
}

/// The handovers that have brought an order, each with whether it names that.
fn handovers_of(records: &Records, group: GroupId, id: MessageId) -> Vec<(Place, Option<bool>)> {
    let all = records.scan::<Handed>(&handings(group, id), usize::MAX).into_iter();
    all.map(|it| (it.handover, records.get(&named_key(group, id, it.handover)))).collect()
}

fn called(group: GroupId) -> Key {
    Key::of(Table::Version, group).and("called off")
}

fn handed_key(group: GroupId, order: MessageId, handover: Place) -> Key {
    name_under(handings(group, order), handover)
}

fn handings(group: GroupId, order: MessageId) -> Key {
    Key::of(Table::Version, group).and("handed").and(order.0)
}

fn named_key(group: GroupId, order: MessageId, handover: Place) -> Key {
    name_under(Key::of(Table::Version, group).and("named").and(order.0), handover)
}
