//! Who is in reach, by the rule of the app's `words/reach.js`: it is claimed only of someone who
//! has lately been heard, and never for a mere lack of bad news.

use tidewater_core::api::Member;

use super::output::{ago, heard};

/// After this long, having been heard says nothing of now.
const LATELY_MIN: u64 = 2;

#[derive(Clone, Copy, PartialEq)]
enum Presence {
    In { heard_ms_ago: u64 },
    Out,
    Unknown,
}

fn presence(member: &Member) -> Presence {
    match member.last_heard_ms_ago {
        Some(_) if !member.in_reach => Presence::Out,
        Some(ms) if ms <= LATELY_MIN * 60_000 => Presence::In { heard_ms_ago: ms },
        // Someone who was never heard may never have been tried.
        _ => Presence::Unknown,
    }
}

/// What is known of one member other than the user.
pub fn describe(member: &Member) -> String {
    let state = match presence(member) {
        Presence::In { .. } => "in reach",
        Presence::Out => "out of reach",
        Presence::Unknown => "no news",
    };
    format!("{state}, {}", heard(member.last_heard_ms_ago))
}

/// A whole group, from its members other than the user, who counts as in reach. The app checks on
/// people while it is open. A command does not stay to, so it always says how old its evidence is.
pub fn headcount<'a>(others: impl Iterator<Item = &'a Member>) -> String {
    let others: Vec<Presence> = others.map(presence).collect();
    let ages = others.iter().filter_map(|presence| match presence {
        Presence::In { heard_ms_ago } => Some(*heard_ms_ago),
        Presence::Out | Presence::Unknown => None,
    });
    let (present, all) = (ages.clone().count() + 1, others.len() + 1);
    match ages.max() {
        _ if others.is_empty() => "only you so far".to_owned(),
        _ if others.contains(&Presence::Unknown) => {
            format!("{present} of {all} members heard in the last {LATELY_MIN} min")
        }
        None => format!("no one in reach, of {all} members"),
        Some(oldest) => format!("{present} of {all} members in reach as of {}", ago(oldest)),
    }
}

#[cfg(test)]
mod tests {
    use tidewater_core::{PersonId, api::SeatState};

    use super::*;

    fn member((in_reach, last_heard_ms_ago): (bool, Option<u64>)) -> Member {
        let (id, name, seat) = (PersonId(Default::default()), String::new(), SeatState::Standing);
        let (verified, is_lost, replaces) = (None, false, None);
        Member {
            id,
            name,
            verified,
            is_lost,
            replaces,
            seat,
            is_removed: false,
            generation: 0,
            added_by: id,
            last_heard_ms_ago,
            in_reach,
        }
    }

    #[test]
    fn only_those_who_were_lately_heard_are_counted_as_in_reach() {
        let line =
            |others: &[_]| headcount(Vec::from_iter(others.iter().copied().map(member)).iter());
        let (fresh, older, lost) = ((true, Some(900)), (true, Some(40_000)), (false, Some(9000)));
        let (untried, stale) = ((true, None), (true, Some(600_000)));
        assert_eq!(line(&[]), "only you so far");
        assert_eq!(line(&[fresh, older, lost]), "3 of 4 members in reach as of 40 s ago");
        assert_eq!(line(&[fresh, untried]), "2 of 3 members heard in the last 2 min");
        assert_eq!(line(&[fresh, stale]), "2 of 3 members heard in the last 2 min");
        assert_eq!(line(&[lost, lost]), "no one in reach, of 3 members");
        assert_eq!(describe(&member(untried)), "no news, not heard yet");
        assert_eq!(describe(&member(stale)), "no news, heard 10 min ago");
    }
}
