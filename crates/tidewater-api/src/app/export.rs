//! A whole conversation as a file, streamed a page at a time. Its words are the [`logbook`]'s, in UTC.

use std::{collections::HashMap, sync::Arc};

use axum::{body::Body, http::header, response::IntoResponse};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, MessageId, PersonId,
    api::{Event, Happening, Message, Pick, Sieve},
};
use utoipa::{IntoParams, ToSchema};

use super::index::{Entry, Place};
use crate::{
    Api, Path, Problem, Query, Routes, groups,
    logbook::{
        self, Acknowledged, Answers, Language, Line, People, Style,
        csv::{self, Sheet},
        time::utc,
    },
    names::{breaks_layout, isolated},
    search::Search,
    shared::{self, SharedMessage},
};

const ENTRIES_PER_CHUNK: usize = 1000;
/// A note that refers to another message quotes so much of it.
const CITED_CHARS: usize = 60;

pub(super) fn routes() -> Routes {
    Routes::new().with(route!(export))
}

#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Format {
    /// The messages, for people.
    #[default]
    Text,
    /// The messages, for a spreadsheet: time, from, to, text, position and notes.
    Csv,
    /// One `Entry` a line, for programs. That of a message also has `from` and `acknowledged`, as in a `Line`.
    Json,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Options {
    #[serde(default)]
    #[param(inline)]
    format: Format,
}

/// What all the chunks of one export share.
#[derive(Default)]
struct Export {
    format: Format,
    people: People,
    /// When the messages that were offered ahead arrived. Their entries have later events.
    offered: HashMap<MessageId, Option<u64>>,
    /// The sender and the [`citation`] of each message that was handed over.
    handed: HashMap<MessageId, (PersonId, String)>,
}

/// A whole conversation in causal order, unencrypted. As text or CSV, what was handed over comes first.
#[utoipa::path(get, path = "/v1/app/conversations/{group}/export", tag = "app",
    params(("group" = GroupId, Path), Options),
    responses((status = OK, body = String, content_type = "text/plain")))]
async fn export(
    api: Api,
    Path(id): Path<GroupId>,
    Query(Options { format }): Query<Options>,
) -> Result<impl IntoResponse, Problem> {
    let all = api.node.read(groups::all).await?;
    let people = People::of_each(&api, &[id], &all).await?.remove(&id).unwrap_or_default();
    let quotes = shared::find(&api, id, usize::MAX, |_| true).await?;
    let handed = quotes.iter().map(|it| &it.quote.message);
    let handed = handed.map(|it| (it.id, (it.sender, citation(it)))).collect();
    let export = Arc::new(Export { format, people, offered: offered(&api, id).await?, handed });
    let earlier = export.write_shared(shared::unlogged(&api, id, quotes).await?);
    let chunks = stream::try_unfold(Place::START, move |after| {
        let (api, export) = (api.clone(), export.clone());
        async move {
            let entries =
                api.indexed(move |index| index.after(id, after, ENTRIES_PER_CHUNK)).await?;
            let Some(last) = entries.last().map(|it| it.place) else { return Ok(None) };
            let messages = entries.iter().filter_map(|it| it.what.message());
            let orders = messages.filter(|it| it.content.acknowledge.is_some());
            let answers = logbook::answers(&api, orders.map(|it| (id, it.id)).collect()).await?;
            Ok::<_, Problem>(Some((export.write(entries, answers), last)))
        }
    });
    let chunks = stream::iter([Ok(format.heading() + &earlier)]).chain(chunks);
    Ok(([(header::CONTENT_TYPE, "text/plain; charset=utf-8")], Body::from_stream(chunks)))
}

async fn offered(api: &Api, group: GroupId) -> Result<HashMap<MessageId, Option<u64>>, Problem> {
    let sieve = Sieve { groups: Some([group].into()), pick: Pick::Ahead };
    let (mut search, mut all) = (Search::new(&api.node, sieve, 0), HashMap::new());
    while let Some(events) = search.next().await? {
        all.extend(events.iter().filter_map(|it| Some((it.entry()?, it.at_unix_s))));
    }
    Ok(all)
}

impl Format {
    fn heading(self) -> String {
        match self {
            Format::Csv => format!("{}time,from,to,text,position,notes\r\n", csv::BYTE_ORDER_MARK),
            Format::Text | Format::Json => String::new(),
        }
    }
}

