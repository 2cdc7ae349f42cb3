//! A few members' [`Keys`], with everything handed from one to another by hand.

mod walks;

use std::{sync::Arc, time::Duration};

use super::{
    Keys, Local, Situation,
    header::EpochTag,
    keys::News,
    proof::{Commit, Missing, People, Proof},
    prover::Prover,
    wear::Question,
};
use crate::{
    codec,
    disk::tests::Rows,
    entropy::Entropy,
    identity::{Identity, Profile, Signed, Whereabouts},
    ids::{GroupId, PersonId},
    ledger::update::{Action, Invite, SignedUpdate, Update},
    rations::Source,
    records::Records,
    time::Instant,
    tuning,
};

const TRIP: Duration = Duration::from_millis(50);

fn identity(number: u8) -> Identity {
    Identity::from_secret(&[number; 32])
}

fn invite(number: u8) -> Invite {
    let (person, address) =
        (identity(number).id(), std::net::SocketAddr::from(([127, 0, 0, 1], 1)));
    let profile = Profile {
        person,
        name: "x".into(),
        whereabouts: Whereabouts::from(address),
        version: 0,
        card: [0; 8],
        certificate: None,
    };
    Invite { profile: Signed::new(&identity(number), profile), generation: 0 }
}

fn founding() -> SignedUpdate {
    let action = Action::Found { name: "x".into(), nonce: [0; 16], founder: invite(0) };
    let update = Update {
        author: identity(0).id(),
        under: None,
        after: Vec::new(),
        action,
        is_in_doubt: false,
    };
    Arc::new(Signed::new(&identity(0), update))
}

struct Member {
    keys: Keys,
    identity: Identity,
    records: Records,
    rng: Entropy,
    now: Instant,
}

impl Member {
    /// One with an empty disk, who has been given a ledger. Each `life` draws other secrets.
    fn new<'a>(number: u8, life: u8, ledger: impl Iterator<Item = &'a SignedUpdate>) -> Member {
        let (identity, now) = (identity(number), Instant(1));
        let mut records = Records::new(Box::new(Rows::default()), 0);
        let mut rng = Entropy::new(codec::hash("life", &(number, life)));
        let mut local = Local {
            now,
            unix_s: 0,
            trip: TRIP,
            identity: &identity,
            records: &mut records,
            rng: &mut rng,
        };
        let mut keys = Keys::load(GroupId(founding().id().0), &mut local);
        ledger.for_each(|update| keys.book.add(&mut records, update));
        Member { keys, identity, records, rng, now }
    }

    fn with<T>(&mut self, act: impl FnOnce(&mut Keys, &mut Local) -> T) -> T {
        let Member { keys, identity, records, rng, now } = self;
        act(keys, &mut Local { now: *now, unix_s: 0, trip: TRIP, identity, records, rng })
    }

    fn id(&self) -> PersonId {
        self.identity.id()
    }

    fn head(&self) -> EpochTag {
        self.keys.head.tag().expect("it is in an epoch")
    }

    fn poll(&mut self) -> News {
        self.poll_with(false)
    }

    fn poll_with(&mut self, has_message: bool) -> News {
        let situation = Situation {
            has_parked_commit: false,
            may_hold: false,
            may_commit: true,
            is_fetching: false,
            is_jammed: false,
            has_message,
            is_lost: &|_| false,
            rank: &|| None,
        };
        self.with(|keys, local| keys.poll(local, &situation))
    }

    /// Its commit, if it makes one within five seconds.
    fn await_commit(&mut self) -> Option<Commit> {
        (0..100).find_map(|_| {
            self.now = self.now + TRIP;
            self.poll().commit
        })
    }

    fn start(&mut self, action: Action) -> Commit {
        let update = self.keys.book.draft(self.id(), action).expect("it stands");
        let update = Arc::new(Signed::new(&self.identity, update));
        self.keys.book.add(&mut self.records, &update);
        self.keys.on_start(update);
        self.poll().commit.expect("a starter commits at once")
    }

    fn refresh(&mut self) -> Commit {
        self.with(Keys::refresh);
        self.poll().commit.expect("a starter commits at once")
    }

    fn proof_for(&mut self, asker: &mut Member, epoch: EpochTag) -> Proof {
        let (peer, asker) = (asker.id(), asker.with(|keys, local| keys.asker(local, false)));
        let known = self.keys.keyring.recent(epoch).expect("it is in memory").clone();
        self.with(|keys, local| Prover::new(local, keys, peer, &asker).prove(local, keys, &known))
    }

    /// Hears another's claim, asks once, and says what is still missing.
    fn follow(&mut self, other: &mut Member) -> Option<Missing> {
        let (peer, head) = (other.id(), other.head());
        self.keys.claims.on_head(self.now, peer, Some(head));
        let proof = other.proof_for(self, head);
        let missing = self.with(|keys, local| keys.learn_answer(local, peer, head, Some(&proof)));
        self.poll();
        missing.err()
    }

    fn take_leaves_of(&mut self, other: &Member) -> usize {
        let summary = self.keys.leaves.summary(&self.keys.book, [1; 8]);
        let leaves = other.keys.leaves.beyond(&other.keys.book, &summary);
        self.with(|keys, local| keys.take_leaves(local, &leaves, Source::Member(other.id())));
        leaves.len()
    }

    fn take_ledger_of(&mut self, other: &Member) {
        other.keys.book.updates().for_each(|update| self.keys.book.add(&mut self.records, update));
    }
}

