//! Reads the cells of a workbook as its author sees them, in memory that does not grow with the gaps between them.

use std::{collections::BTreeMap, io::Cursor};

use anyhow::{Result, ensure};
use calamine::{Data, Dimensions, Reader, SheetType, SheetVisible, Sheets};

use super::{
    looks::{self, Looks, Shown},
    sheet::{FarCell, MOST_COLUMNS, Row, Table, tidy},
};

/// The library spreads each sheet of an .ods or .xls over a whole rectangle, at 32 bytes a cell.
/// This is room for 16,000 people in every column that is read.
const MOST_SPREAD_CELLS: u64 = 16_000 * MOST_COLUMNS as u64;

type Book<'a> = Sheets<Cursor<&'a [u8]>>;
/// A cell's row and column, from 0, and its text.
type Cell = ((u32, u32), String);

pub fn read(bytes: &[u8]) -> Result<Vec<Table>> {
    let looks = looks::of(bytes)?;
    if looks.iter().map(Looks::spread).sum::<u64>() > MOST_SPREAD_CELLS {
        let (at, widest) = (1..).zip(&looks).max_by_key(|it| it.1.spread()).expect("it has cells");
        return Err(FarCell { sheet: Some(at.to_string()), place: widest.farthest() }.into());
    }
    let mut book = calamine::open_workbook_auto_from_rs(Cursor::new(bytes))?;
    let sheets = book.sheets_metadata().to_vec();
    ensure!(looks.len() >= sheets.len(), "it is not clear what each of its sheets hides");
    let read = |(sheet, looks): (calamine::Sheet, Looks)| {
        let merged = match &mut book {
            Sheets::Xlsx(book) => book.merge_cells_by_sheet_name(&sheet.name)?,
            Sheets::Xlsb(book) => book.merge_cells_by_sheet_name(&sheet.name)?,
            Sheets::Xls(book) => book.merge_cells_by_sheet_name(&sheet.name)?,
            Sheets::Ods(_) => looks.merged.clone(),
        };
        let (cells, far): (Vec<_>, Vec<_>) = cells_of(&mut book, &sheet.name, &looks)?
            .into_iter()
            .filter(|it| !it.1.is_empty())
            .partition(|it| (it.0.1 as usize) < MOST_COLUMNS);
        let mut rows = rows_of(cells);
        merged.iter().for_each(|it| merge(&mut rows, it));
        for range in &looks.hidden_rows {
            between(&mut rows, range.start, range.end)
                .iter_mut()
                .for_each(|it| it.is_hidden = true);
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
            far_cell: far.first().map(|it| it.0),
        })
    };
    sheets.into_iter().zip(looks).filter(|it| it.0.typ == SheetType::WorkSheet).map(read).collect()
}

fn cells_of(book: &mut Book, sheet: &str, looks: &Looks) -> Result<Vec<Cell>> {
    let Sheets::Xlsx(book) = book else {
        let range = book.worksheet_range(sheet)?;
        let (top, left) = range.start().unwrap_or_default();
        let cell = |(row, column, value)| {
            let place = (top + row as u32, left + column as u32);
            (place, text_of(value, looks.numbers.get(&place)))
        };
        return Ok(range.used_cells().map(cell).collect());
    };
    let (mut reader, mut cells) = (book.worksheet_cells_reader(sheet)?, Vec::new());
    let formats = reader.styles().iter().map(|it| it.number_format.as_ref());
    let formats = Vec::from_iter(formats.map(|it| Some(Shown::Format(it?.format_code.clone()))));
    while let Some((cell, style)) = reader.next_cell_with_style_id()? {
        let shown = formats.get(style).and_then(Option::as_ref);
        let text = text_of(&cell.get_value().clone().into(), shown);
        cells.extend((!text.is_empty()).then(|| (cell.get_position(), text)));
    }
    Ok(cells)
}

/// The rows that have any of these cells, all of one width.
fn rows_of(cells: Vec<Cell>) -> Vec<Row> {
    let width = cells.iter().map(|it| it.0.1 as usize + 1).max().unwrap_or_default();
    let mut rows = BTreeMap::new();
    for ((row, column), text) in cells {
        rows.entry(row).or_insert_with(|| vec![String::new(); width])[column as usize] = text;
    }
    let row = |(at, cells)| Row { number: at as usize + 1, cells, ..Row::default() };
    rows.into_iter().map(row).collect()
}

/// Those from the row `first` to the one before `end`, counted from 0.
fn between(rows: &mut [Row], first: u32, end: u32) -> &mut [Row] {
    let [first, end] = [first, end].map(|at| rows.partition_point(|it| it.number <= at as usize));
    &mut rows[first..end.max(first)]
}

/// Gives each part of a merged cell the whole one's text.
fn merge(rows: &mut [Row], &Dimensions { start, end }: &Dimensions) {
    let rows = between(rows, start.0, end.0.saturating_add(1));
    let [first, last] = [start.1, end.1].map(|it| it as usize);
    let top = rows.first().filter(|it| it.number == start.0 as usize + 1);
    let text = top.map_or("", |it| it.cell(first)).to_owned();
    for row in rows {
        let is_alone = row.cells.iter().enumerate().all(|(at, it)| at == first || it.is_empty());
        row.merged.push(first..=last);
        row.is_banner = is_alone && last > first;
        row.cells.iter_mut().take(last + 1).skip(first).for_each(|it| it.clone_from(&text));
    }
}

fn text_of(cell: &Data, shown: Option<&Shown>) -> String {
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
        Data::Int(_) | Data::Float(_) => {
            let plain = cell.to_string();
            shown.and_then(|it| as_shown(&plain, it)).unwrap_or(plain)
        }
        other => tidy(&other.to_string()),
    }
}

/// A whole number with the zeros and letters that are shown around it, as the call signs 007 and K07 are.
fn as_shown(number: &str, shown: &Shown) -> Option<String> {
    let value = number.parse::<u64>().ok()?;
    let text = match shown {
        Shown::Text(text) => text.clone(),
        Shown::Format(code) => {
            let (mut pieces, mut is_quoted, mut chars) = (Vec::new(), false, code.chars());
            while let Some(char) = chars.next() {
                match char {
                    '"' => is_quoted = !is_quoted,
                    _ if is_quoted => pieces.push(Some(char)),
                    '\\' => pieces.push(Some(chars.next()?)),
                    '-' | ' ' => pieces.push(Some(char)),
                    '0' => pieces.push(None),
                    _ => return None,
                }
            }
            let width = pieces.iter().filter(|it| it.is_none()).count();
            let digits = format!("{value:0width$}");
            // The first place takes the digits for which there is no other.
            let (mut rest, mut count) = (digits.chars(), digits.len() + 1 - width);
            let mut fill = || rest.by_ref().take(std::mem::replace(&mut count, 1)).collect();
            pieces.iter().map(|it| it.map_or_else(&mut fill, String::from)).collect()
        }
    };
    let digits = String::from_iter(text.chars().filter(char::is_ascii_digit));
    (digits.parse() == Ok(value) && !text.contains([',', '.', ';'])).then(|| tidy(&text))
}
