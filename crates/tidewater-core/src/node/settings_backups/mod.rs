//! This node's own [settings backup](crate::settings_backup): noting what the user does, leaving copies of that with
//! its *backup holders*, and acting on those that come back.
//!
//! A block, a report, a deletion or a tail is on no other disk. Copies with any of those follow from the state: they go
//! whenever what they would say, or who is fit to hold them, differs from what has been acknowledged.

mod old_copies;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{
    Node,
    consent::{self, Change, Consent},
    enrolled,
    groups::Groups,
    placed_marks::{self, Marked, PlacedMarks},
    safe::{Safe, say},
};
use crate::{
    api::Happening,
    codec::{self, Bytes},
    context::Context,
    disk::SyncMark,
    group::{
        Group,
        recovery::replay::{self, Tail},
        seats::reported,
    },
    identity::Identity,
    ids::{GroupId, PersonId},
    messages::{activities, bygones},
    papers,
    records::{Key, Records, Table},
    seam::{Demand, Reach, View},
    settings_backup::{
        Block, CopyId, Deposit, Heard, Life, Marks, Notes, ReadMarks, SettingsBackup,
    },
    time::{Instant, Now},
    tuning,
    wire::{Frame, Hello, Talk},
};

impl Node {
    /// The user has read the messages of these events, and all before them from the same senders.
    pub fn note_read(&mut self, now: Now, cursors: &[u64]) {
        self.cx.set_time(now);
        let mut marks = BTreeMap::<_, ReadMarks>::new();
        for event in self.events_at(cursors).into_iter().flatten() {
            // One that is ahead or late says nothing of those before it.
            if let Happening::Shown(it) = event.what {
                let sender = codec::prefix(&it.sender.0);
                let mark = marks.entry(event.group).or_default().entry(sender).or_default();
                *mark = (it.steady_unix_s, it.clock).max(*mark);
            }
        }
        for (group, read) in marks {
            self.settings_backups.raise(&mut self.cx, group, Notes { read, stamp: now.unix_s });
        }
    }

    /// The user has reported a device lost, or found.
    pub(super) fn note_report(&mut self, person: PersonId, is_lost: bool) {
        let Node { cx, settings_backups, .. } = self;
        let stamp = Block::stamp_after(settings_backups.own.reports.get(&person), cx.unix_s);
        settings_backups.put_report(cx, person, Block { stamp, is_blocked: is_lost, name: None });
        settings_backups.reported.insert(person);
        settings_backups.insist(cx.now);
    }

    /// After a lost disk: how far each group has been read, and a number to give next time. With
    /// that there is nothing, until a backup holder has brought more.
    pub fn read_marks(&self, last: Option<u64>) -> Option<(u64, Vec<(GroupId, ReadMarks)>)> {
        let SettingsBackups { own, recalls, .. } = &self.settings_backups;
        let all = own.groups.iter().map(|(&id, it)| (id, it.read.clone()));
        (self.cx.lives.has_lost_one() && last != Some(*recalls)).then(|| (*recalls, all.collect()))
    }
}

/// By backup holder: its life when it last answered, and the copy that it then had.
type BackupHolders = BTreeMap<PersonId, (Life, CopyId)>;

/// What a copy has. It names its backup holder, so that one can't pass for several.
type Contents = (PersonId, SettingsBackup, Heard, Rest, Past);
type Rest = (Marks, PlacedMarks, enrolled::List);
/// The tails, and how far deleted groups had been shown.
type Past = (Vec<(GroupId, Tail)>, Vec<bygones::Count>);

/// What copies are sealed under.
const LABEL: &str = "settings backup";

