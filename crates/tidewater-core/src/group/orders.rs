//! Answers to orders on their way: from the user's tap to the order's sender, and back to a disk that has lost them.

use serde::{Deserialize, Serialize};

use super::{common::Common, post, pushes::Pushes};
use crate::{
    api::{Content, DeliveryState, Error, Extension, OrderAnswer, Version},
    context::Context,
    ids::{MessageId, PersonId},
    ledger::update::Cause,
    messages::{
        answers::{self, Row, Word, is_later},
        debts::{Debt, Life, Words},
        pending::Written,
        roll_call, unsent, versions,
    },
    records::Key,
    seam::{Output, Reach, View},
    tuning,
};

/// The last answer to an order that the user has given on this disk.
///
/// One that is given after a loss is later than any that was forgotten with it, whatever the clocks say.
#[derive(Serialize, Deserialize)]
pub(crate) struct Tap {
    can: bool,
    life: Life,
    told: Told,
}

/// What the group has read.
#[derive(PartialEq, Serialize, Deserialize)]
enum Told {
    Nothing,
    TheSame,
    /// An "unable" that the disk had forgotten.
    TheOpposite,
}

/// The user's latest answer to an order.
pub fn own_word(cx: &Context, common: &Common, order: MessageId) -> Option<Word> {
    Row { group: common.id, order, by: cx.me }.word(&cx.records)
}

/// The sender of an order that asks the user, and still holds.
pub fn asking(cx: &Context, common: &Common, order: MessageId) -> Result<PersonId, Error> {
    let subject = roll_call::subject(&cx.records, common.id, order);
    let subject = subject.filter(|it| it.asks(&common.keys.keyring.successor_keys, cx.me));
    let sender = subject.and_then(|it| it.sender).filter(|_| !cx.is_box(cx.own.profile()));
    let sender = sender.ok_or(Error::NotAsked)?;
    let original = versions::original(&cx.records, common.id, order).unwrap_or(order);
    let fate = common.present(cx).fate(Version { group: common.id, sender, original, id: order });
    fate.is_none_or(|it| !it.is_void()).then_some(sender).ok_or(Error::Superseded)
}

/// What a message says that answers this sender's order.
pub fn answer_to(order: MessageId, sender: PersonId, text: String) -> Content {
    Content { text, reply_to: Some(order), mentions: vec![sender], ..Content::default() }
}

/// The user acknowledges an order, to its sender alone, whom it gives.
pub fn acknowledge(
    cx: &mut Context,
    common: &mut Common,
    order: MessageId,
) -> Result<PersonId, Error> {
    let sender = asking(cx, common, order)?;
    if own_word(cx, common, order).is_none() {
        common.mail.roll_calls.debts.on_unsaid(&mut cx.records, sender, order);
    }
    let word = date(cx, common, true);
    drop_pending(cx, common, |it| it.order == order);
    give(cx, common, (order, word), Told::Nothing);
    Ok(sender)
}

/// The user has written a message that answers an order. An acknowledgement counts at once, like a tap,
/// unless it `may_be_retry`. The rest are [pending](crate::messages::pending).
pub fn on_written(
    cx: &mut Context,
    common: &mut Common,
    (message, may_be_retry): (MessageId, bool),
    (order, word): (MessageId, Word),
) {
    let written = Written { message, order, word, life: life(cx), has_counted: false };
    common.mail.roll_calls.pending.change(&mut cx.records, |all| all.push(written));
    if word.can && !may_be_retry {
        count(cx, common, written);
    }
}

