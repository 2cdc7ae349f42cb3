//! Sending messages at the command line, and learning where they have got to.

use std::io::{self, Write};

use anyhow::Result;
use tidewater_core::{
    MessageId,
    api::{Delivery, DeliveryState, Group, Message, RollCall},
};

use super::{
    args::{SendArgs, UnsentArgs},
    groups::{describe_unheard, describe_wait, name, why_waiting},
    lookup,
    organisation::revocation_warning,
    output::Output,
};
use crate::{
    api::{
        groups::Done,
        messages::{Accepted, Draft},
    },
    client::Client,
};

pub fn send(args: SendArgs, client: &Client, out: Output) -> Result<()> {
    let SendArgs {
        group,
        text,
        file,
        urgent,
        mention,
        acknowledge,
        reply_to,
        position,
        retry_key,
        first_try,
    } = args;
    let mentions = mention.iter().map(|it| lookup::person(client, it)).collect::<Result<_>>()?;
    let group = format!("/v1/groups/{}", lookup::group_to_write_in(client, &group)?);
    let text = match text {
        Some(text) => text,
        None if file.is_some() => String::new(),
        None => io::read_to_string(io::stdin())?.trim_end_matches('\n').to_owned(),
    };
    let extensions = Vec::new();
    let draft = Draft {
        waited_s: None,
        text,
        reply_to,
        position,
        urgent,
        mentions,
        acknowledge,
        extensions,
        retry_key,
        first_try,
    };
    match file {
        Some(path) => post(&group, "/files", super::files::upload(&path, draft)?, client, out),
        None => post(&group, "/messages", draft, client, out),
    }
}

/// Posts what makes a message to a `route` under a group's path, and says if that waits.
pub fn post(
    group: &str,
    route: &str,
    body: impl serde::Serialize,
    client: &Client,
    out: Output,
) -> Result<()> {
    // It is still taken, since a ruling may take the revocation back.
    if let Some(warning) = revocation_warning(client)? {
        writeln!(io::stderr(), "WARNING  {warning}").ok();
    }
    tell_accepted(group, client.post(&format!("{group}{route}"), body)?, client, out)
}

/// Prints a new message's ID, and why it waits if it does.
pub fn tell_accepted(group: &str, accepted: Accepted, client: &Client, out: Output) -> Result<()> {
    // It has been taken, so a failure here must not have it sent again.
    let waiting = client.get::<Group>(group).ok().filter(|it| it.waiting.is_some());
    let labelled = waiting.and_then(|it| Some(lookup::lookalikes(client).ok()?.label(it)));
    if let Some(note) = labelled.as_ref().and_then(describe_wait) {
        writeln!(io::stderr(), "WAITING  {note}").ok();
    }
    out.show(accepted, |Accepted { id }| id.to_string())
}

pub fn delivery(group: &str, id: MessageId, client: &Client, out: Output) -> Result<()> {
    let group = lookup::group(client, group)?;
    let delivery = client.get(&format!("/v1/groups/{group}/messages/{id}"))?;
    let group =
        lookup::lookalikes(client)?.label_in_line(client.get(&format!("/v1/groups/{group}"))?);
    out.show(delivery, |Delivery { state, holders, .. }| {
        let names = Vec::from_iter(holders.iter().map(|&person| name(&group, person)));
        let unheard =
            describe_unheard(&group).filter(|_| matches!(state, DeliveryState::Waiting(_)));
        describe_delivery(*state, &names) + &unheard.map_or(String::new(), |it| format!("\n{it}"))
    })
}

/// *Saved* must not look like delivered, so it says how to find out who is missing.
fn describe_delivery(state: DeliveryState, reached: &[String]) -> String {
    let names = reached.join(", ");
    match state {
        DeliveryState::Waiting(why) => format!("only on this device, waiting {}", why_waiting(why)),
        DeliveryState::Sent if reached.is_empty() => "sent, not yet confirmed".to_owned(),
        DeliveryState::Sent => format!("sent; reached {names} so far"),
        DeliveryState::Saved => format!(
            "saved; reached {names}, and perhaps nobody else. `tidewater roll-call` asks everyone"
        ),
        DeliveryState::Unsent => {
            "not sent: you stopped being a member while it waited, or its only reader did, \
            or it waited in a backup. See `tidewater unsent`"
                .to_owned()
        }
    }
}

