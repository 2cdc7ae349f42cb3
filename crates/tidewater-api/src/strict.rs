//! Refuses whatever part of a request would otherwise be ignored.
//!
//! A client that writes `urgnt` believes that it has raised the alarm. The types of the bodies
//! refuse unknown fields themselves. This does the same for queries, and for a body that is sent
//! to a route which takes none, by what the OpenAPI document says of each route.

use std::{collections::HashMap, fmt, marker::PhantomData, sync::Arc};

use axum::{
    body::{Body, to_bytes},
    extract::{MatchedPath, Query, Request, State},
    http::{Method, StatusCode},
    middleware::Next,
    response::Response,
};
use serde::{
    Deserialize, Deserializer,
    de::{MapAccess, Visitor, value::MapAccessDeserializer},
};
use serde_json::Value;

use super::Problem;

/// What clients send when they have nothing to say.
const EMPTY_BODIES: [&[u8]; 3] = [b"", b"{}", b"null"];

/// What each route takes, by method and path.
#[derive(Default)]
pub(super) struct Grammar(HashMap<(String, String), Takes>);

struct Takes {
    query: Vec<String>,
    body: bool,
}

impl Grammar {
    pub(super) fn learn(&mut self, paths: &utoipa::openapi::Paths) {
        let paths = serde_json::to_value(paths).expect("the document is plain data");
        for (path, item) in paths.as_object().into_iter().flatten() {
            for (method, operation) in item.as_object().into_iter().flatten() {
                let parameters = operation["parameters"].as_array().into_iter().flatten();
                let query = parameters.filter(|it| it["in"] == "query");
                let query = query.filter_map(|it| it["name"].as_str()).map(str::to_owned).collect();
                let takes = Takes { query, body: operation["requestBody"] != Value::Null };
                self.0.insert((method.to_uppercase(), path.clone()), takes);
            }
        }
    }

    fn takes(&self, method: &Method, path: &MatchedPath) -> Option<&Takes> {
        self.0.get(&(method.to_string(), path.as_str().to_owned()))
    }
}

pub(super) async fn refuse_extras(
    State(grammar): State<Arc<Grammar>>,
    path: MatchedPath,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let Some(takes) = grammar.takes(request.method(), &path) else {
        return Ok(next.run(request).await);
    };
    let Query(query) = Query::<Vec<(String, String)>>::try_from_uri(request.uri())?;
    if let Some((name, _)) = query.iter().find(|(name, _)| !takes.query.contains(name)) {
        let detail = format!("this route has no parameter {name:?}");
        return Err(Problem::malformed(StatusCode::BAD_REQUEST, "bad_query", &detail));
    }
    if !takes.body {
        let body = std::mem::replace(request.body_mut(), Body::empty());
        let body = to_bytes(body, super::MAX_BODY_BYTES).await;
        if !body.is_ok_and(|body| EMPTY_BODIES.contains(&body.trim_ascii())) {
            let detail = "this route takes no body";
            return Err(Problem::malformed(StatusCode::BAD_REQUEST, "bad_body", detail));
        }
    }
    Ok(next.run(request).await)
}

/// A body that names its fields. Serde would also take an array of their values.
pub(super) struct Object<T>(pub T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Object<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Object<T>, D::Error> {
        deserializer.deserialize_map(Fields(PhantomData)).map(Object)
    }
}

struct Fields<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for Fields<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, fields: A) -> Result<T, A::Error> {
        T::deserialize(MapAccessDeserializer::new(fields))
    }
}
