//! Hearing from the group after a start, before anything is sealed.
//!
//! The disk may be an old backup, and lack a removal that this node once applied. Any one member may
//! be the only one who still knows of it. So the listening ends only when every member is *accounted
//! for*: heard, or found down by the failure detector. A member is heard once it has answered this
//! start and its whole ledger is here. Any other hello may have been queued while this node was down.
//! One member at least must be heard, however long that takes.
//!
//! A large group can't afford that for each start. There, it is enough to hear a few who are *sure*,
//! which is to say not listening themselves. When all have started together there are none, so
//! listeners with the same ledger pool what they have found.
//!
//! A *newcomer* has had no earlier life in the group, and so has forgotten nothing. For it a few who
//! are listening too are enough, or a crowd that is invited together would wait for its slowest.
//!
//! All that is for an image of the whole disk that has been put back, and that [nothing gives
//! away](crate::lives). It can't be made safe, so it ends after a limit of time. A node that knows that it has lost its disk has no such limit,
//! and must also settle its [doubt](super::doubt).

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{ids::PersonId, positions::Positions, time::Instant, tuning};

/// What the listening has to be told each time.
pub struct Facts<'a> {
    /// The others who have a seat, from the next in the ring on.
    pub members: &'a [PersonId],
    /// If this node is known to have lost its disk: those, with a seat or without, for whom nothing
    /// but their own answer will do. See `doubt`.
    pub owed: Option<&'a [PersonId]>,
    /// Whether one of them is known not to answer.
    pub is_down: &'a dyn Fn(PersonId) -> bool,
    /// Whether this node's own first tries have missed one. That is quicker, and errs more often.
    pub is_missing: &'a dyn Fn(PersonId) -> bool,
    /// Whether anything has come from one of them since the start.
    pub is_alive: &'a dyn Fn(PersonId) -> bool,
    /// Whether a queue stands on the way to most peers.
    pub is_congested: bool,
    /// Whether this node has a seat, and so could seal anything.
    pub is_seated: bool,
    /// Those, with a seat or without, from whom updates are on their way.
    pub sources: &'a [PersonId],
    /// How long messages must wait for a ledger that is coming, if one is.
    pub ledger_wait: Duration,
    /// Whether messages are on their way, which may show that some that wait on the disk were sent.
    pub awaits_leftovers: bool,
    /// How long those who can answer usually need to.
    pub patience: Duration,
    /// For how long some members were not asked in person. The limit of time is that much later.
    pub late_start: Duration,
}

/// What a member who has answered is, by its own account.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Voice {
    /// It has no seat, so it is no company.
    Out,
    /// It has just started too. Members who were restored together must not take each other's word.
    Listening,
    /// It has done its own listening.
    Sure,
}

/// What some listener has found of a member. Each overrules those before it: one failure detector
/// in hundreds will err, so a member is down only if nobody has had a sign of life.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Finding {
    Down,
    Alive,
    Heard,
    /// Heard, and not listening itself.
    Sure,
}

const FINDINGS: [Finding; 4] = [Finding::Down, Finding::Alive, Finding::Heard, Finding::Sure];

#[derive(Clone)]
struct Answer {
    voice: Voice,
    is_ledger_held: bool,
    /// Whether it has come since the pools were last asked for.
    is_of_this_turn: bool,
}

