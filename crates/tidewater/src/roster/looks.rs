//! What a workbook hides, merges or strikes out, and how it shows numbers. The library for its cells does not tell.

mod xls;

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{BufReader, Cursor},
    ops::Range,
};

use anyhow::{Context, Result};
use calamine::Dimensions;
use quick_xml::{Reader, events::Event};
use zip::ZipArchive;

use super::sheet::MOST_COLUMNS;

/// That of one sheet. Rows and columns count from 0.
#[derive(Default)]
pub struct Looks {
    /// By hand, or by a filter.
    pub hidden_rows: Vec<Range<u32>>,
    pub hidden_columns: Vec<Range<u32>>,
    /// The cells that are struck out, wholly or in part, by row and column.
    struck: BTreeSet<(u32, u32)>,
    /// The rows and columns of those that are struck out together, or that a condition may strike out.
    struck_areas: Vec<(Range<u32>, Range<u32>)>,
    /// Only for .ods, since the library has the others'.
    pub merged: Vec<Dimensions>,
    /// How each number is shown, by row and column. The library has that for .xlsx.
    pub numbers: BTreeMap<(u32, u32), Shown>,
    /// The lowest cell that has a value, and the one that is furthest right. Not for .xlsx, which is read cell by cell.
    extremes: [(u32, u32); 2],
}

pub enum Shown {
    /// A code such as 000.
    Format(String),
    Text(String),
}

impl Looks {
    /// How many cells the rectangle has that holds all of its values.
    pub fn spread(&self) -> u64 {
        let [lowest, rightmost] = self.extremes;
        (u64::from(lowest.0) + 1).saturating_mul(u64::from(rightmost.1) + 1).min(u32::MAX.into())
    }

    /// The cell that does most to make it so large.
    pub fn farthest(&self) -> (u32, u32) {
        let [lowest, rightmost] = self.extremes;
        if rightmost.1 as usize >= MOST_COLUMNS { rightmost } else { lowest }
    }

    fn has_value_at(&mut self, cell: (u32, u32)) {
        let [lowest, rightmost] = &mut self.extremes;
        *lowest = cell.max(*lowest);
        *rightmost = if cell.1 > rightmost.1 { cell } else { *rightmost };
    }

    /// Whether a cell has words that are struck out, or that may be. No condition is worked out.
    pub fn is_struck(&self, row: u32, column: u32) -> bool {
        self.struck.contains(&(row, column))
            || self.struck_areas.iter().any(|it| it.0.contains(&row) && it.1.contains(&column))
    }
}

/// What [`visit`] calls a run of text, and its one attribute.
const TEXT: &str = "#text";

type Zip<'a> = ZipArchive<Cursor<&'a [u8]>>;
type Attribute<'a> = &'a dyn Fn(&str) -> String;

/// That of each sheet, in the workbook's order. It fails for .xlsb.
pub fn of(bytes: &[u8]) -> Result<Vec<Looks>> {
    match ZipArchive::new(Cursor::new(bytes)) {
        _ if !bytes.starts_with(b"PK") => xls::of(bytes),
        Ok(mut zip) if index_of(&zip, "xl/workbook.xml").is_some() => of_xlsx(&mut zip),
        zip => of_ods(&mut zip?),
    }
}

/// Some programs write a part's path with backslashes, or in another case.
fn index_of(zip: &Zip, part: &str) -> Option<usize> {
    zip.file_names()
        .position(|it| it.is_ok_and(|it| it.replace('\\', "/").eq_ignore_ascii_case(part)))
}

fn span(first: u32, count: u32) -> Range<u32> {
    first..first.saturating_add(count)
}

