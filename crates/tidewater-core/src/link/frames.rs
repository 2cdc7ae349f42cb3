//! Frames of any size, in and out of datagrams: queued by class, cut up, and put back together.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
};

use super::packet::{FrameNumber, Part};
use crate::{MAX_DATAGRAM_BYTES, time::Instant, tuning::link as tuning};

/// Who goes first. Earlier classes always do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Urgent messages.
    Urgent,
    /// Messages on their first way out, and the small talk that keeps a group together.
    Live,
    /// Large updates on their first way out.
    Keys,
    /// Ledgers and keys that one peer has asked for. Many are waiting for what is pushed.
    Fetched,
    /// The pieces of long messages. Members have ten seconds to agree, and these have no deadline.
    Long,
    /// Messages that a peer missed.
    Backlog,
}

impl Class {
    pub(super) const ALL: [Class; 6] =
        [Class::Urgent, Class::Live, Class::Keys, Class::Fetched, Class::Long, Class::Backlog];

    pub(crate) fn is_live(self) -> bool {
        self <= Class::Live
    }
}

const WHOLE_HEADER_BYTES: usize = 6;
const CHUNK_HEADER_BYTES: usize = 12;
/// A smaller chunk is not worth its header.
const LEAST_CHUNK_BYTES: usize = 100;

/// What a frame is about, when only the latest word on that is of use.
pub type Subject = [u8; 8];

/// Where in which frame a slice lies.
pub struct Extent {
    pub frame: FrameNumber,
    pub is_last: bool,
    range: Range<usize>,
}

impl Extent {
    pub fn covers(&self, slice: &Slice) -> bool {
        self.frame == slice.frame
            && self.range.start <= slice.range.start
            && slice.range.end <= self.range.end
    }
}

/// Some or all of a frame, on its way out.
pub struct Slice {
    pub frame: FrameNumber,
    pub class: Class,
    pub subject: Option<Subject>,
    /// How often it has gone unacknowledged.
    pub losses: u8,
    /// Whether a second copy follows without waiting for this one to be lost.
    pub is_echoed: bool,
    bytes: Arc<[u8]>,
    range: Range<usize>,
}

impl Slice {
    pub fn new(frame: FrameNumber, class: Class, bytes: Arc<[u8]>) -> Slice {
        let range = 0..bytes.len();
        Slice { frame, class, subject: None, losses: 0, is_echoed: false, range, bytes }
    }

    /// The second copy. It counts as the first retry.
    pub fn echo(&self) -> Slice {
        Slice {
            losses: 1,
            is_echoed: false,
            bytes: self.bytes.clone(),
            range: self.range.clone(),
            ..*self
        }
    }

    pub fn extent(&self) -> Extent {
        Extent { frame: self.frame, is_last: self.is_last(), range: self.range.clone() }
    }

    pub fn is_of(&self, frame: &[u8]) -> bool {
        *self.bytes == *frame
    }

    pub fn is_whole(&self) -> bool {
        self.range.len() == self.bytes.len()
    }

    pub fn is_last(&self) -> bool {
        self.range.end == self.bytes.len()
    }

    pub fn part(&self) -> Part<'_> {
        let bytes = &self.bytes[self.range.clone()];
        if self.is_whole() {
            return Part::Whole(self.frame, bytes);
        }
        let (total, offset) = (self.bytes.len() as u32, self.range.start as u32);
        Part::Chunk { frame: self.frame, total, offset, bytes }
    }

    fn encoded_len(&self) -> usize {
        self.range.len() + if self.is_whole() { WHOLE_HEADER_BYTES } else { CHUNK_HEADER_BYTES }
    }

    fn cut_front(&mut self, length: usize) -> Slice {
        let range = self.range.start..self.range.start + length;
        self.range.start = range.end;
        Slice { bytes: self.bytes.clone(), range, ..*self }
    }
}

/// What waits to go to one peer.
#[derive(Default)]
pub struct Queue {
    classes: [VecDeque<Slice>; Class::ALL.len()],
    bytes: [usize; Class::ALL.len()],
}

impl Queue {
    pub fn bytes(&self) -> usize {
        self.bytes.iter().sum()
    }

    /// The bytes in each class.
    pub fn bytes_by_class(&self) -> [usize; Class::ALL.len()] {
        self.bytes
    }

    /// Whether the next slice to go is part of a frame that has begun to.
    pub fn is_mid_frame(&self) -> bool {
        self.classes.iter().find_map(VecDeque::front).is_some_and(|slice| !slice.is_whole())
    }

