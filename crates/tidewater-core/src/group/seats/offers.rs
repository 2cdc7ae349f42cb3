//! Other people's updates: those that the ledger takes, and what is learned from the rest.

use std::collections::BTreeSet;

use crate::{
    context::Context,
    epochs::proof::Proof,
    group::{bootstrap_peer, common::Common, fetch::Yield, losses, presence::Presence, taps},
    identity::{Profile, Signed},
    ids::PersonId,
    ledger::{
        Ledger, Offer,
        book::Linked,
        pages::Gathered,
        seats::Outcome,
        update::{self, SignedUpdate},
    },
    rations::Source,
    seam::{Class, GroupOutput, Output},
    sync::{Want, ledgers::Sighting},
    time::Allowance,
    tuning,
    wire::Talk,
};

/// Takes in an update that came with a commit.
pub fn on_pushed(cx: &mut Context, common: &mut Common, from: PersonId, update: &SignedUpdate) {
    let (book, id) = (&common.keys.book, update.id());
    let is_by_member =
        book.hears(update.author) && book.seats().stands_under(update.author, update.under);
    if is_by_member && !book.holds(id) && update::is_well_formed(update) {
        let offer = Offer { updates: vec![update.clone()], heads: vec![id], ..Offer::default() };
        let offer = common.quota.trim(cx, book, Source::Unvouched, &offer);
        let new = common.keys.book.take(&mut cx.records, cx.now, cx.me, from, &offer);
        common.on_updates(cx, &new);
    }
}

/// Takes in a page of a peer's ledger.
pub fn on_fetched(
    cx: &mut Context,
    common: &mut Common,
    presence: &mut Presence,
    peer: PersonId,
    offer: &Offer,
) -> Yield {
    let offer = match gather(cx, common, peer, offer) {
        Gathered::Offer(offer) => offer,
        // A member gives no peer longer, since the next may have word of that one's removal.
        Gathered::More if offer.start.is_some() && !common.seats(cx.me) => return Yield::Midway,
        Gathered::More => return Yield::More,
        Gathered::Astray => return Yield::Retry,
    };
    let offer = match link(cx, common, peer, offer) {
        Linked::Offer(offer) => offer,
        Linked::Apart(offer, theirs) => {
            return on_apart(cx, common, presence, peer, &offer, &theirs);
        }
        Linked::Refused(offer, theirs) => {
            on_refused(cx, common, presence, peer, &theirs);
            let theirs = Sighting { peer, digest: Some(offer.digest()), seat: offer.seat };
            common.sync.ledgers.on_fetched(&common.keys.book, theirs, false);
            return Yield::Spent;
        }
        Linked::PutOff => return Yield::Retry,
    };
    let (offered, source) = (offer.updates.len(), common.source(peer));
    let offer = &common.quota.trim(cx, &common.keys.book, source, &offer);
    let mut new = take(cx, common, peer, offer);
    if presence.is_stranded_with(cx, &common.keys, peer) {
        let rival = (peer, presence.is_side_gone(cx, &common.keys));
        new.extend(common.keys.book.take_seat_back(&mut cx.records, cx.now, cx.me, rival, offer));
    }
    let has_refused = presence.has_refused(cx, peer, offer.digest());
    if has_refused {
        common.keys.book.give_way(&mut cx.records, cx.now, cx.me, peer, offer);
    }
    common.on_updates(cx, &new);
    let is_whole = !offer.heads.is_empty() && common.keys.book.has_all(&cx.records, &offer.heads);
    if is_whole {
        presence.on_held(peer);
    }
    // A peer who refuses the join that this node speaks under may have another that seats it.
    if (!is_whole || has_refused || presence.has_alias(peer))
        && let Some(theirs) = common.keys.book.theirs(cx.now, cx.me, offer)
    {
        on_refused(cx, common, presence, peer, &theirs);
        if has_refused && common.keys.book.finds_itself_shut_out(cx.now, cx.me, (peer, &theirs)) {
            presence.on_shut_out(cx, peer);
        }
    } else if may_refuse_its_updates(cx, common, offer)
        && let Some(theirs) = common.keys.book.theirs(cx.now, cx.me, offer)
    {
        compare(cx, common, presence, peer, &theirs);
    }
    if !new.is_empty() {
        common.emit(cx, GroupOutput::Rumour);
    }
    if !is_whole && !new.is_empty() {
        return Yield::More;
    }
    if !new.is_empty() && common.knows(peer) {
        common.emit(cx, GroupOutput::GaveUpdates(peer));
    }
    // What there was no room, ration or time for is asked for again.
    if offer.updates.len() < offered || !is_whole && common.keys.book.puts_off(cx.now, cx.me, peer)
    {
        return Yield::Retry;
    }
    let theirs = Sighting { peer, digest: Some(offer.digest()), seat: offer.seat };
    common.sync.ledgers.on_fetched(&common.keys.book, theirs, is_whole);
    Yield::Spent
}

