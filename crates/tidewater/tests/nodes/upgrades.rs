//! Upgrades from the folders of each release: those in `tests/folders`, and fresh ones in place.

// The store's own model of a disk that loses power.
#[path = "../../../tidewater-store/tests/store/faults/power.rs"]
mod power;

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::LazyLock,
};

use serde_json::{Value, json};
use tempfile::TempDir;
use test_case::test_matrix;
use tidewater::{
    driver::{Clock, Recipe},
    identity::{Passphrase, Secret},
    phones::Phones,
};
use tidewater_core::{Config, DISK_VERSION, layout};
use tidewater_store::{Store, open_encrypted};

use crate::{
    formats::{STAMP, copy_of, covers, kept, rows_after},
    harness::{Node, PRIVATE, Process, eventually, fails_saying, key_of, succeeds, tidewater},
    shim,
    warnings::{doctor, warnings},
};

const TEAM: [&str; 3] = ["0.1.0/team/ana", "0.1.0/team/ben", "0.1.0/team/cruz"];
const ORGANISATION: [&str; 3] =
    ["0.1.0/organisation/base", "0.1.0/organisation/boat", "0.1.0/organisation/medic"];
const GUESTS: [&str; 3] = ["format-10/base", "format-10/medic", "format-10/guest"];
const SHIFT: [&str; 3] = ["format-11/base", "format-11/boat", "format-11/medic"];
const CAMP: [&str; 3] = ["format-12/base", "format-12/boat", "format-12/relief"];
const BOX: &str = "format-12/box";
/// What the team's devices had yet to get out.
const WAITING: [&str; 3] = ["Waiting for anyone", "Sent, and not yet saved", "Waiting in doubt"];

/// The folder of the same story and device, as this release wrote it.
fn written_by(release: &str, name: &str) -> String {
    let (writer, rest) = name.split_once('/').unwrap();
    let story = match writer {
        "format-10" => "guests/",
        "format-11" => "shift/",
        "format-12" => "camp/",
        _ => "",
    };
    format!("{release}/{story}{rest}")
}

fn release_0_2(name: &str) -> String {
    written_by("0.2.0", name)
}

fn release_0_3(name: &str) -> String {
    written_by("0.3.0", name)
}

fn release_0_4(name: &str) -> String {
    written_by("0.4.0", name)
}

fn earliest(name: &str) -> String {
    name.to_owned()
}

type Writer = fn(&str) -> String;

/// The fields of an answer that depend on the moment, or on how the app lays out what it has.
const PASSING: &[&str] = &[
    "arrival",
    "card",
    "cursor",
    "in_reach",
    "last",
    "last_heard_ms_ago",
    "old_states",
    "unheard",
    "waiting",
];

fn shown(data: &Path) -> Value {
    serde_json::from_slice(&fs::read(data.join("shown.json")).unwrap()).unwrap()
}

/// A checked-out folder is a copy. This one passes for the files that the release itself wrote.
pub fn as_written(name: &str) -> TempDir {
    let copy = copy_of(&kept(name));
    let data = copy.path();
    let mark = Store::open(data, &key_of(data, "database")).unwrap().mark();
    rows_after(data, |disk| disk.put(&[&[45][..], &[0; 20]].concat(), &mark));
    if data.join("conversations.db").exists() {
        let index =
            open_encrypted(&data.join("conversations.db"), &key_of(data, "conversation index"));
        index.unwrap().execute("UPDATE progress SET disk_mark = ?", [mark]).unwrap();
    }
    if let Ok(text) = fs::read(data.join("phones.json")) {
        let mut phones: Value = serde_json::from_slice(&text).unwrap();
        let origin = tidewater::folder::Origin::of(&data.join("phones.json")).unwrap();
        (phones["origin"], phones["address"]) = (json!(origin), json!("127.0.0.1:0"));
        fs::write(data.join("phones.json"), phones.to_string()).unwrap();
    }
    copy
}

