//! Shows each sender's messages once, in the order sent, whatever order they come in.
//!
//! A message is *shown* once all that it names have been. Until then it is [early](super::early),
//! and may be *offered* ahead of its turn. This node's own messages pass through here too, as they
//! are sealed or come back, and so join its [`Chain`] in the order in which any reader gets them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use super::{
    archive::Archive,
    bygones,
    chain::Chain,
    early::{Early, Waiting},
    horizon::{self, Horizons, Resumption},
    log, marks, outbox,
    repeats::{self, Repeats},
    sealed::{Body, Envelope, Sealed},
    twins::{Place, Twins},
    unchained::{Own, Unchained},
};
use crate::{
    api::{Content, Dated, Happening},
    epochs::{Keys, header::EpochTag, keyring::Known},
    ids::{GroupId, Number, PersonId, Run},
    ledger::book::LedgerStore,
    ranges::Ranges,
    records::{Key, Logged, Marks, Pointer, Records, Table, Told},
    time::{Allowance, Instant, earliest},
    tuning,
};

/// What the inbox works on.
pub struct Desk<'a> {
    /// The disk.
    pub records: &'a mut Records,
    /// The steady clock.
    pub now: Instant,
    /// The group's ledger and epochs.
    pub keys: &'a mut Keys,
    /// The group's sealed messages.
    pub archive: &'a Archive,
}

/// A message from the archive, with its epoch.
pub struct Letter {
    /// The epoch.
    pub known: Known,
    /// The message.
    pub sealed: Sealed,
    /// What it says, unless it won't open.
    pub body: Option<Body>,
}

/// An inbox, as it is on the disk.
#[derive(Default, Serialize, Deserialize)]
pub struct Row {
    clock: u64,
    /// The highest wall clock that a message of this node's is known to have borne.
    steady_unix_s: u64,
    /// Messages that wait for the ledger (see [`Inbox::defer`]), or for the disk to catch up.
    deferred: Vec<Place>,
    unchained: Unchained,
    /// The logical clock of the last draft that was found in a backup.
    old_at_clock: u64,
    /// Whether any sender has [`Horizons`].
    has_horizons: bool,
}

/// A message that waits for one which expires sooner than itself, and so may never come.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Gap {
    /// Where the waiting message is in the archive.
    pub place: Place,
    /// The number of the message that it waits for.
    pub missing: Number,
    /// For how long the missing one is kept.
    pub keep_s: u32,
}

/// What the reader has had of one run of one sender.
#[derive(Default, Serialize, Deserialize)]
pub struct Progress {
    run: Run,
    shown: Ranges,
    /// Those, and all that have been offered ahead.
    given: Ranges,
    /// The highest count that is known to lie before a message which has been shown.
    passed: u32,
    /// What the last of them was shown with.
    clocks: Clocks,
}

impl Progress {
    /// The highest count that has been shown.
    pub fn last_shown(&self) -> Option<u32> {
        self.shown.last()
    }

    /// Those that have been offered, and have yet to have their turns.
    pub fn ahead(&self) -> impl Iterator<Item = u32> {
        self.given.without(&self.shown)
    }
}

/// What clients put one sender's messages in order by: its steady wall clock, and its logical one.
type Clocks = (u64, u64);

/// One group's inbox.
pub struct Inbox {
    group: GroupId,
    me: PersonId,
    row: Row,
    /// Since when each deferred message has waited, and when the first has done so long enough.
    deferred_at: BTreeMap<Place, Instant>,
    deferred_until: Option<Instant>,
    waiting: Waiting,
    /// Those who have [marks] that a cut would clear.
    pub(super) marked: BTreeSet<PersonId>,
    /// Those whose messages may count here and not be covered, by what has been given since this was last taken.
    pub(super) to_review: BTreeSet<PersonId>,
    repeats: Repeats,
    heard_clocks: Allowance,
    /// The number that the log knows the last message's shelf by.
    last_shelf: Option<(EpochTag, u32)>,
    /// Whether the user has deleted this group before, with messages that were shown.
    has_bygones: bool,
    /// Notices two messages under one number.
    pub twins: Twins,
    /// Those that have opened since this was last taken.
    pub gaps: Vec<Gap>,
    /// Whether a message with extensions has been given since this was last taken, or has expired before a handover.
    pub has_extended: bool,
    /// Whether one has lost its mark, likewise. Its file has not been fetched.
    pub has_cleared: bool,
}

impl Inbox {
    /// About how many bytes it takes to know of the messages that wait for the ledger.
    pub fn weight(&self) -> u64 {
        (size_of_val(&self.row.deferred[..]) + 2 * size_of::<PersonId>() * self.marked.len()) as u64
    }

    /// Loads it.
    pub fn load(group: GroupId, me: PersonId, records: &Records, now: Instant) -> Inbox {
        Inbox {
            group,
            me,
            row: records.get(&Key::of(Table::Inbox, group)).unwrap_or_default(),
            deferred_at: BTreeMap::new(),
            deferred_until: None,
            waiting: Waiting::load(group, records, now),
            marked: marks::senders(records, group),
            to_review: BTreeSet::new(),
            repeats: Repeats::load(group, records),
            heard_clocks: Allowance::per_second(tuning::HEARD_CLOCKS_PER_S),
            last_shelf: None,
            has_bygones: bygones::has_any(records, group),
            twins: Twins::load(group, records),
            gaps: Vec::new(),
            has_extended: false,
            has_cleared: false,
        }
    }

    /// How many messages wait for an earlier one, and have not been offered ahead.
    pub fn withheld(&self) -> u64 {
        self.waiting.withheld()
    }

