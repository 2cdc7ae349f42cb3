//! Finds a roster's headings, below whatever titles it has, and what each column is for.

use super::sheet::Row;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Name,
    Groups,
    Address,
    Site,
    Role,
    Officer,
    PhoneOnly,
}

pub struct Headings {
    /// The place among the rows of the first that is below them.
    pub end: usize,
    /// Their cells, from the lower row if there are two.
    pub texts: Vec<String>,
    /// There may be many columns of groups, and one of each other kind. The rest are the user's own.
    pub kinds: Vec<Option<Kind>>,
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
        for kind in
            [Kind::Name, Kind::Address, Kind::Site, Kind::Role, Kind::Officer, Kind::PhoneOnly]
        {
            // "Name" goes before "Name (next of kin)", wherever they are.
            let columns = Vec::from_iter((0..kinds.len()).filter(|&at| kinds[at] == Some(kind)));
            let best = columns.iter().min_by_key(|&&at| texts[at].contains(['(', '[']));
            columns.iter().filter(|&at| Some(at) != best).for_each(|&at| kinds[at] = None);
        }
        let has_both = [Kind::Name, Kind::Groups].iter().all(|&it| kinds.contains(&Some(it)));
        has_both.then_some(Headings { end, texts, kinds })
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

    fn column(&self, kind: Kind) -> Option<usize> {
        self.kinds.iter().position(|&it| it == Some(kind))
    }

    /// It is empty if there is no such column.
    pub fn cell<'a>(&self, row: &'a Row, kind: Kind) -> &'a str {
        self.column(kind).map_or("", |at| row.cell(at))
    }

    /// Whether they stand here again, as they do at the top of each printed page.
    pub fn are_repeated_in(&self, row: &Row) -> bool {
        let says = |kind| kind_of(self.cell(row, kind).trim_end_matches(':')) == Some(kind);
        says(Kind::Name) && says(Kind::Groups)
    }

    /// A column as the user would look for it.
    pub fn describe(&self, column: usize) -> String {
        let letter = |at: usize| char::from(b'A' + (at % 26) as u8);
        let letters = String::from_iter((column / 26).checked_sub(1).map(letter));
        match self.texts.get(column).filter(|it| !it.is_empty()) {
            Some(text) => format!("{letters}{} ({text})", letter(column)),
            None => format!("{letters}{}", letter(column)),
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
        "phone only" | "phone-only" => Kind::PhoneOnly,
        _ => {
            let numbered = word.trim_end_matches(|c: char| c.is_ascii_digit());
            let stem =
                if numbered == word { &word } else { numbered.trim_end_matches([' ', '.', '_']) };
            return ["groups", "group"].contains(&stem).then_some(Kind::Groups);
        }
    })
}
