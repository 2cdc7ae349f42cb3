//! MLS (RFC 9420), as functions from one state to the next.
//!
//! A [`State`] is a snapshot, and nothing here changes one. So forking is only applying two
//! commits to the same value, and forgetting an epoch is dropping it.

mod crypto;
pub mod shares;
mod snapshot;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use crypto::{SUITE, Seeded};
use mls_rs::{
    Client, ExtensionList, IdentityProvider, KeyPackageStorage, MlsMessage, ProtocolVersion,
    client_builder::{BaseConfig, WithCryptoProvider, WithGroupStateStorage, WithIdentityProvider},
    external_client::ExternalClient,
    group::{CommitEffect, ExportedTree, Member, ReceivedMessage},
    identity::{CredentialType, SigningIdentity, basic::BasicCredential},
    mls_rs_codec::{MlsDecode, MlsEncode},
    mls_rules::{CommitOptions, DefaultMlsRules},
    storage_provider::in_memory::InMemoryKeyPackageStorage,
    time::MlsTime,
};
use mls_rs_core::{identity::MemberValidationContext, key_package::KeyPackageData};
use serde::{Deserialize, Serialize};
use shares::PathSecret;
use snapshot::{Hatch, Snapshot, Thawed};
use zeroize::Zeroizing;

use crate::{
    codec::{self, Bytes},
    entropy::Entropy,
    identity::Identity,
    ids::{GroupId, KeyFingerprint, PersonId},
    tuning,
};

/// The label under which the read key is exported from an epoch.
pub const READ_KEY_LABEL: &[u8] = b"tidewater read key";

/// Clocks may be wrong, so key packages never expire and are always checked at this moment.
const ANY_TIME: u64 = 1;
const FOREVER: Duration = Duration::from_secs(1 << 40);

type Config = WithGroupStateStorage<
    Hatch,
    WithIdentityProvider<KeyIsIdentity, WithCryptoProvider<Seeded, BaseConfig>>,
>;

/// The key that an epoch's messages are sealed under.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadKey(Zeroizing<[u8; 32]>);

impl From<[u8; 32]> for ReadKey {
    fn from(bytes: [u8; 32]) -> ReadKey {
        ReadKey(Zeroizing::new(bytes))
    }
}

impl ReadKey {
    /// A commitment to this key.
    pub fn fingerprint(&self) -> KeyFingerprint {
        KeyFingerprint(codec::prefix(&blake3::derive_key("tidewater key fingerprint", &self.0[..])))
    }

    /// A key for one message, which `name` must tell apart from all others in the epoch.
    pub fn derive(&self, name: &[u8]) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(blake3::keyed_hash(&self.0, name).into())
    }
}

/// Bytes that are zeroed when dropped.
#[derive(Clone, Serialize, Deserialize, zeroize::ZeroizeOnDrop)]
struct Secret(#[serde(with = "serde_bytes")] Vec<u8>);

/// One member's secrets for one epoch.
#[derive(Clone, Serialize, Deserialize)]
pub struct State {
    snapshot: Snapshot,
    /// The epoch's read key.
    pub read_key: ReadKey,
    /// The hash of its MLS group context.
    pub context: [u8; 16],
    /// The serial of each leaf that came from a ticket.
    serials: BTreeMap<PersonId, u64>,
}

impl State {
    /// A ticket replaces this person's leaf only if its serial is higher than this.
    pub fn serial(&self, person: PersonId) -> u64 {
        self.serials.get(&person).copied().unwrap_or(0)
    }

    /// Its size on disk.
    pub fn bytes(&self) -> usize {
        self.snapshot.len()
    }

    /// Gives back three quarters of a new state's memory. Its next use is slower for that.
    pub fn cool(&self) {
        self.snapshot.take_warm();
    }
}

/// A state, and who has a leaf in it, in order of ID.
pub type Entered = (State, Vec<PersonId>);

/// What makes a key package a *ticket*: a request for a new leaf in one group. It is the
/// package's credential, so it is signed with the package and stays in the leaf.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Stamp {
    /// The start of the group's ID.
    pub group: [u8; 4],
    /// Higher than that of the leaf which it is to replace.
    pub serial: u64,
}

