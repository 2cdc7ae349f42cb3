//! What a store shows while it can only be read.

use std::fs;

use tidewater_core::Disk;
use tidewater_store::{Store, View};

use crate::{KEY, kill};

/// A sync that fails leaves its record readable, and the tally as it was. So may a power cut after one that did not.
#[test]
fn a_record_that_was_not_counted_is_shown_only_after_a_new_start() {
    let dir = tempfile::tempdir().unwrap();
    let (store, tally) = (Store::open(dir.path(), &KEY).unwrap(), dir.path().join("store/tally"));
    let counts = [b"a", b"b"].map(|key| {
        store.disk().put(key, b"row");
        store.commit().wait().unwrap();
        fs::read(&tally).unwrap()
    });
    kill(store);
    fs::write(&tally, &counts[0]).unwrap();
    let shown = |view: View| [b"a", b"b"].map(|key| view.get(key).is_some());
    assert_eq!(shown(View::reopen(dir.path(), &KEY).unwrap()), [true, false]);
    assert_eq!(shown(View::open(dir.path(), &KEY).unwrap()), [true, true]);
}
