//! The secrets of this node's mail keys in one group.
//!
//! Mail may be weeks on its way, and a refresh erases a leaf's secret at once. So each leaf has a second
//! key, which opens only mail, and whose secret outlasts it. No frame is ever sealed to one, so a refresh
//! is worth as much as before in a group that uses no mail.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Local, leaf::LeafSecret};
use crate::{
    ids::GroupId,
    records::{Key, Records, Table},
    time::Instant,
    tuning,
};

/// One mail key.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct MailKey {
    pub public: [u8; 32],
    /// Boxed, so that a list which grows leaves no copy behind.
    pub secret: Box<LeafSecret>,
    drawn_unix_s: u64,
    /// For how long it is kept. That never grows, since mail that it opens may be about already.
    life_s: u64,
    /// A moment of this run, and its age then.
    #[serde(skip)]
    dated: (Instant, u64),
}

impl MailKey {
    /// By whichever clock says more.
    fn age_s(&self, now: Instant, unix_s: u64) -> u64 {
        let (then, age_then_s) = self.dated;
        age_then_s.saturating_add((now - then).as_secs()).max(unix_s.abs_diff(self.drawn_unix_s))
    }
}

/// All of them, oldest first.
pub(crate) struct MailKeys {
    group: GroupId,
    keys: Vec<MailKey>,
    looked_at: Instant,
}

impl MailKeys {
    pub fn load(group: GroupId, local: &Local) -> MailKeys {
        let mut keys: Vec<MailKey> =
            local.records.get(&Key::of(Table::MailKeys, group)).unwrap_or_default();
        for key in &mut keys {
            key.dated = (local.now, local.unix_s.abs_diff(key.drawn_unix_s));
        }
        MailKeys { group, keys, looked_at: local.now }
    }

    /// The latest first.
    pub fn all(&self) -> impl Iterator<Item = &MailKey> {
        self.keys.iter().rev()
    }

    /// Whether this one is here, and has seven eighths of its life before it.
    pub(super) fn is_fresh(&self, local: &Local, public: [u8; 32]) -> bool {
        let is_young = |it: &MailKey| it.age_s(local.now, local.unix_s) < it.life_s / 8;
        self.all().any(|it| it.public == public && is_young(it))
    }

    /// Keeps a new secret, and returns its public half.
    pub(super) fn add(&mut self, local: &mut Local, secret: LeafSecret) -> [u8; 32] {
        let (public, life_s) = (secret.public(), tuning::MAIL_KEY_LIFE_S);
        self.keys.drain(..(self.keys.len() + 1).saturating_sub(tuning::MOST_MAIL_KEYS));
        let (secret, drawn_unix_s, dated) = (Box::new(secret), local.unix_s, (local.now, 0));
        self.keys.push(MailKey { public, secret, drawn_unix_s, life_s, dated });
        self.save(local.records);
        public
    }

    /// Erases those whose time is up. While messages are kept for only `keep_s`, so are they.
    pub fn expire(&mut self, records: &mut Records, now: (Instant, u64), keep_s: Option<u32>) {
        let (now, unix_s) = now;
        if now - self.looked_at < Duration::from_secs(1) {
            return;
        }
        self.looked_at = now;
        let mut has_changed = false;
        self.keys.retain_mut(|key| {
            let life_s = key.life_s.min(keep_s.map_or(u64::MAX, u64::from));
            let is_kept = key.age_s(now, unix_s) < life_s;
            has_changed |= std::mem::replace(&mut key.life_s, life_s) != life_s || !is_kept;
            is_kept
        });
        if has_changed {
            self.save(records);
        }
    }

    fn save(&self, records: &mut Records) {
        records.replace_secret(&Key::of(Table::MailKeys, self.group), Some(&self.keys));
    }
}
