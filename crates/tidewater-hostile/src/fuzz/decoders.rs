//! Everything that parses a peer's or a client's bytes, with no signature in the way.

use std::sync::LazyLock;

use arbitrary::Unstructured;
use tidewater_core::{
    Entropy, EpochHash, GroupId, PersonId,
    codec::{self, Bytes},
    epochs::{header::Proof, roster::RosterCode},
    identity::{Card, Signed},
    ledger::{Ledger, Offer},
    messages::sealed::Body,
    mls::{
        Mls, OwnPackage, Stamp, State,
        shares::{self, PathSecret},
    },
    ranges::Ranges,
    read_card,
    wire::{BodyKind, Frame, Item, Share, Talk, Way},
};

use super::{
    nonsense::Nonsense,
    world::{MEMBER, STRANGER, VICTIM, WORLD, identity},
};
use crate::{Forged, Forger};

/// Enough turns of nonsense to have every kind of frame among them.
const SAMPLES: u32 = 1000;

/// A member, and a real commit and Welcome that it could be sent.
struct Reader {
    forger: Forger,
    author: PersonId,
    own: OwnPackage,
    commit: Forged,
    welcome: Forged,
}

static READER: LazyLock<Reader> = LazyLock::new(|| {
    let forger = WORLD.forger(VICTIM);
    let own = forger.mls.package(Some(Stamp { group: [0; 4], serial: 1 }));
    let commit = WORLD.forger(MEMBER).commit(&[], &WORLD.packages[STRANGER..]);
    let welcome = WORLD.forger(MEMBER).commit(&[forger.id()], std::slice::from_ref(&own.package));
    Reader { forger, author: identity(MEMBER).id(), own, commit, welcome }
});

/// A member of a group so large that commits are split, and a real commit with its share of it.
struct Split {
    reader: Mls,
    state: State,
    author: PersonId,
    commit: Bytes,
    share: Vec<PathSecret>,
}

static SPLIT: LazyLock<Split> = LazyLock::new(|| split().expect("all of it is honest"));
/// The first byte of an input that is a share of that commit.
const SHARE: u8 = 0xff;

fn split() -> Option<Split> {
    let (group, mut rng) = (WORLD.group, Entropy::new([0; 32]));
    let size = (1..).find(|&size| shares::section(PersonId::default(), size).is_some())?;
    let mut clients: Vec<_> = (0..size).map(|n| Mls::new(identity(n), &mut rng)).collect();
    let cards: Vec<_> = clients.iter().map(|client| client.package(None)).collect();
    let packages: Vec<_> = cards[1..].iter().map(|card| &card.package).collect();
    let founding = clients[0].commit(group, &clients[0].root(group).0, &[], &packages)?;
    let mut made = clients[0].commit(group, &founding.entered.0, &[], &[])?;
    let reader = clients.swap_remove(1);
    let (state, _) = reader.join(group, founding.welcome.as_ref()?, &cards[1])?;
    let share = made.shares.remove(&shares::section(identity(1).id(), size)?)?;
    Some(Split { reader, state, author: identity(0).id(), commit: made.commit, share })
}

/// Frames, items, message bodies, shares, cards and IDs. The first byte says which.
pub fn decoders(input: &[u8]) {
    let Some((kind, bytes)) = input.split_first() else { return };
    match kind % 8 {
        0 => _ = codec::decode::<Body>(bytes).map(|body| body.content.check()),
        1 => _ = codec::decode::<Card>(bytes).map(|card| card.package.map(|p| Mls::peek(&p))),
        2 => {
            let text = String::from_utf8_lossy(bytes);
            _ = (read_card(&text), text.parse::<GroupId>(), text.parse::<EpochHash>());
        }
        3 => codec::decode::<Item>(bytes).iter().for_each(use_item),
        7 => _ = codec::decode::<Signed<Share>>(bytes),
        _ => codec::decode::<Frame>(bytes).iter().for_each(use_frame),
    }
}

/// Key packages, commits, shares and Welcomes, handed to MLS as a node would.
pub fn mls(input: &[u8]) {
    let Some((kind, bytes)) = input.split_first() else { return };
    let Reader { forger: Forger { mls, group, head, .. }, author, own, .. } = &*READER;
    match kind % 3 {
        _ if *kind == SHARE => {
            let Split { reader, state, author, commit, .. } = &*SPLIT;
            let share = codec::decode::<Vec<PathSecret>>(bytes);
            share.map(|share| reader.process(*group, state, *author, commit, &share));
        }
        0 => _ = mls.process(*group, &head.state, *author, bytes, &[]),
        1 => _ = mls.join(*group, bytes, own),
        // A package that came with a join is committed unchecked.
        _ if Mls::peek(bytes).is_some() => {
            let added = mls.commit(*group, &head.state, &[], &[&Bytes::from(bytes)]);
            assert!(added.is_none() || mls.is_genuine(bytes), "a false package got a leaf");
        }
        _ => {}
    }
}

