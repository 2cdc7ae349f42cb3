//! Routes that open and close the gate and the desk, and enrol people there. No paired phone may use them.

use std::{net::SocketAddr, sync::Arc};

use anyhow::{Context, ensure};
use axum::{
    Extension,
    body::Bytes,
    extract::{DefaultBodyLimit, rejection::BytesRejection},
    http::{StatusCode, header},
    middleware,
    response::IntoResponse,
};
use serde::{Deserialize, Serialize};
use tidewater_api::{files::Binary, route};
use tokio::task::spawn_blocking;
use utoipa::{IntoParams, ToSchema};

use super::phones::refuse_phones;
use crate::{
    api::{Json, Problem, Query, Reply, Routes},
    driver::CallError,
    gate::{
        Gate, GateStatus,
        desk::{Enrolled, Offered, Recruit},
        devices::{Namesake, SharedName},
    },
    roster::sheet,
    tables::from_csv,
};

/// A workbook of 12,000 people, with many columns and a logo.
pub(super) const MOST_ROSTER_BYTES: usize = 32 << 20;

type Own = Extension<Arc<Gate>>;

pub(super) fn routes() -> Routes {
    Routes::new()
        .with(route!(read_roster))
        .map(|handlers| handlers.layer(DefaultBodyLimit::max(MOST_ROSTER_BYTES)))
        .with(route!(gate_status, open_gate, close_gate))
        .with(route!(gate_key))
        .with(route!(open_desk, close_desk))
        .with(route!(renew_desk))
        .with(route!(list_enrolled, offer_enrolment))
        .with(route!(namesakes))
        .with(route!(shared_names))
        .with(route!(left_joins))
        .map(|handlers| handlers.route_layer(middleware::from_fn(refuse_phones)))
}

/// How to open a gate.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct GateSettings {
    /// From a desk's `GET /v1/gate/key`. Without it, the one that this node has.
    pub key: Option<String>,
    /// Where to listen. Without it, as before, or at the desk's port on every IPv4 address.
    #[schema(value_type = Option<String>)]
    pub address: Option<SocketAddr>,
}

/// How to open a desk.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct DeskSettings {
    /// Where to listen. Without it, as before, or at port 4751 on every IPv4 address.
    #[schema(value_type = Option<String>)]
    pub address: Option<SocketAddr>,
    /// Without TLS, for a trial in this machine's own browser. It needs a loopback address.
    pub plain: bool,
    /// On a copy of a desk's folder: no desk has been renewed since it was made.
    pub not_renewed: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct KeyKind {
    /// With the desk's own key too. Whoever has that can replace the app on every phone.
    #[serde(default)]
    desk: bool,
}

/// What makes another node a gate for the same phones.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct GateKey {
    /// `tidewater-gate:` and a few thousand characters.
    pub key: String,
}

/// How to read a roster.
#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RosterOptions {
    /// The workbook's sheet, if several have the headings.
    pub sheet: Option<String>,
    /// The code page of a CSV file that is not UTF-8.
    pub encoding: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Named {
    /// A recruit's name.
    name: String,
}

/// The people on a roster who have only a phone.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Recruits {
    /// Each as `POST /v1/desk/enrolments` takes them.
    pub people: Vec<Recruit>,
}

/// Whether this node is a gate or a desk.
#[utoipa::path(get, path = "/v1/gate", tag = "gate", responses((status = OK, body = GateStatus)))]
async fn gate_status(own: Own) -> Json<GateStatus> {
    Json(own.status())
}

/// Lends phones a port on the mesh, and holds their mail.
#[utoipa::path(put, path = "/v1/gate", tag = "gate", responses((status = OK, body = GateStatus)))]
async fn open_gate(own: Own, Json(body): Json<GateSettings>) -> Reply<GateStatus> {
    own.open(body.key.as_deref(), body.address).await?;
    Ok(Json(own.status()))
}

/// Closes the gate and the desk. The keys and the mail are kept.
#[utoipa::path(delete, path = "/v1/gate", tag = "gate", responses((status = OK, body = GateStatus)))]
async fn close_gate(own: Own) -> Reply<GateStatus> {
    own.close(true).map(|()| Json(own.status()))
}

/// The key for other boxes.
#[utoipa::path(get, path = "/v1/gate/key", tag = "gate", params(KeyKind),
    responses((status = OK, body = GateKey)))]
async fn gate_key(own: Own, Query(KeyKind { desk }): Query<KeyKind>) -> Reply<GateKey> {
    Ok(Json(GateKey { key: own.key(desk)? }))
}

