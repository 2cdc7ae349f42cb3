//! Sessions: a Noise IK handshake between two identities, and the datagrams that follow it.
//!
//! ```text
//! opening   01 version from:3 noise(e, s, greeting) copy mac:16
//! answer    02 to:3 from:3    noise(e, greeting) copy
//! unknown   03 to:3 padding   "I have no such session": a hint that anyone can forge
//! knock     04 to:3 mac:2 padding   "Have you this session?": only whoever is meant answers
//! cookie    05 to:3 cookie:8  "Too many call. Show that you hear at that address."
//! opening   06 version from:3 noise(e, s, greeting) copy cookie:8 mac:16
//! sealed    to:3 number:3     ciphertext            (the first byte of an index is 16 or more)
//! ```
//!
//! An answer or an unknown that has been *held* begins with 0A or 0B instead, and ends with two bytes that say
//! for how long.

use std::{net::SocketAddr, time::Duration};

use curve25519_dalek::MontgomeryPoint;
use rand::{CryptoRng, RngExt};
use snow::HandshakeState;

use super::secrets::{Handshake, Keys};
use crate::{
    WIRE_VERSION, codec,
    identity::{Identity, link_key},
    ids::PersonId,
};

/// What sealing adds to a plaintext.
pub const OVERHEAD_BYTES: usize = 6 + TAG_BYTES;
/// Datagram numbers have three bytes.
pub const NUMBER_LIMIT: u32 = 1 << 24;
/// What a knock has more than its echo.
pub const KNOCK_TAG_BYTES: usize = 2;
/// The first version whose openings say which copy they are.
const NUMBERED_COPIES: u8 = 11;
const TAG_BYTES: usize = 16;
/// What marks a reply as held, and what that time counts in: a small part of the shortest round trip.
const HELD: u8 = 8;
const HELD_UNIT: Duration = Duration::from_micros(125);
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

/// What a flooded node sends to an opening's source. Whoever forged that does not get it.
pub type Cookie = [u8; 8];

/// What each side says of itself in the handshake.
#[derive(Clone, Copy)]
pub struct Greeting {
    pub person: PersonId,
    /// Differs at every start, so that peers notice a restart.
    pub boot: [u8; 4],
    /// In an answer: where the opening came from, as in STUN. It tells a node that it is behind NAT.
    pub seen_at: Option<SocketAddr>,
}

