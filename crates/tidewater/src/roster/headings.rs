//! Finds a roster's headings, below whatever titles it has, and what each column is for.

use super::sheet::{Row, letters};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Name,
    Groups,
    Address,
    Site,
    Role,
    Officer,
    Admin,
    PhoneOnly,
}

impl Kind {
    /// Whether it says who gets a key, a seat or an office.
    pub fn gives_rights(self) -> bool {
        matches!(self, Kind::Name | Kind::Groups | Kind::Officer | Kind::Admin)
    }
}

pub struct Headings {
    /// The place among the rows of the first that is below them.
    pub end: usize,
    /// Their cells, from the lower row if there are two.
    pub texts: Vec<String>,
    /// There may be many columns of groups, and one of each other kind. The rest are the user's own.
    pub kinds: Vec<Option<Kind>>,
    /// The columns that would give rights, and are not read since they are hidden.
    pub hidden: Vec<usize>,
    /// Two columns of names or of officers, either of which may be meant.
    pub rivals: Option<[usize; 2]>,
}

impl Headings {
    /// The first row that has Name and Groups, or else the first two that have them between them.
    pub fn find(rows: &[Row]) -> Option<Headings> {
        let none = Row::default();
        let in_one = (0..rows.len()).find_map(|at| {
            let alone = Headings::of(at + 1, &none, &rows[at], false)?;
            let above = at.checked_sub(1).map(|it| &rows[it]);
            let above = above.filter(|it| !it.is_banner).unwrap_or(&none);
            match rows.get(at + 1).filter(|below| alone.goes_on_in(below)) {
                Some(below) => Headings::of(at + 2, &rows[at], below, true),
                None => Headings::of(at + 1, above, &rows[at], false),
            }
        });
        let in_two = |at: usize| Headings::of(at + 1, &rows[at - 1], &rows[at], true);
        in_one.or_else(|| (1..rows.len()).find_map(in_two))
    }

    /// A column is what its lower cell says. If that is empty, or `upper_leads`, it may be what the upper says.
    fn of(end: usize, upper: &Row, lower: &Row, upper_leads: bool) -> Option<Headings> {
        let width = upper.cells.len().max(lower.cells.len());
        let [above, below] = [upper, lower].map(kinds_in);
        let (mut texts, mut kinds, mut band) = (Vec::new(), Vec::new(), None);
        for at in 0..if upper_leads { width } else { lower.cells.len() } {
            let is_blank = lower.cell(at).is_empty();
            // A heading that is merged across columns is saved in the first of them alone.
            let goes_on = upper.cell(at).is_empty() && !is_blank && band == Some(Kind::Groups);
            band = if goes_on { band } else { above.get(at).copied().flatten() };
            kinds.push(
                below.get(at).copied().flatten().or(band.filter(|_| upper_leads || is_blank)),
            );
            texts.push(if is_blank { upper.cell(at) } else { lower.cell(at) }.to_owned());
        }
        let gives_rights = |&at: &usize| kinds[at].is_some_and(Kind::gives_rights);
        let hidden = Vec::from_iter(lower.hidden_cells.iter().copied().filter(gives_rights));
        hidden.iter().for_each(|&at| kinds[at] = None);
        let mut rivals = None;
        for kind in [
            Kind::Name,
            Kind::Address,
            Kind::Site,
            Kind::Role,
            Kind::Officer,
            Kind::Admin,
            Kind::PhoneOnly,
        ] {
            // "Name" goes before "Name (next of kin)", wherever they are.
            let columns = Vec::from_iter((0..kinds.len()).filter(|&at| kinds[at] == Some(kind)));
            let has_hint = |at: usize| texts[at].contains(['(', '[']);
            let Some(&best) = columns.iter().min_by_key(|&&at| has_hint(at)) else { continue };
            for at in columns.into_iter().filter(|&at| at != best) {
                let pair @ [left, right] = [at.min(best), at.max(best)];
                let has_groups = |part: &[Option<Kind>]| part.contains(&Some(Kind::Groups));
                let are_two_lists = has_groups(&kinds[left..right])
                    && (has_groups(&kinds[..left]) || has_groups(&kinds[right..]));
                if kind.gives_rights() && (has_hint(at) == has_hint(best) || are_two_lists) {
                    rivals = rivals.or(Some(pair));
                }
                kinds[at] = None;
            }
        }
        let has_both = [Kind::Name, Kind::Groups].iter().all(|&it| kinds.contains(&Some(it)));
        has_both.then_some(Headings { end, texts, kinds, hidden, rivals })
    }

