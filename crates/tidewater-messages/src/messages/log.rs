//! Messages in the event log.
//!
//! A text is on the disk once, sealed, in the [archive](super::archive). Its events only point
//! there, and are made whole as they are read. So whatever erases a message erases it everywhere.

use std::{collections::BTreeMap, sync::Arc};

use zeroize::Zeroizing;

use super::{archive, expiry, quotes::Quote, roll_call};
use crate::{
    api::{Acknowledgement, Dated, Delivery, Error, Event, Extension, Happening, Message, Slice},
    epochs::{
        header::{Epoch, EpochTag},
        key::ReadKey,
        keyring,
    },
    ids::{GroupId, MessageId},
    records::{Key, Logged, Marks, Pointer, Records, Table, Told},
    tuning,
};

/// The number by which pointers name an epoch's shelf. It is given at the first use.
pub fn number_shelf(records: &mut Records, group: GroupId, epoch: EpochTag) -> u32 {
    let key = Key::of(Table::ShelfNumber, group).and(epoch.key());
    records.get(&key).unwrap_or_else(|| {
        let number = records.get(&Key::own(Table::ShelfNumber)).map_or(0, |last: u32| last + 1);
        records.put(&Key::own(Table::ShelfNumber), &number);
        records.put(&key, &number);
        records.put(&shelf_key(number), &(group, epoch));
        number
    })
}

/// The number of the shelf that has the message of the event with this cursor, if that has been sealed.
pub fn shelf_at(records: &Records, cursor: u64) -> Option<u32> {
    let Logged::Message(pointer) = records.logged(cursor)? else { return None };
    Some(pointer.shelf)
}

/// A secret that can be worked out for just as long as the shelf with this number can be read. It opens no message.
pub fn shelf_secret(records: &Records, number: u32) -> Option<Zeroizing<[u8; 32]>> {
    let (group, epoch) = records.get(&shelf_key(number))?;
    Some(keyring::load_key(records, group, epoch)?.derive(b"a secret that goes with the shelf"))
}

/// Erases every row of a group, and its events.
pub fn erase_group(records: &mut Records, group: GroupId) {
    for number in records.scan(&Key::of(Table::ShelfNumber, group), usize::MAX) {
        records.delete(&shelf_key(number));
    }
    erase_events(records, group, records.get(&Key::of(Table::Cursor, group)));
    super::spent::keep(records, group);
    records.erase_group(group);
}

/// Notes that the user has deleted all that a group has in the log.
pub fn note_deletion(records: &mut Records, group: GroupId) {
    note_deleted_up_to(records, group, records.last_cursor());
    super::bygones::note_deletion(records, group);
    super::markers::forget_all(records, group);
    super::oversight::forget_handed(records, group, |_| true);
}

pub(super) fn note_deleted_up_to(records: &mut Records, group: GroupId, cursor: u64) {
    records.put(&deletion_key(group), &cursor);
}

/// The last cursor before that was done, or 0.
pub fn deleted_up_to(records: &Records, group: GroupId) -> u64 {
    records.get(&deletion_key(group)).unwrap_or(0)
}

/// Whether an event says what someone has written.
pub fn has_text(what: &Happening) -> bool {
    what.latest_message().is_some() || matches!(what, Happening::Twins(_))
}

/// Logs a group's texts anew, from after a cursor on, if a client can have read past the first of them.
/// Those that the user has deleted stay where they are.
pub fn move_texts_to_end(records: &mut Records, group: GroupId, after: u64) {
    let first = records.get(&Key::of(Table::Cursor, group)).unwrap_or(0);
    let mut from = Some(first.max(after.max(deleted_up_to(records, group)) + 1));
    let shelves: Vec<u32> = records.scan(&Key::of(Table::ShelfNumber, group), usize::MAX);
    let (mut until, end) = (records.durable_cursor(), records.last_cursor());
    while let Some(cursor) = from.filter(|&it| it <= until) {
        let page = records.logged_from(cursor, tuning::ROWS_PER_VISIT);
        from = page.last().map(|(last, _)| last + 1);
        for (cursor, (_, logged)) in page {
            let is_due = match &logged {
                Logged::Message(it) => shelves.contains(&it.shelf) && it.told != Told::Drafted,
                other => matches!(other, Logged::Whole(of, Happening::Twins(_)) if *of == group),
            };
            if is_due
                && cursor <= until
                && let Some(Event { what, .. }) = Reader::new(records).event(cursor)
            {
                until = end;
                records.hold_back(cursor);
                records.unlog(cursor);
                records.emit_as(group, what, |_| logged);
            }
        }
    }
}

