//! What a peer may ask about a group, and who is answered.

use crate::{
    MAX_DATAGRAM_BYTES, codec,
    context::Context,
    epochs::{
        header::EpochTag,
        keyring::Known,
        proof::{Asker, Proof},
        prover::Prover,
    },
    group::{
        common::Common,
        fetch, left_pins, mesh,
        presence::Presence,
        recovery::{advance, newest, past, retries},
    },
    ids::PersonId,
    ledger::{pages::Bookmark, pass::Pass},
    messages::sealed::Sealed,
    seam::{Class, Demand, GroupView, Output, View},
    sync::{Topic, named::Names},
    tuning,
    wire::{Answer, Batch, Request, Talk, Wanted, Which},
};

/// Answers a request. What is long is left to someone else while this node has a queue.
pub fn answer(
    cx: &mut Context,
    common: &mut Common,
    (presence, is_listening): (&Presence, bool),
    peer: PersonId,
    (id, request): (u32, &Request),
) {
    let is_backlog = matches!(
        request,
        Request::Messages(..)
            | Request::Own(..)
            | Request::Named(..)
            | Request::Twins(_)
            | Request::Past(_)
    );
    let is_busy = |cx: &Context, class| !cx.view().has_room(Demand::Answer(class));
    let is_pressing = matches!(request, Request::Past(bookmark) if bookmark.depths.is_some());
    let yields =
        is_busy(cx, Class::Backlog) || !is_pressing && !cx.view().has_room(Demand::Deferrable);
    let mut answer = Answer::Busy;
    if common.has_room_for(cx, peer)
        && !(is_backlog && yields)
        && !(is_for_others_messages(request) && common.may_be_revoked(cx, peer))
    {
        answer = reply(cx, common, presence, peer, request).unwrap_or(Answer::Nothing);
    }
    let bytes = codec::encode(&answer).len();
    let is_long = bytes > tuning::SHORT_ANSWER_DATAGRAMS * MAX_DATAGRAM_BYTES;
    let mut class = match request {
        _ if !common.seats(peer) || is_backlog && is_long => Class::Backlog,
        _ if bytes > tuning::MOST_PRESSING_BYTES => Class::Request,
        _ => request.class(),
    };
    if is_long && is_busy(cx, class) {
        (answer, class) = (Answer::Busy, if common.seats(peer) { Class::Keys } else { class });
    }
    if let (Request::Ledger(_), Answer::Ledger(page)) = (request, &answer) {
        left_pins::give_with_join(cx, common, (peer, page), (class, is_listening));
    }
    cx.emit(Output::Say(peer, class, common.id, Talk::Answer(id, answer)));
}

fn is_for_others_messages(request: &Request) -> bool {
    matches!(request, Request::Messages(..) | Request::Named(..) | Request::Twins(_))
}

fn reply(
    cx: &mut Context,
    common: &mut Common,
    presence: &Presence,
    peer: PersonId,
    request: &Request,
) -> Option<Answer> {
    let is_member = common.seats(peer);
    let keys = &common.keys;
    Some(match request {
        Request::Ledger(bookmark) => ledger_page(cx, common, presence, peer, bookmark),
        _ if keys.book.is_revoked(peer) => return None,
        Request::Past(at) => return past::serve(cx, common, peer, &admit(common, peer, at)?),
        // A thief and its puppet can make a successor key, who is removed with them in a moment.
        _ if common.losses.is_exposed(&keys.book)
            && !keys.keyring.successor_keys.former_keys(peer).is_empty() =>
        {
            Answer::Busy
        }
        Request::Leaves(summary) if is_member => {
            Answer::Leaves(keys.leaves.beyond(&keys.book, summary))
        }
        Request::Refreshes(summary) if is_member => {
            let all = keys.leaves.beyond(&keys.book, summary);
            Answer::Leaves(all.into_iter().filter(|it| !it.is_first()).collect())
        }
        Request::Places(epoch) if is_member => return mesh::serve_places(cx, common, *epoch, &[]),
        Request::Claims(epoch, prints) if is_member => {
            return mesh::serve_places(cx, common, *epoch, prints);
        }
        Request::Epoch(which, asker) => Answer::Epoch(prove(cx, common, peer, *which, asker)?),
        &Request::Shelves { below, count } => {
            let page = common
                .shared(cx, peer)
                .shelves(below)
                .take(count.min(tuning::SHELF_PAGES.1).into());
            Answer::Shelves(common.mail.archive.total_for(peer), page.collect())
        }
        Request::Messages(wanted, asker) | Request::Own(wanted, asker) => {
            let only_its_own = matches!(request, Request::Own(..));
            let found = message_page(cx, common, peer, wanted, only_its_own);
            let is_new = |epoch| wanted.iter().any(|it| it.epoch == epoch && it.held.is_empty());
            Answer::Messages(batch(cx, common, (peer, asker), (wanted, found), is_new))
        }
        Request::Named(names, asker) => {
            let (messages, finished) = Names::decode(names).serve(common.shared(cx, peer));
            Answer::Messages(match asker {
                Some(asker) => {
                    batch(cx, common, (peer, asker), (&[], (messages, finished)), |_| true)
                }
                None => Batch { proofs: Vec::new(), messages, finished },
            })
        }
        &Request::Latest(choice) if common.knows(peer) => newest::serve(cx, common, peer, choice)?,
        Request::Sent(ids, ends) if is_member => retries::serve(cx, common, peer, (ids, ends))?,
        Request::Advance(behind, asker) => advance::give(cx, common, peer, (behind, asker))?,
        Request::Assent(roster) => {
            advance::assent(cx, common, roster).filter(|_| common.knows(peer))?
        }
        Request::Twins(stretch) => {
            let (messages, finished) = common.shared(cx, peer).unprinted(stretch);
            Answer::Messages(Batch { proofs: Vec::new(), messages, finished })
        }
        Request::Names(asker) if common.knows(peer) => match keys.book.fallen(&cx.records) {
            Some(fallen) => Answer::Fallen(fallen),
            None => Answer::Listed(cx.own.profile().clone(), listing(cx, common, peer, asker)?),
        },
        // The ledger that names the asker may be on its way.
        Request::Names(_) if common.mesh.is_fetching(cx.view(), &[Topic::Ledger]) => Answer::Busy,
        Request::Leaves(_)
        | Request::Refreshes(_)
        | Request::Places(_)
        | Request::Claims(..)
        | Request::Names(_)
        | Request::Sent(..)
        | Request::Latest(_) => {
            return None;
        }
    })
}

