//! Who, beside its sender, may see the answers to an order and call it off: an admin, or a *relief* who was handed it.
//!
//! A node lets its user do that only while they are one. A reader can't tell when a message was written, and an order
//! must not come back when its caller's shift ends. So there a call-off counts from anyone who is or has been one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{
    answers,
    archive::name_under,
    outdated,
    present::Present,
    quotes::Quotable,
    roll_call::{self, Subject},
    twins::Place,
};
use crate::{
    api::{CallOff, Error, Fate, FateState, MAX_REPLACED, Message, Order, Version},
    epochs::keyring,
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

/// Takes in a checked message of the handover that lies at this place.
pub fn note_quoted(records: &mut Records, group: GroupId, handover: Place, quote: &Quotable) {
    let (Some(order), (_, header)) = (quote.message.order(), &quote.epoch) else { return };
    let (ledger, life_s) = (header.ledger.to_vec(), header.keep_s.unwrap_or(u32::MAX));
    let (row, number) = (handed_key(group, order.id, handover), quote.quote.sealed.envelope.number);
    if !records.has(&row) {
        records.replace_secret(&row, Some(&Handed { handover, order, ledger, life_s, number }));
    }
}

/// Erases what a message that is expiring has left here. A handover is still listed.
pub fn forget(records: &mut Records, group: GroupId, message: &Message, place: Place) {
    if let Some(CallOff { of, .. }) = message.call_off() {
        records.erase_all(&called(group).and(of.0).and(message.sender.0).and(message.id.0));
    }
    if message.handover().is_none() {
        return;
    }
    for row in records.scan::<Called>(&called(group), usize::MAX) {
        if !row.was_relief && is_relief(records, group, row.by, row.of.sender) {
            let key = called(group).and(row.of.of.0).and(row.by.0).and(row.id.0);
            records.put(&key, &Called { was_relief: true, ..row });
        }
    }
    forget_handed(records, group, |it| it == place);
}

/// Erases the orders of some handovers, and what was learnt of their answers.
pub fn forget_handed(records: &mut Records, group: GroupId, is_meant: impl Fn(Place) -> bool) {
    for Handed { handover, order, .. } in all_handed(records, group) {
        if is_meant(handover) {
            records.erase_all(&handed_key(group, order.id, handover));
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
    records.scan(&Key::of(Table::Version, group).and("handed").and(id.0), 1).pop()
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
    // A handover passes on the orders that are in it, and none that its sharer gives later.
    let was_handed = || handed(records, group, id).is_some();
    let may = subject.sender.is_none_or(|sender| {
        is_admin(present, present.me) || was_handed() && relieves(present, present.me, sender)
    });
    may.then_some(subject).ok_or(Error::NotAnAdmin)
}

/// Whether a member is told how the user has answered this sender's order.
pub fn may_ask(present: Present, person: PersonId, sender: PersonId) -> bool {
    is_admin(present, person) || relieves(present, person, sender)
}

/// What has become of an order, if it has been called off by someone whose word counts.
pub fn fate(present: Present, Version { group, sender, id, .. }: Version) -> Option<Fate> {
    let records = present.records;
    let rows = records.scan::<Called>(&called(group).and(id.0), usize::MAX);
    let mut callers = BTreeSet::new();
    let counts = |&Called { by, of, was_relief, .. }: &Called| {
        of.sender == sender
            && callers.insert(by)
            && (by == sender
                || was_relief
                || is_relief(records, group, by, sender)
                || present.keys.book.was_ever_admin(records, by))
    };
    let current =
        Vec::from_iter(rows.into_iter().filter(counts).map(|it| it.id).take(MAX_REPLACED));
    (!current.is_empty() && order(records, group, id).is_some())
        .then_some(Fate { state: FateState::Withdrawn, current })
}

fn is_admin(present: Present, person: PersonId) -> bool {
    present.keys.book.authority().admins.contains(&person)
}

fn relieves(present: Present, person: PersonId, sender: PersonId) -> bool {
    present.keys.book.seats().stands(person)
        && is_relief(present.records, present.group(), person, sender)
}

/// Whether a sender has handed over to someone, or to a relief who has in turn.
fn is_relief(records: &Records, group: GroupId, person: PersonId, sender: PersonId) -> bool {
    let sharer = |(epoch, at, _): Place| {
        keyring::load(records, group, epoch)?.0.roster.get(usize::from(at)).copied()
    };
    let all = outdated::handovers(records, group).into_iter();
    let all = Vec::from_iter(all.filter_map(|(place, (_, to))| Some((sharer(place)?, to))));
    let (mut reliefs, mut next) = (BTreeSet::new(), vec![sender]);
    while let Some(last) = next.pop() {
        let given = all.iter().filter(|it| it.0 == last).flat_map(|it| &it.1);
        next.extend(given.filter(|&&it| reliefs.insert(it)));
    }
    reliefs.contains(&person)
}

fn called(group: GroupId) -> Key {
    Key::of(Table::Version, group).and("called off")
}

fn handed_key(group: GroupId, order: MessageId, handover: Place) -> Key {
    name_under(Key::of(Table::Version, group).and("handed").and(order.0), handover)
}
