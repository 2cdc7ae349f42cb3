//! This node's contact card, an enrolment or a link, as a QR code.

use axum::http::StatusCode;
use qrcode::{Color, EcLevel, QrCode};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Api, Json, Problem, Query, Reply, Routes, organisation::Enrolment};

pub(super) fn routes() -> Routes {
    Routes::new().with(route!(card_code)).with(route!(enrolment_code)).with(route!(any_code))
}

/// A contact card and its QR code.
#[derive(Serialize, ToSchema)]
struct CardCode {
    /// The text that the code holds.
    card: String,
    /// The code's rows from the top, without a margin: `1` is dark and `0` is light.
    modules: Vec<String>,
}

/// This node's contact card as a QR code.
#[utoipa::path(get, path = "/v1/app/card", tag = "app", responses((status = OK, body = CardCode)))]
async fn card_code(api: Api) -> Reply<CardCode> {
    let card = api.node.read(|node, _| Ok(node.card())).await?;
    code_of(card)
}

/// An enrolment that an officer has made, as a QR code.
#[utoipa::path(post, path = "/v1/app/enrolment", tag = "app", responses((status = OK, body = CardCode)))]
async fn enrolment_code(Json(Enrolment { enrolment }): Json<Enrolment>) -> Reply<CardCode> {
    code_of(enrolment)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Text {
    /// What the code is to hold.
    text: String,
}

/// A link as a QR code.
#[utoipa::path(get, path = "/v1/app/code", tag = "app", params(Text),
    responses((status = OK, body = CardCode)))]
async fn any_code(Query(Text { text }): Query<Text>) -> Reply<CardCode> {
    code_of(text)
}

fn code_of(card: String) -> Reply<CardCode> {
    // A screen does not get scratched, so the least correction, and the largest modules, read best.
    let code = QrCode::with_error_correction_level(&card, EcLevel::L).map_err(|_| {
        Problem::new(
            StatusCode::BAD_REQUEST,
            "bad_body",
            "this is too long for a code; copy it as text",
        )
    })?;
    let row = |colors: &[Color]| colors.iter().map(|color| color.select('1', '0')).collect();
    Ok(Json(CardCode { modules: code.to_colors().chunks(code.width()).map(row).collect(), card }))
}
