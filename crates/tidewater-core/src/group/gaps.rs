//! Giving up on a message that no disk holds any more, so that its sender's later ones are shown.
//!
//! A message that is skipped and then turns up is shown out of order, so the bar is high. A node
//! keeps everything for as long as it keeps its disk, so a *witness*, who is known to have held it,
//! has to be seen to lack it: no split alone can bring that about. So does everyone else in reach;
//! and those out of reach are given a long time to come back.

use std::collections::{BTreeMap, BTreeSet};

use crate::{context::Context, epochs::Keys, ids::PersonId, messages::Mail, time::Instant, tuning};

struct Gap {
    due_at: Instant,
    asks: u32,
    /// Whether it has outlasted the patience at least once.
    is_overdue: bool,
    /// Those who, since the asking began, have held nothing that this node lacked.
    level: BTreeSet<PersonId>,
}

impl Gap {
    fn new(now: Instant) -> Gap {
        Gap {
            due_at: now + tuning::GAP_PATIENCE,
            asks: 0,
            is_overdue: false,
            level: BTreeSet::new(),
        }
    }
}

/// One group's gaps, by sender.
#[derive(Default)]
pub struct Gaps(BTreeMap<PersonId, Gap>);

impl Gaps {
    pub fn deadline(&self) -> Option<Instant> {
        self.0.values().map(|gap| gap.due_at).min()
    }

    /// Whether some sender's messages have been held back for too long.
    pub fn has_overdue(&self) -> bool {
        self.0.values().any(|gap| gap.is_overdue)
    }

    /// Someone holds the same messages as this node.
    pub fn on_level(&mut self, peer: PersonId) {
        self.0.values_mut().filter(|gap| gap.asks > 0).for_each(|gap| _ = gap.level.insert(peer));
    }

    /// Skips the gaps that nobody can fill, and says whom to ask about the others.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        keys: &mut Keys,
        mail: &mut Mail,
        in_reach: impl Fn(&Context, &Keys) -> Vec<PersonId>,
    ) -> BTreeSet<PersonId> {
        let (now, stalled) = (cx.now, std::mem::take(&mut mail.inbox.stalled));
        self.0.extend(stalled.into_iter().map(|sender| (sender, Gap::new(now))));
        self.0.retain(|&sender, gap| now < gap.due_at || mail.inbox.has_gap(&cx.records, sender));
        let mut asked = BTreeSet::new();
        for (&sender, gap) in self.0.iter_mut().filter(|(_, gap)| gap.due_at <= now) {
            let is_unheard = |person: &PersonId| *person != cx.me && !gap.level.contains(person);
            let has_lost = |witness| keys.book.complete(witness).is_some_and(|p| !is_unheard(&p));
            let witnesses = mail.inbox.witnesses(&cx.records, sender);
            let mut unheard: Vec<_> =
                witnesses.iter().filter_map(|&witness| keys.book.complete(witness)).collect();
            unheard.retain(is_unheard);
            let is_lost = witnesses.into_iter().any(has_lost);
            // The first hellos also ask who reaches the witnesses that this node can't.
            if is_lost || gap.asks == 0 {
                let others: Vec<_> = in_reach(cx, keys).into_iter().filter(is_unheard).collect();
                if is_lost && others.is_empty() {
                    let sources = (&keys.book, &mut keys.keyring, &mail.archive);
                    mail.inbox.skip_gaps(&mut cx.records, now, sources, sender, has_lost);
                }
                unheard.extend(others);
            }
            (gap.asks, gap.due_at) = (gap.asks + 1, now + tuning::RESTLESS_ROUND);
            if gap.asks > tuning::GAP_ASKS {
                *gap = Gap::new(now);
            }
            gap.is_overdue = true;
            asked.extend(unheard);
        }
        asked
    }
}
