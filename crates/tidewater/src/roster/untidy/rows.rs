//! What each row of an untidy sheet says, and what the reader of rosters makes of that.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::{
    Choices, Column, Facts, Line, Omission,
    doubts::{Doubts, Matter},
    listed,
    places::JOINTS,
};
use crate::roster::{
    Reader, Roster, above,
    cells::{is_ditto, is_ditto_mark, is_filler, is_nobody, is_sum, is_tick},
    guess::{self, Purpose},
    headings::{Headings, Kind},
    key,
    sheet::{Row, letters},
};

/// How many of a column's cells are shown beside its heading.
const SAMPLES: usize = 3;
/// The columns of the tidy roster, which follow the sheet's own.
const TIDY: [(&str, Kind); 5] = [
    ("Name", Kind::Name),
    ("Role", Kind::Role),
    ("Admin", Kind::Admin),
    ("Phone only", Kind::PhoneOnly),
    ("Groups", Kind::Groups),
];

/// The rows below the headings, and what their columns are for.
pub struct Sheet<'a> {
    headings: &'a Row,
    rows: Vec<Row>,
    purposes: Vec<Option<Purpose>>,
    /// The rows that are nobody, by their numbers.
    omissions: BTreeMap<usize, Omission>,
    /// The keys of the people whom a column of leads names, as where each row says who leads its team.
    named_leads: BTreeSet<String>,
    /// The keys of the call signs that several people have.
    shared_signs: BTreeSet<String>,
    /// The columns of teams or camps that have only ticks and blanks.
    ticked: Vec<usize>,
    /// Those in which 0 is a team's or a camp's number.
    from_zero: Vec<usize>,
    /// Those that only number the rows.
    counters: Vec<usize>,
}

