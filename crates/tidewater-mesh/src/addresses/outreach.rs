//! Whom a node calls so that others can find it.
//!
//! Nobody can call a node behind NAT, or one whose address they were never told. But whoever it
//! calls can pass their datagrams on. So it calls its *contacts*, whose cards it has been given. And
//! if peers see its calls come from an address that is not its own, it names some of them in its
//! profile as *relays*, and keeps the way from them open.

use std::{net::SocketAddr, time::Duration};

use crate::{
    identity::Whereabouts,
    ids::PersonId,
    time::{Instant, earliest},
    tuning,
};

/// What the network knows of a peer.
#[derive(Clone, Copy)]
pub enum Standing {
    /// It answers directly, at this address.
    At(SocketAddr),
    /// It is not known whether the peer answers.
    Unsure,
    /// The peer does not answer.
    Down,
}

/// A wait that doubles each time, between two bounds.
#[derive(Default)]
struct Backoff {
    until: Instant,
    wait: Duration,
}

impl Backoff {
    fn take(&mut self, now: Instant, (least, most): (Duration, Duration)) -> bool {
        let is_due = self.until <= now;
        if is_due {
            self.wait = (2 * self.wait).clamp(least, most);
            self.until = now + self.wait;
        }
        is_due
    }
}

/// A node's contacts, and what its peers have seen of it.
pub struct Outreach {
    /// Latest first.
    contacts: Vec<PersonId>,
    calls: Backoff,
    /// Who has seen this node's calls come from where, since it last moved. Latest first.
    sightings: Vec<(PersonId, SocketAddr)>,
    /// When next to look the relays over, and call them.
    review_at: Option<Instant>,
    /// Each change of relays goes into every ledger, so a peer who lies must not cause many.
    changes: Backoff,
}

impl Outreach {
    /// Begins to call these contacts.
    pub fn new(now: Instant, contacts: Vec<PersonId>, own: &Whereabouts) -> Outreach {
        let (calls, sightings, changes) = Default::default();
        let review_at = (!own.relays.is_empty()).then_some(now);
        Outreach { contacts, calls, sightings, review_at, changes }
    }

    /// Those whom this node calls, the latest first.
    pub fn contacts(&self) -> &[PersonId] {
        &self.contacts
    }

    /// Makes this person the first contact. The oldest makes room.
    pub fn add_contact(&mut self, person: PersonId) {
        self.contacts.retain(|&it| it != person);
        self.contacts.truncate(tuning::MOST_CONTACTS - 1);
        self.contacts.insert(0, person);
        self.calls = Backoff::default();
    }

    /// This node's links have changed.
    pub fn on_moved(&mut self, now: Instant, own: &Whereabouts) {
        *self = Outreach::new(now, std::mem::take(&mut self.contacts), own);
    }

    /// Notes that peer `by` sees this node at that address.
    pub fn on_sighting(&mut self, now: Instant, by: PersonId, at: SocketAddr, own: &Whereabouts) {
        self.sightings.retain(|&(peer, _)| peer != by);
        self.sightings.truncate(tuning::MOST_SIGHTINGS - 1);
        self.sightings.insert(0, (by, at));
        if is_translated(at, own) != own.relays.iter().any(|&(relay, _)| relay == by) {
            self.review_at = earliest([self.review_at, Some(now + tuning::SIGHTING_WAIT)]);
        }
    }

    /// Where this node's calls have lately seemed to come from, if that is not where it is.
    pub fn seen_elsewhere(&self, own: &Whereabouts) -> Option<SocketAddr> {
        self.sightings.iter().map(|&(_, at)| at).find(|&at| is_translated(at, own))
    }

    /// When there is next something to do.
    pub fn deadline(&self) -> Option<Instant> {
        earliest([self.review_at, (!self.contacts.is_empty()).then_some(self.calls.until)])
    }

    /// Returns whom to call now, and brings the relays in `own` up to date.
    pub fn poll(
        &mut self,
        now: Instant,
        own: &mut Whereabouts,
        standing: impl Fn(PersonId) -> Standing,
    ) -> Vec<PersonId> {
        let mut called = Vec::new();
        if self.calls.take(now, tuning::CONTACT_WAITS) {
            called.clone_from(&self.contacts);
        }
        if self.review_at.take_if(|at| *at <= now).is_some() {
            let relays = self.best_relays(own, standing);
            let is_put_off = relays != own.relays && !self.changes.take(now, tuning::RELAY_WAITS);
            if !is_put_off {
                own.relays = relays;
            }
            called.extend(own.relays.iter().map(|&(relay, _)| relay));
            let is_needed = is_put_off || !own.relays.is_empty();
            self.review_at = is_needed.then(|| now + tuning::NAT_KEEPALIVE);
        }
        called
    }

    /// A relay keeps its post until it sees no NAT, or is down and another can take over.
    fn best_relays(
        &self,
        own: &Whereabouts,
        standing: impl Fn(PersonId) -> Standing,
    ) -> Vec<(PersonId, SocketAddr)> {
        let (mut relays, mut down) = (Vec::new(), Vec::new());
        for &(relay, address) in &own.relays {
            match standing(relay) {
                _ if self
                    .sightings
                    .iter()
                    .any(|&(by, at)| by == relay && !is_translated(at, own)) => {}
                Standing::At(address) => relays.push((relay, address)),
                Standing::Unsure => relays.push((relay, address)),
                Standing::Down => down.push((relay, address)),
            }
        }
        for &(witness, _) in self.sightings.iter().filter(|&&(_, at)| is_translated(at, own)) {
            if let Standing::At(address) = standing(witness)
                && relays.iter().all(|&(relay, _)| relay != witness)
            {
                relays.push((witness, address));
            }
        }
        relays.extend(down);
        relays.truncate(tuning::MOST_RELAYS);
        relays.sort();
        relays
    }
}