/// This node's settings backup, and those of others.
pub struct SettingsBackups {
    /// All but the words on groups, which [`Consent`] has.
    own: SettingsBackup,
    safe: Safe,
    backup_holders: BackupHolders,
    /// Those who were last sent a copy. Nobody else's answer counts.
    asked: Vec<PersonId>,
    /// When copies next go out, unless all backup holders have the latest; and the wait after that.
    due_at: Option<Instant>,
    wait: Duration,
    /// How often that wait has been at its longest, so that others are asked each time.
    turns: u64,
    /// How many people were fit to hold one, when there were last too few holders.
    fit: usize,
    /// When to see whether a colleague's group has yet to be accepted, or a leave to be heard. Either is then worth copies.
    review_at: Option<Instant>,
    /// Whether the next copies go out even if the air is short.
    is_pressing: bool,
    /// Whether the last had anything that is on no other disk.
    is_unique: bool,
    /// How long the last copies take at [`tuning::SETTINGS_BACKUP_BYTES_PER_S`].
    rest: Duration,
    /// Answers that a sync has yet to make true, each of the life in which it was given.
    answers: BTreeMap<PersonId, (SyncMark, Life, Deposit)>,
    /// Those whom the user has blocked or unblocked in this run, which is later than any copy.
    decided: BTreeSet<PersonId>,
    /// The same for those reported lost or found.
    reported: BTreeSet<PersonId>,
    /// Those of whom a copy has brought such a word, which the groups have yet to hear.
    recalled: Vec<PersonId>,
    /// Those who have handed back a copy in this run.
    witnesses: BTreeSet<PersonId>,
    /// Whether any of their copies has had the user's word on all groups.
    has_all_words: bool,
    /// How many copies have brought news in this run.
    recalls: u64,
}

impl SettingsBackups {
    pub fn load(records: &Records, now: Instant, consent: &Consent) -> SettingsBackups {
        let blocks = records.scan(&key("block"), usize::MAX).into_iter().collect();
        let groups = records.scan(&key("group"), usize::MAX).into_iter().collect();
        let reports = records.scan(&key("report"), usize::MAX).into_iter().collect();
        let mut own = SettingsBackup { blocks, groups, reports, ..SettingsBackup::default() };
        for person in reported::all(records) {
            own.reports.entry(person).or_insert(Block { is_blocked: true, ..Block::default() });
        }
        for person in consent.blocks.all() {
            let name = records.get(&consent::blocks::name_key(person));
            own.blocks.entry(person).or_insert(Block { stamp: 0, is_blocked: true, name });
        }
        SettingsBackups {
            own,
            safe: Safe::load(records),
            backup_holders: records.get(&key("trustees")).unwrap_or_default(),
            asked: Vec::new(),
            due_at: Some(now + tuning::SETTINGS_BACKUP_LEISURE),
            wait: tuning::SETTINGS_BACKUP_WAITS.0,
            turns: 0,
            fit: usize::MAX,
            review_at: None,
            is_unique: false,
            rest: Duration::ZERO,
            is_pressing: false,
            answers: BTreeMap::new(),
            decided: BTreeSet::new(),
            reported: BTreeSet::new(),
            recalled: Vec::new(),
            witnesses: BTreeSet::new(),
            has_all_words: false,
            recalls: 0,
        }
    }

    /// The user has shut someone or something out, or undone that. It is rare, and is on no other disk.
    fn insist(&mut self, now: Instant) {
        self.is_pressing = true;
        self.hasten(now);
    }

    /// Something is worth copies as soon as there is air for them.
    fn hasten(&mut self, now: Instant) {
        (self.due_at, self.wait) = (Some(now), tuning::SETTINGS_BACKUP_WAITS.0);
    }

    /// The user has marked an entry, and may mark more.
    pub fn send_soon(&mut self, now: Instant) {
        let at = now + tuning::SETTINGS_BACKUP_WAITS.0.max(self.rest);
        self.due_at = Some(self.due_at.map_or(at, |it| it.min(at)));
    }

    /// The user has blocked someone, or unblocked them.
    pub fn note_block(&mut self, cx: &mut Context, person: PersonId, is_blocked: bool) {
        let stamp = Block::stamp_after(self.own.blocks.get(&person), cx.unix_s);
        let name = cx.records.get(&consent::blocks::name_key(person));
        self.put_block(cx, person, Block { stamp, is_blocked, name });
        self.decided.insert(person);
        self.insist(cx.now);
    }

