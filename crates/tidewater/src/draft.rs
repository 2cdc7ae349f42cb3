//! A new folder that is built under another name, so that a kill leaves all of it or nothing.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};

use crate::folder::{create_private_dir, rename_durably};

const UNFINISHED: &str = ".unfinished";
/// A whole draft, while its entries are moved up into a folder that was there.
const WHOLE: &str = "run-the-command-again";

/// A folder in the making. What a killed command has left of one is cleared by the next try.
pub struct Draft {
    path: PathBuf,
    target: PathBuf,
    _lock: File,
}

impl Draft {
    /// Whether there is nothing at this path, or only an empty folder.
    pub fn has_room(target: &Path) -> bool {
        target.read_dir().into_iter().flatten().flatten().all(|it| it.file_name() == UNFINISHED)
    }

    /// Begins beside the target. One that is there already may be a mount point, and is built in.
    pub fn begin(target: &Path) -> Result<Draft> {
        Draft::begin_if(target, Draft::has_room)
    }

    /// Begins in a folder that the caller has locked, and whose other entries are to stay.
    pub fn begin_among(target: &Path) -> Result<Draft> {
        Draft::begin_if(target, |_| true)
    }

    fn begin_if(target: &Path, has_room: fn(&Path) -> bool) -> Result<Draft> {
        let begin = || {
            let target = std::path::absolute(target)?;
            let path = match target.file_name().filter(|_| !target.exists()) {
                Some(name) => target.with_file_name(format!(".{}{UNFINISHED}", name.display())),
                None => target.join(UNFINISHED),
            };
            create_private_dir(&path)?;
            let lock = File::open(&path)?;
            lock.try_lock().context("another command is making it")?;
            ensure!(has_room(&target), "another command has made it");
            empty(&path)?;
            Ok(Draft { path, target, _lock: lock })
        };
        begin().with_context(|| format!("can't create {}", target.display()))
    }

    /// Where to write.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Puts it in place. It counts as made once nothing is left at [`Draft::path`].
    pub fn finish(&self) -> Result<()> {
        if !self.path.starts_with(&self.target) {
            return rename_durably(&self.path, &self.target);
        }
        rename_durably(&self.path, &self.target.join(WHOLE))?;
        Draft::move_up(&self.target)
    }

    /// Deletes it.
    pub fn discard(self) -> Result<()> {
        Ok(fs::remove_dir_all(&self.path)?)
    }

    /// Completes a [`Draft::finish`] that was killed, and says whether there was one.
    pub fn resume(target: &Path) -> Result<bool> {
        target
            .join(WHOLE)
            .is_dir()
            .then(|| Draft::move_up(target))
            .transpose()
            .map(|it| it.is_some())
    }

    fn move_up(target: &Path) -> Result<()> {
        let whole = target.join(WHOLE);
        for entry in whole.read_dir()?.collect::<Result<Vec<_>, _>>()? {
            fs::rename(entry.path(), target.join(entry.file_name()))?;
        }
        fs::remove_dir(whole)?;
        Ok(File::open(target)?.sync_all()?)
    }
}

/// Deletes all that is in a folder.
pub fn empty(folder: &Path) -> Result<()> {
    for entry in folder.read_dir()? {
        let path = entry?.path();
        fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path))?;
    }
    Ok(())
}
