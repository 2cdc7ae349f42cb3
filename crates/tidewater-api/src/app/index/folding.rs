//! What a search overlooks. `web/js/words/text.js` does the same, and one list of cases tests both.

use unicode_normalization::UnicodeNormalization;

/// Takes away case, the shapes that a keyboard chooses unasked, and the marks that people leave out when
/// they type in a hurry: those of Latin, Greek, Cyrillic, Hebrew and Arabic. In other scripts a mark is
/// a vowel or makes another letter.
pub(super) fn fold(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase().replace('`', "'").replace('\0', " ");
    }
    let mut plain = String::with_capacity(text.len());
    // Taken apart, this accent would become a space.
    for c in text.replace('´', "'").nfkd().flat_map(char::to_lowercase) {
        match spelling(c) {
            Some(letters) => plain.push_str(letters),
            None => plain.push(c),
        }
    }
    plain.nfc().collect()
}

fn spelling(c: char) -> Option<&'static str> {
    let digit = |zero: char| &"0123456789"[c as usize - zero as usize..][..1];
    Some(match c {
        '\u{300}'..='\u{36f}' | '\u{591}'..='\u{5bd}' | '\u{5bf}' | '\u{5c1}' | '\u{5c2}' => "",
        '\u{640}' | '\u{64b}'..='\u{655}' | '\u{670}' | '\u{61c}' | '\u{ad}' | '\u{feff}' => "",
        '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' => "",
        '\u{fe0e}' | '\u{fe0f}' => "",
        '‘' | '’' | '‚' | '‛' | 'ʼ' | 'ʻ' | '′' | '`' | '\u{5f3}' => "'",
        '“' | '”' | '„' | '‟' | '«' | '»' | '\u{5f4}' => "\"",
        '\u{2010}'..='\u{2015}' | '−' | '\u{5be}' => "-",
        '\u{660}'..='\u{669}' => digit('\u{660}'),
        '\u{6f0}'..='\u{6f9}' => digit('\u{6f0}'),
        '\u{649}' | '\u{6cc}' => "\u{64a}",
        '\u{6a9}' => "\u{643}",
        '\u{629}' => "\u{647}",
        'ß' => "ss",
        'æ' => "ae",
        'œ' => "oe",
        'þ' => "th",
        'ς' => "σ",
        'ø' => "o",
        'ł' => "l",
        'đ' | 'ð' => "d",
        'ħ' => "h",
        'ı' => "i",
        '\0' => " ",
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_typed_finds_what_was_written() {
        let cases = include_str!("../../../../../web/tests/folding.json");
        for (written, typed, is_same) in
            serde_json::from_str::<Vec<(String, String, bool)>>(cases).unwrap()
        {
            assert_eq!(fold(&written) == fold(&typed), is_same, "{written} and {typed}");
        }
    }
}
