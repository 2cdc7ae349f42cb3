//! A whole conversation as a file, streamed a page at a time.

use std::{collections::HashMap, sync::Arc};

use axum::{body::Body, http::header, response::IntoResponse};
use serde::Deserialize;
use tidewater_core::{
    GroupId, PersonId,
    api::{DeliveryState, Happening, Message},
};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::{
    Indexed,
    index::{Entry, Place},
};
use crate::api::{Api, Path, Problem, Query, Routes};

const ENTRIES_PER_CHUNK: usize = 1000;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(export))
}

#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Format {
    /// The messages, for people.
    #[default]
    Text,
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

type Names = HashMap<PersonId, String>;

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
    let people = group.members.into_iter().chain(group.former);
    let names: Arc<Names> = Arc::new(people.map(|person| (person.id, person.name)).collect());
    let chunks = futures_util::stream::try_unfold(Place::START, move |after| {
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
    Ok(([(header::CONTENT_TYPE, "text/plain; charset=utf-8")], Body::from_stream(chunks)))
}

impl Format {
    fn write(self, entry: &Entry, names: &Names) -> Option<String> {
        match self {
            Format::Json => Some(serde_json::to_string(entry).ok()? + "\n"),
            Format::Text => Some(paragraph(entry, entry.what.message()?, names)),
        }
    }
}

/// Only a heading starts at the margin, so no text or name can pass for another's message.
fn paragraph(entry: &Entry, message: &Message, names: &Names) -> String {
    let Message { sender, content, .. } = message;
    let seconds = i64::try_from(message.sent_at_unix_s).unwrap_or(i64::MAX);
    let time =
        jiff::Timestamp::from_second(seconds).map_or("unknown time".into(), |t| t.to_string());
    let name = |id| names.get(id).map_or("", String::as_str).replace(breaks_layout, " ");
    let state = entry.delivery.as_ref().map(|delivery| delivery.state);
    let flags = [
        (content.urgent, " [urgent]"),
        (matches!(entry.what, Happening::Ahead(_)), " [an earlier message is missing]"),
        (message.after_removal, " [perhaps sent after the sender's removal]"),
        (message.left_out > 0, " [not sent to all members]"),
        (matches!(state, Some(DeliveryState::Waiting(_) | DeliveryState::Unsent)), " [not sent]"),
    ];
    let flags: String = flags.iter().filter(|(set, _)| *set).map(|(_, flag)| *flag).collect();

    let mut lines = vec![format!("{time} {sender:?} {}{flags}", name(sender))];
    lines.extend(entry.quoted.iter().map(|quoted| format!("(to {})", name(&quoted.sender))));
    lines.extend(content.position.map(|position| {
        let degrees = |e7| f64::from(e7) / 1e7;
        format!("(at {:.5}, {:.5})", degrees(position.lat_e7), degrees(position.lon_e7))
    }));
    lines.extend(content.text.lines().map(|line| line.replace(breaks_layout, " ")));
    lines.join("\n    ") + "\n\n"
}

fn breaks_layout(c: char) -> bool {
    c.is_control() || matches!(c, '\u{2028}' | '\u{2029}')
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::app::index::tests::{Fixture, GROUP, message};

    #[test]
    fn a_text_or_name_cannot_pass_for_another_message() {
        let mut hostile = message(1, 1, "one\n2027 Base\r\u{1b}[Htwo\u{2028}three");
        hostile.sent_at_unix_s = u64::MAX;
        let names = Names::from([(hostile.sender, "Medic\n2".to_owned())]);
        let index = Fixture::with([Happening::Shown(hostile)]).index;
        let entries = index.after(GROUP, Place::START, 1).unwrap();
        assert_eq!(
            Format::Text.write(&entries[0], &names).unwrap(),
            "unknown time 01010101 Medic 2\n    one\n    2027 Base  [Htwo three\n\n"
        );
    }
}
