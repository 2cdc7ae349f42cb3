//! Tells the [listening](super::listening) and the [doubt](super::doubt) what the answers have shown.

use std::{collections::BTreeMap, time::Duration};

use rand::RngExt;

use super::{
    attestations,
    doubt::Doubt,
    leavers::Leavers,
    listening::{Facts, Listening, Voice},
    newest, old_requests, reminders,
};
use crate::{
    context::Context,
    group::{common::Common, reports::Reports},
    ids::{PersonId, Run, UpdateId},
    ledger::{LedgerDigest, book::LedgerStore},
    messages::tally::Tally,
    seam::{Class, GroupOutput, GroupView, Output, Reach, View},
    sync::{
        Topic, Want,
        ledgers::{Ledgers, Sighting},
        pull::Pull,
    },
    time::Instant,
    tuning,
    wire::{Attestation, Hello, InquiryId, Nonce, Talk},
};

/// One group's listening, while it lasts, and the answers to it.
pub struct Hearing {
    listening: Option<Listening>,
    /// What an answer to the listening must echo.
    challenge: Run,
    /// How many times it has begun to listen.
    listenings: u32,
    /// The ledgers that the listening has been answered with, and that are not here yet, with their heads.
    unheld: BTreeMap<PersonId, (Sighting, Vec<UpdateId>)>,
    has_yet_to_listen: bool,
    /// Whether it would be over with the ledgers of those who assent to an [advance](super::advance).
    would_be_over: bool,
    leavers: Leavers,
    /// The ledger by which it last worked out whom to hear.
    ledger: Option<LedgerDigest>,
}

impl Hearing {
    pub fn new(challenge: Run) -> Hearing {
        Hearing {
            listening: None,
            challenge,
            listenings: 0,
            unheld: BTreeMap::new(),
            has_yet_to_listen: false,
            would_be_over: false,
            leavers: Leavers::default(),
            ledger: None,
        }
    }

    pub fn listening(&self) -> Option<&Listening> {
        self.listening.as_ref()
    }

    /// Whether it waits for nothing but the ledgers of those who assent to an advance, if for anything.
    pub fn lacks_only_ledgers(&self) -> bool {
        self.listening.is_none() || self.would_be_over
    }

    /// What an answer must echo.
    pub fn challenge(&self) -> Run {
        self.challenge
    }

    /// What an inquiry is made fresh by.
    pub fn nonce(&self) -> Nonce {
        (self.challenge, self.listenings)
    }

    /// Takes in what a member has signed in answer to this listening's inquiry. Whatever it says, the
    /// listening now waits for that member: those who have something to tell must not be the ones left out.
    pub fn on_attestation(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        peer: PersonId,
        attestation: &Attestation,
    ) {
        let id = InquiryId::new(cx.me, self.nonce());
        debug_assert!(attestation.answers().any(|it| it == id));
        let Some(listening) = self.listening.as_mut().filter(|_| common.doubt.is_none()) else {
            return;
        };
        // A member's own hello goes before its attestation.
        if !listening.on_attested(cx.now, peer) || listening.has_answered(peer) {
            return;
        }
        let (digest, heads) = (attestation.ledger, &attestation.heads);
        let ledger = Sighting { peer, digest: Some(digest), seat: None };
        note_if_held(cx, (&common.keys.book, &mut common.sync.ledgers), ledger, heads);
        common.note_ledger(cx, ledger);
        if let Some(voice) = attestations::take(cx, common, attestation, id) {
            listening.on_answer(peer, voice);
            self.unheld.insert(peer, (ledger, heads.clone()));
        }
    }

    /// Begins to listen. `is_blank` says that the group was not on the disk.
    pub fn listen(&mut self, now: Instant, common: &mut Common, is_blank: bool) {
        let mut listening = Listening::new(now, is_blank);
        if let Some(doubt) = &mut common.doubt {
            doubt.forget_answers();
            listening.passed_over.clone_from(doubt.passed_over());
        }
        self.begin(listening);
    }

