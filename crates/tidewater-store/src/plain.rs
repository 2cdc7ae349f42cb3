//! A store on one connection to plain SQLite, with no thread and no journal of its own, as a browser needs.
//!
//! A sync is one transaction on [the same tables](crate::tables), so what is erased leaves no copy in
//! the database. The files that messages name are there too, in chunks, since a browser can't open a
//! file without waiting. Nothing is encrypted: the key would lie beside it.

use std::mem::take;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use rusqlite::{Connection, OptionalExtension, Result, config::DbConfig};
use tidewater_core::{Blobs, Disk, FileId, Row};

use crate::changes::{Change, Changes};
use crate::recent::Recent;
use crate::tables::{self, Tables, damage};

/// A write into a file rewrites whole chunks.
const CHUNK_BYTES: usize = 32 << 10;

const SCHEMA: &str = "
    CREATE TABLE synced (count INTEGER NOT NULL, digest INTEGER NOT NULL, mark BLOB NOT NULL, note TEXT NOT NULL);
    INSERT INTO synced VALUES (0, 0, randomblob(16), '');
    CREATE TABLE chunks (file TEXT NOT NULL, at INTEGER NOT NULL, bytes BLOB NOT NULL, UNIQUE (file, at));";

/// A handle to it. All are used on one thread.
#[derive(Clone)]
pub struct PlainStore(Arc<Mutex<Inner>>);

struct Inner {
    db: Connection,
    open: Changes,
    recent: Recent,
    /// Whether SQLite's log may have a value that has been erased.
    has_traces: bool,
    failure: Option<String>,
}

/// Sets up the only connection to a database, which needs no shared memory.
pub fn prepare(db: &Connection) -> Result<()> {
    db.execute_batch(
        "PRAGMA locking_mode = EXCLUSIVE; PRAGMA page_size = 4096; PRAGMA cache_size = -4096;
        PRAGMA secure_delete = ON; PRAGMA temp_store = MEMORY; PRAGMA synchronous = FULL;",
    )?;
    db.query_one("PRAGMA journal_mode = WAL", [], |_| Ok(()))
}

impl PlainStore {
    /// Takes up a database, which may be empty.
    pub fn open(db: Connection) -> Result<PlainStore> {
        prepare(&db)?;
        db.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
        db.set_prepared_statement_cache_capacity(32);
        if !db.prepare("SELECT 1 FROM sqlite_schema")?.exists([])? {
            db.execute_batch(&format!("BEGIN; {} {SCHEMA} COMMIT;", tables::SCHEMA))?;
        }
        db.execute_batch(tables::SUMS)?;
        let (open, recent, failure) = Default::default();
        Ok(PlainStore(Arc::new(Mutex::new(Inner { db, open, recent, has_traces: true, failure }))))
    }

    /// The same, or none if it is damaged. One that `is_suspect` is read in full.
    ///
    /// A disk may give wrong bytes once, so damage counts only if a second connection meets it too.
    pub fn open_if_sound(
        connect: impl Fn() -> Result<Connection>,
        is_suspect: bool,
    ) -> Result<Option<PlainStore>> {
        for is_suspect in [is_suspect, true] {
            let check = |store: PlainStore| {
                check_schema(&store.lock().db)?;
                store.mark_and_note()?;
                if is_suspect { store.verify() } else { Ok(()) }.map(|()| store)
            };
            match connect().and_then(PlainStore::open).and_then(check) {
                Err(error) if is_damage(&error) => {}
                opened => return opened.map(Some),
            }
        }
        Ok(None)
    }

    /// What tells this database from one that is made in its place, and the note of the last sync.
    pub fn mark_and_note(&self) -> Result<([u8; 16], String)> {
        self.lock().db.query_one("SELECT mark, note FROM synced", [], |row| row.try_into())
    }

    /// Its mark, and how many syncs it has. Kept elsewhere, they show whether its log has lost its end.
    pub fn tally(&self) -> Result<([u8; 16], i64)> {
        self.lock().db.query_one("SELECT mark, count FROM synced", [], |row| row.try_into())
    }

