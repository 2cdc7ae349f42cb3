//! Random writes, applied alike to a store and to a plain map.

use std::collections::BTreeMap;

use fastrand::Rng;
use tidewater_core::Disk;
use tidewater_store::Store;

pub type Model = BTreeMap<Vec<u8>, Vec<u8>>;

pub enum Write {
    Put(Vec<u8>, Vec<u8>),
    Delete(Vec<u8>),
    Erase(Vec<u8>),
}

impl Write {
    pub fn draw(rng: &mut Rng) -> Write {
        let key = draw_key(rng);
        let bytes = match rng.u32(..20) {
            0..2 => return Write::Delete(key),
            2 => return Write::Erase(key),
            3 => 0,
            4 => rng.usize(890..910),
            5 => rng.usize(..40_000),
            _ => rng.usize(..400),
        };
        let mut value = vec![0; bytes];
        rng.fill(&mut value);
        Write::Put(key, value)
    }

    pub fn apply(&self, disk: &mut dyn Disk) {
        match self {
            Write::Put(key, value) => disk.put(key, value),
            Write::Delete(key) => disk.delete(key),
            Write::Erase(key) => disk.erase(key),
        }
    }

    pub fn apply_to_model(&self, model: &mut Model) {
        match self {
            Write::Put(key, value) => model.insert(key.clone(), value.clone()),
            Write::Delete(key) | Write::Erase(key) => model.remove(key),
        };
    }
}

/// One of 85 keys, so that they collide and are prefixes of each other. The empty key is one.
pub fn draw_key(rng: &mut Rng) -> Vec<u8> {
    (0..rng.usize(..=6).min(3)).map(|_| [0, 1, 0x80, 0xff][rng.usize(..4)]).collect()
}

/// Commits random writes and waits for them.
pub fn sync_some(store: &Store, model: &mut Model, rng: &mut Rng, writes: usize) {
    for write in (0..writes).map(|_| Write::draw(rng)) {
        write.apply(&mut *store.disk());
        write.apply_to_model(model);
    }
    store.commit().wait().unwrap();
}

pub fn contents(store: &Store) -> Model {
    store.disk().scan(b"", &[0xff; 9], usize::MAX).into_iter().collect()
}
