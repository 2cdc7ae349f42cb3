//! The attacker of the exhaustive search in `tests/secrecy`, against whole [`Keys`] and with real
//! cryptography. These walks are random, but they cover the code that the search writes again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rand::{RngExt, seq::IteratorRandom};

use super::{Member, TRIP, founding, group, identity};
use crate::{
    codec,
    entropy::Entropy,
    epochs::{
        Keys,
        door::SealedKey,
        header::{Draft, Epoch, EpochTag},
        key::ReadKey,
        leaf::{LeafSecret, SignedLeaf},
        leaves::Own,
        proof::{Asker, Proof},
        prover::Prover,
        roster::Roster,
    },
    identity::Signed,
    ledger::update::Action,
    rations::Source,
    records::{Key, Table},
};

const VICTIM: usize = 1;
/// The attacker's own seat. Those before it are honest.
const MALLORY: usize = 3;

struct Walk {
    members: [Member; MALLORY + 1],
    rng: Entropy,
    /// All that has been on the air, which may be delivered again.
    leaves: Vec<SignedLeaf>,
    proofs: Vec<Proof>,
    /// The leaves whose secrets the attacker has, and the keys that it was handed.
    secrets: Vec<(SignedLeaf, LeafSecret)>,
    keys: BTreeSet<[u8; 16]>,
    is_robbed: bool,
    /// The victim's first refresh after that, of those above all its earlier leaves.
    cure: Option<SignedLeaf>,
    /// The keys that were sealed under by someone who knew of the removal and the refresh.
    promised: BTreeSet<[u8; 16]>,
    entered: BTreeMap<EpochTag, [u8; 16]>,
}

impl Walk {
    fn new(seed: u32) -> Walk {
        let mut members = group();
        members.iter_mut().for_each(|member| member.rng.mix(&codec::hash("walk", &seed)));
        let (leaves, proofs, keys, promised, entered) = Default::default();
        let (secrets, rng) =
            (vec![own(&members[MALLORY])], Entropy::new(codec::hash("way", &seed)));
        let (is_robbed, cure) = (false, None);
        Walk { members, rng, leaves, proofs, secrets, keys, is_robbed, cure, promised, entered }
    }

    fn step(&mut self) {
        let me = self.rng.random_range(0..MALLORY);
        let peer = (me + self.rng.random_range(1..=MALLORY)) % (MALLORY + 1);
        match self.rng.random_range(0..100) {
            0..5 => self.hear_of_removal(me),
            5..11 => self.refresh(if peer == MALLORY { me } else { VICTIM }),
            11..15 if !self.is_robbed => self.rob(),
            15 => self.wipe(me),
            16..24 => self.forge(me),
            24..40 => self.replay_leaf(me),
            40..65 => self.ask(me, peer),
            65..75 => self.push(me, peer),
            75..92 => self.replay_proof(me, peer),
            _ => self.members[me].now = self.members[me].now + Duration::from_secs(3),
        }
        (0..MALLORY).for_each(|me| self.poll_and_judge(me));
    }

    fn hear_of_removal(&mut self, me: usize) {
        let person = self.members[MALLORY].id();
        let [first, others @ ..] = &mut self.members;
        if first.keys.book.seats().stands(person) {
            let removal = Action::Remove {
                person,
                generation: 0,
                seen: vec![],
                requests: vec![],
                loss: None,
                terms: crate::ledger::update::Cause::Ordinary.into(),
            };
            let removal = first.keys.book.draft(first.id(), removal).expect("it stands");
            first
                .keys
                .book
                .add(&mut first.records, &Arc::new(Signed::new(&first.identity, removal)));
            others[MALLORY - 1].take_ledger_of(first);
        } else if let Some(at) = me.checked_sub(1) {
            others[at].take_ledger_of(first);
        }
    }

    fn refresh(&mut self, me: usize) {
        self.members[me].with(Keys::refresh);
        let (leaf, _) = own(&self.members[me]);
        let mut earlier = self.leaves.iter().filter(|it| it.person == leaf.person);
        if me == VICTIM && self.is_robbed && earlier.all(|it| leaf.supersedes(it)) {
            self.cure.get_or_insert(leaf);
        }
    }

    fn rob(&mut self) {
        let victim = &self.members[VICTIM];
        let keys = victim.keys.keyring.all_recent().filter_map(|known| known.own_key());
        self.keys.extend(keys.map(|key| key.fingerprint().0));
        self.secrets.push(own(victim));
        (self.is_robbed, self.promised) = (true, BTreeSet::new());
    }

    fn wipe(&mut self, me: usize) {
        let member = &mut self.members[me];
        *member = Member::new(me as u8, 0, member.keys.book.updates());
        member.rng.mix(&self.rng.random());
    }

    /// Mallory signs a header, in which the roster, the serials, or the key beside it may be false.
    fn forge(&mut self, me: usize) {
        let (Member { keys, identity: author, .. }, rng) = (&self.members[MALLORY], &mut self.rng);
        let ledger = vec![keys.book.updates().skip(1).choose(rng).expect("a join").id()];
        let mut people = keys.book.standing_at(&ledger).expect("it holds them");
        if rng.random_bool(0.2) {
            people.retain(|_| rng.random_bool(0.7));
        }
        let (roster, reader) = (Roster::new(people), &self.members[me]);
        let lie = [0, 0, 0, 1 << 19, (1 << 32) - 1, 1 << 62, u64::MAX].into_iter().choose(rng);
        let listed = |&it| {
            let lie = lie.filter(|_| it == identity(VICTIM as u8).id());
            reader.keys.leaves.serial_of(it).wrapping_add(lie.unwrap_or(0))
        };
        let (serials, parent) = (roster.iter().map(listed).collect(), reader.keys.head.epoch());
        let (group, parent) = (founding().founds().unwrap(), parent.map(|parent| parent.id));
        let key = ReadKey::from(rng.random::<[u8; 32]>());
        let epoch = Epoch::new(
            author,
            Draft { group, parent, ledger, roster, serials, keep_s: None },
            &key,
        );
        let key = if rng.random_bool(0.2) { ReadKey::from([0; 32]) } else { key };
        self.keys.insert(key.fingerprint().0);
        let (leaf, _) = own(reader);
        let proof = Proof {
            key: SealedKey::new(&epoch, &key, &leaf, &[], &mut *rng),
            ..Proof::keyless(&epoch)
        };
        let peer = self.rng.random_range(0..=MALLORY);
        self.deliver(me, peer, proof);
    }