    /// Says whether a long backlog is coming. A gap is then hardly waited for.
    pub fn set_behind(&mut self, is_behind: bool) {
        let haste = tuning::GAP_PATIENCE - tuning::BACKLOG_GAP_PATIENCE;
        self.waiting.haste = haste * u32::from(is_behind);
    }

    /// A backup holder may have handed back [what the user had deleted](bygones).
    pub fn look_for_bygones(&mut self, records: &Records) {
        self.has_bygones = bygones::has_any(records, self.group);
    }

    /// The body of this node's next message, with clocks that put it after all that are here.
    pub fn date(&mut self, records: &mut Records, content: Content, unix_s: u64) -> Body {
        self.row.clock += 1;
        self.row.steady_unix_s = self.row.steady_unix_s.max(unix_s);
        self.save(records);
        let set_back_s = self.row.steady_unix_s - unix_s;
        let (clock, retry_tag, extensions) = (self.row.clock, None, Vec::new());
        let is_in_shorthand = super::shorthand::shortens(&content.text);
        Body {
            content,
            clock,
            sent_at_unix_s: unix_s,
            set_back_s,
            retry_tag,
            extensions,
            is_in_shorthand,
        }
    }

    /// The least that this node's next message will have as its steady wall clock.
    pub fn steady_unix_s(&self) -> u64 {
        self.row.steady_unix_s
    }

    /// Raises that.
    pub fn date_from(&mut self, records: &mut Records, unix_s: u64) {
        self.row.steady_unix_s = self.row.steady_unix_s.max(unix_s);
        self.save(records);
    }

    /// The logical clock.
    pub fn clock(&self) -> u64 {
        self.row.clock
    }

    /// Takes over a member's clock, which has counted messages that this node will never be shown.
    pub fn hear_clock(&mut self, records: &mut Records, now: Instant, clock: u64) {
        let clock = clock.min(tuning::MOST_HEARD_CLOCK);
        if clock > self.row.clock && self.heard_clocks.take(now) {
            self.row.clock = clock;
            self.save(records);
        }
    }

    /// Which of a sender's messages from one run the reader has been given, in turn or ahead.
    pub fn given(&self, records: &Records, sender: PersonId, run: Run) -> Ranges {
        self.progress(records, sender, run).given
    }

    /// Which have had their turns.
    pub(super) fn shown(&self, records: &Records, sender: PersonId, run: Run) -> Ranges {
        self.progress(records, sender, run).shown
    }

    /// All from whom the reader has been given anything.
    pub(super) fn senders(&self, records: &Records) -> BTreeSet<PersonId> {
        let names = records.names(&Key::of(Table::Shown, self.group), |_| true);
        names.iter().map(|it| PersonId(crate::codec::prefix(it))).collect()
    }

    /// What the reader has been given of each of a sender's runs, and is not marked.
    pub(super) fn counted(&self, records: &Records, sender: PersonId) -> Vec<(Run, Ranges)> {
        let all: Vec<Progress> = records.scan(&self.sender_key(sender), usize::MAX);
        let mut runs = BTreeMap::from_iter(all.into_iter().map(|it| (it.run, it.given)));
        for row in marks::rows(records, self.group, sender) {
            runs.entry(row.run).and_modify(|it| *it = it.minus(&row.all()));
        }
        runs.into_iter().collect()
    }

    /// What a removal of this seat has seen: each of its holder's latest runs, as far as that has been shown without a mark.
    pub fn seen(&self, records: &Records, (sender, generation): (PersonId, u32)) -> Vec<Number> {
        let rows = marks::rows(records, self.group, sender);
        let unmarked = |end: Number| {
            let marked = rows.iter().filter(|it| it.run == end.run && it.seat.1 >= generation);
            let first = marked.filter_map(|it| it.all().without(&Ranges::default()).next()).min();
            let most = first.map_or(Some(end.count), |it| it.checked_sub(1))?;
            Some(Number { count: end.count.min(most), ..end })
        };
        self.last_shown(records, sender).into_iter().filter_map(unmarked).collect()
    }

    /// The last message that has been shown from each of a sender's latest runs.
    pub(super) fn last_shown(&self, records: &Records, sender: PersonId) -> Vec<Number> {
        let (prefix, mut latest) = (self.sender_key(sender), Vec::new());
        let mut from = Some(prefix.clone());
        while let Some(first) = from {
            let page: Vec<Progress> = records.scan_from(&prefix, &first, tuning::ROWS_PER_VISIT);
            from = page.last().map(|it| prefix.clone().and(it.run).and([0]));
            let end = |it: &Progress| Some(Number { run: it.run, count: it.shown.last()? });
            latest.extend(page.iter().filter_map(|it| Some((it.clocks, end(it)?))));
            if latest.len() > tuning::MOST_RUNS_SEEN {
                latest.sort_unstable();
                latest.drain(..latest.len() - tuning::MOST_RUNS_SEEN);
            }
        }
        latest.into_iter().map(|(_, end)| end).collect()
    }

    /// Whether something that was sent after this message has been shown, or, if it is this node's
    /// own, has come back. A restored sender that seals it only now is sealing it a second time.
    pub fn is_overtaken(&self, records: &Records, sender: PersonId, number: Number) -> bool {
        let progress = self.progress(records, sender, number.run);
        progress.shown.last() > Some(number.count) || progress.passed >= number.count
    }