/// Takes what a member or a warrant vouches for in a ledger that has come by a link or by mail. Returns what is new.
pub fn take(
    cx: &mut Context,
    common: &mut Common,
    peer: PersonId,
    offer: &Offer,
) -> Vec<SignedUpdate> {
    let mut new = common.keys.book.take(&mut cx.records, cx.now, cx.me, peer, offer);
    let warranted = with_their_past(&offer.updates, |it| {
        common.losses.vouches_for(&cx.organisation, &common.keys.book, it)
    });
    if !warranted.is_empty() && common.seats(cx.me) {
        new.extend(common.keys.book.adopt(&mut cx.records, cx.me, &warranted));
    }
    new
}

/// Whether this node is out, and an offer is a member's whose ledger is not this one.
fn may_refuse_its_updates(cx: &Context, common: &Common, offer: &Offer) -> bool {
    !common.seats(cx.me) && offer.seat.is_some() && offer.digest() != common.keys.book.digest()
}

/// Keeps a page, and notes if it shows that its sender, who has no seat, is worth waiting for.
fn gather(cx: &mut Context, common: &mut Common, peer: PersonId, offer: &Offer) -> Gathered {
    let room = common.quota.room_to_gather(cx, &common.keys.book);
    let gathered = common.keys.book.gather(&cx.records, cx.now, cx.me, (peer, offer), room);
    if matches!(gathered, Gathered::More)
        && !common.seats(peer)
        && let Some(update) = common.keys.book.members_news_in(&cx.records, offer)
    {
        common.sync.ledgers.on_news(peer, update);
    }
    gathered
}

/// Unfolds the ledger as far as an offer needs, and the quota allows.
fn link(cx: &mut Context, common: &mut Common, peer: PersonId, offer: Offer) -> Linked {
    let room = common.quota.room_to_unfold(cx, &common.keys.book);
    common.keys.book.link(&mut cx.records, cx.now, (cx.me, peer), offer, room)
}

/// Some of these updates, and those of the rest that lead up to them. What merely comes before one
/// in an offer is the peer's choice.
fn with_their_past(
    updates: &[SignedUpdate],
    is_meant: impl Fn(&SignedUpdate) -> bool,
) -> Vec<SignedUpdate> {
    let (mut needed, mut found) = (BTreeSet::new(), Vec::new());
    for update in updates.iter().rev() {
        if is_meant(update) || !needed.is_empty() && needed.contains(&update.id()) {
            needed.extend(update.predecessors());
            found.push(update.clone());
        }
    }
    found.reverse();
    found
}

