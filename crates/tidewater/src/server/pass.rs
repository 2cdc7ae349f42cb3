//! How the page on this machine gets in without sending the token.
//!
//! Once a node has stopped, any user of the machine can take its port, and an open page goes on
//! calling there. So the page first has the node prove that it has the token. It then sends a
//! *pass*, which is made from the token and is good only until the node stops.
//!
//! A [ticket](crate::ticket)'s key does for the token in both. A page that came in by one is handed the
//! token, which it keeps in memory alone, so that it outlives this run for as long as it is open.

use axum::{
    extract::State,
    http::{HeaderMap, header},
};
use data_encoding::HEXLOWER;
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use subtle::ConstantTimeEq;

use super::{guard::Tokens, parcels::Parcels};
use crate::{
    api::{Json, Query, Reply, no_such_route},
    folder::Endpoint,
    random::random_bytes,
};

/// The ways in from this machine.
pub(super) struct LocalKeys {
    token: Secret,
    ticket: Option<Secret>,
    run: String,
    port: u16,
    pub parcels: Parcels,
}

struct Secret {
    key: String,
    pass: String,
}

impl LocalKeys {
    pub fn new(Endpoint { token, ticket, .. }: &Endpoint, port: u16) -> LocalKeys {
        let run = HEXLOWER.encode(&*random_bytes::<16>());
        let secret =
            |key: &str| Secret { key: key.to_owned(), pass: sign(key, &format!("pass {run}")) };
        let (token, ticket) = (secret(token), ticket.as_ref().map(|it| secret(&it.key)));
        LocalKeys { token, ticket, run, port, parcels: Parcels::default() }
    }

    pub fn has_signed(&self, text: &str, proof: &str) -> bool {
        is(proof, &sign(&self.token.key, text))
    }

    pub fn admit(&self, offered: &str) -> bool {
        is(offered, &self.token.key) | is(offered, &self.token.pass) | self.is_tickets_pass(offered)
    }

    fn is_tickets_pass(&self, offered: &str) -> bool {
        self.ticket.as_ref().is_some_and(|it| is(offered, &it.pass))
    }
}

fn is(offered: &str, right: &str) -> bool {
    offered.as_bytes().ct_eq(right.as_bytes()).into()
}

#[derive(Deserialize)]
pub(super) struct Challenge {
    challenge: String,
}

#[derive(Serialize)]
pub(super) struct Proof {
    run: String,
    /// A node whose port is taken moves to another, and whoever took it could ask there.
    port: u16,
    proof: String,
    ticket_proof: Option<String>,
}

/// It is between the page and its own node, and no part of the API.
pub(super) async fn prove(
    State(Tokens { local, .. }): State<Tokens>,
    Query(Challenge { challenge }): Query<Challenge>,
) -> Json<Proof> {
    let LocalKeys { token, ticket, run, port, .. } = &*local;
    let prove = |secret: &Secret| sign(&secret.key, &format!("proof {run} {port} {challenge}"));
    let (proof, ticket_proof) = (prove(token), ticket.as_ref().map(prove));
    Json(Proof { run: run.clone(), port: *port, proof, ticket_proof })
}

/// Likewise.
pub(super) async fn hand_over(
    State(Tokens { local, .. }): State<Tokens>,
    headers: HeaderMap,
) -> Reply<String> {
    let offered = headers.get(header::AUTHORIZATION).and_then(|it| it.to_str().ok());
    match offered.and_then(|it| it.strip_prefix("Bearer ")) {
        Some(pass) if local.is_tickets_pass(pass) => Ok(Json(local.token.key.clone())),
        _ => Err(no_such_route().await),
    }
}

fn sign(token: &str, text: &str) -> String {
    let mac =
        Hmac::<Sha256>::new_from_slice(token.as_bytes()).expect("it takes a key of any length");
    HEXLOWER.encode(&mac.chain_update(text).finalize().into_bytes())
}
