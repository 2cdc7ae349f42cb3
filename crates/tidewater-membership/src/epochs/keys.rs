//! One group's ledger, epochs and leaves together: learning an epoch, entering it, and committing.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::RngExt;

use super::{
    Local,
    claims::Claims,
    committer::{self, Committer, Facts, Turn},
    door::{self, SealedKey},
    gate,
    head::Head,
    header::{self, Draft, Epoch, EpochTag, HEIGHT_LIMIT},
    key::ReadKey,
    keyring::{Keyring, Known},
    leaf::{Serial, SignedLeaf, is_current},
    leaves::{Cost, Leaves},
    ousted::Ousted,
    proof::{self, Asker, Commit, Missing, People, Proof, RosterCode},
    roster::Roster,
    unproven::{self, SuccessorKey},
    wear::{Question, Trail, Wear},
    winner,
};
use crate::{
    api::Via,
    codec,
    ids::{GroupId, PersonId},
    ledger::{
        book::LedgerStore,
        update::{Action, SignedUpdate},
    },
    rations::Source,
    records::Records,
    time::{Allowance, Instant, earliest},
    tuning,
};

/// What only the rest of a node can tell its epochs.
pub struct Situation<'a> {
    /// Whether it has heard enough of the group since its start to commit at all.
    pub may_commit: bool,
    /// Whether it may sign a hold.
    pub may_hold: bool,
    /// Whether updates or leaves are being fetched.
    pub is_fetching: bool,
    /// Whether a member has just pushed a commit, which waits for what it builds on.
    pub has_parked_commit: bool,
    /// Whether a crowd shares a queue with this node.
    pub is_jammed: bool,
    /// Whether a message is waiting to be sealed.
    pub has_message: bool,
    /// Whether a member is known not to answer.
    pub is_lost: &'a dyn Fn(PersonId) -> bool,
    /// This node's turn to commit, unless that is by lot.
    pub rank: &'a dyn Fn() -> Option<usize>,
}

/// A better head that is claimed, and that this node can't enter yet.
pub struct Want {
    /// The claimed epoch.
    pub epoch: EpochTag,
    /// What to ask for: the ledger, or else the proof.
    pub lacks: Missing,
    /// Whom to ask, one after another. Their answers go to [`Keys::learn_answer`].
    pub holders: Vec<PersonId>,
}

/// What this node has to tell the whole group.
#[derive(Default)]
pub struct News {
    /// Its commit. Each copy goes with [`Keys::seal_for`] its receiver.
    pub commit: Option<Commit>,
    /// The updates that it has started, unless the commit carries them.
    pub updates: Vec<SignedUpdate>,
    /// Likewise its new leaf.
    pub leaf: Option<SignedLeaf>,
    /// This is for its head's author alone.
    pub question: Option<Question>,
}

/// How an epoch differs from the ledger and the leaves.
#[derive(Clone, Copy)]
struct Difference {
    epoch: EpochTag,
    /// The digest of the ledger, the leaves and the time to keep messages.
    against: [u8; 16],
    /// Whether it lacks a join, a removal, a refresh, a setting or a summary.
    lacks: bool,
    /// Whether it lists a leaf that has yet to come. A commit made now would undo that refresh.
    is_ahead: bool,
}

