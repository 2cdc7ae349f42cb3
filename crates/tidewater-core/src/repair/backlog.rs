//! Fetching the messages that a node missed, and serving them to others.
//!
//! A tally that differs raises a *doubt*. It is left for as long as a push takes, and dropped if
//! the messages that have come since explain it. Otherwise the peer's shelves are listed, newest
//! first, until the rest add up to the same; and those that differ are fetched, oldest first. The
//! cost follows the difference and its age, not the history. A shelf that the numbers do not
//! explain is then searched for twins, by [prints].

use std::collections::VecDeque;

use rand::seq::IteratorRandom;

use super::{prints, reluctance};
use crate::{
    context::Context,
    epochs::{Keys, header::EpochTag, proof::Asker, prover::Prover},
    ids::{GroupId, PersonId},
    link::Class,
    messages::{
        Arrival, Mail,
        tally::{Spot, Tally},
    },
    rations::Source,
    time::Instant,
    tuning,
    wire::{Backlog, Talk, Topic, Want},
};

struct Doubt {
    peer: PersonId,
    theirs: Tally,
    heard_at: Instant,
    due_at: Instant,
    may_answer: bool,
}

impl Doubt {
    /// Anyone can boast of a count, and only a member can be removed for it.
    fn weight(&self, keys: &Keys) -> (bool, u64) {
        (keys.book.seats().stands(self.peer), self.theirs.count)
    }
}

struct Pull {
    peer: PersonId,
    asked_at: Instant,
    stage: Stage,
    /// The shelves to fetch, oldest first, with how many messages each lacks at least.
    wanted: VecDeque<(EpochTag, u64)>,
    /// Those of them on which the peer has no fewer, with its tallies. Of two members who differ,
    /// at least one finds the shelf so.
    suspects: Vec<(EpochTag, Tally)>,
    has_gained: bool,
}

#[allow(clippy::large_enum_variant, reason = "a group has one at most")]
enum Stage {
    /// The last shelf listed, and the peer's and this node's tallies of those below it.
    Listing(Option<(EpochTag, Tally, Tally)>),
    /// Whether rosters were asked for in full.
    Fetching(bool),
    /// The shelf that is searched for twins, where the stretch begins, and where the next does.
    Searching(EpochTag, Spot, Option<Spot>),
}

/// One group's fetching of messages.
pub struct BacklogFetch {
    group: GroupId,
    doubts: Vec<Doubt>,
    pull: Option<Pull>,
    /// How many messages the last listing showed to be lacking, less those fetched since. It
    /// outlasts a pull that is given up, so that a catch-up never looks finished halfway.
    to_go: u64,
    /// Whether the last suspect shelf went unsearched.
    was_lenient: bool,
}

impl BacklogFetch {
    pub fn new(group: GroupId) -> BacklogFetch {
        BacklogFetch { group, doubts: Vec::new(), pull: None, to_go: 0, was_lenient: false }
    }

    /// How many messages are known to be still to fetch.
    pub fn to_go(&self) -> u64 {
        self.to_go
    }

    /// Whether some peer may have messages that have not been fetched.
    pub fn is_pending(&self) -> bool {
        self.pull.is_some() || !self.doubts.is_empty()
    }

    /// Notes the tally in a peer's hello.
    pub fn note(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        mail: &Mail,
        peer: PersonId,
        theirs: Tally,
        may_answer: bool,
    ) {
        let earlier = self
            .doubts
            .iter()
            .position(|doubt| doubt.peer == peer)
            .map(|at| self.doubts.remove(at));
        let mine = mail.archive.total_for(peer);
        if theirs == mine {
            if self.pull.is_none() && self.doubts.is_empty() {
                self.to_go = 0;
            }
            return;
        }
        let is_plain = theirs.count.saturating_sub(mine.count) > tuning::RECENT_MESSAGES as u64 / 2;
        let grace = cx.trips(if is_plain { 0 } else { tuning::IN_FLIGHT_TRIPS });
        let due_at = cx.now + grace + reluctance(cx, peer, keys.book.seats().standing().len());
        if self.doubts.len() == tuning::MOST_DOUBTS {
            let least = |&at: &usize| {
                (self.doubts[at].weight(keys), std::cmp::Reverse(self.doubts[at].due_at))
            };
            (0..self.doubts.len()).min_by_key(least).map(|at| self.doubts.remove(at));
        }
        let due_at = earlier.map_or(due_at, |earlier| earlier.due_at.min(due_at));
        self.doubts.push(Doubt { peer, theirs, heard_at: cx.now, due_at, may_answer });
    }

