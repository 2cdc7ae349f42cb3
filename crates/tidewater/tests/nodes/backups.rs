//! A backup is where it says, opens without its device and is whole, and brings back no key that was shut out.

use std::{
    fs,
    io::{BufRead, BufReader},
    net::TcpListener,
    path::Path,
    process::{Command, Stdio},
};

use serde_json::Value;
use tidewater::identity::papers;

use crate::{
    gate::{ANY_PORT, start_with_program},
    harness::{Node, PRIVATE, Process, eventually, fails_saying, succeeds, tidewater},
    organisation::Office,
};

/// `tidewater identity` on a data folder, run in the office.
fn identity(office: &Office, data: impl AsRef<Path>, args: &[&str]) -> Command {
    let mut command = tidewater(data.as_ref());
    command.current_dir(&office.0).arg("identity").args(args);
    command
}

const BACK_UP: [&str; 4] = ["backup", "stick", "--passphrase-file", "words"];
const RESTORE: [&str; 4] = ["restore", "stick", "--passphrase-file", "words"];

fn copy(from: &Path, to: &Path) {
    succeeds(Command::new("cp").arg("-a").args([from, to]));
}

#[test]
fn nothing_is_written_to_a_stick_that_is_not_there() {
    let (office, ana) = (Office::open(), Node::start());
    fs::write(office.0.path().join("people.csv"), "Name,Groups\nAna,All").unwrap();
    for mut command in [
        identity(&office, &ana.data, &["backup", "media/ana", "--passphrase-file", "words"]),
        office.run(&["charter", "media/relief", "create", "Relief"]),
        office.run(&["provision", "people.csv", "--charter", "relief", "--out", "media/kit"]),
    ] {
        fails_saying(&mut command, "No such file or directory");
    }
    assert!(!office.0.path().join("media").exists());
}

#[test]
fn a_backup_is_not_locked_with_the_key_file_of_its_device() {
    let (office, ana) = (Office::open(), Node::start());
    let key = ana.data.join("key");
    fs::write(&key, "goes with the device").unwrap();
    fs::write(ana.data.join("config.toml"), format!("passphrase-file = '{}'", key.display()))
        .unwrap();
    ana.cli(&["identity", "lock"]);
    fails_saying(
        &mut identity(&office, &ana.data, &["backup", "stick"]),
        "a passphrase of its own",
    );
    succeeds(&mut identity(
        &office,
        &ana.data,
        &["backup", "stick", "--new-passphrase-file", "words"],
    ));
    succeeds(&mut identity(&office, "new", &RESTORE));
}

#[test]
fn a_backup_has_the_latest_cards_and_opens_whatever_has_become_of_its_lines() {
    let (office, mut ana, ben) = (Office::open(), Node::start(), Node::start());
    ana.found(&[&ben]);
    succeeds(&mut identity(&office, &ana.data, &BACK_UP));
    let (stick, id) = (office.0.path().join("stick"), ana.me().id.to_string());
    ana.stop();
    assert!(!papers(&stick).is_empty() && !papers(&ana.data.join("identity")).is_empty());

    let (text, cards) = (fs::read(&stick).unwrap(), papers(&stick));
    let flipped = |at: usize| [&text[..at], &[text[at] ^ 0x80], &text[at + 1..]].concat();
    for (name, saved, has_cards) in [
        ("marked", [b"\xef\xbb\xbf", &text[..]].concat(), true),
        ("wrapped", Vec::from_iter(text.chunks(72)).join(&b"\r\n"[..]), true),
        ("joined", flipped(text.iter().position(|&it| it == b'\n').unwrap()), false),
        ("damaged", flipped(text.len() - 20), false),
    ] {
        fs::write(&stick, saved).unwrap();
        assert!(succeeds(&mut identity(&office, name, &RESTORE)).contains(&id));
        assert_eq!(papers(&office.0.path().join(name).join("identity")) == cards, has_cards);
    }
}

#[test]
fn a_damaged_identity_is_restored_in_place_by_its_own_backup_alone() {
    let ([own, other], mut ana, ben) =
        ([(); 2].map(|()| Office::open()), Node::start(), Node::start());
    let group = ana.found(&[]);
    succeeds(&mut identity(&own, &ana.data, &BACK_UP));
    succeeds(&mut identity(&other, &ben.data, &BACK_UP));
    let mut locked = fs::read(own.0.path().join("stick")).unwrap();
    locked[60] = if locked[60] == b'A' { b'B' } else { b'A' };
    for damaged in [vec![0; 76], locked] {
        ana.kill();
        fs::write(ana.data.join("identity"), damaged).unwrap();
        fails_saying(&mut identity(&other, &ana.data, &RESTORE), "is left as it is");
        succeeds(&mut identity(&own, &ana.data, &RESTORE));
        ana.start_again();
        assert!(ana.group(group).is_some());
    }
}

