//! The two things that a user is asked after a split: whether to take the other side's updates, and
//! whether to trust those who wait.

use std::collections::BTreeMap;

use crate::{
    api::{Error, Happening, OtherSide},
    context::Context,
    group::{
        commands,
        common::Common,
        reports::{Carrier, Reports},
    },
    identity::Card,
    ids::{PersonId, UpdateId},
    ledger::{Ledger, LedgerDigest, book::LedgerStore, other_side::MergeRequest},
    seam::GroupOutput,
    tuning,
};

/// What one group's user is being asked.
#[derive(Default)]
pub struct Asked {
    /// One side at a time, so that a yes to colleagues is none to a thief. Its peer shows it again after
    /// a restart, as the others do theirs after the answer.
    merge_request: Option<MergeRequest>,
    /// The ledgers that former members have said that they go by, if those were not this one. Each is fetched only once.
    holders: BTreeMap<PersonId, LedgerDigest>,
    /// The ledger that it was last held against.
    checked: Option<LedgerDigest>,
    /// Those whom the user has invited on a disk that did not know of their removal or leave, or who have been held.
    pub guests: Vec<PersonId>,
    /// The people and the side that the client was last told of.
    told: (Vec<PersonId>, Option<UpdateId>),
}

impl Asked {
    /// The question about the other side, for a user who may add and remove.
    pub fn other_side(&self, me: PersonId, book: &LedgerStore) -> Option<&OtherSide> {
        let merge_request = self.merge_request.as_ref()?;
        (book.seats().stands(me) && book.may_invite(me)).then_some(&merge_request.question)
    }

    /// About how many bytes it takes up.
    pub fn weight(&self) -> u64 {
        self.merge_request.as_ref().map_or(0, |it| it.weight)
    }

    /// Ends that question, if it is still the one that the user saw.
    pub fn answer(
        &mut self,
        me: PersonId,
        book: &LedgerStore,
        id: UpdateId,
    ) -> Result<MergeRequest, Error> {
        let is_current = self.other_side(me, book).is_some_and(|it| it.id == id);
        self.merge_request.take_if(|_| is_current).ok_or(Error::NothingToConfirm)
    }

    /// This node holds all of a peer's ledger. If that has given up its invitations, there is nobody to add.
    pub fn on_held(&mut self, peer: PersonId) {
        self.merge_request.take_if(|it| it.question.from == peer && it.question.removes.is_empty());
    }

    /// Drops what another member has answered, and tells the client if it is asked something else now.
    pub fn poll(&mut self, cx: &mut Context, book: &LedgerStore) {
        if self.checked.replace(book.digest()) != Some(book.digest()) {
            self.merge_request.take_if(|it| it.is_moot(&cx.records, book));
            if !book.seats().stands(cx.me) && book.may_tap(cx.me) {
                cx.records.emit_latest(book.group(), "asked", Happening::Asked);
            }
        }
        let mut people = [&book.seats().to_ask_about(cx.me)[..], &self.guests].concat();
        people.extend(book.asked_about());
        let asked = (people, self.other_side(cx.me, book).map(|it| it.id));
        if self.told != asked {
            self.told = asked;
            cx.records.emit_latest(book.group(), "asked", Happening::Asked);
        }
    }
}

/// Ends the invitations that wait for a tap, if another member has let their guests in.
pub fn follow_guests(cx: &mut Context, common: &mut Common, reports: &mut Reports) {
    carry_guests(cx, common, reports, |common, it| {
        common.seats(it).then_some(Carrier::ALREADY_DONE)
    });
}

/// Takes up the invitations whose guests have been held. A tap that only a bystander's removal has made stale
/// is signed again, since its user would have said the same. The rest wait for some user's word, and this
/// node's is asked.
pub fn follow_holds(cx: &mut Context, common: &mut Common, reports: &mut Reports) {
    let mut held = reports.held(&common.keys.book);
    held.retain(|it| !common.asked.guests.contains(&it.1));
    for batch in held.chunk_by(|a, b| a.2 == b.2) {
        let (book, listed) = (&common.keys.book, common.waiting_list(cx).together);
        let guests = batch.iter().map(|it| it.1);
        let guests = guests.filter(|it| listed.contains(it) && common.clears(cx.me));
        let guests = book.stale_by_bystanders(&cx.records, batch[0].2, guests);
        let cards = Vec::from_iter(guests.iter().filter_map(|&it| book.card(it)));
        let may_invite = book.may_invite(cx.me);
        let tapped = (!cards.is_empty()).then(|| commands::tap(cx, common, &cards).ok());
        let carriers = tapped.flatten().unwrap_or_default();
        for &(at, guest, _) in batch {
            let carrier = match carriers.get(&guest) {
                Some(&carrier) => carrier,
                None if !may_invite => Carrier::refused_for(Error::NotAnAdmin),
                None => {
                    common.asked.guests.push(guest);
                    continue;
                }
            };
            reports.carry_instead(&mut cx.records, at, carrier);
        }
        for &guest in carriers.keys().take(tuning::FIRST_GUESTS) {
            common.emit(cx, GroupOutput::Tell(guest));
        }
    }
}

/// Gives the invitations that wait for a tap whatever `carrier` there is for their guests.
pub fn carry_guests(
    cx: &mut Context,
    common: &mut Common,
    reports: &mut Reports,
    carrier: impl Fn(&Common, PersonId) -> Option<Carrier>,
) {
    if common.asked.guests.is_empty() {
        return;
    }
    common.asked.guests.clear();
    for (at, guest) in reports.untapped(&common.keys.book) {
        match carrier(common, guest) {
            Some(carrier) => {
                reports.carry_again(&mut cx.records, at, carrier);
                reports.review(cx, &common.keys, None);
            }
            None => common.asked.guests.push(guest),
        }
    }
}

