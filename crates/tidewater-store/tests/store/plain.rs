//! The store that a browser has, here on ordinary files.

use std::{collections::BTreeMap, fs, path::Path};

use tidewater_core::{Disk, FileId};
use tidewater_store::{plain::PlainStore, rusqlite::Connection};

use crate::files_under;

fn open(dir: &Path) -> PlainStore {
    PlainStore::open(Connection::open(dir.join("rows.db")).unwrap()).unwrap()
}

#[test]
fn it_reads_as_a_map_does_and_keeps_just_what_was_synced() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
    let mut synced = BTreeMap::new();
    for round in 0..12 {
        let (mut store, mut model) = (open(dir.path()), synced.clone());
        store.verify().unwrap();
        for step in 0..300 {
            let key = vec![rng.u8(..20), rng.u8(..20)];
            if rng.u8(..4) == 0 {
                store.delete(&key);
                model.remove(&key);
            } else {
                let value = vec![rng.u8(..); rng.choice([0, 90, 1900, 9000]).unwrap()];
                store.put(&key, &value);
                model.insert(key, value);
            }
            if step % 100 == 50 {
                store.sync(&round.to_string()).unwrap();
                synced = model.clone();
            }
            let key = vec![rng.u8(..20), rng.u8(..20)];
            assert_eq!(store.get(&key).as_ref(), model.get(&key));
            let rows = model.range(key.clone()..).take(5).map(|it| (it.0.clone(), it.1.clone()));
            assert_eq!(store.scan(&key, &[20], 5), Vec::from_iter(rows));
        }
        assert_eq!(store.mark_and_note().unwrap().1, round.to_string());
    }
}

#[test]
fn no_file_has_an_erased_value_once_the_traces_are_wiped() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(2));
    let mut store = open(dir.path());
    let is_in_a_file = |word: &[u8]| {
        files_under(dir.path())
            .iter()
            .any(|it| fs::read(it).unwrap().windows(6).any(|it| it == word))
    };
    let keys = Vec::from_iter((0..2000).map(|_| rng.u64(..).to_be_bytes()));
    for some in keys.chunks(100) {
        for (key, word) in some.iter().zip([b"SECRET", b"PUBLIC"].iter().cycle()) {
            store.put_secret(key, &word.repeat(rng.choice([5, 50, 900]).unwrap()));
        }
        store.sync("").unwrap();
    }
    store.wipe_traces().unwrap();
    assert!(!store.has_traces() && is_in_a_file(b"SECRET"));
    keys.iter().step_by(2).for_each(|key| store.erase(key));
    store.sync("").unwrap();
    assert!(store.has_traces());
    store.wipe_traces().unwrap();
    assert!(!is_in_a_file(b"SECRET") && is_in_a_file(b"PUBLIC"));
}

#[test]
fn a_file_reads_as_it_was_written_across_any_edges_of_chunks() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(3));
    let (mut blobs, id, mut model) = (open(dir.path()).blobs().unwrap(), FileId([7; 32]), vec![]);
    for _ in 0..60 {
        let at = rng.usize(..=model.len());
        let bytes = Vec::from_iter((0..rng.usize(1..70_000)).map(|_| rng.u8(..)));
        assert!(blobs.write(id, at, &bytes));
        model.splice(at..model.len().min(at + bytes.len()), bytes);
        let from = rng.usize(..model.len());
        assert_eq!(blobs.read(id, from..model.len()).unwrap(), model[from..]);
        assert_eq!(blobs.read(id, from..model.len() + 1), None);
        assert_eq!(blobs.list(), [(id, model.len())]);
    }
    blobs.remove(id);
    assert_eq!((blobs.list(), blobs.read(id, 0..1)), (vec![], None));
}

#[test]
fn a_changed_byte_in_a_value_fails_the_check() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, path) = (open(dir.path()), dir.path().join("rows.db"));
    store.put(b"key", b"a value");
    store.sync("").unwrap();
    drop(store);
    let mut bytes = fs::read(&path).unwrap();
    let at = bytes.windows(7).position(|it| it == b"a value").unwrap();
    bytes[at] ^= 1;
    fs::write(&path, bytes).unwrap();
    assert!(open(dir.path()).verify().is_err());
}

#[test]
fn a_changed_byte_in_a_short_or_a_long_value_is_never_read_as_true() {
    for length in [1, 2000] {
        let dir = tempfile::tempdir().unwrap();
        let (mut store, path) = (open(dir.path()), dir.path().join("rows.db"));
        store.put(b"key", &b"a value".repeat(length));
        store.sync("").unwrap();
        drop(store);
        let mut bytes = fs::read(&path).unwrap();
        let at = bytes.windows(7).position(|it| it == b"a value").unwrap();
        bytes[at] ^= 1;
        fs::write(&path, bytes).unwrap();
        let store = open(dir.path());
        assert!(
            store.get(b"key").is_none() && store.failure().is_some() && store.sync("").is_err()
        );
    }
}

#[test]
fn a_store_from_before_the_checksums_opens_whole() {
    let (dir, long) = (tempfile::tempdir().unwrap(), vec![7; 9000]);
    let mut store = open(dir.path());
    store.put(b"key", &long);
    store.sync("").unwrap();
    drop(store);
    Connection::open(dir.path().join("rows.db"))
        .unwrap()
        .execute("DROP TABLE IF EXISTS sums", [])
        .unwrap();
    let connect = || Connection::open(dir.path().join("rows.db"));
    let mut store = PlainStore::open_if_sound(connect, true).unwrap().unwrap();
    store.put(b"next", b"a value");
    store.sync("").unwrap();
    assert_eq!((store.get(b"key"), store.verify()), (Some(long), Ok(())));
}

#[test]
fn a_store_counts_as_damaged_only_if_it_reads_wrong_twice() {
    let dir = tempfile::tempdir().unwrap();
    let mark = open(dir.path()).mark_and_note().unwrap().0;
    fs::write(dir.path().join("noise.db"), [7; 4096]).unwrap();
    for (bad_reads, expected) in [(1, Some(mark)), (2, None)] {
        let tries = std::cell::Cell::new(0);
        let connect = || {
            let is_bad = tries.replace(tries.get() + 1) < bad_reads;
            Connection::open(dir.path().join(if is_bad { "noise.db" } else { "rows.db" }))
        };
        let store = PlainStore::open_if_sound(connect, false).unwrap();
        assert_eq!(store.map(|it| it.mark_and_note().unwrap().0), expected);
    }
}
