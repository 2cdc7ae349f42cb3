//! Fetching the updates that a ledger lacks, and serving them to others.

use std::{cmp::Reverse, collections::VecDeque};

use super::reluctance;
use crate::{
    codec,
    context::Context,
    epochs::Keys,
    ids::{GroupId, PersonId, UpdateId},
    ledger::{Offer, pages::Bookmark},
    link::{Class, Reach},
    time::{Instant, earliest},
    tuning,
    wire::{Talk, Topic},
};

type Digest = crate::ledger::LedgerDigest;

/// A peer whose ledger differs.
#[derive(Clone, Copy, PartialEq)]
pub struct Lead {
    pub peer: PersonId,
    /// Their ledger's digest, if they said it.
    pub digest: Option<Digest>,
    /// The join that they spoke under.
    pub seat: Option<UpdateId>,
}

/// Whose ledger a lead is, the most promising first. After a long split there are dozens, nearly
/// all of them the stale ones of people who are out.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Worth {
    Member,
    /// Someone who has a seat by their own account.
    Claimant,
    Former,
}

impl Lead {
    fn worth(&self, me: PersonId, keys: &Keys) -> Worth {
        let (seats, has_seat) = (keys.book.seats(), self.seat.is_some());
        // A ledger that has this node out is likely to be stale about who else is.
        if seats.stands(self.peer) && (has_seat || seats.stands(me)) {
            Worth::Member
        } else if has_seat {
            Worth::Claimant
        } else {
            Worth::Former
        }
    }

    /// A peer who has passed on something that depends on updates which this node lacks.
    pub fn unspoken(peer: PersonId) -> Lead {
        Lead { peer, digest: None, seat: None }
    }
}

/// One group's fetching of updates.
pub struct UpdateFetch {
    group: GroupId,
    leads: Vec<(Lead, Instant)>,
    asking: Option<(Lead, Instant)>,
    /// Those who were given up on. On a bad link theirs may still be the first answer to come.
    overdue: Vec<Lead>,
    awaited: Option<(Lead, Vec<UpdateId>, Instant)>,
    /// When an update last came by the push.
    pub pushed_at: Option<Instant>,
    /// Ledgers of which this node's holds everything.
    contained: VecDeque<Digest>,
    /// Leads that were followed, with this node's digest afterwards. While neither has changed
    /// there is nothing more to be had from them.
    followed: VecDeque<(Lead, Digest)>,
    /// When to forget those, because there may be room by then for what was turned away.
    forget_at: Option<Instant>,
}

impl UpdateFetch {
    pub fn new(group: GroupId) -> UpdateFetch {
        let (leads, asking, overdue, awaited, contained, followed) = Default::default();
        UpdateFetch {
            group,
            pushed_at: None,
            forget_at: None,
            leads,
            asking,
            overdue,
            awaited,
            contained,
            followed,
        }
    }

    /// Whether some peer may have updates that have not been fetched.
    pub fn is_pending(&self) -> bool {
        self.asking.is_some() || !self.leads.is_empty()
    }

    /// Whether one of those peers may still answer. The lost are asked again, but not waited for.
    pub fn is_under_way(&self, cx: &Context) -> bool {
        let mut peers = self.asking.iter().chain(&self.leads).map(|(lead, _)| lead.peer);
        peers.any(|peer| cx.links.reach(peer) != Reach::Lost || cx.is_tunnelled(peer))
    }

