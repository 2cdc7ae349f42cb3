//! A photo, a voice note or any other file, as a message names it.

use serde::{Deserialize, Serialize};

use super::{
    Error, breaks_layout,
    extension::{read_bytes, write_bytes},
    is_blank,
};
use crate::{codec, ids::FileHash};

/// The longest file.
pub const MAX_FILE_BYTES: usize = 10 << 20;
/// The longest name of one, in bytes of UTF-8.
pub const MAX_FILE_NAME_BYTES: usize = 255;
/// The longest preview of one.
pub const MAX_PREVIEW_BYTES: usize = 8 * 1024;

/// What a message says of its file. The rest is fetched.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct File {
    /// Covers the group, the sender and the ciphertext. It is no hash of the plain bytes.
    pub hash: FileHash,
    /// In bytes.
    pub size: u32,
    /// What its sender calls it. It is never a path, and says nothing sure of what the bytes are.
    pub name: String,
    /// A small picture, in base64, or nothing. Its sender may have put any bytes here.
    #[serde(serialize_with = "write_bytes", deserialize_with = "read_bytes")]
    #[cfg_attr(feature = "schema", schema(value_type = String, format = Byte))]
    pub preview: Vec<u8>,
    /// It is sealed with the rest, and left out of JSON, so that no client's copy outlasts the message.
    #[serde(skip)]
    pub key: FileKey,
}

/// What opens one file.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct FileKey(pub [u8; 32]);

impl std::fmt::Debug for FileKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("FileKey")
    }
}

impl File {
    /// Whether a message may name such a file.
    pub fn check(name: &str, preview: &[u8], size: usize) -> Result<(), Error> {
        let is_path = name.contains(['/', '\\']) || matches!(name, "." | "..");
        if size > MAX_FILE_BYTES {
            Err(Error::FileTooLong)
        } else if preview.len() > MAX_PREVIEW_BYTES {
            Err(Error::PreviewTooLong(preview.len()))
        } else if is_path
            || name.len() > MAX_FILE_NAME_BYTES
            || is_blank(name)
            || name.contains(breaks_layout)
        {
            Err(Error::BadFileName)
        } else {
            Ok(())
        }
    }

    pub(super) fn to_bytes(&self) -> Vec<u8> {
        codec::encode(&(self, self.key.0))
    }

    pub(super) fn from_bytes(bytes: &[u8]) -> Option<File> {
        let (file, key): (File, _) = codec::decode(bytes)?;
        File::check(&file.name, &file.preview, file.size as usize).ok()?;
        Some(File { key: FileKey(key), ..file })
    }
}

/// How much of a message's file this node has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct FileProgress {
    /// As in [`File`].
    pub name: String,
    /// Likewise.
    pub size: u32,
    /// How many of those bytes are here.
    pub held: u32,
    /// What is being done about the rest.
    pub state: FileState,
    /// Whether this node has it only from a correction in a handover, so that only the sharer vouches for it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_sharers_word: bool,
}

/// The states of a file at one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum FileState {
    /// It can be read.
    Whole,
    /// It is fetched only if someone asks.
    Absent,
    /// It is on its way.
    Fetching,
    /// Nobody in reach was found to have it. The node goes on looking.
    Sought,
    /// There is no room for it, under the cap on files or its sender's share of that, or on the disk.
    NoRoom,
}
