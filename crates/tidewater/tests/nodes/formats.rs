//! Data folders that an earlier program wrote. They are kept in `tests/folders`.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_core::{DISK_VERSION, Disk, Row, api::Group, layout};
use tidewater_store::Store;

use crate::{
    harness::{Node, PRIVATE, eventually, fails_saying, key_of, succeeds, tidewater},
    organisation::Office,
};

const ADVICE: &str = "What is stored has changed, and needs a step in migrations.rs.";

pub fn kept(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/folders").join(name)
}

pub fn copy_of(folder: &Path) -> TempDir {
    let copy = TempDir::new().unwrap();
    succeeds(Command::new("cp").arg("-R").arg(folder.join(".")).arg(copy.path()));
    copy
}

/// The tables of the rows that don't decode.
fn undecodable(data: &Path) -> Vec<String> {
    let store = Store::open(data, &key_of(data, "database")).expect(ADVICE);
    assert!(store.set_aside().is_none(), "{:?}\n{ADVICE}", store.set_aside());
    let rows = store.disk().scan(&[], &[0xff], usize::MAX);
    assert!(rows.len() > 100);
    rows.iter().filter_map(|(key, value)| layout::check(key, value).err()).collect()
}

/// A node that has done some of everything, and was killed with a message waiting.
fn busy_node(office: &Office) -> Node {
    let rows = ["Base,Chief,yes,River", "Boat,,,River", "Medic,,,River", "Radio,,,River"];
    let (_, [mut base, boat, medic, radio]) = office.kit("kit", rows);
    let (stranger, spare) = (Node::start(), Node::start());
    let river = base.api.get::<Vec<Group>>("/v1/groups").unwrap()[0].id;
    [&base, &boat, &medic, &radio].iter().for_each(|node| node.await_membership(river));
    let order =
        json!({ "text": "Report", "acknowledge": "everyone", "urgent": true, "retry_key": "1" });
    let [mine, theirs] = [&base, &boat].map(|node| node.send_patiently(river, &order));
    base.await_inbox(&["Report"]);
    eventually("it is shown", || !boat.inbox().is_empty());
    base.cli(&["acknowledge", "River", &theirs.to_string()]);
    boat.cli(&["acknowledge", "River", &mine.to_string()]);
    let position = json!({ "lat_e7": 1, "lon_e7": 2 });
    let reply = json!({ "text": "Here", "reply_to": theirs, "position": position, "mentions": [boat.me().id] });
    base.await_saved(river, base.send_patiently(river, &reply));

    let ops = base.found(&[&boat, &medic, &radio]);
    base.cli(&["group", "rename", "ops", "Ferry"]);
    base.cli(&["group", "keep", "Ferry", "30d"]);
    base.cli(&["group", "admins", "Ferry", "Base"]);
    base.cli(&["group", "remove", "Ferry", "Medic"]);
    base.cli(&["group", "refresh", "Ferry"]);
    base.await_saved(ops, base.send(ops, "For a month"));
    base.cli(&["lost", "Radio"]);
    let certify = ["org", "certify", &spare.me().card, "--name", "Radio", "--replaces", "Radio"];
    spare.cli(&["org", "enrol", &base.cli(&certify)]);
    stranger.found(&[&base]);
    base.cli(&["block", &stranger.me().id.to_string()]);
    base.cli(&["meet", &boat.me().card]);

    drop((boat, medic, radio, stranger, spare));
    base.send(river, "Not yet saved");
    base.stop();
    base.start_again();
    base.send(river, "Waiting");
    base.kill();
    base
}

/// So `layout` is in step with the code, and the next test goes by the types that are in use.
#[test]
fn a_folder_that_is_written_now_has_only_rows_that_the_layout_lists() {
    let office = Office::open();
    let node = busy_node(&office);
    let unlisted = undecodable(copy_of(&node.data).path());
    assert!(unlisted.is_empty(), "layout.rs lacks the types of {unlisted:?}. {ADVICE}");
}

/// The identity and the store, but for what SQLite makes anew at each opening.
fn lasting_files(data: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let store = data.join("store").read_dir().unwrap().map(|entry| entry.unwrap().path());
    let files = store.filter(|it| !it.ends_with("rows.db-shm")).chain([data.join("identity")]);
    files.map(|it| (it.strip_prefix(data).unwrap().into(), fs::read(it).unwrap())).collect()
}

/// Whether `now` says all that `then` did. The API may have gained fields.
pub fn covers(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Object(_), Value::Object(then)) => {
            then.iter().all(|(key, it)| covers(&now[key], it))
        }
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len() && now.iter().zip(then).all(|(now, then)| covers(now, then))
        }
        _ => now == then,
    }
}

#[test]
fn every_row_of_the_kept_folder_decodes_and_its_events_mean_what_they_did() {
    let copy = copy_of(&kept("present"));
    let mut node = Node::start_in(copy.path(), &PRIVATE);
    let then = fs::read(copy.path().join("events.json")).unwrap();
    let (then, now): (Vec<Value>, _) =
        (serde_json::from_slice(&then).unwrap(), json!(node.events()));
    for (at, event) in then.iter().enumerate() {
        assert!(covers(&now[at], event), "{event} has become {}. {ADVICE}", now[at]);
    }
    node.stop();
    let undecodable = undecodable(copy.path());
    assert!(undecodable.is_empty(), "rows of {undecodable:?} don't decode. {ADVICE}");
}

