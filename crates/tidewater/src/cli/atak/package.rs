//! The feed's keys, and the data package that gives ATAK its address and a client's certificate.

use std::{
    fs,
    net::{IpAddr, SocketAddr},
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use data_encoding::BASE64;
use p12_keystore::{
    Certificate, EncryptionAlgorithm, KeyStore, KeyStoreEntry, MacAlgorithm, PrivateKey,
    PrivateKeyChain,
};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rustls::ServerConfig;
use serde::{Deserialize, Serialize};
use time::OffsetDateTime;

use crate::{
    folder::{Folder, Origin, write_knowing_origin, write_private},
    phones::certificate::Certificates,
};

/// TAK's usual one. The package has it in the clear, so it guards nothing.
const PASSWORD: &str = "atakatak";

#[derive(Serialize, Deserialize)]
struct Keys {
    ip: IpAddr,
    server: Certificates,
    client: Certificates,
    /// The file that they were written to. Release 0.2.0 did not say.
    #[serde(default)]
    origin: Option<Origin>,
}

/// What tells the folder's present keys from any others.
pub fn authority(folder: &Folder) -> Option<String> {
    let keys: Keys = serde_json::from_slice(&fs::read(folder.feed_keys()).ok()?).ok()?;
    Some(keys.server.authority)
}

/// Loads the keys, or makes them, and writes the package if one is wanted. Also gives their [`authority`].
pub fn prepare(
    folder: &Folder,
    address: SocketAddr,
    package: Option<&Path>,
    renew: bool,
) -> Result<(Arc<ServerConfig>, String)> {
    let (path, ip, now) = (folder.feed_keys(), address.ip(), OffsetDateTime::now_utc());
    let mut keys: Keys = if path.exists() && !renew {
        serde_json::from_slice(&fs::read(&path)?)
            .context("the feed's keys are damaged; use --renew")?
    } else {
        ensure!(package.is_some(), "ATAK needs a data package first; give --package FILE.zip");
        let mut both = Certificates::issue_for(&[ServerAuth, ClientAuth], ip, now)?;
        Keys { ip, server: both.remove(0), client: both.remove(0), origin: None }
    };
    ensure!(
        keys.ip == ip && keys.server.is_valid_at(now),
        "the feed's keys are for another address, or are out of date; use --renew, and import the new package"
    );
    ensure!(
        keys.origin.is_none_or(|it| Origin::of(&path).is_ok_and(|file| it == file)),
        "the feed's keys are from a copy, and may have been shut out since; use --renew, and import the new package"
    );
    if renew {
        folder.shut_out_earlier_releases()?;
    }
    if let Some(package) = package {
        write_private(package, &keys.package(address)?)?;
        write_knowing_origin(&path, |origin| {
            keys.origin = Some(origin);
            Ok(serde_json::to_vec(&keys)?)
        })?;
    }
    Ok((keys.server.private_server_config()?, keys.server.authority))
}

impl Keys {
    fn package(&self, address: SocketAddr) -> Result<Vec<u8>> {
        let certificate =
            |it: &str| anyhow::Ok(Certificate::from_der(&BASE64.decode(it.as_bytes())?)?);
        let key = PrivateKey::from_der(&BASE64.decode(self.client.leaf_key.as_bytes())?)?;
        let chain = [certificate(&self.client.leaf)?, certificate(&self.server.authority)?];
        let client =
            KeyStoreEntry::PrivateKeyChain(PrivateKeyChain::new(&b"client"[..], key, chain));
        let files = [
            ("cert/tidewater-client.p12", store(client)?),
            (
                "cert/tidewater-trust.p12",
                store(KeyStoreEntry::Certificate(certificate(&self.server.authority)?))?,
            ),
            (
                "tidewater.pref",
                include_str!("tidewater.pref")
                    .replace("{address}", &address.to_string())
                    .replace("{password}", PASSWORD)
                    .into(),
            ),
            ("MANIFEST/manifest.xml", include_bytes!("manifest.xml").into()),
        ];
        crate::zips::zip(files.map(|(name, bytes)| (name.to_owned(), bytes)))
    }
}

/// Older Android reads only the older ciphers.
fn store(entry: KeyStoreEntry) -> Result<Vec<u8>> {
    let mut store = KeyStore::new();
    store.add_entry("tidewater", entry);
    let writer = store
        .writer(PASSWORD)
        .encryption_algorithm(EncryptionAlgorithm::PbeWithShaAnd3KeyTripleDesCbc);
    Ok(writer.mac_algorithm(MacAlgorithm::HmacSha1).write()?)
}
