//! The files that this node has left in one bag for one group, and for whom.
//!
//! To leave them again would take a phone longer than it is awake, so this is on the disk.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    ids::{FileId, PersonId},
    mail::inventory::Print,
    tuning,
};

/// Times are the serials of letters, which are no less than the seconds of the wall clock.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LeftFiles {
    /// What is known of each reader, and since when all has been written for them on that basis.
    readers: BTreeMap<PersonId, (Print, u64)>,
    files: BTreeMap<FileId, u64>,
}

impl LeftFiles {
    /// These are written to next. What was left for someone counts no more once they have said what they lack.
    pub fn turn_to(&mut self, readers: impl Iterator<Item = (PersonId, Print)>, serial: u64) {
        let since = |(person, basis)| {
            let kept = self.readers.get(&person).filter(|it| it.0 == basis);
            (person, kept.copied().unwrap_or((basis, serial)))
        };
        self.readers = readers.map(since).collect();
        let first = self.readers.values().map(|it| it.1).min().unwrap_or(serial);
        self.files.retain(|_, at| first.max(serial.saturating_sub(tuning::BUNDLE_LIFE_S)) <= *at);
    }

    pub fn lies_for(&self, file: FileId, person: PersonId) -> bool {
        self.files.get(&file).zip(self.readers.get(&person)).is_some_and(|(&at, it)| it.1 <= at)
    }

    pub fn add(&mut self, files: &[FileId], serial: u64) {
        self.files.extend(files.iter().map(|&it| (it, serial)));
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }
}
