//! Bytes: one encoding (postcard) and one hash (BLAKE3) for the wire and the disk.

use serde::{Serialize, de::DeserializeOwned};

/// A byte string that is encoded as its length and its bytes.
pub type Bytes = serde_bytes::ByteBuf;

/// Encodes a value.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our own types always encode")
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Some(value),
        _ => None,
    }
}

/// The first `N` bytes of the hash of a value. No two purposes share a hash.
pub fn hash<const N: usize, T: Serialize + ?Sized>(purpose: &str, value: &T) -> [u8; N] {
    prefix(blake3::hash(&encode(&("tidewater", purpose, value))).as_bytes())
}

/// The first `N` of some bytes.
pub fn prefix<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *bytes.first_chunk().expect("a prefix is no longer than what it is taken from")
}
