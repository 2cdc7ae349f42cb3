//! What people were called before, so that a message keeps the name that it was written under.
//!
//! A profile's version is a time by its person's clock. Whoever takes a new name makes that later
//! than all their messages so far, and no later than any to come: see `Node::take_name`. So the order
//! in which a reader gets names and messages does not matter. The ledger has the profiles until it is
//! folded, and the names of those who have had several are kept here.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    api::{NameSince, Renamed},
    context::Context,
    ids::PersonId,
    ledger::book::LedgerStore,
    own,
    records::{Key, Table},
    tuning,
};

/// As it is stored: each name, after the version that first had it.
pub type Row = (PersonId, Vec<(u64, String)>);

/// The ledger has taken profiles of these people.
pub fn note(cx: &mut Context, book: &LedgerStore, people: &BTreeSet<PersonId>) {
    let key = |person: PersonId| Key::of(Table::Name, book.group()).and(person.0);
    let kept: Vec<Row> = people.iter().filter_map(|&it| cx.records.get(&key(it))).collect();
    for row in merged(cx, book, &kept, |it| people.contains(&it)) {
        if !kept.contains(&row) {
            cx.records.put(&key(row.0), &row);
        }
    }
}

/// Everyone who has had several names.
pub fn renamed(cx: &Context, book: &LedgerStore) -> Vec<Renamed> {
    let kept = cx.records.scan(&Key::of(Table::Name, book.group()), usize::MAX);
    let name = |(since_unix_s, name)| NameSince { name, since_unix_s };
    let renamed =
        |(person, names): Row| Renamed { person, names: names.into_iter().map(name).collect() };
    merged(cx, book, &kept, |_| true).into_iter().map(renamed).collect()
}

fn merged(
    cx: &Context,
    book: &LedgerStore,
    kept: &[Row],
    is_wanted: impl Fn(PersonId) -> bool,
) -> Vec<Row> {
    let mut all = BTreeMap::<PersonId, BTreeSet<(u64, &str)>>::new();
    for (person, names) in kept {
        all.entry(*person).or_default().extend(names.iter().map(|(since, it)| (*since, &**it)));
    }
    for profile in book.named().filter(|it| is_wanted(it.person) && own::has_name(it)) {
        all.entry(profile.person).or_default().insert((profile.version, cx.name_of(profile)));
    }
    let row = |(person, names): (PersonId, BTreeSet<(u64, &str)>)| {
        let mut names = Vec::from_iter(names);
        names.dedup_by_key(|it| it.1);
        let latest = names[names.len().saturating_sub(tuning::MOST_NAMES)..].iter();
        (names.len() > 1).then(|| (person, latest.map(|&(since, it)| (since, it.into())).collect()))
    };
    all.into_iter().filter_map(row).collect()
}
