//! What a member may bring after a time apart, beside its authors' [rations](crate::rations).
//!
//! A ration goes by when messages arrive, so a week's honest talk that comes in a minute looks like a flood. But
//! the longer ago this node last had all that a member had, the more may have been written since at the ration's own
//! rate. After a start it can't tell how long that was. A backlog never takes more than half of the free disk.

use std::collections::BTreeMap;

use crate::{ids::PersonId, time::Instant, tuning};

#[derive(Clone, Copy)]
enum Standing {
    /// This node had all that the member had.
    LevelAt(Instant),
    /// The member has brought so many bytes since, of so many that it may.
    Behind { taken: u64, allowed: u64 },
}

/// One group's backlogs, by the member who brings them.
#[derive(Default)]
pub struct Backlogs {
    members: BTreeMap<PersonId, Standing>,
    /// When this run was first level with anyone.
    first_level_at: Option<Instant>,
}

impl Backlogs {
    /// This node has all that a member has.
    pub fn on_level(&mut self, now: Instant, member: PersonId) {
        self.first_level_at.get_or_insert(now);
        self.members.insert(member, Standing::LevelAt(now));
    }

    /// Whether a message from this member is part of a backlog, on a disk with so many bytes to `spare`.
    pub fn covers(&mut self, now: Instant, member: PersonId, spare: u64) -> bool {
        let allowed_since = |at: Instant| {
            let written = (now - at).as_secs().saturating_mul(tuning::MESSAGE_RATION.per_s);
            written.saturating_sub(tuning::MESSAGE_RATION.at_once)
        };
        let (taken, allowed) = match self.members.get(&member) {
            Some(&Standing::Behind { taken, allowed }) => (taken, allowed),
            Some(&Standing::LevelAt(at)) => (0, allowed_since(at)),
            // The first whom it meets may have been away too.
            None => {
                let since = self.first_level_at.filter(|&at| now - at > tuning::RETURN_SPAN);
                (0, since.map_or(u64::MAX, allowed_since))
            }
        };
        self.members.insert(member, Standing::Behind { taken, allowed });
        taken < allowed.min(spare)
    }

    /// Such a message has taken so many bytes.
    pub fn charge(&mut self, member: PersonId, bytes: u64) {
        if let Some(Standing::Behind { taken, .. }) = self.members.get_mut(&member) {
            *taken += bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const MIB: u64 = 1 << 20;

    /// How many megabytes a member can bring at some hour, onto a disk with so many to spare.
    fn brought(backlogs: &mut Backlogs, hour: u64, member: u8, spare: u64) -> usize {
        let (now, member) = (Instant(0) + Duration::from_secs(3600 * hour), PersonId([member; 32]));
        let mut bring = |taken| {
            backlogs
                .covers(now, member, (spare - taken) * MIB)
                .then(|| backlogs.charge(member, MIB))
        };
        (0..spare).map_while(&mut bring).count()
    }

    #[test]
    fn a_backlog_grows_with_the_time_apart_and_leaves_half_of_the_disk() {
        let mut backlogs = Backlogs::default();
        (1..4).for_each(|it| backlogs.on_level(Instant(0), PersonId([it; 32])));
        assert_eq!(brought(&mut backlogs, 0, 4, 400), 200, "it has just started");
        assert_eq!(brought(&mut backlogs, 1, 1, 400), 0);
        assert_eq!(brought(&mut backlogs, 1, 5, 400), 0, "it has long been in company");
        assert_eq!(brought(&mut backlogs, 4, 2, 400), 81);
        assert_eq!(brought(&mut backlogs, 24, 2, 400), 0, "they have not been level since");
        assert_eq!(brought(&mut backlogs, 24, 3, 400), 200);
    }
}
