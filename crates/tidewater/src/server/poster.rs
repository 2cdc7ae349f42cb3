//! Routes for the desk's poster, and for the phones that have asked by it. No paired phone may use them.

use std::sync::Arc;

use axum::{
    Extension,
    extract::DefaultBodyLimit,
    http::StatusCode,
    middleware,
    response::{Html, IntoResponse},
};
use serde::{Deserialize, Serialize};
use tidewater_api::route;
use utoipa::{IntoParams, ToSchema};

use super::{
    gate::{MOST_ROSTER_BYTES, Recruits},
    phones::refuse_phones,
};
use crate::{
    api::{Json, Path, Problem, Query, Reply, Routes},
    gate::{
        Gate,
        desk::{Placing, Recruit},
        poster::{Poster, WaitingPhone},
    },
    handout,
};

type Own = Extension<Arc<Gate>>;

pub(super) fn routes() -> Routes {
    Routes::new()
        .with(route!(poster, put_up_poster, take_down_poster))
        .map(|handlers| handlers.layer(DefaultBodyLimit::max(MOST_ROSTER_BYTES)))
        .with(route!(poster_page))
        .with(route!(list_applicants, turn_all_away))
        .with(route!(approve, turn_away))
        .map(|handlers| handlers.route_layer(middleware::from_fn(refuse_phones)))
}

/// Whether a desk takes requests.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct PosterStatus {
    /// None while it is down, or the desk is closed.
    pub poster: Option<Poster>,
}

/// How to print a poster.
#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Printing {
    /// `en` or `es`. Any other gives the first.
    #[serde(default)]
    pub language: String,
}

/// The poster, with its roster.
#[utoipa::path(get, path = "/v1/desk/poster", tag = "gate",
    responses((status = OK, body = PosterStatus)))]
async fn poster(own: Own) -> Reply<PosterStatus> {
    Ok(Json(PosterStatus { poster: own.poster().await? }))
}

/// Takes requests from now on, and adds these people to the roster. Each takes the place of any of that name.
#[utoipa::path(put, path = "/v1/desk/poster", tag = "gate",
    responses((status = OK, body = PosterStatus)))]
async fn put_up_poster(own: Own, Json(Recruits { people }): Json<Recruits>) -> Reply<PosterStatus> {
    own.put_up_poster(people).await?;
    poster(own).await
}

/// Takes no more requests. The roster is kept.
#[utoipa::path(delete, path = "/v1/desk/poster", tag = "gate",
    responses((status = OK, body = PosterStatus)))]
async fn take_down_poster(own: Own) -> Reply<PosterStatus> {
    own.take_down_poster().await?;
    poster(own).await
}

/// The poster as a page to print. It has no secret, and no name but the organisation's.
#[utoipa::path(get, path = "/v1/desk/poster/page", tag = "gate", params(Printing),
    responses((status = OK, body = String, content_type = "text/html")))]
async fn poster_page(
    own: Own,
    Query(Printing { language }): Query<Printing>,
) -> Result<impl IntoResponse, Problem> {
    let advice = "no poster is up; use `tidewater desk poster`";
    let none = || Problem::new(StatusCode::NOT_FOUND, "no_poster", advice);
    Ok(Html(handout::poster::page(&own.poster().await?.ok_or_else(none)?, &language)))
}

/// The phones that have asked by the poster, and wait, the earliest first.
#[utoipa::path(get, path = "/v1/desk/requests", tag = "gate",
    responses((status = OK, body = [WaitingPhone])))]
async fn list_applicants(own: Own) -> Reply<Vec<WaitingPhone>> {
    Ok(Json(own.applicants().await?))
}

/// Refuses every phone that waits. Their owners can ask again.
#[utoipa::path(delete, path = "/v1/desk/requests", tag = "gate",
    responses((status = OK, body = [WaitingPhone])))]
async fn turn_all_away(own: Own) -> Reply<Vec<WaitingPhone>> {
    own.turn_away(None).await?;
    list_applicants(own).await
}

/// Enrols the phone that shows this code as this person. Read the code off that phone's own screen.
#[utoipa::path(post, path = "/v1/desk/requests/{code}", tag = "gate",
    params(("code" = String, Path)), responses((status = OK, body = [Placing])))]
async fn approve(
    own: Own,
    Path(code): Path<String>,
    Json(recruit): Json<Recruit>,
) -> Reply<Vec<Placing>> {
    Ok(Json(own.approve(&code, recruit).await?))
}

/// Refuses one phone, and lists the rest.
#[utoipa::path(delete, path = "/v1/desk/requests/{code}", tag = "gate",
    params(("code" = String, Path)), responses((status = OK, body = [WaitingPhone])))]
async fn turn_away(own: Own, Path(code): Path<String>) -> Reply<Vec<WaitingPhone>> {
    own.turn_away(Some(&code)).await?;
    list_applicants(own).await
}
