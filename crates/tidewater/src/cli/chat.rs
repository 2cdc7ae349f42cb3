//! Sending and reading messages at the command line.

use std::{
    collections::{HashMap, HashSet},
    io::{self, Write},
};

use anyhow::{Result, bail};
use tidewater_core::{
    GroupId, MessageId, PersonId,
    api::{
        Content, Delivery, DeliveryState, Event, Extension, Happening, Message, RollCall,
        SeatState, Twins,
    },
};
use unicode_security::skeleton;

use super::{
    args::{ReadArgs, SendArgs},
    disk::KeepTime,
    groups::{describe_unheard, name, why_waiting},
    lookup,
    organisation::revocation_warning,
    output::{Output, short},
};
use crate::{
    api::{
        groups::Done,
        messages::{Accepted, Draft},
        node::Me,
        people::LongGone,
    },
    client::Client,
    names::{isolated, unfenced},
};

pub fn send(args: SendArgs, client: &Client, out: Output) -> Result<()> {
    let SendArgs { group, text, urgent, mention, acknowledge, reply_to, position, retry_key } =
        args;
    let mentions = mention.iter().map(|it| lookup::person(client, it)).collect::<Result<_>>()?;
    let path = format!("/v1/groups/{}/messages", lookup::group_to_write_in(client, &group)?);
    let text = match text {
        Some(text) => text,
        None => io::read_to_string(io::stdin())?.trim_end_matches('\n').to_owned(),
    };
    let extensions = Vec::new();
    let draft =
        Draft { text, reply_to, position, urgent, mentions, acknowledge, extensions, retry_key };
    // It is still taken, since a ruling may take the revocation back.
    if let Some(warning) = revocation_warning(client)? {
        writeln!(io::stderr(), "WARNING  {warning}").ok();
    }
    out.show(client.post(&path, draft)?, |Accepted { id }| id.to_string())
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
        DeliveryState::Unsent => "not sent: you stopped being a member while it waited".to_owned(),
    }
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
    let group =
        lookup::lookalikes(client)?.label_in_line(client.get(&format!("/v1/groups/{group}"))?);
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
    let mut unsealed = Unsealed::default();
    each_event(args, client, |event| {
        unsealed.note(&event.what);
        let (sender, line) = match &event.what {
            Happening::Delivery(it) => {
                if unsealed.needs_past(it) {
                    unsealed.recall(client, args.after)?;
                }
                let Some(line) = unsealed.line_for(it.id, it.state) else { return Ok(()) };
                (me(client)?, line)
            }
            Happening::Shown(it) | Happening::Accepted(it) if ahead.remove(&it.id) => {
                (it.sender, format!("(again, now in its turn) {}", describe(it)))
            }
            Happening::Shown(it) | Happening::Accepted(it) => (it.sender, describe(it)),
            Happening::Ahead(it) => {
                ahead.insert(it.id);
                (it.sender, format!("(AN EARLIER MESSAGE IS MISSING) {}", describe(it)))
            }
            Happening::Late(it) => (it.sender, format!("(OUT OF ORDER) {}", describe(it))),
            Happening::Cleared(it) => {
                (it.sender, format!("(again, and known to be a member's) {}", describe(it)))
            }
            Happening::Unreadable(sender) => (*sender, "(A MESSAGE THAT CAN'T BE OPENED)".into()),
            Happening::RemovalFell(it) | Happening::RemovalMissed(it) => {
                let by = names.of(client, &event, it.by)?;
                (it.person, format!("(STILL A MEMBER, THOUGH {by} HAD REMOVED THEM)"))
            }
            Happening::Seat(it) if it.is_without_admin => {
                let by = names.of(client, &event, it.by)?;
                let deed = if it.state == SeatState::Removed { "REMOVED" } else { "ADDED" };
                (it.person, format!("({deed} BY {by}, WHO IS NO ADMIN)"))
            }
            Happening::Keeping(it) => {
                let line = format!("(NEW MESSAGES ARE {})", KeepTime(it.keep_s)).to_uppercase();
                let Some(by) = it.by else { return out.show(&event, |_| line) };
                (by, line)
            }
            Happening::Expired(it) if it.unsaved > 0 => {
                (me(client)?, format!("({} OF YOUR MESSAGES EXPIRED UNCONFIRMED)", it.unsaved))
            }
            Happening::Lost(it) => (it.person, "(THIS DEVICE HAS BEEN REPORTED LOST)".into()),
            Happening::Replaced(it) => (it.new, "(A NEW DEVICE, IN PLACE OF A LOST ONE)".into()),
            Happening::Twins(twins) => (twins.sender, describe_twins(twins)),
            _ => return Ok(()),
        };
        let mut people = names.of(client, &event, sender)?;
        for &person in event.what.message().map_or(&[][..], |it| &it.content.mentions) {
            people += &format!(" @{}", names.of(client, &event, person)?);
        }
        // A group that has been declined or deleted stays in the log until it is erased.
        let Some(group) = names.groups.get(&event.group) else { return Ok(()) };
        out.show(&event, |_| format!("[{}] {people}: {line}", set_off(group, ']')))
    })
}

/// The texts of the user's own messages that have not gone out.
#[derive(Default)]
struct Unsealed {
    waiting: HashMap<MessageId, String>,
    unsent: HashMap<MessageId, String>,
    has_recalled: bool,
}

