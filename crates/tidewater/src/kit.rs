//! The groups that a provisioned folder was made for, so that its user can be told which have yet to come.
//!
//! The list is sealed under the identity, as the store is: it tells whom its owner works with.

use anyhow::Result;
pub use tidewater_api::host::KitGroup;
use tidewater_core::Identity;

use crate::{folder::Folder, sealed};

const FILE: &str = "kit";

/// Writes the list into a new folder.
pub fn save(folder: &Folder, identity: &Identity, groups: &[KitGroup]) -> Result<()> {
    sealed::save(&folder.path().join(FILE), identity, FILE, &groups)
}

/// The list, which is empty for a folder that came from no kit.
pub fn load(folder: &Folder, identity: &Identity) -> Result<Vec<KitGroup>> {
    Ok(sealed::load(&folder.path().join(FILE), identity, FILE)?.unwrap_or_default())
}
