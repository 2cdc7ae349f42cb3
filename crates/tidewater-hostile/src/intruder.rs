//! A peer that keeps the rules of the links and no others.

use std::net::SocketAddr;

use tidewater_core::{
    Entropy, GroupId, Identity, Instant, PersonId, Transmit, codec,
    link::{Class, Event, Links},
    mls::ReadKey,
    wire::{Frame, Talk},
};

/// One end of some links. Like a node, it does no I/O.
pub struct Intruder {
    links: Links<()>,
    now: Instant,
    /// Every frame that has come, and how many of them [`Intruder::take_news`] has returned.
    heard: Vec<(PersonId, Vec<u8>)>,
    taken: usize,
}

impl Intruder {
    /// To its peers, it is this person's node after a restart.
    pub fn new(identity: Identity) -> Intruder {
        let rng = Entropy::new(*identity.derive_key("intruder"));
        let links = Links::new(identity, 0, rng);
        Intruder { links, now: Instant::default(), heard: Vec::new(), taken: 0 }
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

    /// Whether this key is anywhere in anything that has come. It looks at the bytes, so it would
    /// also find a key in a field that was never meant for one.
    pub fn has_heard_key(&self, key: &ReadKey) -> bool {
        let key = codec::encode(key);
        self.heard.iter().any(|(_, frame)| frame.windows(key.len()).any(|bytes| bytes == key))
    }
}

fn decoded(frames: &[(PersonId, Vec<u8>)]) -> impl Iterator<Item = (PersonId, Frame)> + '_ {
    frames.iter().map(|(peer, bytes)| (*peer, codec::decode(bytes).expect("an honest frame")))
}