/// One group's listening.
#[derive(Clone)]
pub struct Listening {
    /// Whether the group was not on the disk, so that this node knew none of its members.
    is_blank: bool,
    /// Whether it was invited by this disk's card, and has met no sign of an earlier life.
    pub is_newcomer: bool,
    /// Those whom the user will not wait for.
    pub passed_over: BTreeSet<PersonId>,
    /// Those from whom this node's own messages of earlier lives are on their way.
    pub returning: Vec<PersonId>,
    /// The [former members](super::leavers) who may hold such messages, and have yet to say.
    pub leavers: Vec<PersonId>,
    /// Those whom the doubt last asked for.
    owed: Vec<PersonId>,
    /// Whether those have had their time, so that the user should know; and from when that counts.
    are_owed_overdue: bool,
    asked_after: Duration,
    answers: BTreeMap<PersonId, Answer>,
    /// Those who have [attested](super::attestations), and when. Each has to be heard, even in a large group.
    attesters: BTreeMap<PersonId, Instant>,
    /// In a large group, what this listener and others have found.
    pool: BTreeMap<PersonId, Finding>,
    /// How long it will have waited when they are next asked.
    pool_after: Duration,
    /// Those whom it is waiting for, once they are overdue.
    overdue: Vec<PersonId>,
    /// For how long it has run, since the start or since it was last alone.
    waited: Duration,
    /// How much of that had passed when a member last answered for the first time.
    slowest: Duration,
    /// When it was last polled and must be again, unless it is alone.
    timer: Option<(Instant, Instant)>,
    has_been_alone: bool,
    is_caught_up: bool,
}

