//! Our MLS against one that we did not write: OpenMLS takes a seat in a group of real nodes.

use std::collections::BTreeMap;

use openmls::prelude::{
    tls_codec::{Deserialize, Serialize},
    *,
};
use openmls_basic_credential::SignatureKeyPair;
use tidewater_core::{
    PersonId,
    codec::{self, Bytes},
    epochs::header::EpochTag,
    identity::{Card, Profile, Signed},
    mls::{self, READ_KEY_LABEL, ReadKey, Stamp},
    ranges::Ranges,
    wire::{AskPieces, AskWay, Basis, BodyKind, Item, Share, Talk, Way},
};
use tidewater_drill::{NodeIndex, scenario::NodeFault};

use crate::{
    provider::Provider,
    siege::{Enemy, MOMENT, SETTLE, Siege},
};

const SUITE: Ciphersuite = Ciphersuite::MLS_128_DHKEMX25519_AES128GCM_SHA256_Ed25519;
const SECRET: [u8; 32] = [1; 32];

/// A member whose links are an intruder's, and whose MLS is all OpenMLS's.
struct Guest {
    peer: Enemy,
    provider: Provider,
    group: Option<MlsGroup>,
    head: Option<EpochTag>,
    commits: usize,
}

impl Guest {
    /// Node 0 adds it by a card.
    fn invited(siege: &mut Siege) -> Guest {
        let (peer, provider, id) = (siege.stranger(SECRET[0], 0), Provider::default(), siege.id);
        let public = peer.forger.id().0.to_vec();
        let signer =
            SignatureKeyPair::from_raw(SignatureScheme::ED25519, SECRET.to_vec(), public.clone());
        let credential = BasicCredential::new(codec::encode(&None::<Stamp>)).into();
        let credential = CredentialWithKey { credential, signature_key: public.into() };
        // Tidewater reads no clock, and takes only key packages that are valid at all times.
        let builder = KeyPackage::builder().key_package_lifetime(Lifetime::init(0, 1 << 40));
        let bundle = builder.build(SUITE, &provider, &signer, credential).unwrap();
        let package =
            MlsMessageOut::from(bundle.key_package().clone()).tls_serialize_detached().unwrap();

        let profile = Profile {
            person: peer.forger.id(),
            name: "OpenMLS".into(),
            address: peer.address,
            version: 1,
            card: [0; 2],
        };
        let card = Card {
            profile: Signed::new(&peer.forger.identity, profile),
            package: Some(package.into()),
        };
        siege.command(0, |node, now| node.add(now, id, &[card.to_text()]));
        Guest { peer, provider, group: None, head: None, commits: 0 }
    }

    /// Asks the author of node 0's head the way there, and opens each body on it.
    fn catch_up(&mut self, siege: &mut Siege) {
        siege.pass(4 * MOMENT, &mut [&mut self.peer]);
        let head = siege.head(0).epoch;
        let footholds = self.head.into_iter().collect();
        let ask = AskWay {
            footholds,
            spoiled: Vec::new(),
            lowest_welcome: 0,
            is_stuck: true,
            basis: Basis::Nothing,
        };
        self.peer.talk(head.header.author, Talk::AskWay(ask));
        siege.pass(MOMENT, &mut [&mut self.peer]);
        for (_, talk) in self.peer.listen() {
            let Talk::Way(Way::Steps(steps)) = talk else { continue };
            for (proof, kind, body) in steps {
                let epoch = proof.header.id().into();
                match kind {
                    BodyKind::Welcome => self.join(&codec::decode(&body).unwrap()),
                    BodyKind::Commit if head.roster.len() >= 64 => {
                        self.provider.share.clear();
                        assert!(self.process(&body).is_none(), "it opened without its share");
                        self.fetch_share(siege, proof.header.author, epoch);
                        self.process(&body).unwrap();
                    }
                    BodyKind::Commit => self.process(&body).unwrap(),
                    BodyKind::Share(_) => unreachable!("a share is never a step"),
                }
                self.head = Some(epoch);
            }
        }
    }

