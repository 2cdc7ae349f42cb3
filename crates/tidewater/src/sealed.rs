//! Small files in the data folder that are sealed under the identity, as the store is.

use std::{fs, io::ErrorKind, path::Path};

use anyhow::{Context, Result};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305, XNonce, aead::Aead};
use serde::{Serialize, de::DeserializeOwned};
use tidewater_core::Identity;
use zeroize::Zeroizing;

use crate::{
    folder::{Origin, write_knowing_origin},
    random::random_bytes,
};

const NONCE_BYTES: usize = 24;

/// Writes one, under a key for this `purpose` alone.
pub fn save(path: &Path, identity: &Identity, purpose: &str, value: &impl Serialize) -> Result<()> {
    save_knowing_origin(path, identity, purpose, |_| value)
}

/// The same for one that says which file it is in.
pub fn save_knowing_origin<T: Serialize>(
    path: &Path,
    identity: &Identity,
    purpose: &str,
    value: impl FnOnce(Origin) -> T,
) -> Result<()> {
    write_knowing_origin(path, |origin| {
        Ok(seal(identity, purpose, &Zeroizing::new(serde_json::to_vec(&value(origin))?)))
    })
}

/// Reads one, if it is there.
pub fn load<T: DeserializeOwned>(
    path: &Path,
    identity: &Identity,
    purpose: &str,
) -> Result<Option<T>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => read.with_context(|| format!("can't read {}", path.display()))?,
    };
    open(identity, purpose, &bytes)
        .and_then(|plain| serde_json::from_slice(&plain).ok())
        .with_context(|| format!("{} is damaged, or another identity's; delete it", path.display()))
}

/// Seals a secret that is only a part of its file.
pub fn seal(identity: &Identity, purpose: &str, plain: &[u8]) -> Vec<u8> {
    let nonce = random_bytes::<NONCE_BYTES>();
    let sealed = cipher(identity, purpose).encrypt(&XNonce::from(*nonce), plain);
    [&nonce[..], &sealed.expect("it is far below the cipher's limit")].concat()
}

/// The reverse.
pub fn open(identity: &Identity, purpose: &str, bytes: &[u8]) -> Option<Vec<u8>> {
    let (nonce, sealed) = bytes.split_first_chunk::<NONCE_BYTES>()?;
    cipher(identity, purpose).decrypt(&XNonce::from(*nonce), sealed).ok()
}

fn cipher(identity: &Identity, purpose: &str) -> XChaCha20Poly1305 {
    XChaCha20Poly1305::new(&(*identity.derive_key(purpose)).into())
}
