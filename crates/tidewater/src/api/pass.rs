//! How the page on this machine gets in without sending the token.
//!
//! Once a node has stopped, any user of the machine can take its port, and an open page goes on
//! calling there. So the page first has the node prove that it has the token. It then sends a
//! *pass*, which is made from the token and is good only until the node stops.

use axum::extract::State;
use data_encoding::HEXLOWER;
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use subtle::ConstantTimeEq;

use super::{Json, Query, guard::Tokens};
use crate::random::random_bytes;

/// The ways in from this machine.
pub(super) struct LocalKeys {
    token: String,
    pass: String,
    run: String,
    port: u16,
}

impl LocalKeys {
    pub fn new(token: &str, port: u16) -> LocalKeys {
        let run = HEXLOWER.encode(&*random_bytes::<16>());
        LocalKeys { token: token.to_owned(), pass: sign(token, &format!("pass {run}")), run, port }
    }

    pub fn admit(&self, offered: &str) -> bool {
        let is = |right: &str| offered.as_bytes().ct_eq(right.as_bytes());
        (is(&self.token) | is(&self.pass)).into()
    }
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
}

/// It is between the page and its own node, and no part of the API.
pub(super) async fn prove(
    State(Tokens { local, .. }): State<Tokens>,
    Query(Challenge { challenge }): Query<Challenge>,
) -> Json<Proof> {
    let LocalKeys { token, run, port, .. } = &*local;
    let proof = sign(token, &format!("proof {run} {port} {challenge}"));
    Json(Proof { run: run.clone(), port: *port, proof })
}

fn sign(token: &str, text: &str) -> String {
    let mac =
        Hmac::<Sha256>::new_from_slice(token.as_bytes()).expect("it takes a key of any length");
    HEXLOWER.encode(&mac.chain_update(text).finalize().into_bytes())
}
