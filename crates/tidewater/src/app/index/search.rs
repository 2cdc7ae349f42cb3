//! Finding messages by any part of their text or of their sender's name, in any script.

use serde::{Deserialize, Serialize};
use tidewater_core::{GroupId, PersonId, api::Message};
use tidewater_store::rusqlite::{Connection, Result, params, params_from_iter, types::Value};
use unicode_normalization::UnicodeNormalization;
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
    /// Words, or parts of words, that must each be in the text or in its sender's name. Case and
    /// accents do not matter.
    #[serde(default)]
    pub text: String,
    /// Leaves out all other groups.
    pub group: Option<GroupId>,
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
    Orders,
    ForMe,
}

/// Where to look. The index knows no names, since those change without an event.
#[derive(Default)]
pub struct Scope {
    /// The groups whose messages may be shown.
    pub groups: Vec<GroupId>,
    /// Everyone in them.
    pub people: Vec<(PersonId, String)>,
}

/// The results of a search.
#[derive(Debug, Serialize, ToSchema)]
pub struct Found {
    /// The latest to arrive first.
    pub entries: Vec<Entry>,
    /// Whether there are older ones.
    pub more: bool,
}

/// Takes away case, and the marks that people leave out when they type in a hurry: those of Latin,
/// Greek, Cyrillic, Hebrew and Arabic. In other scripts a mark is a vowel or makes another letter.
/// `web/js/words/text.js` does the same.
fn fold(text: &str) -> String {
    let is_accent =
        |c| matches!(c, '\u{300}'..='\u{36f}' | '\u{5b0}'..='\u{5bd}' | '\u{64b}'..='\u{655}');
    let plain = |c| match c {
        'ς' => 'σ',
        'ø' => 'o',
        'ł' => 'l',
        'đ' => 'd',
        'ı' => 'i',
        // SQLite ends a query at a NUL.
        '\0' => ' ',
        c => c,
    };
    text.nfkd().flat_map(char::to_lowercase).filter(|&c| !is_accent(c)).map(plain).nfc().collect()
}

pub(super) fn add(db: &Connection, arrival: i64, message: &Message) -> Result<()> {
    db.prepare_cached("INSERT INTO words (rowid, text, sender) VALUES (?, ?, ?)")?
        .execute(params![arrival, fold(&message.content.text), message.sender.0])
        .map(drop)
}

pub(super) fn find(db: &Connection, scope: &Scope, search: &Search) -> Result<Found> {
    // A set of IDs is passed as one blob. They are hashes and keys, so none is found by chance.
    let mut selection = String::from(
        "words CROSS JOIN entry e ON e.arrival = words.rowid
        WHERE instr(?, e.grp) AND words.rowid < ?",
    );
    let groups = scope.groups.iter().filter(|&&id| search.group.is_none_or(|only| only == id));
    let groups: Vec<u8> = groups.flat_map(|id| id.0).collect();
    let mut values = vec![Value::from(groups), search.before.unwrap_or(i64::MAX).into()];

    let names: Vec<_> = scope.people.iter().map(|(id, name)| (id, fold(name))).collect();
    let mut indexed = Vec::new();
    for word in fold(&search.text).split_whitespace().take(MOST_WORDS) {
        let senders = names.iter().filter(|(_, name)| name.contains(word));
        let senders: Vec<u8> = senders.flat_map(|(id, _)| id.0).collect();
        if senders.is_empty() && word.chars().count() >= TRIGRAM {
            // In quotes, nothing that the user types is query syntax.
            indexed.push(format!("\"{}\"", word.replace('"', "\"\"")));
        } else {
            selection += " AND (instr(words.text, ?) OR instr(?, words.sender))";
            values.extend([word.to_owned().into(), senders.into()]);
        }
    }
    if !indexed.is_empty() {
        selection += " AND words MATCH ?";
        values.push(indexed.join(" ").into());
    }
    selection += match search.only {
        Some(Only::Late) => " AND e.late",
        Some(Only::Urgent) => " AND e.urgent",
        Some(Only::Orders) => " AND e.asks",
        Some(Only::ForMe) => " AND e.for_me",
        None => "",
    };
    selection += &format!(" ORDER BY words.rowid DESC LIMIT {}", RESULTS + 1);

    let mut entries = select(db, &selection, params_from_iter(values))?;
    let more = entries.len() > RESULTS;
    entries.truncate(RESULTS);
    Ok(Found { entries, more })
}
