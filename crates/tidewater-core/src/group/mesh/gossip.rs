//! When to say hello, and to whom.
//!
//! A node remembers what it has told each peer, and says nothing to one who knows its state, so a
//! group in which nothing happens is silent. News that had to be fetched is probably lacking all
//! round, and is told at once, as a rumour. News that came by the push is probably everywhere
//! already, and is compared at leisure, in *rounds*. Those come quickly after a change and then
//! ever more slowly, as in Trickle (RFC 6206).

use std::{collections::BTreeMap, time::Duration};

use crate::{ids::PersonId, time::Instant, tuning};

/// A node's state, as far as it concerns one peer, in a few bytes.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Summary {
    /// Of the ledger, the leaves, the head and the places.
    pub keys: [u8; 16],
    /// Of the messages that the two share. It is zeros for none.
    pub messages: (u64, [u8; 8]),
    /// Whether the node would like to be told of the peer's news.
    pub is_following: bool,
}

/// Why a peer is to be greeted, weakest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    /// It has spoken, and may lack something. That is not answered in turn.
    Reply,
    /// It may not know of new keys. Messages alone are no reason.
    Rumour,
    /// It may not know of something.
    Round,
}

#[derive(Default)]
struct Contact {
    /// What the peer has been told, or has been seen to have.
    told: Summary,
    greeted_at: Option<Instant>,
    due: Option<(Instant, Reason)>,
    /// Whether it has spoken as if it did not know what it was told.
    is_forgetful: bool,
    /// Whether the peer would like to be told of this node's news.
    is_follower: bool,
    /// Whether it may be the only link to a part of the group, so that each end follows the other.
    is_thread: bool,
    /// Whether a frame for it was lost, and it has not been greeted since.
    is_owed: bool,
}

/// One group's gossip. It must be told only of people whom the group knows.
pub struct Gossip {
    contacts: BTreeMap<PersonId, Contact>,
    /// The earliest that any contact is due.
    next_at: Option<Instant>,
    round_at: Instant,
    interval: Duration,
    /// When there was last anything new to tell.
    pub news_at: Instant,
    /// When a message last came.
    pub message_at: Option<Instant>,
    /// Whether some news of keys has been fetched, and is yet to be passed on.
    pub has_rumour: bool,
    /// Those who were told the last one.
    rumoured: Vec<PersonId>,
    /// When messages that were fetched may next be spoken of, and the wait that led up to that.
    backlog_at: (Instant, Duration),
}

impl Gossip {
    pub fn new(now: Instant) -> Gossip {
        Gossip {
            contacts: BTreeMap::new(),
            next_at: None,
            round_at: now,
            interval: Duration::ZERO,
            news_at: now,

            message_at: None,
            has_rumour: false,
            rumoured: Vec::new(),
            backlog_at: (now, Duration::ZERO),
        }
    }

    /// When the next hello or round is due.
    pub fn deadline(&self) -> Instant {
        self.next_at.map_or(self.round_at, |at| at.min(self.round_at))
    }

    /// Has a round come after this `wait` at the latest, and the next ones at doubling intervals.
    pub fn quicken(&mut self, now: Instant, wait: Duration) {
        (self.round_at, self.interval) = (self.round_at.min(now + wait), self.interval.min(wait));
    }

    /// Has a round come by then.
    pub fn have_round_by(&mut self, at: Instant) {
        self.round_at = self.round_at.min(at);
    }

    /// A message has come. `lot` is random, from 0 to 1, so that members' rounds don't coincide.
    pub fn on_message(&mut self, now: Instant, lot: impl FnOnce() -> f32) {
        (self.news_at, self.message_at) = (now, Some(now));
        if self.round_at > now + tuning::MESSAGE_ROUND {
            self.round_at = now + tuning::MESSAGE_ROUND.mul_f32(0.5 + lot() / 2.0);
        }
    }

