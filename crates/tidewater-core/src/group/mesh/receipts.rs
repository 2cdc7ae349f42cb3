//! Whom to ask for receipts, when, and by what way.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use rand::seq::{IteratorRandom, SliceRandom};

use super::{Mesh, link, push::Copy};
use crate::{
    context::Context,
    group::common::Common,
    ids::{PersonId, Run},
    seam::{Class, Reach, View},
    time::Instant,
    tuning,
    wire::{Duty, Talk},
};

/// One group's search for receipts.
#[derive(Default)]
pub struct Receipts {
    query_at: Option<Instant>,
    wait: Duration,
    /// The members who were last asked whom else they hear, and whom they have named.
    guides: BTreeMap<PersonId, Option<Vec<PersonId>>>,
}

impl Receipts {
    pub fn deadline(&self) -> Option<Instant> {
        self.query_at
    }

    /// Someone has come into reach, or has been sent something new: ask for receipts soon.
    pub fn hurry(&mut self, cx: &Context) {
        self.wait = least_wait(cx);
        self.query_at =
            Some(self.query_at.map_or(cx.now + self.wait, |at| at.min(cx.now + self.wait)));
    }
}

/// Shares out the wish for so many receipts among the first of these copies. One that has to come from
/// abroad is asked for only if it is needed. With too few copies, the rest is left to a relay.
pub fn share_out<'a>(
    cx: &Context,
    mesh: &Mesh,
    count: usize,
    copies: impl Iterator<Item = &'a Copy>,
) -> BTreeMap<PersonId, u8> {
    let (needed, mut asked) = (count.min(tuning::RECEIPTS_ASKED - 1), Vec::new());
    let (sleepers, others): (Vec<_>, Vec<_>) = copies.partition(|it| mesh.places.sleeps(it.to));
    for copy in others.into_iter().chain(sleepers) {
        let most = if mesh.places.are_together(cx.me, copy.to) { count } else { needed };
        if asked.len() >= most {
            break;
        }
        asked.push(copy);
    }
    let relay = asked.iter().find(|it| !it.readers.is_empty());
    let more = relay.map(|it| (it.to, needed.saturating_sub(asked.len()) as u8));
    asked.iter().map(|it| (it.to, 0)).chain(more).collect()
}

/// One member's share of that.
pub fn duty(shares: &BTreeMap<PersonId, u8>, to: PersonId) -> Duty {
    let share = shares.get(&to).copied();
    Duty { wants_receipt: share.is_some(), more_receipts: share.unwrap_or(0), ..Duty::default() }
}

/// Asks someone in a roll call.
pub fn query(cx: &mut Context, common: &Common, person: PersonId, run: Run) {
    if cx.transport.view().reach(person) >= Reach::Suspect {
        let guides = draw_guides(cx, common, person);
        cx.transport.seek_through(person, guides);
    }
    cx.transport.talk(person, Class::Request, common.id, Talk::Query(run));
}

/// A guide names its neighbours, who are then looked for through it.
pub fn on_neighbours(cx: &mut Context, common: &mut Common, guide: PersonId, people: &[PersonId]) {
    let (receipts, seats) = (&mut common.mesh.receipts, common.keys.book.seats());
    let Some(named @ None) = receipts.guides.get_mut(&guide) else { return };
    let people = people.iter().copied().take(tuning::RECEIPTS_ASKED);
    let people = Vec::from_iter(people.filter(|&it| it != cx.me && seats.stands(it)));
    *named = Some(people.clone());
    for person in people {
        // A liar must not take the place of another who has named the same person.
        let naming =
            receipts.guides.iter().filter(|(_, it)| it.iter().any(|it| it.contains(&person)));
        cx.transport.seek_through(person, naming.map(|(&guide, _)| guide).collect());
    }
}

/// Whether something for a peer stands in a queue.
fn is_waiting(cx: &Context, peer: PersonId) -> bool {
    !link::is_calm(cx, peer)
        && !link::is_silent(cx, peer)
        && link::has_frame_for(cx, peer, |_| true)
}

