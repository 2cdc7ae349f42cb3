//! What a thief would find on a disk. This is for testing the removal promise from outside: it
//! only reads, and a node never calls it.

use std::collections::BTreeMap;

use crate::{
    disk::Disk,
    epochs::{
        branch::Stored,
        header::{Epoch, EpochTag, Header},
        roster::Roster,
    },
    identity::Signed,
    ids::GroupId,
    ledger::{Ledger, book},
    messages::sealed::Sealed,
    mls::{ReadKey, State},
    records::{Key, Table},
};

/// Every read key of a group that is on a disk: with messages, and in the MLS state.
pub fn read_keys(disk: &dyn Disk, group: GroupId) -> Vec<ReadKey> {
    let with_messages = Key::of(Table::Epoch, group).read_all::<(Signed<Header>, ReadKey)>(disk);
    let in_state = Key::of(Table::State, group).read_all::<Stored>(disk);
    with_messages.map(|(_, key)| key).chain(in_state.map(|stored| stored.state.read_key)).collect()
}

/// Every sealed message of a group that is on a disk. Try [`Sealed::open`] on them.
pub fn sealed_messages(disk: &dyn Disk, group: GroupId) -> Vec<Sealed> {
    Key::of(Table::Message, group).read_all(disk).collect()
}

/// The epoch that a disk's owner was in, and their secrets there.
pub fn head(disk: &dyn Disk, group: GroupId) -> Option<(Epoch, State)> {
    Key::of(Table::State, group).read_all(disk).next().map(Stored::into_parts)
}

/// The ledger of a group that is on a disk.
pub fn ledger(disk: &dyn Disk, group: GroupId) -> Ledger {
    book::ledger_of_rows(group, Key::of(Table::Update, group).read_all(disk).collect())
}

/// The roster of each epoch that has a message on a disk. An envelope names its sender by these.
pub fn rosters(disk: &dyn Disk, group: GroupId) -> BTreeMap<EpochTag, Roster> {
    let epochs = Key::of(Table::Epoch, group).read_all::<(Signed<Header>, ReadKey)>(disk);
    let with_roster = |(header, _): (Signed<Header>, _)| {
        let roster = Key::of(Table::Roster, group).and(header.roster).read_all(disk).next()?;
        Some((header.id().into(), roster))
    };
    epochs.filter_map(with_roster).collect()
}
