//! `tidewater identity`. None of it needs a running node, and none of it overwrites an identity.

use std::{os::unix::fs::MetadataExt, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_store::{Error, View};

use super::{
    args::{IdentityArgs, IdentityCommand},
    output::Output,
};
use crate::{
    api::node::Papers,
    client::Client,
    config::Settings,
    folder::{Folder, rename_durably},
    gate,
    identity::{self, Passphrase, Secret, is_damage, is_locked, papers},
};

/// How long a backup waits for a node, which may be paused. Its file's papers are at most seconds older.
const PATIENCE: Duration = Duration::from_secs(5);

pub fn run(args: IdentityArgs, folder: &Folder, out: Output) -> Result<()> {
    let IdentityArgs { identity, passphrase_file: given, new_passphrase_file: new, command } = args;
    let flags = Settings { identity, passphrase_file: given.clone(), ..Settings::default() };
    let settings = flags.or_config_of(folder)?;
    let own = &settings.identity_in(folder);
    // The file in the settings goes with the device, so it never stands for a backup's passphrase.
    let [usual, given, new] = [&settings.passphrase_file, &given, &new].map(Option::as_deref);
    let load = || Secret::load_own(own, Passphrase(usual));

    let (secret, file, key_file) = match &command {
        IdentityCommand::Show => (load()?, own, None),
        IdentityCommand::Backup { file } => {
            ensure!(
                !file.exists(),
                "{} exists, and is left as it is; choose another name",
                file.display()
            );
            let secret = load()?;
            let papers = latest_papers(&secret, folder).unwrap_or_else(|| papers(own));
            let passphrase = Passphrase(new.or(given)).choose().context(
                "the backup needs a passphrase of its own, which --new-passphrase-file can give",
            )?;
            secret.back_up(file, &passphrase, papers.clone(), gate::backup::of(folder)?)?;
            if papers.is_empty() {
                out.note("It has no colleague's card. Make another once you are in your groups.");
            }
            if file.metadata()?.dev() == own.metadata()?.dev() {
                out.note("It is on the same disk as the identity. Copy it to another.");
            }
            (secret, file, new.or(given))
        }
        IdentityCommand::Restore { file } => {
            let secret = Secret::load(file, Passphrase(given))?;
            folder.create().with_context(|| format!("can't create {}", folder.path().display()))?;
            if own.exists() {
                set_aside(own, Passphrase(usual), &secret, folder, out)?;
            }
            if gate::backup::put_back(folder, &secret.identity(), &identity::gate(file))? {
                out.note("Its phones are served again from its next start. See `tidewater desk`.");
            }
            secret.save_with(own, None, &papers(file))?;
            (secret, own, None)
        }
        IdentityCommand::Lock => {
            let secret = load()?;
            secret.save(own, Some(&Passphrase(new.or(usual)).choose()?))?;
            (secret, own, new.or(usual))
        }
        IdentityCommand::Unlock => {
            let secret = load()?;
            secret.save(own, None)?;
            (secret, own, None)
        }
    };

    let (id, locked) = (secret.identity().id(), is_locked(file));
    out.show(json!({ "id": id, "file": file, "locked": locked }), |_| {
        let state = if locked { "locked with a passphrase" } else { "not locked" };
        let which = key_file.map(|it| format!(": the one in {}", it.display())).unwrap_or_default();
        format!("{} holds {id}, and is {state}{which}.", file.display())
    })
}

/// Those of the running node, which its file may not have yet.
fn latest_papers(secret: &Secret, folder: &Folder) -> Option<Vec<u8>> {
    let Papers { id, sealed } =
        Client::of(folder).ok()?.get_within("/v1/me/papers", PATIENCE).ok()?;
    sealed.filter(|_| id == secret.identity().id())
}

/// Moves an identity file out of a backup's way, if it is of no use. A new folder would leave the store behind.
fn set_aside(
    own: &Path,
    passphrase: Passphrase,
    backup: &Secret,
    folder: &Folder,
    out: Output,
) -> Result<()> {
    let identity = backup.identity();
    let opens_store = || {
        folder.has_store()
            && matches!(
                View::open(folder.path(), &identity.derive_key("database")),
                Ok(_) | Err(Error::Version { .. })
            )
    };
    // A locked secret that is damaged looks like a wrong passphrase.
    let is_useless = || match Secret::load(own, passphrase) {
        Ok(present) => present.identity().id() != identity.id() && opens_store(),
        Err(error) => opens_store() || is_damage(&error) && !folder.has_store(),
    };
    ensure!(
        !folder.is_claimed() && is_useless(),
        "{} exists, and is left as it is: it is sound, or this backup is not of its data. To start \
         without that data, restore into a new data folder, with --data",
        own.display()
    );
    let mut names = (1..).map(|count| own.with_added_extension(format!("aside-{count}")));
    let aside = names.find(|it| !it.exists()).expect("some name is free");
    rename_durably(own, &aside)?;
    out.note(&format!("The file that was there is now {}.", aside.display()));
    Ok(())
}
