//! Pushes that came before their epoch's proof or key, and asking for those.

use crate::{
    codec,
    context::Context,
    epochs::{
        Keys,
        header::EpochTag,
        proof::{Missing, Proof},
    },
    ids::{GroupId, PersonId},
    time::Instant,
    tuning,
    wire::{Push, Talk},
};

/// An epoch that is being asked for.
struct Wanted {
    epoch: EpochTag,

    source: PersonId,
    asks: u32,
    /// How many answers could not be decoded.
    failures: u32,
    due_at: Instant,
    parked: Vec<(PersonId, Push)>,
    /// The size of all that has been parked, in pieces.
    weight: usize,
}

/// One group's parked pushes.
pub struct Parking {
    group: GroupId,
    wanted: Vec<Wanted>,
}

impl Parking {
    pub fn new(group: GroupId) -> Parking {
        Parking { group, wanted: Vec::new() }
    }

    /// Asks `source` for an epoch, and keeps a push until it comes.
    pub fn want(&mut self, cx: &Context, epoch: EpochTag, source: PersonId, push: Option<Push>) {
        let weight = codec::encode(&push).len() / tuning::PIECE_BYTES;
        let weight = weight.max(push.is_some().into());
        if self.wanted.iter().map(|wanted| 1 + wanted.weight).sum::<usize>() + weight
            >= tuning::MOST_PARKED
        {
            return;
        }
        let same = |wanted: &Wanted| wanted.epoch == epoch;
        let at = self.wanted.iter().position(same).unwrap_or_else(|| {
            self.wanted.push(Wanted {
                epoch,

                source,
                asks: 0,
                failures: 0,
                due_at: cx.now,
                parked: Vec::new(),
                weight: 0,
            });
            self.wanted.len() - 1
        });
        self.wanted[at].source = source;
        self.wanted[at].weight += weight;
        self.wanted[at].parked.extend(push.map(|push| (source, push)));
    }

    /// Learns an epoch that was asked for. Its roster may name people whom the ledger does not, or
    /// not yet, and that counts as a failure.
    pub fn on_proof(&mut self, cx: &mut Context, keys: &mut Keys, proof: &Proof) {
        let epoch = proof.header.id().into();
        let mut wanted = self.wanted.iter_mut().filter(|wanted| wanted.epoch == epoch).peekable();
        if wanted.peek().is_some()
            && matches!(keys.learn(&mut cx.local(), proof), Err(Missing::Ledger | Missing::Roster))
        {
            wanted.for_each(|wanted| wanted.failures += 1);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.wanted.iter().map(|wanted| wanted.due_at).min()
    }

    /// Returns the pushes that can go on now, and asks for what the others wait for. After a few
    /// tries they are dropped, and left to repair.
    pub fn poll(&mut self, cx: &mut Context, keys: &mut Keys) -> Vec<(PersonId, Push)> {
        let has_come = |wanted: &mut Wanted| {
            keys.keyring.recent(wanted.epoch).is_some_and(|known| known.own_key().is_some())
        };
        let ready = self.wanted.extract_if(.., has_come).flat_map(|wanted| wanted.parked).collect();
        self.wanted.retain(|wanted| wanted.asks < tuning::PROOF_ASKS || wanted.due_at > cx.now);
        let now = cx.now;
        for wanted in self.wanted.iter_mut().filter(|wanted| wanted.due_at <= now) {
            let is_last = wanted.failures + 1 >= tuning::PROOF_ASKS;
            let asker = keys.asker(&mut cx.local(), is_last);
            cx.talk(self.group, wanted.source, Talk::AskProof(wanted.epoch, asker));
            wanted.asks += 1;
            let factor = if cx.links.seems_far(wanted.source) { tuning::FAR_PATIENCE } else { 1 };
            wanted.due_at = now + cx.trips(tuning::ANSWER_TRIPS * factor);
        }
        ready
    }
}
