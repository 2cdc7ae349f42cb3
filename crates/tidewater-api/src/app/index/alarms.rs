//! Which entries are to be heard. What is [pinned](super::pins) rings until it is silenced, and what is new and meant
//! for the user chimes.

use rusqlite::{Result, params};
use tidewater_core::{GroupId, MessageId};

use super::{
    Entry, Index, LAST_ARRIVAL, Pin,
    entry::{select, stored},
    pins,
    place::short,
};

/// The most alarms of each sort that are given at a time.
pub const MOST_ALARMS: usize = 20;

const RINGING: &str = "entry e INDEXED BY pinned WHERE e.conv = ? AND e.pin IS NOT NULL
    AND (e.pin IN (?, ?) OR e.pin = ? AND e.unread) AND e.id NOT IN silenced";

impl Index {
    /// The highest arrival that any entry has had.
    pub fn last_arrival(&self) -> Result<i64> {
        self.sql(&format!("SELECT coalesce({LAST_ARRIVAL}, 0)"))?.query_one([], |row| row.get(0))
    }

    /// A group's urgent messages and orders that have had no tap: urgent ones first, and then the latest.
    ///
    /// If the node `has_lost` a disk, so are the earlier ones that nothing shows to be read: they may have come while it was away.
    pub fn ringing(&self, group: GroupId, has_lost: bool) -> Result<Vec<Entry>> {
        let first = format!("{RINGING} ORDER BY e.urgent DESC, e.arrival DESC LIMIT {MOST_ALARMS}");
        let earlier = has_lost.then(|| stored(&Pin::Earlier));
        let values = params![self.conv(group)?, stored(&Pin::Urgent), stored(&Pin::Asked), earlier];
        let mut entries = select(self, &first, values)?;
        entries.retain(|it| it.pin.is_some());
        Ok(entries)
    }

    /// The unread messages after an arrival that mention the user. If the group `is_private`, all do.
    pub fn chimes(&self, group: GroupId, is_private: bool, after: i64) -> Result<Vec<Entry>> {
        let latest = format!(
            "entry e NOT INDEXED WHERE e.arrival > ? AND e.conv = ? AND e.unread AND e.pin IS NULL
            AND (e.for_me OR ?) ORDER BY e.arrival DESC LIMIT {MOST_ALARMS}"
        );
        let mut chimes = Vec::new();
        for entry in select(self, &latest, params![after, self.conv(group)?, is_private])? {
            if entry.what.message().is_some_and(|it| !it.after_removal)
                && !pins::is_earlier(self, entry.arrival)?
            {
                chimes.push(entry);
            }
        }
        Ok(chimes)
    }

    /// Whether the user has tapped this alarm.
    pub fn is_silenced(&self, id: MessageId) -> Result<bool> {
        self.sql("SELECT 1 FROM silenced WHERE id = ?")?.exists([short(&id.0)])
    }

    /// Has these alarms ring no more, nor any that rings in these groups. Their pins stay.
    pub fn silence(&mut self, alarms: &[MessageId], groups: &[GroupId]) -> Result<()> {
        let db = self.transaction()?;
        for id in alarms {
            self.sql("INSERT OR IGNORE INTO silenced VALUES (?)")?.execute([short(&id.0)])?;
        }
        for &group in groups {
            self.sql(&format!("INSERT OR IGNORE INTO silenced SELECT e.id FROM {RINGING}"))?
                .execute(params![
                    self.conv(group)?,
                    stored(&Pin::Urgent),
                    stored(&Pin::Asked),
                    stored(&Pin::Earlier)
                ])?;
        }
        db.commit()?;
        self.settle()
    }
}
