//! All of a node's blobs: how much of each is true, and whether there is room for another.
//!
//! A blob grows from its start, so its length says how far it has come, and no row does. That is
//! believed until a piece fails its check. Nothing is cut off then, since a read may fail only once:
//! the piece is fetched again, and those after it are checked in turn.
//! A power cut may leave a length without its bytes, so a row says when a whole blob has been synced. Any other is checked at a start.

use std::collections::{BTreeMap, btree_map::Entry::Vacant};

use super::{Label, Piece, catalogue};
use crate::{
    copies::Permit,
    disk::{Blobs, SyncMark},
    ids::{FileId, GroupId, PersonId},
    records::{Key, Records, Table},
    time::Instant,
    tuning,
};

/// One node's.
pub struct Vault {
    /// None on a disk that keeps no files.
    store: Option<Box<dyn Blobs>>,
    cap_bytes: u64,
    blobs: BTreeMap<FileId, Blob>,
    /// Blobs that no row names, with their lengths. After a lost store their messages may come back.
    strays: BTreeMap<FileId, usize>,
    opened_at: Instant,
    /// What the blobs take, or will when they are whole: by sender, and under none for all.
    taken: BTreeMap<Option<PersonId>, u64>,
    /// The last file for which there was no room.
    refused: Option<Label>,
    /// The same of those that the user has asked for, or tried to send.
    awaited: Option<Label>,
    tidy_at: Option<Instant>,
    /// How many pieces have been given out in this [silence](Records::silence).
    given: (Option<SyncMark>, Piece),
}

struct Blob {
    label: Label,
    bytes: usize,
    /// How many of its first pieces have been checked in this run, and whether the next has failed.
    checked: Piece,
    is_damaged: bool,
    /// The sync that makes all of it durable.
    flushed: Option<SyncMark>,
    used_at: Instant,
    offered_at: Option<Instant>,
    /// Whether this node may be one of the first three holders.
    is_keeper: bool,
    /// Whether the user has deleted it with its group. It is then in no sender's share, since nobody can free it.
    is_deleted: bool,
}

impl Blob {
    fn held(&self) -> Piece {
        let is_there = |&piece: &Piece| self.label.span(piece).end <= self.bytes;
        match self.is_damaged {
            true => self.checked,
            false => (self.checked..self.label.pieces())
                .rfind(is_there)
                .map_or(self.checked, |it| it + 1),
        }
    }

    fn is_whole(&self) -> bool {
        !self.is_damaged && self.bytes >= self.label.blob_bytes()
    }

    fn on_damage(&mut self, piece: Piece) {
        (self.checked, self.is_damaged, self.flushed) = (self.checked.min(piece), true, None);
    }
}

/// Pieces.
impl Vault {
    /// Takes stock of the blobs that are on the disk.
    pub fn open(records: &Records, now: Instant) -> Vault {
        let store = records.blobs();
        let mut strays = BTreeMap::from_iter(store.iter().flat_map(|it| it.list()));
        strays.retain(|id, _| !records.has(&Key::own(Table::Bag).and(id.0)));
        let labels = Vec::from_iter(strays.keys().filter_map(|&id| catalogue::label(records, id)));
        let tidy_at = (!strays.is_empty()).then_some(now + tuning::FILE_GRACE);
        let (blobs, taken, refused, cap_bytes, given) = Default::default();
        let mut vault = Vault {
            store,
            cap_bytes,
            blobs,
            strays,
            opened_at: now,
            taken,
            refused,
            awaited: None,
            tidy_at,
            given,
        };
        labels.iter().for_each(|label| vault.adopt(now, label));
        let unsynced =
            labels.iter().map(Label::id).filter(|&id| !records.has(&catalogue::synced_key(id)));
        unsynced.for_each(|id| _ = vault.is_sound(id));
        let deleted = labels.iter().filter(|it| records.has(&catalogue::deleted_key(it)));
        deleted.for_each(|it| vault.leave_share(it.id()));
        vault
    }

    /// A message names this file, whose blob may be here already.
    pub fn adopt(&mut self, now: Instant, label: &Label) {
        if let Some(bytes) = self.strays.remove(&label.id()) {
            self.enter(now, label, bytes);
        }
    }

    /// How many of a file's first pieces seem to be here.
    pub fn held(&self, id: FileId) -> Piece {
        self.blobs.get(&id).map_or(0, Blob::held)
    }

    /// Whether that is all.
    pub fn is_whole(&self, id: FileId) -> bool {
        self.blobs.get(&id).is_some_and(Blob::is_whole)
    }

    /// Whether any file of this group's is.
    pub fn holds_any_of(&self, group: GroupId) -> bool {
        self.blobs.values().any(|it| it.label.group == group && it.is_whole())
    }