    /// The same for a disk that has just been found to be an image. No earlier answer counts.
    pub fn listen_again(&mut self, cx: &mut Context, common: &mut Common) {
        self.listen(cx.now, common, false);
        self.unheld.clear();
        self.challenge = cx.rng.random();
    }

    /// The same for a group that has just been fetched.
    pub fn begin(&mut self, listening: Listening) {
        // The new one may be a doubt's, in which no attestation counts.
        if let Some(last) = self.listening.replace(listening) {
            self.unheld.retain(|peer, _| !last.attesters().contains_key(peer));
        }
        self.listenings += 1;
    }

    /// The user will not wait for this person.
    pub fn pass_over(&mut self, person: PersonId) {
        self.listening.iter_mut().for_each(|listening| _ = listening.passed_over.insert(person));
    }

    /// Listens again if that ended only because this node had no seat, and it has one now.
    pub fn on_seated(&mut self, now: Instant, common: &mut Common) {
        if std::mem::take(&mut self.has_yet_to_listen) {
            self.listen(now, common, true);
        }
    }

    /// Hands the listening what a hello has for it.
    pub fn listen_to(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        ledger: Sighting,
        hello: &Hello,
    ) {
        let Some(listening) = &mut self.listening else { return };
        if hello.echo == Some(self.challenge) {
            let voice = hello.listening.map_or(Voice::Sure, |_| Voice::Listening);
            listening.on_answer(ledger.peer, hello.seat.map_or(Voice::Out, |_| voice));
            self.unheld.insert(ledger.peer, (ledger, reminders::heads_of(hello).to_vec()));
            // Someone who has only just lost their seat may be the one holder.
            let is_awaited = common.doubt.as_ref().is_some_and(|it| it.awaits(ledger.peer));
            if common.seats(ledger.peer) || is_awaited || self.leavers.has(ledger.peer) {
                common.sync.returns.on_answer(ledger.peer, &hello.yours, hello.tally.count);
            }
            let held = common.mail.archive.total_for(ledger.peer).count;
            newest::on_backlog(cx, common, ledger.peer, hello.tally.count.saturating_sub(held));
        }
        let book = &common.keys.book;
        if let Some(pool) = hello.pool.as_ref().filter(|_| !common.is_small())
            && hello.ledger == book.digest()
            && common.seats(ledger.peer)
        {
            listening.on_pool(book.seats().standing(), pool);
        }
    }

    /// Someone who is out has deleted the group.
    pub fn on_erased(
        &mut self,
        now: Instant,
        common: &mut Common,
        peer: PersonId,
        echo: Option<Run>,
    ) {
        // They hold nothing, like anyone who has lost a disk.
        if self.listening.is_some() && self.leavers.has(peer) && echo == Some(self.challenge) {
            common.sync.returns.on_answer(peer, &[], 0);
        }
        if let Some((listening, doubt)) = self.listening.as_mut().zip(common.doubt.as_mut())
            && !common.keys.book.seats().stands(peer)
            && doubt.awaits(peer)
            && echo == Some(self.challenge)
        {
            listening.on_answer(peer, Voice::Out);
            listening.on_ledger_held(peer);
            doubt.on_fellow(peer, now);
            doubt.on_heard(peer);
        }
    }

