//! Fetched messages that are better had from a member.
//!
//! Nobody's word counts for their own messages, nor that of someone who is out. So what a leaver has
//! written in time would be marked `after_removal`, if it were taken from whoever speaks first.
//! It is left for a member to bring, but only for a while, since the peer may have the last copy.
//! After that it is taken, and members are [asked for their word](crate::messages::appeals) as they come.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;

use crate::{
    api::MAX_MEMBERS,
    context::Context,
    epochs::keyring::Known,
    group::common::Common,
    ids::PersonId,
    ledger::LedgerDigest,
    messages::{Arrival, sealed::Sealed, twins::Place},
    rations::Source,
    seam::{GroupOutput, GroupView, Reach, View},
    sync::{Topic, Want, named::Names},
    time::{Instant, earliest},
    tuning,
    wire::Batch,
};

/// Those of one group.
#[derive(Default)]
pub struct Unvouched {
    /// By sender: since when their messages have been left.
    since: BTreeMap<PersonId, Instant>,
    /// A page of them, each with who gave it and may not do so again. The rest are asked for anew.
    kept: Vec<(PersonId, Sealed)>,
    due_at: Option<Instant>,
    /// When to ask some members about new marks, and when that was last done.
    appeal_at: Option<Instant>,
    appealed_at: Option<Instant>,
    /// The ledger, and how many had answered, when it was last looked whether anyone is left to ask.
    looked: Option<(LedgerDigest, u32, usize)>,
}

impl Unvouched {
    pub fn deadline(&self) -> Option<Instant> {
        earliest([self.due_at, self.appeal_at])
    }

    /// About how many bytes they take.
    pub fn weight(&self) -> usize {
        self.kept.iter().map(|(_, sealed)| sealed.bytes()).sum()
    }

    /// Whether to leave a message that this peer has given.
    pub fn leaves(
        &mut self,
        cx: &Context,
        common: &Common,
        peer: PersonId,
        (known, sealed): (&Known, &Sealed),
    ) -> bool {
        let (Common { keys, mail, mesh, .. }, roster) = (common, &known.epoch.roster);
        let Some(&sender) = roster.get(usize::from(sealed.envelope.sender)) else { return false };
        let may_bring_it = |it: PersonId| it != cx.me && it != sender && common.clears(it);
        if common.source(peer).is_another_member(sender)
            || !mail.needs_a_members_word(&cx.records, keys, (sender, roster), sealed)
            || !roster.iter().copied().any(may_bring_it)
            || self.since.len() >= MAX_MEMBERS && !self.since.contains_key(&sender)
        {
            return false;
        }
        let (least, most) = tuning::MEMBERS_WORD_PATIENCE;
        let is_fetching = mesh.sources(cx.view(), &[Topic::Messages]).any(may_bring_it);
        let since = *self.since.entry(sender).or_insert(cx.now);
        if cx.now - since >= if is_fetching { most } else { least } {
            return false;
        }
        let is_new = |(_, it): &(_, Sealed)| it.envelope.place() != sealed.envelope.place();
        if self.weight() < tuning::PAGE_BYTES && self.kept.iter().all(is_new) {
            self.kept.push((peer, sealed.clone()));
            self.due_at.get_or_insert(cx.now + least);
        }
        true
    }

