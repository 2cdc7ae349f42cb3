//! The gate's limits. Everything that a guest writes to here is a socket or a node of the test's own.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream, UdpSocket},
    thread,
    time::{Duration, Instant},
};

use serde_json::json;
use tempfile::TempDir;
use tidewater::{
    api::gate::{ToGate, ToGuest},
    gate::{GateStatus, MOST_GUESTS, MOST_GUESTS_EACH},
};
use tungstenite::Message;

use crate::{
    guest::{Installed, program_in},
    harness::{Node, PRIVATE, eventually, fails_saying, refusal, tidewater},
};

pub const ANY_PORT: [&str; 2] = ["--address", "127.0.0.1:0"];

/// Starts the node of this folder so that it can be a desk.
pub fn start_with_program(data: &std::path::Path, home: &TempDir) -> Node {
    let mut command = tidewater(data);
    command.env("TIDEWATER_PHONE_PROGRAM", program_in(home.path()));
    Node::start_as(command, data, &PRIVATE)
}

pub fn desk() -> (Node, Installed, TempDir) {
    let home = TempDir::new().unwrap();
    let desk = start_with_program(&home.path().join("desk"), &home);
    desk.cli(&[&["desk", "open"], &ANY_PORT[..]].concat());
    let phone = Installed::at(desk.api.get("/v1/gate").unwrap());
    (desk, phone, home)
}

pub fn address(node: &Node) -> SocketAddr {
    let address = node.api.get::<GateStatus>("/v1/gate").unwrap().gate.unwrap().address;
    eventually("it listens", || TcpStream::connect(address).is_ok());
    address
}

pub fn page(phone: &Installed, (name, host): (&str, &str), at: SocketAddr, path: &str) -> String {
    let (mut stream, mut page) = (phone.connect(name, at), String::new());
    let asked = write!(stream, "GET {path} HTTP/1.1\r\nhost: {host}\r\nconnection: close\r\n\r\n");
    asked.and_then(|()| stream.read_to_string(&mut page)).map_or_else(|it| it.to_string(), |_| page)
}