    /// Its section and the layout of a share are taken from `docs/protocol.md`, not from our code.
    fn fetch_share(&mut self, siege: &mut Siege, author: PersonId, epoch: EpochTag) {
        let bits = if siege.head(0).epoch.roster.len() < 128 { 3 } else { 4 };
        let kind = BodyKind::Share(self.peer.forger.id().0[0] >> (8 - bits));
        let wants = vec![(epoch, kind, Ranges::default())];
        self.peer.talk(
            author,
            Talk::AskPieces(AskPieces { wants, lane: 0, lanes: 1, most: 255, hops: 0 }),
        );
        siege.pass(MOMENT, &mut [&mut self.peer]);
        let parts = self.peer.listen().into_iter().flat_map(|(_, talk)| match talk {
            Talk::Pieces(_, parts) => parts,
            _ => Vec::new(),
        });
        let numbered = parts.map(|part| match part {
            Item::Piece(piece) => (piece.index, piece.bytes.to_vec()),
            whole => (0, codec::encode(&whole)),
        });
        let whole: Vec<_> = BTreeMap::from_iter(numbered).into_values().flatten().collect();
        let Ok(Item::Body(.., body)) = postcard::from_bytes(&whole) else { panic!("no share") };
        let share: Signed<Share> = codec::decode(&body).unwrap();
        assert!(share.is_genuine() && (share.author, share.epoch) == (author, epoch));
        let secrets: Vec<([u8; 2], Bytes, Bytes)> =
            codec::decode(&codec::encode(&share.secrets)).unwrap();
        let sealed = |(_, kem_output, ciphertext): (_, Bytes, Bytes)| HpkeCiphertext {
            kem_output: kem_output.to_vec().into(),
            ciphertext: ciphertext.to_vec().into(),
        };
        self.provider.share = secrets.into_iter().map(sealed).collect();
    }

    fn join(&mut self, welcome: &mls::Welcome) {
        let message = MlsMessageIn::tls_deserialize_exact(&welcome.message).unwrap();
        let MlsMessageBodyIn::Welcome(message) = message.extract() else { panic!("not a Welcome") };
        let tree = RatchetTreeIn::tls_deserialize_exact(&welcome.tree).unwrap();
        let config = MlsGroupJoinConfig::builder()
            .wire_format_policy(PURE_PLAINTEXT_WIRE_FORMAT_POLICY)
            .build();
        let staged = StagedWelcome::new_from_welcome(&self.provider, &config, message, Some(tree));
        self.group = Some(staged.unwrap().into_group(&self.provider).unwrap());
    }

    fn process(&mut self, commit: &[u8]) -> Option<()> {
        let group = self.group.as_mut().unwrap();
        let message = MlsMessageIn::tls_deserialize_exact(commit).unwrap();
        let processed =
            group.process_message(&self.provider, message.try_into_protocol_message().unwrap());
        let ProcessedMessageContent::StagedCommitMessage(staged) = processed.ok()?.into_content()
        else {
            panic!("not a commit")
        };
        group.merge_staged_commit(&self.provider, *staged).unwrap();
        self.commits += 1;
        Some(())
    }

    fn read_key(&self) -> ReadKey {
        let (group, label) =
            (self.group.as_ref().unwrap(), str::from_utf8(READ_KEY_LABEL).unwrap());
        codec::decode(&group.export_secret(self.provider.crypto(), label, &[], 32).unwrap())
            .unwrap()
    }
}

#[test]
fn openmls_joins_by_our_welcome_follows_our_commits_and_derives_the_same_read_key() {
    follow_a_group_of(4);
}

#[test]
fn openmls_follows_split_commits_with_the_ciphertext_from_its_share() {
    follow_a_group_of(64);
}

/// With the guest and a joiner it goes from 127 members to 128 and back.
#[test]
fn openmls_follows_a_group_across_the_size_at_which_its_sections_halve() {
    follow_a_group_of(126);
}

fn follow_a_group_of(members: NodeIndex) {
    let mut siege = Siege::start(members, members + 1);
    let (mut guest, id) = (Guest::invited(&mut siege), siege.id);
    let changes: [&dyn Fn(&mut Siege); 5] = [
        &|_| (),
        &|siege| _ = siege.refresh(1, id),
        &|siege| _ = siege.add(2, id, members),
        &|siege| _ = siege.remove(members, id, 3),
        // A rejoin, which removes and adds one person in one commit.
        &|siege| {
            [NodeFault::Wipe, NodeFault::Start]
                .into_iter()
                .for_each(|fault| siege.inflict(1, fault))
        },
    ];
    for (commits, change) in changes.into_iter().enumerate() {
        change(&mut siege);
        siege.pass(SETTLE, &mut [&mut guest.peer]);
        guest.catch_up(&mut siege);
        assert_eq!(guest.commits, commits);
        assert!(guest.read_key() == siege.key(0));
    }

    siege.send(2, id, "can you read this?");
    siege.pass(MOMENT, &mut [&mut guest.peer]);
    let opened = guest.peer.overheard().into_iter().find_map(|item| match item {
        Item::Message(sealed) => sealed.open(&guest.read_key()),
        _ => None,
    });
    assert_eq!(opened.unwrap().content.text, "can you read this?");
}
