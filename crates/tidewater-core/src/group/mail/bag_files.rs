//! What this node's disk has on one group's files in one carrier's bag.

use serde::{Deserialize, Serialize};

use crate::{
    context::Context,
    group::{Group, mail::LeftFiles},
    ids::{FileId, GroupId, PersonId},
    mail::talk::Order,
    records::{Key, Records, Table},
    tuning,
};

/// It goes with its group's other rows.
#[derive(Default, Serialize, Deserialize)]
pub struct BagFiles {
    pub left: LeftFiles,
    /// The number of the last inventory that went with those. A bag that has lost it may have lost them.
    pub standing: Option<Order>,
    /// The first that were not wanted when they were read, as in a request, each with its bundle.
    passed_over: Vec<(FileId, Order)>,
}

impl BagFiles {
    pub fn load(records: &Records, of: (GroupId, PersonId)) -> BagFiles {
        records.get(&key(of)).unwrap_or_default()
    }

    pub fn save(&self, records: &mut Records, of: (GroupId, PersonId)) {
        if !self.left.is_empty() || !self.passed_over.is_empty() {
            records.put(&key(of), self);
        } else if records.has(&key(of)) {
            records.delete(&key(of));
        }
    }

    /// A bundle with these files has been read.
    pub fn on_read(
        cx: &mut Context,
        group: &Group,
        (carrier, order): (PersonId, Order),
        files: &[FileId],
    ) {
        let unwanted = files.iter().filter(|&&it| group.wants_mailed(cx, it) == Some(false));
        let unwanted = Vec::from_iter(unwanted.map(|&it| (it, order)));
        if !unwanted.is_empty() {
            let mut row = BagFiles::load(&cx.records, (group.id(), carrier));
            row.passed_over.retain(|it| !unwanted.contains(it));
            row.passed_over.extend(unwanted);
            row.passed_over.truncate(tuning::FILES_LISTED);
            row.save(&mut cx.records, (group.id(), carrier));
        }
    }

    /// The first bundle that is to be read again, since a file that was passed over is wanted now.
    pub fn take_wanted(cx: &mut Context, group: &Group, carrier: PersonId) -> Option<Order> {
        let (mut row, mut wanted) =
            (BagFiles::load(&cx.records, (group.id(), carrier)), Vec::new());
        let count = row.passed_over.len();
        row.passed_over.retain(|&(file, order)| {
            let is_wanted = group.wants_mailed(cx, file);
            wanted.extend((is_wanted == Some(true)).then_some(order));
            is_wanted == Some(false)
        });
        (row.passed_over.len() < count).then(|| row.save(&mut cx.records, (group.id(), carrier)));
        wanted.into_iter().min()
    }
}

fn key((group, carrier): (GroupId, PersonId)) -> Key {
    Key::of(Table::Mail, group).and(carrier.0).and("files")
}
