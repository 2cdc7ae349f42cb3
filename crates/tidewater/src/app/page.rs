//! The files of `web/`, embedded in the program. They hold no secret, so they need no token.

use axum::{
    http::{Method, Uri, header},
    response::{IntoResponse, Response},
};
use rust_embed::Embed;

use crate::api::no_such_route;

/// The page runs only its own files, talks only to its node, and can't turn a string into markup.
/// Other ports of this machine may frame it, as the demo does; framed, it uses no stored token.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors http://127.0.0.1:*; \
    require-trusted-types-for 'script'; trusted-types 'none'";

#[derive(Embed)]
#[folder = "../../web"]
#[include = "index.html"]
#[include = "icon.svg"]
#[include = "css/*"]
#[include = "js/*"]
#[include = "vendor/*/*"]
struct Files;

/// Answers whatever no route has taken.
pub(super) async fn serve(method: Method, uri: Uri) -> Response {
    let name = match uri.path().trim_start_matches('/') {
        "" => "index.html",
        name => name,
    };
    let Some(file) = Files::get(name).filter(|_| matches!(method, Method::GET | Method::HEAD))
    else {
        return no_such_route().await.into_response();
    };
    let headers = [
        (header::CONTENT_TYPE, file.metadata.mimetype()),
        (header::CONTENT_SECURITY_POLICY, POLICY),
    ];
    (headers, file.data).into_response()
}
