//! The groups that a provisioned folder was made for, so that its user can be told which have yet to come.
//!
//! The list is sealed under the identity, as the store is: it tells whom its owner works with.

use std::collections::BTreeSet;

use anyhow::Result;
use sha2::{Digest, Sha256};
pub use tidewater_api::host::KitGroup;
use tidewater_core::Identity;

use crate::{folder::Folder, roster::key, sealed};

const FILE: &str = "kit";
const TAKEN: &str = "kit-names";

/// Writes the list into a new folder.
pub fn save(folder: &Folder, identity: &Identity, groups: &[KitGroup]) -> Result<()> {
    sealed::save(&folder.path().join(FILE), identity, FILE, &groups)
}

/// The list, which is empty for a folder that came from no kit.
pub fn load(folder: &Folder, identity: &Identity) -> Result<Vec<KitGroup>> {
    Ok(sealed::load(&folder.path().join(FILE), identity, FILE)?.unwrap_or_default())
}

/// Hashes of the names of all the groups that kits have seen to, so that a desk founds none of them again.
pub struct Taken(BTreeSet<String>);

impl Taken {
    /// Those of these names.
    pub fn of<'a>(names: impl Iterator<Item = &'a str>) -> Taken {
        Taken(names.map(hash).collect())
    }

    /// Whether a name is among them.
    pub fn has(&self, name: &str) -> bool {
        self.0.contains(&hash(name))
    }

    /// Writes them into a new folder.
    pub fn save(&self, folder: &Folder, identity: &Identity) -> Result<()> {
        sealed::save(&folder.path().join(TAKEN), identity, TAKEN, &self.0)
    }

    /// None for a folder that came from no kit.
    pub fn load(folder: &Folder, identity: &Identity) -> Result<Option<Taken>> {
        let hashes = sealed::load(&folder.path().join(TAKEN), identity, TAKEN)?;
        Ok(folder.path().join(FILE).exists().then(|| Taken(hashes.unwrap_or_default())))
    }
}

fn hash(name: &str) -> String {
    data_encoding::HEXLOWER.encode(&Sha256::digest(key(name))[..8])
}
