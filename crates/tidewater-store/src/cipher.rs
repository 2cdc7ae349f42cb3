//! Opening a SQLCipher file.

use std::fmt::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Once;

use rusqlite::Connection;
use zeroize::Zeroizing;

use crate::error::{At, Error};
use crate::folder::open_private;

/// Opens or creates a SQLCipher database that only this user can read, under a raw key.
///
/// Deleted content is overwritten, and nothing goes to temporary files. The choice of journal is
/// the caller's. SQLCipher can't tell a wrong key from damage, so both are [`Error::Damaged`].
pub fn open_encrypted(path: &Path, key: &[u8; 32]) -> Result<Connection, Error> {
    open_encrypted_as(path, key, "")
}

/// Keeps the index of a database's log in memory, and not in a file.
pub(crate) const ALONE: &str = "PRAGMA locking_mode = EXCLUSIVE;";

/// Copies such a database into memory, which takes no room on the disk. Nothing else may have it open.
pub fn read_into_memory(path: &Path, key: &[u8; 32]) -> Result<Connection, Error> {
    let is_there = path.try_exists().at(path)?;
    let copy = || {
        let memory = Connection::open_in_memory()?;
        memory.execute_batch(ALONE)?;
        memory.execute_batch("PRAGMA cipher_log_level = NONE; PRAGMA temp_store = MEMORY;")?;
        if is_there {
            memory.execute(
                "ATTACH ? AS file KEY ?",
                (no_uri(path).as_os_str().as_bytes(), &*raw_key(key)),
            )?;
            let version: u32 =
                memory.pragma_query_value(Some("file"), "user_version", |row| row.get(0))?;
            memory.execute_batch("SELECT sqlcipher_export('main', 'file'); DETACH file;")?;
            memory.pragma_update(None, "user_version", version)?;
        }
        Ok::<_, rusqlite::Error>(memory)
    };
    copy().at(path)
}

pub(crate) fn open_encrypted_as(
    path: &Path,
    key: &[u8; 32],
    mode: &str,
) -> Result<Connection, Error> {
    // SQLite would let everyone read a new file. It gives its logs the mode of the database.
    if !path.exists() {
        open_private(path)?;
    }
    // SQLite calls itself initialised before SQLCipher is, so a second thread could get ahead of that.
    static INITIALISED: Once = Once::new();
    INITIALISED.call_once(|| drop(Connection::open_in_memory()));
    let connection = Connection::open(no_uri(path)).at(path)?;
    connection.execute_batch(&key_pragma(key)).at(path)?;
    connection.execute_batch(mode).at(path)?;
    connection
        .execute_batch(
            "PRAGMA cipher_log_level = NONE;
             PRAGMA secure_delete = ON;
             PRAGMA temp_store = MEMORY;
             SELECT count(*) FROM sqlite_schema;",
        )
        .at(path)?;
    Ok(connection)
}

/// The hexadecimal form makes SQLCipher skip its slow derivation, which is meant for passphrases.
fn raw_key(key: &[u8; 32]) -> Zeroizing<String> {
    // With room to spare, because growing would leave a copy of the key behind.
    let mut text = Zeroizing::new(String::with_capacity(128));
    text.push_str("x'");
    for byte in key {
        write!(text, "{byte:02x}").expect("a string takes any write");
    }
    text.push('\'');
    text
}

fn key_pragma(key: &[u8; 32]) -> Zeroizing<String> {
    Zeroizing::new(["PRAGMA key = \"", &raw_key(key), "\";"].concat())
}

/// SQLite would take a relative path that begins with "file:" for a URI.
fn no_uri(path: &Path) -> std::path::PathBuf {
    Path::new(".").join(path)
}
