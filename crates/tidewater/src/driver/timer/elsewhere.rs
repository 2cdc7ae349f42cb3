//! The node's one timer, kept by the runtime.

use std::{io, pin::Pin, time::Duration};

use tokio::time::{Sleep, sleep};

pub struct Timer(Pin<Box<Sleep>>);

impl Timer {
    pub fn new() -> io::Result<Timer> {
        Ok(Timer(Box::pin(sleep(Duration::MAX))))
    }

    /// Has it ring once, after this long, and not when it was to.
    pub fn set(&mut self, wait: Duration) {
        self.0.set(sleep(wait));
    }

    /// Dropping the future loses nothing.
    pub async fn rung(&mut self) {
        self.0.as_mut().await;
        self.set(Duration::MAX);
    }
}