/// Members of one epoch, who hold each other's leaves.
fn group<const N: usize>() -> [Member; N] {
    let mut founder = Member::new(0, 0, [founding()].iter());
    founder.with(Keys::found);
    founder.start(Action::Join((1..N as u8).map(invite).collect()));
    let mut members = Vec::new();
    for number in 1..N as u8 {
        let mut member = Member::new(number, 0, founder.keys.book.updates());
        assert_eq!(member.follow(&mut founder), None);
        members.push(member);
    }
    members.iter_mut().for_each(|member| _ = member.take_leaves_of(&founder));
    members.insert(0, founder);
    members.try_into().ok().expect("there are N")
}

#[test]
fn a_pushed_commit_is_all_that_it_takes_to_enter_and_fits_a_datagram_in_any_group() {
    let [mut author, mut reader, ..] = group::<40>();
    for commit in [author.refresh(), author.start(Action::Join(vec![invite(99)]))] {
        let (from, to, tag) = (author.id(), reader.id(), commit.header.id().into());
        let key = author.with(|keys, local| keys.seal_for(local, tag, to));
        assert!(matches!(commit.roster.people, People::Standing));
        assert!(codec::encode(&(&commit, &key)).len() < 700);

        commit.updates.iter().for_each(|update| reader.keys.book.add(&mut reader.records, update));
        assert!(reader.with(|keys, local| keys.learn_commit(local, from, &commit, key)).is_ok());
        assert!(reader.poll().commit.is_none());
        assert_eq!(reader.keys.sealing_epoch().map(|known| known.epoch.tag()), Some(tag));
    }
}

#[test]
fn a_proof_says_what_is_missing_and_no_epoch_between_is_needed() {
    let [mut author, mut away] = group();
    author.start(Action::Join((10..20).map(invite).collect()));
    (0..20).for_each(|_| _ = author.refresh());
    assert_eq!(away.follow(&mut author), Some(Missing::Ledger));
    away.take_ledger_of(&author);

    let head = author.head();
    let proof = author.proof_for(&mut away, head);
    let mut learn = |proof: Proof| away.with(|keys, local| keys.learn(local, &proof)).err();
    let (mut garbled, mut forged) = (proof.clone(), proof.clone());
    garbled.roster.serials.clear();
    forged.header = Signed::new(&identity(1), (*proof.header).clone());
    assert_eq!(learn(garbled), Some(Missing::Roster));
    assert_eq!(learn(forged), Some(Missing::Truth));
    assert_eq!(learn(Proof { key: None, ..proof.clone() }), Some(Missing::Key));
    assert_eq!(learn(proof), None);
    away.poll();
    assert_eq!(away.head(), head);
}

