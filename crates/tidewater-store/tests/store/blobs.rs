//! The files beside the store.

use tidewater_core::{Disk, FileId};
use tidewater_store::{Store, View};

#[test]
fn a_view_changes_no_file() {
    let (dir, id) = (tempfile::tempdir().unwrap(), FileId([7; 32]));
    assert!(
        Store::open(dir.path(), &[1; 32]).unwrap().disk().blobs().unwrap().write(id, 0, b"old")
    );
    let mut blobs = View::open(dir.path(), &[1; 32]).unwrap().blobs().unwrap();
    blobs.write(id, 0, b"new");
    blobs.remove(id);
    assert_eq!(blobs.read(id, 0..3).as_deref(), Some(&b"old"[..]));
}

#[test]
fn nothing_is_kept_that_follows_a_failure_to_list_the_files() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path(), &[1; 32]).unwrap();
    std::os::unix::fs::symlink("files", dir.path().join("files")).unwrap();
    assert_eq!(store.disk().blobs().unwrap().list(), []);
    assert!(store.commit().wait().is_err());
}
