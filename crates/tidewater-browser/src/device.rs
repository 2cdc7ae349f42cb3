//! The phone, as the API sees it.

use std::{net::SocketAddr, time::Duration};

use futures_util::future::BoxFuture;
use tidewater_api::{
    Problem,
    app::{IndexWork, keeper::IndexKeeper},
    handle::{CallError, NodeHandle},
    host::{Host, KitGroup, Nearby, PAPERS_INTERVAL, SetAside, site_name},
};
use tidewater_core::IpNet;

use crate::{
    browser, files,
    line::{self, Place},
};

pub struct Phone {
    pub node: NodeHandle,
    pub index: IndexKeeper,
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
    ) -> BoxFuture<'_, Result<(), CallError>> {
        self.move_to(|it| (it.subnet, it.site) = (subnet, site_name(site.as_deref())))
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