/// Acts on what has become of the pending answers' messages.
pub fn follow_pending(cx: &mut Context, common: &mut Common, is_listening: bool) {
    for it in common.mail.roll_calls.pending.all() {
        let state = common.mail.outbox.delivery(&cx.records, it.message).map(|it| it.state);
        let has_returned = common.mail.roll_calls.epoch_of(&cx.records, it.message).is_some();
        let is_offered = unsent::is_offered(&cx.records, common.id, it.message);
        // If the order's sender holds a message that this one repeats, that is about to come back.
        let sender = roll_call::subject(&cx.records, common.id, it.order).and_then(|it| it.sender);
        let has_given_all =
            |it| common.sync.returns.has_answered(it) && !common.sync.returns.awaits(it);
        match state {
            Some(DeliveryState::Waiting(_))
                if is_listening && !sender.is_some_and(has_given_all) => {}
            Some(DeliveryState::Waiting(_)) => undo_acknowledgement(cx, common, it),
            Some(DeliveryState::Unsent) if is_offered => undo_acknowledgement(cx, common, it),
            Some(DeliveryState::Sent | DeliveryState::Saved) if !has_returned => {
                count(cx, common, it)
            }
            _ => drop_pending(cx, common, |other| other.message == it.message),
        }
    }
}

/// The user has discarded an unsent message. If that has undone an acknowledgement, this holds again.
pub fn on_discarded(cx: &mut Context, common: &mut Common, message: MessageId) {
    let mut all = common.mail.roll_calls.pending.all().into_iter();
    if let Some(it) = all.find(|it| it.message == message && it.has_counted)
        && own_word(cx, common, it.order) == Some(it.word)
    {
        let word = date(cx, common, true);
        give(cx, common, (it.order, word), Told::Nothing);
    }
}

/// Its message may wait for long, or never go, and the order's sender must not go on counting on them.
fn undo_acknowledgement(cx: &mut Context, common: &mut Common, it: Written) {
    let last = own_word(cx, common, it.order);
    if last.is_some_and(|last| last.can) && !it.word.can && !it.has_counted {
        let word = if it.life == life(cx) { it.word.after(last) } else { it.word };
        count(cx, common, it);
        let counted = Written { word, has_counted: true, ..it };
        common.mail.roll_calls.pending.change(&mut cx.records, |all| all.insert(0, counted));
    }
}

/// Has a pending answer count, in the place of all that were written before it. One that was found on an old disk
/// goes by its own clocks, since its user may have taken it back.
fn count(cx: &mut Context, common: &mut Common, it: Written) {
    let Written { order, word, .. } = it;
    let mut is_past = false;
    drop_pending(cx, common, |other| {
        let goes = !is_past && other.order == order;
        is_past |= other.message == it.message;
        goes
    });
    let sender = if it.life == life(cx) {
        give(cx, common, (order, word), Told::TheSame)
    } else {
        Row { group: common.id, order, by: cx.me }.take(&mut cx.records, word, false);
        owe(cx, common, order)
    };
    if let Some(sender) = sender {
        common.mail.roll_calls.debts.on_said(&mut cx.records, sender, order);
    }
}

fn drop_pending(cx: &mut Context, common: &mut Common, mut goes: impl FnMut(&Written) -> bool) {
    common.mail.roll_calls.pending.change(&mut cx.records, |all| all.retain(|it| !goes(it)));
}

/// Whether an order's sender may be told this word. Not while the user has written the opposite.
pub fn may_say(common: &Common, order: MessageId, word: Word) -> bool {
    common.mail.roll_calls.pending.answer_to(order).is_none_or(|can| can == word.can)
}

/// The disk has turned out to be old, and the user's last answer to this order was given since it was put back.
pub fn on_given_since_loss(cx: &mut Context, common: &mut Common, order: MessageId) {
    if common.mail.roll_calls.pending.answer_to(order).is_some() {
        let life = life(cx);
        common.mail.roll_calls.pending.change(&mut cx.records, |all| {
            all.iter_mut().rfind(|it| it.order == order).into_iter().for_each(|it| it.life = life);
        });
    } else if let Some(tap) = cx.records.get::<Tap>(&tap_key(common, order)) {
        cx.records.put(&tap_key(common, order), &Tap { life: life(cx), ..tap });
        owe(cx, common, order);
    }
}

