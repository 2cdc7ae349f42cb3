//! A count of the store's syncs, in a file of its own.
//!
//! SQLite takes a bad page in its log for the log's end, and so undoes syncs without a word. The count is
//! written after each sync and never synced itself. So it may be behind or lost, which is no error, but never ahead.

use std::cell::LazyCell;

use rusqlite::{Connection, Result};
use tidewater_store::plain::PlainStore;

use crate::files;

const FILE: &str = "tally.db";

thread_local! {
    static TALLY: LazyCell<Option<Connection>> = LazyCell::new(|| {
        open().or_else(|_| {
            files::delete(FILE).ok();
            open()
        }).ok()
    });
}

fn open() -> Result<Connection> {
    let db = Connection::open(FILE)?;
    db.execute_batch(
        "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = MEMORY; PRAGMA synchronous = OFF;
        CREATE TABLE IF NOT EXISTS tally (mark, count); SELECT mark, count FROM tally;",
    )?;
    Ok(db)
}

/// The store has just been synced.
pub fn note(store: &PlainStore) {
    let sql = "REPLACE INTO tally (rowid, mark, count) VALUES (1, ?, ?)";
    TALLY.with(|db| db.as_ref()?.execute(sql, store.tally().ok()?).ok());
}

/// Whether it has had more syncs than it says.
pub fn is_ahead_of(store: &PlainStore) -> bool {
    let sql = "SELECT 1 FROM tally WHERE mark = ? AND count > ?";
    TALLY.with(|db| db.as_ref()?.query_one(sql, store.tally().ok()?, |_| Ok(())).ok()).is_some()
}
