//! Gates with default settings, in two camps with a router between them.

use std::{
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    time::Duration,
};

use serde_json::{Value, json};
use simple_dns::{CLASS, Name, Packet, Question, TYPE, rdata::RData};
use tidewater::{
    api::gate::{ToGate, ToGuest},
    gate::PORT,
};

use crate::{
    guest::Installed,
    lab::{Host, Lease, Wifi, eventually, need},
};

/// Asks as a phone does, by multicast from that protocol's own port; or from any other, as a plain resolver does.
fn look_up(name: &str, from_port: u16) -> SocketAddr {
    let (group, any) = (Ipv4Addr::new(224, 0, 0, 251), Ipv4Addr::UNSPECIFIED);
    let socket = UdpSocket::bind((any, from_port)).unwrap();
    socket.join_multicast_v4(&group, &any).unwrap();
    socket.set_multicast_loop_v4(false).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    let (mut query, mut buffer, mut length) = (Packet::new_query(0), [0; 1500], 0);
    query.questions.push(Question::new(
        Name::new(name).unwrap(),
        TYPE::A.into(),
        CLASS::IN.into(),
        false,
    ));
    eventually("the name is answered", || {
        socket.send_to(&query.build_bytes_vec().unwrap(), (group, 5353)).unwrap();
        socket.recv(&mut buffer).map(|it| length = it).is_ok()
    });
    let RData::A(found) = &Packet::parse(&buffer[..length]).unwrap().answers[0].rdata else {
        panic!()
    };
    (Ipv4Addr::from(found.address), PORT).into()
}

#[test]
fn a_phone_finds_each_camps_gate_by_one_name_and_reaches_only_nodes_through_it() {
    need!();
    let (router, phone) = (Host::router(), Host::new());
    let wifis = [1, 2].map(|number| Wifi::new(&router, number, Lease::Ipv4));
    let (desk, [camp, laptop]) = (wifis[0].node(), wifis[1].nodes());
    desk.put("/v1/desk", json!({}));
    camp.put("/v1/gate", desk.get::<Value>("/v1/gate/key"));
    let app = Installed::at(desk.get("/v1/gate"));
    let at = |address: &str| address.parse::<SocketAddr>().unwrap();

    wifis[0].join(&phone);
    assert_eq!(phone.within(|| look_up(&app.gate_name, 0)), at("10.1.0.2:4751"));
    wifis[1].join(&phone);
    let mut guest = phone.within(|| app.dial(look_up(&app.gate_name, 5353), 1)).unwrap();
    assert_eq!(guest.address, at("10.2.0.2:4800"));

    let service = camp.host.within(|| UdpSocket::bind("[::]:8125")).unwrap();
    for own in ["10.2.0.2:8125", "127.0.0.1:8125", "[::1]:8125"] {
        guest.send(at(own), b"hello");
    }
    ["10.2.0.2:4747", "10.2.0.3:4747", "10.1.0.2:4747"]
        .into_iter()
        .for_each(|it| guest.reaches(at(it)));
    service.set_nonblocking(true).unwrap();
    assert!(service.recv(&mut [0; 100]).is_err());

    let mut guest = phone.within(|| app.dial(at("10.2.0.2:4751"), 1)).unwrap();
    let names_laptop = |it| matches!(it, ToGuest::Heard(all) if all.iter().any(|it| it.from == at("10.2.0.3:4747")));
    guest.told(|it| names_laptop(it).then_some(())).unwrap();
    // Any card that is not on this link will do for the phone's.
    guest.say(&ToGate::Card { card: desk.card(), is_findable: true });
    let id = desk.get::<Value>("/v1/me")["id"].clone();
    eventually("the laptop lists the guest", || {
        guest.say(&ToGate::Beat);
        laptop.get::<Vec<Value>>("/v1/nearby").iter().any(|it| it["id"] == id)
    });
}