    pub fn deadline(&self, cx: &Context) -> Option<Instant> {
        match &self.pull {
            Some(pull) => Some(cx.answer_due(pull.peer, pull.asked_at)),
            None => self.doubts.iter().map(|doubt| doubt.due_at.max(cx.backlog_opens_at())).min(),
        }
    }

    /// Looks into the doubts that are due. Returns the peers who may lack something themselves,
    /// and should be sent a hello.
    pub fn poll(&mut self, cx: &mut Context, keys: &Keys, mail: &Mail) -> Vec<PersonId> {
        let mut behind = Vec::new();
        self.pull.take_if(|pull| cx.answer_due(pull.peer, pull.asked_at) <= cx.now);
        while let Some(at) =
            self.next_doubt(cx.now, keys).filter(|_| cx.backlog_opens_at() <= cx.now)
        {
            let Doubt { peer, theirs, heard_at, may_answer, .. } = self.doubts.remove(at);
            let is_explained = |since| {
                mail.archive.total_for(peer).differs_only_by(theirs, mail.archive.arrivals(since))
            };
            let flight_us = cx.trips(tuning::IN_FLIGHT_TRIPS).as_micros() as u64;
            if is_explained(Instant(heard_at.0.saturating_sub(flight_us))) {
                continue;
            }
            behind.extend(may_answer.then_some(peer));
            if theirs.count > 0 && !is_explained(Instant::default()) {
                let stage = Stage::Listing(None);
                self.pull = Some(Pull {
                    peer,
                    asked_at: cx.now,
                    stage,
                    wanted: VecDeque::new(),
                    suspects: Vec::new(),
                    has_gained: false,
                });
                cx.talk(self.group, peer, Talk::AskShelves(None, tuning::SHELF_PAGES.0 as u16));
            }
        }
        behind
    }

    pub fn on_busy(&mut self, cx: &mut Context, peer: PersonId) {
        if self.pull.take_if(|pull| pull.peer == peer).is_some() {
            let wait = cx.trips(tuning::ANSWER_TRIPS);
            let theirs = Tally::unknown();
            let due_at = cx.now + wait + cx.up_to(wait);
            self.doubts.truncate(tuning::MOST_DOUBTS - 1);
            self.doubts.push(Doubt { peer, theirs, heard_at: cx.now, due_at, may_answer: false });
        }
    }

    pub fn on_shelves(
        &mut self,
        cx: &mut Context,
        keys: &mut Keys,
        mail: &Mail,
        peer: PersonId,
        (total, page): (Tally, &[(EpochTag, Tally)]),
    ) {
        let Some(pull) = self.pull.as_mut().filter(|pull| pull.peer == peer) else { return };
        let Stage::Listing(progress) = pull.stage else { return };
        let above = progress.map(|(lowest, ..)| lowest);
        let lowest = page.last().map(|&(lowest, _)| lowest);
        // A repeat of the page before.
        if lowest.zip(above).is_some_and(|(lowest, above)| lowest >= above) {
            return;
        }
        let (mut their_rest, mut my_rest) = progress
            .map_or((total, mail.archive.total_for(peer)), |(_, theirs, mine)| (theirs, mine));
        for &(epoch, theirs) in page.iter().take(tuning::SHELF_PAGES.1) {
            their_rest -= theirs;
            let mine =
                mail.archive.shelf(&cx.records, epoch).map(|shelf| shelf.tally).unwrap_or_default();
            if mine != theirs {
                pull.wanted.push_front((epoch, theirs.count.saturating_sub(mine.count)));
                pull.suspects.extend((theirs.count >= mine.count).then_some((epoch, theirs)));
            }
        }
        let mine = mail.archive.shelves_for((&cx.records, &keys.keyring), peer, above);
        mine.take_while(|shelf| lowest.is_some_and(|lowest| shelf.epoch >= lowest))
            .for_each(|shelf| my_rest -= shelf.tally);
        match lowest {
            Some(lowest)
                if their_rest != my_rest
                    && their_rest.count > 0
                    && pull.wanted.len() < tuning::MOST_WANTED.0 =>
            {
                (pull.stage, pull.asked_at) =
                    (Stage::Listing(Some((lowest, their_rest, my_rest))), cx.now);
                let size = (page.len() * 8).min(tuning::SHELF_PAGES.1);
                cx.talk(self.group, peer, Talk::AskShelves(Some(lowest), size as u16));
            }
            _ => {
                self.to_go = pull.wanted.iter().fold(0, |sum, want| sum.saturating_add(want.1));
                self.fetch(cx, keys, mail, false);
            }
        }
    }

