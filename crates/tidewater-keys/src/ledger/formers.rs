//! Everyone who has ever left a group, which is all of a summary that grows with its age.

use std::sync::Arc;

use super::update::Cause;
use crate::{codec, ids::PersonId};

/// An ID and two numbers.
const RECORD_BYTES: usize = 40;
/// How many bits of the first number are for `ended`. The rest are for `unanswered`, and were always 0
/// before removals had causes, so those summaries keep their hashes.
const ENDED_BITS: u32 = 30;
const MOST_ENDED: u32 = (1 << ENDED_BITS) - 1;

/// All that a summary says of someone's earlier seats.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Former {
    /// Whose.
    pub person: PersonId,
    /// How many have ended.
    pub ended: u32,
    /// One more than the highest generation that a join has named.
    pub named: u32,
    /// The gravest cause among the removals that have to be seen, and that no join has.
    pub unanswered: Option<Cause>,
}

impl Former {
    fn read(record: &[u8; RECORD_BYTES]) -> Former {
        let number = |at| u32::from_le_bytes(codec::prefix(&record[at..]));
        let unanswered = match number(32) >> ENDED_BITS {
            0 => None,
            1 => Some(Cause::Ordinary),
            2 => Some(Cause::Distrust),
            _ => Some(Cause::Unstated),
        };
        let (person, ended) = (PersonId(codec::prefix(record)), number(32) & MOST_ENDED);
        Former { person, ended, named: number(36), unanswered }
    }

    /// There is room for as many seats again, more than a ledger can end.
    fn is_well_formed(&self) -> bool {
        self.ended < MOST_ENDED / 2
            && self.unanswered.is_none_or(|cause| cause != Cause::Unstated && self.ended > 0)
    }
}

/// Formers in order of ID. They are searched as they are encoded, so a start decodes none of them.
#[derive(Clone, Debug, Default)]
pub struct Formers(pub(super) Arc<Vec<u8>>);

impl Formers {
    /// What is said of a person, which is that they never had a seat if they are not among them.
    pub fn get(&self, person: PersonId) -> Former {
        let at = self.records().binary_search_by_key(&person, |it| Former::read(it).person);
        let stranger = Former { person, ended: 0, named: 0, unanswered: None };
        at.map_or(stranger, |at| Former::read(&self.records()[at]))
    }

    /// All of them.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Former> + '_ {
        self.records().iter().map(Former::read)
    }

    /// Whether the records are whole, make sense, and are in order.
    pub fn is_well_formed(&self) -> bool {
        self.0.len().is_multiple_of(RECORD_BYTES)
            && self.iter().all(|it| it.is_well_formed())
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
        for Former { person, ended, named, unanswered } in formers {
            let bits = match unanswered {
                None | Some(Cause::Unstated) => 0,
                Some(Cause::Ordinary | Cause::Sweeping) => 1,
                Some(Cause::Distrust) => 2,
            };
            let ended = ended.min(MOST_ENDED) | bits << ENDED_BITS;
            bytes.extend(person.0);
            bytes.extend([ended, named].map(u32::to_le_bytes).as_flattened());
        }
        Formers(bytes.into())
    }
}
