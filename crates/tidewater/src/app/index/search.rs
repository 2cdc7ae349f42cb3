//! Finding messages by any part of their text, in any script.

use serde::{Deserialize, Serialize};
use tidewater_core::GroupId;
use tidewater_store::rusqlite::{Connection, Result, params, params_from_iter, types::Value};
use utoipa::{IntoParams, ToSchema};

use super::{Entry, entry::select};

pub(super) const RESULTS: usize = 50;
/// Further words of a search are left out, which keeps its statement small.
const MOST_WORDS: usize = 16;
/// The shortest word that the trigram index can find.
const TRIGRAM: usize = 3;

/// What to look for.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Search {
    /// Words, or parts of words, that must all be in the text. Case does not matter.
    #[serde(default)]
    pub text: String,
    /// Leaves out all other messages.
    #[param(inline)]
    pub only: Option<Only>,
    /// The `arrival` of the last result so far, to get the next ones.
    pub before: Option<i64>,
}

/// A kind of message.
#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Only {
    Late,
    Urgent,
}

/// The results of a search.
#[derive(Debug, Serialize, ToSchema)]
pub struct Found {
    /// The latest to arrive first.
    pub entries: Vec<Entry>,
    /// Whether there are older ones.
    pub more: bool,
}

/// SQLite knows the case of ASCII only, and ends a query at a NUL.
fn fold(text: &str) -> String {
    text.to_lowercase().replace('ς', "σ").replace('\0', " ")
}

pub(super) fn add(db: &Connection, arrival: i64, text: &str) -> Result<()> {
    db.prepare_cached("INSERT INTO words (rowid, text) VALUES (?, ?)")?
        .execute(params![arrival, fold(text)])
        .map(drop)
}

pub(super) fn find(db: &Connection, group: GroupId, search: &Search) -> Result<Found> {
    let text = fold(&search.text);
    let (long, short): (Vec<_>, Vec<_>) =
        text.split_whitespace().take(MOST_WORDS).partition(|word| word.chars().count() >= TRIGRAM);

    let mut selection = String::from(
        "words CROSS JOIN entry e ON e.arrival = words.rowid WHERE e.grp = ? AND words.rowid < ?",
    );
    let mut values = vec![Value::from(group.0.to_vec()), search.before.unwrap_or(i64::MAX).into()];
    if !long.is_empty() {
        // In quotes, nothing that the user types is query syntax.
        let quoted: Vec<_> =
            long.iter().map(|word| format!("\"{}\"", word.replace('"', "\"\""))).collect();
        selection += " AND words MATCH ?";
        values.push(quoted.join(" ").into());
    }
    for word in short {
        selection += " AND instr(words.text, ?)";
        values.push(word.to_owned().into());
    }
    selection += match search.only {
        Some(Only::Late) => " AND e.late",
        Some(Only::Urgent) => " AND e.urgent",
        None => "",
    };
    selection += &format!(" ORDER BY words.rowid DESC LIMIT {}", RESULTS + 1);

    let mut entries = select(db, &selection, params_from_iter(values))?;
    let more = entries.len() > RESULTS;
    entries.truncate(RESULTS);
    Ok(Found { entries, more })
}
