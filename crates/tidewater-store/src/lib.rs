//! The encrypted database behind [`tidewater_core::Disk`].

mod cipher;
mod error;
mod folder;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

pub use cipher::open_encrypted;
use error::At;
pub use error::Error;
use folder::Folder;
pub use rusqlite;
use rusqlite::{Connection, OptionalExtension, params};
use tidewater_core::{Disk, Row};

/// The version of the files' layout.
pub const FORMAT_VERSION: u32 = 1;

/// An open store. The folder stays locked until it, its disks and its flushes are all dropped.
pub struct Store {
    shared: Arc<Mutex<Shared>>,
    log: Arc<File>,
    set_aside: Option<SetAside>,
}

/// Says that a damaged store was moved out of the way, and an empty one started in its place.
#[derive(Clone, Debug)]
pub struct SetAside {
    /// Where the old files are now.
    pub moved_to: PathBuf,
    /// What was wrong with them.
    pub reason: String,
}

struct Shared {
    connection: Connection,
    path: PathBuf,
    failure: Option<Error>,
    _folder: Folder,
}

impl Shared {
    fn run<T: Default>(&mut self, work: impl FnOnce(&Connection) -> rusqlite::Result<T>) -> T {
        work(&self.connection).at(&self.path).unwrap_or_else(|error| {
            self.failure.get_or_insert(error);
            T::default()
        })
    }
}

impl Store {
    /// Locks the data folder `dir` and opens the store in it, creating both if they are missing.
    pub fn open(dir: &Path, key: &[u8; 32]) -> Result<Store, Error> {
        Store::open_in(Folder::lock(dir)?, key, None)
    }

    /// Like [`open`](Store::open), but first sets the present store aside, for `reason`.
    pub fn start_over(dir: &Path, key: &[u8; 32], reason: &str) -> Result<Store, Error> {
        let folder = Folder::lock(dir)?;
        let set_aside = SetAside { moved_to: folder.set_aside()?, reason: reason.to_owned() };
        Store::open_in(folder, key, Some(set_aside))
    }

    fn open_in(
        folder: Folder,
        key: &[u8; 32],
        set_aside: Option<SetAside>,
    ) -> Result<Store, Error> {
        folder::create_private_dir(&folder.store())?;
        let path = folder.store().join("rows.db");
        let connection = open_encrypted(&path, key)?;
        connection
            .execute_batch(
                "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL;
                 PRAGMA synchronous = NORMAL;
                 CREATE TABLE IF NOT EXISTS rows (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID;",
            )
            .at(&path)?;
        let found = connection.query_row("PRAGMA user_version", [], |row| row.get(0)).at(&path)?;
        if found != 0 && found != FORMAT_VERSION {
            return Err(Error::Version { found, expected: FORMAT_VERSION });
        }
        connection.pragma_update(None, "user_version", FORMAT_VERSION).at(&path)?;
        connection.execute_batch("BEGIN").at(&path)?;
        let log = Arc::new(File::open(folder.store().join("rows.db-wal")).at(&path)?);
        let shared = Shared { connection, path, failure: None, _folder: folder };
        Ok(Store { shared: Arc::new(Mutex::new(shared)), log, set_aside })
    }

    /// Whether opening found damage and started empty. The user should be told.
    pub fn set_aside(&self) -> Option<&SetAside> {
        self.set_aside.as_ref()
    }

    /// A handle for the node to read and write through.
    pub fn disk(&self) -> Box<dyn Disk> {
        Box::new(Handle(self.shared.clone()))
    }

    /// Ends the open transaction and begins the next, without waiting for the disk.
    pub fn commit(&self) -> Flush {
        self.shared.lock().unwrap().run(|db| db.execute_batch("COMMIT; BEGIN"));
        Flush { shared: self.shared.clone(), log: self.log.clone() }
    }
}

/// A commit on its way to the disk.
#[must_use = "a commit is durable only once `wait` has succeeded"]
pub struct Flush {
    shared: Arc<Mutex<Shared>>,
    log: Arc<File>,
}

impl Flush {
    /// Blocks until this commit and all earlier ones are durable.
    pub fn wait(self) -> Result<(), Error> {
        let synced = self.log.sync_data();
        let mut shared = self.shared.lock().unwrap();
        if let Err(error) = synced.at(&shared.path) {
            shared.failure.get_or_insert(error);
        }
        shared.failure.clone().map_or(Ok(()), Err)
    }
}

struct Handle(Arc<Mutex<Shared>>);

impl Disk for Handle {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.lock().unwrap().run(|db| {
            db.prepare_cached("SELECT value FROM rows WHERE key = ?")?
                .query_row([key], |row| row.get(0))
                .optional()
        })
    }

    fn scan(&self, from: &[u8], to: &[u8], limit: usize) -> Vec<Row> {
        let limit = i64::try_from(limit).unwrap_or(i64::MAX);
        self.0.lock().unwrap().run(|db| {
            db.prepare_cached("SELECT * FROM rows WHERE key >= ? AND key < ? ORDER BY key LIMIT ?")?
                .query_map(params![from, to, limit], |row| Ok((row.get(0)?, row.get(1)?)))?
                .collect()
        })
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        let sql = "REPLACE INTO rows VALUES (?, ?)";
        self.0.lock().unwrap().run(|db| db.prepare_cached(sql)?.execute([key, value]));
    }

    fn delete(&mut self, key: &[u8]) {
        let sql = "DELETE FROM rows WHERE key = ?";
        self.0.lock().unwrap().run(|db| db.prepare_cached(sql)?.execute([key]));
    }
}
