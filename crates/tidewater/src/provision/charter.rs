//! What a new organisation's folder holds.

use zeroize::Zeroizing;

use crate::identity::Secret;

pub const KEY: &str = "key";
pub const NAME: &str = "name";

/// Its files besides the [register](super::register), each with its name.
pub fn files(name: &str, key: &Secret, passphrase: &str) -> [(&'static str, Zeroizing<String>); 2] {
    [(KEY, key.encode(Some(passphrase))), (NAME, name.to_owned().into())]
}
