//! This node's own messages, from accepted to saved.
//!
//! A *draft* waits at the gate. One that is found waiting at a start is a *leftover*: the disk may
//! be a backup, and then an earlier life may have sealed it, so that it comes back from others. If
//! the disk is known to be one, the rest [go back to the user](super::unsent).
//!
//! A message may never find two holders, as in a group of three with a dead member. Any number may be
//! *stalled* so. They stop nobody from writing, and the older ones are *parked* on the disk, from where
//! one page after another is asked about.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::{
    chain::Chain,
    expiry::Unsent,
    log,
    roll_call::subject_key,
    sealed::{Body, Envelope, Receipt, ReceiptKind, Sealed},
    twins::Place,
    unsent,
};
use crate::{
    age::{Age, Youth},
    api::{
        Delivery, DeliveryState, EpochId, Extension, Happening, Message, Part, Revision, WaitReason,
    },
    epochs::{
        header::{Epoch, EpochTag},
        keyring::{Keyring, Known},
        roster::{Roster, RosterHash},
    },
    identity::Identity,
    ids::{GroupId, MessageId, Number, PersonId, Run},
    ledger::official::SuccessorKeys,
    records::{Key, Logged, Marks, Pointer, Records, Table, Told},
    time::Instant,
    tuning,
};

/// A message that is not yet saved.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Entry {
    order: u64,
    id: MessageId,
    number: Number,
    /// Of the seat that it was written in.
    generation: u32,
    /// Of the event that says it was accepted.
    cursor: u64,
}

/// What goes with an entry on disk.
#[derive(Serialize, Deserialize)]
pub enum Stage {
    /// Written to be kept for good.
    Draft(Body),
    /// Sealed under this epoch, for that roster.
    Sealed(EpochId, RosterHash),
    /// Written to be kept for so many seconds.
    ExpiringDraft(Body, u32),
    /// Either kind of draft, with extensions.
    ExtendedDraft(Body, Option<u32>, Vec<Part>),
    /// Any of those, to be sealed in shorthand.
    ShortDraft(Body, Option<u32>, Vec<Part>),
}

impl Stage {
    fn draft(body: Body, keep_s: Option<u32>) -> Stage {
        match (body.extensions.clone(), keep_s) {
            (parts, _) if body.is_in_shorthand => Stage::ShortDraft(body, keep_s, parts),
            (parts, _) if !parts.is_empty() => Stage::ExtendedDraft(body, keep_s, parts),
            (_, Some(keep_s)) => Stage::ExpiringDraft(body, keep_s),
            (_, None) => Stage::Draft(body),
        }
    }

    /// What a draft says, and the time that it was written with.
    fn into_draft(self) -> Option<(Body, Option<u32>)> {
        match self {
            Stage::Draft(body) => Some((body, None)),
            Stage::ExpiringDraft(body, keep_s) => Some((body, Some(keep_s))),
            Stage::ExtendedDraft(body, keep_s, extensions) => {
                Some((Body { extensions, ..body }, keep_s))
            }
            Stage::ShortDraft(body, keep_s, extensions) => {
                Some((Body { extensions, is_in_shorthand: true, ..body }, keep_s))
            }
            Stage::Sealed(..) => None,
        }
    }
}

/// What the disk has of a message that is not yet saved.
pub type Row = (Entry, Stage);

/// A message that is sealed, and has yet to find two other holders.
struct Sent {
    entry: Entry,
    epoch: EpochId,
    roster: Roster,
    /// Who has said that they hold it, and when.
    holder: Option<(PersonId, Instant)>,
    /// Whether anyone has since this start.
    has_been_held: bool,
    /// Whether another life may have sealed it for other readers, so that a receipt must name its epoch.
    is_inherited: bool,
    is_parked: bool,
}

/// One group's outbox.
pub struct Outbox {
    group: GroupId,
    me: PersonId,
    /// The number of the last message accepted in this run.
    number: Number,
    next_order: u64,
    drafts: VecDeque<Entry>,
    /// By order: of the drafts that were written in this run. An earlier one may be any older than it seems.
    ages: BTreeMap<u64, Youth>,
    /// Why the client has been told that drafts wait, and the order of the first that it has not.
    told: Option<(WaitReason, u64)>,
    /// All that are not parked, and a page of those that are.
    sent: Vec<Sent>,
    /// Where the next page begins and when it is due, if any message may be parked.
    next_page: Option<(Key, Instant)>,
}