/// What a node knows of who belongs to a group and of its keys.
pub struct Keys {
    group: GroupId,
    me: PersonId,
    /// The stored ledger.
    pub book: LedgerStore,
    /// The epochs that this node knows, with their read keys.
    pub keyring: Keyring,
    /// The epoch that this node is in.
    pub head: Head,
    /// Each person's latest leaf.
    pub leaves: Leaves,
    /// The better heads that peers say they are in.
    pub claims: Claims,
    /// Those whom another branch has put out.
    pub ousted: Ousted,
    /// The epoch that members vouch for just now, although its ledger has yet to come.
    pub open_in_advance: Option<EpochTag>,
    committer: Committer,
    wear: Wear,
    trail: Trail,
    /// Whether the head was too old to seal under at the last poll.
    is_worn: bool,
    /// The setting that the next message was written under, if it waits for nothing but an epoch.
    written_keep_s: Option<Option<u32>>,
    difference: Option<Difference>,
    commit_at: Option<Instant>,
    /// Whether its turn has come, and the commit waits only for a hold or a question to be signed.
    awaits_hold: bool,
    /// The updates that this node has started since the last poll.
    started: Vec<SignedUpdate>,
    /// Whether a key has come, or the head has moved, since the old keys were last counted.
    has_new_key: bool,
    expire_at: Option<Instant>,
    /// When a shut door may next make this node replace its leaf: that of an epoch by someone
    /// without a seat, and by a member.
    answers_at: [Instant; 2],
    /// In kilobytes of ledger. A short proof can ask who stood at any point of a long one.
    walks: Allowance,
}

impl Keys {
    /// Reads all of it from the disk.
    pub fn load(group: GroupId, local: &mut Local) -> Keys {
        let mut keyring = Keyring::new(group);
        let head = Head::load(group, local, &mut keyring);
        let mut claims = Claims::default();
        claims.prune(local.now, head.tag(), |_| true);
        Keys {
            group,
            me: local.me(),
            book: LedgerStore::load(group, local.me(), local.records),
            keyring,
            head,
            leaves: Leaves::load(group, local),
            claims,
            ousted: Ousted::default(),
            open_in_advance: None,
            committer: Committer::default(),
            wear: Wear::unknown(local.clocks()),
            trail: Trail::default(),
            is_worn: false,
            written_keep_s: None,
            difference: None,
            commit_at: None,
            awaits_hold: false,
            started: Vec::new(),
            has_new_key: false,
            expire_at: None,
            answers_at: [local.now; 2],
            walks: Allowance::per_second(tuning::WALKED_KB_PER_S),
        }
    }

    /// The head, if it passes the gate.
    pub fn sealing_epoch(&self) -> Option<&Known> {
        self.open_epoch().filter(|_| !self.is_worn)
    }

    /// The same, however old it may be.
    pub fn open_epoch(&self) -> Option<&Known> {
        let latest = |person| self.leaves.serial_of(person);
        let known = self.keyring.recent(self.head.tag()?)?;
        let (keep_s, awaited) = (self.wanted_keep_s(), self.head.awaited());
        let is_open = match self.is_open_in_advance() {
            true => gate::is_open_in_advance(&self.book, &known.epoch, keep_s, latest),
            false => gate::is_open(&self.book, &known.epoch, keep_s, latest, awaited),
        };
        is_open.then_some(known)
    }

    /// Whether members vouch for the head.
    pub fn is_open_in_advance(&self) -> bool {
        self.open_in_advance.is_some() && self.open_in_advance == self.head.tag()
    }

    /// Enters an epoch on their word, if it beats the head, and says whether it has.
    pub fn enter_in_advance(&mut self, local: &mut Local, epoch: EpochTag) -> bool {
        winner::beats(epoch, self.head.tag()) && self.enter(local, epoch).is_some()
    }

    /// The next message was written to be kept for so long, or for good. If the group has chosen
    /// otherwise since, it gets an epoch of its own.
    pub fn keep_as_written(&mut self, now: Instant, keep_s: Option<Option<u32>>) {
        let wanted = self.wanted_keep_s();
        self.written_keep_s = keep_s;
        if self.wanted_keep_s() != wanted {
            self.commit_at = Some(now);
        }
    }

    /// The head is older than it seemed: its author has had it written under before pushing it.
    pub fn wear_out(&mut self) {
        self.wear.wear_out();
        self.is_worn = true;
    }

    /// The best head that this node knows of.
    pub fn best(&self, now: Instant, trip: Duration) -> Option<EpochTag> {
        self.claims.target(now, trip).or(self.head.tag())
    }

    /// What to send with a request for proofs.
    pub fn asker(&mut self, local: &mut Local, is_explicit: bool) -> Asker {
        Asker { leaf: self.leaves.own(local), base: self.head.tag(), is_explicit }
    }

