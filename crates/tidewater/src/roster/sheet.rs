//! Reads the cells of a table as a spreadsheet program saves it: as a workbook, or as text.

use std::{collections::BTreeSet, io::Cursor, ops::RangeInclusive};

use anyhow::{Context, Result, bail, ensure};
use calamine::{Data, Dimensions, Range, Reader, SheetType, SheetVisible, Sheets};
use encoding_rs::{Encoding, UTF_8};
use unicode_normalization::UnicodeNormalization;

use super::looks::{self, Looks};

/// Where the decimal mark is a comma, cells are parted by semicolons; "Unicode text" has tabs.
const DELIMITERS: [u8; 3] = [b',', b';', b'\t'];

/// How a zip file begins, which .xlsx and .ods are; and an .xls, or a workbook with a password.
const WORKBOOK_MARKS: [&[u8]; 2] = [b"PK\x03\x04", b"\xd0\xcf\x11\xe0"];

/// One sheet of a workbook, or a text as one delimiter parts it.
pub struct Table {
    /// The sheet's name.
    pub sheet: Option<String>,
    pub is_hidden: bool,
    pub rows: Vec<Row>,
}

/// A row that is not empty.
#[derive(Default)]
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
        return read_workbook(bytes).context(
            "it can't be read as a workbook. It may be damaged, have a password, or be an .xlsb; save \
             it again as .xlsx, .ods or CSV UTF-8",
        );
    }
    let text = decode(bytes, encoding.unwrap_or(UTF_8))?;
    // Excel's own hint, which it does not count as a row.
    let hinted = text.split_once('\n').filter(|(first, _)| first.starts_with("sep="));
    let text = hinted.map_or(text.as_str(), |(_, rest)| rest);
    let table = |delimiter| Table { sheet: None, is_hidden: false, rows: part(text, delimiter) };
    Ok(DELIMITERS.map(table).into())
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

fn tidy(cell: &str) -> String {
    cell.trim().nfc().collect()
}

fn part(text: &str, delimiter: u8) -> Vec<Row> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    let (mut rows, mut number) = (Vec::new(), 0);
    for record in builder.from_reader(text.as_bytes()).records().map_while(Result::ok) {
        // The reader passes over empty lines, which are rows too.
        let start = record.position().map_or(0, |position| position.byte() as usize);
        number += 1 + text.as_bytes()[start..].iter().take_while(|&&byte| byte == b'\n').count();
        let cells: Vec<String> = record.iter().map(tidy).collect();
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
    rows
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

fn read_workbook(bytes: &[u8]) -> Result<Vec<Table>> {
    let mut book = calamine::open_workbook_auto_from_rs(Cursor::new(bytes))?;
    let (sheets, looks) = (book.sheets_metadata().to_vec(), looks::of(bytes)?);
    ensure!(looks.len() >= sheets.len(), "it is not clear what each of its sheets hides");
    let read = |(sheet, looks): (calamine::Sheet, Looks)| {
        let merged = match &mut book {
            Sheets::Xlsx(book) => book.merge_cells_by_sheet_name(&sheet.name)?,
            Sheets::Xlsb(book) => book.merge_cells_by_sheet_name(&sheet.name)?,
            Sheets::Xls(book) => book.merge_cells_by_sheet_name(&sheet.name)?,
            Sheets::Ods(_) => looks.merged.clone(),
        };
        let mut rows = rows_of(&book.worksheet_range(&sheet.name)?, &merged);
        for range in &looks.hidden_rows {
            let [first, end] = [range.start, range.end]
                .map(|at| rows.partition_point(|it| it.number <= at as usize));
            rows[first..end].iter_mut().for_each(|row| row.is_hidden = true);
        }
        for row in &mut rows {
            let is_hidden =
                |&at: &usize| looks.hidden_columns.iter().any(|it| it.contains(&(at as u32)));
            let is_struck = |&at: &usize| looks.is_struck(row.number as u32 - 1, at as u32);
            row.hidden_cells = (0..row.cells.len()).filter(is_hidden).collect();
            row.struck_cells = (0..row.cells.len()).filter(is_struck).collect();
        }
        Ok(Table {
            sheet: Some(sheet.name),
            is_hidden: sheet.visible != SheetVisible::Visible,
            rows,
        })
    };
    sheets.into_iter().zip(looks).filter(|it| it.0.typ == SheetType::WorkSheet).map(read).collect()
}

fn rows_of(range: &Range<Data>, merged: &[Dimensions]) -> Vec<Row> {
    let (top, left) = range.start().map_or((0, 0), |it| (it.0 as usize, it.1 as usize));
    let row = |(at, cells): (usize, &[Data])| {
        let cells = std::iter::repeat_n(String::new(), left).chain(cells.iter().map(text_of));
        Row { number: top + at + 1, cells: cells.collect(), ..Row::default() }
    };
    let mut rows = Vec::from_iter(range.rows().enumerate().map(row));
    for &Dimensions { start, end } in merged {
        let Some(text) = range.get_value(start).map(text_of) else { continue };
        let [first, last] = [start.1, end.1].map(|it| it as usize);
        let height = end.0.saturating_sub(start.0) as usize + 1;
        for row in rows.iter_mut().skip(start.0 as usize - top).take(height) {
            let is_alone =
                row.cells.iter().enumerate().all(|(at, it)| at == first || it.is_empty());
            row.merged.push(first..=last);
            row.is_banner = is_alone && last > first;
            row.cells.iter_mut().take(last + 1).skip(first).for_each(|it| it.clone_from(&text));
        }
    }
    rows.retain(|row| row.cells.iter().any(|cell| !cell.is_empty()));
    rows
}

fn text_of(cell: &Data) -> String {
    match cell {
        // Left to itself, it would be a count of days.
        Data::DateTime(time) => {
            let (year, month, day, hour, minute, ..) = time.to_ymd_hms_milli();
            match (time.as_f64() < 1.0, hour > 0 || minute > 0) {
                (true, _) => format!("{hour:02}:{minute:02}"),
                (false, false) => format!("{year}-{month:02}-{day:02}"),
                (false, true) => format!("{year}-{month:02}-{day:02} {hour:02}:{minute:02}"),
            }
        }
        other => tidy(&other.to_string()),
    }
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