fn lasting(answer: &Value) -> Value {
    match answer {
        Value::Array(all) => all.iter().map(lasting).collect(),
        Value::Object(all) => {
            let kept = all.iter().filter(|(key, _)| !PASSING.contains(&key.as_str()));
            kept.map(|(key, it)| (key.clone(), lasting(it))).collect()
        }
        other => other.clone(),
    }
}

/// What a node of any release answers.
fn get(node: &Node, path: &str) -> Value {
    node.api.get(path).unwrap()
}

fn events(node: &Node) -> Vec<Value> {
    let mut events: Vec<Value> = Vec::new();
    loop {
        let after = events.last().map_or(json!(0), |it| it["cursor"].clone());
        let page: Vec<Value> = node.api.get(&format!("/v1/events?after={after}")).unwrap();
        if page.is_empty() {
            return events;
        }
        events.extend(page);
    }
}

#[track_caller]
fn assert_begins_with(now: &[Value], then: &Value) {
    for (at, event) in then.as_array().unwrap().iter().enumerate() {
        assert!(covers(&now[at], event), "{event} has become {}", now[at]);
    }
}

/// The node gives the same answers to questions, and to requests that are made again.
fn assert_shows(node: &Node, then: &Value) {
    assert_begins_with(&events(node), &then["events"]);
    for (path, answer) in then["answers"].as_object().unwrap() {
        let (now, mut then) = (get(node, path), lasting(answer));
        then.pointer_mut("/listener").and_then(Value::as_object_mut).map(|it| it.remove("address"));
        assert!(covers(&now, &then), "{path} was {then}, and is {now}");
    }
    for retry in then["retries"].as_array().unwrap() {
        let answer: Value = node.api.post(retry["path"].as_str().unwrap(), &retry["body"]).unwrap();
        assert!(covers(&answer, &retry["answer"]), "{retry} now gives {answer}");
    }
    if let Some(token) = then["phone"].as_str() {
        let secret = Secret::load(&node.data.join("identity"), Passphrase(None)).unwrap();
        assert!(Phones::load(node.data.join("phones.json"), &secret.identity()).admits(token));
    }
}

fn groups(node: &Node) -> Vec<Value> {
    node.api.get("/v1/groups").unwrap()
}

/// Waits until each text has been given once, to its sender or to a reader.
#[track_caller]
fn await_texts(node: &Node, texts: &[impl AsRef<str>]) {
    for text in texts.iter().map(AsRef::as_ref) {
        let count = || {
            let brings = |it: &&Value| {
                ["shown", "accepted"].iter().any(|kind| it["what"][kind]["content"]["text"] == text)
            };
            events(node).iter().filter(brings).count()
        };
        eventually(&format!("{} has {text:?}", node.data.display()), || count() > 0);
        assert_eq!(count(), 1, "{text}");
    }
}

/// Everyone writes, the keys change, and everyone writes again.
fn assert_they_chat_on(nodes: &[Node]) {
    for round in 0..2 {
        let texts = Vec::from_iter((0..nodes.len()).map(|n| format!("Round {round} from {n}")));
        nodes.iter().zip(&texts).for_each(|(node, text)| _ = node.cli(&["send", "River", text]));
        nodes.iter().for_each(|node| await_texts(node, &texts));
        let epochs = |node| Vec::from_iter(groups(node).iter().map(|it| it["epoch"].clone()));
        let before = epochs(&nodes[0]);
        nodes[0].cli(&["group", "refresh", "River"]);
        eventually("all are in a new epoch", || {
            nodes.iter().all(|it| epochs(it) != before && epochs(it) == epochs(&nodes[0]))
        });
    }
}

/// Starts them at new addresses, which they are then told.
fn start_together(folders: &[TempDir]) -> Vec<Node> {
    // A kit's settings have the old one.
    folders.iter().for_each(|it| _ = fs::remove_file(it.path().join("config.toml")));
    let nodes = Vec::from_iter(folders.iter().map(|it| Node::start_in(it.path(), &PRIVATE)));
    for (node, other) in nodes.iter().flat_map(|node| nodes.iter().map(move |it| (node, it))) {
        if node.data != other.data {
            node.cli(&["meet", &other.me().card]);
        }
    }
    nodes
}

