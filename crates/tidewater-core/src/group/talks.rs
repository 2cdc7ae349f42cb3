//! Talk between two nodes about a group: hellos, questions and their answers.

use rand::seq::IteratorRandom;

use super::{Group, listening::Listening, reports::Witness};
use crate::{
    codec::Bytes,
    context::Context,
    epochs::{keyring::Known, winner},
    ids::PersonId,
    ledger::{
        Ledger, Offer,
        update::{self, SignedUpdate},
    },
    link::{Class, Reach},
    rations::Source,
    records::{Key, Table},
    repair::{
        backlog::{self},
        proofs::Prover,
        updates::{self, Lead},
    },
    tuning,
    wire::{Hello, Talk, Tone, Topic},
};

impl Group {
    pub fn on_found(&mut self, cx: &mut Context, peer: PersonId) {
        self.post.hurry(cx);
        if self.rounds.may_welcome(cx, &self.keys.book, peer, self.listening.is_some()) {
            self.greet(cx, [peer], self.tone());
        }
    }

    pub fn on_lost(&mut self, cx: &mut Context, peer: PersonId) {
        self.rounds.on_lost(cx, &self.keys.book, peer);
    }

    pub fn on_talk(&mut self, cx: &mut Context, peer: PersonId, talk: Talk) {
        let has_room = self.has_room_for(cx, peer);
        let is_heeded = has_room || self.knows(peer) || self.is_prospect();
        let source = self.source(peer);
        let (keys, mail) = (&mut self.keys, &mut self.mail);
        let answer = match talk {
            Talk::Ledger(offer, packages) => return self.on_offer(cx, peer, &offer, &packages),
            Talk::Busy(Topic::Ledger) => return self.updates.on_busy(cx, peer),
            _ if !is_heeded => return,
            Talk::Hello(hello) => return self.on_hello(cx, peer, &hello),
            _ if keys.book.updates().next().is_none() => return,
            Talk::Busy(Topic::Way) => return self.chase.on_busy(cx, peer),
            Talk::Busy(Topic::Backlog) => return self.backlog.on_busy(cx, peer),
            Talk::AskLedger(..) if !has_room => Talk::Busy(Topic::Ledger),
            Talk::AskShelves(..) | Talk::AskBacklog(..) if !has_room => Talk::Busy(Topic::Backlog),
            Talk::AskProof(..) | Talk::AskWay(_) if !has_room => return,
            Talk::AskLedger(landmarks, head) => {
                updates::serve(cx, keys, self.presence.seat_for(cx, keys, peer), &landmarks, head)
            }
            Talk::AskProof(epoch, basis) => {
                let known = keys.keyring.get(&cx.records, cx.now, epoch);
                let may_know = |known: &Known| {
                    known.epoch.roster.lists(peer) || keys.book.seats().stands(peer)
                };
                let Some(known) = known.filter(may_know) else { return };
                Talk::Proof(Prover::new(cx, keys, peer, basis).prove(&known))
            }
            Talk::AskPieces(ask) if keys.book.seats().stands(peer) => {
                self.chase.serve_pieces(cx, keys, (&self.spread, &self.rounds), peer, &ask)
            }
            Talk::Pieces(lane, parts) if keys.book.seats().stands(peer) => {
                return self.chase.on_pieces(cx, keys, &mut self.spread, peer, (lane, parts));
            }
            Talk::AskWay(ask) => self.chase.serve(cx, keys, peer, &ask),
            Talk::AskShelves(above, count) => {
                backlog::serve_shelves(cx, keys, mail, peer, above, count)
            }
            Talk::AskBacklog(wants, basis) => {
                backlog::serve_backlog(cx, keys, mail, peer, &wants, basis)
            }
            Talk::Shelves(total, page) => {
                return self.backlog.on_shelves(cx, keys, mail, peer, (total, &page));
            }
            // An epoch is only its author's word, so a stranger could bring one to write under.
            Talk::Backlog(_) if keys.book.profile(peer).is_none() => return,
            Talk::Backlog(_) if !self.quota.takes_messages(cx) => return,
            Talk::Backlog(batch) => {
                if self.backlog.on_backlog(cx, keys, mail, (peer, source), &batch) {
                    self.rounds.on_change(cx);
                    if self.spread.has_sites(cx, &self.keys.book) {
                        self.spread_rumour(cx);
                    }
                }
                return;
            }
            Talk::AskFallen => {
                let fallen = keys.book.fallen(&cx.records).filter(|_| self.knows(peer));
                let Some(fallen) = fallen else { return };
                Talk::Fallen(fallen)
            }
            Talk::Fallen(offer) => return self.on_fallen(cx, peer, &offer),
            Talk::Proof(proof) => {
                let epoch = proof.header.id().into();
                if self.parking.expects(epoch)
                    && keys.keyring.learn(&cx.records, cx.now, &keys.book, &proof).is_none()
                {
                    self.parking.on_undecodable(epoch);
                }
                return;
            }
            Talk::Way(way) if keys.book.seats().stands(peer) => {
                let refreshes = self.reports.refreshes();
                if self.chase.on_way(cx, keys, &mut self.spread, (peer, &way), refreshes) {
                    self.spread_rumour(cx);
                }
                return;
            }
            Talk::Reaches(reached) if keys.book.profile(peer).is_some() => {
                if self.spread.routes.learn(cx, &keys.book, peer, &reached) && !keys.is_large() {
                    self.post.hurry(cx);
                    self.rounds.quicken(cx);
                }
                return;
            }
            Talk::Way(_) | Talk::Reaches(_) | Talk::AskPieces(_) | Talk::Pieces(..) => return,
        };
        if self.keys.book.seats().stands(peer) || matches!(answer, Talk::Busy(_)) {
            cx.talk(self.id, peer, answer);
        } else {
            cx.talk_in(Class::Backlog, self.id, peer, answer);
        }
    }

