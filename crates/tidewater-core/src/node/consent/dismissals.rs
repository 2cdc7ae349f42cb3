//! Groups that the user has declined or deleted.
//!
//! Such a group is *dismissed*. It is hidden at once, left, and erased as
//! soon as another member holds the leave. If that takes too long it is erased all the same; and
//! should a member who missed the leave bring it back, it is left again, still unseen. Not so if another
//! member was known to hold the seat's end, and that ledger lacks its guests: a second leave would put them out.
//!
//! But this disk may be one of the three that a message was saved on, or of the two that settled a
//! removal. So the group stays, hidden, until [the rule](crate::copies) lets it go. A stranger could make that
//! last for ever, so a request stays in memory only while there is room for others, and is then
//! [put away](crate::group::attic).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Consent;
use crate::{
    api::{Happening, SeatState},
    context::Context,
    copies::Permit,
    files::catalogue,
    group::Group,
    ids::{GroupId, PersonId, UpdateId},
    ledger::seats::Seat,
    messages::{bygones, log},
    node::groups::Groups,
    records::{Key, Records, Table},
    time::Instant,
    tuning,
};

/// What this disk has done about those.
pub struct Dismissals {
    dismissed: BTreeMap<GroupId, Dismissal>,
    /// The joins that had named this node in each of those, with their generations.
    joins: BTreeMap<GroupId, Joins>,
    /// The join of the seat that was last declined in each group.
    declined: BTreeMap<GroupId, UpdateId>,
    /// The unwanted groups that are still on the disk.
    leaving: BTreeMap<GroupId, Leaving>,
}

type Joins = Vec<(u32, UpdateId)>;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Dismissal {
    /// The seat that was given up, as it was then.
    seat: Option<Seat>,
    /// Whether another invitation has been heard since.
    is_over: bool,
}

impl Dismissal {
    /// Whether this seat is no new invitation. A seat that fell never ended, so the next one has the
    /// same generation. If several fell it has an earlier one, and then none of the `joins` of that.
    fn covers(&self, joins: &[(u32, UpdateId)], seat: Option<Seat>) -> bool {
        let is_new = |seat: Seat| {
            self.seat.is_none_or(|old| {
                let has_held = seat.state == SeatState::Standing
                    || (old.state, seat.state) == (SeatState::Overturned, SeatState::Removed);
                let mut had = joins.iter().filter(|it| it.0 == seat.generation).peekable();
                seat.generation > old.generation
                    || seat.state == SeatState::Standing
                        && had.peek().is_some()
                        && had.all(|it| it.1 != seat.join)
                    || seat.generation == old.generation && seat.join != old.join && has_held
            })
        };
        !self.is_over && !seat.is_some_and(is_new)
    }
}

struct Leaving {
    since: Instant,
    /// One that a peer has brought back keeps its place among the untouched groups for the whole
    /// time, or that peer could have it fetched and erased without pause.
    may_go_early: bool,
    /// When next to see whether it is still needed. That goes through all its shelves.
    look_at: Instant,
    /// [`Group::deletions_heard`] at the last look.
    deletions_heard: u32,
}

impl Leaving {
    fn new(now: Instant, may_go_early: bool) -> Leaving {
        Leaving { since: now, may_go_early, look_at: now, deletions_heard: 0 }
    }

    /// Whether it is time to see if the group is needed.
    fn is_due(&mut self, cx: &Context, group: &Group, is_in_the_way: bool) -> bool {
        let waited = cx.now - self.since;
        let has_news = self.deletions_heard != group.deletions_heard();
        let is_due = (is_in_the_way || has_news || self.look_at <= cx.now)
            && (waited >= tuning::LEAVE_PATIENCE
                || self.may_go_early && group.has_handed_over(cx.me));
        if is_due {
            self.deletions_heard = group.deletions_heard();
            self.look_at = cx.now + (waited / 8).min(tuning::LEAVE_PATIENCE);
        }
        is_due
    }
}