#[test]
fn the_door_gives_a_removed_member_its_own_epochs_key_and_no_later_one() {
    let [mut author, mut removed] = group();
    let (before, person) = (author.head(), removed.id());
    author.start(Action::Remove {
        person,
        generation: 0,
        seen: Vec::new(),
        requests: Vec::new(),
        loss: None,
        terms: crate::ledger::update::Cause::Ordinary.into(),
    });
    let has_key =
        [before, author.head()].map(|epoch| author.proof_for(&mut removed, epoch).key.is_some());
    assert_eq!(has_key, [true, false]);
}

#[test]
fn a_member_with_an_empty_disk_signs_above_its_old_leaf_and_the_group_commits_nothing() {
    let [mut holder, mut old] = group();
    old.refresh();
    assert_eq!(holder.follow(&mut old), None);
    let (head, mut wiped) = (holder.head(), Member::new(1, 1, holder.keys.book.updates()));

    assert_eq!(wiped.follow(&mut holder), Some(Missing::Key));
    assert_eq!(wiped.follow(&mut holder), None);
    assert!(holder.await_commit().is_none() && wiped.await_commit().is_none());
    assert_eq!([holder.head(), wiped.head()], [head; 2]);
}

#[test]
fn a_refresh_that_lost_shuts_the_gate_until_anyone_has_committed_it_again() {
    let [mut winner, mut loser, mut other] = group();
    let serial = loser.with(Keys::refresh);
    loser.poll();
    (0..2).for_each(|_| _ = winner.refresh());
    other.follow(&mut winner);
    other.take_leaves_of(&winner);
    assert!(other.keys.sealing_epoch().is_some());

    other.take_leaves_of(&loser);
    assert!(other.keys.sealing_epoch().is_none());
    other.await_commit().expect("the head lacks the refresh");
    assert!(other.keys.sealing_epoch().is_some());
    assert_eq!(loser.follow(&mut other), None);
    assert_eq!(loser.keys.is_refreshed(serial), Some(true));
}

#[test]
fn one_summary_each_way_makes_two_digests_equal_and_brings_only_what_differs() {
    let [mut one, mut other, ..] = group::<6>();
    one.refresh();
    other.refresh();
    let digest = |member: &Member| member.keys.leaves.digest(&member.keys.book);
    assert_ne!(digest(&one), digest(&other));

    assert_eq!([one.take_leaves_of(&other), other.take_leaves_of(&one)], [2, 1]);
    assert_eq!(digest(&one), digest(&other));
}

#[test]
fn a_head_and_those_whom_it_awaits_outlast_a_restart() {
    let [mut member, _] = group();
    let (head, guest) = (member.head(), invite(7));
    let person = guest.profile.person;
    let join = member.keys.book.draft(member.id(), Action::Join(vec![guest])).expect("it stands");
    member.keys.book.add(&mut member.records, &Arc::new(Signed::new(&member.identity, join)));
    assert!(member.keys.sealing_epoch().is_some(), "a join alone shuts no gate");
    member.keys.head.await_readers(&mut member.records, [person].into_iter());

    member.keys = member.with(|_, local| Keys::load(GroupId(founding().id().0), local));
    assert_eq!(member.head(), head);
    assert!(member.keys.sealing_epoch().is_none());
}

#[test]
fn a_winner_whose_key_is_lost_is_committed_on_for_answers_and_never_for_silence() {
    for is_answered in [false, true] {
        let [mut author, mut member, one, other] = group();
        let (commit, from, head) = (author.refresh(), author.id(), author.head());
        _ = member.with(|keys, local| keys.learn_commit(local, from, &commit, None));
        member.poll();
        member.now = member.now + tuning::KEY_DOUBT.at(TRIP);
        assert_eq!(member.keys.wants(member.now, TRIP)[0].holders.len(), 3);
        for peer in [one.id(), other.id()].into_iter().filter(|_| is_answered) {
            _ = member.with(|keys, local| keys.learn_answer(local, peer, head, None));
        }
        let is_due = |_: &_| {
            member.now = member.now + TRIP;
            member.poll().commit.is_some()
        };
        assert_eq!((0..25).find(is_due).is_some(), is_answered);
    }
}

