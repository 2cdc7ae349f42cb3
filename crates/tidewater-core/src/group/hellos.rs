//! Hellos: what this node says of itself, to whom, and what it learns from its peers'.

use std::collections::BTreeMap;

use rand::seq::IteratorRandom;

use super::{
    common::Common,
    listening::{Facts, Listening},
    presence::Presence,
    reports::{Reports, Witness},
};
use crate::{
    context::Context,
    epochs::winner,
    ids::{GroupId, PersonId},
    link::{Class, Reach},
    repair::updates::Lead,
    time::Instant,
    tuning,
    wire::{Hello, Talk, Tone},
};

/// One group's hellos, and all that only they can show.
pub struct Hellos {
    pub presence: Presence,
    listening: Option<Listening>,
    /// The ledgers that the listening has been answered with, until they are here.
    answered: BTreeMap<PersonId, Lead>,
}

impl Hellos {
    pub fn load(group: GroupId, cx: &Context) -> Hellos {
        Hellos { presence: Presence::load(group, cx), listening: None, answered: BTreeMap::new() }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.listening.as_ref().and_then(Listening::deadline)
    }

    /// Begins to listen. `is_blank` says that the group was not on the disk.
    pub fn listen(&mut self, now: Instant, is_blank: bool) {
        self.listening = Some(Listening::new(now, is_blank));
    }

    pub fn is_listening(&self) -> bool {
        self.listening.is_some()
    }

    /// Whether this node has the ledgers of the members in reach, or has done listening.
    pub fn is_abreast(&self) -> bool {
        self.listening.as_ref().is_none_or(Listening::is_abreast)
    }

    /// Whether the listening has just ended. It goes on while something is being fetched that this
    /// node should have before it seals: updates, or messages that may show that those which wait
    /// on its disk were sent.
    pub fn end_listening(&mut self, cx: &Context, common: &Common) -> bool {
        let Common { keys, mail, repair, .. } = common;
        let Some(listening) = &mut self.listening else { return false };
        let held =
            self.answered.extract_if(.., |_, lead| repair.updates.is_exhausted(cx, keys, *lead));
        held.for_each(|(peer, _)| listening.on_ledger_held(peer));
        let mut members = keys.book.seats().standing().to_vec();
        members.retain(|&member| member != cx.me);
        let facts = Facts {
            members: &members,
            is_unreachable: &|member| cx.links.reach(member) == Reach::Lost,
            is_seated: common.seats(cx.me),
            is_fetching: repair.updates.is_under_way(cx)
                || repair.backlog.is_pending() && mail.outbox.has_leftovers(),
            patience: tuning::LISTEN_LIMITS.0.max(cx.trips(tuning::LISTEN_TRIPS)),
        };
        self.listening.take_if(|listening| listening.poll(cx.now, &facts)).is_some()
    }

    /// Takes in a hello, and answers it if its tone asks for that.
    pub fn on_hello(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        reports: &mut Reports,
        peer: PersonId,
        hello: &Hello,
    ) {
        let lead = Lead { peer, digest: Some(hello.ledger), seat: hello.seat };
        common.repair.updates.note(cx, &common.keys, lead);
        if common.is_prospect() {
            return;
        }
        self.compare_seats(cx, common, peer, hello);
        if common.knows(peer) {
            if let Some(listening) = &mut self.listening
                && hello.echo == Some(cx.run)
                && hello.seat.is_some()
            {
                listening.on_answer(peer, hello.listening.is_none());
                self.answered.insert(peer, lead);
            }
            self.compare_messages(cx, common, peer, hello);
        }
        let seeks_a_stranger =
            || hello.seeks.iter().any(|&sought| common.keys.book.complete(sought).is_none());
        if hello.seat.is_none() && (common.lacks_a_name(peer) || seeks_a_stranger()) {
            cx.talk_in(Class::Backlog, common.id, peer, Talk::AskFallen);
        }
        let has_room = common.has_room_for(cx, peer);
        if common.knows(peer) && has_room {
            common.spread.routes.inquire(cx, &common.keys.book, peer, &hello.seeks);
        }
        compare_heads(cx, common, peer, hello);

        let (is_member, keys) = (common.seats(peer), &common.keys);
        let has_my_ledger = hello.ledger == keys.book.digest();
        if is_member && has_my_ledger && reports.needs_witness() {
            reports.review(cx, keys, Some(Witness { head: hello.head }));
        }
        if is_member && has_my_ledger && !common.seats(cx.me) && keys.book.untold().next().is_some()
        {
            cx.talk(common.id, peer, Talk::Untold(keys.book.untold().cloned().collect()));
        }
        if !is_member && hello.seat.is_none() {
            common.repair.rounds.on_aware(peer);
        }
        let is_further =
            is_member && keys.head.tag().is_some_and(|head| winner::beats(head, hello.head));
        // A reader whose invitation fell may have no way to be named, and so is in nobody's rounds.
        let is_owed = !common.knows(peer) && common.mail.archive.total_for(peer) != hello.tally;
        let has_other_leaves = is_member && hello.leaves != keys.leaves.digest(&keys.book);
        let has_news = is_further || has_other_leaves || !has_my_ledger || is_owed;
        let is_due = hello.tone == Tone::Ask || hello.tone == Tone::Tell && has_news;
        if is_due && has_room {
            let answer =
                Hello { echo: hello.listening, ..self.hello(cx, common, peer, Tone::Answer) };
            cx.talk(common.id, peer, Talk::Hello(answer));
        }
    }

