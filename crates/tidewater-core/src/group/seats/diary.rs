//! When this node took each of a group's latest updates, by which it turns the time of a loss into a place
//! in the ledger; and what its user has answered about that loss.

use serde::{Deserialize, Serialize};

use crate::{
    api::MAX_LOSS_AGE_S,
    context::Context,
    ids::{GroupId, PersonId, UpdateId},
    ledger::{
        theft_analysis::{Lost, Notes, Taken},
        update::Certainty,
    },
    organisation::Held,
    records::{Key, Records, Table},
    tuning,
};

/// A deed can count as a thief's for this long, and what explains it can be as old again.
pub const SPAN_S: u64 = 2 * MAX_LOSS_AGE_S as u64;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Note {
    /// An update, with its depth.
    Took(u32, UpdateId),
    /// The user lets this person stay.
    Stays(PersonId),
    /// The user does not bring back the person who had this seat.
    Declined(PersonId, u32),
    /// Earlier releases noted when an update's author had yet to make it.
    MadeAfter(UpdateId, u64),
}

/// A note's time and number, since when this node had then run with a steady clock, and the note.
pub(crate) type Entry = ((u64, u64), u64, Note);

/// Its entries stay on the disk.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Diary {
    group: GroupId,
    pub began_at: u64,
    /// The time and number of the last entry. A clock that is set back does not turn this back.
    pub last: (u64, u64),
    /// The time of the last update that rests on a notice.
    pub official_at: Option<u64>,
}

impl Diary {
    pub fn new(group: GroupId, began_at: u64) -> Diary {
        Diary { group, began_at, last: (0, 0), official_at: None }
    }

    /// Each note comes with whether its update rests on a notice.
    pub fn write(&mut self, cx: &mut Context, notes: &[(Note, bool)]) {
        let (records, unix_s, steady_since) = (&mut cx.records, cx.unix_s, cx.steady_since);
        for &(note, is_official) in notes {
            self.last = (self.last.0.max(unix_s), self.last.1 + 1);
            let entry: Entry = (self.last, steady_since, note);
            records.put(&self.entries().and(self.last.1.to_be_bytes()), &entry);
            self.official_at = is_official.then_some(self.last.0).or(self.official_at);
        }
        let oldest = cx.uptime.before(unix_s, SPAN_S);
        for ((at, number), ..) in records.scan::<Entry>(&self.entries(), 2 * notes.len()) {
            if at < oldest {
                records.delete(&self.entries().and(number.to_be_bytes()));
            }
        }
        records.put(&Key::of(Table::Diary, self.group), self);
    }

    /// All of it, and the time, depth and ID of each update.
    pub fn read(&self, records: &Records) -> (Notes, Vec<(u64, u32, UpdateId)>) {
        let (mut notes, mut updates) = (Notes::default(), Vec::new());
        for ((at, number), steady_since, note) in records.scan::<Entry>(&self.entries(), usize::MAX)
        {
            match note {
                Note::Took(depth, id) => {
                    notes.taken.entry(id).or_insert(Taken { at, steady_since, number });
                    updates.push((at, depth, id));
                }
                Note::MadeAfter(..) => {}
                Note::Stays(person) => _ = notes.staying.insert(person, number),
                Note::Declined(person, generation) => {
                    _ = notes.declined.insert((person, generation))
                }
            }
        }
        (notes, updates)
    }

    /// When a device was lost, by this diary's clock.
    ///
    /// The officer's clock may be wrong, and counting back from when the notice came is too late if
    /// it was long on its way. The earlier of the two is the safer, unless the notice would then be
    /// weeks old, and from before this diary.
    pub fn date(&self, cx: &Context, &Held { ref notice, heard_at }: &Held) -> Lost {
        let claimed_at = notice.lost_at().saturating_add(notice.age_s());
        let signed_at = heard_at.min(claimed_at);
        let is_credible =
            self.began_at < signed_at || heard_at - signed_at <= MAX_LOSS_AGE_S.into();
        let since = if is_credible { signed_at } else { heard_at }.saturating_sub(notice.age_s());
        let earliest = cx.uptime.before(heard_at, heard_at - since);
        // A notice from the future shows that a clock is wrong, and says nothing of how late it is.
        let is_sure =
            cx.steady_since < since && claimed_at <= heard_at.saturating_add(tuning::CLOCK_SLACK_S);
        let certainty = match (is_credible && self.began_at < earliest, is_sure) {
            (false, _) => Certainty::None,
            (true, true) => Certainty::Sure,
            (true, false) => Certainty::Unsure,
        };
        let is_open = is_credible && heard_at >= cx.uptime.before(cx.unix_s, MAX_LOSS_AGE_S.into());
        let latest = heard_at.saturating_sub(notice.age_s());
        Lost { notice: notice.id(), heard_at, latest, since, earliest, certainty, is_open }
    }

    fn entries(&self) -> Key {
        Key::of(Table::Diary, self.group).and("entry")
    }
}
