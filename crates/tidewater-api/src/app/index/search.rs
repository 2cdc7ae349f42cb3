//! Finding messages by any part of their text or of their sender's name, in any script.
//!
//! It reads those that the [sieve](super::sieve) lets through, the latest first. An index of words would take more room than the messages do,
//! and would outlive those that are erased.

use std::{collections::BTreeSet, sync::Arc};

use rusqlite::{Result, params};
use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, PersonId,
    api::{Message, Position},
};
use utoipa::{IntoParams, ToSchema};

use super::{
    EVENTS_PER_CALL, Entry, Index, Pin,
    entry::{select, stored},
    folding::fold,
    sieve::{self, Grain, ShortSender, Trace, Trigrams, searched, short_sender},
};

pub(super) const RESULTS: usize = 50;
/// Further words of a search are left out.
const MOST_WORDS: usize = 16;
/// How far from a position a message is still from there, in ten-millionths of a degree: some 100 m.
const NEAR_E7: u32 = 10_000;
/// Fewer digits than these are in nearly every position.
const FEWEST_DIGITS: usize = 3;
/// About how many messages one call reads. Nothing else is read from the index meanwhile.
pub(super) const MOST_READ: usize = 10_000;
/// The same for the entries that it sifts, which takes a thirtieth of the time,
const MOST_SIFTED: usize = 100_000;
/// and how many of those it takes at a time.
const SIFTED_AT_ONCE: usize = 1000;

/// What to look for.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Search {
    /// Words, or parts of words, that must each be in the text, in its sender's name or in its
    /// position's degrees or minutes. Case and accents do not matter.
    #[serde(default)]
    pub text: String,
    /// With `lon_e7`, where the text names a position. A message from about there is found too.
    pub lat_e7: Option<i32>,
    /// See `lat_e7`.
    pub lon_e7: Option<i32>,
    /// Leaves out all other groups.
    pub group: Option<GroupId>,
    /// Leaves out all other messages.
    #[param(inline)]
    pub only: Option<Only>,
    /// The `before` of the last answer, to go on from there.
    pub before: Option<i64>,
    /// Among what was handed over: how many to give of each group. The default is 50.
    pub most_shared: Option<u16>,
}

impl Search {
    /// Whether it finds a message that has no entry.
    pub fn matcher(&self, scope: &Scope) -> impl Fn(&Message) -> bool + Clone + use<> {
        let (wanted, only) = (Arc::new(Wanted::new(scope, self)), self.only);
        move |message| {
            let is_of_kind = match only {
                Some(Only::Urgent) => message.content.urgent,
                Some(Only::Orders) => message.content.acknowledge.is_some(),
                Some(Only::Late | Only::ForMe | Only::Earlier) => false,
                Some(Only::Positions) | None => true,
            };
            is_of_kind && wanted.is(message)
        }
    }
}

/// A kind of message.
#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Only {
    Late,
    Urgent,
    Orders,
    ForMe,
    Positions,
    Earlier,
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

pub(super) fn find(db: &Index, scope: &Scope, search: &Search) -> Result<Found> {
    let groups = scope.groups.iter().filter(|&&id| search.group.is_none_or(|only| only == id));
    let convs: Vec<i64> = groups.map(|&group| db.conv(group)).collect::<Result<_>>()?;
    let kind = match search.only {
        Some(Only::Late) => "late",
        Some(Only::Urgent) => "urgent",
        Some(Only::Orders) => "asks",
        Some(Only::ForMe) => "for_me",
        Some(Only::Earlier) => &format!("pin = '{}'", stored(&Pin::Earlier)),
        Some(Only::Positions) | None => "true",
    };
    let mut older = db.sql(&format!(
        "SELECT {} FROM entry NOT INDEXED
        WHERE arrival < ? AND conv IN (SELECT value FROM json_each(?)) AND {kind}
        ORDER BY arrival DESC LIMIT {SIFTED_AT_ONCE}",
        Grain::COLUMNS
    ))?;
    let wanted = Wanted::new(scope, search);
    let mut found =
        Found { entries: Vec::new(), more: true, before: search.before.unwrap_or(i64::MAX) };
    let (convs, mut sifted, mut read) = (stored(&convs), 0, 0);
    while sifted < MOST_SIFTED && read < MOST_READ {
        let page = older.query_map(params![found.before, convs], Grain::read)?;
        let mut page: Vec<Grain> = page.collect::<Result<_>>()?;
        let (is_last, end) = (page.len() < SIFTED_AT_ONCE, page.last().map(|it| it.arrival));
        db.sieve.sift(&mut page, |it| wanted.may_be(it))?;
        (sifted, read) = (sifted + SIFTED_AT_ONCE, read + page.len());
        for grains in page.chunks(EVENTS_PER_CALL) {
            let events = db.happenings(grains.iter().map(|it| it.what))?;
            // On a full disk they are read by each search.
            _ = sieve::add_missing(db, grains, &events);
            for (&Grain { arrival, .. }, event) in grains.iter().zip(&events) {
                if event.as_ref().and_then(|it| it.what.message()).is_some_and(|it| wanted.is(it)) {
                    if found.entries.len() == RESULTS {
                        return Ok(Found { before: arrival + 1, ..found });
                    }
                    found.entries.extend(select(db, "entry e WHERE e.arrival = ?", [arrival])?);
                }
            }
        }
        found.before = end.unwrap_or(found.before);
        if is_last {
            return Ok(Found { more: false, ..found });
        }
    }
    Ok(found)
}

