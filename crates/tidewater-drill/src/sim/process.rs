//! One run of one node, from a start to a stop: what the daemon does, in virtual time.

use std::mem;

use tidewater_core::{Instant, Node, Now, SyncMark, SyncNeed, Transmit};

use super::SimDisk;
use crate::{
    director::{Seen, WaitingSends},
    time::{MILLISECOND, Micros, SECOND},
};

/// What a sync takes, unless the scenario says otherwise.
pub const SYNC_TIME: Micros = 2 * MILLISECOND;
/// How long writes that nobody waits for stay unsynced.
const LAZY_SYNC_AFTER: Micros = 3 * SECOND;
/// What the wall clock says when the drill's clock says 0.
const WALL_CLOCK_S: f64 = 1_800_000_000.0;

pub(super) struct Process {
    pub node: Node,
    pub waiting: WaitingSends,
    disk: SimDisk,
    /// The node's monotonic clock counts from here, so it means nothing after a restart.
    started_at: Micros,
    deadline: Option<Micros>,
    sync: Option<Sync>,
    lazy_sync_at: Option<Micros>,
    /// Answers that wait for a sync which has not begun yet.
    answers: Vec<Seen>,
    /// A datagram that leaves once the work of making it is done.
    pub outgoing: Option<Transmit>,
    /// Whether the client has yet to learn that the node is up.
    starting: bool,
}

struct Sync {
    ends_at: Micros,
    mark: SyncMark,
    answers: Vec<Seen>,
}

/// The clocks of a process that was started at `started_at`.
pub(super) fn clocks(at: Micros, started_at: Micros, offset_s: f64) -> Now {
    let unix_s = (WALL_CLOCK_S + offset_s + (at / SECOND) as f64) as u64;
    Now { instant: Instant(at - started_at), unix_s }
}

impl Process {
    pub fn new(node: Node, disk: SimDisk, started_at: Micros) -> Process {
        Process {
            node,
            waiting: WaitingSends::default(),
            disk,
            started_at,
            deadline: None,
            sync: None,
            lazy_sync_at: None,
            answers: Vec::new(),
            outgoing: None,
            starting: true,
        }
    }

    pub fn clocks(&self, at: Micros, offset_s: f64) -> Now {
        clocks(at, self.started_at, offset_s)
    }

    pub fn answer_after_sync(&mut self, answers: Vec<Seen>) {
        self.answers.extend(answers);
    }

    /// When the node next needs a turn, if nothing comes in.
    pub fn wakes_at(&self) -> Option<Micros> {
        let disk = self.sync.as_ref().map(|sync| sync.ends_at).or(self.lazy_sync_at);
        [self.deadline, disk].into_iter().flatten().min()
    }

    pub fn sync_ends_by(&self, at: Micros) -> bool {
        self.sync.as_ref().is_some_and(|sync| sync.ends_at <= at)
    }

    /// Tells the node that its sync is done, and returns the answers that waited for it.
    pub fn end_sync(&mut self, now: Now) -> Vec<Seen> {
        let Some(Sync { mark, mut answers, .. }) = self.sync.take() else { return Vec::new() };
        self.disk.end_sync();
        self.node.synced(now, mark);
        if mem::take(&mut self.starting) {
            answers.insert(0, Seen::Up { person: self.node.id(), card: self.node.card() });
        }
        answers
    }

    /// Ends a turn: begins a sync if one is due, and notes the node's deadline.
    pub fn rest(&mut self, at: Micros, sync_time: Micros) {
        let need = self.node.sync_need();
        if need.is_some() {
            self.lazy_sync_at.get_or_insert(at + LAZY_SYNC_AFTER);
        }
        let awaited = need == Some(SyncNeed::Now) || !self.answers.is_empty() || self.starting;
        if self.sync.is_none() && (awaited || self.lazy_sync_at.is_some_and(|due| due <= at)) {
            let mark = self.node.begin_sync();
            self.disk.begin_sync();
            self.sync = Some(Sync {
                ends_at: at + sync_time.max(1),
                mark,
                answers: mem::take(&mut self.answers),
            });
            self.lazy_sync_at = None;
        }
        // A deadline that has passed still takes a tick, or a node could stop virtual time.
        let deadline = self.node.deadline().map(|Instant(us)| us.saturating_add(self.started_at));
        self.deadline = deadline.map(|deadline| deadline.max(at + 1));
    }
}
