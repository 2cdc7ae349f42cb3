//! The files of `web/`, embedded in the program. They hold no secret, so they need no token.

use std::{collections::BTreeMap, env, fs, path::PathBuf, sync::LazyLock};

use anyhow::{Context, Result};
use axum::{
    body::Bytes,
    http::{Method, Uri, header},
    response::{IntoResponse, Response},
};
use data_encoding::HEXLOWER;
use rust_embed::Embed;
use serde_json::json;
use sha2::{Digest, Sha256};
use tidewater_core::DISK_VERSION;

use crate::{api::no_such_route, logbook};

const SCRIPT: &str = "text/javascript";
/// The phone's program, which `scripts/build-phone.sh` leaves gzipped. Every browser takes it so.
const PROGRAM: [(&str, &str); 2] = [("node.js", SCRIPT), ("node_bg.wasm", "application/wasm")];

#[derive(Embed)]
#[folder = "../../web"]
#[include = "index.html"]
#[include = "manifest.json"]
#[include = "icon.*"]
#[include = "css/*"]
#[include = "js/*"]
#[include = "vendor/*/*"]
struct Files;

/// All the files of one origin.
pub struct Site {
    policy: String,
    /// Those that are not embedded, or take the place of one that is, with their types.
    more: BTreeMap<String, (&'static str, Bytes)>,
}

impl Site {
    /// The app with a node of its own inside, which dials the WebSocket at `gate/TICKET`. `gate` is a
    /// scheme, a host and a port.
    pub fn with_node(gate: &str) -> Result<Site> {
        let folder = program_folder()?;
        // A phone asks for the worker of its own disk format. An earlier desk has none, and so
        // can't put an app on it that would refuse its store.
        let worker_of = |format| format!("worker-{format}.js");
        let setting = format!(
            "export const gate = {};\nexport const serviceWorker = \"/{}\";\n",
            json!(gate),
            worker_of(DISK_VERSION)
        );
        let mut more = BTreeMap::from([("js/node/gate.js".to_owned(), (SCRIPT, setting.into()))]);
        for (name, kind) in PROGRAM {
            let path = folder.join(name).with_added_extension("gz");
            let bytes = fs::read(&path).with_context(|| {
                format!(
                    "the phone's program is missing ({}). The packages have it. In a checkout, \
                    scripts/build-phone.sh builds it; name its folder in TIDEWATER_PHONE_PROGRAM",
                    path.display()
                )
            })?;
            more.insert(format!("program/{name}"), (kind, bytes.into()));
        }
        let mut site = Site::new(policy(" 'wasm-unsafe-eval'", &format!(" {gate}")), more);
        let worker = site.more["worker.js"].clone();
        site.more.extend((1..=DISK_VERSION).map(|it| (worker_of(it), worker.clone())));
        Ok(site)
    }

    /// The page that sets up a new box, in place of the app.
    pub(super) fn for_setup() -> Site {
        let page = ("text/html", include_str!("../../../../web/setup.html").into());
        Site { policy: policy("", ""), more: BTreeMap::from([("index.html".to_owned(), page)]) }
    }

    /// Adds the service worker, told which files to keep, and a version that changes with any of them.
    fn new(policy: String, mut more: BTreeMap<String, (&'static str, Bytes)>) -> Site {
        let mut version = Sha256::new_with_prefix(&policy);
        let mut files = Vec::new();
        for name in Files::iter().filter(|name| !more.contains_key(&**name)) {
            version.update(Files::get(&name).expect("it was listed").metadata.sha256_hash());
            files.push(format!("/{}", name.trim_end_matches("index.html")));
        }
        for (name, (_, bytes)) in &more {
            version.update(bytes);
            files.push(format!("/{name}"));
        }
        let build = json!({ "version": HEXLOWER.encode(&version.finalize()), "files": files });
        let worker =
            format!("const BUILD = {build};\n{}", include_str!("../../../../web/worker.js"));
        more.insert("worker.js".to_owned(), (SCRIPT, worker.into()));
        Site { policy, more }
    }

    /// Answers whatever no route has taken.
    pub async fn serve(&self, method: Method, uri: Uri) -> Response {
        let file = match uri.path().trim_start_matches('/') {
            _ if !matches!(method, Method::GET | Method::HEAD) => None,
            "" => self.file("index.html"),
            name => self.file(name),
        };
        match file {
            Some(file) => file,
            None => no_such_route().await.into_response(),
        }
    }

    fn file(&self, name: &str) -> Option<Response> {
        match self.more.get(name) {
            Some((kind, bytes)) if name.starts_with("program/") => {
                Some(self.answer(kind, ([(header::CONTENT_ENCODING, "gzip")], bytes.clone())))
            }
            Some((kind, bytes)) => Some(self.answer(kind, bytes.clone())),
            None => Files::get(name).map(|file| self.answer(file.metadata.mimetype(), file.data)),
        }
    }

    fn answer(&self, kind: &str, body: impl IntoResponse) -> Response {
        let headers =
            [(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, &self.policy)];
        (headers, body).into_response()
    }
}

/// Answers for the app of this program's own node.
pub(super) async fn serve(method: Method, uri: Uri) -> Response {
    static SITE: LazyLock<Site> = LazyLock::new(|| Site::new(policy("", ""), BTreeMap::new()));
    SITE.serve(method, uri).await
}

/// The page runs only its own files, talks only to its node, and can't turn a string into markup.
/// Other ports of this machine may frame it, as the demo does; framed, it uses no stored token.
fn policy(more_scripts: &str, more_hosts: &str) -> String {
    format!(
        "default-src 'none'; script-src 'self'{more_scripts}; style-src 'self' {} {}; img-src 'self' blob:; \
        media-src blob:; connect-src 'self'{more_hosts}; manifest-src 'self'; base-uri 'none'; form-action 'none'; \
        frame-ancestors http://127.0.0.1:*; require-trusted-types-for 'script'; trusted-types worker default",
        *logbook::page::STYLE_SOURCE,
        *crate::handout::poster::STYLE_SOURCE
    )
}

/// Where the user says, or else `share/tidewater/phone` beside this program's folder.
fn program_folder() -> Result<PathBuf> {
    match env::var_os("TIDEWATER_PHONE_PROGRAM") {
        Some(named) => Ok(named.into()),
        None => Ok(env::current_exe()?.with_file_name("../share/tidewater/phone")),
    }
}
