//! Carrying one group's inquiries and attestations for other members, in batches.
//!
//! ```text
//! askers ─▶ their head ══ thin link ══▶ a gateway ─▶ other places' heads ─▶ members
//! ```
//!
//! Attestations return by the way that their inquiries came, so they need no new session. Both are signed
//! from end to end. A forwarder can only drop or delay them, and the asker then goes round it.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    ids::PersonId,
    time::{Instant, earliest},
    tuning,
    wire::{Attestation, Attestations, Carried, Initials, Inquiry, InquiryId},
};

/// Inquiries, by asker, and the members who are to read them.
#[derive(Default)]
pub struct Batch {
    /// The latest of each asker.
    pub inquiries: BTreeMap<PersonId, Carried<Inquiry>>,
    /// All whom any of them asks.
    pub readers: BTreeSet<PersonId>,
}

/// The way back to an asker.
struct ReversePath {
    inquiry: InquiryId,
    next_hop: PersonId,
    noted_at: Instant,
    /// The members whose attestations have gone that way. Each goes once, so none can circle.
    served: BTreeSet<Initials>,
}

impl ReversePath {
    fn awaits(&self, attestation: &Carried<&Attestation>) -> bool {
        !self.served.contains(&attestation.author)
            && attestation.body.answers().any(|it| it == self.inquiry)
    }
}

/// A batch whose gateway has yet to answer.
struct Crossing {
    askers: BTreeSet<PersonId>,
    sent_at: Instant,
}

/// What one node carries for one group. It holds one inquiry for each member, and for each such
/// inquiry one attestation of each member, so its caller must pass in only members' statements.
#[derive(Default)]
pub struct Forwarder {
    paths: BTreeMap<PersonId, ReversePath>,
    /// What is gathered to cross, and until when at least.
    outbound: Option<(Instant, Batch)>,
    /// By gateway.
    crossings: BTreeMap<PersonId, Crossing>,
    /// What is gathered to go back, by next hop, and until when.
    inbound: Option<(Instant, BTreeMap<PersonId, Attestations>)>,
    /// The answers in that, each attestation's counted apart.
    inbound_answers: usize,
}

/// The way out.
impl Forwarder {
    /// Notes that an asker's inquiry has come from this hop, and says whether to act on it. An honest asker
    /// repeats one only when it has a new head, so a replay is heeded no more often than that might be.
    pub fn admit(&mut self, now: Instant, asker: PersonId, id: InquiryId, from: PersonId) -> bool {
        if self.paths.get(&asker).is_some_and(|it| now - it.noted_at < tuning::INQUIRY_REST) {
            return false;
        }
        let path =
            ReversePath { inquiry: id, next_hop: from, noted_at: now, served: BTreeSet::new() };
        self.paths.insert(asker, path);
        true
    }

    /// Holds an inquiry for a moment, so that it crosses with those of the others who have just started.
    pub fn gather(
        &mut self,
        now: Instant,
        (asker, inquiry): (PersonId, Carried<Inquiry>),
        readers: &[PersonId],
    ) {
        let (_, batch) = self.outbound.get_or_insert((now + tuning::GATHERING, Batch::default()));
        batch.inquiries.insert(asker, inquiry);
        batch.readers.extend(readers);
    }

    /// The inquiries that are due to cross.
    pub fn take_outbound(&mut self, now: Instant) -> Option<Batch> {
        self.outbound_at().filter(|&at| at <= now)?;
        let (_, batch) = self.outbound.take()?;
        debug_assert!(!batch.inquiries.is_empty());
        Some(batch)
    }

    /// A batch has been sent to this gateway.
    pub fn on_crossing(&mut self, now: Instant, gateway: PersonId, batch: &Batch) {
        let new = Crossing { askers: BTreeSet::new(), sent_at: now };
        let crossing = self.crossings.entry(gateway).or_insert(new);
        crossing.askers.extend(batch.inquiries.keys());
        crossing.sent_at = now;
    }

    /// This member has answered, so a batch that it was sent has crossed.
    pub fn on_answered(&mut self, gateway: PersonId) {
        self.crossings.remove(&gateway);
    }

    /// The askers whose inquiries were sent to a gateway who `is_gone`.
    pub fn take_stranded(&mut self, is_gone: impl Fn(PersonId) -> bool) -> BTreeSet<PersonId> {
        self.crossings.extract_if(.., |&it, _| is_gone(it)).flat_map(|it| it.1.askers).collect()
    }

    fn outbound_at(&self) -> Option<Instant> {
        let open_until = self.crossings.values().map(|it| it.sent_at + tuning::CROSSING_WAIT);
        Some(open_until.fold(self.outbound.as_ref()?.0, Instant::max))
    }
}

/// The way back.
impl Forwarder {
    /// Whether any asker on whose path this node lies would want this attestation.
    pub fn awaits(&self, attestation: &Carried<&Attestation>) -> bool {
        self.paths.values().any(|it| it.awaits(attestation))
    }

