//! A whole conversation as a file, streamed a page at a time.

use std::{collections::HashMap, sync::Arc};

use axum::{body::Body, http::header, response::IntoResponse};
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use tidewater_core::{
    GroupId, PersonId,
    api::{DeliveryState, Extension, Happening, Message, Position},
};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::{
    Indexed,
    index::{Entry, Place},
};
use crate::{
    api::{Api, Path, Problem, Query, Routes, groups, people::long_gone_from},
    names::{Lookalikes, breaks_layout, one_line},
};

const ENTRIES_PER_CHUNK: usize = 1000;

pub(super) fn routes() -> Routes {
    Routes::new().with(|| routes!(export))
}

#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Format {
    /// The messages, for people.
    #[default]
    Text,
    /// The messages, for a spreadsheet: time, from, to, text, position and notes.
    Csv,
    /// One `Entry` a line, for programs.
    Json,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Options {
    #[serde(default)]
    #[param(inline)]
    format: Format,
}

/// What the group and its people are called.
#[derive(Default)]
struct Names {
    group: String,
    people: HashMap<PersonId, String>,
}

impl Names {
    fn of(&self, person: &PersonId) -> String {
        self.people.get(person).map_or_else(|| format!("{person:?}"), |name| one_line(name))
    }
}

/// A whole conversation in causal order, unencrypted.
#[utoipa::path(get, path = "/v1/app/conversations/{group}/export", tag = "app",
    params(("group" = GroupId, Path), Options),
    responses((status = OK, body = String, content_type = "text/plain")))]
async fn export(
    api: Api,
    keeper: Indexed,
    Path(id): Path<GroupId>,
    Query(Options { format }): Query<Options>,
) -> Result<impl IntoResponse, Problem> {
    let group = api.node.read(move |node, now| node.group(now, id)).await?;
    let all = api.node.read(groups::all).await?;
    let group = Lookalikes::among(&api.identity, &all, []).label(group);
    let people = group.members.into_iter().chain(group.former);
    let long_gone = long_gone_from(&api, id).await?.into_iter().map(|it| (it.id, it.name));
    let people = long_gone.chain(people.map(|person| (person.id, person.name))).collect();
    let names = Arc::new(Names { group: group.name, people });
    let chunks = stream::try_unfold(Place::START, move |after| {
        let (keeper, names) = (keeper.clone(), names.clone());
        async move {
            let chunk = keeper.ask(move |index| {
                let entries = index.after(id, after, ENTRIES_PER_CHUNK)?;
                let text: String = entries.iter().filter_map(|e| format.write(e, &names)).collect();
                Ok(entries.last().map(|last| (text, last.place)))
            });
            chunk.await
        }
    });
    let chunks = stream::iter([Ok(format.heading().to_owned())]).chain(chunks);
    Ok(([(header::CONTENT_TYPE, "text/plain; charset=utf-8")], Body::from_stream(chunks)))
}

impl Format {
    fn heading(self) -> &'static str {
        match self {
            // Without the byte order mark, Excel does not take it for UTF-8.
            Format::Csv => "\u{feff}time,from,to,text,position,notes\r\n",
            Format::Text | Format::Json => "",
        }
    }

    fn write(self, entry: &Entry, names: &Names) -> Option<String> {
        match self {
            Format::Json => Some(serde_json::to_string(entry).ok()? + "\n"),
            Format::Csv => row(entry, entry.what.message()?, names),
            Format::Text => Some(paragraph(entry, entry.what.message()?, names)),
        }
    }
}

/// Only a heading starts at the margin, so no text or name can pass for another's message.
fn paragraph(entry: &Entry, message: &Message, names: &Names) -> String {
    let Message { sender, content, .. } = message;
    let notes: String = notes(entry, message).map(|note| format!(" [{note}]")).collect();
    let mut lines = vec![format!("{} {sender:?} {}{notes}", time(message), names.of(sender))];
    let to = addressees(entry, message, names);
    lines.extend(to.map(|to| format!("(to {to})")));
    lines.extend(content.position.map(|position| format!("(at {})", degrees(position))));
    lines.extend(content.text.lines().map(|line| line.replace(breaks_layout, " ")));
    lines.join("\n    ") + "\n\n"
}

