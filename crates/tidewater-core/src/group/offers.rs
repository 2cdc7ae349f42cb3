//! Other people's updates: those that the ledger takes, and what is learned from the rest.

use super::{common::Common, hellos::Hellos};
use crate::{
    context::Context,
    epochs::proof::Proof,
    identity::{Profile, Signed, is_name},
    ids::PersonId,
    ledger::{
        Ledger, Offer,
        pages::Gathered,
        update::{self, SignedUpdate},
    },
    rations::Source,
    repair::updates::Lead,
    time::Allowance,
    tuning,
    wire::Tone,
};

/// What came of an offer.
pub struct Taken {
    /// How many updates were new.
    pub new: usize,
    /// Whether this node now has all of the peer's ledger.
    pub is_whole: bool,
}

/// Takes in an update that was pushed, and says whether it is worth passing on.
pub fn on_pushed(
    cx: &mut Context,
    common: &mut Common,
    from: PersonId,
    update: &SignedUpdate,
) -> bool {
    let id = update.id();
    if !update::is_well_formed(update) {
        return false;
    }
    let is_by_member = common.keys.book.seats().stands_under(update.author, update.under);
    if is_by_member {
        common.repair.updates.pushed_at = Some(cx.now);
        let offer = Offer { updates: vec![update.clone()], heads: vec![id], seat: None };
        let offer = common.quota.trim(cx, &common.keys.book, Source::Unvouched, &offer);
        if offer.updates.is_empty() {
            return false;
        }
        let new = common.keys.book.take(&mut cx.records, cx.now, cx.me, from, &offer);
        common.on_updates(cx, &new);
    }
    if !common.keys.book.holds(id) {
        common.repair.updates.note(cx, &common.keys, Lead::unspoken(from));
    }
    is_by_member || common.keys.book.holds(id)
}

/// Takes in a page that was asked for, and says what came of the offer if that was its last.
pub fn on_fetched(
    cx: &mut Context,
    common: &mut Common,
    hellos: &mut Hellos,
    peer: PersonId,
    offer: &Offer,
) -> Option<Taken> {
    if !common.repair.updates.expects(peer) {
        return None;
    }
    let room = common.quota.room_to_gather(cx, &common.keys.book);
    let offer = match common.keys.book.gather(cx.now, cx.me, (peer, offer), room) {
        Gathered::Offer(offer) => offer,
        Gathered::More => {
            common.repair.updates.on_offer(cx, &common.keys, (peer, offer), true);
            return None;
        }
        Gathered::Astray => return None,
    };
    let (offered, source) = (offer.updates.len(), common.source(peer));
    let offer = &common.quota.trim(cx, &common.keys.book, source, &offer);
    if offer.updates.len() < offered {
        common.repair.updates.on_trimmed(cx.now);
    }
    let mut new = common.keys.book.take(&mut cx.records, cx.now, cx.me, peer, offer);
    if hellos.presence.is_stranded_with(cx, &common.keys, peer) {
        new.extend(common.keys.book.cross_over(&mut cx.records, cx.now, cx.me, peer, offer));
    }
    if hellos.presence.has_refused(cx, peer, offer.digest()) {
        common.keys.book.give_way(&mut cx.records, cx.now, cx.me, peer, offer);
    }
    common.on_updates(cx, &new);
    let is_whole = !offer.heads.is_empty() && common.keys.book.holds_all(&offer.heads);
    common.repair.updates.on_offer(cx, &common.keys, (peer, offer), !is_whole && !new.is_empty());
    if (!is_whole || hellos.presence.has_alias(peer))
        && let Some(theirs) = common.keys.book.theirs(cx.now, cx.me, offer)
    {
        on_refused(cx, common, hellos, peer, &theirs);
    }
    Some(Taken { new: new.len(), is_whole })
}

/// A ledger that is refused still says who else has been in the group. They may be owed
/// messages, hold some for this node, or be the only way to someone who does.
fn on_refused(
    cx: &mut Context,
    common: &mut Common,
    hellos: &mut Hellos,
    peer: PersonId,
    theirs: &Ledger,
) {
    let Common { keys, repair, .. } = common;
    let met = keys.book.meet(&mut cx.records, theirs);
    met.iter().for_each(|profile| cx.learn_address(profile));
    // These are the other side of a schism, or have a later ledger that says who is.
    let claimants = theirs.seats().standing().iter().copied();
    repair.formers.add_errands(claimants.filter(|&person| keys.book.profile(person).is_some()));
    repair.rounds.hurry(cx);
    let untold = hellos.presence.on_refused(cx, keys, peer, theirs);
    hellos.greet(cx, common, untold, Tone::Tell);
}

/// Strangers' accounts of how they were invited. Each may be a whole ledger, so few are checked.
pub struct Strangers(Allowance);

impl Strangers {
    pub fn new() -> Strangers {
        Strangers(Allowance::per_second(tuning::STRANGERS_PER_S))
    }

    /// Someone whose inviter turned out to have been removed may have written or read meanwhile.
    /// Their updates are never taken from here: they only say who that is. Returns whether the
    /// peer has become known by it.
    pub fn hear_out(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        peer: PersonId,
        offer: &Offer,
    ) -> bool {
        let is_heard = self.0.take(cx.now)
            && offer.updates.iter().all(|update| update::is_well_formed(update));
        let theirs = is_heard.then(|| common.keys.book.theirs(cx.now, cx.me, offer)).flatten();
        let Some(theirs) = theirs else { return false };
        let met = common.keys.book.meet(&mut cx.records, &theirs);
        met.iter().for_each(|profile| cx.learn_address(profile));
        common.repair.rounds.hurry(cx);
        met.iter().any(|profile| profile.person == peer)
    }

    /// The same for a peer whose invitation is on no disk in reach. An epoch's author could have
    /// invited anyone whom it lists, so its word is worth as much.
    pub fn look_up(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        peer: PersonId,
        (profile, proof): (&Signed<Profile>, &Proof),
    ) -> bool {
        let is_heard = !common.knows(peer)
            && common.knows(proof.header.author)
            && self.0.take(cx.now)
            && profile.person == peer
            && is_name(&profile.name)
            && profile.is_genuine();
        let keys = &mut common.keys;
        let known = is_heard.then(|| {
            _ = keys.learn(&mut cx.local(), proof);
            keys.keyring.recent(proof.header.id().into())
        });
        let listed =
            known.flatten().filter(|known| known.epoch.roster.lists(peer)).map(|_| profile);
        let met = keys.book.meet_all(&mut cx.records, listed);
        met.iter().for_each(|profile| cx.learn_address(profile));
        !met.is_empty()
    }
}
