//! Local time: zones, and the ways in which people write a moment or a period.

use std::ops::Range;

use jiff::{
    Span, Timestamp, ToSpan, ZonedDateTime,
    civil::{Date, DateTime, Time},
    tz::TimeZone,
};

/// What is logged if no start is given.
const SHIFT_HOURS: i64 = 12;

/// Why a zone or a period was not taken.
#[derive(Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs)] // Each variant's text is its documentation.
pub enum Error {
    #[error("there is no time zone {0:?}; give a name such as America/Chicago or UTC")]
    Zone(String),
    #[error(
        "{0:?} is not a time; write 2027-01-08 06:00, 2027-01-08, 06:00, 2027-01-08T06:00-06:00, or 12h for so long ago"
    )]
    Unreadable(String),
    #[error(
        "the clocks change at {0}, which comes twice or never; add its offset, as in 2027-11-07T01:30-05:00"
    )]
    ClocksChange(DateTime),
    #[error("the period would run from {0} to {1}; it has to end after it begins")]
    Backwards(String, String),
}

/// A zone, and the time at which something is asked.
#[derive(Clone)]
pub struct Clock {
    now: ZonedDateTime,
}

impl Clock {
    /// In the zone with this name, or else in this device's.
    pub fn new(zone: Option<&str>, now: Timestamp) -> Result<Clock, Error> {
        let zone = match zone {
            Some(name) => (TimeZone::get(name).ok().filter(|it| !it.is_unknown()))
                .ok_or_else(|| Error::Zone(name.to_owned()))?,
            None => TimeZone::try_system().unwrap_or(TimeZone::UTC),
        };
        Ok(Clock { now: now.to_zoned_datetime(zone) })
    }

    /// The zone's name, unless this device's has none.
    pub fn zone(&self) -> Option<&str> {
        self.now.time_zone().iana_name()
    }

    /// The present, in seconds since 1970.
    pub fn unix_s(&self) -> u64 {
        seconds(&self.now)
    }

    /// From a start up to an end. A date as the end includes that day, and a time of day is the first
    /// such after the start. The default is the last shift.
    pub fn period(&self, from: Option<&str>, to: Option<&str>) -> Result<Range<u64>, Error> {
        let from = from.map(|text| self.read(text, None, 0)).transpose()?;
        let end = match to {
            Some(text) => self.read(text, from.as_ref(), 1)?,
            None => self.now.saturating_add(1.second()),
        };
        let start = from.unwrap_or_else(|| end.saturating_sub(SHIFT_HOURS.hours()));
        let period = seconds(&start)..seconds(&end);
        let in_full = |time: &ZonedDateTime| time.strftime("%F %T").to_string();
        (!period.is_empty())
            .then_some(period)
            .ok_or_else(|| Error::Backwards(in_full(&start), in_full(&end)))
    }

    /// A moment. A time of day is the last such.
    pub fn moment(&self, text: &str) -> Result<u64, Error> {
        self.read(text, None, 0).map(|it| seconds(&it))
    }

    /// As a form has it. It has its offset if that is not the one at `usual`, so the hour that comes
    /// twice can be told apart. None if no calendar goes so far.
    pub fn local(&self, unix_s: u64, usual: u64) -> Option<String> {
        let time = self.at(unix_s)?;
        let is_usual = self.at(usual).is_some_and(|it| it.offset() == time.offset());
        Some(time.strftime(if is_usual { "%F %T" } else { "%F %T %:z" }).to_string())
    }

    /// The offset from UTC at a time.
    pub fn offset(&self, unix_s: u64) -> String {
        self.at(unix_s).map(|it| it.strftime("UTC%:z").to_string()).unwrap_or_default()
    }

    fn at(&self, unix_s: u64) -> Option<ZonedDateTime> {
        Some(timestamp(unix_s)?.to_zoned_datetime(self.now.time_zone().clone()))
    }

    /// A date stands for the start of the day that is `days_on` from it.
    fn read(
        &self,
        text: &str,
        after: Option<&ZonedDateTime>,
        days_on: i8,
    ) -> Result<ZonedDateTime, Error> {
        let (text, zone) = (text.trim(), self.now.time_zone());
        let unreadable = || Error::Unreadable(text.to_owned());
        // The library's local times would also take an offset or a zone, and ignore it.
        let has_only =
            |marks: &str| text.chars().all(|it| it.is_ascii_digit() || marks.contains(it));
        if let Ok(time) = text.parse::<Timestamp>() {
            Ok(time.to_zoned_datetime(zone.clone()))
        } else if let Some(date) = text.parse::<Date>().ok().filter(|_| has_only("-")) {
            let date = date.checked_add(days_on.days());
            date.and_then(|it| it.to_zoned_datetime(zone.clone())).map_err(|_| unreadable())
        } else if let Some(time) = text.parse::<DateTime>().ok().filter(|_| has_only("-: Tt.")) {
            self.exactly(time)
        } else if let Some(time) =
            text.parse::<Time>().ok().filter(|_| has_only(":") && text.len() > 2)
        {
            let day = match after {
                Some(start) if time <= start.time() => start.date().tomorrow(),
                Some(start) => Ok(start.date()),
                None if time > self.now.time() => self.now.date().yesterday(),
                None => Ok(self.now.date()),
            };
            self.exactly(day.map_err(|_| unreadable())?.to_datetime(time))
        } else if text.contains(':') {
            // The library would take it for hours, minutes and seconds ago.
            Err(unreadable())
        } else {
            let ago = text.parse::<Span>().and_then(|it| self.now.checked_sub(it.abs()));
            ago.map_err(|_| unreadable())
        }
    }

