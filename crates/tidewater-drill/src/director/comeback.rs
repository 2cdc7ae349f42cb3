//! What a machine that lost its power in mid-run can still know: its own history so far.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result};
use tidewater_verdict::history::{Entry, Outcome, Reader, Record, Reply};

use super::Log;
use crate::{NodeIndex, time::Micros};

/// Where a machine's clients were when its power went.
#[derive(Debug, Default)]
pub struct Comeback {
    /// How far each node's event log had been read.
    pub cursors: BTreeMap<NodeIndex, u64>,
    /// The machine's last sign of life.
    pub cut_at: Micros,
    pub(super) last_call: Option<u64>,
}

impl Comeback {
    /// Reads the history at `path`, and opens it for more. Calls that were open are lost.
    pub fn recall(path: &Path) -> Result<(Comeback, Log)> {
        let before = path.with_extension("before");
        fs::rename(path, &before).with_context(|| format!("{} is gone", path.display()))?;
        let (mut comeback, mut log) = (Comeback::default(), Log::create(path)?);
        let mut open_calls = Vec::new();
        // The cut may have torn the last line.
        for Record(at, entry) in Reader::open(&before)?.map_while(Result::ok) {
            match &entry {
                Entry::Event(event) => comeback.cursors.extend([(event.node, event.cursor)]),
                Entry::Call(call) => {
                    comeback.last_call = comeback.last_call.max(Some(call.call));
                    open_calls.push(call.call);
                }
                Entry::Reply(reply) => open_calls.retain(|call| *call != reply.call),
                _ => {}
            }
            comeback.cut_at = at;
            log.write(at, entry)?;
        }
        for call in open_calls {
            log.write(comeback.cut_at, Entry::Reply(Reply { call, outcome: Outcome::Lost }))?;
        }
        fs::remove_file(before)?;
        Ok((comeback, log))
    }
}
