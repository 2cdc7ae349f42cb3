//! What this node has written while someone was held for a question, and owes them once they are let back.
//!
//! Without the hold those messages would have waited for the answer, and then have gone to that person too. So they go in
//! a handover. Each sender makes its own: only it knows that it had not removed them when it wrote.

use std::collections::BTreeMap;

use crate::{
    context::Context,
    epochs::{header::Epoch, keyring},
    group::{Group, common::Common, files::handovers, post},
    ids::{GroupId, PersonId, Run, UpdateId},
    ledger::LedgerDigest,
    messages::{outdated, twins::Place},
    ranges::Ranges,
    records::{Key, Records, Table},
    seam::GroupView,
    sync::Want,
    tuning,
};

/// This node's messages that one person is owed no more.
pub type Row = BTreeMap<Run, Ranges>;

/// All that [`Group::owed_to_held`] follows from: the ledger, and by how many messages each returner's total differs.
pub type Circumstances = (LedgerDigest, Vec<(PersonId, u64)>);

/// Messages of one time to keep, and those who have missed them all.
pub struct Owed {
    pub to: Vec<PersonId>,
    pub places: Vec<Place>,
}

impl Owed {
    /// They have been handed over, or can't be.
    pub fn settle(&self, records: &mut Records, group: GroupId) {
        self.to.iter().for_each(|&it| note(records, group, it, &self.places));
    }
}

impl Group {
    /// None unless someone has been let back, and a message would go out now.
    pub fn circumstances_of_held(&self, cx: &Context) -> Option<Circumstances> {
        let common @ Common { keys, mail, mesh, .. } = &self.common;
        let total = |it| mail.archive.total_for(it).count;
        let returners = keys.book.ended_holds().map(|it| it.0).filter(|&it| it != cx.me);
        let returners =
            Vec::from_iter(returners.map(|it| (it, total(cx.me).wrapping_sub(total(it)))));
        let is_ready = !returners.is_empty()
            && common.clears(cx.me)
            && !self.is_dismissed()
            && post::wait_reason(common, self.is_listening(cx)).is_none()
            && !mesh.wants().any(|it| common.seats(it.0) && matches!(it.1, Want::Messages(_)));
        is_ready.then(|| (keys.book.digest(), returners))
    }

    /// As much as one handover takes.
    pub fn owed_to_held(&self, cx: &mut Context) -> Option<Owed> {
        let mut holds = BTreeMap::<_, Vec<_>>::new();
        for (person, hold) in self.common.keys.book.ended_holds() {
            holds.entry(person).or_default().push(hold);
        }
        holds.retain(|&it, _| it != cx.me && !self.bars_from_handovers(cx, it));
        let mut all = holds.iter().map(|(&it, holds)| (it, missed(cx, &self.common, it, holds)));
        let (first, places) = all.find(|it| !it.1.is_empty())?;
        let alike = all.filter(|it| it.1 == places).map(|it| it.0);
        let to = [first].into_iter().chain(alike).take(crate::api::MAX_HANDOVER_READERS).collect();
        Some(Owed { to, places })
    }
}

/// The latest that someone has missed by these holds, as far as they are kept equally long.
fn missed(cx: &mut Context, common: &Common, person: PersonId, holds: &[UpdateId]) -> Vec<Place> {
    let (group, Common { keys, mail, .. }) = (common.id, common);
    let is_of_hold = |epoch: &Epoch| {
        !epoch.roster.lists(person)
            && keys.book.has_all(&cx.records, &epoch.header.ledger)
            && holds
                .iter()
                .any(|&it| keys.book.is_in_past_of(&cx.records, it, &epoch.header.ledger))
    };
    let row: Option<Row> = cx.records.get(&key(group, person));
    let (mut all, none) = (Vec::new(), Ranges::default());
    for shelf in mail.archive.shelves_for((&cx.records, &keys.keyring), cx.me, None) {
        let epoch = keyring::load(&cx.records, group, shelf.epoch).map(|it| it.0);
        let Some(epoch) = epoch.filter(|it| is_of_hold(it)) else { continue };
        let Some(at) = epoch.roster.position(cx.me) else { continue };
        for held in mail.archive.runs_of(&cx.records, shelf.epoch, at) {
            let done = row.as_ref().and_then(|it| it.get(&held.run)).unwrap_or(&none);
            let place = |count| (shelf.epoch, at, crate::ids::Number { run: held.run, count });
            all.extend(held.counts.without(done).map(|it| (epoch.header.keep_s, place(it))));
        }
    }
    if row.is_none() && !all.is_empty() {
        let done = all.extract_if(.., |it| was_handed_by_lost_disk(cx, group, person, it.1));
        let done = Vec::from_iter(done.map(|it| it.1));
        note(&mut cx.records, group, person, &done);
    }
    let alike = all.iter().filter(|it| it.0 == all[0].0);
    alike.map(|it| it.1).take(tuning::QUOTES_FOR_HELD).collect()
}

/// Whether a later handover of this node's, for that person and of those hours, has come back.
fn was_handed_by_lost_disk(cx: &Context, group: GroupId, person: PersonId, place: Place) -> bool {
    let body = |it| handovers::body(&cx.records, group, it);
    let Some(message) = body(place) else { return false };
    outdated::handovers(&cx.records, group).into_iter().any(|(at, (since_unix_s, to))| {
        to.contains(&person)
            && since_unix_s <= message.sent_at_unix_s
            && at.2.run != cx.run
            && handovers::sender_at(&cx.records, group, at) == Some(cx.me)
            && body(at).is_some_and(|it| it.clock > message.clock)
    })
}

fn note(records: &mut Records, group: GroupId, person: PersonId, places: &[Place]) {
    let mut row: Row = records.get(&key(group, person)).unwrap_or_default();
    places.iter().for_each(|(.., it)| _ = row.entry(it.run).or_default().insert(it.count));
    records.put(&key(group, person), &row);
}

fn key(group: GroupId, person: PersonId) -> Key {
    Key::of(Table::Told, group).and("handed to held").and(person.0)
}
