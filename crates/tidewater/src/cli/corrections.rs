//! Correcting and withdrawing messages at the command line, and answering "unable".

use std::io::{self, Write};

use anyhow::{Result, ensure};
use tidewater_core::{
    GroupId, MessageId,
    api::{Group, Message, Position, is_blank},
};

use super::{
    chat,
    groups::name,
    lookup,
    output::{Output, short},
};
use crate::{
    api::{
        Problem,
        corrections::{Correction, Unable},
        messages::Draft,
        orders::Reason,
        search::Matches,
    },
    client::Client,
};

/// A message, and what there is to say of it.
#[derive(clap::Args)]
pub struct About {
    group: String,
    message: MessageId,
    /// Why
    reason: Option<String>,
}

/// A message's new content.
#[derive(clap::Args)]
pub struct CorrectArgs {
    group: String,
    message: MessageId,
    /// The whole new text [default: as it is]
    #[arg(required_unless_present = "position")]
    text: Option<String>,
    /// The right position, as for `send`
    #[arg(long, value_name = "LAT,LON", allow_hyphen_values = true, value_parser = super::position::parse)]
    position: Option<Position>,
}

pub fn correct(args: CorrectArgs, client: &Client, out: Output) -> Result<()> {
    let (group, Correction { correction: old, .. }) = prepare(&args.group, args.message, client)?;
    let draft = Draft {
        text: args.text.unwrap_or(old.text),
        position: args.position.or(old.position),
        ..old
    };
    ensure!(
        !is_blank(&draft.text) || draft.position.is_some() || draft.extensions.len() > 1,
        "the correction is empty; give the whole new text, or use `tidewater withdraw`"
    );
    chat::post(&group, "/messages", draft, client, out)
}

pub fn withdraw(
    About { group, message, reason }: About,
    client: &Client,
    out: Output,
) -> Result<()> {
    let is_anothers = |error: &anyhow::Error| {
        error.downcast_ref::<Problem>().is_some_and(|it| it.error == "unknown_message")
    };
    let (group, Correction { withdrawal, .. }) = match prepare(&group, message, client) {
        Err(error) if is_anothers(&error) => {
            let group = format!("/v1/groups/{}", lookup::group_to_write_in(client, &group)?);
            let body = Reason { text: reason.unwrap_or_default(), ..Reason::default() };
            return chat::post(&group, &format!("/messages/{message}/call-off"), body, client, out);
        }
        own => own?,
    };
    chat::post(
        &group,
        "/messages",
        Draft { text: reason.unwrap_or_default(), ..withdrawal },
        client,
        out,
    )
}

pub fn unable(About { group, message, reason }: About, client: &Client, out: Output) -> Result<()> {
    let group = format!("/v1/groups/{}", lookup::group_to_write_in(client, &group)?);
    let body = Unable { text: reason.unwrap_or_default(), retry_key: None, first_try: false };
    chat::post(&group, &format!("/messages/{message}/unable"), body, client, out)
}

/// The group's path, and the drafts.
fn prepare(group: &str, id: MessageId, client: &Client) -> Result<(String, Correction)> {
    let path = format!("/v1/groups/{}", lookup::group_to_write_in(client, group)?);
    let drafts: Correction = client.get(&format!("{path}/messages/{id}/correction"))?;
    if !drafts.new_readers.is_empty() {
        let group: Group = lookup::lookalikes(client)?.label_in_line(client.get(&path)?);
        let names =
            Vec::from_iter(drafts.new_readers.iter().map(|&it| name(&group, it))).join(", ");
        writeln!(io::stderr(), "NOTE  The original was not sent to {names}, who will read this.")
            .ok();
    }
    Ok((path, drafts))
}

/// What a message does to an earlier one, as `read` puts it before the text.
pub fn describe(client: &Client, group: GroupId, message: &Message) -> Result<Option<String>> {
    if let Some(answer) = message.answer() {
        return Ok(Some(
            if answer.can { "(ACKNOWLEDGES AFTER ALL)" } else { "(UNABLE)" }.to_owned(),
        ));
    }
    if let Some(it) = message.call_off() {
        return Ok(Some(format!("(CALLS OFF {})", short(it.of))));
    }
    let Some(revision) = message.revision() else { return Ok(None) };
    let found: Matches =
        client.get(&format!("/v1/events/search?group={group}&message={}", revision.of))?;
    let is_own = found
        .events
        .iter()
        .filter_map(|it| it.what.message())
        .any(|it| it.sender == message.sender);
    let original =
        if is_own { short(revision.of) } else { "A MESSAGE OF THEIRS THAT IS NOT HERE".to_owned() };
    Ok(Some(format!(
        "({} {original})",
        if revision.is_withdrawn { "WITHDRAWS" } else { "CORRECTS" }
    )))
}
