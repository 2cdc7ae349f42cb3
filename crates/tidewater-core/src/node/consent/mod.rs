//! Whether a group is the user's.
//!
//! Anyone with a node's card can put it in a group. The node then takes part as any member does,
//! within the bounds of `group::quota`. But unless a *colleague* made the invitation, the group is
//! a *request*, for a client to keep silent about until the user accepts it. A colleague is someone
//! in a group that the user has accepted, or whom the user's organisation vouches for. A seat that has once been
//! no request stays none, whatever becomes of its inviter.
//!
//! To accept a group is to accept a seat in it. A later seat is a request too if the group had been
//! left or deleted, and is declined if its inviter is [blocked](blocks). A group that is deleted is [dismissed](dismissals).
//!
//! What the user has decided about a group is one [`Word`], which the settings backup copies as it is.
//! [`Consent::is_own`] is the one test of it. [`Consent::follow`] tells the group's own parts, and the clients, when that changes.
//!
//! A word that has come back after a lost disk signs no leave, and erases only a group whose deleted seat has ended.
//! If a seat that it has given up still stands, that is a request.

pub mod blocks;
mod dismissals;

use std::collections::{BTreeMap, BTreeSet};

pub use dismissals::erase;

use self::{blocks::Blocks, dismissals::Dismissals};
use super::groups::Groups;
use crate::{
    api::{EpochId, Happening},
    context::Context,
    group::{Group, recovery::replay},
    identity::CardTag,
    ids::{GroupId, PersonId, UpdateId},
    papers,
    records::{Key, Records, Table},
    settings_backup::word::Word,
};

/// The user's word on groups and inviters.
pub struct Consent {
    me: PersonId,
    /// This node's, which changes when it finds that it has lost something.
    card: CardTag,
    /// The last with which all of the user's groups have been out of doubt.
    recovered: Option<CardTag>,
    words: BTreeMap<GroupId, Word>,
    /// The greatest change of each since the settings backup last asked.
    changes: BTreeMap<GroupId, Change>,
    /// The groups that have become the user's since the last sweep, and have yet to act on that.
    unsettled: BTreeSet<GroupId>,
    pub blocks: Blocks,
    dismissals: Dismissals,
    /// How many of [`Context::images_found`] it has acted on.
    images_found: u32,
}

/// What a lost disk would undo, unless the settings backup has it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Change {
    /// A seat has become the user's, and they have done nothing for that.
    Vouched,
    Detail,
    Left,
    /// A request.
    Accepted,
    Deleted,
}

impl Consent {
    pub fn load(cx: &Context) -> Consent {
        Consent {
            me: cx.me,
            card: cx.own.profile().card,
            words: cx.records.scan(&words_key(), usize::MAX).into_iter().collect(),
            recovered: cx.records.get(&recovered_key()),
            changes: BTreeMap::new(),
            unsettled: BTreeSet::new(),
            blocks: Blocks::load(&cx.records),
            dismissals: Dismissals::load(&cx.records),
            images_found: 0,
        }
    }

    /// Whether the group is the user's, however it became so: it is listed, and is no request.
    pub fn is_own(&self, cx: &Context, groups: &Groups, group: &Group) -> bool {
        !self.hides(group) && !self.is_request(cx, groups, group)
    }

    /// Whether the group waits for the user to accept it.
    pub fn is_request(&self, cx: &Context, groups: &Groups, group: &Group) -> bool {
        let is_kept = || !group.seats(self.me) && self.has_declined_seat(group);
        self.is_disowned(group)
            || !self.has_own_seat(group) && !is_kept() && self.lacks_colleague(cx, groups, group)
    }

    /// Whether the client is to know nothing of this group. What the user had in an earlier seat is theirs to delete.
    pub fn hides(&self, group: &Group) -> bool {
        self.is_unwanted(group)
            || self.is_under_recalled_block(group) && self.word_on(group).own_seat().is_none()
    }

    fn is_under_recalled_block(&self, group: &Group) -> bool {
        self.blocked_inviter(group).is_some_and(|it| self.blocks.hides(it))
    }

    /// Whether it is to be left and erased too, as it is not for a block that has only been recalled.
    fn is_unwanted(&self, group: &Group) -> bool {
        self.dismissals.covers(self.me, group)
            || self.declines(group) && self.word_on(group).own_seat().is_none()
    }

    /// Whether any group could be hidden, or have [a declined seat](Consent::has_declined_seat).
    pub fn may_hide(&self) -> bool {
        !self.dismissals.is_empty()
            || !self.blocks.is_empty()
            || self.words.values().any(|it| it.declined.is_some())
    }