    /// Gives it a new mark, so that the node knows it for an old one.
    pub fn renew_mark(&self) -> Result<()> {
        self.lock().db.execute_batch("UPDATE synced SET mark = randomblob(16)")
    }

    /// Makes all writes so far durable, and `note` with them. After a failure they are gone, so the
    /// node has to be opened again.
    pub fn sync(&self, note: &str) -> Result<()> {
        let inner = &mut *self.lock();
        let (changes, _) = (take(&mut inner.open), take(&mut inner.recent));
        if let Some(failure) = &inner.failure {
            return Err(damage(failure));
        }
        inner.has_traces |= changes.has_erased;
        inner.db.execute_batch("PRAGMA synchronous = FULL")?;
        let db = inner.db.transaction()?;
        let digest = kept_digest(&db)?.wrapping_add(Tables::with_sums(&db).apply(&changes)?);
        // The count makes it a write, and so the chunks before it in the log durable.
        db.prepare_cached("UPDATE synced SET count = count + 1, digest = ?, note = ?")?
            .execute((digest, note))?;
        db.commit()
    }

    /// Forgets what has been written since the last sync.
    pub fn roll_back(&self) {
        self.lock().open = Changes::default();
    }

    /// Why a read has failed, if one has. Every sync then fails too.
    pub fn failure(&self) -> Option<String> {
        self.lock().failure.clone()
    }

    /// Whether [`PlainStore::wipe_traces`] has to be called soon.
    pub fn has_traces(&self) -> bool {
        self.lock().has_traces
    }

    /// Empties SQLite's log, which has the earlier versions of pages.
    pub fn wipe_traces(&self) -> Result<()> {
        let inner = &mut *self.lock();
        inner.has_traces =
            inner.db.query_one("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0))?;
        Ok(())
    }

    /// Fails unless the log can be emptied, and then take so many bytes. It keeps none of them.
    pub fn try_room(&self, bytes: u32) -> Result<()> {
        self.wipe_traces()?;
        let db = &mut self.lock().db;
        let trial = db.transaction()?;
        trial.execute("INSERT INTO chunks VALUES ('', 0, zeroblob(?))", [bytes])?;
        trial.cache_flush()
    }

    /// Reads everything. The pages have to fit together, and the rows to be just those of the last sync.
    pub fn verify(&self) -> Result<()> {
        let db = &self.lock().db;
        let sql = "SELECT 1 FROM pragma_integrity_check WHERE integrity_check != 'ok'
            UNION SELECT 1 FROM blocks JOIN slots ON id = slot WHERE used > length(bytes)";
        let fits =
            !db.prepare(sql)?.exists([])? && Tables::with_sums(db).digest()? == kept_digest(db)?;
        fits.then_some(()).ok_or_else(|| damage("its pages do not fit together"))
    }

    fn read<T: Default>(&self, read: impl FnOnce(&mut Inner) -> Result<T>) -> T {
        let inner = &mut *self.lock();
        read(inner).map_err(|error| inner.failure = Some(error.to_string())).unwrap_or_default()
    }

    fn lock(&self) -> MutexGuard<'_, Inner> {
        self.0.lock().expect("a panic ends the program")
    }
}

fn kept_digest(db: &Connection) -> Result<i64> {
    db.prepare_cached("SELECT digest FROM synced")?.query_one([], |row| row.get(0))
}

/// SQLite takes a name with a changed bit for another name.
fn check_schema(db: &Connection) -> Result<()> {
    let columns = |db: &Connection| -> Result<Vec<(String, String)>> {
        let sql =
            "SELECT t.name, c.name FROM sqlite_schema t, pragma_table_info(t.name) c ORDER BY 1, 2";
        db.prepare(sql)?.query_map([], |row| row.try_into())?.collect()
    };
    let (found, new) = (columns(db)?, Connection::open_in_memory()?);
    new.execute_batch(&format!("{} {} {SCHEMA}", tables::SCHEMA, tables::SUMS))?;
    let is_whole = columns(&new)?.iter().all(|it| found.contains(it));
    is_whole.then_some(()).ok_or_else(|| damage("it lacks a column"))
}

