//! A peer that keeps the rules of the links and no others.

use std::net::SocketAddr;

use tidewater_core::{
    Entropy, EpochHash, GroupId, Identity, Instant, PersonId, Transmit, codec,
    epochs::{
        door::SealedKey,
        key::ReadKey,
        leaf::{LeafSecret, SignedLeaf},
    },
    forensics,
    link::{Class, Event, Links},
    wire::{Frame, Talk},
};

/// One end of some links. Like a node, it does no I/O.
pub struct Intruder {
    links: Links<()>,
    now: Instant,
    /// Every frame that has come, and how many of them [`Intruder::take_news`] has returned.
    heard: Vec<(PersonId, Vec<u8>)>,
    taken: usize,
    /// The leaves whose secrets it has.
    leaves: Vec<(SignedLeaf, LeafSecret)>,
}

impl Intruder {
    /// To its peers, it is this person's node after a restart.
    pub fn new(identity: Identity) -> Intruder {
        let rng = Entropy::new(*identity.derive_key("intruder"));
        let links = Links::new(identity, 0, rng);
        Intruder { links, now: Instant::default(), heard: Vec::new(), taken: 0, leaves: Vec::new() }
    }

    /// Tells it where someone is.
    pub fn locate(&mut self, person: PersonId, address: SocketAddr) {
        self.links.locate(self.now, person, address, 0);
    }

    /// Sends a frame.
    pub fn say(&mut self, to: PersonId, frame: &Frame) {
        self.say_bytes(to, &codec::encode(frame));
    }

    /// Sends anything at all as a frame.
    pub fn say_bytes(&mut self, to: PersonId, bytes: &[u8]) {
        self.links.send(self.now, to, Class::Live, bytes.into(), None);
    }

    /// Sends a request or an answer.
    pub fn talk(&mut self, to: PersonId, group: GroupId, talk: Talk) {
        self.say(to, &Frame::Talk(group, talk));
    }

    /// Takes in a datagram. It keeps no epochs, so it asks for every brief message in full.
    pub fn receive(&mut self, now: Instant, from: SocketAddr, datagram: &[u8]) {
        self.now = now;
        self.links.receive(now, from, datagram);
        while let Some(event) = self.links.poll_event() {
            if let Event::Frame(peer, bytes) = event {
                if let Some(Frame::Brief(group, brief)) = codec::decode(&bytes) {
                    self.say(peer, &Frame::Puzzled(group, brief.label));
                }
                self.heard.push((peer, bytes));
            }
        }
    }

    /// The next datagram to send.
    pub fn poll_transmit(&mut self, now: Instant) -> Option<Transmit> {
        self.now = now;
        self.links.tick(now);
        self.links.poll_transmit(now)
    }

    /// Every frame that has come, with its sender.
    pub fn heard(&self) -> impl Iterator<Item = (PersonId, Frame)> + '_ {
        decoded(&self.heard)
    }

    /// The frames that have come since the last call.
    pub fn take_news(&mut self) -> Vec<(PersonId, Frame)> {
        let first = std::mem::replace(&mut self.taken, self.heard.len());
        decoded(&self.heard[first..]).collect()
    }

    /// Gives it a leaf's secret to try on what it hears, and has heard.
    pub fn hold(&mut self, leaf: SignedLeaf, secret: LeafSecret) {
        self.leaves.push((leaf, secret));
    }

    /// Every sealed key that has come, with the epoch that it came for.
    pub fn sealed_keys(&self) -> impl Iterator<Item = (EpochHash, SealedKey)> + '_ {
        self.heard().flat_map(|(_, frame)| forensics::sealed_keys(&frame))
    }

    /// Whether it can open this key with a secret that it holds, or has heard it bare.
    pub fn has_heard_key(&self, key: &ReadKey) -> bool {
        self.has_heard_bare(key) || self.leaves.iter().any(|leaf| self.opens_with(leaf, key))
    }

    /// Whether this leaf's secret gets this key out of anything that has come.
    pub fn opens_with(&self, (leaf, secret): &(SignedLeaf, LeafSecret), key: &ReadKey) -> bool {
        let mut opened = self.sealed_keys().filter_map(|(epoch, it)| it.open(epoch, leaf, secret));
        opened.any(|opened| opened.fingerprint() == key.fingerprint())
    }

    /// Whether this key is among the bytes that have come, even in a field never meant for one.
    pub fn has_heard_bare(&self, key: &ReadKey) -> bool {
        let key = codec::encode(key);
        self.heard.iter().any(|(_, frame)| frame.windows(key.len()).any(|bytes| bytes == key))
    }
}

fn decoded(frames: &[(PersonId, Vec<u8>)]) -> impl Iterator<Item = (PersonId, Frame)> + '_ {
    frames.iter().map(|(peer, bytes)| (*peer, codec::decode(bytes).expect("an honest frame")))
}