/// Takes in a ledger that can't be checked against this node's, since a summary lies between.
fn on_apart(
    cx: &mut Context,
    common: &mut Common,
    presence: &mut Presence,
    peer: PersonId,
    offer: &Offer,
    theirs: &Ledger,
) -> Yield {
    presence.on_apart(cx, &common.keys, peer, theirs);
    bootstrap_peer::question(cx, common, peer, theirs);
    let is_misled = bootstrap_peer::has_misled(cx, common, peer, theirs)
        || bootstrap_peer::is_named(cx, common, peer, theirs);
    // It is fetched again until it has this node's removals.
    let repeats = match is_misled {
        true => Some(Vec::new()),
        false => common.keys.book.repeats(&cx.records, cx.now, cx.me, theirs),
    };
    let is_owed = repeats.as_ref().is_none_or(|repeats| !repeats.is_empty());
    if let Some(repeats) = repeats.filter(|_| is_owed) {
        let signed = repeats.into_iter().map(|update| Signed::new(&cx.identity, update).into());
        cx.emit(Output::Say(peer, Class::Keys, common.id, Talk::Untold(signed.collect())));
    }
    let (rival, mut new) = ((peer, presence.is_stranded_with(cx, &common.keys, peer)), Vec::new());
    let has_room = common.quota.has_room_for(cx, theirs);
    if has_room && is_misled {
        new = bootstrap_peer::go_over(cx, common, theirs);
    } else if has_room && !is_owed {
        new = common.keys.book.start_over(&mut cx.records, cx.now, cx.me, rival, (offer, theirs));
    }
    if !new.is_empty() {
        bootstrap_peer::note(cx, common, peer);
        presence.on_started_over();
        let Common { keys, doubt, .. } = common;
        doubt.iter_mut().for_each(|doubt| doubt.on_started_over(&mut cx.records, &keys.book));
        common.emit(cx, GroupOutput::Fetch(peer, Want::Past));
        theirs.named().for_each(|profile| cx.emit(Output::Profile(profile)));
        common.on_updates(cx, &new);
        common.emit(cx, GroupOutput::Rumour);
        common.emit(cx, GroupOutput::Tell(peer));
    } else if common.knows(peer) && !common.keys.book.may_follow(theirs) {
        on_refused(cx, common, presence, peer, theirs);
    }
    let is_whole = common.keys.book.holds_all(&offer.heads) && !offer.heads.is_empty();
    if is_owed || !has_room || !is_whole && common.keys.book.puts_off(cx.now, cx.me, peer) {
        return Yield::Retry;
    } else if !is_whole && !new.is_empty() {
        return Yield::More;
    }
    let theirs = Sighting { peer, digest: Some(offer.digest()), seat: offer.seat };
    common.sync.ledgers.on_fetched(&common.keys.book, theirs, is_whole);
    Yield::Spent
}

/// Takes in removals that have fallen, or that a member repeats because its ledger is apart.
pub fn on_untold(cx: &mut Context, common: &mut Common, from: PersonId, removals: &[SignedUpdate]) {
    for removal in removals.iter().take(tuning::MOST_UNTOLD).filter(|it| it.is_repeat()) {
        if common.keys.book.seats().clears_under(removal.author, removal.under)
            && update::is_well_formed(removal)
        {
            let offer = Offer { updates: vec![removal.clone()], ..Offer::default() };
            link(cx, common, from, offer);
            on_pushed(cx, common, from, removal);
        }
    }
    common.ask_about(
        cx,
        from,
        removals.iter().take(tuning::MOST_UNTOLD).filter_map(|it| it.ends()),
    );
    common.keys.book.hear_of_fallen(&mut cx.records, from, removals);
}

/// A ledger that is refused still says who else has been in the group. They may be owed
/// messages, hold some for this node, or be the only way to someone who does.
fn on_refused(
    cx: &mut Context,
    common: &mut Common,
    presence: &mut Presence,
    peer: PersonId,
    theirs: &Ledger,
) {
    if common.is_in_doubt() {
        common.ask_about(cx, peer, theirs.ended_seats().into_iter());
    }
    common.keys.book.ask_about_refused(&mut cx.records, cx.me, theirs);
    losses::on_refused(cx, common, theirs);
    bootstrap_peer::on_rival(cx, common, peer, theirs);
    let met = common.keys.book.meet(&mut cx.records, theirs);
    on_met(cx, common, &met);
    compare(cx, common, presence, peer, theirs);
    // These are the other side of a schism, or have a later ledger that says who is.
    let Common { keys, sync, .. } = common;
    presence.watch_stray(cx, keys, peer, theirs);
    let is_known = |person: &PersonId| keys.book.profile(*person).is_some();
    sync.outsiders.tell(theirs.seats().standing().iter().copied().filter(is_known));
    let mut rivals = presence.on_refused(cx, keys, peer, theirs);
    rivals.retain(is_known);
    rivals.into_iter().for_each(|person| common.emit(cx, GroupOutput::TellAgain(person)));
    taps::on_refused(cx, common, (peer, presence.is_parted(peer)), theirs);
}

