//! `tidewater group admit`.

use std::path::Path;

use anyhow::{Result, ensure};

use super::output::{Output, lines};
use crate::{
    client::Client,
    provision::admit::{Admitted, admit},
    roster::some_of,
};

pub fn run(file: &Path, client: &Client, out: Output) -> Result<()> {
    let all = admit(file, client)?;
    let is_any_done =
        all.is_empty() || all.iter().any(|it| it.left.is_none() || !it.invited.is_empty());
    out.show(all, |all| lines(all, describe))?;
    ensure!(is_any_done, "this node can add to none of those groups");
    Ok(())
}

fn describe(
    Admitted { group, is_founded, invited, members, passed_over, replacements, left }: &Admitted,
) -> String {
    let parts = [
        ("invited", invited),
        ("in it already:", members),
        (
            "removed or lost, so not added unless by `tidewater group add`, or `confirm` for a replacement:",
            passed_over,
        ),
        (
            "their lost device has had a seat or was removed for cause, or not all members have been heard \
             since its revocation came here, so not added unless by `confirm` or `tidewater group add`:",
            replacements,
        ),
    ];
    let parts = parts.iter().filter(|it| !it.1.is_empty());
    let parts = parts.map(|(words, names)| format!("{words} {}", some_of(*names)));
    let founded = is_founded.then(|| "founded here".to_owned()).into_iter();
    let left = left.iter().map(|why| format!("NOT DONE, {why}"));
    format!("{group}: {}", Vec::from_iter(founded.chain(parts).chain(left)).join("; "))
}
