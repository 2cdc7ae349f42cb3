//! Which messages name each file. The rows have no key and no name: those are only in the messages.
//! A message that a handover quotes is not in the archive, so its part of that has a row here.

use serde::{Deserialize, Serialize};

use super::{Label, bearers};
use crate::{
    api::{Extension, File},
    epochs::keyring,
    ids::{FileId, GroupId, MessageId, PersonId},
    messages::{Attached, Origin, archive, log, twins::Place},
    records::{Key, Records, Table},
    tuning,
};

/// One file that some message on this disk names.
#[derive(Serialize, Deserialize)]
pub struct Entry {
    /// What names the file, and checks its pieces.
    pub label: Label,
    /// An honest sender's file has one, unless a restored disk has sealed its message again.
    pub messages: Vec<(MessageId, Origin)>,
    /// Whether the user has asked for it, and it has yet to come.
    pub is_wanted: bool,
    /// The handovers for whose time this node has promised to keep it, though it has not read it in them.
    pub promised: Vec<Place>,
}

impl Entry {
    /// One that nothing names yet.
    pub fn new(label: Label) -> Entry {
        Entry { label, messages: Vec::new(), is_wanted: false, promised: Vec::new() }
    }

    /// All that it is kept for: its messages, and then the handovers of this node's promises.
    pub fn origins(&self) -> impl Iterator<Item = Origin> {
        let promised = self.promised.iter().map(|&it| Origin::Quoted(it));
        self.messages.iter().map(|it| it.1).chain(promised)
    }

    /// Whether it is kept for as long as the message in this place.
    pub fn is_kept_for(&self, place: Place) -> bool {
        self.origins().any(|it| it.place() == Some(place))
    }

    /// Whether this node has a message that has brought it, and not only a quote of one.
    pub fn has_own_message(&self) -> bool {
        self.origins().any(|it| !matches!(it, Origin::Quoted(_)))
    }

    /// Binds this node to keep it for as long as a handover. It has that handover, so its sender's ration bounds these.
    pub fn promise(&mut self, records: &mut Records, handover: Place) {
        if !self.is_kept_for(handover) {
            self.promised.push(handover);
            self.enter(records);
            records.sync_soon();
        }
    }

    /// The entry of a file, if a message on this disk names it.
    pub fn load(records: &Records, group: GroupId, id: FileId) -> Option<Entry> {
        records.get(&Key::of(Table::File, group).and(id.0))
    }

    /// The entry of the file that this message brings.
    pub fn of_message(records: &Records, group: GroupId, message: MessageId) -> Option<Entry> {
        Entry::load(records, group, file_of(records, group, message)?)
    }

    /// The first few of a group's after this one.
    pub fn page(
        records: &Records,
        group: GroupId,
        after: Option<FileId>,
        limit: usize,
    ) -> Vec<Entry> {
        let all = Key::of(Table::File, group);
        let first = after.map_or(all.clone(), |id| all.clone().and(id.0).and([0]));
        records.scan_from(&all, &first, limit)
    }

    /// All of a group's.
    pub fn all(records: &Records, group: GroupId) -> impl Iterator<Item = Entry> {
        let page = move |after| Some(Entry::page(records, group, after, tuning::ROWS_PER_VISIT));
        std::iter::successors(page(None), move |last| page(Some(last.last()?.label.id()))).flatten()
    }

    /// Notes that a message names a file.
    pub fn note(records: &mut Records, group: GroupId, new: &Attached) -> Entry {
        let label = Label::of(group, new.sender, &new.file);
        let mut entry = Entry::load(records, group, label.id()).unwrap_or(Entry::new(label));
        entry.messages.retain(|it| !matches!(*it, (id, Origin::Draft(_)) if id == new.message));
        if entry.messages.len() < tuning::MOST_MESSAGES_OF_A_FILE {
            entry.messages.push((new.message, new.origin));
            records.put(&message_key(group, new.message), &label.id());
            if let Origin::Quoted(_) = new.origin {
                records.put(
                    &quoted_key(group, new.message),
                    &Extension::File(new.file.clone()).part(),
                );
            }
            entry.enter(records);
        }
        entry
    }

    /// Saves one that may be new.
    fn enter(&self, records: &mut Records) {
        records.put(&group_key(self.label.id()), &self.label.group);
        self.save(records);
    }

