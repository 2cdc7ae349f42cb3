//! What can go wrong, in words for whoever has to fix it.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const TOO_NEW: &str =
    "a later version of Tidewater has written it, so run that one. Nothing was changed";
const TOO_OLD: &str = "\
    run the version of Tidewater that wrote it; or move the folder `store` out of the data \
    folder, and keep it. The node then starts empty, and no message comes back unless a member \
    has it in the new format: if everyone upgrades, all groups and messages are left behind. \
    So first save them with the old version: `tidewater read > messages.txt`";

/// Why a store can't be opened, or can't sync any more.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// Another store has the folder open.
    #[error(
        "the data folder {0} is already in use by another Tidewater node: \
         stop that node, or give this one a different folder"
    )]
    InUse(PathBuf),
    /// The files were written by another version of the program. They were left as they are.
    #[error(
        "the data is in disk format {found}, and this program reads format {expected}: {}",
        if found > expected { TOO_NEW } else { TOO_OLD }
    )]
    Version {
        /// The format of the files.
        found: u32,
        /// [`FORMAT_VERSION`](crate::FORMAT_VERSION).
        expected: u32,
    },
    /// The files are sound, and the program can't make sense of a row. They were left as they are.
    #[error(
        "{0} can't be read, by a fault in Tidewater. Nothing was changed, so keep this folder. If you \
         have just upgraded, run the version before. Or move the folder `store` out of the data \
         folder: the node then starts empty, and fetches what other members have"
    )]
    Unreadable(String),
    /// The files were encrypted under another key. They were left as they are.
    #[error(
        "the data folder belongs to another identity: \
         start with the identity file that created it, or use a new data folder"
    )]
    WrongKey,
    /// A store that was open is not where it was. Nothing was made in its place.
    #[error(
        "the data in {0} is gone: mount its disk again or put the folder back; \
         if it is lost for good, restart the node"
    )]
    Gone(PathBuf),
    /// There is no room to write.
    #[error("the disk that holds {0} is full: free some space")]
    Full(PathBuf),
    /// Writing is not allowed.
    #[error("{0} is read-only: check its owner, its permissions and how its disk is mounted")]
    ReadOnly(PathBuf),
    /// A file doesn't hold what was written to it. The next open checks all, and sets the store aside.
    #[error("{path} is damaged ({detail})")]
    Damaged {
        /// The damaged file.
        path: PathBuf,
        /// What was wrong with it.
        detail: String,
    },
    /// A read, a write or a sync failed for any other reason.
    #[error("could not read or write {path} ({detail}): check the disk")]
    Io {
        /// The file in question.
        path: PathBuf,
        /// The system's own words.
        detail: String,
    },
}

impl Error {
    pub(crate) fn damaged(path: &Path, detail: impl ToString) -> Error {
        Error::Damaged { path: path.to_owned(), detail: detail.to_string() }
    }

    /// For what SQLite calls corruption, which may be only a read that failed.
    pub(crate) fn corrupt(path: &Path, detail: impl ToString) -> Error {
        match take_failed_read() {
            Some(cause) => Error::of_kind(cause.kind(), path, cause),
            None => Error::damaged(path, detail),
        }
    }

    fn of_kind(kind: ErrorKind, path: &Path, detail: impl ToString) -> Error {
        use ErrorKind::*;
        match kind {
            StorageFull | QuotaExceeded | FileTooLarge => Error::Full(path.to_owned()),
            ReadOnlyFilesystem | PermissionDenied => Error::ReadOnly(path.to_owned()),
            _ => Error::Io { path: path.to_owned(), detail: detail.to_string() },
        }
    }
}

/// Turns a library's error into ours, naming the file that it is about.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T, Error>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T, Error> {
        self.map_err(|error| Error::of_kind(error.kind(), path, error))
    }
}

impl<T> At<T> for rusqlite::Result<T> {
    fn at(self, path: &Path) -> Result<T, Error> {
        use rusqlite::ErrorCode::*;
        self.map_err(|error| {
            let kind = match error.sqlite_error_code() {
                Some(DatabaseCorrupt | NotADatabase) => return Error::corrupt(path, error),
                Some(DiskFull) => ErrorKind::StorageFull,
                Some(ReadOnly | PermissionDenied) => ErrorKind::PermissionDenied,
                // SQLite doesn't say why a system call failed, but it was this thread's latest to.
                Some(SystemIoFailure) => io::Error::last_os_error().kind(),
                Some(CannotOpen) => why_no_file_beside(path),
                _ => ErrorKind::Other,
            };
            Error::of_kind(kind, path, error)
        })
    }
}

/// Why a read failed, if one was this thread's latest system call to fail. It is told only once.
///
/// SQLite reports some failed reads as corruption, and SQLCipher others, since it goes on to check
/// the page that it did not get. Ask this before believing either.
pub fn take_failed_read() -> Option<io::Error> {
    use rustix::io::Errno as E;
    let last = io::Error::last_os_error();
    forget_failures();
    // A file system can fail a read in any way that it likes, so these are the ones to list: what is
    // left by a look for a file, by a wait, or by a call that the system does not allow or know.
    let harmless = [E::NOENT, E::EXIST, E::AGAIN, E::INTR, E::PERM, E::NOTTY, E::INVAL, E::NOSYS];
    (!harmless.contains(&E::from_io_error(&last)?)).then_some(last)
}

/// Fails if a read of this file does. Ask this too before giving the file up, since a read may fail
/// with an error that passes for harmless.
///
/// The file must be closed: closing any handle on it would let go of SQLite's locks.
pub fn read_through(path: &Path) -> Result<(), Error> {
    let file = match fs::File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        file => file.at(path)?,
    };
    // By sectors, which makes more reads than SQLite does, and so meets a failure that is rare.
    let (mut sector, mut offset) = ([0; 512], 0);
    while let length @ 1.. = file.read_at(&mut sector, offset).at(path)? {
        offset += length as u64;
    }
    Ok(())
}

/// Keeps this thread's earlier failures, such as a socket's, from passing for those of later reads.
pub(crate) fn forget_failures() {
    errno::set_errno(errno::Errno(0));
}

/// When SQLite can't create a log it tries to read one, and that failure hides the first.
fn why_no_file_beside(path: &Path) -> ErrorKind {
    let probe = path.with_extension("probe");
    let outcome = fs::File::create(&probe).and_then(|_| fs::remove_file(&probe));
    outcome.map_or_else(|error| error.kind(), |()| ErrorKind::Other)
}