fn of_xlsx(zip: &mut Zip) -> Result<Vec<Looks>> {
    let (mut ids, mut parts, styles) = (Vec::new(), BTreeMap::new(), struck_styles(zip)?);
    let texts = struck_among(zip, "xl/sharedStrings.xml", "si")?;
    let conditions = struck_among(zip, "xl/styles.xml", "dxf")?;
    visit(zip, "xl/workbook.xml", |tag, get| ids.extend((tag == "sheet").then(|| get("id"))))?;
    visit(zip, "xl/_rels/workbook.xml.rels", |_, get| _ = parts.insert(get("Id"), get("Target")))?;
    let read = |id: &String| {
        let target = parts.get(id).context("a sheet is missing")?;
        let part = format!("xl/{}", target.trim_start_matches('/').trim_start_matches("xl/"));
        let (mut looks, mut rows, mut columns) = (Looks::default(), 0..0, 0..0);
        let (mut is_shared, mut is_inline, mut areas) = (false, false, String::new());
        visit(zip, &part, |tag, get| {
            let is_in = |list: &[bool], name| {
                get(name).parse().is_ok_and(|it: usize| list.get(it) == Some(&true))
            };
            let place = |name| get(name).parse::<u32>().ok()?.checked_sub(1);
            let is_hidden =
                |size| matches!(&*get("hidden"), "1" | "true") || get(size).parse() == Ok(0.0);
            match tag {
                "col" if is_hidden("width") => {
                    looks
                        .hidden_columns
                        .extend(place("min").zip(place("max")).map(|it| it.0..it.1 + 1));
                }
                "row" => {
                    (rows, columns) = (span(place("r").unwrap_or(rows.end), 1), 0..0);
                    looks.hidden_rows.extend(is_hidden("ht").then(|| rows.clone()));
                }
                "c" => {
                    columns = span(column_of(&get("r")).unwrap_or(columns.end), 1);
                    is_shared = get("t") == "s";
                }
                "conditionalFormatting" => areas = get("sqref"),
                "cfRule" if is_in(&conditions, "dxfId") => {
                    looks.struck_areas.extend(areas.split(' ').map(area));
                }
                _ => {}
            }
            let is_struck = match tag {
                "c" => is_in(&styles, "s"),
                TEXT => std::mem::take(&mut is_shared) && is_in(&texts, TEXT),
                "strike" => is_inline && is_on(get),
                _ => false,
            };
            is_inline = tag == "is" || is_inline && !matches!(tag, "c" | "extLst");
            looks.struck.extend(is_struck.then_some((rows.start, columns.start)));
        })?;
        Ok(looks)
    };
    ids.iter().map(read).collect()
}

/// That of a cell such as AB12.
fn column_of(cell: &str) -> Option<u32> {
    let mut letters = cell.bytes().take_while(u8::is_ascii_uppercase);
    letters
        .try_fold(0_u32, |sum, it| sum.checked_mul(26)?.checked_add(u32::from(it - b'A') + 1))?
        .checked_sub(1)
}

/// The rows and columns of B2:C9, of B2, or of B:C.
fn area(cells: &str) -> (Range<u32>, Range<u32>) {
    let (first, last) = cells.split_once(':').unwrap_or((cells, cells));
    let row_of =
        |it: &str| it.trim_start_matches(char::is_alphabetic).parse::<u32>().ok()?.checked_sub(1);
    let between = |of: &dyn Fn(&str) -> Option<u32>| {
        of(first).unwrap_or(0)..of(last).map_or(u32::MAX, |it| it + 1)
    };
    (between(&row_of), between(&column_of))
}

fn is_on(get: Attribute) -> bool {
    !matches!(&*get("val"), "0" | "false")
}

/// For each element with this name in a part of an .xlsx, whether it strikes anything out.
fn struck_among(zip: &mut Zip, part: &str, name: &str) -> Result<Vec<bool>> {
    let mut all = Vec::new();
    if index_of(zip, part).is_some() {
        visit(zip, part, |tag, get| match all.last_mut() {
            Some(last) if tag == "strike" => *last |= is_on(get),
            _ => all.extend((tag == name).then_some(false)),
        })?;
    }
    Ok(all)
}

/// For each style of an .xlsx, whether it strikes its cell out.
fn struck_styles(zip: &mut Zip) -> Result<Vec<bool>> {
    let (mut list, mut fonts, mut styles) = (String::new(), Vec::new(), Vec::new());
    if index_of(zip, "xl/styles.xml").is_some() {
        visit(zip, "xl/styles.xml", |tag, get| match (&*list, tag) {
            (_, "fonts" | "cellXfs" | "cellStyleXfs" | "dxfs") => list = tag.to_owned(),
            ("fonts", "font") => fonts.push(false),
            ("fonts", "strike") => {
                fonts.pop();
                fonts.push(is_on(get));
            }
            ("cellXfs", "xf") => styles
                .push(get("fontId").parse().is_ok_and(|it: usize| fonts.get(it) == Some(&true))),
            _ => {}
        })?;
    }
    Ok(styles)
}

