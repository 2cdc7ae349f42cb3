//! A request that was written before a lost disk, once the node has gone on without some who may hold its message.
//!
//! Nothing then tells a [retry](super::retries) from a new message, but a client may say for how long it has held it. If
//! it is that old, and someone has joined who may be no reader of the first sealing, it goes back to the user as unsent.
//! The first sealing takes its place if it comes.

use std::time::Duration;

use crate::{
    age::Age,
    context::Context,
    group::common::Common,
    ids::{GroupId, MessageId},
    ledger::settings::SeatId,
    records::{Key, Records, Table},
};

/// The drafts that may be such, each with the time since its user wrote it.
pub(crate) type Row = Vec<(MessageId, Age)>;

/// Since when the node has gone on so, and the seats that are sure to be readers of all that it lacks.
pub(crate) type GoingOn = (Age, Vec<SeatId>);

/// The node goes on without someone who may hold a lost life's messages.
pub fn note_going_on(cx: &mut Context, common: &mut Common) {
    let mut readers = sure_readers(cx, common);
    if let Some((_, earlier)) = cx.records.get::<GoingOn>(&going_on_key(common.id)) {
        readers.retain(|it| earlier.contains(it));
    }
    cx.records.put(&going_on_key(common.id), &(Age::new(cx.records.ran()), readers));
}

/// A request with a retry key has been accepted, which is no first try, and which its client has held for so long.
pub fn on_accepted(cx: &mut Context, common: &Common, id: MessageId, waited_s: u64) {
    let age = Age::of(Duration::from_secs(waited_s), cx.records.ran());
    let may_lack = common.doubt.is_some() || common.sync.retries.has_gap();
    if waited_s > 0 && (may_lack || readers_of(&cx.records, common.id, age).is_some()) {
        let mut row: Row = cx.records.get(&key(common.id)).unwrap_or_default();
        row.retain(|it| it.0 != id && common.mail.outbox.is_draft(it.0));
        row.push((id, age));
        cx.records.put(&key(common.id), &row);
    }
}

/// Hands the next draft back if it is one, and says whether it did. Otherwise that is about to be sealed.
pub fn hand_back_next(cx: &mut Context, common: &mut Common) -> bool {
    let row: Row = cx.records.get(&key(common.id)).unwrap_or_default();
    let Some(&(id, age)) = row.iter().find(|it| Some(it.0) == common.mail.outbox.next_id()) else {
        return false;
    };
    if row.last().is_some_and(|it| it.0 == id) {
        cx.records.delete(&key(common.id));
    }
    let seats = common.keys.book.seats().seniority();
    let is_due = readers_of(&cx.records, common.id, age)
        .is_some_and(|readers| seats.iter().any(|it| it.0 != cx.me && !readers.contains(it)));
    is_due.then(|| common.mail.hand_back_next(&mut cx.records, cx.now)).is_some()
}

/// The sure readers of a message of this age, if that is from before the node went on.
fn readers_of(records: &Records, group: GroupId, age: Age) -> Option<Vec<SeatId>> {
    let (gone_on, readers): GoingOn = records.get(&going_on_key(group))?;
    (gone_on.get(records.ran()) <= age.get(records.ran())).then_some(readers)
}

/// A lost message is later than each of an earlier run's that has had its turn. So it is for those whom these are for.
fn sure_readers(cx: &Context, common: &mut Common) -> Vec<SeatId> {
    let (Common { keys, mail, .. }, records) = (common, &cx.records);
    let ends = mail.inbox.latest_ends(records, cx.me).into_iter();
    let shown = ends.filter(|&it| it.run != cx.run && mail.inbox.has_shown(records, cx.me, it));
    let places = shown.filter_map(|it| mail.inbox.place_of_end(records, cx.me, it));
    let epochs = Vec::from_iter(places.filter_map(|it| keys.keyring.get(records, cx.now, it.0)));
    let mut seats = if epochs.is_empty() { Vec::new() } else { keys.book.seats().seniority() };
    for known in epochs {
        let depth = keys.book.depth_at(records, &known.epoch.header.ledger);
        seats.retain(|&(person, generation)| {
            known.epoch.roster.lists(person)
                && (generation == 0 || keys.book.seats().joined_at(person) <= depth)
        });
    }
    seats
}

fn key(group: GroupId) -> Key {
    Key::of(Table::Told, group).and("old requests")
}

fn going_on_key(group: GroupId) -> Key {
    Key::of(Table::Told, group).and("gone on")
}
