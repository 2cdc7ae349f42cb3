//! For people who have only a phone, whose node runs in its browser. See `journal/gate.md`.
//!
//! A *gate* lends each such phone a UDP port. A *desk* is a gate that also serves the app, and enrols people.
//! This file says which of the two a node is, and keeps that on the disk.
//!
//! | part | its one job |
//! |---|---|
//! | `keys`, `names` | The names that phones trust, and the answers by which they find them |
//! | `backup` | Those in a backup of the identity |
//! | `site` | What is served at those |
//! | `guests`, `line`, `camp` | Who has which port; one guest's traffic; and what guests are told of the box |
//! | `destinations` | Where that traffic may go |
//! | `desk`, `seating`, `devices` | Enrolment, the seats that follow, and who has a device already |
//! | `poster`, `requests`, `matching` | One code for all; the phones that wait for an officer; and which rows they may be |

mod allowance;
pub mod backup;
mod camp;
pub mod desk;
mod destinations;
pub mod devices;
mod guests;
mod keys;
mod line;
mod lists;
mod matching;
mod names;
pub mod poster;
mod refusal;
mod requests;
mod seating;
mod site;
pub(crate) mod team;

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener},
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard, OnceLock},
};

use anyhow::Context;
use axum::Router;
use camp::Camp;
pub use guests::{MOST_GUESTS, MOST_GUESTS_EACH, PORTS};
use keys::Keys;
use names::Names;
use refusal::Refusal;
use serde::{Deserialize, Serialize};
use tidewater_api::{Problem, handle::NodeHandle, host::Nearby};
use tidewater_core::Identity;
use time::OffsetDateTime;
use tokio::sync::watch;
use utoipa::ToSchema;

use crate::{
    discovery::Discovery,
    folder::{Folder, Origin},
    handout,
    phones::{
        EARLIEST_YEAR, certificate,
        server::{self, Site},
    },
    sealed,
    server::page,
};

/// The TCP port of a team's gates and desks, unless its first desk was given another.
pub const PORT: u16 = 4751;
/// Where a desk hands out the authority's certificate, if that port is free.
const HANDOUT_PORT: u16 = 4752;
const FILE: &str = "gate";

/// What this node does for phones that have nodes of their own.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct GateStatus {
    /// None while it is closed.
    pub gate: Option<OpenGate>,
    /// None while it is closed.
    pub desk: Option<OpenDesk>,
    /// What keeps it from serving phones as it was told to, each with what to do.
    #[serde(default)]
    pub faults: Vec<String>,
}

/// A gate that is open.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct OpenGate {
    /// The IP address and TCP port that it listens on.
    #[schema(value_type = String)]
    pub address: SocketAddr,
    /// The names that it answers for.
    pub names: Vec<String>,
    /// How many phones are using it now.
    pub guests: usize,
    /// When its newest certificate ends.
    pub expires_unix_s: Option<i64>,
}

/// A desk that is open.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct OpenDesk {
    /// Where the app is.
    pub link: String,
    /// The page that hands out the authority's certificate. A plain desk has none.
    pub trust_link: Option<String>,
    /// That certificate, as DER in base 64.
    pub certificate: Option<String>,
    /// Its SHA-256, as a phone's settings show it.
    pub fingerprint: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Role {
    Closed,
    Gate,
    /// A desk from a copy. Its phones get the app, and no new one is given an authority that may have been retired.
    App,
    Desk,
}

/// What the file holds.
#[derive(Clone, Serialize, Deserialize)]
struct Saved {
    role: Role,
    address: SocketAddr,
    handout_port: u16,
    /// None for a plain desk, which is on loopback and has no TLS.
    keys: Option<Keys>,
    /// The file that this was written to. Release 0.2.0 did not say.
    #[serde(default)]
    origin: Option<Origin>,
    /// Whether the desk's key has come back from a copy, so that a renewal may have retired it.
    #[serde(default)]
    is_from_copy: bool,
}

