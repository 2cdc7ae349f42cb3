//! What the user has last said of their own call for help. Its messages can be handed back, marked or erased, and this stays.
//!
//! On a disk that has been put back, it may not be the last. So at each loss that is found, only what was said in that run holds.

use serde::{Deserialize, Serialize};

use crate::{
    api::{Sighting, Sos, SosStep},
    context::Context,
    identity::CardTag,
    ids::{GroupId, Run, UpdateId},
    messages::sos,
    records::{Key, Records, Table},
    tuning,
};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Said {
    /// The node's card tag at the last review. Each loss draws another.
    life: Option<CardTag>,
    /// Their last call, until it is known to have ended.
    pub call: Option<LastCall>,
    pub here: Option<Here>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct LastCall {
    pub sos: Sos,
    /// One of the groups that it was in.
    pub group: GroupId,
    pub origin: Origin,
    /// The joins of the seats that the user had, and that it need not go to.
    pub spared: Vec<UpdateId>,
    /// Whether its retry key may be that of an earlier call, which a lost disk knew to have ended. It then ends no other.
    pub may_be_repeat: bool,
}

/// How this disk knows of a call.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Origin {
    /// From before a loss. It may have been closed or replaced since, and goes nowhere.
    Doubted,
    /// Since the loss, a group that had caught up has shown it to be open.
    Adopted,
    /// The user has raised it since, in this run, and so it is later than any other.
    Raised(Run),
}

/// The positions that the user has given since the call.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Here {
    /// The latest, and the run that was given it.
    pub given: Sighting,
    run: Run,
    is_typed: bool,
    /// The latest that is worth a message.
    pub due: Option<Due>,
}

/// The position that each group is to show.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Due {
    pub sighting: Sighting,
    since_unix_s: u64,
    pub is_typed: bool,
}

impl Said {
    pub fn load(records: &Records) -> Said {
        records.get(&key()).unwrap_or_default()
    }

    /// An upgrade leaves out the life, and means that of the disk as it is found.
    pub fn date(&mut self, cx: &mut Context) {
        self.life.get_or_insert(cx.own.profile().card);
        self.save(&mut cx.records);
    }

    pub fn save(&self, records: &mut Records) {
        if self.call.is_some() || self.here.is_some() {
            if *self != Said::load(records) {
                records.put(&key(), self);
                records.sync_soon();
            }
        } else if records.has(&key()) {
            records.erase_all(&key());
        }
    }

    /// Heeds a loss that has been found since the last time.
    pub fn review(&mut self, cx: &Context) -> &mut Said {
        let life = Some(cx.own.profile().card);
        if std::mem::replace(&mut self.life, life) != life {
            let earlier = self.call.iter_mut().filter(|it| it.origin != Origin::Raised(cx.run));
            earlier.for_each(|it| it.origin = Origin::Doubted);
            self.here.take_if(|it| it.run != cx.run);
        }
        self
    }

    /// The call, if it has been raised since the last loss.
    pub fn raised(&self) -> Option<&Sos> {
        self.call.as_ref().filter(|it| matches!(it.origin, Origin::Raised(_))).map(|it| &it.sos)
    }

    /// The call, unless it is doubted.
    pub fn trusted(&self) -> Option<&Sos> {
        self.call.as_ref().filter(|it| it.origin != Origin::Doubted).map(|it| &it.sos)
    }

    pub fn give(&mut self, run: Run, given: Sighting, is_typed: bool) {
        let due = self.here.filter(|_| !is_typed).and_then(|it| it.due);
        self.here = Some(Here { given, run, is_typed, due });
    }
}

impl Here {
    /// Makes the latest position due, if it is time, and says whether it has. The call has `shown` one so far.
    pub fn pace(&mut self, shown: Option<Sighting>, unix_s: u64) -> bool {
        let last = self.due.map(|it| (it.sighting, it.since_unix_s));
        let is_due = last.is_none_or(|it| it.0 != self.given)
            && (self.is_typed
                || last
                    .or(shown.map(|it| (it, it.found_at_unix_s)))
                    .is_none_or(|(last, since)| is_news(last, self.given, unix_s.abs_diff(since))));
        if is_due {
            // With no accuracy it is no device's fix, and so it corrects the last if it differs.
            let is_corrected = self.given.location.accuracy_m.is_none()
                && shown.is_some_and(|it| it.location != self.given.location);
            let is_typed = self.is_typed || is_corrected;
            self.due = Some(Due { sighting: self.given, since_unix_s: unix_s, is_typed });
        }
        is_due
    }
}

/// Whether a position is much more exact than the last, is elsewhere after a while, or shows that the last still holds.
fn is_news(last: Sighting, next: Sighting, waited_s: u64) -> bool {
    let (was, is) = (last.location.position, next.location.position);
    let has_moved =
        was.lat_e7.abs_diff(is.lat_e7).max(was.lon_e7.abs_diff(is.lon_e7)) > tuning::SOS_STILL_E7;
    let accuracies = next.location.accuracy_m.zip(last.location.accuracy_m);
    let gap_s = if has_moved { tuning::SOS_GAPS_S.0 } else { tuning::SOS_GAPS_S.1 };
    accuracies.is_some_and(|(is, was)| is < was / 2) || waited_s >= gap_s
}

/// The user has closed or replaced a call of theirs, by this step. Any group that is found to have it open is sent that.
pub fn end(records: &mut Records, closing: &Sos) {
    debug_assert!(closing.step.closes());
    if end_of(records, closing).is_none() {
        records.put(&end_key(closing), &closing.step);
    }
}

pub fn end_of(records: &Records, sos: &Sos) -> Option<SosStep> {
    records.get(&end_key(sos))
}

fn key() -> Key {
    Key::own(Table::Own).and("said of sos")
}

fn end_key(sos: &Sos) -> Key {
    Key::own(Table::Own).and("ended sos").and(sos::stub(sos))
}
