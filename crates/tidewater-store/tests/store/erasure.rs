//! What a thief with the key finds in the files.
//!
//! The thief uses none of the store's code and none of SQLite's, which would show only live rows.

use std::collections::HashSet;
use std::path::Path;
use std::time::Duration;

use cbc::cipher::{BlockModeDecrypt, KeyIvInit, block_padding::NoPadding};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305, aead::Aead, aead::Payload};
use fastrand::Rng;
use tidewater_core::{
    Config, Identity, Node, Now, api::Content, codec, forensics, ledger::settings::Setting,
};
use tidewater_store::Store;

use crate::{KEY, files_under, journal_copy};

const PAGE: usize = 4096;
const MARK: &[u8; 6] = b"SECRET";

/// A value that says which secret it is every eight bytes, so that any scrap gives it away.
fn secret(number: u16, bytes: usize) -> Vec<u8> {
    [&MARK[..], &number.to_le_bytes()].concat().repeat(bytes / 8)
}

/// Each file, decrypted.
fn plaintexts(dir: &Path) -> impl Iterator<Item = Vec<u8>> {
    files_under(&dir.join("store")).into_iter().map(|path| {
        // A fold may have removed it just now.
        let bytes = std::fs::read(&path).unwrap_or_default();
        match path.file_name().unwrap().to_str().unwrap() {
            "rows.db" => bytes.chunks_exact(PAGE).flat_map(decrypt_page).collect(),
            "rows.db-wal" => {
                let frames = bytes.get(32..).unwrap_or_default().chunks_exact(24 + PAGE);
                frames.flat_map(|frame| decrypt_page(&frame[24..])).collect()
            }
            "header" | "rows.db-shm" | "tally" | "closed" => bytes,
            name => {
                let number = name.strip_prefix("journal-").expect(name);
                [0, 1].map(|copy| decrypt_journal(number, &journal_copy(&bytes, copy))).concat()
            }
        }
    })
}

/// The numbers of the secrets of which any file has a scrap.
fn secrets_in(dir: &Path) -> HashSet<u16> {
    let mut found = HashSet::new();
    for plain in plaintexts(dir) {
        // Twice in a row, or a scrap cut off after the mark would be taken for another secret.
        let scraps = plain.windows(16).filter(|at| at.starts_with(MARK) && at[..8] == at[8..]);
        found.extend(scraps.map(|scrap| u16::from_le_bytes([scrap[6], scrap[7]])));
    }
    found
}

/// A SQLCipher page is AES-CBC, and ends with its IV and a 64-byte HMAC.
fn decrypt_page(page: &[u8]) -> Vec<u8> {
    let key = blake3::derive_key("tidewater store database", &KEY);
    let (mut content, iv) = (page[..PAGE - 80].to_vec(), &page[PAGE - 80..PAGE - 64]);
    let cipher = cbc::Decryptor::<aes::Aes256>::new_from_slices(&key, iv).unwrap();
    cipher.decrypt_padded::<NoPadding>(&mut content).unwrap();
    content
}

fn decrypt_journal(number: &str, bytes: &[u8]) -> Vec<u8> {
    let cipher =
        XChaCha20Poly1305::new(&blake3::derive_key("tidewater store journal", &KEY).into());
    let record_at = |offset: usize| {
        let (length, rest) = bytes[offset..].split_first_chunk()?;
        let (nonce, msg) = rest.get(..u32::from_le_bytes(*length) as usize)?.split_first_chunk()?;
        let place = [number.parse().unwrap(), offset as u64].map(u64::to_be_bytes);
        cipher.decrypt(<&[u8; 24]>::into(nonce), Payload { msg, aad: place.as_flattened() }).ok()
    };
    (0..bytes.len()).step_by(16).filter_map(record_at).flatten().collect()
}

/// That the fold is due within the minute is tested without a clock, beside the rule.
fn by_itself(is_gone: impl Fn() -> bool) {
    let mut looks = 0..600;
    while !is_gone() {
        looks.next().expect("the secret is still there");
        std::thread::sleep(Duration::from_millis(500));
    }
}

#[test]
fn an_erased_key_state_goes_from_all_files_by_itself() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path(), &KEY).unwrap();
    store.disk().put(b"state", &secret(1, 250_000));
    store.commit().wait().unwrap();
    store.fold().unwrap();
    store.disk().put(b"state", &secret(2, 100_000));
    store.commit().wait().unwrap();
    assert_eq!(secrets_in(dir.path()), [1, 2].into(), "one in the database, one in the journal");

    store.disk().erase(b"state");
    store.commit().wait().unwrap();
    by_itself(|| secrets_in(dir.path()).is_empty());
}

