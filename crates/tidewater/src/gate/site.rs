//! All that anyone on the Wi-Fi can ask of a gate or a desk. None of the node's API is here.

use std::sync::Arc;

use axum::{
    Extension, Router,
    extract::{
        DefaultBodyLimit, Request, State, WebSocketUpgrade,
        ws::rejection::WebSocketUpgradeRejection,
    },
    http::{StatusCode, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::post,
};

use super::{
    Gate,
    desk::{Answer, Application},
    line::{self, MOST_FRAME_BYTES},
};
use crate::{
    api::{Json, Problem, Reply},
    phones::OverTheAir,
    server::guard,
};

/// The gate, for pages from `origin`. A desk has the `app` too, and serves that at this origin alone.
pub fn router(gate: Arc<Gate>, origin: String, app: Option<Router>) -> Router {
    let origin: Arc<str> = origin.into();
    let desk = app.map(|app| {
        let limits = (DefaultBodyLimit::max(MOST_FRAME_BYTES), middleware::from_fn(guard::hurry));
        app.route("/enrol", post(enrol).layer(limits).with_state(gate.clone()))
            .layer(middleware::from_fn_with_state(origin.clone(), only_at))
    });
    desk.unwrap_or_default()
        .layer(middleware::from_fn_with_state((gate, origin), open_line))
        .layer(middleware::map_response(async |response| guard::harden(response)))
}

async fn only_at(State(origin): State<Arc<str>>, request: Request, next: Next) -> Response {
    let host = request.headers().get(header::HOST).and_then(|it| it.to_str().ok());
    if host == origin.split_once("//").map(|it| it.1) {
        next.run(request).await
    } else {
        StatusCode::NOT_FOUND.into_response()
    }
}

/// Takes every request for a WebSocket. Its path is the guest's ticket.
async fn open_line(
    State((gate, origin)): State<(Arc<Gate>, Arc<str>)>,
    Extension(air): Extension<OverTheAir>,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let Ok(upgrade) = upgrade else { return Ok(next.run(request).await) };
    let ticket = request.uri().path().trim_start_matches('/').to_owned();
    if request.headers().get(header::ORIGIN).is_none_or(|it| *it != *origin) {
        let advice = "only the app from this team's desk may use this gate";
        return Err(Problem::new(StatusCode::FORBIDDEN, "bad_origin", advice));
    }
    if !(16..=64).contains(&ticket.len()) {
        let advice = "a ticket is 16 to 64 random characters";
        return Err(Problem::new(StatusCode::BAD_REQUEST, "bad_query", advice));
    }
    let upgrade = upgrade.max_message_size(MOST_FRAME_BYTES).max_frame_size(MOST_FRAME_BYTES);
    let mut sites = gate.site.subscribe();
    Ok(upgrade.read_buffer_size(MOST_FRAME_BYTES).on_upgrade(async move |socket| {
        tokio::select! {
            _ = line::serve(&gate.camp, socket, &ticket, air.from) => {}
            _ = sites.wait_for(Option::is_none) => {}
        }
    }))
}

async fn enrol(
    State(gate): State<Arc<Gate>>,
    Extension(air): Extension<OverTheAir>,
    Json(body): Json<Application>,
) -> Reply<Answer> {
    gate.open_desk_or_refuse()?;
    Ok(Json(gate.on_application(body, air.from).await?))
}
