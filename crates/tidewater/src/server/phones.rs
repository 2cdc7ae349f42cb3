//! Routes that pair and unpair phones. No phone may use them, so that whoever steals one can't
//! pair another before it is unpaired, nor unpair the owner's.

use std::{net::SocketAddr, sync::Arc};

use axum::{
    Extension,
    extract::Request,
    http::StatusCode,
    middleware::{self, Next},
    response::Response,
};
use serde::{Deserialize, Serialize};
use tidewater_api::route;
use tidewater_core::api::check_name;
use time::OffsetDateTime;
use utoipa::ToSchema;

use crate::{
    api::{
        Json, Path, Problem, Reply, Routes,
        node::{Address, Name},
    },
    phones::{Listener, OverTheAir, Phone, Phones, Refusal},
};

/// The extractor that gives a handler the owner's phones.
type Own = Extension<Arc<Phones>>;

pub(super) fn routes() -> Routes {
    Routes::new()
        .with(route!(list_phones, offer_pairing))
        .with(route!(listen_for_phones))
        .with(route!(unpair))
        .map(|handlers| handlers.route_layer(middleware::from_fn(refuse_phones)))
}

/// The paired phones.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Paired {
    /// None if no phone has ever been expected.
    pub listener: Option<Listener>,
    /// In the order in which they were paired.
    pub phones: Vec<Phone>,
}

/// What a phone opens to be paired.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct PairingLink {
    /// It works once, within ten minutes, and whoever uses it can read and write as you.
    pub link: String,
}

/// The paired phones, and where they find the node.
#[utoipa::path(get, path = "/v1/phones", tag = "phones", responses((status = OK, body = Paired)))]
async fn list_phones(own: Own) -> Json<Paired> {
    let (listener, phones) = own.list();
    Json(Paired { listener, phones })
}

/// Serves the app over TLS at an address of this machine.
#[utoipa::path(put, path = "/v1/phone-listener", tag = "phones",
    responses((status = OK, body = Listener)))]
async fn listen_for_phones(own: Own, Json(Address { address }): Json<Address>) -> Reply<Listener> {
    let address = SocketAddr::new(address.ip().to_canonical(), address.port());
    Ok(Json(own.listen(address, OffsetDateTime::now_utc())?))
}

/// Makes the link that pairs a phone of this name. Any earlier link is void.
#[utoipa::path(post, path = "/v1/phones", tag = "phones",
    responses((status = OK, body = PairingLink)))]
async fn offer_pairing(own: Own, Json(Name { name }): Json<Name>) -> Reply<PairingLink> {
    check_name(&name)?;
    Ok(Json(PairingLink { link: own.offer(name)? }))
}

/// Locks a phone out at once.
#[utoipa::path(delete, path = "/v1/phones/{phone}", tag = "phones",
    params(("phone" = String, Path)), responses((status = OK, body = Phone)))]
async fn unpair(own: Own, Path(phone): Path<String>) -> Reply<Phone> {
    Ok(Json(own.unpair(&phone)?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Code {
    code: String,
}

#[derive(Serialize)]
pub(super) struct Token {
    token: String,
}

/// The one call that a phone makes without a token. It is between the page and its own node, and
/// no part of the API.
pub(super) async fn redeem(
    own: Own,
    air: Option<Extension<OverTheAir>>,
    Json(Code { code }): Json<Code>,
) -> Reply<Token> {
    if air.is_none() {
        return Err(Refusal::Code.into());
    }
    Ok(Json(Token { token: own.redeem(&code)? }))
}

pub(super) async fn refuse_phones(request: Request, next: Next) -> Result<Response, Problem> {
    if request.extensions().get::<OverTheAir>().is_some() {
        let advice = "phones are paired, unpaired and enrolled at the node's own command line";
        return Err(Problem::new(StatusCode::FORBIDDEN, "not_from_a_phone", advice));
    }
    Ok(next.run(request).await)
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Problem {
        let (status, code) = match refusal {
            Refusal::Address(..) => (StatusCode::BAD_REQUEST, "bad_address"),
            Refusal::Code => (StatusCode::FORBIDDEN, "bad_code"),
            Refusal::UnknownPhone => (StatusCode::NOT_FOUND, "unknown_phone"),
            Refusal::PhonesPaired => (StatusCode::CONFLICT, "phones_paired"),
            Refusal::Clock => (StatusCode::CONFLICT, "clock_not_set"),
            Refusal::NotListening => (StatusCode::CONFLICT, "not_listening"),
            Refusal::Failed(_) => (StatusCode::SERVICE_UNAVAILABLE, "disk_failing"),
        };
        Problem::new(status, code, refusal)
    }
}
