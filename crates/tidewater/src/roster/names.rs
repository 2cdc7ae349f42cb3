//! When two names are the same. Rosters, registers and desks all go by this one rule.
//!
//! Names with one [`key`] are one name. Names that only have one [`look`] are in doubt: "Médicos" may be "Medicos",
//! and "Arnal" is not "Amal". So those are never joined or kept apart unless someone has said which.

use std::collections::{BTreeMap, BTreeSet};

use unicode_normalization::UnicodeNormalization;

use crate::names::likeness;

/// The same for names that differ only in capitals, in spaces, or in characters that can't be seen.
///
/// Registers tell people apart by this, so to make it the same for more names would join two people.
pub fn key(name: &str) -> String {
    let is_seen =
        |c: &char| !matches!(c, '\u{ad}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{feff}');
    let plain = String::from_iter(name.nfkc().filter(is_seen)).to_lowercase();
    Vec::from_iter(plain.split_whitespace()).join(" ")
}

/// The same for names that have one key, and for those whose [`likeness`] makes the app mark them.
pub fn look(name: &str) -> String {
    let key = key(name);
    Some(likeness(&key)).filter(|it| !it.is_empty()).unwrap_or(key)
}

/// Each set of names that look alike and are not the same, as they were first spelled.
pub fn lookalikes<'a>(names: impl IntoIterator<Item = &'a str>) -> Vec<Vec<&'a str>> {
    let (mut texts, mut keys) = (BTreeSet::new(), BTreeSet::new());
    let mut sets = BTreeMap::<_, Vec<_>>::new();
    for name in names.into_iter().filter(|&it| texts.insert(it) && keys.insert(key(it))) {
        sets.entry(look(name)).or_default().push(name);
    }
    sets.into_values().filter(|it| it.len() > 1).collect()
}