    /// Takes in a batch, and says whether it had anything new.
    pub fn on_backlog(
        &mut self,
        cx: &mut Context,
        keys: &mut Keys,
        mail: &mut Mail,
        (peer, source): (PersonId, Source),
        backlog: &Backlog,
    ) -> bool {
        let (mut gained, mut undecodable, mut refused) = (false, false, false);
        // Each proof is learned just before its messages, since only so many stay in memory.
        let mut proofs = backlog.proofs.iter().peekable();
        for sealed in &backlog.messages {
            let epoch = sealed.envelope.epoch;
            if let Some(proof) = proofs.next_if(|proof| EpochTag::from(proof.header.id()) == epoch)
            {
                undecodable |= keys.learn(&mut cx.local(), proof).is_err();
            }
            let Some(known) = keys.keyring.get(&cx.records, cx.now, epoch) else { continue };
            match mail.receive(&mut cx.records, cx.now, keys, known, sealed, source) {
                Arrival::New => (gained, self.to_go) = (true, self.to_go.saturating_sub(1)),
                Arrival::Refused => refused = true,
                Arrival::AlreadyHeld => {}
            }
        }
        let Some(pull) = self.pull.as_mut().filter(|pull| pull.peer == peer) else { return gained };
        if let Stage::Searching(epoch, from, until) = pull.stage {
            let next = if gained && backlog.finished == 0 { Some(from) } else { until };
            self.search(cx, mail, next.map(|from| (epoch, from)));
            return gained;
        }
        let Stage::Fetching(was_in_full) = pull.stage else { return gained };
        pull.has_gained |= gained;
        let is_retry = undecodable && !was_in_full;
        if !is_retry {
            // A shelf that yields nothing is given up, or a peer could keep this node busy for good.
            let finished = usize::from(backlog.finished).max(usize::from(!gained));
            if usize::from(backlog.finished) >= pull.wanted.len() {
                self.to_go = 0;
            }
            pull.wanted.drain(..finished.min(pull.wanted.len()));
        }
        if refused && pull.has_gained {
            self.on_busy(cx, peer);
        } else {
            self.fetch(cx, keys, mail, is_retry);
        }
        gained
    }

    /// The doubt to look into now. A member's interrupts a pull from someone without a seat, who
    /// could drag it out for ever.
    fn next_doubt(&self, now: Instant, keys: &Keys) -> Option<usize> {
        let stands = |peer| keys.book.seats().stands(peer);
        let is_ready = |doubt: &Doubt| {
            doubt.due_at <= now
                && self.pull.as_ref().is_none_or(|pull| stands(doubt.peer) && !stands(pull.peer))
        };
        let ready = self.doubts.iter().enumerate().filter(|(_, doubt)| is_ready(doubt));
        ready.max_by_key(|(_, doubt)| doubt.weight(keys)).map(|(at, _)| at)
    }

