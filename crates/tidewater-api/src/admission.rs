//! The route by which a node takes what a desk has given it.

use serde::{Deserialize, Serialize};
use tidewater_core::{GroupId, Node, api::check_name};
use utoipa::ToSchema;

use crate::{Api, Json, Reply, Routes, node::Me};

pub(super) fn routes() -> Routes {
    Routes::new().with(route!(take_admission))
}

/// What a desk gives a phone. It holds no secret.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Admission {
    /// The name for its card.
    pub name: String,
    /// Its enrolment in the desk's organisation, if there is one.
    #[serde(default)]
    pub enrolment: Option<String>,
    /// The groups whose invitations it need not be asked about.
    #[serde(default)]
    pub groups: Vec<GroupId>,
}

/// Takes a name, joins an organisation for good, and accepts some groups in advance.
#[utoipa::path(post, path = "/v1/me/admission", tag = "node", responses((status = OK, body = Me)))]
async fn take_admission(api: Api, Json(body): Json<Admission>) -> Reply<Me> {
    let Admission { name, enrolment, groups } = body;
    check_name(&name)?;
    let take = move |node: &mut Node, now| {
        enrolment.map(|it| node.enrol(now, &it)).transpose()?;
        node.set_name(now, &name)?;
        groups.into_iter().for_each(|it| node.accept_in_advance(it));
        Ok(Me::of(node))
    };
    let me = api.node.command(take).await?;
    api.host.card_changed();
    Ok(Json(me))
}