    /// Tells the listening whose ledgers are now held. Returns those from whom updates are still being fetched.
    fn check_unheld(&mut self, cx: &mut Context, common: &mut Common) -> Vec<PersonId> {
        let Common { keys, mesh, sync, doubt, .. } = common;
        let Some(listening) = &mut self.listening else { return Vec::new() };
        let sources = mesh.sources(cx.view(), &[Topic::Ledger, Topic::Updates]);
        let sources = Vec::from_iter(sources.filter(|&it| !cx.organisation.is_revoked(it)));
        let mut stale = Vec::new();
        self.unheld.retain(|&peer, &mut (ledger, ref heads)| {
            note_if_held(cx, (&keys.book, &mut sync.ledgers), ledger, heads);
            // One who is out may have dropped a removal since it answered, and tells of that when asked again.
            let is_held = sync.ledgers.is_exhausted(cx.me, &keys.book, ledger)
                || sync.ledgers.has_just_fetched(&keys.book, peer)
                    && (doubt.is_none() || keys.book.seats().stands(peer));
            if is_held {
                listening.on_ledger_held(peer);
                doubt.iter_mut().for_each(|doubt| doubt.on_heard(peer));
            } else if !sources.contains(&peer) {
                // A ledger that has changed since it was spoken of has to be spoken of again.
                listening.on_stale_answer(peer);
                stale.push(peer);
            }
            !is_held && sources.contains(&peer)
        });
        stale.into_iter().for_each(|peer| common.emit(cx, GroupOutput::Tell(peer)));
        sources
    }

    /// Works out whom the doubt waits for, if there is one.
    fn follow_doubt(&self, cx: &mut Context, common: &mut Common, reports: &Reports) {
        let Common { keys, sync, doubt: Some(doubt), .. } = common else { return };
        doubt.review(cx, keys);
        // A ledger that was refused before its owner was waited for has raised no questions.
        if doubt.follow(cx, &mut keys.book, reports) {
            sync.ledgers.forget_fetched();
        }
    }

    /// Asks some once more, if the doubt calls for that.
    fn begin_another_round(&mut self, cx: &mut Context, common: &mut Common, reports: &Reports) {
        let Some(doubt) = &mut common.doubt else { return };
        let outdated = doubt.begin_another_round();
        if outdated.is_empty() {
            return;
        }
        tracing::debug!(count = outdated.len(), "some must be heard once more");
        doubt.follow(cx, &mut common.keys.book, reports);
        self.listening.iter_mut().for_each(|it| it.forget_answers(&outdated));
        self.unheld.clear();
        self.challenge = cx.rng.random();
        common.emit(cx, GroupOutput::Awaiting);
    }

    /// Brings the listening and the doubt up to date. Returns those from whom updates are being fetched.
    fn review_answers(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        reports: &Reports,
    ) -> Vec<PersonId> {
        self.follow_doubt(cx, common, reports);
        let sources = self.check_unheld(cx, common);
        // Someone who was hidden and has been heard makes room for the next.
        self.follow_doubt(cx, common, reports);
        self.begin_another_round(cx, common, reports);
        // A returner's ledger brings other people to ask. Later changes can wait for a round.
        let digest = common.keys.book.digest();
        if self.ledger.replace(digest).is_some_and(|it| it != digest) && common.sync.is_starting {
            common.emit(cx, GroupOutput::Awaiting);
        }
        sources
    }