    /// Whether a message that has yet to be given is to be marked.
    pub fn is_after_removal(
        &self,
        records: &Records,
        book: &LedgerStore,
        sender: PersonId,
        envelope: &Envelope,
    ) -> bool {
        sender != self.me
            && (!book.cut_of(records, sender, envelope.generation).covers(envelope.number)
                || self.is_skipped(records, book, sender, envelope.number))
    }

    /// Marks a message that is being given for the first time, if that is due, and says whether it is marked.
    /// This node's own count until it has [looked at them](super::afterwords).
    fn judge(
        &mut self,
        records: &mut Records,
        book: &LedgerStore,
        letter: &Letter,
        (told, is_first): (Told, bool),
    ) -> bool {
        let (sender, Envelope { generation, number, .. }) =
            (letter.sender(), &letter.sealed.envelope);
        let cut = book.cut_of(records, sender, *generation);
        let (is_own, is_covered) = (sender == self.me, cut.covers(*number));
        let is_true = |it| super::passages::is_true((records, self), (self.group, sender), it);
        let mut ended = cut.passages.iter().filter(|it| it.last == *number);
        let is_last = told != Told::Ahead && !is_covered && ended.any(is_true);
        self.to_review.extend((!is_covered && (is_last || is_own)).then_some(sender));
        if !is_first || is_own {
            return !is_first && marks::has(records, self.group, sender, *number);
        }
        let is_skipped = self.is_skipped(records, book, sender, *number);
        if !is_skipped && (is_covered || is_last) {
            return false;
        }
        let latest = book.seats().get(sender).map(|it| it.generation);
        let mut row =
            marks::Row::load(records, self.group, ((sender, *generation), number.run), latest);
        if is_skipped { &mut row.barred } else { &mut row.open }.insert(number.count);
        row.save(records, self.group);
        self.marked.insert(sender);
        true
    }

    /// A cut covers all numbers up to some last one. But an honest sender's messages are shown in order, so one that
    /// fills a gap is using a number that was skipped.
    fn is_skipped(
        &self,
        records: &Records,
        book: &LedgerStore,
        sender: PersonId,
        number: Number,
    ) -> bool {
        !book.seats().clears(sender)
            && self.progress(records, sender, number.run).shown.last() >= Some(number.count)
    }

    /// Takes a message that has just gone into the archive, and then those that waited for it. They
    /// may be any number, so it pauses whenever the disk has to catch up.
    pub fn deliver(&mut self, desk: &mut Desk, letter: Letter) {
        let ready = self.take(desk, &letter);
        self.take_all(desk, ready);
    }

    /// A message is about to be erased. If it still waits for earlier ones, those have most likely
    /// expired too, and its followers must not wait for them for good. Says whether it may go now.
    pub fn forget(&mut self, desk: &mut Desk, letter: &Letter) -> bool {
        let (sender, envelope) = (letter.sender(), &letter.sealed.envelope);
        if !self.predecessors(desk, letter).into_iter().all(|it| self.give_up(desk, letter, it)) {
            return false;
        }
        let progress = self.progress(desk.records, sender, envelope.number.run);
        if progress.shown.last() == Some(envelope.number.count) {
            self.save_progress(desk.records, sender, &Progress { clocks: (0, 0), ..progress });
        }
        if let Some(body) = letter.body.as_ref().filter(|_| envelope.may_be_repeat()) {
            self.repeats.forget(desk.records, body.id(self.group, sender, envelope.number));
        }
        self.twins.forget(desk.records, sender, envelope.place());
        true
    }

    /// The message that a gap lacks has had its time, wherever it is. Says whether that is done.
    pub fn close(&mut self, desk: &mut Desk, gap: Gap) -> bool {
        desk.fetch(gap.place).is_none_or(|letter| self.give_up(desk, &letter, gap.missing))
    }

    /// Has a message wait no longer for an earlier one, unless the disk has to catch up first.
    ///
    /// Whatever comes from before it is then late. So the sender's earlier messages that are here,
    /// behind gaps of their own, have their turn first.
    fn give_up(&mut self, desk: &mut Desk, letter: &Letter, earlier: Number) -> bool {
        let sender = letter.sender();
        while !self.has_shown(desk.records, sender, earlier) {
            if desk.records.is_backed_up() {
                return false;
            }
            let first = self.waiting.first(desk.records, sender);
            let Some(first) = first.filter(|it| horizon::is_before(it, letter)) else {
                let ready = self.skip(desk.records, letter, earlier);
                self.take_all(desk, ready);
                break;
            };
            self.waiting.remove(desk.records, &first);
            if let Some(letter) = desk.fetch(first.place) {
                let mut ready = self.skip(desk.records, &letter, first.missing);
                ready.push(first.place);
                self.take_all(desk, ready);
            }
        }
        true
    }

    /// Counts a message that this one waits for as shown. Returns those whose turn it may be now.
    fn skip(&mut self, records: &mut Records, letter: &Letter, earlier: Number) -> Vec<Place> {
        let sender = letter.sender();
        let mut progress = self.progress(records, sender, earlier.run);
        progress.shown.insert_up_to(earlier.count);
        self.save_progress(records, sender, &progress);
        Horizons::pass_expired(self.group, records, letter);
        self.row.has_horizons = true;
        self.waiting.take_followers(records, sender, earlier, usize::MAX)
    }

    fn take_all(&mut self, desk: &mut Desk, mut ready: Vec<Place>) {
        while !desk.records.is_backed_up()
            && let Some(place) = ready.pop()
        {
            if let Some(letter) = desk.fetch(place) {
                ready.extend(self.next_beside(desk, &letter));
                ready.extend(self.take(desk, &letter));
            }
        }
        self.row.deferred.extend(ready);
        self.save(desk.records);
    }

