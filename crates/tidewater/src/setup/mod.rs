//! Sets up a new box from its page: as an organisation's first, or from a file that the first has made.
//!
//! [`founding`] makes the organisation and a [`parcel`] for each camp's box, and keeps no key on the disk. Every box,
//! the first too, then unpacks its parcel in a [`Draft`], and one rename makes that its data folder. What only a
//! running node can do is left as an [`opening`]. See `journal/one-command.md`.

mod founding;
pub mod opening;
mod parcel;

use std::{
    collections::BTreeSet,
    fs,
    net::{SocketAddr, TcpListener},
};

use anyhow::{Result, ensure};
use axum::http::StatusCode;
pub use founding::{Download, Founding, Spreadsheet};
use parcel::Parcel;
use zeroize::Zeroizing;

use crate::{
    api::Problem, config::Settings, draft::Draft, folder::Folder, gate::team, identity::Passphrase,
};

/// A box that has no identity yet. Its folder is claimed.
pub struct NewBox {
    folder: Folder,
    /// Where other boxes can reach its node.
    addresses: Vec<SocketAddr>,
    /// Where its user wants phones to be served.
    desk: Option<SocketAddr>,
    /// That port, held until the desk opens.
    held: TcpListener,
    /// What its passphrase file has.
    lock: Option<Zeroizing<String>>,
    stage: Stage,
}

enum Stage {
    Blank,
    /// Its own parcel waits until the files with these digests have been saved.
    Founded(Parcel, BTreeSet<String>),
    Done,
}

impl NewBox {
    /// Whether no node has ever had this folder.
    pub fn is_due(folder: &Folder, settings: &Settings) -> bool {
        matches!(fs::exists(settings.identity_in(folder)), Ok(false)) && !folder.has_store()
    }

    /// Says at once what would keep its desk from opening, and clears what a kill has left.
    pub fn begin(
        (folder, settings): (&Folder, &Settings),
        addresses: Vec<SocketAddr>,
        desk: Option<SocketAddr>,
    ) -> Result<NewBox> {
        ensure!(settings.identity.is_none(), "a new box keeps its identity in its data folder");
        let held = team::try_out(desk).map_err(|it| match &*it.error {
            "bad_address" => anyhow::anyhow!("{it}, with --address"),
            _ => it.into(),
        })?;
        Draft::begin_among(folder.path())?.discard()?;
        let lock = settings.passphrase_file.as_deref().map(|it| Passphrase(Some(it)).choose());
        let lock = lock.transpose()?;
        Ok(NewBox { folder: folder.clone(), addresses, desk, held, lock, stage: Stage::Blank })
    }

    pub fn is_done(&self) -> bool {
        matches!(self.stage, Stage::Done)
    }

    /// Makes an organisation, and returns the files that have to leave this box. It forgets any that it made before.
    pub fn found(&mut self, founding: &Founding) -> Result<Vec<Download>> {
        self.require_new()?;
        let desk = self.held.local_addr()?;
        let draft = Draft::begin_among(self.folder.path())?;
        let made = founding.make(draft.path(), &self.addresses, &team::new_key(desk.port())?);
        draft.discard()?;
        let (own, files) = made?;
        self.stage = Stage::Founded(own, files.iter().map(|it| it.sha256.clone()).collect());
        Ok(files)
    }

    /// Becomes that organisation's first box, if its user has read back each of its files.
    pub fn finish(&mut self, saved: &BTreeSet<String>) -> Result<()> {
        self.require_new()?;
        match &self.stage {
            Stage::Founded(own, files) if files == saved => {
                own.unpack(&self.folder, Some(self.held.local_addr()?), self.lock())?;
            }
            _ => {
                let advice = "these are not the files that this box made last; begin again";
                return Err(Problem::new(StatusCode::CONFLICT, "other_files", advice).into());
            }
        }
        self.stage = Stage::Done;
        Ok(())
    }

    /// Becomes the box that this file was made for.
    pub fn join(&mut self, file: &[u8], passphrase: &str) -> Result<()> {
        self.require_new()?;
        Parcel::unlock(file, passphrase)?.unpack(&self.folder, self.desk, self.lock())?;
        self.stage = Stage::Done;
        Ok(())
    }

    fn lock(&self) -> Option<&str> {
        self.lock.as_deref().map(String::as_str)
    }

    /// A try that failed after its rename has made the box all the same.
    fn require_new(&mut self) -> Result<()> {
        if Draft::resume(self.folder.path())? || self.folder.has_store() {
            self.stage = Stage::Done;
        }
        Ok((!self.is_done()).then_some(()).ok_or_else(NewBox::too_late)?)
    }

    pub fn too_late() -> Problem {
        Problem::new(StatusCode::CONFLICT, "set_up", "this box is set up already")
    }
}