/// A page of what a peer lacks, and how many shelves that finishes. Only a member's pages grow.
fn message_page(
    cx: &Context,
    common: &mut Common,
    peer: PersonId,
    wanted: &[Wanted],
    only_its_own: bool,
) -> (Vec<Sealed>, u16) {
    let most_bytes = common.sync.pages.next(cx.now, peer);
    let found = common.shared(cx, peer).lacking(wanted, only_its_own, most_bytes);
    if common.seats(peer) {
        common.sync.pages.on_served(cx.now, peer, found.0.iter().map(Sealed::bytes).sum());
    }
    found
}

/// The ledger is for those whom it names, and those who show that they hold it. Returns the request without its pass.
fn admit(common: &Common, peer: PersonId, bookmark: &Bookmark) -> Option<Bookmark> {
    let shown = Pass::of(&common.keys.book, peer).and_then(|pass| pass.take_from(bookmark));
    shown.or_else(|| common.knows(peer).then(|| bookmark.clone()))
}

fn ledger_page(
    cx: &Context,
    common: &Common,
    presence: &Presence,
    peer: PersonId,
    bookmark: &Bookmark,
) -> Answer {
    // Someone with an empty disk has no pass, and their join may be on its way here.
    let Some(bookmark) = &admit(common, peer, bookmark) else { return Answer::Busy };
    // All who have left meanwhile would be sent this node's old ledger, just as its link is needed.
    if bookmark.is_out && bookmark.depths.is_some() && fetch::awaits_first_ledger(common) {
        return Answer::Busy;
    }
    let bytes =
        if bookmark.is_sample { tuning::SAMPLE_PAGE_BYTES } else { tuning::LEDGER_PAGE_BYTES };
    let seat = presence.seat_for(cx, &common.keys, peer);
    Answer::Ledger(common.keys.book.serve(&cx.records, (peer, bookmark), seat, bytes))
}

/// An epoch's proof is for members, and for those whom it lists. The door decides about its key.
fn prove(
    cx: &mut Context,
    common: &mut Common,
    peer: PersonId,
    which: Which,
    asker: &Asker,
) -> Option<Proof> {
    let (is_member, keys) = (common.seats(peer), &mut common.keys);
    let successor_keys = keys.keyring.successor_keys.clone();
    let lists_peer = |known: &Known| successor_keys.key_among(&known.epoch.roster, peer).is_some();
    let known = match which {
        Which::Tag(tag) => {
            keys.keyring.get(&cx.records, cx.now, tag).filter(|it| is_member || lists_peer(it))?
        }
        Which::Prefix(prefix) => {
            keys.keyring.starting_with(prefix).find(|it| lists_peer(it))?.clone()
        }
    };
    let local = &mut cx.local();
    Some(Prover::new(local, keys, peer, asker).prove(local, keys, &known))
}

/// Messages that a peer lacks, with the proofs of the epochs that are new to it. A proof can be
/// far longer than its messages, so those may end the batch before the shelves that are `wanted` do.
fn batch(
    cx: &mut Context,
    common: &mut Common,
    (peer, asker): (PersonId, &Asker),
    (wanted, (mut messages, finished)): (&[Wanted], (Vec<Sealed>, u16)),
    is_new: impl Fn(EpochTag) -> bool,
) -> Batch {
    let (keys, local) = (&mut common.keys, &mut cx.local());
    let (mut prover, mut proofs) = (Prover::new(local, keys, peer, asker), Vec::new());
    let (mut count, mut bytes) = (0, 0);
    for shelf in messages.chunk_by(|a, b| a.envelope.epoch == b.envelope.epoch) {
        let epoch = shelf[0].envelope.epoch;
        if bytes > 8 * tuning::PAGE_BYTES {
            messages.truncate(count);
            let finished = wanted.iter().position(|it| it.epoch == epoch).unwrap_or(0) as u16;
            return Batch { proofs, messages, finished };
        }
        count += shelf.len();
        if is_new(epoch)
            && let Some(known) = keys.keyring.get(local.records, local.now, epoch)
        {
            bytes += codec::encode(proofs.push_mut(prover.prove(local, keys, &known))).len();
        }
    }
    Batch { proofs, messages, finished }
}

/// For a node that no update of its own ledger names: the oldest epoch under which it holds
/// messages for the peer. That one's author is the likeliest to be known.
fn listing(cx: &mut Context, common: &mut Common, peer: PersonId, asker: &Asker) -> Option<Proof> {
    common.keys.book.seats().get(cx.me).is_none().then_some(())?;
    let (epoch, _) = common.shared(cx, peer).shelves(None).last()?;
    prove(cx, common, peer, Which::Tag(epoch), asker)
}