/// Whether an error is about what the database holds, and not about reaching it.
pub fn is_damage(error: &rusqlite::Error) -> bool {
    use rusqlite::{Error::*, ErrorCode::*};
    matches!(error.sqlite_error_code(), Some(DatabaseCorrupt | NotADatabase))
        || matches!(
            error,
            FromSqlConversionFailure(..)
                | IntegralValueOutOfRange(..)
                | InvalidColumnType(..)
                | Utf8Error(..)
                | QueryReturnedNoRows
                | QueryReturnedMoreThanOneRow
        )
}

impl Disk for PlainStore {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.read(|it| match it.open.get(key) {
            Some(change) => Ok(change.value().map(<[u8]>::to_vec)),
            None => Tables::with_sums(&it.db).get(key, &mut it.recent),
        })
    }

    fn scan(&self, from: &[u8], to: &[u8], limit: usize) -> Vec<Row> {
        self.read(|it| {
            Tables::with_sums(&it.db)
                .scan(from, to, |rows| it.open.over(rows, from, to).take(limit).collect())
        })
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.lock().open.insert(key, Change::put(value));
    }

    fn delete(&mut self, key: &[u8]) {
        self.lock().open.insert(key, Change::Delete);
    }

    fn erase(&mut self, key: &[u8]) {
        self.delete(key);
        self.lock().open.has_erased = true;
    }

    fn blobs(&self) -> Option<Box<dyn Blobs>> {
        Some(Box::new(Chunks(self.clone())))
    }

    fn on_unreadable(&self, what: &str) {
        self.lock().failure = Some(format!("{what} can't be read"));
    }
}

struct Chunks(PlainStore);

/// Where each chunk starts that a span touches, and the span's part of that chunk.
fn parts(span: Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> {
    let starts = (span.start - span.start % CHUNK_BYTES..span.end).step_by(CHUNK_BYTES);
    starts.map(move |at| (at, span.start.saturating_sub(at)..CHUNK_BYTES.min(span.end - at)))
}

fn chunk(db: &Connection, id: FileId, at: usize) -> Result<Vec<u8>> {
    let mut query = db.prepare_cached("SELECT bytes FROM chunks WHERE file = ? AND at = ?")?;
    Ok(query
        .query_one((id.to_string(), at as i64), |row| row.get(0))
        .optional()?
        .unwrap_or_default())
}

impl Blobs for Chunks {
    fn list(&self) -> Vec<(FileId, usize)> {
        let all: Vec<(String, u32)> = self.0.read(|it| {
            let sql = "SELECT file, max(at) + length(bytes) FROM chunks GROUP BY file";
            it.db.prepare(sql)?.query_map([], |row| row.try_into())?.collect()
        });
        all.into_iter().filter_map(|(id, bytes)| Some((id.parse().ok()?, bytes as usize))).collect()
    }

    fn read(&self, id: FileId, span: Range<usize>) -> Option<Vec<u8>> {
        let (db, mut bytes) = (&self.0.lock().db, Vec::new());
        for (at, part) in parts(span) {
            bytes.extend_from_slice(chunk(db, id, at).ok()?.get(part)?);
        }
        Some(bytes)
    }

    fn write(&mut self, id: FileId, start: usize, bytes: &[u8]) -> bool {
        let write = |db: &mut Connection| {
            db.execute_batch("PRAGMA synchronous = NORMAL")?;
            let db = db.transaction()?;
            for (at, part) in parts(start..start + bytes.len()) {
                let mut chunk = chunk(&db, id, at)?;
                chunk.resize(chunk.len().max(part.end), 0);
                chunk[part.clone()]
                    .copy_from_slice(&bytes[at + part.start - start..][..part.len()]);
                db.prepare_cached("REPLACE INTO chunks VALUES (?, ?, ?)")?.execute((
                    id.to_string(),
                    at as i64,
                    chunk,
                ))?;
            }
            db.commit()
        };
        write(&mut self.0.lock().db).is_ok()
    }

    /// Every sync makes all of them durable.
    fn flush(&mut self, _: FileId) {}

    fn remove(&mut self, id: FileId) {
        // One that stays is found at the next start, and no key for it is left.
        _ = self.0.lock().db.execute("DELETE FROM chunks WHERE file = ?", [id.to_string()]);
    }
}
