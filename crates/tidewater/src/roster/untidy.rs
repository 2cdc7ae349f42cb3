//! Reads a spreadsheet as a team keeps it, by what its user says of each column.
//!
//! Each row becomes a line of a tidy roster, which the one [`Reader`](super::Reader) then checks and merges.
//! Nothing is passed over in silence: every row below the headings is in the answer, with what became of it.
//! What could be meant in two ways is one of the [`doubts`], and nothing is made until the user has answered it.

mod doubts;
mod places;
mod rows;
mod twins;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use doubts::{Doubt, Doubts};
use rows::Sheet;
use serde::{Deserialize, Serialize};

use super::{
    Roster,
    guess::{self, Purpose},
    sheet::Table,
};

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
    /// By the ID of each doubt.
    pub answers: BTreeMap<String, bool>,
}

/// What one row says.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Facts {
    pub name: String,
    /// Parted by semicolons.
    pub teams: String,
    /// Likewise.
    pub camp: String,
    pub is_lead: bool,
}

/// The teams or the camps in one of [`Facts`].
fn listed(text: &str) -> impl Iterator<Item = &str> {
    text.split(';').map(str::trim).filter(|it| !it.is_empty())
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
    /// Its name before that.
    pub plain_name: String,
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
    pub doubts: Vec<Doubt>,
    #[serde(skip)]
    roster: Roster,
}

impl Choices {
    /// The same, for a sheet whose rows and columns may have moved.
    pub fn without_layout(self) -> Choices {
        let (corrections, same_people) = Default::default();
        Choices { table: None, heading_row: None, columns: None, corrections, same_people, ..self }
    }
}

impl Reading {
    pub fn of(tables: &[Table], mut choices: Choices) -> Result<Reading> {
        let table = tables.get(*choices.table.get_or_insert_with(|| guess::table(tables)));
        ensure!(tables.iter().any(|it| !it.rows.is_empty()), "this file lists nobody");
        let table = table.context("the file has no such sheet")?;
        let top = *choices.heading_row.get_or_insert_with(|| guess::heading_row(table));
        let (all, headings) = (table.whole_rows()?, &guess::headings(table, top));
        let (above, rows) = all.split_at(all.partition_point(|it| it.number <= top));
        let width = rows.iter().chain([headings]).map(|it| it.cells.len()).max().unwrap_or(0);
        let purposes =
            choices.columns.get_or_insert_with(|| guess::purposes(headings, rows, width));
        ensure!(purposes.len() == width, "the sheet has {width} columns");

        let mut doubts = Doubts::new(choices.answers.clone());
        let sheet = Sheet::new(headings, rows, purposes.clone(), &mut doubts);
        let lead_words = sheet.lead_words();
        let guessed = || lead_words.iter().filter(|it| sheet.marks_a_lead(it)).cloned().collect();
        let leads = choices.leads.get_or_insert_with(guessed).clone();
        let mut lines = sheet.lines(&leads, &choices.corrections);
        sheet.read_titles(above, &mut lines, &choices, &mut doubts);
        places::part_joined(&mut lines, &choices, &mut doubts);
        let camps = places::spell_alike(&mut lines, &mut doubts);
        let mut same_people = twins::tell_apart(&mut lines, &sheet, &mut doubts);
        same_people.extend(&choices.same_people);
        let roster = sheet.check(&mut lines, &choices, &same_people);
        Ok(Reading {
            sheets: tables.iter().filter_map(|it| it.sheet.clone()).collect(),
            columns: (0..width).map(|at| sheet.describe(at)).collect(),
            choices,
            lead_words,
            lines,
            camps,
            doubts: doubts.into_all(),
            roster,
        })
    }

    /// Its people, all of whom have only a phone, unless a row has a mistake.
    pub fn into_roster(self) -> Result<Roster> {
        if let Some(Line { row, mistakes, .. }) =
            self.lines.iter().find(|it| !it.mistakes.is_empty())
        {
            bail!("row {row}: {}", mistakes[0]);
        }
        if let Some(doubt) = self.doubts.iter().find(|it| it.answer.is_none()) {
            bail!("{doubt}");
        }
        ensure!(!self.roster.people.is_empty(), "it lists nobody; say which column has the names");
        Ok(self.roster)
    }
}

#[cfg(test)]
mod tests;
