//! The one asker: what is wanted, who may have it, and whom to ask next.
//!
//! A *lead* is a peer who seems to have something that this node lacks. For each topic one member
//! is asked at a time, so however many have it, it is sent once. Silence and "busy" put a lead
//! back with a doubled wait, and the next best is asked meanwhile. So it is if an answer drags on.

use std::time::Duration;

use crate::{ids::PersonId, time::Instant, tuning};

/// What can be asked for.
pub trait Topical: Sized {
    /// Wants of one topic stand in for each other: only one is asked for at a time.
    type Topic: PartialEq + Copy;
    fn topic(&self) -> Self::Topic;

    /// How long an answer may be arriving before another lead is asked as well.
    fn patience(&self) -> Duration {
        tuning::SOLE_ANSWER.0
    }

    /// Whether agreement waits for it.
    fn is_pressing(&self) -> bool {
        false
    }

    /// Whether the answer to the `other` often meets it too, so that behind a queue it waits for that.
    fn overlaps(&self, _other: &Self) -> bool {
        false
    }

    /// Whether one peer's later word of the `other` takes its place.
    fn is_like(&self, other: &Self) -> bool {
        self.topic() == other.topic()
    }

    /// Takes in such a word.
    fn renew(&mut self, newer: Self) {
        *self = newer;
    }
}

/// A peer who seems to have something.
pub struct Lead<W> {
    pub peer: PersonId,
    pub want: W,
    /// Whether the peer has a seat. Those without one are asked apart, since they could drag an
    /// answer out for ever and can't be removed for it.
    is_member: bool,
    /// How often it has been asked in vain.
    failures: u32,
    /// How often in a row it has yielded something, and had more.
    steps: u32,
    /// The request that was last made of it, whose answer is good even if it comes late.
    request: Option<u32>,
    state: State,
    /// Until when it has been left to others, if it has.
    pub turn_at: Option<Instant>,
    /// How often it has let its turn go.
    pub put_off: u8,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    DueAt(Instant),
    AskedAt(Instant),
}

/// What the asker needs to know of the network.
pub trait Peers {
    fn now(&self) -> Instant;
    fn round_trip(&self) -> Duration;
    fn is_down(&self, peer: PersonId) -> bool;
    /// Whether a peer has missed acks and said nothing since then, with no queue to explain that.
    fn is_mute(&self, peer: PersonId, since: Instant) -> bool;
    /// Whether air is short somewhere, so that an answer may be held up.
    fn may_queue(&self) -> bool;
    /// Whether a peer answers, but through a queue. What it has been asked for is then on its way.
    fn is_queued(&self, peer: PersonId) -> bool;
    /// The lower, the sooner the peer is asked.
    fn distance(&self, peer: PersonId) -> Duration;
    fn answer_due(&self, peer: PersonId, asked_at: Instant) -> Instant;
    /// Whether a thin link may lie on the way to a peer.
    fn is_abroad(&self, _: PersonId) -> bool {
        false
    }
}

/// One group's asker.
pub struct Asker<W> {
    leads: Vec<Lead<W>>,
    /// The members' leads that have just been dropped, since they are down.
    given_up: Vec<(PersonId, W)>,
    last_request: u32,
}

impl<W: Topical> Asker<W> {
    /// `seed` must differ at each start, so that no answer to an earlier life passes for a new one.
    pub fn new(seed: u32) -> Asker<W> {
        Asker { leads: Vec::new(), given_up: Vec::new(), last_request: seed }
    }

    /// Everything that is wanted, asked for or not.
    pub fn leads(&self) -> impl Iterator<Item = &Lead<W>> {
        self.leads.iter()
    }

    /// The same wants, to be brought up to date.
    pub fn wants_mut(&mut self) -> impl Iterator<Item = &mut W> {
        self.leads.iter_mut().map(|lead| &mut lead.want)
    }

    /// Whether a member has been asked about this topic, and has yet to answer.
    pub fn is_asking(&self, topic: W::Topic) -> bool {
        self.is_asking_for(|want| want.topic() == topic)
    }

