//! The identity file: a person's one secret, plain or locked with a passphrase.
//!
//! The secret is one line, so that a backup can be printed and typed in again:
//!
//! ```text
//! tidewater-identity 1 plain  BASE64URL(secret, check)
//! tidewater-identity 1 locked BASE64URL(salt, ChaCha20-Poly1305(secret))
//! ```
//!
//! Format 2 adds a line, `papers BASE64URL`, which the node [seals](tidewater_core::Node::papers) and keeps
//! up to date. It may be left out, and if it is damaged the secret still counts.
//!
//! The database's key is derived from the secret, so locking this file locks everything.

use std::{
    fs,
    io::IsTerminal,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use argon2::{Algorithm, Argon2, Block, Params, Version};
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce, aead::Aead};
use data_encoding::BASE64URL_NOPAD as BASE64;
use sha2::{Digest, Sha256};
use tidewater_core::Identity;
use zeroize::Zeroizing;

use crate::{
    folder::{rename_durably, write_private},
    random::random_bytes,
};

const MAGIC: &str = "tidewater-identity";
/// The format's version. It fixes the cost of the passphrase hash too.
const VERSION: &str = "1";
/// That of a file with papers.
const WITH_PAPERS: &str = "2";
const SALT_BYTES: usize = 16;
/// Without a check, a slip in typing a backup would silently make another person.
const CHECK_BYTES: usize = 4;
/// RFC 9106's choice for small machines: Argon2id with 64 MiB, three passes and four lanes.
const HASH_COST: (u32, u32, u32) = (64 * 1024, 3, 4);

/// The length of a plain secret in a file, and of a locked one.
const PLAIN_CHARACTERS: usize = 48;
const LOCKED_CHARACTERS: usize = 86;

/// A file's secret is not whole.
#[derive(Debug, thiserror::Error)]
#[error("its first line is damaged")]
pub struct Damaged;

/// What a file has. Each part has its length, so that neither a wrapped line nor damage after the secret matters.
struct Parts {
    kind: &'static str,
    secret: Zeroizing<String>,
    papers: Vec<u8>,
}

impl Parts {
    fn of(text: &str) -> Result<Parts> {
        let mut words = text.split_whitespace();
        let (kind, length) = match [(); 3].map(|()| words.next().unwrap_or_default()) {
            [MAGIC, VERSION | WITH_PAPERS, "plain"] => ("plain", PLAIN_CHARACTERS),
            [MAGIC, VERSION | WITH_PAPERS, "locked"] => ("locked", LOCKED_CHARACTERS),
            [MAGIC, version, _] if ![VERSION, WITH_PAPERS, ""].contains(&version) => bail!(
                "it has format {version}, and this program reads format {WITH_PAPERS}; use the \
                 version of tidewater that wrote it"
            ),
            _ => bail!(Damaged),
        };
        let mut rest = words.flat_map(str::chars);
        let secret = Zeroizing::new(String::from_iter(rest.by_ref().take(length)));
        let papers = String::from_iter(rest.skip("papers".len()));
        Ok(Parts { kind, secret, papers: BASE64.decode(papers.as_bytes()).unwrap_or_default() })
    }

    fn read(path: &Path) -> Result<Parts> {
        Parts::of(&read_text(path)?)
    }
}

fn read_text(path: &Path) -> std::io::Result<Zeroizing<String>> {
    Ok(encoding_rs::UTF_8.decode(&Zeroizing::new(fs::read(path)?)).0.into_owned().into())
}

/// The 32 bytes that are a person.
pub struct Secret(Zeroizing<[u8; 32]>);

impl Secret {
    /// A new person.
    pub fn generate() -> Secret {
        Secret(random_bytes())
    }

    /// The keys that follow from it.
    pub fn identity(&self) -> Identity {
        Identity::from_secret(&self.0)
    }

    /// Reads an identity file. The passphrase is asked for only if the file is locked.
    pub fn load(path: &Path, passphrase: Passphrase) -> Result<Secret> {
        let read = || {
            let text = read_text(path)?;
            Secret::decode(&text, || passphrase.read(&format!("Passphrase for {}", path.display())))
        };
        read().with_context(|| format!("can't use the identity file {}", path.display()))
    }