/// A device has many IPv6 addresses in one /64, and lists one. It lists none that is link-local.
fn is_translated(seen_at: SocketAddr, own: &Whereabouts) -> bool {
    let is_own = |own: &SocketAddr| match (seen_at, own) {
        (SocketAddr::V6(seen), SocketAddr::V6(own)) => {
            seen.ip().octets()[..8] == own.ip().octets()[..8]
        }
        _ => seen_at == *own,
    };
    let is_local = matches!(seen_at, SocketAddr::V6(it) if it.ip().is_unicast_link_local());
    !is_local && !own.addresses.iter().any(is_own)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(host: u8) -> SocketAddr {
        ([10, 0, 0, host], 1).into()
    }

    fn peer(number: u8) -> PersonId {
        PersonId([number; 32])
    }

    const OUTSIDE: u8 = 99;

    struct Device {
        now: Instant,
        own: Whereabouts,
        outreach: Outreach,
        down: Vec<PersonId>,
        changes: usize,
    }

    impl Device {
        fn new() -> Device {
            let (now, own) = (Instant(0), at(100).into());
            Device {
                outreach: Outreach::new(now, Vec::new(), &own),
                now,
                own,
                down: Vec::new(),
                changes: 0,
            }
        }

        fn is_seen(&mut self, by: u8, host: u8) {
            self.outreach.on_sighting(self.now, peer(by), at(host), &self.own);
        }

        /// Returns the calls that it makes.
        fn run(&mut self, seconds: u64) -> Vec<PersonId> {
            let (end, mut called) = (self.now + Duration::from_secs(seconds), Vec::new());
            while let Some(due) = self.outreach.deadline().filter(|&due| due <= end) {
                let standing = |it: PersonId| match self.down.contains(&it) {
                    true => Standing::Down,
                    false => Standing::At(at(it.0[0])),
                };
                let before = self.own.clone();
                called.extend(self.outreach.poll(due.max(self.now), &mut self.own, standing));
                self.changes += usize::from(before != self.own);
            }
            self.now = end;
            called
        }

        fn relays(&self) -> Vec<u8> {
            self.own.relays.iter().map(|(relay, _)| relay.0[0]).collect()
        }
    }

    #[test]
    fn a_node_that_is_seen_where_it_is_names_no_relay_and_never_wakes() {
        let mut device = Device::new();
        device.is_seen(1, 100);
        assert_eq!(device.outreach.deadline(), None);
    }

    #[test]
    fn a_node_behind_nat_names_two_relays_keeps_calling_them_and_drops_them_when_it_is_out() {
        let mut device = Device::new();
        (1..=3).for_each(|by| device.is_seen(by, OUTSIDE));
        assert_eq!((device.run(2).len(), device.relays()), (2, vec![2, 3]));
        assert!(device.run(300).len() >= 2 * 300 / 30, "a mapping may last only 30 s");
        device.outreach.on_moved(device.now, &device.own);
        assert_eq!(device.run(0), [peer(2), peer(3)]);
        (2..=3).for_each(|by| device.is_seen(by, 100));
        device.run(2);
        assert_eq!((device.relays(), device.outreach.deadline()), (vec![], None));
    }

    #[test]
    fn a_relay_that_is_down_is_kept_until_there_is_another() {
        let mut device = Device::new();
        (1..=2).for_each(|by| device.is_seen(by, OUTSIDE));
        device.run(60);
        device.down.push(peer(1));
        device.run(60);
        assert_eq!(device.changes, 1);
        device.is_seen(3, OUTSIDE);
        device.run(2);
        assert_eq!(device.relays(), [2, 3]);
    }

    #[test]
    fn a_peer_who_keeps_changing_its_story_causes_few_new_profiles() {
        let mut device = Device::new();
        for turn in 0..1800 {
            device.is_seen(1, [OUTSIDE, 100][turn % 2]);
            device.run(2);
        }
        assert!(device.changes <= 16, "{} in an hour", device.changes);
    }

    #[test]
    fn contacts_are_called_ever_more_seldom_and_at_once_after_a_move() {
        let mut device = Device::new();
        device.outreach.add_contact(peer(1));
        assert!(device.run(10).len() >= 3 && device.run(3600).len() < 20);
        device.outreach.on_moved(device.now, &device.own);
        assert_eq!(device.run(0), [peer(1)]);
    }

    #[test]
    fn a_temporary_or_link_local_ipv6_address_is_no_sign_of_nat() {
        let parse = |text: &str| text.parse::<SocketAddr>().unwrap();
        let own = parse("[fd00::1]:1").into();
        let seen = ["[fd00::a:b]:1", "[fe80::9]:1", "[fd01::1]:1"];
        assert_eq!(seen.map(|it| is_translated(parse(it), &own)), [false, false, true]);
    }
}
