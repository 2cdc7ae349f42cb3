//! Reads a position as people type and paste it, and never guesses. `web/tests/positions.json` holds this
//! and the app's reader to the same answers.

use geoconvert::Mgrs;
use regex_lite::{Captures, Regex};
use tidewater_core::api::Position;

use crate::names::unfenced;

const ADVICE: &str = "give latitude and longitude in degrees, such as 29.95,-90.07 or \
                      \"29,95; -90,07\", or as \"29 57.0 N, 90 04.2 W\" or \"15R YP 8280 1687\". \
                      Whole degrees need a comma, and a space after the comma";
/// The grid's bands of latitude, from 80° S.
const BANDS: &str = "CDEFGHJKLMNPQRSTUVWX";
/// The marks that come along with pasted text.
const UNSEEN: [char; 3] = ['\u{200e}', '\u{200f}', '\u{feff}'];

pub fn parse(typed: &str) -> Result<Position, &'static str> {
    let plain = |it: char| match it {
        '\u{2010}'..='\u{2015}' | '−' => '-',
        '′' | '’' => '\'',
        '″' | '”' => '"',
        'º' | '˚' => '°',
        _ if it.is_whitespace() => ' ',
        _ => it.to_ascii_uppercase(),
    };
    let text = String::from_iter(unfenced(typed).replace(UNSEEN, "").chars().map(plain));
    let text = text.trim_start_matches([' ', '(', '[', '{']).trim_end_matches([' ', ')', ']', '}']);
    let text = &reworded(text).unwrap_or_else(|| text.to_owned());
    let signed = || halves(text).and_then(|(lat, lon)| sexagesimal(lat).zip(sexagesimal(lon)));
    let place = grid(text).or_else(|| printed(text)).or_else(|| lettered(text)).or_else(signed);
    place.and_then(from_degrees).ok_or(ADVICE)
}

/// None if that is not on Earth.
pub fn from_degrees((lat, lon): (f64, f64)) -> Option<Position> {
    let [lat_e7, lon_e7] = [lat, lon].map(|it| (it * 1e7).round() as i32);
    (lat.abs() <= 90.0 && lon.abs() <= 180.0).then_some(Position { lat_e7, lon_e7 })
}

fn parts<'a>(pattern: &str, text: &'a str) -> Option<Captures<'a>> {
    Regex::new(pattern).expect("the tests try each pattern").captures(text)
}

/// The two angles of a notation that has more round them, or between their parts, as `lat; lon`.
fn reworded(text: &str) -> Option<String> {
    // With `?q=` a link is a search, and its numbers may be anywhere.
    let link =
        r"^GEO:(-?[\d.]+),(-?[\d.]+)(?:,-?[\d.]+)?(?:;CRS=WGS84)?(?:;U=[\d.]+)?(?:\?Z=[\d.]+)?$";
    let labelled =
        r"^LAT(?:ITUDE?)?\.?[:= ]+([^;]+?)[,; ]+(?:LNG|LON|LONG|LONGITUDE?)\.?[:= ]+([^;]+)$";
    let minutes = r"^([-+]?\d\d?[° ]+\d\d?\.\d+)'? +([-+]?\d{1,3}[° ]+\d\d?\.\d+)'?$";
    let seconds =
        r#"^([-+]?\d\d?° ?\d\d?' ?\d\d?(?:\.\d+)?)" *([-+]?\d{1,3}° ?\d\d?' ?\d\d?(?:\.\d+)?)"$"#;
    let dashed =
        r"^(\d\d?(?:-\d\d){1,2}(?:\.\d+)? ?[NS])[,; ]*(\d{1,3}(?:-\d\d){1,2}(?:\.\d+)? ?[EWO])$";
    let pair = |pattern| parts(pattern, text).map(|it| format!("{}; {}", &it[1], &it[2]));
    [link, labelled, minutes, seconds]
        .into_iter()
        .find_map(pair)
        .or_else(|| Some(pair(dashed)?.replace('-', " ")))
}

