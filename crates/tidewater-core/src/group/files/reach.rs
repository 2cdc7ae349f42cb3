//! Which readers have the file of one of this node's messages. It has reached nobody else.

use super::{bearer, ranks, serving::say};
use crate::{
    api::RollCall,
    context::Context,
    files::{
        FileTalk,
        catalogue::{self, Entry},
    },
    group::{common::Common, mail::correspondents},
    ids::{FileId, MessageId, PersonId},
};

/// Moves those who are not known to have a message's file among the missing.
pub fn narrow(cx: &Context, common: &Common, message: MessageId, mut call: RollCall) -> RollCall {
    let (records, mail, message) = (&cx.records, &common.mail, bearer(cx, common.id, message));
    let Some(entry) = Entry::of_message(records, common.id, message) else { return call };
    let holders = mail.outbox.delivery(records, message).map(|it| it.holders).unwrap_or_default();
    (call.reached, call.without_file) = call.reached.iter().partition(|&&it| {
        holders.contains(&it)
            || records.has(&catalogue::holder_key(common.id, message, it))
            || correspondents::has_file(records, &mail.archive, it, &entry)
    });
    call.missing.extend(&call.without_file);
    call.missing.sort();
    call
}

/// Asks a reader, if the message has a file.
pub fn ask(cx: &mut Context, common: &Common, message: MessageId, reader: PersonId) {
    if let Some(id) = catalogue::file_of(&cx.records, common.id, bearer(cx, common.id, message)) {
        say(cx, reader, common.id, id, FileTalk::IsItThere);
    }
}

/// Only its sender is told.
pub fn on_question(cx: &mut Context, common: &Common, peer: PersonId, id: FileId) {
    let is_theirs = |it: Entry| it.label.sender == peer && ranks::is_served(cx, common, &it, peer);
    if cx.vault.is_whole(id)
        && common.has_room_for(cx, peer)
        && Entry::load(&cx.records, common.id, id).is_some_and(is_theirs)
    {
        say(cx, peer, common.id, id, FileTalk::ItIsHere);
    }
}

pub fn on_answer(cx: &mut Context, common: &Common, peer: PersonId, id: FileId) {
    let entry = Entry::load(&cx.records, common.id, id);
    let entry = entry.filter(|it| it.label.sender == cx.me && common.clears(peer));
    for (message, _) in entry.into_iter().flat_map(|it| it.messages) {
        let key = catalogue::holder_key(common.id, message, peer);
        if !cx.records.has(&key) {
            cx.records.put(&key, &id);
        }
    }
}
