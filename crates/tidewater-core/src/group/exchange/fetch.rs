//! What is asked for, to get each [`Want`], and what is done with the answers.

use std::collections::BTreeSet;

use rand::RngExt;

use crate::{
    api::MAX_MEMBERS,
    context::Context,
    epochs::{
        self, Keys,
        header::EpochTag,
        keyring::Known,
        leaf::SignedLeaf,
        leaves::LeavesDigest,
        proof::{Missing, Proof},
    },
    group::{
        common::Common,
        offers::{self, Strangers},
        presence::Presence,
        recovery::{advance, newest, past, retries},
    },
    ids::PersonId,
    ledger::{pages::Bookmark, pass::Pass},
    messages::{Arrival, sealed::Sealed, tally::Tally},
    seam::{Demand, GroupOutput, GroupView, View},
    sync::{Sync, Want, latest::Latest, ledgers::Sighting, named::Names, pull::Pull},
    tuning,
    wire::{Answer, Batch, Request, Wanted, Which},
};

/// What is to become of a lead that has answered.
pub enum Yield {
    /// It has given all that it had.
    Spent,
    /// It has given something, and has more.
    More,
    /// The same, and nobody else could go on from there, so it has a longer turn.
    Midway,
    /// It has not, and may later.
    Retry,
    /// It has said that it is busy.
    Busy,
}

/// Whether a want whose turn has come may be asked for.
pub enum Readiness {
    Now,
    Later,
    Never,
}

/// One group's fetching.
pub struct Fetch {
    strangers: Strangers,
    /// The proof of a better head that came before its ledger, and who gave it.
    early: Option<(PersonId, Proof)>,
    /// Whether the last roster could not be decoded, so that the next is asked for in full.
    is_explicit: bool,
    /// The senders to whom this node, as a successor key, has turned for a key in this run.
    asked_senders: BTreeSet<PersonId>,
}

impl Fetch {
    pub fn new() -> Fetch {
        Fetch {
            strangers: Strangers::new(),
            early: None,
            is_explicit: false,
            asked_senders: BTreeSet::new(),
        }
    }

    /// About how many bytes the proof that waits for its ledger takes.
    pub fn weight(&self) -> u64 {
        let lists =
            |it: &Proof| size_of_val(&it.header.ledger[..]) + size_of_val(&it.roster.serials[..]);
        self.early.as_ref().map_or(0, |(_, proof)| lists(proof) as u64)
    }

    /// Learns the proof that has waited for its ledger, once that is here.
    pub fn learn_early(&mut self, cx: &mut Context, common: &mut Common) {
        let is_ready =
            |(_, proof): &mut (_, Proof)| common.keys.book.holds_all(&proof.header.ledger);
        if let Some((peer, proof)) = self.early.take_if(is_ready) {
            self.on_head(cx, common, peer, proof.header.id().into(), Some(&proof));
        }
    }

    /// Returns the heads that this node is to enter next.
    pub fn poll(&mut self, cx: &mut Context, common: &mut Common) -> Vec<epochs::Want> {
        let trip = cx.view().trips(1);
        let mut heads = common.keys.wants(cx.now, trip);
        heads.truncate(if common.keys.claims.target(cx.now, trip).is_some() {
            1
        } else {
            tuning::HOLDERS_ASKED
        });
        // Of one that does not list this node there is no more to be had.
        let keyring = &common.keys.keyring;
        let is_open = |known: &Known| keyring.is_reader(&known.epoch.roster, cx.me);
        heads.retain(|it| it.lacks != Missing::Key || keyring.recent(it.epoch).is_none_or(is_open));
        heads
    }

