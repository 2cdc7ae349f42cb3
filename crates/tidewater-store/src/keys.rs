//! One key for each use, all derived from the one that the store is opened with.

use zeroize::Zeroizing;

#[derive(Clone)]
pub(crate) struct Keys {
    pub database: Zeroizing<[u8; 32]>,
    pub journal: Zeroizing<[u8; 32]>,
    /// Not a secret: it is kept in the header, to recognise the right key.
    pub check: [u8; 32],
}

impl Keys {
    pub fn derive(key: &[u8; 32]) -> Keys {
        Keys {
            database: Zeroizing::new(blake3::derive_key("tidewater store database", key)),
            journal: Zeroizing::new(blake3::derive_key("tidewater store journal", key)),
            check: blake3::derive_key("tidewater store key check", key),
        }
    }
}
