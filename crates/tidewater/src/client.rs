//! A small blocking client of the HTTP API, for the command line and the tests.

use std::{
    io::{BufRead, BufReader, Read},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, test_kill_process};
use serde::{Serialize, de::DeserializeOwned};
use tidewater_core::api::Event;
use ureq::{Agent, AsSendBody, Body, SendBody, http};

use crate::{
    api::Problem,
    folder::{Endpoint, Folder, Watch},
};

/// How long a node may take to begin its answer. Adding 499 people on a slow device fits in it.
const PATIENCE: Duration = Duration::from_secs(60);

/// Talks to one node. A refusal comes back as an error that downcasts to [`Problem`].
#[derive(Clone)]
pub struct Client {
    agent: Agent,
    endpoint: Endpoint,
    folder: Folder,
    claim: Arc<Watch>,
}

impl Client {
    /// A client of the node that is running in `folder`.
    pub fn of(folder: &Folder) -> Result<Client> {
        let endpoint = folder.endpoint().with_context(|| {
            let folder = folder.path().display();
            format!(
                "no node is running in {folder}; start one with `tidewater node`, or check --data"
            )
        })?;
        // A proxy from the environment would be handed the token and the messages.
        let config = Agent::config_builder().proxy(None).http_status_as_error(false);
        let agent = config.build().into();
        Ok(Client { agent, endpoint, folder: folder.clone(), claim: Arc::new(folder.watch()?) })
    }

    /// The node's data folder.
    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    /// Where the node is.
    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    /// `GET`s a path, such as `/v1/me`.
    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        json(self.request("GET", path, Vec::new())?)
    }

    /// The same for an answer that is not worth a long wait.
    pub fn get_within<T: DeserializeOwned>(&self, path: &str, patience: Duration) -> Result<T> {
        json(self.send(("GET", path), ("application/json", Vec::new()), Some(patience))?)
    }

    /// `POST`s a JSON body.
    pub fn post<T: DeserializeOwned>(&self, path: &str, body: impl Serialize) -> Result<T> {
        json(self.request("POST", path, serde_json::to_vec(&body)?)?)
    }

    /// `PUT`s a JSON body.
    pub fn put<T: DeserializeOwned>(&self, path: &str, body: impl Serialize) -> Result<T> {
        json(self.request("PUT", path, serde_json::to_vec(&body)?)?)
    }

    /// `DELETE`s a path.
    pub fn delete<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        json(self.request("DELETE", path, Vec::new())?)
    }

    /// `GET`s a path that gives text.
    pub fn text(&self, path: &str) -> Result<String> {
        Ok(std::io::read_to_string(self.download(path)?)?)
    }

    /// The same, to be read as it comes.
    pub fn download(&self, path: &str) -> Result<impl Read + use<>> {
        Ok(self.request("GET", path, Vec::new())?.into_reader())
    }

    /// The same by a `POST`.
    pub fn post_for_bytes(&self, path: &str) -> Result<impl Read + use<>> {
        Ok(self.request("POST", path, Vec::new())?.into_reader())
    }

    /// `POST`s bytes of any length, and waits for as long as the node takes over them.
    pub fn upload<T: DeserializeOwned>(&self, path: &str, bytes: &mut dyn Read) -> Result<T> {
        let body = ("application/octet-stream", SendBody::from_reader(bytes));
        json(self.send(("POST", path), body, None)?)
    }

    /// The events after a cursor, then each new one as it comes. It ends when the node does.
    pub fn follow(&self, after: u64) -> Result<impl Iterator<Item = Result<Event>> + use<>> {
        let body = self.request("GET", &format!("/v1/events/stream?after={after}"), Vec::new())?;
        let lines = BufReader::new(body.into_reader()).lines().map_while(Result::ok);
        Ok(lines.filter_map(|line| {
            line.strip_prefix("data:").map(|data| Ok(serde_json::from_str(data)?))
        }))
    }

    /// A stopped node's port may be someone else's by now, and they must not be sent the token.
    fn has_its_port(&self) -> bool {
        if let Some(present) = self.folder.endpoint() {
            return present.url == self.endpoint.url;
        }
        // A node outlives its disk.
        let process = Pid::from_raw(self.endpoint.pid.cast_signed());
        self.claim.is_held() && process.is_some_and(|it| test_kill_process(it).is_ok())
    }

    fn request(&self, method: &str, path: &str, body: Vec<u8>) -> Result<Body> {
        self.send((method, path), ("application/json", body), Some(PATIENCE))
    }

    fn send(
        &self,
        (method, path): (&str, &str),
        (kind, body): (&str, impl AsSendBody),
        patience: Option<Duration>,
    ) -> Result<Body> {
        let Endpoint { url, token, .. } = &self.endpoint;
        ensure!(self.has_its_port(), "the node at {url} does not answer: it has stopped");
        let request = http::Request::builder()
            .method(method)
            .uri(format!("{url}{path}"))
            .header("authorization", format!("Bearer {token}"))
            .header("content-type", kind)
            .body(body)?;
        let request = self.agent.configure_request(request).timeout_recv_response(patience);
        let response = self.agent.run(request.build());
        let response = response.with_context(|| format!("the node at {url} does not answer"))?;
        let status = response.status();
        if !status.is_success() {
            bail!(Problem { status, ..json(response.into_body())? });
        }
        Ok(response.into_body())
    }
}

fn json<T: DeserializeOwned>(body: Body) -> Result<T> {
    let mut bytes = Vec::new();
    body.into_reader().read_to_end(&mut bytes).context("the node's answer broke off")?;
    serde_json::from_slice(&bytes).context(
        "the node's answer was not understood; if it is another version of tidewater, restart it",
    )
}
