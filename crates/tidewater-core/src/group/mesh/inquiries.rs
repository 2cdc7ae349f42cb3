//! Hearing the members in other places after a start, with one crossing for all who have started here.
//!
//! A listener gives its inquiry to its head, who gathers those of the place and sends them to one
//! *gateway* abroad. That passes them to its own place and to the other heads, and the attestations
//! come back the same way: see [`Forwarder`]. Whoever has not attested in time is asked in person, so
//! only a node's own tries find anyone down.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{Mesh, link};
use crate::{
    codec,
    context::Context,
    forwarder::{Batch, Forwarder},
    group::{common::Common, hellos::Hellos, recovery::attestations},
    ids::PersonId,
    seam::Class,
    time::{Instant, earliest},
    tuning,
    wire::{Attestations, Carried, Initials, Inquiry, InquiryId, Talk},
};

/// One group's inquiries: this node's own, and those that it carries.
#[derive(Default)]
pub struct Inquiries {
    own: Option<Own>,
    forwarder: Forwarder,
}

/// This node's own inquiry.
struct Own {
    sent_at: Instant,
    /// The head that it was last given to, unless that is this node.
    head: Option<PersonId>,
    readers: BTreeSet<PersonId>,
    /// Those of them who have yet to attest, and when another last did.
    silent: BTreeSet<PersonId>,
    attested_at: Option<Instant>,
    /// How long after it was sent any reader last attested, or was left to be asked in person.
    delay: Duration,
}

impl Own {
    /// When the silent are asked in person.
    fn limit(&self) -> Instant {
        let limit = self.sent_at + tuning::INQUIRY_LIFE;
        let straggling = self.attested_at.map(|at| at + tuning::STRAGGLING + (at - self.sent_at));
        straggling.map_or(limit, |at| at.min(limit))
    }

    fn is_open(&self) -> bool {
        !self.silent.is_empty()
    }
}

impl Inquiries {
    pub fn deadline(&self) -> Option<Instant> {
        let own = self.own.as_ref().filter(|it| it.is_open());
        earliest([own.map(Own::limit), self.forwarder.deadline()])
    }

    /// Whether this node's own inquiry may yet have anyone heard.
    pub fn is_open(&self) -> bool {
        self.own.as_ref().is_some_and(Own::is_open)
    }

    /// Whether it may for this member, who then need not be asked in person.
    pub fn awaits(&self, member: PersonId) -> bool {
        self.own.as_ref().is_some_and(|it| it.silent.contains(&member))
    }

    /// See [`GroupView::listening_delay`](crate::seam::GroupView::listening_delay).
    pub fn delay(&self) -> Duration {
        self.own.as_ref().map_or(Duration::ZERO, |it| it.delay)
    }

    pub fn weight(&self) -> u64 {
        self.forwarder.weight()
    }
}

/// Sets off this node's inquiry or gives up on it, and sends the batches that are due.
pub fn poll(cx: &mut Context, common: &mut Common, hellos: &Hellos) {
    if attestations::may_inquire(cx, common, hellos) {
        inquire(cx, common, hellos);
    } else {
        release(cx, &mut common.mesh);
    }
    if let Some(batch) = common.mesh.inquiries.forwarder.take_outbound(cx.now) {
        cross(cx, common, &batch);
    }
    let Mesh { inquiries, ring, .. } = &mut common.mesh;
    inquiries.forwarder.expire(cx.now);
    let askers = inquiries.forwarder.take_stranded(|it| ring.is_absent(cx, it));
    give_back(cx, common, askers);
    for (hop, attestations) in common.mesh.inquiries.forwarder.take_inbound(cx.now) {
        cx.transport.talk(hop, Class::Keys, common.id, Talk::Attestations(attestations));
    }
}

fn inquire(cx: &mut Context, common: &mut Common, hellos: &Hellos) {
    let Common { keys, mesh, .. } = common;
    let (is_first, head) = (mesh.inquiries.own.is_none(), mesh.ring.head);
    let readers = if is_first { readers(cx, mesh) } else { BTreeSet::new() };
    let (sent_at, attested_at, delay) = (cx.now, None, Duration::ZERO);
    let first = Own { sent_at, head, silent: readers.clone(), readers, attested_at, delay };
    let own = mesh.inquiries.own.get_or_insert(first);
    own.silent.retain(|&it| hellos.listening().is_some_and(|all| !all.has_answered(it)));
    let has_new_head = std::mem::replace(&mut own.head, head) != head;
    // A reader may be the forwarder for the rest, and nobody heeds one who has lost its seat.
    if own.limit() <= cx.now || !own.readers.iter().all(|&it| keys.book.seats().stands(it)) {
        release(cx, mesh);
    } else if !own.silent.is_empty() && (is_first || has_new_head && own.attested_at.is_none()) {
        let readers = Vec::from_iter(own.silent.iter().copied());
        let inquiry = attestations::inquire(cx, common, hellos);
        match head {
            Some(head) => send(cx, common, head, vec![inquiry], &readers),
            None => common.mesh.inquiries.forwarder.gather(cx.now, (cx.me, inquiry), &readers),
        }
    }
}