/// A node's gate and desk. Every change is on the disk before it counts.
pub struct Gate {
    folder: Folder,
    identity: Identity,
    camp: Camp,
    saved: Mutex<Option<Saved>>,
    queue: tokio::sync::Mutex<desk::Queue>,
    /// Says that a phone lacks a seat which the desk is to give later.
    is_owing: tokio::sync::Notify,
    routers: Mutex<[Router; 2]>,
    site: watch::Sender<Option<Site>>,
    handout: watch::Sender<Option<Site>>,
    names: watch::Sender<Option<Names>>,
    /// The port that its thread was started for. That may take a moment to let go of it.
    held_port: OnceLock<u16>,
    /// What has gone wrong as it started. A change that succeeds puts an end to that.
    failure: watch::Sender<Option<String>>,
}

impl Gate {
    /// Goes on as the folder says, for a node whose socket is bound to `listen`. A fault does not stop the node.
    pub fn start(
        (folder, identity): (Folder, Identity),
        node: NodeHandle,
        discovery: Discovery,
        listen: SocketAddr,
    ) -> Arc<Gate> {
        let (saved, queue, is_owing, routers, site, handout, names) = Default::default();
        let (camp, held_port) = (Camp::new(node, discovery, listen), OnceLock::new());
        let gate = Gate {
            folder,
            identity,
            camp,
            saved,
            queue,
            is_owing,
            routers,
            site,
            handout,
            names,
            held_port,
            failure: Default::default(),
        };
        let gate = Arc::new(gate);
        if let Err(error) = gate.resume() {
            gate.fail(format!("phones are not served as before: {error}"));
        }
        gate.resume_mail();
        tokio::spawn(crate::api::vital::vital(gate.clone().give_owed_seats()));
        gate
    }

    /// A folder of release 0.2.0 has only its open gate to show that it carried mail, once its store is set aside.
    fn resume_mail(&self) {
        if self.status().gate.is_some() && !self.folder.stores_set_aside().is_empty() {
            let node = self.camp.node.clone();
            tokio::spawn(async move {
                if let Err(error) = node.command(|node, now| node.resume_carrying(now)).await {
                    tracing::warn!("the gate carries no mail: {error}");
                }
            });
        }
    }

    fn resume(self: &Arc<Gate>) -> Result<(), Problem> {
        let Some(mut saved) = self.read()? else { return Ok(()) };
        // A desk that has lost the app's files is still a gate.
        let app = saved.app();
        if app.is_err() {
            saved.role = Role::Gate;
        }
        self.serve(self.saved().insert(saved), app.as_ref().ok().cloned().flatten())?;
        app.map(drop)
    }

    /// Logs why it has not started as it should, and keeps that for its status.
    pub fn fail(&self, failure: String) {
        tracing::warn!("{failure}");
        self.failure.send_replace(Some(failure));
    }

    /// What is open, and what fails.
    pub fn status(&self) -> GateStatus {
        let (saved, mut faults) = (self.saved(), Vec::from_iter(self.failure.borrow().clone()));
        let Some(saved) = saved.as_ref().filter(|it| it.role != Role::Closed) else {
            return GateStatus { faults, ..GateStatus::default() };
        };
        for (site, loss) in [(&self.site, "gets in"), (&self.handout, "gets the certificate")] {
            faults.extend(site.borrow().as_ref().and_then(Site::fault).map(|it| {
                format!("no phone {loss}, since the gate {it}. Bring that address back, or stop what has its port")
            }));
        }
        if saved.role == Role::App {
            faults.push(format!("the desk enrols no phone, since {}", Refusal::FromCopy));
        }
        let (keys, authority) = (saved.keys.as_ref(), saved.authority());
        let gate = OpenGate {
            address: saved.address,
            names: saved.names(),
            guests: self.camp.guests().awake(),
            expires_unix_s: keys.map(|it| it.gates[0].1.expires_unix_s),
        };
        let desk = (saved.role == Role::Desk).then(|| OpenDesk {
            link: format!("{}/", saved.origin()),
            trust_link: keys.map(|it| format!("http://{}:{}/", it.app_name, saved.handout_port)),
            fingerprint: authority.as_deref().map(certificate::fingerprint),
            certificate: keys.map(|it| it.gates[0].1.authority.clone()),
        });
        GateStatus { gate: Some(gate), desk, faults }
    }

