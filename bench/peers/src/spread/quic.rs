//! The reliable transport that iroh-gossip assumes: real QUIC, over the drill's links.
//!
//! Retransmission, acks and congestion control are not modelled but run, by `quinn-proto`, from
//! which iroh's QUIC descends. As in iroh, two peers share a connection, and each writes frames
//! with a length in front to one stream of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use quinn_proto::{
    ClientConfig, Connection, ConnectionHandle, DatagramEvent, Dir, Endpoint, EndpointConfig,
    Event, ServerConfig, StreamId, TransportConfig,
    rustls::{RootCertStore, pki_types::PrivatePkcs8KeyDer},
};
use tidewater_drill::{
    NodeIndex,
    link::{Address, Datagram, Medium},
    time::Micros,
    timetable::Timetable,
};

use crate::world::World;

const PORT: u16 = 7400;
const SERVER_NAME: &str = "peer";

/// What one member says to another.
pub struct Frame {
    pub from: NodeIndex,
    pub to: NodeIndex,
    pub bytes: Vec<u8>,
}

/// One end of a connection: whose it is, and which of theirs.
type End = (NodeIndex, ConnectionHandle);

/// Every member's endpoint, and the clock that they share.
pub struct Quic {
    pub medium: Medium,
    origin: Instant,
    now: Micros,
    client: ClientConfig,
    endpoints: Vec<Endpoint>,
    lines: BTreeMap<End, Line>,
    /// The connection on which a member writes to a peer.
    routes: BTreeMap<(NodeIndex, NodeIndex), ConnectionHandle>,
    timers: Timetable<End>,
    /// Ends that may have something to send. They wait for the next step, so that acks and frames
    /// of one instant share a datagram.
    touched: BTreeSet<End>,
}

struct Line {
    connection: Connection,
    peer: NodeIndex,
    outgoing: (Option<StreamId>, Vec<u8>),
    incoming: (Option<StreamId>, Vec<u8>),
    timer: Option<Micros>,
}

impl Quic {
    pub fn new(world: &World) -> Result<Quic> {
        let mut transport = TransportConfig::default();
        // No probes for a larger MTU and no keep-alives, and a first guess that fits the link.
        transport.mtu_discovery_config(None).max_idle_timeout(None);
        transport.initial_rtt(Duration::from_millis(60));
        let transport = Arc::new(transport);

        let identity = rcgen::generate_simple_self_signed([SERVER_NAME.to_owned()])?;
        let key = PrivatePkcs8KeyDer::from(identity.signing_key.serialize_der());
        let mut roots = RootCertStore::empty();
        roots.add(identity.cert.der().clone())?;
        let mut client = ClientConfig::with_root_certificates(Arc::new(roots))?;
        client.transport_config(transport.clone());
        let mut server = ServerConfig::with_single_cert(vec![identity.cert.into()], key.into())?;
        server.transport_config(transport);

        let (config, server) = (Arc::new(EndpointConfig::default()), Arc::new(server));
        let endpoint = |_| Endpoint::new(config.clone(), Some(server.clone()), false, None);
        Ok(Quic {
            medium: Medium::new(world.seed, world.members, world.link),
            origin: Instant::now(),
            now: 0,
            client,
            endpoints: (0..world.members).map(endpoint).collect(),
            lines: BTreeMap::new(),
            routes: BTreeMap::new(),
            timers: Timetable::default(),
            touched: BTreeSet::new(),
        })
    }

    /// The virtual time.
    pub fn now(&self) -> Micros {
        self.now
    }

    /// The same, for libraries that want it like this.
    pub fn instant(&self) -> Instant {
        self.origin + Duration::from_micros(self.now)
    }

    /// Queues a frame, and dials if the two have no connection yet.
    pub fn send(&mut self, Frame { from, to, bytes }: Frame) -> Result<()> {
        if !self.routes.contains_key(&(from, to)) {
            let (now, client) = (self.instant(), self.client.clone());
            let endpoint = &mut self.endpoints[from as usize];
            let dialled = endpoint.connect(now, client, socket(to), SERVER_NAME)?;
            self.add_line(from, to, dialled);
        }
        let (_, queue) = &mut self.touch((from, self.routes[&(from, to)])).outgoing;
        queue.extend((bytes.len() as u32).to_be_bytes());
        queue.extend(bytes);
        Ok(())
    }

