//! A Cursor-on-Target feed of some groups' maps, as a TAK server gives it. It is a client of the node's.
//!
//! Only whoever has its [`package`] can connect. What they send is read and dropped.

mod feed;
mod package;
mod told;

use std::{collections::BTreeSet, net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_core::codec;
use tokio::{io, net::TcpListener, sync::watch, task::JoinSet, time::timeout};
use tokio_rustls::TlsAcceptor;

use self::{
    feed::{Picture, feed},
    told::Told,
};
use super::{lookup, map, output::Output};
use crate::{client::Client, folder::Folder, handout};

/// TAK's own for TLS.
const PORT: u16 = 8089;
const LOOK_EVERY: Duration = Duration::from_secs(2);
const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
const MOST_CLIENTS: usize = 256;

#[derive(clap::Args)]
pub struct Args {
    #[arg(required = true)]
    groups: Vec<String>,
    /// This device's address, as ATAK reaches it [default: its only one, and port 8089]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Write the data package that ATAK imports. Whoever has it can read the feed
    #[arg(long, value_name = "FILE.zip")]
    package: Option<PathBuf>,
    /// Make new keys, and so shut out every earlier package
    #[arg(long, requires = "package")]
    renew: bool,
}

pub fn run(args: &Args, client: &Client, folder: &Folder, out: Output) -> Result<()> {
    let groups: Vec<_> =
        args.groups.iter().map(|it| lookup::group(client, it)).collect::<Result<_>>()?;
    let address =
        args.listen.map_or_else(|| handout::only_address().map(|it| (it, PORT).into()), Ok)?;
    ensure!(!address.ip().is_unspecified(), "give --listen the address that ATAK is to call");
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = runtime
        .block_on(TcpListener::bind(address))
        .with_context(|| format!("can't listen on {address}"))?;
    let address = listener.local_addr()?;
    let (tls, authority) = package::prepare(folder, address, args.package.as_deref(), args.renew)?;
    let others =
        lookup::groups(client)?.into_iter().map(|it| it.id).filter(|it| !groups.contains(it));
    let told = Told::of(folder);
    let (spots, watcher) = watch::channel(Picture::after(told.all_but(&Vec::from_iter(others))?));
    std::thread::spawn(move || runtime.block_on(accept(listener, tls.into(), watcher)));
    let words = format!("Feeding ATAK on {address}. Ctrl-C ends it.");
    out.line(&if out.json { json!({ "address": address }).to_string() } else { words })?;
    // A reader may have a member or an SOS from another feed too, and this one must not take that off.
    let own =
        format!("-{:08x}", u32::from_be_bytes(codec::hash("feed", &BTreeSet::from_iter(&groups))));
    loop {
        // The node may be restarted meanwhile, on another port.
        let look = Client::of(folder).and_then(|client| {
            let read = |&group| {
                let (_, mut spots) = map::read(group, map::unix_s(), &client)?;
                spots.iter_mut().filter(|it| it.may_be_shared()).for_each(|it| it.id += &own);
                if let Err(error) = told.add(group, &spots) {
                    out.note(&format!("A later feed will not know of these markers: {error:#}"));
                }
                Ok(spots)
            };
            // A group that has been deleted has an empty map, even if it has come back as a request.
            let listed = lookup::groups(&client)?;
            let left =
                groups.iter().filter(|&&id| listed.iter().any(|it| it.id == id && !it.is_request));
            left.map(read).collect::<Result<Vec<_>>>()
        });
        // After the look, so that nothing which is later than a renewal goes out under the old keys.
        ensure!(
            package::authority(folder).as_ref() == Some(&authority),
            "this feed has ended, since its keys have been renewed or deleted; start it again"
        );
        match look.map(|it| it.concat()) {
            Ok(all) => spots.send_modify(|it| it.replace(all, map::unix_s())),
            Err(error) => out.note(&format!("The feed stands still: {error:#}")),
        }
        std::thread::sleep(LOOK_EVERY);
    }
}

async fn accept(listener: TcpListener, tls: TlsAcceptor, spots: watch::Receiver<Picture>) {
    let mut clients = JoinSet::<io::Result<()>>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else { continue };
        while clients.try_join_next().is_some() {}
        let (handshake, spots) = (tls.accept(stream), spots.clone());
        if clients.len() < MOST_CLIENTS {
            clients.spawn(async move {
                let (mut from, to) = io::split(timeout(HANDSHAKE_TIME, handshake).await??);
                let mut nowhere = io::sink();
                tokio::select! {
                    end = io::copy(&mut from, &mut nowhere) => end.map(drop),
                    end = feed(to, spots) => end,
                }
            });
        }
    }
}
