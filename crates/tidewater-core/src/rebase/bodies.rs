//! Recent commits and Welcomes, and the way through them to a head.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use crate::{
    codec::Bytes,
    context::Context,
    epochs::{
        Keys,
        header::{Epoch, EpochTag, body_hash},
        keyring::{Keyring, Known},
        winner,
    },
    ids::PersonId,
    link::{Class, Reach},
    repair::proofs::Prover,
    time::Instant,
    tuning,
    wire::{AskWay, BodyKind, Talk, Topic, Way},
};

/// The epochs that lead from one of a member's states to a head.
pub struct Path {
    /// Where it starts: in a state, or else with a Welcome as the first step.
    pub from: Option<EpochTag>,
    /// Each epoch in turn, and the body that opens it.
    pub steps: Vec<(Known, BodyKind)>,
}

/// The way to `head` for `person`, if the headers show one that is short enough to replay.
pub fn path(
    keyring: &Keyring,
    head: EpochTag,
    person: PersonId,
    footholds: &[EpochTag],
    spoiled: &[EpochTag],
    lowest_welcome: u64,
    most_steps: usize,
) -> Option<Path> {
    let mut steps = Vec::new();
    if footholds.contains(&head) {
        return Some(Path { from: Some(head), steps });
    }
    for known in keyring.ancestry(head).take(most_steps) {
        let epoch = &known.epoch;
        // A member can't process its own commit.
        if !epoch.roster.lists(person)
            || epoch.header.author == person
            || spoiled.contains(&epoch.tag())
        {
            return None;
        }
        if epoch.welcomes(person) {
            steps.insert(0, (known.clone(), BodyKind::Welcome));
            return (epoch.id.height >= lowest_welcome).then_some(Path { from: None, steps });
        }
        steps.insert(0, (known.clone(), BodyKind::Commit));
        if let from @ Some(_) =
            epoch.header.parent_tag().filter(|parent| footholds.contains(parent))
        {
            return Some(Path { from, steps });
        }
    }
    None
}

/// The longest way that is replayed. A rejoin costs every pipe a commit and a Welcome, while a
/// replay crosses once for a whole site, so with several sites it is worth going much further.
pub fn most_steps(cx: &Context, keys: &Keys) -> usize {
    match cx.spans_sites(keys.book.seats().standing().len()) {
        true => tuning::MOST_REPLAYED_ACROSS_SITES,
        false => tuning::MOST_REPLAYED,
    }
}

/// About how long an epoch's bodies take to reach everyone by the push. That is not the same on
/// every link, nor for a refresh as for hundreds of rejoins.
pub fn spreading_time(cx: &Context, epoch: &Epoch) -> Duration {
    let welcomed =
        epoch.header.welcomed.iter().map(|bits| bits.count_ones() as usize).sum::<usize>();
    let tree = if welcomed > 2 { epoch.roster.len() / 2 } else { 0 };
    let bytes = (epoch.roster.len() / 16 + welcomed + tree) * tuning::REJOIN_BYTES_PER_MEMBER;
    cx.trips(tuning::BODY_TRIPS) + cx.links.airtime(bytes)
}

/// How long to wait for one of them. A Welcome for a few crosses the pipes whole, and whoever gave
/// up on it would be told to rejoin, and wait for another.
pub fn waiting_time(cx: &Context, epoch: &Epoch, kind: BodyKind) -> Duration {
    let is_whole = kind == BodyKind::Welcome && epoch.members(true).len() <= tuning::UNCUT_CROWD;
    let factor = if is_whole { 2 * tuning::FAR_PATIENCE } else { 1 };
    spreading_time(cx, epoch) * cx.across_sites(epoch.roster.len(), factor)
}

/// One group's bodies. They are only in memory: without them, others rejoin.
#[derive(Default)]
pub struct Bodies {
    /// Oldest first.
    kept: VecDeque<(EpochTag, BodyKind, Arc<Bytes>, Instant)>,
}

impl Bodies {
    pub fn get(&self, epoch: EpochTag, kind: BodyKind) -> Option<&Arc<Bytes>> {
        self.kept.iter().find(|kept| (kept.0, kept.1) == (epoch, kind)).map(|kept| &kept.2)
    }

    /// Keeps a body, and says whether it is the one that the header names.
    pub fn add(&mut self, now: Instant, epoch: &Epoch, kind: BodyKind, body: &Bytes) -> bool {
        let named =
            if kind == BodyKind::Commit { epoch.header.commit } else { epoch.header.welcome };
        if named != Some(body_hash(body)) {
            return false;
        }
        if self.get(epoch.tag(), kind).is_none() {
            self.kept.push_back((epoch.tag(), kind, Arc::new(body.clone()), now));
        }
        let bytes = |kept: &VecDeque<(_, _, Arc<Bytes>, _)>| {
            kept.iter().map(|kept| kept.2.len()).sum::<usize>()
        };
        while self.kept.len() > tuning::KEPT_BODIES
            || self.kept.len() > 1 && bytes(&self.kept) > tuning::KEPT_BODY_BYTES
        {
            self.kept.pop_front();
        }
        true
    }