    /// A piece, if it is here and true.
    pub fn read(&mut self, id: FileId, piece: Piece) -> Option<Vec<u8>> {
        let blob = self.blobs.get_mut(&id).filter(|it| it.label.span(piece).end <= it.bytes)?;
        let (label, store) = (blob.label, self.store.as_ref()?);
        (piece < label.pieces()).then_some(())?;
        let Some(list) = store.read(id, label.span(0)).filter(|it| label.is_list(it)) else {
            blob.on_damage(0);
            return None;
        };
        let bytes = match piece {
            0 => Some(list),
            _ => store.read(id, label.span(piece)).filter(|it| label.is_block(&list, piece, it)),
        };
        if bytes.is_none() {
            blob.on_damage(piece);
        } else if piece == blob.checked {
            (blob.checked, blob.is_damaged) = (piece + 1, false);
        }
        bytes
    }

    /// Whether one more may be given out. What waits for a sync is in memory, and in none of the network's queues.
    pub fn may_give(&mut self, records: &Records) -> bool {
        let before = if self.given.0 == records.silence() { self.given.1 } else { 0 };
        self.given = (records.silence(), before.saturating_add(1));
        self.given.0.is_none() || before < tuning::PIECES_AT_ONCE
    }

    /// Checks a few more pieces. Says whether that has come to the last that is here, or to a false one.
    pub fn check_some(&mut self, id: FileId) -> bool {
        let first = self.blobs.get(&id).map_or(0, |it| it.checked);
        (first..first + tuning::PIECES_AT_ONCE).any(|piece| self.read(id, piece).is_none())
    }

    /// Whether all of a file is here and true. It checks what has yet to be.
    fn is_sound(&mut self, id: FileId) -> bool {
        while self.is_whole(id) && !self.check_some(id) {}
        self.is_whole(id)
    }

    /// Has the next sync make a whole file durable and note that, unless one has.
    pub fn settle(&mut self, records: &mut Records, id: FileId) {
        if self.is_whole(id) && !records.has(&catalogue::synced_key(id)) && self.is_sound(id) {
            self.store.iter_mut().for_each(|it| it.flush(id));
            records.put(&catalogue::synced_key(id), &());
        }
    }

    /// Writes the piece after those that are held, if it is true and there is room.
    pub fn append(
        &mut self,
        records: &mut Records,
        now: Instant,
        label: &Label,
        bytes: &[u8],
    ) -> bool {
        let (id, piece) = (label.id(), self.held(label.id()));
        let is_true = match piece {
            0 => label.is_list(bytes),
            _ => self.read(id, 0).is_some_and(|list| label.is_block(&list, piece, bytes)),
        };
        let is_written = is_true && self.write(records, now, label, piece..piece + 1, bytes);
        if is_written && records.has(&catalogue::synced_key(id)) {
            records.delete(&catalogue::synced_key(id));
            records.sync_soon();
        }
        self.settle(records, id);
        // Messages wait for the same syncs, so none is left much to do.
        if is_written && (piece + 1).is_multiple_of(tuning::PIECES_AT_ONCE) {
            self.flush(records, id);
        }
        is_written
    }

    /// Writes a whole blob of this node's making, if there is room. The next sync has it.
    pub fn put(&mut self, records: &mut Records, now: Instant, label: &Label, blob: &[u8]) -> bool {
        self.adopt(now, label);
        let is_written = self.insist_on_room(records, now, label)
            && self.write(records, now, label, 0..label.pieces(), blob);
        self.is_filed(records, label.id());
        is_written
    }

    /// Whether all of a file has been checked in this run, and is durable. If only a sync is lacking, it asks for one.
    pub fn is_filed(&mut self, records: &mut Records, id: FileId) -> bool {
        let Some(blob) = self.blobs.get(&id).filter(|it| it.checked == it.label.pieces()) else {
            return false;
        };
        let mark = blob.flushed.unwrap_or_else(|| self.flush(records, id));
        self.blobs.entry(id).and_modify(|it| it.flushed = Some(mark));
        records.is_synced(mark)
    }

    /// Someone has a use for a file, so it is among the last to go.
    pub fn touch(&mut self, now: Instant, id: FileId) {
        self.blobs.entry(id).and_modify(|it| it.used_at = now);
    }

    /// Whether this node may be one of the file's first three holders.
    pub fn is_keeper(&self, id: FileId) -> bool {
        self.blobs.get(&id).is_some_and(|it| it.is_keeper)
    }

    /// Notes whether this node may be one of the file's first three holders.
    pub fn set_keeper(&mut self, id: FileId, is_keeper: bool) {
        self.blobs.entry(id).and_modify(|it| it.is_keeper = is_keeper);
    }

    /// Removes a blob. Only the rule for erasing gives out permits.
    pub fn erase(&mut self, id: FileId, _: Permit) {
        self.remove(id);
    }

