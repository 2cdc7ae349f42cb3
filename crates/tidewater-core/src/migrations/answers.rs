//! To 14: an answer is owed under its order's ID, and no longer under its number, and each is listed by partner.

use std::collections::BTreeSet;

use crate::{
    codec,
    epochs::roster::Roster,
    ids::{GroupId, MessageId, PersonId},
    records::{Key, Records, Table},
};

type Number = ([u8; 5], u32);
/// Its sender unless that is this node, its number, its epoch, whom it asks, and whom it mentions.
type Subject = (Option<PersonId>, Number, Option<crate::api::EpochId>, Option<u8>, Vec<PersonId>);

const EVERYONE: u8 = 0;
/// The variant of a debt that is an answer.
const ANSWER: u8 = 1;

pub fn list_by_partner(records: &mut Records) {
    let Some((_, me)) = records.get::<(u32, PersonId)>(&Key::own(Table::Stamp)) else { return };
    for group in records.groups_in(Table::Subject) {
        rewrite(records, group, me);
    }
}

fn rewrite(records: &mut Records, group: GroupId, me: PersonId) {
    let key = |table| Key::of(table, group);
    let owed: Vec<(PersonId, Number)> = records.scan(&key(Table::Owed), usize::MAX);
    let unsaid: Vec<(Number, MessageId)> = records.scan(&key(Table::Unsaid), usize::MAX);
    [Table::Owed, Table::Unsaid].into_iter().for_each(|it| records.erase_all(&key(it)));
    // By sender and run, there were the counts that had been acknowledged.
    for name in records.names(&key(Table::Answer), |it| it.len() == 32 + 5) {
        records.delete(&key(Table::Answer).and(name));
    }
    let (mut partners, mut asks_everyone) = (BTreeSet::new(), false);
    for name in records.names(&key(Table::Subject), |it| it.len() == 16) {
        let (id, subject) = (MessageId(codec::prefix(&name)), key(Table::Subject).and(&name));
        let Some((sender, number, _, Some(asked), mentions)) = records.get::<Subject>(&subject)
        else {
            continue;
        };
        asks_everyone |= sender.is_none() && asked == EVERYONE;
        partners.extend(sender.map_or(mentions, |it| vec![it]));
        for by in records.names(&key(Table::Answer).and(id.0), |it| it.len() == 32) {
            let by = PersonId(codec::prefix(&by));
            let Some(partner) = sender.map_or(Some(by), |it| (by == me).then_some(it)) else {
                continue;
            };
            let row = |table| key(table).and(partner.0).and(id.0);
            records.put(&row(Table::Shared), &id);
            if owed.contains(&(partner, number)) {
                records.put(&row(Table::Owed), &(partner, ANSWER, id));
            }
            if unsaid.contains(&(number, id)) {
                records.put(&row(Table::Unsaid), &id);
            }
        }
    }
    if asks_everyone {
        for hash in records.names(&key(Table::Roster), |_| true) {
            let roster = records.get::<Roster>(&key(Table::Roster).and(hash)).unwrap_or_default();
            partners.extend(roster.iter());
        }
    }
    for partner in partners.into_iter().filter(|&it| it != me) {
        records.put(&key(Table::Partner).and(partner.0), &(partner, None::<[u8; 8]>, false));
    }
}
