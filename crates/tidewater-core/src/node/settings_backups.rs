//! This node's own [settings backup](crate::settings_backup): noting what the user does, leaving copies of that with
//! its *backup holders*, and acting on those that come back.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{
    Node,
    consent::{self, Consent},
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
            self.settings_backups.note(&mut self.cx, group, Notes { read, ..Notes::default() });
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

/// What a copy has. It may end after any part, as those of earlier releases do, and the rest is then empty.
type Contents = ((PersonId, SettingsBackup, Heard), (Marks, PlacedMarks, enrolled::List), Past);

/// The seats that release 0.3.0 named in place of tails, the tails, and how far deleted groups had been shown.
type Past = (Vec<(GroupId, PersonId, u32)>, Vec<(GroupId, Tail)>, Vec<bygones::Count>);

/// This node's settings backup, and those of others.
pub struct SettingsBackups {
    own: SettingsBackup,
    safe: Safe,
    backup_holders: BackupHolders,
    /// Those who were last sent a copy. Nobody else's answer counts.
    asked: Vec<PersonId>,
    /// When copies next go out, unless all backup holders have the latest; and the wait after that.
    due_at: Option<Instant>,
    wait: Duration,
    /// Whether the next copies go out even if the air is short.
    is_pressing: bool,
    /// How long the last copies take at [`tuning::SETTINGS_BACKUP_BYTES_PER_S`].
    rest: Duration,
    /// Answers that a sync has yet to make true.
    answers: BTreeMap<PersonId, (SyncMark, Deposit)>,
    /// Those whom the user has blocked or unblocked in this run, which is later than any copy.
    decided: BTreeSet<PersonId>,
    /// The same for those reported lost or found.
    reported: BTreeSet<PersonId>,
    /// Those of whom a copy has brought such a word, which the groups have yet to hear.
    recalled: Vec<PersonId>,
    /// Those who have handed back a copy in this run.
    witnesses: BTreeSet<PersonId>,
    /// How many copies have brought news in this run.
    recalls: u64,
}

impl SettingsBackups {
    pub fn load(records: &Records, now: Instant, consent: &Consent) -> SettingsBackups {
        let blocks = records.scan(&key("block"), usize::MAX).into_iter().collect();
        let groups = records.scan(&key("group"), usize::MAX).into_iter().collect();
        let reports = records.scan(&key("report"), usize::MAX).into_iter().collect();
        let mut own = SettingsBackup { blocks, groups, reports };
        for person in reported::all(records) {
            own.reports.entry(person).or_insert(Block { is_blocked: true, ..Block::default() });
        }
        for person in consent.blocked() {
            let name = records.get(&consent::blocked_name_key(person));
            own.blocks.entry(person).or_insert(Block { stamp: 0, is_blocked: true, name });
        }
        SettingsBackups {
            own,
            safe: Safe::load(records),
            backup_holders: records.get(&key("trustees")).unwrap_or_default(),
            asked: Vec::new(),
            due_at: Some(now + tuning::SETTINGS_BACKUP_LEISURE),
            wait: tuning::SETTINGS_BACKUP_WAITS.0,
            is_pressing: false,
            rest: Duration::ZERO,
            answers: BTreeMap::new(),
            decided: BTreeSet::new(),
            reported: BTreeSet::new(),
            recalled: Vec::new(),
            witnesses: BTreeSet::new(),
            recalls: 0,
        }
    }

    /// The user has shut someone or something out, or undone that. It is rare, and is on no other disk.
    pub fn insist(&mut self, now: Instant) {
        self.is_pressing = true;
        self.hasten(now);
    }

    /// Something is worth copies as soon as there is air for them.
    pub fn hasten(&mut self, now: Instant) {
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
        let name = cx.records.get(&consent::blocked_name_key(person));
        self.put_block(cx, person, Block { stamp, is_blocked, name });
        self.decided.insert(person);
        self.insist(cx.now);
    }