/// Whether this disk's client has been told how far a message has come, and so has its text.
pub fn has_accepted(records: &Records, group: GroupId, id: MessageId) -> bool {
    records.get::<u64>(&delivery_key(group, id)).is_some()
}

/// The last event has given the client a message of a lost life, which it may yet retry.
pub fn note_returned(records: &mut Records, group: GroupId, id: MessageId) {
    records.put(&returned_key(group, id), &records.last_cursor());
}

impl Outbox {
    /// Loads the messages that are not yet saved.
    pub fn load(
        group: GroupId,
        me: PersonId,
        run: Run,
        records: &Records,
        keyring: &Keyring,
    ) -> Outbox {
        let mut outbox = Outbox {
            group,
            me,
            number: Number { run, count: 0 },
            next_order: 0,
            drafts: VecDeque::new(),
            ages: BTreeMap::new(),
            told: None,
            sent: Vec::new(),
            next_page: Some((Key::of(Table::Parked, group), Instant::default())),
        };
        for (entry, stage) in records.scan(&Key::of(Table::Outgoing, group), usize::MAX) {
            match outbox.read(records, keyring, (entry, stage)) {
                Some(sent) => outbox.sent.push(sent),
                None => outbox.drafts.push_back(entry),
            }
            outbox.next_order = entry.order + 1;
        }
        outbox.turn_page(records, keyring, Instant::default());
        outbox
    }

    /// Whether the sender has to be told to wait.
    pub fn is_full(&self, members: &[PersonId]) -> bool {
        !self.has_room_for(1, members)
    }

    /// Whether it would take so many more.
    pub fn has_room_for(&self, count: usize, members: &[PersonId]) -> bool {
        let drafts = self.drafts.len() + count;
        drafts + self.sent.len() <= tuning::MOST_UNSAVED
            || drafts + self.stalled(members).filter(|&it| !it).count() <= tuning::MOST_UNSAVED
    }

    /// The number and the logical clock of each leftover, oldest first.
    pub fn leftovers(&self, records: &Records) -> impl DoubleEndedIterator<Item = (Number, u64)> {
        let count = self.drafts.partition_point(|it| it.number.run != self.number.run);
        self.drafts
            .range(..count)
            .filter_map(|&it| Some((it.number, self.draft(records, it)?.0.clock)))
    }

    /// The ID of the next draft.
    pub fn next_id(&self) -> Option<MessageId> {
        self.drafts.front().map(|it| it.id)
    }

    /// The same, if it has a retry key.
    pub fn next_keyed_id(&self, records: &Records) -> Option<MessageId> {
        self.next_draft(records)?.0.retry_tag.and(self.next_id())
    }

    /// Those of all drafts that have one, oldest first.
    pub fn keyed_ids(&self, records: &Records) -> impl Iterator<Item = MessageId> {
        self.drafts.iter().filter_map(|&it| self.draft(records, it)?.0.retry_tag.and(Some(it.id)))
    }

    /// Whether this message is a draft.
    pub fn is_draft(&self, id: MessageId) -> bool {
        self.drafts.iter().any(|it| it.id == id)
    }

    /// The setting that the next draft was written under, if there is a draft.
    pub fn next_keep_s(&self, records: &Records) -> Option<Option<u32>> {
        self.next_draft(records).map(|(_, keep_s)| keep_s)
    }

    /// The same for this message, if it is one.
    pub fn keep_s_of_draft(&self, records: &Records, id: MessageId) -> Option<Option<u32>> {
        Some(self.draft(records, *self.drafts.iter().find(|it| it.id == id)?)?.1)
    }

    /// The drafts that have extensions, oldest first.
    pub fn extended_drafts(&self, records: &Records) -> Vec<Message> {
        let message = |&entry: &Entry| {
            let (body, _) = self.draft(records, entry).filter(|it| !it.0.extensions.is_empty())?;
            Some(body.into_message(self.group, self.me, entry.number))
        };
        self.drafts.iter().filter_map(message).collect()
    }

