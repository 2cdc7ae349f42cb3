//! Reaching the people whom the state names: those who must answer, and those with open accounts.

use std::{cmp::Reverse, time::Duration};

use rand::{RngExt, seq::IteratorRandom};

use super::{Mesh, greetings, link, rounds::is_fresh};
use crate::{
    context::Context,
    group::{common::Common, hellos::Hellos, listening::Listening},
    ids::PersonId,
    seam::{GroupView, Reach, View},
    sync::Topic,
    tuning,
    wire::Tone,
};

/// Asks for the answers that this node waits for, and says how soon to ask again, if it waits for any.
pub fn ask_around(
    cx: &mut Context,
    common: &mut Common,
    hellos: &Hellos,
    needs_answers: bool,
) -> Option<Duration> {
    // A peer whose updates have cost too much work has to rest, so others are asked whether they have them.
    let rests = |peer| common.keys.book.puts_off(cx.now, cx.me, peer);
    let is_thwarted = common
        .mesh
        .wants()
        .any(|(peer, it)| it.topic() == Topic::Ledger && common.seats(peer) && rests(peer));
    let others = common.mesh.ring.others().iter().copied().filter(|&it| !rests(it));
    let stand_ins =
        Vec::from_iter(others.take(if is_thwarted { tuning::HOLDERS_ASKED } else { 0 }));
    if !needs_answers && !is_thwarted && common.keys.claims.all().next().is_none() {
        return None;
    }
    let (net, Mesh { places, ring, .. }) = (cx.transport.view(), &common.mesh);
    let mut near = ring.heap(cx, places, |_| true);
    near.truncate(1);
    near.extend(ring.partners.iter().chain(&ring.bridges));
    // A small place has too few to ask.
    let more = ring.others().iter().filter(|it| !near.contains(it) && !ring.is_absent(cx, **it));
    let more = Vec::from_iter(more.take(tuning::LISTEN_PEERS.saturating_sub(ring.partners.len())));
    near.extend(more);
    near.extend(hellos.listening().map(|it| overdue(cx, common, it)).unwrap_or_default());
    let everyone = if common.mesh.is_large() { &near } else { ring.others() };
    let owed = hellos.listening().into_iter().flat_map(|it| it.owed());
    let mut asked: Vec<_> =
        everyone.iter().chain(owed).copied().filter(|&it| hellos.awaits(it)).collect();
    let is_waiting = !asked.is_empty();
    asked.extend(near.iter().filter(|_| needs_answers && !is_waiting).choose(&mut cx.rng));
    asked.extend(hellos.presence.doubted().choose(&mut cx.rng));
    // A claim runs out unless it is repeated.
    asked.extend(common.keys.claims.all().map(|(member, _)| member).choose(&mut cx.rng));
    asked.extend(stand_ins);
    asked.sort_unstable();
    asked.dedup();
    let is_waiting = !asked.is_empty() || is_thwarted;
    // Whoever hears hardly anyone directly need not wait until each has used up its tries.
    let is_unreached = |&it: &PersonId| {
        (link::is_silent(cx, it) || ring.is_lonely && net.reach(it) != Reach::Up)
            && common.knows(it)
    };
    let mut unreached = Vec::from_iter(asked.iter().copied().filter(is_unreached));
    // Where much is lost it takes minutes to use up the tries of dozens behind a cut, so a few are sought sooner.
    let is_overdue = hellos.listening().is_some_and(|it| it.waited() > tuning::LISTEN_LIMITS.0);
    let is_unmet = |it: &PersonId| {
        net.reach(*it) != Reach::Up
            && !is_unreached(it)
            && link::is_calm(cx, *it)
            && common.doubt.as_ref().is_some_and(|doubt| doubt.awaits(*it))
    };
    let count = if is_overdue { 2 * tuning::TRIED_GUIDES } else { 0 };
    unreached.extend(asked.iter().copied().filter(is_unmet).take(count));
    asked.retain(|&it| net.reach(it) == Reach::Down || is_askable(cx, common, it));
    asked.retain(|&it| !is_pooled(cx, common, hellos, it) && !common.mesh.inquiries.awaits(it));
    let wait = keep_to_window(cx, common, hellos, &mut asked);
    for &peer in &asked {
        if cx.transport.view().reach(peer) < Reach::Down {
            greetings::greet(cx, common, hellos, peer, Tone::Ask);
        }
    }
    for &peer in &unreached {
        common.mesh.gossip.forget(peer);
        cx.transport.seek(peer, is_fresh(cx, common));
    }
    unreached.retain(|&peer| {
        common.doubt.as_ref().is_some_and(|it| it.awaits(peer))
            || hellos.listening().is_some_and(|it| it.leavers.contains(&peer))
    });
    seek_through_members(cx, common, &unreached);
    let has_hope = is_fresh(cx, common) || asked.iter().any(|&it| cx.view().reach(it) == Reach::Up);
    (is_waiting && has_hope).then_some(wait)
}