#[derive(Serialize)]
struct JsonLine<'a> {
    #[serde(flatten)]
    entry: &'a Entry,
    #[serde(flatten)]
    message: Option<JsonMessage>,
}

#[derive(Serialize)]
struct JsonMessage {
    from: String,
    acknowledged: Vec<Acknowledged>,
}

impl Export {
    /// Notes what a message answers and what it replaces. Where the conversation lacks one, a handover may have it.
    fn link(&self, answers: &mut Answers, message: &Message, earlier: [Option<&Message>; 2]) {
        let mut citations = HashMap::new();
        let mut sender_of = |id: Option<MessageId>, here: Option<&Message>| {
            let here = here.map(|it| (it.sender, citation(it)));
            let (sender, citation) = here.or_else(|| self.handed.get(&id?).cloned())?;
            citations.insert(id?, citation);
            Some(sender)
        };
        answers.replies_to = sender_of(message.content.reply_to, earlier[0]);
        answers.revises = sender_of(message.revision().map(|it| it.of), earlier[1]);
        answers.citations = Some(citations);
    }

    fn write_shared(&self, all: Vec<SharedMessage>) -> String {
        let style = Style { people: &self.people, language: Language::En, time: &utc };
        let (mut text, mut sheet) = (String::new(), Sheet::empty());
        for SharedMessage { group, quote, .. } in all {
            let mut answers = Answers::default();
            self.link(&mut answers, &quote.message, [None, None]);
            let event =
                Event { cursor: 0, group, what: Happening::Shown(quote.message), at_unix_s: None };
            let Some(mut line) = style.line(&event, &answers) else { continue };
            line.notes.push("from a handover".into());
            line.notes.extend(quote.is_outdated.then(|| "corrected or withdrawn since".into()));
            line.notes.extend((!quote.is_by_member).then(|| "no member now".into()));
            match self.format {
                Format::Csv => row(&mut sheet, &line, &style),
                Format::Text => text += &paragraph(&line, &style),
                // Each line is an entry, and a program can follow a handover's to its quotes.
                Format::Json => {}
            }
        }
        text + &sheet.finish()
    }

    fn write(&self, entries: Vec<Entry>, mut answers: HashMap<MessageId, Answers>) -> String {
        let style = Style { people: &self.people, language: Language::En, time: &utc };
        let (mut text, mut sheet) = (String::new(), Sheet::empty());
        for mut entry in entries {
            let id = entry.what.message().map(|it| it.id);
            let line = id.and_then(|id| {
                entry.at_unix_s = self.offered.get(&id).copied().unwrap_or(entry.at_unix_s);
                let mut answers = answers.remove(&id).unwrap_or_default();
                let earlier = [entry.quoted.as_ref(), entry.replaces.as_ref()];
                self.link(&mut answers, entry.what.message()?, earlier);
                answers.fate.clone_from(&entry.fate);
                answers.state = entry.delivery.as_ref().map(|it| it.state);
                let Entry { group, at_unix_s, .. } = entry;
                style.line(
                    &Event { cursor: 0, group, what: entry.what.clone(), at_unix_s },
                    &answers,
                )
            });
            match (self.format, line) {
                (Format::Json, line) => {
                    let message =
                        line.map(|it| JsonMessage { from: it.from, acknowledged: it.acknowledged });
                    text.extend(serde_json::to_string(&JsonLine { entry: &entry, message }));
                    text.push('\n');
                }
                (Format::Csv, Some(line)) => row(&mut sheet, &line, &style),
                (Format::Text, Some(line)) => text += &paragraph(&line, &style),
                (_, None) => {}
            }
        }
        text + &sheet.finish()
    }
}

/// A message by what its row shows: its time, and the start of its text.
fn citation(message: &Message) -> String {
    let time = utc(message.sent_at_unix_s).unwrap_or_else(|| "unknown time".into());
    // A bracket would end the note, and what follows could pass for another.
    let plain = message.content.text.replace(|it| breaks_layout(it) || "[]“”".contains(it), " ");
    let mut start = String::from_iter(plain.trim().chars().take(CITED_CHARS));
    start.extend((start.len() < plain.trim().len()).then_some('…'));
    match start.is_empty() || message.after_removal {
        true => format!("the message of {time}"),
        false => format!("“{}” of {time}", isolated(&start)),
    }
}

