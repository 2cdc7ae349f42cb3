//! Holding back what may be a [retry](crate::sync::retries) of a lost life's message, and asking its holders.

use std::collections::BTreeSet;

use super::old_requests;
use crate::{
    api::{Error, Pick},
    context::Context,
    group::{common::Common, fetch::Yield},
    ids::{MessageId, Number, PersonId},
    messages::{bygones, log, search},
    seam::{GroupOutput, GroupView, Reach, View},
    sync::{Topic, Want, named::Names, retries::Question},
    tuning,
    wire::Answer,
};

/// Whether the next draft waits, since it may be one. The drafts behind it then do too.
pub fn holds_next_draft(cx: &Context, common: &Common) -> bool {
    let (retries, outbox) = (&common.sync.retries, &common.mail.outbox);
    retries.has_gap()
        && outbox.next_keyed_id(&cx.records).is_some_and(|id| !retries.new.contains(&id))
}

/// Finds out whether the lost life's messages are all here, or all that will come.
pub fn poll(cx: &mut Context, common: &mut Common) {
    let is_spent = common.sync.retries.has_gap()
        && !is_fetching(cx, common)
        && awaited(cx, common).next().is_none();
    let (Common { mail, sync, .. }, me) = (&mut *common, cx.me);
    sync.retries.close(&mut cx.records, |records, end| mail.inbox.has_shown(records, me, end));
    if is_spent && sync.retries.has_gap() {
        sync.retries.close(&mut cx.records, |_, _| true);
        old_requests::note_going_on(cx, common);
    }
    let Common { mail, sync, .. } = common;
    if !mail.outbox.is_waiting() {
        sync.retries.new.clear();
        sync.retries.ask_about(Vec::new());
    }
}

/// The user will not wait for what this person may still have to give.
pub fn pass_over(cx: &mut Context, common: &mut Common, person: PersonId) {
    if common.sync.retries.has_gap() && common.sync.retries.awaits(person) {
        old_requests::note_going_on(cx, common);
    }
    common.sync.retries.account_for(person);
}

/// If the next draft waits, asks about it and those behind it, until one who holds all has answered, or everyone has.
pub fn ask(cx: &mut Context, common: &mut Common) {
    let Some(next) = common.mail.outbox.next_id().filter(|_| holds_next_draft(cx, common)) else {
        return;
    };
    let Common { mail, sync, .. } = common;
    if !sync.retries.asked().contains(&next) {
        let keyed = mail.outbox.keyed_ids(&cx.records).filter(|it| !sync.retries.new.contains(it));
        sync.retries.ask_about(keyed.take(tuning::RECENT_MESSAGES).collect());
    }
    // Someone who has left may be the one from whom the backlog is coming.
    let sources = common.mesh.sources(cx.view(), &[Topic::Messages]);
    let mut holders = Vec::from_iter(BTreeSet::from_iter(awaited(cx, common).chain(sources)));
    let retries = &mut common.sync.retries;
    if holders.iter().all(|&it| retries.denies(it, next)) {
        retries.new.insert(next);
        return;
    }
    let asking = Vec::from_iter(common.mesh.sources(cx.view(), &[Topic::Sent]));
    let (net, retries) = (cx.view(), &common.sync.retries);
    holders.retain(|&it| {
        !retries.has_answered(it) && !asking.contains(&it) && net.reach(it) != Reach::Down
    });
    holders.sort_by_key(|&it| (net.reach(it), common.keys.book.seats().joined_at(it)));
    holders.truncate(tuning::HOLDERS_ASKED.saturating_sub(asking.len()));
    for holder in holders {
        let question = Question { ids: common.sync.retries.asked().to_vec(), sent: None };
        common.emit(cx, GroupOutput::Fetch(holder, Want::Sent(question)));
    }
}