/// Keeps those of the `asked` for whom there is room now, and says how soon to ask again.
fn keep_to_window(
    cx: &mut Context,
    common: &Common,
    hellos: &Hellos,
    asked: &mut Vec<PersonId>,
) -> Duration {
    let (net, Mesh { places, ring, .. }) = (cx.transport.view(), &common.mesh);
    // Many who start together would each dial everyone, across the same thin link.
    let is_calm = cx.transport.yields_until().is_none() && link::is_calm(cx, cx.me);
    let is_dear = |it: PersonId| hellos.awaits(it) && !(is_calm && places.are_together(cx.me, it));
    let is_busy = |&it: &PersonId| {
        hellos.awaits(it) && link::has_frame_for(cx, it, |_| true) && net.reach(it) < Reach::Suspect
    };
    let busy = Vec::from_iter(ring.others().iter().copied().filter(is_busy));
    let room = (tuning::LISTENED_AT_ONCE + common.mesh.prompt_answers)
        .saturating_sub(busy.iter().filter(|&&it| is_dear(it)).count());
    let dear =
        Vec::from_iter(asked.extract_if(.., |it| is_dear(*it) && net.reach(*it) < Reach::Down));
    let pause = net.trips(1).clamp(tuning::ECHO_WAITS.0, tuning::RESTLESS_ROUND);
    // Too many at once would queue at this node's own radio, and each repeat its answer for want of an ack.
    let cheap = Vec::from_iter(asked.extract_if(.., |it| net.reach(*it) < Reach::Down));
    let cheap_room =
        (tuning::ASKED_AT_ONCE + common.mesh.prompt_answers).saturating_sub(busy.len());
    asked.extend(cheap.iter().take(cheap_room));
    let has_more = dear.len() > room || cheap.len() > cheap_room;
    // Those who have been found go before those who may be out of reach.
    let (found, rest): (Vec<_>, Vec<_>) =
        dear.into_iter().partition(|&it| net.reach(it) == Reach::Up && common.is_in_doubt());
    let left = room.saturating_sub(found.len());
    asked.extend(found.into_iter().sample(&mut cx.rng, room));
    asked.extend(rest.into_iter().sample(&mut cx.rng, left));
    if has_more { pause / 2 } else { tuning::RESTLESS_ROUND }
}

/// A peer has answered the listening. Each prompt answer makes room for one more question at a time, so a
/// node that has to hear hundreds soon fills its link. Late ones take that back.
pub fn on_answered(cx: &Context, mesh: &mut Mesh, peer: PersonId) {
    let is_prompt =
        mesh.gossip.greeted_at(peer).is_some_and(|at| cx.now - at < tuning::PROMPT_ANSWER);
    mesh.prompt_answers = match is_prompt {
        true => (mesh.prompt_answers + 1).min(2 * tuning::ASKED_AT_ONCE),
        false => mesh.prompt_answers * 3 / 4,
    };
}

/// Whom to ask for those who are overdue. If a whole place has started together, its first few members
/// hear from abroad, and then are sure enough for the rest.
fn overdue(cx: &Context, common: &Common, listening: &Listening) -> Vec<PersonId> {
    let (Mesh { places, ring, .. }, mut overdue) = (&common.mesh, listening.overdue().to_vec());
    let is_abroad = |it: &PersonId| !places.are_together(cx.me, *it);
    match envoys(cx, common, listening) {
        _ if common.mesh.inquiries.is_open() => overdue.retain(|it| !is_abroad(it)),
        Some(envoys) if envoys.contains(&cx.me) => {
            let abroad = ring
                .others()
                .iter()
                .copied()
                .filter(|it| is_abroad(it) && !ring.is_absent(cx, *it));
            overdue.extend(abroad.take(tuning::LISTEN_PEERS));
        }
        Some(envoys) => {
            overdue.retain(|it| !is_abroad(it));
            overdue.extend(envoys);
        }
        None => {}
    }
    overdue.extend(listening.unheard_attesters());
    overdue
}

