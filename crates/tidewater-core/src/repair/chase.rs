//! Asking for the better heads that members claim, and for the leaves that they hold.

use std::collections::VecDeque;

use rand::{RngExt, seq::IteratorRandom};

use super::updates::{Lead, UpdateFetch};
use crate::{
    context::Context,
    epochs::{
        Keys,
        header::EpochTag,
        leaves::LeavesDigest,
        proof::{Missing, Proof},
        winner,
    },
    ids::{GroupId, PersonId},
    ledger::LedgerDigest,
    link::Reach,
    time::{Instant, earliest},
    tuning,
    wire::Talk,
};

/// One group's requests for heads.
#[derive(Default)]
pub struct HeadFetch {
    asking: Option<(PersonId, EpochTag, Instant)>,
    /// Who has been asked since the head last moved, oldest first.
    tried: VecDeque<PersonId>,
    /// When to ask again, unless the head, the target or the ledger changes first.
    pause: Option<Instant>,
    state: (Option<EpochTag>, Option<EpochTag>, LedgerDigest),
    is_explicit: bool,
}

impl HeadFetch {
    pub fn deadline(&self, cx: &Context) -> Option<Instant> {
        self.asking.map(|(peer, _, at)| due_at(cx, peer, at)).or(self.pause)
    }

    /// Takes in an answer, if it is about a head that is claimed.
    pub fn on_proof(
        &mut self,
        cx: &mut Context,
        keys: &mut Keys,
        updates: &mut UpdateFetch,
        (peer, epoch): (PersonId, EpochTag),
        proof: Option<&Proof>,
    ) {
        let is_asked = self.asking.take_if(|it| (it.0, it.1) == (peer, epoch)).is_some();
        if !is_asked && keys.claims.all().all(|(_, head)| head != epoch) {
            return;
        }
        let missing = keys.learn_answer(&mut cx.local(), peer, epoch, proof).err();
        self.is_explicit = missing == Some(Missing::Roster);
        if is_asked && missing == Some(Missing::Ledger) && !updates.is_pending() {
            updates.note(cx, keys, Lead::unspoken(peer));
        }
        if is_asked && missing.is_some() {
            self.pause = Some(cx.now + cx.patience(self.tried.len().saturating_sub(1) as u32));
        }
    }

    pub fn poll(
        &mut self,
        cx: &mut Context,
        group: GroupId,
        keys: &mut Keys,
        updates: &mut UpdateFetch,
    ) {
        let trip = cx.trips(1);
        let state = (keys.head.tag(), keys.claims.target(cx.now, trip), keys.book.digest());
        let before = std::mem::replace(&mut self.state, state);
        if before.0 != state.0 {
            self.tried.clear();
        }
        self.asking.take_if(|&mut (peer, epoch, at)| {
            let is_spare = |(other, head)| {
                head == epoch && cx.reach(other) <= Reach::Far && !self.tried.contains(&other)
            };
            due_at(cx, peer, at) <= cx.now
                || !winner::beats(epoch, state.0)
                || cx.reach(peer) >= Reach::Suspect && keys.claims.all().any(is_spare)
        });
        self.pause.take_if(|at| *at <= cx.now || before != state);
        if self.asking.is_some() || self.pause.is_some() {
            return;
        }
        let wants = keys.wants(cx.now, trip);
        let want = if state.1.is_some() { wants.first() } else { wants.iter().choose(&mut cx.rng) };
        let Some(want) = want else { return };
        let order = |&peer: &PersonId| {
            let turn = self.tried.iter().rposition(|&tried| tried == peer);
            (cx.reach(peer) == Reach::Lost, turn, cx.reach(peer))
        };
        let best = want.holders.iter().map(order).min();
        let holders: Vec<_> = want.holders.iter().filter(|it| Some(order(it)) == best).collect();
        let Some(&peer) = holders.into_iter().choose(&mut cx.rng) else { return };
        self.tried.push_back(peer);
        if self.tried.len() > tuning::DIRECT_MEMBERS {
            self.tried.pop_front();
        }
        if want.lacks == Missing::Ledger {
            if !updates.is_pending() {
                updates.note(cx, keys, Lead::unspoken(peer));
            }
            self.pause = Some(cx.now + cx.patience(tuning::ANSWER_TRIPS * self.tried.len() as u32));
        } else {
            self.asking = Some((peer, want.epoch, cx.now));
            let asker = keys.asker(&mut cx.local(), self.is_explicit);
            cx.talk(group, peer, Talk::AskProof(want.epoch, asker));
        }
    }
}

/// One group's requests for leaves.
#[derive(Default)]
pub struct LeafFetch {
    leads: VecDeque<(PersonId, LeavesDigest, Instant)>,
    asking: Option<(PersonId, LeavesDigest, Instant)>,
    /// Digests that had nothing to give, with this node's ledger then, and when.
    spent: VecDeque<(LeavesDigest, LedgerDigest, Instant)>,
}

impl LeafFetch {
    pub fn is_pending(&self) -> bool {
        self.asking.is_some() || !self.leads.is_empty()
    }

    pub fn deadline(&self, cx: &Context) -> Option<Instant> {
        let next = earliest(self.leads.iter().map(|lead| Some(lead.2)));
        self.asking.map(|(peer, _, at)| due_at(cx, peer, at)).or(next)
    }

    /// Notes the digest in a member's hello.
    pub fn note(&mut self, cx: &mut Context, keys: &Keys, peer: PersonId, digest: LeavesDigest) {
        let wait = super::reluctance(cx, peer, keys.book.seats().standing().len());
        let has_room = self.leads.len() < tuning::MOST_DOUBTS;
        match self.leads.iter_mut().find(|lead| lead.0 == peer) {
            Some(lead) => lead.1 = digest,
            None => self.leads.extend(has_room.then_some((peer, digest, cx.now + wait))),
        }
    }

    /// An answer has come, and has left nothing behind.
    pub fn on_answer(&mut self, cx: &Context, keys: &Keys, peer: PersonId) {
        if let Some((_, digest, _)) = self.asking.take_if(|it| it.0 == peer) {
            self.spent.truncate(tuning::REMEMBERED_LEDGERS);
            self.spent.push_front((digest, keys.book.digest(), cx.now));
        }
    }

    pub fn poll(&mut self, cx: &mut Context, group: GroupId, keys: &Keys) {
        self.asking.take_if(|&mut (peer, _, at)| due_at(cx, peer, at) <= cx.now);
        self.spent
            .retain(|it| it.1 == keys.book.digest() && cx.now - it.2 < tuning::RESTLESS_ROUND);
        let mine = keys.leaves.digest(&keys.book);
        self.leads.retain(|lead| lead.1 != mine && self.spent.iter().all(|it| it.0 != lead.1));
        let due = self.leads.iter().position(|lead| lead.2 <= cx.now && self.asking.is_none());
        if let Some((peer, digest, _)) = due.and_then(|at| self.leads.remove(at)) {
            self.asking = Some((peer, digest, cx.now));
            let summary = keys.leaves.summary(&keys.book, cx.rng.random());
            cx.talk(group, peer, Talk::AskLeaves(summary));
        }
    }
}

/// When to ask another. A peer who counts as lost may have only just come back.
fn due_at(cx: &Context, peer: PersonId, asked_at: Instant) -> Instant {
    cx.answer_due(peer, asked_at).max(asked_at + cx.trips(2))
}