    /// Whether its seat is to be given up for a block.
    pub fn declines(&self, group: &Group) -> bool {
        let is_new = || group.was_invited_by_card(self.me, self.card);
        self.blocked_inviter(group).is_some_and(|it| self.blocks.declines(it, group.id(), is_new))
    }

    /// Whether the user keeps the group for an earlier seat, and a block has declined the latest.
    pub fn has_declined_seat(&self, group: &Group) -> bool {
        let (word, seat) = (self.word_on(group), self.generation(group));
        word.own_seat().is_some_and(|it| Some(it) < seat)
            && (word.declined.map(|it| it.0) == seat && !group.seats(self.me)
                || self.declines(group)
                || self.is_under_recalled_block(group))
    }

    /// Whether an epoch is of a seat that is the user's, in a group whose later seats have been declined.
    pub fn is_of_kept_seat(&self, records: &Records, group: &Group, epoch: EpochId) -> bool {
        let noted = self.word(group.id()).declined.map(|it| it.1);
        let until =
            if self.has_declined_seat(group) { self.declined_since(records, group) } else { noted };
        group.depth_of(records, epoch).zip(until).is_some_and(|(depth, until)| depth < until)
    }

    /// The ledger's depth at the first of those.
    fn declined_since(&self, records: &Records, group: &Group) -> Option<u32> {
        let word = self.word_on(group);
        let noted = word.declined.filter(|it| Some(it.0) > word.own_seat());
        noted.map(|it| it.1).or_else(|| group.depth_of_seat(records, self.me))
    }

    /// Whether it would be a request, if its seat were heard of only now.
    fn lacks_colleague(&self, cx: &Context, groups: &Groups, group: &Group) -> bool {
        self.lacks_colleague_in(cx, groups.iter(), group)
    }

