//! The groups that a provisioned folder was made for, so that its user can be told which have yet to come.
//!
//! The list is sealed under the identity, as the store is: it tells whom its owner works with.

use std::{fs, io::ErrorKind, path::PathBuf};

use anyhow::{Context, Result};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305, XNonce, aead::Aead};
use serde::{Deserialize, Serialize};
use tidewater_core::{GroupId, Identity, Node, Now, api::Error};
use utoipa::ToSchema;

use crate::{
    folder::{Folder, write_private},
    random::random_bytes,
};

const NONCE_BYTES: usize = 24;

/// A group that a roster lists this node's user in.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct KitGroup {
    /// Its name on the roster.
    pub name: String,
    /// Its ID, if the kit's maker knew that.
    pub id: Option<GroupId>,
    /// The name of the person whose node holds the invitation. None if a member has to add the user.
    pub founder: Option<String>,
}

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

/// Those of the list that the node has not had. One that its user has left and deleted has come.
pub fn awaited(mut listed: Vec<KitGroup>, node: &Node, now: Now) -> Result<Vec<KitGroup>, Error> {
    let had = node.groups().into_iter().map(|id| Ok(node.group(now, id)?.name.to_lowercase()));
    let had = had.collect::<Result<Vec<_>, Error>>()?;
    listed.retain(|it| match it.id {
        Some(id) => node.awaits(id),
        None => !had.contains(&it.name.to_lowercase()),
    });
    Ok(listed)
}

fn path(folder: &Folder) -> PathBuf {
    folder.path().join("kit")
}

fn cipher(identity: &Identity) -> XChaCha20Poly1305 {
    XChaCha20Poly1305::new(&(*identity.derive_key("kit")).into())
}