    /// Any number may have waited for the same message, and only so many are taken out at once. So
    /// each of those brings another.
    fn next_beside(&mut self, desk: &mut Desk, letter: &Letter) -> Vec<Place> {
        let (sender, mut shown) = (letter.sender(), self.predecessors(desk, letter));
        shown.retain(|&it| self.has_shown(desk.records, sender, it));
        shown
            .into_iter()
            .flat_map(|it| self.waiting.take_followers(desk.records, sender, it, 1))
            .collect()
    }

    /// Holds back a message from someone without a seat, sealed under an epoch whose updates have
    /// yet to come. They probably give the sender a seat, and a mark that is taken off has done harm meanwhile.
    pub fn defer(&mut self, records: &mut Records, envelope: &Envelope) {
        self.row.deferred.push(envelope.place());
        self.save(records);
    }

    /// Whether there is room to hold back one more.
    pub fn can_defer(&self) -> bool {
        self.row.deferred.len() < tuning::MOST_DEFERRED
    }

    /// When [`Inbox::poll`] has something to do, unless it waits for the disk.
    pub fn deadline(&self, records: &Records) -> Option<Instant> {
        let review_at = self.to_review.first().map(|_| Instant::default());
        earliest([self.deferred_until, self.waiting.deadline(), review_at])
            .filter(|_| !records.is_backed_up())
    }

    /// Delivers the deferred messages whose updates have come, or that have waited for `patience`.
    /// Offers the early ones that have waited long enough.
    pub fn poll(&mut self, desk: &mut Desk, patience: Duration) {
        if desk.records.is_backed_up() {
            return;
        }
        let Desk { records, now, keys: Keys { book, keyring, .. }, .. } = desk;
        let mut deferred_at = BTreeMap::new();
        let is_ready = |&mut place: &mut Place| {
            let since = self.deferred_at.get(&place).copied().unwrap_or(*now);
            let is_vouched_for = |Known { epoch, .. }| {
                book.has_all(records, &epoch.header.ledger)
                    || book.newcomers.contains_key(&epoch.roster[usize::from(place.1)])
            };
            let is_ready = since + patience <= *now
                || keyring.get(records, *now, place.0).is_none_or(is_vouched_for);
            deferred_at.extend((!is_ready).then_some((place, since)));
            is_ready
        };
        for place in self.row.deferred.extract_if(.., is_ready).collect::<Vec<_>>() {
            desk.fetch(place).into_iter().for_each(|letter| self.deliver(desk, letter));
        }
        self.deferred_until = deferred_at.values().min().map(|&since| since + patience);
        self.deferred_at = deferred_at;
        while !desk.records.is_backed_up()
            && let Some(place) = self.waiting.next_due(desk.records, desk.now)
        {
            desk.fetch(place).inspect(|letter| self.wait_no_longer(desk, letter));
            self.save(desk.records);
        }
    }

    /// Offers a message ahead, unless all that it lacks was shown before the group was deleted.
    ///
    /// That has been waited for all the same, since whatever still exists is shown again, in order.
    fn wait_no_longer(&mut self, desk: &mut Desk, letter: &Letter) {
        let (sender, mut missing) = (letter.sender(), self.predecessors(desk, letter));
        missing.retain(|&it| !self.has_shown(desk.records, sender, it));
        if missing.is_empty()
            || !missing.iter().all(|&it| bygones::has_had(desk.records, self.group, sender, it))
        {
            return self.offer(desk, letter);
        }
        let ready =
            missing.into_iter().flat_map(|it| self.skip(desk.records, letter, it)).collect();
        self.take_all(desk, ready);
    }

    /// Shows a message, offers it ahead or withholds it. Returns those whose turn it may be now.
    fn take(&mut self, desk: &mut Desk, letter: &Letter) -> Vec<Place> {
        let (sender, envelope) = (letter.sender(), &letter.sealed.envelope);
        let (mut missing, mut follows_given) = (None, true);
        for earlier in self.predecessors(desk, letter) {
            let Progress { shown, given, .. } = self.progress(desk.records, sender, earlier.run);
            missing = missing.or((!shown.contains(earlier.count)).then_some(earlier));
            follows_given &= given.contains(earlier.count);
        }
        let Some(missing) = missing else {
            self.show(desk, letter);
            return self.waiting.take_followers(desk.records, sender, envelope.number, usize::MAX);
        };
        if sender == self.me {
            self.pass(desk.records, sender, envelope.earlier().chain([envelope.number]));
            self.leave_unchained(desk, letter);
        }
        let me = self.position(desk, letter);
        let keep_s = me.and_then(|me| envelope.keep_s(me, missing));
        self.gaps.extend(keep_s.map(|keep_s| Gap { place: envelope.place(), missing, keep_s }));
        let early = Early { sender, missing, clocks: letter.clocks(), place: envelope.place() };
        self.waiting.add(desk.records, &early);
        if !follows_given {
            let patience =
                if envelope.urgent { tuning::URGENT_GAP_PATIENCE } else { tuning::GAP_PATIENCE };
            self.waiting.withhold(desk.records, &early, desk.now + patience);
            return Vec::new();
        }
        // The reader knows of this gap already, so it is not waited for again.
        self.offer(desk, letter);
        let mut followers = self.waiting.followers(desk.records, sender, envelope.number);
        followers.retain(|early| self.waiting.release(desk.records, early));
        followers.iter().map(|early| early.place).collect()
    }

