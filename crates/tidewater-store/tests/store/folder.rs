//! Who may open a data folder, and who may read it.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use tidewater_store::{Error, FORMAT_VERSION, Store, open_encrypted};

use crate::{KEY, copy_of, files_under, snapshot};

#[test]
fn a_folder_is_in_use_until_the_last_handle_is_gone() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Store::open(dir.path(), &KEY).unwrap().disk();
    assert_eq!(Store::open(dir.path(), &KEY).err(), Some(Error::InUse(dir.path().into())));
    drop(disk);
    Store::open(dir.path(), &KEY).unwrap();
}

#[test]
fn a_wrong_key_is_named_and_changes_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path(), &KEY).unwrap();
    store.disk().put(b"key", b"value");
    store.commit().wait().unwrap();

    let killed = copy_of(dir.path());
    let before = snapshot(killed.path());
    assert_eq!(Store::open(killed.path(), &[0; 32]).err(), Some(Error::WrongKey));
    assert_eq!(snapshot(killed.path()), before);
}

#[test]
fn another_format_is_named_and_changes_nothing() {
    let dir = tempfile::tempdir().unwrap();
    drop(Store::open(dir.path(), &KEY).unwrap());
    let mut header = [b"Tidewater store\n", &77u32.to_le_bytes()[..], b"who knows"].concat();
    header.extend(blake3::hash(&header).as_bytes());
    fs::write(dir.path().join("store/header"), header).unwrap();

    let before = snapshot(dir.path());
    let error = Store::open(dir.path(), &KEY).err();
    assert_eq!(error, Some(Error::Version { found: 77, expected: FORMAT_VERSION }));
    assert_eq!(snapshot(dir.path()), before);
}

#[test]
fn files_are_private_and_show_neither_keys_nor_values() {
    let root = tempfile::tempdir().unwrap();
    let dir = root.path().join("new/data");
    let store = Store::open(&dir, &KEY).unwrap();
    store.disk().put(b"flood in the database", b"flood");
    store.commit().wait().unwrap();
    store.fold().unwrap();
    store.disk().put(b"flood in the journal", b"flood");
    store.commit().wait().unwrap();
    let index = open_encrypted(&dir.join("index.db"), &KEY).unwrap();
    index.execute_batch("PRAGMA journal_mode = WAL; CREATE TABLE flood (a);").unwrap();

    for path in files_under(&dir).into_iter().chain([dir.join("store"), dir.clone()]) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
    for (path, bytes) in snapshot(&dir) {
        assert!(!bytes.windows(5).any(|window| window == b"flood"), "{path:?}");
    }
}
