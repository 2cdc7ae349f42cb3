//! A client of one node's HTTP API.

use std::{
    net::SocketAddr,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use reqwest::{Method, RequestBuilder, Response};
use serde::{Deserialize, de::DeserializeOwned};
use tidewater_core::api::Event;

/// What a node writes into `api.json` once it serves.
#[derive(Clone, Debug, Deserialize)]
pub struct Endpoint {
    /// Such as `http://127.0.0.1:41234`.
    pub url: String,
    /// The bearer token.
    pub token: String,
    /// Its UDP socket.
    pub listen: SocketAddr,
}

/// Why a call has no result.
#[derive(Debug, thiserror::Error)]
pub enum CallError {
    /// The node turned it down.
    #[error("{code}: {message}")]
    Rejected {
        /// In snake case.
        code: String,
        /// What to do.
        message: String,
    },
    /// The node did not answer, or not in the API's terms.
    #[error(transparent)]
    Http(#[from] reqwest::Error),
    /// An event could not be read.
    #[error("the node streamed something that is not an event")]
    BadEvent(#[from] serde_json::Error),
}

/// Calls one process of one node. Its clones share their connections.
#[derive(Clone, Debug)]
pub struct Client {
    http: reqwest::Client,
    endpoint: Endpoint,
}

impl Client {
    /// Connects at the first call.
    pub fn new(endpoint: Endpoint) -> Result<Client, CallError> {
        let http = reqwest::Client::builder().no_proxy().pool_idle_timeout(None).build()?;
        Ok(Client { http, endpoint })
    }

    /// Where the node serves.
    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    /// Reads `path`, such as `/v1/me`.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, CallError> {
        self.call(Method::GET, path, None).await
    }

    /// Makes any call.
    pub async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Option<serde_json::Value>,
    ) -> Result<T, CallError> {
        let request = self.request(method, path);
        let request = match body {
            Some(body) => request.json(&body),
            None => request,
        };
        Ok(send(request).await?.json().await?)
    }

    /// Passes each event after `cursor` to `each`, with a time by which the node says that it was
    /// durable, until the node ends the stream.
    pub async fn follow(
        &self,
        cursor: u64,
        mut each: impl FnMut(Event, Option<SystemTime>),
    ) -> Result<(), CallError> {
        let path = format!("/v1/events/stream?after={cursor}");
        let mut stream = send(self.request(Method::GET, &path)).await?;
        let (mut unread, mut durable_by) = (Vec::new(), None);
        while let Some(chunk) = stream.chunk().await? {
            unread.extend_from_slice(&chunk);
            let complete = unread.iter().rposition(|byte| *byte == b'\n').map_or(0, |end| end + 1);
            for line in unread[..complete].split(|byte| *byte == b'\n') {
                if let Some(unix_ms) = line.strip_prefix(b": durable_by ") {
                    let unix_ms = serde_json::from_slice(unix_ms)?;
                    durable_by = UNIX_EPOCH.checked_add(Duration::from_millis(unix_ms));
                } else if let Some(data) = line.strip_prefix(b"data:") {
                    each(serde_json::from_slice(data)?, durable_by.take());
                }
            }
            unread.drain(..complete);
        }
        Ok(())
    }

    /// `POST`s bytes, and gives those of the answer.
    pub async fn post_bytes(&self, path: &str, body: Vec<u8>) -> Result<Vec<u8>, CallError> {
        Ok(send(self.request(Method::POST, path).body(body)).await?.bytes().await?.into())
    }

    fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let Endpoint { url, token, .. } = &self.endpoint;
        self.http.request(method, format!("{url}{path}")).bearer_auth(token)
    }
}

async fn send(request: RequestBuilder) -> Result<Response, CallError> {
    #[derive(Deserialize)]
    struct Problem {
        error: String,
        message: String,
    }

    let response = request.send().await?;
    if response.status().is_success() {
        return Ok(response);
    }
    let Problem { error: code, message } = response.json().await?;
    Err(CallError::Rejected { code, message })
}
