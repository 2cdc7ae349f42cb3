//! An .xls is a stream of records, in which each sheet has a stretch of its own. See MS-XLS, 2.4.

use std::{
    collections::BTreeMap,
    io::{Cursor, Read},
};

use anyhow::Result;

use super::{Looks, Shown, span};

const FONT: u32 = 0x31;
const FORMAT: u32 = 0x41e;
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

pub fn of(bytes: &[u8]) -> Result<Vec<Looks>> {
    let (mut areas, mut codes, mut formats) = (Vec::new(), BTreeMap::new(), Vec::new());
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
        let mut looks =
            sheets.iter_mut().filter(|it| it.0 <= at).max_by_key(|it| it.0).map(|it| &mut it.1);
        let is_in = |list: &[bool], at: u32| list.get(at as usize) == Some(&true);
        let count = match word(at) {
            NUMBERS => word(at + 2).saturating_sub(6) / 6,
            kind => u32::from(kind == SHARED_TEXT || CELLS.contains(&kind)),
        };
        for next in 0..count {
            let (Some(looks), cell) = (&mut looks, (field(0), field(1) + next)) else { break };
            looks.has_value_at(cell);
            let format = formats.get(field(2 + 3 * next as usize) as usize);
            let code = format.and_then(|it| codes.get(it)).filter(|_| word(at) != SHARED_TEXT);
            looks.numbers.extend(code.map(|it: &String| (cell, Shown::Format(it.clone()))));
        }
        match (word(at), looks) {
            (FORMAT, _) => {
                codes.insert(field(0), format_code(|it| word(at + 4 + it)));
            }
            (TEXTS, _) => {
                let records = std::iter::successors(Some(at), next)
                    .take_while(|&it| it == at || word(it) == MORE);
                let body = |at: usize| stream.get(at + 4..at + 4 + word(at + 2) as usize);
                texts = struck_texts(records.filter_map(body), &fonts);
            }
            (NUMBERS, Some(looks)) => {
                let struck = (0..count).filter(|&it| is_in(&styles, field(2 + 3 * it as usize)));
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
            (STYLE, _) => {
                styles.push(fonts.get(field(0) as usize) == Some(&true));
                formats.push(field(1));
            }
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

/// The code in the record that has these words, by their offsets. Its characters have one byte each, or two.
fn format_code(word: impl Fn(usize) -> u32) -> String {
    let (step, mask) = if word(4) & 1 == 0 { (1, 0xff) } else { (2, 0xffff) };
    let units = (0..word(2).min(u8::MAX.into()) as usize).map(|at| word(5 + step * at) & mask);
    units.filter_map(char::from_u32).collect()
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
