//! The route by which the app reads the offline map.

use std::{io, path::Path, sync::Arc};

use axum::{Extension, http::StatusCode};
use serde::Deserialize;
use tidewater_api::route;
use utoipa::IntoParams;

use crate::{
    api::{Problem, Query, Routes, files::Binary},
    tiles,
};

/// Far more than a tile or a directory of them has.
const MOST_BYTES: u64 = 8 << 20;

/// Where the map is, if there is one.
#[derive(Clone)]
pub struct MapFile(pub Arc<Path>);

pub(super) fn routes() -> Routes {
    Routes::new().with(route!(map_bytes))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Span {
    /// Of the first byte.
    offset: u64,
    /// The answer is shorter at the file's end, and has at most 8 MiB.
    length: u64,
}

/// Some bytes of this device's offline map, which is a PMTiles file.
#[utoipa::path(get, path = "/v1/map/bytes", tag = "map", params(Span),
    responses((status = OK, body = Binary, content_type = "application/octet-stream")))]
async fn map_bytes(
    Extension(MapFile(path)): Extension<MapFile>,
    Query(span): Query<Span>,
) -> Result<Vec<u8>, Problem> {
    let read = move || tiles::read(&path, span.offset, span.length.min(MOST_BYTES));
    tokio::task::spawn_blocking(read).await.map_err(io::Error::from).flatten().map_err(|error| {
        let advice = format!("this device has no map that it can read ({error}); give it one with `tidewater map load`");
        Problem::new(StatusCode::NOT_FOUND, "no_map", advice)
    })
}
