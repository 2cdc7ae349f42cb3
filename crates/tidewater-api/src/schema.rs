//! The parts of the OpenAPI document that all routes share: the token and the errors.

use serde_json::Value;
use utoipa::{
    Modify, OpenApi,
    openapi::{
        self, Content, Ref, ResponseBuilder,
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};

use super::Problem;

#[derive(OpenApi)]
#[openapi(
    info(title = "Tidewater", description = include_str!("reference.md")),
    components(schemas(Problem)),
    security(("token" = [])),
    modifiers(&Token)
)]
struct Shared;

struct Token;

impl Modify for Token {
    fn modify(&self, document: &mut openapi::OpenApi) {
        let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        document.components.get_or_insert_default().add_security_scheme("token", bearer);
    }
}

/// Adds the shared parts to what the routes say of themselves.
pub(super) fn complete(routes: openapi::OpenApi) -> Value {
    let mut document = Shared::openapi().merge_from(routes);
    for path in document.paths.paths.values_mut() {
        let operations = [&mut path.get, &mut path.put, &mut path.post, &mut path.delete];
        for operation in operations.into_iter().flatten() {
            for (status, meaning) in [
                ("4XX", "Refused, and nothing changed. The message says what to do."),
                ("503", "The node's disk is failing, or the node is stopping."),
            ] {
                let body = Content::new(Some(Ref::from_schema_name("Problem")));
                let response =
                    ResponseBuilder::new().description(meaning).content("application/json", body);
                operation.responses.responses.insert(status.to_owned(), response.into());
            }
        }
    }
    let mut document = serde_json::to_value(document).expect("the document is plain data");
    mend_formats(&mut document);
    // An object that names a variant takes nothing beside it, which the library does not say.
    let variants = document.pointer_mut("/components/schemas/Extension/oneOf");
    for variant in variants.and_then(Value::as_array_mut).into_iter().flatten() {
        variant["additionalProperties"] = false.into();
    }
    document
}

/// The library gives an unsigned number a minimum of 0 and a signed format, which has half its range.
fn mend_formats(part: &mut Value) {
    if part["minimum"] == 0
        && let Some(format @ ("int32" | "int64")) = part["format"].as_str()
    {
        part["format"] = format!("u{format}").into();
    }
    match part {
        Value::Object(fields) => fields.values_mut().for_each(mend_formats),
        Value::Array(items) => items.iter_mut().for_each(mend_formats),
        _ => {}
    }
}
