//! Finding messages by any part of their text or of their sender's name, in any script.
//!
//! It reads them, the latest first. An index of words would take more room than the messages do,
//! and would outlive those that are erased.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewater_core::{GroupId, PersonId, api::Message};
use tidewater_store::rusqlite::{Result, params};
use unicode_normalization::UnicodeNormalization;
use utoipa::{IntoParams, ToSchema};

use super::{
    EVENTS_PER_CALL, Entry, Index,
    entry::{select, stored},
};

pub(super) const RESULTS: usize = 50;
/// Further words of a search are left out.
const MOST_WORDS: usize = 16;
/// How many entries one call looks at. Nothing else is read from the index meanwhile.
pub(super) const MOST_READ: usize = 10_000;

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
    /// The `before` of the last answer, to go on from there.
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
    /// Whether there may be older ones. One call reads only so far, and may have found none yet.
    pub more: bool,
    /// The arrival that it has read back to.
    pub before: i64,
}

/// Takes away case, and the marks that people leave out when they type in a hurry: those of Latin,
/// Greek, Cyrillic, Hebrew and Arabic. In other scripts a mark is a vowel or makes another letter.
/// `web/js/words/text.js` does the same.
fn fold(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase().replace('\0', " ");
    }
    let is_accent =
        |c| matches!(c, '\u{300}'..='\u{36f}' | '\u{5b0}'..='\u{5bd}' | '\u{64b}'..='\u{655}');
    let plain = |c| match c {
        'ς' => 'σ',
        'ø' => 'o',
        'ł' => 'l',
        'đ' => 'd',
        'ı' => 'i',
        '\0' => ' ',
        c => c,
    };
    text.nfkd().flat_map(char::to_lowercase).filter(|&c| !is_accent(c)).map(plain).nfc().collect()
}

pub(super) fn find(db: &Index, scope: &Scope, search: &Search) -> Result<Found> {
    let groups = scope.groups.iter().filter(|&&id| search.group.is_none_or(|only| only == id));
    let convs: Vec<i64> = groups.map(|&group| db.conv(group)).collect::<Result<_>>()?;
    let kind = match search.only {
        Some(Only::Late) => "late",
        Some(Only::Urgent) => "urgent",
        Some(Only::Orders) => "asks",
        Some(Only::ForMe) => "for_me",
        None => "true",
    };
    let mut older = db.sql(&format!(
        "SELECT arrival, what FROM entry NOT INDEXED
        WHERE arrival < ? AND conv IN (SELECT value FROM json_each(?)) AND {kind}
        ORDER BY arrival DESC LIMIT {EVENTS_PER_CALL}"
    ))?;
    let is_match = matcher(scope, &search.text);
    let mut found =
        Found { entries: Vec::new(), more: true, before: search.before.unwrap_or(i64::MAX) };
    for _ in 0..MOST_READ / EVENTS_PER_CALL {
        let page = older.query_map(params![found.before, stored(&convs)], |row| row.try_into())?;
        let page: Vec<(i64, i64)> = page.collect::<Result<_>>()?;
        for (&(arrival, _), what) in page.iter().zip(db.happenings(page.iter().map(|it| it.1))?) {
            if what.as_ref().and_then(|what| what.message()).is_some_and(&is_match) {
                if found.entries.len() == RESULTS {
                    return Ok(found);
                }
                found.entries.extend(select(db, "entry e WHERE e.arrival = ?", [arrival])?);
            }
            found.before = arrival;
        }
        if page.len() < EVENTS_PER_CALL {
            return Ok(Found { more: false, ..found });
        }
    }
    Ok(found)
}

/// Whether each word of a search is in a message's text or in its sender's name.
fn matcher(scope: &Scope, words: &str) -> impl Fn(&Message) -> bool {
    let names: Vec<_> = scope.people.iter().map(|(id, name)| (*id, fold(name))).collect();
    let with_senders = |word: &str| {
        let senders = names.iter().filter(|(_, name)| name.contains(word));
        (word.to_owned(), BTreeSet::from_iter(senders.map(|(id, _)| *id)))
    };
    let words: Vec<_> = fold(words).split_whitespace().take(MOST_WORDS).map(with_senders).collect();
    move |message| {
        let text = fold(&message.content.text);
        words.iter().all(|(word, senders)| text.contains(word) || senders.contains(&message.sender))
    }
}