/// Acts on what has come back from a lost life, and writes the messages that answers need.
pub fn review(cx: &mut Context, common: &mut Common, pushes: &Pushes, is_listening: bool) {
    let life = life(cx);
    common.mail.roll_calls.debts.follow_life(&mut cx.records, cx.now, life);
    for (order, word) in std::mem::take(&mut common.mail.returned_words) {
        let tap = cx.records.get::<Tap>(&tap_key(common, order));
        if let Some(tap) = tap.filter(|it| it.told == Told::Nothing && !word.can) {
            cx.records.put(&tap_key(common, order), &Tap { told: Told::TheOpposite, ..tap });
        }
        owe(cx, common, order);
    }
    undo_answers_of_the_expelled(cx, common);
    acknowledge_to_the_absent(cx, common, pushes);
    let Common { keys, mail, .. } = common;
    let stands = |it| keys.book.seats().stands(it);
    mail.roll_calls.debts.follow_seats(&mut cx.records, stands);
    let is_congested = || cx.view().is_congested();
    for (partner, debts) in mail.roll_calls.debts.poll(cx.now, stands, is_congested) {
        let mut words = Words { wants_all: debts.contains(&Debt::Request), ..Words::default() };
        for debt in debts {
            let Debt::Answer(order) = debt else { continue };
            // Until the listening has ended, the disk may be an image of the life that a tap is of.
            if let Some(can) = gainsaid_tap(cx, common, order).filter(|_| !is_listening) {
                insist(cx, common, order, can);
            }
            let word = row_between(cx, common, partner, order).and_then(|it| it.word(&cx.records));
            let word = word.filter(|&it| may_say(common, order, it));
            words.words.extend(word.map(|it| (order, Some(it))));
        }
        // Gossip needs no way to a partner, so nothing else may look for one.
        if cx.view().reach(partner) >= Reach::Suspect {
            let is_new = common.mail.roll_calls.debts.is_lately_owed(cx.now, partner);
            cx.emit(Output::Seek { person: partner, is_eager: is_new && !words.words.is_empty() });
        }
        promise(cx, common, partner, words);
    }
}

/// A thief may have answered in the name of someone whom this node did not know to be out for cause.
fn undo_answers_of_the_expelled(cx: &mut Context, Common { id, mail, .. }: &mut Common) {
    for (removal, person, until) in std::mem::take(&mut mail.afterwords.expulsions) {
        // A revocation can be dated anew, so it is held against the answers as they are read.
        if cx.organisation.lost_at(person).is_some() {
            continue;
        }
        let records = &mut cx.records;
        let undone = answers::undo_after(records, *id, (removal, person), until);
        let is_own = |&order: &MessageId| {
            roll_call::subject(records, *id, order).is_some_and(|it| it.sender.is_none())
        };
        if undone.iter().any(is_own) {
            mail.roll_calls.debts.request(records, cx.now, person);
        }
    }
}

/// A former member may be gone for good, so after a lost disk they are asked for their answers only when they speak.
pub fn on_hello(cx: &mut Context, common: &Common, peer: PersonId) {
    if !common.seats(peer)
        && common.mail.roll_calls.debts.is_requested(peer)
        && is_believed(cx, common, peer)
    {
        promise(cx, common, peer, Words { wants_all: true, ..Words::default() });
    }
}