    /// Takes what any frame has for it.
    pub fn on_frame(
        &mut self,
        cx: &mut Context,
        groups: &mut Groups,
        consent: &mut Consent,
        peer: PersonId,
        frame: &Frame,
    ) {
        match frame {
            Frame::Talk(_, Talk::Hello(Hello { reminder: Some(it), .. })) => {
                let life = it.run.life();
                self.safe.on_life(peer, life);
                self.safe.poll(cx);
                if self.backup_holders.get(&peer).is_some_and(|it| it.0 != life) {
                    self.backup_holders.remove(&peer);
                    cx.records.put(&key("trustees"), &self.backup_holders);
                    if self.is_unique {
                        self.send_soon(cx.now)
                    } else {
                        self.send_at_leisure(cx.now)
                    }
                }
            }
            Frame::Bulletin(_)
                if cx.spread.has_chosen(peer) && !papers::has_heard(&cx.records, peer) =>
            {
                self.send_at_leisure(cx.now);
            }
            Frame::SettingsBackup(life, deposit) if !cx.organisation.is_revoked(peer) => {
                if let Some(answer) = self.on_deposit(cx, groups, consent, (peer, *life), deposit) {
                    self.answers
                        .insert(peer, (cx.records.sync_soon(), cx.lives.mark.life(), answer));
                }
            }
            _ => {}
        }
    }

    /// Sends the answers that are true by now.
    pub fn on_synced(&mut self, cx: &mut Context) {
        let due = self.answers.extract_if(.., |_, (mark, ..)| cx.records.is_synced(*mark));
        Vec::from_iter(due)
            .into_iter()
            .for_each(|(peer, (_, life, answer))| say(cx, peer, life, answer));
    }

    /// Gives the rest of the node what copies have brought.
    pub fn hand_on(&mut self, cx: &mut Context, groups: &mut Groups, consent: &mut Consent) {
        self.recalled.drain(..).for_each(|person| groups.on_report(cx, person));
        if !self.witnesses.is_empty() {
            // One backup holder may serve an old copy, and one who has not been heard may have a newer.
            let is_sure = self.witnesses.len() > 1 && !groups.iter().any(|it| it.is_in_doubt());
            for (&person, block) in &self.own.blocks {
                consent.blocks.recall(
                    &mut cx.records,
                    person,
                    block,
                    (is_sure, self.has_all_words),
                );
            }
            self.witnesses.retain(|_| !is_sure);
        }
    }

    /// Members may have come or gone. A backup holder who has gone is replaced, and so is one who was lacking.
    /// One who is only down may be asleep, and is replaced at leisure.
    pub fn review_holders(&mut self, cx: &Context, groups: &Groups) {
        if self.backup_holders.keys().any(|&it| !groups.is_with(cx.me, it)) {
            if self.is_unique { self.hasten(cx.now) } else { self.send_at_leisure(cx.now) }
        } else if self.is_unique
            && self.backup_holders.len() < tuning::BACKUP_HOLDERS
            && self.asked.is_empty()
        {
            let fit = cx.view().in_reach().filter(|&it| is_fit(cx, groups, &self.own, it)).count();
            (std::mem::replace(&mut self.fit, fit) < fit).then(|| self.hasten(cx.now));
        }
    }

    /// Sends what is due.
    pub fn poll(&mut self, cx: &mut Context, groups: &Groups, consent: &mut Consent) {
        for (id, change) in consent.take_changes() {
            match change {
                Change::Deleted => self.insist(cx.now),
                Change::Accepted => self.hasten(cx.now),
                Change::Detail => {}
                Change::Left => {
                    _ = self.review_at.get_or_insert(cx.now + tuning::SETTINGS_BACKUP_WAITS.0)
                }
                Change::Vouched => {
                    // Others can make any number of those, so long copies keep to their rate.
                    let rest = self.rest.saturating_sub(tuning::SETTINGS_BACKUP_LEISURE);
                    self.review_at.get_or_insert(cx.now + tuning::SETTINGS_BACKUP_WAITS.0 + rest);
                    continue;
                }
            }
            let notes = self.own.groups.entry(id).or_default();
            notes.stamp = cx.unix_s;
            cx.records.put(&key("group").and(id.0), &(id, notes));
            self.send_at_leisure(cx.now);
        }
        let is_due = self.review_at.take_if(|at| *at <= cx.now).is_some();
        if std::mem::take(&mut cx.has_new_tail)
            || is_due
                && consent.words().iter().any(|(&id, it)| {
                    it.is_only_given() || it.given_up.is_some() && replay::has_leave(cx, id)
                })
        {
            self.hasten(cx.now);
        }
        self.safe.poll(cx);
        let has_air = || cx.view().has_room(Demand::Deferrable) && !cx.view().is_congested();
        if self.due_at.is_some_and(|at| at <= cx.now) && (self.is_pressing || has_air()) {
            self.is_pressing = false;
            self.send(cx, groups, consent);
        }
    }

