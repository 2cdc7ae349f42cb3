//! Up to format 13 some things were dated by the wall clock. Now each has an age in running time.
//!
//! The count begins here, at zero, and so do the ages of all that is erased in time: today's clock
//! may be the wrong one.

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::records::{Key, Records, Table};

/// The running time at which it was zero, in milliseconds.
type Age = i64;

/// Its public half, its secret, its date and its life.
type MailKey<Date> = ([u8; 32], Box<Zeroizing<[u8; 32]>>, Date, u64);

#[derive(Serialize, Deserialize)]
struct Bundle {
    label: [u8; 16],
    order: u64,
    id: [u8; 32],
    bytes: u32,
    origin: ([u8; 32], u8, bool),
}

pub fn begin(records: &mut Records) {
    for group in records.groups_in(Table::MailKeys) {
        let row = Key::of(Table::MailKeys, group);
        let old: Vec<MailKey<u64>> = records.get(&row).unwrap_or_default();
        let new: Vec<MailKey<Age>> = old.into_iter().map(|it| (it.0, it.1, 0, it.3)).collect();
        records.replace_secret(&row, Some(&new));
    }
    for (bundle, _) in records.scan::<(Bundle, u64)>(&Key::own(Table::Bag), usize::MAX) {
        records.put(&Key::own(Table::Bag).and(bundle.id), &(&bundle, Age::default()));
    }
    for group in records.groups_in(Table::Told) {
        let [setting_age, passed_over, bootstrap_peer] =
            ["vintage", "passed over", "giver"].map(|name| Key::of(Table::Told, group).and(name));
        if let Some(dates) = records.get::<[([u8; 4], u64); 3]>(&setting_age) {
            records.put(&setting_age, &dates.map(|(choice, _)| (choice, Age::default())));
        }
        if records.has(&passed_over) {
            records.put(&passed_over, &Age::default());
        }
        // A ledger that has long stood must not be open to contradiction again.
        if let Some((person, at)) = records.get::<([u8; 32], u64)>(&bootstrap_peer) {
            let age_s = records.unix_s.unwrap_or(at).saturating_sub(at);
            let age: Age = -1000 * Age::from(u32::try_from(age_s).unwrap_or(u32::MAX));
            records.put(&bootstrap_peer, &(person, age));
        }
    }
}
