//! Routes for sending. Reading is in `events`.

use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, MessageId,
    api::{Content, Delivery},
};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::{Api, Json, Path, Reply, Routes};

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(send)).routes(routes!(delivery))
}

/// A message to send.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Draft {
    /// What it says.
    #[serde(flatten)]
    pub content: Content,
    /// Makes the send safe to retry: the same key gives the same ID, and sends nothing more.
    #[serde(default)]
    pub retry_key: Option<String>,
}

/// A message that is on this node's disk. Events tell when it is sent and saved.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Accepted {
    /// Its ID, which is the same at every reader.
    pub id: MessageId,
}

/// Sends a message to a group.
#[utoipa::path(post, path = "/v1/groups/{group}/messages", tag = "messages",
    params(("group" = GroupId, Path)), responses((status = OK, body = Accepted)))]
async fn send(api: Api, Path(group): Path<GroupId>, Json(draft): Json<Draft>) -> Reply<Accepted> {
    let Draft { content, retry_key } = draft;
    let id =
        api.node.command(move |node, now| node.send(now, group, content, retry_key.as_deref()));
    Ok(Json(Accepted { id: id.await? }))
}

/// The state of one of this node's messages, its epoch, and who holds it.
#[utoipa::path(get, path = "/v1/groups/{group}/messages/{id}", tag = "messages",
    params(("group" = GroupId, Path), ("id" = MessageId, Path)),
    responses((status = OK, body = Delivery)))]
async fn delivery(api: Api, Path((group, id)): Path<(GroupId, MessageId)>) -> Reply<Delivery> {
    Ok(Json(api.node.read(move |node, _| node.delivery(group, id)).await?))
}
