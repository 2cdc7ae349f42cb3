//! `tidewater identity`. None of it needs a running node, and none of it overwrites an identity.

use std::path::Path;

use anyhow::{Result, ensure};
use serde_json::json;

use super::{
    args::{IdentityArgs, IdentityCommand},
    output::Output,
};
use crate::{
    config::Settings,
    folder::Folder,
    identity::{Passphrase, Secret, is_locked, keep_papers, papers},
};

pub fn run(args: IdentityArgs, folder: &Folder, out: Output) -> Result<()> {
    let IdentityArgs { identity, passphrase_file, command } = args;
    let settings =
        Settings { identity, passphrase_file, ..Settings::default() }.or_config_of(folder)?;
    let own = &settings.identity_in(folder);
    let passphrase = Passphrase(settings.passphrase_file.as_deref());

    let (secret, file) = match &command {
        IdentityCommand::Show => (Secret::load(own, passphrase)?, own),
        IdentityCommand::Backup { file } => {
            ensure_free(file, "choose another name")?;
            (lock(own, file, passphrase)?, file)
        }
        IdentityCommand::Restore { file } => {
            ensure_free(own, "restore into a new data folder, with --data")?;
            (unlock(file, own, passphrase)?, own)
        }
        IdentityCommand::Lock => (lock(own, own, passphrase)?, own),
        IdentityCommand::Unlock => (unlock(own, own, passphrase)?, own),
    };

    let (id, locked) = (secret.identity().id(), is_locked(file));
    out.show(json!({ "id": id, "file": file, "locked": locked }), |_| {
        let state = if locked { "locked with a passphrase" } else { "not locked" };
        format!("{} holds {id}, and is {state}.", file.display())
    })
}

fn lock(from: &Path, to: &Path, passphrase: Passphrase) -> Result<Secret> {
    let secret = Secret::load(from, passphrase)?;
    secret.save(to, Some(&passphrase.choose()?))?;
    keep_papers(to, &papers(from))?;
    Ok(secret)
}

fn unlock(from: &Path, to: &Path, passphrase: Passphrase) -> Result<Secret> {
    let secret = Secret::load(from, passphrase)?;
    secret.save(to, None)?;
    keep_papers(to, &papers(from))?;
    Ok(secret)
}

fn ensure_free(path: &Path, advice: &str) -> Result<()> {
    ensure!(!path.exists(), "{} exists, and is left as it is; {advice}", path.display());
    Ok(())
}
