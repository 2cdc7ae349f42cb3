//! What a device takes on trust when it is set up. The Wi-Fi is a relay of the test's own, on loopback.

use std::{
    fs,
    io::{self, BufRead, BufReader, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    process::Stdio,
    thread,
};

use data_encoding::BASE64;
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater::gate::GateStatus;

use crate::{
    gate::{ANY_PORT, address, desk, page, start_with_program},
    harness::{Process, eventually, tidewater},
};

/// The body that a device accepts for a file at this link, over a Wi-Fi that changes the last byte of the answer.
fn fetched_through_a_forger(link: &str, file: &str) -> Option<Vec<u8>> {
    let (scheme, rest) = link.trim_end_matches('/').split_once("://").unwrap();
    let port = rest.rsplit(':').next().unwrap().parse().unwrap();
    let real = SocketAddr::from(([127, 0, 0, 1], port));
    eventually("it listens", || TcpStream::connect(real).is_ok());
    let wifi = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("{scheme}://{}/{file}", wifi.local_addr().unwrap());
    thread::spawn(move || {
        let (mut device, mut server) = (wifi.accept()?.0, TcpStream::connect(real)?);
        let (mut from, mut to, mut answer) = (device.try_clone()?, server.try_clone()?, Vec::new());
        thread::spawn(move || io::copy(&mut from, &mut to));
        server.read_to_end(&mut answer)?;
        answer.iter_mut().rev().take(1).for_each(|it| *it ^= 1);
        device.write_all(&answer)
    });
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    let answer = agent.get(&url).header("connection", "close").call();
    answer.and_then(|mut it| it.body_mut().read_to_vec()).ok()
}

#[test]
#[should_panic(expected = "the phone takes another certificate")]
fn known_issue_a_phone_takes_no_authority_that_was_changed_on_the_way() {
    let (desk, _, _home) = desk();
    let shown = desk.api.get::<GateStatus>("/v1/gate").unwrap().desk.unwrap();
    let real = BASE64.decode(shown.certificate.unwrap().as_bytes()).unwrap();
    let taken = fetched_through_a_forger(&shown.trust_link.unwrap(), "tidewater.crt");
    assert!(taken.is_none_or(|it| it == real), "the phone takes another certificate");
}

#[test]
#[should_panic(expected = "the newcomer takes another program")]
fn known_issue_a_newcomer_takes_no_program_that_was_changed_on_the_way() {
    let (home, real) = (TempDir::new().unwrap(), b"the real package");
    let package = home.path().join("package.deb");
    fs::write(&package, real).unwrap();
    let mut share = tidewater(home.path());
    share.args(["share", "--json", "--address", "127.0.0.1"]).arg(package).stdout(Stdio::piped());
    let (mut share, mut line) = (Process(share.spawn().unwrap()), String::new());
    BufReader::new(share.0.stdout.take().unwrap()).read_line(&mut line).unwrap();
    let shown: Value = serde_json::from_str(&line).unwrap();
    let taken = fetched_through_a_forger(shown["link"].as_str().unwrap(), "package.deb");
    assert!(taken.is_none_or(|it| it == real), "the newcomer takes another program");
}

#[test]
#[should_panic(expected = "the phone takes that desk's program")]
fn known_issue_a_phone_takes_no_other_program_from_whoever_has_a_desks_key() {
    let ((desk, phone, _home), home) = (desk(), TempDir::new().unwrap());
    let other = start_with_program(&home.path().join("other"), &home);
    fs::write(home.path().join("node.js.gz"), "another program").unwrap();
    let mut key: Value = desk.api.get("/v1/gate/key?desk=true").unwrap();
    key["address"] = json!(ANY_PORT[1]);
    other.api.put::<GateStatus>("/v1/gate", &key).unwrap();
    other.cli(&["desk", "open"]);

    let host = phone.origin.trim_start_matches("https://");
    let app = (host.split(':').next().unwrap(), host);
    let [first, second] =
        [desk, other].map(|it| page(&phone, app, address(&it), "/program/node.js"));
    assert!(first.ends_with("node.js.gz"), "{first}");
    assert!(!second.ends_with("another program"), "the phone takes that desk's program");
}
