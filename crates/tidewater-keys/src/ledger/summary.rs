//! Summaries: all that a ledger's past still means, in a size that follows the group's.
//!
//! An [`Action::Summary`] holds only the hash of the [`Summary`] of its own past, and counts only if
//! that is true. So it changes nothing, and a lie is refused by whoever has that past.
//!
//! It is a *checkpoint* of a ledger if every other update either leads up to it, or follows it and names
//! nothing before it. Those that follow have seen all that went before, so they can overturn none of
//! it, and a ledger that [resumes](Ledger::resume) at the checkpoint gives the same seats as the whole.
//! An update that was made beside it is of no use to such a ledger: see [`history`](super::history).

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::{
    Ledger,
    formers::Formers,
    graph::Past,
    official::Carried,
    seats::Held,
    settings::Settings,
    update::{Action, SignedUpdate},
};
use crate::{
    codec,
    identity::{Profile, Signed, is_name},
    ids::{GroupId, PersonId, UpdateId},
    tuning,
};

/// Names a summary.
pub type SummaryHash = [u8; 32];

/// What follows from a set of updates, and matters to those that come after all of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    /// That of the update which names it.
    pub depth: u32,
    /// The group's name.
    pub name: String,
    /// Its settings.
    pub settings: Settings,
    /// What its organisation has had a say in.
    pub official: Carried,
    /// The invites that hold, of seats that have not ended, in the order in which they are seated.
    pub seats: Vec<(Held, Signed<Profile>)>,
    /// The seats that have not ended, and whose fallen removal the group has been told of.
    pub recalled: Vec<(PersonId, u32)>,
    /// Everyone of whom `seats` do not say it all. Only [`Summary::encode`] writes them.
    #[serde(skip)]
    pub formers: Formers,
    /// The places in `seats` of the [unfounded](super::seats::cleared). They go beside its bytes, and are
    /// no part of its hash.
    #[serde(skip)]
    pub unfounded: BTreeSet<u32>,
}

impl Summary {
    /// Its bytes, on the wire and on the disk: all else, and then the formers.
    pub fn encode(&self) -> Vec<u8> {
        [&codec::encode(self)[..], &self.formers.0].concat()
    }

    /// The reverse, which leaves the formers where they are.
    pub fn decode(mut bytes: Vec<u8>) -> Option<Summary> {
        let (summary, formers) = postcard::take_from_bytes::<Summary>(&bytes).ok()?;
        bytes.drain(..bytes.len() - formers.len());
        Some(Summary { formers: Formers(bytes.into()), ..summary })
    }

    /// Its hash.
    pub fn hash(&self) -> SummaryHash {
        codec::hash("summary", serde_bytes::Bytes::new(&self.encode()))
    }

    /// Whether it makes sense by itself, and all its signatures hold.
    pub fn is_well_formed(&self, group: GroupId) -> bool {
        (1..u32::MAX / 2).contains(&self.depth)
            && is_name(&self.name)
            && self.settings.is_well_formed(self.depth)
            && self.formers.is_well_formed()
            && self.official.is_well_formed(group)
            && self.seats.iter().all(|(_, profile)| profile.is_sound())
    }

    /// About how many bytes it takes to hold.
    fn weight(&self) -> u64 {
        let updates: u64 = self.official.updates.iter().map(|update| update.weight()).sum();
        // A certificate can be as long as all the rest.
        let parts = |it: &Profile| 2 + 2 * u64::from(it.certificate.is_some());
        let seats: u64 = self.seats.iter().map(|(_, it)| tuning::ENTRY_WEIGHT * parts(it)).sum();
        // These are held twice, once in a tree.
        let mapped = self.recalled.len() + self.official.revoked.len();
        let former = size_of::<(PersonId, u32, u32)>();
        updates + seats + (former * (self.formers.iter().len() + 4 * mapped)) as u64
    }
}

impl Ledger {
    /// The ledger that begins with `checkpoint`, if that update names this summary.
    pub fn resume(group: GroupId, checkpoint: &SignedUpdate, summary: Summary) -> Option<Ledger> {
        let is_named = checkpoint.action == Action::Summary(summary.hash());
        is_named.then(|| Ledger::resumed(group, checkpoint, Arc::new(summary)))
    }

    /// A ledger that begins at this summary, whose update is `checkpoint`.
    pub fn resumed(group: GroupId, checkpoint: &SignedUpdate, summary: Arc<Summary>) -> Ledger {
        let mut ledger = Ledger::of(group, []);
        let seats = summary.seats.iter().map(|(held, profile)| (profile.person, *held));
        let unfounded = summary.unfounded.iter().filter_map(|&at| summary.seats.get(at as usize));
        let unfounded = unfounded.map(|(_, profile)| profile.person).collect();
        ledger.seats.resume((summary.formers.clone(), unfounded), seats);
        ledger.graph.begin(checkpoint, summary.depth);
        ledger.official = summary.official.resume();
        ledger.settings = summary.settings.clone();
        ledger.name.2 = summary.name.clone();
        ledger.recalled = summary.recalled.iter().map(|&seat| (seat, 0)).collect();
        ledger.weight = summary.weight() + checkpoint.weight();
        ledger.base = Some(summary);
        ledger.settle();
        ledger
    }