    /// This node has started an update, and the ledger has taken it.
    pub fn on_start(&mut self, update: SignedUpdate) {
        if update.concerns().next().is_some() || matches!(update.action, Action::Set(_)) {
            self.committer.on_start();
        }
        self.started.push(update);
    }

    /// The key of an epoch in memory, for one who is pushed its commit, if the door allows.
    pub fn seal_for(
        &self,
        local: &mut Local,
        epoch: EpochTag,
        person: PersonId,
    ) -> Option<SealedKey> {
        self.seal(local, self.keyring.recent(epoch)?, self.leaves.get(person)?)
    }

    /// An epoch's key for a leaf, if the door allows.
    pub fn seal(&self, local: &mut Local, known: &Known, leaf: &SignedLeaf) -> Option<SealedKey> {
        let former_keys = self.former_keys_at_door(local.records, &known.epoch, leaf.person)?;
        let (claimed, epoch) = (self.keyring.successor_keys.former_keys(leaf.person), &known.epoch);
        if self.book.seats().clears(leaf.person)
            && door::admits(epoch, leaf, claimed)
            && !door::admits(epoch, leaf, &former_keys)
        {
            unproven::on_refused(local.records, self.group, leaf.person);
        }
        SealedKey::new(epoch, known.own_key()?, leaf, &former_keys, &mut *local.rng)
    }

    /// Whether it does.
    pub fn admits(&self, records: &Records, epoch: &Epoch, leaf: &SignedLeaf) -> bool {
        let former_keys = self.former_keys_at_door(records, epoch, leaf.person);
        former_keys.is_some_and(|it| door::admits(epoch, leaf, &it))
    }

    /// The earlier keys by which an epoch may list someone. The door is shut to a revoked key, and a successor key
    /// inherits only while it is cleared, since a puppet may have confirmed it; or, if it is out without cause, while its confirmer is.
    pub fn former_keys_at_door(
        &self,
        records: &Records,
        epoch: &Epoch,
        person: PersonId,
    ) -> Option<Vec<PersonId>> {
        (!self.book.is_revoked(person)).then_some(())?;
        let is_cleared = self.book.seats().clears(person);
        let may_inherit = is_cleared || self.book.is_out_without_cause(person);
        let former_keys =
            if may_inherit { self.keyring.successor_keys.former_keys(person) } else { &[] };
        // A ledger that was taken on trust may have any successor keys. Someone whom the epoch lists has the
        // key anyway, so their signature will do at any node.
        let is_trusted = |member| {
            (is_cleared || self.book.seats().clears(member))
                && (epoch.roster.lists(member)
                    || self.book.bears_out(records, &epoch.header.ledger, member))
        };
        let mut line = self.book.confirmed_by(is_trusted, person, former_keys);
        if line.len() < former_keys.len()
            && let Some(SuccessorKey::Confirmed(old)) = unproven::get(records, self.group, person)
            && former_keys.contains(&old)
        {
            line.push(old);
            line.extend(self.book.confirmed_by(is_trusted, old, former_keys));
        }
        Some(line)
    }

    /// The heads to ask for. The first is the one that commits wait for, if they wait for any.
    pub fn wants(&self, now: Instant, trip: Duration) -> Vec<Want> {
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        self.claims.all().for_each(|(member, head)| holders.entry(head).or_default().push(member));
        if let Some(doubted) = self.claims.doubted(now, trip) {
            let others = self.book.seats().standing().iter().filter(|&&it| it != self.me);
            holders.insert(doubted, others.copied().collect());
        }
        let want = |(epoch, holders)| {
            let lacks = match self.keyring.recent(epoch) {
                None => Missing::Roster,
                Some(known) if !self.book.holds_all(&known.epoch.header.ledger) => Missing::Ledger,
                Some(_) => Missing::Key,
            };
            Want { epoch, lacks, holders }
        };
        let mut wants: Vec<_> = holders.into_iter().rev().map(want).collect();
        let target = self.claims.target(now, trip);
        wants.sort_by_key(|want| Some(want.epoch) != target);
        wants
    }

