//! What the driver knows and the node doesn't: how the disk and the socket are doing.

use prometheus_client::metrics::{
    counter::Counter,
    histogram::{Histogram, exponential_buckets},
};

/// Counts since the program started. They outlive a reopening of the node.
#[derive(Debug)]
pub struct Health {
    /// How long each sync took, from its commit until the driver heard that it was durable.
    pub sync_seconds: Histogram,
    /// Times that the disk failed, or could not be opened again.
    pub disk_failures: Counter,
    /// Datagrams that the operating system would not send: no route, or a full buffer.
    pub send_failures: Counter,
}

impl Default for Health {
    fn default() -> Health {
        Health {
            sync_seconds: Histogram::new(exponential_buckets(0.000_5, 2.0, 14)),
            disk_failures: Counter::default(),
            send_failures: Counter::default(),
        }
    }
}
