//! The text of an identity file, and so of a backup: a person's one secret, plain or locked with a passphrase.
//!
//! The secret is one line, so that a backup can be printed and typed in again:
//!
//! ```text
//! tidewater-identity 1 plain  BASE64URL(secret, check)
//! tidewater-identity 1 locked BASE64URL(salt, ChaCha20-Poly1305(secret))
//! ```
//!
//! Format 2 adds a line, `papers BASE64URL`, which the node [seals](tidewater_core::Node::papers) and keeps
//! up to date. It may be left out, and if it is damaged the secret still counts. A box's backup ends with
//! a line `gate BASE64URL`, of which the same holds.

use argon2::{Algorithm, Argon2, Block, Params, Version};
use axum::http::StatusCode;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce, aead::Aead};
use data_encoding::BASE64URL_NOPAD as BASE64;
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use crate::Problem;

const MAGIC: &str = "tidewater-identity";
/// The format's version. It fixes the cost of the passphrase hash too.
const VERSION: &str = "1";
/// That of a file with papers.
const WITH_PAPERS: &str = "2";
/// The length of a passphrase's salt.
pub const SALT_BYTES: usize = 16;
/// Without a check, a slip in typing a backup would silently make another person.
const CHECK_BYTES: usize = 4;
/// RFC 9106's choice for small machines: Argon2id with 64 MiB, three passes and four lanes.
const HASH_COST: (u32, u32, u32) = (64 * 1024, 3, 4);

/// The least for a file that leaves the device, where anyone who finds it can guess at leisure.
const LEAST_PASSPHRASE_CHARACTERS: usize = 8;

/// The length of a plain secret in a file, and of a locked one.
const PLAIN_CHARACTERS: usize = 48;
const LOCKED_CHARACTERS: usize = 86;

/// Why a text gives no secret.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)] // Each variant's text is its documentation.
pub enum Unusable {
    #[error("its first line is damaged")]
    Damaged,
    #[error(
        "it has format {0}, and this program reads format {WITH_PAPERS}; use the version of tidewater that wrote it"
    )]
    Format(String),
    #[error("wrong passphrase")]
    Passphrase,
}

/// What a file has. Each part has its length, so that neither a wrapped line nor damage after the secret matters.
pub struct Parts {
    /// `plain` or `locked`.
    pub kind: &'static str,
    /// The secret, as it is written.
    pub secret: Zeroizing<String>,
    /// Empty if there are none, or they are damaged.
    pub papers: Vec<u8>,
    /// A box's file with the names that its phones know, as it is sealed. Likewise.
    pub gate: Vec<u8>,
}

impl Parts {
    /// Takes a file apart.
    pub fn of(text: &str) -> Result<Parts, Unusable> {
        let mut words = text.split_whitespace();
        let (kind, length) = match [(); 3].map(|()| words.next().unwrap_or_default()) {
            [MAGIC, VERSION | WITH_PAPERS, "plain"] => ("plain", PLAIN_CHARACTERS),
            [MAGIC, VERSION | WITH_PAPERS, "locked"] => ("locked", LOCKED_CHARACTERS),
            [MAGIC, version, _] if ![VERSION, WITH_PAPERS, ""].contains(&version) => {
                return Err(Unusable::Format(version.to_owned()));
            }
            _ => return Err(Unusable::Damaged),
        };
        let mut rest = words.by_ref().take_while(|&it| it != "gate").flat_map(str::chars);
        let secret = Zeroizing::new(String::from_iter(rest.by_ref().take(length)));
        let papers = String::from_iter(rest.skip("papers".len()));
        let [papers, gate] = [papers, String::from_iter(words)]
            .map(|it| BASE64.decode(it.as_bytes()).unwrap_or_default());
        Ok(Parts { kind, secret, papers, gate })
    }

    /// Those of a secret, with no papers. To lock it, give a passphrase and a new random salt.
    pub fn new(secret: &[u8; 32], lock: Option<(&str, [u8; SALT_BYTES])>) -> Parts {
        let (kind, payload) = match lock {
            None => ("plain", [&secret[..], &check(secret)].concat()),
            Some((passphrase, salt)) => {
                // The salt is new, so the key is used this once, and a fixed nonce is safe.
                let sealed = cipher(passphrase, &salt)
                    .encrypt(&Nonce::default(), &secret[..])
                    .expect("32 bytes are not too long to encrypt");
                ("locked", [&salt[..], &sealed].concat())
            }
        };
        let secret = Zeroizing::new(BASE64.encode(&Zeroizing::new(payload)));
        Parts { kind, secret, papers: Vec::new(), gate: Vec::new() }
    }

    /// The whole file.
    pub fn to_text(&self) -> Zeroizing<String> {
        let lines = [("papers", &self.papers), ("gate", &self.gate)].into_iter();
        let lines = lines.filter(|it| !it.1.is_empty());
        let more =
            String::from_iter(lines.map(|(name, it)| format!("{name} {}\n", BASE64.encode(it))));
        let version = if more.is_empty() { VERSION } else { WITH_PAPERS };
        Zeroizing::new(
            [MAGIC, " ", version, " ", self.kind, " ", &self.secret, "\n", &more].concat(),
        )
    }

    /// Whether it needs a passphrase.
    pub fn is_locked(&self) -> bool {
        self.kind == "locked"
    }

    /// The secret. A plain one takes any passphrase.
    pub fn open(&self, passphrase: &str) -> Result<Zeroizing<[u8; 32]>, Unusable> {
        let payload = BASE64.decode(self.secret.as_bytes()).map_err(|_| Unusable::Damaged)?;
        let payload = Zeroizing::new(payload);
        if !self.is_locked() {
            let parts = payload.split_first_chunk().filter(|&(secret, sum)| check(secret) == sum);
            return parts.map(|it| Zeroizing::new(*it.0)).ok_or(Unusable::Damaged);
        }
        let (salt, sealed) = payload.split_at_checked(SALT_BYTES).ok_or(Unusable::Damaged)?;
        let opened = cipher(passphrase, salt).decrypt(&Nonce::default(), sealed);
        let opened = Zeroizing::new(opened.map_err(|_| Unusable::Passphrase)?);
        opened[..].try_into().map(Zeroizing::new).map_err(|_| Unusable::Damaged)
    }
}

/// Refuses one that is too short to lock a file which leaves the device.
pub fn check_new_passphrase(passphrase: &str) -> Result<(), Problem> {
    let least = LEAST_PASSPHRASE_CHARACTERS;
    let advice = format!("a passphrase needs {least} characters or more; choose a few words");
    let refusal = Problem::new(StatusCode::BAD_REQUEST, "bad_passphrase", advice);
    (passphrase.trim().chars().count() >= least).then_some(()).ok_or(refusal)
}

fn check(secret: &[u8; 32]) -> [u8; CHECK_BYTES] {
    let hash = Sha256::new().chain_update(MAGIC).chain_update(secret).finalize();
    std::array::from_fn(|index| hash[index])
}

fn cipher(passphrase: &str, salt: &[u8]) -> ChaCha20Poly1305 {
    let (memory_kib, passes, lanes) = HASH_COST;
    let params = Params::new(memory_kib, passes, lanes, None).expect("the cost is within range");
    let mut memory = Zeroizing::new(vec![Block::default(); params.block_count()]);
    let mut key = Zeroizing::new([0; 32]);
    Argon2::new(Algorithm::Argon2id, Version::V0x13, params)
        .hash_password_into_with_memory(passphrase.as_bytes(), salt, &mut *key, &mut memory[..])
        .expect("the salt and the key have legal lengths");
    ChaCha20Poly1305::new((&*key).into())
}
