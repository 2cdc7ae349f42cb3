//! Routes for sending, and for learning where a message has got to. Reading is in `events`.

use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, MessageId, Node, Now, PersonId,
    api::{
        Addressees, Content, Delivery, DeliveryState, Error, Extension, Message, Position, RollCall,
    },
};
use utoipa::ToSchema;

use super::{Api, Json, Path, Problem, Reply, Routes, groups::Done, people};

pub(super) fn routes() -> Routes {
    Routes::new()
        .with(route!(send))
        .with(route!(delivery))
        .with(route!(unsent))
        .with(route!(send_anew, discard))
        .with(route!(roll_call, call_roll))
        .with(route!(acknowledge))
}

/// A message to send.
// It repeats the fields of `Content`, since serde can't refuse unknown ones beside a flattened type.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Draft {
    /// At most 16,384 bytes of UTF-8. It may be blank only beside a position or an extension.
    pub text: String,
    /// The message that this one answers.
    #[serde(default)]
    pub reply_to: Option<MessageId>,
    /// Where the sender is.
    #[serde(default)]
    pub position: Option<Position>,
    /// Goes ahead of other senders' traffic, and alerts the reader.
    #[serde(default)]
    pub urgent: bool,
    /// Those whom it is meant for above all. Every member can read it.
    #[serde(default)]
    pub mentions: Vec<PersonId>,
    /// Who is asked to acknowledge it.
    #[serde(default)]
    pub acknowledge: Option<Addressees>,
    /// What it carries beside that: at most 12,288 bytes, as they are sealed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub extensions: Vec<Extension>,
    /// Makes the send safe to retry: the same key gives the same ID, and sends nothing more.
    #[serde(default)]
    pub retry_key: Option<String>,
    /// Says that no earlier request has had that key. After a lost disk it then does not wait for other members.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub first_try: bool,
    /// For how long the client has held it, as while the node was off. It is dated that much earlier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waited_s: Option<u32>,
}

impl Draft {
    /// Its content, its extensions and its retry key.
    pub(crate) fn into_parts(
        self,
    ) -> Result<(Content, Vec<Extension>, Option<String>), super::Problem> {
        let Draft {
            text,
            reply_to,
            position,
            urgent,
            mentions,
            acknowledge,
            extensions,
            retry_key,
            first_try: _,
            waited_s: _,
        } = self;
        if extensions.iter().any(Extension::is_of_node) {
            let advice = "only a node makes that kind of extension; post a file's bytes to the group's /files, and a handover to its /handovers";
            let status = axum::http::StatusCode::BAD_REQUEST;
            return Err(super::Problem::new(status, "bad_extension", advice));
        }
        Ok((
            Content { text, reply_to, position, urgent, mentions, acknowledge },
            extensions,
            retry_key,
        ))
    }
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
    let (api, waited_s) = (api.trying(draft.first_try), draft.waited_s.unwrap_or(0));
    let (content, extensions, retry_key) = draft.into_parts()?;
    let Content { text, position, .. } = &content;
    if position.is_none() && extensions.is_empty() && tidewater_core::api::is_blank(text) {
        let advice = "the message is empty; give a text or a position";
        return Err(super::Problem::new(
            axum::http::StatusCode::BAD_REQUEST,
            "empty_message",
            advice,
        ));
    }
    accept(api, (group, retry_key), move |node, now, key| {
        node.backdated(waited_s, |node| node.send_with(now, group, content, &extensions, key))
    })
    .await
}

/// Sends to a group, under a retry key.
pub(crate) async fn accept(
    api: Api,
    (group, key): (GroupId, Option<String>),
    send: impl FnOnce(&mut Node, Now, Option<&str>) -> Result<MessageId, Error> + Send + 'static,
) -> Reply<Accepted> {
    let id = api.node.command(move |node, now| {
        if !node.has_sent(group, key.as_deref()) && people::is_deserted(node, now, group)? {
            return Ok(None);
        }
        send(node, now, key.as_deref()).map(Some)
    });
    Ok(Json(Accepted { id: id.await?.ok_or_else(people::deserted)? }))
}

/// The state of one of this node's messages, its epoch, and who holds it.
#[utoipa::path(get, path = "/v1/groups/{group}/messages/{id}", tag = "messages",
    params(("group" = GroupId, Path), ("id" = MessageId, Path)),
    responses((status = OK, body = Delivery)))]
