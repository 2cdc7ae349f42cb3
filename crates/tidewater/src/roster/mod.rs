//! Who is on a roster, and in which groups. It finds every mistake at once, each by its row.
//!
//! [`sheet`] reads the cells, and [`headings`] says what each column is for.

mod headings;
mod hidden;
pub mod sheet;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fmt::Display,
    net::SocketAddr,
};

use anyhow::{Result, bail, ensure};
use headings::{Headings, Kind};
use serde::{Deserialize, Serialize};
use sheet::{Row, Table};
use tidewater_core::{
    GroupId,
    api::{self, MAX_MEMBERS, MAX_NAME_CHARACTERS},
};
use unicode_normalization::UnicodeNormalization;

/// How many a sentence names.
const MOST_NAMED: usize = 12;

const SWALLOWED: &str = "a quotation mark is not closed, and hides the rows after it; if that is \
                         one cell of several lines, put it on one, or give the workbook itself";

const MAY_HIDE_ROWS: &str = "Any hidden rows were read too. To leave them out, save it as .xlsx.";

/// What a spreadsheet shows for a formula that has failed.
const FAILED_FORMULAS: [&str; 7] =
    ["#REF!", "#N/A", "#NAME?", "#VALUE!", "#DIV/0!", "#NUM!", "#NULL!"];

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
}

/// The whole file, checked.
#[derive(Default)]
pub struct Roster {
    pub people: Vec<Person>,
    /// What was not read as it stands, or may not be meant.
    pub notes: Vec<String>,
}

/// One person whom one group is to gain.
#[derive(Serialize, Deserialize)]
pub struct Join {
    pub group: String,
    /// If the register has it.
    pub group_id: Option<GroupId>,
    /// Whether they are the first in a new group of which nobody is a newcomer, and so found it.
    pub founds: bool,
    pub name: String,
    pub card: String,
}

/// The same for names that differ only in capitals, in spaces, or in characters that can't be seen.
pub fn key(name: &str) -> String {
    let is_seen =
        |c: &char| !matches!(c, '\u{ad}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{feff}');
    let plain = String::from_iter(name.nfkc().filter(is_seen)).to_lowercase();
    Vec::from_iter(plain.split_whitespace()).join(" ")
}

impl Roster {
    /// Reads the one table that has the headings, or the sheet of that name.
    pub fn read(tables: &[Table], sheet: Option<&str>) -> Result<Roster> {
        let (table, headings) = choose(tables, sheet)?;
        let mut reader = Reader::new(&headings);
        let (above, rows) = table.rows.split_at(headings.end);
        above.iter().filter(|it| it.has_swallowed).for_each(|it| reader.mistake(it, SWALLOWED));
        rows.iter().for_each(|row| reader.take(row));
        reader.roster.notes.extend(table.may_hide_rows.then(|| MAY_HIDE_ROWS.to_owned()));
        reader.finish()
    }

    /// Only those who get a folder.
    pub fn without_phones(mut self) -> Roster {
        let names = some_of(self.people.extract_if(.., |it| it.has_only_phone).map(|it| it.name));
        if !names.is_empty() {
            self.notes
                .push(format!("With only a phone, so left to `tidewater desk enrol`: {names}."));
        }
        self
    }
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
    let cells = row.cells.iter().filter(|it| !it.is_empty()).map(|it| format!("{it:.40}"));
    bail!("no row has the headings Name and Groups; row {} has {}", row.number, some_of(cells))
}

struct Reader<'a> {
    headings: &'a Headings,
    roster: Roster,
    mistakes: Vec<String>,
    /// By the key of each name: the person's place, and their rows.
    named: HashMap<String, (usize, Vec<&'a Row>)>,
    /// By the key of each group: its first spelling, and how many it has.
    groups: HashMap<String, (String, usize)>,
    /// The first row that has each, and whose it is.
    addresses: HashMap<SocketAddr, (usize, usize)>,
    unread: BTreeSet<usize>,
    /// The rows that each remark is about.
    remarks: BTreeMap<&'static str, Vec<usize>>,
}