/// A key package and the secrets that open a Welcome for it.
#[derive(Clone, Serialize, Deserialize)]
pub struct OwnPackage {
    /// The public part.
    pub package: Bytes,
    reference: Bytes,
    secrets: Secret,
}

/// A Welcome, and the ratchet tree that goes with it.
#[derive(Serialize, Deserialize)]
pub struct Welcome {
    /// The MLS message.
    pub message: Bytes,
    /// The tree.
    pub tree: Bytes,
}

/// The result of a commit.
pub struct Committed {
    /// The committer's new state.
    pub entered: Entered,
    /// For those who keep their leaves.
    pub commit: Bytes,
    /// What each section of them needs besides, if the commit is split.
    pub shares: BTreeMap<u8, Vec<PathSecret>>,
    /// An encoded [`Welcome`] for those who got new ones.
    pub welcome: Option<Bytes>,
}

/// One member's MLS client.
pub struct Mls {
    identity: Identity,
    crypto: Seeded,
}

impl Mls {
    /// A client whose randomness all comes from `rng`.
    pub fn new(identity: Identity, rng: &mut Entropy) -> Mls {
        Mls { identity, crypto: Seeded::new(rng) }
    }

    /// A new key package: a ticket if it is stamped, and otherwise for a card.
    pub fn package(&self, stamp: Option<Stamp>) -> OwnPackage {
        let make = || {
            let Workbench { client, packages, .. } = self.workbench(stamp);
            let none = ExtensionList::new;
            let message =
                client.generate_key_package_message(none(), none(), Some(0.into())).ok()?;
            let (reference, secrets) = packages.key_packages().pop()?;
            Some(OwnPackage {
                package: message.to_bytes().ok()?.into(),
                reference: reference.into(),
                secrets: Secret(secrets.mls_encode_to_vec().ok()?),
            })
        };
        make().expect("making a key package takes no input that could be wrong")
    }

    /// Whose key package this claims to be, and its stamp. No signature is checked.
    pub fn peek(package: &[u8]) -> Option<(PersonId, Option<Stamp>)> {
        (package.len() <= tuning::MOST_PACKAGE_BYTES).then_some(())?;
        // Nobody signs the version in front of a package, and a commit would not look at it.
        package.starts_with(&ProtocolVersion::MLS_10.raw_value().to_be_bytes()).then_some(())?;
        let message = MlsMessage::from_bytes(package).ok()?;
        read_leaf(message.as_key_package()?.signing_identity())
    }

    /// Whether a key package is well formed and signed by its owner.
    pub fn is_genuine(&self, package: &[u8]) -> bool {
        let checker = ExternalClient::builder().crypto_provider(self.crypto.clone());
        let checker = checker.identity_provider(KeyIsIdentity).build();
        MlsMessage::from_bytes(package)
            .and_then(|message| checker.validate_key_package(message, Some(ANY_TIME.into())))
            .is_ok()
    }

    /// The state of a new group of one.
    pub fn root(&self, group: GroupId) -> Entered {
        let Workbench { client, hatch, crypto, .. } = self.workbench(None);
        let none = ExtensionList::new;
        let root = client.create_group_with_id(group.0.to_vec(), none(), none(), Some(0.into()));
        root.ok()
            .and_then(|group| freeze(Thawed { group, hatch, crypto }))
            .expect("a root takes no input that could be wrong")
    }