    /// Takes in the answer to a request for this want. What a member serves, it vouches for.
    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        presence: &mut Presence,
        peer: PersonId,
        (want, answer): (&mut Want, Answer),
    ) -> Yield {
        match (want, answer) {
            (Want::Messages(_) | Want::Named(_), _) if common.takes_no_messages_from(cx, peer) => {
                Yield::Spent
            }
            (_, Answer::Busy) => Yield::Busy,
            (_, Answer::Ledger(page)) if common.quota.refuses(&page) => Yield::Spent,
            (Want::Ledger(_) | Want::Updates(_), Answer::Ledger(offer)) => {
                offers::on_fetched(cx, common, presence, peer, &offer)
            }
            (Want::Past, Answer::Ledger(page)) => past::on_answer(cx, common, peer, Some(&page)),
            (Want::Past, _) => past::on_answer(cx, common, peer, None),
            (Want::Head(_), Answer::Ledger(offer)) => {
                match offers::on_fetched(cx, common, presence, peer, &offer) {
                    Yield::Spent => Yield::Retry,
                    outcome => outcome,
                }
            }
            (&mut Want::Head(tag), Answer::Epoch(proof)) => {
                self.on_head(cx, common, peer, tag, Some(&proof))
            }
            (&mut Want::Head(tag), _) => self.on_head(cx, common, peer, tag, None),
            (Want::Epoch(_), Answer::Epoch(proof)) if self.learn(cx, common, &proof) => {
                Yield::Spent
            }
            (Want::Epoch(_), _) => Yield::Retry,
            (&mut Want::Leaves(digest), Answer::Leaves(leaves)) => {
                on_leaves(cx, common, peer, digest, &leaves)
            }
            (Want::Messages(pull), Answer::Shelves(total, page)) => {
                on_shelves(cx, common, peer, pull, (total, &page))
            }
            (Want::Messages(pull), Answer::Messages(batch)) => {
                self.on_batch(cx, common, peer, pull, &batch)
            }
            (Want::Named(_), Answer::Messages(batch)) => {
                match self.take(cx, common, peer, &batch) {
                    None => Yield::Retry,
                    Some((1.., false)) if batch.finished == 0 => Yield::More,
                    Some(_) => Yield::Spent,
                }
            }
            (Want::Advance(_), Answer::Advance(proof, profiles, notices)) => {
                advance::on_given(cx, common, peer, (&proof, &profiles, notices))
            }
            (&mut Want::Assent(head), answer) => common.advance.on_assent(peer, head, &answer),
            (Want::Sent(_), Answer::Messages(batch)) => match self.take(cx, common, peer, &batch) {
                None => Yield::Retry,
                Some((1.., false)) if batch.finished == 0 => Yield::More,
                Some(_) => Yield::Spent,
            },
            (Want::Sent(question), answer) => {
                retries::on_answer(cx, common, peer, question, answer)
            }
            (Want::Latest(latest), answer) => self.on_latest(cx, common, peer, latest, answer),
            (Want::Names { .. }, Answer::Fallen(offer)) => {
                self.strangers.hear_out(cx, common, &offer);
                Yield::Spent
            }
            (Want::Names { .. }, Answer::Listed(profile, proof)) => {
                self.strangers.look_up(cx, common, peer, &profile, &proof);
                Yield::Spent
            }
            _ => Yield::Spent,
        }
    }

    /// Whether what is asked for this want is a page of the ledger.
    pub fn is_for_ledger(&self, want: &Want, heads: &[epochs::Want]) -> bool {
        let &Want::Head(tag) = want else {
            return matches!(want, Want::Ledger(_) | Want::Updates(_));
        };
        heads.iter().any(|head| head.epoch == tag && head.lacks == Missing::Ledger)
            || self.early.as_ref().is_some_and(|(_, proof)| tag == proof.header.id().into())
    }

    /// What to ask of a peer, unless it is better to wait, as a head does while its ledger is coming.
    pub fn request(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        (peer, want): (PersonId, &mut Want),
        heads: &[epochs::Want],
        is_ledger_coming: bool,
    ) -> Option<Request> {
        let is_for_ledger = self.is_for_ledger(want, heads);
        let keys = &mut common.keys;
        Some(match want {
            &mut Want::Head(tag) if !is_for_ledger => {
                Request::Epoch(Which::Tag(tag), keys.asker(&mut cx.local(), self.is_explicit))
            }
            Want::Head(_) if is_ledger_coming => return None,
            Want::Ledger(_) | Want::Updates(_) | Want::Head(_) => {
                Request::Ledger(with_pass(cx, keys, keys.book.bookmark(cx.me, peer)))
            }
            Want::Past => Request::Past(with_pass(cx, keys, keys.book.past_bookmark(peer))),
            Want::Leaves(_) => Request::Leaves(keys.leaves.summary(&keys.book, cx.rng.random())),
            &mut Want::Epoch(which) => {
                Request::Epoch(which, keys.asker(&mut cx.local(), self.is_explicit))
            }
            Want::Places(..) => return None,
            Want::Advance(_) => advance::request(cx, common)?,
            Want::Assent(head) => common.advance.question(*head)?,
            Want::Messages(pull) => {
                let (asker, salt) =
                    (keys.asker(&mut cx.local(), self.is_explicit), cx.rng.random());
                match pull.request(common.shared(cx, peer), asker, salt) {
                    // Nothing is sealed until those are back, so they go first.
                    Request::Messages(wanted, asker) if common.sync.returns.awaits(peer) => {
                        pull.is_partial = true;
                        Request::Own(wanted, asker)
                    }
                    request => request,
                }
            }
            Want::Named(names) => ask_by_name(cx, keys, names, self.is_explicit),
            // The ledgers of old epochs have been folded away, and those of new ones may be yet to come.
            Want::Latest(latest) => match latest.next(common.shared(cx, peer)) {
                Some(names) => ask_by_name(cx, &mut common.keys, &names, true),
                None => Request::Latest(latest.choice),
            },
            Want::Sent(question) => match &mut question.sent {
                Some(names) => {
                    names.keep_lacking(common.shared(cx, peer));
                    ask_by_name(cx, &mut common.keys, names, true)
                }
                None => common.sync.retries.request(question),
            },
            Want::Names { .. } => Request::Names(keys.asker(&mut cx.local(), true)),
        })
    }

    fn on_head(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        peer: PersonId,
        tag: EpochTag,
        proof: Option<&Proof>,
    ) -> Yield {
        let missing = common.keys.learn_answer(&mut cx.local(), peer, tag, proof).err();
        self.is_explicit = missing == Some(Missing::Roster);
        if missing.is_none() {
            common.emit(cx, GroupOutput::Rumour);
        }
        if missing == Some(Missing::Ledger) {
            let proof = proof.filter(|proof| proof.roster.serials.len() <= MAX_MEMBERS);
            self.early = proof.map(|proof| (peer, proof.clone()));
        }
        // Whether the head can now be entered shows in the claims, which drop the lead if so.
        Yield::Retry
    }

    /// Learns an epoch to read under, and says whether its key is here.
    fn learn(&mut self, cx: &mut Context, common: &mut Common, proof: &Proof) -> bool {
        let missing = common.keys.learn(&mut cx.local(), proof).err();
        self.is_explicit = matches!(missing, Some(Missing::Roster | Missing::Ledger));
        missing.is_none()
    }

    /// A holder gives a successor key the key only if it has held the epoch's ledger. Of a branch that has fallen,
    /// perhaps none but the sender has, who may be no neighbour.
    fn turn_to_sender(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        peer: PersonId,
        (known, sealed): (&Known, &Sealed),
    ) {
        if let Some(&sender) = known.epoch.roster.get(usize::from(sealed.envelope.sender))
            && sender != peer
            && common.seats(sender)
            && self.asked_senders.insert(sender)
        {
            common.sync.outsiders.tell([sender]);
            common.emit(cx, GroupOutput::Tell(sender));
            common.emit(cx, GroupOutput::Awaiting);
        }
    }

    /// Takes in a batch, and says how many of its messages were new and whether any was turned away,
    /// unless it has to be asked for again.
    fn take(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        peer: PersonId,
        batch: &Batch,
    ) -> Option<(usize, bool)> {
        let (source, own_leaf) = (common.source(peer), common.keys.leaves.get(cx.me).cloned());
        let (was_explicit, mut is_undecoded) = (self.is_explicit, false);
        let (mut proofs, mut new, mut is_refused) =
            (batch.proofs.iter().peekable(), Vec::new(), false);
        for sealed in &batch.messages {
            // Each proof is learned just before its messages, since only so many stay in memory.
            let tag = sealed.envelope.epoch;
            if let Some(proof) = proofs.next_if(|proof| tag == proof.header.id().into()) {
                is_undecoded |= !self.learn(cx, common, proof) && self.is_explicit;
            }
            let Some(known) = common.keys.keyring.get(&cx.records, cx.now, tag) else { continue };
            let roster = &known.epoch.roster;
            if known.own_key().is_none()
                && !roster.lists(cx.me)
                && common.keys.keyring.is_reader(roster, cx.me)
            {
                // This peer's door is shut to the successor key, and to ask again would not open it.
                self.turn_to_sender(cx, common, peer, (&known, sealed));
                continue;
            }
            let Common { keys, mail, .. } = common;
            match mail.receive(&mut cx.records, cx.now, keys, known, sealed, source) {
                Arrival::New => new.push(sealed.envelope.place()),
                Arrival::Refused => is_refused = true,
                Arrival::AlreadyHeld => {}
            }
        }
        let gained = new.len();
        if gained > 0 {
            common.on_message(cx);
            common.emit(cx, GroupOutput::Backlog(peer, new));
            common.emit(cx, GroupOutput::Gained(gained));
        }
        // The same request will do better with full rosters, or with a leaf that the door admits.
        self.is_explicit = is_undecoded;
        let is_void =
            is_undecoded && !was_explicit || common.keys.leaves.get(cx.me) != own_leaf.as_ref();
        (!is_void).then_some((gained, is_refused))
    }

    fn on_latest(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        peer: PersonId,
        latest: &mut Latest,
        answer: Answer,
    ) -> Yield {
        let before = latest.next(common.shared(cx, peer));
        match answer {
            Answer::Latest(names) => latest.on_names(&names),
            Answer::Messages(batch) if self.take(cx, common, peer, &batch).is_none() => {
                return Yield::Retry;
            }
            _ => {}
        }
        // A peer who gives none of what it has named is not asked again.
        let next = latest.next(common.shared(cx, peer));
        if next.is_some() && next != before {
            return Yield::Midway;
        }
        newest::on_fetched(cx, common, peer, latest);
        Yield::Spent
    }

    fn on_batch(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        peer: PersonId,
        pull: &mut Pull,
        batch: &Batch,
    ) -> Yield {
        let Some((gained, is_refused)) = self.take(cx, common, peer, batch) else {
            return Yield::Retry;
        };
        pull.is_incomplete |= is_refused;
        let lot = cx.rng.random();
        if pull.on_messages(common.shared(cx, peer), gained, batch.finished, lot) {
            return Yield::More;
        }
        if !pull.is_incomplete {
            common.sync.returns.on_pulled(peer);
        }
        let lacking = pull.lacks(common.mail.archive.total_for(peer));
        if lacking == 0 && !pull.is_incomplete && !pull.is_partial && common.seats(peer) {
            common.mail.backlogs.on_level(cx.now, peer);
        }
        if pull.gained > 0 && common.knows(peer) {
            common.emit(cx, GroupOutput::Tell(peer));
        }
        if pull.begin_again(lacking) { Yield::Retry } else { Yield::Spent }
    }
}

