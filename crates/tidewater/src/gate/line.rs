//! One guest's WebSocket, for as long as the phone is awake.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use axum::extract::ws::{CloseFrame, Message, WebSocket, close_code};
use tidewater_api::{
    gate::{Datagram, HEARTBEAT, Heard, Lease, ToGate, ToGuest},
    host::Nearby,
};
use tidewater_core::{Arrival, MAX_DATAGRAM_BYTES, PersonId, codec, identity::Card};
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::{
    camp::{Camp, Outlook},
    destinations::{Verdict, judge},
    guests::{Loan, Port},
};
use crate::discovery::Found;

/// A guest that has missed three beats is asleep, or out of range.
const SILENCE: Duration = HEARTBEAT.saturating_mul(3);
/// The longest frame from a guest: a card with a certificate, and names as long as can be.
pub const MOST_FRAME_BYTES: usize = 8192;
/// What a frame counts as beyond its length, for its headers and its work.
const FRAME_COST: u32 = 100;
/// What a card counts as, since its signatures are checked.
const CARD_COST: u32 = 50_000;
/// How many of those nearby a guest is told of in one beat, so that a crowd does not hold up its messages.
const TOLD_AT_ONCE: usize = 32;
/// How often a card is told again, to a guest or of one, and how long it is listed for. A new one goes at the next beat.
const TELL_EVERY: Duration = Duration::from_secs(100);
const LISTED_FOR: Duration = TELL_EVERY.saturating_mul(3);

/// Lends a port to whoever has this ticket, and carries their datagrams until the line ends.
pub async fn serve(camp: &Camp, mut socket: WebSocket, ticket: &str, from: IpAddr) -> Option<()> {
    let outlook = camp.outlook().await?;
    let loan = camp.guests().lend(Instant::now(), ticket, from, camp.listen.ip());
    let code = match loan {
        None => close_code::AGAIN,
        Some(Loan { number, port, replaced }) => {
            let carry = async {
                let (port, socket) = (&mut *port.lock().await, &mut socket);
                port.hand_to(Instant::now(), ticket);
                let (told, card, announced_at) = Default::default();
                Line { camp, socket, port, number, outlook, told, card, announced_at }.run().await
            };
            tokio::select! {
                biased;
                _ = replaced => close_code::NORMAL,
                ended = carry => return ended,
            }
        }
    };
    let close = Message::Close(Some(CloseFrame { code, reason: "".into() }));
    timeout(HEARTBEAT, socket.send(close)).await.ok()?.ok()
}

/// Its methods give `None` once the line is dead.
struct Line<'a> {
    camp: &'a Camp,
    socket: &'a mut WebSocket,
    port: &'a mut Port,
    number: u16,
    outlook: Arc<Outlook>,
    told: Told,
    /// The guest's, if it wants to be found.
    card: Option<Card>,
    announced_at: Option<Instant>,
}

/// What the guest has been told on this line.
#[derive(Default)]
struct Told {
    lease: Option<ToGuest>,
    carrier: Option<ToGuest>,
    /// With a digest of each one's card and address, and when that was.
    nearby: BTreeMap<PersonId, ([u8; 8], Instant)>,
}