    /// Holds an attestation for a moment, for each hop that waits for it.
    pub fn pass_back(&mut self, now: Instant, attestation: &Carried<&Attestation>) {
        let mut hops = BTreeSet::new();
        for path in self.paths.values_mut().filter(|it| it.awaits(attestation)) {
            path.served.insert(attestation.author);
            hops.insert(path.next_hop);
        }
        debug_assert!(!self.awaits(attestation), "it could circle");
        for hop in hops {
            let (_, held) = self.inbound.get_or_insert((now + tuning::GATHERING, BTreeMap::new()));
            held.entry(hop).or_default().push(attestation.clone());
            self.inbound_answers += attestation.body.answers().count();
        }
    }

    /// The attestations that are due to go back, by next hop.
    pub fn take_inbound(&mut self, now: Instant) -> BTreeMap<PersonId, Attestations> {
        let Some((_, due)) = self.inbound.take_if(|it| it.0 <= now) else { return BTreeMap::new() };
        self.inbound_answers = 0;
        due
    }
}

/// Upkeep.
impl Forwarder {
    /// When a batch is next due.
    pub fn deadline(&self) -> Option<Instant> {
        earliest([self.outbound_at(), self.inbound.as_ref().map(|it| it.0)])
    }

    /// Forgets the inquiries that no listening waits for any more.
    pub fn expire(&mut self, now: Instant) {
        self.paths.retain(|_, it| now - it.noted_at < tuning::LISTEN_LIMITS.1);
        self.crossings.retain(|_, it| now - it.sent_at < tuning::INQUIRY_LIFE);
    }

    /// The most bytes that it holds.
    pub fn weight(&self) -> u64 {
        let inquiries = self.outbound.as_ref().map_or(0, |it| it.1.inquiries.len());
        let served: usize = self.paths.values().map(|it| 1 + it.served.len()).sum();
        let statements = (inquiries + self.inbound_answers) * 2 * tuning::MOST_INQUIRY_BYTES;
        (statements + served * size_of::<ReversePath>()) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{identity::Identity, ids::GroupId};

    const GATEWAY: PersonId = PersonId([9; 32]);

    fn identity(seed: u8) -> Identity {
        Identity::from_secret(&[seed; 32])
    }

    fn inquiry(asker: &Identity) -> (PersonId, Carried<Inquiry>) {
        let (nonce, run, descent, shown) = Default::default();
        (
            asker.id(),
            Carried::new(asker, GroupId::default(), Inquiry { nonce, run, descent, shown }),
        )
    }

    fn id_of(asker: &Identity) -> InquiryId {
        InquiryId::new(asker.id(), Default::default())
    }

    fn attestation(member: &Identity, askers: &[Identity]) -> Carried<Attestation> {
        let clear = askers.iter().map(|it| (id_of(it), Vec::new())).collect();
        Carried::new(member, GroupId::default(), Attestation { clear, ..Attestation::default() })
    }

    #[test]
    fn inquiries_that_come_while_a_batch_is_across_wait_for_its_answer_and_cross_together() {
        let (mut forwarder, askers) = (Forwarder::default(), [1, 2, 3].map(identity));
        forwarder.gather(Instant(0), inquiry(&askers[0]), &[GATEWAY]);
        assert!(forwarder.take_outbound(Instant(0)).is_none());
        let now = forwarder.deadline().unwrap();
        let first = forwarder.take_outbound(now).unwrap();
        forwarder.on_crossing(now, GATEWAY, &first);

        forwarder.gather(now, inquiry(&askers[1]), &[GATEWAY]);
        let now = now + 5 * tuning::GATHERING;
        assert!(forwarder.take_outbound(now).is_none());
        forwarder.gather(now, inquiry(&askers[2]), &[GATEWAY]);
        forwarder.on_answered(GATEWAY);
        assert_eq!(forwarder.take_outbound(now).unwrap().inquiries.len(), 2);
    }

    #[test]
    fn an_attestation_goes_back_once_on_each_hop_however_often_it_comes() {
        let (mut forwarder, askers) = (Forwarder::default(), [1, 2].map(identity));
        for asker in &askers {
            assert!(forwarder.admit(Instant(0), asker.id(), id_of(asker), GATEWAY));
            assert!(!forwarder.admit(Instant(0), asker.id(), id_of(asker), GATEWAY));
        }
        let [one, other] = [3, 4].map(|seed| attestation(&identity(seed), &askers));
        let unasked = attestation(&identity(5), &[identity(6)]);
        for attestation in [&one, &other, &one, &unasked] {
            forwarder.pass_back(Instant(0), &attestation.as_ref());
        }
        let due = forwarder.take_inbound(forwarder.deadline().unwrap());
        let authors = Vec::from_iter(due[&GATEWAY].unpack(9).map(|it| it.author));
        assert_eq!((due.len(), authors), (1, vec![one.author, other.author]));
    }
}
