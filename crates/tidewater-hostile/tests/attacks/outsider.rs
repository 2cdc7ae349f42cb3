//! Listeners, and people who transmit without ever having had a seat.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{Ipv4Addr, SocketAddr},
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use tidewater_core::{
    GroupId,
    api::Error,
    codec,
    identity::{Card, Profile, Signed, Whereabouts},
    ledger::{
        Offer,
        pages::Bookmark,
        pass::Pass,
        update::{Action, Invite, Update},
    },
    wire::{Answer, Item, Request, Talk, Wanted, Which},
};
use tidewater_drill::{
    scenario::NodeFault,
    sim::{Script, Tapped},
};

use crate::siege::{MOMENT, SETTLE, Siege};

const TEXT: &str = "the levee has gone at mile four";
/// The table whose one row says for how long a node has run, and so changes whatever comes.
const RUNNING_TIME: u8 = 165;

/// Every datagram of a life with all of its kinds: a founding, talk, a removal and a restart.
fn record(mesh: &mut Script) -> (GroupId, Vec<Tapped>) {
    mesh.tap();
    for node in 0..4 {
        mesh.command(node, |me, now| me.set_name(now, &format!("Responder {node}")));
    }
    let id = mesh.create_group(0..4);
    mesh.command(0, |node, now| node.rename(now, id, "Flood response"));
    mesh.send(1, id, TEXT);
    mesh.remove(0, id, 3);
    mesh.run_for(SETTLE);
    mesh.inflict(2, NodeFault::Kill);
    mesh.inflict(2, NodeFault::Start);
    mesh.send(1, id, TEXT);
    mesh.run_for(SETTLE);
    assert_eq!(mesh.inbox(2, id), [TEXT, TEXT]);
    (id, mesh.take_tapped())
}

/// A datagram as it was, cut short, with a bit flipped, with a new tail, and as noise.
fn variants(bytes: &[u8], rng: &mut ChaCha20Rng) -> [Vec<u8>; 5] {
    let (at, mut flipped) = (rng.random_range(0..bytes.len()), bytes.to_vec());
    flipped[at] ^= 1 << rng.random_range(0..8);
    let noise: Vec<u8> = (0..rng.random_range(0..1500)).map(|_| rng.random()).collect();
    let grafted = [&bytes[..bytes.len().min(6)], &noise].concat();
    [bytes.to_vec(), bytes[..at].to_vec(), flipped, grafted, noise]
}

fn node_at(mesh: &Script, address: SocketAddr) -> u32 {
    (0..4).find(|&node| mesh.address(node) == address).expect("it was sent to a node")
}

#[test]
fn forged_replayed_truncated_and_random_datagrams_change_nothing() {
    let (mut mesh, mut rng) = (Script::start(4), ChaCha20Rng::seed_from_u64(1));
    let (id, recorded) = record(&mut mesh);
    let disks = |mesh: &Script| {
        let rows = |node| mesh.disk(node).rows().into_iter().filter(|it| it.0[0] != RUNNING_TIME);
        Vec::from_iter((0..4).map(|node| Vec::from_iter(rows(node))))
    };
    let addresses = |mesh: &Script| {
        let peers =
            (0..4).filter_map(|node| mesh.node(node)).flat_map(|(node, now)| node.peers(now));
        peers.map(|peer| (peer.id, peer.address)).collect::<BTreeSet<_>>()
    };
    let before = (disks(&mesh), addresses(&mesh));

    for datagram in &recorded {
        let to = node_at(&mesh, datagram.to);
        for from in [mesh.address(datagram.from), ([127, 0, 1, 1], 9).into()] {
            variants(&datagram.bytes, &mut rng)
                .into_iter()
                .for_each(|bytes| mesh.inject(from, to, bytes));
        }
        mesh.run_for(MOMENT / 50);
    }

    assert!((disks(&mesh), addresses(&mesh)) == before);
    mesh.send(0, id, "still here");
    mesh.wait_for(MOMENT, |mesh| mesh.inbox(2, id) == [TEXT, TEXT, "still here"]);
}

#[test]
fn an_unproven_address_is_sent_no_more_than_it_sent() {
    let (mut mesh, mut rng) = (Script::start(4), ChaCha20Rng::seed_from_u64(1));
    let (_, recorded) = record(&mut mesh);
    // Each request claims a port of its own, so that every reply can be put down to one.
    let mut requests = Vec::new();
    for datagram in &recorded {
        let to = node_at(&mesh, datagram.to);
        for bytes in variants(&datagram.bytes, &mut rng) {
            requests.push(bytes.len());
            mesh.inject(([127, 0, 1, 1], requests.len() as u16 - 1).into(), to, bytes);
        }
        mesh.run_for(MOMENT / 50);
    }
    mesh.run_for(6 * SETTLE);

    let mut replies = vec![0; requests.len()];
    for reply in mesh.take_tapped().iter().filter(|d| d.to.ip() == Ipv4Addr::new(127, 0, 1, 1)) {
        replies[usize::from(reply.to.port())] += reply.bytes.len();
    }
    assert!(replies.iter().any(|&bytes| bytes > 50), "no replayed opening was answered");
    assert!(replies.iter().zip(&requests).all(|(reply, request)| reply <= request));
}