/// Whom an inquiry is for: all in other places. In a large group a few are enough, and all
/// who start here choose the same: the seniors of the largest places.
fn readers(cx: &Context, mesh @ Mesh { places, ring, .. }: &Mesh) -> BTreeSet<PersonId> {
    let mut abroad = Vec::from_iter((0..places.count()).filter(|&it| Some(it) != places.of(cx.me)));
    abroad.sort_by_key(|&it| Reverse(places.members(it).len()));
    let members = abroad.into_iter().flat_map(|it| places.members(it)).copied();
    let count =
        if mesh.is_large() { tuning::LISTEN_PEERS + tuning::SPARE_READERS } else { usize::MAX };
    members.filter(|&it| !ring.is_absent(cx, it) && !places.sleeps(it)).take(count).collect()
}

/// Has those asked in person who have yet to attest to this node's own inquiry.
fn release(cx: &Context, mesh: &mut Mesh) {
    if let Some(own) = mesh.inquiries.own.as_mut().filter(|it| it.is_open()) {
        own.silent.clear();
        own.delay = cx.now - own.sent_at;
        mesh.gossip.have_round_by(cx.now);
    }
}

/// Sends a place's inquiries to the gateway: the head of the largest place that has readers, which is the
/// least likely to hang on a thin link itself.
fn cross(cx: &mut Context, common: &mut Common, batch: &Batch) {
    let heads = heads(cx, &common.mesh, &batch.readers).into_iter().map(|it| it.0);
    let Some(gateway) = heads.max_by_key(|&it| common.mesh.places.around(it).len()) else {
        return give_back(cx, common, batch.inquiries.keys().copied().collect());
    };
    common.mesh.inquiries.forwarder.on_crossing(cx.now, gateway, batch);
    let readers = Vec::from_iter(batch.readers.iter().copied());
    send(cx, common, gateway, batch.inquiries.values().cloned().collect(), &readers);
}

/// Tells these askers that this node can't get their inquiries across, so that they go round it.
fn give_back(cx: &mut Context, common: &mut Common, askers: BTreeSet<PersonId>) {
    for asker in askers {
        match asker == cx.me {
            true => release(cx, &mut common.mesh),
            false => cx.transport.talk(
                asker,
                Class::Keys,
                common.id,
                Talk::Attestations(Attestations::default()),
            ),
        }
    }
}

/// Some readers by place, each under the most senior of them who may be there.
fn heads(
    cx: &Context,
    mesh: &Mesh,
    readers: &BTreeSet<PersonId>,
) -> Vec<(PersonId, Vec<PersonId>)> {
    let of_place = |place| {
        let members = mesh.places.members(place).iter().copied();
        let readers = Vec::from_iter(members.filter(|it| readers.contains(it)));
        Some((mesh.ring.first_of(cx, readers.iter().copied())?, readers))
    };
    (0..mesh.places.count()).filter_map(of_place).collect()
}

/// Gives inquiries to a member, who is to read them or pass them to these `readers`.
fn send(
    cx: &mut Context,
    common: &Common,
    to: PersonId,
    inquiries: Vec<Carried<Inquiry>>,
    readers: &[PersonId],
) {
    let readers = readers.iter().map(|&it| Initials::of(it)).collect();
    cx.transport.talk(to, Class::Keys, common.id, Talk::Inquiries(inquiries, readers));
}

