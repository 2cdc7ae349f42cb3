//! What a workbook hides, merges or strikes out. The library for its cells does not tell.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{BufReader, Cursor, Read},
    ops::Range,
};

use anyhow::{Context, Result};
use calamine::Dimensions;
use quick_xml::{Reader, events::Event};
use zip::ZipArchive;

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
}

impl Looks {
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
        _ if !bytes.starts_with(b"PK") => of_xls(bytes),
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
                let start = (rows.start, columns.start);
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
    if index_of(zip, "styles.xml").is_some() {
        visit(zip, "styles.xml", &mut take)?;
    }
    visit(zip, "content.xml", take)?;
    Ok(sheets)
}

/// An .xls is a stream of records, in which each sheet has a stretch of its own. See MS-XLS, 2.4.
fn of_xls(bytes: &[u8]) -> Result<Vec<Looks>> {
    const FONT: u32 = 0x31;
    const MORE: u32 = 0x3c;
    const COLUMNS: u32 = 0x7d;
    const SHEET: u32 = 0x85;
    const STYLE: u32 = 0xe0;
    const TEXTS: u32 = 0xfc;
    const SHARED_TEXT: u32 = 0xfd;
    const NUMBERS: u32 = 0xbd;
    /// A formula, two kinds of number, a text and a truth value.
    const CELLS: [u32; 5] = [0x6, 0x203, 0x27e, 0x204, 0x205];
    const ROW: u32 = 0x208;
    /// The cells of a conditional format, and then each of its rules.
    const AREAS: u32 = 0x1b0;
    const RULE: u32 = 0x1b1;
    let mut areas = Vec::new();
    let mut stream = Vec::new();
    cfb::CompoundFile::open(Cursor::new(bytes))?
        .open_stream("Workbook")?
        .read_to_end(&mut stream)?;
    let word =
        |at: usize| stream.get(at..at + 2).map_or(0, |it| u32::from(it[0]) | u32::from(it[1]) << 8);
    let (mut sheets, mut fonts, mut styles, mut texts) =
        (Vec::<(usize, Looks)>::new(), Vec::new(), Vec::new(), Vec::new());
    let next = |&at: &usize| Some(at + 4 + word(at + 2) as usize).filter(|&it| it < stream.len());
    for at in std::iter::successors(Some(0), next) {
        let field = |place: usize| word(at + 4 + 2 * place);
        let looks =
            sheets.iter_mut().filter(|it| it.0 <= at).max_by_key(|it| it.0).map(|it| &mut it.1);
        let is_in = |list: &[bool], at: u32| list.get(at as usize) == Some(&true);
        match (word(at), looks) {
            (TEXTS, _) => {
                let records = std::iter::successors(Some(at), next)
                    .take_while(|&it| it == at || word(it) == MORE);
                let body = |at: usize| stream.get(at + 4..at + 4 + word(at + 2) as usize);
                texts = struck_texts(records.filter_map(body), &fonts);
            }
            (NUMBERS, Some(looks)) => {
                let all = 0..word(at + 2).saturating_sub(6) / 6;
                let struck = all.filter(|&it| is_in(&styles, field(2 + 3 * it as usize)));
                looks.struck.extend(struck.map(|it| (field(0), field(1) + it)));
            }
            (AREAS, _) => {
                let area = |at| (field(at)..field(at + 1) + 1, field(at + 2)..field(at + 3) + 1);
                let count = field(6).min(word(at + 2) / 8) as usize;
                areas = Vec::from_iter((0..count).map(|it| area(7 + 4 * it)));
            }
            (RULE, Some(looks)) if is_striking_rule(|it| word(at + 4 + it)) => {
                looks.struck_areas.append(&mut areas)
            }
            (SHEET, _) => sheets.push(((field(0) | field(1) << 16) as usize, Looks::default())),
            // No font has the number 4.
            (FONT, _) => {
                fonts.resize(fonts.len() + 1 + usize::from(fonts.len() == 4), field(1) & 8 != 0)
            }
            (STYLE, _) => styles.push(fonts.get(field(0) as usize) == Some(&true)),
            (ROW, Some(looks)) if field(6) & 0x20 != 0 => looks.hidden_rows.push(span(field(0), 1)),
            (COLUMNS, Some(looks)) if field(4) & 1 != 0 => {
                looks.hidden_columns.push(field(0)..field(1) + 1)
            }
            (kind, Some(looks))
                if (kind == SHARED_TEXT || CELLS.contains(&kind)) && is_in(&styles, field(2))
                    || kind == SHARED_TEXT && is_in(&texts, field(3) | field(4) << 16) =>
            {
                looks.struck.insert((field(0), field(1)));
            }
            _ => {}
        }
    }
    Ok(sheets.into_iter().map(|it| it.1).collect())
}

/// Whether the rule that has these words, by their offsets, strikes out. See DXFN and DXFFntD in MS-XLS, 2.5.
fn is_striking_rule(word: impl Fn(usize) -> u32) -> bool {
    // Its font, if it has one, follows its format of numbers.
    let font = match (word(8) & 0x200, word(10) & 1) {
        (0, _) => 12,
        (_, 0) => 14,
        _ => 12 + word(12) as usize,
    };
    let [is_on, is_left] = [68, 88].map(|it| word(font + it) & 0x80 != 0);
    word(8) & 0x400 != 0 && is_on && !is_left
}

/// For each shared text of an .xls, whether any of it is in a font that strikes out. The list runs through these records.
fn struck_texts<'a>(records: impl Iterator<Item = &'a [u8]>, fonts: &[bool]) -> Vec<bool> {
    /// Each byte comes with its place in its record.
    fn number<'a>(
        bytes: &mut impl Iterator<Item = (usize, &'a u8)>,
        length: usize,
    ) -> Option<usize> {
        (0..length).try_fold(0, |sum, at| Some(sum | usize::from(*bytes.next()?.1) << (8 * at)))
    }
    let bytes = &mut records.flat_map(|it| it.iter().enumerate()).skip(8).peekable();
    let next = || {
        let (characters, mut flags) = (number(bytes, 2)?, number(bytes, 1)?);
        let runs = number(bytes, if flags & 8 == 0 { 0 } else { 2 })?;
        let phonetic = number(bytes, flags & 4)?;
        for _ in 0..characters {
            // A text that goes on in another record says anew how wide its characters are.
            if bytes.peek()?.0 == 0 {
                flags = number(bytes, 1)?;
            }
            number(bytes, 1 + (flags & 1))?;
        }
        let mut is_struck = false;
        for _ in 0..runs {
            is_struck |= fonts.get(number(bytes, 4)? >> 16) == Some(&true);
        }
        bytes.take(phonetic).for_each(drop);
        Some(is_struck)
    };
    std::iter::from_fn(next).collect()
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
