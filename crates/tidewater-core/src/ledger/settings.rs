//! What a group has chosen for itself. Of each kind of setting, the latest in the ledger holds.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ids::UpdateId;

/// One choice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    /// For how many seconds messages are kept, if not for good.
    Keep(Option<u32>),
}

impl Setting {
    /// Settings of one kind replace each other.
    fn kind(&self) -> u8 {
        match self {
            Setting::Keep(_) => 0,
        }
    }
}

/// The settings of a ledger, each with the depth and ID of the update that made it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Settings(BTreeMap<u8, ((u32, UpdateId), Setting)>);

impl Settings {
    /// For how many seconds messages are kept, if not for good.
    pub fn keep_s(&self) -> Option<u32> {
        self.all().find_map(|Setting::Keep(seconds)| *seconds)
    }

    /// Of concurrent settings, every node keeps the same.
    pub(super) fn on_set(&mut self, rank: (u32, UpdateId), setting: &Setting) {
        if self.0.get(&setting.kind()).is_none_or(|(latest, _)| *latest < rank) {
            self.0.insert(setting.kind(), (rank, setting.clone()));
        }
    }

    fn all(&self) -> impl Iterator<Item = &Setting> {
        self.0.values().map(|(_, setting)| setting)
    }
}
