//! The address book.

use std::{
    collections::{BTreeMap, VecDeque},
    net::SocketAddr,
};

use serde::{Deserialize, Serialize};

use crate::{
    identity::{CardTag, Profile, Whereabouts},
    ids::PersonId,
    time::Instant,
    tuning,
};

/// A node that may pass datagrams on to someone, and where it is.
pub type Relay = (PersonId, SocketAddr);

/// How a profile came. Its signature has been checked, but says nothing of its age.
#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// Anyone on the link may have repeated it, and its owner may be nothing to this node.
    Nearby,
    /// It was in a ledger.
    Ledger,
    /// Someone has just handed it in, here or to a group. An empty disk takes its first version
    /// from a clock, so between the cards of two disks, the later to be handed in is believed.
    Card,
}

/// What is known of where one person is.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    signed: Whereabouts,
    /// The disk and version of the profile that says so.
    edition: Option<(CardTag, u64)>,
    /// The highest version from any disk.
    highest: u64,
    /// What the card that was last handed in says besides, until they sign other addresses.
    router: Option<Relay>,
    /// Where the last handshake came from, and whether the person has signed other addresses since.
    proven: Option<SocketAddr>,
    is_proof_stale: bool,
    /// What nobody has signed or proved, latest first.
    #[serde(skip)]
    hearsay: Vec<SocketAddr>,
    /// Whether no ledger and no card has named them.
    is_stranger: bool,
}

/// Everyone's addresses.
#[derive(Default)]
pub struct AddressBook {
    entries: BTreeMap<PersonId, Entry>,
    /// Those who were strangers when they came, oldest first. Anyone can make up any number.
    strangers: VecDeque<PersonId>,
    /// Best first.
    gateways: Vec<Gateway>,
}

/// A node nearby that may reach someone whom this node can't.
struct Gateway {
    person: PersonId,
    /// Its likeliest address, if that is not the one that it has here. So its way out is another link.
    outside: Option<SocketAddr>,
    addresses: usize,
    heard_at: Instant,
}

impl AddressBook {
    /// A book with the entries that were saved.
    pub fn new(saved: impl IntoIterator<Item = (PersonId, Entry)>) -> AddressBook {
        AddressBook { entries: saved.into_iter().collect(), ..AddressBook::default() }
    }

    /// How many people a ledger or a card has named.
    pub fn crowd(&self) -> usize {
        self.entries.values().filter(|entry| !entry.is_stranger).count()
    }

    /// The entry of someone who is no stranger. No other is worth a place on the disk.
    pub fn acquaintance(&self, person: PersonId) -> Option<&Entry> {
        self.entries.get(&person).filter(|entry| !entry.is_stranger)
    }

    /// The first person from this ID on, unless no ledger and no card has named them.
    pub fn acquaintance_from(&self, least: PersonId) -> Option<PersonId> {
        let (&person, entry) = self.entries.range(least..).next()?;
        (!entry.is_stranger).then_some(person)
    }

    /// The addresses to try, likeliest first, if anything is known of this person.
    pub fn addresses(&self, person: PersonId) -> Option<Vec<SocketAddr>> {
        let Entry { signed, proven, is_proof_stale, hearsay, .. } = self.entries.get(&person)?;
        let first = proven.iter().filter(|_| !is_proof_stale);
        let mut addresses = Vec::new();
        for &address in first.chain(&signed.addresses).chain(proven).chain(hearsay) {
            if !addresses.contains(&address) {
                addresses.push(address);
            }
        }
        Some(addresses)
    }

    /// The relays that this person has named.
    pub fn relays(&self, person: PersonId) -> Vec<Relay> {
        let entry = self.entries.get(&person).into_iter();
        entry.flat_map(|it| it.signed.relays.iter().chain(&it.router)).copied().collect()
    }

    /// Whether this profile would change where its person is thought to be.
    pub fn is_news(&self, profile: &Profile, source: Source) -> bool {
        self.entries.get(&profile.person).is_none_or(|entry| {
            entry.yields_to(profile, source) && entry.signed != profile.whereabouts
        })
    }

    /// Takes in a profile, and says whether it was news.
    pub fn learn(&mut self, profile: &Profile, source: Source) -> bool {
        let is_news = self.is_news(profile, source);
        let entry = self.entry(profile.person, source == Source::Nearby);
        if entry.yields_to(profile, source) {
            let Whereabouts { addresses, .. } = &profile.whereabouts;
            if entry.edition.is_some() && entry.signed.addresses != *addresses {
                entry.is_proof_stale = entry.proven.is_some_and(|it| !addresses.contains(&it));
                (entry.hearsay, entry.router) = Default::default();
            }
            entry.signed = profile.whereabouts.clone();
            entry.edition = Some((profile.card, profile.version));
            entry.highest = entry.highest.max(profile.version);
        }
        is_news
    }

