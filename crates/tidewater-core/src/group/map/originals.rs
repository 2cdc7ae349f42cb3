//! Each member's last fix as they signed it, kept for those who could read its push and have missed it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{
    context::Context,
    epochs::roster::{Roster, RosterHash},
    ids::{GroupId, PersonId, Run},
    messages::fix::SignedFix,
    records::{Key, Records, Table},
    time::{Instant, Now},
    tuning,
};

/// One member's.
#[derive(Serialize, Deserialize)]
pub(crate) struct Row {
    fix: SignedFix,
    /// Their roster has a row of its own, which most fixes share.
    readers: RosterHash,
    /// How long after its push this node took it,
    delay_s: u32,
    /// and this node's run and both of its clocks then.
    taken: (Run, u64, u64),
}

/// A fix, and what has to go with it.
pub struct Original {
    pub fix: SignedFix,
    pub pushed_s_ago: u32,
    /// Those who could read its push. Nobody else is given it.
    pub readers: Roster,
}

impl Original {
    /// For how long it may yet be kept. A repeat gives a location no new life.
    ///
    /// Word of hiding has no place in it, and must outlast a location from before the time to keep was shortened.
    pub fn left(&self) -> Duration {
        let keep_s = self.fix.word.and(self.fix.keep_s).unwrap_or(u32::MAX).min(tuning::FIX_LIFE_S);
        Duration::from_secs(keep_s.saturating_sub(self.age_s()).into())
    }

    /// How long ago its location was found, or its author hid.
    pub fn age_s(&self) -> u32 {
        self.pushed_s_ago.saturating_add(self.fix.word.map_or(0, |it| it.1))
    }
}

/// One group's.
pub struct Originals {
    group: GroupId,
    loaded_at: Instant,
    /// By author: the fix's count, and its readers.
    index: BTreeMap<PersonId, (u32, Roster)>,
    /// The peers who are known to lack none of these.
    level: BTreeSet<PersonId>,
}

impl Originals {
    pub fn load(group: GroupId, records: &Records, now: Instant) -> Originals {
        let rosters = records.scan::<Roster>(&rosters(group), usize::MAX);
        let rosters = BTreeMap::from_iter(rosters.into_iter().map(|it| (it.hash(), it)));
        let entry = |Row { fix, readers, .. }| {
            (fix.author, (fix.number.count, rosters.get(&readers).cloned().unwrap_or_default()))
        };
        let index = records.scan(&all(group), usize::MAX).into_iter().map(entry).collect();
        Originals { group, loaded_at: now, index, level: BTreeSet::new() }
    }

    /// Keeps one in place of its author's last.
    pub fn keep(&mut self, cx: &mut Context, original: Original) {
        let Original { fix, pushed_s_ago: delay_s, readers } = original;
        let (author, hash) = (fix.author, readers.hash());
        let known = self.index.values().map(|it| &it.1).find(|&it| *it == readers).cloned();
        if known.is_none() {
            cx.records.put(&rosters(self.group).and(hash), &readers);
        }
        let last = self.index.insert(author, (fix.number.count, known.unwrap_or(readers)));
        let row = Row { fix, readers: hash, delay_s, taken: (cx.run, cx.now.0, cx.unix_s) };
        cx.records.put(&all(self.group).and(author.0), &row);
        last.inspect(|it| self.release(cx, &it.1));
        self.level.clear();
    }

    pub fn get(&self, cx: &Context, author: PersonId) -> Option<Original> {
        let readers = self.index.get(&author)?.1.clone();
        let Row { fix, delay_s, taken, .. } = cx.records.get(&all(self.group).and(author.0))?;
        let now = Now { instant: cx.now, unix_s: cx.unix_s };
        let kept_s = now.since(taken, (cx.run, self.loaded_at)).as_secs();
        let pushed_s_ago = delay_s.saturating_add(kept_s.try_into().unwrap_or(u32::MAX));
        Some(Original { fix, pushed_s_ago, readers })
    }

    /// Erases those whose time is up or whose author is out, and says when the next one's is.
    pub fn sweep(
        &mut self,
        cx: &mut Context,
        stands: impl Fn(PersonId) -> bool,
    ) -> Option<Instant> {
        let mut lives = Vec::new();
        for author in Vec::from_iter(self.index.keys().copied()) {
            let left = self.get(cx, author).filter(|_| stands(author)).map(|it| it.left());
            match left.filter(|it| !it.is_zero()) {
                Some(left) => lives.push(cx.now + left),
                None => self.erase(cx, author),
            }
        }
        lives.into_iter().min()
    }

    pub fn erase(&mut self, cx: &mut Context, author: PersonId) {
        if let Some((_, readers)) = self.index.remove(&author) {
            cx.records.erase_all(&all(self.group).and(author.0));
            self.release(cx, &readers);
        }
    }

    /// Deletes a roster's row, unless some fix still has those readers.
    fn release(&self, cx: &mut Context, readers: &Roster) {
        if self.index.values().all(|it| it.1 != *readers) {
            cx.records.delete(&rosters(self.group).and(readers.hash()));
        }
    }

    pub fn count_of(&self, author: PersonId) -> Option<u32> {
        self.index.get(&author).map(|it| it.0)
    }

    /// The authors and counts of all.
    pub fn counts(&self) -> impl Iterator<Item = (PersonId, u32)> {
        self.index.iter().map(|(&author, it)| (author, it.0))
    }

    /// The authors and counts of those that this person may read.
    pub fn counts_for(&self, reader: PersonId) -> impl Iterator<Item = (PersonId, u32)> {
        let readable = self.index.iter().filter(move |(_, it)| it.1.lists(reader));
        readable.map(|(&author, it)| (author, it.0))
    }

    /// Whether a peer may lack one that it may read.
    pub fn may_be_lacked_by(&self, peer: PersonId) -> bool {
        !self.level.contains(&peer) && self.counts_for(peer).next().is_some()
    }

    /// A peer has shown that it lacks none.
    pub fn on_level(&mut self, peer: PersonId) {
        self.level.insert(peer);
    }

    /// A peer may have lost what it had.
    pub fn on_restarted(&mut self, peer: PersonId) {
        self.level.remove(&peer);
    }
}

fn all(group: GroupId) -> Key {
    Key::of(Table::Fix, group).and("signed")
}

fn rosters(group: GroupId) -> Key {
    Key::of(Table::Fix, group).and("readers")
}