/// Asks for the receipts that have not come. Those who are asked are told this node's state too,
/// and so fetch the messages if they lack them.
pub fn poll(cx: &mut Context, common: &mut Common) {
    // Where the lot would take minutes, one in reach is not enough: it may never give a receipt.
    let enough = if common.mesh.is_large() { tuning::RECEIPTS_ASKED } else { 1 };
    let Common { id, keys, mail, mesh: Mesh { places, ring, gossip, receipts, .. }, .. } = common;
    if !mail.outbox.has_unsaved() {
        (receipts.query_at, receipts.guides) = Default::default();
    } else if receipts.query_at.is_none() {
        receipts.hurry(cx);
    }
    if receipts.query_at.is_none_or(|at| cx.now < at) {
        return;
    }
    let (mut longest, mut is_cut_off) = (tuning::RECEIPT_WAITS.1, ring.is_lonely);
    let is_short = link::is_short_of_air(cx, cx.me);
    let named = Vec::from_iter(receipts.guides.values().flatten().flatten().copied());
    mail.outbox.turn_page(&cx.records, &keys.keyring, cx.now);
    let wanted = mail.outbox.wanted_receipts(cx.now, &keys.keyring.successor_keys).into_iter();
    for ((run, epoch), holders) in wanted.sample(&mut cx.rng, tuning::MOST_RUNS_SEEN) {
        let mut holders: Vec<_> = holders.into_iter().collect();
        holders.shuffle(&mut cx.rng);
        let reach = |holder| cx.transport.view().reach(holder);
        let is_gone = |it| {
            reach(it) >= Reach::Suspect || reach(it) != Reach::Up && ring.missing.contains(&it)
        };
        // At first it is those who were sent the first copies.
        let is_new = |it| receipts.wait >= tuning::RESTLESS_ROUND || !ring.partners.contains(&it);
        holders.sort_by_key(|&it| {
            // Of the silent abroad, seniors are the ones with whom there will be a session anyway.
            let rank = places
                .seat(it)
                .filter(|_| is_gone(it) && places.are_joined(cx.me, it))
                .map(|it| it.1.min(2));
            (
                is_gone(it),
                places.sleeps(it),
                is_new(it),
                !places.are_together(cx.me, it),
                rank,
                reach(it),
            )
        });
        is_cut_off |= holders.iter().take(enough).any(|&it| is_gone(it));
        // A guide may be wrong, or lie, so those whom it has named have only half of the turns.
        let is_named = |it: &mut _| named.contains(it) && reach(*it) < Reach::Suspect;
        let first = holders.extract_if(.., is_named).take(tuning::RECEIPTS_ASKED / 2);
        let first = Vec::from_iter(first);
        holders.splice(..0, first);
        // Behind a queue, more questions would only stand behind those that are on their way.
        let waiting = holders.iter().filter(|&&it| is_waiting(cx, it)).count() * 2;
        for &holder in holders.iter().take(tuning::RECEIPTS_ASKED) {
            if cx.transport.view().reach(holder) == Reach::Down {
                cx.transport.seek(holder, true);
            } else if (places.are_joined(cx.me, holder) || is_short)
                && waiting >= tuning::RECEIPTS_ASKED - 1
            {
                longest = tuning::RECEIPT_WAITS.0;
            } else {
                let query = epoch.map_or(Talk::Query(run), |it| Talk::QueryShelf(run, it));
                cx.transport.talk(holder, Class::Live, *id, query);
                // Until then its copy may be in a queue.
                let least = (super::settling_time(cx) / 2).min(tuning::RECEIPT_WAITS.0);
                if receipts.wait >= if is_short { tuning::RECEIPT_WAITS.1 } else { least } {
                    gossip.tell(holder, cx.now);
                }
                longest = if is_short { longest } else { tuning::RECEIPT_WAITS.0 };
            }
        }
    }
    if is_cut_off {
        ask_guides(cx, common);
    }
    let receipts = &mut common.mesh.receipts;
    receipts.wait = (receipts.wait * 2).min(longest).max(least_wait(cx));
    receipts.query_at = Some(cx.now + receipts.wait);
}

/// At the edge of a mesh, one member in hundreds may be all that a relay can reach. To try them
/// by lot would take minutes, so those who were last heard are asked whom they hear.
fn ask_guides(cx: &mut Context, common: &mut Common) {
    let net = cx.view();
    let heard_at = |it| net.heard_at(it).filter(|_| net.reach(it) < Reach::Suspect);
    let guides = latest(common.mesh.ring.others(), heard_at, tuning::GUIDES);
    common.mesh.receipts.guides = guides.iter().map(|&guide| (guide, None)).collect();
    for guide in guides {
        cx.transport.talk(guide, Class::Request, common.id, Talk::WhoElse);
    }
}

/// Whom to try as relays to someone who is silent. One who is reached through a relay may be beside them.
pub fn draw_guides(cx: &mut Context, common: &Common, person: PersonId) -> Vec<PersonId> {
    let net = cx.view();
    let in_reach =
        common.mesh.ring.others().iter().copied().filter(|&it| net.reach(it) == Reach::Up);
    let (far, near): (Vec<_>, Vec<_>) = in_reach.partition(|&it| link::is_relayed(cx, it));
    let mut guides = far.into_iter().sample(&mut cx.rng, tuning::GUIDES);
    let count = 2 * tuning::GUIDES - guides.len();
    guides.extend(link::next_guides(cx, person, &near, (0, count)));
    guides
}

/// Tells a member who lacks a receipt which others this node could be its relay to.
pub fn name_neighbours(cx: &mut Context, common: &Common, peer: PersonId) {
    if common.seats(peer) {
        let met_at = |it| link::met_at(cx, it).filter(|_| it != peer && !link::is_silent(cx, it));
        let people = latest(common.mesh.ring.others(), met_at, tuning::RECEIPTS_ASKED);
        cx.transport.talk(peer, Class::Request, common.id, Talk::Neighbours(people));
    }
}

/// The few of these people whose time is latest. A link that is not used may have gone long ago.
fn latest(
    people: &[PersonId],
    time: impl Fn(PersonId) -> Option<Instant>,
    count: usize,
) -> Vec<PersonId> {
    let mut people = Vec::from_iter(people.iter().filter_map(|&it| Some((Reverse(time(it)?), it))));
    people.sort_unstable();
    people.into_iter().take(count).map(|(_, person)| person).collect()
}

/// How long a receipt may take. Datagrams that were held up make round trips seem half a minute
/// long for a moment, which must not put off the next query for minutes.
fn least_wait(cx: &Context) -> Duration {
    (cx.transport.trips(tuning::RECEIPT_TRIPS).max(2 * link::timeout(cx, cx.me))
        + link::backlog(cx))
    .max(tuning::RECEIPT_WAITS.0 * link::is_short_of_air(cx, cx.me).into())
    .min(tuning::RECEIPT_WAITS.1)
}
