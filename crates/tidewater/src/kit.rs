//! The groups that a provisioned folder was made for, so that its user can be told which have yet to come.
//!
//! The list is sealed under the identity, as the store is: it tells whom its owner works with.

use anyhow::Result;
use serde::{Deserialize, Serialize};
pub use tidewater_api::host::KitGroup;
use tidewater_core::{GroupId, Identity};
use utoipa::ToSchema;

use crate::{folder::Folder, roster::untidy::Choices, sealed};

const FILE: &str = "kit";
const IDS: &str = "kit-ids";
const CHOICES: &str = "kit-choices";

/// Writes the list into a new folder.
pub fn save(folder: &Folder, identity: &Identity, groups: &[KitGroup]) -> Result<()> {
    sealed::save(&folder.path().join(FILE), identity, FILE, &groups)
}

/// The list, which is empty for a folder that came from no kit.
pub fn load(folder: &Folder, identity: &Identity) -> Result<Vec<KitGroup>> {
    Ok(sealed::load(&folder.path().join(FILE), identity, FILE)?.unwrap_or_default())
}

/// A roster's group, by its ID.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RosterGroup {
    /// As the roster has it.
    pub name: String,
    /// The group.
    pub id: GroupId,
}

/// Writes the IDs of the groups of a roster's phones into a new folder. Only that roster opens them again.
pub(crate) fn save_ids(
    folder: &Folder,
    identity: &Identity,
    fingerprint: &str,
    ids: &[RosterGroup],
) -> Result<()> {
    sealed::save(&folder.path().join(IDS), identity, &format!("{IDS} {fingerprint}"), &ids)
}

/// Those IDs, if the folder was made from the roster that has this fingerprint.
pub(crate) fn load_ids(
    folder: &Folder,
    identity: &Identity,
    fingerprint: &str,
) -> Option<Vec<RosterGroup>> {
    sealed::load(&folder.path().join(IDS), identity, &format!("{IDS} {fingerprint}")).ok()?
}

/// Writes into a new box's folder how the set-up page has read its spreadsheet.
pub(crate) fn save_choices(folder: &Folder, identity: &Identity, choices: &Choices) -> Result<()> {
    sealed::save(&folder.path().join(CHOICES), identity, CHOICES, choices)
}

/// Those, if the folder was made by that page after release 0.4.0.
pub(crate) fn load_choices(folder: &Folder, identity: &Identity) -> Result<Option<Choices>> {
    sealed::load(&folder.path().join(CHOICES), identity, CHOICES)
}
