//! What one node has sent since set-up, by its own counts, which begin anew with each process.

use crate::history::{Traffic, Volume};

#[derive(Default)]
pub struct Meter {
    pub total: Traffic,
    /// The present process's last counts. None for the first, until it has said what set-up took.
    last: Option<Traffic>,
}

impl Meter {
    /// These counts are set-up's.
    pub fn skip(&mut self, sent: &Traffic) {
        self.last = Some(sent.clone());
    }

    pub fn count(&mut self, sent: &Traffic) {
        let Some(last) = self.last.replace(sent.clone()) else { return };
        for (kind, now) in sent {
            let Volume { datagrams, bytes } = last.get(kind).copied().unwrap_or_default();
            let total = self.total.entry(kind.clone()).or_default();
            total.datagrams += now.datagrams.saturating_sub(datagrams);
            total.bytes += now.bytes.saturating_sub(bytes);
        }
    }

    pub fn restart(&mut self) {
        self.last = Some(Traffic::new());
    }
}
