//! One node's folder, and what faults do to it.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use tidewater::identity::{Passphrase, Secret};
use tidewater_store::Store;
use walkdir::WalkDir;

use crate::director::Device;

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
        replace(&self.data(), &self.0.join("backup"))
    }

    pub fn wipe(&self) -> io::Result<()> {
        remove(&self.data())
    }

    /// Unlocks a stopped node's store, as a thief who has the whole device would.
    pub fn unlock(&self) -> anyhow::Result<Device> {
        let identity = Secret::load(&self.identity(), Passphrase(None))?.identity();
        let disk = Store::open(&self.data(), &identity.derive_key("database"))?.disk();
        Ok((identity, disk))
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
