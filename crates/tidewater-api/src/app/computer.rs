//! The index on a computer: in an encrypted file, and worked on by the runtime's spare threads.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use rusqlite::Connection;
use tidewater_core::{Identity, Node};
use tidewater_store::{open_encrypted, read_into_memory, read_through};
use tokio::runtime::Handle;
use zeroize::Zeroizing;

use super::keeper::{Failure, IndexKeeper, Shelter, Workshop};
use crate::handle::{CallError, NodeHandle};

impl IndexKeeper {
    /// For the index in a data folder. Touches no file yet.
    pub fn new(
        node: &NodeHandle,
        folder: &Path,
        identity: &Identity,
        disk_mark: [u8; 16],
    ) -> IndexKeeper {
        let threads = Threads { node: node.clone(), runtime: Handle::current() };
        let key = identity.derive_key("conversation index");
        let file = Encrypted { path: folder.join("conversations.db"), key };
        IndexKeeper::with(node, Arc::new(threads), Box::new(file), identity.id(), disk_mark)
    }
}

struct Threads {
    node: NodeHandle,
    runtime: Handle,
}

impl Workshop for Threads {
    fn run(&self, work: Box<dyn FnOnce() + Send>) {
        self.runtime.spawn_blocking(work);
    }

    fn look(&self, at: Box<dyn FnOnce(&Node) + Send>) -> Result<(), CallError> {
        self.runtime.block_on(self.node.read(|node, _| {
            at(node);
            Ok(())
        }))
    }

    fn slice(&self) -> Option<usize> {
        None
    }
}

pub(super) struct Encrypted {
    pub path: PathBuf,
    pub key: Zeroizing<[u8; 32]>,
}

impl Shelter for Encrypted {
    fn open(&self) -> Result<Connection, Failure> {
        Ok(open_encrypted(&self.path, &self.key)?)
    }

    fn copy(&self) -> Result<Connection, Failure> {
        Ok(read_into_memory(&self.path, &self.key)?)
    }

    fn delete(&self) -> Result<(), Failure> {
        read_through(&self.path)?;
        for extension in ["db-wal", "db-shm", "db"] {
            match fs::remove_file(self.path.with_extension(extension)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    return Err(Failure::Disk(error.to_string()));
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn log_path(&self) -> Option<PathBuf> {
        Some(self.path.with_extension("db-wal"))
    }
}

impl From<tidewater_store::Error> for Failure {
    fn from(error: tidewater_store::Error) -> Failure {
        match error {
            tidewater_store::Error::Damaged { detail, .. } => Failure::Unusable(detail),
            error => Failure::Disk(error.to_string()),
        }
    }
}
