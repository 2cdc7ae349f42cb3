//! Everyone who has ever left a group, which is all of a summary that grows with its age.

use std::sync::Arc;

use crate::{codec, ids::PersonId};

/// An ID and two numbers.
const RECORD_BYTES: usize = 40;

/// All that a summary says of someone's earlier seats.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Former {
    /// Whose.
    pub person: PersonId,
    /// How many have ended.
    pub ended: u32,
    /// One more than the highest generation that a join has named.
    pub named: u32,
}

impl Former {
    fn read(record: &[u8; RECORD_BYTES]) -> Former {
        let number = |at| u32::from_le_bytes(codec::prefix(&record[at..]));
        Former { person: PersonId(codec::prefix(record)), ended: number(32), named: number(36) }
    }
}

/// Formers in order of ID. They are searched as they are encoded, so a start decodes none of them.
#[derive(Clone, Debug, Default)]
pub struct Formers(pub(super) Arc<Vec<u8>>);

impl Formers {
    /// What is said of a person, which is that they never had a seat if they are not among them.
    pub fn get(&self, person: PersonId) -> Former {
        let at = self.records().binary_search_by_key(&person, |it| Former::read(it).person);
        at.map_or(Former { person, ended: 0, named: 0 }, |at| Former::read(&self.records()[at]))
    }

    /// All of them.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Former> + '_ {
        self.records().iter().map(Former::read)
    }

    /// Whether the records are whole, and in order.
    pub fn is_well_formed(&self) -> bool {
        self.0.len().is_multiple_of(RECORD_BYTES)
            && self.iter().is_sorted_by(|a, b| a.person < b.person)
    }

    fn records(&self) -> &[[u8; RECORD_BYTES]] {
        self.0.as_chunks().0
    }
}

impl FromIterator<Former> for Formers {
    fn from_iter<I: IntoIterator<Item = Former>>(formers: I) -> Formers {
        let mut formers = Vec::from_iter(formers);
        formers.sort_by_key(|former| former.person);
        let mut bytes = Vec::with_capacity(RECORD_BYTES * formers.len());
        for Former { person, ended, named } in formers {
            bytes.extend(person.0);
            bytes.extend([ended, named].map(u32::to_le_bytes).as_flattened());
        }
        Formers(bytes.into())
    }
}