    /// The same for any such want.
    pub fn is_asking_for(&self, is_such: impl Fn(&W) -> bool) -> bool {
        self.leads.iter().any(|lead| lead.is_member && lead.is_asked() && is_such(&lead.want))
    }

    /// Notes a lead, to be followed from `due_at` on. It replaces what was known of that peer,
    /// unless that is being followed already.
    pub fn note(&mut self, peer: PersonId, is_member: bool, want: W, due_at: Instant) {
        let is_same = |lead: &&mut Lead<W>| {
            let is_begun = lead.is_asked() || lead.steps > 0;
            lead.peer == peer && lead.want.is_like(&want) && !is_begun
        };
        if let Some(lead) = self.leads.iter_mut().find(is_same) {
            // Talking gets nobody out of a back-off.
            if let (State::DueAt(at), 0) = (lead.state, lead.failures) {
                lead.state = State::DueAt(at.min(due_at));
            }
            lead.is_member = is_member;
            lead.want.renew(want);
            return;
        }
        let state = State::DueAt(due_at);
        self.leads.push(Lead {
            peer,
            want,
            is_member,
            failures: 0,
            steps: 0,
            request: None,
            state,
            turn_at: None,
            put_off: 0,
        });
        if self.leads.len() > tuning::MOST_LEADS {
            // One peer can name any number of epochs, and be asked for them all at once.
            let is_modest = |peer| {
                self.leads.iter().filter(|it| it.peer == peer).count() <= tuning::MOST_LEADS / 4
            };
            let worth = |(at, it): &(usize, &Lead<W>)| {
                (it.is_member, is_modest(it.peer), it.is_asked(), !it.failures, *at)
            };
            let least = self.leads.iter().enumerate().min_by_key(worth).map_or(0, |(at, _)| at);
            self.leads.remove(least);
        }
    }

    /// The same for a member, whose earlier failures on this topic were about something else.
    pub fn note_anew(&mut self, peer: PersonId, want: W, now: Instant) {
        self.retain(|lead| lead.peer != peer || lead.want.topic() != want.topic());
        self.note(peer, true, want, now);
    }

    /// What was on its way to a peer has been given up, so no answer will come, whatever else does.
    pub fn on_undelivered(&mut self, peers: &impl Peers, peer: PersonId) {
        let lost = self.leads.extract_if(.., |lead| lead.peer == peer && lead.is_asked());
        Vec::from_iter(lost).into_iter().for_each(|lead| self.on_silence(peers, lead));
    }

    fn on_silence(&mut self, peers: &impl Peers, lead: Lead<W>) {
        // One who comes back is mostly greeted, and so becomes a lead again.
        if !peers.is_down(lead.peer) || lead.failures < tuning::ASKS_OF_THE_SILENT {
            self.retry(peers, lead);
        } else if lead.is_member {
            self.given_up.push((lead.peer, lead.want));
        }
    }

    /// What has been given up so since the last call.
    pub fn take_given_up(&mut self) -> Vec<(PersonId, W)> {
        std::mem::take(&mut self.given_up)
    }

    /// Drops all leads to a peer.
    pub fn forget(&mut self, peer: PersonId) {
        self.leads.retain(|lead| lead.peer != peer);
    }

    /// Drops the leads that are not being asked, and that `is_needed` has no use for.
    pub fn retain(&mut self, mut is_needed: impl FnMut(&Lead<W>) -> bool) {
        self.leads.retain(|lead| lead.is_asked() || is_needed(lead));
    }

    /// When there is next something to do, for the topics that `is_open` lets through.
    pub fn deadline(&self, peers: &impl Peers, is_open: impl Fn(&W) -> bool) -> Option<Instant> {
        let due_at = |lead: &Lead<W>| match lead.state {
            State::AskedAt(at) => Some(peers.answer_due(lead.peer, at)),
            State::DueAt(at) => {
                is_open(&lead.want).then(|| Some(at.max(self.free_at(peers, lead)?)))?
            }
        };
        self.leads.iter().filter_map(due_at).min()
    }