/// Those first few, once the nearest have had time to answer, and until they have had too long.
fn envoys(cx: &Context, common: &Common, listening: &Listening) -> Option<Vec<PersonId>> {
    let Mesh { places, ring, .. } = &common.mesh;
    let there = places.around(cx.me).iter().copied().filter(|&it| !ring.is_absent(cx, it));
    let is_time =
        (tuning::RESTLESS_ROUND..tuning::LISTEN_LIMITS.1 * 3 / 4).contains(&listening.waited());
    let is_crowd = common.mesh.is_large() && places.count() > 1 && !listening.is_newcomer;
    (is_time && is_crowd && !common.is_in_doubt())
        .then(|| there.take(tuning::LISTEN_PEERS).collect())
}

/// A node in doubt has to reach even those whom only one member hears. The head has probably found
/// that way already, and any other member may be that one, so each gets a turn: the fewer are
/// `unreached`, the more at a time, since a lossy way has to be tried often.
fn seek_through_members(cx: &mut Context, common: &Common, unreached: &[PersonId]) {
    // Each who is tried looks for that person too.
    let tries = if cx.view().is_congested() { 0 } else { tuning::TRIED_GUIDES };
    // One who has been heard and has fallen silent since is sought by nothing else, and may be that one.
    let is_silent =
        |it: &&PersonId| cx.transport.view().reach(**it) != Reach::Up && !unreached.contains(it);
    if tries > 0
        && !unreached.is_empty()
        && let Some(&guide) = common.mesh.ring.others().iter().filter(is_silent).choose(&mut cx.rng)
    {
        cx.transport.seek(guide, true);
    }
    // A relay that has led to many will probably lead to the rest.
    let others = common.mesh.ring.others().iter().filter(|_| !unreached.is_empty());
    let proven = Vec::from_iter(
        others.filter_map(|&it| link::relay_to(cx, it).filter(|&it| common.seats(it))),
    );
    for (at, &person) in unreached.iter().enumerate() {
        let helper = common.mesh.detours.helper_of(person);
        let likely = helper.or_else(|| proven.iter().copied().choose(&mut cx.rng));
        if likely.is_some() && unreached.len() > tuning::COMPANY && cx.rng.random_ratio(3, 4) {
            cx.transport.seek_through(person, Vec::from_iter(likely));
            continue;
        }
        let count = (tries / unreached.len()).max(common.mesh.is_large().into());
        let is_up = |it: &PersonId| cx.transport.view().reach(*it) == Reach::Up;
        let head = common.mesh.ring.head.filter(is_up);
        let head = head.filter(|_| cx.rng.random());
        let others = common.mesh.ring.others().iter().copied().filter(is_up);
        let guides = if common.mesh.is_large() {
            let others = Vec::from_iter(others);
            let first = at * others.len() / unreached.len();
            let room = count.max(1 + usize::from(tries > 0)) - usize::from(head.is_some());
            let others = link::next_guides(cx, person, &others, (first, count.min(room)));
            Vec::from_iter(head.into_iter().chain(others))
        } else {
            let others = others.filter(|&it| Some(it) != head).sample(&mut cx.rng, count);
            Vec::from_iter(head.into_iter().chain(others).take(count))
        };
        if !guides.is_empty() {
            let likely = likely.filter(|it| !guides.contains(it));
            cx.transport.seek_through(person, likely.into_iter().chain(guides).collect());
        }
    }
}

/// Whether a fellow listener in a large group has answered, and is left to bring its pool itself. Each
/// asks only its parent and its bridges again, which carries the pools both ways.
pub fn is_pooled(cx: &Context, common: &Common, hellos: &Hellos, peer: PersonId) -> bool {
    let Mesh { ring, places, .. } = &common.mesh;
    let is_heard = |it: &Listening| {
        it.awaits(peer)
            && it.has_answered(peer)
            && envoys(cx, common, it).is_none_or(|it| !it.contains(&peer))
            && !it.overdue().iter().chain(it.owed()).any(|&it| it == peer)
    };
    let is_parent =
        || ring.head.is_some() && ring.heap(cx, places, |_| true).first() == Some(&peer);
    common.mesh.is_large()
        && hellos.listening().is_some_and(is_heard)
        && !ring.bridges.contains(&peer)
        && !is_parent()
}

/// A question is repeated until it arrives, so one who is slow is not asked in every round. Only a
/// hello counts as that: on a full channel there is nearly always some other frame in line.
pub fn is_askable(cx: &Context, common: &Common, peer: PersonId) -> bool {
    let patience = tuning::RESTLESS_ROUND.max(cx.transport.trips(tuning::ASK_TRIPS));
    let is_new = common.doubt.as_ref().is_some_and(|it| !it.has_asked(peer) && it.awaits(peer));
    !link::has_frame_for(cx, peer, |it| it.is_hello && it.group == common.id)
        && (is_new || common.mesh.gossip.greeted_at(peer).is_none_or(|at| cx.now - at >= patience))
}

