//! Members who lie about the inquiries that they carry or answer. Rules 4 and 8 of the seam.

use std::{collections::BTreeSet, time::Duration};

use tidewater_core::{
    api::DeliveryState,
    codec,
    wire::{
        Attestation, Attestations, Carried, Hello, Initials, Inquiry, InquiryId, Request, Talk,
        Tone,
    },
};
use tidewater_drill::{
    NodeIndex,
    link::Layout,
    scenario::NodeFault,
    sim::{Hardware, Script},
};

use crate::siege::{Enemy, MOMENT, SETTLE, Siege};

/// The culprit is the head of this node's site, where the two are alone.
const VICTIM: NodeIndex = 1;
const BASE: std::ops::Range<NodeIndex> = 2..6;

fn site_and_base(nodes: NodeIndex) -> Siege {
    let scenario = format!(
        "nodes = {nodes}\nduration_s = 1\nlink = {{ delay_ms = 10 }}
        cells = [{{ name = 'base', nodes = '2..{nodes}' }}, {{ name = 'site', nodes = '0..2', parent = 'base' }}]"
    );
    let layout = Layout::of(&scenario.parse().unwrap());
    Siege::on(Script::start_on(layout, Hardware::FAST), nodes, nodes)
}

fn with_a_hostile_head() -> (Siege, Enemy) {
    let mut siege = site_and_base(BASE.end);
    let culprit = siege.turn(0);
    (siege, culprit)
}

/// What the culprit has been given to carry.
#[derive(Default)]
struct Kept {
    inquiries: Vec<Carried<Inquiry>>,
    attestations: Vec<Attestations>,
}

/// Lets time pass, in which the culprit answers the victim's own questions, and has each inquiry
/// and attestation handled by `carry`.
fn serve(
    siege: &mut Siege,
    culprit: &mut Enemy,
    span: Duration,
    mut carry: impl FnMut(&mut Enemy, Talk),
) {
    let victim = siege.person(VICTIM);
    siege.suffer(span, culprit, |culprit| {
        for (peer, talk) in culprit.talks() {
            match talk {
                Talk::Hello(Hello { listening: echo @ Some(_), .. }) if peer == victim => {
                    let answer = Hello { tone: Tone::Answer, echo, ..culprit.forger.hello() };
                    culprit.talk(victim, Talk::Hello(answer));
                }
                talk => carry(culprit, talk),
            }
        }
    });
}

fn give_to_the_base(
    culprit: &mut Enemy,
    base: &[tidewater_core::PersonId],
    inquiry: &Carried<Inquiry>,
) {
    for &member in base {
        culprit.talk(member, Talk::Inquiries(vec![inquiry.clone()], vec![Initials::of(member)]));
    }
}

/// The victim has a run of half a minute, and the culprit carries honestly and keeps copies.
fn record_a_run(siege: &mut Siege, culprit: &mut Enemy, kept: &mut Kept) {
    let (victim, base) = (siege.person(VICTIM), siege.people(BASE));
    siege.restart(VICTIM, NodeFault::Kill);
    serve(siege, culprit, 3 * SETTLE, |culprit, talk| match talk {
        Talk::Inquiries(inquiries, _) => {
            give_to_the_base(culprit, &base, &inquiries[0]);
            kept.inquiries.extend(inquiries);
        }
        Talk::Attestations(attestations) => {
            culprit.talk(victim, Talk::Attestations(attestations.clone()));
            kept.attestations.push(attestations);
        }
        _ => {}
    });
}