    /// The same for a node's own, which a backup can mend.
    pub fn load_own(path: &Path, passphrase: Passphrase) -> Result<Secret> {
        Secret::load(path, passphrase).map_err(|error| match error.is::<Damaged>() {
            true => anyhow!("{error:#}; restore it with `tidewater identity restore`"),
            false => error,
        })
    }

    /// Whether this file gives it back, with this passphrase.
    pub fn is_in(&self, path: &Path, passphrase: &str) -> bool {
        let open =
            |text: Zeroizing<String>| Secret::decode(&text, || Ok(passphrase.to_owned().into()));
        read_text(path).is_ok_and(|text| open(text).is_ok_and(|it| it.0 == self.0))
    }

    /// Like [`Secret::load`], but a missing file is created. A passphrase file locks the new one,
    /// and one that was plain, as a kit's is.
    pub fn load_or_create(path: &Path, passphrase: Passphrase) -> Result<Secret> {
        if !matches!(fs::exists(path), Ok(false)) {
            let secret = Secret::load_own(path, passphrase)?;
            if passphrase.0.is_some() && !is_locked(path) {
                let lock = || secret.save(path, Some(&passphrase.choose()?));
                lock()
                    .context("can't lock the identity; to run unlocked, give no passphrase file")?;
                tracing::warn!(path = %path.display(), "the identity was not locked, and now is");
            }
            return Ok(secret);
        }
        let lock = passphrase.0.map(|_| passphrase.choose()).transpose()?;
        let secret = Secret::generate();
        secret.save(path, lock.as_deref().map(String::as_str))?;
        tracing::info!(path = %path.display(), "created a new identity");
        Ok(secret)
    }

    /// Writes an identity file, locked if a passphrase is given. It keeps the papers that it has.
    pub fn save(&self, path: &Path, passphrase: Option<&str>) -> Result<()> {
        let _turn = take_turn(path);
        write(path, &self.encode(passphrase), &papers(path))?;
        self.erase_leftovers(path)
            .context("can't look for copies of the identity that are not locked")
    }

    /// A write that was killed has left its temporary file, which no passphrase would lock.
    fn erase_leftovers(&self, path: &Path) -> std::io::Result<()> {
        for entry in fs::canonicalize(path)?.with_file_name("").read_dir()? {
            let entry = entry?;
            let is_staged = entry.file_name().to_string_lossy().starts_with(".tmp");
            let (is_staged, file) = (is_staged && entry.file_type()?.is_file(), entry.path());
            if is_staged
                && file != fs::canonicalize(path)?
                && !is_locked(&file)
                && self.is_in(&file, "")
            {
                fs::remove_file(file)?;
            }
        }
        Ok(())
    }

    /// The same with these papers, in one write.
    pub fn save_with(&self, path: &Path, passphrase: Option<&str>, papers: &[u8]) -> Result<()> {
        write(path, &self.encode(passphrase), papers)
    }

    fn encode(&self, passphrase: Option<&str>) -> Zeroizing<String> {
        let (kind, payload) = match passphrase {
            None => ("plain", [&self.0[..], &self.check()].concat()),
            Some(passphrase) => {
                let salt = random_bytes::<SALT_BYTES>();
                // The salt is new, so the key is used this once, and a fixed nonce is safe.
                let sealed = cipher(passphrase, &*salt)
                    .encrypt(&Nonce::default(), &self.0[..])
                    .expect("32 bytes are not too long to encrypt");
                ("locked", [&salt[..], &sealed].concat())
            }
        };
        let payload = Zeroizing::new(BASE64.encode(&Zeroizing::new(payload)));
        Zeroizing::new([MAGIC, " ", VERSION, " ", kind, " ", &payload, "\n"].concat())
    }

    fn decode(text: &str, ask: impl FnOnce() -> Result<Zeroizing<String>>) -> Result<Secret> {
        let (damaged, Parts { kind, secret, .. }) = (|| anyhow!(Damaged), Parts::of(text)?);
        let payload = Zeroizing::new(BASE64.decode(secret.as_bytes()).map_err(|_| damaged())?);
        match kind {
            "plain" => {
                let (secret, check) = payload.split_first_chunk().ok_or_else(damaged)?;
                let secret = Secret(Zeroizing::new(*secret));
                ensure!(secret.check() == check, damaged());
                Ok(secret)
            }
            "locked" => {
                let (salt, sealed) = payload.split_at_checked(SALT_BYTES).ok_or_else(damaged)?;
                let opened = cipher(&ask()?, salt).decrypt(&Nonce::default(), sealed);
                let opened = Zeroizing::new(opened.map_err(|_| anyhow!("wrong passphrase"))?);
                Ok(Secret(Zeroizing::new(opened[..].try_into().map_err(|_| damaged())?)))
            }
            _ => Err(damaged()),
        }
    }