    /// Takes in a card that has just been handed in, and says whether it was news.
    pub fn on_card(&mut self, profile: &Profile, router: Option<Relay>) -> bool {
        let is_news = self.learn(profile, Source::Card);
        let entry = self.entry(profile.person, false);
        is_news | router.is_some_and(|it| entry.router.replace(it) != router)
    }

    /// A handshake has shown where someone is. Says whether that was news.
    pub fn on_proof(&mut self, person: PersonId, address: SocketAddr) -> bool {
        let entry = self.entry(person, true);
        entry.hearsay.clear();
        std::mem::take(&mut entry.is_proof_stale) | (entry.proven.replace(address) != Some(address))
    }

    /// Someone says that a person is at this address.
    pub fn on_hearsay(&mut self, person: PersonId, address: SocketAddr) {
        if self.addresses(person).is_none_or(|known| !known.contains(&address)) {
            let hearsay = &mut self.entry(person, true).hearsay;
            hearsay.truncate(tuning::MOST_HEARSAY - 1);
            hearsay.insert(0, address);
        }
    }

    /// A node on one of this node's links has announced itself, from this address.
    pub fn on_nearby(&mut self, now: Instant, profile: &Profile, from: SocketAddr) {
        self.learn(profile, Source::Nearby);
        self.on_hearsay(profile.person, from);
        let (person, addresses) = (profile.person, &profile.whereabouts.addresses);
        let is_outside = |first: &SocketAddr| first.is_ipv4() && from.is_ipv4() && *first != from;
        let outside = addresses.first().copied().filter(is_outside);
        let heard = Gateway { person, outside, addresses: addresses.len(), heard_at: now };
        self.gateways.retain(|it| now - it.heard_at < tuning::GATEWAY_LIFE);
        match self.gateways.iter_mut().find(|it| it.person == person) {
            Some(known) => *known = heard,
            None => self.gateways.push(heard),
        }
        // The more networks a node is on, the likelier it is to join two. Of equals, the first stays.
        self.gateways.sort_by_key(|it| std::cmp::Reverse((it.addresses, it.outside.is_some())));
        self.gateways.truncate(tuning::MOST_GATEWAYS);
    }

    /// Drops all that is known of someone.
    pub fn forget(&mut self, person: PersonId) {
        self.entries.remove(&person);
    }

    /// This node has moved, so others are nearby now.
    pub fn forget_gateways(&mut self) {
        self.gateways.clear();
    }

    /// The nodes nearby that are likeliest to reach someone whom this node can't.
    pub fn gateways(&self) -> impl Iterator<Item = PersonId> {
        self.gateways.iter().map(|it| it.person)
    }

    /// The one of those that seems to be this network's router.
    pub fn router(&self) -> Option<Relay> {
        self.gateways.iter().find_map(|it| Some((it.person, it.outside?)))
    }

    fn entry(&mut self, person: PersonId, may_be_stranger: bool) -> &mut Entry {
        if may_be_stranger && !self.entries.contains_key(&person) {
            self.strangers.push_back(person);
            if self.strangers.len() > tuning::MOST_PASSERS_BY
                && let Some(oldest) = self.strangers.pop_front()
                && self.acquaintance(oldest).is_none()
            {
                self.entries.remove(&oldest);
            }
        }
        let entry =
            self.entries.entry(person).or_insert(Entry { is_stranger: true, ..Entry::default() });
        entry.is_stranger &= may_be_stranger;
        entry
    }
}