impl Line<'_> {
    async fn run(mut self) -> Option<()> {
        self.port.socket.follow(self.camp.links.subscribe());
        // What came during a sleep would pass for a sign that its sender is there now.
        while self.port.socket.receive_batch(|_, _| {}) {
            tokio::task::yield_now().await;
        }
        self.tell(&self.camp.clock()).await?;
        let (mut beats, mut heard_at) = (interval(HEARTBEAT), Instant::now());
        beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        beats.tick().await;
        self.beat().await?;
        loop {
            tokio::select! {
                _ = beats.tick() => {
                    (heard_at.elapsed() < SILENCE).then_some(())?;
                    self.beat().await?;
                }
                message = self.socket.recv() => {
                    heard_at = Instant::now();
                    self.on_message(heard_at, message?.ok()?).await;
                }
                () = self.port.socket.readable() => {
                    let mut batch = Vec::new();
                    self.port.socket.receive_batch(|how, bytes| batch.push((how, bytes.to_vec())));
                    for (arrival, bytes) in batch {
                        self.on_datagram(arrival, &bytes).await?;
                    }
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    /// What is over the limit is dropped, as on any link. So is what is not understood: the app may be newer.
    async fn on_message(&mut self, now: Instant, message: Message) {
        match message {
            Message::Binary(bytes) if self.port.sent.take(now, cost(&bytes)) => {
                let fits = |it: &Datagram| it.bytes.len() <= MAX_DATAGRAM_BYTES;
                if let Some(Datagram { peer, bytes, .. }) =
                    Datagram::from_frame(&bytes).filter(fits)
                {
                    self.pass_on(now, peer, bytes);
                }
            }
            Message::Text(text) if self.port.sent.take(now, cost(text.as_bytes())) => {
                if let Ok(ToGate::Card { card, is_findable }) = serde_json::from_str(&text)
                    && self.port.sent.take(now, CARD_COST)
                    && let Ok(card) = Card::from_text(&card)
                {
                    self.on_card(Card::of(card.profile), is_findable).await;
                }
            }
            _ => {}
        }
    }

    fn pass_on(&mut self, now: Instant, to: SocketAddr, datagram: &[u8]) {
        match judge(to, &self.outlook.home) {
            Verdict::Pass => self.send_to(to, datagram),
            Verdict::IfANode => {
                if self.port.proofs.admits(now, to, datagram) {
                    self.send_to(to, datagram);
                }
                if let Some(challenge) = self.port.proofs.challenge(now, to) {
                    self.send_to(to, &challenge.datagram());
                }
            }
            Verdict::Never => {}
        }
    }

    fn send_to(&mut self, to: SocketAddr, datagram: &[u8]) {
        self.port.socket.send(to, datagram).ok();
    }

    async fn on_datagram(
        &mut self,
        Arrival { from, ttl, .. }: Arrival,
        bytes: &[u8],
    ) -> Option<()> {
        // A frame has no room for a link's scope.
        let (now, peer) = (Instant::now(), SocketAddr::new(from.ip(), from.port()));
        if let Some(held) = self.port.proofs.on_answer(now, peer, bytes) {
            held.iter().for_each(|it| self.send_to(peer, it));
        } else if bytes.len() <= MAX_DATAGRAM_BYTES && self.port.received.take(now, cost(bytes)) {
            self.send(Message::Binary(Datagram { peer, ttl, bytes }.to_frame().into())).await?;
        }
        Some(())
    }

    async fn on_card(&mut self, card: Card, is_findable: bool) {
        let at = self.addresses().next();
        (self.card, self.announced_at) = (is_findable.then(|| card.clone()), None);
        let shown = is_findable.then(|| Found { listing: Nearby::of(&card), at });
        self.camp.guests().show(self.number, shown);
        let told = self.camp.node.inform(move |node, now| {
            at.inspect(|&at| node.on_nearby(now, &card, at));
            Ok(())
        });
        told.await.ok();
    }

    /// Tells the guest what has changed.
    async fn beat(&mut self) -> Option<()> {
        self.outlook = self.camp.outlook().await?;
        let Outlook { lease, listing, holds_mail, .. } = &*self.outlook;
        let lease =
            ToGuest::Lease(Lease { addresses: self.addresses().collect(), ..lease.clone() });
        let carrier = holds_mail.then(|| ToGuest::Carrier(listing.card.clone()));
        let if_new = |told: &mut Option<ToGuest>, now: Option<ToGuest>| {
            (std::mem::replace(told, now.clone()) != now).then_some(now).flatten()
        };
        let news = [
            if_new(&mut self.told.lease, Some(lease)),
            Some(self.untold()).filter(|it| !it.is_empty()).map(ToGuest::Heard),
            if_new(&mut self.told.carrier, carrier),
            Some(ToGuest::Beat),
        ];
        for it in news.iter().flatten() {
            self.tell(it).await?;
        }
        if let Some(card) = &self.card
            && self.announced_at.is_none_or(|at| at.elapsed() >= TELL_EVERY)
        {
            self.camp.discovery.announce(card.clone(), self.number, LISTED_FOR);
            self.announced_at = Some(Instant::now());
        }
        Some(())
    }

    /// Those nearby whose turn it is: first the new and the changed, and then whoever has waited longest.
    fn untold(&mut self) -> Vec<Heard> {
        let Outlook { listing, lease, heard, .. } = &*self.outlook;
        let own = Found { listing: listing.clone(), at: lease.addresses.first().copied() };
        let (now, guests, told) = (Instant::now(), self.camp.guests(), &mut self.told.nearby);
        let (mut here, mut due) = (BTreeSet::new(), Vec::new());
        for Found { listing, at } in [&own].into_iter().chain(guests.shown()).chain(heard) {
            let Some(at) = at.filter(|_| here.insert(listing.id)) else { continue };
            let digest = codec::hash("neighbour", &(&listing.card, at));
            let told_at = told.get(&listing.id).filter(|it| it.0 == digest).map(|it| it.1);
            if told_at.is_none_or(|it| now - it >= TELL_EVERY) {
                due.push((told_at, digest, listing, at));
            }
        }
        told.retain(|id, _| here.contains(id));
        due.sort_by_key(|it| it.0);
        Vec::from_iter(due.into_iter().take(TOLD_AT_ONCE).map(|(_, digest, listing, from)| {
            told.insert(listing.id, (digest, now));
            Heard { card: listing.card.clone(), from, life_s: LISTED_FOR.as_secs() as u16 }
        }))
    }

    async fn tell(&mut self, news: &ToGuest) -> Option<()> {
        self.send(Message::Text(serde_json::to_string(news).ok()?.into())).await
    }

    fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.outlook.lease.addresses.iter().map(|it| SocketAddr::new(it.ip(), self.number))
    }

    async fn send(&mut self, message: Message) -> Option<()> {
        timeout(SILENCE, self.socket.send(message)).await.ok()?.ok()
    }
}

fn cost(bytes: &[u8]) -> u32 {
    bytes.len() as u32 + FRAME_COST
}