/// The peer may have yet to hear of this node's join.
fn with_pass(cx: &Context, keys: &Keys, mut bookmark: Bookmark) -> Bookmark {
    Pass::of(&keys.book, cx.me).inspect(|pass| pass.put_in(&mut bookmark));
    bookmark
}

fn on_shelves(
    cx: &mut Context,
    common: &mut Common,
    peer: PersonId,
    pull: &mut Pull,
    (total, page): (Tally, &[(EpochTag, Tally)]),
) -> Yield {
    let has_more = pull.on_shelves(common.shared(cx, peer), total, page);
    if let Some(write_off) = pull.write_off.take().filter(|_| common.knows(peer)) {
        common.mail.archive.write_off(&mut cx.records, peer, write_off);
    }
    let lacking = pull.lacks(common.mail.archive.total_for(peer));
    newest::on_backlog(cx, common, peer, lacking);
    if has_more {
        Yield::More
    } else {
        common.sync.returns.on_pulled(peer);
        Yield::Spent
    }
}

/// The request for these messages, and for their epochs if a key is lacking.
fn ask_by_name(cx: &mut Context, keys: &mut Keys, names: &Names, is_explicit: bool) -> Request {
    let lacks_key = names.0.iter().any(|&(epoch, ..)| {
        let known = keys.keyring.get(&cx.records, cx.now, epoch);
        known.is_none_or(|it| it.own_key().is_none())
    });
    Request::Named(names.encode(), lacks_key.then(|| keys.asker(&mut cx.local(), is_explicit)))
}