    /// Takes out the next lead to follow. Give it to [`Asker::ask`], unless it has come to nothing.
    pub fn next(&mut self, peers: &impl Peers, is_open: impl Fn(&W) -> bool) -> Option<Lead<W>> {
        let now = peers.now();
        let is_overdue = |lead: &mut Lead<W>| matches!(lead.state, State::AskedAt(at) if peers.answer_due(lead.peer, at) <= now);
        for lead in self.leads.extract_if(.., is_overdue).collect::<Vec<_>>() {
            self.on_silence(peers, lead);
        }
        let is_due = |lead: &Lead<W>| {
            matches!(lead.state, State::DueAt(at) if at <= now)
                && is_open(&lead.want)
                && self.free_at(peers, lead).is_some_and(|at| at <= now)
        };
        let due = self.leads.iter().enumerate().filter(|(_, lead)| is_due(lead));
        // The nearest goes first, but not for ever.
        let turn = |lead: &Lead<W>| match lead.state {
            State::DueAt(at) | State::AskedAt(at) => {
                at + peers.distance(lead.peer) * tuning::NEARNESS
            }
        };
        let (at, _) = due.min_by_key(|(_, lead)| (peers.is_down(lead.peer), turn(lead)))?;
        Some(self.leads.remove(at))
    }

    /// Notes that a lead is being asked, and gives the request its ID.
    pub fn ask(&mut self, now: Instant, mut lead: Lead<W>) -> u32 {
        self.last_request = self.last_request.wrapping_add(1);
        let request = *lead.request.get_or_insert(self.last_request);
        self.leads.push(Lead { state: State::AskedAt(now), ..lead });
        request
    }

    /// Takes out the lead that an answer is from. Nothing else is looked at.
    pub fn answered(&mut self, peer: PersonId, request: u32) -> Option<Lead<W>> {
        let at = self
            .leads
            .iter()
            .position(|lead| (lead.peer, lead.request) == (peer, Some(request)))?;
        Some(Lead { request: None, ..self.leads.remove(at) })
    }

    /// Puts back a lead whose turn is to come later.
    pub fn defer(&mut self, lead: Lead<W>, until: Instant) {
        self.leads.push(Lead { state: State::DueAt(until), ..lead });
    }

    /// Puts back a lead that has yielded something, and has more. It goes on at once, since what it
    /// gives will make most others needless. But after a turn it queues, or it could do so for ever.
    pub fn resume(&mut self, now: Instant, lead: Lead<W>, steps_per_turn: u32) {
        self.leads.retain(|other| other.is_asked() || !other.is_like(&lead));
        let steps = lead.steps + 1;
        let due_at = if steps.is_multiple_of(steps_per_turn) { now } else { Instant(0) };
        self.leads.push(Lead { failures: 0, steps, state: State::DueAt(due_at), ..lead });
    }

    /// Puts back a lead that has yielded nothing this time.
    pub fn retry(&mut self, peers: &impl Peers, lead: Lead<W>) {
        let is_pressing = lead.is_member && lead.want.is_pressing();
        let first = peers.round_trip();
        let first = if is_pressing { first.min(tuning::KEYS_BACKOFF) } else { first };
        let wait = (first * (1 << lead.failures.min(10))).min(tuning::LONGEST_BACKOFF);
        let is_queued = lead.request.is_some() && peers.may_queue();
        let wait = if is_queued { wait.max(tuning::REPEAT_WAIT) } else { wait };
        self.put_back(lead, peers.now() + wait);
    }

    /// The same for one who is busy, where to ask again takes air that is short.
    pub fn rest(&mut self, peers: &impl Peers, lead: Lead<W>) {
        let wait = tuning::REPEAT_WAIT * (2 << lead.failures.min(10));
        self.put_back(lead, peers.now() + wait.min(tuning::LONGEST_BACKOFF));
    }

    fn put_back(&mut self, mut lead: Lead<W>, until: Instant) {
        lead.steps = 0;
        (lead.failures, lead.state) = (lead.failures + 1, State::DueAt(until));
        let is_same = |other: &mut Lead<W>| !other.is_asked() && other.is_like(&lead);
        if let Some(newer) = self.leads.extract_if(.., is_same).last() {
            lead.want.renew(newer.want);
        }
        self.leads.push(lead);
    }

