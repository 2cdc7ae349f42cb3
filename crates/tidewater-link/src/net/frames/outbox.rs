//! The frames for one peer, from when they are queued until they are acknowledged or given up.

use std::{ops::Range, time::Duration};

use super::packet::Part;
use crate::{
    net::{CLASSES, Class, Outgoing, tuning},
    time::Instant,
};

const WHOLE_HEADER_BYTES: usize = 6;
const CHUNK_HEADER_BYTES: usize = 12;
/// A smaller chunk is not worth its header.
pub const LEAST_CHUNK_BYTES: usize = 100;

/// Some or all of a frame.
#[derive(Clone, PartialEq)]
pub struct Piece {
    frame: u16,
    pub range: Range<usize>,
    /// How often it has been lost.
    pub losses: u8,
}

/// What waits in one class: the age of its first, and its bytes.
pub type Waiting = Option<(u64, usize)>;

struct Frame<T> {
    outgoing: Outgoing<T>,
    /// Its age among all of the node's frames.
    ticket: u64,
    number: u16,
    queued_at: Instant,
    progress_at: Instant,
    is_late: bool,
    /// Whether nothing of it has arrived since a piece was lost nearly too often.
    is_stuck: bool,
    /// What is to be sent, last first, and what has not been acknowledged.
    unsent: Vec<Piece>,
    unacked: Vec<Range<usize>>,
}

impl<T> Frame<T> {
    fn len(&self) -> usize {
        self.outgoing.bytes.len()
    }

    fn lacks(&self, range: &Range<usize>) -> bool {
        let overlaps = |gap: &Range<usize>| gap.start < range.end && range.start < gap.end;
        range.is_empty() || self.unacked.iter().any(overlaps)
    }

    fn expires_at(&self) -> Option<Instant> {
        (!self.outgoing.is_vital).then(|| self.progress_at + tuning::FRAME_LIFE)
    }

    fn is_untouched(&self) -> bool {
        matches!(&self.unsent[..], [all] if all.losses == 0 && all.range.start == 0)
    }

    fn begin(&mut self) {
        self.unsent = vec![Piece { frame: self.number, range: 0..self.len(), losses: 0 }];
        self.unacked = std::iter::once(0..self.len()).collect();
    }
}

pub struct Outbox<T> {
    /// By class, and then by age.
    frames: Vec<Frame<T>>,
    next_number: u16,
    /// The tokens of frames that have been given up, and of vital ones that are late.
    pub undelivered: Vec<T>,
    pub late: Vec<T>,
}

