//! The address book that the drill carries by hand.

use std::{net::IpAddr, sync::Arc};

use anyhow::{Context, Result};
use rustc_hash::FxHashMap;
use tidewater_core::{PersonId, identity::Card};

use crate::{
    NodeIndex,
    link::{Address, Addresses},
};

/// Who each node is, and the card that it showed at its last start or roam.
#[derive(Clone, Debug)]
pub(super) struct Directory {
    people: Vec<(PersonId, Arc<str>)>,
    nodes: FxHashMap<PersonId, NodeIndex>,
}

impl Directory {
    pub fn new(nodes: NodeIndex) -> Directory {
        Directory { people: vec![Default::default(); nodes as usize], nodes: FxHashMap::default() }
    }

    pub fn note(&mut self, node: NodeIndex, person: PersonId, card: &str) {
        self.people[node as usize] = (person, card.into());
        self.nodes.insert(person, node);
    }

    /// Whether every node has shown a card.
    pub fn is_complete(&self) -> bool {
        self.nodes.len() >= self.people.len()
    }

    pub fn all(&self) -> impl Iterator<Item = NodeIndex> + use<> {
        0..self.people.len() as NodeIndex
    }

    pub fn person(&self, node: NodeIndex) -> PersonId {
        self.people[node as usize].0
    }

    pub fn card(&self, node: NodeIndex) -> String {
        self.people[node as usize].1.to_string()
    }

    /// The address on a node's card.
    pub fn address(&self, node: NodeIndex, addresses: &Addresses) -> Option<Address> {
        match Card::from_text(&self.people[node as usize].1)
            .ok()?
            .profile
            .whereabouts
            .addresses
            .first()?
            .ip()
        {
            IpAddr::V4(ip) => addresses.find(ip),
            IpAddr::V6(_) => None,
        }
    }

    pub fn node(&self, person: PersonId) -> Result<NodeIndex> {
        let node = self.nodes.get(&person).copied();
        node.with_context(|| format!("a node spoke of {person}, who is not in this drill"))
    }

    pub fn nodes(&self, people: &[PersonId]) -> Result<Vec<NodeIndex>> {
        people.iter().map(|person| self.node(*person)).collect()
    }
}
