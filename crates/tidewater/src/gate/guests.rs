//! Who has which of the gate's ports.
//!
//! A phone that sleeps keeps its port until that is needed, so that waking is no move, which every group
//! of its would have to be told of. When all are awake, addresses get even shares.

use std::{collections::BTreeMap, net::IpAddr, ops::Range, sync::Arc, time::Instant};

use tokio::sync::{Mutex, oneshot};

use super::{allowance::Allowance, destinations::Proofs};
use crate::{discovery::Found, driver::Socket};

/// The UDP ports that are lent. They are fixed, so that a firewall can be opened for them.
pub const PORTS: Range<u16> = 4800..4800 + MOST_GUESTS as u16;
/// With the connections, far fewer than a process has file descriptors.
pub const MOST_GUESTS: usize = 200;
/// From one address. A phone needs one, and a few may be behind a pocket router.
pub const MOST_GUESTS_EACH: usize = 8;
/// The bytes of one guest in each direction, at once and in each second. A photo passes at once.
const BYTES: (u32, u32) = (1_000_000, 500_000);
/// What a port holds while its guest is slow or asleep.
const BUFFER_BYTES: usize = 128 << 10;

/// A lent port. Its limits go with it, so a new line gets no new ones.
pub struct Port {
    pub socket: Socket,
    pub proofs: Proofs,
    pub sent: Allowance,
    pub received: Allowance,
    /// Whose limits those are.
    ticket: String,
}

/// A line's right to a port.
pub struct Loan {
    pub number: u16,
    /// An earlier line lets go of it when it learns that it is replaced.
    pub port: Arc<Mutex<Port>>,
    /// Ends when a later line has the port.
    pub replaced: oneshot::Receiver<()>,
}

struct Guest {
    ticket: String,
    from: IpAddr,
    came_at: Instant,
    number: u16,
    port: Arc<Mutex<Port>>,
    line: oneshot::Sender<()>,
    shown: Option<Found>,
}

impl Guest {
    fn is_awake(&self) -> bool {
        !self.line.is_closed()
    }
}

#[derive(Default)]
pub struct Guests(Vec<Guest>);

impl Guests {
    /// The ticket's port, on the address `ip`. None if there is no room.
    pub fn lend(&mut self, now: Instant, ticket: &str, from: IpAddr, ip: IpAddr) -> Option<Loan> {
        let own = self.0.iter().position(|it| it.ticket == ticket).map(|at| self.0.remove(at));
        let from_there = self.0.iter().filter(|it| it.from == from).count();
        if from_there >= MOST_GUESTS_EACH {
            self.turn_out(|it| it.from == from)?;
        }
        // Other programs may have some of the ports.
        let (number, port) = own
            .map(|it| (it.number, it.port))
            .or_else(|| (self.0.len() < MOST_GUESTS).then(|| Port::open(now, ip))?)
            .or_else(|| self.turn_out(|_| true).and_then(|()| Port::open(now, ip)))
            .or_else(|| self.even_out(from_there))?;
        let ((line, replaced), ticket) = (oneshot::channel(), ticket.to_owned());
        let loan = Loan { number, port: port.clone(), replaced };
        self.0.push(Guest { ticket, from, came_at: now, number, port, line, shown: None });
        debug_assert!(self.0.len() <= MOST_GUESTS, "a gate has a bound");
        Some(loan)
    }

    /// Takes back the port of whichever of these has slept the longest.
    fn turn_out(&mut self, among: impl Fn(&Guest) -> bool) -> Option<()> {
        let sleepers = self.0.iter().enumerate().filter(|(_, it)| !it.is_awake() && among(it));
        let (at, _) = sleepers.min_by_key(|(_, it)| it.came_at)?;
        self.0.remove(at);
        Some(())
    }

    /// Takes the latest port of the address with the most, for one that has `share`, if that makes them more even.
    /// So the exchanges end, and a phone that is alone at its address is never cut off.
    fn even_out(&mut self, share: usize) -> Option<(u16, Arc<Mutex<Port>>)> {
        let mut shares = BTreeMap::<IpAddr, (usize, usize)>::new();
        for (at, guest) in self.0.iter().enumerate() {
            let (count, latest) = shares.entry(guest.from).or_default();
            (*count, *latest) = (*count + 1, at);
        }
        let (_, at) = shares.into_values().max().filter(|(most, _)| *most > share + 1)?;
        // Its line still has the socket, so that number can't be bound anew.
        let Guest { number, port, .. } = self.0.remove(at);
        Some((number, port))
    }

    /// What those nearby are shown of the guest at this port.
    pub fn show(&mut self, number: u16, shown: Option<Found>) {
        if let Some(guest) = self.0.iter_mut().find(|it| it.number == number) {
            guest.shown = shown;
        }
    }

    /// Those who are awake, and want to be found.
    pub fn shown(&self) -> impl Iterator<Item = &Found> {
        self.0.iter().filter(|it| it.is_awake()).filter_map(|it| it.shown.as_ref())
    }

