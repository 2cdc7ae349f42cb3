//! Which rows of a workbook are hidden, by hand or by a filter. The library for its cells does not tell.

use std::{
    collections::BTreeMap,
    io::{BufReader, Cursor},
    ops::Range,
};

use anyhow::Result;
use quick_xml::{Reader, events::Event};
use zip::ZipArchive;

/// By the name of each sheet: the numbers of those rows, from 1.
pub type Hidden = BTreeMap<String, Vec<Range<usize>>>;

type Zip<'a> = ZipArchive<Cursor<&'a [u8]>>;
type Attribute<'a> = &'a dyn Fn(&str) -> String;

/// None for the binary formats, .xls and .xlsb.
pub fn rows(bytes: &[u8]) -> Result<Option<Hidden>> {
    let Ok(mut zip) = ZipArchive::new(Cursor::new(bytes)) else { return Ok(None) };
    if zip.index_for_name("xl/workbook.xml").is_some() {
        return of_xlsx(&mut zip).map(Some);
    }
    zip.index_for_name("content.xml").map(|_| of_ods(&mut zip)).transpose()
}

fn of_xlsx(zip: &mut Zip) -> Result<Hidden> {
    let (mut names, mut parts, mut hidden) = (BTreeMap::new(), Vec::new(), Hidden::new());
    visit(zip, "xl/workbook.xml", |tag, get| {
        names.extend((tag == "sheet").then(|| (get("id"), get("name"))));
    })?;
    visit(zip, "xl/_rels/workbook.xml.rels", |_, get| {
        parts.extend(names.remove(&get("Id")).map(|name| (name, get("Target"))));
    })?;
    for (name, target) in parts {
        let part = format!("xl/{}", target.trim_start_matches('/').trim_start_matches("xl/"));
        let (rows, mut number) = (hidden.entry(name).or_default(), 0_usize);
        visit(zip, &part, |tag, get| {
            if tag == "row" {
                number = get("r").parse().unwrap_or(number.saturating_add(1));
                let is_hidden = matches!(&*get("hidden"), "1" | "true");
                rows.extend(is_hidden.then_some(number..number.saturating_add(1)));
            }
        })?;
    }
    Ok(hidden)
}

fn of_ods(zip: &mut Zip) -> Result<Hidden> {
    let (mut hidden, mut sheet, mut next) = (Hidden::new(), String::new(), 1_usize);
    visit(zip, "content.xml", |tag, get| match tag {
        "table" => (sheet, next) = (get("name"), 1),
        "table-row" => {
            let rows = next..next.saturating_add(get("number-rows-repeated").parse().unwrap_or(1));
            next = rows.end;
            if matches!(&*get("visibility"), "collapse" | "filter") {
                hidden.entry(sheet.clone()).or_default().push(rows);
            }
        }
        _ => {}
    })?;
    Ok(hidden)
}

/// Gives each element of a part, and its attributes, by their names without a prefix.
fn visit(zip: &mut Zip, part: &str, mut take: impl FnMut(&str, Attribute)) -> Result<()> {
    let (mut xml, mut buffer) = (Reader::from_reader(BufReader::new(zip.by_name(part)?)), vec![]);
    loop {
        match xml.read_event_into(&mut buffer)? {
            Event::Start(tag) | Event::Empty(tag) => take(tag.local_name().as_ref(), &|name| {
                let found =
                    tag.attributes().flatten().find(|it| it.key.local_name().as_ref() == name);
                let value = found
                    .and_then(|it| Some(quick_xml::escape::unescape(&it.value).ok()?.into_owned()));
                value.unwrap_or_default()
            }),
            Event::Eof => return Ok(()),
            _ => {}
        }
        buffer.clear();
    }
}