    /// The guests who are awake, and want to be found.
    pub fn nearby(&self) -> Vec<Nearby> {
        self.camp.guests().shown().map(|it| it.listing.clone()).collect()
    }

    /// Opens the gate, with this key from a desk or with the one that it has.
    pub async fn open(
        self: &Arc<Gate>,
        key: Option<&str>,
        address: Option<SocketAddr>,
    ) -> Result<(), Problem> {
        let given = key.map(|it| Keys::from_text(it).ok_or(Refusal::BadKey)).transpose()?;
        self.change(|saved| {
            let saved = match (given, saved) {
                (None, saved) => saved.ok_or(Refusal::NoKey)?,
                (Some(given), Some(mut saved @ Saved { keys: Some(_), .. })) => {
                    let held = saved.keys.take_if(|it| it.app_name == given.app_name);
                    let is_from_copy = saved.is_from_copy && given.app.is_none();
                    let keys = Some(given.joined(held.ok_or(Refusal::OtherTeam)?));
                    Saved { keys, is_from_copy, ..saved }
                }
                (Some(given), _) => Saved::new(everywhere(given.port), Some(given)),
            };
            let role = if saved.can_be_desk() { saved.role.max(Role::Gate) } else { Role::Gate };
            Ok(Saved { role, address: saved.address_or(address)?, ..saved })
        })?;
        self.hold_mail().await
    }

    /// Opens the desk, and so the gate. A node that has no keys makes those of a new team.
    pub async fn open_desk(
        self: &Arc<Gate>,
        address: Option<SocketAddr>,
        (is_plain, is_not_renewed): (bool, bool),
    ) -> Result<(), Problem> {
        self.change(|saved| {
            let usual =
                if is_plain { (Ipv4Addr::LOCALHOST, PORT).into() } else { everywhere(PORT) };
            let saved = saved.filter(|it| is_plain || it.keys.is_some());
            let mut saved = saved.unwrap_or(Saved::new(usual, None));
            if std::mem::take(&mut saved.is_from_copy) && !is_not_renewed {
                return Err(Refusal::FromCopy);
            }
            let address = saved.address_or(address)?;
            if is_plain && (saved.keys.is_some() || !address.ip().is_loopback()) {
                return Err(Refusal::NotPlain);
            }
            saved.address = self.try_out(address)?;
            if !is_plain && saved.keys.is_none() {
                saved.keys = Some(Keys::new(saved.address.port(), set_clock()?)?);
            }
            saved
                .can_be_desk()
                .then_some(Saved { role: Role::Desk, ..saved })
                .ok_or(Refusal::OnlyAGate)
        })?;
        self.hold_mail().await
    }

    /// Makes a new authority for the same app. Any gate can, and so becomes a desk: phones believe it only
    /// once their owners have installed it.
    pub fn renew(self: &Arc<Gate>) -> Result<(), Problem> {
        self.change(|saved| {
            let saved = saved.ok_or(Refusal::NoKey)?;
            let keys = saved.keys.ok_or(Refusal::NoKey)?.renewed(set_clock()?)?;
            Ok(Saved { role: Role::Desk, keys: Some(keys), is_from_copy: false, ..saved })
        })
    }

    /// Closes the desk, and perhaps the gate. The keys are kept.
    pub fn close(self: &Arc<Gate>, gate_too: bool) -> Result<(), Problem> {
        let most = if gate_too { Role::Closed } else { Role::Gate };
        if self.saved().is_none() {
            return Ok(());
        }
        self.change(|saved| {
            let saved = saved.ok_or(Refusal::NoKey)?;
            Ok(Saved { role: saved.role.min(most), ..saved })
        })
    }

    /// The node's disk has turned out to be an old one. A desk enrols no more.
    pub fn distrust(self: &Arc<Gate>) -> Result<(), Problem> {
        let mut saved = self.saved();
        let Some(next) = saved.take().map(Saved::distrusted) else { return Ok(()) };
        let next = saved.insert(next);
        if next.is_from_copy {
            tracing::warn!("the desk is closed: {}", Refusal::FromCopy);
            // In this order, it closes on a full disk too.
            self.serve(next, next.app().unwrap_or_default())?;
            self.keep(next)?;
        }
        Ok(())
    }

