//! What one cell of a roster says. Whatever could be meant in two ways is a mistake.

use std::net::SocketAddr;

use tidewater_core::api::{self, MAX_NAME_CHARACTERS};

use super::key;
use crate::names::DIRECT;

/// What people write for no group, beside the words for yes and no.
const FILLERS: &[&str] = &[
    "n/a",
    "na",
    "n.a.",
    "n/d",
    "none",
    "nil",
    "null",
    "tbd",
    "tbc",
    "tba",
    "t.b.a.",
    "t.b.c.",
    "t.b.d.",
    "to be announced",
    "to be assigned",
    "to be confirmed",
    "to be decided",
    "to be determined",
    "unassigned",
    "not assigned",
    "no group",
    "unknown",
    "pending",
    "blank",
    "pendiente",
    "sin asignar",
    "sin grupo",
    "por asignar",
    "por confirmar",
    "por definir",
    "ninguno",
    "ninguna",
    "verdadero",
    "falso",
    "0.0",
];
/// What they draw for it, or for a tick, beside plain punctuation.
const MARKS: &str = "‐‑‒–—―−…·•●○×✓✔✗✘☐☑☒✅❌√\u{fe0f} ";
/// Those of the fillers that are also people's names.
const NAMES_TOO: [&str; 2] = ["na", "nil"];
/// What begins the name of a post that nobody has yet.
const VACANCIES: [&str; 8] =
    ["vacant", "vacancy", "vacante", "unfilled", "unassigned", "tbd", "tbc", "tba"];
/// What they draw for the cell above, perhaps between dashes,
const DITTO_MARKS: [&str; 14] =
    ["〃", "\"", "\"\"", "''", "’’", "”", "“", "„", "″", "»", "//", "↑", "^", "^^"];
/// and what they write for it.
const DITTOS: [&str; 14] = [
    "ditto",
    "dito",
    "do.",
    "idem",
    "ídem",
    "same",
    "as above",
    "see above",
    "same as above",
    "igual",
    "lo mismo",
    "то же",
    "те саме",
    "同上",
];
/// What they call a row of sums.
const SUMS: [&str; 5] = ["total", "totals", "subtotal", "grand total", "totales"];

/// The groups in a cell. Under a heading that `may_name_a_group`, a 1 is a tick.
pub fn read_groups(cell: &str, may_name_a_group: bool) -> Result<Vec<&str>, String> {
    let groups =
        Vec::from_iter(cell.split([';', ',', '\n']).map(str::trim).filter(|it| !it.is_empty()));
    let parts = cell.split([';', '\n']).filter(|it| !it.trim().is_empty()).count();
    let is_cut = |it: &&str| it.matches(['(', '[']).count() > it.matches([')', ']']).count();
    if (2..groups.len()).contains(&parts) || groups.iter().any(is_cut) {
        return Err(format!(
            "it is not clear where each group in {cell:?} ends; part them with semicolons, and have no comma or open bracket in a name"
        ));
    }
    for group in &groups {
        check_name(group)?;
        if is_ditto(group) {
            return Err(unclear_ditto(group));
        }
        if is_filler(group) && (*group != "1" || may_name_a_group) {
            return Err(format!(
                "{group:?} looks like a tick or a filler, and all who have it would share a group; write a group's name, or nothing"
            ));
        }
        if group.starts_with(['"', '“']) {
            return Err(format!(
                "{group} would have the quotation marks in its name; take them out"
            ));
        }
        if *group == DIRECT {
            return Err(format!(
                "the name {DIRECT:?} is kept for private conversations; choose another"
            ));
        }
    }
    Ok(groups)
}

/// Whether a cell names nothing: it is empty, a yes or a no, a mark, or a word such as "none".
pub fn is_filler(cell: &str) -> bool {
    read_yes(cell, "").is_ok() || is_mark(cell) || FILLERS.contains(&&*bare(cell))
}

/// Whether a cell that should have a name has a mark, or a word such as "vacant".
pub fn is_nobody(name: &str) -> bool {
    let word = bare(name);
    is_mark(name)
        || FILLERS.contains(&&*word) && !NAMES_TOO.contains(&&*word)
        || word.split(|c: char| !c.is_alphabetic()).next().is_some_and(|it| VACANCIES.contains(&it))
}

