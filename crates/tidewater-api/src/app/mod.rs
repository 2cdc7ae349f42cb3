//! The routes that only a chat screen needs.
//!
//! The node has one event log, in order of arrival. A screen wants pages of one conversation in
//! causal order, with unread counts and search, so an index of the log is kept for it.

mod card;
#[cfg(unix)]
mod computer;
mod conversations;
mod export;
mod hindsight;
mod index;
pub mod keeper;
pub mod tending;

use std::sync::mpsc;

use index::Index;
pub(crate) use index::{Entry, MOST_ALARMS, Pin};

use crate::{Context, Json, Problem, Reply, Routes, groups::Done};

/// Something to do with the index.
pub type IndexWork = Box<dyn Fn(&mut Index) -> rusqlite::Result<()> + Send>;

pub(crate) fn routes() -> Routes {
    card::routes().merge(conversations::routes()).merge(export::routes())
}

impl Context {
    /// What `work` makes of an index that has every event which the node had when this was called.
    pub(crate) async fn indexed<T: Send + 'static>(
        &self,
        work: impl Fn(&mut Index) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, Problem> {
        let (reply, answers) = mpsc::channel();
        let work = move |index: &mut Index| work(index).map(|answer| drop(reply.send(answer)));
        self.host.with_index(Box::new(work)).await?;
        Ok(answers.try_iter().last().expect("the work was done"))
    }

    /// Changes the index in a way that may end an alarm.
    pub(crate) async fn tap(
        &self,
        change: impl Fn(&mut Index) -> rusqlite::Result<()> + Send + 'static,
    ) -> Reply<Done> {
        self.indexed(change).await?;
        self.node.note_command();
        Ok(Json(Done {}))
    }
}
