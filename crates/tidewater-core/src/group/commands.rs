//! What the client asks of a group.

use std::{collections::BTreeMap, sync::Arc};

use super::reports::Carrier;
use rand::seq::IteratorRandom;

use super::{Group, listening::Listening};
use crate::{
    api::{Content, Error, MAX_MEMBERS, Refusal, SeatState, UpdateKind, UpdateState},
    codec::Bytes,
    context::{Cargo, Context},
    identity::{Card, Signed},
    ids::{MessageId, PersonId, UpdateId},
    ledger::{
        seats::Seat,
        update::{Action, Invite},
    },
    messages::sealed::Body,
    tuning,
    wire::{Item, Tone},
};

impl Group {
    pub fn add(&mut self, cx: &mut Context, cards: &[Card]) -> Result<Vec<UpdateId>, Error> {
        self.quota.check_own_update(cx, &self.keys.book)?;
        let mut carriers = self.invite(cx, cards)?;
        self.post.await_guests(cx, carriers.keys().copied());
        // The joiners tell their neighbours, so a few are enough to begin with.
        let first: Vec<_> = carriers.keys().copied().sample(&mut cx.rng, tuning::MOST_SOUGHT);
        let report = |card: &Card| {
            let carrier = carriers.remove(&card.profile.person).unwrap_or(Carrier::ALREADY_DONE);
            self.reports.start(cx, &self.keys, UpdateKind::Join(card.profile.person), carrier)
        };
        let ids = cards.iter().map(report).collect();
        self.settle(cx);
        self.greet(cx, first, Tone::Tell);
        Ok(ids)
    }

    pub fn remove(&mut self, cx: &mut Context, person: PersonId) -> Result<UpdateId, Error> {
        let carrier = self.unseat(cx, person)?;
        let id = self.reports.start(cx, &self.keys, UpdateKind::Remove(person), carrier);
        self.settle(cx);
        self.greet(cx, [person], Tone::Tell);
        Ok(id)
    }

    /// Starts one join for all of these people who have no seat.
    fn invite(
        &mut self,
        cx: &mut Context,
        cards: &[Card],
    ) -> Result<BTreeMap<PersonId, Carrier>, Error> {
        let seats = self.keys.book.seats();
        seats.standing_seat(cx.me).ok_or(Error::NotAMember)?;
        let new = cards.iter().map(|card| (card.profile.person, card));
        let new: BTreeMap<_, _> = new.filter(|&(person, _)| !seats.stands(person)).collect();
        if seats.standing().len() + new.len() > MAX_MEMBERS {
            return Err(Error::GroupFull);
        }
        let invite = |(&person, card): (_, &&Card)| Invite {
            profile: card.profile.clone(),
            generation: seats.next_generation(person),
        };
        let invites: Vec<Invite> = new.iter().map(invite).collect();
        if invites.is_empty() {
            return Ok(BTreeMap::new());
        }
        let packages = new.values().filter_map(|card| card.package.clone()).collect();
        let id = self.start(cx, Action::Join(invites.clone()), packages)?;
        let carrier =
            |Invite { profile, generation }| (profile.person, Carrier::Ledger { id, generation });
        Ok(invites.into_iter().map(carrier).collect())
    }

    /// Starts the removal of this person, if they have a seat.
    fn unseat(&mut self, cx: &mut Context, person: PersonId) -> Result<Carrier, Error> {
        let seats = self.keys.book.seats();
        seats.standing_seat(cx.me).ok_or(Error::NotAMember)?;
        let Seat { generation, state, .. } = seats.get(person).ok_or(Error::UnknownPerson)?;
        if state != SeatState::Standing {
            return Ok(Carrier::ALREADY_DONE);
        }
        // A removal overturns the joins that it has not seen, and with them the right of those
        // joiners to remove anyone. From an old disk it could so hide what that disk has forgotten.
        if !self.is_abreast() {
            return Ok(Carrier::Unsigned(generation));
        }
        self.sign_removal(cx, person, generation)
    }

    fn sign_removal(
        &mut self,
        cx: &mut Context,
        person: PersonId,
        generation: u32,
    ) -> Result<Carrier, Error> {
        let seen = self.mail.inbox.last_shown(&cx.records, person);
        let id = self.start(cx, Action::Remove { person, generation, seen }, Vec::new())?;
        Ok(Carrier::Ledger { id, generation })
    }