    /// The text that makes another node a gate of this team, or a desk too.
    pub fn key(&self, for_a_desk: bool) -> Result<String, Problem> {
        let mut keys =
            self.saved().as_ref().and_then(|it| it.keys.clone()).ok_or(Refusal::NoKey)?;
        if for_a_desk && self.saved().as_ref().is_some_and(|it| it.is_from_copy) {
            return Err(Refusal::FromCopy.into());
        }
        keys.app = for_a_desk.then(|| keys.app.ok_or(Refusal::OnlyAGate)).transpose()?;
        Ok(keys.to_text())
    }

    /// Phones sleep, so a box is of little use to them unless it holds their mail.
    async fn hold_mail(&self) -> Result<(), Problem> {
        self.camp.node.command(|node, now| node.set_carrying(now, true)).await?;
        self.folder.remember_carrying(true);
        Ok(())
    }

    fn change(
        self: &Arc<Gate>,
        change: impl FnOnce(Option<Saved>) -> Result<Saved, Refusal>,
    ) -> Result<(), Problem> {
        let mut saved = self.saved();
        // From the disk, so that keys which could not be read at the start are never written over.
        let mut next = change(self.read()?)?;
        if next.role != Role::Closed {
            next.address = self.try_out(next.address)?;
        }
        if next.authority().is_some() && self.handout.borrow().is_none() {
            let at = |port| self.try_out((next.address.ip(), port).into());
            let is_usual = next.address.port() == PORT;
            next.handout_port =
                at(if is_usual { HANDOUT_PORT } else { 0 }).or_else(|_| at(0))?.port();
        }
        let app = next.app()?;
        self.keep(&next)?;
        self.serve(saved.insert(next), app)?;
        self.failure.send_replace(None);
        Ok(())
    }

    /// Finds out whether `address` can be bound, and which port it gets if that is 0.
    fn try_out(&self, address: SocketAddr) -> Result<SocketAddr, Refusal> {
        let is_held = self.held_port.get() == Some(&address.port())
            || self.site.borrow().as_ref().is_some_and(|it| it.address.port() == address.port());
        let trial = if is_held { (address.ip(), 0).into() } else { address };
        let bound = TcpListener::bind(trial).and_then(|it| it.local_addr());
        let bound = bound.map_err(|error| Refusal::Address(address, error))?;
        Ok(if is_held { address } else { bound })
    }

    fn serve(self: &Arc<Gate>, saved: &Saved, app: Option<Router>) -> Result<(), Refusal> {
        let (Saved { address, keys, .. }, is_open) = (saved, saved.role != Role::Closed);
        let tls = keys.as_ref().map(|it| it.server_config(app.is_some())).transpose()?;
        let handout = saved.authority().map(handout::of_certificate);
        let handout_site =
            handout.as_ref().map(|_| Site::new((address.ip(), saved.handout_port).into(), None));
        *self.routers() =
            [site::router(self.clone(), saved.origin(), app), handout.unwrap_or_default()];
        self.site.send_replace(is_open.then(|| Site::new(*address, tls)));
        self.handout.send_replace(handout_site);
        let is_on_a_link = is_open && !address.ip().is_loopback();
        self.names
            .send_replace(is_on_a_link.then(|| Names { names: saved.names(), ip: address.ip() }));
        if is_open {
            self.held_port.set(address.port()).is_ok().then(|| self.clone().spawn());
        } else {
            *self.camp.guests() = guests::Guests::default();
        }
        Ok(())
    }

    /// On a thread of its own, so that guests' traffic never holds up the box's node.
    fn spawn(self: Arc<Gate>) {
        let serve = async move {
            tokio::join!(
                server::run(self.site.subscribe(), || self.routers()[0].clone()),
                server::run(self.handout.subscribe(), || self.routers()[1].clone()),
                names::run(self.names.subscribe(), self.camp.links.subscribe()),
                self.camp.follow_links(),
            )
        };
        std::thread::spawn(|| {
            match tokio::runtime::Builder::new_current_thread().enable_all().build() {
                Ok(runtime) => _ = runtime.block_on(crate::api::vital::vital(serve)),
                Err(error) => tracing::warn!(%error, "phones can't be served; restart the node"),
            }
        });
    }

