//! Reads what a GPS receiver says: NMEA sentences, gpsd's reports, or plain positions.

use nmea::{ParseResult, sentences::rmc::RmcStatusOfFix};
use serde::Deserialize;
use tidewater_core::api::Position;

use super::position;

const NO_FIX: &str = "the receiver has no fix";
const DAMAGED: &str = "it is damaged";

/// What gpsd says of one.
#[derive(Deserialize)]
struct Report {
    class: String,
    /// From 2 on there is a fix.
    #[serde(default)]
    mode: u8,
    lat: Option<f64>,
    lon: Option<f64>,
}

/// None for a line that is about something else, such as the satellites in view.
pub fn read(line: &str) -> Result<Option<Position>, &'static str> {
    let line = line.trim();
    let found = if line.starts_with('$') {
        let degrees = match nmea::parse_str(line) {
            Ok(ParseResult::GGA(it)) => it
                .latitude
                .zip(it.longitude)
                .filter(|_| it.fix_type.is_some_and(|it| it.is_valid())),
            Ok(ParseResult::RMC(it)) => {
                it.lat.zip(it.lon).filter(|_| it.status_of_fix != RmcStatusOfFix::Invalid)
            }
            _ if matches!(line.get(3..6), Some("GGA" | "RMC")) => return Err(DAMAGED),
            _ => return Ok(None),
        };
        degrees.and_then(position::from_degrees)
    } else if let Ok(Report { class, mode, lat, lon }) = serde_json::from_str(line) {
        if class != "TPV" {
            return Ok(None);
        }
        lat.zip(lon).filter(|_| mode >= 2).and_then(position::from_degrees)
    } else {
        Some(position::parse(line)?)
    };
    // Many give zeroes until they have a fix.
    found.filter(|it| (it.lat_e7, it.lon_e7) != (0, 0)).map(Some).ok_or(NO_FIX)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sentence(body: &str) -> String {
        format!("${body}*{:02X}\r", body.bytes().fold(0, |sum, it| sum ^ it))
    }

    #[test]
    fn only_a_whole_line_with_a_fix_is_a_place() {
        let gga = |fix| {
            sentence(&format!("GPGGA,061500,2945.600,N,09522.200,W,{fix},08,0.9,15.4,M,-22.0,M,,"))
        };
        let rmc = |fix| {
            sentence(&format!("GNRMC,061500,{fix},2945.600,N,09522.200,W,0.0,0.0,090127,,,A"))
        };
        let tpv = |mode| format!(r#"{{"class":"TPV","mode":{mode},"lat":29.76,"lon":-95.37}}"#);
        for line in [gga(1), rmc('A'), tpv(3), "29.76,-95.37".into()] {
            assert_eq!(read(&line), Ok(position::from_degrees((29.76, -95.37))), "{line}");
        }
        for line in [gga(0), rmc('V'), tpv(1), "0.000000,0.000000".into()] {
            assert_eq!(read(&line), Err(NO_FIX), "{line}");
        }
        assert_eq!(read(&gga(1).replace("2945", "3945")), Err(DAMAGED));
        for line in [sentence("GPGSV,1,1,00"), r#"{"class":"SKY"}"#.into()] {
            assert_eq!(read(&line), Ok(None), "{line}");
        }
    }
}