    /// Notes a peer's ledger.
    pub fn note(&mut self, cx: &mut Context, keys: &Keys, lead: Lead) {
        if self.forget_at.take_if(|at| *at <= cx.now).is_some() {
            self.followed.clear();
        }
        if self.is_exhausted(cx, keys, lead) {
            return;
        }
        let earlier = self.leads.iter().position(|(known, _)| known.peer == lead.peer);
        let earlier = earlier.map(|at| self.leads.remove(at).1);
        // Right after a change, a difference is mostly more of the same, still on its way.
        let is_stirred =
            self.pushed_at.is_some_and(|at| cx.now - at < cx.trips(tuning::IN_FLIGHT_TRIPS));
        let members = keys.book.seats().standing().len();
        let grace = if is_stirred && members > tuning::DIRECT_MEMBERS {
            cx.trips(tuning::IN_FLIGHT_TRIPS)
        } else {
            Default::default()
        };
        let wait = grace + reluctance(cx, lead.peer, members);
        while self.leads.len() >= 4 * tuning::MOST_DOUBTS {
            let least = |&at: &usize| Reverse(self.leads[at].0.worth(cx.me, keys));
            self.leads.remove((0..self.leads.len()).min_by_key(least).unwrap_or(0));
        }
        self.leads.push((lead, earlier.unwrap_or(cx.now + wait)));
    }

    /// Notes that `lead` knows of these updates. They are probably on their way by the push, so
    /// they are asked for only if they have not come in a while.
    pub fn note_later(&mut self, cx: &Context, lead: Lead, heads: &[UpdateId]) {
        let due_at = self
            .awaited
            .take()
            .map_or(cx.now + cx.trips(tuning::IN_FLIGHT_TRIPS), |awaited| awaited.2);
        self.awaited = Some((lead, heads.to_vec(), due_at));
    }

    /// This node's ledger has changed: it has `grown`, or else some updates have been dropped.
    pub fn on_change(&mut self, digest: Digest, grown: bool) {
        self.contained.truncate(if grown { tuning::REMEMBERED_LEDGERS } else { 0 });
        self.contained.push_front(digest);
        // A ledger that shrinks can come back to an earlier digest, with another seat for this node.
        self.followed.retain(|_| grown);
    }

    /// Whether `peer` was asked. Nobody else's ledger is looked at.
    pub fn expects(&self, peer: PersonId) -> bool {
        self.asking.iter().map(|(lead, _)| lead).chain(&self.overdue).any(|lead| lead.peer == peer)
    }

    /// The peer's answer has been taken in, and `has_more` if it was cut short.
    pub fn on_offer(
        &mut self,
        cx: &Context,
        keys: &Keys,
        (peer, offer): (PersonId, &Offer),
        has_more: bool,
    ) {
        let overdue = self.overdue.extract_if(.., |lead| lead.peer == peer).last();
        let asked = self.asking.take_if(|(lead, _)| lead.peer == peer).map(|(lead, _)| lead);
        let Some(lead) = asked.or(overdue) else { return };
        // Whoever was asked in its place has been overtaken.
        self.leads.extend(self.asking.take().map(|(lead, _)| (lead, cx.now)));
        if has_more {
            // Ahead of the rest, since nothing is taken until some peer has sent its last page.
            self.leads.insert(0, (Lead { digest: None, ..lead }, cx.now));
        } else if !offer.heads.is_empty() && keys.book.holds_all(&offer.heads) {
            self.on_change(offer.digest(), true);
        }
        self.followed.truncate(tuning::REMEMBERED_LEDGERS);
        let lead = Lead { digest: Some(offer.digest()), seat: offer.seat, ..lead };
        self.followed.push_front((lead, keys.book.digest()));
    }

    /// Part of an answer was turned away for want of room or ration.
    pub fn on_trimmed(&mut self, now: Instant) {
        self.forget_at.get_or_insert(now + tuning::TRIMMED_LEDGER_WAIT);
    }

    pub fn on_busy(&mut self, cx: &mut Context, peer: PersonId) {
        if let Some((lead, _)) = self.asking.take_if(|(lead, _)| lead.peer == peer) {
            // A busy peer's answers are what has made the round trip long.
            let wait = cx.trips(tuning::ANSWER_TRIPS).min(tuning::LONGEST_BACKLOG);
            self.leads.push((lead, cx.now + wait + cx.up_to(wait)));
        }
    }

