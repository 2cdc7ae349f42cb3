//! The brief, handovers and forwards at the command line.

use std::time::Duration;

use anyhow::{Result, ensure};
use jiff::Timestamp;
use tidewater_core::{
    MessageId,
    api::{Brief, Extension, Group, Message, Pin, Pinned, Quoted, is_blank},
};

use super::{
    chat, files,
    groups::name,
    lookup,
    output::{Output, lines},
    read,
};
use crate::{
    api::{
        Problem,
        forwards::Forward,
        handover::{Hours, MAX_HOURS, QuotePage, SharingPlan},
        messages::Draft,
    },
    client::Client,
    logbook::time::Clock,
};

const FILE_WAIT: Duration = Duration::from_secs(files::USUAL_WAIT_S);

#[derive(clap::Args)]
pub struct BriefArgs {
    group: String,
    /// A new brief, in place of what is pinned. Whoever joins later reads it too
    text: Option<String>,
    /// Take the brief down
    #[arg(long, conflicts_with = "text")]
    clear: bool,
}

#[derive(clap::Args)]
pub struct HandOverArgs {
    group: String,
    /// Members, by name or ID
    #[arg(required = true)]
    people: Vec<String>,
    /// Share the last so many
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_HOURS)))]
    hours: u32,
}

#[derive(clap::Args)]
pub struct SharedArgs {
    group: String,
    /// The message that tells of the handover, from `read`
    handover: MessageId,
}

#[derive(clap::Args)]
pub struct ForwardArgs {
    group: String,
    message: MessageId,
    /// The group that gets the copy
    to: String,
}

pub fn brief(
    BriefArgs { group, text, clear }: BriefArgs,
    client: &Client,
    out: Output,
) -> Result<()> {
    if text.is_none() && !clear {
        let path = format!("/v1/groups/{}", lookup::group(client, &group)?);
        let (brief, style) = (client.get(&format!("{path}/brief"))?, Style::of(&path, client)?);
        return out.show(brief, |Brief { pins, .. }| match pins.is_empty() {
            true => "Nothing is pinned.".to_owned(),
            false => lines(pins, |it| style.pin(it)),
        });
    }
    let (text, group) = (text.unwrap_or_default(), lookup::group_to_write_in(client, &group)?);
    ensure!(clear || !is_blank(&text), "the brief is empty; give a text, or use --clear");
    let path = format!("/v1/groups/{group}");
    let Brief { replaces, .. } = client.get(&format!("{path}/brief"))?;
    ensure!(!clear || !replaces.is_empty(), "nothing is pinned");
    let draft =
        Draft { text, extensions: vec![Extension::Pin(Pin { replaces })], ..Draft::default() };
    chat::post(&path, "/messages", draft, client, out)
}

pub fn hand_over(args: &HandOverArgs, client: &Client, out: Output) -> Result<()> {
    let path = format!("/v1/groups/{}", lookup::group_to_write_in(client, &args.group)?);
    let to = args.people.iter().map(|it| lookup::person(client, it)).collect::<Result<_>>()?;
    let SharingPlan { mut handover, misdated, unopened, .. } =
        client.post(&format!("{path}/handovers/plan"), Hours { to, hours: args.hours })?;
    let count = handover.messages.take().map_or(0, |it| it.len());
    if unopened > 0 {
        out.note(&format!(
            "Handovers to you that are left out, since they have yet to come: {unopened}."
        ));
    }
    if misdated > 0 {
        out.note(&format!(
            "Left out, since their senders' clocks and this one disagree: {misdated}."
        ));
    }
    chat::post(&path, "/handovers", handover, client, out)?;
    out.note(&format!("Messages shared: {count}. The group is told."));
    Ok(())
}

