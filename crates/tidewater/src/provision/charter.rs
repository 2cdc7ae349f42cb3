//! What a new organisation's folder holds.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use tidewater_core::Identity;
use zeroize::Zeroizing;

use crate::{
    folder::write_private,
    identity::Secret,
    sealed,
    zips::{unzip, zip},
};

pub const KEY: &str = "key";
pub const NAME: &str = "name";
/// The key of the team's desks, where a box has made the organisation.
pub const DESK_KEY: &str = "desk-key";
/// All else that such a folder has, sealed under the key until that is first used.
const SEALED: &str = "sealed";

/// Its files besides the [register](super::register), each with its name.
pub fn files(name: &str, key: &Secret, passphrase: &str) -> [(&'static str, Zeroizing<String>); 2] {
    [(KEY, key.encode(Some(passphrase))), (NAME, name.to_owned().into())]
}

/// One file that has these, and shows nothing without the key.
pub fn seal_lists(
    key: &Identity,
    lists: Vec<(String, Vec<u8>)>,
) -> Result<(&'static str, Vec<u8>)> {
    Ok((SEALED, sealed::seal(key, SEALED, &zip(lists)?)))
}

/// Whether a folder has that.
pub fn has_sealed_lists(folder: &Path) -> bool {
    folder.join(SEALED).exists()
}

/// Puts them in its place, and says whether there was one. What the folder has already is newer, and stays.
pub fn unseal_lists(folder: &Path, key: &Identity) -> Result<bool> {
    let path = folder.join(SEALED);
    if !has_sealed_lists(folder) {
        return Ok(false);
    }
    let lists = sealed::open(key, SEALED, &fs::read(&path)?)
        .with_context(|| format!("{} is damaged; unzip the key's file again", path.display()))?;
    for (name, bytes) in unzip(&lists)? {
        if !folder.join(&name).exists() {
            write_private(&folder.join(name), &bytes)?;
        }
    }
    Ok(fs::remove_file(path).map(|()| true)?)
}