    /// Whether the listening has just ended.
    pub fn end_listening(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        reports: &Reports,
    ) -> bool {
        let (is_seated, is_large) = (common.seats(cx.me), !common.is_small());
        let sources = self.review_answers(cx, common, reports);
        let Some(listening) = &mut self.listening else { return false };
        listening.leavers = self.leavers.unheard(cx, common);
        let awaits_backup_holders = super::backup_holders::follow(cx, common);
        let Common { id, keys, mail, mesh, sync, doubt, advance, .. } = common;
        listening.is_newcomer &=
            keys.leaves.get(cx.me).is_none_or(|leaf| (leaf.serial, leaf.revision) == (0, 0));
        let net = cx.transport.view();
        let patience = tuning::LISTEN_LIMITS.0.max(net.trips(tuning::LISTEN_TRIPS));
        let mut members = mesh.others().to_vec();
        members.retain(|it| !listening.passed_over.contains(it));
        let is_awaited = |it| !is_large && !listening.has_answered(it) && !net.is_usurped(it);
        let unanswered = Vec::from_iter(members.iter().copied().filter(|&it| is_awaited(it)));
        // The failure detector gives up too soon on a way that is far longer than the others, or that
        // this start has filled. So one who has yet to answer, or to give what it holds, gets longer.
        let signs = Signs { net, mesh, is_large, attested_at: listening.attesters().clone() };
        let is_gone = |it| signs.is_lost(cx.now, it, patience.max(tuning::LISTEN_LIMITS.1));
        let is_down = |it| match unanswered.contains(&it) {
            true => is_gone(it),
            false => signs.is_lost(cx.now, it, patience),
        };
        let facts = Facts {
            members: &members,
            owed: doubt.as_ref().and_then(Doubt::owed),
            is_down: &is_down,
            is_missing: &|member| signs.is_missing(member),
            is_alive: &|member| signs.heard_at(member).is_some(),
            is_congested: net.is_congested(),
            is_seated,
            sources: &sources,
            ledger_wait: ledger_wait(cx, (&keys.book, &sync.ledgers), &signs, listening),
            awaits_leftovers: mail.outbox.has_leftovers()
                && mesh.is_fetching(net, &[Topic::Messages]),
            patience,
            late_start: mesh.listening_delay(),
        };
        let is_turn_to_pool = listening.take_turn_to_pool(patience);
        // A node that knows of a lost disk gives up on a silent holder only at its user's word.
        let mut holders = sync.returns.holders(|end| mail.inbox.has_shown(&cx.records, cx.me, end));
        let mut unproven = Vec::new();
        if facts.owed.is_none() {
            unproven = sync.returns.challenge(listening.waited(), net.is_strained());
            holders.retain(|&it| !sync.returns.has_failed_to_prove(it, listening.waited()));
        }
        holders.retain(|&it| {
            let is_owed = facts.owed.is_some() && !listening.passed_over.contains(&it);
            is_seated && (is_owed || members.contains(&it) && !is_gone(it))
        });
        // They mostly hold the same, and more pulls than the asker has room for would displace each other.
        let asked = holders.iter().copied().filter(|&it| !is_down(it));
        let asked = Vec::from_iter(asked.take(tuning::HOLDERS_ASKED));
        listening.returning = holders;
        // On a thin link even a handshake can take longer than the failure detector waits.
        let awaits_any = is_seated && !listening.is_newcomer && !unanswered.is_empty();
        let least = tuning::LISTEN_LIMITS.0 * u32::from(awaits_any);
        let is_due = listening.returning.is_empty()
            && !self.leavers.are_awaited(cx, mesh, listening, patience, is_gone);
        let is_over = listening.poll(cx.now, &facts);
        let is_due = is_due && listening.waited() >= least && !awaits_backup_holders;
        self.would_be_over = is_due
            && advance.is_ahead()
            && listening.would_be_over(cx.now, &facts, |it| advance.has_assent_of(it));
        drop(signs);
        let ended = self.listening.take_if(|_| is_over && is_due);
        if ended.as_ref().is_some_and(|it| !it.leavers.is_empty()) {
            crate::messages::repeats::note_gap(&mut cx.records, *id);
        }
        for (holder, number) in unproven {
            cx.emit(Output::Say(holder, Class::Keys, *id, Talk::Prove(number)));
        }
        self.conclude(cx, common, ended.as_ref());
        follow_up(cx, common, &asked, is_turn_to_pool);
        ended.is_some()
    }

    /// Puts away what the listening has needed, if it has `ended`.
    fn conclude(&mut self, cx: &mut Context, common: &mut Common, ended: Option<&Listening>) {
        let (is_seated, has_ended) = (common.seats(cx.me), ended.is_some());
        if let Some((listening, doubt)) = ended.zip(common.doubt.as_ref())
            && doubt.is_real()
            && !(listening.leavers.is_empty() && doubt.passed_over().is_empty())
        {
            old_requests::note_going_on(cx, common);
        }
        let is_young = |it: &Listening| it.waited() < tuning::LISTEN_LIMITS.0;
        common.sync.is_starting = self.listening.as_ref().is_some_and(is_young);
        self.has_yet_to_listen = has_ended && !is_seated;
        if has_ended {
            common.sync.returns.clear();
            cx.backup_holders.forget(common.id);
            self.unheld.clear();
        }
        if let Some(doubt) = common.doubt.take_if(|_| has_ended && is_seated) {
            doubt.end(cx, &mut common.keys.book);
        }
    }
}

