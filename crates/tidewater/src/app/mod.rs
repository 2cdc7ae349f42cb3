//! The server side of the app: the page itself, and the routes that only a chat screen needs.
//!
//! The node has one event log, in order of arrival. A screen wants pages of one conversation in
//! causal order, with unread counts and search, so an index of the log is kept for it.

mod card;
mod conversations;
mod export;
mod hindsight;
mod index;
mod keeper;
mod page;

use std::sync::Arc;

use axum::{Extension, Router, routing::any};
use keeper::IndexKeeper;

use crate::{
    api::{self, Context, Routes},
    folder::Endpoint,
};

/// The extractor that gives a handler the index.
type Indexed = Extension<Arc<IndexKeeper>>;

/// The API's routes and the app's.
pub fn routes() -> Routes {
    api::routes().merge(card::routes()).merge(conversations::routes()).merge(export::routes())
}

/// The API with the app on top of it.
pub fn router(context: Context, endpoint: &Endpoint, port: u16) -> Router {
    let keeper = IndexKeeper::new(&context);
    api::router(routes, any(page::serve), context, (endpoint, port))
        .layer(Extension(Arc::new(keeper)))
}