    /// Takes what any frame has for it.
    pub fn on_frame(
        &mut self,
        cx: &mut Context,
        groups: &mut Groups,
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
                    self.send_at_leisure(cx.now);
                }
            }
            Frame::Bulletin(_)
                if cx.spread.has_chosen(peer) && !papers::has_heard(&cx.records, peer) =>
            {
                self.send_at_leisure(cx.now);
            }
            Frame::SettingsBackup(life, deposit) if !cx.organisation.is_revoked(peer) => {
                if let Some(answer) = self.on_deposit(cx, groups, (peer, *life), deposit) {
                    self.answers.insert(peer, (cx.records.sync_soon(), answer));
                }
            }
            _ => {}
        }
    }

    /// Sends the answers that are true by now.
    pub fn on_synced(&mut self, cx: &mut Context) {
        let due = self.answers.extract_if(.., |_, (mark, _)| cx.records.is_synced(*mark));
        Vec::from_iter(due).into_iter().for_each(|(peer, (_, answer))| say(cx, peer, answer));
    }

    /// Brings the settings backup and the node level with each other, and sends what is due.
    pub fn poll(&mut self, cx: &mut Context, groups: &mut Groups, consent: &mut Consent) {
        self.recalled.drain(..).for_each(|person| groups.on_report(cx, person));
        for id in groups.ids() {
            let accepted = groups.get(id).ok().and_then(|it| it.accepted_seat());
            self.note(cx, id, Notes { accepted, ..Notes::default() });
            self.own.groups.get(&id).inspect(|notes| consent.recall_group(cx, groups, id, notes));
        }
        for (id, generation) in consent.seats_given_up() {
            self.note(cx, id, Notes { given_up: Some(generation), ..Notes::default() });
        }
        if groups.iter().filter(|it| self.is_kept(it.id()) && it.note_tail(cx)).count() > 0 {
            self.hasten(cx.now);
        }
        if !self.witnesses.is_empty() {
            // One backup holder may serve an old copy, and one who has not been heard may have a newer.
            let is_sure = self.witnesses.len() > 1 && !groups.iter().any(|it| it.is_in_doubt());
            for (&person, block) in &self.own.blocks {
                consent.recall_block(&mut cx.records, person, block, is_sure);
            }
            self.witnesses.retain(|_| !is_sure);
        }
        self.safe.poll(cx);
        let has_air = || cx.view().has_room(Demand::Deferrable) && !cx.view().is_congested();
        if self.due_at.is_some_and(|at| at <= cx.now) && (self.is_pressing || has_air()) {
            self.is_pressing = false;
            self.send(cx, groups);
        }
    }

    /// Returns the answer, if one is due.
    fn on_deposit(
        &mut self,
        cx: &mut Context,
        groups: &mut Groups,
        (peer, life): (PersonId, Life),
        deposit: &Deposit,
    ) -> Option<Deposit> {
        match deposit {
            Deposit::Keep(copy) => {
                let is_colleague = |it| groups.is_with(cx.me, it);
                let is_kept = self.safe.keep(&mut cx.records, (peer, life), copy, is_colleague);
                return is_kept.then(|| Deposit::Kept(id_of(copy)));
            }
            // A copy names its backup holder, so that one can't pass for several.
            Deposit::Yours(copy) => {
                let ((backup_holder, copy, heard), (marks, mut placed, people), past) =
                    open(&cx.identity, copy)?;
                (backup_holder == peer).then(|| self.merge(cx, copy))?;
                // The papers may be from before it had first heard them.
                let mut met = papers::strangers(&cx.records);
                met.retain(|it| heard.contains(&codec::prefix(&it.0)));
                cx.await_colleagues(met);
                for (group, marks) in marks.into_iter().filter(|it| self.is_kept(it.0)) {
                    for (entry, mark) in marks {
                        activities::take(&mut cx.records, (group, entry), mark);
                    }
                }
                placed.retain(|&group, _| self.is_kept(group));
                placed_marks::keep(&mut cx.records, placed);
                enrolled::recall(&mut cx.records, people);
                recall_past(cx, groups, past);
                self.witnesses.insert(peer);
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

    /// Whether the user has not deleted a group, or has accepted it since.
    fn is_kept(&self, group: GroupId) -> bool {
        self.own
            .groups
            .get(&group)
            .is_none_or(|it| it.given_up.is_none() || it.accepted > it.given_up)
    }

    /// The marks for a copy. A backup holder's would outlast an expiry, so it has no ID from a group that has one.
    fn marks(
        &self,
        cx: &mut Context,
        groups: &Groups,
        own: &SettingsBackup,
    ) -> (Marks, PlacedMarks) {
        let ids = BTreeSet::from_iter(self.own.groups.keys().copied().chain(groups.ids()));
        let mut all = Vec::new();
        for id in ids.into_iter().filter(|&id| self.is_kept(id)) {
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

    fn merge(&mut self, cx: &mut Context, copy: SettingsBackup) {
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

    fn note(&mut self, cx: &mut Context, id: GroupId, notes: Notes) {
        if notes != Notes::default() {
            self.raise(cx, id, Notes { stamp: cx.unix_s, ..notes });
        }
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

    /// Sends the latest copy to the backup holders who lack it, and to colleagues in reach in place of those who are gone.
    fn send(&mut self, cx: &mut Context, groups: &Groups) {
        let own = self.own.abridged();
        let heard = cx.spread.contacts.iter().filter(|&&it| papers::has_heard(&cx.records, it));
        let heard = BTreeSet::from_iter(heard.map(|it| codec::prefix(&it.0)));
        let heard = Heard::from_iter(heard.into_iter().take(tuning::CONTACTS));
        let marks = self.marks(cx, groups, &own);
        let taken = codec::encode(&(&own, &marks)).len() + size_of::<u16>();
        let room = &mut tuning::MOST_SETTINGS_BACKUP_BYTES.saturating_sub(taken);
        let rest = (marks, codec::fitting(enrolled::all(&cx.records), room));
        let tails = replay::some(&mut cx.records, |id| self.is_kept(id));
        let mut deleted = Vec::from_iter(own.groups.iter().filter(|it| it.1.given_up.is_some()));
        deleted.sort_by_key(|it| std::cmp::Reverse(it.1.stamp));
        let shown = deleted.into_iter().flat_map(|it| bygones::list(&cx.records, *it.0));
        let past: Past = (Vec::new(), tails, codec::fitting(shown, room));
        let has_no_past = past.1.is_empty() && past.2.is_empty();
        let has_no_rest = rest == Default::default() && has_no_past;
        let has_any = own != SettingsBackup::default() || !has_no_rest;
        let copy_for = |cx: &Context, backup_holder| match has_no_rest {
            true => {
                Bytes::from(cx.identity.seal_for_self("keepsake", &(backup_holder, &own, &heard)))
            }
            false if has_no_past => Bytes::from(
                cx.identity.seal_for_self("keepsake", &(backup_holder, &own, &heard, &rest)),
            ),
            false => Bytes::from(
                cx.identity.seal_for_self("keepsake", &(backup_holder, &own, &heard, &rest, &past)),
            ),
        };
        let is_fit = |it| {
            groups.is_with(cx.me, it)
                && cx.view().reach(it) != Reach::Down
                && !self.own.blocks.get(&it).is_some_and(|it| it.is_blocked)
                && !self.own.reports.get(&it).is_some_and(|it| it.is_blocked)
        };
        self.backup_holders.retain(|&it, _| is_fit(it) && !self.asked.contains(&it));
        let mut others = Vec::from_iter(
            cx.view().in_reach().filter(|&it| is_fit(it) && !self.backup_holders.contains_key(&it)),
        );
        others.sort_by_cached_key(|it| {
            codec::hash::<8, _>("trustee", &(cx.me, it, self.wait.as_secs()))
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
        let bytes = (codec::encode(&(&own, &rest, &past)).len() - 4) * tuning::BACKUP_HOLDERS;
        self.rest = Duration::from_secs((bytes / tuning::SETTINGS_BACKUP_BYTES_PER_S) as u64);
        let is_done = self.asked.is_empty() && self.backup_holders.len() >= tuning::BACKUP_HOLDERS;
        let wait = self.wait.max(self.rest)
            + self.wait * u32::from(is_put_off) * u32::from(cx.me.0[0]) / 64;
        self.due_at = (!is_done && has_any).then_some(cx.now + wait);
        self.wait = (2 * self.wait).min(tuning::SETTINGS_BACKUP_LEISURE);
        for backup_holder in self.asked.clone() {
            say(cx, backup_holder, Deposit::Keep(copy_for(cx, backup_holder)));
        }
    }
}

/// An empty list is one zero, so zeros stand for the parts that a copy lacks.
fn open(identity: &Identity, copy: &Bytes) -> Option<Contents> {
    let bytes = [identity.open_own_bytes("keepsake", copy)?, vec![0; 8]].concat();
    Some(codec::decode_start(&bytes)?.0)
}

fn recall_past(cx: &mut Context, groups: &mut Groups, (ended, mut tails, shown): Past) {
    let unsigned =
        |(id, person, seat)| (id, Tail { ended: vec![(person, seat)], updates: Vec::new() });
    tails.extend(ended.into_iter().map(unsigned));
    let ids = BTreeSet::from_iter(tails.iter().map(|it| it.0).chain(shown.iter().map(|it| it.0)));
    tails.into_iter().for_each(|(id, tail)| replay::recall(cx, id, tail));
    let news = shown.into_iter().filter(|&it| bygones::recall(&mut cx.records, it));
    for id in BTreeSet::from_iter(news.map(|it| it.0)) {
        bygones::delete_again(&mut cx.records, id);
    }
    ids.into_iter().for_each(|id| _ = groups.with(cx, id, Group::on_settings_backup));
}

fn id_of(copy: &Bytes) -> CopyId {
    codec::hash("keepsake", copy)
}

fn key(name: &str) -> Key {
    Key::own(Table::SettingsBackup).and(name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_copies_of_earlier_releases_open_whole() {
        let (identity, none) = (Identity::from_secret(&[1; 32]), Vec::<()>::new());
        let (backup_holder, person, group) =
            (PersonId([2; 32]), PersonId([3; 32]), GroupId([4; 20]));
        let opened = |copy: Vec<u8>| open(&identity, &copy.into()).expect("it opens");
        let blocks = vec![(person, (7u64, true, Some("Lou")))];

        let (start, ..) =
            opened(identity.seal_for_self("keepsake", &(backup_holder, &blocks, &none)));
        assert_eq!((start.0, start.1.blocks[&person].stamp), (backup_holder, 7), "0.2.0");

        let start = (backup_holder, (&none, &none, &blocks), vec![[5u8; 6]]);
        let rest = ((&none, &none), vec![(person, ("Lou", "Medic"))]);
        let ended = vec![(group, person, 1u32)];
        let (start, rest, past) =
            opened(identity.seal_for_self("keepsake", &(start, rest, &ended)));
        assert_eq!((start.1.reports[&person].stamp, start.2), (7, vec![[5; 6]]), "0.3.0");
        assert_eq!((rest.2[0].0, past.0), (person, ended));
    }
}