impl<T: Clone> Outbox<T> {
    pub fn new(first_number: u16) -> Outbox<T> {
        let (frames, undelivered, late) = Default::default();
        Outbox { frames, next_number: first_number, undelivered, late }
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// Most pressing first.
    pub fn iter(&self) -> impl Iterator<Item = &Outgoing<T>> {
        self.frames.iter().map(|frame| &frame.outgoing)
    }

    /// The class and the age of the most pressing frame, whatever has become of it.
    pub fn first(&self) -> Option<(Class, u64)> {
        self.frames.first().map(|frame| (frame.outgoing.class, frame.ticket))
    }

    /// When the first frame of this class was queued that has something to send.
    pub fn waits_since(&self, class: Class) -> Option<Instant> {
        let waits = |it: &&Frame<T>| it.outgoing.class == class && !it.unsent.is_empty();
        self.frames.iter().find(waits).map(|it| it.queued_at)
    }

    pub fn waiting(&self) -> [Waiting; CLASSES.len()] {
        let mut all = [None; CLASSES.len()];
        for frame in &self.frames {
            for piece in frame.unsent.iter().rev() {
                // Tickets count bytes, so a very long frame lets later ones pass.
                let ticket = frame.ticket + 2 * piece.range.start.saturating_sub(4096) as u64;
                all[frame.outgoing.class as usize].get_or_insert((ticket, 0)).1 +=
                    piece.range.len();
            }
        }
        all
    }

    pub fn push(&mut self, now: Instant, mut ticket: u64, outgoing: Outgoing<T>) {
        let is_same = |it: &Frame<T>| it.outgoing.subject == outgoing.subject;
        if let Some(at) = outgoing.subject.and_then(|_| self.frames.iter().position(is_same)) {
            match &self.frames[at] {
                // It keeps the old one's place in line, or what is said often would never go.
                old if old.is_untouched() => ticket = old.ticket,
                // If each long answer cut short the last, none would ever end.
                old if old.len() > crate::MAX_DATAGRAM_BYTES => return,
                _ => {}
            }
            self.frames.remove(at);
        }
        // What is less pressing can't crowd it out.
        let rank = (outgoing.class, ticket);
        let at = self.frames.partition_point(|it| (it.outgoing.class, it.ticket) <= rank);
        let ahead: usize = self.frames[..at].iter().map(Frame::len).sum();
        if at >= tuning::MOST_FRAMES || ahead.max(outgoing.bytes.len()) > tuning::MOST_FRAME_BYTES {
            return self.undelivered.extend(outgoing.token);
        }
        self.next_number = self.next_number.wrapping_add(1);
        let (number, (is_late, unsent, unacked)) = (self.next_number, Default::default());
        let frame = Frame {
            outgoing,
            ticket,
            number,
            queued_at: now,
            progress_at: now,
            is_late,
            is_stuck: false,
            unsent,
            unacked,
        };
        self.frames.insert(at, frame);
        self.frames[at].begin();
    }

    /// The most pressing piece that is to be sent.
    pub fn next(&self) -> Option<&Piece> {
        self.frames.iter().find_map(|it| it.unsent.last())
    }

    /// How often the next piece of this class has been lost.
    pub fn losses(&self, class: Class) -> u8 {
        let mut frames = self.frames.iter().filter(|it| it.outgoing.class == class);
        frames.find_map(|it| it.unsent.last()).map_or(0, |piece| piece.losses)
    }

    /// Takes what fits in a datagram that holds `capacity`: of this class, and then of any other but
    /// backlog. A frame that would fit in the next datagram is not cut, since either half may be lost.
    pub fn take(&mut self, class: Class, capacity: usize) -> Vec<Piece> {
        let (mut taken, mut room) = (Vec::new(), capacity);
        let (own, others): (Vec<_>, Vec<_>) =
            self.frames.iter_mut().partition(|it| it.outgoing.class == class);
        let riders = others.into_iter().filter(|it| it.outgoing.class < Class::Backlog);
        for frame in own.into_iter().chain(riders) {
            while let Some(mut piece) = frame.unsent.pop() {
                let is_whole = piece.range.len() == frame.len();
                let header = if is_whole { WHOLE_HEADER_BYTES } else { CHUNK_HEADER_BYTES };
                let size = piece.range.len() + header;
                if size <= room {
                    room -= size;
                    taken.push(piece);
                    continue;
                }
                if size > capacity && room >= LEAST_CHUNK_BYTES && frame.outgoing.class == class {
                    let cut = piece.range.start + room - CHUNK_HEADER_BYTES;
                    taken.push(Piece { range: piece.range.start..cut, ..piece });
                    piece.range.start = cut;
                }
                frame.unsent.push(piece);
                return taken;
            }
        }
        taken
    }

    /// The frame that it is of, unless all of it has been acknowledged or given up.
    pub fn lacking(&self, piece: &Piece) -> Option<&Outgoing<T>> {
        self.position(piece).map(|at| &self.frames[at].outgoing)
    }

    pub fn part(&self, piece: &Piece) -> Option<Part<'_>> {
        let (frame, bytes) = (piece.frame.to_le_bytes(), &self.lacking(piece)?.bytes);
        if piece.range.len() == bytes.len() {
            return Some(Part::Whole(frame, bytes));
        }
        let (total, offset) = (bytes.len() as u32, piece.range.start as u32);
        Some(Part::Chunk { frame, total, offset, bytes: bytes.get(piece.range.clone())? })
    }