    fn fetch(&mut self, cx: &mut Context, keys: &mut Keys, mail: &Mail, in_full: bool) {
        let Some(pull) = &mut self.pull else { return };
        if pull.wanted.is_empty() {
            // After a split both sides gain, and still differ. But if that were always an excuse, a
            // sender could hide twins behind a trickle of other messages.
            let suspect = pull.suspect(cx, mail).filter(|_| {
                self.was_lenient = pull.has_gained && !self.was_lenient;
                !self.was_lenient
            });
            return self.search(cx, mail, suspect.map(|epoch| (epoch, Spot::default())));
        }
        let (mut wants, mut runs) = (Vec::new(), 0);
        for &(epoch, _) in pull.wanted.iter().take(tuning::MOST_WANTED.1) {
            if runs < crate::api::MAX_MEMBERS {
                let held = mail.archive.held(&cx.records, epoch);
                runs += held.len();
                wants.push(Want { epoch, held });
            }
        }
        (pull.stage, pull.asked_at) = (Stage::Fetching(in_full), cx.now);
        let asker = keys.asker(&mut cx.local(), in_full);
        cx.talk(self.group, pull.peer, Talk::AskBacklog(wants, asker));
    }

    /// Asks for the twins on a stretch of a shelf, or with none, ends the pull.
    fn search(&mut self, cx: &mut Context, mail: &Mail, next: Option<(EpochTag, Spot)>) {
        self.pull.take_if(|_| next.is_none());
        let (Some(pull), Some((epoch, from))) = (&mut self.pull, next) else { return };
        let ask = prints::ask(cx, &mail.archive, epoch, from);
        (pull.stage, pull.asked_at) = (Stage::Searching(epoch, from, ask.until), cx.now);
        cx.talk(self.group, pull.peer, Talk::AskTwins(ask));
    }
}

impl Pull {
    /// A shelf that still differs, though all that it lacked by number has been fetched.
    fn suspect(&self, cx: &mut Context, mail: &Mail) -> Option<EpochTag> {
        let is_unexplained = |(epoch, theirs): &&(EpochTag, Tally)| {
            mail.archive.shelf(&cx.records, *epoch).is_some_and(|mine| {
                !mine.tally.differs_only_by(*theirs, mail.archive.arrivals(Instant::default()))
            })
        };
        self.suspects.iter().filter(is_unexplained).choose(&mut cx.rng).map(|&(epoch, _)| epoch)
    }
}

/// The answer to a request for a page of shelves.
pub fn serve_shelves(
    cx: &Context,
    keys: &Keys,
    mail: &Mail,
    peer: PersonId,
    above: Option<EpochTag>,
    count: u16,
) -> Talk {
    let shelves = mail.archive.shelves_for((&cx.records, &keys.keyring), peer, above);
    let page = shelves.take(usize::from(count).min(tuning::SHELF_PAGES.1));
    Talk::Shelves(
        mail.archive.total_for(peer),
        page.map(|shelf| (shelf.epoch, shelf.tally)).collect(),
    )
}

/// The answer to a request for messages. Only the shelves that list the peer are theirs to read.
pub fn serve_backlog(
    cx: &mut Context,
    keys: &mut Keys,
    mail: &Mail,
    peer: PersonId,
    wants: &[Want],
    asker: &Asker,
) -> Talk {
    if cx.is_too_busy_for(Class::Backlog, tuning::BACKLOG_BATCH_BYTES) {
        return Talk::Busy(Topic::Backlog);
    }
    let mut prover = Prover::new(&mut cx.local(), keys, peer, asker);
    let (mut backlog, mut bytes) = (Backlog::default(), 0);
    for want in wants.iter().take(tuning::MOST_WANTED.1) {
        let known = keys
            .keyring
            .get(&cx.records, cx.now, want.epoch)
            .filter(|known| known.epoch.roster.lists(peer));
        let mut unproven = (known.as_ref().filter(|_| want.held.is_empty()))
            .map(|known| prover.prove(&mut cx.local(), keys, known));
        for sealed in
            known.iter().flat_map(|_| mail.archive.lacking(&cx.records, want.epoch, &want.held))
        {
            if bytes > tuning::BACKLOG_BATCH_BYTES {
                return Talk::Backlog(backlog);
            }
            if let Some(proof) = unproven.take() {
                backlog.proofs.push(proof);
                bytes += backlog.proofs.last().map_or(0, |proof| crate::codec::encode(proof).len());
            }
            bytes += sealed.bytes();
            backlog.messages.push(sealed);
        }
        backlog.finished += 1;
    }
    Talk::Backlog(backlog)
}
