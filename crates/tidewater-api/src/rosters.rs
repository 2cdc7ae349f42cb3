//! What tells a roster's groups from others of the same name, and founds those that no kit has.

use serde::{Deserialize, Serialize};
use tidewater_core::api::Founding;
use utoipa::ToSchema;

use super::{
    Api, Json, Query, Reply, Routes,
    groups::{Created, ensure_unreserved},
    node::{Name, kit_groups},
    retry::Retry,
};
use crate::host::KitGroup;

pub(super) fn routes() -> Routes {
    Routes::new().with(route!(origins, found_for_roster))
}

/// Where a node's groups come from. No member can change any of it, as any can change a name.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Origins {
    /// The groups that its kit lists.
    pub kit: Vec<KitGroup>,
    /// How each of its groups began.
    pub foundings: Vec<Founding>,
}

/// The groups that this node's kit lists, and how each of its groups began.
#[utoipa::path(get, path = "/v1/roster-groups", tag = "groups",
    responses((status = OK, body = Origins)))]
async fn origins(api: Api) -> Reply<Origins> {
    let foundings = api.node.read(|node, _| Ok(node.foundings())).await?;
    Ok(Json(Origins { kit: kit_groups(&api)?, foundings }))
}

/// Founds a group, marked as the one of that name which a roster asks this node to found.
#[utoipa::path(post, path = "/v1/roster-groups", tag = "groups", params(Retry),
    responses((status = OK, body = Created)))]
async fn found_for_roster(
    api: Api,
    Query(retry): Query<Retry>,
    Json(Name { name }): Json<Name>,
) -> Reply<Created> {
    ensure_unreserved(&name)?;
    let found = retry.once(&api, ("roster", name.clone()), move |node, now| {
        node.create_group_for_roster(now, &name)
    });
    Ok(Json(Created { id: found.await? }))
}
