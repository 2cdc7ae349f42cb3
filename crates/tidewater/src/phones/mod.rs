//! The pocket node: it serves the app to its owner's phones, over TLS and with no internet.
//!
//! A phone first trusts the node's `certificate`, and then trades a code that it has scanned for a
//! token of its own (`pairings`). The `server` listens only in a run in which a phone is paired or expected.
//! See `journal/phone.md`.

pub(crate) mod certificate;
pub(crate) mod pairings;
pub(crate) mod server;

use std::{
    fs, io,
    net::{SocketAddr, TcpListener},
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard},
};

use anyhow::Context;
use axum::Router;
use certificate::Certificates;
use data_encoding::BASE64;
use pairings::Pairings;
pub use pairings::{CODE_LIFETIME, Phone};
use serde::{Deserialize, Serialize};
pub use server::OverTheAir;
use server::Site;
use tidewater_core::Identity;
use time::OffsetDateTime;
use tokio::sync::watch;

use crate::{
    addresses,
    driver::unsleeping_now,
    folder::{Folder, Origin, write_knowing_origin},
    sealed,
};

/// A small computer has no clock battery. One that says an earlier year has not been set.
pub(crate) const EARLIEST_YEAR: i32 = 2026;

const PURPOSE: &str = "phones";

/// Why something was not done.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    /// The address is not this machine's, or its port is taken.
    #[error("can't serve phones at {0} ({1}); give this machine's address on the phone's Wi-Fi")]
    Address(SocketAddr, io::Error),
    /// A new certificate would lock out the phones that trust the old one.
    #[error(
        "another address, or a certificate that is not valid by this machine's clock, means pairing anew; check the clock, and then unpair every phone"
    )]
    PhonesPaired,
    /// A certificate made now would have expired by the phone's clock.
    #[error("this machine's clock has not been set; set it with `date -s`, and try again")]
    Clock,
    /// A code was asked for before [`Phones::listen`].
    #[error("the node does not listen for phones; use `tidewater pair`")]
    NotListening,
    /// The code is wrong, used or too old.
    #[error("this code has been used, or is too old; run `tidewater pair` again")]
    Code,
    /// No such phone is paired.
    #[error("no such phone is paired; `tidewater phones` lists them")]
    UnknownPhone,
    /// The change could not be saved, and so was not made.
    #[error("{0:#}")]
    Failed(#[from] anyhow::Error),
}

/// Where phones find the node, and what they must trust.
#[derive(Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Listener {
    /// An IP address and a TCP port.
    #[schema(value_type = String)]
    pub address: SocketAddr,
    /// The authority's certificate, as DER in base 64.
    pub certificate: String,
    /// When it expires.
    pub expires_unix_s: i64,
}

/// What `phones.json` holds.
#[derive(Clone, Serialize, Deserialize)]
struct Saved {
    address: SocketAddr,
    certificates: Certificates,
    /// Whether their key is sealed under the identity. It is in the file, unless an earlier release wrote that.
    #[serde(default)]
    is_sealed: bool,
    pairings: Pairings,
    /// The file that this was written to. In any other, a phone may have been unpaired since.
    origin: Option<Origin>,
}

/// A node's phones. Every change is on the disk before it counts.
pub struct Phones {
    path: PathBuf,
    /// Whether the file's key was not sealed when it was read.
    was_plain: bool,
    identity: Identity,
    folder: Option<Folder>,
    saved: Mutex<Option<Saved>>,
    site: watch::Sender<Option<Site>>,
}

impl Phones {
    /// Reads the file at `path`. A damaged one admits no phone, and does not stop the node. Nor does a copy.
    pub fn load(path: PathBuf, identity: &Identity) -> Phones {
        let phones = Phones::read(path, identity);
        phones.seal_key();
        phones
    }

