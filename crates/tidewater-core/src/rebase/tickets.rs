//! This node's own requests for a new leaf.
//!
//! A *ticket* is a fresh key package. Somebody swaps it for the sender's leaf in their next
//! commit, and the sender opens the Welcome. That is the same whether it lost a long fork, slept
//! for 400 epochs, lost its disk or has a refresh to do again, and nobody waits for it.

use std::{collections::VecDeque, sync::Arc};

use crate::{
    codec,
    context::{Cargo, Context},
    epochs::{Keys, header::EpochTag, keyring::Known, roster::Roster},
    ids::{GroupId, PersonId},
    link::{Class, Reach},
    mls::{OwnPackage, Stamp},
    spread::Spread,
    time::Instant,
    tuning,
    wire::{Duty, Frame, Item, Push, Scope},
};

/// By way of whom a ticket goes, and who is to commit it.
#[derive(Clone, Copy)]
pub struct Route {
    pub via: PersonId,
    pub committer: PersonId,
}

impl Route {
    /// The direct way to a committer, unless they are known to be of no use.
    pub fn to(cx: &Context, keys: &Keys, committer: PersonId) -> Option<Route> {
        let is_at_hand = keys.book.seats().stands(committer) && cx.reach(committer) != Reach::Lost;
        is_at_hand.then_some(Route { via: committer, committer })
    }
}

/// What a ticket is asked to do.
#[derive(Clone, Copy)]
pub struct Request {
    /// The serial of the leaf that it is to replace.
    pub serial: u64,
    /// How many refreshes have been asked for.
    pub refreshes: u64,
    /// The better head that this node knows of.
    pub target: Option<EpochTag>,
    pub route: Option<Route>,
    /// Whether a commit on the way there would not open or could not be had. Its author is then
    /// likely to be dead or lying, and is also the likeliest to be named as the committer.
    pub is_let_down: bool,
}

struct Ticket {
    package: OwnPackage,
    serial: u64,
    /// How many refreshes had been asked for when it was made.
    refreshes: u64,
    sent_at: Instant,
    /// The least height that it can have been committed on.
    height: u64,
    /// The target when it was last sent, and how often it has been sent for that one.
    sent_for: (Option<EpochTag>, u32),
}

/// One group's tickets whose Welcomes can still be opened.
pub struct Tickets {
    group: GroupId,
    /// Newest first.
    made: VecDeque<Ticket>,
}

impl Tickets {
    pub fn new(group: GroupId) -> Tickets {
        Tickets { group, made: VecDeque::new() }
    }

    /// When the last was sent, and its serial.
    pub fn last(&self) -> Option<(Instant, u64)> {
        self.made.front().map(|ticket| (ticket.sent_at, ticket.serial))
    }

    /// Whether the last ticket can be in the hands of whoever commits on an epoch, though that
    /// epoch did not grant it: it was sent too late for it, or later still.
    pub fn is_in_time_for_child(&self, cx: &Context, epoch: &Known) -> bool {
        let way = cx.trips(tuning::TICKETS_IN_TRIPS);
        self.made.front().is_some_and(|ticket| Some(ticket.sent_at + way) >= epoch.learned_at)
    }

    /// How many refreshes the last ticket stands for.
    pub fn refreshes(&self) -> u64 {
        self.made.front().map_or(0, |ticket| ticket.refreshes)
    }

    /// Every key package that a Welcome may be for, and how many refreshes each stands for.
    pub fn packages<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = (&'a OwnPackage, u64)> {
        let tickets = self.made.iter().map(|ticket| (&ticket.package, ticket.refreshes));
        tickets.chain([(cx.own.package(), 0)])
    }

