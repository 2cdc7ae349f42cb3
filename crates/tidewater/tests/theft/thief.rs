//! The thief. It knows the protocol's cryptography and nothing of its frames or rows: it tries
//! every stretch of bytes as every kind of secret, so no place where one lies can be overlooked.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    os::unix::fs::FileExt,
    path::Path,
};

use chacha20::{
    ChaCha20, Nonce,
    cipher::{KeyIvInit, StreamCipher},
};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use serde::de::DeserializeOwned;
use tidewater_core::{
    GroupId, Identity, codec,
    epochs::{
        door::SealedKey,
        header::Header,
        key::ReadKey,
        leaf::{Leaf, LeafSecret},
    },
    identity::Signed,
    messages::sealed::Sealed,
};
use tidewater_store::Store;

use crate::wiretap::Tapped;

type Secret = [u8; 32];

/// The size of a generator's state.
const STATE_BYTES: usize = 256;
/// How far a generator is run on: several times what the victim draws in all of a test.
const FORETOLD_BYTES: usize = 16 << 10;
/// Of 32 random bytes, fewer than this are different once in a billion times.
const LEAST_VARIETY: usize = 20;

pub struct Thief {
    identity: Identity,
    memory: Vec<u8>,
    /// Every row of the disk, decrypted.
    rows: Vec<u8>,
}

impl Thief {
    /// Copies a node while it stands still, and lets it run on.
    pub fn rob(node: &Tapped) -> Thief {
        let process = Pid::from_raw(node.process_id() as i32).unwrap();
        kill_process(process, Signal::STOP).unwrap();
        waitpid(Some(process), WaitOptions::UNTRACED).unwrap();
        let (memory, folder) = (copy_memory(node.process_id()), tempfile::tempdir().unwrap());
        copy_folder(&node.folder(), folder.path());
        kill_process(process, Signal::CONT).unwrap();

        let identity = node.identity();
        let store = Store::open(folder.path(), &identity.derive_key("database")).unwrap();
        let rows = store.disk().scan(&[], &[0xff], usize::MAX);
        Thief { identity, memory, rows: rows.into_iter().flat_map(|(_, row)| row).collect() }
    }

    /// The texts of those messages that it can open.
    pub fn read(&self, group: GroupId, frames: &[u8], messages: &[Sealed]) -> Vec<String> {
        let seen = [&self.rows, frames].concat();
        let of_group = || seen.windows(group.0.len()).enumerate().filter(|(_, it)| *it == group.0);
        let headers = of_group().filter_map(|(at, _)| decode::<Signed<Header>>(&seen[at..]));
        let headers: BTreeMap<_, _> =
            headers.filter(Signed::is_genuine).map(|it| (it.id().hash, it)).collect();
        let leaves = of_group().filter_map(|(at, _)| decode::<Signed<Leaf>>(&seen[at..]));
        let leaves: BTreeMap<_, _> =
            leaves.filter(Signed::is_genuine).map(|leaf| (leaf.hash(), leaf)).collect();
        let slots: Vec<SealedKey> = (0..seen.len()).filter_map(|at| decode(&seen[at..])).collect();

        // A secret may lie in the copy or in a frame, or follow from what a generator will give.
        let lying = [&self.memory, &seen].into_iter().flat_map(|bytes| bytes.array_windows());
        let lying: BTreeSet<Secret> = lying.filter(|it| looks_random(it)).copied().collect();
        let draws = self.foretell();
        let own = self.identity.derive_key("tidewater leaf");
        let drawn = draws.iter().map(|draw| mix("tidewater leaf secret", draw, &own));
        let fitting = |secret| {
            let key = LeafSecret::from(secret).public();
            leaves.values().filter(move |leaf| leaf.key == key).map(move |leaf| (leaf, secret))
        };
        let opened: Vec<_> = lying.iter().copied().chain(drawn).flat_map(fitting).collect();

        let mut keys = lying;
        for &(leaf, secret) in &opened {
            keys.extend(draws.iter().map(|draw| mix("tidewater read key", draw, &secret)));
            for (&epoch, slot) in headers.keys().flat_map(|it| slots.iter().map(move |s| (it, s))) {
                let key = slot.open(epoch, leaf, &secret.into());
                keys.extend(key.and_then(|key| decode::<Secret>(&codec::encode(&key))));
            }
        }
        let is_true =
            |key: &ReadKey| headers.values().any(|it| it.commitment_for(key) == it.commitment);
        let keys: Vec<_> = keys.into_iter().map(ReadKey::from).filter(is_true).collect();
        println!(
            "{} MB of memory, {} draws foretold, {} of {} leaves, {} of {} keys",
            self.memory.len() >> 20,
            draws.len(),
            opened.len(),
            leaves.len(),
            keys.len(),
            headers.len()
        );
        let open = |sealed: &Sealed| keys.iter().find_map(|key| sealed.open(key));
        messages.iter().filter_map(open).map(|body| body.content.text).collect()
    }

