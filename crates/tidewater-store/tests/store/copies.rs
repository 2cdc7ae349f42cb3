//! Backups that are put back, and copies that were made while the store was at work.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use tempfile::TempDir;
use tidewater_store::Store;

use crate::workload::{Model, contents};
use crate::{KEY, copy_of, files_under, kill, snapshot};

/// The files of a folder, each with the time at which it was last written.
struct Backup(Vec<(PathBuf, Vec<u8>, SystemTime)>);

impl Backup {
    fn of(dir: &Path) -> Backup {
        let dated = |(name, bytes)| {
            let written = dir.join(&name).metadata().unwrap().modified().unwrap();
            (name, bytes, written)
        };
        Backup(snapshot(dir).into_iter().map(dated).collect())
    }

    /// As `rsync --inplace --checksum --delete` does it, with `--times` or without.
    fn write_over(&self, dir: &Path, keeps_times: bool) {
        let is_kept = |path: &PathBuf| self.0.iter().any(|(name, ..)| dir.join(name) == *path);
        for path in files_under(dir).iter().filter(|path| !is_kept(path)) {
            fs::remove_file(path).unwrap();
        }
        for (name, bytes, written) in &self.0 {
            let path = dir.join(name);
            if fs::read(&path).ok().as_ref() != Some(bytes) {
                fs::write(&path, bytes).unwrap();
                if keeps_times {
                    File::open(&path).unwrap().set_modified(*written).unwrap();
                }
            }
        }
    }
}

fn open(dir: &TempDir) -> Store {
    Store::open(dir.path(), &KEY).unwrap()
}

/// Writes rows between those of other rounds, so that a fold changes pages all over the file.
fn write(store: &Store, round: u32, count: u32) -> Model {
    for n in 0..count {
        store.disk().put(&(n * 7919 % 4000 * 4 + round).to_be_bytes(), &[round as u8; 200]);
    }
    store.commit().wait().unwrap();
    contents(store)
}

#[test]
fn the_mark_outlasts_folds_stops_kills_and_a_new_name_for_the_folder() {
    let dir = TempDir::new().unwrap();
    let (first, second) = (dir.path().join("first"), dir.path().join("second"));
    let mark = Store::open(&first, &KEY).unwrap().mark();
    for round in 0..4 {
        let store = Store::open(&first, &KEY).unwrap();
        assert_eq!(store.mark(), mark);
        write(&store, round, 10);
        store.fold().unwrap();
        write(&store, round, 20);
        if round % 2 == 0 { kill(store) } else { drop(store) }
    }
    fs::rename(first, &second).unwrap();
    assert_eq!(Store::open(&second, &KEY).unwrap().mark(), mark);
}

fn set_modes(dir: &TempDir) {
    std::thread::sleep(Duration::from_millis(100));
    for path in files_under(dir.path()) {
        fs::set_permissions(&path, path.metadata().unwrap().permissions()).unwrap();
    }
}

#[test]
fn the_mark_outlasts_a_change_of_modes_and_a_kill_if_a_fold_has_come_between() {
    for rows in [0, 10] {
        let dir = TempDir::new().unwrap();
        let store = open(&dir);
        let (mark, then) = (store.mark(), write(&store, 0, rows));
        set_modes(&dir);
        store.fold().unwrap();
        kill(store);
        let store = open(&dir);
        assert_eq!((store.mark(), contents(&store)), (mark, then));
    }
}

#[test]
fn a_backup_that_is_written_over_an_open_store_is_never_taken_for_a_change_of_modes() {
    // A file at a time, and before each the store may fold.
    for folds_before in 0..8 {
        let dir = TempDir::new().unwrap();
        write(&open(&dir), 0, 10);
        let store = open(&dir);
        let backup = snapshot(dir.path());
        write(&store, 1, 10);
        store.fold().unwrap();
        let mark = store.mark();
        set_modes(&dir);
        for (at, (name, bytes)) in backup.into_iter().enumerate() {
            if at == folds_before {
                store.fold().ok();
            }
            // Open connections have this one mapped.
            if !name.ends_with("rows.db-shm") {
                fs::write(dir.path().join(name), bytes).unwrap();
            }
        }
        store.fold().ok();
        kill(store);
        assert_ne!(open(&dir).mark(), mark, "with a fold before file {folds_before}");
    }
}

