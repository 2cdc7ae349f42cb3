//! The route for sending a copy of a message to another group.

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, MessageId,
    api::{Content, Extension, FateState, File, Forwarded, Marker, Message, is_blank},
};
use utoipa::ToSchema;

use crate::{
    Api, Json, Path, Problem, Reply, Routes, files,
    logbook::{self, Act, Language},
    messages::{self, Accepted},
    retry::{Derived, Earlier},
    shared,
};

pub(super) fn routes() -> Routes {
    Routes::new().with(route!(forward))
}

/// Where a copy goes.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Forward {
    /// That group.
    pub to: GroupId,
    /// Makes this safe to retry: the same key gives the same ID, and sends nothing more.
    #[serde(default)]
    pub retry_key: Option<String>,
    /// Says that no earlier request has had that key. After a lost disk it then does not wait for other members.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub first_try: bool,
    /// That of the words which go before the text of an "unable", a withdrawal and their like.
    #[serde(default)]
    pub language: Language,
}

/// Sends a message's text, position and file as this node's own, marked as forwarded. The copy names
/// nobody, and neither rings nor asks. A file has to be whole. A marker stays one, and a message that
/// answers or ends something says so before its text.
#[utoipa::path(post, path = "/v1/groups/{group}/messages/{id}/forward", tag = "messages",
    params(("group" = GroupId, Path), ("id" = MessageId, Path)),
    responses((status = OK, body = Accepted)))]
async fn forward(
    api: Api,
    Path((group, id)): Path<(GroupId, MessageId)>,
    Json(Forward { to, retry_key, first_try, language }): Json<Forward>,
) -> Reply<Accepted> {
    let api = api.trying(first_try);
    let asked = Derived { to, key: retry_key.clone(), request: ("forward", group, id) };
    let earlier = asked.clone().look_up(&api).await?;
    if let Earlier::TheSame(id) = earlier {
        return Ok(Json(Accepted { id }));
    }
    let (message, has_ended) = original(&api, group, id).await?;
    let (version, it) = (message.version(group), message.clone());
    let (mut file, fate) =
        api.node.read(move |node, _| Ok((node.file_of(group, &it), node.fate(version)))).await?;
    if let Some(&(bearer, _)) = file.as_ref().filter(|it| it.0 != id) {
        file = shared::if_here(files::ensure_shown(&api, group, bearer).await)?.and(file);
    }
    if let Some(copy) = asked.unrecorded(&api).await?
        && is_plain_copy(&copy, &message, file.as_ref().map(|it| &it.1))
    {
        return Ok(Json(Accepted { id: copy.id }));
    }
    let (mut extensions, mut words) = (vec![Extension::Forwarded(Forwarded {})], String::new());
    if fate.is_some_and(|it| it.state == FateState::Unknown) {
        words += &format!("[{}] ", language.may_no_longer_hold().to_uppercase());
    }
    for act in Act::all(&message) {
        match act {
            Act::Marks(symbol) => extensions.push(Extension::Marker(Marker { symbol })),
            // The other group has a brief of its own.
            Act::Pins => {}
            Act::Unable
            | Act::Able
            | Act::Withdraws
            | Act::Unpins
            | Act::Unmarks
            | Act::Sos(_)
            | Act::PassesOnSos => {
                words += &format!("[{}] ", act.words(language));
            }
        }
    }
    let Content { text, position, .. } = message.content;
    let refuse = |advice| Err(Problem::new(StatusCode::CONFLICT, "not_forwarded", advice));
    if has_ended && earlier == Earlier::Nothing {
        return Err(no_longer_holds());
    } else if message.after_removal {
        return refuse(
            "that message may have been sent after its sender's removal; write your own",
        );
    } else if is_blank(&text) && position.is_none() && file.is_none() {
        return refuse("that message has no text, position or file; choose another");
    }
    let content = Content { text: words + &text, position, ..Content::default() };
    let mut sealed = None;
    if let Some((id, file)) = file {
        let (bytes, key) = (files::read(&api, group, id).await?, retry_key.clone());
        let sealer = api.node.inquire(move |node, _| node.sealer(to, key.as_deref())).await?;
        sealed = Some(api.aside(move || sealer.seal(&file.name, &file.preview, &bytes)).await??);
    }
    messages::accept(api, (to, retry_key), move |node, now, key| {
        match sealed {
            Some(file) => node.send_file(now, file, content, &extensions, key),
            None => node.send_with(now, to, content, &extensions, key),
        }
        .inspect(|&copy| {
            asked.on_sent(node, copy);
            node.note_source((to, copy), (group, id));
        })
    })
    .await
}

/// What an unsent forward is a copy of, if that is known. It is refused if that no longer holds.
pub(crate) async fn source(
    api: &Api,
    to: GroupId,
    copy: MessageId,
) -> Result<Option<(GroupId, MessageId)>, Problem> {
    let source = api.node.read(move |node, _| Ok(node.source(to, copy))).await?;
    if let Some((group, id)) = source
        && let Some((_, true)) = shared::if_here(original(api, group, id).await)?
    {
        return Err(no_longer_holds());
    }
    Ok(source)
}

/// A message of the log or of a handover, and whether it has ended.
async fn original(api: &Api, group: GroupId, id: MessageId) -> Result<(Message, bool), Problem> {
    let (it, is_outdated) = match logbook::message(api, group, id).await {
        Err(unknown) if unknown.error == "unknown_message" => {
            let handed = shared::find(api, group, 1, move |it| it.id == id).await?.pop();
            handed.map(|it| (it.quote.message, it.quote.is_outdated)).ok_or(unknown)?
        }
        logged => (logged?, false),
    };
    let judged = api.node.read(move |node, _| {
        let has_ended = is_outdated || node.is_void(group, &it) || node.is_taken_off(group, &it);
        Ok((it, has_ended))
    });
    Ok(judged.await?)
}

/// Whether a message is what release 0.2.0 made of a forward of this one.
fn is_plain_copy(copy: &Message, of: &Message, file: Option<&File>) -> bool {
    copy.is_forwarded()
        && (&copy.content.text, copy.content.position) == (&of.content.text, of.content.position)
        && copy.attachment().map(|it| (&it.name, it.size)) == file.map(|it| (&it.name, it.size))
}

fn no_longer_holds() -> Problem {
    let advice = "that message has been corrected or withdrawn, or is off the map; forward its latest version, if any";
    Problem::new(StatusCode::CONFLICT, "not_forwarded", advice)
}
