//! How notices reach every node of an organisation, whatever its groups.
//!
//! A node that takes a notice tells a few of its peers at once, as in any rumour. What that misses is
//! left to anti-entropy: whoever says hello, about any group, is told the digest of this node's
//! notices, unless the two are known to be level. And so that this needs no group at all, each node
//! also has a few *contacts* from its kit, which join the whole organisation in a ring.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{
    Organisation,
    notice::{Notice, NoticeId},
};
use crate::{ids::PersonId, time::Instant, tuning};

/// The turns that an exchange has after it last brought anyone anything: a list of IDs each way,
/// and the notices that the second shows to be lacking.
const TURNS: u8 = 3;

/// What one node tells another of its organisation's notices.
#[derive(Clone, Serialize, Deserialize)]
pub struct Bulletin {
    /// The sender's organisation, if it has one, and the digest of its notices.
    pub state: Option<(PersonId, [u8; 8])>,
    /// Notices that the receiver may lack.
    pub notices: Vec<Notice>,
    /// All that the sender holds, if the two digests have turned out to differ.
    pub held: Option<Vec<NoticeId>>,
    /// How many more may be exchanged, so that an exchange which brings nothing comes to an end.
    pub turns: u8,
}

/// Who is still to be told.
#[derive(Default)]
pub(crate) struct Spread {
    pub contacts: Vec<PersonId>,
    /// Until when each peer need not be told: it is level, or has just been.
    told: BTreeMap<PersonId, Instant>,
    round_at: Instant,
}

impl Spread {
    /// When [`Spread::poll`] is next due.
    pub fn deadline(&self) -> Option<Instant> {
        (!self.contacts.is_empty()).then_some(self.round_at)
    }

    /// The next contact's turn. That is all that a node in no group has to go by after a partition.
    pub fn poll(&mut self, now: Instant, mine: &Organisation) -> Option<(PersonId, Bulletin)> {
        self.deadline().filter(|&at| at <= now)?;
        self.round_at = now + tuning::CONTACT_ROUND;
        let at = self.contacts.iter().position(|&it| self.is_due(now, it))?;
        let contact = self.contacts[at];
        self.contacts.rotate_left(at + 1);
        Some((contact, self.on_hello(now, mine, contact)?))
    }

    /// What to tell a peer who is talking to this node anyway.
    pub fn on_hello(
        &mut self,
        now: Instant,
        mine: &Organisation,
        peer: PersonId,
    ) -> Option<Bulletin> {
        (mine.id().is_some() && self.is_due(now, peer)).then(|| self.open(now, mine, peer, &[]))
    }

    /// What to tell the contacts and these `peers` of some new notices. Many are left to be asked for.
    pub fn on_news(
        &mut self,
        now: Instant,
        mine: &Organisation,
        news: &[Notice],
        peers: impl IntoIterator<Item = PersonId>,
    ) -> Vec<(PersonId, Bulletin)> {
        self.told.clear();
        let news = if news.len() <= tuning::PUSHED_NOTICES { news } else { &[] };
        let peers: BTreeSet<_> = self.contacts.iter().copied().chain(peers).collect();
        peers.into_iter().map(|peer| (peer, self.open(now, mine, peer, news))).collect()
    }

    /// The answer to a bulletin whose notices have been taken. Some of those may have been `gained`.
    pub fn answer(
        &mut self,
        now: Instant,
        mine: &Organisation,
        (peer, theirs): (PersonId, &Bulletin),
        gained: bool,
    ) -> Option<Bulletin> {
        let state = state(mine);
        let differs = state.zip(theirs.state).is_some_and(|(a, b)| a.0 == b.0 && a.1 != b.1);
        let turns = if gained { TURNS } else { theirs.turns.min(TURNS) };
        if !differs && mine.id().is_some() {
            self.note(peer, now + tuning::LEVEL_LIFE);
        }
        (turns == TURNS || differs && turns > 0).then_some(())?;
        let lacking = theirs.held.iter().filter(|_| differs).flat_map(|held| mine.beyond(held));
        let notices = lacking.take(tuning::NOTICE_PAGE).cloned().collect();
        Some(Bulletin { state, notices, held: differs.then(|| mine.summary()), turns: turns - 1 })
    }

    fn open(
        &mut self,
        now: Instant,
        mine: &Organisation,
        peer: PersonId,
        news: &[Notice],
    ) -> Bulletin {
        self.note(peer, now + tuning::BULLETIN_WAIT);
        Bulletin { state: state(mine), notices: news.to_vec(), held: None, turns: TURNS }
    }

    fn is_due(&self, now: Instant, peer: PersonId) -> bool {
        self.told.get(&peer).is_none_or(|&until| until <= now)
    }

    fn note(&mut self, peer: PersonId, until: Instant) {
        // Anyone can make up keys, and to forget costs only a digest.
        if self.told.len() >= tuning::MOST_TOLD {
            self.told.clear();
        }
        self.told.insert(peer, until);
    }
}

fn state(mine: &Organisation) -> Option<(PersonId, [u8; 8])> {
    mine.id().map(|id| (id, mine.digest()))
}