fn is_mark(cell: &str) -> bool {
    cell.chars().all(|c| c.is_ascii_punctuation() || MARKS.contains(c))
}

/// Its key, without what people put around a remark.
fn bare(cell: &str) -> String {
    key(cell).trim_matches(['(', ')', '[', ']', '<', '>', '-', '?', '*', ' ']).to_owned()
}

pub fn is_ditto_mark(cell: &str) -> bool {
    DITTO_MARKS.contains(&cell.trim_matches(['-', '–', '—', ' ']))
}

/// Whether it stands for the cell above, drawn or written.
pub fn is_ditto(cell: &str) -> bool {
    let word = bare(cell);
    is_ditto_mark(cell) || [&word, word.trim_end_matches('.')].iter().any(|it| DITTOS.contains(it))
}

fn unclear_ditto(cell: &str) -> String {
    format!("{cell:?} stands for the cell above, and it is not clear which that is; write it out")
}

/// Whether it is a yes, written or drawn.
pub fn is_tick(cell: &str) -> bool {
    read_yes(cell, "") == Ok(true) || cell.starts_with(['✓', '✔', '☑', '✅', '√'])
}

pub fn is_sum(name: &str) -> bool {
    SUMS.contains(&key(name).trim_end_matches(|c: char| !c.is_alphabetic()))
}

/// Those of a row's `groups` that a cell makes its person an admin of: all for a yes, or those that it names.
pub fn read_admin<'a>(cell: &'a str, groups: &[&'a str]) -> Result<Vec<&'a str>, String> {
    if let Ok(is_admin) = read_yes(cell, "") {
        return Ok(if is_admin { groups.to_vec() } else { Vec::new() });
    }
    let is_on_row = |named: &&str| groups.iter().any(|it| key(it) == key(named));
    read_groups(cell, false).ok().filter(|it| it.iter().all(is_on_row)).ok_or(format!(
        "{cell:?} does not say where they are an admin; write yes, no, or some of this row's \
         groups. If the column is for something else, give it another heading"
    ))
}

pub fn check_person(name: &str) -> Result<(), String> {
    if is_sum(name) {
        return Err(format!("{name:?} looks like a sum, and not a person; take the row out"));
    }
    if let Some(mark) = name.split(' ').find(|it| is_ditto_mark(it)) {
        return Err(unclear_ditto(mark));
    }
    if !name.is_empty() && is_nobody(name) {
        return Err(format!(
            "{name:?} looks like a post that nobody has yet; write a name, or take the row out"
        ));
    }
    check_name(name)
}

/// Such as #REF!, #N/D or Err:502. The words differ from language to language.
fn is_failed_formula(text: &str) -> bool {
    let is_code =
        |it: &str| it == it.to_uppercase() && (it.contains(['!', '?', '/']) || it == "NV");
    text.strip_prefix('#').is_some_and(is_code)
        || text.strip_prefix("Err:").is_some_and(|it| it.parse::<u16>().is_ok())
}

pub fn read_yes(text: &str, matter: &str) -> Result<bool, String> {
    match &*text.to_lowercase() {
        "yes" | "y" | "sí" | "si" | "true" | "x" | "1" => Ok(true),
        "no" | "n" | "false" | "0" | "" => Ok(false),
        _ => Err(format!("{text:?} does not say whether {matter}; write yes or no")),
    }
}

pub fn read_address(text: &str) -> Result<SocketAddr, String> {
    match text.parse::<SocketAddr>() {
        Ok(address) if !address.ip().is_unspecified() && address.port() != 0 => Ok(address),
        Ok(address) => Err(format!("nobody can send to {address}; give the device's own address")),
        Err(_) => Err(format!(
            "{text:?} is no address; write IP:PORT, such as 10.20.0.1:4747, or nothing. If the \
             column is for something else, give it another heading"
        )),
    }
}

pub fn check_name(name: &str) -> Result<(), String> {
    if is_failed_formula(name) {
        return Err(format!("{name} is a formula that has failed, and no name"));
    }
    let fits = api::check_name(name).is_ok();
    let mistake = || {
        format!("{name:?} is no name; one needs 1 to {MAX_NAME_CHARACTERS} characters, on one line")
    };
    fits.then_some(()).ok_or_else(mistake)
}
