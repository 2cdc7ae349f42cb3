//! One group on one node: its parts, and which of them each input goes to.
//!
//! Inputs only record what has happened. [`Group::settle`] then lets each part act on it, in the
//! order in which they depend on each other, so no input has to know all that follows from it.
//!
//! | from | comes | and goes to |
//! |---|---|---|
//! | the client | a message | [`post`] |
//! | | an update | [`commands`], and then [`reports`] follows it |
//! | | a look at the group | [`view`] |
//! | a peer | a push | [`pushes`] |
//! | | a hello | [`hellos`], which keeps the [`listening`] and the [`presence`] |
//! | | a question | [`questions`] |
//! | | updates | [`offers`] |
//! | | any other answer | whichever part of repair asked for it |
//!
//! Each part keeps its own state, and is lent the [`common`] state while it works.

mod commands;
mod common;
mod courtesy;
mod hellos;
mod listening;
mod offers;
mod post;
mod presence;
mod pushes;
mod questions;
mod quota;
mod reports;
mod seen;
mod view;

use common::Common;
use hellos::Hellos;
use offers::{Strangers, Taken};
use post::Post;
use pushes::Pushes;
pub use quota::touch_in_advance;
use rand::seq::IteratorRandom;
use reports::{Carrier, Reports};
use seen::Seen;

use crate::{
    api::{self, Content, Delivery, Error, RollCall, UpdateKind},
    context::{Context, Fallback},
    epochs::{Local, Situation},
    identity::Card,
    ids::{GroupId, MessageId, PersonId, UpdateId},
    ledger::{Offer, seats::Seat},
    link::Reach,
    messages::{
        brief::{Brief, Label},
        sealed::Receipt,
    },
    rations::Source,
    records::{Key, Table},
    time::{Instant, earliest},
    tuning,
    wire::{Backlog, Item, Push, Scope, Short, Talk, Tone, Topic},
};

/// One group.
pub struct Group {
    common: Common,
    post: Post,
    reports: Reports,
    pushes: Pushes,
    hellos: Hellos,
    strangers: Strangers,
    seen: Seen,
    opened_at: Instant,
    has_fetched_head: bool,
}

/// Its life, and what the node needs to know of it.
impl Group {
    /// Loads a group. One that is not on the disk is a *prospect* until its ledger has come.
    pub fn load(cx: &mut Context, id: GroupId) -> Group {
        let common = Common::load(cx, id);
        let mut group = Group::around(cx, common);
        group.hellos.listen(cx.now, false);
        group
    }

    /// Founds a group of one.
    pub fn found(cx: &mut Context, name: &str) -> Group {
        let common = commands::found(cx, name);
        Group { seen: Seen::default(), ..Group::around(cx, common) }
    }

    fn around(cx: &Context, common: Common) -> Group {
        Group {
            post: Post::default(),
            reports: Reports::load(common.id, &cx.records),
            pushes: Pushes::new(),
            hellos: Hellos::load(common.id, cx),
            strangers: Strangers::new(),
            seen: Seen::new(&common.keys, cx.me),
            opened_at: cx.now,
            has_fetched_head: false,
            common,
        }
    }

    pub fn id(&self) -> GroupId {
        self.common.id
    }

    pub fn is_prospect(&self) -> bool {
        self.common.is_prospect()
    }

    /// Whether this is a prospect that has come to nothing.
    pub fn is_abandoned(&self, now: Instant) -> bool {
        let is_fetching = self.common.repair.updates.is_pending();
        let is_stale = now - self.opened_at > tuning::PROSPECT_LIFE
            && !self.common.keys.book.gathering().is_under_way(now);
        self.is_prospect() && (!is_fetching || is_stale)
    }

    /// The user has done something in the group.
    pub fn touch(&mut self, cx: &mut Context) {
        self.common.quota.touch(&mut cx.records);
    }

    pub fn is_touched(&self) -> bool {
        self.common.quota.is_touched()
    }

    /// Its part of [`Context::untouched_weight`].
    pub fn untouched_weight(&self) -> u64 {
        if self.is_touched() { 0 } else { self.common.keys.book.weight() }
    }

    /// Its part of [`Context::gathered_weight`].
    pub fn gathered_weight(&self) -> u64 {
        if self.is_touched() { 0 } else { self.common.keys.book.gathering().weight() }
    }

    pub fn seats(&self, person: PersonId) -> bool {
        self.common.seats(person)
    }

    pub fn seat_of(&self, person: PersonId) -> Option<Seat> {
        self.common.keys.book.seats().get(person)
    }

