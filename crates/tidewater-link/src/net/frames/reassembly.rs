//! Frames from one peer: put together from their chunks, and delivered once.

use std::collections::{BTreeMap, VecDeque};

use super::{outbox::LEAST_CHUNK_BYTES, packet::FrameNumber};
use crate::{MAX_DATAGRAM_BYTES, net::tuning, time::Instant};

/// Frames of which one peer has sent some chunks.
#[derive(Default)]
pub struct Reassembly {
    partial: BTreeMap<FrameNumber, Partial>,
    /// A frame comes again when its ack is lost, and a request that did would be answered again.
    finished: VecDeque<FrameNumber>,
    bytes: usize,
    added_at: Option<Instant>,
    /// When a chunk last came of a frame that no datagram could hold.
    pub progress_at: Option<Instant>,
}

#[derive(Default)]
struct Partial {
    /// The frame so far, up to the first gap.
    front: Vec<u8>,
    ahead: BTreeMap<usize, Vec<u8>>,
    charged: usize,
}

impl Reassembly {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Forgets frames that their sender has given up on.
    fn expire(&mut self, now: Instant) {
        if self.added_at.is_some_and(|at| now - at > 2 * tuning::FRAME_LIFE) {
            *self = Reassembly::default();
        }
    }

    /// Adds a chunk, and returns its frame if that is now whole.
    pub fn add(
        &mut self,
        now: Instant,
        frame: FrameNumber,
        total: usize,
        offset: usize,
        bytes: &[u8],
    ) -> Option<Vec<u8>> {
        if total > tuning::MOST_FRAME_BYTES || self.finished.contains(&frame) {
            return None;
        }
        self.expire(now);
        if self.bytes > 2 * tuning::MOST_FRAME_BYTES {
            *self = Reassembly::default();
        }
        self.added_at = Some(now);
        if total > MAX_DATAGRAM_BYTES {
            self.progress_at = Some(now);
        }
        let partial = self.partial.entry(frame).or_default();
        let charge = bytes.len().max(LEAST_CHUNK_BYTES);
        partial.charged += charge;
        self.bytes += charge;
        let kept = partial.ahead.entry(offset).or_default();
        if bytes.len() > kept.len() {
            *kept = bytes.to_vec();
        }
        while let Some(next) =
            partial.ahead.first_entry().filter(|e| *e.key() <= partial.front.len())
        {
            let (offset, bytes) = next.remove_entry();
            // Doubling would take it to nearly twice the frame's length.
            let room = (offset + bytes.len()).next_power_of_two().min(total);
            partial.front.reserve_exact(room.saturating_sub(partial.front.len()));
            partial.front.extend(bytes.get(partial.front.len() - offset..).unwrap_or_default());
        }
        if partial.front.len() < total {
            return None;
        }
        let whole = self.partial.remove(&frame)?;
        self.bytes -= whole.charged;
        self.finish(frame).then_some(whole.front)
    }

    /// Notes that a frame is whole, and says whether that is news.
    pub fn finish(&mut self, frame: FrameNumber) -> bool {
        let is_news = !self.finished.contains(&frame);
        if is_news {
            self.finished.truncate(tuning::FINISHED_FRAMES - 1);
            self.finished.push_front(frame);
        }
        is_news
    }
}