fn row(entry: &Entry, message: &Message, names: &Names) -> Option<String> {
    let cells = [
        time(message),
        names.of(&message.sender),
        addressees(entry, message, names).unwrap_or_else(|| names.group.clone()),
        message.content.text.clone(),
        message.content.position.map(degrees).unwrap_or_default(),
        Vec::from_iter(notes(entry, message)).join("; "),
    ];
    // A spreadsheet would run these as formulas, and they are other people's words.
    let is_formula = |cell: &str| cell.trim_start().starts_with(['=', '+', '-', '@']);
    let cells = cells.map(|cell| if is_formula(&cell) { format!("'{cell}") } else { cell });
    let mut builder = csv::WriterBuilder::new();
    builder.terminator(csv::Terminator::CRLF).quote_style(csv::QuoteStyle::Always);
    let mut writer = builder.from_writer(Vec::new());
    writer.write_record(cells).ok()?;
    String::from_utf8(writer.into_inner().ok()?).ok()
}

fn time(message: &Message) -> String {
    let seconds = i64::try_from(message.sent_at_unix_s).unwrap_or(i64::MAX);
    jiff::Timestamp::from_second(seconds).map_or("unknown time".into(), |time| time.to_string())
}

/// Those whom it mentions, or else the one whom it answers.
fn addressees(entry: &Entry, message: &Message, names: &Names) -> Option<String> {
    match &message.content.mentions[..] {
        [] => entry.quoted.as_ref().map(|quoted| names.of(&quoted.sender)),
        mentions => Some(Vec::from_iter(mentions.iter().map(|id| names.of(id))).join("; ")),
    }
}

fn degrees(Position { lat_e7, lon_e7 }: Position) -> String {
    format!("{:.5}, {:.5}", f64::from(lat_e7) / 1e7, f64::from(lon_e7) / 1e7)
}

fn notes(entry: &Entry, message: &Message) -> impl Iterator<Item = &'static str> {
    let state = entry.delivery.as_ref().map(|delivery| delivery.state);
    let notes = [
        (message.content.urgent, "urgent"),
        (message.content.acknowledge.is_some(), "to be acknowledged"),
        (matches!(entry.what, Happening::Ahead(_)), "an earlier message is missing"),
        (message.after_removal, "perhaps sent after the sender's removal"),
        (
            message.extensions.iter().any(|it| matches!(it, Extension::Unknown(_))),
            "has something that this version can't show",
        ),
        (message.left_out > 0, "not sent to all members"),
        (matches!(state, Some(DeliveryState::Waiting(_) | DeliveryState::Unsent)), "not sent"),
    ];
    notes.into_iter().filter_map(|(applies, note)| applies.then_some(note))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::app::index::tests::{Fixture, GROUP, message};

    #[test]
    fn a_text_or_name_cannot_pass_for_another_message() {
        let mut hostile = message(1, 1, "one\n2027 Base\r\u{1b}[Htwo\u{2028}three");
        hostile.sent_at_unix_s = u64::MAX;
        let people = HashMap::from([(hostile.sender, "Medic\n2".to_owned())]);
        let names = Names { people, ..Names::default() };
        let index = Fixture::with([Happening::Shown(hostile)]).index;
        let entries = index.after(GROUP, Place::START, 1).unwrap();
        assert_eq!(
            Format::Text.write(&entries[0], &names).unwrap(),
            "unknown time 01010101 Medic 2\n    one\n    2027 Base  [Htwo three\n\n"
        );
    }

    #[test]
    fn a_row_says_to_whom_and_no_cell_is_a_formula() {
        let (mut order, medic) = (message(1, 1, "=1+1\n\"go\""), PersonId([2; 32]));
        (order.sent_at_unix_s, order.content.urgent) = (86_400, true);
        order.content.mentions = vec![medic];
        let people = HashMap::from([(order.sender, "@Base".into()), (medic, "Medic 2".into())]);
        let names = Names { group: "River".into(), people };
        let index = Fixture::with([order, message(2, 2, "copy")].map(Happening::Shown)).index;
        let entries = index.after(GROUP, Place::START, 2).unwrap();
        let rows = Vec::from_iter(entries.iter().filter_map(|it| Format::Csv.write(it, &names)));
        let first = "'1970-01-02T00:00:00Z','`@Base','Medic 2','`=1+1\n''go''','','urgent'\r\n";
        assert_eq!(rows[0], first.replace('\'', "\"").replace('`', "'"));
        assert!(rows[1].contains(r#""Medic 2","River","copy""#));
    }
}
