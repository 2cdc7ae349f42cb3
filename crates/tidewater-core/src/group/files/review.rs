//! Going through all of a group's files, a few at a time.
//!
//! No duty but a promise is stored, so a node works them out: at its start, whenever the members change or messages
//! expire or are cleared, when there is room for what it has turned away, and each half hour.
//! It audits each half hour too, and when a keeper may have been lost.

use std::collections::BTreeSet;

use super::{
    audits::{self, Round},
    canvass::{Aim, Canvasses},
    debts,
    fetches::{Fetches, Reason},
    handovers::{self, Given},
    promises, ranks,
};
use crate::{
    age::Age,
    codec,
    context::Context,
    copies::{self, Stake},
    files::{catalogue::Entry, vault},
    group::common::Common,
    ids::{FileId, GroupId, PersonId},
    ledger::LedgerDigest,
    messages::{Origin, twins::Place},
    records::Records,
    room::ConsentLevel,
    time::{Instant, earliest},
    tuning,
};

/// One group's reviews.
pub struct Review {
    /// What the duties followed from when one was last asked for.
    seen: Option<(LedgerDigest, ConsentLevel, bool, Vec<Place>)>,
    /// Finds what to fetch and to erase. It waits for no network, so erasure is prompt.
    duties: Walk,
    /// Begins canvasses.
    audits: (Walk, Occasion),
    /// Those who were last cleared. And those who have since lost that or restarted, with when that may next be acted on.
    members: Vec<PersonId>,
    doubted: (BTreeSet<PersonId>, Instant),
    audit_at: Instant,
    /// As it is on the disk.
    round: Option<Round>,
}

enum Occasion {
    Routine,
    /// These may have taken copies with them.
    Loss(BTreeSet<PersonId>),
    Deletion,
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
    pub fn load(cx: &Context, group: GroupId) -> Review {
        let ran = cx.records.ran();
        let round = Round::load(&cx.records, group);
        let left = tuning::AUDIT_INTERVAL
            .saturating_sub(round.map(|it| it.began.get(ran)).unwrap_or_default());
        // Nobody is in reach just after a start.
        let (soonest, after) = (cx.now + tuning::FILE_PATIENCE, round.and_then(|it| it.after));
        let walk = Walk { due_at: after.map(|_| soonest), after, is_outdated: false };
        let (seen, duties, members, doubted) = Default::default();
        let (audits, audit_at) = ((walk, Occasion::Routine), soonest.max(cx.now + left));
        Review { seen, duties, audits, members, doubted, audit_at, round }
    }

    /// When it is next due. A canvass that ends has it polled anyway.
    pub fn deadline(&self, canvasses: &Canvasses) -> Option<Instant> {
        let audits = self.audits.0.due_at.filter(|_| !canvasses.is_busy());
        earliest([self.duties.due_at, audits, self.next_audit_at()])
    }

    /// One walk waits for the last.
    fn next_audit_at(&self) -> Option<Instant> {
        let for_loss = self.doubted.0.first().map(|_| self.doubted.1);
        earliest([Some(self.audit_at), for_loss]).filter(|_| self.audits.0.due_at.is_none())
    }

    pub fn on_restarted(&mut self, peer: PersonId) {
        self.doubted.0.extend(self.members.contains(&peer).then_some(peer));
    }

    pub fn hand_over(&mut self, now: Instant) {
        self.audits.1 = Occasion::Deletion;
        self.audits.0.due_at.get_or_insert(now);
    }

