//! Work on the index that is done before a user has to wait for it. Each step is short, and calls get in between.

use tidewater_core::api::Sieve;
use tokio::sync::broadcast::error::RecvError;

use super::keeper::IndexKeeper;
use crate::handle::NodeHandle;

/// The index is left no further behind the log. So many take about a fifth of a second.
const MOST_EVENTS_BEHIND: u64 = 4096;

/// Keeps the index near the log's end, whether or not the app is open.
pub async fn follow(node: NodeHandle, index: IndexKeeper) {
    let mut feed = node.subscribe();
    let list = node.inquire(|node, _| node.shortlist(&Sieve::default(), 0)).await;
    // Cursors leap at a start, so a slice may span far more than its 128 events.
    let mut behind =
        list.map_or(0, |it| it.slices.iter().map(|it| (it.until - it.after).min(128)).sum());
    loop {
        if behind >= MOST_EVENTS_BEHIND {
            // A disk that is full or away is for the user's own call to report.
            index.catch_up().await.ok();
            behind = 0;
        }
        behind += match feed.recv().await {
            Ok(_) => 1,
            Err(RecvError::Lagged(missed)) => missed,
            Err(RecvError::Closed) => return,
        };
    }
}
