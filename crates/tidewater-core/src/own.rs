//! This node's own profile and card.

use std::net::SocketAddr;

use crate::{
    identity::{Card, Identity, Profile, Signed},
    ids::PersonId,
    records::{Key, Records, Table},
};

/// Who this node says that it is.
pub struct Own {
    profile: Signed<Profile>,
}

impl Own {
    /// Loads it, or makes it with this `card` tag on an empty disk. A new address makes a new profile.
    pub fn load(
        identity: &Identity,
        records: &mut Records,
        card: [u8; 2],
        address: SocketAddr,
        unix_s: u64,
    ) -> Own {
        let profile = records.get(&Key::own(Table::Own)).unwrap_or_else(|| {
            let (person, name) = (identity.id(), placeholder(identity.id()));
            let made = Signed::new(
                identity,
                Profile { person, name, address, version: unix_s, card, certificate: None },
            );
            records.put(&Key::own(Table::Own), &made);
            made
        });
        let mut own = Own { profile };
        own.relocate(identity, records, address, unix_s);
        own
    }

    /// The profile.
    pub fn profile(&self) -> &Signed<Profile> {
        &self.profile
    }

    /// The name, once one has been chosen.
    pub fn name(&self) -> Option<&str> {
        Some(&*self.profile.name).filter(|name| *name != placeholder(self.profile.person))
    }

    /// The card.
    pub fn card(&self) -> Card {
        Card { profile: self.profile.clone() }
    }

    /// Takes a new name.
    pub fn rename(&mut self, identity: &Identity, records: &mut Records, name: &str, unix_s: u64) {
        let profile = Profile { name: name.to_owned(), version: unix_s, ..(*self.profile).clone() };
        self.revise(identity, records, profile);
    }

    /// Takes an address, which makes a new profile if it is a new one.
    pub fn relocate(
        &mut self,
        identity: &Identity,
        records: &mut Records,
        address: SocketAddr,
        unix_s: u64,
    ) {
        if self.profile.address != address {
            let profile = Profile { address, version: unix_s, ..(*self.profile).clone() };
            self.revise(identity, records, profile);
        }
    }

    /// Compares the profile with the one that a group has, and says whether the group's is out of
    /// date. After a wipe, this is where the name comes back from.
    pub fn supersedes(
        &mut self,
        identity: &Identity,
        records: &mut Records,
        known: &Profile,
    ) -> bool {
        let name = self.name().unwrap_or(&known.name).to_owned();
        let differs = name != known.name || self.profile.address != known.address;
        if name != self.profile.name || differs && known.version >= self.profile.version {
            let version = known.version.saturating_add(1);
            self.revise(identity, records, Profile { name, version, ..(*self.profile).clone() });
        }
        differs && self.profile.version > known.version
    }

    fn revise(&mut self, identity: &Identity, records: &mut Records, profile: Profile) {
        let version = profile.version.max(self.profile.version.saturating_add(1));
        self.profile = Signed::new(identity, Profile { version, ..profile });
        records.put(&Key::own(Table::Own), &self.profile);
    }
}

fn placeholder(person: PersonId) -> String {
    format!("{person:?}")
}