#[test_matrix([earliest, release_0_2, release_0_3, release_0_4])]
fn each_folder_of_a_release_shows_what_it_did_and_has_no_row_that_cannot_be_read(by: Writer) {
    let sets = [TEAM, ORGANISATION, GUESTS, SHIFT, CAMP];
    for name in sets.as_flattened().iter().chain(&["0.1.0/team/dee", BOX]) {
        let folder = as_written(&by(name));
        let (mut node, then) = (Node::start_in(folder.path(), &PRIVATE), shown(folder.path()));
        assert_shows(&node, &then);
        node.stop();
        for (key, row) in rows_after(folder.path(), |_| {}) {
            assert_eq!(layout::check(&key, &row), Ok(()), "{name}");
        }
        node.start_again();
        assert_shows(&node, &then);
    }
}

/// Or the tests here would pass for want of anything to lose.
#[test]
fn the_folders_of_the_release_have_a_folded_ledger_a_doubt_a_draft_and_a_revocation() {
    let rows = rows_after(copy_of(&kept(TEAM[0])).path(), |_| {});
    assert!(rows.iter().any(|(key, _)| key[0] == 8 && key[21..].starts_with(b"folded")));
    for (name, fact) in [
        (TEAM[0], r#""text":"Half a thought""#),
        (TEAM[0], r#""name":"Ana's phone""#),
        (TEAM[1], r#""keep_s":2592000"#),
        (TEAM[2], r#""is_in_doubt":true"#),
        (ORGANISATION[1], r#""reported_by":"Base""#),
        (GUESTS[0], r#""waiting_list":[""#),
        (GUESTS[0], r#""is_marked":true"#),
    ] {
        assert!(shown(&kept(name))["answers"].to_string().contains(fact), "{fact}");
    }
}

#[test_matrix([earliest, release_0_2, release_0_3, release_0_4])]
fn the_team_of_a_release_gets_what_was_waiting_and_chats_on(by: Writer) {
    let folders = TEAM.map(|it| as_written(&by(it)));
    let nodes = start_together(&folders);
    nodes.iter().for_each(|node| await_texts(node, &WAITING));
    assert_they_chat_on(&nodes);
}

#[test_matrix([earliest, release_0_2, release_0_3, release_0_4])]
fn a_guest_who_waits_in_old_folders_is_let_in_and_the_guest_of_the_distrusted_is_not(by: Writer) {
    let folders = GUESTS.map(|it| as_written(&by(it)));
    let nodes = start_together(&folders);
    await_texts(&nodes[1], &["Waiting with an extension"]);
    let is_extended =
        |it: &Value| it["what"]["shown"]["extensions"][0]["unknown"]["kind"] == 40_000;
    assert!(events(&nodes[1]).iter().any(is_extended));
    nodes[0].cli(&["group", "let-in", "River"]);
    eventually("the guest is in", || groups(&nodes[2])[0]["standing"] == "member");
    assert_they_chat_on(&nodes);
    assert_eq!(groups(&nodes[0])[0]["members"].as_array().unwrap().len(), 3);
}

#[test_matrix([earliest, release_0_2, release_0_3, release_0_4])]
fn old_folders_keep_their_files_their_settings_backups_and_an_unsent_draft(by: Writer) {
    let has_settings_backup =
        |name| rows_after(copy_of(&kept(&by(name))).path(), |_| {}).iter().any(|it| it.0[0] == 71);
    assert!(SHIFT.into_iter().any(has_settings_backup));
    let folders = SHIFT.map(|it| as_written(&by(it)));
    let nodes = start_together(&folders);
    let river = format!("/v1/groups/{}", groups(&nodes[0])[0]["id"].as_str().unwrap());
    for text in ["A file that all hold", "A file that waits"] {
        await_texts(&nodes[2], &[text]);
        let event =
            events(&nodes[2]).into_iter().find(|it| it["what"]["shown"]["content"]["text"] == text);
        let (id, out) =
            (event.unwrap()["what"]["shown"]["id"].clone(), folders[2].path().join(text));
        nodes[2].cli(&["fetch", "River", id.as_str().unwrap(), "--out", out.to_str().unwrap()]);
        assert_eq!(fs::read_to_string(out).unwrap(), text.repeat(100));
    }
    let draft = get(&nodes[2], &format!("{river}/unsent"))[0]["id"].clone();
    let path = format!("{river}/unsent/{}", draft.as_str().unwrap());
    nodes[2].api.post::<Value>(&path, json!({})).unwrap();
    await_texts(&nodes[1], &["A draft in a backup"]);
    assert_they_chat_on(&nodes);
}

#[test_matrix([earliest, release_0_2, release_0_3, release_0_4])]
fn a_letter_in_an_old_box_reaches_its_reader_while_its_writer_is_off(by: Writer) {
    let folders = [CAMP[1], BOX].map(|it| as_written(&by(it)));
    assert!(!shown(folders[0].path()).to_string().contains("Left in the box"));
    let nodes = start_together(&folders);
    nodes[0].cli(&["mail", "exchange"]);
    await_texts(&nodes[0], &["Left in the box"]);
}

#[test_matrix([earliest, release_0_2, release_0_3, release_0_4])]
fn old_folders_keep_their_marker_and_chat_on(by: Writer) {
    let folders = CAMP.map(|it| as_written(&by(it)));
    let nodes = start_together(&folders);
    let map = format!("/v1/groups/{}/map", groups(&nodes[0])[0]["id"].as_str().unwrap());
    assert!(get(&nodes[0], &map).to_string().contains("Bridge out"));
    assert_they_chat_on(&nodes);
}

#[test_matrix([earliest, release_0_2, release_0_3, release_0_4])]
fn an_organisation_that_is_put_back_from_a_releases_backups_chats_on_and_keeps_its_revocation(
    by: Writer,
) {
    let folders = ORGANISATION.map(|name| copy_of(&kept(&by(name))));
    let nodes = start_together(&folders);
    assert_they_chat_on(&nodes);
    for node in &nodes {
        let (then, path) = (shown(&node.data), "/v1/organisation/revocations");
        assert_begins_with(&events(node), &then["events"]);
        assert!(covers(&get(node, path), &then["answers"][path]));
        assert_eq!(groups(node)[0]["epoch"]["roster"].as_array().unwrap().len(), 3);
    }
}

/// Starts a node and kills it, while every change to its store from the `nth` on fails. Gives the
/// log of those changes.
fn start_until(data: &Path, nth: usize) -> String {
    static SHIM: LazyLock<PathBuf> = LazyLock::new(|| {
        shim::build("../tidewater-store/tests/store/faults/shim.c", "upgrade-shim.so")
    });
    let log = data.join("changes");
    let mut command = tidewater(data);
    command.arg("node").args(PRIVATE).stdout(Stdio::piped()).stderr(Stdio::null());
    command.env("LD_PRELOAD", &*SHIM);
    command.env("SHIM_ROOT", data.join("store")).env("SHIM_LOG", &log).env("SHIM_ERRNO", "5");
    command.env("SHIM_FAIL_FROM", nth.to_string()).env("SHIM_FAIL_TO", i32::MAX.to_string());
    let mut node = Process(command.spawn().unwrap());
    // It prints its link once it has started, or else ends.
    std::io::Read::read_exact(node.0.stdout.as_mut().unwrap(), &mut [0]).ok();
    drop(node);
    fs::read_to_string(log).unwrap_or_default()
}

/// Opens a folder as a start does. Gives its events, and whether it was taken for a copy.
fn open(data: &Path) -> (Vec<Value>, bool) {
    let identity = Secret::load(&data.join("identity"), Passphrase(None)).unwrap().identity();
    let config = Config::new(([127, 0, 0, 1], 9).into());
    let node = Recipe { folder: data.into(), identity, config }.open(Clock::start().now());
    let node = node.unwrap().node;
    assert!(!data.join("damaged-1").exists());
    let events = node.events_after(0, 10_000).unwrap();
    (events.iter().map(|it| json!(it)).collect(), node.is_copy())
}

#[test_matrix([earliest, release_0_2, release_0_3, release_0_4])]
fn a_power_cut_at_any_point_of_an_upgrade_leaves_the_old_rows_or_the_new_and_loses_nothing(
    by: Writer,
) {
    let (folder, then) = (as_written(&by(TEAM[0])), shown(&kept(&by(TEAM[0]))));
    let (old, store) = (rows_after(folder.path(), |_| {}), folder.path().join("store"));
    let root = store.metadata().unwrap().ino();
    let mut disk = power::FileSystem::new(root);
    for file in store.read_dir().unwrap().map(Result::unwrap) {
        let (name, inode) = (file.file_name(), file.metadata().unwrap().ino());
        let bytes = hex::encode(fs::read(file.path()).unwrap());
        disk.follow(&format!("create {root} {} {inode}", name.display()));
        disk.follow(&format!("write {inode} 0 {bytes}"));
        disk.follow(&format!("sync {inode}"));
    }
    disk.follow(&format!("sync {root}"));

    let (mut rng, mut are_new) = (fastrand::Rng::with_seed(1), Vec::new());
    for line in start_until(folder.path(), i32::MAX as usize).lines() {
        disk.follow(line);
        for chance in [0.0, 0.5, 1.0] {
            let left = TempDir::new().unwrap();
            disk.lose_power(&left.path().join("store"), chance, &mut rng);
            fs::copy(folder.path().join("identity"), left.path().join("identity")).unwrap();
            let rows = rows_after(left.path(), |_| {});
            let is_new = rows.iter().any(|it| it.0 == STAMP && it.1[0] == DISK_VERSION as u8);
            assert!(is_new || rows == old, "half upgraded after {line:.40}");
            assert_begins_with(&open(left.path()).0, &then["events"]);
            are_new.push(is_new);
        }
    }
    assert!(!are_new[0] && are_new[are_new.len() - 3], "the cuts do not span the upgrade");
}

/// What the model above leaves is new files. These stay in place.
#[test]
fn an_upgrade_that_is_cut_short_at_any_point_is_not_taken_for_a_restore() {
    let changes = start_until(as_written(TEAM[1]).path(), i32::MAX as usize).lines().count();
    assert!(changes > 10);
    for nth in 0..changes {
        let folder = as_written(TEAM[1]);
        start_until(folder.path(), nth);
        let (events, is_copy) = open(folder.path());
        assert!(!is_copy, "after {nth} changes");
        assert_begins_with(&events, &shown(folder.path())["events"]);
    }
}

fn program_of(release: &str, data: &Path) -> Command {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/released.sh");
    let mut command = Command::new(succeeds(Command::new(script).arg(release)));
    command.arg("--data").arg(data).stdin(Stdio::null());
    command
}

/// Starts a node where it was when its folder was written.
fn start_in_place(program: impl Fn(&Path) -> Command, data: &Path) -> Node {
    let (then, mut flags) = (shown(data), PRIVATE);
    flags[1] = then["listen"].as_str().unwrap();
    Node::start_as(program(data), data, &flags)
}

fn assert_it_names_the_old(node: &Node, old: &[Node]) {
    let mut names = Vec::from_iter(old.iter().map(|it| it.me().name.unwrap()));
    names.sort();
    eventually(&format!("it names {names:?}"), || {
        let named = warnings(node).other_versions.into_iter().map(|it| it.who.name);
        Vec::from_iter(std::collections::BTreeSet::from_iter(named)) == names
    });
    for said in [doctor(node), node.cli(&["status"]), node.cli(&["peers"])] {
        let names_one =
            |name| said.lines().any(|it| it.contains(name) && it.contains("an older version"));
        assert!(names.iter().map(String::as_str).all(names_one), "{said}");
    }
}

/// The release's own program writes the folders, and runs on each until that device's turn.
fn upgrade_one_after_another(release: &str, kind: &str, names: [&str; 3], waiting: &[&str]) {
    let released = |data: &Path| program_of(release, data);
    let home = TempDir::new().unwrap();
    let (out, program) = (home.path().join(kind), released(home.path()));
    succeeds(Command::new(kept("write.py")).arg(program.get_program()).arg(&out).arg(kind));
    let mut nodes = names.map(|name| start_in_place(released, &out.join(name)));
    let is_sure = |node: &Node| groups(node).iter().all(|it| it["is_in_doubt"] == false);
    nodes.iter().for_each(|node| await_texts(node, waiting));
    eventually("nobody is in doubt", || nodes.iter().all(is_sure));

    let river = groups(&nodes[0]).into_iter().find(|it| it["name"] == "River").unwrap();
    let (path, mut texts) = (format!("/v1/groups/{}", river["id"].as_str().unwrap()), Vec::new());
    for turn in 0..3 {
        let (data, mut then) = (nodes[turn].data.clone(), shown(&nodes[turn].data));
        let asked = ["/v1/app/conversations", "/v1/phones", "/v1/organisation/revocations", &path];
        then["answers"] = asked.iter().map(|&it| (it, get(&nodes[turn], it))).collect();
        then["events"] = json!(events(&nodes[turn]));
        succeeds(released(&data).arg("stop"));
        nodes[turn].process.0.wait().unwrap();
        nodes[turn] = start_in_place(tidewater, &data);
        assert!(is_sure(&nodes[turn]) && !nodes[turn].log().contains("is a copy"));
        // Later ones are sent what they have missed.
        match turn {
            0 => assert_shows(&nodes[turn], &then),
            _ => assert_begins_with(&events(&nodes[turn]), &then["events"]),
        }

        assert_it_names_the_old(&nodes[turn], &nodes[turn + 1..]);

        for (node, name) in nodes.iter().zip(names) {
            texts.push(format!("From {name}, with {} upgraded", turn + 1));
            node.api
                .post::<Value>(&format!("{path}/messages"), json!({ "text": texts.last() }))
                .unwrap();
        }
    }
    nodes.iter().for_each(|node| await_texts(node, &texts));
    assert_they_chat_on(&nodes);
    assert!(nodes.iter().all(|it| !doctor(it).contains("wire format")));
    assert!(nodes.iter().all(|it| is_sure(it) && !it.log().contains("old image")));

    let data = &nodes[0].data.clone();
    let file = data.join("identity");
    eventually("it has papers", || !tidewater::identity::papers(&file).is_empty());
    nodes[0].stop();
    let before = rows_after(data, |_| {});
    let refuses = |words| fails_saying(released(data).arg("node").args(PRIVATE), words);
    if release == "0.1.0" {
        refuses("it has format 2");
        tidewater::identity::keep_papers(&file, &[]).unwrap();
        refuses("this program reads format 8");
    } else {
        refuses(match release {
            "0.2.0" => "this program reads format 13",
            "0.3.0" => "this program reads format 16",
            _ => "this program reads format 17",
        });
    }
    assert!(rows_after(data, |_| {}) == before);
}

#[test_matrix(["0.1.0", "0.2.0", "0.3.0", "0.4.0"])]
fn a_team_upgrades_in_place_one_device_after_another_and_gets_what_was_sent_meanwhile(
    release: &str,
) {
    upgrade_one_after_another(release, "team", ["ana", "ben", "cruz"], &WAITING);
}

#[test_matrix(["0.1.0", "0.2.0", "0.3.0", "0.4.0"])]
fn an_organisation_upgrades_in_place_one_device_after_another_and_gets_what_was_sent_meanwhile(
    release: &str,
) {
    upgrade_one_after_another(release, "organisation", ["base", "boat", "medic"], &[]);
}
