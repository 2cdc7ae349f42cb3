//! Lines for a spreadsheet, in which nobody's words may run as a formula.

use std::borrow::Cow;

use tidewater_core::api::Position;

use super::Table;

/// Without it, Excel does not take a file for UTF-8.
pub const BYTE_ORDER_MARK: &str = "\u{feff}";

/// Writes rows of any length.
pub struct Sheet(csv::Writer<Vec<u8>>);

impl Sheet {
    /// With no rows, for a file that scripts read too: it has quotes only where it needs them.
    pub fn plain() -> Sheet {
        Sheet(csv::Writer::from_writer(Vec::new()))
    }

    /// With no rows. Every cell will be in quotes.
    pub fn empty() -> Sheet {
        let mut builder = csv::WriterBuilder::new();
        builder.terminator(csv::Terminator::CRLF).quote_style(csv::QuoteStyle::Always);
        Sheet(builder.flexible(true).from_writer(Vec::new()))
    }

    /// Adds a row. Whatever a person has written must have been through [`text`].
    pub fn row<'a>(&mut self, cells: impl IntoIterator<Item = Cow<'a, str>>) {
        let cells = Vec::from_iter(cells);
        self.0.write_record(cells.iter().map(|it| it.as_bytes())).expect("it writes to memory");
    }

    /// All the rows.
    pub fn finish(self) -> String {
        let bytes = self.0.into_inner().expect("it writes to memory");
        String::from_utf8(bytes).expect("it was given only text")
    }
}

/// Words that a spreadsheet would take for a formula get an apostrophe.
pub fn text(words: &str) -> Cow<'_, str> {
    let is_formula = words.trim_start().starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']);
    if is_formula { format!("'{words}").into() } else { words.into() }
}

/// Latitude and longitude, to about a metre. They are numbers, and so keep their signs.
pub fn degrees(Position { lat_e7, lon_e7 }: Position) -> [String; 2] {
    [lat_e7, lon_e7].map(|it| format!("{:.5}", f64::from(it) / 1e7))
}

/// A log: its heading, an empty row, the names of the columns and a row for each line.
pub fn write(table: &Table) -> String {
    let (mut sheet, columns) = (Sheet::empty(), table.columns());
    let title = [(table.title(), String::new())];
    let boxes = title.into_iter().chain(table.heading()).chain(table.preparer());
    for (label, value) in boxes.chain([("", String::new())]) {
        let rest = std::iter::repeat_n("".into(), columns.len() - 2);
        sheet.row([label.into(), text(&value)].into_iter().chain(rest));
    }
    sheet.row(columns.map(Cow::from));
    for (line, number) in table.log.lines.iter().zip(1_u32..) {
        let cells = table.cells(line);
        let [latitude, longitude] = cells.position.unwrap_or_default();
        sheet.row([
            number.to_string().into(),
            cells.sent.into(),
            cells.arrived.into(),
            text(&line.group_name),
            text(&line.from),
            text(&cells.to),
            line.sender.map(|_| line.id.to_string()).unwrap_or_default().into(),
            text(&line.text),
            latitude.into(),
            longitude.into(),
            text(&cells.acknowledged.join("; ")),
            text(&line.notes.join("; ")),
        ]);
    }
    BYTE_ORDER_MARK.to_owned() + &sheet.finish()
}
