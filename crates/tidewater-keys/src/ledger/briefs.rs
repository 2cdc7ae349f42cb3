//! Which pins a ledger makes the group's brief.
//!
//! Of other settings the latest holds. But camps that have each pinned a brief must all see both, so every choice
//! holds until one that has seen it.

use std::collections::BTreeMap;

use super::{
    graph::{Meter, Past},
    settings::{PinHash, Setting},
};
use crate::{ids::UpdateId, terms::MAX_PINS};

/// The choices in memory that no other follows, by depth and ID, each with its position.
#[derive(Clone, Debug, Default)]
pub(super) struct Briefs(BTreeMap<(u32, UpdateId), (usize, Vec<PinHash>)>);

impl Briefs {
    /// Takes in a choice with this past. Returns the rank of the latest, and what all that hold come to.
    pub fn on_choice(
        &mut self,
        (rank, at): ((u32, UpdateId), usize),
        pins: Vec<PinHash>,
        past: &Past,
        meter: &Meter,
    ) -> ((u32, UpdateId), Setting) {
        self.0.retain(|_, it| !past.has(it.0));
        self.0.insert(rank, (at, pins));
        meter.add(MAX_PINS * MAX_PINS * self.0.len());
        let mut all = Vec::new();
        for &pin in self.0.values().rev().flat_map(|it| &it.1) {
            if all.len() < MAX_PINS && !all.contains(&pin) {
                all.push(pin);
            }
        }
        (self.0.last_key_value().map_or(rank, |it| *it.0), Setting::Brief(all))
    }
}
