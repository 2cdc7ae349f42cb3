//! A few files as one zip, in memory.

use std::{
    io::{Cursor, Write},
    path::PathBuf,
};

use anyhow::{Context, Result};
use zip::{ZipArchive, ZipWriter, write::SimpleFileOptions};

/// Each entry is a path and its bytes.
pub fn zip(entries: impl IntoIterator<Item = (String, Vec<u8>)>) -> Result<Vec<u8>> {
    let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
    for (name, bytes) in entries {
        zip.start_file(name, SimpleFileOptions::default().unix_permissions(0o600))?;
        zip.write_all(&bytes)?;
    }
    Ok(zip.finish()?.into_inner())
}

/// The reverse.
pub fn unzip(bytes: &[u8]) -> Result<Vec<(PathBuf, Vec<u8>)>> {
    let mut zip = ZipArchive::new(Cursor::new(bytes))?;
    let count = zip.len();
    let read = |at| {
        let (mut entry, mut bytes) = (zip.by_index(at)?, Vec::new());
        std::io::copy(&mut entry, &mut bytes)?;
        Ok((entry.enclosed_name().context("the file has a path that leads elsewhere")?, bytes))
    };
    (0..count).map(read).collect()
}
