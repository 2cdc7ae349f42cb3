//! Whom this node greets, and whom it has looked for, as its state and its peers' reach change.

use std::time::Duration;

use rand::{RngExt, seq::IteratorRandom};

use super::{
    common::Common,
    hellos::{self, Hellos},
    pushes,
};
use crate::{
    context::Context,
    ids::PersonId,
    net::Reach,
    sync::{
        Sync, Topic,
        partners::{self, Heard},
    },
    time::Instant,
    tuning,
    wire::Tone,
};

/// One group's rounds.
#[derive(Default)]
pub struct Rounds {
    /// The digest of the keys that were last told.
    keys: [u8; 16],
    /// How many messages this node held that its successor is not owed, when elders were last told.
    unshared: u64,
    /// When a successor last fell silent. Those not heard since about then may have too.
    troubled_at: Option<Instant>,
    is_walk_stale: bool,
    /// Whether there may be neighbours in the push with whom there is no session.
    is_cold: bool,
    /// When the latest run of losses began. Relays not heard since then may be gone too.
    losses_since: Option<Instant>,
    /// When the next peer who comes back may be greeted. At a heal dozens do, with the same news.
    welcome_at: Instant,
    /// Whether the group was on the disk when this node started.
    pub was_on_disk: bool,
    /// When a follower last started anew.
    restarted_at: Option<Instant>,
}

impl Rounds {
    /// This peer does not answer. It `is_owed` a hello if a frame for it has been lost.
    pub fn on_silence(&mut self, cx: &Context, common: &mut Common, peer: PersonId, is_owed: bool) {
        self.is_walk_stale |= common.sync.partners.walk.untried.contains(&peer);
        // In a quiet group, a check-in that fails may be the only sign that many are gone.
        let is_sign = is_owed && !common.is_large() && common.seats(peer);
        if is_sign || common.sync.partners.successors().any(|successor| successor == peer) {
            (self.troubled_at, self.is_walk_stale, self.unshared) = (Some(cx.now), true, 0);
        }
        self.is_cold = true;
        let is_in_a_run = self.losses_since.is_some_and(|at| cx.now - at < tuning::IDLE_ROUND);
        if common.seats(peer) && common.is_large() && is_talking(cx, common) {
            self.losses_since = if is_in_a_run { self.losses_since } else { Some(cx.now) };
            common.sync.gossip.have_round_by(cx.now + tuning::BUSY_ROUND);
        }
        if is_owed {
            let is_news = common.sync.gossip.forget(peer);
            let wait = cx.transport.trips(2);
            if is_news && common.seats(peer) && is_mine(cx, common, peer) {
                common.sync.gossip.tell(peer, cx.now + wait);
            }
            common.sync.gossip.have_round_by(cx.now + tuning::BUSY_ROUND);
        }
    }

    /// This peer answers, and had not.
    pub fn on_up(&mut self, cx: &Context, common: &mut Common, hellos: &Hellos, peer: PersonId) {
        let (walk, gossip) = (&common.sync.partners.walk, &common.sync.gossip);
        self.is_walk_stale |= walk.silent.contains(&peer) || walk.untried.contains(&peer);
        let is_owed = gossip.owed().any(|it| it == peer) && is_mine(cx, common, peer);
        if is_owed && hellos.awaits(peer) {
            common.sync.gossip.tell(peer, cx.now);
        } else if is_owed {
            self.welcome_at = self.welcome_at.max(cx.now);
            common.sync.gossip.tell(peer, self.welcome_at);
            self.welcome_at = self.welcome_at + cx.transport.trips(1);
        }
    }

    /// Nothing has come for a while, so this node may be cut off from its successors.
    pub fn on_unvisited(&mut self, cx: &Context) {
        (self.troubled_at, self.is_walk_stale) = (Some(cx.now), true);
    }

    /// This peer may have lost its disk, and with it all word of the group.
    pub fn on_restarted(&mut self, cx: &Context, common: &mut Common, peer: PersonId) {
        let gossip = &mut common.sync.gossip;
        if gossip.followers().any(|follower| follower == peer) {
            self.restarted_at = Some(cx.now);
        }
        gossip.forget(peer);
        gossip.tell(peer, cx.now);
    }