    /// The messages that this reader has to be shown first.
    fn predecessors(&self, desk: &Desk, letter: &Letter) -> Vec<Number> {
        let envelope = &letter.sealed.envelope;
        self.position(desk, letter).map(|me| envelope.after_for(me)).unwrap_or_default()
    }

    /// This reader's among those of a message.
    fn position(&self, desk: &Desk, letter: &Letter) -> Option<u16> {
        let roster = &letter.known.epoch.roster;
        roster.position(desk.keys.keyring.successor_keys.key_among(roster, self.me)?)
    }

    /// Gives the reader a message in its turn.
    fn show(&mut self, desk: &mut Desk, letter: &Letter) {
        let (sender, envelope) = (letter.sender(), &letter.sealed.envelope);
        let number = envelope.number;
        let mut progress = self.progress(desk.records, sender, number.run);
        let is_overtaken = sender != self.me && progress.passed >= number.count.max(1)
            || envelope.is_leftover && self.is_overtaken(desk.records, sender, number)
            || self.row.has_horizons && Horizons::have_passed(self.group, desk.records, letter)
            || self.is_of_earlier_key(desk, letter)
            || sender != self.me && self.is_of_earlier_roster(desk, letter)
            || sender != self.me
                && self.row.has_horizons
                && Resumption::has_passed(self.group, desk.records, letter);
        if !is_overtaken {
            self.note_start(desk, letter);
        }
        self.row.has_horizons |= envelope.clocks().is_some();
        if self.row.has_horizons && !is_overtaken && progress.shown.last().is_none() {
            Resumption::on_new_run(self.group, desk.records, letter);
        }
        if envelope.run_ends.len() + 1 >= tuning::MOST_RUNS_SEEN && !is_overtaken {
            Horizons::pass_runs(self.group, desk.records, letter);
            self.row.has_horizons = true;
        }
        let is_first = self.give(desk, letter, &mut progress);
        // One that was given up for expired has had its turn.
        let is_in_turn = progress.shown.insert(number.count);
        let told = match sender == self.me {
            true => Told::Returned,
            false if is_overtaken || !is_in_turn => Told::Late,
            false => Told::Shown,
        };
        if is_in_turn || is_first {
            // Its own messages come back to a node in their turn, whatever it has written since.
            let is_in_order = is_in_turn && (sender == self.me || !is_overtaken);
            let floor = if is_in_order { self.floor(desk, letter, &progress) } else { (0, 0) };
            let clocks = self.tell(desk, letter, (told, floor), is_first);
            progress.clocks = clocks.filter(|_| is_in_order).unwrap_or(progress.clocks);
            self.save_progress(desk.records, sender, &progress);
        }
        self.pass(desk.records, sender, envelope.earlier().filter(|end| end.run != number.run));
        if sender == self.me {
            self.row.unchained.remove(envelope.place());
            self.extend_chain(desk, letter);
        }
    }

    /// A sender's chain for this reader begins with this message. If that is of a later key than the
    /// reader's first, as when a replacement is added before it is confirmed, it names nothing that the
    /// earlier keys were owed.
    fn note_start(&self, desk: &mut Desk, letter: &Letter) {
        if desk.keys.book.organisation().is_some()
            && self.predecessors(desk, letter).is_empty()
            && let Some(key) =
                desk.keys.keyring.successor_keys.key_among(&letter.known.epoch.roster, self.me)
        {
            desk.records.put(&self.start_key(letter.sender()), &key);
        }
    }

    /// Whether a message is for an earlier key of this reader's than such a one was.
    fn is_of_earlier_key(&self, desk: &Desk, letter: &Letter) -> bool {
        let successor_keys = &desk.keys.keyring.successor_keys;
        let former_keys = successor_keys.former_keys(self.me);
        let age = |key: Option<PersonId>| former_keys.iter().position(|&it| Some(it) == key);
        age(successor_keys.key_among(&letter.known.epoch.roster, self.me)).is_some_and(|its_age| {
            let start = desk.records.get(&self.start_key(letter.sender()));
            start == Some(self.me) || age(start).is_some_and(|it| it < its_age)
        })
    }

    /// Whether a message is for someone whose seat had ended when its sender sealed one that has been
    /// shown. That one was then written after a lost disk, with no holder of this one in reach.
    ///
    /// An image that nothing gives away may seal for the removed. So the dates have to agree, unless
    /// that one's run is known to have begun after this one's.
    fn is_of_earlier_roster(&self, desk: &mut Desk, letter: &Letter) -> bool {
        let (sender, envelope) = (letter.sender(), &letter.sealed.envelope);
        if desk.keys.head.tag() == Some(envelope.epoch) {
            return false;
        }
        let runs: Vec<Run> = desk.records.get(&self.latest_key(sender)).unwrap_or_default();
        let own_run = envelope.number.run;
        let mut later = runs[..runs.iter().position(|&it| it == own_run).unwrap_or(0)].to_vec();
        later.retain(|&run| self.began_after(desk, sender, run, own_run));
        let Desk { records, now, keys: Keys { book, keyring, .. }, .. } = desk;
        let later_epoch = |run| {
            let Progress { shown, clocks, .. } = self.progress(records, sender, run);
            let is_later = clocks > letter.clocks() || later.contains(&run);
            let end = Number { run, count: shown.last().filter(|_| is_later)? };
            keyring.get(records, *now, self.twins.shown_at(records, sender, end)?.0)
        };
        let others = runs.into_iter().filter(|&run| run != own_run);
        others.filter_map(later_epoch).any(|Known { epoch, .. }| {
            let has_ended = book.ended_by(&epoch.header.ledger);
            letter.known.epoch.roster.without(&epoch.roster).into_iter().any(|person| {
                let seat = book.seats().get(person).filter(|_| !book.seats().stands(person));
                seat.is_some_and(|seat| has_ended((person, seat.generation)))
            })
        })
    }

