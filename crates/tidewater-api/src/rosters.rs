//! The route by which a node founds a group that a kit has planned for it.

use serde::{Deserialize, Serialize};
use tidewater_core::{GroupId, PlannedGroup, api::Error};
use utoipa::ToSchema;

use super::{
    Api, Json, Reply, Routes,
    groups::{Created, ensure_unreserved},
};

pub(super) fn routes() -> Routes {
    Routes::new().with(route!(found_planned))
}

/// The row of a kit's `joins.csv` that founds a group.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Planned {
    /// The group's ID, which follows from the rest.
    pub id: GroupId,
    /// Its name.
    pub name: String,
    /// Its founder's card, as the kit has it.
    pub card: String,
    /// What tells it from other groups of that name and founder.
    pub nonce: String,
}

/// Founds a group that a kit has planned for this node. It is safe to repeat.
#[utoipa::path(post, path = "/v1/roster-groups", tag = "groups",
    responses((status = OK, body = Created)))]
async fn found_planned(api: Api, Json(row): Json<Planned>) -> Reply<Created> {
    ensure_unreserved(&row.name)?;
    let plan = PlannedGroup::new(&row.name, &row.card, &row.nonce)?;
    (plan.id() == row.id).then_some(()).ok_or(Error::UnknownGroup)?;
    let id = api.node.command(move |node, now| node.create_planned_group(now, plan)).await?;
    Ok(Json(Created { id }))
}