    pub fn poll(
        &mut self,
        cx: &mut Context,
        common: &Common,
        (fetches, canvasses, given): (&mut Fetches, &mut Canvasses, &mut Given),
        have_messages_changed: bool,
    ) {
        let new = Round { began: Age::new(cx.records.ran()), ..Round::default() };
        let mut round = self.round.unwrap_or(new);
        cx.records.keep_counting();
        if fetches.has_room_again(cx) {
            self.duties.ask(cx.now);
        }
        let occasions = promises::occasions(cx, common);
        let has_occasion = !occasions.is_empty();
        if self.seen.iter().flat_map(|it| &it.3).any(|it| !occasions.contains(it)) {
            given.open_all_again();
        }
        let state = (
            common.keys.book.digest(),
            common.quota.consent_level(),
            common.is_dismissed,
            occasions,
        );
        if self.seen.replace(state) != self.seen || have_messages_changed {
            self.duties.ask(cx.now);
            for former in self.members.drain(..).filter(|&it| !common.clears(it)) {
                audits::forget(&mut cx.records, common.id, former);
                self.doubted.0.insert(former);
            }
            let standing = common.keys.book.seats().standing().iter();
            self.members.extend(standing.filter(|&&it| common.clears(it)));
        }
        if self.next_audit_at().is_some_and(|at| at <= cx.now) {
            let next = (BTreeSet::new(), cx.now + tuning::FILE_GRACE);
            self.audits.1 = Occasion::Loss(std::mem::replace(&mut self.doubted, next).0);
            self.audits.0.ask(cx.now);
            if self.audit_at <= cx.now {
                self.audit_at = cx.now + tuning::AUDIT_INTERVAL;
                round = Round { number: round.number + 1, ..new };
                self.audits.1 = Occasion::Routine;
                self.duties.ask(cx.now);
            }
        }
        let is_gone = |records: &Records, origin| match origin {
            Origin::Draft(cursor) => records.logged(cursor).is_none(),
            Origin::Shelf((epoch, ..)) | Origin::Quoted((epoch, ..)) => {
                common.mail.archive.is_expired(records, epoch)
            }
        };
        let entries = self.duties.step(cx, common, tuning::FILES_PER_VISIT);
        let is_relief = !entries.is_empty() && handovers::is_any_for_me(cx, common.id);
        for mut entry in entries {
            let id = entry.label.id();
            let is_expired = !entry.prune(&mut cx.records, is_gone, cx.vault.is_whole(id));
            if let Some(permit) = copies::may_go(is_expired, [Stake::MayRead]) {
                cx.vault.erase(id, permit);
                fetches.forget(id);
                given.forget(id);
                debts::forget(&mut cx.records, common.id, id);
            } else {
                has_occasion.then(|| promises::volunteer(cx, &mut entry));
                cx.vault.settle(&mut cx.records, id);
                let is_given = is_relief && given.note(cx, &entry);
                fetch_if_due(cx, common, fetches, &entry, (false, is_given));
            }
        }
        if !canvasses.is_busy() {
            self.begin_canvasses(cx, common, canvasses, round.number);
        }
        if matches!(self.audits.1, Occasion::Routine) {
            round.after = self.audits.0.after;
        }
        if self.round.replace(round) != Some(round) {
            round.save(&mut cx.records, common.id);
        }
    }

    fn begin_canvasses(
        &mut self,
        cx: &Context,
        common: &Common,
        canvasses: &mut Canvasses,
        round: u64,
    ) {
        for entry in self.audits.0.step(cx, common, tuning::AUDITS_AT_ONCE) {
            let aim = match &self.audits.1 {
                Occasion::Deletion if canvasses.answers_for(cx, common, &entry) => Aim::Leave,
                _ if !cx.vault.is_whole(entry.label.id()) => continue,
                Occasion::Deletion => Aim::Leave,
                _ if !common.clears(cx.me) => continue,
                Occasion::Routine if is_audit_due(cx, common, &entry, round) => Aim::Audit,
                Occasion::Loss(people) if may_have_kept(cx, common, &entry, people) => Aim::Audit,
                _ => continue,
            };
            canvasses.begin(cx.now, entry.label.id(), aim);
        }
    }
}

/// Has a file fetched if the user has asked for it, it is a handover that this node `is_given`, this node is
/// one of its keepers, or it is small.
pub fn fetch_if_due(
    cx: &mut Context,
    common: &Common,
    fetches: &mut Fetches,
    entry: &Entry,
    (is_new, is_given): (bool, bool),
) {
    let label = &entry.label;
    let reason = if cx.vault.is_whole(label.id()) {
        return;
    } else if entry.is_wanted {
        Reason::User
    } else if !ranks::is_welcome(cx, common, entry) {
        return;
    } else if is_given || rank(cx, common, entry) < tuning::KEEPERS {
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
    cx.vault.is_keeper(id) || turn.is_multiple_of(period())
}

/// Whether this node keeps a file, and one of these people ranks near enough to have done so too.
fn may_have_kept(
    cx: &Context,
    common: &Common,
    entry: &Entry,
    people: &BTreeSet<PersonId>,
) -> bool {
    let (id, readers) = (entry.label.id(), ranks::keepers(cx, common, entry));
    let own = readers.iter().take_while(|&&it| it != cx.me).count();
    // Where disks are full, or the file is kept for a handover, a keeper may have any rank.
    let is_by_rank = entry.has_own_message() && cx.vault.fits_easily(&entry.label);
    let bound = readers.get(2 * (own + tuning::KEEPERS)).filter(|_| is_by_rank);
    let bound = bound.map(|&it| ranks::lot(id, it));
    (own < tuning::KEEPERS || cx.vault.is_keeper(id))
        && people.iter().any(|&it| bound.is_none_or(|bound| ranks::lot(id, it) < bound))
}

fn rank(cx: &Context, common: &Common, entry: &Entry) -> usize {
    ranks::keepers(cx, common, entry).iter().take_while(|&&it| it != cx.me).count()
}