    pub fn deadline(&self, cx: &Context) -> Option<Instant> {
        let next = match self.asking {
            Some((lead, asked_at)) => Some(cx.answer_due(lead.peer, asked_at)),
            None => self.leads.iter().map(|&(_, at)| at).min(),
        };
        earliest([next, self.awaited.as_ref().map(|awaited| awaited.2)])
    }

    /// Asks the next peer, if none is being waited for.
    pub fn poll(&mut self, cx: &mut Context, keys: &Keys) {
        let mut leads = std::mem::take(&mut self.leads);
        leads.retain(|&(lead, _)| !self.is_exhausted(cx, keys, lead));
        self.leads = leads;
        self.awaited.take_if(|(_, heads, _)| keys.book.holds_all(heads));
        if let Some((lead, ..)) = self.awaited.take_if(|awaited| awaited.2 <= cx.now) {
            self.note(cx, keys, lead);
        }
        // Someone without a seat could drag an answer out for ever, so members go before them.
        let me = cx.me;
        let stands = |lead: &Lead| lead.worth(me, keys) == Worth::Member;
        if self.leads.iter().any(|(lead, at)| stands(lead) && *at <= cx.now) {
            self.leads.extend(self.asking.take_if(|(lead, _)| !stands(lead)));
        }
        while self.deadline(cx).is_some_and(|at| at <= cx.now) {
            if let Some((lead, _)) = self.asking.take() {
                self.on_timeout(cx, lead);
            }
            let rank = |lead: &Lead| (lead.worth(me, keys), cx.links.reach(lead.peer));
            let due = (0..self.leads.len()).filter(|&at| self.leads[at].1 <= cx.now);
            if let Some(at) = due.min_by_key(|&at| rank(&self.leads[at].0)) {
                let (lead, _) = self.leads.remove(at);
                self.asking = Some((lead, cx.now));
                let ask = Talk::AskLedger(keys.book.bookmark(lead.peer));
                cx.talk(self.group, lead.peer, ask);
            }
        }
    }

    /// The peer may only be slow, and for a joiner it may be the only one who ever says hello.
    fn on_timeout(&mut self, cx: &mut Context, lead: Lead) {
        self.overdue.truncate(2 * tuning::MOST_DOUBTS);
        self.overdue.insert(0, lead);
        let tries = self.overdue.iter().filter(|overdue| overdue.peer == lead.peer).count() as u32;
        if tries <= tuning::LEDGER_RETRIES && self.leads.is_empty() {
            cx.links.ping(cx.now, lead.peer);
            self.leads.push((lead, cx.now + cx.trips(tuning::ANSWER_TRIPS * tries)));
        }
    }

    /// Whether there is nothing to be had from this ledger.
    pub fn is_exhausted(&self, cx: &Context, keys: &Keys, lead: Lead) -> bool {
        // A node that is out has to look at smaller ledgers too, to learn what was refused.
        let is_contained =
            |digest| keys.book.seats().stands(cx.me) && self.contained.contains(&digest);
        // From those who are out by both accounts, a ledger is the same whoever gives it.
        let is_anyone = lead.seat.is_none() && !keys.book.seats().stands(lead.peer);
        let is_same = |&(followed, mine): &(Lead, Digest)| {
            let peer = if is_anyone { lead.peer } else { followed.peer };
            (Lead { peer, ..followed }, mine) == (lead, keys.book.digest())
        };
        lead.digest.is_some_and(|digest| {
            digest == keys.book.digest()
                || is_contained(digest)
                || self.followed.iter().any(is_same)
        })
    }
}

/// The answer to a request for updates.
pub fn serve(cx: &Context, keys: &Keys, seat: Option<UpdateId>, bookmark: &Bookmark) -> Talk {
    let page = keys.book.page(bookmark, seat, tuning::LEDGER_PAGE_BYTES);
    if cx.is_too_busy_for(Class::Fetched, codec::encode(&page).len()) {
        return Talk::Busy(Topic::Ledger);
    }
    Talk::Ledger(page)
}
