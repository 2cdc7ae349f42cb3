//! The links, fed both raw datagrams and raw plaintext inside a real session.
//!
//! The session is made here from the format in `link/noise.rs`, since the core's own links can
//! send only what is well formed.

use std::{sync::LazyLock, time::Duration};

use arbitrary::{Result, Unstructured};
use ed25519_dalek::SigningKey;
use snow::{HandshakeState, StatelessTransportState};
use tidewater_core::{
    Entropy, Identity, Instant, MAX_DATAGRAM_BYTES, PersonId, WIRE_VERSION, codec,
    link::{Class, Event, Links},
};

use super::world::{MEMBER, STRANGER, VICTIM, address};

const VICTIM_SECRET: [u8; 32] = [1; 32];
const PEER_SECRET: [u8; 32] = [2; 32];

/// The victim's randomness is fixed, so one handshake serves for every input.
struct Session {
    victim: Identity,
    peer: PersonId,
    opening: Vec<u8>,
    index: [u8; 3],
    keys: StatelessTransportState,
}

static SESSION: LazyLock<Session> = LazyLock::new(|| shake_hands().expect("the format is as told"));

/// Plays datagrams, sends and pauses to one node's links.
pub fn links(input: &[u8]) {
    // An input that runs out has simply ended.
    _ = play(&mut Unstructured::new(input));
}

fn play(input: &mut Unstructured) -> Result<()> {
    let Session { victim, peer, opening, index, keys } = &*SESSION;
    let (mut links, mut now, mut number) = (fresh(victim), Instant::default(), 0u32);
    links.receive(now, address(MEMBER), opening);
    links.poll_transmit(now);
    for _ in 0..64 {
        let choice = input.bytes(1)?[0];
        let kind = choice % 8;
        let length = input.bytes(1)?[0];
        let mut unproven_bytes = 0;
        match kind {
            0 => now = now + Duration::from_millis(u64::from(length).pow(2)),
            1 => links.send(
                now,
                *peer,
                Class::Keys,
                vec![0; 40 * usize::from(length)].into(),
                Some(tidewater_core::link::Insurance { fallback: (), is_vital: true }),
            ),
            2 | 3 => {
                let mut datagram = input.bytes(length.into())?.to_vec();
                // This is the slowest choice, and so the rarest.
                if choice == 3 {
                    datagram = opening_with(victim, &datagram).map_or(datagram, |(_, it)| it);
                } else if kind == 3 {
                    datagram = with_mac(victim.id(), datagram);
                }
                links.receive(now, address(STRANGER), &datagram);
                unproven_bytes = datagram.len();
            }
            4 => links.receive(now, address(MEMBER), input.bytes(length.into())?),
            _ => {
                number = if kind == 5 {
                    input.int_in_range(0..=0xff_ffff)?
                } else {
                    (number + 1) & 0xff_ffff
                };
                let mut sealed = vec![0; usize::from(length) + 16];
                keys.write_message(number.into(), input.bytes(length.into())?, &mut sealed)
                    .expect("there is room for the tag");
                let datagram = [&index[..], &number.to_be_bytes()[1..], &sealed].concat();
                links.receive(now, address(MEMBER), &datagram);
            }
        }
        links.tick(now);
        let mut replied_bytes = 0;
        while let Some(transmit) = links.poll_transmit(now) {
            assert!(transmit.bytes.len() <= MAX_DATAGRAM_BYTES);
            replied_bytes += if transmit.to == address(MEMBER) { 0 } else { transmit.bytes.len() };
        }
        assert!(replied_bytes <= 3 * unproven_bytes, "an unproven address was sent too much");
        while let Some(event) = links.poll_event() {
            if let Event::Frame(from, _) = event {
                assert!(from == *peer && kind >= 5, "a frame came from outside the session");
            }
        }
    }
    Ok(())
}

fn fresh(victim: &Identity) -> Links<()> {
    Links::new(victim.clone(), 0, Entropy::new([VICTIM as u8; 32]))
}

fn with_mac(responder: PersonId, mut opening: Vec<u8>) -> Vec<u8> {
    let mac = blake3::keyed_hash(&responder.0, &opening);
    opening.extend(&mac.as_bytes()[..16]);
    opening
}

/// A true opening from the peer, with any bytes for its greeting.
fn opening_with(victim: &Identity, greeting: &[u8]) -> Option<(HandshakeState, Vec<u8>)> {
    let secret = SigningKey::from_bytes(&PEER_SECRET).to_scalar_bytes();
    let remote = SigningKey::from_bytes(&VICTIM_SECRET).verifying_key().to_montgomery().to_bytes();
    let builder = snow::Builder::new("Noise_IK_25519_ChaChaPoly_SHA256".parse().ok()?);
    let builder = builder.prologue(b"tidewater link").ok()?.local_private_key(&secret).ok()?;
    let builder = builder.remote_public_key(&remote).ok()?;
    let mut noise =
        builder.fixed_ephemeral_key_for_testing_only(&[3; 32]).build_initiator().ok()?;
    let mut buffer = [0; MAX_DATAGRAM_BYTES];
    let length = noise.write_message(greeting, &mut buffer).ok()?;
    Some((noise, with_mac(victim.id(), [&[1, WIRE_VERSION, 16, 0, 0], &buffer[..length]].concat())))
}

fn shake_hands() -> Option<Session> {
    let (victim, peer) =
        (Identity::from_secret(&VICTIM_SECRET), Identity::from_secret(&PEER_SECRET).id());
    let (mut noise, opening) = opening_with(&victim, &codec::encode(&(peer, [0u8; 4], 0u64)))?;
    let mut links = fresh(&victim);
    links.receive(Instant::default(), address(MEMBER), &opening);
    let answer = links.poll_transmit(Instant::default())?.bytes;
    noise.read_message(&answer[7..], &mut [0; MAX_DATAGRAM_BYTES]).ok()?;
    let keys = noise.into_stateless_transport_mode().ok()?;
    Some(Session { victim, peer, opening, index: codec::prefix(&answer[4..]), keys })
}