    /// Whether the first message that was shown of a run names one of another, which had then ended.
    fn began_after(&self, desk: &mut Desk, sender: PersonId, run: Run, other: Run) -> bool {
        let shown = self.progress(desk.records, sender, run).shown;
        let first = shown.without(&Ranges::default()).next().map(|count| Number { run, count });
        let place = first.and_then(|it| self.twins.shown_at(desk.records, sender, it));
        let first =
            place.and_then(|it| desk.fetch(it)).filter(|it| !it.sealed.envelope.is_leftover);
        first.is_some_and(|it| self.predecessors(desk, &it).iter().any(|it| it.run == other))
    }

    fn start_key(&self, sender: PersonId) -> Key {
        Key::of(Table::Inbox, self.group).and("start").and(sender.0)
    }

    /// Whether a later message of this node's own has come back, and waits for this one. An earlier
    /// life has then sent it, and no member who was heard has a copy.
    pub fn misses_own(&self, records: &Records, number: Number) -> bool {
        self.waiting.lacks_from(records, self.me, number)
    }

    /// Whether a draft with this logical clock was found in a backup.
    pub fn is_from_backup(&self, clock: u64) -> bool {
        clock <= self.row.old_at_clock
    }

    /// Notes an early message of this node's own, which its next ones have to follow, gap or no gap.
    fn leave_unchained(&mut self, desk: &Desk, letter: &Letter) {
        let (place, is_accepted) =
            (letter.sealed.envelope.place(), self.is_accepted(desk.records, letter));
        let (steady_unix_s, clock) = letter.clocks();
        self.row.steady_unix_s = self.row.steady_unix_s.max(steady_unix_s);
        self.row.clock = self.row.clock.max(clock);
        self.row.unchained.add(Own { place, clock, is_accepted });
    }

    /// The disk has turned out to be a backup, which had the drafts up to this logical clock.
    pub fn on_old_disk(&mut self, records: &mut Records, clock: u64) {
        self.row.old_at_clock = clock;
        self.save(records);
    }

    /// A draft is about to be sealed, and has to follow the early messages: see [`Unchained::take_due`].
    pub fn complete_chain(&mut self, desk: &mut Desk, gap: Option<u64>) {
        for due in self.row.unchained.take_due(gap) {
            desk.fetch(due).inspect(|letter| self.extend_chain(desk, letter));
            self.save(desk.records);
        }
    }

    /// Has a message of this node's own tell its readers what a lost disk has left out of joint.
    ///
    /// What it follows and has not had its turn here may be on no disk, and must not keep all later messages ahead for
    /// good. And a draft may be dated before what it follows, which not all readers have, to put it right by.
    pub fn amend(&self, records: &Records, envelope: &mut Envelope, body: &Body) {
        let has_gap = repeats::has_recent_gap(records, self.group);
        let wait_s = tuning::LOST_MESSAGE_WAITS_S[usize::from(has_gap)];
        envelope.limit_wait(wait_s, |it| !self.has_shown(records, self.me, it));
        let earlier = envelope.after_for(envelope.sender).into_iter().filter_map(|it| {
            let Progress { shown, clocks, .. } = self.progress(records, self.me, it.run);
            (shown.last() == Some(it.count)).then_some(clocks)
        });
        let clocks = earlier.fold(body.clocks(), |own, it| (own.0.max(it.0), own.1.max(it.1 + 1)));
        if has_gap || clocks != body.clocks() {
            envelope.date(clocks);
        }
    }

    /// Has the next draft follow these messages, oldest first, though their turn has yet to come. Gives
    /// their numbers, unless some are not here, or not this node's own.
    pub fn follow_own(&mut self, desk: &mut Desk, places: &[Place]) -> Option<Vec<Number>> {
        let own = |&place| desk.fetch(place).filter(|it: &Letter| it.sender() == self.me);
        let mut letters: Vec<_> = places.iter().map(own).collect::<Option<_>>()?;
        letters.retain(|it| !self.has_shown(desk.records, self.me, it.sealed.envelope.number));
        letters.sort_by_key(|it| (it.sealed.envelope.epoch, it.clocks()));
        letters.iter().for_each(|letter| self.extend_chain(desk, letter));
        Some(letters.iter().map(|it| it.sealed.envelope.number).collect())
    }

    fn extend_chain(&self, desk: &mut Desk, letter: &Letter) {
        let (epoch, is_accepted) = (&letter.known.epoch, self.is_accepted(desk.records, letter));
        let chain = Chain::load(self.group, desk.records, &desk.keys.keyring, epoch);
        chain.extend(desk.records, epoch, &letter.sealed.envelope, is_accepted);
    }

    /// Whether a message of this node's own was accepted by this disk.
    fn is_accepted(&self, records: &Records, Letter { sealed, body, .. }: &Letter) -> bool {
        let id = body.as_ref().map(|body| body.id(self.group, self.me, sealed.envelope.number));
        id.is_some_and(|id| outbox::has_accepted(records, self.group, id))
    }

    /// Where a sender's latest runs end, as far as they are here. A message that is withheld counts, since
    /// it may be the only copy, and is shown once its turn comes.
    pub fn latest_ends(&self, records: &Records, sender: PersonId) -> Vec<Number> {
        let runs: Vec<Run> = records.get(&self.latest_key(sender)).unwrap_or_default();
        let end = |run| Some(Number { run, count: self.given(records, sender, run).last()? });
        let withheld =
            self.waiting.last_withheld(records, sender).map(|(_, number)| number).into_iter();
        withheld.chain(runs.into_iter().filter_map(end)).take(tuning::LATEST_RUNS).collect()
    }