    /// After a wipe, the Welcome that first let this node in is for a card whose secret is gone.
    /// Fetching it, or waiting for it, would only put off the ticket.
    pub fn lowest_welcome(&self, cx: &Context, keys: &Keys) -> u64 {
        // A large group's ledger comes without its key packages, and then the profile has to tell.
        let is_my_card = match keys.book.package(&cx.records, cx.me) {
            Some(package) => package == cx.own.package().package,
            None if !keys.is_large() => true,
            None => {
                keys.book.profile(cx.me).is_none_or(|known| known.card == cx.own.profile().card)
            }
        };
        if is_my_card {
            return 0;
        }
        self.made.iter().map(|ticket| ticket.height + 1).min().unwrap_or(u64::MAX)
    }

    /// Asks for a new leaf.
    ///
    /// In a large group a new ticket goes only to the likely committer, by way of a member who
    /// reaches them. If that comes to nothing it goes to everyone, and anyone may commit it. In a
    /// small group it does at once: there the likely committer often changes while it is on its way.
    pub fn send(&mut self, cx: &mut Context, keys: &Keys, spread: &mut Spread, request: Request) {
        let Request { serial, refreshes, target, route, is_let_down } = request;
        let last = self.made.front();
        if !last.is_some_and(|ticket| ticket.serial > serial && ticket.refreshes == refreshes) {
            // Nobody may use up the serials by naming an absurd one.
            let last = last.map_or(0, |ticket| ticket.serial);
            let serial = serial.clamp(last, last + u64::from(u32::MAX)) + 1;
            let package = cx.mls.package(Some(Stamp { group: self.group.short(), serial }));
            let (sent_at, height, sent_for) = (cx.now, u64::MAX, (None, 0));
            self.made.truncate(tuning::OWN_TICKETS - 1);
            self.made.push_front(Ticket { package, serial, refreshes, sent_at, height, sent_for });
        }
        let ticket = &mut self.made[0];
        ticket.sent_for =
            (target, if ticket.sent_for.0 == target { ticket.sent_for.1 + 1 } else { 1 });
        ticket.sent_at = cx.now;
        ticket.height = ticket.height.min(target.or(keys.branch.tag()).map_or(0, |tag| tag.height));
        // At the far end of a tunnel there may be nobody in between who would carry a ticket.
        if let Some(Route { via, .. }) = route.filter(|route| cx.is_tunnelled(route.via)) {
            let item = Arc::new(Item::Ticket(ticket.package.package.clone(), Some(via)));
            let push = Push {
                duty: Duty::None,
                scope: Scope::Whole,
                wants_receipt: false,
                key: None,
                item,
            };
            let frame = codec::encode(&Frame::Push(self.group.short(), push));
            return cx.tunnels.links.send(cx.now, via, Class::Live, frame.into(), None);
        }
        let is_early = ticket.sent_for.1 <= if is_let_down { 1 } else { 2 };
        // A guide stands in for an author beyond a cut, where each side would commit a ticket for all.
        let head = target.or(keys.branch.tag()).and_then(|head| keys.keyring.recent(head));
        let is_stand_in = |route: &Route| {
            route.via == route.committer
                && head.is_some_and(|head| head.epoch.header.author != route.via)
        };
        let route = route.filter(|route| is_early && (keys.is_large() || is_stand_in(route)));
        let item = Item::Ticket(ticket.package.package.clone(), route.map(|route| route.committer));
        tracing::debug!(serial, ?target, is_routed = route.is_some(), "ticket");
        let everyone = Roster::new(keys.book.seats().standing().to_vec());
        let cargo = Cargo::new(Arc::new(item), everyone, None);
        match route {
            Some(Route { via, committer }) => {
                spread.send_via(cx, &keys.book, cargo, via, committer)
            }
            // A Welcome is large, so it should come from this site, if anyone here can make one.
            None if is_early && spread.has_sites(cx, &keys.book) => {
                spread.broadcast(cx, &keys.book, [Cargo { scope: Scope::Site, ..cargo }])
            }
            None => spread.broadcast(cx, &keys.book, [cargo]),
        }
    }
}