pub fn unsent(args: UnsentArgs, client: &Client, out: Output) -> Result<()> {
    let UnsentArgs { group, send, discard } = args;
    let group = lookup::group(client, &group)?;
    let path = format!("/v1/groups/{group}/unsent");
    if let Some(id) = send {
        return out
            .show(client.post(&format!("{path}/{id}"), ())?, |Accepted { id }| id.to_string());
    }
    if let Some(id) = discard {
        return out
            .show(client.delete(&format!("{path}/{id}"))?, |Done {}| "Discarded.".to_owned());
    }
    let (drafts, mut lines): (Vec<Message>, _) = (client.get(&path)?, String::new());
    for it in &drafts {
        let change =
            super::corrections::describe(client, group, it)?.map_or(String::new(), |it| it + " ");
        lines += &format!("{} {change}{}\n", it.id, super::read::describe(it));
    }
    out.show(drafts, |drafts| {
        let last = match drafts.is_empty() {
            true => "Nothing is unsent.",
            false => "Give an ID to --send or to --discard.",
        };
        lines + last
    })
}

pub fn roll_call(
    group: &str,
    id: MessageId,
    wait: u32,
    client: &Client,
    out: Output,
) -> Result<()> {
    let group = lookup::group(client, group)?;
    let path = format!("/v1/groups/{group}/messages/{id}/roll-call");
    let mut roll: RollCall = client.post(&path, ())?;
    for _ in 0..wait {
        if roll.missing.len() == roll.without_file.len() {
            break;
        }
        std::thread::sleep(std::time::Duration::from_secs(1));
        roll = client.post(&path, ())?;
    }
    let group =
        lookup::lookalikes(client)?.label_in_line(client.get(&format!("/v1/groups/{group}"))?);
    out.show(roll, |roll| {
        let mut unheard = roll.missing.clone();
        unheard.retain(|it| !roll.without_file.contains(it));
        let [awaited, gone] = [&roll.awaited, &roll.gone]
            .map(|all| Vec::from_iter(all.iter().copied().filter(|it| !roll.doubted.contains(it))));
        let lists = [
            ("No answer from", &unheard),
            ("File not confirmed by", &roll.without_file),
            ("Not sent to", &roll.left_out),
            ("Reached", &roll.reached),
            ("Deleted, and so no longer seen, by", &roll.deleted),
            ("Not yet acknowledged by", &awaited),
            ("Gone without an answer", &gone),
            ("Acknowledged, from a device since lost or distrusted, by", &roll.doubted),
            ("Unable", &roll.unable),
            ("Acknowledged by", &roll.acknowledged),
        ];
        let lines = lists.iter().filter(|(_, people)| !people.is_empty()).map(|(title, people)| {
            let names = Vec::from_iter(people.iter().map(|&person| name(&group, person)));
            format!("{title} {}: {}", names.len(), names.join(", "))
        });
        Vec::from_iter(lines).join("\n")
    })
}

pub fn acknowledge(group: &str, id: MessageId, client: &Client, out: Output) -> Result<()> {
    let path = format!("/v1/groups/{}/messages/{id}/acknowledge", lookup::group(client, group)?);
    out.show(client.post(&path, ())?, |Done {}| "Acknowledged.".to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delivery_is_told_in_plain_words_and_saved_does_not_pass_for_delivered() {
        let (names, words) = (["Base".to_owned(), "Radio".to_owned()], describe_delivery);
        assert_eq!(words(DeliveryState::Sent, &[]), "sent, not yet confirmed");
        assert_eq!(words(DeliveryState::Sent, &names[..1]), "sent; reached Base so far");
        let saved = words(DeliveryState::Saved, &names);
        assert!(saved.starts_with("saved; reached Base, Radio, and perhaps nobody else."));
        assert!(words(DeliveryState::Unsent, &[]).contains("you stopped being a member"));
    }
}
