//! What the worker does for the node, in `web/js/own/host.js`.

use std::time::Duration;

use futures_util::future::BoxFuture;
use tokio::sync::oneshot;
use wasm_bindgen::prelude::*;
use zeroize::Zeroizing;

#[wasm_bindgen(raw_module = "../js/own/host.js")]
extern "C" {
    /// Ends the worker, as a crash would. The page starts another.
    pub fn fail(reason: &str);
    /// It never goes back, and may stand still while the device sleeps.
    #[wasm_bindgen(js_name = steadyMs)]
    pub fn steady_ms() -> f64;
    /// Has the driver take a turn, after whatever else is waiting.
    #[wasm_bindgen(js_name = wantTurn)]
    pub fn want_turn();
    /// These two are dropped if the line to the gate is down or jammed.
    #[wasm_bindgen(js_name = send)]
    pub fn send_bytes(frame: &[u8]);
    #[wasm_bindgen(js_name = send)]
    pub fn send_text(frame: &str);
    /// Begins a new line, on which the gate says everything again.
    pub fn redial();
    fn later(work: JsValue, ms: f64);
}

/// Runs `work` after this time, and after whatever else is waiting.
pub fn run_after(time: Duration, work: impl FnOnce() + 'static) {
    later(Closure::once_into_js(work), time.as_secs_f64() * 1e3);
}

pub fn sleep(time: Duration) -> BoxFuture<'static, ()> {
    let (ring, rung) = oneshot::channel::<()>();
    run_after(time, || drop(ring));
    Box::pin(async { rung.await.unwrap_or_default() })
}

pub fn random_bytes() -> Zeroizing<[u8; 32]> {
    let mut bytes = Zeroizing::new([0; 32]);
    getrandom::fill(&mut *bytes).expect("every browser has randomness");
    bytes
}
