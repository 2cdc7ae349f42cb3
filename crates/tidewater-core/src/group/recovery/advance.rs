//! Entering the head, and sealing under it, while a long ledger is still on its way.
//!
//! A member believes no summary, so it has to fetch every update that it has missed. Meanwhile it goes by an
//! *advance*: a cleared member's word that it holds all of this node's ledger and would seal under its head,
//! with a second member's that it is in that head too. Those two could have invited or removed anyone by
//! updates that this node would take. The ledger itself is not touched, and is judged as ever when it has come.
//!
//! No removal is skipped by that. The [gate](crate::epochs::gate::is_open_in_advance) stays shut for anyone
//! whom this node's ledger has out. Every peer with updates that are not here has to *assent*: it is in that
//! head with just the head's ledger, or says that it has none of the roster out. And if the ledger never comes,
//! those whom the head has left out become questions for the user.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::{
    api::MAX_MEMBERS,
    context::Context,
    epochs::{
        header::{Epoch, EpochTag, Header},
        proof::{Asker, Proof},
        prover::Prover,
        roster::Roster,
        winner,
    },
    group::{common::Common, diary, fetch::Yield, post, reported},
    identity::{Profile, Signed},
    ids::{GroupId, PersonId, UpdateId},
    ledger,
    organisation::Held,
    records::{Key, Records, Table},
    seam::{GroupOutput, GroupView, Output, Reach, View},
    sync::{Topic, Want, ledgers::Sighting},
    tuning,
    wire::{Answer, Behind, Request},
};

/// What the disk has, from when a head is entered in advance until its ledger has come.
#[derive(Serialize, Deserialize)]
pub struct Row {
    bootstrap_peer: PersonId,
    /// The heads of that ledger.
    heads: Vec<UpdateId>,
    /// Those who stand here, and whom such a head has left out.
    gone: BTreeSet<PersonId>,
    /// Those whom it lists. Anyone else who comes to stand here may be out in that ledger.
    roster: Roster,
    /// Whether this node goes by its own ledger again, and has asked its user about the `gone`.
    has_ended: bool,
}

/// What a peer with another ledger has last said.
struct Stance {
    ledger: Sighting,
    head: Option<EpochTag>,
    assent: Assent,
}

#[derive(Clone, Copy, PartialEq)]
enum Assent {
    Unknown,
    Asked,
    /// It is in the given head with just that one's ledger, or was so in one that the given head goes on from.
    Covered,
    /// It has been asked about the given head's roster, and has said so.
    Answered(bool),
}

/// One group's advance.
#[derive(Default)]
pub struct Advance {
    stances: BTreeMap<PersonId, Stance>,
    /// The last head that has been given, and by whom.
    given: Option<(PersonId, Arc<Epoch>)>,
    /// The digest of the notices that its bootstrap peer had.
    notices: [u8; 8],
    /// The profiles of those in it whom the ledger does not name, until it is seconded.
    profiles: Vec<Signed<Profile>>,
    /// The head that each member has last been asked to give.
    asked: BTreeMap<PersonId, EpochTag>,
    row: Option<Row>,
}

impl Advance {
    pub fn load(group: GroupId, records: &Records) -> Advance {
        Advance { row: records.get(&Key::of(Table::Advance, group)), ..Advance::default() }
    }

    /// A peer has a ledger that is wanted, and is in this epoch.
    pub fn on_hello(&mut self, ledger: Sighting, head: Option<EpochTag>, is_known: bool) {
        let last = self.stances.get(&ledger.peer);
        let is_news = last.is_none_or(|it| (it.ledger, it.head) != (ledger, head));
        if is_news && (is_known || last.is_some() || self.stances.len() < 2 * MAX_MEMBERS) {
            self.stances.insert(ledger.peer, Stance { ledger, head, assent: Assent::Unknown });
        }
    }

    /// Someone known has pushed a commit, which may leave out more than the given head does.
    pub fn on_commit(&mut self, peer: PersonId, header: &Header) {
        let head = header.id().into();
        if self.given.is_some() && self.lacks(head) {
            let digest = Some(ledger::digest(&header.ledger));
            self.on_hello(Sighting { peer, digest, seat: None }, Some(head), true);
        }
    }

    /// Whether this node is in a head whose ledger has yet to come. A commit would take the group back.
    pub fn is_ahead(&self) -> bool {
        self.row.as_ref().is_some_and(|row| !row.has_ended)
    }

    /// Whether this head beats any that has been given.
    pub fn lacks(&self, head: EpochTag) -> bool {
        winner::beats(head, self.given.as_ref().map(|(_, epoch)| epoch.tag()))
    }