/// The middle of the square that a grid reference names, if that is a kilometre wide or less.
fn grid(text: &str) -> Option<(f64, f64)> {
    let pattern = r"^(\d\d?) *([C-X]) *([A-Z][A-V]) *(\d+) *(\d*)$";
    let (_, [zone, band, square, east, north]) = parts(pattern, text)?.extract();
    let is_even = north.is_empty() || north.len() == east.len();
    (is_even && (4..=10).contains(&(east.len() + north.len()))).then_some(())?;
    let place = Mgrs::parse_str(&[zone, band, square, east, north].concat()).ok()?.to_latlon();
    let (lat, lon) = (place.latitude(), place.longitude());
    // A wrong letter would put the place hundreds of kilometres off.
    let north_of_band = lat - (BANDS.find(band)? as f64 * 8.0 - 80.0);
    let is_in_band = (-0.02..if band == "X" { 12.02 } else { 8.02 }).contains(&north_of_band);
    let off_middle = (lon - zone.parse::<f64>().ok()? * 6.0 + 3.0).rem_euclid(360.0) - 180.0;
    // Some zones are wider around Norway and Svalbard.
    let is_in_zone = off_middle.abs() < if "VX".contains(band) { 6.1 } else { 3.1 };
    (is_in_band && is_in_zone).then_some((lat, lon))
}

/// The letters go after each angle, in either order, or before each, or after the longitude alone. Spanish has O for west.
fn lettered(text: &str) -> Option<(f64, f64)> {
    let after = r"^(?<lat>[^A-Z]+)(?<ns>[NS])[,; ]*(?<lon>[^A-Z]+)(?<ew>[EWO])$";
    let before = r"^(?<ns>[NS])(?<lat>[^A-Z]+?)[,; ]*(?<ew>[EWO])(?<lon>[^A-Z]+)$";
    let swapped = r"^(?<lon>[^A-Z]+)(?<ew>[EWO])[,; ]*(?<lat>[^A-Z]+)(?<ns>[NS])$";
    let only_longitude = r"^(?<lat>[-+]?\d\d?\.\d+)°?[,; ]+(?<lon>\d{1,3}\.\d+)[° ]*(?<ew>[EWO])$";
    let found =
        [after, before, swapped, only_longitude].into_iter().find_map(|it| parts(it, text))?;
    let axis = |digits: &str, letter: &str| {
        let degrees = sexagesimal(&found[digits])?;
        let Some(letter) = found.name(letter) else { return Some(degrees) };
        let is_below = "SWO".contains(letter.as_str());
        if is_below { Some(-degrees.abs()) } else { degrees.is_sign_positive().then_some(degrees) }
    };
    axis("lat", "ns").zip(axis("lon", "ew"))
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
    let has_fractions = |(lat, lon): &(&str, &str)| {
        [lat, lon]
            .iter()
            .all(|it| it.contains(['.', ',']) && !it.trim_matches([' ', '°']).contains([' ', '°']))
    };
    let by_space = || text.split_once(char::is_whitespace).filter(has_fractions);
    text.split_once(';').or_else(by_comma).or_else(by_space)
}

/// A program may print degrees as `.5` or `1e-05`. With no sign after it, an E may be for east.
fn printed(text: &str) -> Option<(f64, f64)> {
    let number = r"([-+]?(?:\d{1,3}(?:\.\d+)?|\.\d+)(?:E[-+]\d+)?)";
    let (_, [lat, lon]) = parts(&format!("^{number} *[,;] *{number}$"), text)?.extract();
    // "29,76" is half a position, and so is "5,15E+01".
    (text.contains('.') || text.contains('E') && parts(r"^[-+]?\d+,\d", text).is_none())
        .then_some(())?;
    lat.parse().ok().zip(lon.parse().ok())
}

/// Degrees, then perhaps minutes, then perhaps seconds. Only the last has a fraction, and none has another's sign.
fn sexagesimal(text: &str) -> Option<f64> {
    let text = text.trim().replace(',', ".");
    let from_minutes = r#"\d+((\.\d+)? *'?|[' ]+\d+(\.\d+)?['" ]*)"#;
    parts(&format!(r"^[-+]?\d{{1,3}}((\.\d+)?[° ]*|[° ]+{from_minutes})$"), &text)?;
    let numbers = text.split(|it| !matches!(it, '0'..='9' | '.')).flat_map(str::parse::<f64>);
    numbers.clone().skip(1).all(|it| it < 60.0).then_some(())?;
    let size: f64 = numbers.zip([1.0, 60.0, 3600.0]).map(|(it, per_degree)| it / per_degree).sum();
    Some(if text.starts_with('-') { -size } else { size })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn positions_are_read_as_the_app_reads_them() {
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