    /// Commits the removal of some leaves and the addition of others, always with a fresh path.
    pub fn commit(
        &self,
        group: GroupId,
        state: &State,
        remove: &[PersonId],
        add: &[&Bytes],
    ) -> Option<Committed> {
        let mut thawed = self.thaw(group, state)?;
        let Thawed { group, crypto, .. } = &mut thawed;
        let leaves = group.roster().members();
        let is_removed = |leaf: &Member| {
            read_leaf(&leaf.signing_identity).is_some_and(|leaf| remove.contains(&leaf.0))
        };
        let (removed, kept): (Vec<_>, Vec<_>) = leaves.into_iter().partition(is_removed);
        let members = kept.len() + add.len();
        crypto.set_split(shares::is_split(members));
        let mut builder = group.commit_builder().commit_time(ANY_TIME.into());
        for leaf in removed {
            builder = builder.remove_member(leaf.index).ok()?;
        }
        for package in add {
            builder = builder.add_member(MlsMessage::from_bytes(package).ok()?).ok()?;
        }
        let output =
            builder.build().inspect_err(|error| tracing::warn!(%error, "can't commit")).ok()?;
        group.apply_pending_commit().ok()?;
        let welcome = match output.welcome_messages.first() {
            Some(message) => Some(Welcome {
                message: message.to_bytes().ok()?.into(),
                tree: group.export_tree().to_bytes().ok()?.into(),
            }),
            None => None,
        };
        Some(Committed {
            commit: output.commit_message.to_bytes().ok()?.into(),
            shares: shares::deal(group.export_tree().nodes(), members, crypto.take_left_out()),
            welcome: welcome.map(|welcome| codec::encode(&welcome).into()),
            entered: freeze(thawed)?,
        })
    }

    /// Processes a commit that `author` made, with this member's `share` of it if it is split.
    pub fn process(
        &self,
        group: GroupId,
        state: &State,
        author: PersonId,
        commit: &[u8],
        share: &[PathSecret],
    ) -> Option<Entered> {
        self.replay(group, state, [(author, commit, share)])
    }

    /// Processes several in turn. Much of the cost of one is in the snapshot after it.
    pub fn replay<'a>(
        &self,
        group: GroupId,
        state: &State,
        commits: impl IntoIterator<Item = (PersonId, &'a [u8], &'a [PathSecret])>,
    ) -> Option<Entered> {
        let mut thawed = self.thaw(group, state)?;
        let Thawed { group, crypto, .. } = &mut thawed;
        for (author, commit, share) in commits {
            crypto.set_share(share);
            let commit = MlsMessage::from_bytes(commit).ok()?;
            let ReceivedMessage::Commit(done) = group.process_incoming_message(commit).ok()? else {
                return None;
            };
            let (committer, _) =
                read_leaf(&group.member_at_index(done.committer)?.signing_identity)?;
            let is_plain = matches!(done.effect, CommitEffect::NewEpoch(_)) && !done.is_external;
            (is_plain && committer == author).then_some(())?;
        }
        freeze(thawed)
    }

    /// Opens an encoded [`Welcome`] with one of this member's key packages.
    pub fn join(&self, group: GroupId, welcome: &[u8], own: &OwnPackage) -> Option<Entered> {
        let Welcome { message, tree } = codec::decode(welcome)?;
        let message = MlsMessage::from_bytes(&message).ok()?;
        message
            .welcome_key_package_references()
            .iter()
            .find(|name| name[..] == own.reference[..])?;
        let Workbench { client, hatch, crypto, mut packages } = self.workbench(None);
        let secrets = KeyPackageData::mls_decode(&mut &own.secrets.0[..]).ok()?;
        let Ok(()) = KeyPackageStorage::insert(&mut packages, own.reference.to_vec(), secrets);
        let tree = ExportedTree::from_bytes(&tree).ok()?;
        let (joined, _) = client.join_group(Some(tree), &message, None).ok()?;
        // A warm group shares this store, and must not keep what opens a Welcome.
        packages.delete(&own.reference);
        (joined.group_id() == group.0).then(|| freeze(Thawed { group: joined, hatch, crypto }))?
    }

    fn thaw(&self, group: GroupId, state: &State) -> Option<Thawed> {
        state.snapshot.take_warm().or_else(|| {
            let Workbench { client, hatch, crypto, .. } = self.workbench(None);
            state.snapshot.put_in(&hatch);
            Some(Thawed { group: client.load_group(&group.0).ok()?, hatch, crypto })
        })
    }

    fn workbench(&self, stamp: Option<Stamp>) -> Workbench {
        let (hatch, packages) = (Hatch::default(), InMemoryKeyPackageStorage::new());
        let crypto = self.crypto.for_group();
        let credential = BasicCredential::new(codec::encode(&stamp)).into_credential();
        let me = SigningIdentity::new(credential, self.identity.id().0.to_vec().into());
        let options =
            CommitOptions::new().with_path_required(true).with_ratchet_tree_extension(false);
        let client = Client::builder()
            .crypto_provider(crypto.clone())
            .identity_provider(KeyIsIdentity)
            .group_state_storage(hatch.clone())
            .key_package_repo(packages.clone())
            .key_package_lifetime(FOREVER)
            .mls_rules(DefaultMlsRules::new().with_commit_options(options))
            .signing_identity(me, self.identity.mls_secret().to_vec().into(), SUITE)
            .build();
        Workbench { client, hatch, crypto, packages }
    }
}

