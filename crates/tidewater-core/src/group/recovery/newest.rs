//! Asking for [the latest messages](crate::sync::latest) beside a long backlog, and naming them to others.

use crate::{
    context::Context,
    group::common::Common,
    ids::PersonId,
    messages::repeats,
    seam::{GroupOutput, GroupView},
    sync::{
        Topic, Want,
        latest::{self, Latest},
    },
    tuning,
    wire::{Answer, Choice},
};

/// This peer has so many messages that this node lacks. If they are many, the pressing ones go first.
/// Holders mostly have the same, so only a few are asked for those in one backlog.
pub fn on_backlog(cx: &mut Context, common: &mut Common, peer: PersonId, count: u64) {
    let asked = &common.sync.asked_for_latest;
    let is_asked = asked.contains(&peer) || asked.len() >= tuning::HOLDERS_ASKED;
    if count > tuning::LONG_BACKLOG && common.seats(peer) && !is_asked {
        common.sync.asked_for_latest.push(peer);
        common.emit(cx, GroupOutput::Fetch(peer, Want::Latest(Latest::new(Choice::Pressing))));
    }
}

/// A node in doubt does the same for its own last messages. Not so while it has leftovers: only all of
/// its messages can show which of those were sent.
pub fn ask_for_own(cx: &mut Context, common: &mut Common) {
    let is_due = common.is_in_doubt()
        && !common.mail.outbox.has_leftovers()
        && !common.mesh.is_fetching(cx.view(), &[Topic::Latest(Choice::Own)]);
    let Common { mail, sync, .. } = common;
    let is_far_ahead = |peer, shared: u64| {
        shared.saturating_sub(mail.archive.total_for(peer).count) > tuning::LONG_BACKLOG
    };
    if is_due && let Some(holder) = sync.returns.next_to_ask(is_far_ahead) {
        common.emit(cx, GroupOutput::Fetch(holder, Want::Latest(Latest::new(Choice::Own))));
    }
}

/// Tells the inbox whether such a backlog is still coming. Its gaps will then not be filled soon.
pub fn poll(common: &mut Common) {
    let Common { mail, mesh, sync, .. } = common;
    let is_coming = |(peer, want): (PersonId, &Want)| match want {
        Want::Messages(pull) => pull.lacks(mail.archive.total_for(peer)) > tuning::LONG_BACKLOG,
        want => matches!(want, Want::Latest(_)),
    };
    if !sync.asked_for_latest.is_empty() && !mesh.wants().any(is_coming) {
        sync.asked_for_latest.clear();
    }
    mail.inbox.set_behind(!sync.asked_for_latest.is_empty());
}

/// All that a peer has named has come, or all of it that will.
pub fn on_fetched(cx: &mut Context, common: &mut Common, peer: PersonId, latest: &mut Latest) {
    let Common { id, keys, mail, sync, .. } = common;
    if latest.choice == Choice::Own
        && sync.returns.awaits(peer)
        && let Some(ends) = mail.follow_own(&mut cx.records, cx.now, keys, latest.named())
    {
        sync.retries.on_gap(&mut cx.records, &ends);
        sync.returns.on_followed(peer, ends);
        repeats::note_gap(&mut cx.records, *id);
    }
}

/// The answer to a peer who asks.
pub fn serve(cx: &mut Context, common: &Common, peer: PersonId, choice: Choice) -> Option<Answer> {
    let (shared, inbox) = (common.shared(cx, peer), &common.mail.inbox);
    let names = match choice {
        Choice::Pressing => latest::pressing(shared, common.id),
        Choice::Own => {
            let readers = common.keys.book.profiles().map(|profile| profile.person);
            let mut names = latest::last_own(shared, readers)?;
            let ends = inbox.latest_ends(&cx.records, peer).into_iter();
            names.0.extend(ends.filter_map(|end| inbox.place_of_end(&cx.records, peer, end)));
            names.keep_shared(shared);
            names
        }
    };
    Some(Answer::Latest(names.encode()))
}
