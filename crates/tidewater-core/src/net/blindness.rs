//! Whether a node can tell silence from a queue.
//!
//! A queue on this node's own air silences everyone, and no ack tells of it until one has come through. If all
//! who are behind it meanwhile probed and sounded the silent, it would grow to its limit and stay there. But a node
//! that is really cut off hears nothing. So one that tries many in vain also sounds those whom it last heard, as
//! *controls*. While they have no echo it is *blind*, and sounds the more, the longer it has heard nothing at all.

use std::{collections::VecDeque, net::SocketAddr, time::Duration};

use super::{bucket::Bucket, tuning, ways::Ways};
use crate::{ids::PersonId, time::Instant};

pub struct Blindness {
    /// The last two addresses from which anything has come, and when.
    sources: [Option<(SocketAddr, Instant)>; 2],
    /// The last few peers at home who have been heard, the next control first.
    neighbours: VecDeque<(PersonId, Instant)>,
    controls: Option<Controls>,
    unchecked: Bucket,
}

/// Those that nothing has answered.
struct Controls {
    first_at: Instant,
    last_at: Instant,
    count: u8,
    /// The other soundings since anything was heard.
    soundings: u32,
}

/// What follows from one more try.
#[derive(Default)]
pub struct Sight {
    pub is_blind: bool,
    /// Whom to sound now.
    pub control: Option<PersonId>,
}

impl Blindness {
    pub fn new() -> Blindness {
        let (sources, neighbours, controls) = Default::default();
        Blindness { sources, neighbours, controls, unchecked: Bucket::new(tuning::UNCHECKED_TRIES) }
    }

    pub fn on_datagram(&mut self, now: Instant, from: SocketAddr) {
        if self.sources[0].is_some_and(|(last, _)| last != from) {
            self.sources[1] = self.sources[0];
        }
        self.sources[0] = Some((from, now));
        self.controls.iter_mut().for_each(|it| it.soundings = 0);
    }

    /// The latest time since which datagrams have come from several addresses.
    pub fn company_at(&self) -> Option<Instant> {
        self.sources[1].map(|(_, at)| at)
    }

    pub fn on_neighbour(&mut self, now: Instant, person: PersonId) {
        // Those who have not been heard since the silence began may be beyond it.
        let since = self.controls.as_ref().map(|it| it.first_at);
        self.neighbours.retain(|&(it, at)| {
            it != person && Some(at) >= since && now - at < tuning::PATH_LOYALTY
        });
        self.neighbours.truncate(tuning::FEW_NEIGHBOURS - 1);
        self.neighbours.push_front((person, now));
    }

    pub fn on_sounding(&mut self) {
        self.controls.iter_mut().for_each(|it| it.soundings += 1);
    }

    /// A sounding is due, or a try has been missed.
    pub fn on_try(&mut self, now: Instant, ways: &Ways, trip: Duration) -> Sight {
        self.controls
            .take_if(|it| ways.proven_at >= it.first_at || now - it.last_at > tuning::MEMORY);
        let is_needless = now - ways.proven_at < tuning::FRESH_PROOF + trip
            || ways.luck.crowd <= tuning::FEW_PEERS;
        if self.controls.is_none() && (is_needless || self.unchecked.take(now, 1)) {
            return Sight::default();
        }
        let heard_at = self.sources[0].map(|(_, at)| at).unwrap_or_default();
        let controls = self.controls.get_or_insert(Controls {
            first_at: now,
            last_at: now,
            count: 0,
            soundings: 0,
        });
        let (waited, quiet) = (now - controls.first_at, now - controls.first_at.max(heard_at));
        let doublings =
            tuning::DOUBLINGS_IN_A_QUEUE * quiet.div_duration_f32(ways.shared_queue(now));
        let is_blind = controls.soundings as f32 >= doublings.exp2();
        let mut sight = Sight { is_blind, control: None };

        if controls.count == 0 || now - controls.last_at >= trip.max(waited / 2) {
            (controls.last_at, controls.count) = (now, controls.count.saturating_add(1));
            let next = self.neighbours.pop_front();
            self.neighbours.extend(next);
            sight.control = next.map(|it| it.0);
        }
        sight
    }
}