    /// Writes the entry.
    pub fn save(&self, records: &mut Records) {
        records.put(&self.key(), self);
    }

    /// Forgets the messages and handovers that are gone, and itself with the last. Says whether it is left.
    ///
    /// A promise outlasts the messages only if the file `is_here`.
    pub fn prune(
        &mut self,
        records: &mut Records,
        is_gone: impl Fn(&Records, Origin) -> bool,
        is_here: bool,
    ) -> bool {
        let gone = Vec::from_iter(self.messages.extract_if(.., |it| is_gone(records, it.1)));
        for (message, _) in &gone {
            if self.messages.iter().all(|(it, _)| it != message) {
                records.erase_all(&message_key(self.label.group, *message));
                bearers::forget(records, self.label.group, self.label.sender, *message);
            }
        }
        let (promises, is_void) =
            (self.promised.len(), !is_here && !gone.is_empty() && self.messages.is_empty());
        self.promised.retain(|&it| !is_void && !is_gone(records, Origin::Quoted(it)));
        let is_left = self.origins().next().is_some();
        if !is_left {
            records.erase_all(&self.key());
            records.erase_all(&deleted_key(&self.label));
            records.erase_all(&group_key(self.label.id()));
        } else if !gone.is_empty() || self.promised.len() < promises {
            self.save(records);
        }
        is_left
    }

    /// What one of its messages says of it, with the key.
    pub fn file(&self, records: &Records, message: MessageId) -> Option<File> {
        let group = self.label.group;
        let extensions = |origin| match origin {
            Origin::Draft(cursor) => {
                Some(log::Reader::new(records).event(cursor)?.what.message()?.extensions.clone())
            }
            Origin::Quoted(_) => {
                Some(Extension::read_all(&[records.get(&quoted_key(group, message))?]))
            }
            Origin::Shelf(place) => {
                let key = keyring::load_key(records, group, place.0)?;
                Some(Extension::read_all(
                    &archive::body_at(records, group, place, &key)?.extensions,
                ))
            }
        };
        let mut origins = self.messages.iter().filter(|it| it.0 == message);
        origins.find_map(|it| Extension::file(&extensions(it.1)?).cloned())
    }

    fn key(&self) -> Key {
        Key::of(Table::File, self.label.group).and(self.label.id().0)
    }
}

/// The file that a message names.
pub fn file_of(records: &Records, group: GroupId, message: MessageId) -> Option<FileId> {
    records.get(&message_key(group, message))
}

/// That file's row, and what the message says of it.
pub fn named_by(records: &Records, group: GroupId, message: MessageId) -> Option<(Entry, File)> {
    let entry = Entry::of_message(records, group, message)?;
    let file = entry.file(records, message)?;
    Some((entry, file))
}

/// Where it is noted that a reader has the file of this node's message. It is erased with the message's own row.
pub fn holder_key(group: GroupId, message: MessageId, reader: PersonId) -> Key {
    message_key(group, message).and("at").and(reader.0)
}

/// Where it is noted that the user has deleted a file with its group.
pub fn deleted_key(label: &Label) -> Key {
    Key::of(Table::DeletedFile, label.group).and(label.id().0)
}

/// Where it is noted that all of a file's blob has been synced. It is erased with the file's entry.
pub fn synced_key(id: FileId) -> Key {
    group_key(id).and("synced")
}

/// The label of a file of any group.
pub fn label(records: &Records, id: FileId) -> Option<Label> {
    Some(Entry::load(records, records.get(&group_key(id))?, id)?.label)
}

/// Erases what the node's own rows say of a group's files, and returns those.
pub fn forget_group(records: &mut Records, group: GroupId) -> Vec<FileId> {
    let ids = Vec::from_iter(Entry::all(records, group).map(|it| it.label.id()));
    ids.iter().for_each(|&id| records.erase_all(&group_key(id)));
    ids
}

fn message_key(group: GroupId, message: MessageId) -> Key {
    Key::of(Table::FileOf, group).and(message.0)
}

/// It is erased with the message's own row.
fn quoted_key(group: GroupId, message: MessageId) -> Key {
    message_key(group, message).and("quoted")
}

fn group_key(id: FileId) -> Key {
    Key::own(Table::FileOf).and(id.0)
}
