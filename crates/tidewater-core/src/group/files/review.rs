//! Going through all of a group's files, a few at a time.
//!
//! No duty is stored, so a node works them out: at its start, whenever the members change or messages
//! expire, and each half hour. Only that last kind of review audits.

use super::{
    canvass::{Aim, Canvasses},
    fetches::{Fetches, Reason},
    ranks,
};
use crate::{
    codec,
    context::Context,
    files::{catalogue::Entry, vault},
    group::common::Common,
    ids::FileId,
    ledger::LedgerDigest,
    messages::Origin,
    records::Records,
    room::Footing,
    time::Instant,
    tuning,
};

/// One group's reviews.
pub struct Review {
    /// What the duties followed from when one was last asked for.
    seen: Option<(LedgerDigest, Footing)>,
    /// Finds what to fetch and to erase. It waits for no network, so erasure is prompt.
    duties: Walk,
    /// Begins canvasses, with this aim.
    audits: (Walk, Aim),
    audit_at: Instant,
    /// How many walks there have been for audits.
    round: u64,
}

#[derive(Default)]
struct Walk {
    due_at: Option<Instant>,
    after: Option<FileId>,
    /// Whether another is to follow, since this one has passed some files already.
    is_outdated: bool,
}

impl Walk {
    fn ask(&mut self, now: Instant) {
        self.is_outdated = self.after.is_some();
        self.due_at.get_or_insert(now);
    }

    /// The next few entries, if they are due.
    fn step(&mut self, cx: &Context, common: &Common, count: usize) -> Vec<Entry> {
        if self.due_at.is_none_or(|at| cx.now < at) {
            return Vec::new();
        }
        let page = Entry::page(&cx.records, common.id, self.after, count);
        self.after = page.last().filter(|_| page.len() == count).map(|it| it.label.id());
        let goes_on = self.after.is_some() || std::mem::take(&mut self.is_outdated);
        self.due_at = goes_on.then_some(cx.now + tuning::FILE_PAUSE);
        page
    }
}

impl Review {
    pub fn new(now: Instant) -> Review {
        let (duties, audits) = (Walk::default(), (Walk::default(), Aim::Audit));
        Review { seen: None, duties, audits, audit_at: now + tuning::AUDIT_INTERVAL, round: 0 }
    }

    /// When it is next due. A canvass that ends has it polled anyway.
    pub fn deadline(&self, canvasses: &Canvasses) -> Option<Instant> {
        let audits = self.audits.0.due_at.filter(|_| !canvasses.is_busy());
        crate::time::earliest([self.duties.due_at, audits, Some(self.audit_at)])
    }

    pub fn hand_over(&mut self, now: Instant) {
        self.audits.1 = Aim::Leave;
        self.audits.0.due_at.get_or_insert(now);
    }

    pub fn poll(
        &mut self,
        cx: &mut Context,
        common: &Common,
        (fetches, canvasses): (&mut Fetches, &mut Canvasses),
        has_erased: bool,
    ) {
        let state = (common.keys.book.digest(), common.quota.footing());
        if self.seen.replace(state) != Some(state) || has_erased || self.audit_at <= cx.now {
            self.duties.ask(cx.now);
        }
        let (audits, aim) = &mut self.audits;
        if self.audit_at <= cx.now {
            (self.audit_at, self.round) = (cx.now + tuning::AUDIT_INTERVAL, self.round + 1);
            audits.due_at.get_or_insert(cx.now);
        }
        let is_gone = |records: &Records, origin| match origin {
            Origin::Draft(cursor) => records.logged(cursor).is_none(),
            Origin::Shelf((epoch, ..)) => common.mail.archive.is_expired(records, epoch),
        };
        for mut entry in self.duties.step(cx, common, tuning::FILES_PER_VISIT) {
            if entry.prune(&mut cx.records, is_gone) {
                fetch_if_due(cx, common, fetches, &entry, false);
            } else {
                cx.vault.remove(entry.label.id());
                fetches.forget(entry.label.id());
            }
        }
        if canvasses.is_busy() {
            return;
        }
        for entry in audits.step(cx, common, tuning::AUDITS_AT_ONCE) {
            let id = entry.label.id();
            if cx.vault.is_whole(id)
                && (*aim == Aim::Leave || is_audit_due(cx, common, &entry, self.round))
            {
                canvasses.begin(cx.now, id, *aim);
            }
        }
        if audits.due_at.is_none() {
            *aim = Aim::Audit;
        }
    }
}

/// Has a file fetched if the user has asked for it, this node is one of its keepers, or it is small.
pub fn fetch_if_due(
    cx: &mut Context,
    common: &Common,
    fetches: &mut Fetches,
    entry: &Entry,
    is_new: bool,
) {
    let label = &entry.label;
    let reason = if cx.vault.is_whole(label.id()) {
        return;
    } else if entry.is_wanted {
        Reason::User
    } else if !ranks::is_welcome(cx, common, entry) {
        return;
    } else if rank(cx, common, entry) < tuning::KEEPERS {
        Reason::Keeping
    } else if vault::is_small(label) && (is_new || cx.vault.fits_easily(label)) {
        Reason::Small
    } else {
        return;
    };
    fetches.add(cx.now, label, reason, None);
}

/// A keeper audits each time. Other holders do the more seldom the further down they rank, so that
/// hundreds of them cost no more than two keepers, and yet some notice if all keepers are lost at once.
fn is_audit_due(cx: &Context, common: &Common, entry: &Entry, round: u64) -> bool {
    let id = entry.label.id();
    let period = || (1 + rank(cx, common, entry) / tuning::KEEPERS).pow(2) as u64;
    let turn = round + u64::from(u32::from_le_bytes(codec::prefix(&id.0)));
    common.clears(cx.me) && (cx.vault.is_keeper(id) || turn.is_multiple_of(period()))
}

fn rank(cx: &Context, common: &Common, entry: &Entry) -> usize {
    ranks::readers(cx, common, entry).iter().take_while(|&&it| it != cx.me).count()
}