    /// The messages of those runs that have had their turn.
    pub fn shown_of_latest_runs(&self, records: &Records, sender: PersonId) -> Vec<(Run, Ranges)> {
        let runs: Vec<Run> = records.get(&self.latest_key(sender)).unwrap_or_default();
        runs.into_iter().map(|run| (run, self.progress(records, sender, run).shown)).collect()
    }

    /// Where the message lies that was given as one of those.
    pub fn place_of_end(&self, records: &Records, sender: PersonId, end: Number) -> Option<Place> {
        match self.given(records, sender, end.run).contains(end.count) {
            true => self.twins.shown_at(records, sender, end),
            false => self.waiting.last_withheld(records, sender).map(|(place, _)| place),
        }
    }

    /// Whether a message has had its turn.
    pub fn has_shown(&self, records: &Records, sender: PersonId, number: Number) -> bool {
        self.progress(records, sender, number.run).shown.contains(number.count)
    }

    /// Whether the reader has had these messages of a sender's, and all that came before them, in their turns.
    ///
    /// One that was for others leaves a gap in its run. If it ended that run, a later one has named it, so it is `passed`.
    pub fn has_had_all(&self, records: &Records, sender: PersonId, ends: &[Number]) -> bool {
        let runs: Vec<Progress> = records.scan(&self.sender_key(sender), usize::MAX);
        let is_whole = |it: &Progress| {
            let last = it.given.last().unwrap_or(0).max(it.passed);
            it.given.count() >= last as usize && it.ahead().next().is_none()
        };
        let given = BTreeMap::from_iter(runs.iter().map(|it| (it.run, &it.given)));
        runs.iter().all(is_whole)
            && ends.iter().all(|end| given.get(&end.run).is_some_and(|it| it.contains(end.count)))
    }

    /// Whether a message that may be this sender's is here, and has yet to be given in any way.
    pub fn holds_back(&self, records: &Records, sender: PersonId) -> bool {
        !self.row.deferred.is_empty() || self.waiting.last_withheld(records, sender).is_some()
    }

    fn latest_key(&self, sender: PersonId) -> Key {
        Key::of(Table::Inbox, self.group).and("latest").and(sender.0)
    }

    /// Gives the reader a message ahead of its turn.
    fn offer(&mut self, desk: &mut Desk, letter: &Letter) {
        let (sender, number) = (letter.sender(), letter.sealed.envelope.number);
        let mut progress = self.progress(desk.records, sender, number.run);
        if self.give(desk, letter, &mut progress) {
            let floor = self.floor(desk, letter, &progress);
            self.tell(desk, letter, (Told::Ahead, floor), true);
            self.save_progress(desk.records, sender, &progress);
        }
    }

    /// Tells the client of a message that was given while it could not be opened. Any other still has its turn to come.
    pub(super) fn give_again(&mut self, desk: &mut Desk, letter: &Letter) {
        let (sender, number) = (letter.sender(), letter.sealed.envelope.number);
        let Progress { shown, given, .. } = self.progress(desk.records, sender, number.run);
        let told = match shown.contains(number.count) {
            false => Told::Ahead,
            true if sender == self.me => Told::Returned,
            true => Told::Late,
        };
        if given.contains(number.count) {
            self.tell(desk, letter, (told, (0, 0)), false);
            self.save(desk.records);
        }
    }

    /// Says whether this is the first message under its number. Any other may be its twin.
    fn give(&mut self, desk: &mut Desk, letter: &Letter, progress: &mut Progress) -> bool {
        let (sender, envelope) = (letter.sender(), &letter.sealed.envelope);
        if progress.given.last().is_none() {
            let mut runs: Vec<Run> = desk.records.get(&self.latest_key(sender)).unwrap_or_default();
            runs.insert(0, progress.run);
            runs.truncate(tuning::LATEST_RUNS);
            desk.records.put(&self.latest_key(sender), &runs);
        }
        let is_first = progress.given.insert(envelope.number.count);
        if is_first {
            self.twins.on_shown(desk.records, sender, envelope.place());
        } else if let Some(place) = self.twins.shown_at(desk.records, sender, envelope.number)
            && let Some(first) = desk.fetch(place)
        {
            let pair = [&first, letter].map(|it| (&it.known, &it.sealed));
            self.twins.compare(desk.records, &desk.keys.book, sender, pair);
        }
        is_first
    }