/// Well-formed inputs to start from, each with the name of its target.
pub fn samples() -> Vec<(&'static str, Vec<u8>)> {
    let Reader { commit, welcome, own, forger, .. } = &*READER;
    let tagged = |kind: u8, bytes: &[u8]| [&[kind], bytes].concat();
    let body = |epoch: &Forged, kind| {
        epoch
            .bodies
            .iter()
            .find(|body| body.0 == kind)
            .map(|body| body.1.to_vec())
            .unwrap_or_default()
    };
    let profile = forger.ledger.updates().flat_map(|update| update.profiles()).next();
    let card =
        Card { profile: profile.expect("a founder").clone(), package: Some(own.package.clone()) };
    let mut samples = vec![
        ("mls", tagged(0, &body(commit, BodyKind::Commit))),
        ("mls", tagged(1, &body(welcome, BodyKind::Welcome))),
        ("mls", tagged(2, &WORLD.packages[STRANGER])),
        ("mls", tagged(SHARE, &codec::encode(&SPLIT.share))),
        ("decoders", tagged(1, &codec::encode(&card))),
        ("decoders", tagged(2, card.to_text().as_bytes())),
    ];
    samples.extend(sample_frames().map(|frame| ("decoders", tagged(4, &codec::encode(&frame)))));
    samples.extend(sample_choices().map(|choices| ("member", choices)).take(200));
    samples.extend(sample_choices().map(|choices| ("crowd", choices)).take(20));
    samples
}

/// The frames that a member's first turn of nonsense comes to.
pub fn sample_frames() -> impl Iterator<Item = Frame> {
    sample_choices().flat_map(|choices| {
        let mut nonsense = Nonsense::new(WORLD.forger(MEMBER));
        nonsense.frames(&mut Unstructured::new(&choices)).unwrap_or_default()
    })
}

fn sample_choices() -> impl Iterator<Item = Vec<u8>> {
    (0..SAMPLES)
        .map(|seed| (0..8u8).flat_map(|n| codec::hash::<32, _>("sample", &(seed, n))).collect())
}

/// What decodes must encode to something that means the same, and be safe to use.
fn use_frame(frame: &Frame) {
    let encoded = codec::encode(frame);
    let again = codec::decode::<Frame>(&encoded).expect("what was encoded decodes");
    assert_eq!(codec::encode(&again), encoded);
    match frame {
        Frame::Push(_, push) | Frame::Bounce(_, push) => use_item(&push.item),
        Frame::Talk(_, Talk::Ledger(offer, _)) => use_offer(offer),
        Frame::Talk(_, Talk::Proof(head) | Talk::Way(Way::Rejoin { head, .. })) => use_proof(head),
        Frame::Talk(_, Talk::Way(Way::Steps(steps))) => {
            steps.iter().for_each(|it| use_proof(&it.0))
        }
        Frame::Talk(_, Talk::AskPieces(ask)) => {
            ask.wants.iter().for_each(|want| use_ranges(&want.2))
        }
        Frame::Talk(_, Talk::Pieces(_, parts)) => parts.iter().for_each(use_item),
        Frame::Talk(_, Talk::Way(Way::Onward(proofs))) => proofs.iter().for_each(use_proof),
        Frame::Talk(_, Talk::Backlog(backlog)) => backlog.proofs.iter().for_each(use_proof),
        Frame::Talk(_, Talk::AskBacklog(wants, _)) => {
            wants.iter().flat_map(|want| &want.held).for_each(|held| use_ranges(&held.counts));
        }
        Frame::Talk(..) | Frame::Brief(..) | Frame::Puzzled(..) => {}
    }
}

fn use_item(item: &Item) {
    match item {
        Item::Message(sealed) => _ = (sealed.envelope.after_for(0), sealed.bytes()),
        Item::Notice(header, roster) => use_roster(roster, header.roster),
        Item::Ticket(package, _) => _ = Mls::peek(package),
        Item::Receipt(receipt) => use_ranges(&receipt.counts),
        _ => {}
    }
}

fn use_offer(offer: &Offer) {
    let mut ledger: Ledger = READER.forger.ledger.clone();
    ledger.take((READER.forger.id(), None), READER.author, offer);
}

fn use_proof(proof: &Proof) {
    proof.header.parent_tag();
    use_roster(&proof.roster, proof.header.roster);
}

fn use_roster(code: &RosterCode, hash: [u8; 20]) {
    let base = &READER.commit.epoch.roster;
    let complete = |start| base.iter().copied().find(|person| codec::prefix(&person.0) == start);
    if let Some(roster) = code.decode(hash, |_| Some(base.clone()), complete) {
        assert_eq!(roster.hash(), hash);
    }
}

fn use_ranges(theirs: &Ranges) {
    let mut mine = Ranges::default();
    [0, 1, 2, 9, u32::MAX].into_iter().for_each(|count| _ = mine.insert(count));
    assert!(mine.without(theirs).all(|count| mine.contains(count) && !theirs.contains(count)));
    theirs.count();
}
