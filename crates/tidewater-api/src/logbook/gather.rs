//! Finds what belongs in a log.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    ops::Range,
};

use axum::http::StatusCode;
use tidewater_core::{
    GroupId, MessageId, Node, PersonId,
    api::{Event, Fate, Happening, Message, Pick, Sieve, Version},
};

use super::{Answers, Form, Language, Line, People, Style, time::Clock};
use crate::{Api, Problem, search::Search};

/// A log is made in memory, so one that would take more than this is refused.
const MOST_BYTES: usize = 128 << 20;
/// About what a line takes beside its text.
const LINE_BYTES: usize = 1000;
/// The node is asked about this many messages in one call. Forwarding waits meanwhile.
const QUESTIONS_PER_CALL: usize = 32;
/// The same for whether they have been corrected, which is one look each.
const FATES_PER_CALL: usize = 512;

/// The lines of a period in these groups, in the order in which they came.
pub async fn log(
    api: &Api,
    people: &BTreeMap<GroupId, People>,
    (form, language): (Form, Language),
    (clock, period): (&Clock, Range<u64>),
) -> Result<Vec<Line>, Problem> {
    let groups = BTreeSet::from_iter(people.keys().copied());
    let sieve = |pick| Sieve { groups: Some(groups.clone()), pick };
    let of = groups.clone();
    let marked =
        api.node.read(move |node, _| Ok(of.iter().flat_map(|&it| node.marked(it)).collect()));
    let marked: BTreeSet<MessageId> = marked.await?;

    let mut entries = Entries::default();
    let first = match form {
        Form::Ics309 => Pick::Period(period.clone()),
        Form::Ics214 => Pick::Entries(marked.clone()),
    };
    entries.read(api, sieve(first)).await?;
    let mut wanted = BTreeSet::from_iter(entries.all.keys().copied());
    let mut loose = entries.loose_ends(&period);
    if period.end <= api.node.read(|_, now| Ok(now.unix_s)).await? {
        loose.extend(entries.received());
    }
    entries.read(api, sieve(Pick::Entries(loose))).await?;
    wanted.retain(|id| entries.all[id].is_in(&period));

    let mut events = Vec::from_iter(wanted.iter().map(|id| &entries.all[id].event));
    events.sort_by_key(|event| event.cursor);
    let mut answers = answers(api, entries.questions(&events)).await?;
    let mut fates = fates(api, &events).await?;
    let time = |unix_s| clock.local(unix_s, period.start);
    let line = |event: &&Event| {
        let mut answers = event.entry().and_then(|id| answers.remove(&id)).unwrap_or_default();
        if let Some(message) = event.what.message() {
            answers.replies_to = entries.sender_of(event.group, message.content.reply_to);
            answers.revises = entries.sender_of(event.group, message.revision().map(|it| it.of));
            answers.fate = fates.remove(&message.id);
        }
        let line =
            Style { people: &people[&event.group], language, time: &time }.line(event, &answers)?;
        Some(Line { is_marked: marked.contains(&line.id), ..line })
    };
    Ok(events.iter().filter_map(line).collect())
}

/// The first event of an entry, if this node has it.
pub async fn entry(api: &Api, id: MessageId) -> Result<Option<Event>, Problem> {
    let mut search =
        Search::new(&api.node, Sieve { groups: None, pick: Pick::Entries([id].into()) }, 0);
    Ok(search.next().await?.and_then(|events| events.into_iter().next()))
}

/// A group's message, as its last event has it.
pub async fn message(api: &Api, group: GroupId, id: MessageId) -> Result<Message, Problem> {
    let sieve = Sieve { groups: Some([group].into()), pick: Pick::Entries([id].into()) };
    let (mut search, mut last) = (Search::new(&api.node, sieve, 0), None);
    while let Some(events) = search.next().await? {
        last = events.iter().rev().find_map(|it| it.what.latest_message().cloned()).or(last);
    }
    let advice = "this group has no message with that ID; it may have expired";
    last.ok_or_else(|| Problem::new(axum::http::StatusCode::NOT_FOUND, "unknown_message", advice))
}

/// A message may have several events. It arrived with the first, and is as the last has it.
struct Entry {
    event: Event,
    latest: u64,
}

impl Entry {
    /// One with no time at all may be in any period.
    fn is_in(&self, period: &Range<u64>) -> bool {
        let times = [self.event.at_unix_s, self.event.what.message().map(|it| it.sent_at_unix_s)];
        times == [None; 2] || times.iter().flatten().any(|it| period.contains(it))
    }
}

#[derive(Default)]
struct Entries {
    all: HashMap<MessageId, Entry>,
    /// Whether each has the mark, of those for which that has changed.
    marks: BTreeMap<MessageId, bool>,
    /// This node's own messages that are known to have gone out.
    sealed: HashSet<MessageId>,
    bytes: usize,
}

