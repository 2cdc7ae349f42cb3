//! A client of one node's HTTP API.

use std::{net::SocketAddr, time::Duration};

use reqwest::{Method, RequestBuilder, Response};
use serde::{Deserialize, de::DeserializeOwned};
use tidewater::driver::monotonic;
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

    /// Passes each event after `cursor` to `each`, with the time since the node had it on disk, until
    /// the node ends the stream. That goes by the monotonic clock, since the wall clock can step.
    pub async fn follow(
        &self,
        cursor: u64,
        mut each: impl FnMut(Event, Option<Duration>),
    ) -> Result<(), CallError> {
        let path = format!("/v1/events/stream?after={cursor}");
        let mut stream = send(self.request(Method::GET, &path)).await?;
        let (mut unread, mut durable_by) = (Vec::new(), None);
        while let Some(chunk) = stream.chunk().await? {
            unread.extend_from_slice(&chunk);
            let complete = unread.iter().rposition(|byte| *byte == b'\n').map_or(0, |end| end + 1);
            for line in unread[..complete].split(|byte| *byte == b'\n') {
                if let Some(micros) = line.strip_prefix(b": durable_by_monotonic ") {
                    durable_by = Some(Duration::from_micros(serde_json::from_slice(micros)?));
                } else if let Some(data) = line.strip_prefix(b"data:") {
                    let event = serde_json::from_slice(data)?;
                    each(event, durable_by.take().and_then(|at| monotonic().checked_sub(at)));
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

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use axum::{Router, routing::get};
    use tidewater_core::{GroupId, api::Happening};

    use super::*;

    #[tokio::test]
    async fn a_step_of_the_wall_clock_does_not_date_an_event_earlier() {
        let synced = monotonic();
        let before_the_step = UNIX_EPOCH.elapsed().unwrap() - Duration::from_secs(3600);
        let event = Event {
            cursor: 1,
            at_unix_s: None,
            group: GroupId::default(),
            what: Happening::Deleted,
        };
        let stream = format!(
            ": durable_by {}\n: durable_by_monotonic {}\ndata: {}\n\n",
            before_the_step.as_millis(),
            synced.as_micros() + 1,
            serde_json::json!(event),
        );
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let listen = listener.local_addr().unwrap();
        let node = Router::new().route("/v1/events/stream", get(async || stream));
        tokio::spawn(axum::serve(listener, node).into_future());

        let endpoint = Endpoint { url: format!("http://{listen}"), token: String::new(), listen };
        let mut lags = Vec::new();
        Client::new(endpoint).unwrap().follow(0, |_, lag| lags.push(lag)).await.unwrap();
        assert!(matches!(lags[..], [Some(lag)] if lag <= monotonic() - synced), "{lags:?}");
    }
}