    fn check(&self) -> [u8; CHECK_BYTES] {
        let hash = Sha256::new().chain_update(MAGIC).chain_update(&self.0[..]).finalize();
        std::array::from_fn(|index| hash[index])
    }
}

/// Where a node's identity is kept. One that is there before its store is taken for a wiped device's,
/// so a new one has another name until that exists, however many starts that takes.
pub struct IdentityFile {
    path: PathBuf,
    draft: Option<PathBuf>,
}

impl IdentityFile {
    /// The one that is at `path`, or is to be.
    pub fn at(path: PathBuf) -> IdentityFile {
        let is_missing = matches!(fs::exists(&path), Ok(false));
        IdentityFile { draft: is_missing.then(|| path.with_added_extension("new")), path }
    }

    /// Whether no node has yet run with it.
    pub fn is_new(&self) -> bool {
        self.draft.is_some()
    }

    /// Where to read or create it.
    pub fn present(&self) -> &Path {
        self.draft.as_ref().unwrap_or(&self.path)
    }

    /// Its store is on the disk.
    pub fn put_in_place(&self) -> Result<()> {
        self.draft.as_ref().map_or(Ok(()), |draft| rename_durably(draft, &self.path))
    }
}

/// The papers in an identity file, or nothing.
pub fn papers(path: &Path) -> Vec<u8> {
    Parts::read(path).map(|it| it.papers).unwrap_or_default()
}

/// Puts these papers in an identity file. That takes no passphrase.
pub fn keep_papers(path: &Path, papers: &[u8]) -> Result<()> {
    let _turn = take_turn(path);
    ensure!(!fs::metadata(path)?.permissions().readonly(), "it is read-only");
    write(path, &read_text(path)?, papers)
}

/// Keeps a running node from writing back a secret that `identity lock` has just replaced.
fn take_turn(path: &Path) -> Option<fs::File> {
    let folder = fs::File::open(fs::canonicalize(path).ok()?.parent()?).ok()?;
    folder.lock().ok().map(|()| folder)
}

/// Writes the secret of this text, with these papers. A link stays, and its target is replaced.
fn write(path: &Path, text: &str, papers: &[u8]) -> Result<()> {
    let target = if path.is_symlink() { fs::canonicalize(path) } else { Ok(path.to_owned()) };
    let target = target.with_context(|| format!("{} is a link to nothing", path.display()))?;
    let Parts { kind, secret, .. } =
        Parts::of(text).with_context(|| format!("{} is no identity file", path.display()))?;
    let (version, papers) = match papers {
        [] => (VERSION, String::new()),
        _ => (WITH_PAPERS, format!("papers {}\n", BASE64.encode(papers))),
    };
    let text = [MAGIC, " ", version, " ", kind, " ", &secret, "\n", &papers].concat();
    write_private(&target, Zeroizing::new(text).as_bytes())
}

/// Whether the identity file at `path` needs a passphrase.
pub fn is_locked(path: &Path) -> bool {
    Parts::read(path).is_ok_and(|it| it.kind == "locked")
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

/// Where a passphrase comes from: this file, or else the terminal. Never an argument or a
/// variable, which other processes can see.
#[derive(Clone, Copy)]
pub struct Passphrase<'a>(pub Option<&'a Path>);

