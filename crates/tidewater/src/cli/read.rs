//! Reading messages and events at the command line.

use std::{
    collections::{HashMap, HashSet},
    io::{self, Write},
};

use anyhow::{Result, bail};
use jiff::Timestamp;
use tidewater_core::{
    GroupId, MessageId, PersonId,
    api::{
        Content, Delivery, DeliveryState, Event, Extension, Group, Happening, Message, Renamed,
        SeatState, Standing, Twins,
    },
};
use unicode_security::skeleton;

use super::{
    args::{EventArgs, ReadArgs},
    disk::KeepTime,
    ends::{Printed, Warning},
    lookup,
    output::{Output, short},
};
use crate::{
    api::{
        node::Me,
        people::LongGone,
        search::{Matches, Terms},
    },
    client::Client,
    logbook::{Act, Language, is_remarkable, name_then, time::Clock},
    names::{isolated, unfenced},
};

/// How far back a reader who follows begins, unless they say.
const FOLLOWED_FROM_LAST: u32 = 1000;
const REPLACED_HERE: &str = "(THIS DEVICE REPLACES A LOST ONE, AND LACKS WHAT WAS SENT SINCE THAT \
                             WAS REPORTED; ASK FOR ANY NEWER ORDERS)";

pub fn events(args: &EventArgs, client: &Client, out: Output) -> Result<()> {
    let only = args.group.as_ref().map(|group| lookup::group(client, group)).transpose()?;
    let print = |event: Event| out.line(&serde_json::to_string(&event)?);
    let mut cursor = args.after.unwrap_or(0);
    if args.follow {
        return follow(client, cursor, only, print);
    }
    loop {
        let page: Vec<Event> = client.get(&format!("/v1/events?after={cursor}"))?;
        let Some(last) = page.last() else { return Ok(()) };
        cursor = last.cursor;
        page.into_iter().filter(|it| is_of(only, it)).try_for_each(print)?;
    }
}

