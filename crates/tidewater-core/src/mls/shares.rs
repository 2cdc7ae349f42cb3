//! Splitting a large group's commit, so that each member needs only its own *share* of it.
//!
//! Nearly all of a commit is its path secrets, each encrypted to one node of the tree: up to 40 KB
//! at 500 members, of which a member can open 80 bytes. So in a large group the commit is made and
//! signed with empty ciphertexts, and the real ones travel apart, to the *section* of the roster
//! that can open them. MLS checks what comes out of one against the signed public keys as ever.
//! See `journal/healing.md`.

use std::collections::{BTreeMap, BTreeSet};

use mls_rs::group::Node;
use mls_rs_core::crypto::{HpkeCiphertext, HpkePublicKey};
use serde::{Deserialize, Serialize};

use super::read_leaf;
use crate::{
    codec::{self, Bytes},
    ids::PersonId,
};

/// With fewer members a commit is whole, and exactly as in RFC 9420.
const LEAST_SPLIT: usize = 64;

/// The section of a roster of this size that a person is in, if its commit is split.
pub fn section(person: PersonId, members: usize) -> Option<u8> {
    let bits = if members < 2 * LEAST_SPLIT { 3 } else { 4 };
    is_split(members).then_some(person.0[0] >> (8 - bits))
}

pub(super) fn is_split(members: usize) -> bool {
    members >= LEAST_SPLIT
}

/// One encrypted path secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PathSecret {
    /// The start of the public key that it is for.
    to: [u8; 2],
    kem_output: Bytes,
    ciphertext: Bytes,
}

impl PathSecret {
    /// The ciphertext, if it may be for this key.
    pub(super) fn ciphertext_for(&self, key: &HpkePublicKey) -> Option<HpkeCiphertext> {
        key.starts_with(&self.to).then(|| HpkeCiphertext {
            kem_output: self.kem_output.to_vec(),
            ciphertext: self.ciphertext.to_vec(),
        })
    }
}

/// Deals out a commit's ciphertexts: each to the sections with a leaf below the node that it is for.
pub(super) fn deal(
    tree: &[Option<Node>],
    members: usize,
    mut sealed: BTreeMap<HpkePublicKey, HpkeCiphertext>,
) -> BTreeMap<u8, Vec<PathSecret>> {
    let section_of = |node: &Node| match node {
        Node::Leaf(leaf) => section(read_leaf(&leaf.signing_identity)?.0, members),
        Node::Parent(_) => None,
    };
    let mut shares: BTreeMap<u8, Vec<PathSecret>> = BTreeMap::new();
    for (at, node) in tree.iter().enumerate() {
        let Some((key, sealed)) = node.as_ref().and_then(|n| sealed.remove_entry(n.public_key()))
        else {
            continue;
        };
        let secret = PathSecret {
            to: codec::prefix(&key),
            kem_output: sealed.kem_output.into(),
            ciphertext: sealed.ciphertext.into(),
        };
        // The tree is laid out left to right, so a node's descendants lie evenly on both sides.
        let reach = (1 << at.trailing_ones()) - 1;
        let below = tree.iter().take(at + reach + 1).skip(at - reach).flatten();
        for section in below.filter_map(section_of).collect::<BTreeSet<_>>() {
            shares.entry(section).or_default().push(secret.clone());
        }
    }
    shares
}

#[cfg(test)]
mod tests {
    use crate::entropy::Entropy;

    use super::*;
    use crate::{identity::Identity, ids::GroupId, mls::Mls, tuning};

    #[test]
    fn a_split_commit_opens_with_ones_own_share_and_not_for_a_removed_member_with_all() {
        let (group, mut rng) = (GroupId::default(), Entropy::new([1; 32]));
        let identities: Vec<_> =
            (0..=LEAST_SPLIT as u8).map(|n| Identity::from_secret(&[n; 32])).collect();
        let clients: Vec<_> = identities.iter().map(|me| Mls::new(me.clone(), &mut rng)).collect();
        let cards: Vec<_> = clients.iter().map(|client| client.package(None)).collect();
        let packages: Vec<_> = cards[1..].iter().map(|card| &card.package).collect();
        let founding = clients[0].commit(group, &clients[0].root(group).0, &[], &packages).unwrap();
        let joined = |at: usize| clients[at].join(group, founding.welcome.as_ref()?, &cards[at]);

        let (author, removed) = (identities[0].id(), identities[1].id());
        let made = clients[0].commit(group, &founding.entered.0, &[removed], &[]).unwrap();
        let process = |at: usize, share: &[PathSecret]| {
            let entered =
                clients[at].process(group, &joined(at)?.0, author, &made.commit, share)?;
            Some(entered.0.read_key)
        };
        let everything: Vec<_> = made.shares.values().flatten().cloned().collect();
        assert!(made.commit.len() < codec::encode(&everything).len() / 4);
        assert!(process(1, &everything).is_none());
        for at in (2..=LEAST_SPLIT).step_by(8) {
            let share = &made.shares[&section(identities[at].id(), LEAST_SPLIT).unwrap()];
            assert!(process(at, share) == Some(made.entered.0.read_key.clone()));
            assert!(process(at, &[]).is_none());
        }

        // False ones that name the same key are tried only a few times.
        let behind = |count| {
            let false_ones = |secret: &PathSecret| {
                vec![PathSecret { ciphertext: vec![0; 48].into(), ..secret.clone() }; count]
            };
            let share = &made.shares[&section(identities[2].id(), LEAST_SPLIT).unwrap()];
            process(2, &share.iter().flat_map(false_ones).chain(share.clone()).collect::<Vec<_>>())
        };
        assert!(behind(tuning::MOST_SECRETS_TRIED - 1).is_some());
        assert!(behind(tuning::MOST_SECRETS_TRIED).is_none());
    }
}
