//! The sends of one client that wait because its node turned one away.

use std::collections::BTreeMap;

use tidewater_core::GroupId;

use super::{Errand, Task};
use crate::time::{MILLISECOND, Micros};

/// For each group, the send that was turned away and those behind it. They end with the process.
#[derive(Default)]
pub struct WaitingSends(BTreeMap<GroupId, Vec<Task>>);

impl WaitingSends {
    /// How often a send that was turned away is repeated.
    pub const REPEAT_EVERY: Micros = 250 * MILLISECOND;

    /// Gives a call back if it may be made now, and otherwise keeps it for its turn.
    pub fn admit(&mut self, task: Task) -> Option<Task> {
        match self.0.get_mut(&task.group_id) {
            Some(line) if task.is_send() => line.push(task),
            _ => return Some(task),
        }
        None
    }

    /// Keeps a member's send that was turned away, and gives the errand that repeats it.
    pub fn keep(&mut self, task: Task) -> Errand {
        let repeat = Errand::Repeat { group: task.group_id, call: task.number };
        self.0.insert(task.group_id, vec![task]);
        repeat
    }

    /// The sends to [admit](Self::admit) again, in order. None if they were an earlier process's.
    pub fn take(&mut self, group: GroupId, call: u64) -> Vec<Task> {
        let is_awaited = self.0.get(&group).is_some_and(|line| line[0].number == call);
        is_awaited.then(|| self.0.remove(&group)).flatten().unwrap_or_default()
    }
}