    /// Those who may have no way into a large group but this node, and can't say so.
    ///
    /// The ring looks for them too, but only from the member before them. Whoever has never shown a
    /// leaf has not been found yet. If one follower has started anew, others may have. And after
    /// a start, this node has forgotten its followers.
    pub fn hailed(&self, cx: &Context, common: &Common, opened_at: Instant) -> Vec<PersonId> {
        let Common { keys, push, sync, .. } = common;
        if !common.is_large() || !is_fresh(cx, common) {
            return Vec::new();
        }
        let is_back = self.was_on_disk || keys.leaves.get(cx.me).is_some_and(|it| it.revision > 0);
        let has_forgotten = is_back && cx.now - opened_at < tuning::HAILS_AFTER_A_START;
        let is_missed = |&person: &PersonId| {
            keys.leaves.get(person).is_none()
                || has_forgotten && push.places.of(person) == push.places.of(cx.me)
        };
        let is_recent = |at| cx.now - at < tuning::HAILS_AFTER_A_START;
        let followers =
            sync.gossip.followers().filter(|_| self.restarted_at.is_some_and(is_recent));
        sync.partners.ring().iter().copied().filter(is_missed).chain(followers).collect()
    }

    /// Says the hellos that are due. They ask for an answer if this node `needs_answers`.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        hellos: &Hellos,
        needs_answers: bool,
    ) {
        let keys = hellos::keys_digest(common);
        let has_changed = std::mem::replace(&mut self.keys, keys) != keys;
        let is_round = common.sync.gossip.is_round_due(cx.now);
        let Sync { partners, gossip, .. } = &mut common.sync;
        let is_hub = gossip.is_hub();
        self.is_walk_stale |= partners.on_followers(gossip.followers().filter(|_| !is_hub));
        if std::mem::take(&mut self.is_walk_stale) || has_changed || is_round {
            self.rewalk(cx, common);
        }
        if has_changed {
            self.is_cold = true;
            let (flight, peers) = (cx.transport.flight_time(), listeners(common));
            common.sync.gossip.news_at = cx.now;
            common.sync.gossip.tell_all(&peers, cx.now + flight, tuning::RESTLESS_ROUND);
            common.sync.gossip.quicken(cx.now, flight);
        }
        // A rumour that is told halfway has every partner fetch twice.
        let is_halfway = common.sync.is_asking_for_updates()
            || common.sync.asker.is_asking(Topic::Head)
            || common.sync.asker.is_asking(Topic::Leaves);
        if !is_halfway && std::mem::take(&mut common.sync.gossip.has_rumour) {
            let shortcuts = common.sync.partners.shortcuts(|it| cx.transport.net.reach(it));
            let peers: Vec<_> = shortcuts.chain(listeners(common)).collect();
            common.sync.gossip.tell_all(&peers, cx.now, cx.transport.trips(1));
        }
        if is_round {
            self.round(cx, common, hellos, needs_answers);
        }
        for peer in common.sync.gossip.due(cx.now) {
            if peer == cx.me || !is_stale(common, peer) && !hellos.awaits(peer) {
                continue;
            }
            if cx.transport.net.reach(peer) == Reach::Down {
                common.sync.gossip.forget(peer);
                seek(cx, common, peer);
            } else {
                let is_asked = needs_answers || common.is_outsider(cx, peer);
                hellos.greet(cx, common, peer, if is_asked { Tone::Ask } else { Tone::Tell });
            }
        }
    }

    /// Finds the successors anew, and has the new ones greeted and those passed over looked for.
    fn rewalk(&mut self, cx: &mut Context, common: &mut Common) {
        let net = &cx.transport.net;
        if common.sync.partners.walk.answering().any(|it| net.reach(it) >= Reach::Suspect) {
            self.troubled_at = Some(cx.now);
        }
        let is_doubtful = |person| {
            let heard_at = net.heard_at(person).unwrap_or_default();
            self.troubled_at.is_some_and(|at| at - heard_at > tuning::DOUBT)
        };
        let is_large = common.is_large();
        let before = common.sync.partners.rewalk(|person| match net.reach(person) {
            Reach::Up if net.is_relayed(person) => Heard::Relayed,
            Reach::Up if is_doubtful(person) => Heard::Untried,
            Reach::Up => Heard::Directly,
            Reach::Unknown => Heard::Untried,
            Reach::Suspect | Reach::Down => Heard::Not,
        });
        let (partners, gossip) = (&common.sync.partners, &mut common.sync.gossip);
        for &person in partners.walk.untried.iter().filter(|it| !before.untried.contains(it)) {
            // Past a silent member most may be, and would all find a hello waiting at the heal.
            let is_plain = partners.walk.silent.len() < tuning::SUCCESSORS;
            if is_plain && (!is_large || cx.transport.net.reach(person) == Reach::Unknown) {
                gossip.forget(person);
                gossip.tell(person, cx.now);
            } else if is_large && !is_plain {
                cx.transport.scan(person);
            } else {
                cx.transport.ping(person);
            }
        }
        for person in partners.walk.answering().chain(before.answering()) {
            let is_new = before.answering().all(|it| it != person);
            let is_up = cx.transport.net.reach(person) == Reach::Up;
            if is_new || is_up && gossip.told(person).is_following != partners.follows(person) {
                gossip.tell(person, cx.now);
            }
        }
        let is_troubled = self.troubled_at.is_some_and(|at| cx.now - at < tuning::DOUBT);
        if !partners.walk.untried.is_empty() || is_large && is_troubled {
            gossip.have_round_by(cx.now + cx.transport.flight_time());
        }
        for &person in partners.walk.silent.iter().filter(|it| !before.silent.contains(it)) {
            seek(cx, common, person);
        }
    }

    fn round(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        hellos: &Hellos,
        needs_answers: bool,
    ) {
        common.expire(cx.now);
        let (partners, gossip) = (&common.sync.partners, &common.sync.gossip);
        let (owed, silent): (Vec<_>, Vec<_>) = gossip
            .owed()
            .filter(|&it| is_mine(cx, common, it))
            .partition(|&it| cx.transport.net.reach(it) < Reach::Suspect);
        // A successor may take every hello and pass nothing on, so the next has its turns too.
        let is_told = partners.successors().next().is_some_and(|it| !is_stale(common, it));
        let count = if is_told || cx.rng.random_ratio(1, 4) { tuning::SUCCESSORS } else { 1 };
        let keys = hellos::keys_digest(common);
        let lagging = dependants(common).into_iter().filter(|&it| gossip.told(it).keys != keys);
        let others = gossip.followers().chain(lagging).chain(owed);
        let told: Vec<_> = partners.successors().take(count).chain(others).collect();
        let sought: Vec<_> =
            silent.into_iter().chain(partners.walk.silent.iter().copied()).collect();
        told.iter().for_each(|&peer| common.sync.gossip.tell(peer, cx.now));
        sought.iter().for_each(|&peer| seek(cx, common, peer));
        self.tell_elders(cx, common);
        let has_accounts = settle_accounts(cx, common, hellos, !sought.is_empty());
        if std::mem::take(&mut self.is_cold) {
            warm_up(cx, common);
            if let Some(since) = self.losses_since.filter(|_| is_talking(cx, common)) {
                check_relays(cx, common, since);
            }
        }
        let is_restless = ask_around(cx, common, hellos, needs_answers);
        let longest = if is_restless {
            tuning::RESTLESS_ROUND
        } else if has_accounts && is_fresh(cx, common) {
            tuning::BUSY_ROUND
        } else {
            tuning::IDLE_ROUND
        };
        common.sync.gossip.end_round(cx.now, cx.transport.flight_time(), longest, cx.rng.random());
    }

    /// Has those told who share messages with this node that its successor can't pass on.
    fn tell_elders(&mut self, cx: &Context, common: &mut Common) {
        let Common { mail, sync, .. } = common;
        let shared = |person| mail.archive.total_for(person).count;
        let held = shared(cx.me);
        let unshared = held.saturating_sub(sync.partners.successors().next().map_or(held, shared));
        if std::mem::replace(&mut self.unshared, unshared) != unshared {
            let ring = sync.partners.ring().iter().copied();
            let live = ring.filter(|&person| cx.transport.net.reach(person) < Reach::Suspect);
            let elders = partners::elders(live, held, shared);
            sync.gossip.tell_all(&elders, cx.now, Duration::ZERO);
        }
    }
}

