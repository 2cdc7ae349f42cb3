//! A node's HTTP API, with no socket. Each handler is one call on the [`NodeHandle`], and the OpenAPI
//! document is built from the same routes, so the two can't drift apart. See `docs/api.md`.
//!
//! Whoever runs a node gives it a [`Host`], decides who may call, and brings it the requests.

#[macro_use]
mod routes;

pub mod admission;
pub mod alarms;
pub mod app;
pub mod backups;
pub mod corrections;
mod events;
pub mod files;
pub mod forecast;
pub mod forwards;
pub mod gate;
pub mod groups;
pub mod handle;
pub mod handover;
mod health;
pub mod host;
pub mod identity_file;
pub mod log;
pub mod logbook;
pub mod mail;
pub mod map;
pub mod messages;
pub mod names;
pub mod node;
pub mod orders;
pub mod organisation;
pub mod people;
mod problem;
mod remainders;
mod retry;
pub mod rosters;
mod schema;
pub mod search;
mod shared;
pub mod sos;
mod stamps;
mod strict;
mod uploads;
pub mod vital;

use std::{convert::Infallible, ops::Deref, sync::Arc};

use axum::{
    Router,
    body::Bytes,
    extract::{DefaultBodyLimit, FromRequestParts},
    http::{StatusCode, header, request::Parts},
    middleware,
    routing::get,
};
use handle::{CallError, NodeHandle};
use host::Host;
pub use problem::{Json, Path, Problem, Query, Reply};
pub use routes::{Route, Routes};
pub use stamps::Stamp;
use tidewater_core::Identity;
use tokio::sync::oneshot;

/// The longest request body: the cards of a full group, with room to spare.
const MAX_BODY_BYTES: usize = 1 << 20;

/// What handlers work with.
pub struct Context {
    /// The node.
    pub node: NodeHandle,
    /// Whose node it is.
    pub identity: Identity,
    /// The device that it runs on.
    pub host: Arc<dyn Host>,
}

impl Context {
    /// For work that takes a while, since a handler's thread is the node's.
    async fn aside<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, CallError> {
        aside(|it| self.host.run_aside(it), work).await
    }
}

/// Hands `work` to `run`, and waits for what it gives.
async fn aside<T: Send + 'static>(
    run: impl FnOnce(Box<dyn FnOnce() + Send>),
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, CallError> {
    let (reply, answer) = oneshot::channel();
    run(Box::new(move || {
        let _vital = vital::Vital;
        drop(reply.send(work()));
    }));
    answer.await.map_err(|_| CallError::Stopping)
}

/// The extractor that gives a handler its [`Context`]. All calls on its node reach
/// [one opening](NodeHandle::for_one_request) of that, or fail.
#[derive(Clone)]
pub struct Api(Arc<Context>);

impl FromRequestParts<Arc<Context>> for Api {
    type Rejection = Infallible;

    async fn from_request_parts(_: &mut Parts, all: &Arc<Context>) -> Result<Api, Infallible> {
        let (identity, host) = (all.identity.clone(), all.host.clone());
        Ok(Api(Arc::new(Context { node: all.node.for_one_request(), identity, host })))
    }
}

impl Api {
    /// For a request whose client says that it is a first try, or does not.
    pub(crate) fn trying(self, is_first: bool) -> Api {
        let (identity, host) = (self.identity.clone(), self.host.clone());
        Api(Arc::new(Context { node: self.node.clone().trying(is_first), identity, host }))
    }
}

impl Deref for Api {
    type Target = Context;

    fn deref(&self) -> &Context {
        &self.0
    }
}

/// The routes that every kind of node has.
pub fn routes() -> Routes {
    Routes::new()
        .merge(node::routes())
        .merge(admission::routes())
        .merge(backups::routes())
        .merge(groups::routes())
        .merge(messages::routes())
        .merge(files::routes())
        .merge(mail::routes())
        .merge(corrections::routes())
        .merge(orders::routes())
        .merge(handover::routes())
        .merge(shared::routes())
        .merge(forwards::routes())
        .merge(map::routes())
        .merge(health::routes())
        .merge(events::routes())
        .merge(alarms::routes())
        .merge(sos::routes())
        .merge(search::routes())
        .merge(log::routes())
        .merge(people::routes())
        .merge(rosters::routes())
        .merge(organisation::routes())
        .merge(app::routes())
}

/// The description of `routes`.
pub fn openapi(routes: Routes) -> serde_json::Value {
    schema::complete(routes.describe())
}

/// Serves `routes` and their description, to anyone.
pub fn router(routes: fn() -> Routes) -> Router<Arc<Context>> {
    let describe = async move || {
        let document = openapi(routes()).to_string();
        ([(header::CONTENT_TYPE, "application/json")], Bytes::from(document))
    };
    let mut grammar = strict::Grammar::default();
    routes()
        .serve(|paths| grammar.learn(paths))
        .route("/v1/openapi.json", get(describe))
        .method_not_allowed_fallback(wrong_method)
        .route_layer(middleware::from_fn_with_state(Arc::new(grammar), strict::refuse_extras))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
}

/// The answer for a path that the server does not have.
pub async fn no_such_route() -> Problem {
    Problem::new(StatusCode::NOT_FOUND, "no_such_route", "/v1/openapi.json lists the routes")
}

async fn wrong_method() -> Problem {
    let advice = "this route does not take that method; the Allow header lists those it does";
    Problem::new(StatusCode::METHOD_NOT_ALLOWED, "wrong_method", advice)
}