    /// Whether this node is out, and others hold its leave and its messages, or nobody is left.
    pub fn has_handed_over(&self, me: PersonId) -> bool {
        let leave = self.reports.all().into_iter().rfind(|it| it.kind == UpdateKind::Remove(me));
        let is_held = leave.is_none_or(|it| it.settled) && !self.common.mail.outbox.has_unsaved();
        !self.seats(me) && (is_held || self.common.keys.book.seats().standing().is_empty())
    }

    pub fn knows(&self, person: PersonId) -> bool {
        self.common.knows(person)
    }

    /// Whether it matters here that this peer is lost or found. A prospect knows nobody, and its
    /// question is lost with the peer whom it has asked.
    pub fn depends_on(&self, peer: PersonId) -> bool {
        self.knows(peer) || self.common.repair.updates.expects(peer)
    }

    pub fn next_knock(&mut self) -> Option<PersonId> {
        self.common.repair.rounds.next_knock(&self.common.keys.book)
    }

    /// Lets every part act on what has happened, and says when that is next needed.
    pub fn settle(&mut self, cx: &mut Context) -> Instant {
        let Group { common, reports, pushes, hellos, seen, .. } = self;
        common.repair.updates.poll(cx, &common.keys);
        if common.is_prospect() {
            return common.repair.updates.deadline(cx).unwrap_or(cx.now + tuning::PROSPECT_LIFE);
        }
        seen.follow_ledger(cx, common, reports, hellos.is_abreast());
        for (from, push) in common.repair.parking.poll(cx, &mut common.keys) {
            pushes.on_push(cx, common, from, push);
        }
        common.repair.leaves.poll(cx, common.id, &common.keys);
        if hellos.is_listening() {
            self.settle_listening(cx);
        }
        self.settle_epoch(cx);
        self.settle_messages(cx);
        self.hellos.poll(cx, &mut self.common, &self.reports);

        let round_at = self.common.repair.rounds.due_at();
        let Group { common, post, reports, hellos, .. } = &*self;
        let parts = [common.deadline(cx), post.deadline(), reports.deadline(), hellos.deadline()];
        let deadline = earliest(parts).map_or(round_at, |at| at.min(round_at));
        deadline.max(cx.now + tuning::LEAST_SETTLE_WAIT)
    }

    /// Does what has waited for word from the group since this node's start.
    fn settle_listening(&mut self, cx: &mut Context) {
        let Group { common, reports, hellos, seen, .. } = self;
        let has_ended = hellos.end_listening(cx, common);
        while hellos.is_abreast()
            && let Some(person) = commands::sign_waiting_removal(cx, common, reports)
        {
            seen.follow_ledger(cx, common, reports, true);
            reports.review(cx, &common.keys, None);
            hellos.greet(cx, common, [person], Tone::Tell);
        }
        // A leftover may be the last trace of a message that was saved for a joiner.
        let Common { keys, mail, .. } = common;
        if has_ended && mail.outbox.has_leftovers() {
            keys.head.await_readers(&mut cx.records, keys.book.seats().standing().iter().copied());
        }
    }

    /// Enters the best head, commits what it lacks, and tells the client what has come of that.
    fn settle_epoch(&mut self, cx: &mut Context) {
        let Group { common, reports, hellos, seen, .. } = self;
        if !hellos.is_listening() && (commands::introduce(cx, common) | commands::mend(cx, common))
        {
            seen.follow_ledger(cx, common, reports, hellos.is_abreast());
        }
        let Common { id, keys, mail, repair, .. } = common;
        hellos.presence.poll(cx, keys);
        let (head, is_fetching) =
            (keys.head.tag(), repair.updates.is_under_way(cx) || repair.leaves.is_pending());
        let Context { now, identity, records, rng, links, tunnels, .. } = cx;
        let situation = Situation {
            // A commit gives nothing away, so it waits only for the ledgers in reach, however old.
            may_commit: hellos.is_abreast(),
            is_fetching,
            has_message: mail.outbox.is_waiting(),
            is_lost: &|it| {
                let is_heard = |at| *now - at < links.round_trip() * tuning::ANSWER_TRIPS;
                links.reach(it) == Reach::Lost
                    && !links.heard_at(it).is_some_and(is_heard)
                    && !tunnels.is_in_use(*now, it, links.heard_at(it))
            },
        };
        let mut local = Local { now: *now, trip: links.round_trip(), identity, records, rng };
        let news = keys.poll(&mut local, &situation);
        let has_moved = keys.head.tag() != head;
        cx.stats.commits_made += u64::from(news.commit.is_some());
        cx.stats.commits_processed += u64::from(has_moved && news.commit.is_none());
        cx.stats.old_states_max = cx.stats.old_states_max.max(keys.keyring.old_keys() as u64);
        repair.heads.poll(cx, *id, keys, &mut repair.updates);
        pushes::tell(cx, common, news);
        common.spread.send_commits(cx, &common.keys);
        if seen.follow_head(cx, common, reports) {
            hellos.presence.poll(cx, &common.keys);
            if std::mem::take(&mut self.has_fetched_head) {
                hellos.spread_rumour(cx, common);
            }
        }
        if reports.deadline().is_some_and(|at| at <= cx.now) {
            reports.review(cx, &common.keys, None);
        }
    }