    /// Messages have been fetched. Says when to speak of them: at once the first time, and then ever
    /// less often, or a congested group would keep itself so with hellos about what it had lost.
    pub fn on_backlog(&mut self, now: Instant, least_wait: Duration) -> Instant {
        let (last_at, wait) = self.backlog_at;
        if last_at <= now {
            let is_calm = now - last_at > tuning::BUSY_ROUND.max(2 * wait);
            let wait = if is_calm {
                Duration::ZERO
            } else {
                (2 * wait).min(tuning::BUSY_ROUND).max(least_wait)
            };
            self.backlog_at = ((last_at + wait).max(now), wait);
        }
        self.backlog_at.0
    }

    pub fn is_round_due(&self, now: Instant) -> bool {
        self.round_at <= now
    }

    /// Sets the next round, within these bounds. `lot` is random, from 0 to 1.
    pub fn end_round(&mut self, now: Instant, least: Duration, most: Duration, lot: f32) {
        self.interval = (self.interval * 2).min(most).max(least);
        self.round_at = now + self.interval.mul_f32(0.75 + lot / 2.0);
    }

    /// Those who have asked to be told of all news.
    pub fn followers(&self) -> impl Iterator<Item = PersonId> {
        self.contacts.iter().filter(|(_, it)| it.is_follower || it.is_thread).map(|(&peer, _)| peer)
    }

    pub fn is_follower(&self, peer: PersonId) -> bool {
        self.contacts.get(&peer).is_some_and(|contact| contact.is_follower)
    }

    /// Whether the sweep has found a peer to be a rare link.
    pub fn is_thread(&self, peer: PersonId) -> bool {
        self.contacts.get(&peer).is_some_and(|contact| contact.is_thread)
    }

    pub fn add_thread(&mut self, peer: PersonId, now: Instant) {
        self.contacts.entry(peer).or_default().is_thread = true;
        self.tell(peer, now);
    }

    pub fn drop_threads(&mut self, now: Instant) {
        let threads = self
            .contacts
            .iter_mut()
            .filter_map(|(&peer, it)| std::mem::take(&mut it.is_thread).then_some(peer));
        Vec::from_iter(threads).into_iter().for_each(|peer| self.plan(peer, now, Reason::Rumour));
    }

    /// Those whom this node has asked for that.
    pub fn followed(&self) -> impl Iterator<Item = PersonId> {
        self.contacts.iter().filter(|(_, contact)| contact.told.is_following).map(|(&peer, _)| peer)
    }

    /// Those who have missed a frame.
    pub fn owed(&self) -> impl Iterator<Item = PersonId> {
        self.contacts.iter().filter(|(_, contact)| contact.is_owed).map(|(&peer, _)| peer)
    }

    /// What a peer knows of this node.
    pub fn told(&self, peer: PersonId) -> Summary {
        self.contacts.get(&peer).map(|contact| contact.told).unwrap_or_default()
    }

    /// When a peer was last greeted.
    pub fn greeted_at(&self, peer: PersonId) -> Option<Instant> {
        self.contacts.get(&peer)?.greeted_at
    }

    /// Has a peer told by then, unless it turns out to know.
    pub fn tell(&mut self, peer: PersonId, at: Instant) {
        self.plan(peer, at, Reason::Round);
    }

    /// Has a peer told again whatever it has been told, unless it turns out to know by then.
    pub fn remind(&mut self, peer: PersonId, at: Instant) {
        self.plan(peer, at, Reason::Reply);
        self.contacts.entry(peer).or_default().is_forgetful = true;
    }

    /// Has a rumour passed on.
    pub fn tell_rumour(&mut self, peers: Vec<PersonId>, now: Instant) {
        peers.iter().for_each(|&peer| self.plan(peer, now, Reason::Rumour));
        self.rumoured = peers;
    }