fn service() -> (UdpSocket, SocketAddr) {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

#[test]
fn a_box_takes_the_desks_phones_after_a_restart_too_and_can_serve_them_no_code() {
    let ((desk, phone, home), mut camp) = (desk(), Node::start());
    let file = home.path().join("gate.key").display().to_string();
    fails_saying(tidewater(&camp.data).args(["gate", "open"]).args(ANY_PORT), "no gate's key");
    desk.cli(&["gate", "key", &file]);
    camp.cli(&[&["gate", "open", &file], &ANY_PORT[..]].concat());
    camp.kill();
    camp.start_again();
    let mut guest = phone.dial(address(&camp), 1).unwrap();
    guest.told(|it| (it == ToGuest::Carrier(camp.me().card)).then_some(())).unwrap();
    guest.reaches(desk.api.endpoint().listen);

    let (gate, host) = (&*phone.gate_name, phone.origin.trim_start_matches("https://"));
    let app = host.split(':').next().unwrap();
    assert!(page(&phone, (app, host), address(&desk), "/worker.js").contains("const BUILD"));
    assert!(page(&phone, (app, host), address(&desk), "/v1/me").starts_with("HTTP/1.1 404"));
    assert!(page(&phone, (gate, gate), address(&desk), "/worker.js").starts_with("HTTP/1.1 404"));
    assert!(page(&phone, (gate, host), address(&camp), "/worker.js").starts_with("HTTP/1.1 404"));
    assert!(page(&phone, (app, host), address(&camp), "/worker.js").contains("fatal alert"));
    fails_saying(tidewater(&camp.data).args(["desk", "open"]), "only a gate's key");
    assert_eq!(refusal(camp.api.get::<()>("/v1/gate/key?desk=true")), "409 no_desk_key");

    camp.cli(&["gate", "close"]);
    assert!(guest.told(|_| None::<()>).is_err());
}

#[test]
fn a_gate_whose_store_is_set_aside_carries_mail_and_one_that_was_told_not_to_does_not() {
    let ((desk, _, _home), mut camp) = (desk(), Node::start());
    let mut key: serde_json::Value = desk.api.get("/v1/gate/key").unwrap();
    key["address"] = json!(ANY_PORT[1]);
    camp.api.put::<GateStatus>("/v1/gate", &key).unwrap();
    camp.stop();
    std::fs::write(camp.data.join("store/rows.db"), [7; 8192]).unwrap();
    camp.start_again();
    eventually("it carries mail", || camp.cli(&["mail"]).contains("Carrying"));
    camp.cli(&["mail", "carry", "off"]);
    camp.stop();
    camp.start_again();
    address(&camp);
    assert!(camp.cli(&["mail"]).contains("carries no mail"));
}

#[test]
fn a_box_with_no_gate_carries_mail_after_its_store_is_set_aside() {
    let mut camp = Node::start();
    camp.cli(&["mail", "carry", "on"]);
    camp.stop();
    std::fs::write(camp.data.join("store/rows.db"), [7; 8192]).unwrap();
    camp.start_again();
    assert!(camp.cli(&["mail"]).contains("Carrying"), "it has stopped carrying");
}

#[test]
fn a_desk_has_no_worker_for_a_phone_of_a_later_disk_format() {
    let (desk, phone, _home) = desk();
    let host = phone.origin.trim_start_matches("https://");
    let get =
        |path: &str| page(&phone, (host.split(':').next().unwrap(), host), address(&desk), path);
    let [own, later] = [0, 1].map(|it| format!("/worker-{}.js", tidewater_core::DISK_VERSION + it));
    assert!(get("/js/node/gate.js").contains(&own) && get(&own).contains("const BUILD"));
    assert!(get(&later).starts_with("HTTP/1.1 404"));
}

#[test]
fn a_damaged_key_or_another_teams_is_refused_and_changes_nothing() {
    let ((desk, phone, _home), (other, _, _other_home)) = (desk(), desk());
    let theirs: serde_json::Value = other.api.get("/v1/gate/key").unwrap();
    assert_eq!(refusal(desk.api.put::<()>("/v1/gate", &theirs)), "409 other_gate_key");
    let cut = json!({ "key": theirs["key"].as_str().unwrap()[..500] });
    assert_eq!(refusal(desk.api.put::<()>("/v1/gate", cut)), "400 bad_gate_key");
    assert_eq!(
        refusal(desk.api.put::<()>("/v1/desk", json!({ "plain": true }))),
        "400 bad_address"
    );
    let taken = json!({ "address": address(&other) });
    assert_eq!(refusal(desk.api.put::<()>("/v1/desk", taken)), "400 bad_address");
    phone.dial(address(&desk), 1).unwrap();
}

#[test]
fn a_service_that_is_no_node_gets_none_of_a_guests_bytes_whatever_it_answers() {
    let ((desk, phone, _home), (echo, at)) = (desk(), service());
    let (mut guest, mut buffer) = (phone.dial(address(&desk), 1).unwrap(), [0; 100]);
    for _ in 0..3 {
        guest.send(at, b"flush_all");
        guest.reaches(desk.api.endpoint().listen);
        let (length, from) = echo.recv_from(&mut buffer).unwrap();
        assert_eq!((&buffer[3..length], from), (&[0; 19][..], guest.address));
        echo.send_to(&buffer[..length], from).unwrap();
        assert_eq!(guest.receive().0, at);
        thread::sleep(Duration::from_millis(150));
    }
    assert!(echo.recv(&mut buffer).is_err());
}

#[test]
fn a_guest_who_floods_gets_no_more_through_than_its_share() {
    let ((desk, phone, _home), (node, at)) = (desk(), service());
    let (began, mut buffer) = (Instant::now(), [0; 1200]);
    let mut guest = phone.dial(address(&desk), 1).unwrap();
    guest.send(at, b"first");
    guest.reaches(desk.api.endpoint().listen);
    node.recv(&mut buffer).unwrap();
    node.send_to(&[&[3], &buffer[..3]].concat(), guest.address).unwrap();
    let counter = thread::spawn(move || {
        let all = std::iter::from_fn(|| node.recv(&mut buffer).ok());
        all.fold((0, 0.0), |(sum, _), length| (sum + length, began.elapsed().as_secs_f64()))
    });
    (0..30_000).for_each(|_| guest.send(at, &[7; 1200]));
    let (bytes, seconds) = counter.join().unwrap();
    assert!(bytes > 50_000 && (bytes as f64) < 1e6 + 5e5 * seconds, "{bytes} in {seconds} s");
}

#[test]
fn a_ticket_keeps_its_port_and_one_address_gets_only_a_few() {
    let (desk, mut phone, _home) = desk();
    let at = address(&desk);
    let mut guests = Vec::from_iter((0..MOST_GUESTS_EACH).map(|it| phone.dial(at, it).unwrap()));
    assert_eq!(phone.dial(at, 99).unwrap_err(), "closed with 1013");
    let again = phone.dial(at, 0).unwrap();
    assert_eq!(again.address, guests[0].address);
    assert_eq!(guests[0].told(|_| None::<()>).unwrap_err(), "closed with 1000");

    phone.origin = "https://elsewhere.example".into();
    assert!(phone.dial(at, 0).unwrap_err().contains("403"));
}

#[cfg(target_os = "linux")]
#[test]
fn a_phone_gets_into_a_gate_that_a_few_addresses_have_filled() {
    let (desk, mut phone, _home) = desk();
    let (at, mut crowd) = (address(&desk), Vec::new());
    for ticket in 0..MOST_GUESTS {
        phone.ip = [127, 0, 1, 1 + (ticket / MOST_GUESTS_EACH) as u8].into();
        crowd.push(phone.dial(at, ticket).unwrap());
        // They stay awake. One who has been too slow for that only makes room.
        let beat = Message::text(serde_json::to_string(&ToGate::Beat).unwrap());
        crowd.retain_mut(|it| it.line.send(beat.clone()).is_ok());
    }
    phone.ip = [127, 0, 2, 1].into();
    phone.dial(at, 900).expect("the phone is kept out").reaches(desk.api.endpoint().listen);
}

#[test]
fn guests_are_told_of_each_other_and_one_who_falls_silent_is_given_up() {
    let ((desk, phone, _home), [ana, shy]) = (desk(), [Node::start(), Node::start()]);
    let [mut first, mut hidden, mut second] =
        [1, 2, 3].map(|it| phone.dial(address(&desk), it).unwrap());
    hidden.say(&ToGate::Card { card: shy.me().card, is_findable: false });
    hidden.reaches(desk.api.endpoint().listen);
    for nonsense in
        [Message::text("{"), Message::binary(vec![1, 2]), Message::binary(vec![9; 2000])]
    {
        first.line.send(nonsense).unwrap();
    }
    first.say(&ToGate::Card { card: ana.me().card, is_findable: true });
    let is_first = |it: &tidewater::api::gate::Heard| {
        assert_ne!(it.from, hidden.address);
        (&it.card, it.from) == (&ana.me().card, first.address)
    };
    second
        .told(|it| matches!(it, ToGuest::Heard(all) if all.iter().any(is_first)).then_some(()))
        .unwrap();
    assert!(desk.cli(&["nearby"]).contains(&ana.me().card));
    eventually("only the one who answers is left", || {
        second.say(&ToGate::Beat);
        desk.api.get::<GateStatus>("/v1/gate").unwrap().gate.unwrap().guests == 1
    });
    assert_eq!(desk.cli(&["nearby"]), "Nobody was found.");
}

#[test]
fn a_desk_hands_out_the_certificate_whose_fingerprint_it_shows_also_after_a_renewal() {
    let (desk, _, _home) = desk();
    let fetch = |command: &[&str]| {
        let shown = serde_json::from_str::<GateStatus>(&desk.cli(command)).unwrap().desk.unwrap();
        let link = shown.trust_link.unwrap();
        let url = format!("http://127.0.0.1:{}tidewater.crt", link.rsplit(':').next().unwrap());
        let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
        let expected = shown.fingerprint.unwrap().replace(':', "");
        eventually("it is handed out", || {
            let der = agent.get(&url).call().and_then(|mut it| it.body_mut().read_to_vec());
            der.is_ok_and(|it| {
                hex::encode_upper(<sha2::Sha256 as sha2::Digest>::digest(it)) == expected
            })
        });
        expected
    };
    assert_ne!(fetch(&["desk", "--json"]), fetch(&["desk", "renew", "--json"]));
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[test]
fn the_doctor_warns_of_a_certificate_only_as_its_end_draws_near() {
    let (desk, _, _home) = desk();
    let mut key: serde_json::Value = desk.api.get("/v1/gate/key").unwrap();
    key["address"] = json!(ANY_PORT[1]);
    let warns = [600, 750].map(|days| {
        let later = crate::shim::Shimmed::with_clock(days * 24 * 3600);
        later.node.api.put::<GateStatus>("/v1/gate", &key).unwrap();
        let said = later.program().arg("doctor").output().unwrap().stdout;
        let said = String::from_utf8(said).unwrap();
        assert!(!said.contains("in no group"), "{said}");
        said.contains("desk renew")
    });
    assert_eq!(warns, [false, true]);
}