/// Has each place's gateway greet a new head's newcomers, who then fetch from the nearest.
pub fn welcome(cx: &mut Context, common: &mut Common) {
    let Some(head) = common.keys.head.epoch() else { return };
    if common.push.gateways(&cx.transport, &head.roster).first() == Some(&cx.me) {
        for person in pushes::newcomers(&common.keys, head).into_iter().take(tuning::FIRST_GUESTS) {
            common.sync.gossip.tell(person, cx.now);
        }
    }
}

/// Messages have been fetched, and are probably lacking all round.
pub fn spread_backlog(cx: &Context, common: &mut Common) {
    let Sync { partners, gossip, .. } = &mut common.sync;
    let at = gossip.on_backlog(cx.now, cx.transport.flight_time());
    let shortcuts = partners.shortcuts(|it| cx.transport.net.reach(it));
    let peers: Vec<_> = shortcuts.chain(partners.successors().take(1)).collect();
    gossip.tell_all(&peers, at, cx.transport.trips(2));
    // The round is for followers and elders.
    gossip.have_round_by(at + cx.transport.flight_time());
}

/// Asks someone for its state. That is mostly one with whom there is a session already.
pub fn check_in(cx: &mut Context, common: &mut Common, hellos: &Hellos) {
    let is_anyone = cx.rng.random_ratio(1, tuning::CHECK_INS_PER_STRANGER);
    let is_fit = |&it: &PersonId| {
        it != cx.me
            && (is_anyone || cx.transport.net.reach(it) == Reach::Up && common.is_at_home(cx, it))
    };
    let people = common.keys.book.profiles().map(|profile| profile.person);
    let people: Vec<_> = people.filter(is_fit).collect();
    if let Some(peer) = people.into_iter().choose(&mut cx.rng) {
        hellos.greet(cx, common, peer, Tone::Ask);
    }
}

