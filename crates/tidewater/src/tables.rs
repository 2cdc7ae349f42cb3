//! The CSV files of kits, charters and desks. People open them in spreadsheets, and may save them again.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use csv::StringRecord;
use serde::{Deserialize, Deserializer, Serialize, de::DeserializeOwned};

use crate::{
    folder::write_private,
    logbook::csv::{BYTE_ORDER_MARK, Sheet, text},
};

/// The headings and a line for each row, in which no cell can run as a formula.
pub fn to_csv<T: Serialize>(rows: impl IntoIterator<Item = T>) -> Result<String> {
    // The library turns a struct into cells only by writing it.
    let mut bare = csv::Writer::from_writer(Vec::new());
    rows.into_iter().try_for_each(|row| bare.serialize(row))?;
    let (bare, mut sheet) = (bare.into_inner()?, Sheet::plain());
    for cells in csv::ReaderBuilder::new().has_headers(false).from_reader(&bare[..]).records() {
        sheet.row(
            cells?
                .iter()
                .map(|it| if is_guarded(it) { format!("'{it}").into() } else { it.into() }),
        );
    }
    let lines = sheet.finish();
    // A spreadsheet needs the mark only for other letters, and a script may not expect it.
    Ok(if lines.is_ascii() { lines } else { format!("{BYTE_ORDER_MARK}{lines}") })
}

/// Whether a cell is written behind one more apostrophe.
fn is_guarded(cell: &str) -> bool {
    let bare = cell.trim_start_matches('\'');
    text(bare) != bare
}

pub fn write_csv<T: Serialize>(path: &Path, rows: impl IntoIterator<Item = T>) -> Result<()> {
    write_private(path, to_csv(rows)?.as_bytes())
}

pub fn read_csv<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let bytes = fs::read(path).with_context(|| format!("can't read {}", path.display()))?;
    from_csv(&bytes).with_context(|| format!("{} is damaged; put back a copy", path.display()))
}

pub fn from_csv<T: DeserializeOwned>(bytes: &[u8]) -> csv::Result<Vec<T>> {
    let mut reader = csv::Reader::from_reader(bytes);
    let headings = reader.headers()?.clone();
    let row = |cells: StringRecord| {
        let bare =
            cells.iter().map(|it| it.strip_prefix('\'').filter(|it| is_guarded(it)).unwrap_or(it));
        StringRecord::from_iter(bare).deserialize(Some(&headings))
    };
    reader.records().map(|cells| row(cells?)).collect()
}

/// A spreadsheet saves `true` as `TRUE`.
pub fn any_case<'de, D: Deserializer<'de>>(cell: D) -> Result<bool, D::Error> {
    String::deserialize(cell)?.to_lowercase().parse().map_err(serde::de::Error::custom)
}