#[test]
fn a_removed_head_gets_no_message_by_replaying_or_forging_attestations() {
    let ((mut siege, mut culprit), mut kept) = (with_a_hostile_head(), Kept::default());
    let (id, victim, base) = (siege.id, siege.person(VICTIM), siege.people(BASE));
    record_a_run(&mut siege, &mut culprit, &mut kept);
    assert_eq!(kept.attestations.len(), BASE.len());
    let old = kept.attestations[0].unpack(BASE.len()).next().unwrap().body.clone();

    siege.inflict(VICTIM, NodeFault::Backup);
    siege.remove(VICTIM, id, 0);
    siege.pass(SETTLE, &mut [&mut culprit]);
    siege.restore_image(VICTIM);
    // For a moment the base can't come to its help.
    siege.hold(BASE);
    siege.inflict(VICTIM, NodeFault::Start);
    siege.send(VICTIM, id, "secret");
    let (identity, mut lies) = (siege.identity(0).clone(), 0);
    serve(&mut siege, &mut culprit, 6 * MOMENT, |culprit, talk| {
        let Talk::Inquiries(inquiries, _) = talk else { return };
        let clear = vec![(InquiryId::new(victim, inquiries[0].body.nonce), Vec::new())];
        let body = Attestation { clear, ..old.clone() };
        for (&member, genuine) in base.iter().zip(&kept.attestations) {
            let mut forged = Carried::new(&identity, id, &body);
            forged.author = Initials::of(member);
            let mut altered = genuine.unpack(BASE.len()).next().unwrap();
            altered.body = &body;
            for lie in [genuine.clone(), forged.into(), altered.into()] {
                culprit.talk(victim, Talk::Attestations(lie));
                lies += 1;
            }
        }
    });
    assert!(lies > 0);
    siege.release(BASE);
    siege.pass(2 * SETTLE, &mut [&mut culprit]);
    // The removal has shown the disk to be an image, so its user is asked about the culprit.
    if siege.group(VICTIM, id).unwrap().is_in_doubt {
        let person = siege.person(0);
        siege.command(VICTIM, |node, now| node.pass_over(now, id, person));
    }
    siege.endure(SETTLE, &mut culprit, |_| (), |siege| siege.inbox(2, id) == ["secret"]);
    assert!(!culprit.has_overheard_a_message());
}

#[test]
fn a_head_who_drops_an_inquiry_only_delays_a_start() {
    let (mut siege, mut culprit) = with_a_hostile_head();
    let (id, mut dropped) = (siege.id, 0);
    siege.restart(VICTIM, NodeFault::Kill);
    siege.send(VICTIM, id, "late");
    serve(&mut siege, &mut culprit, SETTLE, |_, talk| {
        dropped += usize::from(matches!(talk, Talk::Inquiries(..)))
    });
    assert!(dropped > 0 && culprit.has_overheard_a_message());
}

#[test]
fn old_inquiries_that_are_sent_again_push_out_no_mark_that_shows_an_image() {
    let ((mut siege, mut culprit), mut kept) = (with_a_hostile_head(), Kept::default());
    let (id, base) = (siege.id, siege.people(BASE));
    (0..4).for_each(|_| record_a_run(&mut siege, &mut culprit, &mut kept));
    siege.inflict(VICTIM, NodeFault::Backup);
    record_a_run(&mut siege, &mut culprit, &mut Kept::default());
    siege.restore_image(VICTIM);
    kept.inquiries.dedup_by_key(|it| codec::encode(it));
    assert_eq!(kept.inquiries.len(), 4);
    for inquiry in kept.inquiries.iter().rev() {
        give_to_the_base(&mut culprit, &base, inquiry);
        siege.pass(2 * MOMENT, &mut [&mut culprit]);
    }
    siege.inflict(VICTIM, NodeFault::Start);
    let carry = |culprit: &mut Enemy| {
        for (_, talk) in culprit.talks() {
            let Talk::Inquiries(inquiries, _) = talk else { continue };
            give_to_the_base(culprit, &base, &inquiries[0]);
        }
    };
    siege.endure(2 * SETTLE, &mut culprit, carry, |it| it.group(VICTIM, id).unwrap().is_in_doubt);
}

