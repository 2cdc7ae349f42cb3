//! What a new box's folder leaves to its running node: to open the desk, and put up the poster.
//!
//! Each step is safe to repeat, and the file goes only after the last. So any start completes what a kill has cut short.

use std::{fs, net::SocketAddr, sync::Arc};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tidewater_core::Identity;

use crate::{
    folder::Folder,
    gate::{Gate, desk::Recruit},
    sealed,
    tables::from_csv,
};

const FILE: &str = "opening";

#[derive(Serialize, Deserialize)]
pub(super) struct Opening {
    /// The key that all of the organisation's desks share.
    pub team_key: String,
    /// The kit's `phones.csv`.
    pub phones: String,
    pub address: Option<SocketAddr>,
}

impl Opening {
    pub fn save(&self, folder: &Folder, identity: &Identity) -> Result<()> {
        sealed::save(&folder.path().join(FILE), identity, FILE, self)
    }

    pub fn load(folder: &Folder, identity: &Identity) -> Result<Option<Opening>> {
        sealed::load(&folder.path().join(FILE), identity, FILE)
    }
}

/// Does what is left, if anything is. `address` is the user's latest word on where phones are served.
pub async fn complete(
    (folder, identity): (&Folder, &Identity),
    gate: &Arc<Gate>,
    address: Option<SocketAddr>,
) -> Result<()> {
    let Some(opening) = Opening::load(folder, identity)? else { return Ok(()) };
    // With port 0 they have asked for any, and the first box has had one picked since.
    let address = address.filter(|it| it.port() != 0).or(opening.address);
    gate.open(Some(&opening.team_key), address).await?;
    gate.open_desk(None, (false, false)).await?;
    gate.put_up_poster(Recruit::all_in(&from_csv(opening.phones.as_bytes())?)).await?;
    fs::remove_file(folder.path().join(FILE))?;
    Ok(fs::File::open(folder.path())?.sync_all()?)
}
