//! What a driver tells a node of addresses, and asks it.

use std::net::SocketAddr;

use super::Node;
use crate::{
    addresses::Source,
    api::{self, Error},
    identity::{Card, Whereabouts},
    ids::PersonId,
    time::Now,
    tuning,
};

impl Node {
    /// The addresses on this node's card.
    pub fn addresses(&self) -> &[SocketAddr] {
        &self.cx.own.profile().whereabouts.addresses
    }

    /// Takes the addresses that this node has from now on, likeliest first, and tells its groups.
    /// A driver calls this whenever the machine's links change, even if the addresses have not.
    /// With none, the card keeps the last, since the node often gets the same again.
    pub fn set_addresses(&mut self, now: Now, addresses: &[SocketAddr]) {
        self.cx.set_time(now);
        if !addresses.is_empty() {
            let addresses = addresses.iter().copied().take(tuning::MOST_ADDRESSES).collect();
            let own = Whereabouts { addresses, ..self.cx.own.profile().whereabouts.clone() };
            self.cx.transport.on_own_move(&own);
            self.relocate(own);
        }
    }

    /// Takes the name of the site that is shown to its user.
    pub fn set_site(&mut self, site: Option<String>) {
        self.cx.site = site;
    }

    /// A node on one of this node's links has announced this genuine card, from this address.
    pub fn on_nearby(&mut self, now: Now, card: &Card, from: SocketAddr) {
        self.cx.set_time(now);
        if card.profile.person != self.cx.me {
            self.cx.transport.on_nearby(&mut self.cx.records, &card.profile, from);
            self.post.on_nearby(&mut self.cx, card.profile.person);
        }
    }

    /// Takes someone's card without inviting them. This node goes by its addresses, and from now on
    /// calls them as a contact, so that others can reach it through them.
    pub fn meet(&mut self, now: Now, card: &str) -> Result<(), Error> {
        self.cx.set_time(now);
        let Card { profile, .. } = Card::from_text(card)?;
        (profile.person != self.cx.me).then_some(()).ok_or(Error::BadCard)?;
        self.cx.transport.add_contact(&mut self.cx.records, &profile);
        Ok(())
    }

    /// The people among these cards whom this node knows, and so far has looked for elsewhere.
    pub fn moved(&self, cards: &[String]) -> Vec<PersonId> {
        let book = self.cx.transport.book();
        let profiles = cards.iter().filter_map(|it| Some(Card::from_text(it).ok()?.profile));
        let known = profiles.filter(|it| book.acquaintance(it.person).is_some());
        known.filter(|it| book.is_news(it, Source::Card)).map(|it| it.person).collect()
    }

    /// How others find this node.
    pub fn whereabouts(&self) -> api::Whereabouts {
        let (own, outreach) = (&self.cx.own.profile().whereabouts, self.cx.transport.outreach());
        api::Whereabouts {
            addresses: own.addresses.clone(),
            seen_at: outreach.seen_elsewhere(own),
            relays: own.relays.iter().map(|&(relay, _)| relay).collect(),
            contacts: outreach.contacts().to_vec(),
            site: self.cx.site.clone(),
            subnets: self.surroundings().subnets.clone(),
        }
    }

    /// Makes the calls that are due, and has the profile name the relays that it should.
    pub(super) fn reach_out(&mut self) {
        if let Some(own) = self.cx.transport.reach_out(&self.cx.own.profile().whereabouts) {
            self.relocate(own);
        }
    }

    fn relocate(&mut self, own: Whereabouts) {
        self.cx.own.relocate(&self.cx.identity, &mut self.cx.records, own, self.cx.unix_s);
        self.groups.settle_all(&mut self.cx);
    }
}