/// A peer's ledger has been refused, in part at least.
pub fn on_refused(cx: &mut Context, common: &mut Common, peer: (PersonId, bool), theirs: &Ledger) {
    let Common { keys, quota, asked, .. } = common;
    let new = keys.book.merge_request(&cx.records, peer, theirs);
    if let Some(new) = &new {
        let others = asked.holders.iter().filter(|it| *it.1 == new.ledger).map(|it| *it.0);
        for holder in others.filter(|&it| it != peer.0).take(1).chain([peer.0]) {
            keys.book.ask_about_other_side(&mut cx.records, new, holder);
        }
    }
    let is_later = |new: &MergeRequest, old: &MergeRequest| {
        old.question.from == peer.0 || new.updates.len() >= old.updates.len()
    };
    if let Some(new) = new.filter(|_| quota.has_room_for(cx, theirs))
        && asked.merge_request.as_ref().is_none_or(|old| is_later(&new, old))
    {
        asked.merge_request = Some(new);
    }
}

/// A peer has said that it goes by this ledger, which may have been fetched from another.
pub fn on_hello(cx: &mut Context, common: &mut Common, peer: PersonId, ledger: LedgerDigest) {
    let Common { keys, asked, .. } = common;
    if keys.book.seats().stands(peer)
        || ledger == keys.book.digest()
        || !keys.book.was_trusted(peer)
    {
        asked.holders.remove(&peer);
        return;
    }
    asked.holders.insert(peer, ledger);
    if let Some(merge_request) = asked.merge_request.as_ref().filter(|it| it.ledger == ledger) {
        keys.book.ask_about_other_side(&mut cx.records, merge_request, peer);
    }
}

/// Takes the other side's updates, at the user's word.
pub fn unite(cx: &mut Context, common: &mut Common, id: UpdateId) -> Result<(), Error> {
    let MergeRequest { question, updates, .. } =
        common.asked.answer(cx.me, &common.keys.book, id)?;
    tracing::debug!(?question, "the user takes the other side's updates");
    let room = common.quota.room_to_unfold(cx, &common.keys.book);
    common.keys.book.unfold(&mut cx.records, updates.iter().flat_map(|it| it.anchors()), room);
    let book = &common.keys.book;
    let is_folded = |it| !book.holds(it) && book.has_all(&cx.records, &[it]);
    let lacks_room = updates.iter().flat_map(|it| it.anchors()).any(is_folded);
    let new = common.keys.book.adopt(&mut cx.records, cx.me, &updates);
    common.on_updates(cx, &new);
    common.emit(cx, GroupOutput::Rumour);
    if common.knows(question.from) {
        common.emit(cx, GroupOutput::Tell(question.from));
    }
    let refusal = if lacks_room { Error::LedgerFull } else { Error::NothingToConfirm };
    if new.is_empty() { Err(refusal) } else { Ok(()) }
}

/// Lets these people back in, if they wait outside for the answer that the user has just given.
pub fn release(cx: &mut Context, common: &mut Common, people: &[PersonId]) -> Result<(), Error> {
    let waiting = common.waiting_list(cx);
    let held = people.iter().filter(|&it| waiting.contains(it) && !common.seats(*it));
    let cards = Vec::from_iter(held.filter_map(|&it| common.keys.book.card(it)));
    if !cards.is_empty() {
        for guest in commands::tap(cx, common, &cards)?.into_keys() {
            common.keys.head.await_readers(&mut cx.records, [guest].into_iter());
            common.emit(cx, GroupOutput::Tell(guest));
        }
    }
    Ok(())
}

/// Those whom this node is to let back in its turn: the group has answered that they stay, and a hold has crossed that.
pub fn to_let_back(cx: &Context, common: &Common) -> Vec<PersonId> {
    let book = &common.keys.book;
    let mut people = Vec::from_iter(book.held_despite_answer());
    if !people.is_empty() {
        let (waiting, may_invite) = (common.waiting_list(cx), book.may_invite(cx.me));
        people.retain(|it| may_invite && waiting.contains(it));
        people.truncate(crate::api::MAX_MEMBERS - book.seats().standing().len());
    }
    people
}

/// The cards of these people, if each still waits, or has been let in by a quicker member.
pub fn cards(cx: &Context, common: &Common, people: &[PersonId]) -> Result<Vec<Card>, Error> {
    let waiting = common.waiting_list(cx);
    let card = |&it: &PersonId| {
        common.keys.book.card(it).filter(|_| waiting.contains(&it) || common.seats(it))
    };
    let cards: Option<Vec<_>> = people.iter().map(card).collect();
    cards.filter(|it| !it.is_empty()).ok_or(Error::NothingToConfirm)
}

/// The tap of a user who is no admin. It takes in what its people have done so far, and only an admin
/// could remove anyone, so it leaves nobody out.
pub fn accept(cx: &mut Context, common: &mut Common, people: &[PersonId]) -> Result<(), Error> {
    let doubted = common.keys.book.seats().to_ask_about(cx.me);
    doubted.iter().all(|it| people.contains(it)).then_some(()).ok_or(Error::NotAnAdmin)?;
    if !doubted.is_empty() {
        common.keys.book.accept(&mut cx.records, doubted.into_iter().collect());
        common.sync.ledgers.forget_fetched();
    }
    Ok(())
}
