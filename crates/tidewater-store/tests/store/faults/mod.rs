//! Power cuts and failing calls, at every point of a store's life.
//!
//! A child process runs a fixed script on the real store, under `shim.c`, which logs its calls and
//! fails the chosen ones. The child adds to the same log what it has begun and what it was told is
//! durable. `power.rs` then builds what a power cut after any line could have left.

mod power;
mod script;

use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use fastrand::Rng;
use power::FileSystem;
use rustix::io::Errno;
use script::{Note, SYNCS, state_after};
use tempfile::TempDir;
use tidewater_store::Store;

use crate::workload::contents;
use crate::{KEY, STRIPE, snapshot};

static SHIM: LazyLock<PathBuf> = LazyLock::new(|| {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/store/faults/shim.c");
    let library = Path::new(env!("CARGO_TARGET_TMPDIR")).join("store-shim.so");
    // Another process may be running these tests, and a child that finds no library runs without it.
    let draft = library.with_extension(std::process::id().to_string());
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", "-O1", source, "-ldl", "-o"]).arg(&draft);
    assert!(cc.status().unwrap().success());
    fs::rename(draft, &library).unwrap();
    library
});

/// One run of the script.
struct Run {
    root: TempDir,
    log: String,
}

impl Run {
    fn new(failing_calls: Range<usize>, errno: Errno) -> Run {
        let (root, log) = (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
        let output = Command::new(std::env::current_exe().unwrap())
            .args(["--ignored", "--exact", "faults::script::child"])
            .env("LD_PRELOAD", &*SHIM)
            .env("SHIM_ROOT", root.path().canonicalize().unwrap())
            .env("SHIM_LOG", log.path())
            .env("SHIM_FAIL_FROM", failing_calls.start.to_string())
            .env("SHIM_FAIL_TO", failing_calls.end.to_string())
            .env("SHIM_ERRNO", errno.raw_os_error().to_string())
            .output()
            .unwrap();
        let said = String::from_utf8_lossy(&output.stdout);
        assert!(output.status.success(), "calls {failing_calls:?}: {said}");
        Run { root, log: fs::read_to_string(log).unwrap() }
    }

    fn healthy() -> Run {
        Run::new(0..0, Errno::IO)
    }

    fn calls(&self) -> usize {
        self.log.lines().filter(|line| Note::parse(line).is_none()).count()
    }

    /// Shows `visit` the file system after each line, and the numbers of syncs that it may hold.
    fn replay(&self, mut visit: impl FnMut(&FileSystem, Range<usize>, &str)) {
        let mut files = FileSystem::new(self.root.path().metadata().unwrap().ino());
        let mut allowed = 0..1;
        for line in self.log.lines() {
            match Note::parse(line) {
                Some(Note::Begun(syncs)) => allowed.end = allowed.end.max(syncs + 1),
                Some(Note::Durable(syncs)) => allowed.start = allowed.start.max(syncs),
                Some(Note::Failed(_)) => {}
                None => files.follow(line),
            }
            visit(&files, allowed.clone(), &line[..line.len().min(60)]);
        }
    }

    fn failures(&self) -> Vec<String> {
        let failure = |line| match Note::parse(line)? {
            Note::Failed(message) => Some(message),
            _ => None,
        };
        self.log.lines().filter_map(failure).collect()
    }
}

fn assert_survives(files: &FileSystem, chance: f64, rng: &mut Rng, syncs: Range<usize>, at: &str) {
    let dir = tempfile::tempdir().unwrap();
    files.lose_power(dir.path(), chance, rng);
    let tally = fs::read(dir.path().join("data/store/tally")).unwrap_or_default();
    let store = Store::open(&dir.path().join("data"), &KEY).expect(at);
    assert!(store.set_aside().is_none(), "{at}: {:?}", store.set_aside());
    let found = contents(&store);
    let kept = syncs.clone().find(|&n| state_after(n) == found);
    let kept = kept.unwrap_or_else(|| panic!("{at}: not one of states {syncs:?}"));
    // These files pass for a copy. The store's own would be taken for damaged if their tally were ahead.
    let counted = tally.first_chunk().copied().map_or(0, u64::from_le_bytes);
    assert!(counted <= kept as u64, "{at}: the tally has {counted} syncs, and the rest {kept}");
}

/// Without this, a call that the shim doesn't know of would make the other tests meaningless.
#[test]
fn the_model_sees_every_change_to_the_files() {
    let (run, copy) = (Run::healthy(), tempfile::tempdir().unwrap());
    run.replay(|files, _, line| {
        if line == Note::Durable(SYNCS).to_string() {
            fs::remove_dir_all(copy.path()).unwrap();
            files.lose_power(copy.path(), 1.0, &mut Rng::new());
        }
    });
    assert!(snapshot(copy.path()) == snapshot(run.root.path()));
}

#[test]
fn a_power_cut_at_any_point_keeps_every_sync_and_tears_none() {
    let mut rng = Rng::with_seed(6);
    Run::healthy().replay(|files, syncs, line| {
        for chance in [0.0, 0.5, 0.97] {
            assert_survives(files, chance, &mut rng, syncs.clone(), line);
        }
    });
}

#[test]
fn a_full_sync_makes_the_second_copies_of_earlier_light_ones_durable() {
    let (run, dir) = (Run::healthy(), tempfile::tempdir().unwrap());
    run.replay(|files, _, line| {
        if line == Note::Durable(15).to_string() {
            files.lose_power(dir.path(), 0.0, &mut Rng::new());
        }
    });
    for (path, mut bytes) in snapshot(dir.path()) {
        if path.to_string_lossy().contains("journal-") {
            bytes.chunks_mut(STRIPE).step_by(2).for_each(|first_copy| first_copy.fill(0));
            fs::write(dir.path().join(path), bytes).unwrap();
        }
    }
    assert!(contents(&Store::open(&dir.path().join("data"), &KEY).unwrap()) == state_after(15));
}

#[test]
fn a_counted_sync_is_in_the_tally_after_a_power_cut() {
    let (run, dir) = (Run::healthy(), tempfile::tempdir().unwrap());
    run.replay(|files, _, line| {
        if line == Note::Durable(script::COUNTED).to_string() {
            files.lose_power(dir.path(), 0.0, &mut Rng::new());
        }
    });
    let tally = fs::read(dir.path().join("data/store/tally")).unwrap_or_default();
    assert_eq!(tally.first_chunk(), Some(&(script::COUNTED as u64).to_le_bytes()));
}

#[test]
fn the_folder_of_a_node_killed_or_frozen_at_any_point_is_a_good_backup() {
    Run::healthy().replay(|files, syncs, line| {
        assert_survives(files, 1.0, &mut Rng::new(), syncs, line);
    });
}

/// Fails `length` calls in a row, from each call on. The child opens the store again after every
/// failure; and the power goes after every failure, and whenever it is told that all is well again.
fn assert_survives_failures(errno: Errno, length: usize, advice: &str) {
    let (mut rng, mut other_rng, mut advised) = (Rng::with_seed(7), Rng::with_seed(8), 0);
    let calls = Run::healthy().calls();
    for first in 0..calls {
        let run = Run::new(first..first + length, errno);
        let (mut cuts_left, mut after_failed_sync) = (0, false);
        run.replay(|files, syncs, line| {
            let at = format!("calls from {first} failed, {line}");
            // The system now shows data that isn't on the disk, until the store writes it again.
            after_failed_sync |= length == 1 && line.starts_with("failed-sync");
            after_failed_sync &= !line.starts_with("begun");
            if after_failed_sync {
                assert_survives(files, 0.5, &mut other_rng, syncs.clone(), &at);
            }
            match Note::parse(line) {
                Some(Note::Failed(_)) => cuts_left = 3,
                Some(Note::Durable(n)) if cuts_left > 0 || n == SYNCS => {}
                _ => return,
            }
            cuts_left -= 1;
            assert_survives(files, [0.0, 0.5][rng.usize(..2)], &mut rng, syncs, &at);
        });
        let failures = run.failures();
        assert!(failures.iter().all(|text| text.contains(advice)), "{failures:?}");
        advised += usize::from(!failures.is_empty());
    }
    // Not all: SQLite ignores a failure to sync a folder or to remove a log that it has emptied.
    assert!(advised * 100 >= calls * 95, "only {advised} of {calls} failures said {advice:?}");
}

#[test]
fn one_failed_write_or_sync_at_any_point_loses_nothing_reported_as_durable() {
    assert_survives_failures(Errno::IO, 1, "check the disk");
}

#[test]
fn a_disk_that_fills_up_at_any_point_says_so_and_loses_nothing() {
    assert_survives_failures(Errno::NOSPC, 12, "is full");
}

#[test]
fn a_disk_that_turns_read_only_at_any_point_says_so_and_loses_nothing() {
    assert_survives_failures(Errno::ROFS, 12, "is read-only");
}
