//! Routes about this node itself.

use std::{net::SocketAddr, time::Duration};

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewater_core::{
    IpNet, Node, PersonId,
    api::{Peer, Stats, Warnings, Whereabouts},
};
use utoipa::ToSchema;

use super::{Api, Json, Problem, Reply, Routes};
use crate::{
    handle::Space,
    host::{KitGroup, SetAside},
};

/// How long the warnings wait for members who have just been asked the time. Later answers count the next time.
const CLOCKS_ANSWER_IN: Duration = Duration::from_millis(100);

pub(super) fn routes() -> Routes {
    Routes::new()
        .with(route!(me, set_name))
        .with(route!(whereabouts, set_address))
        .with(route!(set_place))
        .with(route!(papers))
        .with(route!(stats))
        .with(route!(disk))
        .with(route!(awaited_groups))
        .with(route!(peers))
        .with(route!(warnings))
}

/// The person whose node this is.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Me {
    /// Their ID.
    pub id: PersonId,
    /// None until they have chosen one.
    pub name: Option<String>,
    /// Their contact card, with which others add them to groups.
    pub card: String,
    /// The cursor of the node's last event, or 0.
    pub cursor: u64,
}

impl Me {
    pub(crate) fn of(node: &Node) -> Me {
        let name = node.name().map(str::to_owned);
        Me { id: node.id(), name, card: node.card(), cursor: node.cursor() }
    }
}

/// The disk that holds this node's data.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Disk {
    /// Its room.
    #[serde(flatten)]
    pub space: Space,
    /// The stores that were damaged, each until its folder is deleted. The node started empty in
    /// their place, so whatever no other member held is gone.
    pub set_aside: Vec<SetAside>,
    /// Whether it is quite full. The node then only shows what it has, and talks to nobody.
    pub is_read_only: bool,
}

/// A name for a person or a group.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Name {
    /// 1 to 80 characters, on one line.
    pub name: String,
}

/// Where others should send to.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Address {
    /// An IP address and a port.
    #[schema(value_type = String, example = "10.4.7.21:4747")]
    pub address: SocketAddr,
}

/// Where a node is. For what is left out, it goes by its interfaces.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OwnPlace {
    /// The addresses that it reaches without a router.
    #[schema(value_type = Option<String>, example = "10.4.7.0/24")]
    pub subnet: Option<IpNet>,
    /// A name for the camp or building that it is in.
    pub site: Option<String>,
    /// The BSSID that it has joined, for a node that may not ask the kernel. A node in a browser goes by its gate's.
    #[schema(example = "02:00:5e:10:00:01")]
    pub access_point: Option<String>,
}

/// Who this node is.
#[utoipa::path(get, path = "/v1/me", tag = "node", responses((status = OK, body = Me)))]
async fn me(api: Api) -> Reply<Me> {
    Ok(Json(api.node.read(|node, _| Ok(Me::of(node))).await?))
}

/// Chooses the name on this node's card.
#[utoipa::path(put, path = "/v1/me", tag = "node", responses((status = OK, body = Me)))]
async fn set_name(api: Api, Json(body): Json<Name>) -> Reply<Me> {
    api.node.command(move |node, now| node.set_name(now, &body.name)).await?;
    api.host.card_changed();
    me(api).await
}

/// How others find this node.
#[utoipa::path(get, path = "/v1/me/address", tag = "node",
    responses((status = OK, body = Whereabouts)))]
async fn whereabouts(api: Api) -> Reply<Whereabouts> {
    Ok(Json(api.node.read(|node, _| Ok(node.whereabouts())).await?))
}

/// Gives the node one address from now on, in place of those that its interfaces have.
#[utoipa::path(put, path = "/v1/me/address", tag = "node", responses((status = OK, body = Me)))]
async fn set_address(api: Api, Json(Address { address }): Json<Address>) -> Reply<Me> {
    if !can_be_sent_to(address) {
        let advice = "nobody can send there; give the address and port that others reach";
        return Err(Problem::new(StatusCode::BAD_REQUEST, "bad_address", advice));
    }
    api.host.choose_address(address).await?;
    me(api).await
}

/// Whether it names one host and one port.
pub fn can_be_sent_to(address: SocketAddr) -> bool {
    !address.ip().is_unspecified() && address.port() != 0
}

