//! Routes for a group's map, and for sharing where this device is. A marker is a message.

pub mod spots;

use axum::{http::header, response::IntoResponse};
use serde::{Deserialize, Serialize};
use spots::{Format, Spot};
use tidewater_core::{
    GroupId, Node, Now,
    api::{GroupMap, Location},
};
use utoipa::{IntoParams, ToSchema};

use crate::{Api, Json, Path, Problem, Query, Reply, Routes};

pub(super) fn routes() -> Routes {
    Routes::new()
        .with(route!(map))
        .with(route!(export_map))
        .with(route!(share_location, hide_location))
        .with(route!(location_shares, locate))
}

/// Where a group's members last were, and its markers. No event tells of a new location, so ask again.
#[utoipa::path(get, path = "/v1/groups/{group}/map", tag = "map",
    params(("group" = GroupId, Path)), responses((status = OK, body = GroupMap)))]
async fn map(api: Api, Path(group): Path<GroupId>) -> Reply<GroupMap> {
    Ok(Json(whole_map(&api, group).await?))
}

/// A page of markers in each turn of the node, so that any number hold up nothing else.
async fn whole_map(api: &Api, group: GroupId) -> Result<GroupMap, Problem> {
    let (mut map, mut next) = api.node.read(move |node, now| node.start_of_map(now, group)).await?;
    while let Some(from) = next {
        let more =
            move |node: &Node, _| node.continue_map(group, &mut map, &from).map(|it| (map, it));
        (map, next) = api.node.read(more).await?;
    }
    Ok(map)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Wanted {
    /// What to write it as.
    #[param(inline)]
    format: Format,
}

/// The same as a file for other programs.
#[utoipa::path(get, path = "/v1/groups/{group}/map/export", tag = "map",
    params(("group" = GroupId, Path), Wanted),
    responses((status = OK, body = String, content_type = "application/xml")))]
async fn export_map(
    api: Api,
    Path(id): Path<GroupId>,
    Query(Wanted { format }): Query<Wanted>,
) -> Result<impl IntoResponse, Problem> {
    let map = whole_map(&api, id).await?;
    let (group, now) = api.node.read(move |node, now| Ok((node.group(now, id)?, now))).await?;
    let headers =
        [(header::CONTENT_TYPE, "application/xml"), (header::CONTENT_DISPOSITION, "attachment")];
    Ok((headers, format.write(&Spot::all(&map, &group, now.unix_s))))
}

/// For how long to share.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Shift {
    /// From now.
    #[schema(minimum = 1, maximum = 24)]
    pub hours: u32,
}

/// A group that is told where this device is.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct LocationShare {
    /// That group.
    pub group: GroupId,
    /// For how many seconds more.
    pub left_s: u64,
    /// The latest that any client has given for it. The group's map has the one that was last sent.
    pub location: Option<Location>,
}

fn shares(node: &Node, now: Now) -> Vec<LocationShare> {
    let all = node.sharings(now).into_iter();
    all.map(|(group, (left, location))| LocationShare { group, left_s: left.as_secs(), location })
        .collect()
}

/// Has a group told of each location that this node is given from now on, for some hours.
#[utoipa::path(put, path = "/v1/groups/{group}/location", tag = "map",
    params(("group" = GroupId, Path)), responses((status = OK, body = Vec<LocationShare>)))]
async fn share_location(
    api: Api,
    Path(group): Path<GroupId>,
    Json(Shift { hours }): Json<Shift>,
) -> Reply<Vec<LocationShare>> {
    let share = move |node: &mut Node, now| {
        node.share_location(now, group, hours).map(|()| shares(node, now))
    };
    Ok(Json(api.node.command(share).await?))
}

/// Ends that, and takes this node off the maps of the members in reach.
#[utoipa::path(delete, path = "/v1/groups/{group}/location", tag = "map",
    params(("group" = GroupId, Path)), responses((status = OK, body = Vec<LocationShare>)))]
async fn hide_location(api: Api, Path(group): Path<GroupId>) -> Reply<Vec<LocationShare>> {
    let hide =
        move |node: &mut Node, now| node.hide_location(now, group).map(|()| shares(node, now));
    Ok(Json(api.node.command(hide).await?))
}

/// The groups that are told where this device is.
#[utoipa::path(get, path = "/v1/location", tag = "map", responses((status = OK, body = Vec<LocationShare>)))]
async fn location_shares(api: Api) -> Reply<Vec<LocationShare>> {
    Ok(Json(api.node.read(|node, now| Ok(shares(node, now))).await?))
}

/// The same, and says where it is now. Call it as often as you like: the node paces what it sends.
#[utoipa::path(put, path = "/v1/location", tag = "map", responses((status = OK, body = Vec<LocationShare>)))]
async fn locate(api: Api, Json(location): Json<Location>) -> Reply<Vec<LocationShare>> {
    let locate = move |node: &mut Node, now| node.locate(now, location).map(|()| shares(node, now));
    // A browser gives the next in a moment. One that is typed comes once, and has to outlast a restart.
    Ok(Json(match location.accuracy_m {
        Some(_) => api.node.inquire(locate).await?,
        None => api.node.command(locate).await?,
    }))
}
