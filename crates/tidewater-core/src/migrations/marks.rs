//! To 17: the marks `after_removal` are listed by run, where each copy had a flag.
//!
//! A message is marked if its last event says so. The rest count, so their holder extends the cuts to them once it runs.

use std::collections::BTreeMap;

use crate::{
    codec,
    epochs::{header::EpochTag, keyring},
    ids::{GroupId, Number},
    messages::{afterwords, archive, marks::Row},
    records::{Key, Logged, Records, Table, Told},
    tuning,
};

/// The row of an appeal, if a message of the node's own had stopped counting.
const LOST: (u64, u32) = (0, 1);

pub fn list_by_run(records: &mut Records) {
    let (mut marked, mut from) = (BTreeMap::new(), Some(0));
    while let Some(cursor) = from {
        let page = records.logged_from(cursor, tuning::ROWS_PER_VISIT);
        from = page.last().map(|(last, _)| last + 1);
        for (_, (_, logged)) in page {
            let Logged::Message(it) = logged else { continue };
            match it.marks.is_some_and(|it| it.is_after_removal()) {
                true => _ = marked.insert((it.shelf, it.sender, it.number), it.told == Told::Late),
                false => _ = marked.remove(&(it.shelf, it.sender, it.number)),
            }
        }
    }
    for ((shelf, sender, number), is_skipped) in marked {
        if let Some((group, epoch)) =
            records.get(&Key::own(Table::ShelfNumber).and(shelf.to_be_bytes()))
        {
            mark(records, group, (epoch, sender, number), is_skipped);
        }
    }
    for group in records.groups_in(Table::Shown).into_iter().filter(|&it| it != GroupId::default())
    {
        let old = |kind| Key::of(Table::Marked, group).and(kind);
        let appeals = records.scan_named::<(u64, u32)>(&old("appeal"), &old("appeal"), usize::MAX);
        for (name, _) in Vec::from_iter(appeals.filter(|it| it.1 == LOST)) {
            let Some((epoch, sender, run, count)) = codec::decode(&name) else { continue };
            let number = Number { run, count: u32::from_be_bytes(count) };
            mark(
                records,
                group,
                (EpochTag::from_key(epoch), u16::from_be_bytes(sender), number),
                false,
            );
        }
        ["appeal", "cursor", "sender"].into_iter().for_each(|it| records.erase_all(&old(it)));
        records.erase_all(&Key::of(Table::Outdated, group).and("source"));
        records.put(&afterwords::upgraded_key(group), &());
    }
}

fn mark(
    records: &mut Records,
    group: GroupId,
    place @ (epoch, sender, number): (EpochTag, u16, Number),
    is_skipped: bool,
) -> Option<()> {
    let sender = *keyring::load(records, group, epoch)?.0.roster.get(usize::from(sender))?;
    let generation = archive::first_to_come(records, group, place, None)?.envelope.generation;
    // Its sender may not have had that seat yet.
    let latest = Some(generation.saturating_sub(1));
    let mut row = Row::load(records, group, ((sender, generation), number.run), latest);
    if is_skipped { &mut row.barred } else { &mut row.open }.insert(number.count);
    row.save(records, group);
    Some(())
}
