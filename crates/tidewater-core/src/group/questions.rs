//! What a peer may ask about a group, and who is answered. A question changes nothing here.

use super::{common::Common, presence::Presence};
use crate::{
    context::Context,
    epochs::{Keys, header::Proof, keyring::Known},
    ids::PersonId,
    link::Class,
    messages::Mail,
    repair::{backlog, prints, proofs::Prover, updates},
    wire::{Basis, Talk, Topic},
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
    let Common { keys, mail, spread, repair, chase, .. } = common;
    Some(match question {
        Talk::AskLedger(..) if !has_room => Talk::Busy(Topic::Ledger),
        Talk::AskShelves(..) | Talk::AskBacklog(..) | Talk::AskTwins(_) if !has_room => {
            Talk::Busy(Topic::Backlog)
        }
        Talk::AskLedger(landmarks, head) => {
            updates::serve(cx, keys, presence.seat_for(cx, keys, peer), &landmarks, head)
        }
        Talk::AskShelves(above, count) => {
            backlog::serve_shelves(cx, keys, mail, peer, above, count)
        }
        Talk::AskBacklog(wants, basis) => {
            backlog::serve_backlog(cx, keys, mail, peer, &wants, basis)
        }
        Talk::AskTwins(ask) => prints::serve(cx, keys, &mail.archive, peer, &ask),
        Talk::AskProof(epoch, basis) if has_room => {
            let may_know = |known: &Known| known.epoch.roster.lists(peer) || is_member;
            let known = keys.keyring.get(&cx.records, cx.now, epoch).filter(may_know)?;
            Talk::Proof(Prover::new(cx, keys, peer, basis).prove(&known))
        }
        Talk::AskWay(ask) if has_room => chase.serve(cx, (keys, &repair.ties), peer, &ask),
        Talk::AskPieces(ask) if is_member => chase.serve_pieces(cx, (keys, spread), peer, &ask),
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
    Some(Prover::new(cx, keys, peer, Basis::Nothing).prove(&known))
}