async fn delivery(api: Api, Path((group, id)): Path<(GroupId, MessageId)>) -> Reply<Delivery> {
    let delivery = api.node.read(move |node, _| node.delivery(group, id)).await?;
    // A user acts on that word, so it has to be on the disk, and in the log, before it is given.
    if delivery.state == DeliveryState::Unsent {
        api.node.command(|_, _| Ok(())).await?;
    }
    Ok(Json(delivery))
}

/// The user's messages that were not sent, and wait for them to send or discard each. Oldest first.
#[utoipa::path(get, path = "/v1/groups/{group}/unsent", tag = "messages",
    params(("group" = GroupId, Path)), responses((status = OK, body = Vec<Message>)))]
async fn unsent(api: Api, Path(group): Path<GroupId>) -> Reply<Vec<Message>> {
    Ok(Json(api.node.read(move |node, _| node.unsent(group)).await?))
}

/// Sends one of those as a new message. A second call gives the same ID, and sends nothing more.
#[utoipa::path(post, path = "/v1/groups/{group}/unsent/{id}", tag = "messages",
    params(("group" = GroupId, Path), ("id" = MessageId, Path)),
    responses((status = OK, body = Accepted)))]
async fn send_anew(api: Api, Path((group, id)): Path<(GroupId, MessageId)>) -> Reply<Accepted> {
    if let Some(id) = api.node.command(move |node, _| Ok(node.successor(group, id))).await? {
        return Ok(Json(Accepted { id }));
    }
    let source = crate::forwards::source(&api, group, id).await?;
    accept(api, (group, None), move |node, now, _| {
        let sent = node.send_anew(now, group, id)?;
        source.inspect(|&it| node.note_source((group, sent), it));
        Ok(sent)
    })
    .await
}

/// Discards one of those.
#[utoipa::path(delete, path = "/v1/groups/{group}/unsent/{id}", tag = "messages",
    params(("group" = GroupId, Path), ("id" = MessageId, Path)),
    responses((status = OK, body = Done)))]
async fn discard(api: Api, Path((group, id)): Path<(GroupId, MessageId)>) -> Reply<Done> {
    api.node.command(move |node, now| node.discard(now, group, id)).await?;
    Ok(Json(Done {}))
}

/// Whom one of this node's messages is known to have reached, and who has acknowledged it. An admin, and a relief
/// to whom it was handed, can ask that of another's order, and learn most of it only by the `POST`.
#[utoipa::path(get, path = "/v1/groups/{group}/messages/{id}/roll-call", tag = "messages",
    params(("group" = GroupId, Path), ("id" = MessageId, Path)),
    responses((status = OK, body = RollCall)))]
async fn roll_call(api: Api, Path((group, id)): Path<(GroupId, MessageId)>) -> Reply<RollCall> {
    oversee(&api, (group, id), false).await
}

/// The same, and asks up to 25 of those who have not answered. Repeat it every second.
#[utoipa::path(post, path = "/v1/groups/{group}/messages/{id}/roll-call", tag = "messages",
    params(("group" = GroupId, Path), ("id" = MessageId, Path)),
    responses((status = OK, body = RollCall)))]
async fn call_roll(api: Api, Path((group, id)): Path<(GroupId, MessageId)>) -> Reply<RollCall> {
    oversee(&api, (group, id), true).await
}

/// Another's order has the code that it had before anyone could oversee one.
async fn oversee(api: &Api, message: (GroupId, MessageId), asks: bool) -> Reply<RollCall> {
    let call = api.node.inquire(move |node, now| match node.oversee(now, message, asks) {
        Err(Error::UnknownMessage) => Ok(None),
        call => call.map(Some),
    });
    let advice = "a roll call is for a message's sender, and an order's also for an admin, or a relief to whom \
        its sender has handed it; ask one, or check the message's ID";
    let refusal = || Problem::new(axum::http::StatusCode::NOT_FOUND, "unknown_message", advice);
    Ok(Json(call.await?.ok_or_else(refusal)?))
}

/// Acknowledges a message that asks for it. Its sender is told, however long that takes.
#[utoipa::path(post, path = "/v1/groups/{group}/messages/{id}/acknowledge", tag = "messages",
    params(("group" = GroupId, Path), ("id" = MessageId, Path)),
    responses((status = OK, body = Done)))]
async fn acknowledge(api: Api, Path((group, id)): Path<(GroupId, MessageId)>) -> Reply<Done> {
    api.node.command(move |node, now| node.acknowledge(now, group, id)).await?;
    Ok(Json(Done {}))
}