fn of_ods(zip: &mut Zip) -> Result<Vec<Looks>> {
    let (mut sheets, mut rows, mut columns) = (Vec::<Looks>::new(), 0..0, 0..0);
    let (mut style, mut struck) = (String::new(), BTreeSet::new());
    // A cell with no style of its own has that of its row, or else of its column.
    let (mut row_style, mut struck_columns) = (String::new(), Vec::<Range<u32>>::new());
    let mut is_number = false;
    let mut take = |tag: &str, get: Attribute| {
        let count = |name| get(name).parse::<u32>().unwrap_or(1).max(1);
        let is_hidden = || matches!(&*get("visibility"), "collapse" | "filter");
        match (tag, sheets.last_mut()) {
            ("style" | "default-style", _) => {
                style = get("name");
                struck.contains(&get("parent-style-name")).then(|| struck.insert(style.clone()));
            }
            ("map", _) if struck.contains(&get("apply-style-name")) => {
                _ = struck.insert(style.clone())
            }
            ("span", Some(looks)) if struck.contains(&get("style-name")) => {
                looks.struck.insert((rows.start, columns.start));
            }
            ("text-properties", _) if !matches!(&*get("text-line-through-style"), "" | "none") => {
                struck.extend((!style.is_empty()).then(|| style.clone()));
            }
            (TEXT, Some(looks)) if std::mem::take(&mut is_number) => {
                looks.numbers.insert((rows.start, columns.start), Shown::Text(get(TEXT)));
            }
            ("table", _) => {
                sheets.push(Looks::default());
                (rows, columns, struck_columns) = (0..0, 0..0, Vec::new());
            }
            ("table-column", Some(looks)) => {
                columns = span(columns.end, count("number-columns-repeated"));
                looks.hidden_columns.extend(is_hidden().then(|| columns.clone()));
                struck_columns.extend(
                    struck.contains(&get("default-cell-style-name")).then(|| columns.clone()),
                );
            }
            ("table-row", Some(looks)) => {
                (rows, columns) = (span(rows.end, count("number-rows-repeated")), 0..0);
                looks.hidden_rows.extend(is_hidden().then(|| rows.clone()));
                row_style = get("default-cell-style-name");
            }
            ("table-cell" | "covered-table-cell", Some(looks)) => {
                columns = span(columns.end, count("number-columns-repeated"));
                let (start, kind) = ((rows.start, columns.start), get("value-type"));
                is_number = kind == "float";
                if !kind.is_empty() || !get("formula").is_empty() {
                    looks.has_value_at((rows.end.saturating_sub(1), columns.end - 1));
                }
                let last = |first: u32, name| first.saturating_add(count(name) - 1);
                let end =
                    (last(start.0, "number-rows-spanned"), last(start.1, "number-columns-spanned"));
                looks.merged.extend((end != start).then_some(Dimensions { start, end }));
                let areas =
                    match [get("style-name"), row_style.clone()].iter().find(|it| !it.is_empty()) {
                        Some(own) => Vec::from_iter(struck.contains(own).then(|| columns.clone())),
                        None => Vec::from_iter(
                            struck_columns
                                .iter()
                                .map(|it| it.start.max(columns.start)..it.end.min(columns.end)),
                        ),
                    };
                let areas = areas.into_iter().filter(|it| !it.is_empty());
                looks.struck_areas.extend(areas.map(|it| (rows.clone(), it)));
            }
            _ => {}
        }
    };
    index_of(zip, "styles.xml").map(|_| visit(zip, "styles.xml", &mut take)).transpose()?;
    visit(zip, "content.xml", take)?;
    Ok(sheets)
}

/// Gives each element of a part, and its attributes, by their names without a prefix.
fn visit(zip: &mut Zip, part: &str, mut take: impl FnMut(&str, Attribute)) -> Result<()> {
    let part = index_of(zip, part).with_context(|| format!("{part} is missing"))?;
    let (mut xml, mut buffer) = (Reader::from_reader(BufReader::new(zip.by_index(part)?)), vec![]);
    loop {
        match xml.read_event_into(&mut buffer)? {
            Event::Start(tag) | Event::Empty(tag) => take(tag.local_name().as_ref(), &|name| {
                let found =
                    tag.attributes().flatten().find(|it| it.key.local_name().as_ref() == name);
                let value = found
                    .and_then(|it| Some(quick_xml::escape::unescape(&it.value).ok()?.into_owned()));
                value.unwrap_or_default()
            }),
            Event::Text(text) if !text.trim().is_empty() => take(TEXT, &|_| text.trim().to_owned()),
            Event::Eof => return Ok(()),
            _ => {}
        }
        buffer.clear();
    }
}