    /// Sends what is queued, goes to the next thing that happens or else to `limit`, and returns
    /// the frames that arrive then.
    pub fn step(&mut self, limit: Micros) -> Result<Vec<Frame>> {
        while let Some(end) = self.touched.pop_first() {
            self.transmit(end)?;
        }
        let next = [self.medium.next_at(), self.timers.next_at()].into_iter().flatten();
        self.now = next.fold(limit, Micros::min);
        let (now, mut frames) = (self.instant(), Vec::new());
        while let Some(datagram) = self.medium.receive(self.now) {
            if let Some(end) = self.take_in(datagram)? {
                self.touch(end).read(end.0, &mut frames)?;
            }
        }
        while let Some((at, end)) = self.timers.pop_due(self.now) {
            if self.lines[&end].timer == Some(at) {
                let line = self.touch(end);
                line.timer = None;
                line.connection.handle_timeout(now);
            }
        }
        Ok(frames)
    }

    /// Returns the end that the datagram was for. A late copy of a handshake is for none.
    fn take_in(&mut self, Datagram { from, to, bytes }: Datagram) -> Result<Option<End>> {
        let (now, remote, reply) = (self.instant(), socket(from.node), &mut Vec::new());
        let endpoint = &mut self.endpoints[to.node as usize];
        let handle = match endpoint.handle(now, remote, None, None, bytes[..].into(), reply) {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                self.touch((to.node, handle)).connection.handle_event(event);
                handle
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                let accepted = endpoint.accept(incoming, now, reply, None);
                self.add_line(to.node, from.node, accepted.map_err(|error| error.cause)?)
            }
            Some(DatagramEvent::Response(_)) | None => return Ok(None),
        };
        Ok(Some((to.node, handle)))
    }

    fn transmit(&mut self, end @ (me, handle): End) -> Result<()> {
        let now = self.instant();
        let line = self.lines.get_mut(&end).context("lines are never removed")?;
        while let Some(event) = line.connection.poll_endpoint_events() {
            if let Some(answer) = self.endpoints[me as usize].handle_event(handle, event) {
                line.connection.handle_event(answer);
            }
        }
        line.write();
        let (from, to) = (Address::first(me), Address::first(line.peer));
        let mut bytes = Vec::new();
        while line.connection.poll_transmit(now, 1, &mut bytes).is_some() {
            self.medium.send(self.now, Datagram { from, to, bytes: std::mem::take(&mut bytes) });
        }
        if let Some(timeout) = line.connection.poll_timeout() {
            let at = ((timeout - self.origin).as_micros() as Micros).max(self.now) + 1;
            if line.timer.replace(at) != Some(at) {
                self.timers.push(at, end);
            }
        }
        Ok(())
    }

    fn add_line(
        &mut self,
        me: NodeIndex,
        peer: NodeIndex,
        (handle, connection): (ConnectionHandle, Connection),
    ) -> ConnectionHandle {
        let (outgoing, incoming) = Default::default();
        self.lines.insert((me, handle), Line { connection, peer, outgoing, incoming, timer: None });
        self.routes.entry((me, peer)).or_insert(handle);
        handle
    }

    fn touch(&mut self, end: End) -> &mut Line {
        self.touched.insert(end);
        self.lines.get_mut(&end).expect("lines are never removed")
    }
}

impl Line {
    /// Moves into the stream as much as it takes, which before the handshake is nothing.
    fn write(&mut self) {
        let (stream, queue) = &mut self.outgoing;
        if queue.is_empty() || self.connection.is_handshaking() {
            return;
        }
        *stream = stream.or_else(|| self.connection.streams().open(Dir::Uni));
        if let Some(Ok(taken)) = stream.map(|id| self.connection.send_stream(id).write(queue)) {
            queue.drain(..taken);
        }
    }

    fn read(&mut self, me: NodeIndex, frames: &mut Vec<Frame>) -> Result<()> {
        while let Some(event) = self.connection.poll() {
            if let Event::ConnectionLost { reason } = event {
                bail!("{me} lost its connection to {}: {reason}", self.peer);
            }
        }
        let (stream, received) = &mut self.incoming;
        *stream = stream.or_else(|| self.connection.streams().accept(Dir::Uni));
        let Some(stream) = *stream else { return Ok(()) };
        let mut stream = self.connection.recv_stream(stream);
        let mut chunks = stream.read(true)?;
        while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
            received.extend_from_slice(&chunk.bytes);
        }
        // Whether this made anything to send is moot: the line is looked at in any case.
        let _ = chunks.finalize();
        while let Some((length, rest)) = received.split_first_chunk::<4>()
            && let Some(bytes) = rest.get(..u32::from_be_bytes(*length) as usize)
        {
            frames.push(Frame { from: self.peer, to: me, bytes: bytes.to_vec() });
            received.drain(..length.len() + bytes.len());
        }
        Ok(())
    }
}

fn socket(node: NodeIndex) -> SocketAddr {
    (std::net::Ipv4Addr::from_bits((10 << 24) + node), PORT).into()
}