/// The event of a retry is about to point at its first try. Keeps its date, and gives the rest in which it differs.
pub fn keep_dates(records: &mut Records, cursor: u64) -> Option<Marks> {
    let Event { group, what, .. } = Reader::new(records).event(cursor)?;
    let retry = what.message()?;
    records.put(&date_key(group, retry.id), &retry.sent_at_unix_s);
    Some(Marks::of(retry))
}

/// It expires with the message.
fn date_key(group: GroupId, id: MessageId) -> Key {
    roll_call::subject_key(group, id).and([4])
}

fn deletion_key(group: GroupId) -> Key {
    Key::of(Table::Cursor, group).and("deleted")
}

/// Erases the events of a group that bring no message.
pub fn erase_notices(records: &mut Records, group: GroupId) {
    let key = Key::of(Table::Cursor, group).and("erased");
    let from = records.get(&key).or_else(|| records.get(&Key::of(Table::Cursor, group)));
    erase_events(records, group, from);
    records.put(&key, &records.last_cursor());
}

fn erase_events(records: &mut Records, group: GroupId, mut from: Option<u64>) {
    while let Some(cursor) = from {
        let page = records.logged_from(cursor, tuning::ROWS_PER_VISIT);
        from = page.last().map(|(last, _)| last + 1);
        for (cursor, (_, logged)) in page {
            if matches!(logged, Logged::Whole(of, _) | Logged::ExtendedDraft(of, ..) if of == group)
                || is_dangling(records, cursor, &logged)
            {
                records.unlog(cursor);
            }
        }
    }
}

/// Has all that points at a shelf dangle.
pub fn forget_shelf(records: &mut Records, group: GroupId, epoch: EpochTag) {
    let key = Key::of(Table::ShelfNumber, group).and(epoch.key());
    records.get(&key).inspect(|&number| records.delete(&shelf_key(number)));
    records.delete(&key);
}

/// Takes some events about erased messages out of the log, `from` a cursor on. It stops at the
/// first of the group's messages that has yet to expire, and says whether it has more to do now.
pub fn sweep(records: &mut Records, group: GroupId, from: &mut u64) -> bool {
    let page = records.logged_from(*from, tuning::ERASED_AT_ONCE);
    let has_more = page.len() == tuning::ERASED_AT_ONCE;
    for (cursor, (_, logged)) in page {
        let is_erased = match &logged {
            Logged::Message(it) => match records.get::<(GroupId, EpochTag)>(&shelf_key(it.shelf)) {
                Some((of, epoch)) if of == group && records.has(&expiry::term_key(of, epoch)) => {
                    return false;
                }
                shelf => shelf.is_none(),
            },
            Logged::Whole(
                of,
                Happening::Delivery(Delivery { id, .. })
                | Happening::Discarded(id)
                | Happening::Dated(Dated { id, .. })
                | Happening::Acknowledged(Acknowledgement { id, .. }),
            ) => !records.has(&roll_call::subject_key(*of, *id)),
            _ => is_dangling(records, cursor, &logged),
        };
        if is_erased {
            records.unlog(cursor);
        }
        *from = cursor + 1;
    }
    has_more
}

/// Whether it points at what is gone. Those before it must have been taken out if they did.
fn is_dangling(records: &Records, cursor: u64, logged: &Logged) -> bool {
    match logged {
        Logged::Whole(..) | Logged::ExtendedDraft(..) | Logged::At(..) => false,
        Logged::Message(it) => !records.has(&shelf_key(it.shelf)),
        Logged::Delivery { back, .. } => records.logged(cursor - back).is_none(),
    }
}

fn shelf_key(number: u32) -> Key {
    Key::own(Table::ShelfNumber).and(number.to_be_bytes())
}

/// Makes events whole.
pub struct Reader<'a> {
    records: &'a Records,
    /// By their shelves' numbers.
    epochs: BTreeMap<u32, Option<(Arc<Epoch>, ReadKey)>>,
    /// By cursor: this node's own messages that have been opened, since their deliveries soon follow.
    accepted: BTreeMap<u64, MessageId>,
}