    /// Whether this peer is known to hold no removal that the given head lacks.
    pub fn has_assent_of(&self, peer: PersonId) -> bool {
        let assent = self.stances.get(&peer).filter(|_| self.given.is_some()).map(|it| it.assent);
        matches!(assent, Some(Assent::Covered | Assent::Answered(true)))
    }

    /// The question for a peer whose assent is wanted, unless another head has been given since.
    pub fn question(&self, head: EpochTag) -> Option<Request> {
        let (_, epoch) = self.given.as_ref().filter(|it| it.1.tag() == head)?;
        Some(Request::Assent(epoch.roster.to_vec()))
    }

    /// Takes in the answer, unless the peer has spoken of another ledger meanwhile.
    pub fn on_assent(&mut self, peer: PersonId, head: EpochTag, answer: &Answer) -> Yield {
        let is_current = self.given.as_ref().is_some_and(|it| it.1.tag() == head);
        let stance =
            self.stances.get_mut(&peer).filter(|it| is_current && it.assent == Assent::Asked);
        stance
            .into_iter()
            .for_each(|it| it.assent = Assent::Answered(matches!(answer, Answer::Assent)));
        Yield::Spent
    }
}

/// Asks for what it takes, enters the head once that has come, and opens or shuts the gate. `has_heard` says
/// that the listening, if there is one, waits for nothing but the ledgers of those who have assented.
pub fn poll(cx: &mut Context, common: &mut Common, has_heard: bool) {
    common.keys.open_in_advance = None;
    if common.advance.stances.is_empty() && !common.advance.is_ahead() {
        return;
    }
    let Common { keys, mesh, advance, .. } = &mut *common;
    let is_coming =
        mesh.sources(cx.view(), &[Topic::Ledger]).any(|it| keys.book.seats().stands(it));
    let is_void = |bootstrap_peer, heads: &[UpdateId]| {
        !keys.book.seats().clears(bootstrap_peer) || keys.book.has_all(&cx.records, heads)
    };
    advance.given.take_if(|(bootstrap_peer, epoch)| {
        !is_coming || is_void(*bootstrap_peer, &epoch.header.ledger)
    });
    let is_given_up = !is_coming && keys.book.has_heard_all;
    let is_over =
        advance.row.as_ref().is_some_and(|it| is_given_up || is_void(it.bootstrap_peer, &it.heads));
    if advance.given.is_none() {
        keys.book.newcomers.clear();
    }
    if !mesh.is_fetching(cx.view(), &[Topic::Ledger]) {
        (advance.stances, advance.asked) = Default::default();
    }
    if is_over {
        end(cx, common);
    }
    if is_coming && common.keys.book.gathering().is_under_way(cx.now) && common.clears(cx.me) {
        ask_for_head(cx, common);
    }
    let Some((bootstrap_peer, epoch)) = common.advance.given.clone() else { return };
    let have_all_assented = ask_for_assent(cx, common, &epoch);
    if is_seconded(common, bootstrap_peer, &epoch) {
        enter(cx, common, bootstrap_peer, &epoch);
        let gone = common.advance.row.as_ref().map(|row| &row.gone);
        // Only the ledger shows whom a lost device has let in, and a bootstrap peer who lacks the notice has not looked.
        let is_recent = |it: &Held| cx.unix_s.saturating_sub(it.heard_at) < diary::SPAN_S;
        let may_have_puppets = common.advance.notices != cx.organisation.digest()
            && cx.organisation.revocations().any(is_recent);
        let is_barred = |&it: &PersonId| {
            gone.is_some_and(|gone| gone.contains(&it))
                || cx.organisation.is_revoked(it)
                || !common.seats(it) && (may_have_puppets || reported::has(&cx.records, it))
        };
        let is_open = has_heard && have_all_assented && !epoch.roster.iter().any(is_barred);
        common.keys.open_in_advance = is_open.then(|| epoch.tag());
    }
}

/// Ends it if this node has moved on to a head that its own ledger bears out, and looks for more to ask about.
pub fn follow_head(cx: &mut Context, common: &mut Common) {
    let heads = common.keys.head.epoch().map(|head| &head.header.ledger);
    if common.advance.row.as_ref().is_some_and(|row| row.has_ended || Some(&row.heads) != heads) {
        end(cx, common);
    }
}

/// This node has reported an epoch without some people. If their removals have not come, its user is asked.
fn end(cx: &mut Context, Common { id, keys, advance, .. }: &mut Common) {
    let (Some(row), key) = (&mut advance.row, Key::of(Table::Advance, *id)) else { return };
    if keys.book.has_all(&cx.records, &row.heads) {
        advance.row = None;
        return cx.records.delete(&key);
    }
    let (seats, has_asked) = (keys.book.seats(), std::mem::replace(&mut row.has_ended, true));
    let is_new = |&it: &PersonId| {
        !row.roster.lists(it)
            && !row.gone.contains(&it)
            && seats.standing_seat(it).is_some_and(|seat| seat.inviter != cx.me)
    };
    let new = BTreeSet::from_iter(seats.standing().iter().copied().filter(is_new));
    if !has_asked || !new.is_empty() {
        row.gone.extend(&new);
        cx.records.put(&key, row);
        let people = if has_asked { new } else { row.gone.clone() };
        keys.book.ask_until_linked(&mut cx.records, people, row.heads.clone());
    }
}