/// Greets a few of the outsiders with whom an account is open, and says whether any of that is pressing.
///
/// In a large group hundreds hold the same for the same few people, and members pass on to each other
/// what any of them gets. So only a few accounts are pressing there, and the rest are drawn by lot.
pub fn settle_accounts(
    cx: &mut Context,
    common: &mut Common,
    hellos: &Hellos,
    needs_relays: bool,
    is_calm: bool,
) -> bool {
    let people = common.keys.book.profiles().map(|profile| profile.person);
    let (open, closed): (Vec<_>, Vec<_>) = people
        .filter(|&it| common.is_outsider(cx, it))
        .partition(|&it| common.has_open_account(cx, it));
    let mut due = open.clone();
    // Where a thin link may lie between, the keys have it to themselves at first.
    let is_few = common.mesh.ring.others().len() <= tuning::FEW;
    let is_turn = is_calm && link::is_calm(cx, cx.me) && (is_few || cx.rng.random_ratio(1, 3));
    if common.mesh.is_large() || !(is_turn || is_few && common.mesh.places.count() == 1) {
        let own = own_accounts(cx, common, &open);
        due.retain(|person| own.contains(person));
    }
    let is_pressing = !if common.mesh.is_large() { &due } else { &open }.is_empty();
    let (live, silent): (Vec<_>, Vec<_>) =
        due.into_iter().partition(|&it| cx.transport.view().reach(it) < Reach::Suspect);
    let count =
        if common.seats(cx.me) || is_few { tuning::OUTSIDERS_GREETED } else { tuning::SUCCESSORS };
    let mut greeted = live.into_iter().sample(&mut cx.rng, count);
    let members = if common.seats(cx.me) { common.mesh.ring.others().len() } else { 0 };
    if common.mesh.is_large()
        && is_calm
        && !is_pressing
        && cx.rng.random_range(0..=members) < tuning::SUCCESSORS
    {
        greeted.extend(open.into_iter().choose(&mut cx.rng));
    }
    let yields = cx.transport.yields_until().is_some();
    greeted.truncate(if yields { usize::from(!common.seats(cx.me)) } else { usize::MAX });
    greeted.retain(|&person| is_askable(cx, common, person));
    greeted.into_iter().for_each(|person| greetings::greet(cx, common, hellos, person, Tone::Ask));
    let is_eager = is_fresh(cx, common);
    for person in silent.into_iter().sample(&mut cx.rng, tuning::OUTSIDERS_SOUGHT) {
        common.mesh.gossip.forget(person);
        cx.transport.seek(person, is_eager);
    }
    // A former member may be the only way to someone who is silent, and only a neighbour can relay.
    let relays =
        closed.into_iter().filter(|_| needs_relays).sample(&mut cx.rng, tuning::SUCCESSORS);
    relays.into_iter().for_each(|person| cx.transport.seek(person, false));
    is_pressing
}

/// The accounts that are for this node to settle in a large group. A member has the former members
/// who come just after it by ID, among those in its place, unless that is a junior one of many. Someone who is out has the nearest of
/// the members who share most of its messages.
pub fn own_accounts(cx: &Context, common: &Common, open: &[PersonId]) -> Vec<PersonId> {
    let (net, mut members) = (cx.view(), common.keys.book.seats().standing().to_vec());
    if !common.seats(cx.me) {
        members.sort_by_cached_key(|&it| {
            let shared = Reverse(common.mail.archive.total_for(it).count);
            (net.reach(it) >= Reach::Suspect, shared, net.reach(it), link::timeout(cx, it))
        });
        members.truncate(tuning::SUCCESSORS);
        return members;
    } else if open.is_empty() {
        return Vec::new();
    }
    members.retain(|&it| {
        common.mesh.places.are_together(cx.me, it) && !common.mesh.ring.is_absent(cx, it)
    });
    let place = |person: &PersonId| members.partition_point(|member| member <= person);
    let is_next = |it: &&PersonId| {
        (place(it) + members.len() - place(&cx.me)) % members.len() < tuning::SUCCESSORS
    };
    let mesh = &common.mesh;
    let is_senior = !mesh.is_widespread() || mesh.places.of(cx.me) < Some(tuning::COMPANY);
    let is_near = |it: &&PersonId| is_senior || link::is_routed(cx) && !net.is_abroad(**it);
    open.iter().filter(is_near).filter(is_next).copied().collect()
}
