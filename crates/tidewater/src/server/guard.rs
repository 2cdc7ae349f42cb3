//! Keeps out other users of the machine, and other pages in the user's browser.
//!
//! The token is the lock. It travels in a header, never a cookie, so a browser does not send it
//! for anyone else. The host and origin checks stand behind it.

use std::{net::IpAddr, sync::Arc, time::Duration};

use axum::{
    extract::{Request, State},
    http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header, uri::Authority},
    middleware::Next,
    response::{IntoResponse, Response},
};

use super::pass::LocalKeys;
use crate::{
    api::Problem,
    phones::{OverTheAir, Phones},
};

/// Set on every response that has not chosen its own, as the app's page does for its policy.
const HEADERS: [(HeaderName, &str); 5] = [
    (header::CONTENT_SECURITY_POLICY, "default-src 'none'; frame-ancestors 'none'"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::REFERRER_POLICY, "no-referrer"),
    (header::CACHE_CONTROL, "no-store"),
    (HeaderName::from_static("cross-origin-resource-policy"), "same-origin"),
];

/// A pairing code goes in one packet, right behind the head of its request.
const BODY_PATIENCE: Duration = Duration::from_secs(10);

/// The node's own token counts only on this machine, and a phone's only over TLS.
#[derive(Clone)]
pub(super) struct Tokens {
    pub local: Arc<LocalKeys>,
    /// A box that is not set up has none.
    pub phones: Option<Arc<Phones>>,
}

/// Lets through only requests that carry a token.
pub(super) async fn require_token(
    State(tokens): State<Tokens>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let offered = text(request.headers(), header::AUTHORIZATION).and_then(|v| v.split_once(' '));
    let offered = offered.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    let is_right = offered.is_some_and(|(_, offered)| match request.extensions().get() {
        Some(OverTheAir { .. }) => tokens.phones.as_ref().is_some_and(|it| it.admits(offered)),
        None => tokens.local.admit(offered),
    });
    if !is_right {
        let advice = "send `Authorization: Bearer TOKEN`; `tidewater link` shows the token";
        return Err(Problem::new(StatusCode::UNAUTHORIZED, "bad_token", advice));
    }
    request.extensions().get().inspect(|air: &&OverTheAir| air.admit());
    Ok(next.run(request).await)
}

/// For the routes that read a body from someone without a token.
pub(crate) async fn hurry(request: Request, next: Next) -> Result<Response, Problem> {
    tokio::time::timeout(BODY_PATIENCE, next.run(request)).await.map_err(|_| {
        Problem::new(StatusCode::REQUEST_TIMEOUT, "bad_body", "the body did not come; try again")
    })
}

/// The same for one that is only for this machine's pages.
pub(super) async fn only_here(request: Request, next: Next) -> Result<Response, Problem> {
    match request.extensions().get::<OverTheAir>().is_some() {
        true => Err(crate::api::no_such_route().await),
        false => hurry(request, next).await,
    }
}

/// Turns away what another web page made the browser send, and hardens every response.
pub(super) async fn refuse_other_pages(request: Request, next: Next) -> Response {
    let scheme = request.extensions().get().map_or("http://", |OverTheAir { .. }| "https://");
    harden(match check_source(request.headers(), scheme) {
        Ok(()) => next.run(request).await,
        Err(problem) => problem.into_response(),
    })
}

/// Gives a response the [`HEADERS`].
pub(crate) fn harden(mut response: Response) -> Response {
    for (name, value) in HEADERS {
        response.headers_mut().entry(name).or_insert(HeaderValue::from_static(value));
    }
    response
}

fn check_source(headers: &HeaderMap, scheme: &str) -> Result<(), Problem> {
    let Some(host) = text(headers, header::HOST).filter(|host| cannot_be_rebound(host)) else {
        let advice = "open the node by its IP address or as localhost, not by another name";
        return Err(Problem::new(StatusCode::FORBIDDEN, "bad_host", advice));
    };
    let origin = headers.get(header::ORIGIN).map(HeaderValue::as_bytes);
    if origin.is_some_and(|origin| origin.strip_prefix(scheme.as_bytes()) != Some(host.as_bytes()))
    {
        let advice = "other web pages may not use this node; open the link that it printed";
        return Err(Problem::new(StatusCode::FORBIDDEN, "bad_origin", advice));
    }
    Ok(())
}

/// An attacker can point a DNS name of theirs at this machine, but not an address, nor a name under `localhost`,
/// which a browser never looks up.
fn cannot_be_rebound(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host();
        name.rsplit('.').next().is_some_and(|top| top.eq_ignore_ascii_case("localhost"))
            || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    })
}

fn text(headers: &HeaderMap, name: HeaderName) -> Option<&str> {
    headers.get(name)?.to_str().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdict(host: &str, origin: Option<&str>) -> Result<(), String> {
        let mut headers = HeaderMap::from_iter([(header::HOST, host.parse().unwrap())]);
        headers.extend(origin.map(|origin| (header::ORIGIN, origin.parse().unwrap())));
        check_source(&headers, "http://").map_err(|problem| problem.error)
    }

    #[test]
    fn the_nodes_own_page_and_plain_programs_get_in() {
        for host in ["127.0.0.1:4748", "[::1]:4748", "localhost:4748", "5e0f.localhost:4748"] {
            assert_eq!(verdict(host, None), Ok(()));
            assert_eq!(verdict(host, Some(&format!("http://{host}"))), Ok(()));
        }
    }

    #[test]
    fn a_rebound_name_is_refused() {
        for host in ["evil.example:4748", "127.0.0.1.evil.example", "localhost.evil.example"] {
            assert_eq!(verdict(host, Some(&format!("http://{host}"))), Err("bad_host".into()));
        }
    }

    #[test]
    fn another_origin_is_refused_even_on_this_machine() {
        for origin in ["http://evil.example", "http://127.0.0.1:8080", "null"] {
            assert_eq!(verdict("127.0.0.1:4748", Some(origin)), Err("bad_origin".into()));
        }
    }
}
