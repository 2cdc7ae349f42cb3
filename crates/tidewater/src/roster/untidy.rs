//! Reads a spreadsheet as a team keeps it, by what its user says of each column.
//!
//! Each row becomes a line of a tidy roster, which the one [`Reader`] then checks and merges.
//! Nothing is passed over in silence: every row below the headings is in the answer, with what became of it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{
    Reader, Roster,
    cells::{is_filler, is_sum, is_tick},
    guess::{self, Purpose},
    headings::{Headings, Kind},
    key,
    sheet::{Row, Table},
};

/// How many of a column's cells are shown beside its heading.
const SAMPLES: usize = 3;
/// What people write between two teams, and also within the name of one.
const JOINTS: [&str; 5] = ["/", "&", "+", " and ", " y "];
/// The columns of the tidy roster, which follow the sheet's own.
const TIDY: [(&str, Kind); 6] = [
    ("Name", Kind::Name),
    ("Role", Kind::Role),
    ("Site", Kind::Site),
    ("Admin", Kind::Admin),
    ("Phone only", Kind::PhoneOnly),
    ("Groups", Kind::Groups),
];

/// What the user has said. What they have not is guessed.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Choices {
    /// The place of the sheet.
    pub table: Option<usize>,
    /// The number of the row that has the headings, or 0 for none.
    pub heading_row: Option<usize>,
    pub columns: Option<Vec<Option<Purpose>>>,
    /// Those of [`Reading::lead_words`] that mark a lead.
    pub leads: Option<BTreeSet<String>>,
    /// The name of a group for all, and of one for the leads, if they are wanted.
    pub everyone: Option<String>,
    pub command: Option<String>,
    /// Whether a team's name means another team in each camp.
    pub has_teams_by_camp: bool,
    /// By the number of a row: what to read there. None leaves it out.
    pub corrections: BTreeMap<usize, Option<Facts>>,
    /// The rows that are the same person as an earlier one of that name, whatever else differs.
    pub same_people: BTreeSet<usize>,
}

/// What one row says.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Facts {
    pub name: String,
    /// Parted by semicolons.
    pub teams: String,
    pub camp: String,
    pub is_lead: bool,
}

/// Why a row is nobody.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Omission {
    Hidden,
    StruckOut,
    /// A title, a sum, or the headings again.
    Title,
    Nameless,
    ByChoice,
}

/// One row, and what became of it.
#[derive(Debug, Default, Serialize)]
pub struct Line {
    pub row: usize,
    pub facts: Facts,
    pub call_sign: String,
    pub role: String,
    pub omission: Option<Omission>,
    /// Its cells, if it is left out.
    pub text: String,
    /// Whether its name has been lengthened, to tell it from another's.
    pub is_twin: bool,
    /// The earlier row of the same person.
    pub repeats: Option<usize>,
    /// All of that person's.
    pub groups: BTreeSet<String>,
    pub mistakes: Vec<String>,
}

#[derive(Serialize)]
pub struct Column {
    pub heading: String,
    pub samples: Vec<String>,
}

/// The whole sheet, as read by some choices.
#[derive(Serialize)]
pub struct Reading {
    /// The same choices, with every guess filled in.
    pub choices: Choices,
    /// The names of a workbook's sheets.
    pub sheets: Vec<String>,
    pub columns: Vec<Column>,
    /// What the column of leads, or else that of roles, has in it.
    pub lead_words: BTreeSet<String>,
    pub lines: Vec<Line>,
    /// In the order in which they first appear.
    pub camps: Vec<String>,
    #[serde(skip)]
    roster: Roster,
}

impl Reading {
    pub fn of(tables: &[Table], mut choices: Choices) -> Result<Reading> {
        let table = tables.get(*choices.table.get_or_insert_with(|| guess::table(tables)));
        ensure!(tables.iter().any(|it| !it.rows.is_empty()), "this file lists nobody");
        let table = table.context("the file has no such sheet")?;
        let top = *choices.heading_row.get_or_insert_with(|| guess::heading_row(table));
        let (above, rows) = table.rows.split_at(table.rows.partition_point(|it| it.number <= top));
        let none = Row::default();
        let headings = above.last().filter(|it| it.number == top).unwrap_or(&none);
        let width = rows.iter().chain([headings]).map(|it| it.cells.len()).max().unwrap_or(0);
        let purposes =
            choices.columns.get_or_insert_with(|| guess::purposes(headings, rows, width));
        ensure!(purposes.len() == width, "the sheet has {width} columns");

        let sheet = Sheet::new(headings, rows, purposes.clone());
        let lead_words = sheet.lead_words();
        let guessed = || lead_words.iter().filter(|it| guess::is_lead(it)).cloned().collect();
        let leads = choices.leads.get_or_insert_with(guessed).clone();
        let line = |row: &Row| sheet.line(row, &leads, choices.corrections.get(&row.number));
        let mut lines = Vec::from_iter(rows.iter().map(line));
        let camps = spell_camps_alike(&mut lines);
        part_joined_teams(&mut lines, &choices);
        tell_twins_apart(&mut lines);
        let roster = sheet.check(&mut lines, &choices);
        Ok(Reading {
            sheets: tables.iter().filter_map(|it| it.sheet.clone()).collect(),
            columns: (0..width).map(|at| sheet.describe(at)).collect(),
            choices,
            lead_words,
            lines,
            camps,
            roster,
        })
    }

