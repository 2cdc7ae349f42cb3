//! A split commit's shares are outside its signature and its header. A relay or its author
//! tampers with them.

use tidewater_core::{
    Identity,
    api::Via,
    codec,
    identity::Signed,
    wire::{BodyKind, Share},
};
use tidewater_drill::NodeIndex;
use tidewater_hostile::Forged;

use crate::siege::{Enemy, SETTLE, Siege};

/// All but the culprit. With it they are just enough for commits to be split.
const HONEST: NodeIndex = 63;

fn start() -> (Siege, Enemy) {
    let mut siege = Siege::start(HONEST + 1, HONEST + 1);
    let culprit = siege.turn(HONEST);
    (siege, culprit)
}

/// The epoch with each share changed or left out, and signed by `signer`.
fn tampered(epoch: &Forged, signer: &Identity, change: impl Fn(Share) -> Option<Share>) -> Forged {
    let bodies = epoch.bodies.iter().filter_map(|(kind, body)| {
        let BodyKind::Share(_) = kind else { return Some((*kind, body.clone())) };
        let share: Signed<Share> = codec::decode(body).unwrap();
        let share = Signed::new(signer, change((*share).clone())?);
        Some((*kind, codec::encode(&share).into()))
    });
    Forged { bodies: bodies.collect(), ..epoch.clone() }
}

fn announce(siege: &Siege, culprit: &mut Enemy, epoch: &Forged) {
    siege.people(0..HONEST).into_iter().for_each(|peer| culprit.announce(peer, epoch));
}

fn last_via(siege: &Siege, node: NodeIndex) -> Via {
    siege.entered(node).pop().unwrap().via
}

#[test]
fn a_share_that_is_not_its_authors_does_not_block_the_real_one() {
    let (mut siege, mut author) = start();
    let (epoch, relay) = (author.forger.commit(&[], &[]), siege.identity(0).clone());
    for named in [author.forger.id(), relay.id()] {
        let empty = |share| Some(Share { author: named, secrets: Vec::new(), ..share });
        announce(&siege, &mut author, &tampered(&epoch, &relay, empty));
    }
    siege.pass(SETTLE / 50, &mut [&mut author]);
    announce(&siege, &mut author, &epoch);
    siege.pass(SETTLE, &mut [&mut author]);

    for node in 0..HONEST {
        assert!(siege.key(node) == *epoch.key());
        assert_eq!(last_via(&siege, node), Via::Processed(1));
    }
}

#[test]
fn members_whose_share_is_withheld_or_false_rejoin_and_nobody_is_split_off() {
    let (mut siege, mut culprit) = start();
    let (id, parent) = (siege.id, culprit.forger.head.clone());
    let sibling = culprit.forger.commit(&[], &[]);
    culprit.forger.head = parent;
    let epoch = culprit.forger.commit(&[], &[]);
    let (_, other) = sibling.bodies.iter().find(|(kind, _)| *kind == BodyKind::Share(1)).unwrap();
    let other: Signed<Share> = codec::decode(other).unwrap();
    let lie = tampered(&epoch, &culprit.forger.identity, |share| match share.section {
        0 => None,
        1 => Some(Share { secrets: other.secrets.clone(), ..share }),
        _ => Some(share),
    });
    announce(&siege, &mut culprit, &lie);
    siege.endure(
        SETTLE,
        &mut culprit,
        |_| (),
        |siege| siege.agree(id, 0..HONEST) && siege.head(0).tag().height > epoch.tag().height,
    );

    for node in 0..HONEST {
        let is_victim = siege.person(node).0[0] >> 5 < 2;
        let has_entered = siege.entered(node).iter().any(|entry| entry.id == epoch.epoch.id);
        assert_eq!(has_entered, !is_victim);
        let key = |node| siege.epoch(node, id).unwrap().key_fingerprint;
        assert_eq!(key(node), key(0));
    }
    // A large state is written some time after it is entered.
    siege.pass(SETTLE, &mut [&mut culprit]);
    assert!((0..HONEST).all(|node| siege.key(node) == siege.key(0)));
    siege.outlast(0..HONEST, &mut culprit, |_| ());
}