/// Takes in what a partner says, and notes it.
pub fn on_words(cx: &mut Context, common: &mut Common, peer: PersonId, theirs: Words) {
    if peer == cx.me || !is_believed(cx, common, peer) {
        return;
    }
    let mut reply = Words { is_reply: true, wants_all: theirs.wants_all, words: Vec::new() };
    let debts = &mut common.mail.roll_calls.debts;
    match (theirs.wants_all, theirs.is_reply) {
        (true, true) => debts.on_request_noted(&mut cx.records, cx.now, peer),
        (true, false) => debts.owe_all(&mut cx.records, cx.now, peer),
        (false, _) => {}
    }
    for (order, word) in theirs.words.into_iter().take(tuning::WORDS_PER_FRAME) {
        let Some(row) = row_between(cx, common, peer, order) else {
            match theirs.is_reply {
                true => super::oversight::on_reply(cx, common, peer, (order, word)),
                false => reply.words.extend(super::oversight::answer(cx, common, peer, order)),
            }
            continue;
        };
        let debts = &mut common.mail.roll_calls.debts;
        // A disk that has lost nothing takes nobody's word for what its own user has said.
        if let Some(word) = word.filter(|_| row.by == peer || life(cx).is_some()) {
            row.take(&mut cx.records, word, true);
            debts.share(&mut cx.records, peer, order);
        }
        let later = row.word(&cx.records).filter(|&it| word.is_none_or(|word| is_later(it, word)));
        let said = later.filter(|&it| may_say(common, order, it)).or(word);
        reply.words.extend(said.map(|it| (order, Some(it))));
        if gainsaid_tap(cx, common, order).is_some() {
            // A reply finds it owed, and to have it due again at once would begin a rally.
            (!theirs.is_reply).then(|| owe(cx, common, order));
        } else if word.is_some() && later.is_none() {
            common.mail.roll_calls.debts.on_noted(
                &mut cx.records,
                cx.now,
                peer,
                Debt::Answer(order),
            );
        }
    }
    if !theirs.is_reply {
        promise(cx, common, peer, reply);
    }
}

/// Whether someone's answers count: they are a member, or nobody has said that they can't be trusted.
pub fn is_believed(cx: &Context, common: &Common, person: PersonId) -> bool {
    let book = &common.keys.book;
    common.seats(person)
        || post::has_left(cx, common, person)
        || book.is_out_without_cause(person)
            && !book.seats().unanswered_cause(person).is_none_or(Cause::is_grave)
}

/// Makes a message of each answer that this sender has yet to note, once in each of their seats.
pub fn acknowledge_by_message(cx: &mut Context, common: &mut Common, sender: PersonId) {
    for of in common.mail.roll_calls.debts.unsaid(&cx.records, sender) {
        if common.mail.roll_calls.pending.answer_to(of).is_some() {
            continue;
        }
        let (can, tap) = (
            own_word(cx, common, of).map(|it| it.can),
            cx.records.get::<Tap>(&tap_key(common, of)),
        );
        // A message with content is dated anew, which an old disk's answer must not be.
        let was_message = tap
            .is_some_and(|it| (Some(it.can), it.life, it.told) == (can, life(cx), Told::TheSame));
        let content =
            if was_message { answer_to(of, sender, String::new()) } else { Content::default() };
        let answer = can
            .filter(|&can| can || was_message)
            .map(|can| Extension::Answer(OrderAnswer { of, can }));
        if answer
            .is_none_or(|it| post::accept(cx, common, (content, vec![it.part()]), None).is_ok())
        {
            common.mail.roll_calls.debts.on_said(&mut cx.records, sender, of);
        }
    }
}

/// Whether an answer of the user's has left this node in no form that a box could carry, and is not known to have arrived.
pub fn has_unsent_answer(cx: &Context, Common { mail, .. }: &Common) -> bool {
    let debts = &mail.roll_calls.debts;
    debts.creditors().any(|it| !debts.unsaid(&cx.records, it).is_empty())
        || mail.outbox.extended_drafts(&cx.records).iter().any(|it| it.answer().is_some())
}

/// A word needs a link, and a message goes by any way. Slowness alone is no reason for one, or a
/// jam would be answered with a message from every member.
fn acknowledge_to_the_absent(cx: &mut Context, common: &mut Common, pushes: &Pushes) {
    let net = cx.view();
    let is_gone = |&sender: &PersonId| {
        let members = common.keys.book.seats().standing().len() as u32;
        let silence = tuning::LISTEN_LIMITS.1 + tuning::SLOWEST_ACKNOWLEDGEMENT * members;
        let sign_at = net.heard_at(sender).max(pushes.spoke_at(sender));
        net.reach(sender) == Reach::Down
            && !net.is_congested()
            && sign_at.is_none_or(|at| cx.now - at >= silence)
    };
    let gone = Vec::from_iter(common.mail.roll_calls.debts.due(cx.now).filter(is_gone));
    gone.into_iter().for_each(|sender| acknowledge_by_message(cx, common, sender));
}