impl Dismissals {
    pub fn load(records: &Records) -> Dismissals {
        Dismissals {
            dismissed: records.scan(&Key::own(Table::Dismissed), usize::MAX).into_iter().collect(),
            joins: records.scan(&joins_key(), usize::MAX).into_iter().collect(),
            declined: BTreeMap::new(),
            leaving: BTreeMap::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.dismissed.is_empty()
    }

    /// Whether the user has deleted the group, and has not been invited since.
    pub fn covers(&self, me: PersonId, group: &Group) -> bool {
        let joins = self.joins.get(&group.id()).map_or(&[][..], |it| it);
        self.dismissed.get(&group.id()).is_some_and(|dismissal| {
            // Someone who was kept out of a seat is invited to the same again, and its first join still gives it.
            let given_up = dismissal
                .seat
                .map(|it| it.generation)
                .filter(|&it| joins.iter().any(|join| join.0 == it));
            let is_further = |it: (u32, UpdateId)| Some(it.0) == given_up && !joins.contains(&it);
            dismissal.covers(joins, group.invitation_of(me))
                && !group.present_joins(me).any(is_further)
        })
    }

    fn begin(&mut self, cx: &mut Context, group: &Group) {
        let (id, records) = (group.id(), &mut cx.records);
        self.keep(records, id, Dismissal { seat: group.invitation_of(cx.me), is_over: false });
        let joins = group.earlier_joins(records, cx.me);
        if self.joins.get(&id).map_or(!joins.is_empty(), |it| *it != joins) {
            records.put(&joins_key().and(id.0), &(id, &joins));
            self.joins.insert(id, joins);
        }
        self.leaving.insert(id, Leaving::new(cx.now, true));
        log::note_deletion(records, id);
    }

    fn keep(&mut self, records: &mut Records, id: GroupId, dismissal: Dismissal) {
        self.dismissed.insert(id, dismissal);
        records.put(&Key::own(Table::Dismissed).and(id.0), &(id, dismissal));
    }

    /// Whether its seat is a deleted one, and no later than that which is noted under this key.
    fn has_had(&self, cx: &Context, group: &Group, key: Key) -> bool {
        let seat = group.invitation_of(cx.me);
        let is_old = self.covers(cx.me, group);
        let last = cx.records.get::<u64>(&key).filter(|_| is_old);
        last.zip(seat).is_some_and(|(last, seat)| u64::from(seat.generation) <= last)
    }

    /// Whether another member held its seat's end, and this ledger lacks a guest of that seat.
    fn would_put_out_guests(&self, cx: &Context, group: &Group) -> bool {
        let guests = || cx.records.get::<BTreeMap<PersonId, u32>>(&guests_key(group.id()));
        let is_lacking =
            |(guest, generation)| group.seat_of(guest).is_none_or(|it| it.generation < generation);
        self.has_had(cx, group, ended_key(group.id()))
            && guests().is_some_and(|guests| guests.into_iter().any(is_lacking))
    }
}

impl Consent {
    /// If this disk has deleted the group: the generation of this node's last seat in it, if it had one.
    pub fn given_up(&self, id: GroupId) -> Option<Option<u32>> {
        self.dismissals.dismissed.get(&id).map(|it| it.seat.map(|seat| seat.generation))
    }

    /// Hides a group from now on, and has [`Consent::poll`] leave and erase it.
    pub fn dismiss(&mut self, cx: &mut Context, group: &Group) {
        self.give_up(cx, group, true);
        self.dismissals.begin(cx, group);
    }

    /// Begins the dismissals that blocks call for, and ends those of groups that are back.
    pub(super) fn review_dismissals(&mut self, cx: &mut Context, groups: &Groups) {
        self.dismiss_refused(cx, groups);
        for group in groups.iter().filter(|it| !it.is_pending_group()) {
            self.note_return(cx, group);
        }
    }

    /// Ends the dismissal of a group that is back, so that nothing which becomes of its seat hides it.
    fn note_return(&mut self, cx: &mut Context, group: &Group) {
        let id = group.id();
        if let Some(&dismissal) = self.dismissals.dismissed.get(&id)
            && !dismissal.is_over
            && !self.hides(group)
        {
            self.dismissals.keep(&mut cx.records, id, Dismissal { is_over: true, ..dismissal });
            // The word may be a later one, which has come back to an old disk.
            if dismissal.seat.is_some_and(|it| self.word(id).deleted_seat() == Some(it.generation))
            {
                self.end_deletion(cx, id);
            }
        }
    }