impl Unsealed {
    fn note(&mut self, what: &Happening) {
        if let Happening::Accepted(it @ Message { epoch: None, .. }) = what {
            self.waiting.insert(it.id, it.content.text.replace('\n', "\n    "));
        }
    }

    /// Whether this ends a wait that began before the first event that was read.
    fn needs_past(&self, Delivery { id, state, holders, .. }: &Delivery) -> bool {
        let is_end = matches!(state, DeliveryState::Sent | DeliveryState::Unsent);
        let is_known = self.waiting.contains_key(id) || self.unsent.contains_key(id);
        is_end && holders.is_empty() && !is_known && !self.has_recalled
    }

    /// Learns what had not gone out by this cursor.
    fn recall(&mut self, client: &Client, until: u64) -> Result<()> {
        self.has_recalled = true;
        let mut cursor = 0;
        while cursor < until {
            let page: Vec<Event> = client.get(&format!("/v1/events?after={cursor}"))?;
            cursor = page.last().map_or(until, |event| event.cursor);
            for event in page.iter().filter(|event| event.cursor <= until) {
                self.note(&event.what);
                if let Happening::Delivery(it) = &event.what {
                    self.line_for(it.id, it.state);
                }
            }
        }
        Ok(())
    }

    /// What has to be said of a message that has come into this state.
    fn line_for(&mut self, id: MessageId, state: DeliveryState) -> Option<String> {
        match state {
            DeliveryState::Waiting(_) => None,
            DeliveryState::Unsent => {
                let text = self.waiting.remove(&id).unwrap_or_else(|| id.to_string());
                let text = self.unsent.entry(id).or_insert(text);
                Some(format!("(NOT SENT, SINCE YOU ARE NO MEMBER ANY MORE) {text}"))
            }
            DeliveryState::Sent | DeliveryState::Saved => {
                self.waiting.remove(&id);
                self.unsent.remove(&id).map(|text| format!("(IT HAD GONE OUT AFTER ALL) {text}"))
            }
        }
    }
}

fn me(client: &Client) -> Result<PersonId> {
    client.get("/v1/me").map(|me: Me| me.id)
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
    let has_unknown = message.extensions.iter().any(|it| matches!(it, Extension::Unknown(_)));
    parts.extend(has_unknown.then(|| "(WITH SOMETHING THAT THIS VERSION CAN'T SHOW)".to_owned()));
    // Indented, so that a line of the text can't pass for someone else's message.
    parts.push(text.replace('\n', "\n    "));
    parts.join(" ")
}

/// A name, in quotes if it has the mark that would `end` it, and so could pass for another's.
fn set_off(name: &str, end: char) -> String {
    if skeleton(name).any(|it| it == end) {
        isolated(&format!("{:?}", unfenced(name)))
    } else {
        name.to_owned()
    }
}

fn describe_twins(twins: &Twins) -> String {
    let texts: Vec<_> = twins.contents.iter().map(|it| format!("{:?}", it.text)).collect();
    let rest = if texts.len() == 1 { " or nothing" } else { "" };
    format!("(TOLD MEMBERS DIFFERENT THINGS) {}{rest}", texts.join(" or "))
}

/// What groups and people are called. No event tells of a person's new name, so all are fetched
/// again for any event that is newer than they are.
#[derive(Default)]
struct Names {
    as_of: u64,
    groups: HashMap<GroupId, String>,
    people: HashMap<PersonId, String>,
    /// The groups that have been asked since then about those who are long gone.
    asked: HashSet<GroupId>,
}

impl Names {
    fn of(&mut self, client: &Client, event: &Event, person: PersonId) -> Result<String> {
        let &Event { cursor, group, .. } = event;
        if cursor > self.as_of {
            self.fetch(client)?;
        }
        let is_unknown = !self.people.contains_key(&person);
        if is_unknown && self.groups.contains_key(&group) && self.asked.insert(group) {
            let gone: Vec<LongGone> = client.get(&format!("/v1/groups/{group}/long-gone"))?;
            gone.into_iter()
                .for_each(|it| _ = self.people.entry(it.id).or_insert(isolated(&it.name)));
        }
        Ok(self.people.get(&person).map_or_else(|| short(person), |name| set_off(name, ':')))
    }

    fn fetch(&mut self, client: &Client) -> Result<()> {
        self.as_of = client.get::<String>("/v1/app/cursor")?.parse()?;
        let groups = lookup::groups(client)?;
        self.people.extend(lookup::everyone(&groups).map(|it| (it.id, it.name.clone())));
        self.asked.clear();
        self.groups.clear();
        for group in groups {
            let mark = if group.is_request { "A STRANGER'S REQUEST: " } else { "" };
            self.groups.insert(group.id, format!("{mark}{}", group.name));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_that_was_called_unsent_is_put_right_once_if_it_had_gone_out() {
        let id = MessageId([1; _]);
        let mut unsealed = Unsealed::default();
        unsealed.waiting.insert(id, "send the boat".to_owned());
        let states = [DeliveryState::Unsent, DeliveryState::Sent, DeliveryState::Saved];
        let [unsent, sent, saved] = states.map(|state| unsealed.line_for(id, state));
        assert!(unsent.unwrap().starts_with("(NOT SENT"));
        assert_eq!(sent.as_deref(), Some("(IT HAD GONE OUT AFTER ALL) send the boat"));
        assert_eq!(saved, None);
    }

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
