//! The identity file on a computer's disk. [Its text](tidewater_api::identity_file) is the same on every device.
//!
//! The database's key is derived from the secret, so locking this file locks everything.

use std::{
    fs,
    io::IsTerminal,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use tidewater_api::identity_file::{Parts, Unusable, check_new_passphrase};
use tidewater_core::Identity;
use zeroize::Zeroizing;

use crate::{
    folder::{Folder, rename_durably, write_private},
    random::random_bytes,
};

fn read_parts(path: &Path) -> Result<Parts> {
    Ok(Parts::of(&read_text(path)?)?)
}

fn read_text(path: &Path) -> std::io::Result<Zeroizing<String>> {
    Ok(encoding_rs::UTF_8.decode(&Zeroizing::new(fs::read(path)?)).0.into_owned().into())
}

/// Whether an identity could not be read because its secret is not whole.
pub fn is_damage(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Unusable::Damaged))
}

/// The 32 bytes that are a person.
pub struct Secret(Zeroizing<[u8; 32]>);

impl Secret {
    /// A new person.
    pub fn generate() -> Secret {
        Secret(random_bytes())
    }

    /// The bytes, for a backup.
    pub fn bytes(&self) -> Zeroizing<[u8; 32]> {
        self.0.clone()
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
        Secret::load(path, passphrase).map_err(|error| match is_damage(&error) {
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

    /// Writes a backup, with these papers and a box's file of its gate, and reads it back.
    pub fn back_up(
        &self,
        path: &Path,
        passphrase: &str,
        papers: Vec<u8>,
        gate: Vec<u8>,
    ) -> Result<()> {
        let text = Parts { papers, gate, ..Parts::of(&self.encode(Some(passphrase)))? }.to_text();
        write_private(path, text.as_bytes())?;
        ensure!(
            read_text(path).is_ok_and(|it| it == text),
            "{} does not read as it was written; try another disk",
            path.display()
        );
        Ok(())
    }

    /// The line that a file has for it.
    pub(crate) fn encode(&self, passphrase: Option<&str>) -> Zeroizing<String> {
        Parts::new(&self.0, passphrase.map(|it| (it, *random_bytes()))).to_text()
    }

    /// The reverse. It asks for the passphrase only if the line is locked.
    pub(crate) fn decode(
        text: &str,
        ask: impl FnOnce() -> Result<Zeroizing<String>>,
    ) -> Result<Secret> {
        let parts = Parts::of(text)?;
        let passphrase = if parts.is_locked() { ask()? } else { Zeroizing::default() };
        Ok(Secret(parts.open(&passphrase)?))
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

/// Where a backup waits, unlocked, to take the place of an unused identity at the next start.
pub fn staged(own: &Path) -> PathBuf {
    own.with_added_extension("restored")
}

/// Does that. The unused one's store goes first, so a start that is cut short can be repeated.
pub fn take_staged(own: &Path, folder: &Folder) -> Result<()> {
    if !staged(own).exists() {
        return Ok(());
    }
    folder.erase_store().context("can't erase the store of the identity that is replaced")?;
    rename_durably(&staged(own), own)
}

/// The papers in an identity file, or nothing.
pub fn papers(path: &Path) -> Vec<u8> {
    read_parts(path).map(|it| it.papers).unwrap_or_default()
}

/// The gate's file in a backup, or nothing.
pub fn gate(path: &Path) -> Vec<u8> {
    read_parts(path).map(|it| it.gate).unwrap_or_default()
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
    let parts =
        Parts::of(text).with_context(|| format!("{} is no identity file", path.display()))?;
    write_private(&target, Parts { papers: papers.to_vec(), ..parts }.to_text().as_bytes())
}

/// Whether the identity file at `path` needs a passphrase.
pub fn is_locked(path: &Path) -> bool {
    read_parts(path).is_ok_and(|it| it.is_locked())
}

/// Where a passphrase comes from: this file, or else the terminal. Never an argument or a
/// variable, which other processes can see.
#[derive(Clone, Copy)]
pub struct Passphrase<'a>(pub Option<&'a Path>);

impl Passphrase<'_> {
    /// Gets a new passphrase. At a terminal it is typed twice, and must not be short. A file's may be in use already.
    pub fn choose(self) -> Result<Zeroizing<String>> {
        let chosen = self.read("New passphrase")?;
        ensure!(!chosen.is_empty(), "the passphrase is empty; choose a few words");
        if self.0.is_none() {
            check_new_passphrase(&chosen)?;
            ensure!(chosen == self.read("The same again")?, "the two differ; try again");
        }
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
