//! Reads the cells of a table as a spreadsheet program saves it: as a workbook, or as text.

use std::{collections::BTreeSet, ops::RangeInclusive};

use anyhow::{Result, bail};
use encoding_rs::{Encoding, UTF_8};
use unicode_normalization::UnicodeNormalization;

use super::workbook;

/// Where the decimal mark is a comma, cells are parted by semicolons; "Unicode text" has tabs.
const DELIMITERS: [u8; 3] = [b',', b';', b'\t'];

/// How a zip file begins, which .xlsx and .ods are; and an .xls, or a workbook with a password.
const WORKBOOK_MARKS: [&[u8]; 2] = [b"PK\x03\x04", b"\xd0\xcf\x11\xe0"];

/// As many as an .xls has. Every row takes memory for each column up to the last that has a cell.
pub(super) const MOST_COLUMNS: usize = 256;

/// One sheet of a workbook, or a text as one delimiter parts it.
pub struct Table {
    /// The sheet's name.
    pub sheet: Option<String>,
    pub is_hidden: bool,
    pub rows: Vec<Row>,
    /// The row and column, from 0, of its first cell that is too far to the right to be read.
    pub(super) far_cell: Option<(u32, u32)>,
}

/// A cell so far from the others that the space between them would fill the memory.
#[derive(Debug)]
pub struct FarCell {
    pub(super) sheet: Option<String>,
    pub(super) place: (u32, u32),
}

impl std::error::Error for FarCell {}

impl std::fmt::Display for FarCell {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let (row, column) = (u64::from(self.place.0) + 1, letters(self.place.1 as usize));
        let sheet = self.sheet.as_ref().map(|it| format!(" of sheet {it}")).unwrap_or_default();
        write!(out, "cell {column}{row}{sheet} lies far from the list; delete it, and save again")
    }
}

impl Table {
    /// Its rows, unless they lack a cell. A sheet that is not the roster may have any.
    pub fn whole_rows(&self) -> Result<&[Row], FarCell> {
        let far = |place| Err(FarCell { sheet: self.sheet.clone(), place });
        self.far_cell.map_or(Ok(&self.rows), far)
    }
}

/// What a spreadsheet calls a column.
pub fn letters(column: usize) -> String {
    let before = (column / 26).checked_sub(1).map(letters).unwrap_or_default();
    format!("{before}{}", char::from(b'A' + (column % 26) as u8))
}

/// A row that is not empty.
#[derive(Clone, Default)]
pub struct Row {
    /// As the spreadsheet program counts, from 1.
    pub number: usize,
    /// Without the spaces around them. Each part of a merged cell has the whole one's text.
    pub cells: Vec<String>,
    /// Whether it is only one cell that is merged across columns, as a title is.
    pub is_banner: bool,
    /// Whether the spreadsheet program does not show it.
    pub is_hidden: bool,
    /// The places of its cells that are in hidden columns,
    pub hidden_cells: Vec<usize>,
    /// and of those that are struck out.
    pub struck_cells: Vec<usize>,
    /// The columns of each of its merged cells.
    pub merged: Vec<RangeInclusive<usize>>,
    /// The places of its cells that began with a space, as what follows a comma in a name does.
    pub spaced_cells: Vec<usize>,
    /// Whether it takes several lines of a text, which stray quotation marks would also cause.
    pub has_several_lines: bool,
    /// Whether it shows that: a mark is left open, or a cell of several lines has the delimiter.
    pub has_swallowed: bool,
}

impl Row {
    pub fn cell(&self, column: usize) -> &str {
        self.cells.get(column).map_or("", String::as_str)
    }

    /// What it says, each text once.
    pub fn texts(&self) -> BTreeSet<&str> {
        self.cells.iter().map(String::as_str).filter(|it| !it.is_empty()).collect()
    }
}

pub fn is_workbook(bytes: &[u8]) -> bool {
    WORKBOOK_MARKS.iter().any(|mark| bytes.starts_with(mark))
}