/// Asks a few members for the best head that any has spoken of, unless that has been given.
fn ask_for_head(cx: &mut Context, common: &mut Common) {
    let Advance { stances, given, asked, .. } = &common.advance;
    let is_member =
        |it| given.as_ref().map_or(common.clears(it), |(_, epoch)| epoch.roster.lists(it));
    let stances = || stances.iter().filter(|(peer, _)| is_member(**peer));
    let best = stances().filter_map(|(_, stance)| stance.head).max();
    let is_wanted = |&it: &EpochTag| common.advance.lacks(it) && Some(it) >= common.keys.head.tag();
    let Some(head) = best.filter(is_wanted) else { return };
    let mut bootstrap_peers = Vec::from_iter(stances().map(|(&peer, it)| (it.head != best, peer)));
    bootstrap_peers.retain(|(_, it)| common.clears(*it) && asked.get(it) != Some(&head));
    bootstrap_peers.sort_unstable();
    bootstrap_peers.truncate(
        tuning::HOLDERS_ASKED.saturating_sub(asked.values().filter(|&&it| it == head).count()),
    );
    for (_, peer) in bootstrap_peers {
        common.advance.asked.insert(peer, head);
        common.emit(cx, GroupOutput::Fetch(peer, Want::Advance(head)));
        // Its answer to that may be what seconds the head.
        common.emit(cx, GroupOutput::TellAgain(peer));
    }
}

/// Asks those whose hellos do not show their assent. Says whether all have given it.
fn ask_for_assent(cx: &mut Context, common: &mut Common, epoch: &Epoch) -> bool {
    let same = (Some(ledger::digest(&epoch.header.ledger)), Some(epoch.tag()));
    let stances = common.advance.stances.values_mut();
    stances
        .filter(|it| (it.ledger.digest, it.head) == same)
        .for_each(|it| it.assent = Assent::Covered);
    let Common { keys, sync, advance, .. } = &*common;
    let is_lacking = |(peer, stance): &(&PersonId, &Stance)| {
        (common.knows(**peer) || sync.ledgers.news_from(**peer).is_some())
            && !advance.has_assent_of(**peer)
            && !sync.ledgers.is_exhausted(cx.me, &keys.book, stance.ledger)
    };
    let lacking = Vec::from_iter(advance.stances.iter().filter(is_lacking));
    let is_asked =
        |peer| common.mesh.wants().any(|(it, want)| it == peer && want.topic() == Topic::Assent);
    let is_unasked = |&&(&peer, stance): &&(&PersonId, &Stance)| {
        stance.assent != Assent::Answered(false)
            && cx.view().reach(peer) != Reach::Down
            && !is_asked(peer)
    };
    let room = tuning::HOLDERS_ASKED
        .saturating_sub(common.mesh.sources(cx.view(), &[Topic::Assent]).count());
    let next = Vec::from_iter(lacking.iter().filter(is_unasked).map(|it| *it.0).take(room));
    let has_all = lacking.is_empty();
    for peer in next {
        common.advance.stances.entry(peer).and_modify(|it| it.assent = Assent::Asked);
        common.emit(cx, GroupOutput::Fetch(peer, Want::Assent(epoch.tag())));
    }
    has_all
}

/// Whether a second cleared member is in that head, or there is none to be, and the bootstrap peer needs nobody's
/// leave to invite.
fn is_seconded(common: &Common, bootstrap_peer: PersonId, epoch: &Epoch) -> bool {
    let seconds = |(&peer, stance): (&PersonId, &Stance)| {
        peer != bootstrap_peer
            && stance.head == Some(epoch.tag())
            && common.clears(peer)
            && epoch.roster.lists(peer)
    };
    common.advance.stances.iter().any(seconds)
        || common.mesh.others() == [bootstrap_peer] && common.keys.book.may_invite(bootstrap_peer)
}

