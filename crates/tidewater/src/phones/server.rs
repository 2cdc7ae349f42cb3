//! The TLS server for phones. Anyone on their Wi-Fi can connect to it, so everything is bounded.

use std::{
    collections::HashMap,
    future::pending,
    net::{IpAddr, SocketAddr},
    sync::Arc,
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
    net::{TcpListener, TcpStream},
    sync::watch,
    task::{self, JoinSet},
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

/// Far fewer than a process has file descriptors, so that the store never lacks one.
const MAX_CONNECTIONS: usize = 256;
/// A browser opens six, and may leave as many behind each time that it walks out of range.
const MAX_CONNECTIONS_EACH: usize = 32;
/// For a handshake, for the head of a request, and before a silent phone is probed.
const PATIENCE: Duration = Duration::from_secs(20);
/// The node often starts before the Wi-Fi that has its address.
const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// Marks a request that came through this server, and so from a phone or a stranger.
#[derive(Clone, Copy)]
pub struct OverTheAir;

/// Where to listen, and with which certificate.
#[derive(Clone)]
pub(super) struct Site {
    pub address: SocketAddr,
    pub tls: Arc<ServerConfig>,
}

/// Serves the latest site. Each change ends every connection, an unpaired phone's event stream
/// among them; the other phones connect again by themselves.
pub(super) async fn run(mut sites: watch::Receiver<Option<Site>>, router: Router) {
    let router = router.layer(Extension(OverTheAir));
    loop {
        let site = sites.borrow_and_update().clone();
        tokio::select! {
            biased;
            changed = sites.changed() => if changed.is_err() { return },
            () = serve(site, &router) => {}
        }
    }
}

async fn serve(site: Option<Site>, router: &Router) {
    let Some(Site { address, tls }) = site else { return pending().await };
    let listener = bind(address).await;
    let mut connections = JoinSet::new();
    let mut sources: HashMap<task::Id, IpAddr> = HashMap::new();
    loop {
        let Ok((stream, from)) = listener.accept().await else {
            sleep(RETRY_PAUSE).await;
            continue;
        };
        while let Some(ended) = connections.try_join_next_with_id() {
            sources.remove(&ended.map_or_else(|panic| panic.id(), |(id, _)| id));
        }
        let from_there = sources.values().filter(|&&ip| ip == from.ip()).count();
        if sources.len() < MAX_CONNECTIONS && from_there < MAX_CONNECTIONS_EACH {
            let connection = connections.spawn(converse(stream, tls.clone(), router.clone()));
            sources.insert(connection.id(), from.ip());
        }
    }
}

async fn bind(address: SocketAddr) -> TcpListener {
    let mut has_warned = false;
    loop {
        match TcpListener::bind(address).await {
            Ok(listener) => return listener,
            Err(_) if has_warned => {}
            Err(error) => tracing::warn!(%address, %error, "phones can't be served yet"),
        }
        has_warned = true;
        sleep(RETRY_PAUSE).await;
    }
}

async fn converse(stream: TcpStream, tls: Arc<ServerConfig>, router: Router) -> Option<()> {
    stream.set_nodelay(true).ok()?;
    SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(PATIENCE)).ok()?;
    let stream = timeout(PATIENCE, TlsAcceptor::from(tls).accept(stream)).await.ok()?.ok()?;
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(PATIENCE)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router))
        .await
        .ok()
}