    /// Tells the client of a message, with clocks no lower than `floor`, and gives those.
    fn tell(
        &mut self,
        desk: &mut Desk,
        letter: &Letter,
        (told, floor): (Told, Clocks),
        is_first: bool,
    ) -> Option<Clocks> {
        let Desk { records, now, keys: Keys { book, keyring, .. }, .. } = desk;
        let (sender, number) = (letter.sender(), letter.sealed.envelope.number);
        let is_marked = self.judge(records, book, letter, (told, is_first));
        let Some(body) = letter.body.clone() else {
            if is_first {
                records.emit(self.group, Happening::Unreadable(sender));
            }
            return None;
        };
        let may_be_retried = sender == self.me && body.retry_tag.is_some();
        let mut message = body.into_message(self.group, sender, number);
        self.has_extended |= !message.extensions.is_empty();
        let ordinary = Marks::of(&message);
        let written = (message.steady_unix_s, message.clock);
        let dated = letter.sealed.envelope.clocks().unwrap_or(written);
        let lifted = if dated < floor { (floor.0, dated.1.max(floor.1)) } else { dated };
        (message.steady_unix_s, message.clock) = lifted;
        message.clock = message.clock.min(self.row.clock + tuning::MOST_CLOCK_LEAP);
        let (id, steady_unix_s, clock) = (message.id, message.steady_unix_s, message.clock);
        // A message that was sealed twice goes by the clocks of its first sealing, whichever has come first.
        let dated = Happening::Dated(Dated { id, clock, steady_unix_s });
        let is_first_sealing = !letter.sealed.envelope.may_be_repeat();
        self.row.clock = self.row.clock.max(clock);
        if sender == self.me {
            self.row.steady_unix_s = self.row.steady_unix_s.max(steady_unix_s);
            if outbox::has_accepted(records, self.group, id) {
                super::heed(records, self.group, &message, letter.sealed.envelope.place());
                let may_be_repeated = |it: &Body| repeats::may_be_one(records, self.group, it);
                if lifted != written
                    || is_first_sealing && letter.body.as_ref().is_some_and(may_be_repeated)
                {
                    records.emit(self.group, dated);
                }
                return Some((steady_unix_s, clock));
            }
        }
        let is_bygone =
            self.has_bygones && bygones::is_deleted(records, self.group, sender, number);
        if !is_bygone && self.repeats.is_one(records, *now, (id, &letter.sealed.envelope), told) {
            is_first_sealing.then(|| records.emit(self.group, dated));
            return Some((steady_unix_s, clock));
        }
        message.epoch = Some(letter.known.epoch.id);
        message.after_removal = is_marked;
        // The user has deleted it. What it has ended stays so.
        if is_bygone {
            super::heed(records, self.group, &message, letter.sealed.envelope.place());
            super::markers::hide(records, self.group, &message);
            return Some((steady_unix_s, clock));
        }
        message.left_out = keyring.omissions(&letter.known.epoch.roster, book.seats().standing());
        let marks = Some(Marks::of(&message)).filter(|marks| *marks != ordinary);
        let (epoch, sender, _) = letter.sealed.envelope.place();
        self.last_shelf.take_if(|(last, _)| *last != epoch);
        let number_shelf = || (epoch, log::number_shelf(records, self.group, epoch));
        let (_, shelf) = *self.last_shelf.get_or_insert_with(number_shelf);
        let pointer = Pointer { told, shelf, sender, number, marks };
        super::heed(records, self.group, &message, letter.sealed.envelope.place());
        records.emit_as(self.group, told.of(message), |_| Logged::Message(pointer));
        if may_be_retried {
            outbox::note_returned(records, self.group, id);
        }
        Some((steady_unix_s, clock))
    }

    /// The least clocks that put a message after all that it follows. One that is accepted on an old
    /// disk is dated before it is known what that is, and its device's wall clock may be behind.
    fn floor(&self, desk: &Desk, letter: &Letter, own_run: &Progress) -> Clocks {
        let above =
            |(steady_unix_s, clock): Clocks, by: u32| (steady_unix_s, clock + u64::from(by));
        // One that is ahead leaves room for those that are missing.
        let count = letter.sealed.envelope.number.count;
        let gap = own_run.shown.last().map_or(0, |last| count.saturating_sub(last));
        let others = self.predecessors(desk, letter).into_iter().filter(|it| it.run != own_run.run);
        let others = others.map(|it| self.progress(desk.records, letter.sender(), it.run).clocks);
        others.map(|clocks| above(clocks, 1)).fold(above(own_run.clocks, gap.max(1)), Clocks::max)
    }

    /// Notes that these messages, and all before them in their runs, have been overtaken.
    fn pass(&self, records: &mut Records, sender: PersonId, ends: impl Iterator<Item = Number>) {
        for end in ends {
            let progress = self.progress(records, sender, end.run);
            if progress.passed < end.count && !progress.shown.contains(end.count) {
                self.save_progress(records, sender, &Progress { passed: end.count, ..progress });
            }
        }
    }

    fn progress(&self, records: &Records, sender: PersonId, run: Run) -> Progress {
        let row = records.get(&self.sender_key(sender).and(run));
        row.unwrap_or(Progress { run, ..Progress::default() })
    }

    fn save_progress(&self, records: &mut Records, sender: PersonId, progress: &Progress) {
        records.put(&self.sender_key(sender).and(progress.run), progress);
    }

    fn save(&self, records: &mut Records) {
        records.put(&Key::of(Table::Inbox, self.group), &self.row);
    }

    fn sender_key(&self, sender: PersonId) -> Key {
        Key::of(Table::Shown, self.group).and(sender.0)
    }
}

impl Desk<'_> {
    pub(super) fn fetch(&mut self, place: Place) -> Option<Letter> {
        let known = self.keys.keyring.get(self.records, self.now, place.0)?;
        let sealed = self.archive.get(self.records, &known, place)?;
        Some(Letter::new(known, sealed))
    }
}

impl Letter {
    /// Opens the message, if this node has its epoch's key.
    pub fn new(known: Known, sealed: Sealed) -> Letter {
        let body = known.own_key().and_then(|key| sealed.open(key));
        Letter { known, sealed, body }
    }

    /// Those that its sender gave it.
    pub fn clocks(&self) -> Clocks {
        self.body.as_ref().map(Body::clocks).unwrap_or_default()
    }

    /// Who signed it.
    pub fn sender(&self) -> PersonId {
        self.known.epoch.roster[usize::from(self.sealed.envelope.sender)]
    }
}
