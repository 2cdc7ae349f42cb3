//! A whole node in a browser's worker, so that a phone is enough. See `journal/browser-node.md`.
//!
//! The core, the routes, the index and the tables are those of the program. Here is only what touches
//! the browser. `web/js/own/worker.js` calls what is exported, and `scripts/build-phone.sh` builds it.
//! For any other target this crate is empty.
#![cfg(target_family = "wasm")]

mod browser;
mod clock;
mod device;
mod driver;
mod files;
mod index;
mod line;
mod secret;
mod tally;

use std::{cell::OnceCell, sync::Arc};

use axum::{
    Router,
    body::Body,
    http::{Request, header},
};
use futures_util::StreamExt;
use js_sys::Uint8Array;
use tidewater_api::{self as api, Context};
use tower_service::Service;
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::spawn_local;

thread_local!(static ROUTER: OnceCell<Router> = const { OnceCell::new() });

#[wasm_bindgen]
extern "C" {
    /// Where an answer goes.
    pub type Caller;
    /// The headers are a list of pairs, as JSON.
    #[wasm_bindgen(method)]
    fn head(this: &Caller, status: u16, headers: &str);
    /// Says whether anyone still reads.
    #[wasm_bindgen(method)]
    fn chunk(this: &Caller, bytes: Uint8Array) -> bool;
}

/// Opens the node, once [its files](files::take) are this worker's. If the last one has failed,
/// `is_suspect` has the whole store checked first.
#[wasm_bindgen]
pub fn open(is_suspect: bool) -> Result<(), JsError> {
    let opened = driver::start(is_suspect).map_err(|it| JsError::new(&format!("{it:#}")));
    let (node, secret, disk_mark) = opened?;
    let identity = tidewater_core::Identity::from_secret(&secret);
    let index = index::keeper(&node, identity.id(), disk_mark);
    spawn_local(api::search::prepare(node.clone()));
    spawn_local(api::app::tending::follow(node.clone(), index.clone()));
    spawn_local(device::renew_papers(node.clone()));
    let host = Arc::new(device::Phone { node: node.clone(), index, secret });
    let router = api::router(api::routes).fallback(api::no_such_route);
    ROUTER.with(|it| drop(it.set(router.with_state(Arc::new(Context { node, identity, host })))));
    Ok(())
}

/// Answers one call of the HTTP API. Only the page can reach its own worker, so there is no token.
#[wasm_bindgen]
pub async fn request(
    method: String,
    path: String,
    content_type: Option<String>,
    body: Vec<u8>,
    caller: Caller,
) -> Result<(), JsError> {
    let mut request = Request::builder().method(&*method).uri(path);
    if let Some(kind) = content_type {
        request =
            request.header(header::CONTENT_TYPE, kind).header(header::CONTENT_LENGTH, body.len());
    }
    let mut router = ROUTER.with(|it| it.get().expect("the node is open").clone());
    let (head, body) = router.call(request.body(Body::from(body))?).await?.into_parts();
    let headers =
        head.headers.iter().filter_map(|(name, it)| Some((name.as_str(), it.to_str().ok()?)));
    caller.head(head.status.as_u16(), &serde_json::to_string(&Vec::from_iter(headers))?);
    let mut chunks = body.into_data_stream();
    while let Some(bytes) = chunks.next().await
        && caller.chunk(bytes?[..].into())
    {}
    Ok(())
}
