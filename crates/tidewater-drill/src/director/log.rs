//! Where the history goes.

use std::path::Path;

use anyhow::{Context, Result};
use tidewater_verdict::{
    Checker,
    history::{Call, Entry, Event, Record, Writer},
};

use crate::{GroupIndex, NodeIndex, time::Micros};

/// The name of the history in a run's folder.
pub const HISTORY_FILE: &str = "history.jsonl";

/// Takes the records of a run, for a file and for a checker that says when the drain may end.
pub struct Log {
    file: Option<Writer>,
    checker: Option<Checker>,
    latest: Micros,
    unbuffered: bool,
    copy: Option<Copier>,
}

type Copier = Box<dyn Fn(&Record) + Send + Sync>;

impl Log {
    /// Keeps no file: the checker's verdict is all that comes of it.
    pub fn in_memory() -> Log {
        let checker = Some(Checker::default());
        Log { file: None, checker, latest: 0, unbuffered: false, copy: None }
    }

    /// Writes the file at `path`, whose folder is created if it is missing.
    pub fn create(path: &Path) -> Result<Log> {
        let folder = path.parent().map_or(Ok(()), std::fs::create_dir_all);
        let file = folder.and_then(|()| Writer::create(path));
        let file = file.with_context(|| format!("can't write {}", path.display()))?;
        Ok(Log { file: Some(file), ..Log::in_memory() })
    }

    /// For a part of a history, which can't be judged alone. The drain then takes its full time.
    pub fn unchecked(self) -> Log {
        Log { checker: None, ..self }
    }

    /// For a drill that may be killed at any moment: hands each record to the OS at once.
    pub fn unbuffered(self) -> Log {
        Log { unbuffered: true, ..self }
    }

    /// For a drill whose disk may go with it: also hands each record to `copy`.
    pub fn copied_to(self, copy: impl Fn(&Record) + Send + Sync + 'static) -> Log {
        Log { copy: Some(Box::new(copy)), ..self }
    }

    /// Observations of different nodes may come slightly out of order; the history never does.
    /// An event or a call that is moved to a later time for that has it added to its lag.
    pub fn write(&mut self, at: Micros, mut entry: Entry) -> Result<()> {
        self.latest = self.latest.max(at);
        if let Entry::Event(Event { lag, .. }) | Entry::Call(Call { lag, .. }) = &mut entry
            && at < self.latest
        {
            *lag = Some(lag.unwrap_or(0) + self.latest - at);
        }
        let record = Record(self.latest, entry);
        if let Some(checker) = &mut self.checker {
            checker.observe(&record);
        }
        if let Some(copy) = &self.copy {
            copy(&record);
        }
        let Some(file) = &mut self.file else { return Ok(()) };
        let written =
            file.write(&record).and_then(|()| if self.unbuffered { file.flush() } else { Ok(()) });
        written.context("can't write the history")
    }

    pub(super) fn drained(&self) -> bool {
        self.checker.as_ref().is_some_and(Checker::drained)
    }

    /// Those of these `others` whom a node can't reach. A part of a history can't tell, and has none.
    pub(super) fn out_of_reach(
        &self,
        group: GroupIndex,
        node: NodeIndex,
        others: &[NodeIndex],
    ) -> Vec<NodeIndex> {
        self.checker.as_ref().map_or_else(Vec::new, |it| it.out_of_reach(group, node, others))
    }

    /// Completes the file, and gives the checker that has seen every record.
    pub fn close(mut self) -> Result<Option<Checker>> {
        self.file.as_mut().map_or(Ok(()), Writer::flush).context("can't write the history")?;
        Ok(self.checker)
    }
}