    fn read(path: PathBuf, identity: &Identity) -> Phones {
        let mut phones = Phones {
            path,
            was_plain: false,
            identity: identity.clone(),
            folder: None,
            saved: Mutex::default(),
            site: watch::Sender::default(),
        };
        let restore = || {
            let saved: Saved = serde_json::from_slice(&fs::read(&phones.path)?)?;
            let was_sealed = saved.is_sealed;
            let saved = saved.opened(identity).context("it is another identity's")?;
            phones.serve_if(!saved.pairings.phones.is_empty(), &saved)?;
            let is_copy = saved.origin != Some(Origin::of(&phones.path)?);
            anyhow::Ok((is_copy, was_sealed, saved))
        };
        match phones.path.exists().then(restore).transpose() {
            Ok(None) => {}
            Ok(Some((is_copy, was_sealed, saved))) => {
                phones.was_plain = !was_sealed;
                *phones.saved() = Some(saved);
                is_copy.then(|| phones.unpair_all());
            }
            Err(_) => tracing::warn!("phones.json can't be read, so phones must be paired anew"),
        }
        phones
    }

    /// Those of a folder that has been claimed. No change is made while its disk is away.
    pub fn of(folder: &Folder, identity: &Identity) -> Phones {
        Phones { folder: Some(folder.clone()), ..Phones::read(folder.phones(), identity) }
    }

    /// Seals the key that an earlier release left plain. A node does so once its store is open, since that release can't read it then.
    pub fn seal_key(&self) {
        if let Some(saved) = self.saved().as_ref().filter(|_| self.was_plain) {
            self.write(saved).ok();
        }
    }

    /// For a disk that may have forgotten an unpairing. The certificate is kept.
    pub fn unpair_all(&self) {
        let mut saved = self.saved();
        let Some(saved) = saved.as_mut().filter(|it| !it.pairings.phones.is_empty()) else {
            return;
        };
        tracing::warn!("this data may be old, so every phone is unpaired: see `tidewater pair`");
        saved.pairings = Pairings::default();
        self.site.send_replace(None);
        if self.write(saved).is_err() {
            fs::remove_file(&self.path).ok();
        }
    }

    /// The same for a claimed folder whose node is not running. It needs no identity, since the key stays as it is.
    pub fn unpair_all_in(folder: &Folder) -> anyhow::Result<()> {
        let path = folder.phones();
        let bytes = path.exists().then(|| fs::read(&path)).transpose()?.unwrap_or_default();
        let Ok(saved) = serde_json::from_slice::<Saved>(&bytes) else { return Ok(()) };
        Saved { pairings: Pairings::default(), ..saved }.write(&path)
    }

    /// Where phones are served, while any is paired or expected.
    pub fn served_at(&self) -> Option<std::net::IpAddr> {
        self.site.borrow().as_ref().map(|site| site.address.ip())
    }

    /// The server, which answers phones with `router` until it is dropped.
    pub fn server(&self, router: Router) -> impl Future<Output = ()> + use<> {
        server::run(self.site.subscribe(), move || router.clone())
    }

    /// Where phones were last served, and those that are paired.
    pub fn list(&self) -> (Option<Listener>, Vec<Phone>) {
        let saved = self.saved();
        let phones = saved.iter().flat_map(|it| it.pairings.phones.clone()).collect();
        (saved.as_ref().map(Saved::listener), phones)
    }

    /// Whether this is the token of a paired phone.
    pub fn admits(&self, token: &str) -> bool {
        self.saved().as_ref().is_some_and(|saved| saved.pairings.admits(token))
    }

    /// Listens at `address`, with the certificate that phones already trust if that will do.
    pub fn listen(&self, address: SocketAddr, now: OffsetDateTime) -> Result<Listener, Refusal> {
        let mut saved = self.saved();
        // A clock that has not been set says nothing against a certificate.
        let will_do = |it: &&Saved| {
            it.address == address
                && (now.year() < EARLIEST_YEAR || it.certificates.is_valid_at(now))
        };
        let serving = self.site.borrow().as_ref().map(|site| site.address);
        let kept = saved.as_ref().filter(will_do);
        if let Some(kept) = kept.filter(|_| serving.is_some()) {
            return Ok(kept.listener());
        }
        if saved.as_ref().is_some_and(|it| !it.pairings.phones.is_empty()) {
            return Err(Refusal::PhonesPaired);
        }
        let address = if serving == Some(address) { address } else { try_out(address)? };
        let next = match kept {
            Some(kept) => kept.clone(),
            None if now.year() < EARLIEST_YEAR => return Err(Refusal::Clock),
            None => {
                let certificates = Certificates::issue(address.ip(), now)?;
                Saved {
                    address,
                    certificates,
                    is_sealed: false,
                    pairings: Pairings::default(),
                    origin: None,
                }
            }
        };
        self.write(&next)?;
        self.serve_if(true, &next)?;
        Ok(saved.insert(next).listener())
    }

