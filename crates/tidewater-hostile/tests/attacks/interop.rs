//! Our MLS against one that we did not write: OpenMLS takes a seat in a group of real nodes.

use openmls::prelude::{
    tls_codec::{Deserialize, Serialize},
    *,
};
use openmls_basic_credential::SignatureKeyPair;
use openmls_rust_crypto::OpenMlsRustCrypto;
use tidewater_core::{
    codec,
    epochs::header::EpochTag,
    identity::{Card, Profile, Signed},
    mls::{self, READ_KEY_LABEL, ReadKey, Stamp},
    wire::{AskWay, Basis, BodyKind, Item, Talk, Way},
};
use tidewater_drill::scenario::NodeFault;

use crate::siege::{Enemy, MOMENT, SETTLE, Siege};

const SUITE: Ciphersuite = Ciphersuite::MLS_128_DHKEMX25519_AES128GCM_SHA256_Ed25519;
const SECRET: [u8; 32] = [1; 32];

/// A member whose links are an intruder's, and whose MLS is all OpenMLS's.
struct Guest {
    peer: Enemy,
    provider: OpenMlsRustCrypto,
    group: Option<MlsGroup>,
    head: Option<EpochTag>,
    commits: usize,
}

impl Guest {
    /// Node 0 adds it by a card.
    fn invited(siege: &mut Siege) -> Guest {
        let (peer, provider, id) =
            (siege.stranger(SECRET[0], 0), OpenMlsRustCrypto::default(), siege.id);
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
        };
        let card = Card {
            profile: Signed::new(&peer.forger.identity, profile),
            package: Some(package.into()),
        };
        siege.command(0, |node, now| node.add(now, id, &[card.to_text()]));
        Guest { peer, provider, group: None, head: None, commits: 0 }
    }

    /// Asks node 0 the way to its head, and opens each body on it.
    fn catch_up(&mut self, siege: &mut Siege) {
        siege.pass(4 * MOMENT, &mut [&mut self.peer]);
        let footholds = self.head.into_iter().collect();
        let ask = AskWay {
            footholds,
            spoiled: Vec::new(),
            lowest_welcome: 0,
            is_stuck: true,
            basis: Basis::Nothing,
        };
        self.peer.talk(siege.person(0), Talk::AskWay(ask));
        siege.pass(MOMENT, &mut [&mut self.peer]);
        for (_, talk) in self.peer.listen() {
            let Talk::Way(Way::Steps(steps)) = talk else { continue };
            for (proof, kind, body) in steps {
                match kind {
                    BodyKind::Welcome => self.join(&codec::decode(&body).unwrap()),
                    BodyKind::Commit => self.process(&body),
                    BodyKind::Share(_) => unreachable!("a share is never a step"),
                }
                self.head = Some(proof.header.id().into());
            }
        }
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

    fn process(&mut self, commit: &[u8]) {
        let group = self.group.as_mut().unwrap();
        let message = MlsMessageIn::tls_deserialize_exact(commit).unwrap();
        let processed =
            group.process_message(&self.provider, message.try_into_protocol_message().unwrap());
        let ProcessedMessageContent::StagedCommitMessage(staged) =
            processed.unwrap().into_content()
        else {
            panic!("not a commit")
        };
        group.merge_staged_commit(&self.provider, *staged).unwrap();
        self.commits += 1;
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
    let mut siege = Siege::start(4, 5);
    let (mut guest, id) = (Guest::invited(&mut siege), siege.id);
    let changes: [&dyn Fn(&mut Siege); 5] = [
        &|_| (),
        &|siege| _ = siege.refresh(1, id),
        &|siege| _ = siege.add(2, id, 4),
        &|siege| _ = siege.remove(4, id, 3),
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
