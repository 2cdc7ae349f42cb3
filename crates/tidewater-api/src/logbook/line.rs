//! One message or notice, in words.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, MessageId, Node, Now, PersonId,
    api::{
        Acknowledger, Addressees, DeliveryState, Event, Extension, Fate, FateState, Happening,
        Message, Position, SeatChange, SeatState, Standing,
    },
};
use utoipa::ToSchema;

use super::{Act, Language, People, words::fill};
use crate::names::isolated;

/// Up to this far apart, the two times of a message need no remark.
const ORDINARY_GAP_S: u64 = 120;

/// Whether a message that arrived then was delayed, or a clock is wrong.
pub fn is_remarkable(arrived_unix_s: u64, message: &Message) -> bool {
    arrived_unix_s.abs_diff(message.sent_at_unix_s) > ORDINARY_GAP_S
}

/// One entry of a log.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Line {
    /// A message's ID, which is the same at every node. A notice's holds only on this one.
    pub id: MessageId,
    /// Its group.
    pub group: GroupId,
    /// What that is called.
    pub group_name: String,
    /// Who wrote it. A notice has nobody.
    pub sender: Option<PersonId>,
    /// The name that they wrote it under, and their present one if that is another.
    pub from: String,
    /// Those whom it mentions or answers. None is everyone.
    pub to: Option<String>,
    /// When it was written, by its sender's clock.
    pub sent_at_unix_s: Option<u64>,
    /// When it first came to this node, by this one's. None if that was not recorded.
    pub arrived_at_unix_s: Option<u64>,
    /// What it says.
    pub text: String,
    /// Where its sender was.
    pub position: Option<Position>,
    /// Who has acknowledged it, as far as this node is told: of another's order, only its own user.
    pub acknowledged: Vec<Acknowledged>,
    /// What else there is to know, in the log's language.
    pub notes: Vec<String>,
    /// Whether the user has marked it for their ICS 214.
    pub is_marked: bool,
}

/// One person's acknowledgement.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Acknowledged {
    /// Who.
    pub person: PersonId,
    /// What they were called when the order was given, since their word may have been long on its way.
    pub name: String,
    /// When this node heard of it. None if that was not recorded.
    pub at_unix_s: Option<u64>,
}

/// What has become of a message since its event.
#[derive(Default)]
pub struct Answers {
    /// Who wrote the one that it answers, if that is here.
    pub replies_to: Option<PersonId>,
    /// How far it has come, if it is this node's own and may not have gone out.
    pub state: Option<DeliveryState>,
    /// Who wrote the one that it says it corrects, if that is here.
    pub revises: Option<PersonId>,
    /// What its sender has made of it.
    pub fate: Option<Fate>,
    /// For a file whose rows have no IDs: how to refer to each message that it may name.
    pub citations: Option<HashMap<MessageId, String>>,
    acknowledgers: Vec<Acknowledger>,
    doubted: Vec<Acknowledger>,
    unable: Vec<PersonId>,
    /// Those who have yet to acknowledge it. Only its sender knows.
    awaited: Option<Vec<PersonId>>,
}

impl Answers {
    /// Asks the node.
    pub(super) fn of(node: &mut Node, now: Now, group: GroupId, id: MessageId) -> Answers {
        let acknowledgers = node.acknowledgers(group, id);
        let roll = node.roll_call(now, group, id).ok();
        // A log is of the past, so it reads the same whoever has left since.
        let sorted =
            |people: Vec<PersonId>| Vec::from_iter(std::collections::BTreeSet::from_iter(people));
        let lists =
            roll.map(|it| (Some(sorted([it.awaited, it.gone].concat())), sorted(it.unable)));
        let (awaited, unable) = lists.unwrap_or_default();
        let doubted = node.doubted_acknowledgers(group, id);
        let state = node.delivery(group, id).ok().map(|it| it.state);
        Answers { state, acknowledgers, doubted, unable, awaited, ..Answers::default() }
    }

    /// Another message, as a note refers to it.
    fn cite(&self, id: MessageId) -> Option<String> {
        self.citations.as_ref().map_or(Some(format!("{id:?}")), |it| it.get(&id).cloned())
    }
}

/// How the lines of one group are worded.
pub struct Style<'a> {
    /// Its names.
    pub people: &'a People,
    /// The language.
    pub language: Language,
    /// Writes a time, if a calendar has it.
    pub time: &'a (dyn Fn(u64) -> Option<String> + Sync),
}

