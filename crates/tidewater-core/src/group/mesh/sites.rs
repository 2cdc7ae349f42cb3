//! Reading the places, which is better than any [survey](super::survey): by subnet, and by site.
//!
//! An echo says at which site its sender is. So whoever has invited members knocks at each once, and
//! claims them for their sites. Failing that, one of them does. Whoever roams claims itself.
//! Whoever reads no site, and is said to be at one, disowns it once a member has gone.

use std::{collections::BTreeMap, net::SocketAddr};

use super::{link, spreading, survey::Survey};
use crate::{
    context::Context,
    epochs::roster::Roster,
    group::common::Common,
    ids::{PersonId, Subnet},
    positions::Positions,
    seam::View,
    surroundings::{IpNet, SiteLabel},
    time::Instant,
    tuning,
    wire::Claim,
};

/// One node's part in reading one group's sites.
#[derive(Default)]
pub struct Sites {
    /// The knocks that are under way, and what their echoes have said.
    roll: Option<(Survey, BTreeMap<PersonId, SiteLabel>)>,
    turn_at: Option<Instant>,
    /// The height of the last of its own epochs for whose sake it has knocked.
    called_for: Option<u64>,
    claimed_at: Option<Instant>,
    /// Whether it has read any in this run. It may then only be between two access points.
    has_read: bool,
}

impl Sites {
    pub fn deadline(&self) -> Option<Instant> {
        self.roll.as_ref().map(|it| it.0.due_at).or(self.turn_at)
    }

    pub fn on_echo(&mut self, now: Instant, person: PersonId, echo: link::Echo) {
        if let Some((survey, sites)) = &mut self.roll {
            survey.on_echo(now, person, echo);
            sites.extend(echo.site.map(|site| (person, site)));
        }
    }
}

/// Names the subnet of an address. Others are taken to be as wide as this node's own.
pub fn subnet(cx: &Context, address: SocketAddr) -> u64 {
    let (ip, own) = (address.ip().to_canonical(), &cx.transport.surroundings.subnets);
    let like = own.iter().filter(|it| it.addr().is_ipv4() == ip.is_ipv4());
    let length = like.max_by_key(|it| it.contains(&ip)).map(IpNet::prefix_len);
    let network = length.and_then(|it| IpNet::new(ip, it).ok()).map_or(ip, |it| it.network());
    Subnet::of((network, 0).into()).0
}

/// Takes the next step, and says whether the map has this node where it reads itself to be.
pub fn poll(cx: &mut Context, common: &mut Common, is_ready: bool) -> bool {
    let Common { id, keys, mesh, .. } = common;
    let (sites, places, own) = (&mut mesh.sites, &mesh.places, cx.transport.surroundings.site);
    let head = keys
        .head
        .epoch()
        .filter(|it| it.roster.len() >= tuning::FEWEST_SURVEYED && it.roster.lists(cx.me));
    sites.has_read |= own.is_some();
    let is_belied = !sites.has_read && places.has_lost_member && places.site(cx.me).is_some();
    if let Some(head) = head.filter(|_| is_belied && is_ready) {
        // The whole place may be about to do the same.
        let spread = tuning::DISOWNING_GAP * places.around(cx.me).len() as u32;
        if *sites.turn_at.get_or_insert_with(|| cx.now + cx.up_to(spread)) <= cx.now {
            sites.turn_at = None;
            let (head, claim) = (head.clone(), places.disowning(cx.me, &head.roster));
            spreading::push_claim(cx, common, &head, claim);
        }
        return false;
    }
    let Some((own, head)) = own.zip(head).filter(|_| places.is_in_main_subnet(cx.me)) else {
        (sites.roll, sites.turn_at) = (None, None);
        return true;
    };
    let (is_sorted, height) = (places.site(cx.me) == Some(own), head.header.height);
    if sites.roll.is_none() {
        let is_host = head.header.author == cx.me && sites.called_for != Some(height);
        let rank = (!is_sorted).then(|| places.unsorted().position(|it| it == cx.me)).flatten();
        let wait = tuning::SURVEY_TURN.at(cx.view().trips(1));
        let turn_at = match rank.filter(|_| !is_host) {
            Some(rank) => cx.now + wait.mul_f32((2.0 + rank as f32).log2()),
            None => {
                sites.claimed_at.filter(|_| !is_host).map_or(cx.now, |at| at + wait).max(cx.now)
            }
        };
        let is_needed = is_ready && (is_host || !is_sorted);
        sites.turn_at = is_needed.then(|| sites.turn_at.unwrap_or(turn_at).min(turn_at));
        if sites.turn_at.take_if(|at| *at <= cx.now).is_some() {
            let (quiet, busy) = tuning::SURVEY_PACES;
            let mut survey =
                Survey::new(cx.now, (if mesh.is_in_use { busy.0 } else { quiet.0 }, 1));
            survey.add(places.unsorted().filter(|&it| it != cx.me && (is_host || rank.is_some())));
            (sites.roll, sites.called_for) = (Some((survey, BTreeMap::new())), Some(height));
        }
    }
    if let Some((survey, _)) = sites.roll.as_mut().filter(|it| it.0.due_at <= cx.now) {
        let people = survey.step(cx.now, cx.view().trips(1), &mut cx.rng);
        people.iter().for_each(|&person| link::knock(cx, *id, person));
        if let Some((_, mut read)) = sites.roll.take_if(|_| people.is_empty()) {
            read.insert(cx.me, own);
            read.retain(|&it, site| {
                places.site(it) != Some(*site) && (it == cx.me || places.site(it).is_none())
            });
            let claim = Claim {
                label: places.fresh(cx.me),
                sites: by_site(&head.roster, &read),
                ..Claim::default()
            };
            if !claim.sites.is_empty() {
                let head = head.clone();
                sites.claimed_at = Some(cx.now);
                spreading::push_claim(cx, common, &head, claim);
                return true;
            }
        }
    }
    is_sorted && sites.roll.is_none()
}

fn by_site(roster: &Roster, read: &BTreeMap<PersonId, SiteLabel>) -> Box<[(SiteLabel, Positions)]> {
    let mut sites = BTreeMap::<_, Vec<u16>>::new();
    for (&person, &site) in read {
        roster.position(person).inspect(|&at| sites.entry(site).or_default().push(at));
    }
    sites.into_iter().map(|(site, positions)| (site, Positions::new(&positions))).collect()
}