    fn remove(&mut self, id: FileId) {
        self.store.iter_mut().for_each(|it| it.remove(id));
        self.strays.remove(&id);
        self.leave_share(id);
        if let Some(Blob { label, .. }) = self.blobs.remove(&id) {
            self.taken.entry(None).and_modify(|it| *it -= price(&label));
            self.taken.retain(|_, bytes| *bytes > 0);
        }
    }

    fn leave_share(&mut self, id: FileId) {
        if let Some(blob) = self.blobs.get_mut(&id).filter(|it| !it.is_deleted) {
            blob.is_deleted = true;
            self.taken.entry(Some(blob.label.sender)).and_modify(|it| *it -= price(&blob.label));
        }
    }

    fn write(
        &mut self,
        records: &Records,
        now: Instant,
        label: &Label,
        pieces: std::ops::Range<Piece>,
        bytes: &[u8],
    ) -> bool {
        let (id, at) = (label.id(), label.span(pieces.start).start);
        self.adopt(now, label);
        if !self.ask_for_room(records, now, label) {
            return false;
        }
        self.enter(now, label, 0);
        let is_written = self.store.as_mut().is_some_and(|it| it.write(id, at, bytes));
        if let Some(blob) = self.blobs.get_mut(&id).filter(|_| is_written) {
            blob.checked = if blob.checked >= pieces.start { pieces.end } else { blob.checked };
            (blob.bytes, blob.used_at) = (blob.bytes.max(at + bytes.len()), now);
            (blob.is_damaged, blob.flushed) = (false, None);
        }
        is_written
    }

    fn flush(&mut self, records: &mut Records, id: FileId) -> SyncMark {
        self.store.iter_mut().for_each(|it| it.flush(id));
        records.sync_soon()
    }

    fn enter(&mut self, now: Instant, &label: &Label, bytes: usize) {
        if let Vacant(entry) = self.blobs.entry(label.id()) {
            let (checked, is_damaged, flushed, offered_at, is_deleted) = Default::default();
            let (used_at, is_keeper) = (now, !is_small(&label));
            let blob = Blob {
                label,
                bytes,
                checked,
                is_damaged,
                flushed,
                used_at,
                offered_at,
                is_keeper,
                is_deleted,
            };
            entry.insert(blob);
            for payer in [None, Some(label.sender)] {
                *self.taken.entry(payer).or_default() += price(&label);
            }
            self.tidy_by(now + tuning::FILE_GRACE);
        }
    }
}

/// Room.
impl Vault {
    /// Limits the room that blobs may take on the disk.
    pub fn set_cap(&mut self, bytes: u64) {
        self.cap_bytes = bytes;
    }

    /// The user has deleted a group. Its files stay hidden, whatever invitation may follow.
    pub fn on_deleted(&mut self, records: &mut Records, group: GroupId) {
        let blobs = self.blobs.values().filter(|it| it.label.group == group && !it.is_deleted);
        for label in Vec::from_iter(blobs.map(|it| it.label)) {
            records.put(&catalogue::deleted_key(&label), &());
            self.leave_share(label.id());
        }
    }

    /// What files take, and what they may.
    pub fn usage(&self) -> (u64, u64) {
        (self.taken_by(None), self.cap_bytes)
    }

    /// Whether there is room for all of a file, which leaves some of the disk to messages.
    pub fn fits(&self, records: &Records, label: &Label) -> bool {
        let blob = self.blobs.get(&label.id());
        let rest = label.blob_bytes().saturating_sub(blob.map_or(0, |it| it.bytes)) as u64;
        self.store.is_some()
            && records.spare_bytes() >= rest + tuning::KEPT_FROM_FILES
            && (blob.is_some() || self.is_within(label, 8))
    }

    /// Whether it would not even bring an eviction nearer, so that what has been evicted stays away.
    pub fn fits_easily(&self, label: &Label) -> bool {
        self.is_within(label, tuning::EIGHTHS_BEFORE_EVICTION - 1)
    }

    /// Whether it fits. If not, some room is made.
    pub fn ask_for_room(&mut self, records: &Records, now: Instant, label: &Label) -> bool {
        let fits = self.fits(records, label);
        if !fits && self.store.is_some() && price(label) <= self.limit(Some(label.sender)) {
            self.refused = Some(*label);
            self.tidy_by(now + tuning::EVICTION_GAP);
        }
        fits
    }

    /// The same for a file that the user waits for. Even those that this node is a keeper of give way to that.
    pub fn insist_on_room(&mut self, records: &Records, now: Instant, label: &Label) -> bool {
        let fits = self.ask_for_room(records, now, label);
        if !fits && self.refused == Some(*label) && self.awaited.replace(*label).is_none() {
            self.blobs.values_mut().for_each(|it| it.offered_at = None);
        }
        fits
    }