#[test]
fn an_identity_that_root_restores_belongs_to_the_owner_of_its_folder() {
    use std::os::unix::fs::{DirBuilderExt, MetadataExt, chown};
    let (office, node) = (Office::open(), Node::start());
    let service = office.0.path().join("service");
    fs::DirBuilder::new().mode(0o700).create(&service).unwrap();
    // Only root can give it away.
    chown(&service, Some(4747), None).ok();
    succeeds(&mut identity(&office, &node.data, &BACK_UP));
    succeeds(&mut identity(&office, &service, &RESTORE));
    let owner = |it: &Path| it.metadata().unwrap().uid();
    assert_eq!(owner(&service.join("identity")), owner(&service));
}

#[test]
fn a_damaged_token_is_replaced() {
    let mut ana = Node::start();
    for damaged in [&[0; 32][..], b"a"] {
        ana.stop();
        fs::write(ana.data.join("api-token"), damaged).unwrap();
        ana.start_again();
        assert_eq!(ana.api.endpoint().token.len(), 32);
        ana.cli(&["status"]);
    }
}

#[test]
fn a_client_sends_nothing_to_the_port_of_a_node_that_has_stopped() {
    let mut ana = Node::start();
    ana.stop();
    let listener = TcpListener::bind(ana.api.endpoint().url.trim_start_matches("http://")).unwrap();
    listener.set_nonblocking(true).unwrap();
    assert!(ana.api.get::<Value>("/v1/me").is_err());
    assert!(listener.accept().is_err(), "it was called");
}

#[test]
fn a_renewal_ends_the_feeds_old_keys_in_one_that_runs_and_in_a_copy() {
    let (office, mut ana) = (Office::open(), Node::start());
    ana.found(&[]);
    let args = ["map", "atak", "ops", "--listen", "127.0.0.1:0"];
    let feed = |node: &Node| {
        let mut command = tidewater(&node.data);
        command.current_dir(&office.0).args(args).args(["--package", "feed.zip", "--renew"]);
        let mut feed = Process(command.stdout(Stdio::piped()).spawn().unwrap());
        BufReader::new(feed.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        feed
    };
    let (mut first, old) = (feed(&ana), office.0.path().join("old"));
    ana.stop();
    copy(&ana.data, &old);
    ana.start_again();
    assert!(first.0.try_wait().unwrap().is_none());
    drop(feed(&ana));
    eventually("the first feed ends", || first.0.try_wait().unwrap().is_some());
    copy(&old.join("atak.json"), &ana.data.join("atak.json"));
    fails_saying(tidewater(&ana.data).args(args), "from a copy");
    ana.stop();
    let restored = Node::start_in(&old, &PRIVATE);
    fails_saying(tidewater(&restored.data).args(args), "needs a data package");
}

#[test]
fn a_copy_of_a_desk_is_only_a_gate_until_its_key_is_vouched_for() {
    let Office(home) = Office::open();
    let mut desk = start_with_program(&home.path().join("desk"), &home);
    desk.cli(&[&["desk", "open"], &ANY_PORT[..]].concat());
    desk.stop();
    copy(&desk.data, &home.path().join("copy"));
    let desk = start_with_program(&home.path().join("copy"), &home);
    let status: Value = desk.api.get("/v1/gate").unwrap();
    assert!(status["desk"].is_null() && status["gate"].is_object(), "{status}");
    for args in [&["desk", "open"][..], &["gate", "key", "key", "--desk"]] {
        fails_saying(tidewater(&desk.data).current_dir(&home).args(args), "from a copy");
    }
    assert!(desk.cli(&["desk", "open", "--not-renewed"]).contains("The desk has the app"));
}

#[test]
fn cards_are_read_as_windows_saves_them_and_gpx_has_no_longitude_of_180() {
    let (Office(home), ana, ben) = (Office::open(), Node::start(), Node::start());
    let (group, file) = (ana.found(&[]), home.path().join("cards"));
    let add = |text: String| {
        fs::write(&file, text).unwrap();
        let mut command = tidewater(&ana.data);
        command.args(["group", "add", "ops"]).stdin(fs::File::open(&file).unwrap());
        command
    };
    fails_saying(&mut add(format!("{}\r\nBen\r\n", ben.me().card)), "line 2");
    succeeds(&mut add(format!("\u{feff}{}\r\n", ben.me().card)));
    assert_eq!(ana.group(group).unwrap().members.len(), 2);
    ana.cli(&["map", "mark", "ops", "10.5,180.0", "Buoy"]);
    assert!(ana.cli(&["map", "show", "ops", "--format", "gpx"]).contains(r#"lon="-180""#));
}
