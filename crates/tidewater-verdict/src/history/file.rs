//! Histories as files: writing, reading and merging, a line at a time.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, BufWriter, Write},
    path::{Path, PathBuf},
};

use super::Record;
use crate::Error;

const BUFFER_BYTES: usize = 1 << 18;

/// Appends records to a new file.
pub struct Writer(BufWriter<File>);

impl Writer {
    /// Creates the file, or empties it.
    pub fn create(path: &Path) -> io::Result<Writer> {
        Ok(Writer(BufWriter::with_capacity(BUFFER_BYTES, File::create(path)?)))
    }

    /// Writes one line.
    pub fn write(&mut self, record: &Record) -> io::Result<()> {
        serde_json::to_writer(&mut self.0, record)?;
        self.0.write_all(b"\n")
    }

    /// Hands what is buffered to the OS.
    pub fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// The records of a file, in order.
pub struct Reader {
    path: PathBuf,
    file: BufReader<File>,
    text: String,
    line: u64,
}

impl Reader {
    /// Opens the file.
    pub fn open(path: &Path) -> Result<Reader, Error> {
        let file = File::open(path).map_err(Error::at(path))?;
        let file = BufReader::with_capacity(BUFFER_BYTES, file);
        Ok(Reader { path: path.to_owned(), file, text: String::new(), line: 0 })
    }
}

impl Iterator for Reader {
    type Item = Result<Record, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        self.text.clear();
        self.line += 1;
        match self.file.read_line(&mut self.text) {
            Ok(0) => None,
            Ok(_) => Some(serde_json::from_str(&self.text).map_err(|source| Error::Syntax {
                path: self.path.clone(),
                line: self.line,
                source,
            })),
            Err(error) => Some(Err(Error::at(&self.path)(error))),
        }
    }
}

/// Merges the histories of several machines by time, keeping each one's own order.
///
/// Their times must count from one instant. Each may repeat the header, the groups and the phases;
/// a fault or a skipped action must be in only one.
pub fn merge(parts: &[PathBuf], into: &Path) -> Result<(), Error> {
    let mut writer = Writer::create(into).map_err(Error::at(into))?;
    let mut heads = Vec::new();
    for part in parts {
        let mut reader = Reader::open(part)?;
        heads.extend(reader.next().transpose()?.map(|record| (record, reader)));
    }
    while let Some(earliest) = (0..heads.len()).min_by_key(|&part| heads[part].0.0) {
        let (record, reader) = &mut heads[earliest];
        writer.write(record).map_err(Error::at(into))?;
        match reader.next().transpose()? {
            Some(next) => *record = next,
            None => drop(heads.remove(earliest)),
        }
    }
    writer.flush().map_err(Error::at(into))
}