    pub fn first_class(&self) -> Option<Class> {
        Class::ALL.into_iter().find(|&class| !self.classes[class as usize].is_empty())
    }

    /// How often the next slice to go has been lost.
    pub fn first_losses(&self) -> u8 {
        self.classes.iter().find_map(VecDeque::front).map_or(0, |slice| slice.losses)
    }

    /// Whether this very frame, or part of it, is waiting.
    pub fn holds(&self, class: Class, frame: &[u8]) -> bool {
        let mut newest = self.classes[class as usize].iter().rev().take(tuning::REPEATS_SOUGHT);
        newest.any(|slice| (slice.losses == 0 || !class.is_live()) && slice.is_of(frame))
    }

    /// Whether the rest of a frame on this subject is waiting, whose start has gone.
    pub fn has_begun(&self, subject: Subject) -> bool {
        let mut slices = self.classes.iter().flatten();
        slices.any(|slice| slice.subject == Some(subject) && slice.losses == 0 && !slice.is_whole())
    }

    /// Drops the slices that are no longer needed.
    pub fn cancel(&mut self, is_needless: impl Fn(&Slice) -> bool) {
        for queue in &mut self.classes {
            queue.retain(|slice| {
                let is_kept = !is_needless(slice);
                self.bytes[slice.class as usize] -= if is_kept { 0 } else { slice.range.len() };
                is_kept
            });
        }
    }

    pub fn push(&mut self, slice: Slice) {
        self.bytes[slice.class as usize] += slice.range.len();
        let queue = &mut self.classes[slice.class as usize];
        if slice.losses > 0 { queue.push_front(slice) } else { queue.push_back(slice) }
    }

    /// Takes what fits in one datagram, from the classes up to `last`. A frame that would fit in
    /// the next datagram is not cut, since either half may be lost.
    pub fn take(&mut self, capacity: usize, last: Class) -> Vec<Slice> {
        let (mut taken, mut room) = (Vec::new(), capacity);
        for queue in &mut self.classes[..=last as usize] {
            while let Some(front) = queue.front_mut() {
                let slice = if front.encoded_len() <= room {
                    queue.pop_front().expect("it has a front")
                } else if front.encoded_len() > capacity && room >= LEAST_CHUNK_BYTES {
                    front.cut_front(room - CHUNK_HEADER_BYTES)
                } else {
                    break;
                };
                room -= slice.encoded_len();
                self.bytes[slice.class as usize] -= slice.range.len();
                taken.push(slice);
            }
        }
        taken
    }
}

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
    pub fn expire(&mut self, now: Instant) {
        if self.added_at.is_some_and(|at| now - at > tuning::REASSEMBLY_TIME) {
            *self = Reassembly::default();
        }
    }

    /// Adds a chunk, and returns its frame if that is now whole.
    pub fn add(
        &mut self,
        now: Instant,
        (frame, total): (FrameNumber, usize),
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_survives_being_cut_twice_and_reordered() {
        let frame: Arc<[u8]> = (0..5000u32).map(|n| n as u8).collect();
        let mut queue = Queue::default();
        queue.push(Slice::new([7, 0], Class::Keys, frame.clone()));
        let mut lost = queue.take(1100, Class::Backlog).remove(0);
        lost.losses = 1;
        queue.push(lost);
        let mut slices = Vec::new();
        while queue.bytes() > 0 {
            slices.extend(queue.take(300, Class::Backlog));
        }
        let mut reassembly = Reassembly::default();
        let wholes: Vec<_> = (slices.iter().rev().chain(&slices))
            .filter_map(|slice| match slice.part() {
                Part::Chunk { frame, total, offset, bytes } => {
                    reassembly.add(Instant(0), (frame, total as usize), offset as usize, bytes)
                }
                _ => panic!("every slice is a chunk"),
            })
            .collect();
        assert_eq!(wholes, [frame.to_vec()]);
        assert_eq!(reassembly.bytes(), 0);
    }

    #[test]
    fn live_frames_overtake_backlog() {
        let mut queue = Queue::default();
        queue.push(Slice::new([1, 0], Class::Backlog, vec![0; 900].into()));
        queue.push(Slice::new([2, 0], Class::Live, vec![0; 900].into()));
        assert_eq!(queue.take(1100, Class::Backlog)[0].frame, [2, 0]);
    }
}