    /// The link that pairs one phone. A browser sends no fragment, so the code is in no request
    /// until the page, by then known to be the node's, puts it there.
    pub fn offer(&self, name: String) -> Result<String, Refusal> {
        let mut saved = self.saved();
        let is_listening = self.site.borrow().is_some();
        let saved = saved.as_mut().filter(|_| is_listening).ok_or(Refusal::NotListening)?;
        let code = saved.pairings.offer(name, unsleeping_now());
        Ok(format!("https://{}/#pair={code}", saved.address))
    }

    /// Trades a code for a token.
    pub fn redeem(&self, code: &str) -> Result<String, Refusal> {
        let redeemed = self.change(|pairings| pairings.redeem(code, unsleeping_now()))?;
        redeemed.map(|(token, _)| token).ok_or(Refusal::Code)
    }

    /// Voids a phone's token, and ends its connections. The server stays for this run even if that was
    /// the last phone, since a page clears its screen only when it is refused.
    pub fn unpair(&self, id: &str) -> Result<Phone, Refusal> {
        let (phone, saved) = self.change(|it| it.unpair(id))?.ok_or(Refusal::UnknownPhone)?;
        self.serve_if(true, &saved)?;
        Ok(phone)
    }

    fn change<T>(
        &self,
        change: impl FnOnce(&mut Pairings) -> Option<T>,
    ) -> anyhow::Result<Option<(T, Saved)>> {
        let mut saved = self.saved();
        let Some(mut next) = saved.clone() else { return Ok(None) };
        let Some(outcome) = change(&mut next.pairings) else { return Ok(None) };
        self.write(&next)?;
        Ok(Some((outcome, saved.insert(next).clone())))
    }

    fn serve_if(&self, is_wanted: bool, saved: &Saved) -> anyhow::Result<()> {
        let site = Site::new(saved.address, Some(saved.certificates.server_config()?));
        self.site.send_replace(is_wanted.then_some(site));
        Ok(())
    }

    fn write(&self, saved: &Saved) -> anyhow::Result<()> {
        let disk = self.folder.as_ref().map_or(Ok(()), Folder::require_disk);
        disk.with_context(|| format!("can't write {}", self.path.display()))?;
        saved.clone().sealed(&self.identity).write(&self.path)
    }

    fn saved(&self) -> MutexGuard<'_, Option<Saved>> {
        self.saved.lock().expect("nothing panics while it holds the lock")
    }
}

impl Saved {
    fn write(self, path: &Path) -> anyhow::Result<()> {
        write_knowing_origin(path, |origin| {
            Ok(serde_json::to_vec(&Saved { origin: Some(origin), ..self })?)
        })
    }

    fn sealed(mut self, identity: &Identity) -> Saved {
        debug_assert!(!self.is_sealed, "in memory it is open");
        let key = &mut self.certificates.leaf_key;
        *key = BASE64.encode(&sealed::seal(identity, PURPOSE, key.as_bytes()));
        Saved { is_sealed: true, ..self }
    }

    fn opened(mut self, identity: &Identity) -> Option<Saved> {
        if std::mem::take(&mut self.is_sealed) {
            let key = &mut self.certificates.leaf_key;
            let plain = sealed::open(identity, PURPOSE, &BASE64.decode(key.as_bytes()).ok()?)?;
            *key = String::from_utf8(plain).ok()?;
        }
        Some(self)
    }

    fn listener(&self) -> Listener {
        let Certificates { authority, expires_unix_s, .. } = self.certificates.clone();
        Listener { address: self.address, certificate: authority, expires_unix_s }
    }
}

