//! One group on one node: its parts, and which of them each input goes to.
//!
//! Inputs only record what has happened. [`Group::settle`] then lets each part act on it, in the
//! order in which they depend on each other, so no input has to know all that follows from it.

mod commands;
mod courtesy;
mod gaps;
mod listening;
mod post;
mod presence;
mod pushes;
mod quota;
mod reports;
mod settle;
mod talks;
mod view;

use std::{collections::BTreeMap, sync::Arc};

use courtesy::Courtesy;
use gaps::Gaps;
use listening::Listening;
use post::Post;
use presence::Presence;
use quota::Quota;
use rand::{RngExt, seq::IteratorRandom};
use reports::Reports;

use crate::{
    context::Context,
    epochs::{Keys, header::EpochTag},
    identity::Signed,
    ids::{GroupId, PersonId, UpdateId},
    ledger::update::{Action, Invite, Update},
    messages::Mail,
    rebase::{chase::Chase, proposer::Proposer},
    records::{Key, Table},
    repair::{
        backlog::BacklogFetch, formers::Formers, proofs::Parking, rounds::Rounds,
        updates::UpdateFetch,
    },
    spread::Spread,
    time::Instant,
    tuning,
};

/// The ledger, seat and head that [`Group::settle`] last acted on.
#[derive(Clone, Copy, Default, PartialEq)]
struct Seen {
    ledger: Option<[u8; 12]>,
    seat: Option<UpdateId>,
    generation: Option<u32>,
    head: Option<EpochTag>,
}

/// One group.
pub struct Group {
    id: GroupId,
    keys: Keys,
    mail: Mail,
    spread: Spread,
    rounds: Rounds,
    formers: Formers,
    updates: UpdateFetch,
    backlog: BacklogFetch,
    parking: Parking,
    chase: Chase,
    proposer: Proposer,
    post: Post,
    gaps: Gaps,
    courtesy: Courtesy,
    quota: Quota,
    listening: Option<Listening>,
    presence: Presence,
    reports: Reports,
    seen: Seen,
    opened_at: Instant,
    /// When each member's last new message came.
    spoke_at: BTreeMap<PersonId, Instant>,
}

impl Group {
    /// Loads a group. One that is not on the disk is a *prospect* until its ledger has come.
    pub fn load(cx: &mut Context, id: GroupId) -> Group {
        let keys = Keys::load(id, &mut cx.records, cx.now);
        keys.book.profiles().for_each(|profile| cx.learn_address(profile));
        let (seat, generation) =
            keys.book.seats().standing_seat(cx.me).map(|seat| (seat.join, seat.generation)).unzip();
        let mut rounds = Rounds::new(cx);
        // Whether those who were removed have heard is not kept on disk, so a few are told again.
        let formers = keys
            .book
            .profiles()
            .map(|profile| profile.person)
            .filter(|&p| !keys.book.seats().stands(p));
        let formers = formers.sample(&mut cx.rng, tuning::MOST_SOUGHT);
        rounds.on_members(cx, &keys.book, formers.into_iter());
        Group {
            id,
            mail: Mail::load(id, (cx.me, cx.run), &cx.records, &keys),
            keys,
            spread: Spread::new(id),
            rounds,
            formers: Formers::load(id, &cx.records),
            updates: UpdateFetch::new(id),
            backlog: BacklogFetch::new(id),
            parking: Parking::new(id),
            chase: Chase::new(id),
            proposer: Proposer::new(id),
            post: Post::default(),
            gaps: Gaps::default(),
            courtesy: Courtesy::new(),
            quota: Quota::load(id, &cx.records),
            listening: Some(Listening::new(cx.now, false)),
            presence: Presence::load(id, cx),
            reports: Reports::load(id, &cx.records),
            seen: Seen { seat, generation, ..Seen::default() },
            opened_at: cx.now,
            spoke_at: BTreeMap::new(),
        }
    }

    /// Founds a group of one.
    pub fn found(cx: &mut Context, name: &str) -> Group {
        let founder = Invite { profile: cx.own.profile().clone(), generation: 0 };
        let action = Action::Found { name: name.to_owned(), nonce: cx.rng.random(), founder };
        let founding = Update { author: cx.me, under: None, after: Vec::new(), action };
        let mut group = Group::load(cx, GroupId(founding.id().0));
        group.listening = None;
        let founding = Arc::new(Signed::new(&cx.identity, founding));
        group.keys.book.add(&mut cx.records, &founding);
        group.keys.book.keep_packages(
            &mut cx.records,
            &[founding],
            &[cx.own.package().package.clone()],
        );
        cx.records.put(&Key::own(Table::Group).and(group.id.0), &group.id);
        group.proposer.begin_root(cx, &mut group.keys, 0);
        group
    }

    pub fn id(&self) -> GroupId {
        self.id
    }

    pub fn is_prospect(&self) -> bool {
        self.keys.book.updates().next().is_none()
    }

    /// Whether this is a prospect that has come to nothing.
    pub fn is_abandoned(&self, now: Instant) -> bool {
        self.is_prospect()
            && (!self.updates.is_pending() || now - self.opened_at > tuning::PROSPECT_LIFE)
    }

    /// The user has done something in the group.
    pub fn touch(&mut self, cx: &mut Context) {
        self.quota.touch(&mut cx.records);
    }

    pub fn is_touched(&self) -> bool {
        self.quota.is_touched()
    }

    /// Its part of [`Context::untouched_weight`].
    pub fn untouched_weight(&self) -> u64 {
        if self.is_touched() { 0 } else { self.keys.book.weight() }
    }

    /// Whether this person has a seat.
    pub fn seats(&self, person: PersonId) -> bool {
        self.keys.book.seats().stands(person)
    }

    /// Whether this person has ever had a seat in the group, by anyone's account.
    pub fn knows(&self, person: PersonId) -> bool {
        self.keys.book.profile(person).is_some()
    }
}
