//! When to go to one carrier, and for which groups.
//!
//! One member of a camp is enough, since the rest get all from it. That is the most senior in reach who uses it, and
//! anyone who is nearly alone or whose user has named this carrier. A few more go now and then.

use std::time::Duration;

use super::{
    desk::Desk,
    visit::{Dealings, Visit},
};
use crate::{
    api::{self, CarrierState},
    context::Context,
    group::mail::{Charge, Left},
    ids::{GroupId, PersonId},
    mail::talk::{Acquaintance, Reply},
    seam::{Output, View},
    time::Instant,
    tuning,
};

/// This node's dealings with one carrier.
pub struct Visitor {
    pub known: Acquaintance,
    dealings: Dealings,
    visit: Option<Visit>,
    /// How the last visit ended, and when.
    last: Option<(CarrierState, Instant)>,
    visited_at: Option<Instant>,
    /// When the next is due, and the next on which deputies go too.
    due_at: Instant,
    seldom_due_at: Instant,
    /// Whether the next is for every group.
    is_insisted_on: bool,
    /// Whether it is due now, whoever else sees to a group's mail.
    is_hurried: bool,
    /// Whether the node has slept since it last read there,
    has_slept: bool,
    /// and until when its messages wait for the first answer.
    awaited_until: Option<Instant>,
    /// When the carrier is next called in that time, unless it has answered.
    call_at: Option<Instant>,
    /// Whether the visit that followed the sleep is still reading,
    is_unread: bool,
    /// and has had an answer. Messages then wait for the rest, however long that takes.
    has_answered: bool,
    /// Whether a message has been held back by that wait,
    has_held_back: bool,
    /// and how many such waits in a row a sleep has cut short.
    cut_short: u32,
    /// Whether one has run out since the carrier last answered.
    was_silent: bool,
}

impl Visitor {
    pub fn new(cx: &Context, known: Acquaintance) -> Visitor {
        Visitor {
            known,
            dealings: Dealings::default(),
            visit: None,
            last: None,
            visited_at: None,
            due_at: cx.now,
            seldom_due_at: cx.now,
            is_insisted_on: false,
            is_hurried: false,
            has_slept: false,
            awaited_until: None,
            call_at: None,
            is_unread: false,
            has_answered: false,
            has_held_back: false,
            cut_short: 0,
            was_silent: false,
        }
    }

    pub fn person(&self) -> PersonId {
        self.known.profile.person
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.visit
            .as_ref()?
            .deadline()
            .into_iter()
            .chain(self.awaited_until)
            .chain(self.call_at)
            .min()
    }

    pub fn view(&self, cx: &Context, now: Instant) -> api::Carrier {
        let is_visiting = self.is_insisted_on || self.visit.as_ref().is_some_and(|it| it.is_shown);
        let last = self.last.filter(|_| !is_visiting);
        api::Carrier {
            id: self.person(),
            name: cx.name_of(&self.known.profile).to_owned(),
            is_named: self.known.is_named,
            state: last.map_or(CarrierState::Visiting, |(state, _)| state),
            visited_s_ago: self.visited_at.map(|at| (now - at).as_secs()),
        }
    }

    /// What this node has left there for a group, as far as a visit of this run has shown.
    pub fn left(&self, group: GroupId) -> Option<&Left> {
        self.dealings.left.get(&group).filter(|it| it.1.is_some()).map(|it| &it.0)
    }

    /// Whether it served this node when it was last tried.
    pub fn is_near(&self) -> bool {
        matches!(self.last, Some((CarrierState::Visited | CarrierState::Full, _)))
    }

    /// Whether it had only offered, and carries mail no longer.
    pub fn has_given_up(&self) -> bool {
        !self.known.is_named && matches!(self.last, Some((CarrierState::Closed, _)))
    }

    /// Whether nothing is to be sealed until its mail has been read.
    pub fn is_awaited(&self, now: Instant) -> bool {
        self.is_unread && (self.has_answered || self.awaited_until.is_some_and(|until| now < until))
    }

    /// It seems to be in reach.
    pub fn on_sign(&mut self, now: Instant) {
        if !self.is_near() {
            self.due_at = now;
        }
    }

    pub fn insist(&mut self) {
        self.is_insisted_on = true;
    }

    /// A visit that is still reading has yet to plan what it writes, and goes on.
    pub fn hurry(&mut self) {
        self.visit.take_if(|it| it.has_read());
        self.is_hurried = true;
    }

    pub fn on_synced(&mut self, cx: &Context) {
        self.visit.iter_mut().for_each(|it| it.on_synced(cx));
    }

    pub fn on_woken(&mut self) {
        if !self.has_slept {
            let is_cut_short = self.awaited_until.take().is_some() && self.has_held_back;
            self.cut_short = if is_cut_short { self.cut_short.saturating_add(1) } else { 0 };
        }
        (self.visit, self.has_slept) = (None, true);
    }