    /// Sends what may be sent, shows what may be shown, and asks for what either waits for.
    fn settle_messages(&mut self, cx: &mut Context) {
        let Group { common, post, hellos, .. } = self;
        post.release_or_hold(cx, common, hellos.is_listening());
        let is_ledger_coming = common.repair.updates.is_under_way(cx);
        common.mail.poll(&mut cx.records, cx.now, &mut common.keys, is_ledger_coming);
        common.spread.muster(cx, &common.keys.book);
        if common.spread.routes.poll(cx) && !common.keys.is_large() {
            common.repair.rounds.on_change(cx);
        }
        let asked = post.poll(cx, &common.keys, &mut common.mail, &mut common.spread);
        hellos.greet(cx, common, asked.iter().copied(), Tone::Tell);
        hellos.greet_beyond(cx, common, asked);
    }
}

/// What the client asks.
impl Group {
    pub fn send(&mut self, cx: &mut Context, content: Content) -> Result<MessageId, Error> {
        post::accept(cx, &mut self.common, content)
    }

    pub fn roll_call(&mut self, cx: &Context, id: MessageId) -> Result<RollCall, Error> {
        post::roll_call(cx, &mut self.common, id)
    }

    pub fn call_roll(&mut self, cx: &mut Context, id: MessageId) -> Result<RollCall, Error> {
        post::call_roll(cx, &mut self.common, id)
    }

    pub fn acknowledge(&mut self, cx: &mut Context, id: MessageId) -> Result<(), Error> {
        self.common.mail.roll_calls.acknowledge(&mut cx.records, cx.now, id)
    }

    pub fn add(&mut self, cx: &mut Context, cards: &[Card]) -> Result<Vec<UpdateId>, Error> {
        let Group { common, reports, .. } = self;
        common.quota.check_own_update(cx, &common.keys.book)?;
        let mut carriers = commands::invite(cx, common, cards)?;
        // Whoever adds someone and then writes means them to read it.
        common.keys.head.await_readers(&mut cx.records, carriers.keys().copied());
        // The joiners tell their neighbours, so a few are enough to begin with.
        let first: Vec<_> = carriers.keys().copied().sample(&mut cx.rng, tuning::MOST_SOUGHT);
        let report = |card: &Card| {
            let carrier = carriers.remove(&card.profile.person).unwrap_or(Carrier::ALREADY_DONE);
            reports.start(cx, &common.keys, UpdateKind::Join(card.profile.person), carrier)
        };
        let ids = cards.iter().map(report).collect();
        self.settle(cx);
        self.hellos.greet(cx, &self.common, first, Tone::Tell);
        Ok(ids)
    }

    pub fn remove(&mut self, cx: &mut Context, person: PersonId) -> Result<UpdateId, Error> {
        let is_abreast = self.hellos.is_abreast();
        let carrier = commands::unseat(cx, &mut self.common, person, Vec::new(), is_abreast)?;
        let id = self.reports.start(cx, &self.common.keys, UpdateKind::Remove(person), carrier);
        self.settle(cx);
        self.hellos.greet(cx, &self.common, [person], Tone::Tell);
        Ok(id)
    }

    pub fn refresh(&mut self, cx: &mut Context) -> Result<UpdateId, Error> {
        let carrier = commands::refresh(cx, &mut self.common)?;
        Ok(self.reports.start(cx, &self.common.keys, UpdateKind::Refresh, carrier))
    }

    pub fn rename(&mut self, cx: &mut Context, name: &str) -> Result<(), Error> {
        commands::rename(cx, &mut self.common, name)
    }