impl<'a> Reader<'a> {
    fn new(headings: &'a Headings) -> Reader<'a> {
        Reader {
            headings,
            roster: Roster::default(),
            mistakes: Vec::new(),
            named: HashMap::new(),
            groups: HashMap::new(),
            addresses: HashMap::new(),
            unread: BTreeSet::new(),
            remarks: BTreeMap::new(),
        }
    }

    fn mistake(&mut self, row: &Row, mistake: impl AsRef<str>) {
        self.mistakes.push(format!("  row {}: {}", row.number, mistake.as_ref()));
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
        if row.is_banner || is_rule || self.headings.are_repeated_in(row) {
            return self.remark(row, "Passed over, as titles or headings");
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
        for list in self.lists(row) {
            let listed = list.split([';', ',', '\n']).map(str::trim).filter(|it| !it.is_empty());
            for group in listed {
                let seated = check_name(group).and_then(|()| self.seat(place, group));
                self.checked(row, seated);
            }
        }
    }

    fn person(&mut self, row: &Row) -> Person {
        let headings = self.headings;
        let cell = |kind| Some(headings.cell(row, kind)).filter(|it| !it.is_empty());
        let [name, role] = [Kind::Name, Kind::Role].map(|it| headings.cell(row, it).to_owned());
        self.checked(row, check_name(&name));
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
            groups: BTreeSet::new(),
        }
    }

    /// The cells that list groups. In a file that was written by hand, they may spill over the last column.
    fn lists(&mut self, row: &'a Row) -> Vec<&'a str> {
        let mut lists = Vec::new();
        for (at, cell) in row.cells.iter().enumerate().filter(|(_, cell)| !cell.is_empty()) {
            match (self.headings.kinds.get(at), self.headings.kinds.last()) {
                (Some(Some(Kind::Groups)), _) | (None, Some(Some(Kind::Groups))) => {
                    lists.push(&**cell)
                }
                (Some(Some(_)), _) => {}
                (Some(None), _) => _ = self.unread.insert(at),
                (None, _) => {
                    self.mistake(row, "it has more cells than there are headings");
                    break;
                }
            }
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
            kinds[at] != Some(Kind::Groups) && !one.is_empty() && !other.is_empty() && one != other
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
        known.is_officer |= person.is_officer;
        known.has_only_phone |= person.has_only_phone;
        if known.role.is_empty() {
            known.role = person.role;
        }
        if let Some((first, column)) = difference.filter(|_| !person.name.is_empty()) {
            let mistake = format!(
                "row {first} has {} too, and they differ in column {}. If that is one person, keep \
                 one row; if two, give them names that differ",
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
        let Reader { headings, mut roster, mistakes, named, unread, remarks, .. } = self;
        ensure!(mistakes.is_empty(), "put these right, and try again:\n{}", mistakes.join("\n"));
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

fn read_yes(text: &str, matter: &str) -> Result<bool, String> {
    match &*text.to_lowercase() {
        "yes" | "y" | "sí" | "si" | "true" | "x" | "1" => Ok(true),
        "no" | "n" | "false" | "0" | "" => Ok(false),
        _ => Err(format!("{text:?} does not say whether {matter}; write yes or no")),
    }
}

fn read_address(text: &str) -> Result<SocketAddr, String> {
    match text.parse::<SocketAddr>() {
        Ok(address) if !address.ip().is_unspecified() && address.port() != 0 => Ok(address),
        Ok(address) => Err(format!("nobody can send to {address}; give the device's own address")),
        Err(_) => Err(format!(
            "{text:?} is no address; write IP:PORT, such as 10.20.0.1:4747, or nothing. If the \
             column is for something else, give it another heading"
        )),
    }
}

fn check_name(name: &str) -> Result<(), String> {
    if FAILED_FORMULAS.contains(&name) {
        return Err(format!("{name} is a formula that has failed, and no name"));
    }
    let fits = api::check_name(name).is_ok();
    let mistake = || {
        format!("{name:?} is no name; one needs 1 to {MAX_NAME_CHARACTERS} characters, on one line")
    };
    fits.then_some(()).ok_or_else(mistake)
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

pub fn to_csv<T: Serialize>(rows: impl IntoIterator<Item = T>) -> Result<Vec<u8>> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    rows.into_iter().try_for_each(|row| writer.serialize(row))?;
    Ok(writer.into_inner()?)
}

#[cfg(test)]
mod tests;