    fn replay_leaf(&mut self, me: usize) {
        let leaf = self.leaves.iter().choose(&mut self.rng);
        self.members[me].with(|keys, local| keys.take_leaves(local, leaf, Source::Unvouched));
    }

    /// A peer asks for an epoch's key, or an old request of theirs is replayed.
    fn ask(&mut self, me: usize, peer: usize) {
        let (mut leaf, _) = own(&self.members[peer]);
        if self.rng.random_bool(0.3) {
            let old = self.leaves.iter().filter(|it| it.person == leaf.person);
            leaf = old.choose(&mut self.rng).cloned().unwrap_or(leaf);
        }
        let (person, asker) = (leaf.person, Asker { leaf, base: None, is_explicit: true });
        let Some(tag) = self.members[me].keys.head.tag() else { return };
        let proof = self.members[me].with(|keys, local| {
            let known = keys.keyring.recent(tag).expect("a head is in memory").clone();
            Prover::new(local, keys, person, &asker).prove(local, keys, &known)
        });
        self.deliver(peer, me, proof);
    }

    fn push(&mut self, me: usize, peer: usize) {
        let (person, member) = (self.members[peer].id(), &mut self.members[me]);
        let Some(epoch) = member.keys.head.epoch().cloned() else { return };
        let key = member.with(|keys, local| keys.seal_for(local, epoch.tag(), person));
        self.deliver(peer, me, Proof { key, ..Proof::keyless(&epoch) });
    }

    fn replay_proof(&mut self, me: usize, peer: usize) {
        if let Some(proof) = self.proofs.iter().choose(&mut self.rng).cloned() {
            self.deliver(me, peer, proof);
        }
    }

    /// The attacker keeps a proof, and passes it on with a member's claim.
    fn deliver(&mut self, me: usize, peer: usize, proof: Proof) {
        let (id, claimant) = (proof.header.id(), self.members[peer].id());
        self.proofs.push(proof.clone());
        let member = &mut self.members[me];
        if me != MALLORY {
            member.keys.claims.on_head(member.now, claimant, Some(id.into()));
            _ = member.with(|keys, local| keys.learn(local, &proof));
        }
    }

    fn poll_and_judge(&mut self, me: usize) {
        let (mallory, member) = (self.members[MALLORY].id(), &mut self.members[me]);
        member.now = member.now + TRIP;
        member.poll();
        let (leaf, _) = own(member);
        if !self.leaves.contains(&leaf) {
            self.leaves.push(leaf);
        }
        let Keys { head, book, leaves, .. } = &member.keys;
        let Some((epoch, key)) = head.epoch().zip(head.key()) else { return };
        let key = key.fingerprint().0;
        assert_eq!(*self.entered.entry(epoch.tag()).or_insert(key), key, "two keys");
        assert_eq!(book.standing_at(&epoch.header.ledger).as_deref(), Some(&epoch.roster[..]));
        let knows =
            |cure: &SignedLeaf| leaves.get(cure.person).is_some_and(|it| !cure.supersedes(it));
        let is_safe = !self.is_robbed || self.cure.as_ref().is_some_and(knows);
        if is_safe && !book.seats().stands(mallory) && member.keys.sealing_epoch().is_some() {
            self.promised.insert(key);
        }
    }

    /// The keys that were promised to be secret, and that the attacker has or can open.
    fn leaks(&self) -> usize {
        let fitting = self.secrets.iter().flat_map(|(stolen, secret)| {
            let leaves = self.leaves.iter().chain([stolen]);
            leaves.filter(|leaf| leaf.key == stolen.key).map(move |leaf| (leaf, secret))
        });
        let sealed =
            self.proofs.iter().filter_map(|it| Some((it.header.id().hash, it.key.as_ref()?)));
        let opened = sealed.flat_map(|(epoch, key)| {
            fitting.clone().filter_map(move |(leaf, secret)| key.open(epoch, leaf, secret))
        });
        let known = opened.map(|key| key.fingerprint().0).chain(self.keys.iter().copied());
        known.filter(|key| self.promised.contains(key)).count()
    }
}

fn own(member: &Member) -> (SignedLeaf, LeafSecret) {
    let row = Key::of(Table::LeafSecret, founding().founds().unwrap());
    let Own { leaf, secret, .. } = member.records.get(&row).expect("it has been polled");
    (leaf, secret)
}

#[test]
fn no_random_attack_on_real_keys_gets_one_that_was_promised_to_be_secret() {
    let mut recoveries = 0;
    for seed in 0..100 {
        let mut walk = Walk::new(seed);
        (0..MALLORY).for_each(|me| walk.poll_and_judge(me));
        (0..100).for_each(|_| walk.step());
        assert_eq!(walk.leaks(), 0, "in walk {seed}");
        recoveries += usize::from(walk.is_robbed && !walk.promised.is_empty());
    }
    assert!(recoveries > 50, "few walks come as far as a promise after a theft");
}