    /// Whether any message waits at the gate.
    pub fn is_waiting(&self) -> bool {
        !self.drafts.is_empty()
    }

    /// Whether any of those was accepted before this start.
    pub fn has_leftovers(&self) -> bool {
        self.drafts.front().is_some_and(|draft| draft.number.run != self.number.run)
    }

    /// Whether any message is sealed and not yet saved.
    pub fn has_unsaved(&self) -> bool {
        !self.sent.is_empty() || self.next_page.is_some()
    }

    /// Puts a message on disk, in line at the gate. `generation` is that of this node's seat, and
    /// `keep_s` is the group's time as far as is known.
    pub fn accept(
        &mut self,
        records: &mut Records,
        body: &Body,
        (generation, keep_s): (u32, Option<u32>),
    ) -> (MessageId, Number) {
        self.number.count += 1;
        let message = body.clone().into_message(self.group, self.me, self.number);
        let id = message.id;
        let logged = match &body.extensions[..] {
            [] => Logged::Whole(self.group, Happening::Accepted(message.clone())),
            parts => Logged::ExtendedDraft(self.group, message.clone(), parts.to_vec()),
        };
        records.emit_as(self.group, Happening::Accepted(message), |_| logged);
        let cursor = records.last_cursor();
        let entry = Entry { order: self.next_order, id, number: self.number, generation, cursor };
        records.put(&row_key(self.group, entry), &(entry, Stage::draft(body.clone(), keep_s)));
        self.drafts.push_back(entry);
        self.ages = self.ages.split_off(&self.drafts[0].order);
        self.ages.insert(entry.order, Youth::new(records.ran()));
        self.next_order += 1;
        (entry.id, entry.number)
    }

    /// Tells the client why its messages wait, unless it knows.
    pub fn hold(&mut self, records: &mut Records, reason: WaitReason) {
        let first = self.told.filter(|&(told, _)| told == reason).map_or(0, |(_, first)| first);
        for draft in self.drafts.iter().filter(|draft| draft.order >= first) {
            self.report(records, draft.id, DeliveryState::Waiting(reason), None);
        }
        self.told = self.drafts.back().map(|last| (reason, last.order + 1));
    }

    /// The run in which new messages are numbered.
    pub fn run(&self) -> Run {
        self.number.run
    }

    /// Has the latest drafts, as far as they are of these runs, count as written in the seat of this generation.
    pub fn reseat(&mut self, records: &mut Records, generation: u32, runs: &BTreeSet<Run>) {
        let is_stale =
            |it: &&mut Entry| runs.contains(&it.number.run) && it.generation != generation;
        for draft in self.drafts.iter_mut().rev().take_while(is_stale) {
            draft.generation = generation;
            let key = row_key(self.group, *draft);
            records.get::<Row>(&key).inspect(|(_, stage)| records.put(&key, &(*draft, stage)));
        }
    }

    /// The group has had this time for so long, unknown to an old disk. It holds for later drafts.
    ///
    /// Only the wall clock can date those of an earlier run, so they may be kept longer, and never less long.
    /// So may one that must outlast what it names. A correction goes with its original, and a copy keeps its own time.
    /// Returns the pins whose time it has changed.
    pub fn keep_for(&self, records: &mut Records, keep_s: Option<u32>, age: Age) -> Vec<Extension> {
        let (ran, unix_s) = (records.ran(), records.unix_s.unwrap_or_default());
        let (mut changed, mut pins) = (BTreeSet::new(), Vec::new());
        for &entry in &self.drafts {
            let Some((body, was)) = self.draft(records, entry) else { continue };
            let is_longer = was.is_some_and(|was| keep_s.is_none_or(|it| it > was));
            let is_later = match self.ages.get(&entry.order) {
                Some(written) => written.get(ran) < age.get(ran),
                None => is_longer && unix_s.saturating_sub(body.sent_at_unix_s) < age.secs(ran),
            };
            let allows = |it: &Extension| match it {
                Extension::Answer(_)
                | Extension::Unmark(_)
                | Extension::CallOff(_)
                | Extension::Outdated(_)
                | Extension::SpareKey(_) => is_longer,
                Extension::PinCopy(copy) if copy.replaces.contains(&copy.of) => is_longer,
                Extension::Sos(sos) if sos.step.closes() => is_longer,
                _ => !is_longer || it.keep_s().is_none(),
            };
            let extensions = Extension::read_all(&body.extensions);
            let follows = match Revision::among(&extensions) {
                Some(revision) => changed.contains(&revision.of),
                None => was != keep_s && is_later && extensions.iter().all(allows),
            };
            if follows {
                records.put(&row_key(self.group, entry), &(entry, Stage::draft(body, keep_s)));
                changed.insert(entry.id);
                pins.extend(extensions.into_iter().filter(|it| matches!(it, Extension::Pin(_))));
            }
        }
        pins
    }