    /// When a lead's topic is free for it. An answer that keeps arriving is never overdue, so one
    /// who drags it out is joined by another, after twice as long each time. Keys don't wait for one who
    /// is mute or abroad, if this lead is not: on a bad link it takes seconds to give anyone up.
    fn free_at(&self, peers: &impl Peers, lead: &Lead<W>) -> Option<Instant> {
        let (mut free_at, mut patience) = (Instant::default(), lead.want.patience());
        for other in self.leads.iter().filter(|it| it.is_member == lead.is_member) {
            if let State::AskedAt(at) = other.state
                && let is_alike = other.want.topic() == lead.want.topic()
                && (is_alike || lead.want.overlaps(&other.want) && peers.is_queued(other.peer))
            {
                (other.peer != lead.peer || !is_alike).then_some(())?;
                let is_sound = || !peers.is_mute(lead.peer, at);
                let is_nearer = || peers.is_abroad(other.peer) && !peers.is_abroad(lead.peer);
                if lead.want.is_pressing()
                    && (peers.is_mute(other.peer, at) || is_nearer())
                    && is_sound()
                {
                    continue;
                }
                let wait = patience * (1 + u32::from(peers.is_queued(other.peer)));
                (free_at, patience) = (free_at.max(at + wait), wait * 2);
            }
        }
        Some(free_at)
    }
}

impl<W: Topical> Lead<W> {
    /// How often it has been asked in vain.
    pub fn failures(&self) -> u32 {
        self.failures
    }

    /// Whether it has yielded something, and has more.
    pub fn is_begun(&self) -> bool {
        self.steps > 0
    }

    fn is_like(&self, other: &Lead<W>) -> bool {
        self.peer == other.peer && self.want.is_like(&other.want)
    }

