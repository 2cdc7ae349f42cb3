//! Answering other members: with pieces.

use super::{fetches::Fetches, ranks};
use crate::{
    context::Context,
    files::{Excuse, FileTalk, Label, Piece, catalogue::Entry, vault},
    group::common::Common,
    ids::{FileId, GroupId, PersonId},
    seam::{Class, Demand, Output, View},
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

/// The entry of a file that a peer may be given.
pub fn served(cx: &Context, common: &Common, peer: PersonId, id: FileId) -> Option<Entry> {
    Entry::load(&cx.records, common.id, id).filter(|it| ranks::is_served(cx, common, it, peer))
}

/// Whether this node would fetch a file for another.
pub fn will_fetch(cx: &mut Context, common: &Common, entry: &Entry) -> bool {
    ranks::is_welcome(cx, common, entry) && cx.vault.ask_for_room(&cx.records, cx.now, &entry.label)
}