#[test]
fn a_listener_sees_no_names_text_rosters_or_group_identifiers() {
    let mut mesh = Script::start(4);
    let (id, recorded) = record(&mut mesh);
    let epoch = mesh.epoch(0, id).unwrap();
    let mut secrets =
        vec![&b"Responder"[..], b"Flood", b"levee", &id.0[..4], &epoch.id.hash.0[..4]];
    let people: Vec<_> = (0..4).map(|node| mesh.person(node)).collect();
    secrets.extend(people.iter().map(|person| &person.0[..4]));
    for secret in secrets {
        assert!(
            recorded.iter().all(|d| d.bytes.windows(secret.len()).all(|bytes| bytes != secret))
        );
    }

    // Nor anything else that lasts: no six bytes that one pair sends are sent by another pair.
    let mut pairs = BTreeMap::new();
    for datagram in &recorded {
        let ends = BTreeSet::from([mesh.address(datagram.from), datagram.to]);
        for bytes in datagram.bytes.windows(6) {
            assert_eq!(*pairs.entry(bytes).or_insert_with(|| ends.clone()), ends);
        }
    }
}

#[test]
fn a_stranger_who_knows_a_groups_id_gets_no_key_or_message() {
    stranger_asks_for_all();
}

#[test]
fn a_stranger_who_knows_a_groups_id_gets_no_ledger() {
    let is_ledger = |it: &Answer| matches!(it, Answer::Ledger(_) | Answer::Fallen(_));
    assert!(!stranger_asks_for_all().was_answered(is_ledger), "it has the ledger");
}

#[test]
fn someone_unknown_gets_the_ledger_at_once_with_their_own_pass_and_not_with_anothers() {
    for is_own in [true, false] {
        let mut siege = Siege::start(3, 3);
        let (mut asker, mut bookmark) = (siege.stranger(1, 2), Bookmark::default());
        let owner = if is_own { asker.forger.id() } else { siege.person(1) };
        Pass::of(&asker.forger.ledger, owner).unwrap().put_in(&mut bookmark);
        asker.ask(siege.person(0), Request::Ledger(bookmark));
        siege.pass(MOMENT, &mut [&mut asker]);
        assert_eq!(asker.was_answered(|it| matches!(it, Answer::Ledger(_))), is_own);
    }
}

/// It is answered, with no key and no message.
fn stranger_asks_for_all() -> crate::siege::Enemy {
    let mut siege = Siege::start(3, 3);
    let (id, victim) = (siege.id, siege.person(0));
    siege.send(1, id, TEXT);
    siege.run_for(MOMENT);
    let (mut stranger, epoch) = (siege.stranger(1, 2), siege.head(0).tag());
    stranger.talk(victim, Talk::Hello(stranger.forger.hello()));
    for request in [
        Request::Ledger(Default::default()),
        Request::Past(Default::default()),
        Request::Epoch(Which::Tag(epoch), stranger.forger.asker()),
        Request::Messages(vec![Wanted { epoch, held: Vec::new() }], stranger.forger.asker()),
        Request::Names(stranger.forger.asker()),
    ] {
        stranger.ask(victim, request);
    }
    siege.pass(MOMENT, &mut [&mut stranger]);

    assert!(stranger.was_answered(|answer| matches!(answer, Answer::Busy | Answer::Ledger(_))));
    assert!(
        !stranger
            .was_answered(|answer| matches!(answer, Answer::Messages(b) if !b.messages.is_empty()))
    );
    assert!(!stranger.intruder.has_heard_key(&siege.key(0)));
    stranger
}

#[test]
#[should_panic(expected = "it was sent the join")]
fn known_issue_a_former_member_learns_nothing_of_later_joiners() {
    let mut siege = Siege::start(3, 4);
    let (mut former, id, joiner) = (siege.expel(2), siege.id, siege.person(3));
    siege.add(0, id, 3);
    siege.converge(id, [0, 1, 3]);
    former.ask(siege.person(0), Request::Ledger(Default::default()));
    siege.pass(SETTLE, &mut [&mut former]);
    let is_told = former.was_answered(|answer| {
        let Answer::Ledger(page) = answer else { return false };
        page.updates.iter().flat_map(|it| it.invites()).any(|it| it.profile.person == joiner)
    });
    assert!(!is_told, "it was sent the join");
}

