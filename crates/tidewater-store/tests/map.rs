//! The store as an ordered map.

use tidewater_store::{Error, Store};

#[test]
fn a_synced_write_outlives_the_store_and_an_open_one_does_not() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path(), &[1; 32]).unwrap();
    assert!(matches!(Store::open(dir.path(), &[1; 32]), Err(Error::InUse(_))));
    store.disk().put(b"a", b"1");
    store.commit().wait().unwrap();
    store.disk().put(b"b", b"2");
    drop(store);
    let store = Store::open(dir.path(), &[1; 32]).unwrap();
    assert_eq!(store.disk().scan(b"", b"z", 9), [(b"a".to_vec(), b"1".to_vec())]);
}