/// A search, made ready to be held against messages.
struct Wanted {
    /// Each has to be in a message's text, its sender's name or its position.
    words: Vec<Word>,
    /// Whether they can be meant as part of a position.
    has_digits: bool,
    needs_position: bool,
    near: Option<(i32, i32)>,
}

struct Word {
    folded: String,
    trigrams: Trigrams,
    /// As it would stand in a position.
    number: String,
    /// Those whose names have it.
    senders: BTreeSet<PersonId>,
    short_senders: BTreeSet<ShortSender>,
}

impl Wanted {
    fn new(scope: &Scope, search: &Search) -> Wanted {
        let names: Vec<_> = scope.people.iter().map(|(id, name)| (*id, fold(name))).collect();
        let word = |word: &str| {
            let senders = names.iter().filter(|(_, name)| name.contains(word)).map(|(id, _)| *id);
            Word {
                folded: word.to_owned(),
                trigrams: Trigrams::of(word),
                number: word.trim_matches([',', ';', '(', ')', '°']).replace(',', "."),
                short_senders: senders.clone().map(short_sender).collect(),
                senders: senders.collect(),
            }
        };
        let typed = fold(&search.text);
        Wanted {
            words: typed.split_whitespace().take(MOST_WORDS).map(word).collect(),
            has_digits: typed.matches(|c: char| c.is_ascii_digit()).count() >= FEWEST_DIGITS,
            needs_position: matches!(search.only, Some(Only::Positions)),
            near: search.lat_e7.zip(search.lon_e7),
        }
    }

    /// Never no where [`Wanted::is`] says yes.
    fn may_be(&self, trace: &Trace) -> bool {
        let may_have = |it: &Word| {
            trace.text.may_contain(it.trigrams) || it.short_senders.contains(&trace.sender)
        };
        match trace.has_position {
            true => self.has_digits || self.near.is_some() || self.words.iter().all(may_have),
            false => !self.needs_position && self.words.iter().all(may_have),
        }
    }

    fn is(&self, message @ Message { content, sender, .. }: &Message) -> bool {
        let is_near = content.position.zip(self.near).is_some_and(|(at, (lat, lon))| {
            at.lat_e7.abs_diff(lat).max(at.lon_e7.abs_diff(lon)) <= NEAR_E7
        });
        let text = searched(message);
        let place = content.position.filter(|_| self.has_digits).map(spelled);
        let has_words = self.words.iter().all(|word| {
            text.contains(&word.folded)
                || word.senders.contains(sender)
                || place.as_ref().is_some_and(|it| it.contains(&word.number))
        });
        is_near || has_words && (content.position.is_some() || !self.needs_position)
    }
}

/// A position in the ways that it is shown and typed, folded. Spanish has O for west.
fn spelled(Position { lat_e7, lon_e7 }: Position) -> String {
    let axis = |e7: i32, plus: &str, minus: &str| {
        let (degrees, letter) = (f64::from(e7) / 1e7, if e7 < 0 { minus } else { plus });
        let (whole, minutes) = (degrees.abs().trunc(), degrees.abs().fract() * 60.0);
        format!("{degrees:+.5} {degrees:+.7} {whole}°{minutes:06.3}' {letter}")
    };
    format!("{} {}", axis(lat_e7, "n", "s"), axis(lon_e7, "e", "w o"))
}
