//! Takes the plain API's connections, but never so many that the store would lack a file descriptor.
//!
//! A client may keep an idle connection for as long as it likes, until there is no room for another. All that are idle are
//! then closed, so a program that leaks them shuts nobody out.

use std::sync::Arc;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Semaphore, watch},
    task::JoinSet,
};

use crate::phones::server::RETRY_PAUSE;

/// Each takes memory too.
const MOST_CONNECTIONS: u64 = 4096;

/// The connections that all of the API's listeners may have between them.
#[derive(Clone)]
pub struct Room {
    places: Arc<Semaphore>,
    /// Says that the idle ones are to go.
    clearing: watch::Sender<()>,
}

impl Room {
    /// Takes all the descriptors that the system allows this process, and leaves half to the rest of it.
    pub fn of_this_process() -> Room {
        let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();
        let half = getrlimit(Resource::Nofile).current.map_or(u64::MAX, |it| it / 2);
        let places = Arc::new(Semaphore::new(half.min(MOST_CONNECTIONS) as usize));
        Room { places, clearing: watch::Sender::new(()) }
    }

    /// Serves until `closed` is closed, and then until the answers that are under way have been given.
    pub async fn serve(
        self,
        listener: TcpListener,
        router: Router,
        mut closed: watch::Receiver<()>,
    ) {
        let mut connections = JoinSet::new();
        let accept = async {
            loop {
                let Ok((stream, _)) = listener.accept().await else {
                    tokio::time::sleep(RETRY_PAUSE).await;
                    continue;
                };
                while connections.try_join_next().is_some() {}
                if self.places.available_permits() == 0 {
                    self.clearing.send_replace(());
                }
                let place = self.places.clone().acquire_owned().await;
                let talk = converse(stream, router.clone(), self.clearing.subscribe());
                connections.spawn(async move { (talk.await, drop(place)).0 });
            }
        };
        tokio::select! {
            _ = closed.changed() => {}
            () = accept => {}
        }
        self.clearing.send_replace(());
        while connections.join_next().await.is_some() {}
    }
}

async fn converse(
    stream: TcpStream,
    router: Router,
    mut clearing: watch::Receiver<()>,
) -> Option<()> {
    // Without this, an event could sit for 40 ms behind the unacknowledged one before it.
    stream.set_nodelay(true).ok()?;
    let service = TowerToHyperService::new(router);
    let mut connection =
        std::pin::pin!(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
    tokio::select! {
        biased;
        ended = connection.as_mut() => return ended.ok(),
        _ = clearing.changed() => connection.as_mut().graceful_shutdown(),
    }
    connection.await.ok()
}
