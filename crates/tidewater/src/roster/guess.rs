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
    alergia religion nationality nacionalidad notes notas home address domicilio condition medication \
    disability discapacidad diagnosis vaccination";

/// What says that someone leads,
const LEADS: &str = "lead leads leader tl supervisor coordinator commander in-charge lider jefe jefa \
    responsable coordinador a-cargo head-of chief-of старшии командир керівник руководитель";
/// what says so only beside a word for a team or a camp,
const RANKS: &str = "admin officer chief head captain capitan chef";
/// and what says that they don't.
const NOT_LEADS: &str = "no not non former ex assistant asst deputy vice trainee aide ayudante \
    asistente auxiliar adjunto adjunta suplente";
/// What may follow one of [`LEADS`], as "cook" may not.
const AFTER_LEADS: &str = "of for de del d charge cargo";

const TEAMS: &str = "team teams unit squad crew section assignment assigned equipo equipe brigada \
    cuadrilla unidad команда فريق الفريق";
/// These head teams only by themselves: there are also risk groups and ethnic groups.
const GROUPS: &str = "group grupo группа група";
const CAMPS: &str = "camp camps site base based location station campamento sede ubicacion лагерь табір مخيم المخيم";
/// What else a heading may have, and still name no one team or camp.
const PLAIN: &str =
    "name names no nr number id s at to of de del d work working trabajo nombre numero";

/// What heads a column that numbers the rows, as does a mere "#".
const COUNTERS: &str = "no n nr nro num number numero row line fila s sl";

/// The first line with a word of the heading decides: "Team lead" is no team, nor "Team name" a name.
const HEADINGS: [(Option<Purpose>, &str); 8] = [
    (None, PRIVATE),
    (Some(Purpose::CallSign), "call callsign indicativo indicatif radio позывнои позивнии"),
    (Some(Purpose::Lead), LEADS),
    (Some(Purpose::Team), TEAMS),
    (Some(Purpose::Camp), CAMPS),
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
    let said = HEADINGS.iter().find(|it| has_one_of(&words, it.1)).map(|it| it.0);
    let long = Vec::from_iter(words.iter().filter(|it| it.chars().count() > 1).cloned());
    let is_only = |list| has_one_of(&long, list) && has_only(&long, &[list]);
    match said {
        Some(None | Some(Purpose::CallSign | Purpose::Lead)) => said,
        _ if is_only(RANKS) && long != ["chef"] => Some(Some(Purpose::Lead)),
        _ if is_only(GROUPS) => Some(Some(Purpose::Team)),
        _ if has_one_of(&words, GROUPS) && said == Some(Some(Purpose::Name)) => None,
        _ => said,
    }
}

/// Whether each word is in one of these lists, or is one that any heading of a team or a camp may have.
fn has_only(words: &[String], lists: &[&str]) -> bool {
    let is_known =
        |word| lists.iter().chain(&[TEAMS, GROUPS, CAMPS, PLAIN]).any(|it| has_one_of(word, it));
    words.chunks(1).all(is_known)
}

/// Whether a heading may itself be a group's name, as "Boat team" may and "Camp" may not.
pub fn may_name_a_group(heading: &str) -> bool {
    heading.contains(char::is_numeric) || !has_only(&words(heading), &[])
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
    let Some(upper) = likeliest_headings(table) else { return 0 };
    // "First" and "Last" may stand below "Name".
    let goes_on = |row: &&Row| {
        let said = BTreeSet::from_iter(row.texts().into_iter().map(heading));
        let has = |purpose| said.contains(&Some(Some(purpose)));
        has(Purpose::Name) && has(Purpose::LastName) && !said.contains(&None)
    };
    let lower = table.rows.iter().find(|it| it.number == upper.number + 1).filter(goes_on);
    lower.unwrap_or(upper).number
}

/// The row of headings that has this number. A heading that was merged down from the row above may be saved only there.
pub fn headings(table: &Table, number: usize) -> Row {
    let row = |number| table.rows.iter().find(|it| it.number == number);
    let mut lower = row(number).cloned().unwrap_or_default();
    let upper = number.checked_sub(1).and_then(row).filter(|it| it.texts().len() > 1);
    for (at, text) in upper.iter().flat_map(|it| it.cells.iter().enumerate()) {
        if lower.cell(at).is_empty() && heading(text).is_some() {
            lower.cells.resize(lower.cells.len().max(at + 1), String::new());
            lower.cells[at].clone_from(text);
        }
    }
    lower
}

/// What each of `width` columns is for. Only names are also known by what is in them: any column that sorts people
/// looks like one of teams, and a group shows its members who else is in it.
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
    }
    // "Name" may be merged over the first and the last. Remarks beside the names are on some rows only.
    let all_have_names = |at: usize| {
        let is_name =
            |cell: &str| cell.contains(|it: char| it.is_alphabetic() && !it.is_lowercase());
        rows.iter().all(|it| it.texts().len() == 1 || is_name(it.cell(at)))
    };
    if !purposes.contains(&Some(Purpose::LastName))
        && let Some(first) = purposes.iter().position(|&it| it == Some(Purpose::Name))
        && purposes.get(first + 1) == Some(&None)
        && !headings.cell(first).is_empty()
        && (headings.cell(first + 1) == headings.cell(first)
            || headings.cell(first + 1).is_empty() && all_have_names(first + 1))
        && 2 * rows.iter().filter(|it| it.cell(first).contains(' ')).count() < rows.len()
        && 2 * variety(first + 1) > variety(first)
    {
        purposes[first + 1] = Some(Purpose::LastName);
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

/// Whether a role says that its person leads a group. A lead can remove people, so one in doubt does not.
pub fn is_leading_role(cell: &str) -> bool {
    let leads = |role: &str| {
        let words = words(role);
        let ends_well = |at: usize| {
            let rest = &words[at + 1..];
            has_only(rest, &[]) || has_one_of(&rest[..1], AFTER_LEADS)
        };
        let last = (0..words.len()).rfind(|&at| has_one_of(&words[at..], LEADS));
        let has_rank = has_one_of(&words, RANKS)
            && [TEAMS, GROUPS, CAMPS].iter().any(|it| has_one_of(&words, it))
            && has_only(&words, &[RANKS])
            && (!has_one_of(&words, "chef admin officer") || has_one_of(&words, "d de"));
        (last.is_some_and(ends_well) || has_rank) && !has_one_of(&words, NOT_LEADS)
    };
    cell.split([',', ';', '/', '(', '&']).any(leads) && !has_one_of(&words(cell), "former ex")
}

/// Whether a cell of a column of leads says that its person is one.
pub fn is_lead(cell: &str) -> bool {
    is_tick(cell) || is_leading_role(cell)
}
