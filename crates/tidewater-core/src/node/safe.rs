//! The [settings backups](crate::settings_backup) that this node keeps for its colleagues.
//!
//! An owner who has lost its disk does not know whom to ask. But its hellos show that it is in another
//! life, and it is then handed its copy, ever more slowly, until it says that it has it.

use std::{collections::BTreeMap, time::Duration};

use crate::{
    codec::Bytes,
    context::Context,
    ids::PersonId,
    records::{Key, Records, Table},
    seam::{Class, Output, Reach, View},
    settings_backup::{Deposit, Life, MOST_HEARD_BYTES},
    time::Instant,
    tuning,
    wire::Frame,
};

/// The lengths of a copy's last lists.
const MOST_LENGTHS_BYTES: usize = 8;

/// All of them.
pub struct Safe {
    /// The last life of each owner that is known to have had all that its copy has.
    owners: BTreeMap<PersonId, Life>,
    /// Those who are in another: when they are next handed it, and how long the wait is after that.
    owed: BTreeMap<PersonId, (Instant, Duration)>,
}

/// Says something of a settings backup, behind all else.
pub fn say(cx: &mut Context, peer: PersonId, deposit: Deposit) {
    cx.emit(Output::SayNow(
        peer,
        Class::Backlog,
        &Frame::SettingsBackup(cx.lives.mark.life(), deposit),
    ));
}

impl Safe {
    pub fn load(records: &Records) -> Safe {
        Safe { owners: records.get(&owners_key()).unwrap_or_default(), owed: BTreeMap::new() }
    }

    /// Keeps a colleague's copy if there is room, and says whether there was.
    pub fn keep(
        &mut self,
        records: &mut Records,
        (owner, life): (PersonId, Life),
        copy: &Bytes,
        is_colleague: impl Fn(PersonId) -> bool,
    ) -> bool {
        let is_full = |it: &Safe| {
            it.owners.len() >= tuning::MOST_SETTINGS_BACKUPS && !it.owners.contains_key(&owner)
        };
        // Each copy also names its backup holder.
        let most_bytes = tuning::MOST_SETTINGS_BACKUP_BYTES
            + size_of::<PersonId>()
            + crate::identity::SEAL_BYTES
            + MOST_HEARD_BYTES
            + tuning::MOST_TAILS_BYTES
            + MOST_LENGTHS_BYTES;
        if copy.len() > most_bytes
            || records.spare_bytes() == 0
            || records.is_backed_up()
            || !is_colleague(owner)
        {
            return false;
        }
        if is_full(self) {
            for (former, _) in self.owners.extract_if(.., |&it, _| !is_colleague(it)) {
                records.delete(&copy_key(former));
                self.owed.remove(&former);
            }
        }
        let has_room = !is_full(self);
        // A new life's copy must not take the place of one that it has yet to see.
        self.on_life(owner, life);
        if !has_room || self.owed.contains_key(&owner) {
            return false;
        }
        records.put(&copy_key(owner), copy);
        self.note(records, owner, life);
        true
    }

    /// A peer has shown which life it is in.
    pub fn on_life(&mut self, peer: PersonId, life: Life) {
        if self.owners.get(&peer).is_some_and(|&it| it != life) {
            self.owed.entry(peer).or_insert((Instant::default(), tuning::SETTINGS_BACKUP_WAITS.0));
        }
    }

    /// An owner has its copy back.
    pub fn on_taken(&mut self, cx: &mut Context, owner: PersonId, life: Life) {
        cx.backup_holders.owed_to.remove(&owner);
        if self.owed.remove(&owner).is_some() {
            self.note(&mut cx.records, owner, life);
        }
    }

    /// Hands back what is due.
    pub fn poll(&mut self, cx: &mut Context) {
        cx.backup_holders.owed_to = self.owed.keys().copied().collect();
        for (&owner, (due_at, wait)) in &mut self.owed {
            if *due_at <= cx.now && cx.view().reach(owner) != Reach::Down {
                (*due_at, *wait) =
                    (cx.now + *wait, (2 * *wait).min(tuning::SETTINGS_BACKUP_WAITS.1));
                cx.records
                    .get(&copy_key(owner))
                    .into_iter()
                    .for_each(|it| say(cx, owner, Deposit::Yours(it)));
            }
        }
    }

    fn note(&mut self, records: &mut Records, owner: PersonId, life: Life) {
        if self.owners.insert(owner, life) != Some(life) {
            records.put(&owners_key(), &self.owners);
        }
    }
}

fn owners_key() -> Key {
    Key::own(Table::SettingsBackup).and("owners")
}

fn copy_key(owner: PersonId) -> Key {
    Key::own(Table::SettingsBackup).and("copy").and(owner.0)
}
