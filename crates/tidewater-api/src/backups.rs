//! A phone's backup of its identity. It is the same file as `tidewater identity backup` writes.
//!
//! Elsewhere a client's token can be taken back, and a secret could not. So these routes are only for a phone's own app.

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewater_core::{Identity, PersonId};
use utoipa::ToSchema;
use zeroize::Zeroizing;

use crate::{
    Api, Json, Problem, Reply, Routes,
    identity_file::{self, Parts, SALT_BYTES, Unusable},
};

pub(super) fn routes() -> Routes {
    Routes::new().with(route!(back_up)).with(route!(restore))
}

/// Where a device keeps its identity. An error is shown to the user.
pub trait OwnIdentity {
    /// The secret.
    fn secret(&self) -> Zeroizing<[u8; 32]>;
    /// The papers that are kept with it.
    fn papers(&self) -> Vec<u8>;
    /// New random bytes.
    fn salt(&self) -> [u8; SALT_BYTES];
    /// Has the node end, and start again with this plain identity file and an empty store. A crash leaves the old or the new.
    fn replace(&self, file: &Parts) -> Result<(), String>;
}

fn own_identity(api: &Api) -> Result<&dyn OwnIdentity, Problem> {
    let advice = "this node's identity is not for its clients; use `tidewater identity`";
    api.host
        .own_identity()
        .ok_or_else(|| Problem::new(StatusCode::FORBIDDEN, "no_backups_here", advice))
}

/// What a backup is to be locked with.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Lock {
    /// A few words.
    pub passphrase: String,
}

/// A backup.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Backup {
    /// The file's text.
    pub file: String,
    /// Whether it has the papers by which the node finds its colleagues again. It has once the user is in a group.
    pub has_papers: bool,
}

/// Makes a backup of the identity, on a phone or with `--backups-in-app`. Groups and messages come back from the members.
#[utoipa::path(post, path = "/v1/me/backup", tag = "node", responses((status = OK, body = Backup)))]
async fn back_up(api: Api, Json(Lock { passphrase }): Json<Lock>) -> Reply<Backup> {
    let (secret, kept, salt) =
        own_identity(&api).map(|it| (it.secret(), it.papers(), it.salt()))?;
    let passphrase = Zeroizing::new(passphrase);
    identity_file::check_new_passphrase(&passphrase)?;
    let papers = api.node.read(|node, _| Ok(node.papers())).await?.unwrap_or(kept);
    let locked = api.aside(move || Parts::new(&secret, Some((&passphrase, salt)))).await?;
    let has_papers = !papers.is_empty();
    Ok(Json(Backup { file: Parts { papers, ..locked }.to_text().to_string(), has_papers }))
}

/// A backup, and what opens it.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Restoring {
    /// The file's text.
    pub file: String,
    /// Its passphrase.
    pub passphrase: String,
}

/// The person whose backup it was.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Restored {
    /// Their ID, which `/v1/me` has once the node has started again.
    pub id: PersonId,
}

/// Makes a node that is in no group and no organisation the person of a backup. It then ends, to be started again.
#[utoipa::path(post, path = "/v1/me/restore", tag = "node", responses((status = OK, body = Restored)))]
async fn restore(
    api: Api,
    Json(Restoring { file, passphrase }): Json<Restoring>,
) -> Reply<Restored> {
    own_identity(&api)?;
    let (file, passphrase) = (Zeroizing::new(file), Zeroizing::new(passphrase));
    let open = move || Parts::of(&file).and_then(|it| Ok((it.open(&passphrase)?, it.papers)));
    let (secret, papers) = api.aside(open).await?.map_err(|error| {
        let code = if let Unusable::Passphrase = error { "bad_passphrase" } else { "bad_backup" };
        Problem::new(StatusCode::BAD_REQUEST, code, format!("can't use this backup: {error}"))
    })?;
    let id = Identity::from_secret(&secret).id();
    // Then it is a retry.
    if id == api.identity.id() {
        return Ok(Json(Restored { id }));
    }
    if !api.node.read(|node, now| Ok(node.is_unused(now))).await? {
        let advice = "this node has groups or a certificate of its own, which would be lost; restore on a new one";
        return Err(Problem::new(StatusCode::CONFLICT, "identity_in_use", advice));
    }
    let replaced = own_identity(&api)?.replace(&Parts { papers, ..Parts::new(&secret, None) });
    replaced.map_err(|it| Problem::new(StatusCode::SERVICE_UNAVAILABLE, "disk_failing", it))?;
    Ok(Json(Restored { id }))
}
