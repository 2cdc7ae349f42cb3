//! Routes that read conversations from the index.

use serde::Deserialize;
use tidewater_core::{
    GroupId, MessageId, Node,
    api::{DeliveryState, Group},
};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::{
    Indexed,
    index::{Conversation, Found, Page, Place, Search},
};
use crate::api::{Api, Json, Path, Query, Reply, Routes};

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(cursor))
        .routes(routes!(list_conversations))
        .routes(routes!(entries))
        .routes(routes!(mark_read))
        .routes(routes!(search))
        .routes(routes!(watch))
}

/// The cursor of the node's last event as a string, since JavaScript would round the number.
#[utoipa::path(get, path = "/v1/app/cursor", tag = "app",
    responses((status = OK, body = String, content_type = "application/json")))]
async fn cursor(api: Api) -> Reply<String> {
    Ok(Json(api.node.read(|node, _| Ok(node.cursor().to_string())).await?))
}

/// What is unread in each group, and its last entry.
#[utoipa::path(get, path = "/v1/app/conversations", tag = "app",
    responses((status = OK, body = [Conversation])))]
async fn list_conversations(api: Api, keeper: Indexed) -> Reply<Vec<Conversation>> {
    let groups = api.node.read(|node, _| Ok(node.groups())).await?;
    let all = keeper.ask(move |index| groups.iter().map(|&g| index.conversation(g)).collect());
    Ok(Json(all.await?))
}

/// A group that someone is looking at. The node checks on a few members who have been silent.
#[utoipa::path(post, path = "/v1/app/conversations/{group}/watch", tag = "app",
    params(("group" = GroupId, Path)), responses((status = OK, body = Group)))]
async fn watch(api: Api, Path(group): Path<GroupId>) -> Reply<Group> {
    let look =
        move |node: &mut Node, now| node.watch(now, group).and_then(|()| node.group(now, group));
    Ok(Json(api.node.command(look).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Middle {
    /// The place to give entries on both sides of. The default is the end.
    around: Option<Place>,
    /// A message whose place to take instead, if it is here.
    message: Option<MessageId>,
}

/// A stretch of a conversation, in causal order.
#[utoipa::path(get, path = "/v1/app/conversations/{group}/entries", tag = "app",
    params(("group" = GroupId, Path), Middle), responses((status = OK, body = Page)))]
async fn entries(
    api: Api,
    keeper: Indexed,
    Path(group): Path<GroupId>,
    Query(middle): Query<Middle>,
) -> Reply<Page> {
    let page = keeper.ask(move |index| {
        let message = middle.message.map(|id| index.place_of(group, id)).transpose()?.flatten();
        index.page(group, message.or(middle.around).unwrap_or(Place::END))
    });
    let mut page = page.await?;
    // Who holds a message that is not yet saved can change without an event.
    let with_holders = api.node.read(move |node, _| {
        let deliveries = page.entries.iter_mut().filter_map(|entry| entry.delivery.as_mut());
        for delivery in deliveries.filter(|delivery| delivery.state == DeliveryState::Sent) {
            if let Ok(latest) = node.delivery(group, delivery.id) {
                *delivery = latest;
            }
        }
        Ok(page)
    });
    Ok(Json(with_holders.await?))
}

/// What the user has had in view.
#[derive(Deserialize, ToSchema)]
struct Seen {
    /// These are read now, and so is all before the last of them that did not arrive late.
    seen: Vec<Place>,
    /// From the page that they were on. Whatever has arrived since stays unread.
    as_of: i64,
}

/// Marks messages as read. No one else is told.
#[utoipa::path(post, path = "/v1/app/conversations/{group}/read", tag = "app",
    params(("group" = GroupId, Path)), responses((status = OK, body = Conversation)))]
async fn mark_read(
    keeper: Indexed,
    Path(group): Path<GroupId>,
    Json(body): Json<Seen>,
) -> Reply<Conversation> {
    let conversation = keeper.ask(move |index| {
        index.mark_read(group, &body.seen, body.as_of)?;
        index.conversation(group)
    });
    Ok(Json(conversation.await?))
}

/// Finds messages, the latest to arrive first.
#[utoipa::path(get, path = "/v1/app/conversations/{group}/search", tag = "app",
    params(("group" = GroupId, Path), Search), responses((status = OK, body = Found)))]
async fn search(
    keeper: Indexed,
    Path(group): Path<GroupId>,
    Query(search): Query<Search>,
) -> Reply<Found> {
    Ok(Json(keeper.ask(move |index| index.search(group, &search)).await?))
}