    /// The summary of all of it. Every node must come to the same, wherever its own ledger begins.
    pub fn summary(&self) -> Summary {
        // Each invite goes with the newest profile that came with it, or was introduced under it.
        let mut profiles = BTreeMap::new();
        for (held, profile) in self.base.iter().flat_map(|base| &base.seats) {
            profiles.insert((profile.person, held.join), ((profile.version, None), profile));
        }
        for entry in &self.graph.entries {
            let is_introduction = matches!(entry.update.action, Action::Introduce(_));
            let join = entry.update.under.filter(|_| is_introduction).unwrap_or(entry.id);
            for profile in entry.update.profiles() {
                let new = ((profile.version, Some((entry.depth, entry.id))), profile);
                let known = profiles.entry((profile.person, join)).or_insert(new);
                *known = if known.0 < new.0 { new } else { *known };
            }
        }
        let seat = |(person, held): (_, Held)| (held, profiles[&(person, held.join)].1.clone());
        let recalled = self.recalled.keys().copied();
        let summary = Summary {
            unfounded: self.unfounded(),
            depth: self.depth() + 1,
            name: self.name().to_owned(),
            settings: self.settings.clone(),
            official: Carried::of(self),
            seats: self.seats.held().map(seat).collect(),
            formers: self.seats.formers(),
            recalled: recalled.filter(|it| !self.seats.has_ended(it.0, it.1)).collect(),
        };
        self.graph.meter.add(summary.weight() as usize / 4 + 64 * self.len());
        summary
    }

    /// See [`Summary::unfounded`].
    pub fn unfounded(&self) -> BTreeSet<u32> {
        let people = self.seats.unfounded(&self.graph);
        (0..)
            .zip(self.seats.held())
            .filter(|(_, it)| people.contains(&it.0))
            .map(|it| it.0)
            .collect()
    }

    /// The same ledger, if nobody was unfounded at the summary that it begins with.
    pub fn without_hearsay(mut self) -> Ledger {
        self.base.iter_mut().for_each(|base| Arc::make_mut(base).unfounded.clear());
        self.part(|_| true)
    }

    /// How many updates lie between two summaries: few beside the size of one, so that a joiner
    /// fetches little more than that, and enough to pay for the work of making it.
    pub fn summary_period(&self) -> usize {
        let formers = self.base.as_ref().map_or(0, |base| base.formers.iter().len());
        let (members, leavers) = tuning::PEOPLE_PER_UPDATE;
        (self.seats.standing().len() / members + formers / leavers)
            .max(tuning::LEAST_SUMMARY_PERIOD)
    }

    /// Whether a member should sign a summary before its next update. Of two that are made side by
    /// side neither is a checkpoint, so in a storm it leaves a gap. A member who doubts anyone could not fold
    /// to it, and signs none.
    pub fn is_summary_due(&self, period: usize) -> bool {
        let since = &self.graph.entries[self.graph.checkpoints().last().map_or(0, |&at| at + 1)..];
        let mut latest = since.iter().rev().take(period / 4);
        since.len() >= period
            && !self.seats.standing().is_empty()
            && self.seats.doubts_none_but(self.roots.viewer)
            && !latest.any(|it| matches!(it.update.action, Action::Summary(_)))
            && !self.awaits_amendment()
    }

    /// Whether the past of these heads has the latest checkpoint. If not, some members may be unable to
    /// check an epoch that names them.
    pub fn is_past_last_checkpoint(&self, heads: &[crate::ids::UpdateId]) -> bool {
        let last = self.graph.checkpoints().last();
        self.holds_all(heads) && last.is_some_and(|&at| self.graph.past_of(heads).has(at))
    }
}

/// The latest summaries that have been found true, in a long history that is being taken in.
///
/// To check each against all that came before it would take work, and so weight, by the square of that
/// length. Members who were there checked it from the last checkpoint, and so can a node that was away.
#[derive(Default)]
pub(super) struct Checked(VecDeque<(UpdateId, Arc<Summary>)>);

impl Checked {
    pub fn note(&mut self, ledger: &Ledger, id: UpdateId, summary: Summary) {
        if ledger.len() >= tuning::LONG_LEDGER {
            self.0.push_front((id, Arc::new(summary)));
            self.0.truncate(tuning::MOST_CHECKED_SUMMARIES.0);
            self.shrink_to(tuning::MOST_CHECKED_SUMMARIES.1);
        }
    }

    /// Keeps the latest that weigh so much together.
    fn shrink_to(&mut self, most: u64) {
        let mut weight = 0;
        self.0.retain(|it| {
            weight += it.1.weight();
            weight <= most
        });
    }

    /// The summary of a `past`, worked out from one of those, if any is a checkpoint of it.
    pub fn go_on(&self, ledger: &Ledger, past: &Past) -> Option<Summary> {
        let (graph, entries) = (&ledger.graph, &ledger.graph.entries);
        let mut held = self.0.iter().filter_map(|it| Some((graph.position(it.0)?, &it.1)));
        let after = |checkpoint: usize| (checkpoint + 1..entries.len()).filter(|&at| past.has(at));
        let stays_after = |checkpoint: usize| {
            let mut anchors = after(checkpoint).flat_map(|at| entries[at].update.anchors());
            anchors.all(|id| {
                graph.meter.add(tuning::STEPS_PER_WEIGHT as usize);
                graph.position(id).is_some_and(|at| at >= checkpoint)
            })
        };
        let follows_all = |checkpoint: usize| {
            graph.past(&[checkpoint]).rest().all(|at| at > checkpoint || !past.has(at))
        };
        let (checkpoint, summary) =
            held.find(|&(at, _)| past.has(at) && stays_after(at) && follows_all(at))?;
        let mut part = Ledger::resumed(ledger.group, &entries[checkpoint].update, summary.clone());
        (part.graph.meter, part.rulings) = (graph.meter.clone(), ledger.rulings.clone());
        part.restore(after(checkpoint).map(|at| (entries[at].id, &entries[at].update)));
        graph.meter.add(part.weight as usize * tuning::STEPS_TO_REBUILD);
        Some(part.summary())
    }
}