    /// Someone without a seat can't be removed for asking too much, so they get what room is left.
    pub(super) fn has_room_for(&self, cx: &Context, peer: PersonId) -> bool {
        self.keys.book.seats().stands(peer) || cx.has_room_to_spare(0)
    }

    fn on_hello(&mut self, cx: &mut Context, peer: PersonId, hello: &Hello) {
        let lead = Lead { peer, digest: Some(hello.ledger), seat: hello.seat };
        self.updates.note(cx, &self.keys, lead);
        if self.is_prospect() {
            return;
        }
        let keys = &self.keys;
        let (is_member, has_my_ledger) =
            (keys.book.seats().stands(peer), hello.ledger == keys.book.digest());
        let had_rivals = self.presence.rivals().len() > 0;
        self.presence.on_hello(cx, keys, peer, hello);
        if self.presence.is_stranded_with(cx, keys, peer) {
            self.updates.note(cx, keys, Lead::unspoken(peer));
        } else if self.seen.seat.is_none() && !had_rivals && self.presence.rivals().len() > 0 {
            self.greet(cx, self.rounds.neighbours().to_vec(), Tone::Ask);
        }
        if self.knows(peer) {
            if let Some(listening) = self.listening.as_mut().filter(|_| hello.echo == Some(cx.run))
            {
                listening.on_answer(lead, hello.listening.is_none());
            }
            let lacking = hello.tally.count.saturating_sub(self.mail.archive.total_for(peer).count);
            let is_level = has_my_ledger && hello.head == keys.branch.tag();
            // Hellos between sites are rare when all is quiet, and the lot may fall on nobody.
            let is_starved = lacking > 0 && self.gaps.has_overdue();
            if self.quota.takes_messages(cx)
                && (is_starved
                    || self.rounds.may_fetch_from(cx, &keys.book, peer, (lacking, is_level)))
            {
                self.backlog.note(
                    cx,
                    keys,
                    &self.mail,
                    peer,
                    hello.tally,
                    hello.tone == Tone::Tell,
                );
            }
            if self.formers.on_hello(cx, (&keys.book, &self.mail.archive), peer, hello.tally) {
                self.rounds.hurry(cx);
            }
            if hello.tally == self.mail.archive.total_for(peer) {
                self.gaps.on_level(peer);
                cx.tunnels.on_level(cx.now, (self.id, peer), (hello.ledger, hello.tally));
            }
        }
        if hello.seat.is_none() && self.lacks_a_name(peer) {
            cx.talk_in(Class::Backlog, self.id, peer, Talk::AskFallen);
        }
        // Someone who was invited again and has yet to hear of it is still in an epoch of old.
        let is_current = hello.seat.is_none_or(|seat| {
            !keys.book.holds(seat) || keys.book.seats().stands_under(peer, Some(seat))
        });
        self.chase.claims.on_head(cx, keys, peer, hello.head.filter(|_| is_current));
        let has_room = self.has_room_for(cx, peer);
        if self.knows(peer) && has_room {
            self.spread.routes.inquire(cx, &keys.book, peer, &hello.seeks);
        }
        if is_member && hello.head.is_none() {
            self.spread.stateless.insert(peer);
        } else {
            self.spread.stateless.remove(&peer);
        }
        if is_member {
            self.chase.claims.on_hearsay(cx, keys, peer, hello.target);
            if keys.is_large()
                && hello.head.is_some_and(|head| self.chase.claims.is_beaten(keys, head))
            {
                self.proposer.on_loser(cx);
            }
            if has_my_ledger && self.reports.needs_witness() {
                self.reports.review(cx, keys, Some(Witness { head: hello.head }));
            }
        } else if hello.seat.is_none() {
            self.rounds.on_aware(peer);
        }
        let is_further =
            is_member && keys.branch.tag().is_some_and(|head| winner::beats(head, hello.head));
        let is_due =
            hello.tone == Tone::Ask || hello.tone == Tone::Tell && (is_further || !has_my_ledger);
        if is_due && has_room {
            let answer = Hello { echo: hello.listening, ..self.hello(cx, peer, Tone::Answer) };
            cx.talk(self.id, peer, Talk::Hello(answer));
        }
    }

