//! What the messages of one open call say together, by who has sent each.
//!
//! Anyone can send a copy, and say anything in it. So a seat heeds one only for what it may have missed. While the caller
//! is a member, whoever it has sent a position is sent every later one, and whoever was sent the raising is sent every answer.

use std::sync::Arc;

use crate::{
    api::{Located, Message, OpenSos, Sighting, Sos, SosStep},
    epochs::header::Epoch,
    ids::{MessageId, PersonId},
    messages::{present::Present, twins::Place},
};

/// What one message says.
pub(super) struct Word {
    pub sos: Sos,
    id: MessageId,
    sender: PersonId,
    /// None while it waits in this node's outbox.
    pub sealed: Option<(Arc<Epoch>, Place)>,
    came_at_unix_s: u64,
}

/// Those of one call. There is at least one, and none closes it.
pub(super) struct Words<'a> {
    present: Present<'a>,
    caller: PersonId,
    all: Vec<Word>,
}

/// A call in the user's name, as one group has it.
pub struct OwnCall {
    /// All that its messages say together.
    pub sos: Sos,
    /// Whether the user has sent any of those, in whatever seat.
    pub is_own: bool,
    /// Whether this seat has been sent any, if only as hearsay.
    pub is_told: bool,
    /// Whether it has been sent one that is no hearsay.
    is_confirmed: bool,
    /// Whether it has sent one itself.
    pub is_said: bool,
    /// The user's messages of it.
    pub messages: Vec<MessageId>,
    /// Whether some of them will expire.
    pub expires: bool,
    /// Whether it has, and each of those has had half of its time.
    pub is_fading: bool,
}

impl OwnCall {
    /// Whether the user has raised it, and it can't have been closed while they were out.
    pub fn is_standing(&self) -> bool {
        self.is_own && self.is_confirmed
    }
}

impl Word {
    pub fn new(
        sos: &Sos,
        message: &Message,
        sealed: Option<(Arc<Epoch>, Place)>,
        came_at_unix_s: u64,
    ) -> Word {
        Word { sos: sos.clone(), id: message.id, sender: message.sender, sealed, came_at_unix_s }
    }

    pub fn confirms(&self, present: Present) -> bool {
        self.sos.source.is_none() && self.is_of_own_seat(present)
    }

    pub fn is_of_own_seat(&self, present: Present) -> bool {
        self.sealed.as_ref().is_none_or(|(_, place)| present.is_of_own_seat(place.0))
    }

    fn is_callers(&self) -> bool {
        self.sender == self.sos.caller
    }

    /// Whether someone says here that they are responding, or the caller that they have said so.
    fn vouches_for(&self, responder: PersonId) -> bool {
        self.sos.responders.contains(&responder) && (self.sender == responder || self.is_callers())
    }

    fn keep_s(&self) -> Option<u32> {
        self.sealed.as_ref()?.0.header.keep_s
    }
}

