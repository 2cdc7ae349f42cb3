//! Serves the demo's page, and the controls behind its buttons.

use std::sync::Arc;

use anyhow::Context;
use axum::{
    Json, Router,
    extract::{Path, Request, State},
    http::{StatusCode, Uri, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use rust_embed::Embed;
use tidewater_core::GroupId;

use super::{stage::Stage, story};
use crate::scenario::NodeFault;

#[derive(Embed)]
#[folder = "../../web"]
#[include = "demo/*"]
#[include = "icon.svg"]
#[include = "css/*"]
#[include = "js/*"]
#[include = "vendor/htm/*"]
#[include = "vendor/preact/*"]
struct Files;

#[derive(Clone)]
struct Demo {
    stage: Arc<Stage>,
    group: Option<GroupId>,
}

type Shared = State<Demo>;

pub fn router(stage: Arc<Stage>, group: Option<GroupId>, token: blake3::Hash) -> Router {
    let inflict = |fault: NodeFault| {
        post(async move |demo: Shared, Path(node)| answer(demo.stage.inflict(node, fault)))
    };
    let controls = Router::new()
        .route("/mesh", get(async |demo: Shared| answer(demo.stage.picture(demo.group).await)))
        .route("/split", post(async |demo: Shared| demo.stage.cut_off(demo.stage.east())))
        .route("/cut-off", post(async |demo: Shared, Json(side)| demo.stage.cut_off(side)))
        .route("/change", post(async |demo: Shared| answer(change_members(&demo).await)))
        .route("/heal", post(async |demo: Shared| demo.stage.heal()))
        .route("/carry", post(async |demo: Shared| answer(story::carry_mail(&demo.stage).await)))
        .route("/nodes/{node}/kill", inflict(NodeFault::Kill))
        .route("/nodes/{node}/start", inflict(NodeFault::Start))
        .route("/nodes/{node}/backup", inflict(NodeFault::Backup))
        .route("/nodes/{node}/restore", inflict(NodeFault::Restore))
        .route_layer(middleware::from_fn_with_state(token, require_token));
    Router::new().nest("/control", controls).fallback(get(file)).with_state(Demo { stage, group })
}

async fn change_members(demo: &Demo) -> anyhow::Result<()> {
    story::change_members(&demo.stage, demo.group.context("bare nodes have no group")?).await
}

fn answer<T>(result: anyhow::Result<T>) -> Result<Json<T>, (StatusCode, String)> {
    result.map(Json).map_err(|error| (StatusCode::CONFLICT, format!("{error:#}")))
}

async fn require_token(
    State(token): State<blake3::Hash>,
    request: Request,
    next: Next,
) -> Response {
    let offered = request.headers().get(header::AUTHORIZATION);
    let offered = offered.and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    // This type compares in constant time.
    if offered.and_then(|hex| blake3::Hash::from_hex(hex).ok()) != Some(token) {
        return (StatusCode::UNAUTHORIZED, "open the link that the demo printed").into_response();
    }
    next.run(request).await
}

async fn file(uri: Uri) -> Result<Response, StatusCode> {
    let name = match uri.path().trim_start_matches('/') {
        "" => "demo/index.html",
        name => name,
    };
    let file = Files::get(name).ok_or(StatusCode::NOT_FOUND)?;
    Ok(([(header::CONTENT_TYPE, file.metadata.mimetype())], file.data).into_response())
}