    /// Repeats a deletion that a lost disk has made, once that very seat has ended. One that still stands when all have
    /// been heard is the user's to decide anew, so nobody else's ending it erases anything.
    pub(super) fn delete_again(&mut self, cx: &mut Context, group: &Group) {
        let word = self.word(group.id());
        if !word.is_deleted() || self.dismissals.covers(cx.me, group) {
            return;
        }
        // This ledger may lack that seat's join, which has fallen.
        let is_earlier = group.seat_of(cx.me).is_none_or(|it| {
            let next = it.generation + u32::from(it.state != SeatState::Overturned);
            word.deleted_seat() >= Some(next)
        });
        let is_named = self.is_given_up(group);
        let asked_key = Key::of(Table::Told, group.id()).and("asked again");
        let has_left = || self.generation(group).is_some_and(|it| group.has_left(cx.me, it));
        if !group.seats(cx.me)
            && (is_named || is_earlier)
            && (!cx.records.has(&asked_key) || has_left())
        {
            cx.records.delete(&asked_key);
            self.dismissals.begin(cx, group);
        } else if !group.is_listening(cx) && !self.hides(group) {
            if !(is_named && group.seats(cx.me)) {
                self.end_deletion(cx, group.id());
            } else if !cx.records.has(&asked_key) {
                cx.records.put(&asked_key, &true);
            }
        }
    }

    fn end_deletion(&mut self, cx: &mut Context, id: GroupId) {
        let mut word = self.word(id);
        word.given_up.iter_mut().for_each(|it| it.is_over = true);
        self.put(cx, id, word, None);
    }

    /// Dismisses the groups that have come of refused invitations, so that the next invitation to each is heard.
    fn dismiss_refused(&mut self, cx: &mut Context, groups: &Groups) {
        for (inviter, id) in self.blocks.refused() {
            let Ok(group) = groups.get(id) else { continue };
            if self.is_hidden_by_block(group) {
                self.dismiss(cx, group);
            }
            self.blocks.forget_refusal(&mut cx.records, inviter, id);
        }
    }

    /// This person's block is about to end, which must bring back no group that it has made this node leave. A seat that
    /// it has only hidden becomes a request.
    pub fn dismiss_declined(&mut self, cx: &mut Context, groups: &Groups, person: PersonId) {
        for group in groups.iter() {
            if !self.is_hidden_by_block(group) || self.blocked_inviter(group) != Some(person) {
                continue;
            }
            let has_left = self.generation(group).is_some_and(|it| group.has_left(cx.me, it));
            match (group.seats(cx.me), self.declines(group)) {
                (false, declines) if declines || has_left => self.dismiss(cx, group),
                (true, false) => self.give_up(cx, group, false),
                _ => {}
            }
        }
    }

    fn is_hidden_by_block(&self, group: &Group) -> bool {
        self.hides(group) && !self.dismissals.covers(self.me, group)
    }

    /// Gives up each unwanted seat, once.
    pub(super) fn decline(&mut self, cx: &mut Context, groups: &mut Groups) {
        let is_unwanted =
            |it: &&Group| it.seats(cx.me) && (self.is_unwanted(it) || self.declines(it));
        let seats = groups.iter().filter(is_unwanted);
        let seats = seats.filter(|it| !self.dismissals.would_put_out_guests(cx, it));
        let seats: BTreeMap<_, _> =
            seats.filter_map(|it| Some((it.id(), it.seat_of(cx.me)?.join))).collect();
        for (&id, join) in &seats {
            if self.dismissals.declined.get(&id) != Some(join) {
                debug_assert!(
                    !groups.get(id).is_ok_and(|it| self.has_own_seat(it)),
                    "the user's own seat is left unasked"
                );
                let was_erased =
                    groups.get(id).is_ok_and(|it| self.dismissals.has_had(cx, it, erased_key(id)));
                groups.with(cx, id, |group, cx| group.decline(cx, was_erased));
            }
        }
        for id in std::mem::replace(&mut self.dismissals.declined, seats).into_keys() {
            if !self.dismissals.declined.contains_key(&id)
                && groups.get(id).is_ok_and(|it| it.seats(cx.me))
            {
                groups.with(cx, id, Group::keep_seat);
            }
        }
    }

