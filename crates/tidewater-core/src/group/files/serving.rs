//! Answering other members: with pieces, and with word of what this node holds.

use std::collections::{BTreeSet, VecDeque};

use super::{
    fetches::{Fetches, Reason},
    handovers, ranks,
};
use crate::{
    context::Context,
    files::{Excuse, FileTalk, Holding, Label, Piece, catalogue::Entry, vault},
    group::{common::Common, orders::is_believed, post::has_left},
    ids::{FileId, GroupId, PersonId},
    seam::{Class, Demand, Output, View},
    time::Instant,
    tuning,
    wire::Talk,
};

/// Says something about a file.
pub fn say(cx: &mut Context, peer: PersonId, group: GroupId, id: FileId, talk: FileTalk) {
    let class = if matches!(talk, FileTalk::Piece(..)) { Class::Bulk } else { Class::Request };
    cx.emit(Output::Say(peer, class, group, Talk::File(id, talk)));
}

/// Sends pieces, up to the first that it can't.
pub fn give(
    cx: &mut Context,
    peer: PersonId,
    label: &Label,
    pieces: &[Piece],
) -> Result<(), (Piece, Excuse)> {
    let id = label.id();
    pieces.iter().try_for_each(|&piece| {
        let demand = if vault::is_small(label) { Demand::Small } else { Demand::Pieces };
        if !(cx.view().has_room(demand(peer)) && cx.vault.may_give(&cx.records)) {
            let is_here = piece < cx.vault.held(id);
            return Err((piece, if is_here { Excuse::Busy } else { Excuse::Lacking }));
        }
        let bytes = cx.vault.read(id, piece).ok_or((piece, Excuse::Lacking))?;
        say(cx, peer, label.group, id, FileTalk::Piece(piece, bytes.into()));
        Ok(())
    })
}

/// Answers a request for pieces. With `fetches`, the peer would have those fetched that are lacking.
pub fn on_want(
    cx: &mut Context,
    common: &Common,
    fetches: Option<&mut Fetches>,
    (peer, id): (PersonId, FileId),
    pieces: &[Piece],
    is_repeat: bool,
) {
    let pieces = &pieces[..pieces.len().min(tuning::PIECES_AHEAD.into())];
    let Some(&first) = pieces.first().filter(|_| common.has_room_for(cx, peer)) else { return };
    let has_all = |it: &Entry| pieces.iter().all(|&piece| piece < it.label.pieces());
    let Some(entry) = served(cx, common, peer, id).filter(has_all) else {
        return say(cx, peer, common.id, id, FileTalk::Excuse(first, Excuse::Unknown));
    };
    if common.may_be_revoked(cx, peer) {
        return say(cx, peer, common.id, id, FileTalk::Excuse(first, Excuse::Busy));
    }
    let (piece, excuse) = match (give(cx, peer, &entry.label, pieces), fetches) {
        (Ok(()), _) if is_repeat => (first, Excuse::Queued),
        (Ok(()), _) => return,
        (Err((piece, Excuse::Lacking)), Some(fetches))
            if common.clears(peer) && will_fetch(cx, common, &entry) =>
        {
            let rest = Vec::from_iter(pieces.iter().copied().filter(|&it| it >= piece));
            (piece, fetches.add_for(cx.now, &entry.label, peer, &rest))
        }
        (Err(excuse), _) => excuse,
    };
    say(cx, peer, common.id, id, FileTalk::Excuse(piece, excuse));
}

/// Those who have asked this node to keep a file, and are to be told once it is filed.
#[derive(Default)]
pub struct Debts {
    all: VecDeque<Debt>,
    due_at: Option<Instant>,
}

struct Debt {
    peer: PersonId,
    id: FileId,
    label: Label,
    nonce: u64,
    /// A debt that was refused is not paid with `Filed`, only with a sign to ask again.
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
        nonce: u64,
    ) {
        if !common.has_room_for(cx, peer) {
            return;
        }
        let Some(entry) = served(cx, common, peer, id) else {
            let has_deleted = common.is_dismissed && !common.seats(cx.me);
            let word = if has_deleted { Holding::Done } else { Holding::Unknown };
            return say(cx, peer, common.id, id, FileTalk::Holding(nonce, word));
        };
        if common.is_dismissed && may_release(cx, common, &entry, peer) {
            return say(cx, peer, common.id, id, FileTalk::Holding(nonce, Holding::Done));
        }
        let label = entry.label;
        // Whoever is out may be about to delete the group.
        let word = if cx.vault.is_whole(id) && common.clears(cx.me) {
            cx.vault.set_keeper(id, true);
            self.due_at = Some(cx.now);
            None
        } else if cx.vault.is_whole(id) && may_release(cx, common, &entry, peer) {
            self.due_at = Some(cx.now);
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
        word.inspect(|&word| say(cx, peer, common.id, id, FileTalk::Holding(nonce, word)));
        self.all.retain(|it| (it.peer, it.id) != (peer, id));
        self.all.truncate(tuning::MOST_FILE_DEBTS - 1);
        let is_refused = word == Some(Holding::Refused);
        self.all.push_front(Debt { peer, id, label, nonce, is_refused });
    }

    pub fn on_whole(&mut self, now: Instant, id: FileId) {
        if self.all.iter().any(|it| it.id == id) {
            self.due_at = Some(now);
        }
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
        let whole = BTreeSet::from_iter(
            self.all.iter().map(|it| it.id).filter(|&it| cx.vault.is_whole(it)),
        );
        _ = whole.iter().all(|&id| cx.vault.check_some(id));
        self.all.retain(|&Debt { peer, id, label, nonce, is_refused }| {
            if cx.vault.is_filed(&mut cx.records, id) {
                let is_done = |it: Entry| may_release(cx, common, &it, peer);
                let word = if !is_refused && common.clears(cx.me) && !common.is_dismissed {
                    promised.push(id);
                    Holding::Filed
                } else if Entry::load(&cx.records, common.id, id).is_some_and(is_done) {
                    if common.is_dismissed { Holding::Done } else { Holding::Held }
                } else {
                    Holding::Fetching(label.pieces())
                };
                say(cx, peer, label.group, id, FileTalk::Holding(nonce, word));
                return false;
            }
            if cx.vault.is_whole(id) {
                self.due_at = Some(cx.now + tuning::FILE_PAUSE);
            } else if whole.contains(&id) {
                fetches.add(cx.now, &label, Reason::Keeping, Some(peer));
            }
            true
        });
        promised
    }
}

/// Whether this node is out, and a peer who has the same messages knows of all who may read a file.
fn may_release(cx: &Context, common: &Common, entry: &Entry, peer: PersonId) -> bool {
    let is_told = |it: &handovers::Handed| common.keys.keyring.is_reader(&it.roster, peer);
    !common.seats(cx.me) && handovers::of(cx, entry).iter().all(is_told)
}

fn served(cx: &Context, common: &Common, peer: PersonId, id: FileId) -> Option<Entry> {
    Entry::load(&cx.records, common.id, id).filter(|it| ranks::is_served(cx, common, it, peer))
}

fn will_fetch(cx: &mut Context, common: &Common, entry: &Entry) -> bool {
    ranks::is_welcome(cx, common, entry) && cx.vault.ask_for_room(&cx.records, cx.now, &entry.label)
}
