//! The files of `web/`, embedded in the program. They hold no secret, so they need no token.

use std::sync::LazyLock;

use axum::{
    http::{Method, Uri, header},
    response::{IntoResponse, Response},
};
use data_encoding::HEXLOWER;
use rust_embed::Embed;
use serde_json::json;
use sha2::{Digest, Sha256};

use crate::{api::no_such_route, logbook};

/// The page runs only its own files, talks only to its node, and can't turn a string into markup.
/// Other ports of this machine may frame it, as the demo does; framed, it uses no stored token.
static POLICY: LazyLock<String> = LazyLock::new(|| {
    format!(
        "default-src 'none'; script-src 'self'; style-src 'self' {}; img-src 'self' blob:; \
        media-src blob:; connect-src 'self'; manifest-src 'self'; base-uri 'none'; form-action 'none'; \
        frame-ancestors http://127.0.0.1:*; require-trusted-types-for 'script'; trusted-types worker default",
        *logbook::page::STYLE_SOURCE
    )
});

#[derive(Embed)]
#[folder = "../../web"]
#[include = "index.html"]
#[include = "manifest.json"]
#[include = "icon.*"]
#[include = "css/*"]
#[include = "js/*"]
#[include = "vendor/*/*"]
struct Files;

/// The service worker, told which files to keep, and a version that changes with any of them.
static WORKER: LazyLock<String> = LazyLock::new(|| {
    let mut version = Sha256::new_with_prefix(&*POLICY);
    let mut files = Vec::new();
    for name in Files::iter() {
        version.update(Files::get(&name).expect("it was listed").metadata.sha256_hash());
        files.push(format!("/{}", name.trim_end_matches("index.html")));
    }
    let build = json!({ "version": HEXLOWER.encode(&version.finalize()), "files": files });
    format!("const BUILD = {build};\n{}", include_str!("../../../../web/worker.js"))
});

/// Answers whatever no route has taken.
pub(super) async fn serve(method: Method, uri: Uri) -> Response {
    let file = match uri.path().trim_start_matches('/') {
        _ if !matches!(method, Method::GET | Method::HEAD) => None,
        "" => embedded("index.html"),
        "worker.js" => Some(answer("text/javascript", WORKER.as_str())),
        name => embedded(name),
    };
    match file {
        Some(file) => file,
        None => no_such_route().await.into_response(),
    }
}

fn embedded(name: &str) -> Option<Response> {
    Files::get(name).map(|file| answer(file.metadata.mimetype(), file.data))
}

fn answer(content_type: &str, body: impl IntoResponse) -> Response {
    let headers =
        [(header::CONTENT_TYPE, content_type), (header::CONTENT_SECURITY_POLICY, &**POLICY)];
    (headers, body).into_response()
}
