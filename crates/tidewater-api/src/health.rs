//! The route for the mesh's health.

use serde::Deserialize;
use tidewater_core::{GroupId, api::MeshHealth};
use utoipa::IntoParams;

use crate::{Api, Json, Query, Reply, Routes};

pub(super) fn routes() -> Routes {
    Routes::new().with(route!(mesh_health))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Whose {
    /// Only this group's members, and not those of all that the user has accepted.
    group: Option<GroupId>,
}

/// How each member's device is doing. It answers at once with what is known, and has them asked for the
/// next ten seconds. So ask again every few seconds while someone looks, or until `to_ask` is 0.
#[utoipa::path(get, path = "/v1/health", tag = "node", params(Whose),
    responses((status = OK, body = MeshHealth)))]
async fn mesh_health(api: Api, Query(Whose { group }): Query<Whose>) -> Reply<MeshHealth> {
    Ok(Json(api.node.inquire(move |node, now| node.health(now, group)).await?))
}