fn enter(cx: &mut Context, common: &mut Common, bootstrap_peer: PersonId, epoch: &Epoch) {
    let Common { id, keys, advance, .. } = common;
    keys.book.newcomers.retain(|&person, _| epoch.roster.lists(person));
    keys.book.newcomers.extend(advance.profiles.drain(..).map(|it| (it.person, it)));
    if keys.enter_in_advance(&mut cx.local(), epoch.tag()) {
        tracing::debug!(epoch = ?epoch.id, ?bootstrap_peer, "entered a head in advance of its ledger");
        let mut gone = advance.row.take().map(|row| row.gone).unwrap_or_default();
        gone.extend(keys.book.seats().standing().iter().filter(|&&it| !epoch.roster.lists(it)));
        let row = advance.row.insert(Row {
            bootstrap_peer,
            heads: epoch.header.ledger.clone(),
            gone,
            roster: epoch.roster.clone(),
            has_ended: false,
        });
        cx.records.put(&Key::of(Table::Advance, *id), row);
    }
}

/// The request for one. The bootstrap peer must hold what the last was given for, too.
pub fn request(cx: &mut Context, Common { keys, advance, .. }: &mut Common) -> Option<Request> {
    let (seat, mut heads) = (keys.book.seats().standing_seat(cx.me)?.join, keys.book.heads());
    heads.extend(advance.row.iter().flat_map(|row| &row.heads));
    heads.extend(advance.given.iter().flat_map(|(_, epoch)| &epoch.header.ledger));
    let behind = Behind { seat, heads, depth: keys.book.depth() };
    Some(Request::Advance(behind, keys.asker(&mut cx.local(), true)))
}

/// Takes in the answer: a head, and the profiles of those who have joined since this node's ledger.
pub fn on_given(
    cx: &mut Context,
    common: &mut Common,
    bootstrap_peer: PersonId,
    (proof, profiles, notices): (&Proof, &[Signed<Profile>], [u8; 8]),
) -> Yield {
    let Common { keys, advance, .. } = common;
    let Ok(known) = keys.learn(&mut cx.local(), proof) else { return Yield::Spent };
    let roster = &known.epoch.roster;
    if !(advance.lacks(known.epoch.tag())
        && roster.lists(bootstrap_peer)
        && roster.lists(cx.me)
        && keys.book.seats().clears(bootstrap_peer))
    {
        return Yield::Spent;
    }
    // Whoever was in the last head knows of no removal of this bootstrap peer, nor of anyone else whom both list.
    let goes_on = advance.given.as_ref().is_some_and(|(_, last)| {
        roster.without(&last.roster).all(|it| keys.book.seats().get(it).is_none())
    });
    let outdated =
        advance.stances.values_mut().filter(|it| !goes_on || it.assent != Assent::Covered);
    outdated.for_each(|it| it.assent = Assent::Unknown);
    advance.stances.entry(bootstrap_peer).and_modify(|it| it.assent = Assent::Answered(true));
    advance.profiles.clear();
    for profile in profiles.iter().take(MAX_MEMBERS) {
        let person = profile.person;
        if roster.lists(person) && keys.book.seats().get(person).is_none() && profile.is_sound() {
            cx.emit(Output::Profile(profile));
            advance.profiles.push(profile.clone());
        }
    }
    (advance.given, advance.notices) = (Some((bootstrap_peer, known.epoch)), notices);
    Yield::Spent
}

/// Gives one to a member who is far behind, if this node would seal now.
pub fn give(
    cx: &mut Context,
    common: &mut Common,
    peer: PersonId,
    (behind, asker): (&Behind, &Asker),
) -> Option<Answer> {
    let book = &common.keys.book;
    let is_due = book.depth().saturating_sub(behind.depth) > tuning::HISTORY_HANDED_ON
        && book.seats().clears_under(peer, Some(behind.seat))
        && behind.heads.len() <= tuning::MOST_LANDMARKS
        && book.has_all(&cx.records, &behind.heads)
        && !common.advance.is_ahead()
        && post::wait_reason(common, !book.has_heard_all || cx.recall.is_waiting()).is_none();
    let known = common.keys.open_epoch().filter(|_| is_due)?.clone();
    let is_new = |it: &&PersonId| book.seats().joined_at(**it) > Some(behind.depth);
    let new = known.epoch.roster.iter().filter(is_new);
    let profiles = new.filter_map(|&it| book.profile(it).cloned()).collect();
    let (keys, local) = (&mut common.keys, &mut cx.local());
    let proof = Prover::new(local, keys, peer, asker).prove(local, keys, &known);
    Some(Answer::Advance(proof, profiles, cx.organisation.digest()))
}

/// Assents to a roster, unless this node has anyone in it out or in question, or is left out itself.
pub fn assent(cx: &Context, common: &Common, roster: &[PersonId]) -> Option<Answer> {
    let (book, questions) = (&common.keys.book, common.questions());
    let is_fit = |it: &PersonId| book.may_write_to_in_advance(*it) && !questions.contains(it);
    let is_left_out = common.seats(cx.me) && !roster.contains(&cx.me);
    (roster.len() <= MAX_MEMBERS && roster.iter().all(is_fit) && !is_left_out)
        .then_some(Answer::Assent)
}