    pub fn plan(&mut self, peer: PersonId, at: Instant, reason: Reason) {
        let due = &mut self.contacts.entry(peer).or_default().due;
        *due = Some(due.map_or((at, reason), |(before, why)| (at.min(before), reason.max(why))));
        self.next_at = Some(self.next_at.map_or(at, |before| at.min(before)));
    }

    /// Whether a peer was to pass on the last rumour.
    pub fn was_told_rumour(&self, peer: PersonId) -> bool {
        self.rumoured.contains(&peer)
    }

    /// Takes out the peers whose turn has come.
    pub fn take_due(&mut self, now: Instant) -> Vec<(PersonId, Reason)> {
        if self.next_at.is_none_or(|at| now < at) {
            return Vec::new();
        }
        let take = |(&peer, contact): (_, &mut Contact)| {
            contact.due.take_if(|(at, _)| *at <= now).map(|(_, reason)| (peer, reason))
        };
        let due = self.contacts.iter_mut().filter_map(take).collect();
        self.next_at = self.contacts.values().filter_map(|contact| Some(contact.due?.0)).min();
        due
    }

    /// Whether to greet such a peer now, with a hello that has this `summary` or else is a question.
    /// In a storm the next change is close behind, so a second hello within one `rest` is put off.
    pub fn is_worth_it(
        &mut self,
        now: Instant,
        rest: Duration,
        peer: PersonId,
        reason: Reason,
        summary: Option<Summary>,
    ) -> bool {
        let Contact { told, is_forgetful, greeted_at, .. } =
            *self.contacts.entry(peer).or_default();
        let has_keys = summary
            .is_some_and(|it| (it.keys, it.is_following) == (told.keys, told.is_following))
            && !is_forgetful;
        let rested_at = greeted_at.map_or(now, |at| at + rest * (1 + u32::from(has_keys)));
        let has_news = !has_keys || reason != Reason::Rumour && summary != Some(told);
        if has_news && now < rested_at {
            self.plan(peer, rested_at, reason);
        }
        has_news && rested_at <= now
    }

    /// A hello with this summary is on its way to a peer.
    pub fn on_told(&mut self, now: Instant, peer: PersonId, summary: Summary) {
        let contact = self.contacts.entry(peer).or_default();
        (contact.told, contact.greeted_at) = (summary, Some(now));
        (contact.is_owed, contact.is_forgetful) = (false, false);
    }

    /// A peer has said hello. Whatever it has in common with this node need not be told.
    pub fn on_heard(&mut self, peer: PersonId, theirs: Summary, mine: Summary) {
        if theirs.keys == mine.keys {
            self.on_level(peer, mine.keys);
        }
        let contact = self.contacts.entry(peer).or_default();
        contact.is_follower = theirs.is_following;
        if theirs.messages == mine.messages {
            contact.told.messages = mine.messages;
        }
        contact.is_owed &= contact.told != mine;
    }

    /// This node has no seat in a peer's ledger, so the peer may have kept nothing that it was asked.
    pub fn on_unseated_by(&mut self, peer: PersonId) {
        self.contacts.entry(peer).or_default().told.is_following = false;
    }

    /// This node's keys have become what a peer has said of its own.
    pub fn on_level(&mut self, peer: PersonId, keys: [u8; 16]) {
        let contact = self.contacts.entry(peer).or_default();
        (contact.told.keys, contact.is_forgetful) = (keys, false);
    }

    /// A peer may not know what it was told, or lack what was pushed: a frame was lost, or it has
    /// restarted.
    pub fn forget(&mut self, peer: PersonId) {
        let contact = self.contacts.entry(peer).or_default();
        contact.told = Summary { is_following: contact.told.is_following, ..Summary::default() };
        contact.is_owed = true;
    }

    /// Those who have lost their seats are now for the outsiders' accounts to look after.
    pub fn on_members(&mut self, is_member: impl Fn(PersonId) -> bool) {
        for (_, contact) in self.contacts.iter_mut().filter(|(peer, _)| !is_member(**peer)) {
            (contact.is_owed, contact.is_follower) = (false, false);
        }
    }