/// Finds out whether the server could bind `address`, and which port it gets if that is 0.
fn try_out(address: SocketAddr) -> Result<SocketAddr, Refusal> {
    let bound = TcpListener::bind(address).and_then(|listener| listener.local_addr());
    let one_host = |bound| {
        let is_one = addresses::can_be_sent_to(bound);
        is_one.then_some(bound).ok_or(io::ErrorKind::AddrNotAvailable.into())
    };
    bound.and_then(one_host).map_err(|error| Refusal::Address(address, error))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(path: PathBuf) -> Phones {
        Phones::load(path, &Identity::from_secret(&[1; 32]))
    }

    fn any_port() -> SocketAddr {
        "127.0.0.1:0".parse().unwrap()
    }

    fn pair(phones: &Phones) -> Result<String, Refusal> {
        phones.redeem(phones.offer("Ana".into())?.split_once("#pair=").unwrap().1)
    }

    #[test]
    fn a_certificate_is_never_replaced_under_a_paired_phone() {
        let dir = tempfile::tempdir().unwrap();
        let (phones, now) = (load(dir.path().join("p")), OffsetDateTime::now_utc());
        let first = phones.listen(any_port(), now).unwrap();
        pair(&phones).unwrap();
        assert_eq!(phones.listen(first.address, now).unwrap().certificate, first.certificate);

        let expired = OffsetDateTime::from_unix_timestamp(first.expires_unix_s).unwrap();
        assert!(matches!(phones.listen(any_port(), now), Err(Refusal::PhonesPaired)));
        assert!(matches!(phones.listen(first.address, expired), Err(Refusal::PhonesPaired)));
        phones.unpair(&phones.list().1[0].id).unwrap();
        assert_ne!(phones.listen(first.address, expired).unwrap().certificate, first.certificate);
    }

    #[test]
    fn a_certificate_from_a_fast_clock_is_not_offered_once_that_is_set() {
        let dir = tempfile::tempdir().unwrap();
        let (phones, now) = (load(dir.path().join("p")), OffsetDateTime::now_utc());
        let fast = now + time::Duration::days(60);
        let first = phones.listen(any_port(), fast).unwrap();
        let second = phones.listen(first.address, now).unwrap();
        assert_ne!(second.certificate, first.certificate);
        let unset = phones.listen(first.address, OffsetDateTime::UNIX_EPOCH).unwrap();
        assert_eq!(unset.certificate, second.certificate);

        pair(&phones).unwrap();
        let slow = phones.listen(first.address, now - time::Duration::days(31));
        assert!(matches!(slow, Err(Refusal::PhonesPaired)));
    }

    #[test]
    fn no_certificate_is_made_by_an_unset_clock_or_for_every_address() {
        let dir = tempfile::tempdir().unwrap();
        let phones = load(dir.path().join("p"));
        let unset = phones.listen(any_port(), OffsetDateTime::UNIX_EPOCH);
        assert!(matches!(unset, Err(Refusal::Clock)));
        let everywhere = phones.listen("0.0.0.0:0".parse().unwrap(), OffsetDateTime::now_utc());
        assert!(matches!(everywhere, Err(Refusal::Address(..))));
    }

    #[test]
    fn the_key_is_sealed_on_the_disk_and_so_is_an_earlier_releases_from_the_first_start() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("p");
        let phones = load(path.clone());
        phones.listen(any_port(), OffsetDateTime::now_utc()).unwrap();
        let token = pair(&phones).unwrap();
        let saved = phones.saved().clone().unwrap();
        let has_key = || fs::read_to_string(&path).unwrap().contains(&saved.certificates.leaf_key);
        assert!(!has_key());
        assert!(!Phones::load(path.clone(), &Identity::from_secret(&[2; 32])).admits(&token));

        let old =
            |origin| Ok(serde_json::to_vec(&Saved { origin: Some(origin), ..saved.clone() })?);
        write_knowing_origin(&path, old).unwrap();
        assert!(has_key() && load(path.clone()).admits(&token));
        assert!(!has_key() && load(path.clone()).admits(&token));
    }

    #[test]
    fn a_pairing_outlives_a_restart_and_the_disk_never_has_its_token() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("p");
        let phones = load(path.clone());
        phones.listen(any_port(), OffsetDateTime::now_utc()).unwrap();
        let token = pair(&phones).unwrap();
        assert!(!fs::read_to_string(&path).unwrap().contains(&token));
        assert!(load(path.clone()).admits(&token));

        phones.unpair(&phones.list().1[0].id).unwrap();
        let restarted = load(path);
        assert!(!restarted.admits(&token) && restarted.site.borrow().is_none());
    }
}
