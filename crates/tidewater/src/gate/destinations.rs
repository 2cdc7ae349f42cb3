//! Where a guest's datagrams may go: to nodes, and to nothing else.
//!
//! Nodes have any port, so no list of ports would do. The gate itself asks, with bytes that the guest has no
//! say in, and passes on the guest's only once the answer is a node's. Where no node can be, it does not ask.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    time::{Duration, Instant},
};

use tidewater_core::net::Challenge;

use super::{allowance::Allowance, guests::PORTS};
use crate::random::random_bytes;

/// Below this are the ports of the system's own services.
const LOWEST_PORT: u16 = 1024;
/// How long an answer counts. It is asked for again in the second half, so that no datagram waits for that.
const PROOF_LASTS: Duration = Duration::from_mins(10);
/// The addresses that are remembered for one guest: those of two full groups, twice over.
const MOST_KNOWN: usize = 2048;
/// The challenges that one guest may cause, at once and in each second: a little over what a node may sound.
const CHALLENGES: (u32, u32) = (1024, 50);
/// The least time between two to one address.
const ASK_AGAIN: Duration = Duration::from_millis(100);
/// How long a datagram waits for the answer. By then its sender has repeated it.
const HOLD: Duration = Duration::from_secs(2);
/// How many wait, of one guest's: a sounding for each member of a full group, and as many again.
const MOST_HELD: usize = 1024;

/// What the gate does with a datagram for some address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It is the box's own node.
    Pass,
    /// It goes once a node has answered from there.
    IfANode,
    /// Nothing is sent there at all.
    Never,
}

/// The box, as far as the rule needs it.
#[derive(Clone, Debug)]
pub struct Home {
    /// What its node's socket is bound to.
    pub node: SocketAddr,
    /// The addresses of all its links.
    pub ips: Vec<IpAddr>,
}

/// The rule. A node on loopback is a trial on one machine, whose whole mesh is there.
pub fn judge(to: SocketAddr, home: &Home) -> Verdict {
    let (ip, port, node) = (to.ip().to_canonical(), to.port(), home.node.ip().to_canonical());
    let is_one_host = !ip.is_multicast()
        && !ip.is_unspecified()
        && !matches!(ip, IpAddr::V4(it) if it.is_broadcast() || it.octets()[0] == 0);
    let is_own = home.ips.contains(&ip) || ip == node;
    if !is_one_host || ip.is_loopback() != node.is_loopback() {
        Verdict::Never
    } else if port == home.node.port() && (ip == node || is_own && node.is_unspecified()) {
        Verdict::Pass
    } else if port < LOWEST_PORT || is_own && !ip.is_loopback() && !PORTS.contains(&port) {
        Verdict::Never
    } else {
        Verdict::IfANode
    }
}

/// The addresses that one guest has written to, and which of them are nodes.
pub struct Proofs {
    known: HashMap<SocketAddr, Proof>,
    held: Vec<(Instant, SocketAddr, Vec<u8>)>,
    challenges: Allowance,
}

struct Proof {
    challenge: Challenge,
    asked_at: Instant,
    answered_at: Option<Instant>,
}

impl Proofs {
    pub fn new(now: Instant) -> Proofs {
        let challenges = Allowance::new(now, CHALLENGES);
        Proofs { known: HashMap::new(), held: Vec::new(), challenges }
    }

    /// Whether this may go now. If not, it is held for the answer.
    pub fn admits(&mut self, now: Instant, to: SocketAddr, datagram: &[u8]) -> bool {
        if self.has_answered(now, to, PROOF_LASTS) {
            return true;
        }
        self.held.drain(..self.held.partition_point(|it| now - it.0 >= HOLD));
        if self.held.len() < MOST_HELD {
            self.held.push((now, to, datagram.to_vec()));
        }
        false
    }

    /// The challenge to send there, if one is due.
    pub fn challenge(&mut self, now: Instant, to: SocketAddr) -> Option<Challenge> {
        let is_due = !self.has_answered(now, to, PROOF_LASTS / 2)
            && self.known.get(&to).is_none_or(|it| now - it.asked_at >= ASK_AGAIN);
        (is_due && self.challenges.take(now, 1)).then_some(())?;
        if self.known.len() >= MOST_KNOWN && !self.known.contains_key(&to) {
            let stalest = self.known.iter().min_by_key(|(_, it)| (it.answered_at, it.asked_at));
            let stalest = *stalest?.0;
            self.known.remove(&stalest);
        }
        let proof = self.known.entry(to).or_insert_with(|| Proof {
            challenge: Challenge::new(*random_bytes()),
            asked_at: now,
            answered_at: None,
        });
        proof.asked_at = now;
        Some(proof.challenge)
    }