pub fn read(args: &ReadArgs, client: &Client, out: Output) -> Result<()> {
    let clock = Clock::new(args.zone.as_deref(), Timestamp::now())?;
    let (mut names, mut ahead) = (Names::default(), HashSet::new());
    let mut unsealed = Unsealed::default();
    each_event(args, (client, &clock), out, |event, warning| {
        unsealed.note(&event.what);
        let (sender, line) = match &event.what {
            what if what.latest_message().is_some_and(Message::is_silent) => return Ok(()),
            Happening::Delivery(it) => {
                unsealed.recall(client, it, event.cursor)?;
                let is_out = || is_out_of(client, &event);
                let Some(line) = unsealed.line_for(it.id, it.state, is_out) else { return Ok(()) };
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
            Happening::Marked(it) => {
                (it.sender, format!("(again, AND NO LONGER TO BE ACTED ON) {}", describe(it)))
            }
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
            Happening::Replaced(it) if it.new == me(client)? => (it.new, REPLACED_HERE.into()),
            Happening::Replaced(it) => (it.new, "(A NEW DEVICE, IN PLACE OF A LOST ONE)".into()),
            Happening::Twins(twins) => (twins.sender, describe_twins(twins)),
            _ => return Ok(()),
        };
        let line = warning.map(|it| format!("{it} ")).unwrap_or_default() + &line;
        let (people, line) = complete((client, &clock), &mut names, &event, sender, line)?;
        // A group that has been declined or deleted stays in the log until it is erased.
        let Some(group) = names.groups.get(&event.group) else { return Ok(()) };
        out.show(&event, |_| {
            format!("{} [{}] {people}: {line}", stamp(&clock, &event), set_off(group, ']'))
        })
    })
}

/// Who speaks to whom in a line, and the line with what its message does to others.
fn complete(
    (client, clock): (&Client, &Clock),
    names: &mut Names,
    event: &Event,
    sender: PersonId,
    line: String,
) -> Result<(String, String)> {
    let mut people = names.of(client, event, sender)?;
    let change =
        event.what.latest_message().map(|it| super::corrections::describe(client, event.group, it));
    let mut line = change.transpose()?.flatten().map_or(line.clone(), |it| format!("{it} {line}"));
    for &person in event.what.message().map_or(&[][..], |it| &it.content.mentions) {
        people += &format!(" @{}", names.of(client, event, person)?);
    }
    if let Some(it) = event.what.latest_message().and_then(Message::handover) {
        let to: Result<Vec<_>> = it.to.iter().map(|&it| names.of(client, event, it)).collect();
        let (count, since) = (it.messages, time(clock, Some(it.since_unix_s)));
        line += &format!(
            "(SHARES {count} MESSAGES SINCE {since} WITH {}; SEE `shared`)",
            to?.join(", ")
        );
    }
    Ok((people, line))
}

/// What a line begins with: its time, and a message's ID.
fn stamp(clock: &Clock, event: &Event) -> String {
    let time = |unix_s| time(clock, unix_s);
    let Some(message) = event.what.latest_message() else { return time(event.at_unix_s) };
    let arrived =
        event.at_unix_s.filter(|&at| event.what.message().is_some_and(|it| is_remarkable(at, it)));
    let arrived = arrived.map(|at| format!(" (arrived {})", time(Some(at)))).unwrap_or_default();
    format!("{} {}{arrived}", time(Some(message.sent_at_unix_s)), message.id)
}

pub(super) fn time(clock: &Clock, unix_s: Option<u64>) -> String {
    let local = unix_s.and_then(|it| clock.local(it, clock.unix_s()));
    local.unwrap_or_else(|| "unknown time".to_owned())
}

fn is_out_of(client: &Client, Event { group, .. }: &Event) -> bool {
    client.get(&format!("/v1/groups/{group}")).is_ok_and(|it: Group| it.standing == Standing::Out)
}

/// The texts of the user's own messages that have not gone out.
#[derive(Default)]
struct Unsealed {
    waiting: HashMap<MessageId, String>,
    unsent: HashMap<MessageId, String>,
}

impl Unsealed {
    fn note(&mut self, what: &Happening) {
        if let Happening::Accepted(it @ Message { epoch: None, .. }) = what {
            self.waiting.insert(it.id, it.content.text.replace('\n', "\n    "));
        }
    }

    /// Learns what went before an event that ends a wait, if that began before the first that was read.
    fn recall(&mut self, client: &Client, delivery: &Delivery, until: u64) -> Result<()> {
        let Delivery { id, state, holders, .. } = delivery;
        let is_end = matches!(state, DeliveryState::Sent | DeliveryState::Unsent);
        let is_known = self.waiting.contains_key(id) || self.unsent.contains_key(id);
        if is_end && holders.is_empty() && !is_known {
            let found: Matches = client.get(&format!("/v1/events/search?message={id}"))?;
            for event in found.events.iter().filter(|event| event.cursor < until) {
                self.note(&event.what);
                if let Happening::Delivery(it) = &event.what {
                    self.line_for(it.id, it.state, || false);
                }
            }
        }
        Ok(())
    }

    /// What has to be said of a message that has come into this state.
    fn line_for(
        &mut self,
        id: MessageId,
        state: DeliveryState,
        is_out: impl Fn() -> bool,
    ) -> Option<String> {
        match state {
            DeliveryState::Waiting(_) => None,
            DeliveryState::Unsent => {
                let text = self.waiting.remove(&id).unwrap_or_else(|| id.to_string());
                let text = self.unsent.entry(id).or_insert(text);
                let why =
                    if is_out() { "SINCE YOU ARE NO MEMBER ANY MORE" } else { "SEE `unsent`" };
                Some(format!("(NOT SENT, {why}) {text}"))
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
    (client, clock): (&Client, &Clock),
    out: Output,
    mut take: impl FnMut(Event, Warning) -> Result<()>,
) -> Result<()> {
    let EventArgs { group, after, follow: follows } = &args.events;
    let only = group.as_ref().map(|group| lookup::group(client, group)).transpose()?;
    let since = args.since.as_ref().map(|text| clock.moment(text)).transpose()?;
    let is_cut = *follows && !out.json && after.or(since).is_none() && args.last.is_none();
    let mut last = args.last.or(is_cut.then_some(FOLLOWED_FROM_LAST));
    let (mut cursor, mut messages) = (after.unwrap_or(0), 0);
    let mut printed = Printed::default();
    loop {
        let terms = Terms {
            group: only,
            since_unix_s: since,
            message: None,
            last: last.take(),
            after: cursor,
        };
        let found: Matches =
            client.get(&format!("/v1/events/search?{}", serde_urlencoded::to_string(terms)?))?;
        cursor = found.until;
        if found.events.is_empty() {
            break;
        }
        messages += found.events.iter().filter_map(|it| it.what.message()).count();
        for event in found.events {
            let fate = event.what.latest_message().and_then(|it| found.fates.get(&it.id));
            let warning = printed.note(&event, fate);
            take(event, warning)?;
        }
    }
    if is_cut && messages >= FOLLOWED_FROM_LAST as usize {
        let note =
            format!("Those were the last {FOLLOWED_FROM_LAST} messages; --after 0 gives all.");
        writeln!(io::stderr(), "{note}").ok();
    }
    let take_new = |event: Event| {
        if !out.json {
            printed.changed_by(client, &event)?.into_iter().try_for_each(|it| take(it.0, it.1))?;
            printed.note(&event, None);
        }
        take(event, None)
    };
    if *follows { follow(client, cursor, only, take_new) } else { Ok(()) }
}

fn follow(
    client: &Client,
    mut cursor: u64,
    only: Option<GroupId>,
    mut take: impl FnMut(Event) -> Result<()>,
) -> Result<()> {
    for event in client.follow(cursor)? {
        let event = event?;
        cursor = event.cursor;
        if is_of(only, &event) {
            take(event)?;
        }
    }
    bail!("the node has stopped; once it runs again, go on with --after {cursor}");
}

fn is_of(only: Option<GroupId>, event: &Event) -> bool {
    only.is_none_or(|group| group == event.group)
}

pub(super) fn describe(message: &Message) -> String {
    let Content { text, reply_to, position, urgent, .. } = &message.content;
    let mut parts = Vec::new();
    parts.extend(message.after_removal.then(|| "(PERHAPS SENT AFTER THEIR REMOVAL)".to_owned()));
    let left_out = message.left_out;
    parts.extend((left_out > 0).then(|| format!("(not sent to {left_out} of the members)")));
    parts.extend((*urgent && message.sos().is_none()).then(|| "(URGENT)".to_owned()));
    parts.extend(Act::all(message).filter_map(|act| match act {
        Act::Pins => Some("(THE BRIEF)".to_owned()),
        Act::Unpins => Some("(TAKES THE BRIEF DOWN)".to_owned()),
        Act::Marks(symbol) => Some(format!("(ON THE MAP: {symbol:?})")),
        Act::Unmarks => Some("(TAKES A MARKER OFF THE MAP)".to_owned()),
        Act::Sos(_) | Act::PassesOnSos => Some(format!("({})", act.words(Language::En))),
        // `corrections::describe` has these.
        Act::Unable | Act::Able | Act::Withdraws => None,
    }));
    parts.extend(message.is_forwarded().then(|| "(forwarded)".to_owned()));
    let id = message.id;
    parts.extend(message.content.acknowledge.map(|_| format!("(TO BE ACKNOWLEDGED: {id})")));
    parts.extend(reply_to.map(|id| format!("(reply to {})", short(id))));
    parts.extend(position.map(|at| {
        format!("(at {:.5},{:.5})", f64::from(at.lat_e7) / 1e7, f64::from(at.lon_e7) / 1e7)
    }));
    parts.extend(message.attachment().map(super::files::describe));
    let has_unknown = message.extensions.iter().any(|it| matches!(it, Extension::Unknown(_)));
    parts.extend(has_unknown.then(|| "(WITH SOMETHING THAT THIS VERSION CAN'T SHOW)".to_owned()));
    // Indented, so that a line of the text can't pass for someone else's message.
    parts.push(text.replace('\n', "\n    "));
    parts.join(" ")
}

/// A name, in quotes if it has the mark that would `end` it, and so could pass for another's.
pub(super) fn set_off(name: &str, end: char) -> String {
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
    /// Of those that have been asked since then: who has had several names.
    renamed: HashMap<GroupId, Vec<Renamed>>,
}

impl Names {
    /// The name that they had at the event, and their present one if that is another.
    fn of(&mut self, client: &Client, event: &Event, person: PersonId) -> Result<String> {
        let (now, group) = (self.present(client, event, person)?, event.group);
        if self.groups.contains_key(&group) && !self.renamed.contains_key(&group) {
            self.renamed.insert(group, client.get(&format!("/v1/groups/{group}/renamed"))?);
        }
        let unix_s = event.what.latest_message().map(|it| it.steady_unix_s).or(event.at_unix_s);
        let then =
            self.renamed.get(&group).zip(unix_s).and_then(|(all, at)| name_then(all, person, at));
        Ok(then.map_or_else(
            || now.clone(),
            |then| format!("{} (now {now})", set_off(&isolated(then), ':')),
        ))
    }

    fn present(&mut self, client: &Client, event: &Event, person: PersonId) -> Result<String> {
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
        self.renamed.clear();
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
        let [unsent, sent, saved] = states.map(|state| unsealed.line_for(id, state, || true));
        assert!(unsent.unwrap().starts_with("(NOT SENT"));
        assert_eq!(sent.as_deref(), Some("(IT HAD GONE OUT AFTER ALL) send the boat"));
        assert_eq!(saved, None);
    }
}
