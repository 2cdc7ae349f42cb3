//! The phone, as the API sees it.

use std::{net::SocketAddr, time::Duration};

use futures_util::future::BoxFuture;
use tidewater_api::{
    Problem,
    app::{IndexWork, keeper::IndexKeeper},
    backups::OwnIdentity,
    handle::{CallError, NodeHandle},
    host::{Host, KitGroup, Nearby, PAPERS_INTERVAL, SetAside, site_name},
    identity_file::{Parts, SALT_BYTES},
};
use tidewater_core::{IpNet, codec};
use zeroize::Zeroizing;

use crate::{
    browser, files,
    line::{self, Place},
};

pub struct Phone {
    pub node: NodeHandle,
    pub index: IndexKeeper,
    pub secret: Zeroizing<[u8; 32]>,
}

impl OwnIdentity for Phone {
    fn secret(&self) -> Zeroizing<[u8; 32]> {
        self.secret.clone()
    }

    fn papers(&self) -> Vec<u8> {
        files::kept("papers").ok().flatten().unwrap_or_default()
    }

    fn salt(&self) -> [u8; SALT_BYTES] {
        codec::prefix(&*browser::random_bytes())
    }

    /// The worker ends once it has answered, and the page starts another.
    fn replace(&self, file: &Parts) -> Result<(), String> {
        crate::secret::stage(file).map_err(|it| it.to_string())?;
        browser::run_after(Duration::ZERO, || browser::fail("a backup is being restored"));
        Ok(())
    }
}

impl Phone {
    fn move_to(&self, change: impl FnOnce(&mut Place)) -> BoxFuture<'_, Result<(), CallError>> {
        let lease = line::replace(change);
        Box::pin(self.node.command(move |node, now| {
            lease.apply(node, now);
            line::announce();
            Ok(())
        }))
    }
}

impl Host for Phone {
    fn nearby(&self) -> Vec<Nearby> {
        if line::is_findable() { line::nearby() } else { Vec::new() }
    }

    fn is_findable(&self) -> bool {
        line::is_findable()
    }

    fn set_findable(&self, is_findable: bool) -> Result<(), String> {
        files::keep("is findable", is_findable)
            .map(|()| line::announce())
            .map_err(|it| it.to_string())
    }

    fn card_changed(&self) {
        line::announce();
    }

    fn choose_address(&self, address: SocketAddr) -> BoxFuture<'_, Result<(), CallError>> {
        self.move_to(|it| it.address = Some(address))
    }

    fn place(
        &self,
        subnet: Option<IpNet>,
        site: Option<String>,
        _access_point: Option<[u8; 6]>,
    ) -> BoxFuture<'_, Result<(), CallError>> {
        self.move_to(|it| (it.subnet, it.site) = (subnet, site_name(site.as_deref())))
    }

    fn own_identity(&self) -> Option<&dyn OwnIdentity> {
        Some(self)
    }

    fn stores_set_aside(&self) -> Vec<SetAside> {
        files::stores_set_aside()
    }

    /// A phone has no kit: its desk invites it at once.
    fn kit_groups(&self) -> Result<Vec<KitGroup>, String> {
        Ok(Vec::new())
    }

    fn sleep(&self, time: Duration) -> BoxFuture<'static, ()> {
        browser::sleep(time)
    }

    fn run_aside(&self, work: Box<dyn FnOnce() + Send>) {
        browser::run_after(Duration::ZERO, work);
    }

    fn with_index(&self, work: IndexWork) -> BoxFuture<'_, Result<(), Problem>> {
        Box::pin(self.index.ask(work))
    }
}

/// Keeps the papers beside the identity up to date. If there is no room, it tries again.
pub async fn renew_papers(node: NodeHandle) {
    loop {
        browser::sleep(PAPERS_INTERVAL).await;
        if let Ok(papers @ Some(_)) = node.read(|node, _| Ok(node.papers())).await
            && files::kept("papers").is_ok_and(|kept| kept != papers)
        {
            files::keep("papers", papers).ok();
        }
    }
}
