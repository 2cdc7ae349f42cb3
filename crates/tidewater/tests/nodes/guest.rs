//! A phone as its gate sees it: TLS that trusts one authority, and a WebSocket.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr, TcpStream},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use data_encoding::BASE64;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use socket2::{Domain, Socket, Type};
use tidewater::{
    api::gate::{Datagram, ToGate, ToGuest},
    gate::GateStatus,
};
use tungstenite::{ClientRequestBuilder, Message, WebSocket};

type Tls = StreamOwned<ClientConnection, TcpStream>;

/// A folder for `TIDEWATER_PHONE_PROGRAM`. A desk only hands those files on, so no browser's toolchain is needed.
pub fn program_in(home: &std::path::Path) -> PathBuf {
    ["node.js.gz", "node_bg.wasm.gz"]
        .iter()
        .for_each(|name| fs::write(home.join(name), name).unwrap());
    home.to_owned()
}

/// What a phone has from its desk.
pub struct Installed {
    pub origin: String,
    pub gate_name: String,
    /// The address that it calls from, unless the system is to choose.
    pub ip: Ipv4Addr,
    trust: Arc<ClientConfig>,
}

impl Installed {
    #[expect(deprecated, reason = "ring is the one provider, as in the program")]
    pub fn at(GateStatus { gate, desk, .. }: GateStatus) -> Installed {
        let (desk, mut roots) = (desk.unwrap(), RootCertStore::empty());
        roots.add(BASE64.decode(desk.certificate.unwrap().as_bytes()).unwrap().into()).unwrap();
        Installed {
            origin: desk.link.trim_end_matches('/').to_owned(),
            gate_name: gate.unwrap().names.remove(0),
            ip: Ipv4Addr::UNSPECIFIED,
            trust: ClientConfig::builder()
                .with_root_certificates(roots)
                .with_no_client_auth()
                .into(),
        }
    }

    pub fn connect(&self, name: &str, at: SocketAddr) -> Tls {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from((self.ip, 0)).into()).unwrap();
        socket.connect(&at.into()).unwrap();
        let stream = TcpStream::from(socket);
        stream.set_read_timeout(Some(Duration::from_secs(90))).unwrap();
        let tls = ClientConnection::new(self.trust.clone(), name.to_owned().try_into().unwrap());
        StreamOwned::new(tls.unwrap(), stream)
    }

    /// The line and its lease, or why there is none.
    pub fn dial(&self, at: SocketAddr, ticket: usize) -> Result<Guest, String> {
        let url = format!("wss://{}/{ticket:032}", self.gate_name).parse().unwrap();
        let request = ClientRequestBuilder::new(url).with_header("origin", &self.origin);
        let opened = tungstenite::client(request, self.connect(&self.gate_name, at));
        let mut guest = Guest { line: opened.map_err(|it| it.to_string())?.0, address: at };
        guest.address = guest
            .told(|it| if let ToGuest::Lease(it) = it { Some(it.addresses[0]) } else { None })?;
        Ok(guest)
    }
}

#[derive(Debug)]
pub struct Guest {
    pub line: WebSocket<Tls>,
    pub address: SocketAddr,
}

impl Guest {
    pub fn say(&mut self, what: &ToGate) {
        self.line.send(Message::text(serde_json::to_string(what).unwrap())).unwrap();
    }

    pub fn send(&mut self, peer: SocketAddr, bytes: &[u8]) {
        self.line.send(Message::binary(Datagram { peer, ttl: None, bytes }.to_frame())).unwrap();
    }

    /// The first text that `pick` takes, or how the line ended.
    pub fn told<T>(&mut self, mut pick: impl FnMut(ToGuest) -> Option<T>) -> Result<T, String> {
        loop {
            match self.line.read().map_err(|it| it.to_string())? {
                Message::Text(text) => {
                    if let Some(picked) = pick(serde_json::from_str(&text).unwrap()) {
                        return Ok(picked);
                    }
                }
                Message::Close(Some(frame)) => return Err(format!("closed with {}", frame.code)),
                _ => {}
            }
        }
    }

    /// The next datagram, and whom it is from.
    pub fn receive(&mut self) -> (SocketAddr, Vec<u8>) {
        loop {
            if let Message::Binary(frame) = self.line.read().unwrap() {
                let Datagram { peer, bytes, .. } = Datagram::from_frame(&frame).unwrap();
                return (peer, bytes.to_vec());
            }
        }
    }

    /// Sends what any node answers, and waits for that. All that was sent before has then been dealt with.
    pub fn reaches(&mut self, node: SocketAddr) {
        let challenge = tidewater_core::net::Challenge::new([200, 1, 2]);
        self.send(node, &challenge.datagram());
        while !matches!(self.receive(), (from, it) if from == node && challenge.is_met_by(&it)) {}
    }
}