/// Those who count on this node for its news.
fn listeners(common: &Common) -> Vec<PersonId> {
    dependants(common).into_iter().chain(common.sync.partners.successors()).collect()
}

/// The followers, or everyone if this node is a hub, since the rest have only yet to find that out.
fn dependants(common: &Common) -> Vec<PersonId> {
    let Sync { partners, gossip, .. } = &common.sync;
    if gossip.is_hub() { partners.ring().to_vec() } else { gossip.followers().collect() }
}

/// Whether it is for this node to see that a peer gets what it has missed. If everyone did so for
/// those in another place, a heal would fill the link to it.
fn is_mine(cx: &Context, common: &Common, peer: PersonId) -> bool {
    let has_lead = || common.sync.asker.leads().any(|lead| lead.peer == peer);
    common.is_at_home(cx, peer)
        || !common.seats(peer)
        || listeners(common).contains(&peer)
        || has_lead()
}

fn is_stale(common: &Common, peer: PersonId) -> bool {
    common.sync.gossip.told(peer) != hellos::summary(common, peer)
}

fn lacks_news(common: &Common, peer: PersonId) -> bool {
    let (told, now) = (common.sync.gossip.told(peer), hellos::summary(common, peer));
    (told.keys, told.messages) != (now.keys, now.messages)
}

/// Whether the group has had news so lately that someone who lacks it is worth some air.
fn is_fresh(cx: &Context, common: &Common) -> bool {
    cx.now - common.sync.gossip.news_at < tuning::FRESH_NEWS
}

/// Whether there has lately been a message. Only then is it worth any air to keep relays ready.
fn is_talking(cx: &Context, common: &Common) -> bool {
    common.sync.gossip.message_at.is_some_and(|at| cx.now - at < tuning::FRESH_NEWS)
}

