//! This node's contact card as a QR code.

use qrcode::{Color, EcLevel, QrCode};
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::routes;

use crate::api::{Api, Json, Reply, Routes};

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(card_code))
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
    // A screen does not get scratched, so the least correction, and the largest modules, read best.
    let code = QrCode::with_error_correction_level(&card, EcLevel::L)
        .expect("a card is far shorter than the 2,953 bytes that a code holds");
    let row = |colors: &[Color]| colors.iter().map(|color| color.select('1', '0')).collect();
    Ok(Json(CardCode { modules: code.to_colors().chunks(code.width()).map(row).collect(), card }))
}
