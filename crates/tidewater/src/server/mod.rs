//! The API as this program serves it: behind tokens, and with the app's page, pairing and metrics.

pub mod device;
pub mod gate;
pub(crate) mod guard;
pub mod listening;
mod metrics;
pub mod page;
mod parcels;
mod pass;
pub mod phones;
pub mod poster;
pub(crate) mod setup;
mod tiles;

use std::sync::Arc;

use axum::{
    Extension, Router,
    extract::DefaultBodyLimit,
    middleware,
    routing::{MethodRouter, any, get, post},
};

use crate::{
    api::{self, Routes},
    driver::Health,
    folder::Endpoint,
    phones::Phones,
};

/// The longest request body from someone without a token, who has only a pairing code to send.
const MAX_CODE_BYTES: usize = 1024;

/// All that its OpenAPI document describes.
pub fn routes() -> Routes {
    api::routes()
        .merge(phones::routes())
        .merge(gate::routes())
        .merge(poster::routes())
        .merge(metrics::routes())
        .merge(tiles::routes())
}

/// The whole server: the routes behind the token of the node at this port, and the page for every other path.
pub fn router(
    device: device::Device,
    (phones, health): (Arc<Phones>, Arc<Health>),
    (endpoint, port): (&Endpoint, u16),
) -> Router {
    let local = Arc::new(pass::LocalKeys::new(endpoint, port));
    let tokens = guard::Tokens { local, phones: Some(phones.clone()) };
    let pair: MethodRouter<_> = post(phones::redeem).layer(DefaultBodyLimit::max(MAX_CODE_BYTES));
    let leave: MethodRouter<_> =
        post(parcels::leave).layer(DefaultBodyLimit::max(parcels::MAX_PARCEL_BYTES));
    let leave = leave.route_layer(middleware::from_fn(guard::only_here));
    api::router(routes)
        .route("/parcels/collect", post(parcels::collect).with_state(tokens.clone()))
        .route_layer(middleware::from_fn_with_state(tokens.clone(), guard::require_token))
        .route("/pair", pair.route_layer(middleware::from_fn(guard::hurry)))
        .route("/parcels", leave.with_state(tokens.clone()))
        .route("/proof", get(pass::prove).with_state(tokens.clone()))
        .route("/token", get(pass::hand_over).with_state(tokens))
        .fallback(any(page::serve))
        .layer((
            middleware::from_fn(guard::refuse_other_pages),
            Extension(phones),
            Extension(device.gate.clone()),
            Extension(health),
            Extension(tiles::MapFile(crate::tiles::path_in(device.folder.path()).into())),
        ))
        .with_state(Arc::new(device.into_context()))
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    /// The objects in a schema, or in one that it refers to, that take fields of any name.
    fn open_objects(document: &Value, schema: &Value) -> Vec<Value> {
        if let Some(pointer) = schema["$ref"].as_str() {
            return open_objects(document, document.pointer(&pointer[1..]).unwrap());
        }
        let is_open = schema["type"] == "object" && schema["additionalProperties"] != false;
        let parts: Vec<&Value> = match schema {
            Value::Object(fields) => fields.values().collect(),
            Value::Array(items) => items.iter().collect(),
            _ => Vec::new(),
        };
        let inner = parts.into_iter().flat_map(|part| open_objects(document, part));
        inner.chain(is_open.then(|| schema.clone())).collect()
    }

    #[test]
    fn no_body_of_any_route_takes_an_unknown_field() {
        let document = api::openapi(routes());
        let items = document["paths"].as_object().unwrap().values();
        for operation in items.flat_map(|item| item.as_object().unwrap().values()) {
            let open = open_objects(&document, &operation["requestBody"]);
            assert!(open.is_empty(), "{}: {open:?}", operation["operationId"]);
        }
    }
}
