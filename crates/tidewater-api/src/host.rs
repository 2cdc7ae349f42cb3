//! What the API needs of the device that it runs on, apart from the node.

use std::{net::SocketAddr, time::Duration};

use futures_util::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tidewater_core::{GroupId, IpNet, PersonId, identity::Card};
use utoipa::ToSchema;

use crate::{Problem, app::IndexWork, backups::OwnIdentity, handle::CallError};

/// How often a device compares the node's papers with those that it keeps with the identity.
pub const PAPERS_INTERVAL: Duration = Duration::from_secs(10);

/// A device's files, links, timers and threads. An error that is text is shown to the user.
pub trait Host: Send + Sync {
    /// Those who have been found on the local network.
    fn nearby(&self) -> Vec<Nearby>;
    /// Whether it looks for them, and lets them find it.
    fn is_findable(&self) -> bool;
    /// Switches that. An error says that a restart will undo it.
    fn set_findable(&self, is_findable: bool) -> Result<(), String>;
    /// Keeps beside the store whether the node carries mail, if there is such a place.
    fn remember_carrying(&self, _is_carrying: bool) {}
    /// The card that those nearby are shown is out of date.
    fn card_changed(&self);
    /// Gives others this address from now on.
    fn choose_address(&self, address: SocketAddr) -> BoxFuture<'_, Result<(), CallError>>;
    /// Goes by this subnet, site and access point from now on. For one that is left out, it goes by its links.
    fn place(
        &self,
        subnet: Option<IpNet>,
        site: Option<String>,
        access_point: Option<[u8; 6]>,
    ) -> BoxFuture<'_, Result<(), CallError>>;
    /// Its identity, if a client may back that up and restore it, as on a phone that has no command line.
    fn own_identity(&self) -> Option<&dyn OwnIdentity>;
    /// The stores that were damaged.
    fn stores_set_aside(&self) -> Vec<SetAside>;
    /// The groups that it was provisioned for.
    fn kit_groups(&self) -> Result<Vec<KitGroup>, String>;
    /// Ends after this long.
    fn sleep(&self, time: Duration) -> BoxFuture<'static, ()>;
    /// Runs `work` where it does not hold up the node, if there is such a place.
    fn run_aside(&self, work: Box<dyn FnOnce() + Send>);
    /// Runs `work` on an index that has every event which the node had when this was called. If that
    /// fails it may be run again, on an index that is built anew.
    fn with_index(&self, work: IndexWork) -> BoxFuture<'_, Result<(), Problem>>;
}

/// Technicians who agree on a site's name need not agree on its capitals.
pub fn site_name(typed: Option<&str>) -> Option<String> {
    typed.map(|it| it.trim().to_lowercase()).filter(|it| !it.is_empty())
}

/// Someone whose node is on the local network.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Nearby {
    /// The person.
    pub id: PersonId,
    /// What they call themselves. Anyone can choose any name: compare safety numbers.
    pub name: String,
    /// Their contact card.
    pub card: String,
}

impl Nearby {
    /// The owner of a card.
    pub fn of(card: &Card) -> Nearby {
        Nearby { id: card.profile.person, name: card.profile.name.clone(), card: card.to_text() }
    }
}

/// A damaged store that was moved out of the way.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SetAside {
    /// Where its files are now.
    pub folder: String,
    /// When that was, by this device's wall clock.
    pub at_unix_s: i64,
    /// Whether the node lost only its latest writes. Otherwise it started empty.
    pub is_only_journal: bool,
}

/// A group that a roster lists this node's user in.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct KitGroup {
    /// Its name on the roster.
    pub name: String,
    /// Its ID, if the kit's maker knew that.
    pub id: Option<GroupId>,
    /// The name of the person whose node holds the invitation. None if a member has to add the user.
    pub founder: Option<String>,
}
