//! Who is on a roster, and in which groups. It finds every mistake at once, each by its row.
//!
//! [`sheet`] reads the cells, and [`headings`] says what each column is for. Where the headings are a team's own,
//! [`guess`] and the user say that, and [`untidy`] rewrites the rows to fit.

mod above;
mod cells;
mod guess;
mod headings;
mod looks;
mod names;
pub mod sheet;
pub mod untidy;
mod workbook;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fmt::Display,
    net::SocketAddr,
};

use anyhow::{Result, bail, ensure};
use cells::{check_name, check_person, read_address, read_admin, read_groups, read_yes};
use headings::{Headings, Kind};
pub use names::{key, look, lookalikes};
use serde::Serialize;
use sha2::{Digest, Sha256};
use sheet::{Row, Table};
use tidewater_core::api::MAX_MEMBERS;

/// How many a sentence names.
const MOST_NAMED: usize = 12;

const SWALLOWED: &str = "a quotation mark is not closed, and hides the rows after it; if that is \
                         one cell of several lines, put it on one, or give the workbook itself";

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Person {
    pub name: String,
    pub address: Option<SocketAddr>,
    pub site: Option<String>,
    pub role: String,
    pub is_officer: bool,
    /// Whether they are enrolled at a desk, and get no folder.
    #[serde(skip)]
    pub has_only_phone: bool,
    /// Each as it was first spelled.
    pub groups: BTreeSet<String>,
    /// Those of them in which the roster marks this person as an admin.
    pub admin_of: BTreeSet<String>,
}

/// The whole file, checked.
#[derive(Default)]
pub struct Roster {
    pub people: Vec<Person>,
    /// What was not read as it stands, or may not be meant.
    pub notes: Vec<String>,
}

impl Roster {
    /// Reads the one table that has the headings, or the sheet of that name.
    pub fn read(tables: &[Table], sheet: Option<&str>) -> Result<Roster> {
        let (table, headings) = choose(tables, sheet)?;
        if let Some([left, right]) = headings.rivals.map(|it| it.map(|at| headings.describe(at))) {
            bail!(
                "row {}: either of the columns {left} and {right} may be meant; put two lists one \
                 below the other, or give one column another heading",
                table.rows[headings.end - 1].number
            );
        }
        let (above, rows) = table.whole_rows()?.split_at(headings.end);
        let mut rows = rows.to_vec();
        above::write_out_dittos(&mut rows, &headings.texts, |at| {
            headings.column(Kind::Name) == Some(at)
        });
        let mut reader = Reader::new(&headings);
        above.iter().filter(|it| it.has_swallowed).for_each(|it| reader.mistake(it, SWALLOWED));
        rows.iter().for_each(|row| reader.take(row));
        reader.check_commas();
        reader.check_blanks();
        reader.finish()
    }

    /// The same for two files only if they list the same people, with the same groups.
    pub fn fingerprint(&self) -> String {
        digest(self.people.iter().map(|it| (&it.name, &it.groups)))
    }

    /// The same only if their roles and their offices as admins are the same too.
    pub fn whole_fingerprint(&self) -> String {
        digest(self.people.iter().map(|it| (&it.name, &it.groups, &it.role, &it.admin_of)))
    }
}

fn digest(rows: impl Iterator<Item = impl Ord + Serialize>) -> String {
    let text = serde_json::to_vec(&BTreeSet::from_iter(rows)).expect("it is only text");
    data_encoding::HEXLOWER.encode(&Sha256::digest(text))
}

fn choose<'a>(tables: &'a [Table], sheet: Option<&str>) -> Result<(&'a Table, Headings)> {
    let names = |tables: &[&Table]| some_of(tables.iter().filter_map(|it| it.sheet.as_deref()));
    let all = Vec::from_iter(tables);
    let is_meant = |table: &&Table| match sheet {
        Some(sheet) => table.sheet.as_deref().is_none_or(|it| key(it) == key(sheet)),
        None => !table.is_hidden,
    };
    let meant = Vec::from_iter(tables.iter().filter(is_meant));
    ensure!(!meant.is_empty(), "name one of its sheets with --sheet: {}", names(&all));
    let mut found =
        Vec::from_iter(meant.iter().filter_map(|&it| Some((it, Headings::find(&it.rows)?))));
    let headed = Vec::from_iter(found.iter().map(|it| it.0).filter(|it| it.sheet.is_some()));
    ensure!(
        headed.len() < 2,
        "several sheets list people; name one with --sheet: {}",
        names(&headed)
    );
    if !found.is_empty() {
        return Ok(found.swap_remove(0));
    }
    // The likeliest to be meant for the headings is the first of the fullest.
    let rows = meant.iter().rev().flat_map(|table| table.rows.iter().take(20).rev());
    let Some(row) = rows.max_by_key(|row| row.cells.iter().filter(|it| !it.is_empty()).count())
    else {
        bail!("it lists nobody; write the headings, and then a row for each person");
    };
    ensure!(!row.has_swallowed, "row {}: {SWALLOWED}", row.number);
    ensure!(
        !row.cells.concat().contains('\0'),
        "its code page is in doubt, since line {} is no plain text; save it as CSV UTF-8, or name \
         the code page, as in --encoding utf-16le",
        row.number
    );
    let cells = row.cells.iter().enumerate().filter(|it| !it.1.is_empty()).map(|(at, it)| {
        format!("{it:.40}{}", if row.hidden_cells.contains(&at) { " (hidden)" } else { "" })
    });
    bail!("no row has the headings Name and Groups; row {} has {}", row.number, some_of(cells))
}

