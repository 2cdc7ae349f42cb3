//! `tidewater restored`: the user's word that a disk is an image, which its files can't show.

use anyhow::{Result, ensure};

use super::output::Output;
use crate::{folder::Folder, phones::Phones};

/// Has the folder treated as a copy that was put back.
pub fn run(folder: &Folder, out: Output) -> Result<()> {
    let path = folder.path();
    ensure!(folder.has_store(), "no node has run in {}", path.display());
    let claim = folder.claim()?;
    tidewater_store::mark_as_restored(path)?;
    folder.remember_restored()?;
    Phones::unpair_all_in(folder)?;
    claim.distrust_token(&claim.token()?);
    let words = "From its next start this node waits for every member before it sends. Pair phones \
                 again, and get a new link to the app.";
    out.show(serde_json::json!({}), |_| words.to_owned())
}