    pub fn awake(&self) -> usize {
        self.0.iter().filter(|it| it.is_awake()).count()
    }
}

impl Port {
    /// Loopback has no firewall, and may have many gates.
    fn open(now: Instant, ip: IpAddr) -> Option<(u16, Arc<Mutex<Port>>)> {
        let mut numbers = if ip.is_loopback() { 0..1 } else { PORTS };
        let socket = numbers.find_map(|number| Socket::bind((ip, number).into()).ok())?;
        socket.shrink_to(BUFFER_BYTES).ok()?;
        let number = socket.address().port();
        let [sent, received] = [BYTES; 2].map(|it| Allowance::new(now, it));
        let port = Port { socket, proofs: Proofs::new(now), sent, received, ticket: String::new() };
        Some((number, Arc::new(port.into())))
    }

    /// A guest inherits nothing of what another has used up.
    pub fn hand_to(&mut self, now: Instant, ticket: &str) {
        if self.ticket != ticket {
            [self.sent, self.received] = [BYTES; 2].map(|it| Allowance::new(now, it));
            (self.proofs, self.ticket) = (Proofs::new(now), ticket.to_owned());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    fn lend(guests: &mut Guests, ticket: usize, from: usize) -> Option<Loan> {
        let (from, here) = ([192, 0, 2, from as u8], Ipv4Addr::LOCALHOST);
        guests.lend(Instant::now(), &ticket.to_string(), from.into(), here.into())
    }

    #[tokio::test]
    async fn a_full_gate_turns_out_a_sleeper_and_never_someone_who_is_awake() {
        let mut guests = Guests::default();
        let mut loans = Vec::from_iter((0..MOST_GUESTS).map(|it| lend(&mut guests, it, it)));
        assert!(loans.iter().all(Option::is_some) && lend(&mut guests, 900, 250).is_none());
        loans[7] = None;
        let newcomer = lend(&mut guests, 900, 250);
        assert!(newcomer.is_some() && lend(&mut guests, 7, 7).is_none());
    }

    #[tokio::test]
    async fn a_few_addresses_that_fill_the_gate_keep_out_no_phone_and_cannot_take_its_port() {
        let (mut guests, crowd) = (Guests::default(), |ticket| ticket / MOST_GUESTS_EACH);
        let held = (0..MOST_GUESTS).map(|it| lend(&mut guests, it, crowd(it)).unwrap());
        let mut held = Vec::from_iter(held);
        let phones = (25..MOST_GUESTS).map(|it| lend(&mut guests, 900 + it, it));
        let mut phones = Vec::from_iter(phones.map(|it| it.expect("the phone is kept out")));
        assert!((0..MOST_GUESTS).all(|it| lend(&mut guests, 2000 + it, crowd(it)).is_none()));

        let is_on = |it: &mut Loan| it.replaced.try_recv() == Err(TryRecvError::Empty);
        assert!(phones.iter_mut().all(is_on));
        // Each address keeps the line that it has had the longest.
        let kept = held.iter_mut().map(is_on).enumerate().filter(|it| it.1).map(|it| it.0);
        assert!(kept.eq((0..MOST_GUESTS).step_by(MOST_GUESTS_EACH)));
        // No other number is free, and those lines may not have ended yet.
        assert!(phones.iter().all(|it| held.iter().any(|old| Arc::ptr_eq(&old.port, &it.port))));
    }

    #[tokio::test]
    async fn a_port_keeps_its_limits_for_the_same_ticket_and_not_for_another() {
        let (loan, now) = (lend(&mut Guests::default(), 0, 0).unwrap(), Instant::now());
        let mut port = loan.port.lock().await;
        let taken = ["a", "a", "b"].map(|ticket| {
            port.hand_to(now, ticket);
            port.sent.take(now, BYTES.0)
        });
        assert_eq!(taken, [true, false, true]);
    }

    #[tokio::test]
    #[should_panic(expected = "the phone is kept out")]
    async fn known_issue_a_stranger_with_an_address_for_each_port_keeps_out_no_phone() {
        let mut guests = Guests::default();
        drop(lend(&mut guests, 900, 250).unwrap());
        let _held = Vec::from_iter((0..MOST_GUESTS).map(|it| lend(&mut guests, it, it)));
        assert!(lend(&mut guests, 900, 250).is_some(), "the phone is kept out");
    }

    #[tokio::test]
    async fn one_address_with_many_tickets_takes_no_sleepers_port() {
        let mut guests = Guests::default();
        let sleepers = lend(&mut guests, 0, 0).unwrap().number;
        (1..2 * MOST_GUESTS).for_each(|ticket| drop(lend(&mut guests, ticket, 1).unwrap()));
        assert_eq!(guests.0.len(), 1 + MOST_GUESTS_EACH);
        assert_eq!(lend(&mut guests, 0, 0).unwrap().number, sleepers);
    }
}