    /// The same, if the user had no other groups than these.
    fn lacks_colleague_in<'a>(
        &self,
        cx: &Context,
        others: impl Iterator<Item = &'a Group>,
        group: &Group,
    ) -> bool {
        let is_colleague = |person| {
            let mut shared = others.filter(|it| it.seats(person) && it.seats(self.me));
            person == self.me
                || group.card_of(person).is_some_and(|it| cx.verified(&it.profile).is_some())
                || shared.any(|it| self.is_accepted(it) && !self.hides(it))
        };
        self.blocked_inviter(group).is_some()
            || !self.is_accepted(group) && !group.inviter_of(cx, self.me).is_some_and(is_colleague)
    }

    /// Whether it belongs in the colleagues' room. A thief's groups must leave that when the thief is put out.
    pub fn is_backed(&self, cx: &Context, groups: &Groups, group: &Group) -> bool {
        let is_put_out = |person| {
            cx.organisation.is_revoked(person)
                || groups
                    .iter()
                    .any(|it| it.is_touched() && it.knows(person) && it.distrusts(cx, person))
        };
        !self.lacks_colleague(cx, groups, group)
            || self.has_own_seat(group)
                && !group.seat_of(self.me).is_some_and(|it| is_put_out(it.inviter))
    }

    /// Whether the user has accepted its seat, or an earlier one that somebody else has ended.
    fn is_accepted(&self, group: &Group) -> bool {
        let word = self.word_on(group);
        let is_handed_on = |seat| {
            word.deleted_seat() < Some(seat)
                && !group.has_left(self.me, seat)
                && self.blocked_inviter(group).is_none()
        };
        word.accepted.is_some_and(|it| Some(it) >= self.generation(group) || is_handed_on(it))
            && !self.is_disowned(group)
    }

    /// Whether its seat has once been no request.
    fn has_own_seat(&self, group: &Group) -> bool {
        self.word_on(group).own_seat().is_some_and(|it| Some(it) >= self.generation(group))
    }

    /// Whether the user has given up its very seat.
    fn is_given_up(&self, group: &Group) -> bool {
        let given_up = self.word(group.id()).given_up;
        given_up.and_then(|it| Some((it, group.seat_of(self.me)?))).is_some_and(|(it, seat)| {
            let joins = group.present_joins(self.me).map(|it| it.1);
            it.names(seat.generation, joins.chain([seat.join]))
        })
    }

    /// The same, if they did so on a disk that is lost, and the seat still stands.
    fn is_disowned(&self, group: &Group) -> bool {
        self.is_given_up(group) && group.seats(self.me) && !group.is_leaving(self.me)
    }

    /// Who gave its seat, if they are blocked, and the user has never had it as their own.
    fn blocked_inviter(&self, group: &Group) -> Option<PersonId> {
        let inviter = group.seat_of(self.me)?.inviter;
        (self.blocks.covers(inviter, group.id()) && !self.has_own_seat(group)).then_some(inviter)
    }

    fn generation(&self, group: &Group) -> Option<u32> {
        group.seat_of(self.me).map(|seat| seat.generation)
    }

    pub fn word(&self, id: GroupId) -> Word {
        self.words.get(&id).copied().unwrap_or_default()
    }

    /// The same, with what the group's own rows prove: that it was accepted in advance, or has a message of this node's.
    fn word_on(&self, group: &Group) -> Word {
        let word = self.word(group.id());
        let proven = |seat: Option<u32>| seat.filter(|&it| word.is_later(it));
        Word {
            accepted: word.accepted.max(proven(group.touched_seat())),
            vouched: word
                .vouched
                .max(proven(group.written_seat()).filter(|&it| Some(it) > word.accepted)),
            ..word
        }
    }

    /// Whether a peer's mention of a group that this node lacks is worth fetching its ledger for.
    /// A blocked person may be the only one who has a group from before the block.
    pub fn admits(
        &self,
        records: &Records,
        peer: PersonId,
        id: GroupId,
        claims_my_seat: bool,
    ) -> bool {
        let is_dismissed = self.given_up(id).is_some();
        let was_own = || {
            let word = self.word(id);
            word.own_seat().is_some()
                || replay::is_due(records, id)
                || word.given_up.is_none()
                    && !is_dismissed
                    && !papers::members_of(records, id).is_empty()
        };
        (!self.blocks.is_sure(peer) || was_own()) && (claims_my_seat || !is_dismissed)
    }

    pub fn words(&self) -> &BTreeMap<GroupId, Word> {
        &self.words
    }

    pub fn take_changes(&mut self) -> BTreeMap<GroupId, Change> {
        std::mem::take(&mut self.changes)
    }

    fn put(&mut self, cx: &mut Context, id: GroupId, word: Word, change: Option<Change>) {
        let stamp = word.stamp;
        if word != (Word { stamp, ..self.word(id) }) {
            self.words.insert(id, word);
            cx.records.put(&words_key().and(id.0), &(id, word));
            let change = change.unwrap_or(Change::Detail);
            self.changes.entry(id).and_modify(|it| *it = change.max(*it)).or_insert(change);
        }
    }

    /// Takes the settings backup's word on a group.
    pub fn recall(&mut self, cx: &mut Context, id: GroupId, word: Word) {
        self.put(cx, id, self.word(id).merge(word), None);
    }

    /// The user has done something in a group.
    pub fn accept(
        &mut self,
        cx: &mut Context,
        groups: &mut Groups,
        id: GroupId,
        was_request: bool,
    ) {
        let Ok(group) = groups.get(id) else { return };
        let mut word = Word { stamp: cx.unix_s, ..self.word_on(group) };
        word.accepted = word.accepted.max(self.generation(group));
        if self.is_disowned(group) {
            word.given_up.iter_mut().for_each(|it| it.is_over = true);
            replay::forget_leave(cx, id);
        }
        self.put(cx, id, word, was_request.then_some(Change::Accepted));
        self.follow(cx, groups, id, false);
    }

    /// The user leaves a group, or deletes it.
    pub fn give_up(&mut self, cx: &mut Context, group: &Group, is_deleted: bool) {
        // A ledger drops a join that has fallen.
        let seat =
            group.seat_of(self.me).map_or((0, UpdateId([0; _])), |it| (it.generation, it.join));
        let mut word = self.word_on(group);
        word.give_up(cx.unix_s, seat, is_deleted);
        self.put(
            cx,
            group.id(),
            Word { stamp: cx.unix_s, ..word },
            Some(if is_deleted { Change::Deleted } else { Change::Left }),
        );
    }

    /// Makes lasting what holds for a group's seat just now, and tells of a change in whether it is the user's.
    /// A seat that `is_new` has its own events.
    fn follow(&mut self, cx: &mut Context, groups: &mut Groups, id: GroupId, is_new: bool) {
        self.card = cx.own.profile().card;
        let Ok(group) = groups.get(id) else { return };
        self.delete_again(cx, group);
        let (is_own, seat) = (self.is_own(cx, groups, group), self.generation(group));
        let (mut word, mut change) = (self.word_on(group), None);
        if self.has_declined_seat(group) {
            word.declined = seat.zip(self.declined_since(&cx.records, group));
        } else if is_own && word.own_seat() < seat && !self.is_provisional(cx, groups, group) {
            (word.vouched, change) = (seat, Some(Change::Vouched));
        }
        self.put(cx, id, Word { stamp: cx.unix_s, ..word }, change);
        debug_assert!(!is_own || self.is_own(cx, groups, group), "to note a seat changes nothing");
        if change.is_some() || is_own && !group.is_own() {
            self.unsettled.insert(id);
        }
        if group.is_own() != is_own {
            if !self.hides(group) && !is_new {
                cx.records.emit_latest(id, "request", Happening::Request(!is_own));
            }
            groups.place(cx, self, id);
            groups.set_own(cx, id, is_own);
        }
    }

    /// Whether it is the user's only for now, after a lost disk: its inviter's block, or their removal from the group
    /// that makes them a colleague, may have yet to come back.
    fn is_provisional(&self, cx: &Context, groups: &Groups, group: &Group) -> bool {
        let is_coming_back = group.is_in_doubt() || !group.seats(self.me);
        let firm = groups.iter().filter(|it| !it.is_in_doubt());
        cx.lives.has_lost_one()
            && self.recovered != Some(self.card)
            && (is_coming_back || self.lacks_colleague_in(cx, firm, group))
            && !group.was_invited_by_card(self.me, self.card)
    }

    /// Ends that time, once the user has groups again and none is in doubt.
    fn note_recovery(&mut self, cx: &mut Context, groups: &Groups) {
        let mut own =
            groups.iter().filter(|it| it.is_own() && it.seats(self.me) && it.size() > 1).peekable();
        if cx.lives.has_lost_one()
            && self.recovered != Some(self.card)
            && own.peek().is_some()
            && own.all(|it| !it.is_in_doubt())
        {
            self.recovered = Some(self.card);
            cx.records.put(&recovered_key(), &self.card);
        }
    }

    /// The user is about to block someone, which changes nothing in the groups that are theirs just now.
    pub fn vouch_for_all(&mut self, cx: &mut Context, groups: &Groups) {
        for group in groups.iter().filter(|it| !it.is_pending_group()) {
            if self.is_own(cx, groups, group)
                && !self.has_own_seat(group)
                && !self.has_declined_seat(group)
            {
                let word = Word {
                    vouched: self.generation(group),
                    stamp: cx.unix_s,
                    ..self.word_on(group)
                };
                self.put(cx, group.id(), word, Some(Change::Vouched));
            }
        }
    }

    /// [Follows](Consent::follow) the groups in which this node's seat has just changed.
    pub fn follow_new_seats(&mut self, cx: &mut Context, groups: &mut Groups) {
        groups.take_reseated().into_iter().for_each(|id| self.follow(cx, groups, id, true));
    }

    /// The same for all.
    pub fn follow_all(&mut self, cx: &mut Context, groups: &mut Groups) {
        groups.ids().into_iter().for_each(|id| self.follow(cx, groups, id, false));
    }

    /// Lifts the bounds on the groups that a lost disk had accepted, and has those that were given act as the user's.
    fn settle_own(&mut self, cx: &mut Context, groups: &mut Groups) {
        let given = std::mem::take(&mut self.unsettled);
        for id in groups.ids() {
            let Ok(group) = groups.get(id) else { continue };
            let (word, touched) = (self.word(id), group.touched_seat());
            if let Some(seat) = word.accepted.filter(|&it| Some(it) > touched && group.is_own()) {
                groups.with(cx, id, |group, cx| group.recall_touch(cx, seat));
            } else if given.contains(&id) && touched < self.generation(group) {
                groups.settle(cx, id);
            }
        }
    }

    /// Follows all groups, leaves those that are hidden, and erases those that need nothing more from this node.
    pub fn poll(&mut self, cx: &mut Context, groups: &mut Groups) {
        if std::mem::replace(&mut self.images_found, cx.images_found) != cx.images_found {
            self.blocks.on_old_disk(&mut cx.records);
        }
        self.review_dismissals(cx, groups);
        self.follow_all(cx, groups);
        self.settle_own(cx, groups);
        self.note_recovery(cx, groups);
        self.decline(cx, groups);
        self.erase_hidden(cx, groups);
    }
}

fn recovered_key() -> Key {
    Key::own(Table::Doubt).and("recovered consent")
}

fn words_key() -> Key {
    Key::own(Table::Own).and("word on a group")
}
