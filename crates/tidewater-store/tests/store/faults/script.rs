//! What the child does: create a store, sync, fold, sync during a fold, close, and open again.

use std::fmt;
use std::fs::OpenOptions;
use std::path::{Path, PathBuf};

use fastrand::Rng;
use tidewater_store::{Error, Store};

use crate::KEY;
use crate::workload::{Model, Write, contents};

pub const SYNCS: usize = 17;
/// These are short, so that they share pages with each other and with the full one between them.
const LIGHT: [usize; 4] = [13, 14, 16, 17];
pub const COUNTED: usize = 15;

/// What the child adds to the shim's log.
pub enum Note {
    /// From here on the disk may hold this many syncs.
    Begun(usize),
    /// From here on it must.
    Durable(usize),
    Failed(String),
}

impl Note {
    pub fn parse(line: &str) -> Option<Note> {
        match line.split_once(' ')? {
            ("begun", syncs) => Some(Note::Begun(syncs.parse().unwrap())),
            ("durable", syncs) => Some(Note::Durable(syncs.parse().unwrap())),
            ("failed", message) => Some(Note::Failed(message.to_owned())),
            _ => None,
        }
    }

    fn log(self) {
        let path = std::env::var("SHIM_LOG").unwrap();
        let mut log = OpenOptions::new().append(true).open(path).unwrap();
        std::io::Write::write_all(&mut log, format!("{self}\n").as_bytes()).unwrap();
    }
}

impl fmt::Display for Note {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Note::Begun(syncs) => write!(f, "begun {syncs}"),
            Note::Durable(syncs) => write!(f, "durable {syncs}"),
            Note::Failed(message) => write!(f, "failed {message}"),
        }
    }
}

/// The writes of sync number `n`, from 1. Each makes a state that no other does.
fn writes(n: usize) -> Vec<Write> {
    if n >= LIGHT[0] {
        return vec![Write::Put(b"syncs".to_vec(), vec![n as u8; 1100])];
    }
    let mut rng = Rng::with_seed(n as u64);
    let mut writes: Vec<_> = (0..3).map(|_| Write::draw(&mut rng)).collect();
    writes.push(Write::Put(b"syncs".to_vec(), vec![n as u8; 500 * n]));
    writes
}

pub fn state_after(syncs: usize) -> Model {
    let mut model = Model::new();
    (1..=syncs).flat_map(writes).for_each(|write| write.apply_to_model(&mut model));
    model
}

#[test]
#[ignore = "the other fault tests run this, as their child"]
fn child() {
    let Some(root) = std::env::var_os("SHIM_ROOT") else { return };
    let dir = PathBuf::from(root).join("data");
    for _ in 0..50 {
        match run_until_closed(&dir) {
            Ok(SYNCS) => return Note::Durable(SYNCS).log(),
            Ok(_) => {}
            Err(error) => Note::Failed(error.to_string()).log(),
        }
    }
    panic!("the store never recovered");
}

/// Carries on from whatever the store holds, as a node would. Returns the number of syncs done.
fn run_until_closed(dir: &Path) -> Result<usize, Error> {
    let store = Store::open(dir, &KEY)?;
    assert!(store.set_aside().is_none(), "{:?}", store.set_aside());
    let found = contents(&store);
    let done = (0..=SYNCS).find(|&n| state_after(n) == found).expect("a state that it was in");
    // A node takes all that it finds at the start to be durable.
    Note::Durable(done).log();

    for n in done + 1..=SYNCS {
        let step = match n {
            3 => sync(&store, n).and_then(|()| store.fold()),
            6 => std::thread::scope(|scope| {
                let fold = scope.spawn(|| store.fold());
                let log = dir.join("store/rows.db-wal");
                while !fold.is_finished() && log.metadata().unwrap().len() == 0 {
                    std::thread::yield_now();
                }
                sync(&store, n).and(fold.join().unwrap())
            }),
            _ => sync(&store, n),
        };
        if let Err(error) = step {
            assert!(store.commit().wait().is_err(), "a sync succeeded after: {error}");
            return Err(error);
        }
        if n == 9 {
            return store.close().map(|()| n);
        }
    }
    store.close().map(|()| SYNCS)
}

fn sync(store: &Store, n: usize) -> Result<(), Error> {
    writes(n).iter().for_each(|write| write.apply(&mut *store.disk()));
    Note::Begun(n).log();
    let flush = if LIGHT.contains(&n) { store.commit().light() } else { store.commit() };
    if n == COUNTED { flush.counted() } else { flush }.wait()?;
    Note::Durable(n).log();
    Ok(())
}