/// The same from end to end: it is the node that has to ask for the erasure.
#[test]
fn the_key_of_an_epoch_that_a_node_has_left_goes_from_all_files() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path(), &KEY).unwrap();
    let (now, config) =
        (Now { instant: Default::default(), unix_s: 0 }, Config::new(([127, 0, 0, 1], 9).into()));
    let identity = Identity::from_secret(&[1; 32]);
    let mut node = Node::open(identity, store.disk(), config, [1; 32], now).unwrap();
    let group = node.create_group(now, "alone").unwrap();
    let synced_key = |node: &mut Node| {
        let mark = node.begin_sync();
        store.commit().wait().unwrap();
        node.synced(now, mark);
        codec::encode(&forensics::head(&*store.disk(), group).unwrap().1)
    };
    let is_found =
        |key: &[u8]| plaintexts(dir.path()).any(|file| file.windows(key.len()).any(|at| at == key));
    let first = synced_key(&mut node);
    assert!(is_found(&first));

    node.refresh(now, group).unwrap();
    let second = synced_key(&mut node);
    by_itself(|| !is_found(&first) && is_found(&second));
}

/// The thief has the store's key, and has recorded the message too.
#[test]
fn a_stolen_disk_no_longer_opens_a_message_that_has_expired() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path(), &KEY).unwrap();
    let at = |s: u64| Now { instant: tidewater_core::Instant(s * 1_000_000), unix_s: s };
    let (identity, config) =
        (Identity::from_secret(&[1; 32]), Config::new(([127, 0, 0, 1], 9).into()));
    let mut node = Node::open(identity, store.disk(), config, [1; 32], at(0)).unwrap();
    let run = |node: &mut Node, seconds: std::ops::Range<u64>| {
        for now in seconds.step_by(10).map(at) {
            while node.poll_transmit(now).is_some() {}
            let mark = node.begin_sync();
            store.commit().wait().unwrap();
            node.synced(now, mark);
        }
    };
    let group = node.create_group(at(0), "alone").unwrap();
    node.set(at(0), group, Setting::Keep(Some(3600))).unwrap();
    let content = Content { text: "the patient's name is".into(), ..Content::default() };
    let id = node.send(at(0), group, content.clone(), Some("once")).unwrap();
    run(&mut node, 0..10);
    let [recorded] = &forensics::sealed_messages(&*store.disk(), group)[..] else { panic!() };
    let opens = || {
        let tries = plaintexts(dir.path()).flat_map(|file| {
            Vec::from_iter(file.array_windows::<32>().copied().filter(|it| it[..4] != [0; 4]))
        });
        HashSet::<[u8; 32]>::from_iter(tries)
            .into_iter()
            .any(|key| recorded.open(&key.into()).is_some())
    };
    // Its signature, some of its ciphertext, and the hash that a retry is checked by.
    let (wire, digest): (_, [u8; 16]) = (codec::encode(recorded), codec::hash("request", &content));
    let traces = [&wire[wire.len() - 65..][..64], &wire[wire.len() - 110..][..24], &digest];
    let is_found = |trace: &[u8]| {
        plaintexts(dir.path()).any(|file| file.windows(trace.len()).any(|at| at == trace))
    };

    run(&mut node, 10..3600);
    store.fold().unwrap();
    assert!(opens() && traces.into_iter().all(is_found), "the thief's method works");
    run(&mut node, 3600..4700);
    by_itself(|| !traces.into_iter().chain([content.text.as_bytes(), &id.0]).any(is_found));
    assert!(!opens());
}

#[test]
fn closing_the_store_finishes_an_erasure() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path(), &KEY).unwrap();
    store.disk().put(b"state", &secret(1, 5_000));
    store.commit().wait().unwrap();
    store.disk().erase(b"state");
    store.commit().wait().unwrap();
    assert_eq!(secrets_in(dir.path()), [1].into());
    drop(store);
    assert_eq!(secrets_in(dir.path()), [].into());
}

/// Other rows come and go around the secrets, so that pages split, merge and are used again.
#[test]
fn no_scrap_of_an_erased_secret_survives_the_moving_of_rows() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), Rng::with_seed(5));
    let store = Store::open(dir.path(), &KEY).unwrap();
    let (mut disk, mut numbers) = (store.disk(), 0..);
    let mut live = std::collections::HashMap::new();
    for _ in 0..40 {
        for _ in 0..300 {
            let slot = rng.u16(..600);
            let (plain_key, secret_key) = ((slot * 2).to_be_bytes(), (slot * 2 + 1).to_be_bytes());
            match rng.u32(..5) {
                0 => disk.delete(&plain_key),
                1 => disk.put(&plain_key, &vec![0; rng.usize(..1500)]),
                2 => {
                    disk.erase(&secret_key);
                    live.remove(&slot);
                }
                _ => {
                    let bytes = if rng.bool() { rng.usize(32..300) } else { rng.usize(1000..9000) };
                    let number = numbers.next().unwrap();
                    disk.put(&secret_key, &secret(number, bytes));
                    live.insert(slot, number);
                }
            }
        }
        store.commit().wait().unwrap();
        store.fold().unwrap();
        let live: HashSet<u16> = live.values().copied().collect();
        let found = secrets_in(dir.path());
        assert_eq!(found.symmetric_difference(&live).collect::<Vec<_>>(), [&0; 0]);
    }
}