impl Reader<'_> {
    /// A reader of the log in these records.
    pub fn new(records: &Records) -> Reader<'_> {
        Reader { records, epochs: BTreeMap::new(), accepted: BTreeMap::new() }
    }

    /// The event with this cursor, unless it has been erased.
    pub fn event(&mut self, cursor: u64) -> Option<Event> {
        self.whole(cursor, self.records.logged_at(cursor)?)
    }

    /// Durable events after a cursor that this log gave.
    pub fn after(&mut self, mut cursor: u64, limit: usize) -> Result<Vec<Event>, Error> {
        self.records.has_given(cursor).then_some(()).ok_or(Error::UnknownCursor)?;
        let mut events = Vec::new();
        while events.len() < limit {
            let mut page = self.records.logged_from(cursor + 1, limit - events.len());
            page.retain(|(cursor, _)| *cursor <= self.records.durable_cursor());
            let Some(&(last, _)) = page.last() else { break };
            events.extend(page.into_iter().filter_map(|(cursor, it)| self.whole(cursor, it)));
            cursor = last;
        }
        Ok(events)
    }

    /// As many of the first events of a slice as an outline has, and the cursor that they reach to.
    pub fn start_of(&mut self, slice: Slice) -> (Vec<Event>, u64) {
        let mut page = self.records.logged_from(slice.after + 1, tuning::EVENTS_PER_OUTLINE);
        page.retain(|(cursor, _)| *cursor <= slice.until);
        let last = page.last().filter(|_| page.len() == tuning::EVENTS_PER_OUTLINE);
        let until = last.map_or(slice.until, |(cursor, _)| *cursor);
        (page.into_iter().filter_map(|(cursor, it)| self.whole(cursor, it)).collect(), until)
    }

    fn whole(&mut self, cursor: u64, (at_unix_s, logged): (Option<u64>, Logged)) -> Option<Event> {
        let (group, what) = match logged {
            Logged::Whole(group, what) => (group, what),
            Logged::ExtendedDraft(group, message, parts) => {
                let extensions = Extension::read_all(&parts);
                (group, Happening::Accepted(Message { extensions, ..message }))
            }
            Logged::At(..) => return None,
            Logged::Message(pointer) => self.message(cursor, &pointer)?,
            Logged::Delivery { back, state, holders } => {
                let Logged::Message(pointer) = self.records.logged(cursor - back)? else {
                    return None;
                };
                let id = match self.accepted.get(&(cursor - back)) {
                    Some(&id) => id,
                    None => self.message(cursor - back, &pointer)?.1.message()?.id,
                };
                let (epoch, _) = self.epoch(pointer.shelf)?;
                let holders = holders.iter().map(|&at| epoch.roster[usize::from(at)]).collect();
                let (group, epoch) = (epoch.header.group, Some(epoch.id));
                (group, Happening::Delivery(Delivery { id, state, epoch, holders }))
            }
        };
        Some(Event { cursor, group, what, at_unix_s })
    }

    fn message(&mut self, cursor: u64, pointer: &Pointer) -> Option<(GroupId, Happening)> {
        let (records, &Pointer { told, shelf, sender, number, marks }) = (self.records, pointer);
        let (epoch, key) = self.epoch(shelf)?;
        let group = epoch.header.group;
        let body = archive::body_at(records, group, (epoch.tag(), sender, number), key)?;
        let mut message = body.into_message(group, epoch.roster[usize::from(sender)], number);
        message.epoch = (told != Told::Drafted).then_some(epoch.id);
        if let Some(marks) = marks {
            marks.put_on(&mut message);
            let retried_at =
                (told == Told::Drafted).then(|| records.get(&date_key(group, message.id)));
            message.sent_at_unix_s = retried_at.flatten().unwrap_or(message.sent_at_unix_s);
        }
        self.accepted.extend((told == Told::Drafted).then_some((cursor, message.id)));
        Some((group, told.of(message)))
    }

    /// The sealed message that the event with this cursor brings.
    pub fn quote(&mut self, cursor: u64) -> Option<(Arc<Epoch>, Quote)> {
        let records = self.records;
        let Logged::Message(Pointer { shelf, sender, number, .. }) = records.logged(cursor)? else {
            return None;
        };
        let (epoch, key) = self.epoch(shelf)?;
        let (author, place) = (epoch.roster[usize::from(sender)], (epoch.tag(), sender, number));
        let sealed = archive::first_to_come(records, epoch.header.group, place, Some(key))?;
        Some((epoch.clone(), Quote { author, key: sealed.envelope.key(key), sealed }))
    }

    /// Where the message of an event is, if it has been sealed.
    pub fn place_of(&mut self, cursor: u64) -> Option<super::twins::Place> {
        let Logged::Message(it) = self.records.logged(cursor)? else { return None };
        Some((self.epoch(it.shelf)?.0.tag(), it.sender, it.number))
    }

    fn epoch(&mut self, shelf: u32) -> Option<&(Arc<Epoch>, ReadKey)> {
        if self.epochs.len() >= tuning::RECENT_EPOCHS {
            self.epochs.clear();
        }
        let load = || {
            let (group, tag) = self.records.get(&shelf_key(shelf))?;
            keyring::load(self.records, group, tag)
        };
        self.epochs.entry(shelf).or_insert_with(load).as_ref()
    }
}