/// Has someone looked for: eagerly if it has not been heard since the last news. In a large group
/// that is left to those who come before it in the ring, and to those whom it follows.
fn seek(cx: &mut Context, common: &Common, person: PersonId) {
    let (net, Sync { partners, gossip, .. }) = (&cx.transport.net, &common.sync);
    let (is_large, silent) = (common.is_large(), &partners.walk.silent);
    let rank = silent.iter().position(|&it| it == person).filter(|_| is_large);
    if rank.is_some() && common.uplink().is_some() {
        return;
    }
    // A successor who was told everything before it fell silent has told those after it.
    let is_behind =
        net.heard_at(person).is_none_or(|at| at < gossip.news_at + cx.transport.flight_time())
            && (rank.is_none() || lacks_news(common, silent[0]));
    let is_next = !is_large || rank.is_some() || gossip.followers().any(|it| it == person);
    // A node that is alone may be the only one with a disk, or the only one without the news.
    let is_alone = partners.successors().next().is_none() || is_large && partners.walk.is_short;
    let is_eager = is_next && (is_behind || is_alone) && is_fresh(cx, common);
    let is_later = |it: &&PersonId| net.met_at(**it) >= net.met_at(person);
    let is_last_met = is_alone && silent.iter().filter(is_later).nth(tuning::LAST_MET).is_none();
    // If all whom a long walk passes were sought through relays, a hub would carry a path for each pair.
    let is_mine = rank < Some(tuning::SUCCESSORS) || is_last_met || !is_fresh(cx, common);
    if is_mine && !(is_eager && !is_alone && is_left_to_others(cx, common, person)) {
        cx.transport.seek(person, is_eager);
    } else if is_eager {
        cx.transport.scan(person);
    }
}

/// Whether to leave it to a large group's gateways to find a way round to someone. Where a good part
/// is silent, that is a partition or another camp, and a relayed path for each member would fill
/// whatever link there is. How large a part it is takes a moment to show.
fn is_left_to_others(cx: &Context, common: &Common, person: PersonId) -> bool {
    let (net, ring) = (&cx.transport.net, common.sync.partners.ring());
    if !common.is_large() || !ring.contains(&person) {
        return false;
    }
    let known = ring.iter().filter(|&&it| net.reach(it) != Reach::Unknown);
    let gone = known.clone().filter(|&&it| net.reach(it) != Reach::Up || net.is_relayed(it));
    let members = common.keys.book.seats().standing();
    (net.reach(person) != Reach::Down || 4 * gone.count() > known.count())
        && !common.push.gateways(&cx.transport, members).contains(&cx.me)
}

/// Opens sessions with this node's neighbours in the push, so that no message waits for one.
fn warm_up(cx: &mut Context, common: &Common) {
    let Some(head) = common.keys.head.epoch() else { return };
    for person in common.push.neighbours(&cx.transport, &head.roster) {
        let reach = cx.transport.net.reach(person);
        if reach == Reach::Unknown || reach == Reach::Down && !common.is_at_home(cx, person) {
            cx.transport.seek(person, false);
        }
    }
}

/// Members have fallen silent, so a large group's relays may have. Those in doubt are tried, and
/// where a range has none left, another is looked for.
fn check_relays(cx: &mut Context, common: &Common, losses_since: Instant) {
    let Some(head) = common.keys.head.epoch() else { return };
    let uncovered = common.push.without_a_relay(&cx.transport, &head.roster);
    for &person in head.roster.iter() {
        let is_due = match cx.transport.net.reach(person) {
            Reach::Up => {
                common.is_at_home(cx, person)
                    && cx.transport.net.heard_at(person) < Some(losses_since)
            }
            Reach::Unknown => uncovered.contains(&person),
            Reach::Suspect | Reach::Down => false,
        };
        if is_due {
            cx.transport.scan(person);
        }
    }
}

