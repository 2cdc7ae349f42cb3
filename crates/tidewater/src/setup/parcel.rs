//! A box's data folder from a kit, in memory or as one file.
//!
//! The file's first line is the box's identity, locked with a passphrase. The rest is a zip of its folder, sealed
//! under that identity. So it shows nothing without the passphrase, and nothing in it can be changed.

use std::{fs, net::SocketAddr, path::Path};

use anyhow::{Context, Result};
use axum::http::StatusCode;

use super::opening::Opening;
use crate::{
    api::Problem,
    draft::Draft,
    folder::{Folder, write_private},
    gate::team,
    identity::Secret,
    provision::Keyless,
    sealed,
    zips::{unzip, zip},
};

const PURPOSE: &str = "box";
/// The entry that has the identity file's papers.
const PAPERS: &str = "papers";

pub struct Parcel {
    secret: Secret,
    zip: Vec<u8>,
}

impl Parcel {
    pub fn of(folder: &Folder, Keyless { secret, papers, .. }: Keyless) -> Result<Parcel> {
        let mut entries = vec![(PAPERS.to_owned(), papers)];
        gather(folder.path(), "", &mut entries)?;
        Ok(Parcel { secret, zip: zip(entries)? })
    }

    pub fn lock(&self, passphrase: &str) -> Vec<u8> {
        let sealed = sealed::seal(&self.secret.identity(), PURPOSE, &self.zip);
        [self.secret.encode(Some(passphrase)).as_bytes(), &sealed].concat()
    }

    pub fn unlock(file: &[u8], passphrase: &str) -> Result<Parcel, Problem> {
        let refusal = |code, advice| Problem::new(StatusCode::BAD_REQUEST, code, advice);
        let other = || refusal("no_box_file", "this is no box's file, or only a part of one");
        let end = file.iter().position(|&it| it == b'\n').ok_or_else(other)?;
        let (line, mut was_asked) = (str::from_utf8(&file[..end]).map_err(|_| other())?, false);
        let secret = Secret::decode(line, || {
            was_asked = true;
            Ok(passphrase.to_owned().into())
        });
        let wrong = || refusal("wrong_passphrase", "the passphrase is wrong");
        // A line that is not locked would open with any passphrase, so anyone could have made the file.
        let secret = was_asked.then_some(secret).ok_or_else(other)?.map_err(|_| wrong())?;
        let zip = sealed::open(&secret.identity(), PURPOSE, &file[end + 1..]).ok_or_else(other)?;
        Ok(Parcel { secret, zip })
    }

    /// Makes it the content of a claimed folder, wholly or not at all. Its desk is to open at `address`,
    /// and its identity is written under `lock`.
    pub fn unpack(
        &self,
        into: &Folder,
        address: Option<SocketAddr>,
        lock: Option<&str>,
    ) -> Result<()> {
        let draft = Draft::begin_among(into.path())?;
        match self.fill(&Folder::at(draft.path()), into, address, lock) {
            Ok(()) => draft.finish(),
            Err(error) => draft.discard().and(Err(error)),
        }
    }

    fn fill(
        &self,
        draft: &Folder,
        target: &Folder,
        address: Option<SocketAddr>,
        lock: Option<&str>,
    ) -> Result<()> {
        let mut papers = Vec::new();
        for (name, bytes) in unzip(&self.zip)? {
            let path = draft.path().join(&name);
            if name == Path::new(PAPERS) {
                papers = bytes;
            } else if path != draft.config() || !target.config().exists() {
                fs::create_dir_all(path.with_file_name(""))?;
                write_private(&path, &bytes)?;
            }
        }
        let identity = self.secret.identity();
        let opening = Opening::load(draft, &identity)?.context("the file has no desk")?;
        team::check_address(&opening.team_key, address)?;
        Opening { address, ..opening }.save(draft, &identity)?;
        self.secret.save_with(&draft.identity(), lock, &papers)
    }
}

/// Adds each file in and below a folder, with its path.
fn gather(folder: &Path, above: &str, entries: &mut Vec<(String, Vec<u8>)>) -> Result<()> {
    for entry in folder.read_dir()? {
        let entry = entry?;
        let name = format!("{above}{}", entry.file_name().display());
        match entry.file_type()?.is_dir() {
            true => gather(&entry.path(), &format!("{name}/"), entries)?,
            false => entries.push((name, fs::read(entry.path())?)),
        }
    }
    Ok(())
}
