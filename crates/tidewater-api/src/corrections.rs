//! Routes for correcting and withdrawing one's own messages, and for answering an order with "unable".

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, MessageId, Node, PersonId,
    api::{Content, DeliveryState, Error, Extension, MAX_REPLACED, Message, Revision},
};
use utoipa::ToSchema;

use crate::{
    Api, Json, Path, Problem, Reply, Routes, logbook,
    messages::{Accepted, Draft},
};

pub(super) fn routes() -> Routes {
    Routes::new().with(route!(correction)).with(route!(unable))
}

/// What it takes to change a message. Give one of the drafts its text, and send it as any other.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Correction {
    /// Its versions that hold now, oldest first. Either draft replaces them all.
    pub current: Vec<Message>,
    /// It says, rings and asks as the last of those does. A file stays with the message that brought it.
    pub correction: Draft,
    /// It rings and asks so too, and says nothing.
    pub withdrawal: Draft,
    /// The members who could not read the message, and will read either draft.
    pub new_readers: Vec<PersonId>,
}

/// Drafts that correct or withdraw one of this node's messages, and all other versions of it.
#[utoipa::path(get, path = "/v1/groups/{group}/messages/{id}/correction", tag = "messages",
    params(("group" = GroupId, Path), ("id" = MessageId, Path)),
    responses((status = OK, body = Correction)))]
async fn correction(api: Api, Path((group, id)): Path<(GroupId, MessageId)>) -> Reply<Correction> {
    let sent =
        move |node: &mut Node, now| Ok((node.roll_call(now, group, id)?, node.delivery(group, id)));
    let (roll, delivery) = api.node.inquire(sent).await?;
    if delivery.is_ok_and(|it| it.state == DeliveryState::Unsent) {
        let advice = "that message was never sent, so there is nothing to correct; write a new one";
        return Err(Problem::new(StatusCode::CONFLICT, "unsent", advice));
    }
    let named = logged(&api, id).await?.ok_or(Error::UnknownMessage)?;
    ensure_correctable(&named)?;
    let version = named.version(group);
    let (fate, mut waiting, file) = api
        .node
        .read(move |node, _| {
            Ok((node.fate(version), node.waiting(group), node.latest_file(version)))
        })
        .await?;
    let mut current =
        Vec::from_iter(fate.as_ref().is_none_or(|it| !it.is_void()).then(|| named.clone()));
    for other in fate.into_iter().flat_map(|it| it.current).take(MAX_REPLACED - current.len()) {
        current.extend(logged(&api, other).await?);
    }
    current.sort_by_key(|it| (it.steady_unix_s, it.clock));
    if current.iter().any(|it| it.call_off().is_some()) {
        let advice = "that order has been called off; to put it back, give it anew";
        return Err(Problem::new(StatusCode::CONFLICT, "not_corrected", advice));
    }

    let of = version.original;
    let sealed = Vec::from_iter(current.iter().map(|it| it.id));
    waiting.retain(|it| it.revision().is_some_and(|it| it.of == of));
    for later in waiting {
        let ends = |id| later.revision().is_some_and(|it| it.replaced().any(|it| it == id));
        current.retain(|it| it.id != later.id && !ends(it.id));
        current.push(later);
    }
    // One that waits may yet be discarded, so what it replaces is named too.
    let mut replaces = Vec::new();
    for id in current.iter().map(|it| it.id).chain(sealed) {
        if id != of && replaces.len() < MAX_REPLACED && !replaces.contains(&id) {
            replaces.push(id);
        }
    }
    let revise = |is_withdrawn: bool| {
        let file_of = file.as_ref().map(|it| it.0).filter(|_| !is_withdrawn);
        Extension::Revise(Revision { of, replaces: replaces.clone(), is_withdrawn, file_of })
    };
    let says_something = |it: &&Message| it.revision().is_none_or(|it| !it.is_withdrawn);
    let mut correction = draft_like(current.iter().rfind(says_something).unwrap_or(&named));
    let withdrawal = Draft {
        text: String::new(),
        position: None,
        reply_to: None,
        extensions: vec![revise(true)],
        ..correction.clone()
    };
    correction.extensions.push(revise(false));
    Ok(Json(Correction { current, correction, withdrawal, new_readers: roll.left_out }))
}

fn ensure_correctable(named: &Message) -> Result<(), Problem> {
    if named.answer().is_some() {
        let advice = "an answer to an order is changed by answering that order again";
        return Err(Problem::new(StatusCode::CONFLICT, "is_an_answer", advice));
    }
    if named.call_off().is_some() {
        let advice = "that message calls an order off; to put that back, give the order anew";
        return Err(Problem::new(StatusCode::CONFLICT, "not_corrected", advice));
    }
    if named.sos().is_some() {
        let advice = "an SOS is not corrected; close it, or write a message";
        return Err(Problem::new(StatusCode::CONFLICT, "not_corrected", advice));
    }
    if named.pin().is_some() || named.handover().is_some() || named.is_silent() {
        let advice = "a brief is changed by pinning another, and a handover can't be taken back";
        return Err(Problem::new(StatusCode::CONFLICT, "not_corrected", advice));
    }
    if named.unmarks().is_some() {
        return Err(Error::TakenOff.into());
    }
    Ok(())
}

async fn logged(api: &Api, id: MessageId) -> Result<Option<Message>, Problem> {
    Ok(logbook::entry(api, id).await?.and_then(|event| event.what.message().cloned()))
}

fn draft_like(Message { content, extensions, .. }: &Message) -> Draft {
    let Content { text, reply_to, position, urgent, mentions, acknowledge } = content.clone();
    let mut extensions = extensions.clone();
    extensions.retain(|it| !matches!(it, Extension::Revise(_) | Extension::File(_)));
    Draft {
        text,
        reply_to,
        position,
        urgent,
        mentions,
        acknowledge,
        extensions,
        ..Draft::default()
    }
}

/// Why someone can't carry out an order.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Unable {
    /// It may be left out.
    #[serde(default)]
    pub text: String,
    /// Makes this safe to retry: the same key gives the same ID, and sends nothing more.
    #[serde(default)]
    pub retry_key: Option<String>,
    /// Says that no earlier request has had that key. After a lost disk it then does not wait for other members.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub first_try: bool,
}

/// Answers an order with "unable". That is a message, which the whole group reads.
#[utoipa::path(post, path = "/v1/groups/{group}/messages/{id}/unable", tag = "messages",
    params(("group" = GroupId, Path), ("id" = MessageId, Path)),
    responses((status = OK, body = Accepted)))]
async fn unable(
    api: Api,
    Path(order): Path<(GroupId, MessageId)>,
    Json(Unable { text, retry_key, first_try }): Json<Unable>,
) -> Reply<Accepted> {
    let decline =
        move |node: &mut Node, now| node.decline_order(now, order, text, retry_key.as_deref());
    Ok(Json(Accepted { id: api.trying(first_try).node.command(decline).await? }))
}