/// Notes that a ledger with these heads is part of this node's, if it is. This node may never have had its digest.
fn note_if_held(
    cx: &Context,
    (book, ledgers): (&LedgerStore, &mut Ledgers),
    theirs: Sighting,
    heads: &[UpdateId],
) {
    if let Some(digest) = theirs.digest
        && !ledgers.is_exhausted(cx.me, book, theirs)
        && reminders::shows_held_ledger(cx, book, digest, heads)
    {
        ledgers.on_change(digest, true);
    }
}

/// Has these holders' messages fetched, whatever they have last said of them, and the pool passed on.
fn follow_up(cx: &mut Context, common: &mut Common, holders: &[PersonId], is_turn_to_pool: bool) {
    for &holder in holders {
        let pull = Box::new(Pull::new(Tally::unknown(), cx.now, false));
        common.emit(cx, GroupOutput::Fetch(holder, Want::Messages(pull)));
    }
    newest::ask_for_own(cx, common);
    if is_turn_to_pool {
        common.emit(cx, GroupOutput::Rumour);
    }
}

/// How long messages wait for the ledger of someone who has yet to be heard, whatever the failure detector says.
/// One page can fill a thin link for longer than that waits.
///
/// Anyone can send pages. So one without a seat must have shown a member's update that this node lacks.
fn ledger_wait(
    cx: &Context,
    (book, ledgers): (&LedgerStore, &Ledgers),
    signs: &Signs<impl View, impl GroupView>,
    listening: &Listening,
) -> Duration {
    let is_awaited = |(peer, want): (PersonId, &Want)| {
        want.topic() == Topic::Ledger
            && listening.lacks_ledger_of(peer)
            && (book.seats().stands(peer)
                || ledgers.news_from(peer).is_some_and(|id| !book.has_all(&cx.records, &[id])))
            && !cx.organisation.is_revoked(peer)
            && signs.heard_at(peer).is_some_and(|at| cx.now - at < tuning::LISTEN_LIMITS.1)
    };
    match signs.mesh.wants().any(is_awaited) {
        true if book.gathering().is_under_way(cx.now) => tuning::GATHERING_LIMIT,
        true => tuning::LEDGER_PAGE_WAIT,
        false => Duration::ZERO,
    }
}

/// What a listener knows of who is there.
struct Signs<'a, N, M> {
    net: N,
    mesh: &'a M,
    is_large: bool,
    attested_at: BTreeMap<PersonId, Instant>,
}

impl<N: View, M: GroupView> Signs<'_, N, M> {
    /// An attestation earns its signer as much patience as a hello.
    fn heard_at(&self, member: PersonId) -> Option<Instant> {
        self.net.heard_at(member).max(self.attested_at.get(&member).copied())
    }

    /// See [`Facts::is_missing`].
    fn is_missing(&self, member: PersonId) -> bool {
        (self.net.is_missed(member) || self.mesh.has_surveyed() && self.mesh.is_missing(member))
            && self.heard_at(member).is_none()
    }

    /// Whether a member is found down, and nothing of it has come for so long.
    ///
    /// In a large group listeners take each other's word on who is down, so hearsay would do. In a small
    /// one not even this node's own survey will do, since a full pipe drops its soundings.
    fn is_lost(&self, now: Instant, member: PersonId, silence: Duration) -> bool {
        let Signs { net, mesh, is_large, .. } = self;
        let is_found_down =
            net.reach(member) == Reach::Down && !net.is_said_down(member) || net.is_usurped(member);
        (is_found_down || *is_large && (mesh.is_missing(member) || net.is_said_down(member)))
            && self.heard_at(member).is_none_or(|at| now - at > silence)
    }
}