    pub fn withdraw(&mut self, cx: &mut Context, person: PersonId) -> Result<(), Error> {
        let book = &mut self.common.keys.book;
        book.questions().find(|&asked_about| asked_about == person).ok_or(Error::NoQuestion)?;
        book.withdraw(&mut cx.records, person);
        Ok(())
    }

    pub fn view(&self, cx: &Context, now: Instant) -> api::Group {
        let standing = self.hellos.presence.standing(cx, &self.common.keys);
        let waiting = post::sealing_epoch(&self.common.keys, self.hellos.is_listening()).err();
        view::group(cx, &self.common, &self.pushes, now, standing, waiting)
    }

    pub fn watch(&self, cx: &mut Context) {
        view::watch(cx, self.common.keys.book.seats());
    }

    pub fn epoch_tree(&self) -> Vec<api::TreeEpoch> {
        view::epoch_tree(&self.common.keys)
    }

    pub fn delivery(&self, cx: &Context, id: MessageId) -> Option<Delivery> {
        self.common.mail.outbox.delivery(&cx.records, id)
    }

    pub fn reports(&self) -> Vec<api::UpdateReport> {
        self.reports.all()
    }

    pub fn card_of(&self, person: PersonId) -> Option<Card> {
        self.common.keys.book.card(person)
    }
}

/// What comes from the links, and from the disk.
impl Group {
    pub fn on_found(&mut self, cx: &mut Context, peer: PersonId) {
        let Group { common, post, reports, hellos, .. } = self;
        post.hurry(cx);
        common.mail.roll_calls.hurry(cx.now, peer);
        if common.repair.rounds.may_welcome(cx, &common.keys.book, peer, hellos.is_listening()) {
            hellos.greet(cx, common, [peer], hellos.tone(cx, common, reports));
        }
    }

    pub fn on_lost(&mut self, cx: &mut Context, peer: PersonId) {
        self.common.spread.on_lost(cx, &self.common.keys.book, peer);
        self.common.repair.rounds.on_lost(cx, &self.common.keys.book, peer);
        self.common.repair.missing.stir(cx);
    }

    pub fn on_push(&mut self, cx: &mut Context, from: PersonId, push: Push) {
        self.pushes.on_push(cx, &mut self.common, from, push);
    }

    /// Takes in a message in its short form, and says whether that could be restored.
    pub fn on_brief(&mut self, cx: &mut Context, from: PersonId, brief: &Brief) -> bool {
        let Some(sealed) = brief.restore(&self.common.keys.keyring) else { return false };
        self.on_push(cx, from, Push::plain(Item::Message(sealed)));
        true
    }

    pub fn on_puzzled(&mut self, cx: &mut Context, peer: PersonId, label: Label) {
        pushes::on_puzzled(cx, &self.common, peer, label);
    }

    pub fn on_late(&mut self, cx: &mut Context, fallback: Fallback) {
        pushes::on_late(cx, &mut self.common, fallback);
    }

    /// A member does not know the group yet, and is told of it.
    pub fn on_bounce(&mut self, cx: &mut Context, peer: PersonId, push: Push) {
        if !matches!(*push.item, Item::Piece(_)) && push.scope != Scope::Site {
            self.hellos.greet(cx, &self.common, [peer], Tone::Tell);
        }
        pushes::on_bounce(cx, &mut self.common, peer, push);
    }

    pub fn send_receipt(&mut self, cx: &mut Context, receipt: Receipt) {
        pushes::send_receipt(cx, &mut self.common, receipt);
    }

    /// Whether some member is known to reach this one.
    pub fn has_route_to(&self, cx: &Context, peer: Short) -> bool {
        let Common { keys, spread, .. } = &self.common;
        keys.book.complete(peer).is_some_and(|peer| spread.routes.via(cx, peer).is_some())
    }

    pub fn send_through(&mut self, cx: &mut Context, peer: Short, datagram: Vec<u8>) {
        pushes::send_through(cx, &mut self.common, peer, datagram);
    }

