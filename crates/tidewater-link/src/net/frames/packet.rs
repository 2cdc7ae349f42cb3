//! What is inside a sealed datagram: an ack, and parts of frames.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    codec,
    net::{
        route::Forward,
        ways::{Hints, LONGEST_SLACK},
    },
};

/// The most that a packet's ack and hints take.
pub const HEAD_BYTES: usize = 20;

/// The plaintext of a datagram.
#[derive(Default)]
pub struct Packet<'a> {
    pub ack: Option<Ack>,
    pub parts: Vec<Part<'a>>,
    pub hints: Hints,
    /// Its sender's slack, unless that is none.
    pub slack: Option<Slack>,
    /// For how many milliseconds its ack has waited, if the packet that it answers allowed a wait.
    pub waited_ms: Option<u16>,
    /// Someone else's datagram, or one for someone else. It is not acknowledged.
    pub forward: Option<Forward<'a>>,
}

impl<'a> Packet<'a> {
    /// Its entries, with no count before them. Most packets hold one small frame or only an ack,
    /// so each byte here is a quarter of a percent of all airtime.
    pub fn encode(&self) -> Vec<u8> {
        let mut entries: Vec<_> = self.ack.map(Entry::Ack).into_iter().collect();
        entries.extend((self.hints != Hints::default()).then_some(Entry::Hints(self.hints)));
        entries.extend(self.slack.map(Entry::Slack));
        entries.extend(self.waited_ms.map(Entry::Waited));
        entries.extend(self.forward.clone().map(Entry::Forward));
        entries.extend(self.parts.iter().copied().map(Entry::Part));
        let mut rest: &[u8] = &[];
        if let Some(last) = entries.last_mut()
            && let Entry::Part(Part::Whole(frame, bytes)) = *last
        {
            (*last, rest) = (Entry::Rest(frame), bytes);
        }
        entries.iter().flat_map(codec::encode).chain(rest.iter().copied()).collect()
    }

    pub fn decode(mut bytes: &'a [u8]) -> Option<Packet<'a>> {
        let mut packet = Packet::default();
        while !bytes.is_empty() {
            let entry;
            (entry, bytes) = postcard::take_from_bytes(bytes).ok()?;
            match entry {
                Entry::Ack(ack) => packet.ack = Some(ack),
                Entry::Part(part) => packet.parts.push(part),
                Entry::Forward(forward) => packet.forward = Some(forward),
                Entry::Hints(hints) => packet.hints = hints,
                Entry::Slack(slack) => packet.slack = Some(slack),
                Entry::Waited(time) => packet.waited_ms = Some(time),
                Entry::Rest(frame) => {
                    packet.parts.push(Part::Whole(frame, std::mem::take(&mut bytes)))
                }
            }
        }
        Some(packet)
    }
}

#[derive(Serialize, Deserialize)]
enum Entry<'a> {
    Ack(Ack),
    Part(#[serde(borrow)] Part<'a>),
    /// All that follows is this frame.
    Rest(FrameNumber),
    Forward(#[serde(borrow)] Forward<'a>),
    Hints(Hints),
    Slack(Slack),
    Waited(u16),
}

/// A way's slack, and how long the ack of this packet may wait. Both count in [`Slack::UNIT`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Slack {
    length: u8,
    ack_delay: u8,
}

impl Slack {
    const UNIT: Duration = Duration::from_millis(20);

    /// None if there is nothing to tell.
    pub fn new(length: Duration, ack_delay: Duration) -> Option<Slack> {
        let [length, ack_delay] =
            [length, ack_delay].map(|it| it.div_duration_f32(Slack::UNIT) as u8);
        (length > 0).then_some(Slack { length, ack_delay })
    }

    pub fn length(self) -> Duration {
        (Slack::UNIT * self.length.into()).min(LONGEST_SLACK)
    }

    pub fn ack_delay(self) -> Duration {
        (Slack::UNIT * self.ack_delay.into()).min(LONGEST_SLACK)
    }
}

/// The low bytes of the highest number received, and a bit for each number before it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Ack {
    pub highest: [u8; 2],
    pub earlier: u64,
    /// How long ago the highest came, so that a busy processor is not taken for a queue.
    pub held_ms: u8,
}

impl Ack {
    /// How far `number` lies before the highest, if this ack covers it.
    pub fn covers(self, number: u32) -> Option<u16> {
        let age = u16::from_le_bytes(self.highest).wrapping_sub(number as u16);
        (age == 0 || age <= 64 && self.earlier >> (age - 1) & 1 == 1).then_some(age)
    }
}

/// Tells a frame from the others on its link. Little-endian, and it wraps.
pub type FrameNumber = [u8; 2];

/// A packet with any part is acknowledged.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Part<'a> {
    Ping,
    Whole(FrameNumber, #[serde(with = "serde_bytes")] &'a [u8]),
    Chunk {
        frame: FrameNumber,
        total: u32,
        offset: u32,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_frame_costs_three_bytes_and_others_before_it_come_back_apart() {
        let lone = Packet { parts: vec![Part::Whole([1, 0], &[7; 300])], ..Packet::default() };
        assert_eq!(lone.encode().len(), 303);
        let parts = vec![Part::Whole([1, 0], b"one"), Part::Ping, Part::Whole([2, 0], b"two")];
        let ack = Some(Ack { highest: [9, 0], earlier: 5, held_ms: 0 });
        let bytes = Packet { ack, parts, ..Packet::default() }.encode();
        let Packet { ack, parts, .. } = Packet::decode(&bytes).unwrap();
        assert_eq!(ack.unwrap().covers(6), Some(3));
        assert!(matches!(
            parts[..],
            [Part::Whole([1, 0], b"one"), Part::Ping, Part::Whole([2, 0], b"two")]
        ));
    }
}