impl Entry {
    fn yields_to(&self, profile: &Profile, source: Source) -> bool {
        match self.edition {
            None => true,
            Some((card, version)) if card == profile.card => profile.version > version,
            Some(_) => profile.version > self.highest || source == Source::Card,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANA: PersonId = PersonId([1; 32]);

    fn at(host: u8) -> SocketAddr {
        ([10, 0, 0, host], 1).into()
    }

    fn profile(version: u64, hosts: &[u8]) -> Profile {
        let addresses = hosts.iter().copied().map(at).collect();
        let whereabouts = Whereabouts { addresses, ..Whereabouts::default() };
        Profile {
            person: ANA,
            name: "Ana".into(),
            whereabouts,
            version,
            card: [0; 8],
            certificate: None,
        }
    }

    #[track_caller]
    fn assert_tried(book: &AddressBook, hosts: &[u8]) {
        assert_eq!(book.addresses(ANA).unwrap(), Vec::from_iter(hosts.iter().copied().map(at)));
    }

    #[test]
    fn the_newest_profile_counts_from_whichever_source_and_in_any_order() {
        let mut book = AddressBook::default();
        assert!(book.learn(&profile(2, &[3, 4]), Source::Nearby));
        assert!(!book.learn(&profile(1, &[1]), Source::Ledger));
        assert!(!book.learn(&profile(1, &[1]), Source::Card));
        assert_tried(&book, &[3, 4]);
    }

    #[test]
    fn a_proven_address_comes_first_until_its_owner_signs_others_and_is_still_tried_then() {
        let mut book = AddressBook::default();
        book.on_proof(ANA, at(9));
        book.learn(&profile(1, &[1]), Source::Ledger);
        assert_tried(&book, &[9, 1]);
        book.learn(&profile(2, &[1]), Source::Ledger);
        assert_tried(&book, &[9, 1]);
        book.learn(&profile(3, &[2]), Source::Ledger);
        assert_tried(&book, &[2, 9]);
        assert!(book.on_proof(ANA, at(9)) && !book.on_proof(ANA, at(9)));
        assert_tried(&book, &[9, 2]);
    }

    #[test]
    fn a_new_disk_with_a_slow_clock_is_believed_only_by_its_card_and_then_can_move() {
        let mut book = AddressBook::default();
        let new_disk = |version, host| Profile { card: [7; 8], ..profile(version, &[host]) };
        book.learn(&profile(100, &[1]), Source::Ledger);
        assert!(!book.learn(&new_disk(5, 2), Source::Nearby));
        assert!(book.learn(&new_disk(5, 2), Source::Card));
        assert!(!book.learn(&profile(100, &[1]), Source::Ledger));
        assert!(book.learn(&new_disk(6, 3), Source::Nearby));
        assert_tried(&book, &[3]);
    }

    #[test]
    fn a_card_repeated_from_many_addresses_displaces_nothing_and_adds_few() {
        let mut book = AddressBook::default();
        book.learn(&profile(2, &[1]), Source::Ledger);
        book.on_proof(ANA, at(9));
        (20..=99).for_each(|host| book.on_nearby(Instant(0), &profile(1, &[5]), at(host)));
        assert_tried(&book, &[9, 1, 99, 98]);
    }

    #[test]
    fn made_up_people_push_out_only_strangers() {
        let mut book = AddressBook::default();
        book.on_nearby(Instant(0), &profile(1, &[1]), at(1));
        assert!(book.acquaintance(ANA).is_none());
        book.learn(&profile(1, &[1]), Source::Ledger);
        for number in 0..3 * tuning::MOST_PASSERS_BY {
            book.on_proof(PersonId(crate::codec::hash("test", &number)), at(2));
        }
        assert_eq!(book.entries.len(), tuning::MOST_PASSERS_BY + 1);
        assert_tried(&book, &[1]);
    }

    #[test]
    fn a_node_on_two_networks_is_a_gateway_in_any_crowd_until_it_falls_silent() {
        let mut book = AddressBook::default();
        let crowd = |book: &mut AddressBook, now| {
            for number in 2..200 {
                let person = PersonId([number; 32]);
                book.on_nearby(now, &Profile { person, ..profile(1, &[number]) }, at(number));
            }
        };
        crowd(&mut book, Instant(0));
        book.on_nearby(Instant(0), &profile(1, &[1, 201]), at(1));
        crowd(&mut book, Instant(1));
        assert_eq!(book.gateways().next(), Some(ANA));
        crowd(&mut book, Instant(0) + tuning::GATEWAY_LIFE);
        assert!(book.gateways().all(|gateway| gateway != ANA));
    }

    #[test]
    fn a_neighbour_is_taken_for_the_router_only_if_its_way_out_is_another_link() {
        let mut book = AddressBook::default();
        book.on_nearby(Instant(0), &profile(1, &[1, 201]), at(1));
        assert_eq!(book.router(), None);
        book.on_nearby(Instant(0), &profile(2, &[201, 1]), at(1));
        assert_eq!(book.router(), Some((ANA, at(201))));
    }

    #[test]
    fn made_up_nodes_with_many_addresses_are_taken_as_gateways_before_a_real_one() {
        let mut book = AddressBook::default();
        book.on_nearby(Instant(0), &profile(1, &[1, 201]), at(1));
        for person in (2..5).map(|number| PersonId([number; 32])) {
            book.on_nearby(Instant(0), &Profile { person, ..profile(1, &[7, 8, 9]) }, at(7));
        }
        assert!(book.gateways().all(|gateway| gateway != ANA));
    }
}