    /// Finds out whether the peer believes in the same group.
    fn compare_seats(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        peer: PersonId,
        hello: &Hello,
    ) {
        let had_rivals = self.presence.rivals().len() > 0;
        self.presence.on_hello(cx, &common.keys, peer, hello);
        if self.presence.is_stranded_with(cx, &common.keys, peer)
            || self.presence.is_lagging(cx, peer)
        {
            common.repair.updates.note(cx, &common.keys, Lead::unspoken(peer));
        } else if !common.seats(cx.me) && !had_rivals && self.presence.rivals().len() > 0 {
            self.ask_neighbours(cx, common);
        }
    }

    /// Has the messages fetched that the peer holds and this node lacks.
    fn compare_messages(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        peer: PersonId,
        hello: &Hello,
    ) {
        let Common { id, keys, mail, repair, quota, .. } = common;
        let lacking = hello.tally.count.saturating_sub(mail.archive.total_for(peer).count);
        let is_level = hello.ledger == keys.book.digest() && hello.head == keys.head.tag();
        if quota.takes_messages(cx)
            && repair.rounds.may_fetch_from(cx, &keys.book, peer, (lacking, is_level))
        {
            repair.backlog.note(cx, keys, mail, peer, hello.tally, hello.tone == Tone::Tell);
        }
        if repair.formers.on_hello(cx, (&keys.book, &mail.archive), peer, hello.tally) {
            repair.rounds.hurry(cx);
        }
        if hello.tally == mail.archive.total_for(peer) {
            cx.tunnels.on_level(cx.now, (*id, peer), (hello.ledger, hello.head, hello.tally));
        }
    }

    /// Says the hellos that repair wants said, and those of a round if one is due.
    pub fn poll(&self, cx: &mut Context, common: &mut Common, reports: &Reports) {
        let behind = common.repair.backlog.poll(cx, &common.keys, &common.mail);
        self.greet(cx, common, behind, Tone::Answer);
        let far = common.repair.rounds.errand(cx, &common.keys.book);
        self.greet(cx, common, far, Tone::Ask);
        let untold = common.repair.span_gaps(cx, &common.keys, &mut common.spread);
        self.greet(cx, common, untold, self.tone(cx, common, reports));

        let tone = self.tone(cx, common, reports);
        let is_alone = self.listening.as_ref().is_some_and(Listening::is_alone);
        let is_restless =
            tone == Tone::Ask && !is_alone || common.keys.claims.all().next().is_some();
        let is_bridge = common.spread.routes.is_bridge(cx.now);
        let round = common.repair.rounds.poll(cx, &common.keys.book, is_restless, is_bridge);
        let Some(partners) = round else { return };
        common.expire(cx.now);
        if common.keys.is_large() {
            common.repair.missing.stir(cx);
        }
        if common.spread.scout(cx, &common.keys.book) {
            common.repair.rounds.hurry(cx);
        }
        let rival = self.presence.rivals().choose(&mut cx.rng);
        self.greet(cx, common, partners.into_iter().chain(rival), tone);
        let formers = common.repair.formers.due(cx, (&common.keys.book, &common.mail.archive));
        self.greet(cx, common, formers, Tone::Ask);
        let bridges = former_bridges(cx, common);
        self.greet(cx, common, bridges, Tone::Tell);
        let beyond = common.spread.routes.routed().sample(&mut cx.rng, 3);
        self.greet_beyond(cx, common, beyond);
    }

    /// Whether this node needs answers to its hellos even when nothing differs.
    pub fn tone(&self, cx: &Context, common: &Common, reports: &Reports) -> Tone {
        let is_joining = common.seats(cx.me) && common.keys.head.epoch().is_none();
        let has_untold = common.keys.book.untold().next().is_some();
        let needs_answers = has_untold
            || self.presence.has_laggards(cx)
            || self.is_listening()
            || reports.needs_witness()
            || self.presence.rivals().len() > 0;
        if is_joining || needs_answers { Tone::Ask } else { Tone::Tell }
    }

    pub fn greet(
        &self,
        cx: &mut Context,
        common: &Common,
        peers: impl IntoIterator<Item = PersonId>,
        tone: Tone,
    ) {
        for peer in peers.into_iter().filter(|_| !common.is_prospect()) {
            // Another group's tunnel comes and goes with that group's needs. Sides that only it
            // joins would meet at some chance moment, and part again halfway to agreeing.
            let is_borrowed = cx.is_tunnelled(peer) && common.spread.routes.via(cx, peer).is_none();
            if peer == cx.me || is_borrowed && tone != Tone::Answer {
                continue;
            }
            let hello = self.hello(cx, common, peer, tone);
            cx.talk(common.id, peer, Talk::Hello(hello));
        }
    }