struct Mistake {
    row: usize,
    text: String,
    column: Option<usize>,
}

struct Reader<'a> {
    /// The cells that list groups.
    listings: Vec<(&'a Row, usize)>,
    headings: &'a Headings,
    roster: Roster,
    mistakes: Vec<Mistake>,
    /// By the key of each name: the person's place, and their rows.
    named: HashMap<String, (usize, Vec<&'a Row>)>,
    /// By the key of each group: its first spelling, and how many it has.
    groups: HashMap<String, (String, usize)>,
    /// The first row that has each, and whose it is.
    addresses: HashMap<SocketAddr, (usize, usize)>,
    unread: BTreeSet<usize>,
    /// The rows that each remark is about.
    remarks: BTreeMap<&'static str, Vec<usize>>,
    /// The rows that the user has called the same person as an earlier one. None where nobody can be asked.
    same_people: Option<&'a BTreeSet<usize>>,
}

impl<'a> Reader<'a> {
    fn new(headings: &'a Headings) -> Reader<'a> {
        Reader {
            listings: Vec::new(),
            headings,
            roster: Roster::default(),
            mistakes: Vec::new(),
            named: HashMap::new(),
            groups: HashMap::new(),
            addresses: HashMap::new(),
            unread: BTreeSet::new(),
            remarks: BTreeMap::new(),
            same_people: None,
        }
    }

    fn mistake(&mut self, row: &Row, mistake: impl AsRef<str>) {
        self.mistakes.push(Mistake {
            row: row.number,
            text: mistake.as_ref().to_owned(),
            column: None,
        });
    }

    fn mistake_in(&mut self, row: &Row, column: usize, mistake: impl Display) {
        self.mistakes.push(Mistake {
            row: row.number,
            text: mistake.to_string(),
            column: Some(column),
        });
    }

    fn remark(&mut self, row: &Row, remark: &'static str) {
        self.remarks.entry(remark).or_default().push(row.number);
    }

    fn checked<T: Default>(&mut self, row: &Row, outcome: Result<T, String>) -> T {
        outcome.map_err(|mistake| self.mistake(row, mistake)).unwrap_or_default()
    }

    fn take(&mut self, row: &'a Row) {
        if row.is_hidden {
            return self.remark(row, "Passed over, as hidden or filtered out");
        }
        // Two rows that stray marks have joined make one of another width than the table's.
        if row.has_swallowed
            || row.has_several_lines && row.cells.len() != self.headings.kinds.len()
        {
            return self.mistake(row, SWALLOWED);
        }
        let is_rule = row.cells.concat().chars().all(|c| c.is_ascii_punctuation());
        let is_title = row.is_banner || is_rule || self.headings.is_title(row);
        if is_title || self.headings.begin_again_in(row) {
            if let Some(at) = self.headings.difference_from(row).filter(|_| !is_title) {
                let cell = row.cell(at);
                self.mistake_in(row, at, format!("a second table has the heading {cell:?} here; give it the same columns as the first"));
            }
            return self.remark(row, "Passed over, as titles or headings");
        }
        let gives_rights = |&&at: &&usize| {
            !row.cell(at).is_empty()
                && self.headings.kinds.get(at).is_some_and(|it| it.is_some_and(Kind::gives_rights))
        };
        if let Some(&at) = row.struck_cells.iter().find(gives_rights) {
            self.mistake_in(row, at, "it is struck out, wholly or in part, or a conditional format can strike it out; delete those words, or take the line away");
        }
        if row.has_several_lines {
            self.remark(row, "Each read as one person, with a cell of several lines");
        }
        let person = self.person(row);
        let address = person.address;
        let place = self.enter(row, person);
        if let Person { is_officer: true, has_only_phone: true, .. } = self.roster.people[place] {
            self.mistake(row, "a desk can't make an officer; write no for Officer, and once they have enrolled use `tidewater charter DIR certify`");
        }
        if let Some(address) = address
            && let (first, owner) = *self.addresses.entry(address).or_insert((row.number, place))
            && owner != place
        {
            self.mistake(row, format!("row {first} has {address} already"));
        }
        let mut on_row = Vec::new();
        for at in self.lists(row) {
            self.listings.push((row, at));
            let groups = read_groups(row.cell(at), self.headings.may_name_a_group(at));
            on_row.extend(groups.iter().flatten());
            let seated = groups.and_then(|all| all.iter().try_for_each(|it| self.seat(place, it)));
            seated.unwrap_or_else(|mistake| self.mistake_in(row, at, mistake));
        }
        let Some(at) = self.headings.column(Kind::Admin) else { return };
        match read_admin(row.cell(at), &on_row) {
            Ok(marked) => {
                let spelled =
                    marked.iter().filter_map(|it| Some(self.groups.get(&key(it))?.0.clone()));
                self.roster.people[place].admin_of.extend(spelled);
            }
            Err(mistake) => self.mistake_in(row, at, mistake),
        }
    }

    /// Where semicolons part groups, a comma may be part of a name. It is none between groups that other cells have.
    fn check_commas(&mut self) {
        let listings = std::mem::take(&mut self.listings);
        let cells = listings.iter().map(|&(row, at)| row.cell(at));
        if !cells.clone().any(|it| it.contains(';')) {
            return;
        }
        let plain =
            BTreeSet::from_iter(cells.flat_map(|it| it.split([';', '\n'])).chain([""]).map(key));
        for &(row, at) in &listings {
            let cell = row.cell(at);
            if !cell.contains(';') && cell.split([',', '\n']).any(|it| !plain.contains(&key(it))) {
                self.mistake_in(row, at, format!("other cells part groups with semicolons, so the comma in {cell:?} may be part of a name; write a semicolon, or leave it out"));
            }
        }
    }

    /// Whoever is left in no group at all is named anyway.
    fn check_blanks(&mut self) {
        let Some(column) = self.headings.column(Kind::Groups) else { return };
        let mut rows = Vec::from_iter(self.named.values().flat_map(|it| it.1.iter().copied()));
        rows.sort_by_key(|it| it.number);
        let blanks = BTreeMap::from_iter(above::merged_blanks(&rows, column));
        for row in rows.into_iter().filter(|it| blanks.contains_key(&it.number)) {
            let place = self.named[&key(self.headings.cell(row, Kind::Name))].0;
            if !self.roster.people[place].groups.is_empty() {
                self.remark(
                    row,
                    "Not given the group above, though the cells may have been merged",
                );
            }
        }
    }

    fn person(&mut self, row: &Row) -> Person {
        let headings = self.headings;
        let cell = |kind| Some(headings.cell(row, kind)).filter(|it| !it.is_empty());
        let [name, role] = [Kind::Name, Kind::Role].map(|it| headings.cell(row, it).to_owned());
        self.checked(row, check_person(&name));
        self.checked(row, cell(Kind::Role).map_or(Ok(()), check_name));
        Person {
            name,
            role,
            is_officer: self
                .checked(row, read_yes(headings.cell(row, Kind::Officer), "this is an officer")),
            has_only_phone: self.checked(
                row,
                read_yes(headings.cell(row, Kind::PhoneOnly), "they have only a phone"),
            ),
            address: self.checked(row, cell(Kind::Address).map(read_address).transpose()),
            site: cell(Kind::Site).map(str::to_owned),
            ..Person::default()
        }
    }

    /// The places of the cells that list groups. In a file that was written by hand, they may spill over the last column.
    fn lists(&mut self, row: &'a Row) -> Vec<usize> {
        let mut lists = Vec::new();
        for at in (0..row.cells.len()).filter(|&at| !row.cell(at).is_empty()) {
            match (self.headings.kinds.get(at), self.headings.kinds.last()) {
                (Some(Some(Kind::Groups)), _) | (None, Some(Some(Kind::Groups))) => lists.push(at),
                (Some(Some(_)), _) => {}
                (Some(None), _) => _ = self.unread.insert(at),
                (None, _) => {
                    self.mistake(row, "it has more cells than there are headings");
                    break;
                }
            }
        }
        let after_name = self.headings.column(Kind::Name).map_or(0, |at| at + 1);
        let is_pushed =
            |at: &usize| *at >= self.headings.kinds.len() && !row.spaced_cells.contains(at);
        if row.spaced_cells.contains(&after_name) && lists.iter().any(is_pushed) {
            self.mistake_in(
                row,
                after_name,
                "this may be the rest of the name; put a name with a comma in quotation marks",
            );
        }
        lists
    }

    /// Returns the person's place. Rows with one name are one person only if nothing but their groups
    /// tells them apart: two people who were taken for one would get each other's groups.
    fn enter(&mut self, row: &'a Row, person: Person) -> usize {
        let new = (self.roster.people.len(), Vec::new());
        let (place, rows) = self.named.entry(key(&person.name)).or_insert(new);
        let (place, kinds) = (*place, &self.headings.kinds);
        let differs = |other: &Row, at: usize| {
            let [one, other] = [row, other].map(|it| key(it.cell(at)));
            match kinds[at] {
                Some(Kind::Groups | Kind::Admin) => false,
                // An empty cell says no.
                Some(Kind::Officer | Kind::PhoneOnly) => read_yes(&one, "") != read_yes(&other, ""),
                _ => !one.is_empty() && !other.is_empty() && one != other,
            }
        };
        let difference = rows
            .iter()
            .find_map(|it| Some((it.number, (0..kinds.len()).find(|&at| differs(it, at))?)));
        rows.push(row);
        let Some(known) = self.roster.people.get_mut(place) else {
            self.roster.people.push(person);
            return place;
        };
        known.address = known.address.or(person.address);
        known.site = known.site.take().or(person.site);
        if known.role.is_empty() {
            known.role = person.role;
        }
        let is_settled = self.same_people.is_some_and(|it| it.contains(&row.number));
        if let Some((first, column)) = difference.filter(|_| !person.name.is_empty() && !is_settled)
        {
            let advice = if self.same_people.is_some() { "say so" } else { "keep one row" };
            let mistake = format!(
                "row {first} has {} too, and they differ in column {}. If that is one person, \
                 {advice}; if two, give them names that differ",
                person.name,
                self.headings.describe(column)
            );
            self.mistake(row, mistake);
        }
        place
    }

    /// "Boats" and "boats" are one group, which is spelled as it first was.
    fn seat(&mut self, place: usize, group: &str) -> Result<(), String> {
        let (name, size) = self.groups.entry(key(group)).or_insert((group.to_owned(), 0));
        if self.roster.people[place].groups.insert(name.clone()) {
            *size += 1;
            if *size == MAX_MEMBERS + 1 {
                return Err(format!(
                    "{group} has more than {MAX_MEMBERS} members; split it in two"
                ));
            }
        }
        Ok(())
    }

    fn finish(self) -> Result<Roster> {
        let Reader { headings, mut roster, mistakes, named, mut unread, remarks, .. } = self;
        let mistakes =
            String::from_iter(mistakes.into_iter().map(|Mistake { row, text, column }| {
                let place =
                    column.map(|it| format!(". That is in column {}", headings.describe(it)));
                format!("\n  row {row}: {text}{}", place.unwrap_or_default())
            }));
        ensure!(mistakes.is_empty(), "put these right, and try again:{mistakes}");
        ensure!(
            !roster.people.is_empty(),
            "it lists nobody; write a row for each person below the headings"
        );
        let Roster { people, notes } = &mut roster;
        for (place, rows) in BTreeMap::from_iter(named.into_values().filter(|it| it.1.len() > 1)) {
            let (name, rows) = (&people[place].name, some_of(rows.iter().map(|it| it.number)));
            notes.push(format!("{name} is on rows {rows}: one person, with the groups of each."));
        }
        for (remark, rows) in remarks {
            let noun = if rows.len() == 1 { "row" } else { "rows" };
            notes.push(format!("{remark}: {noun} {}.", some_of(rows)));
        }
        if !headings.hidden.is_empty() {
            let columns = some_of(headings.hidden.iter().map(|&it| headings.describe(it)));
            notes.push(format!("Columns that are passed over, as hidden: {columns}."));
        }
        unread.retain(|it| !headings.hidden.contains(it));
        if !unread.is_empty() {
            let columns = some_of(unread.into_iter().map(|it| headings.describe(it)));
            notes.push(format!("Columns that are not read: {columns}."));
        }
        let alone = Vec::from_iter(people.iter().filter(|it| it.groups.is_empty()));
        if !alone.is_empty() {
            notes.push(format!("In no group: {}.", some_of(alone.iter().map(|it| &it.name))));
        }
        Ok(roster)
    }
}

/// The first few, and how many more there are.
pub fn some_of<T: Display>(all: impl IntoIterator<Item = T>) -> String {
    let mut all = all.into_iter();
    let named = Vec::from_iter(all.by_ref().take(MOST_NAMED).map(|it| it.to_string())).join(", ");
    match all.count() {
        0 => named,
        more => format!("{named} and {more} more"),
    }
}

#[cfg(test)]
mod tests;