    fn read(&self) -> Result<Option<Saved>, Refusal> {
        let present = Origin::of(&self.path(FILE)).ok();
        let saved: Option<Saved> = sealed::load(&self.path(FILE), &self.identity, FILE)?;
        Ok(saved.map(|it| {
            if it.origin.is_none() || it.origin == present { it } else { it.distrusted() }
        }))
    }

    fn keep(&self, saved: &Saved) -> Result<(), Refusal> {
        self.write(FILE, |origin| Saved { origin: Some(origin), ..saved.clone() })
    }

    fn write<T: Serialize>(
        &self,
        file: &str,
        value: impl FnOnce(Origin) -> T,
    ) -> Result<(), Refusal> {
        let path = self.path(file);
        self.folder.require_disk().with_context(|| format!("can't write {}", path.display()))?;
        Ok(sealed::save_knowing_origin(&path, &self.identity, file, value)?)
    }

    fn path(&self, file: &str) -> PathBuf {
        self.folder.path().join(file)
    }

    fn saved(&self) -> MutexGuard<'_, Option<Saved>> {
        self.saved.lock().expect("nothing panics while it holds the lock")
    }

    fn routers(&self) -> MutexGuard<'_, [Router; 2]> {
        self.routers.lock().expect("nothing panics while it holds the lock")
    }
}

impl Saved {
    fn new(address: SocketAddr, keys: Option<Keys>) -> Saved {
        Saved {
            role: Role::Closed,
            address,
            handout_port: HANDOUT_PORT,
            keys,
            origin: None,
            is_from_copy: false,
        }
    }

    fn distrusted(self) -> Saved {
        match self.keys.as_ref().is_some_and(|it| it.app.is_some()) {
            true => Saved { role: self.role.min(Role::App), is_from_copy: true, ..self },
            false => self,
        }
    }

    /// Phones know one port. Whoever asks for any has something in front that has it.
    fn address_or(&self, chosen: Option<SocketAddr>) -> Result<SocketAddr, Refusal> {
        match chosen.zip(self.keys.as_ref()) {
            Some((it, keys)) if ![0, keys.port].contains(&it.port()) => {
                Err(Refusal::Port(keys.port))
            }
            _ => Ok(chosen.unwrap_or(self.address)),
        }
    }

    fn can_be_desk(&self) -> bool {
        self.keys.as_ref().is_none_or(|it| it.app.is_some())
    }

    /// The app's, as a browser writes it.
    fn origin(&self) -> String {
        match &self.keys {
            Some(Keys { app_name, port: 443, .. }) => format!("https://{app_name}"),
            Some(Keys { app_name, port, .. }) => format!("https://{app_name}:{port}"),
            None => format!("http://{}", self.address),
        }
    }

    fn names(&self) -> Vec<String> {
        let all = self.keys.iter().flat_map(|it| it.names(self.role >= Role::App));
        all.map(|it| it.0.to_owned()).collect()
    }

    /// The certificate that is handed out, as DER.
    fn authority(&self) -> Option<Vec<u8>> {
        let app = self.keys.as_ref().filter(|_| self.role == Role::Desk)?.app.as_ref()?;
        data_encoding::BASE64.decode(app.authority.as_bytes()).ok()
    }

    /// The app's files, if they are served.
    fn app(&self) -> Result<Option<Router>, Problem> {
        let url = match &self.keys {
            Some(Keys { gates, port, .. }) => format!("wss://{}:{port}", gates[0].0),
            None => format!("ws://{}", self.address),
        };
        let app = (self.role >= Role::App).then(|| page::Site::with_node(&url)).transpose();
        Ok(app.map_err(Refusal::NoApp)?.map(Arc::new).map(|app| {
            Router::new().fallback(async move |method, uri| app.serve(method, uri).await)
        }))
    }
}

fn everywhere(port: u16) -> SocketAddr {
    (Ipv4Addr::UNSPECIFIED, port).into()
}

fn set_clock() -> Result<OffsetDateTime, Refusal> {
    Some(OffsetDateTime::now_utc()).filter(|it| it.year() >= EARLIEST_YEAR).ok_or(Refusal::Clock)
}
