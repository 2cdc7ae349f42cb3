//! OpenMLS with Tidewater's cipher suite, and a delivery service that costs nothing.

use anyhow::{Context, Result, bail, ensure};
use openmls::prelude::{tls_codec::Deserialize, *};
use openmls_basic_credential::SignatureKeyPair;
use openmls_rust_crypto::OpenMlsRustCrypto;
use rayon::prelude::*;

use super::{Cast, CatchUp, timed};
use crate::world::World;

const SUITE: Ciphersuite = Ciphersuite::MLS_128_DHKEMX25519_AES128GCM_SHA256_Ed25519;

/// Catching up by replay, and by MLS's own short cut, the external commit.
pub fn run(world: &World, cast: &Cast) -> Result<[CatchUp; 2]> {
    let devices: Vec<Device> = (0..cast.members).map(Device::new).collect::<Result<_>>()?;
    let welcome = found(&devices)?;
    let join = |&member: &usize| Member::join(&devices[member], &welcome);
    let mut regulars: Vec<Member> = cast.regulars.par_iter().map(join).collect::<Result<_>>()?;
    let mut absentee = join(&cast.bystanders[0])?;

    let mut commits = Vec::new();
    for turn in (0..regulars.len()).cycle().take(cast.committers().count()) {
        let commit = regulars[turn].refresh()?;
        let others = regulars.par_iter_mut().enumerate().filter(|(at, _)| *at != turn);
        others.try_for_each(|(_, member)| member.follow(&commit))?;
        commits.push(commit);
    }

    let witness = &mut regulars[0];
    let ((), cpu) = timed(|| commits.iter().try_for_each(|commit| absentee.follow(commit)))?;
    ensure!(absentee.key() == witness.key(), "the replay gave another key");
    let bytes = commits.iter().map(Vec::len).sum();
    let replay = CatchUp {
        method: "OpenMLS, replay".to_owned(),
        bytes,
        time: world.floor(bytes, 2),
        cpu: Some(cpu),
        others_bytes: 0,
    };

    let info = witness.group_info()?;
    let ((returner, commit), cpu) = timed(|| Member::resync(&devices[cast.bystanders[1]], &info))?;
    witness.follow(&commit)?;
    ensure!(returner.key() == witness.key(), "the external commit gave another key");
    let bytes = info.len() + commit.len();
    let external = CatchUp {
        method: "OpenMLS, external commit".to_owned(),
        bytes,
        time: world.floor(bytes, 3),
        cpu: Some(cpu),
        others_bytes: commit.len(),
    };
    Ok([replay, external])
}

struct Device {
    provider: OpenMlsRustCrypto,
    signer: SignatureKeyPair,
    credential: CredentialWithKey,
}

impl Device {
    fn new(member: usize) -> Result<Device> {
        let signer = SignatureKeyPair::new(SUITE.signature_algorithm())?;
        let credential = CredentialWithKey {
            credential: BasicCredential::new(member.to_be_bytes().into()).into(),
            signature_key: signer.public().into(),
        };
        Ok(Device { provider: OpenMlsRustCrypto::default(), signer, credential })
    }

    fn key_package(&self) -> Result<KeyPackage> {
        let Device { provider, signer, credential } = self;
        let bundle = KeyPackage::builder().build(SUITE, provider, signer, credential.clone())?;
        Ok(bundle.key_package().clone())
    }
}

/// The first device adds all others in one commit. Returns the Welcome.
fn found(devices: &[Device]) -> Result<Vec<u8>> {
    let (Device { provider, signer, credential }, others) =
        devices.split_first().context("a group needs a founder")?;
    let config = MlsGroupCreateConfig::builder().ciphersuite(SUITE);
    let config = config.use_ratchet_tree_extension(true).build();
    let mut group = MlsGroup::new(provider, signer, &config, credential.clone())?;
    let packages: Vec<_> = others.iter().map(Device::key_package).collect::<Result<_>>()?;
    let (_, welcome, _) = group.add_members(provider, signer, &packages)?;
    Ok(welcome.to_bytes()?)
}

struct Member<'a> {
    device: &'a Device,
    group: MlsGroup,
}

impl<'a> Member<'a> {
    fn join(device: &'a Device, welcome: &[u8]) -> Result<Member<'a>> {
        let MlsMessageBodyIn::Welcome(welcome) = parse(welcome)?.extract() else {
            bail!("not a Welcome");
        };
        let staged = StagedWelcome::new_from_welcome(&device.provider, &config(), welcome, None)?;
        Ok(Member { device, group: staged.into_group(&device.provider)? })
    }

    /// Replaces the device's old leaf. Returns the commit too.
    fn resync(device: &'a Device, group_info: &[u8]) -> Result<(Member<'a>, Vec<u8>)> {
        let Device { provider, signer, credential } = device;
        let MlsMessageBodyIn::GroupInfo(info) = parse(group_info)?.extract() else {
            bail!("not a GroupInfo");
        };
        let (group, bundle) = MlsGroup::external_commit_builder()
            .with_config(config())
            .build_group(provider, info, credential.clone())?
            .load_psks(provider.storage())?
            .build(provider.rand(), provider.crypto(), signer, |_| true)?
            .finalize(provider)?;
        Ok((Member { device, group }, bundle.commit().to_bytes()?))
    }

    fn refresh(&mut self) -> Result<Vec<u8>> {
        let Device { provider, signer, .. } = self.device;
        let bundle = self.group.self_update(provider, signer, LeafNodeParameters::default())?;
        self.group.merge_pending_commit(provider)?;
        Ok(bundle.commit().to_bytes()?)
    }

    fn follow(&mut self, commit: &[u8]) -> Result<()> {
        let (provider, commit) = (&self.device.provider, parse(commit)?);
        let processed =
            self.group.process_message(provider, commit.try_into_protocol_message()?)?;
        let ProcessedMessageContent::StagedCommitMessage(staged) = processed.into_content() else {
            bail!("not a commit");
        };
        Ok(self.group.merge_staged_commit(provider, *staged)?)
    }

    fn group_info(&self) -> Result<Vec<u8>> {
        let Device { provider, signer, .. } = self.device;
        Ok(self.group.export_group_info(provider.crypto(), signer, true)?.to_bytes()?)
    }

    fn key(&self) -> &[u8] {
        self.group.epoch_authenticator().as_slice()
    }
}

/// Commits are public messages, as Tidewater's are.
fn config() -> MlsGroupJoinConfig {
    MlsGroupJoinConfig::builder().wire_format_policy(PURE_PLAINTEXT_WIRE_FORMAT_POLICY).build()
}

fn parse(bytes: &[u8]) -> Result<MlsMessageIn> {
    Ok(MlsMessageIn::tls_deserialize_exact(bytes)?)
}
