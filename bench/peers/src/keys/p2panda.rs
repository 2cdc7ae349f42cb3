//! p2panda-encryption's DCGKA, in its cheaper "data" scheme, which needs no acks.
//!
//! An update is one small message to each member. They are taken to go straight to their
//! recipients, which is p2panda's best case: broadcast, every member would get all of them.

use anyhow::{Context, Result, ensure};
use p2panda_encryption::{
    Rng,
    data_scheme::{
        GroupSecret, SecretBundle,
        dcgka::{Dcgka, GroupSecretOutput, ProcessInput},
    },
    key_bundle::Lifetime,
    key_manager::KeyManager,
    key_registry::KeyRegistry,
    test_utils::{
        MessageId,
        crypto::SecretKey,
        data_scheme::{dcgka::TestDcgkaState, dgm::TestDgm},
    },
    traits::{GroupMembership, PreKeyManager},
};
use rayon::prelude::*;

use super::{Cast, Storm, timed};
use crate::world::World;

/// An updater's first refresh, which opens its pairwise channels, and its second.
pub fn run(world: &World, cast: &Cast) -> Result<[Storm; 2]> {
    let rng = Rng::default();
    let (mut registry, mut managers) = (KeyRegistry::init(), Vec::new());
    for member in 0..cast.members {
        let identity = SecretKey::from_bytes(rng.random_array()?);
        let manager = KeyManager::init_and_generate_prekey(&identity, Lifetime::default(), &rng)?;
        let bundle = KeyManager::prekey_bundle(&manager)?;
        registry = KeyRegistry::add_longterm_bundle(registry, member, bundle)?;
        managers.push(manager);
    }
    let everyone: Vec<usize> = (0..cast.members).collect();
    let state = |&member: &usize| {
        let roster = TestDgm::<usize, MessageId>::create(member, &everyone)?;
        anyhow::Ok(Dcgka::init(member, managers[member].clone(), registry.clone(), roster))
    };
    let mut updaters = cast.updaters.iter().map(state).collect::<Result<Vec<_>>>()?;
    let mut bystander = state(&cast.bystanders[0])?;
    let mut storm = |seq| storm(world, &mut updaters, &mut bystander, seq);
    Ok([storm(0)?, storm(1)?])
}

fn storm(
    world: &World,
    updaters: &mut [TestDcgkaState],
    bystander: &mut TestDcgkaState,
    seq: usize,
) -> Result<Storm> {
    let refresh = |updater: &mut TestDcgkaState| Update::make(updater, bystander.my_id);
    let updates: Vec<Update> = updaters.par_iter_mut().map(refresh).collect::<Result<_>>()?;
    let before = bystander.clone();
    let follow = || updates.iter().try_fold(before, |state, update| update.apply(state, seq));
    let (after, member_cpu) = timed(follow)?;
    *bystander = after;
    let busiest_bytes = updates.iter().map(|update| update.all_bytes).max();
    Ok(Storm {
        method: "p2panda-encryption",
        member_bytes: updates.iter().map(|update| update.to_bystander.len()).sum(),
        busiest_bytes,
        time: world.floor(busiest_bytes.unwrap_or(0), 1),
        member_cpu,
    })
}

struct Update {
    sender: usize,
    secret: GroupSecret,
    to_bystander: Vec<u8>,
    all_bytes: usize,
}

impl Update {
    fn make(updater: &mut TestDcgkaState, bystander: usize) -> Result<Update> {
        let rng = Rng::default();
        let secret = SecretBundle::generate(&SecretBundle::init(), &rng)?;
        let (state, output) = Dcgka::update(updater.clone(), &secret, &rng)?;
        *updater = state;
        let (mut all_bytes, mut to_bystander) = (0, None);
        for direct in &output.direct_messages {
            let bytes = postcard::to_stdvec(&(&output.control_message, direct))?;
            all_bytes += bytes.len();
            to_bystander = to_bystander.or((direct.recipient == bystander).then_some(bytes));
        }
        let to_bystander = to_bystander.context("the update left a member out")?;
        Ok(Update { sender: updater.my_id, secret, to_bystander, all_bytes })
    }

    fn apply(&self, state: TestDcgkaState, seq: usize) -> Result<TestDcgkaState> {
        let (sender, (control_message, direct)) =
            (self.sender, postcard::from_bytes(&self.to_bystander)?);
        let seq = MessageId { sender, seq };
        let input = ProcessInput { seq, sender, control_message, direct_message: Some(direct) };
        let (state, output) = Dcgka::process(state, input)?;
        ensure!(output == GroupSecretOutput::Secret(self.secret.clone()), "another secret came");
        Ok(state)
    }
}
