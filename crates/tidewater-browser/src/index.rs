//! The index of conversations in a browser, where it has to share the node's thread.

use std::{path::PathBuf, sync::Arc, time::Duration};

use rusqlite::{Connection, backup::Backup};
use tidewater_api::{
    app::keeper::{Failure, IndexKeeper, Shelter, Workshop},
    handle::{CallError, NodeHandle},
};
use tidewater_core::{Node, PersonId};
use tidewater_store::plain;

use crate::{browser, driver, files};

/// Datagrams wait while so many events are indexed. Fewer would take more transactions.
const SLICE: usize = 512;

pub fn keeper(node: &NodeHandle, me: PersonId, disk_mark: [u8; 16]) -> IndexKeeper {
    IndexKeeper::with(node, Arc::new(BetweenTurns), Box::new(PrivateFile), me, disk_mark)
}

struct BetweenTurns;

impl Workshop for BetweenTurns {
    fn run(&self, work: Box<dyn FnOnce() + Send>) {
        browser::run_after(Duration::ZERO, work);
    }

    fn look(&self, at: Box<dyn FnOnce(&Node) + Send>) -> Result<(), CallError> {
        driver::with(|driver| driver.look(at))
    }

    fn slice(&self) -> Option<usize> {
        Some(SLICE)
    }
}

struct PrivateFile;

impl Shelter for PrivateFile {
    fn open(&self) -> Result<Connection, Failure> {
        Ok(files::connect(files::INDEX)?)
    }

    fn copy(&self) -> Result<Connection, Failure> {
        let mut memory = Connection::open_in_memory()?;
        plain::prepare(&memory)?;
        Backup::new(&self.open()?, &mut memory)?.step(-1)?;
        Ok(memory)
    }

    fn delete(&self) -> Result<(), Failure> {
        files::delete(files::INDEX).map_err(|error| Failure::Disk(error.to_string()))
    }

    fn log_path(&self) -> Option<PathBuf> {
        None
    }
}