    /// Returns how long a short and pressing frame has taken, if this is the whole of one.
    pub fn on_acked(&mut self, now: Instant, piece: &Piece) -> Option<Duration> {
        let at = self.position(piece)?;
        let (frame, acked) = (&mut self.frames[at], &piece.range);
        let around = |gap: &Range<usize>| {
            [gap.start..gap.end.min(acked.start), gap.start.max(acked.end)..gap.end]
        };
        frame.unacked =
            frame.unacked.iter().flat_map(around).filter(|gap| !gap.is_empty()).collect();
        let taken = now - std::mem::replace(&mut frame.progress_at, now);
        frame.is_stuck = false;
        let unsent = std::mem::take(&mut frame.unsent);
        frame.unsent = unsent.into_iter().filter(|piece| frame.lacks(&piece.range)).collect();
        frame.unacked.is_empty().then_some(())?;
        let frame = self.frames.remove(at);
        tracing::trace!(
            "delivered {:?} {} {}",
            frame.outgoing.class,
            (now - frame.queued_at).as_millis(),
            frame.len()
        );
        self.release();
        (acked.len() == frame.len() && frame.outgoing.class <= Class::Rumour).then_some(taken)
    }

    /// Queues a piece again, unless it has been lost too often.
    pub fn on_lost(&mut self, piece: &Piece) {
        let Some(at) = self.position(piece) else { return };
        let Frame { unsent, is_stuck, .. } = &mut self.frames[at];
        if piece.losses >= tuning::MOST_LOSSES - 2 && std::mem::replace(is_stuck, true) {
            self.give_up(|frame| frame.number == piece.frame);
        } else if unsent.iter().all(|it| it.range != piece.range) {
            unsent.push(Piece { losses: piece.losses.saturating_add(1), ..piece.clone() });
        }
    }

    /// Has each vital frame reported late, once.
    pub fn report_late(&mut self) {
        for frame in self.frames.iter_mut().filter(|it| it.outgoing.is_vital && !it.is_late) {
            frame.is_late = true;
            self.late.extend(frame.outgoing.token.clone());
        }
    }

    /// The peer has restarted, and has lost the chunks that it acknowledged. It has also forgotten
    /// what it asked for, so bulk is given up.
    pub fn on_restart(&mut self) {
        self.give_up(|it| {
            !matches!(it.outgoing.class, Class::Urgent | Class::Live) && it.len() > 4096
        });
        self.frames.iter_mut().for_each(Frame::begin);
    }

    pub fn expires_at(&self) -> Option<Instant> {
        self.frames.iter().filter_map(Frame::expires_at).min()
    }

    pub fn expire(&mut self, now: Instant) {
        self.give_up(|it| it.expires_at().is_some_and(|at| at <= now));
    }

    /// Drops the frames that are stale, given their tokens and how long they have made no progress.
    pub fn withdraw(&mut self, now: Instant, is_stale: impl Fn(&T, Duration) -> bool) {
        self.frames.retain(|it| {
            !it.outgoing.token.as_ref().is_some_and(|token| is_stale(token, now - it.progress_at))
        });
        self.release();
    }

    pub fn clear(&mut self) {
        self.give_up(|_| true);
    }

    fn position(&self, piece: &Piece) -> Option<usize> {
        self.frames.iter().position(|it| it.number == piece.frame && it.lacks(&piece.range))
    }

    fn give_up(&mut self, is_meant: impl Fn(&Frame<T>) -> bool) {
        let frames = self.frames.extract_if(.., |frame| is_meant(frame));
        let frames = frames.inspect(|it| tracing::trace!("undelivered {:?}", it.outgoing.class));
        self.undelivered.extend(frames.filter_map(|frame| frame.outgoing.token));
        self.release();
    }

    /// Most peers are idle, so an empty queue keeps no room.
    fn release(&mut self) {
        if self.frames.is_empty() {
            self.frames = Vec::new();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn about(subject: u64) -> Outgoing<()> {
        Outgoing {
            class: Class::Keys,
            bytes: [0; 10].into(),
            subject: Some(subject),
            is_vital: false,
            is_digest: true,
            token: None,
        }
    }

    #[test]
    fn a_frame_that_is_said_again_keeps_its_place_in_line_until_it_has_been_sent() {
        let mut outbox = Outbox::new(0);
        for (ticket, subject) in [(100, 1), (200, 2), (300, 1)] {
            outbox.push(Instant(0), ticket, about(subject));
        }
        assert_eq!(outbox.first(), Some((Class::Keys, 100)));
        assert_eq!(outbox.take(Class::Keys, 1000).len(), 2);
        outbox.push(Instant(0), 400, about(1));
        assert_eq!(outbox.waiting()[Class::Keys as usize], Some((400, 10)));
    }
}