    /// Whether this row, which is next, is a second row of headings and not the first person.
    fn goes_on_in(&self, row: &Row) -> bool {
        let filled = || row.cells.iter().enumerate().filter(|(_, cell)| !cell.is_empty());
        let is_hint = |cell: &str| cell.starts_with(['(', '[']) && cell.ends_with([')', ']']);
        let is_unheaded = |at: usize| self.texts.get(at).is_some_and(String::is_empty);
        let name = self.cell(row, Kind::Name);
        filled().all(|(_, cell)| is_hint(cell))
            || self.column(Kind::Name).is_some_and(|at| self.texts[at] == name)
            || name.is_empty() && filled().any(|(at, it)| is_unheaded(at) || kind_of(it).is_some())
    }

    pub fn column(&self, kind: Kind) -> Option<usize> {
        self.kinds.iter().position(|&it| it == Some(kind))
    }

    /// It is empty if there is no such column.
    pub fn cell<'a>(&self, row: &'a Row, kind: Kind) -> &'a str {
        self.column(kind).map_or("", |at| row.cell(at))
    }

    /// Whether this row is one of headings too, as at the top of each printed page.
    pub fn begin_again_in(&self, row: &Row) -> bool {
        let says = |cell: &str, kind| kind_of(cell.trim_end_matches(':')) == Some(kind);
        says(self.cell(row, Kind::Name), Kind::Name)
            || [Kind::Name, Kind::Groups]
                .iter()
                .all(|&kind| row.cells.iter().any(|it| says(it, kind)))
    }

    /// The first column that such a row heads otherwise, where one of the two headings is read.
    pub fn difference_from(&self, row: &Row) -> Option<usize> {
        (0..row.cells.len()).find(|&at| {
            let (cell, kind) = (row.cell(at), self.kinds.get(at).copied().flatten());
            let is_same = match self.texts.get(at) {
                Some(text) => text == cell || kind_of(cell.trim_end_matches(':')) == kind,
                None => false,
            };
            !cell.is_empty() && !is_same
        })
    }

    /// Whether one cell is merged over this row's name and groups, as a section's title is.
    pub fn is_title(&self, row: &Row) -> bool {
        row.merged.iter().any(|columns| {
            [Kind::Name, Kind::Groups]
                .iter()
                .all(|&kind| columns.clone().any(|at| self.kinds.get(at) == Some(&Some(kind))))
        })
    }

    /// Whether the heading of a column of groups may itself name one, as over ticks.
    pub fn may_name_a_group(&self, column: usize) -> bool {
        let text = self
            .texts
            .get(column)
            .map_or("groups", |it| it.trim_end_matches(':').trim_end_matches("(s)"));
        kind_of(text).is_none() || text.contains(['(', '['])
    }

    /// A column as the user would look for it.
    pub fn describe(&self, column: usize) -> String {
        match self.texts.get(column).filter(|it| !it.is_empty()) {
            Some(text) => format!("{} ({text})", letters(column)),
            None => letters(column),
        }
    }
}

/// "Name:" is a heading among others like it. Beside a plain cell, it labels that one.
fn kinds_in(row: &Row) -> Vec<Option<Kind>> {
    let has_colons = row.cells.iter().all(|cell| cell.is_empty() || cell.ends_with(':'));
    let plain = row.cells.iter().map(|it| if has_colons { it.trim_end_matches(':') } else { it });
    plain.map(kind_of).collect()
}

/// A heading may have a hint in brackets, and one of groups a number.
fn kind_of(heading: &str) -> Option<Kind> {
    let word = heading.split(['(', '[']).next()?.trim_end().trim_end_matches(['*', '?']);
    let word = word.trim_start_matches('#').trim().to_lowercase();
    Some(match word.as_str() {
        "name" => Kind::Name,
        "address" => Kind::Address,
        "site" => Kind::Site,
        "role" => Kind::Role,
        "officer" => Kind::Officer,
        "admin" | "admin of" => Kind::Admin,
        "phone only" | "phone-only" => Kind::PhoneOnly,
        _ => {
            let numbered = word.trim_end_matches(|c: char| c.is_ascii_digit());
            let stem =
                if numbered == word { &word } else { numbered.trim_end_matches([' ', '.', '_']) };
            return ["groups", "group"].contains(&stem).then_some(Kind::Groups);
        }
    })
}
