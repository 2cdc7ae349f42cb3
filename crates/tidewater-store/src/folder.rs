//! The data folder: private to the user, and used by one store at a time.

use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::error::{At, Error};

/// A locked data folder. The system lets go of the lock when the process ends, however it ends.
pub(crate) struct Folder {
    path: PathBuf,
    _lock: File,
}

impl Folder {
    /// Creates the folder if it is missing, and locks it.
    pub fn lock(path: &Path) -> Result<Folder, Error> {
        create_private_dir(path)?;
        let lock_path = path.join("lock");
        let lock = open_private(&lock_path)?;
        match lock.try_lock() {
            Ok(()) => Ok(Folder { path: path.to_owned(), _lock: lock }),
            Err(TryLockError::WouldBlock) => Err(Error::InUse(path.to_owned())),
            Err(TryLockError::Error(error)) => Err(error).at(&lock_path),
        }
    }

    /// The folder of the store's own files.
    pub fn store(&self) -> PathBuf {
        self.path.join("store")
    }

    /// Moves all of the store's files out of the way in one step, and says where to.
    pub fn set_aside(&self) -> Result<PathBuf, Error> {
        let aside = (1u32..)
            .map(|n| self.path.join(format!("damaged-{n}")))
            .find(|path| !path.exists())
            .expect("a folder holds fewer than 2^32 entries");
        fs::rename(self.store(), &aside).at(&aside)?;
        sync_dir(&self.path)?;
        Ok(aside)
    }
}

/// Opens a file to read and write. If it is missing, it is created for this user alone.
pub(crate) fn open_private(path: &Path) -> Result<File, Error> {
    OpenOptions::new().read(true).write(true).create(true).mode(0o600).open(path).at(path)
}

pub(crate) fn create_private_dir(path: &Path) -> Result<(), Error> {
    DirBuilder::new().recursive(true).mode(0o700).create(path).at(path)
}

/// Makes the folder's list of names durable, which syncing a file doesn't.
pub(crate) fn sync_dir(path: &Path) -> Result<(), Error> {
    File::open(path).and_then(|dir| dir.sync_all()).at(path)
}
