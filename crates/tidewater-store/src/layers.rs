//! The changes that the database doesn't have yet, by how far they have come.

use std::mem::take;
use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};
use tidewater_core::Row;
use zeroize::Zeroizing;

use crate::changes::{Change, Changes};

#[derive(Default)]
pub(crate) struct Layers {
    /// The open transaction.
    pub open: Changes,
    /// Waiting for a sync.
    committed: Changes,
    /// In the journal that is being written.
    journaled: Changes,
    /// In the journal before it, and on the way into the database.
    folding: Arc<Changes>,
}

impl Layers {
    pub fn commit(&mut self) {
        self.committed.absorb(take(&mut self.open));
    }

    /// Takes all that is committed, as the content of the journal's next record.
    pub fn next_record(&mut self) -> Option<Zeroizing<Vec<u8>>> {
        let committed = take(&mut self.committed);
        let record = (!committed.is_empty()).then(|| committed.encode());
        self.journaled.absorb(committed);
        record
    }

    pub fn journaled(&self) -> &Changes {
        &self.journaled
    }

    /// Returns what to fold. Reads go on seeing it until `end_fold`.
    pub fn begin_fold(&mut self) -> Arc<Changes> {
        assert!(self.folding.is_empty(), "one fold at a time");
        self.folding = Arc::new(take(&mut self.journaled));
        self.folding.clone()
    }

    pub fn end_fold(&mut self) {
        self.folding = Arc::default();
    }

    /// The latest change to `key`. If there is none, the database is right about it.
    pub fn get(&self, key: &[u8]) -> Option<&Change> {
        self.oldest_first().into_iter().rev().find_map(|layer| layer.get(key))
    }

    /// The database's `rows` between `from` and `to`, as the layers have changed them.
    pub fn over<'a>(
        &'a self,
        rows: impl Iterator<Item = Row> + 'a,
        from: &'a [u8],
        to: &'a [u8],
    ) -> impl Iterator<Item = Row> + 'a {
        let rows: Box<dyn Iterator<Item = Row>> = Box::new(rows);
        self.oldest_first().into_iter().fold(rows, |below, layer| {
            let merged = below.merge_join_by(layer.range(from, to), |row, new| row.0.cmp(new.0));
            Box::new(merged.filter_map(|pair| match pair {
                EitherOrBoth::Left(row) => Some(row),
                EitherOrBoth::Right((key, change)) | EitherOrBoth::Both(_, (key, change)) => {
                    change.value().map(|value| (key.clone(), value.to_vec()))
                }
            }))
        })
    }

    fn oldest_first(&self) -> [&Changes; 4] {
        [&self.folding, &self.journaled, &self.committed, &self.open]
    }
}
