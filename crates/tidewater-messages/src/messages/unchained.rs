//! Messages of this node's own that are early here, and that its next draft has to follow, gap or no gap.

use serde::{Deserialize, Serialize};

use super::twins::Place;

/// Those that have yet to join the chain.
#[derive(Default, Serialize, Deserialize)]
pub struct Unchained(Vec<Own>);

/// One of them.
#[derive(Serialize, Deserialize)]
pub struct Own {
    pub place: Place,
    /// Its logical clock.
    pub clock: u64,
    /// Whether this disk accepted it.
    pub is_accepted: bool,
}

impl Unchained {
    pub fn add(&mut self, own: Own) {
        // All of a lost disk's may be here, and the last of a run stands for the rest.
        let stands_for = |a: Place, b: Place| a.2.run == b.2.run && a.2.count >= b.2.count;
        let place = own.place;
        self.0.retain(|it| it.place != place && (it.is_accepted || !stands_for(place, it.place)));
        if own.is_accepted || !self.0.iter().any(|it| stands_for(it.place, place)) {
            self.0.push(own);
        }
    }

    pub fn remove(&mut self, place: Place) {
        self.0.retain(|it| it.place != place);
    }

    /// Takes out those that the next draft follows, oldest first.
    ///
    /// That is all of them, unless it fills a gap, and has this logical clock. Were it to follow one
    /// that waits for it, no reader could show either.
    pub fn take_due(&mut self, gap: Option<u64>) -> Vec<Place> {
        self.0.sort_by_key(|it| it.clock);
        let is_due = |it: &mut Own| gap.is_none_or(|clock| it.is_accepted && it.clock < clock);
        self.0.extract_if(.., is_due).map(|it| it.place).collect()
    }
}