    /// Its people, all of whom have only a phone, unless a row has a mistake.
    pub fn into_roster(self) -> Result<Roster> {
        if let Some(Line { row, mistakes, .. }) =
            self.lines.iter().find(|it| !it.mistakes.is_empty())
        {
            anyhow::bail!("row {row}: {}", mistakes[0]);
        }
        ensure!(!self.roster.people.is_empty(), "it lists nobody; say which column has the names");
        Ok(self.roster)
    }
}

/// The rows below the headings, and what their columns are for.
struct Sheet<'a> {
    headings: &'a Row,
    rows: &'a [Row],
    purposes: Vec<Option<Purpose>>,
    /// The keys of the people whom a column of leads names, as where each row says who leads its team.
    named_leads: BTreeSet<String>,
    /// The columns that have only ticks and blanks.
    ticked: Vec<usize>,
    /// Those that only number the rows.
    counters: Vec<usize>,
}

impl<'a> Sheet<'a> {
    fn new(headings: &'a Row, rows: &'a [Row], purposes: Vec<Option<Purpose>>) -> Sheet<'a> {
        let counts_rows = |&at: &usize| guess::counts_rows(headings.cell(at), at, rows);
        let counters = (0..purposes.len()).filter(counts_rows).collect();
        let (named_leads, ticked) = Default::default();
        let mut sheet = Sheet { headings, rows, purposes, named_leads, ticked, counters };
        let names = BTreeSet::from_iter(rows.iter().map(|it| key(&sheet.name(it))));
        let said = rows.iter().map(|it| key(&sheet.text(it, Purpose::Lead)));
        sheet.named_leads = said.filter(|it| !it.is_empty() && names.contains(it)).collect();
        let people = Vec::from_iter(rows.iter().filter(|it| sheet.omission(it).is_none()));
        let has_ticks = |&at: &usize| people.iter().all(|it| is_filler(it.cell(at)));
        sheet.ticked = (0..sheet.purposes.len()).filter(has_ticks).collect();
        sheet
    }

    fn columns(&self, purpose: Purpose) -> impl Iterator<Item = usize> {
        (0..self.purposes.len()).filter(move |&at| self.purposes[at] == Some(purpose))
    }

    /// Its cells of one purpose, with single spaces between their words.
    fn text(&self, row: &Row, purpose: Purpose) -> String {
        let cells = self.columns(purpose).map(|at| row.cell(at));
        Vec::from_iter(cells.flat_map(str::split_whitespace)).join(" ")
    }

    /// The same, unless it is only a dash or the like.
    fn detail(&self, row: &Row, purpose: Purpose) -> String {
        Some(self.text(row, purpose)).filter(|it| !is_filler(it)).unwrap_or_default()
    }

    fn name(&self, row: &Row) -> String {
        let (first, last) = (self.text(row, Purpose::Name), self.text(row, Purpose::LastName));
        let is_whole = key(&first).ends_with(&format!(" {}", key(&last)));
        if is_whole { first } else { format!("{first} {last}").trim().to_owned() }
    }

    /// The teams or the camp in a row. A tick stands for its column's heading, and a number or a letter follows that.
    fn places(&self, row: &Row, purpose: Purpose) -> Vec<String> {
        let in_column = |at: usize| {
            let (heading, has_ticks) = (self.headings.cell(at), self.ticked.contains(&at));
            row.cell(at).split([';', ',', '\n']).map(str::trim).filter_map(move |part| {
                let is_letter = matches!(part.as_bytes(), [it] if it.is_ascii_alphabetic());
                let place = if has_ticks {
                    is_tick(part).then(|| heading.to_owned())?
                } else if is_letter || part.parse::<u32>().is_ok_and(|it| it > 0) {
                    format!("{heading} {part}")
                } else {
                    Some(part).filter(|it| !is_filler(it))?.to_owned()
                };
                Some(Vec::from_iter(place.split_whitespace()).join(" "))
            })
        };
        self.columns(purpose).flat_map(in_column).collect()
    }

    fn lead_word(&self, row: &Row) -> String {
        let has_leads = self.purposes.contains(&Some(Purpose::Lead));
        key(&self.text(row, if has_leads { Purpose::Lead } else { Purpose::Role }))
    }

    fn lead_words(&self) -> BTreeSet<String> {
        let people = self.rows.iter().filter(|it| self.omission(it).is_none());
        let words = people.map(|it| self.lead_word(it));
        words.filter(|it| !it.is_empty() && !self.named_leads.contains(it)).collect()
    }

    fn omission(&self, row: &Row) -> Option<Omission> {
        let name = self.name(row);
        let mut names = self.columns(Purpose::Name).chain(self.columns(Purpose::LastName));
        // Under two headings, a name alone is as likely to be a person's.
        let is_alone = row.texts().len() == 1 && self.headings.texts().len() > 2;
        let repeats_headings = !name.is_empty() && key(&name) == key(&self.name(self.headings));
        if row.is_hidden {
            Some(Omission::Hidden)
        } else if row.is_banner || is_alone || repeats_headings || is_sum(&name) {
            Some(Omission::Title)
        } else if is_filler(&name) {
            Some(Omission::Nameless)
        } else {
            names.any(|at| row.struck_cells.contains(&at)).then_some(Omission::StruckOut)
        }
    }

    fn line(&self, row: &Row, leads: &BTreeSet<String>, said: Option<&Option<Facts>>) -> Line {
        let read = || Facts {
            name: self.name(row),
            teams: self.places(row, Purpose::Team).join("; "),
            camp: self.places(row, Purpose::Camp).join(" "),
            is_lead: leads.contains(&self.lead_word(row))
                || self.named_leads.contains(&key(&self.name(row))),
        };
        let tidied = |facts: Facts| {
            let tidy = |text: &str| Vec::from_iter(text.split_whitespace()).join(" ");
            let camp = tidy(&facts.camp.replace([',', ';'], " "));
            Facts { name: tidy(&facts.name), camp, ..facts }
        };
        let (facts, omission) = match said {
            Some(Some(facts)) => (tidied(facts.clone()), None),
            Some(None) => (read(), Some(Omission::ByChoice)),
            None => (read(), self.omission(row)),
        };
        let cells = row.cells.iter().filter(|it| !it.is_empty() && omission.is_some());
        let mut cells = Vec::from_iter(cells.map(String::as_str));
        cells.dedup();
        Line {
            row: row.number,
            facts,
            call_sign: self.detail(row, Purpose::CallSign),
            role: self.detail(row, Purpose::Role),
            omission,
            text: cells.join(" · "),
            ..Line::default()
        }
    }

    /// Gives the lines to the reader of rosters, and notes on each what that has made of it.
    fn check(&self, lines: &mut [Line], choices: &Choices) -> Roster {
        let width = self.purposes.len();
        let own = (0..width).map(|at| (self.headings.cell(at).to_owned(), None));
        let (texts, kinds) = own.chain(TIDY.map(|it| (it.0.to_owned(), Some(it.1)))).unzip();
        let headings = Headings { end: 0, texts, kinds, hidden: Vec::new(), rivals: None };
        let taken = self.rows.iter().zip(&*lines).filter(|it| it.1.omission.is_none());
        let rows = Vec::from_iter(taken.map(|(row, line)| self.tidy_row(row, line, choices)));
        let mut reader =
            Reader { same_people: Some(&choices.same_people), ..Reader::new(&headings) };
        rows.iter().for_each(|row| reader.take(row));

        for line in lines.iter_mut().filter(|it| it.omission.is_none()) {
            let own = reader.mistakes.iter().filter(|it| it.row == line.row);
            line.mistakes = own.map(|it| it.text.clone()).collect();
            match reader.named.get(&key(&line.facts.name)) {
                Some((place, rows)) if rows.iter().any(|it| it.number == line.row) => {
                    line.groups = reader.roster.people[*place].groups.clone();
                    line.repeats = Some(rows[0].number).filter(|&it| it != line.row);
                }
                _ if line.mistakes.is_empty() => line.omission = Some(Omission::Title),
                _ => {}
            }
        }
        reader.roster
    }

    /// The sheet's other cells go along unread, since they may show that one name is two people's.
    fn tidy_row(&self, row: &Row, line: &Line, choices: &Choices) -> Row {
        let Facts { name, teams, camp, is_lead } = &line.facts;
        let is_replaced = |at: usize| {
            !matches!(self.purposes[at], None | Some(Purpose::Role | Purpose::CallSign))
        };
        let is_dropped = |at: usize| is_replaced(at) || self.counters.contains(&at);
        let own = (0..self.purposes.len()).map(|at| if is_dropped(at) { "" } else { row.cell(at) });
        let teams = teams.split([';', ',']).map(str::trim).filter(|it| !it.is_empty());
        let teams = teams.map(|team| match choices.has_teams_by_camp && !camp.is_empty() {
            true => format!("{team} ({camp})"),
            false => team.to_owned(),
        });
        let command = choices.command.clone().filter(|_| *is_lead);
        let groups = teams.chain([camp.clone()]).chain(choices.everyone.clone()).chain(command);
        let groups = Vec::from_iter(groups).join(";");
        let role = [&*line.role, &*line.call_sign].into_iter().filter(|it| !it.is_empty());
        let role = Vec::from_iter(role).join(" · ");
        let tidy = [&**name, &role, camp, if *is_lead { "yes" } else { "no" }, "yes", &groups];
        let cells = Vec::from_iter(own.chain(tidy).map(str::to_owned));
        let is_as_written = !choices.corrections.contains_key(&row.number);
        let is_struck = |at: &usize| is_replaced(*at) && !row.cell(*at).is_empty();
        let is_struck = is_as_written && row.struck_cells.iter().any(is_struck);
        Row {
            number: row.number,
            struck_cells: Vec::from_iter(is_struck.then_some(self.purposes.len())),
            // Stray quotation marks may have made one row of two.
            has_swallowed: row.has_swallowed
                || row.has_several_lines && row.cells.len() > self.headings.cells.len(),
            cells,
            ..Row::default()
        }
    }

    fn describe(&self, column: usize) -> Column {
        let (mut samples, people) =
            (Vec::new(), self.rows.iter().filter(|it| it.texts().len() > 1));
        for cell in people.map(|it| it.cell(column).to_owned()) {
            if samples.len() < SAMPLES && !cell.is_empty() && !samples.contains(&cell) {
                samples.push(cell);
            }
        }
        Column { heading: self.headings.cell(column).to_owned(), samples }
    }
}

