//! Hearing from the group after a start, before anything is sealed or committed.
//!
//! The disk may be an old backup, and lack a removal that this node once applied. So it seals
//! nothing until it has *heard* another member, however long that takes, and then gives the rest a
//! moment. A member is heard once it has answered this start and its whole ledger is here. Any
//! other hello may have been queued while this node was down, by someone who has learned more since.
//!
//! In a small group, any one member may be the only one who knows of a removal. So one who is merely
//! slow is waited for as long as a ledger is, and only one who is gone is given up sooner.

use std::{collections::BTreeMap, time::Duration};

use crate::{ids::PersonId, time::Instant, tuning};

/// What the listening has to be told each time.
pub struct Facts<'a> {
    /// The others who have a seat.
    pub members: &'a [PersonId],
    /// Whether one of them is known not to answer.
    pub is_unreachable: &'a dyn Fn(PersonId) -> bool,
    /// Whether this node has a seat, and so could seal anything.
    pub is_seated: bool,
    /// Whether something is on its way that is needed first.
    pub is_fetching: bool,
    /// How long those who can answer may need to.
    pub patience: Duration,
}

struct Answer {
    /// Whether the member had done its own listening. Members who were restored together must not
    /// take each other's word, even if their ledgers name nobody else.
    is_sure: bool,
    is_ledger_held: bool,
}

/// One group's listening.
pub struct Listening {
    /// Whether the group was not on the disk, so that this node knew none of its members.
    is_blank: bool,
    answers: BTreeMap<PersonId, Answer>,
    /// For how long it has run, since the start or since it was last alone.
    waited: Duration,
    /// When it was last polled and must be again, unless it is alone.
    timer: Option<(Instant, Instant)>,
    has_been_alone: bool,
    is_abreast: bool,
}

