//! The demo's nodes and links, and how they look from outside.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, PersonId,
    api::{EpochId, Group, Standing, TreeEpoch},
};
use tokio::sync::{Notify, watch};

use crate::{
    NodeIndex,
    director::Runner,
    link::LinkFault,
    processes::{Client, Fleet},
    scenario::{NodeFault, NodeSet},
};

/// How often something that is waited for is looked at.
pub const POLL: Duration = Duration::from_millis(20);

/// A fleet that many tasks can steer.
pub struct Stage {
    fleet: Mutex<Fleet>,
    nodes: NodeIndex,
    /// The places for browsers, which come after those nodes.
    browsers: Range<NodeIndex>,
    links: Mutex<Vec<String>>,
    is_split: Mutex<bool>,
    looks: Notify,
}

/// What `/v1/me` says.
#[derive(Deserialize)]
pub struct Me {
    pub id: PersonId,
    pub name: Option<String>,
    pub card: String,
}

/// The whole mesh, as no node can see it.
#[derive(Serialize)]
pub struct Picture {
    split: bool,
    group: Option<GroupId>,
    /// Those that answer.
    nodes: Vec<NodePicture>,
    /// For each member who is only a browser, where that opens its app.
    browsers: Vec<String>,
    /// The epoch trees of all of them together.
    epochs: Vec<TreeEpoch>,
}

#[derive(Serialize)]
struct NodePicture {
    id: PersonId,
    name: Option<String>,
    url: String,
    token: String,
    /// 0 in the west and 1 in the east.
    side: u8,
    /// None unless it believes that it is a member.
    epoch: Option<EpochId>,
}

impl Stage {
    pub fn new(fleet: Fleet, browsers: Range<NodeIndex>) -> Stage {
        let (nodes, (links, is_split, looks)) = (browsers.start, Default::default());
        Stage { fleet: Mutex::new(fleet), nodes, browsers, links, is_split, looks }
    }

    /// Opens the places for browsers, and gives the card of the latest to come.
    pub async fn admit_browsers(&self) -> Result<watch::Receiver<String>> {
        let (card, cards) = watch::channel(String::new());
        for node in self.browsers.clone() {
            let place = self.fleet.lock().lend(node)?;
            let link = super::browser::serve(place, card.clone()).await?;
            self.links.lock().push(link);
        }
        Ok(cards)
    }

    /// Once all have started, the links begin to lose datagrams.
    pub async fn wait_for_nodes(&self) {
        while (0..self.nodes).any(|node| self.client(node).is_err()) {
            tokio::time::sleep(POLL).await;
        }
        self.fleet.lock().change_links(&LinkFault::EndSetUp);
    }

    pub fn client(&self, node: NodeIndex) -> Result<Client> {
        self.fleet.lock().client(node).with_context(|| format!("there is no node {node}"))
    }

    /// The second half of the nodes.
    pub fn east(&self) -> NodeSet {
        (self.nodes / 2..self.nodes).into()
    }

    /// Splits the mesh between these nodes and all others.
    pub fn cut_off(&self, side: NodeSet) {
        let others = (0..self.browsers.end).filter(|node| !side.contains(*node)).collect();
        let sides = vec![side, others];
        self.fleet.lock().change_links(&LinkFault::Partition { sides, one_way: false });
        *self.is_split.lock() = true;
    }

    pub fn heal(&self) {
        self.fleet.lock().change_links(&LinkFault::Heal);
        *self.is_split.lock() = false;
    }

    pub fn inflict(&self, node: NodeIndex, fault: NodeFault) -> Result<()> {
        self.client(node)?;
        self.fleet.lock().inflict(node, fault);
        Ok(())
    }

    /// Waits until someone has asked for a picture, as the page does while it is open.
    pub async fn wait_for_a_look(&self) {
        self.looks.notified().await;
    }

    /// Asks every node how `group` stands.
    pub async fn picture(&self, group: Option<GroupId>) -> Result<Picture> {
        self.looks.notify_one();
        let (mut nodes, mut epochs) = (Vec::new(), BTreeMap::new());
        for node in 0..self.nodes {
            let client = self.client(node)?;
            let Ok(Me { id, name, .. }) = client.get("/v1/me").await else { continue };
            let mut epoch = None;
            if let Some(group) = group
                && let Ok(seen) = client.get::<Group>(&format!("/v1/groups/{group}")).await
            {
                epoch = seen.epoch.filter(|_| seen.standing != Standing::Out).map(|epoch| epoch.id);
                let tree: Vec<TreeEpoch> =
                    client.get(&format!("/v1/groups/{group}/epochs")).await?;
                epochs.extend(tree.into_iter().map(|epoch| (epoch.id, epoch)));
            }
            let (url, token) = (client.endpoint().url.clone(), client.endpoint().token.clone());
            let side = self.east().contains(node).into();
            nodes.push(NodePicture { id, name, url, token, side, epoch });
        }
        let epochs = epochs.into_values().collect();
        Ok(Picture {
            split: *self.is_split.lock(),
            group,
            nodes,
            browsers: self.links.lock().clone(),
            epochs,
        })
    }
}