/// Serves the app to phones that have nodes of their own, and opens the gate.
#[utoipa::path(put, path = "/v1/desk", tag = "gate", responses((status = OK, body = GateStatus)))]
async fn open_desk(own: Own, Json(body): Json<DeskSettings>) -> Reply<GateStatus> {
    own.open_desk(body.address, (body.plain, body.not_renewed)).await?;
    Ok(Json(own.status()))
}

/// Closes the desk, and leaves the gate open.
#[utoipa::path(delete, path = "/v1/desk", tag = "gate", responses((status = OK, body = GateStatus)))]
async fn close_desk(own: Own) -> Reply<GateStatus> {
    own.close(false).map(|()| Json(own.status()))
}

/// Makes a new authority for the same app. Boxes need the new key, and each phone has to install it.
#[utoipa::path(post, path = "/v1/desk/renewal", tag = "gate",
    responses((status = OK, body = GateStatus)))]
async fn renew_desk(own: Own) -> Reply<GateStatus> {
    own.renew().map(|()| Json(own.status()))
}

/// The phones that this desk has enrolled, the latest last.
#[utoipa::path(get, path = "/v1/desk/enrolments", tag = "gate",
    responses((status = OK, body = [Enrolled])))]
async fn list_enrolled(own: Own) -> Reply<Vec<Enrolled>> {
    Ok(Json(own.enrolled()?))
}

/// Makes the link that enrols one person's phone. An earlier one for that name is void.
#[utoipa::path(post, path = "/v1/desk/enrolments", tag = "gate",
    responses((status = OK, body = Offered)))]
async fn offer_enrolment(own: Own, Json(recruit): Json<Recruit>) -> Reply<Offered> {
    Ok(Json(own.offer(recruit).await?))
}

/// The devices that a phone of this name may be meant to replace, those in use first.
#[utoipa::path(get, path = "/v1/desk/namesakes", tag = "gate", params(Named),
    responses((status = OK, body = [Namesake])))]
async fn namesakes(own: Own, Query(Named { name }): Query<Named>) -> Reply<Vec<Namesake>> {
    Ok(Json(own.namesakes(name).await?))
}

/// The names that several devices in use have. If one of those is lost, it reads on until it is revoked.
#[utoipa::path(get, path = "/v1/desk/shared-names", tag = "gate", responses((status = OK, body = [SharedName])))]
async fn shared_names(own: Own) -> Reply<Vec<SharedName>> {
    Ok(Json(own.shared_names().await?))
}

/// The seats that the desk could not give, as a file for `tidewater group admit`.
#[utoipa::path(get, path = "/v1/desk/joins", tag = "gate",
    responses((status = OK, body = String, content_type = "text/csv")))]
async fn left_joins(own: Own) -> Result<impl IntoResponse, Problem> {
    let rows =
        crate::tables::to_csv(own.joins().await?).expect("each row has the same plain fields");
    Ok(([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], rows))
}

/// Reads a kit's `phones.csv`, or a roster, and keeps nothing. Only that of this desk's own kit gives IDs.
#[utoipa::path(post, path = "/v1/desk/roster", tag = "gate", params(RosterOptions),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses((status = OK, body = Recruits)))]
async fn read_roster(
    own: Own,
    Query(options): Query<RosterOptions>,
    bytes: Result<Bytes, BytesRejection>,
) -> Reply<Recruits> {
    let desk = own.clone();
    let read = move || {
        let encoding = options.encoding.as_deref().map(sheet::encoding).transpose();
        let (bytes, encoding) = (bytes?, encoding.map_err(anyhow::Error::msg)?);
        let of_roster = || {
            let rows = desk.list_in(&sheet::read(&bytes, encoding)?, options.sheet.as_deref())?;
            ensure!(
                !rows.is_empty(),
                "nobody on it has only a phone; write yes for them in a column Phone only"
            );
            Ok(rows)
        };
        let headings = bytes.split(|it| *it == b'\n').next().unwrap_or_default();
        let rows = match from_csv(&bytes) {
            Ok(rows) if !rows.is_empty() => rows,
            Err(error) if String::from_utf8_lossy(headings).contains("group_id") => of_roster()
                .or(Err(error))
                .context("this phones.csv is not as its kit has it; use the kit's own file")?,
            _ => of_roster()?,
        };
        anyhow::Ok(Recruit::all_in(&rows))
    };
    let read = spawn_blocking(read).await.map_err(|_| CallError::Stopping)?;
    let people = read.map_err(|error| {
        Problem::new(StatusCode::BAD_REQUEST, "bad_roster", format!("{error:#}"))
    })?;
    own.check_list(&people).await?;
    Ok(Json(Recruits { people }))
}
