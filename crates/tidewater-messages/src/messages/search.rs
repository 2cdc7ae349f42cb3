//! Finds events by group, time or entry, through the log's [outlines](crate::outline).

use super::log::Reader;
use crate::{
    api::{Event, Pick, Shortlist, Sieve, Slice},
    codec,
    ids::{GroupId, MessageId},
    outline::{Outline, Sifting, Tag},
    records::{Key, Records, Table},
    tuning,
};

/// Notes when this disk began to record the times of its events, unless it has.
pub fn begin_dating(records: &mut Records, unix_s: u64) {
    if !records.has(&dated_key()) {
        records.put(&dated_key(), &unix_s);
    }
}

/// The next slices after a cursor that may have what is sought.
pub fn shortlist(records: &mut Records, sieve: &Sieve, after: u64) -> Shortlist {
    shortlist_with(records, sieve, after, |_, _| {})
}

/// The same, and shows `visit` the outline of each.
fn shortlist_with(
    records: &mut Records,
    sieve: &Sieve,
    after: u64,
    mut visit: impl FnMut(Slice, &Outline),
) -> Shortlist {
    let (sifting, end) = (sifting(records, sieve), records.durable_cursor());
    let mut list = Shortlist { until: after, ..Shortlist::default() };
    for mut outline in records.outlines_after(after, tuning::OUTLINES_PER_STEP) {
        let gap = Slice { after: list.until, until: outline.slice().after };
        let is_gap = gap.after < gap.until;
        if is_gap {
            outline = outline_start(records, gap);
        }
        let slice = Slice { after: list.until, until: outline.slice().until.min(end) };
        if sifting.may_take(&outline) {
            list.slices.push(slice);
            visit(slice, &outline);
        }
        list.until = list.until.max(slice.until);
        // That was as much work as one step may be.
        if is_gap {
            break;
        }
    }
    Shortlist { is_end: list.until >= end, ..list }
}

/// What is sought in one of those.
pub fn read(records: &Records, sieve: &Sieve, slice: Slice) -> Vec<Event> {
    let sifting = sifting(records, sieve);
    let (mut events, _) = Reader::new(records).start_of(slice);
    events.retain(|event| sifting.takes(event));
    events
}

/// Goes through a group's events in order, the unsynced too. It looks at every outline, so it is for rare use.
pub fn visit(
    records: &mut Records,
    group: GroupId,
    pick: Pick,
    mut visit: impl FnMut(&mut Records, &Event) -> Option<()>,
) {
    let (sieve, mut list) = (Sieve { groups: Some([group].into()), pick }, Shortlist::default());
    while !list.is_end {
        list = shortlist(records, &sieve, list.until);
        for &slice in &list.slices {
            read(records, &sieve, slice).iter().for_each(|it| _ = visit(records, it));
        }
    }
    let sifting = sifting(records, &sieve);
    let rest = records.unsynced().filter(|it| it.cursor > list.until && sifting.takes(it));
    Vec::from_iter(rest.cloned()).iter().for_each(|it| _ = visit(records, it));
}

/// Whether the log has a message, in an event that `counts`. It looks at every outline, so it is for rare use.
pub fn has_message(
    records: &mut Records,
    group: GroupId,
    id: MessageId,
    counts: impl Fn(&crate::api::Happening) -> bool,
) -> bool {
    Index::default().has_message(records, (group, id), counts)
}

/// The starts of the IDs in those slices of the log that have one group's events: four bytes for each entry.
#[derive(Default)]
pub struct Index {
    until: u64,
    slices: Vec<(Slice, Vec<Tag>)>,
}

impl Index {
    /// Like [`has_message`], but it reads only the outlines that are new since the last call.
    pub fn has_message(
        &mut self,
        records: &mut Records,
        (group, id): (GroupId, MessageId),
        counts: impl Fn(&crate::api::Happening) -> bool,
    ) -> bool {
        let sieve = |pick| Sieve { groups: Some([group].into()), pick };
        let mut list = Shortlist { until: self.until, ..Shortlist::default() };
        while !list.is_end {
            list = shortlist_with(records, &sieve(Pick::All), list.until, |slice, outline| {
                let is_new = slice.after < slice.until;
                self.slices.extend(is_new.then(|| (slice, outline.entries().to_vec())));
            });
        }
        self.until = list.until;
        let (tag, sieve) = (codec::prefix(&id.0), sieve(Pick::Entries([id].into())));
        let mut slices = self.slices.iter().filter(|it| it.1.contains(&tag));
        slices.any(|it| read(records, &sieve, it.0).iter().any(|it| counts(&it.what)))
            || records
                .unsynced()
                .any(|it| it.group == group && it.entry() == Some(id) && counts(&it.what))
    }
}

/// Outlines the start of what has none: an earlier release logged it, it was the last of a run, or
/// events have been erased from it.
fn outline_start(records: &mut Records, gap: Slice) -> Outline {
    let (events, until) = Reader::new(records).start_of(gap);
    let mut outline = Outline::after(gap.after);
    events.iter().for_each(|event| outline.add(event));
    outline.reach(until);
    records.keep_outline(&outline);
    outline
}

fn sifting<'a>(records: &Records, sieve: &'a Sieve) -> Sifting<'a> {
    Sifting { sieve, dated_since: records.get(&dated_key()).unwrap_or(u64::MAX) }
}

fn dated_key() -> Key {
    Key::own(Table::Cursor).and("dated")
}
