//! The changes that the database doesn't have yet, by how far they have come.

use std::mem::take;
use std::sync::Arc;

use tidewater_core::Row;
use zeroize::Zeroizing;

use crate::changes::Changes;
use crate::database::Database;
use crate::error::Error;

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

    /// The value under `key`. If no layer has changed it, the database is right about it.
    pub fn get_over(&self, database: &Database, key: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        match self.oldest_first().into_iter().rev().find_map(|layer| layer.get(key)) {
            Some(change) => Ok(change.value().map(<[u8]>::to_vec)),
            None => database.get(key),
        }
    }

    /// The first `limit` rows with `from <= key < to`.
    pub fn scan_over(
        &self,
        database: &Database,
        from: &[u8],
        to: &[u8],
        limit: usize,
    ) -> Result<Vec<Row>, Error> {
        database.scan(from, to, |rows| self.over(rows, from, to).take(limit).collect())
    }

    /// The database's `rows` between `from` and `to`, as the layers have changed them.
    fn over<'a>(
        &'a self,
        rows: impl Iterator<Item = Row> + 'a,
        from: &'a [u8],
        to: &'a [u8],
    ) -> impl Iterator<Item = Row> + 'a {
        let rows: Box<dyn Iterator<Item = Row>> = Box::new(rows);
        self.oldest_first()
            .into_iter()
            .fold(rows, |below, layer| Box::new(layer.over(below, from, to)))
    }

    fn oldest_first(&self) -> [&Changes; 4] {
        [&self.folding, &self.journaled, &self.committed, &self.open]
    }
}
