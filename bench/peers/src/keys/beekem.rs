//! BeeKEM, whose tree merges concurrent updates. A merged tree has no key until one more update.

use std::sync::Arc;

use anyhow::{Result, ensure};
use beekem::{
    cgka::Cgka,
    id::TreeId,
    keys::ShareKeyMap,
    operation::CgkaOperation,
    pcs_key::PcsKey,
    test_utils::{self, Member, NO_CITATIONS},
};
use future_form::Local;
use keyhive_codec::traits::{Decode, Encode};
use keyhive_crypto::{share_key::ShareSecretKey, verified::Signed};
use pollster::block_on;
use rand_08::{SeedableRng, rngs::StdRng};

use super::{Cast, Storm, timed};
use crate::world::World;

/// The storm in a young and in a used group.
pub fn run(world: &World, cast: &Cast) -> Result<[Storm; 2]> {
    let mut group = Group::found(world)?;
    let young = group.clone().storm(world, cast)?;
    for committer in cast.committers() {
        group.state = group.refresh(committer)?.state;
    }
    Ok([young, group.storm(world, cast)?])
}

/// One state stands for everyone's, and is handed to whoever acts next.
#[derive(Clone)]
struct Group {
    members: Arc<[Member]>,
    secrets: Vec<ShareKeyMap>,
    state: Cgka,
    rng: StdRng,
}

struct Refreshed {
    state: Cgka,
    operation: Vec<u8>,
    key: PcsKey,
}

impl Group {
    fn found(world: &World) -> Result<Group> {
        let mut rng = StdRng::seed_from_u64(world.seed);
        let members: Arc<[_]> = (0..world.members).map(|_| test_utils::member(&mut rng)).collect();
        let mut secrets = vec![ShareKeyMap::new(); members.len()];
        let founder = &members[0];
        members.iter().zip(&mut secrets).for_each(|(member, map)| map.insert(member.pk, member.sk));
        let mut state = Cgka::new(TreeId::from(&founder.signer.0), founder.id, secrets[0].clone());
        for member in members.iter() {
            let (id, pk) = (member.id, member.pk);
            block_on(state.add::<Local, _>(id, pk, None, NO_CITATIONS, &founder.signer))?;
        }
        let mut group = Group { members, secrets, state, rng };
        group.state = group.refresh(0)?.state;
        Ok(group)
    }

    fn as_member(&self, member: usize) -> Result<Cgka> {
        Ok(self.state.with_new_owner(self.members[member].id, self.secrets[member].clone())?)
    }

    fn refresh(&mut self, member: usize) -> Result<Refreshed> {
        let mut state = self.as_member(member)?;
        let (secret, signer) =
            (ShareSecretKey::generate(&mut self.rng), &self.members[member].signer);
        let update = state.update::<Local, _, _>(secret.share_key(), secret, signer, &mut self.rng);
        let (key, operation, _) = block_on(update)?;
        self.secrets[member] = state.owner_sks.clone();
        Ok(Refreshed { state, operation: operation.signed().encode().into_bytes(), key })
    }

    fn storm(mut self, world: &World, cast: &Cast) -> Result<Storm> {
        let mut bystander = self.as_member(cast.bystanders[0])?;
        let refresh = |&updater| self.refresh(updater).map(|refreshed| refreshed.operation);
        let mut operations: Vec<_> = cast.updaters.iter().map(refresh).collect::<Result<_>>()?;
        merge(&mut self.state, &operations)?;
        let settled = self.refresh(cast.regulars[0])?;
        operations.push(settled.operation);

        let (key, member_cpu) = timed(|| {
            merge(&mut bystander, &operations)?;
            Ok(bystander.decrypt_current_group_secret()?)
        })?;
        ensure!(key == settled.key, "the merge gave another key");
        let member_bytes = operations.iter().map(Vec::len).sum();
        let time = world.floor(member_bytes, 2);
        Ok(Storm { method: "beekem", member_bytes, busiest_bytes: None, time, member_cpu })
    }
}

fn merge(state: &mut Cgka, operations: &[Vec<u8>]) -> Result<()> {
    for operation in operations {
        let operation = Signed::<CgkaOperation>::decode(operation)?.verify()?;
        state.merge_concurrent_operation(Arc::new(operation))?;
    }
    Ok(state.replay_if_pending()?)
}