impl Style<'_> {
    /// The line of an event that brings a message, or that changes who is in the group.
    pub fn line(&self, event: &Event, answers: &Answers) -> Option<Line> {
        let line = Line {
            id: event.entry()?,
            group: event.group,
            group_name: self.people.group.clone(),
            arrived_at_unix_s: event.at_unix_s,
            ..Line::default()
        };
        let Some(message) = event.what.message() else {
            return Some(Line { text: self.notice(event)?, ..line });
        };
        let Message { sender, content, .. } = Some(message).filter(|it| !it.is_silent())?;
        let acknowledged = |it| self.acknowledged(it, message);
        let partner = self.people.partners.get(sender);
        let to = match &content.mentions[..] {
            _ if partner.is_some() => {
                partner.map(|&it| self.name(it, Some(message.sent_at_unix_s)))
            }
            _ if content.acknowledge == Some(Addressees::Everyone) => None,
            [] => answers.replies_to.map(|it| self.name(it, Some(message.sent_at_unix_s))),
            [one] => Some(self.name(*one, Some(message.sent_at_unix_s))),
            several => Some(self.names(several, message, "; ")),
        };
        Some(Line {
            sender: Some(*sender),
            from: self.name(*sender, Some(message.steady_unix_s)),
            to,
            sent_at_unix_s: Some(message.sent_at_unix_s),
            text: content.text.clone(),
            position: content.position,
            acknowledged: answers.acknowledgers.iter().map(acknowledged).collect(),
            notes: self.notes(event, message, answers),
            ..line
        })
    }

    fn acknowledged(&self, by: &Acknowledger, order: &Message) -> Acknowledged {
        let &Acknowledger { person, at_unix_s } = by;
        Acknowledged { person, name: self.name(person, Some(order.sent_at_unix_s)), at_unix_s }
    }

    fn notes(&self, event: &Event, message: &Message, answers: &Answers) -> Vec<String> {
        let (words, content) = (self.language.words(), &message.content);
        let is_for_everyone = content.acknowledge == Some(Addressees::Everyone)
            && !self.people.partners.contains_key(&message.sender);
        let is_done =
            !answers.acknowledgers.is_empty() && answers.awaited.as_ref().is_none_or(Vec::is_empty);
        let is_unsent =
            matches!(answers.state, Some(DeliveryState::Waiting(_) | DeliveryState::Unsent));
        let has_returned = matches!(event.what, Happening::Accepted(_)) && message.epoch.is_some();
        let has_unknown = message.extensions.iter().any(|it| matches!(it, Extension::Unknown(_)));
        let is_void = answers.fate.as_ref().is_some_and(Fate::is_void);
        // The notes on versions tell of a withdrawal, and name its original.
        let is_noted = |it| it == Act::Withdraws && message.revision().is_some();
        let acts = Act::all(message).map(|it| (!is_noted(it), it.words(self.language)));
        let plain = [
            (message.is_forwarded(), words.forwarded),
            (content.urgent && message.sos().is_none(), words.urgent),
            (content.acknowledge.is_some() && !is_done && !is_void, words.to_be_acknowledged),
            (is_for_everyone, words.order_for_everyone),
            (matches!(event.what, Happening::Ahead(_)), words.ahead),
            (message.after_removal, words.after_removal),
            (has_unknown, words.unknown_part),
            (message.left_out > 0, words.left_out),
            (is_unsent, words.not_sent),
            (has_returned, words.returned),
        ];
        let about = |sentence, people: &[PersonId]| {
            (!people.is_empty()).then(|| fill(sentence, &[&self.names(people, message, ", ")]))
        };
        let sent = message.sent_at_unix_s;
        let far = event.at_unix_s.filter(|&it| is_remarkable(it, message) && !has_returned);
        let describe = |it| self.acknowledged(it, message).describe(self.language, self.time);
        let doubted = Vec::from_iter(answers.doubted.iter().map(describe)).join(", ");
        let mut silent = answers.awaited.clone().unwrap_or_default();
        silent.retain(|&person| answers.doubted.iter().all(|it| it.person != person));
        let filled = [
            message.attachment().map(|it| fill(words.file, &[&isolated(&it.name)])),
            message.handover().map(|it| {
                let since = (self.time)(it.since_unix_s).unwrap_or(words.unknown.to_owned());
                fill(words.handover, &[&since, &self.names(&it.to, message, ", ")])
            }),
            about(words.mentions, if is_for_everyone { &content.mentions } else { &[] }),
            about(words.were_unable, &answers.unable),
            (!doubted.is_empty()).then(|| fill(words.doubted_acknowledgement, &[&doubted])),
            about(words.awaited, &silent),
            content.reply_to.map(|id| {
                fill(words.reply_to, &[answers.cite(id).as_deref().unwrap_or(words.absent)])
            }),
            far.and_then(|arrived| {
                let sentence =
                    if arrived > sent { words.arrived_later } else { words.arrived_sooner };
                Some(fill(sentence, &[&(self.time)(arrived)?]))
            }),
        ];
        let plain = acts.chain(plain).filter(|it| it.0).map(|it| it.1.to_owned());
        self.versions(message, answers).chain(plain).chain(filled.into_iter().flatten()).collect()
    }

    /// What a message replaces, and what has replaced it.
    fn versions(&self, message: &Message, answers: &Answers) -> impl Iterator<Item = String> {
        let words = self.language.words();
        let earlier = message.revision().map(|it| {
            // Nobody corrects another's message, so one that says so is not made to look as if it did.
            let is_own = answers.revises == Some(message.sender);
            let original = answers.cite(it.of).filter(|_| is_own).unwrap_or(words.not_here.into());
            fill(if it.is_withdrawn { words.withdraws } else { words.corrects }, &[&original])
        });
        let later = answers.fate.as_ref().map(|Fate { state, current }| {
            let word = match state {
                FateState::Corrected => words.corrected,
                FateState::Withdrawn => words.withdrawn,
                FateState::Doubted => words.doubted,
                FateState::Rivalled => words.rivalled,
                FateState::Unknown => words.fate_unknown,
            };
            let ids = Vec::from_iter(current.iter().filter_map(|&id| answers.cite(id))).join(", ");
            if ids.is_empty() { word.to_owned() } else { fill(words.see, &[word, &ids]) }
        });
        later.into_iter().chain(earlier)
    }

    fn notice(&self, event: &Event) -> Option<String> {
        let words = self.language.words();
        let (sentence, people) = match &event.what {
            Happening::Seat(SeatChange { person, state, by, is_undone, generation, .. }) => {
                let sentence = match state {
                    _ if *is_undone => words.removal_undone,
                    SeatState::Overturned => words.overturned,
                    SeatState::Removed if person == by => words.left,
                    SeatState::Removed if *by == PersonId::default() => words.went,
                    SeatState::Removed => words.removed,
                    SeatState::Standing if person != by => words.added,
                    SeatState::Standing if *generation == 0 => words.founded,
                    // That has a notice of its own.
                    SeatState::Standing => return None,
                };
                (sentence, [*person, *by])
            }
            Happening::Standing(Standing::Member) => return Some(words.joined.to_owned()),
            Happening::Lost(it) => (words.lost, [it.person; 2]),
            Happening::Reinstated(it) => (words.reinstated, [it.person; 2]),
            Happening::Replaced(it) => (words.replaced, [it.new, it.by]),
            Happening::Unreadable(sender) => (words.unreadable, [*sender; 2]),
            Happening::Twins(it) => (words.twins, [it.sender; 2]),
            _ => return None,
        };
        let [first, second] = people.map(|it| isolated(&self.name(it, event.at_unix_s)));
        Some(fill(sentence, &[&first, &second]))
    }

    /// Each who has acknowledged it, and when.
    pub fn acknowledgements(&self, line: &Line) -> Vec<String> {
        line.acknowledged.iter().map(|it| it.describe(self.language, self.time)).collect()
    }

    fn name(&self, person: PersonId, unix_s: Option<u64>) -> String {
        self.people.name_at(person, unix_s, self.language)
    }

    fn names(&self, people: &[PersonId], message: &Message, between: &str) -> String {
        let name = |&it: &PersonId| isolated(&self.name(it, Some(message.sent_at_unix_s)));
        Vec::from_iter(people.iter().map(name)).join(between)
    }
}

impl Acknowledged {
    pub(super) fn describe(
        &self,
        language: Language,
        time: &dyn Fn(u64) -> Option<String>,
    ) -> String {
        let time = self.at_unix_s.and_then(time);
        format!(
            "{} ({})",
            isolated(&self.name),
            time.as_deref().unwrap_or(language.words().unknown)
        )
    }
}