pub fn shared(
    SharedArgs { group, handover }: &SharedArgs,
    client: &Client,
    out: Output,
) -> Result<()> {
    let path = format!("/v1/groups/{}", lookup::group(client, group)?);
    let (route, style) = (format!("{path}/messages/{handover}"), Style::of(&path, client)?);
    let mut all: QuotePage = with_file(&route, client, || client.get(&format!("{route}/quotes")))?;
    while all.earlier > 0 {
        let QuotePage { quotes, refused, earlier } =
            client.get(&format!("{route}/quotes?before={}", all.earlier))?;
        all.quotes.splice(..0, quotes);
        (all.earlier, all.refused) = (earlier, all.refused + refused);
    }
    out.note("A member has shared these, and they may be incomplete.");
    if all.refused > 0 {
        out.note(&format!("WARNING  Left out as false: {}.", all.refused));
    }
    out.show(all, |all| lines(&all.quotes, |it| style.quote(it)))
}

pub fn forward(args: &ForwardArgs, client: &Client, out: Output) -> Result<()> {
    let route =
        format!("/v1/groups/{}/messages/{}", lookup::group(client, &args.group)?, args.message);
    let to = lookup::group_to_write_in(client, &args.to)?;
    let send = || {
        client.post(
            &format!("{route}/forward"),
            Forward { to, retry_key: None, first_try: false, language: Default::default() },
        )
    };
    chat::tell_accepted(&format!("/v1/groups/{to}"), with_file(&route, client, send)?, client, out)
}

/// Makes a call, and if that needs a message's file, fetches it and calls again.
fn with_file<T>(message: &str, client: &Client, call: impl Fn() -> Result<T>) -> Result<T> {
    call().or_else(|error| match error.downcast_ref::<Problem>() {
        Some(it) if it.error == "file_not_here" => {
            files::download(&format!("{message}/file"), FILE_WAIT, client).and_then(|_| call())
        }
        _ => Err(error),
    })
}

struct Style {
    group: Group,
    clock: Clock,
}

impl Style {
    fn of(path: &str, client: &Client) -> Result<Style> {
        let group = lookup::lookalikes(client)?.label_in_line(client.get(path)?);
        Ok(Style { group, clock: Clock::new(None, Timestamp::now())? })
    }

    fn pin(&self, pinned: &Pinned) -> String {
        let Pinned { text, by, sent_at_unix_s, is_copy, is_unconfirmed, .. } = pinned;
        let doubt = if *is_unconfirmed { "(NO MEMBER HAS CONFIRMED THIS) " } else { "" };
        let deed = if *is_copy { "Passed on" } else { "Pinned" };
        let text = if text.is_empty() { "(TAKEN DOWN)" } else { &text.replace('\n', "\n    ") };
        let time = read::time(&self.clock, Some(*sent_at_unix_s));
        format!("{doubt}{deed} by {}, {time}:\n    {text}", name(&self.group, *by))
    }

    fn quote(&self, Quoted { message, is_by_member, is_outdated }: &Quoted) -> String {
        let Message { id, sender, sent_at_unix_s, .. } = message;
        let marks = [
            (*is_outdated, "(CORRECTED OR WITHDRAWN SINCE) "),
            (
                message.revision().and(message.attachment()).is_some(),
                "(ONLY THE SHARER VOUCHES FOR ITS FILE) ",
            ),
            (!is_by_member, "(NO MEMBER NOW) "),
        ];
        let marks = String::from_iter(marks.iter().filter(|it| it.0).map(|it| it.1));
        let people = [sender].into_iter().chain(&message.content.mentions);
        let who =
            Vec::from_iter(people.map(|&it| read::set_off(&name(&self.group, it), ':'))).join(" @");
        // A joiner was never asked.
        let mut message = message.clone();
        let order = message.content.acknowledge.take().map_or("", |_| "(ORDER) ");
        let order = match message.call_off() {
            Some(it) => format!("(CALLS OFF {}) ", super::output::short(it.of)),
            None => order.to_owned(),
        };
        let answer =
            message.answer().map_or("", |it| if it.can { "(CAN AFTER ALL) " } else { "(UNABLE) " });
        let time = read::time(&self.clock, Some(*sent_at_unix_s));
        format!("{time} {id} {who}: {marks}{order}{answer}{}", read::describe(&message))
    }
}