impl Passphrase<'_> {
    /// Gets a new passphrase. At a terminal it is typed twice.
    pub fn choose(self) -> Result<Zeroizing<String>> {
        let chosen = self.read("New passphrase")?;
        ensure!(!chosen.is_empty(), "the passphrase is empty; choose a few words");
        ensure!(
            self.0.is_some() || chosen == self.read("The same again")?,
            "the two differ; try again"
        );
        Ok(chosen)
    }

    fn read(self, prompt: &str) -> Result<Zeroizing<String>> {
        let Some(path) = self.0 else {
            ensure!(
                std::io::stdin().is_terminal(),
                "a passphrase is needed; run this at a terminal, or give --passphrase-file"
            );
            return Ok(Zeroizing::new(rpassword::prompt_password(format!("{prompt}: "))?));
        };
        let text = fs::read_to_string(path)
            .map(Zeroizing::new)
            .with_context(|| format!("can't read the passphrase file {}", path.display()))?;
        Ok(Zeroizing::new(text.trim_end_matches(['\r', '\n']).to_owned()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode(text: &str, passphrase: &str) -> Result<[u8; 32], String> {
        let secret = Secret::decode(text, || Ok(Zeroizing::new(passphrase.to_owned())));
        secret.map(|secret| *secret.0).map_err(|error| error.to_string())
    }

    #[test]
    fn a_locked_identity_opens_only_with_its_passphrase() {
        let secret = Secret::generate();
        let text = secret.encode(Some("high water"));
        assert_eq!(decode(&text, "high water"), Ok(*secret.0));
        assert_eq!(decode(&text, "low water"), Err("wrong passphrase".to_owned()));
    }

    #[test]
    fn a_start_with_a_passphrase_file_locks_a_plain_identity() {
        let dir = tempfile::tempdir().unwrap();
        let (path, words) = (dir.path().join("identity"), dir.path().join("words"));
        fs::write(&words, "high water").unwrap();
        let plain = Secret::load_or_create(&path, Passphrase(None)).unwrap();
        for _ in 0..2 {
            let secret = Secret::load_or_create(&path, Passphrase(Some(&words))).unwrap();
            assert!(is_locked(&path) && *secret.0 == *plain.0);
        }
    }

    #[test]
    fn locking_an_identity_that_is_a_link_locks_the_file_behind_it() {
        let dir = tempfile::tempdir().unwrap();
        let (link, stick) = (dir.path().join("identity"), dir.path().join("stick"));
        let secret = Secret::generate();
        secret.save(&stick, None).unwrap();
        std::os::unix::fs::symlink("stick", &link).unwrap();
        secret.save(&link, Some("high water")).unwrap();
        assert!(link.is_symlink() && is_locked(&stick));
    }

    #[test]
    fn papers_outlast_locking_and_are_not_put_in_a_file_that_is_read_only() {
        let dir = tempfile::tempdir().unwrap();
        let (path, secret) = (dir.path().join("identity"), Secret::generate());
        secret.save(&path, None).unwrap();
        keep_papers(&path, b"cards").unwrap();
        secret.save(&path, Some("high water")).unwrap();
        fs::set_permissions(&path, std::os::unix::fs::PermissionsExt::from_mode(0o400)).unwrap();
        assert!(keep_papers(&path, b"others").is_err() && papers(&path) == b"cards");
        let text = fs::read_to_string(&path).unwrap();
        for typed in [&text, &text[..text.len() - 4], text.lines().next().unwrap()] {
            assert_eq!(decode(typed, "high water"), Ok(*secret.0));
        }
    }

    #[test]
    fn locking_erases_what_a_killed_write_has_left_and_keeps_the_files_owner() {
        use std::os::unix::fs::{MetadataExt, chown};
        let (dir, secret) = (tempfile::tempdir().unwrap(), Secret::generate());
        let [path, leftover] = ["identity", ".tmpAbC123"].map(|it| dir.path().join(it));
        secret.save(&path, None).unwrap();
        fs::copy(&path, &leftover).unwrap();
        // Only root can give them away.
        [dir.path(), &path].iter().for_each(|it| _ = chown(it, Some(4747), None));
        let owner = path.metadata().unwrap().uid();
        secret.save(&path, Some("high water")).unwrap();
        assert_eq!((leftover.exists(), path.metadata().unwrap().uid()), (false, owner));
    }

    #[test]
    fn a_slip_in_typing_a_backup_is_caught() {
        let secret = Secret(Zeroizing::new([0; 32]));
        let text = secret.encode(None);
        assert_eq!(decode(&text, ""), Ok([0; 32]));
        assert!(decode(&text.replacen("AAAA", "AABA", 1), "").unwrap_err().contains("damaged"));
    }

    #[test]
    fn a_later_format_is_named() {
        let error = decode("tidewater-identity 3 whatever", "").unwrap_err();
        assert!(error.contains("format 3") && error.contains("format 2"), "{error}");
    }
}