    /// Everyone of whom it keeps anything.
    pub fn contacts(&self) -> impl Iterator<Item = PersonId> + '_ {
        self.contacts.keys().copied()
    }

    /// This person left long ago.
    pub fn drop_contact(&mut self, peer: PersonId) {
        self.contacts.remove(&peer);
    }
}

/// Those along the ring who share more of this node's messages than anyone before them.
///
/// A member passes on only what it may read. So the ring alone would not join two old members
/// between whom all have joined later, and these do.
pub fn elders(
    ring: impl Iterator<Item = PersonId>,
    held: u64,
    shared: impl Fn(PersonId) -> u64,
) -> Vec<PersonId> {
    let (mut elders, mut most) = (Vec::new(), 0);
    for person in ring {
        if most == held {
            break;
        }
        let count = shared(person);
        if count > most {
            most = count;
            elders.push(person);
        }
    }
    elders
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn people(count: u8) -> Vec<PersonId> {
        (0..count).map(|number| PersonId([number; 32])).collect()
    }

    #[test]
    fn a_rumour_is_told_at_once_but_not_to_someone_who_knows_or_has_just_been_greeted() {
        let (mut gossip, peers) = (Gossip::new(Instant(0)), people(3));
        let mine = Summary { keys: [1; 16], messages: (2, [2; 8]), is_following: false };
        gossip.on_told(Instant(0), peers[0], Summary::default());
        gossip.on_heard(peers[2], Summary { keys: mine.keys, ..Summary::default() }, mine);
        gossip.tell_rumour(peers.clone(), Instant(1));
        let due = [Instant(1), Instant(0) + SECOND].map(|now| {
            let mut due = gossip.take_due(now);
            due.retain(|&(peer, reason)| gossip.is_worth_it(now, SECOND, peer, reason, Some(mine)));
            due
        });
        assert_eq!(due, [[(peers[1], Reason::Rumour)], [(peers[0], Reason::Rumour)]]);
    }

    #[test]
    fn an_old_member_is_found_behind_those_who_joined_later() {
        let shared = |other: PersonId| {
            [(3, 4), (9, 2), (40, 10), (50, 10)]
                .iter()
                .find(|it| it.0 == other.0[0])
                .map_or(0, |it| it.1)
        };
        assert_eq!(
            elders(people(200).into_iter().skip(1), 10, shared),
            [PersonId([3; 32]), PersonId([40; 32])]
        );
    }

    #[test]
    fn a_peer_knows_what_it_has_itself_and_is_owed_a_hello_once_a_frame_is_lost() {
        let (mut gossip, peer) = (Gossip::new(Instant(0)), people(1)[0]);
        let mine = Summary { keys: [1; 16], messages: (2, [2; 8]), is_following: false };
        gossip.on_heard(peer, Summary { messages: (3, [3; 8]), ..mine }, mine);
        assert!(gossip.told(peer) == Summary { keys: mine.keys, ..Summary::default() });
        gossip.forget(peer);
        assert!(gossip.told(peer) == Summary::default() && gossip.owed().eq([peer]));
        gossip.on_told(Instant(0), peer, mine);
        assert_eq!(gossip.owed().count(), 0);
    }

    #[test]
    fn rounds_slow_down_until_something_changes() {
        let mut gossip = Gossip::new(Instant(0));
        let next = |gossip: &mut Gossip| {
            let now = gossip.deadline();
            gossip.end_round(now, SECOND, 8 * SECOND, 0.5);
            (gossip.deadline() - now).as_secs()
        };
        assert_eq!([(); 5].map(|()| next(&mut gossip)), [1, 2, 4, 8, 8]);
        gossip.quicken(Instant(0), SECOND);
        assert_eq!(next(&mut gossip), 2);
    }
}