/// A datagram, taken apart but not yet authenticated.
pub enum Datagram<'a> {
    Opening { version: u8, from: Index, copy: u8, noise: &'a [u8], cookie: Option<Cookie> },
    Cookie { to: Index, cookie: Cookie },
    Answer { to: Index, from: Index, copy: u8, noise: &'a [u8] },
    Unknown { to: Index },
    Knock { to: Index },
    // Release 0.1.0's, which has no tag.
    BareKnock { to: Index },
    Sealed { to: Index, number: u32, ciphertext: &'a [u8] },
}

impl<'a> Datagram<'a> {
    /// An opening from someone who does not know `me` is turned away here, for the price of a hash.
    pub fn parse(bytes: &'a [u8], me: PersonId) -> Option<Datagram<'a>> {
        match *bytes {
            [kind @ (1 | 6), version, a, b, c, ..] if bytes.len() <= HANDSHAKE_BYTES => {
                let (covered, mac) = bytes.split_last_chunk()?;
                let noise = covered.get(5..).filter(|_| *mac == opening_mac(me, covered))?;
                let (noise, cookie) = match kind {
                    6 => noise.split_last_chunk().map(|(noise, &cookie)| (noise, Some(cookie)))?,
                    _ => (noise, None),
                };
                let has_copy = version >= NUMBERED_COPIES;
                let (&copy, noise) = if has_copy { noise.split_last()? } else { (&0, noise) };
                Some(Datagram::Opening { version, from: Index([a, b, c]), copy, noise, cookie })
            }
            [5, a, b, c, ref cookie @ ..] => {
                Some(Datagram::Cookie { to: Index([a, b, c]), cookie: cookie.try_into().ok()? })
            }
            [2 | 0x0a, a, b, c, d, e, f, ref noise @ .., copy] => {
                Some(Datagram::Answer { to: Index([a, b, c]), from: Index([d, e, f]), copy, noise })
            }
            [3 | 0x0b, a, b, c, ..] => Some(Datagram::Unknown { to: Index([a, b, c]) }),
            [4, a, b, c] => Some(Datagram::BareKnock { to: Index([a, b, c]) }),
            [4, a, b, c, x, y, ..] if opening_mac(me, &bytes[..4]).starts_with(&[x, y]) => {
                Some(Datagram::Knock { to: Index([a, b, c]) })
            }
            [a @ 16..=255, b, c, x, y, z, ref ciphertext @ ..] if ciphertext.len() >= TAG_BYTES => {
                let number = u32::from_be_bytes([0, x, y, z]);
                Some(Datagram::Sealed { to: Index([a, b, c]), number, ciphertext })
            }
            _ => None,
        }
    }
}

/// Has an answer or an echo say how long ago its cause came, unless that is next to nothing.
pub fn add_held(reply: &mut Vec<u8>, held: Duration) {
    if let units @ 1.. = held.div_duration_f32(HELD_UNIT) as u16 {
        reply[0] |= HELD;
        reply.extend(units.to_le_bytes());
    }
}

/// A datagram without what [`add_held`] has put at its end, and that time.
pub fn take_held(bytes: &[u8]) -> (&[u8], Duration) {
    match bytes.split_last_chunk() {
        Some((reply @ [0x0a | 0x0b, ..], &units)) => {
            (reply, HELD_UNIT * u16::from_le_bytes(units).into())
        }
        _ => (bytes, Duration::ZERO),
    }
}

/// The datagram that hands a cookie to the author of an opening.
pub fn cookie(to: Index, cookie: Cookie) -> Vec<u8> {
    [&[5], &to.0[..], &cookie].concat()
}

/// The datagram that says "I have no such session", padded to this `length`.
pub fn unknown(index: Index, length: usize) -> Vec<u8> {
    padded([&[3], &index.0[..]].concat(), length)
}

/// The datagram that asks for that, if it is so.
pub fn knock(to: PersonId, index: Index, length: usize) -> Vec<u8> {
    let head = [&[4], &index.0[..]].concat();
    padded([&head, &opening_mac(to, &head)[..KNOCK_TAG_BYTES]].concat(), length)
}

/// Shows whether there is a node at an address, whosever it is: a sealed datagram of no session draws an *unknown*.
#[derive(Clone, Copy, Debug)]
pub struct Challenge(Index);

impl Challenge {
    /// From three random bytes.
    pub fn new([a, b, c]: [u8; 3]) -> Challenge {
        Challenge(Index([a.max(16), b, c]))
    }

    /// What to send.
    pub fn datagram(self) -> Vec<u8> {
        padded(self.0.0.to_vec(), OVERHEAD_BYTES)
    }

    /// Whether this is what a node answers.
    pub fn is_met_by(self, reply: &[u8]) -> bool {
        matches!(take_held(reply).0, [3 | 0x0b, index @ ..] if index == self.0.0)
    }
}

/// A knock with no padding.
pub const KNOCK_BYTES: usize = 4 + KNOCK_TAG_BYTES;
/// A knock of this length has room for a site in its echo.
pub const SITE_KNOCK_BYTES: usize = 10;

/// Hides a site in an echo from anyone who does not know whose that is, or shows it again.
pub fn mask(site: [u8; 4], of: PersonId, index: Index) -> [u8; 4] {
    let pad = opening_mac(of, &[&[3], &index.0[..]].concat());
    std::array::from_fn(|at| site[at] ^ pad[at])
}

fn padded(mut bytes: Vec<u8>, length: usize) -> Vec<u8> {
    bytes.resize(length.max(bytes.len()), 0);
    bytes
}

fn opening_mac(responder: PersonId, covered: &[u8]) -> [u8; 16] {
    codec::prefix(blake3::keyed_hash(&responder.0, covered).as_bytes())
}

/// A handshake that this node has begun.
pub struct Opening {
    state: Handshake,
    pub index: Index,
    /// Sent again until it is answered, so that a slow answer is still of use.
    datagram: Vec<u8>,
    /// The latest, which may be forged. A wrong one counts as none.
    pub cookie: Option<Cookie>,
}

impl Opening {
    pub fn new(
        identity: &Identity,
        greeting: Greeting,
        to: PersonId,
        index: Index,
        rng: &mut dyn CryptoRng,
    ) -> Option<Opening> {
        #[cfg(feature = "forensics")]
        crate::work::count(|work| work.key_agreements += 3);
        let mut state = Handshake::new(identity, Some(&link_key(to)?), rng)?;
        let noise = write(&mut state, greeting)?;
        let datagram = [&[1, WIRE_VERSION], &index.0[..], &noise].concat();
        Some(Opening { state, index, datagram, cookie: None })
    }

    /// Each copy has a number that its answer repeats, so that a late answer can be timed.
    pub fn copy(&self, to: PersonId, number: u8) -> Vec<u8> {
        let mut datagram = [&self.datagram[..], &[number]].concat();
        if let Some(cookie) = self.cookie {
            datagram[0] = 6;
            datagram.extend(cookie);
        }
        datagram.extend(opening_mac(to, &datagram));
        datagram
    }

    /// Reads the answer. After a forged one, the real one can still be read.
    pub fn read_answer(&mut self, noise: &[u8]) -> Option<Greeting> {
        #[cfg(feature = "forensics")]
        crate::work::count(|work| work.key_agreements += 2);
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
    #[cfg(feature = "forensics")]
    crate::work::count(|work| work.key_agreements += 5);
    let mut state = Handshake::new(identity, None, rng)?;
    let theirs = read(&mut state, noise)?;
    if state.get_remote_static()? != link_key(theirs.person)? {
        return None;
    }
    let noise = write(&mut state, greeting)?;
    let datagram = [&[2], &remote.0[..], &index.0, &noise].concat();
    Some((theirs, Session::new(state, index, remote)?, datagram))
}

/// Who made an opening. Every version's greeting begins with the sign of their ID, or with all of it.
pub fn author(identity: &Identity, noise: &[u8], rng: &mut dyn CryptoRng) -> Option<PersonId> {
    let (mut state, mut payload) = (Handshake::new(identity, None, rng)?, [0; HANDSHAKE_BYTES]);
    state.read_message(noise, &mut payload).ok()?;
    let whole = PersonId(codec::prefix(&payload));
    let is_whole = link_key(whole).is_some_and(|key| Some(&key[..]) == state.get_remote_static());
    if is_whole { Some(whole) } else { remote(&state, payload[0] == 1) }
}

/// The static key has all of an ID but its sign.
fn remote(state: &HandshakeState, is_negative: bool) -> Option<PersonId> {
    let key = MontgomeryPoint(*state.get_remote_static()?.first_chunk()?);
    Some(PersonId(key.to_edwards(is_negative.into())?.compress().0))
}

fn write(state: &mut HandshakeState, greeting: Greeting) -> Option<Vec<u8>> {
    let mut noise = [0; HANDSHAKE_BYTES];
    let payload = (greeting.person.0[31] >> 7 == 1, greeting.boot, greeting.seen_at);
    let length = state.write_message(&codec::encode(&payload), &mut noise).ok()?;
    Some(noise[..length].to_vec())
}

fn read(state: &mut HandshakeState, noise: &[u8]) -> Option<Greeting> {
    let mut payload = [0; HANDSHAKE_BYTES];
    let length = state.read_message(noise, &mut payload).ok()?;
    let (is_negative, boot, seen_at): (bool, _, _) = codec::decode(&payload[..length])?;
    Some(Greeting { person: remote(state, is_negative)?, boot, seen_at })
}

/// The keys of a finished handshake.
pub struct Session {
    keys: Box<Keys>,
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
        let number_bytes = &number.to_be_bytes()[1..];
        let mut datagram = [&self.remote.0, number_bytes, plaintext, &[0; TAG_BYTES]].concat();
        let (text, tag) = datagram[6..].split_at_mut(plaintext.len());
        tag.copy_from_slice(&self.keys.seal(number, text));
        datagram
    }

    /// Opens a datagram, unless it is forged, damaged or a replay.
    pub fn open(&mut self, number: u32, ciphertext: &[u8]) -> Option<Vec<u8>> {
        if let Some(age) = self.highest.checked_sub(number)
            && self.opened.checked_shr(age).is_none_or(|bits| bits & 1 == 1)
        {
            return None;
        }
        let plaintext = self.keys.open(number, ciphertext)?;
        if number > self.highest {
            self.opened = self.opened.checked_shl(number - self.highest).unwrap_or(0);
            self.highest = number;
        }
        self.opened |= 1 << (self.highest - number);
        Some(plaintext)
    }

    /// A bit for each number that has been opened before `latest`, back to `oldest`.
    pub fn opened_between(&self, oldest: u32, latest: u32) -> u64 {
        let before = self.opened.checked_shr(self.highest - latest + 1).unwrap_or(0) as u64;
        before & u64::MAX.checked_shr(64 - (latest - oldest).min(64)).unwrap_or(0)
    }
}