    pub fn on_answer(&mut self, now: Instant, id: u32, reply: &Reply) {
        let has_pieces =
            matches!(reply, Reply::Pieces(it) if self.dealings.marks.on_pieces(id, it));
        if self.visit.as_mut().is_some_and(|it| it.on_answer(now, id, reply)) {
            self.has_answered = true;
            (self.awaited_until, self.call_at) = (None, None);
        } else if has_pieces {
            // The link has dropped any answer of that kind while this one was on its way.
            self.call_at = Some(now);
        }
        (self.was_silent, self.cut_short) = (false, 0);
    }

    pub fn poll(&mut self, desk: &mut Desk) {
        if self.awaited_until.take_if(|until| *until <= desk.cx.now).is_some() {
            self.was_silent = self.call_at.take().is_some();
        }
        if self.visit.is_none() {
            if desk.has_room_for_invitation() {
                self.dealings.marks.read_invitations_again();
            }
            self.visit = self.begin(desk);
        }
        let Desk { cx, groups, .. } = desk;
        self.has_held_back = self.is_awaited(cx.now) && groups.iter().any(|it| it.would_seal(cx));
        if let Some(visit) =
            self.visit.as_ref().filter(|_| self.call_at.is_some_and(|at| at <= cx.now))
        {
            self.call_at = self.awaited_until.map(|_| cx.now + tuning::WAKING_CALL);
            visit.call_again(cx);
        }
        let Some(visit) = &mut self.visit else { return };
        let (now, end) = (desk.cx.now, visit.go_on(desk, &mut self.dealings));
        self.is_unread &= end.is_none() && !visit.has_read();
        let Some(state) = end else { return };
        (self.visit, self.last, self.awaited_until) = (None, Some((state, now)), None);
        if state == CarrierState::Closed {
            self.dealings.left.clear();
        } else if self.is_near() {
            self.visited_at =
                Some(now).filter(|_| state == CarrierState::Visited).or(self.visited_at);
            return;
        }
        // One that has only offered will do so again when it is back.
        let wait = match (self.known.is_named, state) {
            (true, CarrierState::OutOfReach) => tuning::CARRIER_SILENCE,
            (true, _) => tuning::VISIT_INTERVAL,
            (false, _) => tuning::SELDOM_VISIT_INTERVAL,
        };
        (self.due_at, self.seldom_due_at) = (now + wait, now);
    }

    /// How long a waking node waits for the first answer. Each wake that a message has waited through halves
    /// that, or short wakes would send nothing. One in which nothing waited has cost nothing, and changes nothing.
    fn patience(&self) -> Duration {
        let is_missed = self.was_silent || !self.is_near();
        tuning::WAKING_READ / 2u32.saturating_pow(self.cut_short.saturating_add(is_missed.into()))
    }

    /// The visit that is due, if any is.
    fn begin(&mut self, Desk { cx, groups, consent, .. }: &mut Desk) -> Option<Visit> {
        let is_back = matches!(self.last, Some((CarrierState::OutOfReach, at)) if cx.view().heard_at(self.person()) > Some(at));
        let is_due = self.due_at <= cx.now || is_back;
        let is_thorough = self.is_insisted_on || is_due && self.seldom_due_at <= cx.now;
        let is_hurried = std::mem::take(&mut self.is_hurried);
        let least =
            if self.is_insisted_on || self.has_slept || is_hurried || is_due && self.known.is_named
            {
                Charge::None
            } else if is_due {
                if is_thorough { Charge::Deputy } else { Charge::Senior }
            } else {
                let is_pressed = |it: &crate::group::Group| {
                    it.is_lonely(cx)
                        && groups.writes_mail(cx, consent, it.id())
                        && self.dealings.is_behind(cx, it)
                };
                (matches!(self.last, Some((CarrierState::Visited, _)))
                    && groups.iter().any(is_pressed))
                .then_some(Charge::Lonely)?
            };
        if least != Charge::Lonely {
            self.due_at = cx.now + tuning::VISIT_INTERVAL;
        }
        if is_thorough {
            self.seldom_due_at = cx.now + tuning::SELDOM_VISIT_INTERVAL;
            self.dealings.marks.read_again();
        }
        // It may have been carried anywhere in its sleep, so it waits even if the last visit failed.
        let is_awaited = std::mem::take(&mut self.has_slept);
        self.awaited_until = is_awaited.then(|| cx.now + self.patience());
        self.call_at = is_awaited.then(|| cx.now + tuning::WAKING_CALL);
        (self.is_unread, self.has_answered) = (is_awaited, false);
        cx.emit(Output::Profile(&self.known.profile));
        Some(Visit::new(
            cx,
            self.known.profile.clone(),
            least,
            std::mem::take(&mut self.is_insisted_on),
        ))
    }
}