/// A client for one key package or one group, and all that it reads and writes.
struct Workbench {
    client: Client<Config>,
    hatch: Hatch,
    crypto: Seeded,
    packages: InMemoryKeyPackageStorage,
}

fn freeze(thawed: Thawed) -> Option<Entered> {
    let group = &thawed.group;
    // A bloated leaf goes when its owner is removed, but an extension of the group's would stay.
    group.context().extensions.is_empty().then_some(())?;
    let leaves: Option<BTreeMap<_, _>> =
        group.roster().member_identities_iter().map(read_leaf).collect();
    let leaves = leaves?;
    let exported = group.export_secret(READ_KEY_LABEL, &[], 32).ok()?;
    let state = State {
        read_key: ReadKey(Zeroizing::new(codec::prefix(exported.as_bytes()))),
        context: codec::hash("context", &Bytes::from(group.context().mls_encode_to_vec().ok()?)),
        serials: leaves
            .iter()
            .filter_map(|(&person, stamp)| Some((person, (*stamp)?.serial)))
            .collect(),
        snapshot: Snapshot::of(thawed)?,
    };
    (state.bytes() <= tuning::MOST_STATE_BYTES).then(|| (state, leaves.into_keys().collect()))
}

fn read_leaf(leaf: &SigningIdentity) -> Option<(PersonId, Option<Stamp>)> {
    let person = PersonId(leaf.signature_key.as_bytes().try_into().ok()?);
    Some((person, codec::decode(&leaf.credential.as_basic()?.identifier)?))
}

/// A person is their signature key. Whether they belong is for the ledger to say.
#[derive(Clone)]
struct KeyIsIdentity;

impl IdentityProvider for KeyIsIdentity {
    type Error = Infallible;

    fn validate_member(
        &self,
        _: &SigningIdentity,
        _: Option<MlsTime>,
        _: MemberValidationContext,
    ) -> Result<(), Infallible> {
        Ok(())
    }

    fn validate_external_sender(
        &self,
        _: &SigningIdentity,
        _: Option<MlsTime>,
        _: Option<&ExtensionList>,
    ) -> Result<(), Infallible> {
        Ok(())
    }

    fn identity(&self, leaf: &SigningIdentity, _: &ExtensionList) -> Result<Vec<u8>, Infallible> {
        Ok(leaf.signature_key.to_vec())
    }

    fn valid_successor(
        &self,
        old: &SigningIdentity,
        new: &SigningIdentity,
        _: &ExtensionList,
    ) -> Result<bool, Infallible> {
        Ok(old == new)
    }

    fn supported_types(&self) -> Vec<CredentialType> {
        vec![CredentialType::BASIC]
    }
}
