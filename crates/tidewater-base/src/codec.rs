//! Bytes: one encoding (postcard) and one hash (BLAKE3) for the wire and the disk.

use data_encoding::BASE64URL_NOPAD;
use serde::{Serialize, de::DeserializeOwned};

/// A byte string that is encoded as its length and its bytes.
pub type Bytes = serde_bytes::ByteBuf;

/// Encodes a value.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    // Most values fit, and growing from nothing would take five allocations.
    postcard::to_extend(value, Vec::with_capacity(128)).expect("our own types always encode")
}

/// The first of these whose encodings fit in so many bytes. It takes theirs from the `room`.
pub fn fitting<T: Serialize>(all: impl IntoIterator<Item = T>, room: &mut usize) -> Vec<T> {
    let fits = |it: &T| room.checked_sub(encode(it).len()).inspect(|&it| *room = it).is_some();
    all.into_iter().take_while(fits).collect()
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    decode_start(bytes).filter(|(_, rest)| rest.is_empty()).map(|(value, _)| value)
}

/// Decodes a value from the start of `bytes`, and gives the rest.
pub fn decode_start<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> Option<(T, &'a [u8])> {
    postcard::take_from_bytes(bytes).ok()
}

/// A value as a line of text that can be pasted or shown as a QR code.
pub fn to_text<T: Serialize>(prefix: &str, value: &T) -> String {
    format!("{prefix}{}", BASE64URL_NOPAD.encode(&encode(value)))
}

/// The reverse. White space is ignored, since mail programs add it.
pub fn from_text<T: DeserializeOwned>(prefix: &str, text: &str) -> Option<T> {
    let text: String = text.split_whitespace().collect();
    decode(&BASE64URL_NOPAD.decode(text.strip_prefix(prefix)?.as_bytes()).ok()?)
}

/// The first `N` bytes of the hash of a value. No two purposes share a hash.
pub fn hash<const N: usize, T: Serialize + ?Sized>(purpose: &str, value: &T) -> [u8; N] {
    prefix(blake3::hash(&encode(&("tidewater", purpose, value))).as_bytes())
}

/// The first `N` of some bytes.
pub fn prefix<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *bytes.first_chunk().expect("a prefix is no longer than what it is taken from")
}
