//! A text in about half of its bytes, by one fixed prefix code.
//!
//! A relay sends a text two dozen times in a row, so its length decides both the air and the wait. The code
//! has no memory: what a letter costs depends on nothing else in the text. So words that another has chosen,
//! as in a quote, can't be used to guess the rest by its length. See `journal/steady-tail.md`.
//!
//! Stored messages are in it, so it never changes.

use std::sync::LazyLock;

/// The bytes that take 3 bits, 4 bits and so on, as in prose in Latin letters. Their codes count up in this order.
const LETTERS: [&[u8]; 8] = [
    b" e",
    b"ainost",
    b"dhlr",
    b"cfgmpuwy",
    b",.bv",
    b"'01k",
    b"\n-23456789?AISTx",
    b"!\"()/:BCDEFGHJKLMNOPQRUVWXYZjqz\xc3",
];
const FEWEST_BITS: u32 = 3;
/// Any other byte follows this code, which is the one that is left.
const ESCAPE: Code = Code { value: 0b11_1111, bits: 6 };
/// What it begins with, as no UTF-8 does.
const MARK: Code = Code { value: 0b10, bits: 2 };
const MOST_BITS: u32 = ESCAPE.bits + 8;

#[derive(Clone, Copy)]
struct Code {
    value: u32,
    bits: u32,
}

/// That of each byte.
static CODES: LazyLock<[Code; 256]> = LazyLock::new(|| {
    let escaped = |byte| Code { value: ESCAPE.value << 8 | byte as u32, bits: MOST_BITS };
    let mut codes = std::array::from_fn(escaped);
    for (first, letters) in rows() {
        for (value, &letter) in (first.value..).zip(letters) {
            codes[usize::from(letter)] = Code { value, ..first };
        }
    }
    codes
});

/// Each row of [`LETTERS`], with its first code.
fn rows() -> impl Iterator<Item = (Code, &'static [u8])> {
    (FEWEST_BITS..).zip(LETTERS).scan(0, |next, (bits, letters)| {
        let value = std::mem::replace(next, (*next + letters.len() as u32) << 1);
        Some((Code { value, bits }, letters))
    })
}

/// Whether a text gains by it. Those in other scripts don't.
pub fn shortens(text: &str) -> bool {
    write(text.as_bytes()).len() < text.len()
}

/// Whether these bytes are meant as shorthand, and not as UTF-8.
pub fn is_marked(bytes: &[u8]) -> bool {
    bytes.first().is_some_and(|&it| u32::from(it) >> (8 - MARK.bits) == MARK.value)
}

/// The mark, each byte's code, and ones to the end of the last byte.
pub fn write(text: &[u8]) -> Vec<u8> {
    let (mut out, mut held) = (Vec::with_capacity(text.len()), MARK);
    let codes = text.iter().map(|&byte| CODES[usize::from(byte)]);
    for Code { value, bits } in codes.chain([Code { value: 0x7f, bits: 7 }]) {
        held = Code { value: held.value << bits | value, bits: held.bits + bits };
        while held.bits >= 8 {
            held.bits -= 8;
            out.push((held.value >> held.bits) as u8);
        }
    }
    out
}

/// The reverse, if these are the very bytes that [`write`] gives.
pub fn read(bytes: &[u8]) -> Option<Vec<u8>> {
    let (mut text, mut at) = (Vec::with_capacity(2 * bytes.len()), MARK.bits as usize);
    loop {
        let window = std::array::from_fn(|it| bytes.get(at / 8 + it).copied().unwrap_or(0xff));
        let next = |bits| u32::from_be_bytes(window) << (at % 8) >> (u32::BITS - bits);
        let letter =
            rows().find_map(|(first, row)| row.get((next(first.bits) - first.value) as usize));
        let byte = letter.copied().unwrap_or(next(MOST_BITS) as u8);
        at += CODES[usize::from(byte)].bits as usize;
        if at > 8 * bytes.len() {
            return (write(&text) == bytes).then_some(text);
        }
        text.push(byte);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_pair_of_bytes_comes_back_and_has_one_spelling() {
        for pair in (0..=u16::MAX).map(u16::to_be_bytes) {
            let short = write(&pair);
            assert!(is_marked(&short) && std::str::from_utf8(&short).is_err());
            assert_eq!(read(&short).unwrap(), pair);
            assert_ne!(read(&[&short[..], &[0xff]].concat()), Some(pair.to_vec()));
        }
        assert_eq!(read(&[0b1011_1111, b'~']).unwrap(), b"~");
        assert_eq!(read(&[0b1011_1111, b'e']), None);
    }

    #[test]
    fn prose_in_latin_letters_takes_under_two_thirds_and_other_scripts_are_left_alone() {
        for text in [
            "The bridge on Route 9 is out. Send two boats to the school, and tell the clinic.",
            "El puente está cerrado. Manden dos lanchas a la escuela y avisen a la clínica.",
        ] {
            assert!(3 * write(text.as_bytes()).len() < 2 * text.len(), "{text}");
        }
        assert!(!["", "OK", "Мост закрыт", "橋は通れません"].into_iter().any(shortens));
    }
}