    fn is_abreast(&self) -> bool {
        self.listening.as_ref().is_none_or(Listening::is_abreast)
    }

    /// Starts the removals that were asked for before this node had heard from the group.
    pub(super) fn sign_waiting_removals(&mut self, cx: &mut Context) {
        while self.is_abreast()
            && let Some((at, person, generation)) = self.reports.next_unsigned()
        {
            let refused = Carrier::Closed(UpdateState::Refused(Refusal::StarterLostSeat));
            let carrier = self.sign_removal(cx, person, generation).unwrap_or(refused);
            self.reports.carry_again(&mut cx.records, at, carrier);
            self.follow_ledger(cx);
            self.greet(cx, [person], Tone::Tell);
        }
    }

    /// Starts again the updates that fell through no fault of this node's seat.
    pub(super) fn restart_fallen(&mut self, cx: &mut Context) {
        while let Some((at, kind)) = self.reports.next_fallen(cx, &self.keys) {
            let carrier = match kind {
                UpdateKind::Join(person) => {
                    let card = self.card_of(cx, person);
                    self.invite(cx, card.as_slice()).map(|mut carriers| carriers.remove(&person))
                }
                UpdateKind::Remove(person) => self.unseat(cx, person).map(Some),
                UpdateKind::Refresh => Ok(None),
            };
            let carrier = match carrier {
                Err(Error::GroupFull) => Carrier::Closed(UpdateState::Refused(Refusal::GroupFull)),
                other => other.ok().flatten().unwrap_or(Carrier::ALREADY_DONE),
            };
            self.reports.carry_again(&mut cx.records, at, carrier);
        }
    }

    pub fn refresh(&mut self, cx: &mut Context) -> Result<UpdateId, Error> {
        self.keys.book.seats().standing_seat(cx.me).ok_or(Error::NotAMember)?;
        self.proposer.on_own_update(cx);
        cx.links.renew_sessions();
        let carrier = self.reports.next_refresh(&self.keys);
        Ok(self.reports.start(cx, &self.keys, UpdateKind::Refresh, carrier))
    }

    pub fn rename(&mut self, cx: &mut Context, name: &str) -> Result<(), Error> {
        self.quota.check_own_update(cx, &self.keys.book)?;
        self.start(cx, Action::Rename(name.to_owned()), Vec::new()).map(|_| ())
    }

    pub fn withdraw(&mut self, cx: &mut Context, person: PersonId) -> Result<(), Error> {
        self.keys
            .book
            .questions()
            .find(|&asked_about| asked_about == person)
            .ok_or(Error::NoQuestion)?;
        self.keys.book.withdraw(&mut cx.records, person);
        Ok(())
    }

    pub fn send(&mut self, cx: &mut Context, content: Content) -> Result<MessageId, Error> {
        self.keys.book.seats().standing_seat(cx.me).ok_or(Error::NotAMember)?;
        if cx.records.spare_bytes == 0 {
            return Err(Error::DiskFull);
        }
        if self.mail.outbox.is_full()
            || cx.links.queued_bytes() > tuning::link::MOST_QUEUED_BYTES / 4
        {
            return Err(Error::Busy);
        }
        let number = self.mail.outbox.next_number();
        let clock = self.mail.inbox.note_own(&mut cx.records, number);
        Ok(self.mail.outbox.accept(
            &mut cx.records,
            number,
            Body { content, clock, sent_at_unix_s: cx.unix_s },
        ))
    }

    /// Signs an update, takes it and pushes it.
    pub(super) fn start(
        &mut self,
        cx: &mut Context,
        action: Action,
        packages: Vec<Bytes>,
    ) -> Result<UpdateId, Error> {
        let update = self.keys.book.draft(cx.me, action).ok_or(Error::NotAMember)?;
        let (id, update) = (update.id(), Arc::new(Signed::new(&cx.identity, update)));
        self.keys.book.add(&mut cx.records, &update);
        self.on_updates(cx, std::slice::from_ref(&update), &packages);
        self.proposer.on_own_update(cx);
        let cargo = Cargo::new(Arc::new(Item::Update(update, packages)), self.keys.members(), None);
        self.spread.broadcast(cx, &self.keys.book, [cargo]);
        Ok(id)
    }
}
