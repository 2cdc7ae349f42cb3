//! The store, and the other ways of syncing that it was measured against.

use std::fs::{File, OpenOptions};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use anyhow::Result;
use rustix::fs::OFlags;
use tidewater_core::Row;
use tidewater_store::Store;
use tidewater_store::rusqlite::Connection;

/// The `raw` designs only write the bytes to a file: they are floors, not stores.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Design {
    /// The real thing.
    Store,
    /// One SQLCipher transaction for each sync, in WAL mode.
    Sqlcipher,
    /// The same with pages of 1 KB instead of 4.
    SqlcipherSmallPages,
    /// Append to a growing file, then `fdatasync`.
    RawAppend,
    /// Overwrite a file that is already written, then `fdatasync`.
    RawOverwrite,
    /// The same past the page cache.
    RawDirect,
    /// No I/O: what sleeping and waking cost by themselves.
    Nothing,
}

pub trait Subject {
    fn sync(&mut self, rows: &[Row], erase: Option<&[u8]>) -> Result<()>;
}

impl Design {
    pub fn open(self, dir: &Path) -> Result<Box<dyn Subject>> {
        Ok(match self {
            Design::Store => Box::new(Store::open(dir, &[1; 32])?),
            Design::Sqlcipher => Box::new(sqlcipher(dir, 4096)?),
            Design::SqlcipherSmallPages => Box::new(sqlcipher(dir, 1024)?),
            Design::RawAppend => Box::new(Raw::create(dir, 0, OFlags::empty())?),
            Design::RawOverwrite => Box::new(Raw::create(dir, RAW_BYTES, OFlags::empty())?),
            Design::RawDirect => Box::new(Raw::create(dir, RAW_BYTES, OFlags::DIRECT)?),
            Design::Nothing => Box::new(()),
        })
    }
}

impl Subject for Store {
    fn sync(&mut self, rows: &[Row], erase: Option<&[u8]>) -> Result<()> {
        let mut disk = self.disk();
        rows.iter().for_each(|(key, value)| disk.put(key, value));
        erase.into_iter().for_each(|key| disk.erase(key));
        Ok(self.commit().wait()?)
    }
}

fn sqlcipher(dir: &Path, page_bytes: u32) -> Result<Connection> {
    let db = Connection::open(dir.join("db"))?;
    db.execute_batch(&format!(
        "PRAGMA key = \"x'{}'\"; PRAGMA cipher_page_size = {page_bytes}; PRAGMA secure_delete = ON;
         PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
         CREATE TABLE rows (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID;",
        "01".repeat(32)
    ))?;
    Ok(db)
}

impl Subject for Connection {
    fn sync(&mut self, rows: &[Row], erase: Option<&[u8]>) -> Result<()> {
        let transaction = self.transaction()?;
        for (key, value) in rows {
            transaction.prepare_cached("REPLACE INTO rows VALUES (?, ?)")?.execute([key, value])?;
        }
        if let Some(key) = erase {
            transaction.prepare_cached("DELETE FROM rows WHERE key = ?")?.execute([key])?;
        }
        Ok(transaction.commit()?)
    }
}

const RAW_BYTES: usize = 512 << 10;
const SECTOR_BYTES: usize = 512;

struct Raw {
    file: File,
    offset: usize,
    zeros: Vec<u8>,
}

impl Raw {
    fn create(dir: &Path, bytes: usize, flags: OFlags) -> Result<Raw> {
        let path = dir.join("raw");
        let mut file = File::create(&path)?;
        // Page by page, or the page cache would keep the file in large pieces, and write those.
        for _ in 0..bytes / 4096 {
            std::io::Write::write_all(&mut file, &[0; 4096])?;
        }
        let file = OpenOptions::new().write(true).custom_flags(flags.bits() as i32).open(path)?;
        Ok(Raw { file, offset: 0, zeros: vec![0; RAW_BYTES] })
    }
}

impl Subject for Raw {
    fn sync(&mut self, rows: &[Row], _erase: Option<&[u8]>) -> Result<()> {
        let bytes: usize = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
        let bytes = bytes.next_multiple_of(SECTOR_BYTES);
        if self.offset + bytes > RAW_BYTES {
            self.offset = 0;
        }
        let aligned = &self.zeros[self.zeros.as_ptr().align_offset(4096)..];
        self.file.write_all_at(&aligned[..bytes], self.offset as u64)?;
        self.offset += bytes;
        Ok(self.file.sync_data()?)
    }
}

impl Subject for () {
    fn sync(&mut self, _rows: &[Row], _erase: Option<&[u8]>) -> Result<()> {
        Ok(())
    }
}