    pub fn expire(&mut self, now: Instant) {
        while self.kept.pop_front_if(|kept| now - kept.3 > tuning::OLD_STATE_LIFE).is_some() {}
    }

    /// The answer to a member who asks the way to this node's head: replay when that moves fewer
    /// bytes, and otherwise rejoin.
    pub fn serve(&self, cx: &Context, keys: &Keys, peer: PersonId, ask: &AskWay) -> Talk {
        let is_further = |tag| winner::beats(tag, ask.footholds.first().copied());
        let head = keys
            .branch
            .head()
            .filter(|head| is_further(head.epoch.tag()) && keys.book.seats().stands(peer));
        let Some((head, known)) =
            head.and_then(|head| Some((head, keys.keyring.recent(head.epoch.tag())?)))
        else {
            return Talk::Way(Way::None(keys.branch.tag()));
        };
        let is_at_hand =
            |person| keys.book.seats().stands(person) && cx.links.reach(person) != Reach::Lost;
        let mut prover = Prover::new(cx, keys, peer, ask.basis);
        if let Some(Path { steps, .. }) = path(
            &keys.keyring,
            head.epoch.tag(),
            peer,
            &ask.footholds,
            &ask.spoiled,
            ask.lowest_welcome,
            most_steps(cx, keys),
        ) {
            let bodies: Option<Vec<_>> =
                steps.iter().map(|(step, kind)| self.get(step.epoch.tag(), *kind)).collect();
            let sizes = || {
                steps
                    .iter()
                    .zip(bodies.iter().flatten())
                    .map(|((_, kind), body)| (*kind, body.len()))
            };
            let replayed: usize =
                sizes().filter(|size| size.0 == BodyKind::Commit).map(|size| size.1).sum();
            let members = head.epoch.roster.len();
            let rejoin = match cx.spans_sites(members) {
                true => tuning::link::MOST_FRAME_BYTES / 2,
                false => tuning::REJOIN_BASE_BYTES + tuning::REJOIN_BYTES_PER_MEMBER * members,
            };
            let is_piped = cx.spans_sites(members)
                && cx.links.seems_far(peer)
                && matches!(steps[..], [(_, BodyKind::Commit), _, ..]);
            match &bodies {
                // Another site gets only the headers. It then asks for pieces, which serve all in it.
                Some(_) if is_piped && replayed <= rejoin => {
                    let step =
                        |(known, kind): &(Known, _)| (prover.prove(known), *kind, Bytes::default());
                    return Talk::Way(Way::Steps(steps.iter().map(step).collect()));
                }
                Some(_)
                    if replayed <= rejoin
                        && cx.is_too_busy_for(Class::Fetched, sizes().map(|size| size.1).sum()) =>
                {
                    return Talk::Busy(Topic::Way);
                }
                Some(bodies) if replayed <= rejoin => {
                    let step = |((known, kind), body): (&(Known, _), &&Arc<Bytes>)| {
                        (prover.prove(known), *kind, (***body).clone())
                    };
                    return Talk::Way(Way::Steps(steps.iter().zip(bodies).map(step).collect()));
                }
                // A rejoin leaves one more member without that epoch's commit, who would send
                // others to rejoin in turn. So a body that is only lacking here is no reason.
                None if !ask.was_referred => {
                    let lacking =
                        steps.iter().filter(|(s, kind)| self.get(s.epoch.tag(), *kind).is_none());
                    let mut holders =
                        lacking.map(|(step, kind)| likely_holder(cx, &step.epoch, *kind, peer));
                    if let Some(holder) =
                        holders.find(|&holder| holder != cx.me && is_at_hand(holder))
                    {
                        return Talk::Way(Way::Referral(holder));
                    }
                }
                _ => {}
            }
        }
        // A Welcome from beyond this node's reach may never come, so then it offers its own. In a
        // large group too many would offer at once.
        let is_small = head.epoch.roster.len() <= tuning::DIRECT_MEMBERS;
        let committer = Some(head.epoch.header.author)
            .filter(|&author| author != peer && is_at_hand(author))
            .or(is_small.then_some(cx.me));
        Talk::Way(Way::Rejoin {
            head: prover.prove(known),
            serial: head.state.serial(peer),
            committer,
        })
    }
}

/// Someone who should have this body. Its author does, but can't serve a large group alone.
fn likely_holder(cx: &Context, epoch: &Epoch, kind: BodyKind, asker: PersonId) -> PersonId {
    let mut entrants = epoch.members(kind == BodyKind::Welcome);
    let is_crowd = entrants.len() > tuning::DIRECT_MEMBERS;
    entrants.retain(|&person| is_crowd && person != asker && cx.links.reach(person) == Reach::Near);
    let turn = usize::from(asker.0[31]) + (cx.now.0 >> 16) as usize;
    entrants.get(turn % entrants.len().max(1)).copied().unwrap_or(epoch.header.author)
}
