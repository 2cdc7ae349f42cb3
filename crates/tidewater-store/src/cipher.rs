//! Opening a SQLCipher file.

use std::fmt::Write;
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
    // SQLite would let everyone read a new file. It gives its logs the mode of the database.
    if !path.exists() {
        open_private(path)?;
    }
    // SQLite calls itself initialised before SQLCipher is, so a second thread could get ahead of that.
    static INITIALISED: Once = Once::new();
    INITIALISED.call_once(|| drop(Connection::open_in_memory()));
    let connection = Connection::open(path).at(path)?;
    connection.execute_batch(&key_pragma(key)).at(path)?;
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
fn key_pragma(key: &[u8; 32]) -> Zeroizing<String> {
    // With room to spare, because growing would leave a copy of the key behind.
    let mut pragma = Zeroizing::new(String::with_capacity(128));
    pragma.push_str("PRAGMA key = \"x'");
    for byte in key {
        write!(pragma, "{byte:02x}").expect("a string takes any write");
    }
    pragma.push_str("'\";");
    pragma
}