#[test]
fn the_mark_outlasts_a_change_of_modes_before_or_after_a_stop() {
    let dir = TempDir::new().unwrap();
    let store = open(&dir);
    let mark = store.mark();
    write(&store, 0, 10);
    set_modes(&dir);
    drop(store);
    set_modes(&dir);
    for _ in 0..2 {
        let store = open(&dir);
        assert_eq!(store.mark() == mark, dir.path().metadata().unwrap().created().is_ok());
        kill(store);
    }
}

#[test]
fn a_backup_that_is_written_over_an_open_store_changes_the_mark_though_that_is_then_closed() {
    let dir = TempDir::new().unwrap();
    write(&open(&dir), 0, 10);
    let backup = snapshot(dir.path());
    write(&open(&dir), 1, 1);
    let store = open(&dir);
    let mark = store.mark();
    write(&store, 2, 1);
    std::thread::sleep(Duration::from_millis(100));
    backup.into_iter().for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).unwrap());
    drop(store);
    assert_ne!(open(&dir).mark(), mark);
}

#[test]
fn a_backup_that_is_written_over_the_files_in_place_changes_the_mark_once() {
    // What has happened since the backup, and whether it is put back with its times.
    for (since, keeps_times) in
        [("a fold", true), ("a fold", false), ("a start", true), ("a start", false), ("", true)]
    {
        let dir = TempDir::new().unwrap();
        let mut store = open(&dir);
        let (mark, then) = (store.mark(), write(&store, 0, 10));
        if since == "a start" {
            drop(store);
            store = open(&dir);
        }
        let backup = Backup::of(dir.path());
        std::thread::sleep(Duration::from_millis(100));
        if since == "a start" {
            drop(store);
            store = open(&dir);
        }
        write(&store, 1, 10);
        if since == "a fold" {
            drop(store)
        } else {
            kill(store)
        }

        backup.write_over(dir.path(), keeps_times);
        let store = open(&dir);
        let new_mark = store.mark();
        assert!(contents(&store) == then);
        assert_ne!(new_mark, mark, "after {since:?}, with times: {keeps_times}");
        drop(store);
        assert_eq!(open(&dir).mark(), new_mark);
    }
}

/// `rsync` and `tar --sort=name` take the journal first, and then the database from its start.
fn assert_no_mixed_copy_opens(is_put_back_in_place: bool) {
    let mut outcomes = BTreeMap::<_, u32>::new();
    for cut in (4096..).step_by(4096) {
        let dir = TempDir::new().unwrap();
        let store = open(&dir);
        write(&store, 0, 1000);
        store.fold().unwrap();
        let before = write(&store, 1, 5);
        let mut backup = Backup::of(dir.path());
        let after = write(&store, 2, 60);
        drop(store);
        let (name, rows, _) = backup.0.iter_mut().find(|it| it.0.ends_with("rows.db")).unwrap();
        if cut > rows.len() {
            break;
        }
        rows.splice(cut.., fs::read(dir.path().join(name)).unwrap().split_off(cut));

        let dir = if is_put_back_in_place { dir } else { TempDir::new().unwrap() };
        fs::create_dir_all(dir.path().join("store")).unwrap();
        backup.write_over(dir.path(), false);
        let outcome = match Store::open(dir.path(), &KEY) {
            Err(_) => "never opens",
            Ok(store) if store.set_aside().is_some() => "set aside",
            Ok(store) if [&before, &after].contains(&&contents(&store)) => "right",
            Ok(_) => "has the wrong rows",
        };
        *outcomes.entry(outcome).or_default() += 1;
    }
    assert!(outcomes.keys().all(|it| ["set aside", "right"].contains(it)), "{outcomes:?}");
    assert!(outcomes["set aside"] > 50, "{outcomes:?}");
}

#[test]
fn a_copy_that_was_made_across_a_fold_is_right_or_is_set_aside() {
    assert_no_mixed_copy_opens(false);
}

#[test]
fn a_copy_across_a_fold_that_is_written_over_the_files_in_place_is_right_or_is_set_aside() {
    assert_no_mixed_copy_opens(true);
}

#[test]
fn a_copy_whose_tally_was_taken_later_than_its_journal_is_a_good_backup() {
    let dir = TempDir::new().unwrap();
    let store = open(&dir);
    let (then, copy) = (write(&store, 0, 10), copy_of(dir.path()));
    write(&store, 1, 10);
    fs::copy(dir.path().join("store/tally"), copy.path().join("store/tally")).unwrap();
    for _ in 0..2 {
        assert!(contents(&open(&copy)) == then);
    }
}