impl Listening {
    pub fn new(now: Instant, is_blank: bool) -> Listening {
        Listening {
            is_blank,
            answers: BTreeMap::new(),
            waited: Duration::ZERO,
            timer: Some((now, now)),
            has_been_alone: false,
            is_abreast: false,
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.timer.map(|(_, due_at)| due_at)
    }

    /// Whether it has the ledgers of the members in reach, though theirs may be old too.
    pub fn is_abreast(&self) -> bool {
        self.is_abreast
    }

    /// Whether nobody has been heard in the time that it takes, so that there is no hurry.
    pub fn is_alone(&self) -> bool {
        self.timer.is_none()
    }

    /// Someone with a seat has answered this start. `is_sure` says that it is not listening itself.
    pub fn on_answer(&mut self, peer: PersonId, is_sure: bool) {
        self.answers.insert(peer, Answer { is_sure, is_ledger_held: false });
    }

    /// This node has all of the ledger that the peer last answered with.
    pub fn on_ledger_held(&mut self, peer: PersonId) {
        self.answers.entry(peer).and_modify(|answer| answer.is_ledger_held = true);
    }

    /// Whether it is over.
    pub fn poll(&mut self, now: Instant, facts: &Facts) -> bool {
        // While a node is suspended, nobody has a chance to answer it.
        let step = self.timer.map(|(polled_at, _)| (now - polled_at).min(tuning::LISTEN_STEP));
        self.waited += step.unwrap_or_default();
        let answer = |member| self.answers.get(member).filter(|answer| answer.is_ledger_held);
        let heard = facts.members.iter().filter_map(answer).count();
        let sure = facts.members.iter().filter_map(answer).filter(|it| it.is_sure).count();
        // Those who were unreachable while this node was alone may be back, as one of them is.
        let is_excused = |&member| !self.has_been_alone && (facts.is_unreachable)(member);
        let is_small = facts.members.len() <= tuning::DIRECT_COPIES;
        let (has_asked_all, sure_needed) = if is_small {
            let is_done = |member| answer(member).is_some() || is_excused(member);
            (facts.members.iter().all(is_done), facts.members.len().min(1))
        } else {
            (heard >= tuning::LISTEN_PEERS, tuning::LISTEN_PEERS)
        };
        let limit = if facts.is_fetching {
            tuning::LISTEN_LIMITS.1
        } else if !has_asked_all || sure < sure_needed {
            facts.patience
        } else if self.is_blank && sure > 0 && heard >= 2 * sure {
            // Where as many have lost their disks, the few who are sure may be the ones who were
            // cut off, even removed. Those who know better need a moment to find this node.
            tuning::LEAST_DOUBTFUL_LISTEN
        } else {
            Duration::ZERO
        };
        let left = limit.saturating_sub(self.waited);
        self.is_abreast |= has_asked_all && !facts.is_fetching || left.is_zero();
        let is_slow = |member| answer(member).is_none() && !(facts.is_unreachable)(*member);
        let left = match heard > 0 && is_small && facts.members.iter().any(is_slow) {
            true => tuning::LISTEN_LIMITS.1.max(limit).saturating_sub(self.waited),
            false => left,
        };
        let needs_company = heard == 0 && facts.is_seated && !facts.members.is_empty();
        if needs_company && (left.is_zero() || self.is_alone()) {
            (self.timer, self.waited, self.has_been_alone) = (None, Duration::ZERO, true);
            return false;
        }
        self.timer = Some((now, now + left.min(tuning::LISTEN_STEP)));
        left.is_zero()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBERS: [PersonId; 2] = [PersonId([1; 32]), PersonId([2; 32])];
    const PATIENCE: Duration = Duration::from_secs(4);
    const UNREACHABLE: Facts = Facts {
        members: &MEMBERS,
        is_unreachable: &|_| true,
        is_seated: true,
        is_fetching: false,
        patience: PATIENCE,
    };

    /// Follows the deadlines from `start`, and says how long it took to end.
    fn run(listening: &mut Listening, start: Instant, facts: &Facts) -> Option<Duration> {
        let mut now = start;
        while !listening.poll(now, facts) {
            now = listening.deadline()?;
        }
        Some(now - start)
    }

    fn hear(listening: &mut Listening, member: PersonId) {
        listening.on_answer(member, true);
        listening.on_ledger_held(member);
    }

    #[test]
    fn it_never_ends_while_nobody_is_heard_and_then_gives_the_others_their_time() {
        let mut listening = Listening::new(Instant(0), false);
        listening.on_answer(MEMBERS[0], true);
        assert_eq!(run(&mut listening, Instant(0), &UNREACHABLE), None);
        assert!(listening.is_abreast(), "a node that is alone can still remove someone");
        listening.on_ledger_held(MEMBERS[0]);
        assert_eq!(run(&mut listening, Instant(0) + 100 * PATIENCE, &UNREACHABLE), Some(PATIENCE));
    }

    #[test]
    fn it_ends_at_once_if_there_is_nobody_else_or_the_rest_are_unreachable() {
        let mut listening = Listening::new(Instant(0), false);
        assert!(listening.poll(Instant(0), &Facts { members: &[], ..UNREACHABLE }));
        hear(&mut listening, MEMBERS[0]);
        assert!(listening.poll(Instant(0), &UNREACHABLE));
    }

    #[test]
    fn a_suspension_does_not_count_as_listening() {
        let mut listening = Listening::new(Instant(0), false);
        hear(&mut listening, MEMBERS[0]);
        let facts = Facts { is_unreachable: &|_| false, ..UNREACHABLE };
        let left = run(&mut listening, Instant(0) + 100 * PATIENCE, &facts);
        assert_eq!(left, Some(tuning::LISTEN_LIMITS.1 - tuning::LISTEN_STEP));
    }

    #[test]
    fn a_member_who_is_merely_slow_holds_up_sealing_and_not_commits() {
        let mut listening = Listening::new(Instant(0), false);
        hear(&mut listening, MEMBERS[0]);
        let (facts, mut now) = (Facts { is_unreachable: &|_| false, ..UNREACHABLE }, Instant(0));
        while now < Instant(0) + 2 * PATIENCE {
            assert!(!listening.poll(now, &facts));
            assert_eq!(listening.is_abreast(), now >= Instant(0) + PATIENCE);
            now = listening.deadline().unwrap();
        }
        hear(&mut listening, MEMBERS[1]);
        assert!(listening.poll(now, &facts));
    }
}