    /// The same for several of one sender's, which are of use only together.
    pub fn insist_on_room_for_all(
        &mut self,
        records: &Records,
        now: Instant,
        labels: &[Label],
    ) -> bool {
        let new = Vec::from_iter(labels.iter().filter(|it| !self.is_whole(it.id())));
        debug_assert!(new.iter().all(|it| it.sender == new[0].sender));
        let bytes = new.iter().map(|it| price(it)).sum();
        new.first().is_none_or(|it| self.insist_on_room(records, now, &it.standing_for(bytes)))
    }

    /// Whether there is such a file.
    pub fn is_room_awaited(&self) -> bool {
        self.awaited.is_some()
    }

    /// When the blobs are next to be tidied.
    pub fn deadline(&self) -> Option<Instant> {
        self.tidy_at
    }

    /// Drops the parts and strays that have lain idle. Returns a whole file that should go, if enough others have it.
    pub fn tidy(&mut self, records: &Records, now: Instant) -> Option<Label> {
        self.tidy_at.take_if(|at| *at <= now)?;
        self.refused = self.refused.filter(|it| !self.fits(records, it));
        self.awaited = self.awaited.filter(|it| !self.fits(records, it));
        let is_tight = |payer: Option<PersonId>| {
            let is_in_the_way = |it: Label| match self.taken_by(Some(it.sender)) + price(&it) {
                bytes if bytes > self.limit(Some(it.sender)) => payer == Some(it.sender),
                _ => payer.is_none(),
            };
            self.taken_by(payer) > self.limit(payer) / 8 * tuning::EIGHTHS_BEFORE_EVICTION
                || [self.refused, self.awaited].into_iter().flatten().any(is_in_the_way)
        };
        let is_all_tight = is_tight(None);
        let is_idle = |since: Instant, is_tight: bool| {
            now - since >= if is_tight { tuning::FILE_GRACE } else { tuning::IDLE_PART_LIFE }
        };
        let is_pressed = |it: &Blob| is_all_tight || is_tight(Some(it.label.sender));
        // One that is damaged may still have the only true copy of some piece.
        let is_part = |it: &Blob| it.bytes < it.label.blob_bytes();
        let parts =
            self.blobs.iter().filter(|(_, it)| is_part(it) && is_idle(it.used_at, is_pressed(it)));
        let strays = self
            .strays
            .keys()
            .filter(|_| is_idle(self.opened_at + tuning::KEEPER_PATIENCE, is_all_tight));
        let idle = Vec::from_iter(parts.map(|(id, _)| id).chain(strays).copied());
        let may_go = |it: &&Blob| {
            !is_part(it)
                && is_pressed(it)
                && is_idle(it.used_at, true)
                && it.offered_at.is_none_or(|at| now - at >= tuning::AUDIT_INTERVAL)
        };
        let next =
            self.blobs.values().filter(may_go).min_by_key(|it| it.used_at).map(|it| it.label);
        let wait = match next {
            Some(_) => tuning::EVICTION_GAP,
            None if self.blobs.values().any(is_pressed) => tuning::FILE_GRACE,
            None => tuning::AUDIT_INTERVAL,
        };
        idle.iter().for_each(|&id| self.remove(id));
        self.tidy_at = (self.taken_by(None) > 0).then_some(now + wait);
        let next = next.filter(|_| idle.is_empty())?;
        self.blobs.entry(next.id()).and_modify(|it| it.offered_at = Some(now));
        Some(next)
    }

    fn tidy_by(&mut self, at: Instant) {
        self.tidy_at = Some(self.tidy_at.map_or(at, |it| it.min(at)));
    }

    /// Whether with this file neither the cap nor its sender's share is filled beyond so many eighths.
    fn is_within(&self, label: &Label, eighths: u64) -> bool {
        let is_within = |it| self.taken_by(it) + price(label) <= self.limit(it) / 8 * eighths;
        is_within(None) && is_within(Some(label.sender))
    }

    fn limit(&self, payer: Option<PersonId>) -> u64 {
        payer.map_or(self.cap_bytes, |_| self.cap_bytes / tuning::FILE_SHARES)
    }

    fn taken_by(&self, payer: Option<PersonId>) -> u64 {
        let strays: usize = if payer.is_none() { self.strays.values().sum() } else { 0 };
        self.taken.get(&payer).copied().unwrap_or_default() + strays as u64
    }
}

/// Whether every reader fetches it unasked.
pub fn is_small(label: &Label) -> bool {
    label.plain_bytes(label.pieces()) <= tuning::MOST_UNASKED_BYTES
}

fn price(label: &Label) -> u64 {
    (label.blob_bytes() as u64).max(tuning::LEAST_FILE_PRICE)
}
