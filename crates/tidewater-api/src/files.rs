//! Routes for photos, voice notes and other files. They reach the disk only through the node.

use axum::{
    body::Body,
    http::{HeaderName, header},
    response::IntoResponse,
};
use futures_util::{Stream, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, MessageId,
    api::{Error, FileProgress},
};
use utoipa::ToSchema;

use super::{
    Api, Json, Path, Problem, Reply, Routes,
    messages::{self, Accepted, Draft},
    uploads,
};

/// A file is another person's work. Whatever it is or is called, no browser is to show or run it.
pub(super) const INERT: [(HeaderName, &str); 4] = [
    (header::CONTENT_TYPE, "application/octet-stream"),
    (header::CONTENT_DISPOSITION, "attachment"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::CONTENT_SECURITY_POLICY, "sandbox; default-src 'none'; frame-ancestors 'none'"),
];

pub(super) fn routes() -> Routes {
    Routes::new()
        .with(route!(send_file))
        .with(route!(file_progress, fetch_file))
        .with(route!(file_bytes))
        .with(route!(file_usage))
}

/// A file to send.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Upload {
    /// 1 to 255 bytes, on one line, with no slash.
    pub name: String,
    /// At most 10,485,760, in base64.
    #[schema(format = Byte)]
    pub bytes: String,
    /// A small JPEG, PNG or WebP that goes inside the message: at most 8,192 bytes, in base64.
    #[serde(default)]
    #[schema(format = Byte)]
    pub preview: String,
    /// The rest of its message, and the retry key.
    #[serde(default)]
    pub message: Draft,
}

/// How much of this node's disk files take.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct FileUsage {
    /// One that is on its way counts in full.
    pub taken_bytes: u64,
    /// What they may take. One sender's get an eighth of it.
    pub cap_bytes: u64,
}

/// Bytes as they are.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub struct Binary(#[expect(dead_code, reason = "only its schema is used")] Vec<u8>);

/// Sends a message with a file. It is saved once two other members hold all of both.
#[utoipa::path(post, path = "/v1/groups/{group}/files", tag = "files", request_body = Upload,
    params(("group" = GroupId, Path)), responses((status = OK, body = Accepted)))]
async fn send_file(api: Api, Path(group): Path<GroupId>, body: Body) -> Reply<Accepted> {
    let (json, _turn) = uploads::receive(&api, body).await?;
    let (Upload { name, preview, message, .. }, bytes) =
        api.aside(move || uploads::parse(json)).await??;
    let (api, waited_s) = (api.trying(message.first_try), message.waited_s.unwrap_or(0));
    let (content, extensions, retry_key) = message.into_parts()?;
    let key = retry_key.clone();
    let sealer = api.node.inquire(move |node, _| node.sealer(group, key.as_deref())).await?;
    let seal = move || {
        let preview = uploads::decode(0..preview.len(), preview.into_bytes())?;
        Ok::<_, Problem>(sealer.seal_in_place(&name, &preview, bytes)?)
    };
    let file = api.aside(seal).await??;
    messages::accept(api, (group, retry_key), move |node, now, key| {
        node.backdated(waited_s, |node| node.send_file(now, file, content, &extensions, key))
    })
    .await
}

/// How much of a message's file this node has.
#[utoipa::path(get, path = "/v1/groups/{group}/messages/{id}/file", tag = "files",
    params(("group" = GroupId, Path), ("id" = MessageId, Path)),
    responses((status = OK, body = FileProgress)))]
async fn file_progress(
    api: Api,
    Path((group, id)): Path<(GroupId, MessageId)>,
) -> Reply<FileProgress> {
    ensure_shown(&api, group, id).await?;
    Ok(Json(api.node.read(move |node, _| node.file(group, id)).await?))
}

/// The same, and has the rest fetched, however long that takes.
#[utoipa::path(post, path = "/v1/groups/{group}/messages/{id}/file", tag = "files",
    params(("group" = GroupId, Path), ("id" = MessageId, Path)),
    responses((status = OK, body = FileProgress)))]
async fn fetch_file(
    api: Api,
    Path((group, id)): Path<(GroupId, MessageId)>,
) -> Reply<FileProgress> {
    ensure_shown(&api, group, id).await?;
    Ok(Json(api.node.command(move |node, now| node.fetch_file(now, group, id)).await?))
}

/// The bytes of a file that is whole. All are checked before the first is given.
#[utoipa::path(get, path = "/v1/groups/{group}/messages/{id}/file/bytes", tag = "files",
    params(("group" = GroupId, Path), ("id" = MessageId, Path)),
    responses((status = OK, body = Binary, content_type = "application/octet-stream")))]
async fn file_bytes(
    api: Api,
    Path((group, id)): Path<(GroupId, MessageId)>,
) -> Result<impl IntoResponse, Problem> {
    ensure_shown(&api, group, id).await?;
    // It is read twice, so that a slow client holds one piece of it, and not all.
    let count = async |length, piece: Vec<u8>| Ok(length + piece.len());
    let length: usize = pieces(&api, group, id).try_fold(0, count).await?;
    let body = Body::from_stream(pieces(&api, group, id));
    Ok((INERT, [(header::CONTENT_LENGTH, length)], body))
}

/// A file is hidden with its message, though the disk may have both for others.
pub(crate) async fn ensure_shown(api: &Api, group: GroupId, id: MessageId) -> Result<(), Problem> {
    if api.node.read(move |node, _| Ok(node.may_hide_file(group, id))).await? {
        crate::logbook::entry(api, id).await?.ok_or(Error::UnknownFile)?;
    }
    Ok(())
}

/// All of a message's file, if it is whole.
pub(crate) async fn read(api: &Api, group: GroupId, id: MessageId) -> Result<Vec<u8>, Problem> {
    ensure_shown(api, group, id).await?;
    pieces(api, group, id).try_concat().await
}

fn pieces(
    api: &Api,
    group: GroupId,
    id: MessageId,
) -> impl Stream<Item = Result<Vec<u8>, Problem>> + use<> {
    stream::try_unfold((api.node.clone(), 0), move |(node, offset)| async move {
        let piece = node.inquire(move |node, now| node.read_file(now, group, id, offset)).await?;
        let next = offset + piece.len() as u32;
        Ok((!piece.is_empty()).then_some((piece, (node, next))))
    })
}

/// How much of this node's disk files take, and may.
#[utoipa::path(get, path = "/v1/files", tag = "files", responses((status = OK, body = FileUsage)))]
async fn file_usage(api: Api) -> Reply<FileUsage> {
    let (taken_bytes, cap_bytes) = api.node.read(|node, _| Ok(node.file_usage())).await?;
    Ok(Json(FileUsage { taken_bytes, cap_bytes }))
}
