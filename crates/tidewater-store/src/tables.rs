//! How keys and values lie in SQLite's tables, so that a removed value leaves no copy.
//!
//! `secure_delete` overwrites a row where it is now. But SQLite moves rows as pages fill and empty,
//! and may leave the old bytes in a page's unused middle. So only keys are in a table that moves.
//! Any value may turn out to be a secret, and is kept in one of two places that never do:
//!
//! - A short value is in a *slot*. Slots are only appended, and overwritten at the same length,
//!   neither of which makes SQLite rearrange a page. A free one is zeroed and waits for the next
//!   value of its length.
//! - A long value is behind a page of padding, which pushes all of it into overflow pages. Those
//!   stay put until the row is deleted, and are zeroed then.
//!
//! SQLite promises neither. The erasure tests decrypt every page to see that both hold.

use rusqlite::{CachedStatement, Connection, OptionalExtension, Result, params};

use crate::tuning::SHORT_VALUE_BYTES;

/// Readers need only `entries`.
pub(crate) const SCHEMA: &str = "
    CREATE TABLE keys (key BLOB PRIMARY KEY, slot INTEGER, long INTEGER) WITHOUT ROWID;
    CREATE TABLE slots (id INTEGER PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE free_slots (length INTEGER, id INTEGER, PRIMARY KEY (length, id)) WITHOUT ROWID;
    CREATE TABLE longs (id INTEGER PRIMARY KEY, padding BLOB NOT NULL, value BLOB NOT NULL);
    CREATE VIEW entries AS
        SELECT key, coalesce(slots.value, longs.value) AS value FROM keys
        LEFT JOIN slots ON slots.id = slot LEFT JOIN longs ON longs.id = long;";

/// Where a value is.
#[derive(Clone, Copy)]
enum Place {
    Slot(i64),
    Long(i64),
}

/// Writes to the tables, within the caller's transaction.
pub(crate) struct Tables<'a>(pub &'a Connection);

impl Tables<'_> {
    pub fn put(&self, key: &[u8], value: &[u8]) -> Result<()> {
        match self.find(key)? {
            Some(Place::Slot(id)) if self.overwrite(id, value)? => return Ok(()),
            Some(place) => self.release(place)?,
            None => {}
        }
        let (slot, long) = match self.keep(value)? {
            Place::Slot(id) => (Some(id), None),
            Place::Long(id) => (None, Some(id)),
        };
        self.sql("REPLACE INTO keys VALUES (?, ?, ?)")?.execute(params![key, slot, long])?;
        Ok(())
    }

    pub fn delete(&self, key: &[u8]) -> Result<()> {
        if let Some(place) = self.find(key)? {
            self.release(place)?;
            self.sql("DELETE FROM keys WHERE key = ?")?.execute([key])?;
        }
        Ok(())
    }

    fn find(&self, key: &[u8]) -> Result<Option<Place>> {
        self.sql("SELECT slot, long FROM keys WHERE key = ?")?
            .query_row([key], |row| match row.get(0)? {
                Some(id) => Ok(Place::Slot(id)),
                None => Ok(Place::Long(row.get(1)?)),
            })
            .optional()
    }

    fn keep(&self, value: &[u8]) -> Result<Place> {
        if value.len() > SHORT_VALUE_BYTES {
            let sql = "INSERT INTO longs VALUES (NULL, zeroblob(4096), ?)";
            return self.sql(sql)?.insert([value]).map(Place::Long);
        }
        let length = value.len() as i64;
        let sql = "SELECT id FROM free_slots WHERE length = ? LIMIT 1";
        let Some(id) = self.sql(sql)?.query_row([length], |row| row.get(0)).optional()? else {
            return self
                .sql("INSERT INTO slots VALUES (NULL, ?)")?
                .insert([value])
                .map(Place::Slot);
        };
        self.sql("DELETE FROM free_slots WHERE length = ? AND id = ?")?.execute([length, id])?;
        self.overwrite(id, value)?;
        Ok(Place::Slot(id))
    }

    /// Does nothing, and returns false, if the slot has another length.
    fn overwrite(&self, slot: i64, value: &[u8]) -> Result<bool> {
        let sql = "UPDATE slots SET value = ?2 WHERE id = ?1 AND length(value) = length(?2)";
        Ok(self.sql(sql)?.execute(params![slot, value])? == 1)
    }

    fn release(&self, place: Place) -> Result<()> {
        match place {
            Place::Slot(id) => {
                let zero = "UPDATE slots SET value = zeroblob(length(value)) WHERE id = ?";
                let free =
                    "INSERT INTO free_slots SELECT length(value), id FROM slots WHERE id = ?";
                self.sql(zero)?.execute([id])?;
                self.sql(free)?.execute([id])?
            }
            Place::Long(id) => self.sql("DELETE FROM longs WHERE id = ?")?.execute([id])?,
        };
        Ok(())
    }

    fn sql(&self, sql: &str) -> Result<CachedStatement<'_>> {
        self.0.prepare_cached(sql)
    }
}
