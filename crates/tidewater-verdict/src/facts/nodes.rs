//! What is known of a node apart from its groups: its lives, and its disk.

use super::{Moment, traffic::Meter};
use crate::history::{Event, Fault, Group, Happening, Id, Micros, Node};

/// Counts a node's lives from 0. A wipe or a restore begins the next.
pub type Life = u16;

#[derive(Default)]
pub struct NodeFacts {
    /// When each life after the first began.
    rebirths: Vec<Rebirth>,
    destroyed_at: Option<Micros>,
    /// The cards that it was handed.
    pub cards: Vec<Card>,
    backup: Option<Backup>,
    cursor: u64,
    inbox: Id,
    /// For each time that the inbox was read again, whether it was what had been shown.
    pub rereads: Vec<(Moment, bool)>,
    /// Memory, CPU and disk.
    pub usage: Option<[f64; 3]>,
    pub traffic: Meter,
}

/// Someone's contact card, handed over with a call to invite them.
#[derive(Clone, Copy)]
pub struct Card {
    pub handed: Moment,
    pub of: Node,
    pub group: Group,
}

struct Rebirth {
    at: Micros,
    from: Option<Backup>,
}

#[derive(Clone, Copy)]
struct Backup {
    at: Micros,
    cursor: u64,
}

impl NodeFacts {
    pub fn life(&self) -> Life {
        self.rebirths.len() as Life
    }

    pub fn life_at(&self, at: Micros) -> Life {
        self.rebirths.partition_point(|rebirth| rebirth.at <= at) as Life
    }

    pub fn born(&self, life: Life) -> Micros {
        self.rebirth(life).map_or(0, |rebirth| rebirth.at)
    }

    /// When the backup was made that this life began from, if it did.
    pub fn restored_from(&self, life: Life) -> Option<Micros> {
        Some(self.rebirth(life)?.from?.at)
    }

    pub fn is_destroyed(&self) -> bool {
        self.destroyed_at.is_some()
    }

    pub fn was_destroyed_by(&self, at: Micros) -> bool {
        self.destroyed_at.is_some_and(|destroyed| destroyed <= at)
    }

    /// Whether what a life had written by `written` is on the node's disk at a later time, or was until
    /// that was destroyed. A restored disk has that before it is started, and repeats its log.
    pub fn last_disk_has(&self, (life, written): (Life, Micros), at: Micros) -> bool {
        let is_in_backup = |made| written < made && self.life_at(made) == life;
        self.life_at(at) == life && written <= at
            || self.restored_from(self.life_at(at)).is_some_and(is_in_backup)
    }

    /// Whether the node still has the disk that it had in this life.
    pub fn kept_disk(&self, life: Life) -> bool {
        !self.is_destroyed() && life == self.life()
    }

    /// Whether an event was already in the backup. Good enough for figures, and not for promises:
    /// a running node's log moves on while its disk is copied.
    pub fn is_replay(&self, cursor: u64) -> bool {
        self.rebirths.last().and_then(|last| last.from).is_some_and(|from| cursor <= from.cursor)
    }

    pub fn read(&mut self, event: &Event) {
        self.cursor = event.cursor;
        if let Happening::Shown(message) = &event.what {
            self.inbox = self.inbox.then(message.id);
        }
    }

    pub fn reread(&mut self, now: Moment, digest: Id) {
        self.rereads.push((now, digest == self.inbox));
    }

    /// Takes a fault that names this node, and says whether it cost the node its disk.
    pub fn suffer(&mut self, at: Micros, fault: &Fault) -> bool {
        if fault.stops() {
            self.traffic.restart();
        }
        match fault {
            Fault::Backup(_) => self.backup = Some(Backup { at, cursor: self.cursor }),
            Fault::Destroy(_) => self.destroyed_at = Some(at),
            Fault::Wipe(_) => self.be_reborn(at, None),
            Fault::Restore(_) => self.be_reborn(at, self.backup),
            _ => {}
        }
        matches!(fault, Fault::Destroy(_) | Fault::Wipe(_) | Fault::Restore(_))
    }

    fn be_reborn(&mut self, at: Micros, from: Option<Backup>) {
        self.rebirths.push(Rebirth { at, from });
        self.inbox = Id::default();
        self.cursor = from.map_or(0, |backup| backup.cursor);
    }

    fn rebirth(&self, life: Life) -> Option<&Rebirth> {
        self.rebirths.get(life.checked_sub(1)? as usize)
    }
}