    /// Whether the next draft was written in another seat than that of this generation.
    pub fn is_next_unseated(&self, generation: Option<u32>) -> bool {
        self.drafts.front().is_some_and(|it| Some(it.generation) != generation)
    }

    /// Whether the next draft is the user's, and has had to wait.
    pub fn has_next_been_held(&self, records: &Records) -> bool {
        let Some((entry, (body, _))) = self.drafts.front().zip(self.next_draft(records)) else {
            return false;
        };
        self.told.is_some_and(|(_, untold)| entry.order < untold)
            && !body.into_message(self.group, self.me, entry.number).is_silent()
    }

    /// Calls the next draft unsent, and hands it back. Returns it if it was written to expire.
    pub fn abandon_next(&mut self, records: &mut Records) -> Option<Unsent> {
        let written = self.next_draft(records);
        let draft @ Entry { id, number, cursor, .. } = self.drafts.pop_front()?;
        records.delete(&row_key(self.group, draft));
        self.report(records, id, DeliveryState::Unsent, None);
        if number.run != self.number.run {
            Chain::pass_unsent(self.group, records, number);
        }
        let message = written.clone().map(|it| it.0.into_message(self.group, self.me, number));
        if !message.is_some_and(|it| it.is_silent()) {
            unsent::offer(records, self.group, (cursor, id));
        }
        if unsent::has_returned(records, self.group, id) {
            unsent::discard(records, self.group, unsent::tag(records, self.group, id));
        }
        let (body, keep_s) = written?;
        Some(Unsent { id, number, retry_tag: body.retry_tag, cursor, keep_s: keep_s? })
    }

    /// Seals the next draft, under an epoch that has passed the gate.
    ///
    /// A leftover that `is_overtaken` by a later message is too late for some readers' inboxes, so
    /// it is never called saved.
    pub fn seal_next(
        &mut self,
        records: &mut Records,
        identity: &Identity,
        keyring: &Keyring,
        known: &Known,
        is_overtaken: bool,
        amend: impl FnOnce(&Records, &mut Envelope, &Body),
    ) -> Option<Sealed> {
        let (epoch, key) = (&known.epoch, known.own_key()?);
        let sender = epoch.roster.position(self.me)?;
        let draft = self.next_draft(records);
        let (entry, (body, _)) = self.drafts.pop_front().zip(draft)?;
        let mut envelope = Envelope {
            urgent: body.content.urgent,
            is_leftover: entry.number.run != self.number.run,
            generation: entry.generation,
            ..Chain::load(self.group, records, keyring, epoch).envelope(epoch, sender, entry.number)
        };
        super::repeats::may_be_one(records, self.group, &body).then(|| envelope.mark_as_repeat());
        amend(records, &mut envelope, &body);
        self.relog(records, entry, epoch, None);
        self.on_sealed(records, entry, epoch, !is_overtaken);
        records.sync_before_sending();
        Some(Sealed::new(identity, epoch, key, envelope, &body))
    }