    fn exactly(&self, time: DateTime) -> Result<ZonedDateTime, Error> {
        let zoned = self.now.time_zone().to_ambiguous_zoned_datetime(time);
        if zoned.is_ambiguous() {
            return Err(Error::ClocksChange(time));
        }
        zoned.unambiguous().map_err(|_| Error::Unreadable(time.to_string()))
    }
}

/// A time in UTC, as RFC 3339 has it.
pub fn utc(unix_s: u64) -> Option<String> {
    timestamp(unix_s).map(|it| it.to_string())
}

fn timestamp(unix_s: u64) -> Option<Timestamp> {
    Timestamp::from_second(unix_s.try_into().ok()?).ok()
}

/// No clock here goes back before 1970.
fn seconds(time: &ZonedDateTime) -> u64 {
    time.timestamp().as_second().try_into().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It is 09:30 there, on the morning after the clocks went back.
    fn chicago() -> Clock {
        Clock::new(Some("America/Chicago"), "2027-11-07T15:30Z".parse().unwrap()).unwrap()
    }

    fn period(from: &str, to: &str) -> Result<String, Error> {
        let [from, to] = [from, to].map(|it| Some(it).filter(|it| !it.is_empty()));
        let Range { start, end } = chicago().period(from, to)?;
        Ok(format!("{} {}", utc(start).unwrap(), utc(end).unwrap()).replace("2027-11-", ""))
    }

    #[test]
    fn a_period_is_read_in_local_time_however_it_is_written() {
        for (from, to, expected) in [
            ("", "", "07T03:30:01Z 07T15:30:01Z"),
            ("2h", "30m", "07T13:30:00Z 07T15:00:00Z"),
            ("18:00", "06:00", "06T23:00:00Z 07T12:00:00Z"),
            ("0600", "0900", "07T12:00:00Z 07T15:00:00Z"),
            ("", "06:00", "07T00:00:00Z 07T12:00:00Z"),
            ("2027-11-07", "2027-11-07", "07T05:00:00Z 08T06:00:00Z"),
            (" 2027-11-05 06:00", "2027-11-05T18:00:30", "05T11:00:00Z 05T23:00:30Z"),
            ("2027-11-07T01:30-05:00", "2027-11-07T07:30Z", "07T06:30:00Z 07T07:30:00Z"),
            ("1900-01-01", "2h", "1970-01-01T00:00:00Z 07T13:30:00Z"),
        ] {
            assert_eq!(period(from, to).as_deref(), Ok(expected), "{from} to {to}");
        }
    }

    #[test]
    fn what_is_no_time_or_could_be_two_is_refused() {
        let bad = [
            "noon",
            "12",
            "25:00",
            "6:00:00",
            "24:00:00",
            "2027-02-30",
            "8/1/2027",
            "06:00+02:00",
            "99999y",
        ];
        for text in
            bad.into_iter().chain(["2027-11-05T06:00[Asia/Tokyo]", "9999-12-31T23:59:00", " "])
        {
            assert_eq!(period(text, ""), Err(Error::Unreadable(text.trim().into())));
        }
        for text in ["01:30", "2027-03-14 02:30"] {
            assert!(matches!(period(text, ""), Err(Error::ClocksChange(_))), "{text}");
        }
        assert!(matches!(period("1h", "2h"), Err(Error::Backwards(..))));
        for zone in ["Mars/Olympus", "", "../../etc/passwd", "Etc/Unknown"] {
            assert!(Clock::new(Some(zone), Timestamp::UNIX_EPOCH).is_err(), "{zone}");
        }
    }

    #[test]
    fn the_hour_that_comes_twice_is_told_apart() {
        let clock = chicago();
        let first = clock.moment("2027-11-07T06:30Z").unwrap();
        assert_eq!(clock.local(first, first).unwrap(), "2027-11-07 01:30:00");
        assert_eq!(clock.local(first + 3600, first).unwrap(), "2027-11-07 01:30:00 -06:00");
        assert_eq!(clock.local(u64::MAX, first), None);
    }
}