    /// Returns the answer, if one is due.
    fn on_deposit(
        &mut self,
        cx: &mut Context,
        groups: &mut Groups,
        consent: &mut Consent,
        (peer, life): (PersonId, Life),
        deposit: &Deposit,
    ) -> Option<Deposit> {
        match deposit {
            Deposit::Keep(copy) => {
                let is_colleague = |it| groups.is_with(cx.me, it);
                let is_kept = self.safe.keep(&mut cx.records, (peer, life), copy, is_colleague);
                return is_kept.then(|| Deposit::Kept(id_of(copy)));
            }
            Deposit::Yours(copy) => {
                let (backup_holder, copy, heard, (marks, mut placed, people), past) =
                    open(&cx.identity, copy)?;
                (backup_holder == peer).then(|| self.merge(cx, consent, copy))?;
                let is_kept = |id| !consent.word(id).is_deleted();
                // The papers may be from before it had first heard them.
                let mut met = papers::strangers(&cx.records);
                met.retain(|it| heard.contains(&codec::prefix(&it.0)));
                cx.await_colleagues(met);
                for (group, marks) in marks.into_iter().filter(|it| is_kept(it.0)) {
                    for (entry, mark) in marks {
                        activities::take(&mut cx.records, (group, entry), mark);
                    }
                }
                placed.retain(|&group, _| is_kept(group));
                placed_marks::keep(&mut cx.records, placed);
                enrolled::recall(&mut cx.records, people);
                recall_past(cx, groups, consent, past);
                self.witnesses.insert(peer);
                self.hand_on(cx, groups, consent);
                consent.follow_all(cx, groups);
                cx.backup_holders.on_copy(&mut cx.records, cx.own.profile().card, peer);
                groups.settle_woken(cx);
                return Some(Deposit::Taken);
            }
            Deposit::Kept(id) if self.asked.contains(&peer) => {
                self.asked.retain(|&it| it != peer);
                self.backup_holders.insert(peer, (life, *id));
                if self.asked.is_empty() && self.due_at > Some(cx.now) {
                    (self.due_at, self.wait) = (None, tuning::SETTINGS_BACKUP_WAITS.0);
                    self.send_at_leisure(cx.now);
                }
                cx.records.put(&key("trustees"), &self.backup_holders);
            }
            Deposit::Taken => self.safe.on_taken(cx, peer, life),
            Deposit::Kept(_) => {}
        }
        None
    }

    /// The marks for a copy. A backup holder's would outlast an expiry, so it has no ID from a group that has one.
    fn marks(
        &self,
        cx: &mut Context,
        groups: &Groups,
        own: &SettingsBackup,
        consent: &Consent,
    ) -> (Marks, PlacedMarks) {
        let ids = self.own.groups.keys().chain(consent.words().keys()).copied();
        let ids = BTreeSet::from_iter(ids.chain(groups.ids()));
        let mut all = Vec::new();
        for id in ids.into_iter().filter(|&id| !consent.word(id).is_deleted()) {
            // Nothing is known of one that is only on the disk.
            let may_expire = groups.get(id).map_or(groups.is_on_disk(id), |it| it.is_expiring());
            if may_expire || placed_marks::has_any(&cx.records, id) {
                let placed = placed_marks::all(&mut cx.records, id);
                all.extend(placed.into_iter().map(|it| (it.1, id, Marked::At(it.0))));
            }
            if !may_expire {
                let words = activities::words(&cx.records, id);
                all.extend(words.into_iter().map(|it| (it.1, id, Marked::Entry(it.0))));
            }
        }
        placed_marks::fit(own, all)
    }

    fn merge(&mut self, cx: &mut Context, consent: &mut Consent, copy: SettingsBackup) {
        self.has_all_words |= !copy.lacks_words;
        copy.words.into_iter().for_each(|(id, word)| consent.recall(cx, id, word));
        for (id, notes) in copy.groups {
            self.recalls += u64::from(self.raise(cx, id, notes));
        }
        for (person, block) in copy.blocks {
            let has_decided = self.decided.contains(&person);
            if let Some(block) = block.over(self.own.blocks.get(&person), has_decided) {
                self.put_block(cx, person, block);
            }
        }
        for (person, report) in copy.reports {
            let has_decided = self.reported.contains(&person);
            if let Some(report) = report.over(self.own.reports.get(&person), has_decided) {
                self.put_report(cx, person, report);
                self.recalled.push(person);
            }
        }
    }

