//! A store that is only read, for when its disk has no room for a single byte.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use tidewater_core::{Blobs, Disk, Row};

use crate::blobs::BlobFolder;
use crate::changes::Change;
use crate::database::Database;
use crate::error::{At, Error};
use crate::folder::Folder;
use crate::keys::Keys;
use crate::layers::Layers;
use crate::tally::Tally;
use crate::{header, journal, recovery};

/// All that a store has synced. What is written to it stays in memory, and is lost with it.
#[derive(Clone)]
pub struct View(Arc<Mutex<Inner>>);

struct Inner {
    layers: Layers,
    database: Database,
    mark: [u8; 16],
    failure: Option<Error>,
    folder: Folder,
}

impl View {
    /// Locks the data folder `dir`, and reads the store in it.
    pub fn open(dir: &Path, key: &[u8; 32]) -> Result<View, Error> {
        View::open_as(dir, key, false)
    }

    /// The same for a store that has failed in this process. A sync that failed has left its record in the system's
    /// cache, where a second sync passes it over. No power cut has come between, so the tally tells which were made.
    pub fn reopen(dir: &Path, key: &[u8; 32]) -> Result<View, Error> {
        View::open_as(dir, key, true)
    }

    fn open_as(dir: &Path, key: &[u8; 32], is_tally_exact: bool) -> Result<View, Error> {
        let (folder, keys) = (Folder::lock_again(dir)?, Keys::derive(key));
        let dir = &folder.store();
        header::check(dir, &keys)?;
        let database = Database::open_alone(dir, &keys)?;
        let last = database.folded()?;
        // The last record may be of a sync that failed, and nothing is shown that a power cut could take.
        journal::sync_all(dir)?;
        let counted = Tally::read(dir, last.mark).filter(|_| is_tally_exact);
        let replay = journal::replay_before(dir, last.next, counted.unwrap_or(u64::MAX), &keys)?;
        let mut mark = last.mark;
        if replay.has_gap || recovery::is_copy(dir, &last)? {
            database.verify()?;
            getrandom::fill(&mut mark).map_err(std::io::Error::other).at(dir)?;
        }
        let mut layers = Layers::default();
        layers.open = replay.changes;
        Ok(View(Arc::new(Mutex::new(Inner { layers, database, mark, failure: None, folder }))))
    }

    /// As [`Store::mark`](crate::Store::mark).
    pub fn mark(&self) -> [u8; 16] {
        self.lock().mark
    }

    /// As [`Store::check`](crate::Store::check).
    pub fn check(&self) -> Result<(), Error> {
        self.lock().failure.clone().map_or(Ok(()), Err)
    }

    fn read<T: Default>(&self, read: impl FnOnce(&Layers, &Database) -> Result<T, Error>) -> T {
        let inner = &mut *self.lock();
        let result = read(&inner.layers, &inner.database);
        result.map_err(|error| inner.failure = Some(error)).unwrap_or_default()
    }

    fn lock(&self) -> MutexGuard<'_, Inner> {
        self.0.lock().expect("the store panicked on another thread")
    }
}

impl Disk for View {
    fn blobs(&self) -> Option<Box<dyn Blobs>> {
        Some(Box::new(BlobFolder::beside(&self.lock().folder.store()).read_only()))
    }

    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.read(|layers, database| layers.get_over(database, key))
    }

    fn scan(&self, from: &[u8], to: &[u8], limit: usize) -> Vec<Row> {
        self.read(|layers, database| layers.scan_over(database, from, to, limit))
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.lock().layers.open.insert(key, Change::put(value));
    }

    fn delete(&mut self, key: &[u8]) {
        self.lock().layers.open.insert(key, Change::Delete);
    }

    fn on_unreadable(&self, what: &str) {
        self.lock().failure = Some(Error::Unreadable(what.to_owned()));
    }
}
