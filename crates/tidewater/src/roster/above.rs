//! Cells that stand for the one above: ditto marks, and the blanks that a merged cell leaves in CSV.

use std::collections::HashMap;

use super::{
    cells::{is_ditto, is_ditto_mark},
    key,
    sheet::Row,
};

/// Writes each ditto out. One that has no person's cell right above it stays, and is then a mistake.
///
/// In a column that `has_names`, only a mark is one: Ditto is also a surname.
pub fn write_out_dittos(rows: &mut [Row], headings: &[String], has_names: impl Fn(usize) -> bool) {
    for below in 1..rows.len() {
        let [above, row] = rows.get_disjoint_mut([below - 1, below]).expect("they are two rows");
        if above.is_hidden || above.is_banner {
            continue;
        }
        for (at, cell) in row.cells.iter_mut().enumerate() {
            let (text, is_meant) =
                (above.cell(at), if has_names(at) { is_ditto_mark } else { is_ditto });
            if is_meant(cell) && !text.is_empty() && headings.get(at).is_none_or(|it| it != text) {
                text.clone_into(cell);
                row.struck_cells.extend(above.struck_cells.iter().filter(|&&it| it == at));
            }
        }
    }
}

/// If a column may have had cells that were merged downwards: each row that is blank there, with the text above it.
///
/// Such a column has a text that mostly stands above a blank, and never on two rows running.
pub fn merged_blanks<'a>(rows: &[&'a Row], column: usize) -> Vec<(usize, &'a str)> {
    // Where the file itself says what is merged, a blank is a blank.
    if rows.iter().any(|row| row.merged.contains(&(column..=column))) {
        return Vec::new();
    }
    let keys = Vec::from_iter(rows.iter().map(|it| key(it.cell(column))));
    let mut counts = HashMap::<_, (usize, usize, bool)>::new();
    for (at, text) in keys.iter().enumerate().filter(|it| !it.1.is_empty()) {
        let (all, above_blanks, is_repeated) = counts.entry(text).or_default();
        *all += 1;
        *above_blanks += usize::from(keys.get(at + 1).is_some_and(String::is_empty));
        *is_repeated |= keys.get(at + 1) == Some(text);
    }
    if counts.into_values().all(|(all, blanks, is_repeated)| is_repeated || 2 * blanks < all) {
        return Vec::new();
    }
    let (mut above, mut blanks) = (None, Vec::new());
    for row in rows {
        match row.cell(column) {
            "" => blanks.extend(above.map(|it| (row.number, it))),
            text => above = Some(text),
        }
    }
    blanks
}
