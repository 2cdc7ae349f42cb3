//! What went into each sealed datagram, so that the simulator can say what fills a channel. Nothing that a
//! node does depends on it, and only the simulator has it kept.

use std::{ops::Range, sync::Arc};

use super::{Net, peer::Kind, session::noise::OVERHEAD_BYTES};
use crate::ids::PersonId;

/// The last bytes of a sealed datagram, which tell it from all others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark([u8; 8]);

impl Mark {
    /// That of a datagram.
    pub fn of(datagram: &[u8]) -> Mark {
        Mark(datagram.last_chunk().copied().unwrap_or_default())
    }
}

/// What one datagram holds.
pub enum Sealing {
    /// These stretches of frames, for this person.
    Frames(PersonId, Vec<(Arc<[u8]>, Range<usize>)>),
    /// Another datagram, for a relay to pass on.
    Wrapped(Mark),
}

impl<T: Clone> Net<T> {
    /// What has been sealed since the last call, apart from datagrams with no frame. None is kept before the first.
    pub fn take_sealings(&mut self) -> Vec<(Mark, Sealing)> {
        self.table.shared.sealings.replace(Vec::new()).unwrap_or_default()
    }

    /// What the last datagram was for.
    pub fn last_kind(&self) -> &'static str {
        match self.last {
            (Kind::First | Kind::Digest, _) => "frame",
            (Kind::Retry, _) => "repeat",
            (Kind::Ack, _) => "ack",
            (Kind::Probe, ..OVERHEAD_BYTES) => "knock or echo",
            (Kind::Probe, _) => "probe",
            (Kind::Handshake, _) => "handshake",
            (Kind::Forwarded, _) => "forwarded",
        }
    }
}
