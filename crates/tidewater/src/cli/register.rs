//! What earlier kits have made: the people in `register.csv`, and the groups in `groups.csv`.
//!
//! An organisation's folder has both. Without an organisation each kit has them, for itself and all
//! the kits before it. Neither holds a secret key.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidewater_core::{GroupId, PersonId};

use crate::folder::write_private;

const PEOPLE: &str = "register.csv";
const GROUPS: &str = "groups.csv";

/// Someone who has been given a kit, or a certificate.
#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    pub name: String,
    pub role: String,
    pub is_officer: bool,
    /// The groups that rosters have put them in, parted by semicolons.
    pub groups: String,
    pub id: PersonId,
    pub card: String,
}

/// A group that a kit has founded. Version 0.1.0 kept no list of these, so only entries name its groups.
#[derive(Clone, Serialize, Deserialize)]
pub struct Founded {
    pub name: String,
    pub id: GroupId,
    pub founder: String,
    pub members: usize,
}

#[derive(Default)]
pub struct Register {
    pub people: Vec<Entry>,
    pub groups: Vec<Founded>,
}

impl Entry {
    pub fn groups(&self) -> impl Iterator<Item = &str> {
        self.groups.split(';').filter(|it| !it.is_empty())
    }
}

impl Register {
    pub fn is_in(folder: &Path) -> bool {
        folder.join(PEOPLE).exists()
    }

    pub fn read(folder: &Path) -> Result<Register> {
        let groups = folder.join(GROUPS);
        Ok(Register {
            people: read_csv(&folder.join(PEOPLE))?,
            groups: if groups.exists() { read_csv(&groups)? } else { Vec::new() },
        })
    }

    /// The people go last: a group counts as made only once an entry names it.
    pub fn save(&self, folder: &Path) -> Result<()> {
        write_csv(&folder.join(GROUPS), &self.groups)?;
        write_csv(&folder.join(PEOPLE), &self.people)
    }
}

pub fn read_csv<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let bytes = fs::read(path).with_context(|| format!("can't read {}", path.display()))?;
    let rows = csv::Reader::from_reader(&bytes[..]).into_deserialize().collect::<Result<_, _>>();
    rows.with_context(|| format!("{} is damaged; put back a copy", path.display()))
}

pub fn write_csv<T: Serialize>(path: &Path, rows: impl IntoIterator<Item = T>) -> Result<()> {
    write_private(path, &crate::roster::to_csv(rows)?)
}