/// "North" and "NORTH" are one camp, which is spelled as it first was. Returns the camps.
fn spell_camps_alike(lines: &mut [Line]) -> Vec<String> {
    let mut camps = Vec::<String>::new();
    let people = lines.iter_mut().filter(|it| it.omission.is_none());
    for camp in people.map(|it| &mut it.facts.camp).filter(|it| !it.is_empty()) {
        match camps.iter().find(|it| key(it) == key(camp)) {
            Some(first) => camp.clone_from(first),
            None => camps.push(camp.clone()),
        }
    }
    camps
}

/// "Medical / Water" is two teams if each is a team elsewhere, so "Search and Rescue" stays one. A correction stays as typed.
fn part_joined_teams(lines: &mut [Line], choices: &Choices) {
    let people = lines.iter().filter(|it| it.omission.is_none());
    let teams = people.flat_map(|it| it.facts.teams.split([';', ',']));
    let known = BTreeSet::from_iter(teams.map(key).filter(|it| !it.is_empty()));
    let parted = |team: &str| {
        let ways = JOINTS.iter().map(|joint| Vec::from_iter(team.split(joint).map(str::trim)));
        ways.filter(|parts| parts.len() > 1)
            .find(|parts| parts.iter().all(|it| known.contains(&key(it))))
            .map_or(team.to_owned(), |parts| parts.join("; "))
    };
    for line in lines.iter_mut().filter(|it| !choices.corrections.contains_key(&it.row)) {
        line.facts.teams = Vec::from_iter(line.facts.teams.split("; ").map(parted)).join("; ");
    }
}

/// Rows with one name and different call signs, or else camps, are different people. Each name then says which.
fn tell_twins_apart(lines: &mut [Line]) {
    let marks: [fn(&Line) -> &String; 2] = [|it| &it.call_sign, |it| &it.facts.camp];
    for mark in marks {
        let mut seen = HashMap::<_, BTreeSet<_>>::new();
        for line in lines.iter().filter(|it| it.omission.is_none() && !mark(it).is_empty()) {
            seen.entry(key(&line.facts.name)).or_default().insert(key(mark(line)));
        }
        for line in lines.iter_mut().filter(|it| it.omission.is_none() && !mark(it).is_empty()) {
            if seen[&key(&line.facts.name)].len() > 1 {
                line.facts.name = format!("{} ({})", line.facts.name, mark(line));
                line.is_twin = true;
            }
        }
    }
}

#[cfg(test)]
mod tests;