impl<'a> Sheet<'a> {
    pub fn new(
        headings: &'a Row,
        rows: &[Row],
        purposes: Vec<Option<Purpose>>,
        doubts: &mut Doubts,
    ) -> Sheet<'a> {
        let counts_rows = |&at: &usize| guess::counts_rows(headings.cell(at), at, rows);
        let counters = (0..purposes.len()).filter(counts_rows).collect();
        let mut rows = rows.to_vec();
        rows.iter_mut().for_each(|it| unmerge(it, &purposes));
        above::write_out_dittos(&mut rows, &headings.cells, |at| {
            use Purpose::{CallSign, LastName, Name};
            matches!(purposes[at], Some(Name | LastName | CallSign))
        });
        let (omissions, named_leads, shared_signs, ticked, from_zero) = Default::default();
        let mut sheet = Sheet {
            headings,
            rows,
            purposes,
            omissions,
            named_leads,
            shared_signs,
            ticked,
            from_zero,
            counters,
        };
        let omission = |(at, row): (usize, &Row)| Some((row.number, sheet.omission(at)?));
        sheet.omissions = sheet.rows.iter().enumerate().filter_map(omission).collect();
        let names = BTreeSet::from_iter(sheet.rows.iter().map(|it| key(&sheet.name(it))));
        let said = sheet.rows.iter().map(|it| key(&sheet.text(it, Purpose::Lead)));
        sheet.named_leads = said.filter(|it| !it.is_empty() && names.contains(it)).collect();
        sheet.shared_signs = sheet.find_shared_signs();
        let places = sheet.columns(Purpose::Team).chain(sheet.columns(Purpose::Camp));
        sheet.ticked = places.filter(|&at| sheet.has_ticks(at)).collect();
        [Purpose::Team, Purpose::Camp].into_iter().for_each(|it| sheet.fill_blanks(it, doubts));
        let places = sheet.columns(Purpose::Team).chain(sheet.columns(Purpose::Camp));
        sheet.from_zero = places.filter(|&at| sheet.counts_from_zero(at, doubts)).collect();
        sheet
    }

    fn people(&self) -> impl Iterator<Item = &Row> {
        self.rows.iter().filter(|it| !self.omissions.contains_key(&it.number))
    }

    fn columns(&self, purpose: Purpose) -> impl Iterator<Item = usize> {
        (0..self.purposes.len()).filter(move |&at| self.purposes[at] == Some(purpose))
    }

    fn has(&self, purpose: Purpose) -> bool {
        self.purposes.contains(&Some(purpose))
    }

    fn find_shared_signs(&self) -> BTreeSet<String> {
        let mut owners = HashMap::<_, BTreeSet<_>>::new();
        for row in self.people() {
            let sign = key(&self.text(row, Purpose::CallSign));
            owners.entry(sign).or_default().insert(key(&self.name(row)));
        }
        owners.into_iter().filter(|it| it.1.len() > 1).map(|it| it.0).collect()
    }

    /// Under a mere "Camp", a 1 is the camp's number.
    fn has_ticks(&self, column: usize) -> bool {
        let may_be_one = guess::may_name_a_group(self.headings.cell(column));
        let mut cells =
            self.people().map(|it| it.cell(column)).filter(|it| !it.is_empty()).peekable();
        cells.peek().is_some() && cells.all(|it| is_filler(it) && (may_be_one || it != "1"))
    }

    fn counts_from_zero(&self, at: usize, doubts: &mut Doubts) -> bool {
        let number = |row: &Row| Some((row.number, row.cell(at).parse::<u32>().ok()?));
        let (zeros, others): (Vec<_>, Vec<_>) =
            self.people().filter_map(number).partition(|it| it.1 == 0);
        let rows = Vec::from_iter(zeros.into_iter().map(|it| it.0));
        let is_in_doubt = !self.ticked.contains(&at) && !rows.is_empty() && !others.is_empty();
        is_in_doubt && doubts.ask(Matter::Zero, vec![self.title(at)], rows)
    }

    /// What a question calls a column.
    fn title(&self, column: usize) -> String {
        let heading = self.headings.cell(column);
        if heading.is_empty() { letters(column) } else { heading.to_owned() }
    }

    /// Asks about the first column of a purpose. A further one is mostly blank anyway.
    fn fill_blanks(&mut self, purpose: Purpose, doubts: &mut Doubts) {
        let Some(at) = self.columns(purpose).next().filter(|it| !self.ticked.contains(it)) else {
            return;
        };
        // A row with nothing but a team may stand above that team's people.
        let counts = |row: &&Row| match self.omissions.get(&row.number) {
            Some(Omission::Title) => row.texts().len() == 1 && !row.cell(at).is_empty(),
            _ => true,
        };
        let blanks = above::merged_blanks(&Vec::from_iter(self.rows.iter().filter(counts)), at);
        let blanks = blanks.into_iter().filter(|it| !self.omissions.contains_key(&it.0));
        let blanks = BTreeMap::from_iter(blanks.map(|(row, text)| (row, text.to_owned())));
        if !blanks.is_empty()
            && doubts.ask(Matter::AsAbove, vec![self.title(at)], blanks.keys().copied().collect())
        {
            for row in &mut self.rows {
                let Some(text) = blanks.get(&row.number) else { continue };
                row.cells.resize(row.cells.len().max(at + 1), String::new());
                row.cells[at].clone_from(text);
            }
        }
    }

    /// Its cells of one purpose, with single spaces between their words.
    fn text(&self, row: &Row, purpose: Purpose) -> String {
        let cells = self.columns(purpose).map(|at| row.cell(at));
        Vec::from_iter(cells.flat_map(str::split_whitespace)).join(" ")
    }

    /// 0, 1 and X are call signs too, unless several people have them, as they do ticks.
    fn call_sign(&self, row: &Row) -> String {
        let sign = self.text(row, Purpose::CallSign);
        let is_own = matches!(sign.as_bytes(), [it] if it.is_ascii_alphanumeric())
            && !self.shared_signs.contains(&key(&sign));
        if is_own || !is_filler(&sign) { sign } else { String::new() }
    }

    fn name(&self, row: &Row) -> String {
        let [first, last] = [Purpose::Name, Purpose::LastName].map(|it| self.text(row, it));
        let is_whole = key(&first).ends_with(&format!(" {}", key(&last)));
        let is_none = is_nobody(&last) && !is_ditto_mark(&last) && !first.is_empty();
        if is_whole || is_none { first } else { format!("{first} {last}").trim().to_owned() }
    }

    /// The teams or the camps in a row. A tick stands for its column's heading, and a number or a letter follows that.
    fn places(&self, row: &Row, purpose: Purpose) -> String {
        // A comma in a camp may be that of an address.
        let ends: &[char] = if purpose == Purpose::Camp { &[';', '\n'] } else { &[';', '\n', ','] };
        let is_letter = |it: &str| matches!(it.trim().as_bytes(), [it] if it.is_ascii_alphabetic());
        let in_column = |at: usize| {
            let (heading, has_ticks) = (self.headings.cell(at), self.ticked.contains(&at));
            let least = u32::from(!self.from_zero.contains(&at));
            let is_number = move |it: &str| it.trim().parse::<u32>().is_ok_and(|it| it >= least);
            row.cell(at).split(ends).map(str::trim).filter_map(move |part| {
                let is_code = |it| is_number(it) || purpose == Purpose::Camp && is_letter(it);
                let place = if is_ditto(part) {
                    part.to_owned()
                } else if has_ticks {
                    is_tick(part).then(|| heading.to_owned())?
                } else if is_letter(part) || is_number(part) {
                    format!("{heading} {part}")
                } else if is_filler(part) {
                    return None;
                } else if let Some(joint) = JOINTS.iter().find(|&it| part.split(it).all(is_code)) {
                    Vec::from_iter(part.split(joint).map(|it| format!("{heading} {it}")))
                        .join(joint)
                } else {
                    part.to_owned()
                };
                Some(Vec::from_iter(place.split_whitespace()).join(" "))
            })
        };
        Vec::from_iter(self.columns(purpose).flat_map(in_column)).join("; ")
    }

    fn lead_word(&self, row: &Row) -> String {
        key(&self.text(row, if self.has(Purpose::Lead) { Purpose::Lead } else { Purpose::Role }))
    }

    pub fn lead_words(&self) -> BTreeSet<String> {
        let words = self.people().map(|it| self.lead_word(it));
        words.filter(|it| !it.is_empty() && !self.named_leads.contains(it)).collect()
    }

    /// The guess for one of those.
    pub fn marks_a_lead(&self, word: &str) -> bool {
        if self.has(Purpose::Lead) { guess::is_lead(word) } else { guess::is_leading_role(word) }
    }

    fn repeats_headings(&self, row: &Row) -> bool {
        let name = key(&self.name(row));
        !name.is_empty() && name == key(&self.name(self.headings))
    }

    /// That of the row at this place.
    fn omission(&self, at: usize) -> Option<Omission> {
        let (row, name) = (&self.rows[at], self.name(&self.rows[at]));
        let mut names = self.columns(Purpose::Name).chain(self.columns(Purpose::LastName));
        let is_loud = |text: &str| !text.contains(char::is_lowercase);
        let stands_out =
            is_loud(&name) && self.rows.get(at + 1).is_some_and(|it| !is_loud(&self.name(it)));
        // Under two headings, a name alone is as likely to be a person's.
        let is_alone = row.texts().len() == 1
            && (self.headings.texts().len() > 2 || stands_out && name.contains(char::is_uppercase));
        if row.is_hidden {
            Some(Omission::Hidden)
        } else if row.is_banner || is_alone || self.repeats_headings(row) || is_sum(&name) {
            Some(Omission::Title)
        } else if is_nobody(&name) && !name.split(' ').any(is_ditto_mark) || name == "0" {
            Some(Omission::Nameless)
        } else {
            names.any(|at| row.struck_cells.contains(&at)).then_some(Omission::StruckOut)
        }
    }

    pub fn lines(
        &self,
        leads: &BTreeSet<String>,
        said: &BTreeMap<usize, Option<Facts>>,
    ) -> Vec<Line> {
        self.rows.iter().map(|row| self.line(row, leads, said.get(&row.number))).collect()
    }

    fn line(&self, row: &Row, leads: &BTreeSet<String>, said: Option<&Option<Facts>>) -> Line {
        let read = || Facts {
            name: self.name(row),
            teams: self.places(row, Purpose::Team),
            camp: self.places(row, Purpose::Camp),
            is_lead: leads.contains(&self.lead_word(row))
                || self.named_leads.contains(&key(&self.name(row))),
        };
        let tidied = |Facts { name, teams, camp, is_lead }: &Facts| {
            let tidy = |text: &str| Vec::from_iter(text.split_whitespace()).join(" ");
            let [teams, camp] = [teams, camp].map(|it| tidy(&it.replace(',', ";")));
            Facts { name: tidy(name), teams, camp, is_lead: *is_lead }
        };
        let (facts, omission) = match said {
            Some(Some(facts)) => (tidied(facts), None),
            Some(None) => (read(), Some(Omission::ByChoice)),
            None => (read(), self.omissions.get(&row.number).copied()),
        };
        let cells = row.cells.iter().filter(|it| !it.is_empty() && omission.is_some());
        let mut cells = Vec::from_iter(cells.map(String::as_str));
        cells.dedup();
        Line {
            row: row.number,
            plain_name: facts.name.clone(),
            facts,
            call_sign: self.call_sign(row),
            role: Some(self.text(row, Purpose::Role))
                .filter(|it| !is_filler(it))
                .unwrap_or_default(),
            omission,
            text: cells.join(" · "),
            ..Line::default()
        }
    }

    /// Where no column has the teams, or else the camps, the titles between the people may.
    pub fn read_titles(
        &self,
        above: &[Row],
        lines: &mut [Line],
        said: &Choices,
        doubts: &mut Doubts,
    ) {
        let (matter, list): (_, fn(&mut Facts) -> &mut String) = match self.has(Purpose::Team) {
            false => (Matter::TeamTitles, |it| &mut it.teams),
            true if !self.has(Purpose::Camp) => (Matter::CampTitles, |it| &mut it.camp),
            true => return,
        };
        let teams =
            BTreeSet::from_iter(self.people().map(|it| key(&self.places(it, Purpose::Team))));
        let title_of = |row: &Row| {
            let text = row.texts().pop_first().filter(|_| row.texts().len() == 1)?;
            let text = Vec::from_iter(
                text.trim_end_matches(':').replace([',', ';'], " ").split_whitespace(),
            )
            .join(" ");
            let is_team = teams.contains(&key(&text))
                || !row.is_banner && !self.text(row, Purpose::Team).is_empty();
            let is_other = is_sum(&text) || is_filler(&text) || is_team;
            (!is_other).then_some((row.number, text))
        };
        // Where each list has headings of its own, the first title is above the first of those.
        let has_lists = self.rows.iter().any(|it| self.repeats_headings(it));
        let mut title = above.iter().rev().nth(1).filter(|_| has_lists).and_then(title_of);
        let (mut titles, mut below) = (BTreeMap::new(), Vec::new());
        for (row, line) in self.rows.iter().zip(lines) {
            match (line.omission, &title) {
                (Some(Omission::Title), _) => title = title_of(row).or(title),
                (None, Some((number, text))) if !said.corrections.contains_key(&row.number) => {
                    titles.insert(*number, text.clone());
                    below.push((line, text.clone()));
                }
                _ => {}
            }
        }
        let (rows, texts): (Vec<_>, _) = titles.into_iter().unzip();
        if rows.last().is_some_and(|&it| it > self.headings.number)
            && doubts.ask(matter, texts, rows)
        {
            below.into_iter().for_each(|(line, text)| *list(&mut line.facts) = text);
        }
    }

    /// Whether a cell that is not read tells any of these rows from another, as a phone's number does.
    pub fn differ(&self, numbers: &[usize]) -> bool {
        let row = |&number: &usize| &self.rows[self.rows.partition_point(|it| it.number < number)];
        let varies = |at: usize| {
            let cells = numbers.iter().map(|it| key(row(it).cell(at)));
            BTreeSet::from_iter(cells.filter(|it| !it.is_empty())).len() > 1
        };
        let is_unread = |at: &usize| self.purposes[*at].is_none() && !self.counters.contains(at);
        (0..self.purposes.len()).filter(is_unread).any(varies)
    }

    /// Gives the lines to the reader of rosters, and notes on each what that has made of it.
    pub fn check(
        &self,
        lines: &mut [Line],
        choices: &Choices,
        same_people: &BTreeSet<usize>,
    ) -> Roster {
        let width = self.purposes.len();
        let own = (0..width).map(|at| (self.headings.cell(at).to_owned(), None));
        let (texts, kinds) = own.chain(TIDY.map(|it| (it.0.to_owned(), Some(it.1)))).unzip();
        let headings = Headings { end: 0, texts, kinds, hidden: Vec::new(), rivals: None };
        let taken = self.rows.iter().zip(&*lines).filter(|it| it.1.omission.is_none());
        let rows = Vec::from_iter(taken.map(|(row, line)| self.tidy_row(row, line, choices)));
        let mut reader = Reader { same_people: Some(same_people), ..Reader::new(&headings) };
        rows.iter().for_each(|row| reader.take(row));

        let mut mistakes = HashMap::<_, Vec<_>>::new();
        reader.mistakes.drain(..).for_each(|it| mistakes.entry(it.row).or_default().push(it.text));
        for line in lines.iter_mut().filter(|it| it.omission.is_none()) {
            line.mistakes = mistakes.remove(&line.row).unwrap_or_default();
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
        let teams = listed(teams).flat_map(|team| {
            match choices.has_teams_by_camp && !camp.is_empty() && !is_ditto(team) {
                true => listed(camp).map(|camp| format!("{team} ({camp})")).collect(),
                false => vec![team.to_owned()],
            }
        });
        let command = choices.command.clone().filter(|_| *is_lead);
        let groups = teams.chain([camp.clone()]).chain(choices.everyone.clone()).chain(command);
        let groups = Vec::from_iter(groups).join(";");
        let role = [&*line.role, &*line.call_sign].into_iter().filter(|it| !it.is_empty());
        let role = Vec::from_iter(role).join(" · ");
        let tidy = [&**name, &role, if *is_lead { "yes" } else { "no" }, "yes", &groups];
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

    pub fn describe(&self, column: usize) -> Column {
        let mut samples = Vec::new();
        for row in self.rows.iter().filter(|it| !it.cell(column).is_empty()) {
            let cell = row.cell(column);
            if samples.len() < SAMPLES
                && !samples.iter().any(|it| it == cell)
                && row.texts().len() > 1
            {
                samples.push(cell.to_owned());
            }
        }
        Column { heading: self.headings.cell(column).to_owned(), samples }
    }
}

/// Leaves the text of a cell that is merged across columns in the first of them that is read. One that is merged over
/// a name and a team is a title.
fn unmerge(row: &mut Row, purposes: &[Option<Purpose>]) {
    for columns in &row.merged {
        let read = (0..purposes.len()).filter(|it| columns.contains(it) && purposes[*it].is_some());
        let has = |purpose| read.clone().any(|at| purposes[at] == Some(purpose));
        row.is_banner |= has(Purpose::Name) && has(Purpose::Team);
        read.skip(1).for_each(|at| row.cells[at].clear());
    }
}
