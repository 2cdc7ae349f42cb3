//! The identity's secret. Nothing can replace it, so it is in two files, and one has a checksum.

use anyhow::{Result, bail};
use rusqlite::Connection;
use tidewater_api::identity_file::Parts;
use tidewater_core::codec;

use crate::files;

const SPARE: &str = "spare.db";
/// Under this name a backup waits to take the place of an unused identity.
const STAGED: &str = "staged backup";

/// Has the next start do that.
pub fn stage(file: &Parts) -> rusqlite::Result<()> {
    files::keep(STAGED, file.to_text().as_str())
}

/// Does that. The backup stays until the end, so a start that is cut short can be repeated.
pub fn take_staged() -> Result<()> {
    let Some(file) = files::kept::<Option<String>>(STAGED)?.flatten() else { return Ok(()) };
    let file = Parts::of(&file)?;
    files::erase_for_a_restore()?;
    files::delete(SPARE)?;
    files::keep("secret", *file.open("")?)?;
    files::keep("papers", &file.papers)?;
    Ok(files::keep(STAGED, None::<String>)?)
}

/// The secret, which is `drawn` if this phone has never had one. Mends whichever copy is damaged.
pub fn load(drawn: [u8; 32]) -> Result<[u8; 32]> {
    let (kept, spare) = (files::kept::<[u8; 32]>("secret"), spare());
    let is_kept = |secret| matches!(kept, Ok(Some(it)) if it == secret);
    let secret = match (spare, &kept) {
        (Some(secret), _) | (None, &Ok(Some(secret))) => secret,
        (None, Ok(None)) if !files::has_store()? => drawn,
        (None, _) => bail!("this phone's identity can't be read"),
    };
    if !is_kept(secret) {
        files::keep("secret", secret)?;
    }
    if spare.is_none() {
        // With a full quota the node must still show what it has. The next start tries again.
        keep_spare(secret).ok();
    }
    Ok(secret)
}

/// The second copy, if it is sound.
pub fn spare() -> Option<[u8; 32]> {
    let row = open().ok()?.query_one("SELECT secret, sum FROM spare", [], |it| it.try_into());
    row.ok().filter(|&(secret, kept): &(_, [u8; 16])| kept == sum(secret)).map(|it| it.0)
}

fn keep_spare(secret: [u8; 32]) -> Result<()> {
    files::delete(SPARE)?;
    open()?.execute("CREATE TABLE spare AS SELECT ? AS secret, ? AS sum", (secret, sum(secret)))?;
    Ok(())
}

fn open() -> rusqlite::Result<Connection> {
    let db = Connection::open(SPARE)?;
    db.execute_batch("PRAGMA journal_mode = MEMORY; PRAGMA synchronous = FULL;").map(|()| db)
}

fn sum(secret: [u8; 32]) -> [u8; 16] {
    codec::hash("spare secret", &secret)
}