/// Only a heading starts at the margin, and a text is indented furthest. So no text or name can pass
/// for another's message, or for an acknowledgement.
fn paragraph(line: &Line, style: &Style) -> String {
    let notes: String = line.notes.iter().map(|note| format!(" [{note}]")).collect();
    let (sender, from) = (line.sender.unwrap_or_default(), isolated(&line.from));
    let mut lines = vec![format!("{} {sender:?} {from}{notes}", time(line))];
    lines.extend(line.to.as_ref().map(|to| format!("(to {})", isolated(to))));
    lines.extend(line.position.map(|at| format!("(at {})", csv::degrees(at).join(", "))));
    lines.extend(line.text.lines().map(|line| line.replace(breaks_layout, " ")));
    let acknowledged = acknowledgements(line, style).map(|it| format!("\n  {it}"));
    lines.join("\n    ") + &acknowledged.unwrap_or_default() + "\n\n"
}

fn row(sheet: &mut Sheet, line: &Line, style: &Style) {
    let notes = Vec::from_iter(line.notes.iter().cloned().chain(acknowledgements(line, style)));
    sheet.row([
        time(line).into(),
        csv::text(&line.from),
        csv::text(line.to.as_ref().unwrap_or(&line.group_name)),
        csv::text(&line.text),
        line.position.map(|at| csv::degrees(at).join(", ")).unwrap_or_default().into(),
        csv::text(&notes.join("; ")),
    ]);
}

fn acknowledgements(line: &Line, style: &Style) -> Option<String> {
    let all = style.acknowledgements(line);
    (!all.is_empty()).then(|| format!("acknowledged by {}", all.join(", ")))
}

fn time(line: &Line) -> String {
    line.sent_at_unix_s.and_then(utc).unwrap_or_else(|| "unknown time".into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::app::index::tests::{Fixture, GROUP, message};

    fn exported<const N: usize>(format: Format, people: People, messages: [Message; N]) -> String {
        let index = Fixture::with(messages.map(Happening::Shown)).index;
        let entries = index.after(GROUP, Place::START, N).unwrap();
        Export { format, people, ..Export::default() }.write(entries, HashMap::new())
    }

    #[test]
    fn a_text_or_name_cannot_pass_for_another_message() {
        let mut hostile = message(1, 1, "one\n2027 Base\r\u{1b}[Htwo\u{2028}three");
        hostile.sent_at_unix_s = u64::MAX;
        let present = HashMap::from([(hostile.sender, "Medic\n2".to_owned())]);
        assert_eq!(
            exported(Format::Text, People { present, ..People::default() }, [hostile]),
            "unknown time 01010101 Medic 2\n    one\n    2027 Base  [Htwo three\n\n"
        );
    }

    #[test]
    fn a_name_from_right_to_left_is_fenced_in_a_text() {
        let (mut order, medic) = (message(1, 1, "go"), PersonId([2; 32]));
        order.content.mentions = vec![medic];
        let present = HashMap::from([(order.sender, "قاعدة".into()), (medic, "חובש".into())]);
        let text = exported(Format::Text, People { present, ..People::default() }, [order]);
        assert!(text.contains(" \u{2068}قاعدة\u{2069}\n    (to \u{2068}חובש\u{2069})"), "{text}");
    }

    #[test]
    fn a_row_says_to_whom_and_no_cell_is_a_formula() {
        let (mut order, medic) = (message(1, 1, "=1+1\n\"go\""), PersonId([2; 32]));
        (order.sent_at_unix_s, order.content.urgent) = (86_400, true);
        order.content.mentions = vec![medic];
        let present = HashMap::from([(order.sender, "@Base".into()), (medic, "Medic 2".into())]);
        let people = People { group: "River".into(), present, ..People::default() };
        let all = exported(Format::Csv, people, [order, message(2, 2, "copy")]);
        let rows = Vec::from_iter(all.split_inclusive("\r\n"));
        let first = "'1970-01-02T00:00:00Z','`@Base','Medic 2','`=1+1\n''go''','','urgent'\r\n";
        assert_eq!(rows[0], first.replace('\'', "\"").replace('`', "'"));
        assert!(rows[1].contains(r#""Medic 2","River","copy""#));
    }
}
