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

const FOR_ROSTER: &str = "roster group";
const BY_HAND: &str = "group by hand";

impl Node {
    /// Founds a group of one.
    pub fn create_group(&mut self, now: Now, name: &str) -> Result<GroupId, Error> {
        self.found(now, name, |nonce| nonce)
    }

    /// The same for a roster's group whose ID its list could not know. Every member can tell it by its founding.
    pub fn create_group_for_roster(&mut self, now: Now, name: &str) -> Result<GroupId, Error> {
        self.found(now, name, |nonce| marked(nonce, FOR_ROSTER))
    }

    /// The same for one that its user has asked for. No list takes it for a roster's group of an earlier release.
    pub fn create_group_by_hand(&mut self, now: Now, name: &str) -> Result<GroupId, Error> {
        self.found(now, name, |nonce| marked(nonce, BY_HAND))
    }

    /// How each of its groups began.
    pub fn foundings(&self) -> Vec<Founding> {
        let describe = |group| {
            let update = self.groups.get(group).ok()?.founding()?;
            let Action::Found { name, nonce, .. } = &update.action else { return None };
            let [is_for_roster, is_by_hand] =
                [FOR_ROSTER, BY_HAND].map(|it| marked(*nonce, it) == *nonce);
            Some(Founding {
                group,
                founder: update.author,
                name: name.clone(),
                is_for_roster,
                is_by_hand,
            })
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

/// The second half of a marked nonce is a hash of the first.
fn marked(mut nonce: Nonce, kind: &'static str) -> Nonce {
    let (drawn, mark) = nonce.split_first_chunk_mut::<8>().expect("it has 16 bytes");
    mark.copy_from_slice(&codec::hash::<8, _>(kind, drawn));
    nonce
}
