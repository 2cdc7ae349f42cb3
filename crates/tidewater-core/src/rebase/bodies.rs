//! Recent commits, their shares, and Welcomes.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use crate::{
    api::MAX_MEMBERS,
    codec::{self, Bytes},
    context::Context,
    epochs::header::{Epoch, EpochTag, body_hash},
    identity::Signed,
    ids::PersonId,
    mls::shares::{self, PathSecret},
    time::Instant,
    tuning,
    wire::{BodyKind, Share},
};

/// About how long an epoch's bodies take to reach everyone by the push. That is not the same on
/// every link, nor for a refresh as for hundreds of rejoins.
pub fn spreading_time(cx: &Context, epoch: &Epoch) -> Duration {
    let welcomed =
        epoch.header.welcomed.iter().map(|bits| bits.count_ones() as usize).sum::<usize>();
    let tree = if welcomed > 2 { epoch.roster.len() / 2 } else { 0 };
    let bytes = (epoch.roster.len() / 16 + welcomed + tree) * tuning::REJOIN_BYTES_PER_MEMBER;
    cx.trips(tuning::BODY_TRIPS) + cx.links.airtime(bytes)
}

/// One group's bodies. They are only in memory: without them, others rejoin.
#[derive(Default)]
pub struct Bodies {
    kept: BTreeMap<(EpochTag, BodyKind), Bytes>,
    /// Oldest first.
    arrivals: VecDeque<((EpochTag, BodyKind), Instant)>,
}

impl Bodies {
    pub fn get(&self, epoch: EpochTag, kind: BodyKind) -> Option<&Bytes> {
        self.kept.get(&(epoch, kind))
    }

    /// The bodies that a member needs to enter an epoch, and that are not here.
    pub fn lacking(&self, epoch: &Epoch, person: PersonId) -> impl Iterator<Item = BodyKind> {
        BodyKind::needed(epoch, person).filter(|&kind| self.get(epoch.tag(), kind).is_none())
    }

    /// The path secrets in a member's share of an epoch's commit, if it is split.
    pub fn secrets(&self, epoch: &Epoch, person: PersonId) -> Vec<PathSecret> {
        let section = shares::section(person, epoch.roster.len());
        let body = section.and_then(|section| self.get(epoch.tag(), BodyKind::Share(section)));
        let share: Option<Signed<Share>> = body.and_then(|body| codec::decode(body));
        share.map(|share| share.secrets.clone()).unwrap_or_default()
    }

    /// The size of an epoch's commit, and of those of its shares that are here.
    pub fn commit_bytes(&self, epoch: EpochTag) -> usize {
        let all = self.kept.range((epoch, BodyKind::Commit)..=(epoch, BodyKind::Share(u8::MAX)));
        all.filter(|((_, kind), _)| *kind != BodyKind::Welcome).map(|(_, body)| body.len()).sum()
    }

    /// Keeps a body, and says whether it is the one that the epoch's author made.
    pub fn add(&mut self, now: Instant, epoch: &Epoch, kind: BodyKind, body: &Bytes) -> bool {
        let name = (epoch.tag(), kind);
        if let Some(kept) = self.kept.get(&name) {
            return kept == body;
        }
        let is_true = match kind {
            BodyKind::Commit => epoch.header.commit == Some(body_hash(body)),
            BodyKind::Welcome => epoch.header.welcome == Some(body_hash(body)),
            BodyKind::Share(section) => codec::decode(body).is_some_and(|share: Signed<Share>| {
                (share.author, share.epoch, share.section)
                    == (epoch.header.author, epoch.tag(), section)
                    && share.secrets.len() <= MAX_MEMBERS
                    && share.is_genuine()
            }),
        };
        if is_true {
            self.kept.insert(name, body.clone());
            self.arrivals.push_back((name, now));
        }
        let bytes = |kept: &BTreeMap<_, Bytes>| kept.values().map(|body| body.len()).sum::<usize>();
        while self.kept.len() > tuning::KEPT_BODIES
            || self.kept.len() > 1 && bytes(&self.kept) > tuning::KEPT_BODY_BYTES
        {
            self.arrivals.pop_front().map(|(oldest, _)| self.kept.remove(&oldest));
        }
        is_true
    }

    pub fn expire(&mut self, now: Instant) {
        while let Some((oldest, _)) =
            self.arrivals.pop_front_if(|(_, at)| now - *at > tuning::OLD_STATE_LIFE)
        {
            self.kept.remove(&oldest);
        }
    }
}
