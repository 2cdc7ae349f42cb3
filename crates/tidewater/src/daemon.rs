//! `tidewater node` and `tidewater box`: puts the parts together, and runs them until a signal says to stop.

use std::{
    future::ready,
    io::{IsTerminal, Write},
    net::SocketAddr,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use futures_util::{FutureExt, future::join_all};
use tidewater_core::{Config, Identity};
use tokio::{
    net::TcpListener,
    signal::unix::{SignalKind, signal},
    sync::watch,
    task::{JoinHandle, spawn_blocking},
};

use crate::{
    addresses,
    api::{self, app::keeper::IndexKeeper, host::PAPERS_INTERVAL, vital::vital},
    buzzer::Buzzer,
    config::Settings,
    discovery::Discovery,
    draft::Draft,
    driver::{DiskNews, Driver, NodeHandle, Recipe, Socket, rest},
    folder::{Claim, Endpoint, Folder},
    gate::Gate,
    identity::{self, IdentityFile, Passphrase, Secret},
    interfaces::Interfaces,
    phones::Phones,
    server::{
        self,
        device::{Device, OwnFile},
        listening::Room,
    },
    setup::{NewBox, opening},
    ticket::Ticket,
};

/// How long a stop waits for the last answers to reach their clients.
const LAST_ANSWERS: Duration = Duration::from_secs(1);

/// What becomes of a folder that no node has had.
#[derive(Clone, Copy)]
pub enum Duty {
    /// It gets a new identity.
    Node,
    /// A page sets it up as a camp's box, which serves phones at this address.
    Box(Option<SocketAddr>),
}

/// Runs a node in `folder`.
pub fn run(folder: Folder, flags: Settings, duty: Duty) -> Result<()> {
    let settings = flags.or_config_of(&folder)?;
    crate::log::start(&settings)?;
    keep_secrets_off_the_disk();
    let claim = Arc::new(folder.claim()?);
    Draft::resume(folder.path())?;
    // The driver is the runtime's main future, so a panic in the node ends the process.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(start(folder, &claim, settings, duty))
}

/// A new box's page has the sockets and the link that its node then goes on with.
async fn start(folder: Folder, claim: &Arc<Claim>, settings: Settings, duty: Duty) -> Result<()> {
    let socket = addresses::bind_mesh(&settings)?;
    let addresses::ApiSockets { main, twin } = addresses::bind_api(&settings).await?;
    let (listen, api_at) = (socket.address(), main.local_addr()?);
    let listeners = [main].into_iter().chain(twin).map(TcpListener::into_std);
    let listeners = listeners.collect::<Result<Vec<_>, _>>()?;
    let mut shown = None;
    if let Duty::Box(desk) = duty
        && NewBox::is_due(&folder, &settings)
    {
        let addresses = Interfaces::new(listen, &settings, None).for_card();
        let new = NewBox::begin((&folder, &settings), addresses, desk)?;
        let (endpoint, stop) = (shown.insert(endpoint(claim, api_at, listen)?), stop_signal()?);
        let (router, mut done) = server::setup::router(new, (endpoint, api_at.port()));
        serve_api(&listeners, &router, (ready(()), &done))?;
        claim.publish(endpoint)?;
        print_link(endpoint, "This box is new. To set it up, open this link on this device:");
        tokio::select! {
            _ = done.changed() => {}
            () = stop => return Ok(()),
        }
    }
    // The folder may have come by a config file since that was read.
    let settings = settings.or_config_of(&folder)?;
    serve((folder, claim), (socket, &listeners, shown), &settings, duty).await
}

async fn serve(
    (folder, claim): (Folder, &Arc<Claim>),
    (mut socket, listeners, shown): (Socket, &[std::net::TcpListener], Option<Endpoint>),
    settings: &Settings,
    duty: Duty,
) -> Result<()> {
    let buzzer = settings.buzzer.as_deref().map(Buzzer::new).transpose()?;
    let (listen, api_at) = (socket.address(), listeners[0].local_addr()?);
    let (file, identity, own_file) = load_identity(&folder, settings)?;
    let phones = Arc::new(Phones::of(&folder, &identity));
    let interfaces = Interfaces::new(listen, settings, phones.served_at());
    interfaces.guide(&mut socket);
    let (on_card, surroundings) = (interfaces.for_card(), interfaces.surroundings());
    let is_link_shown = shown.is_some();
    let mut endpoint = shown.map_or_else(|| endpoint(claim, api_at, listen), Ok)?;

    let stop = stop_signal()?;
    let config = settings.for_core(on_card.clone());
    let papers = identity::papers(file.present());
    let config = Config { is_identity_old: !file.is_new(), surroundings, papers, ..config };
    let config = Config { is_restored: folder.is_restored(), ..config };
    let recipe = Recipe { folder: folder.path().to_owned(), identity: identity.clone(), config };
    let (mut driver, started) = Driver::open(recipe, socket, settings.reserve_bytes())?;
    file.put_in_place()?;
    phones.seal_key();
    tracing::info!(id = %identity.id(), %listen, ?on_card, api = endpoint.url, "started");

    let node = driver.handle();
    tokio::spawn(resume_carrying(node.clone(), folder.clone()));
    let is_findable = !settings.no_discovery && !folder.is_hidden();
    let discovery =
        Discovery::spawn(node.clone(), interfaces.subscribe(), listen.port(), is_findable);
    tokio::spawn(vital(interfaces.clone().follow(node.clone(), phones.clone())));
    tokio::spawn(vital(api::search::prepare(node.clone())));
    let renewal = renew_papers(node.clone(), settings.identity_in(&folder), stop_signal()?);
    let renewal = tokio::spawn(vital(renewal));
    let stop = stop.then(|()| tokio::time::timeout(LAST_ANSWERS, renewal).map(drop));
    let (is_copy, disk_mark) = started.origin();
    if is_copy && !folder.keeps_births() {
        phones.unpair_all();
        claim.distrust_token(&endpoint.token);
        endpoint.token = claim.token()?;
    }
    let index = IndexKeeper::new(&node, folder.path(), &identity, disk_mark);
    tokio::spawn(vital(api::app::tending::follow(node.clone(), index.clone())));
    let gate =
        Gate::start((folder.clone(), identity.clone()), node.clone(), discovery.clone(), listen);
    if is_copy {
        distrust_keys(&folder, &gate);
    }
    driver.on_disk(follow_disk(
        claim.clone(),
        endpoint.clone(),
        phones.clone(),
        (folder.clone(), gate.clone()),
    ));
    // No client is to find a new box without its desk.
    let opened = open_desk((folder.clone(), identity.clone()), gate.clone(), duty).shared();
    let device = Device { node, identity, folder, interfaces, discovery, gate, index, own_file };
    if let Some(buzzer) = buzzer {
        tokio::spawn(vital(buzzer.follow(device.clone().into_context())));
    }
    let router =
        server::router(device, (phones.clone(), driver.health()), (&endpoint, api_at.port()));
    tokio::spawn(vital(phones.server(router.clone())));
    let (close, closed) = watch::channel(());
    let servers = serve_api(listeners, &router, (opened, &closed))?;

    claim.publish(&endpoint)?;
    if !is_link_shown {
        print_link(&endpoint, "The node is running. Open its app on this device:");
    }

    let outcome = driver.run(started, stop).await;
    drop(close);
    tokio::time::timeout(LAST_ANSWERS, join_all(servers)).await.ok();
    tracing::info!("stopped");
    outcome
}

/// Serves from when `begun` ends until `closed` is closed. The ports stay bound after that.
fn serve_api(
    listeners: &[std::net::TcpListener],
    router: &axum::Router,
    (begun, closed): (impl Future<Output = ()> + Clone + Send + 'static, &watch::Receiver<()>),
) -> Result<Vec<JoinHandle<()>>> {
    let room = Room::of_this_process();
    let serve = |listener: &std::net::TcpListener| {
        let listener = TcpListener::from_std(listener.try_clone()?)?;
        let server = room.clone().serve(listener, router.clone(), closed.clone());
        Ok(tokio::spawn(vital(begun.clone().then(|()| server))))
    };
    listeners.iter().map(serve).collect()
}

/// Completes a new box, and tells the user of any other why it serves no phones.
async fn open_desk((folder, identity): (Folder, Identity), gate: Arc<Gate>, duty: Duty) {
    let address = if let Duty::Box(address) = duty { address } else { None };
    if let Err(error) = opening::complete((&folder, &identity), &gate, address).await {
        gate.fail(format!("this box serves no phones until it is started again: {error:#}"));
    } else if matches!(duty, Duty::Box(_)) && gate.status().gate.is_none() {
        tracing::warn!(
            "this folder has a node already, whose gate is closed; for a new box, name a new folder with --data"
        );
    }
}

fn endpoint(claim: &Claim, api_at: SocketAddr, listen: SocketAddr) -> Result<Endpoint> {
    let endpoint = Endpoint {
        url: format!("http://{api_at}"),
        ticket: Ticket::issue(api_at),
        token: claim.token()?,
        listen,
        pid: std::process::id(),
    };
    if !endpoint.has_app() {
        tracing::warn!("the link has no token, since the app is safe only at 127.0.0.1 and ::1");
    }
    Ok(endpoint)
}

fn print_link(endpoint: &Endpoint, advice: &str) {
    if std::io::stdout().is_terminal() {
        writeln!(std::io::stdout(), "{advice}").ok();
    }
    // Nobody may be reading, and that is no reason to stop.
    writeln!(std::io::stdout(), "{}", endpoint.link()).ok();
}

/// A store that has been set aside takes with it that the node carries mail.
async fn resume_carrying(node: NodeHandle, folder: Folder) {
    if folder.is_carrying()
        && let Err(error) = node.command(|node, now| node.resume_carrying(now)).await
    {
        tracing::warn!("this node carries no mail for now: {error}");
    } else if let Ok(is_carrying) = node.read(|node, now| Ok(node.mail(now).bag.is_some())).await {
        folder.remember_carrying(is_carrying);
    }
}

/// Keeps the files beside the store in step with what the node finds out about its disk.
fn follow_disk(
    claim: Arc<Claim>,
    endpoint: Endpoint,
    phones: Arc<Phones>,
    (folder, gate): (Folder, Arc<Gate>),
) -> impl Fn(DiskNews) {
    move |news| match news {
        DiskNews::Reopened => {
            if let Err(error) = claim.renew(&endpoint) {
                tracing::warn!("commands may not find this node until it is restarted: {error:#}");
            }
        }
        DiskNews::Image => {
            distrust_keys(&folder, &gate);
            phones.unpair_all();
            claim.distrust_token(&endpoint.token);
            tracing::warn!("the API's token may have been revoked since; a restart replaces it");
        }
    }
}

/// An old disk can't know that the feed's keys or the desk's have been renewed since, to shut someone out.
fn distrust_keys(folder: &Folder, gate: &Arc<Gate>) {
    if std::fs::remove_file(folder.feed_keys()).is_ok() {
        tracing::warn!("the keys of the feed for ATAK are from a copy, so it needs a new package");
    }
    if let Err(error) = gate.distrust() {
        tracing::warn!("the desk's key is from a copy: {error}");
    }
}

/// Keeps the papers in the identity file up to date, and once more at a stop. One that can't be written, as on a stick that has
/// been pulled, is tried again.
async fn renew_papers(node: NodeHandle, path: PathBuf, stop: impl Future<Output = ()>) {
    let (mut kept, mut has_warned) = (identity::papers(&path), false);
    let (mut stop, mut is_last) = (std::pin::pin!(stop), false);
    while !is_last {
        is_last = tokio::select! {
            () = rest(PAPERS_INTERVAL) => false,
            () = &mut stop => true,
        };
        let papers = node.read(|node, _| Ok(node.papers())).await.ok().flatten();
        let Some(papers) = papers.filter(|it| *it != kept) else { continue };
        let path = path.clone();
        match spawn_blocking(move || identity::keep_papers(&path, &papers).map(|()| papers)).await {
            Ok(Ok(papers)) => kept = papers,
            Ok(Err(error)) if !has_warned => {
                has_warned = true;
                tracing::warn!("the identity file lacks the latest cards of colleagues: {error:#}");
            }
            _ => {}
        }
    }
}

fn load_identity(
    folder: &Folder,
    settings: &Settings,
) -> Result<(IdentityFile, Identity, Option<OwnFile>)> {
    let path = settings.identity_in(folder);
    identity::take_staged(&path, folder)?;
    let file = IdentityFile::at(path.clone());
    // A new identity could not open the store, and would stand in the way of restoring the old.
    ensure!(
        file.present().exists() || !folder.has_store(),
        "{} is missing, and the data in {} needs it; bring it back with `tidewater identity \
         restore`, or name a new data folder with --data",
        path.display(),
        folder.path().display()
    );
    let passphrase = Passphrase(settings.passphrase_file.as_deref());
    let secret = Secret::load_or_create(file.present(), passphrase)?;
    let own_file = settings.backups_in_app.then(|| OwnFile { path, secret: secret.bytes() });
    Ok((file, secret.identity(), own_file))
}

fn stop_signal() -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    // A file over its size limit must fail the write, like a full disk, and not kill the node.
    drop(signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Every file that any library creates is private, and where the system allows it no key is swapped out.
fn keep_secrets_off_the_disk() {
    use rustix::{fs::Mode, process};
    process::umask(Mode::RWXG | Mode::RWXO);
    // Under a limit, an allocation past it would fail.
    #[cfg(target_os = "linux")]
    if process::getrlimit(process::Resource::Memlock).current.is_none() {
        use rustix::mm::{MlockAllFlags as Pages, mlockall};
        mlockall(Pages::CURRENT | Pages::FUTURE | Pages::ONFAULT).ok();
    }
}