    fn put_report(&mut self, cx: &mut Context, person: PersonId, report: Block) {
        cx.records.put(&key("report").and(person.0), &(person, &report));
        reported::note(&mut cx.records, person, report.is_blocked);
        self.own.reports.insert(person, report);
        self.send_at_leisure(cx.now);
    }

    fn put_block(&mut self, cx: &mut Context, person: PersonId, block: Block) {
        cx.records.put(&key("block").and(person.0), &(person, &block));
        self.own.blocks.insert(person, block);
        self.send_at_leisure(cx.now);
    }

    fn raise(&mut self, cx: &mut Context, id: GroupId, notes: Notes) -> bool {
        let own = self.own.groups.entry(id).or_default();
        let is_new = own.merge(notes);
        if is_new {
            cx.records.put(&key("group").and(id.0), &(id, own));
            self.send_at_leisure(cx.now);
        }
        is_new
    }

    fn send_at_leisure(&mut self, now: Instant) {
        self.due_at.get_or_insert(now + tuning::SETTINGS_BACKUP_LEISURE.max(self.rest));
    }

    /// Says when copies are next looked at, after a round of them.
    fn plan_next(&mut self, cx: &Context, has_any: bool, is_put_off: bool) {
        let is_done = self.asked.is_empty() && self.backup_holders.len() >= tuning::BACKUP_HOLDERS;
        // A new shift takes no copy until it has accepted the group, so the first tries are quick.
        let is_unheld = self.is_unique
            && self.backup_holders.is_empty()
            && self.wait < tuning::SETTINGS_BACKUP_LEISURE;
        let wait = if is_unheld { self.wait } else { self.wait.max(self.rest) }
            + self.wait * u32::from(is_put_off) * u32::from(cx.me.0[0]) / 64;
        self.due_at = (!is_done && has_any).then_some(cx.now + wait);
        self.is_unique.then(|| self.send_at_leisure(cx.now));
        tracing::debug!(
            self.is_unique,
            asked = self.asked.len(),
            ?wait,
            "the settings backup is looked at"
        );
        self.turns += u64::from(self.wait == tuning::SETTINGS_BACKUP_LEISURE);
        self.wait = (2 * self.wait).min(tuning::SETTINGS_BACKUP_LEISURE);
    }

