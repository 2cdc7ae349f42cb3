//! The sessions with one peer, and the handshake for the next.

pub mod handshakes;
pub mod noise;
mod secrets;

use noise::{Cookie, Greeting, Index, NUMBER_LIMIT, Opening, Session};

use super::{frames::packet::Packet, tuning};
use crate::{
    ids::PersonId,
    time::{Instant, earliest},
};

/// The names that one peer's sessions and opening go by here.
pub type Indexes = [Option<Index>; tuning::SESSIONS_KEPT + 1];

struct Dial {
    opening: Opening,
    until: Instant,
    sends: u8,
}

pub struct Sessions {
    /// Newest first, each with its start. Two nodes may dial each other at once, so all receive.
    open: Vec<(Session, Instant)>,
    dial: Option<Dial>,
    boot: Option<[u8; 4]>,
    /// What to knock with while there is no session.
    pub scout: Index,
    next_number: u32,
    pub renew_at: Instant,
    /// Whether openings are to be sent.
    pub is_wanted: bool,
}

impl Sessions {
    /// `first_number` should be random, so that acks meant for a forgotten link match nothing.
    pub fn new(first_number: u16, scout: Index) -> Sessions {
        Sessions {
            open: Vec::new(),
            dial: None,
            boot: None,
            scout,
            next_number: first_number.into(),
            renew_at: Instant::default(),
            is_wanted: false,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    fn has_used_up_its_numbers(&self) -> bool {
        self.next_number >= NUMBER_LIMIT
    }

    pub fn indexes(&self) -> Indexes {
        let dial = self.dial.iter().map(|dial| dial.opening.index);
        let mut indexes = self.open.iter().map(|(session, _)| session.index).chain(dial);
        std::array::from_fn(|_| indexes.next())
    }

    /// What the peer calls our session, and so what it names if it has none.
    pub fn remote_index(&self) -> Index {
        self.open.first().map_or(self.scout, |(session, _)| session.remote)
    }

    /// Erases them all. Numbers begin again, under new keys.
    pub fn close(&mut self) {
        *self = Sessions { boot: self.boot, ..Sessions::new(self.next_number as u16, self.scout) };
    }

    pub fn get_mut(&mut self, index: Index) -> Option<&mut Session> {
        self.open.iter_mut().map(|(session, _)| session).find(|session| session.index == index)
    }

    /// Seals a packet in the newest session, under a new number.
    pub fn seal(&mut self, packet: &Packet) -> Option<(u32, Vec<u8>)> {
        let (session, _) = self.open.first().filter(|_| !self.has_used_up_its_numbers())?;
        let number = self.next_number;
        self.next_number += 1;
        Some((number, session.seal(number, &packet.encode())))
    }

    pub fn is_dialling(&self) -> bool {
        self.dial.is_some()
    }

    pub fn begin_dial(&mut self, now: Instant, opening: Opening) {
        self.dial = Some(Dial { opening, until: now + tuning::OPENING_LIFE, sends: 0 });
    }

    /// The next copy of the opening, and its number.
    pub fn send_opening(&mut self, to: PersonId) -> Option<(u8, Vec<u8>)> {
        let dial = self.dial.as_mut()?;
        dial.sends = dial.sends.wrapping_add(1);
        Some((dial.sends, dial.opening.copy(to, dial.sends)))
    }

    /// Has the later copies of the opening show this.
    pub fn take_cookie(&mut self, index: Index, cookie: Cookie) -> Option<()> {
        self.dial.as_mut().filter(|dial| dial.opening.index == index)?.opening.cookie =
            Some(cookie);
        Some(())
    }

    /// Reads the answer to the opening.
    pub fn finish_dial(
        &mut self,
        (index, remote): (Index, Index),
        noise: &[u8],
    ) -> Option<(Greeting, Session)> {
        let dial = self.dial.as_mut().filter(|dial| dial.opening.index == index)?;
        let greeting = dial.opening.read_answer(noise)?;
        Some((greeting, self.dial.take()?.opening.into_session(remote)?))
    }

    /// Puts a session to use, and says whether the peer has restarted since the last.
    pub fn add(&mut self, now: Instant, session: Session, boot: [u8; 4]) -> bool {
        let has_restarted = self.boot.replace(boot).is_some_and(|last| last != boot);
        self.open.truncate(if has_restarted { 0 } else { tuning::SESSIONS_KEPT - 1 });
        // Each end has an index of its own, so the two seldom renew at once.
        self.renew_at = now + tuning::SESSION_LIFE.mul_f32(1.0 - session.index.fraction() / 4.0);
        self.open.insert(0, (session, now));
        self.is_wanted = false;
        has_restarted
    }

    pub fn expires_at(&self) -> Option<Instant> {
        earliest([self.dial.as_ref().map(|dial| dial.until), self.retires_at()])
    }

    /// Erases the secrets of an old opening, and of sessions that have been replaced.
    pub fn expire(&mut self, now: Instant) {
        self.dial.take_if(|dial| dial.until <= now);
        while self.retires_at().is_some_and(|at| at <= now) {
            self.open.pop();
        }
    }

    /// Of two sessions that began together, the peer may be using either.
    fn retires_at(&self) -> Option<Instant> {
        let ((_, newest), (_, oldest)) = (self.open.first()?, self.open.last()?);
        (*newest - *oldest > tuning::SESSION_OVERLAP).then(|| *newest + tuning::SESSION_OVERLAP)
    }
}
