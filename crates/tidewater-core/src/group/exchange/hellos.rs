//! Hellos: what this node says of itself, and what it learns from its peers'.

use crate::{
    api::SeatState,
    context::Context,
    epochs::{Keys, header::EpochTag},
    group::{
        accounts,
        common::Common,
        presence::Presence,
        recovery::{doubt::Doubt, hearing::Hearing, listening::Listening, reminders},
        reports::{Reports, Witness},
    },
    identity::{Profile, Signed},
    ids::{GroupId, PersonId, Run},
    room::ConsentLevel,
    seam::{Class, GroupOutput, GroupView, Output},
    sync::{Want, ledgers::Sighting},
    time::{Instant, earliest},
    wire::{Hello, Talk, Tone},
};

/// One group's hellos, and all that only they can show.
pub struct Hellos {
    pub presence: Presence,
    pub hearing: Hearing,
    /// The clock in the last hello of someone whose seat was not known yet, and whether it is further
    /// ahead than the messages that are to come from there can explain.
    early_clock: Option<(PersonId, u64, bool)>,
    /// Whether a member has spoken of another ledger or head since this was last taken.
    pub has_differed: bool,
}

impl Hellos {
    pub fn load(group: GroupId, cx: &Context) -> Hellos {
        Hellos {
            presence: Presence::load(group, cx),
            hearing: Hearing::new(cx.run),
            early_clock: None,
            has_differed: false,
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        earliest([self.listening().and_then(Listening::deadline), self.presence.deadline()])
    }

    /// Begins to listen to a group that has just been fetched.
    pub fn listen_anew(&mut self, cx: &mut Context, common: &mut Common) {
        common.doubt = Some(Doubt::of_fetched(cx, &common.keys));
        let is_own = |profile: &Signed<Profile>| profile.card == cx.own.profile().card;
        let mut listening = Listening::new(cx.now, true);
        listening.is_newcomer = common.keys.book.profile(cx.me).is_some_and(is_own)
            && common.keys.book.seats().get(cx.me).is_some_and(|seat| seat.generation == 0);
        // After a wipe, the messages that it has counted will come back.
        self.early_clock.take_if(|&mut (.., is_beyond)| !listening.is_newcomer && !is_beyond);
        self.hearing.begin(listening);
    }

    /// Has this node's messages stand below those that it has no right to, such as all before its join.
    ///
    /// A clock that may come of messages which it has yet to fetch is left alone: those would all land
    /// above what the user writes meanwhile. But a newcomer's own would land above all of the past,
    /// and so would a listener's if the clock is further ahead than those messages could take it.
    fn hear_clock(&mut self, cx: &mut Context, common: &mut Common, peer: PersonId, hello: &Hello) {
        let is_newcomer = self.listening().is_some_and(|it| it.is_newcomer);
        let mine = common.mail.archive.total_for(peer);
        let to_come = hello.tally.count.saturating_sub(mine.count);
        let is_beyond = hello.clock.saturating_sub(common.mail.inbox.clock()) > to_come;
        let is_due = hello.tally == mine || is_newcomer || is_beyond && self.is_listening();
        if hello.clock > 0 && (is_due || !common.seats(cx.me)) {
            self.early_clock = Some((peer, hello.clock, is_beyond));
            self.take_early_clock(cx, common);
        }
    }

    /// Goes by that clock once its owner turns out to be a member.
    pub fn take_early_clock(&mut self, cx: &mut Context, common: &mut Common) {
        if let Some((_, clock, _)) = self.early_clock.take_if(|(peer, ..)| common.seats(*peer)) {
            common.mail.inbox.hear_clock(&mut cx.records, cx.now, clock);
        }
    }

    pub fn is_listening(&self) -> bool {
        self.listening().is_some()
    }

    /// Whether this node listens, and wants an answer from this member.
    pub fn awaits(&self, member: PersonId) -> bool {
        self.listening().is_some_and(|it| it.awaits(member))
    }

    /// The listening, while it lasts.
    pub fn listening(&self) -> Option<&Listening> {
        self.hearing.listening()
    }

    /// Whether this node has the ledgers of the members in reach, or has done listening.
    pub fn is_caught_up(&self) -> bool {
        self.listening().is_none_or(Listening::is_caught_up)
    }

    /// Whether this node needs answers to its hellos even when nothing differs.
    pub fn needs_answers(&self, cx: &Context, common: &Common, reports: &Reports) -> bool {
        let is_joining = common.seats(cx.me) && common.keys.head.epoch().is_none();
        is_joining
            || common.keys.book.doubts_own_word() && self.presence.has_laggards(cx)
            || common.keys.book.has_to_tell(&cx.records, cx.me)
            || self.is_listening()
            || reports.needs_witness()
            || self.presence.needs_answer(cx.now)
    }

    /// The keys of the other side of a schism are no business of this one's, and nothing waits for them.
    pub fn shares_keys_with(&self, cx: &Context, common: &Common, peer: PersonId) -> bool {
        common.seats(peer) && common.seats(cx.me) && !self.presence.is_parted(peer)
    }

    /// Takes in all that a hello testifies to.
    pub fn heed(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        reports: &mut Reports,
        peer: PersonId,
        hello: &Hello,
    ) {
        let ledger = Sighting { peer, digest: Some(hello.ledger), seat: hello.seat };
        let (book, heads) = (&common.keys.book, reminders::heads_of(hello));
        if common.knows(peer) && reminders::shows_held_ledger(cx, book, hello.ledger, heads) {
            common.sync.ledgers.on_change(hello.ledger, true);
            self.presence.on_held(peer);
        }
        common.note_ledger(cx, ledger);
        if hello.ledger != common.keys.book.digest() {
            common.advance.on_hello(ledger, hello.head, common.knows(peer));
        }
        self.hear_clock(cx, common, peer, hello);
        if common.is_pending_group() {
            return;
        }
        if let Some(reminder) = hello.reminder.as_ref().filter(|_| common.knows(peer)) {
            reminders::take(
                cx,
                common,
                peer,
                reminder,
                hello.echo == Some(self.hearing.challenge()),
            );
        }
        self.has_differed |= common.seats(peer)
            && self.presence.has_a_say(&common.keys, peer)
            && (hello.ledger, hello.head) != (common.keys.book.digest(), common.keys.head.tag());
        self.compare_seats(cx, common, peer, hello);
        // Someone who is out may know of a guest to whom only this node has a way, so each is asked once.
        let is_first = common.is_small() && common.sync.outsiders.is_untold(peer);
        if hello.seat.is_none() && (common.lacks_a_name(peer) || is_first) {
            common.emit(cx, GroupOutput::Fetch(peer, Want::Names { is_first }));
        }
        let is_member = common.seats(peer);
        common.emit(cx, GroupOutput::Fetch(peer, Want::Past));
        if self.shares_keys_with(cx, common, peer) {
            // Someone who was invited again and has yet to hear of it is still in an epoch of old.
            let Keys { book, claims, .. } = &mut common.keys;
            let is_current =
                |seat| !book.holds(seat) || book.seats().stands_under(peer, Some(seat));
            claims.on_head(cx.now, peer, hello.head.filter(|_| hello.seat.is_none_or(is_current)));
        }
        if common.knows(peer) {
            self.hearing.listen_to(cx, common, ledger, hello);
            compare_accounts(cx, common, peer, hello);
        }

        if is_member && hello.ledger == common.keys.book.digest() {
            on_level(cx, common, reports, peer, hello.head);
            crate::group::recovery::currency::on_level(cx, common, peer, hello);
        } else if !is_member && hello.seat.is_none() && common.is_dismissed && common.knows(peer) {
            common.told_out.insert(peer);
        }
    }

    /// Someone who is out has deleted the group, when their last seat had this generation.
    pub fn on_erased(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        peer: PersonId,
        (echo, generation): (Option<Run>, Option<u32>),
    ) {
        let seat = common.keys.book.seats().get(peer).filter(|_| !common.seats(peer));
        if seat.is_some_and(|it| it.state == SeatState::Removed && Some(it.generation) > generation)
        {
            // They are owed what was written in a seat that they have never heard of.
            let hello = Hello { you_stand: true, ..self.draft(cx, common, peer, Tone::Ask, None) };
            common.emit(cx, GroupOutput::Greet(peer, hello));
        } else if seat.is_some() && common.is_dismissed {
            accounts::on_erased(cx, common, peer);
            super::deletions::on_word(cx, common, peer, (generation, false));
        }
        self.hearing.on_erased(cx.now, common, peer, echo);
        if seat.is_some() {
            common.emit(cx, GroupOutput::Erased(peer));
        }
    }

    /// What this node says of itself to a peer, in answer to the hello that has `asked` if there is one.
    /// The two fields that are the network's are left blank.
    pub fn draft(
        &self,
        cx: &mut Context,
        common: &mut Common,
        peer: PersonId,
        tone: Tone,
        asked: Option<&Hello>,
    ) -> Hello {
        if vouches_for_unsynced(cx, common, peer) {
            cx.records.sync_before_sending();
        }
        let echo = asked.and_then(|hello| hello.listening);
        let is_first = common.mesh.is_ungreeted(peer, cx.lives.marked_at);
        let reminder = (is_first || echo.is_some() || self.is_listening())
            .then(|| Box::new(reminders::draft(cx, common, peer, asked, self.is_listening())));
        if self.is_listening() && common.knows(peer) && tone != Tone::Answer {
            common.doubt.iter_mut().for_each(|doubt| doubt.on_asked(cx.now, peer));
        }
        let keys = &common.keys;
        Hello {
            tone,
            seat: self.presence.seat_for(cx, keys, peer),
            listening: self.listening().map(|_| self.hearing.challenge()),
            echo,
            reminder,
            yours: echo.map_or_else(Vec::new, |_| common.mail.inbox.latest_ends(&cx.records, peer)),
            pool: self.listening().and_then(|it| it.pool(keys.book.seats().standing())),
            // Its own ledger may show one who is parted nothing amiss, so it is told.
            you_stand: common.seats(peer) && !self.presence.is_parted(peer),
            is_wanted: common.quota.consent_level() != ConsentLevel::Request,
            is_following: false,
            ledger: keys.book.digest(),
            leaves: keys.leaves.digest(&keys.book),
            refreshes: keys.leaves.refreshes(&keys.book),
            places: Default::default(),
            head: keys.head.tag(),
            tally: common.mail.archive.total_for(peer),
            clock: if common.seats(peer) { common.mail.inbox.clock() } else { 0 },
        }
    }

    /// Whether this node has lost its disk, and is putting its first question to all of a large group.
    /// Its own news waits for that: whoever hears anything else from it first greets it besides answering.
    pub fn is_canvassing(&self, common: &Common) -> bool {
        common.is_in_doubt()
            && !common.is_small()
            && self.listening().is_some_and(Listening::is_starting_afresh)
    }

    /// Finds out whether the peer believes in the same group.
    fn compare_seats(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        peer: PersonId,
        hello: &Hello,
    ) {
        let was_stranded = self.presence.is_stranded_with(cx, &common.keys, peer);
        let had_rivals = self.presence.rivals().len() > 0;
        self.presence.on_hello(cx, &common.keys, peer, hello);
        if hello.ledger == common.keys.book.digest() {
            common.asked.on_held(peer);
        }
        crate::group::taps::on_hello(cx, common, peer, hello.ledger);
        if self.presence.is_stranded_with(cx, &common.keys, peer)
            && (self.presence.has_side_just_gone(cx, &common.keys) || !was_stranded)
            || self.presence.is_lagging(cx, peer)
        {
            common.note_ledger(cx, Sighting { peer, digest: None, seat: None });
        } else if !had_rivals && self.presence.rivals().len() > 0 {
            common.emit(cx, GroupOutput::Schism);
        }
    }
}

/// A member has this node's very ledger, and is in this epoch.
fn on_level(
    cx: &mut Context,
    common: &mut Common,
    reports: &mut Reports,
    peer: PersonId,
    head: Option<EpochTag>,
) {
    common.keys.book.on_level(&mut cx.records);
    if reports.needs_witness() {
        reports.review(cx, &common.keys, Some(Witness { head }));
    }
    let book = &common.keys.book;
    if !common.seats(cx.me) {
        for page in book.to_tell(&cx.records, cx.me) {
            cx.emit(Output::Say(peer, Class::Keys, common.id, Talk::Untold(page)));
        }
    }
    accounts::on_level(common, peer);
}

/// Whether a hello would speak of something that a crash could yet take, to a peer who would rely on it:
/// to call its removal settled, or to close an account and so perhaps erase the last copy of a message.
fn vouches_for_unsynced(cx: &Context, common: &Common, peer: PersonId) -> bool {
    let is_unsynced = |mark| !cx.records.is_synced(mark);
    common.removers.get(&peer).copied().is_some_and(is_unsynced)
        || common.is_outsider(cx, peer)
            && common.mail.has_unsynced_for(&cx.records, &common.keys, peer)
}

/// Notes what an outsider holds. That may close an account, and so let the last copy of a message go.
fn compare_accounts(cx: &mut Context, common: &mut Common, peer: PersonId, hello: &Hello) {
    let (is_out, is_outsider) = (!common.seats(cx.me), common.is_outsider(cx, peer));
    let Common { id, keys, mail, sync, .. } = common;
    let (theirs, mine) = (hello.tally, mail.archive.total_for(peer));
    if theirs == mine && cx.lives.has_lost_one() {
        crate::messages::repeats::on_level(&mut cx.records, *id, peer);
        sync.retries.account_for(peer);
    }
    if !keys.keyring.successor_keys.former_keys(peer).is_empty() {
        crate::epochs::unproven::on_hello(&mut cx.records, *id, peer, theirs == mine);
    }
    // One who has yet to hear that this node is out may speak of what is not on its disk.
    if is_outsider && !(is_out && theirs == mine && hello.seat.is_some() && hello.you_stand) {
        let seats = (hello.seat.is_some(), hello.you_stand);
        sync.outsiders.on_hello(&mut cx.records, peer, (theirs, mine), seats);
    }
}
