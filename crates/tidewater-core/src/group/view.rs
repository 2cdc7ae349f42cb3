//! What the client reads of a group.

use std::collections::BTreeSet;

use rand::seq::IteratorRandom;

use super::Group;
use crate::{
    api::{self, Delivery, SeatState},
    context::Context,
    epochs::keyring::Known,
    identity::Card,
    ids::{MessageId, PersonId},
    ledger::seats::Seat,
    link::Reach,
    time::Instant,
    tuning,
};

impl Group {
    pub fn view(&self, cx: &Context, now: Instant) -> api::Group {
        // In a large group most members are never tried, and the neighbours are a sample of them.
        let neighbours = self.rounds.neighbours();
        let answering = neighbours.iter().filter(|&&person| cx.links.reach(person) <= Reach::Far);
        let is_crowd_there = 2 * answering.count() > neighbours.len();
        let member = |(id, seat): (PersonId, Seat)| api::Member {
            id,
            name: self
                .keys
                .book
                .profile(id)
                .map(|profile| profile.name.clone())
                .unwrap_or_default(),
            seat: seat.state,
            added_by: seat.inviter,
            last_heard_ms_ago: cx
                .links
                .heard_at(id)
                .max(self.spoke_at.get(&id).copied())
                .map(|at| (now - at).as_millis() as u64),
            in_reach: match cx.links.reach(id) {
                Reach::Untried => id == cx.me || self.spoke_at.contains_key(&id) || is_crowd_there,
                _ => self.spread.routes.reaches(cx, id),
            },
        };
        let (members, former) =
            self.keys.book.seats().all().map(member).partition(|m| m.seat == SeatState::Standing);
        let epoch = self.keys.branch.head().map(|head| api::Epoch {
            id: head.epoch.id,
            key_fingerprint: head.state.read_key.fingerprint(),
            roster: head.epoch.roster.to_vec(),
        });
        api::Group {
            id: self.id,
            name: self.keys.book.name().to_owned(),
            standing: self.presence.standing(cx, &self.keys),
            epoch,
            members,
            former,
            waiting: self.sealing_epoch(cx).err().filter(|_| self.keys.book.seats().stands(cx.me)),
            to_go: self.backlog.to_go().saturating_add(self.mail.inbox.early()),
            questions: self.keys.book.questions().collect(),
            old_states: self.keys.branch.old_states(),
            shortage: self.quota.shortage(cx, &self.keys.book),
            flooding: (self.quota.flooding(now).chain(self.mail.flooding(now)))
                .filter(|&person| self.knows(person))
                .collect::<BTreeSet<_>>()
                .into_iter()
                .collect(),
        }
    }

    pub fn epoch_tree(&self) -> Vec<api::TreeEpoch> {
        let mine =
            self.keys.branch.tag().into_iter().flat_map(|head| self.keys.keyring.ancestry(head));
        let mine: Vec<_> = mine.map(|known| known.epoch.id).collect();
        let vertex = |Known { epoch, .. }: &Known| api::TreeEpoch {
            id: epoch.id,
            parent: epoch.header.parent,
            author: epoch.header.author,
            on_my_branch: mine.contains(&epoch.id),
        };
        self.keys.keyring.all_recent().map(vertex).collect()
    }

    pub fn delivery(&self, cx: &Context, id: MessageId) -> Option<Delivery> {
        self.mail.outbox.delivery(&cx.records, id)
    }

    pub fn reports(&self) -> Vec<api::UpdateReport> {
        self.reports.all()
    }

    pub fn card_of(&self, cx: &Context, person: PersonId) -> Option<Card> {
        let profile = self.keys.book.profile(person)?.clone();
        Some(Card { profile, package: self.keys.book.package(&cx.records, person) })
    }

    /// Pings a few of the members who have been silent, and one who is lost and may be back.
    pub fn watch(&self, cx: &mut Context) {
        let seats = self.keys.book.seats();
        let members = || seats.all().map(|(id, _)| id).filter(|&id| seats.stands(id));
        let patience = tuning::WATCHED_SILENCE_PER_MEMBER * members().count() as u32;
        let (lost, silent): (Vec<_>, Vec<_>) = members()
            .filter(|&id| {
                id != cx.me && cx.links.heard_at(id).is_none_or(|at| cx.now - at > patience)
            })
            .partition(|&id| cx.links.reach(id) == Reach::Lost);
        let mut chosen = silent.into_iter().sample(&mut cx.rng, tuning::WATCH_PINGS);
        chosen.extend(lost.into_iter().choose(&mut cx.rng));
        for id in chosen {
            cx.locate(id);
            cx.links.ping(cx.now, id);
        }
    }
}
