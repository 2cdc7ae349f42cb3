//! What a peer may ask about a group, and who is answered.

use super::{common::Common, presence::Presence};
use crate::{
    context::Context,
    epochs::{Keys, keyring::Known, proof::Proof, prover::Prover},
    ids::PersonId,
    link::Class,
    messages::Mail,
    repair::{backlog, prints, updates},
    wire::{Talk, Topic},
};

/// Answers a question, if this peer is to have an answer.
pub fn answer(
    cx: &mut Context,
    common: &mut Common,
    presence: &Presence,
    peer: PersonId,
    question: Talk,
) {
    let Some(answer) = reply(cx, common, presence, peer, question) else { return };
    if common.seats(peer) || matches!(answer, Talk::Busy(_)) {
        cx.talk(common.id, peer, answer);
    } else {
        cx.talk_in(Class::Backlog, common.id, peer, answer);
    }
}

fn reply(
    cx: &mut Context,
    common: &mut Common,
    presence: &Presence,
    peer: PersonId,
    question: Talk,
) -> Option<Talk> {
    let (is_member, is_known) = (common.seats(peer), common.knows(peer));
    let has_room = common.has_room_for(cx, peer);
    let Common { keys, mail, .. } = common;
    Some(match question {
        Talk::AskLedger(..) if !has_room => Talk::Busy(Topic::Ledger),
        Talk::AskShelves(..) | Talk::AskBacklog(..) | Talk::AskTwins(_) if !has_room => {
            Talk::Busy(Topic::Backlog)
        }
        Talk::AskLedger(bookmark) => {
            updates::serve(cx, keys, presence.seat_for(cx, keys, peer), &bookmark)
        }
        Talk::AskShelves(above, count) => {
            backlog::serve_shelves(cx, keys, mail, peer, above, count)
        }
        Talk::AskBacklog(wants, asker) => {
            backlog::serve_backlog(cx, keys, mail, peer, &wants, &asker)
        }
        Talk::AskTwins(ask) => prints::serve(cx, keys, &mail.archive, peer, &ask),
        Talk::AskProof(epoch, asker) if has_room => {
            let may_know = |known: &Known| known.epoch.roster.lists(peer) || is_member;
            let known = keys.keyring.get(&cx.records, cx.now, epoch).filter(may_know);
            let local = &mut cx.local();
            Talk::Proof(
                epoch,
                known.map(|it| Prover::new(local, keys, peer, &asker).prove(local, keys, &it)),
            )
        }
        Talk::AskLeaves(summary) if is_member => {
            Talk::Leaves(keys.leaves.beyond(&keys.book, &summary))
        }
        Talk::AskFallen if is_known => match keys.book.fallen(&cx.records) {
            Some(fallen) => Talk::Fallen(fallen),
            None => Talk::Listed(cx.own.profile().clone(), listing(cx, keys, mail, peer)?),
        },
        _ => return None,
    })
}

/// For a node that no update of its own ledger names: the oldest epoch under which it holds
/// messages for the peer. That one's author is the likeliest to be known.
fn listing(cx: &Context, keys: &mut Keys, mail: &Mail, peer: PersonId) -> Option<Proof> {
    keys.book.seats().get(cx.me).is_none().then_some(())?;
    let shelf = mail.archive.shelves_for((&cx.records, &keys.keyring), peer, None).last()?;
    let known = keys.keyring.get(&cx.records, cx.now, shelf.epoch)?;
    Some(Proof::keyless(&known.epoch))
}