    /// All that the node would draw if nothing fresh were mixed in. A generator is a key, zeros
    /// where it has handed bytes out, and the rest, with their count before or after it.
    fn foretell(&self) -> Vec<Secret> {
        let mut draws = Vec::new();
        for around in self.memory.array_windows::<{ STATE_BYTES + 16 }>().step_by(8) {
            let state = &around[8..][..STATE_BYTES];
            let (key, rest) = state.split_first_chunk::<32>().unwrap();
            for count in [around.first_chunk(), around.last_chunk()] {
                let used = (usize::from_ne_bytes(*count.unwrap())).wrapping_sub(key.len());
                let is_erased = |used: &[u8]| used.iter().all(|&byte| byte == 0);
                if used > 0 && rest.get(..used).is_some_and(is_erased) && looks_random(key) {
                    draws.extend(run_on(*key, &rest[used..]).array_windows::<32>());
                }
            }
        }
        assert!(!draws.is_empty(), "the thief no longer knows what a generator looks like");
        draws
    }
}

fn run_on(mut key: Secret, unread: &[u8]) -> Vec<u8> {
    let mut stream = unread.to_vec();
    while stream.len() < FORETOLD_BYTES {
        let mut state = [0; STATE_BYTES];
        ChaCha20::new(&key.into(), &Nonce::default()).apply_keystream(&mut state);
        let (next, bytes) = state.split_first_chunk().unwrap();
        key = *next;
        stream.extend(bytes);
    }
    stream
}

fn mix(purpose: &str, draw: &Secret, secret: &Secret) -> Secret {
    blake3::derive_key(purpose, &[*draw, *secret].concat())
}

fn looks_random(bytes: &Secret) -> bool {
    let mut sorted = *bytes;
    // Most of a memory is zeros.
    bytes.iter().filter(|&&byte| byte == 0).count() < 8 && {
        sorted.sort_unstable();
        sorted.chunk_by(PartialEq::eq).count() >= LEAST_VARIETY
    }
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::take_from_bytes(bytes).ok().map(|(value, _)| value)
}

/// All that a process can write to: its heap, its stacks and its statics.
fn copy_memory(process: u32) -> Vec<u8> {
    let memory = fs::File::open(format!("/proc/{process}/mem")).unwrap();
    let maps = fs::read_to_string(format!("/proc/{process}/maps")).unwrap();
    let mut copy = Vec::new();
    for (start, end) in maps.lines().filter_map(|line| line.split_once(" rw-")?.0.split_once('-')) {
        let [start, end] = [start, end].map(|at| u64::from_str_radix(at, 16).unwrap());
        let mut region = vec![0; (end - start) as usize];
        memory.read_exact_at(&mut region, start).unwrap();
        copy.extend(region);
    }
    copy
}

fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if from.is_dir() { copy_folder(&from, &to) } else { _ = fs::copy(from, to).unwrap() }
    }
}
