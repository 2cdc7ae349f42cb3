//! One node's folder, and what faults do to it.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use tidewater::identity::{Passphrase, Secret};
use tidewater_core::{Disk, Identity};
use tidewater_store::Store;
use walkdir::WalkDir;

use crate::director::{Device, Past};

/// How much of a failed node's log goes into the error.
const LAST_LINES: usize = 12;

/// Holds a node's data folder, and beside it all that must survive a wipe.
#[derive(Clone)]
pub(super) struct Home(PathBuf);

impl Home {
    pub fn at(path: PathBuf) -> io::Result<Home> {
        std::path::absolute(path).map(Home)
    }

    /// Makes the folder, without whatever an earlier run left there.
    pub fn clear(&self) -> io::Result<()> {
        remove(&self.0)?;
        fs::create_dir_all(&self.0)?;
        self.set_clock(0.0)
    }

    pub fn data(&self) -> PathBuf {
        self.0.join("data")
    }

    pub fn identity(&self) -> PathBuf {
        self.0.join("identity")
    }

    pub fn log(&self) -> PathBuf {
        self.0.join("log")
    }

    /// The file from which libfaketime reads the node's offset.
    pub fn clock(&self) -> PathBuf {
        self.0.join("clock")
    }

    pub fn set_clock(&self, offset_s: f64) -> io::Result<()> {
        let draft = self.0.join("clock.new");
        fs::write(&draft, format!("{offset_s:+}\n"))?;
        fs::rename(draft, self.clock())
    }

    pub fn back_up(&self) -> io::Result<()> {
        replace(&self.0.join("backup"), &self.data())
    }

    pub fn restore(&self) -> io::Result<()> {
        self.wipe()?;
        replace(&self.data(), &self.0.join("backup"))
    }

    /// Takes the data from the node. It is kept aside, for the attack with a removed node's keys.
    pub fn wipe(&self) -> io::Result<()> {
        let aside = self.lost_data(self.all_lost_data().count());
        if self.data().exists() { fs::rename(self.data(), aside) } else { Ok(()) }
    }

    /// Unlocks a stopped node's store, as a thief who has the whole device would.
    pub fn unlock(&self) -> anyhow::Result<Device> {
        let identity = self.load_identity()?;
        let disk = unlock(&self.data(), &identity)?;
        Ok((identity, disk))
    }

    /// Unlocks the stores that the node has lost.
    pub fn past(&self) -> anyhow::Result<Past> {
        let disks = self.all_lost_data().map(|data| unlock(&data, &self.load_identity()?));
        Ok(Past { disks: disks.collect::<anyhow::Result<_>>()?, ..Past::default() })
    }

    pub fn data_bytes(&self) -> u64 {
        let files =
            WalkDir::new(self.data()).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
        files.filter(|file| file.is_file()).map(|file| file.len()).sum()
    }

    pub fn last_words(&self) -> String {
        let log = fs::read_to_string(self.log()).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(LAST_LINES)..].join("\n")
    }

    fn load_identity(&self) -> anyhow::Result<Identity> {
        Ok(Secret::load(&self.identity(), Passphrase(None))?.identity())
    }

    fn lost_data(&self, number: usize) -> PathBuf {
        self.0.join(format!("lost-{number}"))
    }

    fn all_lost_data(&self) -> impl Iterator<Item = PathBuf> {
        (0..).map(|number| self.lost_data(number)).take_while(|data| data.exists())
    }
}

fn unlock(data: &Path, identity: &Identity) -> anyhow::Result<Box<dyn Disk>> {
    Ok(Store::open(data, &identity.derive_key("database"))?.disk())
}

/// Makes `target` a copy of `source`. If there is no source, there is no target afterwards.
fn replace(target: &Path, source: &Path) -> io::Result<()> {
    remove(target)?;
    if !source.exists() {
        return Ok(());
    }
    for entry in WalkDir::new(source) {
        let entry = entry?;
        let copy = target.join(entry.path().strip_prefix(source).map_err(io::Error::other)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(&copy)?;
            fs::set_permissions(&copy, fs::metadata(entry.path())?.permissions())?;
        } else {
            fs::copy(entry.path(), &copy)?;
        }
    }
    Ok(())
}

fn remove(folder: &Path) -> io::Result<()> {
    if folder.exists() { fs::remove_dir_all(folder) } else { Ok(()) }
}
