//! Answering `Keep`: at once, and again when the file is filed.
//!
//! A question about a file that is not here waits on the disk beside its entry, so none is ever forgotten.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{
    claims::Claim,
    fetches::{Fetches, Reason},
    handovers,
    serving::{say, served, will_fetch},
};
use crate::{
    codec,
    context::Context,
    disk::SyncMark,
    files::{FileTalk, Holding, catalogue::Entry},
    group::{common::Common, orders::is_believed, post::has_left},
    ids::{FileId, GroupId, PersonId},
    messages::twins::Place,
    records::{Key, Records, Table},
    time::Instant,
    tuning,
};

/// A file, who has asked about it, and the message by which they named it.
type Asked = (FileId, PersonId, Option<Place>);

/// Those who have asked about whole files, while those are checked and synced.
#[derive(Default)]
pub struct Debts {
    /// Each with the sync that has this node's promise.
    all: BTreeMap<Asked, (Debt, Option<SyncMark>)>,
    due_at: Option<Instant>,
}

/// One question. A peer has one for each term that a file is kept for, and one more.
#[derive(Serialize, Deserialize)]
pub(crate) struct Debt {
    peer: PersonId,
    /// The term that was asked for, if this node keeps the file for that.
    term: Option<Place>,
    nonce: u64,
    /// A debt that was refused is not paid with `Filed`, only with `Come`.
    is_refused: bool,
}

impl Debts {
    pub fn deadline(&self) -> Option<Instant> {
        self.due_at
    }

    /// Someone who was removed may ask after any file that they can read, and have only their own fetched.
    /// If that was without cause, then also those of handovers, of which nobody else tells onlookers.
    pub fn on_keep(
        &mut self,
        cx: &mut Context,
        common: &Common,
        fetches: &mut Fetches,
        (peer, id): (PersonId, FileId),
        (nonce, place): (u64, Place),
    ) {
        if !common.has_room_for(cx, peer) {
            return;
        }
        let is_out = !common.clears(cx.me);
        let Some(entry) = served(cx, common, peer, id).filter(|it| is_out || it.is_kept_for(place))
        else {
            let has_deleted = common.is_dismissed && !common.seats(cx.me);
            let word = if has_deleted { Holding::Done } else { Holding::Unknown };
            return say(cx, peer, common.id, id, FileTalk::Holding(nonce, word));
        };
        if common.is_dismissed && may_release(cx, common, &entry, peer) {
            return say(cx, peer, common.id, id, FileTalk::Holding(nonce, Holding::Done));
        }
        let (label, term) = (entry.label, entry.is_kept_for(place).then_some(place));
        // Whoever is out may be about to delete the group.
        let word = if cx.vault.is_whole(id) && !is_out {
            cx.vault.set_keeper(id, true);
            None
        } else if cx.vault.is_whole(id) && may_release(cx, common, &entry, peer) {
            None
        } else if (common.clears(peer)
            || peer == label.sender
            || has_left(cx, common, peer)
            || is_believed(cx, common, peer) && !handovers::of(cx, &entry).is_empty())
            && will_fetch(cx, common, &entry)
            && fetches.add(cx.now, &label, Reason::Keeping, Some(peer))
        {
            Some(Holding::Fetching(cx.vault.held(id)))
        } else {
            Some(Holding::Refused)
        };
        let debt = Debt { peer, term, nonce, is_refused: word == Some(Holding::Refused) };
        match word {
            None => self.add(cx, id, debt),
            Some(word) => {
                say(cx, peer, common.id, id, FileTalk::Holding(nonce, word));
                debt.put_off(&mut cx.records, common.id, id);
            }
        }
    }

    /// A fetch has ended.
    pub fn on_fetched(&mut self, cx: &mut Context, group: GroupId, id: FileId) {
        if cx.vault.is_whole(id) {
            for debt in cx.records.scan::<Debt>(&key(group, id), usize::MAX) {
                cx.records.delete(&debt.key(group, id));
                if !self.all.contains_key(&(id, debt.peer, debt.term)) {
                    self.add(cx, id, debt);
                }
            }
        }
    }

    fn add(&mut self, cx: &Context, id: FileId, debt: Debt) {
        let key = (id, debt.peer, debt.term);
        let mark = self.all.get(&key).map_or(cx.records.awaited(), |it| it.1);
        self.all.insert(key, (debt, mark));
        self.due_at = Some(cx.now);
    }

    /// Checks and syncs the whole files that have been asked about, and says when they are filed. Returns those.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        common: &Common,
        fetches: &mut Fetches,
    ) -> Vec<FileId> {
        let mut promised = Vec::new();
        if self.due_at.take_if(|at| *at <= cx.now).is_none() {
            return promised;
        }
        let ids = BTreeSet::from_iter(self.all.keys().map(|it| it.0));
        _ = ids.iter().all(|&id| cx.vault.check_some(id));
        self.all.retain(|&(id, peer, _), (debt, mark)| {
            let is_filed = cx.vault.is_filed(&mut cx.records, id)
                && mark.is_none_or(|it| cx.records.is_synced(it));
            if cx.vault.is_whole(id) && !is_filed {
                self.due_at = Some(cx.now + tuning::FILE_PAUSE);
                return true;
            }
            let Some(entry) = Entry::load(&cx.records, common.id, id) else { return false };
            if !is_filed {
                fetches.add(cx.now, &entry.label, Reason::Keeping, Some(peer));
                debt.put_off(&mut cx.records, common.id, id);
                return false;
            }
            let is_bound = !debt.is_refused && debt.term.is_some_and(|it| entry.is_kept_for(it));
            let word = if is_bound && common.clears(cx.me) && !common.is_dismissed {
                promised.push(id);
                Holding::Filed
            } else if may_release(cx, common, &entry, peer) {
                if common.is_dismissed { Holding::Done } else { Holding::Held }
            } else if debt.is_refused {
                Holding::Come
            } else {
                Holding::Fetching(entry.label.pieces())
            };
            say(cx, peer, common.id, id, FileTalk::Holding(debt.nonce, word));
            false
        });
        promised
    }
}

impl Debt {
    fn put_off(&self, records: &mut Records, group: GroupId, id: FileId) {
        records.put(&self.key(group, id), self);
    }

    fn key(&self, group: GroupId, id: FileId) -> Key {
        key(group, id).and(codec::encode(&(self.peer, self.term)))
    }
}

/// Nothing names this file any more.
pub fn forget(records: &mut Records, group: GroupId, id: FileId) {
    records.erase_all(&key(group, id));
}

/// Whether this node is out, and a peer who has the same messages knows of all who may read a file.
fn may_release(cx: &Context, common: &Common, entry: &Entry, peer: PersonId) -> bool {
    let is_told = |it: &Claim| common.keys.keyring.is_reader(&it.roster, peer);
    !common.seats(cx.me) && handovers::of(cx, entry).iter().all(is_told)
}

fn key(group: GroupId, id: FileId) -> Key {
    Key::of(Table::Audits, group).and("debts").and(id.0)
}