    /// One of this node's own messages has come back, so an earlier life sent it. It is not sealed
    /// again if it waits here, and no longer called unsent if it has been.
    ///
    /// Says whether the draft was a retry of it, which has another number and other clocks.
    pub fn on_returned(
        &mut self,
        records: &mut Records,
        (id, number): (MessageId, Number),
        epoch: &Epoch,
    ) -> bool {
        let at = self.drafts.iter().position(|draft| draft.id == id);
        if let Some(draft) = at.and_then(|at| self.drafts.remove(at)) {
            let (is_retry, entry) = (draft.number != number, Entry { number, ..draft });
            if is_retry && draft.number.run != self.number.run {
                Chain::pass_unsent(self.group, records, draft.number);
            }
            // An event reads the same every time. A retry's has its own clocks, but its text must expire.
            if !is_retry {
                self.relog(records, entry, epoch, None);
            } else if epoch.header.keep_s.is_some() {
                let marks = log::keep_dates(records, entry.cursor);
                self.relog(records, entry, epoch, marks);
            }
            self.on_sealed(records, entry, epoch, true);
            return is_retry;
        } else if self.is_unsent(records, id)
            && let Some(cursor) = records.get(&delivery_key(self.group, id))
        {
            unsent::withdraw(records, self.group, id);
            // The cursor of its acceptance went with its row. Any that is its own will do.
            let entry = Entry { order: self.next_order, id, number, generation: 0, cursor };
            self.next_order += 1;
            self.on_sealed(records, entry, epoch, true);
        }
        false
    }

    /// If a message that has come back is one that the user has discarded, gives it to the client again.
    pub fn undo_discard(
        &self,
        records: &mut Records,
        epoch: &Epoch,
        envelope: &Envelope,
        body: &Body,
    ) {
        let (group, &Envelope { sender, number, .. }) = (self.group, envelope);
        let id = body.id(group, self.me, number);
        if self.is_unsent(records, id) && !unsent::is_offered(records, group, id) {
            let message = body.clone().into_message(group, self.me, number);
            let what = Happening::Accepted(Message { epoch: Some(epoch.id), ..message });
            let shelf = log::number_shelf(records, group, epoch.tag());
            let pointer = Pointer { told: Told::Returned, shelf, sender, number, marks: None };
            records.emit_as(group, what, |_| Logged::Message(pointer));
        }
    }

    fn is_unsent(&self, records: &Records, id: MessageId) -> bool {
        self.delivery(records, id).is_some_and(|it| it.state == DeliveryState::Unsent)
    }

    /// The client has retried a message that a lost life sent, and that it has been given since.
    pub fn adopt(
        &mut self,
        records: &mut Records,
        (id, number): (MessageId, Number),
        epoch: &Epoch,
    ) {
        if !has_accepted(records, self.group, id)
            && let Some(cursor) = records.get(&returned_key(self.group, id))
        {
            let entry = Entry { order: self.next_order, id, number, generation: 0, cursor };
            self.next_order += 1;
            self.on_sealed(records, entry, epoch, true);
        }
    }

    /// Seeks holders no longer for the messages of an epoch that has expired, and says for how many.
    pub fn give_up(&mut self, records: &mut Records, epoch: EpochId) -> u32 {
        let mut count = 0;
        for sent in self.sent.extract_if(.., |sent| sent.epoch == epoch).filter(|it| !it.is_parked)
        {
            records.delete(&sent.key(self.group));
            count += 1;
        }
        let parked = Key::of(Table::Parked, self.group).and(EpochTag::from(epoch).key());
        loop {
            let page: Vec<Row> = records.scan(&parked, tuning::ROWS_PER_VISIT);
            if page.is_empty() {
                return count;
            }
            page.iter().for_each(|it| records.delete(&parked_key(self.group, epoch, it.0)));
            count += page.len() as u32;
        }
    }

    /// Takes up the next page of parked messages, if the last is saved or has had its time.
    pub fn turn_page(&mut self, records: &Records, keyring: &Keyring, now: Instant) {
        let is_done = !self.sent.iter().any(|sent| sent.is_parked);
        let Some((from, _)) = self.next_page.take_if(|(_, at)| is_done || *at <= now) else {
            return;
        };
        let all = Key::of(Table::Parked, self.group);
        let mut rows = records.scan_from(&all, &from, tuning::ROWS_PER_VISIT);
        if rows.is_empty() {
            rows = records.scan(&all, tuning::ROWS_PER_VISIT);
        }
        let page = rows.into_iter().filter_map(|row| self.read(records, keyring, row));
        let page: Vec<_> = page.map(|sent| Sent { is_parked: true, ..sent }).collect();
        self.next_page =
            page.last().map(|it| (it.key(self.group).past(), now + tuning::RECEIPT_LIFE));
        self.sent.retain(|sent| !sent.is_parked);
        self.sent.extend(page);
    }

