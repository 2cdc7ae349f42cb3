//! Files, through the API and the command line.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
};

use data_encoding::BASE64;
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater::api::{files::FileUsage, messages::Accepted};
use tidewater_core::{GroupId, MessageId, api::MAX_FILE_BYTES, codec};

use crate::harness::{Node, PRIVATE, eventually, fails_saying, refusal, succeeds, tidewater};

fn noise(size: usize) -> Vec<u8> {
    (0..).flat_map(|at: u32| codec::hash::<32, _>("noise", &at)).take(size).collect()
}

fn upload(node: &Node, group: GroupId, body: Value) -> anyhow::Result<MessageId> {
    Ok(node.api.post::<Accepted>(&format!("/v1/groups/{group}/files"), body)?.id)
}

/// The whole answer to a request of which only the head is sent.
fn raw(node: &Node, line: &str, headers: &str) -> String {
    let endpoint = node.api.endpoint();
    let (host, token) = (endpoint.url.trim_start_matches("http://"), &endpoint.token);
    let (mut stream, mut answer) = (TcpStream::connect(host).unwrap(), String::new());
    let head = format!("host: {host}\r\nauthorization: Bearer {token}\r\nconnection: close");
    write!(stream, "{line} HTTP/1.1\r\n{head}\r\n{headers}\r\n").unwrap();
    stream.read_to_string(&mut answer).unwrap();
    answer
}

#[test]
fn the_largest_file_is_saved_outlasts_kills_and_is_fetched_while_its_sender_is_off() {
    let [mut base, mut boat, mut clinic, mut away] = [(); 4].map(|()| Node::start());
    let group = base.found(&[&boat, &clinic, &away]);
    [&boat, &clinic, &away].iter().for_each(|it| it.accept(group));
    away.stop();
    let (dir, bytes) = (TempDir::new().unwrap(), noise(MAX_FILE_BYTES));
    let plan = dir.path().join("plan día 2.pdf");
    fs::write(&plan, &bytes).unwrap();
    let send =
        ["send", "ops", "Today's plan", "--file", plan.to_str().unwrap(), "--retry-key", "a"];
    let id = base.cli(&send);
    base.kill();
    base.start_again();
    assert_eq!(base.cli(&send), id);
    base.await_saved(group, id.parse().unwrap());
    [&mut base, &mut boat, &mut clinic].into_iter().for_each(Node::kill);
    [&mut clinic, &mut away].into_iter().for_each(Node::start_again);

    away.await_inbox(&["Today's plan"]);
    assert!(
        away.read().ends_with("(file plan día 2.pdf, 10.5 MB) Today's plan"),
        "{}",
        away.read()
    );
    assert!(away.cli(&["log"]).contains("plan día 2.pdf"));
    let mut fetch = tidewater(&away.data);
    fetch.args(["fetch", "ops", &id]).current_dir(dir.path());
    fails_saying(&mut fetch, "is there already");
    fs::remove_file(&plan).unwrap();
    assert_eq!(succeeds(&mut fetch), "./plan día 2.pdf");
    assert!(fs::read(&plan).unwrap() == bytes);

    let blob = away.data.join("files").read_dir().unwrap().next().unwrap().unwrap().path();
    let mut sealed = fs::read(&blob).unwrap();
    assert!(!sealed.windows(16).any(|it| it == &bytes[..16]));
    sealed[5_000_000] ^= 1;
    fs::write(&blob, sealed).unwrap();
    assert!(fetch.args(["--out", "-"]).output().unwrap().stdout == bytes);
}

#[test]
fn a_file_is_given_only_as_inert_bytes_and_its_key_is_never_given() {
    let node = Node::start();
    let group = node.found(&[]);
    let page = "<svg xmlns='http://www.w3.org/2000/svg' onload='alert(1)'/>";
    let body =
        json!({ "name": ".profile", "bytes": BASE64.encode(page.as_bytes()), "preview": "AQ==" });
    let id = upload(&node, group, body).unwrap();
    let answer = raw(&node, &format!("GET /v1/groups/{group}/messages/{id}/file/bytes"), "");
    for part in [
        "type: application/octet-stream",
        "disposition: attachment",
        "nosniff",
        "policy: sandbox",
        page,
    ] {
        assert!(answer.contains(part), "{answer}");
    }
    let events: Vec<Value> = node.api.get("/v1/events?after=0").unwrap();
    let named = events.iter().find_map(|it| it.pointer("/what/accepted/extensions")).unwrap();
    let fields = Vec::from_iter(named[0]["file"].as_object().unwrap().keys());
    assert_eq!(fields, ["hash", "name", "preview", "size"]);
    // It would name a file that nobody can fetch.
    let echo = node.try_send(group, json!({ "text": "", "extensions": named }));
    assert_eq!(refusal(echo), "400 bad_extension");

    let dir = TempDir::new().unwrap();
    let path = node.cli(&["fetch", "ops", &id.to_string(), "--out", dir.path().to_str().unwrap()]);
    assert!(path.ends_with("/_profile"), "{path}");
}

