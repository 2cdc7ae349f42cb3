//! One device's meter: what each datagram that it sends holds, and which that it receives bring news.

use std::{collections::VecDeque, mem, ops::Range, sync::Arc};

use rustc_hash::{FxHashMap, FxHashSet};
use tidewater_core::{
    Cargo, Node, PersonId, codec,
    net::{Mark, Sealing},
};

use crate::link::{Delivery, Manifest, News, NewsId, Part, Turn, Waybill};

/// A datagram that is sealed or taken in leaves within the same turn, in which no more than a socketful is read.
const MOST_WAITING: usize = 1024;

/// A frame's bytes and its peer, with what was found in it.
type OpenedFrame = (Arc<[u8]>, PersonId, Cargo, Option<Arc<News>>);

#[derive(Default)]
pub(super) struct Meter {
    /// Whether to find the size of each frame's group, which is slow.
    counts_people: bool,
    /// What has been sealed, and has yet to leave.
    sealed: VecDeque<(Mark, Sealing)>,
    /// What has come wrapped, and may be passed on.
    in_transit: VecDeque<Arc<Manifest>>,
    /// The frame that was last looked into. A long one goes in many datagrams.
    last_frame: Option<OpenedFrame>,
    /// All that the device has sent or been sent, since it got its disk.
    known: FxHashSet<NewsId>,
    arriving: FxHashMap<u64, Arriving>,
    /// Since the mesh last collected them.
    pub delivered: Vec<Delivery>,
}

/// A frame with news, of which some pieces have come.
#[derive(Default)]
struct Arriving {
    ranges: Vec<Range<usize>>,
    turns: Vec<(Cargo, Turn)>,
}

impl Meter {
    pub fn new(counts_people: bool) -> Meter {
        Meter { counts_people, ..Meter::default() }
    }

    pub fn on_new_disk(&mut self) {
        self.known.clear();
    }

    /// The waybill for the datagram that `node` has just given out.
    pub fn on_sent(&mut self, node: &mut Node, datagram: &[u8]) -> Waybill {
        self.sealed.extend(node.take_sealings());
        self.sealed.drain(..self.sealed.len().saturating_sub(MOST_WAITING));
        let outer = Mark::of(datagram);
        let (mark, sealing) = match self.take_sealing(outer) {
            Some(Sealing::Wrapped(inner)) => (inner, self.take_sealing(inner)),
            sealing => (outer, sealing),
        };
        let (kind, is_wrapped) = (node.last_kind(), mark != outer);
        let passed_on = || self.in_transit.iter().rfind(|it| it.mark == mark).cloned();
        let manifest = if let Some(Sealing::Frames(to, pieces)) = sealing {
            let part = |(bytes, range)| {
                let (cargo, news) = self.look_into(node, to, bytes);
                Part { cargo: Cargo { is_repeat: kind == "repeat", ..cargo }, range, news }
            };
            Arc::new(Manifest { mark, to: Some(to), parts: pieces.into_iter().map(part).collect() })
        } else if let Some(manifest) = is_wrapped.then(passed_on).flatten() {
            manifest
        } else {
            let part = Part { cargo: Cargo { kind, ..Cargo::default() }, range: 0..0, news: None };
            Arc::new(Manifest { mark, to: None, parts: vec![part] })
        };
        Waybill { manifest, is_wrapped, turns: Vec::new() }
    }

    /// A datagram has reached the socket of `me`. News counts once its frame is whole, and only on its last hop.
    pub fn on_arrived(&mut self, me: PersonId, Waybill { manifest, is_wrapped, turns }: Waybill) {
        for (part, share) in manifest.shares().filter(|_| manifest.to == Some(me)) {
            let Some(news) = &part.news else { continue };
            let arriving = self.arriving.entry(news.frame).or_default();
            if !arriving.has(&part.range) {
                arriving.ranges.push(part.range.clone());
                arriving.turns.extend(turns.iter().map(|it| (part.cargo, it.part(share))));
            }
            if arriving.has(&(0..news.frame_bytes)) {
                let (turns, new_share) =
                    (mem::take(&mut arriving.turns), news.share(|it| self.known.insert(it)));
                self.delivered.push(Delivery { news: news.clone(), new_share, turns });
                self.arriving.remove(&news.frame);
            }
        }
        if is_wrapped {
            self.in_transit.push_back(manifest);
            self.in_transit.drain(..self.in_transit.len().saturating_sub(MOST_WAITING));
        }
    }

    fn take_sealing(&mut self, mark: Mark) -> Option<Sealing> {
        let at = self.sealed.iter().rposition(|it| it.0 == mark)?;
        self.sealed.remove(at).map(|it| it.1)
    }

    fn look_into(
        &mut self,
        node: &Node,
        to: PersonId,
        bytes: Arc<[u8]>,
    ) -> (Cargo, Option<Arc<News>>) {
        if let Some((last, last_to, cargo, news)) = &self.last_frame
            && Arc::ptr_eq(last, &bytes)
            && *last_to == to
        {
            return (*cargo, news.clone());
        }
        let Some(frame) = codec::decode(&bytes) else { return Default::default() };
        let (mut cargo, group) = Cargo::of(&frame);
        cargo.people = group.filter(|_| self.counts_people).map_or(0, |it| node.people_in(it));
        let news = News::of(&frame, &bytes, (node.id(), to)).map(Arc::new);
        self.known.extend(news.iter().flat_map(|it| &it.items).map(|it| it.0));
        self.last_frame = Some((bytes, to, cargo, news.clone()));
        (cargo, news)
    }
}

impl Arriving {
    fn has(&self, range: &Range<usize>) -> bool {
        let mut at = range.start;
        while let Some(next) = self.ranges.iter().find(|it| it.contains(&at)) {
            at = next.end;
        }
        at >= range.end
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::ChannelId;

    const ME: PersonId = PersonId([1; 32]);

    /// A datagram that took 100 µs, with a stretch of a frame of 20 bytes which has these items.
    fn piece(frame: u64, items: &[NewsId], range: Range<usize>) -> Waybill {
        let items = items.iter().map(|&it| (it, 1)).collect();
        let news = Some(Arc::new(News { frame, frame_bytes: 20, items }));
        let parts = vec![Part { cargo: Cargo::default(), range, news }];
        let manifest = Arc::new(Manifest { mark: Mark::of(&[]), to: Some(ME), parts });
        let turns = vec![Turn { channel: ChannelId::Air(0), step: 0, time: 100 }];
        Waybill { manifest, is_wrapped: false, turns }
    }

    #[test]
    fn news_counts_once_and_only_when_its_frame_is_whole() {
        let mut meter = Meter::default();
        let mut delivered_by = |waybill| {
            meter.on_arrived(ME, waybill);
            let time = |it: Delivery| {
                it.turns.iter().map(|turn| turn.1.part(it.new_share).time).sum::<u64>()
            };
            meter.delivered.drain(..).map(time).sum::<u64>()
        };
        assert_eq!(delivered_by(piece(1, &[7], 0..10)), 0);
        assert_eq!(delivered_by(piece(1, &[7], 0..10)), 0);
        assert_eq!(delivered_by(piece(1, &[7], 10..20)), 200, "the repeat does not count");
        assert_eq!(delivered_by(piece(2, &[7], 0..20)), 0);
        assert_eq!(delivered_by(piece(3, &[7, 8], 0..20)), 50);
    }
}
