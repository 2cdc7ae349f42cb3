use std::{
    os::fd::AsRawFd,
    time::{Duration, Instant},
};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};

use super::*;
use crate::{link::Layout, scenario::LinkKeys};

const DELAY: Duration = Duration::from_millis(30);

fn setup(nodes: NodeIndex) -> Setup {
    let link = LinkKeys { delay_ms: Some(DELAY.as_millis() as f64), ..LinkKeys::default() };
    Setup::new(Layout::flat(0, nodes, link), "unused".into())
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

/// The relays of two machines, with one node each.
fn two_machines(setup: &Setup) -> [(Arc<Relay>, Threads); 2] {
    let sockets = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let machine_of: Vec<_> = sockets.iter().map(|socket| socket.local_addr().unwrap()).collect();
    let (clock, mut nodes) = (Clock::start(), 0..);
    sockets.map(|socket| {
        let setup = Setup { share: [nodes.next().unwrap()].into(), ..setup.clone() };
        let trunk = Trunk { socket, machine_of: machine_of.clone() };
        Relay::start(&setup, clock.clone(), Some(trunk)).unwrap()
    })
}

#[test]
fn a_trunk_carries_datagrams_to_another_machines_relay() {
    let [(here, _here_threads), (there, _there_threads)] = two_machines(&setup(2));
    let (a, b) = (stand_in(&here, 0), stand_in(&there, 1));
    a.send_to(b"hello", here.addresses.socket(Address::first(1), here.port)).unwrap();
    assert_eq!(
        next(&b),
        (b"hello".to_vec(), there.addresses.socket(Address::first(0), there.port))
    );
}

#[test]
fn a_datagram_crosses_the_channels_of_two_machines_and_loses_a_ttl_at_each_uplink() {
    let scenario = "
        nodes = 2
        duration_s = 1
        [[cells]]
        name = 'hill'
        [[cells]]
        name = 'ap'
        count = 2
        nodes = '0..2'
        parent = 'hill'
        air = { kbit_s = 264, packet_us = 500 }
        uplink = { kbit_s = 132 }
    ";
    let layout = Layout::of(&scenario.parse().unwrap());
    let [(here, _here_threads), (there, _there_threads)] =
        two_machines(&Setup::new(layout, "unused".into()));
    [&here, &there].iter().for_each(|relay| relay.change_links(&LinkFault::EndSetUp));
    let (a, b) = (stand_in(&here, 0), stand_in(&there, 1));
    setsockopt(&b, sockopt::Ipv4RecvTtl, &true).unwrap();
    a.send_to(b"hello", here.addresses.socket(Address::first(1), here.port)).unwrap();
    let mut control = nix::cmsg_space!(i32);
    let message =
        recvmsg::<()>(b.as_raw_fd(), &mut [], Some(&mut control), MsgFlags::empty()).unwrap();
    assert_eq!(message.cmsgs().unwrap().next(), Some(ControlMessageOwned::Ipv4Ttl(62)));
    let (used, unused) = (Offered { air_us: 1500, uplink_us: 2000 }, Offered::default());
    assert_eq!(here.offered(), [unused, used, unused]);
    assert_eq!(there.offered(), [unused, unused, used]);
}

/// A benchmark: `cargo test --release -p tidewater-drill relay_under_load -- --ignored --nocapture`.
#[test]
#[ignore = "measures speed"]
fn relay_under_load() {
    for per_second in [40_000, 160_000, 400_000] {
        let mut setup = setup(1000);
        (setup.layout.link.jitter_ms, setup.layout.link.node_kbit_s) = (Some(10.0), Some(20_000.0));
        let (relay, _threads) = Relay::start(&setup, Clock::start(), None).unwrap();
        relay.change_links(&LinkFault::EndSetUp);
        let sockets: Vec<_> = (0..1000).map(|node| stand_in(&relay, node)).collect();
        let (start, senders) = (Instant::now(), sockets.chunks(250));
        let send = |sockets: &[UdpSocket]| {
            for ms in 0..3000 {
                thread::sleep(Duration::from_millis(ms).saturating_sub(start.elapsed()));
                for _ in 0..per_second / 4000 {
                    let to =
                        relay.addresses.socket(Address::first(fastrand::u32(..1000)), relay.port);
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
