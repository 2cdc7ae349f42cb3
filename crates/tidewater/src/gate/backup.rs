//! The gate's file in a backup of the identity.
//!
//! Phones know a team only by the names in it, and a camp's only box has no other to get those from.

use std::{fs, io::ErrorKind};

use anyhow::{Context, Result};
use tidewater_core::Identity;

use super::{FILE, Role, Saved};
use crate::{
    folder::{Folder, write_private},
    sealed,
};

/// The file, which is sealed under the identity, or nothing.
pub fn of(folder: &Folder) -> Result<Vec<u8>> {
    let path = folder.path().join(FILE);
    match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        read => read.with_context(|| format!("can't read {}", path.display())),
    }
}

/// Puts it in a folder that has none, unless it is damaged. Says whether that has opened the gate.
/// It then counts as a copy, so a desk enrols nobody until its user has vouched for the key.
pub fn put_back(folder: &Folder, identity: &Identity, file: &[u8]) -> Result<bool> {
    let path = folder.path().join(FILE);
    let saved = sealed::open(identity, FILE, file).filter(|_| !path.exists());
    let Some(saved) = saved.and_then(|it| serde_json::from_slice::<Saved>(&it).ok()) else {
        return Ok(false);
    };
    let _claim = folder.claim()?;
    let is_open = saved.role != Role::Closed;
    folder.remember_carrying(is_open || folder.is_carrying());
    write_private(&path, file).map(|()| is_open)
}