/// Replaces `--subnet` and `--site` until the next start.
#[utoipa::path(put, path = "/v1/me/place", tag = "node",
    responses((status = OK, body = Whereabouts)))]
async fn set_place(
    api: Api,
    Json(OwnPlace { subnet, site, access_point }): Json<OwnPlace>,
) -> Reply<Whereabouts> {
    let advice = "an access point is six bytes in hexadecimal, with colons between them";
    let refusal = || Problem::new(StatusCode::BAD_REQUEST, "bad_address", advice);
    let access_point = access_point.map(|it| read_bssid(&it).ok_or_else(refusal)).transpose()?;
    api.host.place(subnet, site, access_point).await?;
    whereabouts(api).await
}

fn read_bssid(text: &str) -> Option<[u8; 6]> {
    let bytes = text.split(':').map(|it| u8::from_str_radix(it, 16).ok());
    bytes.collect::<Option<Vec<_>>>()?.try_into().ok()
}

/// Counts since the node started.
#[utoipa::path(get, path = "/v1/stats", tag = "node", responses((status = OK, body = Stats)))]
async fn stats(api: Api) -> Reply<Stats> {
    Ok(Json(api.node.read(|node, _| Ok(node.stats())).await?))
}

/// How much room the disk has, when it will be full, and whether data on it was damaged.
#[utoipa::path(get, path = "/v1/disk", tag = "node", responses((status = OK, body = Disk)))]
async fn disk(api: Api) -> Json<Disk> {
    let (space, is_read_only) = (api.node.space(), api.node.is_read_only());
    Json(Disk { space, set_aside: api.host.stores_set_aside(), is_read_only })
}

/// Another version of the program, a wrong clock, or one identity on two devices.
#[utoipa::path(get, path = "/v1/warnings", tag = "node", responses((status = OK, body = Warnings)))]
async fn warnings(api: Api) -> Reply<Warnings> {
    if api.node.inquire(|node, now| Ok(node.compare_clocks(now))).await? {
        api.host.sleep(CLOCKS_ANSWER_IN).await;
    }
    Ok(Json(api.node.read(|node, now| Ok(node.warnings(now))).await?))
}

/// What a backup has beside the secret.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Papers {
    /// Whose they are.
    pub id: PersonId,
    /// Only that identity opens them. None while the node has nothing new to say.
    pub sealed: Option<Vec<u8>>,
}

/// This node's certificate and a few colleagues' cards, sealed for a backup.
#[utoipa::path(get, path = "/v1/me/papers", tag = "node", responses((status = OK, body = Papers)))]
async fn papers(api: Api) -> Reply<Papers> {
    Ok(Json(api.node.read(|node, _| Ok(Papers { id: node.id(), sealed: node.papers() })).await?))
}

/// The groups that this node was provisioned for, and has not been invited to yet.
#[utoipa::path(get, path = "/v1/me/awaited", tag = "node", responses((status = OK, body = [KitGroup])))]
async fn awaited_groups(api: Api) -> Reply<Vec<KitGroup>> {
    let listed = kit_groups(&api)?;
    Ok(Json(api.node.read(|node, _| Ok(awaited(listed, node))).await?))
}

fn kit_groups(api: &Api) -> Result<Vec<KitGroup>, Problem> {
    let listed = api.host.kit_groups();
    listed.map_err(|error| Problem::new(StatusCode::SERVICE_UNAVAILABLE, "disk_failing", error))
}

/// Those of the list that the node has not had. One that its user has left and deleted has come.
fn awaited(mut listed: Vec<KitGroup>, node: &Node) -> Vec<KitGroup> {
    let had = node.groups().into_iter().filter_map(|id| node.first_name_of(id));
    let had = Vec::from_iter(had.map(|it| it.to_lowercase()));
    listed.retain(|it| match it.id {
        Some(id) => node.awaits(id),
        None => !had.contains(&it.name.to_lowercase()),
    });
    listed
}

/// Those whom this node has tried to talk to, and whether they answer.
#[utoipa::path(get, path = "/v1/peers", tag = "node", responses((status = OK, body = [Peer])))]
async fn peers(api: Api) -> Reply<Vec<Peer>> {
    Ok(Json(api.node.read(|node, now| Ok(node.peers(now))).await?))
}