/// Every row, once `change` has been made to them.
pub fn rows_after(data: &Path, change: impl FnOnce(&mut dyn Disk)) -> Vec<Row> {
    let store = Store::open(data, &key_of(data, "database")).unwrap();
    change(&mut *store.disk());
    store.commit().wait().unwrap();
    store.disk().scan(&[], &[0xff], usize::MAX)
}

pub const STAMP: [u8; 21] = [0; 21];

#[test]
fn a_folder_of_a_later_release_is_refused_untouched() {
    let copy = copy_of(&kept("present"));
    let later = DISK_VERSION + 1;
    let before = rows_after(copy.path(), |disk| disk.put(&STAMP, &[later as u8, 1, 2, 3]));
    let advice =
        format!("disk format {later}, and this program reads format {DISK_VERSION}: a later");
    fails_saying(tidewater(copy.path()).arg("node").args(PRIVATE), &advice);
    assert!(rows_after(copy.path(), |_| {}) == before && !copy.path().join("damaged-1").exists());
}

/// Such a row once read as absent, which could end a doubt or have a ledger erased.
#[test]
fn a_row_that_will_not_decode_is_named_and_leaves_every_row_as_the_release_before_had_it() {
    for (table, name) in [(1, "Own"), (7, "Update"), (12, "Head"), (31, "Outgoing"), (45, "Doubt")]
    {
        let copy = copy_of(&kept("present"));
        let before = rows_after(copy.path(), |disk| {
            for (key, row) in disk.scan(&[table], &[table + 1], usize::MAX) {
                disk.put(&key, &[&row[..], &[0]].concat());
            }
        });
        let advice = format!("in the table {name} can't be read");
        fails_saying(tidewater(copy.path()).arg("node").args(PRIVATE), &advice);
        assert!(rows_after(copy.path(), |_| {}) == before, "{name}");
    }
}

#[test]
fn a_folder_of_an_earlier_format_is_refused_untouched_and_the_advice_works() {
    let copy = copy_of(&kept("format-6"));
    let (data, before) = (copy.path(), lasting_files(copy.path()));
    let advice = format!(
        "disk format 6, and this program reads format {DISK_VERSION}: run the version of Tidewater \
         that wrote it; or move the folder `store` out"
    );
    fails_saying(tidewater(data).arg("node").args(PRIVATE), &advice);
    fails_saying(tidewater(data).arg("node").args(PRIVATE), "first save them with the old version");
    assert!(lasting_files(data) == before && !data.join("damaged-1").exists());

    let elsewhere = TempDir::new().unwrap();
    fs::rename(data.join("store"), elsewhere.path().join("store")).unwrap();
    let _node = Node::start_in(data, &PRIVATE);
    assert!(fs::read(data.join("identity")).unwrap() == before[Path::new("identity")]);
}

/// Disk format 6 once had `seat` events that were one byte shorter.
#[test]
fn events_in_an_earlier_layout_do_not_end_the_log() {
    let (a, mut b, kit) = (Node::start(), Node::start(), TempDir::new().unwrap());
    let group = a.found(&[&b]);
    let people = String::from_iter((0..260).map(|n| format!("P{n},\n")));
    let (csv, out) = (kit.path().join("people.csv"), kit.path().join("out"));
    fs::write(&csv, format!("name,groups\n{people}")).unwrap();
    let made = succeeds(tidewater(&out).args(["--json", "provision", "--out"]).args([&out, &csv]));
    let made: Value = serde_json::from_str(&made).unwrap();
    let cards = Vec::from_iter(made["people"].as_array().unwrap().iter().map(|it| &it["card"]));
    a.api.post::<Value>(&format!("/v1/groups/{group}/members"), json!({ "cards": cards })).unwrap();
    eventually("they have seats", || b.group(group).unwrap().members.len() == 262);
    a.send(group, "after the joins");
    b.await_inbox(&["after the joins"]);

    let seats = b.events().into_iter().filter(|it| json!(it.what).get("seat").is_some());
    b.stop();
    let store = Store::open(&b.data, &key_of(&b.data, "database")).unwrap();
    for event in seats {
        let key = [&[3][..], &[0; 20], &event.cursor.to_be_bytes()].concat();
        let row = store.disk().get(&key).unwrap();
        store.disk().put(&key, &row[..row.len() - 1]);
    }
    store.commit().wait().unwrap();
    store.close().unwrap();
    b.start_again();
    assert_eq!(b.inbox(), ["after the joins"]);
}

#[test]
fn a_row_that_will_not_decode_stops_only_its_own_group() {
    let (mut a, b) = (Node::start(), Node::start());
    let [spoilt, sound] = [(); 2].map(|()| a.found(&[&b]));
    let change_head = |a: &mut Node, change: fn(&mut Vec<u8>)| {
        assert!(a.stop().success());
        rows_after(&a.data, |disk| {
            let mut heads = disk.scan(&[12], &[13], usize::MAX).into_iter();
            let (key, mut row) = heads.find(|(key, _)| key[1..].starts_with(&spoilt.0)).unwrap();
            change(&mut row);
            disk.put(&key, &row);
        });
        a.start_again();
    };
    change_head(&mut a, |row| row.push(0));
    a.send(sound, "still here");
    b.await_inbox(&["still here"]);
    b.send(spoilt, "meanwhile");
    b.send(sound, "good");
    a.await_inbox(&["good"]);
    assert_eq!(crate::warnings::warnings(&a).stopped_groups, [spoilt]);

    change_head(&mut a, |row| _ = row.pop());
    a.await_inbox(&["good", "meanwhile"]);
    assert_eq!(crate::warnings::warnings(&a).stopped_groups, []);
}