/// A member has named some messages. Those that are not here are wanted.
pub fn on_tip(cx: &mut Context, common: &mut Common, peer: PersonId, names: &[Wanted]) {
    let mut names = Names::decode(names);
    if names.keep_lacking(common.shared(cx, peer)) {
        common.emit(cx, GroupOutput::Fetch(peer, Want::Named(names)));
    }
}

/// Looks at a want once more, just before its request.
pub fn readiness(
    cx: &mut Context,
    common: &mut Common,
    peer: PersonId,
    want: &mut Want,
) -> Readiness {
    let is_needed = match want {
        Want::Past if past::must_wait(cx, common) => return Readiness::Later,
        // Its answer would not be looked at, and the wait before the next would double.
        Want::Ledger(_) | Want::Updates(_) if common.keys.book.puts_off(cx.now, cx.me, peer) => {
            return Readiness::Later;
        }
        Want::Ledger(theirs) if is_left_to_members(common, theirs) => return Readiness::Later,
        Want::Named(names) => names.keep_lacking(common.shared(cx, peer)),
        Want::Advance(head) => common.seats(cx.me) && common.advance.lacks(*head),
        Want::Assent(head) => common.advance.question(*head).is_some(),
        Want::Names { is_first: false } => common.lacks_a_name(peer),
        _ => true,
    };
    if is_needed { Readiness::Now } else { Readiness::Never }
}