    fn on_offer(&mut self, cx: &mut Context, peer: PersonId, offer: &Offer, packages: &[Bytes]) {
        let is_sound = |update: &SignedUpdate| {
            self.keys.book.holds(update.id()) || update::is_well_formed(update)
        };
        if !self.updates.expects(peer) || !offer.updates.iter().all(is_sound) {
            return;
        }
        let (was_prospect, offered) = (self.is_prospect(), offer.updates.len());
        let offer = &self.quota.trim(cx, &self.keys.book, self.source(peer), offer);
        if offer.updates.len() < offered {
            self.updates.on_trimmed(cx.now);
        }
        let mut new = self.keys.book.take(&mut cx.records, cx.me, peer, offer);
        if self.presence.is_stranded_with(cx, &self.keys, peer) {
            new.extend(self.keys.book.cross_over(&mut cx.records, cx.me, peer, offer));
        }
        self.on_updates(cx, &new, packages);
        let is_whole = self.keys.book.holds_all(&offer.heads);
        self.updates.on_offer(cx, &self.keys, (peer, offer), !is_whole && !new.is_empty());
        if (!is_whole || self.presence.has_alias(peer))
            && let Some(theirs) = self.keys.book.theirs(offer)
        {
            self.on_refused(cx, peer, &theirs);
        }
        if was_prospect && !self.is_prospect() {
            cx.records.put(&Key::own(Table::Group).and(self.id.0), &self.id);
            self.listening = Some(Listening::new(cx.now, true));
            self.settle(cx);
            self.greet(cx, self.rounds.neighbours().to_vec(), Tone::Ask);
        }
        if !new.is_empty() || self.listening.is_some() && is_whole {
            self.greet(cx, [peer], Tone::Ask);
        }
        if new.len() > 1 && !was_prospect {
            self.spread_rumour(cx);
        }
    }

    /// What came by repair is probably lacking all round, and in a large group the rounds alone
    /// would take seconds to say so.
    fn spread_rumour(&self, cx: &mut Context) {
        let is_near =
            |&person: &PersonId| cx.links.reach(person) == Reach::Near && cx.links.is_near(person);
        let near: Vec<_> = self.rounds.neighbours().iter().copied().filter(is_near).collect();
        let told =
            near.into_iter().filter(|_| self.keys.is_large()).sample(&mut cx.rng, tuning::RUMOURS);
        self.greet(cx, told, Tone::Tell);
    }

    /// A ledger that is refused still says who else has been in the group. They may be owed
    /// messages, hold some for this node, or be the only way to someone who does.
    fn on_refused(&mut self, cx: &mut Context, peer: PersonId, theirs: &Ledger) {
        let met = self.keys.book.meet(&mut cx.records, theirs);
        met.iter().for_each(|profile| cx.learn_address(profile));
        // These are the other side of a schism, or have a later ledger that says who is.
        let claimants = theirs.seats().standing().iter().copied();
        self.formers
            .add_errands(claimants.filter(|&person| self.keys.book.profile(person).is_some()));
        self.rounds.hurry(cx);
        let untold = self.presence.on_refused(cx, &self.keys, peer, theirs);
        self.greet(cx, untold, Tone::Tell);
    }

    /// What an answer from this peer counts as.
    fn source(&self, peer: PersonId) -> Source {
        if self.seats(peer) { Source::Member(peer) } else { Source::Unvouched }
    }