#[test]
fn a_file_past_a_limit_is_refused_with_its_cause_and_leaves_nothing() {
    let node = Node::start_with(&[&PRIVATE[..], &["--files-mb", "8"]].concat());
    let group = node.found(&[]);
    let of_size = |size| BASE64.encode(&vec![0; size]);
    for (body, expected) in [
        (json!({ "name": "a", "bytes": of_size(MAX_FILE_BYTES + 1) }), "413 file_too_long"),
        (json!({ "name": "a", "bytes": "", "preview": of_size(8193) }), "413 file_too_long"),
        (json!({ "name": "../identity", "bytes": "" }), "400 bad_file_name"),
        (json!({ "name": "a", "bytes": "no base64" }), "422 bad_body"),
        (json!({ "name": "a", "bytes": "", "urgent": true }), "422 bad_body"),
        (json!({ "name": "a", "bytes": of_size(1_000_000) }), "409 files_full"),
        (
            json!({ "name": "a", "bytes": "", "message": { "text": "a".repeat(20_000) } }),
            "413 message_too_long",
        ),
    ] {
        assert_eq!(refusal(upload(&node, group, body)), expected);
    }
    let answer =
        raw(&node, &format!("POST /v1/groups/{group}/files"), "content-length: 4000000000\r\n");
    assert!(answer.contains("413") && answer.contains("at most 10 MB"), "{answer}");
    for (path, cause) in [("/dev/zero", "at most 10 MB"), ("/no/such/file", "can't read")] {
        fails_saying(tidewater(&node.data).args(["send", "ops", "--file", path]), cause);
    }
    let text = node.send(group, "only text").to_string();
    fails_saying(tidewater(&node.data).args(["fetch", "ops", &text]), "has a file");
    let FileUsage { taken_bytes, cap_bytes } = node.api.get("/v1/files").unwrap();
    assert_eq!((taken_bytes, cap_bytes), (0, 8_000_000));
}

#[test]
fn deleting_a_group_takes_its_files_off_the_disk() {
    let [base, boat, clinic, depot] = [(); 4].map(|()| Node::start());
    let group = base.found(&[&boat, &clinic, &depot]);
    [&boat, &clinic, &depot].iter().for_each(|it| it.accept(group));
    let id = upload(&boat, group, json!({ "name": "a", "bytes": BASE64.encode(&noise(99_000)) }));
    boat.await_saved(group, id.unwrap());
    assert!(boat.cli(&["status"]).contains("files    99 KB of 2000.0 MB"));
    boat.cli(&["group", "leave", "ops"]);
    eventually("it is deleted", || {
        boat.api.delete::<Value>(&format!("/v1/groups/{group}")).is_ok()
    });
    eventually("the file is gone", || boat.data.join("files").read_dir().unwrap().count() == 0);
}

#[test]
fn twelve_of_the_largest_files_at_once_take_the_memory_of_a_few() {
    let (node, peer) = (Node::start(), Node::start());
    let group = node.found(&[&peer]);
    drop(peer);
    let (bytes, before) = (noise(MAX_FILE_BYTES), crate::pressure::peak_memory_kib(&node));
    let body = json!({ "name": "ramp", "bytes": BASE64.encode(&bytes) }).to_string();
    let (line, endpoint) = (format!("POST /v1/groups/{group}/files"), node.api.endpoint());
    let (host, token) = (endpoint.url.trim_start_matches("http://"), &endpoint.token);
    let send = || {
        let (mut stream, mut answer) = (TcpStream::connect(host).unwrap(), String::new());
        let head = format!("host: {host}\r\nauthorization: Bearer {token}\r\nconnection: close");
        write!(stream, "{line} HTTP/1.1\r\n{head}\r\ncontent-length: {}\r\n\r\n", body.len())
            .unwrap();
        stream.write_all(body.as_bytes()).unwrap();
        stream.read_to_string(&mut answer).unwrap();
        answer
    };
    let answers =
        std::thread::scope(|all| [(); 12].map(|()| all.spawn(send)).map(|it| it.join().unwrap()));
    assert!(answers.iter().all(|it| it.starts_with("HTTP/1.1 200")), "{answers:?}");
    let growth_kib = crate::pressure::peak_memory_kib(&node) - before;
    assert!(growth_kib < 100_000, "peak memory grew by {growth_kib} KiB");
}
