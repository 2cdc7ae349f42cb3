//! Sending and reading messages at the command line.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, bail};
use tidewater_core::{
    GroupId, MessageId, PersonId,
    api::{Content, Delivery, DeliveryState, Event, Happening, Message, RollCall, Twins},
};

use super::{
    args::{ReadArgs, SendArgs},
    groups::{name, why_waiting},
    lookup,
    output::{Output, short},
};
use crate::{
    api::{
        groups::Done,
        messages::{Accepted, Draft},
    },
    client::Client,
};

pub fn send(args: SendArgs, client: &Client, out: Output) -> Result<()> {
    let SendArgs { group, text, urgent, mention, acknowledge, reply_to, position, retry_key } =
        args;
    let mentions = mention.iter().map(|it| lookup::person(client, it)).collect::<Result<_>>()?;
    let path = format!("/v1/groups/{}/messages", lookup::group(client, &group)?);
    let text = match text {
        Some(text) => text,
        None => std::io::read_to_string(std::io::stdin())?.trim_end_matches('\n').to_owned(),
    };
    let draft = Draft { text, reply_to, position, urgent, mentions, acknowledge, retry_key };
    out.show(client.post(&path, draft)?, |Accepted { id }| id.to_string())
}

pub fn delivery(group: &str, id: MessageId, client: &Client, out: Output) -> Result<()> {
    let path = format!("/v1/groups/{}/messages/{id}", lookup::group(client, group)?);
    out.show(client.get(&path)?, |delivery: &Delivery| {
        let state = match delivery.state {
            DeliveryState::Waiting(reason) => format!("waiting {}", why_waiting(reason)),
            DeliveryState::Sent => "sent, not saved yet".to_owned(),
            DeliveryState::Saved => "saved".to_owned(),
            DeliveryState::Unsent => "never sent, because you lost your seat".to_owned(),
        };
        let holders: Vec<String> = delivery.holders.iter().map(short).collect();
        let holders =
            if holders.is_empty() { "nobody else".to_owned() } else { holders.join(", ") };
        format!("{state}; held by {holders}")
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
        if roll.missing.is_empty() {
            break;
        }
        std::thread::sleep(std::time::Duration::from_secs(1));
        roll = client.post(&path, ())?;
    }
    let group = lookup::lookalikes(client)?.label(client.get(&format!("/v1/groups/{group}"))?);
    out.show(roll, |roll| {
        let lists = [
            ("No answer from", &roll.missing),
            ("Not sent to", &roll.left_out),
            ("Reached", &roll.reached),
            ("Not yet acknowledged by", &roll.awaited),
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

pub fn events(args: &ReadArgs, client: &Client, out: Output) -> Result<()> {
    each_event(args, client, |event| out.line(&serde_json::to_string(&event)?))
}

pub fn read(args: &ReadArgs, client: &Client, out: Output) -> Result<()> {
    let (mut names, mut ahead) = (Names::default(), HashSet::new());
    each_event(args, client, |event| {
        let (sender, line) = match &event.what {
            Happening::Shown(it) | Happening::Accepted(it) if ahead.remove(&it.id) => {
                (it.sender, format!("(again, now in its turn) {}", describe(it)))
            }
            Happening::Shown(it) | Happening::Accepted(it) => (it.sender, describe(it)),
            Happening::Ahead(it) => {
                ahead.insert(it.id);
                (it.sender, format!("(AN EARLIER MESSAGE IS MISSING) {}", describe(it)))
            }
            Happening::Late(it) => (it.sender, format!("(OUT OF ORDER) {}", describe(it))),
            Happening::Unreadable(sender) => (*sender, "(A MESSAGE THAT CAN'T BE OPENED)".into()),
            Happening::RemovalFell(it) => {
                names.learn(client, event.group, it.by)?;
                let by = &names.people[&it.by];
                (it.person, format!("(STILL A MEMBER, THOUGH {by} HAD REMOVED THEM)"))
            }
            Happening::Twins(twins) => (twins.sender, describe_twins(twins)),
            other => {
                if matches!(other, Happening::Named(_)) {
                    names.groups.remove(&event.group);
                }
                return Ok(());
            }
        };
        names.learn(client, event.group, sender)?;
        // A group that has been declined or deleted stays in the log until it is erased.
        let Some(group) = names.groups.get(&event.group) else { return Ok(()) };
        let mentions = event.what.message().map_or(&[][..], |it| &it.content.mentions);
        let to: String = mentions.iter().map(|id| format!(" @{}", names.of(*id))).collect();
        out.show(&event, |_| format!("[{group}] {}{to}: {line}", names.of(sender)))
    })
}

fn each_event(
    args: &ReadArgs,
    client: &Client,
    mut take: impl FnMut(Event) -> Result<()>,
) -> Result<()> {
    let only = args.group.as_ref().map(|group| lookup::group(client, group)).transpose()?;
    let mut cursor = args.after;
    let mut take = |event: Event| {
        let cursor = event.cursor;
        if only.is_none_or(|group| group == event.group) {
            take(event)?;
        }
        anyhow::Ok(cursor)
    };
    if args.follow {
        for event in client.follow(cursor)? {
            cursor = take(event?)?;
        }
        bail!("the node has stopped; once it runs again, go on with --after {cursor}");
    }
    loop {
        let page: Vec<Event> = client.get(&format!("/v1/events?after={cursor}"))?;
        if page.is_empty() {
            return Ok(());
        }
        for event in page {
            cursor = take(event)?;
        }
    }
}

fn describe(message: &Message) -> String {
    let Content { text, reply_to, position, urgent, .. } = &message.content;
    let mut parts = Vec::new();
    parts.extend(message.after_removal.then(|| "(PERHAPS SENT AFTER THEIR REMOVAL)".to_owned()));
    let left_out = message.left_out;
    parts.extend((left_out > 0).then(|| format!("(not sent to {left_out} of the members)")));
    parts.extend(urgent.then(|| "(URGENT)".to_owned()));
    let id = message.id;
    parts.extend(message.content.acknowledge.map(|_| format!("(TO BE ACKNOWLEDGED: {id})")));
    parts.extend(reply_to.map(|id| format!("(reply to {})", short(id))));
    parts.extend(position.map(|at| {
        format!("(at {:.5},{:.5})", f64::from(at.lat_e7) / 1e7, f64::from(at.lon_e7) / 1e7)
    }));
    // Indented, so that a line of the text can't pass for someone else's message.
    parts.push(text.replace('\n', "\n    "));
    parts.join(" ")
}

fn describe_twins(twins: &Twins) -> String {
    let texts: Vec<_> = twins.contents.iter().map(|it| format!("{:?}", it.text)).collect();
    let rest = if texts.len() < 2 { " or nothing" } else { "" };
    format!("(TOLD MEMBERS DIFFERENT THINGS) {}{rest}", texts.join(" or "))
}

/// What groups and people are called, fetched when one is first met.
#[derive(Default)]
struct Names {
    groups: HashMap<GroupId, String>,
    people: HashMap<PersonId, String>,
}

impl Names {
    fn learn(&mut self, client: &Client, group: GroupId, person: PersonId) -> Result<()> {
        if !self.groups.contains_key(&group) || !self.people.contains_key(&person) {
            let groups = lookup::groups(client)?;
            self.people.extend(lookup::everyone(&groups).map(|it| (it.id, it.name.clone())));
            self.people.entry(person).or_insert_with(|| short(person));
            for group in groups {
                let mark = if group.is_request { "A STRANGER'S REQUEST: " } else { "" };
                self.groups.insert(group.id, format!("{mark}{}", group.name));
            }
        }
        Ok(())
    }

    fn of(&self, person: PersonId) -> String {
        self.people.get(&person).cloned().unwrap_or_else(|| short(person))
    }
}
