//! All that a new box serves until it is [set up](crate::setup): one page, and that page's calls.
//!
//! They are behind the token and the guards of the node's own API, so only the box's operator can use them.
//! They are between the page and its box, and no part of the API.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
};

use anyhow::Result;
use axum::{
    Router,
    extract::{DefaultBodyLimit, State},
    http::StatusCode,
    middleware,
    routing::{any, get, post},
};
use data_encoding::BASE64;
use serde::Deserialize;
use tokio::{sync::watch, task::spawn_blocking};

use super::{gate::MOST_ROSTER_BYTES, guard, page, pass};
use crate::{
    api::{Json, Problem, Reply},
    driver::CallError,
    folder::Endpoint,
    roster::untidy::Reading,
    setup::{Download, Founding, NewBox, Spreadsheet},
};

/// The box is dropped once it is set up, which frees its desk's port. That also drops the sender.
type Shared = Arc<Mutex<Option<(NewBox, watch::Sender<()>)>>>;

/// The server, and a channel that closes once the box is set up.
pub fn router(new: NewBox, (endpoint, port): (&Endpoint, u16)) -> (Router, watch::Receiver<()>) {
    let (is_new, done) = watch::channel(());
    let local = Arc::new(pass::LocalKeys::new(endpoint, port));
    let tokens = guard::Tokens { local, phones: None };
    let site = Arc::new(page::Site::for_setup());
    let router = Router::new()
        .route("/v1/setup", get(status))
        .route("/v1/setup/reading", post(read))
        .route("/v1/setup/organisation", post(found))
        .route("/v1/setup/finish", post(finish))
        .route("/v1/setup/join", post(join))
        .route("/v1/{*rest}", any(not_yet))
        .layer(DefaultBodyLimit::max(BASE64.encode_len(MOST_ROSTER_BYTES)))
        .route_layer(middleware::from_fn_with_state(tokens.clone(), guard::require_token))
        .route("/proof", get(pass::prove).with_state(tokens.clone()))
        .route("/token", get(pass::hand_over).with_state(tokens))
        .fallback(async move |method, uri| site.serve(method, uri).await)
        .layer(middleware::from_fn(guard::refuse_other_pages))
        .with_state(Arc::new(Mutex::new(Some((new, is_new)))));
    (router, done)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Saved {
    /// The SHA-256 of each file, as read back from where it was saved.
    sha256: BTreeSet<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Joining {
    /// In base 64.
    file: String,
    passphrase: String,
}

async fn status(State(shared): State<Shared>) -> Reply<()> {
    change(shared, |_| Ok(())).await
}

async fn read(Json(spreadsheet): Json<Spreadsheet>) -> Reply<Reading> {
    aside(move || spreadsheet.read()).await
}

async fn found(State(shared): State<Shared>, Json(body): Json<Founding>) -> Reply<Vec<Download>> {
    change(shared, move |new| new.found(&body)).await
}

async fn finish(State(shared): State<Shared>, Json(saved): Json<Saved>) -> Reply<()> {
    change(shared, move |new| new.finish(&saved.sha256)).await
}

async fn join(State(shared): State<Shared>, Json(body): Json<Joining>) -> Reply<()> {
    change(shared, move |new| new.join(&BASE64.decode(body.file.as_bytes())?, &body.passphrase))
        .await
}

async fn not_yet() -> Problem {
    let advice = "this box is not set up yet; open the link that `tidewater link` prints";
    Problem::new(StatusCode::CONFLICT, "not_set_up", advice)
}

/// One at a time, and to its end even if the page goes away.
async fn change<T: Send + 'static>(
    shared: Shared,
    act: impl FnOnce(&mut NewBox) -> Result<T> + Send + 'static,
) -> Reply<T> {
    aside(move || {
        let mut held = shared.lock().expect("nothing panics while it holds the lock");
        let outcome = act(&mut held.as_mut().ok_or_else(NewBox::too_late)?.0);
        held.take_if(|it| it.0.is_done());
        outcome
    })
    .await
}

async fn aside<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Reply<T> {
    let outcome = spawn_blocking(work).await.map_err(|_| CallError::Stopping)?;
    outcome.map(Json).map_err(|error| {
        let refusal = |it| Problem::new(StatusCode::BAD_REQUEST, "nothing_made", format!("{it:#}"));
        error.downcast().unwrap_or_else(refusal)
    })
}