#[test]
fn proofs_that_each_take_a_walk_through_the_ledger_are_soon_put_off() {
    let [mut author, mut member] = group();
    let stale = author.refresh().proof(None);
    let mut garbled = stale.clone();
    garbled.roster.serials.clear();
    author.start(Action::Join((10..250).map(invite).collect()));
    member.take_ledger_of(&author);
    let walks = u64::from(tuning::WALKED_KB_PER_S) / (member.keys.book.weight() / 1000);
    (0..2 * walks).for_each(|_| _ = member.with(|keys, local| keys.learn(local, &garbled)));

    assert_eq!(member.with(|keys, local| keys.learn(local, &stale)).err(), Some(Missing::Roster));
    member.now = member.now + Duration::from_secs(1);
    assert_eq!(member.with(|keys, local| keys.learn(local, &stale)).err(), Some(Missing::Key));
}

#[test]
fn refreshes_that_their_starter_commits_use_none_of_its_ration() {
    let [mut author, mut reader] = group();
    let (from, to) = (author.id(), reader.id());
    for _ in 0..100 {
        let commit = author.refresh();
        let key = author.with(|keys, local| keys.seal_for(local, commit.header.id().into(), to));
        _ = reader.with(|keys, local| keys.learn_commit(local, from, &commit, key));
        reader.poll();
    }
    let is_taken = |_: &_| {
        author.with(Keys::refresh);
        let leaf = author.keys.leaves.get(from);
        reader.with(|keys, local| keys.take_leaves(local, leaf, Source::Unvouched)) == 1
    };
    // The whole ration is left, and no more than that.
    assert_eq!((0..100).filter(is_taken).count(), 32);
}

#[test]
fn a_starter_whose_leaves_now_and_then_overtake_its_commits_is_no_flooder() {
    let [mut author, mut reader] = group();
    let (from, to) = (author.id(), reader.id());
    for count in 0..200 {
        let commit = author.refresh();
        if count % 4 == 0 {
            reader.take_leaves_of(&author);
        }
        let key = author.with(|keys, local| keys.seal_for(local, commit.header.id().into(), to));
        _ = reader.with(|keys, local| keys.learn_commit(local, from, &commit, key));
        reader.poll();
    }
    assert_eq!(reader.keys.leaves.flooding(reader.now).count(), 0);
}

impl Member {
    /// Is pushed a commit, and says whether it would seal under that epoch.
    fn takes_for_new(&mut self, author: &mut Member, commit: &Commit) -> bool {
        let (from, to, tag) = (author.id(), self.id(), commit.header.id().into());
        let key = author.with(|keys, local| keys.seal_for(local, tag, to));
        commit.updates.iter().for_each(|update| self.keys.book.add(&mut self.records, update));
        _ = self.with(|keys, local| keys.learn_commit(local, from, commit, key));
        self.poll();
        assert_eq!(self.head(), tag);
        self.keys.sealing_epoch().is_some()
    }

    /// What it asks when it has a message.
    fn ask(&mut self) -> Question {
        self.poll_with(true).question.expect("it can't tell its head's age")
    }

    fn age_s(&self, question: Question) -> Option<u64> {
        self.keys.most_age_s(question.epoch, (self.now, 0))
    }

    fn seals_when_told(&mut self, question: Question, age_s: Option<u64>) -> bool {
        self.keys.on_age(question.author, question.nonce, age_s);
        self.poll();
        self.keys.sealing_epoch().is_some_and(|it| it.epoch.tag() == question.epoch)
    }
}

fn keep(keep_s: u32) -> Action {
    Action::Set(crate::ledger::settings::Setting::Keep(Some(keep_s)))
}