impl Listening {
    pub fn new(now: Instant, is_blank: bool) -> Listening {
        Listening {
            is_blank,
            is_newcomer: false,
            passed_over: BTreeSet::new(),
            returning: Vec::new(),
            leavers: Vec::new(),
            owed: Vec::new(),
            are_owed_overdue: false,
            asked_after: Duration::ZERO,
            answers: BTreeMap::new(),
            attesters: BTreeMap::new(),
            pool: BTreeMap::new(),
            pool_after: Duration::ZERO,
            overdue: Vec::new(),
            waited: Duration::ZERO,
            slowest: Duration::ZERO,
            timer: Some((now, now)),
            has_been_alone: false,
            is_caught_up: false,
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.timer.map(|(_, due_at)| due_at)
    }

    /// For how long it has run, not counting the time for which the node was suspended.
    pub fn waited(&self) -> Duration {
        self.waited
    }

    /// Whether it began with no memory of the group, and the members have yet to have their time to answer.
    pub fn is_starting_afresh(&self) -> bool {
        self.is_blank && !self.are_owed_overdue && self.asked_after.is_zero()
    }

    /// Whether anyone may yet be heard, or be passed over. A node that is all alone waits for neither.
    pub fn expects_more(&self) -> bool {
        self.timer.is_some() || !self.holdouts(true).is_empty()
    }

    /// Whether every member has been found down, and none has answered since.
    pub fn is_alone(&self) -> bool {
        self.timer.is_none()
    }

    /// Whether it has the ledgers of the members in reach, or has waited long for them. That is
    /// enough to commit, and to remove whoever holds up the rest.
    pub fn is_caught_up(&self) -> bool {
        self.is_caught_up
    }

    /// Those who must be asked until they answer or are found down, neighbours or not.
    pub fn overdue(&self) -> &[PersonId] {
        &self.overdue
    }

    /// The same once they have taken so long that the user should know.
    ///
    /// Those who only hold messages for this node are not to blame while it has no room for any.
    pub fn holdouts(&self, has_room: bool) -> Vec<PersonId> {
        let overdue = self.overdue.iter().chain(self.returning.iter().filter(|_| has_room));
        let overdue = overdue.filter(|_| self.waited >= self.asked_after + tuning::LISTEN_LIMITS.1);
        let leavers = self.leavers.iter().filter(|_| self.leavers.len() > 1);
        let owed = self.owed.iter().chain(leavers).filter(|_| self.are_owed_overdue);
        BTreeSet::from_iter(overdue.chain(owed).copied()).into_iter().collect()
    }

    /// Those who must answer for themselves, because this node has lost part of its memory.
    pub fn owed(&self) -> impl Iterator<Item = &PersonId> {
        self.owed.iter().chain(&self.leavers)
    }

    /// Whether to ask a member. In a large group a listener is asked again, for what it has pooled.
    pub fn awaits(&self, member: PersonId) -> bool {
        let is_spent = |answer: &Answer| match answer.voice {
            _ if self.overdue.contains(&member) || self.leavers.contains(&member) => false,
            // The doubt has struck out its answer.
            _ if answer.is_ledger_held && self.owed.contains(&member) => false,
            Voice::Out => false,
            Voice::Listening => answer.is_of_this_turn,
            Voice::Sure => true,
        };
        !self.answers.get(&member).is_some_and(is_spent)
    }

    /// Whether someone has been neither heard nor passed over.
    pub fn lacks_ledger_of(&self, peer: PersonId) -> bool {
        self.voice(&peer).is_none() && !self.passed_over.contains(&peer)
    }

    /// Whether a member has answered this start.
    pub fn has_answered(&self, member: PersonId) -> bool {
        self.answers.contains_key(&member)
    }

    /// Whether it has met other listeners in a large group, and too few who are sure.
    pub fn is_pooling(&self) -> bool {
        !self.pool.is_empty()
    }

    /// A member has attested, which may or may not do for an answer. Says whether that is news.
    pub fn on_attested(&mut self, now: Instant, member: PersonId) -> bool {
        let is_news = !self.attesters.contains_key(&member);
        self.attesters.entry(member).or_insert(now);
        is_news
    }

    /// When each of those did.
    pub fn attesters(&self) -> &BTreeMap<PersonId, Instant> {
        &self.attesters
    }

    /// Those who have, and still have to answer.
    pub fn unheard_attesters(&self) -> impl Iterator<Item = PersonId> {
        self.attesters.keys().copied().filter(|&it| !self.has_answered(it))
    }

    /// The pool, by positions among those who stand.
    pub fn pool(&self, standing: &[PersonId]) -> Option<[Positions; 4]> {
        let positions = |finding| {
            let found = (0..).zip(standing).filter(|(_, it)| self.pool.get(it) == Some(&finding));
            Positions::new(&found.map(|(at, _)| at).collect::<Vec<_>>())
        };
        (!self.pool.is_empty()).then(|| FINDINGS.map(positions))
    }

    /// Someone has answered this start. Once heard, it stays so, whatever it has learned since.
    pub fn on_answer(&mut self, peer: PersonId, voice: Voice) {
        let is_same = |answer: &&Answer| answer.voice == voice;
        let is_ledger_held =
            self.answers.get(&peer).filter(is_same).is_some_and(|it| it.is_ledger_held);
        if self
            .answers
            .insert(peer, Answer { voice, is_ledger_held, is_of_this_turn: true })
            .is_none()
        {
            self.slowest = self.waited;
        }
    }

    /// This node has all of the ledger that the peer last answered with.
    pub fn on_ledger_held(&mut self, peer: PersonId) {
        self.answers.entry(peer).and_modify(|answer| answer.is_ledger_held = true);
    }

    /// The ledger that the peer answered with is not coming, so it has to be asked again.
    pub fn on_stale_answer(&mut self, peer: PersonId) {
        self.answers.retain(|&it, answer| it != peer || answer.is_ledger_held);
    }

    /// These, in order of ID, have to be heard once more. So has anyone whose ledger has yet to come.
    pub fn forget_answers(&mut self, outdated: &[PersonId]) {
        self.answers
            .retain(|it, answer| answer.is_ledger_held && outdated.binary_search(it).is_err());
        self.pool.clear();
        (self.asked_after, self.are_owed_overdue) = (self.waited, false);
    }

    /// Takes in the pool of a member who has this node's very ledger.
    pub fn on_pool(&mut self, standing: &[PersonId], pool: &[Positions; 4]) {
        for (finding, found) in FINDINGS.into_iter().zip(pool) {
            for at in found.within(standing.len()) {
                note(&mut self.pool, standing[usize::from(at)], finding);
            }
        }
    }

    /// Whether it is time to ask the neighbours for their pools again. That grows rarer as it goes on.
    pub fn take_turn_to_pool(&mut self, patience: Duration) -> bool {
        let is_due = !self.pool.is_empty() && self.pool_after <= self.waited;
        if is_due {
            self.pool_after = self.waited + (patience / tuning::POOL_ROUNDS).max(self.waited / 4);
            self.answers.values_mut().for_each(|answer| answer.is_of_this_turn = false);
        }
        is_due
    }

    /// Whether it is over.
    pub fn poll(&mut self, now: Instant, facts: &Facts) -> bool {
        // While a node is suspended, nobody has a chance to answer it.
        let step = self.timer.map(|(polled_at, _)| (now - polled_at).min(tuning::LISTEN_STEP));
        self.waited += step.unwrap_or_default();
        let count = |least| facts.members.iter().filter(|it| self.voice(it) >= Some(least)).count();
        let (heard, sure) = (count(Voice::Listening), count(Voice::Sure));
        let is_large = facts.members.len() > tuning::MOST_HEARD_IN_PERSON;
        let sure = if is_large && self.is_newcomer { heard } else { sure };
        let is_sample_enough = is_large && sure >= tuning::LISTEN_PEERS;
        // One who has started by itself, as a joiner has, meets no listener to pool with.
        if is_large && !is_sample_enough && heard > sure {
            self.add_to_pool(facts);
        }
        let (owing, silent) = self.unaccounted(facts);
        let has_all = owing.is_empty() && (silent.is_empty() || is_sample_enough);
        let has_sure = sure > 0 || self.pool.values().any(|&it| it == Finding::Sure);
        // Pools and surveys may all be the word of one member, whom this disk does not know to be out.
        let is_hearsay = is_large && heard < tuning::LISTEN_PEERS;

        // These waits only add to the rule. They are for a witness whom the disk does not name.
        let is_fetching = facts.sources.iter().any(|it| self.is_source(facts, it));
        let least = if is_fetching || facts.awaits_leftovers {
            tuning::LISTEN_LIMITS.1
        } else if !has_all || is_hearsay || !has_sure && !facts.members.is_empty() {
            facts.patience
        } else if self.is_blank && heard >= 2 * sure.max(1) {
            // Where as many have lost their disks, the few who are sure may be the ones who were
            // cut off, even removed. Those who know better need a moment to find this node.
            tuning::LEAST_DOUBTFUL_LISTEN
        } else {
            Duration::ZERO
        };
        let left = least.saturating_sub(self.waited);
        let has_surveyed = owing.is_empty()
            && self.trusts_detector(facts)
            && silent.iter().all(|&it| (facts.is_missing)(it));
        let has_asked_enough = has_all || has_surveyed || is_large && heard >= tuning::LISTEN_PEERS;
        // Leftovers are messages, so no commit or removal waits for them.
        let has_waited = has_asked_enough || self.waited >= facts.patience;
        self.is_caught_up |= has_waited && !is_fetching || left.is_zero();
        let has_enough = match facts.owed {
            Some(owed) => has_all && owed.is_empty(),
            None => {
                has_all || heard > 0 && self.waited >= tuning::LISTEN_LIMITS.1 + facts.late_start
            }
        };
        let is_over =
            left.is_zero() && (has_enough && self.waited >= facts.ledger_wait || !facts.is_seated);
        self.owed = facts.owed.filter(|_| facts.is_seated).unwrap_or_default().to_vec();
        self.are_owed_overdue |= self.waited >= self.asked_after + facts.patience;

        let asked =
            if is_large { tuning::SUCCESSORS * usize::from(!is_sample_enough) } else { usize::MAX };
        self.overdue = owing.into_iter().chain(silent.into_iter().take(asked)).collect();
        self.overdue.retain(|_| self.waited >= facts.patience);
        let needs_company = heard == 0 && facts.is_seated && !facts.members.is_empty();
        if needs_company && (left.is_zero() && has_all || self.timer.is_none()) {
            (self.timer, self.waited, self.has_been_alone) = (None, Duration::ZERO, true);
            (self.asked_after, self.are_owed_overdue) = (Duration::ZERO, true);
            return false;
        }
        let wait = if left.is_zero() { tuning::LISTEN_STEP } else { left.min(tuning::LISTEN_STEP) };
        self.timer = Some((now, now + wait));
        is_over
    }

    /// Whether it would be over if the ledgers of those who `assent` were here.
    pub fn would_be_over(
        &self,
        now: Instant,
        facts: &Facts,
        assent: impl Fn(PersonId) -> bool,
    ) -> bool {
        let mut supposed = self.clone();
        self.answers.keys().filter(|&&it| assent(it)).for_each(|&it| supposed.on_ledger_held(it));
        let sources = Vec::from_iter(facts.sources.iter().copied().filter(|&it| !assent(it)));
        supposed.poll(now, &Facts { sources: &sources, ledger_wait: Duration::ZERO, ..*facts })
    }

    /// Whether any member has answered.
    pub fn has_an_answer(&self) -> bool {
        !self.answers.is_empty()
    }

    /// The members who are not accounted for: those whose ledgers are on their way, and the silent.
    fn unaccounted(&self, facts: &Facts) -> (Vec<PersonId>, Vec<PersonId>) {
        let trusts_detector = self.trusts_detector(facts);
        let is_unheard =
            |it: &PersonId| self.voice(it).is_none() && !(trusts_detector && (facts.is_down)(*it));
        let (owing, mut silent): (Vec<_>, Vec<_>) = (facts.members.iter().copied())
            .filter(|it| is_unheard(it) || self.is_source(facts, it))
            .partition(|it| {
                self.has_answered(*it)
                    || self.attesters.contains_key(it)
                    || self.is_source(facts, it)
            });
        silent.retain(|it| match self.pool.get(it) {
            Some(Finding::Heard | Finding::Sure) => false,
            Some(Finding::Down) => !trusts_detector,
            Some(Finding::Alive) | None => true,
        });
        (owing, silent)
    }

    /// The failure detector errs in a jam, and then answers trickle in, so the silent get as long
    /// again as the slowest took. Those who were down while this node was alone may be back, as one
    /// of them is.
    fn trusts_detector(&self, facts: &Facts) -> bool {
        !facts.is_congested
            && self.waited >= self.slowest + self.slowest.min(tuning::LISTEN_LIMITS.1)
            && (!self.has_been_alone || self.waited >= facts.patience)
    }

    /// What a member has learned since it was heard matters only once that is some time ago.
    fn is_source(&self, facts: &Facts, peer: &PersonId) -> bool {
        facts.sources.contains(peer)
            && (self.voice(peer).is_none() || self.waited >= facts.patience)
    }

    /// What a member has been heard to be.
    fn voice(&self, member: &PersonId) -> Option<Voice> {
        self.answers.get(member).filter(|it| it.is_ledger_held).map(|it| it.voice)
    }

    fn add_to_pool(&mut self, facts: &Facts) {
        for &member in facts.members {
            let finding = match self.voice(&member) {
                Some(Voice::Sure) => Finding::Sure,
                Some(_) => Finding::Heard,
                None if (facts.is_alive)(member) => Finding::Alive,
                None if (facts.is_down)(member) && self.trusts_detector(facts) => Finding::Down,
                None => continue,
            };
            note(&mut self.pool, member, finding);
        }
    }
}

fn note(pool: &mut BTreeMap<PersonId, Finding>, member: PersonId, finding: Finding) {
    let best = pool.entry(member).or_insert(finding);
    *best = finding.max(*best);
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBERS: [PersonId; 2] = [PersonId([1; 32]), PersonId([2; 32])];
    const PATIENCE: Duration = Duration::from_secs(4);
    const UNREACHABLE: Facts = Facts {
        members: &MEMBERS,
        owed: Some(&[]),
        is_down: &|_| true,
        is_missing: &|_| false,
        is_alive: &|_| false,
        is_congested: false,
        is_seated: true,
        sources: &[],
        ledger_wait: Duration::ZERO,
        awaits_leftovers: false,
        patience: PATIENCE,
        late_start: Duration::ZERO,
    };
    const SLOW: Facts = Facts { is_down: &|_| false, ..UNREACHABLE };

    /// Follows the deadlines from `start`, and says how long it took to end, if less than an hour.
    fn run(listening: &mut Listening, start: Instant, facts: &Facts) -> Option<Duration> {
        let mut now = start;
        while !listening.poll(now, facts) {
            now = listening.deadline().filter(|&at| at - start < Duration::from_secs(3600))?;
        }
        Some(now - start)
    }

    fn hear(listening: &mut Listening, member: PersonId, voice: Voice) {
        listening.on_answer(member, voice);
        listening.on_ledger_held(member);
    }

    fn crowd() -> Vec<PersonId> {
        (0..50).map(|number| PersonId([number; 32])).collect()
    }

    #[test]
    fn it_never_ends_while_nobody_is_heard_and_then_gives_the_others_their_time() {
        let mut listening = Listening::new(Instant(0), false);
        listening.on_answer(MEMBERS[0], Voice::Sure);
        assert_eq!(run(&mut listening, Instant(0), &UNREACHABLE), None);
        assert!(listening.is_caught_up(), "a node that is alone can still remove someone");
        listening.on_ledger_held(MEMBERS[0]);
        assert_eq!(run(&mut listening, Instant(0) + 100 * PATIENCE, &UNREACHABLE), Some(PATIENCE));
    }

    #[test]
    fn it_ends_at_once_if_there_is_nobody_else_or_the_rest_are_unreachable() {
        let mut listening = Listening::new(Instant(0), false);
        assert!(listening.poll(Instant(0), &Facts { members: &[], ..UNREACHABLE }));
        hear(&mut listening, MEMBERS[0], Voice::Sure);
        assert!(listening.poll(Instant(0), &UNREACHABLE));
    }

    #[test]
    fn old_messages_that_are_being_fetched_hold_up_sealing_and_not_removals() {
        let mut listening = Listening::new(Instant(0), false);
        MEMBERS.into_iter().for_each(|member| hear(&mut listening, member, Voice::Sure));
        assert!(!listening.poll(Instant(0), &Facts { awaits_leftovers: true, ..SLOW }));
        assert!(listening.is_caught_up());
    }

    #[test]
    fn a_member_who_was_heard_is_asked_again_if_the_doubt_wants_that() {
        let mut listening = Listening::new(Instant(0), false);
        hear(&mut listening, MEMBERS[0], Voice::Sure);
        assert!(!listening.awaits(MEMBERS[0]));
        assert!(!listening.poll(Instant(0), &Facts { owed: Some(&MEMBERS[..1]), ..UNREACHABLE }));
        assert!(listening.awaits(MEMBERS[0]));
    }

    #[test]
    fn a_suspension_does_not_count_as_listening() {
        let mut listening = Listening::new(Instant(0), false);
        hear(&mut listening, MEMBERS[0], Voice::Listening);
        let left = run(&mut listening, Instant(0) + 100 * PATIENCE, &UNREACHABLE);
        assert_eq!(left, Some(PATIENCE - tuning::LISTEN_STEP));
    }

    #[test]
    fn a_member_who_is_merely_slow_holds_up_sealing_and_not_commits() {
        let mut listening = Listening::new(Instant(0), false);
        hear(&mut listening, MEMBERS[0], Voice::Sure);
        let mut now = Instant(0);
        while now < Instant(0) + 100 * PATIENCE {
            assert!(!listening.poll(now, &SLOW));
            assert_eq!(listening.is_caught_up(), now >= Instant(0) + PATIENCE);
            let is_named = listening.holdouts(true) == MEMBERS[1..];
            assert_eq!(is_named, now >= Instant(0) + tuning::LISTEN_LIMITS.1);
            now = listening.deadline().unwrap();
        }
        hear(&mut listening, MEMBERS[1], Voice::Sure);
        assert!(listening.poll(now, &SLOW));
    }

    #[test]
    fn nobody_is_given_up_under_congestion_or_while_answers_trickle_in() {
        let mut listening = Listening::new(Instant(0), false);
        listening.on_answer(MEMBERS[0], Voice::Sure);
        let jammed = Facts { is_congested: true, ..UNREACHABLE };
        listening.on_ledger_held(MEMBERS[0]);
        assert_eq!(run(&mut listening, Instant(0), &jammed), None);

        let (mut listening, mut now) = (Listening::new(Instant(0), false), Instant(0));
        while !listening.poll(now, &SLOW) && now < Instant(0) + PATIENCE {
            now = listening.deadline().unwrap();
        }
        hear(&mut listening, MEMBERS[0], Voice::Sure);
        assert_eq!(run(&mut listening, now, &UNREACHABLE), Some(PATIENCE));
    }

    #[test]
    fn a_member_who_is_out_by_its_own_account_is_not_waited_for_and_is_no_company() {
        for (other, is_over) in [(Voice::Sure, true), (Voice::Out, false)] {
            let mut listening = Listening::new(Instant(0), false);
            hear(&mut listening, MEMBERS[0], Voice::Out);
            hear(&mut listening, MEMBERS[1], other);
            assert_eq!(run(&mut listening, Instant(0), &SLOW).is_some(), is_over);
        }
    }

    #[test]
    fn in_a_large_group_four_who_are_sure_are_enough_unless_a_fifth_has_shown_more() {
        let members = crowd();
        let facts = Facts { members: &members, ..SLOW };
        let mut listening = Listening::new(Instant(0), false);
        members[..4].iter().for_each(|&member| hear(&mut listening, member, Voice::Sure));
        assert!(listening.poll(Instant(0), &facts));
        let facts = Facts { sources: &members[9..10], ..facts };
        assert_eq!(run(&mut listening, Instant(0), &facts), None);
    }

    #[test]
    fn four_listeners_are_enough_for_a_newcomer_and_not_for_one_who_has_lost_its_disk() {
        let members = crowd();
        for is_newcomer in [true, false] {
            let mut listening = Listening { is_newcomer, ..Listening::new(Instant(0), true) };
            members[..4].iter().for_each(|&it| hear(&mut listening, it, Voice::Listening));
            let taken = run(&mut listening, Instant(0), &Facts { members: &members, ..SLOW });
            assert_eq!(taken, is_newcomer.then_some(Duration::ZERO));
        }
    }

    #[test]
    fn listeners_of_a_large_group_wait_until_they_have_accounted_for_everyone_between_them() {
        let members = crowd();
        let facts = Facts { members: &members, ..SLOW };
        let mut listening = Listening::new(Instant(0), false);
        members[..4].iter().for_each(|&member| hear(&mut listening, member, Voice::Listening));
        let found = |down: &[u16], alive: &[u16], heard: &[u16]| {
            [down, alive, heard, &[]].map(Positions::new)
        };
        listening.on_pool(&members, &found(&[], &[49], &Vec::from_iter(0..48)));
        // Another has found the last two down, and is believed only of one.
        listening.on_pool(&members, &found(&[48, 49], &[], &[]));
        assert_eq!(run(&mut listening, Instant(0), &facts), None);
        assert_eq!(listening.overdue(), &members[49..]);
        listening.on_pool(&members, &found(&[], &[], &[49]));
        assert!(listening.poll(Instant(0) + 1000 * PATIENCE, &facts));
    }
}
