//! Sessions: a Noise IK handshake between two identities, and the datagrams that follow it.
//!
//! ```text
//! opening   01 version from:3 noise(e, s, greeting) mac:16
//! answer    02 to:3 from:3    noise(e, greeting)
//! unknown   03 to:3           "I have no such session": a hint that anyone can forge
//! knock     04 to:3           "Have you this session?": anyone can forge that too
//! sealed    to:3 number:3     ciphertext            (the first byte of an index is 16 or more)
//! ```

use std::net::SocketAddr;

use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use snow::{HandshakeState, StatelessTransportState};

use super::secrets::Handshake;
use crate::{
    WIRE_VERSION, codec,
    identity::{Identity, link_key},
    ids::PersonId,
    work,
};

/// What sealing adds to a plaintext.
pub const OVERHEAD_BYTES: usize = 6 + TAG_BYTES;
/// Datagram numbers have three bytes.
pub const NUMBER_LIMIT: u32 = 1 << 24;
const TAG_BYTES: usize = 16;
const HANDSHAKE_BYTES: usize = 200;

/// A node's name for one of its sessions. It is random and says nothing about the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Index([u8; 3]);

impl Index {
    pub fn random(rng: &mut dyn CryptoRng) -> Index {
        Index([rng.random_range(16..=255), rng.random(), rng.random()])
    }

    /// A number from 0 to 1 that is as random as the index.
    pub fn fraction(self) -> f32 {
        f32::from(self.0[2]) / 255.0
    }

    /// One that no session has. Whoever is knocked at with it says so, which shows that it is there.
    pub fn unused(rng: &mut dyn CryptoRng) -> Index {
        Index([rng.random_range(0..16), rng.random(), rng.random()])
    }
}

/// What each side says of itself in the handshake.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Greeting {
    pub person: PersonId,
    /// Differs at every start, so that peers notice a restart.
    pub boot: [u8; 4],
    /// In an answer: where the opening came from, as in STUN. It tells a node that it is behind NAT.
    pub seen_at: Option<SocketAddr>,
}