#[test]
fn commits_that_may_have_lain_in_a_queue_are_not_sealed_under_until_their_author_has_dated_one() {
    for before_s in [None, Some(24 * 3600)] {
        let [mut author, mut reader] = group();
        if let Some(before_s) = before_s {
            let commit = reader.start(keep(before_s));
            author.takes_for_new(&mut reader, &commit);
        }
        let queue = [author.refresh(), author.start(keep(60)), author.refresh(), author.refresh()];
        reader.now = reader.now + Duration::from_secs(3600);
        assert!(reader.takes_for_new(&mut author, &queue[0]), "the longer time bears an hour");
        for commit in &queue[1..] {
            assert!(!reader.takes_for_new(&mut author, commit), "it may be an hour old");
            reader.now = reader.now + Duration::from_secs(5);
        }
        author.now = reader.now;
        let next = author.refresh();
        assert!(!reader.takes_for_new(&mut author, &next), "so may this");
        let question = reader.ask();
        assert!(reader.seals_when_told(question, author.age_s(question)));
    }
}

#[test]
fn two_old_commits_that_are_let_through_15_s_apart_are_not_sealed_under() {
    let [mut author, mut reader] = group();
    let [first, second] = [author.start(keep(60)), author.refresh()];
    reader.now = reader.now + Duration::from_secs(3600);
    assert!(!reader.takes_for_new(&mut author, &first), "one push proves nothing");
    reader.now = reader.now + Duration::from_secs(15);
    assert!(!reader.takes_for_new(&mut author, &second), "it is an hour old");
    author.now = reader.now;
    let question = reader.ask();
    assert!(!reader.seals_when_told(question, author.age_s(question)), "its author says so");
}

#[test]
fn the_children_of_a_new_epoch_that_are_let_through_ever_later_are_not_sealed_under() {
    let [mut author, mut reader] = group();
    let commit = reader.start(keep(60));
    author.takes_for_new(&mut reader, &commit);
    let queue: Vec<_> = (0..8).map(|_| author.refresh()).collect();
    for (age_s, commit) in (20..).step_by(20).zip(&queue) {
        reader.now = reader.now + Duration::from_secs(20);
        assert_eq!(reader.takes_for_new(&mut author, commit), age_s < 60, "at {age_s} s");
    }
}

#[test]
fn an_answer_counts_from_when_it_was_asked_for_and_only_for_that_question() {
    let [mut author, mut reader] = group();
    let commit = author.start(keep(60));
    reader.takes_for_new(&mut author, &commit);
    let question = reader.ask();
    assert!(!reader.seals_when_told(Question { nonce: !question.nonce, ..question }, Some(0)));
    assert!(!reader.seals_when_told(Question { author: reader.id(), ..question }, Some(0)));
    reader.now = reader.now + Duration::from_secs(20);
    assert!(!reader.seals_when_told(question, Some(40)), "it may be 60 s old by now");
    assert!(reader.seals_when_told(question, Some(39)));
}

#[test]
#[should_panic(expected = "it is an hour old")]
fn known_issue_an_old_epoch_is_not_sealed_under_although_its_author_calls_it_new() {
    let [mut author, mut reader] = group();
    let commit = author.start(keep(60));
    reader.now = reader.now + Duration::from_secs(3600);
    reader.takes_for_new(&mut author, &commit);
    let question = reader.ask();
    assert!(!reader.seals_when_told(question, Some(0)), "it is an hour old");
}

#[test]
fn old_commits_of_a_higher_branch_are_not_sealed_under() {
    let [mut author, mut reader] = group();
    let commit = author.start(keep(60));
    reader.takes_for_new(&mut author, &commit);
    let queue: Vec<_> = (0..5).map(|_| author.refresh()).collect();
    reader.now = reader.now + Duration::from_secs(200);
    reader.await_commit().expect("one is due");
    for commit in &queue[2..] {
        assert!(!reader.takes_for_new(&mut author, commit), "it may have been erased");
    }
}
