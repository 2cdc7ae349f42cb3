//! Founding groups, and telling one that a roster asks for from another of its name.

use rand::RngExt;

use super::{Node, checked};
use crate::{
    api::{Error, Founding},
    codec,
    group::Group,
    ids::GroupId,
    ledger::update::Action,
    time::Now,
};

type Nonce = [u8; 16];

impl Node {
    /// Founds a group of one.
    pub fn create_group(&mut self, now: Now, name: &str) -> Result<GroupId, Error> {
        self.found(now, name, |nonce| nonce)
    }

    /// The same for a roster's group whose ID its list could not know. Every member can tell it by its founding.
    pub fn create_group_for_roster(&mut self, now: Now, name: &str) -> Result<GroupId, Error> {
        self.found(now, name, for_roster)
    }

    /// How each of its groups began.
    pub fn foundings(&self) -> Vec<Founding> {
        let describe = |group| {
            let update = self.groups.get(group).ok()?.founding()?;
            let Action::Found { name, nonce, .. } = &update.action else { return None };
            let is_for_roster = for_roster(*nonce) == *nonce;
            Some(Founding { group, founder: update.author, name: name.clone(), is_for_roster })
        };
        self.groups().into_iter().filter_map(describe).collect()
    }

    fn found(&mut self, now: Now, name: &str, mark: fn(Nonce) -> Nonce) -> Result<GroupId, Error> {
        self.cx.set_time(now);
        let (name, nonce) = (checked(name)?, mark(self.cx.rng.random()));
        let group = Group::found(&mut self.cx, name, nonce);
        let id = group.id();
        self.groups.insert(&mut self.cx, group);
        self.command(now, id, |_, _| Ok(id))
    }
}

/// The mark of a roster's group: the second half of its nonce is the hash of the first.
fn for_roster(mut nonce: Nonce) -> Nonce {
    let (drawn, mark) = nonce.split_first_chunk_mut::<8>().expect("it has 16 bytes");
    mark.copy_from_slice(&codec::hash::<8, _>("roster group", drawn));
    nonce
}