    /// Starts a refresh, and returns its serial.
    pub fn refresh(&mut self, local: &mut Local) -> Serial {
        self.committer.on_start();
        self.leaves.refresh(local)
    }

    /// Whether the head carries out that refresh, if there is a head.
    pub fn is_refreshed(&self, serial: Serial) -> Option<bool> {
        Some(self.leaves.is_carried_out(serial, self.head.epoch()?))
    }

    /// This node has lost its seat.
    pub fn leave(&mut self, local: &mut Local) {
        self.head.clear(local, &mut self.keyring);
        (self.claims, self.committer) = Default::default();
        self.has_new_key = true;
    }

    /// Takes the leaves that are news, and says how many were.
    pub fn take_leaves<'a>(
        &mut self,
        local: &mut Local,
        leaves: impl IntoIterator<Item = &'a SignedLeaf>,
        source: Source,
    ) -> usize {
        let best = self.best(local.now, local.trip).and_then(|tag| self.keyring.recent(tag));
        let is_new = |leaf: &&SignedLeaf| {
            let lists = |it: &&Known| {
                it.epoch.serial_of(leaf.person) == Some(leaf.serial)
                    && leaf.serial != self.leaves.serial_of(leaf.person)
            };
            let cost = match best.filter(lists).map(|known| known.epoch.header.author) {
                Some(author) if author == leaf.person => Cost::Free,
                None if source.is_rationed(leaf.person) => Cost::Rationed,
                _ => Cost::Charged,
            };
            // A summary has no profile of a former member, which this node may be.
            let is_named = leaf.person == self.me || self.book.profile(leaf.person).is_some();
            is_named && self.leaves.take(local, leaf, cost)
        };
        leaves.into_iter().filter(is_new).count()
    }

    /// Checks a proof, and remembers its epoch and key. The epoch is remembered also if only the
    /// key is missing. It is entered only when a member claims it: see [`Keys::poll`].
    pub fn learn(&mut self, local: &mut Local, proof: &Proof) -> Result<Known, Missing> {
        let (tag, me) = (proof.header.id().into(), local.me());
        self.take_leaves(
            local,
            proof.newer_leaf.iter().filter(|it| it.person == me),
            Source::Unvouched,
        );
        let known = match self.keyring.get(local.records, local.now, tag) {
            Some(known) => known,
            None => self.check(local, proof)?,
        };
        self.ousted.hear(&self.book, proof, &known.epoch);
        if known.own_key().is_some() || !self.keyring.is_reader(&known.epoch.roster, me) {
            return Ok(known);
        }
        let key = proof.key.as_ref().and_then(|sealed| self.leaves.open(&known.epoch, sealed));
        key.as_ref().inspect(|key| self.keyring.add_key(local.now, &known.epoch, key));
        self.has_new_key = true;
        let own = self.leaves.own(local);
        if let Some(listed) = known.epoch.serial_of(me)
            && key.is_none()
            && !door::admits(&known.epoch, &own, &[])
        {
            let by = usize::from(self.book.seats().stands(proof.header.author));
            if self.answers_at[by] <= local.now {
                self.answers_at[by] = local.now + tuning::ANSWER_WAITS[by];
                self.leaves.replace(local, own.answering(listed));
            }
        }
        self.keyring.recent(tag).filter(|it| it.own_key().is_some()).cloned().ok_or(Missing::Key)
    }

    /// Remembers an epoch whose key has come by mail. The header confirms it, whoever has written that.
    pub fn learn_carried(&mut self, local: &Local, proof: &Proof, key: &ReadKey) {
        let known = self.keyring.get(local.records, local.now, proof.header.id().into());
        let Some(Known { epoch, .. }) = known.or_else(|| self.check(local, proof).ok()) else {
            return;
        };
        self.ousted.hear(&self.book, proof, &epoch);
        if self.keyring.is_reader(&epoch.roster, self.me)
            && epoch.header.commitment_for(key) == epoch.header.commitment
        {
            self.keyring.add_key(local.now, &epoch, key);
            self.has_new_key = true;
        }
    }

    /// Takes in the answer to a request for an epoch's proof.
    pub fn learn_answer(
        &mut self,
        local: &mut Local,
        peer: PersonId,
        epoch: EpochTag,
        proof: Option<&Proof>,
    ) -> Result<Known, Missing> {
        let proof = proof.filter(|proof| EpochTag::from(proof.header.id()) == epoch);
        let leaf = self.leaves.get(self.me).cloned();
        let learned = proof.map_or(Err(Missing::Key), |proof| self.learn(local, proof));
        // If this node has had to replace its leaf, the peer may only have been unable to use it.
        let is_lacking = learned.is_err() && self.leaves.get(self.me) == leaf.as_ref();
        if is_lacking && self.book.seats().stands(peer) {
            self.claims.on_lack(local.now, local.trip, peer, epoch);
        }
        learned
    }

    /// Takes in a commit that `relay` has pushed, once the ledger has been offered its updates. It is
    /// worth passing on unless it lacks [`Missing::Truth`].
    pub fn learn_commit(
        &mut self,
        local: &mut Local,
        relay: PersonId,
        commit: &Commit,
        key: Option<SealedKey>,
    ) -> Result<Known, Missing> {
        let author = commit.header.author;
        let learned = match self.book.seats().stands(author) {
            true => self.learn(local, &commit.proof(key)),
            false if self.book.holds_all(&commit.header.ledger) => return Err(Missing::Truth),
            false => return Err(Missing::Ledger),
        };
        if learned.as_ref().err() != Some(&Missing::Truth) {
            for member in [author, relay] {
                if member != self.me && self.book.seats().stands(member) {
                    self.claims.on_commit(local.now, member, commit.header.id().into());
                }
            }
            self.take_leaves(local, &commit.leaves, Source::Unvouched);
        }
        learned
    }

    /// Enters the best head that it can, and commits what the best that it knows lacks, if it is
    /// this node's turn.
    pub fn poll(&mut self, local: &mut Local, situation: &Situation) -> News {
        self.head.tell_untold(local, &self.keyring);
        self.commit_at = None;
        let has_turn = std::mem::take(&mut self.awaits_hold);
        let (mut commit, mut question) = (None, None);
        if self.book.seats().stands(local.me()) {
            self.leaves.own(local);
            self.follow(local, situation);
            self.is_worn = self.keep_s().is_some_and(|it| self.wear.is_worn(it, local.clocks()));
            question = self.ask_age(local, situation);
            commit = self.take_turn(local, situation, has_turn);
        } else {
            self.claims = Claims::default();
        }
        let is_due = self.expire_at.is_some_and(|at| at <= local.now);
        if std::mem::take(&mut self.has_new_key) || is_due {
            self.keyring.expire(local.records, local.now);
            self.leaves.expire(local.now);
            self.expire_at = self.keyring.deadline();
        }
        if self.awaits_hold {
            return News { question, ..News::default() };
        }
        let mut updates = std::mem::take(&mut self.started);
        let mut leaf = self.take_untold_leaf();
        if let Some(commit) = &commit {
            updates.retain(|update| !commit.updates.contains(update));
            leaf.take_if(|leaf| commit.leaves.contains(leaf));
        }
        News { commit, updates, leaf, question }
    }

    /// Asks the head's author how old it is, if a message waits for that alone.
    fn ask_age(&mut self, local: &mut Local, situation: &Situation) -> Option<Question> {
        let head = self.head.epoch().filter(|_| situation.has_message)?;
        let (author, asked) = (head.header.author, local.clocks());
        self.wear.is_in_question(head.header.keep_s?, asked).then_some(())?;
        let may_answer = self.book.seats().stands(author) && !(situation.is_lost)(author);
        (may_answer && author != self.me).then_some(())?;
        let (trips, least, most) = tuning::AGE_WAIT;
        let awaited_until = Some(local.now + (local.trip * trips).clamp(least, most));
        let nonce = local.rng.random();
        let question = Question { author, epoch: head.tag(), nonce, asked, awaited_until };
        self.wear.on_asked(question);
        Some(question)
    }

    /// The most that the age of one of this node's latest heads can be, if it knows.
    pub fn most_age_s(&self, epoch: EpochTag, now: (Instant, u64)) -> Option<u64> {
        let is_head = self.head.tag() == Some(epoch);
        if is_head { Some(&self.wear) } else { self.trail.get(epoch) }?.most_age_s(now)
    }

    /// Has the next poll make the commit that a message needs, and wait neither for an answer nor for its turn.
    pub fn hurry(&mut self) {
        if self.is_worn {
            self.wear_out();
        }
        self.committer.on_start();
    }

    /// Takes in an answer to a [`Question`].
    pub fn on_age(&mut self, from: PersonId, nonce: u64, age_s: Option<u64>) {
        let wears = self.trail.wears().chain([&mut self.wear]);
        wears.for_each(|wear| wear.on_answer(from, nonce, age_s));
    }

    /// This node's new leaf, once it is in an epoch and so is known to the others.
    fn take_untold_leaf(&mut self) -> Option<SignedLeaf> {
        self.head.epoch()?;
        let leaf = self.leaves.take_untold()?;
        let join = self.book.seats().standing_seat(self.me)?.join;
        let is_crowd = |update: &SignedUpdate| {
            update.invites().len() > tuning::FEW_JOINERS && update.id() == join
        };
        (!leaf.is_first() || !self.book.updates().any(is_crowd)).then_some(leaf)
    }

    /// Whether this node is to sign a hold or a question now. The next poll then commits, and the commit carries it.
    pub fn awaits_hold(&self) -> bool {
        self.awaits_hold
    }

    /// Whether it waits its turn to commit.
    pub fn is_about_to_commit(&self) -> bool {
        self.commit_at.is_some()
    }

    /// When to poll if nothing else happens.
    pub fn deadline(&self, now: Instant, trip: Duration) -> Option<Instant> {
        let due_at = self.keep_s().map(|keep_s| self.wear.due_at(keep_s)).filter(|&at| now < at);
        let (awaited, claimed) = (self.wear.awaited_until(now), self.claims.deadline(now, trip));
        earliest([self.commit_at, self.expire_at, due_at, awaited, claimed])
    }

    /// Enters the first epoch of a group that this node has just founded.
    pub fn found(&mut self, local: &mut Local) {
        self.commit(local, None);
    }

    /// For how long the head's messages are kept, if not for good.
    fn keep_s(&self) -> Option<u32> {
        self.head.epoch()?.header.keep_s
    }

    /// For how long they should be.
    fn wanted_keep_s(&self) -> Option<u32> {
        self.written_keep_s.unwrap_or(self.book.keep_s())
    }

    fn check(&mut self, local: &Local, proof: &Proof) -> Result<Known, Missing> {
        let Proof { header, roster: code, .. } = proof;
        if !header::is_well_formed(header, self.group) {
            return Err(Missing::Truth);
        }
        let is_walk = matches!(code.people, People::Standing)
            && self.book.holds_all(&header.ledger)
            && header.ledger != self.book.heads();
        if is_walk && !self.walks.take_many(local.now, (self.book.weight() / 1000) as u32) {
            return Err(Missing::Roster);
        }
        let base = code.base.and_then(|base| self.keyring.get(local.records, local.now, base));
        let base = base.as_ref().map(|known| &*known.epoch);
        let roster = code.roster(header, base, &self.book)?;
        // The base may be on another branch, but the leaves are the same on all.
        let serials = (code.serials(header, &roster, |person| proof::serial_in(base, person)))
            .or_else(|| code.serials(header, &roster, |person| self.leaves.serial_of(person)))
            .ok_or(Missing::Roster)?;
        if !roster.lists(header.author) {
            return Err(Missing::Truth);
        }
        let epoch = Arc::new(Epoch { id: header.id(), header: header.clone(), roster, serials });
        let known = self.keyring.add(local.now, epoch).clone();
        if matches!(code.people, People::Standing) {
            self.keyring.note_sound(known.epoch.tag());
        }
        Ok(known)
    }

    /// Enters the best claimed head that is sound, and whose key has come.
    fn follow(&mut self, local: &mut Local, situation: &Situation) {
        let seats = self.book.seats();
        self.claims.prune(local.now, self.head.tag(), |member| seats.stands(member));
        let mut heads: Vec<_> = self.claims.all().map(|(_, head)| head).collect();
        heads.sort_unstable();
        heads.dedup();
        heads.retain(|&head| {
            let is_sound = self.keyring.is_sound(&self.book, head);
            if is_sound == Some(false) {
                self.claims.refute(head);
            }
            let is_mine = |it: &Known| it.own_key().is_some() && it.epoch.roster.lists(local.me());
            is_sound == Some(true) && self.keyring.recent(head).is_some_and(is_mine)
        });
        let best = winner::winner(self.head.tag(), heads.into_iter());
        best.and_then(|best| self.enter(local, best));
        self.claims.prune(local.now, self.head.tag(), |member| !(situation.is_lost)(member));
    }

    /// Enters an epoch, if its key is here.
    fn enter(&mut self, local: &mut Local, epoch: EpochTag) -> Option<()> {
        let known = self.keyring.recent(epoch)?.clone();
        let key = known.own_key()?;
        let via = if self.head.tag().is_some() { Via::Followed } else { Via::Joined };
        self.leave_trail();
        let (tag, clocks) = (known.epoch.tag(), local.clocks());
        let ancestors = self.keyring.ancestry(tag).filter_map(|it| it.epoch.header.parent_tag());
        self.wear = self.trail.enter(ancestors, clocks);
        self.head.enter(local, &mut self.keyring, &self.book, &known.epoch, key, via);
        self.leaves.keep_caught_up(local, &known.epoch);
        self.has_new_key = true;
        Some(())
    }

    /// The head is about to be left.
    fn leave_trail(&mut self) {
        if let Some(head) = self.head.tag().filter(|_| self.keep_s().is_some()) {
            self.trail.on_left(head, self.wear);
        }
    }

    fn take_turn(
        &mut self,
        local: &mut Local,
        situation: &Situation,
        has_turn: bool,
    ) -> Option<Commit> {
        let (now, me) = (local.now, local.me());
        let target = self.claims.target(now, local.trip);
        let checked = target.filter(|&it| self.keyring.is_sound(&self.book, it) == Some(true));
        self.claims.search_for(now, checked);
        if !situation.may_commit {
            self.committer = Committer::default();
            return None;
        }
        let parent = checked.or(self.head.tag()).and_then(|tag| self.keyring.recent(tag));
        let parent = parent.map(|known| known.epoch.clone());
        let wanted = (self.book.digest(), self.leaves.digest(&self.book), self.wanted_keep_s());
        let against = codec::hash("wanted", &wanted);
        let difference = parent.as_ref().map(|parent| self.difference(parent, against));
        let standing = self.book.seats().standing();
        let is_old =
            self.is_worn && situation.has_message && self.wear.awaited_until(now).is_none()
                || self.keep_s().is_some_and(|it| self.wear.is_due(it, local.clocks()));
        let is_hold_due =
            situation.may_hold && self.book.due_in_turn(me, situation.has_message).is_some();
        let is_needed = difference.is_none_or(|it| it.lacks)
            || is_hold_due
            || is_old && checked.is_none()
            || self.claims.is_key_lost(standing.len() - 1);
        let is_ahead = difference.is_some_and(|it| it.is_ahead);
        let facts = Facts {
            parent: difference.map(|it| it.epoch),
            lack: is_needed.then_some(against),
            is_entered: parent.is_some() && checked.is_none() && !is_ahead,
            awaits_head: target != checked || situation.has_parked_commit,
            awaits_news: situation.is_fetching || is_ahead,
            is_blocked: is_needed && situation.has_message && self.sealing_epoch().is_none(),
            is_jammed: situation.is_jammed,
        };
        let others = standing.iter().copied().filter(|&member| !(situation.is_lost)(member));
        let by_lot = || committer::rank(facts.parent, me, others);
        let rank = || (situation.rank)().unwrap_or_else(by_lot);
        let turn = match has_turn && is_needed {
            true => Turn::Now,
            false => self.committer.poll(now, local.trip, facts, rank),
        };
        match turn {
            Turn::Now if is_hold_due && !has_turn => self.awaits_hold = true,
            Turn::Now => return self.commit(local, parent),
            Turn::At(at) => self.commit_at = Some(at),
            Turn::Never => {}
        }
        None
    }

    /// It goes through the roster, so it is worked out only when something has changed.
    fn difference(&mut self, epoch: &Epoch, against: [u8; 16]) -> Difference {
        self.difference.take_if(|known| (known.epoch, known.against) != (epoch.tag(), against));
        let (latest, keep_s) = (|person| self.leaves.serial_of(person), self.wanted_keep_s());
        *self.difference.get_or_insert_with(|| Difference {
            epoch: epoch.tag(),
            against,
            lacks: epoch.roster[..] != *self.book.seats().standing()
                || epoch.header.keep_s != keep_s
                || !self.book.is_past_last_checkpoint(&epoch.header.ledger)
                || epoch.members().any(|(it, listed)| !is_current(listed, latest(it))),
            is_ahead: (epoch.members()).any(|(it, listed)| {
                listed != latest(it)
                    && is_current(listed, latest(it))
                    && self.book.seats().stands(it)
            }),
        })
    }

    /// Makes an epoch of the ledger and the leaves as they are, and enters it.
    fn commit(&mut self, local: &mut Local, parent: Option<Arc<Epoch>>) -> Option<Commit> {
        // Only a lie leads this high. A root beats such a height, as it does any absurd one.
        let parent = parent.filter(|parent| parent.id.height + 1 < HEIGHT_LIMIT);
        let ledger = self.book.heads();
        let roster = Roster::new(self.book.standing_at(&ledger)?);
        roster.lists(local.me()).then_some(())?;
        let key = self.leaves.draw_key(local);
        let serials = roster.iter().map(|&person| self.leaves.serial_of(person)).collect();
        let (group, id) = (self.group, parent.as_ref().map(|parent| parent.id));
        let keep_s = self.wanted_keep_s();
        let draft = Draft { group, parent: id, ledger, roster, serials, keep_s };
        let epoch = Arc::new(Epoch::new(local.identity, draft, &key));
        tracing::debug!(epoch = ?epoch.id, members = epoch.roster.len(), "committed");
        self.leave_trail();
        self.head.enter(local, &mut self.keyring, &self.book, &epoch, &key, Via::Committed);
        (self.wear, self.is_worn) = (Wear::made(local.clocks()), false);
        local.records.sync_before_sending();
        self.keyring.note_sound(epoch.tag());
        self.claims.prune(local.now, self.head.tag(), |_| true);
        self.claims.search_for(local.now, None);
        self.has_new_key = true;

        let roster = RosterCode::implicit(&epoch, parent.as_deref());
        let refreshed = roster.serials.iter().map(|&(at, _)| epoch.roster[usize::from(at)]);
        let leaves = few(refreshed.filter_map(|person| self.leaves.get(person)));
        let updates = few(parent.iter().flat_map(|parent| self.book.beyond(&parent.header.ledger)));
        Some(Commit { header: epoch.header.clone(), roster, updates, leaves })
    }
}

/// All of these if they are few enough to go with a commit, and otherwise none.
fn few<'a, T: Clone + serde::Serialize + 'a>(items: impl Iterator<Item = &'a T>) -> Vec<T> {
    let mut bytes = 0;
    let fits = |item: &T| {
        bytes += codec::encode(item).len();
        (bytes <= tuning::CARRIED_BYTES).then(|| item.clone())
    };
    items.map(fits).collect::<Option<_>>().unwrap_or_default()
}