/// Takes in a holder's answer. The messages that it names are fetched next, and each then takes its draft's place.
pub fn on_answer(
    cx: &Context,
    common: &mut Common,
    holder: PersonId,
    question: &mut Question,
    answer: Answer,
) -> Yield {
    match answer {
        _ if question.sent.is_some() => Yield::Spent,
        Answer::Sent { names, denied, holds_all } => {
            let word = (holder, holds_all && common.clears(holder));
            common.sync.retries.on_answer(word, &question.ids, &denied);
            let sent = question.sent.insert(Names::decode(&names));
            if sent.keep_lacking(common.shared(cx, holder)) { Yield::More } else { Yield::Spent }
        }
        _ => {
            common.sync.retries.on_answer((holder, false), &question.ids, &[]);
            Yield::Spent
        }
    }
}

/// The answer to a member who asks. The log has to have all of theirs that are here, which it does not after a deletion.
pub fn serve(
    cx: &mut Context,
    common: &Common,
    peer: PersonId,
    (ids, ends): (&[MessageId], &[Number]),
) -> Option<Answer> {
    (!common.is_dismissed && !bygones::has_any(&cx.records, common.id)).then_some(())?;
    if common.mail.inbox.holds_back(&cx.records, peer) {
        return Some(Answer::Busy);
    }
    let mut denied = BTreeSet::from_iter(ids.iter().copied().take(tuning::RECENT_MESSAGES));
    let (mut names, pick) = (Names::default(), Pick::Entries(denied.iter().copied().collect()));
    search::visit(&mut cx.records, common.id, pick, |records, event| {
        let message = event.what.latest_message().filter(|it| it.sender == peer)?;
        denied.remove(&message.id).then_some(())?;
        names.0.insert(log::Reader::new(records).place_of(event.cursor)?);
        Some(())
    });
    names.keep_shared(common.shared(cx, peer));
    let holds_all = common.mail.inbox.has_had_all(&cx.records, peer, ends);
    Some(Answer::Sent { names: names.encode(), denied: denied.into_iter().collect(), holds_all })
}

/// The members for whom a draft waits, and from whom nothing is coming. The user may pass them over.
pub fn holdouts(cx: &Context, common: &Common) -> Vec<PersonId> {
    if !holds_next_draft(cx, common) {
        return Vec::new();
    }
    let (is_coming, next) = (is_fetching(cx, common), common.mail.outbox.next_id());
    let may_hold = |&it: &PersonId| next.is_none_or(|id| !common.sync.retries.denies(it, id));
    let is_silent = |&it: &PersonId| !is_coming || cx.view().reach(it) == Reach::Down;
    awaited(cx, common).filter(may_hold).filter(is_silent).collect()
}

/// Whether a request with a retry key may be for a message that has yet to come back.
pub fn may_repeat(cx: &Context, common: &Common) -> bool {
    !cx.is_first_try && (common.is_in_doubt() || common.sync.retries.has_gap())
}

/// What a node that is out says to a send. A refusal says that nothing was sent, and a lost life's message may yet come back.
pub fn refusal(cx: &Context, common: &Common, is_keyed: bool) -> Error {
    let is_unknown = is_keyed && !cx.is_first_try && may_lack_own(cx, common);
    if is_unknown { Error::Busy } else { Error::NotAMember }
}

/// Whether a node that is out may have sent something that it does not know of. It hears few members, so it takes
/// the word of one: someone who has been there for as long as itself, or else the longest.
fn may_lack_own(cx: &Context, common: &Common) -> bool {
    let (book, seats) = (&common.keys.book, common.keys.book.seats());
    let eldest = seats.standing().iter().filter_map(|&it| seats.joined_at(it)).min();
    let since = eldest.max(seats.get(cx.me).and_then(|it| book.depth_at(&cx.records, &[it.join])));
    let has_given_all =
        |&it: &PersonId| !common.sync.retries.awaits(it) && seats.joined_at(it) <= since;
    (common.is_in_doubt() || common.sync.retries.has_gap())
        && !seats.standing().is_empty()
        && !seats.standing().iter().any(has_given_all)
}

fn awaited<'a>(cx: &'a Context, common: &'a Common) -> impl Iterator<Item = PersonId> + 'a {
    let members = common.keys.book.seats().standing().iter().copied();
    members.filter(|&it| it != cx.me && common.sync.retries.awaits(it))
}

fn is_fetching(cx: &Context, common: &Common) -> bool {
    common.mesh.is_fetching(cx.view(), &[Topic::Messages])
}