    /// Sends the latest copy to the backup holders who lack it, and to colleagues in reach in place of those who are gone.
    fn send(&mut self, cx: &mut Context, groups: &Groups, consent: &Consent) {
        let own = SettingsBackup { words: consent.words().clone(), ..self.own.clone() }.abridged();
        let heard = cx.spread.contacts.iter().filter(|&&it| papers::has_heard(&cx.records, it));
        let heard = BTreeSet::from_iter(heard.map(|it| codec::prefix(&it.0)));
        let heard = Heard::from_iter(heard.into_iter().take(tuning::CONTACTS));
        let marks = self.marks(cx, groups, &own, consent);
        let taken = codec::encode(&(&own, &marks)).len() + size_of::<u16>();
        let room = &mut tuning::MOST_SETTINGS_BACKUP_BYTES.saturating_sub(taken);
        let rest: Rest = (marks.0, marks.1, codec::fitting(enrolled::all(&cx.records), room));
        let tails = replay::some(cx, |id| consent.word(id).given_up.is_some());
        let mut deleted = Vec::from_iter(own.words.iter().filter(|it| it.1.given_up.is_some()));
        deleted.sort_by_key(|it| std::cmp::Reverse(it.1.stamp));
        let shown = deleted.into_iter().flat_map(|it| bygones::list(&cx.records, *it.0));
        let past: Past = (tails, codec::fitting(shown, room));
        let has_any =
            own != SettingsBackup::default() || rest != Rest::default() || !past.0.is_empty();
        self.is_unique = !(own.blocks.is_empty() && own.reports.is_empty() && past.0.is_empty())
            || own.words.values().any(|it| it.deleted_seat().is_some());
        let short = old_copies::Short::of(cx.me, &own, (&heard, &rest, &past));
        let copy_for = |cx: &Context, backup_holder| match &short {
            Some(short) => short.seal(&cx.identity, backup_holder),
            None => Bytes::from(
                cx.identity.seal_for_self(LABEL, &(backup_holder, &own, &heard, &rest, &past)),
            ),
        };
        let is_fit = |it| is_fit(cx, groups, &self.own, it);
        self.backup_holders.retain(|&it, _| is_fit(it) && !self.asked.contains(&it));
        let mut others = Vec::from_iter(
            cx.view().in_reach().filter(|&it| is_fit(it) && !self.backup_holders.contains_key(&it)),
        );
        let fit = self.backup_holders.len() + others.len();
        if std::mem::replace(&mut self.fit, fit) < fit
            && self.is_unique
            && self.backup_holders.is_empty()
        {
            self.wait = tuning::SETTINGS_BACKUP_WAITS.0;
        }
        others.sort_by_cached_key(|it| {
            codec::hash::<8, _>("trustee", &(cx.me, it, self.wait.as_secs() + self.turns))
        });
        others.truncate(tuning::BACKUP_HOLDERS.saturating_sub(self.backup_holders.len()));
        // A whole site begins together, and its first copies would fill its link for seconds.
        let is_early = |it: &mut PersonId| {
            self.wait == tuning::SETTINGS_BACKUP_WAITS.0 && cx.view().is_abroad(*it)
        };
        let is_put_off = others.extract_if(.., is_early).count() > 0;
        let behind =
            self.backup_holders.iter().filter(|&(&it, kept)| kept.1 != id_of(&copy_for(cx, it)));
        self.asked = behind.map(|(&it, _)| it).chain(others).filter(|_| has_any).collect();
        let bytes = short
            .as_ref()
            .map_or_else(|| codec::encode(&(&own, &rest, &past)).len(), |it| it.bytes());
        self.rest = Duration::from_secs(
            (bytes * tuning::BACKUP_HOLDERS / tuning::SETTINGS_BACKUP_BYTES_PER_S) as u64,
        );
        self.plan_next(cx, has_any, is_put_off);
        for backup_holder in self.asked.clone() {
            say(
                cx,
                backup_holder,
                cx.lives.mark.life(),
                Deposit::Keep(copy_for(cx, backup_holder)),
            );
        }
    }
}

fn open(identity: &Identity, copy: &Bytes) -> Option<Contents> {
    identity.open_own(LABEL, copy).or_else(|| old_copies::open(identity, copy))
}

fn recall_past(cx: &mut Context, groups: &mut Groups, consent: &Consent, (mut tails, shown): Past) {
    for (id, tail) in &mut tails {
        // Once the doubt has ended, the user may have gone on in that seat. They are then asked.
        let is_late = groups.get(*id).is_ok_and(|it| !it.is_in_doubt());
        if is_late || consent.word(*id).given_up.is_none_or(|it| it.is_over) {
            tail.drop_leave(cx.me);
        }
    }
    let ids = BTreeSet::from_iter(tails.iter().map(|it| it.0).chain(shown.iter().map(|it| it.0)));
    tails.into_iter().for_each(|(id, tail)| replay::recall(cx, id, tail));
    let news = shown.into_iter().filter(|&it| bygones::recall(&mut cx.records, it));
    for id in BTreeSet::from_iter(news.map(|it| it.0)) {
        bygones::delete_again(&mut cx.records, id);
    }
    ids.into_iter().for_each(|id| _ = groups.with(cx, id, Group::on_settings_backup));
}

/// Whether someone is to be given a copy.
fn is_fit(cx: &Context, groups: &Groups, own: &SettingsBackup, person: PersonId) -> bool {
    groups.is_with(cx.me, person)
        && cx.view().reach(person) != Reach::Down
        && ![&own.blocks, &own.reports]
            .iter()
            .any(|it| it.get(&person).is_some_and(|it| it.is_blocked))
}

fn id_of(copy: &Bytes) -> CopyId {
    codec::hash("keepsake", copy)
}

fn key(name: &str) -> Key {
    Key::own(Table::SettingsBackup).and(name)
}
