//! Addresses that were tried in vain from within their own subnet. On a real mesh each costs ARP broadcasts.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;
use tidewater_verdict::history::Vain;

use super::{Address, Addresses, Datagram};
use crate::time::{Micros, SECOND};

/// Who tried which address in which second.
#[derive(Default)]
pub(crate) struct VainTries(FxHashSet<(u64, Address, Address)>);

impl VainTries {
    /// A partition, a cut or a dead address has stopped this datagram.
    pub fn note(&mut self, at: Micros, addresses: &Addresses, datagram: &Datagram) {
        if addresses.subnet(datagram.from) == addresses.subnet(datagram.to) {
            self.0.insert((at / SECOND, datagram.from, datagram.to));
        }
    }

    /// Takes over another's tries of the seconds that have ended by `now`.
    pub fn gather(&mut self, other: &mut VainTries, now: Micros) {
        self.0.extend(other.0.extract_if(|&(second, ..)| second < now / SECOND));
    }

    /// The pairs of each second and subnet.
    pub fn count(self, addresses: &Addresses) -> Vec<Vain> {
        let mut counts = BTreeMap::<_, u64>::new();
        for (second, _, to) in self.0 {
            *counts.entry((second, addresses.subnet(to))).or_default() += 1;
        }
        let counts = counts.into_iter();
        counts.map(|((second, it), pairs)| Vain { second, subnet: it.to_string(), pairs }).collect()
    }
}
