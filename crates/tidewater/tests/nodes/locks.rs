//! Who can get at a node's API, its files and its log.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    os::unix::fs::{FileExt, PermissionsExt},
    path::{Path, PathBuf},
};

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_store::open_encrypted;

use crate::harness::{Node, PATIENCE, PRIVATE, eventually, fails_saying, key_of, tidewater};

/// The whole response to a request with these header lines.
fn ask(node: &Node, request: &str, headers: &[&str]) -> String {
    let mut stream = TcpStream::connect(&node.api.endpoint().url["http://".len()..]).unwrap();
    let headers = headers.join("\r\n");
    let request = format!("{request} HTTP/1.1\r\n{headers}\r\nConnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

fn files_under(path: &Path) -> Vec<PathBuf> {
    let inside = path.read_dir().into_iter().flatten();
    inside.flat_map(|entry| files_under(&entry.unwrap().path())).chain([path.to_owned()]).collect()
}

/// Whether some text is anywhere in the memory that a node can write to.
fn is_in_memory(node: &Node, text: &str) -> bool {
    let process = PathBuf::from(format!("/proc/{}", node.process.0.id()));
    let memory = fs::File::open(process.join("mem")).unwrap();
    let maps = fs::read_to_string(process.join("maps")).unwrap();
    let mut regions = maps.lines().filter_map(|line| line.split_once(" rw-p")?.0.split_once('-'));
    regions.any(|(start, end)| {
        let [start, end] = [start, end].map(|at| u64::from_str_radix(at, 16).unwrap());
        let mut bytes = vec![0; (end - start) as usize];
        memory.read_exact_at(&mut bytes, start).is_ok()
            && bytes.windows(text.len()).any(|found| found == text.as_bytes())
    })
}

#[test]
fn every_route_needs_the_whole_token() {
    let node = Node::start();
    let token = &node.api.endpoint().token;
    let document = tidewater::api::openapi(tidewater::server::routes());
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.len() >= 20);
    for (path, methods) in paths {
        for method in methods.as_object().unwrap().keys() {
            let request = format!("{} {}", method.to_uppercase(), path.replace(['{', '}'], ""));
            for offered in ["", &token[..token.len() - 1], &format!("{token}x")] {
                let headers = ["Host: localhost", &format!("Authorization: Bearer {offered}")];
                let response = ask(&node, &request, &headers);
                assert!(response.starts_with("HTTP/1.1 401"), "{request}: {response}");
            }
        }
    }
}

#[test]
fn another_web_page_is_refused_even_with_the_token() {
    let node = Node::start();
    let token = format!("Authorization: Bearer {}", node.api.endpoint().token);
    let own = ask(&node, "GET /v1/me", &[&token, "Host: localhost", "Origin: http://localhost"]);
    assert!(own.starts_with("HTTP/1.1 200"), "{own}");
    assert!(own.contains("content-security-policy: default-src 'none'"), "{own}");
    assert!(!own.contains("access-control-allow"), "{own}");

    for foreign in ["Host: evil.example", "Host: localhost\r\nOrigin: http://evil.example"] {
        let response = ask(&node, "GET /v1/me", &[&token, foreign]);
        assert!(response.starts_with("HTTP/1.1 403"), "{response}");
    }
}

#[test]
fn files_are_private_and_neither_they_nor_the_log_hold_what_was_said() {
    let (a, b) = (Node::start(), Node::start());
    let words = ["Harbour Medic", "Night Shift", "insulin at the school"];
    a.cli(&["name", words[0]]);
    let group = a.found(&[&b]);
    a.cli(&["group", "rename", "ops", words[1]]);
    a.send(group, words[2]);
    b.await_inbox(&words[2..]);
    eventually("it is logged", || b.log().contains("message shown"));

    for node in [&a, &b] {
        let log = node.log();
        let identity = fs::read_to_string(node.data.join("identity")).unwrap();
        let secrets = [identity.split_whitespace().last().unwrap(), &node.api.endpoint().token];
        for private in words.iter().chain(&secrets) {
            assert!(!log.contains(private), "the log has {private:?}");
        }
        for path in files_under(&node.data) {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
            let bytes = fs::read(&path).unwrap_or_default();
            let content = String::from_utf8_lossy(&bytes);
            assert!(!words.iter().any(|word| content.contains(word)), "{path:?}");
        }
    }
}

#[test]
fn a_locked_identity_starts_only_with_its_passphrase() {
    let mut node = Node::start();
    let (id, group) = (node.me().id, node.found(&[]));
    node.kill();
    let [right, wrong] = ["right", "wrong"].map(|name| {
        let path = node.data.with_file_name(name);
        fs::write(&path, format!("the {name} words\n")).unwrap();
        path.to_str().unwrap().to_owned()
    });
    node.cli(&["identity", "lock", "--passphrase-file", &right]);

    let with = |file| [&PRIVATE[..], &["--passphrase-file", file]].concat();
    fails_saying(tidewater(&node.data).arg("node").args(PRIVATE), "a passphrase is needed");
    fails_saying(tidewater(&node.data).arg("node").args(with(&wrong)), "wrong passphrase");
    let unlocked = Node::start_in(&node.data, &with(&right));
    assert_eq!(unlocked.me().id, id);
    assert!(unlocked.group(group).is_some());
    assert!(!is_in_memory(&unlocked, "the right words"));
}

#[test]
fn what_a_node_has_let_go_of_is_gone_from_its_memory() {
    let node = Node::start();
    let token = &node.api.endpoint().token;
    assert!(is_in_memory(&node, token), "what it holds on to can't be seen either");

    // No code of ours ever sees this one, so nothing wipes it by hand.
    let secret = "under the third pier ".repeat(2_000);
    ask(&node, "GET /v1/me", &["Host: localhost", &format!("Cookie: {secret}")]);
    eventually("it is wiped", || !is_in_memory(&node, &secret[..84]));
}

/// Or the text would outlive the message, once that has expired.
#[test]
fn a_message_that_was_typed_in_the_app_leaves_no_text_in_its_index() {
    let mut a = Node::start();
    let group = a.found(&[]);
    // As the page does it.
    let (draft, text) = (format!("/v1/app/conversations/{group}/draft"), "The safe house is at 12");
    a.api.put::<Value>(&draft, json!({ "text": text })).unwrap();
    a.send(group, text);
    a.api.put::<Value>(&draft, json!({ "text": "" })).unwrap();
    a.kill();

    // Its thief opens the index as it was after each page of its log.
    let (key, log) = (key_of(&a.data, "conversation index"), a.data.join("conversations.db-wal"));
    let log = fs::read(log).unwrap_or_default();
    for end in [0].into_iter().chain((32..=log.len()).step_by(24 + 4096)) {
        let copy = TempDir::new().unwrap();
        fs::copy(a.data.join("conversations.db"), copy.path().join("c")).unwrap();
        fs::write(copy.path().join("c-wal"), &log[..end]).unwrap();
        let index = open_encrypted(&copy.path().join("c"), &key).unwrap();
        let found = index.query_row("SELECT content FROM draft", [], |row| row.get::<_, String>(0));
        assert!(!found.as_ref().is_ok_and(|it| it.contains(text)), "{found:?}");
    }
}

#[test]
fn a_pairing_code_that_never_comes_is_not_waited_for() {
    let node = Node::start();
    let headers = ["Host: localhost", "Content-Type: application/json", "Content-Length: 20"];
    assert!(ask(&node, "POST /pair", &headers).starts_with("HTTP/1.1 408"));
}

#[test]
fn a_stream_is_not_resumed_from_a_place_that_is_no_cursor() {
    let node = Node::start();
    let token = format!("Authorization: Bearer {}", node.api.endpoint().token);
    let response =
        ask(&node, "HEAD /v1/events/stream", &["Host: localhost", &token, "Last-Event-ID: 7x"]);
    assert!(response.starts_with("HTTP/1.1 400"), "{response}");
}

/// The system gives root the entries in /proc of a process that it would not dump, even to a pipe.
#[test]
fn no_core_dump_is_made_of_a_node_wherever_it_would_go() {
    use std::os::unix::{fs::MetadataExt, process::CommandExt};
    let home = tempfile::TempDir::new().unwrap();
    let (data, program) = (home.path().join("data"), home.path().join("tidewater"));
    let mut command = tidewater(&data);
    if rustix::process::getuid().is_root() {
        const NOBODY: u32 = 65534;
        std::os::unix::fs::chown(home.path(), Some(NOBODY), None).unwrap();
        crate::harness::succeeds(
            std::process::Command::new("cp").arg(command.get_program()).arg(&program),
        );
        command = std::process::Command::new(&program);
        command.arg("--data").arg(&data).uid(NOBODY);
    }
    let node = Node::start_as(command, &data, &crate::harness::PRIVATE);
    assert_eq!(fs::metadata(format!("/proc/{}/mem", node.process.0.id())).unwrap().uid(), 0);
}
