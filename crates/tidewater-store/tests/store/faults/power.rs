//! A model of a file system, which follows the shim's log and can lose power at any point.
//!
//! Only a sync makes anything certain: a file's sync its bytes and length, a folder's sync its
//! names. Of all else, any part may be on the disk, down to single sectors and in any order.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::Path;

use fastrand::Rng;

const SECTOR: usize = 512;

pub struct FileSystem {
    /// The root is the first. Inodes are used again, and places here are not.
    entries: Vec<Entry>,
    by_inode: HashMap<String, usize>,
}

#[derive(Default)]
struct Entry {
    is_folder: bool,
    durable: Content,
    unsynced: Vec<Step>,
}

#[derive(Clone, Default)]
struct Content {
    bytes: Vec<u8>,
    names: BTreeMap<String, usize>,
}

/// The smallest change, which reaches the disk whole or not at all.
enum Step {
    Write {
        offset: usize,
        bytes: Vec<u8>,
    },
    Truncate(usize),
    /// Gives an entry a name, and takes away the one that it had.
    Name(String, usize),
    Unlink(String),
}

impl Content {
    fn apply(&mut self, step: &Step) {
        match step {
            Step::Write { offset, bytes } => {
                let end = offset + bytes.len();
                self.bytes.resize(self.bytes.len().max(end), 0);
                self.bytes[*offset..end].copy_from_slice(bytes);
            }
            Step::Truncate(length) => self.bytes.resize(*length, 0),
            Step::Name(name, entry) => {
                self.names.retain(|_, named| named != entry);
                self.names.insert(name.clone(), *entry);
            }
            Step::Unlink(name) => drop(self.names.remove(name)),
        }
    }
}

impl FileSystem {
    pub fn new(root_inode: u64) -> FileSystem {
        let root = Entry { is_folder: true, ..Entry::default() };
        FileSystem { entries: vec![root], by_inode: [(root_inode.to_string(), 0)].into() }
    }

    /// Follows one line of the log.
    pub fn follow(&mut self, line: &str) {
        let words: Vec<&str> = line.split(' ').collect();
        let subject = self.by_inode[words[1]];
        if let [verb @ ("create" | "mkdir"), _, _, inode] = words[..] {
            self.by_inode.insert(inode.to_owned(), self.entries.len());
            self.entries.push(Entry { is_folder: verb == "mkdir", ..Entry::default() });
        }
        let Entry { durable, unsynced, is_folder } = &mut self.entries[subject];
        match words[..] {
            ["create" | "mkdir" | "rename", _, name, inode] => {
                unsynced.push(Step::Name(name.to_owned(), self.by_inode[inode]));
            }
            ["unlink", _, name] => unsynced.push(Step::Unlink(name.to_owned())),
            ["truncate", _, length] => unsynced.push(Step::Truncate(length.parse().unwrap())),
            ["write", _, offset, bytes] => {
                let (mut offset, bytes): (usize, _) =
                    (offset.parse().unwrap(), hex::decode(bytes).unwrap());
                let (first, rest) = bytes.split_at(bytes.len().min(SECTOR - offset % SECTOR));
                for sector in [first].into_iter().chain(rest.chunks(SECTOR)) {
                    unsynced.push(Step::Write { offset, bytes: sector.to_vec() });
                    offset += sector.len();
                }
            }
            ["sync", _] => unsynced.drain(..).for_each(|step| durable.apply(&step)),
            ["sync-range", _, start, length] => {
                let start: usize = start.parse().unwrap();
                let range = start..start + length.parse::<usize>().unwrap();
                let is_in = |it: &mut Step| matches!(it, Step::Write { offset, .. } if range.contains(offset));
                unsynced.extract_if(.., is_in).for_each(|step| durable.apply(&step));
            }
            // As Linux does: the data stays readable, but no later sync will write it.
            ["failed-sync", _] if !*is_folder => {
                unsynced.retain(|step| !matches!(step, Step::Write { .. }));
            }
            ["failed-sync", _] => {}
            _ => panic!("not understood: {line}"),
        }
    }

    /// Writes into `dir` what is left if each unsynced step has this chance of having arrived.
    pub fn lose_power(&self, dir: &Path, chance: f64, rng: &mut Rng) {
        self.write_out(0, dir, chance, rng);
    }

    fn write_out(&self, entry: usize, path: &Path, chance: f64, rng: &mut Rng) {
        let Entry { is_folder, durable, unsynced } = &self.entries[entry];
        let mut content = durable.clone();
        unsynced.iter().filter(|_| rng.f64() < chance).for_each(|step| content.apply(step));
        if *is_folder {
            fs::create_dir_all(path).unwrap();
            for (name, &entry) in &content.names {
                self.write_out(entry, &path.join(name), chance, rng);
            }
        } else {
            fs::write(path, content.bytes).unwrap();
        }
    }
}