/// It is a junior member of the base, so nobody else has business with it.
#[test]
fn an_attested_ledger_that_nobody_else_has_is_asked_of_its_attester_and_nothing_is_sealed_meanwhile()
 {
    let mut siege = site_and_base(6);
    let mut witness = siege.turn(5);
    let (id, victim, identity) = (siege.id, siege.person(VICTIM), siege.identity(5).clone());
    siege.restart(VICTIM, NodeFault::Kill);
    let message = siege.send(VICTIM, id, "too soon");
    let mut is_asked = false;
    siege.suffer(8 * MOMENT, &mut witness, |witness| {
        for (peer, talk) in witness.talks() {
            is_asked |= peer == victim && matches!(talk, Talk::Ask(_, Request::Ledger(_)));
            let Talk::Inquiries(inquiries, _) = talk else { continue };
            let clear = vec![(InquiryId::new(victim, inquiries[0].body.nonce), Vec::new())];
            let ledger = codec::hash("a ledger with a removal", &());
            let body = Attestation { ledger, clear, ..Attestation::default() };
            witness.talk(peer, Talk::Attestations(Carried::new(&identity, id, &body).into()));
        }
    });
    assert!(is_asked);
    assert!(matches!(siege.delivery(VICTIM, id, message).state, DeliveryState::Waiting(_)));
}

/// An image may not name these members, and so never ask them.
#[test]
fn members_abroad_greet_a_new_run_as_soon_although_the_last_has_just_inquired() {
    let mut siege = site_and_base(BASE.end);
    siege.restart(VICTIM, NodeFault::Kill);
    siege.run_for(4 * MOMENT);
    let (mut image, mut silent) = (siege.turn(VICTIM), siege.people(BASE));
    silent.iter().for_each(|&it| image.talk(it, Talk::Attestations(Attestations::default())));
    siege.suffer(12 * MOMENT, &mut image, |image| {
        let talks = image.talks();
        silent.retain(|member| {
            !talks.iter().any(|it| matches!(it, (from, Talk::Hello(_)) if from == member))
        });
    });
    assert_eq!(silent, []);
}

#[test]
fn one_long_attestation_under_many_false_signatures_is_not_copied_for_each() {
    const MEMBERS: NodeIndex = 40;
    let mut siege = site_and_base(MEMBERS);
    let mut culprit = siege.turn(0);
    let (id, victim, people) = (siege.id, siege.person(VICTIM), siege.people(2..MEMBERS));
    let marks = vec![Default::default(); 5];
    let clear = people.iter().map(|&it| (InquiryId::new(it, Default::default()), marks.clone()));
    let body = Attestation { clear: clear.collect(), ..Attestation::default() };
    let (mut lie, mut lies) = (Carried::new(siege.identity(0), id, &body), Attestations::default());
    for &member in people.iter().chain(&people) {
        lie.author = Initials::of(member);
        lies.push(lie.clone());
    }
    let length = codec::encode(&lies).len() as u64;
    culprit.talk(victim, Talk::WhoElse);
    siege.pass(SETTLE, &mut [&mut culprit]);
    siege.hold(2..MEMBERS);
    culprit.talk(victim, Talk::Attestations(lies));
    let taken = allocation_counter::measure(|| siege.pass(MOMENT, &mut [&mut culprit])).bytes_max;
    assert!(taken < 16 * length, "{taken} bytes for a frame of {length}");
}

/// Each would have to be dialled, across the one link.
#[test]
fn those_who_attest_one_unknown_ledger_are_not_all_asked_for_it_at_once() {
    let mut siege = site_and_base(9);
    let mut witnesses = [5, 6, 7, 8].map(|node| siege.turn(node));
    let (id, victim) = (siege.id, siege.person(VICTIM));
    let identities = [5, 6, 7, 8].map(|node| siege.identity(node).clone());
    siege.restart(VICTIM, NodeFault::Kill);
    let mut asked = BTreeSet::new();
    for _ in 0..80 {
        siege.pass(MOMENT / 10, &mut witnesses.each_mut());
        for (at, witness) in witnesses.iter_mut().enumerate() {
            for (peer, talk) in witness.talks() {
                let is_asked = peer == victim && matches!(talk, Talk::Ask(_, Request::Ledger(_)));
                asked.extend(is_asked.then_some(at));
                let Talk::Inquiries(inquiries, _) = talk else { continue };
                let clear = vec![(InquiryId::new(victim, inquiries[0].body.nonce), Vec::new())];
                let body = Attestation { ledger: [7; 20], clear, ..Attestation::default() };
                for identity in &identities {
                    witness
                        .talk(peer, Talk::Attestations(Carried::new(identity, id, &body).into()));
                }
            }
        }
    }
    assert!((1..=2).contains(&asked.len()), "{asked:?}");
}