/// The members' ledgers that are being fetched.
fn members_ledgers(common: &Common) -> impl Iterator<Item = Sighting> {
    common.mesh.wants().filter_map(|(peer, want)| match want {
        &Want::Ledger(theirs) if common.seats(peer) => Some(theirs),
        _ => None,
    })
}

/// Whether this node has only just started, and needs its link for one of those.
pub fn awaits_first_ledger(common: &Common) -> bool {
    common.sync.is_starting && members_ledgers(common).next().is_some()
}

/// Those who have joined meanwhile are asked apart from members, and would send the same again. A member
/// could drag that out, so they are left alone only for a moment, or if they hold no removal that matters.
fn is_left_to_members(common: &Common, theirs: &Sighting) -> bool {
    !common.seats(theirs.peer)
        && (common.sync.is_starting || common.advance.has_assent_of(theirs.peer))
        && members_ledgers(common).any(|it| it.digest == theirs.digest)
}

/// Which wants may be asked for now.
pub fn is_open(cx: &Context, common: &Common) -> impl Fn(&Want) -> bool + Copy + use<> {
    let takes_messages = common.quota.takes_messages(cx);
    let has_head = common.keys.head.tag().is_some();
    let is_out = !common.seats(cx.me);
    // A joiner's key must not wait behind all the leaves.
    let is_entering = !has_head && common.keys.best(cx.now, cx.view().trips(1)).is_some();
    let yields = !cx.view().has_room(Demand::Deferrable);
    let is_past_pressing = common.keys.book.is_past_pressing();
    let awaits_ledger = awaits_first_ledger(common);
    move |want| match want {
        Want::Messages(_) if awaits_ledger => false,
        Want::Messages(_) | Want::Named(_) | Want::Names { .. } if yields => false,
        // A ledger that is apart keeps the keys unsettled, and only the past can link it.
        Want::Past if yields && !is_past_pressing => false,
        Want::Messages(_) | Want::Named(_) | Want::Latest(_) | Want::Sent(_) => takes_messages,
        // It takes up the disk as messages do, and a joiner's key must not wait behind it.
        Want::Past => takes_messages && (has_head || is_out || is_past_pressing),
        Want::Places(..) => has_head,
        Want::Leaves(_) => !is_entering,
        _ => true,
    }
}

/// Whether a want has not been met by another way, as far as the state can tell.
pub fn is_needed(
    me: PersonId,
    keys: &Keys,
    sync: &Sync,
    heads: &[epochs::Want],
    (peer, want): (PersonId, &Want),
) -> bool {
    match want {
        Want::Ledger(theirs) => !sync.ledgers.is_exhausted(me, &keys.book, *theirs),
        Want::Updates(updates) => !keys.book.holds_all(updates),
        Want::Leaves(digest) => {
            *digest != keys.leaves.digest(&keys.book) && !sync.spent_leaves.contains(digest)
        }
        Want::Head(tag) => heads.iter().any(|it| it.epoch == *tag && it.holders.contains(&peer)),
        Want::Sent(question) => question.ids == sync.retries.asked(),
        Want::Past => keys.book.may_get_past_of(peer),
        Want::Epoch(_)
        | Want::Places(..)
        | Want::Latest(_)
        | Want::Advance(_)
        | Want::Assent(_) => true,
        Want::Messages(_) | Want::Named(_) | Want::Names { .. } => true,
    }
}

fn on_leaves(
    cx: &mut Context,
    common: &mut Common,
    peer: PersonId,
    digest: LeavesDigest,
    leaves: &[SignedLeaf],
) -> Yield {
    let (source, keys) = (common.source(peer), &mut common.keys);
    let leaves = &leaves[..leaves.len().min(MAX_MEMBERS)];
    let before = keys.leaves.digest(&keys.book);
    if keys.take_leaves(&mut cx.local(), leaves, source) > 0 {
        common.emit(cx, GroupOutput::Rumour);
    }
    let keys = &common.keys;
    // What a ration has turned away is asked for again.
    let is_left =
        |leaf: &SignedLeaf| keys.book.seats().stands(leaf.person) && keys.leaves.is_news(leaf);
    if leaves.iter().any(is_left) {
        return Yield::Retry;
    }
    // Others with the peer's digest need not be asked, unless it has lied about what that stands for.
    let is_true = keys.leaves.digest_with(&keys.book, leaves) == digest;
    if keys.leaves.digest(&keys.book) != digest {
        common.emit(cx, GroupOutput::LacksLeaves(peer));
    }
    common.sync.spent_leaves.truncate(tuning::REMEMBERED_LEDGERS);
    common.sync.spent_leaves.extend([before].into_iter().chain(is_true.then_some(digest)));
    Yield::Spent
}