    /// If this is the answer to a challenge: the datagrams that have waited for it.
    pub fn on_answer(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &[u8],
    ) -> Option<Vec<Vec<u8>>> {
        let proof = self.known.get_mut(&from).filter(|it| it.challenge.is_met_by(datagram))?;
        proof.answered_at = Some(now);
        let theirs = self.held.extract_if(.., |it| it.1 == from);
        Some(theirs.filter(|it| now - it.0 < HOLD).map(|it| it.2).collect())
    }

    fn has_answered(&self, now: Instant, at: SocketAddr, within: Duration) -> bool {
        self.known.get(&at).and_then(|it| it.answered_at).is_some_and(|then| now - then < within)
    }
}

#[cfg(test)]
mod tests {
    use super::{Verdict::*, *};

    fn verdicts<const N: usize>(node: &str, all: [&str; N]) -> [Verdict; N] {
        let ips = ["192.0.2.1", "198.51.100.1", "2001:db8::1"].map(|it| it.parse().unwrap());
        let home = Home { node: node.parse().unwrap(), ips: ips.into() };
        all.map(|to| judge(to.parse().unwrap(), &home))
    }

    #[test]
    fn of_the_box_itself_only_its_node_and_its_guests_are_reached() {
        let node = ["192.0.2.1:4747", "[2001:db8::1]:4747", "[::ffff:198.51.100.1]:4747"];
        assert_eq!(verdicts("[::]:4747", node), [Pass; 3]);
        assert_eq!(verdicts("[::]:4747", ["192.0.2.1:4800"]), [IfANode]);
        let services = ["192.0.2.1:5353", "[::ffff:192.0.2.1]:5353", "[2001:db8::1]:4746"];
        assert_eq!(verdicts("[::]:4747", services), [Never; 3]);
        let inside = ["127.0.0.1:4747", "127.9.9.9:4800", "[::1]:8125", "[::ffff:127.0.0.1]:8125"];
        assert_eq!(verdicts("[::]:4747", inside), [Never; 4]);
        assert_eq!(verdicts("192.0.2.1:4747", ["198.51.100.1:4747"]), [Never]);
    }

    #[test]
    fn nothing_goes_to_many_hosts_or_to_a_system_port() {
        let many = ["224.0.0.251:5353", "[ff02::1]:4747", "255.255.255.255:4747"];
        assert_eq!(verdicts("[::]:4747", many), [Never; 3]);
        let nobody = ["0.0.0.0:4747", "[::]:4747", "0.1.2.3:4747", "[::ffff:0.0.0.0]:4747"];
        assert_eq!(verdicts("[::]:4747", nobody), [Never; 4]);
        let others = ["192.0.2.9:53", "192.0.2.9:0", "192.0.2.9:4747", "203.0.113.5:61000"];
        assert_eq!(verdicts("[::]:4747", others), [Never, Never, IfANode, IfANode]);
    }

    #[test]
    fn a_trial_on_loopback_stays_there() {
        let all = ["127.0.0.1:3000", "127.0.0.1:3001", "127.0.0.1:53", "192.0.2.9:4747"];
        assert_eq!(verdicts("127.0.0.1:3000", all), [Pass, IfANode, Never, Never]);
    }

    #[test]
    fn a_datagram_waits_for_a_nodes_answer_and_an_echo_is_none() {
        let (now, to) = (Instant::now(), SocketAddr::from(([192, 0, 2, 9], 4747)));
        let mut proofs = Proofs::new(now);
        assert!(!proofs.admits(now, to, b"first"));
        let asked = proofs.challenge(now, to).unwrap().datagram();
        let answer = [&[3], &asked[..3]].concat();
        assert_eq!(proofs.on_answer(now, to, &asked), None);
        assert_eq!(proofs.on_answer(now, (to.ip(), 4748).into(), &answer), None);
        assert_eq!(proofs.on_answer(now, to, &answer), Some(vec![b"first".to_vec()]));
        assert!(proofs.challenge(now + HOLD, to).is_none());

        let later = now + PROOF_LASTS / 2;
        assert!(proofs.admits(later, to, b"") && proofs.challenge(later, to).is_some());
        assert!(!proofs.admits(now + PROOF_LASTS, to, b""));
    }

    #[test]
    fn a_guest_who_writes_everywhere_causes_few_challenges_and_takes_little_room() {
        let (start, mut asked) = (Instant::now(), 0);
        let mut proofs = Proofs::new(start);
        for port in 0..30_000 {
            let (now, to) = (start + Duration::from_millis(port.into()), ([192, 0, 2, 9], port));
            proofs.admits(now, to.into(), b"x");
            asked += u32::from(proofs.challenge(now, to.into()).is_some());
        }
        assert!(asked <= CHALLENGES.0 + 30 * CHALLENGES.1, "{asked}");
        assert!(proofs.known.len() == MOST_KNOWN && proofs.held.len() <= MOST_HELD);
    }
}