/// Every table that the file may be meant as. Only their headings can tell which it is.
pub fn read(bytes: &[u8], encoding: Option<&'static Encoding>) -> Result<Vec<Table>> {
    if is_workbook(bytes) {
        let advice = "it can't be read as a workbook. It may be damaged, have a password, or be an .xlsb; \
                      save it again as .xlsx, .ods or CSV UTF-8";
        let explain = |it: anyhow::Error| if it.is::<FarCell>() { it } else { it.context(advice) };
        return workbook::read(bytes).map_err(explain);
    }
    let text = decode(bytes, encoding.unwrap_or(UTF_8))?;
    // Excel's own hint, which it does not count as a row.
    let hinted = text.split_once('\n').filter(|(first, _)| first.starts_with("sep="));
    let text = hinted.map_or(text.as_str(), |(_, rest)| rest);
    Ok(DELIMITERS.map(|it| part(text, it)).into())
}

/// The code page of this name.
pub fn encoding(label: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(label.as_bytes())
        .ok_or("no code page has that name; try one like windows-1252, shift_jis or utf-16le")
}

/// A byte order mark overrules `encoding`. Nothing is guessed, since a wrong name would be signed.
fn decode(bytes: &[u8], encoding: &'static Encoding) -> Result<String> {
    let (text, encoding, is_malformed) = encoding.decode(bytes);
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    if is_malformed {
        let (at, line) =
            (1..).zip(text.lines()).find(|it| it.1.contains('\u{fffd}')).unwrap_or_default();
        bail!(
            "its code page is in doubt, since line {at} is not {}: {line:.60}\nGive the workbook \
             itself, save it as CSV UTF-8, or name its code page and look over the names with \
             --preview: --encoding windows-1252 (Western Europe and the Americas), windows-1250 \
             (Central Europe), windows-1251 (Cyrillic), windows-1254 (Turkish), windows-1256 \
             (Arabic), shift_jis, gbk, utf-16le, macintosh and others",
            encoding.name()
        );
    }
    Ok(text)
}

pub(super) fn tidy(cell: &str) -> String {
    cell.trim().nfc().collect()
}

fn part(text: &str, delimiter: u8) -> Table {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    let (mut rows, mut number, mut far_cell) = (Vec::new(), 0, None);
    for record in builder.from_reader(text.as_bytes()).records().map_while(Result::ok) {
        // The reader passes over empty lines, which are rows too.
        let start = record.position().map_or(0, |position| position.byte() as usize);
        number += 1 + text.as_bytes()[start..].iter().take_while(|&&byte| byte == b'\n').count();
        let cells = Vec::from_iter(record.iter().take(MOST_COLUMNS).map(tidy));
        let far = (MOST_COLUMNS..record.len()).find(|&at| !record[at].trim().is_empty());
        far_cell = far_cell.or(far.map(|at| (number as u32 - 1, at as u32)));
        if cells.iter().any(|cell| !cell.is_empty()) {
            let has_a_row = |cell: &str| {
                cell.starts_with('\n')
                    || cell.contains('\n') && cell.contains(char::from(delimiter))
            };
            let has_several_lines = record.iter().any(|it| it.contains('\n'));
            let has_swallowed = record.iter().any(has_a_row)
                || has_several_lines && is_unclosed(&text.as_bytes()[start..], delimiter);
            let spaced_cells = (0..cells.len()).filter(|&at| record[at].starts_with(' ')).collect();
            rows.push(Row {
                number,
                cells,
                spaced_cells,
                has_several_lines,
                has_swallowed,
                ..Row::default()
            });
        }
    }
    Table { sheet: None, is_hidden: false, rows, far_cell }
}

/// Whether the first row of this text has a quoted cell that does not end where a cell can. The reader
/// takes such a one to go on to the next quotation mark, or to the end of the file.
fn is_unclosed(text: &[u8], delimiter: u8) -> bool {
    let mut bytes = text.trim_ascii_start().iter().copied().peekable();
    let mut is_at_start = true;
    while let Some(byte) = bytes.next().filter(|&it| it != b'\n') {
        if is_at_start && byte == b'"' {
            loop {
                if !bytes.any(|it| it == b'"') {
                    return true;
                }
                if bytes.next_if_eq(&b'"').is_none() {
                    break;
                }
            }
            while bytes.next_if_eq(&b' ').is_some() {}
            if bytes.peek().is_some_and(|it| ![delimiter, b'\n'].contains(it)) {
                return true;
            }
        }
        is_at_start = byte == delimiter;
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_are_numbered_as_the_spreadsheet_shows_them() {
        let tables = read(b"\r\nname,groups\r\nA,\"a\r\nb\"\r\n\r\n,\r\nB,c\r\n", None).unwrap();
        assert_eq!(Vec::from_iter(tables[0].rows.iter().map(|row| row.number)), [2, 3, 6]);
    }
}
