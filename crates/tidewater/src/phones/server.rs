//! The TLS server for phones. Anyone on their Wi-Fi can connect to it, so everything is bounded.

use std::{
    cmp::Reverse,
    collections::HashMap,
    future::pending,
    net::{IpAddr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use rustls::ServerConfig;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::watch,
    task::{AbortHandle, JoinSet},
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tower_layer::Layer;

/// Far fewer than a process has file descriptors, so that the store never lacks one.
const MAX_CONNECTIONS: usize = 256;
/// A browser opens six, and may leave as many behind each time that it walks out of range.
const MAX_CONNECTIONS_EACH: usize = 32;
/// For a handshake, for the head of a request, and before a silent phone is probed.
const PATIENCE: Duration = Duration::from_secs(20);
/// The node often starts before the Wi-Fi that has its address.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// Marks a request that came through this server, and so from a phone or a stranger.
#[derive(Clone)]
pub struct OverTheAir {
    /// The caller's address.
    pub from: IpAddr,
    is_admitted: Arc<AtomicBool>,
}

impl OverTheAir {
    /// Its connection has shown a phone's token, and so never has to make room for another.
    pub fn admit(&self) {
        self.is_admitted.store(true, Relaxed);
    }
}

struct Caller {
    address: IpAddr,
    air: OverTheAir,
    task: AbortHandle,
}

/// Where to listen, and with which certificate.
#[derive(Clone)]
pub(crate) struct Site {
    pub address: SocketAddr,
    /// None for what is public, or stays on this machine.
    pub tls: Option<Arc<ServerConfig>>,
    /// Why the last try to listen there has failed.
    fault: watch::Sender<Option<String>>,
}

impl Site {
    pub fn new(address: SocketAddr, tls: Option<Arc<ServerConfig>>) -> Site {
        Site { address, tls, fault: Default::default() }
    }

    /// Why nothing listens there yet, if it has been tried.
    pub fn fault(&self) -> Option<String> {
        self.fault.borrow().clone()
    }
}

/// Serves the latest site. Each change ends every connection, an unpaired phone's event stream
/// among them; the other phones connect again by themselves.
pub(crate) async fn run(mut sites: watch::Receiver<Option<Site>>, router: impl Fn() -> Router) {
    loop {
        let site = sites.borrow_and_update().clone();
        tokio::select! {
            biased;
            changed = sites.changed() => if changed.is_err() { return },
            () = serve(site, router()) => {}
        }
    }
}

async fn serve(site: Option<Site>, router: Router) {
    let Some(Site { address, tls, fault }) = site else { return pending().await };
    let listener = bind(address, &fault).await;
    let mut connections = JoinSet::new();
    let mut callers: Vec<Caller> = Vec::new();
    loop {
        let Ok((stream, from)) = listener.accept().await else {
            sleep(RETRY_PAUSE).await;
            continue;
        };
        while connections.try_join_next().is_some() {}
        callers.retain(|caller| !caller.task.is_finished());
        let address = from.ip();
        let from_there = callers.iter().filter(|caller| caller.address == address).count();
        if from_there < MAX_CONNECTIONS_EACH && make_room(&mut callers) {
            let air = OverTheAir { from: address, is_admitted: Arc::default() };
            let task =
                connections.spawn(converse(stream, tls.clone(), router.clone(), air.clone()));
            callers.push(Caller { address, air, task });
        }
    }
}

/// If there is none, ends the oldest connection of whoever has the most that have shown no token.
fn make_room(callers: &mut Vec<Caller>) -> bool {
    if callers.len() < MAX_CONNECTIONS {
        return true;
    }
    let mut strangers = HashMap::<IpAddr, Vec<usize>>::new();
    for (at, caller) in callers.iter().enumerate() {
        if !caller.air.is_admitted.load(Relaxed) {
            strangers.entry(caller.address).or_default().push(at);
        }
    }
    let greediest = strangers.values().max_by_key(|held| (held.len(), Reverse(held[0])));
    greediest.map(|held| callers.remove(held[0]).task.abort()).is_some()
}

async fn bind(address: SocketAddr, fault: &watch::Sender<Option<String>>) -> TcpListener {
    loop {
        let bound = TcpListener::bind(address).await;
        let why = bound.as_ref().err().map(|error| format!("can't listen at {address}: {error}"));
        let has_warned = fault.send_replace(why).is_some();
        match bound {
            Ok(listener) => return listener,
            Err(_) if has_warned => {}
            Err(error) => tracing::warn!(%address, %error, "phones can't be served yet"),
        }
        sleep(RETRY_PAUSE).await;
    }
}

async fn converse(
    stream: TcpStream,
    tls: Option<Arc<ServerConfig>>,
    router: Router,
    air: OverTheAir,
) -> Option<()> {
    stream.set_nodelay(true).ok()?;
    SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(PATIENCE)).ok()?;
    let Some(tls) = tls else { return answer(stream, router, air).await };
    let stream = timeout(PATIENCE, TlsAcceptor::from(tls).accept(stream)).await.ok()?.ok()?;
    answer(stream, router, air).await
}

async fn answer(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
    air: OverTheAir,
) -> Option<()> {
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(PATIENCE)
        .serve_connection(
            TokioIo::new(stream),
            TowerToHyperService::new(Extension(air).layer(router)),
        )
        .with_upgrades()
        .await
        .ok()
}