/// Finds out whether a member by its own account is only behind this node, or will never take all of its
/// ledger. To a node that is out, and hears nobody else, that says which of its updates have fallen.
fn compare(
    cx: &mut Context,
    common: &mut Common,
    presence: &mut Presence,
    peer: PersonId,
    theirs: &Ledger,
) {
    let Common { keys, quota, .. } = common;
    if !theirs.seats().stands(peer) {
        return presence.on_compared(peer, false);
    }
    let is_stranded = presence.is_stranded_with(cx, keys, peer);
    let root = theirs.updates().next().map(|it| it.id());
    if is_stranded {
        let room = quota.room_to_unfold(cx, &keys.book);
        keys.book.unfold(&mut cx.records, root.into_iter(), room);
    }
    let refused = keys.book.refused_by(cx.now, cx.me, (peer, theirs));
    presence.on_compared(peer, refused.as_ref().is_none_or(|it| !it.is_empty()));
    if let Some(mut refused) = refused.filter(|_| is_stranded) {
        // That ledger may also have taken a join, and overturned it since.
        refused.extend(keys.book.updates().filter(|it| is_void_join(theirs, it)).cloned());
        keys.book.on_stranded(&mut cx.records, cx.me, &refused);
    }
}

/// Whether a ledger holds this update, and it invites people, but has given none of them a seat there.
fn is_void_join(ledger: &Ledger, update: &SignedUpdate) -> bool {
    let (id, invites) = (update.id(), update.invites());
    !invites.is_empty()
        && ledger.holds(id)
        && invites.iter().all(|it| ledger.seats().outcome(it.profile.person, id) == Outcome::Void)
}

/// These people have become known, and may have an account open.
fn on_met(cx: &mut Context, common: &mut Common, met: &[Signed<Profile>]) {
    met.iter().for_each(|profile| cx.emit(Output::Profile(profile)));
    common.sync.outsiders.tell(met.iter().map(|profile| profile.person));
    common.emit(cx, GroupOutput::Met);
}

/// Strangers' accounts of how they were invited. Each may be a whole ledger, so few are checked.
pub struct Strangers(Allowance);

impl Strangers {
    pub fn new() -> Strangers {
        Strangers(Allowance::per_second(tuning::STRANGERS_PER_S))
    }

    /// Someone whose inviter turned out to have been removed may have written or read meanwhile.
    /// Their updates are never taken from here: they only say who that is.
    pub fn hear_out(&mut self, cx: &mut Context, common: &mut Common, offer: &Offer) {
        let is_heard = self.0.take(cx.now)
            && offer.updates.iter().all(|update| update::is_well_formed(update));
        let offer = Offer { start: None, ..offer.clone() };
        let linked = is_heard.then(|| link(cx, common, cx.me, offer));
        let book = &mut common.keys.book;
        let theirs = match linked {
            Some(Linked::Offer(offer)) => book.theirs(cx.now, cx.me, &offer),
            Some(Linked::Refused(_, theirs)) => Some(*theirs),
            _ => None,
        };
        let met = theirs.map(|theirs| common.keys.book.meet(&mut cx.records, &theirs));
        on_met(cx, common, &met.unwrap_or_default());
    }

    /// The same for a peer whose invitation is on no disk in reach. An epoch's author could have
    /// invited anyone whom it lists, so its word is worth as much.
    pub fn look_up(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        peer: PersonId,
        profile: &Signed<Profile>,
        proof: &Proof,
    ) {
        let is_heard = !common.knows(peer)
            && common.knows(proof.header.author)
            && self.0.take(cx.now)
            && profile.person == peer
            && profile.is_sound();
        let keys = &mut common.keys;
        let known = is_heard.then(|| {
            _ = keys.learn(&mut cx.local(), proof);
            keys.keyring.recent(proof.header.id().into())
        });
        let listed =
            known.flatten().filter(|known| known.epoch.roster.lists(peer)).map(|_| profile);
        let met = keys.book.meet_all(&mut cx.records, listed);
        on_met(cx, common, &met);
    }
}
