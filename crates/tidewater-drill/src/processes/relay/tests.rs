use std::time::{Duration, Instant};

use super::*;
use crate::scenario::LinkKeys;

const DELAY: Duration = Duration::from_millis(30);

fn setup(nodes: NodeIndex) -> Setup {
    let link = LinkKeys { delay_ms: Some(DELAY.as_millis() as f64), ..LinkKeys::default() };
    Setup { link, ..Setup::new(nodes, "unused".into()) }
}

/// A bare socket where a node's process would listen.
fn stand_in(relay: &Relay, node: NodeIndex) -> UdpSocket {
    let socket = UdpSocket::bind((link::private_ip(node), 0)).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    relay.attach(node, Some(socket.local_addr().unwrap().port()));
    socket
}

fn next(socket: &UdpSocket) -> (Vec<u8>, SocketAddr) {
    let mut buffer = [0; 64];
    let (len, from) = socket.recv_from(&mut buffer).unwrap();
    (buffer[..len].to_vec(), from)
}

#[test]
fn a_datagram_comes_from_its_senders_public_address_and_no_sooner_than_the_delay() {
    let (relay, _threads) = Relay::start(&setup(2), Clock::start(), None).unwrap();
    let (a, b) = (stand_in(&relay, 0), stand_in(&relay, 1));
    let sent = Instant::now();
    a.send_to(b"hello", relay.public_address(1)).unwrap();
    assert_eq!(next(&b), (b"hello".to_vec(), relay.public_address(0)));
    assert!(sent.elapsed() >= DELAY - Duration::from_millis(1));
    assert_eq!(relay.take_air(), Air { bytes: 33, datagrams: 1 });
}

#[test]
fn the_old_address_of_a_moved_node_is_dead() {
    let (relay, _threads) = Relay::start(&setup(2), Clock::start(), None).unwrap();
    let (a, b, old) = (stand_in(&relay, 0), stand_in(&relay, 1), relay.public_address(1));
    relay.move_node(1);
    a.send_to(b"old", old).unwrap();
    thread::sleep(DELAY);
    a.send_to(b"new", relay.public_address(1)).unwrap();
    assert_eq!(next(&b).0, b"new");
}

#[test]
fn a_trunk_carries_datagrams_to_another_machines_relay() {
    let sockets = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let machine_of: Vec<_> = sockets.iter().map(|socket| socket.local_addr().unwrap()).collect();
    let (clock, mut nodes) = (Clock::start(), 0..);
    let [(here, _here_threads), (there, _there_threads)] = sockets.map(|socket| {
        let setup = Setup { share: [nodes.next().unwrap()].into(), ..setup(2) };
        let trunk = Trunk { socket, machine_of: machine_of.clone() };
        Relay::start(&setup, clock.clone(), Some(trunk)).unwrap()
    });
    let (a, b) = (stand_in(&here, 0), stand_in(&there, 1));
    a.send_to(b"hello", Address::first(1).socket(here.port)).unwrap();
    assert_eq!(next(&b), (b"hello".to_vec(), Address::first(0).socket(there.port)));
}

/// A benchmark: `cargo test --release -p tidewater-drill relay_under_load -- --ignored --nocapture`.
#[test]
#[ignore = "measures speed"]
fn relay_under_load() {
    for per_second in [40_000, 160_000, 400_000] {
        let mut setup = setup(1000);
        (setup.link.jitter_ms, setup.link.node_kbit_s) = (Some(10.0), Some(20_000.0));
        let (relay, _threads) = Relay::start(&setup, Clock::start(), None).unwrap();
        relay.change_links(&LinkFault::EndSetUp);
        let sockets: Vec<_> = (0..1000).map(|node| stand_in(&relay, node)).collect();
        let (start, senders) = (Instant::now(), sockets.chunks(250));
        let send = |sockets: &[UdpSocket]| {
            for ms in 0..3000 {
                thread::sleep(Duration::from_millis(ms).saturating_sub(start.elapsed()));
                for _ in 0..per_second / 4000 {
                    let to = Address::first(fastrand::u32(..1000)).socket(relay.port);
                    fastrand::choice(sockets).unwrap().send_to(&[0; 300], to).unwrap();
                }
            }
        };
        thread::scope(|scope| senders.for_each(|sockets| drop(scope.spawn(|| send(sockets)))));
        let took = start.elapsed();
        thread::sleep(4 * DELAY);
        println!("{per_second} a second, in {took:.1?}: {}", relay.confess().unwrap());
    }
}