/// Keeps an answer of the user's as their latest. Gives the order's sender, to whom it is owed now.
fn give(
    cx: &mut Context,
    common: &mut Common,
    (order, word): (MessageId, Word),
    told: Told,
) -> Option<PersonId> {
    let (row, sender) = (Row { group: common.id, order, by: cx.me }, owe(cx, common, order));
    let word = word.after(row.word(&cx.records));
    row.take(&mut cx.records, word, told == Told::Nothing);
    if sender.is_some() {
        cx.records.put(&tap_key(common, order), &Tap { can: word.can, life: life(cx), told });
    }
    sender
}

/// An answer of this moment. The user's next message will be dated after it.
fn date(cx: &mut Context, Common { mail, .. }: &mut Common, can: bool) -> Word {
    mail.inbox.date_from(&mut cx.records, cx.unix_s);
    Word { can, clocks: (mail.inbox.steady_unix_s(), mail.inbox.clock()) }
}

/// Has the user's answer said to an order's sender, whom it gives, if that order is here and asks them.
fn owe(cx: &mut Context, common: &mut Common, order: MessageId) -> Option<PersonId> {
    let subject = roll_call::subject(&cx.records, common.id, order)?;
    let sender =
        subject.sender.filter(|_| subject.asks(&common.keys.keyring.successor_keys, cx.me))?;
    common.mail.roll_calls.debts.owe(&mut cx.records, cx.now, sender, order);
    Some(sender)
}

/// What the user has answered since the last loss, if something from before it says otherwise.
fn gainsaid_tap(cx: &Context, common: &Common, order: MessageId) -> Option<bool> {
    let (life, tap) = (life(cx)?, cx.records.get::<Tap>(&tap_key(common, order))?);
    let is_gainsaid = tap.told == Told::TheOpposite || own_word(cx, common, order)?.can != tap.can;
    let is_last = common.mail.roll_calls.pending.answer_to(order).is_none();
    (tap.life == Some(life) && is_gainsaid && is_last).then_some(tap.can)
}

/// Gives that answer again. The order's sender gets it even if the group can't be written to.
fn insist(cx: &mut Context, common: &mut Common, of: MessageId, can: bool) {
    let word = date(cx, common, can);
    give(cx, common, (of, word), Told::TheSame);
    if can && let Ok(sender) = asking(cx, common, of) {
        let content = answer_to(of, sender, String::new());
        let answer = Extension::Answer(OrderAnswer { of, can });
        _ = post::accept(cx, common, (content, vec![answer.part()]), None);
    }
}

/// The answer to an order, if one of this node and a peer has sent that and it asks the other.
///
/// One that this disk lacks may yet come back from others, so its answer is not called noted.
fn row_between(cx: &Context, common: &Common, peer: PersonId, order: MessageId) -> Option<Row> {
    let subject = roll_call::subject(&cx.records, common.id, order)?;
    let by = subject.sender.map_or(Some(peer), |sender| (sender == peer).then_some(cx.me))?;
    subject.asks(&common.keys.keyring.successor_keys, by).then_some(Row {
        group: common.id,
        order,
        by,
    })
}

/// Has something sent once all that has been written is synced.
fn promise(cx: &mut Context, common: &Common, to: PersonId, words: Words) {
    debug_assert!(to != cx.me && words.words.len() <= tuning::WORDS_PER_FRAME);
    if (words.wants_all || !words.words.is_empty()) && cx.words.len() < tuning::MOST_RECEIPTS {
        let mark = cx.records.sync_soon();
        cx.words.push((mark, common.id, to, words));
    }
}

fn life(cx: &Context) -> Life {
    cx.lives.has_lost_one().then(|| cx.own.profile().card)
}

fn tap_key(common: &Common, order: MessageId) -> Key {
    roll_call::subject_key(common.id, order).and([2])
}