    /// The messages of which a receipt says something new.
    pub fn news_in(
        &self,
        receipt: &Receipt,
        successor_keys: &SuccessorKeys,
    ) -> impl Iterator<Item = MessageId> {
        self.sent
            .iter()
            .filter(|sent| sent.is_news(receipt, successor_keys))
            .map(|sent| sent.entry.id)
    }

    /// Whether receipts for this message are being asked for.
    pub fn seeks_holders(&self, id: MessageId) -> bool {
        self.sent.iter().any(|sent| sent.entry.id == id)
    }

    /// Counts a receipt, but not for the `barred`. The second makes a message saved. In a group of two there is
    /// no second to wait for, and the message only names its holder.
    pub fn on_receipt(
        &mut self,
        records: &mut Records,
        now: Instant,
        receipt: &Receipt,
        successor_keys: &SuccessorKeys,
        barred: &[MessageId],
    ) {
        self.forget_stale_receipts(now);
        let mut unsaved = std::mem::take(&mut self.sent);
        unsaved.retain_mut(|sent| {
            if !sent.is_news(receipt, successor_keys) || barred.contains(&sent.entry.id) {
                return true;
            }
            sent.has_been_held = true;
            let (state, holders) = match sent.holder.replace((receipt.holder, now)) {
                Some((first, _)) => (DeliveryState::Saved, vec![first, receipt.holder]),
                None if sent.roster.len() == 2 => (DeliveryState::Sent, vec![receipt.holder]),
                None => return true,
            };
            records.delete(&sent.key(self.group));
            self.report_sealed(records, sent, state, holders);
            false
        });
        self.sent = unsaved;
    }

    /// Mail `shows` that some messages have reached a reader. They are not saved by that, and are stalled.
    pub fn on_reached(
        &mut self,
        records: &mut Records,
        reader: PersonId,
        members: &[PersonId],
        shows: impl Fn(&Records, Place) -> bool,
    ) {
        for sent in self.sent.iter_mut().filter(|it| !it.has_been_held && it.roster.lists(reader)) {
            let place = |at| (sent.epoch.into(), at, sent.entry.number);
            sent.has_been_held =
                sent.roster.position(self.me).is_some_and(|at| shows(records, place(at)));
        }
        self.park(records, members);
    }

    /// For each run with unsaved messages, and epoch if that matters, who could still give a receipt.
    pub fn wanted_receipts(
        &mut self,
        now: Instant,
        successor_keys: &SuccessorKeys,
    ) -> BTreeMap<(Run, Option<EpochTag>), BTreeSet<PersonId>> {
        self.forget_stale_receipts(now);
        let mut wanted = BTreeMap::<_, BTreeSet<PersonId>>::new();
        let need = |sent: &Sent| (sent.entry.number.run, sent.epoch, sent.holder());
        for sent in self.sent.chunk_by(|a, b| need(a) == need(b)).map(|alike| &alike[0]) {
            let readers = sent.roster.iter().copied();
            let lacking = readers.filter(|&it| it != self.me && Some(it) != sent.holder());
            let epoch = sent.is_inherited.then(|| sent.epoch.into());
            wanted.entry((sent.entry.number.run, epoch)).or_default().extend(lacking);
            let unlisted = successor_keys.with(&sent.roster).skip(sent.roster.len());
            for successor_key in
                unlisted.filter(|&it| sent.is_another_reader(self.me, it, successor_keys))
            {
                let shelf = (sent.entry.number.run, Some(sent.epoch.into()));
                wanted.entry(shelf).or_default().insert(successor_key);
            }
        }
        wanted
    }

    /// The latest word on one of this node's messages.
    pub fn delivery(&self, records: &Records, id: MessageId) -> Option<Delivery> {
        let cursor = records.get(&delivery_key(self.group, id))?;
        let Happening::Delivery(mut delivery) = log::Reader::new(records).event(cursor)?.what
        else {
            return None;
        };
        if let Some(sent) = self.sent.iter().find(|sent| sent.entry.id == id) {
            delivery.holders = sent.holder().into_iter().collect();
        }
        Some(delivery)
    }

