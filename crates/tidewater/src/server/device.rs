//! This computer, as the API sees it.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use futures_util::future::BoxFuture;
use tidewater_api::{
    Problem,
    app::{IndexWork, keeper::IndexKeeper},
    handle::{CallError, NodeHandle},
    host::{Host, KitGroup, Nearby, SetAside},
};
use tidewater_core::{Identity, IpNet};

use crate::{discovery::Discovery, folder::Folder, gate::Gate, interfaces::Interfaces, kit};

/// The parts of the program that stand beside the node.
pub struct Device {
    /// The node.
    pub node: NodeHandle,
    /// Whose node it is.
    pub identity: Identity,
    /// Its data folder.
    pub folder: Folder,
    /// Its links.
    pub interfaces: Interfaces,
    /// The search for people nearby.
    pub discovery: Discovery,
    /// Its gate for phones.
    pub gate: Arc<Gate>,
    /// The app's index.
    pub index: IndexKeeper,
}

impl Host for Device {
    fn nearby(&self) -> Vec<Nearby> {
        let heard = self.discovery.neighbours().into_iter().map(|it| it.listing);
        let all = std::collections::BTreeMap::from_iter(
            heard.chain(self.gate.nearby()).map(|it| (it.id, it)),
        );
        let mut nearby = Vec::from_iter(all.into_values());
        nearby.sort_by(|a, b| a.name.cmp(&b.name));
        nearby
    }

    fn is_findable(&self) -> bool {
        self.discovery.is_enabled()
    }

    fn set_findable(&self, is_findable: bool) -> Result<(), String> {
        self.discovery.set_enabled(is_findable);
        self.folder.remember_hidden(!is_findable).map_err(|error| error.to_string())
    }

    fn remember_carrying(&self, is_carrying: bool) {
        self.folder.remember_carrying(is_carrying);
    }

    fn card_changed(&self) {
        self.discovery.card_changed();
    }

    fn choose_address(&self, address: SocketAddr) -> BoxFuture<'_, Result<(), CallError>> {
        Box::pin(self.interfaces.choose(&self.node, address))
    }

    fn place(
        &self,
        subnet: Option<IpNet>,
        site: Option<String>,
    ) -> BoxFuture<'_, Result<(), CallError>> {
        Box::pin(async move { self.interfaces.place(&self.node, subnet, site.as_deref()).await })
    }

    fn stores_set_aside(&self) -> Vec<SetAside> {
        self.folder.stores_set_aside()
    }

    fn kit_groups(&self) -> Result<Vec<KitGroup>, String> {
        kit::load(&self.folder, &self.identity).map_err(|error| format!("{error:#}"))
    }

    fn sleep(&self, time: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(time))
    }

    fn run_aside(&self, work: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(work);
    }

    fn with_index(&self, work: IndexWork) -> BoxFuture<'_, Result<(), Problem>> {
        Box::pin(self.index.ask(work))
    }
}