    /// Someone whose inviter turned out to have been removed may have written or read meanwhile.
    /// Their updates are never taken from here: they only say who that is.
    fn on_fallen(&mut self, cx: &mut Context, peer: PersonId, offer: &Offer) {
        if self.lacks_a_name(peer)
            && self.courtesy.hears_out(cx.now)
            && offer.updates.iter().all(|update| update::is_well_formed(update))
            && let Some(theirs) = self.keys.book.theirs(offer)
        {
            let met = self.keys.book.meet(&mut cx.records, &theirs);
            met.iter().for_each(|profile| cx.learn_address(profile));
            self.rounds.hurry(cx);
            self.greet(
                cx,
                met.iter().any(|profile| profile.person == peer).then_some(peer),
                Tone::Ask,
            );
        }
    }

    /// Whether this peer is unknown, or anyone is for whom a message is held.
    fn lacks_a_name(&self, peer: PersonId) -> bool {
        !self.knows(peer) || self.mail.archive.has_reader(|reader| !self.knows(reader))
    }

    /// Whether this node needs answers to its hellos even when nothing differs.
    pub(super) fn tone(&self) -> Tone {
        let is_joining = self.seen.seat.is_some() && self.keys.branch.head().is_none();
        let needs_answers = self.listening.is_some()
            || self.reports.needs_witness()
            || self.presence.rivals().len() > 0;
        if is_joining || needs_answers { Tone::Ask } else { Tone::Tell }
    }

    pub(super) fn greet(
        &self,
        cx: &mut Context,
        peers: impl IntoIterator<Item = PersonId>,
        tone: Tone,
    ) {
        let me = cx.me;
        for peer in peers.into_iter().filter(|&peer| peer != me && !self.is_prospect()) {
            let hello = self.hello(cx, peer, tone);
            cx.talk(self.id, peer, Talk::Hello(hello));
        }
    }

    fn hello(&self, cx: &mut Context, peer: PersonId, tone: Tone) -> Hello {
        let book = &self.keys.book;
        // In a large group the pushes find their own routes.
        let is_small = !book.seats().is_large();
        let is_sought = |&person: &PersonId| {
            (is_small || !book.seats().stands(person) || self.mail.outbox.has_unsaved())
                && cx.links.reach(person) == Reach::Lost
                && !self.spread.routes.is_fresh(cx.now, person)
        };
        let sought: Vec<_> =
            self.rounds.circle(book).filter(is_sought).map(PersonId::short).collect();
        Hello {
            tone,
            seat: self.presence.seat_for(cx, &self.keys, peer),
            listening: self.listening.as_ref().map(|_| cx.run),
            echo: None,
            you_stand: book.seats().stands(peer),
            ledger: book.digest(),
            head: self.keys.branch.tag(),
            target: self.chase.claims.to_pass_on(cx.now, &self.keys),
            tally: self.mail.archive.total_for(peer),
            seeks: sought.into_iter().sample(&mut cx.rng, tuning::MOST_SOUGHT),
        }
    }

    /// Says hello through a tunnel to those who are reached only through others, if those others
    /// may be unable to pass on all that they are owed.
    pub(super) fn greet_beyond(&self, cx: &mut Context, peers: impl IntoIterator<Item = PersonId>) {
        let (keys, archive) = (&self.keys, &self.mail.archive);
        for peer in peers {
            let Some(via) = self.spread.routes.lasting_via(cx, peer) else { continue };
            let is_small = !keys.is_large();
            // Someone without a seat vouches for no update, and the peer may know who is right.
            let is_needed = !self.presence.can_vouch(keys, via)
                || archive
                    .shelves_for((&cx.records, &keys.keyring), peer, None)
                    .take(if is_small { tuning::SHELF_PAGES.1 } else { tuning::OPEN_SHELVES })
                    .any(|shelf| !shelf.lists(&cx.records, &keys.keyring, via));
            let is_level = cx.tunnels.is_level(
                cx.now,
                (self.id, peer),
                (keys.book.digest(), archive.total_for(peer)),
            );
            if is_needed
                && !is_level
                && cx.tunnels.has_room(cx.now, peer)
                && cx.links.reach(peer) == Reach::Lost
            {
                cx.tunnels.open(cx.now, self.id, peer);
                self.greet(cx, [peer], Tone::Ask);
            }
        }
    }

    pub fn next_knock(&mut self) -> Option<PersonId> {
        self.rounds.next_knock(&self.keys.book)
    }
}