    pub fn ask_neighbours(&self, cx: &mut Context, common: &Common) {
        self.greet(cx, common, common.repair.rounds.neighbours().iter().copied(), Tone::Ask);
    }

    /// What came by repair is probably lacking all round, and in a large group the rounds alone
    /// would take seconds to say so.
    pub fn spread_rumour(&self, cx: &mut Context, common: &Common) {
        let is_near =
            |&person: &PersonId| cx.links.reach(person) == Reach::Near && cx.links.is_near(person);
        let neighbours = common.repair.rounds.neighbours().iter().copied();
        let near = neighbours.filter(is_near).filter(|_| common.keys.is_large());
        let told = near.sample(&mut cx.rng, tuning::RUMOURS);
        self.greet(cx, common, told, Tone::Tell);
    }

    /// Says hello through a tunnel to those who are reached only through others, if those others
    /// may be unable to pass on all that they are owed.
    pub fn greet_beyond(
        &self,
        cx: &mut Context,
        common: &Common,
        peers: impl IntoIterator<Item = PersonId>,
    ) {
        let (keys, archive) = (&common.keys, &common.mail.archive);
        for peer in peers {
            let Some(via) = common.spread.routes.lasting_via(cx, peer) else { continue };
            let is_small = !keys.is_large();
            // Someone without a seat vouches for no update, and the peer may know who is right.
            let is_needed = !self.presence.can_vouch(keys, via)
                || archive
                    .shelves_for((&cx.records, &keys.keyring), peer, None)
                    .take(if is_small { tuning::SHELF_PAGES.1 } else { tuning::OPEN_SHELVES })
                    .any(|shelf| !shelf.lists(&cx.records, &keys.keyring, via));
            let is_level = cx.tunnels.is_level(
                cx.now,
                (common.id, peer),
                (keys.book.digest(), keys.head.tag(), archive.total_for(peer)),
            );
            if is_needed
                && !is_level
                && cx.tunnels.has_room(cx.now, peer)
                && cx.links.reach(peer) == Reach::Lost
            {
                cx.tunnels.open(cx.now, common.id, peer);
                self.greet(cx, common, [peer], Tone::Ask);
            }
        }
    }

    fn hello(&self, cx: &mut Context, common: &Common, peer: PersonId, tone: Tone) -> Hello {
        let Common { keys, mail, spread, repair, .. } = common;
        let book = &keys.book;
        // In a large group the pushes find their own routes.
        let is_small = !book.seats().is_large();
        let is_sought = |&person: &PersonId| {
            !cx.is_tunnelled(peer)
                && (is_small || !book.seats().stands(person) || mail.outbox.has_unsaved())
                && cx.links.reach(person) == Reach::Lost
                && !spread.routes.is_fresh(cx, person)
        };
        let sought: Vec<_> =
            repair.rounds.circle(book).filter(is_sought).map(PersonId::short).collect();
        Hello {
            tone,
            seat: self.presence.seat_for(cx, keys, peer),
            listening: self.listening.as_ref().map(|_| cx.run),
            echo: None,
            you_stand: book.seats().stands(peer),
            ledger: book.digest(),
            head: keys.head.tag(),
            leaves: keys.leaves.digest(book),
            tally: mail.archive.total_for(peer),
            seeks: sought.into_iter().sample(&mut cx.rng, tuning::MOST_SOUGHT),
        }
    }
}

/// A few former members to ask, while a small group has news for a member whom nobody with a seat
/// is known to reach. They are in no ring, and one of them may be the only way across a cut.
fn former_bridges(cx: &mut Context, common: &Common) -> Vec<PersonId> {
    let Common { keys, spread, repair, .. } = common;
    let is_needed = !keys.is_large()
        && common.seats(cx.me)
        && cx.now - repair.rounds.changed_at() < tuning::FRESH_NEWS
        && keys.book.seats().standing().iter().any(|&person| !spread.routes.reaches(cx, person));
    if !is_needed {
        return Vec::new();
    }
    let formers = repair.rounds.circle(&keys.book).filter(|&person| !common.seats(person));
    let answering = formers.filter(|&person| cx.links.reach(person) < Reach::Suspect);
    answering.sample(&mut cx.rng, tuning::FORMER_BRIDGES)
}

/// Notes which epoch the peer is in, and which leaves it holds.
fn compare_heads(cx: &mut Context, common: &mut Common, peer: PersonId, hello: &Hello) {
    let is_member = common.seats(peer);
    let Common { keys, repair, .. } = common;
    // Someone who was invited again and has yet to hear of it is still in an epoch of old.
    let is_current = hello.seat.is_none_or(|seat| {
        !keys.book.holds(seat) || keys.book.seats().stands_under(peer, Some(seat))
    });
    if is_member && keys.book.seats().stands(cx.me) {
        keys.claims.on_head(cx.now, peer, hello.head.filter(|_| is_current));
        // Someone in no epoch is still fetching leaves, and its own comes with its request for a key.
        if hello.head.is_some() || keys.head.tag().is_none() {
            repair.leaves.note(cx, keys, peer, hello.leaves);
        }
    }
}
