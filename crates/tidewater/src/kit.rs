//! The groups that a provisioned folder was made for, so that its user can be told which have yet to come.
//!
//! The list is sealed under the identity, as the store is: it tells whom its owner works with.

use std::{fs, io::ErrorKind, path::PathBuf};

use anyhow::{Context, Result};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305, XNonce, aead::Aead};
pub use tidewater_api::host::KitGroup;
use tidewater_core::Identity;

use crate::{
    folder::{Folder, write_private},
    random::random_bytes,
};

const NONCE_BYTES: usize = 24;

/// Writes the list into a new folder.
pub fn save(folder: &Folder, identity: &Identity, groups: &[KitGroup]) -> Result<()> {
    let nonce = random_bytes::<NONCE_BYTES>();
    let sealed = cipher(identity).encrypt(&XNonce::from(*nonce), &serde_json::to_vec(groups)?[..]);
    write_private(&path(folder), &[&nonce[..], &sealed.ok().context("too many groups")?].concat())
}

/// The list, which is empty for a folder that came from no kit.
pub fn load(folder: &Folder, identity: &Identity) -> Result<Vec<KitGroup>> {
    let path = path(folder);
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        read => read.with_context(|| format!("can't read {}", path.display()))?,
    };
    let open = || {
        let (nonce, sealed) = bytes.split_first_chunk::<NONCE_BYTES>()?;
        serde_json::from_slice(&cipher(identity).decrypt(&XNonce::from(*nonce), sealed).ok()?).ok()
    };
    open()
        .with_context(|| format!("{} is damaged, or another identity's; delete it", path.display()))
}

fn path(folder: &Folder) -> PathBuf {
    folder.path().join("kit")
}

fn cipher(identity: &Identity) -> XChaCha20Poly1305 {
    XChaCha20Poly1305::new(&(*identity.derive_key("kit")).into())
}