    fn is_asked(&self) -> bool {
        matches!(self.state, State::AskedAt(_))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Topical for char {
        type Topic = char;
        fn topic(&self) -> char {
            *self
        }
        fn is_pressing(&self) -> bool {
            self.is_uppercase()
        }
        fn overlaps(&self, other: &char) -> bool {
            self.is_numeric() && other.is_numeric()
        }
    }

    /// A network at some millisecond, in which a peer is as far away as its number. The nearest miss
    /// their acks, and the furthest are behind a queue.
    struct At(u64);

    impl Peers for At {
        fn now(&self) -> Instant {
            Instant(self.0 * 1000)
        }
        fn round_trip(&self) -> Duration {
            Duration::from_millis(10)
        }
        fn is_down(&self, _: PersonId) -> bool {
            false
        }
        fn is_mute(&self, peer: PersonId, since: Instant) -> bool {
            peer.0[0] < 3 && self.now() - since >= Duration::from_millis(30)
        }
        fn may_queue(&self) -> bool {
            true
        }
        fn is_queued(&self, peer: PersonId) -> bool {
            peer.0[0] >= 200
        }
        fn distance(&self, peer: PersonId) -> Duration {
            Duration::from_millis(peer.0[0].into())
        }
        fn answer_due(&self, peer: PersonId, asked_at: Instant) -> Instant {
            asked_at + Duration::from_millis(if self.is_queued(peer) { 60_000 } else { 100 })
        }
    }

    fn peer(number: u8) -> PersonId {
        PersonId([number; 32])
    }

    /// Asks all that is due, and says whom, under which IDs.
    fn ask_all(asker: &mut Asker<char>, at: &At) -> Vec<(u8, u32)> {
        let ask = || {
            let lead = asker.next(at, |_| true)?;
            Some((lead.peer.0[0], asker.ask(at.now(), lead)))
        };
        std::iter::from_fn(ask).collect()
    }

    #[test]
    fn the_nearest_is_asked_and_the_next_only_after_its_silence() {
        let mut asker = Asker::new(0);
        [3, 1, 2].into_iter().for_each(|number| asker.note(peer(number), true, 'a', Instant(0)));
        assert_eq!(ask_all(&mut asker, &At(0)), [(1, 1)]);
        assert_eq!(ask_all(&mut asker, &At(99)), []);
        assert_eq!(ask_all(&mut asker, &At(100)), [(2, 2)]);
        assert!(asker.answered(peer(1), 1).is_some(), "a late answer is still good");
        assert!(asker.answered(peer(1), 1).is_none() && asker.answered(peer(3), 2).is_none());
    }

    #[test]
    fn a_request_that_the_link_has_given_up_is_not_waited_for() {
        let mut asker = Asker::new(0);
        [3, 4].into_iter().for_each(|number| asker.note(peer(number), true, 'a', Instant(0)));
        assert_eq!(ask_all(&mut asker, &At(0)), [(3, 1)]);
        asker.on_undelivered(&At(1), peer(3));
        assert_eq!(ask_all(&mut asker, &At(1)), [(4, 2)]);
    }

    #[test]
    fn a_request_is_not_repeated_while_its_answer_may_be_in_a_queue() {
        let mut asker = Asker::new(0);
        asker.note(peer(1), true, 'a', Instant(0));
        let asks: usize = (0..1000).map(|ms| ask_all(&mut asker, &At(ms)).len()).sum();
        assert_eq!(asks, 1);
    }

    #[test]
    fn behind_a_queue_an_answer_has_twice_as_long_and_its_like_is_not_asked_for_meanwhile() {
        let mut asker = Asker::new(0);
        asker.note(peer(200), true, '1', Instant(0));
        asker.note(peer(201), true, '2', Instant(0));
        let asked = [0, 7999, 8000].map(|ms| ask_all(&mut asker, &At(ms)));
        assert_eq!(asked, [vec![(200, 1)], vec![], vec![(201, 2)]]);
    }

    #[test]
    fn keys_are_asked_of_one_who_answers_as_soon_as_the_first_has_missed_its_acks() {
        let mut asker = Asker::new(0);
        (1..=4).for_each(|number| asker.note(peer(number), true, 'K', Instant(0)));
        let asked = [0, 29, 30, 99].map(|ms| ask_all(&mut asker, &At(ms)));
        assert_eq!(asked, [vec![(1, 1)], vec![], vec![(3, 2)], vec![]]);
    }

    #[test]
    fn a_lead_with_more_to_give_is_not_begun_anew_by_talk_nor_followed_for_ever() {
        let (mut asker, mut asked) = (Asker::new(0), Vec::new());
        for ms in 100..101 + u64::from(tuning::STEPS_PER_TURN) {
            [1, 2].into_iter().for_each(|it| asker.note(peer(it), true, 'a', At(ms - 50).now()));
            let (number, request) = ask_all(&mut asker, &At(ms + 50))[0];
            let lead = asker.answered(peer(number), request).unwrap();
            asked.push((number, lead.steps));
            asker.resume(At(ms + 50).now(), lead, tuning::STEPS_PER_TURN);
        }
        let first = (0..tuning::STEPS_PER_TURN).map(|steps| (1, steps));
        assert_eq!(asked, first.chain([(2, 0)]).collect::<Vec<_>>());
    }

    #[test]
    fn someone_without_a_seat_holds_up_no_member_and_crowds_none_out() {
        let mut asker = Asker::new(0);
        asker.note(peer(1), false, 'a', Instant(0));
        assert_eq!(ask_all(&mut asker, &At(0)).len(), 1);
        asker.note(peer(2), true, 'a', Instant(0));
        (3..=255).for_each(|number| asker.note(peer(number), false, 'a', Instant(0)));
        assert_eq!(ask_all(&mut asker, &At(1)), [(2, 2)]);
        assert_eq!(asker.leads().count(), tuning::MOST_LEADS);
    }

    #[test]
    fn a_peer_who_talks_and_never_answers_is_asked_ever_more_seldom() {
        let (mut asker, mut asks) = (Asker::new(0), 0);
        for ms in 0..60_000 {
            asker.note(peer(1), true, 'a', At(ms).now());
            asks += ask_all(&mut asker, &At(ms)).len();
        }
        assert!((10..40).contains(&asks), "{asks}");
    }
}