impl Entries {
    async fn read(&mut self, api: &Api, sieve: Sieve) -> Result<(), Problem> {
        if matches!(&sieve.pick, Pick::Entries(ids) if ids.is_empty()) {
            return Ok(());
        }
        let mut search = Search::new(&api.node, sieve, 0);
        while let Some(events) = search.next().await? {
            events.into_iter().for_each(|event| self.take(event));
            if self.bytes > MOST_BYTES {
                let advice = "this log would be too long; choose a shorter period, or fewer groups";
                return Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, "log_too_long", advice));
            }
        }
        for (id, &is_marked) in &self.marks {
            if let Some(Happening::Shown(it) | Happening::Ahead(it) | Happening::Late(it)) =
                self.all.get_mut(id).map(|it| &mut it.event.what)
            {
                it.after_removal = is_marked;
            }
        }
        Ok(())
    }

    fn take(&mut self, event: Event) {
        match (&event.what, event.entry()) {
            (Happening::Delivery(it), _) => self.sealed.extend(it.epoch.map(|_| it.id)),
            (Happening::Cleared(it) | Happening::Marked(it), _) => {
                _ = self.marks.insert(it.id, it.after_removal)
            }
            (_, None) => {}
            (what, Some(id)) => match self.all.get_mut(&id) {
                None => {
                    self.bytes += LINE_BYTES + what.message().map_or(0, |it| it.content.text.len());
                    self.all.insert(id, Entry { latest: event.cursor, event });
                }
                Some(known) if event.cursor < known.event.cursor => {
                    (known.event.cursor, known.event.at_unix_s) = (event.cursor, event.at_unix_s);
                }
                Some(known) if event.cursor > known.latest => {
                    (known.latest, known.event.what) = (event.cursor, event.what);
                }
                Some(_) => {}
            },
        }
    }

    /// The messages that may have events outside the period, and those that are answered or corrected from inside it.
    fn loose_ends(&self, period: &Range<u64>) -> BTreeSet<MessageId> {
        let messages = || self.all.values().filter_map(|it| it.event.what.message());
        let is_loose = |it: &&Message| it.after_removal || !period.contains(&it.sent_at_unix_s);
        let answered = messages()
            .flat_map(|it| [it.content.reply_to, it.revision().map(|it| it.of)])
            .flatten();
        let elsewhere = answered.filter(|id| !self.all.contains_key(id));
        messages().filter(is_loose).map(|it| it.id).chain(elsewhere).collect()
    }

    /// Any of these may have been marked since the period.
    fn received(&self) -> impl Iterator<Item = MessageId> {
        self.all.values().filter_map(|it| match &it.event.what {
            Happening::Shown(it) | Happening::Ahead(it) | Happening::Late(it) => Some(it.id),
            _ => None,
        })
    }

    fn sender_of(&self, group: GroupId, id: Option<MessageId>) -> Option<PersonId> {
        let other = &self.all.get(&id?)?.event;
        other.what.message().filter(|_| other.group == group).map(|it| it.sender)
    }

    /// The orders among these, and this node's own messages that may not have gone out.
    fn questions(&self, events: &[&Event]) -> Vec<(GroupId, MessageId)> {
        let question = |event: &&Event| {
            let message = event.what.message()?;
            let may_wait = message.epoch.is_none() && !self.sealed.contains(&message.id);
            (may_wait || message.content.acknowledge.is_some()).then_some((event.group, message.id))
        };
        events.iter().filter_map(question).collect()
    }
}

/// Of those among these messages that have been corrected or withdrawn, at any time.
pub async fn fates(api: &Api, events: &[&Event]) -> Result<HashMap<MessageId, Fate>, Problem> {
    let mut all = HashMap::new();
    for some in events.chunks(FATES_PER_CALL) {
        let some: Vec<Version> =
            some.iter().filter_map(|it| Some(it.what.message()?.version(it.group))).collect();
        let ask = move |node: &Node, _| {
            Ok(Vec::from_iter(some.iter().filter_map(|&it| Some((it.id, node.fate(it)?)))))
        };
        all.extend(api.node.read(ask).await?);
    }
    Ok(all)
}

/// What only the node knows of some messages: who has acknowledged each, and whether it has gone out.
pub async fn answers(
    api: &Api,
    messages: Vec<(GroupId, MessageId)>,
) -> Result<HashMap<MessageId, Answers>, Problem> {
    let mut all = HashMap::new();
    for some in messages.chunks(QUESTIONS_PER_CALL).map(<[_]>::to_vec) {
        let ask = move |node: &mut Node, now| {
            Ok(Vec::from_iter(
                some.into_iter().map(|(group, id)| (id, Answers::of(node, now, group, id))),
            ))
        };
        all.extend(api.node.inquire(ask).await?);
    }
    Ok(all)
}

#[cfg(test)]
mod tests {
    use tidewater_core::api::Content;

    use super::*;

    fn event(cursor: u64, at_unix_s: u64, kind: fn(Message) -> Happening) -> Event {
        let message = Message {
            id: MessageId([1; _]),
            sender: PersonId::default(),
            epoch: None,
            content: Content::default(),
            clock: 1,
            sent_at_unix_s: 10,
            steady_unix_s: 10,
            after_removal: false,
            left_out: 0,
            extensions: Vec::new(),
        };
        Event { cursor, group: GroupId::default(), what: kind(message), at_unix_s: Some(at_unix_s) }
    }

    #[test]
    fn a_message_that_was_offered_ahead_arrived_then_whichever_of_its_events_is_found_first() {
        let [ahead, shown] = [event(5, 20, Happening::Ahead), event(9, 500, Happening::Shown)];
        for (period, found, is_in) in [(15..25, &ahead, true), (400..600, &shown, false)] {
            let mut entries = Entries::default();
            entries.take(found.clone());
            assert_eq!(entries.loose_ends(&period), [MessageId([1; _])].into());
            [&ahead, &shown].into_iter().for_each(|it| entries.take(it.clone()));
            let entry = entries.all.values().next().unwrap();
            assert_eq!(entry.event, event(5, 20, Happening::Shown));
            assert_eq!(entry.is_in(&period), is_in);
        }
    }
}