impl<'a> Words<'a> {
    pub fn new(present: Present<'a>, all: Vec<Word>) -> Option<Words<'a>> {
        let name = all.first()?.sos.name();
        debug_assert!(all.iter().all(|it| it.sos.name() == name && !it.sos.step.closes()));
        Some(Words { present, caller: name.0, all })
    }

    fn callers(&self) -> impl Iterator<Item = &Word> {
        self.all.iter().filter(|it| it.is_callers())
    }

    pub fn callers_messages(&self) -> Vec<MessageId> {
        self.callers().map(|it| it.id).collect()
    }

    fn is_confirmed(&self) -> bool {
        self.all.iter().any(|it| it.confirms(self.present))
    }

    fn has_responded(&self) -> bool {
        self.all.iter().any(|it| it.vouches_for(self.present.me))
    }

    /// The copy that says all that is heeded.
    fn merged(&self) -> Sos {
        let is_member = self.present.keys.book.seats().stands(self.caller);
        let direct = || self.callers().filter(|it| is_member && it.confirms(self.present));
        let has_every_position = direct().any(|it| it.sos.sighting.is_some())
            || self.caller == self.present.me && self.callers().next().is_some();
        let has_every_answer = direct().any(|it| it.sos.step == SosStep::Raise);
        let mut all = self.all[0].sos.next(SosStep::Copy);
        for word in &self.all {
            let mut heeded = word.sos.clone();
            heeded.sighting.take_if(|_| has_every_position && !word.is_callers());
            heeded.responders.retain(|&it| !has_every_answer || word.vouches_for(it));
            all.merge(&heeded);
        }
        all
    }

    /// The same to be passed on. It says that the user is responding only if they have said so.
    pub fn copy(&self) -> Sos {
        let source = self.all.iter().find_map(|it| it.sos.source).filter(|_| !self.is_confirmed());
        let mut copy = Sos { source, ..self.merged() };
        copy.responders.retain(|&it| it != self.present.me || self.has_responded());
        copy
    }

    /// Each seat has to be sent that it is open, the last position, and every responder. The caller's node counts no other's
    /// copy for that: its own outweighs those, and brings it a receipt.
    pub fn copy_owed(&self, members: &[PersonId]) -> Option<Sos> {
        let (all, present) = (self.copy(), self.present);
        let is_lacked = |says: &dyn Fn(&Word) -> bool| {
            let sent = self.all.iter().rev().filter(|it| says(it));
            let epochs = Vec::from_iter(sent.filter_map(|it| Some(&it.sealed.as_ref()?.0)));
            members.iter().any(|&person| !epochs.iter().any(|it| present.is_of_seat(person, it)))
        };
        let is_anothers = self.caller != present.me;
        let names =
            |it: &Word, by| it.vouches_for(by) || is_anothers && it.sos.responders.contains(&by);
        (is_lacked(&|it| it.sos.sighting == all.sighting && (is_anothers || it.is_callers()))
            || all.responders.iter().any(|&by| is_lacked(&|it| names(it, by))))
        .then_some(all)
    }

    pub fn view(&self, unix_s: u64, clock: impl Fn(PersonId, u64) -> Option<u64>) -> OpenSos {
        let sos = self.merged();
        let raising = self.callers().find(|it| it.sos.step == SosStep::Raise);
        let message = raising.or(self.callers().next()).map(|it| it.id);
        let had_for_s = |it: &Word| unix_s.saturating_sub(it.came_at_unix_s);
        let locate = |sighting: Sighting| {
            let theirs = clock(self.caller, self.all.iter().map(had_for_s).max().unwrap_or(0));
            let age_s = theirs.unwrap_or(unix_s).saturating_sub(sighting.found_at_unix_s);
            let bearers = self.all.iter().filter(|it| it.sos.sighting == sos.sighting);
            let age_s = bearers.map(had_for_s).fold(age_s, u64::max);
            Located { person: self.caller, location: sighting.location, age_s }
        };
        OpenSos {
            located: sos.sighting.map(locate),
            has_responded: self.has_responded(),
            message,
            passed_on_by: message.is_none().then_some(self.all[0].sender),
            is_unconfirmed: !self.is_confirmed(),
            sos,
        }
    }

    /// A clock that is wrong only makes a renewal come early.
    pub fn own_call(&self, unix_s: u64) -> OwnCall {
        let said = || self.callers().filter(|it| it.confirms(self.present));
        let is_old = |it: &Word| {
            it.keep_s()
                .is_some_and(|keep_s| unix_s.abs_diff(it.came_at_unix_s) >= u64::from(keep_s / 2))
        };
        let is_said = said().next().is_some();
        OwnCall {
            sos: self.merged(),
            is_own: self.callers().next().is_some(),
            is_told: self.all.iter().any(|it| it.is_of_own_seat(self.present)),
            is_confirmed: self.is_confirmed(),
            is_said,
            messages: self.callers_messages(),
            expires: self.all.iter().any(|it| it.keep_s().is_some()),
            is_fading: is_said && said().all(is_old),
        }
    }
}