#[test]
fn a_stranger_who_knows_a_groups_id_cannot_write_in_it() {
    let mut siege = Siege::start(3, 3);
    let (mut stranger, victim) = (siege.stranger(1, 2), siege.person(0));
    let epoch = stranger.forger.invent(1, siege.people(0..3));
    let message = stranger.forger.message(&epoch, 1, "evacuate now");
    stranger.announce(victim, &epoch);
    stranger.push(victim, Item::Message(message.clone()));
    stranger.serve(victim, epoch.backlog(victim, vec![message]));
    siege.pass(SETTLE, &mut [&mut stranger]);

    assert!((0..3).all(|node| siege.shown(node).is_empty()));
    siege.outlast(0..3, &mut stranger, |_| ());
}

#[test]
fn a_stranger_is_heard_only_if_someone_known_has_listed_it_in_an_epoch() {
    for (is_by_a_former_member, is_listed) in [(true, true), (true, false), (false, true)] {
        let mut siege = Siege::start(3, 3);
        let (mut stranger, victim) = (siege.stranger(1, 2), siege.person(0));
        let (mut former, identity) = (siege.turn(2), stranger.forger.identity.clone());
        let (id, person) = (siege.id, identity.id());
        siege.remove(0, id, 2);
        let address = std::net::SocketAddr::from(([127, 0, 1, 1], 9));
        let profile = Profile {
            person,
            name: "new".into(),
            whereabouts: Whereabouts::from(address),
            version: 1,
            card: [0; 8],
            certificate: None,
        };
        let author = if is_by_a_former_member { &mut former } else { &mut stranger };
        let listing = author.forger.invent(1, is_listed.then_some(person));
        stranger
            .serve(victim, Answer::Listed(Signed::new(&identity, profile), listing.proof(victim)));
        siege.pass(SETTLE, &mut [&mut stranger]);
        let epoch = stranger.forger.invent(1, siege.people(0..2));
        let message = stranger.forger.message(&epoch, 1, "evacuate now");
        stranger.serve(victim, epoch.backlog(victim, vec![message]));
        siege.pass(2 * SETTLE, &mut [&mut stranger]);

        assert_eq!(siege.shown(0).len(), usize::from(is_by_a_former_member && is_listed));
        assert!(siege.shown(0).iter().all(|message| message.after_removal));
    }
}

#[test]
fn a_stranger_cannot_pass_for_a_joiner_whose_join_fell() {
    for is_signed_by_a_former_member in [true, false] {
        let mut siege = Siege::start(3, 3);
        let (mut stranger, victim) = (siege.stranger(1, 2), siege.person(0));
        let (mut former, identity) = (siege.turn(2), stranger.forger.identity.clone());
        let id = siege.id;
        siege.remove(0, id, 2);
        let address = std::net::SocketAddr::from(([127, 0, 1, 1], 9));
        let profile = Profile {
            person: identity.id(),
            name: "new".into(),
            whereabouts: Whereabouts::from(address),
            version: 1,
            card: [0; 8],
            certificate: None,
        };
        let invite = Invite { profile: Signed::new(&identity, profile), generation: 0 };
        let mut join = former.forger.update(Action::Join(vec![invite]));
        if !is_signed_by_a_former_member {
            let own = Update { author: identity.id(), ..(**join).clone() };
            join = Signed::new(&identity, own).into();
        }
        let offer = Offer { heads: vec![join.id()], updates: vec![join], seat: None, start: None };
        stranger.serve(victim, Answer::Fallen(offer));
        siege.pass(SETTLE, &mut [&mut stranger]);
        let epoch = stranger.forger.invent(1, siege.people(0..2));
        let message = stranger.forger.message(&epoch, 1, "evacuate now");
        stranger.serve(victim, epoch.backlog(victim, vec![message]));
        siege.pass(2 * SETTLE, &mut [&mut stranger]);

        assert_eq!(siege.shown(0).len(), usize::from(is_signed_by_a_former_member));
        assert!(siege.shown(0).iter().all(|message| message.after_removal));
    }
}

#[test]
fn a_card_with_a_changed_address_is_refused() {
    let mut siege = Siege::start(1, 2);
    let (id, card) = (siege.id, Card::from_text(&siege.card(1)).unwrap());
    let mut bytes = codec::encode(&card);
    let address = codec::encode(&card.profile.whereabouts.addresses[0]);
    let at = bytes.windows(address.len()).position(|found| found == address).unwrap();
    bytes[at + 1] ^= 1;
    let card: Card = codec::decode(&bytes).unwrap();
    let added = siege.call(0, |node, now| node.add(now, id, &[card.to_text()]));
    assert_eq!(added, Some(Err(Error::BadCard)));
}
