//! The links, fed both raw datagrams and raw plaintext inside a real session.

use std::{sync::LazyLock, time::Duration};

use arbitrary::{Result, Unstructured};
use tidewater_core::{
    Entropy, Identity, Instant, MAX_DATAGRAM_BYTES, PersonId, codec,
    net::{Class, Event, Net, Outgoing},
};

use super::world::{MEMBER, STRANGER, VICTIM, address};
use crate::{
    plain,
    raw::{Dial, Entry, Part, Session, with_mac},
};

const VICTIM_SECRET: [u8; 32] = [1; 32];
const PEER_SECRET: [u8; 32] = [2; 32];

/// The victim's randomness is fixed, so one handshake serves for every input.
struct Ends {
    victim: Identity,
    peer: PersonId,
    opening: Vec<u8>,
    session: Session,
}

static ENDS: LazyLock<Ends> = LazyLock::new(|| shake_hands().expect("the format is as told"));

/// Plays datagrams, sends and pauses to one node's links.
pub fn links(input: &[u8]) {
    // An input that runs out has simply ended.
    _ = play(&mut Unstructured::new(input));
}

fn play(input: &mut Unstructured) -> Result<()> {
    let Ends { victim, peer, opening, session } = &*ENDS;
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
            1 => {
                let frame = plain(&vec![0; 40 * usize::from(length)]);
                let class = [Class::Keys, Class::Backlog][usize::from(choice / 8 % 2)];
                links.send(
                    now,
                    *peer,
                    Outgoing { class, is_vital: choice < 128, token: Some(()), ..frame },
                );
            }
            2 | 3 => {
                let mut datagram = input.bytes(length.into())?.to_vec();
                // This is the slowest choice, and so the rarest.
                if choice == 3 {
                    let dial = Dial::with_greeting(&PEER_SECRET, victim.id(), &datagram);
                    datagram = dial.map_or(datagram, |dial| dial.opening);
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
                let bytes = input.bytes(length.into())?.to_vec();
                let plaintext =
                    if choice < 128 { bytes } else { codec::encode(&entry(input, bytes)?) };
                links.receive(now, address(MEMBER), &session.seal(number, &plaintext));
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

/// A well-formed entry, since a fuzzer would not guess a hop or an opening to forward.
fn entry(input: &mut Unstructured, bytes: Vec<u8>) -> Result<Entry> {
    let Ends { victim, peer, opening, session } = &*ENDS;
    let hops = [codec::prefix(&victim.id().0), codec::prefix(&peer.0), [0; 8], [1; 8]];
    let path = |input: &mut Unstructured| -> Result<Vec<_>> {
        (0..input.int_in_range(0..=8)?).map(|_| input.choose(&hops).copied()).collect()
    };
    let size =
        |input: &mut Unstructured| input.choose(&[0, 1, 100, 255, 1 << 20, u32::MAX]).copied();
    Ok(match input.int_in_range(0..=5)? {
        0 => Entry::Ack {
            highest: [input.arbitrary()?, 0],
            earlier: input.arbitrary()?,
            held_ms: input.arbitrary()?,
        },
        1 => Entry::Part(Part::Ping),
        2 => Entry::Part(Part::Whole(input.arbitrary()?, bytes)),
        3 => Entry::Part(Part::Chunk {
            frame: [input.arbitrary()?, 0],
            total: size(input)?,
            offset: size(input)?,
            bytes,
        }),
        _ => {
            let datagram = match input.int_in_range(0..=2)? {
                0 => bytes,
                1 => opening.clone(),
                _ => session.seal(input.arbitrary::<u8>()?.into(), &bytes),
            };
            Entry::Forward { behind: path(input)?, ahead: path(input)?, datagram }
        }
    })
}

fn fresh(victim: &Identity) -> Net<()> {
    Net::new(victim.clone(), Entropy::new([VICTIM as u8; 32]))
}

fn shake_hands() -> Option<Ends> {
    let (victim, peer) =
        (Identity::from_secret(&VICTIM_SECRET), Identity::from_secret(&PEER_SECRET).id());
    let (dial, mut links) = (Dial::new(&PEER_SECRET, victim.id())?, fresh(&victim));
    let opening = dial.opening.clone();
    links.receive(Instant::default(), address(MEMBER), &opening);
    let session = dial.finish(&links.poll_transmit(Instant::default())?.bytes)?;
    Some(Ends { victim, peer, opening, session })
}
