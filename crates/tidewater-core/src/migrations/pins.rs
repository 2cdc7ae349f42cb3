//! To 17: every pin is listed, where only the current ones were. That takes the messages, so it is left to [the rereading](crate::messages::rereading).

use crate::records::{Key, Records, Table};

pub(super) fn have_listed(records: &mut Records) {
    // Release 0.2.0 kept no row for a copy that only ends a pin, which may be quoted in a handover.
    for group in [Table::Pin, Table::Outdated].map(|it| records.groups_in(it)).concat() {
        let key = |kind: &str| Key::of(Table::Pin, group).and(kind);
        ["current", "stale", "rival", "marked"]
            .into_iter()
            .for_each(|it| records.erase_all(&key(it)));
        records.put(&key("unlisted"), &());
    }
}
