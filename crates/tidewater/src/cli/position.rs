//! Reads a position in degrees as people type and paste it, and never guesses.

use tidewater_core::api::Position;

const ADVICE: &str = "give latitude and longitude in degrees, such as 29.95,-90.07 or \
                      \"29,95; -90,07\". Whole degrees need a comma, and a space after the comma";

pub fn parse(typed: &str) -> Result<Position, &'static str> {
    let text = typed.replace(['\u{2010}', '\u{2011}', '\u{2012}', '–', '—', '−'], "-");
    let text = text.trim().trim_start_matches(['(', '[', '{']).trim_end_matches([')', ']', '}']);
    let (lat, lon) = halves(text.trim()).ok_or(ADVICE)?;
    let position = e7(lat, 90.0).zip(e7(lon, 180.0));
    position.map(|(lat_e7, lon_e7)| Position { lat_e7, lon_e7 }).ok_or(ADVICE)
}

/// A comma with a digit on each side may be a decimal one, so "29,76" is only half a position.
fn halves(text: &str) -> Option<(&str, &str)> {
    let commas = Vec::from_iter(text.match_indices(',').map(|(at, _)| at));
    let is_between_digits = |at: usize| {
        let is_digit = |c: char| c.is_ascii_digit();
        text[..at].ends_with(is_digit) && text[at + 1..].starts_with(is_digit)
    };
    let comma = match commas[..] {
        [_, middle, _] => Some(middle),
        [only] if text.contains('.') => Some(only),
        _ => commas.iter().copied().find(|&at| !is_between_digits(at)),
    };
    let by_comma = || comma.map(|at| (&text[..at], &text[at + 1..]));
    // "29 45.6" is one angle in degrees and minutes, and "083 044" a short grid reference.
    let has_fractions =
        |(lat, lon): &(&str, &str)| [lat, lon].iter().all(|it| it.contains(['.', ',']));
    let by_space = || text.split_once(char::is_whitespace).filter(has_fractions);
    text.split_once(';').or_else(by_comma).or_else(by_space)
}

fn e7(degrees: &str, limit: f64) -> Option<i32> {
    let degrees: f64 = degrees.trim().trim_end_matches('°').replace(',', ".").parse().ok()?;
    (degrees.abs() <= limit).then_some((degrees * 1e7).round() as i32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn degrees_are_read_as_the_app_reads_them() {
        let table = include_str!("../../../../web/tests/positions.json");
        let table: Vec<(String, Option<[i32; 2]>)> = serde_json::from_str(table).unwrap();
        for (typed, place) in table {
            assert_eq!(parse(&typed).ok().map(|it| [it.lat_e7, it.lon_e7]), place, "{typed}");
        }
    }

    #[test]
    fn a_position_is_two_angles_on_earth() {
        let expected = Position { lat_e7: 299_500_000, lon_e7: -900_700_000 };
        let points = ["29.95, -90.07", "29.95,-90.07", "(+29.95°, −90.07°)", "[29.95 –90.07]"];
        let commas = ["29,95; -90,07", "29,95 -90,07", "29,95, -90,07", "29,95,-90,07"];
        for typed in points.into_iter().chain(commas) {
            assert_eq!(parse(typed), Ok(expected), "{typed}");
        }
        assert_eq!(parse("29, 76"), Ok(Position { lat_e7: 290_000_000, lon_e7: 760_000_000 }));
        for bad in ["91, 0", "0, 181", "91,0", "0,181", "NaN,0", "12", "29,76", "-29,76", "29,76,5"]
        {
            assert!(parse(bad).is_err(), "{bad}");
        }
    }
}