    pub fn on_talk(&mut self, cx: &mut Context, peer: PersonId, talk: Talk) {
        let Group { common, post, reports, hellos, strangers, .. } = self;
        let (is_member, is_known) = (common.seats(peer), common.knows(peer));
        let is_prospect = common.is_prospect();
        let is_heeded = common.has_room_for(cx, peer) || is_known || is_prospect;
        let Common { keys, mail, spread, repair, .. } = common;
        match talk {
            Talk::Ledger(offer) => self.on_offer(cx, peer, &offer),
            Talk::Busy(Topic::Ledger) => repair.updates.on_busy(cx, peer),
            _ if !is_heeded => {}
            Talk::Hello(hello) => hellos.on_hello(cx, common, reports, peer, &hello),
            _ if is_prospect => {}
            Talk::AskLedger(..)
            | Talk::AskFallen
            | Talk::AskProof(..)
            | Talk::AskLeaves(_)
            | Talk::AskShelves(..)
            | Talk::AskTwins(_)
            | Talk::AskBacklog(..) => questions::answer(cx, common, &hellos.presence, peer, talk),
            Talk::Busy(Topic::Backlog) => repair.backlog.on_busy(cx, peer),
            Talk::Proof(epoch, proof) => {
                repair.heads.on_proof(cx, keys, &mut repair.updates, (peer, epoch), proof.as_ref());
                proof.inspect(|proof| repair.parking.on_proof(cx, keys, proof));
                self.has_fetched_head |= keys.claims.all().any(|(_, head)| head == epoch);
            }
            Talk::Shelves(total, page) => {
                repair.backlog.on_shelves(cx, keys, mail, peer, (total, &page));
            }
            // An epoch is only its author's word, so a stranger could bring one to write under.
            Talk::Backlog(batch) if is_known => self.on_backlog(cx, peer, &batch),
            Talk::Fallen(offer) => {
                let is_met = strangers.hear_out(cx, common, peer, &offer);
                hellos.greet(cx, common, is_met.then_some(peer), Tone::Ask);
            }
            Talk::Untold(removals) if is_known => keys.book.hear_of_fallen(&removals),
            Talk::Untold(_) => {}
            Talk::Listed(profile, proof) => {
                let is_met = strangers.look_up(cx, common, peer, (&profile, &proof));
                hellos.greet(cx, common, is_met.then_some(peer), Tone::Ask);
            }
            Talk::Leaves(leaves) if is_member => {
                repair.leaves.on_answer(cx, keys, peer);
                if keys.take_leaves(&mut cx.local(), &leaves, Source::Member(peer)) > 0 {
                    repair.rounds.on_change(cx);
                    hellos.spread_rumour(cx, common);
                }
            }
            Talk::Entrust(names) if is_member => {
                repair.ties.on_entrusted(cx, (&keys.book, &spread.routes), peer, &names);
                repair.missing.stir(cx);
            }
            Talk::Tie if is_member => {
                repair.ties.on_tie(cx.now, peer);
                repair.missing.stir(cx);
            }
            Talk::Reaches(reached) if is_known => {
                repair.missing.on_reaches(cx, (&keys.book, &repair.ties), peer, &reached);
                let mut found = spread.routes.learn(cx, &keys.book, peer, &reached);
                if !found.is_empty() && !keys.is_large() {
                    post.hurry(cx);
                    repair.rounds.quicken(cx);
                }
                found.retain(|&person| keys.book.seats().stands(person));
                hellos.greet_beyond(cx, common, found);
            }
            Talk::Backlog(_) | Talk::Leaves(_) => {}
            Talk::Reaches(_) | Talk::Entrust(_) | Talk::Tie => {}
        }
    }

    fn on_offer(&mut self, cx: &mut Context, peer: PersonId, offer: &Offer) {
        let was_prospect = self.is_prospect();
        let taken = offers::on_fetched(cx, &mut self.common, &mut self.hellos, peer, offer);
        let Some(Taken { new, is_whole }) = taken else { return };
        if was_prospect && !self.is_prospect() {
            cx.records.put(&Key::own(Table::Group).and(self.id().0), &self.id());
            self.hellos.listen(cx.now, true);
            self.settle(cx);
            self.hellos.ask_neighbours(cx, &self.common);
        }
        if new > 0 || self.hellos.is_listening() && is_whole {
            self.hellos.greet(cx, &self.common, [peer], Tone::Ask);
        }
        if new > 1 && !was_prospect {
            self.hellos.spread_rumour(cx, &self.common);
        }
    }

    fn on_backlog(&mut self, cx: &mut Context, peer: PersonId, batch: &Backlog) {
        let source = self.common.source(peer);
        let Common { keys, mail, spread, repair, quota, .. } = &mut self.common;
        if quota.takes_messages(cx)
            && repair.backlog.on_backlog(cx, keys, mail, (peer, source), batch)
        {
            repair.rounds.on_change(cx);
            if spread.has_sites(cx, &keys.book) {
                self.hellos.spread_rumour(cx, &self.common);
            }
        }
    }
}