/// Takes in inquiries from a member, who wants them to reach these readers.
pub fn on_inquiries(
    cx: &mut Context,
    common: &mut Common,
    hellos: &Hellos,
    from: PersonId,
    (inquiries, readers): (Vec<Carried<Inquiry>>, &[Initials]),
) {
    if !(common.seats(from) && common.seats(cx.me)) {
        return;
    }
    let is_reader = readers.contains(&Initials::of(cx.me));
    let inquiries = admit(cx, common, from, inquiries);
    let others = common.mesh.ring.others();
    let readers = readers.iter().take(others.len() + 1).filter_map(|it| it.among(others));
    let readers = Vec::from_iter(readers.filter(|&it| it != from));
    if inquiries.is_empty() {
        return;
    } else if !is_reader {
        // Only its asker hands an inquiry to one who is not to read it, so none can circle.
        let own = inquiries.into_iter().filter(|it| it.0 == from);
        return own.for_each(|it| common.mesh.inquiries.forwarder.gather(cx.now, it, &readers));
    }
    let (attestation, restarted) = attestations::attest(cx, common, hellos, &inquiries);
    let attestation = attestation.as_ref();
    for asker in restarted {
        link::pardon(cx, asker);
        common.mesh.detours.on_restarted(asker);
        common.mesh.on_sign(cx, asker);
    }
    if readers.is_empty() {
        return cx.transport.talk(
            from,
            Class::Keys,
            common.id,
            Talk::Attestations(attestation.into()),
        );
    }
    common.mesh.inquiries.forwarder.pass_back(cx.now, &attestation);
    let (home, abroad): (BTreeSet<_>, BTreeSet<_>) =
        readers.into_iter().partition(|&it| common.mesh.places.are_together(cx.me, it));
    let mut copies = heads(cx, &common.mesh, &abroad);
    copies.extend(home.into_iter().map(|it| (it, vec![it])));
    for (to, readers) in copies {
        debug_assert!(readers.contains(&to) && !readers.contains(&cx.me));
        send(cx, common, to, inquiries.values().cloned().collect(), &readers);
    }
}

/// Those of some inquiries that other members have signed, and that have not just been here.
fn admit(
    cx: &Context,
    common: &mut Common,
    from: PersonId,
    inquiries: Vec<Carried<Inquiry>>,
) -> BTreeMap<PersonId, Carried<Inquiry>> {
    let mut admitted = BTreeMap::new();
    for inquiry in inquiries.into_iter().take(common.mesh.ring.others().len()) {
        if codec::encode(&inquiry).len() <= tuning::MOST_INQUIRY_BYTES
            && let Some(asker) = inquiry.signer(common.id, common.mesh.ring.others())
            && common.seats(asker)
            && !cx.organisation.is_revoked(asker)
        {
            let id = InquiryId::new(asker, inquiry.body.nonce);
            let is_new = common.mesh.inquiries.forwarder.admit(cx.now, asker, id, from);
            admitted.extend(is_new.then_some((asker, inquiry)));
        }
    }
    admitted
}

/// Takes in the attestations that answer this node's inquiry, and passes back those that answer others'.
pub fn on_attestations(
    cx: &mut Context,
    common: &mut Common,
    hellos: &mut Hellos,
    from: PersonId,
    attestations: &Attestations,
) {
    if !common.seats(from) {
        return;
    }
    let Mesh { inquiries, ring, .. } = &mut common.mesh;
    inquiries.forwarder.on_answered(from);
    let members = ring.others().len();
    if attestations.is_empty() && ring.head == Some(from) {
        release(cx, &mut common.mesh);
    }
    let own_id = hellos.is_listening().then(|| InquiryId::new(cx.me, hellos.hearing.nonce()));
    for attestation in attestations.unpack(members) {
        let (Mesh { inquiries, ring, .. }, body) = (&mut common.mesh, attestation.body);
        let is_own = body.answers().any(|it| Some(it) == own_id);
        let is_wanted = is_own || inquiries.forwarder.awaits(&attestation);
        if !is_wanted || attestation.author.among(ring.others()).is_none() {
            continue;
        }
        // An honest forwarder has checked each, so one false signature ends the work for this frame.
        let Some(member) = attestation.signer(common.id, ring.others()) else { return };
        if cx.organisation.is_revoked(member) {
            continue;
        }
        inquiries.forwarder.pass_back(cx.now, &attestation);
        if is_own {
            hellos.hearing.on_attestation(cx, common, member, body);
            on_attested(cx, &mut common.mesh, hellos, member);
        }
    }
}

/// This node's own inquiry has done what it can for a member. If that is no answer, it is asked in person.
fn on_attested(cx: &Context, mesh: &mut Mesh, hellos: &Hellos, member: PersonId) {
    let Some(own) = &mut mesh.inquiries.own else { return };
    if own.silent.remove(&member) {
        (own.attested_at, own.delay) = (Some(cx.now), cx.now - own.sent_at);
    }
    if hellos.listening().is_some_and(|it| !it.has_answered(member)) {
        mesh.gossip.have_round_by(cx.now);
    }
}