    /// The archive has this message's text from now on.
    fn relog(&self, records: &mut Records, entry: Entry, epoch: &Epoch, marks: Option<Marks>) {
        if let Some(sender) = epoch.roster.position(self.me) {
            let (shelf, number) =
                (log::number_shelf(records, self.group, epoch.tag()), entry.number);
            let pointer = Pointer { told: Told::Drafted, shelf, sender, number, marks };
            records.relog(entry.cursor, Logged::Message(pointer));
        }
    }

    fn on_sealed(
        &mut self,
        records: &mut Records,
        entry: Entry,
        epoch: &Epoch,
        seeks_holders: bool,
    ) {
        let sent = self.follow(entry, epoch.id, epoch.roster.clone());
        self.report_sealed(records, &sent, DeliveryState::Sent, Vec::new());
        if seeks_holders && epoch.roster.len() > 1 {
            let stage = Stage::Sealed(epoch.id, epoch.header.roster);
            records.put(&row_key(self.group, entry), &(entry, stage));
            self.sent.push(sent);
            self.park(records, &epoch.roster);
        } else {
            records.delete(&row_key(self.group, entry));
        }
    }

    /// What the next draft says, and the time that it was written with.
    fn next_draft(&self, records: &Records) -> Option<(Body, Option<u32>)> {
        self.draft(records, *self.drafts.front()?)
    }

    fn draft(&self, records: &Records, entry: Entry) -> Option<(Body, Option<u32>)> {
        records.get::<Row>(&row_key(self.group, entry))?.1.into_draft()
    }

    /// A row of the disk, unless it is a draft.
    fn read(&self, records: &Records, keyring: &Keyring, row: Row) -> Option<Sent> {
        let (entry, Stage::Sealed(epoch, roster)) = row else { return None };
        Some(self.follow(entry, epoch, keyring.roster(records, roster).unwrap_or_default()))
    }

    fn follow(&self, entry: Entry, epoch: EpochId, roster: Roster) -> Sent {
        let is_inherited = entry.number.run != self.number.run;
        let (holder, has_been_held, is_parked) = (None, false, false);
        Sent { entry, epoch, roster, holder, has_been_held, is_inherited, is_parked }
    }

    /// For each message that is sent, whether to wait would do it no good: someone has taken it, or
    /// its readers are not the present `members`.
    fn stalled<'a>(&'a self, members: &'a [PersonId]) -> impl Iterator<Item = bool> + 'a {
        self.sent.chunk_by(|a, b| a.epoch == b.epoch).flat_map(move |alike| {
            let is_past = alike[0].roster[..] != *members;
            alike.iter().map(move |sent| is_past || sent.has_been_held || sent.is_parked)
        })
    }

    /// Moves the oldest of the stalled messages out of memory, if there are too many.
    fn park(&mut self, records: &mut Records, members: &[PersonId]) {
        if self.sent.len() <= tuning::MOST_STALLED {
            return;
        }
        let stalled: Vec<_> = self.stalled(members).collect();
        let mut excess =
            stalled.iter().filter(|&&it| it).count().saturating_sub(tuning::MOST_STALLED);
        let mut stalled = stalled.into_iter();
        let is_excess = |sent: &mut Sent| {
            let is_excess = stalled.next() == Some(true) && !sent.is_parked && excess > 0;
            excess -= usize::from(is_excess);
            is_excess
        };
        for sent in self.sent.extract_if(.., is_excess) {
            if let Some(row) = records.get::<Row>(&sent.key(self.group)) {
                records.delete(&sent.key(self.group));
                records.put(&parked_key(self.group, sent.epoch, sent.entry), &row);
            }
            self.next_page.get_or_insert((Key::of(Table::Parked, self.group), Instant::default()));
        }
    }

    /// A holder has started again, perhaps without its disk, and so has to be asked again.
    pub fn forget_receipts_of(&mut self, holder: PersonId) {
        for sent in &mut self.sent {
            sent.holder.take_if(|&mut (it, _)| it == holder);
        }
    }

    /// A holder may have lost its disk since it spoke, so old receipts are asked for again.
    fn forget_stale_receipts(&mut self, now: Instant) {
        for sent in &mut self.sent {
            sent.holder.take_if(|&mut (_, at)| now - at >= tuning::RECEIPT_LIFE);
        }
    }

