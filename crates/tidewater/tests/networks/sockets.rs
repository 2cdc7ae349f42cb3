//! The node's socket by itself, on a real kernel's routers, queues and ARP.

use std::{
    net::{SocketAddr, UdpSocket},
    time::Duration,
};

use tidewater::{driver::Socket, interfaces::Link};
use tidewater_core::Arrival;
use tokio::sync::watch;

use crate::lab::{Host, Lease, Wifi, need};

fn host_on(wifi: &Wifi) -> Host {
    let host = Host::new();
    host.sh("echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad");
    wifi.join(&host);
    host
}

fn peer_on(host: &Host) -> UdpSocket {
    let peer = host.within(|| UdpSocket::bind("[::]:4747").unwrap());
    peer.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    peer
}

fn at(ip: &str) -> SocketAddr {
    SocketAddr::new(ip.parse().unwrap(), 4747)
}

fn with_socket(host: &Host, bind: &str, test: impl AsyncFnOnce(&mut Socket) + Send) {
    host.within(|| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async { test(&mut Socket::bind(at(bind)).unwrap()).await });
    });
}

/// Has a peer send until something of its arrives.
async fn hear(socket: &mut Socket, peer: &UdpSocket, to: &str, from: &str) -> Arrival {
    for _ in 0..600 {
        peer.send_to(b"here", at(to)).ok();
        let mut heard = None;
        while tokio::time::timeout(Duration::from_millis(100), socket.readable()).await.is_ok() {
            socket.receive_batch(|it, _| heard = heard.or((it.from == at(from)).then_some(it)));
        }
        if let Some(arrival) = heard {
            return arrival;
        }
    }
    panic!("nothing came from {from}");
}

#[test]
fn a_datagram_shows_whether_it_has_crossed_a_router_in_either_family() {
    need!();
    let (ipv4, ipv6) =
        (["10.1.0.2", "10.1.0.3", "10.2.0.2"], ["fd00:1::2", "fd00:1::3", "fd00:2::2"]);
    for (lease, bind, [own, near, far]) in
        [(Lease::Ipv4, "::", ipv4), (Lease::Ipv4, "0.0.0.0", ipv4), (Lease::Ipv6, "::", ipv6)]
    {
        let router = Host::router();
        let [here, there] = [1, 2].map(|number| Wifi::new(&router, number, lease));
        let hosts = [&here, &here, &there].map(host_on);
        let peers = [(peer_on(&hosts[1]), near, 0), (peer_on(&hosts[2]), far, 1)];
        with_socket(&hosts[0], bind, async |socket| {
            for (peer, from, routers) in &peers {
                assert_eq!(hear(socket, peer, own, from).await.routers(), Some(*routers));
            }
        });
    }
}

#[test]
fn datagrams_that_wait_for_arp_leave_room_for_a_neighbour_who_answers_and_for_other_subnets() {
    need!();
    let router = Host::router();
    let [here, there] = [1, 2].map(|number| Wifi::new(&router, number, Lease::Ipv4));
    let hosts = [&here, &here, &there].map(host_on);
    // So that the test needs no speed, what waits does so for minutes.
    hosts[0].sh("echo 100000 > /proc/sys/net/ipv4/neigh/wlan0/retrans_time_ms");
    let (near, far) = (peer_on(&hosts[1]), peer_on(&hosts[2]));
    with_socket(&hosts[0], "::", async |socket| {
        let link = Link { index: 0, ip: at("10.1.0.2").ip(), prefix: 24 };
        socket.follow(watch::channel(vec![link]).1);
        hear(socket, &near, "10.1.0.2", "10.1.0.3").await;
        let absent = (100..200).map(|host| at(&format!("10.1.0.{host}"))).cycle().take(10_000);
        assert!(absent.filter(|&to| socket.send(to, &[0; 1200]).is_err()).count() > 0);
        for (peer, to) in [(&near, "10.1.0.3"), (&far, "10.2.0.2")] {
            socket.send(at(to), &[7; 1200]).unwrap();
            assert_eq!(peer.recv(&mut [0; 1500]).unwrap(), 1200);
        }
    });
}

#[test]
fn a_datagram_that_the_machines_own_queue_drops_is_known_to_have_failed() {
    need!("tc");
    for (lease, own, to) in
        [(Lease::Ipv4, "10.1.0.2", "10.1.0.3"), (Lease::Ipv6, "fd00:1::2", "fd00:1::3")]
    {
        let router = Host::router();
        let wifi = Wifi::new(&router, 1, lease);
        let hosts = [&wifi, &wifi].map(host_on);
        let peer = peer_on(&hosts[1]);
        with_socket(&hosts[0], "::", async |socket| {
            hear(socket, &peer, own, to).await;
            socket.send(at(to), b"resolved").unwrap();
            peer.recv(&mut [0; 100]).unwrap();
            hosts[0].sh("tc qdisc add dev wlan0 root pfifo limit 0");
            let error = socket.send(at(to), b"dropped").unwrap_err();
            assert_eq!(error.raw_os_error(), Some(rustix::io::Errno::NOBUFS.raw_os_error()));
        });
    }
}
