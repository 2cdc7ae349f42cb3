//! How long messages are kept, and how long the disk will last, in words.

use std::{fmt, str::FromStr};

use crate::{driver::Space, folder::SetAside};

const UNITS: [(char, &str, u32); 4] =
    [('d', "day", 24 * 3600), ('h', "hour", 3600), ('m', "minute", 60), ('s', "second", 1)];

/// In seconds. None is for good.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct KeepTime(pub Option<u32>);

impl FromStr for KeepTime {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<KeepTime, Self::Err> {
        let seconds = |&(letter, _, unit): &(char, _, u32)| {
            text.strip_suffix(letter)?.parse::<u32>().ok()?.checked_mul(unit)
        };
        let seconds = UNITS.iter().find_map(seconds);
        let is_time = seconds.is_some() || text == "forever";
        is_time.then_some(KeepTime(seconds)).ok_or("give a time such as 30m, 12h, 7d or forever")
    }
}

/// Follows "messages are".
impl fmt::Display for KeepTime {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(seconds) = self.0 else { return f.write_str("kept for good") };
        let (_, name, unit) = UNITS.iter().find(|it| seconds % it.2 == 0).unwrap_or(&UNITS[3]);
        write!(
            f,
            "erased after {} {name}{}",
            seconds / unit,
            if seconds == *unit { "" } else { "s" }
        )
    }
}

/// What to tell the user of a node that can only be read.
pub const READ_ONLY: &str = "the disk is full, so nothing is sent or received, and what had arrived \
                             can only be read; free some space, and the node goes on by itself";

/// What to tell the user of a disk that is filling, if it is.
pub fn warning(space: &Space) -> Option<String> {
    let when = match space.full_in_hours.filter(|_| space.is_filling)? {
        0..24 => "within a day".to_owned(),
        24..48 => "in about a day".to_owned(),
        hours => format!("in about {} days", hours / 24),
    };
    Some(format!(
        "at this rate the disk is full {when}, and messages then stop; free some space, move the \
         data folder to a larger disk, or delete groups that you have left. `tidewater group keep` \
         stops a busy group from growing"
    ))
}

/// What to tell the user of a store that was damaged.
pub fn damage(SetAside { folder, is_only_journal, .. }: &SetAside) -> String {
    let (what, outcome) = match is_only_journal {
        true => ("journal", "lost its latest writes"),
        false => ("store", "started empty"),
    };
    format!(
        "a damaged {what} was set aside in {folder}, and the node {outcome}. Groups come back \
         from their other members, but messages and removals that had reached nobody are gone: \
         repeat them. Check the disk, and delete that folder once the groups are back"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_read_and_told_in_its_largest_unit() {
        let told = |text: &str| text.parse::<KeepTime>().map(|time| time.to_string()).ok();
        assert_eq!(told("24h").unwrap(), "erased after 1 day");
        assert_eq!(told("90m").unwrap(), "erased after 90 minutes");
        assert_eq!(told("forever").unwrap(), "kept for good");
        assert_eq!([told("7"), told("d"), told("-1d"), told("99999d")], [None, None, None, None]);
    }
}