    fn report(
        &self,
        records: &mut Records,
        id: MessageId,
        state: DeliveryState,
        epoch: Option<EpochId>,
    ) {
        let delivery = Delivery { id, state, epoch, holders: Vec::new() };
        records.emit(self.group, Happening::Delivery(delivery));
        records.put(&delivery_key(self.group, id), &records.last_cursor());
    }

    fn report_sealed(
        &self,
        records: &mut Records,
        Sent { entry, epoch, roster, is_inherited, .. }: &Sent,
        state: DeliveryState,
        holders: Vec<PersonId>,
    ) {
        let has_successor_key = holders.iter().any(|&holder| !roster.lists(holder));
        let positions = holders.iter().filter_map(|&holder| roster.position(holder)).collect();
        let logged =
            |cursor| Logged::Delivery { back: cursor - entry.cursor, state, holders: positions };
        let delivery = Delivery { id: entry.id, state, epoch: Some(*epoch), holders };
        // The short form takes the epoch from the accepted event, which a retry's does not name.
        // It names holders by their positions, and a successor key has none.
        if has_successor_key
            || *is_inherited && !matches!(records.logged(entry.cursor), Some(Logged::Message(_)))
        {
            records.emit(self.group, Happening::Delivery(delivery));
        } else {
            records.emit_as(self.group, Happening::Delivery(delivery), logged);
        }
        records.put(&delivery_key(self.group, entry.id), &records.last_cursor());
    }
}

impl Sent {
    fn key(&self, group: GroupId) -> Key {
        match self.is_parked {
            true => parked_key(group, self.epoch, self.entry),
            false => row_key(group, self.entry),
        }
    }

    fn holder(&self) -> Option<PersonId> {
        self.holder.map(|(holder, _)| holder)
    }

    /// A successor key may have passed over a message before it inherited, so its receipt must name the epoch.
    fn is_news(&self, receipt: &Receipt, successor_keys: &SuccessorKeys) -> bool {
        (receipt.kind == ReceiptKind::Shown
            && !self.is_inherited
            && self.roster.lists(receipt.holder)
            || receipt.kind == ReceiptKind::Shelved(self.epoch.into()))
            && receipt.run == self.entry.number.run
            && receipt.counts.contains(self.entry.number.count)
            && self.is_another_reader(receipt.sender, receipt.holder, successor_keys)
    }

    /// Whether this is a reader other than its sender and its holder. A device and its replacement are one.
    fn is_another_reader(
        &self,
        sender: PersonId,
        person: PersonId,
        successor_keys: &SuccessorKeys,
    ) -> bool {
        let listed = |it| successor_keys.key_among(&self.roster, it);
        listed(person).is_some_and(|it| it != sender && Some(it) != self.holder().and_then(listed))
    }
}

fn returned_key(group: GroupId, id: MessageId) -> Key {
    subject_key(group, id).and([1])
}

fn row_key(group: GroupId, entry: Entry) -> Key {
    Key::of(Table::Outgoing, group).and(entry.order.to_be_bytes())
}

fn parked_key(group: GroupId, epoch: EpochId, entry: Entry) -> Key {
    Key::of(Table::Parked, group).and(EpochTag::from(epoch).key()).and(entry.cursor.to_be_bytes())
}

fn delivery_key(group: GroupId, id: MessageId) -> Key {
    subject_key(group, id).and([0])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{api::Content, codec};

    #[test]
    fn a_draft_is_encrypted_as_the_release_that_accepted_it_would_have() {
        let content = Content { text: "the bridge is out".into(), ..Content::default() };
        let longhand = codec::encode(&(content, [0_u8; 4]));
        let reload = |row: &[u8]| codec::decode::<Stage>(row).unwrap().into_draft().unwrap().0;
        let old = reload(&[&[0], &longhand[..]].concat());
        assert_eq!(old.to_plaintext(), longhand);
        for body in [Body { is_in_shorthand: true, ..old.clone() }, old] {
            assert_eq!(reload(&codec::encode(&Stage::draft(body.clone(), Some(60)))), body);
        }
    }
}
