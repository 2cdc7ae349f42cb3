//! The markers that feeds have told of. ATAK keeps one until it is told otherwise, so a feed must also know
//! of those that came off while none was running.
//!
//! Each group has a file, with only their IDs, and a name that does not give the group's.

use std::{collections::BTreeSet, fs, path::PathBuf};

use anyhow::Result;
use data_encoding::HEXLOWER;
use tidewater_core::{GroupId, api::MAX_MARKERS, codec};

use crate::{
    api::map::spots::Spot,
    folder::{Folder, create_private_dir, read_if_there, write_private},
};

/// Twice what a map can have after a split.
pub const MOST_KEPT: usize = 4 * MAX_MARKERS;

pub struct Told(PathBuf);

impl Told {
    pub fn of(folder: &Folder) -> Told {
        Told(folder.path().join("atak-markers"))
    }

    /// Those of any group but these, whose markers another feed may be showing.
    pub fn all_but(&self, others: &[GroupId]) -> Result<Vec<String>> {
        let files = fs::read_dir(&self.0).into_iter().flatten().flatten().map(|it| it.path());
        let own = files.filter(|file| others.iter().all(|&it| self.file(it) != *file));
        let all: String =
            own.map(|it| read_if_there(&it).map(|it| it + "\n")).collect::<Result<_>>()?;
        Ok(all.split_whitespace().map(str::to_owned).collect())
    }

    /// Adds a group's markers. Those that came off longest ago give way.
    pub fn add(&self, group: GroupId, spots: &[Spot]) -> Result<()> {
        let shown =
            BTreeSet::from_iter(spots.iter().filter(|it| it.symbol.is_some()).map(|it| &it.id[..]));
        let before = read_if_there(&self.file(group))?;
        let (known, gone): (Vec<_>, Vec<_>) = before.lines().partition(|it| shown.contains(it));
        if known.len() < shown.len() {
            let all = Vec::from_iter(shown.into_iter().chain(gone).take(MOST_KEPT));
            create_private_dir(&self.0)?;
            write_private(&self.file(group), all.join("\n").as_bytes())?;
        }
        Ok(())
    }

    fn file(&self, group: GroupId) -> PathBuf {
        self.0.join(HEXLOWER.encode(&codec::hash::<16, _>("told markers", &group)))
    }
}
