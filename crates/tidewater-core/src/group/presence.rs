//! This node's place in a group, as its peers' hellos show it: whether it has heard enough since
//! it started to trust its own disk, and whether there are people who believe in another group.

use std::collections::BTreeMap;

use crate::{
    api::{Happening, MAX_MEMBERS, Standing},
    context::Context,
    epochs::Keys,
    ids::{GroupId, PersonId, UpdateId},
    ledger::Ledger,
    link::Reach,
    records::{Key, Table},
    time::Instant,
    tuning,
    wire::Hello,
};

/// After a start the disk may be old, and lack a removal that this node once applied.
struct Listening {
    since: Instant,
    /// Those whose ledgers this node has all of, and whether they were done listening themselves.
    heard: BTreeMap<PersonId, bool>,
    ends_at: Instant,
}

/// One group's presence.
pub struct Presence {
    group: GroupId,
    listening: Option<Listening>,
    /// Those who believe that they are members and this node is not, while it believes the
    /// opposite: since when, and whether that has lasted.
    rivals: BTreeMap<PersonId, (Instant, bool)>,
    /// The joins that seat this node in the ledgers that it has refused.
    aliases: BTreeMap<PersonId, UpdateId>,
    told: Option<Standing>,
}

impl Presence {
    pub fn load(group: GroupId, cx: &Context, must_listen: bool) -> Presence {
        let (since, ends_at) = (cx.now, cx.now + tuning::LISTEN_LIMITS.0);
        Presence {
            group,
            listening: must_listen.then(|| Listening { since, heard: BTreeMap::new(), ends_at }),
            rivals: BTreeMap::new(),
            aliases: BTreeMap::new(),
            told: cx.records.get(&Key::of(Table::Told, group).and("standing")),
        }
    }

    pub fn is_listening(&self) -> bool {
        self.listening.is_some()
    }

    pub fn rivals(&self) -> impl ExactSizeIterator<Item = PersonId> + '_ {
        self.rivals.keys().copied()
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.listening.as_ref().map(|listening| listening.ends_at)
    }

    /// The join to speak under to this peer.
    pub fn seat_for(&self, cx: &Context, keys: &Keys, peer: PersonId) -> Option<UpdateId> {
        let seat = keys.book.seats().standing_seat(cx.me)?;
        Some(self.aliases.get(&peer).copied().unwrap_or(seat.join))
    }

    /// This node has all that a member's ledger has.
    pub fn on_heard(&mut self, keys: &Keys, peer: PersonId, is_sure: bool) {
        if let Some(listening) = self.listening.as_mut().filter(|_| keys.book.seats().stands(peer))
        {
            listening.heard.insert(peer, is_sure);
        }
    }

    pub fn on_hello(&mut self, cx: &Context, keys: &Keys, peer: PersonId, hello: &Hello) {
        if hello.ledger == keys.book.digest() || keys.book.seats().stands_under(peer, hello.seat) {
            self.aliases.remove(&peer);
        }
        let is_rival = hello.seat.is_some() && !hello.you_stand && !keys.book.seats().stands(peer);
        if !is_rival {
            self.rivals.remove(&peer);
        } else if self.rivals.len() < MAX_MEMBERS {
            let (since, has_lasted) = self.rivals.entry(peer).or_insert((cx.now, false));
            *has_lasted = cx.now - *since >= tuning::SCHISM_WAIT;
        }
    }

    /// Someone whose ledger this node refuses may have invited it. If it speaks under that join
    /// they will listen, and learn why they are refused. Says whether that is news.
    pub fn on_refused(&mut self, cx: &Context, peer: PersonId, theirs: &Ledger) -> bool {
        let seat = theirs.seats().standing_seat(cx.me);
        let has_room = self.aliases.len() < MAX_MEMBERS;
        seat.is_some_and(|seat| has_room && self.aliases.insert(peer, seat.join) != Some(seat.join))
    }

    pub fn standing(&self, cx: &Context, keys: &Keys) -> Standing {
        if !keys.book.seats().stands(cx.me) {
            Standing::Out
        } else if self.rivals.values().any(|&(_, has_lasted)| has_lasted) {
            Standing::Schism
        } else if keys.branch.head().is_some() {
            Standing::Member
        } else {
            Standing::Joining
        }
    }

    /// Ends the listening when it is time, and tells the client if this node's place has changed.
    /// `is_fetching` says whether a member has something that this node needs first.
    pub fn poll(&mut self, cx: &mut Context, keys: &Keys, is_fetching: bool) {
        let seats = keys.book.seats();
        if let Some(listening) = &mut self.listening {
            // Members who were restored together must not take each other's word, even if their
            // ledgers name nobody else: those who know better may have joined since.
            let sure = listening.heard.values().filter(|&&is_sure| is_sure).count();
            let mut unheard = seats
                .standing()
                .iter()
                .filter(|&&p| p != cx.me && !listening.heard.contains_key(&p));
            let is_enough = match seats.standing().len() {
                0..=1 => true,
                2..=tuning::DIRECT_MEMBERS => {
                    sure > 0 && unheard.all(|&p| cx.links.reach(p) == Reach::Lost)
                }
                _ => sure >= tuning::LISTEN_PEERS,
            };
            listening.ends_at = match (is_fetching, is_enough) {
                (true, _) => listening.since + tuning::LISTEN_LIMITS.1,
                (false, true) => cx.now,
                (false, false) => {
                    listening.since + tuning::LISTEN_LIMITS.0.max(cx.trips(tuning::LISTEN_TRIPS))
                }
            };
        }
        if let Some(Listening { heard, .. }) = self.listening.take_if(|it| it.ends_at <= cx.now) {
            tracing::debug!(?heard, "done listening");
        }
        self.rivals.retain(|&rival, _| seats.stands(cx.me) && !seats.stands(rival));
        let standing = self.standing(cx, keys);
        if self.told.replace(standing) != Some(standing) {
            cx.records.put(&Key::of(Table::Told, self.group).and("standing"), &standing);
            cx.records.emit(self.group, Happening::Standing(standing));
        }
    }
}
