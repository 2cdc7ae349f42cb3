//! Which addresses answer, and so cost no ARP.
//!
//! A datagram for a neighbour who is away waits three seconds for ARP or NDP, in the socket's one send buffer.
//! A few hundred of those would leave no room for anyone who is there.

use std::{
    collections::HashMap,
    net::IpAddr,
    time::{Duration, Instant},
};

/// The system does not ask again so soon for a neighbour whom it has resolved.
const FRESH: Duration = Duration::from_secs(5);
/// So many datagrams need not have drawn an answer. The last of an exchange never does.
const UNANSWERED: u8 = 3;
/// Several times what a system's table of neighbours holds. Anyone can make up more.
const MOST_KEPT: usize = 4096;

#[derive(Default)]
pub struct Neighbours(HashMap<IpAddr, Heard>);

struct Heard {
    at: Instant,
    sent_since: u8,
}

impl Neighbours {
    pub fn on_heard(&mut self, now: Instant, ip: IpAddr) {
        if self.0.len() >= MOST_KEPT && !self.0.contains_key(&ip) {
            self.0.clear();
        }
        self.0.insert(ip, Heard { at: now, sent_since: 0 });
    }

    /// Counts a datagram, and says whether its receiver is probably there.
    pub fn on_send(&mut self, now: Instant, ip: IpAddr) -> bool {
        self.0.get_mut(&ip).is_some_and(|heard| {
            heard.sent_since = heard.sent_since.saturating_add(1);
            heard.sent_since <= UNANSWERED || now - heard.at < FRESH
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_neighbour_is_there_while_it_was_just_heard_or_has_left_little_unanswered() {
        let (mut neighbours, start) = (Neighbours::default(), Instant::now());
        let [busy, idle, unknown] = [1, 2, 3].map(|host| IpAddr::from([10, 0, 0, host]));
        [busy, idle].into_iter().for_each(|ip| neighbours.on_heard(start, ip));
        assert!(!neighbours.on_send(start, unknown));
        assert!((0..500).all(|_| neighbours.on_send(start, busy)));
        let later = start + Duration::from_secs(3600);
        assert!(!neighbours.on_send(later, busy));
        assert_eq!([(); 4].map(|()| neighbours.on_send(later, idle)), [true, true, true, false]);
    }
}