    /// Erases the hidden groups that need nothing more from this node.
    pub(super) fn erase_hidden(&mut self, cx: &mut Context, groups: &mut Groups) {
        let hidden =
            groups.iter().filter(|group| !group.is_pending_group() && self.is_unwanted(group));
        let hidden: BTreeSet<_> = hidden.map(Group::id).collect();
        let changed = groups.iter().filter(|it| it.is_dismissed() != hidden.contains(&it.id()));
        for id in Vec::from_iter(changed.map(Group::id)) {
            groups.with(cx, id, |group, cx| group.set_dismissed(cx, hidden.contains(&id)));
        }
        self.dismissals.leaving.retain(|id, _| hidden.contains(id));
        for id in hidden {
            let leaving = self.dismissals.leaving.entry(id).or_insert(Leaving::new(cx.now, false));
            let Ok(group) = groups.get(id) else { continue };
            let is_in_the_way = groups.is_in_the_way(cx, group);
            // Erased, it would be fetched anew, and its leave would begin to wait again.
            if group.is_about_to_leave(cx) && !is_in_the_way
                || !leaving.is_due(cx, group, is_in_the_way)
            {
                continue;
            }
            let has_rare_removal = group.has_rare_removal(cx);
            let has_files = group.has_needed_files(cx);
            if !has_rare_removal && let Some(permit) = group.permit(cx) {
                // A later seat that was declined unseen is no reason to fetch it once more.
                let seat = group.invitation_of(cx.me);
                if self.given_up(id).is_some_and(|old| old < seat.map(|it| it.generation)) {
                    self.dismissals.keep(&mut cx.records, id, Dismissal { seat, is_over: false });
                    self.give_up(cx, group, true);
                }
                if self.given_up(id).is_some() {
                    bygones::keep(&mut cx.records, id);
                    note_last_seat(cx, group);
                }
                erase(cx, groups, id, permit);
            } else if is_in_the_way {
                groups.put_away(cx, id);
                self.dismissals.leaving.remove(&id);
            } else if has_rare_removal {
                groups.with(cx, id, Group::hand_on);
            } else {
                groups.with(cx, id, Group::ask_who_has_deleted);
            }
            if has_files {
                groups.with(cx, id, |group, cx| group.files.hand_over(cx.now));
            }
        }
    }
}

/// Erases a group from memory and from the disk.
pub fn erase(cx: &mut Context, groups: &mut Groups, id: GroupId, permit: Permit) {
    debug_assert!(!cx.vault.holds_any_of(id), "each whole file goes by the rule, before its group");
    groups.unload(cx, id);
    catalogue::forget_group(&mut cx.records, id)
        .into_iter()
        .for_each(|it| cx.vault.erase(it, permit));
    log::erase_group(&mut cx.records, id);
    cx.records.emit(id, Happening::Deleted);
}

/// Keeps the generation of the last seat that is forgotten, and of the last whose end another member holds,
/// with the guests of that one.
fn note_last_seat(cx: &mut Context, group: &Group) {
    let Some(seat) = group.seat_of(cx.me) else { return };
    let has_ended = seat.state == SeatState::Removed && group.is_leave_settled(cx.me);
    if has_ended {
        cx.records.put(&guests_key(group.id()), &group.guests_of(cx.me));
    }
    let ended = has_ended.then(|| ended_key(group.id()));
    for key in ended.into_iter().chain([erased_key(group.id())]) {
        let last = cx.records.get::<u64>(&key).unwrap_or_default();
        cx.records.put(&key, &last.max(seat.generation.into()));
    }
}

fn joins_key() -> Key {
    Key::own(Table::Own).and("dismissed joins")
}

fn erased_key(id: GroupId) -> Key {
    Key::own(Table::Own).and("erased seat").and(id.0)
}

fn ended_key(id: GroupId) -> Key {
    Key::own(Table::Own).and("ended seat").and(id.0)
}

fn guests_key(id: GroupId) -> Key {
    Key::own(Table::Own).and("guests").and(id.0)
}
