//! Pushes that came before their epoch's proof or key, and asking for those.

use crate::{
    codec,
    context::Context,
    epochs::{
        Keys,
        header::{EpochTag, Proof},
        keyring::Known,
        roster::{Roster, RosterCode},
    },
    ids::{GroupId, PersonId},
    time::Instant,
    tuning,
    wire::{Basis, Push, Talk},
};

/// What this node can decode a roster against.
pub fn basis(keys: &Keys) -> Basis {
    match keys.keyring.tree().last() {
        Some(highest) => Basis::Roster(highest.epoch.header.roster),
        None => Basis::Ledger,
    }
}

/// Makes a series of proofs for one peer, each roster coded against the one before.
pub struct Prover {
    peer: PersonId,
    base: Option<Roster>,
    knows_everyone: bool,
}

impl Prover {
    pub fn new(cx: &Context, keys: &Keys, peer: PersonId, basis: Basis) -> Prover {
        let base = if let Basis::Roster(hash) = basis {
            keys.keyring.roster(&cx.records, hash)
        } else {
            None
        };
        Prover { peer, base, knows_everyone: !matches!(basis, Basis::Nothing) }
    }

    pub fn prove(&mut self, known: &Known) -> Proof {
        let roster = &known.epoch.roster;
        let code = match RosterCode::new(roster, self.base.replace(roster.clone()).as_ref()) {
            RosterCode::Short(_) if !self.knows_everyone => RosterCode::Full(roster.to_vec()),
            code => code,
        };
        known.proof_for(self.peer, code)
    }
}

/// An epoch that is being asked for.
struct Wanted {
    epoch: EpochTag,
    needs_key: bool,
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

    /// Asks `source` for an epoch, and keeps a push until it comes. A key is asked for at once,
    /// since a reader is waiting; a bare proof is probably on its way in a notice.
    pub fn want(
        &mut self,
        cx: &Context,
        epoch: EpochTag,
        needs_key: bool,
        source: PersonId,
        push: Option<Push>,
    ) {
        let weight = codec::encode(&push).len() / tuning::PIECE_BYTES;
        let weight = weight.max(push.is_some().into());
        if self.wanted.iter().map(|wanted| 1 + wanted.weight).sum::<usize>() + weight
            >= tuning::MOST_PARKED
        {
            return;
        }
        let due_at = if needs_key { cx.now } else { cx.now + cx.trips(1) };
        let same = |wanted: &Wanted| (wanted.epoch, wanted.needs_key) == (epoch, needs_key);
        let at = self.wanted.iter().position(same).unwrap_or_else(|| {
            self.wanted.push(Wanted {
                epoch,
                needs_key,
                source,
                asks: 0,
                failures: 0,
                due_at,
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
    pub fn on_proof(&mut self, cx: &Context, keys: &mut Keys, proof: &Proof) {
        let epoch = proof.header.id().into();
        let mut wanted = self.wanted.iter_mut().filter(|wanted| wanted.epoch == epoch).peekable();
        if wanted.peek().is_some()
            && keys.keyring.learn(&cx.records, cx.now, &keys.book, proof).is_none()
        {
            wanted.for_each(|wanted| wanted.failures += 1);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.wanted.iter().map(|wanted| wanted.due_at).min()
    }

    /// Returns the pushes that can go on now, and asks for what the others wait for. After a few
    /// tries they are dropped, and left to repair.
    pub fn poll(&mut self, cx: &mut Context, keys: &Keys) -> Vec<(PersonId, Push)> {
        let has_come = |wanted: &mut Wanted| {
            keys.keyring
                .recent(wanted.epoch)
                .is_some_and(|known| !wanted.needs_key || known.own_key().is_some())
        };
        let ready = self.wanted.extract_if(.., has_come).flat_map(|wanted| wanted.parked).collect();
        self.wanted.retain(|wanted| wanted.asks < tuning::PROOF_ASKS || wanted.due_at > cx.now);
        let now = cx.now;
        for wanted in self.wanted.iter_mut().filter(|wanted| wanted.due_at <= now) {
            let is_last = wanted.failures + 1 >= tuning::PROOF_ASKS;
            let basis = if is_last { Basis::Nothing } else { basis(keys) };
            cx.talk(self.group, wanted.source, Talk::AskProof(wanted.epoch, basis));
            wanted.asks += 1;
            let factor = if cx.links.seems_far(wanted.source) { tuning::FAR_PATIENCE } else { 1 };
            wanted.due_at = now + cx.trips(tuning::ANSWER_TRIPS * factor);
        }
        ready
    }
}