/// Asks for the answers that this node waits for, and says whether it waits for any.
fn ask_around(cx: &mut Context, common: &mut Common, hellos: &Hellos, needs_answers: bool) -> bool {
    let (net, partners) = (&cx.transport.net, &common.sync.partners);
    let near = || partners.successors().chain(partners.shortcuts(|it| net.reach(it)));
    let mut asked: Vec<_> = match common.is_large() {
        true => near()
            .chain(hellos.listening().into_iter().flat_map(|it| it.overdue().to_vec()))
            .collect(),
        false => partners.ring().to_vec(),
    };
    asked.retain(|&it| hellos.awaits(it));
    // A question is repeated until it arrives, so one who is slow is not asked in every round.
    let (gossip, is_waiting) = (&common.sync.gossip, !asked.is_empty());
    let is_recent = |at| cx.now - at < tuning::RESTLESS_ROUND;
    asked.retain(|&it| {
        net.reach(it) >= Reach::Suspect || !gossip.greeted_at(it).is_some_and(is_recent)
    });
    asked.extend(near().filter(|_| needs_answers).choose(&mut cx.rng));
    asked.extend(hellos.presence.doubted().choose(&mut cx.rng));
    // A claim runs out unless it is repeated.
    asked.extend(common.keys.claims.all().map(|(member, _)| member).choose(&mut cx.rng));
    asked.sort_unstable();
    asked.dedup();
    for &peer in &asked {
        if cx.transport.net.reach(peer) < Reach::Suspect {
            hellos.greet(cx, common, peer, Tone::Ask);
        } else if common.knows(peer) {
            common.sync.gossip.forget(peer);
            cx.transport.seek(peer, is_fresh(cx, common));
        }
    }
    (is_waiting || !asked.is_empty())
        && (is_fresh(cx, common) || asked.iter().any(|&it| cx.transport.net.reach(it) == Reach::Up))
}

/// Greets a few of the outsiders with whom an account is open, and says whether any is.
///
/// In a large group hundreds hold the same for the same few people, so a member does it only for
/// those who come just after it by ID, and otherwise by lot.
fn settle_accounts(
    cx: &mut Context,
    common: &mut Common,
    hellos: &Hellos,
    needs_relays: bool,
) -> bool {
    let members = common.keys.book.seats().standing();
    let people = common.keys.book.profiles().map(|profile| profile.person);
    let (open, closed): (Vec<_>, Vec<_>) = people
        .filter(|&it| common.is_outsider(cx, it))
        .partition(|&it| common.has_open_account(cx, it));
    let place = |person: &PersonId| members.partition_point(|member| member <= person);
    let is_next = |person: &PersonId| {
        (place(person) + members.len() - place(&cx.me)) % members.len().max(1) < tuning::SUCCESSORS
    };
    let is_turn = !common.is_large()
        || !common.seats(cx.me)
        || cx.rng.random_range(0..members.len()) < tuning::SUCCESSORS;
    let (live, silent): (Vec<_>, Vec<_>) = (open.iter().copied())
        .filter(|person| is_turn || is_next(person))
        .partition(|&person| cx.transport.net.reach(person) < Reach::Suspect);
    let is_pressing =
        open.iter().any(|person| !common.is_large() || !common.seats(cx.me) || is_next(person));
    let is_eager = is_fresh(cx, common);
    for person in silent.into_iter().sample(&mut cx.rng, tuning::DIRECT_COPIES) {
        common.sync.gossip.forget(person);
        cx.transport.seek(person, is_eager);
    }
    // Members pass on to each other what any of them gets, so in a large group one at a time will do.
    let (seated, others): (Vec<_>, Vec<_>) =
        live.into_iter().partition(|&it| common.is_large() && common.seats(it));
    let mut greeted = others.into_iter().sample(&mut cx.rng, tuning::OUTSIDERS_GREETED);
    greeted.extend(seated.into_iter().choose(&mut cx.rng));
    for person in greeted {
        hellos.greet(cx, common, person, Tone::Ask);
    }
    // A former member may be the only way to someone who is silent, and only a neighbour can relay.
    for person in
        closed.into_iter().filter(|_| needs_relays).sample(&mut cx.rng, tuning::SUCCESSORS)
    {
        cx.transport.seek(person, false);
    }
    is_pressing
}