/// A datagram, taken apart but not yet authenticated.
pub enum Datagram<'a> {
    Opening { version: u8, from: Index, noise: &'a [u8] },
    Answer { to: Index, from: Index, noise: &'a [u8] },
    Unknown { to: Index },
    Knock { to: Index },
    Sealed { to: Index, number: u32, ciphertext: &'a [u8] },
}

impl<'a> Datagram<'a> {
    /// An opening from someone who does not know `me` is turned away here, for the price of a hash.
    pub fn parse(bytes: &'a [u8], me: PersonId) -> Option<Datagram<'a>> {
        match *bytes {
            [1, version, a, b, c, ..] if bytes.len() <= HANDSHAKE_BYTES => {
                let (covered, mac) = bytes.split_last_chunk()?;
                let noise = covered.get(5..).filter(|_| *mac == opening_mac(me, covered))?;
                Some(Datagram::Opening { version, from: Index([a, b, c]), noise })
            }
            [2, a, b, c, d, e, f, ref noise @ ..] => {
                Some(Datagram::Answer { to: Index([a, b, c]), from: Index([d, e, f]), noise })
            }
            [3, a, b, c] => Some(Datagram::Unknown { to: Index([a, b, c]) }),
            [4, a, b, c] => Some(Datagram::Knock { to: Index([a, b, c]) }),
            [a @ 16..=255, b, c, x, y, z, ref ciphertext @ ..] if ciphertext.len() >= TAG_BYTES => {
                let number = u32::from_be_bytes([0, x, y, z]);
                Some(Datagram::Sealed { to: Index([a, b, c]), number, ciphertext })
            }
            _ => None,
        }
    }
}

/// The datagram that says "I have no such session".
pub fn unknown(index: Index) -> Vec<u8> {
    [&[3], &index.0[..]].concat()
}

/// The datagram that asks for that, if it is so.
pub fn knock(index: Index) -> Vec<u8> {
    [&[4], &index.0[..]].concat()
}

fn opening_mac(responder: PersonId, covered: &[u8]) -> [u8; 16] {
    codec::prefix(blake3::keyed_hash(&responder.0, covered).as_bytes())
}

/// A handshake that this node has begun.
pub struct Opening {
    state: Handshake,
    pub index: Index,
    /// Sent again unchanged until it is answered, so that a slow answer is still of use.
    pub datagram: Vec<u8>,
}

impl Opening {
    pub fn new(
        identity: &Identity,
        greeting: Greeting,
        to: PersonId,
        index: Index,
        rng: &mut dyn CryptoRng,
    ) -> Option<Opening> {
        work::count(|work| work.key_agreements += 3);
        let mut state = Handshake::new(identity, Some(&link_key(to)?), rng)?;
        let noise = write(&mut state, greeting)?;
        let mut datagram = [&[1, WIRE_VERSION], &index.0[..], &noise].concat();
        datagram.extend(opening_mac(to, &datagram));
        Some(Opening { state, index, datagram })
    }

    /// Reads the answer. After a forged one, the real one can still be read.
    pub fn read_answer(&mut self, noise: &[u8]) -> Option<Greeting> {
        work::count(|work| work.key_agreements += 2);
        read(&mut self.state, noise)
    }

    pub fn into_session(self, remote: Index) -> Option<Session> {
        Session::new(self.state, self.index, remote)
    }
}

/// Answers an opening. It may be a replay: trust the session only once a datagram opens in it.
pub fn answer(
    identity: &Identity,
    greeting: Greeting,
    index: Index,
    remote: Index,
    noise: &[u8],
    rng: &mut dyn CryptoRng,
) -> Option<(Greeting, Session, Vec<u8>)> {
    work::count(|work| work.key_agreements += 5);
    let mut state = Handshake::new(identity, None, rng)?;
    let theirs = read(&mut state, noise)?;
    if state.get_remote_static()? != link_key(theirs.person)? {
        return None;
    }
    let noise = write(&mut state, greeting)?;
    let datagram = [&[2], &remote.0[..], &index.0, &noise].concat();
    Some((theirs, Session::new(state, index, remote)?, datagram))
}

/// Who made an opening. Every version's greeting begins with that.
pub fn author(identity: &Identity, noise: &[u8], rng: &mut dyn CryptoRng) -> Option<PersonId> {
    let (mut state, mut payload) = (Handshake::new(identity, None, rng)?, [0; HANDSHAKE_BYTES]);
    state.read_message(noise, &mut payload).ok()?;
    let person = PersonId(codec::prefix(&payload));
    (state.get_remote_static()? == link_key(person)?).then_some(person)
}

fn write(state: &mut HandshakeState, greeting: Greeting) -> Option<Vec<u8>> {
    let mut noise = [0; HANDSHAKE_BYTES];
    let length = state.write_message(&codec::encode(&greeting), &mut noise).ok()?;
    Some(noise[..length].to_vec())
}

fn read(state: &mut HandshakeState, noise: &[u8]) -> Option<Greeting> {
    let mut payload = [0; HANDSHAKE_BYTES];
    let length = state.read_message(noise, &mut payload).ok()?;
    codec::decode(&payload[..length])
}

/// The keys of a finished handshake.
pub struct Session {
    keys: StatelessTransportState,
    pub index: Index,
    pub remote: Index,
    /// The highest number opened, and a bit for it and each of the 127 before it.
    highest: u32,
    opened: u128,
}

impl Session {
    fn new(state: Handshake, index: Index, remote: Index) -> Option<Session> {
        let keys = state.finish()?;
        Some(Session { keys, index, remote, highest: 0, opened: 0 })
    }

    /// The caller never gives one number twice.
    pub fn seal(&self, number: u32, plaintext: &[u8]) -> Vec<u8> {
        let mut datagram = vec![0; plaintext.len() + OVERHEAD_BYTES];
        datagram[..3].copy_from_slice(&self.remote.0);
        datagram[3..6].copy_from_slice(&number.to_be_bytes()[1..]);
        let sealed = self.keys.write_message(number.into(), plaintext, &mut datagram[6..]);
        sealed.expect("the buffer has room for the tag");
        datagram
    }

    /// Opens a datagram, unless it is forged, damaged or a replay.
    pub fn open(&mut self, number: u32, ciphertext: &[u8]) -> Option<Vec<u8>> {
        if let Some(age) = self.highest.checked_sub(number)
            && self.opened.checked_shr(age).is_none_or(|bits| bits & 1 == 1)
        {
            return None;
        }
        let mut plaintext = vec![0; ciphertext.len()];
        let length = self.keys.read_message(number.into(), ciphertext, &mut plaintext).ok()?;
        plaintext.truncate(length);
        if number > self.highest {
            self.opened = self.opened.checked_shl(number - self.highest).unwrap_or(0);
            self.highest = number;
        }
        self.opened |= 1 << (self.highest - number);
        Some(plaintext)
    }

    /// The highest number opened, and a bit for each before it, back to a little before `oldest`.
    /// The little extra makes up for acks that were lost.
    pub fn opened_since(&self, oldest: u32) -> (u32, u64) {
        let span = (self.highest.saturating_sub(oldest) + 7).min(64);
        (self.highest, (self.opened >> 1) as u64 & (u64::MAX >> (64 - span)))
    }
}
