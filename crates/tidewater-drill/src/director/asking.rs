//! A removed node asks a peer for read keys, which an honest one would not do.
//!
//! The peer is a real node on the disk that the run left. The asker is a bare link that proves the
//! removed node's identity. They are joined directly, so this works after any kind of run.

use std::{
    collections::BTreeSet,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use tidewater_core::{
    Config, Disk, Entropy, GroupId, Identity, Instant, Node, Now, codec,
    epochs::{
        door::SealedKey,
        header::EpochTag,
        key::ReadKey,
        leaf::{Leaf, LeafSecret, Serial},
        proof::Asker,
    },
    forensics,
    identity::Signed,
    net::{Class, Event, Net, Outgoing},
    wire::{Answer, Frame, Request, Talk, Wanted, Which},
};

const WITNESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 1);
const THIEF: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 2)), 1);
const TURN: Duration = Duration::from_millis(2);
/// Far more than a handshake and the longest answer take.
const MOST_TURNS: usize = 5000;
const TURNS_BETWEEN_ASKS: usize = 1000;

/// Later than any that a drill reaches, so that no key is refused for the age of the thief's leaf.
const THIEFS_SERIAL: Serial = (1 << 32) - 1;

/// All that a thief gets with a stopped node.
pub type Device = (Identity, Box<dyn Disk>);

/// The node that is asked. Its writes are never committed.
pub(super) struct Witness {
    node: Node,
    now: Now,
}

impl Witness {
    pub fn start((identity, disk): Device) -> Result<Witness> {
        let now = Now { instant: Instant::default(), unix_s: 0 };
        let config = Config { refresh_every: None, ..Config::new(WITNESS) };
        Ok(Witness { node: Node::open(identity, disk, config, [0; 32], now)?, now })
    }

    /// The keys that `thief` is given when it asks for each epoch's proof and for its messages.
    pub fn ask(
        &mut self,
        thief: &Identity,
        group: GroupId,
        epochs: &BTreeSet<EpochTag>,
    ) -> Result<Vec<ReadKey>> {
        let seed = codec::hash("asking", &(thief.id(), group));
        let mut net = Net::new(thief.clone(), Entropy::new(seed));
        net.locate(self.now.instant, self.node.id(), &[WITNESS]);
        let secret = LeafSecret::from(seed);
        let leaf = Leaf {
            group,
            person: thief.id(),
            serial: THIEFS_SERIAL,
            revision: 0,
            answers: None,
            key: secret.public(),
            mail_key: None,
            short_keys: None,
        };
        let asker =
            Asker { leaf: Arc::new(Signed::new(thief, leaf)), base: None, is_explicit: false };
        let open = |(epoch, key): (_, SealedKey)| key.open(epoch, &asker.leaf, &secret);
        let mut keys = Vec::new();
        for &epoch in epochs {
            // A request for a proof may rightly go unanswered, but one for backlog never does,
            // unless the peer is busy. So the thief keeps asking.
            let (mut asks, mut busy) = (0, 0);
            let is_answered = (0..MOST_TURNS).any(|turn| {
                if turn.is_multiple_of(TURNS_BETWEEN_ASKS) {
                    asks += 1;
                    let wanted = vec![Wanted { epoch, held: Vec::new() }];
                    let proof = Request::Epoch(Which::Tag(epoch), asker.clone());
                    let prefix =
                        Request::Epoch(Which::Prefix(codec::prefix(&epoch.hash)), asker.clone());
                    for (id, request) in
                        (0..).zip([proof, prefix, Request::Messages(wanted, asker.clone())])
                    {
                        let bytes =
                            codec::encode(&Frame::Talk(group, Talk::Ask(id, request))).into();
                        let frame = Outgoing {
                            class: Class::Live,
                            bytes,
                            subject: None,
                            is_vital: false,
                            is_digest: false,
                            token: None,
                        };
                        net.send(self.now.instant, self.node.id(), frame);
                    }
                }
                let frames = self.turn(&mut net);
                keys.extend(frames.iter().flat_map(forensics::sealed_keys).filter_map(open));
                busy += frames
                    .iter()
                    .filter(|frame| matches!(frame, Frame::Talk(_, Talk::Answer(_, Answer::Busy))))
                    .count();
                frames.iter().any(|frame| {
                    matches!(frame, Frame::Talk(_, Talk::Answer(_, Answer::Messages(_))))
                })
            });
            ensure!(
                is_answered,
                "a removed node asked for keys {asks} times in vain: its peer is {:?}, and said {busy} times that it was busy",
                net.reach(self.node.id())
            );
            // A second answer must not be taken for the next epoch's. And one that is never
            // acknowledged would keep the peer too busy for the next thief.
            for _ in 0..if asks > 1 { MOST_TURNS } else { 1 } {
                keys.extend(
                    self.turn(&mut net).iter().flat_map(forensics::sealed_keys).filter_map(open),
                );
            }
        }
        Ok(keys)
    }

    /// Passes datagrams both ways, and returns the frames that the thief has heard.
    fn turn(&mut self, thief: &mut Net<()>) -> Vec<Frame> {
        let Witness { node, now } = self;
        now.instant = now.instant + TURN;
        thief.tick(now.instant);
        while let Some(datagram) = thief.poll_transmit(now.instant) {
            node.receive(*now, THIEF, &datagram.bytes);
        }
        let mark = node.begin_sync();
        node.synced(*now, mark);
        while node.poll_event().is_some() {}
        while let Some(datagram) = node.poll_transmit(*now) {
            if datagram.to == THIEF {
                thief.receive(now.instant, WITNESS, &datagram.bytes);
            }
        }
        let frame = |event| match event {
            Event::Frame(_, bytes) => codec::decode(&bytes),
            _ => None,
        };
        std::iter::from_fn(|| thief.poll_event()).filter_map(frame).collect()
    }
}
