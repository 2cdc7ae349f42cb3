//! A first guess at how a team's own spreadsheet is laid out. Its user sees the guess, and corrects it.

use std::{cmp::Reverse, collections::BTreeSet};

use serde::{Deserialize, Serialize};
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

use super::{
    cells::is_tick,
    key,
    sheet::{Row, Table},
};

/// How far down the headings are looked for.
const MOST_TITLE_ROWS: usize = 30;
/// More make a sentence, which is no heading.
const MOST_HEADING_WORDS: usize = 5;
/// A word of this many letters also matches those that begin with it.
const STEM_LETTERS: usize = 5;

/// What a column of such a sheet is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// The whole name, or the first.
    Name,
    LastName,
    CallSign,
    Team,
    Camp,
    Lead,
    Role,
}

/// What is known of a person, and must not become a group that shows it to others.
const PRIVATE: &str = "emergency emergencia kin contact phone mobile tel telefono movil email mail correo \
    телефон blood sanguineo sangre age edad gender genero sex sexo diet dietary dieta allergy allergies \
    alergia religion nationality nacionalidad notes notas";

const LEADS: &str = "lead leads leader tl admin officer chief head captain supervisor coordinator \
    commander in-charge lider jefe jefa responsable coordinador capitan a-cargo chef старшии командир \
    керівник руководитель";

/// What heads a column that numbers the rows, as does a mere "#".
const COUNTERS: &str = "no n nr nro num number numero row line fila s sl";

/// The first line with a word of the heading decides: "Team lead" is no team, nor "Team name" a name.
const HEADINGS: [(Option<Purpose>, &str); 8] = [
    (None, PRIVATE),
    (Some(Purpose::CallSign), "call callsign indicativo indicatif radio позывнои позивнии"),
    (Some(Purpose::Lead), LEADS),
    (
        Some(Purpose::Team),
        "team teams group unit squad crew section assignment equipo equipe grupo brigada cuadrilla \
         unidad команда группа група فريق الفريق",
    ),
    (
        Some(Purpose::Camp),
        "camp camps site base based location station campamento sede ubicacion лагерь табір مخيم المخيم",
    ),
    (Some(Purpose::LastName), "last lastname surname family apellido nom фамилия прізвище"),
    (Some(Purpose::Role), "role position function job duty cargo puesto rol funcion роль посада"),
    (
        Some(Purpose::Name),
        "name names first firstname forename given fullname volunteer person who nombre voluntario \
         prenom имя ім фио піб اسم الاسم 姓名 名前",
    ),
];

/// Its words, without capitals or accents.
fn words(text: &str) -> Vec<String> {
    let plain = String::from_iter(key(text).nfd().filter(|&it| !is_combining_mark(it)));
    let words = plain.split(|it: char| !it.is_alphabetic()).filter(|it| !it.is_empty());
    words.map(str::to_owned).collect()
}

/// A hyphen in the list joins two words that count only together.
fn has_one_of(words: &[String], list: &str) -> bool {
    list.split_whitespace().any(|known| {
        if let Some((first, second)) = known.split_once('-') {
            return words.windows(2).any(|it| it[0] == first && it[1] == second);
        }
        let is_stem = known.chars().count() >= STEM_LETTERS;
        words.iter().any(|it| it == known || is_stem && it.starts_with(known))
    })
}

/// None for a heading that says nothing, and `Some(None)` for one that says not to read its column.
fn heading(cell: &str) -> Option<Option<Purpose>> {
    let words = Some(words(cell)).filter(|it| it.len() <= MOST_HEADING_WORDS)?;
    HEADINGS.iter().find(|it| has_one_of(&words, it.1)).map(|it| it.0)
}

/// How much a row looks like the headings. A person's row may name a team and a camp too, but has no "Name".
fn likeness_to_headings(row: &Row) -> (usize, usize) {
    let purposes = BTreeSet::from_iter(row.cells.iter().filter_map(|it| heading(it)?));
    let has_name = purposes.iter().any(|it| matches!(it, Purpose::Name | Purpose::LastName));
    let texts = row.texts().len();
    (if has_name && texts > 1 { purposes.len() } else { 0 }, texts)
}

fn likeliest_headings(table: &Table) -> Option<&Row> {
    let rows = table.rows.iter().take(MOST_TITLE_ROWS);
    rows.min_by_key(|it| Reverse(likeness_to_headings(it)))
}

/// The place of the sheet that lists people, or of the delimiter that parts the text.
pub fn table(tables: &[Table]) -> usize {
    let rank = |table: &Table| {
        let (purposes, texts) = likeliest_headings(table).map_or((0, 0), likeness_to_headings);
        Reverse((!table.is_hidden, purposes, table.rows.len(), texts))
    };
    (0..tables.len()).min_by_key(|&at| rank(&tables[at])).unwrap_or_default()
}

/// The number of the row that has the headings.
pub fn heading_row(table: &Table) -> usize {
    likeliest_headings(table).map_or(0, |it| it.number)
}

/// What each of `width` columns is for: by its heading, and failing that by what is in it.
pub fn purposes(headings: &Row, rows: &[Row], width: usize) -> Vec<Option<Purpose>> {
    let (mut purposes, mut unknown) = (Vec::new(), Vec::new());
    for at in 0..width {
        let is_hidden = headings.hidden_cells.contains(&at);
        let said = if is_hidden { Some(None) } else { heading(headings.cell(at)) };
        unknown.extend(said.is_none().then_some(at));
        let is_free = |it: &Purpose| *it == Purpose::Team || !purposes.contains(&Some(*it));
        purposes.push(said.flatten().filter(is_free));
    }
    let variety = |at: usize| {
        let cells = rows.iter().map(|it| key(it.cell(at)));
        let is_wordy = |it: &String| it.chars().any(char::is_alphabetic) && !it.contains('@');
        BTreeSet::from_iter(cells.filter(|it| is_wordy(it) && !is_tick(it))).len()
    };
    if !purposes.contains(&Some(Purpose::Name))
        && !purposes.contains(&Some(Purpose::LastName))
        && let Some(&at) = unknown.iter().find(|&&at| 2 * variety(at) > rows.len())
    {
        purposes[at] = Some(Purpose::Name);
        unknown.retain(|&it| it != at);
    }
    if !purposes.contains(&Some(Purpose::Team))
        && let Some(&at) = unknown.iter().find(|&&at| (2..=rows.len() / 2).contains(&variety(at)))
    {
        purposes[at] = Some(Purpose::Team);
    }
    purposes
}

/// Whether a column only numbers the rows, and so says nothing of who is on them. A badge's number does.
pub fn counts_rows(heading: &str, column: usize, rows: &[Row]) -> bool {
    let last = rows.last().map_or(0, |it| it.number);
    let is_count = |cell: &str| {
        !cell.contains(|it: char| it.is_ascii_digit())
            || cell.trim_end_matches('.').parse::<usize>().is_ok_and(|it| it <= last)
    };
    let says_so = words(heading).chunks(1).all(|word| has_one_of(word, COUNTERS));
    let has_first = rows.iter().any(|it| it.cell(column).trim_end_matches('.') == "1");
    says_so && has_first && rows.iter().all(|it| is_count(it.cell(column)))
}

/// Whether a cell of a column of leads, or of roles, says that its person leads.
pub fn is_lead(cell: &str) -> bool {
    let words = words(cell);
    is_tick(cell) || has_one_of(&words, LEADS) && !has_one_of(&words, "no not non former ex")
}
