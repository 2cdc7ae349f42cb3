//! Routes for photos, voice notes and other files. They reach the disk only through the node.

use axum::{
    body::{Body, HttpBody, to_bytes},
    http::{HeaderName, StatusCode, header},
    response::IntoResponse,
};
use data_encoding::BASE64;
use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, MessageId,
    api::{Error, FileProgress, MAX_FILE_BYTES},
};
use utoipa::ToSchema;

use super::{
    Api, Json, MAX_BODY_BYTES, Path, Problem, Reply, Routes,
    messages::{self, Accepted, Draft},
    strict::Object,
};

/// The longest file in base64, and as much again as any other request may have.
const MAX_UPLOAD_BYTES: usize = MAX_FILE_BYTES.div_ceil(3) * 4 + MAX_BODY_BYTES;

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
    if body.size_hint().lower() > MAX_UPLOAD_BYTES as u64 {
        return Err(Error::FileTooLong.into());
    }
    let json = to_bytes(body, MAX_UPLOAD_BYTES).await.or(Err(Error::FileTooLong))?;
    let axum::Json(Object(Upload { name, bytes, preview, message })) =
        api.aside(move || axum::Json::from_bytes(&json)).await??;
    let waited_s = message.waited_s.unwrap_or(0);
    let (content, extensions, retry_key) = message.into_parts()?;
    let key = retry_key.clone();
    let sealer = api.node.inquire(move |node, _| node.sealer(group, key.as_deref())).await?;
    let seal =
        move || Ok::<_, Problem>(sealer.seal(&name, &decode(&preview)?, &decode(&bytes)?)?);
    let file = api.aside(seal).await??;
    messages::accept(api, (group, retry_key), move |node, now, key| {
        node.backdated(waited_s, |node| node.send_file(now, file, content, &extensions, key))
    })
    .await
}

fn decode(text: &str) -> Result<Vec<u8>, Problem> {
    BASE64.decode(text.as_bytes()).map_err(|error| {
        let detail = format!("expected base64: {error}");
        Problem::malformed(StatusCode::UNPROCESSABLE_ENTITY, "bad_body", &detail)
    })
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
    Ok((INERT, read(&api, group, id).await?))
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
    let mut bytes = Vec::new();
    loop {
        let offset = bytes.len() as u32;
        match api.node.inquire(move |node, now| node.read_file(now, group, id, offset)).await? {
            more if more.is_empty() => return Ok(bytes),
            more => bytes.extend_from_slice(&more),
        }
    }
}

/// How much of this node's disk files take, and may.
#[utoipa::path(get, path = "/v1/files", tag = "files", responses((status = OK, body = FileUsage)))]
async fn file_usage(api: Api) -> Reply<FileUsage> {
    let (taken_bytes, cap_bytes) = api.node.read(|node, _| Ok(node.file_usage())).await?;
    Ok(Json(FileUsage { taken_bytes, cap_bytes }))
}
