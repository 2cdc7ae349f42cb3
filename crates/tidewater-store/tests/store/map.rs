//! The store as an ordered map with transactions.

use std::sync::atomic::{AtomicBool, Ordering};

use fastrand::Rng;
use tidewater_core::Row;
use tidewater_store::Store;

use crate::workload::{Model, Write, contents, draw_key, sync_some};
use crate::{KEY, copy_of, files_under};

fn assert_random_reads_agree(store: &Store, model: &Model, rng: &mut Rng) {
    let (from, to, limit) = (draw_key(rng), draw_key(rng), rng.usize(..12));
    assert_eq!(store.disk().get(&from).as_ref(), model.get(&from));
    let rows = model.iter().filter(|&(key, _)| (&from..&to).contains(&key)).take(limit);
    let rows: Vec<Row> = rows.map(|(key, value)| (key.clone(), value.clone())).collect();
    assert_eq!(store.disk().scan(&from, &to, limit), rows);
}

#[test]
fn reads_agree_with_a_plain_map_through_commits_folds_and_restarts() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), Rng::with_seed(1));
    let mut store = Store::open(dir.path(), &KEY).unwrap();
    let (mut model, mut durable) = (Model::new(), Model::new());
    for _ in 0..5_000 {
        match rng.u32(..100) {
            0 => {
                drop(store);
                store = Store::open(dir.path(), &KEY).unwrap();
                model = durable.clone();
            }
            1..4 => store.fold().unwrap(),
            4..8 => drop(store.commit()),
            8..18 => {
                store.commit().wait().unwrap();
                durable = model.clone();
            }
            _ => {
                let write = Write::draw(&mut rng);
                write.apply(&mut *store.disk());
                write.apply_to_model(&mut model);
            }
        }
        assert_random_reads_agree(&store, &model, &mut rng);
    }
}

#[test]
fn reads_and_syncs_go_on_while_another_thread_folds() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), Rng::with_seed(2));
    let store = Store::open(dir.path(), &KEY).unwrap();
    let (mut model, done) = (Model::new(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for _ in 0..200 {
                std::thread::sleep(std::time::Duration::from_millis(1));
                store.fold().unwrap();
            }
            done.store(true, Ordering::Relaxed);
        });
        for _ in (0..20_000).take_while(|_| !done.load(Ordering::Relaxed)) {
            sync_some(&store, &mut model, &mut rng, 3);
            (0..10).for_each(|_| assert_random_reads_agree(&store, &model, &mut rng));
        }
    });
    drop(store);
    assert_eq!(contents(&Store::open(dir.path(), &KEY).unwrap()), model);
}

#[test]
fn a_flush_leaves_out_what_was_written_after_its_commit() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path(), &KEY).unwrap();
    store.disk().put(b"before", b"1");
    let flush = store.commit();
    store.disk().put(b"after", b"2");
    std::thread::spawn(move || flush.wait()).join().unwrap().unwrap();

    let backup = copy_of(dir.path());
    let restored = contents(&Store::open(backup.path(), &KEY).unwrap());
    assert_eq!(restored, [(b"before".to_vec(), b"1".to_vec())].into());
}

/// The journal is what is held in memory, and what opening has to read.
#[test]
fn the_journal_stays_small_however_fast_data_comes() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path(), &KEY).unwrap();
    for n in 0u32..160 {
        store.disk().put(&n.to_be_bytes(), &[1; 250_000]);
        store.commit().wait().unwrap();
        let files = files_under(dir.path()).into_iter();
        let journals = files.filter(|path| path.to_string_lossy().contains("journal-"));
        let bytes: u64 = journals.filter_map(|path| Some(path.metadata().ok()?.len())).sum();
        assert!(bytes < 9 << 20, "{bytes} bytes of journal");
    }
    assert_eq!(contents(&store).len(), 160);
}