    /// Asks a few members about new marks. The others are asked when they say hello, which a quiet group seldom does.
    fn appeal(&mut self, cx: &mut Context, common: &mut Common) {
        let (least, most) = tuning::MEMBERS_WORD_PATIENCE;
        if std::mem::take(&mut common.mail.inbox.appeals.has_new) {
            let rested_at = self.appealed_at.map_or(cx.now, |at| at + most);
            self.appeal_at.get_or_insert(rested_at.max(cx.now + least));
        }
        let is_due = self.appeal_at.take_if(|at| *at <= cx.now).is_some();
        let book = &common.keys.book;
        let state = Some((book.digest(), book.origin(), common.mail.inbox.appeals.answers()));
        if (std::mem::replace(&mut self.looked, state) != state || is_due) && common.seats(cx.me) {
            judge(cx, common, None);
        }
        if !is_due {
            return;
        }
        self.appealed_at = Some(cx.now);
        let appeals = &common.mail.inbox.appeals;
        let Some(&(epoch, ..)) = appeals.page(&cx.records, None).first() else { return };
        let shelf = common.mail.archive.shelf(&cx.records, epoch);
        let readers =
            shelf.and_then(|it| it.roster(&cx.records, &common.keys.keyring)).unwrap_or_default();
        // Hundreds mark the same message at once, and each would dial across a thin link.
        let is_few = common.is_small();
        let is_to_ask = |&it: &PersonId| {
            common.clears(it)
                && appeals.awaits(it)
                && cx.view().reach(it) != Reach::Down
                && (is_few || appeals.giver == Some(it) || common.mesh.are_together(cx.me, it))
        };
        let mut members = Vec::from_iter(common.mesh.others().iter().copied().filter(is_to_ask));
        members.shuffle(&mut cx.rng);
        members.sort_by_key(|&it| (appeals.giver != Some(it), !readers.lists(it)));
        for member in members.into_iter().take(tuning::MOST_APPEALED_TO / 2) {
            common.emit(cx, GroupOutput::Fetch(member, Want::Word { after: None, until: None }));
        }
    }

    /// Takes those that no member has brought in its time.
    pub fn poll(&mut self, cx: &mut Context, common: &mut Common) {
        self.appeal(cx, common);
        if self.due_at.take_if(|at| *at <= cx.now).is_none() {
            return;
        }
        for (peer, sealed) in std::mem::take(&mut self.kept) {
            let known = common.keys.keyring.get(&cx.records, cx.now, sealed.envelope.epoch);
            let Some(known) = known.filter(|_| common.quota.takes_messages(cx)) else { continue };
            if self.leaves(cx, common, peer, (&known, &sealed)) {
                continue;
            }
            let (Common { keys, mail, .. }, source) = (&mut *common, Source::Unvouched);
            if mail.receive(&mut cx.records, cx.now, keys, known, &sealed, source) == Arrival::New {
                common.on_message(cx);
            }
        }
    }
}

/// Whether a member is to be asked about any marked message `after` a place. That is moved past the
/// shelves which do not list them.
pub fn has_more_to_ask(
    cx: &Context,
    common: &mut Common,
    member: PersonId,
    after: &mut Option<Place>,
) -> bool {
    if !common.clears(member) || !common.mail.inbox.appeals.awaits(member) {
        return false;
    }
    if after.is_none() {
        common.mail.inbox.appeals.on_begun(member);
    }
    while let Some(&last) = common.mail.inbox.appeals.page(&cx.records, *after).last() {
        let shelf = common.mail.archive.shelf(&cx.records, last.0);
        if shelf.is_some_and(|it| it.lists(&cx.records, &common.keys.keyring, member)) {
            return true;
        }
        *after = Some(last);
    }
    common.mail.inbox.appeals.on_heard(&cx.records, member);
    false
}

/// Takes in the answer about those `after` one place and `until` another. Says where to go on from.
pub fn on_copies(
    cx: &mut Context,
    common: &mut Common,
    peer: PersonId,
    (after, until): (Option<Place>, Option<Place>),
    batch: &Batch,
) -> Option<Place> {
    let page = common.mail.inbox.appeals.page(&cx.records, after);
    if common.clears(peer) {
        judge(cx, common, Some((peer, &batch.messages)));
    }
    let mut places = batch.messages.iter().rev().map(|it| it.envelope.place());
    places.find(|it| batch.finished == 0 && page.contains(it)).or(until)
}

/// A member has named these. If one is marked here, that member may since have had word of it.
pub fn on_tip(cx: &mut Context, common: &mut Common, peer: PersonId, names: &Names) {
    if common.clears(peer) && common.mail.inbox.appeals.reopen(&cx.records, peer, &names.0) {
        common.emit(cx, GroupOutput::Fetch(peer, Want::Word { after: None, until: None }));
    }
}

/// Takes marks off, and passes word of that on.
pub fn judge(cx: &mut Context, common: &mut Common, answer: Option<(PersonId, &[Sealed])>) {
    let cleared = common.mail.on_copies(&mut cx.records, cx.now, &mut common.keys, answer);
    if !cleared.is_empty() {
        common.emit(cx, GroupOutput::Cleared(answer.map_or(cx.me, |it| it.0), cleared));
    }
}
